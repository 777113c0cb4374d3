//! Routes each peering message to its handler.

use std::time::Duration;

use super::handshake::sanitize_reason;
use super::inbound_slots::{EVICTION_REASON, REFUSAL_REASON};
use super::standing::Side;
use super::{Peering, send_message};
use crate::wire::event::{Action, Actions};
use crate::wire::ids::{ConnectionId, Now};
use crate::wire::peering_message::PeeringMessage;

/// Further changes of a peer's record on one connection are ignored, since each may add an address.
const MAX_RECORD_UPDATE_COUNT: u8 = 16;

impl Peering {
    pub(crate) fn handle_message(
        &mut self,
        now: Now,
        id: ConnectionId,
        message: PeeringMessage,
        actions: &mut Actions,
    ) {
        self.note_activity(now, id);
        if let Err(reason) = self.dispatch_message(now.monotonic, id, message, actions) {
            self.close_connection(now.monotonic, id, &reason, actions);
        }
    }

    /// Returns the reason if the connection must close. A protocol violation is not a proven lie.
    fn dispatch_message(
        &mut self,
        now: Duration,
        id: ConnectionId,
        message: PeeringMessage,
        actions: &mut Actions,
    ) -> Result<(), String> {
        let Some(connection) = self.connections.get_mut(id) else { return Ok(()) };
        match message {
            PeeringMessage::Goodbye(reason) => {
                let (address, is_outbound) = (connection.info.address, connection.info.is_outbound);
                if is_outbound && [REFUSAL_REASON, EVICTION_REASON].contains(&reason.as_str()) {
                    self.note_full_peer(now);
                }
                if is_outbound && reason == REFUSAL_REASON {
                    self.refusals.record_refusal(now, address);
                    self.note_refusal(now);
                }
                self.remove_connection(
                    now,
                    id,
                    Some(&format!("closed by the peer: {}", sanitize_reason(&reason))),
                );
                actions.push(Action::Disconnect(id));
            }
            PeeringMessage::Hello(_) if connection.is_joined => {
                return Err("received a second hello".to_owned());
            }
            PeeringMessage::Hello(hello) => self.handle_hello(now, id, *hello, actions)?,
            _ if !connection.is_joined => return Err("the first message is not a hello".to_owned()),
            PeeringMessage::Query(query) => self.answer_query(now, id, query, actions),
            PeeringMessage::Records(records) => self.handle_records(now, id, records)?,
            PeeringMessage::OwnRecord(record) if connection.record_update_count < MAX_RECORD_UPDATE_COUNT => {
                connection.record_update_count += 1;
                self.accept_own_record(now, id, Some(*record));
            }
            PeeringMessage::OwnRecord(_) | PeeringMessage::Pong => {}
            PeeringMessage::Ping => send_message(actions, id, PeeringMessage::Pong),
            PeeringMessage::RequestIntroduction(request) => {
                self.handle_introduction_request(now, id, request, actions)
            }
            PeeringMessage::Introduction(introduction) => {
                self.handle_introduction(now, id, *introduction, actions)
            }
            PeeringMessage::RequestHolder(request) => self.handle_holder_request(now, id, request, actions),
            PeeringMessage::HolderIntroduction(holder) => {
                self.handle_holder_introduction(now, id, holder.map(|holder| *holder), actions)
            }
            PeeringMessage::StandingRequest(request) => {
                self.handle_standing_request(now, id, Side::Joiner, request, actions)
            }
            PeeringMessage::UplinkOffer(offer) => {
                self.handle_standing_request(now, id, Side::Holder, offer, actions)
            }
            PeeringMessage::UplinkIntroduction(holder) => {
                self.handle_match(now, id, Side::Joiner, *holder, actions)
            }
            PeeringMessage::JoinerIntroduction(joiner) => {
                self.handle_match(now, id, Side::Holder, *joiner, actions)
            }
            PeeringMessage::ForkEvidence(evidence) => self.handle_fork_evidence(id, *evidence),
            PeeringMessage::DialBack(port) => self.handle_dial_back(now, id, port),
            PeeringMessage::DialBackResult(is_reached) => {
                self.reachability.handle_dial_back_result(id, is_reached)
            }
        }
        Ok(())
    }
}
