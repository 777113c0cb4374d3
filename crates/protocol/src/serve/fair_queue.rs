//! The requests that wait for the uplink. The flow that has been served least of late goes first.
//!
//! Flows that always have a request thus get equal shares, however many they send, and a short job ends before a
//! long one without having to say that it is short.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rustc_hash::FxHashMap;

use super::class::Class;
use crate::address::{Scope, Subnet};
use crate::peers::PeerInfo;
use crate::wire::ids::{ConnectionId, RequestId};
use crate::wire::message::Request;

/// The time constant with which a flow's usage decays.
const USAGE_TIME_CONSTANT_S: f64 = 20.0;
/// Urgent requests go first until their flow has used this many shares, so that they cannot starve other flows.
const URGENT_SHARE_COUNT: f64 = 32.0;
/// The usage of idle flows is kept, so that a new connection does not reset it. Beyond this count, half is dropped.
const MAX_USAGE_COUNT: usize = 2048;

#[derive(Debug)]
pub(super) struct QueuedRequest {
    pub id: RequestId,
    pub request: Request,
    pub flow: FlowId,
    pub class: Class,
    pub estimated_bytes: u64,
}

/// The owner of one share of the uplink.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum FlowId {
    /// All clients in a public subnet, since keys and connections are free.
    Subnet(Subnet),
    /// A loopback or private client, since a whole local network is often one subnet.
    Connection(ConnectionId),
}

impl FlowId {
    pub(super) fn new(connection: ConnectionId, peer: &PeerInfo) -> Self {
        match Scope::from_ip(peer.address.ip()) {
            Some(Scope::Public) => Self::Subnet(peer.subnet),
            _ => Self::Connection(connection),
        }
    }
}

#[derive(Debug, Default)]
pub(super) struct FairQueue {
    /// Has no empty queue. Urgent requests come first in each.
    queues: BTreeMap<ConnectionId, VecDeque<QueuedRequest>>,
    /// The bytes served to each flow, decayed up to `decayed_at`.
    usages: FxHashMap<FlowId, f64>,
    decayed_at: Duration,
}

impl FairQueue {
    pub(super) fn is_empty(&self) -> bool {
        self.queues.is_empty()
    }

    pub(super) fn count_clients(&self) -> usize {
        self.queues.len()
    }

    pub(super) fn has_bulk_request(&self) -> bool {
        self.queues.values().filter_map(VecDeque::back).any(|queued| queued.class == Class::Bulk)
    }

    pub(super) fn count_requests(&self, connection: ConnectionId) -> usize {
        self.queues.get(&connection).map_or(0, VecDeque::len)
    }

    pub(super) fn push(&mut self, connection: ConnectionId, request: QueuedRequest) {
        let queue = self.queues.entry(connection).or_default();
        let index =
            queue.partition_point(|queued| queued.class == Class::Urgent || request.class == Class::Bulk);
        queue.insert(index, request);
    }

    /// Removes the next request among those that `is_eligible` accepts, and charges its flow.
    pub(super) fn pop_next(
        &mut self,
        now: Duration,
        is_eligible: impl Fn(ConnectionId, &QueuedRequest) -> bool,
    ) -> Option<(ConnectionId, QueuedRequest)> {
        self.decay_usages(now);
        let heads = self.queues.iter().map(|(&connection, queue)| (connection, &queue[0]));
        let ranked =
            heads.filter(|(connection, head)| is_eligible(*connection, head)).map(|(connection, head)| {
                let usage = self.usages.get(&head.flow).unwrap_or(&0.0) + head.estimated_bytes as f64;
                (if head.class == Class::Urgent { usage / URGENT_SHARE_COUNT } else { usage }, connection)
            });
        let (_, connection) = ranked.min_by(|left, right| left.0.total_cmp(&right.0))?;
        let request = self.remove_request(connection, self.queues[&connection][0].id)?;
        self.charge_flow(request.flow, request.estimated_bytes as f64);
        Some((connection, request))
    }

    /// Adds to the usage of `flow`. A negative `byte_count` corrects an estimate.
    pub(super) fn charge_flow(&mut self, flow: FlowId, byte_count: f64) {
        let usage = self.usages.entry(flow).or_default();
        *usage = (*usage + byte_count).max(0.0);
    }

    pub(super) fn remove_request(
        &mut self,
        connection: ConnectionId,
        id: RequestId,
    ) -> Option<QueuedRequest> {
        let queue = self.queues.get_mut(&connection)?;
        let request = queue.remove(queue.iter().position(|queued| queued.id == id)?);
        if queue.is_empty() {
            self.queues.remove(&connection);
        }
        request
    }

    pub(super) fn remove_client(&mut self, connection: ConnectionId) {
        self.queues.remove(&connection);
    }

    fn decay_usages(&mut self, now: Duration) {
        let elapsed_s = now.saturating_sub(self.decayed_at).as_secs_f64();
        if elapsed_s < 1.0 {
            return;
        }
        self.decayed_at = now;
        let factor = (-elapsed_s / USAGE_TIME_CONSTANT_S).exp();
        self.usages.values_mut().for_each(|usage| *usage *= factor);
        if self.usages.len() > MAX_USAGE_COUNT {
            let mut usages = Vec::from_iter(self.usages.drain());
            usages.sort_by(|left, right| right.1.total_cmp(&left.1));
            self.usages.extend(usages.into_iter().take(MAX_USAGE_COUNT / 2));
        }
    }
}
