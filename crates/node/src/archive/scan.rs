//! Imports and indexes the part of an archive that no earlier start has.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use cistern_store::Store;
use parking_lot::Mutex;

use super::index::{ArchiveIndex, FileVersion, IndexedRun, RecordPosition};
use crate::config::NodeConfig;
use crate::import::{
    BlockRun, ImportConfig, ImportError, ImportInput, ImportProgress, ResumePoint, StopFlag,
    import_into_store,
};

/// How often the progress is logged and the index is saved.
const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);

struct Scan {
    index: ArchiveIndex,
    /// The written runs that wait for earlier ones, by their sequence number.
    waiting_runs: BTreeMap<usize, IndexedRun>,
    indexed_count: usize,
    saved_at: Instant,
}

/// Returns the index of all of `config.archive_paths`. After an error, the next call continues near its cause.
pub(super) fn index_archive(config: &NodeConfig, store: &Arc<Store>) -> Result<ArchiveIndex, ImportError> {
    let mut damaged_heights = store.get_damaged_header_heights();
    loop {
        let result = resume_scan(config, store);
        let known_heights = &damaged_heights | &store.get_damaged_header_heights();
        // The next scan starts below the damaged headers that this one has found, and so can restore them.
        if result.is_ok() || known_heights == damaged_heights {
            return result;
        }
        damaged_heights = known_heights;
    }
}

fn resume_scan(config: &NodeConfig, store: &Arc<Store>) -> Result<ArchiveIndex, ImportError> {
    let paths = &config.archive_paths;
    let read_version = |path: &PathBuf| {
        FileVersion::read(path)
            .map_err(|cause| ImportError::Read { input: path.display().to_string(), cause })
    };
    let versions: Vec<_> = paths.iter().map(read_version).collect::<Result<_, _>>()?;
    let count_bytes =
        |versions: &[FileVersion]| versions.iter().map(|version| version.byte_count).sum::<u64>();
    let log_progress = |position: RecordPosition| {
        let byte_count = count_bytes(&versions[..position.file_index]) + position.offset;
        let percent = 100.0 * byte_count as f64 / count_bytes(&versions).max(1) as f64;
        tracing::info!(
            "verified {percent:.1}% of the archive; the node listens at 100%, and resumes if stopped"
        );
    };

    let encoded_epochs = &store.get_slice_epochs() & &store.get_verified_epochs();
    let (damaged_heights, raw_heights) = (store.get_damaged_header_heights(), store.get_raw_heights());
    let is_stored = |heights: &Range<u64>| {
        let is_encoded =
            store.find_epoch(heights.start).is_some_and(|epoch| encoded_epochs.contains(&epoch.index));
        !damaged_heights.overlaps(heights) && (is_encoded || raw_heights.gaps(heights).next().is_none())
    };
    let (index, start) = ArchiveIndex::load(store, versions.clone(), is_stored);
    log_progress(start);
    let import = ImportConfig {
        genesis: config.genesis.clone(),
        data_directory: config.data_directory.clone(),
        slice_id: config.slice_id,
        inputs: paths[start.file_index..].iter().cloned().map(ImportInput::Path).collect(),
        memory_limit_bytes: config.memory_limit_bytes,
    };
    let resume_point = ResumePoint { offset: start.offset, imported_heights: index.iter_heights().collect() };
    // The records of a repeated path come from its first occurrence.
    let indexed_paths = paths.iter().enumerate().skip(start.file_index);
    let file_indices = BTreeMap::from_iter(indexed_paths.rev().map(|(index, path)| (path.as_path(), index)));
    let describe_run = |run: &BlockRun| {
        let records = run.iter_file_records().map(|(path, bytes)| {
            (RecordPosition { file_index: file_indices[path], offset: bytes.start }, bytes.end - bytes.start)
        });
        IndexedRun::new(run.get_heights(), records)
    };
    let scan = Scan { index, waiting_runs: BTreeMap::new(), indexed_count: 0, saved_at: Instant::now() };
    let scan = Mutex::new(scan);
    let add_run = |sequence_number: usize, run: IndexedRun| {
        let (position, scan) = (run.get_first_position(), &mut *scan.lock());
        scan.waiting_runs.insert(sequence_number, run);
        while let Some(run) = scan.waiting_runs.remove(&scan.indexed_count) {
            scan.index.add_run(run);
            scan.indexed_count += 1;
        }
        if scan.saved_at.elapsed() >= PROGRESS_INTERVAL {
            save_index(store, &scan.index);
            scan.saved_at = Instant::now();
            log_progress(position);
        }
        Ok(())
    };
    let progress = (ImportProgress::default(), |_: &ImportProgress| ());
    let result = import_into_store(
        import,
        store,
        resume_point,
        StopFlag::default(),
        progress,
        (describe_run, add_run),
    );
    let index = scan.into_inner().index;
    save_index(store, &index);
    let heights = result?.uncertified_heights;
    if !heights.is_empty() {
        tracing::warn!("left out the heights {heights:?} of the archive, which follow its last certificate");
    }
    Ok(index)
}

/// The index is only a cache, so a node on a full disk starts without saving it.
fn save_index(store: &Store, index: &ArchiveIndex) {
    // An indexed run is not imported again.
    if let Err(error) = store.sync().and_then(|()| index.save(store)) {
        tracing::warn!(
            "cannot save the index of the archive, so the next start may verify more of it: {error}"
        );
    }
}
