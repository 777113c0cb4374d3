//! One direction of a node's access link, which its connections share in round-robin order.

use std::collections::VecDeque;

use cistern_protocol::ConnectionId;
use rustc_hash::FxHashMap;

use crate::time::{NEVER_NS, SECOND_NS};

/// An item below this size does not end its connection's turn.
const MIN_TURN_BYTES: u64 = 2 << 10;

pub struct Link<T> {
    /// Infinite for an unlimited link.
    pub bytes_per_s: f64,
    tick_ns: u64,
    /// The end of the last transmission that has started.
    free_at_ns: u64,
    in_progress: Option<T>,
    /// Has no empty queue.
    queues: FxHashMap<ConnectionId, VecDeque<(u64, T)>>,
    /// The keys of `queues`.
    turns: VecDeque<ConnectionId>,
}

impl<T> Link<T> {
    pub fn new(bytes_per_s: f64, tick_ns: u64) -> Self {
        Self {
            bytes_per_s,
            tick_ns,
            free_at_ns: 0,
            in_progress: None,
            queues: FxHashMap::default(),
            turns: VecDeque::new(),
        }
    }

    pub fn push(&mut self, now_ns: u64, connection: ConnectionId, byte_count: u64, item: T) {
        if self.in_progress.is_none() {
            self.free_at_ns = self.free_at_ns.max(now_ns);
            return self.start_transmission(byte_count, item);
        }
        let queue = self.queues.entry(connection).or_default();
        if queue.is_empty() {
            self.turns.push_back(connection);
        }
        queue.push_back((byte_count, item));
    }

    /// Returns an item whose transmission ends before the tick after `now_ns`.
    pub fn pop_transmitted(&mut self, now_ns: u64) -> Option<T> {
        if self.get_due_ns() > now_ns {
            return None;
        }
        let item = self.in_progress.take();
        if let Some(connection) = self.turns.pop_front() {
            let queue = self.queues.get_mut(&connection).expect("`turns` lists the keys of `queues`");
            let (byte_count, next_item) = queue.pop_front().expect("no queue is empty");
            if queue.is_empty() {
                self.queues.remove(&connection);
            } else if byte_count < MIN_TURN_BYTES {
                self.turns.push_front(connection);
            } else {
                self.turns.push_back(connection);
            }
            // A link that was not polled, as in a paused node, accumulates no credit.
            self.free_at_ns = self.free_at_ns.max(now_ns);
            self.start_transmission(byte_count, next_item);
        }
        item
    }

    pub fn get_due_ns(&self) -> u64 {
        if self.in_progress.is_some() { self.free_at_ns - self.free_at_ns % self.tick_ns } else { NEVER_NS }
    }

    /// Removes and returns every item.
    pub fn drain_items(&mut self) -> Vec<T> {
        let queued = self.turns.drain(..).filter_map(|connection| self.queues.remove(&connection)).flatten();
        self.free_at_ns = 0;
        self.in_progress.take().into_iter().chain(queued.map(|(_, item)| item)).collect()
    }

    fn start_transmission(&mut self, byte_count: u64, item: T) {
        self.free_at_ns += (byte_count as f64 * SECOND_NS as f64 / self.bytes_per_s) as u64;
        self.in_progress = Some(item);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn connections_share_the_rate_equally() {
        let mut link = Link::new(1e6, 1);
        for (connection, item_count) in [(1, 30), (2, 10)] {
            (0..item_count).for_each(|_| link.push(0, ConnectionId(connection), 10_000, connection));
        }
        let mut end_times_ms = [0; 3];
        while link.get_due_ns() < NEVER_NS {
            let now_ns = link.get_due_ns();
            end_times_ms[link.pop_transmitted(now_ns).unwrap() as usize] = now_ns / 1_000_000;
        }
        assert_eq!(end_times_ms[1..], [400, 210]);
    }
}
