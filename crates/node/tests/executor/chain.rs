//! A generated chain and its encodings.

use std::num::NonZeroU64;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use cistern_code::{
    BufferPool, DropletId, EpochLayout, EpochSealer, EpochSummary, SliceEncoder, SymbolBuilder,
};
use cistern_ledger::{
    CertificateSchedule, ChainParameters, CodingParameters, Declarations, Genesis, HeaderBatch, Record,
    RecordParser, ScheduleRange, reference, rotating, write_record,
};
use rand::{Rng, RngExt, SeedableRng, rngs::StdRng};

pub const BLOCK_COUNT: u64 = 1000;

/// About three epochs and a tail. Every tenth block and the last one have a certificate, and some bodies are empty.
pub struct Chain {
    pub genesis: Genesis,
    pub records: Vec<Record>,
    pub epochs: Vec<EpochSummary>,
}

fn create_parameters(seed: u64, max_block_bytes: u32) -> ChainParameters {
    let coding = CodingParameters { epoch_bytes: 8 << 20, ..Default::default() };
    let range = ScheduleRange { interval: Some(10), offset: Some(9), ..Default::default() };
    let certificates = CertificateSchedule::from_ranges(vec![range]).ok();
    let declarations = Declarations { certificates, ..Default::default() };
    ChainParameters { seed, max_block_bytes, coding, declarations, ..Default::default() }
}

impl Chain {
    pub fn new() -> Self {
        Self::generate(0, 0)
    }

    /// The same blocks as [`Self::new`], with a genesis file that has no schedule.
    pub fn generate_without_schedule() -> Self {
        let parameters =
            ChainParameters { declarations: Declarations::default(), ..create_parameters(0, 64_000) };
        Self {
            genesis: reference::ChainBuilder::new(&parameters).unwrap().get_genesis().clone(),
            ..Self::new()
        }
    }

    /// The same blocks and genesis file as [`Self::new`], with a certificate on every block.
    pub fn generate_with_unscheduled_certificates() -> Self {
        let mut builder = reference::ChainBuilder::new(&create_parameters(0, 64_000)).unwrap();
        Self::build(builder.get_genesis().clone(), 0, |time, body, _| builder.append_block(time, body, true))
    }

    /// Chains with one `genesis_seed` and different values of `body_seed` are forks from height 0.
    pub fn generate(genesis_seed: u64, body_seed: u64) -> Self {
        let mut builder = reference::ChainBuilder::new(&create_parameters(genesis_seed, 64_000)).unwrap();
        Self::build(builder.get_genesis().clone(), body_seed, |time, body, flag| {
            builder.append_block(time, body, flag)
        })
    }

    /// A chain whose symbols have 128 KiB, so that they come from a pool and can be spliced.
    pub fn generate_with_large_symbols() -> Self {
        let mut parameters = create_parameters(0, 64_000);
        parameters.coding.symbol_count = 64;
        let mut builder = reference::ChainBuilder::new(&parameters).unwrap();
        Self::build(builder.get_genesis().clone(), 0, |time, body, flag| {
            builder.append_block(time, body, flag)
        })
    }

    /// One epoch with so few headers that repair droplets fit under the storage cap.
    pub fn generate_with_large_epoch() -> Self {
        let mut parameters = create_parameters(0, 4 << 20);
        parameters.coding.epoch_bytes = 64 << 20;
        parameters.declarations.certificates = CertificateSchedule::from_interval(1).ok();
        let mut builder = reference::ChainBuilder::new(&parameters).unwrap();
        let create_record =
            |index: u8| builder.append_block(u64::from(index) * 5000, vec![index; 4 << 20].into(), true);
        let records = (1..=17).map(create_record).collect();
        Self::from_records(builder.get_genesis().clone(), records)
    }

    /// One epoch with so many blocks that its layout reads the headers on demand.
    pub fn generate_with_small_blocks() -> Self {
        let mut parameters = create_parameters(0, 64_000);
        parameters.declarations.certificates = CertificateSchedule::from_interval(256).ok();
        let mut builder = reference::ChainBuilder::new(&parameters).unwrap();
        let create_record =
            |height: u64| builder.append_block(height * 5000, height.to_le_bytes().repeat(32).into(), false);
        let records = (0..=1 << 15).map(create_record).collect();
        Self::from_records(builder.get_genesis().clone(), records)
    }

    /// A chain whose blocks each have one byte, and a certificate of 150 validators.
    pub fn generate_with_large_certificates() -> Self {
        let parameters = ChainParameters { validator_count: 150, ..Default::default() };
        let mut builder = reference::ChainBuilder::new(&parameters).unwrap();
        let records =
            (0..BLOCK_COUNT).map(|height| builder.append_block(height * 5000, vec![1].into(), true));
        Self { records: records.collect(), genesis: builder.get_genesis().clone(), epochs: Vec::new() }
    }

    pub fn generate_single_block(body_bytes: u32) -> Self {
        let mut builder = reference::ChainBuilder::new(&create_parameters(0, body_bytes)).unwrap();
        let body = StdRng::seed_from_u64(0).random_iter::<u8>().take(body_bytes as usize).collect();
        let records = vec![builder.append_block(5000, body, true)];
        Self { genesis: builder.get_genesis().clone(), records, epochs: Vec::new() }
    }

