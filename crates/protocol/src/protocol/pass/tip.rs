//! Following the tip: headers, certificates, raw bodies, and the load that the node announces.

use crate::protocol::Protocol;
use crate::state::forks;
use crate::wire::message::Load;

impl Protocol {
    pub(super) fn review_tips(&mut self) {
        forks::check_all_tips(&self.node, &mut self.peering, &mut self.fetcher, &mut self.actions);
        for connection in self.fetcher.peers.list_connections(|peer| peer.is_conflicting()) {
            self.update_restriction(connection);
        }
        self.announcer.refresh_certificates(&self.node);
    }

    pub(super) fn review_headers(&mut self) {
        self.needs.review_headers(&self.node, &self.fetcher, self.is_tip_stale());
        self.manifests.join.has_headers =
            self.node.local.get_tip().is_some() && !self.needs.are_headers_pending;
    }

    pub(super) fn poll_headers(&mut self) {
        let Self { node, peering, fetcher, actions, .. } = self;
        self.serving.set_chain(
            node.local.get_next_height(),
            node.local.get_epoch_count(),
            self.load.get_load(),
        );
        self.serving.set_first_missing_height(node.local.get_first_missing_height());
        self.serving.set_first_fed_height(self.bodies.get_first_fed_height());
        self.serving.set_first_unsupplied_height(self.bodies.supplied_end_height);
        self.headers.poll(node, peering, fetcher, actions);
    }

    pub(super) fn poll_certificates(&mut self, is_review_due: bool) {
        let Self { node, peering, fetcher, actions, .. } = self;
        self.certificates.set_audit_count(self.coverage.count_started_audits());
        self.certificates.is_copying_slice = !self.manifests.join.get_deferred_epochs().is_empty();
        let stream_heights = self.streams.iter_heights().map(|entry| entry.1);
        self.certificates.poll(node, peering, fetcher, actions, stream_heights, is_review_due);
    }

    pub(super) fn poll_bodies(&mut self, is_review_due: bool) {
        let Self { node, peering, fetcher, actions, .. } = self;
        let load = self.load.get_load();
        self.bodies.poll(node, peering, fetcher, actions, &self.streams, &self.needs, load, is_review_due);
    }

    pub(super) fn review_load(&mut self) {
        let node = &self.node;
        // A node that announces `Syncing` is no witness, and an epoch may stay unavailable for good.
        let unavailable_epochs = self.postponement.get_unavailable_epochs();
        let is_fetching_history = self.needs.coded_epochs.iter().any(|&epoch| {
            !unavailable_epochs.contains(&epoch) && self.manifests.verifier.epoch != Some(epoch)
        }) || !self.needs.window.epochs.is_empty()
            || !self.manifests.join.get_deferred_epochs().is_empty();
        self.load.update(node.get_time(), &node.local, is_fetching_history, self.serving.is_contended());
        let is_catching_up = self.certificates.is_catching_up(node);
        self.announcer.set_load(node, if is_catching_up { Load::Syncing } else { self.load.get_load() });
    }
}
