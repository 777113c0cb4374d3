//! The calls of [`Protocol`] that concern the host's link, and the list of its peers.

use super::Protocol;
use crate::peers::PeerSummary;
use crate::wire::ids::Now;

impl Protocol {
    /// The connected peers, oldest first.
    pub fn list_peers(&self, now: Now) -> Vec<PeerSummary> {
        let slice_count = self.node.config.coding.slice_count;
        (self.fetcher.peers.iter())
            .filter_map(|(id, peer)| self.peering.describe_peer(now, id, &peer.announcement, slice_count))
            .collect()
    }

    /// Takes the external IPv4 port that the gateway forwards to the listening port, or `None` once it forwards none.
    pub fn set_mapped_port(&mut self, port: Option<u16>) {
        self.peering.set_mapped_port(self.node.now, port);
    }

    /// At its upload limit the node refuses every request, offers nothing, and asks its peers not to count it as a holder.
    pub fn set_at_upload_limit(&mut self, is_at_limit: bool) {
        self.peering.set_at_upload_limit(self.node.now, is_at_limit, &mut self.actions);
        self.apply_peer_changes();
        self.schedule.request_pass();
    }
}
