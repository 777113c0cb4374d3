//! Sealed history: slice copies, partial reads, rebuilds, the node's own slices, and delivery.

use crate::protocol::Protocol;

impl Protocol {
    pub(super) fn poll_manifests(&mut self, is_review_due: bool) {
        if self.is_reader() && !self.node.config.join.is_dry_run {
            return;
        }
        let Self { node, peering, fetcher, actions, .. } = self;
        self.manifests.poll(node, peering, fetcher, actions, &mut self.slices, is_review_due);
    }

    pub(super) fn review_manifest_checks(&mut self) {
        let Self { node, fetcher, .. } = self;
        // Peers that have disabled a key withhold its manifests, and only the check of their report ends that wait.
        // A false manifest also explains failed holders: no honest node has a slice that matches a forged hash.
        let join = &self.manifests.join;
        let is_copy_idle =
            self.retention.has_joined || join.lacks_manifests(node.get_time()) || join.has_failed_attempt;
        let checker = &mut self.manifests.checker;
        checker.review_checks(node, fetcher, &self.rebuild, &mut self.reads, is_copy_idle);
        self.manifests.verifier.review_epochs(node, &self.rebuild, self.retention.has_joined);
        (self.needs.checked_epoch, self.needs.reads.test) =
            (checker.get_checked_epoch().or(self.manifests.verifier.epoch), checker.get_tested_symbols());
        self.announcer.set_lost_epochs(node, &self.retention.lost_raw_epochs);
        if self.announcer.set_withheld_epochs(self.manifests.list_withheld_epochs(node)) {
            self.announcer.refresh(node);
        }
    }

    pub(super) fn poll_reads(&mut self) {
        let Self { node, peering, fetcher, actions, .. } = self;
        let is_rebuilding = !self.needs.coded_epochs.is_empty();
        for epoch in self.reads.poll(node, peering, fetcher, actions, &self.needs.reads, is_rebuilding) {
            self.streams.mark_unreadable(node.get_time(), &node.local, epoch);
            self.coverage.repairer.handle_failed_peel(node, epoch);
            self.manifests.checker.handle_failed_peel(&mut self.reads, epoch);
            self.schedule.request_review();
        }
    }

    pub(super) fn deliver_blocks(&mut self) {
        let Self { node, peering, fetcher, actions, .. } = self;
        self.streams.deliver_blocks(
            node,
            peering,
            fetcher,
            actions,
            &self.rebuild,
            &self.reads,
            &self.slices,
            &mut self.certificates,
        );
    }

    pub(super) fn poll_slices(&mut self) {
        if self.is_reader() {
            return;
        }
        let Self { node, peering, fetcher, actions, .. } = self;
        let is_joining = self.manifests.join.owns_slice_id(node);
        self.slices.poll(node, peering, fetcher, actions, &self.rebuild, is_joining);
        self.manifests.checker.poll(node, fetcher, actions, &self.rebuild, &mut self.reads);
    }

    pub(super) fn poll_rebuild(&mut self, is_tick: bool) {
        let Self { node, fetcher, actions, .. } = self;
        self.rebuild.poll(
            node,
            fetcher,
            actions,
            &self.needs.coded_epochs,
            &self.needs.lingering_epochs,
            self.needs.disk_epoch,
            &self.streams,
            is_tick,
        );
        self.bodies.poll_deferred(node, fetcher, actions);
        if self.serving.has_bulk_backlog() {
            self.rebuild.answer_lagging_joiner(node, actions);
        } else {
            self.rebuild.offer_symbols(node, fetcher, actions);
        }
    }
}
