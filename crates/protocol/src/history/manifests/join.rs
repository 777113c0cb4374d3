//! Decides which missing slices are copied and which are left to a rebuild, and whether to mint an unheld id.
//!
//! A copy costs 1.2% of a rebuild, so an epoch is *deferred*, which keeps it from the rebuild, while a copy
//! can be expected. Claims defer an epoch only for a bounded time without verified progress.

use std::collections::BTreeSet;
use std::time::Duration;

use rangemap::RangeSet;

use super::copy::{Copier, is_holder};
use super::sync::{find_offered_manifests, request_manifests};
use crate::fetch::Requester;
use crate::history::slices::{SliceKeeper, are_ids_scarce};
use crate::peers::{HolderSearch, SearchState};
use crate::state::context::Context;

/// How long a joiner that knows few distinct ids waits for discovery to find more.
const ID_COUNT_TIMEOUT: Duration = Duration::from_secs(10);
/// How long after the first announcement a node waits for a peer that claims manifests.
const DISCOVERY_TIME: Duration = Duration::from_secs(1);
/// How long claimed manifests are awaited while none arrives.
const MANIFEST_TIMEOUT: Duration = Duration::from_secs(3);
/// How long claimed droplets are awaited while none arrives.
const COPY_TIMEOUT: Duration = Duration::from_secs(10);
/// Both timeouts grow by this many typical latencies, so that a slow local link does not cause a rebuild.
const TIMEOUT_LATENCY_FACTOR: f64 = 8.0;
/// More holders than this are not searched for.
const TARGET_HOLDER_COUNT: usize = 6;
/// The time between searches while there are fewer.
const SEARCH_INTERVAL: Duration = Duration::from_secs(30);
/// After a copy the address book fills only this much later, when the tail has had the link.
const LIMITED_DISCOVERY_TIME: Duration = Duration::from_secs(10);

/// The copying of one slice id, for as long as a missing slice has a manifest.
#[derive(Debug)]
struct Attempt {
    started_at: Duration,
    search: Option<HolderSearch>,
    /// When the last search ended.
    last_search: Option<Duration>,
}

#[derive(Debug, Default)]
pub(crate) struct SliceJoin {
    pub(super) copier: Copier,
    first_announcement_at: Option<Duration>,
    /// Since when a needed manifest has been on offer and none has arrived.
    manifest_wait_since: Option<Duration>,
    attempt: Option<Attempt>,
    /// Since when the node has been counting the network's distinct ids. It copies nothing meanwhile.
    counting_since: Option<Duration>,
    has_counted_ids: bool,
    discovery_limited_until: Duration,
    deferred_epochs: RangeSet<u64>,
    /// The epochs that have a manifest and lack their slice.
    certified_epochs: RangeSet<u64>,
    is_review_due: bool,
}

impl SliceJoin {
    /// The missing slices that a rebuild must leave alone for now.
    pub(crate) fn get_deferred_epochs(&self) -> &RangeSet<u64> {
        &self.deferred_epochs
    }

    /// Whether the node copies slices, may be about to, or just has. It then needs few addresses.
    pub(crate) fn is_discovery_limited(&self, context: &Context) -> bool {
        let is_new = !context.config.is_full_rebuild
            && context.local.get_tip().is_none()
            && self.is_discovering(context);
        self.counting_since.is_none()
            && (is_new
                || !self.deferred_epochs.is_empty()
                || context.get_time() < self.discovery_limited_until)
    }

    /// Whether peers' claims must not change the node's slice id. A liar could else keep joiners from an id.
    pub(crate) fn owns_slice_id(&self, context: &Context) -> bool {
        let has_manifests = !context.local.get_inventory().manifest_epochs.is_empty();
        !context.config.is_full_rebuild
            && self.counting_since.is_none()
            && (has_manifests || self.is_discovering(context) || !self.deferred_epochs.is_empty())
    }

    pub(crate) fn handle_announcement(&mut self, context: &Context) {
        self.first_announcement_at.get_or_insert(context.get_time());
        self.is_review_due = self.attempt.is_some();
    }

    pub(super) fn record_manifest(&mut self, context: &Context) {
        self.manifest_wait_since = Some(context.get_time());
    }

    pub(super) fn poll(&mut self, context: &mut Context, slices: &mut SliceKeeper) {
        if self.is_review_due {
            self.review(context, slices);
        }
        if context.take_poll(Requester::Manifests) {
            request_manifests(context);
            self.copier.poll(context, slices);
        }
    }

    pub(super) fn review(&mut self, context: &mut Context, slices: &mut SliceKeeper) {
        self.is_review_due = false;
        let missing = find_copyable_epochs(context);
        self.certified_epochs =
            missing.intersection(&context.local.get_inventory().manifest_epochs).collect();
        self.review_slice_id(context, slices);
        self.deferred_epochs = if self.counting_since.is_some() {
            self.certified_epochs.clone()
        } else {
            let offered = find_offered_slices(context, &self.certified_epochs);
            self.copier.select_epochs(context, &self.certified_epochs, &offered);
            self.review_attempt(context, offered)
        };
        let awaited_manifests = self.find_awaited_manifests(context, &missing);
        self.deferred_epochs.extend(awaited_manifests);
    }

