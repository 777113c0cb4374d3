//! `cistern cometbft`, and the RPC listener of `cistern node`. All heights here are the chain's own.

mod feed;

use std::convert::Infallible;
use std::net::SocketAddr;
use std::num::{NonZeroU32, NonZeroU64};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use cistern_cometbft::{Converter, GenesisFile, GenesisOptions, RpcClient};
use cistern_node::NodeHandle;

use super::write_output;
use crate::UsageError;
use crate::genesis::read_genesis_text;
use crate::units::Size;

/// The records that are posted or written at once.
const BATCH_BYTES: usize = 16 << 20;
/// A request for a block, a commit or validators is given up once it has failed for this long.
const RETRY_TIMEOUT: Duration = Duration::from_secs(120);
/// The same for `genesis`, whose user waits.
const GENESIS_RETRY_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Debug, clap::Subcommand)]
pub(crate) enum CometbftCommand {
    /// Print a Cistern genesis file for the chain of a CometBFT node that you trust
    Genesis(GenesisFlags),
    /// Post the chain's blocks to a Cistern node from where that node stands, and follow the tip
    Feed(feed::FeedOptions),
    /// Write the chain's blocks to standard output as a block stream, for `import` and `--archive`
    Export(ExportOptions),
}

#[derive(Debug, clap::Args)]
struct SourceOptions {
    /// The CometBFT node's RPC, as HOST:PORT or as an http:// URL
    #[arg(long, value_name = "URL")]
    rpc: String,
}

impl SourceOptions {
    fn create_client(&self) -> Result<RpcClient, UsageError> {
        RpcClient::new(&self.rpc).map_err(|error| UsageError(error.to_string()))
    }
}

#[derive(Debug, clap::Args)]
pub(crate) struct GenesisFlags {
    #[command(flatten)]
    source: SourceOptions,

    /// The first block that the network stores [default: the chain's initial_height]
    #[arg(long, value_name = "HEIGHT")]
    first_height: Option<NonZeroU64>,

    /// The expected time between two blocks [default: the median of the newest 1,000]
    #[arg(long, value_name = "MILLISECONDS")]
    block_interval_ms: Option<u64>,

    /// The largest block that the chain will ever have [default: 21MiB, or the chain's highest limit if it is more]
    #[arg(long, value_name = "SIZE")]
    max_block_bytes: Option<Size>,

    /// The mean block size for which the storage cap must hold [default: the mean of 100 blocks across history]
    #[arg(long, value_name = "SIZE")]
    mean_block_bytes: Option<Size>,

    /// The most validators that the chain will ever have [default: 300, or twice the highest count if it is more]
    #[arg(long, value_name = "COUNT")]
    max_validator_count: Option<u16>,

    /// Pin the block at this height, which defends joiners against retired validators
    #[arg(long, value_name = "HEIGHT")]
    pin_height: Option<u64>,
}

#[derive(Debug, clap::Args)]
pub(crate) struct ExportOptions {
    #[command(flatten)]
    source: SourceOptions,

    /// The first block that the network stores [default: the chain's initial_height]
    #[arg(long, value_name = "HEIGHT")]
    first_height: Option<NonZeroU64>,

    /// The first block to write, to continue an earlier stream [default: --first-height]
    #[arg(long, value_name = "HEIGHT")]
    from_height: Option<u64>,

    /// The last block to write [default: the present tip]
    #[arg(long, value_name = "HEIGHT")]
    until_height: Option<u64>,
}

pub(crate) fn run_command(command: &CometbftCommand) -> Result<()> {
    match command {
        CometbftCommand::Genesis(flags) => print_genesis(flags),
        CometbftCommand::Feed(options) => feed::feed_node(options),
        CometbftCommand::Export(options) => export_blocks(options),
    }
}

