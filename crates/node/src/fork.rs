//! Detects certified forks, and keeps a data directory halted until an operator clears the evidence.
//!
//! ```text
//! fork-evidence.reserve        disk space for the evidence, allocated at each start
//! fork-evidence                text; while this name exists, the directory is halted
//! fork-evidence.<unix ms>      cleared evidence; the branch that it names halts the directory no more
//! fork-evidence.retired        text; the first fork that retired validators certified, which halts nothing
//! ```
//!
//! Crash behavior: the reserve is renamed before it is written, so a full disk or a crash can lose the text,
//! but not the halt. See `journal/fork-halt.md`.

mod cleared;

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use cistern_ledger::{BlockId, CHECKPOINT_INTERVAL, ChainError, Header, HeaderBatch, Ledger, ValidatorState};
use cistern_protocol::peers::ForkEvidence;
use cistern_store::file_system::inherit_owner;
use cistern_store::{Store, StoreError};
use rustix::fs::{Mode, OFlags};

pub(crate) use self::cleared::{Branch, appends_abandoned_block, copy_cleared_evidence, find_hidden_fork};
use self::cleared::{classify_branch, list_abandoned_branches};
use crate::clock::read_clocks;
use crate::node::NodeError;

const EVIDENCE_FILE_NAME: &str = "fork-evidence";
const RESERVE_FILE_NAME: &str = "fork-evidence.reserve";
/// Starts the second line of evidence, if an earlier received block differs too.
const ANCESTOR_LABEL: &str = "ancestor";
const RETIRED_FILE_NAME: &str = "fork-evidence.retired";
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

/// Received headers that differ from the held chain.
#[derive(Debug, thiserror::Error)]
#[error("{conflict}")]
pub struct Fork {
    pub(crate) conflict: ChainError,
    /// Whether the validators of the held tip certified the received headers. Retired keys may have leaked.
    pub(crate) is_certified: bool,
    /// Whether earlier validators of the held chain certified them instead, at a height of their term.
    pub(crate) has_retired_certifiers: bool,
    pub(crate) branch: Branch,
    /// The held headers from the conflict to the next certificate, for the peers of the other branch.
    pub(crate) held_headers: Option<ForkEvidence>,
    /// The first differing block, and the record prefixes of both chains in hexadecimal from the conflict to the next certificate.
    evidence: String,
}

impl Fork {
    /// Compares the unverified `batch` with the ids that `store` holds, which include some of damaged headers.
    pub(crate) fn find(ledger: &dyn Ledger, store: &Store, batch: &HeaderBatch) -> Option<Self> {
        let headers = batch.expand_headers(ledger).ok()?;
        let tip_cursor = store.get_cursor();
        let last_height = batch.get_heights().end.min(tip_cursor.next_height).checked_sub(1)?;
        let intact_next_height = store.get_damaged_header_heights().first().map(|heights| heights.start);
        let parent = batch.first_height.checked_sub(1).map(|height| (height, batch.parent_id));
        let received_ids =
            Vec::from_iter(parent.into_iter().chain(headers.iter().map(|header| (header.height, header.id))));
        let last_conflict = received_ids.iter().rev().find_map(|&(height, received_id)| {
            let held_id = match store.find_epoch(height) {
                Some(epoch) if epoch.last_height == height => epoch.last_block_id,
                // An id commits to all ancestors, and damage ends at a checkpoint.
                _ if height == last_height
                    || height.checked_add(1) == intact_next_height
                    || height.is_multiple_of(CHECKPOINT_INTERVAL) =>
                {
                    read_held_id(store, height)?
                }
                _ => return None,
            };
            (held_id != received_id).then_some((height, held_id, received_id))
        })?;
        let find_certificate = |height| batch.certificates.iter().find(|entry| entry.0 >= height);
        let is_certified_by = |validators: &ValidatorState, height| {
            find_certificate(height).is_some_and(|(height, certificate)| {
                let header = headers.iter().find(|header| header.height == *height);
                header
                    .is_some_and(|header| ledger.verify_certificate(validators, header, certificate).is_ok())
            })
        };
        let mut is_certified = is_certified_by(&tip_cursor.validators, last_conflict.0);
        let (mut conflict, mut has_retired_certifiers) = (last_conflict, false);
        if !is_certified
            && allows_handovers(ledger)
            && let Some(first_conflict @ (height, ..)) = find_first_conflict(store, &headers)
        {
            let term_ends = list_term_ends(
                ledger,
                &headers[(height - batch.first_height) as usize..],
                &tip_cursor.validators,
            );
            let certified_conflict =
                (term_ends.into_iter().filter_map(|header| find_conflict(store, header)))
                    .find(|conflict| is_certified_by(&tip_cursor.validators, conflict.0));
            is_certified = certified_conflict.is_some();
            // The branches share their validators only up to the first certificate after they part.
            has_retired_certifiers = !is_certified
                && store.read_cursor(height).is_ok_and(|cursor| {
                    cursor.validators != tip_cursor.validators && is_certified_by(&cursor.validators, height)
                });
            conflict = certified_conflict.unwrap_or(first_conflict);
        }
        let (height, held_id, received_id) = conflict;
        let (certified_height, _) = find_certificate(height)?;
        let held_batch = store.read_header_batch(height..height + 1).ok().flatten();
        let batches = held_batch.iter().map(|batch| ("held", batch)).chain([("received", batch)]);
        let ancestor = find_first_conflict(store, &headers).filter(|ancestor| ancestor.0 < height);
        let ancestor_line = ancestor.map(|(height, _, id)| format!("{ANCESTOR_LABEL} {height} {id}\n"));
        let prefix_lines = batches.map(|(label, batch)| format_prefixes(ledger, label, batch, height));
        // The headers after that certificate are unproven.
        let certified_ids =
            &received_ids[..received_ids.partition_point(|entry| entry.0 <= *certified_height)];
        Some(Self {
            conflict: ChainError::Conflict { height, held_id, received_id },
            is_certified,
            has_retired_certifiers,
            branch: if is_certified || has_retired_certifiers {
                classify_branch(store, certified_ids)
            } else {
                Branch::New
            },
            held_headers: held_batch.as_ref().and_then(|batch| {
                Some(ForkEvidence {
                    first_height: batch.first_height,
                    payload: postcard::to_vec(batch).ok()?,
                })
            }),
            evidence: ancestor_line.into_iter().chain(prefix_lines).collect(),
        })
    }

