//! The tasks that move one connection's bytes between its socket and the node.

use std::future::poll_fn;
use std::io;
use std::net::IpAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use bytes::{BufMut, Bytes};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::{mpsc, oneshot};
use tokio::time::sleep;
use tokio_util::io::{poll_read_buf, poll_write_buf};

use super::Shaper;
use super::delay_line::DelayLine;
use super::link::MAX_PACKET_BYTES;

/// How long the socket outlives the node's end, to send what the node wrote and to hide the close from a
/// peer behind a partition.
const LINGER_TIMEOUT: Duration = Duration::from_secs(30);

/// What the node's end of a connection shares with the task of each direction.
pub(super) struct Relay<Writer> {
    pub(super) shaper: Arc<Shaper>,
    pub(super) remote_ip: IpAddr,
    pub(super) line: Mutex<DelayLine>,
    pub(super) sender: Mutex<Sender<Writer>>,
}

pub(super) struct Sender<Writer> {
    /// `None` once the sending task has ended.
    pub(super) writer: Option<Writer>,
    /// The chunks that the task has yet to write.
    pub(super) queued_count: usize,
}

impl<Writer: AsyncWrite + Unpin> Relay<Writer> {
    /// Writes a message that needs no turn on the uplink without waking the task, and returns the bytes written.
    pub(super) fn try_send_packet(&self, bytes: &[u8]) -> Option<usize> {
        let (shaper, Sender { writer, queued_count }) = (&self.shaper, &mut *self.sender.lock());
        let writer = writer.as_mut().filter(|_| *queued_count == 0 && bytes.len() <= MAX_PACKET_BYTES)?;
        if shaper.is_blocked(self.remote_ip)
            || !shaper.uplink.pass_packet(bytes.len(), shaper.get_rate(shaper.uplink_mbit))
        {
            return None;
        }
        match Pin::new(writer).poll_write(&mut Context::from_waker(Waker::noop()), bytes) {
            Poll::Ready(Ok(byte_count @ 1..)) => Some(byte_count),
            _ => None,
        }
    }

    /// Runs until the node's end is closed and all its bytes are sent, or `LINGER_TIMEOUT` after `on_drop`.
    pub(super) async fn run_sender(
        self: Arc<Self>,
        outbound: mpsc::Receiver<Bytes>,
        on_drop: oneshot::Receiver<()>,
    ) {
        let linger = async {
            _ = on_drop.await;
            sleep(LINGER_TIMEOUT).await;
        };
        // The receiving direction reports a failed socket, after the bytes that arrived before the failure.
        tokio::select! {
            biased;
            _ = self.send_chunks(outbound) => {}
            () = linger => {}
        }
        self.sender.lock().writer = None;
    }

    async fn send_chunks(&self, mut outbound: mpsc::Receiver<Bytes>) -> io::Result<()> {
        let uplink = &self.shaper.uplink;
        while let Some(mut chunk) = outbound.recv().await {
            let chunk_bytes = chunk.len();
            while !chunk.is_empty() {
                self.shaper.wait_until_reachable(self.remote_ip).await;
                let rate = self.shaper.get_rate(self.shaper.uplink_mbit);
                let mut quantum = chunk.split_to(chunk.len().min(uplink.get_quantum_bytes(rate)));
                if quantum.len() < chunk_bytes || !uplink.pass_packet(chunk_bytes, rate) {
                    uplink.transmit(quantum.len(), rate).await;
                }
                while !quantum.is_empty() {
                    self.poll_writer(|writer, context| poll_write_buf(writer, context, &mut quantum)).await?;
                }
            }
            self.sender.lock().queued_count -= 1;
        }
        self.shaper.wait_until_reachable(self.remote_ip).await;
        self.poll_writer(Writer::poll_shutdown).await
    }

    fn poll_writer<T>(
        &self,
        mut poll: impl FnMut(Pin<&mut Writer>, &mut Context<'_>) -> Poll<T>,
    ) -> impl Future<Output = T> {
        poll_fn(move |context| {
            poll(Pin::new(self.sender.lock().writer.as_mut().expect("the sending task runs")), context)
        })
    }

    /// Runs until the socket has ended.
    pub(super) async fn run_receiver(self: Arc<Self>, mut reader: impl AsyncRead + Unpin) {
        loop {
            poll_fn(|context| self.line.lock().poll_capacity(context)).await;
            let chunk = self.read_chunk(&mut reader).await;
            let has_ended = chunk.is_empty();
            self.line.lock().push_chunk(chunk);
            if has_ended {
                return;
            }
        }
    }

    /// Carries the next bytes over the downlink. The chunk is empty if the socket has ended or failed.
    async fn read_chunk(&self, reader: &mut (impl AsyncRead + Unpin)) -> Bytes {
        let (shaper, downlink) = (&self.shaper, &self.shaper.downlink);
        let chunk = poll_fn(|context| {
            let mut buffer = shaper.read_buffer.lock();
            buffer.clear();
            let mut quantum =
                (&mut *buffer).limit(downlink.get_quantum_bytes(shaper.get_rate(shaper.downlink_mbit)));
            let _ = ready!(poll_read_buf(Pin::new(&mut *reader), context, &mut quantum));
            Poll::Ready(Bytes::copy_from_slice(&buffer))
        })
        .await;
        shaper.wait_until_reachable(self.remote_ip).await;
        let rate = shaper.get_rate(shaper.downlink_mbit);
        if !downlink.pass_packet(chunk.len(), rate) {
            downlink.transmit(chunk.len(), rate).await;
        }
        chunk
    }
}
