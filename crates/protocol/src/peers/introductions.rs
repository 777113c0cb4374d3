//! Introductions, by which nodes that cannot be dialed connect to peers that need their uplinks.
//!
//! Each side sends a request to an introducer that it drew, and the introducer pairs two requests. It may lie about
//! the address, so the limits here bound what a third party receives (journal/introductions.md).

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use cistern_code::SliceId;
use rand::seq::{IteratorRandom, SliceRandom};

use super::budget::TokenBucket;
use super::clients::CLIENT_TIMEOUT;
use super::connections::Connection;
use super::standing::{MAX_OFFER_COUNT, Side};
use super::{Peering, send_message};
use crate::address::{ClientGroup, Scope, canonicalize_address};
use crate::wire::event::{Action, Actions, OpenMethod};
use crate::wire::ids::{ConnectionId, PeerKey};
use crate::wire::peering_message::{
    HolderRequest, Introduction, IntroductionRequest, PeeringMessage, SLICE_INTRODUCTIONS_CAPABILITY,
    STANDING_REQUESTS_CAPABILITY,
};

/// The introduced peers that an undialable node always seeks, since dialable uplinks cannot carry all new blocks.
pub(super) const IDLE_PEER_COUNT: usize = 12;
/// An undialable node offers its uplink while it has fewer introduced peers.
const OFFERING_PEER_COUNT: usize = 30;
const MAX_PEERS_PER_INTRODUCER: usize = 4;

const ROUND_INTERVAL: Duration = Duration::from_secs(1);
const MAX_REQUESTS_PER_ROUND: usize = 8;
/// The least useful introduced peer is replaced at this interval, so that liars cannot keep the slots.
const REPLACEMENT_INTERVAL: Duration = Duration::from_secs(60);
/// The delay of an introducer's next request doubles with every second one that gave no peer, up to 2^this seconds.
const MAX_BACKOFF_EXPONENT: u32 = 9;

/// The transport's timeout, for which an attempt holds its socket.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// A connection that opens later than this after an introduction is not its result.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(30);
/// The least time between two attempts at one [`Target`].
const TARGET_INTERVAL: Duration = Duration::from_secs(600);
/// The attempts that a node makes, and the pairings that one connection starts, at full speed.
const ATTEMPT_BURST_COUNT: usize = 128;
const PAIRING_BURST_COUNT: usize = 8;
/// Both budgets gain a token each second, so past the burst an operation takes this many seconds.
const TOKENS_PER_OPERATION: usize = 10;

/// A public subnet with port 0, or a local host with its port, since one host of a site may run many nodes.
type Target = (ClientGroup, u16);

fn get_target(address: SocketAddr) -> Target {
    match ClientGroup::from_ip(address.ip()) {
        group @ ClientGroup::Subnet(_) => (group, 0),
        group @ ClientGroup::Host(_) => (group, address.port()),
    }
}

#[derive(Debug)]
struct Attempt {
    started_at: Duration,
    key: PeerKey,
    /// `None` once the key has connected.
    introducer: Option<ConnectionId>,
    /// This node's side, if a standing request has led to the attempt.
    side: Option<Side>,
}

#[derive(Debug)]
pub(super) struct Introductions {
    attempts: BTreeMap<Target, Attempt>,
    budget: TokenBucket,
    pub next_round_at: Duration,
    /// Whether an offer was matched since the last round.
    pub needs_renewal: bool,
    next_replacement_at: Duration,
}

impl Introductions {
    pub(super) fn new(now: Duration) -> Self {
        Self {
            attempts: BTreeMap::new(),
            budget: TokenBucket::new(now, ATTEMPT_BURST_COUNT * TOKENS_PER_OPERATION),
            next_round_at: now,
            needs_renewal: false,
            next_replacement_at: now + REPLACEMENT_INTERVAL,
        }
    }

    /// Ends the attempt that expects `key` at `address`, and returns its introducer.
    pub(super) fn finish_attempt(
        &mut self,
        now: Duration,
        key: PeerKey,
        address: SocketAddr,
    ) -> Option<ConnectionId> {
        let (_, attempt) = self.find_attempt(key, address)?;
        let is_current = now < attempt.started_at + ATTEMPT_TIMEOUT;
        attempt.introducer.take_if(|_| is_current)
    }

    /// Ignores the port of `address`, which is ephemeral if the peer has dialed.
    fn find_attempt(&mut self, key: PeerKey, address: SocketAddr) -> Option<(&Target, &mut Attempt)> {
        let group = ClientGroup::from_ip(address.ip());
        self.attempts.range_mut((group, 0)..=(group, u16::MAX)).find(|(_, attempt)| attempt.key == key)
    }

