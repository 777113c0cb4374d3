//! Admission and scheduling of the requests of peers.
//!
//! A request waits in a fair queue, and is *active* from its `Job::Serve` until the driver has sent the data.
//! Both stages are bounded in time at the measured uplink rate. An active response that takes far longer than
//! that rate explains is *stalled*: its client gets nothing more, and it stops counting against other clients.

mod concurrency;
mod fair_queue;
#[cfg(test)]
mod tests;
mod uplink;

use std::collections::BTreeMap;
use std::time::Duration;

use cistern_code::Buffer;

use self::concurrency::ConcurrencyProbe;
use self::fair_queue::{FairQueue, FlowId, QueuedRequest};
use self::uplink::UplinkMeter;
use crate::event::{Action, Actions};
use crate::ids::{ConnectionId, Now, RequestId};
use crate::job::Job;
use crate::message::{Control, MAX_BODIES_PER_REQUEST, MAX_HEADERS_PER_REQUEST, Message, Refusal, Request};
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

/// The least that a request is charged, for its job and its read.
const MIN_REQUEST_BYTES: u64 = 1 << 10;
const ESTIMATED_HEADER_BYTES: u64 = 48;
const ESTIMATED_MANIFEST_BYTES: u64 = 16 << 10;
const MIN_RETRY_DELAY: Duration = Duration::from_millis(20);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(5);

/// The droplet rate of a node that rebuilds: 1 Mbit/s, which leaves most of a home uplink free.
const REBUILDING_BYTES_PER_S: f64 = 125e3;

/// Classes in the order in which they are served.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Class {
    /// Headers, bodies, manifests and droplet samples.
    Priority,
    /// Whole droplets.
    Bulk,
}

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
}

#[derive(Debug)]
struct Client {
    flow: FlowId,
    /// The client is served while its flow has fewer active responses of a class than this.
    window: usize,
    stalled_count: usize,
}

type ResponseKey = (ConnectionId, RequestId);

/// Decides which requests to serve, and when.
#[derive(Debug)]
pub(crate) struct ServeQueue {
    queues: [FairQueue; 2],
    clients: BTreeMap<ConnectionId, Client>,
    active: BTreeMap<ResponseKey, ActiveResponse>,
    stalled: BTreeMap<ResponseKey, ActiveResponse>,
    /// Moving averages of the size of responses with bodies, and with a droplet.
    typical_bytes: [u64; 2],
    uplink: UplinkMeter,
    concurrency: ConcurrencyProbe,
    /// While the node rebuilds, the earliest time at which it accepts another droplet request.
    next_paced_at: Option<Duration>,
}

impl ServeQueue {
    pub(crate) fn new() -> Self {
        Self {
            queues: Default::default(),
            clients: BTreeMap::new(),
            active: BTreeMap::new(),
            stalled: BTreeMap::new(),
            typical_bytes: [32 << 10; 2],
            uplink: UplinkMeter::new(),
            concurrency: ConcurrencyProbe::new(),
            next_paced_at: None,
        }
    }

    /// Paces droplets while the node rebuilds. Its own requests share the uplink with them, and socket buffers
    /// hide that queue from [`UplinkMeter`].
    pub(crate) fn set_rebuilding(&mut self, is_rebuilding: bool) {
        self.next_paced_at = is_rebuilding.then(|| self.next_paced_at.unwrap_or_default());
    }

