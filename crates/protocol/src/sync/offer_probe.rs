//! Tests a raw offer for which the disk has no room, so that a false one cannot make the node blame its disk.
//!
//! The node requests one random body of the epoch, or one piece of a large body, and does not store it.

use rand::RngExt;

use super::Claims;
use crate::state::fetcher::Fetcher;
use crate::state::node::NodeState;
use crate::wire::ids::ConnectionId;
use crate::wire::message::Request;

#[derive(Debug, Default)]
pub(crate) struct OfferProbe {
    /// The body to request. It stays the same after a failure, so that a liar gets no further draw.
    height: Option<u64>,
    /// Whether a request for `height` is needed. Otherwise one may still be under way.
    is_active: bool,
    /// The peer that has answered a probe correctly.
    verified_source: Option<ConnectionId>,
}

impl OfferProbe {
    /// Keeps those of `epochs` that the verified peer offers. If none remains, it probes the first.
    pub(crate) fn retain_verified_epochs(
        &mut self,
        node: &NodeState,
        fetcher: &mut Fetcher,
        epochs: &mut Vec<u64>,
    ) {
        let local = &node.local;
        let first_heights = epochs.first().map(|&epoch| local.get_heights(epoch));
        let source = self.verified_source.and_then(|connection| fetcher.peers.get(connection));
        epochs.retain(|&epoch| {
            source.is_some_and(|peer| {
                peer.offers_response(&Request::Bodies { heights: local.get_heights(epoch) })
            })
        });
        let probed_heights = first_heights.filter(|_| epochs.is_empty());
        self.is_active = probed_heights.is_some();
        // The response to a former probe would be stored.
        if let Some(heights) = probed_heights
            && !self.height.is_some_and(|height| heights.contains(&height))
            && self.find_requested_height(fetcher).is_none()
        {
            self.height = Some(fetcher.rng.random_range(heights));
        }
    }

    /// The height of the probe that is under way.
    pub(crate) fn find_requested_height(&self, fetcher: &Fetcher) -> Option<u64> {
        self.height.filter(|&height| Claims::new(fetcher).contains(height))
    }

    pub(super) fn get_active_height(&self) -> Option<u64> {
        self.height.filter(|_| self.is_active)
    }

    pub(super) fn is_probe_request(&self, request: &Request) -> bool {
        self.height.is_some_and(|height| {
            [Request::Bodies { heights: height..height + 1 }, Request::BodyPiece { height, index: 0 }]
                .contains(request)
        })
    }

    pub(super) fn record_verified_response(&mut self, source: ConnectionId, request: &Request) {
        if self.is_probe_request(request) {
            *self = Self { verified_source: Some(source), ..Self::default() };
        }
    }
}
