//! Durability: proofs that epochs are saved, pruning, audits, drains, and the end of a join.

use crate::protocol::Protocol;

impl Protocol {
    pub(super) fn poll_pruning(&mut self) {
        if self.is_reader() {
            return self.pruner.discard_read_epoch(&self.node, &mut self.actions, &self.streams);
        }
        let Self { node, peering, fetcher, actions, .. } = self;
        let drained_epoch = self.drain.as_ref().and_then(|drain| drain.find_rebuilt_epoch(node));
        let restored_epoch = (drained_epoch.or(self.coverage.imports.epoch))
            .filter(|&epoch| self.rebuild.is_complete(epoch) && !node.local.has_all_bodies(epoch));
        let mut epochs = Vec::from_iter(self.rebuild.iter_unproven_partial_epochs(node));
        epochs.extend(restored_epoch.filter(|epoch| !epochs.contains(epoch)));
        let is_unsaved = |epoch| self.retention.is_unsaved(node, epoch);
        let partial_epoch = self.saver.review_decoded_epochs(node, peering, fetcher, epochs, is_unsaved);
        self.pruner.poll(node, actions, &self.rebuild, &self.streams, partial_epoch);
    }

    pub(super) fn poll_proofs(&mut self, is_tick: bool) {
        self.poll_drain();
        let Self { node, peering, fetcher, actions, .. } = self;
        self.coverage.poll(node, peering, fetcher, actions, &self.rebuild, &mut self.reads, is_tick);
        self.poll_tour(is_tick);
    }

    /// Ends the join only on current offers: a node that has its slices can be ready between two reviews of them.
    pub(super) fn review_join(&mut self) {
        if self.retention.has_joined || !self.has_finished_join() {
            return;
        }
        let (audited_count, output_heights) =
            (self.coverage.get_audited_epoch_count(), self.streams.get_output_heights());
        self.retention.request_review();
        self.retention.review_epochs(
            &self.node,
            &self.peering,
            &mut self.fetcher,
            audited_count,
            output_heights,
        );
        self.retention.has_joined = self.has_finished_join();
        if self.retention.has_joined {
            self.announcer.end_join(&self.node);
        }
    }
}
