//! What each lie does to the response to a data request.

use std::time::Duration;

use cistern_protocol::{Control, Message, Refusal, Request, RequestId};
use rand::RngExt;

use super::delivery::{Delivery, Timing};
use super::lie::Lie;
use super::payload;
use super::session::Session;
use crate::spec::{ColludeMode, StallMode, TipLieMode, WithholdMode};

/// A client gives up on a request after one second plus a multiple of its typical latency, so it never gives
/// up on a response that takes this long.
pub(super) const MIN_STALL_TIME: Duration = Duration::from_millis(900);
/// A client keeps the connection for 20 seconds longer than that.
const MAX_STALL_TIME: Duration = Duration::from_secs(18);
/// Slow responses raise the client's typical latency, and so its deadlines, which leaves room for slower ones.
const STALL_GROWTH_FACTOR: f64 = 1.25;
const STEADY_DRIP_TIME: Duration = Duration::from_secs(4);
const SLOW_DRIP_TIME: Duration = Duration::from_mins(10);
const DRIPPED_TAIL_BYTES: u64 = 4 << 10;

/// A response as the lies so far have left it.
pub(super) struct Response {
    pub(super) id: RequestId,
    pub(super) request: Request,
    pub(super) result: Result<Vec<u8>, Refusal>,
    /// 0 is silence, and 2 answers the request twice.
    pub(super) copy_count: usize,
    pub(super) timing: Timing,
}

impl Response {
    pub(super) fn delivers_payload(&self, expected: &[u8]) -> bool {
        self.copy_count > 0 && self.timing != Timing::Truncate && self.result.as_deref() == Ok(expected)
    }

    pub(super) fn into_delivery(self) -> Delivery {
        let Self { id, result, copy_count, timing, .. } = self;
        let create_message = |result: Result<Vec<u8>, Refusal>| match result {
            Ok(payload) => Message::Data { id, payload: payload.into() },
            Err(refusal) => Message::Control(Control::Refuse { id, refusal }),
        };
        // A refusal has no payload to pace, so a paced one is withheld.
        let is_paced = matches!(timing, Timing::Drip(_) | Timing::DripTail(_) | Timing::Truncate);
        if copy_count == 0 || (is_paced && result.is_err()) {
            return Delivery::default();
        }
        Delivery { messages: std::iter::repeat_n(result, copy_count).map(create_message).collect(), timing }
    }
}

impl Session {
    pub(super) fn falsify_response(&mut self, lie: Lie, response: &mut Response) {
        match lie {
            Lie::Stall(mode) => self.stall_response(mode, response),
            Lie::Tip(mode) => self.falsify_headers(mode, response),
            Lie::Withhold(WithholdMode::AuditOnly) if is_audit(&response.request) => {}
            Lie::Withhold(WithholdMode::FirstEpochOnly)
                if !matches!(response.request, Request::Droplet { epoch: 1.., .. }) => {}
            Lie::Withhold(_) => response.result = Err(Refusal::Unavailable),
            Lie::Certificate(_) if matches!(response.request, Request::Certificates { .. }) => {
                response.result = Err(Refusal::Unavailable)
            }
            Lie::Duplicate if self.rng.random() => response.copy_count *= 2,
            _ => {
                if let Ok(payload) = &mut response.result {
                    self.falsify_payload(lie, &response.request, payload);
                }
            }
        }
    }

    fn falsify_payload(&mut self, lie: Lie, request: &Request, payload: &mut Vec<u8>) {
        let liar = &self.liar;
        match (lie, request) {
            (Lie::Corrupt, &Request::ProvenDroplet { droplet, .. }) => {
                payload::corrupt_proven_droplet(payload, droplet.slot, &mut self.rng)
            }
            (Lie::Corrupt, _) => payload::corrupt_payload(payload, &mut self.rng),
            (Lie::Mislabel | Lie::Duplicate, _) => liar.served.lock().replace_payload(request, payload),
            (
                Lie::Certificate(forgery),
                Request::CertificateIndex { .. } | Request::CertificateShards { .. },
            ) => liar.environment.forge_certificates(forgery, request, payload),
            (
                Lie::Collude(mode),
                &(Request::Droplet { epoch, droplet } | Request::ProvenDroplet { epoch, droplet, .. }),
            ) => {
                let symbols = match mode {
                    ColludeMode::Cancel => vec![0],
                    ColludeMode::FalseEpoch => liar.graphs.get_neighbors(epoch, droplet).unwrap_or_default(),
                };
                payload::add_errors(payload, liar.group_seed, epoch, &symbols);
            }
            _ => {}
        }
    }

    fn stall_response(&mut self, mode: StallMode, response: &mut Response) {
        match mode {
            StallMode::Silence => response.copy_count = 0,
            StallMode::Drip => response.timing = Timing::Drip(self.advance_stall_time()),
            // A client expects a silent peer to stay silent for twice as long, so it gives up in half the time.
            StallMode::Delay => response.timing = Timing::Delay(self.advance_stall_time() / 2),
            StallMode::Truncate => response.timing = Timing::Truncate,
            // The shortest retry time draws the next request soonest.
            StallMode::Busy => response.result = Err(Refusal::Busy { retry_after_ms: 0 }),
            // A prompt refusal leaves the node free for the next request.
            _ if response.result.is_err() => {}
            StallMode::SteadyDrip => response.timing = Timing::Drip(STEADY_DRIP_TIME),
            StallMode::SlowDrip => response.timing = Timing::Drip(SLOW_DRIP_TIME),
            StallMode::TailDrip => response.timing = Timing::DripTail(DRIPPED_TAIL_BYTES),
            StallMode::AwaitCancel => {
                response.copy_count = 0;
                self.withheld_ids.insert(response.id);
            }
        }
    }

    fn falsify_headers(&mut self, mode: TipLieMode, response: &mut Response) {
        let Request::Headers { heights } = &response.request else { return };
        let stale_tip = self.liar.tips.lock().get_stale_tip(mode);
        match (mode, &mut response.result) {
            _ if stale_tip.is_some_and(|tip| heights.end > tip.height + 1) => {
                response.result = Err(Refusal::Unavailable);
            }
            // Silence holds the client's request for longer than a refusal.
            (TipLieMode::Inflated, Err(_)) => response.copy_count = 0,
            (TipLieMode::Forked, Ok(payload)) => self.liar.environment.fork_headers(payload),
            (TipLieMode::FirstHeaderByte, Ok(payload)) => super::tip::change_first_header_byte(payload),
            (TipLieMode::SlowHeaders, _) => self.stall_response(StallMode::Drip, response),
            _ => {}
        }
    }

    /// Returns the time for this response. It grows until the client cancels a request.
    fn advance_stall_time(&mut self) -> Duration {
        let next_time = self.stall_time.mul_f64(STALL_GROWTH_FACTOR).min(MAX_STALL_TIME);
        std::mem::replace(&mut self.stall_time, next_time)
    }
}

/// A degree-one droplet counts too: it verifies against the headers alone, so it is what a node without the
/// raw epoch samples, and it ends the probation of a new peer.
fn is_audit(request: &Request) -> bool {
    match request {
        Request::Droplet { droplet, .. } => droplet.slot == 0,
        request => matches!(request, Request::DropletRange { .. } | Request::DropletSample { .. }),
    }
}
