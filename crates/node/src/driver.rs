//! The loop that connects the protocol's state machine to the transport, the executor and the handles.

use std::future::poll_fn;
use std::ops::{ControlFlow, Range};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use cistern_code::BufferPool;
use cistern_protocol::{Action, DrainStatus, Event, Job, Now, Outcome, Protocol, StreamId};
use cistern_store::Store;
use rustc_hash::FxHashMap;
use tokio::sync::{mpsc, oneshot};
use tokio::task::{JoinSet, spawn_blocking, yield_now};
use tokio::time::{Instant, Sleep, sleep};

use crate::budget::SharedReservation;
use crate::clock::{read_clocks, read_max_clock_error_ms};
use crate::drain::add_store_faults;
use crate::error::NodeError;
use crate::executor::{Executor, Report, create_reserved_sink};
use crate::handle::block_stream::BlockStream;
use crate::handle::{Command, NodeHandle, NodeStatus};
use crate::manifests::ManifestProgress;
use crate::seeds::resolve_seeds;
use crate::stream_request::{MAX_READ_COUNT, StreamError, StreamRequest, check_readable};
use crate::transport::{Transport, UploadQuota};
use crate::upload_meter::{DrainProgress, MAX_DATE_ERROR_MS, UploadMeter};
use crate::wake_moderation::set_wake_interval;

/// Unused pool memory is released after an interval in which the sockets carried few bytes. At that rate the
/// page faults of reusing it cost under 0.1% of a core.
const IDLE_CHECK_INTERVAL: Duration = Duration::from_secs(10);
const MAX_IDLE_TRAFFIC_BYTES: u64 = 8 << 20;

/// The time between reads of the kernel's synchronization state.
const CLOCK_CHECK_INTERVAL: Duration = Duration::from_secs(10);

/// After batches that started this far apart, the runtime gets to collect socket readiness and to run the
/// handshakes and the HTTP API. A yield after each batch would cost five `epoll_wait` calls for each response.
const MAX_BUSY_TIME: Duration = Duration::from_micros(500);

/// A node that has halted on a fork answers requests for this long, so that the other branch gets the evidence too.
const HALT_LINGER_TIME: Duration = Duration::from_secs(3);
/// It continues for up to this long in total while a peer of that branch is connected, and has not halted.
const MAX_HALT_LINGER_TIME: Duration = Duration::from_secs(30);

/// `Break` carries the result of [`crate::Node::wait`].
type Flow = ControlFlow<Result<(), NodeError>>;

/// What a started node consists of.
pub(crate) struct Components {
    pub(crate) protocol: Protocol,
    pub(crate) transport: Transport,
    pub(crate) executor: Executor,
    pub(crate) reports: mpsc::UnboundedReceiver<Report>,
    pub(crate) commands: mpsc::UnboundedReceiver<Command>,
    pub(crate) handle: NodeHandle,
    pub(crate) store: Arc<Store>,
    pub(crate) pool: BufferPool,
    pub(crate) seeds: Vec<String>,
    pub(crate) upload_meter: Option<UploadMeter>,
    pub(crate) drain_progress: DrainProgress,
    pub(crate) clock_offset_ms: i64,
    pub(crate) max_stream_count: usize,
    /// See [`NodeConfig::is_temporary`](crate::NodeConfig::is_temporary).
    pub(crate) is_temporary: bool,
}

/// The driver's side of a [`BlockStream`].
struct OpenStream {
    /// The heights that are not delivered yet.
    heights: Range<u64>,
    is_single_block: bool,
    result: oneshot::Sender<Result<(), StreamError>>,
}

/// Everything that arrived since the last batch.
#[derive(Default)]
struct Batch {
    events: Vec<Event>,
    reports: Vec<Report>,
    commands: Vec<Command>,
}

