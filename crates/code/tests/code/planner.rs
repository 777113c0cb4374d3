use cistern_code::{PeelGraph, PlanStep};
use proptest::prelude::*;
use std::collections::BTreeSet;

const SYMBOL_COUNT: u16 = 24;

fn build_graph(droplets: &[Vec<u16>]) -> PeelGraph {
    let mut graph = PeelGraph::new(SYMBOL_COUNT);
    for (index, neighbors) in (0..).zip(droplets) {
        assert_eq!(graph.add_droplet(neighbors), index);
    }
    graph
}

proptest! {
    #[test]
    fn a_plan_is_a_valid_peel_of_every_reachable_target(
        droplets in prop::collection::vec(prop::collection::btree_set(0..SYMBOL_COUNT, 1..4).prop_map(Vec::from_iter), 0..70),
        costs in prop::collection::vec(prop::option::weighted(0.9, any::<u32>()), 70),
        mut known in prop::collection::btree_set(0..SYMBOL_COUNT, 0..5),
        targets in prop::option::of(prop::collection::vec(0..SYMBOL_COUNT, 0..4)),
    ) {
        let mut graph = build_graph(&droplets);
        known.iter().for_each(|&symbol| graph.mark_known(symbol, |_| {}));
        let plan = graph.plan_peel(targets.as_deref(), |droplet| costs[droplet as usize]);
        for PlanStep { droplet, symbol } in plan.steps {
            prop_assert!(costs[droplet as usize].is_some());
            prop_assert_eq!(graph.get_singleton(droplet), Some(symbol));
            graph.mark_known(symbol, |_| {});
        }
        for _ in 0..SYMBOL_COUNT {
            for (neighbors, _) in droplets.iter().zip(&costs).filter(|(_, cost)| cost.is_some()) {
                if neighbors.iter().filter(|symbol| !known.contains(symbol)).count() == 1 {
                    known.extend(neighbors);
                }
            }
        }
        let targets = targets.unwrap_or((0..SYMBOL_COUNT).collect());
        prop_assert!(targets.iter().all(|target| graph.is_known(*target) == known.contains(target)));
        prop_assert_eq!(plan.is_complete, targets.iter().all(|target| known.contains(target)));
    }
}

#[test]
fn a_targeted_plan_is_the_cheapest_closure() {
    let graph = build_graph(&[vec![0], vec![0, 1], vec![1, 2], vec![2], vec![9]]);
    let list_droplets = |direct_cost| -> Vec<u32> {
        let plan = graph.plan_peel(Some(&[2]), |droplet| Some(if droplet == 3 { direct_cost } else { 10 }));
        plan.steps.iter().map(|step| step.droplet).collect()
    };
    assert_eq!(list_droplets(29), [3]);
    assert_eq!(list_droplets(31), [0, 1, 2]);
}

#[test]
fn each_new_singleton_is_reported_once() {
    let mut graph = build_graph(&[vec![0, 1], vec![0, 1, 2], vec![0]]);
    let mut singletons = BTreeSet::new();
    for symbol in [0, 0, 1, 2] {
        graph.mark_known(symbol, |droplet| assert!(singletons.insert((symbol, droplet))));
    }
    assert_eq!(singletons, BTreeSet::from([(0, 0), (1, 1)]));
    assert_eq!(graph.get_unknown_count(), 21);
}
