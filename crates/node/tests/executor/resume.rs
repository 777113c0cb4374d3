//! Verifying, repairing and continuing an output file.

use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::SystemTime;

use cistern_ledger::Record;
use cistern_node::internal::open_output;
use cistern_node::{OutputConfig, OutputTarget};
use cistern_protocol::{BlockOrigin, OutputNeeds, StreamId};
use tempfile::TempDir;

use crate::chain::{BLOCK_COUNT, Chain};
use crate::harness::Harness;

struct OutputFixture {
    chain: Chain,
    harness: Harness,
    path: PathBuf,
    from_height: Option<u64>,
    end_height: u64,
    requires_whole_scan: bool,
    startup_scrub_time: std::time::Duration,
    _directory: TempDir,
}

impl OutputFixture {
    fn new(chain: Chain, create_harness: impl FnOnce(&Chain) -> Harness) -> Self {
        let (harness, directory) = (create_harness(&chain), TempDir::new().unwrap());
        let path = directory.path().join("output.blocks");
        Self {
            chain,
            harness,
            path,
            from_height: None,
            end_height: u64::MAX,
            requires_whole_scan: false,
            startup_scrub_time: std::time::Duration::MAX,
            _directory: directory,
        }
    }

    fn with_blocks() -> Self {
        Self::new(Chain::new(), Harness::with_blocks)
    }

    /// Creates a fixture whose node has written the first 61 blocks to the file.
    fn with_own_file() -> Self {
        let mut fixture = Self::with_blocks();
        fixture.complete_file(61).unwrap();
        fixture
    }

    fn get_offset(&self, height: u64) -> usize {
        self.chain.encode_stream(0..height).len()
    }

    /// Flips a bit at each of `offsets` as decay would.
    fn decay_file(&self, offsets: &[usize]) {
        self.apply_decay(|content| offsets.iter().for_each(|&offset| content[offset] ^= 1));
    }

    /// Applies `edit` to the file, and gives the checkpoint the new file times.
    fn apply_decay(&self, edit: impl FnOnce(&mut [u8])) {
        let encode_times = || {
            let file = fs::metadata(&self.path).unwrap();
            postcard::to_vec(&(file.mtime(), file.mtime_nsec(), file.ctime(), file.ctime_nsec())).unwrap()
        };
        let (old_times, store) = (encode_times(), &self.harness.store);
        let mut content = fs::read(&self.path).unwrap();
        edit(&mut content);
        fs::write(&self.path, content).unwrap();
        let mut checkpoint = store.read_blob("verified-output").unwrap().unwrap();
        let index = checkpoint.windows(old_times.len()).position(|window| window == old_times).unwrap();
        checkpoint.splice(index..index + old_times.len(), encode_times());
        store.write_blob("verified-output", &checkpoint).unwrap();
    }

    /// Returns the needs before the scan.
    fn open_file(&mut self) -> Result<OutputNeeds, String> {
        let config =
            OutputConfig { target: OutputTarget::Path(self.path.clone()), from_height: self.from_height };
        let (mut sink, needs) =
            open_output(&config, self.end_height, &self.chain.genesis, &self.harness.store)
                .map_err(|error| error.to_string())?;
        sink.set_startup_scrub_time(self.startup_scrub_time);
        if self.requires_whole_scan {
            sink.require_whole_scan();
        }
        self.harness.executor.add_stream(StreamId::OUTPUT, sink);
        Ok(needs)
    }

    /// Delivers what the open file needs below `end_height`, restarts the executor, and returns the deliveries.
    fn deliver_needs(&mut self, end_height: u64) -> Result<Vec<Range<u64>>, String> {
        let is_scanned = |needs: &OutputNeeds| !needs.heights.is_empty() || needs.unverified_bytes == 0;
        let (harness, mut deliveries) = (&mut self.harness, Vec::new());
        harness.wait_until(|harness| {
            harness.output_needs.as_ref().is_some_and(is_scanned) || !harness.fatal_errors.is_empty()
        });
        while let Some(OutputNeeds { heights, .. }) = &harness.output_needs
            && let heights = (heights.start..heights.end.min(end_height))
            && !heights.is_empty()
            && harness.fatal_errors.is_empty()
        {
            _ = harness.deliver_blocks(heights.clone(), BlockOrigin::Raw);
            deliveries.push(heights);
        }
        harness.restart_executor(&self.chain.genesis).into_iter().next().map_or(Ok(deliveries), Err)
    }

