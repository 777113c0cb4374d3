//! An append-only file of keyed frames, which holds header segments, epoch summaries or raw bodies.
//!
//! ```text
//! | preamble | u64 synced length | u32 checksum of it | frame | frame | ...
//! ```
//!
//! A later frame supersedes an earlier one with the same key.
//!
//! Crash behavior: a sync makes the frames durable, and then the synced length, so confirmed frames always
//! lie below it. Loading checks the payload of every frame beyond it, and ends the log at the first invalid
//! one. Payloads below it are checked when they are read, and a damaged one costs only its own frame.
//! Loading never searches for the next valid frame header, because a block body can imitate one.

use std::collections::BTreeMap;
use std::ops::DerefMut;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use crc_fast::crc32_iscsi as compute_checksum;
use parking_lot::{Mutex, RwLock};
use rangemap::RangeSet;

use crate::directory::{Directory, File};
use crate::error::{Result, StoreError, catch_damage};
use crate::file_id::FileId;
use crate::file_system::OpenMode;
use crate::format::{FRAME_HEADER_BYTES, FormatError, FrameHeader, PREAMBLE_BYTES, Preamble};

const FIRST_FRAME_OFFSET: u64 = PREAMBLE_BYTES as u64 + 12;

#[derive(Clone, Copy, PartialEq, Eq)]
struct FrameLocation {
    offset: u64,
    header: FrameHeader,
}

struct Writer {
    /// The end of the last valid frame.
    length: u64,
    synced_length: u64,
    /// Bytes beyond `length` may exist, or the stored synced length may exceed it.
    needs_truncation: bool,
    /// An `fsync` of the unsynced frames may have failed, after which only a new write makes the kernel
    /// try again.
    needs_rewrite: bool,
    needs_directory_sync: bool,
}

pub(crate) struct FrameLog {
    directory: Arc<Directory>,
    id: FileId,
    preamble: Preamble,
    /// Unset until the first append if the file does not exist.
    file: OnceLock<File>,
    /// Never locked during I/O, so that reads do not wait for the writer.
    frames: RwLock<BTreeMap<u64, FrameLocation>>,
    writer: Mutex<Writer>,
    is_dirty: AtomicBool,
    /// Whether loading ended below the synced length, so that confirmed frames are gone.
    pub has_lost_frames: bool,
}

impl FrameLog {
    /// Indexes the file without changing it. A missing file is an empty log.
    pub fn load(directory: Arc<Directory>, id: FileId) -> Result<Self> {
        let mode = if directory.is_writable() { OpenMode::ReadWrite } else { OpenMode::Read };
        let preamble = directory.get_preamble(&id);
        let mut frames = BTreeMap::new();
        let (mut length, mut synced_length, mut file_length) = (FIRST_FRAME_OFFSET, 0, None);
        let file = directory.open_file(&id, mode)?;
        if let Some(file) = &file {
            // In this order, a read-only store sees consistent values while a running node appends.
            synced_length = catch_damage(read_synced_length(file))?.unwrap_or(0);
            let file_length = *file_length.insert(file.get_length()?);
            let mut payload = Vec::new();
            while let Ok(header) = catch_damage(read_frame_header(file, &preamble, length))? {
                let location = FrameLocation { offset: length, header };
                let end = length + header.get_frame_bytes();
                if end > file_length {
                    break;
                }
                if end > synced_length {
                    payload.resize(header.payload_bytes as usize, 0);
                    if catch_damage(read_payload(file, location, &mut payload))?.is_err() {
                        break;
                    }
                }
                frames.insert(header.key, location);
                length = end;
            }
        }
        directory.record_length(&id, file_length);
        let is_dirty = synced_length.max(FIRST_FRAME_OFFSET) < length;
        let writer = Writer {
            length,
            synced_length: synced_length.clamp(FIRST_FRAME_OFFSET, length),
            needs_truncation: file_length.is_some_and(|actual| actual != length || synced_length > length),
            needs_rewrite: is_dirty,
            needs_directory_sync: is_dirty,
        };
        Ok(Self {
            directory,
            id,
            preamble,
            file: file.map_or_else(OnceLock::new, OnceLock::from),
            frames: RwLock::new(frames),
            writer: Mutex::new(writer),
            is_dirty: AtomicBool::new(is_dirty),
            has_lost_frames: synced_length > length,
        })
    }

