//! The scheduling pass, which turns the current state into requests and jobs. Each file has one group of components.

mod availability;
mod durability;
mod history;
mod peers;
mod role;
mod schedule;
mod selection;
mod tip;
mod tour;

use self::schedule::DueWork;
pub(super) use self::schedule::Schedule;
pub use self::schedule::WorkCounts;
use super::Protocol;
use crate::fetch::Requester;

impl Protocol {
    pub(super) fn run_pass(&mut self) {
        let work = self.start_pass();
        self.run_components(work);
        self.end_pass(work);
    }

    /// Headers and new blocks get the link first.
    fn run_components(&mut self, DueWork { is_tick, is_review }: DueWork) {
        if is_tick {
            self.check_deadlines();
        }
        if is_review {
            self.review_tips();
            self.fetcher.requests.polls.schedule_all_polls();
        }
        if let Some(epoch) = self.saver.get_archived_epoch() {
            return self.run_challenge_pass(epoch);
        }
        if is_review {
            self.review_role();
            self.limit_sync_heights();
            self.review_headers();
            self.review_plan();
        }
        self.poll_headers();
        self.poll_certificates(is_review);
        let slice = self.node.slice;
        let is_copy_tick = is_tick && self.is_copying();
        if is_copy_tick {
            self.fetcher.requests.polls.schedule_poll(Requester::Manifests);
        }
        self.poll_manifests(is_review || is_copy_tick);
        if self.node.config.join.is_dry_run {
            self.peering.poll(self.node.now, &mut self.actions);
            self.readiness.poll(&self.node, &self.peering, &self.fetcher, &mut self.actions);
            return self.apply_peer_changes();
        }
        if is_review {
            self.review_manifest_checks();
            self.select_epochs();
            self.review_load();
        }
        self.poll_bodies(is_review);
        self.poll_reads();
        self.deliver_blocks();
        self.poll_certificates(false);
        self.poll_slices();
        self.poll_pruning();
        if self.node.slice != slice {
            self.announcer.refresh(&self.node);
        }
        self.poll_rebuild(is_tick);
        self.poll_proofs(is_tick);
        self.announcer.poll(&self.node, &self.peering, &mut self.fetcher, &mut self.actions);
        if is_review {
            self.review_availability();
            self.review_demand();
        }
        self.peering.poll(self.node.now, &mut self.actions);
        self.apply_peer_changes();
        if self.readiness.poll(&self.node, &self.peering, &self.fetcher, &mut self.actions) || is_review {
            self.review_join();
        }
    }
}
