//! The memory in responses that no socket has taken yet, and which client is disconnected to free it.
//!
//! A full uplink delays all responses alike, so a response's age does not show that its client is slow. Only the
//! bytes that its connection drains, compared with those of another connection at the same time, do.

use std::time::Duration;

use super::class::{Class, ClassifiedRequest};
use super::responses::{OUTPACING_FACTOR, RELAY_STALL_TIMEOUT, Response, Responses, SMALL_RESPONSE_BYTES};
use crate::wire::ids::ConnectionId;

/// New headers and new bodies each have this fraction of the budget to themselves.
const RELAY_RESERVE_DIVISOR: u64 = 16;
/// Slow clients together start no response beyond this fraction of the budget.
const SLOW_CLIENT_DIVISOR: u64 = 2;
const SLOW_DRAIN_TIME: Duration = Duration::from_secs(4);
/// A connection that drains nothing for this long is not reading.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(10);
/// Where all responses are equally slow, only a new one can show whether the uplink is the cause. One that takes
/// longer than this may be replaced for that.
const MAX_RESPONSE_TIME: Duration = Duration::from_secs(30);

#[derive(Debug)]
pub(super) struct UnsentBudget {
    max_bytes: u64,
}

/// The bytes that can still start in each part of an [`UnsentBudget`].
#[derive(Clone, Copy, Debug)]
pub(super) struct FreeBytes {
    shared_bytes: u64,
    slow_client_bytes: u64,
    /// The reserves of new bodies and of new headers.
    relay_bytes: [u64; 2],
}

impl FreeBytes {
    /// Whether every request can start.
    pub(super) fn has_capacity(&self) -> bool {
        self.shared_bytes > 0 && self.slow_client_bytes > 0
    }

    pub(super) fn can_start(&self, request: &ClassifiedRequest, drain_time: Duration) -> bool {
        if is_slow_request(request, drain_time) {
            return self.has_capacity();
        }
        self.shared_bytes > 0
            || find_reserve_index(request, drain_time).is_some_and(|index| self.relay_bytes[index] > 0)
    }
}

/// Whether `request` counts against the slow clients' part. `drain_time` is that of its client.
fn is_slow_request(request: &ClassifiedRequest, drain_time: Duration) -> bool {
    drain_time >= SLOW_DRAIN_TIME && request.byte_count > SMALL_RESPONSE_BYTES
}

/// The reserve that a request may use. A piece would hold it for as long as its client's other responses take.
fn find_reserve_index(request: &ClassifiedRequest, drain_time: Duration) -> Option<usize> {
    let is_admitted =
        request.is_for_headers() || request.is_large_new_body() || drain_time <= RELAY_STALL_TIMEOUT;
    (request.class == Class::Relay && is_admitted).then_some(usize::from(request.is_for_headers()))
}

impl UnsentBudget {
    pub(super) fn new(max_bytes: u64) -> Self {
        Self { max_bytes }
    }

    pub(super) fn compute_free_bytes(&self, now: Duration, responses: &Responses) -> FreeBytes {
        let reserve_bytes = self.max_bytes / RELAY_RESERVE_DIVISOR;
        let mut free = FreeBytes {
            shared_bytes: self.max_bytes - 2 * reserve_bytes,
            slow_client_bytes: self.max_bytes / SLOW_CLIENT_DIVISOR,
            relay_bytes: [reserve_bytes; 2],
        };
        for (_, Response { classified, started_at, client_drain_time, .. }) in responses.iter_unsent() {
            let subtract_response = |bytes: &mut u64| *bytes = bytes.saturating_sub(classified.byte_count);
            subtract_response(&mut free.shared_bytes);
            if is_slow_request(classified, (now - *started_at).max(*client_drain_time)) {
                subtract_response(&mut free.slow_client_bytes);
            }
            if !is_slow_request(classified, *client_drain_time)
                && let Some(index) = find_reserve_index(classified, *client_drain_time)
            {
                subtract_response(&mut free.relay_bytes[index]);
            }
        }
        free
    }
}

/// Selects the client to disconnect for a request that waits for memory, and whose client has `drain_time`.
///
/// A client never displaces one that is about as fast, or they would disconnect each other before any response ends.
/// For the same reason, the half of the responses that end first yields only if the uplink is not what delays them.
pub(super) fn select_evicted_client(
    now: Duration,
    responses: &Responses,
    drain_time: Duration,
) -> Option<ConnectionId> {
    let mut unsent = Vec::from_iter(
        responses
            .iter_unsent()
            .map(|(client, response)| (response.estimate_remaining_s(now), client, response)),
    );
    unsent.sort_by(|left, right| right.0.total_cmp(&left.0));
    let (late_count, stall_timeout) = (unsent.len().div_ceil(2), responses.get_stall_timeout());
    unsent.into_iter().enumerate().find_map(|(index, (remaining_s, client, response))| {
        let age = now - response.started_at;
        let duration_s = age.as_secs_f64() + remaining_s;
        let is_too_long =
            index < late_count && age >= DRAIN_TIMEOUT && remaining_s > MAX_RESPONSE_TIME.as_secs_f64();
        let is_slower = duration_s > OUTPACING_FACTOR * drain_time.as_secs_f64()
            && (is_too_long || response.is_outpaced && age >= SLOW_DRAIN_TIME);
        (is_slower || now >= response.drained_at + DRAIN_TIMEOUT.max(stall_timeout)).then_some(client)
    })
}
