//! `cistern certificate-schedule`.

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use cistern_ledger::{CHECKPOINT_INTERVAL, ScheduleBuilder, ScheduleRange};
use cistern_node::internal::{scan_stored_certificates, scan_stream_certificates};
use cistern_store::Store;

use super::import::create_input;
use super::write_output;
use crate::genesis::MAX_GENESIS_SIZE;
use crate::options::{NodeOptions, StoreSelection};

#[derive(Debug, clap::Args)]
pub(crate) struct ScheduleOptions {
    #[command(flatten)]
    store: StoreSelection,

    /// After the last block, each height that is a multiple of this has a certificate [default: the rule of the
    /// newest blocks, or else 256]
    #[arg(long, value_name = "BLOCKS")]
    future_interval: Option<NonZeroU32>,

    /// Block streams from height 0 on, or `-` for standard input, to read instead of --data-dir
    #[arg(value_name = "FILE", conflicts_with = "data_dir")]
    inputs: Vec<PathBuf>,
}

pub(crate) fn print_schedule(options: ScheduleOptions) -> Result<()> {
    let settings = options.store.load_options()?;
    let is_directory = options.inputs.is_empty();
    let builder = match is_directory {
        true => scan_directory(&settings)?,
        false => scan_stream_certificates(
            &*settings.load_genesis()?.ledger,
            options.inputs.into_iter().map(create_input),
        )?,
    };
    let next_height = builder.get_next_height();
    ensure!(next_height > 0, "the input has no blocks");
    let create_range = |interval| ScheduleRange { interval: Some(interval), ..Default::default() };
    let future_range = (options.future_interval.map(|interval| create_range(interval.get().into())))
        .or_else(|| builder.infer_future_range())
        .unwrap_or_else(|| {
            tracing::warn!(
                "the newest certificates follow no interval, so from height {next_height} on the schedule keeps only \
                 those of checkpoints and handovers; pass --future-interval if the ledger guarantees more"
            );
            create_range(CHECKPOINT_INTERVAL)
        });
    let interval = future_range.interval.expect("the last range has an interval");
    if let omitted_count @ 1.. = builder.count_omitted_certificates(&future_range) {
        tracing::warn!(
            "{omitted_count} of the newest certificates are outside interval {interval} of the last range, so nodes \
             will not keep such certificates from height {next_height} on; check --future-interval"
        );
    }
    if is_directory && let Some(height) = builder.find_last_exception(&future_range) {
        tracing::warn!(
            "up to height {height}, the directory lacks certificates of interval {interval}, and the table omits \
             them; if the node's history_verification is incomplete, use block streams or another node"
        );
    }
    let table = BTreeMap::from([("certificates", builder.build_schedule(future_range))]);
    // The first line is empty, because the file to which this is appended may lack a final newline.
    let text = format!("\n{}", toml::to_string(&table)?);
    ensure!(
        (text.len() as u64) < MAX_GENESIS_SIZE.as_u64(),
        "the schedule has {} bytes; a genesis file is limited to {MAX_GENESIS_SIZE}",
        text.len()
    );
    write_output(text.as_bytes())
}

fn scan_directory(settings: &NodeOptions) -> Result<ScheduleBuilder> {
    let (genesis, directory) = settings.load_genesis_and_directory()?;
    let store = Store::open_read_only(directory, &genesis)?;
    let builder = scan_stored_certificates(&*genesis.ledger, &store)?;
    if let Some(height) = store.find_lost_certificate(0..builder.get_next_height()) {
        bail!(
            "{} has lost the certificate of height {height}; use block streams or another node",
            directory.display()
        );
    }
    Ok(builder)
}
