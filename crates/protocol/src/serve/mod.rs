//! The serving policy: one fair queue, behind one window that covers every response.
//!
//! A response counts against the window from its `Job::Serve` until its client has echoed a marker that follows
//! it, or until it has taken so long that the client must be the cause.

mod class;
mod fair_queue;
#[cfg(test)]
mod tests;
mod uplink;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use cistern_code::Buffer;
use rustc_hash::FxHashMap;

use self::class::{Class, Classifier, MIN_REQUEST_BYTES};
use self::fair_queue::{FairQueue, FlowId, QueuedRequest};
use self::uplink::{PathDelay, SOCKET_BUFFER_BYTES, UplinkWindow};
use crate::peers::PeerInfo;
use crate::wire::event::{Action, Actions};
use crate::wire::ids::{ConnectionId, RequestId};
use crate::wire::job::Job;
use crate::wire::message::{Control, MAX_OUTSTANDING_REQUESTS, Message, Refusal, Request};

/// Past this much memory in unsent responses, the client that has not read for longest is disconnected.
const MAX_STALLED_BYTES: u64 = 32 << 20;
/// The window waits this long for an echo, beyond the uplink's own delay.
const MAX_ROUND_TRIP: Duration = Duration::from_millis(700);
const BUSY: Refusal = Refusal::Busy { retry_after_ms: 2000 };

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    /// Its job runs.
    Reading { is_cancelled: bool },
    /// It is in the driver's queue.
    Sending,
    /// It left the driver at this time.
    Sent(Duration),
}

#[derive(Debug)]
struct Response {
    /// `estimated_bytes` is exact once the job has ended.
    queued: QueuedRequest,
    stage: Stage,
    /// When it leaves the window.
    expires_at: Duration,
    awaits_echo: bool,
    /// When it entered the driver's queue.
    started_at: Duration,
}

impl Response {
    fn get_window_bytes(&self, now: Duration) -> u64 {
        match self.stage {
            _ if now >= self.expires_at => 0,
            Stage::Sent(_) => self.queued.estimated_bytes.min(SOCKET_BUFFER_BYTES),
            _ => self.queued.estimated_bytes,
        }
    }
}

type ResponseKey = (ConnectionId, RequestId);

/// Decides which requests to serve, and when.
#[derive(Debug)]
pub(crate) struct ServeQueue {
    classifier: Classifier,
    queue: FairQueue,
    clients: FxHashMap<ConnectionId, PathDelay>,
    responses: BTreeMap<ResponseKey, Response>,
    uplink: UplinkWindow,
    /// The next expiry of a response, while requests wait.
    timeout: Option<Duration>,
}

impl ServeQueue {
    pub(crate) fn new() -> Self {
        let (queue, clients, responses, timeout) = Default::default();
        Self {
            classifier: Classifier::new(),
            queue,
            clients,
            responses,
            uplink: UplinkWindow::new(),
            timeout,
        }
    }

    pub(crate) fn set_next_height(&mut self, next_height: u64) {
        self.classifier.next_height = next_height;
    }

    /// Whether no request waits for the uplink.
    pub(crate) fn has_spare_capacity(&self) -> bool {
        self.queue.is_empty()
    }

    /// Whether a request for history waits for the uplink.
    pub(crate) fn has_bulk_backlog(&self) -> bool {
        self.queue.has_bulk_request()
    }

    pub(crate) fn handle_request(
        &mut self,
        now: Duration,
        (connection, peer): (ConnectionId, &PeerInfo),
        id: RequestId,
        request: Request,
        actions: &mut Actions,
    ) {
        let Some((class, estimated_bytes)) = self.classifier.classify_request(&request) else {
            tracing::debug!(key = %peer.key, address = %peer.address, ?request, "refused a request past the limits");
            return send_refusal(actions, connection, id, Refusal::Unavailable);
        };
        let must_yield = id.is_background() && !(self.queue.is_empty() && self.has_capacity(now, class));
        if must_yield || self.queue.count_requests(connection) >= MAX_OUTSTANDING_REQUESTS as usize {
            return send_refusal(actions, connection, id, BUSY);
        }
        self.clients.entry(connection).or_insert_with(|| {
            actions.send_control(connection, Control::Echo { id });
            PathDelay::Requested(now)
        });
        let flow = FlowId::new(connection, peer);
        self.queue.push(connection, QueuedRequest { id, request, flow, class, estimated_bytes });
        self.start_responses(now, actions);
    }

