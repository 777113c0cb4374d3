//! Prints the tables of `docs/durability.md` and `journal/sixty-percent-promise.md`.

mod bound;
mod codeword;
mod draws;
mod logarithm;

use bound::{PRODUCT_MIX, RankBound, SliceMix, count_survivors};
use cistern_code::{DropletGraph, DropletId, LossSearch, PeelGraph, SliceId};
use cistern_ledger::{BlockId, ChainId, CodingParameters};
use cistern_protocol::{Tally, count_required_slices, is_loss_tolerated};
use clap::Parser;
use codeword::Codewords;
use draws::Draws;
use logarithm::sum_logarithms;
use rand::prelude::*;
use rand_xoshiro::Xoshiro256PlusPlus;
use rayon::prelude::*;

/// The promise counts as holding below this probability that any epoch can be destroyed.
const MAX_FAILURE_PROBABILITY: f64 = 1e-9;
const SYMBOL_COUNT: u16 = 1024;
const ID_COUNT: usize = 1024;
const SAVED_SLICE_COUNT: usize = 200;

/// Bounds the probability that a chosen 40% loss destroys any of 55,000 epochs, and attacks real graphs.
#[derive(Parser)]
enum Command {
    /// The bound by network size.
    Sizes,
    /// The bound for nodes with random slice ids, with fixed thresholds and with the product's rule.
    Nodes,
    /// The bound at the product's threshold, however the duplicates are distributed.
    Duplicates,
    /// The bound for other slice mixes.
    Mixes,
    /// The bound for other values of `symbol_count` and `slice_count`.
    Parameters,
    /// The largest sets of slices found that cannot rebuild an epoch.
    Codewords {
        /// Graphs per search.
        #[arg(long, default_value_t = 64)]
        graph_count: u64,
    },
    /// The best of many last block ids, against the bound's prediction.
    Grind {
        #[arg(long, default_value_t = 100_000)]
        graph_count: u64,
    },
    /// The stopping sets that a search finds.
    StoppingSets {
        #[arg(long, default_value_t = 16, value_parser = clap::value_parser!(u64).range(1..))]
        graph_count: u64,
    },
}

fn format_bound(log_probability: f64) -> String {
    let exponent = log_probability / 10_f64.ln();
    if exponent == f64::NEG_INFINITY {
        return "0".to_string();
    }
    if exponent >= -0.01 {
        return "none".to_string();
    }
    format!("{:.1}e{}", 10_f64.powf(exponent - exponent.floor()), exponent.floor())
}

/// Returns the least count from which `compute_bound` stays acceptable. The bound is not monotonic, because 40% is
/// rounded down, so five consecutive counts must pass.
fn find_min_count(compute_bound: impl Fn(usize) -> f64) -> String {
    let is_acceptable = |count| compute_bound(count) <= MAX_FAILURE_PROBABILITY.ln();
    let counts: Vec<usize> = (100..900).collect();
    let index = counts.partition_point(|&count| !(count..count + 5).all(is_acceptable));
    counts.get(index).map_or("over 900".to_string(), usize::to_string)
}

fn print_sizes() {
    let bound = RankBound::new(SYMBOL_COUNT, PRODUCT_MIX);
    let bound_slices = |count| bound.bound_distinct_slices(count, count_survivors(count));
    println!("| Distinct slices | Bound |");
    for count in [175, 180, 187, 190, 200, 225, 250, 300, 400, 1000] {
        println!("| {count} | {} |", format_bound(bound_slices(count)));
    }
    println!("| least | {} |", find_min_count(bound_slices));
    println!("\n| Survivors of {SAVED_SLICE_COUNT} slices | Bound |");
    for count in [110, 112, 115, 116, 120, 134] {
        println!("| {count} | {} |", format_bound(bound.bound_distinct_slices(SAVED_SLICE_COUNT, count)));
    }
}

fn get_required_count(duplicate_count: usize) -> usize {
    count_required_slices(&CodingParameters::default(), duplicate_count as u32) as usize
}

