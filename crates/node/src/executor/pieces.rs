//! Verifies, assembles and serves the pieces of large bodies. A payload is a piece's bytes followed by their proof.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cistern_code::Buffer;
use cistern_ledger::{BodyError, Header, VerifiedBody};
use cistern_protocol::{PieceLayout, PieceMask};
use cistern_store::StoreError;

use super::block_error::BlockError;
use super::context::Context;
use super::job_state::{PieceCache, ProvenBody};

/// Covers the bodies of a default epoch, each of which has at most 24 KiB of proofs in the reference ledger.
const MAX_PROVEN_BODY_COUNT: u64 = 1024;
/// With little memory it covers only the newest bodies: these, and one more for each MiB of the decode budget.
const MIN_PROVEN_BODY_COUNT: u64 = 256;
/// The I/O thread hashes or copies a piece of up to this size, which costs less than the two wake-ups of a worker
/// (`journal/event-driven-core.md`).
const MAX_INLINE_PIECE_BYTES: usize = 128 << 10;
/// The newest body stays in memory if it takes at most the decode budget divided by this.
const NEWEST_BODY_BUDGET_DIVISOR: u64 = 128;

impl PieceCache {
    pub(super) fn discard_pieces(&self, height: u64) {
        self.partial_bodies.lock().remove(&height);
    }

    fn insert_proofs(&self, context: &Context, header: Header, proofs: Vec<Vec<u8>>) {
        let mut bodies = self.proven_bodies.lock();
        bodies.retain(|body| body.header.height != header.height);
        let affordable_count = MIN_PROVEN_BODY_COUNT + (context.options.decode_budget_bytes >> 20);
        if bodies.len() as u64 == affordable_count.min(MAX_PROVEN_BODY_COUNT) {
            bodies.pop_front();
        }
        bodies.push_back(Arc::new(ProvenBody { header, proofs }));
    }
}

/// Returns the body's layout and the piece's byte offsets, or `None` if the body has no such piece.
fn locate_piece(context: &Context, header: &Header, index: u8) -> Option<(PieceLayout, Range<u64>)> {
    let layout = PieceLayout::new(header.body_length, context.genesis.ledger.get_split_alignment())?;
    Some((layout, layout.get_range(index)?))
}

fn verify_payload(
    context: &Context,
    header: &Header,
    range: Range<u64>,
    payload: &[u8],
) -> Result<(), BodyError> {
    let (data, proof) = payload.split_at(payload.len().min((range.end - range.start) as usize));
    context.genesis.ledger.verify_range(header, range, data, proof)
}

/// Returns whether `payload` is the piece `index` of the body of `header`, with its proof.
pub(super) fn is_true_piece(context: &Context, header: &Header, index: u8, payload: &[u8]) -> bool {
    locate_piece(context, header, index)
        .is_some_and(|(_, range)| verify_payload(context, header, range, payload).is_ok())
}

/// The further pieces of a partial body are verified against the header of the previous one.
fn read_piece_header(context: &Context, height: u64) -> Result<Header, StoreError> {
    let is_partial = context.pieces.partial_bodies.lock().contains_key(&height);
    let mut last_header = context.pieces.last_header.lock();
    if let Some(header) = last_header.as_ref().filter(|header| is_partial && header.height == height) {
        return Ok(header.clone());
    }
    Ok(last_header.insert(context.store.read_headers(height..height + 1)?.remove(0)).clone())
}

/// Whether [`store_piece`] would neither read nor write the disk for this piece. The chain worker must be idle.
pub(super) fn is_piece_inline(context: &Context, height: u64, index: u8, payload: &[u8]) -> bool {
    let (last_header, partial_bodies) =
        (context.pieces.last_header.lock(), context.pieces.partial_bodies.lock());
    let header = last_header.as_ref().filter(|header| header.height == height);
    let layout = header.and_then(|header| locate_piece(context, header, index)).map(|(layout, _)| layout);
    let held_pieces = partial_bodies.get(&height).map(|payloads| add_piece_index(payloads, index));
    payload.len() <= MAX_INLINE_PIECE_BYTES
        && layout.zip(held_pieces).is_some_and(|(layout, pieces)| pieces != layout.get_full_mask())
}

/// Returns the mask of `payloads` and the piece `index`.
fn add_piece_index(payloads: &BTreeMap<u8, Buffer>, index: u8) -> PieceMask {
    payloads.keys().fold(1 << index, |mask, index| mask | 1 << index)
}

