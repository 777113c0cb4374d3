//! Work that touches payloads or the disk, which an executor runs for the state machine.
//!
//! The jobs that name one epoch's decoder access it in the order given. [`Outcome::DecoderOpened`],
//! [`Outcome::Decoded`], [`Outcome::RawSymbolsAdded`] and [`Outcome::Solved`] keep that order. A delivery or a write of
//! droplets continues on another thread with the symbols that it took, so its outcome may follow those of later jobs.
//!
//! A job that changes the store reports [`Outcome::ChainChanged`] or [`Outcome::InventoryChanged`] before its
//! own outcome. Those two also arrive unasked, when the ledger submits blocks or a read finds damage.

use std::ops::Range;
use std::sync::Arc;

use cistern_code::statement::StatementIndex;
use cistern_code::{Buffer, DecodeEvent, DropletId, EpochSummary, Offer, SliceId, SolveResult, SymbolIndex};
use rangemap::RangeSet;

use super::certificate_job::{CertificateJob, CertificateOutcome};
use super::drain_job::{DrainJob, DrainOutcome, RequiredData};
use super::ids::{ConnectionId, RequestId, StreamId};
use super::manifest_job::{CopyId, ManifestJob, ManifestOutcome};
use super::manifest_keys::{KeyJob, KeyOutcome};
use super::message::{Refusal, Request, Tip};
use super::peering_message::ForkEvidence;
use super::piece::PieceMask;
use super::read_job::{ReadJob, ReadOutcome};
use crate::address::ClientGroup;
use crate::saved_rule::SavedProof;

