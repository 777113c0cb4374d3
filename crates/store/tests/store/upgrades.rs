//! Directories without the records that an earlier release did not write.

use cistern_code::certificates::CertificateBundle;
use cistern_code::{
    BufferPool, DropletId, Manifest, SLICE_HASH_BYTES, VerifiedDroplet, VerifiedManifest, hash_droplets,
};
use cistern_ledger::BlockPin;
use cistern_ledger::reference::ChainBuilder;
use cistern_store::format::{FRAME_HEADER_BYTES, FormatError, PREAMBLE_BYTES, Preamble, encode_record};
use cistern_store::{AccessMode, Store, StoreError, StoreOptions};

use crate::chain::{
    Chain, ROOT, SLICE_ID, SUPERBLOCK_NAMES, assert_droplets_match, build_options, build_parameters,
};
use crate::memory_file_system::{Faults, MemoryFileSystem};

const CERTIFICATE_FILE: &str = "headers/0000000000.certificates";
const SLICE_FILE: &str = "slices/0000000001.slice";
const MANIFEST_FILE: &str = "slices/0000000001.manifest";
const PAYLOAD_OFFSET: usize = PREAMBLE_BYTES + FRAME_HEADER_BYTES;

/// Replaces the superblock by the `state` of commit 43f87ef, and removes the records that it did not write.
fn downgrade_directory(chain: &Chain, file_system: &MemoryFileSystem) {
    let store = chain.open_store(&file_system.copy_after_kill());
    let state = postcard::to_vec(&(SLICE_ID, store.get_verified_epochs(), store.get_saved_epochs())).unwrap();
    let files = file_system.list_files();
    let preamble = Preamble { kind: 2, version: 1, ..Preamble::parse(&files["format"]).unwrap() };
    file_system.add_file("state", encode_record(&preamble, &state));
    let names = files.keys().filter(|name| name.starts_with("superblock") || name.contains("-ids-"));
    names.for_each(|name| file_system.delete_file(name));
}

/// Returns a directory with the blocks and certificates of `chain`, as commit 43f87ef leaves it.
fn create_old_directory(chain: &Chain) -> MemoryFileSystem {
    let file_system = MemoryFileSystem::default();
    chain.write_bodies(&chain.open_with_headers(&file_system), 0..chain.records.len() as u64);
    downgrade_directory(chain, &file_system);
    file_system
}

fn create_sparse_chain(certificate_interval: u64) -> Chain {
    Chain::with_parameters(&build_parameters(1 << 20, 4), 300, 1, certificate_interval).with_schedule()
}

#[test]
fn damaged_certificates_of_a_sparse_chain_are_lost_until_they_are_stored_again() {
    let chain = create_sparse_chain(2);
    let original = create_old_directory(&chain);
    let edits: [fn(&mut Vec<u8>); 5] = [
        |data| data.truncate(2000),
        |data| data.clear(),
        |data| data[..512].fill(0),
        |data| data[PAYLOAD_OFFSET + 20] ^= 1,
        |data| data[4000] ^= 1,
    ];
    for (index, edit) in edits.into_iter().enumerate() {
        let file_system = original.copy_after_kill();
        file_system.edit_file(CERTIFICATE_FILE, edit);
        let _killed_store = chain.open_store(&file_system);
        let file_system = file_system.copy_after_kill();
        let store = chain.open_store(&file_system);
        let held_heights = store.get_interval_summary(0).raw_heights;
        let lost_heights =
            Vec::from_iter((2..256).step_by(2).filter(|&height| !held_heights.contains(height)));
        assert!(!lost_heights.is_empty(), "{index}");
        for height in lost_heights {
            assert_eq!(store.find_lost_certificate(height..height + 1), Some(height), "{index}");
        }
        store.append_headers(&chain.verify_headers(1..257)).unwrap();
        assert_eq!(store.find_lost_certificate(0..u64::MAX), None, "{index}");
        drop(store);
        assert_eq!(chain.open_store(&file_system).find_lost_certificate(0..u64::MAX), None, "{index}");
    }
}

