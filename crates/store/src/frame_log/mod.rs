//! An append-only log of keyed frames, such as header segments, epoch summaries or raw bodies.
//!
//! A later frame supersedes an earlier one with the same key. A log is normally one file. A file that had a
//! media error, or whose confirmed frames are not all reachable, gets no further frames, because it may hold
//! the only copy of them. The log continues in a file of the next generation, and reads from all of them.

mod backup;
mod detachment;
mod device_copy;
mod index;
mod log_file;
mod reclaim;
mod repair;
mod salvage;

use std::collections::BTreeSet;
use std::ops::{Bound, DerefMut, RangeBounds};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::{Mutex, RwLock};
use rangemap::RangeSet;

pub(crate) use self::backup::{read_valid_log_length, restore_file_header};
use self::index::FrameIndex;
use self::log_file::{AddFrame, FIRST_FRAME_OFFSET, FrameLocation, Scan, write_file_header};
use crate::directory::Directory;
use crate::error::{Result, StoreError, catch_damage};
use crate::file::File;
use crate::file_id::{FileId, FileKind};
use crate::file_system::OpenMode;
use crate::format::{FRAME_HEADER_BYTES, FormatError, FrameHeader, Preamble};

/// A raw log that has had this many syncs of at most `MAX_SMALL_SYNC_BYTES` allocates `PREALLOCATION_BYTES` at a time.
/// An allocation in each sync adds two pages to its commit of ext4's journal (`journal/write-amplification.md`).
const MIN_SMALL_SYNC_COUNT: u64 = 32;
const MAX_SMALL_SYNC_BYTES: u64 = 32 << 10;
const PREALLOCATION_BYTES: u64 = 256 << 10;

/// Returns the length of a file with `frame_count` frames, whose payloads have `payload_bytes` in total.
pub(crate) fn compute_log_length(frame_count: u64, payload_bytes: u64) -> u64 {
    FIRST_FRAME_OFFSET + frame_count * FRAME_HEADER_BYTES as u64 + payload_bytes
}

#[derive(Default)]
struct Writer {
    /// `None` if the next append creates the file of `next_generation`.
    file: Option<Arc<File>>,
    next_generation: u32,
    /// The end of the last valid frame.
    length: u64,
    synced_length: u64,
    /// The length of `file` for which this process last backed up its sectors, or 0.
    backup_length: u64,
    small_sync_count: u64,
    /// The end of the space that this process has preallocated for `file`.
    allocated_length: u64,
    /// The frames that the next sync makes durable, in order. They may lie in files of earlier generations.
    unsynced_frames: Vec<FrameLocation>,
    /// Bytes beyond `length` may exist.
    needs_truncation: bool,
    /// An `fsync` of the unsynced frames may have failed, after which only a new write makes the kernel
    /// try again.
    needs_rewrite: bool,
    needs_directory_sync: bool,
    /// Whether this process created `file` and no sync of it has succeeded. Such a file is not replaced, so
    /// that a disk on which every write fails does not fill with generations.
    is_new: bool,
}

impl Writer {
    fn list_unsynced_keys(&self) -> BTreeSet<u64> {
        self.unsynced_frames.iter().map(|frame| frame.header.key).collect()
    }

    fn contains_frame(&self, location: &FrameLocation) -> bool {
        self.file.as_ref().is_some_and(|file| Arc::ptr_eq(file, &location.file))
    }

    /// Call it at the end of a sync, before `synced_length` advances.
    fn preallocate_space(&mut self, file: &File) {
        if self.length.saturating_sub(self.synced_length) > MAX_SMALL_SYNC_BYTES {
            return;
        }
        self.small_sync_count += 1;
        if self.small_sync_count >= MIN_SMALL_SYNC_COUNT
            && self.length + MAX_SMALL_SYNC_BYTES > self.allocated_length
        {
            self.allocated_length = self.length + PREALLOCATION_BYTES;
            _ = file.preallocate_range(self.length, PREALLOCATION_BYTES);
        }
    }

