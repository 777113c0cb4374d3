//! Conflicting headers that reach a node after `clear-fork`.

use cistern_ledger::{BlockPin, ChainParameters, reference};
use cistern_node::SubmitError;
use cistern_node::internal::{ArchiveReader, ImportError, ImportInput, Spool, check_not_halted, clear_halt};
use cistern_protocol::JobError;
use cistern_store::{Store, StoreError};

use crate::chain::{BLOCK_COUNT, Chain};
use crate::harness::Harness;

/// Each block has a certificate, and the bodies differ from `fork_height` on.
fn generate_branch(fork_height: u64, body_byte: u8) -> Chain {
    let mut builder = reference::ChainBuilder::new(&ChainParameters::default()).unwrap();
    let genesis = builder.get_genesis().clone();
    let append_block = |height| {
        builder.append_block(
            (height + 1) * 5000,
            vec![if height < fork_height { 0 } else { body_byte }].into(),
            true,
        )
    };
    Chain { genesis, records: (0..BLOCK_COUNT).map(append_block).collect(), epochs: Vec::new() }
}

fn offer_header(harness: &mut Harness, branch: &Chain, height: u64) -> Result<(), JobError> {
    harness.append_headers(height, branch.encode_headers(height..height + 1))
}

fn get_block(branch: &Chain, height: u64) -> BlockPin {
    BlockPin { height, id: branch.records[height as usize].header.id }
}

/// Returns a node that has halted on the header at height 60 of the returned branch. Its parent differs too.
fn halt_node() -> (Harness, Chain) {
    let (mut harness, abandoned) = (Harness::with_headers(&generate_branch(0, 0)), generate_branch(50, 1));
    assert!(matches!(offer_header(&mut harness, &abandoned, 60), Err(JobError::Conflict(_))));
    (harness, abandoned)
}

/// Like [`halt_node`], and pins height 59.
fn clear_fork() -> (Harness, Chain) {
    let (harness, abandoned) = halt_node();
    assert_eq!(clear_halt(&harness.store, None).unwrap().pin, Some(get_block(&generate_branch(0, 0), 59)));
    (harness, abandoned)
}

#[test]
fn no_header_or_submission_of_a_cleared_branch_halts_the_node() {
    let (mut harness, abandoned) = clear_fork();
    for height in 50..BLOCK_COUNT {
        let expected = JobError::ClearedConflict {
            probe_height: (height > 60).then_some(59),
            common_end_height: if height == 50 { 50 } else { 0 },
        };
        assert_eq!(offer_header(&mut harness, &abandoned, height), Err(expected));
    }
    for heights in [0..BLOCK_COUNT, 53..58, 55..70, 70..80] {
        let result = harness.submit_blocks(abandoned.encode_stream(heights.clone()));
        assert!(
            matches!(&result, Err(SubmitError::Invalid(cause)) if cause.contains("clear-fork")),
            "{result:?}"
        );
        assert!(!import_stream(&harness, &abandoned, heights));
    }
    check_not_halted(&harness.store).unwrap();
}

/// Returns whether all records are accepted. None may be a fork that halts.
fn import_stream(harness: &Harness, chain: &Chain, heights: std::ops::Range<u64>) -> bool {
    let path = harness.scratch_directory.path().join("archive");
    std::fs::write(&path, chain.encode_stream(heights)).unwrap();
    let spool = Spool::new(harness.directory.path().into(), 0);
    ArchiveReader::new(&chain.genesis, &harness.store, vec![ImportInput::Path(path)], spool)
        .inspect(|run| assert!(!matches!(run, Err(ImportError::Fork(_))), "{run:?}"))
        .all(|run| run.is_ok())
}

#[test]
fn branch_that_descends_from_the_pin_halts_the_node_and_both_stay_cleared() {
    for height in [60, 61, 500] {
        let ((mut harness, abandoned), branch) = (clear_fork(), generate_branch(height, 2));
        assert!(matches!(offer_header(&mut harness, &branch, height), Err(JobError::Conflict(_))));
        check_not_halted(&harness.store).unwrap_err();
        assert_eq!(clear_halt(&harness.store, None).unwrap().pin.unwrap().height, height);
        for (branch, height, common_end_height) in
            [(&abandoned, 60, 0), (&abandoned, height, 0), (&branch, height, height)]
        {
            let expected = JobError::ClearedConflict { probe_height: None, common_end_height };
            assert_eq!(offer_header(&mut harness, branch, height), Err(expected));
        }
    }
}

