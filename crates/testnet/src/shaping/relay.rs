//! The task that moves one connection's bytes between its socket and the node.

use std::future::poll_fn;
use std::io;
use std::net::IpAddr;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Poll, ready};
use std::time::Duration;

use bytes::{BufMut, Bytes};
use futures_util::{StreamExt, stream};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::sync::mpsc;
use tokio::time::sleep;
use tokio_util::io::poll_read_buf;

use super::Shaper;
use super::delay_line::DelayLine;

/// How long the socket outlives the node's end, to send what the node wrote and to hide the close from a
/// peer behind a partition.
const LINGER_TIMEOUT: Duration = Duration::from_secs(30);

pub(super) struct Relay {
    pub(super) shaper: Arc<Shaper>,
    pub(super) remote_ip: IpAddr,
}

impl Relay {
    /// Runs until both directions have ended.
    pub(super) async fn run(
        self,
        reader: impl AsyncRead + Unpin,
        writer: impl AsyncWrite + Unpin,
        inbound: mpsc::Sender<Bytes>,
        outbound: mpsc::Receiver<Bytes>,
    ) {
        // The receiving direction reports a failed socket, after the bytes that arrived before the failure.
        let send = async { _ = self.send_chunks(outbound, writer).await };
        let receive = async {
            tokio::select! {
                () = self.receive_chunks(reader, &inbound) => {}
                () = inbound.closed() => {}
            }
        };
        let linger = async {
            inbound.closed().await;
            sleep(LINGER_TIMEOUT).await;
        };
        tokio::select! {
            _ = async { tokio::join!(send, receive) } => {}
            () = linger => {}
        }
    }

    async fn send_chunks(
        &self,
        mut outbound: mpsc::Receiver<Bytes>,
        mut writer: impl AsyncWrite + Unpin,
    ) -> io::Result<()> {
        let uplink = &self.shaper.uplink;
        while let Some(mut chunk) = outbound.recv().await {
            let chunk_bytes = chunk.len();
            while !chunk.is_empty() {
                self.shaper.wait_until_reachable(self.remote_ip).await;
                let rate = self.shaper.get_rate(self.shaper.uplink_mbit);
                let quantum = chunk.split_to(chunk.len().min(uplink.get_quantum_bytes(rate)));
                if quantum.len() < chunk_bytes || !uplink.pass_packet(chunk_bytes, rate) {
                    uplink.transmit(quantum.len(), rate).await;
                }
                writer.write_all(&quantum).await?;
            }
        }
        self.shaper.wait_until_reachable(self.remote_ip).await;
        writer.shutdown().await
    }

    async fn receive_chunks(&self, reader: impl AsyncRead + Unpin, inbound: &mpsc::Sender<Bytes>) {
        // A stream keeps the read in progress, and its turn on the downlink, across iterations of the loop.
        let mut chunks = pin!(stream::unfold(reader, |mut reader| async {
            Some((self.read_chunk(&mut reader).await, reader))
        }));
        let mut line = DelayLine::new(self.shaper.round_trip_time);
        let (mut is_reading, mut has_ended) = (false, false);
        loop {
            // A read in progress may hold the downlink, so it continues even if the window has shrunk.
            is_reading |= !has_ended && line.has_capacity();
            let due = line.wait_until_due();
            tokio::select! {
                biased;
                permit = async { due.await; inbound.reserve().await } => {
                    let (Ok(permit), Some(chunk)) = (permit, line.pop_chunk()) else { return };
                    let is_last = chunk.is_empty();
                    permit.send(chunk);
                    if is_last {
                        return;
                    }
                }
                Some(chunk) = chunks.next(), if is_reading => {
                    (is_reading, has_ended) = (false, chunk.is_empty());
                    line.push_chunk(chunk);
                }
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
