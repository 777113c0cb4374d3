//! Runs each attack on a stalled peel against one method. The results are in `journal/stalled-peel.md`.

#[path = "../../../crates/code/tests/code/adversary.rs"]
mod adversary;
mod algebraic;
#[path = "../../../crates/code/tests/code/selection.rs"]
mod selection;

use adversary::{Attack, Errors, Rebuild, SYMBOL_COUNT, Selection};
use algebraic::Downloads;
use clap::{Parser, ValueEnum};
use rayon::prelude::*;
use std::sync::atomic::Ordering;
use std::time::Instant;

#[derive(Clone, Copy, ValueEnum)]
enum Method {
    /// Peeling alone.
    Peel,
    /// The product's `Decoder::solve`.
    Combinations,
    /// Parity checks locate the errors.
    Syndromes,
    /// Gaussian elimination over random sets of sources.
    InformationSets,
}

/// Runs each attack on a stalled peel against one method, and prints median/maximum per epoch.
#[derive(Parser)]
struct Arguments {
    method: Method,
    /// Epochs per attack.
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u64).range(1..))]
    seed_count: u64,
    /// Steps of the adversary's search for a stopping set.
    #[arg(long, default_value_t = 60_000)]
    swap_count: usize,
    /// Tells the method which sources withheld droplets, through `Offer::suspicion`.
    #[arg(long)]
    reports_suspicion: bool,
    /// Runs only the attacks whose table row contains this text.
    #[arg(long, default_value = "")]
    filter: String,
}

fn list_attacks(swap_count: usize, reports_suspicion: bool) -> Vec<Attack> {
    let base = Attack {
        honest_count: 120,
        liar_count: 0,
        hidden_liar_count: 0,
        selection: Selection::Random,
        errors: Errors::Independent,
        reports_suspicion,
    };
    let mut attacks = [120, 100, 90].map(|honest_count| Attack { honest_count, ..base }).to_vec();
    for selection in [Selection::StoppingSet(swap_count), Selection::RarestSymbols] {
        for hidden_liar_count in [0, 10, 15] {
            let errors = [
                Errors::Independent,
                Errors::Identical,
                Errors::LowRank(8),
                Errors::LowRank(12),
                Errors::LowRank(16),
                Errors::LowRank(32),
                Errors::FalseEpoch(1),
                Errors::FalseEpoch(1024),
            ];
            let liar_count = 80 - hidden_liar_count;
            attacks.extend(errors.map(|errors| Attack {
                liar_count,
                hidden_liar_count,
                selection,
                errors,
                ..base
            }));
        }
    }
    attacks
}

/// Returns whether the epoch was rebuilt, and the values of the report's columns.
fn run_epoch(method: Method, attack: Attack, seed: u64) -> (bool, [f64; 4]) {
    let (mut rebuild, mut downloads) = (Rebuild::new(attack, seed), Downloads::default());
    let start = Instant::now();
    let is_rebuilt = rebuild.run_with(|rebuild| match method {
        Method::Peel => false,
        Method::Combinations => rebuild.solve_with_decoder(),
        Method::Syndromes => downloads.solve_by_syndromes(rebuild),
        Method::InformationSets => downloads.solve_by_information_sets(rebuild),
    });
    assert!(rebuild.rejected.is_subset(&rebuild.corrupt_sources), "an honest source was rejected");
    assert!(!is_rebuilt || rebuild.rejected == rebuild.corrupt_sources, "a culprit was not rejected");
    let per_symbol = |count: usize| count as f64 / f64::from(SYMBOL_COUNT);
    let verifications = per_symbol(rebuild.epoch.verification_count.load(Ordering::Relaxed));
    (
        is_rebuilt,
        [
            per_symbol(rebuild.download_count),
            rebuild.solver_fetch_count as f64,
            verifications,
            start.elapsed().as_secs_f64(),
        ],
    )
}

fn main() {
    let Arguments { method, seed_count, swap_count, reports_suspicion, filter } = Arguments::parse();
    println!(
        "| Honest + withholding + hidden | Selection | Errors | Rebuilt | Download ratio | Solver fetches | Hashes per symbol | Seconds |"
    );
    for attack in list_attacks(swap_count, reports_suspicion) {
        let Attack { honest_count, liar_count, hidden_liar_count, selection, errors, .. } = attack;
        let label =
            format!("{honest_count} + {liar_count} + {hidden_liar_count} | {selection:?} | {errors:?}");
        if !label.contains(&filter) {
            continue;
        }
        let outcomes: Vec<_> =
            (0..seed_count).into_par_iter().map(|seed| run_epoch(method, attack, seed)).collect();
        let rebuilt_count = outcomes.iter().filter(|(is_rebuilt, _)| *is_rebuilt).count();
        print!("| {label} | {rebuilt_count}/{seed_count} |");
        for (column, precision) in [2, 0, 2, 2].into_iter().enumerate() {
            let mut values: Vec<f64> = outcomes.iter().map(|(_, values)| values[column]).collect();
            values.sort_by(f64::total_cmp);
            print!(" {:.precision$}/{:.precision$} |", values[values.len() / 2], values[values.len() - 1]);
        }
        println!();
    }
}
