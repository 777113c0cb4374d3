//! Start-time fair queueing of the requests that wait for the uplink.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use crate::ids::{ConnectionId, RequestId};
use crate::message::Request;
use crate::peering::{PeerInfo, Scope, Subnet};

#[derive(Debug)]
pub(super) struct QueuedRequest {
    pub id: RequestId,
    pub request: Request,
    pub estimated_bytes: u64,
    /// The bytes that count against the share of the flow.
    pub charged_bytes: u64,
}

/// The owner of one share of the uplink.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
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
struct Flow {
    requests: VecDeque<(ConnectionId, QueuedRequest)>,
    charged_bytes: u64,
    /// The virtual time, in bytes, at which the flow's next request starts.
    start_tag: u64,
    /// The virtual time at which its last served request ended.
    finish_tag: u64,
    /// Whether a request was refused since then.
    is_refused: bool,
    client_count: usize,
}

#[derive(Debug)]
struct Client {
    flow: FlowId,
    request_count: usize,
}

/// Gives each flow with waiting requests an equal share of bytes.
#[derive(Debug, Default)]
pub(super) struct FairQueue {
    clients: BTreeMap<ConnectionId, Client>,
    flows: BTreeMap<FlowId, Flow>,
    /// The flows that have requests, by start tag.
    order: BTreeSet<(u64, FlowId)>,
    virtual_time: u64,
    request_count: usize,
    queued_bytes: u64,
}

impl FairQueue {
    pub(super) fn get_request_count(&self) -> usize {
        self.request_count
    }

    pub(super) fn get_queued_bytes(&self) -> u64 {
        self.queued_bytes
    }

    pub(super) fn get_client_request_count(&self, connection: ConnectionId) -> usize {
        self.clients.get(&connection).map_or(0, |client| client.request_count)
    }

    pub(super) fn push(&mut self, connection: ConnectionId, flow_id: FlowId, request: QueuedRequest) {
        let credit_bytes = self.compute_credit_bytes(flow_id, &request);
        let flow = self.flows.entry(flow_id).or_default();
        let client = self.clients.entry(connection).or_insert_with(|| {
            flow.client_count += 1;
            Client { flow: flow_id, request_count: 0 }
        });
        if flow.requests.is_empty() {
            flow.start_tag = flow.start_tag.max(self.virtual_time.saturating_sub(credit_bytes));
            self.order.insert((flow.start_tag, flow_id));
        }
        client.request_count += 1;
        flow.charged_bytes += request.charged_bytes;
        self.queued_bytes += request.estimated_bytes;
        self.request_count += 1;
        flow.requests.push_back((connection, request));
    }

    /// How far a flow's start may lag behind the virtual time. A refused flow keeps its position until it ties with
    /// the flows of the largest share. Otherwise it would always finish last, and a short queue would never hold it.
    fn compute_credit_bytes(&self, flow_id: FlowId, request: &QueuedRequest) -> u64 {
        if !self.flows.get(&flow_id).is_some_and(|flow| flow.is_refused && flow.requests.is_empty()) {
            return 0;
        }
        let waiting = self.order.iter().filter_map(|(_, flow_id)| self.flows[flow_id].requests.front());
        let min_bytes = waiting.map(|(_, request)| request.charged_bytes).min();
        min_bytes.map_or(0, |min_bytes| request.charged_bytes.saturating_sub(min_bytes))
    }

    /// Takes the least served flow's oldest request from a client for which `is_eligible` holds.
    pub(super) fn pop_next(
        &mut self,
        is_eligible: impl Fn(ConnectionId) -> bool,
    ) -> Option<(ConnectionId, QueuedRequest)> {
        let (start_tag, flow_id, index) = self.order.iter().find_map(|&(start_tag, flow_id)| {
            let mut requests = self.flows[&flow_id].requests.iter();
            Some((start_tag, flow_id, requests.position(|(connection, _)| is_eligible(*connection))?))
        })?;
        let (connection, request) = self.remove_at(flow_id, index)?;
        self.virtual_time = self.virtual_time.max(start_tag);
        let flow = self.flows.get_mut(&flow_id)?;
        // A flow that was not eligible for a while keeps no credit from that time.
        flow.finish_tag = self.virtual_time + request.charged_bytes;
        (flow.start_tag, flow.is_refused) = (flow.finish_tag, false);
        if self.order.remove(&(start_tag, flow_id)) {
            self.order.insert((flow.start_tag, flow_id));
        }
        Some((connection, request))
    }

