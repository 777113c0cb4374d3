//! One whole droplet from each holder that a proof counts. See `journal/bugs/verify_counts_stalling_holders.md`.
//!
//! A sample shows that a holder has its slice, but no rebuild sends that request. So a holder also has to answer the one
//! that a rebuild sends. That costs a thousand samples, so a challenge shares one such *delivery* with the others, unless
//! its epoch [needs its own](super::delivery_scopes).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cistern_code::Buffer;

use super::challenge::Challenge;
use super::transfer_durations::TransferDurations;
use crate::fetch::{Need, Peer, PendingRequest, Priority, Requester};
use crate::state::fetcher::Fetcher;
use crate::state::holders::VerifiedHolders;
use crate::state::node::NodeState;
use crate::wire::event::Actions;
use crate::wire::ids::{ConnectionId, PeerKey};
use crate::wire::job::Sample;
use crate::wire::message::Request;

/// This many transfers take precedence over bulk requests. More would lengthen the queue in front of new blocks.
const URGENT_TRANSFER_COUNT: usize = 4;
/// The arriving and the unchecked droplets take one part in this many of the decode budget, and at least the minimum.
/// Their check takes as much again.
const BUFFER_BUDGET_DIVISOR: u64 = 32;
const MIN_BUFFER_BYTES: u64 = 4 << 20;
/// After its timeout, a transfer no longer keeps other holders waiting. Its droplet still counts if it arrives.
const MIN_TRANSFER_TIMEOUT: Duration = Duration::from_secs(5);

/// A holder, and the [scope](Challenge::get_delivery_scope) of its delivery.
type DeliveryKey = (PeerKey, Option<u64>);

/// The latest request for one delivery.
#[derive(Debug)]
struct Attempt {
    epoch: u64,
    requested_at: Duration,
    is_first: bool,
}

/// A droplet that has arrived, and has no verdict yet.
#[derive(Debug)]
struct Delivery {
    epoch: u64,
    /// `None` once a job has taken it.
    sample: Option<Sample>,
}

#[derive(Debug, Default)]
pub(super) struct Deliveries {
    attempts: BTreeMap<DeliveryKey, Attempt>,
    unchecked: BTreeMap<DeliveryKey, Delivery>,
    /// The senders of the droplets that the running job of each epoch checks, in the order of its verdicts.
    job_senders: BTreeMap<u64, Vec<DeliveryKey>>,
    durations: TransferDurations,
    first_requested_at: Option<Duration>,
    /// The holders whose first request waits for its turn or is on time. Their visits must not end.
    pub awaited_connections: BTreeSet<ConnectionId>,
    /// Whether the unchecked droplets keep further ones from being requested.
    pub is_buffer_full: bool,
}

impl Deliveries {
    /// Forgets the requests and the droplets of the epochs that have none of `challenges`.
    pub(super) fn retain_epochs(&mut self, challenges: &BTreeMap<u64, Challenge>) {
        self.attempts.retain(|_, attempt| challenges.contains_key(&attempt.epoch));
        self.unchecked
            .retain(|_, delivery| challenges.contains_key(&delivery.epoch) || delivery.sample.is_none());
        if challenges.is_empty() {
            (self.durations, self.first_requested_at) = Default::default();
            (self.awaited_connections, self.is_buffer_full) = Default::default();
        }
    }

    /// The holders that count for `challenge` if all samples and droplets so far are correct.
    pub(super) fn list_responders(&self, node: &NodeState, challenge: &Challenge) -> VerifiedHolders {
        let mut responders = challenge.list_responders();
        responders.retain(|&key, _| !self.needs_droplet(node, challenge, key));
        responders
    }

    pub(super) fn needs_droplet(&self, node: &NodeState, challenge: &Challenge, key: PeerKey) -> bool {
        !self.unchecked.contains_key(&(key, challenge.get_delivery_scope()))
            && !challenge.has_delivery(node, key)
    }

