//! Which sealed epochs the node needs next, and whether to fetch each raw or as droplets.

use std::cell::LazyCell;
use std::ops::Range;
use std::time::Duration;

use cistern_code::SLICE_DROPLET_COUNT;
use rangemap::RangeSet;
use rustc_hash::FxHashSet;

use super::raw_budget::{has_lost_holders, is_reserve_exceeded, is_unsavable, may_fetch_raw};
use super::window_fetch::WindowFetch;
use super::{BodyFetcher, find_offer};
use crate::history::admission::{Admission, Preemption, admit_epochs};
use crate::history::availability::UNAVAILABLE_DELAY;
use crate::history::reads::ReadNeeds;
use crate::history::rebuild::{MAX_OPEN_EPOCHS, Rebuild};
use crate::history::slices::SliceKeeper;
use crate::history::streams::{StreamWindow, Streams};
use crate::peers::Peering;
use crate::state::fetcher::Fetcher;
use crate::state::holders::are_holders_loaded;
use crate::state::node::NodeState;
use crate::wire::message::MAX_BODY_BATCH_BYTES;

/// Droplets are preferred to raw bodies once peers offer this many percent of the symbol count.
const PREFERRED_DROPLET_PERCENT: u64 = 150;
/// A peel that has stalled for this long also takes the bodies of peers that have only part of the epoch.
const CODED_STALL_TIME: Duration = Duration::from_secs(2);
/// The same where enough droplets are offered. Bodies must be requested before the block counts as unavailable.
const SUPPLIED_STALL_TIME: Duration = UNAVAILABLE_DELAY.saturating_sub(Duration::from_secs(1));
/// The same while history fills the uplinks of the peers.
const LOADED_STALL_TIME: Duration = Duration::from_secs(30);
/// A raw fetch has stalled if it gains no body in this time plus this many typical latencies.
const RAW_STALL_TIME: Duration = Duration::from_secs(5);
const RAW_STALL_LATENCY_COUNT: f64 = 8.0;
/// For how long after such a stall every epoch is fetched as droplets first.
const RAW_DISTRUST_TIME: Duration = Duration::from_secs(30);
/// A claim of further headers counts for this long after the last new one.
const HEADER_STALL_TIME: Duration = Duration::from_secs(30);
/// With more partly raw epochs than this, those are completed before older history.
const MAX_WAITING_PARTIAL_COUNT: usize = 2;

/// The sealed epochs to fetch, in order of priority. An epoch whose peel has stalled is in both lists.
#[derive(Debug, Default)]
pub(crate) struct Needs {
    pub(crate) coded_epochs: Vec<u64>,
    pub(crate) raw_epochs: Vec<u64>,
    /// Those of `raw_epochs` that only streams need. Their bodies are not stored.
    pub(crate) buffered_epochs: Vec<u64>,
    /// Its epochs are among `raw_epochs`. The caller selects them before [`Self::update`].
    pub(crate) window: WindowFetch,
    /// Those of `coded_epochs` that peers offer only raw, and for which the disk has no room outside its reserve.
    pub(crate) reserve_blocked_epochs: Vec<u64>,
    /// The parts of epochs that leaving peers hand over. Set by the caller.
    pub(crate) handover_heights: Vec<Range<u64>>,
    /// See [`Admission::lingering_epochs`].
    pub(crate) lingering_epochs: Vec<u64>,
    /// See [`Admission::disk_epoch`].
    pub(crate) disk_epoch: Option<u64>,
    pub(crate) reads: ReadNeeds,
    /// Set by the caller before [`Self::update`].
    pub(crate) preemption: Preemption,
    /// Whether the headers are likely a prefix of a much longer chain.
    pub(crate) are_headers_pending: bool,
    /// The number of headers, and since when it holds.
    header_progress: Option<(u64, Duration)>,
    /// Those of both lists that are unavailable, or that only slow consumers claim. Background work ignores them.
    pub(crate) idle_epochs: RangeSet<u64>,
    /// The first epoch that is fetched only raw with its numbers of missing bodies, of pieces and of buffered responses, and
    /// since when those hold.
    raw_progress: Option<((u64, u64, u32, u64), Duration)>,
    raw_distrusted_until: Duration,
    /// Since when the epoch of `raw_progress` has been the first.
    raw_started_at: Duration,
    /// The epoch that the check of a manifest, or the retention of an import, needs whole.
    pub(crate) checked_epoch: Option<u64>,
    /// Until this time, droplets are preferred as soon as they may suffice.
    raw_slow_until: Duration,
    /// The epochs whose decoder was closed in favor of raw bodies. That happens once, since each new decoder delays the
    /// report of an unavailable block, and offers are free.
    switched_epochs: RangeSet<u64>,
}

