//! When and how many addresses to dial: seeds, the outbound target, queued dials and rotation.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use rand::RngExt;
use rand::seq::IteratorRandom;

use super::budget::TokenBucket;
use super::connections::Connection;
use super::entry::Source;
use super::selection::{Usage, find_candidates, rank_candidates};
use super::{Peering, add_jitter};
use crate::wire::event::{Action, Actions};
use crate::wire::ids::ConnectionId;

/// A round ranks hundreds of addresses, so the events within this interval share one.
const MIN_ROUND_INTERVAL: Duration = Duration::from_millis(5);

/// The interval of rounds while they are limited by dials in progress or by the dial budget.
const LIMITED_ROUND_INTERVAL: Duration = Duration::from_millis(250);

/// The dials that a node may make at full speed.
const DIAL_BURST_COUNT: usize = 3840;

/// A dial that takes longer, and longer than four round trips, is backed up by another.
const SLOW_DIAL_DELAY: Duration = Duration::from_secs(1);

/// Bounds those additional dials, which would otherwise multiply on an overloaded host.
const MAX_DIALS_PER_MISSING_PEER: usize = 3;
const MAX_PENDING_DIAL_COUNT: usize = 480;

/// Each refusal takes one of those dials, and this many return each second. A full network admits about as many, and a
/// refused handshake costs the uplink that joiners wait for (journal/inbound-slots.md).
const REFUSALS_PER_S: usize = 4;

/// Inbound slots are scarce once the refusals and evictions exceed one a second by three quarters of this many.
const SCARCITY_REFUSAL_COUNT: usize = 16;

/// Once this many dials are slow, the dials in progress are limited to this many, plus a credit for each connection
/// opened in `DIAL_CREDIT_TIME`. That is about 2 s of what the host completes. Without the limit, hundreds of
/// handshakes share too little CPU, all time out and are all repeated (journal/scale-runs.md).
const MIN_DIAL_WINDOW: usize = 48;
const DIAL_CREDIT_TIME: Duration = Duration::from_millis(250);
const DIALS_PER_CREDIT: usize = 8;
/// For how long after that the limit applies.
const DIAL_WINDOW_TIME: Duration = Duration::from_secs(60);
/// An older dial leaves the window, so that silent addresses cannot fill it.
const MAX_WINDOW_DIAL_AGE: Duration = Duration::from_secs(5);

/// The range of the time for which the first response may not fill the share of slower seeds.
const MIN_SEED_WAIT: Duration = Duration::from_millis(100);
const MAX_SEED_WAIT: Duration = Duration::from_secs(1);

/// The dials in progress to the addresses of inbound peers.
const MAX_CONFIRMATION_COUNT: usize = 32;

/// While this many joiners fetch from the node, it confirms one address in each interval. Each joiner dials hundreds of
/// holders, and a few confirmations spread its record.
const MIN_LOADED_CLIENT_COUNT: usize = 8;
const LOADED_CONFIRMATION_INTERVAL: Duration = Duration::from_secs(2);

const IDLE_ROTATION_INTERVAL: Duration = Duration::from_secs(60);
const SHORT_ROTATION_INTERVAL: Duration = Duration::from_secs(1);
/// A node that needs more peers than its limit allows dials last the addresses that it has tried within this time.
const VISIT_ROUND_TIME: Duration = Duration::from_secs(20);

#[derive(Debug)]
pub(super) struct Dialer {
    /// The start time and the address's source of each dial in progress.
    pub pending: BTreeMap<SocketAddr, (Duration, Source)>,
    /// Addresses to dial although their owners are connected.
    queued_dials: BTreeSet<SocketAddr>,
    /// The addresses of connected peers whose dialability one of the two sides needs to know.
    dial_backs: BTreeSet<SocketAddr>,
    /// The open inbound connections whose listening address no dial has reached.
    pub unconfirmed_peers: BTreeSet<ConnectionId>,
    last_confirmation_at: Duration,
    budget: TokenBucket,
    refusal_budget: TokenBucket,
    scarcity_budget: TokenBucket,
    last_round_at: Duration,
    pub next_round_at: Duration,
    pub next_rotation_at: Duration,
    seed_wait_until: Option<Duration>,
    window_until: Duration,
    /// The dials to addresses that only a peer had reported, and those of them that connected.
    pub gossip_dial_count: usize,
    pub gossip_success_count: usize,
}

