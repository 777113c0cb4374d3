//! Measures the store on the real file system, in `TMPDIR`: `cargo bench -p cistern-store`.
//!
//! It writes about 1 GB and reads from the page cache.

use std::fs;
use std::hint::black_box;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::{Duration, Instant};

use bytes::Bytes;
use cistern_code::{
    BufferPool, DropletGraph, DropletId, SliceEncoder, SymbolIndex, SymbolVerifier, VerifiedDroplet,
    VerifiedSymbol,
};
use cistern_ledger::reference::ChainBuilder;
use cistern_ledger::{
    BlockId, CHECKPOINT_INTERVAL, ChainId, ChainParameters, ChainVerifier, CodingParameters, Genesis,
    VerifiedBody, verify_records,
};
use cistern_store::{AccessMode, Store, StoreOptions};

const HEADER_COUNT: u64 = 7_000_000;
const APPEND_SIZE: u64 = 4096;
/// Gives epochs of 127 blocks, so 55,118 of them.
const BLOCK_BYTES: u32 = 2_115_000;
const DROPLET_BYTES: usize = 257 << 10;

/// Accepts any symbol of this length; the store does not look inside droplets.
struct LengthVerifier(usize);

impl SymbolVerifier for LengthVerifier {
    fn get_symbol_bytes(&self) -> usize {
        self.0
    }

    fn verify_symbol(&self, _: SymbolIndex, _: &[u8]) -> bool {
        true
    }
}

fn encode_slice(droplet_bytes: usize) -> Vec<VerifiedDroplet> {
    let graph = DropletGraph::new(ChainId::default(), BlockId::default(), 4);
    let mut encoder = SliceEncoder::new(&graph, DropletId::list_slice(0), &BufferPool::new());
    for index in 0..4 {
        let payload = Vec::from_iter(rand::random_iter().take(droplet_bytes)).into();
        encoder.add_symbol(&VerifiedSymbol::verify(&LengthVerifier(droplet_bytes), index, payload).unwrap());
    }
    encoder.finish().unwrap()
}

fn open_store(directory: &Path, genesis: &Genesis, mode: AccessMode) -> Store {
    Store::open_with(directory, genesis, StoreOptions { mode, slice_id: Some(0), ..Default::default() })
        .unwrap()
}

/// Prints the mean time of `call_count` calls.
fn report_time<T>(label: &str, call_count: u32, mut call: impl FnMut(u64) -> T) {
    let start = Instant::now();
    (0..call_count).for_each(|index| drop(black_box(call(index.into()))));
    println!("{label:<56}{:>10.1?}", start.elapsed() / call_count);
}

fn append_headers(store: &Store, builder: &mut ChainBuilder) -> Duration {
    let ledger = builder.get_genesis().ledger.clone();
    let mut verifier = ChainVerifier::new(store.get_cursor());
    let mut elapsed = Duration::ZERO;
    for height in 0..HEADER_COUNT {
        let header = builder.append_header(height * 5000, BLOCK_BYTES, &rand::random());
        let is_last = height + 1 == HEADER_COUNT;
        let is_certified = is_last || height.is_multiple_of(CHECKPOINT_INTERVAL);
        let certificate = is_certified.then(|| builder.certify_header(&header));
        verifier.push_header(&*ledger, header, certificate).unwrap();
        if is_last || height.is_multiple_of(APPEND_SIZE) {
            let (headers, start) = (verifier.take_verified(), Instant::now());
            store.append_headers(&headers).unwrap();
            elapsed += start.elapsed();
        }
    }
    elapsed
}

