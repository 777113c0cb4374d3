//! `greedy`: requests that only consume a peer's uplink.

use std::collections::BTreeSet;

use cistern_code::{DropletId, SLICE_DROPLET_COUNT};
use cistern_protocol::{
    Announcement, Control, MAX_HEADERS_PER_REQUEST, MAX_INTERVALS_PER_SURVEY, Message, Request, RequestId,
};
use rand::{Rng, RngExt};

use crate::spec::GreedyMode;

/// Four times the window that an honest client uses.
pub(super) const MAX_OUTSTANDING_COUNT: usize = 32;
/// The node's own request ids count up from 0 and never reach this.
const FIRST_REQUEST_ID: u64 = 1 << 62;
/// Nearly all of a droplet of the default size.
const RANGE_BYTES: u64 = 250_000;

/// Keeps one peer's queue full of requests for data that it announced.
#[derive(Default)]
pub(super) struct GreedyClient {
    offer: Announcement,
    outstanding: BTreeSet<RequestId>,
    request_count: u64,
}

impl GreedyClient {
    pub(super) fn record_announcement(&mut self, announcement: &Announcement) {
        self.offer = announcement.clone();
    }

    /// Returns whether `id` was one of this client's requests.
    pub(super) fn record_response(&mut self, id: RequestId) -> bool {
        self.outstanding.remove(&id)
    }

    /// Returns the requests that fill `rate` of the window.
    pub(super) fn create_requests(
        &mut self,
        mode: GreedyMode,
        rate: f64,
        rng: &mut impl Rng,
    ) -> Vec<Message> {
        let window = (MAX_OUTSTANDING_COUNT as f64 * rate).ceil() as usize;
        let mut messages = Vec::new();
        while self.outstanding.len() < window
            && let Some(request) = draw_request(mode, &self.offer, rng)
        {
            let id = RequestId(FIRST_REQUEST_ID + self.request_count);
            self.request_count += 1;
            self.outstanding.insert(id);
            messages.push(Message::Control(Control::Request { id, request }));
        }
        messages
    }
}

/// Returns `None` if `offer` has nothing for `mode`.
fn draw_request(mode: GreedyMode, offer: &Announcement, rng: &mut impl Rng) -> Option<Request> {
    let mut draw_droplet = || {
        let epochs = offer.slice_epochs.first()?;
        let droplet = DropletId { slice: offer.slice, slot: rng.random_range(..SLICE_DROPLET_COUNT) };
        Some((rng.random_range(epochs.clone()), droplet))
    };
    let body_height = offer.raw_heights.last().map(|heights| heights.end - 1);
    match mode {
        GreedyMode::Droplets => draw_droplet().map(|(epoch, droplet)| Request::Droplet { epoch, droplet }),
        GreedyMode::DropletRanges => draw_droplet().map(|(epoch, droplet)| Request::DropletRange {
            epoch,
            droplet,
            range: 0..RANGE_BYTES,
        }),
        GreedyMode::Headers => {
            let end = offer.tip?.height.checked_add(1)?;
            Some(Request::Headers { heights: end.saturating_sub(MAX_HEADERS_PER_REQUEST)..end })
        }
        GreedyMode::Bodies => body_height.map(|height| Request::Bodies { heights: height..height + 1 }),
        GreedyMode::Pieces => {
            body_height.map(|height| Request::BodyPiece { height, index: rng.random_range(0..4) })
        }
        GreedyMode::Certificates => offer.tip.map(|_| Request::CertificateShards {
            intervals: 0..MAX_INTERVALS_PER_SURVEY,
            sample_offset: Some(0),
        }),
    }
}
