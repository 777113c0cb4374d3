//! Replaces the damaged headers of a store by those of an input.

use std::collections::BTreeMap;
use std::ops::Range;

use cistern_ledger::{BlockId, HeaderBatch, Ledger, RecordPrefix, verify_batch};
use cistern_store::Store;

use super::ImportError;
use super::input::RecordLocation;
use crate::fork::{Branch, Fork};

pub(super) type LocatedPrefix = (RecordPrefix, RecordLocation);

/// The ids of damaged checkpoints that later records have confirmed.
#[derive(Default)]
pub(super) struct ConfirmedIds {
    pub(super) by_height: BTreeMap<u64, BlockId>,
    /// Whether the inputs end before a known id, so that only a certificate of the current validators confirms them.
    pub(super) is_only_certified: bool,
}

/// Returns the length of the longest prefix of `chain` that is linked, and that ends with a known id.
fn count_confirmed(store: &Store, confirmed_ids: &ConfirmedIds, chain: &[&LocatedPrefix]) -> usize {
    let mut runs = chain.chunk_by(|parent, child| child.0.header.parent_id == parent.0.header.id);
    let is_known = |(RecordPrefix { header, .. }, _): &&LocatedPrefix| {
        let id = confirmed_ids.by_height.get(&header.height).copied();
        id.or_else(|| find_epoch_id(store, header.height)) == Some(header.id)
    };
    runs.next().and_then(|run| run.iter().rposition(is_known)).map_or(0, |index| index + 1)
}

/// Returns the id of the block at `height` if it ends an epoch or a damaged range.
pub(super) fn find_known_id(store: &Store, height: u64) -> Option<BlockId> {
    let ends_damage =
        store.get_damaged_header_heights().get(&height).is_some_and(|heights| heights.end - 1 == height);
    find_epoch_id(store, height).or_else(|| ends_damage.then(|| read_parent_id(store, height + 1))?)
}

pub(super) fn has_current_certificate(ledger: &dyn Ledger, store: &Store, prefix: &RecordPrefix) -> bool {
    prefix.certificate.as_ref().is_some_and(|certificate| {
        ledger.verify_certificate(&store.get_cursor().validators, &prefix.header, certificate).is_ok()
    })
}

/// Fails if `batch`, whose first record is at `location`, contradicts an id that `store` knows.
pub(super) fn check_no_fork(
    ledger: &dyn Ledger,
    store: &Store,
    batch: &HeaderBatch,
    location: &RecordLocation,
) -> Result<(), ImportError> {
    match Fork::find(ledger, store, batch) {
        Some(fork) if fork.is_certified && !matches!(fork.branch, Branch::Cleared { .. }) => {
            Err(ImportError::Fork(fork.into()))
        }
        Some(fork) => Err(location.describe_fault(batch.first_height, fork.conflict)),
        None => Ok(()),
    }
}

/// Returns the parent id of the intact header at `height`, or the tip's id after the last one.
fn read_parent_id(store: &Store, height: u64) -> Option<BlockId> {
    let cursor = store.get_cursor();
    if height == cursor.next_height {
        return Some(cursor.parent_id);
    }
    Some(store.read_headers(height..height + 1).ok()?.first()?.parent_id)
}

/// Returns the id of the block at `height` if it ends an epoch, whose summary outlives damaged headers.
fn find_epoch_id(store: &Store, height: u64) -> Option<BlockId> {
    store.find_epoch(height).filter(|epoch| epoch.last_height == height).map(|epoch| epoch.last_block_id)
}

/// Stores the headers of `records` that continue an intact header into a damaged range. Returns whether some of them
/// must wait for later records.
pub(super) fn restore_headers(
    ledger: &dyn Ledger,
    store: &Store,
    records: &[LocatedPrefix],
    confirmed_ids: &ConfirmedIds,
) -> Result<bool, ImportError> {
    let mut is_waiting = false;
    for heights in store.get_damaged_header_heights() {
        // A later input replaces the uncertified end of an earlier one.
        let by_height = BTreeMap::from_iter(
            records
                .iter()
                .map(|record| (record.0.header.height, record))
                .filter(|entry| heights.contains(&entry.0)),
        );
        let chain = Vec::from_iter(heights.clone().map_while(|height| by_height.get(&height).copied()));
        // An input that has skipped a part of the range must not keep all its later records waiting.
        let can_continue = records.last().is_some_and(|record| record.0.header.height < heights.end);
        let mut restored_count = restore_range(ledger, store, heights.clone(), &chain, None)?;
        if restored_count == 0 {
            let confirmed_chain = &chain[..count_confirmed(store, confirmed_ids, &chain)];
            restored_count = restore_range(ledger, store, heights, confirmed_chain, Some(confirmed_ids))?;
        }
        is_waiting |= restored_count < chain.len() && can_continue;
    }
    Ok(is_waiting)
}

/// `chain` starts at the first of the damaged `heights`. With a `confirmation`, it ends with a known id. Returns the number
/// of its headers that are now stored.
fn restore_range(
    ledger: &dyn Ledger,
    store: &Store,
    heights: Range<u64>,
    chain: &[&LocatedPrefix],
    confirmation: Option<&ConfirmedIds>,
) -> Result<usize, ImportError> {
    let Some(last_index) = chain.iter().rposition(|record| record.0.certificate.is_some()) else {
        return Ok(0);
    };
    let last_prefix = &chain[last_index].0;
    // The keys of retired validators may have leaked. Their headers must link to an id that the store still knows.
    let is_linked = confirmation.is_some_and(|ids| !ids.is_only_certified)
        || last_prefix.header.height + 1 == heights.end;
    let is_confirmable =
        is_linked || confirmation.is_some() || has_current_certificate(ledger, store, last_prefix);
    if !is_confirmable {
        return Ok(0);
    }
    let describe_fault = |cause| chain[0].1.describe_fault(heights.start, cause);
    let prefixes = chain[..=last_index].iter().map(|record| &record.0);
    let certificates =
        prefixes.clone().filter_map(|prefix| Some((prefix.header.height, prefix.certificate.clone()?)));
    let batch = HeaderBatch::from_headers(prefixes.map(|prefix| &prefix.header), certificates.collect())
        .map_err(describe_fault)?;
    check_no_fork(ledger, store, &batch, &chain[0].1)?;
    let cursor = store.read_cursor(heights.start)?;
    let headers = verify_batch(ledger, &cursor, &batch, |_| None).map_err(describe_fault)?;
    if !is_linked && store.has_conflicting_data(&headers)? {
        return Ok(0);
    }
    store.append_headers(&headers)?;
    Ok(last_index + 1)
}
