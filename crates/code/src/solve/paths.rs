//! Finds short combinations as shortest paths.
//!
//! Droplets with two unknown neighbors are the edges of a graph on the symbols, and the XOR along a path is
//! the XOR of its ends. A droplet with three unknown neighbors, two of which a path connects, therefore
//! yields the third.

use super::{Candidate, Combination};
use crate::SymbolIndex;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

/// Costs are scaled to integers, which are totally ordered.
const COST_SCALE: f64 = 1e6;

#[derive(Clone, Copy)]
struct Edge {
    candidate: usize,
    other_end: SymbolIndex,
    cost: u64,
}

/// Returns the `limit` cheapest combinations of that form, at most one per droplet of degree three.
pub(super) fn find_combinations(
    candidates: &[Candidate],
    costs: &[f64],
    symbol_count: usize,
    limit: usize,
) -> Vec<Combination> {
    let get_cost = |candidate: usize| (costs[candidate] * COST_SCALE) as u64 + 1;
    let mut edges = vec![Vec::new(); symbol_count];
    for (candidate, Candidate { unknown, .. }) in candidates.iter().enumerate() {
        if let [left, right] = unknown[..] {
            for (end, other_end) in [(left, right), (right, left)] {
                edges[usize::from(end)].push(Edge { candidate, other_end, cost: get_cost(candidate) });
            }
        }
    }
    let mut best = BTreeMap::new();
    for (candidate, Candidate { unknown, .. }) in candidates.iter().enumerate() {
        let Ok(corners) = <[SymbolIndex; 3]>::try_from(&unknown[..]) else { continue };
        let worst_kept = best.last_key_value().filter(|_| best.len() == limit);
        let cost_limit =
            worst_kept.map_or(u64::MAX, |(&(cost, _), _)| cost).saturating_sub(get_cost(candidate));
        if let Some((cost, mut combination)) = connect_corners(&edges, corners, cost_limit) {
            combination.members.push(candidate);
            best.insert((cost + get_cost(candidate), candidate), combination);
            if best.len() > limit {
                best.pop_last();
            }
        }
    }
    best.into_values().collect()
}

/// Returns the cheapest path between two of `corners` if it costs less than `cost_limit`, with the third
/// corner as its symbol. Dijkstra's algorithm runs from all three at once.
fn connect_corners(
    edges: &[Vec<Edge>],
    corners: [SymbolIndex; 3],
    mut cost_limit: u64,
) -> Option<(u64, Combination)> {
    /// A symbol whose distance from the nearest corner is final.
    struct Visit {
        distance: u64,
        corner: SymbolIndex,
        /// The last edge's candidate and the symbol before it.
        predecessor: Option<(usize, SymbolIndex)>,
    }
    let mut visits = BTreeMap::<SymbolIndex, Visit>::new();
    let mut queue: BinaryHeap<_> = corners.iter().map(|&corner| Reverse((0, corner, corner, None))).collect();
    let mut bridge = None;
    while let Some(Reverse((distance, symbol, corner, predecessor))) = queue.pop()
        && distance < cost_limit
    {
        if visits.contains_key(&symbol) {
            continue;
        }
        visits.insert(symbol, Visit { distance, corner, predecessor });
        for edge in &edges[usize::from(symbol)] {
            let reach = distance + edge.cost;
            match visits.get(&edge.other_end) {
                None => queue.push(Reverse((reach, edge.other_end, corner, Some((edge.candidate, symbol))))),
                Some(other) if other.corner != corner && reach + other.distance < cost_limit => {
                    cost_limit = reach + other.distance;
                    bridge = Some((symbol, *edge));
                }
                Some(_) => {}
            }
        }
    }
    let (end, edge) = bridge?;
    let mut combination =
        Combination { symbol: corners[0] ^ corners[1] ^ corners[2], members: vec![edge.candidate] };
    for mut symbol in [end, edge.other_end] {
        while let Some((candidate, previous)) = visits[&symbol].predecessor {
            combination.members.push(candidate);
            symbol = previous;
        }
        combination.symbol ^= symbol;
    }
    Some((cost_limit, combination))
}