#[test]
fn loss_of_unknown_heights_ends_once_the_ledger_has_supplied_them() {
    let chain = Chain::with_parameters(&build_parameters(1 << 20, 4), 300, 1, 2);
    let file_system = create_old_directory(&chain);
    file_system.edit_file(CERTIFICATE_FILE, Vec::clear);
    let store = chain.open_store(&file_system);
    store.forget_lost_certificates(0..100);
    assert_eq!(store.find_lost_certificate(0..u64::MAX), Some(100));
    store.forget_lost_certificates(100..256);
    drop(store);
    assert_eq!(chain.open_store(&file_system).find_lost_certificate(0..u64::MAX), None);
}

#[test]
fn damage_that_spares_every_certificate_is_no_loss() {
    let chain = create_sparse_chain(32);
    let original = create_old_directory(&chain);
    let last_offset = original.list_files()[CERTIFICATE_FILE].len() - 1;
    for offset in [0, PAYLOAD_OFFSET - 1, PAYLOAD_OFFSET, last_offset] {
        for bit_index in 0..8 {
            let file_system = original.copy_after_kill();
            file_system.edit_file(CERTIFICATE_FILE, |data| data[offset] ^= 1 << bit_index);
            let height = chain.open_store(&file_system).find_lost_certificate(0..u64::MAX);
            assert_eq!(height, None, "offset {offset}, bit {bit_index}");
        }
    }
}

#[test]
fn unreadable_certificates_of_a_sparse_chain_are_lost_until_they_are_readable() {
    let chain = create_sparse_chain(2);
    let file_system = create_old_directory(&chain);
    file_system.set_faults(Faults { inaccessible_name: Some(CERTIFICATE_FILE.into()), ..Default::default() });
    let store = chain.open_store(&file_system);
    assert_eq!(store.find_lost_certificate(2..3), Some(2));
    file_system.set_faults(Faults::default());
    store.recover_files().unwrap();
    assert_eq!(store.find_lost_certificate(0..u64::MAX), None);
}

#[test]
fn certificate_file_that_is_deleted_without_holdings_is_reported() {
    for chain in [Chain::new(300, 1000).with_schedule(), Chain::new(600, 1000), Chain::with_handovers(600)] {
        let file_system = create_old_directory(&chain);
        file_system.delete_file(CERTIFICATE_FILE);
        for _ in 0..2 {
            assert_eq!(chain.open_store(&file_system).find_lost_certificate(0..u64::MAX), Some(1));
        }
        assert_eq!(chain.open_with_headers(&file_system).find_lost_certificate(0..u64::MAX), None);
    }
}

#[test]
fn interval_of_a_sparse_chain_that_never_had_a_file_is_no_loss() {
    for (block_count, certificate_interval) in [(258, 256), (300, 256), (1000, 600)] {
        let chain =
            Chain::with_parameters(&build_parameters(1 << 20, 4), block_count, 1, certificate_interval);
        assert_eq!(chain.open_store(&create_old_directory(&chain)).find_lost_certificate(0..u64::MAX), None);
    }
}

#[test]
fn certificates_that_an_earlier_release_kept_from_another_branch_are_not_returned() {
    let (chain, fork) = (Chain::new(300, 1000), Chain::with_fork(300, 1000, 100));
    let stale_file = create_old_directory(&chain).list_files().remove(CERTIFICATE_FILE).unwrap();
    let original = create_old_directory(&fork);
    original.edit_file(CERTIFICATE_FILE, |data| *data = stale_file);
    let list_certificates = |end_height: u64| {
        let records = fork.get_records(1..end_height).iter();
        Vec::from_iter(records.map(|record| (record.header.height, record.certificate.clone().unwrap())))
    };
    let open_store = || fork.open_store(&original.copy_after_kill());
    assert!(open_store().read_certificates(1..256).unwrap() == list_certificates(100));
    let record = open_store().read_interval(0).unwrap();
    assert!(!record.compute_summary().coded_heights.contains(100));
    assert!(Vec::from_iter(record.certificates) == list_certificates(100));
    let batch = open_store().read_header_batch(90..200).unwrap().unwrap();
    assert!(batch.certificates.iter().all(|entry| list_certificates(300).contains(entry)));

    let store = open_store();
    store.append_headers(&fork.verify_headers(0..200)).unwrap();
    assert!(store.read_certificates(1..256).unwrap() == list_certificates(200));
    assert_eq!(store.find_lost_certificate(0..u64::MAX), None);

    let options = StoreOptions { mode: AccessMode::ReadOnly, ..build_options(&original) };
    let report = Store::open_with(ROOT, &fork.genesis, options).unwrap().check_integrity().unwrap();
    assert_eq!(Vec::from_iter(report.damage.iter().map(|damage| damage.cause)), [FormatError::Unverifiable]);
    // A process that has not read the file must not mark it as verified.
    drop(fork.open_store(&original));
    assert!(open_store().read_certificates(1..256).unwrap() == list_certificates(100));
}

