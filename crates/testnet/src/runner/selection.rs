//! Selects the nodes that an event applies to.

use std::cmp::Reverse;

use cistern_code::{DropletGraph, DropletId, SliceId};
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

use super::node::Node;
use crate::chain::TrueChain;
use crate::scenario::Selection;

/// What a selection needs to know about a node.
pub trait Candidate {
    /// Returns when the node first started, in any ordered form.
    fn get_first_start(&self) -> Option<impl Ord>;

    /// Returns `None` for an unlimited uplink.
    fn get_uplink_mbit(&self) -> Option<f64>;

    /// Returns `None` if the node has not drawn its slice yet.
    fn get_slice_id(&self) -> Option<SliceId>;
}

impl Candidate for Node {
    fn get_first_start(&self) -> Option<impl Ord> {
        self.state.lock().first_start
    }

    fn get_uplink_mbit(&self) -> Option<f64> {
        self.plan.profile.uplink_mbit
    }

    fn get_slice_id(&self) -> Option<SliceId> {
        Node::get_slice_id(self)
    }
}

/// Returns at most `count` of `candidates`. Ties are broken at random.
pub fn select_nodes<'a, N: Candidate>(
    chain: &TrueChain,
    mut candidates: Vec<&'a N>,
    selection: Selection,
    count: usize,
    rng: &mut impl Rng,
) -> Vec<&'a N> {
    candidates.shuffle(rng);
    match selection {
        Selection::Random => {}
        Selection::Oldest => {
            candidates.sort_by_cached_key(|&node| Reverse(node.get_first_start().map(Reverse)))
        }
        Selection::Fastest => {
            let get_rate = |node: &N| node.get_uplink_mbit().unwrap_or(f64::INFINITY);
            candidates.sort_by(|first, second| get_rate(second).total_cmp(&get_rate(first)));
        }
        Selection::RarestSymbol => {
            if let Some(epoch) = chain.get_epochs().choose(rng) {
                let genesis = chain.get_genesis();
                let (chain_id, symbol_count) = (genesis.ledger.get_chain_id(), genesis.coding.symbol_count);
                let graph = DropletGraph::new(chain_id, epoch.summary.last_block_id, symbol_count);
                let slice_ids: Vec<_> = candidates.iter().map(|node| node.get_slice_id()).collect();
                let ranks = rank_by_rarest_symbol(&graph, &slice_ids);
                let mut ranked: Vec<_> = ranks.into_iter().zip(candidates).collect();
                ranked.sort_by_key(|(rank, _)| *rank);
                candidates = ranked.into_iter().map(|(_, node)| node).collect();
            }
        }
    }
    candidates.truncate(count);
    candidates
}

/// Sorts the symbols by their number of holders, and returns for each holder the position of the first symbol
/// that its slice touches. Removing holders in that order is the greedy attack on the epoch.
fn rank_by_rarest_symbol(graph: &DropletGraph, slice_ids: &[Option<SliceId>]) -> Vec<usize> {
    let mut holders_by_symbol = vec![Vec::new(); graph.get_symbol_count().into()];
    for (holder, slice_id) in slice_ids.iter().enumerate() {
        let droplets = slice_id.iter().flat_map(|&slice_id| DropletId::list_slice(slice_id));
        for symbol in droplets.flat_map(|droplet| graph.get_neighbors(droplet)) {
            holders_by_symbol[usize::from(symbol)].push(holder);
        }
    }
    holders_by_symbol.iter_mut().for_each(Vec::dedup);
    holders_by_symbol.sort_by_key(Vec::len);
    let mut ranks = vec![usize::MAX; slice_ids.len()];
    for (rank, holders) in holders_by_symbol.iter().enumerate().rev() {
        holders.iter().for_each(|&holder| ranks[holder] = rank);
    }
    ranks
}

#[cfg(test)]
mod tests {
    use cistern_ledger::{BlockId, ChainId};

    use super::*;

    #[test]
    fn first_rank_has_all_holders_of_the_rarest_symbol() {
        let graph = DropletGraph::new(ChainId([1; 32]), BlockId([2; 32]), 64);
        let slice_ids: Vec<_> = (0..50).map(Some).collect();
        let list_holders = |symbol| -> Vec<SliceId> {
            let has_symbol = |droplet| graph.get_neighbors(droplet).contains(&symbol);
            (0..50).filter(|&slice_id| DropletId::list_slice(slice_id).any(has_symbol)).collect()
        };
        let expected = (0..64).map(list_holders).min_by_key(Vec::len).unwrap();

        let ranks = rank_by_rarest_symbol(&graph, &slice_ids);
        let selected: Vec<SliceId> = (0..50).filter(|&holder| ranks[holder as usize] == 0).collect();
        assert_eq!(selected, expected);
    }
}
