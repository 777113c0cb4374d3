//! A generated chain, with the verified values that a store accepts.

use std::num::NonZeroU64;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use cistern_code::{
    BufferPool, DropletId, EpochLayout, EpochSealer, EpochSummary, SliceEncoder, SliceId, SymbolBuilder,
    VerifiedDroplet, VerifiedSymbol,
};
use cistern_ledger::{
    CertificateSchedule, ChainCursor, ChainParameters, CodingParameters, Genesis, Header, Record,
    ScheduleRange, VerifiedBody, VerifiedHeaders, reference, rotating, verify_records,
};
use cistern_store::{Store, StoreOptions};

use crate::memory_file_system::MemoryFileSystem;

pub const SLICE_ID: SliceId = 7;
pub const SUPERBLOCK_NAMES: [&str; 3] = ["superblock", "superblock.1", "superblock.2"];
pub const ROOT: &str = "/data";

pub struct Chain {
    pub genesis: Genesis,
    pub records: Vec<Record>,
    pub epochs: Vec<EpochSummary>,
}

impl Chain {
    /// Returns certified blocks of 100 bytes, with `epoch_block_count` blocks per epoch.
    pub fn new(block_count: u64, epoch_block_count: u64) -> Self {
        Self::with_parameters(&build_parameters(100 * epoch_block_count, 4), block_count, 100, 1)
    }

    /// Certifies each multiple of `certificate_interval`, and the last block.
    pub fn with_parameters(
        parameters: &ChainParameters,
        block_count: u64,
        body_bytes: usize,
        certificate_interval: u64,
    ) -> Self {
        let mut builder = reference::ChainBuilder::new(parameters).unwrap();
        let records = (0..block_count).map(|height| {
            let is_certified = height.is_multiple_of(certificate_interval) || height + 1 == block_count;
            builder.append_block(height * 5000, generate_body(height, body_bytes), is_certified)
        });
        let records = records.collect();
        Self::from_records(builder.get_genesis(), records)
    }

    /// Returns a chain whose validators change every 100 blocks.
    pub fn with_handovers(block_count: u64) -> Self {
        let parameters = build_parameters(5000, 4);
        let mut builder = rotating::ChainBuilder::new(&parameters, NonZeroU64::new(100).unwrap()).unwrap();
        let records = (0..block_count)
            .map(|height| builder.append_block(height * 5000, generate_body(height, 100), true));
        let records = records.collect();
        Self::from_records(builder.get_genesis(), records)
    }

    /// Returns a chain like [`new`](Self::new) whose blocks differ from `fork_height` on.
    pub fn with_fork(block_count: u64, epoch_block_count: u64, fork_height: u64) -> Self {
        let mut builder =
            reference::ChainBuilder::new(&build_parameters(100 * epoch_block_count, 4)).unwrap();
        let records = (0..block_count).map(|height| {
            let seed = if height < fork_height { height } else { !height };
            builder.append_block(height * 5000, generate_body(seed, 100), true)
        });
        let records = records.collect();
        Self::from_records(builder.get_genesis(), records)
    }

    pub fn from_records(genesis: &Genesis, records: Vec<Record>) -> Self {
        let mut sealer = EpochSealer::new(&genesis.coding, None);
        let epochs = records.iter().filter_map(|record| sealer.push_header(&record.header)).collect();
        Self { genesis: genesis.clone(), records, epochs }
    }

    /// Declares in the genesis that exactly the certified records have a certificate.
    pub fn with_schedule(mut self) -> Self {
        let mut bitmap = vec![0; self.records.len().div_ceil(8)];
        for (height, record) in self.records.iter().enumerate() {
            bitmap[height / 8] |= u8::from(record.certificate.is_some()) << (height % 8);
        }
        let later_range =
            ScheduleRange { from_height: self.records.len() as u64, interval: Some(1), ..Default::default() };
        let schedule = CertificateSchedule::from_ranges(vec![
            ScheduleRange { bitmap, ..Default::default() },
            later_range,
        ]);
        let mut parameters =
            build_parameters(self.genesis.coding.epoch_bytes, self.genesis.coding.symbol_count);
        parameters.declarations.certificates = Some(schedule.unwrap());
        self.genesis = reference::ChainBuilder::new(&parameters).unwrap().get_genesis().clone();
        self
    }

    pub fn open_store(&self, file_system: &MemoryFileSystem) -> Store {
        Store::open_with(ROOT, &self.genesis, build_options(file_system)).unwrap()
    }

