//! Stores the headers of an input that are below an anchor: they replace damaged or lost ones, or precede a pin.

use std::collections::BTreeMap;

use cistern_ledger::{
    BlockPin, CHECKPOINT_INTERVAL, ChainError, HeaderBatch, Ledger, RecordPrefix, verify_batch,
};
use cistern_store::{Store, StoreError};

use super::input::RecordLocation;
use super::{ImportError, RecordFault};
use crate::fork::{Branch, Certifiers, Fork};

pub(super) type LocatedPrefix = (RecordPrefix, RecordLocation);

/// Fails if `batch`, whose first record is at `location`, contradicts a block that `store` knows.
pub(super) fn check_no_fork(
    ledger: &dyn Ledger,
    store: &Store,
    batch: &HeaderBatch,
    location: &RecordLocation,
) -> Result<(), ImportError> {
    Fork::find(ledger, store, batch)?
        .map_or(Ok(()), |fork| Err(describe_fork(store, fork, batch.first_height, location)))
}

/// Returns the error for the records from `first_height` on, which start at `location`.
pub(super) fn describe_fork(
    store: &Store,
    fork: Fork,
    first_height: u64,
    location: &RecordLocation,
) -> ImportError {
    let cause = match (fork.branch, &fork.conflict) {
        _ if fork.must_halt() => return ImportError::Fork(fork.into()),
        (_, &ChainError::Conflict { height, .. })
            if let Some(pin) = store.find_unlinked_pin()
                && height < store.get_next_height()
                && store.get_next_height() <= pin.height =>
        {
            RecordFault::UnlinkedDirectory { pin }
        }
        (Branch::Excluded(pin) | Branch::Undecided(pin), _) => RecordFault::Unpinned { pin },
        (_, &ChainError::Conflict { height, held_id, received_id })
            if fork.certifiers == Certifiers::Unknown =>
        {
            RecordFault::OtherBranch { found_id: received_id, expected: BlockPin { height, id: held_id } }
        }
        _ => fork.conflict.into(),
    };
    location.describe_fault(first_height, cause)
}

/// Returns the error for the record at `location`, which links to no anchor.
pub(super) fn describe_unlinked_record(store: &Store, height: u64, location: &RecordLocation) -> ImportError {
    let anchor_height = store.find_anchor_height().unwrap_or(height);
    let cause = match store.find_unchecked_pin().filter(|_| anchor_height < height) {
        Some(pin) => RecordFault::UncheckedPin { pin },
        None => RecordFault::Unlinked { anchor_height },
    };
    location.describe_fault(height, cause)
}

/// Applies [`Store::link_headers`] to `records`, each the parent of the next. Records that conflict link nothing: they may be
/// uncertified ones that a later input replaces.
pub(super) fn link_records<'a>(
    store: &Store,
    records: impl Iterator<Item = &'a LocatedPrefix>,
) -> Result<u64, StoreError> {
    match store.link_headers(&Vec::from_iter(records.map(|record| record.0.header.clone()))) {
        Err(StoreError::HeaderConflict { .. }) => Ok(0),
        result => result,
    }
}

/// Stores the headers of `records` that continue an intact header and link to an anchor. Returns whether some of them must
/// wait for later records.
pub(super) fn restore_headers(
    ledger: &dyn Ledger,
    store: &Store,
    records: &[LocatedPrefix],
) -> Result<bool, ImportError> {
    let mut is_waiting = false;
    for heights in store.get_anchored_heights() {
        // A later input replaces the uncertified end of an earlier one.
        let by_height = BTreeMap::from_iter(records.iter().map(|record| (record.0.header.height, record)));
        let chain = Vec::from_iter(heights.clone().map_while(|height| by_height.get(&height).copied()));
        // An input that has skipped a part of the range must not keep all its later records waiting.
        let can_continue = records.last().is_some_and(|record| record.0.header.height < heights.end);
        let run = chain.chunk_by(|parent, child| child.0.header.parent_id == parent.0.header.id).next();
        is_waiting |= restore_run(ledger, store, run.unwrap_or_default())? < chain.len() && can_continue;
    }
    Ok(is_waiting)
}

/// Returns the number of the headers of `run` that are now stored. The caller verifies their optional certificates in parallel.
fn restore_run(ledger: &dyn Ledger, store: &Store, run: &[&LocatedPrefix]) -> Result<usize, ImportError> {
    let linked_end = link_records(store, run.iter().copied())?;
    let is_storable =
        |(prefix, _): &&LocatedPrefix| prefix.certificate.is_some() && prefix.header.height < linked_end;
    let Some(last_index) = run.iter().rposition(is_storable) else { return Ok(0) };
    let first_height = run[0].0.header.height;
    let describe_fault = |cause| run[0].1.describe_fault(first_height, cause);
    let batch = build_chain_batch(ledger, run[..=last_index].iter().map(|record| &record.0))
        .map_err(describe_fault)?;
    let headers =
        verify_batch(ledger, &store.read_cursor(first_height)?, &batch, |_| None).map_err(describe_fault)?;
    store.append_headers(&headers)?;
    Ok(last_index + 1)
}

/// Returns the batch of the consecutive `prefixes`, with only the certificates that the header chain requires.
pub(crate) fn build_chain_batch<'a>(
    ledger: &dyn Ledger,
    prefixes: impl DoubleEndedIterator<Item = &'a RecordPrefix> + Clone,
) -> Result<HeaderBatch, ChainError> {
    let last_height = prefixes.clone().next_back().map(|prefix| prefix.header.height);
    let is_required = |RecordPrefix { header, .. }: &&RecordPrefix| {
        Some(header.height) == last_height
            || header.height.is_multiple_of(CHECKPOINT_INTERVAL)
            || ledger.get_handover(header).is_some()
    };
    let certificates = prefixes
        .clone()
        .filter(is_required)
        .filter_map(|prefix| Some((prefix.header.height, prefix.certificate.clone()?)));
    HeaderBatch::from_headers(prefixes.map(|prefix| &prefix.header), certificates.collect())
}