fn measure_long_chain(directory: &Path) {
    let parameters = ChainParameters { max_block_bytes: BLOCK_BYTES, ..Default::default() };
    let mut builder = ChainBuilder::new(&parameters).unwrap();
    let genesis = builder.get_genesis().clone();
    let store = open_store(directory, &genesis, AccessMode::Durable);
    println!("{:<56}{:>10.1?}", "append 7 million headers", append_headers(&store, &mut builder));
    report_time("sync them", 1, |_| store.sync().unwrap());
    println!(
        "{:<56}{:>10.2}",
        "bytes per header",
        store.get_usage().header_bytes as f64 / HEADER_COUNT as f64
    );
    let get_range = |index: u64| index * APPEND_SIZE + 1..(index + 1) * APPEND_SIZE + 1;
    report_time("read a batch of 4,096 headers", 1000, |index| {
        store.read_header_batch(get_range(index)).unwrap()
    });
    report_time("read the cursor at a height", 1000, |index| store.read_cursor(index * 6007).unwrap());
    drop(store);

    let (store, small_slice) = (open_store(directory, &genesis, AccessMode::Bulk), encode_slice(16));
    (0..store.get_epoch_count()).for_each(|epoch| store.write_slice(epoch, &small_slice).unwrap());
    drop(store);
    report_time("open with 55,118 slices", 5, |_| open_store(directory, &genesis, AccessMode::ReadOnly));
    let slice = encode_slice(DROPLET_BYTES);
    for mode in [AccessMode::Bulk, AccessMode::Durable] {
        let store = open_store(directory, &genesis, mode);
        let first_epoch = if mode == AccessMode::Bulk { 0 } else { 64 };
        let write_slice = |index| store.write_slice(first_epoch + index, &slice).unwrap();
        report_time(&format!("write a slice of 3 MB, {mode:?}"), 64, write_slice);
    }
    measure_droplet_reads(directory, &open_store(directory, &genesis, AccessMode::ReadOnly));
    fs::remove_file(directory.join("headers/tip")).unwrap();
    report_time("open without the tip file", 1, |_| open_store(directory, &genesis, AccessMode::ReadOnly));
}

fn measure_droplet_reads(directory: &Path, store: &Store) {
    let pool = BufferPool::new();
    let get_droplet = |index: u64| DropletId { slice: 0, slot: (index / 128 % 12) as u32 };
    let open_file = |epoch| fs::File::open(directory.join(format!("slices/{epoch:010}.slice"))).unwrap();
    let (files, mut buffer) = (Vec::from_iter((0..32).map(open_file)), pool.take(DROPLET_BYTES));
    report_time("pread of a droplet without the store, 32 epochs", 10_000, |index| {
        let offset = u64::from(get_droplet(index).slot) * DROPLET_BYTES as u64;
        files[index as usize % 32].read_exact_at(&mut buffer, offset).unwrap();
    });
    for epoch_count in [32, 128] {
        report_time(&format!("read a droplet of 257 KiB, {epoch_count} epochs"), 10_000, |index| {
            store.read_droplet(index % epoch_count, get_droplet(index), &pool).unwrap().unwrap()
        });
    }
    report_time("read 256 bytes of a droplet", 10_000, |index| {
        store.read_droplet_range(index % 32, get_droplet(index), 70_000..70_256, &pool).unwrap().unwrap()
    });
}

fn measure_raw_epochs(directory: &Path) {
    let coding = CodingParameters { epoch_bytes: 135 * 100, ..Default::default() };
    let mut builder = ChainBuilder::new(&ChainParameters { coding, ..Default::default() }).unwrap();
    let genesis = builder.get_genesis().clone();
    let mut write_blocks = |store: &Store, block_count: u64| {
        let heights = store.get_next_height()..store.get_next_height() + block_count;
        let records = Vec::from_iter(heights.clone().map(|height| {
            builder.append_block(height * 5000, Bytes::from_static(&[1; 100]), height + 1 == heights.end)
        }));
        let headers = verify_records(&*genesis.ledger, &store.get_cursor(), &records, |_| None).unwrap();
        store.append_headers(&headers).unwrap();
        for record in records {
            store
                .write_body(&VerifiedBody::verify(&*genesis.ledger, &record.header, record.body).unwrap())
                .unwrap();
        }
    };
    write_blocks(&open_store(directory, &genesis, AccessMode::Bulk), 2000 * 135);
    report_time("open with 2,000 raw epochs", 5, |_| open_store(directory, &genesis, AccessMode::ReadOnly));
    (0..2000).for_each(|epoch| fs::remove_file(directory.join(format!("raw/{epoch:010}.complete"))).unwrap());
    report_time("open without their markers", 5, |_| open_store(directory, &genesis, AccessMode::ReadOnly));
    for mode in [AccessMode::Bulk, AccessMode::Durable] {
        let store = open_store(directory, &genesis, mode);
        store.sync().unwrap();
        report_time(&format!("sign, verify, write and sync one block, {mode:?}"), 200, |_| {
            write_blocks(&store, 1);
            store.sync().unwrap();
        });
    }
}

fn main() {
    measure_long_chain(tempfile::tempdir().unwrap().path());
    measure_raw_epochs(tempfile::tempdir().unwrap().path());
}