    pub fn contains_key(&self, key: u64) -> bool {
        self.frames.read().contains_key(&key)
    }

    pub fn get_keys(&self) -> RangeSet<u64> {
        self.frames.read().keys().filter_map(|&key| Some(key..key.checked_add(1)?)).collect()
    }

    pub fn is_dirty(&self) -> bool {
        self.is_dirty.load(Ordering::SeqCst)
    }

    /// Reads a payload into the buffer that `allocate` returns for its length. An absent frame is damage,
    /// since callers read only what they stored. A damaged frame leaves the index.
    pub fn read_frame<B>(&self, key: u64, allocate: impl FnOnce(usize) -> B) -> Result<B>
    where
        B: DerefMut<Target = [u8]>,
    {
        let location = self.frames.read().get(&key).copied();
        let (Some(location), Some(file)) = (location, self.file.get()) else {
            let cause = self.file.get().map_or(FormatError::MissingFile, |_| FormatError::MissingFrame);
            return Err(self.directory.describe_damage(&self.id, cause));
        };
        let mut payload = allocate(location.header.payload_bytes as usize);
        if let Err(damage) = catch_damage(read_payload(file, location, &mut payload))? {
            let mut frames = self.frames.write();
            if frames.get(&key) == Some(&location) {
                frames.remove(&key);
            }
            return Err(damage.into());
        }
        Ok(payload)
    }

    /// Appends a frame without syncing it, unless `key` is present.
    pub fn append_frame(&self, key: u64, payload: &[u8]) -> Result<()> {
        let (byte_count, max_bytes) = (payload.len() as u64, u64::from(u32::MAX));
        if byte_count > max_bytes {
            return Err(StoreError::TooLarge { subject: "a frame", byte_count, max_bytes });
        }
        let header = FrameHeader::new(key, payload);
        let mut writer = self.writer.lock();
        if self.contains_key(key) {
            return Ok(());
        }
        let file = self.prepare_append(&mut writer)?;
        let location = FrameLocation { offset: writer.length, header };
        self.write_frame(file, location, payload).inspect_err(|_| writer.needs_truncation = true)?;
        writer.length += header.get_frame_bytes();
        self.directory.record_length(&self.id, Some(writer.length));
        self.is_dirty.store(true, Ordering::SeqCst);
        self.frames.write().insert(key, location);
        Ok(())
    }

    /// Makes all frames durable. Frames that a failed `fsync` lost are reported as damage.
    pub fn sync(&self) -> Result<()> {
        let mut writer = self.writer.lock();
        let Some(file) = self.file.get().filter(|_| self.is_dirty()) else { return Ok(()) };
        if writer.needs_rewrite {
            self.rewrite_unsynced_frames(file, &mut writer)?;
        }
        writer.needs_rewrite = true;
        file.sync_data()?;
        if writer.needs_directory_sync {
            self.directory.sync_subdirectory(self.id.kind)?;
        }
        self.write_file_header(file, writer.length)?;
        file.sync_data()?;
        writer.synced_length = writer.length;
        (writer.needs_rewrite, writer.needs_directory_sync) = (false, false);
        self.is_dirty.store(false, Ordering::SeqCst);
        Ok(())
    }

    /// Returns whether the file was deleted or truncated while it was open. Appends to such a file would
    /// succeed and still be lost.
    pub fn is_detached(&self) -> Result<bool> {
        let get_end = |location: &FrameLocation| location.offset + location.header.get_frame_bytes();
        let end = self.frames.read().values().map(get_end).max();
        let Some(end) = end else { return Ok(false) };
        match self.directory.open_file(&self.id, OpenMode::Read)? {
            Some(file) => Ok(file.get_length()? < end),
            None => Ok(true),
        }
    }