    pub(crate) fn handle_cancel(&mut self, connection: ConnectionId, id: RequestId, actions: &mut Actions) {
        if self.queue.remove_request(connection, id).is_some() {
            send_refusal(actions, connection, id, Refusal::Cancelled);
        } else if let Some(Response { stage: Stage::Reading { is_cancelled }, .. }) =
            self.responses.get_mut(&(connection, id))
        {
            *is_cancelled = true;
        }
    }

    pub(crate) fn handle_served(
        &mut self,
        now: Duration,
        key @ (connection, id): ResponseKey,
        result: Result<Buffer, Refusal>,
        actions: &mut Actions,
    ) {
        let Some(response) = self.responses.get_mut(&key) else { return };
        let is_cancelled = response.stage == Stage::Reading { is_cancelled: true };
        match if is_cancelled { Err(Refusal::Cancelled) } else { result } {
            Ok(payload) => {
                let (queued, byte_count) =
                    (&mut response.queued, (payload.len() as u64).max(MIN_REQUEST_BYTES));
                self.classifier.record_response(&queued.request, byte_count);
                self.queue.charge_flow(queued.flow, byte_count as f64 - queued.estimated_bytes as f64);
                queued.estimated_bytes = byte_count;
                (response.stage, response.started_at) = (Stage::Sending, now);
                let has_read = self
                    .clients
                    .get(&connection)
                    .is_some_and(|client| matches!(client, PathDelay::Measured(_)));
                response.expires_at = now + self.uplink.get_timeout(if has_read { byte_count } else { 0 });
                actions.push(Action::Send { connection, message: Message::Data { id, payload } });
                self.disconnect_stalled_client(now, actions);
            }
            Err(refusal) => {
                self.responses.remove(&key);
                send_refusal(actions, connection, id, refusal);
            }
        }
        self.start_responses(now, actions);
    }

    pub(crate) fn handle_sent(
        &mut self,
        now: Duration,
        key @ (connection, id): ResponseKey,
        actions: &mut Actions,
    ) {
        // While most of the window is free, an echo would cost both sides CPU time and change nothing.
        let awaits_echo = 2 * self.count_window_bytes(now, Class::Bulk) >= self.uplink.get_window_bytes();
        let Some(response) = self.responses.get_mut(&key) else {
            return;
        };
        let expires_at = now + MAX_ROUND_TRIP + self.uplink.get_timeout(SOCKET_BUFFER_BYTES);
        (response.stage, response.expires_at, response.awaits_echo) =
            (Stage::Sent(now), expires_at, awaits_echo);
        // A control frame would overtake a payload that is still in the driver, so the marker is sent only now.
        if awaits_echo {
            actions.send_control(connection, Control::Echo { id });
        }
        self.start_responses(now, actions);
    }

    pub(crate) fn handle_echo_reply(
        &mut self,
        now: Duration,
        key: ResponseKey,
        received_at_ms: u64,
        actions: &mut Actions,
    ) {
        let Some(client) = self.clients.get_mut(&key.0) else { return };
        let measure_times_s = |sent_at: Duration| {
            [now.as_secs_f64(), received_at_ms as f64 / 1e3].map(|end_s| end_s - sent_at.as_secs_f64())
        };
        if let PathDelay::Requested(sent_at) = *client {
            *client = PathDelay::Measured(measure_times_s(sent_at + self.uplink.get_standing_delay()));
            // The client reads, so its responses get their whole time.
            for (_, response) in self.responses.range_mut(get_key_range(key.0)) {
                response.expires_at =
                    response.expires_at.max(now + self.uplink.get_timeout(response.queued.estimated_bytes));
            }
        } else if let Some(&Response { stage: Stage::Sent(sent_at), ref queued, started_at, .. }) =
            self.responses.get(&key)
        {
            // A client can reply early, but cannot shorten the time that the socket took to accept each buffer.
            let buffer_count = queued.estimated_bytes.div_ceil(SOCKET_BUFFER_BYTES) as u32;
            let delay_s = client
                .measure_queueing_s(measure_times_s(sent_at))
                .max(((sent_at - started_at) / buffer_count).as_secs_f64());
            self.uplink.add_sample(delay_s, queued.estimated_bytes, (now - started_at).as_secs_f64());
            self.responses.remove(&key);
            // Earlier responses have left the uplink too, whether or not their clients reply.
            for response in self.responses.values_mut() {
                if matches!(response.stage, Stage::Sent(time) if time < sent_at) {
                    response.expires_at = response.expires_at.min(now);
                }
            }
            self.start_responses(now, actions);
        }
    }

