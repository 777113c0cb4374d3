//! Reports the bytes and peers that the textbook collector and a planned fetch need for one epoch.

mod collectors;
mod network;

use anyhow::{Context, Result};
use clap::Parser;
use collectors::{Usage, collect_planned, collect_textbook};
use network::{Network, Peer};
use rand::SeedableRng;
use rand_xoshiro::Xoshiro256PlusPlus;

type Collector = fn(&Network, &[Peer]) -> Option<Usage>;

/// Reports the bytes and peers that the textbook collector and a planned fetch need for one epoch.
#[derive(Parser)]
struct Arguments {
    /// Body bytes of the epoch. All 1,024 slices are held in memory, which takes 12 times as much.
    #[arg(long, default_value_t = 32 << 20)]
    epoch_bytes: u64,
    /// Rebuilds per row, each meeting the peers in another order.
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u64).range(1..))]
    trial_count: u64,
    #[arg(long, default_value_t = 0)]
    seed: u64,
}

fn format_quantiles(values: impl Iterator<Item = f64>, precision: usize) -> String {
    let mut values: Vec<f64> = values.collect();
    values.sort_by(f64::total_cmp);
    let get_percentile = |percent: usize| values[(values.len() * percent).div_ceil(100) - 1];
    format!("{:.precision$} / {:.precision$}", get_percentile(50), get_percentile(99))
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(arguments.seed);
    let network = Network::new(arguments.epoch_bytes, &mut rng)?;
    let droplet_share = network.layout.get_symbol_bytes() as f64 / network.body_bytes as f64;
    println!(
        "| Collector | Liars | Downloaded / body bytes, p50 / p99 | Peers met, p50 / p99 |\n| --- | --- | --- | --- |"
    );
    for (liars, liar_fraction) in [("none", 0.0), ("a third", 1.0 / 3.0)] {
        let trials: Vec<_> =
            (0..arguments.trial_count).map(|_| network.draw_peers(liar_fraction, &mut rng)).collect();
        for (name, collect) in [("textbook", collect_textbook as Collector), ("planned", collect_planned)] {
            let usages: Option<Vec<Usage>> = trials.iter().map(|peers| collect(&network, peers)).collect();
            let usages = usages.with_context(|| format!("the {name} collector ran out of peers"))?;
            let ratios =
                format_quantiles(usages.iter().map(|usage| usage.droplet_count as f64 * droplet_share), 3);
            let peer_counts = format_quantiles(usages.iter().map(|usage| usage.peer_count as f64), 0);
            println!("| {name} | {liars} | {ratios} | {peer_counts} |");
        }
    }
    Ok(())
}
