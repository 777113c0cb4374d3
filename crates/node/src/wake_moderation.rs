//! Lets a node in a stampede handle its events in batches, as a network card moderates its interrupts.
//!
//! A wake-up with cold caches costs several times as much CPU time as the message that causes it
//! (`journal/stampede-cpu.md`).

use std::cell::Cell;
use std::time::{Duration, Instant};

/// A thread that has moved this much since it last parked has amortized its wake-up, and may have a fast link to fill.
const MAX_MODERATED_BYTES: u64 = 512 << 10;

thread_local! {
    /// The least time between wake-ups that the node on this thread accepts, and its total traffic.
    static DEMAND: Cell<(Duration, u64)> = const { Cell::new((Duration::ZERO, 0)) };
    /// When the last call of `moderate_wake_ups` returned, and the total traffic then.
    static LAST_PARK: Cell<Option<(Instant, u64)>> = const { Cell::new(None) };
}

pub(crate) fn set_wake_interval(interval: Duration, traffic_bytes: u64) {
    DEMAND.set((interval, traffic_bytes));
}

/// Blocks the thread for a few milliseconds while its node's requests or responses wait much longer anyway.
///
/// Pass it to `on_thread_park` of a current-thread tokio runtime that runs one node and no other urgent task.
pub fn moderate_wake_ups() {
    let (interval, traffic_bytes) = DEMAND.get();
    if interval.is_zero() {
        return;
    }
    if let Some((parked_at, previous_bytes)) = LAST_PARK.get()
        && traffic_bytes.abs_diff(previous_bytes) < MAX_MODERATED_BYTES
    {
        std::thread::sleep(interval.saturating_sub(parked_at.elapsed()));
    }
    LAST_PARK.set(Some((Instant::now(), traffic_bytes)));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn thread_sleeps_for_the_interval_unless_it_has_moved_many_bytes() {
        let measure_second_park = |interval, added_bytes| {
            LAST_PARK.set(None);
            let start = Instant::now();
            for traffic_bytes in [0, added_bytes] {
                set_wake_interval(interval, traffic_bytes);
                moderate_wake_ups();
            }
            start.elapsed()
        };
        let (short, long) = (Duration::from_millis(20), Duration::from_secs(60));
        assert!(measure_second_park(short, 1000) >= short);
        assert!(measure_second_park(long, MAX_MODERATED_BYTES) < long / 2);
    }
}