/// One unit of work for the executor.
#[derive(Debug)]
pub enum Job {
    /// Verify and store the response to a [`Request::Headers`]. Gives [`Outcome::HeadersAppended`].
    AppendHeaders {
        /// The sender.
        source: ConnectionId,
        /// The first height requested, which is at most the store's next height.
        first_height: u64,
        /// The response.
        payload: Buffer,
    },
    /// Compare a claimed tip with the stored header of its height. Gives [`Outcome::TipCompared`].
    CompareTip {
        /// The claimant.
        source: ConnectionId,
        /// The claim.
        tip: Tip,
    },
    /// Read `body_length` from stored headers. Gives [`Outcome::BodyLengthsLoaded`].
    LoadBodyLengths(Range<u64>),
    /// Verify and store the response to a [`Request::Bodies`]. Gives [`Outcome::BodiesStored`].
    StoreBodies {
        /// The sender.
        source: ConnectionId,
        /// The heights requested.
        heights: Range<u64>,
        /// The response.
        payload: Buffer,
        /// Whether the bodies go to [`Inventory::buffered_heights`] instead of the store.
        is_buffered: bool,
    },
    /// Verify the response to a [`Request::Bodies`] for one body, and discard it. Gives [`Outcome::BodiesStored`].
    VerifyBody {
        /// The sender.
        source: ConnectionId,
        /// The height requested.
        height: u64,
        /// The response.
        payload: Buffer,
    },
    /// Verify the response to a [`Request::BodyPiece`], and serve it from memory until the last piece completes the
    /// body, which is then stored. Gives [`Outcome::PieceStored`].
    StorePiece {
        /// The sender.
        source: ConnectionId,
        /// The height requested.
        height: u64,
        /// The piece requested.
        index: u8,
        /// The response.
        payload: Buffer,
        /// Whether the complete body goes to [`Inventory::buffered_heights`] instead of the store.
        is_buffered: bool,
    },
    /// Free these of [`Inventory::buffered_heights`]. It has no outcome.
    DiscardBufferedBodies(RangeSet<u64>),
    /// Free the pieces of the body at this height, in order with [`Job::StorePiece`]. It has no outcome.
    DiscardPieces(u64),
    /// Create an epoch's decoder, with the symbols that the stored raw bodies fill. Gives [`Outcome::DecoderOpened`].
    OpenDecoder {
        /// The epoch's index.
        epoch: u64,
        /// The slice to encode from the symbols as they are verified, if the node lacks it.
        slice: Option<SliceId>,
    },
    /// Like [`Job::OpenDecoder`], but the decoder keeps its payloads in a scratch file even if the epoch is small.
    OpenDiskDecoder {
        /// The epoch's index.
        epoch: u64,
        /// As in [`Job::OpenDecoder`].
        slice: Option<SliceId>,
    },
    /// Give a droplet to an open decoder. Gives [`Outcome::Decoded`].
    Decode {
        /// The epoch's index.
        epoch: u64,
        /// The droplet that was requested.
        droplet: DropletId,
        /// The sender.
        source: ConnectionId,
        /// The response.
        payload: Buffer,
    },
    /// Like [`Job::Decode`] for the response to a [`Request::ProvenDroplet`], if the stored manifest verifies it. The
    /// decoder then serves it for as long as it retains it. Gives [`Outcome::ProvenDecoded`].
    DecodeProven {
        /// The epoch's index.
        epoch: u64,
        /// The droplet that was requested.
        droplet: DropletId,
        /// The sender.
        source: ConnectionId,
        /// The response.
        payload: Buffer,
    },
    /// Give the open decoder of this epoch the symbols that the stored raw bodies fill now. Gives
    /// [`Outcome::RawSymbolsAdded`].
    AddRawSymbols(u64),
    /// Continue an open decoder past a stalled peel. Gives [`Outcome::Solved`].
    Solve {
        /// The epoch's index.
        epoch: u64,
        /// Every droplet that a connected peer offers and has not refused.
        offers: Vec<Offer>,
    },
    /// Free a decoder and its symbols. Gives [`Outcome::DecoderClosed`].
    CloseDecoder(u64),
    /// Encode and durably store the node's slice of an epoch. Gives [`Outcome::SliceStored`].
    StoreSlice {
        /// The epoch's index.
        epoch: u64,
        /// The node's slice. Before the first one is stored, it may differ from that of `OpenDecoder`.
        slice: SliceId,
        /// Where the whole epoch is.
        origin: BlockOrigin,
    },
    /// Write blocks to a consumer, waiting while it applies backpressure. Gives [`Outcome::Delivered`].
    Deliver {
        /// The consumer.
        stream: StreamId,
        /// The blocks, which start at the consumer's next height and lie in one epoch.
        heights: Range<u64>,
        /// Where their bodies are.
        origin: BlockOrigin,
        /// Those of `heights` that must not be written without a certificate, ascending.
        certified_heights: Vec<u64>,
    },
    /// Change the cache of historic reads. Some of these give [`Outcome::Read`].
    Read(ReadJob),
    /// Compute the symbol size of an epoch. Gives [`Outcome::SymbolSizeLoaded`].
    LoadSymbolSize(u64),
    /// Compare the samples of holders with an epoch. Gives [`Outcome::SamplesChecked`].
    CheckSamples {
        /// The epoch's index.
        epoch: u64,
        /// Where its bodies are.
        origin: BlockOrigin,
        /// The responses.
        samples: Vec<Sample>,
    },
    /// Durably record that epochs are saved. It changes the inventory and has no outcome of its own.
    MarkSaved(Range<u64>),
    /// Continue the scan of the output file, whose certificates are stored or cached now. It has no outcome.
    ResumeScan,
    /// Encode droplets from their symbols, and durably add those that fit under the storage cap to the
    /// stored slice. Gives [`Outcome::RepairDropletsStored`].
    StoreRepairDroplets {
        /// The epoch's index.
        epoch: u64,
        /// The droplets, most useful first.
        droplets: Vec<DropletId>,
        /// Whether the symbols are in the cache of [`Job::Read`], and not in the epoch's decoder.
        uses_cache: bool,
    },
    /// Delete the raw bodies of an epoch whose slice is durable. Gives [`Outcome::Pruned`].
    Prune(SavedProof),
    /// Delete the raw bodies of this epoch, which a reader has fetched. Gives [`Outcome::Pruned`].
    Discard(u64),
    /// Store the raw bodies that this epoch lacks, from its complete decoder. Gives [`Outcome::DecodedBodiesStored`].
    StoreDecodedBodies(u64),
    /// Read the data for a peer's request. Gives [`Outcome::Served`].
    Serve {
        /// The client.
        connection: ConnectionId,
        /// The clients with which it has one share.
        group: ClientGroup,
        /// The client's name for the request.
        id: RequestId,
        /// The data requested.
        request: Request,
        /// Whether the client is draining, and may thus delete its copy of the bodies and certificates that it gets.
        is_client_leaving: bool,
    },
    /// Work on certificates. Most of these give [`Outcome::Certificate`].
    Certificate(CertificateJob),
    /// Work on a manifest or a slice copy. Gives [`Outcome::Manifest`].
    Manifest(ManifestJob),
    /// Work on what manifest keys have signed. Gives [`Outcome::Key`].
    Key(KeyJob),
    /// Work on the challenge of this successor. Gives [`Outcome::Drain`].
    Drain(ConnectionId, DrainJob),
    /// Replace the stored address book. It has no outcome.
    SaveAddressBook(Vec<u8>),
    /// Replace the stored coverage alarm. It has no outcome.
    SaveCoverageAlarm(Vec<u8>),
    /// Record, until the host reboots, the Unix time in milliseconds that the confirmed wall clock had at monotonic time
    /// zero, or that the confirmation has lapsed. It has no outcome.
    SaveClockOrigin(Option<i128>),
}

