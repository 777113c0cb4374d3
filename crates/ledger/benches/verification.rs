//! Single-core throughput of header verification and of range proofs, beside their hashing floor.

use std::{hint::black_box, ops::Range};

use cistern_ledger::{
    CHECKPOINT_INTERVAL, ChainParameters, HeaderBatch, reference::ChainBuilder, verify_batch,
};
use criterion::{Criterion, Throughput, criterion_group, criterion_main};

const BODY_BYTES: u64 = 2_000_000;

fn measure_headers(criterion: &mut Criterion) {
    let parameters = ChainParameters::default();
    let mut builder = ChainBuilder::new(&parameters).unwrap();
    builder.append_header(0, 0, &[0; 32]);
    let cursor = builder.get_cursor().clone();
    let headers: Vec<_> = (1..=CHECKPOINT_INTERVAL)
        .map(|height| builder.append_header(height * parameters.block_interval_ms, 1000, &[height as u8; 32]))
        .collect();
    let last_header = headers.last().unwrap();
    let certificate = builder.certify_header(last_header);
    let batch = HeaderBatch::from_headers(&headers, vec![(last_header.height, certificate.clone())]).unwrap();
    let ledger = &*builder.get_genesis().ledger;
    let mut group = criterion.benchmark_group("headers");
    group.throughput(Throughput::Elements(CHECKPOINT_INTERVAL));
    group.bench_function("verify_batch", |bencher| {
        bencher.iter(|| verify_batch(ledger, &cursor, black_box(&batch), |_| None).unwrap());
    });
    group.bench_function("verify_certificate", |bencher| {
        bencher.iter(|| ledger.verify_certificate(&cursor.validators, last_header, &certificate).unwrap());
    });
}

fn measure_large_certificates(criterion: &mut Criterion) {
    let mut builder =
        ChainBuilder::new(&ChainParameters { validator_count: 151, ..Default::default() }).unwrap();
    let records =
        Vec::from_iter((0..64).map(|height| builder.append_block(height, Default::default(), true)));
    let (ledger, mut records) = (&*builder.get_genesis().ledger, records.iter().cycle());
    criterion.bench_function("verify_certificate/101_signatures", |bencher| {
        bencher.iter(|| {
            let record = records.next().unwrap();
            ledger
                .verify_certificate(&Default::default(), &record.header, record.certificate.as_ref().unwrap())
                .unwrap()
        });
    });
}

fn measure_ranges(criterion: &mut Criterion) {
    let mut builder = ChainBuilder::new(&ChainParameters::default()).unwrap();
    let record = builder.append_block(0, vec![7; BODY_BYTES as usize].into(), false);
    let (ledger, header, body) = (&*builder.get_genesis().ledger, &record.header, &record.body[..]);
    let mut group = criterion.benchmark_group("body");
    group.throughput(Throughput::Bytes(BODY_BYTES));
    group.bench_function("verify_body", |bencher| bencher.iter(|| ledger.verify_body(header, body).unwrap()));
    // Odd chunk counts put the boundaries at every alignment, as the symbols of an epoch do.
    for range_kib in [259, 33] {
        let ranges: Vec<Range<u64>> = (0..BODY_BYTES)
            .step_by(range_kib * 1024)
            .map(|start| start..BODY_BYTES.min(start + range_kib as u64 * 1024))
            .collect();
        let proofs = ledger.prove_ranges(header, body, &ranges).unwrap();
        group.bench_function(format!("prove_ranges/{range_kib}KiB"), |bencher| {
            bencher.iter(|| ledger.prove_ranges(header, body, &ranges).unwrap());
        });
        group.bench_function(format!("verify_range/{range_kib}KiB"), |bencher| {
            bencher.iter(|| {
                for (range, proof) in ranges.iter().zip(&proofs) {
                    let data = &body[range.start as usize..range.end as usize];
                    ledger.verify_range(header, range.clone(), data, proof).unwrap();
                }
            });
        });
    }
}

criterion_group!(benches, measure_headers, measure_large_certificates, measure_ranges);
criterion_main!(benches);
