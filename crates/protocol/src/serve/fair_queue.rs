//! The requests that wait for the uplink, in the order of weighted fair queueing.
//!
//! Each flow has a tag: the virtual time at which its next response would start if all flows were served at once.
//! The response that would then end first goes first. Virtual time only advances, so no request starves.

use std::collections::{BTreeMap, VecDeque};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::ops::RangeInclusive;
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};

use super::class::{Class, ClassifiedRequest, FlowId};
use super::responses::SMALL_RESPONSE_BYTES;
use crate::wire::ids::{ConnectionId, RequestId};

/// The tag of an idle flow is kept, so that a new connection does not reset it. Past this count, the tags that
/// virtual time has passed are dropped.
const MAX_TAG_COUNT: usize = 4096;
/// The most credit that idle time earns. A client below its share, such as a read or an audit, thus goes first.
const MAX_CREDIT_BYTES: f64 = (1 << 20) as f64;

pub(super) type QueueKey = (ConnectionId, Class);

#[derive(Debug, Default)]
pub(super) struct FairQueue {
    /// Has no empty queue.
    queues: BTreeMap<QueueKey, VecDeque<ClassifiedRequest>>,
    /// The queued requests that may use the slots for small responses.
    small_count: usize,
    tags: FxHashMap<FlowId, f64>,
    /// The bytes that a flow of weight 1 would have got if it had always had a request.
    virtual_time: f64,
}

impl FairQueue {
    pub(super) fn is_empty(&self) -> bool {
        self.queues.is_empty()
    }

    pub(super) fn iter_keys(&self) -> impl ExactSizeIterator<Item = QueueKey> {
        self.queues.keys().copied()
    }

    pub(super) fn count_requests(&self, connection: ConnectionId) -> usize {
        self.queues.range(get_key_range(connection)).map(|(_, queue)| queue.len()).sum()
    }

    pub(super) fn push(&mut self, connection: ConnectionId, request: ClassifiedRequest) {
        let flow = request.get_flow();
        if self.tags.len() > MAX_TAG_COUNT {
            self.tags.retain(|_, tag| *tag > self.virtual_time);
        }
        let key = (connection, request.class);
        if !self.queues.contains_key(&key) {
            let min_tag = self.virtual_time - MAX_CREDIT_BYTES;
            self.tags.entry(flow).and_modify(|tag| *tag = tag.max(min_tag)).or_insert(min_tag);
        }
        self.small_count += usize::from(is_small(&request));
        self.queues.entry(key).or_default().push_back(request);
    }

    /// Returns the queue whose first request would end first, among those that `is_eligible` accepts.
    pub(super) fn find_first(
        &self,
        is_eligible: impl Fn(ConnectionId, &ClassifiedRequest) -> bool,
    ) -> Option<QueueKey> {
        find_earliest_end(self.iter_heads(is_eligible))
    }

    /// Returns a queue that `is_eligible` accepts, with the same probability for each group. Clients cannot predict
    /// the nanoseconds of `now`, which seed the draw.
    pub(super) fn draw_queue(
        &self,
        now: Duration,
        is_eligible: impl Fn(ConnectionId, &ClassifiedRequest) -> bool,
    ) -> Option<QueueKey> {
        let hasher = BuildHasherDefault::<DefaultHasher>::default();
        let heads = self.iter_heads(is_eligible);
        heads.min_by_key(|(_, head, _)| hasher.hash_one((now, head.group))).map(|(key, _, _)| key)
    }

    /// Like [`Self::find_first`], where the other requests wait for their own clients, so virtual time passes them.
    pub(super) fn find_next(
        &mut self,
        is_eligible: impl Fn(ConnectionId, &ClassifiedRequest) -> bool,
    ) -> Option<QueueKey> {
        let mut min_start = f64::INFINITY;
        let key = find_earliest_end(
            self.iter_heads(is_eligible).inspect(|head| min_start = min_start.min(head.2)),
        )?;
        self.virtual_time = self.virtual_time.max(min_start);
        Some(key)
    }

    /// Whether `is_eligible` accepts the first request of any queue. It usually visits one.
    pub(super) fn has_eligible(
        &self,
        is_eligible: impl Fn(ConnectionId, &ClassifiedRequest) -> bool,
    ) -> bool {
        self.queues.iter().any(|(key, queue)| is_eligible(key.0, &queue[0]))
    }

