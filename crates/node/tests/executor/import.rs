//! Importing block streams.

use std::io::Write;
use std::ops::Range;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering;
use std::sync::mpsc;
use std::time::Duration;
use std::{fs, thread};

use cistern_code::BufferPool;
use cistern_ledger::{BlockPin, ChainParameters, rotating};
use cistern_node::internal::{
    ArchiveReader, ImportConfig, ImportError, ImportInput, ImportSummary, RecordFault, Spool, StopFlag,
    import_blocks, import_blocks_until, load_stored_state,
};
use cistern_store::{Store, StoreOptions};
use rangemap::RangeSet;
use rustix::fs::{CWD, Mode, mkfifoat};
use tempfile::TempDir;

use crate::chain::{BLOCK_COUNT, Chain};
use crate::harness::Harness;

const SLICE: u32 = 17;

struct Importer {
    chain: Chain,
    input_directory: TempDir,
    data_directory: TempDir,
    memory_limit_bytes: u64,
}

impl Importer {
    fn new() -> Self {
        Self {
            chain: Chain::new(),
            input_directory: TempDir::new().unwrap(),
            data_directory: TempDir::new().unwrap(),
            memory_limit_bytes: 0,
        }
    }

    fn create_config(&self, paths: Vec<PathBuf>) -> ImportConfig {
        ImportConfig {
            genesis: self.chain.genesis.clone(),
            data_directory: self.data_directory.path().into(),
            slice_id: Some(SLICE),
            inputs: paths.into_iter().map(ImportInput::Path).collect(),
            memory_limit_bytes: self.memory_limit_bytes,
        }
    }

    fn import_paths(&self, paths: Vec<PathBuf>) -> Result<ImportSummary, ImportError> {
        let (config, mut last_progress) = (self.create_config(paths), None);
        let summary = import_blocks(config, |progress| last_progress = Some(progress.clone()))?;
        assert!(last_progress.is_none_or(|progress| progress == summary.progress));
        Ok(summary)
    }

    fn import_streams(&self, streams: &[Vec<u8>]) -> Result<ImportSummary, ImportError> {
        let paths: Vec<_> =
            (0..streams.len()).map(|index| self.input_directory.path().join(index.to_string())).collect();
        paths.iter().zip(streams).for_each(|(path, stream)| fs::write(path, stream).unwrap());
        let result = self.import_paths(paths.clone());
        assert!(paths.iter().zip(streams).all(|(path, stream)| fs::read(path).unwrap() == *stream));
        result
    }

    fn import_ranges(
        &self,
        ranges: impl IntoIterator<Item = Range<u64>>,
    ) -> Result<ImportSummary, ImportError> {
        self.import_streams(&Vec::from_iter(
            ranges.into_iter().map(|heights| self.chain.encode_stream(heights)),
        ))
    }

    fn import_range(&self, heights: Range<u64>) -> Result<ImportSummary, ImportError> {
        self.import_ranges([heights])
    }

    fn invert_middle_byte(&self, name: &str) {
        let path = self.data_directory.path().join(name);
        let mut bytes = fs::read(&path).unwrap();
        let index = bytes.len() / 2;
        bytes[index] ^= 0xFF;
        fs::write(path, bytes).unwrap();
    }

    /// Without its superblock a directory requires every body, so an import keeps them.
    fn assert_holds_all_raw(&self) {
        self.assert_holds_prefix(
            BLOCK_COUNT,
            &Vec::from_iter(self.chain.epochs.iter().map(|epoch| epoch.last_height)),
        );
    }

    fn destroy_superblock(&self) {
        for name in ["superblock", "superblock.1", "superblock.2"] {
            fs::write(self.data_directory.path().join(name), "").unwrap();
        }
    }

    fn open_store(&self) -> Store {
        Store::open_read_only(&self.data_directory, &self.chain.genesis).unwrap()
    }

