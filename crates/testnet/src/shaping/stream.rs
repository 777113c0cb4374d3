//! The node's end of a shaped connection.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::oneshot;
use tokio::task::AbortHandle;
use tokio_util::sync::PollSender;

use super::relay::Relay;

/// Exchanges chunks with the tasks that use the socket. An empty inbound chunk is the end of the stream.
pub(super) struct ShapedStream<Writer> {
    pub(super) relay: Arc<Relay<Writer>>,
    /// The rest of the last inbound chunk.
    pub(super) unread: Bytes,
    pub(super) outbound: PollSender<Bytes>,
    pub(super) max_write_bytes: usize,
    pub(super) receive_task: AbortHandle,
    /// Its drop starts the linger timeout of the sending task.
    pub(super) _open_guard: oneshot::Sender<()>,
}

impl<Writer> Drop for ShapedStream<Writer> {
    fn drop(&mut self) {
        self.receive_task.abort();
    }
}

impl<Writer> AsyncRead for ShapedStream<Writer> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.unread.is_empty() {
            let chunk = ready!(self.relay.line.lock().poll_chunk(context));
            self.unread = chunk;
        }
        let byte_count = self.unread.len().min(buffer.remaining());
        buffer.put_slice(&self.unread.split_to(byte_count));
        Poll::Ready(Ok(()))
    }
}

impl<Writer: AsyncWrite + Unpin> AsyncWrite for ShapedStream<Writer> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        if let Some(byte_count) = self.relay.try_send_packet(bytes) {
            return Poll::Ready(Ok(byte_count));
        }
        let bytes = &bytes[..bytes.len().min(self.max_write_bytes)];
        ready!(self.outbound.poll_reserve(context)).map_err(|_| io::ErrorKind::BrokenPipe)?;
        self.relay.sender.lock().queued_count += 1;
        self.outbound.send_item(Bytes::copy_from_slice(bytes)).map_err(|_| io::ErrorKind::BrokenPipe)?;
        Poll::Ready(Ok(bytes.len()))
    }

    /// As with a socket, accepted bytes are sent without further calls, even after a drop.
    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.outbound.close();
        Poll::Ready(Ok(()))
    }
}
