//! Forks that reach a node with damaged headers, or whose validators have handed over.

use std::num::NonZeroU64;
use std::ops::Range;
use std::sync::atomic::Ordering;

use cistern_ledger::{ChainParameters, Declarations, HeaderBatch, reference, rotating};
use cistern_node::SubmitError;
use cistern_node::internal::{ImportConfig, ImportError, clear_halt, create_channel_sink, import_blocks};
use cistern_protocol::{BlockOrigin, JobError, Request, StreamId};
use cistern_store::Store;

use crate::chain::{BLOCK_COUNT, Chain};
use crate::harness::Harness;

/// The validators change every 300 blocks, and the bodies differ from `fork_height` on.
fn generate_chain(fork_height: u64) -> Chain {
    generate_rotating_chain(fork_height, 300)
}

fn generate_rotating_chain(fork_height: u64, term_block_count: u64) -> Chain {
    generate_timed_chain(fork_height, term_block_count, 0, None)
}

fn generate_timed_chain(
    fork_height: u64,
    term_block_count: u64,
    start_ms: u64,
    trusting_period_s: Option<u64>,
) -> Chain {
    let declarations = Declarations { trusting_period_s, ..Default::default() };
    let parameters = ChainParameters { max_block_bytes: 64_000, declarations, ..Default::default() };
    let mut builder =
        rotating::ChainBuilder::new(&parameters, NonZeroU64::new(term_block_count).unwrap()).unwrap();
    let genesis = builder.get_genesis().clone();
    let append_block = |height| {
        builder.append_block(
            start_ms + (height + 1) * 5000,
            vec![u8::from(height >= fork_height)].into(),
            height % 100 == 99,
        )
    };
    Chain { genesis, records: (0..BLOCK_COUNT).map(append_block).collect(), epochs: Vec::new() }
}

/// Offers `heights` of a fork to a node that lost the headers 257 to 512.
fn offer_fork(chain: &Chain, fork_height: u64, heights: Range<u64>) -> (Harness, Result<(), JobError>) {
    let mut harness = Harness::with_headers(chain);
    harness.damage_file("headers");
    harness.serve_request(Request::Headers { heights: 0..BLOCK_COUNT }).unwrap_err();
    assert_eq!(harness.next_height, 257);
    let result = harness.append_headers(heights.start, generate_chain(fork_height).encode_headers(heights));
    (harness, result)
}

#[test]
fn retired_validators_cannot_halt_a_node_that_lost_a_segment() {
    let chain = generate_chain(u64::MAX);
    for (fork_height, heights) in [(50, 0..100), (200, 257..513), (280, 257..513), (280, 257..600)] {
        let (mut harness, result) = offer_fork(&chain, fork_height, heights.clone());
        assert!(
            matches!(result, Err(JobError::UncertifiedConflict { .. })),
            "heights {heights:?}: {result:?}"
        );
        assert_eq!(harness.fatal_errors, [""; 0]);
        harness.append_headers(257, chain.encode_headers(257..513)).unwrap();
        assert_eq!(harness.next_height, BLOCK_COUNT);
    }
}

/// Returns a node whose chain ends at height 199, before the first handover.
fn start_node_before_handover() -> Harness {
    start_node(200)
}

fn start_node(next_height: u64) -> Harness {
    let chain = generate_chain(u64::MAX);
    let mut harness = Harness::new(&chain.genesis);
    harness.append_headers(0, chain.encode_headers(0..next_height)).unwrap();
    harness
}

/// The first handover is at height 99 and not at 299, so the branch has other validators at height 199.
fn generate_early_handover_branch() -> Chain {
    generate_rotating_chain(50, 100)
}

#[test]
fn current_validators_halt_a_node_although_their_branch_then_hands_over() {
    let branch = generate_early_handover_branch();
    let mut harness = start_node_before_handover();
    let result = harness.append_headers(199, branch.encode_headers(199..200));
    assert!(matches!(result, Err(JobError::UncertifiedConflict { held_headers: None, .. })), "{result:?}");
    assert_eq!(harness.fatal_errors, [""; 0]);
    let result = harness.append_headers(0, branch.encode_headers(0..400));
    assert!(matches!(result, Err(JobError::Conflict(_))), "{result:?}");

    let result = start_node_before_handover().submit_blocks(branch.encode_stream(0..400));
    assert!(
        matches!(&result, Err(SubmitError::Conflict(cause)) if cause.contains("height 99")),
        "{result:?}"
    );
}

