//! An executor on a temporary store, with the protocol's view of that store.

use std::any::Any;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock, mpsc};
use std::time::Duration;
use std::{fs, io};

use cistern_code::{BufferPool, DropletId, EpochSummary};
use cistern_ledger::Genesis;
use cistern_node::SubmitError;
use cistern_node::internal::{Executor, ExecutorOptions, Report};
use cistern_protocol::{
    BlockOrigin, CertificateOutcome, ConnectionId, Inventory, Job, JobError, LocalError, Outcome,
    OutputNeeds, Refusal, Request, RequestId, StreamId,
};
use cistern_store::file_system::{FileHandle, FileSystem, OpenMode, OsFileSystem};
use cistern_store::{Store, StoreOptions};
use parking_lot::RwLock;
use tempfile::TempDir;

use crate::chain::{BLOCK_COUNT, Chain};

pub const SOURCE: ConnectionId = ConnectionId(7);
const REPORT_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct FaultyFileSystem {
    /// While it is set, no file can be created, and the tip cannot grow.
    pub is_full: AtomicBool,
    /// Directory syncs wait while it is locked for writing.
    pub sync_lock: RwLock<()>,
    /// Runs before a certificate file is opened.
    pub open_hook: OnceLock<Box<dyn Fn() + Send + Sync>>,
    /// Runs before each probe of the device, such as the one that follows the sync of a submission.
    pub probe_hook: OnceLock<Box<dyn Fn() + Send + Sync>>,
}

impl FileSystem for FaultyFileSystem {
    fn open_file(&self, path: &Path, mode: OpenMode) -> io::Result<Box<dyn FileHandle>> {
        if let Some(hook) = self.open_hook.get().filter(|_| path.extension() == Some("certificates".as_ref()))
        {
            hook();
        }
        let is_tip_append = matches!(mode, OpenMode::ReadWrite) && path.ends_with("headers/tip");
        if (is_tip_append || matches!(mode, OpenMode::Create | OpenMode::CreateNew))
            && self.is_full.load(Ordering::SeqCst)
        {
            return Err(io::ErrorKind::StorageFull.into());
        }
        OsFileSystem::default().open_file(path, mode)
    }

    fn check_device(&self) -> io::Result<()> {
        self.probe_hook.get().into_iter().for_each(|hook| hook());
        Ok(())
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        let _guard = self.sync_lock.read();
        OsFileSystem::default().sync_directory(path)
    }

    fn rename_file(&self, source: &Path, target: &Path) -> io::Result<()> {
        OsFileSystem::default().rename_file(source, target)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        OsFileSystem::default().remove_file(path)
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        OsFileSystem::default().create_directory(path)
    }

    fn list_directory(&self, path: &Path, on_entry: &mut dyn FnMut(&str, u64)) -> io::Result<()> {
        OsFileSystem::default().list_directory(path, on_entry)
    }

    fn lock_directory(&self, path: &Path) -> io::Result<Box<dyn Any + Send + Sync>> {
        OsFileSystem::default().lock_directory(path)
    }

    fn pin_directory(self: Arc<Self>, _: &Path) -> io::Result<Arc<dyn FileSystem>> {
        Ok(self)
    }
}

pub struct Harness {
    pub executor: Executor,
    pub store: Arc<Store>,
    pub pool: BufferPool,
    pub file_system: Arc<FaultyFileSystem>,
    reports: mpsc::Receiver<Report>,
    pub next_height: u64,
    pub epochs: Vec<EpochSummary>,
    pub inventory: Inventory,
    pub output_needs: Option<OutputNeeds>,
    pub has_lost_certificates: bool,
    pub first_missing_certificate: Option<u64>,
    pub first_hand_heights: Vec<Range<u64>>,
    pub unscheduled_count: u64,
    pub fatal_errors: Vec<String>,
    pub directory: TempDir,
    pub scratch_directory: TempDir,
}

impl Harness {
    pub fn new(genesis: &Genesis) -> Self {
        Self::with_budget(genesis, u64::MAX)
    }

    pub fn with_budget(genesis: &Genesis, decode_budget_bytes: u64) -> Self {
        Self::open(TempDir::new().unwrap(), genesis, decode_budget_bytes)
    }

    pub fn open(directory: TempDir, genesis: &Genesis, decode_budget_bytes: u64) -> Self {
        let file_system = Arc::new(FaultyFileSystem::default());
        let store_options = StoreOptions { file_system: file_system.clone(), ..Default::default() };
        let store = Arc::new(Store::open_with(&directory, genesis, store_options).unwrap());
        let scratch_directory = TempDir::new().unwrap();
        let pool = BufferPool::with_epoch_bytes(genesis.coding.epoch_bytes);
        let (executor, reports) =
            start_executor(genesis, &store, &pool, decode_budget_bytes, &scratch_directory, None);
        let (epochs, inventory, fatal_errors) = Default::default();
        Self {
            executor,
            store,
            pool,
            file_system,
            reports,
            next_height: 0,
            epochs,
            inventory,
            output_needs: None,
            has_lost_certificates: false,
            first_missing_certificate: None,
            first_hand_heights: Vec::new(),
            unscheduled_count: 0,
            fatal_errors,
            directory,
            scratch_directory,
        }
    }

