//! The calls of [`Store`] that tell damage from absence: blocks that it once held, and cannot return now.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rangemap::RangeSet;

use super::Store;
use crate::error::Result;
use crate::file_id::FileKind;
use crate::pending_calls::{PendingCall, PendingCalls};

/// A file system call that takes this long is reported. It is the default command timeout of Linux's block layer.
const STALL_TIMEOUT: Duration = Duration::from_secs(30);

/// A lasting fault of the data directory or of its header chain.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoreFault {
    /// What is wrong, for the operator.
    pub cause: String,
    /// The blocks that cannot be delivered while it lasts, or be declared absent. It may be empty.
    pub unreadable_heights: Range<u64>,
}

impl Store {
    /// Returns the current fault. That of the directory is the one that its last check found.
    pub fn find_fault(&self) -> Option<StoreFault> {
        let (root, next_height) = (self.directory.root.display(), self.get_next_height());
        let damage = self.get_damaged_header_heights().first().map(|heights| StoreFault {
            cause: format!("the headers of heights {heights:?} in {root} are damaged"),
            unreadable_heights: heights.start..next_height,
        });
        let truncation = self.find_lost_tip_heights().map(|heights| StoreFault {
            cause: format!(
                "heights {heights:?} of {root} have damaged or missing headers, or were stored in a directory that a \
                 mount or a rename has replaced"
            ),
            unreadable_heights: next_height..u64::MAX,
        });
        let durable_height = self.get_durable_header_count();
        let sync_failure = self
            .find_sync_failure()
            .map(|cause| StoreFault { cause, unreadable_heights: durable_height..next_height });
        let faults = [self.directory_fault.lock().clone(), damage, truncation, sync_failure];
        let faults = Vec::from_iter(faults.into_iter().flatten());
        let ranges =
            faults.iter().map(|fault| fault.unreadable_heights.clone()).filter(|range| !range.is_empty());
        let span = ranges.reduce(|left, right| left.start.min(right.start)..left.end.max(right.end));
        (!faults.is_empty()).then(|| StoreFault {
            cause: Vec::from_iter(faults.iter().map(|fault| &fault.cause[..])).join("; "),
            unreadable_heights: span.unwrap_or_default(),
        })
    }

    /// Returns the record of pending calls, to which the node adds those for its own files.
    pub fn get_pending_calls(&self) -> &Arc<PendingCalls> {
        &self.directory.faults.pending_calls
    }

    /// Describes the oldest file system call that has not returned for 30 s at `now`.
    pub fn find_stalled_call(&self, now: Instant) -> Option<String> {
        let PendingCall { start_time, operation, external_file } =
            self.get_pending_calls().get_oldest_call()?;
        let elapsed = now.saturating_duration_since(start_time);
        (elapsed >= STALL_TIMEOUT).then(|| {
            let subject = external_file.map_or_else(|| self.directory.root.to_string_lossy(), Into::into);
            format!(
                "the disk of {subject} does not respond: one {operation} call has not returned for {} s",
                elapsed.as_secs()
            )
        })
    }

    /// Returns the number of headers that the next open finds without another sync.
    pub fn get_durable_header_count(&self) -> u64 {
        self.headers.get_durable_height().max(self.replayed_header_count)
    }

    /// Makes the header at `height` durable, unless it is already. Call it before its block is delivered: a node that
    /// has forgotten the header could continue the consumer's chain on another branch of a fork.
    ///
    /// A failure is a fault until that header is durable.
    pub fn sync_header(&self, height: u64) -> Result<()> {
        if height < self.get_durable_header_count() {
            return Ok(());
        }
        let result = self.headers.sync();
        result.inspect_err(|error| *self.failed_sync.lock() = Some((height, error.to_string())))
    }

    /// Returns why a header that was to be delivered is still not durable.
    pub(super) fn find_sync_failure(&self) -> Option<String> {
        let mut failed_sync = self.failed_sync.lock();
        failed_sync.take_if(|(height, _)| *height < self.headers.get_durable_height());
        failed_sync.as_ref().map(|(_, cause)| cause.clone())
    }

    /// Records durably that this directory replaced one with `header_count` durable headers. That is a fault until
    /// this one has as many.
    pub fn record_hidden_directory(&self, header_count: u64) -> Result<()> {
        self.directory.check_writable()?;
        self.require_headers(header_count);
        self.superblock.update(|_| {})
    }

    pub(crate) fn require_headers(&self, header_count: u64) {
        self.superblock.update_in_memory(|superblock| {
            superblock.required_header_count = superblock.required_header_count.max(header_count);
        });
    }

    /// Returns whether a header that the store has held is damaged or missing.
    pub fn has_lost_headers(&self) -> bool {
        !self.get_damaged_header_heights().is_empty() || self.find_lost_tip_heights().is_some()
    }

    /// Returns the number of headers that are held or lost.
    pub fn count_required_headers(&self) -> u64 {
        self.find_lost_tip_heights().map_or_else(|| self.get_next_height(), |heights| heights.end)
    }

    /// Returns the required heights after the tip, or at least the first of them.
    pub(crate) fn find_lost_tip_heights(&self) -> Option<Range<u64>> {
        // Read before the headers, which are stored before either counts them.
        let header_count = self.inspect_superblock(|superblock| superblock.required_header_count);
        let slice_end_epoch = self.slices.get_held_epochs().last().map_or(0, |epochs| epochs.end);
        let (next_height, has_later_slice) =
            (self.get_next_height(), slice_end_epoch > self.get_epoch_count());
        Some(next_height..header_count.max(next_height + u64::from(has_later_slice)))
            .filter(|heights| !heights.is_empty())
    }

    /// Returns the epochs that no stored header seals, and that have droplets or a manifest.
    pub(crate) fn list_epochs_beyond_headers(&self) -> RangeSet<u64> {
        let kinds = [FileKind::Slice, FileKind::Repair, FileKind::Manifest, FileKind::ManifestDraft];
        let epochs = kinds.into_iter().flat_map(|kind| self.directory.list_indices(kind));
        epochs.filter(|&epoch| epoch >= self.get_epoch_count()).map(|epoch| epoch..epoch + 1).collect()
    }
}