/// Whether to fetch an epoch only raw, and the conditions that also decide on raw bodies beside its droplets.
struct SourceChoice {
    is_raw_preferred: bool,
    is_prunable: bool,
    has_disk_space: bool,
    is_queued: bool,
}

impl Needs {
    /// Whether the node or a consumer waits for one of `epochs`, and may get it.
    pub(crate) fn is_any_urgent(&self, epochs: &[u64]) -> bool {
        epochs.iter().any(|epoch| !self.idle_epochs.contains(epoch))
    }

    /// A stale tip alone may be that of a halted chain, and a peer's claim alone may be false.
    pub(crate) fn review_headers(&mut self, node: &NodeState, fetcher: &Fetcher, is_tip_stale: bool) {
        let (now, next_height) = (node.get_time(), node.local.get_next_height());
        self.header_progress.take_if(|(height, _)| *height != next_height);
        let (_, since) = *self.header_progress.get_or_insert((next_height, now));
        self.are_headers_pending = is_tip_stale
            && next_height < node.local.sync_heights.end
            && now < since + HEADER_STALL_TIME
            && fetcher.peers.iter().any(|(_, peer)| peer.get_next_height() > next_height);
    }

    pub(crate) fn update(
        &mut self,
        node: &NodeState,
        peering: &Peering,
        fetcher: &Fetcher,
        streams: &Streams,
        rebuild: &Rebuild,
        slices: &SliceKeeper,
        deferred_epochs: &RangeSet<u64>,
        is_retained: impl Fn(u64) -> bool,
    ) {
        let is_raw_trusted = node.get_time() >= self.raw_distrusted_until;
        if !is_raw_trusted {
            self.window.epochs.clear();
        }
        // An epoch that the output turns out to need would be fetched twice.
        let store_epochs = iter_store_epochs(
            node,
            peering,
            fetcher,
            rebuild,
            deferred_epochs,
            &self.preemption.postponed_epochs,
        )
        .filter(|&epoch| !streams.is_epoch_unscanned(&node.local, epoch));
        let checked_epoch = self.checked_epoch.filter(|&epoch| !node.local.has_all_bodies(epoch));
        let store_epochs = Vec::from_iter(checked_epoch.into_iter().chain(store_epochs));
        let are_peers_loaded =
            LazyCell::new(|| fetcher.peers.are_loaded() || are_holders_loaded(node, peering, fetcher));
        let choose_source = |needs: &Self, epoch, fetched_epochs: &[u64]| {
            // Such bodies would be pruned on arrival, and fetched again.
            let local = &node.local;
            let is_prunable =
                local.has_slice(epoch) && local.is_saved(epoch) && !streams.is_epoch_awaited(local, epoch);
            // The decoder completes a partly raw epoch. Any other retained one would be downloaded twice.
            let is_raw_too_slow = node.get_time() < needs.raw_slow_until
                && (!is_retained(epoch) || local.get_raw_epochs().contains(&epoch))
                && !local.lacks_only_new_bodies(epoch)
                && count_offered_droplets(fetcher, epoch) >= node.config.coding.symbol_count.into();
            // A consumer's epoch may use the reserve, so that it gets its blocks or the error of the full disk.
            let has_disk_space =
                !is_reserve_exceeded(node, fetcher, epoch, fetched_epochs, needs.are_headers_pending)
                    || streams.is_epoch_awaited(local, epoch);
            // Loaded holders explain a slow peel.
            let is_queued = *are_peers_loaded
                && !is_retained(epoch)
                && !local.lacks_only_new_bodies(epoch)
                && rebuild.get_stall_time(node.get_time(), epoch).is_none_or(|time| time < LOADED_STALL_TIME);
            let may_switch = is_retained(epoch)
                && !rebuild.is_worth_keeping(epoch)
                && !needs.switched_epochs.contains(&epoch);
            let is_raw_preferred = is_raw_trusted
                && has_disk_space
                && (!rebuild.has_fetch(epoch) || may_switch)
                && !is_prunable
                && !is_raw_too_slow
                && (is_raw_preferred(node, fetcher, epoch)
                    || is_retained(epoch) && is_offered_raw(node, fetcher, epoch))
                && may_fetch_raw(node, peering, fetcher, epoch, fetched_epochs, is_queued);
            SourceChoice { is_raw_preferred, is_prunable, has_disk_space, is_queued }
        };
        let can_buffer = |epoch| {
            !store_epochs.contains(&epoch)
                && !is_retained(epoch)
                && can_buffer_epoch(node, fetcher, streams, deferred_epochs, epoch)
        };
        let Admission {
            whole_epochs,
            raw_epoch,
            buffered_epochs,
            read_ranges,
            idle_epochs,
            lingering_epochs,
            disk_epoch,
            spare_bytes,
        } = admit_epochs(
            node,
            fetcher,
            streams,
            rebuild,
            slices,
            store_epochs.iter().copied(),
            &self.window.epochs,
            &self.preemption,
            (|epoch| choose_source(self, epoch, &[]).is_raw_preferred, can_buffer),
        );
        (self.lingering_epochs, self.disk_epoch, self.reads.spare_bytes) =
            (lingering_epochs, disk_epoch, spare_bytes);
        self.idle_epochs = idle_epochs.into_iter().map(|epoch| epoch..epoch + 1).collect();
        (self.coded_epochs, self.raw_epochs, self.reads.ranges) = (Vec::new(), Vec::new(), read_ranges);
        self.reserve_blocked_epochs.clear();
        self.buffered_epochs.clear();
        self.raw_epochs.extend(self.window.epochs.iter().cloned().flatten());
        for epoch in whole_epochs {
            // A buffered epoch takes no disk space, so it and the other epochs do not limit each other.
            let mut fetched_epochs = self.raw_epochs.clone();
            fetched_epochs
                .retain(|other| !buffered_epochs.contains(&epoch) && !self.buffered_epochs.contains(other));
            let SourceChoice { is_raw_preferred, is_prunable, has_disk_space, is_queued } =
                choose_source(self, epoch, &fetched_epochs);
            if raw_epoch == Some(epoch) && !is_raw_preferred {
                continue;
            }
            if !has_disk_space
                && is_reserve_exceeded(node, fetcher, epoch, &[], self.are_headers_pending)
                && is_offered_raw(node, fetcher, epoch)
                && (count_offered_droplets(fetcher, epoch) < node.config.coding.symbol_count.into()
                    || rebuild
                        .get_stall_time(node.get_time(), epoch)
                        .is_some_and(|time| time >= CODED_STALL_TIME))
            {
                self.reserve_blocked_epochs.push(epoch);
            }
            if !is_raw_preferred {
                self.coded_epochs.push(epoch);
            } else if rebuild.has_fetch(epoch) {
                self.switched_epochs.insert(epoch..epoch + 1);
            }
            if is_raw_preferred
                || has_disk_space
                    && self.needs_raw_fallback(node, fetcher, rebuild, epoch, is_retained(epoch))
                    && !(is_prunable && self.is_held_back_by_output(node, streams, rebuild, epoch))
                    && may_fetch_raw(node, peering, fetcher, epoch, &self.raw_epochs, is_queued)
            {
                self.raw_epochs.push(epoch);
                if can_buffer(epoch) {
                    self.buffered_epochs.push(epoch);
                }
            }
        }
        // An epoch that was just sealed can be encoded and pruned only once it is whole, and its last bodies take no
        // decoder. So they do not wait behind the history that a joiner rebuilds.
        for epoch in node.local.iter_partial_raw_epochs() {
            if !node.local.has_slice(epoch)
                && node.local.lacks_only_new_bodies(epoch)
                && !self.coded_epochs.contains(&epoch)
                && !self.raw_epochs.contains(&epoch)
                && is_raw_preferred(node, fetcher, epoch)
            {
                self.raw_epochs.push(epoch);
            }
        }
    }