    pub fn with_headers(chain: &Chain) -> Self {
        let mut harness = Self::new(&chain.genesis);
        harness.append_headers(0, chain.encode_headers(0..BLOCK_COUNT)).unwrap();
        harness
    }

    pub fn with_blocks(chain: &Chain) -> Self {
        let mut harness = Self::new(&chain.genesis);
        harness.submit_blocks(chain.encode_stream(0..BLOCK_COUNT)).unwrap();
        harness
    }

    /// Closes the store.
    pub fn into_directory(mut self) -> TempDir {
        std::mem::replace(&mut self.directory, TempDir::new().unwrap())
    }

    /// Replaces the executor by a new one on the same store, and returns the fatal errors of the old one.
    pub fn restart_executor(&mut self, genesis: &Genesis) -> Vec<String> {
        self.restart_executor_with(genesis, None)
    }

    /// Like [`Self::restart_executor`], for a `rebuild` if `rebuild_start_height` is set.
    pub fn restart_executor_with(
        &mut self,
        genesis: &Genesis,
        rebuild_start_height: Option<u64>,
    ) -> Vec<String> {
        self.executor.shutdown();
        while let Ok(report) = self.reports.try_recv() {
            self.apply_report(report);
        }
        (self.executor, self.reports) = start_executor(
            genesis,
            &self.store,
            &self.pool,
            u64::MAX,
            &self.scratch_directory,
            rebuild_start_height,
        );
        self.output_needs = None;
        std::mem::take(&mut self.fatal_errors)
    }

    /// Returns the outcome of a job, and applies any other report.
    fn apply_report(&mut self, report: Report) -> Option<Outcome> {
        match report {
            Report::StoreDetached(error) => panic!("{error}"),
            Report::LastingFault => {}
            Report::Fatal(cause) => self.fatal_errors.push(cause),
            Report::Halted(cause, _) => self.fatal_errors.push(cause.to_string()),
            Report::Outcome(Outcome::OutputChecked(needs)) => {
                if !needs.certificate_heights.is_empty() {
                    self.executor.run_job(Job::ResumeScan);
                }
                self.output_needs = Some(needs);
            }
            Report::Outcome(Outcome::InventoryChanged(inventory)) => self.inventory = inventory,
            Report::Outcome(Outcome::ChainChanged { tip, sealed }) => {
                self.next_height = tip.map_or(0, |tip| tip.height + 1);
                self.epochs.retain(|epoch| epoch.last_height < self.next_height);
                self.epochs.extend(sealed);
            }
            Report::Outcome(Outcome::Certificate(
                CertificateOutcome::Changed(_) | CertificateOutcome::BundlesVerified(_),
            )) => {}
            Report::Outcome(Outcome::Certificate(CertificateOutcome::LossChanged { has_lost })) => {
                self.has_lost_certificates = has_lost
            }
            Report::Outcome(Outcome::Certificate(CertificateOutcome::MissingChanged { first_height })) => {
                self.first_missing_certificate = first_height
            }
            Report::Outcome(Outcome::Certificate(CertificateOutcome::FirstHand(heights))) => {
                self.first_hand_heights.extend(heights)
            }
            Report::Outcome(Outcome::Certificate(CertificateOutcome::Unscheduled { certificate_count })) => {
                self.unscheduled_count += certificate_count
            }
            Report::Outcome(outcome) => return Some(outcome),
        }
        None
    }

    fn receive_report(&mut self) -> Option<Outcome> {
        self.apply_report(self.reports.recv_timeout(REPORT_TIMEOUT).unwrap())
    }

    pub fn wait_for_outcome(&mut self) -> Outcome {
        loop {
            if let Some(outcome) = self.receive_report() {
                return outcome;
            }
        }
    }

    pub fn wait_until(&mut self, is_done: impl Fn(&Self) -> bool) {
        while !is_done(self) {
            assert!(self.receive_report().is_none());
        }
    }

    pub fn run_job(&mut self, job: Job) -> Outcome {
        self.executor.run_job(job);
        self.wait_for_outcome()
    }

    pub fn submit_blocks(&mut self, records: Vec<u8>) -> Result<u64, SubmitError> {
        let (sender, receiver) = mpsc::channel();
        self.executor
            .submit_blocks(std::io::Cursor::new(records), move |result| sender.send(result).unwrap());
        let result = receiver.recv_timeout(REPORT_TIMEOUT).unwrap();
        while let Ok(report) = self.reports.try_recv() {
            assert!(self.apply_report(report).is_none());
        }
        result
    }

