//! The state machine against scripted peers and executors, in virtual time.

mod anchor;
mod announcements;
mod audit;
mod availability;
mod branches;
mod certificates;
mod common;
mod durability;
mod forks;
mod gossip;
mod history;
mod join;
mod joiner_bodies;
mod manifest_keys;
mod memory;
mod parallel_decoders;
mod readiness;
mod relay;
mod scheduling;
mod slice_writes;
mod stalls;
mod statements;
