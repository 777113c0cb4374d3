//! How the executor applies the certificate schedule.

use cistern_node::internal::open_output;
use cistern_node::{OutputConfig, OutputTarget, SubmitError};
use cistern_protocol::{CertificateJob, CertificateOutcome, IntervalClaim, Job, Outcome, Request, StreamId};

use crate::chain::{BLOCK_COUNT, Chain};
use crate::harness::Harness;

#[test]
fn handovers_are_listed_on_request() {
    let chain = Chain::generate_rotating();
    let mut harness = Harness::with_headers(&chain);
    let outcome = harness.run_job(Job::Certificate(CertificateJob::FindHandovers(256..512)));
    let Outcome::Certificate(CertificateOutcome::Handovers { checked_heights, heights }) = outcome else {
        panic!("unexpected {outcome:?}");
    };
    let headers = chain.get_records(256..512).iter().map(|record| &record.header);
    let handovers = headers.filter(|header| chain.genesis.ledger.get_handover(header).is_some());
    assert_eq!(heights, handovers.map(|header| header.height).collect());
    assert!(!heights.is_empty());
    assert_eq!(checked_heights, 256..512);
}

fn list_certified_heights(harness: &Harness) -> Vec<u64> {
    harness.store.read_certificates(0..harness.next_height).unwrap().iter().map(|entry| entry.0).collect()
}

#[test]
fn submission_without_a_scheduled_certificate_is_refused() {
    let mut chain = Chain::new();
    chain.records[19].certificate = None;
    let mut harness = Harness::new(&chain.genesis);
    let result = harness.submit_blocks(chain.encode_stream(0..30));
    assert!(
        matches!(&result, Err(SubmitError::Invalid(cause)) if cause.contains("height 19 has no")),
        "{result:?}"
    );
    assert_eq!(harness.store.get_next_height(), 0);
}

#[test]
fn unscheduled_certificates_stay_until_a_scheduled_one_covers_them() {
    let chain = Chain::generate_with_unscheduled_certificates();
    let mut harness = Harness::new(&chain.genesis);
    assert_eq!(harness.submit_blocks(chain.encode_stream(0..12)), Ok(12));
    assert_eq!((list_certified_heights(&harness), harness.unscheduled_count), (vec![0, 9, 10, 11], 10));
    assert_eq!(harness.store.get_interval_summary(0).raw_heights, [9].into_iter().collect());
    assert_eq!(harness.submit_blocks(chain.encode_stream(5..21)), Ok(21));
    assert_eq!(list_certified_heights(&harness), [0, 9, 19, 20]);
    assert!(!harness.has_lost_certificates);
}

#[test]
fn scheduled_certificates_that_header_sync_omits_are_needed_and_claimed() {
    for chain in [Chain::new(), Chain::generate_rotating()] {
        let (genesis, records) = (chain.genesis.clone(), chain.records.clone());
        let mut stripped_chain = Chain { genesis, records, epochs: Vec::new() };
        stripped_chain.records[309].certificate = None;
        let mut harness = Harness::with_headers(&stripped_chain);
        assert_eq!((harness.first_missing_certificate, harness.has_lost_certificates), (Some(309), true));
        let index = harness.serve_request(Request::CertificateIndex { intervals: 0..3 }).unwrap();
        let claims: [IntervalClaim; 3] = postcard::from_bytes(&index).unwrap();
        assert_eq!(claims.map(|claim| claim.weight >= IntervalClaim::LOSS_WEIGHT), [false, true, false]);

        harness.submit_blocks(chain.encode_stream(0..300)).unwrap();
        let bodies = chain.get_records(300..310).iter().flat_map(|record| record.body.to_vec());
        harness.store_bodies(300..310, bodies.collect()).unwrap();
        assert_eq!(harness.submit_blocks(chain.encode_stream(310..BLOCK_COUNT)), Ok(309));
        assert_eq!(harness.submit_blocks(chain.encode_stream(309..310)), Ok(BLOCK_COUNT));
        assert_eq!((harness.first_missing_certificate, harness.has_lost_certificates), (None, false));
    }
}

#[test]
fn submitted_blocks_are_first_hand_also_after_a_restart() {
    let chain = Chain::generate_without_schedule();
    let mut harness = Harness::with_headers(&chain);
    for heights in [0..20, 20..30, 50..60] {
        harness.submit_blocks(chain.encode_stream(heights)).unwrap();
    }
    assert_eq!(std::mem::take(&mut harness.first_hand_heights), [0..20, 20..30, 50..60]);
    harness.restart_executor(&chain.genesis);
    harness.wait_until(|harness| !harness.first_hand_heights.is_empty());
    assert_eq!(harness.first_hand_heights, [0..30, 50..60]);
}

#[test]
fn stored_blocks_of_a_failed_submission_are_first_hand() {
    let chain = Chain::generate_without_schedule();
    let (mut harness, mut stream) = (Harness::new(&chain.genesis), chain.encode_stream(0..600));
    *stream.last_mut().unwrap() ^= 1;
    harness.submit_blocks(stream).unwrap_err();
    harness.restart_executor(&chain.genesis);
    harness.first_hand_heights.clear();
    harness.submit_blocks(chain.encode_stream(0..10)).unwrap();
    let held_heights = harness.store.get_raw_heights().get(&0).cloned().unwrap();
    assert!(held_heights.end > 10);
    assert_eq!(harness.first_hand_heights, [held_heights, 0..10]);
}

/// Returns the error with which the scan refuses an output file of `content`, if any.
fn find_scan_error(mut harness: Harness, chain: &Chain, content: Vec<u8>) -> Option<String> {
    let path = harness.scratch_directory.path().join("output.blocks");
    std::fs::write(&path, &content).unwrap();
    let config = OutputConfig { target: OutputTarget::Path(path.clone()), from_height: None };
    let (sink, _) = open_output(&config, u64::MAX, &chain.genesis, &harness.store).unwrap();
    harness.executor.add_stream(StreamId::OUTPUT, sink);
    harness.wait_until(|harness| {
        !harness.fatal_errors.is_empty()
            || harness.output_needs.as_ref().is_some_and(|needs| !needs.heights.is_empty())
    });
    assert!(std::fs::read(path).unwrap() == content);
    harness.fatal_errors.pop()
}

#[test]
fn output_file_is_continued_only_if_it_has_every_required_certificate() {
    let mut stripped_chain = Chain::new();
    stripped_chain.records[19].certificate = None;
    for chain in [Chain::new(), Chain::generate_without_schedule()] {
        assert_eq!(find_scan_error(Harness::with_blocks(&chain), &chain, chain.encode_stream(0..30)), None);
        let error =
            find_scan_error(Harness::with_blocks(&chain), &chain, stripped_chain.encode_stream(0..30))
                .unwrap();
        assert!(error.contains(&format!("truncate --size {}", chain.encode_stream(0..19).len())), "{error}");
    }
    let chain = Chain::generate_without_schedule();
    let error = find_scan_error(Harness::with_headers(&chain), &chain, chain.encode_stream(0..30)).unwrap();
    assert!(error.contains("height 1 ") && error.contains("cistern certificate-schedule"), "{error}");
}
