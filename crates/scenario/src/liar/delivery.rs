//! What a liar sends, and when.

use std::time::Duration;

use cistern_protocol::Message;

/// Messages to send in order. With none, the peer gets no response.
#[derive(Debug, Default)]
pub struct Delivery {
    /// The messages.
    pub messages: Vec<Message>,
    /// When their bytes are written.
    pub timing: Timing,
}

impl Delivery {
    pub(super) fn from_message(message: Message) -> Self {
        Self { messages: vec![message], timing: Timing::Immediate }
    }
}

/// When the bytes of a [`Delivery`] are written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Timing {
    /// As fast as the link allows.
    #[default]
    Immediate,
    /// All at once, after this time.
    Delay(Duration),
    /// Evenly over this time.
    Drip(Duration),
    /// All but this many bytes at once, and those one at a time.
    DripTail(u64),
    /// All but the last TLS record, and nothing ever after.
    Truncate,
}
