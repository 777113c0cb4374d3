//! Imports block streams into a data directory: the headers, the slice of each sealed epoch, and the
//! unsealed tail raw. An epoch of which the directory holds raw bodies already is completed and stays raw.
//!
//! An [`ArchiveReader`] verifies the headers and locates the bodies without reading them. Worker threads then
//! each take an epoch, and read, hash and encode its bodies in one pass. `journal/import.md` has the
//! measurements.

mod archive;
mod certificate_search;
mod group;
mod input;
mod lookahead;
mod pipe;
mod record_range;
mod restoration;
mod schedule_scan;
mod spool;
mod spooled_group;
mod stop;
mod writer;

use std::io;
use std::num::NonZeroUsize;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::thread::{self, available_parallelism};

use cistern_code::{CodingError, LayoutError, SLICE_DROPLET_COUNT, SliceId, validate_coding};
use cistern_ledger::{BlockId, BlockPin, BodyError, ChainError, Genesis};
use cistern_protocol::memory::get_largest_symbol_bytes;
use cistern_store::{Store, StoreError};
use parking_lot::Mutex;

pub(crate) use self::archive::ResumePoint;
pub use self::archive::{ArchiveReader, BlockRun};
pub(crate) use self::certificate_search::CertificateSearch;
pub use self::input::ImportInput;
pub use self::pipe::PipeRelay;
pub(crate) use self::restoration::build_chain_batch;
pub use self::schedule_scan::{scan_stored_certificates, scan_stream_certificates};
pub use self::spool::Spool;
pub use self::stop::StopFlag;
use self::writer::RunWriter;
use crate::directory::open_directory;
use crate::encoding::MAX_RESIDENT_HEADER_COUNT;
use crate::fork::{Fork, ForkError};

/// Each thread holds one body and one slice in memory. More than this outrun any disk that holds an archive.
const MAX_THREAD_COUNT: usize = 8;

/// The memory besides the spool and the threads' bodies and slices: the program, headers and partly used slabs.
const FIXED_MEMORY_BYTES: u64 = 64 << 20;

type RunResult = Result<(), ImportError>;

/// What to import, and where to.
#[derive(Clone, Debug)]
pub struct ImportConfig {
    /// The chain that the inputs must belong to.
    pub genesis: Genesis,
    /// It is created if it does not exist.
    pub data_directory: PathBuf,
    /// The slice to keep. The default is the directory's own, or a random one for a new directory.
    pub slice_id: Option<SliceId>,
    /// Block streams in chain order. They may overlap each other and what the directory holds.
    pub inputs: Vec<ImportInput>,
    /// The bodies of a pipe wait in memory as far as this limit allows, and beyond it on disk, which is slower.
    pub memory_limit_bytes: u64,
}

/// What an import has done so far.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ImportProgress {
    /// The summed length of the inputs, unless one is a pipe.
    pub total_bytes: Option<u64>,
    /// The input bytes of the records that are stored or were held already.
    pub processed_bytes: u64,
    /// The number of those records.
    pub block_count: u64,
    /// The epochs whose slice this import stored.
    pub encoded_epoch_count: u64,
    /// The epochs whose slice was held already and is kept. Their bodies are only verified.
    pub skipped_epoch_count: u64,
}

/// The result of a complete import.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ImportSummary {
    /// The final counts.
    pub progress: ImportProgress,
    /// The slice that the directory keeps.
    pub slice_id: SliceId,
    /// The height after the directory's newest header.
    pub next_height: u64,
    /// The blocks after the last certificate, which were left out. It may be empty.
    pub uncertified_heights: Range<u64>,
    /// The certificates outside the schedule, which are not kept once a scheduled one follows them.
    pub unscheduled_certificate_count: u64,
    /// The sealed epochs that the directory holds raw. The node prunes each once the network has saved it.
    pub raw_epoch_count: usize,
    /// Why the chain does not fit the storage cap.
    pub storage_alarm: Option<String>,
    /// The size of the directory.
    pub stored_bytes: u64,
}

