//! Keeps the fault that made a request fail until it has ended. A ledger may wait minutes before it tries again.

use super::Store;
use crate::error::Result;
use crate::file_id::{FileId, FileKind};
use crate::node_state::get_blob_id;

/// Only its temporary file is ever created.
const PROBE_BLOB: &str = "write-probe";
/// Names the probes of the other subdirectories. No epoch or segment has it.
const PROBE_INDEX: u64 = u64::MAX - 1;
const PROBE_BYTES: usize = 4096;

#[derive(Clone, PartialEq)]
pub(super) struct RefusedWrite {
    cause: String,
    needed_bytes: u64,
}

impl Store {
    /// Records that a request which needs `needed_bytes` of free space, half of it for its bodies, has failed because of this host.
    pub fn record_refused_write(&self, cause: String, needed_bytes: u64) {
        *self.refused_write.lock() = Some(RefusedWrite { cause, needed_bytes });
    }

    /// Returns the cause of the last refused request, unless that has ended.
    pub fn find_refused_write(&self) -> Option<String> {
        self.refused_write.lock().as_ref().map(|refusal| refusal.cause.clone())
    }

    /// Forgets the refused request, because a later one has succeeded.
    pub fn clear_refused_write(&self) {
        *self.refused_write.lock() = None;
    }

    /// Forgets the refused request once the disk takes a small write, and allocates the space for the request.
    pub fn recheck_refused_write(&self) {
        let Some(refusal) = self.refused_write.lock().clone() else { return };
        if self.can_write_bytes(refusal.needed_bytes) {
            self.refused_write.lock().take_if(|current| *current == refusal);
        }
    }

    /// Returns whether the disk takes a small write in each subdirectory, and can allocate `byte_count` bytes.
    pub fn can_write_bytes(&self, byte_count: u64) -> bool {
        !self.directory.lacks_space(byte_count) && self.write_probe(byte_count).is_ok()
    }

    /// Only an allocation shows a quota or a limit on file size. Each subdirectory may be a volume of its own, and the
    /// bodies follow those of the newest log.
    fn write_probe(&self, needed_bytes: u64) -> Result<()> {
        let last_epoch = self.directory.list_indices(FileKind::RawLog).pop();
        let log_bytes = last_epoch
            .and_then(|epoch| self.directory.get_file_length(&FileId::new(FileKind::RawLog, epoch)));
        let probes = [
            (get_blob_id(PROBE_BLOB)?, 0, needed_bytes),
            (FileId::new(FileKind::RawMarker, PROBE_INDEX), log_bytes.unwrap_or(0), needed_bytes / 2),
            (FileId::new(FileKind::PartialSegment, PROBE_INDEX), 0, 0),
            (FileId::new(FileKind::ManifestDraft, PROBE_INDEX), 0, 0),
        ];
        probes.iter().try_for_each(|(id, offset, byte_count)| {
            self.directory.stage_file(id, &[&[0; PROBE_BYTES]])?.allocate_range(*offset, *byte_count.max(&1))
        })
    }
}