    /// Checks that the directory holds the blocks below `end_height`: sealed epochs as the slice, the rest raw.
    /// The epochs that an earlier import ended in, at one of `previous_end_heights`, must be raw too.
    #[track_caller]
    fn assert_holds_prefix(&self, end_height: u64, previous_end_heights: &[u64]) {
        let store = self.open_store();
        let epochs = Vec::from_iter(self.chain.epochs.iter().filter(|epoch| epoch.last_height < end_height));
        for epoch in &epochs {
            self.chain.assert_slice(&store, epoch.index, SLICE);
            assert!(store.get_verified_epochs().contains(&epoch.index));
        }
        let tail_heights = epochs.last().map_or(0, |epoch| epoch.last_height + 1)..end_height;
        let split_epochs = (epochs.iter().map(|epoch| epoch.get_heights()))
            .filter(|heights| previous_end_heights.iter().any(|height| heights.contains(height)));
        let raw_heights: RangeSet<u64> = split_epochs.chain([tail_heights]).collect();
        // Another thread may have stored the tail before a fault was found.
        assert_eq!(&store.get_raw_heights() & &RangeSet::from_iter(Some(0..end_height + 1)), raw_heights);
        for record in raw_heights.into_iter().flat_map(|heights| self.chain.get_records(heights)) {
            let body = store.read_body(record.header.height, &BufferPool::new()).unwrap().unwrap();
            assert!(*body == *record.body);
        }
    }
}

#[test]
fn import_keeps_slices_and_the_tail_and_a_repeat_changes_nothing() {
    let importer = Importer::new();
    let summary = importer.import_range(0..BLOCK_COUNT).unwrap();
    assert_eq!(
        (summary.next_height, summary.slice_id, summary.progress.encoded_epoch_count),
        (BLOCK_COUNT, SLICE, 3)
    );
    assert_eq!(Some(summary.progress.processed_bytes), summary.progress.total_bytes);
    importer.assert_holds_prefix(BLOCK_COUNT, &[]);

    let repeat = importer.import_range(0..BLOCK_COUNT).unwrap();
    assert_eq!((repeat.progress.encoded_epoch_count, repeat.progress.skipped_epoch_count), (0, 3));
    assert_eq!(repeat.stored_bytes, summary.stored_bytes);
}

#[test]
fn files_may_overlap_and_end_without_a_certificate() {
    let importer = Importer::new();
    let summary = importer.import_ranges([0..105, 105..455, 452..458, 20..30, 0..0, 300..996]).unwrap();
    assert_eq!(
        (summary.next_height, summary.uncertified_heights, summary.progress.block_count),
        (990, 990..996, 990)
    );
    importer.assert_holds_prefix(990, &[]);
}

#[test]
fn later_imports_complete_an_epoch_from_the_raw_tail_and_delete_no_body() {
    let (importer, mut end_heights) = (Importer::new(), Vec::new());
    for (heights, expected_end) in [
        (0..105, 100),
        (100..200, 200),
        (200..450, 450),
        (400..BLOCK_COUNT, BLOCK_COUNT),
        (0..BLOCK_COUNT, BLOCK_COUNT),
    ] {
        assert_eq!(importer.import_range(heights).unwrap().next_height, expected_end);
        importer.assert_holds_prefix(expected_end, &end_heights);
        end_heights.push(expected_end);
    }
}

#[test]
fn submitted_bodies_stay_whether_or_not_the_input_holds_them() {
    for first_height in [0, 100] {
        let mut importer = Importer::new();
        let mut harness = Harness::new(&importer.chain.genesis);
        harness.submit_blocks(importer.chain.encode_stream(0..100)).unwrap();
        std::mem::swap(&mut importer.data_directory, &mut harness.directory);
        drop(harness);
        assert_eq!(importer.import_range(first_height..BLOCK_COUNT).unwrap().raw_epoch_count, 1);
        importer.assert_holds_prefix(BLOCK_COUNT, &[100]);
    }
}

#[test]
fn fifo_is_imported_from_disk_from_memory_and_from_both() {
    // 88 MiB leave the spool 2 MiB, which is less than an epoch.
    for memory_limit_bytes in [0, 88 << 20, u64::MAX] {
        let importer = Importer { memory_limit_bytes, ..Importer::new() };
        let path = importer.input_directory.path().join("fifo");
        mkfifoat(CWD, &path, Mode::RUSR | Mode::WUSR).unwrap();
        let stream = importer.chain.encode_stream(0..BLOCK_COUNT);
        // The writer blocks for good if the import fails before it opens the FIFO, so it is joined last.
        let writer_path = path.clone();
        let writer = thread::spawn(move || fs::write(writer_path, &stream[..stream.len() - 1]));
        let result = importer.import_paths(vec![path]);
        assert!(matches!(result, Err(ImportError::Record { height: Some(999), .. })), "{result:?}");
        writer.join().unwrap().unwrap();
        importer.assert_holds_prefix(990, &[]);
    }
}

