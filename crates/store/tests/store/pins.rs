//! Pins beside damaged headers, and the proofs of a pinned chain.

use std::collections::BTreeSet;
use std::ops::Range;

use bytes::Bytes;
use cistern_ledger::rotating::ChainBuilder;
use cistern_ledger::{
    BlockPin, Certificate, CertificateSchedule, ChainParameters, Declarations, Header, ProofError, Record,
    encode_pin_link_start, encode_proof_prefix, verify_proof, verify_proof_chunks, write_record,
};
use cistern_store::{Store, StoreError};

use crate::chain::{Chain, build_parameters};
use crate::memory_file_system::{Faults, MemoryFileSystem};

const BLOCK_COUNT: u64 = 1000;

/// Returns a builder whose validators change every 100 blocks.
fn create_builder(pin: Option<BlockPin>) -> ChainBuilder {
    let mut parameters = build_parameters(1 << 20, 4);
    parameters.declarations = Declarations { pin, ..Default::default() };
    ChainBuilder::new(&parameters, 100.try_into().unwrap()).unwrap()
}

fn generate_chain(fork_height: u64, pin: Option<BlockPin>) -> Chain {
    let mut builder = create_builder(pin);
    let append_block =
        |height| builder.append_block(height * 5000, vec![u8::from(height >= fork_height)].into(), true);
    let records = (0..BLOCK_COUNT).map(append_block).collect();
    Chain::from_records(builder.get_genesis(), records)
}

fn get_pin(chain: &Chain, height: u64) -> BlockPin {
    BlockPin { height, id: chain.records[height as usize].header.id }
}

/// Returns the chain without a fork, whose genesis pins `height`.
fn generate_pinned_chain(height: u64) -> (Chain, BlockPin) {
    let pin = get_pin(&generate_chain(u64::MAX, None), height);
    (generate_chain(u64::MAX, Some(pin)), pin)
}

/// Returns a disk with the headers of `chain`, of which those at heights 513 to 768 are damaged.
fn write_damaged_headers(chain: &Chain) -> MemoryFileSystem {
    let file_system = MemoryFileSystem::default();
    drop(chain.open_with_headers(&file_system));
    file_system.edit_file("headers/0000000000.pack", |data| *data.iter_mut().nth_back(1000).unwrap() ^= 1);
    file_system
}

fn restore_headers(store: &Store, chain: &Chain, heights: Range<u64>) -> Result<(), StoreError> {
    let linked_end = store.link_headers(&chain.get_headers(heights.clone()))?;
    let mut headers = chain.verify_headers(heights);
    headers.split_off(linked_end);
    store.append_headers(&headers).map(drop)
}

#[test]
fn new_pin_in_damaged_headers_is_unlinked_until_they_are_restored() {
    let (chain, pin) = generate_pinned_chain(600);
    let store = chain.open_store(&write_damaged_headers(&generate_chain(u64::MAX, None)));
    store.check_pins().unwrap();
    assert!(store.get_damaged_header_heights().contains(&pin.height));
    assert_eq!(store.find_unlinked_pin(), Some(pin));
    restore_headers(&store, &chain, 513..769).unwrap();
    assert_eq!(store.find_unlinked_pin(), None);
}

#[test]
fn abandoned_branch_with_damage_at_the_pin_is_never_linked() {
    let (chain, pin) = generate_pinned_chain(600);
    for fork_height in [100, 550] {
        let fork = generate_chain(fork_height, None);
        let file_system = write_damaged_headers(&fork);
        let stores = [chain.open_store(&file_system.copy_after_kill()), fork.open_store(&file_system)];
        stores[1].set_pin(pin).unwrap();
        for store in stores {
            let error = restore_headers(&store, &chain, 513..769).unwrap_err();
            assert_eq!(matches!(error, StoreError::PinConflict { .. }), fork_height == 100, "{error}");
            restore_headers(&store, &chain, 513..601).ok();
            assert!(matches!(restore_headers(&store, &fork, 513..769), Err(StoreError::PinConflict { .. })));
            assert_eq!(store.find_unlinked_pin(), Some(pin));
        }
    }
}

