//! Verifies the records of an output file again and again, since decay on the disk changes no file time.

use std::time::{Duration, Instant};

use cistern_ledger::CHECKPOINT_INTERVAL;

use super::OutputFault;
use super::checkpoint::Position;
use super::scan::Scanner;
use crate::executor::context::Context;

/// The longest that a start verifies the records before its checkpoint.
const STARTUP_SCRUB_TIME: Duration = Duration::from_secs(3);
/// A running node pauses after each batch for this multiple of the time that the batch took.
const PAUSE_FACTOR: u32 = 50;

pub(super) struct Scrubber {
    /// The next record to verify.
    pub(super) cursor: Position,
    first_record: Position,
    /// The start ends when either of these is used up.
    startup_bytes: u64,
    pub(super) startup_time: Duration,
    paused_until: Instant,
}

impl Scrubber {
    /// `skipped_bytes` is the length of the records that the scan of this start does not read.
    pub(super) fn new(first_record: Position, cursor: Option<Position>, skipped_bytes: u64) -> Self {
        Self {
            cursor: cursor.unwrap_or(first_record),
            first_record,
            startup_bytes: skipped_bytes,
            startup_time: STARTUP_SCRUB_TIME,
            paused_until: Instant::now(),
        }
    }

    pub(super) fn is_starting(&self) -> bool {
        self.startup_bytes > 0 && !self.startup_time.is_zero()
    }

    /// For a start whose scan reads all records.
    pub(super) fn skip_start(&mut self) {
        self.startup_bytes = 0;
    }

    pub(super) fn is_due(&self) -> bool {
        Instant::now() >= self.paused_until
    }

    /// Verifies one batch of the records before `end`, and returns whether the record at the cursor is invalid.
    pub(super) fn find_damage(
        &mut self,
        context: &Context,
        scanner: &Scanner,
        end: Position,
    ) -> Result<bool, OutputFault> {
        if self.cursor.offset >= end.offset {
            self.cursor = self.first_record;
        }
        let (started_at, Position { offset, height }) = (Instant::now(), self.cursor);
        let heights =
            height..end.height.min(context.get_intact_next_height()).min(height + CHECKPOINT_INTERVAL);
        if heights.is_empty() {
            self.startup_bytes = 0;
            return Ok(false);
        }
        let (cursor, headers) = (context.store.read_cursor(height)?, context.store.read_headers(heights)?);
        let Some((_, position)) = scanner.verify_records(self.cursor, cursor, &headers)? else {
            self.startup_bytes = 0;
            return Ok(true);
        };
        self.cursor = position;
        self.startup_bytes = self.startup_bytes.saturating_sub(position.offset - offset);
        self.startup_time = self.startup_time.saturating_sub(started_at.elapsed());
        self.paused_until = Instant::now() + PAUSE_FACTOR * started_at.elapsed();
        Ok(false)
    }
}
