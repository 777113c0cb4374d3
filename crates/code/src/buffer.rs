//! Pooled payload buffers, carved from large memory mappings. See `journal/fast-path.md`.
#![allow(unsafe_code)]

use memmap2::{MmapMut, MmapRaw, UncheckedAdvice};
use parking_lot::Mutex;
use rangemap::RangeSet;
use std::alloc::{Layout, handle_alloc_error};
use std::fs::File;
use std::ops::{Deref, DerefMut, Range};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::{fmt, io, slice};

const SLAB_BYTES: usize = 32 << 20;
/// Smaller buffers come from the global allocator, which recycles them without page faults.
const MIN_POOLED_BYTES: usize = 16 << 10;
/// Sizes are rounded up by at most `2^-SIZE_CLASS_BITS`, so that the slightly different symbol sizes of
/// consecutive epochs fit each other's free ranges.
const SIZE_CLASS_BITS: u32 = 5;
/// A multiple of the page size of every supported platform.
const RELEASE_ALIGNMENT: usize = 64 << 10;
/// The pages of a scratch file are unmapped each time this many of its bytes were accessed.
const MAX_ACCESSED_FILE_BYTES: usize = 8 << 20;

/// One mapping. Each of its bytes is either in `free_ranges` or owned by exactly one [`Buffer`].
struct Slab {
    mapping: MmapRaw,
    free_ranges: Mutex<RangeSet<usize>>,
    is_file_backed: bool,
    /// The bytes of a scratch file that were accessed since its pages were last unmapped.
    accessed_bytes: AtomicUsize,
    /// Whether no range may be allocated any more. It is set while a buffer still owns the range that must
    /// not be reused, so the lock of `free_ranges` orders it before any allocation of that range.
    is_frozen: AtomicBool,
}

impl Slab {
    fn new(mapping: MmapRaw, is_file_backed: bool) -> Arc<Self> {
        let free_ranges = Mutex::new(std::iter::once(0..mapping.len()).collect());
        Arc::new(Self {
            mapping,
            free_ranges,
            is_file_backed,
            accessed_bytes: 0.into(),
            is_frozen: false.into(),
        })
    }

    fn map_anonymous(byte_count: usize) -> Arc<Self> {
        let mapping = MmapMut::map_anon(byte_count).unwrap_or_else(|_| {
            handle_alloc_error(Layout::array::<u8>(byte_count).expect("byte_count is at most isize::MAX"))
        });
        // A kernel without transparent huge pages refuses the advice; the mapping works all the same.
        #[cfg(target_os = "linux")]
        let _ = mapping.advise(memmap2::Advice::HugePage);
        Self::new(mapping.into(), false)
    }

    /// First fit in address order, which keeps the touched part of the pool compact.
    fn allocate_range(self: &Arc<Self>, capacity: usize) -> Option<Storage> {
        let mut free_ranges = self.free_ranges.lock();
        if self.is_frozen.load(Ordering::Relaxed) {
            return None;
        }
        let start = free_ranges.iter().find(|range| range.len() >= capacity)?.start;
        free_ranges.remove(start..start + capacity);
        Some(Storage::Pooled(self.clone(), start..start + capacity))
    }

    /// Bounds the resident pages of a scratch file, provided that each access soon follows its call.
    fn record_access(&self, byte_count: usize) {
        if self.is_file_backed
            && self.accessed_bytes.fetch_add(byte_count, Ordering::Relaxed) >= MAX_ACCESSED_FILE_BYTES
        {
            self.accessed_bytes.store(byte_count, Ordering::Relaxed);
            self.release_pages();
        }
    }

    fn release_pages(&self) {
        let free_ranges = self.free_ranges.lock();
        let release_range = |range: &Range<usize>| {
            let start = range.start.next_multiple_of(RELEASE_ALIGNMENT);
            let byte_count = (range.end - range.end % RELEASE_ALIGNMENT).saturating_sub(start);
            if byte_count > 0 {
                // SAFETY: the pages of a shared file mapping keep their contents. For an anonymous mapping
                // the range is page-aligned and free, and the lock keeps it free. A failure only leaves the
                // pages resident.
                let _ = unsafe {
                    self.mapping.unchecked_advise_range(UncheckedAdvice::DontNeed, start, byte_count)
                };
            }
        };
        if self.is_file_backed {
            release_range(&(0..self.mapping.len()));
        } else {
            free_ranges.iter().for_each(release_range);
        }
    }
}

/// A source of [`Buffer`]s that reuses their memory. Clones share it. The caller enforces any budget.
#[derive(Clone, Default)]
pub struct BufferPool {
    slabs: Arc<Mutex<Vec<Arc<Slab>>>>,
}

impl BufferPool {
    /// Creates a pool of anonymous memory. It maps nothing until the first [`take`](Self::take).
    pub fn new() -> Self {
        Self::default()
    }