    /// Returns whether `file` ends before its last frame does. A scan could not reach a frame appended to it.
    fn is_file_truncated(&self) -> Result<bool> {
        let Some(file) = self.file.as_ref().filter(|_| self.length > FIRST_FRAME_OFFSET) else {
            return Ok(false);
        };
        Ok(catch_damage(file.get_length())?.is_ok_and(|file_length| file_length < self.length))
    }
}

pub(crate) struct FrameLog {
    directory: Arc<Directory>,
    id: FileId,
    preamble: Preamble,
    /// Never locked during I/O, so that reads do not wait for the writer.
    frames: RwLock<FrameIndex>,
    writer: Mutex<Writer>,
    is_dirty: AtomicBool,
    has_lost_frames: AtomicBool,
    /// Whether damage was found that may end a scan before frames of the index.
    needs_rescan: AtomicBool,
}

impl FrameLog {
    /// Indexes the files without changing them. A log without a file is empty.
    pub fn load(directory: Arc<Directory>, id: FileId) -> Result<Self> {
        let mut frames = FrameIndex::default();
        let LogScan(mut scans) =
            LogScan::visit_frames(&directory, &id, |frame| frames.insert(frame.clone()))?;
        let mut unsynced_frames =
            Vec::from_iter(frames.iter().filter(|frame| {
                frame.get_end_offset() > scans[frame.file.id.generation as usize].synced_length
            }));
        unsynced_frames.sort_unstable_by_key(|frame| (frame.file.id.generation, frame.offset));
        if scans.iter().any(Scan::may_hide_frames) {
            directory.faults.insert_file(&id);
        }
        let (next_generation, is_dirty) = (scans.len() as u32, !unsynced_frames.is_empty());
        let scan = scans.pop().unwrap_or_default();
        let (length, has_lost_frames) = (scan.get_end_offset(), scan.has_lost_frames());
        let writer = Writer {
            file: scan.file.clone().filter(|_| !scan.may_hide_frames() && !scan.is_read_only),
            next_generation,
            length,
            synced_length: scan.synced_length.clamp(FIRST_FRAME_OFFSET, length),
            unsynced_frames,
            needs_truncation: scan.file_length != length,
            needs_rewrite: is_dirty,
            needs_directory_sync: is_dirty,
            ..Writer::default()
        };
        Ok(Self {
            preamble: directory.get_preamble(&id),
            directory,
            id,
            frames: RwLock::new(frames),
            writer: Mutex::new(writer),
            is_dirty: AtomicBool::new(is_dirty),
            has_lost_frames: AtomicBool::new(has_lost_frames),
            needs_rescan: AtomicBool::default(),
        })
    }

    /// Returns whether loading could not reach all confirmed frames of the last file.
    pub fn has_lost_frames(&self) -> bool {
        self.has_lost_frames.load(Ordering::SeqCst)
    }

    pub fn contains_key(&self, key: u64) -> bool {
        self.frames.read().get(key).is_some()
    }

    pub fn get_payload_bytes(&self, key: u64) -> Option<u64> {
        self.frames.read().get(key).map(|location| location.header.payload_bytes.into())
    }

    pub fn get_keys(&self) -> RangeSet<u64> {
        self.frames
            .read()
            .iter()
            .map(|location| location.header.key)
            .filter_map(|key| Some(key..key.checked_add(1)?))
            .collect()
    }

    pub fn is_dirty(&self) -> bool {
        self.is_dirty.load(Ordering::SeqCst)
    }

    pub fn count_unsynced_frames(&self) -> usize {
        self.writer.lock().unsynced_frames.len()
    }

    /// Reads a payload into the buffer that `allocate` returns for its length. An absent frame is damage,
    /// since callers read only what they stored. A damaged frame leaves the index.
    pub fn read_frame<B>(&self, key: u64, allocate: impl FnOnce(usize) -> B) -> Result<B>
    where
        B: DerefMut<Target = [u8]>,
    {
        self.read_authentic_frame(key, allocate, |_| Ok(true))
    }