impl Dialer {
    pub(super) fn new(now: Duration) -> Self {
        Self {
            pending: BTreeMap::new(),
            queued_dials: BTreeSet::new(),
            dial_backs: BTreeSet::new(),
            unconfirmed_peers: BTreeSet::new(),
            last_confirmation_at: now,
            budget: TokenBucket::new(now, DIAL_BURST_COUNT),
            refusal_budget: TokenBucket::new(now, MAX_PENDING_DIAL_COUNT),
            scarcity_budget: TokenBucket::new(now, SCARCITY_REFUSAL_COUNT),
            last_round_at: now,
            next_round_at: now,
            next_rotation_at: now + IDLE_ROTATION_INTERVAL / 2,
            seed_wait_until: None,
            window_until: now,
            gossip_dial_count: 0,
            gossip_success_count: 0,
        }
    }

    pub(super) fn request_round(&mut self) {
        self.next_round_at = self.next_round_at.min(self.last_round_at + MIN_ROUND_INTERVAL);
    }

    /// Returns `false` if `max_queued_count` dials wait already.
    pub(super) fn queue_dial(&mut self, address: SocketAddr, max_queued_count: usize) -> bool {
        let has_capacity = self.queued_dials.len() < max_queued_count;
        if has_capacity && !self.pending.contains_key(&address) {
            self.queued_dials.insert(address);
            self.request_round();
        }
        has_capacity
    }

    /// Like [`Self::queue_dial`], for a dial that waits for one of a follower's sockets.
    pub(super) fn queue_dial_back(&mut self, address: SocketAddr, max_queued_count: usize) -> bool {
        let has_capacity = self.dial_backs.len() < max_queued_count;
        if has_capacity && !self.pending.contains_key(&address) {
            self.dial_backs.insert(address);
            self.request_round();
        }
        has_capacity
    }

    pub(super) fn queue_confirmation(&mut self, id: ConnectionId) {
        self.unconfirmed_peers.insert(id);
        self.request_round();
    }

    /// Ends the dial to `address`, and returns the source that the address had when it was dialed.
    pub(super) fn finish_dial(&mut self, address: SocketAddr) -> Option<Source> {
        self.request_round();
        self.pending.remove(&address).map(|(_, source)| source)
    }

    /// Notes that a query was answered on a connection with the round-trip time `rtt`.
    pub(super) fn note_response(&mut self, now: Duration, rtt: Duration) {
        self.seed_wait_until.get_or_insert(now + (rtt * 2).clamp(MIN_SEED_WAIT, MAX_SEED_WAIT));
        self.request_round();
    }

    pub(super) fn expedite_rotation(&mut self, now: Duration) {
        self.next_rotation_at = self.next_rotation_at.min(now + SHORT_ROTATION_INTERVAL);
    }
}

impl Peering {
    pub(super) fn run_dial_round(&mut self, now: Duration, actions: &mut Actions) {
        self.dialer.last_round_at = now;
        self.dialer.next_round_at = Duration::MAX;
        let mut free_count = self.count_free_descriptors();
        while free_count > 0
            && let Some(address) = self.dialer.queued_dials.pop_first()
        {
            self.start_dial(now, address, actions);
            free_count -= 1;
        }
        self.dial_seeds(now, actions);
        self.dial_missing_peers(now, actions);
        self.dial_inbound_peers(now, actions);
    }

