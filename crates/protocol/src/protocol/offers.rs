//! Which sealed epochs the connected peers offer as slices.

use cistern_code::SliceId;
use rangemap::RangeSet;
use rustc_hash::FxHashMap;

use super::Protocol;

/// A snapshot of peers' announcements. They are claims, so they never justify deleting or not storing data.
#[derive(Clone, Debug, Default)]
pub struct SliceOffers {
    /// The epochs for which each slice is offered.
    pub epochs_by_slice: FxHashMap<SliceId, RangeSet<u64>>,
}

impl SliceOffers {
    /// Returns whether at least `min_slice_count` distinct slices of `epoch` are offered.
    pub fn has_slices(&self, epoch: u64, min_slice_count: u32) -> bool {
        let offers = self.epochs_by_slice.values().filter(|epochs| epochs.contains(&epoch));
        offers.take(min_slice_count as usize).count() == min_slice_count as usize
    }
}

impl Protocol {
    /// Returns the slices that the responsive peers announce now.
    pub fn list_slice_offers(&self) -> SliceOffers {
        let mut offers = SliceOffers::default();
        for (_, peer) in self.context.peers.iter() {
            if peer.is_responsive(self.context.get_time()) {
                let epochs = offers.epochs_by_slice.entry(peer.announcement.slice).or_default();
                epochs.extend(peer.announcement.slice_epochs.iter().cloned());
            }
        }
        offers
    }
}
