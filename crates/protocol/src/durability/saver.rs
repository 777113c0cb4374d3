//! Deciding that raw epochs are saved. One visit to a holder collects a sample for each epoch that needs a proof.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use cistern_code::Buffer;
use cistern_code::statement::Refutation;
use rangemap::RangeSet;

use super::challenge::{CHALLENGE_TIMEOUT, Challenge};
use super::decoded::DecodedEpoch;
use super::deferral::Deferral;
use super::deliveries::Deliveries;
use super::delivery_scopes::{DeliveryScopes, count_concurrent_epochs};
use super::tour::HolderTour;
use crate::fetch::{Peer, PendingRequest, Requester};
use crate::peers::{Peering, TourProgress, VisitState};
use crate::saved_rule::{Holder, SavedRule, Tally, Verdict};
use crate::state::blame::blame_false_droplet;
use crate::state::config::Role;
use crate::state::fetcher::Fetcher;
use crate::state::holders::{
    MAX_CHALLENGE_DURATION, VerifiedHolders, are_holders_loaded, describe_record, has_too_few_claims,
    record_holders,
};
use crate::state::node::NodeState;
use crate::sync::raw_budget::is_unsavable;
use crate::wire::event::Actions;
use crate::wire::ids::ConnectionId;
use crate::wire::job::{BlockOrigin, Job, LocalError};
use crate::wire::message::{MAX_NEW_BLOCK_COUNT, MAX_OUTSTANDING_REQUESTS, Request};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// The samples that a holder queues at once.
const MAX_CHALLENGE_COUNT: usize = MAX_OUTSTANDING_REQUESTS as usize;
/// How long samples wait for those of slower holders. Each check reads the whole raw epoch.
const SAMPLE_BATCH_DELAY: Duration = Duration::from_secs(2);

/// Describes [`ChallengeProgress::is_limited_by_subnet_cap`] to an operator.
pub const SUBNET_CAP_CAUSE: &str = "peers claim enough slices, but in too few subnets; raise \
    --max-holders-per-subnet only if you trust the nodes that share a subnet, and they do not fail together";

/// The distinct slices of one epoch that a challenge has found, within the caps for each address group.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ChallengeProgress {
    /// Those that connected and visited peers announce.
    pub claimed_slice_count: u32,
    /// Those of which a dialable holder sent a correct sample, and a whole droplet. None is asked
    /// while too few holders are known.
    pub confirmed_slice_count: u32,
    /// Those that save the epoch, given the duplicates among its holders.
    pub required_slice_count: u32,
    /// Whether only `max_holders_per_subnet` keeps the claims from sufficing.
    pub is_limited_by_subnet_cap: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Saver {
    challenges: BTreeMap<u64, Challenge>,
    deliveries: Deliveries,
    scopes: DeliveryScopes,
    /// The epochs for which a job runs. No challenge of theirs starts or expires meanwhile.
    running_epochs: BTreeSet<u64>,
    /// The epoch and the start of the one job that encodes and hashes whole slices. No challenge expires meanwhile.
    hashing_job: Option<(u64, Duration)>,
    /// Exists while an epoch needs a proof, unless that is deferred.
    tour: Option<HolderTour>,
    deferral: Option<Deferral>,
    /// Epochs take turns, so that those that cannot be saved do not hold back the others.
    next_epoch: u64,
    poll_at: Duration,
    polled_at: Duration,
    /// The epochs outside the store that have no proof yet. If it is set, no other is challenged.
    archived_epochs: Option<BTreeSet<u64>>,
    /// The first of the last call of [`Self::set_archived_epochs`].
    first_archived_epoch: u64,
    decoded_epochs: BTreeMap<u64, DecodedEpoch>,
    /// Whether only `max_holders_per_subnet` prevented the last challenge, after the search for holders.
    pub(crate) is_limited_by_subnet_cap: bool,
}

impl Saver {
    /// The first archived epoch without a proof, if the node checks an archive.
    pub(crate) fn get_archived_epoch(&self) -> Option<u64> {
        Some(self.archived_epochs.as_ref()?.first().copied().unwrap_or(self.first_archived_epoch))
    }

