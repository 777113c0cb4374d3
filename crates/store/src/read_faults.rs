//! Tells the failure of one file from that of the whole disk, and records the files to read again.

use std::collections::BTreeSet;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use rustix::io::Errno;

use crate::error::{Damage, LostData, Result, map_io_error};
use crate::file_id::{FileId, FileKind};
use crate::file_system::FileSystem;
use crate::format::FormatError;
use crate::pending_calls::PendingCalls;

/// Returns whether `error` reports a bad sector, or a corrupt structure of the file system.
pub(crate) fn is_media_error(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::IO | Errno::NODATA | Errno::BADMSG | Errno::UCLEAN))
}

pub(crate) struct ReadFaults {
    file_system: Arc<dyn FileSystem>,
    /// The kind and index of each file that was unreadable or missing, and has not been replaced since.
    files: Mutex<BTreeSet<(FileKind, u64)>>,
    has_device_failed: AtomicBool,
    pub pending_calls: Arc<PendingCalls>,
}

impl ReadFaults {
    pub fn new(file_system: Arc<dyn FileSystem>, pending_calls: Arc<PendingCalls>) -> Self {
        Self { file_system, files: Mutex::default(), has_device_failed: false.into(), pending_calls }
    }

    /// Runs `read`, an access to the file `id`. A repeated media error on a working disk is damage. So is a
    /// read past the end, since callers read only what the file is known to have held.
    pub fn run_read<T>(
        &self,
        operation: &'static str,
        (id, path): (&FileId, &Path),
        mut read: impl FnMut() -> io::Result<T>,
    ) -> Result<T> {
        let mut read = || self.pending_calls.run_call(operation, &mut read);
        read().or_else(|error| if is_media_error(&error) { read() } else { Err(error) }).map_err(|error| {
            let cause = if error.kind() == io::ErrorKind::UnexpectedEof {
                FormatError::Truncated
            } else if is_media_error(&error) && self.check_device().is_ok() {
                self.insert_file(id);
                FormatError::Unreadable
            } else {
                return map_io_error(operation, path)(error);
            };
            Damage { path: path.to_owned(), cause, lost: LostData::Contents }.into()
        })
    }

    /// Fails while a failure of the whole device, which a read or a probe has met, lasts. Otherwise it does no I/O.
    pub fn recheck_device(&self) -> io::Result<()> {
        if self.has_device_failed.load(Ordering::SeqCst) { self.check_device() } else { Ok(()) }
    }

    pub fn check_device(&self) -> io::Result<()> {
        let result = self.file_system.check_device();
        self.has_device_failed.store(result.is_err(), Ordering::SeqCst);
        result
    }

    pub fn insert_file(&self, id: &FileId) {
        self.files.lock().insert((id.kind, id.index));
    }

    pub fn remove_file(&self, id: &FileId) {
        self.files.lock().remove(&(id.kind, id.index));
    }

    pub fn contains_file(&self, id: &FileId) -> bool {
        self.files.lock().contains(&(id.kind, id.index))
    }

    pub fn list_files(&self) -> Vec<FileId> {
        self.files.lock().iter().map(|&(kind, index)| FileId::new(kind, index)).collect()
    }
}
