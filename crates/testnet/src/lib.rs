//! Runs a scenario on real processes, shapes their links, and checks them from outside.

pub mod checker;
pub mod hooks;
mod liar;
mod link_log_file;
mod minting;
pub mod node_process;
pub mod runner;
pub mod shaping;
mod shared_cache;
