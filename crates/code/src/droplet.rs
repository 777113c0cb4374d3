//! Droplet identifiers and the degree class that each slot has.

use crate::Buffer;
use serde::{Deserialize, Serialize};
use std::fmt;
use std::ops::Deref;

/// Identifies the droplets that a node stores; constant across epochs.
pub type SliceId = u32;
/// Position of a symbol in its epoch.
pub type SymbolIndex = u16;
/// Opaque tag of a droplet's sender, returned in decode events.
pub type SourceId = u64;

/// Droplets per epoch in a slice. Higher slots are repair droplets.
pub const SLICE_DROPLET_COUNT: u32 = 12;
/// Slots below this value have degree one or a soliton degree; the rest of a slice is dense.
pub const SPARSE_SLOT_COUNT: u32 = 10;

/// Distribution of the number of symbols in a droplet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum DegreeClass {
    /// A plain copy of one symbol, verifiable against the headers alone.
    One = 0,
    /// Robust soliton (c = 0.03, δ = 0.5) conditioned on a degree of at least 2.
    Soliton = 1,
    /// Each symbol with probability ½.
    Dense = 2,
}

const DEGREE_CLASSES: [DegreeClass; 3] = [DegreeClass::One, DegreeClass::Soliton, DegreeClass::Dense];

/// Identifies a droplet within an epoch. Every value is valid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DropletId {
    /// The slice that the droplet belongs to.
    pub slice: SliceId,
    /// 0: degree one; 1 to 9: soliton; 10 and 11: dense; 12 and above: repair droplets.
    pub slot: u32,
}

impl DropletId {
    /// Returns a repair droplet that contains the symbol `anchor`. Its other neighbors are independent
    /// for each `slice` and `variant`.
    pub fn new_repair(slice: SliceId, anchor: SymbolIndex, class: DegreeClass, variant: u8) -> Self {
        let series = u32::from(variant) * DEGREE_CLASSES.len() as u32 + class as u32;
        Self { slice, slot: SLICE_DROPLET_COUNT + (series << SymbolIndex::BITS | u32::from(anchor)) }
    }

    /// Returns the droplet that is a plain copy of `symbol` and belongs to no slice.
    pub fn new_symbol(symbol: SymbolIndex) -> Self {
        Self::new_repair(SliceId::MAX, symbol, DegreeClass::One, 0)
    }

    /// The inverse of [`new_symbol`](Self::new_symbol); `None` for any other droplet.
    pub fn get_symbol(self) -> Option<SymbolIndex> {
        self.slot.checked_sub(SLICE_DROPLET_COUNT)?.try_into().ok().filter(|_| self.slice == SliceId::MAX)
    }

    /// Returns the [`SLICE_DROPLET_COUNT`] droplets of `slice` in slot order.
    pub fn list_slice(slice: SliceId) -> impl Iterator<Item = Self> + Clone {
        (0..SLICE_DROPLET_COUNT).map(move |slot| Self { slice, slot })
    }

    /// Returns the degree class, which depends only on the slot.
    pub fn get_class(self) -> DegreeClass {
        match self.slot {
            0 => DegreeClass::One,
            1..SPARSE_SLOT_COUNT => DegreeClass::Soliton,
            SPARSE_SLOT_COUNT..SLICE_DROPLET_COUNT => DegreeClass::Dense,
            slot => {
                let series = (slot - SLICE_DROPLET_COUNT) >> SymbolIndex::BITS;
                DEGREE_CLASSES[series as usize % DEGREE_CLASSES.len()]
            }
        }
    }

    /// Returns the symbol that a repair droplet always contains, or `None` for the slots of a slice.
    pub fn get_anchor(self, symbol_count: u16) -> Option<SymbolIndex> {
        Some(self.slot.checked_sub(SLICE_DROPLET_COUNT)? as SymbolIndex % symbol_count)
    }

    pub(crate) fn pack_bits(self) -> u64 {
        u64::from(self.slice) << u32::BITS | u64::from(self.slot)
    }
}

impl fmt::Display for DropletId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "slice {} slot {}", self.slice, self.slot)
    }
}

/// A droplet payload computed from verified symbols, or checked against a verified manifest.
#[derive(Debug)]
pub struct VerifiedDroplet {
    id: DropletId,
    payload: Buffer,
}

impl VerifiedDroplet {
    pub(crate) fn new(id: DropletId, payload: Buffer) -> Self {
        Self { id, payload }
    }

    /// Returns the droplet's identifier.
    pub fn get_id(&self) -> DropletId {
        self.id
    }

    /// Returns the payload, which loses its verified status.
    pub fn into_buffer(self) -> Buffer {
        self.payload
    }
}

impl Deref for VerifiedDroplet {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.payload
    }
}
