//! The samples of one raw epoch.
//!
//! A claim counts for nothing. A holder counts once this node has dialed it and has compared a random range
//! of a random droplet with the raw epoch.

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
    MAX_CHALLENGE_DURATION, VerifiedHolders, describe_claim, is_dialable, is_permanent,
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
    epoch: u64,
    started_at: Duration,
    expires_at: Duration,
    pub symbol_bytes: Option<u64>,
    /// The holders whose sample has no verdict yet, with `None` for a sample that no longer counts.
    responders: BTreeMap<ConnectionId, Option<(PeerKey, Holder)>>,
    /// The droplet and byte range that each slice is asked for. If each request drew its own, a peer with a
    /// small part of a slice could refuse or reconnect until it is asked for that part.
    requests: BTreeMap<SliceId, Request>,
    /// Those that no job has taken yet.
    pub samples: Vec<Sample>,
    pub checked_at: Duration,
    pub confirmed: VerifiedHolders,
}

impl Challenge {
    pub(super) fn new(now: Duration, epoch: u64) -> Self {
        Self {
            epoch,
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
        let (epoch, sample_bytes) = (self.epoch, SAMPLE_BYTES.min(symbol_bytes));
        // A reader has no bodies to compare a range with, so its samples carry a proof against the manifest.
        let needs_proof = node.config.role == Role::Reader;
        let claimants: Vec<_> = (fetcher.peers.iter())
            .filter(|&(source, peer)| self.needs_sample(peering, source, peer))
            .filter(|&(source, _)| !needs_proof || peering.has_capability(source, DROPLET_SAMPLES_CAPABILITY))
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
                if needs_proof {
                    return Request::DropletSample {
                        epoch,
                        droplet,
                        offset: fetcher.rng.random_range(0..symbol_bytes),
                    };
                }
                Request::DropletRange { epoch, droplet, range: start..start + sample_bytes }
            });
            let byte_count = match *request {
                Request::DropletSample { offset, .. } => {
                    DropletSample::new(symbol_bytes, offset).map_or(0, |sample| sample.count_bytes())
                }
                _ => sample_bytes,
            };
            let need = Need::new(Requester::Saving, Priority::Urgent, request.clone(), byte_count);
            fetcher.get_engine(node, actions).fetch_from(need, source);
        }
    }

    pub(super) fn add_sample(
        &mut self,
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
        // A response to an earlier challenge is no sample of this one.
        if self.requests.get(&droplet.slice) == Some(&pending.request)
            && let Entry::Vacant(entry) = self.responders.entry(source)
        {
            let holder = Holder { slice: droplet.slice, ..describe_claim(peering, peer) };
            entry.insert(is_current(peer, &holder).then_some((peer.info.key, holder)));
            self.samples.push(Sample { source, droplet, range, payload });
        }
    }

    /// The sender of a false sample is banned or dropped, and so is not asked again.
    pub(super) fn record_verdict(&mut self, source: ConnectionId, is_correct: bool) {
        self.confirmed.extend(self.responders.remove(&source).flatten().filter(|_| is_correct));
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
