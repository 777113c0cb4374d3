//! A sink for a regular file. It scans the existing records, then repairs the damaged ones, and then appends.

use std::fs::{self, File};
use std::io::{self, Seek, SeekFrom};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use cistern_ledger::{ChainCursor, Genesis};
use cistern_protocol::OutputNeeds;
use cistern_store::Store;
use rustix::fs::{Advice, fadvise};

use super::certificates::{CertificateCheck, hash_schedule};
use super::checkpoint::{Checkpoint, Checkpointer, FileVersion, Position, ScheduleHash};
use super::descriptor::DescriptorSink;
use super::reader::RecordReader;
use super::scan::{ScanState, Scanner};
use super::scrub::Scrubber;
use super::{OutputFault, OutputRecord};
use crate::executor::context::Context;

/// How often the cursor of the scrub is saved while no block is appended.
const CURSOR_SAVE_INTERVAL: Duration = Duration::from_secs(60);

pub(super) struct FileSink {
    file: Arc<File>,
    appender: DescriptorSink,
    /// After the scan, its position is where the next record is appended.
    scanner: Scanner,
    is_scanned: bool,
    scrubber: Scrubber,
    certificate_check: Option<CertificateCheck>,
    schedule_hash: ScheduleHash,
    /// Where a scan of one damaged region continues after that region.
    skip_target: Option<Position>,
    checkpointed_at: Instant,
    /// Whether another program changed only the change time, by a `chmod` or by a write that it then backdated.
    needs_rescan: bool,
    /// The file must not end before this height.
    pub(super) from_height: u64,
    /// Its version is that after this node's last write.
    checkpoint: Checkpoint,
    checkpointer: Checkpointer,
}

impl FileSink {
    /// Locks the file at `path`, and refuses it if its start is foreign. `file` is open for writing, and `read_file`
    /// for reading.
    pub(super) fn new(
        file: File,
        read_file: File,
        path: &Path,
        from_height: Option<u64>,
        end_height: u64,
        genesis: &Genesis,
        store: &Store,
    ) -> Result<Self, OutputFault> {
        read_file.try_lock().map_err(|error| match error {
            fs::TryLockError::WouldBlock => OutputFault::Locked,
            fs::TryLockError::Error(error) => error.into(),
        })?;
        // After a failed sync, also in an earlier process, the page cache holds bytes that the disk lacks.
        file.sync_all().map_err(OutputFault::Sync)?;
        fadvise(&read_file, 0, None, Advice::DontNeed).map_err(io::Error::from)?;
        // A standard output that is an unlinked file has no canonical path.
        let canonical_path = path.canonicalize().unwrap_or_else(|_| path.into()).into_os_string();
        sync_parent_directory(canonical_path.as_ref()).map_err(OutputFault::Sync)?;
        let mut other_checkpoints = Checkpoint::load_all(store);
        let saved = (other_checkpoints.iter().position(|saved| saved.canonical_path == canonical_path))
            .map(|index| other_checkpoints.remove(index));
        let (version, file) = (FileVersion::read(&file)?, Arc::new(file));
        let is_own_file = saved.as_ref().is_some_and(|saved| saved.is_own_file);
        let saved_height =
            saved.as_ref().filter(|_| is_own_file && version.length > 0).map(|saved| saved.first_height);
        let from_height = from_height.or(saved_height.filter(|&height| height < end_height)).unwrap_or(0);

        let reader =
            RecordReader { file: read_file, file_bytes: version.length, ledger: genesis.ledger.clone() };
        // The first record of an unchanged file may have decayed like any other.
        let saved = saved.filter(|saved| saved.version == version);
        let first_height = match saved_height.filter(|_| saved.is_some()) {
            Some(height) => height,
            None => read_first_height(&reader, from_height, is_own_file)?,
        };
        if first_height > from_height {
            return Err(OutputFault::LateStart { from_height, first_height });
        }
        let first_record = Position { offset: 0, height: first_height };
        let schedule_hash = hash_schedule(genesis);
        let is_checked = saved.as_ref().is_some_and(|saved| saved.schedule_hash == Some(schedule_hash));
        let (position, scrub_cursor) =
            saved.map_or((first_record, None), |saved| (saved.resume_position, saved.scrub_cursor));
        let scanner = Scanner {
            content_bytes: if is_own_file { reader.find_content_end()? } else { version.length },
            reader,
            is_own_file,
            end_height,
            position,
            last_record: position,
            repairs: Default::default(),
            certificate_heights: 0..0,
            refusal: None,
        };
        Ok(Self {
            appender: DescriptorSink::new(file.clone()),
            checkpointer: Checkpointer::new(file.clone(), other_checkpoints),
            file,
            scanner,
            is_scanned: false,
            scrubber: Scrubber::new(first_record, scrub_cursor, position.offset),
            certificate_check: Some(CertificateCheck {
                position: if is_checked { position } else { first_record },
                unchanged_end_height: position.height,
                is_running: false,
            }),
            schedule_hash,
            skip_target: None,
            checkpointed_at: Instant::now(),
            needs_rescan: false,
            from_height,
            checkpoint: Checkpoint {
                canonical_path,
                first_height,
                is_own_file,
                resume_position: position,
                version,
                scrub_cursor,
                schedule_hash: None,
            },
        })
    }

