//! Accepts certified records from the ledger.

mod body_writer;
mod input;
mod next_height;

use std::io::{self, Read, Seek};
use std::ops::Range;
use std::sync::atomic::Ordering;

use cistern_ledger::{ChainError, ChainVerifier, HeaderBatch, VerifiedHeaders};
use cistern_protocol::{JobError, LocalError};
use cistern_store::{Damage, LostData, Store, StoreError};

use self::body_writer::{BodyWriter, run_with_writer};
use self::input::{LocatedRecord, RecordInput};
use self::next_height::find_needed_height;
use super::block_error::BlockError;
use super::chain::{NewHeaders, verify_submitted_headers};
use super::context::{Context, HostError};

/// The verified bodies of a group that stay in memory until its headers are stored.
const MAX_RETAINED_BYTES: u64 = 4 << 20;

/// Why submitted blocks were not accepted.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SubmitError {
    /// The first record does not follow an intact header, or later records must confirm it.
    #[error("the first record has height {first_height}, but the next height is {next_height}")]
    Gap {
        /// The height of the first record.
        first_height: u64,
        /// The first height whose block the node needs.
        next_height: u64,
    },
    /// A record is malformed or fails verification.
    #[error("{0}")]
    Invalid(String),
    /// The last record has no certificate.
    #[error("the last record, at height {height}, has no certificate")]
    Uncertified {
        /// The height of the last record.
        height: u64,
    },
    /// A certified record conflicts with a stored header. The executor also reports `Report::Halted`.
    #[error("{0}")]
    Conflict(String),
    /// The node is draining.
    #[error("the node is leaving; post to another node, or run `cistern drain --cancel`")]
    Leaving,
    /// The node has the role of a reader, and keeps no block.
    #[error("the node is a reader, and keeps no block; post to another node")]
    Reader,
    /// The records may be correct, and can be submitted again.
    #[error(transparent)]
    Local(#[from] LocalError),
}

impl From<BlockError> for SubmitError {
    fn from(error: BlockError) -> Self {
        match error {
            BlockError::Chain(ChainError::Gap { first_height, next_height }) => {
                Self::Gap { first_height, next_height }
            }
            BlockError::Chain(ChainError::UncertifiedEnd { height }) => Self::Uncertified { height },
            error => match (error.to_string(), JobError::from(error)) {
                (
                    cause,
                    JobError::Lie(_)
                    | JobError::Mismatch { .. }
                    | JobError::ClearedConflict { .. }
                    | JobError::UncertifiedConflict { .. },
                ) => Self::Invalid(cause),
                (cause, JobError::Conflict(_)) => Self::Conflict(cause),
                (_, JobError::Local(cause)) => Self::Local(cause),
            },
        }
    }
}

impl From<ChainError> for SubmitError {
    fn from(error: ChainError) -> Self {
        BlockError::from(error).into()
    }
}

impl From<io::Error> for SubmitError {
    fn from(error: io::Error) -> Self {
        LocalError(format!("cannot read the submitted records: {error}")).into()
    }
}

/// Durably stores the block stream `source`, and returns the first height whose block the node still needs.
pub(super) fn submit_blocks(context: &Context, mut source: impl Read + Seek) -> Result<u64, SubmitError> {
    if context.store.inspect_superblock(|superblock| superblock.is_leaving) {
        return Err(SubmitError::Leaving);
    }
    let _guard = context.prune_lock.lock();
    context.has_submissions.store(true, Ordering::Relaxed);
    context.finish_job(context.store.check_directory())?;
    let mut intact_next_height = context.get_intact_next_height();
    let mut result = store_records(context, &mut source);
    // The records may be able to restore the damaged headers that they have revealed.
    if result.is_err() && context.get_intact_next_height() < intact_next_height {
        intact_next_height = context.get_intact_next_height();
        result = store_records(context, &mut source);
    }
    // A later group has linked the staged headers of earlier ones, whose bodies can now be stored.
    if matches!(result, Err(SubmitError::Gap { .. })) && context.get_intact_next_height() > intact_next_height
    {
        result = store_records(context, &mut source);
    }
    if let Err(SubmitError::Gap { first_height, .. }) = result {
        // The answer is the gap, whatever the records after it are.
        _ = link_detached_records(context, first_height, source);
    }
    // Peers can fetch the blocks while this node syncs them.
    context.publish_changes();
    let confirm_heights = |heights: Range<u64>| -> Result<u64, SubmitError> {
        // A decoder may store further bodies after the sync, and the ledger must not skip those.
        let synced_heights = context.store.get_raw_heights();
        context.finish_job(sync_bodies(&context.store, &heights))?;
        check_synced_headers(&context.store, &heights)?;
        Ok(find_needed_height(context, heights.end, &synced_heights))
    };
    match result {
        Ok(heights) => {
            let next_height = confirm_heights(heights.clone())?;
            context.finish_job(context.record_first_hand(heights, false))?;
            context.store.clear_refused_write();
            Ok(next_height)
        }
        Err(SubmitError::Gap { first_height, .. }) => {
            Err(SubmitError::Gap { first_height, next_height: confirm_heights(first_height..first_height)? })
        }
        Err(error) => Err(error),
    }
}

