//! Compares the samples of holders with the bodies of their epoch.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cistern_code::{
    BufferPool, DropletSample, DropletSampler, EpochLayout, LayoutError, ProvenBody, SliceHasher,
};
use cistern_protocol::{ConnectionId, Sample};

/// The stripes in which slices are hashed take one part in this many of the decode budget, and at least the minimum.
const STRIPE_BUDGET_DIVISOR: u64 = 16;
const MIN_STRIPE_BUDGET_BYTES: u64 = 4 << 20;

/// Returns each sample's sender, and whether the sample matches `bodies`, which are all of the epoch's.
///
/// The slices of samples with droplet hashes are encoded whole, through the `read_range` of [`SliceHasher::finish`].
pub(crate) fn compare_samples<Body: AsRef<[u8]>, E: From<LayoutError>>(
    layout: Arc<EpochLayout>,
    samples: &[Sample],
    decode_budget_bytes: u64,
    pool: &BufferPool,
    bodies: impl Iterator<Item = Result<Body, E>>,
    read_range: impl FnMut(u64, u64, &mut [u8]) -> Result<(), E>,
) -> Result<Vec<(ConnectionId, bool)>, E> {
    let symbol_bytes = layout.get_symbol_bytes() as u64;
    let claimed_hashes = Vec::from_iter(samples.iter().map(|sample| {
        let chunk = DropletSample::new(symbol_bytes, sample.range.start).filter(|_| sample.has_hashes)?;
        chunk.extract_hashes(sample.droplet, &sample.payload)
    }));
    let hashed_samples = samples.iter().zip(&claimed_hashes).filter(|(_, hashes)| hashes.is_some());
    let slices = Vec::from_iter(BTreeSet::from_iter(hashed_samples.map(|(sample, _)| sample.droplet.slice)));

    let requests =
        samples.iter().map(|sample| (sample.droplet, sample.range.start as usize..sample.range.end as usize));
    let mut sampler = DropletSampler::new(layout.clone(), requests)?;
    let mut hasher = (!slices.is_empty()).then(|| SliceHasher::new(layout.clone()));
    for (height, body) in layout.get_heights().zip(bodies) {
        let body = body?;
        let body = ProvenBody::new(&layout, height, body.as_ref())?;
        sampler.add_proven_body(&body);
        hasher.iter_mut().for_each(|hasher| hasher.add_body(&body));
    }
    let expected_ranges = sampler.finish()?;
    let budget_bytes = (decode_budget_bytes / STRIPE_BUDGET_DIVISOR).max(MIN_STRIPE_BUDGET_BYTES) as usize;
    let expected_hashes =
        hasher.map(|hasher| hasher.finish(&slices, budget_bytes, pool, read_range)).transpose()?;
    let expected_hashes = BTreeMap::from_iter(slices.into_iter().zip(expected_hashes.unwrap_or_default()));

    let verdicts =
        samples.iter().zip(claimed_hashes).zip(expected_ranges).map(|((sample, hashes), expected_range)| {
            let is_correct = match sample.has_hashes {
                true => hashes.is_some_and(|hashes| *hashes == expected_hashes[&sample.droplet.slice]),
                false => *sample.payload == *expected_range,
            };
            (sample.source, is_correct)
        });
    Ok(verdicts.collect())
}