    pub(super) fn set_startup_scrub_time(&mut self, time: Duration) {
        self.scrubber.startup_time = time;
    }

    pub(super) fn require_whole_scan(&mut self) {
        self.scrubber.skip_start();
        self.start_scan(Position { offset: 0, height: self.checkpoint.first_height });
    }

    pub(super) fn get_needs(&self) -> OutputNeeds {
        let Scanner { position, end_height, ref repairs, ref reader, .. } = self.scanner;
        let repair_bytes: u64 = repairs.iter().map(|repair| repair.record_bytes).sum();
        let height = repairs.front().map_or(position.height, |repair| repair.position.height);
        let (end_height, unscanned_bytes) = if !self.is_scanned {
            // The last record counts until the scan has accepted the whole file.
            let check = self.certificate_check.as_ref().filter(|check| check.is_running);
            let checked_bytes = check.map_or(u64::MAX, |check| check.position.offset);
            (height, reader.file_bytes - self.scanner.last_record.offset.min(checked_bytes))
        } else if repairs.is_empty() {
            (end_height.max(height), 0)
        } else {
            (height + 1, 0)
        };
        OutputNeeds {
            heights: height..end_height,
            unverified_bytes: repair_bytes + unscanned_bytes,
            certificate_heights: self.scanner.certificate_heights.clone(),
            refusal: self.scanner.refusal.clone(),
        }
    }

    pub(super) fn scan_records(&mut self, context: &Arc<Context>) -> Result<ScanState, OutputFault> {
        self.certificate_check.take_if(|check| {
            context.options.allows_missing_certificates
                || check.is_running && check.position.height >= self.scanner.position.height
        });
        if let Some(check) = self.certificate_check.as_mut().filter(|check| check.is_running) {
            let (height, state) = (check.position.height, check.check_batch(context, &self.scanner)?);
            check.is_running = state.is_some();
            if state.is_none() {
                self.restart_scan(height);
            }
            return Ok(state.unwrap_or(ScanState::Running));
        }
        let (repair_count, state) = (self.scanner.repairs.len(), self.scanner.scan_records(context)?);
        let is_past_damage = state == ScanState::Running && self.scanner.repairs.len() == repair_count;
        if let Some(target) = self.skip_target.take_if(|_| is_past_damage)
            && target.offset > self.scanner.position.offset
        {
            self.start_scan(target);
        }
        if state != ScanState::Finished {
            return Ok(state);
        }
        if self.scrubber.is_starting() {
            if self.scrubber.find_damage(context, &self.scanner, self.checkpoint.resume_position)? {
                self.restart_scan(self.scrubber.cursor.height);
            }
            return Ok(ScanState::Running);
        }
        self.certificate_check.take_if(|check| check.position.height >= self.scanner.position.height);
        if let Some(check) = &mut self.certificate_check {
            check.is_running = true;
            return Ok(ScanState::Running);
        }
        let next_height = self.scanner.position.height;
        if next_height < self.from_height {
            let (from_height, first_height) = (self.from_height, self.checkpoint.first_height);
            return Err(OutputFault::EarlyEnd { from_height, first_height, next_height });
        }
        self.modify_file(Self::remove_torn_tail)?;
        (self.is_scanned, self.checkpoint.is_own_file) = (true, true);
        self.queue_checkpoint(context);
        Ok(state)
    }

