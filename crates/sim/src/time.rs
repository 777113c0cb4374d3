//! Virtual time, in nanoseconds since the start of the simulation.

use std::cmp::{Ordering, Reverse};
use std::collections::BinaryHeap;

pub const MILLISECOND_NS: u64 = 1_000_000;
pub const SECOND_NS: u64 = 1000 * MILLISECOND_NS;

/// The resolution of start times, events and progress triggers. Every tick divides it.
pub const STEP_NS: u64 = 50 * MILLISECOND_NS;

/// A multiple of [`STEP_NS`] that no run reaches.
pub const NEVER_NS: u64 = u64::MAX / 2 / STEP_NS * STEP_NS;

/// The true wall clock at time 0: 2027-01-15T08:00:00Z.
const START_UNIX_MS: u64 = 1_800_000_000_000;

pub fn get_unix_ms(time_ns: u64) -> u64 {
    START_UNIX_MS + time_ns / MILLISECOND_NS
}

pub fn convert_to_ns(time_s: f64) -> u64 {
    ((time_s * SECOND_NS as f64) as u64).min(NEVER_NS)
}

pub fn convert_to_s(time_ns: u64) -> f64 {
    time_ns as f64 / SECOND_NS as f64
}

pub fn round_down_ns(time_ns: u64, interval_ns: u64) -> u64 {
    time_ns - time_ns % interval_ns
}

struct Entry<T> {
    key: Reverse<(u64, u64)>,
    item: T,
}

impl<T> Ord for Entry<T> {
    fn cmp(&self, other: &Self) -> Ordering {
        self.key.cmp(&other.key)
    }
}

impl<T> PartialOrd for Entry<T> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<T> PartialEq for Entry<T> {
    fn eq(&self, other: &Self) -> bool {
        self.key == other.key
    }
}

impl<T> Eq for Entry<T> {}

/// Items ordered by their due time.
pub struct TimerQueue<T> {
    entries: BinaryHeap<Entry<T>>,
    push_count: u64,
}

impl<T> Default for TimerQueue<T> {
    fn default() -> Self {
        Self { entries: BinaryHeap::new(), push_count: 0 }
    }
}

impl<T> TimerQueue<T> {
    /// Items with equal times leave in the order of their insertion.
    pub fn push(&mut self, due_ns: u64, item: T) {
        self.push_count += 1;
        self.push_ranked(due_ns, self.push_count, item);
    }

    /// Items with equal times leave in the order of their `rank`, which must be unique.
    pub fn push_ranked(&mut self, due_ns: u64, rank: u64, item: T) {
        self.entries.push(Entry { key: Reverse((due_ns, rank)), item });
    }

    /// Returns [`NEVER_NS`] if the queue is empty.
    pub fn get_due_ns(&self) -> u64 {
        self.entries.peek().map_or(NEVER_NS, |entry| entry.key.0.0)
    }

    pub fn pop_due(&mut self, now_ns: u64) -> Option<T> {
        if self.get_due_ns() > now_ns {
            return None;
        }
        self.entries.pop().map(|entry| entry.item)
    }
}
