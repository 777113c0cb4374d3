//! The requests that have no response yet, and their deadlines.

use std::collections::BTreeMap;
use std::time::Duration;

use cistern_code::MAX_MANIFEST_BYTES;

use super::link::Link;
use super::peer::Peers;
use crate::event::{Action, Actions};
use crate::ids::{ConnectionId, RequestId};
use crate::message::{
    Control, MAX_CERTIFICATE_PAYLOAD_BYTES, MAX_HEADER_PAYLOAD_BYTES, MAX_SHARD_PAYLOAD_BYTES, Refusal,
    Request,
};

/// A request lags once both its age and its remaining time exceed this many typical latencies.
const LAG_FACTOR: f64 = 2.0;
/// Scheduling noise on the hosts, which no deadline goes below.
const LAG_MARGIN_S: f64 = 0.02;
/// A lagging request is overdue once its remaining time exceeds this many typical latencies.
const OVERDUE_FACTOR: f64 = 8.0;
const OVERDUE_MARGIN_S: f64 = 1.0;
/// The most that a peer's own record extends a deadline by. A peer that answers each request just in time
/// would otherwise gain a longer deadline with each one, and hold back a new block for that long.
const MAX_USUAL_TIME_S: f64 = 10.0;
/// An overdue request costs its peer the connection at this many typical latencies.
const TIMEOUT_FACTOR: f64 = 30.0;
const TIMEOUT_MARGIN_S: f64 = 20.0;
/// The most memory in the partial payloads of overdue requests. No window counts them, and every peer can hold
/// a header payload open. Past it, the peer with the largest one times out early.
const MAX_OVERDUE_BYTES: u64 = 32 << 20;
/// The longest retry time that a `Busy` refusal can impose.
const MAX_RETRY_AFTER: Duration = Duration::from_secs(10);
/// A full window still admits one request in this interval. Slow senders and a slow local link look the
/// same until another peer is tried.
const OVERCOMMIT_DELAY: Duration = Duration::from_millis(40);
/// How far such requests may exceed the window.
const MAX_OVERCOMMIT_BYTES: u64 = 6 << 20;
/// Beyond that, the interval is the time for the requested bytes at this rate. Slow senders thus cannot close the
/// window, and a slow link still limits it.
const OVERCOMMIT_BYTES_PER_S: f64 = (2 << 20) as f64;
/// A response is limited by its sender once it is this many times older than a later one was on completion.
const OVERTAKEN_FACTOR: f64 = 4.0;

/// The component that gets a request's response.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Requester {
    Headers,
    Bodies,
    Certificates,
    Reads,
    Rebuild,
    Saving,
    Manifests,
    Coverage,
    RepairLists,
}

/// How late a request is. Only `Overdue` is final.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Lateness {
    OnTime,
    /// Clearly slower than typical: it no longer counts against the link's window.
    Lagging,
    /// Given up on: the data is requested elsewhere. A response is still used if it arrives.
    Overdue,
}

#[derive(Clone, Debug)]
pub(crate) struct PendingRequest {
    pub(crate) id: RequestId,
    pub(crate) connection: ConnectionId,
    pub(crate) requester: Requester,
    pub(crate) request: Request,
    pub(crate) lateness: Lateness,
    /// The response's size; an estimate for headers and manifests.
    pub(crate) byte_count: u64,
    received_bytes: u64,
    sent_at: Duration,
    progress_at: Duration,
    /// How long the peer's earlier responses took, which a slow but steady peer is allowed again.
    usual_time_s: f64,
    /// The lowest latency of a later request of similar size, which shows what the local link allows.
    overtaking_latency_s: f64,
    is_cancelled: bool,
}

impl PendingRequest {
    /// Extrapolates the rate so far. A sender that has gone silent is expected to stay so for twice as long.
    pub(crate) fn estimate_remaining_s(&self, now: Duration) -> f64 {
        let silence_s = 2.0 * now.saturating_sub(self.progress_at).as_secs_f64();
        if self.received_bytes == 0 {
            return silence_s.max(self.usual_time_s - self.get_age_s(now));
        }
        let remaining_ratio =
            self.byte_count.saturating_sub(self.received_bytes) as f64 / self.received_bytes as f64;
        // The first bytes may have waited in a queue, so a small sample does not predict a slow transfer.
        silence_s.max(self.get_age_s(now) * remaining_ratio.min(4.0))
    }

