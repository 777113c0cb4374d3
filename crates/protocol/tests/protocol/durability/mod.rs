//! The rule for "saved", and what a node keeps, deletes and reports by it.

mod alarms;
mod connection_limit;
mod consumers;
mod copied_shards;
mod copied_slices;
mod deliveries;
mod drain;
mod drain_custody;
mod drain_successors;
mod imports;
mod join_state;
mod network;
mod overload;
mod partition;
mod postponement;
mod pruning;
mod reached_peers;
mod retention;
mod rule;
mod saved_height;
mod seal;
mod stale_samples;
mod temporary_peers;
mod visits;
mod window;