    /// Halts the data directory of `store` durably. The evidence of an earlier fork is kept.
    pub(crate) fn record_evidence(&self, store: &Store) -> ForkError {
        let (directory, conflict) = (store.get_directory_path(), Box::new(self.conflict.clone()));
        let path = directory.join(EVIDENCE_FILE_NAME);
        if path.exists() {
            return ForkError::Recorded { conflict, path };
        }
        let result = write_evidence(directory, &format!("{conflict}\n{}", self.evidence));
        // `clear-fork` must find the held chain, also after a kill.
        if let Err(error) = store.sync_header(store.get_next_height().saturating_sub(1)) {
            tracing::error!("cannot sync the held headers: {error}");
        }
        match result {
            Ok(()) => ForkError::Recorded { conflict, path },
            Err(cause) => {
                tracing::error!("fork evidence:\n{}", self.evidence);
                ForkError::Unrecorded { conflict, path, cause }
            }
        }
    }

    /// Whether retired validators certified the fork at or above `start_height`.
    pub(crate) fn has_retired_certifiers_from(&self, start_height: Option<u64>) -> bool {
        self.has_retired_certifiers
            && matches!((&self.conflict, start_height), (ChainError::Conflict { height, .. }, Some(start)) if *height >= start)
    }

    /// Reports a fork with [`Self::has_retired_certifiers`]. Leaked keys can sign any number, so only one is stored.
    pub(crate) fn record_retired_evidence(&self, store: &Store) {
        let (conflict, path) = (&self.conflict, store.get_directory_path().join(RETIRED_FILE_NAME));
        tracing::error!(
            "{conflict}; their validators have retired, so the node does not halt: either they forked the chain or \
             their keys have leaked; the evidence of the first such fork is in {}",
            path.display()
        );
        if !path.metadata().is_ok_and(|metadata| metadata.len() > 0)
            && let Err(error) = fs::write(&path, format!("{conflict}\n{}", self.evidence))
        {
            tracing::error!("cannot write {}: {error}; fork evidence:\n{}", path.display(), self.evidence);
        }
    }
}

/// Whether the validators of `ledger` can change.
pub(crate) fn allows_handovers(ledger: &dyn Ledger) -> bool {
    ledger.get_initial_validators() != ValidatorState::default()
}

/// Returns the highest height below `end_height` that a search must not skip: the start of the current validators' term,
/// below which their certificates on another branch would be missed, or an abandoned block, below which a new branch looks cleared.
pub(crate) fn find_probe_height(store: &Store, end_height: u64) -> Option<u64> {
    let tip_cursor = store.get_cursor();
    let (mut start_height, mut term_height) = (0, tip_cursor.next_height);
    while start_height < term_height {
        let middle = start_height.midpoint(term_height);
        if store.read_cursor(middle).is_ok_and(|cursor| cursor.validators == tip_cursor.validators) {
            term_height = middle;
        } else {
            start_height = middle + 1;
        }
    }
    let heights = list_abandoned_branches(store).map(|branch| branch.block.0).chain([term_height]);
    heights.filter(|&height| height < end_height).max()
}

