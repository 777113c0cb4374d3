//! The file operations of the store, behind a trait so that tests can inject faults.

use std::any::Any;
use std::fs::{self, File};
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::os::unix::fs::{FileExt, MetadataExt, fchown};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use rustix::fs::{
    Advice, AtFlags, CWD, Dir, FallocateFlags, Mode, OFlags, fadvise, fallocate, fstat, mkdirat, openat,
    renameat, statat, statvfs, unlinkat,
};
use rustix::io::{Errno, ReadWriteFlags, preadv2};

use crate::file_id::{FileId, FileKind, SUBDIRECTORIES};
use crate::read_faults::is_media_error;

/// The alignment of the offset, the length and the buffer of an `O_DIRECT` read. It is the largest common sector size.
const DIRECT_ALIGNMENT_BYTES: usize = 4096;

/// How [`FileSystem::open_file`] opens a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OpenMode {
    /// Reads an existing file.
    Read,
    /// Reads and writes an existing file.
    ReadWrite,
    /// Reads and writes a new or truncated file that only its owner can access.
    Create,
    /// Like `Create`, but fails with [`io::ErrorKind::AlreadyExists`] instead of truncating.
    CreateNew,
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
    /// Creates `path` unless it exists and, if no directory is pinned, its missing ancestors.
    fn create_directory(&self, path: &Path) -> io::Result<()>;
    /// Calls `on_entry` with the name and the length in bytes of each entry of `path`.
    fn list_directory(&self, path: &Path, on_entry: &mut dyn FnMut(&str, u64)) -> io::Result<()>;
    /// Makes the entries of `path` durable.
    fn sync_directory(&self, path: &Path) -> io::Result<()>;
    /// Locks `path` until the result is dropped, or fails with [`io::ErrorKind::WouldBlock`].
    fn lock_directory(&self, path: &Path) -> io::Result<Box<dyn Any + Send + Sync>>;
    /// Returns a file system that resolves the paths below `path` in the directory that `path` names now,
    /// whatever is mounted, unmounted or renamed later.
    fn pin_directory(self: Arc<Self>, path: &Path) -> io::Result<Arc<dyn FileSystem>>;
    /// Fails with [`io::ErrorKind::NotFound`] if the pinned directory is no longer at its path, or a mount hides one of
    /// its subdirectories. All paths then resolve in the hidden directories.
    fn check_path(&self) -> io::Result<()> {
        Ok(())
    }
    /// Returns whether a mount is known to hide the pinned directory. It is false after an unmount or a rename.
    fn is_covered_by_mount(&self) -> bool {
        false
    }
    /// Returns whether the pinned directory and its formerly hidden subdirectories are known to be at their paths.
    fn is_visible(&self) -> bool {
        false
    }
    /// Returns the free bytes of the file system that `path` is or would be created on now, if they are known.
    fn read_available_bytes(&self, _path: &Path) -> Option<u64> {
        None
    }
    /// Returns whether `path` is known not to exist.
    fn is_missing(&self, _path: &Path) -> bool {
        false
    }
    /// Fails if the whole device of the pinned directory is absent or has failed.
    fn check_device(&self) -> io::Result<()> {
        Ok(())
    }
}