    /// Starts the requested dial-backs, and then dials the addresses that inbound peers advertise. Only one that answers is
    /// forwarded.
    fn dial_inbound_peers(&mut self, now: Duration, actions: &mut Actions) {
        if self.dialer.dial_backs.is_empty() && self.dialer.unconfirmed_peers.is_empty() {
            return;
        }
        let pending_count = self.dialer.pending.values().filter(|dial| dial.1 == Source::Inbound).count();
        let mut free_count =
            MAX_CONFIRMATION_COUNT.saturating_sub(pending_count).min(self.count_free_sockets(now));
        while free_count > 0
            && let Some(address) = self.dialer.dial_backs.pop_first()
        {
            self.start_dial(now, address, actions);
            free_count -= 1;
        }
        let clients = self.connections.iter().filter(|(_, connection)| now < connection.client_until);
        let is_loaded = clients.take(MIN_LOADED_CLIENT_COUNT).count() == MIN_LOADED_CLIENT_COUNT;
        while free_count > 0 && !self.dialer.unconfirmed_peers.is_empty() {
            let due_at = self.dialer.last_confirmation_at + LOADED_CONFIRMATION_INTERVAL;
            if is_loaded && now < due_at {
                self.dialer.next_round_at = self.dialer.next_round_at.min(due_at);
                return;
            }
            // The earlier joiners were confirmed before the holders had many clients.
            let peers = &mut self.dialer.unconfirmed_peers;
            let id =
                if is_loaded { peers.pop_last() } else { peers.pop_first() }.expect("the set is not empty");
            if let Some(address) = self.connections.get(id).and_then(Connection::get_listen_address)
                && self
                    .book
                    .get(address)
                    .is_some_and(|entry| entry.source == Source::Inbound && entry.failure_count == 0)
                && self.book.is_allowed(address)
                && !self.dialer.pending.contains_key(&address)
                && self.iter_outbound_handshakes().all(|connection| connection.info.address != address)
            {
                self.start_dial(now, address, actions);
                self.dialer.last_confirmation_at = now;
                free_count -= 1;
            }
        }
    }

    /// Dials one address beyond the target, ignoring its rank, so that partitions merge and a set of peers
    /// that liars supplied is replaced. The surplus connection is trimmed later.
    pub(super) fn rotate_peer(&mut self, now: Duration, actions: &mut Actions) {
        let interval = if self.demand.is_short { SHORT_ROTATION_INTERVAL } else { IDLE_ROTATION_INTERVAL };
        self.dialer.next_rotation_at = now + add_jitter(interval, &mut self.random);
        if self.count_free_sockets(now) == 0 {
            return;
        }
        let candidates =
            find_candidates(now, &self.book, &self.get_usage(), self.is_urgent(), 1, &mut self.random);
        let (population, due) = (self.measure_population(now, &candidates), candidates.due);
        // Half of the rotations skip reported addresses, of which liars may have made up the most.
        let prefers_confirmed =
            self.random.random_bool(0.5) && due.iter().any(|(_, entry)| !entry.source.is_gossip());
        let due = due.into_iter().filter(|(_, entry)| !prefers_confirmed || !entry.source.is_gossip());
        if let Some((address, _)) = due.choose(&mut self.random)
            && self.book.authenticate(address)
        {
            self.start_dial(now, address, actions);
        }
        self.draw_inbound_peers(now, population);
    }

    /// Notes that a dialed peer had no free inbound slot. A node that needs few peers then dials up to
    /// `REFUSALS_PER_S` times less often, unless it cannot work with those that it has.
    pub(super) fn note_refusal(&mut self, now: Duration) {
        let is_urgent = self.is_urgent() || self.get_outbound_count() < self.config.idle_outbound_count;
        let cost = if is_urgent { 1 } else { MAX_PENDING_DIAL_COUNT / self.get_target_count().max(1) };
        self.dialer.refusal_budget.refill(now, REFUSALS_PER_S);
        self.dialer.refusal_budget.consume(cost.clamp(1, REFUSALS_PER_S));
    }

    /// Notes that a dialed peer has refused or evicted this node at its inbound limit.
    pub(super) fn note_full_peer(&mut self, now: Duration) {
        self.dialer.scarcity_budget.refill(now, 1);
        self.dialer.scarcity_budget.consume(1);
    }

    /// Whether many dialed peers have lately done that.
    pub(crate) fn are_peers_full(&mut self, now: Duration) -> bool {
        self.dialer.scarcity_budget.refill(now, 1) < SCARCITY_REFUSAL_COUNT / 4
    }

