//! When a leaving node audits the epochs that it cannot prove or hand over raw.

use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;

use super::custody::Custody;

const MIN_RETRY_DELAY: Duration = Duration::from_secs(10);
const MAX_RETRY_DELAY: Duration = Duration::from_mins(10);

#[derive(Debug, Default)]
pub(super) struct AuditTimer {
    /// That of the last audit, until its result is known.
    epoch: Option<u64>,
    /// It doubles with each audit that leaves its epoch in the custody.
    retry_delay: Duration,
    retry_at: Duration,
}

impl AuditTimer {
    pub(super) fn is_awaiting_result(&self) -> bool {
        self.epoch.is_some()
    }

    /// Returns the epoch to audit now. Call it while no audit runs.
    pub(super) fn poll_epoch(&mut self, now: Duration, custody: &Custody, rng: &mut impl Rng) -> Option<u64> {
        if let Some(epoch) = self.epoch.take() {
            let has_failed = custody.list_audited_epochs().contains(&epoch);
            self.retry_delay = match has_failed {
                true => (2 * self.retry_delay).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY),
                false => Duration::ZERO,
            };
            self.retry_at = now + self.retry_delay;
        }
        if now >= self.retry_at {
            // The audit of any epoch covers the slices of the others.
            self.epoch = custody.list_audited_epochs().into_iter().flatten().choose(rng);
        }
        self.epoch
    }
}