/// An open file with positional I/O.
pub trait FileHandle: Send + Sync {
    /// Fills `buffer` from `offset`, or fails with [`io::ErrorKind::UnexpectedEof`].
    fn read_bytes(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
    /// Fills `buffer` from `offset` without waiting for a device, and returns whether that was possible.
    fn read_cached_bytes(&self, offset: u64, buffer: &mut [u8]) -> bool;
    /// Fills `buffer` from `offset` with the bytes on the device, and leaves the page cache unchanged. Returns `false` if
    /// such a read is not possible.
    fn read_device_bytes(&self, _offset: u64, _buffer: &mut [u8]) -> io::Result<bool> {
        Ok(false)
    }
    /// Writes `bytes` at `offset`. A failure may leave any part of them written.
    fn write_bytes(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    /// Returns the file length in bytes.
    fn get_length(&self) -> io::Result<u64>;
    /// Returns the device and inode numbers, which no other file has while this one is open.
    fn get_device_and_inode(&self) -> io::Result<(u64, u64)>;
    /// Truncates the file to `length` bytes.
    fn set_length(&self, length: u64) -> io::Result<()>;
    /// Allocates disk space for `byte_count` bytes from `offset`, if the file system can. `byte_count` is not 0.
    fn allocate_range(&self, offset: u64, byte_count: u64) -> io::Result<()>;
    /// Like [`allocate_range`](Self::allocate_range), and keeps the length of the file. It is only an optimization.
    fn preallocate_range(&self, _offset: u64, _byte_count: u64) -> io::Result<()> {
        Ok(())
    }
    /// Frees the space of `byte_count` bytes from `offset`, which then read as zeros, if the file system can.
    fn deallocate_range(&self, offset: u64, byte_count: u64) -> io::Result<()>;
    /// Makes the contents and the length durable. After a failure, as on Linux, earlier writes may
    /// never reach the disk, even if a later call succeeds.
    fn sync_data(&self) -> io::Result<()>;
}

/// The file system of the operating system.
#[derive(Debug, Default)]
pub struct OsFileSystem {
    pinned: Option<PinnedDirectory>,
    /// The subdirectories that a mount could hide. Paths do not resolve in them until one does.
    subdirectories: Mutex<Vec<PinnedDirectory>>,
    /// The former `subdirectories`, once a mount has hidden any of them.
    hidden_subdirectories: OnceLock<Arc<Vec<PinnedDirectory>>>,
}

#[derive(Debug)]
struct PinnedDirectory {
    path: PathBuf,
    descriptor: File,
    device_and_inode: (u64, u64),
    /// The result of [`read_kernel_path`] when it was pinned.
    kernel_path: Option<PathBuf>,
}

impl PinnedDirectory {
    fn new(path: &Path, descriptor: File) -> io::Result<Self> {
        let device_and_inode = descriptor.get_device_and_inode()?;
        let kernel_path = read_kernel_path(&descriptor);
        Ok(Self { path: path.to_owned(), descriptor, device_and_inode, kernel_path })
    }

    /// Returns whether the directory is known not to have been renamed, removed or unmounted.
    fn is_in_place(&self) -> bool {
        self.kernel_path.is_some() && read_kernel_path(&self.descriptor) == self.kernel_path
    }

    fn is_at_path(&self, path: &Path) -> bool {
        fs::metadata(path).is_ok_and(|metadata| (metadata.dev(), metadata.ino()) == self.device_and_inode)
    }

    /// Returns the descriptor and the relative path, if `path` lies in this directory.
    fn resolve_path<'a>(&'a self, path: &'a Path) -> Option<(BorrowedFd<'a>, &'a Path)> {
        let suffix = path.strip_prefix(&self.path).ok()?;
        Some((self.descriptor.as_fd(), if suffix.as_os_str().is_empty() { Path::new(".") } else { suffix }))
    }
}

/// A rename, a removal and a lazy unmount change this path. A mount over the directory does not.
fn read_kernel_path(directory: &File) -> Option<PathBuf> {
    fs::read_link(format!("/proc/self/fd/{}", directory.as_raw_fd())).ok()
}

/// Gives `file` to the owner of `directory` if root has created it, so that the node's user can still open it after
/// root has run a command on the directory. A file system or a user namespace may not permit that.
pub fn inherit_owner(file: &File, directory: &File) -> io::Result<()> {
    let owner = directory.metadata()?;
    if owner.uid() == 0 || file.metadata()?.uid() != 0 {
        return Ok(());
    }
    fchown(file, Some(owner.uid()), Some(owner.gid())).or_else(|error| match Errno::from_io_error(&error) {
        Some(Errno::PERM | Errno::INVAL | Errno::NOTSUP | Errno::NOSYS) => Ok(()),
        _ => Err(error),
    })
}

impl OsFileSystem {
    /// Returns the directory and the path to pass to an `*at` system call.
    fn resolve_path<'a>(&'a self, path: &'a Path) -> (BorrowedFd<'a>, &'a Path) {
        self.iter_pinned_directories().find_map(|pinned| pinned.resolve_path(path)).unwrap_or((CWD, path))
    }

