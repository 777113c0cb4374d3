//! Divides a node's memory limit into budgets. See `journal/memory-limit.md`.

use std::num::NonZeroU64;

use cistern_code::{SLICE_DROPLET_COUNT, get_max_symbol_bytes};
use cistern_ledger::{CodingParameters, Genesis};

/// The memory limit of a scenario's nodes, and of a node that cannot read the size of its machine.
pub const DEFAULT_MEMORY_LIMIT_BYTES: u64 = 1 << 30;
/// The least memory limit on any network.
pub const MIN_MEMORY_LIMIT_BYTES: u64 = 64 << 20;

/// The least receive buffer of a connection.
pub const MIN_IDLE_RECEIVE_BYTES: u64 = 8 << 10;

/// The most decoders that a rebuild has open.
pub(crate) const MAX_OPEN_EPOCHS: usize = 16;

/// The program, its threads, the address book and [`BASE_CONNECTION_COUNT`] connections.
const PROGRAM_BYTES: u64 = 24 << 20;
const BASE_CONNECTION_COUNT: u64 = 576;
/// The state of a connection and its partial TLS record.
const CONNECTION_BYTES: u64 = 12 << 10;
/// The kernel's socket buffers get this much and a 32nd of the limit.
const BASE_SOCKET_BYTES: u64 = 8 << 20;
/// Receive buffers get no headroom from this much memory, in which a rebuild needs every byte.
const MIN_HEADROOM_REMAINDER_BYTES: u64 = 128 << 20;
/// Each slow peer holds one payload whatever the limit, so served and abandoned payloads get this much and a 64th.
const BASE_SLOW_PEER_BYTES: u64 = 8 << 20;
/// The whole bodies in memory at once: one arrives, one is processed, one is scrubbed and one is output.
const RESIDENT_BODY_COUNT: u64 = 4;
/// A read of the API holds one body and a stream two. The budgets cover each up to [`API_BODY_BYTES`].
const API_BODY_COUNT: u64 = 3;
const API_BODY_BYTES: u64 = 4 << 20;
/// A submission overlaps its steps with a second group of bodies and two large upload buffers.
const SUBMIT_RESERVE_BYTES: u64 = 6 << 20;
/// That reserve is taken only from a decode budget that keeps this much.
const MIN_DECODE_BYTES_BESIDE_SUBMIT: u64 = 128 << 20;
/// An edge of a `PeelGraph`, in both directions and with the spare capacity of its vectors.
const EDGE_BYTES: u64 = 10;
/// The least decode budget, in symbols.
const MIN_DECODE_SYMBOL_COUNT: u64 = 16;

/// The bounds on payloads in transit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PayloadLimits {
    /// Requests that are neither answered nor cancelled. Their bytes end up in a buffer or in the kernel.
    pub requested_bytes: u64,
    /// Responses that are being read or are not yet written to a socket.
    pub served_bytes: u64,
    /// The buffers of cancelled requests whose response has started.
    pub abandoned_bytes: u64,
    /// Bodies and pieces that are requested or not yet stored. Buffered headers have the same bound.
    pub body_bytes: u64,
    /// The rate at which the driver reads all peers together; `None` if it has no limit.
    pub download_bytes_per_s: Option<NonZeroU64>,
}

impl PayloadLimits {
    /// Returns the bounds under a memory limit of `limit_bytes`. [`MemoryBudget::new`] lowers `requested_bytes`.
    pub fn new(limit_bytes: u64) -> Self {
        let slow_peer_bytes = (BASE_SLOW_PEER_BYTES + limit_bytes / 64).min(64 << 20);
        Self {
            requested_bytes: limit_bytes,
            served_bytes: slow_peer_bytes.min(limit_bytes / 32),
            abandoned_bytes: slow_peer_bytes.min(limit_bytes / 8),
            body_bytes: (limit_bytes / 64).clamp(2 << 20, 32 << 20),
            download_bytes_per_s: None,
        }
    }
}

/// The bounds on the bytes that wait in peer sockets, or for them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SocketBufferLimits {
    /// The receive buffer of a connection on which no response is expected.
    pub idle_receive_bytes: u64,
    /// What all connections together get for responses, beyond the memory that their requests have reserved.
    pub spare_receive_bytes: u64,
    /// What all connections together get so that transfers run at TCP's own pace: for the part of a buffer that the
    /// kernel does not advertise, and for large segments.
    pub headroom_bytes: u64,
    /// The sockets that wait to be accepted.
    pub backlog_count: u32,
    /// The kernel takes no more from the node while a socket has this much unsent. A payload thus counts as sent at
    /// about the link's pace, and a control frame waits behind little data.
    pub unsent_bytes: u32,
    /// The control frames of all connections that their sockets have not taken.
    pub queued_control_bytes: u64,
}

impl SocketBufferLimits {
    /// Divides `socket_bytes` among `connection_count` connections.
    pub fn new(socket_bytes: u64, connection_count: u64) -> Self {
        Self {
            idle_receive_bytes: (socket_bytes / 2 / connection_count).clamp(MIN_IDLE_RECEIVE_BYTES, 64 << 10),
            spare_receive_bytes: socket_bytes / 4,
            headroom_bytes: 0,
            // A mass join waits there while handshakes are at their cap.
            backlog_count: (socket_bytes / MIN_IDLE_RECEIVE_BYTES).clamp(256, 4096) as u32,
            unsent_bytes: (socket_bytes / 256).clamp(16 << 10, 64 << 10) as u32,
            queued_control_bytes: (socket_bytes / 4).max(4 << 20),
        }
    }
}

