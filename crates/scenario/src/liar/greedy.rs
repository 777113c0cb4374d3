//! `greedy`: requests that only consume a peer's uplink.

use std::collections::BTreeSet;
use std::ops::Range;

use cistern_code::{DropletId, SLICE_DROPLET_COUNT, SliceId};
use cistern_protocol::{Announcement, Control, Message, Request, RequestId};
use rand::{Rng, RngExt};

/// Four times the window that an honest client uses.
pub(super) const MAX_OUTSTANDING_COUNT: usize = 32;
/// The node's own request ids count up from 0 and never reach this.
const FIRST_REQUEST_ID: u64 = 1 << 62;

/// Keeps one peer's queue full of requests for droplets that it announced.
#[derive(Default)]
pub(super) struct GreedyClient {
    /// The peer's slice, and a non-empty range of epochs for which it holds that.
    offer: Option<(SliceId, Range<u64>)>,
    outstanding: BTreeSet<RequestId>,
    request_count: u64,
}

impl GreedyClient {
    pub(super) fn record_announcement(&mut self, announcement: &Announcement) {
        self.offer = announcement.slice_epochs.first().map(|epochs| (announcement.slice, epochs.clone()));
    }

    /// Returns whether `id` was one of this client's requests.
    pub(super) fn record_response(&mut self, id: RequestId) -> bool {
        self.outstanding.remove(&id)
    }

    /// Returns the requests that fill `rate` of the window.
    pub(super) fn create_requests(&mut self, rate: f64, rng: &mut impl Rng) -> Vec<Message> {
        let Some((slice, epochs)) = &self.offer else { return Vec::new() };
        let window = (MAX_OUTSTANDING_COUNT as f64 * rate).ceil() as usize;
        let create_request = |_| {
            let id = RequestId(FIRST_REQUEST_ID + self.request_count);
            self.request_count += 1;
            let droplet = DropletId { slice: *slice, slot: rng.random_range(..SLICE_DROPLET_COUNT) };
            (id, Request::Droplet { epoch: rng.random_range(epochs.clone()), droplet })
        };
        let requests: Vec<_> = (self.outstanding.len()..window).map(create_request).collect();
        self.outstanding.extend(requests.iter().map(|(id, _)| *id));
        requests.into_iter().map(|(id, request)| Message::Control(Control::Request { id, request })).collect()
    }
}
