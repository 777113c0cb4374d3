//! Bounds the kernel's receive buffers. A socket has room for little more than the responses that the node expects on
//! it, so a peer cannot fill memory with bytes that nobody requested (`journal/bugs/peer_socket_buffers.md`).

use std::io;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use cistern_protocol::RequestId;
use cistern_protocol::memory::SocketBufferLimits;
use cistern_protocol::wire::{FrameDecoder, MAX_CONTROL_BYTES};
use rustix::io::ioctl_fionread;
use socket2::SockRef;

use super::ConnectionError;
use super::socket_option::set_integer_option;

/// The buffer of a socket that is not accepted yet, or whose handshake has not completed.
const HANDSHAKE_BUFFER_BYTES: u64 = 4 << 10;
/// The most that one socket gets for responses.
pub(crate) const MAX_GRANTED_BYTES: u64 = 8 << 20;
/// The most that a socket gets beyond its reservations for responses whose size is not known yet.
const MAX_UNRESERVED_BYTES: u64 = 128 << 10;
/// A response takes one part in this many more than its payload, for TLS records and the kernel's packet structures.
const OVERHEAD_DIVISOR: u64 = 8;
/// The flag of `SO_BUF_LOCK` in `linux/socket.h`.
const SOCK_RCVBUF_LOCK: u64 = 2;
/// A sender waits for its probe timer if the window is smaller than a segment, so a buffer holds this many.
const MIN_SEGMENT_COUNT: u64 = 4;
/// The largest value of `TCP_MAXSEG`.
const MAX_SEGMENT_BYTES: u64 = 32_767;
/// Half of the headroom keeps this many connections ready for large segments, as many as a rebuild uses.
const TRANSFER_CONNECTION_COUNT: u64 = 256;

/// Returns the buffer that a connection keeps after a transfer. Until then, a sender sees only small windows, and
/// so uses small segments.
pub(super) fn get_retained_bytes(limits: &SocketBufferLimits) -> u64 {
    limits.idle_receive_bytes + limits.headroom_bytes / 2 / TRANSFER_CONNECTION_COUNT
}

/// What all sockets of a transport have beyond their idle buffers and their reserved responses.
#[derive(Clone)]
pub(super) struct ReceiveBudget {
    limits: SocketBufferLimits,
    /// For responses that may exceed their reservation. It is at most `limits.spare_receive_bytes`.
    spare_bytes: Arc<AtomicU64>,
    /// The unread bytes that no longer fit in buffers that have shrunk. It has the same limit.
    excess_bytes: Arc<AtomicU64>,
    /// For the part of a buffer that the kernel does not advertise. It is at most half of `limits.headroom_bytes`.
    window_bytes: Arc<AtomicU64>,
    /// What connections keep after a transfer. It has the other half.
    retained_bytes: Arc<AtomicU64>,
}

impl ReceiveBudget {
    pub(super) fn new(limits: SocketBufferLimits) -> Self {
        Self {
            limits,
            spare_bytes: Arc::default(),
            excess_bytes: Arc::default(),
            window_bytes: Arc::default(),
            retained_bytes: Arc::default(),
        }
    }

    pub(super) fn create_buffer(&self) -> ReceiveBuffer {
        ReceiveBuffer {
            size_bytes: 0,
            reservations: Vec::new(),
            expects_records: false,
            spare: Charge::new(&self.spare_bytes),
            excess: Charge::new(&self.excess_bytes),
            window: Charge::new(&self.window_bytes),
            retained: Charge::new(&self.retained_bytes),
        }
    }
}

/// One socket's part of a total, until it is dropped.
pub(crate) struct Charge {
    byte_count: u64,
    total_bytes: Arc<AtomicU64>,
}

impl Charge {
    pub(crate) fn new(total_bytes: &Arc<AtomicU64>) -> Self {
        Self { byte_count: 0, total_bytes: Arc::clone(total_bytes) }
    }

    pub(crate) fn get_total(&self) -> u64 {
        self.total_bytes.load(Ordering::Relaxed)
    }

    /// Sets the charge to `byte_count`, or to the most that keeps the total within `max_total_bytes`, and returns it.
    pub(crate) fn set_bytes(&mut self, byte_count: u64, max_total_bytes: u64) -> u64 {
        let previous_bytes = self.byte_count;
        _ = self.total_bytes.fetch_update(Ordering::Relaxed, Ordering::Relaxed, |total_bytes| {
            let other_bytes = total_bytes - previous_bytes;
            self.byte_count = byte_count.min(max_total_bytes.saturating_sub(other_bytes));
            Some(other_bytes + self.byte_count)
        });
        self.byte_count
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.set_bytes(0, 0);
    }
}

