//! Assembles records and writes them to a stream's sink, on a thread that only that stream uses.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use bytes::Bytes;
use cistern_code::Buffer;
use cistern_protocol::{Outcome, StreamId};
use parking_lot::Mutex;

use super::context::{Context, HostError};
use super::decoding::DecodedSymbols;
use super::output::{OutputPiece, OutputRecord, ScanState, Sink, SinkError};
use crate::output_config::OutputError;
use crate::worker::{Worker, WorkerThreads};

/// Records are written once their bodies reach this size, which bounds the raw bodies held in memory.
const BATCH_BYTES: u64 = 2 << 20;

/// A delivery from symbols to a channel ends before its bodies exceed this size, unless it has only one.
const MAX_COPIED_BYTES: usize = 4 << 20;

/// How long a shutdown waits for a consumer that does not read.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);

/// How often the scan of an output file looks for the headers or certificates that it awaits.
const SCAN_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Where a delivery takes the bodies from.
pub(super) enum BodySource {
    /// The raw bodies of the store and of the read buffer.
    Store,
    Symbols(DecodedSymbols),
    /// The remaining bodies of the delivery, in order.
    Copies(VecDeque<Buffer>),
}

/// One consumer of blocks. The protocol gives it one delivery at a time.
pub(super) struct Stream {
    id: StreamId,
    worker: Worker,
    sink: Mutex<Sink>,
    /// Ends a write that waits for a channel's receiver.
    interrupt_sink: Box<dyn Fn() + Send + Sync>,
    /// A write to any other sink may block forever.
    is_regular_file: bool,
    is_closed: AtomicBool,
    /// Whether the certificates that the scan awaits have arrived.
    has_scan_certificates: AtomicBool,
}

impl Stream {
    pub(super) fn new(id: StreamId, sink: Sink) -> Self {
        Self {
            id,
            worker: Worker::new("output", 1),
            interrupt_sink: sink.create_interrupter(),
            is_regular_file: sink.is_regular_file(),
            sink: Mutex::new(sink),
            is_closed: AtomicBool::new(false),
            has_scan_certificates: AtomicBool::new(false),
        }
    }

    /// Verifies the existing records of an output file as their headers arrive, and reports what it needs then.
    pub(super) fn start_scan(self: Arc<Self>, context: &Arc<Context>) {
        if !self.is_regular_file {
            return;
        }
        let stream = Arc::downgrade(&self);
        *context.output_scrub.lock() = Some(Box::new(move |context| {
            stream.upgrade().into_iter().for_each(|stream| stream.start_scrub(context))
        }));
        let stream = Arc::clone(&self);
        context.spawn_task(&self.worker, move |context| stream.run_scan(context));
    }

    /// Verifies some records of an idle output file again, and reports what it needs if one is damaged.
    pub(super) fn start_scrub(self: Arc<Self>, context: &Arc<Context>) {
        if self.sink.is_locked() {
            return;
        }
        let stream = Arc::clone(&self);
        context.spawn_task(&self.worker, move |context| {
            let is_open = !stream.is_closed.load(Ordering::Relaxed);
            match is_open
                .then(|| stream.run_sink_call(context, "read", || stream.sink.lock().scrub_records(context)))
            {
                Some(Ok(true)) => stream.run_scan(context),
                Some(Err(error)) => context.report_fatal(error.to_string()),
                Some(Ok(false)) | None => {}
            }
        });
    }

    fn run_scan(&self, context: &Arc<Context>) {
        let is_open = || !self.is_closed.load(Ordering::Relaxed);
        let (mut sink, mut state) = (self.sink.lock(), ScanState::Running);
        while state != ScanState::Finished && is_open() {
            let header_count = context.get_intact_next_height();
            state = match self.run_sink_call(context, "read", || sink.scan_records(context)) {
                Ok(state) => state,
                Err(error) => return context.report_fatal(error.to_string()),
            };
            report_needs(context, &sink);
            let is_waiting = || match state {
                ScanState::AwaitingHeaders => context.get_intact_next_height() == header_count,
                ScanState::AwaitingCertificates => !self.has_scan_certificates.swap(false, Ordering::Acquire),
                ScanState::Running | ScanState::Finished => false,
            };
            while is_waiting() && is_open() {
                std::thread::sleep(SCAN_POLL_INTERVAL);
            }
        }
    }

