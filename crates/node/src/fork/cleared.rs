//! Tells a branch that the operator has cleared from a new fork.
//!
//! The first line of each cleared evidence file names one block of the abandoned branch. An id commits to all
//! ancestors, so a peer's header at that height decides whether it is on that branch.

use std::fs::{self, File};
use std::io::Read;
use std::path::Path;

use cistern_ledger::{BlockId, HeaderBatch, Ledger};
use cistern_store::Store;

use super::{EVIDENCE_FILE_NAME, read_held_id};

/// Exceeds the length of a [`cistern_ledger::ChainError::Conflict`] message.
const MAX_LINE_BYTES: u64 = 256;

/// What conflicting headers show about their branch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Branch {
    /// It is none of the cleared branches.
    New,
    /// It has an abandoned block, or the headers are all below one, where the operator has chosen the held chain.
    Cleared,
    /// Its header at this earlier height would decide.
    Undecided { probe_height: u64 },
}

/// Classifies the branch with `received_ids`, which are consecutive and conflict with the chain of `store`.
pub(super) fn classify_branch(store: &Store, received_ids: &[(u64, BlockId)]) -> Branch {
    let Some(&(first_height, first_id)) = received_ids.first() else { return Branch::New };
    let starts_on_held_chain =
        first_height < store.get_next_height() && read_held_id(store, first_height) == Some(first_id);
    let (mut probe_height, mut is_below_cleared) = (None, false);
    for (height, abandoned_id) in list_abandoned_blocks(store) {
        match height.checked_sub(first_height).map(|index| received_ids.get(index as usize)) {
            Some(Some(&(_, id))) if id == abandoned_id => return Branch::Cleared,
            Some(None) => is_below_cleared = true,
            None if !starts_on_held_chain => probe_height = probe_height.max(Some(height)),
            _ => {}
        }
    }
    match probe_height {
        Some(probe_height) => Branch::Undecided { probe_height },
        None if is_below_cleared => Branch::Cleared,
        None => Branch::New,
    }
}

/// Whether `batch` has an abandoned block above the tip of `store`, which has then lost headers of the held chain.
pub(crate) fn appends_abandoned_block(ledger: &dyn Ledger, store: &Store, batch: &HeaderBatch) -> bool {
    iter_cleared_conflicts(store).any(|(height, _, abandoned_id)| {
        height >= store.get_next_height()
            && batch.get_heights().contains(&height)
            && batch.expand_headers(ledger).iter().flatten().any(|header| header.id == abandoned_id)
    })
}

/// Skips evidence that is unreadable, or whose held block the store no longer has. That fork then halts again.
fn list_abandoned_blocks(store: &Store) -> impl Iterator<Item = (u64, BlockId)> {
    iter_cleared_conflicts(store).filter_map(|(height, held_id, received_id)| {
        (read_held_id(store, height)? == held_id).then_some((height, received_id))
    })
}

/// The height, the held id and the received id in each readable file of cleared evidence.
fn iter_cleared_conflicts(store: &Store) -> impl Iterator<Item = (u64, BlockId, BlockId)> {
    let paths =
        fs::read_dir(store.get_directory_path()).into_iter().flatten().flatten().map(|entry| entry.path());
    paths.filter(|path| is_cleared_evidence(path)).filter_map(|path| read_conflict(&path))
}

fn is_cleared_evidence(path: &Path) -> bool {
    path.file_stem().is_some_and(|stem| stem == EVIDENCE_FILE_NAME)
        && path.extension().and_then(|extension| extension.to_str()?.parse::<u64>().ok()).is_some()
}

/// Parses "conflicting certified headers at height HEIGHT: held ID, received ID".
fn read_conflict(path: &Path) -> Option<(u64, BlockId, BlockId)> {
    let mut text = String::new();
    File::open(path).ok()?.take(MAX_LINE_BYTES).read_to_string(&mut text).ok()?;
    let (height, ids) = text.lines().next()?.split_once(" at height ")?.1.split_once(": held ")?;
    let (held_id, received_id) = ids.split_once(", received ")?;
    let parse_id = |text| hex::FromHex::from_hex(text).ok().map(BlockId);
    Some((height.parse().ok()?, parse_id(held_id)?, parse_id(received_id)?))
}
