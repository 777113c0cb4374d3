//! Admission and scheduling of the requests of peers.
//!
//! A request waits in a fair queue, and is *active* from its `Job::Serve` until the driver has sent the data.
//! Both stages are bounded in time at the measured uplink rate. An active response that takes far longer than
//! that rate explains is *stalled*: its client gets nothing more, and it stops counting against other clients.

mod backlog;
mod class;
mod concurrency;
mod contention;
mod fair_queue;
mod policy;
#[cfg(test)]
mod tests;
mod uplink;

use std::collections::BTreeMap;
use std::time::Duration;

use cistern_code::Buffer;

pub use self::policy::{Admission, ServingPolicy};

use self::backlog::UplinkBacklog;
use self::class::{Class, MIN_REQUEST_BYTES, classify_request};
use self::concurrency::ConcurrencyTuner;
use self::contention::Contention;
use self::fair_queue::{FairQueue, FlowId, QueuedRequest};
use self::uplink::UplinkMeter;
use crate::event::{Action, Actions};
use crate::ids::{ConnectionId, Now, RequestId};
use crate::job::Job;
use crate::message::{Control, Message, Refusal, Request};
use crate::peering::PeerInfo;

/// The uplink time of the active responses. A header waits behind at most this much.
const ACTIVE_TIME: Duration = Duration::from_millis(100);

/// The uplink time of the waiting requests of each class.
const QUEUE_TIME: Duration = Duration::from_millis(400);

/// However slow the uplink is, this many requests of each class may wait.
const MIN_QUEUED_COUNT: usize = 3;

/// This many priority responses may be active however many droplets are.
const MIN_ACTIVE_PRIORITY_COUNT: usize = 3;

const MAX_ACTIVE_COUNT: usize = 64;
const MAX_ACTIVE_BYTES: u64 = 16 << 20;
const MAX_QUEUED_COUNT: usize = 4096;
const MAX_CLIENT_QUEUED_COUNT: usize = 256;

/// A client's limit on active responses grows up to this while it reads each within `ACTIVE_TIME`.
const MAX_CLIENT_WINDOW: usize = 16;

const MIN_STALL_TIMEOUT: Duration = Duration::from_millis(500);
const MAX_STALL_TIMEOUT: Duration = Duration::from_secs(10);

/// Past this much memory in stalled responses, the client that stalled first is disconnected.
const MAX_STALLED_BYTES: u64 = 32 << 20;

const MIN_RETRY_DELAY: Duration = Duration::from_millis(20);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(5);

/// Larger droplets wait for their socket, so [`UplinkMeter`] sees the uplink's queue without probes.
const MAX_PROBED_DROPLET_BYTES: u64 = 160 << 10;
/// The uplink time of the unconfirmed droplets. A rebuilding node's own requests wait behind them.
const BACKLOG_TIME: Duration = Duration::from_millis(600);
const REBUILDING_BACKLOG_TIME: Duration = Duration::from_millis(50);
/// The least that `BACKLOG_TIME` adds to the delay of replies behind a minimal backlog.
const MIN_BACKLOG_TIME: Duration = Duration::from_millis(450);
/// A client can delay its handshake, so its round trip adds at most this much to those times.
const MAX_ROUND_TRIP_TIME: Duration = Duration::from_millis(400);

#[derive(Debug)]
struct ActiveResponse {
    flow: FlowId,
    class: Class,
    /// An estimate until the job has finished.
    byte_count: u64,
    is_size_predicted: bool,
    is_cancelled: bool,
    started_at: Duration,
    /// `None` while the job runs: a slow disk is no fault of the client.
    stalls_at: Option<Duration>,
    /// The probe to send after the payload.
    probe_offset: Option<u64>,
}

#[derive(Debug)]
struct Client {
    flow: FlowId,
    /// The client is served while its flow has fewer active responses of a class than this.
    window: usize,
    stalled_count: usize,
    round_trip_time: Duration,
    /// The retry time of its last refused droplet request among many clients.
    turn_at: Duration,
}

