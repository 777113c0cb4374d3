//! The checker accepts true data, and fails on each planted fault.

use std::fs;
use std::ops::Range;
use std::time::Instant;

use cistern_code::{BufferPool, DropletId};
use cistern_scenario::chain::{EpochEncoder, TrueChain};
use cistern_scenario::checks::{StatusSample, ViolationKind, check_readiness};
use cistern_scenario::spec::Scenario;
use cistern_store::Store;
use cistern_testnet::checker::{
    DropletDigests, OutputProgress, PRUNE_GRACE_PERIOD, StoredNode, check_output, check_storage, list_files,
};
use tempfile::TempDir;

const SLICE_ID: u32 = 5;

/// Two epochs of history, of 17 blocks each. Equal block sizes give every seed the same droplet size.
fn generate_chain(seed: u64) -> TrueChain {
    let text = r#"
        timeout_s = 1
        group = [{ name = "honest", count = 1, state = "stored" }]
        [ledger]
        history_bytes = "35 MB"
        block_bytes = "1 MB"
        block_interval_ms = 1000
        epoch_bytes = "16 MiB"
        min_saved_slices = 1
    "#;
    TrueChain::generate(seed, &Scenario::parse(text).unwrap().ledger).unwrap()
}

fn write_stream(chain: &TrueChain, heights: impl IntoIterator<Item = u64>) -> Vec<u8> {
    let mut stream = Vec::new();
    heights.into_iter().for_each(|height| chain.write_record(height, &mut stream));
    stream
}

/// Checks the outputs of consecutive processes, and returns the length of the delivered prefix.
fn check_streams(chain: &TrueChain, streams: &[&[u8]]) -> Result<u64, ViolationKind> {
    let progress = OutputProgress::new(0..chain.get_block_count());
    for stream in streams {
        check_output(chain, &progress, *stream).map_err(|finding| finding.kind)?;
    }
    Ok(progress.get_next_height())
}

#[test]
fn output_may_be_cut_off_and_repeat_after_a_restart() {
    let chain = generate_chain(1);
    let (first, second) = (write_stream(&chain, 0..5), write_stream(&chain, 2..34));
    assert_eq!(check_streams(&chain, &[&first[..first.len() - 1]]), Ok(4));
    assert_eq!(check_streams(&chain, &[&first[..first.len() - 1], &second]), Ok(34));
}

#[test]
fn output_with_a_wrong_byte_fails() {
    let chain = generate_chain(1);
    let stream = write_stream(&chain, 0..2);
    // The timestamp, the certificate's count, a signature, the first body, and the last byte.
    for offset in [8, 84, 100, 500_000, stream.len() - 1] {
        let mut stream = stream.clone();
        stream[offset] ^= 1;
        assert_eq!(check_streams(&chain, &[&stream]), Err(ViolationKind::WrongBlock), "offset {offset}");
    }
    let foreign_stream = write_stream(&generate_chain(2), 0..2);
    assert_eq!(check_streams(&chain, &[&foreign_stream]), Err(ViolationKind::WrongBlock));
}

#[test]
fn omitted_certificate_is_a_violation() {
    let chain = generate_chain(1);
    let write_uncertified = |height| {
        let (header, mut record) = (chain.get_block(height).unwrap().header, Vec::new());
        chain.get_genesis().ledger.write_record_prefix(&header, None, &mut record);
        [record, chain.get_bodies().generate_body(height, header.body_length)].concat()
    };
    assert!(chain.get_block(16).unwrap().certificate.is_some());
    assert_eq!(
        check_streams(&chain, &[&write_stream(&chain, 0..16), &write_uncertified(16)]),
        Err(ViolationKind::WrongBlock)
    );
    assert_eq!(check_streams(&chain, &[&write_uncertified(0)]), Err(ViolationKind::WrongBlock));
}

