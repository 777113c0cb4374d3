//! Encodes the responses to certificate requests, and verifies and stores those of peers.

use std::collections::BTreeMap;
use std::ops::Range;

use cistern_code::certificates::{
    CertificateBundle, CertificateShard, HeightMask, ShardIndices, get_interval, get_interval_heights,
};
use cistern_code::{Buffer, SliceId};
use cistern_ledger::Certificate;
use cistern_protocol::{
    BundleRetention, CertificateJob, CertificateOutcome, CertificateResponse, ConnectionId, IntervalClaim,
    IntervalDescription, IntervalReport, JobError, LocalError, MAX_CERTIFICATE_PAYLOAD_BYTES,
    MAX_SHARD_PAYLOAD_BYTES, Outcome, Request, ShardSet,
};
use cistern_store::{Store, StoreError};
use rand::seq::SliceRandom;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::Executor;
use super::context::Context;

/// A response to `Request::CertificateShards` ends with the interval that reaches this size.
const SHARD_BATCH_BYTES: usize = 32 << 10;

/// The bounds on the headers and certificates that an output reads at a time.
const MAX_PAGE_HEADER_COUNT: u64 = 1024;
const MAX_PAGE_PREFIX_BYTES: u64 = 1 << 20;

/// One interval of a response to `Request::CertificateShards`.
#[derive(Serialize, Deserialize)]
struct ShardResponse {
    raw_heights: HeightMask,
    /// The certificate of the first of `raw_heights` from the requested offset on.
    sample: Option<Certificate>,
    shards: Vec<CertificateShard>,
}

impl Executor {
    pub(super) fn run_certificate_job(&self, job: CertificateJob) {
        let cache = &self.context.recovered_certificates;
        match job {
            CertificateJob::Cache { interval, certificates } => {
                cache.lock().entry(interval).or_default().extend(certificates)
            }
            CertificateJob::Evict(interval) => _ = cache.lock().remove(&interval),
            CertificateJob::FindHandovers(heights) => self
                .context
                .spawn_task(&self.certificate_worker, move |context| context.report_handovers(heights)),
            CertificateJob::RecordInherited { heights, is_first_hand } => {
                *self.context.schedule.is_inherited_first_hand.lock() = is_first_hand;
                self.context.spawn_task(&self.certificate_worker, move |context| {
                    context.finish_background_task(
                        "recording the inherited blocks",
                        context.record_inherited(heights),
                    );
                })
            }
            job => {
                let is_recovery = matches!(job, CertificateJob::Recover { .. });
                let worker = if is_recovery { &self.bundle_worker } else { &self.certificate_worker };
                self.context.spawn_task(worker, move |context| {
                    let outcome = run_store_job(&context.store, job);
                    context.publish_changes();
                    outcome
                        .into_iter()
                        .for_each(|outcome| context.report_outcome(Outcome::Certificate(outcome)));
                })
            }
        }
    }

    /// Returns whether the block at `height` waits for a certificate that the store has lost.
    pub(crate) fn is_certificate_lost(&self, height: u64) -> bool {
        self.context.find_lost_certificate(height..height.saturating_add(1)).is_some()
    }
}

impl Context {
    fn report_handovers(&self, checked_heights: Range<u64>) {
        let end_height = checked_heights.end.min(self.get_intact_next_height());
        // The delivery of a block whose header is unreadable reports that fault.
        let headers = self.store.read_headers(checked_heights.start..end_height);
        let handovers =
            headers.iter().flatten().filter(|header| self.genesis.ledger.get_handover(header).is_some());
        let heights = handovers.map(|header| header.height).collect();
        self.report_outcome(Outcome::Certificate(CertificateOutcome::Handovers { checked_heights, heights }));
    }

    /// Returns the first of `heights` that is not delivered until its lost certificate is restored. A schedule decides
    /// that by itself.
    pub(super) fn find_lost_certificate(&self, heights: Range<u64>) -> Option<u64> {
        self.store
            .find_lost_certificate(heights)
            .filter(|_| !self.options.allows_missing_certificates && !self.has_schedule())
    }

