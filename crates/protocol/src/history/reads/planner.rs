//! Finds the cheapest droplets that resolve a few symbols of one epoch.

use cistern_code::{DropletGraph, DropletId, PeelGraph, SPARSE_SLOT_COUNT, SymbolIndex};
use rustc_hash::FxHashSet;

use super::holders::HolderTable;

/// A droplet with more neighbors is almost never the cheapest way to a symbol, and slows every plan.
const MAX_DEGREE: usize = 16;
/// Among few slices, about one read in a hundred has a symbol that no such droplet reaches. A plan with one of up to this
/// degree is still much shorter than a rebuild.
const MAX_FALLBACK_DEGREE: usize = 64;
/// What the second plan pays for a droplet of the first one that may yet fail: about as much as for two other droplets. Each
/// later plan pays twice as much, since a symbol that is still missing has only long other routes.
const SHARED_DROPLET_COST: u32 = 60;
const MAX_FURTHER_PLAN_COUNT: u32 = 5;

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
    /// `droplets`, and those above `max_degree`.
    known_droplets: FxHashSet<DropletId>,
    max_degree: usize,
}

impl ReadPlanner {
    pub(super) fn new(graph: DropletGraph) -> Self {
        let mut peel = PeelGraph::new(graph.get_symbol_count());
        (0..graph.get_symbol_count()).for_each(|symbol| _ = peel.add_droplet(&[symbol]));
        Self {
            graph,
            peel,
            droplets: Vec::new(),
            known_droplets: FxHashSet::default(),
            max_degree: MAX_DEGREE,
        }
    }

    /// Admits droplets up to `MAX_FALLBACK_DEGREE` from the next [`Self::add_droplets`] on.
    pub(super) fn raise_max_degree(&mut self) {
        if std::mem::replace(&mut self.max_degree, MAX_FALLBACK_DEGREE) < MAX_FALLBACK_DEGREE {
            self.known_droplets = self.droplets.iter().copied().collect();
        }
    }

    /// Adds the sparse droplets of `holders` that are new.
    pub(super) fn add_droplets(&mut self, holders: &HolderTable) {
        let sparse = (holders.slices.keys())
            .flat_map(|&slice| DropletId::list_slice(slice).take(SPARSE_SLOT_COUNT as usize));
        self.add_ids(sparse.chain(holders.repair_droplets.keys().copied()));
    }

    fn add_ids(&mut self, droplets: impl Iterator<Item = DropletId>) {
        for id in droplets.filter(|&id| self.known_droplets.insert(id)) {
            let neighbors = self.graph.get_neighbors(id);
            if neighbors.len() <= self.max_degree {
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

    /// Returns the new droplets of plans that avoid `first_plan` and each other, except for droplets that `is_trusted` accepts.
    pub(super) fn iter_further_plans(
        &self,
        first_plan: &[PlannedDroplet],
        targets: &[SymbolIndex],
        is_cached: impl Fn(SymbolIndex) -> bool,
        get_cost: impl Fn(DropletId) -> Option<u32>,
        is_trusted: impl Fn(DropletId) -> bool,
    ) -> impl Iterator<Item = Vec<PlannedDroplet>> {
        let first_ids = first_plan.iter().map(|droplet| droplet.id);
        let mut avoided_ids = FxHashSet::from_iter(first_ids.filter(|&id| !is_trusted(id)));
        (0..MAX_FURTHER_PLAN_COUNT).map_while(move |index| {
            let get_total_cost = |id| {
                Some(get_cost(id)? + u32::from(avoided_ids.contains(&id)) * (SHARED_DROPLET_COST << index))
            };
            let mut plan = self.plan_droplets(targets, &is_cached, get_total_cost)?;
            plan.retain(|droplet| !is_trusted(droplet.id) && avoided_ids.insert(droplet.id));
            Some(plan)
        })
    }
}

#[cfg(test)]
mod tests {
    use cistern_ledger::{BlockId, ChainId};

    use super::*;

    #[test]
    fn later_plans_take_long_routes_that_the_second_one_avoids() {
        let mut planner = ReadPlanner::new(DropletGraph::new(ChainId([1; 32]), BlockId([2; 32]), 256));
        planner
            .add_ids((0..90).flat_map(|slice| DropletId::list_slice(slice).take(SPARSE_SLOT_COUNT as usize)));
        let count_symbols_with_one_route = |further_count| {
            let has_one_route = |symbol: &SymbolIndex| {
                let (targets, get_cost) = ([*symbol], |_| Some(40));
                let plan = planner.plan_droplets(&targets, |_| false, get_cost).unwrap();
                let further_plans =
                    planner.iter_further_plans(&plan, &targets, |_| false, get_cost, |_| false);
                further_plans.take(further_count).flatten().all(|droplet| !droplet.neighbors.contains(symbol))
            };
            (0..256).filter(has_one_route).count()
        };
        let counts = [1, usize::MAX].map(count_symbols_with_one_route);
        assert!(counts[0] > 10 && counts[1] == 0, "{counts:?}");
    }

    #[test]
    fn fallback_degree_reaches_the_symbols_that_sparser_droplets_miss() {
        let mut unreachable_counts = [0, 0];
        for seed in 0..8 {
            let mut planner = ReadPlanner::new(DropletGraph::new(ChainId([1; 32]), BlockId([seed; 32]), 256));
            for unreachable_count in &mut unreachable_counts {
                let sparse =
                    (0..50).flat_map(|slice| DropletId::list_slice(slice).take(SPARSE_SLOT_COUNT as usize));
                planner.add_ids(sparse);
                let is_unreachable = |&symbol: &SymbolIndex| {
                    planner.plan_droplets(&[symbol], |_| false, |_| Some(1)).is_none()
                };
                *unreachable_count += (0..256).filter(is_unreachable).count();
                planner.raise_max_degree();
            }
        }
        assert!(2 * unreachable_counts[1] < unreachable_counts[0], "{unreachable_counts:?}");
    }
}
