//! Verifies and stores the headers and raw bodies that peers send. Nothing here syncs: a peer can send
//! them again, and the store syncs headers itself before a slice or a prune depends on them.

use std::ops::Range;

use bytes::Bytes;
use cistern_code::Buffer;
use cistern_ledger::{
    BlockId, ChainCursor, ChainError, Header, HeaderBatch, Ledger, VerifiedBody, VerifiedHeaders,
    allows_handovers, verify_batch,
};
use cistern_protocol::MAX_HEADERS_PER_REQUEST;
use cistern_store::StoreError;

use super::Report;
use super::block_error::BlockError;
use super::context::Context;
use crate::fork::{Branch, Certifiers, Fork, find_probe_height};

/// The headers of a batch that the store lacks, starting at its first damaged header if the batch reaches back that far.
pub(super) struct NewHeaders {
    /// Those that may be stored.
    pub(super) linked: VerifiedHeaders,
    /// Whether the others are staged.
    pub(super) has_staged: bool,
}

/// Verifies a `batch` of the ledger. It stages the headers that link to no anchor yet, and stores the staged ones that now do.
pub(super) fn verify_submitted_headers(
    context: &Context,
    batch: &HeaderBatch,
) -> Result<NewHeaders, BlockError> {
    let (staged, intact_next_height) = (&context.submitted_headers, context.get_intact_next_height());
    let staged_cursor = staged
        .get_end_cursor(intact_next_height)
        .filter(|cursor| (intact_next_height + 1..=cursor.next_height).contains(&batch.first_height));
    let follows_staged = staged_cursor.is_some();
    if !follows_staged
        && batch.first_height > intact_next_height
        && context.store.find_unchecked_pin().is_some()
    {
        return Err(
            ChainError::Gap { first_height: batch.first_height, next_height: intact_next_height }.into()
        );
    }
    let result = link_batch(context, batch).and_then(|linked_end| {
        let headers = match &staged_cursor {
            Some(cursor) => verify_batch(&*context.genesis.ledger, cursor, batch, |_| None)
                .map_err(BlockError::Contradicted),
            None => verify_headers(context, batch),
        };
        Ok((headers?, linked_end))
    });
    if follows_staged && result.is_err() {
        staged.clear();
    }
    let (mut linked, linked_end) = result?;
    let unlinked = linked.split_off(linked_end);
    let is_pending = follows_staged && linked_end < linked.get_heights().start;
    if follows_staged && !is_pending {
        staged.commit_headers(&*context.genesis.ledger, &context.store)?;
    } else if !follows_staged && (batch.first_height <= intact_next_height || !unlinked.is_empty()) {
        staged.clear();
    }
    staged.stage_headers(&context.options.scratch_directory, &unlinked)?;
    Ok(NewHeaders { linked, has_staged: is_pending || !unlinked.is_empty() })
}

/// Returns the height below which the headers of `batch` need no further hash link.
fn link_batch(context: &Context, batch: &HeaderBatch) -> Result<u64, BlockError> {
    if context.store.get_anchored_heights().is_empty() {
        return Ok(u64::MAX);
    }
    let headers = batch.expand_headers(&*context.genesis.ledger)?;
    match context.store.link_headers(&headers) {
        Err(StoreError::HeaderConflict { height, .. }) => {
            // The headers below the fork can still lower the anchor, and no other peer may have them.
            _ = context.store.link_headers(&headers[..height.saturating_sub(batch.first_height) as usize]);
            check_no_fork(context, batch)?;
            Err(BlockError::Malformed(describe_difference(batch)))
        }
        Err(error @ StoreError::PinConflict { .. }) => {
            context.report_fatal(error.to_string());
            Err(error.into())
        }
        result => Ok(result?),
    }
}

/// Verifies the certificates of the headers of `batch` that the store lacks.
fn verify_headers(context: &Context, batch: &HeaderBatch) -> Result<VerifiedHeaders, BlockError> {
    let (ledger, cursor) = (&*context.genesis.ledger, read_start_cursor(context, batch)?);
    let last_height = batch.get_heights().end.saturating_sub(1);
    let held_id =
        if last_height < cursor.next_height { context.store.read_block_id(last_height)? } else { None };
    let result = verify_batch(ledger, &cursor, batch, |_| held_id);
    match result {
        Err(ChainError::Conflict { .. }) => {
            check_no_fork(context, batch)?;
            return Err(BlockError::Malformed(describe_difference(batch)));
        }
        // A branch that has handed over has validators which `cursor` does not know.
        Err(ChainError::InvalidCertificate { .. }) if allows_handovers(ledger) => {
            check_no_fork(context, batch)?
        }
        _ => {}
    }
    Ok(result?)
}

fn read_start_cursor(context: &Context, batch: &HeaderBatch) -> Result<ChainCursor, StoreError> {
    match context.get_intact_next_height() {
        next_height if batch.first_height <= next_height => context.store.read_cursor(next_height),
        _ => Ok(context.store.get_cursor()),
    }
}

fn describe_difference(batch: &HeaderBatch) -> String {
    format!(
        "heights {:?} differ from the held chain or its pin, and the current validators did not certify them",
        batch.get_heights()
    )
}

