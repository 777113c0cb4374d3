//! Deciding that a raw epoch is saved, by challenging the holders of its slices.
//!
//! A claim counts for nothing. A holder counts once this node has dialed it and has compared a random range
//! of a random droplet with the raw epoch. Keys are free, so each subnet counts only a few times.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cistern_code::{Buffer, DropletId, SLICE_DROPLET_COUNT, SliceId};
use rand::RngExt;

use crate::context::Context;
use crate::ids::ConnectionId;
use crate::job::{Job, LocalError, Sample};
use crate::message::Request;
use crate::peering::Subnet;
use crate::transfer::{PendingRequest, Requester};

const SAMPLE_BYTES: u64 = 256;
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A challenge that has not succeeded by then is discarded, so that only recent answers count.
const CHALLENGE_TIMEOUT: Duration = Duration::from_secs(30);
/// How long samples wait for those of slower holders. Each check reads the whole raw epoch.
const SAMPLE_BATCH_DELAY: Duration = Duration::from_secs(2);

/// A dialable peer that holds a slice of an epoch.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Holder {
    slice: SliceId,
    subnet: Subnet,
}

impl Holder {
    pub(crate) fn from_dialable_peer(
        context: &Context,
        connection: ConnectionId,
        slice: SliceId,
    ) -> Option<Self> {
        let info = &context.peers.get(connection)?.info;
        (info.is_outbound || context.peering.is_dialable(info.key))
            .then_some(Self { slice, subnet: info.subnet })
    }
}

/// Whether `holders` have `min_saved_slices` distinct slices within the cap for each subnet.
pub(crate) fn has_enough_holders<'a>(context: &Context, holders: impl Iterator<Item = &'a Holder>) -> bool {
    let mut slices = BTreeSet::new();
    let mut subnet_counts = BTreeMap::<Subnet, u32>::new();
    for holder in holders {
        let subnet_count = subnet_counts.entry(holder.subnet).or_default();
        if *subnet_count < context.config.max_holders_per_subnet && slices.insert(holder.slice) {
            *subnet_count += 1;
        }
    }
    slices.len() >= context.config.coding.min_saved_slices as usize
}

#[derive(Debug)]
struct Challenge {
    epoch: u64,
    started_at: Duration,
    symbol_bytes: Option<u64>,
    /// The holders that were asked. One that refuses as busy is removed, and so asked again.
    challenged: BTreeMap<ConnectionId, Holder>,
    outstanding_count: usize,
    samples: Vec<Sample>,
    checked_at: Duration,
    confirmed: Vec<Holder>,
}

#[derive(Debug, Default)]
pub(crate) struct Saver {
    challenge: Option<Challenge>,
    /// Whether a job of the challenge runs. The challenge does not end meanwhile.
    is_job_running: bool,
    /// Epochs take turns, so that one that cannot be saved does not hold back the others.
    next_epoch: u64,
    poll_at: Duration,
}

impl Saver {
    /// The raw epochs whose slice is stored and that are not saved.
    fn iter_unsaved_epochs(context: &Context) -> impl Iterator<Item = u64> {
        let local = &context.local;
        (local.get_complete_raw_epochs().iter())
            .flat_map(|epochs| local.get_inventory().saved_epochs.gaps(epochs))
            .flatten()
            .filter(|&epoch| local.has_slice(epoch))
    }

    /// The epoch for which holders are needed, if any.
    pub(crate) fn find_unsaved_epoch(&self, context: &Context) -> Option<u64> {
        let find_next = || Self::iter_unsaved_epochs(context).find(|&epoch| epoch >= self.next_epoch);
        (self.challenge.as_ref().map(|challenge| challenge.epoch))
            .or_else(find_next)
            .or_else(|| Self::iter_unsaved_epochs(context).next())
    }

    /// Ends a request, with its data or with none.
    pub(crate) fn handle_response(&mut self, pending: &PendingRequest, payload: Option<Buffer>) {
        let Request::DropletRange { epoch, droplet, ref range } = pending.request else { return };
        let source = pending.connection;
        let Some(challenge) = (self.challenge.as_mut()).filter(|challenge| challenge.epoch == epoch) else {
            return;
        };
        challenge.outstanding_count = challenge.outstanding_count.saturating_sub(1);
        match payload {
            Some(payload) => {
                challenge.samples.push(Sample { source, droplet, range: range.clone(), payload })
            }
            None => _ = challenge.challenged.remove(&source),
        }
    }