#[test]
fn faulty_record_is_named_and_the_import_continues_from_what_was_verified() {
    let chain = Chain::new();
    let (stream, offset) = (chain.encode_stream(0..BLOCK_COUNT), chain.encode_stream(0..419).len());
    let invert_byte = |index: usize| [&stream[..index], &[!stream[index]], &stream[index + 1..]].concat();
    let cases = [
        (stream[..offset + 10].to_vec(), "truncated", 410),
        (stream[..offset + 400].to_vec(), "truncated", 410),
        (invert_byte(offset + 2), "expected height 419", 410),
        (invert_byte(offset + 19), "exceeds max_block_bytes", 410),
        (invert_byte(offset + 30), "expected parent", 410),
        (invert_byte(offset + 100), "invalid certificate", 410),
        (invert_byte(offset + 400), "body hash", 419),
    ];
    for (input, expected_cause, expected_end) in cases {
        let importer = Importer::new();
        let message = importer.import_streams(&[input]).unwrap_err().to_string();
        assert!(
            message.contains(&format!("offset {offset} (height 419)")) && message.contains(expected_cause),
            "{message}"
        );
        importer.assert_holds_prefix(expected_end, &[]);
        importer.import_range(expected_end..BLOCK_COUNT).unwrap();
        importer.assert_holds_prefix(BLOCK_COUNT, &[expected_end]);
    }
}

#[test]
fn gap_fork_and_foreign_chain_are_refused() {
    let importer = Importer::new();
    let message =
        importer.import_streams(&[Chain::generate(1, 0).encode_stream(0..20)]).unwrap_err().to_string();
    assert!(message.contains("expected parent"), "{message}");
    importer.import_range(0..20).unwrap();
    let message = importer.import_range(21..40).unwrap_err().to_string();
    assert!(message.contains("the next height is 20"), "{message}");
    let result = importer.import_streams(&[Chain::generate(0, 1).encode_stream(1..9)]);
    assert!(
        matches!(result, Err(ImportError::Record { cause, .. }) if matches!(*cause, RecordFault::Mismatch { .. }))
    );
    let result = importer.import_streams(&[Chain::generate(0, 1).encode_stream(0..40)]);
    assert!(matches!(result, Err(ImportError::Halted(_))), "{result:?}");
    assert_eq!(importer.open_store().get_raw_heights(), RangeSet::from_iter(Some(0..20)));
}

#[test]
fn missing_input_is_reported_before_the_directory_is_written() {
    let importer = Importer::new();
    let message = importer.import_paths(vec![Path::new("missing.blocks").into()]).unwrap_err().to_string();
    assert!(message.starts_with("cannot read missing.blocks"), "{message}");
    assert_eq!(fs::read_dir(&importer.data_directory).unwrap().count(), 0);
}

#[test]
fn false_body_is_refused_in_a_held_epoch_and_in_each_copy_of_a_block() {
    let chain = Chain::new();
    let corrupt_last_body = |heights: Range<u64>| {
        let mut stream = chain.encode_stream(heights);
        *stream.last_mut().unwrap() ^= 1;
        stream
    };
    // Height 419 has a certificate, and height 415 has none.
    let cases = [
        (BLOCK_COUNT, vec![corrupt_last_body(0..420)], 419),
        (0, vec![chain.encode_stream(0..500), corrupt_last_body(400..420)], 419),
        (0, vec![chain.encode_stream(0..418), corrupt_last_body(412..416)], 415),
        (0, vec![corrupt_last_body(0..416), chain.encode_stream(412..500)], 415),
    ];
    for (held_count, streams, expected_height) in cases {
        let importer = Importer::new();
        importer.import_range(0..held_count).unwrap();
        let message = importer.import_streams(&streams).unwrap_err().to_string();
        assert!(
            message.contains(&format!("(height {expected_height})")) && message.contains("body hash"),
            "{message}"
        );
    }
}