    fn complete_file(&mut self, end_height: u64) -> Result<Vec<Range<u64>>, String> {
        self.open_file()?;
        self.deliver_needs(end_height)
    }

    /// Returns the delivered heights.
    #[track_caller]
    fn assert_completed(&mut self, content: &[u8], heights: Range<u64>) -> Vec<u64> {
        fs::write(&self.path, content).unwrap();
        let deliveries = self.complete_file(heights.end).unwrap();
        self.chain.assert_stream(&fs::read(&self.path).unwrap(), heights);
        deliveries.into_iter().flatten().collect()
    }

    /// The second attempt shows that a refusal does not make the file the node's own.
    #[track_caller]
    fn assert_refused(&mut self, content: &[u8], expected_cause: &str) {
        fs::write(&self.path, content).unwrap();
        for _ in 0..2 {
            let message = self.complete_file(BLOCK_COUNT).unwrap_err();
            assert!(message.contains(expected_cause), "{message}");
            assert!(fs::read(&self.path).unwrap() == content, "the file changed: {message}");
        }
    }
}

#[test]
fn own_torn_or_zero_filled_tail_is_continued_at_any_offset() {
    let mut fixture = OutputFixture::with_own_file();
    let stream = fixture.chain.encode_stream(0..21);
    // Height 0 starts the file, 3 is empty, and 9 has a certificate.
    for height in [0, 3, 9] {
        let (start, end) = (fixture.get_offset(height), fixture.get_offset(height + 1));
        for cut_offset in (start.max(60)..end.min(start + 320)).step_by(13).chain([end - 3]) {
            for zero_count in [0, 100_000] {
                fixture.assert_completed(&[&stream[..cut_offset], &vec![0; zero_count]].concat(), 0..21);
            }
        }
    }
    fixture.end_height = 5;
    fixture.assert_completed(&stream[..fixture.get_offset(9) + 500], 0..9);
}

#[test]
fn own_file_with_unwritten_pages_is_repaired() {
    let mut fixture = OutputFixture::with_own_file();
    let stream = fs::read(&fixture.path).unwrap();
    for length in [stream.len(), 400_100] {
        let mut content = stream[..length].to_vec();
        content[100_000..400_000].fill(0);
        fixture.assert_completed(&content, 0..61);
    }
}

#[test]
fn torn_record_of_another_writer_is_completed_and_its_zeros_are_refused() {
    let mut fixture = OutputFixture::with_blocks();
    let (stream, offset) = (fixture.chain.encode_stream(0..20), fixture.get_offset(12));
    fixture.assert_refused(&[&stream[..offset], &[0; 5000]].concat(), &format!("truncate --size {offset}"));
    fixture.end_height = 5;
    fixture.assert_refused(&stream[..offset + 200], "above until-height");
    fixture.end_height = u64::MAX;
    for torn_bytes in [1, 50, 200] {
        fixture.path.set_extension(torn_bytes.to_string());
        fixture.assert_completed(&stream[..offset + torn_bytes], 0..20);
    }
}

#[test]
fn flipped_bits_are_repaired_in_place_with_only_their_blocks() {
    let mut fixture = OutputFixture::with_blocks();
    let stream = fixture.chain.encode_stream(0..300);
    let mut content = stream.clone();
    // A body, a height, a body length, a body hash, a signature, and the last body.
    let damage = [(1, 500), (20, 0), (30, 17), (40, 60), (256, 120), (299, 400)];
    damage.iter().for_each(|&(height, index)| content[fixture.get_offset(height) + index] ^= 1);
    assert_eq!(fixture.assert_completed(&content, 0..300), damage.map(|(height, _)| height));
    assert!(fs::read(&fixture.path).unwrap() == stream);
}

