//! The clocks that the protocol runs on.

use std::time::{Duration, SystemTime};

use cistern_protocol::Now;
use rustix::time::{ClockId, clock_gettime};

/// Reads both clocks, with `offset_ms` added to the wall clock.
///
/// `std::time::Instant` stops while the host is suspended, which would make a stale tip look fresh.
pub(crate) fn read_clocks(offset_ms: i64) -> Now {
    let boot_time = clock_gettime(ClockId::Boottime);
    let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    Now {
        monotonic: Duration::new(boot_time.tv_sec as u64, boot_time.tv_nsec as u32),
        unix_ms: (unix_time.as_millis() as u64).saturating_add_signed(offset_ms),
    }
}
