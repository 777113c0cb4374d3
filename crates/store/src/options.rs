//! Options for opening a store.

use std::sync::Arc;

use cistern_code::SliceId;

use crate::file_system::{FileSystem, OsFileSystem};

/// What a store may do to its directory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum AccessMode {
    /// Locks the directory, creates it if necessary, and syncs writes as each call documents.
    #[default]
    Durable,
    /// Like `Durable`, but never calls `fsync`. It is off by default because a power loss can then damage
    /// anything written; use it only for disposable directories. `journal/store-layout.md` has the gain.
    Bulk,
    /// Takes no lock and changes nothing, so it also works beside a running node. It sees the headers and
    /// the sets of held data as of the open.
    ReadOnly,
}

/// Options of [`Store::open_with`](crate::Store::open_with).
#[derive(Clone)]
pub struct StoreOptions {
    /// Default: [`AccessMode::Durable`].
    pub mode: AccessMode,
    /// The required slice id. Default: the stored one, or a random one for a new directory.
    pub slice_id: Option<SliceId>,
    /// Default: [`OsFileSystem`].
    pub file_system: Arc<dyn FileSystem>,
}

impl Default for StoreOptions {
    fn default() -> Self {
        Self { mode: AccessMode::default(), slice_id: None, file_system: Arc::new(OsFileSystem::default()) }
    }
}
