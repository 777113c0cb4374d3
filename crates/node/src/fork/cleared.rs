//! Tells a branch that the operator has cleared from a new fork.
//!
//! The first line of each cleared evidence file names one block of the abandoned branch. An id commits to all
//! ancestors, so a peer's header at that height decides whether it is on that branch.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::path::Path;

use cistern_ledger::{BlockId, ChainError, HeaderBatch, Ledger};
use cistern_store::file_system::inherit_owner;
use cistern_store::{HiddenDirectory, Store};

use super::{ANCESTOR_LABEL, EVIDENCE_FILE_NAME, Fork, read_held_id};

/// Exceeds the length of a [`cistern_ledger::ChainError::Conflict`] message and the line of the ancestor.
const MAX_LINE_BYTES: u64 = 512;

/// The heights and ids of blocks that the operator has abandoned.
pub(super) struct AbandonedBranch {
    pub(super) block: (u64, BlockId),
    /// The id that the node held at the height of `block`.
    held_id: BlockId,
    /// The first differing block that was received with it.
    ancestor: Option<(u64, BlockId)>,
}

/// Where a block that is not on the held chain lies, relative to received headers.
enum Relation {
    Contained,
    /// It is not on their branch.
    Excluded,
    Above,
    Below(u64),
}

/// What conflicting headers show about their branch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Branch {
    /// It is none of the cleared branches.
    New,
    /// It has an abandoned block, or the headers are all below one, where the operator has chosen the held chain.
    /// A header at `probe_height` might still show that it is a new one.
    Cleared { probe_height: Option<u64> },
    /// Its header at this earlier height would decide.
    Undecided { probe_height: u64 },
}

/// Classifies the branch with `received_ids`, which are consecutive and conflict with the chain of `store`.
pub(super) fn classify_branch(store: &Store, received_ids: &[(u64, BlockId)]) -> Branch {
    let Some(&(first_height, first_id)) = received_ids.first() else { return Branch::New };
    let starts_on_held_chain =
        first_height < store.get_next_height() && read_held_id(store, first_height) == Some(first_id);
    let locate_block = |(height, id): (u64, BlockId)| match height.checked_sub(first_height) {
        Some(index) => match received_ids.get(index as usize) {
            Some(entry) if entry.1 == id => Relation::Contained,
            Some(_) => Relation::Excluded,
            None => Relation::Above,
        },
        None if starts_on_held_chain => Relation::Excluded,
        None => Relation::Below(height),
    };
    let (mut probe_height, mut ancestor_height, mut is_below_cleared) = (None, None, false);
    for branch in list_abandoned_branches(store) {
        match (locate_block(branch.block), branch.ancestor.map(locate_block)) {
            (Relation::Contained, _) => return Branch::Cleared { probe_height: None },
            (Relation::Excluded, _) | (Relation::Above, Some(Relation::Excluded)) => {}
            (Relation::Below(height), _) => probe_height = probe_height.max(Some(height)),
            (Relation::Above, Some(Relation::Below(height))) => {
                ancestor_height = ancestor_height.max(Some(height))
            }
            (Relation::Above, _) => is_below_cleared = true,
        }
    }
    match probe_height {
        Some(probe_height) => Branch::Undecided { probe_height },
        None if is_below_cleared => Branch::Cleared { probe_height: None },
        None if ancestor_height.is_some() => Branch::Cleared { probe_height: ancestor_height },
        None => Branch::New,
    }
}

/// Whether `batch` has an abandoned block at a height at which `store` has lost the header of the held chain.
pub(crate) fn appends_abandoned_block(ledger: &dyn Ledger, store: &Store, batch: &HeaderBatch) -> bool {
    let mut blocks =
        iter_cleared_conflicts(store).flat_map(|branch| branch.ancestor.into_iter().chain([branch.block]));
    blocks.any(|(height, abandoned_id)| {
        lacks_header(store, height)
            && batch.get_heights().contains(&height)
            && batch.expand_headers(ledger).iter().flatten().any(|header| header.id == abandoned_id)
    })
}