#[test]
fn repeated_import_restores_damaged_headers_bodies_and_slices() {
    let importer = Importer::new();
    importer.import_range(0..BLOCK_COUNT).unwrap();
    for name in ["headers/0000000000.pack", "raw/0000000003.log", "slices/0000000001.slice"] {
        importer.invert_middle_byte(name);
        importer.import_ranges([0..305, 300..BLOCK_COUNT]).unwrap();
        let report = importer.open_store().check_integrity().unwrap();
        assert_eq!((report.header_count, report.damage), (BLOCK_COUNT, vec![]), "{name}");
        importer.assert_holds_prefix(BLOCK_COUNT, &[]);
    }
}

#[test]
fn input_that_ends_within_damaged_headers_restores_those_that_link() {
    // The last id of each epoch is known. The first ends at height 301.
    let epoch_end = (Chain::new().epochs[1].last_height + 1) / 10 * 10;
    for (end_height, linked_count) in [(5, 0), (100, 0), (105, 0), (259, 0), (455, 300), (768, epoch_end)] {
        let importer = Importer::new();
        importer.import_range(0..BLOCK_COUNT).unwrap();
        fs::write(importer.data_directory.path().join("headers/0000000000.pack"), "").unwrap();
        let error = importer.import_range(0..end_height).unwrap_err();
        assert!(error.to_string().contains("must link to the known block"), "{error}");
        importer.open_store().read_headers(0..linked_count).unwrap();
        importer.open_store().read_headers(linked_count..linked_count + 1).unwrap_err();
        importer.import_range(linked_count + 1..linked_count + 2).unwrap_err();

        importer.import_range(linked_count..BLOCK_COUNT).unwrap();
        let report = importer.open_store().check_integrity().unwrap();
        assert_eq!((report.header_count, report.damage), (BLOCK_COUNT, vec![]), "{end_height}");
    }
}

#[test]
fn headers_of_retired_validators_replace_damaged_ones_only_if_they_link_to_an_intact_header() {
    let importer = Importer { chain: Chain::generate_with_retired_validators(0), ..Importer::new() };
    importer.import_range(0..BLOCK_COUNT).unwrap();
    fs::write(importer.data_directory.path().join("headers/0000000000.pack"), "").unwrap();
    for heights in [0..600, 0..800] {
        importer
            .import_streams(&[Chain::generate_with_retired_validators(1).encode_stream(heights)])
            .unwrap_err();
        importer.open_store().read_headers(200..201).unwrap_err();
    }
    importer.import_ranges([0..350, 300..BLOCK_COUNT]).unwrap();
    let report = importer.open_store().check_integrity().unwrap();
    assert_eq!((report.body_count, report.damage), (BLOCK_COUNT, vec![]));
}

fn create_reader<'a>(importer: &'a Importer, store: &'a Store, ranges: &[Range<u64>]) -> ArchiveReader<'a> {
    let inputs = ranges.iter().map(|heights| {
        let path = importer.input_directory.path().join(heights.start.to_string());
        fs::write(&path, importer.chain.encode_stream(heights.clone())).unwrap();
        ImportInput::Path(path)
    });
    let spool = Spool::new(importer.data_directory.path().into(), 0);
    ArchiveReader::new(&importer.chain.genesis, store, inputs.collect(), spool)
}

/// Returns a store that has lost the headers below height 769, whose validators have retired.
fn create_damaged_retired_store() -> (Importer, Store) {
    let importer = Importer { chain: Chain::generate_rotating(), ..Importer::new() };
    let open_store = || Store::open(&importer.data_directory, &importer.chain.genesis).unwrap();
    assert!(create_reader(&importer, &open_store(), &[0..1, 1..BLOCK_COUNT]).all(|run| run.is_ok()));
    fs::write(importer.data_directory.path().join("headers/0000000000.pack"), "").unwrap();
    let store = open_store();
    (importer, store)
}

