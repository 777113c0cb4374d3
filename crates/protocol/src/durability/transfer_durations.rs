//! How long a holder's droplet may take, judged by the droplets of the other holders.

use std::time::Duration;

/// A transfer is late after this many times the median duration.
const TIMEOUT_FACTOR: u32 = 4;

/// The durations of completed droplet transfers, in ascending order.
#[derive(Debug, Default)]
pub(super) struct TransferDurations(Vec<Duration>);

impl TransferDurations {
    pub(super) fn insert(&mut self, duration: Duration) {
        self.0.insert(self.0.partition_point(|&other| other < duration), duration);
    }

    pub(super) fn get_sum(&self) -> Duration {
        self.0.iter().sum()
    }

    /// Arriving bytes do not extend the timeout, since a liar can drip them. `elapsed` is the time since the first request.
    pub(super) fn get_timeout(&self, elapsed: Duration) -> Duration {
        // Until a droplet has arrived, the local link may be the cause, and further requests would slow it more.
        self.0.get(self.0.len() / 2).map_or(elapsed / 2, |&median| TIMEOUT_FACTOR * median)
    }
}