    pub(crate) fn get_age_s(&self, now: Duration) -> f64 {
        now.saturating_sub(self.sent_at).as_secs_f64()
    }

    /// Whether the response has started, has not stopped for most of its age, and may be limited by the link.
    pub(crate) fn is_receiving(&self, now: Duration) -> bool {
        self.received_bytes > 0
            && now.saturating_sub(self.progress_at) <= self.progress_at - self.sent_at
            && !self.is_overtaken(now)
    }

    /// Whether a later response was so much faster that the local link cannot be what delays this one.
    pub(crate) fn is_overtaken(&self, now: Duration) -> bool {
        self.get_age_s(now) > OVERTAKEN_FACTOR * self.overtaking_latency_s
    }

    fn classify_lateness(&self, now: Duration, typical_s: f64) -> Lateness {
        let (age_s, remaining_s) = (self.get_age_s(now), self.estimate_remaining_s(now));
        if age_s.max(remaining_s) > OVERDUE_FACTOR * typical_s + 2.0 * self.usual_time_s + OVERDUE_MARGIN_S {
            Lateness::Overdue
        } else if age_s.min(remaining_s) > LAG_FACTOR * typical_s + LAG_MARGIN_S {
            Lateness::Lagging
        } else {
            Lateness::OnTime
        }
    }

    fn send_cancel(&mut self, actions: &mut Actions) {
        if !self.is_cancelled && self.received_bytes == 0 {
            self.is_cancelled = true;
            actions.send_control(self.connection, Control::Cancel { id: self.id });
        }
    }
}

/// A droplet that has arrived.
#[derive(Clone, Copy, Debug)]
struct Completion {
    id: RequestId,
    byte_count: u64,
    latency_s: f64,
}

/// What [`Requests::check_deadlines`] found.
#[derive(Debug, Default)]
pub(crate) struct DeadlineReport {
    /// The requests whose lateness rose.
    pub(crate) late_requests: Vec<PendingRequest>,
    pub(crate) timed_out_connections: Vec<ConnectionId>,
}

#[derive(Debug)]
pub(crate) struct Requests {
    pub(crate) link: Link,
    pending: BTreeMap<RequestId, PendingRequest>,
    next_id: u64,
    /// The bytes of the requests that are on time.
    active_bytes: u64,
    /// The bytes of the requests whose responses were arriving at the last deadline check. Silent and dripping
    /// peers put no load on the link, so they cannot extend the deadlines.
    receiving_bytes: u64,
    /// The droplet with the lowest latency since the last deadline check.
    fastest_completion: Option<Completion>,
    last_sent_at: Duration,
}

impl Requests {
    pub(crate) fn new(now: Duration) -> Self {
        Self {
            link: Link::new(now),
            pending: BTreeMap::new(),
            next_id: 0,
            active_bytes: 0,
            receiving_bytes: 0,
            fastest_completion: None,
            last_sent_at: now,
        }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.pending.is_empty()
    }

    pub(crate) fn get(&self, id: RequestId) -> Option<&PendingRequest> {
        self.pending.get(&id)
    }

    /// Whether the link's window admits another request of `request_bytes`.
    pub(crate) fn has_capacity(&self, now: Duration, request_bytes: u64) -> bool {
        let idle_time = now.saturating_sub(self.last_sent_at);
        let probe_bytes = if idle_time >= OVERCOMMIT_DELAY { MAX_OVERCOMMIT_BYTES } else { 0 };
        let window_bytes = self.link.get_window_bytes(request_bytes) + probe_bytes;
        self.active_bytes < window_bytes.max((idle_time.as_secs_f64() * OVERCOMMIT_BYTES_PER_S) as u64)
    }

    pub(crate) fn get_typical_latency_s(&self, request_bytes: u64) -> f64 {
        self.link.get_typical_latency_s(request_bytes, self.receiving_bytes)
    }

