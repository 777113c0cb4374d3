//! Scenario runner, liars, link shaping and checker for Cistern networks.

pub mod chain;
pub mod checker;
pub mod hooks;
pub mod liar;
pub mod minting;
pub mod node_process;
pub mod profile;
pub mod random;
pub mod read_workload;
pub mod report;
pub mod runner;
pub mod scenario;
pub mod shaping;
pub mod shared;
mod shared_cache;
