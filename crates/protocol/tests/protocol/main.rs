//! The state machine against scripted peers and executors, in virtual time.

mod audit;
mod common;
mod history;
mod join;
mod memory;
mod slice_writes;
