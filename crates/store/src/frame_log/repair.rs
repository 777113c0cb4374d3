//! Keeps the indexed frames reachable. Reads use only the index, but the next load ends a file at its first damaged
//! frame header, also at that of a frame which has left the index.

use std::ops::RangeBounds;
use std::sync::atomic::Ordering;

use super::log_file::{FrameLocation, Scan};
use super::{FrameLog, LogScan, Writer};
use crate::error::{Result, catch_damage};
use crate::file::File;

impl FrameLog {
    /// Restores the damaged frame headers of `keys` in place. After any damage, or if `should_rescan`, the next sync
    /// copies the frames that remain unreachable.
    pub fn repair_structure(&self, keys: impl RangeBounds<u64>, should_rescan: bool) -> Result<()> {
        if !self.directory.is_writable() {
            return Ok(());
        }
        let mut writer = self.writer.lock();
        self.needs_rescan.fetch_or(should_rescan, Ordering::SeqCst);
        for FrameLocation { file, offset, header, .. } in self.iter_locations(keys) {
            let Err(damage) = catch_damage(FrameLocation::read_header(&file, &self.preamble, offset))? else {
                continue;
            };
            self.needs_rescan.store(true, Ordering::SeqCst);
            if damage.cause.is_permanent() {
                tracing::warn!(path = %damage.path.display(), offset, "restoring a damaged frame header");
                self.overwrite_damage(&mut writer, &file, offset, &header.encode(&self.preamble))
                    .inspect_err(|_| writer.needs_rewrite = true)?;
            }
        }
        self.schedule_unreachable_frames(&mut writer)
    }

    /// If `needs_rescan` is set, scans the files as a load would, and counts the intact frames that it misses as
    /// unsynced.
    pub(super) fn schedule_unreachable_frames(&self, writer: &mut Writer) -> Result<()> {
        if !self.needs_rescan.swap(false, Ordering::SeqCst) {
            return Ok(());
        }
        self.rescan_files(writer).inspect_err(|_| self.needs_rescan.store(true, Ordering::SeqCst))
    }

    fn rescan_files(&self, writer: &mut Writer) -> Result<()> {
        let LogScan(scans) = LogScan::visit_frames(&self.directory, &self.id, |_| {})?;
        let get_end_offset =
            |file: &File| scans.get(file.id.generation as usize).map_or(0, Scan::get_end_offset);
        writer.file.take_if(|file| get_end_offset(file) < writer.length);
        let unsynced_keys = writer.list_unsynced_keys();
        for location in self.iter_locations(..) {
            if location.get_end_offset() > get_end_offset(&location.file)
                && !unsynced_keys.contains(&location.header.key)
                && catch_damage(location.read_payload())?.is_ok()
            {
                writer.unsynced_frames.push(location);
                self.is_dirty.store(true, Ordering::SeqCst);
            }
        }
        Ok(())
    }
}
