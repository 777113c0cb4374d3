//! The droplets of one epoch that peers offer, and those among them that can be verified on arrival.
//!
//! Peeling reaches the same symbols in any order. So the plan is never fixed: at each moment any droplet
//! with exactly one unknown neighbor is a valid next step, and the scheduler picks by degree and by which
//! peers are free. A lie or a stall then invalidates nothing but its own request.

use std::cmp::Reverse;

use cistern_code::{DropletGraph, DropletId, DropletIndex, PeelGraph, SLICE_DROPLET_COUNT, SymbolIndex};
use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::ids::ConnectionId;

/// Droplets of this degree or more share the last bucket.
const BUCKET_COUNT: usize = 16;
/// Repair ids are unbounded and the graph removes no droplet, so new connections could grow it without limit.
/// Only the solver uses the repair droplets beyond this many.
const MAX_REPAIR_COUNT: usize = 4096;

#[derive(Debug)]
pub(super) struct OfferedDroplet {
    pub(super) id: DropletId,
    /// The peers that have offered it. Some may have left or refused since.
    pub(super) holders: SmallVec<[ConnectionId; 2]>,
}

/// A position in a scan of the ripple.
#[derive(Debug)]
pub(super) enum RippleCursor {
    Full {
        bucket: usize,
        index: usize,
    },
    /// The droplets that are left to visit, highest degree first.
    Changed(Vec<DropletIndex>),
}

impl RippleCursor {
    pub(super) const FULL: Self = Self::Full { bucket: 0, index: 0 };
}

pub(super) struct Ripple {
    graph: DropletGraph,
    peel: PeelGraph,
    droplets: Vec<OfferedDroplet>,
    indices: FxHashMap<DropletId, DropletIndex>,
    repair_count: usize,
    /// The droplets that have had exactly one unknown neighbor, by degree. Scans remove those that have none.
    buckets: [Vec<DropletIndex>; BUCKET_COUNT],
    /// The droplets that may have become requestable since the last scan; `None` if any may have. While peers
    /// are the bottleneck, each response changes a few of thousands.
    changed: Option<Vec<DropletIndex>>,
    /// Shuffles each bucket, so that the peers that connected first do not get all requests.
    rng: Xoshiro256PlusPlus,
}

impl Ripple {
    pub(super) fn new(graph: DropletGraph, symbol_count: u16, seed: u64) -> Self {
        Self {
            graph,
            peel: PeelGraph::new(symbol_count),
            droplets: Vec::new(),
            indices: FxHashMap::default(),
            repair_count: 0,
            buckets: Default::default(),
            changed: None,
            rng: Xoshiro256PlusPlus::seed_from_u64(seed),
        }
    }

    pub(super) fn add_offer(&mut self, id: DropletId, holder: ConnectionId) {
        let index = match self.indices.get(&id) {
            Some(&index) => index,
            None if id.slot >= SLICE_DROPLET_COUNT && self.repair_count == MAX_REPAIR_COUNT => return,
            None => self.add_droplet(id),
        };
        let holders = &mut self.droplets[index as usize].holders;
        if !holders.contains(&holder) {
            holders.push(holder);
            self.note_changed(index);
        }
    }

    fn add_droplet(&mut self, id: DropletId) -> DropletIndex {
        let index = self.peel.add_droplet(&self.graph.get_neighbors(id));
        self.droplets.push(OfferedDroplet { id, holders: SmallVec::new() });
        self.indices.insert(id, index);
        self.repair_count += usize::from(id.slot >= SLICE_DROPLET_COUNT);
        if self.peel.get_singleton(index).is_some() {
            self.add_to_bucket(index);
        }
        index
    }

    pub(super) fn remove_offer(&mut self, id: DropletId, holder: ConnectionId) {
        if let Some(&index) = self.indices.get(&id) {
            self.droplets[index as usize].holders.retain(|connection| *connection != holder);
        }
    }

    fn add_to_bucket(&mut self, index: DropletIndex) {
        self.note_changed(index);
        let bucket = &mut self.buckets[self.peel.get_neighbors(index).len().min(BUCKET_COUNT) - 1];
        bucket.push(index);
        let last_position = bucket.len() - 1;
        bucket.swap(last_position, self.rng.random_range(0..=last_position));
    }

    pub(super) fn mark_known(&mut self, symbol: SymbolIndex) {
        let mut singletons = SmallVec::<[DropletIndex; 32]>::new();
        self.peel.mark_known(symbol, |index| singletons.push(index));
        singletons.into_iter().for_each(|index| self.add_to_bucket(index));
    }

    pub(super) fn is_known(&self, symbol: SymbolIndex) -> bool {
        self.peel.is_known(symbol)
    }

