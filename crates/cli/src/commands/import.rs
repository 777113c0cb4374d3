//! `cistern import`.

use std::path::PathBuf;

use anyhow::Result;
use cistern_node::MachineMemory;
use cistern_node::internal::{
    ImportConfig, ImportError, ImportInput, ImportProgress, ImportSummary, StopFlag, import_blocks_until,
};
use indicatif::MultiProgress;

use crate::Interrupted;
use crate::options::{StoreSelection, is_standard_stream};
use crate::progress::{Progress, ProgressReporter};
use crate::signals::SignalFlag;
use crate::units::{Size, format_bytes, format_height};

#[derive(Debug, clap::Args)]
pub(crate) struct ImportOptions {
    #[command(flatten)]
    store: StoreSelection,

    /// The slice to keep [default: the stored one, or else a random one]
    #[arg(long, value_name = "ID")]
    slice_id: Option<u32>,

    /// The bound on resident memory, beyond which blocks from a pipe wait on disk. A value below the least of `node`
    /// counts as that least [default: as for `node`]
    #[arg(long, value_name = "SIZE")]
    memory_limit: Option<Size>,

    /// Block streams in chain order, or `-` for standard input. They may overlap, and are never changed
    #[arg(required = true, value_name = "FILE")]
    inputs: Vec<PathBuf>,
}

pub(crate) fn run_import(options: ImportOptions, progress_bars: &MultiProgress) -> Result<()> {
    let settings = options.store.load_options()?;
    let (genesis, data_directory) = settings.load_genesis_and_directory()?;
    let config = ImportConfig {
        genesis,
        data_directory: data_directory.to_owned(),
        slice_id: options.slice_id.or(settings.slice_id),
        inputs: options.inputs.into_iter().map(create_input).collect(),
        memory_limit_bytes: options
            .memory_limit
            .or(settings.memory_limit)
            .map_or_else(|| MachineMemory::read().compute_default_limit(), |size| size.byte_count),
    };
    let mut reporter = ProgressReporter::new(progress_bars);
    let signal_flag = SignalFlag::install()?;
    let on_progress = move |progress: &ImportProgress| reporter.update(|| describe_progress(progress));
    let summary = match import_blocks_until(config, StopFlag(signal_flag.is_set.clone()), on_progress) {
        Err(cause @ ImportError::Interrupted) => {
            return Err(Interrupted { cause, exit_code: signal_flag.get_exit_code() }.into());
        }
        result => result?,
    };
    log_summary(&summary);
    Ok(())
}

pub(super) fn create_input(path: PathBuf) -> ImportInput {
    match is_standard_stream(&path) {
        true => ImportInput::StandardInput,
        false => ImportInput::Path(path),
    }
}

fn describe_progress(progress: &ImportProgress) -> Progress {
    Progress {
        processed_bytes: progress.processed_bytes,
        remaining_bytes: progress.total_bytes.map(|total| total.saturating_sub(progress.processed_bytes)),
        total_bytes: progress.total_bytes.unwrap_or(0),
        join_plan: None,
        detail: format!("{} blocks", progress.block_count),
    }
}

fn log_summary(summary: &ImportSummary) {
    let uncertified = &summary.uncertified_heights;
    if !uncertified.is_empty() {
        tracing::warn!(
            "left out {} uncertified blocks after the last certificate: heights {} to {}",
            uncertified.end - uncertified.start,
            uncertified.start,
            uncertified.end - 1,
        );
    }
    if summary.unscheduled_certificate_count > 0 {
        tracing::warn!(
            "{} certificates are outside the genesis file's [certificates] table, and are not kept once a scheduled \
             one follows them; `cistern certificate-schedule` prints a table that has them all",
            summary.unscheduled_certificate_count,
        );
    }
    tracing::info!(
        "imported through height {} as slice {}: {} epochs encoded, {} already held; {} read, {} stored",
        format_height(summary.next_height.checked_sub(1)),
        summary.slice_id,
        summary.progress.encoded_epoch_count,
        summary.progress.skipped_epoch_count,
        format_bytes(summary.progress.processed_bytes),
        format_bytes(summary.stored_bytes),
    );
    if let Some(alarm) = &summary.storage_alarm {
        tracing::warn!("{alarm}");
    }
    if summary.raw_epoch_count > 0 {
        tracing::info!(
            "{} epochs had raw blocks in the data directory, and stay raw until the running node finds them saved; \
             files that are imported by one command add no raw epoch",
            summary.raw_epoch_count,
        );
    }
    tracing::warn!(
        "the history is not saved by an import, which keeps only one slice of each epoch; \
         keep the input files until `cistern verify --archive` exits with 0"
    );
}
