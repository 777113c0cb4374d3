//! Decides which missing slices are copied and which are left to a rebuild, and whether to mint an unheld id.
//!
//! A copy costs 1.2% of a rebuild, so an epoch is *deferred*, which keeps it from the rebuild, while a copy
//! can be expected. Claims defer an epoch only for a bounded time without verified progress. If the holders of a
//! provisional id fail, the node draws another before it rebuilds.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;

use cistern_code::statement::Topic;
use rangemap::RangeSet;

use super::attempt::{Attempt, are_holders_slow};
use super::copy::Copier;
use super::seal_wait::SealWait;
use super::stall::StallWatch;
use super::statements::list_unfetched_indices;
use super::sync::{find_offered_manifests, request_manifests};
use crate::fetch::Requester;
use crate::history::slices::{SliceKeeper, are_ids_scarce, has_draw_left};
use crate::peers::Peering;
use crate::ranges::subtract_ranges;
use crate::state::fetcher::Fetcher;
use crate::state::node::NodeState;
use crate::wire::event::Actions;
use crate::wire::ids::RequestId;

/// How long a joiner that knows few distinct ids waits for discovery to find more.
const ID_COUNT_TIMEOUT: Duration = Duration::from_secs(10);
/// How long after the first announcement a node waits for a peer that claims manifests.
const DISCOVERY_TIME: Duration = Duration::from_secs(1);
/// How long claimed manifests are awaited while none arrives.
const MANIFEST_TIMEOUT: Duration = Duration::from_secs(3);
/// The same if keys have signed them, or most outbound peers and at least `MIN_CLAIMANT_COUNT` claim them. Handshakes
/// can fill a slow link that long.
const COMMON_MANIFEST_TIMEOUT: Duration = Duration::from_secs(60);
const MIN_CLAIMANT_COUNT: usize = 2;
/// The timeouts grow by this many typical latencies, so that a slow local link does not cause a rebuild.
const TIMEOUT_LATENCY_FACTOR: f64 = 8.0;
/// After a copy the address book fills only this much later, when the tail has had the link.
const LIMITED_DISCOVERY_TIME: Duration = Duration::from_secs(10);
/// Before it discards slices, a node waits for their holders as long as a download of them takes at this rate.
const DISCARD_BYTES_PER_S: u64 = 12_500_000;
/// The share of the slice that a node copies from a slow id before its search for faster holders has ended.
const MAX_DISCARDED_SHARE: f64 = 0.02;
/// A node waits this long for an archive before it audits its epochs. It waits on until an audit finds them saved.
pub(crate) const ARCHIVE_OUTAGE_TIME: Duration = Duration::from_mins(10);
/// The delay after an audit that has not found history saved. It doubles up to the periodic audits' interval.
const MIN_AUDIT_DELAY: Duration = Duration::from_secs(60);

/// Why the node copies, rebuilds or awaits most of the slices that it lacks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum JoinCause {
    #[default]
    Undecided,
    HoldersServe,
    NoManifests,
    /// A key has signed a false manifest.
    DisabledKeys,
    ScarceIds,
    HoldersFailed,
    /// The holders have failed, and the node cannot discard its slices or rebuild before it finds history saved.
    NotSaved,
    AwaitsArchive,
}

#[derive(Debug, Default)]
pub(crate) struct SliceJoin {
    pub(super) copier: Copier,
    first_announcement_at: Option<Duration>,
    /// Since when a needed manifest has been on offer and none has arrived.
    manifest_wait_since: Option<Duration>,
    attempt: Option<Attempt>,
    /// The copier's `droplet_count` when the node took its current slice id.
    discarded_droplet_count: u64,
    /// Since when the node has been counting the network's distinct ids. It copies nothing meanwhile.
    counting_since: Option<Duration>,
    has_counted_ids: bool,
    discovery_limited_until: Duration,
    deferred_epochs: RangeSet<u64>,
    /// The epochs that have a manifest and lack their slice.
    certified_epochs: RangeSet<u64>,
    is_review_due: bool,
    seal_wait: SealWait,
    has_unheld_id: bool,
    /// Whether slices have manifests and are missing, and no connected peer offers one of them.
    pub(crate) lacks_source: bool,
    /// Whether the holders of any id have failed during this join. It outlasts the draw of another id.
    pub(crate) has_failed_attempt: bool,
    pub(crate) cause: JoinCause,
    /// Set by the caller once the header chain has reached the peers' tip.
    pub(crate) has_headers: bool,
    /// The epoch whose audit the join waits for, until the caller takes it.
    pub(crate) audit_request: Option<u64>,
    next_audit_at: Duration,
    audit_delay: Duration,
}

