//! Decides whether a directory belongs to this genesis and version, before anything in it is changed.
//!
//! ```text
//! format   record: | chain id | epoch_bytes | symbol_count | slice_count | (key, value)* of the genesis |
//! ```
//!
//! Crash behavior: `format` is the first file of a directory, and is durable before any other is created.

use std::any::Any;
use std::io;

use cistern_ledger::{ChainId, CodingParameters, Genesis};
use serde::{Deserialize, Serialize};

use crate::directory::Directory;
use crate::error::{
    Damage, LostData, Result, StoreError, catch_damage, ignore_media_error, ignore_not_found,
    ignore_unwritable, map_io_error,
};
use crate::file_id::{FileId, FileKind};
use crate::format::{self, FORMAT_VERSION, FormatError, Preamble};

/// What a new directory may contain: a mount point's entry, and the remains of an interrupted creation.
const IGNORED_ENTRIES: [&str; 2] = ["lost+found", "format.tmp"];

/// The genesis values on which stored data depends.
#[derive(PartialEq, Serialize, Deserialize)]
struct Network {
    chain_id: ChainId,
    epoch_bytes: u64,
    symbol_count: u16,
    slice_count: u32,
}

impl Network {
    fn new(genesis: &Genesis) -> Self {
        let CodingParameters { epoch_bytes, symbol_count, slice_count, .. } = genesis.coding;
        Self { chain_id: genesis.ledger.get_chain_id(), epoch_bytes, symbol_count, slice_count }
    }
}

#[derive(Serialize, Deserialize)]
struct FormatFile {
    network: Network,
    /// Only names a mismatch, so that a change of its wording strands no directory.
    description: Vec<(String, String)>,
}

pub(crate) fn compute_network_tag(genesis: &Genesis) -> u32 {
    crc_fast::crc32_iscsi(&format::encode_value(&Network::new(genesis)))
}

/// Locks the directory until the result is dropped.
pub(crate) fn lock_directory(directory: &Directory) -> Result<Box<dyn Any + Send + Sync>> {
    let root = &directory.root;
    directory.file_system.lock_directory(root).map_err(|error| match error.kind() {
        io::ErrorKind::WouldBlock => StoreError::Locked { directory: root.clone() },
        _ => map_io_error("lock", root)(error),
    })
}

/// Accepts a directory of this genesis, and initializes an empty one. Returns the damage that it repaired.
pub(crate) fn claim_directory(directory: &Directory, genesis: &Genesis) -> Result<Option<Damage>> {
    let id = FileId::from(FileKind::Format);
    let expected = FormatFile { network: Network::new(genesis), description: genesis.describe() };
    let cause = match catch_damage(directory.read_file(&id))? {
        Ok(Some(bytes)) => match parse_format_file(directory, &bytes)? {
            Ok(stored) => return check_network(directory, &stored, &expected).map(|()| None),
            Err(cause) => cause,
        },
        Ok(None) => FormatError::MissingFile,
        Err(damage) => damage.cause,
    };
    let damage = Damage { path: directory.get_path(&id), cause, lost: LostData::Contents };
    if has_own_file(directory)? {
        if directory.is_writable() {
            ignore_unwritable(directory.write_record(&id, &expected))?;
        }
        return Ok(Some(damage));
    }
    if cause == FormatError::Unreadable {
        return Err(damage.into());
    }
    check_empty(directory)?;
    sync_parent(directory)?;
    directory.write_record(&id, &expected).map(|()| None)
}

/// Makes the entry of a new directory durable, unless the parent is unreadable or read-only. Journaling file
/// systems commit that entry with the first sync of the directory itself.
fn sync_parent(directory: &Directory) -> Result<()> {
    match ignore_media_error(directory.sync_path(&directory.root.join(".."))) {
        Err(StoreError::Io { error, .. })
            if matches!(
                error.kind(),
                io::ErrorKind::PermissionDenied | io::ErrorKind::ReadOnlyFilesystem
            ) =>
        {
            Ok(())
        }
        result => result.map(drop),
    }
}

fn parse_format_file(directory: &Directory, bytes: &[u8]) -> Result<Result<FormatFile, FormatError>> {
    match Preamble::parse(bytes) {
        Ok(preamble) if preamble.version > FORMAT_VERSION => Err(StoreError::UnsupportedVersion {
            directory: directory.root.clone(),
            found: preamble.version,
            supported: FORMAT_VERSION,
        }),
        preamble => Ok(preamble
            .and_then(|preamble| format::parse_record(bytes, &preamble))
            .and_then(format::parse_value)),
    }
}

fn check_network(directory: &Directory, stored: &FormatFile, expected: &FormatFile) -> Result<()> {
    if stored.network == expected.network {
        return Ok(());
    }
    let differences = expected.description.iter().filter_map(|(key, expected_value)| {
        let (_, stored_value) = stored.description.iter().find(|entry| entry.0 == *key)?;
        (stored_value != expected_value)
            .then(|| format!("{key} is {stored_value:?} there and {expected_value:?} in the genesis"))
    });
    let differences = differences.collect::<Vec<_>>().join("; ");
    Err(StoreError::GenesisMismatch { directory: directory.root.clone(), differences })
}

/// Every preamble names the version and the network, so any of them can replace a damaged `format`.
fn has_own_file(directory: &Directory) -> Result<bool> {
    for id in FileKind::IDENTIFYING.map(FileId::from) {
        let bytes = catch_damage(directory.read_file(&id))?.unwrap_or(None);
        if bytes.is_some_and(|bytes| directory.get_preamble(&id).check_prefix(&bytes).is_ok()) {
            return Ok(true);
        }
    }
    Ok(false)
}

fn check_empty(directory: &Directory) -> Result<()> {
    let root = &directory.root;
    let mut foreign_entry = None;
    let result = directory.file_system.list_directory(root, &mut |name, _| {
        if !IGNORED_ENTRIES.contains(&name) {
            foreign_entry.get_or_insert_with(|| name.to_owned());
        }
    });
    ignore_not_found(result).map_err(map_io_error("list", root))?;
    match foreign_entry {
        Some(entry) => Err(StoreError::ForeignDirectory { directory: root.clone(), entry }),
        None if directory.is_writable() => Ok(()),
        None => Err(StoreError::MissingDirectory { directory: root.clone() }),
    }
}