#[test]
fn new_pin_below_a_lost_tip_of_another_branch_is_unlinked() {
    let (pin, fork) = (generate_pinned_chain(900).1, generate_chain(100, None));
    let file_system = MemoryFileSystem::default();
    drop(fork.open_with_headers(&file_system));
    file_system.delete_file("headers/tip");
    let store = fork.open_store(&file_system);
    store.set_pin(pin).unwrap();
    assert_eq!(store.find_unlinked_pin(), Some(pin));
}

#[test]
fn checked_pin_stays_linked_after_its_header_is_damaged_or_lost() {
    let (chain, pin) = generate_pinned_chain(600);
    let file_system = write_damaged_headers(&chain);
    let store = chain.open_store(&file_system.copy_after_kill());
    store.check_pins().unwrap();
    assert!(store.get_damaged_header_heights().contains(&pin.height));
    assert_eq!(store.find_unlinked_pin(), None);
    file_system.delete_subdirectory("headers");
    assert_eq!(chain.open_store(&file_system).find_unlinked_pin(), None);
}

/// A peer has certificates only at checkpoints, so it cannot end a batch at the lower block.
#[test]
fn anchor_below_the_next_checkpoint_yields_to_a_higher_one() {
    for (pin_height, tip_height, stored_count, expected_height) in
        [(370, 999, 257, 999), (990, 700, 513, 990)]
    {
        let (chain, file_system) = (generate_pinned_chain(pin_height).0, MemoryFileSystem::default());
        let store = chain.open_store(&file_system);
        store.append_headers(&chain.verify_headers(0..tip_height + 1)).unwrap();
        drop(store);
        file_system.delete_subdirectory("headers");
        let store = chain.open_store(&file_system);
        store.append_headers(&chain.verify_headers(0..stored_count)).unwrap();
        assert_eq!(store.find_anchor_height(), Some(expected_height));
    }
}

fn encode_proof(
    chain: &Chain,
    link: &[Header],
    prefixes: &[(Header, Option<Certificate>)],
    record: &Record,
) -> Bytes {
    let ledger = &*chain.genesis.ledger;
    let mut proof = encode_pin_link_start(&link[0], link.len() as u32);
    link.iter().for_each(|header| proof.extend_from_slice(&header.compact));
    proof.extend(encode_proof_prefix(ledger, prefixes));
    write_record(ledger, record, &mut proof);
    proof.into()
}

#[test]
fn blocks_below_at_and_above_a_pin_have_proofs_in_chunks_of_any_length() {
    let unpinned_chain = generate_chain(u64::MAX, None);
    for (pin_height, expected_start_height) in [(0, 0), (50, 0), (99, 99), (100, 99), (256, 199), (600, 599)]
    {
        let chain = generate_pinned_chain(pin_height).0;
        let store = chain.open_with_headers(&MemoryFileSystem::default());
        assert_eq!(store.read_pin_link_heights(999).unwrap(), expected_start_height..1000);
        for height in [0, 98, 99, 100, 101, 255, 256, 257, 299, 300, 600, 601, 999] {
            let (link, record) = (
                chain.get_headers(store.read_pin_link_heights(height).unwrap()),
                &chain.records[height as usize],
            );
            let proof = encode_proof(&chain, &link, &store.read_proof_headers(height).unwrap(), record);
            assert_eq!(verify_proof(&*unpinned_chain.genesis.ledger, proof.clone()).as_ref(), Ok(record));
            for chunk_bytes in [1, 100, 1 << 20] {
                let chunks = proof.chunks(chunk_bytes).map(Bytes::copy_from_slice);
                assert_eq!(verify_proof_chunks(&*chain.genesis.ledger, chunks).as_ref(), Ok(record));
            }
        }
    }
}

