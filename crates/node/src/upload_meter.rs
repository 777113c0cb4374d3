//! Counts the uploads of each day, so that no month exceeds the operator's limit.
//!
//! The window rolls. It thus fits any billing day, and the nodes of a network do not all pause at the end of a month.

use std::collections::BTreeMap;

use cistern_store::Store;

use crate::executor::Executor;

/// The uploaded bytes of each recent day since the Unix epoch, in postcard.
const UPLOADS_BLOB: &str = "uploads";
const MS_PER_DAY: u64 = 86_400_000;
/// With today, these cover any 31 days.
const PAST_DAY_COUNT: u64 = 31;
/// More days are kept than counted, so that a clock that jumps forward and back erases none.
const MAX_STORED_DAY_COUNT: usize = 64;
/// One part in this many of the limit is left for the node's own requests and announcements.
const RESERVE_DIVISOR: u64 = 16;
/// The reserve also covers the responses that the sockets take between two updates, up to half of a smaller limit.
const MIN_RESERVE_BYTES: u64 = 32 << 20;
/// A crash forgets at most one part in this many of the limit.
const UNSAVED_DIVISOR: u64 = 1024;
const MIN_UNSAVED_BYTES: u64 = 64 << 10;

#[derive(Debug, Default)]
pub(crate) struct UploadMeter {
    pub(crate) limit_bytes: u64,
    daily_bytes: BTreeMap<u64, u64>,
    /// The sum of the counted days.
    pub(crate) monthly_bytes: u64,
    today: u64,
    /// The transport's total at the last update, and at the last save.
    counted_bytes: u64,
    saved_bytes: u64,
    is_at_limit: bool,
}

impl UploadMeter {
    pub(crate) fn load(store: &Store, limit_bytes: u64) -> Self {
        let bytes = store
            .read_blob(UPLOADS_BLOB)
            .inspect_err(|error| tracing::warn!("earlier uploads are unknown: {error}"));
        let daily_bytes = bytes.ok().flatten().and_then(|bytes| postcard::from_bytes(&bytes).ok());
        Self { limit_bytes, daily_bytes: daily_bytes.unwrap_or_default(), ..Self::default() }
    }

    /// Takes the transport's total since the start. Returns whether the node is at its limit, if that has changed.
    pub(crate) fn update(&mut self, unix_ms: u64, total_bytes: u64) -> Option<bool> {
        let today = unix_ms / MS_PER_DAY;
        if std::mem::replace(&mut self.today, today) != today {
            let counted_days =
                self.daily_bytes.range(today.saturating_sub(PAST_DAY_COUNT)..=today + PAST_DAY_COUNT);
            self.monthly_bytes = counted_days.map(|(_, byte_count)| byte_count).sum();
            while self.daily_bytes.len() >= MAX_STORED_DAY_COUNT {
                self.daily_bytes.pop_first();
            }
        }
        let added_bytes = total_bytes - std::mem::replace(&mut self.counted_bytes, total_bytes);
        *self.daily_bytes.entry(today).or_default() += added_bytes;
        self.monthly_bytes += added_bytes;
        let reserve_bytes = MIN_RESERVE_BYTES.clamp(self.limit_bytes / RESERVE_DIVISOR, self.limit_bytes / 2);
        let is_at_limit = self.monthly_bytes >= self.limit_bytes - reserve_bytes;
        (std::mem::replace(&mut self.is_at_limit, is_at_limit) != is_at_limit).then_some(is_at_limit)
    }

    pub(crate) fn is_save_due(&self) -> bool {
        self.counted_bytes - self.saved_bytes > (self.limit_bytes / UNSAVED_DIVISOR).max(MIN_UNSAVED_BYTES)
    }

    pub(crate) fn save_counts(&mut self, executor: &Executor) {
        self.saved_bytes = self.counted_bytes;
        executor
            .save_blob(UPLOADS_BLOB, postcard::to_vec(&self.daily_bytes).expect("integers always serialize"));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FIRST_DAY: u64 = 20_000;

    fn update_meter(meter: &mut UploadMeter, day_index: u64, total_mib: u64) -> Option<bool> {
        meter.update((FIRST_DAY + day_index) * MS_PER_DAY, total_mib << 20)
    }

    #[test]
    fn uploads_count_until_31_whole_days_have_passed() {
        let mut meter = UploadMeter { limit_bytes: 1600 << 20, ..UploadMeter::default() };
        assert_eq!(update_meter(&mut meter, 0, 1000), None);
        assert_eq!(update_meter(&mut meter, 10, 1499), None);
        assert_eq!(update_meter(&mut meter, 10, 1500), Some(true));
        assert_eq!(update_meter(&mut meter, 31, 1510), None);
        assert_eq!(update_meter(&mut meter, 32, 1510), Some(false));
        assert_eq!(meter.monthly_bytes, 510 << 20);
    }

    #[test]
    fn small_limit_reserves_the_responses_of_one_update() {
        for (limit_mib, pause_mib) in [(100, 68), (8, 4)] {
            let mut meter = UploadMeter { limit_bytes: limit_mib << 20, ..UploadMeter::default() };
            assert_eq!(update_meter(&mut meter, 0, pause_mib - 1), None);
            assert_eq!(update_meter(&mut meter, 0, pause_mib), Some(true));
        }
    }

    #[test]
    fn clock_that_jumps_and_returns_erases_no_upload() {
        let mut meter = UploadMeter { limit_bytes: 1600 << 20, ..UploadMeter::default() };
        assert_eq!(update_meter(&mut meter, 5, 1500), Some(true));
        assert_eq!(update_meter(&mut meter, 4000, 1500), Some(false));
        assert_eq!(update_meter(&mut meter, 4, 1500), Some(true));
    }
}
