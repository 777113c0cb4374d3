//! Orders the intervals of which a node is to adopt shards.
//!
//! A survey refutes a false claim only by its timeout, and one peer can claim every interval. So the node follows the
//! claims of one drawn subnet until a survey fails.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use rand::seq::IteratorRandom;
use rangemap::RangeSet;

use crate::address::Subnet;
use crate::state::context::Context;

/// The runs of intervals that are kept for one subnet. Its next index has the later ones.
const MAX_RUN_COUNT: usize = 64;

#[derive(Debug, Default)]
struct Offer {
    /// The intervals in which the subnet claims coded heights, and that no survey has started at since.
    intervals: RangeSet<u64>,
    /// Its intervals take turns from this one on, since each index repeats those that have failed.
    next_interval: u64,
}

impl Offer {
    /// The runs of `intervals` from `next_interval` on, and then the earlier ones.
    fn iter_runs(&self) -> impl Iterator<Item = Range<u64>> {
        [self.next_interval..u64::MAX, 0..self.next_interval].into_iter().flat_map(|part| {
            let runs = self.intervals.overlapping(part.clone());
            runs.map(move |run| run.start.max(part.start)..run.end.min(part.end))
                .filter(|run| !run.is_empty())
        })
    }
}

#[derive(Debug, Default)]
pub(super) struct SubnetOffers {
    offers: BTreeMap<Subnet, Offer>,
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
        offer.intervals.extend(intervals.iter().cloned());
        offer.intervals = offer.iter_runs().take(MAX_RUN_COUNT).collect();
    }

    pub(super) fn remove_interval(&mut self, interval: u64) {
        self.offers.values_mut().for_each(|offer| offer.intervals.remove(interval..interval + 1));
    }

    /// Takes the failure of a survey that started at `interval`. It has had its turn in each offer that has it next.
    pub(super) fn handle_failure(&mut self, interval: u64) {
        for offer in self.offers.values_mut() {
            if offer.iter_runs().next().is_some_and(|run| run.start == interval) {
                offer.next_interval = interval + 1;
            }
        }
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
            let interval = offer.iter_runs().flatten().find(|&interval| is_needed(context, interval));
            if let Some(interval) = interval {
                offer.intervals.remove(interval..interval + 1);
                offer.next_interval = interval + 1;
                return Some(interval);
            }
            self.offers.remove(&subnet);
        }
    }
}
