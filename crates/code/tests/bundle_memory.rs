//! The memory that coding certificates takes. The peak is that of the process, so this is its only test.

use cistern_code::certificates::{CertificateBundle, CertificateShard, HeightMask};
use cistern_ledger::Certificate;

fn read_peak_resident_bytes() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let value = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    value.trim_end_matches("kB").trim().parse::<usize>().unwrap() << 10
}

fn encode_and_decode(certificate_bytes: usize) {
    let create_entry = |height: u64| (height, Certificate(vec![height as u8; certificate_bytes].into()));
    let bundle = CertificateBundle::encode((0..256).map(create_entry).collect());
    let shards = Vec::from_iter((1..65).map(|index| bundle.create_shard(index)));
    drop(bundle);
    assert_eq!(CertificateBundle::decode(0, &shards).unwrap().certificates.len(), 256);
}

#[test]
fn coding_takes_a_small_multiple_of_the_bundle() {
    const BUNDLE_BYTES: usize = 4 << 20;
    // The first call builds the tables of the coding library.
    encode_and_decode(1);
    let initial_bytes = read_peak_resident_bytes();

    // Small allocations that outlive an encoding must not keep the next one from reusing its memory.
    let encode_shard = |index| {
        let bundle = CertificateBundle::encode([(1, Certificate(vec![0; 8].into()))].into());
        (bundle.create_shard(index), [24, 40, 56, 72].map(|length| vec![1u8; length]))
    };
    let shards = Vec::from_iter((0..200).map(encode_shard));
    let added_bytes = read_peak_resident_bytes() - initial_bytes;
    assert!(added_bytes < 6 << 20, "{added_bytes} bytes for {} small shards", shards.len());

    encode_and_decode(BUNDLE_BYTES / 256);

    // A false bundle of 800,000 empty certificates.
    let mut bytes = postcard::to_vec(&Vec::from_iter((0..800_000u32).map(|height| (height, 0u8)))).unwrap();
    bytes.resize(BUNDLE_BYTES, 0);
    let parse_shard = |(index, data): (u16, &[u8])| -> CertificateShard {
        let encoding = postcard::to_vec(&(HeightMask::default(), index, data, [[0u8; 32]; 10])).unwrap();
        postcard::from_bytes(&encoding).unwrap()
    };
    let shards = Vec::from_iter((0..).zip(bytes.chunks(BUNDLE_BYTES / 64)).map(parse_shard));
    drop(bytes);
    assert!(CertificateBundle::decode(0, &shards).is_err());

    let added_bytes = read_peak_resident_bytes() - initial_bytes;
    assert!(added_bytes < 8 * BUNDLE_BYTES, "{added_bytes} bytes for a bundle of {BUNDLE_BYTES}");
}