    /// Opens a store and appends every header.
    pub fn open_with_headers(&self, file_system: &MemoryFileSystem) -> Store {
        let store = self.open_store(file_system);
        store.append_headers(&self.verify_headers(0..self.records.len() as u64)).unwrap();
        store
    }

    pub fn get_records(&self, heights: Range<u64>) -> &[Record] {
        &self.records[heights.start as usize..heights.end as usize]
    }

    pub fn get_headers(&self, heights: Range<u64>) -> Vec<Header> {
        self.get_records(heights).iter().map(|record| record.header.clone()).collect()
    }

    pub fn compute_cursor(&self, next_height: u64) -> ChainCursor {
        let mut cursor = ChainCursor::new(&*self.genesis.ledger);
        for record in self.get_records(0..next_height) {
            cursor.advance(&*self.genesis.ledger, &record.header);
        }
        cursor
    }

    pub fn verify_headers(&self, heights: Range<u64>) -> VerifiedHeaders {
        let cursor = self.compute_cursor(heights.start);
        verify_records(&*self.genesis.ledger, &cursor, self.get_records(heights), |_| None).unwrap()
    }

    pub fn verify_body(&self, height: u64) -> VerifiedBody {
        let record = &self.records[height as usize];
        VerifiedBody::verify(&*self.genesis.ledger, &record.header, record.body.clone()).unwrap()
    }

    pub fn write_bodies(&self, store: &Store, heights: impl IntoIterator<Item = u64>) {
        heights.into_iter().for_each(|height| store.write_body(&self.verify_body(height)).unwrap());
    }

    pub fn encode_slice(&self, epoch: u64) -> Vec<VerifiedDroplet> {
        self.encode_droplets(epoch, DropletId::list_slice(SLICE_ID))
    }

    pub fn encode_droplets(
        &self,
        epoch: u64,
        ids: impl IntoIterator<Item = DropletId>,
    ) -> Vec<VerifiedDroplet> {
        let heights = self.epochs[epoch as usize].get_heights();
        let layout = Arc::new(EpochLayout::new(&self.genesis, self.get_headers(heights.clone())).unwrap());
        let pool = BufferPool::new();
        let mut encoder = SliceEncoder::new(layout.get_graph(), ids, &pool);
        let mut builder = SymbolBuilder::new(layout, &pool);
        let mut on_symbol = |symbol: VerifiedSymbol| encoder.add_symbol(&symbol);
        for record in self.get_records(heights) {
            builder.add_body(record.header.height, &record.body, &mut on_symbol).unwrap();
        }
        builder.finish(&mut on_symbol).unwrap();
        encoder.finish().unwrap()
    }

    /// Asserts that the store's headers, epochs and cursor are a prefix of this chain.
    pub fn assert_headers_match(&self, store: &Store) {
        let next_height = store.get_next_height();
        assert_eq!(store.read_headers(0..next_height).unwrap(), self.get_headers(0..next_height));
        assert_eq!(store.get_cursor(), self.compute_cursor(next_height));
        let epoch_count = self.epochs.partition_point(|epoch| epoch.last_height < next_height);
        assert_eq!(store.get_epochs(), self.epochs[..epoch_count]);
    }

    /// Asserts that every body that the store lists is readable and correct.
    pub fn assert_bodies_match(&self, store: &Store) {
        for height in store.get_raw_heights().into_iter().flatten() {
            let body = store.read_body(height, &BufferPool::new()).unwrap().unwrap();
            assert_eq!(body[..], self.records[height as usize].body, "height {height}");
        }
    }
}

pub fn assert_droplets_match(store: &Store, epoch: u64, expected: &[VerifiedDroplet]) {
    for droplet in expected {
        let payload = store.read_droplet(epoch, droplet.get_id(), &BufferPool::new()).unwrap().unwrap();
        assert!(payload[..] == droplet[..], "epoch {epoch}, {}", droplet.get_id());
    }
}

pub fn build_parameters(epoch_bytes: u64, symbol_count: u16) -> ChainParameters {
    let coding = CodingParameters { epoch_bytes, symbol_count, ..Default::default() };
    ChainParameters { validator_count: 1, coding, ..Default::default() }
}

pub fn build_options(file_system: &MemoryFileSystem) -> StoreOptions {
    StoreOptions {
        slice_id: Some(SLICE_ID),
        file_system: Arc::new(file_system.clone()),
        ..Default::default()
    }
}

fn generate_body(height: u64, byte_count: usize) -> Bytes {
    let mut body = vec![0; byte_count];
    blake3::Hasher::new().update(&height.to_le_bytes()).finalize_xof().fill(&mut body);
    body.into()
}
