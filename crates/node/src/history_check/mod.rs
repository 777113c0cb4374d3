//! Checks that the network has saved each sealed epoch of a range, by the rule that a node applies before it prunes.
//!
//! | Samples are checked against | Used for | Download for each epoch |
//! | --- | --- | --- |
//! | An archive's bodies | [`check_archive`] | 256 bytes and a whole droplet from each holder |
//! | The epoch's manifest | [`check_network`] | 1.7 KB from each holder |
//! | The headers, by an audit | [`check_network`], where the manifest gives no proof | A third of the epoch |
//!
//! In the second, each holder also sends a whole droplet of each epoch, or of a random subset if that exceeds 8 GiB.

mod archive;
mod branches;
mod certificates;
mod challenger;
mod network;
mod tracker;

use std::io;
use std::ops::Range;
use std::time::Duration;

use cistern_code::EpochSummary;
use cistern_protocol::ChallengeProgress;
use cistern_store::StoreError;
use rangemap::RangeSet;
use tokio::runtime::Runtime;

pub use self::archive::{ArchiveReport, check_archive};
pub use self::network::check_network;
use crate::config::NodeConfig;
use crate::error::{NodeError, NodeStopped};
use crate::import::ImportError;

/// The epochs that are challenged before the next ones. Each keeps its layout in memory until it is proven.
const BATCH_EPOCH_COUNT: u64 = 128;

/// What to check.
#[derive(Clone)]
pub struct CheckConfig {
    /// The chain, the seeds and the limits. `data_directory` is that of a reader. It keeps the headers, and the progress
    /// of an unfinished check.
    pub node: NodeConfig,
    /// The range may extend beyond the sealed epochs.
    pub epochs: Range<u64>,
    /// An epoch is not saved once no further slice of it has appeared or been confirmed for this long. That is tripled
    /// after the first proof, since the network can then save.
    pub stall_timeout: Duration,
}

/// How far a check has come.
#[derive(Clone, Copy, Debug)]
pub struct CheckProgress {
    /// The epochs that have a proof.
    pub saved_epoch_count: u64,
    /// The body bytes of those that this process has proven.
    pub proven_bytes: u64,
    /// The body bytes of the others. Of an archive, only the epochs that have been read are known.
    pub remaining_bytes: u64,
}

/// An epoch without a proof.
#[derive(Clone, Debug)]
pub struct Shortfall {
    /// The epoch.
    pub epoch: EpochSummary,
    /// The most slices that were found.
    pub progress: ChallengeProgress,
    /// Why no seed answered, if none did.
    pub seed_error: Option<String>,
}

/// The result of a check.
#[derive(Clone, Debug)]
pub struct CheckReport {
    /// The sealed epochs of the range, as far as they are known. It may be empty.
    pub epochs: Range<u64>,
    /// Their heights.
    pub heights: Range<u64>,
    /// Those that have a proof.
    pub saved_epochs: RangeSet<u64>,
    /// How many of those proofs rest on a manifest, and not on bodies or headers.
    pub manifest_epoch_count: u64,
    /// The first epoch without a proof. Later ones may not have been challenged.
    pub shortfall: Option<Shortfall>,
}

/// Why a check has no verdict.
#[derive(Debug, thiserror::Error)]
pub enum CheckError {
    /// The archive is unreadable or invalid.
    #[error(transparent)]
    Archive(#[from] ImportError),
    /// The archive has later epochs than this one of the range.
    #[error("the archive lacks blocks of epoch {0}; pass its files in chain order, or set --from-epoch")]
    MissingEpoch(u64),
    /// The peers have not supplied the headers of the range.
    #[error("{0}")]
    MissingHeaders(String),
    /// A setting is invalid, or a local resource is unavailable.
    #[error(transparent)]
    Node(#[from] NodeError),
    /// The directory of the headers is unusable.
    #[error(transparent)]
    Store(#[from] StoreError),
    /// The node that syncs the headers has stopped.
    #[error(transparent)]
    Stopped(#[from] NodeStopped),
    /// The progress cannot be written to the directory of the headers.
    #[error("cannot save the progress of the check: {0}")]
    Record(io::Error),
    /// The runtime cannot be created.
    #[error("cannot start the I/O runtime: {0}")]
    Runtime(io::Error),
}

fn create_runtime() -> Result<Runtime, CheckError> {
    tokio::runtime::Builder::new_current_thread().enable_all().build().map_err(CheckError::Runtime)
}
