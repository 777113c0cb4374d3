//! Writes the genesis file and a block stream of a test chain of a built-in ledger.
//!
//! ```text
//! cargo run --release -p cistern-ledger --example generate_chain -- \
//!     --ledger rotating --genesis genesis.toml --output chain.blocks
//! ```

use std::{
    fs::{self, File},
    io::Write,
    num::NonZeroU64,
    path::PathBuf,
    time::UNIX_EPOCH,
};

use anyhow::Context;
use bytes::Bytes;
use cistern_ledger::{
    CHECKPOINT_INTERVAL, CertificateSchedule, ChainParameters, CodingParameters, Declarations, Genesis,
    Record, ScheduleError, ScheduleRange, reference, rotating, write_record,
};
use clap::{Parser, ValueEnum};

#[derive(Clone, Copy, ValueEnum)]
enum LedgerKind {
    Standard,
    Reference,
    Rotating,
}

/// Writes a test chain that ends at the current time, and prints its block count and last block id.
#[derive(Parser)]
struct Arguments {
    /// The ledger implementation.
    #[arg(long, value_enum, default_value = "rotating")]
    ledger: LedgerKind,
    /// The genesis file to write.
    #[arg(long)]
    genesis: PathBuf,
    /// The block stream to write.
    #[arg(long)]
    output: PathBuf,
    /// Determines the keys and the bodies.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The number of blocks.
    #[arg(long, default_value = "1000")]
    block_count: NonZeroU64,
    /// Body lengths are uniform between 0 and this value.
    #[arg(long, default_value_t = 65_536)]
    max_block_bytes: u32,
    /// The time between blocks.
    #[arg(long, default_value_t = 5000)]
    block_interval_ms: u64,
    /// The number of validators.
    #[arg(long, default_value_t = ChainParameters::default().validator_count)]
    validator_count: u16,
    /// The body bytes at which an epoch is sealed.
    #[arg(long, default_value_t = CodingParameters::default().epoch_bytes)]
    epoch_bytes: u64,
    /// The symbols of an epoch. The numbers of slices grow in proportion.
    #[arg(long, default_value_t = CodingParameters::default().symbol_count)]
    symbol_count: u16,
    /// The number of blocks that each validator set of the standard or the rotating ledger certifies.
    #[arg(long, default_value = "100")]
    handover_interval: NonZeroU64,
    /// Let the standard ledger change validators by replacements, which need no stored certificate but lower the forging threshold.
    #[arg(long)]
    allow_key_replacements: bool,
    /// Give every block a certificate, not only the last one and those that need one.
    #[arg(long)]
    certify_all: bool,
}

fn generate_body(arguments: &Arguments, height: u64) -> Bytes {
    let key = [arguments.seed, height].map(u64::to_le_bytes);
    let mut random_bytes = blake3::Hasher::new().update(key.as_flattened()).finalize_xof();
    let mut length_bytes = [0; 8];
    random_bytes.fill(&mut length_bytes);
    let body_length = u64::from_le_bytes(length_bytes) % (u64::from(arguments.max_block_bytes) + 1);
    let mut body = vec![0; body_length as usize];
    random_bytes.fill(&mut body);
    body.into()
}

fn write_chain(
    arguments: &Arguments,
    genesis_text: String,
    mut append_block: impl FnMut(u64, Bytes, bool) -> Record,
) -> anyhow::Result<()> {
    let ledger = Genesis::parse(&genesis_text)?.ledger;
    let last_height = arguments.block_count.get() - 1;
    let first_timestamp_ms = (UNIX_EPOCH.elapsed()?.as_millis() as u64)
        .checked_sub(last_height.saturating_mul(arguments.block_interval_ms))
        .context("--block-count times --block-interval-ms exceeds the time since 1970")?;
    fs::write(&arguments.genesis, genesis_text)
        .with_context(|| format!("cannot write {}", arguments.genesis.display()))?;
    let describe_failure = || format!("cannot write {}", arguments.output.display());
    let mut output = File::create(&arguments.output).with_context(describe_failure)?;
    let mut encoding = Vec::new();
    for height in 0..=last_height {
        let timestamp_ms = first_timestamp_ms + height * arguments.block_interval_ms;
        let is_certified = arguments.certify_all || height == last_height;
        let record = append_block(timestamp_ms, generate_body(arguments, height), is_certified);
        encoding.clear();
        write_record(&*ledger, &record, &mut encoding);
        output.write_all(&encoding).with_context(describe_failure)?;
        if height == last_height {
            println!("{} {}", arguments.block_count, record.header.id);
        }
    }
    Ok(())
}

/// Returns the schedule that has every certificate of the generated chain.
fn build_schedule(arguments: &Arguments) -> Result<CertificateSchedule, ScheduleError> {
    let create_range = |(from_height, interval)| ScheduleRange {
        from_height,
        interval: Some(interval),
        ..Default::default()
    };
    match arguments.block_count.get() - 1 {
        _ if arguments.certify_all => CertificateSchedule::from_interval(1),
        0 => CertificateSchedule::from_interval(CHECKPOINT_INTERVAL),
        last_height => {
            let ranges = [(0, CHECKPOINT_INTERVAL), (last_height, 1), (last_height + 1, CHECKPOINT_INTERVAL)];
            CertificateSchedule::from_ranges(ranges.map(create_range).into())
        }
    }
}

fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    anyhow::ensure!(
        !arguments.allow_key_replacements || matches!(arguments.ledger, LedgerKind::Standard),
        "--allow-key-replacements needs --ledger standard"
    );
    let parameters = ChainParameters {
        seed: arguments.seed,
        block_interval_ms: arguments.block_interval_ms,
        max_block_bytes: arguments.max_block_bytes,
        coding: CodingParameters {
            epoch_bytes: arguments.epoch_bytes,
            ..CodingParameters::with_symbol_count(arguments.symbol_count)
        },
        declarations: Declarations { certificates: Some(build_schedule(&arguments)?), ..Default::default() },
        validator_count: arguments.validator_count,
    };
    match arguments.ledger {
        LedgerKind::Standard | LedgerKind::Reference => {
            let mut builder = match arguments.ledger {
                LedgerKind::Standard if arguments.allow_key_replacements => {
                    reference::ChainBuilder::with_replacements(&parameters, arguments.handover_interval)?
                }
                LedgerKind::Standard => {
                    reference::ChainBuilder::with_handovers(&parameters, Some(arguments.handover_interval))?
                }
                _ => reference::ChainBuilder::new(&parameters)?,
            };
            write_chain(
                &arguments,
                builder.get_genesis_text().to_owned(),
                |timestamp_ms, body, is_certified| builder.append_block(timestamp_ms, body, is_certified),
            )
        }
        LedgerKind::Rotating => {
            let mut builder = rotating::ChainBuilder::new(&parameters, arguments.handover_interval)?;
            write_chain(
                &arguments,
                builder.get_genesis_text().to_owned(),
                |timestamp_ms, body, is_certified| builder.append_block(timestamp_ms, body, is_certified),
            )
        }
    }
}
