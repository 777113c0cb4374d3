//! The calls of [`Protocol`] that concern the host's link, and the list of its peers.

use std::net::IpAddr;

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

    /// Takes the external address that the gateway of the mapping reports.
    pub fn set_gateway_ip(&mut self, ip: Option<IpAddr>) {
        self.peering.set_gateway_ip(ip);
    }

    /// Asks for dial-backs again, since the gateway may have closed or reopened the port.
    pub fn recheck_dialability(&mut self) {
        self.peering.recheck_dialability(self.node.now);
    }

    /// Whether a drain overrides the upload limit.
    pub fn is_leaving(&self) -> bool {
        self.peering.is_leaving()
    }

    /// Whether most of the connected peers that have announced a time are within `max_error_ms` of `now`.
    pub fn is_time_shared_by_peers(&self, now: Now, max_error_ms: u64) -> bool {
        let times = self.fetcher.peers.iter().map(|(_, peer)| peer.announcement.clock_unix_ms);
        let get_vote = |unix_ms: u64| if unix_ms.abs_diff(now.unix_ms) <= max_error_ms { 1 } else { -1 };
        let vote_sum: i32 = times.filter(|&unix_ms| unix_ms != 0).map(get_vote).sum();
        vote_sum > 0
    }

    /// At its upload limit the node refuses every request, offers nothing, and asks its peers not to count it as a holder.
    pub fn set_at_upload_limit(&mut self, is_at_limit: bool) {
        self.peering.set_at_upload_limit(self.node.now, is_at_limit, &mut self.actions);
        self.apply_peer_changes();
        self.schedule.request_pass();
    }
}
