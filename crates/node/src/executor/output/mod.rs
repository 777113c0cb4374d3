//! The sinks of block streams: the node's own output, and channels for HTTP responses and embedders.

mod certificates;
mod channel;
mod checkpoint;
mod descriptor;
mod file;
mod reader;
mod scan;
mod scrub;
mod splice;
mod writev;

use std::fs::{self, File};
use std::io;
use std::os::fd::AsFd;
use std::os::unix::fs::FileTypeExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use cistern_ledger::Genesis;
use cistern_protocol::OutputNeeds;
use cistern_store::{Store, StoreError};
use rustix::fs::{OFlags, fcntl_getfl, fcntl_setfl};

pub use self::channel::BlockReceiver;
use self::channel::ChannelSink;
use self::descriptor::DescriptorSink;
use self::file::FileSink;
pub(super) use self::scan::ScanState;
pub(super) use self::splice::OutputPiece;
use super::context::{Context, HostError};
use crate::budget::SharedReservation;
use crate::output_config::{OutputConfig, OutputError, OutputFault, OutputTarget};

/// Opening it gives a readable descriptor for a standard output that is redirected to a file.
const STANDARD_OUTPUT_PATH: &str = "/proc/self/fd/1";

/// One record as its prefix followed by the pieces of its body. No piece is empty.
pub(super) struct OutputRecord {
    pub(super) pieces: Vec<OutputPiece>,
}

/// Why a sink did not take all records.
pub(super) enum SinkError {
    /// The stream was removed, its channel has no receiver, or its file first needs a repair that the scrub has planned.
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

impl From<OutputError> for SinkError {
    fn from(error: OutputError) -> Self {
        Self::Fatal(error.to_string())
    }
}

/// The destination of one block stream.
pub struct Sink(SinkKind);

enum SinkKind {
    Channel(ChannelSink),
    Descriptor(OutputTarget, DescriptorSink),
    File(OutputTarget, Box<FileSink>),
}

impl Sink {
    /// Writes consecutive `records`, and advances `next_height` past each one that was written in full.
    pub(super) fn write_records(
        &mut self,
        records: Vec<OutputRecord>,
        next_height: &mut u64,
    ) -> Result<(), SinkError> {
        match &mut self.0 {
            SinkKind::Channel(sink) => sink.write_records(records, next_height),
            SinkKind::Descriptor(target, sink) => {
                sink.write_records(records, |_| *next_height += 1).map_err(|error| match error.kind() {
                    io::ErrorKind::BrokenPipe | io::ErrorKind::ConnectionReset => {
                        target.describe_fault(OutputFault::PipeClosed { height: *next_height, error }).into()
                    }
                    _ => HostError::Output(error).into(),
                })
            }
            SinkKind::File(_, sink) if sink.get_needs().heights.start < *next_height => {
                Err(SinkError::Closed)
            }
            SinkKind::File(target, sink) => {
                sink.write_records(records, next_height).map_err(|cause| match cause {
                    OutputFault::Io(error) => HostError::Output(error).into(),
                    cause => target.describe_fault(cause).into(),
                })
            }
        }
    }

    /// Returns the first height that an output file must hold, whose default depends on the file.
    pub(crate) fn get_from_height(&self) -> Option<u64> {
        let SinkKind::File(_, sink) = &self.0 else { return None };
        Some(sink.from_height)
    }

    /// Makes the scan of an output file verify all records, even if the file is unchanged.
    pub fn require_whole_scan(&mut self) {
        if let SinkKind::File(_, sink) = &mut self.0 {
            sink.require_whole_scan();
        }
    }

    /// Replaces the time for which a start verifies an unchanged file, so that tests do not depend on the host's speed.
    pub fn set_startup_scrub_time(&mut self, time: Duration) {
        if let SinkKind::File(_, sink) = &mut self.0 {
            sink.set_startup_scrub_time(time);
        }
    }

    /// Fails if the output ends within a record, or has a damaged one. `finish` removes a file's torn tail.
    pub(super) fn confirm_records(&self) -> Result<(), OutputError> {
        match &self.0 {
            SinkKind::Channel(_) => Ok(()),
            SinkKind::Descriptor(target, sink) => {
                sink.confirm_records().map_err(|cause| target.describe_fault(cause))
            }
            SinkKind::File(target, sink) => match sink.get_needs() {
                OutputNeeds { unverified_bytes: 0, .. } => Ok(()),
                needs => Err(target.describe_fault(OutputFault::Unrepaired { height: needs.heights.start })),
            },
        }
    }

    /// Returns the blocks that an output file needs next. Other sinks take their heights in order.
    pub(super) fn get_file_needs(&self) -> Option<OutputNeeds> {
        let SinkKind::File(_, sink) = &self.0 else { return None };
        Some(sink.get_needs())
    }

    /// Verifies the next records of an output file. No delivery may start before this has finished.
    pub(super) fn scan_records(&mut self, context: &Arc<Context>) -> Result<ScanState, OutputError> {
        let SinkKind::File(target, sink) = &mut self.0 else { return Ok(ScanState::Finished) };
        match sink.scan_records(context) {
            Err(OutputFault::Store(StoreError::Damaged(_))) => {
                context.publish_changes();
                Ok(ScanState::AwaitingHeaders)
            }
            result => result.map_err(|cause| target.describe_fault(cause)),
        }
    }