    /// Restores damaged frame headers from the index. Reads do not use them, but the next load would end
    /// the log at the first one.
    pub fn repair_frame_headers(&self) -> Result<()> {
        let Some(file) = self.file.get().filter(|_| self.directory.is_writable()) else { return Ok(()) };
        let mut writer = self.writer.lock();
        let locations: Vec<_> = self.frames.read().values().copied().collect();
        for FrameLocation { offset, header } in locations {
            if let Err(damage) = catch_damage(read_frame_header(file, &self.preamble, offset))? {
                tracing::warn!(path = %damage.path.display(), offset, "restoring a damaged frame header");
                file.write_bytes(offset, &header.encode(&self.preamble))?;
                file.sync_data().inspect_err(|_| writer.needs_rewrite = true)?;
            }
        }
        Ok(())
    }

    fn prepare_append(&self, writer: &mut Writer) -> Result<&File> {
        let Some(file) = self.file.get() else {
            let file = self.directory.create_file(&self.id)?;
            self.write_file_header(&file, FIRST_FRAME_OFFSET)?;
            writer.needs_directory_sync = true;
            return Ok(self.file.get_or_init(|| file));
        };
        if writer.needs_truncation {
            // Synced at once: after a power loss, stale bytes must not follow a new frame.
            file.set_length(writer.length)?;
            self.write_file_header(file, writer.synced_length)?;
            file.sync_data().inspect_err(|_| writer.needs_rewrite = true)?;
            writer.needs_truncation = false;
        }
        Ok(file)
    }

    fn rewrite_unsynced_frames(&self, file: &File, writer: &mut Writer) -> Result<()> {
        let mut offset = writer.synced_length;
        let mut payload = Vec::new();
        while offset < writer.length {
            let location = read_frame_header(file, &self.preamble, offset).and_then(|header| {
                payload.resize(header.payload_bytes as usize, 0);
                let location = FrameLocation { offset, header };
                read_payload(file, location, &mut payload).map(|()| location)
            });
            let location = catch_damage(location)?.inspect_err(|_| {
                self.frames.write().retain(|_, location| location.offset < offset);
                (writer.length, writer.needs_truncation) = (offset, true);
            })?;
            self.write_frame(file, location, &payload)?;
            offset += location.header.get_frame_bytes();
        }
        Ok(())
    }

    fn write_frame(&self, file: &File, location: FrameLocation, payload: &[u8]) -> Result<()> {
        file.write_bytes(location.offset, &location.header.encode(&self.preamble))?;
        file.write_bytes(location.offset + FRAME_HEADER_BYTES as u64, payload)
    }

    fn write_file_header(&self, file: &File, synced_length: u64) -> Result<()> {
        let length_bytes = synced_length.to_le_bytes();
        let checksum = compute_checksum(&length_bytes).to_le_bytes();
        file.write_bytes(0, &[&self.preamble.encode()[..], &length_bytes, &checksum].concat())
    }
}

/// The preamble needs no check here, because each frame header's checksum covers the expected one.
fn read_synced_length(file: &File) -> Result<u64> {
    let mut bytes = [0; 12];
    file.read_bytes(PREAMBLE_BYTES as u64, &mut bytes)?;
    let (length_bytes, checksum) = bytes.split_first_chunk::<8>().expect("12 bytes contain 8");
    if compute_checksum(length_bytes).to_le_bytes() != checksum {
        return Err(file.describe_damage(FormatError::ChecksumMismatch));
    }
    Ok(u64::from_le_bytes(*length_bytes))
}

fn read_frame_header(file: &File, preamble: &Preamble, offset: u64) -> Result<FrameHeader> {
    let mut bytes = [0; FRAME_HEADER_BYTES];
    file.read_bytes(offset, &mut bytes)?;
    FrameHeader::parse(&bytes, preamble).map_err(|cause| file.describe_damage(cause))
}

fn read_payload(file: &File, location: FrameLocation, payload: &mut [u8]) -> Result<()> {
    file.read_bytes(location.offset + FRAME_HEADER_BYTES as u64, payload)?;
    location.header.check_payload(payload).map_err(|cause| file.describe_damage(cause))
}