    /// A chain with a flat body hash, whose validators change every 100 blocks.
    pub fn generate_rotating() -> Self {
        let parameters = create_parameters(0, 64_000);
        let mut builder = rotating::ChainBuilder::new(&parameters, NonZeroU64::new(100).unwrap()).unwrap();
        Self::build(builder.get_genesis().clone(), 0, |time, body, flag| {
            builder.append_block(time, body, flag)
        })
    }

    /// A chain with no sealed epoch, whose validators change every 300 blocks. Each `body_seed` gives a fork of it.
    pub fn generate_with_retired_validators(body_seed: u64) -> Self {
        let interval = NonZeroU64::new(300).unwrap();
        let parameters = ChainParameters { max_block_bytes: 64_000, ..Default::default() };
        let mut builder = rotating::ChainBuilder::new(&parameters, interval).unwrap();
        Self::build(builder.get_genesis().clone(), body_seed, |time, body, flag| {
            builder.append_block(time, body, flag)
        })
    }

    fn build(genesis: Genesis, seed: u64, mut append_block: impl FnMut(u64, Bytes, bool) -> Record) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let create_record = |height: u64| {
            let mut body = vec![0; if height % 7 == 3 { 0 } else { rng.random_range(1..=64_000) }];
            rng.fill_bytes(&mut body);
            append_block((height + 1) * 5000, body.into(), height % 10 == 9)
        };
        Self::from_records(genesis, (0..BLOCK_COUNT).map(create_record).collect())
    }

    fn from_records(genesis: Genesis, records: Vec<Record>) -> Self {
        let mut sealer = EpochSealer::new(&genesis.coding, None);
        let epochs = records.iter().filter_map(|record| sealer.push_header(&record.header)).collect();
        Self { genesis, records, epochs }
    }

    pub fn get_records(&self, heights: Range<u64>) -> &[Record] {
        &self.records[heights.start as usize..heights.end as usize]
    }

    pub fn encode_stream(&self, heights: Range<u64>) -> Vec<u8> {
        let mut bytes = Vec::new();
        self.get_records(heights)
            .iter()
            .for_each(|record| write_record(&*self.genesis.ledger, record, &mut bytes));
        bytes
    }

    pub fn encode_headers(&self, heights: Range<u64>) -> Vec<u8> {
        postcard::to_vec(&HeaderBatch::from_records(self.get_records(heights)).unwrap()).unwrap()
    }

    pub fn concatenate_bodies(&self, heights: Range<u64>) -> Vec<u8> {
        self.get_records(heights).iter().map(|record| &record.body[..]).collect::<Vec<_>>().concat()
    }

    pub fn encode_droplets(
        &self,
        epoch: u64,
        droplets: impl IntoIterator<Item = DropletId>,
    ) -> Vec<(DropletId, Vec<u8>)> {
        let (records, pool) =
            (self.get_records(self.epochs[epoch as usize].get_heights()), BufferPool::new());
        let headers = records.iter().map(|record| record.header.clone()).collect();
        let layout = Arc::new(EpochLayout::new(&self.genesis, headers).unwrap());
        let mut encoder = SliceEncoder::new(layout.get_graph(), droplets, &pool);
        let mut builder = SymbolBuilder::new(layout, &pool);
        for record in records {
            builder
                .add_body(record.header.height, &record.body, |symbol| encoder.add_symbol(&symbol))
                .unwrap();
        }
        builder.finish(|symbol| encoder.add_symbol(&symbol)).unwrap();
        encoder.finish().unwrap().into_iter().map(|droplet| (droplet.get_id(), droplet.to_vec())).collect()
    }

    /// Checks that `bytes` is exactly the blocks of `heights`, with no false certificate and each checkpoint's.
    #[track_caller]
    pub fn assert_stream(&self, bytes: &[u8], heights: Range<u64>) {
        let mut parser = RecordParser::new(self.genesis.ledger.clone());
        parser.push_bytes(bytes);
        for expected in self.get_records(heights) {
            let height = expected.header.height;
            let record = parser.pop_record().unwrap().unwrap_or_else(|| panic!("height {height} is missing"));
            assert!(
                record.header == expected.header && record.body == expected.body,
                "height {height} differs"
            );
            if record.certificate.is_some() || height % 256 == 0 || height + 1 == BLOCK_COUNT {
                assert_eq!(record.certificate, expected.certificate, "height {height}");
            }
        }
        assert_eq!(parser.get_offset(), bytes.len() as u64, "the stream has trailing bytes");
    }

    #[track_caller]
    pub fn assert_slice(&self, store: &cistern_store::Store, epoch: u64, slice: u32) {
        for (droplet, expected) in self.encode_droplets(epoch, DropletId::list_slice(slice)) {
            let payload = store.read_droplet(epoch, droplet, &BufferPool::new()).unwrap();
            assert!(
                payload.is_some_and(|payload| *payload == *expected),
                "droplet {droplet} of epoch {epoch} differs"
            );
        }
    }
}