/// Fails if `batch` differs from a known block. Halts the node if trusted validators certified it, and no pin excludes it.
fn check_no_fork(context: &Context, batch: &HeaderBatch) -> Result<(), BlockError> {
    let (ledger, store) = (&*context.genesis.ledger, &*context.store);
    let Some(fork) = Fork::find(ledger, store, batch)? else { return Ok(()) };
    let common_end_height = fork.common_end_height;
    Err(match fork.find_contradicted_pin(ledger, store).map_or(fork.branch, Branch::Excluded) {
        Branch::Excluded(pin) => {
            tracing::info!("ignored a branch without the pinned block: {}", fork.conflict);
            BlockError::ClearedFork { pin, probe_height: None, common_end_height }
        }
        Branch::Undecided(pin) => {
            BlockError::ClearedFork { pin, probe_height: Some(pin.height), common_end_height }
        }
        Branch::New
            if fork.must_halt() || fork.has_retired_certifiers_from(context.options.rebuild_start_height) =>
        {
            context.send_report(Report::Halted(fork.record_evidence(store), fork.held_headers));
            fork.conflict.into()
        }
        Branch::New if allows_handovers(ledger) && batch.first_height <= store.get_next_height() => {
            let is_retired = fork.certifiers == Certifiers::Retired;
            if is_retired {
                fork.record_retired_evidence(ledger, store, batch);
                context.fork_review.request_review();
            }
            BlockError::UncertifiedFork {
                reason: describe_difference(batch),
                held_headers: fork.held_headers.filter(|_| is_retired).map(Box::new),
                probe_height: find_probe_height(ledger, store, batch.first_height)
                    .unwrap_or(batch.first_height),
            }
        }
        Branch::New => BlockError::Malformed(describe_difference(batch)),
    })
}

/// Returns the first header of a response to `Request::Headers`, without verifying it.
pub(crate) fn decode_first_header(ledger: &dyn Ledger, payload: &[u8]) -> Option<Header> {
    decode_header_batch(payload).ok()?.0.expand_headers(ledger).ok()?.into_iter().next()
}

/// Checks the counts first, since a header or a certificate takes many times more memory than payload bytes.
fn decode_header_batch(payload: &[u8]) -> Result<(HeaderBatch, &[u8]), BlockError> {
    let describe_error = |error| BlockError::Malformed(format!("malformed header batch: {error}"));
    // The fields of `HeaderBatch`, up to the length of `certificates`.
    let (_, _, header_count, _, certificate_count): (u64, BlockId, u32, &[u8], u64) =
        postcard::from_bytes(payload).map_err(describe_error)?;
    if u64::from(header_count) > MAX_HEADERS_PER_REQUEST || certificate_count > header_count.into() {
        return Err(BlockError::Malformed(format!(
            "a header batch has {header_count} headers and {certificate_count} certificates; the limits are \
             {MAX_HEADERS_PER_REQUEST} headers and one certificate for each"
        )));
    }
    postcard::take_from_bytes(payload).map_err(describe_error)
}

pub(super) fn append_headers(context: &Context, first_height: u64, payload: &[u8]) -> Result<(), BlockError> {
    let (batch, trailing_bytes) = decode_header_batch(payload)?;
    if !trailing_bytes.is_empty() {
        return Err(ChainError::TrailingBytes { byte_count: trailing_bytes.len() }.into());
    }
    if batch.first_height != first_height {
        return Err(ChainError::UnexpectedHeight {
            height: batch.first_height,
            expected_height: first_height,
        }
        .into());
    }
    let result = append_batch(context, &batch);
    if matches!(result, Err(BlockError::ClearedFork { .. }))
        && let Err(error) = append_common_headers(context, &batch)
    {
        tracing::debug!(%error, "cannot store the headers below the fork");
    }
    result
}

/// Stores the headers of `batch`, which is on an abandoned branch, that precede the submitted ones of the pinned branch.
fn append_common_headers(context: &Context, batch: &HeaderBatch) -> Result<(), BlockError> {
    let headers = batch.expand_headers(&*context.genesis.ledger)?;
    let spliced_batch = context.detached_chain.lock().splice_batch(batch, &headers);
    spliced_batch.map_or(Ok(()), |batch| append_batch(context, &batch))
}

pub(super) fn append_batch(context: &Context, batch: &HeaderBatch) -> Result<(), BlockError> {
    let linked_end = link_batch(context, batch)?;
    // Header sync descends from a distant anchor, and these headers have only lowered it.
    if context.store.get_anchored_heights().first().is_some_and(|heights| batch.first_height > heights.start)
    {
        return Ok(());
    }
    let mut headers = verify_headers(context, batch)?;
    headers.split_off(linked_end);
    Ok(context.store.append_headers(&headers).map(drop)?)
}

pub(super) fn load_body_lengths(context: &Context, heights: Range<u64>) -> Result<Vec<u64>, StoreError> {
    Ok(context.store.read_headers(heights)?.iter().map(|header| header.body_length).collect())
}

pub(super) fn store_bodies(
    context: &Context,
    heights: Range<u64>,
    payload: Buffer,
    is_buffered: bool,
) -> Result<(), BlockError> {
    let headers = context.store.read_headers(heights.clone())?;
    let expected_bytes: u64 = headers.iter().map(|header| header.body_length).sum();
    if payload.len() as u64 != expected_bytes {
        return Err(BlockError::Malformed(format!(
            "the bodies of heights {heights:?} have {expected_bytes} bytes, but the response has {}",
            payload.len()
        )));
    }
    let mut payload = Bytes::from_owner(payload);
    for header in &headers {
        let body = payload.split_to(header.body_length as usize);
        let body = VerifiedBody::verify(&*context.genesis.ledger, header, body)?;
        match is_buffered {
            true => context.read_buffer.insert_body(&body),
            false => context.store.write_body(&body)?,
        }
    }
    Ok(())
}

pub(super) fn verify_body(context: &Context, height: u64, payload: Buffer) -> Result<(), BlockError> {
    let header = context.store.read_headers(height..height + 1)?.remove(0);
    VerifiedBody::verify(&*context.genesis.ledger, &header, Bytes::from_owner(payload))?;
    Ok(())
}