    /// Like [`read_frame`](Self::read_frame). A frame that was found on the disk must also pass `is_authentic` once.
    pub fn read_authentic_frame<B>(
        &self,
        key: u64,
        allocate: impl FnOnce(usize) -> B,
        is_authentic: impl FnOnce(&[u8]) -> Result<bool>,
    ) -> Result<B>
    where
        B: DerefMut<Target = [u8]>,
    {
        let (payload, location) = self.read_payload(key, allocate)?;
        if !location.is_authenticated {
            if !is_authentic(&payload)? {
                self.remove_frame(&location);
                return Err(location.file.describe_damage(FormatError::Unverifiable));
            }
            self.frames.write().mark_authenticated(&location);
        }
        Ok(payload)
    }

    /// Unlike [`read_frame`](Self::read_frame), it does not mark the frame as authentic.
    pub fn peek_frame(&self, key: u64) -> Result<Vec<u8>> {
        Ok(self.read_payload(key, |byte_count| vec![0; byte_count])?.0)
    }

    fn read_payload<B>(&self, key: u64, allocate: impl FnOnce(usize) -> B) -> Result<(B, FrameLocation)>
    where
        B: DerefMut<Target = [u8]>,
    {
        let Some(location) = self.frames.read().get(key) else {
            if self.has_lost_frames() {
                self.directory.faults.insert_file(&self.id);
            }
            let file_length = self.directory.get_file_length(&self.id).filter(|&length| length > 0);
            let cause = file_length.map_or(FormatError::MissingFile, |_| FormatError::MissingFrame);
            return Err(self.directory.describe_damage(&self.id, cause));
        };
        let mut payload = allocate(location.header.payload_bytes as usize);
        catch_damage(location.read_payload_into(&mut payload))?.inspect_err(|_| {
            self.needs_rescan.store(true, Ordering::SeqCst);
            self.remove_frame(&location);
        })?;
        Ok((payload, location))
    }

    /// See [`FrameLocation::read_unchecked_range`].
    pub fn read_unchecked_range(&self, key: u64, offset: u64, bytes: &mut [u8]) -> Option<()> {
        let location = self.frames.read().get(key)?;
        location.read_unchecked_range(offset, bytes)
    }

    /// Appends a frame without syncing it, unless the frame of `key` reads back as `payload`.
    pub fn append_frame(&self, key: u64, payload: &[u8]) -> Result<()> {
        let (byte_count, max_bytes) = (payload.len() as u64, u64::from(u32::MAX));
        if byte_count > max_bytes {
            return Err(StoreError::TooLarge { subject: "a frame", byte_count, max_bytes });
        }
        let header = FrameHeader::new(key, payload);
        let mut writer = self.writer.lock();
        let indexed = self.frames.read().get(key);
        if let Some(location) = indexed {
            if location.has_payload(header, payload)? {
                return Ok(());
            }
            self.needs_rescan.store(true, Ordering::SeqCst);
            self.remove_frame(&location);
        }
        self.write_next_frame(&mut writer, header, payload, true)
    }

    /// Makes all frames durable. Frames that a failed `fsync` lost are reported as damage.
    pub fn sync(&self) -> Result<()> {
        let mut writer = self.writer.lock();
        if !self.is_dirty() {
            return Ok(());
        }
        self.prepare_file(&mut writer)?;
        self.rewrite_unsynced_frames(&mut writer)?;
        if self.needs_rescan.load(Ordering::SeqCst) {
            self.schedule_unreachable_frames(&mut writer)?;
            self.prepare_file(&mut writer)?;
            self.rewrite_unsynced_frames(&mut writer)?;
        }
        let file = writer.file.clone().expect("prepare_file has set the file");
        writer.needs_rewrite = true;
        file.sync_data()?;
        if writer.needs_directory_sync {
            self.directory.sync_subdirectory(self.id.kind)?;
        }
        self.back_up_sectors(&file, writer.length).inspect_err(|_| writer.backup_length = 0)?;
        writer.backup_length = writer.length;
        write_file_header(&file, &self.preamble, writer.length)?;
        file.sync_data()?;
        if self.id.kind == FileKind::RawLog {
            writer.preallocate_space(&file);
        }
        writer.synced_length = writer.length;
        writer.unsynced_frames = Vec::new();
        (writer.needs_rewrite, writer.needs_directory_sync, writer.is_new) = (false, false, false);
        self.is_dirty.store(false, Ordering::SeqCst);
        Ok(())
    }

