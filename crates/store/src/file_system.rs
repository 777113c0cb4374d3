//! The file operations of the store, behind a trait so that tests can inject faults.

use std::any::Any;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use rustix::io::{ReadWriteFlags, preadv2};

/// How [`FileSystem::open_file`] opens a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OpenMode {
    /// Reads an existing file.
    Read,
    /// Reads and writes an existing file.
    ReadWrite,
    /// Reads and writes a new or truncated file that only its owner can access.
    Create,
}

/// A file system with POSIX durability: file contents are durable after [`FileHandle::sync_data`], and
/// creations, renames and removals after [`FileSystem::sync_directory`].
pub trait FileSystem: Send + Sync {
    /// Opens the file at `path`.
    fn open_file(&self, path: &Path, mode: OpenMode) -> io::Result<Box<dyn FileHandle>>;
    /// Renames `source`, atomically replacing `target`.
    fn rename_file(&self, source: &Path, target: &Path) -> io::Result<()>;
    /// Unlinks `path`. Open handles stay valid.
    fn remove_file(&self, path: &Path) -> io::Result<()>;
    /// Creates `path` and its missing ancestors.
    fn create_directory(&self, path: &Path) -> io::Result<()>;
    /// Calls `on_entry` with the name and the length in bytes of each entry of `path`.
    fn list_directory(&self, path: &Path, on_entry: &mut dyn FnMut(&str, u64)) -> io::Result<()>;
    /// Makes the entries of `path` durable.
    fn sync_directory(&self, path: &Path) -> io::Result<()>;
    /// Locks `path` until the result is dropped, or fails with [`io::ErrorKind::WouldBlock`].
    fn lock_directory(&self, path: &Path) -> io::Result<Box<dyn Any + Send + Sync>>;
}

/// An open file with positional I/O.
pub trait FileHandle: Send + Sync {
    /// Fills `buffer` from `offset`, or fails with [`io::ErrorKind::UnexpectedEof`].
    fn read_bytes(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
    /// Fills `buffer` from `offset` without waiting for a device, and returns whether that was possible.
    fn read_cached_bytes(&self, offset: u64, buffer: &mut [u8]) -> bool;
    /// Writes `bytes` at `offset`. A failure may leave any part of them written.
    fn write_bytes(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    /// Returns the file length in bytes.
    fn get_length(&self) -> io::Result<u64>;
    /// Truncates the file to `length` bytes.
    fn set_length(&self, length: u64) -> io::Result<()>;
    /// Makes the contents and the length durable. After a failure, as on Linux, earlier writes may
    /// never reach the disk, even if a later call succeeds.
    fn sync_data(&self) -> io::Result<()>;
}

/// The file system of the operating system.
#[derive(Clone, Copy, Debug)]
pub struct OsFileSystem;

impl FileSystem for OsFileSystem {
    fn open_file(&self, path: &Path, mode: OpenMode) -> io::Result<Box<dyn FileHandle>> {
        let is_new = mode == OpenMode::Create;
        let mut options = File::options();
        options.read(true).write(mode != OpenMode::Read).create(is_new).truncate(is_new).mode(0o600);
        Ok(Box::new(options.open(path)?))
    }

    fn rename_file(&self, source: &Path, target: &Path) -> io::Result<()> {
        fs::rename(source, target)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        fs::remove_file(path)
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        fs::create_dir_all(path)
    }

    fn list_directory(&self, path: &Path, on_entry: &mut dyn FnMut(&str, u64)) -> io::Result<()> {
        for entry in fs::read_dir(path)? {
            let entry = entry?;
            match entry.metadata() {
                Ok(metadata) => on_entry(&entry.file_name().to_string_lossy(), metadata.len()),
                // A read-only store may list a directory in which a running node removes files.
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        File::open(path)?.sync_all()
    }

    // Locking the directory itself needs no lock file, so a refused directory stays unchanged.
    fn lock_directory(&self, path: &Path) -> io::Result<Box<dyn Any + Send + Sync>> {
        let directory = File::open(path)?;
        directory.try_lock()?;
        Ok(Box::new(directory))
    }
}

impl FileHandle for File {
    fn read_bytes(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.read_exact_at(buffer, offset)
    }

    fn read_cached_bytes(&self, offset: u64, buffer: &mut [u8]) -> bool {
        preadv2(self, &mut [io::IoSliceMut::new(buffer)], offset, ReadWriteFlags::NOWAIT) == Ok(buffer.len())
    }

    fn write_bytes(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write_all_at(bytes, offset)
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.set_len(length)
    }

    fn sync_data(&self) -> io::Result<()> {
        File::sync_data(self)
    }
}
