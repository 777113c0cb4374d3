//! A number of bytes that requests share, first come first served.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::sleep;

use crate::running_time::sleep_running_time;

const CONTENTION_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// A reservation that ends when all threads that may have its bytes in memory have dropped it.
pub(crate) type SharedReservation = Arc<OwnedSemaphorePermit>;

/// Bytes are reserved in whole units, so the number of units also bounds the number of holders.
#[derive(Clone)]
pub(crate) struct Budget {
    units: Arc<Semaphore>,
    unit_count: u32,
    unit_bytes: u64,
    /// Has one receiver for each request that waits.
    waiters: watch::Sender<()>,
}

impl Budget {
    pub(crate) fn new(total_bytes: u64, unit_count: u32) -> Self {
        let unit_bytes = total_bytes.div_ceil(unit_count.into()).max(1);
        Self {
            units: Arc::new(Semaphore::new(unit_count as usize)),
            unit_count,
            unit_bytes,
            waiters: watch::Sender::new(()),
        }
    }

    /// Counts the caller as a waiting request until the result is dropped.
    pub(crate) fn register_waiter(&self) -> watch::Receiver<()> {
        self.waiters.subscribe()
    }

    pub(crate) fn count_waiters(&self) -> usize {
        self.waiters.receiver_count()
    }

    pub(crate) fn is_exhausted(&self) -> bool {
        self.units.available_permits() == 0
    }

    /// Waits for `byte_count` bytes, or for the whole budget if that is less.
    pub(crate) async fn reserve_bytes(&self, byte_count: u64) -> OwnedSemaphorePermit {
        let unit_count = byte_count.div_ceil(self.unit_bytes).clamp(1, self.unit_count.into());
        let _waiter = self.register_waiter();
        self.units.clone().acquire_many_owned(unit_count as u32).await.expect("the semaphore is never closed")
    }

    /// Returns once `min_hold_time` has passed and another request waits. A holder that waits for its client must
    /// then release its reservation.
    pub(crate) async fn wait_for_contention(&self, min_hold_time: Duration) {
        sleep_running_time(min_hold_time).await;
        while self.count_waiters() == 0 {
            sleep(CONTENTION_POLL_INTERVAL).await;
        }
    }
}
