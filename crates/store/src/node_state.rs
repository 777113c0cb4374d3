//! The node's identity and its small mutable state.
//!
//! ```text
//! identity.key   record: | 32-byte secret key |
//! state          record: | slice id | verified epochs | saved epochs |
//! blobs/<name>   record: | bytes |
//! ```
//!
//! Crash behavior: each file is replaced atomically. A damaged one starts anew; the slice id is then read from the
//! slice files. An unreadable identity is preserved, and is used again by the first open that can read it.

use std::sync::Arc;

use bytes::Bytes;
use cistern_code::SliceId;
use parking_lot::{Mutex, RwLock};
use rangemap::RangeSet;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::directory::Directory;
use crate::error::{
    Damage, Result, StoreError, catch_damage, ignore_media_error, ignore_not_found, map_io_error,
};
use crate::file_id::{FileId, FileKind};

/// Half of the allowance that a data directory has for its identity and address book.
const MAX_BLOB_BYTES: u64 = 512 << 10;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct NodeState {
    pub slice_id: SliceId,
    pub verified_epochs: RangeSet<u64>,
    pub saved_epochs: RangeSet<u64>,
}

pub(crate) struct NodeStateStore {
    directory: Arc<Directory>,
    pub identity_key: [u8; 32],
    /// Never locked during I/O.
    state: RwLock<NodeState>,
    write_lock: Mutex<()>,
}

impl NodeStateStore {
    /// `initial_slice_id` applies if no state is stored. Adds the damage that it recovers from to `damage`.
    pub fn open(
        directory: Arc<Directory>,
        initial_slice_id: SliceId,
        damage: &mut Vec<Damage>,
    ) -> Result<Self> {
        let identity_key = match directory.read_preserved_records(&FileKind::Identity.into()).first() {
            Some(&original_key) => original_key,
            None => read_or_create(&directory, FileKind::Identity, damage, rand::random())?,
        };
        let initial_state = NodeState {
            slice_id: initial_slice_id,
            verified_epochs: RangeSet::new(),
            saved_epochs: RangeSet::new(),
        };
        let state = read_or_create(&directory, FileKind::State, damage, initial_state)?;
        Ok(Self { directory, identity_key, state: RwLock::new(state), write_lock: Mutex::default() })
    }

    pub fn inspect_state<T>(&self, inspect: impl FnOnce(&NodeState) -> T) -> T {
        inspect(&self.state.read())
    }

    /// Makes a change durable, and only then visible. A read-only store changes only its memory.
    pub fn update_state(&self, update: impl FnOnce(&mut NodeState)) -> Result<()> {
        let _guard = self.write_lock.lock();
        let mut state = self.state.read().clone();
        update(&mut state);
        if self.directory.is_writable() && self.inspect_state(|stored| *stored != state) {
            self.directory.write_record(&FileKind::State.into(), &state)?;
        }
        *self.state.write() = state;
        Ok(())
    }

    pub fn write_blob(&self, name: &str, bytes: &[u8]) -> Result<()> {
        let byte_count = bytes.len() as u64;
        if byte_count > MAX_BLOB_BYTES {
            return Err(StoreError::TooLarge { subject: "a blob", byte_count, max_bytes: MAX_BLOB_BYTES });
        }
        let _guard = self.write_lock.lock();
        self.directory.write_record(&get_blob_id(name)?, &Bytes::copy_from_slice(bytes))
    }

    pub fn read_blob(&self, name: &str) -> Result<Option<Vec<u8>>> {
        Ok(self.directory.read_record::<Bytes>(&get_blob_id(name)?)?.map(Vec::from))
    }

    pub fn list_blob_names(&self) -> Result<Vec<String>> {
        let path = self.directory.root.join(FileKind::Blob.get_subdirectory());
        let mut names = Vec::new();
        let result = self.directory.file_system.list_directory(&path, &mut |name, _| {
            names.extend(FileId::from_blob_name(name).map(|id| id.name));
        });
        ignore_media_error(ignore_not_found(result).map_err(map_io_error("list", &path)))?;
        Ok(names)
    }
}

pub(crate) fn get_blob_id(name: &str) -> Result<FileId> {
    FileId::from_blob_name(name).ok_or_else(|| StoreError::InvalidBlobName { name: name.to_owned() })
}

fn read_or_create<T: Serialize + DeserializeOwned>(
    directory: &Directory,
    kind: FileKind,
    damage: &mut Vec<Damage>,
    initial_value: T,
) -> Result<T> {
    match catch_damage(directory.read_record(&kind.into()))? {
        Ok(Some(value)) => return Ok(value),
        Ok(None) => {}
        Err(file_damage) => damage.push(file_damage),
    }
    if directory.is_writable() {
        ignore_media_error(directory.write_record(&kind.into(), &initial_value))?;
    }
    Ok(initial_value)
}
