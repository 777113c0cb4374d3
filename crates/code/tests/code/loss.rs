use cistern_code::{DropletGraph, LossSearch, SliceId};
use cistern_ledger::{BlockId, ChainId};
use rand::prelude::*;
use rand_xoshiro::Xoshiro256PlusPlus;

#[test]
fn a_searched_loss_of_80_in_200_slices_stalls_peeling_before_half_of_the_symbols() {
    let graph = DropletGraph::new(ChainId([1; 32]), BlockId([2; 32]), 1024);
    let search = LossSearch::new(&graph, &(0..200).collect::<Vec<SliceId>>());
    let count_unknown = |is_lost: &[bool]| {
        search.find_stopping_set(is_lost).into_iter().filter(|&is_unknown| is_unknown).count()
    };
    assert_eq!(count_unknown(&[false; 200]), 0);

    let mut is_lost: Vec<bool> = (0..200).map(|holder| holder < 80).collect();
    assert!(count_unknown(&is_lost) < 64, "an arbitrary loss must leave peeling almost complete");
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(0);
    let swaps = (0..5000).map(|_| (rng.random_range(0..200), rng.random_range(0..200)));
    search.minimize_peeling(&mut is_lost, swaps);
    assert_eq!(is_lost.iter().filter(|&&is_lost| is_lost).count(), 80);
    assert!(count_unknown(&is_lost) > 512);
}