    /// Verifies one more batch of a complete file, if that is due. Returns whether a scan must now plan a repair.
    pub(super) fn scrub_records(&mut self, context: &Arc<Context>) -> Result<bool, OutputFault> {
        let end = self.scanner.position;
        let is_complete = self.is_scanned
            && self.scanner.repairs.is_empty()
            && end.offset == self.checkpoint.version.length;
        if !is_complete || !self.scrubber.is_due() {
            return Ok(false);
        }
        self.modify_file(|_| Ok(()))?;
        (self.scanner.reader.file_bytes, self.scanner.content_bytes) = (end.offset, end.offset);
        if self.scrubber.find_damage(context, &self.scanner, end)? {
            self.skip_target = Some(self.scanner.last_record);
            self.start_scan(self.scrubber.cursor);
        }
        if !self.is_scanned || self.checkpointed_at.elapsed() >= CURSOR_SAVE_INTERVAL {
            self.queue_checkpoint(context);
        }
        Ok(!self.is_scanned)
    }

    fn restart_scan(&mut self, decayed_height: u64) {
        tracing::warn!(
            "the output file has decayed at height {decayed_height} or later; verifying all of it"
        );
        self.scanner.repairs.clear();
        self.start_scan(Position { offset: 0, height: self.checkpoint.first_height });
    }

    fn start_scan(&mut self, position: Position) {
        (self.scanner.position, self.scanner.last_record, self.is_scanned) = (position, position, false);
    }

    /// `records` must start at the first needed height.
    pub(super) fn write_records(
        &mut self,
        records: Vec<OutputRecord>,
        next_height: &mut u64,
    ) -> Result<(), OutputFault> {
        assert!(
            self.is_scanned && *next_height == self.get_needs().heights.start,
            "unrequested height {next_height}"
        );
        let was_empty = self.scanner.position.offset == 0;
        self.modify_file(|sink| {
            if sink.scanner.repairs.is_empty() {
                return sink.append_records(records, next_height);
            }
            sink.repair_record(&records[0]).map(|()| *next_height += 1)
        })?;
        // Only its first record tells this file from a foreign one after a power loss.
        if was_empty { self.checkpointer.sync_file() } else { Ok(()) }
    }

    pub(super) fn queue_checkpoint(&mut self, context: &Arc<Context>) {
        let Scanner { last_record, repairs, .. } = &self.scanner;
        self.checkpoint.resume_position = match self.needs_rescan {
            true => Position { offset: 0, height: self.checkpoint.first_height },
            false => repairs.front().map_or(*last_record, |repair| repair.position),
        };
        let is_checked = !context.options.allows_missing_certificates
            && (self.certificate_check.as_ref())
                .is_none_or(|check| check.position.height >= self.checkpoint.resume_position.height);
        self.checkpoint.schedule_hash = is_checked.then_some(self.schedule_hash);
        (self.checkpoint.scrub_cursor, self.checkpointed_at) = (Some(self.scrubber.cursor), Instant::now());
        self.checkpointer.queue_checkpoint(context, self.checkpoint.clone());
    }

