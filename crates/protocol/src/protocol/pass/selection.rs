//! Selecting the sealed epochs to fetch, from what the store, the streams and the durability checks need.

use crate::durability::list_handover_heights;
use crate::history::admission::Preemption;
use crate::protocol::Protocol;
use crate::state::repair_lists::request_repair_lists;

impl Protocol {
    pub(super) fn select_epochs(&mut self) {
        let Self { node, peering, fetcher, actions, .. } = self;
        let droplet_count = self.manifests.join.get_droplet_count();
        self.archive_search.poll(node, peering, fetcher, actions, self.retention.has_joined, droplet_count);
        self.streams.mark_slow_consumers(node);
        let deferred_epochs = self.manifests.join.get_deferred_epochs();
        let (audited_count, output_heights) =
            (self.coverage.get_audited_epoch_count(), self.streams.get_output_heights());
        self.retention.review_epochs(node, peering, fetcher, audited_count, output_heights);
        self.postponement.review_epochs(node, fetcher, &self.streams, deferred_epochs);
        let is_coverage_running = self.coverage.is_running();
        let abandoned_epochs =
            self.drain.as_ref().map(|drain| drain.list_abandoned_epochs(node)).unwrap_or_default();
        let postponed_epochs =
            &self.postponement.get_postponed_epochs(is_coverage_running) | &abandoned_epochs;
        let waiting_epochs = self.saver.list_waiting_epochs(node);
        self.needs.preemption =
            Preemption { postponed_epochs, waiting_epochs, is_coverage_running, ..self.needs.preemption };
        self.needs.preemption.update_store_wait(node, fetcher, &self.rebuild, deferred_epochs);
        let tail_heights = node.local.get_unsealed_sync_heights();
        let is_tail_supplied = !self.needs.are_headers_pending
            && !tail_heights.is_empty()
            && self.bodies.supplied_end_height > tail_heights.start;
        self.needs.window.review_tails(node, is_tail_supplied);
        self.needs.window.select_epochs(node, peering, fetcher, &self.rebuild, deferred_epochs);
        self.coverage.imports.review_epochs(node, &self.rebuild, &mut fetcher.rng);
        let drained_epoch = self.drain.as_ref().and_then(|drain| drain.find_rebuilt_epoch(node));
        let restored_epoch = drained_epoch.or(self.coverage.imports.epoch);
        self.needs.checked_epoch = self.needs.checked_epoch.or(restored_epoch);
        self.needs.update(
            node,
            peering,
            fetcher,
            &self.streams,
            &self.rebuild,
            &self.slices,
            deferred_epochs,
            |epoch| self.retention.is_retained(epoch),
        );
        self.bodies.probe.retain_verified_epochs(node, fetcher, &mut self.needs.reserve_blocked_epochs);
        self.needs.idle_epochs.extend(self.postponement.get_unavailable_epochs().iter().cloned());
        self.needs.idle_epochs.extend(abandoned_epochs);
        self.needs.idle_epochs.extend(self.needs.preemption.waiting_epochs.iter().cloned());
        let background_epochs = self.manifests.verifier.epoch.into_iter().chain(restored_epoch);
        self.needs.idle_epochs.extend(background_epochs.map(|epoch| epoch..epoch + 1));
        self.needs.handover_heights = list_handover_heights(node, peering, fetcher);
        self.needs.watch_raw_progress(node, fetcher, &self.bodies);
        self.coverage.follow_join(&mut self.manifests.join);
        self.coverage.review_needs(
            node,
            peering,
            fetcher,
            actions,
            &mut self.needs,
            &self.streams,
            &self.rebuild,
        );
        // Readiness does not wait for the epochs of a stream.
        let is_awaited =
            node.local.get_missing_slices().is_empty() && self.retention.count_awaited_epochs(node) > 0;
        if (is_awaited || !self.needs.is_any_urgent(&self.needs.coded_epochs))
            && !self.needs.is_any_urgent(&self.needs.raw_epochs)
        {
            let epoch = (self.retention.find_next_epoch(node))
                .filter(|&epoch| !self.manifests.join.may_be_archived(node, epoch));
            self.needs.raw_epochs.extend(epoch.filter(|epoch| !self.needs.raw_epochs.contains(epoch)));
        }
        let epochs = self.needs.coded_epochs.iter().copied().filter(|&epoch| self.rebuild.has_fetch(epoch));
        request_repair_lists(
            node,
            fetcher,
            actions,
            &Vec::from_iter(epochs.chain(self.coverage.get_epoch(node))),
        );
    }
}
