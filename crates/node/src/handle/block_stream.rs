//! Block streams for consumers in the node's process.

use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use cistern_protocol::StreamId;
use futures_util::{FutureExt, Stream, stream};
use tokio::sync::{mpsc, oneshot};

use crate::error::NodeStopped;
use crate::executor::BlockReceiver;
use crate::handle::Command;
use crate::stream_request::StreamError;

/// Verified records in chain order, in pieces that need not end at a record's end.
///
/// The node fetches no faster than the stream is polled. A stream that yields no error is complete, and
/// dropping it cancels it.
pub struct BlockStream {
    pieces: Pin<Box<dyn Stream<Item = Bytes> + Send + Sync>>,
    /// `None` once the result was yielded.
    result: Option<oneshot::Receiver<Result<(), StreamError>>>,
    /// `None` for a read of one block, whose task ends when `pieces` is dropped.
    driver: Option<(StreamId, mpsc::UnboundedSender<Command>)>,
}

impl BlockStream {
    pub(crate) fn new(
        id: StreamId,
        pieces: BlockReceiver,
        result: oneshot::Receiver<Result<(), StreamError>>,
        commands: mpsc::UnboundedSender<Command>,
    ) -> Self {
        Self { pieces: Box::pin(pieces), result: Some(result), driver: Some((id, commands)) }
    }

    pub(crate) fn from_read(
        mut pieces: mpsc::Receiver<Bytes>,
        result: oneshot::Receiver<Result<(), StreamError>>,
    ) -> Self {
        let pieces = Box::pin(stream::poll_fn(move |context| pieces.poll_recv(context)));
        Self { pieces, result: Some(result), driver: None }
    }
}

impl Stream for BlockStream {
    type Item = Result<Bytes, StreamError>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        if let Some(piece) = ready!(self.pieces.as_mut().poll_next(context)) {
            return Poll::Ready(Some(Ok(piece)));
        }
        let Some(receiver) = &mut self.result else { return Poll::Ready(None) };
        let result = ready!(receiver.poll_unpin(context)).unwrap_or(Err(NodeStopped.into()));
        self.result = None;
        Poll::Ready(result.err().map(Err))
    }
}

impl Drop for BlockStream {
    fn drop(&mut self) {
        if let Some((id, commands)) = &self.driver {
            // A closed channel means that the node has stopped, and has closed every stream.
            let _ = commands.send(Command::CloseStream(*id));
        }
    }
}