impl Client {
    fn new(flow: FlowId, peer: &PeerInfo) -> Self {
        let round_trip_time = peer.handshake_rtt.min(MAX_ROUND_TRIP_TIME);
        Self { flow, window: 1, stalled_count: 0, round_trip_time, turn_at: Duration::ZERO }
    }
}

type ResponseKey = (ConnectionId, RequestId);

/// Decides which requests to serve, and when.
#[derive(Debug)]
pub(crate) struct ServeQueue {
    pub(crate) policy: ServingPolicy,
    queues: [FairQueue; 2],
    clients: BTreeMap<ConnectionId, Client>,
    active: BTreeMap<ResponseKey, ActiveResponse>,
    stalled: BTreeMap<ResponseKey, ActiveResponse>,
    /// Moving averages of the size of responses with bodies, and with a droplet.
    typical_bytes: [u64; 2],
    uplink: UplinkMeter,
    concurrency: ConcurrencyTuner,
    contention: Contention,
    backlog: UplinkBacklog,
    is_rebuilding: bool,
}

impl ServeQueue {
    pub(crate) fn new() -> Self {
        Self {
            policy: ServingPolicy::default(),
            queues: Default::default(),
            clients: BTreeMap::new(),
            active: BTreeMap::new(),
            stalled: BTreeMap::new(),
            typical_bytes: [32 << 10; 2],
            uplink: UplinkMeter::new(),
            concurrency: ConcurrencyTuner::new(),
            contention: Contention::default(),
            backlog: UplinkBacklog::new(),
            is_rebuilding: false,
        }
    }

    pub(crate) fn set_rebuilding(&mut self, is_rebuilding: bool) {
        self.is_rebuilding = is_rebuilding;
    }

    /// Whether the policy and the uplink allow the node to attract requests for its symbols.
    pub(crate) fn may_offer_symbols(&self) -> bool {
        self.policy.offers_symbols && self.queues[Class::Bulk as usize].get_request_count() == 0
    }

    pub(crate) fn handle_request(
        &mut self,
        now: Now,
        connection: ConnectionId,
        (peer, is_established): (&PeerInfo, bool),
        id: RequestId,
        request: Request,
        actions: &mut Actions,
    ) {
        let Some((class, estimated_bytes)) = classify_request(&request, self.typical_bytes) else {
            tracing::debug!(key = %peer.key, address = %peer.address, ?request, "refused a request past the limits");
            return send_refusal(actions, connection, id, Refusal::Unavailable);
        };
        let (now, flow) = (now.monotonic, FlowId::new(connection, peer));
        let is_uplink_full = !self.has_backlog_capacity();
        let client = self.clients.entry(connection).or_insert_with(|| Client::new(flow, peer));
        let queue = &mut self.queues[class as usize];
        // A client that ignores its retry time gets only capacity that would be idle.
        let is_early = class == Class::Bulk && now < client.turn_at && is_uplink_full;
        if is_early
            || client.stalled_count > 0
            || queue.get_client_request_count(connection) >= MAX_CLIENT_QUEUED_COUNT
        {
            return self.send_busy(now, class, connection, id, actions);
        }
        if let (Class::Bulk, Some(admission)) = (class, &mut self.policy.admission)
            && let Some(delay) =
                admission.check_request(now, connection, is_established, queue.get_request_count())
        {
            return send_refusal(actions, connection, id, create_busy(delay));
        }
        let weight =
            if is_established && class == Class::Bulk { self.policy.established_weight.get() } else { 1 };
        let charged_bytes = estimated_bytes / weight;
        queue.push(connection, flow, QueuedRequest { id, request, estimated_bytes, charged_bytes });
        self.start_responses(now, actions);
        self.shed_excess(now, class, connection, actions);
    }

    pub(crate) fn handle_cancel(&mut self, connection: ConnectionId, id: RequestId, actions: &mut Actions) {
        if self.queues.iter_mut().any(|queue| queue.remove(connection, id).is_some()) {
            send_refusal(actions, connection, id, Refusal::Cancelled);
        } else if let Some(response) = self.active.get_mut(&(connection, id)) {
            response.is_cancelled = true;
        }
    }