#[test]
fn output_with_a_gap_fails() {
    let chain = generate_chain(1);
    for heights in [vec![0, 1, 3], vec![1, 2], vec![0, 1, 1]] {
        assert_eq!(check_streams(&chain, &[&write_stream(&chain, heights)]), Err(ViolationKind::Gap));
    }
    let (first, second) = (write_stream(&chain, 0..2), write_stream(&chain, 3..4));
    assert_eq!(check_streams(&chain, &[&first, &second]), Err(ViolationKind::Gap));
}

#[test]
fn ready_more_than_20_blocks_behind_fails() {
    let check = |ready, delivered_height| {
        let status = StatusSample { ready, delivered_height, ..StatusSample::default() };
        check_readiness(&status, 100, 102).map_err(|finding| finding.kind)
    };
    assert_eq!(check(true, Some(79)), Ok(()));
    assert_eq!(check(true, Some(101)), Ok(()));
    assert_eq!(check(false, None), Ok(()));
    assert_eq!(check(true, Some(78)), Err(ViolationKind::FalseReady));
    assert_eq!(check(true, None), Err(ViolationKind::FalseReady));
    assert_eq!(check(false, Some(102)), Err(ViolationKind::WrongBlock));
}

/// A data directory with the headers of its chain, and the slice of both epochs of history.
struct StoredFixture {
    chain: TrueChain,
    store: Store,
    directory: TempDir,
    start_time: Instant,
}

impl StoredFixture {
    fn new() -> Self {
        let (chain, directory) = (generate_chain(1), TempDir::new().unwrap());
        let store = Store::open(directory.path(), chain.get_genesis()).unwrap();
        store.set_slice_id(SLICE_ID).unwrap();
        store.append_headers(&chain.verify_headers(chain.get_block_count()).unwrap()).unwrap();
        let fixture = Self { chain, store, directory, start_time: Instant::now() };
        (0..2).for_each(|epoch| fixture.write_slice(&fixture.chain, epoch));
        fixture
    }

    fn write_slice(&self, source: &TrueChain, epoch: u64) {
        let pool = BufferPool::new();
        let encoder = EpochEncoder::new(source, &source.get_epochs()[epoch as usize].summary, &pool).unwrap();
        self.store
            .write_slice(epoch, &encoder.encode_droplets(DropletId::list_slice(SLICE_ID)).unwrap())
            .unwrap();
    }

    fn write_bodies(&self, heights: Range<u64>) {
        heights.for_each(|height| self.store.write_body(&self.chain.verify_body(height).unwrap()).unwrap());
    }

    fn list_violations(&self, may_be_damaged: bool, end_time: Instant) -> Vec<ViolationKind> {
        self.check_node(self.describe_node(may_be_damaged), end_time)
    }

    fn describe_node(&self, may_be_damaged: bool) -> StoredNode {
        StoredNode {
            directory: self.directory.path().to_owned(),
            required_block_count: self.chain.get_history_block_count(),
            required_raw_heights: Default::default(),
            old_tail: Default::default(),
            may_be_damaged,
            is_dialable: true,
            up_since: Some(self.start_time),
        }
    }

    fn check_node(&self, node: StoredNode, end_time: Instant) -> Vec<ViolationKind> {
        self.store.sync().unwrap();
        let results = check_storage(&self.chain, &DropletDigests::default(), &[node], end_time).unwrap();
        results[0].findings.iter().map(|finding| finding.kind).collect()
    }

    fn get_largest_file(&self) -> std::path::PathBuf {
        list_files(self.directory.path()).into_iter().max_by_key(|(_, byte_count)| *byte_count).unwrap().0
    }
}

#[test]
fn wrong_stored_droplet_with_a_valid_checksum_fails() {
    let fixture = StoredFixture::new();
    assert_eq!(fixture.list_violations(false, Instant::now()), []);
    fixture.write_slice(&generate_chain(2), 1);
    assert_eq!(fixture.list_violations(true, Instant::now()), [ViolationKind::WrongStoredData]);
}

