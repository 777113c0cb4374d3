//! The responses that are under way: from their `Job::Serve` until their client has them.

use std::collections::BTreeMap;
use std::time::Duration;

use rustc_hash::FxHashMap;

use super::class::{Class, ClassifiedRequest};
use crate::wire::ids::{ConnectionId, RequestId};

/// A connection has as many responses in the driver as take this long, so that a fast uplink does not wait for the disk.
const READ_AHEAD: Duration = Duration::from_millis(20);
const MAX_READ_AHEAD_COUNT: u32 = 8;
/// Responses up to this size have this fraction of the slots to themselves, in addition.
pub(super) const SMALL_RESPONSE_BYTES: u64 = 16 << 10;
const SMALL_SLOT_DIVISOR: u64 = 4;
/// A response that its socket has taken holds this fraction of its slot, so that the next one overlaps its end.
const SENT_DIVISOR: u64 = 2;
/// After this many typical durations, a response waits for its client and not for the uplink, and holds no slot.
const STALL_FACTOR: u32 = 4;
const MIN_STALL_TIMEOUT: Duration = Duration::from_secs(2);
/// Further new blocks wait, and can still be cancelled, while sockets refuse this many, each for at most the timeout.
const MAX_UNSENT_RELAY_COUNT: usize = 2;
const RELAY_STALL_TIMEOUT: Duration = Duration::from_secs(1);
const INITIAL_DURATION: Duration = Duration::from_secs(1);
const MAX_DURATION: Duration = Duration::from_secs(15);

pub(super) type ResponseKey = (ConnectionId, RequestId);

#[derive(Debug)]
pub(super) struct Response {
    pub classified: ClassifiedRequest,
    pub started_at: Duration,
    pub is_cancelled: bool,
    /// Whether its socket has taken it.
    pub is_sent: bool,
}

#[derive(Debug, Default)]
pub(super) struct Responses {
    pub(super) entries: BTreeMap<ResponseKey, Response>,
    /// How long the faster of the recent bulk responses took. It falls at once, and rises by doubling.
    pub(super) typical_duration: Option<Duration>,
}

impl Responses {
    /// Returns the size of the response.
    pub(super) fn finish_response(&mut self, now: Duration, key: ResponseKey) -> u64 {
        let Some(Response { classified, started_at, .. }) = self.entries.remove(&key) else { return 0 };
        if classified.class == Class::Bulk {
            let max_duration =
                self.typical_duration.map_or(MAX_DURATION, |duration| 2 * duration + READ_AHEAD);
            self.typical_duration = Some((now - started_at).min(max_duration).min(MAX_DURATION));
        }
        classified.byte_count
    }

    pub(super) fn iter_bulk_clients(&self) -> impl Iterator<Item = ConnectionId> {
        self.entries
            .iter()
            .filter(|(_, response)| response.classified.class == Class::Bulk)
            .map(|(key, _)| key.0)
    }

    fn iter_unsent(&self) -> impl Iterator<Item = (ConnectionId, &Response)> {
        self.entries.iter().filter(|(_, response)| !response.is_sent).map(|(key, response)| (key.0, response))
    }

    pub(super) fn get_stall_timeout(&self) -> Duration {
        (STALL_FACTOR * self.typical_duration.unwrap_or(INITIAL_DURATION)).max(MIN_STALL_TIMEOUT)
    }

    pub(super) fn count_unsent_bytes(&self) -> u64 {
        self.iter_unsent().map(|(_, response)| response.classified.byte_count).sum()
    }

    /// The client of the oldest response, if that is stalled.
    pub(super) fn find_stalled_client(&self, now: Duration) -> Option<ConnectionId> {
        let (started_at, connection) =
            self.iter_unsent().map(|(client, response)| (response.started_at, client)).min()?;
        (now >= started_at + self.get_stall_timeout()).then_some(connection)
    }

    /// Whether `slot_bytes` admit any response of history, and whether they admit a small one. A response counts as
    /// stalled only if it was so at `idle_at`, since a slow uplink delays it just as a slow client does.
    pub(super) fn find_free_slots(&self, idle_at: Duration, slot_bytes: u64) -> (bool, bool) {
        let stall_timeout = self.get_stall_timeout();
        let holds_slot = |response: &&Response| {
            response.classified.class != Class::Relay && idle_at < response.started_at + stall_timeout
        };
        let (mut used_bytes, mut small_bytes) = (0, 0);
        for Response { classified: ClassifiedRequest { byte_count, .. }, is_sent, .. } in
            self.entries.values().filter(holds_slot)
        {
            let held_bytes = if *is_sent { byte_count / SENT_DIVISOR } else { *byte_count };
            used_bytes += held_bytes;
            small_bytes += if *byte_count <= SMALL_RESPONSE_BYTES { held_bytes } else { 0 };
        }
        let small_slot_bytes = slot_bytes / SMALL_SLOT_DIVISOR;
        (used_bytes - small_bytes.min(small_slot_bytes) < slot_bytes, small_bytes < small_slot_bytes)
    }

    /// New blocks wait only while TCP refuses their bytes.
    pub(super) fn has_relay_capacity(&self, now: Duration) -> bool {
        let is_blocked = |response: &Response| {
            response.classified.class == Class::Relay && now < response.started_at + RELAY_STALL_TIMEOUT
        };
        self.iter_unsent().filter(|(_, response)| is_blocked(response)).count() < MAX_UNSENT_RELAY_COUNT
    }

    /// Returns a test of whether a connection's socket needs the response to a request.
    ///
    /// TCP shares the link by connection, so the connections of one group take turns at history.
    pub(super) fn create_eligibility_test(
        &self,
        now: Duration,
    ) -> impl Fn(ConnectionId, &ClassifiedRequest) -> bool + use<> {
        let (mut counts, mut senders) = (FxHashMap::<_, u32>::default(), FxHashMap::default());
        for (connection, Response { classified, started_at, .. }) in self.iter_unsent() {
            *counts.entry((connection, classified.class)).or_default() += 1;
            if classified.class != Class::Relay && now < *started_at + MIN_STALL_TIMEOUT {
                senders.insert(classified.get_flow(), connection);
            }
        }
        let duration = self.typical_duration.unwrap_or(INITIAL_DURATION);
        move |connection, request| {
            let count = counts.get(&(connection, request.class)).copied().unwrap_or(0);
            count < MAX_READ_AHEAD_COUNT
                && count * duration < READ_AHEAD
                && senders.get(&request.get_flow()).is_none_or(|&sender| sender == connection)
        }
    }
}
