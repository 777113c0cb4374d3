//! The optional certificates of one interval, and the rules by which they change.
//!
//! A raw certificate is removed only for a bundle that the network has saved. A shard is removed only if all of its
//! heights are held raw or are in such a bundle. A holder that a peer has counted thus never holds less later.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use cistern_code::certificates::{
    CertificateBundle, CertificateShard, HeightMask, IntervalSummary, ShardIndices,
};
use cistern_ledger::Certificate;
use serde::{Deserialize, Serialize};

/// The encoded height and length of a certificate.
pub(crate) const ENTRY_OVERHEAD_BYTES: u64 = 8;

/// What a node holds of the optional certificates of one interval.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IntervalRecord {
    /// Verified certificates by height.
    pub certificates: BTreeMap<u64, Certificate>,
    /// This node's shards of verified bundles, newest first.
    pub shards: Vec<CertificateShard>,
    /// The interval's share of the storage cap. It is unknown until the next checkpoint is stored.
    pub(crate) budget_bytes: Option<u64>,
}

impl IntervalRecord {
    /// Returns the heights that the record holds.
    pub fn compute_summary(&self) -> IntervalSummary {
        IntervalSummary {
            raw_heights: self.certificates.keys().copied().collect(),
            coded_heights: self.shards.iter().fold(HeightMask::default(), |mask, shard| mask | shard.heights),
            excess_bytes: self.count_excess_bytes(),
        }
    }

    fn count_excess_bytes(&self) -> u64 {
        let sizes = self.certificates.values().map(|entry| entry.0.len() as u64 + ENTRY_OVERHEAD_BYTES);
        sizes.sum::<u64>().saturating_sub(self.budget_bytes.unwrap_or(u64::MAX))
    }

    /// A block can have several valid certificates, of which the first one stays. Over the budget, nodes must agree
    /// on a bundle before they can prune, so there the longest wins, and then the least. Returns whether any is added.
    pub(crate) fn add_certificates(
        &mut self,
        certificates: impl IntoIterator<Item = (u64, Certificate)>,
    ) -> bool {
        let (may_replace, previous_count) = (self.count_excess_bytes() > 0, self.certificates.len());
        let mut has_replaced = false;
        for (height, new) in certificates {
            let held = self.certificates.entry(height).or_insert_with(|| new.clone());
            if may_replace && (new.0.len(), Reverse(&new.0)) > (held.0.len(), Reverse(&held.0)) {
                (*held, has_replaced) = (new, true);
            }
        }
        has_replaced || self.certificates.len() > previous_count
    }

    /// Replaces all that the saved `bundle` covers by one of its shards, which has one of `indices`.
    pub(crate) fn prune_certificates(&mut self, bundle: &CertificateBundle, indices: ShardIndices) {
        self.replace_shards(bundle, indices, |heights| (heights - bundle.get_heights()).is_empty());
        self.certificates.retain(|height, _| !bundle.certificates.contains_key(height));
    }

    /// Encodes raw certificates that exceed the budget, so that peers can count this node as their holder.
    ///
    /// The new shard replaces that of the `previous_raw_heights`. Those of other bundles stay until it is saved.
    pub(crate) fn encode_excess(&mut self, previous_raw_heights: HeightMask, indices: ShardIndices) {
        if self.count_excess_bytes() > 0 {
            let bundle = CertificateBundle::encode(self.certificates.clone());
            let raw_heights = bundle.get_heights();
            self.replace_shards(&bundle, indices, |heights| {
                heights == raw_heights
                    || heights == previous_raw_heights && (heights - raw_heights).is_empty()
            });
        }
    }

    /// `is_replaced` takes the heights of a shard, and must accept those of `bundle`.
    fn replace_shards(
        &mut self,
        bundle: &CertificateBundle,
        indices: ShardIndices,
        is_replaced: impl Fn(HeightMask) -> bool,
    ) {
        let root = bundle.get_root();
        let held =
            self.shards.iter().find(|shard| shard.compute_root() == root && indices.contains(shard)).cloned();
        self.shards.retain(|shard| !is_replaced(shard.heights));
        self.shards
            .insert(0, held.unwrap_or_else(|| bundle.create_shard(indices.select_index(rand::random()))));
    }
}