/// The receive buffer of one socket.
pub(super) struct ReceiveBuffer {
    size_bytes: u64,
    /// The memory that the protocol has reserved for each response that has not ended.
    pub(super) reservations: Vec<(RequestId, u64)>,
    /// Whether a query awaits its reply, which is the only control frame that may exceed an idle buffer by far.
    pub(super) expects_records: bool,
    spare: Charge,
    excess: Charge,
    window: Charge,
    retained: Charge,
}

impl ReceiveBuffer {
    /// Makes room for the responses that `decoder` expects. Call it after each read, and before a request is written,
    /// whose packet then advertises the new window.
    pub(super) fn resize_buffer(
        &mut self,
        socket: impl AsFd,
        budget: &ReceiveBudget,
        decoder: &FrameDecoder,
    ) -> Result<(), ConnectionError> {
        let SocketBufferLimits { idle_receive_bytes, spare_receive_bytes, headroom_bytes, .. } =
            budget.limits;
        let progress = decoder.get_progress();
        self.reservations
            .retain(|&(id, _)| decoder.is_outstanding(id) || progress.is_some_and(|started| started.0 == id));
        // An earlier window cannot be retracted, so the kernel would drop a response that gets less than its size.
        let reserved_bytes: u64 = self.reservations.iter().map(|reservation| reservation.1).sum();
        let expected_bytes = progress
            .map_or(0, |started| started.1 + decoder.get_missing_payload_bytes() as u64)
            + decoder.count_outstanding_bytes().min(reserved_bytes + MAX_UNRESERVED_BYTES)
            + if self.expects_records { MAX_CONTROL_BYTES as u64 } else { 0 };
        let unreserved_bytes = expected_bytes.min(MAX_GRANTED_BYTES).saturating_sub(reserved_bytes);
        let granted_bytes = (reserved_bytes + self.spare.set_bytes(unreserved_bytes, spare_receive_bytes))
            .min(MAX_GRANTED_BYTES);
        if granted_bytes > 0 {
            self.retained
                .set_bytes(get_retained_bytes(&budget.limits) - idle_receive_bytes, headroom_bytes / 2);
        }
        // Linux advertises half of a buffer before version 6.6, and later a share that depends on the network card.
        let size_bytes = idle_receive_bytes
            + self.retained.byte_count
            + (granted_bytes + granted_bytes / OVERHEAD_DIVISOR)
            + self.window.set_bytes(granted_bytes, headroom_bytes / 2);
        let previous_bytes = std::mem::replace(&mut self.size_bytes, size_bytes);
        if size_bytes != previous_bytes {
            apply_buffer_size(&socket, size_bytes);
        }
        if size_bytes < previous_bytes || self.excess.byte_count > 0 {
            let excess_bytes = ioctl_fionread(&socket).unwrap_or(0).saturating_sub(size_bytes);
            if self.excess.set_bytes(excess_bytes, spare_receive_bytes) < excess_bytes {
                return Err(ConnectionError::UnrequestedBytes(excess_bytes));
            }
        }
        Ok(())
    }
}

/// Gives a listener, or a socket before `connect`, a small buffer, and segments that suit one of `idle_bytes`.
///
/// The size must not be locked during TCP's handshake, which would choose a window scale that no larger buffer can use.
/// An old kernel cannot unlock it, so the first call fails there, and the socket keeps the default size.
pub(crate) fn prepare_buffer(socket: impl AsFd, idle_bytes: u64) {
    let unlock_size = || set_integer_option(&socket, libc::SOL_SOCKET, libc::SO_BUF_LOCK, 0);
    log_failure(
        SockRef::from(&socket).set_tcp_mss((idle_bytes / MIN_SEGMENT_COUNT).min(MAX_SEGMENT_BYTES) as u32),
    );
    log_failure(
        unlock_size()
            .and_then(|()| set_buffer_size(&socket, HANDSHAKE_BUFFER_BYTES))
            .and_then(|()| unlock_size()),
    );
}

/// Keeps the kernel from enlarging the buffer of a connected socket during the TLS handshake.
pub(super) fn lock_buffer(socket: impl AsFd) {
    log_failure(set_buffer_size(socket, HANDSHAKE_BUFFER_BYTES));
}