impl SliceJoin {
    /// The missing slices that a rebuild must leave alone for now.
    pub(crate) fn get_deferred_epochs(&self) -> &RangeSet<u64> {
        &self.deferred_epochs
    }

    /// Whether the statement that `epoch` is archived may still arrive. One raw body would then prevent its copy.
    pub(crate) fn may_be_archived(&self, node: &NodeState, epoch: u64) -> bool {
        node.local.get_inventory().statements.can_attest() && self.deferred_epochs.contains(&epoch)
    }

    /// Whether the node still copies epochs that an archive supplies, and has not given up on it.
    pub(super) fn is_copying_archive(&self, node: &NodeState) -> bool {
        !self.has_failed() && !find_archived_epochs(node, &self.deferred_epochs).is_empty()
    }

    /// Whether the copy has nothing to fetch, and no awaited manifest has arrived lately.
    pub(crate) fn lacks_manifests(&self, now: Duration) -> bool {
        self.certified_epochs.is_empty()
            && self.manifest_wait_since.is_some_and(|since| now >= since + MANIFEST_TIMEOUT)
    }

    /// Whether droplets of the current slice id have arrived, and a peer still offers more.
    pub(crate) fn is_supplied(&self) -> bool {
        self.copier.droplet_count > self.discarded_droplet_count && !self.lacks_source
    }

    /// The number of droplets that the node has copied and verified since its start.
    pub(crate) fn get_droplet_count(&self) -> u64 {
        self.copier.droplet_count
    }

    /// The verified droplets of the slices that are not stored yet.
    pub(crate) fn count_unstored_bytes(&self, node: &NodeState) -> u64 {
        self.copier.count_unstored_bytes(node)
    }

    /// Whether the node copies slices, may be about to, or just has. It then needs few addresses.
    pub(crate) fn is_discovery_limited(&self, node: &NodeState) -> bool {
        let is_new =
            !node.config.is_full_rebuild && node.local.get_tip().is_none() && self.is_discovering(node);
        self.counting_since.is_none()
            && (is_new || !self.deferred_epochs.is_empty() || node.get_time() < self.discovery_limited_until)
    }

    /// Whether peers' claims must not change the node's slice id. A liar could else keep joiners from an id.
    pub(crate) fn owns_slice_id(&self, node: &NodeState) -> bool {
        let has_manifests = !node.local.get_inventory().manifest_epochs.is_empty();
        !node.config.is_full_rebuild
            && self.counting_since.is_none()
            && (has_manifests || self.is_discovering(node) || !self.deferred_epochs.is_empty())
    }

    pub(crate) fn handle_announcement(&mut self, node: &NodeState) {
        self.first_announcement_at.get_or_insert(node.get_time());
        self.is_review_due = self.attempt.is_some();
    }

    pub(super) fn handle_response(&mut self, now: Duration, id: RequestId) {
        self.attempt.iter_mut().for_each(|attempt| attempt.watch.handle_response(now, id));
    }

    pub(super) fn record_manifest(&mut self, node: &NodeState) {
        self.manifest_wait_since = Some(node.get_time());
    }

    pub(super) fn poll(
        &mut self,
        node: &mut NodeState,
        peering: &mut Peering,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
        slices: &mut SliceKeeper,
    ) {
        if self.is_review_due {
            self.review(node, peering, fetcher, actions, slices);
        }
        if fetcher.take_poll(node, Requester::Manifests) {
            request_manifests(node, fetcher, actions);
            if !node.config.join.is_dry_run && !slices.is_id_changing() {
                self.copier.poll(node, fetcher, actions);
            }
        }
    }