#[test]
fn checkpoint_is_trusted_only_while_the_file_is_unchanged() {
    let mut fixture = OutputFixture::with_own_file();
    assert_eq!(fixture.open_file().unwrap().heights, 60..60);
    fixture.deliver_needs(61).unwrap();

    let file = File::options().write(true).open(&fixture.path).unwrap();
    let modification_time = file.metadata().unwrap().modified().unwrap();
    // File times can be as coarse as the kernel's timer tick.
    std::thread::sleep(std::time::Duration::from_millis(20));
    file.write_all_at(b"forged", fixture.get_offset(1) as u64 + 500).unwrap();
    file.set_modified(modification_time).unwrap();
    // A stop before the repair must not forget it.
    assert_eq!(fixture.complete_file(0).unwrap(), []);
    assert_eq!(fixture.complete_file(61).unwrap(), Vec::from_iter(Some(1..2)));
    fixture.chain.assert_stream(&fs::read(&fixture.path).unwrap(), 0..61);
}

#[test]
fn file_that_is_ahead_of_a_new_data_directory_waits_for_the_headers() {
    for (chain, first_height) in [(Chain::new(), 0), (Chain::new(), 120), (Chain::generate_rotating(), 0)] {
        let mut fixture = OutputFixture::new(chain, |chain| Harness::new(&chain.genesis));
        let stream = fixture.chain.encode_stream(first_height..406);
        fs::write(&fixture.path, &stream[..stream.len() - 1]).unwrap();
        fixture.from_height = Some(first_height);
        assert_eq!(fixture.open_file().unwrap().unverified_bytes, stream.len() as u64 - 1);
        fixture.harness.submit_blocks(fixture.chain.encode_stream(0..BLOCK_COUNT)).unwrap();
        assert_eq!(fixture.deliver_needs(BLOCK_COUNT).unwrap(), [405..406, 406..BLOCK_COUNT]);
        fixture.chain.assert_stream(&fs::read(&fixture.path).unwrap(), first_height..BLOCK_COUNT);
    }
}

#[test]
fn foreign_content_is_refused_also_in_place_of_an_own_file() {
    let (other_chain, fork) = (Chain::generate(1, 0), Chain::generate(0, 1));
    for mut fixture in [OutputFixture::with_blocks(), OutputFixture::with_own_file()] {
        for content in [
            b"notes\n".to_vec(),
            b"a long text file\n".repeat(1000),
            vec![0; 3],
            vec![0; 5000],
            [&[0; 200_000][..], b"MAGIC"].concat(),
            [&b"MAGIC"[..], &[0; 5000]].concat(),
            other_chain.encode_stream(0..20),
            other_chain.encode_stream(5..20),
            fork.encode_stream(0..20),
            [fixture.chain.encode_stream(0..10), fork.encode_stream(10..15)].concat(),
            [fixture.chain.encode_stream(0..11), fork.encode_stream(11..12)].concat(),
            [fixture.chain.encode_stream(0..10), fixture.chain.encode_stream(11..20)].concat(),
            [fixture.chain.encode_stream(0..10), fixture.chain.encode_stream(5..20)].concat(),
            [fixture.chain.encode_stream(0..10), b"notes\n".to_vec()].concat(),
        ] {
            fixture.assert_refused(&content, "left unchanged");
        }
    }
}

#[test]
fn missing_checkpoint_certificate_and_false_extra_certificate_are_refused() {
    let mut fixture = OutputFixture::with_blocks();
    for (height, certificate) in [(256, None), (5, fixture.chain.records[9].certificate.clone())] {
        fixture.chain.records[height].certificate = certificate;
        let cause =
            format!("offset {} has an invalid or missing certificate", fixture.get_offset(height as u64));
        fixture.assert_refused(&fixture.chain.encode_stream(0..300), &cause);
    }
}

#[test]
fn file_must_hold_the_requested_heights() {
    let mut fixture = OutputFixture::with_blocks();
    let stream = fixture.chain.encode_stream(10..20);
    for from_height in [None, Some(9), Some(21)] {
        fixture.from_height = from_height;
        fixture.assert_refused(&stream, "starts at height 10");
    }
    for from_height in [Some(10), Some(20), None] {
        fixture.from_height = from_height;
        fixture.assert_completed(&stream, 10..30);
    }
    fixture.end_height = 10;
    fixture.assert_refused(&stream, "starts at height 10");
}

#[test]
fn second_writer_is_refused_also_through_a_symbolic_link() {
    let mut fixture = OutputFixture::new(Chain::new(), Harness::with_headers);
    fixture.open_file().unwrap();
    std::os::unix::fs::symlink(&fixture.path, fixture.path.with_extension("link")).unwrap();
    fixture.path.set_extension("link");
    assert!(fixture.open_file().unwrap_err().contains("another process"));
}