    pub(super) fn count_pending_attempts(&self, now: Duration) -> usize {
        let is_pending =
            |attempt: &&Attempt| attempt.introducer.is_some() && now < attempt.started_at + CONNECT_TIMEOUT;
        self.attempts.values().filter(is_pending).count()
    }

    /// The attempts of the last `TARGET_INTERVAL` to which this node's offers have led.
    pub(super) fn count_offer_attempts(&self) -> usize {
        self.attempts.values().filter(|attempt| attempt.side == Some(Side::Holder)).count()
    }

    pub(super) fn iter_attempted_keys(&self) -> impl Iterator<Item = PeerKey> {
        self.attempts.values().map(|attempt| attempt.key)
    }

    /// The attempts that the budget of the node allows.
    pub(super) fn count_allowed_attempts(&mut self, now: Duration) -> usize {
        count_operations(&mut self.budget, now)
    }

    /// Allows another attempt at a peer that has exchanged data, since it is no third party. It also refunds one failed
    /// attempt, since about every second simultaneous open fails.
    pub(super) fn handle_closed(&mut self, connection: &Connection) {
        if connection.info.is_introduced
            && connection.useful_sequence > 0
            && let Some((&target, _)) = self.find_attempt(connection.info.key, connection.info.address)
        {
            self.attempts.remove(&target);
            self.budget.refund(TOKENS_PER_OPERATION);
        }
    }
}

/// Delays the requests to an introducer whose introductions give no peer.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct RequestBackoff {
    /// This node's requests since the last one that gave a peer.
    failure_count: u32,
    requested_at: Duration,
}

impl RequestBackoff {
    /// Counts a request or an attempt as failed until a peer joins.
    pub(super) fn record_attempt(&mut self, now: Duration) {
        (self.failure_count, self.requested_at) = (self.failure_count + 1, now);
    }

    pub(super) fn get_next_request_time(&self) -> Duration {
        if self.failure_count == 0 {
            return Duration::ZERO;
        }
        self.requested_at + Duration::from_secs(1 << (self.failure_count / 2).min(MAX_BACKOFF_EXPONENT))
    }
}

/// The requests on one connection, in both directions.
#[derive(Debug)]
pub(super) struct IntroductionState {
    /// Whether the peer's hello has the capability.
    pub is_supported: bool,
    /// This node's unanswered requests: at most the waiting one, and one whose answer is in transit.
    unanswered_count: u8,
    /// Whether this node's `RequestHolder` is unanswered.
    pub awaits_holder: bool,
    /// Whether the peer may introduce one joiner of this node's slice. Each request grants that beside its own answer, or
    /// the seekers of a crowd would use up the requests of all holders.
    accepts_joiner: bool,
    /// The peer's own such grant.
    joiner_offer: Option<Introduction>,
    pub backoff: RequestBackoff,
    /// The peer's request that waits for a partner, as the introduction that the partner gets.
    waiting: Option<Introduction>,
    pub pairing_budget: TokenBucket,
}

impl IntroductionState {
    pub(super) fn new(now: Duration) -> Self {
        Self {
            is_supported: false,
            unanswered_count: 0,
            awaits_holder: false,
            accepts_joiner: false,
            joiner_offer: None,
            backoff: RequestBackoff::default(),
            waiting: None,
            pairing_budget: TokenBucket::new(now, PAIRING_BURST_COUNT * TOKENS_PER_OPERATION),
        }
    }
}

pub(super) fn are_addresses_compatible(left: &Introduction, right: &Introduction) -> bool {
    let (left_ip, right_ip) = (left.address.ip(), right.address.ip());
    left_ip != right_ip && Scope::from_ip(left_ip) == Scope::from_ip(right_ip)
}

fn count_operations(budget: &mut TokenBucket, now: Duration) -> usize {
    budget.refill(now, 1) / TOKENS_PER_OPERATION
}

