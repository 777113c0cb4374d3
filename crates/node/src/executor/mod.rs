//! Runs the protocol's jobs on worker threads, so that the I/O thread never waits for a disk. It hashes only the small
//! pieces of new blocks.
//!
//! | Worker | Threads | Work |
//! | --- | --- | --- |
//! | `chain` | 1 | headers, raw bodies and submitted blocks, in order |
//! | `certificate` | up to 4 | checks of the certificates and shards that peers send |
//! | `bundle` | up to 4 | recoveries of bundles, which take seconds; a peer gets no request while its response waits for a check |
//! | `proof` | 1 | proofs, each of which may read every handover |
//! | `decode` | 2 to 4 | the decoders; an epoch stays on one thread |
//! | `read` | 1 | the symbol cache of historic reads, in order |
//! | `slice` | up to 4 | slice writes, checks of copies, prunes and other passes over a raw epoch |
//! | `copy` | up to 32 | writes of fetched manifests and copied slices, whose syncs overlap |
//! | `state` | 1 | drafts and other small durable records, in order |
//! | `serve` | up to 4 | reads for peers, except cached droplets and pieces; they never wait behind an `fsync` or a decode |
//! | `output` | 1 per stream | writes that wait for a consumer |
//! | `archive` | 1 | passes over the epochs of `--archive` |
//! | `archive-read` | up to 16 | the other workers' reads of the archive, which they await only until a timeout |
//! | `maintenance` | up to 2 | the scrub and the periodic sync; repairs from the archive |
//!
//! A thread starts with its first task, except that of `chain`. `journal/executor-threads.md` has the measurements.

mod archive;
mod archive_repair;
mod block_error;
pub(crate) mod certificates;
mod chain;
mod context;
mod copies;
mod copy_verifier;
mod decoding;
mod delivery;
mod detached_chain;
mod dispatch;
mod drain;
mod fork_review;
mod header_read;
mod job_state;
mod maintenance;
mod manifest_keys;
mod manifests;
mod output;
mod pieces;
mod pool;
mod proof;
mod read_buffer;
mod reads;
mod schedule;
mod scratch;
mod serve;
mod slices;
mod staging;
mod submit;

use std::io::{Read, Seek};
use std::path::PathBuf;
use std::sync::atomic::Ordering;
use std::sync::{Arc, mpsc};

use cistern_code::BufferPool;
use cistern_ledger::{CHECKPOINT_INTERVAL, Genesis};
use cistern_protocol::{Outcome, StreamId};
use cistern_store::Store;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use self::archive_repair::ArchiveRepair;
pub(crate) use self::chain::decode_first_header;
use self::context::Context;
pub use self::context::load_stored_state;
pub(crate) use self::context::read_free_bytes;
use self::copies::CopyTable;
use self::decoding::DecodeWorkers;
use self::delivery::Stream;
pub(crate) use self::output::create_reserved_sink;
pub use self::output::{BlockReceiver, Sink, create_channel_sink, open_output};
pub(crate) use self::proof::ProofPrefix;
use self::reads::SymbolCache;
pub use self::submit::SubmitError;
use crate::output_config::OutputError;
use crate::stream_request::{BodyInfo, StreamError, StreamRequest};
use crate::worker::{Worker, WorkerThreads};

/// These workers mostly wait for the disk, so their number does not depend on the cores.
const MAX_DISK_THREAD_COUNT: usize = 4;
/// One for each manifest and each slice that a join has in progress.
const MAX_COPY_THREAD_COUNT: usize = 32;

/// What the executor tells the driver, from any thread.
#[derive(Debug)]
#[allow(clippy::large_enum_variant, reason = "most reports are outcomes, and a box would allocate for each")]
pub enum Report {
    /// A job finished, or the store changed.
    Outcome(Outcome),
    /// A fault of the store has outlasted the time in which peers would repair it. It repeats each second.
    LastingFault,
    /// The node must stop with this error.
    Fatal(String),
    /// The node must stop, because its store no longer uses the data directory.
    StoreDetached(cistern_store::StoreError),
    /// The node must stop, because the validators certified a fork. The held headers are for the other branch.
    Halted(crate::fork::ForkError, Option<cistern_protocol::peers::ForkEvidence>),
}