/// Sets and locks the size of a connected socket's buffer, and lets the window follow it.
pub(crate) fn apply_buffer_size(socket: impl AsFd, byte_count: u64) {
    log_failure(set_buffer_size(&socket, byte_count).and_then(|()| grow_capped_buffer(&socket, byte_count)));
    // The kernel derives the clamp from the size at the handshake, and does not raise it with a locked size.
    let clamp_bytes = MAX_GRANTED_BYTES as libc::c_int;
    log_failure(set_integer_option(&socket, libc::IPPROTO_TCP, libc::TCP_WINDOW_CLAMP, clamp_bytes));
}

/// Grows a buffer that `net.core.rmem_max` has kept below `byte_count`, within the kernel's bound on automatic growth.
///
/// `tcp_set_rcvlowat` enlarges an unlocked buffer to hold `SO_RCVLOWAT` bytes, by a ratio that the first call measures.
/// The option ends at 1, which only wakes the node earlier than a `WakeThreshold` would.
fn grow_capped_buffer(socket: impl AsFd, byte_count: u64) -> io::Result<()> {
    let get_size = || SockRef::from(&socket).recv_buffer_size().map(|size| size as u64);
    let set_option =
        |name, value: u64| set_integer_option(&socket, libc::SOL_SOCKET, name, value as libc::c_int);
    let capped_bytes = get_size()?;
    if capped_bytes >= byte_count - byte_count % 2 {
        return Ok(());
    }
    set_option(libc::SO_BUF_LOCK, 0)?;
    let result =
        set_option(libc::SO_RCVLOWAT, capped_bytes).and_then(|()| get_size()).and_then(|probed_bytes| {
            if probed_bytes > byte_count {
                set_buffer_size(&socket, byte_count)
            } else {
                set_option(libc::SO_RCVLOWAT, byte_count * capped_bytes / probed_bytes)
            }
        });
    set_option(libc::SO_BUF_LOCK, SOCK_RCVBUF_LOCK).and(set_option(libc::SO_RCVLOWAT, 1)).and(result)
}

/// Sets and locks the size. The kernel doubles the value of `SO_RCVBUF`, after it has applied `net.core.rmem_max`.
fn set_buffer_size(socket: impl AsFd, byte_count: u64) -> io::Result<()> {
    SockRef::from(&socket).set_recv_buffer_size(byte_count as usize / 2)
}