    /// Runs `call` so that `local_error` names a disk that does not answer. Any other consumer may pause.
    fn run_sink_call<T>(&self, context: &Context, operation: &'static str, call: impl FnOnce() -> T) -> T {
        if !self.is_regular_file {
            return call();
        }
        context.store.get_pending_calls().run_external_call("the output file", operation, call)
    }

    pub(super) fn resume_scan(&self) {
        self.has_scan_certificates.store(true, Ordering::Release);
    }

    pub(super) fn deliver_blocks(
        self: Arc<Self>,
        context: &Arc<Context>,
        heights: Range<u64>,
        source: BodySource,
        certified_heights: Vec<u64>,
    ) {
        let stream = Arc::clone(&self);
        context.spawn_task(&self.worker, move |context| {
            let mut next_height = heights.start;
            let result =
                stream.write_blocks(context, &mut next_height, heights.end, source, &certified_heights);
            let result = match result {
                // A consumer that left is no fault of this host.
                Ok(()) | Err(SinkError::Closed) => Ok(()),
                Err(SinkError::Host(error)) => Err(error),
                Err(SinkError::Fatal(cause)) => {
                    context.report_fatal(cause.clone());
                    Err(HostError::Output(io::Error::other(cause)))
                }
            };
            let result = context.finish_job(result);
            let mut sink = stream.sink.lock();
            if next_height > heights.start {
                sink.queue_checkpoint(context);
            }
            let next_height = report_needs(context, &sink).unwrap_or(next_height);
            context.report_outcome(Outcome::Delivered { stream: stream.id, next_height, result });
        });
    }

    /// Ends the current delivery after its current batch, and makes later ones write nothing.
    pub(super) fn close(&self) {
        self.is_closed.store(true, Ordering::Relaxed);
        (self.interrupt_sink)();
    }

    pub(super) fn get_threads(&self) -> WorkerThreads {
        self.worker.get_threads()
    }

    /// Closes the stream, and calls `reply` once its consumer has taken the current batch, however long that takes.
    pub(super) fn confirm_records(
        self: Arc<Self>,
        context: &Arc<Context>,
        reply: impl FnOnce(Result<(), OutputError>) + Send + 'static,
    ) {
        self.close();
        let stream = Arc::clone(&self);
        context.spawn_task(&self.worker, move |_| reply(stream.sink.lock().confirm_records()));
    }

    /// Waits for the current batch, so that the output ends at a record boundary, and syncs an output file.
    pub(super) fn finish(self: Arc<Self>, context: &Arc<Context>) {
        let (sender, receiver) = mpsc::channel();
        let stream = Arc::clone(&self);
        context.spawn_task(&self.worker, move |context| {
            if let Err(error) = stream.sink.lock().finish(context) {
                context.report_fatal(error.to_string());
            }
            _ = sender.send(());
        });
        if self.is_regular_file || receiver.recv_timeout(CLOSE_TIMEOUT).is_ok() {
            self.worker.join();
        }
    }