fn print_nodes() {
    let bound = RankBound::new(SYMBOL_COUNT, PRODUCT_MIX);
    // The second count stands for a draw that false claims steer to half of the ids.
    for id_count in [ID_COUNT, ID_COUNT / 2] {
        let draws = Draws::new(1000, id_count);
        println!("| Nodes among {id_count} ids | Saved at 200 slices | at 220 | By the product's rule |");
        for node_count in [220, 235, 250, 260, 290, 320, 360, 400, 440, 480, 520, 600, 1000] {
            let terms = draws.bound_nodes(&bound, node_count);
            let rules: [fn(usize) -> usize; 3] = [|_| 200, |_| 220, get_required_count];
            let bounds = rules.map(|get_minimum| {
                let saved_counts = (0..terms.len()).filter(|&count| count >= get_minimum(node_count - count));
                format_bound(sum_logarithms(saved_counts.map(|count| terms[count])))
            });
            println!("| {node_count} | {} |", bounds.join(" | "));
        }
    }
}

/// The bound at the fewest slices that are saved with `duplicate_count` duplicates, which all survive, if
/// `is_loss_tolerated` does not hold.
fn bound_duplicates(bound: &RankBound, duplicate_count: usize) -> f64 {
    let excess_count = duplicate_count.saturating_sub(SAVED_SLICE_COUNT / 2) as u32;
    let tally = Tally { duplicate_count: duplicate_count as u32, excess_count, ..Tally::default() };
    let slice_count = tally.get_required_count(&CodingParameters::default()) as usize;
    bound.bound_distinct_slices(slice_count, count_survivors(slice_count + duplicate_count) - duplicate_count)
}

fn print_duplicates() {
    let bound = RankBound::new(SYMBOL_COUNT, PRODUCT_MIX);
    println!("| Duplicates | Required slices | Bound |");
    for count in (0..=100).step_by(20) {
        println!(
            "| {count} | {} | {} |",
            get_required_count(count),
            format_bound(bound_duplicates(&bound, count))
        );
    }
    let log_probability = bound.bound_tolerated_holders(&CodingParameters::default());
    println!("\nAny distribution that is_loss_tolerated accepts: {}", format_bound(log_probability));
    println!(
        "\n| Nodes with random ids | Further holders of one id that are tolerated: least, median of 101 |"
    );
    for node_count in [400, 600, 1000, 1400, 2730, 26_667] {
        let mut counts = Vec::from_iter((0..101).map(|seed| count_tolerated_copies(node_count, seed)));
        counts.sort_unstable();
        println!("| {node_count} | {}, {} |", counts[0], counts[counts.len() / 2]);
    }
}

/// Returns the most holders that one id can gain beside `node_count` nodes with random ids.
fn count_tolerated_copies(node_count: u32, seed: u64) -> usize {
    let (mut rng, mut holder_counts) = (Xoshiro256PlusPlus::seed_from_u64(seed), [0; ID_COUNT]);
    (0..node_count).for_each(|_| holder_counts[rng.random_range(0..ID_COUNT)] += 1);
    Vec::from_iter(1..node_count).partition_point(|copy_count| {
        let mut holder_counts = holder_counts;
        holder_counts[0] += copy_count;
        is_loss_tolerated(&CodingParameters::default(), &holder_counts)
    })
}

fn print_mixes() {
    const ORDER_COUNT: u64 = 101;
    println!("| Mix | Bound at {SAVED_SLICE_COUNT} slices | Least slices | Median slices to peel |");
    for dense_count in 0..=5 {
        let mix = SliceMix { soliton_count: 11 - dense_count, dense_count };
        let bound = RankBound::new(SYMBOL_COUNT, mix);
        let bound_slices = |count| bound.bound_distinct_slices(count, count_survivors(count));
        let mut peel_counts: Vec<_> =
            (0..ORDER_COUNT).into_par_iter().map(|seed| count_slices_to_peel(mix, seed)).collect();
        peel_counts.sort_unstable();
        println!(
            "| 1 + {} + {dense_count} | {} | {} | {} |",
            mix.soliton_count,
            format_bound(bound_slices(SAVED_SLICE_COUNT)),
            find_min_count(bound_slices),
            peel_counts[peel_counts.len() / 2]
        );
    }
}

