//! Continuing an output file.

use std::fs;
use std::path::{Path, PathBuf};

use cistern_protocol::{BlockOrigin, StreamId};
use tempfile::TempDir;

use crate::chain::{BLOCK_COUNT, Chain};
use crate::harness::Harness;
use crate::output::add_output;

fn create_output_path() -> (TempDir, PathBuf) {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("output.blocks");
    (directory, path)
}

/// Returns the height at which `path` continues, and leaves it unlocked.
fn find_next_height(
    harness: &Harness,
    chain: &Chain,
    path: &Path,
    from_height: Option<u64>,
) -> Result<u64, String> {
    let result = add_output(harness, chain, path, from_height);
    harness.executor.remove_stream(StreamId::OUTPUT);
    result.map_err(|error| error.to_string())
}

#[test]
fn torn_or_zero_filled_tail_is_cut_off_at_any_offset() {
    let (chain, (_directory, path)) = (Chain::new(), create_output_path());
    let harness = Harness::with_headers(&chain);
    let stream = chain.encode_stream(0..61);
    // Height 0 starts the file, 3 is empty, 9 has a certificate, and 59 is empty and has one.
    for height in [0, 3, 9, 59] {
        let (start, end) = (chain.encode_stream(0..height).len(), chain.encode_stream(0..height + 1).len());
        for cut_offset in (start..end.min(start + 300)).step_by(7).chain([end - 3]) {
            for zero_count in [0, 100_000] {
                let damaged = [&stream[..cut_offset], &vec![0; zero_count][..]].concat();
                if damaged.starts_with(&stream[..end]) {
                    continue;
                }
                fs::write(&path, &damaged).unwrap();
                let next_height = find_next_height(&harness, &chain, &path, None).unwrap();
                let kept = fs::read(&path).unwrap();
                // Zeros after a whole header are the valid record of an empty block with no certificate.
                assert!(next_height == height || height == 59 && next_height == 60, "offset {cut_offset}");
                chain.assert_stream(&kept, 0..next_height);
            }
        }
    }
}

#[test]
fn records_before_the_checkpoint_are_not_read_and_those_after_it_are_verified() {
    let (chain, (_directory, path)) = (Chain::new(), create_output_path());
    let mut harness = Harness::with_blocks(&chain);
    add_output(&harness, &chain, &path, None).unwrap();
    assert_eq!(harness.deliver_blocks(0..300, BlockOrigin::Raw), (300, Ok(())));
    harness.executor.shutdown();
    let mut bytes = fs::read(&path).unwrap();
    chain.assert_stream(&bytes, 0..300);

    bytes[1_000_000..2_000_000].fill(0);
    let mut later_bytes = chain.encode_stream(300..400);
    later_bytes[chain.encode_stream(300..350).len() + 200] ^= 1;
    fs::write(&path, [bytes, later_bytes].concat()).unwrap();
    assert_eq!(find_next_height(&harness, &chain, &path, None), Ok(350));

    // A file that is shorter than its checkpoint is scanned from the start.
    fs::write(&path, &chain.encode_stream(0..101)[..chain.encode_stream(0..100).len() + 50]).unwrap();
    assert_eq!(find_next_height(&harness, &chain, &path, None), Ok(100));
}

#[test]
fn file_that_is_ahead_of_a_new_data_directory_is_continued() {
    for (chain, first_height) in [(Chain::new(), 0), (Chain::new(), 120), (Chain::generate_rotating(), 0)] {
        let (_directory, path) = create_output_path();
        let stream = chain.encode_stream(first_height..406);
        fs::write(&path, &stream[..stream.len() - 1]).unwrap();
        let mut harness = Harness::new(&chain.genesis);
        assert_eq!(add_output(&harness, &chain, &path, None).unwrap(), 405);
        harness.submit_blocks(chain.encode_stream(0..BLOCK_COUNT)).unwrap();
        assert_eq!(harness.deliver_blocks(405..BLOCK_COUNT, BlockOrigin::Raw), (BLOCK_COUNT, Ok(())));
        chain.assert_stream(&fs::read(&path).unwrap(), first_height..BLOCK_COUNT);
    }
}

#[test]
fn foreign_file_is_refused_and_unchanged() {
    let (chain, other_chain, fork) = (Chain::new(), Chain::generate(1, 0), Chain::generate(0, 1));
    let foreign_contents = [
        b"notes\n".to_vec(),
        b"a long text file\n".repeat(1000),
        vec![0; 5000],
        [&b"MAGIC"[..], &[0; 5000]].concat(),
        other_chain.encode_stream(0..20),
        other_chain.encode_stream(5..20),
    ];
    for harness in [Harness::new(&chain.genesis), Harness::with_headers(&chain)] {
        let fork_stream = (harness.next_height > 0).then(|| fork.encode_stream(0..20));
        for (index, contents) in foreign_contents.iter().chain(&fork_stream).enumerate() {
            let (_directory, path) = create_output_path();
            fs::write(&path, contents).unwrap();
            let message = find_next_height(&harness, &chain, &path, None).unwrap_err();
            assert!(message.contains("not a block stream of this chain"), "contents {index}: {message}");
            assert!(fs::read(&path).unwrap() == *contents, "contents {index} changed");
        }
    }
}

#[test]
fn fork_that_shows_only_after_the_header_sync_is_fatal_and_unchanged() {
    let (chain, (_directory, path)) = (Chain::new(), create_output_path());
    let contents = [Chain::generate(0, 1).encode_stream(0..20), b"torn".to_vec()].concat();
    fs::write(&path, &contents).unwrap();
    let mut harness = Harness::new(&chain.genesis);
    assert_eq!(add_output(&harness, &chain, &path, None).unwrap(), 20);
    harness.submit_blocks(chain.encode_stream(0..40)).unwrap();
    assert!(matches!(harness.deliver_blocks(20..40, BlockOrigin::Raw), (20, Err(_))));
    assert!(harness.fatal_errors[0].contains("not a block stream of this chain"));
    assert!(fs::read(&path).unwrap() == contents);
}

#[test]
fn from_height_must_lie_within_the_file() {
    let (chain, (_directory, path)) = (Chain::new(), create_output_path());
    let harness = Harness::with_headers(&chain);
    assert_eq!(find_next_height(&harness, &chain, &path, Some(10)), Ok(10));
    fs::write(&path, chain.encode_stream(10..20)).unwrap();
    for from_height in [None, Some(10), Some(20)] {
        assert_eq!(find_next_height(&harness, &chain, &path, from_height), Ok(20));
    }
    for from_height in [9, 21] {
        let message = find_next_height(&harness, &chain, &path, Some(from_height)).unwrap_err();
        assert!(message.contains("starts at height 10 and continues at 20"), "{message}");
    }
}

#[test]
fn second_writer_is_refused() {
    let (chain, (_directory, path)) = (Chain::new(), create_output_path());
    let harnesses = [Harness::new(&chain.genesis), Harness::new(&chain.genesis)];
    add_output(&harnesses[0], &chain, &path, None).unwrap();
    assert!(find_next_height(&harnesses[1], &chain, &path, None).unwrap_err().contains("another process"));
}
