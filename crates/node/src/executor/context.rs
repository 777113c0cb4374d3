//! The state that all workers share, and the reports that keep the protocol's view of the store current.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use cistern_code::{Buffer, BufferPool, DropletId, EpochLayout, LayoutError, MissingSymbolsError};
use cistern_ledger::{Certificate, ChainCursor, Genesis};
use cistern_protocol::{
    Inventory, LocalError, Outcome, RESERVED_EPOCH_COUNT, RequiredData, StoredState, Tip,
};
use cistern_store::{Store, StoreError};
use parking_lot::{Mutex, MutexGuard};

use super::detached_chain::DetachedChain;
use super::fork_review::ForkReview;
use super::job_state::{ArchiveServer, CachedShardResponse, PieceCache, ScheduleState};
use super::read_buffer::ReadBuffer;
use super::staging::StagedHeaders;
use super::{ExecutorOptions, Report};
use crate::archive::{ArchiveFault, LONG_READ_TIMEOUT};
use crate::directory::is_slice_id_assigned;
use crate::encoding::read_layout;
use crate::seeds::ADDRESS_BOOK_BLOB;
use crate::worker::Worker;

/// Workers take turns with whole bodies if a block can exceed one part in this many of the decode budget.
const CONCURRENT_BODY_DIVISOR: u64 = 256;

/// A failure that blames no peer.
#[derive(Debug, thiserror::Error)]
pub(super) enum HostError {
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(transparent)]
    Layout(#[from] LayoutError),
    #[error(transparent)]
    Encode(#[from] MissingSymbolsError),
    #[error(transparent)]
    Archive(#[from] ArchiveFault),
    #[error("{0}")]
    Scratch(io::Error),
    /// The decoder of the epoch that contains `height` cannot read a symbol back.
    #[error("{cause}")]
    LostSymbol { height: u64, cause: io::Error },
    #[error("the raw body at height {height} is not stored")]
    MissingBody { height: u64 },
    #[error("the certificate of height {height} is no longer stored")]
    MissingCertificate { height: u64 },
    #[error("the body at height {height} is not decoded")]
    UndecodedBody { height: u64 },
    #[error("epoch {epoch} has no open decoder")]
    MissingDecoder { epoch: u64 },
    #[error("the droplet ({droplet}) of epoch {epoch}, or one of its neighbors, is no longer held")]
    MissingReadInput { epoch: u64, droplet: DropletId },
    #[error("cannot write the output: {0}")]
    Output(io::Error),
}

type RepeatedTask = dyn Fn(&Arc<Context>) + Send;

/// What the protocol was last told.
struct Published {
    next_height: u64,
    epoch_count: u64,
    inventory: Inventory,
}

pub(super) struct Context {
    pub(super) genesis: Genesis,
    pub(super) store: Arc<Store>,
    pub(super) archive: Option<ArchiveServer>,
    pub(super) submitted_headers: StagedHeaders,
    pub(super) detached_chain: Mutex<DetachedChain>,
    /// Held by a submission and by a prune. A submission removes the saved marks of its epochs, and skips the bodies that are raw.
    pub(super) prune_lock: Mutex<()>,
    pub(super) fork_review: ForkReview,
    pub(super) pieces: PieceCache,
    pub(super) read_buffer: ReadBuffer,
    /// Whether a ledger has submitted blocks, of which this node may have the only copy.
    pub(super) has_submissions: AtomicBool,
    /// Set by the shutdown. It cancels the solver, which runs for seconds and stores nothing.
    pub(super) is_stopping: AtomicBool,
    /// Starts a step of the scrub of the output file.
    pub(super) output_scrub: Mutex<Option<Box<RepeatedTask>>>,
    pub(super) pool: BufferPool,
    pub(super) options: ExecutorOptions,
    /// Certificates that were decoded from shards, by interval and height. The protocol decides which stay.
    pub(super) recovered_certificates: Mutex<BTreeMap<u64, BTreeMap<u64, Certificate>>>,
    pub(super) schedule: ScheduleState,
    pub(super) shard_response: Mutex<Option<CachedShardResponse>>,
    report: Box<dyn Fn(Report) + Send + Sync>,
    /// Locked from taking a snapshot until it is reported, so that snapshots arrive in order.
    published: Mutex<Published>,
    body_permit: Mutex<()>,
}

/// A body that keeps the permit of [`Context::acquire_body_permit`] until its memory is freed.
struct ExclusiveBody<'a> {
    body: Buffer,
    _permit: Option<MutexGuard<'a, ()>>,
}

impl AsRef<[u8]> for ExclusiveBody<'_> {
    fn as_ref(&self) -> &[u8] {
        &self.body
    }
}

