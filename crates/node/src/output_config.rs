//! The settings and the errors of the node's own output.

use std::io;
use std::path::PathBuf;

use cistern_store::StoreError;

/// Where the node writes its block stream.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum OutputTarget {
    /// The process's standard output.
    StandardOutput,
    /// A regular file, which is verified and continued, or a FIFO or character device.
    Path(PathBuf),
}

impl OutputTarget {
    pub(crate) fn describe_fault(&self, cause: OutputFault) -> OutputError {
        let name = match self {
            Self::StandardOutput => "-".to_owned(),
            Self::Path(path) => path.display().to_string(),
        };
        OutputError { name, cause }
    }
}

/// The node's own output.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OutputConfig {
    /// Where the blocks go.
    pub target: OutputTarget,
    /// The first height that the output must hold. The default is 0, or the start of a file that this node wrote.
    pub from_height: Option<u64>,
}

/// Why the output cannot be used.
#[derive(Debug, thiserror::Error)]
#[error("output {name}: {cause}")]
pub struct OutputError {
    name: String,
    cause: OutputFault,
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum OutputFault {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error("cannot sync the output file: {0}")]
    Sync(io::Error),
    #[error("the write of the last record failed")]
    FailedWrite,
    #[error("the record for height {height} awaits its repair; the same command resumes it")]
    Unrepaired { height: u64 },
    #[error("cannot open the file for reading, which its verification needs: {0}")]
    Unreadable(io::Error),
    #[error("another process is writing to the file")]
    Locked,
    #[error("the reader closed the pipe at height {height}: {error}")]
    PipeClosed { height: u64, error: io::Error },
    #[error("it is a block device; to overwrite it, redirect the standard output to it")]
    BlockDevice,
    #[error("another program changed, moved or deleted the file; the next start verifies it again")]
    Modified,
    #[error("the file is not a block stream of this chain; it was left unchanged; name another file")]
    Foreign,
    #[error(
        "the file is not a block stream of this chain from height {from_height}: it starts at height \
         {first_height}; it was left unchanged; set from-height to continue it, or name another file"
    )]
    LateStart { from_height: u64, first_height: u64 },
    #[error(
        "the file starts at height {first_height} and continues at height {next_height}, not at from-height \
         {from_height}; it was left unchanged; lower from-height, or name another file"
    )]
    EarlyEnd { from_height: u64, first_height: u64, next_height: u64 },
    #[error(
        "the record for height {height} at offset {offset} {reason}; the file was left unchanged; name another \
         file, or keep a copy and run `truncate --size {offset}` on it to fetch the rest again"
    )]
    InvalidRecord { offset: u64, height: u64, reason: &'static str },
    #[error("{0}; {advice}", advice = cistern_ledger::MISSING_SCHEDULE_ADVICE)]
    MissingSchedule(Box<Self>),
}
