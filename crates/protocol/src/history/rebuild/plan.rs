//! What an epoch's decoder will know once the droplets under way have arrived, and which others would add to that.
//!
//! A droplet is useful if the droplets under way leave it one unknown neighbor. It can thus be requested before
//! those have arrived, so that the depth of the peel costs no round trips. The decoder retains it meanwhile, and
//! still judges it alone.

use cistern_code::{DropletGraph, DropletId, DropletIndex, PeelGraph, SLICE_DROPLET_COUNT, SymbolIndex};
use fixedbitset::FixedBitSet;
use rustc_hash::FxHashMap;

/// Repair ids are unbounded and the graph removes no droplet, so new connections could grow it without limit.
/// It is rebuilt from the current offers when this many were added. A fixed bound would let false ids hide true ones.
const MAX_NEW_REPAIR_COUNT: usize = 2048;

#[derive(Clone, Copy, Debug)]
struct PlannedDroplet {
    id: DropletId,
    /// Its neighbors that the plan does not resolve.
    open_count: u16,
    /// Whether it is in the plan, or in the span of the plan's droplets.
    is_covered: bool,
}

pub(super) struct PeelPlan {
    graph: DropletGraph,
    /// Has the verified symbols as known.
    peel: PeelGraph,
    droplets: Vec<PlannedDroplet>,
    indices: FxHashMap<DropletId, DropletIndex>,
    /// The repair droplets that were added since the last compaction.
    repair_count: usize,
    /// The droplets that are in the plan.
    members: FixedBitSet,
    verified: FixedBitSet,
    /// The symbols that are verified, or that peeling the members resolves.
    resolved: FixedBitSet,
    /// The span of the members, if the epoch is to be finished by elimination.
    basis: Option<Basis>,
    /// The droplets that have become useful or verifiable.
    pub(super) changed: Vec<DropletIndex>,
}

impl PeelPlan {
    pub(super) fn new(graph: DropletGraph) -> Self {
        let symbol_count = graph.get_symbol_count();
        let (droplets, indices, repair_count, members, basis, changed) = Default::default();
        let resolved = FixedBitSet::with_capacity(symbol_count.into());
        Self {
            graph,
            peel: PeelGraph::new(symbol_count),
            droplets,
            indices,
            repair_count,
            members,
            verified: resolved.clone(),
            resolved,
            basis,
            changed,
        }
    }

    /// Returns a plan with the same verified symbols and no droplet.
    pub(super) fn clone_verified(&self) -> Self {
        let mut plan = Self::new(self.graph.clone());
        self.verified.ones().for_each(|symbol| plan.mark_verified(symbol as SymbolIndex));
        plan
    }

    pub(super) fn needs_compaction(&self) -> bool {
        self.repair_count > MAX_NEW_REPAIR_COUNT
    }

    pub(super) fn reset_repair_count(&mut self) {
        self.repair_count = 0;
    }

    pub(super) fn get_graph(&self) -> &PeelGraph {
        &self.peel
    }

    pub(super) fn find_index(&self, id: DropletId) -> Option<DropletIndex> {
        self.indices.get(&id).copied()
    }

    pub(super) fn get_id(&self, index: DropletIndex) -> DropletId {
        self.droplets[index as usize].id
    }

    /// Returns the index of a droplet, which is added to the graph if it is new.
    pub(super) fn add_droplet(&mut self, id: DropletId) -> DropletIndex {
        if let Some(index) = self.find_index(id) {
            return index;
        }
        let neighbors = self.graph.get_neighbors(id);
        let index = self.peel.add_droplet(&neighbors);
        let open_count = neighbors.iter().filter(|&&symbol| !self.resolved[symbol.into()]).count() as u16;
        self.droplets.push(PlannedDroplet { id, open_count, is_covered: false });
        self.members.grow(self.droplets.len());
        self.indices.insert(id, index);
        self.repair_count += usize::from(id.slot >= SLICE_DROPLET_COUNT);
        index
    }

    pub(super) fn mark_verified(&mut self, symbol: SymbolIndex) {
        self.peel.mark_known(symbol, |index| self.changed.push(index));
        self.verified.insert(symbol.into());
        self.resolve_symbol(symbol);
    }

    /// The number of a droplet's neighbors that the plan does not resolve; 0 if it would add nothing.
    pub(super) fn count_open_neighbors(&self, index: DropletIndex) -> u16 {
        let droplet = self.droplets[index as usize];
        if droplet.is_covered { 0 } else { droplet.open_count }
    }

    pub(super) fn get_verified(&self) -> &FixedBitSet {
        &self.verified
    }

    pub(super) fn is_resolved(&self, symbol: SymbolIndex) -> bool {
        self.resolved[symbol.into()]
    }

    pub(super) fn find_open_neighbor(&self, index: DropletIndex) -> Option<SymbolIndex> {
        self.peel.get_neighbors(index).iter().copied().find(|&symbol| !self.resolved[symbol.into()])
    }

    /// Whether the members determine every symbol.
    pub(super) fn is_complete(&self) -> bool {
        self.resolved.is_full() || self.basis.as_ref().is_some_and(|basis| basis.missing_rank == 0)
    }

