//! How a header changes the validators, and the state that this acts on.
//!
//! ```text
//! transition = 0 | changes to the present set          none, in most headers of most chains
//!            | 1 | next set                            a handover
//! state      = u32 length | trusted set | present set, if it differs
//! ```
//!
//! Most blocks of a staked chain move a little power. A handover for each would make every node keep and verify their
//! commits. So only checkpoints are handovers, and the blocks whose next set is not [near](ValidatorSet::is_near) the set
//! of the last one, the trusted set. A commit of any near set has over half of the trusted power, where CometBFT's light
//! client asks for a third.

use bytes::Buf;
use cistern_ledger::{CHECKPOINT_INTERVAL, ValidatorState};

use crate::validators::ValidatorSet;

const CHANGES_TAG: u8 = 0;
pub(crate) const HANDOVER_TAG: u8 = 1;
/// The transition of a header that changes nothing.
pub(crate) const EMPTY_TRANSITION: &[u8] = &[CHANGES_TAG];

#[derive(Clone, Debug)]
pub(crate) struct Validators {
    /// The set that the last handover named.
    pub(crate) trusted: ValidatorSet,
    /// The set that signs the next block.
    pub(crate) present: ValidatorSet,
}

impl Validators {
    pub(crate) fn new(set: ValidatorSet) -> Self {
        Self { trusted: set.clone(), present: set }
    }

    /// Returns `None` for the state of another ledger.
    pub(crate) fn from_state(state: &ValidatorState) -> Option<Self> {
        let mut bytes = &state.0[..];
        let length = bytes.try_get_u32_le().ok()?;
        let trusted = ValidatorSet::parse_unchecked(bytes.split_off(..length as usize)?);
        let present = if bytes.is_empty() { trusted.clone() } else { ValidatorSet::parse_unchecked(bytes) };
        Some(Self { trusted, present })
    }

    pub(crate) fn to_state(&self) -> ValidatorState {
        let trusted = self.trusted.encode();
        let present = if self.present == self.trusted { Vec::new() } else { self.present.encode() };
        ValidatorState([&(trusted.len() as u32).to_le_bytes()[..], &trusted, &present].concat().into())
    }

    /// Returns the only valid transition of the header at `height` whose next set is `next`.
    pub(crate) fn encode_transition(&self, height: u64, next: &ValidatorSet) -> Vec<u8> {
        match height.is_multiple_of(CHECKPOINT_INTERVAL) || !next.is_near(&self.trusted) {
            true => [&[HANDOVER_TAG][..], &next.encode()].concat(),
            false => [&[CHANGES_TAG][..], &self.present.encode_changes(next)].concat(),
        }
    }

    /// Returns `None` if `transition` is malformed.
    pub(crate) fn apply_transition(&self, transition: &[u8]) -> Option<Self> {
        match transition.split_first()? {
            (&HANDOVER_TAG, set) => ValidatorSet::parse(set).map(Self::new),
            (_, changes) => {
                Some(Self { trusted: self.trusted.clone(), present: self.present.apply_changes(changes)? })
            }
        }
    }
}