/// Where the verified bodies of a job are.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BlockOrigin {
    /// In the store, raw.
    Raw,
    /// In the decoder of the epoch with this index.
    Decoder(u64),
    /// In the cached symbols of the epoch with this index. Only [`Job::Deliver`] has this origin.
    Cache(u64),
}

/// A holder's response to a [`Request::DropletRange`], a [`Request::DropletSample`] or a [`Request::Droplet`].
#[derive(Debug)]
pub struct Sample {
    /// The sender.
    pub source: ConnectionId,
    /// The droplet that was requested.
    pub droplet: DropletId,
    /// The byte offsets that were requested.
    pub range: Range<u64>,
    /// Whether it answers a [`Request::DropletSample`], and is correct only if all droplet hashes of its slice are.
    pub has_hashes: bool,
    /// The response.
    pub payload: Buffer,
}

/// The result of a [`Job`], or a change in the store. Fields repeat those of the job.
#[derive(Debug)]
#[expect(missing_docs, reason = "the fields are documented on `Job`")]
#[allow(
    clippy::large_enum_variant,
    reason = "every stored body changes the inventory, and a box would allocate for each"
)]
pub enum Outcome {
    /// The header chain has this tip, and its new headers sealed these epochs.
    ChainChanged { tip: Option<Tip>, sealed: Vec<EpochSummary> },
    /// The store holds this now. Snapshots arrive in the order in which they were taken.
    InventoryChanged(Inventory),
    /// Answers [`Job::AppendHeaders`].
    HeadersAppended { source: ConnectionId, result: Result<(), JobError> },
    /// Answers [`Job::CompareTip`]. A header that cannot be read does not differ.
    TipCompared { source: ConnectionId, tip: Tip, is_different: bool },
    /// Answers [`Job::LoadBodyLengths`] with one length for each height.
    BodyLengthsLoaded { first_height: u64, result: Result<Vec<u64>, LocalError> },
    /// Answers [`Job::StoreBodies`] and [`Job::VerifyBody`].
    BodiesStored { source: ConnectionId, heights: Range<u64>, result: Result<(), JobError> },
    /// Answers [`Job::StorePiece`] with the body's pieces in memory, which are none once it is stored.
    PieceStored { source: ConnectionId, height: u64, index: u8, result: Result<PieceMask, JobError> },
    /// Answers [`Job::OpenDecoder`].
    DecoderOpened { epoch: u64, result: Result<OpenedDecoder, LocalError> },
    /// Answers [`Job::Decode`]. A `SourceId` is the number in a [`ConnectionId`].
    Decoded { epoch: u64, droplet: DropletId, source: ConnectionId, events: Vec<DecodeEvent> },
    /// Answers [`Job::DecodeProven`]. Only a response that contradicts itself is a [`JobError::Lie`].
    ProvenDecoded {
        epoch: u64,
        droplet: DropletId,
        source: ConnectionId,
        result: Result<Vec<DecodeEvent>, JobError>,
    },
    /// Answers [`Job::AddRawSymbols`].
    RawSymbolsAdded { epoch: u64, events: Vec<DecodeEvent> },
    /// Answers [`Job::Solve`]. It fails if the droplets that the solver needs would not fit in memory or on disk.
    Solved { epoch: u64, result: Result<SolveResult, LocalError> },
    /// Answers [`Job::CloseDecoder`], once its memory is free.
    DecoderClosed(u64),
    /// The decoder of this epoch lost a payload to a local fault, and produces no more events. It precedes the
    /// outcome of the job that met the fault.
    DecoderFailed(u64, LocalError),
    /// Work that has no outcome of its own met a fault of this host.
    LocalFault(LocalError),
    /// Answers [`Job::StoreSlice`].
    SliceStored { epoch: u64, result: Result<(), LocalError> },
    /// Answers [`Job::Deliver`]. All blocks below `next_height` were written, also if `result` is an error.
    Delivered { stream: StreamId, next_height: u64, result: Result<(), LocalError> },
    /// The output file has new needs. During a delivery, this precedes [`Outcome::Delivered`].
    OutputChecked(OutputNeeds),
    /// Answers [`Job::Read`].
    Read(ReadOutcome),
    /// Answers [`Job::LoadSymbolSize`] with the symbol size in bytes.
    SymbolSizeLoaded { epoch: u64, result: Result<u64, LocalError> },
    /// Answers [`Job::CheckSamples`] with each sample's sender and whether it is correct.
    SamplesChecked { epoch: u64, result: Result<Vec<(ConnectionId, bool)>, LocalError> },
    /// Answers [`Job::StoreRepairDroplets`] with the number that fit.
    RepairDropletsStored { epoch: u64, result: Result<usize, LocalError> },
    /// Answers [`Job::StoreDecodedBodies`].
    DecodedBodiesStored { epoch: u64, result: Result<(), LocalError> },
    /// Answers [`Job::Prune`].
    Pruned { epoch: u64, result: Result<(), LocalError> },
    /// Answers [`Job::Certificate`].
    Certificate(CertificateOutcome),
    /// Answers [`Job::Manifest`].
    Manifest(ManifestOutcome),
    /// Answers [`Job::Key`].
    Key(KeyOutcome),
    /// Answers [`Job::Drain`].
    Drain(DrainOutcome),
    /// Answers [`Job::Serve`].
    Served { connection: ConnectionId, id: RequestId, result: Result<Buffer, Refusal> },
}

