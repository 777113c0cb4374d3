//! Sends requests within the link's window, ends them, and reports those that are late.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cistern_code::MAX_MANIFEST_BYTES;

use super::claims::{ClaimIndex, PollSchedule};
use super::deadlines::{NeedRecords, compute_timeout_s};
use super::link_state::LinkState;
use super::needs::Need;
use super::peer::{Peer, Peers};
use super::pending::{Lateness, OVERDUE_FACTOR, PendingRequest, Priority, Requester, SILENCE_FACTOR};
use super::speed::Speed;
use super::window::{LinkSample, LinkWindow, MIN_RESPONSE_BYTES_PER_S};
use crate::memory::PayloadLimits;
use crate::wire::event::{Action, Actions};
use crate::wire::ids::{ConnectionId, RequestId};
use crate::wire::message::{
    Control, MAX_CERTIFICATE_PAYLOAD_BYTES, MAX_HEADER_PAYLOAD_BYTES, MAX_SHARD_PAYLOAD_BYTES, Refusal,
    Request,
};
use crate::wire::piece::MAX_PIECE_PROOF_BYTES;

/// A request lags if its remaining time exceeds this many typical latencies.
const LAG_FACTOR: f64 = 2.0;
/// Scheduling noise on the hosts.
pub(crate) const LAG_MARGIN_S: f64 = 0.02;
/// A request counts in full in the link's window if it takes at most this many times as long as a typical one.
const LOAD_TIME_FACTOR: f64 = 2.0;
/// The least timeout of RFC 6298.
const OVERDUE_MARGIN_S: f64 = 1.0;
/// A peer cannot gain a longer timeout than this by answering slowly.
const MAX_SILENCE_S: f64 = 25.0;
/// After this much further silence, the connection is closed.
const DISCONNECT_DELAY_S: f64 = 20.0;
/// A response may exceed its estimated size by this much, which the memory of its connection covers.
const MAX_UNCOUNTED_EXCESS_BYTES: u64 = 4 << 10;
/// While a rebuild waits this long for a droplet on a link that is half idle, one peer is probed in each interval.
const MIN_PROBED_WAIT_S: f64 = 3.0;
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// A probe that is this many times as fast as the estimate starts further ones, since an overload slows many peers.
const MIN_RECOVERY_FACTOR: f64 = 4.0;
const PROBES_PER_RECOVERY: usize = 2;
/// A request that is older than this is slow, whatever the typical latency is.
const SLOW_REQUEST_S: f64 = 10.0;
/// A certificate of all validators is this many times as long as that of a quorum.
const MAX_SHARD_SIZE_FACTOR: f64 = 1.5;

fn get_lag_time_s(typical: Speed, byte_count: u64) -> f64 {
    LAG_FACTOR * typical.get_latency_s(byte_count) + LAG_MARGIN_S
}

#[derive(Debug)]
pub(crate) struct Requests {
    window: LinkWindow,
    pub(crate) link_state: LinkState,
    pub(super) pending: BTreeMap<RequestId, PendingRequest>,
    /// The answered requests whose response is being verified.
    pub(super) verifying: BTreeMap<RequestId, PendingRequest>,
    pub(super) claim_index: ClaimIndex,
    pub(crate) polls: PollSchedule,
    pub(super) needs: NeedRecords,
    /// The time for which the local link delayed a response at the last check.
    queueing_s: f64,
    next_probe_at: Duration,
    /// Since when `pending` has had a request that was not cancelled at the last check.
    busy_since: Option<Duration>,
    next_id: u64,
    droplet_bytes: u64,
    /// The longest latency at which a request counts in full.
    max_counted_s: f64,
    load_bytes: f64,
    limits: PayloadLimits,
    /// The size of the pending requests that were not cancelled at the last check.
    requested_bytes: u64,
    /// The size of the pending requests that have no buffer yet.
    pub(crate) unstarted_bytes: u64,
}

impl Requests {
    pub(crate) fn new(now: Duration, droplet_bytes: u64, limits: PayloadLimits) -> Self {
        Self {
            window: LinkWindow::new(now, droplet_bytes, limits.download_bytes_per_s),
            link_state: LinkState::default(),
            busy_since: None,
            droplet_bytes,
            max_counted_s: f64::INFINITY,
            pending: BTreeMap::new(),
            verifying: BTreeMap::new(),
            claim_index: ClaimIndex::default(),
            polls: PollSchedule::default(),
            needs: NeedRecords::default(),
            queueing_s: 0.0,
            next_probe_at: now,
            next_id: 0,
            limits,
            requested_bytes: 0,
            unstarted_bytes: 0,
            load_bytes: 0.0,
        }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.pending.is_empty()
    }