#[test]
fn damaged_droplet_fails_unless_an_event_damaged_it() {
    let fixture = StoredFixture::new();
    let path = fixture.get_largest_file();
    let mut bytes = fs::read(&path).unwrap();
    bytes[100_000] ^= 1;
    fs::write(path, bytes).unwrap();
    assert_eq!(fixture.list_violations(false, Instant::now()), [ViolationKind::WrongStoredData]);
    assert_eq!(fixture.list_violations(true, Instant::now()), []);
}

#[test]
fn missing_slice_fails() {
    let fixture = StoredFixture::new();
    fs::remove_file(fixture.get_largest_file()).unwrap();
    assert_eq!(fixture.list_violations(false, Instant::now()), [ViolationKind::LostData]);
}

#[test]
fn posted_block_that_is_not_stored_fails() {
    let fixture = StoredFixture::new();
    let node = StoredNode {
        required_raw_heights: std::iter::once(34..36).collect(),
        ..fixture.describe_node(false)
    };
    let now_ms = cistern_scenario::chain::get_unix_ms();
    (0..2).for_each(|index| fixture.chain.append_live_block(now_ms - (2 - index) * 1000));
    fixture.store.append_headers(&fixture.chain.verify_headers(36).unwrap()).unwrap();
    fixture.write_bodies(34..35);
    assert_eq!(fixture.check_node(node.clone(), Instant::now()), [ViolationKind::LostData]);
    fixture.write_bodies(35..36);
    assert_eq!(fixture.check_node(node, Instant::now()), []);
}

#[test]
fn oversized_directory_fails() {
    let fixture = StoredFixture::new();
    fs::write(fixture.directory.path().join("padding"), vec![1; 1_300_000]).unwrap();
    assert_eq!(fixture.list_violations(false, Instant::now()), [ViolationKind::DiskUse]);
}

#[test]
fn raw_blocks_of_a_saved_epoch_fail_after_the_grace_period() {
    let fixture = StoredFixture::new();
    let now_ms = cistern_scenario::chain::get_unix_ms();
    (0..17).for_each(|index| fixture.chain.append_live_block(now_ms - (17 - index) * 1000));
    fixture.store.append_headers(&fixture.chain.verify_headers(51).unwrap()).unwrap();
    fixture.write_bodies(34..51);
    let late_time = Instant::now() + PRUNE_GRACE_PERIOD;
    assert_eq!(fixture.list_violations(false, late_time), [], "no node holds a slice of the epoch");

    fixture.write_slice(&fixture.chain, 2);
    assert_eq!(fixture.list_violations(false, Instant::now()), []);
    assert_eq!(
        fixture.list_violations(false, late_time),
        [ViolationKind::UnprunedEpoch, ViolationKind::DiskUse]
    );
    fixture.store.prune_epoch(2).unwrap();
    assert_eq!(fixture.list_violations(false, late_time), []);
}

#[test]
fn old_tail_fails_once_its_epoch_has_a_slice() {
    let (chain, directory) = (generate_chain(1), TempDir::new().unwrap());
    let store = Store::open(directory.path(), chain.get_genesis()).unwrap();
    store.set_slice_id(SLICE_ID).unwrap();
    store.append_headers(&chain.verify_headers(chain.get_block_count()).unwrap()).unwrap();
    let fixture = StoredFixture { chain, store, directory, start_time: Instant::now() };
    fixture.write_bodies(0..2);
    let list_violations = || {
        let node = StoredNode {
            required_block_count: 2,
            old_tail: std::iter::once(0..2).collect(),
            ..fixture.describe_node(false)
        };
        fixture.check_node(node, fixture.start_time + PRUNE_GRACE_PERIOD)
    };
    assert_eq!(list_violations(), []);
    fixture.write_slice(&fixture.chain, 0);
    assert!(list_violations().contains(&ViolationKind::UnprunedEpoch));
}
