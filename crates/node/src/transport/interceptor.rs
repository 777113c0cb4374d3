//! Runs a connection's [`MessageHook`].

use std::task::{Context, Poll};

use cistern_protocol::wire::FrameDecoder;
use cistern_protocol::{Control, Message, PeerKey, RequestId};
use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use rustc_hash::FxHashSet;
use tokio::sync::{mpsc, oneshot};

use super::ConnectionError;
use super::hooks::{MessageHook, MessageSender};
use super::writer::{Completion, Writer};

/// The payload limit of a request that a hook made up.
const MAX_HOOK_PAYLOAD_BYTES: u64 = 64 << 20;

pub(super) struct Interceptor {
    hook: Box<dyn MessageHook>,
    sender: MessageSender,
    messages: mpsc::UnboundedReceiver<(Message, oneshot::Sender<()>)>,
    /// Each yields the request id of its message, if that is data.
    interceptions: FuturesUnordered<BoxFuture<'static, Option<RequestId>>>,
    /// The requests that the hook made up and that have no response yet.
    own_requests: FxHashSet<RequestId>,
}

impl Interceptor {
    pub(super) fn new(mut hook: Box<dyn MessageHook>, peer: PeerKey) -> Self {
        let (sender, messages) = mpsc::unbounded_channel();
        let sender = MessageSender(sender);
        hook.handle_connected(peer, &sender);
        Self {
            hook,
            sender,
            messages,
            interceptions: FuturesUnordered::new(),
            own_requests: FxHashSet::default(),
        }
    }

    /// Shows `message` to the hook, and returns whether the protocol gets it too.
    pub(super) fn observe_inbound(&mut self, message: &Message) -> bool {
        self.hook.observe_inbound(message, &self.sender);
        match message {
            Message::Data { id, .. } | Message::Control(Control::Refuse { id, .. }) => {
                !self.own_requests.remove(id)
            }
            Message::Control(_) => true,
        }
    }

    pub(super) fn is_own_request(&self, id: RequestId) -> bool {
        self.own_requests.contains(&id)
    }

    pub(super) fn intercept_outbound(&mut self, message: Message) {
        let data_id = if let Message::Data { id, .. } = message { Some(id) } else { None };
        let interception = self.hook.intercept_outbound(message, &self.sender);
        self.interceptions.push(interception.map(move |()| data_id).boxed());
    }

    /// Runs the hook's futures, and moves the messages that it has sent to `writer`.
    pub(super) fn run_hook(
        &mut self,
        context: &mut Context<'_>,
        writer: &mut Writer,
        decoder: &mut FrameDecoder,
        mut handle_completion: impl FnMut(Completion),
    ) -> Result<(), ConnectionError> {
        while let Poll::Ready(Some(data_id)) = self.interceptions.poll_next_unpin(context) {
            data_id.map(Completion::DataSent).into_iter().for_each(&mut handle_completion);
        }
        while let Poll::Ready(Some((message, completion))) = self.messages.poll_recv(context) {
            if let Message::Control(Control::Request { id, .. }) = message
                && !decoder.is_outstanding(id)
            {
                decoder.expect_response(id, MAX_HOOK_PAYLOAD_BYTES);
                self.own_requests.insert(id);
            }
            writer.queue_message(message, Some(Completion::Hook(completion)))?;
        }
        Ok(())
    }
}
