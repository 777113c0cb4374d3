//! Keeps the drawn peers that have not answered in the total of a quorum. See `journal/witnesses.md`.
//!
//! The dialer replaces whoever does not answer, so the connected peers alone are those that answer first: the liars.

use std::net::{IpAddr, SocketAddr};
use std::ops::RangeInclusive;
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};

use super::Peering;
use super::entry::{Entry, Source};
use crate::address::Subnet;
use crate::wire::event::{Actions, DialFailure};
use crate::wire::ids::{Now, PeerKey};
use crate::witnesses::Answer;

/// A peer has left once a dial finds no listener this long after its last connection. A draw without a quorum is
/// repeated after the same time.
const ABSENCE_TIMEOUT: Duration = Duration::from_mins(10);
/// A draw ends once no quorum was awaited for this long.
const IDLE_TIMEOUT: Duration = Duration::from_mins(1);
/// A dial and its TLS handshake have succeeded or failed after this long.
const MAX_DIAL_DURATION: Duration = Duration::from_secs(15);
/// With a third dissenting, a conclusive draw takes about this many peers.
const MIN_FULL_DRAW_COUNT: usize = 96;

#[derive(Debug)]
pub(super) struct WitnessDraw {
    /// The peers that an earlier process has reached count as reached at this time.
    node_started_at: Duration,
    /// A failure before this time belongs to an earlier draw. It does not advance while a quorum is awaited.
    started_at: Duration,
    /// The absent witnesses up to this time are forgotten, so no agreement up to it counts.
    restarted_at: Option<Duration>,
    awaited_until: Duration,
    /// When the draw is repeated, unless it has a quorum before.
    restart_at: Duration,
}

impl WitnessDraw {
    pub(super) fn new(now: Duration) -> Self {
        Self {
            node_started_at: now,
            started_at: now,
            restarted_at: None,
            awaited_until: now,
            restart_at: now,
        }
    }

    pub(super) fn is_awaited(&self, now: Duration) -> bool {
        now < self.awaited_until
    }

    /// Whether the last contact with `entry` shows a peer that may run, and has not answered.
    fn is_absent(&self, entry: &Entry) -> bool {
        let is_reached = entry.source == Source::Reached;
        match entry.get_last_failure() {
            None => entry.silent_at.is_some_and(|silent_at| silent_at >= self.started_at),
            Some(_) if entry.failed_at < self.started_at => false,
            Some(DialFailure::HandshakeTimeout) => is_reached || entry.is_congested(),
            // Most addresses of a real network are dead, or behind a router.
            Some(DialFailure::Rejected | DialFailure::ConnectTimeout) => {
                is_reached
                    && entry.failed_at < entry.reached_at.unwrap_or(self.node_started_at) + ABSENCE_TIMEOUT
            }
        }
    }
}

impl Peering {
    /// Call it at least once in each `IDLE_TIMEOUT` while a deletion depends on a quorum.
    ///
    /// Absent witnesses are forgotten only together with the connections that have replaced them.
    pub(crate) fn await_quorum(&mut self, now: Now, actions: &mut Actions) {
        let (now, draw) = (now.monotonic, &mut self.witness_draw);
        if !draw.is_awaited(now) {
            draw.started_at = draw.started_at.max(now.saturating_sub(ABSENCE_TIMEOUT));
            draw.restart_at = now + ABSENCE_TIMEOUT;
        }
        draw.awaited_until = now + IDLE_TIMEOUT;
        if now >= draw.restart_at {
            draw.restart_at = now + ABSENCE_TIMEOUT;
            // Far below its target, the node dials every absent witness again, and so has current results.
            if 2 * self.get_outbound_count() >= self.get_target_count() && self.count_absent_witnesses() > 0 {
                self.restart_draw(now, actions);
            }
        }
    }

    /// Postpones the repetition of the draw.
    pub(crate) fn record_quorum(&mut self, now: Now) {
        self.witness_draw.restart_at = now.monotonic + ABSENCE_TIMEOUT;
    }

    fn restart_draw(&mut self, now: Duration, actions: &mut Actions) {
        let drawn = self.connections.iter_joined().filter(|(_, open)| open.is_dialable && !open.is_successor);
        for id in Vec::from_iter(drawn.map(|(id, _)| id)) {
            self.close_connection(now, id, "the witnesses are drawn again", actions);
        }
        // The dialer prefers addresses without a failure, which would exclude these from the new draw.
        let absent = (self.book.iter())
            .filter(|(_, entry)| entry.source == Source::Reached && self.witness_draw.is_absent(entry));
        for address in Vec::from_iter(absent.map(|(address, _)| address)) {
            self.book.update_entry(address, |entry| (entry.failure_count, entry.silent_at) = (0, None));
        }
        (self.witness_draw.started_at, self.witness_draw.restarted_at) = (now, Some(now));
    }

