//! The peer protocol of Cistern as a state machine with no I/O.

mod config;
mod event;
mod ids;
mod job;
mod message;
pub mod peering;
mod readiness;
mod serving;
mod status;

pub use config::{Config, StoredState};
pub use event::{Action, Event};
pub use ids::{ConnectionId, Now, PeerKey, RequestId, StreamId};
pub use job::{BlockOrigin, Inventory, Job, JobError, LocalError, Outcome, Sample};
pub use message::*;
pub use status::Status;