    /// Returns the key after the last one whose frame is durable.
    pub fn get_durable_end_key(&self) -> u64 {
        let (writer, frames) = (self.writer.lock(), self.frames.read());
        let unsynced_keys = writer.list_unsynced_keys();
        frames
            .iter()
            .map(|location| location.header.key)
            .rfind(|key| !unsynced_keys.contains(key))
            .map_or(0, |key| key.saturating_add(1))
    }

    /// Returns the locations of `keys` one at a time, so that the index is neither copied nor locked during I/O.
    fn iter_locations(&self, keys: impl RangeBounds<u64>) -> impl Iterator<Item = FrameLocation> {
        let mut keys = (keys.start_bound().cloned(), keys.end_bound().cloned());
        std::iter::from_fn(move || {
            let location = self.frames.read().find_first(keys)?;
            keys.0 = Bound::Excluded(location.header.key);
            Some(location)
        })
    }

    fn remove_frame(&self, location: &FrameLocation) {
        let mut frames = self.frames.write();
        if frames.contains_location(location) {
            frames.remove(location.header.key);
        }
    }

    fn write_next_frame(
        &self,
        writer: &mut Writer,
        header: FrameHeader,
        payload: &[u8],
        is_authenticated: bool,
    ) -> Result<()> {
        let location = FrameLocation {
            file: self.prepare_file(writer)?,
            offset: writer.length,
            header,
            is_authenticated,
        };
        location.write_frame(&self.preamble, payload).inspect_err(|_| writer.needs_truncation = true)?;
        writer.length = location.get_end_offset();
        self.directory.record_length(&location.file.id, Some(writer.length));
        writer.unsynced_frames.push(location.clone());
        self.is_dirty.store(true, Ordering::SeqCst);
        self.frames.write().insert(location);
        Ok(())
    }

    /// Returns the file to write to, which ends at `writer.length`.
    fn prepare_file(&self, writer: &mut Writer) -> Result<Arc<File>> {
        if writer.is_file_truncated()? {
            writer.file = None;
        }
        let Some(file) = writer.file.clone().filter(|file| writer.is_new || !file.has_media_error()) else {
            let file = Arc::new(self.create_next_file(writer)?);
            write_file_header(&file, &self.preamble, FIRST_FRAME_OFFSET)?;
            *writer = Writer {
                file: Some(file.clone()),
                next_generation: writer.next_generation + 1,
                length: FIRST_FRAME_OFFSET,
                synced_length: FIRST_FRAME_OFFSET,
                unsynced_frames: std::mem::take(&mut writer.unsynced_frames),
                needs_directory_sync: true,
                is_new: true,
                ..Writer::default()
            };
            return Ok(file);
        };
        if writer.backup_length != writer.synced_length {
            self.back_up_sectors(&file, writer.synced_length)?;
            writer.backup_length = writer.synced_length;
        }
        if writer.needs_truncation {
            // Synced at once: after a power loss, stale bytes must not follow a new frame.
            file.set_length(writer.length)?;
            write_file_header(&file, &self.preamble, writer.synced_length)?;
            file.sync_data().inspect_err(|_| writer.needs_rewrite = true)?;
            self.directory.record_length(&file.id, Some(writer.length));
            writer.needs_truncation = false;
        }
        Ok(file)
    }

