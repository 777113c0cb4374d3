//! Derives the transport's quota from the uploads of the last month, so that no month exceeds the operator's limit.
//!
//! The window rolls. It thus fits any billing day, and the nodes of a network do not all pause at the end of a month.
//! Payloads are saved before they are sent, so neither a crash nor a failed save forgets any.

mod exemption;
mod history;
#[cfg(test)]
mod tests;

use std::time::Duration;

use cistern_protocol::Now;
use cistern_store::Store;

pub(crate) use self::exemption::DrainProgress;
use self::history::UploadHistory;
use crate::transport::UploadQuota;

/// The error of the wall clock up to which the kernel or the peers confirm its date.
pub(crate) const MAX_DATE_ERROR_MS: u64 = 3_600_000;
/// One part in this many of the limit is left for the node's own requests and announcements.
const RESERVE_DIVISOR: u64 = 16;
/// One part in this many, up to the maximum, is left for the writes and handshakes in progress when all traffic ends.
const MARGIN_DIVISOR: u64 = 32;
const MAX_MARGIN_BYTES: u64 = 4 << 20;
/// A save counts bytes in advance: as many as the process has uploaded, up to one part in this many of the limit.
const ADVANCE_DIVISOR: u64 = 64;
const MIN_ADVANCE_BYTES: u64 = 64 << 10;
const SAVE_RETRY_DELAY: Duration = Duration::from_secs(10);
/// The stored clock then lacks at most this much of the time in which the node ran.
const MAX_SAVE_INTERVAL: Duration = Duration::from_secs(3600);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum State {
    #[default]
    Serving,
    Paused,
    Offline,
}

#[derive(Debug, Default)]
pub(crate) struct UploadMeter {
    pub(crate) limit_bytes: u64,
    history: UploadHistory,
    monthly_bytes: u64,
    /// The monotonic time up to which the clock of `history` has advanced.
    advanced_at_ms: Option<u64>,
    /// The transport's total at the last update.
    counted_bytes: u64,
    /// The total that the stored history covers, and the one that the save in progress will.
    saved_end: u64,
    pending_end: Option<u64>,
    next_save_at: Duration,
    has_save_failed: bool,
    state: State,
}

impl UploadMeter {
    pub(crate) fn load(store: &Store, limit_bytes: u64) -> Self {
        Self::new(UploadHistory::load(store), limit_bytes)
    }

    fn new(history: UploadHistory, limit_bytes: u64) -> Self {
        Self { limit_bytes, monthly_bytes: history.sum_monthly_bytes(), history, ..Self::default() }
    }

    pub(crate) fn get_monthly_bytes(&self) -> u64 {
        self.monthly_bytes
    }

    /// Takes the transport's total since the start.
    pub(crate) fn add_uploads(&mut self, now: Now, total_bytes: u64) {
        let (now_ms, previous_day) = (now.monotonic.as_millis() as u64, self.history.get_today());
        self.history
            .advance_clock(now_ms.saturating_sub(self.advanced_at_ms.replace(now_ms).unwrap_or(now_ms)));
        let added_bytes = total_bytes - std::mem::replace(&mut self.counted_bytes, total_bytes);
        self.history.add_bytes(added_bytes);
        self.monthly_bytes += added_bytes;
        if self.history.get_today() != previous_day {
            self.monthly_bytes = self.history.sum_monthly_bytes();
        }
    }

    /// Takes a wall time that is right within [`MAX_DATE_ERROR_MS`].
    pub(crate) fn confirm_time(&mut self, now: Now) {
        self.add_uploads(now, self.counted_bytes);
        let previous_day = self.history.get_today();
        self.history.confirm_time(now.unix_ms);
        self.monthly_bytes = self.history.sum_monthly_bytes();
        if self.history.get_today() != previous_day {
            self.next_save_at = now.monotonic;
        }
    }

    /// Whether the node is at its limit only if the wall clock is wrong, as after a long stop.
    pub(crate) fn awaits_confirmation(&self, now: Now) -> bool {
        let pause_bytes = self.limit_bytes - self.limit_bytes / RESERVE_DIVISOR;
        self.monthly_bytes >= pause_bytes && self.history.sum_bytes_at(now.unix_ms) < pause_bytes
    }

    pub(crate) fn compute_quota(&self, now: Now) -> UploadQuota {
        let margin_bytes = (self.limit_bytes / MARGIN_DIVISOR).min(MAX_MARGIN_BYTES);
        // Each start may use half of the margin to reach the peers that can confirm the date.
        let confirmation_end = if self.awaits_confirmation(now) { margin_bytes / 2 } else { 0 };
        UploadQuota {
            payloads_end: self.compute_end(self.limit_bytes / RESERVE_DIVISOR).min(self.saved_end),
            traffic_end: self.compute_end(margin_bytes).max(confirmation_end),
        }
    }

    /// Returns the transport's total at which `left_bytes` of the limit are left.
    fn compute_end(&self, left_bytes: u64) -> u64 {
        self.counted_bytes.saturating_add((self.limit_bytes - left_bytes).saturating_sub(self.monthly_bytes))
    }

    /// Logs a change of the state. Returns whether the node must refuse requests, if that has changed.
    pub(crate) fn review_state(&mut self, quota: UploadQuota) -> Option<bool> {
        let (state, description) = if quota.traffic_end == self.counted_bytes {
            (State::Offline, "sends nothing, and has no peers")
        } else if self.compute_end(self.limit_bytes / RESERVE_DIVISOR) == self.counted_bytes {
            (State::Paused, "serves nothing, and counts as no holder")
        } else if self.has_save_failed {
            (State::Paused, "serves nothing until it can save its count")
        } else {
            (State::Serving, "serves again")
        };
        let previous_state = std::mem::replace(&mut self.state, state);
        if previous_state != state {
            tracing::warn!(
                self.monthly_bytes,
                self.limit_bytes,
                "by --monthly-upload-limit, the node {description}"
            );
        }
        ((previous_state == State::Serving) != (state == State::Serving)).then_some(state != State::Serving)
    }

    /// Returns the history to save, if that is due. [`Self::finish_save`] must follow.
    pub(crate) fn start_save(&mut self, now: Now) -> Option<UploadHistory> {
        let advance_bytes = self.counted_bytes.min(self.limit_bytes / ADVANCE_DIVISOR).max(MIN_ADVANCE_BYTES);
        let is_half_used = !self.has_save_failed && self.counted_bytes + advance_bytes / 2 > self.saved_end;
        if self.pending_end.is_some() || !is_half_used && now.monotonic < self.next_save_at {
            return None;
        }
        self.pending_end = Some(self.counted_bytes + advance_bytes);
        let mut history = self.history.clone();
        history.add_bytes(advance_bytes);
        Some(history)
    }

    pub(crate) fn finish_save(&mut self, now: Now, is_saved: bool) {
        self.saved_end = self.pending_end.take().filter(|_| is_saved).unwrap_or(self.saved_end);
        self.has_save_failed = !is_saved;
        self.next_save_at = now.monotonic + if is_saved { MAX_SAVE_INTERVAL } else { SAVE_RETRY_DELAY };
    }

    /// Returns the history without an advance, for a node that sends no more.
    pub(crate) fn create_final_record(&self) -> UploadHistory {
        self.history.clone()
    }
}