#[test]
fn headers_of_retired_validators_are_restored_at_the_end_of_each_epoch() {
    let (importer, store) = create_damaged_retired_store();
    let last_height = importer.chain.epochs[0].last_height;
    // The reader fails at the headers after the epoch, which nothing confirms.
    let runs = Vec::from_iter(create_reader(&importer, &store, &[0..100, 100..last_height + 50]));
    assert!(runs.last().unwrap().is_err());
    let damaged_height = store.get_damaged_header_heights().first().unwrap().start;
    assert_eq!(damaged_height, (last_height + 1) / 10 * 10);
}

#[test]
fn records_of_a_file_do_not_wait_for_the_end_of_the_damaged_headers() {
    let (importer, store) = create_damaged_retired_store();
    let mut reader = create_reader(&importer, &store, &[0..600, 550..BLOCK_COUNT]);
    assert_eq!(reader.next().unwrap().unwrap().get_heights(), importer.chain.epochs[0].get_heights());
    assert_eq!(Vec::from_iter(store.get_damaged_header_heights()), Vec::from_iter(Some(513..769)));
    assert!(reader.all(|run| run.is_ok()) && store.get_damaged_header_heights().is_empty());
}

#[test]
fn fork_does_not_replace_damaged_headers() {
    let importer = Importer::new();
    importer.import_range(0..BLOCK_COUNT).unwrap();
    fs::write(importer.data_directory.path().join("headers/0000000000.pack"), "").unwrap();
    let fork = Chain::generate(0, 1);
    let result = importer.import_streams(&[fork.encode_stream(0..BLOCK_COUNT)]);
    assert!(matches!(result, Err(ImportError::Halted(_))), "{result:?}");
    assert_eq!(
        importer.open_store().read_block_id(BLOCK_COUNT - 1).unwrap(),
        Some(importer.chain.records[999].header.id)
    );
}

#[test]
fn repeated_blocks_do_not_discard_their_uncertified_descendants() {
    let importer = Importer { chain: Chain::generate_without_schedule(), ..Importer::new() };
    let mut sparse_chain = Chain::new();
    sparse_chain.records[109].certificate = None;
    let encode_stream = |heights| importer.chain.encode_stream(heights);
    let streams = [
        sparse_chain.encode_stream(0..118),
        encode_stream(102..105),
        encode_stream(105..112),
        encode_stream(118..200),
    ];
    assert_eq!(importer.import_streams(&streams).unwrap().next_height, 200);
    importer.assert_holds_prefix(200, &[]);
}

#[test]
fn abandoned_blocks_below_the_stored_tip_are_accepted_only_if_a_later_input_replaces_them() {
    let importer = Importer::new();
    importer.import_range(0..200).unwrap();
    let import_with_abandoned_blocks = |heights| {
        let abandoned_blocks = Chain::generate(0, 1).encode_stream(100..105);
        importer.import_streams(&[
            importer.chain.encode_stream(0..100),
            abandoned_blocks,
            importer.chain.encode_stream(heights),
        ])
    };
    let result = import_with_abandoned_blocks(101..300);
    assert!(matches!(result, Err(ImportError::Record { height: Some(100), .. })), "{result:?}");
    assert_eq!(import_with_abandoned_blocks(100..300).unwrap().next_height, 300);
}

#[test]
fn abandoned_blocks_at_the_end_of_the_inputs_are_left_out_also_below_the_stored_tip() {
    let importer = Importer::new();
    importer.import_range(0..200).unwrap();
    let streams = [importer.chain.encode_stream(0..100), Chain::generate(0, 1).encode_stream(100..105)];
    let summary = importer.import_streams(&streams).unwrap();
    assert_eq!((summary.uncertified_heights, summary.next_height), (100..105, 200));
}

#[test]
fn assigned_slice_id_is_kept_before_the_first_slice() {
    let importer = Importer::new();
    importer.import_range(0..20).unwrap();
    assert_eq!(load_stored_state(&importer.open_store()).unwrap().slice, Some(SLICE));
    assert_eq!(load_stored_state(&Harness::new(&importer.chain.genesis).store).unwrap().slice, None);
}

