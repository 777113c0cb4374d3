//! A scrub of the raw bodies that the network has not saved. The ledger can restore a damaged one only until it drops
//! its own copy, so they cannot wait for the scrub of all history.

use std::ops::Range;
use std::time::{Duration, Instant};

use cistern_code::BufferPool;
use cistern_store::{Store, StoreError};

use super::SCRUB_BYTES_PER_SECOND;

/// The time between two passes.
const PASS_INTERVAL: Duration = Duration::from_secs(10);

/// Bounds the reads of one step if the bodies are small.
const MAX_STEP_BODY_COUNT: u64 = 4096;

pub(super) struct UnsavedScrub {
    checksum_pass: Pass,
    device_pass: Pass,
}

impl UnsavedScrub {
    pub(super) fn new(step_at: Instant) -> Self {
        Self { checksum_pass: Pass::new(step_at), device_pass: Pass::new(step_at) }
    }

    /// Reads the next bodies if they are due, at `bytes_per_second` if the page cache has them. If `reads_device`, a
    /// slower pass also reads them past the page cache.
    pub(super) fn scrub_bodies(
        &mut self,
        store: &Store,
        pool: &BufferPool,
        now: Instant,
        bytes_per_second: u64,
        reads_device: bool,
    ) -> Result<(), StoreError> {
        self.checksum_pass
            .run_step(store, now, bytes_per_second, |heights| store.scrub_bodies(heights, pool))?;
        if !reads_device {
            return Ok(());
        }
        self.device_pass
            .run_step(store, now, SCRUB_BYTES_PER_SECOND, |heights| store.repair_device_copies(heights))
    }
}

/// A repeated pass over the unsaved bodies. It reads at most `SCRUB_BYTES_PER_SECOND` from the device.
struct Pass {
    next_height: u64,
    step_at: Instant,
}

impl Pass {
    fn new(step_at: Instant) -> Self {
        Self { next_height: 0, step_at }
    }

    /// Calls `read_bodies` if that is due, with as many as take one second at `bytes_per_second`, and at least one.
    fn run_step(
        &mut self,
        store: &Store,
        now: Instant,
        bytes_per_second: u64,
        read_bodies: impl FnOnce(Range<u64>) -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        if now < self.step_at {
            return Ok(());
        }
        let Some(heights) = find_unsaved_heights(store, self.next_height) else {
            *self = Self::new(now + PASS_INTERVAL);
            return Ok(());
        };
        // If their headers are damaged, the pass continues after them.
        self.next_height = heights.end.min(heights.start + MAX_STEP_BODY_COUNT);
        let mut byte_count = 0;
        for header in store.read_headers(heights.start..self.next_height)? {
            byte_count += header.body_length;
            if byte_count >= bytes_per_second {
                self.next_height = header.height + 1;
                break;
            }
        }
        let initial_device_bytes = count_device_bytes();
        let result = read_bodies(heights.start..self.next_height);
        let device_bytes = count_device_bytes().saturating_sub(initial_device_bytes);
        let delay_s = (byte_count / bytes_per_second).max(device_bytes / SCRUB_BYTES_PER_SECOND);
        self.step_at = now + Duration::from_secs(delay_s);
        result
    }
}

/// Returns the bytes that this thread has read from devices, or 0 if the kernel does not count them.
fn count_device_bytes() -> u64 {
    let text = std::fs::read_to_string("/proc/thread-self/io").unwrap_or_default();
    text.lines().find_map(|line| line.strip_prefix("read_bytes: ")?.parse().ok()).unwrap_or(0)
}

/// Returns the first range of raw bodies from `first_height` on whose epochs are not saved.
fn find_unsaved_heights(store: &Store, first_height: u64) -> Option<Range<u64>> {
    let mut heights = store.get_raw_heights();
    for epochs in store.get_saved_epochs() {
        if let Some(first) = store.get_epoch(epochs.start) {
            let end_height = store.get_epoch(epochs.end - 1).map_or(u64::MAX, |last| last.last_height + 1);
            heights.remove(first.first_height..end_height);
        }
    }
    let heights = heights.overlapping(first_height..u64::MAX).next()?;
    Some(heights.start.max(first_height)..heights.end)
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use cistern_ledger::reference::ChainBuilder;
    use cistern_ledger::{ChainCursor, ChainParameters, VerifiedBody, verify_records};

    use super::*;

    #[test]
    fn body_that_decays_after_a_pass_is_found_by_the_next_one_at_the_given_rate() {
        let mut builder = ChainBuilder::new(&ChainParameters::default()).unwrap();
        let records = Vec::from_iter(
            (0..10).map(|height| builder.append_block(height * 5000, vec![1; 1000].into(), true)),
        );
        let (directory, ledger) = (tempfile::tempdir().unwrap(), &*builder.get_genesis().ledger);
        let store = Store::open(&directory, builder.get_genesis()).unwrap();
        store
            .append_headers(&verify_records(ledger, &ChainCursor::new(ledger), &records, |_| None).unwrap())
            .unwrap();
        for record in records {
            store.write_body(&VerifiedBody::verify(ledger, &record.header, record.body).unwrap()).unwrap();
        }
        store.sync().unwrap();

        let (start, pool) = (Instant::now(), BufferPool::new());
        let mut scrub = UnsavedScrub::new(start);
        let mut count_losses = |seconds: Range<u64>| {
            for second in seconds {
                scrub.scrub_bodies(&store, &pool, start + Duration::from_secs(second), 2000, true).unwrap();
            }
            store.get_lost_raw_heights().len()
        };
        // The first pass takes 5 s, and the second one starts 10 s later.
        assert_eq!(count_losses(0..5), 0);
        let file =
            std::fs::File::options().write(true).open(directory.path().join("raw/0000000000.log")).unwrap();
        file.write_all_at(&[0], file.metadata().unwrap().len() - 1).unwrap();
        assert_eq!(count_losses(5..19), 0);
        assert_eq!(count_losses(19..20), 1);
    }
}
