//! Joiners offer each other the symbols that they have verified.
//!
//! A symbol is a droplet of degree one, so an offer only adds to the ripple, and a false symbol names its sender
//! like any droplet. The sender limits its load by offering to one peer at a time while its uplink has room.

use std::time::Duration;

use cistern_code::{DropletId, SymbolIndex};
use rand::RngExt;
use rand::seq::IteratorRandom;

use super::Rebuild;
use super::fetch::{EpochFetch, Role};
use super::holders::{Holder, Holders};
use crate::fetch::PendingRequest;
use crate::state::context::Context;
use crate::wire::ids::ConnectionId;
use crate::wire::message::{Control, Request, SymbolOffer};

const OFFER_INTERVAL: Duration = Duration::from_millis(100);
const MAX_OFFERED_EPOCHS: usize = 8;
/// An epoch that gains no symbol for this long ignores offers. Each false one would start a request, and the solver
/// waits until there is none.
const MAX_IDLE_TIME: Duration = Duration::from_secs(2);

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
        let Some(fetch) = self.get_open_fetch(offer.epoch).filter(|fetch| !fetch.is_complete()) else {
            return;
        };
        if context.peers.get(connection).is_some() {
            let is_offered = |symbol: &usize| {
                offer.bitmap.get(symbol / 8).is_some_and(|byte| byte >> (symbol % 8) & 1 == 1)
            };
            fetch
                .symbol_offers
                .insert(connection, (0..fetch.symbol_count.into()).filter(is_offered).collect());
            self.free_joiners.push(connection);
        }
    }

    /// Ends the offer that a refused request came from: its sender is busy, or has closed the epoch.
    pub(crate) fn withdraw_offer(&mut self, pending: &PendingRequest) {
        if let Request::Droplet { epoch, droplet } = pending.request
            && droplet.get_symbol().is_some()
            && let Some(fetch) = self.fetches.get_mut(&epoch)
        {
            fetch.symbol_offers.remove(&pending.connection);
        }
    }
}

impl EpochFetch {
    /// Requests offered symbols from each of `joiners` until it is busy.
    pub(super) fn request_symbols(
        &mut self,
        context: &mut Context,
        holders: &Holders,
        joiners: &[ConnectionId],
    ) {
        let is_idle = context.get_time() > self.progress_at + MAX_IDLE_TIME;
        for &connection in joiners {
            while !self.elimination.is_solving()
                && self.has_capacity(context)
                && let Some(Holder { role, finish_s, is_free: true, is_last_resort: false, .. }) =
                    holders.get(context, connection)
                && (role == Role::Member || !is_idle)
                && finish_s <= self.selection.deadline_s
                && let Some(symbol) = self.choose_offered_symbol(connection, finish_s, context.rng.random())
                && let Some(index) = self.plan.add_droplet(DropletId::new_symbol(symbol))
            {
                self.cancel_requests(context, |attempt| {
                    role == Role::Member && attempt.symbol == Some(symbol)
                });
                let role = if self.plan.is_resolved(symbol) || self.plan.is_complete() {
                    Role::Tentative
                } else {
                    role
                };
                if !self.start_attempt(context, (connection, index), Some(symbol), role) {
                    break;
                }
            }
        }
    }

    /// Prefers a symbol that the plan lacks to one that would only arrive much later than `finish_s`.
    fn choose_offered_symbol(
        &self,
        connection: ConnectionId,
        finish_s: f64,
        random_mask: u16,
    ) -> Option<SymbolIndex> {
        let unknown = self.symbol_offers.get(&connection)?.difference(self.plan.get_verified());
        let useful = unknown.filter_map(|index| {
            let (symbol, claim) = (index as SymbolIndex, self.selection.claims.get(index)?);
            let is_lacking = !self.plan.is_resolved(symbol) && finish_s < claim.max_finish_s;
            let is_useful = (is_lacking || claim.max_takeover_s.is_some_and(|time_s| finish_s < time_s))
                && !self.attempts.contains_key(&(connection, DropletId::new_symbol(symbol)));
            is_useful.then_some((is_lacking, symbol ^ random_mask))
        });
        useful.max().map(|(_, masked_symbol)| masked_symbol ^ random_mask)
    }

    fn create_offer(&self) -> SymbolOffer {
        let mut bitmap = vec![0; usize::from(self.symbol_count).div_ceil(8)];
        for symbol in (0..self.symbol_count).filter(|&symbol| self.plan.get_graph().is_known(symbol)) {
            bitmap[usize::from(symbol / 8)] |= 1 << (symbol % 8);
        }
        SymbolOffer { epoch: self.epoch, bitmap }
    }
}
