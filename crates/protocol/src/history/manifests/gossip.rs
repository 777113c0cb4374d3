//! Floods validators' signatures, so that the nodes with a draft can combine them into a quorum.
//!
//! Only verified signatures are relayed, and only for sealed epochs with no manifest. A relay keeps nothing
//! but a duplicate filter. The drafts are durable and their signatures are sent again, so validators may sign
//! an epoch days apart, and any signature may be dropped.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use rand::seq::{IteratorRandom, SliceRandom};

use super::run_job;
use crate::peers::Peering;
use crate::state::fetcher::Fetcher;
use crate::state::node::NodeState;
use crate::wire::event::Actions;
use crate::wire::ids::ConnectionId;
use crate::wire::job::JobError;
use crate::wire::manifest_job::{ManifestJob, ManifestSignature};
use crate::wire::message::Control;

const FANOUT: usize = 12;
/// A signature is checked and relayed once in this time.
const DUPLICATE_LIFETIME: Duration = Duration::from_secs(30);
/// With the lifetime, this bounds what replayed signatures cost a node: 34 checks and 50 KB a second.
const MAX_RECENT_COUNT: usize = 1024;
/// Bounds the checks that one peer's false signatures cause before it is banned.
const MAX_CHECKS_PER_PEER: usize = 32;
const MAX_CHECK_COUNT: usize = 256;
/// The interval between resends doubles from the first value to the second while drafts exist.
const MIN_RESEND_INTERVAL: Duration = Duration::from_secs(2);
const MAX_RESEND_INTERVAL: Duration = Duration::from_secs(60);
const DRAFTS_PER_RESEND: usize = 16;
/// A receiver drops what exceeds `MAX_CHECKS_PER_PEER`, so own signatures are sent in batches below that.
const BATCH_SIGNATURE_COUNT: usize = MAX_CHECKS_PER_PEER / 2;
const BATCH_INTERVAL: Duration = Duration::from_millis(100);
/// Further own signatures wait for the next resend of their draft.
const MAX_QUEUED_COUNT: usize = 4096;

/// An epoch and a validator index. A validator that signs many roots is thus relayed only once.
type SignatureKey = (u64, u16);

#[derive(Debug, Default)]
pub(crate) struct SignatureGossip {
    /// When each verified signature may be handled again.
    recent: BTreeMap<SignatureKey, Duration>,
    /// Keyed by sender, so that a false signature in progress cannot displace the true one.
    checking: BTreeSet<(ConnectionId, SignatureKey)>,
    queued_signatures: VecDeque<ManifestSignature>,
    next_batch_at: Duration,
    resend_at: Duration,
    resend_interval: Duration,
    next_draft_epoch: u64,
}

impl SignatureGossip {
    pub(crate) fn handle_signature(
        &mut self,
        node: &NodeState,
        fetcher: &Fetcher,
        actions: &mut Actions,
        source: ConnectionId,
        signature: ManifestSignature,
    ) {
        let (key, epoch, inventory) = (get_key(&signature), signature.epoch, node.local.get_inventory());
        let is_needed = epoch < node.local.get_epoch_count()
            && signature.commitment.validator_height < node.local.get_next_height()
            && !inventory.get_validator_manifest_epochs().contains(&epoch)
            && !self.recent.contains_key(&key);
        let peer_check_count = self.checking.range((source, (0, 0))..=(source, (u64::MAX, u16::MAX))).count();
        let has_capacity = (self.recent.len() < MAX_RECENT_COUNT || inventory.draft_epochs.contains(&epoch))
            && self.checking.len() < MAX_CHECK_COUNT
            && peer_check_count < MAX_CHECKS_PER_PEER;
        if is_needed
            && has_capacity
            && fetcher.peers.get(source).is_some()
            && self.checking.insert((source, key))
        {
            run_job(actions, ManifestJob::CheckSignature { source, signature });
        }
    }

