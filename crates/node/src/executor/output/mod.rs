//! The sinks of block streams: the node's own output, and channels for HTTP responses and embedders.

mod channel;
mod checkpoint;
mod descriptor;
mod resume;
mod splice;
mod writev;

use std::fs::{self, File};
use std::io;
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use cistern_ledger::{BlockId, Genesis};
use cistern_store::{Store, StoreError};

pub use self::channel::BlockReceiver;
use self::channel::ChannelSink;
use self::descriptor::DescriptorSink;
pub(crate) use self::descriptor::enlarge_pipe;
pub(super) use self::splice::OutputPiece;
use super::context::{Context, HostError};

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

/// Why the output cannot be used. An existing file is unchanged.
#[derive(Debug, thiserror::Error)]
#[error("output {name}: {cause}")]
pub struct OutputError {
    name: String,
    cause: OutputFault,
}

#[derive(Debug, thiserror::Error)]
enum OutputFault {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error("another process is writing to the file")]
    Locked,
    #[error("the file is not a block stream of this chain ({0}); it was left unchanged")]
    Foreign(String),
    #[error(
        "the file starts at height {first_height} and continues at {next_height}, not at from-height {from_height}"
    )]
    HeightMismatch { from_height: u64, first_height: u64, next_height: u64 },
}

/// One record as the buffers that make it up. None of them is empty.
pub(super) struct OutputRecord {
    pub(super) id: BlockId,
    pub(super) pieces: Vec<OutputPiece>,
}

/// Why a sink did not take all records.
pub(super) enum SinkError {
    /// The stream was removed, or its channel has no receiver.
    Closed,
    /// The delivery can be tried again.
    Host(HostError),
    /// The node must stop.
    Fatal(String),
}

impl From<HostError> for SinkError {
    fn from(error: HostError) -> Self {
        Self::Host(error)
    }
}

/// The destination of one block stream.
pub struct Sink(SinkKind);

enum SinkKind {
    Channel(ChannelSink),
    Descriptor(Box<DescriptorSink>),
}

impl Sink {
    /// Writes consecutive `records`, and advances `next_height` past each one that was written in full.
    pub(super) fn write_records(
        &mut self,
        context: &Arc<Context>,
        records: Vec<OutputRecord>,
        next_height: &mut u64,
    ) -> Result<(), SinkError> {
        match &mut self.0 {
            SinkKind::Channel(sink) => sink.write_records(records, next_height),
            SinkKind::Descriptor(sink) => sink.write_records(context, records, next_height),
        }
    }

    /// Makes an output file durable.
    pub(super) fn finish(&mut self, context: &Arc<Context>) {
        if let SinkKind::Descriptor(sink) = &mut self.0 {
            sink.finish(context);
        }
    }

    pub(super) fn is_channel(&self) -> bool {
        matches!(&self.0, SinkKind::Channel(_))
    }

    pub(super) fn can_splice(&self) -> bool {
        matches!(&self.0, SinkKind::Descriptor(sink) if sink.can_splice())
    }

    pub(super) fn is_regular_file(&self) -> bool {
        matches!(&self.0, SinkKind::Descriptor(sink) if sink.is_regular_file())
    }

    /// Returns a function that closes a channel from another thread. A write to a descriptor cannot be
    /// interrupted.
    pub(super) fn create_interrupter(&self) -> Box<dyn Fn() + Send + Sync> {
        match &self.0 {
            SinkKind::Channel(sink) => {
                let sink = sink.clone();
                Box::new(move || sink.close())
            }
            SinkKind::Descriptor(_) => Box::new(|| {}),
        }
    }
}

/// Creates a sink whose deliveries wait for the receiver, and end early once it is dropped.
pub fn create_channel_sink() -> (Sink, BlockReceiver) {
    let (sink, receiver) = ChannelSink::new();
    (Sink(SinkKind::Channel(sink)), receiver)
}

/// Opens the node's output and returns it with the first height to deliver. It blocks on the disk, and on a
/// FIFO until that has a reader.
pub fn open_output(
    config: &OutputConfig,
    genesis: &Genesis,
    store: &Store,
) -> Result<(Sink, u64), OutputError> {
    let name = match &config.target {
        OutputTarget::StandardOutput => "-".to_owned(),
        OutputTarget::Path(path) => path.display().to_string(),
    };
    let sink =
        open_descriptor(config, genesis, store, name.clone()).map_err(|cause| OutputError { name, cause })?;
    let first_height = sink.get_next_height();
    Ok((Sink(SinkKind::Descriptor(Box::new(sink))), first_height))
}

fn open_descriptor(
    config: &OutputConfig,
    genesis: &Genesis,
    store: &Store,
    name: String,
) -> Result<DescriptorSink, OutputFault> {
    let file = match &config.target {
        // `Stdout` would search every write for line ends.
        OutputTarget::StandardOutput => io::stdout().as_fd().try_clone_to_owned()?.into(),
        OutputTarget::Path(path) if is_special_file(path) => File::options().write(true).open(path)?,
        OutputTarget::Path(path) => {
            let file = File::options().read(true).append(true).create(true).open(path)?;
            file.try_lock().map_err(|error| match error {
                fs::TryLockError::WouldBlock => OutputFault::Locked,
                fs::TryLockError::Error(error) => error.into(),
            })?;
            let path = path.canonicalize()?;
            let position = resume::find_position(&file, &path, config.from_height, &*genesis.ledger, store)?;
            return DescriptorSink::continue_file(file, name, path, position, store);
        }
    };
    Ok(DescriptorSink::new(file, name, config.from_height.unwrap_or(0)))
}

fn is_special_file(path: &Path) -> bool {
    fs::metadata(path).is_ok_and(|metadata| !metadata.is_file())
}