    /// Whether to add raw bodies to the peel of `epoch`, which is the last of `coded_epochs`.
    ///
    /// A peel usually stalls only because its holders are busy, also with the requests for earlier epochs. Bodies
    /// would then put an epoch on disk that the network has saved. One that `is_retained` ends there anyway, and need not
    /// stall first: peers that exchange symbols keep a peel busy that their droplets cannot finish.
    fn needs_raw_fallback(
        &self,
        node: &NodeState,
        fetcher: &Fetcher,
        rebuild: &Rebuild,
        epoch: u64,
        is_retained: bool,
    ) -> bool {
        if is_retained
            && !rebuild.is_complete(epoch)
            && count_offered_droplets(fetcher, epoch) < node.config.coding.symbol_count.into()
        {
            return true;
        }
        let get_stall_time = |epoch| rebuild.get_stall_time(node.get_time(), epoch);
        let has_enough_droplets = has_enough_droplets(node, fetcher, epoch);
        let min_stall_time = if has_enough_droplets { SUPPLIED_STALL_TIME } else { CODED_STALL_TIME };
        let mut open_epochs = self.coded_epochs.iter().filter(|&&epoch| !rebuild.is_complete(epoch));
        get_stall_time(epoch).is_some()
            && (!has_enough_droplets && is_offered_raw(node, fetcher, epoch)
                || open_epochs.all(|&epoch| get_stall_time(epoch).is_some_and(|time| time >= min_stall_time)))
    }