    pub fn append_headers(&mut self, first_height: u64, payload: Vec<u8>) -> Result<(), JobError> {
        match self.run_job(Job::AppendHeaders { source: SOURCE, first_height, payload: payload.into() }) {
            Outcome::HeadersAppended { source: SOURCE, result } => result,
            outcome => panic!("unexpected {outcome:?}"),
        }
    }

    pub fn store_bodies(&mut self, heights: Range<u64>, payload: Vec<u8>) -> Result<(), JobError> {
        match self.run_job(Job::StoreBodies {
            is_buffered: false,
            source: SOURCE,
            heights,
            payload: payload.into(),
        }) {
            Outcome::BodiesStored { source: SOURCE, result, .. } => result,
            outcome => panic!("unexpected {outcome:?}"),
        }
    }

    pub fn store_slice(&mut self, epoch: u64, slice: u32, origin: BlockOrigin) -> Result<(), LocalError> {
        match self.run_job(Job::StoreSlice { epoch, slice, origin }) {
            Outcome::SliceStored { result, .. } => result,
            outcome => panic!("unexpected {outcome:?}"),
        }
    }

    pub fn serve_request(&mut self, request: Request) -> Result<Vec<u8>, Refusal> {
        self.serve_client(request, false)
    }

    pub fn serve_client(&mut self, request: Request, is_client_leaving: bool) -> Result<Vec<u8>, Refusal> {
        let group = cistern_protocol::ClientGroup::from_ip([127, 0, 0, 1].into());
        match self.run_job(Job::Serve {
            connection: SOURCE,
            group,
            id: RequestId(1),
            request,
            is_client_leaving,
        }) {
            Outcome::Served { connection: SOURCE, id: RequestId(1), result } => {
                result.map(|payload| payload.to_vec())
            }
            outcome => panic!("unexpected {outcome:?}"),
        }
    }

    pub fn deliver_blocks(
        &mut self,
        heights: Range<u64>,
        origin: BlockOrigin,
    ) -> (u64, Result<(), LocalError>) {
        self.executor.run_job(Job::Deliver {
            stream: StreamId::OUTPUT,
            heights,
            origin,
            certified_heights: Vec::new(),
        });
        self.wait_for_delivery()
    }

    pub fn wait_for_delivery(&mut self) -> (u64, Result<(), LocalError>) {
        match self.wait_for_outcome() {
            Outcome::Delivered { next_height, result, .. } => (next_height, result),
            outcome => panic!("unexpected {outcome:?}"),
        }
    }

    /// Opens a decoder and gives it the droplets of 200 slices.
    pub fn decode_epoch(&mut self, chain: &Chain, epoch: u64, slice: Option<u32>) {
        let outcome = self.run_job(Job::OpenDecoder { epoch, slice });
        assert!(matches!(outcome, Outcome::DecoderOpened { result: Ok(_), .. }), "unexpected {outcome:?}");
        let droplets =
            chain.encode_droplets(epoch, (0..200).flat_map(|slice| DropletId::list_slice(slice).take(10)));
        for (droplet, payload) in &droplets {
            let payload = payload.clone().into();
            self.executor.run_job(Job::Decode { epoch, droplet: *droplet, source: SOURCE, payload });
        }
        for (expected, _) in droplets {
            assert!(
                matches!(self.wait_for_outcome(), Outcome::Decoded { droplet, .. } if droplet == expected)
            );
        }
    }

    /// Inverts the middle byte of the largest file in `subdirectory` of the store.
    pub fn damage_file(&self, subdirectory: &str) {
        let paths = list_files(&self.directory.path().join(subdirectory));
        let path = paths.into_iter().max_by_key(|path| fs::metadata(path).unwrap().len()).unwrap();
        let bytes = fs::read(&path).unwrap();
        let file = fs::File::options().write(true).open(&path).unwrap();
        file.write_all_at(&[!bytes[bytes.len() / 2]], bytes.len() as u64 / 2).unwrap();
    }
}

impl Drop for Harness {
    fn drop(&mut self) {
        self.executor.shutdown();
    }
}

fn list_files(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { list_files(&path) } else { vec![path] }).collect()
}

fn start_executor(
    genesis: &Genesis,
    store: &Arc<Store>,
    pool: &BufferPool,
    decode_budget_bytes: u64,
    scratch_directory: &TempDir,
    rebuild_start_height: Option<u64>,
) -> (Executor, mpsc::Receiver<Report>) {
    let options = ExecutorOptions {
        archive: None,
        decode_budget_bytes,
        scratch_directory: scratch_directory.path().into(),
        allows_missing_certificates: false,
        rebuild_start_height,
    };
    let (sender, reports) = mpsc::channel();
    let send_report = move |report| _ = sender.send(report);
    let executor = Executor::start(genesis.clone(), store.clone(), pool.clone(), options, send_report);
    (executor, reports)
}