    /// Returns the directories in which paths resolve, the root last.
    fn iter_pinned_directories(&self) -> impl Iterator<Item = &PinnedDirectory> {
        self.hidden_subdirectories.get().into_iter().flat_map(|hidden| hidden.iter()).chain(&self.pinned)
    }

    /// Returns whether a mount has hidden a subdirectory. From then on, paths resolve in the pinned subdirectories.
    ///
    /// Until then it pins each subdirectory that is new, as a mount point is after an unmount. One on another device must
    /// remain free to be unmounted.
    fn detect_hidden_subdirectory(&self, root: &PinnedDirectory) -> bool {
        let mut subdirectories = self.subdirectories.lock();
        for path in SUBDIRECTORIES.map(|name| root.path.join(name)) {
            let Ok(metadata) = fs::metadata(&path) else { continue };
            let previous = subdirectories.iter().find(|pinned| pinned.path == path);
            if self.hidden_subdirectories.get().is_some()
                || previous.is_some_and(|pinned| pinned.device_and_inode == (metadata.dev(), metadata.ino()))
            {
                continue;
            }
            if previous.is_some_and(PinnedDirectory::is_in_place) {
                subdirectories.retain(PinnedDirectory::is_in_place);
                self.hidden_subdirectories.get_or_init(|| Arc::new(std::mem::take(&mut subdirectories)));
                break;
            }
            subdirectories.retain(|pinned| pinned.path != path);
            if metadata.dev() == root.device_and_inode.0 {
                // Without the descriptor, the files under a later mount count as lost.
                let descriptor = self.open_path(&path, OFlags::DIRECTORY);
                subdirectories
                    .extend(descriptor.and_then(|descriptor| PinnedDirectory::new(&path, descriptor)));
            }
        }
        self.hidden_subdirectories.get().is_some()
    }

    fn open_path(&self, path: &Path, flags: OFlags) -> io::Result<File> {
        let (directory, path) = self.resolve_path(path);
        Ok(openat(directory, path, flags | OFlags::CLOEXEC, Mode::RUSR | Mode::WUSR)?.into())
    }

    /// Opens a new file or directory, and gives it the owner of the pinned directory. It follows no symbolic link,
    /// through which that owner could obtain any file of root.
    fn open_new_path(&self, path: &Path, flags: OFlags) -> io::Result<File> {
        let file = self.open_path(path, flags | OFlags::NOFOLLOW)?;
        self.pinned.iter().try_for_each(|pinned| inherit_owner(&file, &pinned.descriptor))?;
        Ok(file)
    }
}

impl FileSystem for OsFileSystem {
    fn open_file(&self, path: &Path, mode: OpenMode) -> io::Result<Box<dyn FileHandle>> {
        let flags = match mode {
            OpenMode::Read => OFlags::RDONLY,
            OpenMode::ReadWrite => OFlags::RDWR,
            OpenMode::Create => OFlags::RDWR | OFlags::CREATE | OFlags::TRUNC,
            OpenMode::CreateNew => OFlags::RDWR | OFlags::CREATE | OFlags::EXCL,
        };
        let open = if flags.contains(OFlags::CREATE) { Self::open_new_path } else { Self::open_path };
        Ok(Box::new(open(self, path, flags)?))
    }

    fn rename_file(&self, source: &Path, target: &Path) -> io::Result<()> {
        let (source, target) = (self.resolve_path(source), self.resolve_path(target));
        Ok(renameat(source.0, source.1, target.0, target.1)?)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        let (directory, path) = self.resolve_path(path);
        Ok(unlinkat(directory, path, AtFlags::empty())?)
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        let Some(root) = &self.pinned else { return fs::create_dir_all(path) };
        let (directory, relative_path) = self.resolve_path(path);
        match mkdirat(directory, relative_path, Mode::from_raw_mode(0o777)) {
            Ok(()) => _ = self.open_new_path(path, OFlags::DIRECTORY)?,
            Err(Errno::EXIST) => {}
            Err(error) => return Err(error.into()),
        }
        // This pins the subdirectory. The next check of the path reports a hidden one.
        self.detect_hidden_subdirectory(root);
        Ok(())
    }

