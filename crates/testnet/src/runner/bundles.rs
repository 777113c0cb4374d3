//! The certificates of saved history that stored nodes have pruned, and whose roots the manifest keys have signed.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use cistern_code::certificates::{
    CertificateBundle, CertificateShard, ShardIndices, compute_bundle_digest, get_interval,
    get_interval_heights,
};
use cistern_code::get_certificate_budget;
use cistern_code::statement::{Topic, VerifiedStatement};
use cistern_scenario::chain::TrueChain;
use cistern_store::Store;
use rangemap::RangeSet;
use rayon::prelude::*;

pub struct PrunedBundles {
    /// The shards of the lowest indices, one for each slice id, by interval.
    bundles: BTreeMap<u64, Vec<CertificateShard>>,
    statements: Vec<VerifiedStatement>,
}

impl PrunedBundles {
    /// Encodes the intervals of the first `block_count` blocks that exceed their budget, if the chain has manifest keys.
    pub fn encode(chain: &TrueChain, block_count: u64) -> Self {
        let coding = &chain.get_genesis().coding;
        let has_roots =
            chain.get_spec().manifest_key_count > 0 && ShardIndices::from_slice(coding, 0).is_some();
        let encode_shards = |interval| {
            Some((
                interval,
                encode_excess(chain, interval)?
                    .create_shards((0..coding.slice_count).map(|slice| slice as u16)),
            ))
        };
        let intervals = (0..get_interval(block_count) * u64::from(has_roots)).into_par_iter();
        let bundles: BTreeMap<_, _> = intervals.filter_map(encode_shards).collect();
        let entries = bundles.iter().filter_map(|(&interval, shards)| {
            let last_block = chain.get_block(get_interval_heights(interval).end - 1)?;
            Some((interval, compute_bundle_digest(&shards[0].compute_root(), last_block.header.id)))
        });
        Self { statements: chain.sign_entries(Topic::BundleRoot, &entries.collect()), bundles }
    }

    /// Returns the pruned intervals among the first `block_count` blocks.
    pub fn list_intervals(&self, block_count: u64) -> RangeSet<u64> {
        self.bundles.range(..get_interval(block_count)).map(|(&interval, _)| interval..interval + 1).collect()
    }

    /// Writes the statements, and the node's shard of each of `intervals`.
    pub fn store_shards(&self, store: &Store, intervals: &RangeSet<u64>) -> Result<()> {
        self.statements.iter().try_for_each(|statement| store.write_statement(statement).map(drop))?;
        for interval in intervals.iter().cloned().flatten() {
            let shards = &self.bundles[&interval];
            let is_stored =
                store.write_copied_shard(interval, &shards[store.get_slice_id() as usize % shards.len()])?;
            ensure!(is_stored, "the store has refused the shard of interval {interval}");
        }
        Ok(())
    }
}

fn encode_excess(chain: &TrueChain, interval: u64) -> Option<CertificateBundle> {
    let heights = get_interval_heights(interval);
    let certificates = BTreeMap::from_iter(
        (heights.clone().skip(1))
            .filter(|&height| chain.count_handovers(&(height..height + 1)) == 0)
            .filter_map(|height| Some((height, chain.get_block(height)?.certificate?))),
    );
    let byte_count: usize = certificates.values().map(|certificate| certificate.0.len()).sum();
    let budget_bytes = get_certificate_budget(chain.get_genesis(), chain.get_body_bytes(heights), 0);
    (byte_count as u64 > budget_bytes).then(|| CertificateBundle::encode(certificates))
}
