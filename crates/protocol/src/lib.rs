//! The peer protocol of Cistern as a state machine with no I/O.

mod admission;
mod announce;
mod availability;
mod certificates;
mod config;
mod context;
mod demand;
mod durability;
mod event;
mod headers;
mod ids;
mod job;
mod local;
mod manifests;
pub mod memory;
mod message;
mod needs;
pub mod peering;
mod piece;
mod protocol;
mod readiness;
mod reads;
mod rebuild;
mod repair_lists;
mod serving;
mod slice_backlog;
mod slices;
mod status;
mod streams;
mod sync;
mod transfer;
pub mod wire;

pub use certificates::{
    CertificateJob, CertificateOutcome, CertificateStatus, IntervalClaim, IntervalReport, ShardSet,
};
pub use config::{Config, StoredState};
pub use durability::{
    ChallengeProgress, Holder, MAX_RETAINED_EPOCH_COUNT, Response, SavedProof, SavedRule, Tally, Verdict,
    count_required_slices, coverage,
};
pub use event::{Action, DialFailure, Event};
pub use ids::{ConnectionId, Now, PeerKey, RequestId, StreamId};
pub use job::{
    BlockOrigin, Inventory, Job, JobError, LocalError, OpenedDecoder, Outcome, OutputNeeds, Sample,
};
pub use manifests::{CopyId, MAX_SLICE_REDRAW_COUNT, ManifestJob, ManifestOutcome, ManifestSignature};
pub use message::*;
pub use piece::{MAX_PIECE_PROOF_BYTES, PieceLayout, PieceMask};
pub use protocol::{Protocol, SliceOffers};
pub use reads::{ReadJob, ReadOutcome, ReadStep, SymbolMap};
pub use repair_lists::encode_repair_list;
pub use slices::draw_slice_id;
pub use status::{HistoryVerification, Status};