    fn find_lost_interval(&self, first_interval: u64) -> Option<(u64, HeightMask)> {
        if self.options.allows_missing_certificates {
            return None;
        } else if !self.has_schedule() {
            return self.store.find_lost_interval(first_interval);
        }
        let first_interval = first_interval.max(get_interval(self.find_needed_certificate(u64::MAX)?));
        Some((first_interval, self.list_missing_heights(first_interval)))
    }

    /// Returns for how many heights an output may hold the headers and certificates in memory.
    pub(super) fn get_page_header_count(&self) -> u64 {
        (MAX_PAGE_PREFIX_BYTES / self.genesis.ledger.get_max_prefix_bytes()).clamp(1, MAX_PAGE_HEADER_COUNT)
    }

    /// Returns the stored and the recovered certificates of `heights`.
    pub(super) fn read_certificates(
        &self,
        heights: Range<u64>,
    ) -> Result<BTreeMap<u64, Certificate>, StoreError> {
        let mut certificates = BTreeMap::from_iter(self.store.read_certificates(heights.clone())?);
        let cache = self.recovered_certificates.lock();
        for (_, recovered) in cache.range(get_interval(heights.start)..=get_interval(heights.end)) {
            for (&height, certificate) in recovered.range(heights.clone()) {
                certificates.entry(height).or_insert_with(|| certificate.clone());
            }
        }
        Ok(certificates)
    }
}

/// Runs a job that needs only the store.
pub(crate) fn run_store_job(store: &Store, job: CertificateJob) -> Option<CertificateOutcome> {
    Some(match job {
        CertificateJob::Verify { source, request, payload } => CertificateOutcome::Verified {
            source,
            result: verify_response(store, &request, &payload),
            request,
        },
        CertificateJob::Describe(interval) => {
            CertificateOutcome::Described { interval, description: describe_interval(store, interval) }
        }
        CertificateJob::Recover { interval, shard_sets } => {
            let (mut valid_roots, mut liars, mut certificates) = (Vec::new(), Vec::new(), BTreeMap::new());
            let result = shard_sets.into_iter().try_for_each(|shard_set| {
                match recover_bundle(store, interval, &shard_set) {
                    Ok(None) => {}
                    Ok(Some(recovered)) => {
                        valid_roots.extend(shard_set.shards.first().map(CertificateShard::compute_root));
                        certificates.extend(recovered);
                    }
                    Err(JobError::Local(error)) => return Err(error),
                    Err(_) => liars.extend(blame_false_bundle(store, interval, shard_set)?),
                }
                Ok(())
            });
            CertificateOutcome::Recovered {
                interval,
                valid_roots,
                liars,
                result: result.map(|()| certificates),
            }
        }
        CertificateJob::Cache { .. }
        | CertificateJob::Evict(_)
        | CertificateJob::FindHandovers(_)
        | CertificateJob::RecordInherited { .. } => {
            return None;
        }
    })
}

fn verify_response(
    store: &Store,
    request: &Request,
    payload: &[u8],
) -> Result<CertificateResponse, JobError> {
    Ok(match request.clone() {
        Request::CertificateIndex { intervals } => {
            CertificateResponse::Index(parse_items(payload, intervals)?)
        }
        Request::Certificates { interval, heights } => CertificateResponse::Stored {
            has_changed: store_certificates(store, interval, heights, payload)?,
        },
        Request::CertificateShards { intervals, sample_offset } => {
            let responses = intervals.clone().zip(parse_items(payload, intervals)?);
            let reports =
                responses.map(|(interval, response)| check_shards(store, interval, sample_offset, response));
            CertificateResponse::Shards(reports.collect::<Result<_, _>>()?)
        }
        Request::ArchivedShard { interval, .. } => {
            let request =
                Request::CertificateShards { intervals: interval..interval + 1, sample_offset: None };
            verify_response(store, &request, payload)?
        }
        _ => unreachable!("{request:?} is not about certificates"),
    })
}