#[test]
fn damaged_record_of_the_assigned_slice_id_is_replaced() {
    let importer = Importer::new();
    importer.import_range(0..769).unwrap();
    assert!(importer.open_store().has_slice_files());
    fs::write(importer.data_directory.path().join("blobs/assigned-slice-id"), b"damaged").unwrap();
    importer.import_range(0..769).unwrap();
    assert_eq!(importer.open_store().check_integrity().unwrap().damage.len(), 0);
}

#[test]
fn failed_lookup_of_the_fork_evidence_is_not_a_halt() {
    let importer = Importer::new();
    importer.import_range(0..20).unwrap();
    symlink("fork-evidence", importer.data_directory.path().join("fork-evidence")).unwrap();
    let result = importer.import_range(0..20);
    assert!(matches!(result, Err(ImportError::Store(_))), "{result:?}");
}

#[test]
fn stop_flag_ends_an_import_from_an_open_pipe_with_its_blocks_synced() {
    let (importer, stop_flag) = (Importer::new(), StopFlag::default());
    let path = importer.input_directory.path().join("fifo");
    mkfifoat(CWD, &path, Mode::RUSR | Mode::WUSR).unwrap();
    let (config, is_set) = (importer.create_config(vec![path.clone()]), stop_flag.0.clone());
    let stream = importer.chain.encode_stream(0..769);
    let (exit_sender, exit_receiver) = mpsc::channel();
    // The writer blocks for good if the import fails before it opens the FIFO, so it is joined last.
    let writer = thread::spawn(move || {
        let mut pipe = fs::File::options().write(true).open(path).unwrap();
        pipe.write_all(&stream).unwrap();
        exit_receiver
            .recv_timeout(Duration::from_secs(120))
            .expect("the import must end while the pipe is open")
    });
    // The headers of the second epoch are stored only with the last record, which is a checkpoint.
    let result = import_blocks_until(config, stop_flag, |progress| {
        is_set.store(progress.encoded_epoch_count == 2, Ordering::SeqCst)
    });
    assert!(matches!(result, Err(ImportError::Interrupted)), "{result:?}");
    _ = exit_sender.send(());
    writer.join().unwrap();
    importer.assert_holds_prefix(769, &[]);
}

/// Imports `streams` from FIFOs into the store of [`create_damaged_retired_store`]. Returns the first damaged height
/// after the first run.
fn restore_from_fifos(streams: Vec<Vec<u8>>) -> u64 {
    let (importer, store) = create_damaged_retired_store();
    let inputs = streams.into_iter().enumerate().map(|(index, stream)| {
        let path = importer.input_directory.path().join(format!("{index}.fifo"));
        mkfifoat(CWD, &path, Mode::RUSR | Mode::WUSR).unwrap();
        let input = ImportInput::Path(path.clone());
        thread::spawn(move || fs::write(path, stream));
        input
    });
    let (genesis, pool) = (&importer.chain.genesis, BufferPool::new());
    let spool = Spool::new(importer.data_directory.path().into(), 0);
    let mut runs =
        ArchiveReader::new(genesis, &store, inputs.collect(), spool).map(Result::unwrap).peekable();
    runs.peek();
    let damaged_height = store.get_damaged_header_heights().first().unwrap().start;
    let body_counts =
        runs.map(|run| run.read_bodies(genesis, &store, &pool).map_while(Result::ok).count() as u64);
    assert_eq!(body_counts.sum::<u64>(), BLOCK_COUNT);
    assert!(store.get_damaged_header_heights().is_empty());
    damaged_height
}

#[test]
fn records_of_pipes_wait_only_for_their_checkpoint() {
    let chain = Chain::generate_rotating();
    for ranges in [[0..1, 1..BLOCK_COUNT], [0..600, 550..BLOCK_COUNT], [0..515, 0..BLOCK_COUNT]] {
        let streams = ranges.iter().map(|heights| chain.encode_stream(heights.clone()));
        assert_eq!(restore_from_fifos(streams.collect()), 513, "{ranges:?}");
    }
}

