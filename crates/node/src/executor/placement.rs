//! Decides which memory holds each payload of one epoch. `journal/fast-path.md` has the measurements.

use std::io;
use std::path::PathBuf;

use cistern_code::{Buffer, BufferPool, EpochLayout};
use rustix::fs::{FallocateFlags, fallocate};

use super::context::{Context, HostError};

/// The payloads beyond one for each symbol that a decoder holds in memory.
const EXTRA_RESIDENT_COUNT: usize = 8;

/// Keeps the memory of one decoder within the size of its epoch, which is what the protocol reserves.
pub(super) struct Placement {
    /// The pool that payloads arrive in.
    shared_pool: BufferPool,
    /// Holds only this epoch, so that a pipe can take its pages. Without it, payloads stay where they arrive.
    epoch_pool: Option<BufferPool>,
    /// A payload goes to the scratch file if the decoder already holds this many.
    max_resident_count: usize,
    scratch_pool: Option<BufferPool>,
    scratch_directory: PathBuf,
    scratch_bytes: u64,
}

impl Placement {
    /// Fails if the epoch exceeds the decode budget and its scratch file cannot be created.
    pub(super) fn new(context: &Context, layout: &EpochLayout) -> Result<Self, HostError> {
        let symbol_count = usize::from(layout.get_symbol_count());
        let epoch_bytes = (symbol_count * layout.get_symbol_bytes()) as u64;
        let mut placement = Self {
            shared_pool: context.pool.clone(),
            epoch_pool: context.has_splicing_sink().then(BufferPool::new),
            max_resident_count: symbol_count + EXTRA_RESIDENT_COUNT,
            scratch_pool: None,
            scratch_directory: context.options.scratch_directory.clone(),
            // The solver may retain about one more droplet for each symbol.
            scratch_bytes: (symbol_count * BufferPool::get_capacity(layout.get_symbol_bytes())) as u64 * 5
                / 4,
        };
        if epoch_bytes > context.options.decode_budget_bytes {
            placement.max_resident_count = 0;
            placement.scratch_bytes *= 2;
            placement.scratch_pool = Some(placement.create_scratch_pool()?);
        }
        Ok(placement)
    }

    /// Returns whether the symbols share their slabs with no other epoch, so that freezing them wastes none.
    pub(super) fn has_epoch_pool(&self) -> bool {
        self.epoch_pool.is_some()
    }

    /// Moves `payload` to where it stays, for a decoder that holds `held_count` symbols and droplets.
    pub(super) fn place_payload(&mut self, payload: Buffer, held_count: usize) -> Buffer {
        let pool = if held_count < self.max_resident_count {
            self.epoch_pool.as_ref()
        } else {
            Some(self.get_overflow_pool())
        };
        let Some(placed) = pool.map(|pool| pool.take_copy(&payload)) else { return payload };
        // A burst of payloads would otherwise occupy both pools.
        drop(payload);
        self.shared_pool.release_unused_slabs();
        placed
    }

    /// Returns the pool for buffers that the memory budget does not cover. On a full disk that is anonymous
    /// memory, since decoding must continue.
    pub(super) fn get_overflow_pool(&mut self) -> &BufferPool {
        let pool = self.scratch_pool.take().unwrap_or_else(|| {
            self.create_scratch_pool().unwrap_or_else(|error| {
                tracing::warn!("the node may exceed its memory limit: {error}");
                BufferPool::new()
            })
        });
        self.scratch_pool.insert(pool)
    }

    /// The file has no name, so no crash leaves it behind.
    fn create_scratch_pool(&self) -> Result<BufferPool, HostError> {
        let create_pool = || -> io::Result<BufferPool> {
            let file = tempfile::tempfile_in(&self.scratch_directory)?;
            fallocate(&file, FallocateFlags::empty(), 0, self.scratch_bytes)?;
            BufferPool::from_scratch_file(file)
        };
        create_pool().map_err(|cause| HostError::Scratch { byte_count: self.scratch_bytes, cause })
    }
}