#[test]
fn change_by_another_program_stops_the_node() {
    let mut fixture = OutputFixture::with_blocks();
    let changes: [fn(&PathBuf) -> std::io::Result<()>; 3] = [
        |path| fs::write(path, "notes"),
        |path| File::open(path)?.set_modified(SystemTime::UNIX_EPOCH),
        |path| fs::remove_file(path).and_then(|()| fs::write(path, "")),
    ];
    // With an `end_height` of 0, only the shutdown can notice.
    for (change_file, end_height) in changes.into_iter().flat_map(|change| [(change, 0), (change, 10)]) {
        fs::write(&fixture.path, "").unwrap();
        fixture.open_file().unwrap();
        fixture.harness.wait_until(|harness| harness.output_needs.is_some());
        change_file(&fixture.path).unwrap();
        let content = fs::read(&fixture.path).unwrap();
        assert!(fixture.deliver_needs(end_height).unwrap_err().contains("another program changed"));
        assert_eq!(fs::read(&fixture.path).unwrap(), content);
    }
}

#[test]
fn concurrent_change_that_keeps_the_modification_time_is_repaired_at_the_next_start() {
    let mut fixture = OutputFixture::with_own_file();
    fixture.open_file().unwrap();
    fixture
        .harness
        .wait_until(|harness| harness.output_needs.as_ref().is_some_and(|needs| needs.unverified_bytes == 0));
    let file = File::options().write(true).open(&fixture.path).unwrap();
    let metadata = file.metadata().unwrap();
    file.write_all_at(b"changed", fixture.get_offset(5) as u64 - 7).unwrap();
    // File times advance in ticks of milliseconds.
    while file.set_modified(metadata.modified().unwrap()).and_then(|()| file.metadata()).unwrap().ctime_nsec()
        == metadata.ctime_nsec()
    {}
    fixture.deliver_needs(70).unwrap();
    fixture.complete_file(70).unwrap();
    fixture.chain.assert_stream(&fs::read(&fixture.path).unwrap(), 0..70);
}

#[test]
fn start_repairs_decay_that_changes_no_file_time() {
    let mut fixture = OutputFixture::with_blocks();
    fixture.complete_file(400).unwrap();
    // The second start continues at the cursor of the first, so it must wrap around.
    for heights in [[300, 390], [1, 20]] {
        fixture.decay_file(&[fixture.get_offset(heights[0]) + 500, fixture.get_offset(heights[1])]);
        assert_eq!(fixture.open_file().unwrap().heights, 399..399);
        assert_eq!(fixture.deliver_needs(400).unwrap(), heights.map(|height| height..height + 1));
        fixture.chain.assert_stream(&fs::read(&fixture.path).unwrap(), 0..400);
    }
}

#[test]
fn running_node_repairs_decay_before_it_appends() {
    let mut fixture = OutputFixture::with_blocks();
    fixture.complete_file(400).unwrap();
    // A write to the open file would race with the check of its modification time. The start verifies nothing, so only the
    // scrub of the running node can find the decay.
    let offset = fixture.get_offset(5);
    fixture.apply_decay(|content| content[offset - 7..offset].copy_from_slice(b"decayed"));
    fixture.startup_scrub_time = std::time::Duration::ZERO;
    fixture.open_file().unwrap();
    fixture
        .harness
        .wait_until(|harness| harness.output_needs.as_ref().is_some_and(|needs| needs.heights == (4..5)));
    assert_eq!(fixture.harness.deliver_blocks(400..410, BlockOrigin::Raw), (4, Ok(())));
    assert_eq!(fixture.deliver_needs(410).unwrap(), [4..5, 400..410]);
    fixture.chain.assert_stream(&fs::read(&fixture.path).unwrap(), 0..410);
}

#[test]
fn start_repairs_a_decayed_first_record_and_a_signature_count_of_zero() {
    let mut fixture = OutputFixture::with_blocks();
    fixture.complete_file(400).unwrap();
    let [first_count, last_count] = [9, 399].map(|height| fixture.get_offset(height) + 84);
    for (offset, length, value) in
        [(3, 1, 1), (30, 1, 1), (0, 4096, 0), (first_count, 2, 0), (last_count, 2, 0)]
    {
        fixture.apply_decay(|content| content[offset..][..length].fill(value));
        assert_ne!(fixture.complete_file(400).unwrap(), [], "offset {offset}");
        fixture.chain.assert_stream(&fs::read(&fixture.path).unwrap(), 0..400);
    }
}