    pub(super) fn review(
        &mut self,
        node: &mut NodeState,
        peering: &mut Peering,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
        slices: &mut SliceKeeper,
    ) {
        (self.is_review_due, self.copier.is_store_deferred, self.copier.is_paused) = (false, false, false);
        let missing = find_copyable_epochs(node);
        self.certified_epochs = missing.intersection(&node.local.get_inventory().manifest_epochs).collect();
        self.review_slice_id(node, peering, fetcher, actions, slices);
        let awaited_manifests = self.find_awaited_manifests(node, fetcher, &missing);
        self.deferred_epochs = if self.counting_since.is_some() {
            self.certified_epochs.clone()
        } else {
            let offered = find_offered_slices(node, fetcher, &self.certified_epochs);
            self.lacks_source = offered.is_empty() && !self.certified_epochs.is_empty();
            self.copier.select_epochs(node, fetcher, actions, &self.certified_epochs, &offered);
            self.review_attempt(
                node,
                peering,
                fetcher,
                actions,
                slices,
                &(&self.certified_epochs | &awaited_manifests),
                offered,
            )
        };
        self.deferred_epochs.extend(awaited_manifests);
        self.seal_wait.review_rebuilds(node, &subtract_ranges(&missing, &self.deferred_epochs));
        let awaited_epoch = self.seal_wait.find_awaited_epoch(node, &mut fetcher.rng);
        self.deferred_epochs
            .extend(awaited_epoch.filter(|epoch| missing.contains(epoch)).map(|epoch| epoch..epoch + 1));
        let rebuilt_epochs = subtract_ranges(&missing, &self.deferred_epochs);
        if !is_rebuild_cheap(node, &rebuilt_epochs) {
            if !self.has_failed() {
                self.cause = JoinCause::NoManifests;
            }
            // All joiners would else rebuild at once. A node that has joined before restores its own slices.
            let awaits_key = node.local.get_inventory().statements.is_awaiting_key()
                && !node.config.is_full_rebuild
                && (node.is_provisional() || !node.local.has_slice(0));
            if awaits_key {
                self.cause = JoinCause::DisabledKeys;
            }
            if awaits_key || node.config.join.requires_copy {
                self.deferred_epochs = missing;
            }
        }
        if self.has_headers && self.deferred_epochs.is_empty() {
            slices.keep_id(node);
        }
        if !self.copier.is_storing() {
            slices.poll_id_change(node, peering, fetcher, actions);
        }
    }

    /// Replaces the node's uniform id by an unheld one if the network has few. Copies would add no distinct slice, so
    /// that each departure would take one away. False claims can only make the node keep the uniform id, or avoid a
    /// minority of the ids.
    fn review_slice_id(
        &mut self,
        node: &mut NodeState,
        peering: &mut Peering,
        fetcher: &Fetcher,
        actions: &mut Actions,
        slices: &mut SliceKeeper,
    ) {
        if self.has_counted_ids || self.certified_epochs.is_empty() || slices.is_slice_fixed() {
            return self.counting_since = None;
        }
        let is_archived = !find_archived_epochs(node, &self.certified_epochs).is_empty();
        if (is_archived || !node.config.join.requires_copy)
            && are_ids_scarce(&node.config.coding, peering.estimate_live_slice_count())
        {
            let counting_since = *self.counting_since.get_or_insert(node.get_time());
            if !has_timed_out(node, fetcher, counting_since, ID_COUNT_TIMEOUT) {
                if !peering.has_finished_discovery() {
                    return;
                }
                // Only a dial shows that the owner of a record has left. The rebuild that follows needs these peers.
                if !is_archived && peering.has_undialed_addresses(node.now) {
                    return peering.dial_untried_addresses(node.now, actions);
                }
            }
            let holders = peering.iter_known_holders(node.now).filter(|holder| holder.failure_count == 0);
            let known_slices = BTreeSet::from_iter(holders.map(|holder| holder.slice));
            slices.draw_unheld_id(node, peering, &known_slices);
            self.has_unheld_id = true;
        } else {
            slices.make_id_provisional(node);
        }
        (self.has_counted_ids, self.counting_since) = (true, None);
    }

    fn is_discovering(&self, node: &NodeState) -> bool {
        self.first_announcement_at.is_none_or(|announced_at| node.get_time() < announced_at + DISCOVERY_TIME)
    }

    /// The epochs of `missing` whose manifest may still arrive.
    fn find_awaited_manifests(
        &mut self,
        node: &NodeState,
        fetcher: &Fetcher,
        missing: &RangeSet<u64>,
    ) -> RangeSet<u64> {
        if missing.is_empty() || self.is_discovering(node) {
            self.manifest_wait_since = None;
            return missing.clone();
        }
        let waiting_since = *self.manifest_wait_since.get_or_insert(node.get_time());
        let mut epochs = find_archived_epochs(node, missing);
        if !has_timed_out(node, fetcher, waiting_since, COMMON_MANIFEST_TIMEOUT) {
            let attested_epochs = node.local.get_inventory().statements.get_attested(Topic::Manifest);
            epochs.extend(attested_epochs.union(&find_common_manifests(fetcher)));
            epochs.extend(list_unfetched_indices(node, fetcher, Topic::Archived));
        }
        if !has_timed_out(node, fetcher, waiting_since, MANIFEST_TIMEOUT) {
            epochs.extend(find_offered_manifests(node, fetcher));
        }
        subtract_ranges(&(missing & &epochs), &self.certified_epochs)
    }