/// Why an import stopped. All that was verified before the fault is stored, and a later import continues.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "the messages document the variants")]
pub enum ImportError {
    #[error("cannot read {input}: {cause}")]
    Read { input: String, cause: io::Error },
    #[error("cannot buffer {input} in the data directory: {cause}")]
    Spool { input: String, cause: io::Error },
    #[error("{input}: the record at offset {offset}{} is invalid: {cause}", describe_height(*height))]
    Record { input: String, offset: u64, height: Option<u64>, cause: Box<RecordFault> },
    #[error("the import was interrupted; the same command continues it")]
    Interrupted,
    #[error("cannot start a worker thread: {0}")]
    Thread(io::Error),
    #[error(transparent)]
    Fork(Box<Fork>),
    #[error(transparent)]
    Halted(#[from] ForkError),
    #[error(transparent)]
    Coding(#[from] CodingError),
    #[error(transparent)]
    Layout(#[from] LayoutError),
    #[error(transparent)]
    Store(#[from] StoreError),
}

/// What is wrong with a record.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "the messages document the variants")]
pub enum RecordFault {
    #[error("the input is truncated")]
    Truncated,
    #[error("it is block {found_id}, but the certified chain has block {expected_id}")]
    Mismatch { found_id: BlockId, expected_id: BlockId },
    #[error(
        "it or a later record has block {found_id}, but by the pin or the stored headers the certified chain has block \
         {expected}; either the pin is wrong, or the inputs are of another branch"
    )]
    OtherBranch { found_id: BlockId, expected: BlockPin },
    #[error(
        "it must link to the known block at height {anchor_height}, and the inputs end before that pinned or previously \
         stored block; import them in one command with the later blocks"
    )]
    Unlinked { anchor_height: u64 },
    #[error(
        "the stored header of the pinned block {pin} is damaged, so the directory may be on another branch; import the \
         damaged heights first, which `cistern verify` lists"
    )]
    UncheckedPin { pin: BlockPin },
    #[error(
        "it or a later record is on another branch, which is not shown to contain block {pin}; the genesis file or \
         `cistern clear-fork` has pinned that block"
    )]
    Unpinned { pin: BlockPin },
    #[error(
        "it or a later record differs from the stored headers, which do not reach the pinned block {pin}; if the inputs \
         lead to that block, the directory is on an abandoned branch, so use a new data directory"
    )]
    UnlinkedDirectory { pin: BlockPin },
    #[error(transparent)]
    Chain(#[from] ChainError),
    #[error(transparent)]
    Body(#[from] BodyError),
}

impl ImportError {
    /// Whether the inputs may be correct, and only end below a block that they must link to.
    pub(crate) fn is_unlinked(&self) -> bool {
        matches!(self, Self::Record { cause, .. } if matches!(**cause, RecordFault::Unlinked { .. } | RecordFault::UncheckedPin { .. }))
    }
}

/// Logs damage and returns `None` for it, because the inputs may replace what it has removed.
fn catch_damage<T>(result: Result<T, StoreError>) -> Result<Option<T>, StoreError> {
    match result {
        Err(StoreError::Damaged(damage)) => {
            tracing::warn!("{damage}");
            Ok(None)
        }
        result => result.map(Some),
    }
}

fn describe_height(height: Option<u64>) -> String {
    height.map_or_else(String::new, |height| format!(" (height {height})"))
}

/// Runs an import and makes it durable. It only reads its inputs.
///
/// `on_progress` is called after each epoch, from one thread at a time.
pub fn import_blocks(
    config: ImportConfig,
    on_progress: impl FnMut(&ImportProgress) + Send,
) -> Result<ImportSummary, ImportError> {
    import_blocks_until(config, StopFlag::default(), on_progress)
}

/// Like [`import_blocks`]. Once `stop_flag` is set, it syncs the certified blocks that it has read, and fails with
/// [`ImportError::Interrupted`].
pub fn import_blocks_until(
    config: ImportConfig,
    stop_flag: StopFlag,
    on_progress: impl FnMut(&ImportProgress) + Send,
) -> Result<ImportSummary, ImportError> {
    let ImportConfig { genesis, data_directory, slice_id, inputs, .. } = &config;
    validate_coding(genesis)?;
    // This also finds a misspelled file name before the directory is created.
    let lengths: Vec<Option<u64>> = inputs.iter().map(ImportInput::read_length).collect::<Result<_, _>>()?;
    let progress = ImportProgress { total_bytes: lengths.into_iter().sum(), ..Default::default() };
    let store = Arc::new(open_directory::<ImportError>(data_directory, genesis, *slice_id)?);
    store.update_superblock(|superblock| superblock.has_imported = true)?;
    let run_hooks = (|_: &BlockRun| (), |_, ()| Ok(()));
    import_into_store(config, &store, ResumePoint::default(), stop_flag, (progress, on_progress), run_hooks)
}

/// Like [`import_blocks_until`], with an open store. See [`write_runs`] for `run_hooks`.
pub(crate) fn import_into_store<Description>(
    config: ImportConfig,
    store: &Arc<Store>,
    resume_point: ResumePoint,
    stop_flag: StopFlag,
    (progress, on_progress): (ImportProgress, impl FnMut(&ImportProgress) + Send),
    run_hooks: (impl Fn(&BlockRun) -> Description + Sync, impl Fn(usize, Description) -> RunResult + Sync),
) -> Result<ImportSummary, ImportError> {
    let ImportConfig { genesis, data_directory, inputs, memory_limit_bytes, .. } = config;
    let (thread_count, spool_bytes) = divide_memory(&genesis, memory_limit_bytes);
    let spool = Spool::new(data_directory, spool_bytes);
    let mut reader = ArchiveReader::new(&genesis, store, inputs, spool)
        .with_stop_flag(stop_flag)
        .with_resume_point(resume_point);
    let writer = RunWriter::new(&genesis, store, progress, on_progress);
    let result = write_runs(&mut reader, &writer, thread_count, run_hooks).map_err(|error| match error {
        ImportError::Fork(fork) => fork.record_evidence(store).into(),
        error => error,
    });
    let sync_result = store.sync_and_compact();
    match result {
        // An interruption tells the operator that all is synced.
        Err(ImportError::Interrupted) if sync_result.is_err() => {}
        result => result?,
    }
    sync_result?;
    store.check_directory()?;
    let raw_heights = store.get_raw_heights();
    let raw_epoch_count =
        store.get_epochs().iter().filter(|epoch| raw_heights.overlaps(&epoch.get_heights())).count();
    Ok(ImportSummary {
        progress: writer.into_progress(),
        slice_id: store.get_slice_id(),
        next_height: store.get_next_height(),
        uncertified_heights: reader.get_uncertified_heights(),
        unscheduled_certificate_count: reader.get_unscheduled_count(),
        raw_epoch_count,
        storage_alarm: store.describe_cap_excess(),
        stored_bytes: store.get_stored_bytes(),
    })
}

/// Returns the number of threads, at least one, and the bytes of the spool that fit in `limit_bytes`.
fn divide_memory(genesis: &Genesis, limit_bytes: u64) -> (usize, u64) {
    let block_bytes = genesis.ledger.get_max_block_bytes();
    // The reader holds a body on its way to a spool file, and one that the inputs repeat.
    let free_bytes = limit_bytes.saturating_sub(FIXED_MEMORY_BYTES + 2 * block_bytes);
    // Bodies of different sizes leave gaps in the pool, so each counts twice.
    let thread_bytes =
        2 * block_bytes + (u64::from(SLICE_DROPLET_COUNT) + 1) * get_largest_symbol_bytes(genesis);
    // Two threads per core keep the cores busy while one of them waits for an `fsync`.
    let max_thread_count = (2 * available_parallelism().map_or(1, NonZeroUsize::get)).min(MAX_THREAD_COUNT);
    let thread_count = (free_bytes / thread_bytes).clamp(1, max_thread_count as u64);
    // The spool has such gaps too.
    (thread_count as usize, free_bytes.saturating_sub(thread_count * thread_bytes) / 5 * 4)
}

/// Lets each thread take the next run when it is free, and returns the error that is first in the input.
///
/// `describe_run` sees each run, and `on_written` gets that result with the run's sequence number once it is stored.
fn write_runs<Description>(
    reader: &mut ArchiveReader,
    writer: &RunWriter<impl FnMut(&ImportProgress) + Send>,
    thread_count: usize,
    (describe_run, on_written): (
        impl Fn(&BlockRun) -> Description + Sync,
        impl Fn(usize, Description) -> RunResult + Sync,
    ),
) -> RunResult {
    let write_run = |index, run| {
        let description = describe_run(&run);
        writer.write_run(run)?;
        on_written(index, description)
    };
    // A later import may start after the last stored body, also if this one fails or is killed.
    let read_run = || Some(reader.next()?.and_then(|run| reader.record_first_hand_heights().map(|()| run)));
    let runs = Mutex::new(std::iter::from_fn(read_run).enumerate());
    let errors = Mutex::new(Vec::new());
    let take_run = || {
        let mut runs = runs.lock();
        let has_failed = !errors.lock().is_empty();
        let (index, run) = if has_failed { None } else { runs.next() }?;
        // A run and its layout take memory for each block, so no other is read while one of many blocks is written.
        let is_long =
            run.as_ref().is_ok_and(|run| run.get_heights().count() as u64 > MAX_RESIDENT_HEADER_COUNT);
        Some((index, run, is_long.then_some(runs)))
    };
    let run_worker = || {
        while let Some((index, run, _reader_guard)) = take_run() {
            if let Err(error) = run.and_then(|run| write_run(index, run)) {
                errors.lock().push((index, error));
            }
        }
    };
    thread::scope(|scope| {
        (0..thread_count).try_for_each(|_| thread::Builder::new().spawn_scoped(scope, run_worker).map(drop))
    })
    .map_err(ImportError::Thread)?;
    errors.into_inner().into_iter().min_by_key(|(index, _)| *index).map_or(Ok(()), |(_, error)| Err(error))
}