#[test]
fn replacements_that_were_read_ahead_are_stored_only_once_confirmed() {
    let [chain, fork] = [0, 1].map(Chain::generate_with_retired_validators);
    let encode_truncated = |heights| chain.encode_stream(heights).split_last().unwrap().1.to_vec();
    // Each case has the inputs, a part of the error, and whether the damaged headers are restored.
    let cases = [
        (vec![chain.encode_stream(0..700)], "the inputs end before", false),
        (vec![encode_truncated(0..700)], "truncated", false),
        (vec![encode_truncated(0..800)], "truncated", true),
        (vec![chain.encode_stream(0..600), chain.encode_stream(601..BLOCK_COUNT)], "height 601", false),
        (vec![fork.encode_stream(0..600), chain.encode_stream(600..BLOCK_COUNT)], "expected parent", false),
        (vec![fork.encode_stream(0..600), chain.encode_stream(512..BLOCK_COUNT)], "height 512", false),
    ];
    for (streams, expected_cause, is_restored) in cases {
        let importer = Importer { chain: Chain::generate_with_retired_validators(0), ..Importer::new() };
        importer.import_range(0..BLOCK_COUNT).unwrap();
        fs::write(importer.data_directory.path().join("headers/0000000000.pack"), "").unwrap();
        let error = importer.import_streams(&streams).unwrap_err();
        assert!(error.to_string().contains(expected_cause), "{error}");
        assert_eq!(importer.open_store().read_headers(1..2).is_ok(), is_restored, "{error}");
    }
}

#[test]
fn inputs_restore_the_damaged_headers_and_the_slice_of_a_raw_epoch() {
    let importer = Importer::new();
    importer.import_range(0..20).unwrap();
    importer.import_range(20..BLOCK_COUNT).unwrap();
    fs::write(importer.data_directory.path().join("headers/0000000000.pack"), "").unwrap();
    importer.invert_middle_byte("slices/0000000000.slice");
    importer.import_range(0..200).unwrap_err();
    assert_eq!(importer.import_ranges([0..200, 200..BLOCK_COUNT]).unwrap().progress.encoded_epoch_count, 1);
}

#[test]
fn repeated_import_restores_the_verified_marks_of_whole_epochs() {
    let importer = Importer::new();
    importer.import_range(0..BLOCK_COUNT).unwrap();
    importer.destroy_superblock();
    importer.import_range(1..BLOCK_COUNT).unwrap();
    assert_eq!(Vec::from_iter(importer.open_store().get_verified_epochs()), Vec::from_iter(Some(1..3)));
    importer.import_range(0..BLOCK_COUNT).unwrap();
    assert_eq!(Vec::from_iter(importer.open_store().get_verified_epochs()), Vec::from_iter(Some(0..3)));
    importer.assert_holds_all_raw();
}

#[test]
fn import_marks_the_equal_slices_of_an_earlier_release_as_verified() {
    let importer = Importer::new();
    importer.import_range(0..BLOCK_COUNT).unwrap();
    importer.destroy_superblock();
    // Commit ddf3207 records no epoch ids, so its slices are unchecked.
    let blob_paths = fs::read_dir(importer.data_directory.path().join("blobs")).unwrap();
    (blob_paths.map(|entry| entry.unwrap().path()))
        .filter(|path| path.to_string_lossy().contains("epoch-ids-"))
        .for_each(|path| fs::remove_file(path).unwrap());
    importer.import_range(0..BLOCK_COUNT).unwrap();
    importer.assert_holds_all_raw();
}

/// The headers below height 769 are damaged, and the current validators certify those from height 600 on.
#[test]
fn current_certificate_does_not_replace_a_hash_link() {
    let [chain, fork] = [u64::MAX, 500].map(|fork_height| {
        let parameters = ChainParameters { max_block_bytes: 64_000, ..Default::default() };
        let mut builder = rotating::ChainBuilder::new(&parameters, 600.try_into().unwrap()).unwrap();
        let records = (0..BLOCK_COUNT).map(|height| {
            builder.append_block(height * 5000, vec![u8::from(height >= fork_height)].into(), true)
        });
        Chain { records: records.collect(), genesis: builder.get_genesis().clone(), epochs: Vec::new() }
    });
    let importer = Importer { chain, ..Importer::new() };
    importer.import_range(0..BLOCK_COUNT).unwrap();
    fs::write(importer.data_directory.path().join("headers/0000000000.pack"), "").unwrap();
    importer.import_streams(&[fork.encode_stream(0..700)]).unwrap_err();
    importer.open_store().read_headers(500..501).unwrap_err();
    assert_eq!(importer.import_range(0..769).unwrap().progress.block_count, 769);
}