    pub(crate) fn handle_served(
        &mut self,
        now: Now,
        connection: ConnectionId,
        id: RequestId,
        result: Result<Buffer, Refusal>,
        actions: &mut Actions,
    ) {
        let Some(response) = self.active.get_mut(&(connection, id)) else { return };
        match if response.is_cancelled { Err(Refusal::Cancelled) } else { result } {
            Ok(payload) => {
                response.byte_count = (payload.len() as u64).max(MIN_REQUEST_BYTES);
                if response.is_size_predicted {
                    let typical_bytes = &mut self.typical_bytes[response.class as usize];
                    *typical_bytes = (*typical_bytes + response.byte_count) / 2;
                }
                let (class, byte_count) = (response.class, response.byte_count);
                let probe_offset = if class == Class::Bulk {
                    self.add_to_backlog(now.monotonic, connection, byte_count)
                } else {
                    None
                };
                let timeout = (self.estimate_time(self.count_active_bytes()) * 3)
                    .clamp(MIN_STALL_TIMEOUT, MAX_STALL_TIMEOUT);
                self.active.entry((connection, id)).and_modify(|response| {
                    (response.stalls_at, response.probe_offset) =
                        (Some(now.monotonic + timeout), probe_offset)
                });
                actions.push(Action::Send { connection, message: Message::Data { id, payload } });
            }
            Err(refusal) => {
                self.finish_response((connection, id));
                send_refusal(actions, connection, id, refusal);
            }
        }
        self.start_responses(now.monotonic, actions);
    }

    pub(crate) fn handle_sent(
        &mut self,
        now: Now,
        connection: ConnectionId,
        id: RequestId,
        actions: &mut Actions,
    ) {
        let Some(response) = self.finish_response((connection, id)) else { return };
        // A control frame would overtake a payload that is still in the driver.
        if let Some(offset) = response.probe_offset {
            actions.send_control(connection, Control::Probe { offset });
        }
        // A response that fits in a socket buffer leaves at once, and says nothing about the uplink.
        if response.class == Class::Bulk || response.byte_count >= self.typical_bytes[Class::Bulk as usize] {
            self.uplink.record_response(response.started_at, now.monotonic, response.byte_count);
        }
        if response.class == Class::Bulk {
            self.concurrency.record_response(response.started_at, now.monotonic);
        }
        if let Some(client) = self.clients.get_mut(&connection) {
            let is_prompt = now.monotonic <= response.started_at + ACTIVE_TIME;
            client.window =
                if is_prompt { client.window + 1 } else { client.window / 2 }.clamp(1, MAX_CLIENT_WINDOW);
        }
        self.start_responses(now.monotonic, actions);
        // The estimate of the uplink may have fallen.
        self.shed_excess(now.monotonic, response.class, connection, actions);
    }

    pub(crate) fn handle_probe_reply(
        &mut self,
        now: Now,
        connection: ConnectionId,
        offset: u64,
        actions: &mut Actions,
    ) {
        self.backlog.handle_reply(now.monotonic, connection, offset);
        self.start_responses(now.monotonic, actions);
    }

    pub(crate) fn handle_left(&mut self, now: Now, connection: ConnectionId, actions: &mut Actions) {
        if self.clients.remove(&connection).is_some() {
            for queue in &mut self.queues {
                queue.remove_client(connection);
            }
            self.active.retain(|key, _| key.0 != connection);
            self.stalled.retain(|key, _| key.0 != connection);
            self.start_responses(now.monotonic, actions);
        }
    }

