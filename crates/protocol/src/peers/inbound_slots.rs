//! Which inbound connections a full node keeps. Half of the slots are protected, and the others are leases.
//!
//! A peer that evicts another makes that one dial again, so without leases a full network never settles. Refusal alone
//! would let idle liars close it. See `journal/inbound-slots.md`.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::Peering;
use super::connections::Connection;
use crate::address::Subnet;
use crate::wire::event::Actions;
use crate::wire::ids::ConnectionId;
use crate::wire::peering_message::INBOUND_LEASES_CAPABILITY;

const LEASE_DURATION: Duration = Duration::from_secs(30);
/// A peer can renew its lease by reconnecting, so one lease ends in each such interval whatever its age.
const FORCED_EVICTION_INTERVAL: Duration = Duration::from_secs(1);
/// Beyond the limit, one connection without a hello may exist for this many slots, and two more.
const SLOTS_PER_HANDSHAKE: usize = 8;

/// The goodbyes of a full node. Their receiver compares the text, so it is part of the protocol.
pub(super) const EVICTION_REASON: &str = "evicted at the inbound connection limit";
pub(super) const REFUSAL_REASON: &str = "no inbound slot is free";

impl Peering {
    /// Closes a connection if the new inbound connection `id` exceeds the limit of its subnet, or that on handshakes.
    pub(super) fn limit_inbound_handshakes(
        &mut self,
        now: Duration,
        id: ConnectionId,
        actions: &mut Actions,
    ) {
        let Some(info) = self.connections.get(id).map(|connection| &connection.info) else { return };
        let inbound = || self.connections.iter().filter(|(_, connection)| !connection.info.is_outbound);
        let neighbors = || inbound().filter(|(_, connection)| connection.info.subnet == info.subnet);
        let max_count = self.config.max_inbound_count;
        let evicted = if neighbors().count() > self.config.get_subnet_limit(info.address.ip()) {
            (neighbors().filter(|(other, _)| *other != id)).min_by_key(|(_, connection)| {
                let is_hello_late =
                    !connection.is_joined && now >= connection.opened_at + self.get_slow_dial_delay();
                (!is_hello_late, !connection.is_joined, connection.useful_sequence > 0, connection.opened_at)
            })
        } else if inbound().count() > max_count + max_count / SLOTS_PER_HANDSHAKE + 2 {
            let handshakes = inbound().filter(|(_, connection)| !connection.is_joined);
            let subnet_counts = count_by_subnet(handshakes.clone());
            handshakes.min_by_key(|(_, peer)| (Reverse(subnet_counts[&peer.info.subnet]), peer.opened_at))
        } else {
            None
        };
        if let Some((evicted, _)) = evicted {
            self.close_connection(now, evicted, EVICTION_REASON, actions);
        }
    }

    /// Frees a slot for the inbound connection `id`, whose hello has `capabilities`. Returns the reason if none is free.
    ///
    /// The subnet with the most leases loses one first, so one site cannot displace the others.
    pub(super) fn acquire_inbound_slot(
        &mut self,
        now: Duration,
        id: ConnectionId,
        capabilities: u64,
        actions: &mut Actions,
    ) -> Result<(), String> {
        let inbound = self.connections.iter_joined().filter(|(_, connection)| !connection.info.is_outbound);
        let Some(Connection { info, introducer, .. }) = self.connections.get(id) else { return Ok(()) };
        if inbound.clone().count() < self.config.max_inbound_count {
            return Ok(());
        }
        let subnet_counts = count_by_subnet(inbound.clone());
        let oldest_lease = (list_leases(inbound).into_iter())
            .map(|(id, peer)| (Reverse(subnet_counts[&peer.info.subnet]), peer.opened_at, id))
            .min();
        let Some((Reverse(neighbor_count), opened_at, evicted)) = oldest_lease else {
            return Err(REFUSAL_REASON.to_owned());
        };
        // This node has requested an introduced peer, and release 0.2.0 expects to be admitted. Liars can be either, so
        // neither uses up the evictions of the others.
        if introducer.is_none() && capabilities & INBOUND_LEASES_CAPABILITY != 0 {
            let is_entitled = now >= opened_at + LEASE_DURATION
                || neighbor_count > subnet_counts.get(&info.subnet).map_or(1, |count| count + 1);
            if !is_entitled && now < self.last_eviction_at + FORCED_EVICTION_INTERVAL {
                return Err(REFUSAL_REASON.to_owned());
            }
            self.last_eviction_at = now;
        }
        self.close_connection(now, evicted, EVICTION_REASON, actions);
        Ok(())
    }
}

/// Returns the unprotected half of `connections`. One of each subnet is protected first, and the useful and the old ones
/// before the others.
fn list_leases<'a>(
    connections: impl Iterator<Item = (ConnectionId, &'a Connection)>,
) -> Vec<(ConnectionId, &'a Connection)> {
    let mut ranked = Vec::from_iter(connections);
    ranked.sort_by_key(|(_, connection)| (Reverse(connection.useful_sequence), connection.opened_at));
    let mut subnets = BTreeSet::new();
    let (mut ranked, repeated): (Vec<_>, Vec<_>) =
        ranked.into_iter().partition(|(_, connection)| subnets.insert(connection.info.subnet));
    ranked.extend(repeated);
    ranked.split_off(ranked.len() / 2)
}

fn count_by_subnet<'a>(
    connections: impl Iterator<Item = (ConnectionId, &'a Connection)>,
) -> BTreeMap<Subnet, usize> {
    let mut counts = BTreeMap::new();
    connections.for_each(|(_, connection)| *counts.entry(connection.info.subnet).or_default() += 1);
    counts
}