    /// The times at which the witnesses of each prefix of the draw were drawn, the whole draw first.
    ///
    /// Dead addresses can keep dials pending without end, so the second prefix omits the recent dials, and with them every
    /// agreement that is as recent.
    pub(crate) fn iter_draw_prefixes(
        &self,
        now: Now,
    ) -> impl Iterator<Item = RangeInclusive<Duration>> + use<> {
        let start_time =
            self.witness_draw.restarted_at.map_or(Duration::ZERO, |time| time + Duration::from_nanos(1));
        let end_times = [Some(now.monotonic), now.monotonic.checked_sub(MAX_DIAL_DURATION)];
        end_times.into_iter().flatten().map(move |end_time| start_time..=end_time)
    }

    /// Notes that the connection of `key` from `address` has closed without an answer.
    pub(crate) fn record_silent_witness(&mut self, now: Now, key: PeerKey, address: SocketAddr) {
        let has_key = |entry: &Entry| entry.record.as_ref().is_some_and(|record| record.key == key);
        let found = (self.book.iter())
            .find(|&(listed, entry)| listed == address || entry.source == Source::Reached && has_key(entry));
        if let Some((address, _)) = found {
            self.book.update_entry(address, |entry| entry.silent_at = Some(now.monotonic));
        }
    }

    /// The witnesses that have no connection with an announcement, except the reached ones that `is_listed` accepts.
    pub(crate) fn list_absent_witnesses(&self, is_listed: impl Fn(PeerKey) -> bool) -> Vec<(IpAddr, Answer)> {
        // For each address in use, the start of its attempt, or `None` once its owner is dialable and has announced itself.
        let dials =
            self.dialer.pending.iter().map(|(&address, &(started_at, _))| (address, Some(started_at)));
        let mut attempts = FxHashMap::from_iter(dials);
        for (_, connection) in self.connections.iter().filter(|(_, open)| !open.info.is_introduced) {
            match connection.get_listen_address() {
                Some(address) if connection.holdings.is_some() && connection.is_dialable => {
                    _ = attempts.insert(address, None)
                }
                Some(address) if connection.info.is_outbound => {
                    attempts.entry(address).or_insert(Some(connection.opened_at));
                }
                _ => {}
            }
        }
        let describe_entry = |(address, entry): (SocketAddr, &Entry)| {
            let answer = match attempts.get(&address) {
                Some(None) => return None,
                _ if self.witness_draw.is_absent(entry) => Answer::Dissent,
                Some(&Some(drawn_at)) if entry.failure_count == 0 => Answer::Pending { drawn_at },
                _ => return None,
            };
            // Anyone can sign a record for an address that no dial has reached.
            let record = entry.record.as_ref().filter(|_| entry.source == Source::Reached);
            (entry.ban_count == 0 && !record.is_some_and(|record| is_listed(record.key)))
                .then_some((address.ip(), answer))
        };
        self.book.iter().filter_map(describe_entry).collect()
    }

    /// The probability with which the draw has selected a subnet that the node can reach. It is 1 until the draw is full.
    ///
    /// The dialer skips a peer that has dialed this node, so the caller draws those with the same probability. Only reached
    /// addresses count, since made-up ones would lower it.
    pub(crate) fn get_draw_probability(&self) -> f64 {
        if self.get_outbound_count() < MIN_FULL_DRAW_COUNT {
            return 1.0;
        }
        let outbound = self.connections.iter_joined().filter(|(_, open)| open.info.is_outbound);
        let mut subnets = FxHashSet::from_iter(outbound.map(|(_, open)| open.info.subnet));
        let (drawn_count, usage) = (subnets.len(), self.get_usage());
        let undrawn = self.book.iter().filter(|&(address, entry)| {
            entry.source == Source::Reached
                && entry.failure_count == 0
                && entry.ban_count == 0
                && !usage.contains(address)
        });
        subnets.extend(undrawn.map(|(address, _)| Subnet::from_ip(address.ip())));
        drawn_count as f64 / subnets.len() as f64
    }

    /// The absent witnesses, without the pending ones.
    pub(crate) fn count_absent_witnesses(&self) -> usize {
        self.list_absent_witnesses(|_| false).iter().filter(|(_, answer)| *answer == Answer::Dissent).count()
    }
}
