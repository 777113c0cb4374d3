//! `cistern verify --archive`.

use std::num::NonZeroU32;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use cistern_node::internal::{ArchiveCheckConfig, ArchiveVerdict, check_archive};
use cistern_protocol::SUBNET_CAP_CAUSE;
use indicatif::MultiProgress;

use super::import::create_input;
use super::write_report;
use crate::Unavailable;
use crate::options::NodeOptions;
use crate::progress::{Progress, ProgressReporter};

#[derive(Debug, clap::Args)]
#[command(next_help_heading = "Archive")]
pub(crate) struct ArchiveOptions {
    /// Check instead that the network has saved every sealed epoch of these block streams; exit 3 if not
    #[arg(long = "archive", value_name = "FILE", num_args = 1.., conflicts_with_all = ["data_dir", "drop_damaged"])]
    pub(crate) inputs: Vec<PathBuf>,

    /// A seed peer as HOST:PORT; repeatable
    #[arg(long = "peer", value_name = "ADDRESS", requires = "inputs")]
    peers: Vec<String>,

    /// How many holders in one subnet count toward min_saved_slices [default: as for `cistern node`]
    #[arg(long, value_name = "COUNT", requires = "inputs")]
    max_holders_per_subnet: Option<NonZeroU32>,

    /// An epoch is not saved once no further slice of it was found for this many seconds
    #[arg(long, value_name = "SECONDS", default_value_t = 20, requires = "inputs")]
    timeout_s: u32,
}

pub(crate) fn verify_archive(
    options: ArchiveOptions,
    settings: NodeOptions,
    progress_bars: &MultiProgress,
) -> Result<()> {
    let directory = tempfile::tempdir().context("cannot create a temporary directory for the headers")?;
    let mut node =
        settings.require_peers(options.peers, "--archive")?.create_client_config(directory.path())?;
    node.max_holders_per_subnet =
        options.max_holders_per_subnet.map_or(node.max_holders_per_subnet, NonZeroU32::get);
    let min_count = node.genesis.coding.min_saved_slices;
    let config = ArchiveCheckConfig {
        node,
        inputs: options.inputs.into_iter().map(create_input).collect(),
        stall_timeout: Duration::from_secs(options.timeout_s.into()),
    };
    let (mut reporter, mut processed_bytes) = (ProgressReporter::new(progress_bars), 0);
    let verdict = check_archive(config, move |epoch| {
        processed_bytes += epoch.body_bytes;
        let detail = format!("saved through height {}", epoch.last_height);
        reporter.update(|| Progress {
            processed_bytes,
            remaining_bytes: None,
            total_bytes: 0,
            time_left_s: None,
            detail,
        });
    })?;
    write_report(&describe_verdict(verdict, min_count)?)
}

fn describe_verdict(verdict: ArchiveVerdict, min_count: u32) -> Result<String, Unavailable> {
    match verdict {
        ArchiveVerdict::Saved { epoch_count: 0, .. } => {
            Err(Unavailable("not saved: the archive has no sealed epoch. Keep the archive".into()))
        }
        ArchiveVerdict::Saved { epoch_count, unsealed_heights: heights, unscheduled_certificate_count } => {
            let mut text = format!(
                "saved: heights 0 to {} ({epoch_count} sealed epochs) have at least {min_count} distinct slices\n",
                heights.start - 1
            );
            if !heights.is_empty() {
                text += &format!(
                    "keep: heights {} to {} are in no sealed epoch of the archive, and were not checked\n",
                    heights.start,
                    heights.end - 1
                );
            }
            if unscheduled_certificate_count > 0 {
                text += &format!(
                    "keep: {unscheduled_certificate_count} certificates are outside the genesis file's [certificates] table, and the network does not keep them\n"
                );
            }
            Ok(text)
        }
        ArchiveVerdict::UnsavedCertificate { height } => Err(Unavailable(format!(
            "not saved: too few nodes hold the certificates from height {height} on; import the archive on one of them. Keep the archive"
        ))),
        ArchiveVerdict::Unsaved { epoch, progress, seed_error } => {
            let required_count = progress.required_slice_count;
            let mut found = format!("peers claim {}", progress.claimed_slice_count);
            if progress.claimed_slice_count >= required_count {
                found += &format!(", of which {} passed a challenge", progress.confirmed_slice_count);
            } else if progress.is_limited_by_subnet_cap {
                found += &format!(" that count ({SUBNET_CAP_CAUSE})");
            } else if let Some(error) = seed_error {
                found += &format!(" ({})", super::status::escape_control_characters(&error));
            }
            Err(Unavailable(format!(
                "not saved: epoch {} (heights {} to {}) needs {required_count} distinct slices, and {found}. Keep the archive",
                epoch.index, epoch.first_height, epoch.last_height
            )))
        }
    }
}
