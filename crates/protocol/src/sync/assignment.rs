//! Which peer is asked for which bodies. Small bodies go in batches, and a large one in pieces to several peers.

use std::collections::BTreeMap;
use std::ops::Range;

use rand::seq::IteratorRandom;
use rangemap::RangeSet;

use super::body_lengths::BodyLengths;
use super::partial_bodies::PartialBodies;
use crate::fetch::{Peer, Requester};
use crate::state::context::Context;
use crate::wire::ids::ConnectionId;
use crate::wire::message::{Load, MAX_BODIES_PER_REQUEST, MAX_BODY_BATCH_BYTES, Request};
use crate::wire::piece::{PieceLayout, PieceMask, iter_indices};

/// The urgent bytes that are requested even if the link's window is full, so that a rebuild cannot starve the tip.
const RESERVED_BYTES: u64 = 2 << 20;
/// The most bytes that are requested, wait to be stored or belong to partial bodies.
const MAX_MEMORY_BYTES: u64 = 32 << 20;
/// The scan of a gap ends after this many bodies whose holders are all occupied.
const MAX_WAITING_BODY_COUNT: usize = 4;

/// What is requested or with the executor.
#[derive(Debug, Default)]
pub(super) struct Claims {
    pub(super) whole_heights: RangeSet<u64>,
    pieces: BTreeMap<u64, PieceMask>,
    byte_count: u64,
}

impl Claims {
    pub(super) fn insert(&mut self, request: &Request, byte_count: u64) {
        match request {
            Request::Bodies { heights } => self.whole_heights.insert(heights.clone()),
            Request::BodyPiece { height, index } => *self.pieces.entry(*height).or_default() |= 1 << index,
            _ => return,
        }
        self.byte_count += byte_count;
    }

    pub(super) fn contains(&self, height: u64) -> bool {
        self.whole_heights.contains(&height) || self.pieces.contains_key(&height)
    }
}

/// One round of requests.
pub(super) struct Assignment<'a> {
    pub(super) context: &'a mut Context,
    pub(super) claims: Claims,
    pub(super) partial_bodies: &'a PartialBodies,
    /// This node's load.
    pub(super) load: Load,
    pub(super) is_urgent: bool,
}

impl Assignment<'_> {
    /// Requests the bodies of `gap`, oldest first, while the link, the memory and the peers have capacity.
    pub(super) fn request_gap(&mut self, lengths: &mut BodyLengths, mut gap: Range<u64>) {
        let mut waiting_count = 0;
        while !gap.is_empty()
            && waiting_count < MAX_WAITING_BODY_COUNT
            && let Some(height) = self.find_offered_height(&gap).filter(|&height| self.has_capacity(height))
            && let Some(lengths) = lengths.get_or_load(self.context, height)
        {
            gap.start = match PieceLayout::new(lengths[0], self.context.config.split_alignment) {
                Some(layout) => {
                    waiting_count += usize::from(!self.request_pieces(height, layout));
                    height + 1
                }
                None => self.request_batch(height..gap.end, lengths).unwrap_or(height + 1),
            };
        }
    }

    fn has_capacity(&self, height: u64) -> bool {
        let is_reserved = self.claims.byte_count < RESERVED_BYTES;
        // A partial body frees its memory when it is complete, so one of them always continues.
        let has_memory = self.partial_bodies.count_bytes() + self.claims.byte_count < MAX_MEMORY_BYTES
            || (is_reserved && self.partial_bodies.get_first_height() == Some(height));
        has_memory && ((is_reserved && self.is_urgent) || self.context.requests.has_capacity())
    }

    /// The first height in `gap` of which a peer with capacity offers the body or a piece.
    fn find_offered_height(&self, gap: &Range<u64>) -> Option<u64> {
        let now = self.context.get_time();
        let iter_heights = || {
            (self.context.peers.iter().filter(|(_, peer)| peer.needs_request(now)))
                .flat_map(|(_, peer)| {
                    [find_offer(peer, gap).map(|offer| offer.start), peer.piece_offers.find_height(gap)]
                })
                .flatten()
        };
        iter_heights().find(|&height| height == gap.start).or_else(|| iter_heights().min())
    }

    /// Requests the first bodies of `gap` from one peer, and returns their end.
    fn request_batch(&mut self, gap: Range<u64>, lengths: &[u64]) -> Option<u64> {
        let get_rank = |peer: &Peer| {
            peer.announcement.raw_heights.contains(&gap.start).then_some(peer.is_syncing().into())
        };
        let source = self.context.select_peer(lengths[0].max(MAX_BODY_BATCH_BYTES), get_rank)?;
        let offer = find_offer(self.context.peers.get(source)?, &gap)?;
        let (mut end, mut byte_count) = (gap.start, 0);
        for length in lengths.iter().take((offer.end - offer.start).min(MAX_BODIES_PER_REQUEST) as usize) {
            if end > gap.start && byte_count + length > MAX_BODY_BATCH_BYTES {
                break;
            }
            byte_count += length;
            end += 1;
        }
        self.send_request(source, Request::Bodies { heights: gap.start..end }, byte_count);
        Some(end)
    }

    /// Returns whether every offered piece is now held or requested.
    fn request_pieces(&mut self, height: u64, layout: PieceLayout) -> bool {
        let claimed_pieces = self.claims.pieces.get(&height).copied().unwrap_or(0);
        let mut missing_pieces =
            layout.get_full_mask() & !claimed_pieces & !self.partial_bodies.get_pieces(height);
        if missing_pieces == 0 {
            return true;
        }
        let (now, load) = (self.context.get_time(), self.load);
        // A peer that is far behind gives a follower only the pieces that no other reliable peer offers.
        let is_last_resort = |peer: &Peer| peer.is_syncing() && load != Load::Syncing;
        let common_pieces =
            (self.context.peers.iter().filter(|(_, peer)| peer.is_reliable(now) && !is_last_resort(peer)))
                .fold(0, |pieces, (_, peer)| pieces | peer.get_pieces(height));
        let get_pieces = |peer: &Peer| {
            peer.get_pieces(height) & if is_last_resort(peer) { !common_pieces } else { PieceMask::MAX }
        };
        while missing_pieces != 0 && self.has_capacity(height) {
            let get_rank = |peer: &Peer| {
                (peer.needs_request(now) && get_pieces(peer) & missing_pieces != 0)
                    .then_some(peer.is_syncing().into())
            };
            let Some(source) = self.context.select_peer(layout.piece_bytes, get_rank) else { break };
            // In random order, peers hold different pieces and can exchange them.
            let index = iter_indices(self.context.peers.get(source).map_or(0, get_pieces) & missing_pieces)
                .choose(&mut self.context.rng)
                .expect("the source offers a missing piece");
            let range = layout.get_range(index).expect("the index is in the full mask");
            missing_pieces &= !(1 << index);
            self.send_request(source, Request::BodyPiece { height, index }, range.end - range.start);
        }
        missing_pieces & common_pieces == 0
    }

    fn send_request(&mut self, source: ConnectionId, request: Request, byte_count: u64) {
        self.claims.insert(&request, byte_count);
        self.context.send_request(source, Requester::Bodies, request, byte_count);
    }
}

/// The first run of heights in `gap` that `peer` claims to hold raw.
pub(crate) fn find_offer(peer: &Peer, gap: &Range<u64>) -> Option<Range<u64>> {
    let held = peer.announcement.raw_heights.overlapping(gap).next()?;
    Some(held.start.max(gap.start)..held.end.min(gap.end))
}
