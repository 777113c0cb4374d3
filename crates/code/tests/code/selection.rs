//! How an adversary chooses the sources that lie. `experiments/stalled-peel` compiles this file too.

use crate::adversary::{Attack, Selection};
use cistern_code::{DropletGraph, LossSearch, Offer};
use rand::prelude::*;

/// Returns whether each source lies, and whether each symbol is in the stopping set that the liars protect.
pub fn select_liars(
    attack: &Attack,
    graph: &DropletGraph,
    offers: &[Offer],
    rng: &mut impl Rng,
) -> (Vec<bool>, Vec<bool>) {
    let slices: Vec<_> =
        offers.iter().filter(|offer| offer.droplet.slot == 0).map(|offer| offer.droplet.slice).collect();
    let search = LossSearch::new(graph, &slices);
    let sources = 0..slices.len();
    let mut is_liar: Vec<bool> = sources.clone().map(|source| source < attack.liar_count).collect();
    is_liar.shuffle(rng);
    match attack.selection {
        Selection::Random => {}
        Selection::StoppingSet(swap_count) => {
            let mut draw_source = || rng.random_range(sources.clone());
            search.minimize_peeling(&mut is_liar, (0..swap_count).map(|_| (draw_source(), draw_source())));
        }
        Selection::RarestSymbols => {
            let covered = search.cover_rarest_symbols(attack.liar_count);
            is_liar = sources.map(|source| covered.contains(&source)).collect();
        }
    }
    let stopping_set = search.find_stopping_set(&is_liar);
    (is_liar, stopping_set)
}
