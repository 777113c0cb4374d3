//! The shards that the executor serves, checks and decodes.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use cistern_code::certificates::{CertificateBundle, CertificateShard, HeightMask, compute_bundle_digest};
use cistern_code::statement::{Topic, VerifiedStatement};
use cistern_ledger::{
    Certificate, ChainParameters, Declarations, Genesis, HeaderBatch, ManifestsTable, Record, reference,
};
use cistern_protocol::{
    BundleRetention, CertificateJob, CertificateOutcome, CertificateResponse, IntervalClaim, IntervalReport,
    Job, JobError, Outcome, Request, ShardSet,
};
use ed25519_dalek::{Signer, SigningKey};

use crate::harness::{Harness, SOURCE};

const MANIFEST_KEY: [u8; 32] = [1; 32];
const SHARD_REQUEST: Request = Request::CertificateShards { intervals: 0..1, sample_offset: None };

/// The fields of one interval of a response: the raw heights, the sample and the shards.
type ShardResponse = (HeightMask, Option<Certificate>, Vec<CertificateShard>);

/// Certified blocks that are so small that their certificates exceed the cap.
struct CertifiedChain {
    genesis: Genesis,
    records: Vec<Record>,
}

impl CertifiedChain {
    fn new() -> Self {
        let keys = vec![hex::encode(SigningKey::from_bytes(&MANIFEST_KEY).verifying_key())];
        let manifests = Some(ManifestsTable { keys, threshold: None }.try_into().unwrap());
        let declarations = Declarations { manifests, ..Default::default() };
        let parameters = ChainParameters { validator_count: 10, declarations, ..Default::default() };
        let mut builder = reference::ChainBuilder::new(&parameters).unwrap();
        let records =
            (0..600).map(|height| builder.append_block(height * 5000, vec![1].into(), true)).collect();
        Self { genesis: builder.get_genesis().clone(), records }
    }

    /// Stores the headers below `next_height`, with no optional certificate but that of the last.
    fn start_harness(&self, next_height: u64) -> Harness {
        let mut records = self.records[..next_height as usize].to_vec();
        for record in records.iter_mut().rev().skip(1).filter(|record| record.header.height % 256 != 0) {
            record.certificate = None;
        }
        let mut harness = Harness::new(&self.genesis);
        harness
            .append_headers(0, postcard::to_vec(&HeaderBatch::from_records(&records).unwrap()).unwrap())
            .unwrap();
        harness
    }

    fn list_certificates(&self, heights: Range<u64>) -> Vec<(u64, Certificate)> {
        heights.map(|height| (height, self.records[height as usize].certificate.clone().unwrap())).collect()
    }

    fn encode_bundle(&self, heights: Range<u64>) -> CertificateBundle {
        CertificateBundle::encode(self.list_certificates(heights).into_iter().collect())
    }

    /// Returns a node without optional certificates that holds the key's signature of `bundle`.
    fn start_joiner(&self, bundle: &CertificateBundle) -> Harness {
        let (harness, key) = (self.start_harness(600), SigningKey::from_bytes(&MANIFEST_KEY));
        let entries = [(0, compute_bundle_digest(&bundle.get_root(), self.records[255].header.id))].into();
        let signer = (key.verifying_key().to_bytes(), Topic::BundleRoot);
        let mut statement =
            harness.store.prepare_statements(signer, &entries, &Default::default()).unwrap().remove(0);
        let message = statement.build_message(self.genesis.ledger.get_chain_id());
        statement.signature = key.sign(&message).to_bytes().to_vec().into();
        harness.store.write_statement(&VerifiedStatement::verify(&self.genesis, statement).unwrap()).unwrap();
        harness
    }

    fn add_certificates(&self, harness: &Harness, heights: Range<u64>) {
        let verified = harness.store.verify_certificates(&self.list_certificates(heights)).unwrap();
        harness.store.write_certificates(&verified).unwrap();
    }
}

fn verify_shards(harness: &mut Harness, payload: Vec<u8>) -> Result<IntervalReport, JobError> {
    let job = CertificateJob::Verify { source: SOURCE, request: SHARD_REQUEST, payload: payload.into() };
    match harness.run_job(Job::Certificate(job)) {
        Outcome::Certificate(CertificateOutcome::Verified { result, .. }) => match result? {
            CertificateResponse::Shards(mut reports) => Ok(reports.remove(0)),
            response => panic!("unexpected {response:?}"),
        },
        outcome => panic!("unexpected {outcome:?}"),
    }
}

