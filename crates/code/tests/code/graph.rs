use cistern_code::{DegreeClass, DropletGraph, DropletId};
use cistern_ledger::{BlockId, ChainId};
use proptest::prelude::*;
use std::collections::BTreeSet;

fn build_graph(symbol_count: u16) -> DropletGraph {
    DropletGraph::new(ChainId([1; 32]), BlockId([2; 32]), symbol_count)
}

proptest! {
    #[test]
    fn neighbors_are_ascending_and_in_range(
        symbol_count in prop_oneof![1..200_u16, any::<u16>().prop_map(|count| count.max(1)), Just(u16::MAX)],
        slice: u32,
        slot in prop_oneof![0..12_u32, any::<u32>()],
    ) {
        let neighbors = build_graph(symbol_count).get_neighbors(DropletId { slice, slot });
        prop_assert!(neighbors.is_sorted_by(|left, right| left < right));
        prop_assert!(neighbors.last().is_some_and(|&last| last < symbol_count));
    }

    #[test]
    fn repair_droplets_contain_their_anchor(slice: u32, anchor in 0..1024_u16, variant: u8) {
        let graph = build_graph(1024);
        for (class, degrees) in [(DegreeClass::One, 1..=1), (DegreeClass::Soliton, 1..=1024), (DegreeClass::Dense, 400..=624)] {
            let droplet = DropletId::new_repair(slice, anchor, class, variant);
            prop_assert_eq!((droplet.get_class(), droplet.get_anchor(1024)), (class, Some(anchor)));
            let neighbors = graph.get_neighbors(droplet);
            prop_assert!(neighbors.contains(&anchor) && degrees.contains(&neighbors.len()));
        }
    }
}

#[test]
fn distinct_slices_hold_distinct_plain_copies() {
    let graph = build_graph(1024);
    let copies: BTreeSet<_> =
        (0..1024).map(|slice| graph.get_neighbors(DropletId { slice, slot: 0 })).collect();
    assert!(copies.into_iter().eq((0..1024).map(|symbol| vec![symbol])));
}

#[test]
fn soliton_droplets_have_the_expected_degrees_and_cover_symbols_evenly() {
    let graph = build_graph(1024);
    let (mut holder_counts, mut pair_count) = ([0_u32; 1024], 0);
    for slice in 0..100_000 {
        let neighbors = graph.get_neighbors(DropletId { slice, slot: 1 + slice % 9 });
        assert!(neighbors.len() >= 2);
        pair_count += u32::from(neighbors.len() == 2);
        neighbors.iter().for_each(|&symbol| holder_counts[usize::from(symbol)] += 1);
    }
    // The distribution gives degree 2 a probability of 0.480.
    assert!((47_400..48_600).contains(&pair_count), "{pair_count} droplets of degree 2");
    let mean = holder_counts.iter().sum::<u32>() / 1024;
    assert!(holder_counts.iter().all(|count| count.abs_diff(mean) < 5 * mean.isqrt()), "{holder_counts:?}");
}
