//! Whether anyone has confirmed that the node's time is not too early. See `journal/clock-quorum.md`.
//!
//! A node whose clock is slow, among peers whose clocks are slow too, sees what a correct node saw some time ago. No
//! observation of the chain tells the two apart, so only a statement about the time does.

use std::time::Duration;

use super::clocks::{PeerClocks, compute_origin_unix_ms};
use crate::peers::Peering;
use crate::state::node::NodeState;
use crate::wire::event::Actions;
use crate::wire::ids::Now;
use crate::wire::job::Job;

/// The wall clock has stepped if its origin moves by more than this. Slewing changes both local clocks alike.
const MAX_ORIGIN_JITTER_MS: u128 = 100;
/// A dispute suspends readiness at once, but a larger draw has this long to end it before the confirmation lapses.
const MAX_DISPUTE_DURATION: Duration = Duration::from_secs(60);

#[derive(Debug, Default)]
pub(super) struct ClockConfirmation {
    /// The origin of the local clock when that was confirmed.
    origin_unix_ms: Option<i128>,
    disputed_since: Option<Duration>,
}

impl ClockConfirmation {
    pub(super) fn new(origin_unix_ms: Option<i128>) -> Self {
        Self { origin_unix_ms, disputed_since: None }
    }

    /// Records a new confirmation of the local clock, or its lapse. `is_synchronized` is the kernel's confirmation.
    pub(super) fn review_clock(
        &mut self,
        node: &NodeState,
        peering: &Peering,
        actions: &mut Actions,
        clocks: &PeerClocks,
        is_synchronized: bool,
    ) {
        let now = node.now;
        let local_origin = compute_origin_unix_ms(now, now.unix_ms);
        let was_confirmed = self.is_current(now);
        let was_saved = was_confirmed && self.disputed_since.is_none();
        self.disputed_since =
            (clocks.is_disputed(now, local_origin)).then(|| self.disputed_since.unwrap_or(now.monotonic));
        let is_confirmed = match self.disputed_since {
            Some(disputed_since) => was_confirmed && now.monotonic < disputed_since + MAX_DISPUTE_DURATION,
            None => was_confirmed || is_synchronized || has_quorum(peering, now, clocks, local_origin),
        };
        if is_confirmed != was_confirmed {
            self.origin_unix_ms = is_confirmed.then_some(local_origin);
        }
        // A restart forgets the dispute, so it must forget the confirmation too.
        let is_saved = is_confirmed && self.disputed_since.is_none();
        if is_saved != was_saved {
            actions.run_job(Job::SaveClockOrigin(self.origin_unix_ms.filter(|_| is_saved)));
        }
    }

    /// Returns the reason if `origin_unix_ms`, the node's latest estimate of the time, is not confirmed.
    ///
    /// An estimate that is later than the local clock can decrease, so its confirmation is never recorded.
    pub(super) fn check_estimate(
        &self,
        node: &NodeState,
        peering: &Peering,
        now: Now,
        clocks: &PeerClocks,
        origin_unix_ms: i128,
    ) -> Result<(), &'static str> {
        if clocks.is_disputed(now, origin_unix_ms) {
            return Err(
                "most peers, or over 40% of the drawn ones, report a later time than the local clock",
            );
        }
        let is_undisputed = self.disputed_since.is_none();
        if self.is_current(now) && is_undisputed || has_quorum(peering, now, clocks, origin_unix_ms) {
            return Ok(());
        }
        if clocks.iter_origins(now).next().is_none() {
            return Err("no peer has confirmed the local clock");
        }
        let is_resolving = node.config.has_seeds && peering.is_resolving_seeds();
        if is_resolving || peering.compute_seed_share(|_, _| false).is_some() {
            return Err("neither half of the seeds nor enough dialed peers have confirmed the local clock; \
                        synchronize it, remove retired seeds, or pass --trust-clock");
        }
        Ok(())
    }

    pub(super) fn is_current(&self, now: Now) -> bool {
        let local_origin = compute_origin_unix_ms(now, now.unix_ms);
        self.origin_unix_ms.is_some_and(|origin| origin.abs_diff(local_origin) <= MAX_ORIGIN_JITTER_MS)
    }
}

fn has_quorum(peering: &Peering, now: Now, clocks: &PeerClocks, origin_unix_ms: i128) -> bool {
    clocks.is_confirmed_by_seeds(now, peering, origin_unix_ms)
        || clocks.is_confirmed_by_draw(now, origin_unix_ms)
}