fn recover_bundle(
    harness: &mut Harness,
    bundle: &CertificateBundle,
    retention: BundleRetention,
) -> BTreeMap<u64, Certificate> {
    let shards = (100..164).map(|index| bundle.create_shard(index)).collect();
    let shard_sets = vec![ShardSet { sources: vec![SOURCE], shards, retention }];
    match harness.run_job(Job::Certificate(CertificateJob::Recover { interval: 0, shard_sets })) {
        Outcome::Certificate(CertificateOutcome::Recovered { liars, result, .. }) if liars.is_empty() => {
            result.unwrap()
        }
        outcome => panic!("unexpected {outcome:?}"),
    }
}

/// Returns the node's shards after a peer has sent that of `bundle` whose index is `index_offset` above its own.
fn offer_shard(
    harness: &mut Harness,
    bundle: &CertificateBundle,
    index_offset: u16,
) -> Vec<CertificateShard> {
    let shard = bundle.create_shard(harness.store.get_slice_id() as u16 + index_offset);
    let response: ShardResponse = (HeightMask::default(), None, vec![shard]);
    verify_shards(harness, postcard::to_vec(&response).unwrap()).unwrap();
    harness.store.read_interval(0).unwrap().shards
}

#[test]
fn shard_is_copied_only_with_the_signed_root_and_the_index_of_the_slice_id() {
    let chain = CertifiedChain::new();
    let bundle = chain.encode_bundle(1..256);
    assert_eq!(offer_shard(&mut chain.start_harness(600), &bundle, 0), []);
    let mut joiner = chain.start_joiner(&bundle);
    assert_eq!(offer_shard(&mut joiner, &chain.encode_bundle(1..255), 0), []);
    assert_eq!(offer_shard(&mut joiner, &bundle, 1), []);
    assert_eq!(offer_shard(&mut joiner, &bundle, 0).len(), 1);
    assert_eq!(joiner.store.read_bundle_digest(0).unwrap(), None);
    recover_bundle(&mut joiner, &bundle, BundleRetention::None);
    assert!(joiner.store.read_bundle_digest(0).unwrap().is_some());
}

#[test]
fn decoded_bundle_with_a_signed_root_is_kept_as_a_shard_and_removes_no_raw_certificate() {
    let chain = CertifiedChain::new();
    let bundle = chain.encode_bundle(1..256);
    for (held_heights, expected_raw_count) in [(1..1, 0), (1..2, 255)] {
        let mut joiner = chain.start_joiner(&bundle);
        chain.add_certificates(&joiner, held_heights);
        assert_eq!(recover_bundle(&mut joiner, &bundle, BundleRetention::Raw), bundle.certificates);
        let summary = joiner.store.get_interval_summary(0);
        assert_eq!(
            (summary.raw_heights.count_heights(), summary.coded_heights),
            (expected_raw_count, bundle.get_heights())
        );
    }
}

#[test]
fn false_bundle_with_a_signed_root_disables_the_key_and_blames_no_source() {
    let chain = CertifiedChain::new();
    let mut certificates = chain.encode_bundle(1..256).certificates;
    certificates.insert(9, certificates[&8].clone());
    let bundle = CertificateBundle::encode(certificates);
    let mut joiner = chain.start_joiner(&bundle);
    assert_eq!(offer_shard(&mut joiner, &bundle, 0).len(), 1);
    for _ in 0..2 {
        assert!(recover_bundle(&mut joiner, &bundle, BundleRetention::None).is_empty());
        assert!(joiner.store.get_statement_index().is_awaiting_key());
        assert_eq!(offer_shard(&mut joiner, &bundle, 0), []);
    }
}

