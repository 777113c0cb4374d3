//! What a liar knows about each epoch's droplet graph.

use std::collections::HashMap;
use std::sync::Arc;

use cistern_code::{DropletGraph, DropletId, PeelGraph, SymbolIndex};
use parking_lot::Mutex;

use super::LiarEnvironment;

pub(super) struct EpochGraphs {
    environment: Arc<dyn LiarEnvironment>,
    /// By epoch and symbol: whether the honest slices alone leave the symbol unknown after peeling.
    stopping_sets: Mutex<HashMap<u64, Arc<[bool]>>>,
}

impl EpochGraphs {
    pub(super) fn new(environment: Arc<dyn LiarEnvironment>) -> Self {
        Self { environment, stopping_sets: Mutex::default() }
    }

    pub(super) fn get_epoch_count(&self) -> usize {
        self.environment.get_coding_state().epochs.len()
    }

    /// Returns the sealed epoch that contains `height`.
    pub(super) fn find_epoch(&self, height: u64) -> Option<u64> {
        let state = self.environment.get_coding_state();
        state.epochs.iter().find(|epoch| epoch.get_heights().contains(&height)).map(|epoch| epoch.index)
    }

    /// Returns `None` for an epoch that the runner has not published yet.
    pub(super) fn get_neighbors(&self, epoch: u64, droplet: DropletId) -> Option<Vec<SymbolIndex>> {
        Some(self.create_graph(epoch)?.get_neighbors(droplet))
    }

    /// Returns how many neighbors of `droplet` are unknown once peeling of the honest slices has stalled.
    pub(super) fn get_stalled_degree(&self, epoch: u64, droplet: DropletId) -> Option<usize> {
        let graph = self.create_graph(epoch)?;
        let mut stopping_sets = self.stopping_sets.lock();
        let is_unknown = stopping_sets.entry(epoch).or_insert_with(|| self.find_stopping_set(&graph));
        Some(graph.get_neighbors(droplet).iter().filter(|&&symbol| is_unknown[usize::from(symbol)]).count())
    }

    fn create_graph(&self, epoch: u64) -> Option<DropletGraph> {
        let state = self.environment.get_coding_state();
        Some(DropletGraph::new(
            state.chain_id?,
            state.epochs.get(epoch as usize)?.last_block_id,
            state.symbol_count,
        ))
    }

    fn find_stopping_set(&self, graph: &DropletGraph) -> Arc<[bool]> {
        let mut peel = PeelGraph::new(graph.get_symbol_count());
        for droplet in
            self.environment.get_coding_state().honest_slices.iter().copied().flat_map(DropletId::list_slice)
        {
            peel.add_droplet(&graph.get_neighbors(droplet));
        }
        let mut is_unknown = vec![true; graph.get_symbol_count().into()];
        for step in peel.plan_peel(None, |_| Some(0)).steps {
            is_unknown[usize::from(step.symbol)] = false;
        }
        is_unknown.into()
    }
}