/// Lost and missing scheduled certificates are claimed too, since release 0.2.0 would take their absence for a denial.
pub(super) fn encode_index(context: &Context, intervals: Range<u64>) -> Buffer {
    let (store, mut payload) = (&context.store, Vec::new());
    let mut next_loss = context.find_lost_interval(intervals.start);
    for interval in intervals.start..intervals.end.min(get_interval(store.get_next_height()) + 1) {
        let mut summary = store.get_interval_summary(interval);
        let loss = next_loss.filter(|loss| loss.0 == interval);
        if let Some((_, lost_heights)) = loss {
            summary.raw_heights = summary.raw_heights | lost_heights;
            next_loss = context.find_lost_interval(interval + 1);
        }
        let has_loss = loss.is_some_and(|loss| !loss.1.is_empty() || !context.has_schedule());
        let has_pruned = !summary.get_pruned_heights().is_empty();
        // With `has_pruned`, a higher weight would make every peer search for further shards.
        let loss_weight = if has_loss && !has_pruned { IntervalClaim::LOSS_WEIGHT } else { 0 };
        let claim = IntervalClaim {
            weight: summary.compute_weight(interval) + loss_weight,
            has_raw: !summary.raw_heights.is_empty(),
            has_pruned,
        };
        payload.extend(encode_item(&claim));
    }
    payload.into()
}

pub(super) fn encode_certificates(
    store: &Store,
    interval: u64,
    heights: HeightMask,
) -> Result<Buffer, StoreError> {
    let mut payload = Vec::new();
    // A certificate that has outlived its header may be of another branch.
    let next_height = store.get_next_height();
    let certificates = store.read_interval(interval)?.certificates.into_iter();
    for entry in certificates.filter(|entry| heights.contains(entry.0) && entry.0 < next_height) {
        let item = encode_item(&entry);
        if (payload.len() + item.len()) as u64 <= MAX_CERTIFICATE_PAYLOAD_BYTES {
            payload.extend(item);
        }
    }
    Ok(payload.into())
}

pub(super) fn encode_shards(
    store: &Store,
    intervals: Range<u64>,
    sample_offset: Option<u8>,
) -> Result<Buffer, StoreError> {
    let mut payload = Vec::new();
    for interval in intervals {
        let next_height = store.get_next_height();
        let mut record = store.read_interval(interval)?;
        let raw_heights = record.compute_summary().raw_heights;
        let sample_height = find_sample_height(interval, sample_offset, raw_heights);
        let sample = sample_height
            .filter(|&height| height < next_height)
            .and_then(|height| record.certificates.remove(&height));
        // Older releases use only the first four shards, so those that stand in for raw certificates precede the others.
        record.shards.sort_by_key(|shard| (shard.heights - raw_heights).is_empty());
        let item = encode_shard_response(ShardResponse { raw_heights, sample, shards: record.shards });
        if (payload.len() + item.len()) as u64 > MAX_SHARD_PAYLOAD_BYTES {
            break;
        }
        payload.extend(item);
        if payload.len() >= SHARD_BATCH_BYTES {
            break;
        }
    }
    Ok(payload.into())
}

/// Returns `None` unless the node is an archive with the raw bundle of `interval`. It encodes that bundle for each call.
pub(super) fn encode_archived_shard(
    context: &Context,
    interval: u64,
    slice: SliceId,
) -> Result<Option<Buffer>, StoreError> {
    let (store, indices) = (&context.store, ShardIndices::from_slice(&context.genesis.coding, slice));
    let Some(indices) = indices
        .filter(|_| context.archive.is_some() && store.get_interval_summary(interval).excess_bytes > 0)
    else {
        return Ok(None);
    };
    let certificates = store.read_interval(interval)?.certificates;
    if certificates.is_empty() {
        return Ok(None);
    }
    let bundle = CertificateBundle::encode(certificates);
    let shards = vec![bundle.create_shard(indices.select_index(rand::random()))];
    Ok(Some(
        encode_shard_response(ShardResponse { raw_heights: bundle.get_heights(), sample: None, shards })
            .into(),
    ))
}

