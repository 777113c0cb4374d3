//! Peeling without payloads: tracks which droplets are singletons, and plans a peel order.

use crate::SymbolIndex;
use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// Position of a droplet in a [`PeelGraph`], sequential from 0.
pub type DropletIndex = u32;

/// One droplet of a plan and the symbol that it resolves.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PlanStep {
    /// A droplet whose other neighbors are known or resolved by earlier steps.
    pub droplet: DropletIndex,
    /// The symbol that `droplet` resolves.
    pub symbol: SymbolIndex,
}

/// The result of [`PeelGraph::plan_peel`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Plan {
    /// Steps in dependency order.
    pub steps: Vec<PlanStep>,
    /// Whether the steps resolve every target. If not, they resolve the targets that peeling can reach.
    pub is_complete: bool,
}

/// The unknown neighbors of a droplet. When `count` is 1, `index_xor` is that neighbor.
#[derive(Clone, Copy, Debug, Default)]
struct UnknownNeighbors {
    count: u16,
    index_xor: SymbolIndex,
}

impl UnknownNeighbors {
    fn get_singleton(self) -> Option<SymbolIndex> {
        (self.count == 1).then_some(self.index_xor)
    }

    /// Returns whether exactly one unknown neighbor remains.
    fn remove_symbol(&mut self, symbol: SymbolIndex) -> bool {
        self.count -= 1;
        self.index_xor ^= symbol;
        self.count == 1
    }
}

/// A bipartite graph of droplets and symbols, with the set of known symbols.
#[derive(Clone, Debug)]
pub struct PeelGraph {
    /// The neighbors of droplet `i` are `neighbors[neighbor_offsets[i]..neighbor_offsets[i + 1]]`.
    neighbors: Vec<SymbolIndex>,
    neighbor_offsets: Vec<usize>,
    unknown_neighbors: Vec<UnknownNeighbors>,
    droplets_by_symbol: Vec<Vec<DropletIndex>>,
    is_known: Vec<bool>,
    unknown_count: usize,
}

impl PeelGraph {
    /// Creates a graph with no droplets and no known symbols.
    pub fn new(symbol_count: u16) -> Self {
        let symbol_count = usize::from(symbol_count);
        Self {
            neighbors: Vec::new(),
            neighbor_offsets: vec![0],
            unknown_neighbors: Vec::new(),
            droplets_by_symbol: vec![Vec::new(); symbol_count],
            is_known: vec![false; symbol_count],
            unknown_count: symbol_count,
        }
    }

    /// Adds a droplet with distinct `neighbors`. It may be a singleton at once.
    pub fn add_droplet(&mut self, neighbors: &[SymbolIndex]) -> DropletIndex {
        let droplet = self.unknown_neighbors.len() as DropletIndex;
        let mut unknown = UnknownNeighbors::default();
        for &symbol in neighbors {
            self.droplets_by_symbol[usize::from(symbol)].push(droplet);
            if !self.is_known(symbol) {
                unknown.count += 1;
                unknown.index_xor ^= symbol;
            }
        }
        self.unknown_neighbors.push(unknown);
        self.neighbors.extend_from_slice(neighbors);
        self.neighbor_offsets.push(self.neighbors.len());
        droplet
    }

    /// Marks `symbol` as known, and reports each droplet that thereby becomes a singleton. Idempotent.
    pub fn mark_known(&mut self, symbol: SymbolIndex, mut on_singleton: impl FnMut(DropletIndex)) {
        if std::mem::replace(&mut self.is_known[usize::from(symbol)], true) {
            return;
        }
        self.unknown_count -= 1;
        for &droplet in &self.droplets_by_symbol[usize::from(symbol)] {
            if self.unknown_neighbors[droplet as usize].remove_symbol(symbol) {
                on_singleton(droplet);
            }
        }
    }

    /// Returns the unknown neighbor of `droplet` if it has exactly one.
    pub fn get_singleton(&self, droplet: DropletIndex) -> Option<SymbolIndex> {
        self.unknown_neighbors[droplet as usize].get_singleton()
    }

    /// Returns the number of unknown neighbors of `droplet`.
    pub fn get_unknown_degree(&self, droplet: DropletIndex) -> usize {
        self.unknown_neighbors[droplet as usize].count.into()
    }

