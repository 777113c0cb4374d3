//! The deadline of one epoch on verified progress.
//!
//! Claims, requests and solver runs are activity that liars can supply without limit. An epoch that has only those
//! counts as stalled, whatever is pending.

use std::time::Duration;

use cistern_code::SLICE_DROPLET_COUNT;
use rustc_hash::FxHashMap;

use crate::address::ClientGroup;
use crate::fetch::Peer;

/// An epoch expires after this time without progress, plus the timeout of one droplet.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(5);

/// Which holders the solver suspects besides those with a bad record. A liar that copies the slice id of an honest
/// holder need withhold nothing, so it has no such record. Each value can be wrong, so they take turns.
#[derive(Clone, Copy, Debug, Default)]
pub(super) enum SuspicionPrior {
    #[default]
    Uniform,
    Inbound,
    /// In proportion to the other holders in its address group.
    SharedGroup,
}

/// It outlasts a restart of the epoch's decoder.
#[derive(Debug, Default)]
pub(super) struct ProgressWatch {
    /// The most symbols that a decoder of the epoch has known.
    max_known_count: usize,
    is_restarted: bool,
    /// Whether the solver has run since the last progress.
    has_solved: bool,
    /// `None` if there was progress after the last update.
    progress_at: Option<Duration>,
    /// The time without progress in which the epoch waited only for peers.
    wait_time: Duration,
    updated_at: Option<Duration>,
    pub(super) is_expired: bool,
    pub(super) prior: SuspicionPrior,
    /// Each group's requests since its last progress. `None` before the first expiry or restart.
    request_counts: Option<FxHashMap<ClientGroup, u32>>,
}

impl ProgressWatch {
    pub(super) fn update(
        &mut self,
        now: Duration,
        is_waiting: bool,
        is_solving: bool,
        droplet_timeout: Duration,
    ) {
        let updated_at = self.updated_at.replace(now).unwrap_or(now);
        self.progress_at.get_or_insert(now);
        // One long run may be due to a slow host, but false droplets can cause one after another.
        if is_waiting && (!is_solving || self.has_solved) {
            self.wait_time += now - updated_at;
        }
        self.is_expired |= self.wait_time >= PROGRESS_TIMEOUT + droplet_timeout;
        if self.is_expired {
            self.request_counts.get_or_insert_default();
        }
    }

    /// The time without progress, if it has passed the deadline.
    pub(super) fn get_stall_time(&self, now: Duration) -> Option<Duration> {
        self.progress_at.filter(|_| self.is_expired).map(|progress_at| now - progress_at)
    }

    /// Whether the epoch has ever missed its deadline, or started again.
    pub(super) fn has_expired_before(&self) -> bool {
        self.request_counts.is_some()
    }

    /// What the new decoder fetches again is no progress.
    pub(super) fn restart_decoder(&mut self) {
        self.is_restarted = true;
        self.advance_prior();
        self.request_counts.get_or_insert_default();
    }

    pub(super) fn record_solver_run(&mut self) {
        self.has_solved = true;
    }

    /// Takes a solver run that verified nothing and asks for nothing.
    pub(super) fn record_exhausted_search(&mut self) {
        if self.is_expired {
            self.advance_prior();
        }
    }

    fn advance_prior(&mut self) {
        self.prior = match self.prior {
            SuspicionPrior::Uniform => SuspicionPrior::Inbound,
            SuspicionPrior::Inbound => SuspicionPrior::SharedGroup,
            SuspicionPrior::SharedGroup => SuspicionPrior::Uniform,
        };
    }

    pub(super) fn record_request(&mut self, peer: &Peer) {
        if let Some(request_counts) = &mut self.request_counts {
            *request_counts.entry(peer.group).or_default() += 1;
        }
    }

    /// The requests to the group of `peer` that have yielded no progress. New keys do not reset it.
    pub(super) fn count_unproductive_requests(&self, peer: &Peer) -> u32 {
        self.request_counts.as_ref().and_then(|counts| counts.get(&peer.group).copied()).unwrap_or(0)
    }

    /// Whether the epoch has expired, and the group of `peer` has since had a slice's worth of requests without progress.
    /// The scheduler could otherwise replace them among the group's keys forever, and the solver would wait for them.
    pub(super) fn is_left_to_solver(&self, peer: &Peer) -> bool {
        self.is_expired && self.count_unproductive_requests(peer) >= SLICE_DROPLET_COUNT
    }

    /// Takes a verified symbol, after which the decoder knows `known_count`.
    pub(super) fn record_symbol(&mut self, sender: Option<&Peer>, known_count: usize) {
        if known_count > self.max_known_count {
            self.max_known_count = known_count;
            self.record_progress();
        }
        if let Some(sender) = sender {
            self.clear_requests(sender);
        }
    }

    /// Elimination verifies little until all of its droplets have arrived, so those of drawn or proven peers count.
    /// Their number is bounded by the restart of the decoder.
    pub(super) fn record_retained(&mut self, sender: &Peer) {
        if is_drawn_or_proven(sender) {
            self.clear_requests(sender);
            if !self.is_restarted {
                self.record_progress();
            }
        }
    }

    fn record_progress(&mut self) {
        (self.wait_time, self.progress_at, self.is_expired) = (Duration::ZERO, None, false);
        self.has_solved = false;
    }

    fn clear_requests(&mut self, sender: &Peer) {
        if let Some(request_counts) = &mut self.request_counts {
            request_counts.remove(&sender.group);
        }
    }
}

/// Whether one host cannot supply such peers without limit.
pub(super) fn is_drawn_or_proven(peer: &Peer) -> bool {
    peer.info.is_outbound || !peer.is_on_probation()
}
