//! On a host that lacks CPU time, a small block is announced once, and not for its header and again for its body
//! (`journal/bugs/demo_starves_on_two_cores.md`).

use std::time::Duration;

use crate::wire::message::{Announcement, MAX_BODY_BATCH_BYTES};

/// A header waits for its body for at most this long, and at most half a block interval.
const MAX_HOLD_TIME: Duration = Duration::from_millis(500);

#[derive(Debug, Default)]
pub(crate) struct HeaderHold {
    pub(crate) is_starved: bool,
    /// No round of announcements starts before this time.
    pub(super) held_until: Duration,
}

impl HeaderHold {
    /// Ends the hold for a large body, since peers need its header to fetch its pieces.
    pub(crate) fn record_body_lengths(&mut self, lengths: &[u64]) {
        if lengths.iter().any(|&byte_count| byte_count > MAX_BODY_BATCH_BYTES) {
            self.held_until = Duration::ZERO;
        }
    }

    pub(super) fn record_change(
        &mut self,
        now: Duration,
        block_interval: Duration,
        (previous, next): (&Announcement, &Announcement),
    ) {
        if has_tip_body(next) {
            self.held_until = Duration::ZERO;
        } else if has_tip_body(previous) && self.is_starved {
            self.held_until = now + MAX_HOLD_TIME.min(block_interval / 2);
        }
    }
}

fn has_tip_body(announcement: &Announcement) -> bool {
    announcement.tip.is_some_and(|tip| announcement.raw_heights.contains(&tip.height))
}
