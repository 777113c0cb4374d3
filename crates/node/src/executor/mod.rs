//! Runs the protocol's jobs on worker threads, so that the I/O thread never hashes, XORs or waits for a disk.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use cistern_code::BufferPool;
use cistern_ledger::Genesis;
use cistern_protocol::{Job, LocalError, Outcome, StoredState, StreamId};
use cistern_store::{Store, StoreError};

/// What the executor tells the driver, from any thread.
#[derive(Debug)]
pub enum Report {
    /// A job finished, or the store changed.
    Outcome(Outcome),
    /// The node must stop with this error.
    Fatal(String),
}

/// The resources that an executor may use.
#[derive(Clone, Debug)]
pub struct ExecutorOptions {
    /// An epoch with more symbol bytes than this is decoded in a scratch file.
    pub decode_budget_bytes: u64,
    /// Where unnamed scratch files are created; normally the data directory.
    pub scratch_directory: PathBuf,
}

/// Why submitted blocks were not accepted.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SubmitError {
    /// The first record does not follow a stored header.
    #[error("the first record has height {first_height}, but the next height is {next_height}")]
    Gap {
        /// The height of the first record.
        first_height: u64,
        /// The height that the node expects.
        next_height: u64,
    },
    /// A record is malformed or fails verification.
    #[error("{0}")]
    Invalid(String),
    /// The last record has no certificate.
    #[error("the last record, at height {height}, has no certificate")]
    Uncertified {
        /// The height of the last record.
        height: u64,
    },
    /// A certified record conflicts with a stored header. The executor also reports [`Report::Fatal`].
    #[error("{0}")]
    Conflict(String),
    /// The records may be correct, and can be submitted again.
    #[error(transparent)]
    Local(#[from] LocalError),
}

/// Where the node writes its block stream.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum OutputTarget {
    /// The process's standard output.
    StandardOutput,
    /// A regular file, which is continued after its last valid record, or a FIFO or device.
    Path(PathBuf),
}

/// The node's own output.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OutputConfig {
    /// Where the blocks go.
    pub target: OutputTarget,
    /// The first height of an output that holds no record yet. The default is 0.
    pub from_height: Option<u64>,
}

/// Why the output cannot be opened.
#[derive(Debug, thiserror::Error)]
#[error(transparent)]
pub struct OutputError(io::Error);

/// The destination of one block stream.
pub struct Sink;

/// Yields a block stream in pieces, as a `Stream` or by `recv().await`. After
/// [`Executor::remove_stream`] it yields the pieces that are queued and then ends.
pub type BlockReceiver = async_channel::Receiver<Bytes>;

/// Creates a sink whose deliveries wait for the receiver, and fail once it is dropped.
pub fn create_channel_sink() -> (Sink, BlockReceiver) {
    unimplemented!()
}

/// Opens the node's output and returns it with the first height to deliver. It blocks on the disk, and on a
/// FIFO until that has a reader.
pub fn open_output(
    _config: &OutputConfig,
    _genesis: &Genesis,
    _store: &Store,
) -> Result<(Sink, u64), OutputError> {
    unimplemented!()
}

/// Reads what the protocol starts from. It blocks on the disk.
pub fn load_stored_state(_store: &Store) -> Result<StoredState, StoreError> {
    unimplemented!()
}

/// The worker threads of one node. It is `Send + Sync`, and only `shutdown` blocks.
pub struct Executor;

impl Executor {
    /// Creates an executor. Its threads start when they first have work.
    pub fn start(
        _genesis: Genesis,
        _store: Arc<Store>,
        _pool: BufferPool,
        _options: ExecutorOptions,
        _report: impl Fn(Report) + Send + Sync + 'static,
    ) -> Self {
        unimplemented!()
    }

    /// Queues `job`. Its outcome arrives as a [`Report`].
    pub fn run_job(&self, _job: Job) {
        unimplemented!()
    }

    /// Verifies and durably stores the block stream `records`, then calls `reply` with the next height.
    pub fn submit_blocks(
        &self,
        _records: Bytes,
        _reply: impl FnOnce(Result<u64, SubmitError>) + Send + 'static,
    ) {
        unimplemented!()
    }

    /// Names `sink` for later [`Job::Deliver`] jobs.
    pub fn add_stream(&self, _stream: StreamId, _sink: Sink) {
        unimplemented!()
    }

    /// Closes a stream's sink. Its unfinished deliveries fail.
    pub fn remove_stream(&self, _stream: StreamId) {
        unimplemented!()
    }

    /// Finishes the queued writes, syncs the store and ends the threads. Later jobs are dropped.
    pub fn shutdown(&self) {
        unimplemented!()
    }
}