/// The state in which a decoder starts.
#[derive(Clone, Debug)]
pub struct OpenedDecoder {
    /// The size of each symbol and droplet.
    pub symbol_bytes: u64,
    /// The symbols that came from raw bodies, such as the tail that a returning node held when it stopped.
    pub known_symbols: Vec<SymbolIndex>,
}

/// What the store holds besides headers.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Inventory {
    /// The epochs whose slice is durable.
    pub slice_epochs: RangeSet<u64>,
    /// One of `slice_epochs` whose manifest contradicts the slice. That is served until it is encoded again.
    pub disputed_epoch: Option<u64>,
    /// The lowest height above the tip whose block id is known. Headers below it are stored only if they link to it.
    pub anchor_height: Option<u64>,
    /// The heights whose raw body is stored.
    pub raw_heights: RangeSet<u64>,
    /// The heights whose body is in memory only for a delivery with [`BlockOrigin::Raw`]. No peer is offered it.
    pub buffered_heights: RangeSet<u64>,
    /// The heights whose raw body damage has removed, outside `saved_epochs`.
    pub lost_heights: RangeSet<u64>,
    /// The epochs that the node serves from the files of an archive. They are among `raw_heights`, and are never pruned.
    pub archived_epochs: RangeSet<u64>,
    /// The epochs that this node has once found to be saved. The mark permits no deletion.
    pub saved_epochs: RangeSet<u64>,
    /// Whether a slice may come from `import`, which keeps no raw copy of an unsaved epoch.
    pub has_imported: bool,
    /// The epochs of which this node has checked every body itself.
    pub verified_epochs: RangeSet<u64>,
    /// The epochs whose manifest is stored.
    pub manifest_epochs: RangeSet<u64>,
    /// Those of `manifest_epochs` that only manifest keys have signed.
    pub key_manifest_epochs: RangeSet<u64>,
    /// Those of `slice_epochs` that were copied under manifest keys, and not encoded since.
    pub key_copy_epochs: RangeSet<u64>,
    /// What the manifest keys have signed.
    pub statements: Arc<StatementIndex>,
    /// The epochs for which a validator has submitted a manifest that has no quorum yet.
    pub draft_epochs: RangeSet<u64>,
    /// The epochs whose stored slice has repair droplets.
    pub repair_epochs: RangeSet<u64>,
    /// The further epochs that fit on the disk beside the reserve for the tail and the missing slices. `None` if all
    /// history would fit twice, or the size is unknown.
    pub spare_epoch_count: Option<u64>,
    /// The epochs of that reserve for which the disk has no room.
    pub reserve_deficit_epoch_count: u64,
    /// The body bytes of sealed epochs that may stay raw within the storage cap.
    pub window_bytes: u64,
    /// Empty unless the store is marked as leaving.
    pub required: Box<RequiredData>,
}