    /// The latency to expect of a typical peer whose queue is empty.
    pub(crate) fn get_unloaded_latency_s(&self, request_bytes: u64) -> f64 {
        self.link
            .get_unloaded_latency_s(request_bytes)
            .max(self.link.get_transfer_time_s(self.receiving_bytes))
    }

    /// Registers a request, and returns the action that sends it.
    pub(crate) fn create(
        &mut self,
        now: Duration,
        peers: &mut Peers,
        connection: ConnectionId,
        requester: Requester,
        request: Request,
        byte_count: u64,
    ) -> (RequestId, Action) {
        let id = RequestId(self.next_id);
        self.next_id += 1;
        self.active_bytes += byte_count;
        self.last_sent_at = now;
        let peer = peers.get_mut(connection).expect("requests go to connected peers");
        peer.record_request(now);
        let max_payload_bytes = match request {
            Request::Headers { .. } => MAX_HEADER_PAYLOAD_BYTES,
            Request::Manifest { .. } => MAX_MANIFEST_BYTES,
            Request::CertificateIndex { .. } | Request::Certificates { .. } => MAX_CERTIFICATE_PAYLOAD_BYTES,
            Request::CertificateShards { .. } => MAX_SHARD_PAYLOAD_BYTES,
            _ => byte_count,
        };
        let action = Action::Request { connection, id, request: request.clone(), max_payload_bytes };
        let pending = PendingRequest {
            id,
            connection,
            requester,
            request,
            lateness: Lateness::OnTime,
            byte_count,
            received_bytes: 0,
            sent_at: now,
            progress_at: now,
            usual_time_s: peer.get_service_time_s(byte_count).unwrap_or(0.0).min(MAX_USUAL_TIME_S),
            overtaking_latency_s: f64::INFINITY,
            is_cancelled: false,
        };
        self.pending.insert(id, pending);
        (id, action)
    }

    /// Asks the peer not to send the response, unless it has started to.
    pub(crate) fn cancel(&mut self, id: RequestId, actions: &mut Actions) {
        if let Some(pending) = self.pending.get_mut(&id) {
            pending.send_cancel(actions);
        }
    }

    pub(crate) fn record_progress(
        &mut self,
        now: Duration,
        connection: ConnectionId,
        id: RequestId,
        received_bytes: u64,
    ) {
        let Some(pending) = self.pending.get_mut(&id).filter(|pending| pending.connection == connection)
        else {
            return;
        };
        if received_bytes > pending.received_bytes {
            self.link.add_received_bytes(now, received_bytes - pending.received_bytes);
            pending.received_bytes = received_bytes;
            pending.progress_at = now;
        }
    }

    /// Ends a request whose data arrived.
    pub(crate) fn take_answered(
        &mut self,
        now: Duration,
        peers: &mut Peers,
        connection: ConnectionId,
        id: RequestId,
        payload_bytes: u64,
    ) -> Option<PendingRequest> {
        self.record_progress(now, connection, id, payload_bytes);
        let pending = self.take(peers, connection, id)?;
        let (sample, peer_minimum) =
            peers.get_mut(connection)?.record_response(now, pending.sent_at, payload_bytes);
        if pending.lateness != Lateness::Overdue {
            self.link.add_latency_sample(sample, peer_minimum);
        }
        let latency_s = pending.get_age_s(now);
        if matches!(pending.request, Request::Droplet { .. })
            && self.fastest_completion.is_none_or(|fastest| latency_s < fastest.latency_s)
        {
            self.fastest_completion = Some(Completion { id, byte_count: payload_bytes, latency_s });
        }
        Some(pending)
    }

