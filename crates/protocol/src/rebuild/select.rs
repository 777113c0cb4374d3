//! Choosing which droplet of an epoch to request next, and from whom.

use cistern_code::{DropletId, DropletIndex, SPARSE_SLOT_COUNT};

use super::fetch::{EpochFetch, Source};
use super::ripple::RippleCursor;
use crate::context::Context;
use crate::transfer::Peer;

/// A peer is fast enough if it takes at most this many typical latencies, however little work remains.
const MIN_HORIZON_FACTOR: f64 = 2.0;

/// The record that a peer needs to get a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Trust {
    Clean,
    /// It may have failed to send data, but no lie came from its address.
    CleanAddress,
    Any,
}

impl Trust {
    fn admits_peer(self, peer: &Peer) -> bool {
        match self {
            Self::Clean => !peer.is_suspect(),
            Self::CleanAddress => peer.count_address_lies() == 0,
            Self::Any => true,
        }
    }
}

/// No droplet is requested while more bytes than this wait for a decoder. A longer queue leaves the CPU
/// cache, and lets later epochs take the time that the first one needs (journal/fast-path.md).
const MAX_DECODING_BYTES: u64 = 8 << 20;

/// A droplet of a higher degree would cost more in XORs than a request of its own does.
const MAX_BATCHED_DEGREE: usize = 5;
/// How many typical latencies of work a batch may queue at its peer. On a fast link most of a measured latency
/// is spent in the local queues, so one latency would rarely admit a second request.
const BATCH_QUEUE_FACTOR: f64 = 4.0;

/// Which peers a scan of the ripple may use.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct PeerFilter {
    pub(super) trust: Trust,
    /// The longest expected latency.
    pub(super) horizon_s: f64,
}

impl PeerFilter {
    pub(super) const ANY: Self = Self { trust: Trust::Any, horizon_s: f64::INFINITY };

    /// Admits the peers that would answer before the link has carried `preceding_bytes`. A slower one
    /// would delay the end of the epoch.
    pub(super) fn with_horizon(
        context: &Context,
        symbol_bytes: u64,
        preceding_bytes: u64,
        trust: Trust,
    ) -> Self {
        let min_horizon_s = MIN_HORIZON_FACTOR * context.requests.get_typical_latency_s(symbol_bytes);
        Self {
            trust,
            horizon_s: context.requests.link.get_transfer_time_s(preceding_bytes).max(min_horizon_s),
        }
    }
}

impl EpochFetch {
    /// Whether the link's window, the decoders' queue and `allowance_bytes` of memory admit another droplet.
    pub(super) fn has_capacity(&self, context: &Context, allowance_bytes: u64) -> bool {
        context.has_link_capacity(self.symbol_bytes)
            && context.decoding_count.saturating_sub(1) * self.symbol_bytes < MAX_DECODING_BYTES
            && self.get_used_bytes() < allowance_bytes
    }

    /// Requests droplets for symbols that no request covers, lowest degree first.
    pub(super) fn request_singletons(
        &mut self,
        context: &mut Context,
        allowance_bytes: u64,
        filter: PeerFilter,
    ) {
        let typical_latency_s = context.requests.get_typical_latency_s(self.symbol_bytes);
        if self.stall.has_plan || !self.has_capacity(context, allowance_bytes) {
            return self.ripple.require_full_scan();
        }
        let mut cursor = self.ripple.start_scan();
        while let Some((index, symbol)) = self.ripple.find_next_singleton(&mut cursor) {
            if self.claim_counts[usize::from(symbol)] == 0
                && (filter == PeerFilter::ANY || self.reservations.admits_droplet(index, symbol.into()))
                && let Some((_, source)) = self.find_source(context, index, filter, typical_latency_s)
            {
                self.send_request(context, source, Some(symbol));
                if context.requests.link.is_cpu_bound() {
                    self.extend_batch(context, source, allowance_bytes, filter);
                }
                if !self.has_capacity(context, allowance_bytes) {
                    return self.ripple.require_full_scan();
                }
            }
        }
    }

    /// Requests further droplets of low degree from the peer of `source`, which then share one write and
    /// one wake-up of that peer. They may exceed the link's window, which has room for one droplet at a time,
    /// but not the peer's.
    fn extend_batch(
        &mut self,
        context: &mut Context,
        source: Source,
        allowance_bytes: u64,
        filter: PeerFilter,
    ) {
        let (connection, DropletId { slice, .. }) = source;
        let max_queue_time_s = BATCH_QUEUE_FACTOR * context.requests.get_typical_latency_s(self.symbol_bytes);
        for slot in 0..SPARSE_SLOT_COUNT {
            if let Some((index, symbol)) =
                self.ripple.find_singleton(DropletId { slice, slot }, MAX_BATCHED_DEGREE)
                && self.claim_counts[usize::from(symbol)] == 0
                && self.get_used_bytes() < allowance_bytes
                && let Some((_, source)) = self.find_source(context, index, filter, max_queue_time_s)
                && source.0 == connection
            {
                self.send_request(context, source, Some(symbol));
            }
        }
    }

    /// The admitted holder of a droplet with the lowest expected latency, and that latency.
    pub(super) fn find_source(
        &self,
        context: &Context,
        index: DropletIndex,
        filter: PeerFilter,
        typical_latency_s: f64,
    ) -> Option<(f64, Source)> {
        let droplet = self.ripple.get_droplet(index);
        let candidates = droplet.holders.iter().filter_map(|&connection| {
            let peer = context.peers.get(connection).filter(|peer| filter.trust.admits_peer(peer))?;
            let latency_s =
                peer.estimate_latency_s(context.get_time(), self.symbol_bytes, typical_latency_s)?;
            let source = (connection, droplet.id);
            (latency_s <= filter.horizon_s && self.is_requestable(&source)).then_some((latency_s, source))
        });
        candidates.min_by(|left, right| left.0.total_cmp(&right.0))
    }

    /// Whether a peer with a clean record offers a droplet that would resolve a symbol, even if it is busy now.
    pub(super) fn has_offered_singleton(&mut self, context: &Context) -> bool {
        let is_clean = |connection| context.peers.get(connection).is_some_and(|peer| !peer.is_suspect());
        let mut cursor = RippleCursor::FULL;
        while let Some((index, _)) = self.ripple.find_next_singleton(&mut cursor) {
            let droplet = self.ripple.get_droplet(index);
            if droplet
                .holders
                .iter()
                .any(|&connection| is_clean(connection) && self.is_requestable(&(connection, droplet.id)))
            {
                return true;
            }
        }
        false
    }
}