impl Context {
    /// The store must be as [`load_stored_state`] saw it, except for damage found since.
    pub(super) fn new(
        genesis: Genesis,
        store: Arc<Store>,
        pool: BufferPool,
        options: ExecutorOptions,
        report: Box<dyn Fn(Report) + Send + Sync>,
    ) -> Self {
        let is_linked = store.find_unlinked_pin().is_none();
        let published = Mutex::new(Published {
            next_height: if is_linked { store.get_next_height() } else { 0 },
            epoch_count: if is_linked { store.get_epoch_count() } else { 0 },
            inventory: get_inventory(&store),
        });
        Self {
            genesis,
            store,
            archive: options.archive.clone().map(ArchiveServer::new),
            submitted_headers: StagedHeaders::default(),
            detached_chain: Mutex::default(),
            prune_lock: Mutex::default(),
            fork_review: ForkReview::default(),
            pieces: PieceCache::default(),
            read_buffer: ReadBuffer::default(),
            has_submissions: AtomicBool::default(),
            is_stopping: AtomicBool::default(),
            output_scrub: Mutex::default(),
            pool,
            options,
            recovered_certificates: Mutex::default(),
            schedule: ScheduleState::default(),
            shard_response: Mutex::default(),
            report,
            published,
            body_permit: Mutex::default(),
        }
    }

    pub(super) fn send_report(&self, report: Report) {
        (self.report)(report);
    }

    pub(super) fn report_outcome(&self, outcome: Outcome) {
        (self.report)(Report::Outcome(outcome));
    }

    pub(super) fn report_fatal(&self, cause: String) {
        (self.report)(Report::Fatal(cause));
    }

    /// Runs `task` on `worker`.
    pub(super) fn spawn_task(
        self: &Arc<Self>,
        worker: &Worker,
        task: impl FnOnce(&Arc<Self>) + Send + 'static,
    ) {
        let context = Arc::clone(self);
        worker.push_task(move || task(&context));
    }

    /// Reports what a job changed in the store, which must precede the job's outcome. Even a read changes
    /// the store if it finds damage.
    pub(super) fn finish_job<T>(&self, result: Result<T, impl Into<HostError>>) -> Result<T, LocalError> {
        self.publish_changes();
        result.map_err(Into::into).map_err(|error: HostError| {
            let cause = LocalError(error.to_string());
            // Every retry would read the same bytes, so the epoch must be decoded again.
            if let HostError::LostSymbol { height, .. } = error
                && let Some(epoch) = self.store.find_epoch(height)
            {
                self.report_outcome(Outcome::DecoderFailed(epoch.index, cause.clone()));
            }
            cause
        })
    }

    /// Like [`finish_job`](Self::finish_job), for work that has no outcome.
    pub(super) fn finish_background_task(&self, operation: &str, result: Result<(), StoreError>) {
        let is_local_fault = matches!(result, Err(StoreError::Io { .. }));
        match self.finish_job(result) {
            Ok(()) => {}
            Err(error) if is_local_fault => self.report_outcome(Outcome::LocalFault(error)),
            Err(error) => tracing::warn!("{operation}: {error}"),
        }
    }

    /// Returns the first height whose header is damaged or not stored.
    pub(super) fn get_intact_next_height(&self) -> u64 {
        let damaged_heights = self.store.get_damaged_header_heights();
        damaged_heights.first().map_or_else(|| self.store.get_next_height(), |heights| heights.start)
    }

    /// Reports how the store differs from the last report.
    ///
    /// The reported chain ends before the first damaged header. The protocol therefore fetches the damaged
    /// range like any new headers, and the tip returns once that range is restored. A chain that is not
    /// linked to its pin is reported as empty.
    pub(super) fn publish_changes(&self) {
        let mut published = self.published.lock();
        // Read first, so that no tip is published before its certificates.
        let mut next_height =
            if self.store.find_unlinked_pin().is_some() { 0 } else { self.get_intact_next_height() };
        self.publish_certificates();
        while next_height != published.next_height {
            match self.store.read_cursor(next_height) {
                Ok(cursor) => self.publish_chain(&mut published, &cursor),
                Err(_) if self.get_intact_next_height() < next_height => {
                    next_height = self.get_intact_next_height()
                }
                Err(error) => {
                    tracing::warn!("cannot read the header before height {next_height}: {error}");
                    break;
                }
            }
        }
        let mut inventory = get_inventory(&self.store);
        inventory.buffered_heights = self.read_buffer.list_heights();
        self.options.archive.iter().for_each(|archive| archive.extend_inventory(&mut inventory));
        // A ledger waits for `saved_height`, which a window would delay.
        if self.has_submissions.load(Ordering::Relaxed) {
            inventory.window_bytes = 0;
        }
        if inventory != published.inventory {
            published.inventory = inventory.clone();
            self.report_outcome(Outcome::InventoryChanged(inventory));
        }
    }