#[test]
fn slice_that_an_earlier_release_kept_from_another_branch_is_not_held() {
    let (chain, fork) = (Chain::new(20, 10), Chain::with_fork(20, 10, 15));
    let stale_file = create_old_slices(&chain).list_files().remove(SLICE_FILE).unwrap();
    let file_system = create_old_slices(&fork);
    file_system.edit_file(SLICE_FILE, |data| *data = stale_file);
    let store = fork.open_store(&file_system);
    _ = store.scrub_epoch(1);
    assert!(!store.get_slice_epochs().contains(&1));
}

/// Returns two branches that part within epoch 1. `has_same_symbol` is whether slot 0 of its slice is equal on both.
fn create_branches(has_same_symbol: bool) -> [Chain; 2] {
    let heights = (10..20).flat_map(|first| (first + 1..=20).map(move |second| [first, second]));
    let is_match = |[chain, fork]: &[Chain; 2]| {
        (chain.encode_slice(1)[0][..] == fork.encode_slice(1)[0][..]) == has_same_symbol
    };
    heights.map(|pair| pair.map(|height| Chain::with_fork(20, 10, height))).find(is_match).unwrap()
}

/// Returns an old directory of `fork` whose slice of epoch 1 is that of `chain`.
fn create_stale_slice(chain: &Chain, fork: &Chain) -> MemoryFileSystem {
    let stale_file = create_old_slices(chain).list_files().remove(SLICE_FILE).unwrap();
    let file_system = create_old_slices(fork);
    file_system.edit_file(SLICE_FILE, |data| *data = stale_file);
    file_system
}

#[test]
fn first_use_of_a_slice_that_the_headers_refute_removes_it_and_keeps_the_manifest() {
    let [chain, fork] = create_branches(false);
    let original = create_stale_slice(&chain, &fork);
    let options = StoreOptions { mode: AccessMode::ReadOnly, ..build_options(&original) };
    let report = Store::open_with(ROOT, &fork.genesis, options).unwrap().check_integrity().unwrap();
    assert_eq!(Vec::from_iter(report.damage.iter().map(|damage| damage.cause)), [FormatError::Unverifiable]);
    let store = fork.open_store(&original);
    fork.write_bodies(&store, 10..20);
    store.mark_epochs_saved(0..2).unwrap();
    store.write_manifest(&sign_epoch(&fork, &fork.encode_slice(1))).unwrap();
    drop(store);

    const DROPLET: DropletId = DropletId { slice: SLICE_ID, slot: 5 };
    let uses: [fn(&Store) -> bool; 6] = [
        |store| store.read_droplet(1, DROPLET, &BufferPool::new()).is_ok(),
        |store| store.read_droplet_range(1, DROPLET, 0..1, &BufferPool::new()).is_ok(),
        |store| store.read_attachment(1).is_ok(),
        |store| store.scrub_slice(1).is_ok(),
        |store| store.scrub_epoch(1).is_ok(),
        |store| store.prune_epoch(1).is_ok(),
    ];
    for (index, is_used) in uses.into_iter().enumerate() {
        let store = fork.open_store(&original.copy_after_kill());
        assert!(store.read_droplet_ids(1).unwrap().contains(&DROPLET));
        assert!(store.read_cached_droplet(1, DROPLET, &BufferPool::new()).is_none());
        assert!(!is_used(&store), "use {index}");
        let sets = [store.get_slice_epochs(), store.get_saved_epochs(), store.get_manifest_epochs()];
        assert_eq!(sets.map(|epochs| epochs.contains(&1)), [false, false, true], "use {index}");
        assert!(store.get_raw_heights().into_iter().flatten().eq(10..20));
        store.write_slice(1, &fork.encode_slice(1)).unwrap();
        (0..2).for_each(|epoch| assert_droplets_match(&store, epoch, &fork.encode_slice(epoch)));
    }
}

