//! A crowd pools the droplets that a manifest verifies on arrival, and each joiner finishes by elimination.
//!
//! Every joiner keeps a request for a random useful droplet at every holder, and replaces it when a partner supplies
//! that droplet first. So a holder sends each droplet about once, and no partner can keep a joiner from a holder.
//! The headers still verify every symbol. A pool that stalls ends, and the epoch continues without the manifest.
//! `journal/droplet-pool.md` has the measurements.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::time::Duration;

use cistern_code::statement::Refutation;
use cistern_code::{DecodeEvent, DropletId, DropletIndex, SLICE_DROPLET_COUNT, SymbolIndex};
use rand::seq::IteratorRandom;
use rustc_hash::FxHashSet;

use super::Rebuild;
use super::fetch::{EpochFetch, Role, Source, Stage, Transfer};
use super::holders::{Holder, Holders};
use crate::fetch::{Peer, PendingRequest};
use crate::peers::Peering;
use crate::state::blame;
use crate::state::fetcher::Fetcher;
use crate::state::node::NodeState;
use crate::wire::event::Actions;
use crate::wire::ids::ConnectionId;
use crate::wire::job::JobError;
use crate::wire::message::{Control, DropletOffer};

/// Bounds the memory of an epoch's offers and the control frames that one droplet causes.
const MAX_PARTNER_COUNT: usize = 64;
/// The most droplets that a partner may have on offer, as a multiple of the symbol count.
const MAX_OFFERED_FACTOR: usize = 2;
/// A false claim of an arrival narrows the choice of the other joiners, so a partner may make only this many.
const MAX_ARRIVING_COUNT: usize = 32;
const OFFER_INTERVAL: Duration = Duration::from_millis(50);
/// A request to a partner leaves the plan if it needs longer than this, so that another source is asked.
const LATE_S: f64 = 1.0;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Phase {
    #[default]
    Unstarted,
    Active,
    Ended,
}

#[derive(Debug, Default)]
struct Partner {
    /// The droplets that it has offered and that were not requested from it yet.
    offered: Vec<DropletId>,
    /// The length of the prefix of [`Pool::retained`] that was offered to it.
    announced_count: usize,
    arriving: Vec<DropletId>,
}

#[derive(Debug, Default)]
pub(super) struct Pool {
    phase: Phase,
    /// The joiners that have sent an offer, and so have the epoch open.
    partners: BTreeMap<ConnectionId, Partner>,
    /// The connected joiners that have got the empty offer which asks for theirs.
    invited: BTreeSet<ConnectionId>,
    /// The peers whose droplets the manifest has not verified. They serve the epoch again when the pool has ended.
    excluded: BTreeSet<ConnectionId>,
    /// The addresses of the holders among those. A mismatch earns no ban, so each new key there could repeat it.
    excluded_ips: BTreeSet<IpAddr>,
    /// The verified droplets that the decoder has retained, in order of arrival.
    retained: Vec<DropletId>,
    /// The droplets that were last announced as arriving here, and those that arrive at the partners.
    own_arriving: Vec<DropletId>,
    arriving: FxHashSet<DropletId>,
    offer_at: Duration,
}

impl Pool {
    pub(super) fn is_active(&self) -> bool {
        self.phase == Phase::Active
    }

    /// Ends an active pool. It never starts again.
    pub(super) fn end(&mut self) {
        if self.is_active() {
            self.phase = Phase::Ended;
        }
    }

    pub(super) fn exclude_peer(&mut self, connection: ConnectionId) {
        self.excluded.insert(connection);
        self.partners.remove(&connection);
    }

    fn is_excluded(&self, connection: ConnectionId, peer: &Peer) -> bool {
        self.excluded.contains(&connection)
            || peer.is_on_probation() && self.excluded_ips.contains(&peer.info.address.ip())
    }

    pub(super) fn remove_peer(&mut self, connection: ConnectionId) {
        self.partners.remove(&connection);
        self.invited.remove(&connection);
        self.excluded.remove(&connection);
    }
}

impl Rebuild {
    pub(crate) fn handle_droplet_offer(
        &mut self,
        node: &NodeState,
        fetcher: &Fetcher,
        connection: ConnectionId,
        offer: DropletOffer,
    ) {
        let Some(EpochFetch { pool, symbol_count, .. }) = self.get_open_fetch(offer.epoch) else { return };
        let has_capacity = pool.partners.len() < MAX_PARTNER_COUNT || pool.partners.contains_key(&connection);
        if has_capacity
            && fetcher.peers.get(connection).is_some_and(|peer| peer.has_pool_capability)
            && !pool.excluded.contains(&connection)
        {
            let Partner { offered, arriving, .. } = pool.partners.entry(connection).or_default();
            *arriving = Vec::from_iter(offer.arriving.into_iter().take(MAX_ARRIVING_COUNT));
            let droplets = (offer.droplets.into_iter()).filter(|droplet| {
                droplet.slice < node.config.coding.slice_count && droplet.slot < SLICE_DROPLET_COUNT
            });
            offered.extend(droplets.take(MAX_OFFERED_FACTOR * usize::from(*symbol_count) - offered.len()));
            self.free_joiners.insert(connection);
        }
    }

