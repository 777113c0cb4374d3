//! The peer protocol of Cistern as a state machine with no I/O.
//!
//! A module imports only those below it in this table. `tests/layers/` reads the table and checks that.
//!
//! | Module | Contents |
//! | --- | --- |
//! | `protocol` | Events in, actions out; the demand for peers, and the status |
//! | `durability` | Challenges, audits, repair, retention and pruning |
//! | `sync` | Headers, relay, announcements, needed epochs and readiness |
//! | `history` | Rebuild, reads, streams, slices, manifests and certificates |
//! | `state` | Settings, the node's own state, and the fetcher. A function takes only the parts that it uses. |
//! | `serve` | The serving policy |
//! | `fetch` | The fetch engine |
//! | `peers` | Address book, dialing, bans and reachability |
//! | `wire` | Ids, messages, frames, events and jobs |
//! | `saved_rule` | The rule for "saved", which alone creates a [`SavedProof`] |
//! | `loss_bound` | Whether holders with repeated ids survive any 40% loss |
//! | `witnesses` | How peers are counted |
//! | `address` | Scopes and subnets of IP addresses |
//! | `memory` | Memory budgets |
//! | `ranges` | Sets of ranges |

mod address;
mod durability;
mod fetch;
mod history;
mod loss_bound;
pub mod memory;
pub mod peers;
mod protocol;
mod ranges;
mod saved_rule;
mod serve;
mod state;
mod sync;
pub mod wire;
mod witnesses;

pub use address::{ClientGroup, Subnet};
pub use durability::{ChallengeProgress, DrainStatus, SUBNET_CAP_CAUSE, coverage};
pub use history::slices::draw_slice_id;
pub use loss_bound::{compute_required_exponent, get_max_miss_probability, is_loss_tolerated};
pub use protocol::plan::{JoinMethod, JoinPlan};
pub use protocol::status::{HistoryVerification, Status};
pub use protocol::{Protocol, WorkCounts};
pub use saved_rule::{
    Holder, Response, SavedProof, SavedRule, Tally, Verdict, count_required_slices, get_checked_holder_count,
};
pub use serve::passes::{Pass, PassSchedule};
pub use state::certificates::CertificateStatus;
pub use state::config::{Config, JoinConfig, Role, StoredState};
pub use state::repair_lists::encode_repair_list;
pub use sync::raw_budget::{MAX_RETAINED_EPOCH_COUNT, RESERVED_EPOCH_COUNT};
pub use wire::certificate_job::{
    BundleRetention, CertificateJob, CertificateOutcome, CertificateResponse, IntervalClaim,
    IntervalDescription, IntervalReport, ShardSet, list_whole_intervals,
};
pub use wire::drain_job::{DrainJob, DrainOutcome, DrainResult, RequiredData};
pub use wire::event::{Action, DialFailure, Event, OpenMethod};
pub use wire::ids::{ConnectionId, Now, PeerKey, RequestId, StreamId};
pub use wire::job::{
    BlockOrigin, Inventory, Job, JobError, LocalError, OpenedDecoder, Outcome, OutputNeeds, Sample,
};
pub use wire::manifest_job::{CopyId, ManifestJob, ManifestOutcome, ManifestSignature, SliceChoice};
pub use wire::manifest_keys::{KeyClaims, KeyJob, KeyOutcome, PageClaim, StatementClaim, StatementRequest};
pub use wire::message::*;
pub use wire::piece::{MAX_PIECE_PROOF_BYTES, PieceLayout, PieceMask};
pub use wire::read_job::{ReadJob, ReadOutcome, ReadStep, SymbolMap};
