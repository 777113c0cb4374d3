//! The node's end of a shaped connection.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::mpsc;
use tokio_util::sync::PollSender;

/// Exchanges chunks with the task that owns the socket. An empty inbound chunk is the end of the stream.
pub(super) struct ShapedStream {
    pub(super) inbound: mpsc::Receiver<Bytes>,
    /// The rest of the last chunk from `inbound`.
    pub(super) unread: Bytes,
    pub(super) outbound: PollSender<Bytes>,
    pub(super) max_write_bytes: usize,
}

impl AsyncRead for ShapedStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.unread.is_empty() {
            self.unread = ready!(self.inbound.poll_recv(context)).unwrap_or_default();
        }
        let byte_count = self.unread.len().min(buffer.remaining());
        buffer.put_slice(&self.unread.split_to(byte_count));
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for ShapedStream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let bytes = &bytes[..bytes.len().min(self.max_write_bytes)];
        ready!(self.outbound.poll_reserve(context))
            .and_then(|()| self.outbound.send_item(Bytes::copy_from_slice(bytes)))
            .map_err(|_| io::ErrorKind::BrokenPipe)?;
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
