//! Counts of where a node's bytes and requests went.

use enum_map::{Enum, EnumMap};
use serde::Serialize;

/// One count of a node, over all of its processes. Byte counts are of received bytes unless named otherwise.
#[derive(Clone, Copy, Debug, Enum, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Counter {
    /// All bytes sent and acknowledged.
    UploadedBytes,
    /// Bytes sent that a full queue dropped.
    RetransmittedBytes,
    /// All bytes received, including framing and the parts of payloads that were never completed.
    DownloadedBytes,
    /// Handshakes and control messages.
    ControlBytes,
    /// Complete header batches.
    HeaderBytes,
    /// Complete raw bodies.
    BodyBytes,
    /// Complete responses of any other kind, such as droplet samples.
    OtherPayloadBytes,
    /// Complete droplets.
    DropletBytes,
    /// Droplets that resolved a symbol.
    ResolvingBytes,
    /// The same droplets, each counted once for every symbol in it: the bytes that decoding reads.
    CombinedBytes,
    /// Correct droplets and bodies that added nothing.
    DuplicateBytes,
    /// Droplets, bodies and headers that failed verification.
    LieBytes,
    /// Requests sent.
    RequestCount,
    /// Requests withdrawn.
    CancelCount,
    /// `Busy` refusals received.
    BusyCount,
    /// `Unavailable` refusals received.
    UnavailableCount,
    /// Blocks that the node reported as unavailable to a consumer.
    UnavailableBlockCount,
    /// Dials started.
    DialCount,
    /// The most sockets at one time that the node had opened itself, dials and introductions included.
    PeakSocketCount,
    /// Connections that ended.
    DisconnectCount,
    /// Calls of the solver.
    SolveCount,
}

pub type Counters = EnumMap<Counter, u64>;
