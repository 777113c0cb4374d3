//! The clocks that the protocol runs on.

use std::sync::LazyLock;
use std::time::{Duration, SystemTime};

use cistern_protocol::Now;
use cistern_store::{Store, StoreError};
use rustix::time::{ClockId, clock_gettime};

/// The id of a boot, followed by the origin of the wall clock that was confirmed during it. It is empty after a lapse.
const CLOCK_BLOB: &str = "clock";
const BOOT_ID_PATH: &str = "/proc/sys/kernel/random/boot_id";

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

/// Returns the bound on the error of [`read_clocks`], or `None` unless the kernel reports a synchronized clock.
///
/// The kernel vouches for its own time, so the difference between that and the process's time adds to the error.
pub(crate) fn read_max_clock_error_ms(offset_ms: i64) -> Option<u64> {
    static IS_CALL_SAFE: LazyLock<bool> = LazyLock::new(survives_adjtimex);
    let (state, timex) = IS_CALL_SAFE.then(call_adjtimex)?;
    if state == -1 || state == libc::TIME_ERROR {
        return None;
    }
    let units_per_ms = if timex.status & libc::STA_NANO == 0 { 1000 } else { 1_000_000 };
    let kernel_unix_ms = timex.time.tv_sec as u64 * 1000 + timex.time.tv_usec as u64 / units_per_ms;
    Some(timex.maxerror as u64 / 1000 + kernel_unix_ms.abs_diff(read_clocks(offset_ms).unix_ms))
}

#[expect(unsafe_code, reason = "rustix has no adjtimex")]
fn call_adjtimex() -> (libc::c_int, libc::timex) {
    // SAFETY: `timex` consists of integers. With `modes` zero, the call only writes to it.
    unsafe {
        let mut timex = std::mem::zeroed();
        (libc::adjtimex(&raw mut timex), timex)
    }
}

/// systemd's `SystemCallFilter=@system-service` kills a caller of `adjtimex`, so under a filter a child calls it first.
#[expect(unsafe_code, reason = "std cannot fork without exec")]
fn survives_adjtimex() -> bool {
    // SAFETY: the child makes only async-signal-safe system calls, and `status` outlives `waitpid`.
    unsafe {
        if libc::prctl(libc::PR_GET_SECCOMP) == 0 {
            return true;
        }
        let (child_id, mut status) = (libc::fork(), 0);
        if child_id == 0 {
            libc::prctl(libc::PR_SET_DUMPABLE, 0_usize);
            call_adjtimex();
            libc::_exit(0);
        }
        child_id > 0 && libc::waitpid(child_id, &raw mut status, 0) == child_id && status == 0
    }
}

pub(crate) fn save_clock_origin(store: &Store, origin_unix_ms: Option<i128>) -> Result<(), StoreError> {
    let boot_id = std::fs::read_to_string(BOOT_ID_PATH).ok();
    let text = boot_id.zip(origin_unix_ms).map(|(boot_id, origin)| format!("{boot_id}{origin}"));
    store.write_blob(CLOCK_BLOB, text.unwrap_or_default().as_bytes())
}

/// Returns the origin that was saved during this boot. Without a readable one, the clock is confirmed anew.
pub(crate) fn load_clock_origin(store: &Store) -> Option<i128> {
    let text = String::from_utf8(store.read_blob(CLOCK_BLOB).ok()??).ok()?;
    text.strip_prefix(&std::fs::read_to_string(BOOT_ID_PATH).ok()?)?.parse().ok()
}
