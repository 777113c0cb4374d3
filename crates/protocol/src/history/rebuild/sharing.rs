//! Joiners offer each other the symbols that they have verified.
//!
//! A symbol is a droplet of degree one, so an offer only adds to the ripple, and a false symbol names its sender
//! like any droplet. The sender limits its load by offering to one peer at a time while its uplink has room.

use std::time::Duration;

use cistern_code::{DropletId, SymbolIndex};
use fixedbitset::FixedBitSet;
use rand::RngExt;
use rand::seq::IteratorRandom;

use super::Rebuild;
use super::fetch::{EpochFetch, Role};
use super::holders::{Holder, Holders};
use crate::fetch::PendingRequest;
use crate::state::fetcher::Fetcher;
use crate::state::node::NodeState;
use crate::wire::event::Actions;
use crate::wire::ids::ConnectionId;
use crate::wire::message::{Control, Request, SymbolOffer};

const OFFER_INTERVAL: Duration = Duration::from_millis(100);
/// A full uplink still answers one offer in this interval, if its sender is behind by more than one part in
/// `LAG_EPOCH_DIVISOR` of the epoch.
const ANSWER_INTERVAL: Duration = Duration::from_millis(500);
const LAG_EPOCH_DIVISOR: usize = 8;
const MAX_OFFERED_EPOCHS: usize = 8;
/// An epoch that gains no symbol for this long ignores offers. Each false one would start a request, and the solver
/// waits until there is none.
const MAX_IDLE_TIME: Duration = Duration::from_secs(2);
/// Until this many have supplied a symbol, a joiner of unknown speed takes over one queued request, which may cost a duplicate.
const PROBED_PARTNER_COUNT: usize = 3;

impl Rebuild {
    /// Offers the verified symbols of the open epochs to one random peer that lacks some of those epochs.
    pub(crate) fn offer_symbols(&mut self, node: &NodeState, fetcher: &mut Fetcher, actions: &mut Actions) {
        for fetch in self.fetches.values_mut() {
            if fetch.pool.is_active() {
                fetch.offer_droplets(node, fetcher, actions);
            }
            if self.holders.crowd.is_fast()
                || fetch.pool.is_active()
                || self.holders.crowd.is_divided() && fetch.is_complete()
            {
                fetch.offer_new_symbols(node, actions, &self.holders);
            }
        }
        if self.fetches.is_empty() || node.get_time() < self.next_offer_at {
            return;
        }
        self.next_offer_at = node.get_time() + OFFER_INTERVAL;
        let fetches =
            || self.fetches.values().filter(|fetch| fetch.get_unknown_bytes() < fetch.get_total_bytes());
        let joiners =
            fetcher.peers.iter().filter(|(_, peer)| fetches().any(|fetch| !peer.has_slice(fetch.epoch)));
        let Some((connection, peer)) = joiners.choose(&mut fetcher.rng) else { return };
        for fetch in fetches().filter(|fetch| !peer.has_slice(fetch.epoch)).take(MAX_OFFERED_EPOCHS) {
            actions.send_control(connection, Control::Symbols(fetch.create_offer()));
        }
    }

    /// Sends an offer to a joiner that is far behind this node, although requests wait. The first clients would
    /// otherwise keep the uplink until they have finished.
    pub(crate) fn answer_lagging_joiner(&mut self, node: &NodeState, actions: &mut Actions) {
        if node.get_time() >= self.next_answer_at
            && let Some((connection, epoch)) = self.lagging_joiner.take()
            && let Some(fetch) =
                self.fetches.get(&epoch).filter(|fetch| fetch.symbol_offers.contains_key(&connection))
        {
            self.next_answer_at = node.get_time() + ANSWER_INTERVAL;
            actions.send_control(connection, Control::Symbols(fetch.create_offer()));
        }
    }

    /// Makes the next offer due at once if `request` took up one, so that offers multiply until the uplink is full.
    pub(crate) fn note_request(&mut self, now: Duration, request: &Request) {
        if let Request::Droplet { epoch, droplet } = request
            && droplet.get_symbol().is_some()
        {
            self.next_offer_at = Duration::ZERO;
            self.fetches.entry(*epoch).and_modify(|fetch| fetch.requested_at = Some(now));
        }
    }

