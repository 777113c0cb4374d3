//! Decoding speed on one core: Cistern with verification, and two erasure coding libraries without.
//!
//! The libraries decode from repair symbols only, as they would from randomly chosen peers. They get every
//! advantage otherwise: any stripe size, and one stripe that stays in the CPU cache.
//!
//! With the argument `workloads` it times only Cistern, on several epoch and block sizes.

#[expect(dead_code, reason = "shared with the tests of cistern-code")]
#[path = "../../../crates/code/tests/code/fixture.rs"]
mod fixture;

use std::hint::black_box;
use std::time::{Duration, Instant};

use cistern_code::{BufferPool, Decoder, DropletId, PeelGraph, SliceEncoder};
use fixture::{TestEpoch, generate_body};
use rand::SeedableRng;
use rand_distr::{Distribution, LogNormal};
use rand_xoshiro::Xoshiro256PlusPlus;
use raptorq::{ObjectTransmissionInformation, SourceBlockDecoder, SourceBlockEncoder};
use reed_solomon_simd::ReedSolomonDecoder;

/// A node stores one symbol or more of each stripe, so a slice of 1.2% needs at least 86 of them.
const SYMBOL_COUNTS: [usize; 4] = [86, 128, 256, 1024];
const SYMBOL_SIZES: [usize; 5] = [1 << 10, 4 << 10, 16 << 10, 32 << 10, (64 << 10) - 64];
/// The honest peers of `scenarios/fat-pipe.toml`.
const PEER_COUNT: u32 = 180;
const MIN_MEASURED_TIME: Duration = Duration::from_millis(150);

/// Repeats `decode`, which returns the time of its decoding alone, and returns the median rate in GB/s.
fn measure_rate(byte_count: usize, mut decode: impl FnMut() -> Duration) -> f64 {
    let mut times = Vec::new();
    while times.len() < 3 || times.iter().sum::<Duration>() < MIN_MEASURED_TIME {
        times.push(decode());
    }
    times.sort();
    byte_count as f64 / 1e9 / times[times.len() / 2].as_secs_f64()
}

/// Returns the body lengths of one epoch. Skewed lengths are log-normal with a median of `max_block_bytes / 16`.
fn list_body_lengths(epoch_bytes: usize, max_block_bytes: usize, is_skewed: bool) -> Vec<usize> {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(0);
    let distribution = LogNormal::new((max_block_bytes as f64 / 16.0).ln(), 1.2).expect("sigma is finite");
    let (mut lengths, mut total_bytes) = (Vec::new(), 0);
    while total_bytes < epoch_bytes {
        let length = if is_skewed { distribution.sample(&mut rng) as usize } else { max_block_bytes };
        lengths.push(length.min(max_block_bytes));
        total_bytes += length.min(max_block_bytes);
    }
    lengths
}

/// `encodes_slice` adds what a rebuilding node also does: it encodes its own slice from the new symbols.
fn measure_cistern(body_lengths: &[usize], encodes_slice: bool) -> f64 {
    let epoch = TestEpoch::from_lengths(1024, body_lengths);
    let (graph, pool) = (epoch.layout.get_graph(), BufferPool::new());
    let offers: Vec<DropletId> = (0..PEER_COUNT).flat_map(DropletId::list_slice).collect();
    let mut peel_graph = PeelGraph::new(graph.get_symbol_count());
    offers.iter().for_each(|&offer| _ = peel_graph.add_droplet(&graph.get_neighbors(offer)));
    let plan = peel_graph.plan_peel(None, |index| Some(peel_graph.get_neighbors(index).len() as u32));
    let mut encoder =
        SliceEncoder::new(graph, plan.steps.iter().map(|step| offers[step.droplet as usize]), &pool);
    epoch.symbols.iter().for_each(|symbol| encoder.add_symbol(symbol));
    let droplets = encoder.finish().expect("every symbol was added");
    measure_rate(body_lengths.iter().sum(), || {
        let payloads: Vec<_> =
            droplets.iter().map(|droplet| (droplet.get_id(), pool.take_copy(droplet))).collect();
        let started_at = Instant::now();
        let mut decoder = Decoder::new(graph.clone(), epoch.layout.clone(), &pool);
        if encodes_slice {
            decoder.set_encoder(SliceEncoder::new(graph, DropletId::list_slice(PEER_COUNT), &pool));
        }
        payloads.into_iter().for_each(|(id, payload)| _ = decoder.add_droplet(id, 0, payload));
        black_box(decoder.take_encoder().map(|encoder| encoder.finish().expect("every symbol was added")));
        let elapsed = started_at.elapsed();
        assert!(decoder.is_complete(), "the planned droplets did not decode");
        elapsed
    })
}

