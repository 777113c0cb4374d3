//! The node's identity and its blobs.
//!
//! ```text
//! identity.key   record: | 32-byte secret key |
//! blobs/<name>   record: | bytes |
//! ```
//!
//! Crash behavior: each file is replaced atomically, except by `overwrite_blob`. A damaged identity is drawn again. An
//! unreadable one is preserved, and is used again by the first open that can read it.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;

use crate::directory::Directory;
use crate::error::{
    Damage, Result, StoreError, catch_damage, ignore_media_error, ignore_not_found, ignore_unwritable,
    map_io_error,
};
use crate::file_id::{FileId, FileKind};
use crate::file_system::OpenMode;
use crate::format::{self, FormatError};

/// Half of the allowance that a data directory has for its identity and address book.
const MAX_BLOB_BYTES: u64 = 512 << 10;

pub(crate) struct NodeStateStore {
    directory: Arc<Directory>,
    pub identity_key: [u8; 32],
    write_lock: Mutex<()>,
}

impl NodeStateStore {
    /// Adds the damage that it recovers from to `damage`.
    pub fn open(directory: Arc<Directory>, damage: &mut Vec<Damage>) -> Result<Self> {
        let identity_key = match directory.read_preserved_records(&FileKind::Identity.into()).first() {
            Some(&original_key) => original_key,
            None => read_or_create_identity(&directory, damage)?,
        };
        Ok(Self { directory, identity_key, write_lock: Mutex::default() })
    }

    pub fn write_blob(&self, name: &str, bytes: &[u8]) -> Result<()> {
        let byte_count = bytes.len() as u64;
        if byte_count > MAX_BLOB_BYTES {
            return Err(StoreError::TooLarge { subject: "a blob", byte_count, max_bytes: MAX_BLOB_BYTES });
        }
        let _guard = self.write_lock.lock();
        self.directory.write_record(&get_blob_id(name)?, &Bytes::copy_from_slice(bytes))
    }

    pub fn overwrite_blob(&self, name: &str, bytes: &[u8]) -> Result<()> {
        let (id, _guard) = (get_blob_id(name)?, self.write_lock.lock());
        self.directory.check_writable()?;
        let payload = format::encode_value(&Bytes::copy_from_slice(bytes));
        let file = self.directory.open_file(&id, OpenMode::ReadWrite)?;
        let file = file.ok_or_else(|| self.directory.describe_damage(&id, FormatError::MissingFile))?;
        file.write_bytes(0, &format::encode_record(&self.directory.get_preamble(&id), &payload))?;
        file.sync_data()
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

fn read_or_create_identity(directory: &Directory, damage: &mut Vec<Damage>) -> Result<[u8; 32]> {
    let (kind, new_key) = (FileKind::Identity, rand::random());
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
        ignore_error(directory.write_record(&kind.into(), &new_key))?;
    }
    Ok(new_key)
}