/// Signs `header` with the validators that certify `height`.
fn certify_with_validators(builder: &ChainBuilder, header: &Header, height: u64) -> Option<Certificate> {
    Some(builder.certify_header(&Header { height, ..header.clone() }))
}

#[test]
fn validators_that_retired_below_the_pin_prove_no_block() {
    let (chain, pin) = generate_pinned_chain(150);
    let mut builder = create_builder(Some(pin));
    (0..=150).for_each(|height| _ = builder.append_block(height * 5000, vec![0].into(), true));
    let mut record = builder.append_block(151 * 5000, vec![1].into(), true);
    record.certificate = certify_with_validators(&builder, &record.header, 0);
    for first_height in [0, 98, 99, 100, 150] {
        let link = [chain.get_headers(first_height..151), vec![record.header.clone()]].concat();
        let proof =
            encode_proof(&chain, &link, &[(record.header.clone(), record.certificate.clone())], &record);
        let error = verify_proof(&*chain.genesis.ledger, proof).unwrap_err();
        assert_eq!(error == ProofError::UnknownValidators { pin }, first_height > 99, "{error}");
    }
}

#[test]
fn handover_of_another_branch_proves_no_block_above_the_pin() {
    let ((chain, _), fork) = (generate_pinned_chain(150), generate_chain(100, None));
    let verify_block = |handover: &Record| {
        let records = [&chain.records[99], handover, &chain.records[200]];
        let prefixes = records.map(|record| (record.header.clone(), record.certificate.clone()));
        let proof = encode_proof(&chain, &chain.get_headers(99..201), &prefixes, records[2]);
        verify_proof(&*chain.genesis.ledger, proof).map(drop)
    };
    assert_eq!(verify_block(&chain.records[199]), Ok(()));
    assert_eq!(verify_block(&fork.records[199]), Err(ProofError::UnlinkedHandovers));
}

#[test]
fn proof_of_the_former_tip_succeeds_while_blocks_arrive() {
    for (end_height, expected_heights) in [(161, [149, 160]), (200, [199, 199])] {
        let (mut chain, mut parameters) = (generate_chain(u64::MAX, None), build_parameters(1 << 20, 4));
        parameters.declarations.certificates = CertificateSchedule::from_interval(256).ok();
        chain.genesis =
            ChainBuilder::new(&parameters, 100.try_into().unwrap()).unwrap().get_genesis().clone();
        chain.records[150..end_height - 1].iter_mut().for_each(|record| record.certificate = None);
        let store = chain.open_store(&MemoryFileSystem::default());
        store.append_headers(&chain.verify_headers(0..150)).unwrap();
        let mut last_entry = None;
        let result = store.visit_proof_headers(149, &mut |header, certificate| {
            if last_entry.replace((header.height, certificate.is_some())).is_none() {
                store.append_headers(&chain.verify_headers(150..end_height as u64)).unwrap();
            }
        });
        result.unwrap();
        assert!(expected_heights.iter().any(|&height| last_entry == Some((height, true))), "{last_entry:?}");
    }
}

#[test]
fn anchors_below_a_pin_grow_with_the_bytes_of_the_headers_and_not_with_their_handovers() {
    for (validator_count, expected_count) in [(4, 5), (100, 50)] {
        let mut parameters = ChainParameters { validator_count, ..Default::default() };
        let mut builder = ChainBuilder::new(&parameters, 1.try_into().unwrap()).unwrap();
        let append_block = |height| builder.append_block(height * 5000, Bytes::new(), true).header;
        let headers = Vec::from_iter((0..BLOCK_COUNT).map(append_block));
        parameters.declarations.pin = Some(BlockPin { height: 999, id: headers[999].id });
        let builder = ChainBuilder::new(&parameters, 1.try_into().unwrap()).unwrap();
        let store =
            Chain::from_records(builder.get_genesis(), Vec::new()).open_store(&MemoryFileSystem::default());
        store.link_headers(&headers).unwrap();
        let anchor_count = store.read_known_blocks(0..BLOCK_COUNT).unwrap().len();
        assert!(anchor_count.abs_diff(expected_count) <= expected_count / 10, "{anchor_count}");
    }
}