#[test]
fn fork_of_retired_validators_is_recorded_and_its_held_headers_halt_the_other_branch() {
    let branch = generate_early_handover_branch();
    let mut harness = Harness::with_headers(&branch);
    let result = harness.append_headers(0, generate_chain(u64::MAX).encode_headers(0..200));
    let Err(JobError::UncertifiedConflict { held_headers: Some(evidence), .. }) = result else {
        panic!("expected the held headers, got {result:?}");
    };
    cistern_node::internal::check_not_halted(&harness.store).unwrap();
    let text = std::fs::read_to_string(harness.directory.path().join("fork-evidence.retired")).unwrap();
    assert!(
        ["at height 50", "\nheld 99 ", "\nreceived 99 "].iter().all(|part| text.contains(part)),
        "{text}"
    );

    let result = start_node_before_handover().append_headers(evidence.first_height, evidence.payload);
    assert!(matches!(result, Err(JobError::Conflict(_))), "{result:?}");
}

#[test]
fn retired_validators_halt_a_rebuild_only_at_a_height_that_it_lacked_at_its_start() {
    let (held, branch) = (generate_chain(u64::MAX), generate_chain(50));
    for (rebuild_start_height, is_halted) in
        [(Some(0), true), (Some(50), true), (Some(51), false), (None, false)]
    {
        let mut harness = Harness::with_headers(&held);
        harness.restart_executor_with(&held.genesis, rebuild_start_height);
        let error = harness.append_headers(0, branch.encode_headers(0..200)).unwrap_err();
        assert_eq!(
            (matches!(error, JobError::Conflict(_)), harness.directory.path().join("fork-evidence").exists()),
            (is_halted, is_halted),
            "rebuild_start_height {rebuild_start_height:?}: {error:?}"
        );
    }
}

/// The first validators hand over 1,500 s after the start, which is 3,500 s before the tip.
#[test]
fn retired_validators_halt_a_node_only_during_their_trusting_period() {
    const DAY_S: i64 = 24 * 3600;
    let now_s = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() as i64;
    // With a negative age the local clock is slow, and the tip measures the period.
    let cases = [
        (13 * DAY_S, None, true),
        (15 * DAY_S, None, false),
        (10_000, Some(10_600), true),
        (10_000, Some(9_900), false),
        (-DAY_S, Some(3501), true),
        (-DAY_S, Some(3500), false),
    ];
    for (handover_age_s, trusting_period_s, is_halted) in cases {
        let start_ms = (now_s - handover_age_s - 1500) as u64 * 1000;
        let [held, branch] =
            [u64::MAX, 50].map(|height| generate_timed_chain(height, 300, start_ms, trusting_period_s));
        let mut harness = Harness::with_headers(&held);
        harness.append_headers(0, branch.encode_headers(0..700)).unwrap_err();
        assert_eq!(
            (
                harness.store.get_halt().is_some(),
                harness.directory.path().join("fork-evidence.retired").exists()
            ),
            (is_halted, !is_halted),
            "handover_age_s {handover_age_s}, trusting_period_s {trusting_period_s:?}"
        );
    }
}

/// A longer period at the second start has the effect of an earlier clock.
#[test]
fn fork_of_retired_validators_halts_a_later_start_within_their_trusting_period() {
    let start_ms = (std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() - 10_000 - 1500) * 1000;
    let generate_branch = |height, period_s| generate_timed_chain(height, 300, start_ms, Some(period_s));
    let mut harness = Harness::with_headers(&generate_branch(u64::MAX, 9000));
    harness.append_headers(0, generate_branch(50, 9000).encode_headers(0..700)).unwrap_err();
    harness.store.sync().unwrap();
    let directory = harness.into_directory();
    for (period_s, is_halted) in [(9000, false), (11_000, true), (9000, true)] {
        let config = ImportConfig {
            genesis: generate_branch(u64::MAX, period_s).genesis,
            data_directory: directory.path().into(),
            slice_id: None,
            inputs: Vec::new(),
            memory_limit_bytes: 0,
        };
        let result = import_blocks(config, |_| {});
        assert_eq!(matches!(result, Err(ImportError::Halted(_))), is_halted, "{period_s}: {result:?}");
    }
}