#[test]
fn scrub_continues_at_the_saved_cursor() {
    /// The path, the first height, `is_own_file`, the resume position with the length, and the file times.
    type Checkpoint = (std::ffi::OsString, u64, bool, [u64; 3], [i64; 4]);
    let read_checkpoint = |fixture: &OutputFixture| -> (Checkpoint, Option<(usize, u64)>) {
        postcard::from_bytes(&fixture.harness.store.read_blob("verified-output").unwrap().unwrap()).unwrap()
    };
    let mut fixture = OutputFixture::with_blocks();
    fixture.complete_file(400).unwrap();
    // A start makes one pass over a file this small, so it ends within a batch of where it began.
    for (height, expected_heights) in [(0, 399..400), (100, 100..357)] {
        let checkpoint = (read_checkpoint(&fixture).0, Some((fixture.get_offset(height), height)));
        fixture.harness.store.write_blob("verified-output", &postcard::to_vec(&checkpoint).unwrap()).unwrap();
        fixture.complete_file(400).unwrap();
        let (offset, height) = read_checkpoint(&fixture).1.unwrap();
        assert!(expected_heights.contains(&height) && offset == fixture.get_offset(height), "{height}");
    }
}

#[test]
fn whole_scan_verifies_the_records_before_the_checkpoint() {
    let mut fixture = OutputFixture::with_blocks();
    fixture.complete_file(400).unwrap();
    fixture.decay_file(&[fixture.get_offset(300) + 500]);
    fixture.requires_whole_scan = true;
    fixture.open_file().unwrap();
    // The scan has no time limit, unlike the scrub of a start, which reports the height of the checkpoint.
    fixture.harness.wait_until(|harness| harness.output_needs.is_some());
    let needs = fixture.harness.output_needs.clone().unwrap();
    assert!(needs.heights.start < 300 && needs.unverified_bytes > 0, "{needs:?}");
    assert_eq!(fixture.deliver_needs(400).unwrap(), Vec::from_iter(Some(300..301)));
    fixture.chain.assert_stream(&fs::read(&fixture.path).unwrap(), 0..400);
}

#[test]
fn zeros_after_a_header_do_not_remove_its_certificate() {
    let mut fixture = OutputFixture::with_blocks();
    fixture.complete_file(BLOCK_COUNT).unwrap();
    let stream = fs::read(&fixture.path).unwrap();
    let has_certificate =
        |record: &&Record| record.certificate.is_some() && !record.header.height.is_multiple_of(256);
    let find_height = |is_empty| {
        let mut records = fixture.chain.records.iter().filter(has_certificate);
        records.find(|record| record.body.is_empty() == is_empty).unwrap().header.height
    };
    for height in [false, true].map(find_height) {
        let header_end = fixture.get_offset(height) + 84;
        for file_bytes in [header_end + 100, stream.len()] {
            let mut content = stream[..header_end].to_vec();
            content.resize(file_bytes, 0);
            fixture.assert_completed(&content, 0..BLOCK_COUNT);
            assert!(fs::read(&fixture.path).unwrap() == stream, "height {height}, file_bytes {file_bytes}");
        }
    }
}

#[test]
fn flipped_bit_in_the_last_header_of_an_own_file_is_repaired() {
    let mut fixture = OutputFixture::with_own_file();
    // Height 59 has a certificate and no body, and 58 the reverse.
    for end_height in [59, 60] {
        let stream = fixture.chain.encode_stream(0..end_height);
        // The height, the timestamp, the body length, the parent id and the body hash.
        for index in [0, 8, 16, 20, 60] {
            let mut content = stream.clone();
            content[fixture.get_offset(end_height - 1) + index] ^= 1;
            assert_eq!(fixture.assert_completed(&content, 0..end_height), [end_height - 1]);
        }
    }
}