    /// Whether a dial or an outbound handshake is in progress and not overdue.
    pub(crate) fn is_dialing(&self, now: Duration) -> bool {
        self.count_prompt_attempts(now) > 0
    }

    pub(super) fn count_prompt_attempts(&self, now: Duration) -> usize {
        self.iter_attempt_times().filter(|&started_at| now < started_at + self.get_slow_dial_delay()).count()
    }

    /// Whether an outbound handshake, or a dial that is not a retry after a failure, is in progress.
    pub(crate) fn has_pending_first_attempt(&self) -> bool {
        let handshakes = self.iter_outbound_handshakes().map(|connection| connection.info.address);
        (self.dialer.pending.keys().copied().chain(handshakes))
            .any(|address| self.book.get(address).is_some_and(|entry| entry.failure_count == 0))
    }

    /// Whether the address book may lack most of the network: no query was answered yet, or a first dial is in progress.
    pub(crate) fn is_discovering(&self) -> bool {
        self.dialer.seed_wait_until.is_none() || self.has_pending_first_attempt()
    }

    /// Every seed is tried until it answers once, since it may be the only link to a part of the network.
    fn dial_seeds(&mut self, now: Duration, actions: &mut Actions) {
        let is_urgent = self.is_urgent();
        let mut due = Vec::new();
        for &address in self.book.get_seeds() {
            let Some(entry) = self.book.get(address) else { continue };
            if is_urgent || entry.source == Source::Seed || !entry.is_attempted {
                due.push((address, entry.get_next_dial_time(is_urgent)));
            }
        }
        if due.is_empty() {
            return;
        }
        let usage = self.get_usage();
        for (address, due_at) in due.into_iter().filter(|(address, _)| !usage.contains(*address)) {
            if due_at > now {
                self.dialer.next_round_at = self.dialer.next_round_at.min(due_at);
            } else if self.count_free_descriptors() > 0 {
                self.start_dial(now, address, actions);
            }
        }
    }

    fn dial_missing_peers(&mut self, now: Duration, actions: &mut Actions) {
        let target_count = self.get_current_target_count(now);
        let missing_count = target_count.saturating_sub(self.get_outbound_count());
        if missing_count == 0 {
            return;
        }
        let prompt_count = self.count_prompt_attempts(now);
        if self.iter_attempt_times().count() >= prompt_count + MIN_DIAL_WINDOW {
            self.dialer.window_until = now + DIAL_WINDOW_TIME;
        }
        let mut dial_count = missing_count
            .saturating_sub(prompt_count)
            .min(
                (missing_count * MAX_DIALS_PER_MISSING_PEER)
                    .saturating_sub(self.iter_attempt_times().count()),
            )
            .min(self.count_free_sockets(now))
            .min(MAX_PENDING_DIAL_COUNT.saturating_sub(self.iter_attempt_times().count()))
            .min(self.dialer.refusal_budget.refill(now, REFUSALS_PER_S).saturating_sub(prompt_count))
            .min(self.count_free_window(now))
            .min(self.dialer.budget.refill(now, (target_count / 4).max(4)));
        let mut next_round_at = now + LIMITED_ROUND_INTERVAL;
        if dial_count > 0 {
            let usage = self.get_usage();
            let candidates =
                find_candidates(now, &self.book, &usage, self.is_urgent(), dial_count, &mut self.random);
            if candidates.due.len() <= dial_count {
                next_round_at = candidates.next_due_at.max(now + LIMITED_ROUND_INTERVAL / 4);
            }
            let population = self.measure_population(now, &candidates);
            let mut addresses = rank_candidates(&candidates, usage, &mut self.random);
            if self.demand.is_short && self.demand.outbound_count > self.get_target_count() {
                // The limit on connections makes the node visit addresses in turn. Those that failed in an outage of its
                // link would else rank behind the few that it has reached since.
                addresses.sort_by_cached_key(|&address| {
                    self.book
                        .get(address)
                        .is_some_and(|entry| entry.was_tried_since(now.saturating_sub(VISIT_ROUND_TIME)))
                });
            }
            if self.demand.seeks_full_node {
                addresses.sort_by_cached_key(|&address| {
                    self.book.get(address).is_some_and(|entry| entry.has_storage_role)
                });
            }
            for address in addresses {
                if dial_count == 0 {
                    break;
                }
                // A forged record costs a token too, which bounds the signature checks of a round.
                dial_count -= 1;
                self.dialer.budget.consume(1);
                if self.book.authenticate(address) {
                    self.start_dial(now, address, actions);
                } else {
                    self.dialer.request_round();
                }
            }
            self.draw_inbound_peers(now, population);
        }
        self.dialer.next_round_at = self.dialer.next_round_at.min(next_round_at);
    }

