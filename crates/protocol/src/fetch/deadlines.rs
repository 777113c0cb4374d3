//! Deadlines on verified progress.
//!
//! A liar can refuse, drip, reconnect and so restart every estimate of a request. The deadline therefore belongs to
//! the need, and only a verified response ends it. Past it, sources are drawn by address group and not by speed.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use cistern_code::statement::PageId;
use cistern_code::{DropletId, SliceId};
use rand::seq::IndexedRandom;
use rand::{Rng, RngExt};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::peer::Peer;
use super::pending::Requester;
use super::speed::Speed;
use crate::address::ClientGroup;
use crate::wire::ids::ConnectionId;
use crate::wire::message::Request;

/// A timeout is this margin plus several typical latencies, or plus several times the delay on the local link.
const TIMEOUT_MARGIN_S: f64 = 2.0;
const TIMEOUT_LATENCY_COUNT: f64 = 4.0;
const TIMEOUT_QUEUEING_FACTOR: f64 = 2.0;
/// Peers influence both measurements, so each term is bounded.
const MAX_LATENCY_TERM_S: f64 = 120.0;
const MAX_QUEUEING_TERM_S: f64 = 50.0;
/// The record of a need is removed after this long without a request under way.
const RECORD_LIFETIME_S: f64 = 10.0;

/// The time in which `byte_count` bytes should be verified, if the local link delays a response by `queueing_s`.
pub(super) fn compute_timeout_s(typical: Speed, byte_count: u64, queueing_s: f64) -> f64 {
    let latency_s = (TIMEOUT_LATENCY_COUNT * typical.get_latency_s(byte_count)).min(MAX_LATENCY_TERM_S);
    TIMEOUT_MARGIN_S + latency_s.max((TIMEOUT_QUEUEING_FACTOR * queueing_s).min(MAX_QUEUEING_TERM_S))
}

/// Identifies a need across its requests. A range is identified by its start, since claims determine its end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum NeedKey {
    Headers(u64),
    Bodies(u64),
    BodyPiece(u64, u8),
    Manifest(u64),
    /// With the first bytes of the key.
    Statement([u8; 8], PageId),
    SliceHashes(u64),
    DropletHashes(u64, SliceId),
    Droplet(u64, DropletId),
    Certificates(u64),
}

impl NeedKey {
    /// Returns `None` for a request whose response differs between peers.
    pub(super) fn from_request(request: &Request) -> Option<Self> {
        Some(match *request {
            Request::Headers { ref heights } => Self::Headers(heights.start),
            Request::Bodies { ref heights } => Self::Bodies(heights.start),
            Request::BodyPiece { height, index } => Self::BodyPiece(height, index),
            Request::Manifest { epoch } => Self::Manifest(epoch),
            Request::Statement(ref request) => Self::Statement(*request.key.first_chunk()?, request.page),
            Request::SliceHashes { epoch } => Self::SliceHashes(epoch),
            Request::DropletHashes { epoch, slice } => Self::DropletHashes(epoch, slice),
            Request::Droplet { epoch, droplet } => Self::Droplet(epoch, droplet),
            Request::Certificates { interval, .. } => Self::Certificates(interval),
            _ => return None,
        })
    }
}

#[derive(Debug, Default)]
pub(super) struct NeedRecord {
    /// The time of the first request or of the last draw.
    pub(super) started_at_s: f64,
    /// Whether a deadline has passed.
    pub(super) is_expired: bool,
    /// When a request was last under way.
    used_at_s: f64,
    draw_count: u32,
    /// The requests to each group.
    request_counts: SmallVec<[(ClientGroup, u32); 1]>,
}

impl NeedRecord {
    pub(super) fn record_request(&mut self, group: ClientGroup) {
        match self.request_counts.iter_mut().find(|(other, _)| *other == group) {
            Some((_, request_count)) => *request_count += 1,
            None => self.request_counts.push((group, 1)),
        }
    }

    /// Draws one of the groups of `sources` that had the fewest requests, and then one of its peers.
    ///
    /// Every second draw is among the outbound peers, if there are any, since others can add groups without limit. The
    /// draws between those prefer the group that has supplied the most, so that chance alone cannot pick drippers in a row.
    pub(super) fn draw_source<'a>(
        &mut self,
        now_s: f64,
        sources: impl Iterator<Item = (ConnectionId, &'a Peer)>,
        rng: &mut impl Rng,
    ) -> Option<ConnectionId> {
        let prefers_outbound = self.draw_count.is_multiple_of(2);
        let mut groups = BTreeMap::<_, (u64, Vec<_>)>::new();
        for (connection, peer) in sources {
            let is_deferred = prefers_outbound && !peer.info.is_outbound;
            let (supplied_bytes, connections) = groups.entry((is_deferred, peer.group)).or_default();
            *supplied_bytes += if prefers_outbound { 0 } else { peer.supplied_bytes };
            connections.push(connection);
        }
        let (_, (_, connections)) =
            groups.into_iter().min_by_key(|&((is_deferred, group), (supplied_bytes, _))| {
                let requests = self.request_counts.iter().find(|(other, _)| *other == group);
                let request_count = requests.map_or(0, |&(_, request_count)| request_count);
                (is_deferred, request_count, Reverse(supplied_bytes), rng.random::<u32>())
            })?;
        (self.started_at_s, self.draw_count) = (now_s, self.draw_count + 1);
        connections.choose(rng).copied()
    }
}

/// The needs that were requested and have no verified response yet.
#[derive(Debug, Default)]
pub(super) struct NeedRecords(FxHashMap<(Requester, NeedKey), NeedRecord>);

impl NeedRecords {
    pub(super) fn get_mut(&mut self, requester: Requester, request: &Request) -> Option<&mut NeedRecord> {
        self.0.get_mut(&(requester, NeedKey::from_request(request)?))
    }

    /// Creates the record if there is none, and renews its lifetime.
    pub(super) fn renew(
        &mut self,
        now_s: f64,
        requester: Requester,
        request: &Request,
    ) -> Option<&mut NeedRecord> {
        let entry = self.0.entry((requester, NeedKey::from_request(request)?));
        let record = entry.or_insert_with(|| NeedRecord { started_at_s: now_s, ..NeedRecord::default() });
        record.used_at_s = now_s;
        Some(record)
    }

    pub(super) fn remove(&mut self, requester: Requester, request: &Request) -> Option<NeedRecord> {
        self.0.remove(&(requester, NeedKey::from_request(request)?))
    }

    pub(super) fn remove_unused(&mut self, now_s: f64) {
        self.0.retain(|_, record| now_s < record.used_at_s + RECORD_LIFETIME_S);
    }
}