/// The resources that an executor may use.
#[derive(Clone, Debug)]
pub struct ExecutorOptions {
    /// The files from which the node also serves.
    pub archive: Option<Arc<crate::archive::Archive>>,
    /// An epoch with more symbol bytes than this is decoded in a scratch file.
    pub decode_budget_bytes: u64,
    /// Where unnamed scratch files are created; normally the data directory.
    pub scratch_directory: PathBuf,
    /// Whether blocks are delivered without a certificate that the store lacks.
    pub allows_missing_certificates: bool,
    /// The headers that a `rebuild` had at its start. Which branch of a later fork arrives first is chance, so the
    /// validators of those heights halt it although they have retired.
    pub rebuild_start_height: Option<u64>,
}

/// The worker threads of one node. Only [`start`](Self::start) and [`shutdown`](Self::shutdown) block.
pub struct Executor {
    context: Arc<Context>,
    certificate_worker: Worker,
    bundle_worker: Worker,
    proof_worker: Worker,
    chain_worker: Arc<Worker>,
    decode_workers: DecodeWorkers,
    read_worker: Worker,
    symbol_cache: Arc<Mutex<SymbolCache>>,
    copies: Arc<CopyTable>,
    slice_worker: Arc<Worker>,
    copy_worker: Worker,
    state_worker: Arc<Worker>,
    serve_worker: Worker,
    maintenance_worker: Worker,
    /// Dropping the senders stops the maintenance.
    maintenance_stop: Mutex<Option<[mpsc::Sender<()>; 2]>>,
    streams: Mutex<FxHashMap<StreamId, Arc<Stream>>>,
    /// The threads of removed streams. Each keeps the store, and so its lock, until its delivery ends.
    removed_threads: Mutex<Vec<WorkerThreads>>,
}

impl Executor {
    /// Creates an executor for a protocol that starts from [`load_stored_state`]. `report` must not block.
    pub fn start(
        genesis: Genesis,
        store: Arc<Store>,
        pool: BufferPool,
        options: ExecutorOptions,
        report: impl Fn(Report) + Send + Sync + 'static,
    ) -> Self {
        let context = Arc::new(Context::new(genesis, store, pool, options, Box::new(report)));
        // The store may have found damaged headers while it opened.
        context.publish_changes();
        context.publish_first_hand_heights();
        let (stop_sender, stop_signal) = mpsc::channel();
        let maintenance_worker = Worker::new("maintenance", 2);
        let chain_worker = Arc::new(Worker::new("chain", 1));
        context.spawn_task(&maintenance_worker, {
            let chain_worker = chain_worker.clone();
            move |context| maintenance::run_maintenance(context, &chain_worker, &stop_signal)
        });
        // The first is never idle. The second can run the tasks of all other workers, if no further thread starts.
        if let Err(error) = maintenance_worker.ensure_thread().and_then(|()| chain_worker.ensure_thread()) {
            context.report_fatal(format!("cannot start a worker thread: {error}"));
        }
        let (repair_stop_sender, stop_signal) = mpsc::channel();
        if let Some(archive) = context.options.archive.clone() {
            let chain_worker = chain_worker.clone();
            context.spawn_task(&maintenance_worker, move |context| {
                ArchiveRepair { context, archive: &archive, chain_worker: &chain_worker, stop_signal }.run()
            });
        }
        Self {
            context,
            certificate_worker: Worker::new("certificate", MAX_DISK_THREAD_COUNT),
            bundle_worker: Worker::new("bundle", MAX_DISK_THREAD_COUNT),
            proof_worker: Worker::new("proof", 1),
            chain_worker,
            decode_workers: DecodeWorkers::new(),
            read_worker: Worker::new("read", 1),
            symbol_cache: Arc::default(),
            copies: Arc::default(),
            slice_worker: Arc::new(Worker::new("slice", MAX_DISK_THREAD_COUNT)),
            copy_worker: Worker::new("copy", MAX_COPY_THREAD_COUNT),
            state_worker: Arc::new(Worker::new("state", 1)),
            serve_worker: Worker::new("serve", MAX_DISK_THREAD_COUNT),
            maintenance_worker,
            maintenance_stop: Mutex::new(Some([stop_sender, repair_stop_sender])),
            streams: Mutex::default(),
            removed_threads: Mutex::default(),
        }
    }

    /// Verifies and durably stores the block stream `records`, then calls `reply` with the next height.
    pub fn submit_blocks(
        &self,
        records: impl Read + Seek + Send + 'static,
        reply: impl FnOnce(Result<u64, SubmitError>) + Send + 'static,
    ) {
        self.context
            .spawn_task(&self.chain_worker, move |context| reply(submit::submit_blocks(context, records)));
    }

