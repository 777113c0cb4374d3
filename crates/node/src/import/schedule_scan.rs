//! Finds the heights that have a certificate, in block streams or in a data directory.

use cistern_code::certificates::get_interval_heights;
use cistern_ledger::{
    CHECKPOINT_INTERVAL, Certification, ChainCursor, ChainError, Header, Ledger, ScheduleBuilder,
};
use cistern_store::{Store, StoreError};

use super::input::InputScanner;
use super::{ImportError, ImportInput, Spool, StopFlag};

/// Scans `inputs`, which start at height 0 and may overlap or replace uncertified blocks. It checks the hash links, and no signature or body.
pub fn scan_stream_certificates(
    ledger: &dyn Ledger,
    inputs: impl IntoIterator<Item = ImportInput>,
) -> Result<ScheduleBuilder, ImportError> {
    let (mut builder, mut cursor) = (ScheduleBuilder::default(), ChainCursor::new(ledger));
    // The cursor before each block that no certificate covers yet.
    let mut uncertified_cursors: Vec<ChainCursor> = Vec::new();
    // Each body is dropped before the next one is read, so none reaches the directory.
    let mut spool = Spool::new(std::env::temp_dir(), u64::MAX);
    for input in inputs {
        let mut scanner = InputScanner::open(input, StopFlag::default())?;
        while let Some((prefix, location)) = scanner.scan_record(ledger, &mut spool)? {
            let Header { height, parent_id, .. } = prefix.header;
            if let Ok(index) = uncertified_cursors.binary_search_by_key(&height, |cursor| cursor.next_height)
                && uncertified_cursors.get(index + 1).unwrap_or(&cursor).parent_id != prefix.header.id
            {
                cursor = uncertified_cursors.split_off(index).swap_remove(0);
                builder.remove_blocks_from(height);
            }
            let (expected_height, expected_id) = (cursor.next_height, cursor.parent_id);
            if height > expected_height {
                return Err(
                    location.describe_fault(height, ChainError::UnexpectedHeight { height, expected_height })
                );
            }
            if height == expected_height {
                if parent_id != expected_id {
                    let error = ChainError::UnexpectedParent { height, parent_id, expected_id };
                    return Err(location.describe_fault(height, error));
                }
                uncertified_cursors.push(cursor.clone());
                cursor.advance(ledger, &prefix.header);
            }
            if prefix.certificate.is_some() || height.is_multiple_of(CHECKPOINT_INTERVAL) {
                uncertified_cursors.retain(|cursor| cursor.next_height > height);
            }
            builder.add_block(height, classify_block(ledger, &prefix.header, prefix.certificate.is_some()));
        }
    }
    Ok(builder)
}

/// Scans the certificates that `store` holds raw, or of which it holds a shard.
pub fn scan_stored_certificates(ledger: &dyn Ledger, store: &Store) -> Result<ScheduleBuilder, StoreError> {
    let (mut builder, end_height) = (ScheduleBuilder::default(), store.get_next_height());
    for interval in 0..end_height.div_ceil(CHECKPOINT_INTERVAL) {
        let (heights, summary) = (get_interval_heights(interval), store.get_interval_summary(interval));
        let held_heights = summary.raw_heights | summary.coded_heights;
        for header in store.read_headers(heights.start..heights.end.min(end_height))? {
            builder.add_block(
                header.height,
                classify_block(ledger, &header, held_heights.contains(header.height)),
            );
        }
    }
    Ok(builder)
}

fn classify_block(ledger: &dyn Ledger, header: &Header, has_certificate: bool) -> Certification {
    match ledger.get_handover(header) {
        Some(_) => Certification::Handover,
        None if has_certificate => Certification::Present,
        None if header.height.is_multiple_of(CHECKPOINT_INTERVAL) => Certification::Present,
        None => Certification::Absent,
    }
}