    /// Sets aside the responses that have stalled, and the probes that have timed out.
    pub(crate) fn poll(&mut self, now: Now, actions: &mut Actions) {
        let now = now.monotonic;
        let has_stalled = |_: &ResponseKey, response: &mut ActiveResponse| {
            response.stalls_at.is_some_and(|stalls_at| stalls_at <= now)
        };
        let newly_stalled: Vec<_> = self.active.extract_if(.., has_stalled).collect();
        if !self.backlog.expire_probes(now) && newly_stalled.is_empty() {
            return;
        }
        for ((connection, id), response) in newly_stalled {
            self.stalled.insert((connection, id), response);
            self.clients.entry(connection).and_modify(|client| client.stalled_count += 1);
            for class in [Class::Priority, Class::Bulk] {
                for refused in self.queues[class as usize].remove_client(connection) {
                    self.send_busy(now, class, connection, refused.id, actions);
                }
            }
        }
        while self.stalled.len() > 1
            && self.stalled.values().map(|response| response.byte_count).sum::<u64>() > MAX_STALLED_BYTES
            && let Some((&(connection, _), _)) =
                self.stalled.iter().min_by_key(|(_, response)| response.started_at)
        {
            // The client keeps its `stalled_count`, so it is refused until the connection has ended.
            self.stalled.retain(|key, _| key.0 != connection);
            actions.push(Action::Disconnect(connection));
        }
        self.start_responses(now, actions);
    }

    pub(crate) fn get_next_timeout(&self) -> Option<Duration> {
        self.active
            .values()
            .filter_map(|response| response.stalls_at)
            .chain(self.backlog.get_next_timeout())
            .min()
    }

    /// Counts a droplet that goes to the driver, and returns the offset of the probe that must follow it, if any.
    fn add_to_backlog(&mut self, now: Duration, connection: ConnectionId, byte_count: u64) -> Option<u64> {
        self.contention.record_response(now, connection);
        let client = self.clients.get(&connection).filter(|_| self.uses_probes())?;
        let target_delay = if self.is_rebuilding {
            client.round_trip_time + REBUILDING_BACKLOG_TIME
        } else {
            // Distant or overloaded clients reply late behind any backlog.
            let base_delay = self.backlog.get_base_delay();
            (client.round_trip_time + BACKLOG_TIME).max(base_delay + base_delay.max(MIN_BACKLOG_TIME))
        };
        self.backlog.add_response(now, connection, byte_count, target_delay)
    }

    fn start_responses(&mut self, now: Duration, actions: &mut Actions) {
        for class in [Class::Priority, Class::Bulk] {
            let index = class as usize;
            while self.queues[index].get_request_count() > 0
                && self.has_active_capacity(class)
                && (class == Class::Priority || self.has_backlog_capacity())
                && let Some((connection, queued)) = self.queues[index].pop_next(|connection| {
                    let client = &self.clients[&connection];
                    let is_own =
                        |response: &&ActiveResponse| (response.flow, response.class) == (client.flow, class);
                    self.active.values().filter(is_own).count() < client.window
                })
            {
                let QueuedRequest { id, request, estimated_bytes, .. } = queued;
                // A reused id would make the outcomes of two jobs indistinguishable.
                if self.active.contains_key(&(connection, id)) {
                    send_refusal(actions, connection, id, Refusal::Unavailable);
                    continue;
                }
                let response = ActiveResponse {
                    flow: self.clients[&connection].flow,
                    class,
                    byte_count: estimated_bytes,
                    is_size_predicted: matches!(request, Request::Bodies { .. } | Request::Droplet { .. }),
                    is_cancelled: false,
                    started_at: now,
                    stalls_at: None,
                    probe_offset: None,
                };
                self.active.insert((connection, id), response);
                actions.run_job(Job::Serve { connection, id, request });
            }
        }
        if self.queues[Class::Bulk as usize].get_request_count() > 0 && !self.has_active_capacity(Class::Bulk)
        {
            self.concurrency.note_delay();
        }
    }

    /// Refuses the requests of the clients that are furthest past their share, until the queue fits.
    fn shed_excess(&mut self, now: Duration, class: Class, newest: ConnectionId, actions: &mut Actions) {
        while self.is_queue_overfull(class)
            && let Some((connection, refused)) = self.queues[class as usize].pop_last(newest)
        {
            self.send_busy(now, class, connection, refused.id, actions);
        }
    }

