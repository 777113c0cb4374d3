//! Joiners offer each other the symbols that they have verified.
//!
//! A symbol is a droplet of degree one, so an offer only adds to the ripple, and a false symbol names its sender
//! like any droplet. The sender limits its load by offering to one peer at a time while its uplink has room.

use std::collections::BTreeMap;
use std::time::Duration;

use cistern_code::{DropletId, SymbolIndex};
use rand::seq::IteratorRandom;

use super::Rebuild;
use super::fetch::{EpochFetch, Role, Stage};
use super::holders::Holders;
use crate::fetch::PendingRequest;
use crate::state::context::Context;
use crate::wire::ids::ConnectionId;
use crate::wire::message::{Control, Request, SymbolOffer};

const OFFER_INTERVAL: Duration = Duration::from_millis(100);
const MAX_OFFERED_EPOCHS: usize = 8;
/// A request moves to a joiner that is this many times as fast. Its response may start before the cancellation arrives.
const TAKEOVER_SPEEDUP: f64 = 4.0;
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
    /// Requests offered symbols from `joiners`, or from all joiners, until each is busy.
    pub(super) fn request_symbols(
        &mut self,
        context: &mut Context,
        holders: &Holders,
        joiners: Option<&[ConnectionId]>,
    ) {
        let is_idle = context.get_time() > self.progress_at + MAX_IDLE_TIME;
        for connection in
            joiners.map_or_else(|| Vec::from_iter(self.symbol_offers.keys().copied()), Vec::from)
        {
            while !self.elimination.is_solving()
                && self.has_capacity(context)
                && let Some(holder) = holders.get(context, connection)
                && holder.is_free
                && !holder.is_last_resort
                && (holder.role == Role::Member || !is_idle)
                && holder.finish_s <= self.selection.deadline_s
                && let (role, finish_s) = (holder.role, holder.finish_s)
                && let Some(symbol) = self.take_offered_symbol(context, connection, finish_s, holders)
                && let Some(index) = self.plan.add_droplet(DropletId::new_symbol(symbol))
            {
                let is_member = role == Role::Member && self.plan.try_add_member(index);
                if role == Role::Member {
                    self.cancel_requests(context, |attempt| attempt.symbol == Some(symbol));
                }
                self.send_request(
                    context,
                    connection,
                    index,
                    Some(symbol),
                    if is_member { role } else { Role::Tentative },
                );
            }
        }
    }

    /// Chooses a symbol that the plan lacks, or else one that would otherwise arrive much later than `finish_s`.
    fn take_offered_symbol(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        finish_s: f64,
        holders: &Holders,
    ) -> Option<SymbolIndex> {
        let offer = self.symbol_offers.get_mut(&connection)?;
        offer.difference_with(self.plan.get_verified());
        if offer.is_clear() {
            return self.symbol_offers.remove(&connection).and(None);
        }
        let is_new = |symbol| !self.attempts.contains_key(&(connection, DropletId::new_symbol(symbol)));
        let is_unclaimed =
            |&symbol: &SymbolIndex| finish_s < self.selection.get_max_finish_s(symbol) && is_new(symbol);
        let unplanned = offer.difference(self.plan.get_resolved()).map(|symbol| symbol as SymbolIndex);
        unplanned.filter(is_unclaimed).choose(&mut context.rng).or_else(|| {
            // The least remaining time of the requests for each symbol; 0 if it is too late to cancel one.
            let mut times_s = BTreeMap::new();
            for attempt in self.attempts.values() {
                let Some(symbol) = attempt.symbol.filter(|&symbol| offer.contains(symbol.into())) else {
                    continue;
                };
                let time_s = match attempt.stage {
                    Stage::Requested(id) => (context.requests.get(id))
                        .filter(|pending| !pending.has_started() || holders.own_symbols.is_some())
                        .map_or(0.0, |pending| pending.estimate_remaining_s(context.get_time())),
                    _ => 0.0,
                };
                times_s.entry(symbol).and_modify(|least_s| *least_s = time_s.min(*least_s)).or_insert(time_s);
            }
            let slow = times_s
                .into_iter()
                .filter(|(symbol, time_s)| *time_s > TAKEOVER_SPEEDUP * finish_s && is_new(*symbol));
            slow.max_by(|left, right| left.1.total_cmp(&right.1)).map(|(symbol, _)| symbol)
        })
    }

    fn create_offer(&self) -> SymbolOffer {
        let mut bitmap = vec![0; usize::from(self.symbol_count).div_ceil(8)];
        for symbol in (0..self.symbol_count).filter(|&symbol| self.plan.get_graph().is_known(symbol)) {
            bitmap[usize::from(symbol / 8)] |= 1 << (symbol % 8);
        }
        SymbolOffer { epoch: self.epoch, bitmap }
    }
}