    /// Ends a refused request. `jitter` in 1.0..2.0 spreads the retries of many clients.
    pub(crate) fn take_refused(
        &mut self,
        now: Duration,
        peers: &mut Peers,
        connection: ConnectionId,
        id: RequestId,
        refusal: Refusal,
        jitter: f64,
    ) -> Option<PendingRequest> {
        let pending = self.take(peers, connection, id)?;
        let peer = peers.get_mut(connection)?;
        match refusal {
            Refusal::Busy { retry_after_ms } => {
                peer.record_busy(
                    now,
                    Duration::from_millis(retry_after_ms.into()).min(MAX_RETRY_AFTER),
                    jitter,
                );
            }
            Refusal::Cancelled if pending.is_cancelled => {}
            Refusal::Cancelled | Refusal::Unavailable => peer.record_failure(now),
        }
        Some(pending)
    }

    /// Ends the requests of a peer that left.
    pub(crate) fn take_all(&mut self, peers: &mut Peers, connection: ConnectionId) -> Vec<PendingRequest> {
        let ids: Vec<RequestId> = self
            .pending
            .values()
            .filter(|pending| pending.connection == connection)
            .map(|pending| pending.id)
            .collect();
        ids.into_iter().filter_map(|id| self.take(peers, connection, id)).collect()
    }

    fn take(&mut self, peers: &mut Peers, connection: ConnectionId, id: RequestId) -> Option<PendingRequest> {
        self.pending.get(&id).filter(|pending| pending.connection == connection)?;
        let pending = self.pending.remove(&id)?;
        if pending.lateness == Lateness::OnTime {
            self.active_bytes -= pending.byte_count;
        }
        if let Some(peer) = peers.get_mut(connection) {
            peer.outstanding_count -= 1;
            peer.overdue_count -= u32::from(pending.lateness == Lateness::Overdue);
        }
        Some(pending)
    }

    pub(crate) fn check_deadlines(
        &mut self,
        now: Duration,
        peers: &mut Peers,
        actions: &mut Actions,
    ) -> DeadlineReport {
        let mut report = DeadlineReport::default();
        self.update_receiving_bytes(now);
        self.active_bytes = 0;
        for pending in self.pending.values_mut() {
            let typical_s = self.link.get_typical_latency_s(pending.byte_count, self.receiving_bytes);
            if pending.lateness == Lateness::Overdue {
                if pending.get_age_s(now) > TIMEOUT_FACTOR * typical_s + TIMEOUT_MARGIN_S {
                    report.timed_out_connections.push(pending.connection);
                }
                continue;
            }
            let lateness = pending.classify_lateness(now, typical_s);
            let has_risen = lateness > std::mem::replace(&mut pending.lateness, lateness);
            match lateness {
                Lateness::OnTime => self.active_bytes += pending.byte_count,
                Lateness::Lagging => {}
                Lateness::Overdue => {
                    pending.send_cancel(actions);
                    let peer =
                        peers.get_mut(pending.connection).expect("a peer's requests end when it leaves");
                    peer.overdue_count += 1;
                    peer.record_failure(now);
                    self.link.back_off(pending.sent_at);
                }
            }
            if has_risen {
                report.late_requests.push(pending.clone());
            }
        }
        report.timed_out_connections.extend(self.list_excess_overdue_connections());
        report
    }

    fn update_receiving_bytes(&mut self, now: Duration) {
        if let Some(fastest) = self.fastest_completion.take() {
            let earlier = self.pending.range_mut(..fastest.id).map(|(_, pending)| pending);
            for pending in earlier.filter(|pending| pending.byte_count <= 2 * fastest.byte_count) {
                pending.overtaking_latency_s = pending.overtaking_latency_s.min(fastest.latency_s);
            }
        }
        let receiving = self.pending.values().filter(|pending| pending.is_receiving(now));
        self.receiving_bytes = receiving.map(|pending| pending.byte_count).sum();
    }

    fn list_excess_overdue_connections(&self) -> impl Iterator<Item = ConnectionId> {
        let mut overdue: Vec<_> = (self.pending.values())
            .filter(|pending| pending.lateness == Lateness::Overdue)
            .map(|pending| (pending.received_bytes, pending.connection))
            .collect();
        overdue.sort_unstable();
        let mut total_bytes = 0;
        overdue.into_iter().filter_map(move |(received_bytes, connection)| {
            total_bytes += received_bytes;
            (total_bytes > MAX_OVERDUE_BYTES).then_some(connection)
        })
    }
}
