//! One request that has no response yet, and when it is expected to end.

use std::time::Duration;

use super::deadlines::compute_timeout_s;
use super::peer::Peer;
use super::speed::Speed;
use crate::wire::event::Actions;
use crate::wire::ids::{ConnectionId, RequestId};
use crate::wire::message::{Control, Load, Request};

/// A peer's requests are overdue if it sends no byte for this many latencies, plus a margin.
pub(super) const OVERDUE_FACTOR: f64 = 4.0;
/// A silent peer is expected to stay so for this multiple of its silence so far.
pub(super) const SILENCE_FACTOR: f64 = 1.5;
/// A request waits in the queue of a loaded peer for this fraction of its service time, which is no silence.
const QUEUED_FRACTION: f64 = 0.8;
/// A request to a loaded peer is in its backlog once the response has not started for this long beyond the round trip.
const BACKLOG_DELAY_S: f64 = 0.5;
/// Such a request counts as this fraction of its size in the link's window. It is not 0, since a full link delays the
/// first byte too.
const BACKLOGGED_LOAD_FRACTION: f64 = 0.25;
/// A response of this size costs no more than its cancellation.
const MAX_UNCANCELLED_BYTES: u64 = 64;
/// A response that exceeds its estimated size extends its timeout up to this multiple of that size.
const MAX_SIZE_FACTOR: u64 = 24;
/// A started response cannot be cancelled, so a draw would duplicate one that ends within this multiple of its timeout.
const GRACE_FACTOR: f64 = 2.0;

/// The component that gets a request's response.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Requester {
    Headers,
    ForkCheck,
    Bodies,
    Certificates,
    Reads,
    Rebuild,
    Saving,
    Manifests,
    Statements,
    Audit,
    Drain,
    RepairLists,
}

impl Requester {
    pub(super) const COUNT: usize = Self::RepairLists as usize + 1;
}

/// How a request competes for the link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Priority {
    /// Like `Bulk`, and a loaded server refuses it.
    Background,
    /// It waits for the link's window.
    Bulk,
    /// It may also use its consumer's reserve, so that bulk requests cannot starve it.
    Urgent,
}

/// How late a request is. A response is used whenever it arrives.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Lateness {
    OnTime,
    /// A typical peer would answer much sooner.
    Lagging,
    /// The peer has been silent for too long. This is final.
    Overdue,
}

#[derive(Clone, Debug)]
pub(crate) struct PendingRequest {
    pub(crate) id: RequestId,
    pub(crate) connection: ConnectionId,
    pub(crate) requester: Requester,
    pub(super) priority: Priority,
    pub(crate) request: Request,
    /// The deadline of its need; `None` if no other peer can replace the response.
    pub(super) due_bytes: Option<u64>,
    pub(crate) lateness: Lateness,
    /// Whether it is older than its timeout, whatever has arrived. This is final, and is no fault of the peer.
    pub(crate) is_expired: bool,
    /// The response's size; an estimate for headers and manifests.
    pub(crate) byte_count: u64,
    pub(super) received_bytes: u64,
    /// The part of the response's buffer beyond `byte_count`.
    pub(super) excess_bytes: u64,
    /// The longest that the local link may have delayed the response.
    pub(super) max_queueing_s: f64,
    /// The part of that which extends the timeout.
    pub(super) timeout_queueing_s: f64,
    /// What the request counts as in the link's window.
    pub(super) load_bytes: f64,
    pub(super) sent_at_s: f64,
    pub(super) first_byte_at_s: f64,
    pub(super) finish_at_s: f64,
    pub(crate) is_cancelled: bool,
    /// See [`Requests::retract`](super::Requests::retract).
    pub(super) is_retracted: bool,
    /// Whether it waited behind other clients of a loaded peer at the last check.
    pub(crate) is_backlogged: bool,
}

impl PendingRequest {
    pub(crate) fn estimate_remaining_s(&self, now: Duration) -> f64 {
        (self.finish_at_s - now.as_secs_f64()).max(0.0)
    }