    /// Whether a slow output would leave new raw bodies of `epoch` on disk. Peers that are about to prune it would supply
    /// only a part, which no proof may remove. An output that has failed can try again only with its next block at hand.
    fn is_held_back_by_output(
        &self,
        node: &NodeState,
        streams: &Streams,
        rebuild: &Rebuild,
        epoch: u64,
    ) -> bool {
        let is_overdue =
            rebuild.get_stall_time(node.get_time(), epoch).is_some_and(|time| time >= LOADED_STALL_TIME);
        let is_held_back = |window: StreamWindow| {
            window.is_output
                && window.whole_epochs.contains(&epoch)
                && !(is_overdue && window.next_epoch == epoch && window.chunk.is_some())
        };
        !node.local.get_raw_epochs().contains(&epoch)
            && self.checked_epoch != Some(epoch)
            && streams.iter_windows(&node.local).any(is_held_back)
    }

    /// An offer is only a claim. Peers that offer bodies and never send them must not keep droplets away.
    pub(crate) fn watch_raw_progress(&mut self, node: &NodeState, fetcher: &Fetcher, bodies: &BodyFetcher) {
        let now = node.get_time();
        let Some(&epoch) = self.raw_epochs.iter().find(|epoch| !self.coded_epochs.contains(epoch)) else {
            return self.raw_progress = None;
        };
        // The epochs of the window are fetched in no order.
        let epochs = if self.window.epochs.contains(&epoch) {
            epoch..node.local.get_epoch_count()
        } else {
            epoch..epoch + 1
        };
        let state = (
            epoch,
            epochs.clone().map(|epoch| node.local.count_missing_bodies(epoch)).sum(),
            epochs.map(|epoch| bodies.count_pieces(node.local.get_heights(epoch))).sum(),
            if self.buffered_epochs.contains(&epoch) { bodies.read_buffer.response_count } else { 0 },
        );
        if self.raw_progress.is_none_or(|((last_epoch, ..), _)| last_epoch != epoch) {
            self.raw_started_at = now;
        }
        // One true body every few seconds is no stall, so the whole epoch has a deadline too.
        if now > self.raw_started_at + RAW_STALL_TIME {
            self.raw_slow_until = now + RAW_DISTRUST_TIME;
        }
        let since =
            self.raw_progress.filter(|(last_state, _)| *last_state == state).map_or(now, |(_, since)| since);
        self.raw_progress = Some((state, since));
        let latency_s = fetcher.peers.typical.get_latency_s(MAX_BODY_BATCH_BYTES);
        if now > since + RAW_STALL_TIME + Duration::from_secs_f64(RAW_STALL_LATENCY_COUNT * latency_s) {
            self.raw_distrusted_until = now + RAW_DISTRUST_TIME;
        }
    }
}

