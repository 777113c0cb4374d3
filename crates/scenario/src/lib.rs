//! What the simulator and the testnet share: scenario files, node plans, the generated chain, liars, checks
//! and reports.

pub mod chain;
pub mod checks;
pub mod liar;
pub mod limit;
pub mod link_log;
pub mod outcome;
pub mod plan;
pub mod profile;
pub mod random;
pub mod read_workload;
pub mod report;
pub mod selection;
pub mod shared;
pub mod spec;
pub mod text_file;
