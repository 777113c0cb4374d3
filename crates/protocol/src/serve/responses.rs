//! The responses that are under way: from their `Job::Serve` until their client has them.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use rustc_hash::FxHashMap;

use super::class::{Class, ClassifiedRequest};
use super::tiers::Tier;
use crate::address::ClientGroup;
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
/// Clients whose drain time exceeds that timeout are counted apart, so that they delay only each other.
const MAX_UNSENT_RELAY_COUNT: usize = 2;
pub(super) const RELAY_STALL_TIMEOUT: Duration = Duration::from_secs(1);
/// A read may exceed the slots if reads then are at most one in this many of the responses under way.
const READ_COUNT_DIVISOR: usize = 3;
/// A client is fast for `FAST_CLIENT_LIFETIME` after a bulk response at whose rate the largest other one would take less than this.
/// That is half of what responses take on an uplink that they fill up to the load limit.
const MAX_FAST_DURATION: Duration = Duration::from_millis(500);
const FAST_CLIENT_LIFETIME: Duration = Duration::from_secs(1);
const INITIAL_DURATION: Duration = Duration::from_secs(1);
const MAX_DURATION: Duration = Duration::from_secs(15);
/// What an idle socket takes at once, whatever its client's rate.
const SOCKET_BUFFER_BYTES: u64 = 64 << 10;
/// A connection is outpaced by one that drains this many times as fast.
pub(super) const OUTPACING_FACTOR: f64 = 4.0;
const MAX_DRAIN_TIME_S: f64 = 120.0;
/// A drain time is forgotten after this long plus several times itself, in which its client waits for another turn.
const DRAIN_TIME_LIFETIME: Duration = Duration::from_secs(60);

pub(super) type ResponseKey = (ConnectionId, RequestId);

#[derive(Debug)]
pub(super) struct Response {
    pub classified: ClassifiedRequest,
    pub started_at: Duration,
    pub is_cancelled: bool,
    /// Whether its socket has taken it.
    pub is_sent: bool,
    /// Its position in the order in which sockets took the responses.
    pub sent_index: u64,
    /// Whether the echo of a later bulk response also ends it.
    pub is_cumulative: bool,
    /// The drain time of its client at `started_at`.
    pub client_drain_time: Duration,
    /// Whether the last response to its group was outpaced.
    was_client_outpaced: bool,
    /// The bytes of it that its socket has taken.
    sent_bytes: u64,
    /// The bytes of any response that its socket has taken since `started_at`, and when it last took some.
    drained_bytes: u64,
    pub drained_at: Duration,
    /// Whether a later response went much faster on another connection, so that the uplink is not what delays this one.
    pub is_outpaced: bool,
    /// Whether another group has received a later response in a fraction of its time, so that its echo says nothing of the uplink.
    is_overtaken: bool,
}

impl Response {
    fn compute_drained_bytes_per_s(&self, now: Duration) -> f64 {
        self.drained_bytes as f64 / (now - self.started_at).as_secs_f64().max(f64::EPSILON)
    }

    pub(super) fn estimate_remaining_s(&self, now: Duration) -> f64 {
        (self.classified.byte_count - self.sent_bytes).max(1) as f64 / self.compute_drained_bytes_per_s(now)
    }
}

#[derive(Debug, Default)]
pub(super) struct Responses {
    pub(super) entries: BTreeMap<ResponseKey, Response>,
    /// How long the faster of the recent bulk responses took. It falls at once, and rises by doubling.
    pub(super) typical_duration: Option<Duration>,
    /// The size of the last of those responses.
    typical_bytes: u64,
    /// All bytes that sockets have taken.
    pub(super) total_sent_bytes: u64,
    drain_records: FxHashMap<ClientGroup, DrainRecord>,
    /// Until when each connection counts as fast.
    fast_until: FxHashMap<ConnectionId, Duration>,
}

/// The responses that hold a slot.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct SlotLoad {
    pub response_count: usize,
    pub byte_count: u64,
    pub first_started_at: Option<Duration>,
}

/// The last response of a group, if its socket was slow to take it.
#[derive(Debug)]
struct DrainRecord {
    drain_time: Duration,
    is_outpaced: bool,
    ended_at: Duration,
}

impl Responses {
    pub(super) fn start_response(&mut self, now: Duration, key: ResponseKey, classified: ClassifiedRequest) {
        let response = Response {
            client_drain_time: self.get_drain_time(now, key.0, classified.group),
            was_client_outpaced: self
                .drain_records
                .get(&classified.group)
                .is_some_and(|record| record.is_outpaced),
            classified,
            started_at: now,
            is_cancelled: false,
            is_sent: false,
            sent_index: 0,
            is_cumulative: false,
            sent_bytes: 0,
            drained_bytes: 0,
            drained_at: now,
            is_outpaced: false,
            is_overtaken: false,
        };
        self.entries.insert(key, response);
    }