/// Call it after a sync. One that has failed in another thread drops unsynced headers.
fn check_synced_headers(store: &Store, heights: &Range<u64>) -> Result<(), LocalError> {
    match store.get_damaged_header_heights().overlapping(heights).next().filter(|_| !heights.is_empty()) {
        Some(damaged) => Err(LocalError(format!("the headers of heights {damaged:?} are damaged"))),
        None => Ok(()),
    }
}

/// Passes the headers of `source` to the detached chain, if they start above a gap and below an anchor.
fn link_detached_records(
    context: &Context,
    first_height: u64,
    source: impl Read + Seek,
) -> Result<(), SubmitError> {
    let intact_next_height = context.get_intact_next_height();
    let staged_cursor = context.submitted_headers.get_end_cursor(intact_next_height);
    if first_height <= staged_cursor.map_or(intact_next_height, |cursor| cursor.next_height) {
        return Ok(());
    }
    let mut input = RecordInput::new(&*context.genesis.ledger, source)?;
    let (mut chain, mut height) = (std::mem::take(&mut *context.detached_chain.lock()), first_height);
    let mut link_groups = || {
        while input.has_records() && context.store.get_anchored_heights().contains(&height) {
            let prefixes = Vec::from_iter(input.read_group()?.into_iter().map(|record| record.prefix));
            height = height.saturating_add(prefixes.len() as u64);
            if chain.link_headers(&context.store, prefixes).map_err(BlockError::from)? {
                break;
            }
        }
        Ok(())
    };
    let result = link_groups();
    *context.detached_chain.lock() = chain;
    result
}

/// Returns the heights of the records, which are not synced yet. The groups before an invalid one stay stored.
fn store_records(context: &Context, source: impl Read + Seek) -> Result<Range<u64>, SubmitError> {
    let mut input = RecordInput::new(&*context.genesis.ledger, source)?;
    let (heights, has_staged) = run_with_writer(context, |writer| {
        let (mut heights, mut has_staged) = store_group(context, &mut input, writer)?;
        while input.has_records() {
            let (group_heights, is_group_staged) = store_group(context, &mut input, writer)?;
            (heights.end, has_staged) = (group_heights.end, has_staged || is_group_staged);
        }
        Ok((heights, has_staged))
    })?;
    if has_staged {
        return Err(SubmitError::Gap { first_height: heights.start, next_height: 0 });
    }
    context.count_unscheduled(input.unscheduled_count);
    Ok(heights)
}

