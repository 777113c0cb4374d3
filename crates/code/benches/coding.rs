//! Throughput of the coding path on one default epoch: 256 MiB of 2 MB blocks.
#![allow(missing_docs, reason = "criterion's macros define undocumented functions")]

#[allow(dead_code, reason = "shared with the tests")]
#[path = "../tests/code/fixture.rs"]
mod fixture;

use cistern_code::{
    BufferPool, DROPLET_HASHES_BYTES, Decoder, DropletId, EpochLayout, EpochSummary, LayoutError, Offer,
    PeelGraph, ProvenBody, SLICE_DROPLET_COUNT, SliceEncoder, SliceHasher, SymbolBuilder, VerifiedDroplet,
    compute_slice_hashes,
};
use criterion::{BatchSize, Criterion, SamplingMode, Throughput, criterion_group, criterion_main};
use fixture::TestEpoch;

const BLOCK_BYTES: usize = 2_000_000;
const BLOCK_COUNT: usize = 135;
const PEER_COUNT: u32 = 300;
/// Enough for full rank, and far too few to peel.
const STALLED_PEER_COUNT: u32 = 90;

fn list_droplets(slice_count: u32) -> impl Iterator<Item = DropletId> {
    (0..slice_count).flat_map(DropletId::list_slice)
}

fn hash_slices(
    epoch: &TestEpoch,
    slice_count: u32,
    max_stripe_bytes: usize,
    pool: &BufferPool,
) -> Vec<[u8; DROPLET_HASHES_BYTES]> {
    let mut hasher = SliceHasher::new(epoch.layout.clone());
    for (height, body) in (0..).zip(&epoch.bodies) {
        hasher.add_body(&ProvenBody::new(&epoch.layout, height, body).unwrap());
    }
    let read_range = |height, offset, output: &mut [u8]| {
        output.copy_from_slice(&epoch.bodies[height as usize][offset as usize..][..output.len()]);
        Ok::<_, LayoutError>(())
    };
    hasher.finish(&Vec::from_iter(0..slice_count), max_stripe_bytes, pool, read_range).unwrap()
}

fn encode_droplets(
    epoch: &TestEpoch,
    droplets: impl Iterator<Item = DropletId>,
    pool: &BufferPool,
) -> Vec<VerifiedDroplet> {
    let mut encoder = SliceEncoder::new(epoch.layout.get_graph(), droplets, pool);
    epoch.symbols.iter().for_each(|symbol| encoder.add_symbol(symbol));
    encoder.finish().unwrap()
}

/// Returns the droplets of a lowest-degree-first peel, in order.
fn plan_rebuild(layout: &EpochLayout) -> Vec<DropletId> {
    let offers: Vec<DropletId> = list_droplets(PEER_COUNT).collect();
    let mut graph = PeelGraph::new(layout.get_symbol_count());
    for &droplet in &offers {
        graph.add_droplet(&layout.get_graph().get_neighbors(droplet));
    }
    let plan = graph.plan_peel(None, |droplet| Some(graph.get_neighbors(droplet).len() as u32));
    plan.steps.iter().map(|step| offers[step.droplet as usize]).collect()
}

fn solve_epoch(epoch: &TestEpoch, droplets: &[VerifiedDroplet], pool: &BufferPool) {
    let build_offer = |droplet: DropletId| Offer { droplet, source: droplet.slice.into(), suspicion: 0 };
    let offers: Vec<Offer> = droplets.iter().map(|droplet| build_offer(droplet.get_id())).collect();
    let mut decoder = Decoder::new(epoch.layout.get_graph().clone(), epoch.layout.clone(), pool);
    while !decoder.is_complete() {
        let result = decoder.solve(&offers);
        assert!(!result.events.is_empty() || !result.needed.is_empty(), "the offers do not have full rank");
        for (id, source) in result.needed {
            decoder.add_droplet(
                id,
                source,
                pool.take_copy(&droplets[(id.slice * SLICE_DROPLET_COUNT + id.slot) as usize]),
            );
        }
    }
}