    /// Whether a droplet would add nothing to the members.
    pub(super) fn is_implied(&self, index: DropletIndex) -> bool {
        let neighbors = self.peel.get_neighbors(index);
        self.droplets[index as usize].open_count == 0
            || self.basis.as_ref().is_some_and(|basis| basis.reduce_row(neighbors).is_none())
    }

    /// Adds a droplet to the plan. Returns `false`, and adds nothing, if it is a sum of members.
    pub(super) fn try_add_member(&mut self, index: DropletIndex) -> bool {
        self.droplets[index as usize].is_covered = true;
        let neighbors = self.peel.get_neighbors(index);
        let is_independent = self.basis.as_mut().is_none_or(|basis| basis.insert_row(neighbors));
        if is_independent {
            self.add_peeled_member(index);
        }
        is_independent
    }

    fn add_peeled_member(&mut self, index: DropletIndex) {
        self.members.insert(index as usize);
        if self.droplets[index as usize].open_count == 1 {
            self.resolve_symbol(self.find_open_neighbor(index).expect("open_count is 1"));
        }
    }

    fn resolve_symbol(&mut self, symbol: SymbolIndex) {
        let mut symbols = smallvec::SmallVec::<[SymbolIndex; 8]>::from_elem(symbol, 1);
        while let Some(symbol) = symbols.pop() {
            if self.resolved.put(symbol.into()) {
                continue;
            }
            for &index in self.peel.get_droplets_with(symbol) {
                self.droplets[index as usize].open_count -= 1;
                match self.droplets[index as usize].open_count {
                    1 if self.members[index as usize] => symbols.extend(self.find_open_neighbor(index)),
                    1 => self.changed.push(index),
                    _ => {}
                }
            }
        }
    }

    /// Empties the plan. If `tracks_rank`, droplets that peeling cannot use count too.
    pub(super) fn clear_members(&mut self, tracks_rank: bool) {
        self.members.clear();
        self.resolved.clone_from(&self.verified);
        for (index, droplet) in (0..).zip(&mut self.droplets) {
            (droplet.open_count, droplet.is_covered) = (self.peel.get_unknown_degree(index) as u16, false);
        }
        self.basis = tracks_rank.then(|| Basis::new(self.resolved.clone()));
    }
}

/// A matrix over GF(2) in row echelon form, without the columns of `known`.
struct Basis {
    known: FixedBitSet,
    /// The row whose first column is the index.
    rows: Vec<Option<FixedBitSet>>,
    missing_rank: usize,
}

impl Basis {
    fn new(known: FixedBitSet) -> Self {
        Self { rows: vec![None; known.len()], missing_rank: known.count_zeroes(..), known }
    }

    /// Returns the first column and all columns of the row without the earlier rows, unless it is their sum.
    fn reduce_row(&self, columns: &[SymbolIndex]) -> Option<(usize, FixedBitSet)> {
        let mut row = FixedBitSet::with_capacity(self.known.len());
        row.extend(columns.iter().map(|&column| usize::from(column)));
        row.difference_with(&self.known);
        loop {
            let pivot = row.minimum().filter(|_| self.missing_rank > 0)?;
            let Some(pivot_row) = &self.rows[pivot] else { return Some((pivot, row)) };
            row ^= pivot_row;
        }
    }

    /// Returns whether the row is independent of the earlier ones.
    fn insert_row(&mut self, columns: &[SymbolIndex]) -> bool {
        let Some((pivot, row)) = self.reduce_row(columns) else { return false };
        self.rows[pivot] = Some(row);
        self.missing_rank -= 1;
        true
    }
}

#[cfg(test)]
mod tests {
    use cistern_ledger::{BlockId, ChainId};

    use super::*;

    fn create_plan() -> PeelPlan {
        PeelPlan::new(DropletGraph::new(ChainId([1; 32]), BlockId([2; 32]), 64))
    }

    #[test]
    fn repair_offers_are_bounded_by_a_compaction_that_keeps_the_verified_symbols() {
        let mut plan = create_plan();
        plan.mark_verified(7);
        for slot in (SLICE_DROPLET_COUNT..).take(MAX_NEW_REPAIR_COUNT + 1) {
            assert!(!plan.needs_compaction());
            plan.add_droplet(DropletId { slice: 0, slot });
        }
        assert!(plan.needs_compaction());
        let plan = plan.clone_verified();
        assert_eq!(plan.get_graph().get_droplet_count(), 0);
        assert!(plan.get_verified().ones().eq([7]) && plan.get_graph().is_known(7));
    }

    #[test]
    fn complete_plan_has_one_droplet_for_each_unknown_symbol() {
        for tracks_rank in [false, true] {
            let mut plan = create_plan();
            let indices =
                Vec::from_iter((0..30).flat_map(DropletId::list_slice).map(|id| plan.add_droplet(id)));
            (0..4).for_each(|symbol| plan.mark_verified(symbol));
            for _ in 0..2 {
                plan.clear_members(tracks_rank);
                let mut member_count = 0;
                while !plan.is_complete() {
                    let is_useful = |count| count == 1 || tracks_rank && count > 1;
                    let index = indices.iter().find(|&&index| is_useful(plan.count_open_neighbors(index)));
                    member_count += u32::from(plan.try_add_member(*index.unwrap()));
                }
                assert_eq!(member_count, 60);
            }
        }
    }
}
