//! The node's identity and its small mutable state.
//!
//! ```text
//! identity.key   record: | 32-byte secret key |
//! state          record: | slice id | verified epochs | saved epochs |
//! state.reserve  zeros, whose disk space a prune uses for `state` on a full disk
//! blobs/<name>   record: | bytes |
//! ```
//!
//! Crash behavior: each file is replaced atomically. A damaged one starts anew; the slice id is then read from the
//! slice files. An unreadable identity or state is preserved, and is used again by the first open that can read it.

use std::sync::Arc;

use bytes::Bytes;
use cistern_code::SliceId;
use parking_lot::{Mutex, RwLock};
use rangemap::RangeSet;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::directory::Directory;
use crate::error::{
    Damage, Result, StoreError, catch_damage, ignore_media_error, ignore_not_found, ignore_unwritable,
    map_io_error,
};
use crate::file_id::{FileId, FileKind};
use crate::format;

/// Half of the allowance that a data directory has for its identity and address book.
const MAX_BLOB_BYTES: u64 = 512 << 10;
/// The reserve for `state` is a whole number of these, with room for the record's headers and for two more ranges.
const DISK_BLOCK_BYTES: u64 = 4096;
const RESERVE_MARGIN_BYTES: u64 = 128;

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
        let store = Self { directory, identity_key, state: RwLock::new(state), write_lock: Mutex::default() };
        store.merge_preserved_states()?;
        Ok(store)
    }

    /// Takes over the marks of each `state` that was unreadable when it was replaced, and then removes that file.
    /// A mark may have been withdrawn since: by a fork, which removes the slice, or by a submission of raw bodies.
    fn merge_preserved_states(&self) -> Result<()> {
        let (directory, id) = (&self.directory, FileId::from(FileKind::State));
        let has_fault = directory.faults.contains_file(&id);
        let list_epochs = |kind| {
            RangeSet::from_iter(directory.list_indices(kind).into_iter().map(|epoch| epoch..epoch + 1))
        };
        let mut merged_ids = Vec::new();
        for preserved_id in (1..directory.count_generations(&id)).rev().map(|index| id.with_generation(index))
        {
            let Ok(Some(mut preserved)) = directory.read_record::<NodeState>(&preserved_id) else { continue };
            let (mut state, slice_epochs) = (self.state.write(), list_epochs(FileKind::Slice));
            list_epochs(FileKind::RawLog)
                .into_iter()
                .for_each(|epochs| preserved.saved_epochs.remove(epochs));
            state.verified_epochs.extend(preserved.verified_epochs.intersection(&slice_epochs));
            state.saved_epochs.extend(preserved.saved_epochs.intersection(&slice_epochs));
            if slice_epochs.is_empty() {
                state.slice_id = preserved.slice_id;
            }
            merged_ids.push(preserved_id);
        }
        if !has_fault {
            directory.faults.remove_file(&id);
        }
        if !merged_ids.is_empty()
            && directory.is_writable()
            && ignore_unwritable(directory.write_record(&id, &self.inspect_state(NodeState::clone)))?
                .is_some()
        {
            let result = merged_ids.iter().try_for_each(|id| directory.remove_generation(id));
            ignore_unwritable(result.and_then(|()| directory.sync_subdirectory(id.kind)))?;
        }
        Ok(())
    }

    /// Creates the reserve, unless it is large enough.
    pub fn allocate_reserve(&self) -> Result<()> {
        let (id, _guard) = (FileKind::StateReserve.into(), self.write_lock.lock());
        let state_bytes = self.inspect_state(format::encode_value).len() as u64;
        let byte_count = (state_bytes + RESERVE_MARGIN_BYTES).next_multiple_of(DISK_BLOCK_BYTES);
        if self.directory.get_file_length(&id) >= Some(byte_count) {
            return Ok(());
        }
        self.directory.stage_file(&id, &[&vec![0; byte_count as usize]])?.commit()
    }

    pub fn inspect_state<T>(&self, inspect: impl FnOnce(&NodeState) -> T) -> T {
        inspect(&self.state.read())
    }

    /// Makes a change durable, and only then visible. A read-only store changes only its memory.
    pub fn update_state(&self, update: impl FnOnce(&mut NodeState)) -> Result<()> {
        self.apply_update(update, |state| self.directory.write_record(&FileKind::State.into(), state))
    }

    /// Sets the id that the slice files or the options require. Each open does so, so a full disk need not record it.
    pub fn adopt_slice_id(&self, slice_id: SliceId) -> Result<()> {
        let write_state = |state: &NodeState| {
            ignore_unwritable(self.directory.write_record(&FileKind::State.into(), state)).map(drop)
        };
        self.apply_update(|state| state.slice_id = slice_id, write_state)
    }

    /// Like [`update_state`](Self::update_state), and consumes the reserve if the disk is full.
    pub fn update_state_with_reserve(&self, update: impl FnOnce(&mut NodeState)) -> Result<()> {
        let (id, reserve_id) = (FileKind::State.into(), FileKind::StateReserve.into());
        self.apply_update(update, |state| self.directory.write_record_with_reserve(&id, &reserve_id, state))
    }

    fn apply_update(
        &self,
        update: impl FnOnce(&mut NodeState),
        write: impl FnOnce(&NodeState) -> Result<()>,
    ) -> Result<()> {
        let _guard = self.write_lock.lock();
        let mut state = self.state.read().clone();
        update(&mut state);
        if self.directory.is_writable() && self.inspect_state(|stored| *stored != state) {
            write(&state)?;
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

    /// Checks the blob `name`. A writable store removes it if its bytes are proven wrong.
    pub fn scrub_blob(&self, name: &str) -> Result<()> {
        let _guard = self.write_lock.lock();
        let Err(damage) = catch_damage(self.read_blob(name))? else { return Ok(()) };
        if damage.cause.is_permanent() && self.directory.is_writable() {
            self.directory.remove_file(&get_blob_id(name)?)?;
        }
        Err(damage.into())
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
        Ok(Some(value)) => {
            directory.faults.remove_file(&kind.into());
            return Ok(value);
        }
        Ok(None) => {}
        Err(file_damage) => damage.push(file_damage),
    }
    if directory.is_writable() {
        // A full disk prevents only the creation of a directory.
        let is_established = directory.has_files(&[kind]) || directory.is_established();
        let ignore_error = if is_established { ignore_unwritable } else { ignore_media_error };
        ignore_error(directory.write_record(&kind.into(), &initial_value))?;
    }
    Ok(initial_value)
}
