//! Whether the network has saved an epoch, and what a node does about it. See `docs/durability.md`.
//!
//! Challenges, audits and rebuilds only collect holders. [`crate::SavedRule`] alone judges them.

mod challenge;
pub mod coverage;
mod decoded;
mod deferral;
mod deliveries;
mod delivery_scopes;
mod drain;
mod postponement;
mod pruning;
mod retention;
mod saver;
mod tour;
mod transfer_durations;

pub use drain::DrainStatus;
pub(crate) use drain::{Drain, find_sync_end_height, list_handover_heights};
pub(crate) use postponement::Postponement;
pub(crate) use pruning::Pruner;
pub(crate) use retention::Retention;
pub(crate) use saver::Saver;
pub use saver::{ChallengeProgress, SUBNET_CAP_CAUSE};