    pub(crate) fn set_archived_epochs(&mut self, epochs: Range<u64>) {
        self.challenges.retain(|epoch, _| epochs.contains(epoch));
        (self.first_archived_epoch, self.poll_at) = (epochs.start, Duration::ZERO);
        self.archived_epochs = Some(epochs.collect());
    }

    pub(crate) fn limit_deliveries(&mut self, epoch_count: u64) {
        self.scopes.checked_epoch_count = epoch_count;
    }

    /// Discards all samples, and visits the holders again.
    pub(crate) fn restart_challenges(&mut self, now: Duration, peering: &mut Peering) {
        self.challenges.clear();
        if let Some(tour) = &mut self.tour {
            *tour = HolderTour::new(now, peering);
        }
    }

    pub(crate) fn handle_announcement(&mut self, peer: &Peer) {
        self.challenges.values_mut().for_each(|challenge| challenge.discard_stale_samples(peer));
    }

    /// Whether a proof is being sought, so that [`Self::poll`] has work.
    pub(crate) fn is_active(&self) -> bool {
        self.tour.is_some()
    }

    fn is_deferred(&self) -> bool {
        self.deferral.is_some() && self.tour.is_none()
    }

    /// The decoded epochs whose proof may take minutes. They need no peers of their own, and yield their memory.
    pub(crate) fn list_waiting_epochs(&self, node: &NodeState) -> RangeSet<u64> {
        let is_slow = self.is_deferred() || !node.config.has_sockets_for_holders();
        let epochs = self.decoded_epochs.iter();
        let waiting = epochs
            .filter(|(_, decoded)| decoded.is_partial && (is_slow || decoded.is_overdue(node.get_time())));
        waiting.map(|(&epoch, _)| epoch..epoch + 1).collect()
    }

    pub(crate) fn get_progress(
        &self,
        node: &NodeState,
        peering: &Peering,
        fetcher: &Fetcher,
    ) -> ChallengeProgress {
        let epoch = self.get_archived_epoch().or_else(|| iter_unproven_epochs(node, peering, fetcher).next());
        let tally = epoch.map(|epoch| self.count_holders(node, peering, fetcher, epoch)).unwrap_or_default();
        ChallengeProgress {
            claimed_slice_count: tally.claimed_count,
            confirmed_slice_count: tally.verified_count,
            required_slice_count: tally.get_required_count(&node.config.coding),
            is_limited_by_subnet_cap: self.is_limited_by_subnet_cap,
        }
    }

    fn count_holders(&self, node: &NodeState, peering: &Peering, fetcher: &Fetcher, epoch: u64) -> Tally {
        node.config.get_saved_rule().count_holders(&self.list_holders(node, peering, fetcher, epoch))
    }

    fn list_holders(
        &self,
        node: &NodeState,
        peering: &Peering,
        fetcher: &Fetcher,
        epoch: u64,
    ) -> Vec<Holder> {
        let verified = self.challenges.get(&epoch).map(|challenge| challenge.list_verified_holders(node));
        let verified = verified.unwrap_or_default();
        self.tour
            .as_ref()
            .map_or_else(Vec::new, |tour| tour.list_holders(node, peering, fetcher, epoch, &verified))
    }

    /// The first epochs, in their turn, that need a proof now and have no challenge.
    fn list_due_epochs(&self, node: &NodeState, peering: &Peering, fetcher: &Fetcher) -> Vec<u64> {
        let list_epochs = || -> Box<dyn Iterator<Item = u64>> {
            match &self.archived_epochs {
                Some(epochs) => Box::new(epochs.iter().copied()),
                None => Box::new(iter_unproven_epochs(node, peering, fetcher)),
            }
        };
        let epochs = (self.decoded_epochs.keys().copied())
            .chain(list_epochs().filter(|&epoch| epoch >= self.next_epoch))
            .chain(list_epochs().take_while(|&epoch| epoch < self.next_epoch));
        epochs.filter(|epoch| !self.challenges.contains_key(epoch)).take(MAX_CHALLENGE_COUNT).collect()
    }

