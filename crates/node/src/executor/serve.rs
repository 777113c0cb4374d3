//! Reads the data that peers request. Every number in a request is untrusted.

use std::ops::Range;
use std::time::{Duration, Instant};

use cistern_code::{Buffer, KnownSymbol};
use cistern_protocol::{
    MAX_BODIES_PER_REQUEST, MAX_BODY_BATCH_BYTES, MAX_HEADER_PAYLOAD_BYTES, MAX_HEADERS_PER_REQUEST,
    PieceLayout, Refusal, Request, encode_repair_list,
};
use cistern_store::StoreError;

use super::certificates::{encode_archived_shard, encode_certificates, encode_index, encode_shards};
use super::context::Context;
use super::job_state::CachedShardResponse;
use super::pieces::{read_cached_piece, read_piece};

/// How long a client waits after a local fault of this node, such as `EMFILE`.
const LOCAL_FAULT_RETRY_MS: u32 = 1000;

/// A larger body is served only in pieces, so that a client cannot make the node hold all of it in memory.
const MAX_WHOLE_BODY_BYTES: u64 = 2 << 20;

/// The shards of an interval whose raw certificates exceed the cap by this much are not read again for each request.
const MIN_CACHED_EXCESS_BYTES: u64 = 64 << 10;
/// A response may count toward a proof that the bundle is saved, so its shards must have been read recently.
const SHARD_RESPONSE_LIFETIME: Duration = Duration::from_secs(5);

/// `None` if the data is not held or the request exceeds a limit.
type ReadResult = Result<Option<Buffer>, StoreError>;

/// Returns the response to `request` if it is a droplet in the page cache or a piece in memory. Reading it on the I/O
/// thread costs less than the two wake-ups of a worker (`journal/fast-path.md`).
pub(super) fn read_cached_response(
    context: &Context,
    request: &Request,
    is_client_leaving: bool,
) -> Option<Buffer> {
    let payload = match *request {
        Request::Droplet { epoch, droplet } => {
            context.store.read_cached_droplet(epoch, droplet, &context.pool)
        }
        // A leaving client takes the response as proof of a durable copy.
        Request::BodyPiece { height, index } if !is_client_leaving => {
            read_cached_piece(context, height, index)
        }
        _ => None,
    };
    payload.filter(|_| context.store.find_unlinked_pin().is_none())
}

/// If `is_client_leaving`, bodies and certificates are made durable first, and the files of bodies are checked, since their
/// other copy is about to be deleted.
pub(super) fn serve_request(
    context: &Context,
    request: Request,
    is_client_leaving: bool,
) -> Result<Buffer, Refusal> {
    let needs_sync = is_client_leaving
        && matches!(
            request,
            Request::Bodies { .. } | Request::BodyPiece { .. } | Request::Certificates { .. }
        );
    let sync_result = if needs_sync { context.store.sync() } else { Ok(()) };
    let checked_heights = match request {
        Request::Bodies { ref heights } if is_client_leaving => Some(heights.clone()),
        Request::BodyPiece { height, .. } if is_client_leaving => Some(height..height.saturating_add(1)),
        _ => None,
    };
    let result = sync_result.and_then(|()| read_response(context, request)).and_then(|payload| {
        // Only a request with a payload has valid heights.
        if let Some(heights) = checked_heights.filter(|_| payload.is_some()) {
            context.store.check_block_files(heights)?;
            // The check may have repaired a frame.
            context.store.sync()?;
        }
        Ok(payload)
    });
    match result {
        Ok(payload) => payload.ok_or(Refusal::Unavailable),
        Err(error @ StoreError::Io { .. }) => {
            tracing::debug!("cannot serve a request: {error}");
            Err(Refusal::Busy { retry_after_ms: LOCAL_FAULT_RETRY_MS })
        }
        Err(error @ StoreError::Damaged(_)) => {
            context.finish_background_task("serving a request", Err(error));
            Err(Refusal::Unavailable)
        }
        Err(_) => Err(Refusal::Unavailable),
    }
}

/// Copies a symbol, so that a slow client does not keep the memory of a closed decoder allocated.
///
/// A symbol that was offered is missing if its decoder has closed since. `Unavailable` would make this node a suspect.
pub(super) fn copy_symbol(context: &Context, symbol: Option<&KnownSymbol>) -> Result<Buffer, Refusal> {
    let symbol = symbol.ok_or(Refusal::Busy { retry_after_ms: 0 })?;
    let symbol = symbol
        .load_symbol(&context.pool)
        .map_err(|_| Refusal::Busy { retry_after_ms: LOCAL_FAULT_RETRY_MS })?;
    Ok(context.pool.take_copy(&symbol))
}

fn read_shards(
    context: &Context,
    intervals: Range<u64>,
    sample_offset: Option<u8>,
) -> Result<Buffer, StoreError> {
    let summary = context.store.get_interval_summary(intervals.start);
    if summary.excess_bytes < MIN_CACHED_EXCESS_BYTES {
        return encode_shards(&context.store, intervals, sample_offset);
    }
    let (key, read_at) = ((intervals.clone(), sample_offset, summary), Instant::now());
    if let Some(cached) = &*context.shard_response.lock()
        && cached.key == key
        && cached.read_at.elapsed() < SHARD_RESPONSE_LIFETIME
    {
        return Ok(cached.payload.clone().into());
    }
    let payload = encode_shards(&context.store, intervals, sample_offset)?;
    *context.shard_response.lock() = Some(CachedShardResponse { key, read_at, payload: payload.to_vec() });
    Ok(payload)
}

