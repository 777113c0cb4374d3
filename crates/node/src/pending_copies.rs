//! The directories that a mount has hidden, and whose blocks are not copied yet. Only an open descriptor reaches such a
//! directory, so the process keeps it for the next node at the same path. See `journal/disk-faults.md`.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use cistern_ledger::Genesis;
use cistern_store::{HiddenDirectory, Store, StoreError};
use parking_lot::Mutex;

use crate::error::NodeError;
use crate::fork::{Fork, ForkError};

/// Each retry stops the node, so the delay doubles with each one.
const FIRST_RETRY_DELAY: Duration = Duration::from_secs(2);
/// A retry needs this much more space than the failed copy has left unused.
const MIN_RETRY_BYTES: u64 = 64 << 10;
/// A volume that is full with more free space lacks something else, such as inodes.
const MAX_UNUSED_BYTES: u64 = 16 << 20;

/// Oldest first. Never locked during I/O.
static PENDING_COPIES: Mutex<Vec<PendingCopy>> = Mutex::new(Vec::new());

struct PendingCopy {
    path: PathBuf,
    durable_header_count: u64,
    hidden: HiddenDirectory,
    failed_at: Instant,
    retry_delay: Duration,
    needed_bytes: u64,
}

/// Keeps `hidden` open until its blocks are in the data directory at `path`.
pub(crate) fn add_pending_copy(path: &Path, durable_header_count: u64, hidden: HiddenDirectory) {
    PENDING_COPIES.lock().push(PendingCopy {
        path: path.to_owned(),
        durable_header_count,
        hidden,
        failed_at: Instant::now(),
        retry_delay: FIRST_RETRY_DELAY,
        needed_bytes: MIN_RETRY_BYTES,
    });
}

/// Returns whether blocks await a copy to a volume at `path`.
pub fn has_pending_copy(path: &Path) -> bool {
    PENDING_COPIES.lock().iter().any(|copy| copy.path == path)
}

/// Returns whether an exit of this process would leave blocks hidden under `path`. It blocks on I/O.
pub fn has_hidden_blocks(path: &Path) -> bool {
    find_hidden_directory(path).is_some()
}

/// Returns the oldest source of a pending copy that no unmount has made visible again.
fn find_hidden_directory(path: &Path) -> Option<HiddenDirectory> {
    let sources = Vec::from_iter(
        PENDING_COPIES.lock().iter().filter(|copy| copy.path == path).map(|copy| copy.hidden.clone()),
    );
    sources.into_iter().find(|hidden| !hidden.is_visible())
}

/// Returns whether the node of `store` should stop, because the volume could now take more of a failed copy.
pub(crate) fn is_retry_due(store: &Store) -> bool {
    let is_due = |copy: &&PendingCopy| {
        copy.path == store.get_directory_path() && copy.failed_at.elapsed() >= copy.retry_delay
    };
    let needed_bytes = PENDING_COPIES.lock().iter().filter(is_due).map(|copy| copy.needed_bytes).min();
    needed_bytes.is_some_and(|byte_count| store.can_write_bytes(byte_count))
}

/// Doubles the delay before the next retry at `path`.
pub(crate) fn extend_retry_delay(path: &Path) {
    for copy in PENDING_COPIES.lock().iter_mut().filter(|copy| copy.path == path) {
        copy.retry_delay = copy.retry_delay.saturating_mul(2);
    }
}

/// Opens the data directory at `path`, which no node may have open, and runs its pending copies.
///
/// No node watches the path, so a copy stays pending if its volume is unmounted or covered by another mount.
pub fn run_pending_copies(path: &Path, genesis: &Genesis) -> Result<(), NodeError> {
    let Some(hidden) = find_hidden_directory(path) else { return Ok(()) };
    Store::initialize_mount(path, genesis, &hidden)?;
    if !Store::is_data_directory(path) {
        return Ok(());
    }
    let store = Store::open(path, genesis)?;
    // In the other order, a mount between the checks would make a copy of `hidden` to itself count.
    let is_volume_mounted =
        |hidden: &HiddenDirectory| !hidden.is_visible() && store.check_directory().is_ok();
    Ok(copy_blocks(&store, genesis, is_volume_mounted)?)
}

/// Runs the pending copies to the `store` of a starting node, which itself detects any later mount.
pub(crate) fn copy_pending_blocks(store: &Store, genesis: &Genesis) -> Result<(), ForkError> {
    copy_blocks(store, genesis, |_| true)
}

/// Runs the pending copies to `store`. One that the disk fails stays pending, and its blocks count as lost. One that
/// succeeds ends if `can_close` accepts its source.
///
/// If a hidden directory holds another branch, this halts `store`: consumers may have received the hidden blocks.
fn copy_blocks(
    store: &Store,
    genesis: &Genesis,
    can_close: impl Fn(&HiddenDirectory) -> bool,
) -> Result<(), ForkError> {
    let path = store.get_directory_path();
    for mut copy in take_pending_copies(path) {
        // If this fails, the next sync writes the record.
        _ = store.record_hidden_directory(copy.durable_header_count);
        let Err(error) = store.copy_hidden_blocks(&copy.hidden) else {
            if !can_close(&copy.hidden) {
                PENDING_COPIES.lock().push(copy);
            }
            continue;
        };
        if let StoreError::HeaderConflict { height, .. } = error
            && let Ok(Some(batch)) = store.read_hidden_branch(&copy.hidden, height)
            && let Ok(Some(fork)) = Fork::find(&*genesis.ledger, store, &batch)
        {
            return Err(fork.record_evidence(store));
        }
        tracing::warn!("cannot copy the blocks of the replaced directory: {error}");
        if is_transient(&error) {
            copy.failed_at = Instant::now();
            copy.needed_bytes = MIN_RETRY_BYTES + read_unused_bytes(path, &error);
            PENDING_COPIES.lock().push(copy);
        }
    }
    Ok(())
}

fn take_pending_copies(path: &Path) -> Vec<PendingCopy> {
    PENDING_COPIES.lock().extract_if(.., |copy| copy.path == path).collect()
}

fn is_transient(error: &StoreError) -> bool {
    matches!(error, StoreError::Io { .. } | StoreError::Damaged(_) | StoreError::Locked { .. })
}

/// Returns the free space at `path` if `error` shows that it is too little, and otherwise 0.
fn read_unused_bytes(path: &Path, error: &StoreError) -> u64 {
    let is_full = matches!(error, StoreError::Io { error, .. } if error.kind() == ErrorKind::StorageFull);
    let statistics = rustix::fs::statvfs(path).ok().filter(|_| is_full);
    statistics
        .map_or(0, |statistics| statistics.f_bavail.saturating_mul(statistics.f_frsize))
        .min(MAX_UNUSED_BYTES)
}