/// The verdicts of a node with a shorter period are those of a fast clock.
#[test]
fn fork_that_a_fast_clock_took_for_retired_halts_a_running_node() {
    let start_ms = (std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() - 10_000 - 3000) * 1000;
    let generate_branch = |height, period_s| generate_timed_chain(height, 300, start_ms, Some(period_s));
    // The validators of height 50 retired 11,500 s ago, and those of height 350 10,000 s ago.
    for fork_heights in [[350, 350], [50, 350], [350, 50]] {
        let mut fast_harness = Harness::with_headers(&generate_branch(u64::MAX, 9000));
        for height in fork_heights {
            fast_harness.append_headers(0, generate_branch(height, 9000).encode_headers(0..700)).unwrap_err();
        }
        assert_eq!(fast_harness.store.get_halt(), None);
        let blob = fast_harness.store.read_blob("retired-fork").unwrap().unwrap();
        let held = generate_branch(u64::MAX, 11_000);
        let mut harness = Harness::with_headers(&held);
        harness.store.write_blob("retired-fork", &blob).unwrap();
        harness.restart_executor(&held.genesis);
        harness.wait_until(|harness| !harness.fatal_errors.is_empty());
        assert_eq!(harness.store.get_halt().map(|block| block.height), Some(350), "{fork_heights:?}");
    }
}

#[test]
fn fork_of_retired_validators_halts_no_start_that_has_lost_their_handover() {
    let (held, branch) = (generate_chain(u64::MAX), generate_chain(50));
    let mut harness = Harness::with_headers(&held);
    harness.append_headers(0, branch.encode_headers(0..700)).unwrap_err();
    let mut killed_harness = Harness::new(&held.genesis);
    killed_harness.append_headers(0, held.encode_headers(0..100)).unwrap();
    let blob = harness.store.read_blob("retired-fork").unwrap().unwrap();
    killed_harness
        .store
        .write_blob("retired-fork", &blob)
        .and_then(|()| killed_harness.store.sync())
        .unwrap();
    let directory = killed_harness.into_directory();
    let config = ImportConfig {
        genesis: held.genesis,
        data_directory: directory.path().into(),
        slice_id: None,
        inputs: Vec::new(),
        memory_limit_bytes: 0,
    };
    assert_eq!(import_blocks(config, |_| {}).unwrap().next_height, 100);
}

#[test]
fn second_fork_of_retired_validators_does_not_replace_the_evidence_of_the_first() {
    let mut harness = Harness::with_headers(&generate_chain(u64::MAX));
    for fork_height in [50, 60] {
        let result = harness.append_headers(0, generate_chain(fork_height).encode_headers(0..200));
        assert!(
            matches!(result, Err(JobError::UncertifiedConflict { held_headers: Some(_), .. })),
            "{result:?}"
        );
    }
    let text = std::fs::read_to_string(harness.directory.path().join("fork-evidence.retired")).unwrap();
    assert!(text.contains("at height 50"), "{text}");
}

#[test]
fn current_validators_are_not_recorded_as_retired_if_a_later_certificate_is_false() {
    let mut batch = HeaderBatch::from_records(generate_chain(50).get_records(0..200)).unwrap();
    batch.certificates.last_mut().unwrap().1 = batch.certificates[0].1.clone();
    let mut harness = start_node_before_handover();
    let result = harness.append_headers(0, postcard::to_vec(&batch).unwrap());
    assert!(matches!(result, Err(JobError::Conflict(_))), "{result:?}");
    assert!(!harness.directory.path().join("fork-evidence.retired").exists());
}

