//! Identifiers and the time type that all components share.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// One connection. The driver allocates these and never reuses one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);

/// One request, unique among those of its sender.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RequestId(pub u64);

impl RequestId {
    const BACKGROUND_BIT: u64 = 1 << 63;

    pub(crate) fn new(sequence: u64, is_background: bool) -> Self {
        Self(if is_background { sequence | Self::BACKGROUND_BIT } else { sequence })
    }

    /// Whether the client prefers a refusal to delaying any other request.
    pub fn is_background(self) -> bool {
        self.0 & Self::BACKGROUND_BIT != 0
    }
}

/// One consumer of blocks in chain order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct StreamId(pub u64);

impl StreamId {
    /// The node's own output. If it is open, its position is the node's delivered height.
    pub const OUTPUT: Self = Self(0);
}

/// A node's ed25519 public key, which the transport authenticates.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PeerKey(pub [u8; 32]);

impl fmt::Display for PeerKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.0))
    }
}

impl fmt::Debug for PeerKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

/// A reading of both local clocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Now {
    /// Time since an arbitrary origin. It never decreases, and it advances while the host is suspended.
    pub monotonic: Duration,
    /// The wall clock, which may be wrong and may jump.
    pub unix_ms: u64,
}
