//! Deciding that a raw epoch is saved, by challenging the holders of its slices.
//!
//! A claim counts for nothing. A holder counts once this node has dialed it and has compared a random range
//! of a random droplet with the raw epoch.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cistern_code::{Buffer, DropletId, SLICE_DROPLET_COUNT, SliceId};
use rand::RngExt;
use rand::seq::IteratorRandom;

use super::coverage::get_checked_holder_count;
use crate::fetch::{Need, PendingRequest, Priority, Requester};
use crate::history::rebuild::Rebuild;
use crate::peers::Peering;
use crate::saved_rule::{Holder, Tally, Verdict};
use crate::state::blame::blame_false_droplet;
use crate::state::fetcher::Fetcher;
use crate::state::holders::{
    VerifiedHolders, describe_claim, is_dialable, is_limited_by_subnet_cap, is_permanent, list_holders,
    record_holders,
};
use crate::state::node::NodeState;
use crate::wire::event::Actions;
use crate::wire::ids::{ConnectionId, PeerKey};
use crate::wire::job::{BlockOrigin, Job, LocalError, Sample};
use crate::wire::message::Request;
use crate::witnesses::Quota;

const SAMPLE_BYTES: u64 = 256;
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A challenge that has not succeeded by then is discarded, so that only recent answers count.
const CHALLENGE_TIMEOUT: Duration = Duration::from_secs(30);
/// How long samples wait for those of slower holders. Each check reads the whole raw epoch.
const SAMPLE_BATCH_DELAY: Duration = Duration::from_secs(2);
/// A decoded epoch is stored raw if no further slice is claimed or verified for this long plus this many typical
/// latencies of a droplet.
const DECODED_STALL_TIMEOUT: Duration = Duration::from_secs(4);
const DECODED_STALL_LATENCY_COUNT: f64 = 8.0;
/// The most uncounted holders that one poll disconnects.
const MAX_REPLACED_COUNT: usize = 4;

/// Describes [`ChallengeProgress::is_limited_by_subnet_cap`] to an operator.
pub const SUBNET_CAP_CAUSE: &str = "peers claim enough slices, but in too few subnets; raise \
    --max-holders-per-subnet only if you trust the nodes that share a subnet, and they do not fail together";

/// The distinct slices of one epoch that a challenge has found, within the caps for each address group.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ChallengeProgress {
    /// Those that connected peers announce.
    pub claimed_slice_count: u32,
    /// Those of which a dialable holder sent a correct sample. None is asked while too few are claimed.
    pub confirmed_slice_count: u32,
    /// Those that save the epoch, given the duplicates among its holders.
    pub required_slice_count: u32,
    /// Whether only `max_holders_per_subnet` keeps the claims from sufficing.
    pub is_limited_by_subnet_cap: bool,
}

#[derive(Debug)]
struct Challenge {
    epoch: u64,
    started_at: Duration,
    symbol_bytes: Option<u64>,
    /// The holders that have sent a sample.
    responders: BTreeMap<ConnectionId, (PeerKey, Holder)>,
    /// The droplet and byte range that each slice is asked for. If each request drew its own, a peer with a
    /// small part of a slice could refuse or reconnect until it is asked for that part.
    requests: BTreeMap<SliceId, Request>,
    samples: Vec<Sample>,
    checked_at: Duration,
    confirmed: VerifiedHolders,
}

/// A partly raw epoch that is checked against its complete decoder.
#[derive(Clone, Copy, Debug)]
struct DecodedEpoch {
    epoch: u64,
    started_at: Duration,
    /// The most claimed plus verified slices so far.
    evidence_count: u32,
    progress_at: Duration,
}

#[derive(Debug, Default)]
pub(crate) struct Saver {
    challenge: Option<Challenge>,
    /// Whether a job of the challenge runs. The challenge does not end meanwhile.
    is_job_running: bool,
    /// Epochs take turns, so that one that cannot be saved does not hold back the others.
    next_epoch: u64,
    poll_at: Duration,
    /// An epoch outside the store. If it is set, no other is challenged.
    archived_epoch: Option<u64>,
    decoded_epoch: Option<DecodedEpoch>,
    /// Whether only `max_holders_per_subnet` prevented the last challenge, after the search for holders.
    pub(crate) is_limited_by_subnet_cap: bool,
}

impl Saver {
    pub(crate) fn get_archived_epoch(&self) -> Option<u64> {
        self.archived_epoch
    }

