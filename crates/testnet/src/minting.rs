//! Emulates a node that mints no slice, for `minting = false` in `[churn]`. The product has no such mode.

use cistern_node::{MessageHook, MessageSender};
use cistern_protocol::{Control, Message, PeerKey};
use futures_util::future::BoxFuture;

/// Removes the slice from an announcement, so that no peer requests or counts its droplets.
pub fn hide_slice(mut message: Message) -> Message {
    if let Message::Control(Control::Announce(announcement)) = &mut message {
        announcement.slice_epochs.clear();
    }
    message
}

/// Applies [`hide_slice`] to the messages of one connection, before those reach a liar's hook.
pub(crate) struct SliceHider(pub(crate) Option<Box<dyn MessageHook>>);

impl MessageHook for SliceHider {
    fn handle_connected(&mut self, peer: PeerKey, sender: &MessageSender) {
        self.0.iter_mut().for_each(|hook| hook.handle_connected(peer, sender));
    }

    fn observe_inbound(&mut self, message: &Message, sender: &MessageSender) {
        self.0.iter_mut().for_each(|hook| hook.observe_inbound(message, sender));
    }

    fn intercept_outbound(&mut self, message: Message, sender: &MessageSender) -> BoxFuture<'static, ()> {
        match &mut self.0 {
            Some(hook) => hook.intercept_outbound(hide_slice(message), sender),
            None => Box::pin(sender.send(hide_slice(message))),
        }
    }
}