    pub(crate) fn handle_left(&mut self, now: Duration, connection: ConnectionId, actions: &mut Actions) {
        if self.clients.remove(&connection).is_some() {
            self.queue.remove_client(connection);
            self.responses.retain(|key, _| key.0 != connection);
            self.start_responses(now, actions);
        }
    }

    pub(crate) fn poll(&mut self, now: Duration, actions: &mut Actions) {
        if self.timeout.is_some_and(|timeout| now >= timeout) {
            self.start_responses(now, actions);
        }
    }

    pub(crate) fn get_next_timeout(&self) -> Option<Duration> {
        self.timeout
    }

    fn start_responses(&mut self, now: Duration, actions: &mut Actions) {
        // A late echo still measures the delay, up to a limit that bounds the memory for clients that never reply.
        const ECHO_TIMEOUT: Duration = Duration::from_secs(5);
        self.responses.retain(|_, response| {
            let grace_period = if response.awaits_echo { ECHO_TIMEOUT } else { Duration::ZERO };
            !matches!(response.stage, Stage::Sent(_)) || now < response.expires_at + grace_period
        });
        while !self.queue.is_empty() {
            let has_capacity = [Class::Urgent, Class::Bulk].map(|class| self.has_capacity(now, class));
            // The link is shared by connection. A flow thus sends one response at a time while others wait, or
            // many connections would multiply its share.
            let sending =
                || self.responses.iter().filter(|(_, response)| !matches!(response.stage, Stage::Sent(_)));
            let is_contended = self.queue.count_clients() > 1;
            let is_eligible = |connection, head: &QueuedRequest| {
                has_capacity[head.class as usize]
                    && !sending().any(|(key, response)| match now < response.expires_at {
                        true => {
                            is_contended
                                && (response.queued.flow, response.queued.class) == (head.flow, head.class)
                        }
                        false => key.0 == connection,
                    })
            };
            let Some((connection, queued)) = self.queue.pop_next(now, is_eligible) else { break };
            let (id, stage) = (queued.id, Stage::Reading { is_cancelled: false });
            // A reused id would make the outcomes of two jobs indistinguishable.
            if self.responses.contains_key(&(connection, id)) {
                send_refusal(actions, connection, id, Refusal::Unavailable);
                continue;
            }
            actions.run_job(Job::Serve { connection, id, request: queued.request.clone() });
            let response =
                Response { queued, stage, expires_at: Duration::MAX, awaits_echo: false, started_at: now };
            self.responses.insert((connection, id), response);
        }
        let expiries = self.responses.values().map(|response| response.expires_at);
        self.timeout =
            (!self.queue.is_empty()).then(|| expiries.filter(|&expires_at| expires_at > now).min()).flatten();
    }

    fn has_capacity(&self, now: Duration, class: Class) -> bool {
        self.count_window_bytes(now, class) < self.uplink.get_window_bytes()
    }

    /// The bytes that a response of `class` waits for. An urgent one does not wait for bulk data.
    fn count_window_bytes(&self, now: Duration, class: Class) -> u64 {
        let responses =
            self.responses.values().filter(|response| class == Class::Bulk || response.queued.class == class);
        responses.map(|response| response.get_window_bytes(now)).sum()
    }

    fn disconnect_stalled_client(&mut self, now: Duration, actions: &mut Actions) {
        let sending = self.responses.iter().filter(|(_, response)| response.stage == Stage::Sending);
        let unsent_bytes: u64 = sending.clone().map(|(_, response)| response.queued.estimated_bytes).sum();
        if unsent_bytes > MAX_STALLED_BYTES
            && let Some((&(connection, _), response)) =
                sending.min_by_key(|(_, response)| response.expires_at)
            && now >= response.expires_at
        {
            self.queue.remove_client(connection);
            self.responses.retain(|key, _| key.0 != connection);
            actions.push(Action::Disconnect(connection));
        }
    }
}

fn get_key_range(connection: ConnectionId) -> RangeInclusive<ResponseKey> {
    (connection, RequestId(0))..=(connection, RequestId(u64::MAX))
}

fn send_refusal(actions: &mut Actions, connection: ConnectionId, id: RequestId, refusal: Refusal) {
    actions.send_control(connection, Control::Refuse { id, refusal });
}
