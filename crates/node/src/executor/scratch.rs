//! The file that holds the payloads of a decoder beyond its share of the memory (`journal/buffers.md`).
//!
//! It is accessed only by `pread` and `pwrite`, so every fault is an error and never a signal. It has no name, so
//! no crash leaves it behind. Its checksums are in memory.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};

use cistern_code::{Buffer, BufferPool, SpillStorage, SpilledPayload};
use cistern_store::PendingCalls;
use crc_fast::crc32_iscsi as compute_checksum;
use parking_lot::Mutex;

/// Slots are aligned to pages, so that a write never needs a read of its neighbor.
const SLOT_ALIGNMENT_BYTES: usize = 4096;

/// An array of slots of one size. The file is created at its first use.
pub(super) struct ScratchFile {
    directory: PathBuf,
    file: OnceLock<File>,
    slot_bytes: u64,
    slots: Mutex<Slots>,
    pending_calls: Arc<PendingCalls>,
}

#[derive(Default)]
struct Slots {
    total_count: u64,
    free_indices: Vec<u64>,
}

struct Slot {
    scratch: Arc<ScratchFile>,
    index: u64,
    byte_count: usize,
    checksum: u32,
}

impl ScratchFile {
    pub(super) fn new(directory: PathBuf, payload_bytes: usize, pending_calls: Arc<PendingCalls>) -> Self {
        let slot_bytes = payload_bytes.next_multiple_of(SLOT_ALIGNMENT_BYTES) as u64;
        Self { directory, file: OnceLock::new(), slot_bytes, slots: Mutex::default(), pending_calls }
    }

    /// Checks that the disk has room for a file of `slot_count` payloads, so that no download starts in vain.
    /// It reserves nothing, which a copy-on-write file system could not do.
    pub(super) fn check_space(&self, slot_count: usize) -> io::Result<()> {
        let needed_bytes =
            (slot_count as u64).saturating_sub(self.slots.lock().total_count) * self.slot_bytes;
        if needed_bytes == 0 {
            return Ok(());
        }
        self.access_file(|file| {
            let statistics = rustix::fs::fstatvfs(file)?;
            let free_bytes = statistics.f_bavail.saturating_mul(statistics.f_frsize);
            // Some FUSE file systems report no size.
            if statistics.f_blocks > 0 && free_bytes < needed_bytes {
                let message = format!("it needs {needed_bytes} more bytes, and {free_bytes} are free");
                return Err(io::Error::new(io::ErrorKind::StorageFull, message));
            }
            Ok(())
        })
    }

    fn access_file(&self, access: impl FnOnce(&File) -> io::Result<()>) -> io::Result<()> {
        let open_file = || match self.file.get() {
            Some(file) => Ok(file),
            None => tempfile::tempfile_in(&self.directory).map(|file| self.file.get_or_init(|| file)),
        };
        self.pending_calls.run_call("scratch file", || open_file().and_then(access)).map_err(|error| {
            let message = format!("cannot use the scratch file in {}: {error}", self.directory.display());
            io::Error::new(error.kind(), message)
        })
    }
}

impl SpillStorage for ScratchFile {
    fn write_payload(self: Arc<Self>, payload: &[u8]) -> io::Result<Arc<dyn SpilledPayload>> {
        let index = {
            let mut slots = self.slots.lock();
            let index = slots.free_indices.pop().unwrap_or(slots.total_count);
            slots.total_count = slots.total_count.max(index + 1);
            index
        };
        let slot = Slot {
            scratch: self.clone(),
            index,
            byte_count: payload.len(),
            checksum: compute_checksum(payload),
        };
        self.access_file(|file| file.write_all_at(payload, index * self.slot_bytes))?;
        Ok(Arc::new(slot))
    }
}

impl SpilledPayload for Slot {
    fn read_payload(&self, pool: &BufferPool) -> io::Result<Buffer> {
        let mut payload = pool.take(self.byte_count);
        self.scratch.access_file(|file| {
            file.read_exact_at(&mut payload, self.index * self.scratch.slot_bytes)?;
            match compute_checksum(&payload) == self.checksum {
                true => Ok(()),
                false => Err(io::Error::new(io::ErrorKind::InvalidData, "checksum mismatch")),
            }
        })?;
        Ok(payload)
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.scratch.slots.lock().free_indices.push(self.index);
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use cistern_ledger::reference::ChainBuilder;
    use cistern_store::Store;

    use super::*;

    #[test]
    fn changed_or_truncated_file_is_an_error() {
        let (scratch, pool) =
            (Arc::new(ScratchFile::new(std::env::temp_dir(), 5000, Arc::default())), BufferPool::new());
        let slots = [1, 2].map(|byte| scratch.clone().write_payload(&[byte; 5000]).unwrap());
        let file = scratch.file.get().unwrap();
        file.write_all_at(&[0], 10).unwrap();
        assert_eq!(slots[0].read_payload(&pool).unwrap_err().kind(), io::ErrorKind::InvalidData);
        assert_eq!(slots[1].read_payload(&pool).unwrap()[..], [2; 5000]);
        file.set_len(0).unwrap();
        assert_eq!(slots[1].read_payload(&pool).unwrap_err().kind(), io::ErrorKind::UnexpectedEof);
    }

    #[test]
    fn access_that_does_not_return_is_reported() {
        let (directory, builder) =
            (tempfile::tempdir().unwrap(), ChainBuilder::new(&Default::default()).unwrap());
        let store = Store::open(&directory, builder.get_genesis()).unwrap();
        let scratch = ScratchFile::new(directory.path().into(), 100, store.get_pending_calls().clone());
        let find_report = |_: &File| {
            let report = store.find_stalled_call(Instant::now() + Duration::from_secs(30));
            report.map(drop).ok_or(io::Error::other("the pending call is not reported"))
        };
        scratch.access_file(find_report).unwrap();
    }

    #[test]
    fn slots_are_reused_and_missing_space_is_an_error() {
        let scratch = Arc::new(ScratchFile::new(std::env::temp_dir(), 1 << 30, Arc::default()));
        (0..3).for_each(|_| drop(scratch.clone().write_payload(&[1; 100]).unwrap()));
        assert_eq!(scratch.file.get().unwrap().metadata().unwrap().len(), 100);
        assert_eq!(scratch.check_space(1 << 30).unwrap_err().kind(), io::ErrorKind::StorageFull);
    }
}