    /// Takes the manifest's verdict on a droplet. Returns the decoder's events, which are none for a refused one.
    pub(crate) fn handle_proof(
        &mut self,
        node: &NodeState,
        peering: &mut Peering,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
        epoch: u64,
        source @ (connection, droplet): Source,
        result: Result<Vec<DecodeEvent>, JobError>,
    ) -> Vec<DecodeEvent> {
        let is_forwarded = self.forwarded.contains(&(epoch, source));
        let fetch = self.fetches.get_mut(&epoch).filter(|fetch| fetch.is_open);
        let error = match result {
            Ok(events) => {
                if let Some(fetch) =
                    fetch.filter(|_| matches!(events[..], [DecodeEvent::Retained { .. }, ..]))
                {
                    fetch.pool.retained.push(droplet);
                    fetcher.peers.get_mut(connection).into_iter().for_each(Peer::record_verified_response);
                }
                return events;
            }
            Err(error) => error,
        };
        if let Some(fetch) = fetch {
            fetch.fail_attempt(&source);
            if !is_forwarded && matches!(error, JobError::Mismatch { .. }) {
                fetch
                    .pool
                    .excluded_ips
                    .extend(fetcher.peers.find_sender(connection).map(|info| info.address.ip()));
            }
            match error {
                JobError::Local(_) => fetch.pool.end(),
                _ => fetch.pool.exclude_peer(connection),
            }
        }
        if !matches!(error, JobError::Local(_)) {
            self.record_lie_bytes(fetcher, epoch, connection);
        }
        match error {
            // Its own manifest may be a false one of the keys.
            JobError::Mismatch { .. } if is_forwarded => {
                let reason = format!("forwarded a droplet that differs from the manifest of epoch {epoch}");
                blame::drop_source(node, peering, fetcher, actions, connection, &reason);
            }
            // The decoder's manifest may be a false one that the store has since replaced. That could name every holder, so
            // this one leaves only the pool. The rebuilt epoch judges the keys.
            JobError::Mismatch { copy, .. } => {
                if node.local.get_inventory().key_manifest_epochs.contains(&epoch) {
                    fetcher.blame.suspected_slice = Some(Refutation { epoch, slice: copy.slice });
                }
            }
            JobError::Local(error) => tracing::debug!(epoch, %error, "cannot verify pooled droplets"),
            _ => _ = fetcher.handle_job_error(node, peering, actions, connection, error),
        }
        Vec::new()
    }
}

impl EpochFetch {
    /// Starts the pool if `is_crowded`, and ends it when the solver takes over, the epoch stalls, or a slow crowd keeps the
    /// node from other holders.
    pub(super) fn review_pool(
        &mut self,
        node: &NodeState,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
        is_crowded: bool,
    ) {
        if is_crowded && self.pool.phase == Phase::Unstarted && !self.progress.has_expired_before() {
            self.elimination.reset_for_crowd();
        }
        let is_possible = node.local.get_inventory().manifest_epochs.contains(&self.epoch)
            && self.elimination.may_collect()
            && !self.progress.has_expired_before();
        match self.pool.phase {
            Phase::Unstarted if is_possible && is_crowded && self.has_pool_supply(fetcher) => {
                self.pool.phase = Phase::Active;
                tracing::info!(epoch = self.epoch, "pooling droplets with other joiners");
                self.start_collecting();
                // Each would take its holder's turn for a droplet that cannot be forwarded.
                self.cancel_unstarted_requests(fetcher, actions, |_| true);
            }
            // A division lasts only while the crowd keeps up with the rate that the node had without it.
            Phase::Active if is_possible && (is_crowded || !self.has_unpooled_holder(node, fetcher)) => {}
            _ => self.end_pool(fetcher, actions),
        }
    }

    /// Ends an active pool, and withdraws its requests.
    pub(super) fn end_pool(&mut self, fetcher: &mut Fetcher, actions: &mut Actions) {
        self.pool.end();
        if self.pool.phase == Phase::Ended {
            self.cancel_unstarted_requests(fetcher, actions, |attempt| attempt.transfer != Transfer::Plain);
        }
    }