pub(crate) struct Driver {
    node: Components,
    /// The time at which the current batch started.
    now: Now,
    streams: FxHashMap<StreamId, OpenStream>,
    last_stream: StreamId,
    seed_lookups: JoinSet<Event>,
    next_idle_check: Duration,
    next_clock_check: Duration,
    traffic_bytes_at_idle_check: u64,
    /// The time and the cause of a halt.
    halt: Option<(Duration, NodeError)>,
    is_output_closed: bool,
}

impl Driver {
    pub(crate) fn new(node: Components) -> Self {
        let now = read_clocks(node.clock_offset_ms);
        Self {
            node,
            now,
            streams: FxHashMap::default(),
            last_stream: StreamId::OUTPUT,
            seed_lookups: JoinSet::new(),
            next_idle_check: now.monotonic + IDLE_CHECK_INTERVAL,
            next_clock_check: now.monotonic,
            traffic_bytes_at_idle_check: 0,
            halt: None,
            is_output_closed: false,
        }
    }

    /// Runs until a shutdown or a fatal error, and then releases the port, the threads and the store.
    pub(crate) async fn run(mut self) -> Result<(), NodeError> {
        let mut timer = pin!(sleep(Duration::ZERO));
        let mut batch = Batch::default();
        // The start of the first batch since the runtime last ran.
        let mut busy_since = None;
        let result = loop {
            if let ControlFlow::Break(result) = self.handle_batch(batch) {
                break result;
            }
            self.set_timer(timer.as_mut());
            set_wake_interval(self.node.protocol.get_wake_interval(), self.count_traffic_bytes());
            if self.now.monotonic >= *busy_since.get_or_insert(self.now.monotonic) + MAX_BUSY_TIME {
                busy_since = None;
                yield_now().await;
            }
            batch = poll_fn(|context| {
                let batch = self.poll_batch(context, timer.as_mut());
                busy_since = busy_since.filter(|_| batch.is_ready());
                batch
            })
            .await;
        };
        set_wake_interval(Duration::ZERO, 0);
        if let Some(job) = self.node.protocol.take_unsaved_address_book() {
            self.node.executor.run_job(job);
        }
        if let Some(meter) = &mut self.node.upload_meter {
            meter.add_uploads(self.now, self.node.transport.get_counters().get_uploaded_bytes());
            meter.create_final_record().save(&self.node.executor, drop);
        }
        let Components { transport, executor, commands, store, mut reports, is_temporary, .. } = self.node;
        // Waiting handles and streams learn of the stop now, and not after the disk is synced.
        drop((commands, self.streams));
        transport.shutdown().await;
        let sync_result = spawn_blocking(move || {
            executor.shutdown();
            // The exit of a temporary node confirms its directory. Any other node has synced what it confirmed.
            if is_temporary { store.sync_blocks() } else { Ok(()) }
        })
        .await?;
        self.halt.map_or(result, |(_, error)| Err(error))?;
        // The last jobs and the final sync of the output can fail too.
        std::iter::from_fn(|| reports.try_recv().ok())
            .try_for_each(|report| extract_outcome(report).map(drop))?;
        Ok(sync_result?)
    }

    /// Moves the timer only to an earlier time, or once it has fired: an early wake-up is harmless, and most
    /// batches then leave the timer alone.
    fn set_timer(&self, timer: Pin<&mut Sleep>) {
        let timeout = self.node.protocol.get_next_timeout().min(self.next_idle_check);
        let deadline = Instant::now() + timeout.saturating_sub(self.now.monotonic);
        if timer.is_elapsed() || deadline < timer.deadline() {
            timer.reset(deadline);
        }
    }

