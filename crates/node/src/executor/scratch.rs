//! Moves a decoder's payloads to slabs of their epoch, or to a file if they exceed its share of the memory.

use std::io;
use std::path::PathBuf;

use cistern_code::{Buffer, BufferPool, EpochLayout};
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
    pool: Option<BufferPool>,
    directory: PathBuf,
    file_bytes: u64,
}

impl ScratchSpace {
    /// Fails if the epoch exceeds the decode budget and its scratch file cannot be created.
    pub(super) fn new(context: &Context, epoch: u64, layout: &EpochLayout) -> Result<Self, HostError> {
        let symbol_count = usize::from(layout.get_symbol_count());
        let epoch_bytes = (symbol_count * layout.get_symbol_bytes()) as u64;
        let mut scratch = Self {
            partition: context.pool.select_partition(epoch),
            max_resident_count: symbol_count + EXTRA_RESIDENT_COUNT,
            pool: None,
            directory: context.options.scratch_directory.clone(),
            // The solver may retain about one more droplet for each symbol.
            file_bytes: (symbol_count * BufferPool::get_capacity(layout.get_symbol_bytes())) as u64 * 5 / 4,
        };
        if epoch_bytes > context.options.decode_budget_bytes {
            scratch.max_resident_count = 0;
            scratch.file_bytes *= 2;
            scratch.pool = Some(scratch.create_pool()?);
        }
        Ok(scratch)
    }

    /// Returns the pool in which to build symbols: `resident_pool`, unless the epoch exceeds the budget.
    pub(super) fn select_symbol_pool<'a>(&'a mut self, resident_pool: &'a BufferPool) -> &'a BufferPool {
        if self.max_resident_count == 0 { self.get_pool() } else { resident_pool }
    }

    /// Copies `payload` to where it stays, for a decoder that holds `held_count` symbols and droplets.
    ///
    /// Receiving straight into the partition would save the copy, but would put the page faults on the I/O
    /// thread, which is the bottleneck (`journal/fast-path.md`).
    pub(super) fn place_payload(&mut self, payload: Buffer, held_count: usize) -> Buffer {
        let pool = if held_count < self.max_resident_count { &self.partition } else { self.get_pool() };
        pool.take_copy(&payload)
    }

    /// Returns the pool for buffers that the memory budget does not cover. On a full disk that is anonymous
    /// memory, since decoding must continue.
    pub(super) fn get_pool(&mut self) -> &BufferPool {
        let pool = self.pool.take().unwrap_or_else(|| {
            self.create_pool().unwrap_or_else(|error| {
                tracing::warn!("the node may exceed its memory limit: {error}");
                BufferPool::new()
            })
        });
        self.pool.insert(pool)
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