impl Peering {
    /// Trims the introduced peers, and requests further ones or offers this node's uplink.
    pub(super) fn run_introduction_round(&mut self, now: Duration, actions: &mut Actions) {
        (self.introductions.next_round_at, self.introductions.needs_renewal) = (now + ROUND_INTERVAL, false);
        self.introductions.attempts.retain(|_, attempt| now < attempt.started_at + TARGET_INTERVAL);
        self.trim_introduced_peers(now, actions);
        self.release_idle_clients(now, actions);
        // Each new peer dials back at once, so a joiner that none of this many has reached need not wait for a verdict.
        let is_unreached =
            self.demand.is_joiner && self.get_outbound_count() >= self.config.idle_outbound_count;
        let dialability = self.reachability.estimate_dialability().or(is_unreached.then_some(false));
        let Some((port, is_dialable)) = self.get_introduction_port().zip(dialability) else { return };
        self.renew_standing_requests(now, port, is_dialable, actions);
        let introducers = Vec::from_iter(self.iter_introduced(now).filter_map(|(_, peer)| peer.introducer));
        let missing_count = self.get_sought_count(now).saturating_sub(introducers.len());
        let is_offering = !is_dialable && introducers.len() < self.get_accepted_count(now);
        let request_count = missing_count
            .clamp(is_offering.into(), MAX_REQUESTS_PER_ROUND)
            .min(self.count_free_introduced_slots(now))
            .min(self.introductions.count_allowed_attempts(now));
        if request_count == 0 {
            return;
        }
        let request = IntroductionRequest { port, is_dialable, is_seeking: missing_count > 0 };
        let mut candidates = Vec::from_iter(self.connections.iter_mut().filter(|(id, connection)| {
            let state = &connection.introductions;
            let is_grant_due =
                !state.accepts_joiner && connection.capabilities & SLICE_INTRODUCTIONS_CAPABILITY != 0;
            connection.info.is_outbound
                && state.is_supported
                && (request.is_seeking || state.unanswered_count == 0 || is_grant_due)
                && now >= state.backoff.get_next_request_time()
                && introducers.iter().filter(|introducer| *introducer == id).count()
                    < MAX_PEERS_PER_INTRODUCER
        }));
        candidates.shuffle(&mut self.random);
        // Each repetition wakes an introducer. A dialable joiner needs few, since holders find it by its standing requests.
        let mut is_first = true;
        candidates.retain(|(_, connection)| {
            !(is_dialable && self.demand.is_joiner)
                || connection.capabilities & STANDING_REQUESTS_CAPABILITY == 0
                || std::mem::take(&mut is_first)
        });
        for (id, Connection { introductions: state, .. }) in candidates.into_iter().take(request_count) {
            state.unanswered_count = (state.unanswered_count + 1).min(2);
            state.accepts_joiner = true;
            state.backoff.record_attempt(now);
            send_message(actions, id, PeeringMessage::RequestIntroduction(request));
        }
    }

    /// A simultaneous open leaves from the listening port, whichever port the router forwards.
    fn get_introduction_port(&self) -> Option<u16> {
        let is_dialable = self.reachability.estimate_dialability() == Some(true);
        Some(self.reachability.get_address().filter(|_| is_dialable).unwrap_or(self.config.listen?).port())
    }

    /// Asks the peer on `id`, if it has the capability, for one of its clients that claims `slice`.
    pub(super) fn request_holder(&mut self, id: ConnectionId, slice: SliceId, actions: &mut Actions) {
        if self.has_capability(id, SLICE_INTRODUCTIONS_CAPABILITY)
            && let Some(port) = self.get_introduction_port()
            && let Some(connection) = self.connections.get_mut(id)
        {
            connection.introductions.awaits_holder = true;
            let is_dialable = self.reachability.estimate_dialability() == Some(true);
            send_message(
                actions,
                id,
                PeeringMessage::RequestHolder(HolderRequest { slice, port, is_dialable }),
            );
        }
    }

    pub(super) fn handle_introduction_request(
        &mut self,
        now: Duration,
        id: ConnectionId,
        request: IntroductionRequest,
        actions: &mut Actions,
    ) {
        let Some(requester) = self.describe_client(id, request.port, request.is_dialable) else { return };
        let partner =
            request.is_seeking.then(|| self.pair_client(now, (id, requester), None, actions)).flatten();
        let connection = self.connections.get_mut(id).expect("the connection is open");
        connection.introductions.waiting = partner.is_none().then_some(requester);
        connection.introductions.joiner_offer =
            (connection.capabilities & SLICE_INTRODUCTIONS_CAPABILITY != 0).then_some(requester);
        if let Some(partner) = partner {
            send_message(actions, id, PeeringMessage::Introduction(Box::new(partner)));
        }
    }

    pub(super) fn handle_holder_request(
        &mut self,
        now: Duration,
        id: ConnectionId,
        request: HolderRequest,
        actions: &mut Actions,
    ) {
        let Some(requester) = self.describe_client(id, request.port, request.is_dialable) else { return };
        let holder = self.pair_client(now, (id, requester), Some(request.slice), actions);
        send_message(actions, id, PeeringMessage::HolderIntroduction(holder.map(Box::new)));
    }

