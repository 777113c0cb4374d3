//! When certificates are pruned, recovered and waited for.

mod adoption;
mod archived;
mod catch_up;
mod delivery;
pub mod harness;
mod shards;
mod spreading;