    /// Replaces the node's uniform id by an unheld one if the network has few. Copies would add no distinct slice, so
    /// that each departure would take one away. False claims can only make the node keep the uniform id, or avoid a
    /// minority of the ids.
    fn review_slice_id(&mut self, context: &mut Context, slices: &mut SliceKeeper) {
        if self.has_counted_ids || self.certified_epochs.is_empty() || slices.is_slice_fixed() {
            return self.counting_since = None;
        }
        if are_ids_scarce(&context.config.coding, context.peering.estimate_live_slice_count()) {
            let counting_since = *self.counting_since.get_or_insert(context.get_time());
            if !has_timed_out(context, counting_since, ID_COUNT_TIMEOUT) {
                if !context.peering.has_finished_discovery() {
                    return;
                }
                // Only a dial shows that the owner of a record has left. The rebuild that follows needs these peers.
                if context.peering.has_undialed_addresses(context.now) {
                    return context.peering.dial_untried_addresses(context.now, &mut context.actions);
                }
            }
            let holders =
                context.peering.iter_known_holders(context.now).filter(|holder| holder.failure_count == 0);
            let known_slices = BTreeSet::from_iter(holders.map(|holder| holder.slice));
            slices.draw_unheld_id(context, &known_slices);
        }
        (self.has_counted_ids, self.counting_since) = (true, None);
    }

    fn is_discovering(&self, context: &Context) -> bool {
        self.first_announcement_at
            .is_none_or(|announced_at| context.get_time() < announced_at + DISCOVERY_TIME)
    }

    /// The epochs of `missing` whose manifest may still arrive.
    fn find_awaited_manifests(&mut self, context: &Context, missing: &RangeSet<u64>) -> RangeSet<u64> {
        if missing.is_empty() || self.is_discovering(context) {
            self.manifest_wait_since = None;
            return missing.clone();
        }
        let waiting_since = *self.manifest_wait_since.get_or_insert(context.get_time());
        if has_timed_out(context, waiting_since, MANIFEST_TIMEOUT) {
            return RangeSet::new();
        }
        missing.intersection(&find_offered_manifests(context)).collect()
    }

    /// Searches for holders, and returns the certified epochs whose copy can be expected.
    fn review_attempt(&mut self, context: &mut Context, offered: RangeSet<u64>) -> RangeSet<u64> {
        if self.certified_epochs.is_empty() {
            self.attempt = None;
            return RangeSet::new();
        }
        let now = context.get_time();
        self.discovery_limited_until = now + LIMITED_DISCOVERY_TIME;
        let attempt =
            self.attempt.get_or_insert(Attempt { started_at: now, search: None, last_search: None });
        let is_stalled =
            has_timed_out(context, attempt.started_at.max(self.copier.progress_at), COPY_TIMEOUT);
        let expected = if is_stalled { RangeSet::new() } else { offered };
        attempt.poll_search(context, expected != self.certified_epochs);
        match attempt.last_search {
            None => self.certified_epochs.clone(),
            Some(_) => expected,
        }
    }
}

impl Attempt {
    /// `is_short` tells whether some epoch has no holder that serves it.
    fn poll_search(&mut self, context: &mut Context, is_short: bool) {
        let now = context.get_time();
        let holders =
            context.peers.iter().filter(|(_, peer)| is_holder(peer, context.slice) && !peer.is_suspect());
        if !is_short && holders.count() >= TARGET_HOLDER_COUNT {
            // If these holders leave or stall, a whole search precedes any rebuild.
            (self.search, self.last_search) = (None, None);
        } else if self.search.is_some()
            || self.last_search.is_none_or(|ended_at| now >= ended_at + SEARCH_INTERVAL)
        {
            let search = self.search.get_or_insert_with(|| HolderSearch::new(now, context.slice));
            let state = context.peering.poll_search(now, search, &mut context.actions);
            if state != SearchState::Running {
                (self.search, self.last_search) = (None, Some(now));
            }
        }
    }
}

/// The missing slices that the node may copy. An epoch with raw bodies is completed and encoded instead,
/// since the network may depend on those bodies.
fn find_copyable_epochs(context: &Context) -> RangeSet<u64> {
    let local = &context.local;
    let mut epochs: RangeSet<u64> = local.get_missing_slices().into_iter().collect();
    local.get_raw_epochs().iter().for_each(|raw| epochs.remove(raw.clone()));
    if context.config.is_full_rebuild {
        return epochs.intersection(&local.get_inventory().verified_epochs).collect();
    }
    epochs
}

/// The epochs of `epochs` for which a connected peer claims the node's slice.
fn find_offered_slices(context: &Context, epochs: &RangeSet<u64>) -> RangeSet<u64> {
    if epochs.is_empty() {
        return RangeSet::new();
    }
    (context.peers.iter().filter(|(_, peer)| is_holder(peer, context.slice)))
        .flat_map(|(_, peer)| epochs.intersection(&peer.announcement.slice_epochs))
        .collect()
}

fn has_timed_out(context: &Context, started_at: Duration, timeout: Duration) -> bool {
    let coding = &context.config.coding;
    let latency_s = context.peers.typical.get_latency_s(coding.epoch_bytes / u64::from(coding.symbol_count));
    let extension_s =
        (TIMEOUT_LATENCY_FACTOR * latency_s).min(TIMEOUT_LATENCY_FACTOR * timeout.as_secs_f64());
    context.get_time() > started_at + timeout + Duration::from_secs_f64(extension_s)
}
