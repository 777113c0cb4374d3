//! The calls of [`Protocol`] that retire the node.

use std::net::SocketAddr;

use rand::RngExt;

use super::Protocol;
use crate::durability::{Drain, DrainStatus, find_sync_end_height};

impl Protocol {
    /// Takes the store's durable mark. Clearing it ends a drain.
    pub fn set_leaving(&mut self, is_leaving: bool) {
        self.peering.set_leaving(self.node.now, is_leaving, &mut self.actions);
        if !is_leaving {
            self.drain = None;
            self.coverage.repairer.set_check(None);
            self.certificates.end_drain_proofs();
            self.node.proofs.end_drain_evidence();
        }
        self.limit_sync_heights();
        self.apply_peer_changes();
        self.schedule.invalidate_needs();
    }

    /// Starts to drain a node whose store is marked as leaving. Each of `successors` lists the addresses of one node.
    ///
    /// An unfinished drain to the same successors continues.
    pub fn start_drain(&mut self, mut successors: Vec<Vec<SocketAddr>>) {
        successors.iter_mut().for_each(|addresses| addresses.sort_unstable());
        successors.sort_unstable();
        successors.dedup();
        self.set_leaving(true);
        self.drain.take_if(|drain| {
            drain.successors != successors || drain.is_drained(&self.node, &self.peering, &self.fetcher)
        });
        let drain = self.drain.get_or_insert_with(|| {
            // An earlier sample may be from a holder that has begun to leave since.
            self.saver.restart_challenges(self.node.get_time(), &mut self.peering);
            self.coverage.interrupt_audit(&self.node, &self.peering, &mut self.fetcher, &mut self.actions);
            self.certificates.end_drain_proofs();
            Drain::new(&mut self.node, &mut self.peering, successors, self.fetcher.rng.random())
        });
        drain.reset_audit_delay();
    }

    /// Keeps a leaving node from storing further blocks, of which it could become the only holder.
    pub(super) fn limit_sync_heights(&mut self) {
        let local = &mut self.node.local;
        let is_draining = self.drain.as_ref().is_some_and(|drain| !drain.was_drained);
        let end_height =
            if self.peering.is_leaving() { find_sync_end_height(local, is_draining) } else { u64::MAX };
        local.sync_heights.end =
            self.node.config.sync_heights.end.min(end_height.max(local.sync_heights.start));
    }

    pub(super) fn poll_drain(&mut self) {
        let Self { node, peering, fetcher, actions, drain: Some(drain), coverage, .. } = self else { return };
        if !coverage.is_auditing()
            && let Some(epoch) = drain.poll_audit(node, &mut fetcher.rng)
        {
            coverage.request_audit(Some(epoch));
            self.schedule.request_review();
        }
        node.proofs.record_proven_intervals(self.certificates.take_proven_intervals());
        drain.poll(node, peering, fetcher, actions);
        if self.certificates.set_drained_intervals(drain.list_unproven_intervals(node)) {
            self.schedule.request_review();
        }
        if coverage.repairer.set_check(drain.find_repair_check()) {
            self.schedule.request_review();
        }
    }

    /// How far the drain has come. Only successors that are connected now count.
    pub fn get_drain_status(&self) -> DrainStatus {
        let Self { node, peering, fetcher, .. } = self;
        let is_leaving = peering.is_leaving();
        let Some(drain) = &self.drain else {
            let missing = is_leaving.then(|| "the node has restarted; run `cistern drain` again".to_owned());
            return DrainStatus { is_leaving, missing: Vec::from_iter(missing), ..DrainStatus::default() };
        };
        let (is_drained, missing) = match drain.is_drained(node, peering, fetcher) {
            true if drain.is_custody_current(node) => (true, Vec::new()),
            true => (false, vec!["the data to hand over has just changed".to_owned()]),
            false => (false, drain.list_missing(node, peering, fetcher)),
        };
        DrainStatus { is_leaving, is_drained, missing, successors: Some(drain.successors.clone()) }
    }
}
