//! Decides whether an epoch is saved from what its holders really store. It shares no rule with the protocol.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use cistern_code::{DropletGraph, DropletId, LossSearch, SliceId};
use cistern_ledger::CodingParameters;
use fixedbitset::FixedBitSet;

const MAX_LOST_PERCENT: usize = 40;

/// A node that can have sent a true sample of its slice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Holder {
    pub host: IpAddr,
    pub slice: SliceId,
    /// Whether it is honest, is up and still has the slice. Any other holder is one of the 40% that may be lost.
    pub is_reliable: bool,
    pub has_raw_copy: bool,
}

/// Returns an upper bound of the distinct slices if each host counts once.
pub fn count_independent_slices(holders: &[Holder]) -> usize {
    let hosts: BTreeSet<_> = holders.iter().map(|holder| holder.host).collect();
    hosts.len().min(holders.iter().map(|holder| holder.slice).collect::<BTreeSet<_>>().len())
}

/// Returns whether nodes must find an epoch saved whose honest, dialable holders have `slices`.
///
/// That takes `min_saved_slices` distinct slices. An adversary spares duplicates, so `docs/durability.md` lets a node
/// wait for one more slice for each, up to half as many again. A network with too few ids for that bound may not.
pub fn must_be_saved(coding: &CodingParameters, slices: impl IntoIterator<Item = SliceId>) -> bool {
    let (slices, min_count) = (Vec::from_iter(slices), coding.min_saved_slices as usize);
    let distinct_count = BTreeSet::from_iter(&slices).len();
    let has_loss_bound = coding.slice_count >= coding.symbol_count.into();
    let duplicate_count = if has_loss_bound { (slices.len() - distinct_count).min(min_count / 2) } else { 0 };
    distinct_count >= (min_count + duplicate_count).min(coding.slice_count as usize).max(min_count)
}

/// Returns the reliable holders, or `None` if more than 40% of the hosts have none.
///
/// With `is_attacked`, an adversary removes further hosts until 40% are lost: those with several identities,
/// then the holders of the rarest symbols, and holders of duplicate slices last.
pub fn list_survivors(graph: &DropletGraph, holders: &[Holder], is_attacked: bool) -> Option<Vec<Holder>> {
    let host_count = count_by_key(holders, |holder| holder.host).len();
    let min_host_count = host_count - host_count * MAX_LOST_PERCENT / 100;
    let mut survivors: Vec<Holder> = holders.iter().copied().filter(|holder| holder.is_reliable).collect();
    let mut identity_counts = count_by_key(&survivors, |holder| holder.host);
    let spare_host_count = identity_counts.len().checked_sub(min_host_count)?;
    if is_attacked {
        let copy_counts = count_by_key(&survivors, |holder| holder.slice);
        let unique_slices: Vec<SliceId> =
            copy_counts.iter().filter(|(_, count)| **count == 1).map(|(slice, _)| *slice).collect();
        let rarest = LossSearch::new(graph, &unique_slices).cover_rarest_symbols(spare_host_count);
        let targets: BTreeSet<SliceId> = rarest.into_iter().map(|index| unique_slices[index]).collect();
        survivors.sort_by_cached_key(|Holder { host, slice, .. }| {
            (identity_counts[host] == 1, !targets.contains(slice), copy_counts[slice], *slice)
        });
        for holder in &survivors {
            if identity_counts.len() > min_host_count {
                identity_counts.remove(&holder.host);
            }
        }
        survivors.retain(|holder| identity_counts.contains_key(&holder.host));
    }
    Some(survivors)
}

fn count_by_key<Key: Ord>(holders: &[Holder], get_key: impl Fn(&Holder) -> Key) -> BTreeMap<Key, usize> {
    let mut counts = BTreeMap::new();
    holders.iter().for_each(|holder| *counts.entry(get_key(holder)).or_default() += 1);
    counts
}

/// Returns the rank over GF(2) of the droplets of `slices`. They determine the epoch if it is the symbol count.
pub fn compute_rank(graph: &DropletGraph, slices: impl IntoIterator<Item = SliceId>) -> usize {
    let symbol_count = usize::from(graph.get_symbol_count());
    let mut rows_by_pivot: BTreeMap<usize, FixedBitSet> = BTreeMap::new();
    for droplet in BTreeSet::from_iter(slices).into_iter().flat_map(DropletId::list_slice) {
        if rows_by_pivot.len() == symbol_count {
            break;
        }
        let mut row = FixedBitSet::with_capacity(symbol_count);
        row.extend(graph.get_neighbors(droplet).into_iter().map(usize::from));
        while let Some(pivot_row) = row.minimum().and_then(|pivot| rows_by_pivot.get(&pivot)) {
            row ^= pivot_row;
        }
        rows_by_pivot.extend(row.minimum().map(|pivot| (pivot, row)));
    }
    rows_by_pivot.len()
}

#[cfg(test)]
mod tests {
    use cistern_ledger::{BlockId, ChainId};

    use super::*;

    /// The liveness check must never require a prune that the safety check reports.
    #[test]
    fn prune_is_required_at_min_saved_slices_unless_duplicates_make_it_unsafe() {
        let coding = CodingParameters::default();
        let graph = DropletGraph::new(ChainId([1; 32]), BlockId([2; 32]), coding.symbol_count);
        for (distinct_count, duplicate_count, expected) in
            [(200, 0, true), (200, 100, false), (300, 100, true)]
        {
            let slices = (0..distinct_count).chain(std::iter::repeat_n(0, duplicate_count));
            let create_holder = |(index, slice): (u32, _)| Holder {
                host: index.to_be_bytes().into(),
                slice,
                is_reliable: true,
                has_raw_copy: false,
            };
            let holders = Vec::from_iter((0..).zip(slices.clone()).map(create_holder));
            let survivors = list_survivors(&graph, &holders, true).unwrap();
            let rank = compute_rank(&graph, survivors.iter().map(|holder| holder.slice));
            assert_eq!((must_be_saved(&coding, slices), rank == 1024), (expected, expected));
        }
        assert!(!must_be_saved(&coding, 0..199));
        assert!(must_be_saved(&coding, (0..300).chain(0..300)));
    }
}
