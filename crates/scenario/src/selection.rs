//! Selects the nodes that an event applies to, and the slices that an adversary holds.

use std::cmp::Reverse;

use cistern_code::{DropletGraph, DropletId, LossSearch, SliceId};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, RngExt};

use crate::chain::TrueChain;
use crate::spec::Selection;

/// Steps of the search for a stopping set: about a second for 200 nodes.
const SWAP_COUNT: usize = 60_000;

/// What a selection needs to know about a node.
pub trait Candidate {
    /// Returns when the node first started, in any ordered form.
    fn get_first_start(&self) -> Option<impl Ord>;

    /// Returns `None` for an unlimited uplink.
    fn get_uplink_mbit(&self) -> Option<f64>;

    /// Returns `None` if the node has not drawn its slice yet.
    fn get_slice_id(&self) -> Option<SliceId>;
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
        Selection::RarestSymbol | Selection::StoppingSet => {
            let slice_ids: Vec<_> = candidates.iter().map(|node| node.get_slice_id()).collect();
            let order = order_by_attack(chain, &slice_ids, selection, count, rng);
            candidates = order.into_iter().map(|index| candidates[index]).collect();
        }
    }
    candidates.truncate(count);
    candidates
}

/// Returns the indices of `slice_ids`, starting with the `count` that `selection` takes to attack a random epoch.
pub(crate) fn order_by_attack(
    chain: &TrueChain,
    slice_ids: &[Option<SliceId>],
    selection: Selection,
    count: usize,
    rng: &mut impl Rng,
) -> Vec<usize> {
    let mut order: Vec<usize> = (0..slice_ids.len()).collect();
    if let Some(epoch) = chain.get_epochs().choose(rng) {
        let genesis = chain.get_genesis();
        let (chain_id, symbol_count) = (genesis.ledger.get_chain_id(), genesis.coding.symbol_count);
        let graph = DropletGraph::new(chain_id, epoch.summary.last_block_id, symbol_count);
        let ranks = match selection {
            Selection::StoppingSet => rank_by_stopping_set(&graph, slice_ids, count, rng),
            _ => rank_by_rarest_symbol(&graph, slice_ids),
        };
        order.sort_by_key(|&index| ranks[index]);
    }
    order
}

/// Returns 0 for the `count` holders without which the epoch peels least, and a higher rank for the others.
fn rank_by_stopping_set(
    graph: &DropletGraph,
    slice_ids: &[Option<SliceId>],
    count: usize,
    rng: &mut impl Rng,
) -> Vec<usize> {
    let (holders, slices): (Vec<usize>, Vec<SliceId>) =
        slice_ids.iter().enumerate().filter_map(|(holder, &slice_id)| Some((holder, slice_id?))).unzip();
    let mut is_lost: Vec<bool> = (0..holders.len()).map(|index| index < count).collect();
    if count < holders.len() {
        let mut draw_index = || rng.random_range(0..holders.len());
        let swaps = (0..SWAP_COUNT).map(|_| (draw_index(), draw_index()));
        LossSearch::new(graph, &slices).minimize_peeling(&mut is_lost, swaps);
    }
    let mut ranks = vec![usize::MAX; slice_ids.len()];
    holders.into_iter().zip(is_lost).for_each(|(holder, is_lost)| ranks[holder] = usize::from(!is_lost));
    ranks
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

    #[test]
    fn first_rank_is_a_loss_that_stalls_peeling() {
        let graph = DropletGraph::new(ChainId([1; 32]), BlockId([2; 32]), 1024);
        let slices: Vec<SliceId> = (0..200).collect();
        let slice_ids: Vec<_> = slices.iter().copied().map(Some).collect();
        let ranks =
            rank_by_stopping_set(&graph, &slice_ids, 80, &mut crate::random::derive_rng(0, "test", 0));

        let is_lost: Vec<bool> = ranks.iter().map(|&rank| rank == 0).collect();
        assert_eq!(is_lost.iter().filter(|&&is_lost| is_lost).count(), 80);
        let stopping_set = LossSearch::new(&graph, &slices).find_stopping_set(&is_lost);
        assert!(stopping_set.into_iter().filter(|&is_unknown| is_unknown).count() > 512);
    }
}