    /// Whether the proof of `epoch` may wait without a further byte on the disk, or a further download.
    fn can_defer(&self, node: &NodeState, peering: &Peering, fetcher: &Fetcher, epoch: u64) -> bool {
        let (local, config) = (&node.local, &node.config);
        let is_catching_up = !local.get_missing_slices().is_empty()
            || local.get_first_missing_height() + MAX_NEW_BLOCK_COUNT < local.get_next_height();
        let can_keep = match self.decoded_epochs.get(&epoch) {
            // A node whose finished rebuild has connected enough holders would have to dial them all again.
            Some(decoded) => {
                decoded.is_partial
                    && 2 * config.coding.epoch_bytes <= config.decode_budget_bytes
                    && (is_catching_up
                        || has_too_few_claims(node, peering, fetcher, epoch, config.max_holders_per_subnet))
            }
            None => epoch + 1 == local.get_epoch_count(),
        };
        can_keep
            && self.archived_epochs.is_none()
            && !peering.is_leaving()
            && local.get_inventory().spare_epoch_count != Some(0)
    }

    /// Challenges the holders of `epochs` while their decoders are open. Returns one that must be stored raw, since it
    /// `is_unsaved` or its holders have failed the challenge, or that may be, within the window.
    pub(crate) fn review_decoded_epochs(
        &mut self,
        node: &NodeState,
        peering: &Peering,
        fetcher: &Fetcher,
        mut epochs: Vec<u64>,
        is_unsaved: impl Fn(u64) -> bool,
    ) -> Option<u64> {
        let (now, local) = (node.get_time(), &node.local);
        let is_partial = |epoch| local.get_raw_epochs().contains(&epoch);
        let is_due = |epoch: &mut u64| {
            node.get_window_epochs().contains(epoch) || is_partial(*epoch) && is_unsaved(*epoch)
        };
        let mut stored_epoch = epochs.extract_if(.., is_due).min();
        for (epoch, _) in self.decoded_epochs.extract_if(.., |epoch, _| !epochs.contains(epoch)) {
            if !local.has_all_bodies(epoch) {
                self.challenges.remove(&epoch);
            }
        }
        for epoch in epochs {
            let is_new = !self.decoded_epochs.contains_key(&epoch);
            let mut decoded =
                *self.decoded_epochs.entry(epoch).or_insert(DecodedEpoch::new(now, is_partial(epoch)));
            if is_new
                || self.is_deferred()
                || self.tour.as_ref().is_some_and(|tour| tour.lacks_socket) && decoded.is_partial
            {
                decoded.record_deferral(now);
            } else if now >= self.poll_at {
                decoded.record_tally(now, self.count_holders(node, peering, fetcher, epoch));
                let has_failed = !self.running_epochs.contains(&epoch)
                    && decoded.is_stalled(node, fetcher, are_holders_loaded(node, peering, fetcher));
                let must_store = match decoded.is_partial {
                    true => {
                        has_failed
                            && !self.awaits_holders(
                                node,
                                peering,
                                fetcher,
                                epoch,
                                decoded.get_stall_time(now),
                            )
                    }
                    false => has_failed || decoded.is_overdue(now),
                };
                stored_epoch = stored_epoch.or(must_store.then_some(epoch));
            }
            self.decoded_epochs.insert(epoch, decoded);
        }
        stored_epoch
    }

    /// Whether holders remain to be asked or are loaded, and may save `epoch`. Addresses that no dial has reached count
    /// only for a limited time, since liars can make up any number.
    fn awaits_holders(
        &self,
        node: &NodeState,
        peering: &Peering,
        fetcher: &Fetcher,
        epoch: u64,
        stall_time: Duration,
    ) -> bool {
        (peering.iter_undialed_records().next().is_some() || are_holders_loaded(node, peering, fetcher))
            && (stall_time < MAX_CHALLENGE_DURATION && !is_unsavable(node, peering, fetcher, epoch)
                || self
                    .tour
                    .as_ref()
                    .is_some_and(|tour| tour.may_have_enough_holders(node, peering, fetcher, epoch)))
    }

    pub(crate) fn handle_response(
        &mut self,
        node: &NodeState,
        peering: &Peering,
        fetcher: &Fetcher,
        pending: &PendingRequest,
        payload: Buffer,
    ) {
        if let Request::DropletRange { epoch, .. }
        | Request::DropletSample { epoch, .. }
        | Request::Droplet { epoch, .. } = pending.request
            && let Some((challenge, peer)) =
                self.challenges.get_mut(&epoch).zip(fetcher.peers.get(pending.connection))
        {
            match pending.request {
                Request::Droplet { .. } => {
                    self.deliveries.add_droplet(node, challenge, peer, pending, payload)
                }
                _ => challenge.add_sample(node, peering, peer, pending, payload),
            }
        }
    }

