//! What the executor tells the protocol about blocks that have no optional certificate.

use std::fs;

use cistern_node::internal::open_output;
use cistern_node::{OutputConfig, OutputTarget};
use cistern_protocol::{BlockOrigin, CertificateJob, CertificateOutcome, Job, Outcome, StreamId};
use tempfile::TempDir;

use crate::chain::Chain;
use crate::harness::Harness;

#[test]
fn handovers_are_listed_on_request() {
    let chain = Chain::generate_rotating();
    let mut harness = Harness::with_headers(&chain);
    let outcome = harness.run_job(Job::Certificate(CertificateJob::FindHandovers(256..512)));
    let Outcome::Certificate(CertificateOutcome::Handovers { interval: 1, heights }) = outcome else {
        panic!("unexpected {outcome:?}");
    };
    let headers = chain.get_records(256..512).iter().map(|record| &record.header);
    let handovers = headers.filter(|header| chain.genesis.ledger.get_handover(header).is_some());
    assert_eq!(heights, handovers.map(|header| header.height).collect());
    assert!(!heights.is_empty());
}

#[test]
fn existing_and_new_records_without_a_certificate_are_reported() {
    let (chain, directory) = (Chain::new(), TempDir::new().unwrap());
    let (mut harness, path) = (Harness::with_blocks(&chain), directory.path().join("output.blocks"));
    fs::write(&path, chain.encode_stream(0..30)).unwrap();
    let config = OutputConfig { target: OutputTarget::Path(path), from_height: None };
    let (sink, _) = open_output(&config, u64::MAX, &chain.genesis, &harness.store).unwrap();
    harness.executor.add_stream(StreamId::OUTPUT, sink);
    harness
        .wait_until(|harness| harness.output_needs.as_ref().is_some_and(|needs| !needs.heights.is_empty()));
    let list_uncertified = |end_height| {
        let records = chain.get_records(0..end_height).iter().filter(|record| record.certificate.is_none());
        Vec::from_iter(records.map(|record| record.header.height))
    };
    assert_eq!(harness.uncertified_heights, list_uncertified(30));
    assert_eq!(harness.deliver_blocks(30..60, BlockOrigin::Raw), (60, Ok(())));
    assert_eq!(harness.uncertified_heights, list_uncertified(60));
}