    /// Records that a socket has taken the first `sent_bytes` of a response. Returns the added bytes of a large body.
    pub(super) fn record_progress(&mut self, now: Duration, key: ResponseKey, sent_bytes: u64) -> u64 {
        let Some(response) = self.entries.get_mut(&key) else { return 0 };
        let added_bytes = sent_bytes.min(response.classified.byte_count).saturating_sub(response.sent_bytes);
        if added_bytes == 0 {
            return 0;
        }
        response.sent_bytes += added_bytes;
        self.total_sent_bytes += added_bytes;
        let is_large_body = response.classified.is_large_new_body();
        for (_, response) in self.entries.range_mut(get_key_range(key.0)) {
            (response.drained_bytes, response.drained_at) = (response.drained_bytes + added_bytes, now);
        }
        if is_large_body { added_bytes } else { 0 }
    }

    /// Takes the rate of a response that its socket has just taken, for its own client and against the others.
    pub(super) fn record_drain_time(&mut self, now: Duration, key: ResponseKey) {
        let Some(&Response { ref classified, started_at, is_outpaced, .. }) = self.entries.get(&key) else {
            return;
        };
        let ClassifiedRequest { group, byte_count, .. } = *classified;
        if now > started_at + RELAY_STALL_TIMEOUT {
            self.drain_records
                .insert(group, DrainRecord { drain_time: now - started_at, is_outpaced, ended_at: now });
        } else if byte_count > SMALL_RESPONSE_BYTES {
            self.drain_records.remove(&group);
        }
        let bytes_per_s =
            byte_count.saturating_sub(SOCKET_BUFFER_BYTES) as f64 / (now - started_at).as_secs_f64();
        for (_, other) in self.entries.iter_mut().filter(|(other_key, _)| other_key.0 != key.0) {
            other.is_outpaced |= other.started_at < started_at
                && now > other.started_at + RELAY_STALL_TIMEOUT
                && OUTPACING_FACTOR * other.compute_drained_bytes_per_s(now) < bytes_per_s;
        }
    }

    /// How long a client's socket takes for a response: the longer of its group's last time and its current wait.
    pub(super) fn get_drain_time(
        &self,
        now: Duration,
        connection: ConnectionId,
        group: ClientGroup,
    ) -> Duration {
        let unsent = self.entries.range(get_key_range(connection)).filter(|(_, response)| !response.is_sent);
        let last_time = self.drain_records.get(&group).map_or(Duration::ZERO, |record| record.drain_time);
        unsent.map(|(_, response)| now - response.started_at).fold(last_time, Duration::max)
    }

    /// The clients whose responses the load on the uplink has not delayed.
    pub(super) fn iter_fast_clients(&self, now: Duration) -> impl Iterator<Item = ConnectionId> {
        self.fast_until.keys().copied().filter(move |&connection| self.is_fast_client(now, connection))
    }

    pub(super) fn is_fast_client(&self, now: Duration, connection: ConnectionId) -> bool {
        self.fast_until.get(&connection).is_some_and(|&end_time| now < end_time)
    }

    pub(super) fn remove_expired_drain_records(&mut self, now: Duration) {
        self.fast_until.retain(|_, end_time| now < *end_time);
        self.drain_records.retain(|_, record| {
            now < record.ended_at + DRAIN_TIME_LIFETIME + STALL_FACTOR * record.drain_time
        });
    }

    /// Keeps the drain time of the client's group, so that a new connection does not reset it.
    pub(super) fn remove_client(&mut self, now: Duration, connection: ConnectionId) {
        for (_, response) in self.entries.extract_if(get_key_range(connection), |_, _| true) {
            if !response.is_sent && now > response.started_at + RELAY_STALL_TIMEOUT {
                let duration_s =
                    (now - response.started_at).as_secs_f64() + response.estimate_remaining_s(now);
                let drain_time = Duration::from_secs_f64(duration_s.min(MAX_DRAIN_TIME_S));
                let record = DrainRecord { drain_time, is_outpaced: response.is_outpaced, ended_at: now };
                self.drain_records.insert(response.classified.group, record);
            }
        }
    }

    /// Ends the responses that the reply to the echo of `key` acknowledges cumulatively, and returns their size. They
    /// entered the uplink earlier, so they have left it.
    pub(super) fn remove_earlier_responses(&mut self, key: ResponseKey) -> u64 {
        let Some(Response { classified, sent_index, .. }) = self.entries.get(&key) else { return 0 };
        let end_index = if classified.class == Class::Bulk { *sent_index } else { 0 };
        let is_earlier =
            |_: &_, response: &mut Response| response.is_cumulative && response.sent_index < end_index;
        self.entries.extract_if(.., is_earlier).map(|(_, response)| response.classified.byte_count).sum()
    }

