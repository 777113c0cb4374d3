//! Keeps a data directory halted after a certified fork, until an operator pins a block.
//!
//! ```text
//! fork-evidence.reserve        disk space for the evidence, allocated at each start
//! fork-evidence                text, for the validators
//! fork-evidence.<unix ms>      the evidence of a halt that has ended
//! fork-evidence.retired        text; the first fork of validators past their trusting period, which halts nothing
//! blobs/retired-fork           the headers of the highest such fork, which are judged again after a start or a step of the clock
//! ```
//!
//! Crash behavior: the superblock records the halt, and so does the name `fork-evidence`. The reserve is renamed before it
//! is written, so a disk that accepts no data can lose the text, but not the halt. See `journal/fork-halt.md`.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use cistern_ledger::{BlockPin, ChainError, HeaderBatch, Ledger};
use cistern_store::file_system::inherit_owner;
use cistern_store::{FORK_EVIDENCE_FILE_NAME, Store, StoreError};
use rustix::fs::{Mode, OFlags};

use super::Fork;
use crate::clock::read_clocks;

const RESERVE_FILE_NAME: &str = "fork-evidence.reserve";
const RETIRED_FILE_NAME: &str = "fork-evidence.retired";
/// In postcard, the next height of the held chain at that time, and a [`HeaderBatch`].
const RETIRED_BLOB: &str = "retired-fork";
/// Enough for two certificates of 150 validators.
const RESERVE_BYTES: usize = 32 << 10;

/// Why a data directory is out of service. A restart does not resolve it.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "the messages document the variants")]
pub enum ForkError {
    #[error(
        "{conflict}; the evidence is in {}, and the node stays halted until `cistern clear-fork`",
        path.display()
    )]
    Recorded { conflict: Box<ChainError>, path: PathBuf },
    #[error("{conflict}; cannot record this in {}: {cause}; do not restart the node", path.display())]
    Unrecorded { conflict: Box<ChainError>, path: PathBuf, cause: io::Error },
    #[error(
        "the node halted on conflicting certified headers, and {} has the evidence; once the validators have \
         resolved the fork, run `cistern clear-fork` to keep the held chain, or use a new data directory",
        path.display()
    )]
    Uncleared { path: PathBuf },
}

impl Fork {
    /// Halts the data directory of `store` durably. The evidence of an earlier fork is kept.
    pub(crate) fn record_evidence(&self, store: &Store) -> ForkError {
        let (directory, conflict) = (store.get_directory_path(), Box::new(self.conflict.clone()));
        let path = directory.join(FORK_EVIDENCE_FILE_NAME);
        if path.exists() {
            return ForkError::Recorded { conflict, path };
        }
        let result = write_evidence(directory, &self.evidence);
        // `clear-fork` must find the held chain, also after a kill.
        if let Err(error) = store.sync_header(store.get_next_height().saturating_sub(1)) {
            tracing::error!("cannot sync the held headers: {error}");
        }
        if let Err(error) = store.record_halt(self.held_block) {
            tracing::error!("cannot record the halt in the superblock: {error}");
        }
        match result {
            Ok(()) => ForkError::Recorded { conflict, path },
            Err(cause) => {
                tracing::error!("fork evidence:\n{}", self.evidence);
                ForkError::Unrecorded { conflict, path, cause }
            }
        }
    }

    /// Reports a fork of validators past their trusting period. Leaked keys can sign any number, so only the headers
    /// of the highest are stored: its validators were the last to retire.
    pub(crate) fn record_retired_evidence(&self, ledger: &dyn Ledger, store: &Store, batch: &HeaderBatch) {
        let (conflict, path) = (&self.conflict, store.get_directory_path().join(RETIRED_FILE_NAME));
        tracing::error!(
            "{conflict}; the trusting period of their validators has ended, so the node does not halt: either they \
             forked the chain or their keys have leaked; the evidence of the first such fork is in {}",
            path.display()
        );
        if !path.metadata().is_ok_and(|metadata| metadata.len() > 0)
            && let Err(error) = fs::write(&path, &self.evidence)
        {
            tracing::error!("cannot write {}: {error}; fork evidence:\n{}", path.display(), self.evidence);
        }
        let stored_fork =
            read_retired_batch(store).and_then(|(_, batch)| Self::find(ledger, store, &batch).ok()?);
        if stored_fork.is_none_or(|fork| fork.get_conflict_height() < self.get_conflict_height())
            && let Err(error) = store.write_blob(
                RETIRED_BLOB,
                &postcard::to_vec(&(store.get_next_height(), batch)).expect("a batch always serializes"),
            )
        {
            tracing::error!("cannot store the headers of the fork: {error}");
        }
    }
}

fn read_retired_batch(store: &Store) -> Option<(u64, HeaderBatch)> {
    postcard::from_bytes(&store.read_blob(RETIRED_BLOB).ok()??).ok()
}