    fn poll_batch(&mut self, context: &mut Context<'_>, timer: Pin<&mut Sleep>) -> Poll<Batch> {
        let mut batch = Batch::default();
        let mut is_ready = timer.poll(context).is_ready();
        if let Poll::Ready(events) = self.node.transport.poll_events(context) {
            batch.events = events;
            is_ready = true;
        }
        while let Poll::Ready(Some(event)) = self.seed_lookups.poll_join_next(context) {
            batch.events.extend(event);
        }
        // Commands are taken first and handled last, so each sees the reports that were sent before it.
        while let Poll::Ready(Some(command)) = self.node.commands.poll_recv(context) {
            batch.commands.push(command);
        }
        while let Poll::Ready(Some(report)) = self.node.reports.poll_recv(context) {
            batch.reports.push(report);
        }
        is_ready |= !(batch.events.is_empty() && batch.commands.is_empty() && batch.reports.is_empty());
        if is_ready { Poll::Ready(batch) } else { Poll::Pending }
    }

    fn handle_batch(&mut self, mut batch: Batch) -> Flow {
        self.now = read_clocks(self.node.clock_offset_ms);
        for report in batch.reports {
            if let (Report::Halted(_, Some(evidence)), None) = (&report, &self.halt) {
                self.node.protocol.send_fork_evidence(evidence);
            }
            match extract_outcome(report) {
                Ok(Some(outcome)) => self.handle_outcome(outcome),
                Ok(None) => self.close_unreadable_streams(),
                Err(error @ NodeError::Fork(_)) => {
                    self.halt.get_or_insert((self.now.monotonic, error));
                }
                Err(error) => return ControlFlow::Break(Err(error)),
            }
        }
        if let Some((halted_at, _)) = self.halt {
            // To its handles and streams, the node has stopped.
            self.node.commands.close();
            batch.commands.clear();
            self.streams.drain().for_each(|(stream, _)| self.node.executor.remove_stream(stream));
            let linger_time = if self.node.protocol.has_conflicting_peer() {
                MAX_HALT_LINGER_TIME
            } else {
                HALT_LINGER_TIME
            };
            if self.now.monotonic >= halted_at + linger_time {
                return ControlFlow::Break(Ok(()));
            }
        }
        if self.now.monotonic >= self.next_clock_check {
            self.next_clock_check = self.now.monotonic + CLOCK_CHECK_INTERVAL;
            let max_error_ms = read_max_clock_error_ms(self.node.clock_offset_ms);
            batch.events.extend(max_error_ms.map(|max_error_ms| Event::ClockSynchronized { max_error_ms }));
            self.review_date(max_error_ms);
            // No client may ask for the status.
            if self.node.upload_meter.is_some()
                && self.node.protocol.is_leaving()
                && !self.node.drain_progress.is_finished()
            {
                self.report_drain_status();
            }
        } else if self.node.upload_meter.as_ref().is_some_and(|meter| meter.awaits_confirmation(self.now)) {
            self.review_date(None);
        }
        self.count_uploads();
        for event in batch.events {
            self.node.protocol.handle_event(self.now, event);
        }
        self.run_actions()?;
        if !batch.commands.is_empty() {
            batch.commands.into_iter().try_for_each(|command| self.handle_command(command))?;
            self.run_actions()?;
        }
        self.release_idle_memory();
        ControlFlow::Continue(())
    }

    fn handle_outcome(&mut self, outcome: Outcome) {
        let delivered = match outcome {
            Outcome::Delivered { stream, next_height, .. } => Some((stream, next_height)),
            _ => None,
        };
        self.node.protocol.handle_event(self.now, Event::Outcome(outcome));
        if let Some((stream, next_height)) = delivered
            && let Some(open) = self.streams.get_mut(&stream)
        {
            open.heights.start = next_height;
            if open.heights.is_empty() {
                self.close_stream(stream, Ok(()));
            }
        }
    }

    /// Ends the streams whose next block a fault of the store hides. Those at the tip wait as usual.
    fn close_unreadable_streams(&mut self) {
        let store = &self.node.store;
        let errors = self.streams.iter().filter_map(|(&stream, OpenStream { heights, .. })| {
            if self.node.executor.is_certificate_lost(heights.start) {
                return Some((stream, StreamError::Unavailable { height: heights.start }));
            }
            let end_height = heights.start.saturating_add(1).min(store.get_next_height());
            Some((stream, check_readable(store, &(heights.start..end_height)).err()?))
        });
        for (stream, error) in Vec::from_iter(errors) {
            self.close_stream(stream, Err(error));
        }
    }