    /// The expected time from the request to the end of its response.
    pub(crate) fn estimate_duration_s(&self) -> f64 {
        self.finish_at_s - self.sent_at_s
    }

    /// Whether it is on time, or its response is arriving.
    pub(crate) fn is_live(&self) -> bool {
        self.lateness == Lateness::OnTime || self.has_started() && self.lateness != Lateness::Overdue
    }

    /// Whether it is too late to cancel the response.
    pub(crate) fn has_started(&self) -> bool {
        self.received_bytes > 0
    }

    /// Whether an idle `source` would have started the response by now.
    pub(crate) fn is_queued(&self, now: Duration, source: &Peer) -> bool {
        !self.has_started() && now.as_secs_f64() > self.sent_at_s + source.speed.round_trip_s
    }

    /// The time in which typical peers deliver the response over the local link, with a wide margin.
    pub(super) fn get_timeout_s(&self, typical: Speed) -> f64 {
        let byte_count = self.received_bytes.clamp(self.byte_count, MAX_SIZE_FACTOR * self.byte_count);
        compute_timeout_s(typical, byte_count, self.timeout_queueing_s)
    }

    /// The time between two draws of a source for the same need, or before the first unless `is_need_expired`.
    pub(super) fn get_draw_delay_s(&self, typical: Speed, is_need_expired: bool) -> f64 {
        let timeout_s = self.get_timeout_s(typical);
        let is_ending = self.has_started() && self.estimate_duration_s() <= GRACE_FACTOR * timeout_s;
        match is_need_expired {
            // An oversized response extends its own timeout, and not that of each later draw.
            true if self.is_expired => compute_timeout_s(typical, self.byte_count, self.timeout_queueing_s),
            false if is_ending && self.received_bytes <= self.byte_count => GRACE_FACTOR * timeout_s,
            _ => timeout_s,
        }
    }

    /// Extrapolates the rate so far. The requests of `peer` are visited in the order in which it serves them.
    pub(super) fn update_finish_time(&mut self, now_s: f64, peer: &mut Peer) {
        let service_s = peer.speed.get_service_time_s(self.byte_count);
        let remaining_s = if self.received_bytes > 0 {
            let missing_bytes = self.byte_count.saturating_sub(self.received_bytes);
            let elapsed_s = now_s - self.first_byte_at_s;
            // The second term covers a sender that is fast at first and then drips.
            (elapsed_s * missing_bytes as f64 / self.received_bytes as f64)
                .max((elapsed_s - service_s) / OVERDUE_FACTOR)
        } else if peer.free_at_s == 0.0 {
            peer.service_start_s + service_s - now_s
        } else {
            service_s
        };
        self.is_backlogged = !self.has_started()
            && peer.announcement.load != Load::Idle
            && now_s > self.sent_at_s + peer.speed.round_trip_s + BACKLOG_DELAY_S;
        let is_queued =
            !self.has_started() && !peer.is_on_probation() && peer.announcement.load == Load::Serving;
        let silence_s =
            (now_s - peer.silence_start_s - if is_queued { QUEUED_FRACTION * service_s } else { 0.0 })
                .max(0.0);
        self.finish_at_s = peer.free_at_s.max(now_s) + remaining_s.max(SILENCE_FACTOR * silence_s);
        peer.free_at_s = self.finish_at_s;
    }

    /// A slow response loads the link in proportion to its rate, so slow and silent peers cannot fill the window.
    pub(super) fn update_load(&mut self, max_counted_s: f64) -> f64 {
        let ratio = max_counted_s / (self.finish_at_s - self.sent_at_s);
        self.load_bytes = self.byte_count as f64
            * ratio.min(if self.is_backlogged { BACKLOGGED_LOAD_FRACTION } else { 1.0 });
        self.load_bytes
    }

    pub(super) fn send_cancel(&mut self, actions: &mut Actions) {
        if !std::mem::replace(&mut self.is_cancelled, true)
            && !self.is_retracted
            && !self.has_started()
            && self.byte_count > MAX_UNCANCELLED_BYTES
        {
            actions.send_control(self.connection, Control::Cancel { id: self.id });
        }
    }
}
