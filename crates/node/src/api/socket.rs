//! The socket of an API connection: half-closes, draining, and the state of its send queue.

use std::io::{self, IoSlice};
use std::os::fd::RawFd;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::net::TcpStream;

use crate::running_time::run_with_client_timeout;

/// How long the input of a connection is discarded after its last response.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(10);

/// hyper drops a request at the end of the input. Its `half_close` would prevent that for block reads too, which can
/// wait without limit for a client that has left.
pub(super) struct HalfClosableSocket<'a> {
    pub(super) stream: &'a mut TcpStream,
    /// While it is set, the end of the input is not reported. Whoever clears it wakes the task.
    pub(super) is_end_deferred: Arc<AtomicBool>,
}

impl AsyncRead for HalfClosableSocket<'_> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let filled_bytes = buffer.filled().len();
        ready!(Pin::new(&mut *self.stream).poll_read(context, buffer))?;
        if buffer.filled().len() == filled_bytes && self.is_end_deferred.load(Ordering::Relaxed) {
            return Poll::Pending;
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for HalfClosableSocket<'_> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut *self.stream).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut *self.stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.stream).poll_shutdown(context)
    }
}

/// Closing a socket with unread input resets it, and most clients read no response until they have sent their body.
pub(super) async fn drain_socket(mut stream: TcpStream) {
    _ = stream.shutdown().await;
    _ = run_with_client_timeout(DRAIN_TIMEOUT, tokio::io::copy(&mut stream, &mut tokio::io::sink())).await;
}

/// Returns the time since the kernel last sent data on `descriptor`, or `None` if it has no unsent byte. Probes of a
/// closed receive window are not data.
#[expect(unsafe_code, reason = "neither socket2 nor rustix has TCP_INFO")]
pub(super) fn read_send_stall_time(descriptor: RawFd) -> io::Result<Option<Duration>> {
    // SAFETY: `tcp_info` has only integer fields.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let (pointer, mut length) = ((&raw mut info).cast(), size_of::<libc::tcp_info>() as libc::socklen_t);
    // SAFETY: the kernel writes at most `length` bytes to `info`.
    if unsafe { libc::getsockopt(descriptor, libc::IPPROTO_TCP, libc::TCP_INFO, pointer, &raw mut length) }
        != 0
    {
        return Err(io::Error::last_os_error());
    }
    Ok((info.tcpi_notsent_bytes > 0).then(|| Duration::from_millis(info.tcpi_last_data_sent.into())))
}
