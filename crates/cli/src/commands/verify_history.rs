//! `cistern verify --archive` and `cistern verify --network`.

use std::num::NonZeroU32;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, bail};
use cistern_node::internal::{
    ArchiveReport, CheckConfig, CheckError, CheckProgress, CheckReport, Shortfall, check_archive,
    check_network,
};
use cistern_protocol::SUBNET_CAP_CAUSE;
use cistern_protocol::coverage::CoverageVerdict;
use indicatif::MultiProgress;

use super::import::create_input;
use super::status::escape_control_characters;
use super::write_report;
use crate::header_directory::HeaderDirectory;
use crate::options::NodeOptions;
use crate::paths::create_path_parser;
use crate::progress::{Progress, ProgressReporter};
use crate::{Unavailable, UsageError};

#[derive(Debug, clap::Args)]
#[command(next_help_heading = "Saved history")]
#[command(group = clap::ArgGroup::new("history").args(["inputs", "network"]).conflicts_with_all(["data_dir", "drop_damaged"]))]
pub(crate) struct HistoryOptions {
    /// Check instead that the network has saved every sealed epoch of these block streams; exit 3 if not
    #[arg(long = "archive", value_name = "FILE", num_args = 1..)]
    inputs: Vec<PathBuf>,

    /// Check instead that the network has saved every sealed epoch, with no archive; exit 3 if not
    #[arg(long)]
    network: bool,

    /// A seed peer as HOST:PORT; repeatable
    #[arg(long = "peer", value_name = "ADDRESS", requires = "history")]
    peers: Vec<String>,

    /// The first epoch to check. With it, an archive need not start at the first block
    #[arg(long, value_name = "EPOCH", default_value_t = 0, requires = "history")]
    from_epoch: u64,

    /// The last epoch to check [default: the newest sealed one]
    #[arg(long, value_name = "EPOCH", requires = "history")]
    until_epoch: Option<u64>,

    /// Keep the headers and the progress here, so that the same command resumes an interrupted check within a day [default: a temporary directory]
    #[arg(long, value_name = "DIRECTORY", value_parser = create_path_parser(), requires = "history")]
    work_dir: Option<PathBuf>,

    /// How many holders in one subnet count toward min_saved_slices [default: as for `cistern node`]
    #[arg(long, value_name = "COUNT", requires = "history")]
    max_holders_per_subnet: Option<NonZeroU32>,

    /// An epoch is not saved once no further slice of it was found for this many seconds, or three times as many after
    /// the first proof
    #[arg(long, value_name = "SECONDS", default_value_t = 20, requires = "history")]
    timeout_s: u32,
}

impl HistoryOptions {
    pub(crate) fn is_selected(&self) -> bool {
        self.network || !self.inputs.is_empty()
    }
}

pub(crate) fn verify_history(
    options: HistoryOptions,
    settings: NodeOptions,
    progress_bars: &MultiProgress,
) -> Result<()> {
    let HistoryOptions { inputs, network, peers, from_epoch, until_epoch, work_dir, .. } = options;
    if let Some(until_epoch) = until_epoch.filter(|&epoch| epoch < from_epoch) {
        bail!(UsageError(format!("--until-epoch {until_epoch} is below --from-epoch {from_epoch}")));
    }
    let directory = HeaderDirectory::create()?;
    let settings = settings.require_peers(peers, if network { "--network" } else { "--archive" })?;
    let mut node = settings.create_client_config(work_dir.as_deref().unwrap_or(directory.get_path()))?;
    node.max_holders_per_subnet =
        options.max_holders_per_subnet.map_or(node.max_holders_per_subnet, NonZeroU32::get);
    let min_count = node.genesis.coding.min_saved_slices;
    let config = CheckConfig {
        node,
        epochs: from_epoch..until_epoch.map_or(u64::MAX, |epoch| epoch.saturating_add(1)),
        stall_timeout: Duration::from_secs(options.timeout_s.into()),
    };
    // The length of a whole archive is known before its epochs are.
    let is_whole = (from_epoch, until_epoch, &work_dir) == (0, None, &None);
    let archive_bytes =
        inputs.iter().filter(|_| is_whole).filter_map(|path| Some(path.metadata().ok()?.len())).sum();
    let mut reporter = ProgressReporter::new(progress_bars);
    let report_progress = move |progress| reporter.update(|| describe_progress(progress, archive_bytes));
    let text = if network {
        describe_network(
            &check_network(&config, report_progress).map_err(convert_error)?,
            until_epoch,
            min_count,
        )
    } else {
        let inputs = inputs.into_iter().map(create_input).collect();
        describe_archive(&check_archive(&config, inputs, report_progress).map_err(convert_error)?, min_count)
    };
    write_report(&text?)
}