    /// Replaces a blob that the node can do without, so a failure is only logged.
    pub(crate) fn save_blob(&self, name: &'static str, bytes: Vec<u8>) {
        self.save_state(name, move |store| store.write_blob(name, &bytes), drop);
    }

    /// Runs `save` after the earlier writes of state, and calls `reply` with whether it has succeeded.
    pub(crate) fn save_state(
        &self,
        operation: &'static str,
        save: impl FnOnce(&Store) -> Result<(), cistern_store::StoreError> + Send + 'static,
        reply: impl FnOnce(bool) + Send + 'static,
    ) {
        self.context.spawn_task(&self.state_worker, move |context| {
            let result = save(&context.store);
            reply(result.is_ok());
            context.finish_background_task(operation, result);
        });
    }

    /// Calls `reply` with the length and the location of the body at `height`.
    pub(crate) fn load_body_info(
        &self,
        height: u64,
        reply: impl FnOnce(Result<BodyInfo, StreamError>) + Send + 'static,
    ) {
        self.context.spawn_task(&self.serve_worker, move |context| {
            let request =
                StreamRequest { from_height: height, until_height: Some(height), should_follow: false };
            if let Err(error) = request.get_heights(&context.store) {
                return reply(Err(error));
            }
            let lengths = context.finish_job(chain::load_body_lengths(context, height..height + 1));
            let is_stored = context.has_raw_body(height);
            let has_certificate = height.is_multiple_of(CHECKPOINT_INTERVAL)
                || context
                    .store
                    .get_interval_summary(height / CHECKPOINT_INTERVAL)
                    .raw_heights
                    .contains(height);
            let needs_certificate =
                !has_certificate && context.genesis.get_declarations().requires_certificate(height);
            let info =
                lengths.map(|lengths| BodyInfo { byte_count: lengths[0], is_stored, needs_certificate });
            reply(info.map_err(|_| StreamError::Unavailable { height }));
        });
    }

    /// Names `sink` for later `Job::Deliver` jobs. An output file takes only the heights that its latest
    /// [`Outcome::OutputChecked`] names.
    pub fn add_stream(&self, stream: StreamId, sink: Sink) {
        let new_stream = Arc::new(Stream::new(stream, sink));
        self.streams.lock().insert(stream, new_stream.clone());
        new_stream.start_scan(&self.context);
    }

    /// Closes a stream's sink. A delivery that is under way ends early.
    pub fn remove_stream(&self, stream: StreamId) {
        if let Some(stream) = self.streams.lock().remove(&stream) {
            stream.close();
            let mut removed_threads = self.removed_threads.lock();
            removed_threads.retain(|threads| !threads.is_finished());
            removed_threads.push(stream.get_threads());
        }
    }

    /// Ends the deliveries to the output, and calls `reply` once it ends with a whole record or cannot.
    pub fn close_output(&self, reply: impl FnOnce(Result<(), OutputError>) + Send + 'static) {
        match self.streams.lock().get(&StreamId::OUTPUT) {
            Some(stream) => stream.clone().confirm_records(&self.context, reply),
            None => reply(Ok(())),
        }
    }

    /// Finishes the queued writes, syncs the store and the output file, and ends the threads. Later jobs are
    /// dropped. A thread that writes to a pipe which nobody reads is left behind.
    pub fn shutdown(&self) {
        self.context.is_stopping.store(true, Ordering::Relaxed);
        self.maintenance_stop.lock().take();
        let streams = std::mem::take(&mut *self.streams.lock());
        streams.values().for_each(|stream| stream.close());
        // The decode and read workers pass work on to the others, so they end first.
        self.decode_workers.join();
        self.read_worker.join();
        self.context.archive.iter().for_each(|server| server.worker.join());
        streams.into_values().for_each(|stream| stream.finish(&self.context));
        std::mem::take(&mut *self.removed_threads.lock()).iter().for_each(WorkerThreads::join);
        for worker in [
            &self.proof_worker,
            &self.certificate_worker,
            &self.bundle_worker,
            &self.chain_worker,
            &self.slice_worker,
            &self.copy_worker,
            &self.state_worker,
            &self.serve_worker,
            &self.maintenance_worker,
        ] {
            worker.join();
        }
        self.context.finish_background_task("final sync", self.context.store.sync());
    }
}