    /// Whether a holder that may be honest gets no request while the pool lasts.
    fn has_unpooled_holder(&self, node: &NodeState, fetcher: &Fetcher) -> bool {
        let has_key_manifest = node.local.get_inventory().key_manifest_epochs.contains(&self.epoch);
        self.offers.iter_claims().any(|(connection, _)| {
            fetcher.peers.get(connection).is_some_and(|peer| {
                !peer.has_pool_capability || has_key_manifest && self.pool.is_excluded(connection, peer)
            })
        })
    }

    /// Whether the epoch fits in memory, and the holders that prove their droplets could complete it.
    fn has_pool_supply(&self, fetcher: &Fetcher) -> bool {
        let slices = (self.offers.iter_claims())
            .filter(|(connection, _)| {
                fetcher.peers.get(*connection).is_some_and(|peer| peer.has_pool_capability)
            })
            .filter_map(|(_, claim)| claim.slice);
        !self.is_on_disk
            && self.allowance_bytes >= self.get_total_bytes()
            && BTreeSet::from_iter(slices).len() * SLICE_DROPLET_COUNT as usize > self.symbol_count.into()
    }

    /// Reconsiders every partner and holder.
    pub(super) fn review_pooled_plan(
        &mut self,
        node: &NodeState,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
        holders: &Holders,
    ) {
        self.update_members(node, fetcher, LATE_S);
        let partners = self.pool.partners.values();
        self.pool.arriving = partners.flat_map(|partner| partner.arriving.iter().copied()).collect();
        // A holder starts its next response as the last one arrives, which is too early for a cancellation.
        for (&(holder, droplet), attempt) in &self.attempts {
            if attempt.transfer == Transfer::Proven
                && self.pool.arriving.contains(&droplet)
                && self.iter_stored_droplets(holder).any(|index| !self.is_arriving(index))
            {
                attempt.cancel_unstarted(fetcher, actions);
            }
        }
        self.selection.free_holders = self.offers.iter_claims().map(|(connection, _)| connection).collect();
        let joiners = Vec::from_iter(self.pool.partners.keys().chain(self.symbol_offers.keys()).copied());
        self.request_pooled_droplets(node, fetcher, actions, holders, &joiners);
    }

    /// Requests what `joiners` offer, and then one droplet from each holder that has become free.
    pub(super) fn request_pooled_droplets(
        &mut self,
        node: &NodeState,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
        holders: &Holders,
        joiners: &[ConnectionId],
    ) {
        for &connection in joiners {
            while let Some(role) =
                self.find_free_source(node, fetcher, holders, connection).map(|holder| holder.role)
                && let Some((index, symbol)) = self.take_offered_droplet(fetcher, connection)
            {
                let transfer = if symbol.is_some() { Transfer::Plain } else { Transfer::Forwarded };
                if !self.start_transfer(node, fetcher, actions, (connection, index), symbol, role, transfer)
                    && self.plan.count_open_neighbors(index) > 0
                {
                    break;
                }
            }
        }
        let free_holders = std::mem::take(&mut self.selection.free_holders);
        for &connection in &free_holders {
            while (self.find_free_source(node, fetcher, holders, connection))
                .is_some_and(|holder| holder.peer.has_pool_capability)
                && let Some(index) = self.choose_stored_droplet(fetcher, connection)
                && self.start_transfer(
                    node,
                    fetcher,
                    actions,
                    (connection, index),
                    None,
                    Role::Tentative,
                    Transfer::Proven,
                )
            {}
        }
        self.plan.changed.clear();
        self.cancel_unstarted_requests(fetcher, actions, |attempt| {
            attempt.role != Role::Member
                && (self.plan.is_complete() || self.plan.count_open_neighbors(attempt.index) == 0)
        });
    }

