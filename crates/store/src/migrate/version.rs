//! Raises the version of a directory, so that earlier releases refuse it.

use crate::directory::Directory;
use crate::error::{Result, catch_damage, ignore_media_error};
use crate::file_id::{FileId, FileKind};
use crate::file_system::OpenMode;
use crate::format::{self, FORMAT_VERSION, Preamble};

/// Returns whether a backup of an earlier version was copied over a directory that has a superblock. A migration raises
/// the version of `format` before it writes one, so `state` and the other old records may be the newer ones.
pub(crate) fn is_rolled_back(directory: &Directory) -> bool {
    let bytes = directory.read_file(&FileKind::Format.into()).ok().flatten().unwrap_or_default();
    Preamble::parse(&bytes).is_ok_and(|preamble| preamble.version < FORMAT_VERSION)
        && !directory.file_system.is_missing(&directory.get_path(&FileKind::State.into()))
}

/// Raises the version of the identifying records, and continues an interrupted call. A node must start on a full
/// disk, so this needs no free space or waits for it.
pub(crate) fn raise_version(directory: &Directory) -> Result<()> {
    for id in [FileKind::Format, FileKind::Identity, FileKind::HeaderTip].map(FileId::from) {
        let (preamble, Ok(Some(bytes))) =
            (directory.get_preamble(&id), catch_damage(directory.read_file(&id))?)
        else {
            continue;
        };
        if !bytes.starts_with(&preamble.encode())
            && let Ok(payload) = format::parse_record(&bytes, &preamble)
        {
            if id.kind != FileKind::Format {
                // These records can wait for the next start.
                _ = directory.write_payload(&id, payload);
                continue;
            }
            *directory.pending_format.lock() = Some(payload.to_vec());
            match write_pending_format(directory) {
                // A copy-on-write file system needs free space for an overwrite too.
                Err(error) if error.is_disk_full() => {
                    tracing::warn!("the migration waits for free space: {error}");
                    return Ok(());
                }
                result => result?,
            }
        }
    }
    Ok(())
}

/// Writes `format` with the current version, if the migration has not done so yet.
pub(crate) fn write_pending_format(directory: &Directory) -> Result<()> {
    let (id, mut pending_payload) = (FileKind::Format.into(), directory.pending_format.lock());
    if let Some(payload) = &*pending_payload
        && let Err(error) = directory.write_payload(&id, payload)
    {
        // If this write is torn, the other identifying records replace `format`.
        let file = directory.open_file(&id, OpenMode::ReadWrite)?.ok_or(error)?;
        file.write_bytes(0, &format::encode_record(&directory.get_preamble(&id), payload))?;
        file.sync_data()?;
        ignore_media_error(directory.sync_subdirectory(id.kind))?;
    }
    *pending_payload = None;
    Ok(())
}