#[test]
#[should_panic(expected = "known issue: stale_slice_after_fork")]
fn stale_slice_whose_plain_symbol_is_on_both_branches_is_not_served() {
    let [chain, fork] = create_branches(true);
    let store = fork.open_store(&create_stale_slice(&chain, &fork));
    for (slot, expected) in (0..).zip(fork.encode_slice(1)) {
        let result = store.read_droplet(1, DropletId { slice: SLICE_ID, slot }, &BufferPool::new());
        assert!(
            result.ok().flatten().is_none_or(|droplet| droplet[..] == expected[..]),
            "known issue: stale_slice_after_fork"
        );
    }
}

#[test]
fn old_slice_beyond_lost_headers_is_kept_and_served_only_once_they_return() {
    let chain = Chain::new(20, 10);
    let file_system = create_old_slices(&chain);
    file_system.delete_file("headers/tip");
    let store = chain.open_store(&file_system);
    assert!(store.scrub_slice(1).unwrap() && store.read_attachment(1).unwrap().is_none());
    store.append_headers(&chain.verify_headers(0..20)).unwrap();
    assert_droplets_match(&store, 1, &chain.encode_slice(1));
}

/// Like [`create_stale_slice`], with the shards of `chain` for heights 1..8 and 8..20, whose ids are not recorded.
fn create_stale_shards(chain: &Chain, fork: &Chain) -> MemoryFileSystem {
    let source = MemoryFileSystem::default();
    let store = chain.open_with_headers(&source);
    for heights in [1..8, 8..20] {
        let records = chain.get_records(heights).iter();
        let entries = records.map(|record| (record.header.height, record.certificate.clone().unwrap()));
        store.prune_certificates(0, &CertificateBundle::encode(entries.collect())).unwrap();
    }
    let file_system = create_stale_slice(chain, fork);
    file_system.add_file(CERTIFICATE_FILE, source.list_files().remove(CERTIFICATE_FILE).unwrap());
    file_system
}

#[test]
fn first_read_of_an_old_shard_removes_it_if_the_headers_refute_the_slice_of_its_last_block() {
    let [chain, fork] = create_branches(false);
    for (stored_chain, expected_heights) in [(&chain, 1..8), (&fork, 1..20)] {
        let record = fork.open_store(&create_stale_shards(stored_chain, &fork)).read_interval(0).unwrap();
        assert_eq!(record.compute_summary().coded_heights, expected_heights.collect());
    }
}

#[test]
fn replacement_of_an_old_slice_removes_its_shards_only_if_it_is_intact_and_differs() {
    let [chain, fork] = create_branches(true);
    for (stored_chain, is_damaged, expected_heights) in
        [(&chain, false, 1..8), (&fork, false, 1..20), (&fork, true, 1..20)]
    {
        let file_system = create_stale_shards(stored_chain, &fork);
        let store = fork.open_store(&file_system);
        assert_eq!(store.read_interval(0).unwrap().compute_summary().coded_heights, (1..20).collect());
        if is_damaged {
            file_system.edit_file(SLICE_FILE, |data| *data.last_mut().unwrap() ^= 1);
        }
        store.write_slice(1, &fork.encode_slice(1)).unwrap();
        for store in [store, fork.open_store(&file_system.copy_after_kill())] {
            let coded_heights = store.read_interval(0).unwrap().compute_summary().coded_heights;
            assert_eq!(coded_heights, expected_heights.clone().collect(), "is_damaged={is_damaged}");
        }
    }
}

/// Asserts that `store` refuses `fork` at `conflict_height` and changes no file, and then accepts `chain`.
pub fn assert_fork_is_refused(
    file_system: &MemoryFileSystem,
    [chain, fork]: [&Chain; 2],
    conflict_height: u64,
) {
    chain.open_store(file_system).sync().unwrap();
    let store = chain.open_store(file_system);
    let (files, heights) = (file_system.list_files(), store.get_next_height()..chain.records.len() as u64);
    let result = store.append_headers(&fork.verify_headers(heights.clone()));
    assert!(
        matches!(result, Err(StoreError::LostTipConflict { height, .. }) if height == conflict_height),
        "{result:?}"
    );
    assert!(file_system.list_files() == files);
    store.append_headers(&chain.verify_headers(heights)).unwrap();
}

