//! Errors of the store.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::{fmt, io};

use cistern_code::{DropletId, SliceId};
use cistern_ledger::{BlockId, BlockPin, ChainError};
use rangemap::RangeSet;

use crate::file_system::FileSystem;
use crate::format::FormatError;
use crate::read_faults::is_media_error;

pub(crate) type Result<T, E = StoreError> = std::result::Result<T, E>;

/// Stored data that failed a check, or whose file is gone.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{} is damaged ({cause}); lost: {lost}", path.display())]
pub struct Damage {
    /// The damaged file.
    pub path: PathBuf,
    /// The check that failed.
    pub cause: FormatError,
    /// What the file no longer provides.
    pub lost: LostData,
}

/// The data that a [`Damage`] removed from the store.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LostData {
    /// Headers; appending them again restores them.
    #[error("headers of heights {0:?}")]
    Headers(Range<u64>),
    /// Raw bodies within this range; the set of raw heights tells which remain.
    #[error("raw bodies within heights {0:?}")]
    Bodies(Range<u64>),
    /// Optional certificates of one interval, of which this is the first height.
    #[error("certificates from height {0} on")]
    Certificates(u64),
    /// The slice of this epoch.
    #[error("slice of epoch {0}")]
    Slice(u64),
    /// The repair droplets of this epoch.
    #[error("repair droplets of epoch {0}")]
    RepairDroplets(u64),
    /// The contents of the file, which the store or the node derives again.
    #[error("its contents")]
    Contents,
}

/// Keeps access to a data directory that another one has replaced, for
/// [`Store::copy_hidden_blocks`](crate::Store::copy_hidden_blocks).
#[derive(Clone)]
pub struct HiddenDirectory {
    pub(crate) file_system: Arc<dyn FileSystem>,
    pub(crate) slice_id: SliceId,
    /// The saved epochs of the target before the first copy.
    pub(crate) initial_saved_epochs: Arc<OnceLock<RangeSet<u64>>>,
}

impl HiddenDirectory {
    /// Returns whether the directory is at its path again, as after an unmount. It blocks on I/O.
    pub fn is_visible(&self) -> bool {
        self.file_system.is_visible()
    }
}

impl fmt::Debug for HiddenDirectory {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("HiddenDirectory").finish_non_exhaustive()
    }
}

/// Why a store call failed. The store stays usable after every error.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each message describes its variant and fields")]
pub enum StoreError {
    /// A local fault such as a full or absent disk. No data was dropped; the call can be retried.
    #[error("cannot {operation} {}: {error}", path.display())]
    Io { operation: &'static str, path: PathBuf, error: io::Error },
    /// The data failed its checksum, is unreadable or is gone, and the store no longer lists it as held.
    #[error(transparent)]
    Damaged(#[from] Damage),

    #[error("data directory {} is locked by another process", directory.display())]
    Locked { directory: PathBuf },
    #[error("{} is not a Cistern data directory: it contains {entry:?} and no valid `format` file", directory.display())]
    ForeignDirectory { directory: PathBuf, entry: String },
    #[error("{} is not a Cistern data directory: it is empty or does not exist", directory.display())]
    MissingDirectory { directory: PathBuf },
    #[error("data directory {} belongs to another genesis: {differences}", directory.display())]
    GenesisMismatch { directory: PathBuf, differences: String },
    #[error("data directory {} has format version {found}, but this program reads version {supported}", directory.display())]
    UnsupportedVersion { directory: PathBuf, found: u32, supported: u32 },
    #[error(
        "{} is no longer the data directory that was opened: a file system was mounted or unmounted there, or the directory was replaced",
        directory.display()
    )]
    DirectoryDetached { directory: PathBuf, durable_header_count: u64, hidden: Option<HiddenDirectory> },
    #[error("the store is open read-only")]
    ReadOnly,