/// Asserts that `branch` halts a node from `start` as one batch, and also at the height that its last header leads to.
fn assert_halts(start: impl Fn() -> Harness, branch: &Chain) {
    let mut harness = start();
    let next_height = harness.next_height;
    let result = harness.append_headers(next_height - 1, branch.encode_headers(next_height - 1..next_height));
    let Err(JobError::UncertifiedConflict { probe_height, .. }) = result else { panic!("got {result:?}") };
    let probed_heights = probe_height..(probe_height + 1).next_multiple_of(100);
    for (mut harness, heights) in [(harness, probed_heights), (start(), 0..next_height)] {
        let result = harness.append_headers(heights.start, branch.encode_headers(heights.clone()));
        assert!(matches!(result, Err(JobError::Conflict(_))), "heights {heights:?}: {result:?}");
    }
}

/// The held chain has its second validators from height 300 on, and the branch from 200 to 399.
#[test]
fn current_validators_halt_a_node_although_retired_ones_began_their_branch() {
    assert_halts(|| start_node(500), &generate_rotating_chain(50, 200));
}

/// Returns 1,100 blocks of the standard ledger, whose validator changes alternate between a replacement and a handover.
fn generate_chain_with_replacements(change_interval: u64) -> Chain {
    let parameters = ChainParameters { validator_count: 6, ..Default::default() };
    let mut builder =
        reference::ChainBuilder::with_replacements(&parameters, change_interval.try_into().unwrap()).unwrap();
    let genesis = builder.get_genesis().clone();
    let append_block =
        |height: u64| builder.append_block((height + 1) * 5000, vec![0].into(), height % 100 == 99);
    Chain { genesis, records: (0..1100).map(append_block).collect(), epochs: Vec::new() }
}

/// The held chain has its second term from height 600 on, with a replacement at 900. The branch has that term from 512 to 1,023.
#[test]
fn current_validators_halt_a_node_whose_tip_has_a_replacement() {
    let [held, branch] = [300, 256].map(generate_chain_with_replacements);
    let mut harness = Harness::new(&held.genesis);
    for heights in [0..600, 600..1100] {
        harness.append_headers(heights.start, held.encode_headers(heights)).unwrap();
    }
    let probe_result = harness.append_headers(1099, branch.encode_headers(1099..1100));
    let batch_result = harness.append_headers(200, branch.encode_headers(200..1100));
    assert!(
        matches!(
            (&probe_result, &batch_result),
            (Err(JobError::UncertifiedConflict { probe_height: 600, .. }), Err(JobError::Conflict(_)))
        ),
        "{probe_result:?}, {batch_result:?}"
    );
}

/// Returns a node with 257 headers, which has halted on height 199 of `generate_chain(150)` and was cleared.
fn start_cleared_node() -> Harness {
    let mut harness = start_node(257);
    harness.append_headers(199, generate_chain(150).encode_headers(199..200)).unwrap_err();
    clear_halt(&harness.store, None).unwrap().pin.unwrap();
    harness
}

#[test]
fn third_branch_that_hands_over_above_the_pin_halts_the_node() {
    let (mut harness, branch) = (start_cleared_node(), generate_rotating_chain(220, 250));
    let result = harness.append_headers(256, branch.encode_headers(256..257));
    assert!(matches!(result, Err(JobError::UncertifiedConflict { probe_height: 198, .. })), "{result:?}");
    harness.append_headers(198, branch.encode_headers(198..200)).unwrap();
    for (mut harness, heights) in [(harness, 210..250), (start_cleared_node(), 0..257)] {
        let result = harness.append_headers(heights.start, branch.encode_headers(heights));
        assert!(matches!(result, Err(JobError::Conflict(_))), "{result:?}");
    }
}

#[test]
fn cleared_branch_is_not_recorded_once_its_validators_have_retired() {
    let mut harness = start_cleared_node();
    harness.append_headers(257, generate_chain(u64::MAX).encode_headers(257..400)).unwrap();
    let result = harness.append_headers(199, generate_chain(150).encode_headers(199..200));
    assert_eq!(result, Err(JobError::ClearedConflict { probe_height: None, common_end_height: 0 }));
    assert!(!harness.directory.path().join("fork-evidence.retired").exists());
}

