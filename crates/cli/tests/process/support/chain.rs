use std::fs;
use std::net::Ipv4Addr;
use std::ops::Range;
use std::path::PathBuf;
use std::process::Command;
use std::sync::atomic::{AtomicU8, Ordering};
use std::time::{SystemTime, UNIX_EPOCH};

use cistern_ledger::reference::ChainBuilder;
use cistern_ledger::{
    CertificateSchedule, ChainParameters, CodingParameters, Genesis, Header, Record, ScheduleRange,
    write_record,
};
use tempfile::TempDir;

use super::create_command;

const BLOCK_INTERVAL_MS: u64 = 60_000;
const BODY_BYTES: usize = 64 << 10;
const CERTIFICATE_INTERVAL: u64 = 10;

/// A chain whose last block is current. Blocks 9, 19, 29 and so on have certificates.
///
/// Sealed blocks have fixed timestamps, so that the droplet graphs are the same in every run.
pub struct TestChain {
    parameters: ChainParameters,
    builder: ChainBuilder,
    records: Vec<Record>,
}

impl TestChain {
    pub const EPOCH_BLOCK_COUNT: u64 = 128;

    pub fn new(seed: u64, block_count: u64) -> Self {
        let epoch_bytes = Self::EPOCH_BLOCK_COUNT * BODY_BYTES as u64;
        Self::with_coding(seed, block_count, CodingParameters { epoch_bytes, ..Default::default() })
    }

    pub fn with_coding(seed: u64, block_count: u64, coding: CodingParameters) -> Self {
        Self::with_parameters(block_count, ChainParameters { seed, coding, ..Default::default() })
    }

    pub fn with_parameters(block_count: u64, parameters: ChainParameters) -> Self {
        let coding = parameters.coding;
        let mut parameters = ChainParameters {
            block_interval_ms: BLOCK_INTERVAL_MS,
            max_block_bytes: BODY_BYTES as u32,
            ..parameters
        };
        let range = ScheduleRange {
            interval: Some(CERTIFICATE_INTERVAL),
            offset: Some(CERTIFICATE_INTERVAL - 1),
            ..Default::default()
        };
        parameters.declarations.certificates = Some(CertificateSchedule::from_ranges(vec![range]).unwrap());
        let mut builder = ChainBuilder::new(&parameters).unwrap();
        let now_ms = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis() as u64;
        let sealed_count = block_count - block_count % (coding.epoch_bytes / BODY_BYTES as u64);
        let append_block = |height: u64| {
            let timestamp_ms = match height < sealed_count {
                true => height * BLOCK_INTERVAL_MS,
                false => now_ms - (block_count - height) * BLOCK_INTERVAL_MS,
            };
            let body = (height + 1).to_le_bytes().repeat(BODY_BYTES / 8);
            builder.append_block(timestamp_ms, body.into(), (height + 1).is_multiple_of(CERTIFICATE_INTERVAL))
        };
        let records = (0..block_count).map(append_block).collect();
        Self { parameters, builder, records }
    }

    pub fn get_genesis(&self) -> &Genesis {
        self.builder.get_genesis()
    }

    /// Returns the text of each validator's key file.
    pub fn list_key_files(&self) -> Vec<String> {
        self.builder.get_keys().iter().map(|key| format!("{}\n", hex::encode(key.get_secret()))).collect()
    }

    pub fn get_header(&self, height: u64) -> &Header {
        &self.records[height as usize].header
    }

    pub fn encode_records(&self, heights: Range<u64>) -> Vec<u8> {
        let mut stream = Vec::new();
        for height in heights {
            write_record(&*self.get_genesis().ledger, &self.records[height as usize], &mut stream);
        }
        stream
    }

    /// Returns a chain of the same length whose bodies differ from `fork_height` on.
    pub fn create_fork(&self, fork_height: u64) -> Self {
        let mut builder = ChainBuilder::new(&self.parameters).unwrap();
        let records = Vec::from_iter(self.records.iter().map(|Record { header, certificate, body }| {
            let body = if header.height < fork_height { body.clone() } else { vec![0; BODY_BYTES].into() };
            builder.append_block(header.timestamp_ms, body, certificate.is_some())
        }));
        Self { parameters: self.parameters.clone(), builder, records }
    }