/// The parts of one memory limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MemoryBudget {
    /// Droplets and symbols, those requested included.
    pub decode_bytes: u64,
    /// What a submission may take to overlap its steps. See [`has_submit_reserve`].
    pub submit_bytes: u64,
    /// What historic reads have even during a rebuild.
    pub read_bytes: u64,
    /// Payloads in transit.
    pub payload_limits: PayloadLimits,
    /// The buffers of peer sockets.
    pub buffer_limits: SocketBufferLimits,
    /// The size of the buffer pool and of unread responses above which the pool keeps no unused page.
    pub pool_bytes: u64,
    /// Inbound and outbound connections together.
    pub connection_count: usize,
}

impl MemoryBudget {
    /// Divides `limit_bytes`, which should be at least [`compute_min_memory_limit`].
    pub fn new(limit_bytes: u64, genesis: &Genesis) -> Self {
        let (unit_bytes, payload_limits) = (limit_bytes / 32, PayloadLimits::new(limit_bytes));
        let (read_bytes, rounding_bytes, connection_bytes) = (unit_bytes, unit_bytes, unit_bytes / 2);
        let block_bytes = genesis.ledger.get_max_block_bytes();
        let reserved_bytes = RESIDENT_BODY_COUNT * block_bytes
            + API_BODY_COUNT * block_bytes.saturating_sub(API_BODY_BYTES)
            + u64::from(SLICE_DROPLET_COUNT) * get_largest_symbol_bytes(genesis);
        let PayloadLimits { served_bytes, abandoned_bytes, body_bytes, .. } = payload_limits;
        let remaining_bytes = limit_bytes
            .saturating_sub(PROGRAM_BYTES + connection_bytes + reserved_bytes + rounding_bytes)
            .saturating_sub(read_bytes + served_bytes + abandoned_bytes + body_bytes);
        // The kernel receives only what was requested, so its share shrinks with the decode budget.
        let socket_bytes = (BASE_SOCKET_BYTES + unit_bytes).min(remaining_bytes / 3);
        let connection_count = BASE_CONNECTION_COUNT + connection_bytes / CONNECTION_BYTES;
        let headroom_bytes = remaining_bytes.saturating_sub(MIN_HEADROOM_REMAINDER_BYTES) / 24;
        let rebuild_bytes = remaining_bytes - socket_bytes - headroom_bytes;
        let decode_bytes =
            rebuild_bytes - compute_graph_bytes(rebuild_bytes, connection_count, &genesis.coding);
        let submit_bytes =
            decode_bytes.saturating_sub(MIN_DECODE_BYTES_BESIDE_SUBMIT - 1).min(SUBMIT_RESERVE_BYTES);
        let decode_bytes = decode_bytes - submit_bytes;
        Self {
            decode_bytes,
            submit_bytes,
            read_bytes,
            payload_limits: PayloadLimits {
                requested_bytes: decode_bytes + read_bytes + body_bytes,
                ..payload_limits
            },
            buffer_limits: SocketBufferLimits {
                headroom_bytes,
                ..SocketBufferLimits::new(socket_bytes, connection_count)
            },
            pool_bytes: decode_bytes + submit_bytes + reserved_bytes + rounding_bytes + socket_bytes / 2,
            connection_count: connection_count as usize,
        }
    }
}

/// Whether the [`MemoryBudget`] that has `decode_bytes` also reserves the memory with which a submission overlaps its steps.
pub fn has_submit_reserve(decode_bytes: u64) -> bool {
    decode_bytes >= MIN_DECODE_BYTES_BESIDE_SUBMIT
}

/// Returns the most unverified droplets that a solver may use, beyond which its decoder starts again. A plan has up
/// to one droplet for each symbol, and a failing search adds a few hundred.
pub fn get_max_unverified_count(symbol_count: u16) -> usize {
    usize::from(symbol_count) * 3 / 2
}

/// Returns the least memory limit that a node of this network can keep, a multiple of 1 MiB. `genesis` must have
/// passed [`cistern_code::validate_coding`].
pub fn compute_min_memory_limit(genesis: &Genesis) -> u64 {
    let min_decode_bytes = MIN_DECODE_SYMBOL_COUNT * get_largest_symbol_bytes(genesis);
    (MIN_MEMORY_LIMIT_BYTES..)
        .step_by(1 << 20)
        .find(|&limit_bytes| MemoryBudget::new(limit_bytes, genesis).decode_bytes >= min_decode_bytes)
        .expect("the decode budget grows with the limit")
}

/// Returns the part of `rebuild_bytes` that the graphs of offered droplets take, for each open epoch after the first.
fn compute_graph_bytes(rebuild_bytes: u64, connection_count: u64, coding: &CodingParameters) -> u64 {
    // The two dense droplets of a slice have one edge for each symbol.
    let graph_bytes =
        EDGE_BYTES * u64::from(coding.symbol_count) * connection_count.min(coding.slice_count.into());
    let epoch_count =
        rebuild_bytes.saturating_sub(coding.epoch_bytes) as f64 / (coding.epoch_bytes + graph_bytes) as f64;
    (epoch_count.min(MAX_OPEN_EPOCHS as f64) * graph_bytes as f64) as u64
}

/// Returns an upper bound on the symbol size of any epoch.
pub fn get_largest_symbol_bytes(genesis: &Genesis) -> u64 {
    get_max_symbol_bytes(genesis, genesis.coding.epoch_bytes + genesis.ledger.get_max_block_bytes())
}
