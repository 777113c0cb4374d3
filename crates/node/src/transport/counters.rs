//! The bytes that crossed the peer sockets.

use std::sync::atomic::{AtomicU64, Ordering};

/// Totals since the node started, with TLS handshakes and framing counted.
#[derive(Debug)]
pub struct TrafficCounters {
    downloaded_bytes: AtomicU64,
    uploaded_bytes: AtomicU64,
    payloads_end: AtomicU64,
    traffic_end: AtomicU64,
}

/// The totals of uploaded bytes at which a transport stops sending.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct UploadQuota {
    /// From this total on, payloads wait for a larger quota.
    pub payloads_end: u64,
    /// From this total on, a write ends its connection, none is accepted, and dials wait for a larger quota.
    pub traffic_end: u64,
}

impl UploadQuota {
    /// The quota of a new transport.
    pub const UNLIMITED: Self = Self { payloads_end: u64::MAX, traffic_end: u64::MAX };
}

impl Default for TrafficCounters {
    fn default() -> Self {
        let [downloaded_bytes, uploaded_bytes, payloads_end, traffic_end] =
            [0, 0, u64::MAX, u64::MAX].map(AtomicU64::new);
        Self { downloaded_bytes, uploaded_bytes, payloads_end, traffic_end }
    }
}

impl TrafficCounters {
    /// Returns the bytes read from peer sockets.
    pub fn get_downloaded_bytes(&self) -> u64 {
        self.downloaded_bytes.load(Ordering::Relaxed)
    }

    /// Returns the bytes written to peer sockets, and the encrypted ones that wait for a socket.
    pub fn get_uploaded_bytes(&self) -> u64 {
        self.uploaded_bytes.load(Ordering::Relaxed)
    }

    /// Returns whether payloads may have waited for this quota.
    pub(super) fn set_quota(&self, quota: UploadQuota) -> bool {
        self.traffic_end.store(quota.traffic_end, Ordering::Relaxed);
        let previous_end = self.payloads_end.swap(quota.payloads_end, Ordering::Relaxed);
        (previous_end..quota.payloads_end).contains(&self.get_uploaded_bytes())
    }

    pub(super) fn count_allowed_payload_bytes(&self) -> usize {
        let byte_count = self.payloads_end.load(Ordering::Relaxed).saturating_sub(self.get_uploaded_bytes());
        byte_count.try_into().unwrap_or(usize::MAX)
    }

    pub(super) fn is_quota_used_up(&self) -> bool {
        self.get_uploaded_bytes() >= self.traffic_end.load(Ordering::Relaxed)
    }

    pub(super) fn add_downloaded(&self, byte_count: usize) {
        self.downloaded_bytes.fetch_add(byte_count as u64, Ordering::Relaxed);
    }

    pub(super) fn add_uploaded(&self, byte_count: usize) {
        self.uploaded_bytes.fetch_add(byte_count as u64, Ordering::Relaxed);
    }
}