/// Returns the heights of the group, and whether some of its headers are only staged. Their bodies are not stored.
fn store_group(
    context: &Context,
    input: &mut RecordInput<impl Read + Seek>,
    writer: &mut BodyWriter,
) -> Result<(Range<u64>, bool), SubmitError> {
    let (store, mut records) = (&context.store, input.read_group()?);
    let prefixes = records.iter().map(|record| &record.prefix);
    let certificates =
        prefixes.clone().filter_map(|prefix| Some((prefix.header.height, prefix.certificate.clone()?)));
    let batch = HeaderBatch::from_headers(prefixes.map(|prefix| &prefix.header), certificates.collect())?;
    // Without the headers before them, the records cannot be stored. The caller corrects `next_height`.
    let convert_error = |error| match error {
        BlockError::Store(StoreError::Damaged(Damage { lost: LostData::Headers(_), .. })) => {
            SubmitError::Gap { first_height: batch.first_height, next_height: 0 }
        }
        error => error.into(),
    };
    let NewHeaders { linked: headers, has_staged } =
        verify_submitted_headers(context, &batch).map_err(convert_error)?;
    records.retain(|record| record.prefix.header.height < headers.get_heights().end);
    if records.is_empty() || has_staged && headers.get_heights().start > context.get_intact_next_height() {
        return Ok((batch.get_heights(), true));
    }
    let held_count =
        records.partition_point(|record| record.prefix.header.height < headers.get_heights().start);
    let repeats = verify_repeats(context, &records[..held_count]).map_err(convert_error)?;
    // Peers must not get a header whose body then turns out to be false, so bodies that do not fit are read twice.
    let (mut bodies, mut body_bytes) = (Vec::new(), 0);
    for record in &records {
        let body = input.read_body(record, &context.pool)?;
        body_bytes += record.prefix.header.body_length;
        bodies.extend((body_bytes <= MAX_RETAINED_BYTES || records.len() == 1).then_some(body));
    }
    writer.finish_writes()?;
    for headers in repeats.iter().chain([&headers]) {
        store.append_headers(headers).map_err(BlockError::from)?;
    }

    // The network may have lost these epochs since they were marked, so a prune needs a new proof.
    let heights = batch.first_height..batch.first_height + records.len() as u64;
    let find_epoch = |height| store.find_epoch(height).map_or(store.get_epoch_count(), |epoch| epoch.index);
    let epochs = find_epoch(heights.start)..find_epoch(heights.end - 1) + 1;
    store.unmark_epochs_saved(epochs).map_err(BlockError::from)?;
    store.forget_lost_certificates(heights.clone());
    // A ledger continues after the last held body, also if this submission fails or is killed.
    if !context.has_schedule() && records.iter().any(|record| record.prefix.certificate.is_none()) {
        context.finish_job(store.sync())?;
        check_synced_headers(store, &heights)?;
        context.finish_job(context.record_first_hand(heights.clone(), true))?;
    }
    store.scrub_bodies(heights.clone(), &context.pool).map_err(BlockError::from)?;
    let raw_heights = store.get_raw_heights();
    let unread_records = &records[bodies.len()..];
    bodies.retain(|body| !raw_heights.contains(&body.get_height()));
    writer.write_bodies(bodies, input.has_records() && body_bytes <= MAX_RETAINED_BYTES)?;
    for record in unread_records.iter().filter(|record| !raw_heights.contains(&record.prefix.header.height)) {
        store.write_body(&input.read_body(record, &context.pool)?).map_err(BlockError::from)?;
    }
    Ok((batch.get_heights(), has_staged))
}

/// Verifies `records`, whose headers are stored, for the sake of their certificates.
fn verify_repeats(
    context: &Context,
    records: &[LocatedRecord],
) -> Result<Option<VerifiedHeaders>, BlockError> {
    let Some(first) = records.first() else { return Ok(None) };
    let first_height = first.prefix.header.height;
    // The response confirms that the stored headers are durable, so they must be intact.
    context.store.scrub_headers(first_height..first_height + records.len() as u64)?;
    let mut verifier = ChainVerifier::new(context.store.read_cursor(first_height)?);
    for LocatedRecord { prefix, .. } in records {
        verifier.push_header(&*context.genesis.ledger, prefix.header.clone(), prefix.certificate.clone())?;
    }
    Ok(Some(verifier.take_verified()))
}

/// A failed sync in another thread drops unsynced bodies, so they are looked up again afterwards. An epoch that is
/// marked as saved has had a new proof since they were written.
fn sync_bodies(store: &Store, heights: &Range<u64>) -> Result<(), HostError> {
    store.sync()?;
    store.probe_directory()?;
    let (raw_heights, saved_epochs) = (store.get_raw_heights(), store.get_saved_epochs());
    let is_saved = |height| store.find_epoch(height).is_some_and(|epoch| saved_epochs.contains(&epoch.index));
    let lost_height = raw_heights.gaps(heights).flatten().find(|&height| !is_saved(height));
    lost_height.map_or(Ok(()), |height| Err(HostError::MissingBody { height }))
}