    fn publish_chain(&self, published: &mut Published, cursor: &ChainCursor) {
        // Read in this order, the count is right even if another thread appends in between.
        let sealed_count = self.store.get_epoch_count();
        let epoch_count = self.store.find_epoch(cursor.next_height).map_or(sealed_count, |epoch| epoch.index);
        let sealed = (published.epoch_count..epoch_count).filter_map(|epoch| self.store.get_epoch(epoch));
        // Without a count of the free space, the protocol would request all new epochs at once.
        if epoch_count > published.epoch_count
            && published.inventory.spare_epoch_count.is_none()
            && let Some((spare_count, deficit_count)) = count_spare_epochs(&self.store)
        {
            published.inventory.spare_epoch_count = Some(spare_count);
            published.inventory.reserve_deficit_epoch_count = deficit_count;
            self.report_outcome(Outcome::InventoryChanged(published.inventory.clone()));
        }
        self.report_outcome(Outcome::ChainChanged { tip: get_tip(cursor), sealed: sealed.collect() });
        (published.next_height, published.epoch_count) = (cursor.next_height, epoch_count);
    }

    pub(super) fn load_layout(&self, epoch: u64) -> Result<Arc<EpochLayout>, HostError> {
        let unsealed = || StoreError::UnsealedEpoch { epoch, epoch_count: self.store.get_epoch_count() };
        let heights = self.store.get_epoch(epoch).ok_or_else(unsealed)?.get_heights();
        read_layout(&self.genesis, &self.store, heights)
    }

    /// Waits for the memory that the budget reserves for processing one body, unless blocks are small.
    pub(super) fn acquire_body_permit(&self) -> Option<MutexGuard<'_, ()>> {
        self.needs_body_permit().then(|| self.body_permit.lock())
    }

    pub(super) fn needs_body_permit(&self) -> bool {
        self.genesis.ledger.get_max_block_bytes() > self.options.decode_budget_bytes / CONCURRENT_BODY_DIVISOR
    }

    /// Like [`read_body`](Self::read_body), with the permit. The caller must not hold it already.
    pub(super) fn read_exclusive_body(&self, height: u64) -> Result<impl AsRef<[u8]>, HostError> {
        let permit = self.acquire_read_permit(height, LONG_READ_TIMEOUT);
        Ok(ExclusiveBody { body: self.read_body(height)?, _permit: permit })
    }

    pub(super) fn read_body(&self, height: u64) -> Result<Buffer, HostError> {
        self.find_body(height, LONG_READ_TIMEOUT)?.ok_or(HostError::MissingBody { height })
    }
}

/// This many slices are at most as large as one epoch, by the storage cap of 1.5%.
const SLICES_PER_EPOCH_SIZE: u64 = 64;

pub(super) const COVERAGE_ALARM_BLOB: &str = "coverage-alarm";

/// Reads what the protocol starts from. It blocks on the disk.
pub fn load_stored_state(store: &Store) -> Result<StoredState, StoreError> {
    let read_blob = |name| match store.read_blob(name) {
        Err(StoreError::Damaged(damage)) => {
            tracing::warn!("{damage}");
            Ok(Vec::new())
        }
        result => result.map(Option::unwrap_or_default),
    };
    let unlinked_pin = store.find_unlinked_pin();
    if let Some(pin) = unlinked_pin {
        tracing::info!("no block is delivered or served until the headers link to the pinned block {pin}");
    }
    Ok(StoredState {
        tip: get_tip(&store.get_cursor()).filter(|_| unlinked_pin.is_none()),
        epochs: if unlinked_pin.is_none() { store.get_epochs() } else { Vec::new() },
        inventory: get_inventory(store),
        slice: (store.has_slice_files()
            || is_slice_id_assigned(store)
            || store.get_slice_draw_count().is_some())
        .then(|| store.get_slice_id()),
        slice_draw_count: store.get_slice_draw_count(),
        address_book: read_blob(ADDRESS_BOOK_BLOB)?,
        coverage_alarm: read_blob(COVERAGE_ALARM_BLOB)?,
        clock_origin_unix_ms: crate::clock::load_clock_origin(store),
    })
}