    /// The peer names only the port, so it cannot direct a dial at another host.
    pub(super) fn describe_client(
        &self,
        id: ConnectionId,
        port: u16,
        is_dialable: bool,
    ) -> Option<Introduction> {
        let info = &self.connections.get(id)?.info;
        let address = (info.address.ip(), port).into();
        (!info.is_outbound && !info.is_introduced).then_some(Introduction {
            key: info.key,
            address,
            is_dialable,
        })
    }

    /// Introduces `requester` to a client with a waiting request, which must claim `slice` if one is given. Returns that
    /// client.
    fn pair_client(
        &mut self,
        now: Duration,
        (id, requester): (ConnectionId, Introduction),
        slice: Option<SliceId>,
        actions: &mut Actions,
    ) -> Option<Introduction> {
        let budget = &mut self.connections.get_mut(id)?.introductions.pairing_budget;
        if count_operations(budget, now) == 0 {
            return None;
        }
        budget.consume(TOKENS_PER_OPERATION);
        let waiting = (self.connections.iter())
            .filter(|(_, peer)| slice.is_none_or(|slice| peer.info.slice == slice))
            .filter_map(|(id, peer)| {
                Some((id, slice.and(peer.introductions.joiner_offer).or(peer.introductions.waiting)?))
            });
        let partners = waiting.filter(|(_, partner)| {
            are_addresses_compatible(partner, &requester) && !(partner.is_dialable && requester.is_dialable)
        });
        let (partner_id, partner) = partners.choose(&mut self.random)?;
        let state = &mut self.connections.get_mut(partner_id)?.introductions;
        let message = if state.joiner_offer.take_if(|_| slice.is_some()).is_some() {
            PeeringMessage::HolderIntroduction(Some(Box::new(requester)))
        } else {
            state.waiting = None;
            PeeringMessage::Introduction(Box::new(requester))
        };
        send_message(actions, partner_id, message);
        Some(partner)
    }

    /// Makes at most one attempt, and only for a request of this node.
    pub(super) fn handle_introduction(
        &mut self,
        now: Duration,
        id: ConnectionId,
        introduction: Introduction,
        actions: &mut Actions,
    ) {
        let Some(Connection { introductions: state, .. }) = self.connections.get_mut(id) else { return };
        let Some(unanswered_count) = state.unanswered_count.checked_sub(1) else { return };
        state.unanswered_count = unanswered_count;
        if self.iter_introduced(now).count() < self.get_accepted_count(now)
            && self.count_free_introduced_slots(now) > 0
        {
            self.start_attempt(now, id, introduction, None, actions);
        }
    }

    /// Makes at most one attempt, and only for a request of this node.
    pub(super) fn handle_holder_introduction(
        &mut self,
        now: Duration,
        id: ConnectionId,
        holder: Option<Introduction>,
        actions: &mut Actions,
    ) {
        let Some(Connection { introductions: state, .. }) = self.connections.get_mut(id) else { return };
        let is_response = std::mem::take(&mut state.awaits_holder);
        let Some(holder) = holder.filter(|_| is_response || std::mem::take(&mut state.accepts_joiner)) else {
            return;
        };
        // A used grant counts like a request, so that it does not raise the attempts that one introducer can cause.
        state.backoff.failure_count += u32::from(!is_response);
        self.start_attempt(now, id, holder, None, actions);
    }

    /// Takes the claim of the peer on `id` that it was introduced. Its connection then proves nothing about dialability,
    /// and is closed unless this node's own introduction arrives within `CONNECT_TIMEOUT`.
    pub(super) fn mark_introduced(&mut self, now: Duration, id: ConnectionId) {
        if let Some(Connection { info, introducer: introducer @ None, .. }) = self.connections.get_mut(id)
            && !info.is_outbound
        {
            info.is_introduced = true;
            *introducer = self.introductions.finish_attempt(now, info.key, info.address);
        }
    }

    /// Notes that the introduced peer on `id` has joined. It has consented, so its attempt was none at a third party.
    pub(super) fn record_introduced_peer(&mut self, now: Duration, id: ConnectionId) {
        let Some(connection) = self.connections.get_mut(id).filter(|peer| peer.introducer.is_some()) else {
            return;
        };
        let attempt = self.introductions.find_attempt(connection.info.key, connection.info.address);
        let side = attempt.and_then(|(_, attempt)| attempt.side);
        if side == Some(Side::Holder) {
            connection.client_until = now + CLIENT_TIMEOUT;
        }
        if side != Some(Side::Joiner) {
            self.introductions.budget.refund(TOKENS_PER_OPERATION);
        }
        if let Some(introducer) = connection.introducer.and_then(|id| self.connections.get_mut(id)) {
            introducer.introductions.backoff.failure_count = 0;
        }
    }

