//! Keeps the bodies of an input that can be read only once, until their epoch's headers are all known.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use cistern_code::{Buffer, BufferPool};

/// A spool file is replaced at this size, so that its space is freed once its blocks are stored.
const SPOOL_FILE_BYTES: u64 = 128 << 20;

/// What a resident body takes besides its bytes: its owner and its location.
const RESIDENT_BODY_OVERHEAD_BYTES: u64 = 384;

/// Holds bodies in memory up to a budget, and beyond it in unnamed files.
pub struct Spool {
    directory: PathBuf,
    pool: BufferPool,
    /// What the resident bodies leave of the budget.
    free_bytes: Arc<AtomicU64>,
    /// The current file and its length.
    file: Option<(Arc<File>, u64)>,
}

/// Its memory or disk space is freed when it is dropped.
#[derive(Clone, Debug)]
pub(super) enum SpooledBody {
    Memory(Bytes),
    File { file: Arc<File>, offset: u64, byte_count: usize },
}

struct ResidentBody {
    buffer: Buffer,
    free_bytes: Arc<AtomicU64>,
}

impl Spool {
    /// Creates a spool that keeps up to `memory_bytes` in memory, and the rest in `directory`.
    pub fn new(directory: PathBuf, memory_bytes: u64) -> Self {
        Self { directory, pool: BufferPool::new(), free_bytes: Arc::new(memory_bytes.into()), file: None }
    }

    /// Takes the next `byte_count` bytes of `reader`. It fails with `UnexpectedEof` if there are fewer.
    pub(super) fn add_body(&mut self, reader: &mut impl Read, byte_count: usize) -> io::Result<SpooledBody> {
        let mut buffer = self.pool.take(byte_count);
        reader.read_exact(&mut buffer)?;
        let capacity = count_resident_bytes(byte_count);
        // Other threads only add to `free_bytes`.
        if capacity <= self.free_bytes.load(Ordering::Relaxed) {
            self.free_bytes.fetch_sub(capacity, Ordering::Relaxed);
            let body = ResidentBody { buffer, free_bytes: self.free_bytes.clone() };
            return Ok(SpooledBody::Memory(Bytes::from_owner(body)));
        }
        let (file, offset) = match self.file.take() {
            Some((file, file_bytes)) if file_bytes < SPOOL_FILE_BYTES => (file, file_bytes),
            _ => (Arc::new(tempfile::tempfile_in(&self.directory)?), 0),
        };
        file.write_all_at(&buffer, offset)?;
        self.file = Some((file.clone(), offset + byte_count as u64));
        Ok(SpooledBody::File { file, offset, byte_count })
    }
}

fn count_resident_bytes(body_bytes: usize) -> u64 {
    BufferPool::get_capacity(body_bytes) as u64 + RESIDENT_BODY_OVERHEAD_BYTES
}

impl SpooledBody {
    /// Whether `other` starts `distance` bytes after the start of this body, in the same file.
    pub(super) fn is_followed_by(&self, other: &Self, distance: u64) -> bool {
        matches!((self, other), (Self::File { file, offset, .. }, Self::File { file: other_file, offset: other_offset, .. })
            if Arc::ptr_eq(file, other_file) && offset + distance == *other_offset)
    }

    /// Returns the body that starts `distance` bytes after the start of this one, if this one is in a file.
    pub(super) fn locate_later_body(&self, distance: u64, byte_count: usize) -> Option<Self> {
        let Self::File { file, offset, .. } = self else { return None };
        Some(Self::File { file: file.clone(), offset: offset + distance, byte_count })
    }

    pub(super) fn read_range(&self, start: u64, output: &mut [u8]) -> io::Result<()> {
        match self {
            Self::Memory(bytes) => io::Read::read_exact(&mut &bytes[start as usize..], output),
            Self::File { file, offset, .. } => file.read_exact_at(output, offset + start),
        }
    }

    pub(super) fn read_bytes(&self, pool: &BufferPool) -> io::Result<Bytes> {
        match self {
            Self::Memory(bytes) => Ok(bytes.clone()),
            Self::File { file, offset, byte_count } => read_file_range(file, *offset, *byte_count, pool),
        }
    }
}

pub(super) fn read_file_range(
    file: &File,
    offset: u64,
    byte_count: usize,
    pool: &BufferPool,
) -> io::Result<Bytes> {
    let mut buffer = pool.take(byte_count);
    file.read_exact_at(&mut buffer, offset)?;
    Ok(Bytes::from_owner(buffer))
}

impl AsRef<[u8]> for ResidentBody {
    fn as_ref(&self) -> &[u8] {
        &self.buffer
    }
}

impl Drop for ResidentBody {
    fn drop(&mut self) {
        self.free_bytes.fetch_add(count_resident_bytes(self.buffer.len()), Ordering::Relaxed);
    }
}