    pub(crate) fn handle_symbol_size(&mut self, context: &mut Context, result: Result<u64, LocalError>) {
        if let Some((challenge, symbol_bytes)) = self.end_job(context, result) {
            challenge.symbol_bytes = Some(symbol_bytes);
        }
    }

    pub(crate) fn handle_checked(
        &mut self,
        context: &mut Context,
        result: Result<Vec<(ConnectionId, bool)>, LocalError>,
    ) {
        let Some((challenge, verdicts)) = self.end_job(context, result) else { return };
        for (source, is_correct) in verdicts {
            if is_correct {
                challenge.confirmed.extend(challenge.challenged.get(&source));
            } else {
                context
                    .ban_sender(source, format!("sent a false droplet sample (epoch {})", challenge.epoch));
            }
        }
        if has_enough_holders(context, challenge.confirmed.iter()) {
            context.actions.run_job(Job::MarkSaved(challenge.epoch));
            self.challenge = None;
            self.poll_at = context.get_time() + POLL_INTERVAL;
        }
    }

    fn end_job<T>(
        &mut self,
        context: &mut Context,
        result: Result<T, LocalError>,
    ) -> Option<(&mut Challenge, T)> {
        self.is_job_running = false;
        self.poll_at = context.get_time();
        match result {
            Ok(value) => Some((self.challenge.as_mut()?, value)),
            Err(error) => {
                self.challenge = None;
                self.poll_at = context.record_local_error(error);
                None
            }
        }
    }

    pub(crate) fn poll(&mut self, context: &mut Context) {
        let now = context.get_time();
        if now < self.poll_at || self.is_job_running {
            return;
        }
        self.poll_at = now + POLL_INTERVAL;
        self.challenge.take_if(|challenge| now > challenge.started_at + CHALLENGE_TIMEOUT);
        let Some(challenge) = &mut self.challenge else { return self.start_challenge(context) };
        challenge.request_samples(context);
        let is_batch_due =
            challenge.outstanding_count == 0 || now >= challenge.checked_at + SAMPLE_BATCH_DELAY;
        if is_batch_due && !challenge.samples.is_empty() {
            challenge.checked_at = now;
            self.is_job_running = true;
            let samples = std::mem::take(&mut challenge.samples);
            context.actions.run_job(Job::CheckSamples { epoch: challenge.epoch, samples });
        }
    }

    /// Starts a challenge if enough peers claim the next epoch. A small network thus sends no samples.
    fn start_challenge(&mut self, context: &mut Context) {
        let Some(epoch) = self.find_unsaved_epoch(context) else { return };
        self.next_epoch = epoch + 1;
        let claims: Vec<Holder> = (context.peers.iter().filter(|(_, peer)| peer.has_slice(epoch)))
            .map(|(_, peer)| Holder { slice: peer.announcement.slice, subnet: peer.info.subnet })
            .collect();
        if !has_enough_holders(context, claims.iter()) {
            return;
        }
        self.is_job_running = true;
        context.actions.run_job(Job::LoadSymbolSize(epoch));
        self.challenge = Some(Challenge {
            epoch,
            started_at: context.get_time(),
            symbol_bytes: None,
            challenged: BTreeMap::new(),
            outstanding_count: 0,
            samples: Vec::new(),
            checked_at: context.get_time(),
            confirmed: Vec::new(),
        });
    }
}

impl Challenge {
    fn request_samples(&mut self, context: &mut Context) {
        let Some(symbol_bytes) = self.symbol_bytes else { return };
        let claimants: Vec<_> = (context.peers.iter())
            .filter(|(connection, peer)| {
                peer.has_slice(self.epoch)
                    && peer.is_responsive(context.get_time())
                    && !self.challenged.contains_key(connection)
            })
            .map(|(connection, peer)| (connection, peer.info.key, peer.announcement.slice))
            .collect();
        for (connection, key, slice) in claimants {
            let Some(holder) = Holder::from_dialable_peer(context, connection, slice) else {
                context.peering.request_dial(context.now, key);
                continue;
            };
            let droplet = DropletId { slice, slot: context.rng.random_range(0..SLICE_DROPLET_COUNT) };
            let sample_bytes = SAMPLE_BYTES.min(symbol_bytes);
            let start = context.rng.random_range(0..=symbol_bytes - sample_bytes);
            let request =
                Request::DropletRange { epoch: self.epoch, droplet, range: start..start + sample_bytes };
            context.send_request(connection, Requester::Saving, request, sample_bytes);
            self.challenged.insert(connection, holder);
            self.outstanding_count += 1;
        }
    }
}