    /// Asks the holders that have sent a sample for one of `challenges`, each for the droplet of that sample. The first
    /// request need not wait for the sample, but its response counts only after it.
    pub(super) fn request_droplets<'a>(
        &mut self,
        node: &NodeState,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
        challenges: impl Iterator<Item = &'a Challenge>,
    ) {
        let now = node.get_time();
        let elapsed = now - self.first_requested_at.unwrap_or(now);
        let timeout = self.durations.get_timeout(elapsed).max(MIN_TRANSFER_TIMEOUT);
        let (mut transfer_count, mut due_requests) = (0, Vec::new());
        (self.awaited_connections, self.is_buffer_full) = Default::default();
        let mut challenges = Vec::from_iter(challenges);
        challenges.sort_by_key(|challenge| challenge.get_delivery_scope());
        let groups =
            challenges.chunk_by(|left, right| left.get_delivery_scope() == right.get_delivery_scope());
        for (group, (source, peer)) in
            groups.flat_map(|group| std::iter::repeat(group).zip(fetcher.peers.iter()))
        {
            let (key, scope) = (peer.info.key, group[0].get_delivery_scope());
            let attempt = self.attempts.get(&(key, scope));
            let is_delivery = |claim: &&PendingRequest| matches!(claim.request, Request::Droplet { epoch, .. } if scope.is_none_or(|scope| scope == epoch));
            let iter_claims = || fetcher.requests.iter_source_claims(Requester::Saving, source..=source);
            let find_droplet = |challenge: &Challenge| {
                challenge.find_sampled_droplet(source, key).or_else(|| {
                    let mut claims = iter_claims().filter(|_| attempt.is_none());
                    claims.find_map(|claim| challenge.find_requested_droplet(&claim.request))
                })
            };
            if let Some(claim) = iter_claims().find(is_delivery) {
                let attempt =
                    attempt.filter(|attempt| claim.is_live() && now < attempt.requested_at + timeout);
                transfer_count += usize::from(attempt.is_some());
                self.awaited_connections.extend(attempt.filter(|attempt| attempt.is_first).map(|_| source));
            } else if let Some((challenge, droplet)) = (group.iter())
                .filter(|challenge| self.needs_droplet(node, challenge, key))
                .find_map(|challenge| Some((challenge, find_droplet(challenge)?)))
                && let Some(symbol_bytes) = challenge.symbol_bytes
                && peer.is_responsive(now)
                && peer.has_credit()
            {
                self.awaited_connections.extend(attempt.is_none().then_some(source));
                let requested_at = attempt.map(|attempt| attempt.requested_at);
                due_requests.push((
                    requested_at,
                    source,
                    (key, scope),
                    challenge.epoch,
                    droplet,
                    symbol_bytes,
                ));
            }
        }
        // A holder that has failed waits for all that were never asked.
        due_requests.sort_by_key(|&(requested_at, ..)| requested_at);
        let buffer_bytes = (node.config.decode_budget_bytes / BUFFER_BUDGET_DIVISOR).max(MIN_BUFFER_BYTES);
        for (requested_at, source, key, epoch, droplet, symbol_bytes) in due_requests {
            let max_count = ((buffer_bytes / symbol_bytes.max(1)) as usize).max(URGENT_TRANSFER_COUNT);
            if transfer_count + self.unchecked.len() >= max_count {
                return self.is_buffer_full = self.unchecked.len() >= max_count / 2;
            }
            let priority =
                if transfer_count < URGENT_TRANSFER_COUNT { Priority::Urgent } else { Priority::Bulk };
            let need =
                Need::new(Requester::Saving, priority, Request::Droplet { epoch, droplet }, symbol_bytes);
            if fetcher.get_engine(node, actions).fetch_from(need, source).is_some() {
                transfer_count += 1;
                self.first_requested_at.get_or_insert(now);
                self.attempts
                    .insert(key, Attempt { epoch, requested_at: now, is_first: requested_at.is_none() });
            }
        }
    }

    /// Takes the response to a `Request::Droplet` for the epoch of `challenge`.
    pub(super) fn add_droplet(
        &mut self,
        node: &NodeState,
        challenge: &Challenge,
        peer: &Peer,
        pending: &PendingRequest,
        payload: Buffer,
    ) {
        let (source, key) = (pending.connection, peer.info.key);
        let delivery_key = (key, challenge.get_delivery_scope());
        if let Request::Droplet { epoch, droplet } = pending.request
            && challenge.find_sampled_droplet(source, key) == Some(droplet)
            && self.needs_droplet(node, challenge, key)
            && let Some((attempt, symbol_bytes)) =
                self.attempts.get(&delivery_key).zip(challenge.symbol_bytes)
        {
            self.durations.insert(node.get_time() - attempt.requested_at);
            let sample = Sample { source, droplet, range: 0..symbol_bytes, has_hashes: false, payload };
            self.unchecked.insert(delivery_key, Delivery { epoch, sample: Some(sample) });
        }
    }

    /// Whether a droplet of `epoch` waits for a job.
    pub(super) fn has_droplets(&self, epoch: u64) -> bool {
        self.unchecked.values().any(|delivery| delivery.epoch == epoch && delivery.sample.is_some())
    }

    /// Removes the droplets of `epoch`, which must be the last samples of its job.
    pub(super) fn take_droplets(&mut self, epoch: u64) -> Vec<Sample> {
        let deliveries = self.unchecked.iter_mut().filter(|(_, delivery)| delivery.epoch == epoch);
        let (senders, samples): (Vec<_>, Vec<_>) =
            deliveries.filter_map(|(&key, delivery)| Some((key, delivery.sample.take()?))).unzip();
        self.job_senders.extend((!senders.is_empty()).then_some((epoch, senders)));
        samples
    }

    /// Returns the senders of the droplets that the job of `epoch` has checked.
    pub(super) fn end_job(&mut self, epoch: u64) -> Vec<PeerKey> {
        let senders = self.job_senders.remove(&epoch).unwrap_or_default();
        senders.iter().for_each(|key| _ = self.unchecked.remove(key));
        senders.into_iter().map(|(key, _)| key).collect()
    }
}
