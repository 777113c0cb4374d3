//! The memory of requested and incomplete bodies, of which less urgent ones leave a part to more urgent ones.
//!
//! A request cannot be hedged if only one host offers its body, and that host may drip the response for hours.

use std::collections::BTreeMap;

use super::partial_bodies::PartialBodies;
use crate::fetch::Requester;
use crate::state::fetcher::Fetcher;
use crate::state::node::NodeState;
use crate::wire::message::{MAX_NEW_BLOCK_COUNT, Request};

const CLASS_COUNT: usize = 3;
/// Each class leaves this fraction of `PayloadLimits::body_bytes` to the one before it.
const RESERVE_DIVISOR: u64 = 4;

pub(super) struct BodyBudget<'a> {
    partial_bodies: &'a PartialBodies,
    /// The first height of each class: the tail, the sealed bodies that the node needs to be ready, and the bodies that it
    /// only keeps for others.
    first_heights: [u64; CLASS_COUNT],
    max_bytes: u64,
    /// The greatest `max_bytes` since the budget was last empty. Slow requests from that time may still take as much.
    pub(super) peak_bytes: u64,
    reserve_bytes: u64,
    class_bytes: [u64; CLASS_COUNT],
    /// The bytes of each body, or of each batch by its first height.
    body_bytes: BTreeMap<u64, u64>,
}

impl<'a> BodyBudget<'a> {
    pub(super) fn new(
        node: &NodeState,
        fetcher: &Fetcher,
        partial_bodies: &'a PartialBodies,
        max_bytes: u64,
        last_peak_bytes: u64,
    ) -> Self {
        let local = &node.local;
        let tail_height = local
            .get_unsealed_heights()
            .start
            .min(local.get_next_height().saturating_sub(MAX_NEW_BLOCK_COUNT));
        let mut budget = Self {
            partial_bodies,
            first_heights: [tail_height, local.get_first_missing_height().min(tail_height), 0],
            max_bytes,
            peak_bytes: max_bytes,
            reserve_bytes: node.config.payload_limits.body_bytes / RESERVE_DIVISOR,
            class_bytes: [0; _],
            body_bytes: BTreeMap::new(),
        };
        partial_bodies.iter_sizes().for_each(|(height, byte_count)| budget.add_bytes(height, byte_count));
        // Hedges are sent whatever this budget holds, so they would take the reserves if they counted.
        let parts = fetcher.requests.iter_claims(Requester::Bodies).filter_map(|claim| match claim.request {
            Request::Bodies { ref heights } => Some(((heights.start, None), claim.byte_count)),
            Request::BodyPiece { height, index } => Some(((height, Some(index)), claim.byte_count)),
            _ => None,
        });
        BTreeMap::from_iter(parts)
            .into_iter()
            .for_each(|((height, _), byte_count)| budget.add_bytes(height, byte_count));
        if !budget.body_bytes.is_empty() {
            budget.peak_bytes = max_bytes.max(last_peak_bytes);
        }
        budget
    }

    pub(super) fn add_bytes(&mut self, height: u64, byte_count: u64) {
        self.class_bytes[self.find_class(height)] += byte_count;
        *self.body_bytes.entry(height).or_default() += byte_count;
    }

    /// Whether a further request for the body at `height` fits.
    pub(super) fn has_capacity(&self, height: u64) -> bool {
        let class = self.find_class(height);
        let count_bytes_from = |class: usize| self.class_bytes[class..].iter().sum::<u64>();
        // A partial body frees its memory when it is complete, so one of them always continues.
        if (0..=class)
            .all(|class| count_bytes_from(class) + class as u64 * self.reserve_bytes < self.max_bytes)
            || self.partial_bodies.find_height(0) == Some(height)
        {
            return true;
        }
        // A class keeps its reserve beside one body that exceeds it. The memory budget has room for two such bodies.
        let is_reserved = self.class_bytes[class] < self.reserve_bytes
            || self.partial_bodies.find_height(self.first_heights[class]) == Some(height);
        let other_bytes = self.body_bytes.iter().filter(|entry| *entry.0 != height).map(|entry| *entry.1);
        is_reserved && other_bytes.clone().sum::<u64>() - other_bytes.max().unwrap_or(0) < self.peak_bytes
    }

    fn find_class(&self, height: u64) -> usize {
        self.first_heights.partition_point(|&first_height| height < first_height)
    }
}
