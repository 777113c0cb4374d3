//! Scenario runner, liars, link shaping and checker for Cistern networks.

pub mod profile;
pub mod scenario;
pub mod shared;