    /// The target, less the share of the seeds whose first response is still expected. Otherwise a liar
    /// that answers first would choose all of a newcomer's peers.
    fn get_current_target_count(&mut self, now: Duration) -> usize {
        let target_count = self.get_target_count();
        let seeds = self.book.get_seeds();
        let Some(wait_until) = self.dialer.seed_wait_until.filter(|until| now < *until && !seeds.is_empty())
        else {
            return target_count;
        };
        let is_awaited = |address: &SocketAddr| {
            self.dialer.pending.contains_key(address)
                || self.connections.iter().any(|(_, connection)| {
                    connection.info.address == *address && connection.queries.requested_count.is_some()
                })
        };
        let answered_count = seeds.iter().filter(|address| !is_awaited(address)).count();
        self.dialer.next_round_at = self.dialer.next_round_at.min(wait_until);
        target_count * answered_count.max(1) / seeds.len()
    }

    pub(super) fn start_dial(&mut self, now: Duration, address: SocketAddr, actions: &mut Actions) {
        let source = self.book.update_entry(address, |entry| {
            entry.is_attempted = true;
            entry.source
        });
        let source = source.unwrap_or(Source::Inbound);
        self.dialer.gossip_dial_count += usize::from(source.is_gossip());
        self.dialer.queued_dials.remove(&address);
        self.dialer.dial_backs.remove(&address);
        self.dialer.pending.insert(address, (now, source));
        actions.push(Action::Dial(address));
    }

    /// The start times of the dials and outbound handshakes in progress.
    fn iter_attempt_times(&self) -> impl Iterator<Item = Duration> {
        let dials = self.dialer.pending.values().map(|(started_at, _)| *started_at);
        dials.chain(self.iter_outbound_handshakes().map(|connection| connection.opened_at))
    }

    pub(super) fn iter_outbound_handshakes(&self) -> impl Iterator<Item = &Connection> {
        let connections = self.connections.iter().map(|(_, connection)| connection);
        connections.filter(|connection| connection.info.is_outbound && !connection.is_joined)
    }

    fn count_free_window(&self, now: Duration) -> usize {
        if now >= self.dialer.window_until {
            return usize::MAX;
        }
        let credit_count = (self.connections.iter_joined())
            .filter(|(_, connection)| {
                connection.info.is_outbound && now < connection.opened_at + DIAL_CREDIT_TIME
            })
            .count();
        let used_count =
            self.iter_attempt_times().filter(|started_at| now < *started_at + MAX_WINDOW_DIAL_AGE).count();
        (MIN_DIAL_WINDOW + DIALS_PER_CREDIT * credit_count).saturating_sub(used_count)
    }

    pub(super) fn get_slow_dial_delay(&self) -> Duration {
        SLOW_DIAL_DELAY.max(self.typical_rtt.unwrap_or_default() * 4)
    }

    /// The dials and outbound handshakes in progress.
    pub(super) fn count_attempts(&self) -> usize {
        self.iter_attempt_times().count()
    }

    pub(super) fn get_usage(&self) -> Usage {
        let mut usage = Usage::default();
        for (&address, &(_, source)) in &self.dialer.pending {
            usage.add_outbound(address, source, false);
        }
        for (_, connection) in self.connections.iter() {
            if connection.info.is_outbound {
                usage.add_outbound(connection.info.address, connection.source, connection.is_joined);
            } else if let Some(address) = connection.get_listen_address() {
                usage.add_inbound(address);
            }
        }
        usage
    }
}