    /// Since when responses have been awaited without interruption. A stalled peer leaves a cancelled request pending
    /// until its connection times out, which needs no ticks.
    pub(crate) fn get_busy_since(&self) -> Option<Duration> {
        self.busy_since
    }

    /// The time of one droplet from a peer at the first quartile, or 0 before several address groups are measured.
    pub(crate) fn get_fast_latency_s(&self, peers: &Peers) -> f64 {
        if peers.is_corroborated { peers.fast.get_latency_s(self.droplet_bytes) } else { 0.0 }
    }

    pub(crate) fn get(&self, id: RequestId) -> Option<&PendingRequest> {
        self.pending.get(&id)
    }

    /// Whether the link's window and the memory admit another request.
    pub(crate) fn has_capacity(&self) -> bool {
        self.load_bytes < self.window.get_window_bytes()
            && !self.window.is_overdrawn()
            && self.requested_bytes < self.limits.requested_bytes
    }

    /// The responses that can share a very slow link without a timeout.
    pub(super) fn get_max_response_count(&self) -> f64 {
        self.window.get_max_response_count()
    }

    /// How many further requests for shards the cap on concurrent responses admits.
    ///
    /// A cancelled one counts, since its response is usually under way. Each address group counts once, and only for as
    /// long as a whole response takes at its share of the link. So a dripping one costs no more than a false one.
    pub(crate) fn count_admitted_shard_requests(&self, now: Duration, peers: &Peers) -> usize {
        let max_count = self.get_max_response_count();
        if max_count.is_infinite() {
            return usize::MAX;
        }
        let requests = self.pending.values().filter(|pending| {
            matches!(pending.request, Request::CertificateShards { .. })
                && now.as_secs_f64()
                    < pending.sent_at_s
                        + MAX_SHARD_SIZE_FACTOR * pending.byte_count as f64 / MIN_RESPONSE_BYTES_PER_S
        });
        let groups = requests.filter_map(|pending| Some(peers.get(pending.connection)?.group));
        (max_count as usize).saturating_sub(BTreeSet::from_iter(groups).len())
    }

    /// Whether the link's window has lately been the limit, and not the peers.
    pub(crate) fn is_link_limited(&self) -> bool {
        self.window.is_full
    }

    /// The time in which `byte_count` bytes arrive at the current total rate.
    pub(crate) fn estimate_transfer_time_s(&self, byte_count: u64) -> f64 {
        byte_count as f64 / self.window.get_bytes_per_s().max(1.0)
    }

    /// The time in which they should arrive.
    pub(crate) fn estimate_attainable_time_s(&self, byte_count: u64) -> f64 {
        byte_count as f64 / self.window.estimate_attainable_bytes_per_s()
    }

    /// The time after which a consumer must stop relying on the requests for `byte_count` bytes, if nothing was
    /// verified. It grows with the typical latency and the delay on the local link, within bounds.
    pub(crate) fn get_progress_timeout(&self, peers: &Peers, byte_count: u64) -> Duration {
        Duration::from_secs_f64(compute_timeout_s(peers.typical, byte_count, self.queueing_s))
    }

