//! Pieces: the byte ranges of a large body that are requested, verified and forwarded separately.

use std::collections::BTreeMap;
use std::ops::Range;

use rangemap::RangeSet;

use super::message::MAX_BODY_BATCH_BYTES;

/// One bit for each piece of a body, least significant first.
pub type PieceMask = u64;

/// The limit on the proof in a response to [`Request::BodyPiece`](crate::Request::BodyPiece).
pub const MAX_PIECE_PROOF_BYTES: u64 = 64 << 10;

/// Smaller pieces cross a slow link sooner, and cost more control messages (`journal/body-relay.md`).
const MIN_PIECE_BYTES: u64 = 64 << 10;
/// The number of bodies for which one peer's offer is kept.
const MAX_OFFER_COUNT: usize = 32;

/// The division of one body into pieces. All but the last have the same length.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PieceLayout {
    pub(crate) body_bytes: u64,
    pub(crate) piece_bytes: u64,
}

impl PieceLayout {
    /// Returns `None` if the body is only sent whole. `split_alignment` is `Ledger::get_split_alignment`.
    pub fn new(body_bytes: u64, split_alignment: Option<u64>) -> Option<Self> {
        let min_bytes = body_bytes.div_ceil(PieceMask::BITS.into()).max(MIN_PIECE_BYTES);
        let piece_bytes = min_bytes.next_multiple_of(split_alignment?);
        (body_bytes > piece_bytes.max(MAX_BODY_BATCH_BYTES)).then_some(Self { body_bytes, piece_bytes })
    }

    /// The byte offsets of each piece in the body.
    pub fn iter_ranges(self) -> impl Iterator<Item = Range<u64>> {
        (0..).map_while(move |index| self.get_range(index))
    }

    /// The byte offsets of a piece, or `None` if `index` is past the last one.
    pub fn get_range(self, index: u8) -> Option<Range<u64>> {
        let start = u64::from(index) * self.piece_bytes;
        (start < self.body_bytes).then(|| start..self.body_bytes.min(start + self.piece_bytes))
    }

    /// The mask of all pieces.
    pub fn get_full_mask(self) -> PieceMask {
        PieceMask::MAX >> (u64::from(PieceMask::BITS) - self.body_bytes.div_ceil(self.piece_bytes))
    }
}

/// The pieces that one peer claims to hold of its newest incomplete bodies.
#[derive(Debug, Default)]
pub(crate) struct PieceOffers(BTreeMap<u64, PieceMask>);

impl PieceOffers {
    pub(crate) fn insert(&mut self, height: u64, pieces: PieceMask) {
        if self.0.len() == MAX_OFFER_COUNT && !self.0.contains_key(&height) {
            self.0.pop_first();
        }
        self.0.insert(height, pieces);
    }

    /// Drops the offers of bodies that the peer now announces whole.
    pub(crate) fn remove_complete(&mut self, raw_heights: &RangeSet<u64>) {
        self.0.retain(|height, _| !raw_heights.contains(height));
    }

    /// The first of `heights` with an offer.
    pub(crate) fn find_height(&self, heights: &Range<u64>) -> Option<u64> {
        self.0.range(heights.clone()).next().map(|(&height, _)| height)
    }

    pub(crate) fn get(&self, height: u64) -> PieceMask {
        self.0.get(&height).copied().unwrap_or(0)
    }
}

/// The indices of the set bits of `pieces`.
pub(crate) fn iter_indices(pieces: PieceMask) -> impl Iterator<Item = u8> {
    (0..PieceMask::BITS as u8).filter(move |index| pieces >> index & 1 == 1)
}
