//! The calls of [`Protocol`] that retire the node.

use std::net::SocketAddr;

use super::Protocol;
use crate::durability::{Drain, DrainStatus};

impl Protocol {
    /// Takes the store's durable mark. Clearing it ends a drain.
    pub fn set_leaving(&mut self, is_leaving: bool) {
        self.peering.set_leaving(self.node.now, is_leaving, &mut self.actions);
        self.drain.take_if(|_| !is_leaving);
        self.apply_peer_changes();
        self.schedule.invalidate_needs();
    }

    /// Starts to drain a node whose store is marked as leaving. Each of `successors` lists the addresses of one node.
    ///
    /// An unfinished drain to the same successors continues.
    pub fn start_drain(&mut self, successors: Vec<Vec<SocketAddr>>) {
        self.set_leaving(true);
        self.drain.take_if(|drain| {
            drain.successors != successors || drain.is_drained(&self.node, &self.peering, &self.fetcher)
        });
        let drain = self.drain.get_or_insert_with(|| {
            // An earlier sample may be from a holder that has begun to leave since.
            self.saver.restart_challenges(self.node.get_time(), &mut self.peering);
            self.coverage.interrupt_audit(&self.node, &self.peering, &mut self.fetcher, &mut self.actions);
            Drain::new(&mut self.node, &mut self.peering, successors)
        });
        if let Some(epoch) = drain.draw_slice_epoch(&mut self.fetcher.rng) {
            self.request_audit(Some(epoch));
        }
    }

    /// How far the drain has come. Only successors that are connected now count.
    pub fn get_drain_status(&self) -> DrainStatus {
        let is_leaving = self.peering.is_leaving();
        let is_drained = self
            .drain
            .as_ref()
            .is_some_and(|drain| drain.is_drained(&self.node, &self.peering, &self.fetcher));
        let missing = match &self.drain {
            Some(drain) if !is_drained => drain.list_missing(&self.peering, &self.fetcher),
            None if is_leaving => vec!["the node has restarted; run `cistern drain` again".to_owned()],
            _ => Vec::new(),
        };
        DrainStatus { is_leaving, is_drained, missing }
    }
}
