//! Verifies and stores the headers and raw bodies that peers send. Nothing here syncs: a peer can send
//! them again, and the store syncs headers itself before a slice or a prune depends on them.

use std::ops::Range;

use bytes::Bytes;
use cistern_code::Buffer;
use cistern_ledger::{
    BlockId, BodyError, ChainError, HeaderBatch, VerifiedBody, VerifiedHeaders, verify_batch,
};
use cistern_protocol::peers::ForkEvidence;
use cistern_protocol::{JobError, LocalError, MAX_HEADERS_PER_REQUEST};
use cistern_store::StoreError;

use super::Report;
use super::context::Context;
use crate::fork::{Branch, Fork, allows_handovers, appends_abandoned_block, find_probe_height};

/// Why blocks were not stored.
#[derive(Debug, thiserror::Error)]
pub(super) enum BlockError {
    #[error("{0}")]
    Malformed(String),
    #[error("the headers replace damaged ones, and are not stored until later headers confirm them")]
    Unconfirmed,
    #[error("the unconfirmed replacements of damaged headers were discarded: {0}")]
    Contradicted(ChainError),
    #[error("the headers conflict with the held chain, which `cistern clear-fork` has kept")]
    ClearedFork { probe_height: Option<u64> },
    #[error("{reason}")]
    UncertifiedFork { reason: String, held_headers: Option<Box<ForkEvidence>>, probe_height: u64 },
    #[error("the verified pieces of a body changed in memory: {0}")]
    Misassembled(BodyError),
    #[error(transparent)]
    Chain(#[from] ChainError),
    #[error(transparent)]
    Body(#[from] BodyError),
    #[error(transparent)]
    Store(#[from] StoreError),
}

impl From<BlockError> for JobError {
    fn from(error: BlockError) -> Self {
        let message = error.to_string();
        match error {
            BlockError::Chain(ChainError::Conflict { .. }) => Self::Conflict(message),
            BlockError::ClearedFork { probe_height } => Self::ClearedConflict { probe_height },
            BlockError::UncertifiedFork { reason, held_headers, probe_height } => {
                Self::UncertifiedConflict { reason, held_headers, probe_height }
            }
            BlockError::Chain(error) if error.is_proven_lie() => Self::Lie(message),
            BlockError::Malformed(_) | BlockError::Body(_) => Self::Lie(message),
            _ => Self::Local(LocalError(message)),
        }
    }
}

/// Returns the headers of `batch` that the store lacks, starting at its first damaged header if the batch
/// reaches back that far. A fork that the current validators certified halts the node, unless it is a cleared one.
/// If `batch` does not show which it is, it halts the node unless `can_probe`: its sender is a peer, and can be asked for more.
pub(super) fn verify_headers(
    context: &Context,
    batch: &HeaderBatch,
    can_probe: bool,
) -> Result<VerifiedHeaders, BlockError> {
    if appends_abandoned_block(&*context.genesis.ledger, &context.store, batch) {
        return Err(BlockError::ClearedFork { probe_height: None });
    }
    let intact_next_height = context.get_intact_next_height();
    for headers in [&context.pending_headers, &context.submitted_headers] {
        if headers.get_end_cursor(intact_next_height).is_none() {
            headers.clear();
        }
    }
    let pending_headers = if can_probe { &context.pending_headers } else { &context.submitted_headers };
    let pending_cursor = pending_headers.get_end_cursor(intact_next_height);
    if batch.first_height <= intact_next_height {
        pending_headers.clear();
    }
    let (cursor, follows_pending) = match pending_cursor {
        _ if batch.first_height <= intact_next_height => {
            (context.store.read_cursor(intact_next_height)?, false)
        }
        Some(cursor) if batch.first_height <= cursor.next_height => (cursor, true),
        _ => (context.store.get_cursor(), false),
    };
    let last_height = batch.get_heights().end.saturating_sub(1);
    let is_held = last_height < cursor.next_height && !follows_pending;
    let held_id = if is_held { context.store.read_block_id(last_height)? } else { None };
    let ledger = &*context.genesis.ledger;
    let result = verify_batch(ledger, &cursor, batch, |_| held_id);
    // The cursor before a damaged header knows neither the later headers nor the current validators.
    let is_restoring = cursor.next_height < context.store.get_next_height();
    let is_conflict = matches!(result, Err(ChainError::Conflict { .. }));
    // A branch that has handed over has validators which `cursor` does not know.
    let may_have_handed_over =
        allows_handovers(ledger) && matches!(result, Err(ChainError::InvalidCertificate { .. }));
    let fork = (is_restoring || is_conflict || may_have_handed_over)
        .then(|| Fork::find(ledger, &context.store, batch))
        .flatten();
    if follows_pending && (fork.is_some() || result.is_err()) {
        pending_headers.clear();
    }
    let describe_difference = || {
        format!(
            "heights {:?} differ from the held chain, and the current validators did not certify them",
            batch.get_heights()
        )
    };
    match (fork, result) {
        (Some(Fork { branch: Branch::Cleared { probe_height }, conflict, .. }), _) => {
            tracing::info!("ignored a branch that was cleared: {conflict}");
            Err(BlockError::ClearedFork { probe_height })
        }
        (Some(Fork { branch: Branch::Undecided { probe_height }, .. }), _) if can_probe => {
            Err(BlockError::ClearedFork { probe_height: Some(probe_height) })
        }
        (Some(fork), _)
            if fork.is_certified
                || fork.has_retired_certifiers_from(context.options.rebuild_start_height) =>
        {
            context.send_report(Report::Halted(fork.record_evidence(&context.store), fork.held_headers));
            Err(fork.conflict.into())
        }
        (Some(fork), _) if allows_handovers(ledger) => {
            if fork.has_retired_certifiers {
                fork.record_retired_evidence(&context.store);
            }
            let held_headers = fork.held_headers.filter(|_| fork.has_retired_certifiers).map(Box::new);
            let probe_height =
                find_probe_height(&context.store, batch.first_height).unwrap_or(batch.first_height);
            Err(BlockError::UncertifiedFork { reason: describe_difference(), held_headers, probe_height })
        }
        (None, Ok(headers)) if is_restoring => {
            pending_headers.confirm_headers(ledger, &context.store, headers)?.ok_or(BlockError::Unconfirmed)
        }
        // Either this sender or an earlier one lied.
        (None, Err(error)) if follows_pending => Err(BlockError::Contradicted(error)),
        (None, result) if !is_conflict => Ok(result?),
        _ => Err(BlockError::Malformed(describe_difference())),
    }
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
    match verify_headers(context, &batch, true) {
        Err(BlockError::Unconfirmed) => Ok(()),
        headers => Ok(context.store.append_headers(&headers?).map(drop)?),
    }
}

pub(super) fn load_body_lengths(context: &Context, heights: Range<u64>) -> Result<Vec<u64>, StoreError> {
    Ok(context.store.read_headers(heights)?.iter().map(|header| header.body_length).collect())
}

pub(super) fn store_bodies(
    context: &Context,
    heights: Range<u64>,
    payload: Buffer,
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
        context.store.write_body(&VerifiedBody::verify(&*context.genesis.ledger, header, body)?)?;
    }
    Ok(())
}

pub(super) fn verify_body(context: &Context, height: u64, payload: Buffer) -> Result<(), BlockError> {
    let header = context.store.read_headers(height..height + 1)?.remove(0);
    VerifiedBody::verify(&*context.genesis.ledger, &header, Bytes::from_owner(payload))?;
    Ok(())
}
