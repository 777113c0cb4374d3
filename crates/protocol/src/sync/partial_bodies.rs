//! The bodies of which the executor holds some pieces, and the offers of those pieces to subscribers.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use super::read_buffer::ReadBuffer;
use crate::state::fetcher::Fetcher;
use crate::state::node::NodeState;
use crate::wire::event::Actions;
use crate::wire::job::Job;
use crate::wire::message::{Control, Load};
use crate::wire::piece::PieceMask;

/// Pieces that arrive within this time of an offer share the next one.
const OFFER_INTERVAL: Duration = Duration::from_millis(100);
/// The same on a full uplink, which has more subscribers and takes seconds for a piece.
const LOADED_OFFER_INTERVAL: Duration = Duration::from_millis(300);
/// A body that gains no piece for this long is evicted, so that bodies that nobody completes cannot fill the memory.
const PARTIAL_BODY_LIFETIME: Duration = Duration::from_secs(30);
/// The same for a body that is no longer needed, while the budget refuses one that is.
const UNNEEDED_BODY_LIFETIME: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
struct PartialBody {
    held_pieces: PieceMask,
    offered_pieces: PieceMask,
    byte_count: u64,
    updated_at: Duration,
}

#[derive(Debug, Default)]
pub(super) struct PartialBodies {
    bodies: BTreeMap<u64, PartialBody>,
    next_offer_at: Duration,
}

impl PartialBodies {
    pub(super) fn get_pieces(&self, height: u64) -> PieceMask {
        self.bodies.get(&height).map_or(0, |body| body.held_pieces)
    }

    pub(super) fn get_updated_at(&self, height: u64) -> Option<Duration> {
        self.bodies.get(&height).map(|body| body.updated_at)
    }

    /// The first height with a partial body, from `first_height` on.
    pub(super) fn find_height(&self, first_height: u64) -> Option<u64> {
        self.bodies.range(first_height..).next().map(|(&height, _)| height)
    }

    pub(super) fn iter_heights(&self, heights: Range<u64>) -> impl Iterator<Item = u64> {
        self.bodies.range(heights).map(|(&height, _)| height)
    }

    pub(super) fn count_pieces(&self, heights: Range<u64>) -> u32 {
        self.bodies.range(heights).map(|(_, body)| body.held_pieces.count_ones()).sum()
    }

    /// Each height with the bytes of its pieces.
    pub(super) fn iter_sizes(&self) -> impl Iterator<Item = (u64, u64)> {
        self.bodies.iter().map(|(&height, body)| (height, body.byte_count))
    }

    /// Records what the executor holds of the body at `height`, after it has taken a piece of `byte_count` bytes.
    pub(super) fn set_pieces(&mut self, now: Duration, height: u64, held_pieces: PieceMask, byte_count: u64) {
        let body = self.bodies.entry(height).or_default();
        if held_pieces == 0 {
            self.bodies.remove(&height);
        } else if held_pieces != body.held_pieces {
            *body = PartialBody {
                held_pieces,
                byte_count: body.byte_count + byte_count,
                updated_at: now,
                ..*body
            };
        }
    }

    /// Frees the pieces of bodies that were stored by other means, or that have expired and are not being fetched.
    /// `is_blocking` tells the bodies that take the budget of needed ones, and that no request will complete.
    pub(super) fn evict_bodies(
        &mut self,
        node: &NodeState,
        fetcher: &Fetcher,
        actions: &mut Actions,
        is_fetching: impl Fn(&Fetcher, u64) -> bool,
        is_blocking: impl Fn(u64) -> bool,
    ) {
        self.bodies.retain(|&height, body| {
            let lifetime = if is_blocking(height) { UNNEEDED_BODY_LIFETIME } else { PARTIAL_BODY_LIFETIME };
            let is_evicted = node.local.get_inventory().raw_heights.contains(&height)
                || (node.get_time() > body.updated_at + lifetime && !is_fetching(fetcher, height));
            if is_evicted {
                actions.run_job(Job::DiscardPieces(height));
            }
            !is_evicted
        });
    }

    /// Tells each subscriber of the new pieces that it may lack. One that is far behind can wait for the whole body.
    pub(super) fn offer_pieces(
        &mut self,
        node: &NodeState,
        fetcher: &Fetcher,
        actions: &mut Actions,
        load: Load,
        read_buffer: &ReadBuffer,
    ) {
        let now = node.get_time();
        if now < self.next_offer_at {
            return;
        }
        for (&height, body) in self.bodies.iter_mut().filter(|(height, _)| !read_buffer.contains(**height)) {
            let pieces = body.held_pieces;
            let new_pieces = pieces & !std::mem::replace(&mut body.offered_pieces, pieces);
            if new_pieces == 0 {
                continue;
            }
            self.next_offer_at =
                now + if load == Load::Serving { LOADED_OFFER_INTERVAL } else { OFFER_INTERVAL };
            for (connection, peer) in fetcher.peers.iter() {
                if peer.announcement.is_subscribed
                    && !peer.is_syncing()
                    && new_pieces & !peer.get_pieces(height) != 0
                {
                    actions.send_control(connection, Control::Pieces { height, pieces });
                }
            }
        }
    }
}
