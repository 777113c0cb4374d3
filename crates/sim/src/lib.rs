//! Runs the real [`Protocol`](cistern_protocol::Protocol) of many nodes in virtual time.
//!
//! The simulator replaces the driver, the transport, the executor and the store. A run is a pure function of
//! its scenario and options, whatever the number of threads. `docs/simulator.md` describes the model.

mod archive;
mod certificates;
mod chain;
mod checks;
pub mod churn_model;
mod counters;
mod executor;
pub mod fuzz;
mod liar;
mod manifest_keys;
mod manifests;
mod node;
mod observer;
mod payload;
mod producer;
mod progress;
mod raw_certificates;
mod reads;
pub mod report;
mod signatures;
mod simulation;
mod stall_fuzz;
mod store;
pub mod supply_model;
pub mod sweep;
mod time;
mod timeline;
mod traffic;
mod transport;
mod world;

pub use counters::Counter;
pub use simulation::run_simulation;
pub use traffic::Traffic;
pub use world::Options;
