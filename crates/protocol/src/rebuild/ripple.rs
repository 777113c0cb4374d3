//! The droplets of one epoch that peers offer, and those among them that can be verified on arrival.
//!
//! Peeling reaches the same symbols in any order. So the plan is never fixed: at each moment any droplet
//! with exactly one unknown neighbor is a valid next step, and the scheduler picks by degree and by which
//! peers are free. A lie or a stall then invalidates nothing but its own request.

use cistern_code::{DropletGraph, DropletId, DropletIndex, PeelGraph, SymbolIndex};
use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::ids::ConnectionId;

/// Droplets of this degree or more share the last bucket.
const BUCKET_COUNT: usize = 16;

#[derive(Debug)]
pub(super) struct OfferedDroplet {
    pub(super) id: DropletId,
    /// The peers that have offered it. Some may have left or refused since.
    pub(super) holders: SmallVec<[ConnectionId; 2]>,
}

/// A position in a scan of the ripple.
#[derive(Debug, Default)]
pub(super) struct RippleCursor {
    bucket: usize,
    index: usize,
}

pub(super) struct Ripple {
    graph: DropletGraph,
    peel: PeelGraph,
    droplets: Vec<OfferedDroplet>,
    indices: FxHashMap<DropletId, DropletIndex>,
    /// The droplets that have had exactly one unknown neighbor, by degree. Scans remove those that have none.
    buckets: [Vec<DropletIndex>; BUCKET_COUNT],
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
            buckets: Default::default(),
            rng: Xoshiro256PlusPlus::seed_from_u64(seed),
        }
    }

    pub(super) fn add_offer(&mut self, id: DropletId, holder: ConnectionId) {
        let index = match self.indices.get(&id) {
            Some(&index) => index,
            None => self.add_droplet(id),
        };
        let holders = &mut self.droplets[index as usize].holders;
        if !holders.contains(&holder) {
            holders.push(holder);
        }
    }

    fn add_droplet(&mut self, id: DropletId) -> DropletIndex {
        let index = self.peel.add_droplet(&self.graph.get_neighbors(id));
        self.droplets.push(OfferedDroplet { id, holders: SmallVec::new() });
        self.indices.insert(id, index);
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

    pub(super) fn get_unknown_count(&self) -> usize {
        self.peel.get_unknown_count()
    }

    /// Advances `cursor` to the next droplet with one unknown neighbor, lowest degree first.
    pub(super) fn find_next_singleton(
        &mut self,
        cursor: &mut RippleCursor,
    ) -> Option<(DropletIndex, SymbolIndex)> {
        while let Some(bucket) = self.buckets.get_mut(cursor.bucket) {
            while let Some(&index) = bucket.get(cursor.index) {
                match self.peel.get_singleton(index) {
                    Some(symbol) => {
                        cursor.index += 1;
                        return Some((index, symbol));
                    }
                    None => _ = bucket.swap_remove(cursor.index),
                }
            }
            *cursor = RippleCursor { bucket: cursor.bucket + 1, index: 0 };
        }
        None
    }

    /// The droplets whose only unknown neighbor is `symbol`.
    pub(super) fn iter_singletons_of(&self, symbol: SymbolIndex) -> impl Iterator<Item = DropletIndex> {
        let indices = self.peel.get_droplets_with(symbol).iter().copied();
        indices.filter(move |&index| self.peel.get_singleton(index) == Some(symbol))
    }

    pub(super) fn get_droplet(&self, index: DropletIndex) -> &OfferedDroplet {
        &self.droplets[index as usize]
    }
}