impl Inventory {
    /// Returns the epochs whose manifest a quorum of validators has signed.
    pub fn get_validator_manifest_epochs(&self) -> RangeSet<u64> {
        self.manifest_epochs.iter().flat_map(|epochs| self.key_manifest_epochs.gaps(epochs)).collect()
    }
}

/// A fault of this host, such as a full disk. It blames no peer, and the job is tried again.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct LocalError(pub String);

/// Why a peer's response was not stored.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum JobError {
    /// The response is provably false.
    Lie(String),
    /// The response differs from a manifest of the manifest keys, and either may be false.
    Mismatch {
        /// The slice.
        copy: CopyId,
        /// The droplet; `None` for the hashes of all.
        slot: Option<u32>,
    },
    /// The response holds a certified header that conflicts with a stored one.
    Conflict(String),
    /// Like `Conflict`, but the header is not shown to descend from the pin.
    ClearedConflict {
        /// An earlier height at which the sender's header decides that; `None` if its branch lacks the pin.
        probe_height: Option<u64>,
        /// The response shows that both branches have the blocks below this height.
        common_end_height: u64,
    },
    /// The response differs from the held chain, and the current validators did not certify it. That is a lie, unless
    /// they certified an earlier header of the sender's branch, which then handed over.
    UncertifiedConflict {
        /// Why the sender is banned if no such header is found.
        reason: String,
        /// The held headers at the conflict, if their validators certified the response too and have retired since.
        held_headers: Option<Box<ForkEvidence>>,
        /// The height to request next. One that the search has excluded stands for the middle of the others.
        probe_height: u64,
    },
    /// The response may be correct.
    Local(LocalError),
}

/// What the node's own output needs next.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct OutputNeeds {
    /// The blocks to deliver. All earlier ones are verified in the output. It is empty while a file is scanned.
    pub heights: Range<u64>,
    /// The bytes of an existing file that await verification or repair.
    pub unverified_bytes: u64,
    /// The blocks whose certificates the scan needs to plan a repair. It waits for [`Job::ResumeScan`].
    pub certificate_heights: Range<u64>,
    /// A number of headers with which no repair fits a damaged record, and the error if those reach the true tip.
    pub refusal: Option<(u64, String)>,
}
