//! What the node knows about each connected peer as a source of data.

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashMap;

use super::link::get_timed_bytes;
use crate::ids::ConnectionId;
use crate::message::Announcement;
use crate::peering::PeerInfo;

/// The most responses that one peer may have outstanding or unverified. It bounds a late liar's waste.
const MAX_WINDOW: u32 = 8;
/// The verified responses that raise a peer's window by one.
const RESPONSES_PER_WINDOW_STEP: u32 = 2;
/// The verified responses that cancel one failure.
const RESPONSES_PER_FAILURE: u32 = 4;
/// The delay after a first failure. It doubles with each further one.
const FAILURE_BACKOFF: Duration = Duration::from_millis(100);
const MAX_FAILURE_COUNT: u32 = 8;
/// The least delay after a `Busy` refusal. It doubles with each further one before any data, so that a peer
/// that only ever refuses cannot keep the request window occupied.
const BUSY_BACKOFF: Duration = Duration::from_millis(50);
const MAX_BUSY_COUNT: u32 = 6;
/// The verified responses that outweigh one lie from the same IP address.
const RESPONSES_PER_ADDRESS_LIE: u32 = 4;
/// A peer with no request for this long loses its service time and half of its failures. Both may stem from an
/// overload that has ended, and they keep away the requests that would correct them.
const RECORD_LIFETIME: Duration = Duration::from_secs(5);
/// How many former peers stay known, so that a lie found after its sender left is still attributed.
const MAX_DEPARTED_COUNT: usize = 1024;

#[derive(Debug)]
pub(crate) struct Peer {
    pub(crate) info: PeerInfo,
    pub(crate) announcement: Announcement,
    /// The last height at which this peer was asked for a header that it claims to differ from the local one.
    pub(crate) fork_check_height: Option<u64>,
    /// Proven lies from the peer's IP address before it connected. Honest nodes may share that address.
    address_lie_count: u32,
    /// Requests that have no response yet.
    pub(super) outstanding_count: u32,
    /// Outstanding requests that are overdue.
    pub(super) overdue_count: u32,
    /// Responses that wait for verification.
    unverified_count: u32,
    verified_count: u32,
    /// Recent false claims and overdue requests. They lower the peer's rank and never earn a ban.
    failure_count: u32,
    /// `Busy` refusals since the last data.
    busy_count: u32,
    retry_at: Duration,
    /// The time of the last request, or of the connection's start.
    pub(crate) last_request_at: Duration,
    last_response_at: Duration,
    last_expiry_at: Duration,
    /// The time between consecutive responses, per byte.
    seconds_per_byte: Option<f64>,
    min_seconds_per_byte: f64,
}

impl Peer {
    pub(crate) fn get_suspicion(&self) -> u32 {
        self.failure_count + self.count_address_lies()
    }

    /// The lies from the peer's IP address that its own verified responses do not outweigh yet.
    pub(crate) fn count_address_lies(&self) -> u32 {
        self.address_lie_count.saturating_sub(self.verified_count / RESPONSES_PER_ADDRESS_LIE)
    }

    pub(crate) fn is_suspect(&self) -> bool {
        self.get_suspicion() > 0
    }

    pub(crate) fn is_on_probation(&self) -> bool {
        self.verified_count == 0
    }

    pub(crate) fn has_slice(&self, epoch: u64) -> bool {
        self.announcement.slice_epochs.contains(&epoch)
    }

    /// The height after the tip that the peer claims.
    pub(crate) fn get_next_height(&self) -> u64 {
        self.announcement.tip.map_or(0, |tip| tip.height.saturating_add(1))
    }

    /// Whether the peer has neither an overdue request nor a pending retry time.
    pub(crate) fn is_responsive(&self, now: Duration) -> bool {
        self.overdue_count == 0 && self.retry_at <= now
    }

    /// The measured time that one request of `request_bytes` takes, if there was any.
    pub(crate) fn get_service_time_s(&self, request_bytes: u64) -> Option<f64> {
        self.seconds_per_byte.map(|seconds| seconds * get_timed_bytes(request_bytes))
    }

    /// When a new request would complete, if the peer's window admits one.
    ///
    /// The window holds what the peer can send in `typical_latency_s`, so each peer is used in proportion
    /// to its rate. It starts at one request and grows with verified responses.
    pub(crate) fn estimate_latency_s(
        &self,
        now: Duration,
        request_bytes: u64,
        typical_latency_s: f64,
    ) -> Option<f64> {
        let trust_window = (1 + self.verified_count / RESPONSES_PER_WINDOW_STEP).min(MAX_WINDOW);
        if self.outstanding_count + self.unverified_count >= trust_window || !self.is_responsive(now) {
            return None;
        }
        let service_time_s = self.get_service_time_s(request_bytes).unwrap_or(typical_latency_s);
        let queue_time_s = service_time_s * f64::from(self.outstanding_count);
        (queue_time_s <= typical_latency_s).then_some(queue_time_s + service_time_s)
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.outstanding_count == 0
    }

    pub(super) fn record_request(&mut self, now: Duration) {
        self.outstanding_count += 1;
        self.last_request_at = now;
    }

