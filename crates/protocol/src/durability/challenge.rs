//! The samples of one raw epoch.
//!
//! A claim counts for nothing. A holder counts once this node has dialed it and has compared a random range
//! of a random droplet with the raw epoch. A slice that was copied under manifest keys may differ from the true one in
//! any single bit although its holder is honest, so its holder must also send the true hashes of all its droplets.
//! Every holder must also have [delivered](super::deliveries) a whole droplet.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::time::Duration;

use cistern_code::{Buffer, DropletId, DropletSample, SLICE_DROPLET_COUNT, SliceId};
use rand::RngExt;

use crate::fetch::{Need, Peer, PendingRequest, Priority, Requester};
use crate::peers::{DROPLET_SAMPLES_CAPABILITY, Peering};
use crate::saved_rule::Holder;
use crate::state::config::Role;
use crate::state::fetcher::Fetcher;
use crate::state::holders::{
    MAX_CHALLENGE_DURATION, VerifiedHolders, create_branch_filter, describe_claim, is_dialable, is_permanent,
};
use crate::state::node::NodeState;
use crate::wire::event::Actions;
use crate::wire::ids::{ConnectionId, PeerKey};
use crate::wire::job::Sample;
use crate::wire::message::Request;

const SAMPLE_BYTES: u64 = 256;
/// A challenge that has not succeeded by then is discarded, so that only recent answers count. The time in which it
/// waits for visits is not counted, up to `MAX_CHALLENGE_DURATION`.
pub(super) const CHALLENGE_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Debug, Default)]
pub(super) struct Challenge {
    pub epoch: u64,
    started_at: Duration,
    expires_at: Duration,
    pub symbol_bytes: Option<u64>,
    /// The holders whose sample has no verdict yet, with `None` for a sample that no longer counts.
    responders: BTreeMap<ConnectionId, Option<(PeerKey, Holder)>>,
    /// The droplet and byte offset that each slice is asked for. If each request drew its own, a peer with a
    /// small part of a slice could refuse or reconnect until it is asked for that part.
    locations: BTreeMap<SliceId, (DropletId, u64)>,
    /// Those that no job has taken yet.
    samples: Vec<Sample>,
    pub checked_at: Duration,
    /// The holders whose sample is correct.
    confirmed: VerifiedHolders,
    /// Whether only a droplet of this epoch is a delivery.
    pub needs_own_deliveries: bool,
}

impl Challenge {
    pub(super) fn new(now: Duration, epoch: u64, needs_own_deliveries: bool) -> Self {
        Self {
            epoch,
            needs_own_deliveries,
            started_at: now,
            expires_at: now + CHALLENGE_TIMEOUT,
            checked_at: now,
            ..Self::default()
        }
    }

    pub(super) fn extend_timeout(&mut self, duration: Duration) {
        self.expires_at = (self.expires_at + duration).min(self.started_at + MAX_CHALLENGE_DURATION);
    }

    pub(super) fn has_expired(&self, now: Duration) -> bool {
        now > self.expires_at
    }

    /// Whether samples may be too old for a proof. A running job defers the expiry, but not this limit.
    pub(super) fn exceeds_max_duration(&self, now: Duration) -> bool {
        now > self.started_at + MAX_CHALLENGE_DURATION
    }

    /// Whether `peer` would count, and has sent no sample.
    pub(super) fn needs_sample(&self, peering: &Peering, source: ConnectionId, peer: &Peer) -> bool {
        peer.has_durable_slice(self.epoch)
            && !self.responders.contains_key(&source)
            && !self.confirmed.contains_key(&peer.info.key)
            && is_permanent(peering, peer)
    }

    pub(super) fn has_delivery(&self, node: &NodeState, key: PeerKey) -> bool {
        node.proofs.has_delivery(self.get_delivery_scope(), key, self.started_at)
    }

    /// The challenges with the same scope share one delivery of each holder.
    pub(super) fn get_delivery_scope(&self) -> Option<u64> {
        self.needs_own_deliveries.then_some(self.epoch)
    }

    /// The droplet of which the peer with `source` and `key` has sent a sample that may count.
    pub(super) fn find_sampled_droplet(&self, source: ConnectionId, key: PeerKey) -> Option<DropletId> {
        let responder = self.responders.get(&source).and_then(|responder| Some(&responder.as_ref()?.1));
        Some(self.locations.get(&responder.or(self.confirmed.get(&key))?.slice)?.0)
    }

    /// The droplet of which `request` asks for a sample, if it is for this epoch.
    pub(super) fn find_requested_droplet(&self, request: &Request) -> Option<DropletId> {
        match *request {
            Request::DropletRange { epoch, droplet, .. } | Request::DropletSample { epoch, droplet, .. } => {
                (epoch == self.epoch).then_some(droplet)
            }
            _ => None,
        }
    }

    /// The holders that have sent a correct sample and a correct droplet.
    pub(super) fn list_verified_holders(&self, node: &NodeState) -> VerifiedHolders {
        let mut holders = self.confirmed.clone();
        holders.retain(|&key, _| self.has_delivery(node, key));
        holders
    }

    /// The holders that are confirmed if all samples so far are correct.
    pub(super) fn list_responders(&self) -> VerifiedHolders {
        self.confirmed.clone().into_iter().chain(self.responders.values().flatten().copied()).collect()
    }

