//! Enlarges the receive buffers of the connections that upload, within one budget. A small buffer would limit a distant
//! client to a few KB in each round trip.

use std::os::fd::BorrowedFd;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use crate::transport::receive_buffer::{Charge, MAX_GRANTED_BYTES, apply_buffer_size};

/// The idle buffers of all connections have one part in this many of the memory limit, and uploads have another.
const MEMORY_DIVISOR: u64 = 16;
/// One upload takes at most one part in this many of the budget, so that later ones find some.
const MIN_UPLOAD_COUNT: u64 = 4;

#[derive(Clone)]
pub(super) struct UploadBudget {
    pub(super) idle_bytes: u64,
    max_bytes: u64,
    charged_bytes: Arc<AtomicU64>,
    upload_count: Arc<AtomicU64>,
}

impl UploadBudget {
    pub(super) fn new(memory_limit_bytes: u64, max_connection_count: usize) -> Self {
        let max_bytes = memory_limit_bytes / MEMORY_DIVISOR;
        let idle_bytes = (max_bytes / max_connection_count as u64).min(MAX_GRANTED_BYTES);
        Self { idle_bytes, max_bytes, charged_bytes: Arc::default(), upload_count: Arc::default() }
    }

    pub(super) fn start_upload<'a>(&'a self, socket: BorrowedFd<'a>) -> UploadBuffer<'a> {
        let mut count = Charge::new(&self.upload_count);
        count.set_bytes(1, u64::MAX);
        UploadBuffer {
            budget: self,
            socket,
            granted_bytes: 0,
            charge: Charge::new(&self.charged_bytes),
            count,
        }
    }
}

/// The enlarged buffer of one upload, until it is dropped.
pub(super) struct UploadBuffer<'a> {
    budget: &'a UploadBudget,
    socket: BorrowedFd<'a>,
    granted_bytes: u64,
    charge: Charge,
    count: Charge,
}

impl UploadBuffer<'_> {
    /// Takes an equal part of the budget, as far as that is free. Call it only before a read: an upload that waits for
    /// disk space has a full buffer, and must stay charged for it.
    pub(super) fn resize_buffer(&mut self) {
        let UploadBudget { idle_bytes, max_bytes, .. } = *self.budget;
        let share_bytes = (max_bytes / self.count.get_total().max(MIN_UPLOAD_COUNT)).min(MAX_GRANTED_BYTES);
        let granted_bytes = self.charge.set_bytes(share_bytes, max_bytes);
        if std::mem::replace(&mut self.granted_bytes, granted_bytes) != granted_bytes {
            apply_buffer_size(self.socket, idle_bytes + granted_bytes);
        }
    }
}

impl Drop for UploadBuffer<'_> {
    fn drop(&mut self) {
        if self.granted_bytes > 0 {
            apply_buffer_size(self.socket, self.budget.idle_bytes);
        }
    }
}