fn measure_raptorq(symbol_count: usize, symbol_bytes: usize) -> f64 {
    let stripe = generate_body(0, symbol_count * symbol_bytes);
    let config = ObjectTransmissionInformation::new(stripe.len() as u64, symbol_bytes as u16, 1, 1, 8);
    let packets = SourceBlockEncoder::new(0, &config, &stripe).repair_packets(0, symbol_count as u32 + 2);
    measure_rate(stripe.len(), || {
        let (packets, started_at) = (packets.clone(), Instant::now());
        let decoded = SourceBlockDecoder::new(0, &config, stripe.len() as u64).decode(packets);
        let elapsed = started_at.elapsed();
        assert!(decoded.as_deref() == Some(&stripe[..]), "raptorq decoded other bytes");
        elapsed
    })
}

fn measure_reed_solomon(symbol_count: usize, symbol_bytes: usize) -> f64 {
    let stripe = generate_body(0, symbol_count * symbol_bytes);
    let shards = reed_solomon_simd::encode(symbol_count, symbol_count, stripe.chunks(symbol_bytes)).unwrap();
    let mut decoder = ReedSolomonDecoder::new(symbol_count, symbol_count, symbol_bytes).unwrap();
    measure_rate(stripe.len(), || {
        let started_at = Instant::now();
        shards
            .iter()
            .enumerate()
            .for_each(|(index, shard)| decoder.add_recovery_shard(index, shard).unwrap());
        let decoded = decoder.decode().unwrap();
        let elapsed = started_at.elapsed();
        let symbols = decoded.restored_original_iter().map(|(_, symbol)| symbol);
        assert!(symbols.eq(stripe.chunks(symbol_bytes)), "reed-solomon-simd decoded other bytes");
        elapsed
    })
}

/// Prints the best rate of a library over all stripe sizes, and returns it.
fn report_best_rate(name: &str, measure: fn(usize, usize) -> f64) -> f64 {
    let stripes = SYMBOL_COUNTS.into_iter().flat_map(|count| SYMBOL_SIZES.map(|size| (count, size)));
    let rates = stripes.map(|(count, size)| (measure(count, size), count, size));
    let (rate, count, size) =
        rates.max_by(|left, right| left.0.total_cmp(&right.0)).expect("stripes is not empty");
    println!("{name:<18} {rate:5.2} GB/s unverified, at {count} symbols of {size} bytes");
    rate
}

fn report_workloads() {
    for epoch_mib in [256, 32] {
        for (max_block_bytes, is_skewed) in [(2_000_000, false), (2_000_000, true), (20_000, true)] {
            let lengths = list_body_lengths(epoch_mib << 20, max_block_bytes, is_skewed);
            println!(
                "{epoch_mib:3} MiB epoch, {:6} blocks: {:5.2} GB/s, {:5.2} with a slice",
                lengths.len(),
                measure_cistern(&lengths, false),
                measure_cistern(&lengths, true)
            );
        }
    }
}

fn main() {
    if std::env::args().nth(1).is_some_and(|argument| argument == "workloads") {
        return report_workloads();
    }
    let library_rate = report_best_rate("raptorq", measure_raptorq)
        .max(report_best_rate("reed-solomon-simd", measure_reed_solomon));
    let rate = measure_cistern(&list_body_lengths(256 << 20, 2_000_000, false), false);
    println!(
        "{:<18} {rate:5.2} GB/s verified, {:.2} times the faster library",
        "cistern",
        rate / library_rate
    );
}

#[test]
fn every_decoder_restores_its_input() {
    // Each measurement asserts on the decoded bytes.
    measure_cistern(&list_body_lengths(8 << 20, 2_000_000, true), true);
    measure_raptorq(SYMBOL_COUNTS[0], SYMBOL_SIZES[0]);
    measure_reed_solomon(SYMBOL_COUNTS[0], SYMBOL_SIZES[0]);
}