    pub(crate) fn handle_symbol_size(
        &mut self,
        node: &NodeState,
        fetcher: &mut Fetcher,
        epoch: u64,
        result: Result<u64, LocalError>,
    ) {
        if let Some((challenge, symbol_bytes)) = self.end_job(node, fetcher, epoch, result) {
            challenge.symbol_bytes = Some(symbol_bytes);
        }
    }

    pub(crate) fn handle_checked(
        &mut self,
        node: &mut NodeState,
        peering: &mut Peering,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
        epoch: u64,
        result: Result<Vec<(ConnectionId, bool)>, LocalError>,
    ) {
        let hashing_job = self.hashing_job.take_if(|(hashed_epoch, _)| *hashed_epoch == epoch);
        if let Some((_, started_at)) = hashing_job {
            let duration = node.get_time() - started_at;
            self.challenges.values_mut().for_each(|challenge| challenge.extend_timeout(duration));
        }
        let senders = self.deliveries.end_job(epoch);
        let Some((challenge, mut verdicts)) = self.end_job(node, fetcher, epoch, result) else { return };
        let droplet_verdicts = verdicts.split_off(verdicts.len().saturating_sub(senders.len()));
        for (source, is_correct) in verdicts {
            let slice = challenge.record_verdict(source, is_correct);
            if !is_correct {
                let reason = format!("sent a false droplet sample (epoch {epoch})");
                blame_false_droplet(node, peering, fetcher, actions, (source, epoch), None, reason);
                // The visit of the sender may have ended, so its announcement no longer names the slice.
                if let Some(slice) = slice.filter(|_| hashing_job.is_some()) {
                    fetcher.blame.suspected_slice = Some(Refutation { epoch, slice });
                }
            }
        }
        let mut honest_senders = Vec::new();
        for (key, (source, is_correct)) in senders.into_iter().zip(droplet_verdicts) {
            if is_correct {
                honest_senders.push(key);
            } else {
                self.challenges.values_mut().for_each(|challenge| challenge.remove_holder(key));
                let reason = format!("sent a false droplet (epoch {epoch})");
                blame_false_droplet(node, peering, fetcher, actions, (source, epoch), None, reason);
            }
        }
        // A later challenge of the epoch may need its own deliveries, also if this one does not.
        if !honest_senders.is_empty() {
            node.proofs.record_deliveries(node.now.monotonic, Some(epoch), honest_senders.iter().copied());
        }
        // Those droplets may complete the proofs of the other epochs too.
        let epochs =
            self.challenges.keys().copied().filter(|&other| other == epoch || !honest_senders.is_empty());
        let epochs = Vec::from_iter(epochs.filter(|epoch| !self.running_epochs.contains(epoch)));
        node.proofs.record_deliveries(node.now.monotonic, None, honest_senders.into_iter());
        epochs.into_iter().for_each(|epoch| self.prove_epoch(node, peering, fetcher, actions, epoch));
    }

    /// Ends the challenge of `epoch` if its verified holders suffice.
    fn prove_epoch(
        &mut self,
        node: &mut NodeState,
        peering: &Peering,
        fetcher: &Fetcher,
        actions: &mut Actions,
        epoch: u64,
    ) {
        if self.challenges[&epoch].exceeds_max_duration(node.get_time()) {
            return;
        }
        let holders = self.list_holders(node, peering, fetcher, epoch);
        if record_holders(node, actions, epoch, &holders) {
            self.tour.iter_mut().for_each(HolderTour::record_success);
            self.challenges.remove(&epoch);
            self.scopes.failed_epochs.remove(&epoch);
            if let Some(epochs) = &mut self.archived_epochs {
                epochs.remove(&epoch);
                node.proofs.remove_deliveries(epoch);
            }
            node.proofs.has_failed = false;
        }
    }

    /// Whether an archive, a decoder or the store has any body of `epoch`. A prune can outlast its proof, and then ends
    /// during the next challenge.
    fn has_bodies(&self, node: &NodeState, epoch: u64) -> bool {
        self.archived_epochs.is_some()
            || self.decoded_epochs.contains_key(&epoch)
            || node.local.get_raw_epochs().contains(&epoch)
    }