#[test]
fn current_validators_halt_a_node_that_lost_a_segment() {
    for heights in [257..BLOCK_COUNT, 940..BLOCK_COUNT] {
        let (harness, result) = offer_fork(&generate_chain(u64::MAX), 950, heights);
        assert!(matches!(result, Err(JobError::Conflict(_))), "{result:?}");
        cistern_node::internal::check_not_halted(&harness.store).unwrap_err();
    }
}

#[test]
fn retired_validators_cannot_replace_the_first_of_several_lost_segments() {
    let chain = generate_chain(u64::MAX);
    let mut harness = Harness::with_headers(&chain);
    harness.store.sync().unwrap();
    std::fs::write(harness.directory.path().join("headers/0000000000.pack"), "").unwrap();
    harness.store.check_integrity().unwrap();
    harness.serve_request(Request::Headers { heights: 0..BLOCK_COUNT }).unwrap_err();
    assert_eq!(harness.next_height, 0);

    harness.append_headers(0, generate_chain(100).encode_headers(0..257)).unwrap();
    harness.store.read_headers(200..201).unwrap_err();
    harness.append_headers(257, chain.encode_headers(257..BLOCK_COUNT)).unwrap();
    harness.append_headers(0, generate_chain(100).encode_headers(0..257)).unwrap_err();
    for heights in [0..257, 257..513, 513..769] {
        assert_eq!(harness.next_height, heights.start);
        harness.append_headers(heights.start, chain.encode_headers(heights)).unwrap();
    }
    assert_eq!((harness.next_height, harness.fatal_errors.len()), (BLOCK_COUNT, 0));
    assert_eq!(harness.store.check_integrity().unwrap().header_count, BLOCK_COUNT);
}

#[test]
fn small_submissions_restore_a_segment_of_retired_validators() {
    let chain = generate_chain(u64::MAX);
    let mut harness = Harness::with_blocks(&chain);
    harness.damage_file("headers");
    harness.store.scrub_headers(0..BLOCK_COUNT).unwrap_err();
    for (heights, next_height) in [(350..400, 257), (257..300, 300), (300..400, 400), (400..500, 500)] {
        let expected = SubmitError::Gap { first_height: heights.start, next_height };
        assert_eq!(harness.submit_blocks(chain.encode_stream(heights)), Err(expected));
    }
    assert_eq!(harness.submit_blocks(chain.encode_stream(500..600)), Ok(BLOCK_COUNT));
    assert_eq!(harness.store.check_integrity().unwrap().body_count, BLOCK_COUNT);
}

#[test]
fn header_of_a_delivered_block_survives_a_kill() {
    let (chain, (sink, _receiver)) = (Chain::new(), create_channel_sink());
    let mut harness = Harness::new(&chain.genesis);
    harness.append_headers(0, chain.encode_headers(0..10)).unwrap();
    harness.store.sync().unwrap();
    harness.append_headers(10, chain.encode_headers(10..20)).unwrap();
    harness.store_bodies(10..11, chain.concatenate_bodies(10..11)).unwrap();
    harness.executor.add_stream(StreamId::OUTPUT, sink);
    assert_eq!(harness.deliver_blocks(10..11, BlockOrigin::Raw), (11, Ok(())));
    assert_eq!(Store::open_read_only(&harness.directory, &chain.genesis).unwrap().get_next_height(), 20);
}

#[test]
fn blocks_with_durable_headers_are_delivered_if_later_headers_cannot_be_synced() {
    let (chain, (sink, _receiver)) = (Chain::new(), create_channel_sink());
    let mut harness = Harness::new(&chain.genesis);
    harness.append_headers(0, chain.encode_headers(0..10)).unwrap();
    harness.store.sync().unwrap();
    harness.append_headers(10, chain.encode_headers(10..20)).unwrap();
    harness.store_bodies(9..11, chain.concatenate_bodies(9..11)).unwrap();
    harness.file_system.is_full.store(true, Ordering::SeqCst);
    harness.executor.add_stream(StreamId::OUTPUT, sink);
    let (next_height, result) = harness.deliver_blocks(9..11, BlockOrigin::Raw);
    assert_eq!((next_height, result.is_err()), (10, true));
}
