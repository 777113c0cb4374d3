//! Pooled payload buffers, carved from large anonymous memory mappings. See `journal/fast-path.md`.
#![expect(unsafe_code, reason = "buffers are disjoint ranges of shared mappings")]

mod slab;

use parking_lot::Mutex;
use slab::{HUGE_PAGE_BYTES, Slab};
use std::ops::{Deref, DerefMut, Range};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::{fmt, slice};

const MAX_SLAB_BYTES: usize = 32 << 20;
/// The last slab of a partition is partly unused, so an epoch spans many.
const SLABS_PER_EPOCH: u64 = 32;
/// Smaller buffers come from the global allocator, which recycles them without page faults.
const MIN_POOLED_BYTES: usize = 16 << 10;
/// Sizes are rounded up by at most `2^-SIZE_CLASS_BITS`, so that the slightly different symbol sizes of
/// consecutive epochs fit each other's free ranges.
const SIZE_CLASS_BITS: u32 = 5;

/// A source of [`Buffer`]s that reuses their memory. Clones share it. The caller enforces any budget.
#[derive(Clone)]
pub struct BufferPool {
    slabs: Arc<Mutex<Vec<Arc<Slab>>>>,
    slab_bytes: usize,
    resident_limit_bytes: usize,
    /// The part of the resident limit that is needed outside the pool.
    reserved_bytes: Arc<AtomicUsize>,
    partition: Option<u64>,
}

impl Default for BufferPool {
    fn default() -> Self {
        Self {
            slabs: Arc::default(),
            slab_bytes: MAX_SLAB_BYTES,
            resident_limit_bytes: usize::MAX,
            reserved_bytes: Arc::default(),
            partition: None,
        }
    }
}

impl BufferPool {
    /// Creates a pool of anonymous memory. It maps nothing until the first [`take`](Self::take).
    pub fn new() -> Self {
        Self::default()
    }

    /// Like [`new`](Self::new), with slabs that suit [partitions](Self::select_partition) of `epoch_bytes`.
    pub fn with_epoch_bytes(epoch_bytes: u64) -> Self {
        let slab_bytes = (epoch_bytes / SLABS_PER_EPOCH).clamp(1, MAX_SLAB_BYTES as u64) as usize;
        Self { slab_bytes: slab_bytes.next_multiple_of(HUGE_PAGE_BYTES), ..Self::default() }
    }

    /// Creates a pool for one buffer at a time. It maps only that much, so a small read clears no huge page.
    pub fn for_single_buffer() -> Self {
        Self { slab_bytes: 0, resident_limit_bytes: 0, ..Self::default() }
    }

    /// Makes the pool release unused pages whenever it grows beyond `limit_bytes`. Only buffers in use exceed that.
    pub fn with_resident_limit(self, limit_bytes: u64) -> Self {
        let slab_bytes = self.slab_bytes.min(Self::with_epoch_bytes(limit_bytes).slab_bytes);
        Self { slab_bytes, resident_limit_bytes: limit_bytes.try_into().unwrap_or(usize::MAX), ..self }
    }

    /// Leaves `byte_count` of the resident limit to other memory, such as socket buffers, until the next call.
    pub fn set_reserved_bytes(&self, byte_count: u64) {
        // The reservation moves in steps, so that most calls do not visit the slabs.
        let (byte_count, previous_bytes) = (byte_count as usize, self.reserved_bytes.load(Ordering::Relaxed));
        if byte_count > previous_bytes || byte_count + 2 * HUGE_PAGE_BYTES < previous_bytes {
            self.reserved_bytes.store(byte_count + HUGE_PAGE_BYTES, Ordering::Relaxed);
            release_excess(&mut self.slabs.lock(), self.get_available_bytes());
        }
    }

    fn get_available_bytes(&self) -> usize {
        self.resident_limit_bytes.saturating_sub(self.reserved_bytes.load(Ordering::Relaxed))
    }

