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
use cistern_ledger::{BlockId, Ledger, Parsed};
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
/// A stream's open file keeps its disk space if the cache evicts it.
const MAX_STREAMED_BODY_BYTES: u64 = 4 << 20;
/// Streams of bodies over this fraction of the memory limit leave no room for the single reads of further ranges.
const STREAMED_BODY_MEMORY_DIVISOR: u64 = 64;

struct Index {
    /// The disk space of each file.
    files: LruCache<BlockId, u64>,
    byte_count: u64,
}

pub(crate) struct ReadCache {
    directory: PathBuf,
    limit_bytes: u64,
    max_entry_count: usize,
    /// A range reads larger bodies one at a time.
    pub(crate) max_streamed_body_bytes: u64,
    /// The free space that the cache leaves to the store.
    reserved_bytes: u64,
    index: Mutex<Index>,
    /// Held by [`Self::write_record`]. A read would take its unfinished file for a damaged one.
    write_lock: Mutex<()>,
}

impl ReadCache {
    /// Indexes the files of earlier runs, and deletes those beyond the limit. Returns `None` if the cache is off.
    pub(crate) fn open(config: &NodeConfig, store: &Store) -> Option<Arc<Self>> {
        let cache = Self {
            directory: store.get_directory_path().join(DIRECTORY_NAME),
            limit_bytes: config.cache_limit_bytes,
            max_entry_count: (config.memory_limit_bytes / LIMIT_BYTES_PER_ENTRY) as usize,
            max_streamed_body_bytes: MAX_STREAMED_BODY_BYTES
                .min(config.memory_limit_bytes / STREAMED_BODY_MEMORY_DIVISOR),
            reserved_bytes: config.genesis.coding.epoch_bytes.saturating_mul(2 * RESERVED_EPOCH_COUNT),
            index: Mutex::new(Index { files: LruCache::unbounded(), byte_count: 0 }),
            write_lock: Mutex::default(),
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
        drop(self.write_lock.lock());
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
    pub(crate) fn write_record(self: &Arc<Self>, id: BlockId, pieces: &[Bytes]) {
        let _guard = self.write_lock.lock();
        let writer = self.create_writer(id, pieces.iter().map(Bytes::len).sum::<usize>() as u64);
        pieces.iter().fold(writer, |writer, piece| writer?.write_piece(piece));
    }

    /// Starts the file of the block `id`, unless it exists or has no room. It blocks on the disk.
    fn create_writer(self: &Arc<Self>, id: BlockId, record_bytes: u64) -> Option<RecordWriter> {
        let file_bytes = record_bytes + blake3::OUT_LEN as u64;
        if file_bytes.next_multiple_of(ALLOCATION_BYTES) > self.limit_bytes || !self.add_entry(id, file_bytes)
        {
            return None;
        }
        let file = self.create_file(id, file_bytes).inspect_err(|error| {
            tracing::debug!(%error, "cannot cache a block");
            self.remove_entry(id);
        });
        let hasher = blake3::Hasher::new_keyed(&id.0);
        Some(RecordWriter { cache: self.clone(), id, file: file.ok()?, hasher, missing_bytes: file_bytes })
    }

    fn create_file(&self, id: BlockId, file_bytes: u64) -> io::Result<File> {
        // Unlike `create_dir_all`, this does not recreate a data directory that has been unmounted.
        _ = fs::create_dir(&self.directory);
        let volume = rustix::fs::statvfs(&self.directory)?;
        if volume.f_bavail.saturating_mul(volume.f_frsize) < self.reserved_bytes.saturating_add(file_bytes) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        File::options().write(true).create(true).truncate(true).mode(0o600).open(self.get_path(id))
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

/// The file of a record that arrives in pieces. It is deleted if the writer is dropped before the last piece.
struct RecordWriter {
    cache: Arc<ReadCache>,
    id: BlockId,
    file: File,
    hasher: blake3::Hasher,
    /// Of the file, so the checksum counts.
    missing_bytes: u64,
}

impl RecordWriter {
    /// Appends `piece`, which must not exceed the record. Returns `None` after the last piece or an error.
    fn write_piece(mut self, piece: &[u8]) -> Option<Self> {
        self.hasher.update(piece);
        self.write_bytes(piece)?;
        if self.missing_bytes > blake3::OUT_LEN as u64 {
            return Some(self);
        }
        self.write_bytes(self.hasher.finalize().as_bytes());
        None
    }

    fn write_bytes(&mut self, bytes: &[u8]) -> Option<()> {
        self.file
            .write_all(bytes)
            .inspect_err(|error| tracing::debug!(%error, "cannot cache a block"))
            .ok()?;
        self.missing_bytes -= bytes.len() as u64;
        Some(())
    }
}

impl Drop for RecordWriter {
    fn drop(&mut self) {
        // Other reads may have evicted the entry before the file was created.
        if self.missing_bytes > 0 || !self.cache.contains(self.id) {
            self.cache.remove_entry(self.id);
        }
    }
}

/// Adds the records of a stream to the cache. It keeps no body in memory, since no budget would count that.
pub(crate) struct StreamWriter {
    cache: Arc<ReadCache>,
    ledger: Arc<dyn Ledger>,
    /// What has arrived of the next record, until its body starts.
    prefix: Vec<u8>,
    missing_body_bytes: u64,
    record_writer: Option<RecordWriter>,
}

impl StreamWriter {
    pub(crate) fn new(cache: Arc<ReadCache>, ledger: Arc<dyn Ledger>) -> Self {
        Self { cache, ledger, prefix: Vec::new(), missing_body_bytes: 0, record_writer: None }
    }

    /// It blocks on the disk.
    pub(crate) fn write_piece(&mut self, mut piece: &[u8]) {
        loop {
            let (bytes, rest) = piece.split_at(self.missing_body_bytes.min(piece.len() as u64) as usize);
            self.record_writer = self.record_writer.take().and_then(|writer| writer.write_piece(bytes));
            (piece, self.missing_body_bytes) = (rest, self.missing_body_bytes - bytes.len() as u64);
            if self.missing_body_bytes > 0 {
                return;
            }
            match self.ledger.parse_record_prefix(&self.prefix) {
                Ok(Parsed::Complete(prefix)) => {
                    self.missing_body_bytes = prefix.header.body_length;
                    let bytes = std::mem::take(&mut self.prefix);
                    let writer = self
                        .cache
                        .create_writer(prefix.header.id, bytes.len() as u64 + self.missing_body_bytes);
                    self.record_writer = writer.and_then(|writer| writer.write_piece(&bytes));
                }
                Ok(Parsed::Incomplete { min_length }) if !piece.is_empty() => {
                    let (bytes, rest) = piece.split_at(piece.len().min(min_length - self.prefix.len()));
                    self.prefix.extend_from_slice(bytes);
                    piece = rest;
                }
                _ => return,
            }
        }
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

#[cfg(test)]
mod tests {
    use cistern_ledger::reference::ChainBuilder;

    use super::*;

    #[test]
    fn stream_writer_puts_each_piece_on_disk_and_keeps_only_whole_records() {
        let mut builder = ChainBuilder::new(&Default::default()).unwrap();
        let ledger = builder.get_genesis().ledger.clone();
        let records = [5000, 0, 1, 9000].map(|length| {
            let (record, mut bytes) =
                (builder.append_block(0, vec![7; length].into(), length > 1), Vec::new());
            cistern_ledger::write_record(&*ledger, &record, &mut bytes);
            (record.header.id, bytes)
        });
        let mut stream = Vec::from_iter(records.iter().flat_map(|(_, bytes)| bytes.clone()));
        stream.pop();
        for piece_bytes in [1, 100, stream.len()] {
            let directory = tempfile::tempdir().unwrap();
            let cache = Arc::new(ReadCache {
                directory: directory.path().into(),
                limit_bytes: 1 << 20,
                max_entry_count: 10,
                max_streamed_body_bytes: MAX_STREAMED_BODY_BYTES,
                reserved_bytes: 0,
                index: Mutex::new(Index { files: LruCache::unbounded(), byte_count: 0 }),
                write_lock: Mutex::default(),
            });
            let mut writer = StreamWriter::new(cache.clone(), ledger.clone());
            stream.chunks(piece_bytes).for_each(|piece| writer.write_piece(piece));
            let (last_id, last_bytes) = &records[3];
            assert_eq!(fs::read(cache.get_path(*last_id)).unwrap(), last_bytes[..last_bytes.len() - 1]);
            drop(writer);
            assert!(!cache.contains(*last_id) && !cache.get_path(*last_id).exists());
            for (id, bytes) in &records[..3] {
                assert_eq!(cache.read_record(*id, |_| true).unwrap(), bytes);
            }
        }
    }
}