    /// Verifies some records of an output file again, and returns whether it needs a scan.
    pub(super) fn scrub_records(&mut self, context: &Arc<Context>) -> Result<bool, OutputError> {
        let SinkKind::File(target, sink) = &mut self.0 else { return Ok(false) };
        match sink.scrub_records(context) {
            Err(OutputFault::Store(error)) => {
                context.finish_background_task("scrub of the output", Err(error));
                Ok(false)
            }
            result => result.map_err(|cause| target.describe_fault(cause)),
        }
    }

    /// Starts to make an output file durable.
    pub(super) fn queue_checkpoint(&mut self, context: &Arc<Context>) {
        if let SinkKind::File(_, sink) = &mut self.0 {
            sink.queue_checkpoint(context);
        }
    }

    /// Makes an output file durable.
    pub(super) fn finish(&mut self, context: &Arc<Context>) -> Result<(), OutputError> {
        let SinkKind::File(target, sink) = &mut self.0 else { return Ok(()) };
        let result = sink.finish(context).and_then(|()| {
            if *target == OutputTarget::StandardOutput {
                // The next command that shares the redirection would otherwise overwrite the records.
                rustix::fs::seek(io::stdout(), rustix::fs::SeekFrom::End(0)).map_err(io::Error::from)?;
            }
            Ok(())
        });
        result.map_err(|cause| target.describe_fault(cause))
    }

    pub(super) fn is_channel(&self) -> bool {
        matches!(&self.0, SinkKind::Channel(_))
    }

    pub(super) fn can_splice(&self) -> bool {
        matches!(&self.0, SinkKind::Descriptor(_, sink) if sink.can_splice())
    }

    pub(super) fn is_regular_file(&self) -> bool {
        matches!(&self.0, SinkKind::File(..))
    }

    /// Returns a function that closes a channel from another thread. A write to a descriptor cannot be
    /// interrupted.
    pub(super) fn create_interrupter(&self) -> Box<dyn Fn() + Send + Sync> {
        match &self.0 {
            SinkKind::Channel(sink) => {
                let sink = sink.clone();
                Box::new(move || sink.close())
            }
            SinkKind::Descriptor(..) | SinkKind::File(..) => Box::new(|| {}),
        }
    }
}

/// Creates a sink whose deliveries wait for the receiver, and end early once it is dropped.
pub fn create_channel_sink() -> (Sink, BlockReceiver) {
    create_reserved_sink(None)
}

/// Like [`create_channel_sink`]. The sink keeps `reservation` until it is removed, and its last delivery has ended.
pub(crate) fn create_reserved_sink(reservation: Option<SharedReservation>) -> (Sink, BlockReceiver) {
    let (sink, receiver) = ChannelSink::new(reservation);
    (Sink(SinkKind::Channel(sink)), receiver)
}

/// Opens the node's output for the blocks below `end_height`, and returns it with its first needs. It blocks on
/// the disk, and on a FIFO until that has a reader.
pub fn open_output(
    config: &OutputConfig,
    end_height: u64,
    genesis: &Genesis,
    store: &Store,
) -> Result<(Sink, OutputNeeds), OutputError> {
    let sink = Sink(
        open_sink(config, end_height, genesis, store).map_err(|cause| config.target.describe_fault(cause))?,
    );
    let from_height = config.from_height.unwrap_or(0);
    let heights = from_height..end_height.max(from_height);
    let needs = sink.get_file_needs().unwrap_or(OutputNeeds { heights, ..OutputNeeds::default() });
    Ok((sink, needs))
}

fn open_sink(
    config: &OutputConfig,
    end_height: u64,
    genesis: &Genesis,
    store: &Store,
) -> Result<SinkKind, OutputFault> {
    let open_file =
        |path: &Path| File::options().read(true).write(true).create(true).truncate(false).open(path);
    let continue_file = |file, read_file, path| {
        let sink = FileSink::new(file, read_file, path, config.from_height, end_height, genesis, store)?;
        Ok(SinkKind::File(config.target.clone(), Box::new(sink)))
    };
    let file = match &config.target {
        OutputTarget::StandardOutput => {
            // `Stdout` would search every write for line ends.
            let file = File::from(io::stdout().as_fd().try_clone_to_owned()?);
            let (metadata, path) = (file.metadata()?, Path::new(STANDARD_OUTPUT_PATH));
            match metadata.is_file().then(|| open_file(path)) {
                None => file,
                Some(Ok(file)) => return continue_file(file.try_clone()?, file, path),
                // Another user's shell opened it, so only the inherited descriptor may write.
                Some(Err(_)) => match File::open(path) {
                    Ok(read_file) => {
                        // With this flag, Linux appends the writes of a repair.
                        let flags = fcntl_getfl(&file).map_err(io::Error::from)? - OFlags::APPEND;
                        fcntl_setfl(&file, flags).map_err(io::Error::from)?;
                        return continue_file(file, read_file, path);
                    }
                    Err(error) if metadata.len() == 0 => {
                        tracing::warn!(
                            "no later command can continue this output: {}",
                            OutputFault::Unreadable(error)
                        );
                        file
                    }
                    Err(error) => return Err(OutputFault::Unreadable(error)),
                },
            }
        }
        OutputTarget::Path(path) => match fs::metadata(path) {
            Ok(metadata) if metadata.file_type().is_block_device() => return Err(OutputFault::BlockDevice),
            Ok(metadata) if !metadata.is_file() => File::options().write(true).open(path)?,
            _ => {
                let file = open_file(path)?;
                return continue_file(file.try_clone()?, file, path);
            }
        },
    };
    Ok(SinkKind::Descriptor(config.target.clone(), DescriptorSink::new(Arc::new(file))))
}