    pub(super) fn send_request(
        &mut self,
        now: Duration,
        peers: &mut Peers,
        connection: ConnectionId,
        Need { requester, priority, request, byte_count, due_bytes }: Need,
        is_hedged: bool,
        actions: &mut Actions,
    ) -> RequestId {
        let id = RequestId::new(self.next_id, priority == Priority::Background);
        let now_s = now.as_secs_f64();
        self.next_id += 1;
        self.busy_since.get_or_insert(now);
        let peer = peers.get_mut(connection).expect("requests go to connected peers");
        if peer.outstanding_count == 0 {
            peer.service_start_s = now_s + peer.speed.round_trip_s;
            peer.silence_start_s = peer.service_start_s;
        }
        peer.free_at_s = now_s + peer.estimate_finish_s(now, byte_count);
        peer.outstanding_count += 1;
        peer.outstanding_bytes += byte_count;
        if is_hedged && let Some(record) = self.needs.renew(now_s, requester, &request) {
            record.record_request(peer.group);
        }
        let max_payload_bytes = match request {
            Request::Headers { .. } => MAX_HEADER_PAYLOAD_BYTES,
            Request::Manifest { .. } => MAX_MANIFEST_BYTES,
            Request::CertificateIndex { .. } | Request::Certificates { .. } => MAX_CERTIFICATE_PAYLOAD_BYTES,
            Request::CertificateShards { .. } | Request::ArchivedShard { .. } => MAX_SHARD_PAYLOAD_BYTES,
            Request::BodyPiece { .. } => byte_count + MAX_PIECE_PROOF_BYTES,
            _ => byte_count,
        };
        actions.push(Action::Request { connection, id, request: request.clone(), max_payload_bytes });
        let mut pending = PendingRequest {
            id,
            connection,
            requester,
            priority,
            request,
            due_bytes: is_hedged.then_some(due_bytes),
            lateness: Lateness::OnTime,
            is_expired: false,
            byte_count,
            received_bytes: 0,
            excess_bytes: 0,
            max_queueing_s: 0.0,
            timeout_queueing_s: 0.0,
            load_bytes: 0.0,
            sent_at_s: now_s,
            first_byte_at_s: now_s,
            finish_at_s: peer.free_at_s,
            is_cancelled: false,
            is_retracted: false,
            is_backlogged: false,
        };
        self.load_bytes += pending.update_load(self.max_counted_s);
        self.claim_index.insert(&pending);
        self.requested_bytes += byte_count;
        self.unstarted_bytes += byte_count;
        self.pending.insert(id, pending);
        id
    }

    /// Asks the peer not to send the response, unless it has started to.
    pub(crate) fn cancel(&mut self, id: RequestId, actions: &mut Actions) {
        if let Some(pending) = self.pending.get_mut(&id) {
            pending.send_cancel(actions);
        }
    }

    /// Like [`Self::cancel`], but the request stays a claim until the peer has refused it. So no other peer is asked for a
    /// response that is already under way.
    pub(crate) fn retract(&mut self, id: RequestId, actions: &mut Actions) {
        if let Some(pending) = self.pending.get_mut(&id) {
            pending.is_retracted = true;
            actions.send_control(pending.connection, Control::Cancel { id });
        }
    }

    /// Takes the declared size of a response. The window has reserved only its estimate, so the rest of all such
    /// buffers has its own limit. Returns the connections to close for that: those furthest above their estimate.
    pub(crate) fn record_start(
        &mut self,
        connection: ConnectionId,
        id: RequestId,
        payload_bytes: u64,
    ) -> Vec<ConnectionId> {
        let pending = self.pending.get_mut(&id).filter(|pending| {
            pending.connection == connection
                && payload_bytes > pending.byte_count + MAX_UNCOUNTED_EXCESS_BYTES
                // An honest peer may hold shards of several bundles, and hundreds of these are under way.
                && !matches!(pending.request, Request::CertificateShards { .. })
        });
        let Some(pending) = pending else { return Vec::new() };
        pending.excess_bytes = payload_bytes - pending.byte_count;
        let mut oversized = Vec::from_iter(self.pending.values().filter(|pending| pending.excess_bytes > 0));
        // The oldest can finish, but keeps the memory from others only until its timeout.
        oversized.sort_by_key(|pending| {
            (pending.is_expired, pending.excess_bytes / pending.byte_count.max(1), pending.id)
        });
        let mut total_bytes = 0;
        let excess = oversized.into_iter().filter(|pending| {
            total_bytes += pending.excess_bytes;
            total_bytes > self.limits.abandoned_bytes
        });
        excess.map(|pending| pending.connection).collect()
    }

    pub(crate) fn record_progress(
        &mut self,
        now: Duration,
        peers: &mut Peers,
        connection: ConnectionId,
        id: RequestId,
        received_bytes: u64,
    ) {
        let pending = self.pending.get_mut(&id).filter(|pending| pending.connection == connection);
        let Some((pending, peer)) = pending.zip(peers.get_mut(connection)) else { return };
        if received_bytes <= pending.received_bytes {
            return;
        }
        let now_s = now.as_secs_f64();
        if pending.received_bytes == 0 {
            self.unstarted_bytes -= pending.byte_count;
            pending.first_byte_at_s = now_s;
            peer.estimate
                .add_round_trip_sample((now_s - pending.sent_at_s).min(2.0 * peer.speed.round_trip_s));
            if pending.priority == Priority::Urgent && peer.outstanding_count == 1 {
                peer.estimate.renew_round_trip(now_s - pending.sent_at_s);
            }
        }
        self.window.add_received_bytes(received_bytes - pending.received_bytes);
        pending.received_bytes = received_bytes;
        peer.silence_start_s = now_s;
    }