#[test]
fn fork_does_not_replace_a_lost_tip_whose_bodies_survive_unless_it_is_pinned() {
    let (chain, fork) = (Chain::new(25, 10), Chain::with_fork(25, 10, 13));
    let file_system = create_old_directory(&chain);
    file_system.delete_file("headers/tip");
    let store = chain.open_store(&file_system.copy_after_kill());
    store.set_pin(BlockPin { height: 24, id: fork.records[24].header.id }).unwrap();
    store.append_headers(&fork.verify_headers(0..25)).unwrap();
    assert_fork_is_refused(&file_system, [&chain, &fork], 13);
}

#[test]
fn fork_does_not_replace_lost_headers_whose_certificates_survive() {
    let (chain, fork) = (Chain::new(300, 1000), Chain::with_fork(300, 1000, 100));
    let file_system = MemoryFileSystem::default();
    chain.write_bodies(&chain.open_with_headers(&file_system), 299..300);
    downgrade_directory(&chain, &file_system);
    ["headers/tip", "headers/0000000000.pack"].into_iter().for_each(|name| file_system.delete_file(name));
    assert_fork_is_refused(&file_system, [&chain, &fork], 100);
}

#[test]
fn slice_without_a_recorded_id_is_replaced_once_its_epoch_is_raw() {
    let (chain, fork) = (Chain::new(20, 10), Chain::with_fork(20, 10, 15));
    let fork_tip = create_old_slices(&fork).list_files().remove("headers/tip").unwrap();
    // The earlier release has either replaced the lost headers, or has left that to this one.
    for tip in [fork_tip, Vec::new()] {
        let file_system = create_old_slices(&chain);
        file_system.edit_file("headers/tip", |data| *data = tip);
        let store = fork.open_with_headers(&file_system);
        store.mark_epochs_saved(0..2).unwrap();
        fork.write_bodies(&store, 1..19);
        assert_eq!(store.find_disputed_epoch(), None);
        drop(store);

        let store = fork.open_store(&file_system);
        fork.write_bodies(&store, [0, 19]);
        for epoch in 0..2 {
            assert_eq!(store.find_disputed_epoch(), Some(epoch));
            assert_eq!(store.confirm_slice(epoch, &fork.encode_slice(epoch)).unwrap(), epoch == 0);
        }
        store.write_slice(1, &fork.encode_slice(1)).unwrap();
        for store in [store, fork.open_store(&file_system.copy_after_kill())] {
            assert_eq!(store.find_disputed_epoch(), None);
            assert!(store.get_saved_epochs().into_iter().flatten().eq([0]));
            (0..2).for_each(|epoch| assert_droplets_match(&store, epoch, &fork.encode_slice(epoch)));
        }
    }
}

#[test]
fn correct_slice_without_a_recorded_id_is_confirmed_on_a_full_disk() {
    let chain = Chain::new(20, 10);
    let file_system = create_old_slices(&chain);
    chain.write_bodies(&chain.open_store(&file_system), 0..10);
    downgrade_directory(&chain, &file_system);
    file_system.set_faults(Faults { is_full: true, ..Default::default() });
    let store = chain.open_store(&file_system);
    assert!(store.confirm_slice(0, &chain.encode_slice(0)).unwrap());
    assert_eq!(store.find_disputed_epoch(), None);
}

#[test]
fn slice_with_a_recorded_id_is_not_encoded_again() {
    let (chain, file_system) = (Chain::new(10, 10), MemoryFileSystem::default());
    let store = chain.open_with_headers(&file_system);
    chain.write_bodies(&store, 0..10);
    store.write_slice(0, &chain.encode_slice(0)).unwrap();
    drop(store);
    assert_eq!(chain.open_store(&file_system).find_disputed_epoch(), None);
}

fn create_old_slices(chain: &Chain) -> MemoryFileSystem {
    let file_system = MemoryFileSystem::default();
    let store = chain.open_with_headers(&file_system);
    (0..2).for_each(|epoch| store.write_slice(epoch, &chain.encode_slice(epoch)).unwrap());
    drop(store);
    downgrade_directory(chain, &file_system);
    file_system
}

