//! Finds the cheapest droplets that resolve a few symbols of one epoch.

use cistern_code::{DropletGraph, DropletId, PeelGraph, SPARSE_SLOT_COUNT, SymbolIndex};
use rustc_hash::FxHashSet;

use super::holders::HolderTable;

/// A droplet with more neighbors is almost never the cheapest way to a symbol, and slows every plan.
const MAX_DEGREE: usize = 16;

/// A droplet to obtain, with its neighbors.
#[derive(Clone, Debug)]
pub(super) struct PlannedDroplet {
    pub(super) id: DropletId,
    pub(super) neighbors: Vec<SymbolIndex>,
}

pub(super) struct ReadPlanner {
    graph: DropletGraph,
    /// A symbol can leave the cache, so none is ever marked as known. Instead, droplet `i` below the symbol
    /// count stands for symbol `i` in the cache, and the real droplets follow.
    peel: PeelGraph,
    droplets: Vec<DropletId>,
    /// `droplets`, and those above `MAX_DEGREE`.
    known_droplets: FxHashSet<DropletId>,
}

impl ReadPlanner {
    pub(super) fn new(graph: DropletGraph) -> Self {
        let mut peel = PeelGraph::new(graph.get_symbol_count());
        (0..graph.get_symbol_count()).for_each(|symbol| _ = peel.add_droplet(&[symbol]));
        Self { graph, peel, droplets: Vec::new(), known_droplets: FxHashSet::default() }
    }

    /// Adds the sparse droplets of `holders` that are new.
    pub(super) fn add_droplets(&mut self, holders: &HolderTable) {
        let sparse = (holders.slices.keys())
            .flat_map(|&slice| DropletId::list_slice(slice).take(SPARSE_SLOT_COUNT as usize));
        let droplets = sparse.chain(holders.repair_droplets.keys().copied());
        for id in droplets.filter(|&id| self.known_droplets.insert(id)) {
            let neighbors = self.graph.get_neighbors(id);
            if neighbors.len() <= MAX_DEGREE {
                self.peel.add_droplet(&neighbors);
                self.droplets.push(id);
            }
        }
    }

    /// Returns the droplets in dependency order, or `None` if peeling cannot reach every target.
    pub(super) fn plan_droplets(
        &self,
        targets: &[SymbolIndex],
        is_cached: impl Fn(SymbolIndex) -> bool,
        get_cost: impl Fn(DropletId) -> Option<u32>,
    ) -> Option<Vec<PlannedDroplet>> {
        let find_droplet = |index: u32| {
            Some(self.droplets[index.checked_sub(self.graph.get_symbol_count().into())? as usize])
        };
        let plan = self.peel.plan_peel(Some(targets), |index| match find_droplet(index) {
            Some(id) => get_cost(id),
            None => is_cached(index as SymbolIndex).then_some(0),
        });
        let droplets = plan.steps.iter().filter(|step| !is_cached(step.symbol)).filter_map(|step| {
            let neighbors = self.peel.get_neighbors(step.droplet).to_vec();
            Some(PlannedDroplet { id: find_droplet(step.droplet)?, neighbors })
        });
        plan.is_complete.then(|| droplets.collect())
    }
}
