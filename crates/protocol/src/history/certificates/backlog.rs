//! Tracks a batch of headers whose optional certificates may still be on their way.
//!
//! Headers and bodies spread faster than certificates, so after a large POST all peers of a node may hold its blocks and
//! none of its certificates. A node therefore announces `Syncing` with such a batch, until it has the certificates of a
//! *settled* peer: one that has the batch and does not announce `Syncing`. At first only the node of the POST is settled.
//! No delivery of this node depends on that, but release 0.2.0 takes the index of any other peer for a denial.

use std::ops::Range;
use std::time::Duration;

use super::{CATCH_UP_TIMEOUT, shares_branch};
use crate::fetch::Peer;
use crate::state::fetcher::Fetcher;
use crate::state::node::NodeState;

/// Further batches, and a host that supplies old certificates one by one, extend a backlog at most to this age.
const MAX_BACKLOG_TIME: Duration = Duration::from_secs(600);

#[derive(Debug, Default)]
pub(super) struct Backlog {
    heights: Range<u64>,
    opened_at: Duration,
    /// The backlog ends then, since no settled peer may be left. Each new batch or certificate defers it.
    deadline: Duration,
}

impl Backlog {
    /// Takes the `heights` of headers that a peer has supplied.
    pub(super) fn add_headers(&mut self, node: &NodeState, fetcher: &Fetcher, heights: Range<u64>) {
        let now = node.get_time();
        if !self.is_open(now) {
            *self = Self { heights: heights.clone(), opened_at: now, deadline: Duration::MAX };
        }
        self.heights.end = heights.end;
        self.extend_deadline(now);
        self.close_if_settled(node, fetcher);
    }

    pub(super) fn extend_deadline(&mut self, now: Duration) {
        if self.is_open(now) {
            self.deadline = (now + CATCH_UP_TIMEOUT).min(self.opened_at + MAX_BACKLOG_TIME);
        }
    }

    pub(super) fn close_if_settled(&mut self, node: &NodeState, fetcher: &Fetcher) {
        let local = &node.local;
        let is_matched = |peer: &Peer| {
            let weight = peer.announcement.certificate_weight;
            local.certificates.has_had_weight(weight)
                || weight <= local.certificates.total_weight
                    && peer.get_next_height() >= local.get_next_height()
        };
        if self.is_open(node.get_time())
            && fetcher.peers.iter().any(|(_, peer)| self.is_settled(peer) && is_matched(peer))
        {
            *self = Self::default();
        }
    }

    pub(super) fn is_open(&self, now: Duration) -> bool {
        now < self.deadline
    }

    fn is_settled(&self, peer: &Peer) -> bool {
        shares_branch(peer) && !peer.is_syncing() && peer.get_next_height() >= self.heights.end
    }
}