    /// Returns the size of the response.
    pub(super) fn finish_response(&mut self, now: Duration, key: ResponseKey) -> u64 {
        let Some(Response { classified, started_at, is_overtaken, .. }) = self.entries.remove(&key) else {
            return 0;
        };
        let scale_duration = |byte_count: u64| {
            (now - started_at).mul_f64((byte_count as f64 / classified.byte_count as f64).max(1.0))
        };
        if classified.tier.is_some() {
            for other in self.entries.values_mut().filter(|other| other.classified.group != classified.group)
            {
                other.is_overtaken |=
                    now > other.started_at + STALL_FACTOR * scale_duration(other.classified.byte_count);
            }
        }
        let max_bytes = self.entries.values().map(|other| other.classified.byte_count).max().unwrap_or(0);
        if classified.class == Class::Bulk && scale_duration(max_bytes) < MAX_FAST_DURATION {
            self.fast_until.insert(key.0, now + FAST_CLIENT_LIFETIME);
        }
        if classified.class == Class::Bulk && !is_overtaken {
            let max_duration =
                self.typical_duration.map_or(MAX_DURATION, |duration| 2 * duration + READ_AHEAD);
            self.typical_duration = Some((now - started_at).min(max_duration).min(MAX_DURATION));
            self.typical_bytes = classified.byte_count;
        } else if classified.class == Class::Relay && classified.tier.is_some() {
            // The only client for history could otherwise make the uplink look slow, and so hold the slots for new bodies.
            let max_duration = scale_duration(self.typical_bytes);
            self.typical_duration = self.typical_duration.map(|duration| duration.min(max_duration));
        }
        classified.byte_count
    }

    pub(super) fn iter_bulk_clients(&self) -> impl Iterator<Item = ConnectionId> {
        self.entries
            .iter()
            .filter(|(_, response)| response.classified.class == Class::Bulk)
            .map(|(key, _)| key.0)
    }

    pub(super) fn iter_unsent(&self) -> impl Iterator<Item = (ConnectionId, &Response)> {
        self.entries.iter().filter(|(_, response)| !response.is_sent).map(|(key, response)| (key.0, response))
    }

    pub(super) fn get_stall_timeout(&self) -> Duration {
        (STALL_FACTOR * self.typical_duration.unwrap_or(INITIAL_DURATION)).max(MIN_STALL_TIMEOUT)
    }

    /// The large new bodies that the uplink may be delaying.
    pub(super) fn count_large_bodies(&self) -> usize {
        let is_counted = |response: &Response| {
            response.classified.is_large_new_body() && !response.is_outpaced && !response.was_client_outpaced
        };
        self.iter_unsent().filter(|(_, response)| is_counted(response)).count()
    }

    /// The responses that hold a slot. One counts as stalled only if it was so at `idle_at`, since a slow uplink delays it just
    /// as a slow client does.
    fn iter_slot_holders(&self, idle_at: Duration) -> impl Iterator<Item = &Response> {
        let stall_timeout = self.get_stall_timeout();
        self.entries.values().filter(move |response| {
            response.classified.tier.is_some() && idle_at < response.started_at + stall_timeout
        })
    }

    /// The responses that hold a slot and are not small.
    pub(super) fn count_slot_holders(&self, idle_at: Duration) -> usize {
        self.iter_slot_holders(idle_at)
            .filter(|response| response.classified.byte_count > SMALL_RESPONSE_BYTES)
            .count()
    }

    /// Unless `counts_overtaken`, it omits the responses that a faster client has overtaken.
    pub(super) fn compute_slot_load(&self, idle_at: Duration, counts_overtaken: bool) -> SlotLoad {
        let holders =
            self.iter_slot_holders(idle_at).filter(|response| counts_overtaken || !response.is_overtaken);
        holders.fold(SlotLoad::default(), |load, response| SlotLoad {
            response_count: load.response_count + 1,
            byte_count: load.byte_count + response.classified.byte_count,
            first_started_at: Some(response.started_at.min(load.first_started_at.unwrap_or(Duration::MAX))),
        })
    }