/// Returns the handovers among `headers` that `validators` may have certified: the first, and the one after the first that
/// names them. A liar can send thousands, so no others are verified.
fn list_term_ends<'a>(
    ledger: &dyn Ledger,
    headers: &'a [Header],
    validators: &ValidatorState,
) -> Vec<&'a Header> {
    let handovers =
        Vec::from_iter(headers.iter().filter_map(|header| Some((header, ledger.get_handover(header)?))));
    let later_handover = handovers.iter().skip_while(|handover| handover.1 != *validators).nth(1);
    handovers.first().into_iter().chain(later_handover).map(|handover| handover.0).collect()
}

/// Returns the height, the held id and the received id if `header` differs from a held one.
fn find_conflict(store: &Store, header: &Header) -> Option<(u64, BlockId, BlockId)> {
    let height = Some(header.height).filter(|&height| height < store.get_next_height())?;
    let held_id = read_held_id(store, height).filter(|held_id| *held_id != header.id)?;
    Some((height, held_id, header.id))
}

/// Applies [`find_conflict`] to the first of the consecutive `headers` that differs.
fn find_first_conflict(store: &Store, headers: &[Header]) -> Option<(u64, BlockId, BlockId)> {
    let headers = &headers[..headers.partition_point(|header| header.height < store.get_next_height())];
    // An id commits to all ancestors, so each header after a differing one differs too.
    find_conflict(
        store,
        headers.get(headers.partition_point(|header| find_conflict(store, header).is_none()))?,
    )
}

/// Fails if `data_directory` holds evidence that no operator has cleared, readable or not.
pub fn check_not_halted(data_directory: &Path) -> Result<(), NodeError> {
    check_no_evidence(data_directory)
}

/// A failed lookup is a fault of the disk and not a halt: it stops this start, and a service manager retries.
fn check_no_evidence<E: From<ForkError> + From<StoreError>>(data_directory: &Path) -> Result<(), E> {
    let path = data_directory.join(EVIDENCE_FILE_NAME);
    match path.try_exists() {
        Ok(false) => Ok(()),
        Ok(true) => Err(ForkError::Uncleared { path }.into()),
        Err(error) => Err(StoreError::Io { operation: "look up", path, error }.into()),
    }
}

/// Like [`check_not_halted`], and reserves the disk space that a later halt needs.
pub(crate) fn prepare_directory<E: From<ForkError> + From<StoreError>>(store: &Store) -> Result<(), E> {
    check_no_evidence::<E>(store.get_directory_path())?;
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

/// Ends the halt of `store`'s directory. Returns the new path of the evidence, or `None` if there was no halt.
pub fn clear_evidence(store: &Store) -> io::Result<Option<PathBuf>> {
    let path = store.get_directory_path().join(EVIDENCE_FILE_NAME);
    if !path.try_exists()? {
        return Ok(None);
    }
    let cleared_path = path.with_extension(read_clocks(0).unix_ms.to_string());
    fs::rename(path, &cleared_path)?;
    File::open(store.get_directory_path())?.sync_all()?;
    Ok(Some(cleared_path))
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
    fs::rename(directory.join(RESERVE_FILE_NAME), directory.join(EVIDENCE_FILE_NAME))?;
    File::open(directory)?.sync_all()?;
    file.write_all(text.as_bytes())?;
    file.set_len(text.len() as u64)?;
    file.sync_all()
}

/// The id of a damaged header is still known if its child is intact.
fn read_held_id(store: &Store, height: u64) -> Option<BlockId> {
    let read_from_child = |_| Some(store.read_headers(height + 1..height + 2).ok()?[0].parent_id);
    store.read_block_id(height).unwrap_or_else(read_from_child)
}

/// Returns one line for each header of `batch` from `first_height` through the next certified one.
fn format_prefixes(ledger: &dyn Ledger, label: &str, batch: &HeaderBatch, first_height: u64) -> String {
    let mut lines = String::new();
    for header in batch.expand_headers(ledger).iter().flatten().filter(|header| header.height >= first_height)
    {
        let certificate = batch.certificates.iter().find(|entry| entry.0 == header.height);
        let mut prefix = Vec::new();
        ledger.write_record_prefix(header, certificate.map(|entry| &entry.1), &mut prefix);
        lines += &format!("{label} {} {}\n", header.height, hex::encode(prefix));
        if certificate.is_some() {
            break;
        }
    }
    lines
}
