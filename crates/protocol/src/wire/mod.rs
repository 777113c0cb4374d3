//! The frames that carry messages over a byte stream.
//!
//! The other types that enter or leave the state machine are defined here too: ids, messages, events, actions and jobs.
//! The crate's root and [`crate::peers`] export them.

pub(crate) mod certificate_job;
pub(crate) mod drain_job;
pub(crate) mod event;
mod frame;
pub(crate) mod ids;
pub(crate) mod job;
pub(crate) mod manifest_job;
pub(crate) mod manifest_keys;
pub(crate) mod message;
pub(crate) mod peering_message;
pub(crate) mod piece;
pub(crate) mod read_job;
pub(crate) mod record;
pub(crate) mod seeds;

pub use frame::*;