    /// Ends a request whose data arrived.
    pub(crate) fn take_answered(
        &mut self,
        now: Duration,
        peers: &mut Peers,
        connection: ConnectionId,
        id: RequestId,
        payload_bytes: u64,
        actions: &mut Actions,
    ) -> Option<PendingRequest> {
        self.record_progress(now, peers, connection, id, payload_bytes);
        let (now_s, typical) = (now.as_secs_f64(), peers.typical);
        let is_droplet_sized = 2 * payload_bytes >= self.droplet_bytes;
        let (pending, peer) = self.take(peers, connection, id)?;
        // A response that ends before `service_start_s` shows an overestimated round trip, and measures no rate.
        let (service_s, mut probe_count) = (now_s - peer.service_start_s, 0);
        if service_s >= 0.0 {
            // A probe replaces the estimate. An average with that of an overload would exclude the peer again.
            if peer.is_probed && is_droplet_sized {
                if MIN_RECOVERY_FACTOR * service_s
                    < peer.estimate.get_speed(typical).get_service_time_s(payload_bytes)
                {
                    probe_count = PROBES_PER_RECOVERY;
                }
                peer.estimate.clear_service_time();
            }
            peer.estimate.add_service_sample(service_s, payload_bytes);
        }
        (peer.speed, peer.is_probed) = (peer.estimate.get_speed(typical), false);
        (peer.service_start_s, peer.silence_start_s) = (now_s, now_s);
        peer.free_at_s = now_s + peer.speed.get_service_time_s(peer.outstanding_bytes);
        (peer.last_latency_s, peer.busy_count) = (now_s - pending.sent_at_s, 0);
        (0..probe_count).for_each(|_| peers.probe_idle_peer(now, true));
        if is_droplet_sized {
            self.window.last_delivered_request_s =
                self.window.last_delivered_request_s.max(pending.sent_at_s);
        }
        if pending.due_bytes.is_some() {
            // The response may be false or short, so past the deadline it cancels no request that is on time.
            let is_need_expired = self.is_need_expired(pending.requester, &pending.request);
            let is_obsolete = |claim: &PendingRequest| {
                claim.request == pending.request
                    && (!is_need_expired || claim.is_expired || claim.lateness != Lateness::OnTime)
            };
            self.cancel_claims(pending.requester, is_obsolete, actions);
        }
        Some(pending)
    }

    /// Ends a refused request.
    pub(crate) fn take_refused(
        &mut self,
        now: Duration,
        peers: &mut Peers,
        connection: ConnectionId,
        id: RequestId,
        refusal: Refusal,
    ) -> Option<PendingRequest> {
        let (pending, peer) = self.take(peers, connection, id)?;
        // The data would have taken longer than the refusal.
        let wait_s = (now.as_secs_f64() - peer.service_start_s) * (1.0 + SILENCE_FACTOR);
        if peer.outstanding_count == 0 && wait_s > peer.speed.get_service_time_s(pending.byte_count) {
            peer.estimate.add_service_sample(wait_s, pending.byte_count);
            peer.last_latency_s = wait_s;
        }
        match refusal {
            Refusal::Busy { retry_after_ms } => {
                peer.record_busy(now, Duration::from_millis(retry_after_ms.into()))
            }
            Refusal::Cancelled if pending.is_cancelled || pending.is_retracted => {}
            // A superseded statement is requested without a claim.
            Refusal::Unavailable
                if pending.requester == Requester::Statements && !peer.offers_response(&pending.request) => {}
            Refusal::Cancelled | Refusal::Unavailable => {
                peer.record_failure(now);
                self.end_draw_delay(&pending);
            }
        }
        Some(pending)
    }

    /// Ends the requests of a peer that is about to be removed.
    pub(crate) fn take_all(&mut self, peers: &mut Peers, connection: ConnectionId) -> Vec<PendingRequest> {
        let owned = self.pending.values().filter(|pending| pending.connection == connection);
        let ids: Vec<RequestId> = owned.map(|pending| pending.id).collect();
        ids.into_iter().filter_map(|id| Some(self.take(peers, connection, id)?.0)).collect()
    }

