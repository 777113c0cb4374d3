//! Handshake, peer exchange, dialing and bans.
#![allow(unused)]

mod address;
mod config;
mod message;
mod record;
mod status;

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use cistern_code::SliceId;

pub use address::Scope;
pub(crate) use address::Subnet;
pub use config::PeeringConfig;
pub use message::*;
pub use record::{PeerRecord, RecordFilter};
pub use status::{PeerReport, PeeringStatus};

use crate::event::Actions;
use crate::ids::{ConnectionId, Now, PeerKey};

#[derive(Clone, Debug)]
pub(crate) struct PeerInfo {
    pub key: PeerKey,
    pub address: SocketAddr,
    pub subnet: Subnet,
    pub is_outbound: bool,
    pub slice: SliceId,
    pub handshake_rtt: Duration,
}
#[derive(Debug)]
pub(crate) enum PeerChange {
    Joined(ConnectionId, PeerInfo),
    Left(ConnectionId),
}
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Demand {
    pub outbound_count: usize,
    pub is_short: bool,
}
pub(crate) struct Peering;
impl Peering {
    pub(crate) fn new(
        now: Now,
        config: PeeringConfig,
        slice: SliceId,
        address_book: &[u8],
        seed: [u8; 32],
    ) -> Self {
        Self
    }
    pub(crate) fn handle_seeds(&mut self, now: Now, seeds: Vec<SocketAddr>) {}
    pub(crate) fn handle_connected(
        &mut self,
        now: Now,
        connection: ConnectionId,
        key: PeerKey,
        address: SocketAddr,
        is_outbound: bool,
        actions: &mut Actions,
    ) {
    }
    pub(crate) fn handle_dial_failed(&mut self, now: Now, address: SocketAddr, cause: String) {}
    pub(crate) fn handle_disconnected(&mut self, now: Now, connection: ConnectionId) {}
    pub(crate) fn handle_message(
        &mut self,
        now: Now,
        connection: ConnectionId,
        message: PeeringMessage,
        actions: &mut Actions,
    ) {
    }
    pub(crate) fn note_activity(&mut self, now: Now, connection: ConnectionId) {}
    pub(crate) fn set_demand(&mut self, demand: Demand) {}
    pub(crate) fn set_slice(&mut self, slice: SliceId) {}
    pub(crate) fn ban_peer(&mut self, now: Now, peer: &PeerInfo, reason: String, actions: &mut Actions) {}
    pub(crate) fn drop_peer(
        &mut self,
        now: Now,
        connection: ConnectionId,
        reason: &str,
        actions: &mut Actions,
    ) {
    }
    pub(crate) fn note_useful(&mut self, connection: ConnectionId) {}
    pub(crate) fn request_dial(&mut self, now: Now, key: PeerKey) {}
    pub(crate) fn is_dialable(&self, key: PeerKey) -> bool {
        false
    }
    pub(crate) fn get_lie_count(&self, ip: IpAddr) -> u32 {
        0
    }
    pub(crate) fn is_slice_claimed(&self, slice: SliceId) -> bool {
        false
    }
    pub(crate) fn get_outbound_count(&self) -> usize {
        0
    }
    pub(crate) fn has_undialed_addresses(&self, now: Now) -> bool {
        false
    }
    pub(crate) fn poll(&mut self, now: Now, actions: &mut Actions) {}
    pub(crate) fn poll_change(&mut self) -> Option<PeerChange> {
        None
    }
    pub(crate) fn get_next_timeout(&self) -> Duration {
        Duration::MAX
    }
    pub(crate) fn get_status(&self) -> PeeringStatus {
        PeeringStatus::default()
    }
}