/// Earlier releases pruned in this way, and their directories have the same files.
#[test]
fn every_bundle_of_an_interval_is_served_and_reported() {
    let chain = CertifiedChain::new();
    let (mut holder, mut reader) = (chain.start_harness(600), chain.start_harness(600));
    let mut roots = Vec::new();
    for heights in (1..241).step_by(30).map(|start| start..start + 30) {
        let bundle = chain.encode_bundle(heights.clone());
        chain.add_certificates(&holder, heights);
        holder.store.prune_certificates(0, &bundle).unwrap();
        roots.push(bundle.get_root());
    }
    roots.sort_unstable();
    let report = verify_shards(&mut reader, holder.serve_request(SHARD_REQUEST).unwrap()).unwrap();
    assert_eq!(Vec::from_iter(report.shards.into_keys()), roots);
}

/// Earlier releases use the first four shards of a response.
#[test]
fn first_four_shards_cover_every_pruned_height_before_during_and_after_a_merge() {
    let chain = CertifiedChain::new();
    let mut holder = chain.start_harness(600);
    let assert_readable = |holder: &mut Harness, expected_shard_count| {
        let (raw_heights, _, shards): ShardResponse =
            postcard::from_bytes(&holder.serve_request(SHARD_REQUEST).unwrap()).unwrap();
        assert_eq!(shards.len(), expected_shard_count);
        assert_eq!(
            shards.iter().take(4).fold(raw_heights, |mask, shard| mask | shard.heights),
            (1..151).collect()
        );
    };
    let bundles = Vec::from_iter((1..121).step_by(30).map(|start| chain.encode_bundle(start..start + 30)));
    bundles.iter().for_each(|bundle| holder.store.prune_certificates(0, bundle).unwrap());
    chain.add_certificates(&holder, 121..151);
    assert_readable(&mut holder, 5);
    bundles.iter().for_each(|bundle| {
        assert_eq!(recover_bundle(&mut holder, bundle, BundleRetention::Raw), bundle.certificates)
    });
    assert_eq!(holder.store.read_certificates(1..151).unwrap(), chain.list_certificates(1..151));
    assert_readable(&mut holder, 5);
    holder.store.prune_certificates(0, &chain.encode_bundle(1..151)).unwrap();
    assert_readable(&mut holder, 1);
}

#[test]
fn bundle_with_a_height_above_the_tip_is_neither_a_lie_nor_a_local_error() {
    let chain = CertifiedChain::new();
    let mut harness = chain.start_harness(100);
    assert!(recover_bundle(&mut harness, &chain.encode_bundle(90..101), BundleRetention::Raw).is_empty());
    assert!(harness.store.read_interval(0).unwrap().shards.is_empty());
    assert_eq!(recover_bundle(&mut harness, &chain.encode_bundle(90..100), BundleRetention::Raw).len(), 10);
}

#[test]
fn shard_that_is_longer_than_the_ledger_allows_is_a_lie() {
    let chain = CertifiedChain::new();
    let mut harness = chain.start_harness(600);
    let forged = CertificateBundle::encode([(1, Certificate(vec![1; 1 << 20].into()))].into());
    let mut verify_bundle = |bundle: &CertificateBundle| {
        let response: ShardResponse = (HeightMask::default(), None, vec![bundle.create_shard(0)]);
        verify_shards(&mut harness, postcard::to_vec(&response).unwrap())
    };
    assert!(matches!(verify_bundle(&forged), Err(JobError::Lie(_))));
    assert!(verify_bundle(&chain.encode_bundle(1..256)).is_ok());
}

/// Each read has the whole file in memory.
#[test]
fn reads_of_a_large_certificate_file_take_turns() {
    let chain = CertifiedChain::new();
    let harness = chain.start_harness(600);
    chain.add_certificates(&harness, 1..256);
    let [reader_count, max_reader_count] = [(); 2].map(|()| Arc::new(AtomicUsize::new(0)));
    let hook_max_count = max_reader_count.clone();
    let count_reader = move || {
        hook_max_count.fetch_max(reader_count.fetch_add(1, Ordering::SeqCst) + 1, Ordering::SeqCst);
        // The delay only lets readers overlap if they can.
        std::thread::sleep(Duration::from_millis(20));
        reader_count.fetch_sub(1, Ordering::SeqCst);
    };
    harness.file_system.open_hook.get_or_init(|| Box::new(count_reader));
    std::thread::scope(|scope| {
        for height in 1..9 {
            let (store, expected) = (&harness.store, chain.list_certificates(height..height + 1));
            scope.spawn(move || assert_eq!(store.read_certificates(height..height + 1).unwrap(), expected));
        }
    });
    assert_eq!(max_reader_count.load(Ordering::SeqCst), 1);
}