    fn run_actions(&mut self) -> Flow {
        while let Some(action) = self.node.protocol.poll_action(self.now) {
            let transport = &mut self.node.transport;
            match action {
                Action::ResolveSeeds => {
                    let seeds = self.node.seeds.clone();
                    self.seed_lookups.spawn(async { Event::SeedsResolved(resolve_seeds(seeds).await) });
                }
                Action::Dial(address) => transport.dial(address),
                Action::OpenIntroduced { address, method } => transport.open_introduced(address, method),
                Action::Disconnect(connection) => transport.disconnect(connection),
                Action::Send { connection, message } => transport.send_message(connection, message),
                Action::Request { connection, id, request, max_payload_bytes } => {
                    transport.send_request(connection, id, request, max_payload_bytes);
                    transport.add_reservation(connection, id, self.node.protocol.get_reserved_bytes(id));
                }
                Action::Run(job) if self.halt.is_some() && !matches!(job, Job::Serve { .. }) => {}
                Action::Halt(_) if self.halt.is_some() => {}
                // The protocol would repeat a delivery that wrote nothing.
                Action::Run(Job::Deliver { stream: StreamId::OUTPUT, .. }) if self.is_output_closed => {}
                Action::Run(job) => self.node.executor.run_job(job),
                Action::ReportUnavailable { stream, height }
                    if self.node.protocol.awaits_undeclared_certificate(stream) =>
                {
                    self.close_stream(stream, Err(StreamError::MissingSchedule { height }));
                }
                Action::ReportUnavailable { stream, height } => {
                    self.close_stream(stream, Err(StreamError::Unavailable { height }));
                }
                Action::ReportLocalFault { stream, height, error } => {
                    self.close_stream(stream, Err(StreamError::LocalFault { height, cause: error.0 }));
                }
                Action::Halt(cause) => return ControlFlow::Break(Err(NodeError::Fatal(cause))),
            }
        }
        ControlFlow::Continue(())
    }

