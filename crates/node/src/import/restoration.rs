//! Replaces the damaged headers of a store by those of an input.

use std::collections::BTreeMap;
use std::ops::Range;

use cistern_ledger::{HeaderBatch, Ledger, RecordPrefix, verify_batch};
use cistern_store::Store;

use super::ImportError;
use super::input::RecordLocation;
use crate::fork::{Branch, Fork};

type LocatedPrefix = (RecordPrefix, RecordLocation);

/// Stores the headers of `records` that continue an intact header into a damaged range. Returns whether some of them
/// must wait for later records.
pub(super) fn restore_headers(
    ledger: &dyn Ledger,
    store: &Store,
    records: &[LocatedPrefix],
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
        is_waiting |= restore_range(ledger, store, heights, &chain)? < chain.len() && can_continue;
    }
    Ok(is_waiting)
}

/// `chain` starts at the first of the damaged `heights`. Returns the number of its headers that are now stored.
fn restore_range(
    ledger: &dyn Ledger,
    store: &Store,
    heights: Range<u64>,
    chain: &[&LocatedPrefix],
) -> Result<usize, ImportError> {
    let mut prefixes = chain.iter().map(|record| &record.0).enumerate().rev();
    let Some((last_index, last_header, certificate)) =
        prefixes.find_map(|(index, prefix)| Some((index, &prefix.header, prefix.certificate.as_ref()?)))
    else {
        return Ok(0);
    };
    // The keys of retired validators may have leaked. Their headers must link to an id that the store still knows.
    let is_confirmable = last_header.height + 1 == heights.end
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
    store.append_headers(&verify_batch(ledger, &cursor, &batch, |_| None).map_err(describe_fault)?)?;
    Ok(last_index + 1)
}
