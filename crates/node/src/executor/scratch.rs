//! Moves a decoder's payloads to slabs of their epoch, or to a file if they exceed its share of the memory.

use std::io;
use std::path::PathBuf;

use cistern_code::{BufferPool, EpochLayout};
use rustix::fs::{FallocateFlags, fallocate};

use super::context::{Context, HostError};

/// The payloads beyond one for each symbol that a decoder holds in memory.
const EXTRA_RESIDENT_COUNT: usize = 8;

/// Keeps the memory of one decoder within the size of its epoch, which is what the protocol reserves.
pub(super) struct ScratchSpace {
    /// Holds only this epoch, so that an output pipe can take whole slabs by reference.
    partition: BufferPool,
    /// A payload goes to the scratch file if the decoder already holds this many.
    max_resident_count: usize,
    /// The unverified droplets that fit beside all symbols.
    max_retained_count: usize,
    pool: Option<BufferPool>,
    directory: PathBuf,
    file_bytes: u64,
}

impl ScratchSpace {
    /// Fails if the epoch exceeds the decode budget and its scratch file cannot be created.
    pub(super) fn new(context: &Context, epoch: u64, layout: &EpochLayout) -> Result<Self, HostError> {
        let symbol_count = usize::from(layout.get_symbol_count());
        let epoch_bytes = (symbol_count * layout.get_symbol_bytes()) as u64;
        let is_oversized = epoch_bytes > context.options.decode_budget_bytes;
        // A plan has up to one droplet for each symbol, and a failing search adds a few hundred.
        let max_retained_count = symbol_count * 3 / 2;
        let file_buffer_count = max_retained_count + if is_oversized { symbol_count + 1 } else { 0 };
        let mut scratch = Self {
            partition: context.pool.select_partition(epoch),
            max_resident_count: if is_oversized { 0 } else { symbol_count + EXTRA_RESIDENT_COUNT },
            max_retained_count,
            pool: None,
            directory: context.options.scratch_directory.clone(),
            file_bytes: (file_buffer_count * BufferPool::get_capacity(layout.get_symbol_bytes())) as u64,
        };
        if is_oversized {
            scratch.open_pool()?;
        }
        Ok(scratch)
    }

    /// Returns the pool in which to build symbols: `resident_pool`, unless the epoch exceeds the budget.
    pub(super) fn select_symbol_pool<'a>(&'a self, resident_pool: &'a BufferPool) -> &'a BufferPool {
        self.pool.as_ref().filter(|_| self.max_resident_count == 0).unwrap_or(resident_pool)
    }

    /// Returns the pool for the next payload of a decoder that holds `held_count` symbols and droplets. Only the
    /// solver asks for more droplets than there are unknown symbols, and it runs only with an open scratch file.
    ///
    /// Receiving straight into the partition would put its page faults on the I/O thread, which is the
    /// bottleneck (`journal/fast-path.md`).
    pub(super) fn select_payload_pool(&self, held_count: usize) -> &BufferPool {
        self.pool.as_ref().filter(|_| held_count >= self.max_resident_count).unwrap_or(&self.partition)
    }

    /// Returns the pool for buffers that the memory budget does not cover, and first creates its file.
    pub(super) fn open_pool(&mut self) -> Result<&BufferPool, HostError> {
        let pool = self.pool.take().map_or_else(|| self.create_pool(), Ok)?;
        Ok(self.pool.insert(pool))
    }

    /// Checks that `droplet_count` unverified droplets fit.
    pub(super) fn check_capacity(&self, droplet_count: usize) -> Result<(), HostError> {
        let limit = self.max_retained_count;
        if droplet_count <= limit { Ok(()) } else { Err(HostError::ScratchFull { droplet_count, limit }) }
    }

    /// The file has no name, so no crash leaves it behind.
    fn create_pool(&self) -> Result<BufferPool, HostError> {
        let map_file = || -> io::Result<BufferPool> {
            let file = tempfile::tempfile_in(&self.directory)?;
            fallocate(&file, FallocateFlags::empty(), 0, self.file_bytes)?;
            BufferPool::from_scratch_file(file)
        };
        map_file().map_err(|cause| HostError::Scratch { byte_count: self.file_bytes, cause })
    }
}