    fn end_job<T>(
        &mut self,
        node: &NodeState,
        fetcher: &mut Fetcher,
        epoch: u64,
        result: Result<T, LocalError>,
    ) -> Option<(&mut Challenge, T)> {
        self.running_epochs.remove(&epoch);
        self.poll_at = node.get_time();
        match result {
            Ok(value) => Some((self.challenges.get_mut(&epoch)?, value)),
            Err(error) => {
                // An epoch that was found saved meanwhile may have been pruned under the job.
                if self.challenges.remove(&epoch).is_some()
                    && node.get_proof(epoch).is_none()
                    && self.has_bodies(node, epoch)
                {
                    self.poll_at = fetcher.record_local_error(node, error);
                }
                None
            }
        }
    }

    pub(crate) fn needs_visits(&self) -> bool {
        self.tour.as_ref().is_some_and(|tour| !tour.is_complete)
    }

    /// What the challenges need of each outbound connection.
    pub(crate) fn list_visit_states(
        &self,
        node: &NodeState,
        peering: &Peering,
        fetcher: &Fetcher,
    ) -> BTreeMap<ConnectionId, VisitState> {
        let get_state = |source, peer: &Peer| {
            let is_awaited = |challenge: &Challenge| {
                challenge.needs_sample(peering, source, peer)
                    || challenge.find_sampled_droplet(source, peer.info.key).is_some()
                        && self.deliveries.needs_droplet(node, challenge, peer.info.key)
            };
            match self.challenges.values().any(is_awaited) {
                true if self.deliveries.awaited_connections.contains(&source) => VisitState::Held,
                true => VisitState::Awaited,
                false => VisitState::Finished,
            }
        };
        let peers = fetcher.peers.iter().filter(|(_, peer)| peer.info.is_outbound);
        peers.map(|(source, peer)| (source, get_state(source, peer))).collect()
    }

    pub(crate) fn record_visits(&mut self, peering: &Peering, fetcher: &Fetcher, progress: &TourProgress) {
        self.tour.iter_mut().for_each(|tour| tour.record_visits(peering, fetcher, progress));
    }