    /// A joiner's attempts for its standing requests are outside the budget. Like its dials, they have its sockets' bound.
    pub(super) fn start_attempt(
        &mut self,
        now: Duration,
        id: ConnectionId,
        Introduction { key, address, is_dialable }: Introduction,
        side: Option<Side>,
        actions: &mut Actions,
    ) {
        let address = canonicalize_address(address);
        let introducer_scope =
            self.connections.get(id).and_then(|peer| Scope::from_ip(peer.info.address.ip()));
        let (target, joined) = (get_target(address), self.connections.find_joined(key));
        let early_id = joined.filter(|(_, peer)| peer.awaits_introduction()).map(|(id, _)| id);
        if !self.book.is_allowed(address)
            || Scope::from_ip(address.ip()) < introducer_scope
            || key == self.key
            || self.bans.contains(key)
            || (joined.is_some() && early_id.is_none())
            || self.introductions.attempts.contains_key(&target)
            || (side != Some(Side::Joiner) && self.introductions.count_allowed_attempts(now) == 0)
        {
            return;
        }
        if side != Some(Side::Joiner) {
            self.introductions.budget.consume(TOKENS_PER_OPERATION);
        }
        self.introductions
            .attempts
            .insert(target, Attempt { started_at: now, key, introducer: Some(id), side });
        if let Some(early_id) = early_id {
            self.mark_introduced(now, early_id);
            self.record_introduced_peer(now, early_id);
        // A dialable node waits for the other side's dial, unless both are dialable and it has made the offer.
        } else if !self.is_node_dialable() || is_dialable && side == Some(Side::Holder) {
            let method = match is_dialable {
                true => OpenMethod::Dial,
                false => OpenMethod::SimultaneousOpen { is_tls_client: self.key < key },
            };
            actions.push(Action::OpenIntroduced { address, method });
        }
    }

    fn trim_introduced_peers(&mut self, now: Duration, actions: &mut Actions) {
        let unsolicited = (self.connections.iter())
            .filter(|(_, peer)| peer.awaits_introduction() && now >= peer.opened_at + CONNECT_TIMEOUT);
        for id in Vec::from_iter(unsolicited.map(|(id, _)| id)) {
            self.close_connection(now, id, "was not introduced to this node", actions);
        }
        let introduced =
            self.iter_introduced(now).map(|(id, peer)| (peer.useful_sequence, peer.opened_at, id));
        let mut ranked = Vec::from_iter(introduced);
        let mut surplus_count = ranked.len().saturating_sub(self.get_accepted_count(now));
        if now >= self.introductions.next_replacement_at {
            self.introductions.next_replacement_at = now + REPLACEMENT_INTERVAL;
            surplus_count = surplus_count.max((ranked.len() >= self.get_sought_count(now)).into());
        }
        ranked.sort_unstable();
        for (.., id) in ranked.into_iter().take(surplus_count) {
            self.close_connection(now, id, "over the target of introduced peers", actions);
        }
    }

    /// The introduced peers that the node lacks.
    pub(crate) fn count_missing_introduced_peers(&self, now: Duration) -> usize {
        self.get_sought_count(now).saturating_sub(self.iter_introduced(now).count())
    }

    fn get_sought_count(&self, now: Duration) -> usize {
        let idle_count =
            if self.reachability.estimate_dialability() == Some(false) { IDLE_PEER_COUNT } else { 0 };
        self.demand.introduced_count.max(idle_count).min(self.get_accepted_count(now))
    }

    /// The most introduced peers, other than clients. A follower's clients displace all but `IDLE_PEER_COUNT`.
    fn get_accepted_count(&self, now: Duration) -> usize {
        let limit = self.get_introduced_limit();
        if self.demand.is_joiner {
            return limit;
        }
        let free_count = limit.saturating_sub(self.count_introduced_clients(now) + MAX_OFFER_COUNT);
        free_count.clamp(IDLE_PEER_COUNT, OFFERING_PEER_COUNT).min(limit)
    }

    /// The introduced peers, except a follower's clients and those of a slice copy.
    fn iter_introduced(&self, now: Duration) -> impl Iterator<Item = (ConnectionId, &Connection)> {
        let protected_ids = self.connections.list_copy_peers();
        self.connections.iter().filter(move |(id, connection)| {
            connection.introducer.is_some()
                && (self.demand.is_joiner || now >= connection.client_until)
                && !protected_ids.contains(id)
        })
    }
}
