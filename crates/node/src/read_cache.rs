//! Keeps the records that reads have fetched from peers on disk, and evicts the least recently used.
//!
//! ```text
//! read-cache/<block id>.record = record | BLAKE3 of the record, keyed by the block id
//! ```
//!
//! Only verified records enter, and the key binds each to its block. Nothing is synced: a torn, damaged or missing
//! file is a miss.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use bytes::Bytes;
use cistern_ledger::BlockId;
use cistern_protocol::RESERVED_EPOCH_COUNT;
use cistern_store::Store;
use lru::LruCache;
use parking_lot::Mutex;

use crate::config::NodeConfig;

const DIRECTORY_NAME: &str = "read-cache";
const FILE_SUFFIX: &str = ".record";
/// Each file takes whole blocks of the file system.
const ALLOCATION_BYTES: u64 = 4096;
/// The index has one entry of about 100 bytes for this much of the memory limit, so it takes about 1% of that.
const LIMIT_BYTES_PER_ENTRY: u64 = 8192;

struct Index {
    /// The disk space of each file.
    files: LruCache<BlockId, u64>,
    byte_count: u64,
}

pub(crate) struct ReadCache {
    directory: PathBuf,
    limit_bytes: u64,
    max_entry_count: usize,
    /// The free space that the cache leaves to the store.
    reserved_bytes: u64,
    index: Mutex<Index>,
}

impl ReadCache {
    /// Indexes the files of earlier runs, and deletes those beyond the limit. Returns `None` if the cache is off.
    pub(crate) fn open(config: &NodeConfig, store: &Store) -> Option<Arc<Self>> {
        let cache = Self {
            directory: store.get_directory_path().join(DIRECTORY_NAME),
            limit_bytes: config.cache_limit_bytes,
            max_entry_count: (config.memory_limit_bytes / LIMIT_BYTES_PER_ENTRY) as usize,
            reserved_bytes: config.genesis.coding.epoch_bytes.saturating_mul(2 * RESERVED_EPOCH_COUNT),
            index: Mutex::new(Index { files: LruCache::unbounded(), byte_count: 0 }),
        };
        let mut files = list_files(&cache.directory);
        files.sort_unstable();
        files.into_iter().for_each(|(_, id, file_bytes)| _ = cache.add_entry(id, file_bytes));
        (cache.limit_bytes > 0).then(|| Arc::new(cache))
    }

    pub(crate) fn count_bytes(&self) -> u64 {
        self.index.lock().byte_count
    }

    pub(crate) fn contains(&self, id: BlockId) -> bool {
        self.index.lock().files.contains(&id)
    }

    /// Returns the record of the block `id`, if its file is intact and `is_usable` accepts it. It blocks on the disk.
    pub(crate) fn read_record(&self, id: BlockId, is_usable: impl FnOnce(&[u8]) -> bool) -> Option<Bytes> {
        self.index.lock().files.get(&id)?;
        let path = self.get_path(id);
        let record = fs::read(&path).ok().and_then(|mut bytes| {
            let checksum = bytes.split_off(bytes.len().checked_sub(blake3::OUT_LEN)?);
            (blake3::keyed_hash(&id.0, &bytes) == checksum[..] && is_usable(&bytes)).then(|| bytes.into())
        });
        match record {
            // The time orders the files after a restart.
            Some(_) => _ = File::open(&path).and_then(|file| file.set_modified(SystemTime::now())),
            None => self.remove_entry(id),
        }
        record
    }

    /// Adds the verified record of the block `id`, unless the disk is short of space. It blocks on the disk.
    pub(crate) fn write_record(&self, id: BlockId, pieces: &[Bytes]) {
        let file_bytes = (pieces.iter().map(Bytes::len).sum::<usize>() + blake3::OUT_LEN) as u64;
        if file_bytes.next_multiple_of(ALLOCATION_BYTES) <= self.limit_bytes
            && self.add_entry(id, file_bytes)
            && let Err(error) = self.write_file(id, pieces, file_bytes)
        {
            tracing::debug!(%error, "cannot cache a block");
            self.remove_entry(id);
        }
    }

    fn write_file(&self, id: BlockId, pieces: &[Bytes], file_bytes: u64) -> io::Result<()> {
        // Unlike `create_dir_all`, this does not recreate a data directory that has been unmounted.
        _ = fs::create_dir(&self.directory);
        let volume = rustix::fs::statvfs(&self.directory)?;
        if volume.f_bavail.saturating_mul(volume.f_frsize) < self.reserved_bytes.saturating_add(file_bytes) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let mut file =
            File::options().write(true).create(true).truncate(true).mode(0o600).open(self.get_path(id))?;
        let mut hasher = blake3::Hasher::new_keyed(&id.0);
        for piece in pieces {
            hasher.update(piece);
            file.write_all(piece)?;
        }
        file.write_all(hasher.finalize().as_bytes())?;
        if !self.contains(id) {
            // Other reads have evicted the entry meanwhile.
            self.remove_entry(id);
        }
        Ok(())
    }

    /// Returns whether `id` is new. It deletes the files that no longer fit.
    fn add_entry(&self, id: BlockId, file_bytes: u64) -> bool {
        let (mut index, mut evicted_ids) = (self.index.lock(), Vec::new());
        if index.files.contains(&id) {
            return false;
        }
        let disk_bytes = file_bytes.next_multiple_of(ALLOCATION_BYTES);
        index.files.put(id, disk_bytes);
        index.byte_count += disk_bytes;
        while (index.byte_count > self.limit_bytes || index.files.len() > self.max_entry_count)
            && let Some((evicted_id, evicted_bytes)) = index.files.pop_lru()
        {
            index.byte_count -= evicted_bytes;
            evicted_ids.push(evicted_id);
        }
        drop(index);
        evicted_ids.into_iter().for_each(|id| _ = fs::remove_file(self.get_path(id)));
        true
    }

    fn remove_entry(&self, id: BlockId) {
        _ = fs::remove_file(self.get_path(id));
        let mut index = self.index.lock();
        index.byte_count -= index.files.pop(&id).unwrap_or(0);
    }

    fn get_path(&self, id: BlockId) -> PathBuf {
        self.directory.join(format!("{id}{FILE_SUFFIX}"))
    }
}

/// Returns the time of the last use, the block and the length of each file that the cache has named.
fn list_files(directory: &Path) -> Vec<(SystemTime, BlockId, u64)> {
    let describe_file = |entry: io::Result<fs::DirEntry>| {
        let entry = entry.ok()?;
        let id = hex::FromHex::from_hex(entry.file_name().to_str()?.strip_suffix(FILE_SUFFIX)?).ok()?;
        let metadata = entry.metadata().ok()?;
        Some((metadata.modified().ok()?, BlockId(id), metadata.len()))
    };
    fs::read_dir(directory).into_iter().flatten().filter_map(describe_file).collect()
}
