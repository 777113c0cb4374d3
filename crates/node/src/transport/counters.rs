//! The bytes that crossed the peer sockets.

use std::sync::atomic::{AtomicU64, Ordering};

/// Totals since the node started, with TLS handshakes and framing counted.
#[derive(Debug, Default)]
pub struct TrafficCounters {
    downloaded_bytes: AtomicU64,
    uploaded_bytes: AtomicU64,
}

impl TrafficCounters {
    /// Returns the bytes read from peer sockets.
    pub fn get_downloaded_bytes(&self) -> u64 {
        self.downloaded_bytes.load(Ordering::Relaxed)
    }

    /// Returns the bytes written to peer sockets.
    pub fn get_uploaded_bytes(&self) -> u64 {
        self.uploaded_bytes.load(Ordering::Relaxed)
    }

    pub(super) fn add_downloaded(&self, byte_count: usize) {
        self.downloaded_bytes.fetch_add(byte_count as u64, Ordering::Relaxed);
    }

    pub(super) fn add_uploaded(&self, byte_count: usize) {
        self.uploaded_bytes.fetch_add(byte_count as u64, Ordering::Relaxed);
    }
}