#[test]
fn first_open_ties_the_slices_of_an_earlier_release_to_their_blocks() {
    let (chain, fork) = (Chain::new(20, 10), Chain::with_fork(20, 10, 15));
    let file_system = create_old_slices(&chain);
    drop(chain.open_store(&file_system));
    file_system.delete_file("headers/tip");
    assert!(fork.open_with_headers(&file_system).get_slice_epochs().into_iter().flatten().eq([0]));
}

/// Returns a certified manifest of epoch 1 of `chain`, with the hash of `droplets` for each slice id.
fn sign_epoch(chain: &Chain, droplets: &[VerifiedDroplet]) -> VerifiedManifest {
    let (genesis, summary) = (&chain.genesis, chain.epochs[1]);
    // Follows `docs/manifests.md`.
    let mut hasher = blake3::Hasher::new_keyed(&summary.last_block_id.0);
    let hash = hasher.update(&SLICE_ID.to_le_bytes()).update(&hash_droplets(droplets)).finalize();
    let slice_hashes = hash.as_bytes()[..SLICE_HASH_BYTES].repeat(genesis.coding.slice_count as usize);
    let mut manifest = Manifest { validator_height: 19, slice_hashes, signatures: Vec::new() };
    let digest = manifest.compute_commitment().compute_digest(genesis, &summary).unwrap();
    let builder = ChainBuilder::new(&build_parameters(1000, 4)).unwrap();
    manifest.add_signature(builder.get_keys()[0].sign_manifest(genesis.ledger.get_chain_id(), 0, &digest));
    VerifiedManifest::verify(genesis, summary, &chain.compute_cursor(19).validators, manifest).unwrap()
}

/// Like [`create_old_slices`], with `manifest`, and with both epochs marked as saved.
fn create_old_manifest(chain: &Chain, manifest: &VerifiedManifest) -> MemoryFileSystem {
    let file_system = create_old_slices(chain);
    let store = chain.open_store(&file_system);
    store.write_manifest(manifest).and_then(|()| store.mark_epochs_saved(0..2)).unwrap();
    drop(store);
    downgrade_directory(chain, &file_system);
    file_system
}

#[test]
fn slice_that_an_earlier_release_kept_with_its_manifest_from_another_branch_is_not_served() {
    let [chain, fork] = create_branches(true);
    let mut stale_files =
        create_old_manifest(&chain, &sign_epoch(&chain, &chain.encode_slice(1))).list_files();
    let original = create_old_manifest(&fork, &sign_epoch(&fork, &fork.encode_slice(1)));
    for name in [SLICE_FILE, MANIFEST_FILE] {
        original.edit_file(name, |data| *data = stale_files.remove(name).unwrap());
    }
    let options = StoreOptions { mode: AccessMode::ReadOnly, ..build_options(&original) };
    let report = Store::open_with(ROOT, &fork.genesis, options).unwrap().check_integrity().unwrap();
    assert_eq!(Vec::from_iter(report.damage.iter().map(|damage| damage.cause)), [FormatError::Unverifiable]);

    const DROPLET: DropletId = DropletId { slice: SLICE_ID, slot: 0 };
    let reads: [fn(&Store) -> bool; 4] = [
        |store| store.read_droplet(1, DROPLET, &BufferPool::new()).unwrap().is_some(),
        |store| store.read_attachment(1).unwrap().is_some(),
        |store| store.read_manifest(1).is_ok(),
        |store| store.scrub_epoch(1).is_ok(),
    ];
    for (index, is_served) in reads.into_iter().enumerate() {
        let store = fork.open_store(&original.copy_after_kill());
        assert!(store.scrub_slice(1).unwrap());
        assert!(store.read_cached_droplet(1, DROPLET, &BufferPool::new()).is_none());
        assert!(!is_served(&store), "read {index}");
        let sets = [store.get_slice_epochs(), store.get_saved_epochs(), store.get_manifest_epochs()];
        assert_eq!(sets.map(|epochs| epochs.contains(&1)), [false; 3], "read {index}");
        assert_droplets_match(&store, 0, &fork.encode_slice(0));
    }
}