    /// Replaces a peer's previous offer for the epoch.
    pub(crate) fn handle_offer(&mut self, fetcher: &Fetcher, connection: ConnectionId, offer: &SymbolOffer) {
        let Some(fetch) = self.get_open_fetch(offer.epoch).filter(|fetch| !fetch.is_complete()) else {
            return;
        };
        if fetcher.peers.get(connection).is_some() {
            let is_offered = |symbol: &usize| {
                offer.bitmap.get(symbol / 8).is_some_and(|byte| byte >> (symbol % 8) & 1 == 1)
            };
            let symbols: FixedBitSet = (0..fetch.symbol_count.into()).filter(is_offered).collect();
            let lead_count = fetch.plan.get_verified().count_ones(..).saturating_sub(symbols.count_ones(..));
            let is_lagging = lead_count > usize::from(fetch.symbol_count) / LAG_EPOCH_DIVISOR;
            fetch.symbol_offers.insert(connection, symbols);
            if is_lagging {
                self.lagging_joiner = Some((connection, offer.epoch));
            }
            self.free_joiners.insert(connection);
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
        node: &NodeState,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
        holders: &Holders,
        joiners: &[ConnectionId],
    ) {
        let is_idle = node.get_time() > self.progress_at + MAX_IDLE_TIME;
        for &connection in joiners {
            let random_mask = fetcher.rng.random();
            while !self.elimination.is_solving()
                && self.has_capacity(node, fetcher)
                && let Some(holder @ Holder { role, finish_s, .. }) = holders.get(node, fetcher, connection)
                && (holder.is_free && !holder.is_last_resort && (role == Role::Member || !is_idle))
                && finish_s <= self.selection.deadline_s
                && let Some(symbol) = self.choose_offered_symbol(&holder, random_mask)
            {
                let index = self.plan.add_droplet(DropletId::new_symbol(symbol));
                let role = if holders.crowd.is_divided() { Role::Tentative } else { role };
                if !self.start_attempt(node, fetcher, actions, (connection, index), Some(symbol), role) {
                    break;
                }
            }
        }
    }

    /// Chooses a symbol that the plan lacks. In a divided crowd, a joiner is faster than any planned droplet.
    fn choose_offered_symbol(&self, holder: &Holder, random_mask: u16) -> Option<SymbolIndex> {
        let unknown = self.symbol_offers.get(&holder.connection)?.difference(self.plan.get_verified());
        let is_planned = self.plan.is_complete();
        let is_probed =
            holder.peer.is_on_probation() && holder.crowd.iter_partners().count() < PROBED_PARTNER_COUNT;
        let is_useful = |&symbol: &SymbolIndex| {
            let claim = self.selection.claims.get(usize::from(symbol)).copied().unwrap_or_default();
            let is_lacking =
                !is_planned && !self.plan.is_resolved(symbol) && holder.finish_s < claim.max_finish_s;
            let is_probe = is_probed && claim.is_queued && !claim.has_joiner;
            (is_lacking || is_probe || holder.crowd.is_divided() && !claim.is_shared)
                && !self.attempts.contains_key(&(holder.connection, DropletId::new_symbol(symbol)))
        };
        unknown.map(|index| index as SymbolIndex).filter(is_useful).max_by_key(|symbol| symbol ^ random_mask)
    }

    /// Tells every partner of new symbols, which their own droplets wait for.
    fn offer_new_symbols(&mut self, node: &NodeState, actions: &mut Actions, holders: &Holders) {
        if self.offered_at < self.progress_at
            && (node.get_time() >= self.offered_at + OFFER_INTERVAL || self.is_complete())
        {
            self.offered_at = node.get_time();
            let offer = self.create_offer();
            for partner in holders.crowd.iter_partners() {
                actions.send_control(partner, Control::Symbols(offer.clone()));
            }
        }
    }

    fn create_offer(&self) -> SymbolOffer {
        let mut bitmap = vec![0; usize::from(self.symbol_count).div_ceil(8)];
        for symbol in (0..self.symbol_count).filter(|&symbol| self.plan.get_graph().is_known(symbol)) {
            bitmap[usize::from(symbol / 8)] |= 1 << (symbol % 8);
        }
        SymbolOffer { epoch: self.epoch, bitmap }
    }
}
