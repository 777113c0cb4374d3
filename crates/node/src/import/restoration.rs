//! Replaces the damaged headers of a store by those of an input.

use std::collections::BTreeMap;
use std::ops::Range;

use cistern_ledger::{BlockId, CHECKPOINT_INTERVAL, HeaderBatch, Ledger, RecordPrefix, verify_batch};
use cistern_store::Store;

use super::input::{InputScanner, RecordLocation};
use super::{ImportError, Spool, StopFlag};
use crate::fork::{Branch, Fork};

type LocatedPrefix = (RecordPrefix, RecordLocation);

/// The ids of damaged checkpoints that are known to be ancestors of an id in the store.
#[derive(Default)]
pub(super) struct ConfirmedIds {
    by_height: BTreeMap<u64, BlockId>,
    /// The end of the last damaged range that was scanned.
    scanned_end_height: u64,
}

impl ConfirmedIds {
    /// Follows the records of `scanners` from `first_height` to the end of its damaged range, once for each range. Their
    /// checkpoints then need not wait in memory. It stops at the first fault, which the import reports when it gets there.
    pub(super) fn scan_ahead(
        &mut self,
        ledger: &dyn Ledger,
        store: &Store,
        first_height: u64,
        scanners: impl Iterator<Item = InputScanner>,
        spool: &mut Spool,
        stop_flag: &StopFlag,
    ) {
        let Some(end_height) =
            store.get_damaged_header_heights().get(&first_height).map(|heights| heights.end)
        else {
            return;
        };
        if std::mem::replace(&mut self.scanned_end_height, end_height) == end_height {
            return;
        }
        let (mut height, mut parent_id, mut checkpoints) = (first_height, None, Vec::new());
        for mut scanner in scanners {
            while let Ok(Some((RecordPrefix { header, .. }, _))) = scanner.scan_record(ledger, spool) {
                if stop_flag.is_set() {
                    return;
                }
                if header.height < height {
                    continue;
                }
                if header.height > height || parent_id.is_some_and(|id| id != header.parent_id) {
                    return;
                }
                if height.is_multiple_of(CHECKPOINT_INTERVAL) {
                    checkpoints.push((height, header.id));
                }
                (height, parent_id) = (height + 1, Some(header.id));
                let known_id = if height == end_height {
                    read_parent_id(store, end_height)
                } else {
                    find_epoch_id(store, header.height)
                };
                if known_id == Some(header.id) {
                    self.by_height.extend(checkpoints.drain(..));
                }
                if height == end_height {
                    return;
                }
            }
        }
    }

    /// Returns the length of the longest prefix of `chain` that is linked, and that ends with a known id.
    fn count_confirmed(&self, store: &Store, chain: &[&LocatedPrefix]) -> usize {
        let mut runs = chain.chunk_by(|parent, child| child.0.header.parent_id == parent.0.header.id);
        let is_known = |(RecordPrefix { header, .. }, _): &&LocatedPrefix| {
            let id = self.by_height.get(&header.height).copied();
            id.or_else(|| find_epoch_id(store, header.height)) == Some(header.id)
        };
        runs.next().and_then(|run| run.iter().rposition(is_known)).map_or(0, |index| index + 1)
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
        let mut restored_count = restore_range(ledger, store, heights.clone(), &chain, false)?;
        if restored_count == 0 {
            let confirmed_chain = &chain[..confirmed_ids.count_confirmed(store, &chain)];
            restored_count = restore_range(ledger, store, heights, confirmed_chain, true)?;
        }
        is_waiting |= restored_count < chain.len() && can_continue;
    }
    Ok(is_waiting)
}

/// `chain` starts at the first of the damaged `heights`. `is_confirmed` says that it links to a known id. Returns the number
/// of its headers that are now stored.
fn restore_range(
    ledger: &dyn Ledger,
    store: &Store,
    heights: Range<u64>,
    chain: &[&LocatedPrefix],
    is_confirmed: bool,
) -> Result<usize, ImportError> {
    let mut prefixes = chain.iter().map(|record| &record.0).enumerate().rev();
    let Some((last_index, last_header, certificate)) =
        prefixes.find_map(|(index, prefix)| Some((index, &prefix.header, prefix.certificate.as_ref()?)))
    else {
        return Ok(0);
    };
    // The keys of retired validators may have leaked. Their headers must link to an id that the store still knows.
    let is_linked = is_confirmed || last_header.height + 1 == heights.end;
    let is_confirmable = is_linked
        || ledger.verify_certificate(&store.get_cursor().validators, last_header, certificate).is_ok();
    if !is_confirmable {
        return Ok(0);
    }
    let describe_fault = |cause| chain[0].1.describe_fault(heights.start, cause);
    let prefixes = chain[..=last_index].iter().map(|record| &record.0);
    let certificates =
        prefixes.clone().filter_map(|prefix| Some((prefix.header.height, prefix.certificate.clone()?)));
    let batch = HeaderBatch::from_headers(prefixes.map(|prefix| &prefix.header), certificates.collect())
        .map_err(describe_fault)?;
    match Fork::find(ledger, store, &batch) {
        Some(fork) if fork.is_certified && !matches!(fork.branch, Branch::Cleared { .. }) => {
            return Err(ImportError::Fork(fork.into()));
        }
        Some(fork) => return Err(describe_fault(fork.conflict)),
        None => {}
    }
    let cursor = store.read_cursor(heights.start)?;
    let headers = verify_batch(ledger, &cursor, &batch, |_| None).map_err(describe_fault)?;
    if !is_linked && store.has_conflicting_data(&headers)? {
        return Ok(0);
    }
    store.append_headers(&headers)?;
    Ok(last_index + 1)
}
