//! Conflicting headers that reach a node after `clear-fork`.

use cistern_ledger::{ChainParameters, reference};
use cistern_node::SubmitError;
use cistern_node::internal::{ArchiveReader, ImportInput, Spool, check_not_halted, clear_evidence};
use cistern_protocol::JobError;
use cistern_store::Store;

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

/// Returns a node that has halted on the header at height 60 of the returned branch, and was cleared.
fn clear_fork() -> (Harness, Chain) {
    let (mut harness, abandoned) = (Harness::with_headers(&generate_branch(0, 0)), generate_branch(50, 1));
    assert!(matches!(offer_header(&mut harness, &abandoned, 60), Err(JobError::Conflict(_))));
    clear_evidence(&harness.store).unwrap().unwrap();
    (harness, abandoned)
}

#[test]
fn no_header_of_a_cleared_branch_halts_the_node() {
    let (mut harness, abandoned) = clear_fork();
    for height in 50..BLOCK_COUNT {
        let expected = JobError::ClearedConflict { probe_height: (height > 61).then_some(60) };
        assert_eq!(offer_header(&mut harness, &abandoned, height), Err(expected));
    }
    let result = harness.submit_blocks(abandoned.encode_stream(55..70));
    assert!(
        matches!(&result, Err(SubmitError::Invalid(cause)) if cause.contains("clear-fork")),
        "{result:?}"
    );
    check_not_halted(harness.directory.path()).unwrap();
}

#[test]
fn other_branch_halts_a_cleared_node_and_both_stay_cleared() {
    for (fork_height, height) in [(50, 60), (61, 61), (500, 500)] {
        let ((mut harness, abandoned), branch) = (clear_fork(), generate_branch(fork_height, 2));
        assert!(matches!(offer_header(&mut harness, &branch, height), Err(JobError::Conflict(_))));
        check_not_halted(harness.directory.path()).unwrap_err();
        // The name of cleared evidence has a resolution of a millisecond.
        std::thread::sleep(std::time::Duration::from_millis(2));
        clear_evidence(&harness.store).unwrap().unwrap();
        for (branch, height) in [(&abandoned, 60), (&abandoned, height), (&branch, height)] {
            assert!(matches!(
                offer_header(&mut harness, branch, height),
                Err(JobError::ClearedConflict { .. })
            ));
        }
    }
}

#[test]
fn third_branch_below_the_cleared_height_halts_a_node_that_received_the_abandoned_headers_there() {
    let (mut harness, abandoned) = (Harness::with_headers(&generate_branch(0, 0)), generate_branch(50, 1));
    harness.append_headers(0, abandoned.encode_headers(0..61)).unwrap_err();
    clear_evidence(&harness.store).unwrap().unwrap();
    for height in 50..=61 {
        let expected = JobError::ClearedConflict { probe_height: (52..60).contains(&height).then_some(50) };
        assert_eq!(offer_header(&mut harness, &abandoned, height), Err(expected));
    }
    harness.submit_blocks(abandoned.encode_stream(53..58)).unwrap_err();
    check_not_halted(harness.directory.path()).unwrap();

    let branch = generate_branch(50, 2);
    assert_eq!(
        offer_header(&mut harness, &branch, 55),
        Err(JobError::ClearedConflict { probe_height: Some(50) })
    );
    assert!(matches!(offer_header(&mut harness, &branch, 50), Err(JobError::Conflict(_))));
}

#[test]
#[should_panic(expected = "known issue: cleared_fork_halts_again")]
fn third_branch_below_the_cleared_height_halts_the_node() {
    let (mut harness, _) = clear_fork();
    let result = offer_header(&mut harness, &generate_branch(50, 2), 55);
    assert!(matches!(result, Err(JobError::Conflict(_))), "known issue: cleared_fork_halts_again");
}

#[test]
#[should_panic(expected = "known issue: cleared_fork_halts_again")]
fn submission_of_a_cleared_branch_above_the_cleared_height_halts_nothing() {
    let (mut harness, abandoned) = clear_fork();
    harness.submit_blocks(abandoned.encode_stream(70..80)).unwrap_err();
    assert!(check_not_halted(harness.directory.path()).is_ok(), "known issue: cleared_fork_halts_again");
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
fn cleared_branch_does_not_replace_lost_headers() {
    let ((cleared, abandoned), held) = (clear_fork(), generate_branch(0, 0));
    let mut harness = Harness::new(&held.genesis);
    for entry in std::fs::read_dir(&cleared.directory).unwrap().map(Result::unwrap) {
        if entry.file_name().to_string_lossy().starts_with("fork-evidence.") {
            std::fs::copy(entry.path(), harness.directory.path().join(entry.file_name())).unwrap();
        }
    }
    let result = harness.append_headers(0, abandoned.encode_headers(0..70));
    assert_eq!((result, harness.next_height), (Err(JobError::ClearedConflict { probe_height: None }), 0));
    harness.append_headers(0, held.encode_headers(0..70)).unwrap();
}

/// Only ids that the node has never received tell these records from those of the cleared branch.
#[test]
fn submission_of_a_new_branch_above_the_cleared_height_halts_the_node() {
    let (mut harness, _) = clear_fork();
    harness.submit_blocks(generate_branch(65, 2).encode_stream(70..80)).unwrap_err();
    check_not_halted(harness.directory.path()).unwrap_err();
}

#[test]
fn start_of_a_cleared_branch_does_not_replace_lost_headers() {
    let (held, abandoned) = (generate_branch(0, 0), generate_branch(50, 1));
    let mut cleared = Harness::with_headers(&held);
    cleared.append_headers(0, abandoned.encode_headers(0..61)).unwrap_err();
    let evidence_path = clear_evidence(&cleared.store).unwrap().unwrap();
    let mut harness = Harness::new(&held.genesis);
    std::fs::copy(&evidence_path, harness.directory.path().join(evidence_path.file_name().unwrap())).unwrap();
    let result = harness.append_headers(0, abandoned.encode_headers(0..55));
    assert_eq!((result, harness.next_height), (Err(JobError::ClearedConflict { probe_height: None }), 0));

    for (chain, end_height, expected) in
        [(&abandoned, 55, false), (&abandoned, 300, false), (&held, 300, true)]
    {
        let path = harness.scratch_directory.path().join("archive");
        std::fs::write(&path, chain.encode_stream(0..end_height)).unwrap();
        let spool = Spool::new(harness.directory.path().into(), 0);
        let mut reader =
            ArchiveReader::new(&held.genesis, &harness.store, vec![ImportInput::Path(path)], spool);
        assert_eq!(
            (reader.all(|run| run.is_ok()), harness.store.get_next_height() > 50),
            (expected, expected)
        );
    }
}

/// Only the header at height 60 tells these headers from those of the held chain.
#[test]
#[should_panic(expected = "known issue: cleared_branch_replaces_lost_tip")]
fn cleared_branch_below_its_evidence_does_not_replace_lost_headers() {
    let (mut cleared, abandoned) = (Harness::with_headers(&generate_branch(0, 0)), generate_branch(50, 1));
    offer_header(&mut cleared, &abandoned, 60).unwrap_err();
    let evidence_path = clear_evidence(&cleared.store).unwrap().unwrap();
    let mut harness = Harness::new(&abandoned.genesis);
    std::fs::copy(&evidence_path, harness.directory.path().join(evidence_path.file_name().unwrap())).unwrap();
    _ = harness.append_headers(0, abandoned.encode_headers(0..55));
    assert!(harness.store.get_next_height() <= 50, "known issue: cleared_branch_replaces_lost_tip");
}