fn get_tip(cursor: &ChainCursor) -> Option<Tip> {
    let (height, timestamp_ms) = cursor.next_height.checked_sub(1).zip(cursor.parent_timestamp_ms)?;
    Some(Tip { height, id: cursor.parent_id, timestamp_ms })
}

fn get_inventory(store: &Store) -> Inventory {
    let (spare_epoch_count, reserve_deficit_epoch_count) = count_spare_epochs(store).unzip();
    let key_manifest_epochs = store.get_key_manifest_epochs();
    Inventory {
        slice_epochs: store.get_slice_epochs(),
        disputed_epoch: store.find_disputed_epoch(),
        anchor_height: store.find_anchor_height(),
        raw_heights: store.get_raw_heights(),
        buffered_heights: Default::default(),
        lost_heights: store.get_lost_raw_heights(),
        archived_epochs: Default::default(),
        saved_epochs: store.get_saved_epochs(),
        has_imported: store.may_have_imported(),
        verified_epochs: store.get_verified_epochs(),
        manifest_epochs: &store.get_manifest_epochs() | &key_manifest_epochs,
        key_manifest_epochs,
        key_copy_epochs: store.get_key_copy_epochs(),
        statements: store.get_statement_index(),
        draft_epochs: store.get_draft_epochs(),
        repair_epochs: store.get_repair_epochs(),
        spare_epoch_count,
        reserve_deficit_epoch_count: reserve_deficit_epoch_count.unwrap_or(0),
        window_bytes: compute_window_bytes(store, spare_epoch_count),
        required: Box::new(list_required_data(store)),
    }
}

/// Lists what a leaving node must hand over, including what the reported chain and the readable bodies omit.
fn list_required_data(store: &Store) -> RequiredData {
    if !store.inspect_superblock(|superblock| superblock.is_leaving) {
        return RequiredData::default();
    }
    let has_hidden_headers = store.find_unlinked_pin().is_some() || store.has_lost_headers();
    RequiredData {
        raw_heights: store.get_required_raw_heights(),
        slice_epochs: store.get_required_slice_epochs(),
        repair_epochs: store.get_required_repair_epochs(),
        hidden_end_height: if has_hidden_headers { store.count_required_headers() } else { 0 },
    }
}

/// Returns what the storage cap and the disk leave for the raw window. A leaving node keeps none.
fn compute_window_bytes(store: &Store, spare_epoch_count: Option<u64>) -> u64 {
    if store.inspect_superblock(|superblock| superblock.is_leaving) {
        return 0;
    }
    let epoch_bytes = store.get_epoch(0).map_or(0, |epoch| epoch.body_bytes);
    let disk_bytes = spare_epoch_count.map_or(u64::MAX, |spare_count| {
        (store.get_usage().raw_bytes + spare_count * epoch_bytes).saturating_sub(2 * epoch_bytes)
    });
    store.count_spare_bytes().min(disk_bytes)
}

/// Returns the free space of the store's volume, or `None` if its file system reports no size.
pub(crate) fn read_free_bytes(store: &Store) -> Option<u64> {
    let statistics = rustix::fs::statvfs(store.get_directory_path()).ok()?;
    (statistics.f_blocks > 0).then(|| statistics.f_bavail.saturating_mul(statistics.f_frsize))
}

/// Counts the epochs that fit beside the reserve, and those of the reserve that do not fit.
///
/// Returns `None` if the file system reports no size, as some FUSE file systems do, or has so much room that the
/// count decides nothing. Other programs' writes then do not change the inventory.
fn count_spare_epochs(store: &Store) -> Option<(u64, u64)> {
    let epoch_count = store.get_epoch_count();
    let epoch_bytes = store.get_epoch(epoch_count.checked_sub(1)?)?.body_bytes.max(1);
    let missing_slice_count =
        store.get_slice_epochs().gaps(&(0..epoch_count)).map(|gap| gap.end - gap.start).sum::<u64>();
    let free_count = read_free_bytes(store)? / epoch_bytes;
    let free_count = free_count.saturating_sub(missing_slice_count / SLICES_PER_EPOCH_SIZE);
    let spare_count = free_count.saturating_sub(RESERVED_EPOCH_COUNT);
    let deficit_count = RESERVED_EPOCH_COUNT.saturating_sub(free_count);
    (spare_count < 2 * epoch_count).then_some((spare_count, deficit_count))
}
