//! Simulates a node's access link under TLS: rates, round-trip time, throttles and partitions.
//!
//! ```text
//! node --> uplink --------------------> socket
//! node <-- delay line <-- downlink <--- socket
//! ```
//!
//! The whole round-trip time is in the receiving direction. That equals half in each direction for a node
//! that runs half a round trip later, and it spares a server's payloads a queue (journal/link-shaping.md).

mod delay_line;
mod link;
mod relay;
mod stream;
#[cfg(test)]
mod tests;

use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cistern_node::internal::ByteStream;
use cistern_scenario::profile::NodeProfile;
use cistern_scenario::shared::LinkFaults;
use parking_lot::Mutex;
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::sync::{mpsc, oneshot};
use tokio_util::sync::PollSender;

use self::delay_line::DelayLine;
use self::link::{Link, MAX_QUANTUM_BYTES};
use self::relay::{Relay, Sender};
use self::stream::ShapedStream;
use crate::shared_cache::{MAX_STATE_AGE, SharedCache};

const BYTES_PER_S_PER_MBIT: f64 = 125_000.0;
/// The granularity of tokio's timers, by which every delay can be longer.
const TIMER_GRANULARITY: Duration = Duration::from_millis(1);

/// Setting a size stops the kernel from growing the buffer to megabytes, which would hide a slow downlink
/// from the senders. The kernel doubles the value, which makes room for two loopback segments.
const RECEIVE_BUFFER_BYTES: usize = 64 << 10;

/// A connection buffers two writes. On a slow link, that equals the unsent bytes that the node's sockets allow.
const MIN_WRITE_BYTES: usize = 32 << 10;
/// A fast link takes larger writes, which cost fewer system calls, but must not buffer a whole droplet.
const MAX_WRITE_BYTES: usize = 64 << 10;

/// The access link of one node.
pub struct Shaper {
    local_ip: IpAddr,
    uplink_mbit: Option<f64>,
    downlink_mbit: Option<f64>,
    round_trip_time: Duration,
    uplink: Link,
    downlink: Link,
    /// Shared by the connections, so that an idle one holds no memory and a read allocates only its size.
    read_buffer: Mutex<Vec<u8>>,
    /// `None` for a node that no event lists.
    faults: Option<SharedCache<LinkFaults>>,
}

impl Shaper {
    /// Creates the link that `profile` describes.
    pub fn new(profile: &NodeProfile) -> Arc<Self> {
        Arc::new(Self {
            local_ip: profile.address.ip(),
            uplink_mbit: profile.uplink_mbit,
            downlink_mbit: profile.downlink_mbit,
            round_trip_time: Duration::from_secs_f64(profile.rtt_ms / 1000.0),
            uplink: Link::default(),
            downlink: Link::default(),
            read_buffer: Mutex::new(Vec::with_capacity(MAX_QUANTUM_BYTES)),
            faults: profile.has_link_faults.then(|| SharedCache::new(profile.shared_directory.clone())),
        })
    }

    /// Routes `socket` over the link. It spawns two tasks on the current tokio runtime.
    pub fn shape_socket(
        self: &Arc<Self>,
        socket: TcpStream,
        remote_ip: IpAddr,
    ) -> io::Result<Box<dyn ByteStream>> {
        SockRef::from(&socket).set_recv_buffer_size(RECEIVE_BUFFER_BYTES)?;
        let (reader, writer) = socket.into_split();
        Ok(self.shape_stream(reader, writer, remote_ip))
    }

    fn shape_stream(
        self: &Arc<Self>,
        reader: impl AsyncRead + Send + Unpin + 'static,
        writer: impl AsyncWrite + Send + Unpin + 'static,
        remote_ip: IpAddr,
    ) -> Box<dyn ByteStream> {
        let ((outbound, outbound_receiver), (open_guard, on_drop)) = (mpsc::channel(1), oneshot::channel());
        let relay = Arc::new(Relay {
            shaper: self.clone(),
            remote_ip,
            line: Mutex::new(DelayLine::new(self.round_trip_time)),
            sender: Mutex::new(Sender { writer: Some(writer), queued_count: 0 }),
        });
        tokio::spawn(relay.clone().run_sender(outbound_receiver, on_drop));
        let quantum_bytes = self.uplink.get_quantum_bytes(self.get_rate(self.uplink_mbit));
        Box::new(ShapedStream {
            receive_task: tokio::spawn(relay.clone().run_receiver(reader)).abort_handle(),
            relay,
            _open_guard: open_guard,
            unread: Bytes::new(),
            outbound: PollSender::new(outbound),
            max_write_bytes: quantum_bytes.clamp(MIN_WRITE_BYTES, MAX_WRITE_BYTES),
        })
    }

    /// Returns the lower of `link_mbit` and the active throttle, in bytes per second.
    fn get_rate(&self, link_mbit: Option<f64>) -> Option<f64> {
        let faults = self.faults.as_ref().map(SharedCache::get_state);
        let throttle_mbit = faults.and_then(|faults| faults.throttles_mbit.get(&self.local_ip).copied());
        link_mbit.into_iter().chain(throttle_mbit).reduce(f64::min).map(|mbit| mbit * BYTES_PER_S_PER_MBIT)
    }

    /// Waits while a partition separates the node from `remote_ip`. Neither side sees an error, and the
    /// bytes arrive afterwards, as TCP's retransmissions would.
    async fn wait_until_reachable(&self, remote_ip: IpAddr) {
        while self.is_blocked(remote_ip) {
            tokio::time::sleep(MAX_STATE_AGE).await;
        }
    }

    fn is_blocked(&self, remote_ip: IpAddr) -> bool {
        self.faults.as_ref().is_some_and(|faults| faults.get_state().is_blocked(self.local_ip, remote_ip))
    }
}
