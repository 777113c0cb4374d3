//! Which recovered certificates the executor keeps in memory for deliveries.

use std::collections::{BTreeMap, VecDeque};

use cistern_code::certificates::HeightMask;
use cistern_ledger::Certificate;
use rangemap::RangeSet;

use crate::history::certificates::run_job;
use crate::wire::certificate_job::CertificateJob;
use crate::wire::event::Actions;

/// The recovered intervals that stay in memory although no stream is about to need them.
const MAX_IDLE_COUNT: usize = 8;
/// The bytes of those intervals, unless the newest alone has more.
const MAX_IDLE_BYTES: u64 = 2 << 20;

#[derive(Clone, Copy, Debug, Default)]
struct Entry {
    interval: u64,
    heights: HeightMask,
    byte_count: u64,
}

#[derive(Debug, Default)]
pub(super) struct RecoveryCache {
    /// Newest first.
    entries: VecDeque<Entry>,
}

impl RecoveryCache {
    fn get_entry(&self, interval: u64) -> Entry {
        self.entries.iter().copied().find(|entry| entry.interval == interval).unwrap_or_default()
    }

    pub(super) fn get_heights(&self, interval: u64) -> HeightMask {
        self.get_entry(interval).heights
    }

    /// Returns the bytes that are cached of `interval` now.
    pub(super) fn add_certificates(
        &mut self,
        actions: &mut Actions,
        interval: u64,
        certificates: BTreeMap<u64, Certificate>,
    ) -> u64 {
        let Entry { heights, byte_count, .. } = self.get_entry(interval);
        let heights = heights | certificates.keys().copied().collect();
        let byte_count =
            certificates.values().fold(byte_count, |sum, certificate| sum + certificate.0.len() as u64);
        self.entries.retain(|entry| entry.interval != interval);
        self.entries.push_front(Entry { interval, heights, byte_count });
        run_job(actions, CertificateJob::Cache { interval, certificates });
        byte_count
    }

    pub(super) fn evict_idle_entries(&mut self, actions: &mut Actions, read_intervals: &RangeSet<u64>) {
        let (mut idle_count, mut idle_bytes) = (0, 0);
        self.entries.retain(|entry| {
            if read_intervals.contains(&entry.interval) {
                return true;
            }
            (idle_count, idle_bytes) = (idle_count + 1, idle_bytes + entry.byte_count);
            let is_kept = idle_count == 1 || idle_count <= MAX_IDLE_COUNT && idle_bytes <= MAX_IDLE_BYTES;
            if !is_kept {
                run_job(actions, CertificateJob::Evict(entry.interval));
            }
            is_kept
        });
    }
}
