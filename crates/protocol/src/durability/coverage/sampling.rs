//! Chooses droplets that an audit can verify without the epoch, by peeling a part of it.
//!
//! A plain copy verifies against the headers, but shows little: a liar could keep that one droplet of twelve.
//! A soliton droplet verifies once all its neighbors but one are known, and then makes that one known. So a few
//! plain copies start a peel that passes through one soliton droplet of almost every holder.

use cistern_code::{
    DropletGraph, DropletId, DropletIndex, PeelGraph, SPARSE_SLOT_COUNT, SliceId, SymbolIndex,
};
use rand::Rng;
use rand::seq::IteratorRandom;

/// The position of a holder in the order of [`SampleGraph::add_holder`].
pub(super) type HolderIndex = usize;

/// Holder `h` has the droplets `h * SPARSE_SLOT_COUNT + slot` of the peel graph.
pub(super) struct SampleGraph {
    graph: DropletGraph,
    peel: PeelGraph,
    slices: Vec<SliceId>,
}

impl SampleGraph {
    pub(super) fn new(graph: DropletGraph) -> Self {
        Self { peel: PeelGraph::new(graph.get_symbol_count()), graph, slices: Vec::new() }
    }

    pub(super) fn add_holder(&mut self, slice: SliceId) {
        for slot in 0..SPARSE_SLOT_COUNT {
            self.peel.add_droplet(&self.graph.get_neighbors(DropletId { slice, slot }));
        }
        self.slices.push(slice);
    }

    pub(super) fn mark_known(&mut self, symbol: SymbolIndex) {
        self.peel.mark_known(symbol, |_| {});
    }

    pub(super) fn is_verifiable(&self, droplet: DropletId) -> bool {
        self.graph.get_neighbors(droplet).into_iter().filter(|&symbol| !self.peel.is_known(symbol)).count()
            <= 1
    }

    /// Draws a soliton droplet of `holder` that can be verified on arrival.
    pub(super) fn draw_sample(&self, holder: HolderIndex, rng: &mut impl Rng) -> Option<DropletId> {
        let verifiable =
            iter_soliton_droplets(holder).filter(|&index| self.peel.get_unknown_degree(index) <= 1);
        verifiable.choose(rng).map(|index| self.locate_droplet(index).1)
    }

    /// Finds a singleton of an available holder whose symbol makes a soliton droplet of `holder` verifiable.
    pub(super) fn find_dependency(
        &self,
        holder: HolderIndex,
        is_available: impl Fn(HolderIndex) -> bool,
    ) -> Option<(HolderIndex, DropletId)> {
        let singletons = (iter_soliton_droplets(holder)
            .filter(|&index| self.peel.get_unknown_degree(index) == 2))
        .flat_map(|index| self.peel.get_neighbors(index))
        .filter(|&&symbol| !self.peel.is_known(symbol))
        .flat_map(|&symbol| self.peel.get_droplets_with(symbol).iter().copied());
        self.find_available_singleton(singletons, is_available)
    }

    /// Finds any singleton of an available holder, which extends the known symbols.
    pub(super) fn find_singleton(
        &self,
        is_available: impl Fn(HolderIndex) -> bool,
    ) -> Option<(HolderIndex, DropletId)> {
        self.find_available_singleton(0..self.peel.get_droplet_count() as DropletIndex, is_available)
    }

    fn find_available_singleton(
        &self,
        indices: impl Iterator<Item = DropletIndex>,
        is_available: impl Fn(HolderIndex) -> bool,
    ) -> Option<(HolderIndex, DropletId)> {
        (indices.filter(|&index| self.peel.get_singleton(index).is_some()))
            .map(|index| self.locate_droplet(index))
            .find(|&(holder, _)| is_available(holder))
    }

    fn locate_droplet(&self, index: DropletIndex) -> (HolderIndex, DropletId) {
        let holder = (index / SPARSE_SLOT_COUNT) as HolderIndex;
        (holder, DropletId { slice: self.slices[holder], slot: index % SPARSE_SLOT_COUNT })
    }
}

fn iter_soliton_droplets(holder: HolderIndex) -> impl Iterator<Item = DropletIndex> {
    (1..SPARSE_SLOT_COUNT).map(move |slot| holder as DropletIndex * SPARSE_SLOT_COUNT + slot)
}