/// The ranges of epochs that the node rebuilds only to verify their bodies.
pub(crate) fn list_unverified_epochs(node: &NodeState) -> Vec<Range<u64>> {
    if node.config.is_full_rebuild { node.local.get_unverified_slices() } else { Vec::new() }
}

/// The epochs that the store needs, in order.
///
/// The slices of `deferred_epochs` are being copied. A rebuild of one that has started continues.
fn iter_store_epochs(
    node: &NodeState,
    peering: &Peering,
    fetcher: &Fetcher,
    rebuild: &Rebuild,
    deferred_epochs: &RangeSet<u64>,
    postponed_epochs: &RangeSet<u64>,
) -> impl Iterator<Item = u64> {
    let local = &node.local;
    let inventory = local.get_inventory();
    let undeferred_ranges: Vec<_> =
        local.get_missing_slices().iter().flat_map(|epochs| deferred_epochs.gaps(epochs)).collect();
    let undeferred_ranges =
        Vec::from_iter(undeferred_ranges.iter().flat_map(|epochs| postponed_epochs.gaps(epochs)));
    let started_epochs = rebuild.iter_open_epochs().filter(|epoch| deferred_epochs.contains(epoch));
    // A full rebuild also verifies the epochs whose slice an earlier run copied.
    let copied_epochs = list_unverified_epochs(node).into_iter().flatten();
    // Parts of epochs would else accumulate on disk until the rebuild of history reaches them.
    let unencoded_epochs = Vec::from_iter(
        (local.iter_partial_raw_epochs())
            .filter(|epoch| !local.has_slice(*epoch) && !postponed_epochs.contains(epoch)),
    );
    let is_needed = |epoch: &u64| undeferred_ranges.iter().any(|epochs| epochs.contains(epoch));
    let mut promoted_epochs = Vec::new();
    if unencoded_epochs.len() > MAX_WAITING_PARTIAL_COUNT {
        // An older epoch in progress stays first until memory admits one of these, or it would lose its symbols.
        let (open_epochs, unopened_epochs): (Vec<_>, Vec<_>) =
            unencoded_epochs.into_iter().partition(|&epoch| rebuild.has_fetch(epoch));
        let older_epoch = rebuild.iter_open_epochs().find(is_needed).filter(|_| open_epochs.is_empty());
        promoted_epochs
            .extend(older_epoch.into_iter().chain(open_epochs).chain(unopened_epochs).filter(is_needed));
    }
    let missing_slices = started_epochs
        .chain(promoted_epochs)
        .chain(undeferred_ranges.into_iter().flatten())
        .chain(copied_epochs)
        .chain(inventory.disputed_epoch.filter(|epoch| !postponed_epochs.contains(epoch)))
        .filter(|&epoch| !node.slice_backlog.contains(epoch))
        .take(MAX_OPEN_EPOCHS);
    // Part of a raw epoch can neither check holders nor be deleted, until the epoch is whole in either form.
    let partial_epochs = local.iter_partial_raw_epochs().filter(|&epoch| {
        let can_complete = || {
            has_enough_droplets(node, fetcher, epoch)
                || may_restore_lost_bodies(node, peering, fetcher, epoch)
                // A rebuild visits in turn the holders that cannot all be connected.
                || !node.config.has_sockets_for_holders() && !is_unsavable(node, peering, fetcher, epoch)
                || (!rebuild.is_complete(epoch) && is_raw_preferred(node, fetcher, epoch))
        };
        local.has_slice(epoch) && node.get_proof(epoch).is_none() && can_complete()
    });
    missing_slices.chain(partial_epochs.take(MAX_OPEN_EPOCHS)).filter(|&epoch| !local.has_all_bodies(epoch))
}

