//! TCP, TLS and framing.

use cistern_protocol::Message;

/// Lets a [`crate::MessageHook`] send messages on its connection.
#[derive(Clone)]
pub struct MessageSender {}

impl MessageSender {
    /// Queues `message` at once. The future only waits until the message is written to the stream or the
    /// connection ends, so it may be dropped.
    ///
    /// The response to a `Control::Request` that the hook made up goes to the hook only.
    pub fn send(&self, _message: Message) -> impl Future<Output = ()> + Send + use<> {
        async { unimplemented!() }
    }
}
