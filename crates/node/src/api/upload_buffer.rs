//! Enlarges the receive buffers of the connections that upload, within one budget. A small buffer would limit a distant
//! client to a few KB in each round trip.

use std::os::fd::BorrowedFd;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::transport::receive_buffer::{Charge, MAX_GRANTED_BYTES, apply_buffer_size};

/// The idle buffers of all connections have one part in this many of the memory limit, and uploads have another.
const MEMORY_DIVISOR: u64 = 16;
/// One upload takes at most one part in this many of the budget, so that later ones find some.
const MIN_UPLOAD_COUNT: u64 = 4;
/// A connection keeps its enlarged buffer for at least this long after an upload. TCP cannot retract the advertised window, so the
/// next request would overflow a smaller buffer, and wait for a retransmission.
pub(super) const RETENTION_TIME: Duration = Duration::from_secs(10);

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

    pub(super) fn create_buffer(&self) -> UploadBuffer {
        UploadBuffer {
            budget: self.clone(),
            granted_bytes: 0,
            charge: Charge::new(&self.charged_bytes),
            count: Charge::new(&self.upload_count),
            upload_end_time: None,
        }
    }
}

/// The receive buffer of one connection.
pub(super) struct UploadBuffer {
    budget: UploadBudget,
    granted_bytes: u64,
    charge: Charge,
    count: Charge,
    /// `None` during an upload, and while the buffer has its idle size.
    upload_end_time: Option<Instant>,
}

impl UploadBuffer {
    pub(super) fn apply_size(&self, socket: BorrowedFd<'_>) {
        apply_buffer_size(socket, self.budget.idle_bytes + self.granted_bytes);
    }

    /// Returns to the idle size if the last upload ended at least `RETENTION_TIME` before `now`.
    pub(super) fn release_expired_grant(&mut self, socket: BorrowedFd<'_>, now: Instant) {
        if self.upload_end_time.is_some_and(|end_time| now >= end_time + RETENTION_TIME) {
            *self = self.budget.create_buffer();
            self.apply_size(socket);
        }
    }
}

/// An upload that is in progress until this is dropped.
pub(super) struct UploadGuard<'a> {
    buffer: &'a Mutex<UploadBuffer>,
    socket: BorrowedFd<'a>,
}

impl<'a> UploadGuard<'a> {
    pub(super) fn new(buffer: &'a Mutex<UploadBuffer>, socket: BorrowedFd<'a>) -> Self {
        let mut state = buffer.lock();
        state.upload_end_time = None;
        state.count.set_bytes(1, u64::MAX);
        Self { buffer, socket }
    }

    /// Takes an equal part of the budget, as far as that is free. Call it only before a read: an upload that waits for
    /// disk space has a full buffer, and must stay charged for it.
    pub(super) fn resize_buffer(&mut self) {
        let mut buffer = self.buffer.lock();
        let max_bytes = buffer.budget.max_bytes;
        let share_bytes = (max_bytes / buffer.count.get_total().max(MIN_UPLOAD_COUNT)).min(MAX_GRANTED_BYTES);
        let granted_bytes = buffer.charge.set_bytes(share_bytes, max_bytes);
        if std::mem::replace(&mut buffer.granted_bytes, granted_bytes) != granted_bytes {
            buffer.apply_size(self.socket);
        }
    }
}

impl Drop for UploadGuard<'_> {
    fn drop(&mut self) {
        self.buffer.lock().upload_end_time = Some(Instant::now());
    }
}

#[cfg(test)]
mod tests {
    use std::os::fd::AsFd;

    use socket2::{Domain, Socket, Type};

    use super::*;

    #[test]
    fn buffer_stays_enlarged_between_uploads_and_is_then_released() {
        let budget = UploadBudget::new(4 << 20, 16);
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        let buffer = Mutex::new(budget.create_buffer());
        let get_sizes_after = |time: Duration| {
            let mut buffer = buffer.lock();
            buffer.release_expired_grant(socket.as_fd(), Instant::now() + time);
            (socket.recv_buffer_size().unwrap(), buffer.charge.get_total())
        };
        let mut upload = UploadGuard::new(&buffer, socket.as_fd());
        upload.resize_buffer();
        assert_eq!(get_sizes_after(2 * RETENTION_TIME), (80 << 10, 64 << 10));
        drop(upload);
        assert_eq!(get_sizes_after(Duration::ZERO), (80 << 10, 64 << 10));
        assert_eq!(get_sizes_after(RETENTION_TIME), (16 << 10, 0));
    }
}