fn convert_error(error: CheckError) -> anyhow::Error {
    match error {
        CheckError::MissingHeaders(cause) => {
            Unavailable(format!("{}: {}", CoverageVerdict::NotChecked, escape_control_characters(&cause)))
                .into()
        }
        CheckError::Node(error) => error.into(),
        error => error.into(),
    }
}

fn describe_progress(progress: CheckProgress, archive_bytes: u64) -> Progress {
    let total_bytes = archive_bytes.max(progress.proven_bytes + progress.remaining_bytes);
    Progress {
        processed_bytes: progress.proven_bytes,
        remaining_bytes: Some(total_bytes - progress.proven_bytes),
        total_bytes,
        join_plan: None,
        detail: format!("{} epochs are saved", progress.saved_epoch_count),
    }
}

fn describe_network(
    report: &CheckReport,
    until_epoch: Option<u64>,
    min_count: u32,
) -> Result<String, Unavailable> {
    let CheckReport { epochs, heights, manifest_epoch_count, .. } = report;
    if let Some(shortfall) = &report.shortfall {
        return Err(Unavailable(format!(
            "{}: {}",
            CoverageVerdict::AtRisk,
            describe_shortfall(report, shortfall)
        )));
    }
    if epochs.is_empty() || until_epoch.is_some_and(|epoch| epoch >= epochs.end) {
        return Err(Unavailable(format!(
            "{}: epoch {} is not sealed",
            CoverageVerdict::NotChecked,
            epochs.end
        )));
    }
    Ok(format!(
        "{}: epochs {} to {} (heights {} to {}) have at least {min_count} distinct slices\n\
         basis: {manifest_epoch_count} of them rest on their manifests, and {} were checked against the headers\n",
        CoverageVerdict::Safe,
        epochs.start,
        epochs.end - 1,
        heights.start,
        heights.end - 1,
        epochs.end - epochs.start - manifest_epoch_count,
    ))
}

fn describe_archive(report: &ArchiveReport, min_count: u32) -> Result<String, Unavailable> {
    let ArchiveReport { check, unsealed_heights, unscheduled_certificate_count, .. } = report;
    let refuse = |cause: &str| Err(Unavailable(format!("not saved: {cause}. Keep the archive")));
    if let Some(shortfall) = &check.shortfall {
        return refuse(&describe_shortfall(check, shortfall));
    } else if check.epochs.is_empty() {
        return refuse("the archive has no sealed epoch in the range");
    } else if let Some(height) = report.unsaved_certificate_height {
        return refuse(&format!(
            "too few nodes hold the certificates from height {height} on; import the archive on one of them"
        ));
    }
    let mut text = format!(
        "saved: heights {} to {} ({} sealed epochs) have at least {min_count} distinct slices\n",
        check.heights.start,
        check.heights.end - 1,
        check.epochs.end - check.epochs.start,
    );
    if !unsealed_heights.is_empty() {
        text += &format!(
            "keep: heights {} to {} are in no sealed epoch of the archive, and were not checked\n",
            unsealed_heights.start,
            unsealed_heights.end - 1
        );
    }
    if *unscheduled_certificate_count > 0 {
        text += &format!(
            "keep: {unscheduled_certificate_count} certificates are outside the genesis file's [certificates] table, and the network does not keep them\n"
        );
    }
    Ok(text)
}

fn describe_shortfall(report: &CheckReport, Shortfall { epoch, progress, seed_error }: &Shortfall) -> String {
    /// A message names at most this many ranges of epochs.
    const MAX_RANGE_COUNT: usize = 8;
    let required_count = progress.required_slice_count;
    let mut text = format!(
        "epoch {} (heights {} to {}) needs {required_count} distinct slices, and peers claim {}",
        epoch.index, epoch.first_height, epoch.last_height, progress.claimed_slice_count
    );
    if progress.is_limited_by_subnet_cap {
        text += &format!(" that count ({SUBNET_CAP_CAUSE})");
    } else if progress.claimed_slice_count >= required_count {
        text += &format!(", of which {} passed a challenge", progress.confirmed_slice_count);
    } else if let Some(error) = seed_error {
        text += &format!(" ({})", escape_control_characters(error));
    }
    if !report.saved_epochs.is_empty() {
        let ranges = report.saved_epochs.iter().map(|epochs| format!("{}-{}", epochs.start, epochs.end - 1));
        text +=
            &format!("; proven are the epochs {}", Vec::from_iter(ranges.take(MAX_RANGE_COUNT)).join(", "));
    }
    text
}
