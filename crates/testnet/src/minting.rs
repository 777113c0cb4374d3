//! Emulates a node that mints no slice, for `minting = false` in `[churn]`. The product has no such mode.

use cistern_node::internal::{MessageHook, MessageSender};
use cistern_protocol::{Message, PeerKey};
use cistern_scenario::liar::hide_slice;
use futures_util::future::BoxFuture;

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