    /// Returns a view of the pool whose buffers share no slab with those of any other `partition`. Only they
    /// can be [frozen](crate::VerifiedSymbol::freeze_pages). An empty slab is free for every partition.
    pub fn select_partition(&self, partition: u64) -> Self {
        Self { partition: Some(partition), ..self.clone() }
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
        let allocate = |slab: &Arc<Slab>| slab.allocate_range(capacity).map(|range| (slab.clone(), range));
        let allocation = slabs.iter().filter(|slab| slab.partition == self.partition).find_map(allocate);
        let needs_slab = allocation.is_none();
        let (slab, range) = allocation
            .or_else(|| allocate(self.claim_slab(&mut slabs, capacity)))
            .expect("an empty slab holds at least `capacity` bytes");
        if slab.mark_resident(&range) || needs_slab {
            release_excess(&mut slabs, self.get_available_bytes());
        }
        Buffer { storage: Storage::Pooled(slab, range), byte_count }
    }

    /// Assigns an empty slab of at least `capacity` bytes to this partition.
    ///
    /// A frozen slab is unmapped only now, so that the kernel gives its replacement the same physical pages
    /// unless a pipe still holds them. Any others may be cold, or not yet backed by a hypervisor.
    fn claim_slab<'a>(&self, slabs: &'a mut Vec<Arc<Slab>>, capacity: usize) -> &'a Arc<Slab> {
        let is_claimable =
            |slab: &mut Arc<Slab>| Arc::get_mut(slab).is_some_and(|slab| slab.get_usable_bytes() >= capacity);
        let index = slabs.iter_mut().position(is_claimable).unwrap_or_else(|| {
            slabs.push(Arc::new(Slab::map_anonymous(capacity.max(self.slab_bytes))));
            slabs.len() - 1
        });
        let slab = Arc::get_mut(&mut slabs[index]).expect("only the locked list refers to an empty slab");
        if slab.is_frozen() {
            *slab = Slab::map_anonymous(slab.get_usable_bytes());
        }
        slab.partition = self.partition;
        &slabs[index]
    }

    /// Returns a buffer with a copy of `bytes`.
    pub fn take_copy(&self, bytes: &[u8]) -> Buffer {
        let mut buffer = self.take(bytes.len());
        buffer.copy_from_slice(bytes);
        buffer
    }

    /// Returns the pages that no buffer uses to the operating system. Reusing them costs page faults, so call
    /// this when idle, not per epoch.
    pub fn release_idle(&self) {
        release_excess(&mut self.slabs.lock(), 0);
    }

    /// Returns the address space of all slabs, an upper bound of the pool's resident memory.
    pub fn get_mapped_bytes(&self) -> usize {
        self.slabs.lock().iter().map(|slab| slab.get_usable_bytes()).sum()
    }
}

/// Unmaps empty slabs, and then releases the free pages of the others, until at most `limit_bytes` are resident.
/// First fit reuses the last slabs least, so they go first.
fn release_excess(slabs: &mut Vec<Arc<Slab>>, limit_bytes: usize) {
    let mut resident_bytes: usize = slabs.iter().map(|slab| slab.count_resident_bytes()).sum();
    while resident_bytes > limit_bytes
        && let Some(index) = slabs.iter().rposition(|slab| Arc::strong_count(slab) == 1)
    {
        resident_bytes -= slabs.remove(index).count_resident_bytes();
    }
    for slab in slabs.iter().rev() {
        if resident_bytes <= limit_bytes {
            return;
        }
        resident_bytes -= slab.count_resident_bytes();
        slab.release_pages();
        resident_bytes += slab.count_resident_bytes();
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

    /// Stops all allocation from the buffer's slab, if that belongs to a partition, and returns whether it does.
    pub(crate) fn freeze_slab(&self) -> bool {
        match &self.storage {
            Storage::Pooled(slab, _) if slab.partition.is_some() => {
                slab.freeze();
                true
            }
            _ => false,
        }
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
                // SAFETY: this buffer alone owns `range`, which is at least `byte_count` long and lies in a
                // mapping that `slab` keeps alive. Mapped pages are always initialized.
                unsafe { slice::from_raw_parts(slab.get_pointer(range.start), self.byte_count) }
            }
        }
    }
}

impl DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        match &mut self.storage {
            Storage::Heap(bytes) => &mut bytes[..self.byte_count],
            Storage::Pooled(slab, range) => {
                // SAFETY: as in `deref`, and `&mut self` excludes other references to the range.
                unsafe { slice::from_raw_parts_mut(slab.get_pointer(range.start), self.byte_count) }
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
            slab.free_range(range.clone());
        }
    }
}

impl fmt::Debug for Buffer {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Buffer({} bytes)", self.byte_count)
    }
}