/// Returns how many random slices of `mix` peel an epoch without their dense droplets.
fn count_slices_to_peel(mix: SliceMix, seed: u64) -> usize {
    let (graph, slices, _) = draw_network(seed, ID_COUNT);
    let mut peel = PeelGraph::new(SYMBOL_COUNT);
    let is_peeled = |&slice: &SliceId| {
        peel.add_droplet(&graph.get_neighbors(DropletId { slice, slot: 0 }));
        // Slot 1 of ids beyond the network's supplies any number of independent soliton droplets.
        for index in 1..=mix.soliton_count as u32 {
            peel.add_droplet(
                &graph.get_neighbors(DropletId { slice: slice + index * ID_COUNT as u32, slot: 1 }),
            );
        }
        peel.plan_peel(None, |_| Some(0)).is_complete
    };
    slices.iter().position(is_peeled).expect("the plain copies of all ids peel") + 1
}

fn print_parameters() {
    println!("| symbol_count | Slices | Distinct copies | Two slices a copy | One copy for all |");
    let scaled_counts =
        [801, 1024, 1536, 2048, 4096, 16_384].map(|k| (k, (usize::from(k) * 200).div_ceil(1024)));
    for (symbol_count, count) in scaled_counts.into_iter().chain([(801, 200), (1280, 200)]) {
        let bound = RankBound::new(symbol_count, PRODUCT_MIX);
        let bounds = [
            bound.bound_distinct_slices(count, count_survivors(count)),
            bound.bound_shared_copies(count, 2),
            bound.bound_shared_copies(count, count),
        ];
        println!("| {symbol_count} | {count} | {} |", bounds.map(format_bound).join(" | "));
    }
    println!("\n| slice_count | Nodes that have 200 slices on average | Bound | Twice the nodes |");
    let bound = RankBound::new(SYMBOL_COUNT, PRODUCT_MIX);
    for id_count in [210, 256, 400, 512, 768, 1024] {
        let node_count =
            (-(id_count as f64) * (1.0 - SAVED_SLICE_COUNT as f64 / id_count as f64).ln()) as usize;
        let draws = Draws::new(2 * node_count, id_count);
        let bounds = [node_count, 2 * node_count]
            .map(|count| sum_logarithms(draws.bound_nodes(&bound, count).split_off(SAVED_SLICE_COUNT)));
        println!("| {id_count} | {node_count} | {} |", bounds.map(format_bound).join(" | "));
    }
}

/// Returns a random epoch's graph and `slice_count` distinct slice ids.
fn draw_network(seed: u64, slice_count: usize) -> (DropletGraph, Vec<SliceId>, Xoshiro256PlusPlus) {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
    let graph = DropletGraph::new(ChainId([1; 32]), BlockId(rng.random()), SYMBOL_COUNT);
    let slices = rand::seq::index::sample(&mut rng, ID_COUNT, slice_count);
    (graph, slices.into_iter().map(|slice| slice as SliceId).collect(), rng)
}

fn print_codewords(graph_count: u64) {
    const ORDER_COUNT: usize = 100;
    println!("| Slices | Needed | One symbol | Two symbols | Information sets |");
    for slice_count in [140, 150, 170, 200, 300] {
        let search_graph = |seed| {
            let (graph, slices, mut rng) = draw_network(seed, slice_count);
            let codewords = Codewords::new(&graph, &slices);
            let counts = (0..ORDER_COUNT).map(|_| codewords.search_information_set(&mut rng));
            [codewords.search_singles(), codewords.search_pairs(), counts.fold(0, usize::max)]
        };
        let [single, pair, set] = (0..graph_count)
            .into_par_iter()
            .map(search_graph)
            .reduce(|| [0; 3], |left, right| std::array::from_fn(|index| left[index].max(right[index])));
        println!("| {slice_count} | {} | {single} | {pair} | {set} |", count_survivors(slice_count));
    }
}

fn print_grind(graph_count: u64) {
    let (_, slices, _) = draw_network(0, SAVED_SLICE_COUNT);
    let search_graph = |seed| Codewords::new(&draw_network(seed, 0).0, &slices).search_singles();
    let counts: Vec<usize> = (0..graph_count).into_par_iter().map(search_graph).collect();
    let bound = RankBound::new(SYMBOL_COUNT, PRODUCT_MIX);
    println!("| Slices that miss one symbol | Graphs | Bound on their expected number |");
    for threshold in (70..=90).step_by(2) {
        let found_count = counts.iter().filter(|&&count| count >= threshold).count();
        let terms = (threshold..=SAVED_SLICE_COUNT)
            .map(|count| bound.count_sets_of_weight(SAVED_SLICE_COUNT, count, 1));
        let expected_count = sum_logarithms(terms).exp() * graph_count as f64;
        println!("| {threshold} or more | {found_count} | {expected_count:.2} |");
    }
}