    /// Returns all neighbors of `droplet`, known ones included.
    pub fn get_neighbors(&self, droplet: DropletIndex) -> &[SymbolIndex] {
        &self.neighbors[self.neighbor_offsets[droplet as usize]..self.neighbor_offsets[droplet as usize + 1]]
    }

    /// Returns the droplets that contain `symbol`, in ascending order.
    pub fn get_droplets_with(&self, symbol: SymbolIndex) -> &[DropletIndex] {
        &self.droplets_by_symbol[usize::from(symbol)]
    }

    /// Returns the number of droplets added.
    pub fn get_droplet_count(&self) -> usize {
        self.unknown_neighbors.len()
    }

    /// Returns whether `symbol` was marked as known.
    pub fn is_known(&self, symbol: SymbolIndex) -> bool {
        self.is_known[usize::from(symbol)]
    }

    /// Returns the number of symbols that are not known.
    pub fn get_unknown_count(&self) -> usize {
        self.unknown_count
    }

    /// Plans a peel from the known symbols, without changing the graph. A droplet whose cost is `None` is
    /// not used; ties go to the lower index.
    ///
    /// Without `targets`, the plan resolves every symbol and always takes the cheapest singleton. With
    /// `targets`, it holds only their dependencies, and a singleton's cost includes that of the symbols
    /// it depends on (Knuth's generalization of Dijkstra's algorithm). A shared dependency is counted once
    /// per use, so the closure is minimal only where dependencies form a tree.
    pub fn plan_peel(
        &self,
        targets: Option<&[SymbolIndex]>,
        get_cost: impl Fn(DropletIndex) -> Option<u32>,
    ) -> Plan {
        let mut is_target: Vec<bool> =
            self.is_known.iter().map(|known| !known && targets.is_none()).collect();
        for &target in targets.unwrap_or_default() {
            is_target[usize::from(target)] = !self.is_known(target);
        }
        let mut remaining_count = is_target.iter().filter(|&&is_target| is_target).count();
        let mut unknown_neighbors = self.unknown_neighbors.clone();
        // Targets keep a cost of 0: they are resolved in any case, so depending on them is free.
        let mut symbol_costs = vec![0_u64; is_target.len()];
        let build_entry = |droplet: DropletIndex, symbol_costs: &[u64]| {
            let own_cost = u64::from(get_cost(droplet)?);
            let costs = self.get_neighbors(droplet).iter().map(|&symbol| symbol_costs[usize::from(symbol)]);
            Some(Reverse((costs.fold(own_cost, u64::saturating_add), droplet)))
        };
        let mut ripple: BinaryHeap<_> = (0..self.get_droplet_count() as DropletIndex)
            .filter(|&droplet| self.get_singleton(droplet).is_some())
            .filter_map(|droplet| build_entry(droplet, &symbol_costs))
            .collect();
        let mut steps = Vec::new();
        while remaining_count > 0
            && let Some(Reverse((cost, droplet))) = ripple.pop()
        {
            let Some(symbol) = unknown_neighbors[droplet as usize].get_singleton() else { continue };
            steps.push(PlanStep { droplet, symbol });
            if is_target[usize::from(symbol)] {
                remaining_count -= 1;
            } else {
                symbol_costs[usize::from(symbol)] = cost;
            }
            for &other in self.get_droplets_with(symbol) {
                if unknown_neighbors[other as usize].remove_symbol(symbol) {
                    ripple.extend(build_entry(other, &symbol_costs));
                }
            }
        }
        Plan { steps: self.select_dependencies(steps, is_target), is_complete: remaining_count == 0 }
    }

    /// Keeps the steps that resolve a needed symbol, directly or as a dependency.
    fn select_dependencies(&self, mut steps: Vec<PlanStep>, mut is_needed: Vec<bool>) -> Vec<PlanStep> {
        for step in steps.iter().rev() {
            if is_needed[usize::from(step.symbol)] {
                self.get_neighbors(step.droplet)
                    .iter()
                    .for_each(|&symbol| is_needed[usize::from(symbol)] = true);
            }
        }
        steps.retain(|step| is_needed[usize::from(step.symbol)]);
        steps
    }
}