/// Whether peers may supply a body of `epoch` that damage has removed. It waits neither for a surplus of droplets, nor for
/// one peer with all the others.
fn may_restore_lost_bodies(node: &NodeState, peering: &Peering, fetcher: &Fetcher, epoch: u64) -> bool {
    let epoch_heights = RangeSet::from([node.local.get_heights(epoch)]);
    let lost_heights = &node.local.get_inventory().lost_heights & &epoch_heights;
    let offers_lost_body = |peer| lost_heights.iter().any(|heights| find_offer(peer, heights).is_some());
    !lost_heights.is_empty()
        && (count_offered_droplets(fetcher, epoch) >= node.config.coding.symbol_count.into()
            || !node.config.has_sockets_for_holders() && !has_lost_holders(node, peering, fetcher, epoch)
            || fetcher.peers.iter().any(|(_, peer)| !peer.is_suspect() && offers_lost_body(peer)))
}

/// Whether the raw bodies of `epoch` would only serve the API's streams. A part of them completes a peel only from the store.
fn can_buffer_epoch(
    node: &NodeState,
    fetcher: &Fetcher,
    streams: &Streams,
    deferred_epochs: &RangeSet<u64>,
    epoch: u64,
) -> bool {
    let local = &node.local;
    (local.has_slice(epoch) || deferred_epochs.contains(&epoch))
        && !local.get_raw_epochs().contains(&epoch)
        && !streams.iter_windows(local).any(|window| window.is_output && window.whole_epochs.contains(&epoch))
        && (is_offered_raw(node, fetcher, epoch) || node.list_exempt_epochs().contains(&epoch))
}

/// Whether the epoch is still being relayed, or is offered raw while few droplets are.
fn is_raw_preferred(node: &NodeState, fetcher: &Fetcher, epoch: u64) -> bool {
    if is_offered_raw(node, fetcher, epoch) {
        return node.local.lacks_only_new_bodies(epoch) || !has_enough_droplets(node, fetcher, epoch);
    }
    // A header spreads faster than its body, so just after a seal no peer has the whole epoch.
    let first_height = node.local.get_heights(epoch).start;
    node.local.lacks_only_new_bodies(epoch)
        && fetcher.peers.iter().any(|(_, peer)| {
            !peer.is_suspect()
                && !peer.has_slice(epoch)
                && peer.announcement.raw_heights.contains(&first_height)
        })
}

/// Whether one peer offers all missing bodies of the epoch.
fn is_offered_raw(node: &NodeState, fetcher: &Fetcher, epoch: u64) -> bool {
    let heights = node.local.get_heights(epoch);
    let gaps: Vec<_> = node.local.get_inventory().raw_heights.gaps(&heights).collect();
    let offers_gaps = |peer| gaps.iter().all(|gap| find_offer(peer, gap).as_ref() == Some(gap));
    fetcher.peers.iter().any(|(_, peer)| !peer.is_suspect() && offers_gaps(peer))
}

pub(crate) fn has_enough_droplets(node: &NodeState, fetcher: &Fetcher, epoch: u64) -> bool {
    count_offered_droplets(fetcher, epoch) * 100
        >= u64::from(node.config.coding.symbol_count) * PREFERRED_DROPLET_PERCENT
}

fn count_offered_droplets(fetcher: &Fetcher, epoch: u64) -> u64 {
    let holders = fetcher.peers.iter().filter(|(_, peer)| peer.has_slice(epoch));
    let slices: FxHashSet<_> = holders.map(|(_, peer)| peer.announcement.slice).collect();
    slices.len() as u64 * u64::from(SLICE_DROPLET_COUNT)
}