fn print_genesis(flags: &GenesisFlags) -> Result<()> {
    let max_block_bytes = flags.max_block_bytes.map(|size| u32::try_from(size.byte_count)).transpose();
    let options = GenesisOptions {
        first_height: flags.first_height.map(NonZeroU64::get),
        block_interval_ms: flags.block_interval_ms,
        max_block_bytes: max_block_bytes
            .map_err(|_| UsageError("--max-block-bytes must be below 4GiB".into()))?,
        max_validator_count: flags.max_validator_count,
        pin_height: flags.pin_height,
    };
    let client = flags.source.create_client()?.with_retry_timeout(GENESIS_RETRY_TIMEOUT);
    let mut file = GenesisFile::fetch(&client, options)?;
    // Symbols end at 64 KiB parts, so with default epochs a rebuild downloads a sixth more than history.
    file.coding.epoch_bytes *= 2;
    // Manifest keys can be added later, and larger epochs cannot.
    while cistern_code::check_manifest_size(&file.build_genesis()?).is_err() {
        file.coding.epoch_bytes *= 2;
        cistern_code::validate_coding(&file.build_genesis()?)
            .context("no epoch size has room for manifests; lower --max-validator-count")?;
    }
    let block_bytes = (flags.mean_block_bytes)
        .map_or_else(|| client.measure_block_bytes(file.first_height), |size| Ok(size.byte_count))?;
    // The stored bytes of a header grow with the validators, of which a chain often starts with few.
    let present_validators = client.fetch_genesis_validators(client.fetch_latest_height()?)?;
    let validators = std::cmp::max_by_key(file.validators.clone(), present_validators, Vec::len);
    match cistern_code::fit_coding(&GenesisFile { validators, ..file.clone() }.build_genesis()?, block_bytes)
    {
        Some(coding) => file.coding = coding,
        None => tracing::warn!(
            "with a mean block of {block_bytes} bytes, headers take a node over the 1.5% storage cap with each coding.symbol_count up to {}",
            cistern_code::MAX_FITTED_SYMBOL_COUNT
        ),
    }
    write_output(file.to_toml().as_bytes())
}

fn export_blocks(options: &ExportOptions) -> Result<()> {
    let client = options.source.create_client()?;
    let first_height = match options.first_height {
        Some(height) => height.get(),
        None => client.fetch_initial_values()?.0,
    };
    let latest_height = client.fetch_latest_height()?;
    let (from_height, until_height) =
        (options.from_height.unwrap_or(first_height), options.until_height.unwrap_or(latest_height));
    ensure!(
        [first_height, from_height, until_height, latest_height].is_sorted(),
        UsageError(format!(
            "heights {from_height} to {until_height} are not a part of the chain's, {first_height} to {latest_height}"
        ))
    );
    let source = client.with_retry_timeout(RETRY_TIMEOUT);
    let (mut converter, mut records) = (Converter::start(&source, first_height, from_height)?, Vec::new());
    while converter.get_next_height() <= until_height {
        let result = converter.write_records(&source, until_height + 1, (BATCH_BYTES, false), &mut records);
        write_output(&records)?;
        records.clear();
        let height = converter.get_next_height();
        result
            .with_context(|| format!("the stream is incomplete; append to it with --from-height {height}"))?;
    }
    Ok(())
}

/// The settings of `--cometbft-rpc`.
pub(crate) struct RpcListener {
    address: SocketAddr,
    calls_per_s: NonZeroU32,
    file: GenesisFile,
}

impl RpcListener {
    pub(crate) fn new(
        address: SocketAddr,
        calls_per_s: Option<NonZeroU32>,
        genesis_path: &Path,
    ) -> Result<Self> {
        let file = GenesisFile::parse(&read_genesis_text(genesis_path)?)?.ok_or_else(|| {
            UsageError("--cometbft-rpc needs a genesis file with ledger = \"cometbft\"".into())
        })?;
        Ok(Self {
            address,
            calls_per_s: calls_per_s.unwrap_or(cistern_cometbft::rpc::DEFAULT_CALLS_PER_S),
            file,
        })
    }

    pub(crate) async fn serve_node(&self, node: NodeHandle) -> Result<Infallible> {
        let listener = (tokio::net::TcpListener::bind(self.address).await)
            .with_context(|| format!("cannot listen on {} (see --cometbft-rpc)", self.address))?;
        tracing::info!(cometbft_rpc = %listener.local_addr()?, "serving CometBFT's RPC");
        Ok(cistern_cometbft::rpc::serve_rpc(listener, node, &self.file, self.calls_per_s).await?)
    }
}