    /// Removes the part of a record that a failed write left, and waits until the file is durable.
    pub(super) fn finish(&mut self, context: &Arc<Context>) -> Result<(), OutputFault> {
        let result = self.modify_file(|sink| if sink.is_scanned { sink.remove_torn_tail() } else { Ok(()) });
        if result.is_ok() {
            self.queue_checkpoint(context);
        }
        self.checkpointer.finish();
        result
    }

    fn remove_torn_tail(&mut self) -> io::Result<()> {
        let offset = self.scanner.position.offset;
        if let excess_bytes @ 1.. = self.checkpoint.version.length.saturating_sub(offset) {
            tracing::warn!("removing a torn tail of {excess_bytes} bytes from the output file");
            self.file.set_len(offset)?;
        }
        self.file.seek(SeekFrom::Start(offset)).map(drop)
    }

    fn append_records(&mut self, records: Vec<OutputRecord>, next_height: &mut u64) -> io::Result<()> {
        let Scanner { position, last_record, .. } = &mut self.scanner;
        self.appender.write_records(records, |record_bytes| {
            *next_height += 1;
            *last_record = *position;
            *position = Position { offset: position.offset + record_bytes, height: *next_height };
        })
    }

    fn repair_record(&mut self, record: &OutputRecord) -> io::Result<()> {
        let repair = &self.scanner.repairs[0];
        let Position { mut offset, height } = repair.position;
        tracing::warn!(
            "rewriting the torn or damaged record of height {height} at offset {offset} of the output file"
        );
        let body_pieces = record.pieces[1..].iter().map(|piece| &piece.bytes[..]);
        for bytes in std::iter::once(&repair.prefix[..]).chain(body_pieces) {
            self.file.write_all_at(bytes, offset)?;
            offset += bytes.len() as u64;
        }
        self.scanner.repairs.pop_front();
        Ok(())
    }

    /// Runs `modify`, unless another program has changed or replaced the file since the last call.
    fn modify_file(&mut self, modify: impl FnOnce(&mut Self) -> io::Result<()>) -> Result<(), OutputFault> {
        let (actual, expected) = (FileVersion::read(&self.file)?, self.checkpoint.version);
        let inode = self.file.metadata()?.ino();
        if (actual.length, actual.modification_time) != (expected.length, expected.modification_time)
            || !fs::metadata(&self.checkpoint.canonical_path).is_ok_and(|metadata| metadata.ino() == inode)
        {
            return Err(OutputFault::Modified);
        }
        self.needs_rescan |= actual != expected;
        let result = modify(self);
        self.checkpoint.version = FileVersion::read(&self.file)?;
        Ok(result?)
    }
}

/// Makes the name of a new file durable, unless the user may not read its directory or the file system cannot sync one.
fn sync_parent_directory(path: &Path) -> io::Result<()> {
    use io::ErrorKind::{InvalidInput, PermissionDenied, Unsupported};
    match File::open(path.parent().unwrap_or(path)).and_then(|directory| directory.sync_all()) {
        Err(error) if matches!(error.kind(), PermissionDenied | InvalidInput | Unsupported) => Ok(()),
        result => result,
    }
}

/// Returns the height of the file's first record, or `from_height` if it has no whole prefix.
fn read_first_height(reader: &RecordReader, from_height: u64, is_own_file: bool) -> Result<u64, OutputFault> {
    let header = match reader.read_prefix(0)? {
        _ if reader.file_bytes == 0 => return Ok(from_height),
        Some(prefix) if prefix.byte_count as u64 <= reader.file_bytes => prefix.header,
        // The scan compares a torn first prefix with the true one.
        Some(_) if is_own_file && reader.find_content_end()? > 0 => return Ok(from_height),
        _ => return Err(OutputFault::Foreign),
    };
    match header.height {
        0 if header.parent_id != ChainCursor::new(&*reader.ledger).parent_id => Err(OutputFault::Foreign),
        first_height => Ok(first_height),
    }
}
