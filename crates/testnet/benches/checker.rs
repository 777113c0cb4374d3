//! The rates at which bodies are regenerated and a block stream is checked.

use std::io::{self, Write};
use std::thread;

use cistern_node::internal::PipeRelay;
use cistern_scenario::chain::TrueChain;
use cistern_scenario::spec::Scenario;
use cistern_testnet::checker::{OutputProgress, check_output};
use criterion::{Criterion, Throughput, criterion_group, criterion_main};

const SCENARIO: &str = r#"
timeout_s = 1
group = [{ name = "honest", count = 1, state = "stored" }]
ledger = { tail_bytes = "256 MB", block_bytes = "2 MB", block_interval_ms = 5000 }
"#;
/// The capacity that a node gives its output pipe.
const PIPE_BYTES: usize = 1 << 20;

fn measure_checker(criterion: &mut Criterion) {
    let chain = TrueChain::generate(1, &Scenario::parse(SCENARIO).unwrap().ledger).unwrap();
    let heights = 0..chain.get_block_count();
    let mut stream = Vec::new();
    heights.clone().for_each(|height| chain.write_record(height, &mut stream));

    let mut group = criterion.benchmark_group("checker");
    group.throughput(Throughput::BytesDecimal(stream.len() as u64)).sample_size(10);
    group.bench_function("generate", |bencher| {
        let mut body = vec![0; 2_000_000];
        bencher.iter(|| {
            heights.clone().for_each(|height| chain.get_bodies().open_body(height).fill_bytes(&mut body))
        });
    });
    group.bench_function("check_memory", |bencher| {
        bencher.iter(|| check_output(&chain, &OutputProgress::new(heights.clone()), &stream[..]).unwrap());
    });
    group.bench_function("check_pipe", |bencher| {
        bencher.iter(|| {
            let (reader, mut writer) = io::pipe().unwrap();
            rustix::pipe::fcntl_setpipe_size(&writer, PIPE_BYTES).unwrap();
            let (stream, progress) = (&stream, OutputProgress::new(heights.clone()));
            thread::scope(|scope| {
                scope.spawn(move || writer.write_all(stream).unwrap());
                check_output(&chain, &progress, PipeRelay::new(reader).unwrap()).unwrap();
            });
            assert_eq!(progress.get_next_height(), heights.end);
        });
    });
}

criterion_group!(benches, measure_checker);
criterion_main!(benches);