/// Returns a store of `chain` that has linked its pin, and has synced the headers below 257.
fn open_below_pin(chain: &Chain, file_system: &MemoryFileSystem) -> Store {
    let store = chain.open_store(file_system);
    store.link_headers(&chain.get_headers(257..BLOCK_COUNT)).unwrap();
    restore_headers(&store, chain, 0..257).unwrap();
    store.sync().unwrap();
    store
}

#[test]
fn pin_stays_linked_after_a_crash_at_any_write_of_further_headers() {
    let chain = generate_pinned_chain(900).0;
    let mut next_heights = BTreeSet::new();
    for write_count in 0.. {
        let file_system = MemoryFileSystem::default();
        let store = open_below_pin(&chain, &file_system);
        file_system.set_faults(Faults {
            failing_writes: file_system.get_write_count() + write_count..u64::MAX,
            keeps_disk_before_failure: true,
            ..Default::default()
        });
        let result = [257..300, 300..800, 800..850, 850..BLOCK_COUNT].into_iter().try_for_each(|heights| {
            store.append_headers(&chain.verify_headers(heights.clone()))?;
            if heights.end == 800 { Ok(()) } else { store.sync() }
        });
        if result.is_ok() {
            break;
        }
        let file_system = file_system.copy_before_failure();
        let power_losses =
            [0.0, 0.5].map(|probability| file_system.copy_after_power_loss(probability, write_count));
        for file_system in power_losses.into_iter().chain([file_system.copy_after_kill()]) {
            let store = chain.open_store(&file_system);
            assert_eq!(store.find_unlinked_pin(), None, "write_count {write_count}");
            next_heights.insert(store.get_next_height());
        }
    }
    assert!(next_heights.is_superset(&[257, 300, 513, 769, 800, 850].into()), "{next_heights:?}");
}

#[test]
fn pin_is_unlinked_after_a_kill_on_another_branch() {
    let ((chain, pin), fork) = (generate_pinned_chain(900), generate_chain(400, None));
    let file_system = MemoryFileSystem::default();
    drop(open_below_pin(&chain, &file_system));
    let store = fork.open_store(&file_system);
    store.append_headers(&fork.verify_headers(257..513)).unwrap();
    let store = chain.open_store(&file_system.copy_after_kill());
    assert_eq!((store.get_next_height(), store.find_unlinked_pin()), (513, Some(pin)));
}

#[test]
fn appends_through_known_anchors_do_not_replace_the_record() {
    let (chain, file_system) = (generate_pinned_chain(900).0, MemoryFileSystem::default());
    let store = open_below_pin(&chain, &file_system);
    let inode = file_system.find_inode("blobs/pin-ancestor");
    restore_headers(&store, &chain, 257..513).unwrap();
    restore_headers(&store, &chain, 513..769).unwrap();
    assert_eq!((store.get_next_height(), file_system.find_inode("blobs/pin-ancestor")), (769, inode));
}

#[test]
fn damaged_record_of_a_reached_pin_is_removed() {
    let (chain, file_system) = (generate_pinned_chain(900).0, MemoryFileSystem::default());
    restore_headers(&open_below_pin(&chain, &file_system), &chain, 257..BLOCK_COUNT).unwrap();
    file_system.edit_file("blobs/pin-ancestor", |data| *data.last_mut().unwrap() ^= 1);
    drop(chain.open_store(&file_system));
    assert_eq!(chain.open_store(&file_system).check_integrity().unwrap().damage, []);
}
