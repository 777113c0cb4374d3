//! Which unsaved epochs a joiner fetches raw, so that raw copies outlive the nodes that first had them.
//!
//! The bodies come from the peers that offer them, never from a decoder, so a false offer writes nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cistern_ledger::CHECKPOINT_INTERVAL;
use rand::seq::SliceRandom;
use rangemap::RangeSet;

use super::overlaps::{select_epochs, sum_overlaps};
use crate::address::Subnet;
use crate::history::availability::has_unknown_peer;
use crate::state::context::Context;
use crate::state::holders::has_too_few_claims;
use crate::sync::raw_budget::MAX_RETAINED_EPOCH_COUNT;

/// This many are drawn uniformly, which false offers cannot bias. The others are those with the fewest offers.
const UNIFORM_EPOCH_COUNT: usize = MAX_RETAINED_EPOCH_COUNT / 2;
const REVIEW_INTERVAL: Duration = Duration::from_millis(250);
/// The node has seen the whole network once it has known of no further peer for this long.
const DISCOVERY_DELAY: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(crate) struct Retention {
    /// The selected epochs that are not wholly raw yet.
    epochs: BTreeSet<u64>,
    review_at: Duration,
    discovery_ended_at: Option<Duration>,
}

impl Retention {
    pub(crate) fn get_epochs(&self) -> &BTreeSet<u64> {
        &self.epochs
    }

    /// Selects among the epochs that are not known to be saved, and that most subnets offer raw, which a
    /// third of liars cannot feign. One offer suffices below `audited_epoch_count`, where a proof was already sought,
    /// and if the whole network claims too few slices.
    pub(crate) fn review_epochs(&mut self, context: &mut Context, audited_epoch_count: u64) {
        if context.get_time() < self.review_at {
            return;
        }
        self.review_at = context.get_time() + REVIEW_INTERVAL;
        let (local, inventory) = (&context.local, context.local.get_inventory());
        let mut unproven_epochs = inventory.slice_epochs.clone();
        unproven_epochs.extend(local.get_missing_slices());
        let excluded_epochs = inventory.saved_epochs.union(local.get_complete_raw_epochs());
        excluded_epochs.for_each(|epochs| unproven_epochs.remove(epochs));
        if unproven_epochs.is_empty() {
            return self.epochs.clear();
        }

        let now = context.get_time();
        self.discovery_ended_at =
            (!has_unknown_peer(context)).then(|| self.discovery_ended_at.unwrap_or(now));
        let has_seen_network =
            self.discovery_ended_at.is_some_and(|ended_at| now >= ended_at + DISCOVERY_DELAY);
        let offers = collect_offers(context);
        let offer_counts = sum_overlaps(offers.values().map(|heights| (heights, 1)), u64::MAX);
        // One subnet is no majority, since it may just have answered first.
        let common_heights = select_epochs(&offer_counts, |&count| count > 1 && 2 * count > offers.len());
        let find_epochs = |heights: &RangeSet<u64>| -> RangeSet<u64> {
            let epochs = heights.iter().map(|heights| local.find_contained_epochs(heights));
            epochs.filter(|epochs| !epochs.is_empty()).collect()
        };
        let offered_epochs =
            &find_epochs(&select_epochs(&offer_counts, |&count| count > 0)) & &unproven_epochs;
        let mut candidates = offered_epochs.clone();
        if !(has_seen_network
            && offered_epochs.first().is_some_and(|epochs| {
                has_too_few_claims(context, epochs.start, context.config.max_holders_per_subnet)
            }))
        {
            candidates.remove(audited_epoch_count..u64::MAX);
            candidates.extend(&find_epochs(&common_heights) & &unproven_epochs);
        }
        self.epochs.retain(|epoch| candidates.contains(epoch));
        // A draw before the headers have arrived would give every joiner the oldest epochs.
        let header_horizon = local.get_next_height() + CHECKPOINT_INTERVAL;
        if audited_epoch_count == 0 && common_heights.contains(&header_horizon) {
            return;
        }
        let raw_count = local.get_complete_raw_epochs().iter().cloned().flatten().count();
        let held_count = raw_count + self.epochs.len();
        if held_count >= MAX_RETAINED_EPOCH_COUNT {
            return;
        }
        let count_offers = |&epoch: &u64| offer_counts.get(&local.get_heights(epoch).start).copied();
        let mut unselected =
            Vec::from_iter(offered_epochs.into_iter().flatten().filter(|epoch| !self.epochs.contains(epoch)));
        unselected.shuffle(&mut context.rng);
        let uniform_count = UNIFORM_EPOCH_COUNT.saturating_sub(held_count);
        self.epochs.extend(unselected.extract_if(.., |epoch| candidates.contains(epoch)).take(uniform_count));
        // The first few peers do not show which epochs are rare.
        let does_all_fit =
            unproven_epochs.into_iter().flatten().nth(MAX_RETAINED_EPOCH_COUNT - raw_count).is_none();
        if has_seen_network || audited_epoch_count > 0 || does_all_fit {
            unselected.sort_by_cached_key(count_offers);
            // A rare epoch keeps its part of the budget until it is a candidate.
            unselected.truncate(MAX_RETAINED_EPOCH_COUNT - raw_count - self.epochs.len());
            self.epochs.extend(unselected.into_iter().filter(|epoch| candidates.contains(epoch)));
        }
    }
}

/// The heights that the peers of each connected subnet offer raw. A suspect's offer is ignored.
fn collect_offers(context: &Context) -> BTreeMap<Subnet, RangeSet<u64>> {
    let mut offers = BTreeMap::<Subnet, RangeSet<u64>>::new();
    for (_, peer) in context.peers.iter().filter(|(_, peer)| !peer.info.is_introduced) {
        let heights = peer.announcement.raw_heights.iter().filter(|_| !peer.is_suspect());
        offers.entry(peer.info.subnet).or_default().extend(heights.cloned());
    }
    offers
}