    /// A reply is dropped if its caller has gone; a dropped `BlockStream` closes itself.
    fn handle_command(&mut self, command: Command) -> Flow {
        match command {
            Command::GetStatus(reply) => _ = reply.send(self.get_status()),
            Command::ListPeers(reply) => _ = reply.send(self.node.protocol.list_peers(self.now)),
            Command::SetMapping(port, ip) => {
                self.node.protocol.set_mapped_port(port);
                self.node.protocol.set_gateway_ip(ip);
            }
            Command::RecheckDialability => self.node.protocol.recheck_dialability(),
            Command::FinishUploadSave(is_saved) => {
                self.node.upload_meter.iter_mut().for_each(|meter| meter.finish_save(self.now, is_saved));
                self.count_uploads();
            }
            Command::TakeCoverageSnapshot(epochs, reply) => {
                _ = reply.send(self.node.protocol.take_coverage_snapshot(epochs))
            }
            Command::RequestAudit(epoch, reply) => {
                self.node.protocol.request_audit(epoch);
                _ = reply.send(());
            }
            Command::SubmitBlocks(records, reply) => {
                self.node.executor.submit_blocks(records, move |result| _ = reply.send(result));
            }
            Command::LoadBodyInfo(height, reply) => {
                self.node.executor.load_body_info(height, move |result| _ = reply.send(result));
            }
            Command::ReadHeader(height, reply) => self.node.executor.read_header(height, reply),
            Command::SubmitManifest(submission, reply) => {
                self.node.executor.submit_manifest(submission, move |result| _ = reply.send(result));
            }
            Command::GetManifestProgress(from_epoch, reply) => {
                _ = reply.send(ManifestProgress::new(&self.node.store, from_epoch))
            }
            Command::ReadProofPrefix(height, file, reply) => {
                self.node.executor.read_proof_prefix(height, file, reply);
            }
            Command::OpenStream(request, reservation, reply) => {
                _ = reply.send(self.open_stream(request, reservation))
            }
            Command::CloseStream(stream) => self.close_stream(stream, Ok(())),
            Command::ReportFault(error, request_bytes) => {
                // A request is buffered on the disk, and then stored.
                self.node.store.record_refused_write(error.to_string(), 2 * request_bytes);
                self.handle_outcome(Outcome::LocalFault(error));
            }
            Command::CloseOutput(reply) => {
                self.is_output_closed = true;
                self.node.executor.close_output(move |result| _ = reply.send(result));
            }
            Command::SetDrain(successors, reply) => {
                let commands = self.node.handle.commands.clone();
                self.node.executor.store_leaving_mark(successors.is_some(), move |result| match result {
                    Ok(()) => _ = commands.send(Command::ApplyDrain(successors, reply)),
                    Err(error) => _ = reply.send(Err(error)),
                });
            }
            Command::ApplyDrain(successors, reply) => {
                match successors {
                    Some(successors) => self.node.protocol.start_drain(successors),
                    None => self.node.protocol.set_leaving(false),
                }
                _ = reply.send(Ok(self.report_drain_status()));
            }
            Command::GetDrainStatus(reply) => {
                let was_finished = self.node.drain_progress.is_finished();
                let status = self.report_drain_status();
                if status.is_drained && !was_finished {
                    // The caller may kill the node next, so it gets a new status after the save of the progress.
                    let commands = self.node.handle.commands.clone();
                    let repeat_command = move |_| _ = commands.send(Command::GetDrainStatus(reply));
                    self.node.executor.save_state("drain progress", |_| Ok(()), repeat_command);
                } else {
                    _ = reply.send(status);
                }
            }
            Command::Shutdown => return ControlFlow::Break(Ok(())),
        }
        ControlFlow::Continue(())
    }

    fn report_drain_status(&mut self) -> DrainStatus {
        let status = add_store_faults(self.node.protocol.get_drain_status(), &self.node.store);
        if self.node.drain_progress.record_status(&status) {
            let progress = self.node.drain_progress;
            self.node.executor.save_state("drain progress", move |store| progress.save(store), drop);
        }
        status
    }

    fn get_status(&self) -> NodeStatus {
        let counters = self.node.transport.get_counters();
        NodeStatus {
            version: env!("CARGO_PKG_VERSION").to_owned(),
            // The process may have been paused since the batch started.
            protocol: self.node.protocol.get_status(read_clocks(self.node.clock_offset_ms)),
            stored_bytes: self.node.store.get_stored_bytes(),
            downloaded_bytes: counters.get_downloaded_bytes(),
            uploaded_bytes: counters.get_uploaded_bytes(),
            monthly_uploaded_bytes: self.node.upload_meter.as_ref().map(|meter| meter.get_monthly_bytes()),
            monthly_upload_limit_bytes: self.node.upload_meter.as_ref().map(|meter| meter.limit_bytes),
            cached_bytes: self.node.handle.read_cache.as_ref().map_or(0, |cache| cache.count_bytes()),
            listen_address: self.node.handle.get_listen_address(),
            first_height: 0,
            validators: self
                .node
                .handle
                .genesis
                .ledger
                .list_validators(&self.node.store.get_cursor().validators),
            storage_alarm: self.node.store.describe_cap_excess(),
        }
        .add_store_faults(&self.node.store)
    }