    pub(super) fn request_samples(
        &mut self,
        node: &NodeState,
        peering: &mut Peering,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
    ) {
        let Some(symbol_bytes) = self.symbol_bytes else { return };
        let sample_bytes = SAMPLE_BYTES.min(symbol_bytes);
        let may_be_abandoned = create_branch_filter(node, fetcher);
        let claimants: Vec<_> = (fetcher.peers.iter())
            .filter(|&(source, peer)| self.needs_sample(peering, source, peer) && !may_be_abandoned(peer))
            .map(|(source, peer)| (source, peer, self.needs_hashes(node, peer)))
            .filter(|&(source, _, needs_hashes)| {
                !needs_hashes || peering.has_capability(source, DROPLET_SAMPLES_CAPABILITY)
            })
            .map(|(source, peer, needs_hashes)| {
                (source, peer.info.key, peer.announcement.slice, is_dialable(peering, peer), needs_hashes)
            })
            .collect();
        for (source, key, slice, is_dialable, needs_hashes) in claimants {
            if !is_dialable {
                peering.request_dial(node.now, key);
                continue;
            }
            let location = *self.locations.entry(slice).or_insert_with(|| {
                let droplet = DropletId { slice, slot: fetcher.rng.random_range(0..SLICE_DROPLET_COUNT) };
                (droplet, fetcher.rng.random_range(0..symbol_bytes))
            });
            let byte_count = match needs_hashes {
                true => DropletSample::new(symbol_bytes, location.1).map_or(0, |sample| sample.count_bytes()),
                false => sample_bytes,
            };
            let request = self.create_request(location, symbol_bytes, needs_hashes);
            let need = Need::new(Requester::Saving, Priority::Urgent, request, byte_count);
            fetcher.get_engine(node, actions).fetch_from(need, source);
        }
    }

    /// A reader has no bodies to compare a range with, and checks the hashes against the manifest. A holder that denies
    /// having copied its slice is a liar, like one that keeps only the droplet that it is asked for.
    fn needs_hashes(&self, node: &NodeState, peer: &Peer) -> bool {
        node.config.role == Role::Reader || peer.may_have_key_copy(self.epoch)
    }

    fn create_request(
        &self,
        (droplet, offset): (DropletId, u64),
        symbol_bytes: u64,
        needs_hashes: bool,
    ) -> Request {
        let end = symbol_bytes.min(offset + SAMPLE_BYTES);
        match needs_hashes {
            true => Request::DropletSample { epoch: self.epoch, droplet, offset },
            false => Request::DropletRange {
                epoch: self.epoch,
                droplet,
                range: end.saturating_sub(SAMPLE_BYTES)..end,
            },
        }
    }

    pub(super) fn add_sample(
        &mut self,
        node: &NodeState,
        peering: &Peering,
        peer: &Peer,
        pending: &PendingRequest,
        payload: Buffer,
    ) {
        let source = pending.connection;
        let (droplet, range) = match pending.request {
            Request::DropletRange { droplet, ref range, .. } => (droplet, range.clone()),
            Request::DropletSample { droplet, offset, .. } => (droplet, offset..offset + 1),
            _ => return,
        };
        let has_hashes = self.needs_hashes(node, peer);
        // A response to an earlier challenge is no sample of this one.
        if let Some((&location, symbol_bytes)) = self.locations.get(&droplet.slice).zip(self.symbol_bytes)
            && self.create_request(location, symbol_bytes, has_hashes) == pending.request
            && let Entry::Vacant(entry) = self.responders.entry(source)
        {
            let holder = Holder { slice: droplet.slice, ..describe_claim(peering, peer) };
            entry.insert(is_current(peer, &holder).then_some((peer.info.key, holder)));
            self.samples.push(Sample { source, droplet, range, has_hashes, payload });
        }
    }

    pub(super) fn has_hashes(&self) -> bool {
        self.samples.iter().any(|sample| sample.has_hashes)
    }

    /// Removes the samples for one job, which has those with droplet hashes only if `can_hash`.
    pub(super) fn take_samples(&mut self, can_hash: bool) -> Vec<Sample> {
        self.samples.extract_if(.., |sample| can_hash || !sample.has_hashes).collect()
    }

    /// The sender of a false sample is banned or dropped, and so is not asked again. Returns the slice of the sample.
    pub(super) fn record_verdict(&mut self, source: ConnectionId, is_correct: bool) -> Option<SliceId> {
        let responder = self.responders.remove(&source).flatten();
        self.confirmed.extend(responder.filter(|_| is_correct));
        responder.map(|(_, holder)| holder.slice)
    }

    /// Discards the sample of a holder that has sent a false droplet.
    pub(super) fn remove_holder(&mut self, key: PeerKey) {
        self.confirmed.remove(&key);
        for responder in self.responders.values_mut() {
            responder.take_if(|(responder_key, _)| *responder_key == key);
        }
    }

    /// Discards the samples of `peer` that its hello or announcement has invalidated.
    pub(super) fn discard_stale_samples(&mut self, peer: &Peer) {
        let is_stale = |key: PeerKey, holder: &Holder| key == peer.info.key && !is_current(peer, holder);
        if self.confirmed.get(&peer.info.key).is_some_and(|holder| is_stale(peer.info.key, holder)) {
            self.confirmed.remove(&peer.info.key);
        }
        for responder in self.responders.values_mut() {
            responder.take_if(|(key, holder)| is_stale(*key, holder));
        }
    }
}

/// Whether `peer` still declares that it keeps the slice of `holder`.
pub(super) fn is_current(peer: &Peer, holder: &Holder) -> bool {
    !peer.is_temporary && !peer.is_provisional() && peer.announcement.slice == holder.slice
}