/// Returns the stored fork of retired validators if it must now halt the node. A fast clock may have ended their period.
pub(crate) fn find_misjudged_fork(ledger: &dyn Ledger, store: &Store) -> Option<Fork> {
    let (next_height, batch) = read_retired_batch(store)?;
    // A kill or damage may have taken the handover that retired its validators.
    if store.get_next_height() < next_height || store.get_anchored_heights().overlaps(&(0..next_height)) {
        return None;
    }
    let fork = Fork::find(ledger, store, &batch).ok()??;
    (fork.must_halt() && fork.find_contradicted_pin(ledger, store).is_none()).then_some(fork)
}

/// Fails if the directory of `store` is halted, or contradicts a pin.
pub(crate) fn check_directory<E: From<ForkError> + From<StoreError>>(store: &Store) -> Result<(), E> {
    let path = store.get_directory_path().join(FORK_EVIDENCE_FILE_NAME);
    if has_evidence(&path)? || store.get_halt().is_some() {
        return Err(ForkError::Uncleared { path }.into());
    }
    Ok(store.check_pins()?)
}

/// A failed lookup is a fault of the disk and not a halt: it stops this start, and a service manager retries.
fn has_evidence(path: &Path) -> Result<bool, StoreError> {
    path.try_exists().map_err(|error| StoreError::Io { operation: "look up", path: path.to_owned(), error })
}

/// Like [`check_directory`], and reserves the disk space that a later halt needs.
pub(crate) fn prepare_directory<E: From<ForkError> + From<StoreError>>(
    ledger: &dyn Ledger,
    store: &Store,
) -> Result<(), E> {
    check_directory::<E>(store)?;
    if let Some(fork) = find_misjudged_fork(ledger, store) {
        return Err(fork.record_evidence(store).into());
    }
    let path = store.get_directory_path().join(RESERVE_FILE_NAME);
    // A node must still start and serve on a disk that is already full.
    if !path.metadata().is_ok_and(|metadata| metadata.len() == RESERVE_BYTES as u64)
        && let Err(error) = open_reserve(store.get_directory_path(), OFlags::TRUNC)
            .and_then(|mut file| file.write_all(&[b'\n'; RESERVE_BYTES]))
    {
        tracing::warn!("cannot write {}: {error}", path.display());
    }
    Ok(())
}

/// What [`clear_halt`] has done. Both fields are `None` if the directory was not halted.
#[derive(Debug)]
pub struct ClearedHalt {
    /// The new pin.
    pub pin: Option<BlockPin>,
    /// The new path of the evidence.
    pub evidence_path: Option<PathBuf>,
}

/// Writes `pin`, which ends a halt of `store`'s directory. The default is the lowest held block that the other branch is
/// known to lack, so that as many later forks as possible descend from it.
pub fn clear_halt(store: &Store, pin: Option<BlockPin>) -> Result<ClearedHalt, StoreError> {
    let (directory, cursor) = (store.get_directory_path(), store.get_cursor());
    let path = directory.join(FORK_EVIDENCE_FILE_NAME);
    let evidence_path = has_evidence(&path)?.then(|| path.with_extension(read_clocks(0).unix_ms.to_string()));
    // If the superblock could not record the halt, only the tip is sure to exclude the other branch.
    let tip = cursor.next_height.checked_sub(1).map(|height| BlockPin { height, id: cursor.parent_id });
    let held_block = store.get_halt().or(tip.filter(|_| evidence_path.is_some()));
    let keep_higher_pin =
        |block: BlockPin| store.get_pin().filter(|pin| pin.height > block.height).unwrap_or(block);
    let pin = pin.or(held_block.map(keep_higher_pin));
    if let Some(pin) = pin {
        store.check_pin(pin)?;
        store.set_pin(pin)?;
    }
    if let Some(new_path) = &evidence_path {
        (fs::rename(&path, new_path).and_then(|()| File::open(directory)?.sync_all()))
            .map_err(|error| StoreError::Io { operation: "rename", path, error })?;
    }
    Ok(ClearedHalt { pin, evidence_path })
}

/// Opens or creates the reserve for writing, as a file of the owner of `directory`.
fn open_reserve(directory: &Path, flags: OFlags) -> io::Result<File> {
    let flags = flags | OFlags::WRONLY | OFlags::CREATE | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let file = rustix::fs::open(directory.join(RESERVE_FILE_NAME), flags, Mode::from_raw_mode(0o666))?.into();
    inherit_owner(&file, &File::open(directory)?)?;
    Ok(file)
}

fn write_evidence(directory: &Path, text: &str) -> io::Result<()> {
    let mut file = open_reserve(directory, OFlags::empty())?;
    fs::rename(directory.join(RESERVE_FILE_NAME), directory.join(FORK_EVIDENCE_FILE_NAME))?;
    File::open(directory)?.sync_all()?;
    file.write_all(text.as_bytes())?;
    file.set_len(text.len() as u64)?;
    file.sync_all()
}