/// Some kernels and emulators lack an option, and a connection works without it.
fn log_failure(result: io::Result<()>) {
    if let Err(error) = result {
        tracing::debug!("cannot limit the receive buffer of a socket: {error}");
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use cistern_code::BufferPool;
    use cistern_protocol::memory::MIN_IDLE_RECEIVE_BYTES;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpStream;
    use tokio::time::timeout;

    use super::super::socket::bind_listener;
    use super::*;

    const IDLE_BYTES: u64 = MIN_IDLE_RECEIVE_BYTES;

    fn create_budget(spare_receive_bytes: u64) -> ReceiveBudget {
        ReceiveBudget::new(SocketBufferLimits { spare_receive_bytes, ..SocketBufferLimits::new(0, 1) })
    }

    /// Returns the node's socket and the peer's.
    async fn connect_sockets() -> (TcpStream, TcpStream) {
        let listener = bind_listener(([127, 0, 0, 1], 0).into(), &SocketBufferLimits::new(0, 1)).unwrap();
        let peer = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        (listener.accept().await.unwrap().0, peer)
    }

    fn create_decoder(max_payload_bytes: Option<u64>) -> FrameDecoder {
        let mut decoder = FrameDecoder::new(BufferPool::new());
        max_payload_bytes.inspect(|&byte_count| decoder.expect_response(RequestId(1), byte_count));
        decoder
    }

    fn get_buffer_size(socket: &TcpStream) -> u64 {
        SockRef::from(socket).recv_buffer_size().unwrap() as u64
    }

    #[tokio::test]
    async fn reserved_response_always_has_room_and_others_share_the_spare_bytes() {
        let (budget, decoder) = (create_budget(64 << 10), create_decoder(Some(4 << 20)));
        let (socket, _peer) = connect_sockets().await;
        assert_eq!(get_buffer_size(&socket), HANDSHAKE_BUFFER_BYTES);
        let resize = |buffer: &mut ReceiveBuffer, decoder: &FrameDecoder| {
            buffer.resize_buffer(&socket, &budget, decoder).unwrap();
            get_buffer_size(&socket) - IDLE_BYTES
        };
        let [mut first, mut second] = [(); 2].map(|()| budget.create_buffer());
        assert_eq!(resize(&mut first, &decoder), 72 << 10);
        assert_eq!(resize(&mut second, &decoder), 0);
        second.reservations.push((RequestId(1), 16 << 10));
        assert_eq!(resize(&mut second, &decoder), 18 << 10);
        drop(first);
        assert_eq!(resize(&mut second, &decoder), 90 << 10);
        assert_eq!(resize(&mut second, &create_decoder(None)), 0);
    }

    #[tokio::test]
    async fn headroom_doubles_a_grant_within_its_limit_and_a_part_outlasts_the_transfer() {
        let limits = SocketBufferLimits { headroom_bytes: 1 << 20, ..SocketBufferLimits::new(0, 1) };
        let (budget, (socket, _peer)) = (ReceiveBudget::new(limits), connect_sockets().await);
        let resize = |buffer: &mut ReceiveBuffer, byte_count: Option<u64>| {
            buffer.reservations = Vec::from_iter(byte_count.map(|byte_count| (RequestId(1), byte_count)));
            buffer.resize_buffer(&socket, &budget, &create_decoder(byte_count)).unwrap();
            (get_buffer_size(&socket) - IDLE_BYTES) >> 10
        };
        let [mut first, mut second] = [(); 2].map(|()| budget.create_buffer());
        assert_eq!(resize(&mut first, None), 0);
        assert_eq!(resize(&mut first, Some(320 << 10)), 2 + 360 + 320);
        assert_eq!(resize(&mut second, Some(320 << 10)), 2 + 360 + 192);
        assert_eq!(resize(&mut first, None), 2);
        assert_eq!(resize(&mut second, Some(320 << 10)), 2 + 360 + 320);
    }

    #[tokio::test]
    async fn capped_buffer_grows_to_the_requested_size() {
        let (socket, _peer) = connect_sockets().await;
        set_buffer_size(&socket, 64 << 10).unwrap();
        grow_capped_buffer(&socket, 1 << 20).unwrap();
        let size_bytes = get_buffer_size(&socket);
        assert!(((1 << 20) - 1024..=(1 << 20) + 1024).contains(&size_bytes), "{size_bytes}");
    }

    #[tokio::test]
    async fn content_of_a_buffer_that_shrinks_is_charged_until_it_is_read() {
        const UNREAD_BYTES: usize = 96 << 10;
        let (budget, idle_decoder) = (create_budget(UNREAD_BYTES as u64), create_decoder(None));
        let (sent, mut received) = (vec![1; 4 << 20], vec![0; 4 << 20]);
        let mut connections = Vec::new();
        for is_within_budget in [true, false] {
            let (mut buffer, (mut socket, mut peer)) = (budget.create_buffer(), connect_sockets().await);
            buffer.reservations.push((RequestId(1), 1 << 20));
            buffer.resize_buffer(&socket, &budget, &create_decoder(Some(1 << 20))).unwrap();
            // Reading opens the window, which then exceeds the 64 KiB of a connection without a window scale.
            tokio::try_join!(peer.write_all(&sent), socket.read_exact(&mut received)).unwrap();
            let fill_buffer = async {
                peer.write_all(&sent[..UNREAD_BYTES]).await.unwrap();
                while socket.peek(&mut received).await.unwrap() < UNREAD_BYTES {
                    tokio::task::yield_now().await;
                }
            };
            timeout(Duration::from_secs(20), fill_buffer).await.expect("the window stays small");
            assert_eq!(buffer.resize_buffer(&socket, &budget, &idle_decoder).is_ok(), is_within_budget);
            connections.extend(is_within_budget.then_some((buffer, socket, peer)));
        }
        let (buffer, socket, _) = &mut connections[0];
        assert_eq!(budget.excess_bytes.load(Ordering::Relaxed), UNREAD_BYTES as u64 - IDLE_BYTES);
        socket.read_exact(&mut received[..UNREAD_BYTES]).await.unwrap();
        buffer.resize_buffer(&*socket, &budget, &idle_decoder).unwrap();
        assert_eq!(budget.excess_bytes.load(Ordering::Relaxed), 0);
    }
}