    /// Creates a pool whose buffers are pages of `file`, of which about 8 MiB are resident at a time.
    /// Buffers beyond the file's length come from anonymous memory.
    ///
    /// `file` must be writable, unlinked so that nothing else modifies it, and preallocated: a write to a
    /// sparse file on a full disk raises SIGBUS. Size it with [`get_capacity`](Self::get_capacity).
    pub fn from_scratch_file(file: File) -> io::Result<Self> {
        let slab = Slab::new(MmapRaw::map_raw(&file)?, true);
        Ok(Self { slabs: Arc::new(Mutex::new(vec![slab])) })
    }

    /// Returns the bytes that a buffer of `byte_count` bytes occupies: at most 3.2% more.
    pub fn get_capacity(byte_count: usize) -> usize {
        if byte_count < MIN_POOLED_BYTES {
            return byte_count;
        }
        byte_count.next_multiple_of(1 << (byte_count.ilog2() - SIZE_CLASS_BITS))
    }

    /// Returns a buffer of `byte_count` bytes with arbitrary contents.
    pub fn take(&self, byte_count: usize) -> Buffer {
        if byte_count < MIN_POOLED_BYTES {
            return vec![0; byte_count].into();
        }
        let capacity = Self::get_capacity(byte_count);
        let mut slabs = self.slabs.lock();
        let storage = slabs.iter().find_map(|slab| slab.allocate_range(capacity)).unwrap_or_else(|| {
            let slab = slabs.push_mut(Slab::map_anonymous(capacity.max(SLAB_BYTES)));
            slab.allocate_range(capacity).expect("a new slab holds at least `capacity` bytes")
        });
        Buffer { storage, byte_count }
    }

    /// Returns a buffer with a copy of `bytes`.
    pub fn take_copy(&self, bytes: &[u8]) -> Buffer {
        let mut buffer = self.take(bytes.len());
        buffer.copy_from_slice(bytes);
        buffer
    }

    /// Returns the pages that no buffer uses to the operating system, and unmaps the resident pages of a
    /// scratch file. Reusing them costs page faults, so call this when idle, not per epoch.
    pub fn release_idle(&self) {
        let mut slabs = self.slabs.lock();
        slabs.retain(|slab| slab.is_file_backed || Arc::strong_count(slab) > 1);
        slabs.iter().for_each(|slab| slab.release_pages());
    }

    /// Unmaps the slabs that no buffer uses, except the first, which serves steady traffic without faults.
    pub fn release_unused_slabs(&self) {
        let mut is_first = true;
        self.slabs.lock().retain(|slab| std::mem::take(&mut is_first) || Arc::strong_count(slab) > 1);
    }

    /// Returns the address space of all slabs, an upper bound of the pool's resident memory.
    pub fn get_mapped_bytes(&self) -> usize {
        self.slabs.lock().iter().map(|slab| slab.mapping.len()).sum()
    }
}

impl fmt::Debug for BufferPool {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("BufferPool").field("mapped_bytes", &self.get_mapped_bytes()).finish()
    }
}

enum Storage {
    Heap(Vec<u8>),
    Pooled(Arc<Slab>, Range<usize>),
}

/// An owned byte buffer that returns to its pool when dropped.
pub struct Buffer {
    storage: Storage,
    byte_count: usize,
}

impl Buffer {
    /// Shortens the buffer to `byte_count` bytes. Has no effect if it is already shorter.
    pub fn truncate(&mut self, byte_count: usize) {
        self.byte_count = self.byte_count.min(byte_count);
    }

    /// Stops all allocation from the buffer's slab. Returns `false` for heap memory and a scratch file.
    pub(crate) fn freeze_slab(&self) -> bool {
        let Storage::Pooled(slab, _) = &self.storage else { return false };
        slab.is_frozen.store(!slab.is_file_backed, Ordering::Relaxed);
        !slab.is_file_backed
    }
}

impl From<Vec<u8>> for Buffer {
    fn from(bytes: Vec<u8>) -> Self {
        Self { byte_count: bytes.len(), storage: Storage::Heap(bytes) }
    }
}

impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        match &self.storage {
            Storage::Heap(bytes) => &bytes[..self.byte_count],
            Storage::Pooled(slab, range) => {
                slab.record_access(self.byte_count);
                // SAFETY: this buffer alone owns `range`, which is at least `byte_count` long and lies in a
                // mapping that `slab` keeps alive. Mapped pages are always initialized.
                unsafe { slice::from_raw_parts(slab.mapping.as_ptr().add(range.start), self.byte_count) }
            }
        }
    }
}

impl DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        match &mut self.storage {
            Storage::Heap(bytes) => &mut bytes[..self.byte_count],
            Storage::Pooled(slab, range) => {
                slab.record_access(self.byte_count);
                // SAFETY: as in `deref`, and `&mut self` excludes other references to the range.
                unsafe {
                    slice::from_raw_parts_mut(slab.mapping.as_mut_ptr().add(range.start), self.byte_count)
                }
            }
        }
    }
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        if let Storage::Pooled(slab, range) = &self.storage {
            slab.free_ranges.lock().insert(range.clone());
        }
    }
}

impl fmt::Debug for Buffer {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Buffer({} bytes)", self.byte_count)
    }
}
