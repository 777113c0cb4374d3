//! The rule for "saved", and what a node keeps, deletes and reports by it.

mod alarms;
mod consumers;
mod former_offers;
mod network;
mod postponement;
mod pruning;
mod reached_peers;
mod retention;
mod rule;
mod saved_height;
mod temporary_peers;
