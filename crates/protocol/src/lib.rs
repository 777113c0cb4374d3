//! The peer protocol of Cistern as a state machine with no I/O.

mod admission;
mod announce;
mod bodies;
mod config;
mod context;
mod demand;
mod event;
mod headers;
mod ids;
mod job;
mod local;
mod manifests;
mod message;
mod needs;
pub mod peering;
mod protocol;
mod readiness;
mod reads;
mod rebuild;
mod saving;
mod serving;
mod slices;
mod status;
mod streams;
mod transfer;
pub mod wire;

pub use config::{Config, StoredState};
pub use event::{Action, Event};
pub use ids::{ConnectionId, Now, PeerKey, RequestId, StreamId};
pub use job::{BlockOrigin, Inventory, Job, JobError, LocalError, Outcome, Sample};
pub use manifests::{CopyId, ManifestJob, ManifestOutcome, ManifestSignature};
pub use message::*;
pub use protocol::Protocol;
pub use reads::{ReadJob, ReadOutcome, ReadStep, SymbolMap};
pub use status::{HistoryVerification, Status};
