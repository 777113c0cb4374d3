//! Keeps the nodes of an abandoned branch from counting as holders, since their directories will be deleted. The state
//! machine of a check has no headers, and so cannot compare tips itself.

use cistern_ledger::Genesis;
use cistern_protocol::{
    Announcement, ConnectionId, Control, Event, JoinState, MAX_HEADER_PAYLOAD_BYTES, Message, Request,
    RequestId,
};
use cistern_store::Store;
use rustc_hash::FxHashMap;

use crate::executor::decode_first_header;
use crate::transport::Transport;

/// No sequence number of the state machine reaches it, and it is no background request.
const PIN_REQUEST_ID: RequestId = RequestId(1 << 62);

/// What the header of one peer at the height of the pin has shown.
enum PinCheck {
    /// The peer's last announcement awaits the response.
    Pending(Box<Announcement>),
    Passed,
    Failed,
}

#[derive(Default)]
pub(super) struct BranchFilter {
    pin_checks: FxHashMap<ConnectionId, PinCheck>,
}

impl BranchFilter {
    /// Returns the event that the state machine gets in place of `event`.
    pub(super) fn filter_event(
        &mut self,
        genesis: &Genesis,
        store: &Store,
        transport: &mut Transport,
        event: Event,
    ) -> Option<Event> {
        let pin = genesis.get_declarations().pin;
        let (connection, mut announcement, is_on_branch) = match event {
            Event::Received { connection, message: Message::Control(Control::Announce(announcement)) } => {
                let tip = announcement.tip;
                let stored_id = tip.and_then(|tip| store.read_block_id(tip.height).ok()?);
                // The store cannot judge a tip above its own, but the pin can.
                let pin =
                    pin.filter(|pin| stored_id.is_none() && tip.is_some_and(|tip| tip.height >= pin.height));
                match (self.pin_checks.get(&connection), pin) {
                    (Some(PinCheck::Failed), _) => (connection, announcement, false),
                    (Some(PinCheck::Pending(_)), _) => {
                        self.pin_checks.insert(connection, PinCheck::Pending(announcement));
                        return None;
                    }
                    (None, Some(pin)) => {
                        let request = Request::Headers { heights: pin.height..pin.height + 1 };
                        transport.send_request(connection, PIN_REQUEST_ID, request, MAX_HEADER_PAYLOAD_BYTES);
                        self.pin_checks.insert(connection, PinCheck::Pending(announcement));
                        return None;
                    }
                    _ => (
                        connection,
                        announcement,
                        stored_id.is_none_or(|id| tip.is_some_and(|tip| tip.id == id)),
                    ),
                }
            }
            Event::Received { connection, message: Message::Data { id: PIN_REQUEST_ID, payload } } => {
                let has_pin = (decode_first_header(&*genesis.ledger, &payload).zip(pin))
                    .is_some_and(|(header, pin)| (header.height, header.id) == (pin.height, pin.id));
                let announcement = self.take_pending(connection)?;
                self.pin_checks.insert(connection, if has_pin { PinCheck::Passed } else { PinCheck::Failed });
                (connection, announcement, has_pin)
            }
            // The next announcement repeats the request.
            Event::Received {
                connection,
                message: Message::Control(Control::Refuse { id: PIN_REQUEST_ID, .. }),
            } => (connection, self.take_pending(connection)?, false),
            Event::DataProgress { id: PIN_REQUEST_ID, .. } => return None,
            Event::Disconnected(connection) => {
                self.pin_checks.remove(&connection);
                return Some(event);
            }
            event => return Some(event),
        };
        if !is_on_branch {
            (announcement.slice_epochs, announcement.raw_heights) = Default::default();
            announcement.join_state = JoinState::Provisional;
        }
        Some(Event::Received { connection, message: Message::Control(Control::Announce(announcement)) })
    }

    fn take_pending(&mut self, connection: ConnectionId) -> Option<Box<Announcement>> {
        match self.pin_checks.remove(&connection)? {
            PinCheck::Pending(announcement) => Some(announcement),
            PinCheck::Passed | PinCheck::Failed => None,
        }
    }
}