    fn open_stream(
        &mut self,
        request: StreamRequest,
        reservation: Option<SharedReservation>,
    ) -> Result<BlockStream, StreamError> {
        let heights = request.get_heights(&self.node.store)?;
        let is_single_block = request.until_height == Some(request.from_height);
        let (max_count, kind) =
            if is_single_block { (MAX_READ_COUNT, "reads") } else { (self.node.max_stream_count, "streams") };
        if self.streams.values().filter(|open| open.is_single_block == is_single_block).count() >= max_count {
            return Err(StreamError::LimitReached { max_count, kind });
        }
        self.last_stream.0 += 1;
        let stream = self.last_stream;
        let (sink, pieces) = create_reserved_sink(reservation);
        let (result, result_receiver) = oneshot::channel();
        if heights.is_empty() {
            _ = result.send(Ok(()));
        } else {
            self.streams.insert(stream, OpenStream { heights: heights.clone(), is_single_block, result });
            self.node.executor.add_stream(stream, sink);
            self.node.protocol.handle_event(self.now, Event::StreamOpened { stream, heights });
        }
        Ok(BlockStream::new(stream, pieces, result_receiver, self.node.handle.commands.clone()))
    }

    /// Ends a [`BlockStream`]. The node's own output is not one: it waits for an unavailable block.
    fn close_stream(&mut self, stream: StreamId, result: Result<(), StreamError>) {
        if let Some(open) = self.streams.remove(&stream) {
            _ = open.result.send(result);
            self.node.executor.remove_stream(stream);
            self.node.protocol.handle_event(self.now, Event::StreamClosed(stream));
        }
    }

    /// Tells the upload meter what the kernel, whose bound is `max_error_ms`, or else the peers hold of the date.
    fn review_date(&mut self, max_error_ms: Option<u64>) {
        let Some(meter) = &mut self.node.upload_meter else { return };
        let is_synchronized = max_error_ms.is_some_and(|error_ms| error_ms <= MAX_DATE_ERROR_MS);
        if is_synchronized || self.node.protocol.is_time_shared_by_peers(self.now, MAX_DATE_ERROR_MS) {
            meter.confirm_time(self.now);
        }
    }

    fn count_uploads(&mut self) {
        let Some(meter) = &mut self.node.upload_meter else { return };
        let uploaded_bytes = self.node.transport.get_counters().get_uploaded_bytes();
        meter.add_uploads(self.now, uploaded_bytes);
        let mut quota = meter.compute_quota(self.now);
        if let Some(is_paused) = meter.review_state(quota) {
            self.node.protocol.set_at_upload_limit(is_paused);
        }
        // A halted node learns of no further save.
        if self.halt.is_some() {
            quota = UploadQuota::UNLIMITED;
        } else if self.node.protocol.is_leaving() {
            quota = self.node.drain_progress.extend_quota(quota);
        }
        self.node.transport.set_upload_quota(quota);
        if let Some(record) = meter.start_save(self.now) {
            let commands = self.node.handle.commands.clone();
            record.save(&self.node.executor, move |is_saved| {
                _ = commands.send(Command::FinishUploadSave(is_saved))
            });
        }
    }

    fn count_traffic_bytes(&self) -> u64 {
        let counters = self.node.transport.get_counters();
        counters.get_downloaded_bytes() + counters.get_uploaded_bytes()
    }

    fn release_idle_memory(&mut self) {
        self.node.pool.set_reserved_bytes(self.node.protocol.get_unstarted_response_bytes());
        if self.now.monotonic < self.next_idle_check {
            return;
        }
        let traffic_bytes = self.count_traffic_bytes();
        if traffic_bytes - self.traffic_bytes_at_idle_check <= MAX_IDLE_TRAFFIC_BYTES {
            self.node.pool.release_idle();
        }
        self.traffic_bytes_at_idle_check = traffic_bytes;
        self.next_idle_check = self.now.monotonic + IDLE_CHECK_INTERVAL;
    }
}

/// Returns `None` for [`Report::LastingFault`].
fn extract_outcome(report: Report) -> Result<Option<Outcome>, NodeError> {
    match report {
        Report::Outcome(outcome) => Ok(Some(outcome)),
        Report::LastingFault => Ok(None),
        Report::Fatal(cause) => Err(NodeError::Fatal(cause)),
        Report::StoreDetached(error) => Err(error.into()),
        Report::Halted(cause, _) => Err(cause.into()),
    }
}