    fn list_directory(&self, path: &Path, on_entry: &mut dyn FnMut(&str, u64)) -> io::Result<()> {
        let mut entries = Dir::new(self.open_path(path, OFlags::DIRECTORY)?)?;
        while let Some(entry) = entries.read().transpose()? {
            let name = entry.file_name();
            if name == c"." || name == c".." {
                continue;
            }
            let directory = entries.fd()?;
            let read_through_descriptor = |_| {
                fstat(openat(
                    directory,
                    name,
                    OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC,
                    Mode::empty(),
                )?)
            };
            match statat(directory, name, AtFlags::SYMLINK_NOFOLLOW).or_else(read_through_descriptor) {
                // A read-only store may list a directory in which a running node removes files.
                Err(Errno::NOENT) => {}
                // Any other error recurs when the file is opened, and then affects only that file.
                result => on_entry(&name.to_string_lossy(), result.map_or(0, |stat| stat.st_size as u64)),
            }
        }
        Ok(())
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        match rustix::fs::fsync(self.open_path(path, OFlags::DIRECTORY)?) {
            // Some file systems, such as CIFS, have no `fsync` for directories.
            Err(Errno::INVAL | Errno::NOTSUP) => Ok(()),
            result => Ok(result?),
        }
    }

    // Locking the directory itself needs no lock file, so a refused directory stays unchanged.
    fn lock_directory(&self, path: &Path) -> io::Result<Box<dyn Any + Send + Sync>> {
        let directory = self.open_path(path, OFlags::DIRECTORY)?;
        directory.try_lock()?;
        Ok(Box::new(directory))
    }

    fn pin_directory(self: Arc<Self>, path: &Path) -> io::Result<Arc<dyn FileSystem>> {
        Ok(Arc::new(Self {
            pinned: Some(PinnedDirectory::new(path, self.open_path(path, OFlags::DIRECTORY)?)?),
            subdirectories: Mutex::default(),
            hidden_subdirectories: self.hidden_subdirectories.clone(),
        }))
    }

    // The open descriptor keeps its device and inode numbers from being reused.
    fn check_path(&self) -> io::Result<()> {
        let Some(pinned) = &self.pinned else { return Ok(()) };
        let metadata = fs::metadata(&pinned.path)?;
        if (metadata.dev(), metadata.ino()) != pinned.device_and_inode {
            return Err(io::Error::new(io::ErrorKind::NotFound, "the path now names another directory"));
        }
        if self.detect_hidden_subdirectory(pinned) {
            return Err(io::Error::new(io::ErrorKind::NotFound, "a mount hides a subdirectory"));
        }
        Ok(())
    }

    fn is_covered_by_mount(&self) -> bool {
        let Some(pinned) = &self.pinned else { return false };
        let Some(path) = &pinned.kernel_path else { return false };
        // If only a symbolic link has changed, the kernel's path still names the directory.
        pinned.is_in_place() && !pinned.is_at_path(path)
    }

    fn is_visible(&self) -> bool {
        self.pinned.is_some() && self.iter_pinned_directories().all(|pinned| pinned.is_at_path(&pinned.path))
    }

    fn read_available_bytes(&self, path: &Path) -> Option<u64> {
        let path = std::path::absolute(path).ok()?;
        let statistics = statvfs(path.ancestors().find(|path| path.exists())?).ok()?;
        // Some FUSE file systems report no size.
        (statistics.f_blocks > 0).then(|| statistics.f_bavail.saturating_mul(statistics.f_frsize))
    }