    /// Returns whether a poll was due. A node that `is_auditing` visits the holders anyway, and may itself cause their load.
    pub(crate) fn poll(
        &mut self,
        node: &mut NodeState,
        peering: &mut Peering,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
        is_auditing: bool,
    ) -> bool {
        let now = node.get_time();
        if now < self.poll_at {
            return false;
        }
        let elapsed = now - std::mem::replace(&mut self.polled_at, now);
        self.poll_at = now + POLL_INTERVAL;
        self.end_challenges(node, peering, fetcher);
        self.deliveries.retain_epochs(&self.challenges);
        let due_epochs = self.list_due_epochs(node, peering, fetcher);
        if due_epochs.is_empty() && self.challenges.is_empty() {
            (self.is_limited_by_subnet_cap, self.tour, self.deferral) = (false, None, None);
            return true;
        }
        if self.tour.is_none()
            && !is_auditing
            && due_epochs.iter().all(|&epoch| self.can_defer(node, peering, fetcher, epoch))
            && (self.deferral.get_or_insert(Deferral::new(now)))
                .review_load(now, are_holders_loaded(node, peering, fetcher))
        {
            return true;
        }
        let mut tour = self.tour.take().unwrap_or_else(|| HolderTour::new(now, peering));
        self.start_challenges(node, peering, fetcher, actions, &mut tour, due_epochs);
        self.challenges
            .values_mut()
            .for_each(|challenge| challenge.request_samples(node, peering, fetcher, actions));

        let rule = node.config.get_saved_rule();
        let are_samples_enough = |(&epoch, challenge): (&u64, &Challenge)| {
            let responders = self.deliveries.list_responders(node, challenge);
            responders.len() >= rule.coding.min_saved_slices as usize
                && rule
                    .prove_saved(epoch, &tour.list_holders(node, peering, fetcher, epoch, &responders))
                    .is_some()
        };
        let complete_epochs = self.challenges.iter().filter(|&entry| are_samples_enough(entry));
        let complete_epochs = BTreeSet::from_iter(complete_epochs.map(|(&epoch, _)| epoch));
        let is_complete = !self.challenges.is_empty() && complete_epochs.len() == self.challenges.len();
        let incomplete_challenges =
            self.challenges.values().filter(|challenge| !complete_epochs.contains(&challenge.epoch));
        self.deliveries.request_droplets(node, fetcher, actions, incomplete_challenges);
        // Hashing costs several passes over the epoch, so a node defers it until it can give a proof. A check of an
        // archive reports how many slices have passed, and a decoder stays open only while that number grows.
        let is_urgent = |epoch| self.archived_epochs.is_some() || self.decoded_epochs.contains_key(&epoch);
        let hashable_epochs = (self.challenges.iter())
            .filter(|&(epoch, challenge)| {
                self.hashing_job.is_none()
                    && challenge.has_hashes()
                    && (is_urgent(*epoch) || complete_epochs.contains(epoch))
            })
            .map(|(&epoch, _)| epoch);
        let hashable_epochs = BTreeSet::from_iter(hashable_epochs);
        tour.is_complete = is_complete;
        if is_complete {
            tour.is_advancing = false;
        } else {
            tour.review_growth(node, peering, fetcher);
        }
        let is_waiting = fetcher.requests.iter_claims(Requester::Saving).next().is_some();
        let is_advancing =
            tour.is_advancing || !is_complete && !self.deliveries.awaited_connections.is_empty();
        // A holder without a free slot is dialed again, and the samples of the others must last until then.
        let awaits_slots = !is_complete
            && peering.iter_refusing_addresses(node.now).next().is_some()
            && (self.challenges.keys().next())
                .is_some_and(|&epoch| tour.may_have_enough_holders(node, peering, fetcher, epoch));
        for (&epoch, challenge) in &mut self.challenges {
            challenge.extend_timeout(if is_advancing || awaits_slots {
                elapsed.min(4 * POLL_INTERVAL)
            } else {
                Duration::ZERO
            });
            let is_decoded = self.decoded_epochs.contains_key(&epoch);
            let is_batch_due = (is_decoded || !is_advancing)
                && (!is_waiting || now >= challenge.checked_at + SAMPLE_BATCH_DELAY);
            let is_overdue = now >= challenge.checked_at + CHALLENGE_TIMEOUT / 3;
            let is_blocking = self.deliveries.is_buffer_full && self.deliveries.has_droplets(epoch);
            if !(is_complete || is_batch_due || is_overdue || is_blocking)
                || self.running_epochs.contains(&epoch)
            {
                continue;
            }
            let is_hashing = self.hashing_job.is_none() && hashable_epochs.contains(&epoch);
            let mut samples = challenge.take_samples(is_hashing);
            samples.extend(self.deliveries.take_droplets(epoch));
            if !samples.is_empty() {
                self.running_epochs.insert(epoch);
                // A reader only looks the hashes up in a manifest.
                if is_hashing && node.config.role != Role::Reader {
                    self.hashing_job = Some((epoch, now));
                }
                challenge.checked_at = now;
                let origin = if is_decoded { BlockOrigin::Decoder(epoch) } else { BlockOrigin::Raw };
                actions.run_job(Job::CheckSamples { epoch, origin, samples });
            }
        }
        self.tour = Some(tour);
        true
    }

    /// Discards the challenges that have expired, or whose epoch has another proof or is pruned.
    fn end_challenges(&mut self, node: &mut NodeState, peering: &Peering, fetcher: &Fetcher) {
        let now = node.get_time();
        let mut challenges = std::mem::take(&mut self.challenges);
        challenges.retain(|&epoch, _| node.get_proof(epoch).is_none() && self.has_bodies(node, epoch));
        self.challenges = challenges;
        let is_expired = |epoch: &u64, challenge: &mut Challenge| {
            challenge.has_expired(now) && self.hashing_job.is_none() && !self.running_epochs.contains(epoch)
        };
        let expired = self.challenges.extract_if(.., is_expired).inspect(|(epoch, challenge)| {
            self.scopes.failed_epochs.extend(challenge.needs_own_deliveries.then_some(epoch))
        });
        if let Some((epoch, _)) = expired.last()
            && let Some(tour) = &mut self.tour
        {
            tour.record_failure(node, peering, fetcher, epoch);
            node.proofs.has_failed = true;
        }
    }

