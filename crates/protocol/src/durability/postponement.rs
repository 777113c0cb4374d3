//! Postpones unavailable epochs, so that they stop neither the minting of other slices nor audits and repairs.

use std::collections::BTreeMap;
use std::time::Duration;

use cistern_code::{SLICE_DROPLET_COUNT, SliceId};
use rangemap::RangeSet;

use crate::history::availability::{FetchState, UnavailableWatch, is_claimed};
use crate::history::streams::Streams;
use crate::state::fetcher::Fetcher;
use crate::state::node::NodeState;
use crate::state::overlaps::{select_epochs, sum_overlaps};

const REVIEW_INTERVAL: Duration = Duration::from_millis(500);
/// The delay of a retry doubles with each failure up to the maximum, which bounds the time that false claims waste.
const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_mins(10);

#[derive(Debug, Default)]
pub(crate) struct Postponement {
    /// The needed epochs that were found unavailable, and are not due for a retry.
    unavailable_epochs: RangeSet<u64>,
    /// The first needed epoch outside `unavailable_epochs`.
    next_epoch: Option<u64>,
    watch: UnavailableWatch,
    /// The epoch that `watch` last reported. Its completion resets `retry_delay`.
    failed_epoch: Option<u64>,
    /// Whether peers claim a needed epoch outside `unavailable_epochs`.
    has_claimed_epoch: bool,
    retry_at: Duration,
    retry_delay: Duration,
    review_at: Duration,
}

impl Postponement {
    /// The epochs that must release their memory. While no other work needs it, the node keeps fetching them.
    pub(crate) fn get_postponed_epochs(&self, is_coverage_running: bool) -> RangeSet<u64> {
        if self.has_claimed_epoch || is_coverage_running {
            self.unavailable_epochs.clone()
        } else {
            RangeSet::new()
        }
    }

    pub(crate) fn get_unavailable_epochs(&self) -> &RangeSet<u64> {
        &self.unavailable_epochs
    }

    /// `deferred_epochs` are being copied, which takes no decoder.
    pub(crate) fn review_epochs(
        &mut self,
        node: &NodeState,
        fetcher: &Fetcher,
        streams: &Streams,
        deferred_epochs: &RangeSet<u64>,
    ) {
        let now = node.get_time();
        if now < self.review_at {
            return;
        }
        self.review_at = now + REVIEW_INTERVAL;
        let needed_epochs = find_needed_epochs(node, streams, deferred_epochs);
        self.unavailable_epochs = &self.unavailable_epochs & &needed_epochs;
        if self.failed_epoch.take_if(|epoch| !needed_epochs.contains(epoch)).is_some() {
            self.retry_delay = Duration::ZERO;
        }
        let failed_epoch = (self.watch.get_unavailable_height().map(|height| node.local.find_epoch(height)))
            .filter(|epoch| needed_epochs.contains(epoch));
        if failed_epoch.is_none() && self.unavailable_epochs.is_empty() {
            self.next_epoch = needed_epochs.first().map(|epochs| epochs.start);
            return self.has_claimed_epoch = false;
        }

        let claimed_epochs = &find_claimed_epochs(node, fetcher, &needed_epochs) & &needed_epochs;
        // A retry displaces the epoch in progress, which a slow link would then never complete.
        let is_interruptible =
            !self.has_claimed_epoch || self.next_epoch.is_none_or(|epoch| !needed_epochs.contains(&epoch));
        if let Some(epoch) = failed_epoch {
            self.unavailable_epochs
                .extend(needed_epochs.iter().flat_map(|epochs| claimed_epochs.gaps(epochs)));
            self.unavailable_epochs.insert(epoch..epoch + 1);
            self.retry_delay = (2 * self.retry_delay).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
            (self.failed_epoch, self.retry_at) = (failed_epoch, now + self.retry_delay);
            self.watch = UnavailableWatch::default();
        } else if now >= self.retry_at && is_interruptible {
            claimed_epochs.iter().for_each(|epochs| self.unavailable_epochs.remove(epochs.clone()));
        }
        let find_next_epoch = |epochs: &RangeSet<u64>| {
            epochs.iter().flat_map(|epochs| self.unavailable_epochs.gaps(epochs)).flatten().next()
        };
        (self.next_epoch, self.has_claimed_epoch) =
            (find_next_epoch(&needed_epochs), find_next_epoch(&claimed_epochs).is_some());
    }

    pub(crate) fn watch_next_epoch(&mut self, node: &NodeState, get_fetch_state: impl Fn(u64) -> FetchState) {
        let height = self.next_epoch.and_then(|epoch| find_missing_height(node, epoch));
        let state = height.map_or(FetchState::Idle, get_fetch_state);
        self.watch.update(node.get_time(), height.unwrap_or_default(), state);
    }
}

/// The epochs that the node must fetch whole for a missing or disputed slice, or next for its output.
fn find_needed_epochs(node: &NodeState, streams: &Streams, deferred_epochs: &RangeSet<u64>) -> RangeSet<u64> {
    let local = &node.local;
    let mut epochs = RangeSet::from_iter(
        local.get_missing_slices().iter().flat_map(|epochs| deferred_epochs.gaps(epochs)),
    );
    epochs.extend(local.get_inventory().disputed_epoch.map(|epoch| epoch..epoch + 1));
    let output_windows = streams.iter_windows(local).filter(|window| window.is_output);
    epochs.extend(output_windows.map(|window| window.next_epoch..window.next_epoch + 1));
    local.get_complete_raw_epochs().iter().for_each(|raw_epochs| epochs.remove(raw_epochs.clone()));
    epochs
}

/// The epochs that a peer offers raw, or of which the peers claim as many droplets as there are symbols.
fn find_claimed_epochs(node: &NodeState, fetcher: &Fetcher, needed_epochs: &RangeSet<u64>) -> RangeSet<u64> {
    let mut claims = BTreeMap::<SliceId, RangeSet<u64>>::new();
    for (_, peer) in fetcher.peers.iter() {
        claims
            .entry(peer.announcement.slice)
            .or_default()
            .extend(peer.announcement.slice_epochs.iter().cloned());
    }
    let terms = claims.values().map(|epochs| (epochs, SLICE_DROPLET_COUNT));
    let droplet_counts = sum_overlaps(terms, node.local.get_epoch_count());
    let mut epochs = select_epochs(&droplet_counts, |&count| count >= node.config.coding.symbol_count.into());
    for (_, peer) in fetcher.peers.iter().filter(|(_, peer)| !peer.is_suspect()) {
        epochs.extend(node.local.iter_contained_epochs(&peer.announcement.raw_heights));
    }
    // Repair droplets and parts of a raw epoch may also suffice.
    let has_other_source = |epoch: &u64| {
        find_missing_height(node, *epoch).is_some_and(|height| is_claimed(node, fetcher, height))
    };
    let first_epoch = needed_epochs.first().map(|epochs| epochs.start).filter(has_other_source);
    epochs.extend(first_epoch.map(|epoch| epoch..epoch + 1));
    epochs
}

fn find_missing_height(node: &NodeState, epoch: u64) -> Option<u64> {
    let local = &node.local;
    local.get_inventory().raw_heights.gaps(&local.get_heights(epoch)).next().map(|heights| heights.start)
}
