//! The end of a rebuild among loaded peers, once every missing droplet is requested (`journal/tied-requests.md`).
//!
//! A request that waits in its peer's queue costs no bandwidth, and can be cancelled. So the plan ignores it, other peers
//! get requests for the same data, and the first response that starts cancels the others. The rebuild thus ends at
//! the rate of all its peers, and not at that of the longest queue. Two responses that start within about one round trip
//! are duplicates.

use super::Rebuild;
use super::fetch::{Attempt, EpochFetch, Role, Stage};
use crate::fetch::PendingRequest;
use crate::state::fetcher::Fetcher;
use crate::wire::event::Actions;

fn find_unstarted<'a>(fetcher: &'a Fetcher, attempt: &Attempt) -> Option<&'a PendingRequest> {
    let Stage::Requested(id) = attempt.stage else { return None };
    fetcher.requests.get(id).filter(|pending| !pending.has_started())
}

impl Rebuild {
    /// Takes further bytes for `pending`. Returns whether they are its first, and may make tied requests useless.
    pub(crate) fn handle_progress(&mut self, pending: &PendingRequest) -> bool {
        if pending.has_started() {
            return false;
        }
        let Some((fetch, _)) = self.find_owner(pending).filter(|(fetch, _)| fetch.has_ties()) else {
            return false;
        };
        fetch.selection.is_plan_current = false;
        true
    }
}

impl EpochFetch {
    pub(super) fn has_ties(&self) -> bool {
        self.attempts.values().any(|attempt| attempt.is_tied)
    }

    /// Takes the queued requests out of the plan if `is_endgame`, and returns all others to it.
    pub(super) fn update_ties(&mut self, fetcher: &Fetcher, is_endgame: bool) {
        let is_endgame = is_endgame && self.elimination.may_collect() && !self.pool.is_active();
        // A full local link delays the first byte too, after the peer has sent the response.
        let may_tie = !fetcher.requests.is_link_limited();
        let is_queued = |pending: &PendingRequest| pending.is_backlogged && !pending.is_cancelled;
        for attempt in self.attempts.values_mut() {
            let is_tied = is_endgame
                && (may_tie || attempt.is_tied)
                && find_unstarted(fetcher, attempt).is_some_and(is_queued);
            if std::mem::replace(&mut attempt.is_tied, is_tied) != is_tied {
                self.selection.is_plan_current = false;
                // Its wait no longer delays the epoch.
                if is_tied && attempt.role == Role::Replaceable {
                    attempt.role = Role::Tentative;
                }
            }
        }
    }

    /// Builds the plan from the responses that have started, cancels the requests that those make useless, and adds the
    /// members that are not tied.
    pub(super) fn rebuild_tied_plan(&mut self, fetcher: &mut Fetcher, actions: &mut Actions) {
        self.plan.clear_members(self.elimination.tracks_rank());
        self.selection.is_plan_current = true;
        let (mut started, mut unstarted): (Vec<_>, Vec<_>) =
            self.attempts.values_mut().partition(|attempt| find_unstarted(fetcher, attempt).is_none());
        started.sort_by_key(|attempt| attempt.stage);
        started.iter_mut().for_each(|attempt| attempt.is_tied = false);
        for attempt in started.into_iter().filter(|attempt| attempt.role != Role::Replaceable) {
            attempt.role =
                if self.plan.try_add_member(attempt.index) { Role::Member } else { Role::Replaceable };
        }
        for attempt in unstarted.iter_mut().filter(|attempt| self.plan.is_implied(attempt.index)) {
            attempt.cancel_unstarted(fetcher, actions);
            (attempt.role, attempt.is_tied) = (Role::Replaceable, false);
        }
        for attempt in unstarted.into_iter().filter(|attempt| attempt.is_in_plan()) {
            // A request that only other unstarted ones make useless stays tied to those.
            attempt.is_tied = !self.plan.try_add_member(attempt.index);
        }
    }
}