pub(super) fn read_response(context: &Context, request: Request) -> ReadResult {
    let has_valid_count =
        |heights: &Range<u64>, limit| (1..=limit).contains(&heights.end.saturating_sub(heights.start));
    match request {
        _ if context.store.find_unlinked_pin().is_some() => Ok(None),
        Request::Headers { heights } if has_valid_count(&heights, MAX_HEADERS_PER_REQUEST) => {
            read_headers(context, heights)
        }
        Request::Bodies { heights } if has_valid_count(&heights, MAX_BODIES_PER_REQUEST) => {
            read_bodies(context, heights)
        }
        Request::Headers { .. } | Request::Bodies { .. } => Ok(None),
        Request::BodyPiece { height, index } => read_piece(context, height, index),
        Request::Droplet { epoch, droplet } => context.store.read_droplet(epoch, droplet, &context.pool),
        Request::CertificateIndex { intervals } => Ok(Some(encode_index(context, intervals))),
        Request::Certificates { interval, heights } => {
            encode_certificates(&context.store, interval, heights).map(Some)
        }
        Request::CertificateShards { intervals, sample_offset } => {
            read_shards(context, intervals, sample_offset).map(Some)
        }
        Request::ArchivedShard { interval, slice } => encode_archived_shard(context, interval, slice),
        Request::Manifest { epoch } => {
            Ok(context.store.read_manifest(epoch)?.map(|manifest| manifest.encode().into()))
        }
        Request::Statement(request) => {
            let statements = context.store.read_statements(request.page)?;
            let index = context.store.get_statement_index();
            Ok(index
                .select_statement(&statements, &request.key, request.held_version)
                .map(|held| held.encode().into()))
        }
        Request::SliceHashes { epoch } => Ok(context.store.read_slice_hashes(epoch)?.map(Into::into)),
        Request::DropletHashes { epoch, slice } => {
            let hashes = context.store.read_attachment(epoch)?.filter(|hashes| !hashes.is_empty());
            Ok(hashes.filter(|_| slice == context.store.get_slice_id()).map(|hashes| hashes.to_vec().into()))
        }
        Request::DropletSample { epoch, droplet, offset } => {
            let hashes = context.store.read_attachment(epoch)?.filter(|hashes| !hashes.is_empty());
            let payload = context.store.read_droplet(epoch, droplet, &context.pool)?;
            Ok(hashes.zip(payload).and_then(|(hashes, payload)| {
                Some(
                    cistern_code::DropletSample::new(payload.len() as u64, offset)?
                        .encode(&hashes, &payload)
                        .into(),
                )
            }))
        }
        Request::ProvenDroplet { epoch, droplet, .. } => {
            super::pool::read_proven_droplet(context, epoch, droplet)
        }
        Request::RepairList { epoch } => {
            Ok(Some(encode_repair_list(context.store.read_droplet_ids(epoch)?).into()))
        }
        Request::DropletRange { epoch, droplet, range } => {
            match (range.start.try_into(), range.end.try_into()) {
                (Ok(start), Ok(end)) if start < end => {
                    context.store.read_droplet_range(epoch, droplet, start..end, &context.pool)
                }
                _ => Ok(None),
            }
        }
    }
}

/// Halves the range until the batch is within the payload limit.
fn read_headers(context: &Context, mut heights: Range<u64>) -> ReadResult {
    while let Some(batch) = context.store.read_header_batch(heights.clone())? {
        let payload = postcard::to_vec(&batch).expect("a HeaderBatch has no unserializable field");
        if payload.len() as u64 <= MAX_HEADER_PAYLOAD_BYTES {
            return Ok(Some(payload.into()));
        }
        heights.end = heights.start.midpoint(heights.end);
    }
    Ok(None)
}

fn read_bodies(context: &Context, heights: Range<u64>) -> ReadResult {
    if !context.has_raw_body(heights.end - 1) {
        return Ok(None);
    }
    let body_bytes: u64 =
        context.store.read_headers(heights.clone())?.iter().map(|header| header.body_length).sum();
    let has_pieces = PieceLayout::new(body_bytes, context.genesis.ledger.get_split_alignment()).is_some();
    if body_bytes > MAX_WHOLE_BODY_BYTES && (has_pieces || heights.end - heights.start > 1) {
        return Ok(None);
    }
    let (timeout, _guard) = context.select_serve_timeout(heights.start);
    if heights.end - heights.start == 1 {
        return context.find_body(heights.start, timeout);
    }
    let mut payload = context.pool.take(MAX_BODY_BATCH_BYTES as usize);
    let mut byte_count = 0;
    for height in heights {
        let Some(body) = context.find_body(height, timeout)? else { return Ok(None) };
        let Some(target) = payload.get_mut(byte_count..byte_count + body.len()) else { return Ok(None) };
        target.copy_from_slice(&body);
        byte_count += body.len();
    }
    payload.truncate(byte_count);
    Ok(Some(payload))
}
