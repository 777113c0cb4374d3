//! Pins the on-disk encoding, and feeds the parsers malformed input.

use std::sync::LazyLock;

use cistern_store::Superblock;
use cistern_store::format::{
    HeaderSegment, HeaderTip, PREAMBLE_BYTES, Preamble, SliceIndex, encode_record, parse_record,
};
use proptest::prelude::*;

use crate::compatibility::{IDENTIFYING_NAMES, replace_version};
use crate::memory_file_system::MemoryFileSystem;
use crate::workload::{Promises, Workload};

fn populate_directory(workload: &Workload) -> MemoryFileSystem {
    let file_system = MemoryFileSystem::default();
    workload.run_steps(&workload.chain.open_store(&file_system), &mut Promises::default()).unwrap();
    file_system
}

/// A change of this hash makes existing directories unreadable, so it needs a new `FORMAT_VERSION`.
#[test]
fn encoding_is_pinned() {
    let (mut hasher, mut certificate_hasher) = (blake3::Hasher::new(), blake3::Hasher::new());
    let workload = Workload::new();
    for (name, mut data) in populate_directory(&workload).list_files() {
        // These records differ from those of version 1 only in their version field.
        if IDENTIFYING_NAMES.contains(&name.as_str()) {
            assert_eq!(replace_version(&mut data, 1), 3, "{name}");
        }
        if let Some(page) = name.strip_prefix("blobs/epoch-ids-") {
            // A blob with the number of ids, and the ids.
            let epochs = workload.chain.epochs.chunks(256).nth(page.parse().unwrap()).unwrap();
            let ids = Vec::from_iter(epochs.iter().map(|epoch| epoch.last_block_id.0));
            let payload = parse_record(&data, &Preamble::parse(&data).unwrap()).unwrap();
            let blob: Vec<u8> = postcard::from_bytes(payload).unwrap();
            let stored_ids: Vec<[u8; 32]> = postcard::from_bytes(&blob).unwrap();
            assert!(!stored_ids.is_empty() && ids.starts_with(&stored_ids), "{name}");
            continue;
        }
        if name.starts_with("superblock") {
            let payload = parse_record(&data, &Preamble::parse(&data).unwrap()).unwrap();
            let tip_id = workload.chain.records[518].header.id;
            let expected_fields = [
                "070100".to_owned(),                          // Slice id 7, assigned, no draw.
                format!("018604{tip_id}8704"),                // The tip at height 518, and 519 headers.
                "00000000".to_owned(), // No pin, no halt, not leaving, nothing inherited.
                "0103040001000200".to_owned(), // Verified epochs 3..4, none saved, verified intervals 0..2, none suspect.
                "00".to_owned(),               // No unknown heights.
                "028204840485048704".to_owned(), // Raw heights 514..516 and 517..519.
                format!("010002020002fe{}", "ff".repeat(31)), // The files and the masks of intervals 0..2.
                format!("02037e{}00", "00".repeat(31)), // The mask of interval 2, and no manifest.
            ];
            // The first byte is the sequence number.
            let (import_flag, fields) = payload[1..].split_last().unwrap();
            assert_eq!((hex::encode(fields), *import_flag), (expected_fields.concat(), 0));
            let superblock: Superblock = postcard::from_bytes(&payload[1..]).unwrap();
            let mut without_flag: Superblock = postcard::from_bytes(fields).unwrap();
            assert!(std::mem::take(&mut without_flag.has_imported));
            assert_eq!(without_flag, superblock);
            continue;
        }
        if name.ends_with(".certificates") {
            // A shard with a random index follows the certificates, and `cistern-code` pins that.
            let payload = parse_record(&data, &Preamble::parse(&data).unwrap()).unwrap();
            certificate_hasher.update(name.as_bytes()).update(&payload[..4096]);
            continue;
        }
        hasher.update(name.as_bytes());
        match name.as_str() {
            "identity.key" => hasher.update(&data.len().to_le_bytes()),
            // `cistern-code` pins the droplets, and `slice_index_encoding_is_pinned` the index.
            name if name.starts_with("slices/") => hasher.update(&data[..PREAMBLE_BYTES]),
            _ => hasher.update(&data),
        };
    }
    assert_eq!(
        hasher.finalize().to_string(),
        "d17dfaa1f61805e30ce8697c1c75453cecde1bd088ee68b4d57bd0e58889f70e"
    );
    assert_eq!(
        certificate_hasher.finalize().to_string(),
        "70c64fe15a29abbc00948b354658b3933d33ae80ee3cd17ad09b9b4c18f1509a"
    );
}

#[test]
fn record_encoding_is_pinned() {
    let preamble = Preamble { kind: 3, version: 1, network_tag: 0xAABB_CCDD, index: 5 };
    let bytes = encode_record(&preamble, b"hi");
    assert_eq!(
        hex::encode(&bytes),
        "4349535445524e0301000000ddccbbaa05000000000000004726bef7000000000000000002000000c2d99df5c390875c6869"
    );
    assert_eq!(parse_record(&bytes, &preamble), Ok(&b"hi"[..]));
    for bit in 0..bytes.len() * 8 {
        let mut flipped = bytes.clone();
        flipped[bit / 8] ^= 1 << (bit % 8);
        assert!(
            parse_record(&flipped, &preamble).is_err() && parse_record(&bytes[..bit / 8], &preamble).is_err()
        );
    }
}

#[test]
fn slice_index_encoding_is_pinned() {
    // Slice 7, droplets of 5 bytes, one droplet (slice 7, slot 2), one checksum, the attachment "p".
    let index = SliceIndex::parse(&[7, 5, 1, 7, 2, 1, 0xA, 0xB, 0xC, 0xD, 1, b'p']).unwrap();
    assert_eq!(
        format!("{index:?}"),
        "SliceIndex { slice_id: 7, droplet_bytes: 5, droplet_ids: [DropletId { slice: 7, slot: 2 }], \
         checksums: [[10, 11, 12, 13]], attachment: b\"p\" }"
    );
    assert!(SliceIndex::parse(&[7, 5, 1, 7, 2, 0, 1, b'p']).is_err(), "the droplet lacks its checksum");
}

/// Valid payloads of a tip and of a slice index. A tip starts with a segment.
static PAYLOADS: LazyLock<[Vec<u8>; 2]> = LazyLock::new(|| {
    let files = populate_directory(&Workload::new()).list_files();
    ["headers/tip", "slices/0000000255.slice"]
        .map(|name| parse_record(&files[name], &Preamble::parse(&files[name]).unwrap()).unwrap().to_vec())
});

proptest! {
    #[test]
    fn parsers_refuse_truncated_payloads_and_survive_mutated_ones(
        index in any::<prop::sample::Index>(),
        replacement in prop::collection::vec(any::<u8>(), 1..12),
    ) {
        let [tip, slice_index] = &*PAYLOADS;
        prop_assert!(HeaderTip::parse(tip).is_ok() && SliceIndex::parse(slice_index).is_ok());
        prop_assert!(HeaderTip::parse(&tip[..index.index(tip.len())]).is_err());
        prop_assert!(SliceIndex::parse(&slice_index[..index.index(slice_index.len())]).is_err());
        for payload in [tip, slice_index] {
            let offset = index.index(payload.len());
            let mutated = [&payload[..offset], &replacement, &payload[offset + 1..]].concat();
            let _ = (HeaderTip::parse(&mutated), HeaderSegment::parse(&mutated), SliceIndex::parse(&mutated));
        }
    }
}