    /// Returns uncertified blocks of `heights` on a branch that forks from this chain at their start.
    pub fn encode_abandoned_records(&self, heights: Range<u64>) -> Vec<u8> {
        let (mut builder, mut stream) = (ChainBuilder::new(&self.parameters).unwrap(), Vec::new());
        for Record { header, body, .. } in &self.records[..heights.start as usize] {
            builder.append_block(header.timestamp_ms, body.clone(), false);
        }
        for height in heights {
            let timestamp_ms = self.records[height as usize].header.timestamp_ms;
            let record = builder.append_block(timestamp_ms, vec![0; BODY_BYTES].into(), false);
            write_record(&*self.get_genesis().ledger, &record, &mut stream);
        }
        stream
    }

    /// Returns the record of `height` with a certificate, also if the chain has none there.
    pub fn encode_certified_record(&self, height: u64) -> Vec<u8> {
        let (mut record, mut stream) = (self.records[height as usize].clone(), Vec::new());
        record.certificate = Some(self.builder.certify_header(&record.header));
        write_record(&*self.get_genesis().ledger, &record, &mut stream);
        stream
    }

    /// Asserts that `stream` is exactly the records of `heights`.
    #[track_caller]
    pub fn assert_stream(&self, stream: &[u8], heights: Range<u64>) {
        assert!(
            stream == self.encode_records(heights.clone()),
            "the stream is not that of heights {heights:?}"
        );
    }
}

/// A temporary working directory with the `genesis.toml` of `chain`.
pub struct Workspace {
    pub chain: TestChain,
    /// Where its nodes listen. On an address of another workspace, a node could take over the port of a stopped
    /// one, and would then be dialed by nodes whose chain has the same genesis and conflicts with its own.
    pub ip: Ipv4Addr,
    directory: TempDir,
}

impl Workspace {
    pub fn new(block_count: u64) -> Self {
        Self::from_chain(TestChain::new(0, block_count))
    }

    pub fn from_chain(chain: TestChain) -> Self {
        static WORKSPACE_COUNT: AtomicU8 = AtomicU8::new(0);
        let [low, high, ..] = std::process::id().to_le_bytes();
        let ip = Ipv4Addr::new(127, high | 0x80, low, 1 + WORKSPACE_COUNT.fetch_add(1, Ordering::Relaxed));
        let workspace = Self { chain, ip, directory: TempDir::new().unwrap() };
        workspace.write_genesis("genesis.toml", &workspace.chain);
        workspace
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    pub fn read_file(&self, name: &str) -> Vec<u8> {
        fs::read(self.get_path(name)).unwrap()
    }

    pub fn write_file(&self, name: &str, content: impl AsRef<[u8]>) {
        let path = self.get_path(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, content).unwrap();
    }

    pub fn write_genesis(&self, name: &str, chain: &TestChain) {
        self.write_file(name, chain.builder.get_genesis_text());
    }

    /// Writes the genesis file with a pin of `height` as `pinned.toml`.
    pub fn write_pinned_genesis(&self, height: u64) {
        let (id, text) = (self.chain.get_header(height).id, self.chain.builder.get_genesis_text());
        self.write_file("pinned.toml", format!("pin = \"{height}:{id}\"\n{text}"));
    }

    /// Prepares `cistern` in this directory with `arguments`, which are split at spaces.
    pub fn create_command(&self, arguments: &str) -> Command {
        let mut command = create_command(arguments);
        command.current_dir(self.directory.path());
        command
    }

    /// Like `create_command`, and adds the genesis file and free loopback ports unless `arguments` has them.
    pub fn create_node_command(&self, arguments: &str) -> Command {
        let mut command = self.create_command(arguments);
        let listen = format!("{}:0", self.ip);
        for (flag, value) in [("--genesis", "genesis.toml"), ("--listen", &listen), ("--api", "127.0.0.1:0")]
        {
            if !arguments.split(' ').any(|argument| argument == flag) {
                command.args([flag, value]);
            }
        }
        command
    }
}