    pub(crate) fn set_archived_epoch(&mut self, epoch: u64) {
        (self.archived_epoch, self.challenge, self.poll_at) = (Some(epoch), None, Duration::ZERO);
    }

    pub(crate) fn get_progress(
        &self,
        node: &NodeState,
        peering: &Peering,
        fetcher: &Fetcher,
    ) -> ChallengeProgress {
        let epoch = self.find_unsaved_epoch(node);
        let tally = epoch.map(|epoch| self.count_holders(node, peering, fetcher, epoch)).unwrap_or_default();
        ChallengeProgress {
            claimed_slice_count: tally.claimed_count,
            confirmed_slice_count: tally.verified_count,
            required_slice_count: tally.get_required_count(&node.config.coding),
            is_limited_by_subnet_cap: self.is_limited_by_subnet_cap,
        }
    }

    fn count_holders(&self, node: &NodeState, peering: &Peering, fetcher: &Fetcher, epoch: u64) -> Tally {
        let no_holders = VerifiedHolders::new();
        let confirmed = self
            .challenge
            .as_ref()
            .filter(|challenge| challenge.epoch == epoch)
            .map_or(&no_holders, |challenge| &challenge.confirmed);
        node.config.get_saved_rule().count_holders(&list_holders(node, peering, fetcher, epoch, confirmed))
    }

    /// The raw epochs whose slice is stored and that have no proof.
    fn iter_unsaved_epochs(node: &NodeState) -> impl Iterator<Item = u64> {
        // No deletion follows the proof of an archived epoch, so one is enough.
        let is_settled =
            |epoch| node.local.get_inventory().archived_epochs.contains(&epoch) && node.local.is_saved(epoch);
        (node.local.get_complete_raw_epochs().iter().cloned().flatten())
            .filter(move |&epoch| !is_settled(epoch))
            .filter(|&epoch| node.local.has_slice(epoch) && node.get_proof(epoch).is_none())
    }

    /// The epoch for which holders are needed, if any.
    pub(crate) fn find_unsaved_epoch(&self, node: &NodeState) -> Option<u64> {
        let find_next = || Self::iter_unsaved_epochs(node).find(|&epoch| epoch >= self.next_epoch);
        (self.challenge.as_ref().map(|challenge| challenge.epoch))
            .or(self.archived_epoch)
            .or(self.decoded_epoch.map(|decoded| decoded.epoch))
            .or_else(find_next)
            .or_else(|| Self::iter_unsaved_epochs(node).next())
    }

    /// Challenges the holders of a partly raw epoch while its decoder is open, so that a saved one never reaches the
    /// disk. Returns the epoch if it must be stored raw, since no proof is in sight.
    pub(crate) fn review_decoded_epoch(
        &mut self,
        node: &NodeState,
        peering: &Peering,
        fetcher: &Fetcher,
        rebuild: &Rebuild,
    ) -> Option<u64> {
        let (now, epoch) = (node.get_time(), rebuild.find_unproven_partial_epoch(node));
        if let Some(closed) = self.decoded_epoch.take_if(|decoded| Some(decoded.epoch) != epoch)
            && !node.local.has_all_bodies(closed.epoch)
        {
            self.challenge.take_if(|challenge| challenge.epoch == closed.epoch);
        }
        let epoch = epoch?;
        let tally = if now >= self.poll_at {
            self.count_holders(node, peering, fetcher, epoch)
        } else {
            Tally::default()
        };
        let decoded = (self.decoded_epoch).get_or_insert(DecodedEpoch {
            epoch,
            started_at: now,
            progress_at: now,
            evidence_count: 0,
        });
        if tally.claimed_count + tally.verified_count > decoded.evidence_count {
            (decoded.evidence_count, decoded.progress_at) = (tally.claimed_count + tally.verified_count, now);
        }
        let coding = &node.config.coding;
        let latency_s =
            fetcher.peers.typical.get_latency_s(coding.epoch_bytes / u64::from(coding.symbol_count));
        let stall_timeout =
            DECODED_STALL_TIMEOUT + Duration::from_secs_f64(DECODED_STALL_LATENCY_COUNT * latency_s);
        let is_stalled = now > decoded.progress_at + stall_timeout && !self.is_job_running;
        (is_stalled || now > decoded.started_at + CHALLENGE_TIMEOUT).then_some(epoch)
    }