    /// Starts challenges up to the first of `epochs` for which too few holders are known. A small network thus sends no
    /// samples.
    fn start_challenges(
        &mut self,
        node: &mut NodeState,
        peering: &mut Peering,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
        tour: &mut HolderTour,
        mut epochs: Vec<u64>,
    ) {
        let (now, rule) = (node.get_time(), node.config.get_saved_rule());
        epochs.retain(|epoch| !self.running_epochs.contains(epoch));
        epochs.truncate(MAX_CHALLENGE_COUNT.saturating_sub(self.challenges.len()));
        let (mut last_epoch, mut stride) = (None, None);
        for epoch in epochs {
            self.next_epoch = epoch + 1;
            let mut holders = tour.list_holders(node, peering, fetcher, epoch, &VerifiedHolders::new());
            let records = peering.iter_undialed_records().filter(|record| !tour.has_claim(record.key, epoch));
            holders.extend(records.map(describe_record));
            let is_hopeless =
                |rule: SavedRule| rule.count_holders(&holders).get_verdict(&rule.coding) == Verdict::NotSaved;
            let was_limited = std::mem::take(&mut self.is_limited_by_subnet_cap);
            if is_hopeless(rule) {
                // Only a finished tour raises the alarm, but further visits do not end it.
                self.is_limited_by_subnet_cap = (was_limited || !tour.is_advancing)
                    && !is_hopeless(SavedRule { max_holders_per_subnet: u32::MAX, ..rule });
                node.proofs.has_failed |= !tour.is_advancing && peering.has_finished_discovery();
                break;
            }
            let stride = *stride.get_or_insert_with(|| match self.archived_epochs {
                Some(_) => self.scopes.compute_check_stride(&rule.coding),
                None => DeliveryScopes::compute_raw_stride(
                    &rule.coding,
                    iter_unproven_epochs(node, peering, fetcher),
                ),
            });
            // The droplets of the holders have just sufficed to rebuild a decoded epoch.
            let needs_own_deliveries = !self.decoded_epochs.contains_key(&epoch)
                && self.scopes.needs_own_deliveries(&mut fetcher.rng, epoch, stride);
            let own_count =
                self.challenges.values().filter(|challenge| challenge.needs_own_deliveries).count();
            if needs_own_deliveries && own_count >= count_concurrent_epochs(&rule.coding) {
                self.next_epoch = epoch;
                break;
            }
            self.running_epochs.insert(epoch);
            actions.run_job(Job::LoadSymbolSize(epoch));
            self.challenges.insert(epoch, Challenge::new(now, epoch, needs_own_deliveries));
            last_epoch = last_epoch.max(Some(epoch));
        }
        if last_epoch.is_some()
            || self.challenges.is_empty() && now >= tour.started_at + MAX_CHALLENGE_DURATION
        {
            tour.request_restart(now, peering, last_epoch);
        }
    }
}

/// The raw epochs whose slice is stored, and that need a proof now.
///
/// A window is proven and pruned once it is full. While the holders are loaded, that waits until the next seal overfills it.
fn iter_unproven_epochs<'a>(
    node: &'a NodeState,
    peering: &Peering,
    fetcher: &Fetcher,
) -> impl Iterator<Item = u64> + use<'a> {
    let (local, presumed_epochs) = (&node.local, node.get_presumed_saved_epochs());
    let window_start = node.get_window_epochs().start;
    let is_due = local.get_complete_raw_epochs().first().is_some_and(|epochs| {
        presumed_epochs.is_empty()
            || epochs.start < window_start
            || epochs.start == window_start && !are_holders_loaded(node, peering, fetcher)
    });
    // No deletion follows the proof of these, so one is enough.
    let is_settled = move |epoch| {
        (local.get_inventory().archived_epochs.contains(&epoch) || node.is_kept_in_window(epoch))
            && (local.is_saved(epoch) || presumed_epochs.contains(&epoch))
    };
    (local.get_complete_raw_epochs().iter().filter(move |_| is_due).cloned().flatten())
        .filter(move |&epoch| !is_settled(epoch))
        .filter(|&epoch| local.has_slice(epoch) && node.get_proof(epoch).is_none())
}
