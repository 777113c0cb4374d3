//! False claims and shards of certificates.

use std::sync::{LazyLock, OnceLock};

use cistern_code::certificates::{CertificateBundle, CertificateShard, HeightMask, get_interval_heights};
use cistern_ledger::Certificate;
use cistern_protocol::{IntervalClaim, MAX_INTERVALS_PER_INDEX, MAX_INTERVALS_PER_SURVEY, Request};

/// A certificate with no valid signature for each optional height of interval 0.
static FORGED_BUNDLE: LazyLock<CertificateBundle> = LazyLock::new(|| {
    let certificates =
        get_interval_heights(0).skip(1).map(|height| (height, Certificate(vec![1; 200].into())));
    CertificateBundle::encode(certificates.collect())
});

/// Each shard takes an encoding of the whole bundle, so all responses share them.
static FORGED_SHARDS: [OnceLock<CertificateShard>; 1024] = [const { OnceLock::new() }; 1024];

/// What one liar pretends to hold of every interval.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CertificateForgery {
    /// Its shard of the bundle that all liars share, or `None` if it claims raw certificates.
    pub shard_index: Option<u16>,
}

impl CertificateForgery {
    /// Returns a claim that no true holdings can meet.
    pub fn get_claim(self) -> IntervalClaim {
        IntervalClaim {
            weight: u32::MAX,
            has_raw: self.shard_index.is_none(),
            has_pruned: self.shard_index.is_some(),
        }
    }

    /// Returns the liar's shard, if it claims one.
    pub fn create_shard(self) -> Option<CertificateShard> {
        let index = self.shard_index?;
        let shard = &FORGED_SHARDS[usize::from(index) % FORGED_SHARDS.len()];
        Some(shard.get_or_init(|| FORGED_BUNDLE.create_shard(index)).clone())
    }

    /// Returns the payload that answers a request for an index or for shards.
    pub fn encode_response(self, request: &Request) -> Vec<u8> {
        let (intervals, max_count, item) = match request {
            Request::CertificateIndex { intervals } => {
                (intervals, MAX_INTERVALS_PER_INDEX, postcard::to_vec(&self.get_claim()))
            }
            Request::CertificateShards { intervals, .. } => {
                let report =
                    (HeightMask::default(), None::<Certificate>, Vec::from_iter(self.create_shard()));
                (intervals, MAX_INTERVALS_PER_SURVEY, postcard::to_vec(&report))
            }
            _ => unreachable!("{request:?} asks for no index and no shard"),
        };
        let count = intervals.end.saturating_sub(intervals.start).min(max_count);
        item.expect("these fields always serialize").repeat(count as usize)
    }
}