/// If the shards exceed the payload limit, a random selection is sent, so that each bundle has its share of the holders.
fn encode_shard_response(mut response: ShardResponse) -> Vec<u8> {
    /// Covers the growth of the encoded shard count.
    const COUNT_BYTES: usize = 2;
    let item = encode_item(&response);
    if item.len() as u64 <= MAX_SHARD_PAYLOAD_BYTES {
        return item;
    }
    let mut shards = std::mem::take(&mut response.shards);
    shards.shuffle(&mut rand::rng());
    let mut byte_count = encode_item(&response).len() + COUNT_BYTES;
    for shard in shards {
        let new_byte_count = byte_count + encode_item(&shard).len();
        if new_byte_count as u64 <= MAX_SHARD_PAYLOAD_BYTES {
            byte_count = new_byte_count;
            response.shards.push(shard);
        }
    }
    encode_item(&response)
}

fn encode_item(item: &impl Serialize) -> Vec<u8> {
    postcard::to_vec(item).expect("these fields always serialize")
}

/// Parses a payload of concatenated items, at most one for each of `keys`.
fn parse_items<Item: DeserializeOwned>(
    mut payload: &[u8],
    mut keys: Range<u64>,
) -> Result<Vec<Item>, JobError> {
    let mut items = Vec::new();
    while !payload.is_empty() {
        let parsed = keys.next().and_then(|_| postcard::take_from_bytes(payload).ok());
        let (item, rest) =
            parsed.ok_or_else(|| JobError::Lie("sent a malformed certificate response".into()))?;
        items.push(item);
        payload = rest;
    }
    Ok(items)
}

/// Returns the pruned heights of `interval` for which `payload` has no shard of a bundle of which the store has one. The
/// root of the own shard verifies the other. That must have the same index or one of `slice_indices`, since any other may
/// repeat that of a third holder.
pub(super) fn find_unmatched_heights(
    store: &Store,
    slice_indices: Option<ShardIndices>,
    interval: u64,
    payload: &[u8],
) -> Result<HeightMask, StoreError> {
    let response = postcard::take_from_bytes::<ShardResponse>(payload).ok();
    let shards = response.map(|(response, _)| response.shards).unwrap_or_default();
    let record = store.read_interval(interval)?;
    let matched_shards = record.shards.iter().filter(|own_shard| {
        let root = own_shard.compute_root();
        shards.iter().any(|shard| {
            (shard.get_index() == own_shard.get_index()
                || slice_indices.is_some_and(|indices| indices.contains(shard)))
                && shard.compute_root() == root
        })
    });
    Ok(matched_shards
        .fold(record.compute_summary().get_pruned_heights(), |heights, shard| heights - shard.heights))
}

fn find_sample_height(interval: u64, sample_offset: Option<u8>, raw_heights: HeightMask) -> Option<u64> {
    raw_heights.find_next_height(get_interval_heights(interval).start.saturating_add(sample_offset?.into()))
}

fn store_certificates(
    store: &Store,
    interval: u64,
    requested_heights: HeightMask,
    payload: &[u8],
) -> Result<bool, JobError> {
    let mut certificates = BTreeMap::from_iter(parse_items(payload, get_interval_heights(interval))?);
    // The peer may be ahead of this node.
    certificates.retain(|&height, _| get_interval(height) == interval && height < store.get_next_height());
    // A peer must not undo a prune.
    let ignored_heights = store.get_interval_summary(interval).get_pruned_heights() - requested_heights;
    certificates.retain(|&height, _| !ignored_heights.contains(height));
    let verified = store.verify_certificates(&Vec::from_iter(certificates));
    verified.and_then(|verified| store.write_certificates(&verified)).map_err(classify_error)
}

fn check_shards(
    store: &Store,
    interval: u64,
    sample_offset: Option<u8>,
    ShardResponse { raw_heights, sample, shards }: ShardResponse,
) -> Result<IntervalReport, JobError> {
    let sample = find_sample_height(interval, sample_offset, raw_heights).zip(sample);
    let sample = sample.filter(|sample| sample.0 < store.get_next_height());
    store.verify_certificates(sample.as_slice()).map_err(classify_error)?;
    let passes_sample_check = sample_offset.is_none() || sample.is_some();
    let max_certificate_bytes = store.get_max_certificate_bytes();
    if shards.iter().any(|shard| shard.is_oversized(max_certificate_bytes)) {
        return Err(JobError::Lie(format!(
            "sent a shard that is too long for the certificates of interval {interval}"
        )));
    }
    for shard in &shards {
        store.write_copied_shard(interval, shard).map_err(classify_error)?;
    }
    let shards = shards.into_iter().map(|shard| (shard.compute_root(), shard));
    Ok(IntervalReport {
        raw_heights: if passes_sample_check { raw_heights } else { HeightMask::default() },
        shards: shards.collect(),
    })
}

