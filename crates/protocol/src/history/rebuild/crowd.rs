//! Joiners that supply each other faster than the storing nodes do divide the symbols among themselves.
//!
//! Each requests only its own symbols from storing nodes, so those send one copy for the whole crowd. That needs no
//! agreement: a symbol that this node leaves to a partner may be left by that one to a third, but never in a circle.
//! It needs no trust either, since it lasts only while verified symbols arrive faster than they did without it.

use std::collections::BTreeMap;
use std::time::Duration;

use fixedbitset::FixedBitSet;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use crate::state::context::Context;
use crate::wire::ids::ConnectionId;

/// The time constant of the moving counts.
const AVERAGE_TIME_S: f64 = 5.0;
/// The rate of the storing nodes cannot be measured during a division. It is assumed to grow with this time constant.
const EXPIRY_TIME_S: f64 = 100.0;
/// A joiner stays a partner for this long after its last symbol.
const PARTNER_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Debug, Default)]
pub(super) struct Crowd {
    /// When each partner last supplied a new symbol.
    partners: BTreeMap<ConnectionId, Duration>,
    have_partners_changed: bool,
    /// Moving counts of the new symbols from partners, and of those from storing nodes without a division.
    shared_count: f64,
    stored_count: f64,
    new_stored_count: f64,
    updated_at: Duration,
}

impl Crowd {
    /// Counts a new verified symbol. `joiner` is `None` if a storing node supplied it.
    pub(super) fn record_symbol(&mut self, now: Duration, joiner: Option<ConnectionId>) {
        let Some(connection) = joiner else { return self.new_stored_count += 1.0 };
        self.shared_count += 1.0;
        self.have_partners_changed |= self.partners.insert(connection, now).is_none();
    }

    /// Sets `own_symbols` to this node's share, or to `None` if a division gains nothing.
    pub(super) fn divide_symbols(&mut self, context: &Context, own_symbols: &mut Option<FixedBitSet>) {
        let (now, partner_count) = (context.get_time(), self.partners.len());
        let elapsed_s = (now - std::mem::replace(&mut self.updated_at, now)).as_secs_f64();
        let (decay, new_count) =
            ((-elapsed_s / AVERAGE_TIME_S).exp(), std::mem::take(&mut self.new_stored_count));
        self.shared_count *= decay;
        self.stored_count = match own_symbols {
            Some(_) => self.stored_count * (1.0 + (elapsed_s / EXPIRY_TIME_S).min(1.0)),
            None => self.stored_count * decay + new_count,
        };
        self.partners.retain(|_, supplied_at| now < *supplied_at + PARTNER_TIMEOUT);
        let has_changed =
            std::mem::take(&mut self.have_partners_changed) || self.partners.len() < partner_count;
        let are_holders_limiting = || !context.requests.is_link_limited() && context.peers.are_loaded();
        if self.shared_count <= self.stored_count || self.partners.is_empty() {
            *own_symbols = None;
        } else if own_symbols.as_ref().map_or_else(are_holders_limiting, |_| has_changed) {
            *own_symbols = Some(self.compute_own_symbols(context));
        }
    }

    /// Rendezvous hashing: a symbol belongs to the joiner whose key draws the highest number for it.
    fn compute_own_symbols(&self, context: &Context) -> FixedBitSet {
        let peers = self.partners.keys().filter_map(|&connection| context.peers.get(connection));
        let mut partner_rngs =
            Vec::from_iter(peers.map(|peer| Xoshiro256PlusPlus::from_seed(peer.info.key.0)));
        let mut own_rng =
            Xoshiro256PlusPlus::from_seed(context.config.peering.signing_key.verifying_key().to_bytes());
        let mut own_symbols = FixedBitSet::with_capacity(context.config.coding.symbol_count.into());
        for symbol in 0..own_symbols.len() {
            own_symbols
                .set(symbol, Some(own_rng.next_u64()) > partner_rngs.iter_mut().map(Rng::next_u64).max());
        }
        own_symbols
    }
}