    fn is_missing(&self, path: &Path) -> bool {
        let (directory, path) = self.resolve_path(path);
        statat(directory, path, AtFlags::SYMLINK_NOFOLLOW).is_err_and(|error| error == Errno::NOENT)
    }

    // Reads files past the page cache until one is readable. An `fsync` of a clean directory may do no I/O.
    fn check_device(&self) -> io::Result<()> {
        let (Some(pinned), mut result) = (&self.pinned, Ok(())) else { return Ok(()) };
        for id in FileKind::IDENTIFYING.map(FileId::from) {
            let read_byte = |file: File| {
                _ = fadvise(&file, 0, None, Advice::DontNeed);
                file.read_at(&mut [0], 0)
            };
            let path = pinned.path.join(id.kind.get_subdirectory()).join(id.name);
            let Err(error) = self.open_path(&path, OFlags::RDONLY).and_then(read_byte) else { return Ok(()) };
            if !matches!(
                Errno::from_io_error(&error),
                Some(Errno::NOENT | Errno::MFILE | Errno::NFILE | Errno::ACCESS)
            ) {
                result = Err(error);
            }
        }
        result
    }
}

impl FileHandle for File {
    fn read_bytes(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.read_exact_at(buffer, offset)
    }

    fn read_cached_bytes(&self, offset: u64, buffer: &mut [u8]) -> bool {
        preadv2(self, &mut [io::IoSliceMut::new(buffer)], offset, ReadWriteFlags::NOWAIT) == Ok(buffer.len())
    }

    fn read_device_bytes(&self, offset: u64, buffer: &mut [u8]) -> io::Result<bool> {
        // `fcntl` would set `O_DIRECT` for the other threads too, so the file is opened again.
        let (path, flags) = (format!("/proc/self/fd/{}", self.as_raw_fd()), OFlags::DIRECT | OFlags::CLOEXEC);
        let Ok(file) = openat(CWD, path, flags | OFlags::RDONLY, Mode::empty()).map(File::from) else {
            return Ok(false);
        };
        let start_index = (offset % DIRECT_ALIGNMENT_BYTES as u64) as usize;
        let end_index = start_index + buffer.len();
        let aligned_length = end_index.next_multiple_of(DIRECT_ALIGNMENT_BYTES);
        let mut allocation = vec![0; aligned_length + DIRECT_ALIGNMENT_BYTES];
        let padding_bytes = allocation.as_ptr().addr().wrapping_neg() % DIRECT_ALIGNMENT_BYTES;
        let aligned_buffer = &mut allocation[padding_bytes..][..aligned_length];
        match file.read_at(aligned_buffer, offset - start_index as u64) {
            Ok(byte_count) if byte_count >= end_index => {
                buffer.copy_from_slice(&aligned_buffer[start_index..end_index]);
                Ok(true)
            }
            Err(error) if is_media_error(&error) => Err(error),
            _ => Ok(false),
        }
    }

    fn write_bytes(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write_all_at(bytes, offset)
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn get_device_and_inode(&self) -> io::Result<(u64, u64)> {
        self.metadata().map(|metadata| (metadata.dev(), metadata.ino()))
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.set_len(length)
    }

    fn allocate_range(&self, offset: u64, byte_count: u64) -> io::Result<()> {
        ignore_unsupported(fallocate(self, FallocateFlags::empty(), offset, byte_count))
    }

    fn preallocate_range(&self, offset: u64, byte_count: u64) -> io::Result<()> {
        ignore_unsupported(fallocate(self, FallocateFlags::KEEP_SIZE, offset, byte_count))
    }

    fn deallocate_range(&self, offset: u64, byte_count: u64) -> io::Result<()> {
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        ignore_unsupported(fallocate(self, flags, offset, byte_count))
    }

    fn sync_data(&self) -> io::Result<()> {
        File::sync_data(self)
    }
}

fn ignore_unsupported(result: Result<(), Errno>) -> io::Result<()> {
    match result {
        Err(Errno::OPNOTSUPP | Errno::NOSYS) => Ok(()),
        result => Ok(result?),
    }
}
