//! Bodies that only one peer offers while others lack them too, as after an outage of the ledger (`journal/backlog-relay.md`).
//!
//! If all asked that source in chain order, its uplink would carry the same body to each of them. So a node asks it first
//! for what no other peer has, in random order, and retracts a waiting request once another peer offers the data.

use std::cmp::Reverse;
use std::ops::Range;
use std::time::Duration;

use super::find_offer;
use crate::fetch::Peer;
use crate::state::fetcher::Fetcher;
use crate::state::node::NodeState;
use crate::wire::event::Actions;
use crate::wire::ids::{ConnectionId, RequestId};
use crate::wire::message::Request;
use crate::wire::piece::PieceMask;

/// A piece or a batch of bodies that only `source` offers.
pub(super) struct ScarcePart {
    pub(super) source: ConnectionId,
    /// The height of its first body.
    pub(super) height: u64,
    pub(super) request: Request,
    pub(super) byte_count: u64,
}

/// Whether `peer` relieves another source of what it offers. An unproven claim does not.
fn is_proven_source(now: Duration, peer: &Peer) -> bool {
    peer.is_reliable(now) && !peer.has_expired_request
}

/// The peers that may offer a missing body, each with whether it is a proven source.
pub(super) struct Holders<'a>(Vec<(ConnectionId, &'a Peer, bool)>);

impl<'a> Holders<'a> {
    pub(super) fn new(now: Duration, peers: impl Iterator<Item = (ConnectionId, &'a Peer)>) -> Self {
        Self(peers.map(|(connection, peer)| (connection, peer, is_proven_source(now, peer))).collect())
    }

    /// Returns the first run of `heights` that a single peer offers whole, with that peer. Unproven peers count only where no
    /// proven one offers the body.
    pub(super) fn find_scarce_run(
        &self,
        mut heights: Range<u64>,
    ) -> Option<((ConnectionId, &'a Peer), Range<u64>)> {
        while !heights.is_empty() {
            let offers = self.0.iter().filter_map(|&(connection, peer, is_proven)| {
                Some(((connection, peer), find_offer(peer, &heights)?, is_proven))
            });
            let get_rank =
                |(_, run, is_proven): &(_, Range<u64>, bool)| (run.start, !is_proven, Reverse(run.end));
            let (source, run, is_proven) = offers.clone().min_by_key(get_rank)?;
            let others = offers
                .filter(|(other, _, is_other_proven)| other.0 != source.0 && *is_other_proven >= is_proven);
            match others.min_by_key(get_rank).map(|(_, other_run, _)| other_run) {
                Some(other_run) if other_run.start == run.start => heights.start = other_run.end,
                Some(other_run) => return Some((source, run.start..run.end.min(other_run.start))),
                None => return Some((source, run)),
            }
        }
        None
    }

    /// The pieces of the body at `height` that proven sources other than `source` offer.
    pub(super) fn get_proven_pieces(&self, height: u64, source: ConnectionId) -> PieceMask {
        let others = self.0.iter().filter(|&&(connection, _, is_proven)| is_proven && connection != source);
        others.fold(0, |pieces, (_, peer, _)| pieces | peer.get_pieces(height))
    }
}

/// Whether some peer is likely to request the body at `height` too.
pub(super) fn is_contended(node: &NodeState, fetcher: &Fetcher, height: u64) -> bool {
    let epoch = node.local.find_epoch(height);
    fetcher.peers.iter().any(|(_, peer)| {
        !peer.has_storage_role && !peer.has_slice(epoch) && !peer.announcement.raw_heights.contains(&height)
    })
}

/// Retracts those of the requests `ids` that wait in their source's queue, if another peer offers part of their data by now.
/// Keeps the ids that may still be retracted.
pub(super) fn retract_requests(
    node: &NodeState,
    fetcher: &mut Fetcher,
    actions: &mut Actions,
    ids: &mut Vec<RequestId>,
) {
    let (now, Fetcher { peers, requests, .. }) = (node.get_time(), fetcher);
    ids.retain(|&id| {
        let Some(claim) = requests.get(id).filter(|claim| !claim.has_started() && !claim.is_cancelled) else {
            return false;
        };
        let offers_part = |peer: &Peer| match &claim.request {
            Request::Bodies { heights } => peer.announcement.raw_heights.overlaps(heights),
            request => peer.offers_response(request),
        };
        let is_retracted = peers.get(claim.connection).is_some_and(|source| claim.is_queued(now, source))
            && peers.iter().any(|(connection, peer)| {
                connection != claim.connection && is_proven_source(now, peer) && offers_part(peer)
            });
        if is_retracted {
            requests.retract(id, actions);
        }
        !is_retracted
    });
}