    pub(super) fn handle_checked(
        &mut self,
        node: &NodeState,
        peering: &mut Peering,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
        source: ConnectionId,
        signature: ManifestSignature,
        result: Result<bool, JobError>,
    ) {
        let key = get_key(&signature);
        self.checking.remove(&(source, key));
        match result {
            Ok(true) => {
                let is_new = self.recent.insert(key, node.get_time() + DUPLICATE_LIFETIME).is_none();
                if is_new && self.recent.len() <= MAX_RECENT_COUNT {
                    send_signature(fetcher, actions, &signature, Some(source));
                }
            }
            Ok(false) => {}
            Err(error) => _ = fetcher.handle_job_error(node, peering, actions, source, error),
        }
    }

    /// The order is random, so that a slow receiver drops other signatures at each resend.
    pub(super) fn send_own_signatures(
        &mut self,
        node: &NodeState,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
        mut signatures: Vec<ManifestSignature>,
    ) {
        signatures.shuffle(&mut fetcher.rng);
        self.queued_signatures.extend(signatures);
        self.queued_signatures.truncate(MAX_QUEUED_COUNT);
        self.send_due_batch(node, fetcher, actions);
    }

    fn send_due_batch(&mut self, node: &NodeState, fetcher: &mut Fetcher, actions: &mut Actions) {
        if !self.queued_signatures.is_empty() && node.get_time() >= self.next_batch_at {
            self.next_batch_at = node.get_time() + BATCH_INTERVAL;
            let batch =
                self.queued_signatures.drain(..self.queued_signatures.len().min(BATCH_SIGNATURE_COUNT));
            batch.for_each(|signature| send_signature(fetcher, actions, &signature, None));
        }
    }

    pub(super) fn poll(&mut self, node: &NodeState, fetcher: &mut Fetcher, actions: &mut Actions) {
        let now = node.get_time();
        self.recent.retain(|_, expires_at| now < *expires_at);
        self.send_due_batch(node, fetcher, actions);
        let drafts = &node.local.get_inventory().draft_epochs;
        if drafts.is_empty() {
            self.resend_interval = MIN_RESEND_INTERVAL;
            self.resend_at = now + MIN_RESEND_INTERVAL;
        } else if now >= self.resend_at && self.queued_signatures.is_empty() {
            self.resend_interval = (self.resend_interval * 2).clamp(MIN_RESEND_INTERVAL, MAX_RESEND_INTERVAL);
            self.resend_at = now + self.resend_interval;
            let epochs = || drafts.iter().cloned().flatten();
            let is_next = |epoch: &u64| *epoch >= self.next_draft_epoch;
            let in_turn = epochs().filter(is_next).chain(epochs().filter(|epoch| !is_next(epoch)));
            let mut resent_epochs = Vec::from_iter(in_turn.take(DRAFTS_PER_RESEND));
            self.next_draft_epoch = resent_epochs.last().map_or(0, |epoch| epoch + 1);
            // The first draft can fill the checks of a slow receiver, and may never reach a quorum.
            resent_epochs.shuffle(&mut fetcher.rng);
            for epoch in resent_epochs {
                run_job(actions, ManifestJob::LoadSignatures(epoch));
            }
        }
    }
}

fn get_key(signature: &ManifestSignature) -> SignatureKey {
    (signature.epoch, signature.signature.validator_index)
}

/// Sends to random peers, other than `source`, that do not claim the manifest.
fn send_signature(
    fetcher: &mut Fetcher,
    actions: &mut Actions,
    signature: &ManifestSignature,
    source: Option<ConnectionId>,
) {
    let receivers = (fetcher.peers.iter())
        .filter(|(connection, peer)| {
            Some(*connection) != source && !peer.announcement.manifest_epochs.contains(&signature.epoch)
        })
        .map(|(connection, _)| connection);
    for connection in receivers.sample(&mut fetcher.rng, FANOUT) {
        actions.send_control(connection, Control::Signature(Box::new(signature.clone())));
    }
}