    fn has_failed(&self) -> bool {
        self.attempt.as_ref().is_some_and(|attempt| attempt.has_failed)
    }

    /// Returns the certified epochs to defer. `needed` also has those whose manifest is awaited.
    fn review_attempt(
        &mut self,
        node: &NodeState,
        peering: &mut Peering,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
        slices: &mut SliceKeeper,
        needed: &RangeSet<u64>,
        offered: RangeSet<u64>,
    ) -> RangeSet<u64> {
        if needed.is_empty() || self.certified_epochs.is_empty() && self.attempt.is_none() {
            self.attempt = None;
            return RangeSet::new();
        }
        let (now, droplet_count) = (node.get_time(), self.copier.droplet_count);
        self.discovery_limited_until = now + LIMITED_DISCOVERY_TIME;
        let can_redraw = node.is_provisional() && !is_rebuild_cheap(node, needed);
        let local = &node.local;
        // A slice of a raw epoch is encoded again at no cost.
        let discarded = subtract_ranges(&local.get_inventory().slice_epochs, local.get_complete_raw_epochs());
        let discarded_bytes = if can_redraw { node.count_slice_bytes(&discarded) } else { 0 };
        let attempt = self.attempt.get_or_insert_with(|| Attempt::new(now, droplet_count));
        if self.certified_epochs.is_empty() {
            // The holders are not at fault while the node waits for manifests.
            attempt.watch = StallWatch::new(now, droplet_count);
        }
        let archived_epochs = find_archived_epochs(node, needed);
        let mut grace_time = Duration::from_secs(discarded_bytes / DISCARD_BYTES_PER_S);
        if !archived_epochs.is_empty() {
            grace_time += ARCHIVE_OUTAGE_TIME;
        }
        attempt.review(
            node,
            peering,
            fetcher,
            actions,
            (needed, &find_offered_slices(node, fetcher, needed)),
            droplet_count,
            grace_time,
        );
        self.has_failed_attempt |= attempt.has_failed;
        // Routers keep an undialable node from half of the holders, and it counts toward no id's durability. So it may
        // leave a slow id too, until it has stored a slice.
        let prefers_redraw = can_redraw
            && has_draw_left(node)
            && discarded.is_empty()
            && archived_epochs.is_empty()
            && !self.copier.is_storing()
            && !peering.is_node_dialable()
            && are_holders_slow(node, fetcher, needed);
        self.copier.is_store_deferred = prefers_redraw;
        self.copier.is_paused = prefers_redraw
            && attempt.search_count == 0
            && self.copier.count_unstored_bytes(node) as f64
                >= MAX_DISCARDED_SHARE * node.count_slice_bytes(needed) as f64;
        if prefers_redraw && attempt.search_count == 1 && !slices.is_id_changing() {
            slices.redraw_id(node);
        }
        if !attempt.has_failed || slices.is_id_changing() {
            if !offered.is_empty() {
                self.cause = JoinCause::HoldersServe;
            } else if !archived_epochs.is_empty() && attempt.search_count > 0 {
                self.cause = JoinCause::AwaitsArchive;
            }
            return self.certified_epochs.clone();
        }
        if let Some(epochs) = archived_epochs.last() {
            // The first search may end before the archive is found.
            if attempt.search_count > 1 {
                self.await_audit(node, epochs.end - 1);
            }
            return self.certified_epochs.clone();
        }
        if !can_redraw || node.config.join.requires_copy && !has_draw_left(node) {
            self.cause = if self.has_unheld_id { JoinCause::ScarceIds } else { JoinCause::HoldersFailed };
            return RangeSet::new();
        }
        match find_unsaved_epochs(node, &discarded).last() {
            Some(epochs) => self.await_audit(node, epochs.end - 1),
            None => {
                slices.redraw_id(node);
                self.attempt = None;
            }
        }
        self.certified_epochs.clone()
    }

