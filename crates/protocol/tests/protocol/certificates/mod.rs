//! When certificates are pruned, recovered and waited for.

mod adoption;
mod catch_up;
mod delivery;
pub mod harness;
mod shards;
mod spreading;
