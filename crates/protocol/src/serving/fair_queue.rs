//! Start-time fair queueing of the requests that wait for the uplink.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use crate::ids::{ConnectionId, RequestId};
use crate::message::Request;

#[derive(Debug)]
pub(super) struct QueuedRequest {
    pub id: RequestId,
    pub request: Request,
    pub estimated_bytes: u64,
}

#[derive(Debug, Default)]
struct Client {
    requests: VecDeque<QueuedRequest>,
    queued_bytes: u64,
    /// The virtual time, in bytes, at which the client's next request starts.
    start_tag: u64,
}

/// Gives each client with waiting requests an equal share of bytes.
#[derive(Debug, Default)]
pub(super) struct FairQueue {
    clients: BTreeMap<ConnectionId, Client>,
    /// The clients that have requests, by start tag.
    order: BTreeSet<(u64, ConnectionId)>,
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
        self.clients.get(&connection).map_or(0, |client| client.requests.len())
    }

    pub(super) fn push(&mut self, connection: ConnectionId, request: QueuedRequest) {
        let client = self.clients.entry(connection).or_default();
        if client.requests.is_empty() {
            client.start_tag = client.start_tag.max(self.virtual_time);
            self.order.insert((client.start_tag, connection));
        }
        client.queued_bytes += request.estimated_bytes;
        self.queued_bytes += request.estimated_bytes;
        self.request_count += 1;
        client.requests.push_back(request);
    }

    /// Takes the next request of the least served client for which `is_eligible` holds.
    pub(super) fn pop_next(
        &mut self,
        is_eligible: impl Fn(ConnectionId) -> bool,
    ) -> Option<(ConnectionId, QueuedRequest)> {
        let &(start_tag, connection) = self.order.iter().find(|(_, connection)| is_eligible(*connection))?;
        let request = self.remove_at(connection, 0)?;
        self.virtual_time = self.virtual_time.max(start_tag);
        let client = self.clients.get_mut(&connection)?;
        // A client that was not eligible for a while keeps no credit from that time.
        client.start_tag = self.virtual_time + request.estimated_bytes;
        if self.order.remove(&(start_tag, connection)) {
            self.order.insert((client.start_tag, connection));
        }
        Some((connection, request))
    }

    /// Takes the request that would be served last. Of equal ones, it takes that of `newest`.
    pub(super) fn pop_last(&mut self, newest: ConnectionId) -> Option<(ConnectionId, QueuedRequest)> {
        let &(_, connection) = self.order.iter().max_by_key(|(start_tag, connection)| {
            (start_tag + self.clients[connection].queued_bytes, *connection == newest)
        })?;
        Some((connection, self.remove_at(connection, self.get_client_request_count(connection) - 1)?))
    }

    pub(super) fn remove(&mut self, connection: ConnectionId, id: RequestId) -> Option<QueuedRequest> {
        let index = self.clients.get(&connection)?.requests.iter().position(|request| request.id == id)?;
        self.remove_at(connection, index)
    }

    /// Removes a client, and returns its requests.
    pub(super) fn remove_client(&mut self, connection: ConnectionId) -> VecDeque<QueuedRequest> {
        let client = self.clients.remove(&connection).unwrap_or_default();
        self.order.remove(&(client.start_tag, connection));
        self.request_count -= client.requests.len();
        self.queued_bytes -= client.queued_bytes;
        client.requests
    }

    fn remove_at(&mut self, connection: ConnectionId, index: usize) -> Option<QueuedRequest> {
        let client = self.clients.get_mut(&connection)?;
        let request = client.requests.remove(index)?;
        client.queued_bytes -= request.estimated_bytes;
        self.queued_bytes -= request.estimated_bytes;
        self.request_count -= 1;
        if client.requests.is_empty() {
            self.order.remove(&(client.start_tag, connection));
        }
        Some(request)
    }
}