    /// Creates the file of `writer.next_generation`, which it advances past each file that has appeared since the load.
    fn create_next_file(&self, writer: &mut Writer) -> Result<File> {
        loop {
            let id = self.id.with_generation(writer.next_generation);
            if let Some(file) = self.directory.create_file(&id)? {
                return Ok(file);
            }
            // An earlier attempt may have created the file, and failed to write its header.
            if let Ok(Some(file)) = catch_damage(self.directory.open_file(&id, OpenMode::ReadWrite))?
                && catch_damage(file.get_length())?.is_ok_and(|length| length <= FIRST_FRAME_OFFSET)
            {
                return Ok(file);
            }
            self.directory.faults.insert_file(&id);
            writer.next_generation += 1;
        }
    }

    /// Takes damage at `offset`, at which a scan would end. The unsynced frames from `index` on follow it.
    ///
    /// A disk that has lost the write of the synced length makes confirmed frames look unsynced. So the file is truncated
    /// only if all of those are damaged too. Otherwise the next sync copies them to a new generation.
    fn end_file_at_damage(&self, writer: &mut Writer, index: usize, offset: u64) {
        let is_lost = |location: &mut FrameLocation| matches!(catch_damage(location.read_payload()), Ok(Err(damage)) if damage.cause.is_permanent());
        writer.unsynced_frames.extract_if(index.., is_lost).for_each(|lost| self.remove_frame(&lost));
        if writer.unsynced_frames.len() > index {
            writer.file = None;
        } else {
            (writer.length, writer.needs_truncation) = (offset, true);
        }
    }

    /// Copies the unsynced frames of earlier generations, and writes the others again if that is needed.
    fn rewrite_unsynced_frames(&self, writer: &mut Writer) -> Result<()> {
        let mut index = 0;
        while let Some(location) = writer.unsynced_frames.get(index).cloned() {
            let is_in_place = writer.contains_frame(&location);
            if is_in_place && !writer.needs_rewrite {
                index += 1;
                continue;
            }
            // A copy would supersede the frame that has superseded this one.
            if !is_in_place
                && self.frames.read().get(location.header.key).is_some_and(|last| last != location)
            {
                writer.unsynced_frames.remove(index);
                continue;
            }
            match catch_damage(location.read_payload())? {
                Ok(payload) if is_in_place => {
                    location.write_frame(&self.preamble, &payload)?;
                    index += 1;
                }
                Ok(payload) => {
                    self.write_next_frame(writer, location.header, &payload, location.is_authenticated)?;
                    writer.unsynced_frames.remove(index);
                }
                // The frame may be readable later, so the next sync copies the others to a new generation.
                Err(damage) if is_in_place && !damage.cause.is_permanent() => {
                    writer.file = None;
                    return Err(damage.into());
                }
                Err(damage) => {
                    self.remove_frame(&writer.unsynced_frames.remove(index));
                    if is_in_place {
                        self.end_file_at_damage(writer, index, location.offset);
                    }
                    return Err(damage.into());
                }
            }
        }
        Ok(())
    }
}

/// The scan of each generation of a log.
#[derive(Default)]
pub(crate) struct LogScan(Vec<Scan>);

impl LogScan {
    /// Adds the frames and the files of the log `id` that this scan lacks, also files that could not be listed.
    fn continue_scan(self, directory: &Directory, id: &FileId) -> Result<Self> {
        self.scan_files(directory, id, &mut Vec::push)
    }

    /// Passes each frame of the log `id` to `on_frame`. The result has only the last frame of each file.
    fn visit_frames(
        directory: &Directory,
        id: &FileId,
        mut on_frame: impl FnMut(&FrameLocation),
    ) -> Result<Self> {
        Self::default().scan_files(directory, id, &mut |frames, location| {
            on_frame(&location);
            frames.clear();
            frames.push(location);
        })
    }

    fn scan_files(self, directory: &Directory, id: &FileId, add_frame: AddFrame) -> Result<Self> {
        let (mut previous_scans, mut scans) = (self.0.into_iter(), Vec::new());
        loop {
            let id = id.with_generation(scans.len() as u32);
            let scan = previous_scans.next().unwrap_or_default().continue_scan(directory, &id, add_frame)?;
            if scan.is_absent() && id.generation >= directory.count_generations(&id) {
                return Ok(Self(scans));
            }
            scans.push(scan);
        }
    }
}