    pub(crate) fn handle_response(
        &mut self,
        peering: &Peering,
        fetcher: &Fetcher,
        pending: &PendingRequest,
        payload: Buffer,
    ) {
        let source = pending.connection;
        // A response to an earlier challenge is no sample of this one.
        if let Request::DropletRange { droplet, ref range, .. } = pending.request
            && let Some((challenge, peer)) = self.challenge.as_mut().zip(fetcher.peers.get(source))
            && challenge.requests.get(&droplet.slice) == Some(&pending.request)
            && let Entry::Vacant(entry) = challenge.responders.entry(source)
        {
            entry.insert((peer.info.key, Holder { slice: droplet.slice, ..describe_claim(peering, peer) }));
            challenge.samples.push(Sample { source, droplet, range: range.clone(), payload });
        }
    }

    pub(crate) fn handle_symbol_size(
        &mut self,
        node: &NodeState,
        fetcher: &mut Fetcher,
        result: Result<u64, LocalError>,
    ) {
        if let Some((challenge, symbol_bytes)) = self.end_job(node, fetcher, result) {
            challenge.symbol_bytes = Some(symbol_bytes);
        }
    }

    pub(crate) fn handle_checked(
        &mut self,
        node: &mut NodeState,
        peering: &mut Peering,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
        result: Result<Vec<(ConnectionId, bool)>, LocalError>,
    ) {
        let Some((challenge, verdicts)) = self.end_job(node, fetcher, result) else { return };
        for (source, is_correct) in verdicts {
            if is_correct {
                challenge.confirmed.extend(challenge.responders.get(&source).copied());
            } else {
                let reason = format!("sent a false droplet sample (epoch {})", challenge.epoch);
                blame_false_droplet(node, peering, fetcher, actions, (source, challenge.epoch), None, reason);
            }
        }
        if record_holders(node, peering, fetcher, actions, challenge.epoch, &challenge.confirmed) {
            self.challenge = None;
            self.poll_at = node.get_time() + POLL_INTERVAL;
        }
    }

    fn end_job<T>(
        &mut self,
        node: &NodeState,
        fetcher: &mut Fetcher,
        result: Result<T, LocalError>,
    ) -> Option<(&mut Challenge, T)> {
        self.is_job_running = false;
        self.poll_at = node.get_time();
        match result {
            Ok(value) => Some((self.challenge.as_mut()?, value)),
            Err(error) => {
                // An epoch that was found saved meanwhile may have been pruned under the job.
                if self.challenge.take().is_some_and(|challenge| node.get_proof(challenge.epoch).is_none()) {
                    self.poll_at = fetcher.record_local_error(node, error);
                }
                None
            }
        }
    }

    pub(crate) fn poll(
        &mut self,
        node: &NodeState,
        peering: &mut Peering,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
    ) {
        let now = node.get_time();
        if now < self.poll_at || self.is_job_running {
            return;
        }
        self.poll_at = now + POLL_INTERVAL;
        self.challenge.take_if(|challenge| {
            now > challenge.started_at + CHALLENGE_TIMEOUT || node.get_proof(challenge.epoch).is_some()
        });
        let Some(challenge) = &mut self.challenge else {
            return self.start_challenge(node, peering, fetcher, actions);
        };
        challenge.request_samples(node, peering, fetcher, actions);
        let is_batch_due = fetcher.requests.iter_claims(Requester::Saving).next().is_none()
            || now >= challenge.checked_at + SAMPLE_BATCH_DELAY;
        if is_batch_due && !challenge.samples.is_empty() {
            challenge.checked_at = now;
            self.is_job_running = true;
            let samples = std::mem::take(&mut challenge.samples);
            let epoch = challenge.epoch;
            let is_decoded = self.decoded_epoch.is_some_and(|decoded| decoded.epoch == epoch);
            let origin = if is_decoded { BlockOrigin::Decoder(epoch) } else { BlockOrigin::Raw };
            actions.run_job(Job::CheckSamples { epoch, origin, samples });
        } else if now >= challenge.started_at + CHALLENGE_TIMEOUT / 3 {
            replace_uncounted_holders(node, peering, fetcher, actions, challenge.epoch);
        }
    }

