//! The scheduling pass, which turns the current state into requests and jobs. Each file has one group of components.

mod availability;
mod durability;
mod history;
mod peers;
mod selection;
mod tip;

use super::Protocol;

impl Protocol {
    /// Headers and new blocks get the link first.
    pub(super) fn run_pass(&mut self) {
        let is_tick = self.node.get_time() >= self.get_next_tick();
        if is_tick {
            self.last_tick_at = self.node.get_time();
            self.check_deadlines();
            self.announcer.refresh_certificates(&self.node);
        }
        if let Some(epoch) = self.saver.get_archived_epoch() {
            return self.run_challenge_pass(epoch);
        }
        let is_review_due = std::mem::take(&mut self.are_needs_outdated) || is_tick;
        if is_review_due {
            self.review_headers();
            self.review_plan();
            self.fetcher.requests.polls.schedule_all_polls();
        }
        self.poll_headers();
        self.poll_certificates(is_review_due);
        let slice = self.node.slice;
        self.poll_manifests(is_review_due);
        if self.node.config.join.is_dry_run {
            self.peering.poll(self.node.now, &mut self.actions);
            self.readiness.poll(&self.node, &self.peering, &self.fetcher, &mut self.actions);
            return self.apply_peer_changes();
        }
        if is_review_due {
            self.review_manifest_checks();
            self.select_epochs();
            self.review_load();
        }
        self.poll_bodies(is_review_due);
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
        if is_review_due {
            self.review_availability();
            self.review_demand();
        }
        self.peering.poll(self.node.now, &mut self.actions);
        self.apply_peer_changes();
        if self.readiness.poll(&self.node, &self.peering, &self.fetcher, &mut self.actions) || is_review_due {
            self.review_join();
        }
    }
}
