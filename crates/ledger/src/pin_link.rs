//! The part of a proof that puts its block on one chain with the pinned block.
//!
//! ```text
//! link = "cistern/pin-link/v1" | u64 first height | u32 count | parent id | count × compact header
//! ```
//!
//! Validators can certify blocks of two branches, so only the headers between the two blocks show this. Retired validators
//! can certify any header, so the link of a block above the pin also shows which validators were in force: it starts
//! at the last handover at or below the pin, or at height 0.

use std::ops::Range;

use bytes::Buf;

use crate::proof_input::ProofInput;
use crate::{BlockId, BlockPin, Header, Ledger, ProofError, ValidatorState, allows_handovers};

const MAGIC: &[u8] = b"cistern/pin-link/v1";

/// The most headers between a block and the pin. Those of the reference ledger then take 176 MiB.
pub const MAX_PIN_LINK_HEADER_COUNT: u64 = 1 << 22;

/// Returns the heights from `height` to the pin: none without a pin, or if they would exceed the limit. If the ledger
/// [allows handovers](allows_handovers), the link of a block above the pin starts at the last one at or below the pin.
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

/// Identifies a sequence of handovers above the pin. It omits those that name the validators in force.
#[derive(Clone)]
pub(crate) struct HandoverDigest {
    /// The validators that the last handover named.
    pub(crate) validators: ValidatorState,
    hasher: blake3::Hasher,
}

impl HandoverDigest {
    fn new(validators: ValidatorState) -> Self {
        Self { validators, hasher: blake3::Hasher::new() }
    }

    pub(crate) fn push_header(&mut self, ledger: &dyn Ledger, header: &Header) {
        if let Some(validators) = ledger.get_handover(header).filter(|next| *next != self.validators) {
            self.hasher.update(&header.id.0).update(blake3::hash(&validators.0).as_bytes());
            self.validators = validators;
        }
    }

    pub(crate) fn is_equal(&self, other: &Self) -> bool {
        self.hasher.finalize() == other.hasher.finalize()
    }
}

/// What the headers of a link show.
#[derive(Default)]
pub(crate) struct PinLink {
    /// The first and the last block.
    ends: Option<[BlockPin; 2]>,
    has_pin: bool,
    /// The digests after the pin and before the last block, if that is above the pin and the link shows its validators.
    pub(crate) handovers: Option<[HandoverDigest; 2]>,
}

impl PinLink {
    /// Removes the link from the start of `input`. Without one, the result links nothing.
    pub(crate) fn take(ledger: &dyn Ledger, input: &mut ProofInput) -> Result<Self, ProofError> {
        let mut link = Self::default();
        if !input.take_magic(MAGIC) {
            return Ok(link);
        }
        let first_height = u64::from_le_bytes(input.take_array()?);
        let end_height = first_height.saturating_add(u32::from_le_bytes(input.take_array()?).into());
        let (mut id, pin) = (BlockId(input.take_array()?), ledger.get_declarations().pin);
        let needs_validators =
            allows_handovers(ledger) && pin.is_some_and(|pin| pin.height < end_height.saturating_sub(1));
        let mut validators = (first_height == 0).then(|| ledger.get_initial_validators());
        for height in first_height..end_height {
            input.fill_buffer(ledger.get_max_prefix_bytes() as usize);
            let header = ledger.expand_header(height, id, &input.buffer)?;
            input.buffer.advance(header.compact.len());
            id = header.id;
            let block = BlockPin { height, id };
            link.ends.get_or_insert([block; 2])[1] = block;
            if needs_validators && !link.has_pin {
                validators = apply_transition(ledger, validators, &header)?;
            }
            if pin == Some(block) {
                link.has_pin = true;
                let term = validators.take().filter(|_| needs_validators);
                let digest = term.map(|state| HandoverDigest::new(ledger.get_term_validators(&state)));
                link.handovers = digest.map(|digest| [digest.clone(), digest]);
            } else if let Some([_, digest]) = link.handovers.as_mut().filter(|_| height + 1 < end_height) {
                digest.push_header(ledger, &header);
            }
        }
        Ok(link)
    }

    /// Fails unless the link puts `block` on one chain with `pin`, and shows the validators of a block above it.
    pub(crate) fn check_block(
        &self,
        ledger: &dyn Ledger,
        block: BlockPin,
        pin: BlockPin,
    ) -> Result<(), ProofError> {
        let is_above_pin = block.height > pin.height;
        if block != pin
            && !(self.has_pin && self.ends.is_some_and(|ends| ends[usize::from(is_above_pin)] == block))
        {
            Err(ProofError::UnlinkedBlock { block, pin })
        } else if is_above_pin && allows_handovers(ledger) && self.handovers.is_none() {
            Err(ProofError::UnknownValidators { pin })
        } else {
            Ok(())
        }
    }
}

/// Returns the state after `header`, which is unknown until a handover names it. An id need not cover a transition, so
/// only its check shows that no handover was removed.
fn apply_transition(
    ledger: &dyn Ledger,
    validators: Option<ValidatorState>,
    header: &Header,
) -> Result<Option<ValidatorState>, ProofError> {
    let Some(validators) = validators else { return Ok(ledger.get_handover(header)) };
    ledger.verify_transition(&validators, header)?;
    Ok(Some(ledger.advance_validators(&validators, header).unwrap_or(validators)))
}