    /// Starts a challenge if enough peers claim the next epoch. A small network thus sends no samples.
    fn start_challenge(
        &mut self,
        node: &NodeState,
        peering: &mut Peering,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
    ) {
        self.is_limited_by_subnet_cap = false;
        let Some(epoch) = self.find_unsaved_epoch(node) else { return };
        self.next_epoch = epoch + 1;
        let tally = self.count_holders(node, peering, fetcher, epoch);
        if tally.get_verdict(&node.config.coding) == Verdict::NotSaved {
            self.is_limited_by_subnet_cap = (has_all_connections(node, peering)
                || peering.iter_undialed_records().next().is_none())
                && is_limited_by_subnet_cap(node, peering, fetcher, epoch);
            if tally.excess_count > 0 {
                peering.dial_unconfirmed_holders(node.now, epoch);
                if peering.has_untried_address() {
                    return replace_random_holders(node, peering, fetcher, actions);
                }
            }
            return replace_uncounted_holders(node, peering, fetcher, actions, epoch);
        }
        self.is_job_running = true;
        actions.run_job(Job::LoadSymbolSize(epoch));
        self.challenge = Some(Challenge {
            epoch,
            started_at: node.get_time(),
            symbol_bytes: None,
            responders: BTreeMap::new(),
            requests: BTreeMap::new(),
            samples: Vec::new(),
            checked_at: node.get_time(),
            confirmed: VerifiedHolders::new(),
        });
    }
}

fn has_all_connections(node: &NodeState, peering: &Peering) -> bool {
    peering.get_outbound_count() >= get_checked_holder_count(&node.config.coding)
}

/// Makes room for further holders if the connections are full, so that liars with one slice id, or with many keys in
/// one address group, cannot prevent pruning.
fn replace_uncounted_holders(
    node: &NodeState,
    peering: &mut Peering,
    fetcher: &Fetcher,
    actions: &mut Actions,
    epoch: u64,
) {
    if !has_all_connections(node, peering) {
        return;
    }
    let (mut slices, mut quota) = (BTreeSet::new(), Quota::new(node.config.max_holders_per_subnet));
    let mut add_holder = |slice, ip| !slices.contains(&slice) && quota.admit_peer(ip) && slices.insert(slice);
    let uncounted = fetcher.peers.iter().filter(|(_, peer)| {
        peer.info.is_outbound
            && peer.has_durable_slice(epoch)
            && !add_holder(peer.announcement.slice, peer.info.address.ip())
    });
    let connections = Vec::from_iter(uncounted.map(|(connection, _)| connection));
    if peering.iter_undialed_records().any(|record| add_holder(record.slice, record.address.ip())) {
        for connection in connections.into_iter().take(MAX_REPLACED_COUNT) {
            let reason = "duplicates the slice or the subnet of another holder";
            peering.drop_peer(node.now, connection, reason, actions);
        }
    }
}

/// Makes room for peers that the node has never reached. Only a larger sample can show that the network tolerates
/// the duplicates that the node has met.
fn replace_random_holders(
    node: &NodeState,
    peering: &mut Peering,
    fetcher: &mut Fetcher,
    actions: &mut Actions,
) {
    if !has_all_connections(node, peering) {
        return;
    }
    let outbound = fetcher.peers.iter().filter(|(_, peer)| peer.info.is_outbound && peer.is_idle());
    for connection in outbound.map(|(connection, _)| connection).sample(&mut fetcher.rng, MAX_REPLACED_COUNT)
    {
        let reason = "makes room for a holder that was never dialed";
        peering.drop_peer(node.now, connection, reason, actions);
    }
}

impl Challenge {
    fn request_samples(
        &mut self,
        node: &NodeState,
        peering: &mut Peering,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
    ) {
        let Some(symbol_bytes) = self.symbol_bytes else { return };
        let (epoch, sample_bytes) = (self.epoch, SAMPLE_BYTES.min(symbol_bytes));
        let claimants: Vec<_> = (fetcher.peers.iter())
            .filter(|(source, peer)| {
                peer.has_durable_slice(epoch)
                    && is_permanent(peering, peer)
                    && !self.responders.contains_key(source)
                    && !self.confirmed.contains_key(&peer.info.key)
            })
            .map(|(source, peer)| {
                (source, peer.info.key, peer.announcement.slice, is_dialable(peering, peer))
            })
            .collect();
        for (source, key, slice, is_dialable) in claimants {
            if !is_dialable {
                peering.request_dial(node.now, key);
                continue;
            }
            let request = self.requests.entry(slice).or_insert_with(|| {
                let droplet = DropletId { slice, slot: fetcher.rng.random_range(0..SLICE_DROPLET_COUNT) };
                let start = fetcher.rng.random_range(0..=symbol_bytes - sample_bytes);
                Request::DropletRange { epoch, droplet, range: start..start + sample_bytes }
            });
            let need = Need::new(Requester::Saving, Priority::Urgent, request.clone(), sample_bytes);
            fetcher.get_engine(node, actions).fetch_from(need, source);
        }
    }
}