    fn expire_record(&mut self, now: Duration) {
        let updated_at = self.last_request_at.max(self.last_response_at).max(self.last_expiry_at);
        if self.is_idle() && now >= updated_at + RECORD_LIFETIME {
            self.seconds_per_byte = None;
            self.failure_count /= 2;
            self.last_expiry_at = now;
        }
    }

    /// Records a response, and returns its latency per byte and the lowest one of this peer.
    pub(super) fn record_response(
        &mut self,
        now: Duration,
        sent_at: Duration,
        byte_count: u64,
    ) -> (f64, f64) {
        let get_seconds_per_byte = |start: Duration| {
            now.saturating_sub(start).max(Duration::from_micros(1)).as_secs_f64()
                / get_timed_bytes(byte_count)
        };
        let service_sample = get_seconds_per_byte(sent_at.max(self.last_response_at));
        self.seconds_per_byte =
            Some(self.seconds_per_byte.map_or(service_sample, |mean| (mean + service_sample) / 2.0));
        self.last_response_at = now;
        self.busy_count = 0;
        let latency_sample = get_seconds_per_byte(sent_at);
        self.min_seconds_per_byte = self.min_seconds_per_byte.min(latency_sample);
        (latency_sample, self.min_seconds_per_byte)
    }

    /// Counts a response against the window until [`Peer::end_verification`].
    pub(crate) fn start_verification(&mut self) {
        self.unverified_count += 1;
    }

    pub(crate) fn end_verification(&mut self) {
        self.unverified_count -= 1;
    }

    pub(crate) fn record_verified_response(&mut self) {
        self.verified_count = self.verified_count.saturating_add(1);
        if self.verified_count.is_multiple_of(RESPONSES_PER_FAILURE) {
            self.failure_count = self.failure_count.saturating_sub(1);
        }
    }

    pub(crate) fn record_failure(&mut self, now: Duration) {
        self.defer_until(now + FAILURE_BACKOFF * (1 << self.failure_count));
        self.failure_count = (self.failure_count + 1).min(MAX_FAILURE_COUNT);
    }

    pub(super) fn record_busy(&mut self, now: Duration, retry_after: Duration, jitter: f64) {
        self.defer_until(now + retry_after.max(BUSY_BACKOFF * (1 << self.busy_count)).mul_f64(jitter));
        self.busy_count = (self.busy_count + 1).min(MAX_BUSY_COUNT);
    }

    fn defer_until(&mut self, retry_at: Duration) {
        self.retry_at = self.retry_at.max(retry_at);
    }
}

#[derive(Debug, Default)]
pub(crate) struct Peers {
    connected: FxHashMap<ConnectionId, Peer>,
    departed: VecDeque<(ConnectionId, PeerInfo)>,
}

impl Peers {
    pub(crate) fn insert(
        &mut self,
        now: Duration,
        connection: ConnectionId,
        info: PeerInfo,
        address_lie_count: u32,
    ) {
        let address_lie_count = address_lie_count.min(MAX_FAILURE_COUNT);
        // A banned liar can dial in under a new key at once; the dialer delays outbound connections itself.
        let is_delayed = address_lie_count > 0 && !info.is_outbound;
        let retry_at = if is_delayed { now + FAILURE_BACKOFF * (1 << address_lie_count) } else { now };
        let peer = Peer {
            info,
            announcement: Announcement::default(),
            fork_check_height: None,
            address_lie_count,
            outstanding_count: 0,
            overdue_count: 0,
            unverified_count: 0,
            verified_count: 0,
            failure_count: 0,
            busy_count: 0,
            retry_at,
            last_request_at: now,
            last_response_at: Duration::ZERO,
            last_expiry_at: now,
            seconds_per_byte: None,
            min_seconds_per_byte: f64::INFINITY,
        };
        self.connected.insert(connection, peer);
    }

    pub(crate) fn remove(&mut self, connection: ConnectionId) {
        let Some(peer) = self.connected.remove(&connection) else { return };
        if peer.min_seconds_per_byte.is_infinite() {
            return;
        }
        if self.departed.len() == MAX_DEPARTED_COUNT {
            self.departed.pop_front();
        }
        self.departed.push_back((connection, peer.info));
    }

    /// Applies [`RECORD_LIFETIME`].
    pub(crate) fn expire_records(&mut self, now: Duration) {
        self.connected.values_mut().for_each(|peer| peer.expire_record(now));
    }

    pub(crate) fn get(&self, connection: ConnectionId) -> Option<&Peer> {
        self.connected.get(&connection)
    }

    pub(crate) fn get_mut(&mut self, connection: ConnectionId) -> Option<&mut Peer> {
        self.connected.get_mut(&connection)
    }

    /// The identity of a peer that sent a response, whether or not it is still connected.
    pub(crate) fn find_sender(&self, connection: ConnectionId) -> Option<&PeerInfo> {
        let find_departed = || self.departed.iter().find(|(id, _)| *id == connection).map(|(_, info)| info);
        self.get(connection).map(|peer| &peer.info).or_else(find_departed)
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (ConnectionId, &Peer)> {
        self.connected.iter().map(|(connection, peer)| (*connection, peer))
    }
}
