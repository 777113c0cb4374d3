//! When certificates are pruned, recovered and waited for.

mod adoption;
mod catch_up;
mod harness;
mod omission;
mod shards;
mod spreading;
