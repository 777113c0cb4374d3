//! A chain and the nodes that follow it.

use std::net::Ipv4Addr;
use std::ops::Range;
use std::sync::atomic::{AtomicU8, Ordering};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use cistern_ledger::reference::ChainBuilder;
use cistern_ledger::{ChainParameters, CodingParameters, Genesis, Record, ValidatorKey, write_record};
use cistern_node::{BlockStream, Node, NodeConfig, NodeHandle, NodeHooks, NodeStatus, StreamError};
use futures_util::TryStreamExt;
use rand::rngs::StdRng;
use rand::{Rng, RngExt, SeedableRng};
use tempfile::TempDir;
use tokio::time::{sleep, timeout};

/// Ends a test that hangs. No test depends on it otherwise.
pub const TEST_TIMEOUT: Duration = Duration::from_secs(120);

/// Long enough that the tip stays fresh for any test's duration.
const BLOCK_INTERVAL_MS: u64 = 60_000;

/// About 140 blocks seal an epoch, so the chain has two epochs and a tail.
pub const BLOCK_COUNT: u64 = 330;

/// A chain whose last block is new, and a directory for its nodes.
pub struct Network {
    pub genesis: Genesis,
    pub genesis_text: String,
    pub directory: TempDir,
    pub keys: Vec<ValidatorKey>,
    pub records: Vec<Record>,
    /// The second octet of its addresses, so that no node of another test takes the port of a stopped one.
    network_octet: u8,
}

impl Network {
    pub fn new() -> Self {
        let coding = CodingParameters { epoch_bytes: 8 << 20, ..CodingParameters::default() };
        Self::generate(coding, 120_000)
    }

    /// A chain with epochs that are large enough for manifests. It too has two epochs and a tail.
    pub fn with_manifests() -> Self {
        let coding = CodingParameters {
            epoch_bytes: 16 << 20,
            slice_count: 200,
            min_saved_slices: 201,
            ..CodingParameters::default()
        };
        Self::generate(coding, 240_000)
    }

    /// As `with_manifests`, with about 150 KB of certificates in an interval, which still fit under the cap.
    pub fn with_large_certificates() -> Self {
        let coding = CodingParameters {
            epoch_bytes: 48 << 20,
            slice_count: 200,
            min_saved_slices: 201,
            ..Default::default()
        };
        Self::generate_with_validators(coding, 720_000, 13)
    }

    fn generate(coding: CodingParameters, max_block_bytes: u32) -> Self {
        Self::generate_with_validators(coding, max_block_bytes, ChainParameters::default().validator_count)
    }

    fn generate_with_validators(
        coding: CodingParameters,
        max_block_bytes: u32,
        validator_count: u16,
    ) -> Self {
        static NETWORK_COUNT: AtomicU8 = AtomicU8::new(0);
        let parameters = ChainParameters {
            block_interval_ms: BLOCK_INTERVAL_MS,
            max_block_bytes,
            coding,
            validator_count,
            ..ChainParameters::default()
        };
        let mut builder = ChainBuilder::new(&parameters).unwrap();
        let mut random = StdRng::seed_from_u64(1);
        let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
        let create_record = |height| {
            let mut body = vec![0; random.random_range(0..=max_block_bytes as usize)];
            random.fill_bytes(&mut body);
            builder.append_block(now_ms - (BLOCK_COUNT - height) * BLOCK_INTERVAL_MS, body.into(), true)
        };
        let records = (0..BLOCK_COUNT).map(create_record).collect();
        Self {
            genesis: builder.get_genesis().clone(),
            genesis_text: builder.get_genesis_text().to_owned(),
            keys: builder.get_keys().to_vec(),
            directory: TempDir::new().unwrap(),
            records,
            network_octet: NETWORK_COUNT.fetch_add(1, Ordering::Relaxed),
        }
    }

    /// Returns the settings of the node with this `index`, which has its own subnet and data directory.
    pub fn create_config(&self, index: u8, seeds: &[&Node]) -> NodeConfig {
        NodeConfig {
            listen: (Ipv4Addr::new(127, self.network_octet, index, 1), 0).into(),
            seeds: seeds.iter().map(|seed| seed.get_handle().get_listen_address().to_string()).collect(),
            ..NodeConfig::new(self.genesis.clone(), self.directory.path().join(index.to_string()))
        }
    }

    pub async fn start_node(&self, index: u8, seeds: &[&Node]) -> Node {
        Node::start(self.create_config(index, seeds), NodeHooks::default()).await.unwrap()
    }

    pub fn encode_records(&self, heights: Range<u64>) -> Bytes {
        let mut stream = Vec::new();
        for height in heights {
            write_record(&*self.genesis.ledger, &self.records[height as usize], &mut stream);
        }
        stream.into()
    }

    pub async fn submit_records(&self, node: &Node, heights: Range<u64>) {
        let next_height = node.get_handle().submit_blocks(self.encode_records(heights.clone())).await;
        assert_eq!(next_height, Ok(heights.end));
    }

    #[track_caller]
    pub fn assert_records(&self, stream: &[u8], heights: Range<u64>) {
        assert!(
            stream == self.encode_records(heights.clone()),
            "the stream is not that of heights {heights:?}"
        );
    }
}

pub async fn read_stream(stream: BlockStream) -> Result<Vec<u8>, StreamError> {
    Ok(timeout(TEST_TIMEOUT, stream.try_collect::<Vec<Bytes>>()).await.expect("the stream hangs")?.concat())
}

pub async fn wait_until(handle: &NodeHandle, condition: impl Fn(&NodeStatus) -> bool) -> NodeStatus {
    let start = tokio::time::Instant::now();
    loop {
        let status = handle.get_status().await.unwrap();
        if condition(&status) {
            return status;
        }
        assert!(start.elapsed() < TEST_TIMEOUT, "the condition never held: {status:#?}");
        sleep(Duration::from_millis(10)).await;
    }
}

pub async fn wait_until_delivered(node: &Node, block_count: u64) -> NodeStatus {
    wait_until(&node.get_handle(), |status| status.protocol.delivered_height == Some(block_count - 1)).await
}

pub async fn stop_node(node: Node) {
    node.get_handle().shutdown();
    node.wait().await.unwrap();
}
