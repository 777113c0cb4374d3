//! The copy of one slice id: when to search for its holders, and when they have failed.

use std::time::Duration;

use rangemap::RangeSet;

use super::copy::is_holder;
use super::stall::StallWatch;
use crate::fetch::Peer;
use crate::peers::Peering;
use crate::peers::{HolderSearch, MAX_COPY_PEER_COUNT};
use crate::state::fetcher::Fetcher;
use crate::state::node::NodeState;
use crate::wire::event::Actions;

/// More holders than this are searched for only while the link is not full.
const TARGET_HOLDER_COUNT: usize = 6;
/// The time between searches doubles within these bounds.
const MIN_SEARCH_INTERVAL: Duration = Duration::from_secs(10);
const MAX_SEARCH_INTERVAL: Duration = Duration::from_mins(10);
/// The same bound for a copy that has stalled.
const MAX_STALLED_SEARCH_INTERVAL: Duration = Duration::from_secs(30);
/// A search asks the connected peers for a holder, and one more peer for this many bytes that remain to be copied. A
/// probe costs about 4 KB.
const BYTES_PER_REQUEST: u64 = 256 << 10;
/// The same while the holders are late.
const LATE_BYTES_PER_REQUEST: u64 = 32 << 10;
/// Where three nodes in four are undialable, about one peer in 35 knows an undialable holder, at any network size.
const MAX_REQUEST_COUNT: u64 = 400;
/// Holders are slow if together they are below the median home uplink, and need several times as long as a search.
const SLOW_BYTES_PER_S: f64 = 1e6;
const MIN_SLOW_COPY_TIME_S: f64 = 60.0;
/// About the rate below which [`StallWatch`] decides.
const DRIP_BYTES_PER_S: f64 = 125e3;

#[derive(Debug)]
pub(super) struct Attempt {
    pub(super) watch: StallWatch,
    search: Option<HolderSearch>,
    search_ended_at: Option<Duration>,
    /// The searches that have ended.
    pub(super) search_count: u32,
    /// Whether the copy has stalled, and a whole search has not helped.
    pub(super) has_failed: bool,
}

impl Attempt {
    pub(super) fn new(now: Duration, droplet_count: u64) -> Self {
        let watch = StallWatch::new(now, droplet_count);
        Self { watch, search: None, search_ended_at: None, search_count: 0, has_failed: false }
    }

    /// `offered` are those of the `needed` epochs that a connected holder claims. The other parameters are those of
    /// [`StallWatch::update`].
    pub(super) fn review(
        &mut self,
        node: &NodeState,
        peering: &mut Peering,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
        (needed, offered): (&RangeSet<u64>, &RangeSet<u64>),
        droplet_count: u64,
        grace_time: Duration,
    ) {
        let has_searched = self.search_ended_at.is_some_and(|ended_at| ended_at > self.watch.on_time_at);
        if has_searched && offered.is_empty() {
            self.watch.record_no_offer();
        }
        let is_stalled = self.watch.update(node, fetcher, actions, droplet_count, grace_time);
        self.has_failed = is_stalled && (self.has_failed || has_searched && self.search.is_none());

        let (now, is_late) = (node.get_time(), self.watch.is_late());
        let request_bytes =
            if is_late && !self.has_failed { LATE_BYTES_PER_REQUEST } else { BYTES_PER_REQUEST };
        let probe_count = (node.count_slice_bytes(needed) / request_bytes).min(MAX_REQUEST_COUNT);
        let target_count =
            if fetcher.requests.is_link_limited() { TARGET_HOLDER_COUNT } else { MAX_COPY_PEER_COUNT };
        // Another joiner, or a peer that has only made a claim, must not end the search.
        let is_complete_holder = |(_, peer): &(_, &Peer)| {
            let epochs = peer.announcement.get_offered_epochs(node.slice);
            peer.is_reliable(now) && needed.iter().all(|needed| epochs.gaps(needed).next().is_none())
        };
        if !is_late && fetcher.peers.iter().filter(is_complete_holder).count() >= target_count {
            return self.search = None;
        }
        let max_interval = if is_stalled { MAX_STALLED_SEARCH_INTERVAL } else { MAX_SEARCH_INTERVAL };
        let interval = (MIN_SEARCH_INTERVAL / 2 * (1 << self.search_count.min(16))).min(max_interval);
        if self.search.is_some()
            || (is_stalled || offered.is_empty()) && !has_searched
            || self.search_ended_at.is_none_or(|ended_at| now >= ended_at + interval)
        {
            // An id that an archive supplies rarely has a holder, so probes would only cost handshakes.
            let is_archived = !(needed & &node.list_archived_epochs()).is_empty();
            let (NodeState { slice, config, .. }, peers) = (node, &fetcher.peers);
            let search = self.search.get_or_insert_with(|| HolderSearch::new(now, *slice));
            search.max_request_count =
                config.peering.idle_outbound_count + if is_archived { 0 } else { probe_count as usize };
            let is_idle = |connection| peers.get(connection).is_some_and(|peer| peer.is_idle());
            if peering.poll_search(now, search, is_idle, actions) {
                (self.search, self.search_ended_at) = (None, Some(now));
                self.search_count += 1;
            }
        }
    }
}

/// Whether another id would probably supply the `needed` epochs sooner than the connected holders.
pub(super) fn are_holders_slow(node: &NodeState, fetcher: &Fetcher, needed: &RangeSet<u64>) -> bool {
    let holders =
        fetcher.peers.iter().filter(|(_, peer)| is_holder(peer, node.slice) && !peer.is_on_probation());
    let bytes_per_s: f64 = holders.map(|(_, peer)| peer.speed.seconds_per_byte.recip()).sum();
    let time_left_s = node.count_slice_bytes(needed) as f64 / bytes_per_s.max(DRIP_BYTES_PER_S);
    bytes_per_s < SLOW_BYTES_PER_S && time_left_s > MIN_SLOW_COPY_TIME_S
}
