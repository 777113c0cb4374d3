//! Which unsaved epochs a joiner fetches raw, so that raw copies outlive the nodes that first had them.
//!
//! The bodies come from the peers that offer them, never from a decoder, so a false offer writes nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cistern_ledger::CHECKPOINT_INTERVAL;
use rand::seq::IteratorRandom;
use rangemap::RangeSet;

use super::overlaps::{select_epochs, sum_overlaps};
use crate::context::Context;
use crate::peering::Subnet;

/// A node that holds this many sealed epochs raw fetches no further one that droplets can rebuild.
pub const MAX_RETAINED_EPOCH_COUNT: usize = 8;
const REVIEW_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Debug, Default)]
pub(crate) struct Retention {
    /// The selected epochs that are not wholly raw yet.
    epochs: BTreeSet<u64>,
    review_at: Duration,
}

impl Retention {
    pub(crate) fn get_epochs(&self) -> &BTreeSet<u64> {
        &self.epochs
    }

    /// Selects at random among the epochs that are not known to be saved, and that most subnets offer raw, which a
    /// third of liars cannot feign. Below `audited_epoch_count` a proof was already sought, and one offer suffices.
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

        let offers = collect_offers(context);
        let offer_counts = sum_overlaps(offers.values().map(|heights| (heights, 1)), u64::MAX);
        let common_heights = select_epochs(&offer_counts, |&count| 2 * count > offers.len());
        let find_epochs = |heights: &RangeSet<u64>| -> RangeSet<u64> {
            let epochs = heights.iter().map(|heights| local.find_contained_epochs(heights));
            epochs.filter(|epochs| !epochs.is_empty()).collect()
        };
        let mut offered_epochs = find_epochs(&select_epochs(&offer_counts, |&count| count > 0));
        offered_epochs.remove(audited_epoch_count..u64::MAX);
        offered_epochs.extend(find_epochs(&common_heights));
        let candidates = &offered_epochs & &unproven_epochs;
        self.epochs.retain(|epoch| candidates.contains(epoch));
        // A draw before the headers have arrived would give every joiner the oldest epochs.
        let header_horizon = local.get_next_height() + CHECKPOINT_INTERVAL;
        if audited_epoch_count == 0 && common_heights.contains(&header_horizon) {
            return;
        }
        let raw_count = local.get_complete_raw_epochs().iter().cloned().flatten().count();
        let free_count = MAX_RETAINED_EPOCH_COUNT.saturating_sub(raw_count + self.epochs.len());
        let unselected = candidates.into_iter().flatten().filter(|epoch| !self.epochs.contains(epoch));
        let drawn_epochs = unselected.sample(&mut context.rng, free_count);
        self.epochs.extend(drawn_epochs);
    }
}

/// The heights that the peers of each connected subnet offer raw. A suspect's offer is ignored.
fn collect_offers(context: &Context) -> BTreeMap<Subnet, RangeSet<u64>> {
    let mut offers = BTreeMap::<Subnet, RangeSet<u64>>::new();
    for (_, peer) in context.peers.iter() {
        let heights = peer.announcement.raw_heights.iter().filter(|_| !peer.is_suspect());
        offers.entry(peer.info.subnet).or_default().extend(heights.cloned());
    }
    offers
}
