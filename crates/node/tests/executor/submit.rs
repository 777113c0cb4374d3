//! What a submission stores, and where it tells the ledger to continue.

use std::io::{self, Cursor, Read, Seek, SeekFrom};
use std::sync::atomic::Ordering;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use cistern_ledger::reference::ChainBuilder;
use cistern_ledger::{ChainParameters, VerifiedBody};
use cistern_node::SubmitError;
use cistern_protocol::{BlockOrigin, Job, Outcome};
use cistern_store::Store;
use rangemap::RangeSet;

use crate::chain::{BLOCK_COUNT, Chain};
use crate::harness::Harness;

/// Returns a node that has marked every sealed epoch as saved, and has pruned it.
fn create_pruned_node(chain: &Chain) -> Harness {
    let mut harness = Harness::with_blocks(chain);
    for epoch in 0..chain.epochs.len() as u64 {
        harness.run_job(Job::StoreSlice { epoch, slice: 0, origin: BlockOrigin::Raw });
        harness.store.mark_epochs_saved(epoch..epoch + 1).unwrap();
        harness.store.prune_epoch(epoch).unwrap();
    }
    harness
}

#[test]
fn next_height_is_the_first_missing_body_and_not_the_first_missing_header() {
    let chain = Chain::new();
    let mut harness = Harness::new(&chain.genesis);
    harness.append_headers(0, chain.encode_headers(0..500)).unwrap();
    assert_eq!(harness.submit_blocks(chain.encode_stream(0..10)), Ok(10));
    assert_eq!(harness.submit_blocks(chain.encode_stream(500..510)), Ok(10));
    assert_eq!(
        harness.submit_blocks(chain.encode_stream(600..610)),
        Err(SubmitError::Gap { first_height: 600, next_height: 10 })
    );
    assert_eq!(harness.submit_blocks(chain.encode_stream(10..500)), Ok(510));
}

#[test]
fn ledger_that_obeys_next_height_restores_every_lost_epoch() {
    let chain = Chain::new();
    let mut harness = create_pruned_node(&chain);
    // The first epoch arrives from a peer, so no submission clears the mark of the second.
    let heights = chain.epochs[0].get_heights();
    harness.store_bodies(heights.clone(), chain.concatenate_bodies(heights)).unwrap();
    let mut next_height = 0;
    while next_height < BLOCK_COUNT {
        let end_height = (next_height + 1).next_multiple_of(10);
        next_height = harness.submit_blocks(chain.encode_stream(next_height..end_height)).unwrap();
    }
    let store = Store::open_read_only(&harness.directory, &chain.genesis).unwrap();
    assert_eq!(store.get_raw_heights(), RangeSet::from_iter(Some(0..BLOCK_COUNT)));
    assert_eq!(store.get_saved_epochs(), RangeSet::new());
}

#[test]
fn repeated_pruned_block_does_not_send_the_ledger_at_the_tip_back() {
    let chain = Chain::new();
    let mut harness = create_pruned_node(&chain);
    let tip_records = chain.encode_stream(BLOCK_COUNT - 10..BLOCK_COUNT);
    assert_eq!(harness.submit_blocks(tip_records.clone()), Ok(BLOCK_COUNT));
    assert_eq!(harness.submit_blocks(chain.encode_stream(0..10)), Ok(10));
    assert_eq!(harness.submit_blocks(tip_records), Ok(BLOCK_COUNT));
}

#[test]
fn submission_of_several_groups_is_stored_whole_and_may_not_skip_between_them() {
    let mut builder = ChainBuilder::new(&ChainParameters::default()).unwrap();
    let records =
        (0..30_000).map(|height| builder.append_block(height * 60_000, vec![1].into(), height % 100 == 99));
    let chain =
        Chain { records: records.collect(), genesis: builder.get_genesis().clone(), epochs: Vec::new() };
    let mut harness = Harness::new(&chain.genesis);
    assert_eq!(harness.submit_blocks(chain.encode_stream(0..30_000)), Ok(30_000));
    let records = [chain.encode_stream(0..20_000), chain.encode_stream(25_000..30_000)].concat();
    assert!(matches!(harness.submit_blocks(records), Err(SubmitError::Invalid(_))));
}

#[test]
fn ledger_is_sent_back_to_a_damaged_body_although_its_epoch_has_a_slice() {
    let chain = Chain::new();
    let mut harness = Harness::with_blocks(&chain);
    let epoch_count = harness.store.get_epoch_count();
    (0..epoch_count).for_each(|epoch| harness.store_slice(epoch, 0, BlockOrigin::Raw).unwrap());
    harness.damage_file("raw");
    harness.store.check_integrity().unwrap();
    let lost_height = harness.store.get_lost_raw_heights().first().unwrap().start;
    assert!(harness.store.find_epoch(lost_height).is_some());
    assert_eq!(harness.submit_blocks(chain.encode_stream(BLOCK_COUNT - 1..BLOCK_COUNT)), Ok(lost_height));
}