#[test]
fn flipped_bit_in_a_last_record_without_body_and_certificate_is_repaired() {
    let mut fixture = OutputFixture::with_own_file();
    let record = &fixture.chain.records[3];
    assert!(record.body.is_empty() && record.certificate.is_none());
    for index in [0, 8, 16, 20, 60] {
        let mut content = fixture.chain.encode_stream(0..4);
        content[fixture.get_offset(3) + index] ^= 1;
        assert_eq!(fixture.assert_completed(&content, 0..4), [3]);
    }
}

#[test]
fn header_is_repaired_beside_a_certificate_that_the_node_has_dropped() {
    let mut fixture = OutputFixture::with_own_file();
    fixture.chain = Chain::generate_with_unscheduled_certificates();
    let stream = fixture.chain.encode_stream(0..60);
    // The height, the timestamp, the body length, the parent id and the body hash.
    for (height, index) in
        [5, 57].into_iter().flat_map(|height| [0, 8, 16, 20, 60].map(|index| (height, index)))
    {
        let mut content = stream.clone();
        content[fixture.get_offset(height) + index] ^= 1;
        assert_eq!(fixture.assert_completed(&content, 0..60), [height]);
        assert!(fs::read(&fixture.path).unwrap() == stream);
    }
}

#[test]
#[should_panic(expected = "known issue: live_output_not_repaired")]
fn decayed_certificate_that_the_node_has_dropped_is_repaired() {
    let mut fixture = OutputFixture::with_own_file();
    fixture.chain = Chain::generate_with_unscheduled_certificates();
    let mut content = fixture.chain.encode_stream(0..60);
    content[fixture.get_offset(5) + 120] ^= 1;
    fs::write(&fixture.path, content).unwrap();
    fixture.complete_file(60).expect("known issue: live_output_not_repaired");
}

#[test]
fn repair_of_one_record_reads_only_the_large_certificates_near_it() {
    const DAMAGED_HEIGHT: u64 = 5;
    let mut fixture = OutputFixture::new(Chain::generate_with_large_certificates(), Harness::with_blocks);
    let mut content = fixture.chain.encode_stream(0..20);
    // The middle of the record is within a signature.
    content[fixture.get_offset(DAMAGED_HEIGHT).midpoint(fixture.get_offset(DAMAGED_HEIGHT + 1))] ^= 1;
    fs::write(&fixture.path, content).unwrap();
    let open_count = Arc::new(AtomicUsize::new(0));
    let hook_count = open_count.clone();
    // The maintenance thread reads every certificate file on its own schedule.
    let count_open = move || {
        let is_maintenance = std::thread::current().name() == Some("maintenance");
        hook_count.fetch_add(usize::from(!is_maintenance), Ordering::SeqCst);
    };
    assert!(fixture.harness.file_system.open_hook.set(Box::new(count_open)).is_ok());

    fixture.open_file().unwrap();
    let repair_heights = DAMAGED_HEIGHT..DAMAGED_HEIGHT + 1;
    let has_plan = |needs: &OutputNeeds| needs.heights == repair_heights;
    fixture.harness.wait_until(|harness| harness.output_needs.as_ref().is_some_and(has_plan));
    assert_eq!(open_count.load(Ordering::SeqCst), 1, "the plan needs one of the four certificate files");
    fixture.deliver_needs(20).unwrap();
    fixture.chain.assert_stream(&fs::read(&fixture.path).unwrap(), 0..20);
}

#[test]
fn own_file_is_continued_after_outputs_to_seven_other_files() {
    let mut fixture = OutputFixture::with_blocks();
    let own_path = fixture.path.clone();
    fixture.from_height = Some(50);
    fixture.complete_file(61).unwrap();
    fixture.from_height = None;
    let export_files = |fixture: &mut OutputFixture, indexes: &[u8]| {
        for index in indexes {
            fixture.path = own_path.with_extension(index.to_string());
            fixture.complete_file(10).unwrap();
        }
        fixture.path = own_path.clone();
    };

    // A repeated path takes no further entry.
    export_files(&mut fixture, &[0, 1, 2, 3, 4, 5, 6, 6, 0]);
    let mut content = fixture.chain.encode_stream(50..63);
    content.truncate(content.len() - 3);
    content.extend([0; 100_000]);
    fixture.assert_completed(&content, 50..70);

    export_files(&mut fixture, &[0, 1, 2, 3, 4, 5, 6, 7]);
    assert!(fixture.open_file().unwrap_err().contains("starts at height 50"));
}