    /// Advances `next_height` past each record that was written in full. It drops `source`, because the protocol
    /// reuses the memory budget of the symbols when it gets the outcome.
    fn write_blocks(
        &self,
        context: &Arc<Context>,
        next_height: &mut u64,
        mut end_height: u64,
        mut source: BodySource,
        certified_heights: &[u64],
    ) -> Result<(), SinkError> {
        let mut sink = self.sink.lock();
        if let (true, BodySource::Symbols(symbols)) = (sink.is_channel(), &source) {
            let bodies = copy_bodies(context, symbols, *next_height..end_height)?;
            end_height = *next_height + bodies.len() as u64;
            source = BodySource::Copies(bodies);
        }
        while *next_height < end_height {
            let mut heights = *next_height..end_height.min(*next_height + context.get_page_header_count());
            // A sync that fails must not withhold the blocks whose headers are durable.
            let durable_count = context.store.get_durable_header_count();
            if heights.start < durable_count {
                heights.end = heights.end.min(durable_count);
            }
            let headers = context.store.read_headers(heights.clone()).map_err(HostError::from)?;
            context.store.sync_header(heights.end - 1).map_err(HostError::from)?;
            // The read may find a loss, and another thread may end one during it.
            let earlier_lost_height = context.find_lost_certificate(heights.clone());
            let certificates = context.read_certificates(heights.clone()).map_err(HostError::from)?;
            let mut certificates = certificates.into_iter().peekable();
            let lost_height =
                context.find_lost_certificate(heights.clone()).into_iter().chain(earlier_lost_height).min();
            let (mut batch, mut batch_bytes) = (Vec::new(), 0);
            for header in &headers {
                let certificate = certificates.next_if(|entry| entry.0 == header.height).map(|entry| entry.1);
                // Only the first reader of a lost certificate file gets an error.
                if lost_height == Some(header.height)
                    || certificate.is_none() && certified_heights.binary_search(&header.height).is_ok()
                {
                    return Err(HostError::MissingCertificate { height: header.height }.into());
                }
                let mut prefix = Vec::new();
                context.genesis.ledger.write_record_prefix(header, certificate.as_ref(), &mut prefix);
                let mut pieces = vec![Bytes::from(prefix).into()];
                pieces.extend(source.read_body_pieces(context, header.height, sink.can_splice())?);
                batch.push(OutputRecord { pieces });
                batch_bytes += header.body_length;
                if batch_bytes < BATCH_BYTES && header.height + 1 < lost_height.unwrap_or(heights.end) {
                    continue;
                }
                if self.is_closed.load(Ordering::Relaxed) {
                    return Err(SinkError::Closed);
                }
                let write_batch = || sink.write_records(std::mem::take(&mut batch), next_height);
                self.run_sink_call(context, "write", write_batch)?;
                batch_bytes = 0;
            }
        }
        Ok(())
    }
}

/// Copies the first bodies of `heights`. A channel's consumer may stall until after the decoder has closed, and each
/// symbol that it kept would then keep a whole slab of the epoch's partition in memory.
fn copy_bodies(
    context: &Context,
    symbols: &DecodedSymbols,
    heights: Range<u64>,
) -> Result<VecDeque<Buffer>, HostError> {
    let (mut bodies, mut total_bytes) = (VecDeque::new(), 0);
    for height in heights {
        total_bytes += symbols.get_body_length(height);
        if total_bytes > MAX_COPIED_BYTES && !bodies.is_empty() {
            break;
        }
        bodies.push_back(symbols.copy_body(height, &context.pool)?);
    }
    Ok(bodies)
}

/// Reports the needs of an output file, and returns the first height among them.
fn report_needs(context: &Context, sink: &Sink) -> Option<u64> {
    let needs = sink.get_file_needs()?;
    let next_height = needs.heights.start;
    context.report_outcome(Outcome::OutputChecked(needs));
    Some(next_height)
}

impl BodySource {
    fn read_body_pieces(
        &mut self,
        context: &Context,
        height: u64,
        can_splice: bool,
    ) -> Result<Vec<OutputPiece>, HostError> {
        let body = match self {
            Self::Symbols(symbols) => {
                return symbols.iter_body_pieces(height, can_splice, &context.pool)?.collect();
            }
            Self::Copies(bodies) => {
                Bytes::from_owner(bodies.pop_front().ok_or(HostError::UndecodedBody { height })?)
            }
            Self::Store => match context.read_buffer.get_body(height) {
                Some(body) => body,
                None => Bytes::from_owner(context.read_body(height)?),
            },
        };
        Ok(Vec::from_iter((!body.is_empty()).then(|| body.into())))
    }
}
