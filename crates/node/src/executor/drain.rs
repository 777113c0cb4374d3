//! Stores the mark of a leaving node, and checks what its successors send back.

use std::ops::Range;

use bytes::Bytes;
use cistern_code::certificates::{HeightMask, ShardIndices, get_interval};
use cistern_code::{DropletId, hash_droplets};
use cistern_ledger::{Certificate, VerifiedBody};
use cistern_protocol::{
    ConnectionId, DrainJob, DrainOutcome, DrainResult, LocalError, MAX_BODIES_PER_REQUEST,
    MAX_BODY_BATCH_BYTES, Outcome, PieceLayout, Request,
};
use cistern_store::StoreError;

use super::context::Context;
use super::{Executor, certificates, pieces, serve};

impl Executor {
    /// Writes the mark in order with submitted blocks, so that none is confirmed after it.
    pub(crate) fn store_leaving_mark(
        &self,
        is_leaving: bool,
        reply: impl FnOnce(Result<(), LocalError>) + Send + 'static,
    ) {
        self.context.spawn_task(&self.chain_worker, move |context| {
            reply(
                context.finish_job(
                    context.store.update_superblock(|superblock| superblock.is_leaving = is_leaving),
                ),
            )
        });
    }

    pub(super) fn run_drain_job(&self, source: ConnectionId, job: DrainJob) {
        if let DrainJob::PlanRepairs { epoch, droplets, uses_cache } = job {
            return self.spawn_neighbor_job(epoch, droplets.clone(), uses_cache, move |context, symbols| {
                let droplets = symbols.and_then(|symbols| symbols.encode_droplets(droplets, &context.pool));
                let result = context.finish_job(droplets).map(|droplets| {
                    let hashes = (droplets.into_iter())
                        .map(|droplet| (droplet.get_id(), droplet.len() as u64, hash_droplets(&[droplet])));
                    DrainResult::PlannedRepairs(epoch, hashes.collect())
                });
                Outcome::Drain(DrainOutcome { source, result })
            });
        }
        self.context.spawn_task(&self.serve_worker, move |context| {
            let result = match job {
                DrainJob::Plan(heights) => context.finish_job(plan_requests(context, heights)),
                DrainJob::PlanSlice(epoch) => context.finish_job(context.load_layout(epoch)).map(|layout| {
                    let requests = DropletId::list_slice(context.store.get_slice_id()).map(|droplet| {
                        (Request::Droplet { epoch, droplet }, layout.get_symbol_bytes() as u64)
                    });
                    DrainResult::PlannedSlice(epoch, requests.collect())
                }),
                DrainJob::PlanRepairs { .. } => unreachable!("it runs on the slice worker"),
                DrainJob::CheckHash(request, payload, hash) => {
                    Ok(DrainResult::Checked(request, hash_droplets(&[payload]) == hash))
                }
                DrainJob::CheckShards(interval, payload) => {
                    let indices =
                        ShardIndices::from_slice(&context.genesis.coding, context.store.get_slice_id());
                    let heights =
                        certificates::find_unmatched_heights(&context.store, indices, interval, &payload);
                    context.finish_job(heights).map(|heights| DrainResult::CheckedShards(interval, heights))
                }
                DrainJob::Check(request, payload) => (context
                    .finish_job(check_response(context, &request, &payload)))
                .map(|is_correct| DrainResult::Checked(request, is_correct)),
            };
            context.report_outcome(Outcome::Drain(DrainOutcome { source, result }));
        });
    }
}

/// Plans the pieces of the first of `heights`, or one batch of small bodies.
fn plan_requests(context: &Context, heights: Range<u64>) -> Result<DrainResult, StoreError> {
    let height = heights.start;
    let max_count = MAX_BODIES_PER_REQUEST.min(context.get_page_header_count());
    let headers = context.store.read_headers(height..heights.end.min(height + max_count))?;
    if let Some(layout) =
        PieceLayout::new(headers[0].body_length, context.genesis.ledger.get_split_alignment())
    {
        let requests = layout
            .iter_ranges()
            .zip(0..)
            .map(|(range, index)| (Request::BodyPiece { height, index }, range.end - range.start));
        return Ok(DrainResult::Planned(height..height + 1, requests.collect()));
    }
    let (mut heights, mut byte_count) = (height..height + 1, headers[0].body_length);
    for header in &headers[1..] {
        if byte_count + header.body_length > MAX_BODY_BATCH_BYTES {
            break;
        }
        (heights.end, byte_count) = (heights.end + 1, byte_count + header.body_length);
    }
    Ok(DrainResult::Planned(heights.clone(), vec![(Request::Bodies { heights }, byte_count)]))
}

/// Verifies bodies that the store lacks against their headers. A successor sends those in place of repair droplets.
fn verify_bodies(context: &Context, request: &Request, mut payload: &[u8]) -> Result<bool, StoreError> {
    Ok(match *request {
        Request::BodyPiece { height, index } => pieces::is_true_piece(
            context,
            &context.store.read_headers(height..height + 1)?[0],
            index,
            payload,
        ),
        Request::Bodies { ref heights } => {
            context.store.read_headers(heights.clone())?.iter().all(|header| {
                payload.split_off(..header.body_length as usize).is_some_and(|body| {
                    VerifiedBody::verify(&*context.genesis.ledger, header, Bytes::copy_from_slice(body))
                        .is_ok()
                })
            })
        }
        _ => false,
    })
}

fn check_response(context: &Context, request: &Request, mut payload: &[u8]) -> Result<bool, StoreError> {
    let &Request::Certificates { interval, heights } = request else {
        return match serve::read_response(context, request.clone())? {
            Some(expected) => Ok(*expected == *payload),
            None => verify_bodies(context, request, payload),
        };
    };
    // A block can have several valid certificates, so they are verified and not compared.
    let mut certificates = Vec::new();
    while let Ok((entry, rest)) = postcard::take_from_bytes::<(u64, Certificate)>(payload) {
        certificates
            .extend((get_interval(entry.0) == interval && heights.contains(entry.0)).then_some(entry));
        payload = rest;
    }
    match context.store.verify_certificates(&certificates) {
        Err(StoreError::InvalidCertificate { .. }) => Ok(false),
        result => result.map(|_| HeightMask::from_iter(certificates.iter().map(|entry| entry.0)) == heights),
    }
}
