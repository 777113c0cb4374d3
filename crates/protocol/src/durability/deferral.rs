//! Proofs yield to joiners. See `journal/proof-deferral.md`.
//!
//! A proof takes a connection and a whole droplet from each of over 200 dialable holders, and all nodes need one after a seal.

use std::time::Duration;

/// Liars can announce load or cause it, so it delays a proof by at most this time.
const MAX_DEFERRAL_TIME: Duration = Duration::from_mins(10);
/// A node sees few holders, so their load has ended only once it has been absent for this long.
const LOAD_HOLD_TIME: Duration = Duration::from_secs(10);

/// Exists from when an epoch needs a proof until none does.
#[derive(Debug)]
pub(super) struct Deferral {
    ends_at: Duration,
    loaded_until: Duration,
}

impl Deferral {
    pub(super) fn new(now: Duration) -> Self {
        Self { ends_at: now + MAX_DEFERRAL_TIME, loaded_until: now }
    }

    /// Records the load of the holders, and returns whether the proof still waits.
    pub(super) fn review_load(&mut self, now: Duration, are_holders_loaded: bool) -> bool {
        if are_holders_loaded {
            self.loaded_until = now + LOAD_HOLD_TIME;
        }
        now < self.loaded_until.min(self.ends_at)
    }
}