#[test]
fn import_refuses_a_missing_scheduled_certificate_and_counts_unscheduled_ones() {
    let (importer, mut chain) = (Importer::new(), Chain::new());
    chain.records[109].certificate = None;
    let error = importer.import_streams(&[chain.encode_stream(0..200)]).unwrap_err().to_string();
    assert!(error.contains("height 109 has no certificate") && error.contains("[certificates]"), "{error}");

    let chain = Chain::generate_with_unscheduled_certificates();
    let summary =
        importer.import_streams(&[chain.encode_stream(0..300), chain.encode_stream(250..600)]).unwrap();
    assert_eq!(summary.unscheduled_certificate_count, 600 - 60 - 3);
    let store = Store::open(&importer.data_directory, &chain.genesis).unwrap();
    assert_eq!(store.read_certificates(0..600).unwrap().len(), 60 + 3);
}

#[test]
fn stored_blocks_of_a_failed_import_are_first_hand() {
    let importer = Importer { chain: Chain::generate_without_schedule(), ..Importer::new() };
    let mut stream = importer.chain.encode_stream(0..56);
    stream.pop();
    importer.import_streams(&[stream]).unwrap_err();
    importer.import_range(50..100).unwrap();
    let mut harness = Harness::open(importer.data_directory, &importer.chain.genesis, 0);
    harness.wait_until(|harness| !harness.first_hand_heights.is_empty());
    assert_eq!(harness.first_hand_heights, [0..100; 1]);
}

#[test]
fn repeated_record_needs_no_certificate_that_an_earlier_input_had() {
    let importer = Importer::new();
    let mut stripped_chain = Chain::new();
    stripped_chain.records[49].certificate = None;
    let streams = [importer.chain.encode_stream(0..50), stripped_chain.encode_stream(40..100)];
    assert_eq!(importer.import_streams(&streams).unwrap().next_height, 100);
    assert_eq!(importer.open_store().read_certificates(49..50).unwrap().len(), 1);
}

#[test]
fn record_needs_no_certificate_that_a_later_input_has() {
    let importer = Importer::new();
    let mut stripped_chain = Chain::new();
    stripped_chain.records[49].certificate = None;
    let streams = [stripped_chain.encode_stream(0..50), importer.chain.encode_stream(40..100)];
    assert_eq!(importer.import_streams(&streams).unwrap().next_height, 100);
    assert_eq!(importer.open_store().read_certificates(49..50).unwrap().len(), 1);
}

#[test]
fn certificates_of_a_stripped_input_come_from_any_later_files() {
    let (importer, mut stripped_chain) = (Importer::new(), Chain::new());
    stripped_chain.records.iter_mut().skip(9).step_by(10).for_each(|record| record.certificate = None);
    let streams = [
        stripped_chain.encode_stream(0..600),
        stripped_chain.encode_stream(300..600),
        importer.chain.encode_stream(0..400),
        importer.chain.encode_stream(410..600),
    ];
    let message = importer.import_streams(&streams).unwrap_err().to_string();
    assert!(message.contains("(height 409) is invalid"), "{message}");
    let streams = [&streams[..], &[importer.chain.encode_stream(100..410)]].concat();
    // Below a pin, the records are spooled before any is accepted.
    for pin_height in [None, Some(599)] {
        let importer = Importer::new();
        if let Some(height) = pin_height {
            let pin = BlockPin { height, id: importer.chain.records[height as usize].header.id };
            let options = StoreOptions { slice_id: Some(SLICE), ..Default::default() };
            let store = Store::open_with(&importer.data_directory, &importer.chain.genesis, options).unwrap();
            store.set_pin(pin).unwrap();
        }
        let streams = [&streams[..], &[stripped_chain.encode_stream(0..100)]].concat();
        assert_eq!(importer.import_streams(&streams).unwrap().next_height, 600, "{pin_height:?}");
        assert_eq!(importer.open_store().read_certificates(0..600).unwrap().len(), 60 + 3);
    }
}
