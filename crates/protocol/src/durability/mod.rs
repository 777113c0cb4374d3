//! Whether the network has saved an epoch, and what a node does about it. See `docs/durability.md`.
//!
//! Challenges, audits and rebuilds only collect [`Holder`]s. [`SavedRule`] alone judges them.

mod challenge;
pub mod coverage;
mod evidence;
mod holders;
mod overlaps;
mod pruning;
mod raw_budget;
mod retention;

pub use challenge::ChallengeProgress;
pub(crate) use challenge::Saver;
pub use evidence::{Holder, Response, SavedProof, SavedRule, Tally, Verdict, count_required_slices};
pub(crate) use holders::{describe_claim, is_dialable, record_rebuild};
pub(crate) use pruning::{Proofs, Pruner};
pub(crate) use raw_budget::may_fetch_raw;
pub use retention::MAX_RETAINED_EPOCH_COUNT;
pub(crate) use retention::Retention;
