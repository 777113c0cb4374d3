//! The part of a proof that puts its block on one chain with the pinned block.
//!
//! ```text
//! link = "cistern/pin-link/v1" | u64 first height | u32 count | parent id | count × compact header
//! ```
//!
//! Validators can certify blocks of two branches, so only the headers between the two blocks show this.

use std::ops::Range;

use bytes::{Buf, Bytes};

use crate::{BlockId, BlockPin, Header, Ledger, ProofError};

const MAGIC: &[u8] = b"cistern/pin-link/v1";

/// The most headers in a link. Those of the reference ledger then take 176 MiB.
pub const MAX_PIN_LINK_HEADER_COUNT: u64 = 1 << 22;

/// Returns the heights of the link in the proof of `height`: none without a pin, or if they would exceed the limit.
pub fn get_pin_link_heights(ledger: &dyn Ledger, height: u64) -> Range<u64> {
    let pin =
        ledger.get_declarations().pin.filter(|pin| pin.height.abs_diff(height) < MAX_PIN_LINK_HEADER_COUNT);
    pin.map_or(0..0, |pin| pin.height.min(height)..pin.height.max(height) + 1)
}

/// Returns the part of a link that precedes its `header_count` compact headers.
pub fn encode_pin_link_start(first_header: &Header, header_count: u32) -> Vec<u8> {
    [MAGIC, &first_header.height.to_le_bytes(), &header_count.to_le_bytes(), &first_header.parent_id.0]
        .concat()
}

/// Removes the link from the start of `proof`, if it has one, and returns the link's first and last block.
pub(crate) fn take_pin_link(
    ledger: &dyn Ledger,
    proof: &mut Bytes,
) -> Result<Option<[BlockPin; 2]>, ProofError> {
    if !proof.starts_with(MAGIC) {
        return Ok(None);
    }
    proof.advance(MAGIC.len());
    let first_height = proof.try_get_u64_le().map_err(|_| ProofError::Truncated)?;
    let header_count = proof.try_get_u32_le().map_err(|_| ProofError::Truncated)?;
    let (mut id, mut ends) = (BlockId([0; 32]), None);
    proof.try_copy_to_slice(&mut id.0).map_err(|_| ProofError::Truncated)?;
    for height in first_height..first_height.saturating_add(header_count.into()) {
        let header = ledger.expand_header(height, id, proof)?;
        proof.advance(header.compact.len());
        id = header.id;
        ends.get_or_insert([BlockPin { height, id }; 2])[1] = BlockPin { height, id };
    }
    Ok(ends)
}