    pub(super) fn has_small_request(&self) -> bool {
        self.small_count > 0
    }

    fn iter_heads(
        &self,
        is_eligible: impl Fn(ConnectionId, &ClassifiedRequest) -> bool,
    ) -> impl Iterator<Item = (QueueKey, &ClassifiedRequest, f64)> {
        let heads = self.queues.iter().map(|(&key, queue)| (key, &queue[0]));
        heads
            .filter(move |(key, head)| is_eligible(key.0, head))
            .map(|(key, head)| (key, head, self.get_tag(head.get_flow())))
    }

    /// Removes the first request of a queue, and charges its flow.
    pub(super) fn pop(&mut self, key: QueueKey) -> Option<ClassifiedRequest> {
        let request = self.remove_at(key, 0)?;
        let cost = request.byte_count as f64 / request.weight * self.count_sharing_groups(&request) as f64;
        // A flow that has waited for its own client keeps no more credit than an idle one.
        let tag = (self.get_tag(request.get_flow()) + cost).max(self.virtual_time - MAX_CREDIT_BYTES);
        self.tags.insert(request.get_flow(), tag);
        Some(request)
    }

    /// Returns the groups that divide one share of history with that of `request`: the waiting addresses of a private
    /// subnet, while another subnet waits.
    fn count_sharing_groups(&self, request: &ClassifiedRequest) -> usize {
        let subnet = request.get_subnet();
        let heads = self.queues.values().map(|queue| &queue[0]).filter(|head| head.class == request.class);
        if request.class == Class::Relay || heads.clone().all(|head| head.get_subnet() == subnet) {
            return 1;
        }
        let groups = heads.filter(|head| head.get_subnet() == subnet).map(|head| head.group);
        FxHashSet::from_iter(groups.chain([request.group])).len()
    }

    /// Corrects the charge for a request whose size was estimated at `estimated_bytes`.
    pub(super) fn correct_charge(&mut self, request: &ClassifiedRequest, estimated_bytes: u64) {
        if let Some(tag) = self.tags.get_mut(&request.get_flow()) {
            *tag += (request.byte_count as f64 - estimated_bytes as f64) / request.weight;
        }
    }

    pub(super) fn remove_request(
        &mut self,
        connection: ConnectionId,
        id: RequestId,
    ) -> Option<ClassifiedRequest> {
        let (key, index) = self
            .queues
            .range(get_key_range(connection))
            .find_map(|(&key, queue)| Some((key, queue.iter().position(|queued| queued.id == id)?)))?;
        self.remove_at(key, index)
    }

    /// Returns the requests that it has removed.
    pub(super) fn remove_client(&mut self, connection: ConnectionId) -> Vec<ClassifiedRequest> {
        let queues = self.queues.extract_if(get_key_range(connection), |_, _| true);
        let requests = Vec::from_iter(queues.flat_map(|(_, queue)| queue));
        self.small_count -= requests.iter().filter(|request| is_small(request)).count();
        requests
    }

    /// Returns the requests that it has removed.
    pub(super) fn remove_queue(&mut self, key: QueueKey) -> Vec<ClassifiedRequest> {
        std::iter::from_fn(|| self.remove_at(key, 0)).collect()
    }

    fn remove_at(&mut self, key: QueueKey, index: usize) -> Option<ClassifiedRequest> {
        let queue = self.queues.get_mut(&key)?;
        let request = queue.remove(index);
        self.small_count -= usize::from(request.as_ref().is_some_and(is_small));
        if queue.is_empty() {
            self.queues.remove(&key);
        }
        request
    }

    fn get_tag(&self, flow: FlowId) -> f64 {
        self.tags.get(&flow).copied().unwrap_or(self.virtual_time)
    }
}

fn find_earliest_end<'a>(
    heads: impl Iterator<Item = (QueueKey, &'a ClassifiedRequest, f64)>,
) -> Option<QueueKey> {
    let ends = heads.map(|(key, head, start)| (start + head.byte_count as f64 / head.weight, key));
    ends.min_by(|left, right| left.0.total_cmp(&right.0)).map(|(_, key)| key)
}

fn is_small(request: &ClassifiedRequest) -> bool {
    request.byte_count <= SMALL_RESPONSE_BYTES
}

fn get_key_range(connection: ConnectionId) -> RangeInclusive<QueueKey> {
    (connection, Class::Relay)..=(connection, Class::Bulk)
}