    /// Whether `slot_bytes` admit any response, and whether they admit a small one.
    pub(super) fn find_free_slots(&self, idle_at: Duration, slot_bytes: u64) -> (bool, bool) {
        let (mut used_bytes, mut small_bytes) = (0, 0);
        for Response { classified: ClassifiedRequest { byte_count, .. }, is_sent, .. } in
            self.iter_slot_holders(idle_at)
        {
            let held_bytes = if *is_sent { byte_count / SENT_DIVISOR } else { *byte_count };
            used_bytes += held_bytes;
            small_bytes += if *byte_count <= SMALL_RESPONSE_BYTES { held_bytes } else { 0 };
        }
        let small_slot_bytes = slot_bytes / SMALL_SLOT_DIVISOR;
        (used_bytes - small_bytes.min(small_slot_bytes) < slot_bytes, small_bytes < small_slot_bytes)
    }

    /// Whether a new body may start although the slots are full, so that nothing that shrinks them stops relay.
    pub(super) fn has_reserved_relay_slot(&self, now: Duration, idle_at: Duration) -> bool {
        let holds_slot = |Response { classified, started_at, .. }: &Response| {
            classified.class == Class::Relay
                && classified.tier.is_some()
                && idle_at < *started_at + RELAY_STALL_TIMEOUT
                && now < *started_at + STALL_FACTOR * RELAY_STALL_TIMEOUT
        };
        !self.entries.values().any(holds_slot)
    }

    /// Whether a read may start although the slots are full, since all droplets of its plan wait for the last one.
    pub(super) fn has_reserved_read_slot(&self) -> bool {
        let reads = self.entries.values().filter(|response| response.classified.tier == Some(Tier::Reads));
        READ_COUNT_DIVISOR * (reads.count() + 1) <= self.entries.len() + 1
    }

    /// Returns a test of whether a client with a given drain time gets a piece or a small new body. These wait only
    /// while TCP refuses their bytes.
    ///
    /// If `has_several_bulk_clients`, those that take a slot neither wait nor count, unless their client is slow. History would
    /// get the slots that they leave, whatever the shares of the tiers (`journal/bugs/unbounded_slots_starve_followers.md`).
    /// Beside one such client, `MAX_UNSENT_RELAY_COUNT` connections have most of the uplink.
    pub(super) fn create_relay_capacity_test(
        &self,
        now: Duration,
        has_several_bulk_clients: bool,
    ) -> impl Fn(&ClassifiedRequest, Duration) -> bool + use<> {
        let get_index = |drain_time| usize::from(drain_time > RELAY_STALL_TIMEOUT);
        // A full uplink lengthens every response, and that makes no client slow.
        let max_drain_time = RELAY_STALL_TIMEOUT.max(2 * self.typical_duration.unwrap_or_default());
        let is_exempt = move |request: &ClassifiedRequest, drain_time| {
            has_several_bulk_clients && request.tier.is_some() && drain_time <= max_drain_time
        };
        let mut blocked_counts = [0; 2];
        for (_, Response { classified, started_at, client_drain_time, .. }) in self.iter_unsent() {
            blocked_counts[get_index(*client_drain_time)] += usize::from(
                classified.class == Class::Relay
                    && !classified.is_for_headers()
                    && !classified.is_large_new_body()
                    && !is_exempt(classified, *client_drain_time)
                    && now < *started_at + RELAY_STALL_TIMEOUT,
            );
        }
        move |request, drain_time| {
            is_exempt(request, drain_time) || blocked_counts[get_index(drain_time)] < MAX_UNSENT_RELAY_COUNT
        }
    }

    /// Returns a test of whether a connection's socket needs the response to a request.
    ///
    /// TCP shares the link by connection, so the connections of one group take turns at history. So do the groups of a
    /// private subnet, but only beside a response to another subnet that is not stalled by its own client.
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
        // For each class of history, the unsent responses of each subnet that has a recent one.
        let mut subnet_counts = FxHashMap::<_, FxHashMap<_, u32>>::default();
        for Response { classified, started_at, is_sent, .. } in self.entries.values() {
            if classified.class != Class::Relay && now < *started_at + STALL_FACTOR * duration {
                let class_counts = subnet_counts.entry(classified.class).or_default();
                *class_counts.entry(classified.get_subnet()).or_default() += u32::from(!is_sent);
            }
        }
        move |connection, request| {
            let mut count = counts.get(&(connection, request.class)).copied().unwrap_or(0);
            if matches!(request.group, ClientGroup::Host(_))
                && let Some(class_counts) =
                    subnet_counts.get(&request.class).filter(|subnets| subnets.len() > 1)
            {
                count = count.max(class_counts.get(&request.get_subnet()).copied().unwrap_or(0));
            }
            count < MAX_READ_AHEAD_COUNT
                && count * duration < READ_AHEAD
                && senders.get(&request.get_flow()).is_none_or(|&sender| sender == connection)
        }
    }
}

fn get_key_range(connection: ConnectionId) -> RangeInclusive<ResponseKey> {
    (connection, RequestId(0))..=(connection, RequestId(u64::MAX))
}