fn lacks_header(store: &Store, height: u64) -> bool {
    height >= store.get_next_height() || store.get_damaged_header_heights().contains(&height)
}

/// Returns the cleared fork of which `hidden` has an abandoned block, at a height at which `store` has lost the header of
/// the held chain. The copy would find no conflict there.
pub(crate) fn find_hidden_fork(store: &Store, hidden: &HiddenDirectory) -> Option<Fork> {
    let is_hidden = |(height, id)| {
        lacks_header(store, height) && store.read_hidden_block_id(hidden, height).ok() == Some(Some(id))
    };
    let AbandonedBranch { block: (height, received_id), held_id, ancestor } =
        iter_cleared_conflicts(store)
            .find(|branch| branch.ancestor.into_iter().chain([branch.block]).any(is_hidden))?;
    Some(Fork {
        conflict: ChainError::Conflict { height, held_id, received_id },
        is_certified: true,
        has_retired_certifiers: false,
        branch: Branch::Cleared { probe_height: None },
        held_headers: None,
        evidence: ancestor
            .map(|(height, id)| format!("{ANCESTOR_LABEL} {height} {id}\n"))
            .unwrap_or_default(),
    })
}

/// Durably adds the cleared evidence of `hidden` to the directory of `store`, which has taken over its chain.
pub(crate) fn copy_cleared_evidence(store: &Store, hidden: &HiddenDirectory) -> io::Result<()> {
    for (name, bytes) in store.read_hidden_files(hidden, |name| is_cleared_evidence(Path::new(name)))? {
        let path = store.get_directory_path().join(name);
        let mut file = match File::create_new(path) {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => continue,
            result => result?,
        };
        let directory = File::open(store.get_directory_path())?;
        inherit_owner(&file, &directory)?;
        file.write_all(&bytes)?;
        file.sync_all()?;
        directory.sync_all()?;
    }
    Ok(())
}

/// Skips evidence that is unreadable, or whose held block the store no longer has. That fork then halts again.
pub(super) fn list_abandoned_branches(store: &Store) -> impl Iterator<Item = AbandonedBranch> {
    iter_cleared_conflicts(store).filter(|branch| read_held_id(store, branch.block.0) == Some(branch.held_id))
}

/// The branch of each readable file of cleared evidence.
fn iter_cleared_conflicts(store: &Store) -> impl Iterator<Item = AbandonedBranch> {
    let paths =
        fs::read_dir(store.get_directory_path()).into_iter().flatten().flatten().map(|entry| entry.path());
    paths.filter(|path| is_cleared_evidence(path)).filter_map(|path| read_conflict(&path))
}

fn is_cleared_evidence(path: &Path) -> bool {
    path.file_stem().is_some_and(|stem| stem == EVIDENCE_FILE_NAME)
        && path.extension().and_then(|extension| extension.to_str()?.parse::<u64>().ok()).is_some()
}

/// Parses "conflicting certified headers at height HEIGHT: held ID, received ID", and the line of the ancestor.
fn read_conflict(path: &Path) -> Option<AbandonedBranch> {
    let mut text = String::new();
    File::open(path).ok()?.take(MAX_LINE_BYTES).read_to_string(&mut text).ok()?;
    let (height, ids) = text.lines().next()?.split_once(" at height ")?.1.split_once(": held ")?;
    let (held_id, received_id) = ids.split_once(", received ")?;
    let parse_id = |text| hex::FromHex::from_hex(text).ok().map(BlockId);
    let ancestor = text.lines().nth(1).and_then(|line| {
        let (height, id) = line.strip_prefix(ANCESTOR_LABEL)?.trim_start().split_once(' ')?;
        Some((height.parse().ok()?, parse_id(id)?))
    });
    Some(AbandonedBranch {
        block: (height.parse().ok()?, parse_id(received_id)?),
        held_id: parse_id(held_id)?,
        ancestor,
    })
}
