//! Recovers the frames that were unreadable, or that follow a damaged frame header.

use std::collections::BTreeMap;
use std::ops::Range;

use super::log_file::{FrameLocation, Scan};
use super::{FrameLog, LogScan};
use crate::error::{Result, catch_damage};
use crate::format::{FRAME_HEADER_BYTES, FrameHeader};

/// The unit in which a read fails.
const PAGE_BYTES: u64 = 4096;

impl FrameLog {
    /// Adds to the index the confirmed frames that it lacks and that are readable again.
    pub fn recover_frames(&self) -> Result<LogScan> {
        let _writer = self.writer.lock();
        let log_scan = LogScan::default().continue_scan(&self.directory, &self.id)?;
        let mut last_headers = BTreeMap::new();
        for scan in log_scan.0.iter().rev() {
            for location in scan.frames.iter().rev() {
                // A superseded frame with another payload may belong to another branch.
                if *last_headers.entry(location.header.key).or_insert(location.header) == location.header
                    && location.get_end_offset() <= scan.synced_length
                    && !self.contains_key(location.header.key)
                    && catch_damage(location.read_payload())?.is_ok()
                {
                    self.frames.write().insert(location.clone());
                }
            }
        }
        Ok(log_scan)
    }

    /// Searches the unreachable bytes of each file for frames with absent `keys`, and appends them again. A
    /// payload can imitate a frame, so `is_authentic` must verify each one independently of its checksum.
    pub fn salvage_frames(
        &self,
        scan: &LogScan,
        keys: &Range<u64>,
        is_authentic: impl Fn(u64, &[u8]) -> bool,
    ) -> Result<()> {
        self.search_unreachable_frames(scan, keys, |location, _| {
            let key = location.header.key;
            if !self.contains_key(key)
                && let Ok(payload) = catch_damage(location.read_payload())?
                && is_authentic(key, &payload)
            {
                self.append_frame(key, &payload)?;
            }
            Ok(())
        })
    }

    /// Returns the key after the last confirmed frame among `keys` that no scan reaches, or 0. A payload may have
    /// imitated that frame. `was_synced` decides for a file whose synced length is invalid.
    pub fn find_unreachable_end_key(&self, keys: &Range<u64>, was_synced: bool) -> Result<u64> {
        let (scan, mut end_key) = (LogScan::default().continue_scan(&self.directory, &self.id)?, 0);
        self.search_unreachable_frames(&scan, keys, |location, scan| {
            if location.get_end_offset() <= scan.synced_length || scan.synced_length == 0 && was_synced {
                end_key = end_key.max(location.header.key + 1);
            }
            Ok(())
        })?;
        Ok(end_key)
    }

    fn search_unreachable_frames(
        &self,
        scan: &LogScan,
        keys: &Range<u64>,
        mut on_frame: impl FnMut(FrameLocation, &Scan) -> Result<()>,
    ) -> Result<()> {
        for scan in &scan.0 {
            let Some(file) = scan.file.as_ref().filter(|_| scan.may_hide_frames()) else { continue };
            // `bytes` end at `offset`, and keep enough of the previous page for a header that spans two.
            let (mut offset, mut bytes) = (scan.get_end_offset(), Vec::new());
            while offset < scan.file_length {
                let end_offset = (offset + 1).next_multiple_of(PAGE_BYTES).min(scan.file_length);
                let mut page = vec![0; (end_offset - offset) as usize];
                bytes.drain(..bytes.len().saturating_sub(FRAME_HEADER_BYTES - 1));
                match catch_damage(file.read_bytes(offset, &mut page))? {
                    Ok(()) => bytes.extend(page),
                    Err(_) => bytes.clear(),
                }
                offset = end_offset;
                for (offset, window) in (offset - bytes.len() as u64..).zip(bytes.windows(FRAME_HEADER_BYTES))
                {
                    if window.first_chunk().is_some_and(|&key| keys.contains(&u64::from_le_bytes(key)))
                        && let Ok(header) = FrameHeader::parse(window, &self.preamble)
                        && let location =
                            (FrameLocation { file: file.clone(), offset, header, is_authenticated: false })
                        && location.get_end_offset() <= scan.file_length
                    {
                        on_frame(location, scan)?;
                    }
                }
            }
        }
        Ok(())
    }
}
