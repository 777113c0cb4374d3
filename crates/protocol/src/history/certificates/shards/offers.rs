//! Orders the intervals that lack a scheduled certificate, and of which a peer claims shards.
//!
//! Without a schedule, a sparse ledger lacks certificates in every interval, and only a timeout refutes a false claim.
//! So the node follows the subnets whose claims have failed least often.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::seq::IteratorRandom;
use rangemap::RangeSet;

use super::backoff::Backoff;
use super::iter_runs_from;
use super::proof::Witnesses;
use crate::address::Subnet;
use crate::history::certificates::sync::claims_more;
use crate::peers::Peering;
use crate::state::fetcher::Fetcher;
use crate::state::node::NodeState;

/// The runs of intervals that are kept for one subnet. Its next index has the later ones.
const MAX_RUN_COUNT: usize = 64;
/// Once the backoff has grown to this, the offers no longer keep the node from being complete.
const DISCREDITING_DELAY: Duration = Duration::from_secs(60);

#[derive(Debug, Default)]
struct Offer {
    intervals: RangeSet<u64>,
    /// The failed fetches of `intervals` since one of them gained a certificate.
    failure_count: u32,
}

#[derive(Debug, Default)]
pub(super) struct Offers {
    offers: BTreeMap<Subnet, Offer>,
    /// It applies while liars alone could make the offers.
    backoff: Backoff,
}

impl Offers {
    /// Adds `intervals` to the offer of `subnet`, of which those from `next_interval` on are kept first.
    pub(super) fn add_offer(
        &mut self,
        fetcher: &Fetcher,
        subnet: Subnet,
        intervals: RangeSet<u64>,
        next_interval: u64,
    ) {
        self.remove_departed_subnets(fetcher);
        let offer = self.offers.entry(subnet).or_default();
        offer.intervals.extend(intervals);
        offer.intervals = iter_runs_from(&offer.intervals, next_interval).take(MAX_RUN_COUNT).collect();
    }

    pub(super) fn contains(&self, interval: u64) -> bool {
        self.offers.values().any(|offer| offer.intervals.contains(&interval))
    }

    pub(super) fn has_credible_offer(&self) -> bool {
        self.iter_open_offers().next().is_some() && self.backoff.delay < DISCREDITING_DELAY
    }

    fn iter_open_offers(&self) -> impl Iterator<Item = &Offer> {
        self.offers.values().filter(|offer| !offer.intervals.is_empty())
    }

    fn iter_claims(&mut self, interval: u64) -> impl Iterator<Item = &mut Offer> {
        self.offers.values_mut().filter(move |offer| offer.intervals.contains(&interval))
    }

    /// `interval` has gained a certificate. The next index shows whether peers have further ones.
    pub(super) fn record_success(&mut self, interval: u64) {
        if self.contains(interval) {
            self.backoff = Backoff::default();
        }
        for offer in self.iter_claims(interval) {
            offer.intervals.remove(interval..interval + 1);
            offer.failure_count = 0;
        }
    }

    pub(super) fn record_failure(
        &mut self,
        node: &NodeState,
        peering: &Peering,
        fetcher: &Fetcher,
        interval: u64,
    ) {
        if self.contains(interval) && !has_honest_claimant(node, peering, fetcher, interval) {
            self.backoff.record_failure(node.get_time());
        }
        self.iter_claims(interval).for_each(|offer| offer.failure_count += 1);
        self.remove_departed_subnets(fetcher);
    }

    fn remove_departed_subnets(&mut self, fetcher: &Fetcher) {
        let subnets = BTreeSet::from_iter(fetcher.peers.iter().map(|(_, peer)| peer.info.subnet));
        self.offers.retain(|subnet, _| subnets.contains(subnet));
    }

    /// Returns the first interval from `next_interval` on that a drawn subnet offers and `is_eligible` accepts.
    pub(super) fn draw_interval(
        &self,
        node: &NodeState,
        peering: &Peering,
        fetcher: &mut Fetcher,
        next_interval: u64,
        is_eligible: impl Fn(u64) -> bool,
    ) -> Option<u64> {
        let candidates = Vec::from_iter(self.iter_open_offers().filter_map(|offer| {
            let mut intervals = iter_runs_from(&offer.intervals, next_interval).flatten();
            Some((offer.failure_count, intervals.find(|&interval| is_eligible(interval))?))
        }));
        let min_count = candidates.iter().min()?.0;
        let (_, interval) =
            candidates.into_iter().filter(|entry| entry.0 == min_count).choose(&mut fetcher.rng)?;
        (self.backoff.has_elapsed(node.get_time()) || has_honest_claimant(node, peering, fetcher, interval))
            .then_some(interval)
    }
}

fn has_honest_claimant(node: &NodeState, peering: &Peering, fetcher: &Fetcher, interval: u64) -> bool {
    Witnesses::list_connected(node, peering, fetcher, interval)
        .count_votes(|connection| fetcher.peers.get(connection).is_some_and(|peer| claims_more(node, peer)))
        .exceeds_liar_fraction()
}