    fn finish_response(&mut self, key: ResponseKey) -> Option<ActiveResponse> {
        let client = self.clients.get_mut(&key.0)?;
        self.active.remove(&key).or_else(|| self.stalled.remove(&key).inspect(|_| client.stalled_count -= 1))
    }

    fn has_active_capacity(&self, class: Class) -> bool {
        let min_count = match class {
            Class::Priority => MIN_ACTIVE_PRIORITY_COUNT,
            Class::Bulk => self.concurrency.get_limit(),
        };
        self.active.values().filter(|response| response.class == class).count() < min_count
            || (self.active.len() < MAX_ACTIVE_COUNT
                && self.count_active_bytes() < self.estimate_bytes(ACTIVE_TIME).min(MAX_ACTIVE_BYTES))
    }

    fn is_queue_overfull(&self, class: Class) -> bool {
        let queue = &self.queues[class as usize];
        queue.get_request_count() > MAX_QUEUED_COUNT
            || (queue.get_request_count() > MIN_QUEUED_COUNT
                && queue.get_queued_bytes() > self.estimate_bytes(QUEUE_TIME))
    }

    fn count_active_bytes(&self) -> u64 {
        self.active.values().map(|response| response.byte_count).sum()
    }

    fn has_backlog_capacity(&self) -> bool {
        let reading = self
            .active
            .values()
            .filter(|response| response.class == Class::Bulk && response.stalls_at.is_none());
        !self.uses_probes() || self.backlog.has_capacity(reading.map(|response| response.byte_count).sum())
    }

    fn uses_probes(&self) -> bool {
        self.is_rebuilding
            || (self.contention.is_contended()
                && self.typical_bytes[Class::Bulk as usize] <= MAX_PROBED_DROPLET_BYTES)
    }

    /// The bytes that the uplink carries in `duration`.
    fn estimate_bytes(&self, duration: Duration) -> u64 {
        (self.get_bytes_per_s() * duration.as_secs_f64()) as u64
    }

    fn estimate_time(&self, byte_count: u64) -> Duration {
        Duration::from_secs_f64(byte_count as f64 / self.get_bytes_per_s())
    }

    /// Socket buffers make the meter overestimate the rate, so a lower one from probes replaces it.
    fn get_bytes_per_s(&self) -> f64 {
        let probed_bytes_per_s = self.backlog.get_bytes_per_s().filter(|_| self.uses_probes());
        self.uplink.get_bytes_per_s().min(probed_bytes_per_s.unwrap_or(f64::INFINITY))
    }

    /// The retry time is when half of the queue will have drained, so that the uplink does not idle. Among many
    /// clients it is the client's turn after that.
    fn send_busy(
        &mut self,
        now: Duration,
        class: Class,
        connection: ConnectionId,
        id: RequestId,
        actions: &mut Actions,
    ) {
        let queued_bytes = self.queues[class as usize].get_queued_bytes();
        let mut delay =
            if self.uplink.is_measured() { self.estimate_time(queued_bytes / 2) } else { Duration::ZERO };
        let response_time = self.estimate_time(self.typical_bytes[class as usize]);
        // Slow clients also lower the measured rate, so only a full window shows that the uplink is the limit.
        let has_turns =
            class == Class::Bulk && self.contention.is_contended() && !self.has_backlog_capacity();
        match self.clients.get_mut(&connection) {
            Some(client) if client.stalled_count > 0 => delay = delay.max(MIN_STALL_TIMEOUT),
            Some(client) if has_turns => {
                if client.turn_at <= now {
                    client.turn_at =
                        self.contention.reserve_turn(now + delay, now + MAX_RETRY_DELAY, response_time);
                }
                delay = client.turn_at - now;
            }
            _ => {}
        }
        send_refusal(actions, connection, id, create_busy(delay));
    }
}

fn create_busy(delay: Duration) -> Refusal {
    Refusal::Busy { retry_after_ms: delay.clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY).as_millis() as u32 }
}

fn send_refusal(actions: &mut Actions, connection: ConnectionId, id: RequestId, refusal: Refusal) {
    actions.send_control(connection, Control::Refuse { id, refusal });
}