    #[error("slice id {requested} was requested, but the data directory holds droplets of slice id {stored}")]
    SliceIdConflict { requested: SliceId, stored: SliceId },
    #[error("slice id {requested} is not below slice_count {slice_count}")]
    SliceIdOutOfRange { requested: SliceId, slice_count: u32 },
    #[error("blob name {name:?} must consist of lowercase letters, digits, `-` and `_`")]
    InvalidBlobName { name: String },
    #[error("{subject} of {byte_count} bytes exceeds the limit of {max_bytes} bytes")]
    TooLarge { subject: &'static str, byte_count: u64, max_bytes: u64 },

    #[error("headers start at height {first_height}, but the next height is {next_height}")]
    HeaderGap { first_height: u64, next_height: u64 },
    #[error(
        "conflicting certified chains at height {height}: block {stored} is stored, block {offered} was offered"
    )]
    HeaderConflict { height: u64, stored: BlockId, offered: BlockId },
    #[error(
        "block {offered} at height {height} is on another branch than the data that has outlived the lost headers; to \
         replace that data, pin a block at or above that height"
    )]
    LostTipConflict { height: u64, offered: BlockId },
    #[error(
        "{} has block {held}, which is on another branch than the pinned block {pin}; correct the pin, or use a new data \
         directory",
        directory.display()
    )]
    PinConflict { directory: PathBuf, pin: Box<BlockPin>, held: Box<BlockPin> },
    #[error("the body for height {height} is that of block {offered}, but block {stored} is stored")]
    MismatchedBody { height: u64, stored: BlockId, offered: BlockId },
    #[error("{cause}")]
    InvalidCertificate { height: u64, cause: ChainError },
    #[error("no header is stored for height {height}; the next height is {next_height}")]
    UnknownHeight { height: u64, next_height: u64 },
    #[error("epoch {epoch} is not sealed; the stored headers seal {epoch_count} epochs")]
    UnsealedEpoch { epoch: u64, epoch_count: u64 },

    #[error("the slice of epoch {epoch} lacks the droplet of {droplet}")]
    IncompleteSlice { epoch: u64, droplet: DropletId },
    #[error(
        "the droplet of {droplet} is repeated, empty or differs in length from the others of epoch {epoch}"
    )]
    MismatchedDroplet { epoch: u64, droplet: DropletId },
    #[error("epoch {epoch} has the maximum number of manifest drafts")]
    TooManyDrafts { epoch: u64 },
    #[error("no durable slice of epoch {epoch} is stored")]
    MissingSlice { epoch: u64 },
    #[error("byte range {range:?} is not within a droplet of {droplet_bytes} bytes")]
    InvalidByteRange { range: Range<usize>, droplet_bytes: usize },
}

impl StoreError {
    pub(crate) fn is_media_error(&self) -> bool {
        match self {
            Self::Io { error, .. } => is_media_error(error),
            Self::Damaged(damage) => damage.cause == FormatError::Unreadable,
            _ => false,
        }
    }

    pub(crate) fn is_disk_full(&self) -> bool {
        matches!(self, Self::Io { error, .. }
            if matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded))
    }

    /// Replaces the generic description of lost data, which the file layer cannot know.
    pub(crate) fn attribute_loss(self, lost: LostData) -> Self {
        match self {
            Self::Damaged(damage) => Self::Damaged(Damage { lost, ..damage }),
            other => other,
        }
    }
}

pub(crate) fn map_io_error(operation: &'static str, path: &Path) -> impl FnOnce(io::Error) -> StoreError {
    move |error| StoreError::Io { operation, path: path.to_owned(), error }
}

pub(crate) fn ignore_not_found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}

/// Logs a media error and returns `None` for it, so that one bad sector does not prevent a start.
pub(crate) fn ignore_media_error<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if error.is_media_error() => {
            tracing::warn!("{error}");
            Ok(None)
        }
        other => other.map(Some),
    }
}

/// Like [`ignore_media_error`], and also for a full disk.
pub(crate) fn ignore_unwritable<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if error.is_disk_full() => {
            tracing::warn!("{error}");
            Ok(None)
        }
        other => ignore_media_error(other),
    }
}

/// Separates damage, which the caller recovers from, from the errors that it propagates.
pub(crate) fn catch_damage<T>(result: Result<T>) -> Result<Result<T, Damage>> {
    match result {
        Ok(value) => Ok(Ok(value)),
        Err(StoreError::Damaged(damage)) => Ok(Err(damage)),
        Err(error) => Err(error),
    }
}