/// Returns the pieces of the body that are now in memory, which are none once it is stored.
pub(super) fn store_piece(
    context: &Context,
    height: u64,
    index: u8,
    payload: Buffer,
    is_buffered: bool,
) -> Result<PieceMask, BlockError> {
    let header = read_piece_header(context, height)?;
    let (layout, range) = locate_piece(context, &header, index).expect("the protocol uses the same layout");
    verify_payload(context, &header, range, &payload)?;
    let cache = &context.pieces;
    let is_held = context.store.get_raw_heights().contains(&height)
        || is_buffered && context.read_buffer.get_body(height).is_some();
    if !is_held {
        let mut partial_bodies = cache.partial_bodies.lock();
        let payloads = partial_bodies.entry(height).or_default();
        let held_pieces = add_piece_index(payloads, index);
        if held_pieces != layout.get_full_mask() {
            payloads.insert(index, payload);
            return Ok(held_pieces);
        }
        // The last piece is not kept, so after a failed write it is requested again, which repeats the write.
        let _permit = context.acquire_body_permit();
        let mut body = context.pool.take(header.body_length as usize);
        let mut proofs = Vec::new();
        for (index, range) in (0..).zip(layout.iter_ranges()) {
            let target = &mut body[range.start as usize..range.end as usize];
            let (data, proof) = payloads.get(&index).unwrap_or(&payload).split_at(target.len());
            target.copy_from_slice(data);
            proofs.push(proof.to_vec());
        }
        drop(partial_bodies);
        let body = VerifiedBody::verify(&*context.genesis.ledger, &header, Bytes::from_owner(body))
            .inspect_err(|_| cache.discard_pieces(height))
            .map_err(BlockError::Misassembled)?;
        if is_buffered {
            context.read_buffer.insert_body(&body);
            cache.discard_pieces(height);
            return Ok(0);
        }
        context.store.write_body(&body)?;
        if header.body_length <= context.options.decode_budget_bytes / NEWEST_BODY_BUDGET_DIVISOR {
            let mut payloads = cache.partial_bodies.lock().remove(&height).unwrap_or_default();
            payloads.insert(index, payload);
            *cache.newest_body.lock() = (height, payloads);
        }
        cache.insert_proofs(context, header, proofs);
    }
    cache.discard_pieces(height);
    Ok(0)
}

/// Returns the payload of a small piece that is in memory. It waits for no worker, since one may wait for the disk.
pub(super) fn read_cached_piece(context: &Context, height: u64, index: u8) -> Option<Buffer> {
    let copy_payload = |payloads: &BTreeMap<u8, Buffer>| {
        let payload = payloads.get(&index).filter(|payload| payload.len() <= MAX_INLINE_PIECE_BYTES)?;
        Some(context.pool.take_copy(payload))
    };
    if let Some(payloads) = context.pieces.partial_bodies.try_lock()?.get(&height) {
        return copy_payload(payloads);
    }
    let (newest_height, payloads) = &*context.pieces.newest_body.try_lock()?;
    // The store may have lost the body since.
    copy_payload(Some(payloads).filter(|_| *newest_height == height && context.has_raw_body(height))?)
}

/// Returns the payload of a piece, or `None` if it is not held. `height` and `index` are untrusted.
pub(super) fn read_piece(context: &Context, height: u64, index: u8) -> Result<Option<Buffer>, StoreError> {
    if let Some(payload) =
        context.pieces.partial_bodies.lock().get(&height).and_then(|payloads| payloads.get(&index))
    {
        return Ok(Some(context.pool.take_copy(payload)));
    }
    let (timeout, _guard) = context.select_serve_timeout(height);
    if let Some(payload) = read_proven_piece(context, height, index, timeout) {
        return Ok(Some(payload));
    }
    if !context.has_raw_body(height) {
        return Ok(None);
    }
    let header = context.store.read_headers(height..height + 1)?.remove(0);
    let Some((layout, _)) = locate_piece(context, &header, index) else { return Ok(None) };
    let _permit = context.acquire_read_permit(height, timeout);
    // If the piece above failed its proof, this read reports the damage.
    let Some(body) = context.find_body(height, timeout)? else { return Ok(None) };
    if let Ok(proofs) =
        context.genesis.ledger.prove_ranges(&header, &body, &Vec::from_iter(layout.iter_ranges()))
    {
        context.pieces.insert_proofs(context, header, proofs);
    }
    Ok(read_proven_piece(context, height, index, timeout))
}

/// Reads only the piece's bytes. Its cached proof checks them in place of the checksum of the whole body.
fn read_proven_piece(context: &Context, height: u64, index: u8, timeout: Duration) -> Option<Buffer> {
    let body =
        context.pieces.proven_bodies.lock().iter().rfind(|body| body.header.height == height).cloned()?;
    let (_, range) = locate_piece(context, &body.header, index)?;
    let (data_bytes, proof) = ((range.end - range.start) as usize, &body.proofs[usize::from(index)]);
    let mut payload = context.pool.take(data_bytes + proof.len());
    context.read_unchecked_body_range(height, range.start, &mut payload[..data_bytes], timeout)?;
    payload[data_bytes..].copy_from_slice(proof);
    verify_payload(context, &body.header, range, &payload).is_ok().then_some(payload)
}