    fn take<'a>(
        &mut self,
        peers: &'a mut Peers,
        connection: ConnectionId,
        id: RequestId,
    ) -> Option<(PendingRequest, &'a mut Peer)> {
        self.pending.get(&id).filter(|pending| pending.connection == connection)?;
        let (peer, pending) = (peers.get_mut(connection)?, self.pending.remove(&id)?);
        self.claim_index.remove(&pending);
        self.busy_since.take_if(|_| self.pending.is_empty());
        self.polls.schedule_poll(pending.requester);
        self.load_bytes -= pending.load_bytes;
        self.unstarted_bytes -= if pending.has_started() { 0 } else { pending.byte_count };
        self.requested_bytes -= if pending.is_cancelled { 0 } else { pending.byte_count };
        peer.outstanding_count -= 1;
        peer.outstanding_bytes -= pending.byte_count;
        peer.service_start_s = peer.service_start_s.max(pending.sent_at_s + peer.speed.round_trip_s);
        if peer.outstanding_count == 0 {
            (peer.free_at_s, peer.has_overdue_request, peer.has_expired_request) = (0.0, false, false);
        }
        Some((pending, peer))
    }

    /// Updates every estimate and the lateness of each request. Returns the connections that have timed out.
    pub(crate) fn check_deadlines(
        &mut self,
        now: Duration,
        peers: &mut Peers,
        actions: &mut Actions,
    ) -> Vec<ConnectionId> {
        let (now_s, mut timed_out_connections) = (now.as_secs_f64(), Vec::new());
        peers.update_speeds(now_s);
        let (typical, corroborated) = (peers.typical, peers.corroborated);
        // A response may wait on the local link behind those that are arriving.
        let arriving = self.pending.values().filter(|pending| pending.has_started() && !pending.is_cancelled);
        let arriving_bytes: u64 = arriving.map(|pending| pending.byte_count).sum();
        let drain_s = (self.window.estimate_capped_queueing_s(self.requested_bytes))
            .unwrap_or_else(|| self.window.estimate_queueing_s(arriving_bytes as f64));
        self.max_counted_s = LOAD_TIME_FACTOR * drain_s.max(typical.get_latency_s(self.droplet_bytes));
        (self.load_bytes, self.queueing_s) = (0.0, drain_s);
        let is_link_idle = self.window.is_half_idle() && !self.link_state.is_congested(now);
        for pending in self.pending.values_mut() {
            let peer = peers.get_mut(pending.connection).expect("a peer's requests end when it leaves");
            pending.update_finish_time(now_s, peer);
            self.load_bytes += pending.update_load(self.max_counted_s);

            let latency_s =
                typical.get_latency_s(pending.byte_count).max(peer.speed.get_latency_s(pending.byte_count));
            pending.max_queueing_s = pending.max_queueing_s.max(drain_s);
            // A few dripping responses give a long `drain_s` too, which must not keep a need from other sources.
            let is_replaceable = pending.due_bytes.is_some();
            pending.timeout_queueing_s =
                if is_replaceable && is_link_idle { 0.0 } else { pending.max_queueing_s };
            let timeout_s = pending.get_timeout_s(if is_replaceable { corroborated } else { typical });
            pending.is_expired |= now_s > pending.sent_at_s + timeout_s;
            peer.has_expired_request |= pending.is_expired;
            if pending.due_bytes.is_some() && !pending.is_cancelled {
                self.needs.renew(now_s, pending.requester, &pending.request);
            }
            let overdue_s = now_s
                - peer.silence_start_s
                - (OVERDUE_FACTOR * latency_s).max(pending.max_queueing_s).min(MAX_SILENCE_S)
                - OVERDUE_MARGIN_S;
            let lateness = if overdue_s > 0.0 || pending.lateness == Lateness::Overdue {
                Lateness::Overdue
            } else if pending.estimate_remaining_s(now) > get_lag_time_s(typical, pending.byte_count) {
                Lateness::Lagging
            } else {
                Lateness::OnTime
            };
            if lateness > std::mem::replace(&mut pending.lateness, lateness) && lateness == Lateness::Overdue
            {
                pending.send_cancel(actions);
                // The speed estimate already ranks a peer that has sent data before.
                if peer.is_on_probation() {
                    peer.record_failure(now);
                }
            }
            peer.has_overdue_request |= lateness == Lateness::Overdue;
            if overdue_s > DISCONNECT_DELAY_S {
                timed_out_connections.push(pending.connection);
            }
        }
        for &connection in BTreeSet::from_iter(&timed_out_connections) {
            let delivered_s = self.window.last_delivered_request_s;
            if peers.get(connection).is_some_and(|peer| peer.silence_start_s < delivered_s) {
                peers.record_timeout(now, connection);
            }
        }
        self.needs.remove_unused(now_s);
        // Slow peers lower the estimate of the capacity to their own rate, so the link need not look half idle.
        let min_probed_wait_s = match self.window.is_half_idle() {
            true => MIN_PROBED_WAIT_S,
            // Among peers that are truly slow, each probe displaces a useful request.
            false
                if self.window.is_full || peers.iter().any(|(_, peer)| peer.is_probed && !peer.is_idle()) =>
            {
                f64::INFINITY
            }
            false => SLOW_REQUEST_S,
        };
        let is_slow = |pending: &PendingRequest| {
            pending.requester == Requester::Rebuild
                && !pending.is_cancelled
                && pending.estimate_remaining_s(now) > min_probed_wait_s
        };
        if now >= self.next_probe_at && self.pending.values().any(is_slow) {
            self.next_probe_at = now + PROBE_INTERVAL;
            peers.probe_idle_peer(now, false);
        }
        let live_requests = self.pending.values().filter(|pending| !pending.is_cancelled);
        self.busy_since.take_if(|_| live_requests.clone().next().is_none());
        self.requested_bytes = live_requests.map(|pending| pending.byte_count).sum();
        self.window.update(LinkSample {
            time_s: now_s,
            load_bytes: self.load_bytes,
            round_trip_s: typical.round_trip_s,
            droplet_latency_s: corroborated.get_latency_s(self.droplet_bytes),
        });
        timed_out_connections.extend(self.list_excess_abandoned_connections());
        // The cap leaves too few requests to show a congestion, so it continues an earlier one.
        let is_congested = self.are_most_groups_slow(now_s, peers)
            || self.link_state.is_congested(now) && self.window.is_rate_capped() && !self.is_empty();
        if is_congested {
            self.link_state.record_congestion(now);
        }
        if !timed_out_connections.is_empty() {
            self.link_state.record_disconnection(now);
        }
        timed_out_connections
    }

    /// Whether most address groups of the outbound peers, and over a third of all groups, have a slow request.
    fn are_most_groups_slow(&self, now_s: f64, peers: &Peers) -> bool {
        let exceeds_share = |divisor: usize, is_counted: fn(&Peer) -> bool| {
            let get_group = |peer: &Peer| is_counted(peer).then_some(peer.group);
            let slow_requests =
                self.pending.values().filter(|pending| now_s > pending.sent_at_s + SLOW_REQUEST_S);
            let slow_groups = BTreeSet::from_iter(
                slow_requests.filter_map(|pending| get_group(peers.get(pending.connection)?)),
            );
            !slow_groups.is_empty()
                && divisor * slow_groups.len()
                    > BTreeSet::from_iter(peers.iter().filter_map(|(_, peer)| get_group(peer))).len()
        };
        // A liar can be the only outbound peer of a seed, whose honest peers have all dialed it.
        exceeds_share(2, |peer| peer.info.is_outbound) && exceeds_share(3, |_| true)
    }

    /// The time that the responses to `ids` take from the link. A slow response takes little.
    pub(crate) fn estimate_link_time_s(&self, ids: impl Iterator<Item = RequestId>) -> f64 {
        let live_requests =
            ids.filter_map(|id| self.get(id)).filter(|pending| pending.lateness != Lateness::Overdue);
        self.window.estimate_delay_s(live_requests.map(|pending| pending.load_bytes).sum())
    }

    /// A response takes its whole buffer with its first byte. Past the limit, those furthest from their end go first.
    fn list_excess_abandoned_connections(&self) -> impl Iterator<Item = ConnectionId> {
        let mut abandoned: Vec<_> =
            (self.pending.values()).filter(|pending| pending.is_cancelled && pending.has_started()).collect();
        abandoned.sort_by_key(|pending| {
            (pending.lateness, pending.byte_count.saturating_sub(pending.received_bytes))
        });
        let mut total_bytes = 0;
        abandoned.into_iter().filter_map(move |pending| {
            total_bytes += pending.byte_count.max(pending.received_bytes);
            (total_bytes > self.limits.abandoned_bytes.max(pending.byte_count)).then_some(pending.connection)
        })
    }
}