fn print_stopping_sets(graph_count: u64) {
    const SWAP_COUNT: usize = 60_000;
    println!("| Slices | Unknown symbols after peeling: least, median, most |");
    for slice_count in [200, 250, 300, 400] {
        let search_graph = |seed| {
            let (graph, slices, mut rng) = draw_network(seed, slice_count);
            let search = LossSearch::new(&graph, &slices);
            let mut is_lost: Vec<_> =
                (0..slice_count).map(|index| index >= count_survivors(slice_count)).collect();
            let mut draw_index = || rng.random_range(0..slice_count);
            search.minimize_peeling(&mut is_lost, (0..SWAP_COUNT).map(|_| (draw_index(), draw_index())));
            search.find_stopping_set(&is_lost).into_iter().filter(|&is_unknown| is_unknown).count()
        };
        let mut sizes: Vec<usize> = (0..graph_count).into_par_iter().map(search_graph).collect();
        sizes.sort_unstable();
        println!("| {slice_count} | {}, {}, {} |", sizes[0], sizes[sizes.len() / 2], sizes[sizes.len() - 1]);
    }
}

fn main() {
    match Command::parse() {
        Command::Sizes => print_sizes(),
        Command::Nodes => print_nodes(),
        Command::Duplicates => print_duplicates(),
        Command::Mixes => print_mixes(),
        Command::Parameters => print_parameters(),
        Command::Codewords { graph_count } => print_codewords(graph_count),
        Command::Grind { graph_count } => print_grind(graph_count),
        Command::StoppingSets { graph_count } => print_stopping_sets(graph_count),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_tolerated_distribution_of_ids_holds_the_bound() {
        for (symbol_count, min_saved_slices) in
            [(801, 200), (1024, 200), (1025, 201), (2048, 400), (4096, 800)]
        {
            let coding = CodingParameters { symbol_count, min_saved_slices, ..CodingParameters::default() };
            let log_probability = RankBound::new(symbol_count, PRODUCT_MIX).bound_tolerated_holders(&coding);
            assert!(log_probability < MAX_FAILURE_PROBABILITY.ln(), "{symbol_count}: {log_probability}");
        }
    }

    #[test]
    fn exact_count_holds_the_bound_with_the_most_tolerated_holders_of_one_id() {
        let bound = RankBound::new(SYMBOL_COUNT, PRODUCT_MIX);
        for id_count in [200, 250, 300, 350, 400, 500, 600, 767, 768, 1024] {
            let is_tolerated = |copy_count: &usize| {
                let mut holder_counts = vec![1; id_count];
                holder_counts[0] += *copy_count as u32;
                is_loss_tolerated(&CodingParameters::default(), &holder_counts)
            };
            let copy_count = (0..).take_while(is_tolerated).last().unwrap();
            let survivor_count = count_survivors(id_count + copy_count) - copy_count;
            let log_probability = bound.bound_distinct_slices(id_count, survivor_count);
            assert!(log_probability < MAX_FAILURE_PROBABILITY.ln(), "{id_count}, {copy_count}");
        }
    }

    #[test]
    fn surcharge_for_excess_duplicates_holds_the_bound() {
        let bound = RankBound::new(SYMBOL_COUNT, PRODUCT_MIX);
        for duplicate_count in (101..=581).step_by(16) {
            assert!(
                bound_duplicates(&bound, duplicate_count) < MAX_FAILURE_PROBABILITY.ln(),
                "{duplicate_count}"
            );
        }
    }

    #[test]
    fn default_rule_holds_the_bound_with_any_duplicates_below_300_slices() {
        let bound = RankBound::new(SYMBOL_COUNT, PRODUCT_MIX);
        for duplicate_count in 0..=100 {
            assert!(
                bound_duplicates(&bound, duplicate_count) < MAX_FAILURE_PROBABILITY.ln(),
                "{duplicate_count}"
            );
        }
    }
}
