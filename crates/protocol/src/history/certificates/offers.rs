//! Orders the intervals of which a node is to adopt shards.
//!
//! A survey refutes a false claim only by its timeout, and one peer can claim every interval. So the node follows the
//! claims of one drawn subnet until a survey fails.

use std::collections::{BTreeMap, BTreeSet};

use rand::seq::IteratorRandom;
use rangemap::RangeSet;

use crate::address::Subnet;
use crate::state::context::Context;

/// The runs of intervals that are kept for one subnet. Its next index has the later ones.
const MAX_RUN_COUNT: usize = 64;

#[derive(Debug, Default)]
pub(super) struct SubnetOffers {
    /// The intervals in which each subnet claims coded heights, and that no survey has started at since.
    offers: BTreeMap<Subnet, RangeSet<u64>>,
    followed_subnet: Option<Subnet>,
}

impl SubnetOffers {
    pub(super) fn add_offer(&mut self, context: &Context, subnet: Subnet, intervals: &RangeSet<u64>) {
        if intervals.is_empty() {
            return;
        }
        let subnets = BTreeSet::from_iter(context.peers.iter().map(|(_, peer)| peer.info.subnet));
        self.offers.retain(|subnet, _| subnets.contains(subnet));
        let offer = self.offers.entry(subnet).or_default();
        *offer = offer.union(intervals).take(MAX_RUN_COUNT).collect();
    }

    pub(super) fn remove_interval(&mut self, interval: u64) {
        self.offers.values_mut().for_each(|offer| offer.remove(interval..interval + 1));
    }

    /// Takes the failure of a survey that started at `interval`.
    pub(super) fn handle_failure(&mut self, interval: u64) {
        self.remove_interval(interval);
        self.followed_subnet = None;
    }

    /// Removes and returns the next claim of the followed subnet that `is_needed` accepts.
    pub(super) fn take_interval(
        &mut self,
        context: &mut Context,
        is_needed: impl Fn(&Context, u64) -> bool,
    ) -> Option<u64> {
        loop {
            let subnet = self.followed_subnet.filter(|subnet| self.offers.contains_key(subnet));
            self.followed_subnet = subnet.or_else(|| self.offers.keys().copied().choose(&mut context.rng));
            let subnet = self.followed_subnet?;
            let offer = self.offers.get_mut(&subnet)?;
            if let Some(interval) =
                offer.iter().cloned().flatten().find(|&interval| is_needed(context, interval))
            {
                offer.remove(0..interval + 1);
                return Some(interval);
            }
            self.offers.remove(&subnet);
        }
    }
}
