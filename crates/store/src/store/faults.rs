//! The calls of [`Store`] that tell damage from absence: blocks that it once held, and cannot return now.
//!
//! ```text
//! blobs/lost-tip             | the header count that was once durable | why the chain is shorter |
//! blobs/sealed-epoch-count   | the epoch count that the slices beyond lost headers have shown |
//! ```

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use cistern_ledger::CHECKPOINT_INTERVAL;
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use super::{Store, read_blob_value};
use crate::error::{Result, catch_damage};
use crate::file_id::FileKind;
use crate::format;
use crate::node_state::get_blob_id;
use crate::pending_calls::{PendingCall, PendingCalls};

const LOST_TIP_BLOB: &str = "lost-tip";
const SEALED_EPOCH_COUNT_BLOB: &str = "sealed-epoch-count";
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

#[derive(Default, Serialize, Deserialize)]
pub(super) struct LostTip {
    pub header_count: u64,
    cause: String,
}

impl Store {
    /// Returns the current fault. That of the directory is the one that its last check found.
    pub fn find_fault(&self) -> Option<StoreFault> {
        let (root, next_height) = (self.directory.root.display(), self.get_next_height());
        let damage = self.get_damaged_header_heights().first().map(|heights| StoreFault {
            cause: format!("the headers of heights {heights:?} in {root} are damaged"),
            unreadable_heights: heights.start..next_height,
        });
        let truncation = self
            .describe_lost_tip(next_height)
            .map(|cause| StoreFault { cause, unreadable_heights: next_height..u64::MAX });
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
        self.headers.get_durable_height().max(self.replayed_header_count.load(Ordering::SeqCst))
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
        self.record_lost_tip(header_count, "were stored in a directory that a mount or a rename has replaced")
    }

    /// Only the tip file has the newest headers. If it is lost, durable segments and bodies still show how far the chain
    /// went, as does the `synced_header_count` of the last sync. That also shows an intact tip to be an older one.
    pub(super) fn load_lost_tip(&self, synced_header_count: u64) -> Result<()> {
        if let Ok(Some(bytes)) = catch_damage(self.read_blob(LOST_TIP_BLOB))? {
            *self.lost_tip.lock() = format::parse_value(&bytes).unwrap_or_default();
        }
        self.sealed_epoch_count
            .store(read_blob_value(&self.directory, SEALED_EPOCH_COUNT_BLOB)?, Ordering::SeqCst);
        let mut durable_count = synced_header_count;
        // A sync records its header count before the holdings. With that record lost, the tip may be an older one.
        let is_count_lost = synced_header_count == 0 && self.directory.has_files(&[FileKind::HoldingsCopy]);
        if let Some(header_count) = self.headers.lost_tip_height.or(is_count_lost.then_some(0)) {
            let next_height = self.get_next_height();
            let packed_count = self.headers.read_packed_end_height()?;
            self.replayed_header_count
                .store(packed_count.max(header_count).min(next_height), Ordering::SeqCst);
            let packed_count = packed_count.max(next_height);
            let body_count =
                self.raw.read_durable_end_height(&(next_height..packed_count + CHECKPOINT_INTERVAL))?;
            durable_count = durable_count.max(header_count).max(packed_count).max(body_count);
            // The lost frames may have been the only evidence of the headers in the lost tip.
            if synced_header_count == 0
                && self.headers.lost_tip_height == Some(0)
                && self.raw.has_lost_tail_frames()?
            {
                durable_count = durable_count.max(next_height + 1);
            }
        }
        // A read-only store keeps the record in memory, and a full disk does so until the next sync.
        _ = self.record_lost_tip(durable_count, "have damaged or missing headers");
        Ok(())
    }

    pub(super) fn record_lost_tip(&self, header_count: u64, cause: &str) -> Result<()> {
        if header_count <= self.get_next_height().max(self.lost_tip.lock().header_count) {
            return Ok(());
        }
        let lost_tip = LostTip { header_count, cause: cause.to_owned() };
        let bytes = format::encode_value(&lost_tip);
        *self.lost_tip.lock() = lost_tip;
        self.directory.check_writable()?;
        self.headers.write_record_before_tip(get_blob_id(LOST_TIP_BLOB)?, bytes.into())
    }

    /// Returns the heights after the tip whose headers are known to have been durable, or at least the first of them.
    pub(super) fn find_lost_tip_heights(&self) -> Option<Range<u64>> {
        let next_height = self.get_next_height();
        self.describe_lost_tip(next_height)?;
        Some(next_height..self.lost_tip.lock().header_count.max(next_height + 1))
    }

    /// Returns the epochs that no stored header seals, and that have droplets or a manifest.
    pub(crate) fn list_epochs_beyond_headers(&self) -> RangeSet<u64> {
        let kinds = [FileKind::Slice, FileKind::Repair, FileKind::Manifest, FileKind::ManifestDraft];
        let epochs = kinds.into_iter().flat_map(|kind| self.directory.list_indices(kind));
        epochs.filter(|&epoch| epoch >= self.get_epoch_count()).map(|epoch| epoch..epoch + 1).collect()
    }

    /// Keeps lost headers reported if the slice of `epoch` is the last that shows them. Call it before a removal.
    pub(crate) fn record_sealed_epoch_count(&self, epoch: u64) -> Result<()> {
        let epoch_count = self.find_sealed_epoch_count();
        if epoch_count == epoch + 1 {
            self.sealed_epoch_count.store(epoch_count, Ordering::SeqCst);
            if self.directory.is_writable() {
                self.write_blob(SEALED_EPOCH_COUNT_BLOB, &format::encode_value(&epoch_count))?;
            }
        }
        Ok(())
    }

    /// A slice is written only after the headers of its epoch are durable.
    fn find_sealed_epoch_count(&self) -> u64 {
        let slice_end = self.slices.get_held_epochs().last().map_or(0, |epochs| epochs.end);
        slice_end.max(self.sealed_epoch_count.load(Ordering::SeqCst))
    }

    fn describe_lost_tip(&self, next_height: u64) -> Option<String> {
        let (root, LostTip { header_count, cause }) = (self.directory.root.display(), &*self.lost_tip.lock());
        if *header_count > next_height {
            return Some(format!("heights {next_height}..{header_count} of {root} {cause}"));
        }
        (self.find_sealed_epoch_count() > self.get_epoch_count())
            .then(|| format!("the headers from height {next_height} on in {root} are damaged or missing"))
    }
}
