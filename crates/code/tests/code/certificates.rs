//! The code of certificates that exceed the storage cap.

use std::collections::BTreeMap;

use cistern_code::certificates::{CertificateBundle, CertificateShard, DATA_SHARD_COUNT, IntervalSummary};
use cistern_ledger::Certificate;
use proptest::prelude::*;
use proptest::sample::subsequence;

const INTERVAL: u64 = 2;

fn create_bundle(certificate_bytes: usize) -> CertificateBundle {
    let create_entry = |height: u64| (height, Certificate(vec![height as u8; certificate_bytes].into()));
    CertificateBundle::encode(BTreeMap::from_iter((513..768).step_by(3).map(create_entry)))
}

fn list_shards(bundle: &CertificateBundle, indices: impl IntoIterator<Item = u16>) -> Vec<CertificateShard> {
    indices.into_iter().map(|index| bundle.create_shard(index)).collect()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    #[test]
    fn any_64_shards_recover_the_bundle(
        certificate_bytes in 1..700usize,
        indices in subsequence(Vec::from_iter(0..1024u16), DATA_SHARD_COUNT),
    ) {
        let bundle = create_bundle(certificate_bytes);
        for shards in [list_shards(&bundle, indices), list_shards(&bundle, 0..64)] {
            prop_assert!(shards.iter().all(|shard| shard.compute_root() == bundle.get_root()));
            prop_assert_eq!(&CertificateBundle::decode(INTERVAL, &shards).unwrap().certificates, &bundle.certificates);
            prop_assert!(CertificateBundle::decode(INTERVAL, &shards[1..]).is_err());
        }
    }

    #[test]
    fn each_added_height_raises_the_weight(heights in subsequence(Vec::from_iter(0..256u64), 1..256)) {
        let compute_weight = |heights: &[u64]| {
            let raw_heights = heights.iter().copied().collect();
            IntervalSummary { raw_heights, ..Default::default() }.compute_weight(0)
        };
        prop_assert!(compute_weight(&heights) > compute_weight(&heights[1..]));
    }
}

#[test]
fn changed_shard_has_another_root() {
    let bundle = create_bundle(200);
    let encoding = postcard::to_vec(&bundle.create_shard(77)).unwrap();
    for offset in 0..encoding.len() {
        let mut changed = encoding.clone();
        changed[offset] ^= 1;
        if let Ok(shard) = postcard::from_bytes::<CertificateShard>(&changed) {
            assert_ne!(shard.compute_root(), bundle.get_root(), "offset {offset}");
        }
    }
}

#[test]
fn shards_of_another_interval_or_of_two_bundles_are_refused() {
    let mut shards = list_shards(&create_bundle(200), 100..164);
    assert!(CertificateBundle::decode(INTERVAL + 1, &shards).is_err());
    shards[9] = create_bundle(400).create_shard(109);
    assert!(CertificateBundle::decode(INTERVAL, &shards).is_err());
}

/// Stored shards depend on it, so a new version of the coding library must not change it.
#[test]
fn encoding_matches_its_vector() {
    assert_eq!(
        blake3::hash(&postcard::to_vec(&create_bundle(200).create_shard(700)).unwrap()).to_string(),
        "16a2b120e1176b0572b502aecb38b0cc68df3d507d76b356ec5cb609c866841c"
    );
}

/// Coding works on stripes of the shards, and must give what the library gives for whole shards.
#[test]
fn shards_of_several_stripes_match_the_whole_code() {
    let bundle = create_bundle(2500);
    let mut bytes = postcard::to_vec(&bundle.certificates).unwrap();
    bytes.resize(bytes.len().next_multiple_of(2 * DATA_SHARD_COUNT), 0);
    let shard_bytes = bytes.len() / DATA_SHARD_COUNT;
    assert!(shard_bytes > 3000 && !shard_bytes.is_multiple_of(64));
    let recovery_shards = reed_solomon_simd::encode(64, 960, bytes.chunks(shard_bytes)).unwrap();
    let shards = list_shards(&bundle, (30..1024).step_by(15));
    for shard in shards.iter().filter(|shard| shard.get_index() >= DATA_SHARD_COUNT) {
        let encoding = postcard::to_vec(shard).unwrap();
        let ((_, _, data), _) = postcard::take_from_bytes::<([u8; 32], u16, &[u8])>(&encoding).unwrap();
        assert_eq!(data, recovery_shards[shard.get_index() - DATA_SHARD_COUNT]);
    }
    assert_eq!(CertificateBundle::decode(INTERVAL, &shards).unwrap().certificates, bundle.certificates);
}

#[test]
fn shards_of_the_largest_certificates_are_not_oversized() {
    for certificate_bytes in [1, 70, 20_000] {
        let create_entry = |height| (height, Certificate(vec![1; certificate_bytes as usize].into()));
        let shard = CertificateBundle::encode((u64::MAX - 255..=u64::MAX).map(create_entry).collect())
            .create_shard(0);
        assert!(!shard.is_oversized(certificate_bytes));
        assert_eq!(shard.is_oversized(certificate_bytes / 2), certificate_bytes > 1);
    }
}