#[test]
fn slice_of_another_branch_is_disputed_by_a_manifest_and_replaced_with_its_mark() {
    let [chain, fork] = create_branches(true);
    let (file_system, droplets) = (create_stale_slice(&chain, &fork), fork.encode_slice(1));
    let store = fork.open_store(&file_system);
    store.mark_epochs_saved(0..2).and_then(|()| store.write_manifest(&sign_epoch(&fork, &droplets))).unwrap();
    let restarted = fork.open_store(&file_system.copy_after_kill());
    restarted.scrub_epoch(1).unwrap();
    for store in [store, restarted] {
        assert_eq!(store.find_disputed_epoch(), Some(1));
        store.write_slice(1, &droplets).unwrap();
        assert_eq!(store.find_disputed_epoch(), None);
        assert!(store.get_saved_epochs().into_iter().flatten().eq([0]));
        assert_droplets_match(&store, 1, &droplets);
    }
    assert!(!file_system.list_files().contains_key("blobs/false-manifest"));
}

#[test]
fn false_manifest_disputes_a_slice_once_and_removes_nothing() {
    let chain = Chain::new(20, 10);
    let file_system = create_old_manifest(&chain, &sign_epoch(&chain, &chain.encode_slice(0)));
    for expected_epoch in [Some(1), None] {
        let store = chain.open_store(&file_system);
        assert_droplets_match(&store, 1, &chain.encode_slice(1));
        assert_eq!(store.find_disputed_epoch(), expected_epoch);
        store.write_slice(1, &chain.encode_slice(1)).unwrap();
        assert!(store.find_disputed_epoch().is_none() && store.get_saved_epochs().contains(&1));
    }
}

#[test]
fn slice_is_kept_beside_a_false_manifest_and_beside_one_of_other_signers() {
    let chain = Chain::new(20, 10);
    let file_system = create_old_manifest(&chain, &sign_epoch(&chain, &chain.encode_slice(0)));
    assert_droplets_match(&chain.open_store(&file_system), 1, &chain.encode_slice(1));

    let mut manifest = sign_epoch(&chain, &chain.encode_slice(1)).get_manifest().clone();
    manifest.signatures[0].signature = vec![0; 64].into();
    let payload = postcard::to_vec(&manifest).unwrap();
    file_system
        .edit_file(MANIFEST_FILE, |data| *data = encode_record(&Preamble::parse(data).unwrap(), &payload));
    let store = chain.open_store(&file_system);
    assert_droplets_match(&store, 1, &chain.encode_slice(1));
    assert!(store.get_manifest_epochs().is_empty() && store.get_saved_epochs().contains(&1));
}

#[test]
fn emptied_certificate_file_without_holdings_is_reported_until_all_certificates_return() {
    let mut chain = Chain::with_parameters(&build_parameters(1 << 20, 4), 300, 1, 2);
    let file_system = create_old_directory(&chain);
    file_system.edit_file(CERTIFICATE_FILE, Vec::clear);
    chain.records[3..256].iter_mut().for_each(|record| record.certificate = None);
    assert_eq!(chain.open_with_headers(&file_system).find_lost_certificate(4..5), Some(4));
}

#[test]
fn lost_tip_is_reported_although_a_truncated_log_no_longer_shows_it() {
    let (chain, file_system) = (Chain::new(300, 1000), MemoryFileSystem::default());
    chain.write_bodies(&chain.open_with_headers(&file_system), 0..300);
    downgrade_directory(&chain, &file_system);
    file_system.delete_file("headers/tip");
    file_system.edit_file("raw/0000000000.log", |data| data.truncate(1000));
    let store = chain.open_store(&file_system);
    assert_eq!(store.find_fault().map(|fault| fault.unreadable_heights), Some(257..u64::MAX));
    store.append_headers(&chain.verify_headers(257..300)).unwrap();
    assert_eq!(store.find_fault(), None);
}

#[test]
fn raw_log_that_is_deleted_without_holdings_is_reported() {
    for (epoch_block_count, epoch, expected) in [(100, 0, 0..20), (8, 1, 8..16), (8, 2, 16..20)] {
        let (chain, file_system) = (Chain::new(20, epoch_block_count), MemoryFileSystem::default());
        chain.write_bodies(&chain.open_with_headers(&file_system), 0..20);
        downgrade_directory(&chain, &file_system);
        let names = file_system.list_files().into_keys();
        names
            .filter(|name| name.starts_with(&format!("raw/{epoch:010}")))
            .for_each(|name| file_system.delete_file(&name));
        assert_eq!(Vec::from_iter(chain.open_store(&file_system).get_lost_raw_heights()), [expected]);
    }
}

