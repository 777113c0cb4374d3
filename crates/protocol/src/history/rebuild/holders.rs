//! What the selection needs to know of each peer. It is the same for all epochs, so peers are ranked once a tick.

use super::crowd::Crowd;
use super::fetch::Role;
use crate::fetch::Peer;
use crate::state::fetcher::Fetcher;
use crate::state::node::NodeState;
use crate::wire::ids::ConnectionId;

/// A peer that has proven nothing may never answer, so its expected time is multiplied by this.
const UNPROVEN_TIME_FACTOR: f64 = 2.0;
/// A peer gets its next request this many typical latencies before it would idle.
const MAX_BACKLOG_LATENCIES: f64 = 0.3;

/// The cost, in XORs, of a peer that has failed or whose address has lied.
const SUSPECT_COST: usize = 12;
/// That of each typical latency that a request takes. A slow request keeps its whole epoch in memory.
const LATENCY_COST: f64 = 12.0;

/// A responsive peer at this moment.
pub(super) struct Holder<'a> {
    pub(super) connection: ConnectionId,
    pub(super) peer: &'a Peer,
    /// The expected time of a new request.
    pub(super) finish_s: f64,
    /// What it adds to the cost of each of its droplets.
    pub(super) cost: usize,
    /// Whether it can take a request, and would soon idle without one.
    pub(super) is_free: bool,
    /// Whether it is asked only by a stalled epoch.
    pub(super) is_last_resort: bool,
    /// The role of a request to it.
    pub(super) role: Role,
    pub(super) crowd: &'a Crowd,
}

#[derive(Debug, Default)]
pub(super) struct Holders {
    pub(super) droplet_bytes: u64,
    pub(super) crowd: Crowd,
    /// Each peer's `finish_s`, in ascending order, and `is_free`.
    ranking: Vec<(f64, ConnectionId, bool)>,
}

impl Holders {
    pub(super) fn get<'a>(
        &'a self,
        node: &'a NodeState,
        fetcher: &'a Fetcher,
        connection: ConnectionId,
    ) -> Option<Holder<'a>> {
        let peer = fetcher.peers.get(connection)?;
        let (now, typical_s) = (node.get_time(), fetcher.peers.typical.get_latency_s(self.droplet_bytes));
        let (role, time_factor) =
            if peer.is_reliable(now) { (Role::Member, 1.0) } else { (Role::Tentative, UNPROVEN_TIME_FACTOR) };
        let finish_s = time_factor * peer.estimate_finish_s(now, self.droplet_bytes);
        peer.is_responsive(now).then(|| Holder {
            connection,
            peer,
            finish_s,
            cost: usize::from((LATENCY_COST * finish_s / time_factor / typical_s) as u8)
                + if peer.is_suspect() { SUSPECT_COST } else { 0 },
            is_free: peer.has_trust_capacity(0)
                && peer.get_backlog_s(now) <= MAX_BACKLOG_LATENCIES * typical_s,
            is_last_resort: fetcher.peers.is_last_resort(peer),
            role,
            crowd: &self.crowd,
        })
    }

    pub(super) fn rank_peers(&mut self, node: &NodeState, fetcher: &Fetcher) {
        let holders = fetcher.peers.iter().filter_map(|(connection, _)| self.get(node, fetcher, connection));
        self.ranking = holders.map(|holder| (holder.finish_s, holder.connection, holder.is_free)).collect();
        self.ranking.sort_unstable_by(|left, right| left.0.total_cmp(&right.0));
    }

    pub(super) fn iter_fastest_first<'a>(
        &'a self,
        node: &'a NodeState,
        fetcher: &'a Fetcher,
    ) -> impl Iterator<Item = Holder<'a>> {
        self.ranking.iter().filter_map(|&(_, connection, _)| self.get(node, fetcher, connection))
    }

    /// The peers that were free at the last tick, and would have delivered within `deadline_s`.
    pub(super) fn iter_free(&self, deadline_s: f64) -> impl Iterator<Item = ConnectionId> {
        let timely = self.ranking.iter().take_while(move |(finish_s, ..)| *finish_s <= deadline_s);
        timely.filter_map(|&(_, connection, is_free)| is_free.then_some(connection))
    }
}
