//! Decides when a rebuild races a slow copy, and which of them continues.
//!
//! A slow holder and a slow local link look the same, and only a rebuild shows whether other peers are faster.

use std::time::Duration;

use cistern_code::SLICE_DROPLET_COUNT;

use crate::state::context::Context;

/// A copy that takes less than this for the droplets of one slice is never slow.
const MIN_SLICE_TIMEOUT: Duration = Duration::from_secs(10);
/// A lost race raises the timeout by at most this factor and for this long, since the rebuild may have been slow only then.
const MAX_TIMEOUT_FACTOR: u32 = 4;
const TIMEOUT_LIFETIME: Duration = Duration::from_hours(1);
/// The time over which both rates are compared. It includes the dials of the rebuild.
const ROUND_TIME: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug)]
struct Progress {
    time: Duration,
    copied_droplet_count: u64,
    verified_bytes: u64,
}

impl Progress {
    fn new(context: &Context, copied_droplet_count: u64) -> Self {
        Self { time: context.get_time(), copied_droplet_count, verified_bytes: context.verified_bytes }
    }

    fn count_slices_since(&self, start: &Self) -> f64 {
        (self.copied_droplet_count - start.copied_droplet_count) as f64 / f64::from(SLICE_DROPLET_COUNT)
    }
}

#[derive(Debug)]
pub(super) struct CopyRace {
    /// When the copy had last verified as many droplets as a slice has.
    slice_start: Progress,
    /// After a lost race, the time that the rebuild would take for an epoch. A holder that stays below it is no slower.
    slice_timeout: Duration,
    timeout_expires_at: Duration,
    /// `Some` while the rebuild runs.
    round_start: Option<Progress>,
    /// The start of the round that the rebuild has lost at `slice_start`.
    pub(super) lost_round_at: Option<Duration>,
}

impl CopyRace {
    pub(super) fn new(context: &Context, copied_droplet_count: u64) -> Self {
        let slice_start = Progress::new(context, copied_droplet_count);
        Self {
            slice_start,
            slice_timeout: MIN_SLICE_TIMEOUT,
            round_start: None,
            timeout_expires_at: Duration::ZERO,
            lost_round_at: None,
        }
    }

    pub(super) fn is_running(&self) -> bool {
        self.round_start.is_some()
    }

    /// In a loaded network every holder is slow, and searches and rebuilds would add to the load.
    pub(super) fn is_copy_slow(&self, context: &Context) -> bool {
        context.get_time() > self.slice_start.time + self.slice_timeout && !context.peers.are_loaded()
    }

    /// A race starts only if `may_start`.
    pub(super) fn update_state(&mut self, context: &Context, copied_droplet_count: u64, may_start: bool) {
        let progress = Progress::new(context, copied_droplet_count);
        if progress.time >= self.timeout_expires_at {
            self.slice_timeout = MIN_SLICE_TIMEOUT;
        }
        if progress.count_slices_since(&self.slice_start) >= 1.0 {
            self.round_start.take_if(|_| progress.time <= self.slice_start.time + self.slice_timeout);
            (self.slice_start, self.lost_round_at) = (progress, None);
        }
        if let Some(start) = self.round_start.take_if(|start| progress.time >= start.time + ROUND_TIME) {
            let epoch_count = (progress.verified_bytes - start.verified_bytes) as f64
                / context.config.coding.epoch_bytes as f64;
            if epoch_count >= progress.count_slices_since(&start) {
                self.round_start = Some(progress);
            } else {
                let epoch_time_s = (progress.time - start.time).as_secs_f64() / epoch_count;
                let max_timeout_s = (MAX_TIMEOUT_FACTOR * self.slice_timeout).as_secs_f64();
                self.slice_timeout =
                    Duration::from_secs_f64(epoch_time_s.min(max_timeout_s)).max(MIN_SLICE_TIMEOUT);
                self.timeout_expires_at = progress.time + TIMEOUT_LIFETIME;
                (self.slice_start, self.lost_round_at) = (progress, Some(start.time));
            }
        } else if may_start && !self.is_running() && self.is_copy_slow(context) {
            (self.round_start, self.lost_round_at) = (Some(progress), None);
        }
    }
}
