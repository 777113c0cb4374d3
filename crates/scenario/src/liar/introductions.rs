//! False standing requests and false spare capacity: `introduction_lie`.

use cistern_protocol::peers::{PeeringMessage, STANDING_REQUESTS_CAPABILITY, StandingRequest};
use cistern_protocol::{Control, Message};

use super::lie::Lie;
use super::{Delivery, Session};
use crate::spec::IntroductionLieMode;

impl Session {
    /// Returns the false request or offer that follows the peer's hello, or replaces the one that `message` has matched.
    pub(super) fn renew_false_request(&self, message: &PeeringMessage) -> Option<Delivery> {
        let has_mode = |mode| self.find_rate(Lie::Introduction(mode)).is_some();
        let is_hello = matches!(message, PeeringMessage::Hello(hello) if hello.capabilities & STANDING_REQUESTS_CAPABILITY != 0);
        let (port, is_dialable) = (self.liar.address.port(), self.liar.is_dialable);
        let request = Some(StandingRequest { port, is_dialable, known_keys: Vec::new() });
        let mut messages = Vec::new();
        if (is_hello || matches!(message, PeeringMessage::UplinkIntroduction(_)))
            && has_mode(IntroductionLieMode::StandingRequest)
        {
            messages.push(PeeringMessage::StandingRequest(request.clone()));
        }
        if (is_hello || matches!(message, PeeringMessage::JoinerIntroduction(_)))
            && has_mode(IntroductionLieMode::SpareCapacity)
        {
            messages.push(PeeringMessage::UplinkOffer(request));
        }
        let messages =
            Vec::from_iter(messages.into_iter().map(|message| Message::Control(Control::Peering(message))));
        (!messages.is_empty()).then(|| Delivery { messages, ..Delivery::default() })
    }

    /// Whether `message` would replace or withdraw a false request.
    pub(super) fn replaces_false_request(&self, message: &PeeringMessage) -> bool {
        matches!(message, PeeringMessage::UplinkOffer(_))
            && self.liar.behaviors.iter().any(|(lie, _)| matches!(lie, Lie::Introduction(_)))
    }
}
