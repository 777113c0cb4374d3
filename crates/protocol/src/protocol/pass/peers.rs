//! Deriving the node's demand for peers from the work of the other components.

use crate::history::availability::has_absent_sources;
use crate::protocol::Protocol;
use crate::protocol::demand::{PeerNeed, are_drawn_peers_loaded};
use crate::wire::message::Load;

impl Protocol {
    pub(super) fn review_demand(&mut self) {
        let need = self.get_peer_need();
        self.peer_need = need;
        let limited_epoch = need.find_limited_epoch(&self.node);
        let rotated_epoch = limited_epoch
            .filter(|&epoch| has_absent_sources(&self.node, &self.peering, &self.fetcher, epoch));
        self.fetcher.rotation.update(limited_epoch.is_some(), rotated_epoch);
        let is_discovery_limited = need == PeerNeed::Following
            && !self.saver.is_active()
            && self.manifests.join.is_discovery_limited(&self.node);
        self.peering.set_discovery_limited(self.node.now, is_discovery_limited);
        self.peering.renew_clients(self.node.get_time(), self.serving.iter_bulk_clients());
        // An uplink that announces `Serving` may still be idle for most of the time.
        let is_uplink_full = match self.load.get_load() {
            Load::Idle => false,
            Load::Serving => self.serving.has_bulk_backlog(),
            Load::Syncing => true,
        };
        self.demand.poll(
            &self.node,
            &mut self.peering,
            &self.fetcher,
            &mut self.actions,
            need,
            is_uplink_full,
        );
    }

    fn get_peer_need(&self) -> PeerNeed {
        let Self { node, fetcher, .. } = self;
        // The tour of their challenge finds the holders of these.
        let is_fetched = |epoch: &u64| !self.needs.preemption.waiting_epochs.contains(epoch);
        // Part of a raw epoch stays on disk until enough holders are connected to replace it by droplets.
        let find_partial_epoch = || {
            let local = &node.local;
            local.iter_partial_raw_epochs().filter(is_fetched).find(|&epoch| local.has_slice(epoch))
        };
        // An audit takes the holders that it could not dial for lost, so it shares only a search that reaches enough of them.
        let has_sockets_for_audit = node.config.has_sockets_for_holders();
        let raw_epoch = self.needs.raw_epochs.iter().find(|&&epoch| !node.local.lacks_only_new_bodies(epoch));
        if let Some(&epoch) = self.needs.coded_epochs.iter().find(|epoch| is_fetched(epoch)).or(raw_epoch) {
            // The audit would count a replaced holder as one that has left.
            let may_replace_peers = !self.coverage.is_auditing_during_fetch();
            PeerNeed::Rebuilding {
                epoch,
                is_stalled: may_replace_peers && self.rebuild.has_stalled_epoch(),
                is_peer_limited: may_replace_peers && self.rebuild.is_peer_limited,
                is_from_window: self.needs.window.epochs.contains(&epoch),
            }
        } else if self.peer_need.is_joining()
            && !node.local.is_new_height(node.local.get_first_missing_height())
            && !self.missing_watch.is_stalled()
            && are_drawn_peers_loaded(fetcher)
        {
            PeerNeed::CatchingUp
        } else if let Some(epoch) =
            find_partial_epoch().or_else(|| self.certificates.find_backlog_epoch(node))
            && (has_sockets_for_audit || self.coverage.get_epoch(node).is_none())
        {
            PeerNeed::Checking { epoch }
        } else if self.coverage.get_epoch(node).is_some()
            || self.certificates.is_fetching_shards()
            || self.saver.is_active() && !self.needs.preemption.waiting_epochs.is_empty()
        {
            PeerNeed::Visiting
        } else if let Some(drain) = self.drain.as_ref().filter(|drain| drain.successors.is_empty()) {
            PeerNeed::DrawingSuccessors { absent_count: drain.absent_count }
        } else if self.streams.lacks_unsealed_body(&node.local) {
            PeerNeed::Searching { lacks_body: true }
        } else if !self.manifests.join.get_deferred_epochs().is_empty() {
            // The join finds its own holders, and a search for a newer tip would replace them.
            PeerNeed::Following
        } else if self.missing_watch.is_stalled() || self.is_tip_stale() {
            PeerNeed::Searching { lacks_body: self.missing_watch.is_stalled() }
        } else if self.load.needs_clients(&fetcher.peers) {
            PeerNeed::Relaying
        } else if self.demand.is_lagging(node) {
            PeerNeed::Lagging
        } else {
            PeerNeed::Following
        }
    }
}