#[test]
fn integrity_check_reports_a_deleted_record_until_a_writable_store_has_synced() {
    let chain = Chain::new(20, 10);
    let original = create_old_manifest(&chain, &sign_epoch(&chain, &chain.encode_slice(1)));
    let list_damaged_paths = |file_system: &MemoryFileSystem| {
        let options = StoreOptions { mode: AccessMode::ReadOnly, ..build_options(file_system) };
        let report = Store::open_with(ROOT, &chain.genesis, options).unwrap().check_integrity().unwrap();
        Vec::from_iter(report.damage.iter().map(|damage| damage.path.display().to_string()))
    };
    drop(chain.open_store(&original));
    assert!(list_damaged_paths(&original).is_empty());
    for names in [&SUPERBLOCK_NAMES[..], &["identity.key"], &[MANIFEST_FILE]] {
        let (file_system, name) = (original.copy_after_kill(), names[0]);
        chain.write_bodies(&chain.open_store(&file_system), 0..20);
        names.iter().for_each(|name| file_system.delete_file(name));
        assert_eq!(list_damaged_paths(&file_system), [format!("{ROOT}/{name}")]);
        drop(chain.open_store(&file_system));
        assert!(list_damaged_paths(&file_system).is_empty(), "{name}");
    }
}

/// Returns the first lost certificate after `edit`, and after a peer has supplied all but that of the uncertified height 300.
fn repair_nearly_certified_interval(edit: fn(&mut Vec<u8>)) -> [Option<u64>; 2] {
    let mut chain = Chain::new(800, 1000);
    chain.records[300].certificate = None;
    let chain = chain.with_schedule();
    let file_system = create_old_directory(&chain);
    file_system.edit_file("headers/0000000001.certificates", edit);
    let first_height = chain.open_store(&file_system).find_lost_certificate(0..u64::MAX);
    drop(chain.open_with_headers(&file_system));
    [first_height, chain.open_store(&file_system).find_lost_certificate(0..u64::MAX)]
}

#[test]
fn loss_of_a_damaged_file_beside_a_wholly_certified_interval_ends_once_its_certificates_return() {
    assert_eq!(repair_nearly_certified_interval(|data| data[10_000] ^= 1), [Some(398), None]);
    assert_eq!(repair_nearly_certified_interval(|data| data[PAYLOAD_OFFSET] ^= 1), [None, None]);
}

#[test]
fn loss_of_a_truncated_file_beside_a_wholly_certified_interval_ends_once_its_certificates_return() {
    let [first_height, last_height] = repair_nearly_certified_interval(|data| data.truncate(10_000));
    assert_eq!(first_height, Some(398));
    assert_eq!(last_height, None);
}

#[test]
fn damaged_count_does_not_end_the_loss_of_a_truncated_file() {
    let mut chain = Chain::new(800, 1000);
    let file_system = create_old_directory(&chain);
    file_system.edit_file("headers/0000000001.certificates", |data| {
        data.truncate(10_000);
        data[PAYLOAD_OFFSET] ^= 0x40;
    });
    // A peer supplies more certificates than the damaged count of 191, and fewer than the 255 that were lost.
    chain.records[500..512].iter_mut().for_each(|record| record.certificate = None);
    drop(chain.open_with_headers(&file_system));
    assert_eq!(chain.open_store(&file_system).find_lost_certificate(0..u64::MAX), Some(500));
}

#[test]
fn loss_of_an_emptied_file_beside_a_wholly_certified_interval_ends_once_its_certificates_return() {
    let [first_height, last_height] = repair_nearly_certified_interval(Vec::clear);
    assert_eq!(first_height, Some(257));
    assert_eq!(last_height, None);
}

#[test]
fn damaged_summaries_show_that_all_certificate_files_were_deleted() {
    for (has_summaries, expected_height) in [(false, None), (true, Some(1))] {
        let chain = Chain::new(300, 1000);
        let file_system = create_old_directory(&chain);
        file_system.delete_file(CERTIFICATE_FILE);
        if has_summaries {
            file_system.add_file("headers/certificate-summaries", vec![0; 100]);
        }
        assert_eq!(chain.open_store(&file_system).find_lost_certificate(0..u64::MAX), expected_height);
    }
}