/// The job that stores or delivers the certificates of `interval` reports a fault of the store.
fn describe_interval(store: &Store, interval: u64) -> IntervalDescription {
    let heights =
        store.get_interval_summary(interval).get_held_heights() | store.list_unlisted_heights(interval);
    let shards = store.read_interval(interval).unwrap_or_default().shards;
    IntervalDescription {
        bundle_bytes: u64::from(heights.count_heights()) * store.estimate_certificate_bytes(interval),
        held_roots: shards.iter().map(CertificateShard::compute_root).collect(),
    }
}

/// Returns the verified certificates of the bundle, or `None` if it has a height whose header is not stored.
fn recover_bundle(
    store: &Store,
    interval: u64,
    shard_set: &ShardSet,
) -> Result<Option<BTreeMap<u64, Certificate>>, JobError> {
    let bundle = CertificateBundle::decode(interval, &shard_set.shards)
        .map_err(|error| JobError::Lie(error.to_string()))?;
    // The senders may be ahead of this node, so that is neither a lie nor a local fault.
    if bundle.certificates.keys().any(|&height| height >= store.get_next_height()) {
        return Ok(None);
    }
    let verify_bundle = || store.verify_certificates(&Vec::from_iter(bundle.certificates.clone()));
    let result = match shard_set.retention {
        BundleRetention::None => verify_bundle().map(drop),
        BundleRetention::Raw => {
            verify_bundle().and_then(|verified| match store.write_attested_bundle(interval, &bundle)? {
                true => Ok(()),
                false => store.write_certificates(&verified).map(drop),
            })
        }
        BundleRetention::Shard => store.prune_certificates(interval, &bundle),
    };
    result.map_err(classify_error)?;
    store.mark_bundle_verified(interval, &bundle);
    // No summary lists a checkpoint or a handover, so a bundle with one would look like progress in every interval.
    let held = store.get_interval_summary(interval);
    let is_held = (bundle.get_heights() - held.raw_heights - held.coded_heights).is_empty();
    Ok(Some(if is_held { bundle.certificates } else { BTreeMap::new() }))
}

/// Returns the liars. If manifest keys have signed the bundle, they are to blame, and the sources may have copied it.
fn blame_false_bundle(
    store: &Store,
    interval: u64,
    shard_set: ShardSet,
) -> Result<Vec<ConnectionId>, LocalError> {
    let is_signed = shard_set
        .shards
        .first()
        .map_or(Ok(false), |shard| store.refute_bundle(interval, &shard.compute_root()));
    let is_signed = is_signed.map_err(|error| LocalError(error.to_string()))?;
    Ok(if is_signed { Vec::new() } else { shard_set.sources })
}

fn classify_error(error: StoreError) -> JobError {
    match error {
        StoreError::InvalidCertificate { .. } => JobError::Lie(error.to_string()),
        error => JobError::Local(LocalError(error.to_string())),
    }
}

#[cfg(test)]
mod tests {
    use cistern_ledger::{ChainCursor, ChainParameters, Genesis, reference, verify_records};

    use super::*;

    /// Returns a store with 10 unsynced headers, and the certificate of height 5, which it lacks.
    fn create_store() -> (tempfile::TempDir, Genesis, Store, Certificate) {
        let mut builder = reference::ChainBuilder::new(&ChainParameters::default()).unwrap();
        let records = Vec::from_iter(
            (0..10).map(|height| builder.append_block(height * 5000, vec![0].into(), height == 9)),
        );
        let (directory, genesis) = (tempfile::tempdir().unwrap(), builder.get_genesis());
        let (store, ledger) = (Store::open(&directory, genesis).unwrap(), &*genesis.ledger);
        store
            .append_headers(&verify_records(ledger, &ChainCursor::new(ledger), &records, |_| None).unwrap())
            .unwrap();
        (directory, genesis.clone(), store, builder.certify_header(&records[5].header))
    }