#[test]
fn third_branch_below_the_pin_is_refused_without_a_halt() {
    let ((mut harness, _), branch) = (clear_fork(), generate_branch(50, 2));
    for (height, common_end_height) in [(50, 50), (55, 0), (60, 0)] {
        let expected = JobError::ClearedConflict { probe_height: None, common_end_height };
        assert_eq!(offer_header(&mut harness, &branch, height), Err(expected));
    }
    check_not_halted(&harness.store).unwrap();
}

#[test]
fn only_a_pin_of_the_held_chain_ends_a_halt() {
    let (harness, abandoned) = halt_node();
    std::fs::remove_file(harness.directory.path().join("fork-evidence")).unwrap();
    let result = clear_halt(&harness.store, Some(get_block(&abandoned, 60)));
    assert!(matches!(result, Err(StoreError::PinConflict { .. })), "{result:?}");
    check_not_halted(&Store::open_read_only(&harness.directory, &abandoned.genesis).unwrap()).unwrap_err();
    clear_halt(&harness.store, Some(get_block(&generate_branch(0, 0), 700))).unwrap();
    check_not_halted(&harness.store).unwrap();
}

#[test]
fn held_headers_are_durable_at_a_halt() {
    let held = generate_branch(0, 0);
    let mut harness = Harness::new(&held.genesis);
    harness.append_headers(0, held.encode_headers(0..70)).unwrap();
    offer_header(&mut harness, &generate_branch(50, 1), 60).unwrap_err();
    assert_eq!(Store::open_read_only(&harness.directory, &held.genesis).unwrap().get_next_height(), 70);
}

#[test]
fn submission_of_a_new_branch_halts_the_node_once_it_includes_the_first_differing_block() {
    let ((mut harness, _), branch) = (clear_fork(), generate_branch(65, 2));
    assert!(matches!(harness.submit_blocks(branch.encode_stream(70..80)), Err(SubmitError::Invalid(_))));
    assert!(matches!(harness.submit_blocks(branch.encode_stream(65..80)), Err(SubmitError::Conflict(_))));
    check_not_halted(&harness.store).unwrap_err();
}

/// The directory has nothing but its pin.
#[test]
fn no_part_of_a_cleared_branch_replaces_lost_headers() {
    let (held, abandoned) = (generate_branch(0, 0), generate_branch(50, 1));
    let mut harness = Harness::new(&held.genesis);
    clear_halt(&harness.store, Some(get_block(&held, 59))).unwrap();
    for end_height in [55, 70, 300] {
        let expected = if end_height < 60 {
            Ok(())
        } else {
            Err(JobError::ClearedConflict { probe_height: None, common_end_height: 0 })
        };
        assert_eq!(harness.append_headers(0, abandoned.encode_headers(0..end_height)), expected);
        harness.submit_blocks(abandoned.encode_stream(0..end_height)).unwrap_err();
        assert!(!import_stream(&harness, &abandoned, 0..end_height));
        assert_eq!(harness.store.get_next_height(), 0);
    }
    harness.append_headers(0, held.encode_headers(0..70)).unwrap();
    assert!(import_stream(&harness, &held, 0..300));
    assert_eq!(harness.store.get_next_height(), 300);
}

#[test]
fn evidence_without_a_superblock_becomes_a_halt_or_a_pin() {
    let ((halted, _), held) = (halt_node(), generate_branch(0, 0));
    let block = Some(get_block(&held, 60));
    for (name, expected) in [
        ("fork-evidence", (block, None)),
        ("fork-evidence.17", (None, block)),
        ("fork-evidence.retired", (None, None)),
    ] {
        let directory = tempfile::tempdir().unwrap();
        drop(Store::open(&directory, &held.genesis).unwrap());
        std::fs::copy(halted.directory.path().join("fork-evidence"), directory.path().join(name)).unwrap();
        let store = Store::open(&directory, &held.genesis).unwrap();
        assert_eq!((store.get_halt(), store.get_pin()), expected, "{name}");
    }
}