fn measure_coding(criterion: &mut Criterion) {
    let epoch = TestEpoch::from_lengths(1024, &[BLOCK_BYTES; BLOCK_COUNT]);
    let (layout, pool) = (&epoch.layout, BufferPool::new());
    let create_encoder = || SliceEncoder::new(layout.get_graph(), list_droplets(1), &pool);

    criterion.bench_function("layout", |bencher| {
        let headers = Vec::from_iter(
            layout.get_heights().map(|height| layout.load_header(height).unwrap().into_owned()),
        );
        bencher.iter(|| EpochLayout::new(&epoch.genesis, headers.clone()))
    });
    criterion.bench_function("expand 300 slices", |bencher| {
        bencher.iter(|| {
            list_droplets(PEER_COUNT)
                .map(|droplet| layout.get_graph().get_neighbors(droplet).len())
                .sum::<usize>()
        })
    });
    criterion.bench_function("expand and plan 300 slices", |bencher| bencher.iter(|| plan_rebuild(layout)));

    let mut group = criterion.benchmark_group("epoch");
    group
        .sample_size(10)
        .sampling_mode(SamplingMode::Flat)
        .throughput(Throughput::BytesDecimal((BLOCK_BYTES * BLOCK_COUNT) as u64));
    let planned = encode_droplets(&epoch, plan_rebuild(layout).into_iter(), &pool);
    for (name, has_encoder) in [("decode", false), ("decode and encode a slice", true)] {
        let copy_payloads =
            || planned.iter().map(|droplet| (droplet.get_id(), pool.take_copy(droplet))).collect::<Vec<_>>();
        let decode = |payloads| {
            let mut decoder = Decoder::new(layout.get_graph().clone(), layout.clone(), &pool);
            if has_encoder {
                decoder.set_encoder(create_encoder());
            }
            for (droplet, payload) in payloads {
                decoder.add_droplet(droplet, 0, payload);
            }
            assert!(decoder.is_complete());
        };
        group.bench_function(name, |bencher| {
            bencher.iter_batched(copy_payloads, decode, BatchSize::PerIteration)
        });
    }
    let offered = encode_droplets(&epoch, list_droplets(STALLED_PEER_COUNT), &pool);
    group.bench_function(format!("solve from {STALLED_PEER_COUNT} slices"), |bencher| {
        bencher.iter(|| solve_epoch(&epoch, &offered, &pool))
    });
    group.bench_function("import", |bencher| {
        bencher.iter(|| {
            let (mut builder, mut encoder) = (SymbolBuilder::new(layout.clone(), &pool), create_encoder());
            for (height, body) in (0..).zip(&epoch.bodies) {
                builder.add_body(height, body, |symbol| encoder.add_symbol(&symbol)).unwrap();
            }
            builder.finish(|symbol| encoder.add_symbol(&symbol)).unwrap();
            encoder.finish().unwrap()
        })
    });
    let summary = EpochSummary {
        index: 0,
        first_height: 0,
        last_height: BLOCK_COUNT as u64 - 1,
        body_bytes: (BLOCK_BYTES * BLOCK_COUNT) as u64,
        last_block_id: layout.get_last_block_id(),
    };
    group.bench_function("manifest", |bencher| {
        bencher.iter(|| compute_slice_hashes(&epoch.genesis, &summary, &epoch.symbols, &pool).unwrap())
    });
    for stripe_mib in [4, 16, 48] {
        group.bench_function(format!("hash 270 slices in {stripe_mib} MiB"), |bencher| {
            bencher.iter(|| hash_slices(&epoch, 270, stripe_mib << 20, &pool))
        });
    }
    for slice_count in [1, 4, 5, 270, 1024] {
        group.bench_function(format!("encode {slice_count} slices"), |bencher| {
            bencher.iter(|| encode_droplets(&epoch, list_droplets(slice_count), &pool))
        });
    }
}

criterion_group!(benches, measure_coding);
criterion_main!(benches);