#[test]
fn large_file_is_not_read_for_each_request_for_its_shards() {
    const REQUEST_COUNT: usize = 100;
    let chain = CertifiedChain::new();
    let (mut harness, open_count) = (chain.start_harness(600), Arc::new(AtomicUsize::new(0)));
    let hook_count = open_count.clone();
    harness
        .file_system
        .open_hook
        .get_or_init(|| Box::new(move || _ = hook_count.fetch_add(1, Ordering::SeqCst)));
    for end_height in [250, 256] {
        chain.add_certificates(&harness, 1..end_height);
        open_count.store(0, Ordering::SeqCst);
        let expected_root = chain.encode_bundle(1..end_height).get_root();
        for _ in 0..REQUEST_COUNT {
            let payload = harness.serve_request(SHARD_REQUEST).unwrap();
            let (_, _, shards): ShardResponse = postcard::from_bytes(&payload).unwrap();
            assert_eq!(shards[0].compute_root(), expected_root);
        }
        assert!(open_count.load(Ordering::SeqCst) < REQUEST_COUNT);
    }
}

#[test]
fn lost_certificates_stay_claimed_until_they_are_restored() {
    let chain = CertifiedChain::new();
    let mut harness = chain.start_harness(600);
    chain.add_certificates(&harness, 1..256);
    let read_claim = |harness: &mut Harness| {
        let payload = harness.serve_request(Request::CertificateIndex { intervals: 0..1 }).unwrap();
        postcard::from_bytes::<IntervalClaim>(&payload).unwrap()
    };
    let expected = read_claim(&mut harness);

    std::fs::write(harness.directory.path().join("headers/0000000000.certificates"), "damaged").unwrap();
    _ = harness.serve_request(Request::Certificates { interval: 0, heights: !HeightMask::default() });
    assert_eq!(harness.store.find_lost_certificate(0..600), Some(1));

    let encode_payload = |heights: Range<u64>| {
        let entries = chain.list_certificates(heights).into_iter();
        Vec::from_iter(entries.flat_map(|entry| postcard::to_vec(&entry).unwrap()))
    };
    let create_request = |heights| Request::Certificates { interval: 0, heights };
    let loss_claim = IntervalClaim { weight: expected.weight + IntervalClaim::LOSS_WEIGHT, ..expected };
    for end_height in [1, 255, 256] {
        let (request, payload) = (create_request(!HeightMask::default()), encode_payload(1..end_height));
        harness.run_job(Job::Certificate(CertificateJob::Verify {
            source: SOURCE,
            request,
            payload: payload.clone().into(),
        }));
        // A refusal would make the peer delay all its requests, so only the index tells a loss from a denial.
        for (heights, expected_payload) in [
            (!HeightMask::default(), payload),
            (HeightMask::from_iter([0]), Vec::new()),
            (HeightMask::from_iter([255]), encode_payload(255..end_height.max(255))),
        ] {
            assert_eq!(harness.serve_request(create_request(heights)).unwrap()[..], expected_payload[..]);
        }
        let expected_state = if end_height < 256 { (loss_claim, true) } else { (expected, false) };
        assert_eq!((read_claim(&mut harness), harness.has_lost_certificates), expected_state);
    }
}

#[test]
fn copied_shard_stays_unverified_after_the_loss_of_its_statements() {
    let chain = CertifiedChain::new();
    let bundle = chain.encode_bundle(1..256);
    let mut joiner = chain.start_joiner(&bundle);
    assert_eq!(offer_shard(&mut joiner, &bundle, 0).len(), 1);
    joiner.store.sync().unwrap();
    let paths =
        std::fs::read_dir(joiner.directory.path().join("slices")).unwrap().map(|entry| entry.unwrap().path());
    let statement_paths =
        paths.filter(|path| path.extension().is_some_and(|extension| extension == "statements"));
    assert_eq!(statement_paths.map(|path| std::fs::remove_file(path).unwrap()).count(), 1);
    let store = cistern_store::Store::open_read_only(&joiner.directory, &chain.genesis).unwrap();
    assert_eq!(store.read_interval(0).unwrap().shards.len(), 1);
    assert!(store.get_verified_bundles().is_empty());
}
