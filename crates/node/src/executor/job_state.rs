//! What the jobs of `archive`, `pieces`, `schedule` and `serve` keep in the context from one to the next.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Instant;

use cistern_code::certificates::IntervalSummary;
use cistern_code::{Buffer, BufferPool, VerifiedDroplet};
use cistern_ledger::Header;
use cistern_protocol::PassSchedule;
use parking_lot::Mutex;
use rangemap::RangeSet;

use crate::archive::Archive;
use crate::worker::Worker;

pub(super) struct EncodedSlice {
    pub(super) droplets: Vec<VerifiedDroplet>,
    pub(super) hashes: Vec<u8>,
}

pub(super) struct ArchiveServer {
    pub(super) archive: Arc<Archive>,
    pub(super) schedule: Mutex<PassSchedule<Arc<EncodedSlice>>>,
    pub(super) pool: BufferPool,
    pub(super) worker: Worker,
    pub(super) is_task_queued: AtomicBool,
    /// Held by the one `serve` thread that may wait for a slow disk.
    pub(super) long_read_permit: Mutex<()>,
    /// Replaces the body permit during a long read, since new blocks need that one.
    pub(super) body_permit: Mutex<()>,
    pub(super) started_at: Instant,
}

/// The proof of each piece of a stored body.
pub(super) struct ProvenBody {
    pub(super) header: Header,
    pub(super) proofs: Vec<Vec<u8>>,
}

#[derive(Default)]
pub(super) struct PieceCache {
    /// The verified payloads of incomplete bodies, by height and index. The protocol bounds their size.
    pub(super) partial_bodies: Mutex<BTreeMap<u64, BTreeMap<u8, Buffer>>>,
    /// The height and the payloads of the last completed body, which the node's subscribers are about to request.
    pub(super) newest_body: Mutex<(u64, BTreeMap<u8, Buffer>)>,
    /// The header of the last stored piece, since reading one expands its whole segment.
    pub(super) last_header: Mutex<Option<Header>>,
    /// Oldest first.
    pub(super) proven_bodies: Mutex<VecDeque<Arc<ProvenBody>>>,
}

#[derive(Default)]
pub(super) struct ScheduleState {
    pub(super) published: Mutex<PublishedCertificates>,
    /// The heights that were confirmed since the start. They are recorded together, so that their ranges merge.
    pub(super) submitted_heights: Mutex<RangeSet<u64>>,
    /// The value of the last `CertificateJob::RecordInherited`, since its tasks may run in any order.
    pub(super) is_inherited_first_hand: Mutex<bool>,
    pub(super) unscheduled_count: Mutex<u64>,
}

/// What the protocol was last told.
#[derive(Default)]
pub(super) struct PublishedCertificates {
    /// The intervals below the tip's that had all their certificates, and have not changed since.
    pub(super) complete_intervals: RangeSet<u64>,
    pub(super) first_missing_height: Option<u64>,
    pub(super) has_lost: bool,
    pub(super) verified_bundles: RangeSet<u64>,
}

/// The last response with the shards of a large file. All nodes ask each other for those before they prune.
pub(super) struct CachedShardResponse {
    pub(super) key: (Range<u64>, Option<u8>, IntervalSummary),
    pub(super) read_at: Instant,
    pub(super) payload: Vec<u8>,
}