    fn find_free_source<'a>(
        &self,
        node: &'a NodeState,
        fetcher: &'a Fetcher,
        holders: &'a Holders,
        connection: ConnectionId,
    ) -> Option<Holder<'a>> {
        let is_admitted = !self.plan.is_complete() && self.has_capacity(node, fetcher);
        holders.get(node, fetcher, connection).filter(|holder| {
            is_admitted
                && holder.is_free
                && !self.pool.is_excluded(connection, holder.peer)
                && !holder.is_last_resort
        })
    }

    /// Returns a symbol or a droplet of `joiner` that the plan lacks.
    fn take_offered_droplet(
        &mut self,
        fetcher: &mut Fetcher,
        joiner: ConnectionId,
    ) -> Option<(DropletIndex, Option<SymbolIndex>)> {
        let is_useful = |fetch: &Self, droplet| {
            !fetch.attempts.contains_key(&(joiner, droplet))
                && fetch
                    .plan
                    .find_index(droplet)
                    .is_none_or(|index| fetch.plan.count_open_neighbors(index) > 0)
        };
        let symbols = self
            .symbol_offers
            .get(&joiner)
            .into_iter()
            .flat_map(|offer| offer.difference(self.plan.get_verified()));
        let symbol = (symbols.map(|symbol| symbol as SymbolIndex))
            .filter(|&symbol| {
                !self.plan.is_resolved(symbol) && is_useful(self, DropletId::new_symbol(symbol))
            })
            .choose(&mut fetcher.rng);
        if let Some(symbol) = symbol {
            return Some((self.plan.add_droplet(DropletId::new_symbol(symbol)), Some(symbol)));
        }
        loop {
            let offered = &self.pool.partners.get(&joiner)?.offered;
            let position = offered.iter().rposition(|&droplet| is_useful(self, droplet))?;
            let droplet = self.pool.partners.get_mut(&joiner)?.offered.swap_remove(position);
            let index = self.plan.add_droplet(droplet);
            if self.plan.count_open_neighbors(index) > 0 {
                return Some((index, None));
            }
        }
    }

    /// Draws one of the useful droplets of `holder`, so that the joiners' requests differ.
    fn choose_stored_droplet(&self, fetcher: &mut Fetcher, holder: ConnectionId) -> Option<DropletIndex> {
        let unclaimed = self.iter_stored_droplets(holder).filter(|&index| !self.is_arriving(index));
        unclaimed
            .choose(&mut fetcher.rng)
            .or_else(|| self.iter_stored_droplets(holder).choose(&mut fetcher.rng))
    }

    /// The droplets in the slice of `holder` that the plan lacks, and that are not requested from it.
    fn iter_stored_droplets(&self, holder: ConnectionId) -> impl Iterator<Item = DropletIndex> {
        self.offers.get_droplets(holder).iter().copied().filter(move |&index| {
            let source @ (_, droplet) = (holder, self.plan.get_id(index));
            droplet.slot < SLICE_DROPLET_COUNT
                && self.plan.count_open_neighbors(index) > 0
                && !self.attempts.contains_key(&source)
        })
    }

    fn is_arriving(&self, index: DropletIndex) -> bool {
        self.pool.arriving.contains(&self.plan.get_id(index))
    }

    /// Tells the partners of the droplets that have arrived, and invites further joiners.
    pub(super) fn offer_droplets(&mut self, node: &NodeState, fetcher: &Fetcher, actions: &mut Actions) {
        let Self { epoch, pool, attempts, plan, .. } = self;
        if node.get_time() < pool.offer_at {
            return;
        }
        pool.offer_at = node.get_time() + OFFER_INTERVAL;
        let started = attempts.iter().filter(|(_, attempt)| match attempt.stage {
            _ if attempt.transfer != Transfer::Proven => false,
            Stage::Requested(id) => fetcher.requests.get(id).is_some_and(PendingRequest::has_started),
            stage => stage == Stage::Decoding,
        });
        let mut arriving = Vec::from_iter(started.map(|(source, _)| source.1).take(MAX_ARRIVING_COUNT));
        arriving.sort_unstable();
        let has_changed = std::mem::replace(&mut pool.own_arriving, arriving.clone()) != arriving;
        let mut send_offer = |connection, droplets| {
            let offer = DropletOffer { epoch: *epoch, droplets, arriving: arriving.clone() };
            actions.send_control(connection, Control::Droplets(offer))
        };
        for (connection, peer) in fetcher.peers.iter() {
            if pool.invited.len() < MAX_PARTNER_COUNT
                && peer.has_pool_capability
                && peer.is_syncing()
                && !peer.has_slice(*epoch)
                && pool.invited.insert(connection)
            {
                send_offer(connection, Vec::new());
            }
        }
        let arrived = attempts.iter().filter(|(_, attempt)| attempt.stage == Stage::Retained);
        let arrived = FxHashSet::from_iter(arrived.map(|(source, _)| source.1));
        let is_unpeeled = |droplet: &DropletId| {
            plan.find_index(*droplet).is_none_or(|index| plan.get_graph().get_unknown_degree(index) > 0)
        };
        for (&connection, partner) in &mut pool.partners {
            let start = std::mem::replace(&mut partner.announced_count, pool.retained.len());
            let droplets = (pool.retained[start..].iter().copied())
                .filter(|droplet| arrived.contains(droplet) && !partner.offered.contains(droplet));
            let droplets = Vec::from_iter(droplets);
            if has_changed || !droplets.is_empty() {
                send_offer(connection, droplets);
            }
            partner.offered.retain(|droplet| !arrived.contains(droplet) && is_unpeeled(droplet));
        }
    }
}
