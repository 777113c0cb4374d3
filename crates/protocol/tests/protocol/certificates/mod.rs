//! When certificates are pruned, recovered and waited for.

mod harness;
mod omission;
mod shards;
