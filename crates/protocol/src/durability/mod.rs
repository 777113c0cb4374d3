//! Whether the network has saved an epoch, and what a node does about it. See `docs/durability.md`.

pub(crate) mod challenge;
pub mod coverage;
pub(crate) mod evidence;