    pub(crate) fn handle_request(
        &mut self,
        now: Now,
        connection: ConnectionId,
        peer: &PeerInfo,
        id: RequestId,
        request: Request,
        actions: &mut Actions,
    ) {
        let Some((class, estimated_bytes)) = self.classify_request(&request) else {
            tracing::debug!(key = %peer.key, address = %peer.address, ?request, "refused a request past the limits");
            return send_refusal(actions, connection, id, Refusal::Unavailable);
        };
        if let (Class::Bulk, Some(next_paced_at)) = (class, &mut self.next_paced_at) {
            if now.monotonic < *next_paced_at {
                let retry_after_ms = MAX_RETRY_DELAY.as_millis() as u32;
                return send_refusal(actions, connection, id, Refusal::Busy { retry_after_ms });
            }
            *next_paced_at =
                now.monotonic + Duration::from_secs_f64(estimated_bytes as f64 / REBUILDING_BYTES_PER_S);
        }
        let flow = FlowId::new(connection, peer);
        let client = self.clients.entry(connection).or_insert(Client { flow, window: 1, stalled_count: 0 });
        if client.stalled_count > 0
            || self.queues[class as usize].get_client_request_count(connection) >= MAX_CLIENT_QUEUED_COUNT
        {
            return self.send_busy(class, connection, id, actions);
        }
        self.queues[class as usize].push(connection, flow, QueuedRequest { id, request, estimated_bytes });
        self.start_responses(now.monotonic, actions);
        self.shed_excess(class, connection, actions);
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
                let timeout = (self.uplink.estimate_time(self.count_active_bytes()) * 3)
                    .clamp(MIN_STALL_TIMEOUT, MAX_STALL_TIMEOUT);
                self.active
                    .entry((connection, id))
                    .and_modify(|response| response.stalls_at = Some(now.monotonic + timeout));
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
        self.shed_excess(response.class, connection, actions);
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

    /// Sets aside the responses that have stalled.
    pub(crate) fn poll(&mut self, now: Now, actions: &mut Actions) {
        let has_stalled = |_: &ResponseKey, response: &mut ActiveResponse| {
            response.stalls_at.is_some_and(|stalls_at| stalls_at <= now.monotonic)
        };
        let newly_stalled: Vec<_> = self.active.extract_if(.., has_stalled).collect();
        if newly_stalled.is_empty() {
            return;
        }
        for ((connection, id), response) in newly_stalled {
            self.stalled.insert((connection, id), response);
            self.clients.entry(connection).and_modify(|client| client.stalled_count += 1);
            for class in [Class::Priority, Class::Bulk] {
                for refused in self.queues[class as usize].remove_client(connection) {
                    self.send_busy(class, connection, refused.id, actions);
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
        self.start_responses(now.monotonic, actions);
    }

    pub(crate) fn get_next_timeout(&self) -> Option<Duration> {
        self.active.values().filter_map(|response| response.stalls_at).min()
    }

    /// Returns the class and the estimated response size, or `None` for a request past the limits.
    fn classify_request(&self, request: &Request) -> Option<(Class, u64)> {
        let [body_bytes, droplet_bytes] = self.typical_bytes;
        let count_items = |range: &std::ops::Range<u64>, limit| {
            range.end.checked_sub(range.start).filter(|count| (1..=limit).contains(count))
        };
        let (class, byte_count) = match request {
            Request::Headers { heights } => {
                (Class::Priority, count_items(heights, MAX_HEADERS_PER_REQUEST)? * ESTIMATED_HEADER_BYTES)
            }
            Request::Bodies { heights } => {
                count_items(heights, MAX_BODIES_PER_REQUEST).map(|_| (Class::Priority, body_bytes))?
            }
            Request::Droplet { .. } => (Class::Bulk, droplet_bytes),
            Request::Manifest { .. } => (Class::Priority, ESTIMATED_MANIFEST_BYTES),
            Request::DropletHashes { .. } => (Class::Priority, MIN_REQUEST_BYTES),
            Request::RepairList { .. } => (Class::Priority, MIN_REQUEST_BYTES),
            Request::DropletRange { range, .. } => {
                (Class::Priority, count_items(range, u64::MAX)?.min(droplet_bytes))
            }
        };
        Some((class, byte_count.max(MIN_REQUEST_BYTES)))
    }

    fn start_responses(&mut self, now: Duration, actions: &mut Actions) {
        for class in [Class::Priority, Class::Bulk] {
            let index = class as usize;
            while self.queues[index].get_request_count() > 0
                && self.has_active_capacity(class)
                && let Some((connection, queued)) = self.queues[index].pop_next(|connection| {
                    let client = &self.clients[&connection];
                    let is_own =
                        |response: &&ActiveResponse| (response.flow, response.class) == (client.flow, class);
                    self.active.values().filter(is_own).count() < client.window
                })
            {
                let QueuedRequest { id, request, estimated_bytes } = queued;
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
    fn shed_excess(&mut self, class: Class, newest: ConnectionId, actions: &mut Actions) {
        while self.is_queue_overfull(class)
            && let Some((connection, refused)) = self.queues[class as usize].pop_last(newest)
        {
            self.send_busy(class, connection, refused.id, actions);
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
                && self.count_active_bytes() < self.uplink.estimate_bytes(ACTIVE_TIME).min(MAX_ACTIVE_BYTES))
    }

    fn is_queue_overfull(&self, class: Class) -> bool {
        let queue = &self.queues[class as usize];
        queue.get_request_count() > MAX_QUEUED_COUNT
            || (queue.get_request_count() > MIN_QUEUED_COUNT
                && queue.get_queued_bytes() > self.uplink.estimate_bytes(QUEUE_TIME))
    }

    fn count_active_bytes(&self) -> u64 {
        self.active.values().map(|response| response.byte_count).sum()
    }

    /// The retry time is when half of the queue will have drained, so that the uplink does not idle.
    fn send_busy(&self, class: Class, connection: ConnectionId, id: RequestId, actions: &mut Actions) {
        let is_stalled = self.clients.get(&connection).is_some_and(|client| client.stalled_count > 0);
        let min_delay = if is_stalled { MIN_STALL_TIMEOUT } else { MIN_RETRY_DELAY };
        let queued_bytes = self.queues[class as usize].get_queued_bytes();
        let delay =
            if self.uplink.is_measured() { self.uplink.estimate_time(queued_bytes / 2) } else { min_delay };
        let retry_after_ms = delay.clamp(min_delay, MAX_RETRY_DELAY).as_millis() as u32;
        send_refusal(actions, connection, id, Refusal::Busy { retry_after_ms });
    }
}

fn send_refusal(actions: &mut Actions, connection: ConnectionId, id: RequestId, refusal: Refusal) {
    actions.send_control(connection, Control::Refuse { id, refusal });
}
