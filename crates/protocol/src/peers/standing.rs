//! Standing requests, by which idle undialable holders find joiners. See `journal/standing-requests.md`.
//!
//! A joiner leaves a request at its introducers, and a holder with a spare uplink leaves an offer at its own. An introducer
//! matches the two once, and each side renews while it needs more. So a holder gets joiners until its uplink is full.

use std::time::Duration;

use rand::Rng;
use rand::seq::SliceRandom;

use super::introductions::are_addresses_compatible;
use super::{Peering, send_message};
use crate::wire::event::Actions;
use crate::wire::ids::{ConnectionId, PeerKey};
use crate::wire::peering_message::{
    Introduction, MAX_KNOWN_KEY_COUNT, PeeringMessage, STANDING_REQUESTS_CAPABILITY, StandingRequest,
};

/// The offers of one holder. All may be matched at once, so it leaves as many sockets free.
pub(super) const MAX_OFFER_COUNT: usize = 6;
/// While peers are loaded, an offer that waits for this long moves to another introducer. Otherwise all offers would
/// collect at the introducers that match none.
const OFFER_TIMEOUT: Duration = Duration::from_secs(3);
/// A joiner offers its own uplink until it has made this many attempts at other joiners, of which about half connect.
const MAX_PARTNER_ATTEMPT_COUNT: usize = 24;
/// Such an offer displaces a request, so a joiner leaves only one for this many introducers.
const INTRODUCERS_PER_PARTNER_OFFER: usize = 16;
/// Each may be matched at once, so this bounds the rate of a joiner's attempts.
const MAX_REQUESTS_PER_ROUND: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Side {
    Joiner,
    Holder,
}

/// The requests and offers on one connection, in both directions.
#[derive(Debug, Default)]
pub(super) struct StandingState {
    /// The side for which this node awaits a match.
    awaited_side: Option<Side>,
    /// When this node sent that request or offer.
    sent_at: Duration,
    /// The peer's standing request or offer.
    waiting: Option<WaitingRequest>,
}

#[derive(Debug)]
struct WaitingRequest {
    side: Side,
    /// What the partner gets.
    introduction: Introduction,
    /// Ascending.
    known_keys: Vec<[u8; 2]>,
}

impl WaitingRequest {
    fn matches(&self, other: &Self) -> bool {
        let knows = |left: &Self, right: &Self| {
            left.known_keys.binary_search(&get_prefix(right.introduction.key)).is_ok()
        };
        self.side != other.side
            && are_addresses_compatible(&self.introduction, &other.introduction)
            && !knows(self, other)
            && !knows(other, self)
    }
}

impl Side {
    fn create_request(self, request: Option<StandingRequest>) -> PeeringMessage {
        match self {
            Self::Joiner => PeeringMessage::StandingRequest(request),
            Self::Holder => PeeringMessage::UplinkOffer(request),
        }
    }

    fn create_match(self, partner: Introduction) -> PeeringMessage {
        match self {
            Self::Joiner => PeeringMessage::UplinkIntroduction(Box::new(partner)),
            Self::Holder => PeeringMessage::JoinerIntroduction(Box::new(partner)),
        }
    }
}

fn get_prefix(PeerKey(key): PeerKey) -> [u8; 2] {
    [key[0], key[1]]
}

impl Peering {
    /// Withdraws the requests or offers that the node no longer needs, and replaces those that were matched.
    pub(super) fn renew_standing_requests(
        &mut self,
        now: Duration,
        port: u16,
        is_dialable: bool,
        actions: &mut Actions,
    ) {
        // Offers come first, since a joiner's requests take every introducer.
        for side in [Side::Holder, Side::Joiner] {
            self.renew_side(now, side, port, is_dialable, actions);
        }
    }