#[test]
fn groups_before_a_false_body_are_stored_and_a_failed_write_precedes_its_error() {
    const BODY_BYTES: usize = 1 << 20;
    let mut builder = ChainBuilder::new(&ChainParameters::default()).unwrap();
    let records = (0..8)
        .map(|height| builder.append_block(height * 60_000, vec![height as u8; BODY_BYTES].into(), true));
    let chain =
        Chain { records: records.collect(), genesis: builder.get_genesis().clone(), epochs: Vec::new() };
    let encode_with_false_end = |heights| {
        let mut records = chain.encode_stream(heights);
        *records.last_mut().unwrap() ^= 1;
        records
    };
    let mut harness = Harness::new(&chain.genesis);
    harness.file_system.is_full.store(true, Ordering::SeqCst);
    assert!(matches!(harness.submit_blocks(encode_with_false_end(0..4)), Err(SubmitError::Local(_))));
    harness.file_system.is_full.store(false, Ordering::SeqCst);

    assert!(matches!(harness.submit_blocks(encode_with_false_end(0..8)), Err(SubmitError::Invalid(_))));
    assert_eq!(harness.store.get_raw_heights(), RangeSet::from_iter(Some(0..6)));
    assert_eq!(harness.submit_blocks(chain.encode_stream(6..8)), Ok(8));
    for height in 0..8 {
        let body = harness.store.read_body(height, &harness.pool).unwrap().unwrap();
        assert!(body[..] == vec![height as u8; BODY_BYTES], "height {height}");
    }
}

#[test]
fn body_that_is_stored_after_the_sync_is_not_acknowledged() {
    let chain = Chain::new();
    let mut harness = Harness::with_headers(&chain);
    let (store, record) = (Arc::downgrade(&harness.store), &chain.records[10]);
    let body = VerifiedBody::verify(&*chain.genesis.ledger, &record.header, record.body.clone()).unwrap();
    let store_body = move || store.upgrade().into_iter().for_each(|store| store.write_body(&body).unwrap());
    assert!(harness.file_system.probe_hook.set(Box::new(store_body)).is_ok());
    assert_eq!(harness.submit_blocks(chain.encode_stream(0..10)), Ok(10));
    assert_eq!(harness.store.get_raw_heights(), RangeSet::from_iter(Some(0..11)));
    assert_eq!(harness.submit_blocks(chain.encode_stream(0..10)), Ok(11));
}

/// A stream that calls a function at its first read beyond an offset.
struct HookedStream<Hook>(Cursor<Vec<u8>>, Option<(u64, Hook)>);

impl<Hook: FnOnce()> Read for HookedStream<Hook> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if let Some((_, hook)) = self
            .1
            .take_if(|(offset, _)| (*offset..self.0.get_ref().len() as u64).contains(&self.0.position()))
        {
            hook();
        }
        self.0.read(buffer)
    }
}

impl<Hook> Seek for HookedStream<Hook> {
    fn seek(&mut self, position: SeekFrom) -> io::Result<u64> {
        self.0.seek(position)
    }
}

#[test]
fn prune_does_not_fail_a_submission_of_its_epoch() {
    let chain = Chain::new();
    let mut harness = Harness::with_blocks(&chain);
    harness.store_slice(0, 3, BlockOrigin::Raw).unwrap();
    let ((pause_sender, pause_receiver), (resume_sender, resume_receiver)) =
        (mpsc::channel(), mpsc::channel());
    let pause_submission = move || pause_sender.send(()).map(|()| resume_receiver.recv().unwrap()).unwrap();
    // The first groups have been stored when the last ones are read.
    let stream = chain.encode_stream(0..250);
    let hook = (stream.len() as u64 * 9 / 10, pause_submission);
    let (result_sender, result_receiver) = mpsc::channel();
    let stream = HookedStream(Cursor::new(stream), Some(hook));
    harness.executor.submit_blocks(stream, move |result| result_sender.send(result).unwrap());
    pause_receiver.recv().unwrap();
    harness.executor.run_job(crate::decoding::create_prune_job());
    let deadline = Instant::now() + Duration::from_secs(2);
    while harness.store.get_raw_heights().contains(&0) && Instant::now() < deadline {
        std::thread::sleep(Duration::from_millis(10));
    }
    resume_sender.send(()).unwrap();
    assert_eq!(result_receiver.recv().unwrap(), Ok(BLOCK_COUNT));
    assert!(matches!(harness.wait_for_outcome(), Outcome::Pruned { epoch: 0, result: Ok(()) }));
    assert!(harness.store.get_saved_epochs().contains(&0));
}