    #[test]
    fn pruned_certificate_is_stored_again_only_on_request() {
        let (_directory, _, store, certificate) = create_store();
        store.prune_certificates(0, &CertificateBundle::encode([(5, certificate.clone())].into())).unwrap();
        for (requested_height, is_expected) in [(6, false), (5, true)] {
            let request =
                Request::Certificates { interval: 0, heights: HeightMask::from_iter([requested_height]) };
            let response = verify_response(&store, &request, &encode_item(&(5u64, &certificate)));
            assert!(
                matches!(response, Ok(CertificateResponse::Stored { has_changed }) if has_changed == is_expected),
                "height {requested_height}: {response:?}"
            );
            assert_eq!(store.get_interval_summary(0).raw_heights.contains(5), is_expected);
        }
    }

    #[test]
    fn only_an_intact_shard_of_the_same_bundle_matches() {
        let (_directory, _, store, certificate) = create_store();
        let bundle = CertificateBundle::encode([(5, certificate.clone())].into());
        store.prune_certificates(0, &bundle).unwrap();
        let own_index = store.read_interval(0).unwrap().shards[0].get_index() as u16;
        let encode_shard = |bundle: &CertificateBundle, index| {
            let shards = vec![bundle.create_shard(index)];
            encode_item(&ShardResponse { raw_heights: HeightMask::from_iter([5]), sample: None, shards })
        };
        let slice_index = own_index ^ 1;
        let indices = ShardIndices::from_slice(&Default::default(), slice_index.into());
        for index in [own_index, slice_index] {
            assert!(
                find_unmatched_heights(&store, indices, 0, &encode_shard(&bundle, index)).unwrap().is_empty()
            );
        }
        let mut damaged = encode_shard(&bundle, own_index);
        *damaged.last_mut().unwrap() ^= 1;
        let other_bundle = CertificateBundle::encode([(5, certificate.clone()), (6, certificate)].into());
        for payload in [
            damaged,
            encode_shard(&other_bundle, own_index),
            encode_shard(&bundle, own_index ^ 2),
            Vec::new(),
        ] {
            assert_eq!(
                find_unmatched_heights(&store, indices, 0, &payload).unwrap(),
                HeightMask::from_iter([5])
            );
        }
    }

    #[test]
    fn bundle_with_a_checkpoint_does_not_count_as_recovered() {
        let (_directory, _, store, certificate) = create_store();
        let checkpoint = store.read_certificates(0..1).unwrap().remove(0);
        for (entries, expected_count) in
            [(vec![checkpoint, (5, certificate.clone())], 0), (vec![(5, certificate)], 1)]
        {
            let bundle = CertificateBundle::encode(entries.into_iter().collect());
            let shards = (0..64).map(|index| bundle.create_shard(index)).collect();
            let shard_set = ShardSet { sources: Vec::new(), shards, retention: BundleRetention::Raw };
            assert_eq!(recover_bundle(&store, 0, &shard_set).unwrap().unwrap().len(), expected_count);
        }
    }

    #[test]
    fn certificates_that_outlived_their_headers_are_not_served() {
        let (directory, genesis, store, certificate) = create_store();
        let verified = store.verify_certificates(&[(5, certificate)]).unwrap();
        store.write_certificates(&verified).unwrap();

        // The headers are not synced, so this is the store after a kill.
        let store = Store::open_read_only(&directory, &genesis).unwrap();
        assert_eq!((store.get_next_height(), store.read_interval(0).unwrap().certificates.len()), (1, 1));
        assert!(encode_certificates(&store, 0, !HeightMask::default()).unwrap().is_empty());
        let response: ShardResponse =
            postcard::from_bytes(&encode_shards(&store, 0..1, Some(0)).unwrap()).unwrap();
        assert_eq!(response.sample, None);
    }
}