    fn renew_side(&mut self, now: Duration, side: Side, port: u16, is_dialable: bool, actions: &mut Actions) {
        let free_count = self.count_free_introduced_slots(now);
        let needed_count = match side {
            // Only idle holders make offers, and they release the joiners that they cannot help.
            Side::Joiner if self.demand.is_joiner && self.demand.are_peers_loaded => free_count,
            Side::Joiner if self.demand.is_joiner => self.count_missing_introduced_peers(now),
            Side::Joiner => 0,
            Side::Holder if is_dialable && !self.demand.lacks_partners => 0,
            // Joiners supply each other. No dial connects two that are undialable, and few find one among hundreds of holders.
            Side::Holder if self.demand.is_joiner => (MAX_PARTNER_ATTEMPT_COUNT
                .saturating_sub(self.introductions.count_offer_attempts()))
            .min(self.get_outbound_count() / INTRODUCERS_PER_PARTNER_OFFER),
            Side::Holder => usize::from(self.demand.has_spare_uplink) * MAX_OFFER_COUNT,
        }
        .min(free_count);
        let (mut awaited_count, mut candidates) = (0, Vec::new());
        for (id, connection) in self.connections.iter_mut() {
            let is_expired = side == Side::Holder
                && self.demand.are_peers_loaded
                && !self.demand.is_joiner
                && now >= connection.standing.sent_at + OFFER_TIMEOUT;
            match connection.standing.awaited_side {
                Some(Side::Joiner) if side == Side::Holder && is_dialable => candidates.push(id),
                Some(awaited) if awaited != side => {}
                Some(_) if needed_count > 0 && !is_expired => awaited_count += 1,
                Some(_) => {
                    connection.standing.awaited_side = None;
                    send_message(actions, id, side.create_request(None));
                }
                // False requests raise the backoff of honest introducers, and must not hide a holder from a stampede.
                None if connection.info.is_outbound
                    && connection.capabilities & STANDING_REQUESTS_CAPABILITY != 0
                    && (now >= connection.introductions.backoff.get_next_request_time()
                        || side == Side::Holder && self.demand.are_peers_loaded) =>
                {
                    candidates.push(id)
                }
                None => {}
            }
        }
        let renewal_count = match side {
            // Most requests wait while uplinks are scarce, so they reserve no slot.
            Side::Joiner => MAX_REQUESTS_PER_ROUND.min(needed_count),
            Side::Holder => {
                let offer_count =
                    MAX_OFFER_COUNT.min(needed_count).min(self.introductions.count_allowed_attempts(now));
                offer_count.saturating_sub(awaited_count)
            }
        };
        if renewal_count == 0 || candidates.is_empty() {
            return;
        }
        let message = side.create_request(Some(StandingRequest {
            port,
            is_dialable,
            known_keys: self.list_known_keys(side),
        }));
        candidates.shuffle(&mut self.random);
        for id in candidates.into_iter().take(renewal_count) {
            let state = &mut self.connections.get_mut(id).expect("the connection is open").standing;
            (state.awaited_side, state.sent_at) = (Some(side), now);
            send_message(actions, id, message.clone());
        }
    }

    fn list_known_keys(&self, side: Side) -> Vec<[u8; 2]> {
        // The few peers that a joiner has dialed and that make an offer list its key themselves.
        let connections =
            self.connections.iter().filter(|(_, peer)| side == Side::Holder || !peer.info.is_outbound);
        let keys = connections.map(|(_, connection)| connection.info.key);
        let mut prefixes =
            Vec::from_iter(keys.chain(self.introductions.iter_attempted_keys()).map(get_prefix));
        prefixes.sort_unstable();
        prefixes.dedup();
        prefixes.truncate(MAX_KNOWN_KEY_COUNT);
        prefixes
    }

    /// Makes at most one attempt, and only for a request or an offer of this node.
    pub(super) fn handle_match(
        &mut self,
        now: Duration,
        id: ConnectionId,
        side: Side,
        partner: Introduction,
        actions: &mut Actions,
    ) {
        let Some(connection) = self.connections.get_mut(id) else { return };
        if connection.standing.awaited_side.take_if(|awaited| *awaited == side).is_some() {
            connection.introductions.backoff.record_attempt(now);
            self.introductions.needs_renewal = true;
            if self.count_free_introduced_slots(now) > 0 {
                self.start_attempt(now, id, partner, Some(side), actions);
            }
        }
    }

    /// Prefers the joiners that fetch history from this node, so that a false request costs its sender a download.
    pub(super) fn handle_standing_request(
        &mut self,
        now: Duration,
        id: ConnectionId,
        side: Side,
        request: Option<StandingRequest>,
        actions: &mut Actions,
    ) {
        let request = request.and_then(|StandingRequest { port, is_dialable, known_keys }| {
            let mut known_keys = Vec::from_iter(known_keys.iter().copied().take(MAX_KNOWN_KEY_COUNT));
            known_keys.sort_unstable();
            Some(WaitingRequest {
                side,
                introduction: self.describe_client(id, port, is_dialable)?,
                known_keys,
            })
        });
        let Some(connection) = self.connections.get_mut(id) else { return };
        connection.standing.waiting = None;
        // An honest peer renews at most once a second, which is the rate of the budget.
        let budget = &mut connection.introductions.pairing_budget;
        let Some(request) = request.filter(|_| budget.refill(now, 1) > 0) else { return };
        budget.consume(1);
        let partners = (self.connections.iter()).filter(|(_, peer)| {
            peer.standing.waiting.as_ref().is_some_and(|waiting| waiting.matches(&request))
        });
        let partner_id = partners
            .max_by_key(|(_, peer)| (now < peer.client_until, self.random.next_u32()))
            .map(|peer| peer.0);
        let partner = partner_id.and_then(|id| self.connections.get_mut(id)?.standing.waiting.take());
        if let Some((partner_id, partner)) = partner_id.zip(partner) {
            send_message(actions, id, side.create_match(partner.introduction));
            send_message(actions, partner_id, partner.side.create_match(request.introduction));
        } else if let Some(connection) = self.connections.get_mut(id) {
            connection.standing.waiting = Some(request);
        }
    }
}