    fn await_audit(&mut self, node: &NodeState, epoch: u64) {
        self.cause = JoinCause::NotSaved;
        if node.get_time() >= self.next_audit_at {
            self.audit_delay =
                (2 * self.audit_delay).min(node.config.coverage.audit_interval).max(MIN_AUDIT_DELAY);
            (self.audit_request, self.next_audit_at) = (Some(epoch), node.get_time() + self.audit_delay);
        }
    }

    pub(super) fn handle_id_changed(&mut self, has_new_id: bool) {
        if has_new_id {
            (self.attempt, self.discarded_droplet_count) = (None, self.copier.droplet_count);
        }
        self.is_review_due = true;
    }
}

/// Those of `epochs` that no recent audit has found saved, without counting the node itself. A join takes days, in which
/// a network can shrink, so no earlier mark counts.
fn find_unsaved_epochs(node: &NodeState, epochs: &RangeSet<u64>) -> RangeSet<u64> {
    subtract_ranges(epochs, node.proofs.get_recent_estimate(node.get_time()).unwrap_or(&RangeSet::new()))
}

/// Those of `epochs` that only an archive may have. The node waits for it, since a rebuild could not succeed.
fn find_archived_epochs(node: &NodeState, epochs: &RangeSet<u64>) -> RangeSet<u64> {
    epochs & &node.list_archived_epochs()
}

/// Whether a rebuild of `epochs` downloads no more than a copy of a whole slice.
fn is_rebuild_cheap(node: &NodeState, epochs: &RangeSet<u64>) -> bool {
    let sealed_bytes = node.local.get_bytes_before(node.local.get_epoch_count());
    node.local.count_body_bytes(epochs) <= node.config.get_slice_bytes(sealed_bytes)
}

/// The prefix of epochs whose manifests most outbound peers claim. Suspects count, since a slow link makes every peer one.
fn find_common_manifests(fetcher: &Fetcher) -> RangeSet<u64> {
    let outbound =
        fetcher.peers.iter().filter(|(_, peer)| peer.info.is_outbound && peer.announcement.tip.is_some());
    let get_prefix_end = |epochs: &RangeSet<u64>| epochs.get(&0).map_or(0, |epochs| epochs.end);
    let mut ends = Vec::from_iter(outbound.map(|(_, peer)| {
        get_prefix_end(&peer.announcement.manifest_epochs).max(
            get_prefix_end(&peer.key_claims.manifest_epochs)
                * u64::from(!peer.key_claims.statements.is_empty()),
        )
    }));
    ends.sort_unstable_by_key(|&end| Reverse(end));
    let end = ends.get((ends.len() / 2).max(MIN_CLAIMANT_COUNT - 1));
    end.filter(|&&end| end > 0).map(|&end| 0..end).into_iter().collect()
}

/// The missing slices that the node may copy. An epoch with raw bodies is completed and encoded instead,
/// since the network may depend on those bodies.
fn find_copyable_epochs(node: &NodeState) -> RangeSet<u64> {
    let local = &node.local;
    let mut epochs: RangeSet<u64> = local.get_missing_slices().into_iter().collect();
    local.get_raw_epochs().iter().for_each(|raw| epochs.remove(raw.clone()));
    if node.config.is_full_rebuild {
        return epochs.intersection(&local.get_inventory().verified_epochs).collect();
    }
    epochs
}

/// The epochs of `epochs` for which a connected peer claims the node's slice.
fn find_offered_slices(node: &NodeState, fetcher: &Fetcher, epochs: &RangeSet<u64>) -> RangeSet<u64> {
    if epochs.is_empty() {
        return RangeSet::new();
    }
    (fetcher.peers.iter())
        .flat_map(|(_, peer)| epochs.intersection(peer.announcement.get_offered_epochs(node.slice)))
        .collect()
}

fn has_timed_out(node: &NodeState, fetcher: &Fetcher, started_at: Duration, timeout: Duration) -> bool {
    let coding = &node.config.coding;
    let latency_s = fetcher.peers.typical.get_latency_s(coding.epoch_bytes / u64::from(coding.symbol_count));
    let extension_s =
        (TIMEOUT_LATENCY_FACTOR * latency_s).min(TIMEOUT_LATENCY_FACTOR * timeout.as_secs_f64());
    node.get_time() > started_at + timeout + Duration::from_secs_f64(extension_s)
}
