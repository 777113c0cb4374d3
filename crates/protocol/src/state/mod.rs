//! The node's settings, what it knows about itself, and what it has requested from peers.

pub(crate) mod blame;
pub(crate) mod certificates;
pub(crate) mod common_prefix;
pub(crate) mod config;
pub(crate) mod fetcher;
pub(crate) mod forks;
pub(crate) mod holders;
pub(crate) mod local;
pub(crate) mod node;
pub(crate) mod overlaps;
pub(crate) mod proofs;
pub(crate) mod raw_offers;
pub(crate) mod repair_lists;
pub(crate) mod rotation;
pub(crate) mod slice_backlog;
pub(crate) mod timing;
mod window;