    pub(super) fn get_graph(&self) -> &PeelGraph {
        &self.peel
    }

    pub(super) fn get_unknown_count(&self) -> usize {
        self.peel.get_unknown_count()
    }

    fn note_changed(&mut self, index: DropletIndex) {
        if let Some(changed) = &mut self.changed
            && self.peel.get_singleton(index).is_some()
        {
            changed.push(index);
        }
    }

    /// Includes a droplet in the next scan, since one of its holders can take a request.
    pub(super) fn note_free_droplet(&mut self, id: DropletId) {
        if self.changed.is_some()
            && let Some(&index) = self.indices.get(&id)
        {
            self.note_changed(index);
        }
    }

    /// Includes the droplets that resolve `symbol` in the next scan, since its request has failed.
    pub(super) fn note_free_symbol(&mut self, symbol: SymbolIndex) {
        let singletons: SmallVec<[DropletIndex; 16]> = self.iter_singletons_of(symbol).collect();
        singletons.into_iter().for_each(|index| self.note_changed(index));
    }

    pub(super) fn require_full_scan(&mut self) {
        self.changed = None;
    }

    /// Starts a scan. A caller that does not finish it must call [`Self::require_full_scan`].
    pub(super) fn start_scan(&mut self) -> RippleCursor {
        let Some(mut changed) = self.changed.replace(Vec::new()) else { return RippleCursor::FULL };
        changed.sort_by_key(|&index| Reverse(self.peel.get_neighbors(index).len()));
        RippleCursor::Changed(changed)
    }

    /// Advances `cursor` to the next droplet with one unknown neighbor, lowest degree first.
    pub(super) fn find_next_singleton(
        &mut self,
        cursor: &mut RippleCursor,
    ) -> Option<(DropletIndex, SymbolIndex)> {
        loop {
            let droplet = match cursor {
                RippleCursor::Changed(droplets) => droplets.pop()?,
                RippleCursor::Full { bucket, index } => {
                    let droplets = self.buckets.get_mut(*bucket)?;
                    let Some(&droplet) = droplets.get(*index) else {
                        (*bucket, *index) = (*bucket + 1, 0);
                        continue;
                    };
                    match self.peel.get_singleton(droplet) {
                        Some(_) => *index += 1,
                        None => _ = droplets.swap_remove(*index),
                    }
                    droplet
                }
            };
            if let Some(symbol) = self.peel.get_singleton(droplet) {
                return Some((droplet, symbol));
            }
        }
    }

    /// Returns an offered droplet and its only unknown neighbor, if its degree is at most `max_degree`.
    pub(super) fn find_singleton(
        &self,
        id: DropletId,
        max_degree: usize,
    ) -> Option<(DropletIndex, SymbolIndex)> {
        let index = *self.indices.get(&id)?;
        let symbol = self.peel.get_singleton(index)?;
        (self.peel.get_neighbors(index).len() <= max_degree).then_some((index, symbol))
    }

    /// The droplets whose only unknown neighbor is `symbol`.
    pub(super) fn iter_singletons_of(&self, symbol: SymbolIndex) -> impl Iterator<Item = DropletIndex> {
        let indices = self.peel.get_droplets_with(symbol).iter().copied();
        indices.filter(move |&index| self.peel.get_singleton(index) == Some(symbol))
    }

    /// Whether peeling would reach every symbol with the droplets that `is_usable` accepts.
    pub(super) fn can_peel(&self, is_usable: impl Fn(&OfferedDroplet) -> bool) -> bool {
        self.peel.plan_peel(None, |index| is_usable(self.get_droplet(index)).then_some(1)).is_complete
    }

    pub(super) fn get_droplet(&self, index: DropletIndex) -> &OfferedDroplet {
        &self.droplets[index as usize]
    }
}

#[cfg(test)]
mod tests {
    use cistern_ledger::{BlockId, ChainId};

    use super::*;

    #[test]
    fn repair_offers_are_bounded_and_displace_no_slice() {
        let mut ripple = Ripple::new(DropletGraph::new(ChainId([1; 32]), BlockId([2; 32]), 64), 64, 0);
        for slot in (SLICE_DROPLET_COUNT..).take(2 * MAX_REPAIR_COUNT) {
            ripple.add_offer(DropletId { slice: 0, slot }, ConnectionId(slot.into()));
        }
        assert_eq!(ripple.droplets.len(), MAX_REPAIR_COUNT);
        ripple.add_offer(DropletId { slice: 0, slot: 0 }, ConnectionId(0));
        assert_eq!(ripple.droplets.len(), MAX_REPAIR_COUNT + 1);
    }
}
