//! Records each call of a [`FileSystem`] while it is pending. `File` does so for the calls of an open file.

use std::any::Any;
use std::io;
use std::path::Path;
use std::sync::Arc;

use crate::file_system::{FileHandle, FileSystem, OpenMode};
use crate::pending_calls::PendingCalls;

pub(crate) struct MonitoredFileSystem {
    pub inner: Arc<dyn FileSystem>,
    pub pending_calls: Arc<PendingCalls>,
}

impl FileSystem for MonitoredFileSystem {
    fn open_file(&self, path: &Path, mode: OpenMode) -> io::Result<Box<dyn FileHandle>> {
        self.pending_calls.run_call("open", || self.inner.open_file(path, mode))
    }

    fn rename_file(&self, source: &Path, target: &Path) -> io::Result<()> {
        self.pending_calls.run_call("rename", || self.inner.rename_file(source, target))
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        self.pending_calls.run_call("remove", || self.inner.remove_file(path))
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        self.pending_calls.run_call("create", || self.inner.create_directory(path))
    }

    fn list_directory(&self, path: &Path, on_entry: &mut dyn FnMut(&str, u64)) -> io::Result<()> {
        self.pending_calls.run_call("list", || self.inner.list_directory(path, on_entry))
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        self.pending_calls.run_call("sync", || self.inner.sync_directory(path))
    }

    fn lock_directory(&self, path: &Path) -> io::Result<Box<dyn Any + Send + Sync>> {
        self.pending_calls.run_call("lock", || self.inner.lock_directory(path))
    }

    fn check_path(&self) -> io::Result<()> {
        self.pending_calls.run_call("stat", || self.inner.check_path())
    }

    fn is_covered_by_mount(&self) -> bool {
        self.pending_calls.run_call("stat", || self.inner.is_covered_by_mount())
    }

    fn is_visible(&self) -> bool {
        self.pending_calls.run_call("stat", || self.inner.is_visible())
    }

    fn read_available_bytes(&self, path: &Path) -> Option<u64> {
        self.pending_calls.run_call("stat", || self.inner.read_available_bytes(path))
    }

    fn is_missing(&self, path: &Path) -> bool {
        self.pending_calls.run_call("stat", || self.inner.is_missing(path))
    }

    fn check_device(&self) -> io::Result<()> {
        self.pending_calls.run_call("read", || self.inner.check_device())
    }

    fn pin_directory(self: Arc<Self>, path: &Path) -> io::Result<Arc<dyn FileSystem>> {
        self.inner.clone().pin_directory(path)
    }
}