    /// Takes a request of the flow that would finish last; of equal flows, of the one that was served last, and
    /// then of that of `newest`. Within the flow, it takes the newest request of the client that has the most.
    pub(super) fn pop_last(&mut self, newest: ConnectionId) -> Option<(ConnectionId, QueuedRequest)> {
        let newest_flow = self.clients.get(&newest).map(|client| client.flow);
        let &(_, flow_id) = self.order.iter().max_by_key(|(_, flow_id)| {
            let flow = &self.flows[flow_id];
            (flow.start_tag + flow.charged_bytes, flow.finish_tag, Some(*flow_id) == newest_flow)
        })?;
        let flow = self.flows.get_mut(&flow_id)?;
        flow.is_refused = true;
        let requests = flow.requests.iter().enumerate();
        let (index, _) =
            requests.max_by_key(|(_, (connection, _))| self.clients[connection].request_count)?;
        self.remove_at(flow_id, index)
    }

    pub(super) fn remove(&mut self, connection: ConnectionId, id: RequestId) -> Option<QueuedRequest> {
        self.remove_first(connection, |request| request.id == id)
    }

    /// Removes a client, and returns its requests.
    pub(super) fn remove_client(&mut self, connection: ConnectionId) -> Vec<QueuedRequest> {
        let requests = std::iter::from_fn(|| self.remove_first(connection, |_| true)).collect();
        if let Some(client) = self.clients.remove(&connection)
            && let Some(flow) = self.flows.get_mut(&client.flow)
        {
            flow.client_count -= 1;
            if flow.client_count == 0 {
                self.flows.remove(&client.flow);
            }
        }
        requests
    }

    fn remove_first(
        &mut self,
        connection: ConnectionId,
        is_match: impl Fn(&QueuedRequest) -> bool,
    ) -> Option<QueuedRequest> {
        let flow_id = self.clients.get(&connection)?.flow;
        let mut requests = self.flows[&flow_id].requests.iter();
        let index = requests.position(|(owner, request)| *owner == connection && is_match(request))?;
        Some(self.remove_at(flow_id, index)?.1)
    }

    fn remove_at(&mut self, flow_id: FlowId, index: usize) -> Option<(ConnectionId, QueuedRequest)> {
        let flow = self.flows.get_mut(&flow_id)?;
        let (connection, request) = flow.requests.remove(index)?;
        self.clients.get_mut(&connection)?.request_count -= 1;
        flow.charged_bytes -= request.charged_bytes;
        self.queued_bytes -= request.estimated_bytes;
        self.request_count -= 1;
        if flow.requests.is_empty() {
            self.order.remove(&(flow.start_tag, flow_id));
        }
        Some((connection, request))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MAX_REQUEST_COUNT: usize = 3;

    fn push_request(queue: &mut FairQueue, connection: ConnectionId, charged_bytes: u64) {
        let request = Request::RepairList { epoch: 0 };
        let queued = QueuedRequest { id: RequestId(0), request, estimated_bytes: 4, charged_bytes };
        queue.push(connection, FlowId::Connection(connection), queued);
        if queue.get_request_count() > MAX_REQUEST_COUNT {
            queue.pop_last(connection);
        }
    }

    #[test]
    fn short_queue_gives_a_client_half_of_its_share_beside_greedy_ones_with_four_shares() {
        let client = ConnectionId(0);
        for greedy_count in [3, 40] {
            let (mut queue, mut served_count) = (FairQueue::default(), 0);
            for step in 0..100 * (4 * greedy_count + 1) {
                (1..=greedy_count).for_each(|index| push_request(&mut queue, ConnectionId(index), 1));
                if step % 3 == 0 && queue.get_client_request_count(client) == 0 {
                    push_request(&mut queue, client, 4);
                }
                served_count += u32::from(queue.pop_next(|_| true).unwrap().0 == client);
            }
            assert!(
                (50..=100).contains(&served_count),
                "{served_count} of 100 beside {greedy_count} clients"
            );
        }
    }
}
