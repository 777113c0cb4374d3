//! Joiners offer each other the symbols that they have verified.
//!
//! A symbol is a droplet of degree one, so an offer only adds to the ripple, and a false symbol names its sender
//! like any droplet. The sender limits its load by offering to one peer at a time while its uplink has room.

use std::time::Duration;

use cistern_code::{DropletId, SymbolIndex};
use rand::seq::IteratorRandom;

use super::Rebuild;
use super::fetch::EpochFetch;
use crate::fetch::PendingRequest;
use crate::state::context::Context;
use crate::wire::ids::ConnectionId;
use crate::wire::message::{Control, Request, SymbolOffer};

const OFFER_INTERVAL: Duration = Duration::from_millis(100);
const MAX_OFFERED_EPOCHS: usize = 8;
/// The symbols of one offer that enter the ripple. Each scan visits them, and a home uplink sends few in a second.
const MAX_ACCEPTED_SYMBOLS: usize = 16;
/// An epoch that gains no symbol for this long ignores offers. Each false one would start a request, and the solver
/// waits until there is none.
pub(super) const MAX_IDLE_TIME: Duration = Duration::from_secs(2);

impl Rebuild {
    /// Offers the verified symbols of the open epochs to one random peer that lacks some of those epochs.
    pub(crate) fn offer_symbols(&mut self, context: &mut Context) {
        if self.fetches.is_empty() || context.get_time() < self.next_offer_at {
            return;
        }
        self.next_offer_at = context.get_time() + OFFER_INTERVAL;
        let fetches =
            || self.fetches.values().filter(|fetch| fetch.get_unknown_bytes() < fetch.get_total_bytes());
        let joiners =
            context.peers.iter().filter(|(_, peer)| fetches().any(|fetch| !peer.has_slice(fetch.epoch)));
        let Some((connection, peer)) = joiners.choose(&mut context.rng) else { return };
        for fetch in fetches().filter(|fetch| !peer.has_slice(fetch.epoch)).take(MAX_OFFERED_EPOCHS) {
            context.actions.send_control(connection, Control::Symbols(fetch.create_offer()));
        }
    }

    /// Makes the next offer due at once if `request` took up one, so that offers multiply until the uplink is full.
    pub(crate) fn note_request(&mut self, request: &Request) {
        if matches!(request, Request::Droplet { droplet, .. } if droplet.get_symbol().is_some()) {
            self.next_offer_at = Duration::ZERO;
        }
    }

    /// Replaces a peer's previous offer for the epoch.
    pub(crate) fn handle_offer(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        offer: &SymbolOffer,
    ) {
        let Some(fetch) = self.get_open_fetch(offer.epoch) else { return };
        if context.peers.get(connection).is_none() || context.get_time() > fetch.progress_at + MAX_IDLE_TIME {
            return fetch.edit_claim(connection, |claim| claim.symbols.clear());
        }
        let is_offered = |symbol: SymbolIndex| {
            offer.bitmap.get(usize::from(symbol / 8)).is_some_and(|byte| byte >> (symbol % 8) & 1 == 1)
        };
        let unknown =
            (0..fetch.symbol_count).filter(|&symbol| is_offered(symbol) && !fetch.plan.is_resolved(symbol));
        let droplets = unknown.map(DropletId::new_symbol).sample(&mut context.rng, MAX_ACCEPTED_SYMBOLS);
        fetch.edit_claim(connection, |claim| claim.symbols = droplets);
    }

    /// Ends the offer that a refused request came from: its sender is busy, or has closed the epoch.
    pub(crate) fn withdraw_offer(&mut self, pending: &PendingRequest) {
        if let Request::Droplet { epoch, droplet } = pending.request
            && droplet.get_symbol().is_some()
            && let Some(fetch) = self.fetches.get_mut(&epoch)
        {
            fetch.edit_claim(pending.connection, |claim| claim.symbols.clear());
        }
    }
}

impl EpochFetch {
    fn create_offer(&self) -> SymbolOffer {
        let mut bitmap = vec![0; usize::from(self.symbol_count).div_ceil(8)];
        for symbol in (0..self.symbol_count).filter(|&symbol| self.plan.get_graph().is_known(symbol)) {
            bitmap[usize::from(symbol / 8)] |= 1 << (symbol % 8);
        }
        SymbolOffer { epoch: self.epoch, bitmap }
    }
}
