//! The interface through which other tasks and threads use a running node.

pub(crate) mod block_stream;
pub(crate) mod single_read;

use std::io::{Cursor, Read, Seek, SeekFrom};
use std::net::SocketAddr;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use cistern_ledger::{Genesis, Header, HeightOffset, Validator};
use cistern_protocol::coverage::{CoverageReport, CoverageSnapshot};
use cistern_protocol::peers::PeerSummary;
use cistern_protocol::{DrainStatus, LocalError, Role, Status, StreamId};
use cistern_store::{PendingCalls, Store};
use serde::{Deserialize, Serialize};
use tempfile::{SpooledData, SpooledTempFile};
use tokio::sync::{mpsc, oneshot};

use crate::budget::SharedReservation;
use crate::error::{NodeError, NodeStopped};
use crate::executor::{ProofPrefix, SubmitError};
use crate::handle::block_stream::BlockStream;
use crate::handle::single_read::{ReadLimits, open_read};
use crate::header_chain::HeaderChain;
use crate::manifests::{ManifestProgress, ManifestSubmission, SubmitManifestError};
use crate::output_config::OutputError;
use crate::read_cache::ReadCache;
use crate::stream_request::{BodyInfo, StreamError, StreamRequest};

/// A proof prefix of up to this length needs no file.
const PROOF_BUFFER_BYTES: usize = 1 << 20;

/// The state of a node at one instant.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeStatus {
    /// The release that the node runs. It is empty in the status of a release before 0.3.0.
    #[serde(default)]
    pub version: String,
    /// Readiness, heights and peers.
    #[serde(flatten)]
    pub protocol: Status,
    /// The size of the data directory.
    pub stored_bytes: u64,
    /// All bytes read from peer sockets since the node started.
    pub downloaded_bytes: u64,
    /// All bytes written to peer sockets since the node started.
    pub uploaded_bytes: u64,
    /// The bytes that count toward `monthly_upload_limit_bytes`: those of today and the 31 days before.
    pub monthly_uploaded_bytes: Option<u64>,
    /// The limit, if one is set.
    pub monthly_upload_limit_bytes: Option<u64>,
    /// The size of the cache of reads, which `stored_bytes` omits.
    #[serde(default)]
    pub cached_bytes: u64,
    /// The address that the node listens on, with the actual port.
    pub listen_address: SocketAddr,
    /// The height of the first block: 0, and in the HTTP API the chain's own.
    #[serde(default)]
    pub first_height: u64,
    /// The validators that certify the block after `header_height`. It is empty if the ledger does not list them.
    #[serde(default)]
    pub validators: Vec<Validator>,
    /// Why this chain does not fit the storage cap.
    #[serde(default)]
    pub storage_alarm: Option<String>,
}

impl NodeStatus {
    /// Adds the lasting faults of `store`. The protocol knows only of failed jobs.
    pub(crate) fn add_store_faults(mut self, store: &Store) -> Self {
        let (status, directory) = (&mut self.protocol, store.get_directory_path().display());
        if let Some(cause) = store.find_stalled_call(Instant::now()) {
            status.local_error = Some(cause);
        }
        status.local_error = status.local_error.take().or_else(|| store.find_refused_write());
        if let Some(fault) = store.find_fault() {
            status.ready = false;
            status.not_ready_reason.get_or_insert_with(|| "the data directory has a fault".to_owned());
            let other_error = status.local_error.take().filter(|error| !fault.cause.contains(error));
            status.local_error =
                Some(other_error.iter().fold(fault.cause, |cause, error| format!("{cause}; {error}")));
        } else if let Some(heights) = store.get_lost_raw_heights().first() {
            let cause =
                format!("the raw bodies of heights {heights:?} in {directory} are damaged or missing");
            status.local_error.get_or_insert(cause);
        } else if let Some(height) = store.find_lost_certificate(0..u64::MAX) {
            let cause = format!("certificates from height {height} on in {directory} are damaged or missing");
            status.local_error.get_or_insert(cause);
        }
        self
    }
}

/// A submitted block stream, in memory or in a file.
pub(crate) trait RecordSource: Read + Seek + Send {}

impl<Source: Read + Seek + Send> RecordSource for Source {}

/// What a handle asks of the driver.
pub(crate) enum Command {
    GetStatus(oneshot::Sender<NodeStatus>),
    ListPeers(oneshot::Sender<Vec<PeerSummary>>),
    /// The external port, and the external address if the gateway reports it.
    SetMapping(Option<u16>, Option<std::net::IpAddr>),
    RecheckDialability,
    /// Whether the save of the upload meter has succeeded.
    FinishUploadSave(bool),
    TakeCoverageSnapshot(Range<u64>, oneshot::Sender<CoverageSnapshot>),
    RequestAudit(Option<u64>, oneshot::Sender<()>),
    SubmitBlocks(Box<dyn RecordSource>, oneshot::Sender<Result<u64, SubmitError>>),
    LoadBodyInfo(u64, oneshot::Sender<Result<BodyInfo, StreamError>>),
    ReadHeader(u64, oneshot::Sender<Result<Header, StreamError>>),
    SubmitManifest(ManifestSubmission, oneshot::Sender<Result<bool, SubmitManifestError>>),
    GetManifestProgress(u64, oneshot::Sender<ManifestProgress>),
    ReadProofPrefix(u64, SpooledTempFile, oneshot::Sender<Result<ProofPrefix, LocalError>>),
    OpenStream(StreamRequest, Option<SharedReservation>, oneshot::Sender<Result<BlockStream, StreamError>>),
    CloseStream(StreamId),
    /// With the length of the refused request.
    ReportFault(LocalError, u64),
    CloseOutput(oneshot::Sender<Result<(), OutputError>>),
    /// With the addresses of each successor, or `None` to cancel.
    SetDrain(Option<Vec<Vec<SocketAddr>>>, oneshot::Sender<Result<DrainStatus, LocalError>>),
    /// Follows [`Self::SetDrain`] once the mark is durable.
    ApplyDrain(Option<Vec<Vec<SocketAddr>>>, oneshot::Sender<Result<DrainStatus, LocalError>>),
    GetDrainStatus(oneshot::Sender<DrainStatus>),
    Shutdown,
}

/// A cheaply cloned reference to a running node. Its futures run on any thread and any runtime.
#[derive(Clone)]
pub struct NodeHandle {
    pub(crate) commands: mpsc::UnboundedSender<Command>,
    pub(crate) genesis: Genesis,
    pub(crate) listen_address: SocketAddr,
    pub(crate) data_directory: PathBuf,
    pub(crate) header_chain: HeaderChain,
    pub(crate) pending_calls: Arc<PendingCalls>,
    pub(crate) role: Role,
    pub(crate) read_cache: Option<Arc<ReadCache>>,
    pub(crate) memory_limit_bytes: u64,
    /// See [`cistern_protocol::memory::has_submit_reserve`].
    pub(crate) has_submit_reserve: bool,
    pub(crate) read_limits: Arc<ReadLimits>,
    /// Whether any status since the start was ready. The node has then caught up on a replaced or outdated disk.
    pub(crate) has_been_ready: Arc<AtomicBool>,
    /// The runtime that the node was started on.
    pub(crate) runtime: tokio::runtime::Handle,
}

impl NodeHandle {
    /// Returns the chain that the node follows.
    pub fn get_genesis(&self) -> &Genesis {
        &self.genesis
    }

    /// Returns the difference between the chain's own heights and those of this handle, which start at 0.
    pub fn get_height_offset(&self) -> HeightOffset {
        HeightOffset::from_ledger(&*self.genesis.ledger)
    }

    /// Returns the node's verified headers.
    pub fn get_header_chain(&self) -> &HeaderChain {
        &self.header_chain
    }

    /// Returns the address that the node listens on, with the actual port.
    pub fn get_listen_address(&self) -> SocketAddr {
        self.listen_address
    }

    /// Computes the node's status, readiness included, from the clocks at the time of the call.
    pub async fn get_status(&self) -> Result<NodeStatus, NodeStopped> {
        let status = self.call_driver(Command::GetStatus).await?;
        self.has_been_ready.fetch_or(status.protocol.ready, Ordering::Relaxed);
        Ok(status)
    }

    /// Returns whether the node is ready, or has been since its start.
    pub(crate) async fn has_caught_up(&self) -> Result<bool, NodeStopped> {
        Ok(self.has_been_ready.load(Ordering::Relaxed) || self.get_status().await?.protocol.ready)
    }

    /// Samples the readiness until it is first seen. A new block keeps a node ready for many block intervals.
    pub(crate) async fn record_first_readiness(&self) {
        while self.has_caught_up().await == Ok(false) {
            tokio::time::sleep(Duration::from_millis(self.genesis.ledger.get_block_interval_ms())).await;
        }
    }

    /// Returns the connected peers.
    pub async fn list_peers(&self) -> Result<Vec<PeerSummary>, NodeStopped> {
        self.call_driver(Command::ListPeers).await
    }

    /// Returns what the latest audit shows of the sealed ones among `epochs`. It needs a tokio runtime.
    pub async fn get_coverage(&self, epochs: Range<u64>) -> Result<CoverageReport, NodeStopped> {
        let snapshot = self.call_driver(|reply| Command::TakeCoverageSnapshot(epochs, reply)).await?;
        tokio::task::spawn_blocking(|| snapshot.build_report()).await.map_err(|_| NodeStopped)
    }

    /// Asks for an audit of the sealed `epoch`, or of a random one. The status has `is_auditing` until it ends.
    pub async fn request_audit(&self, epoch: Option<u64>) -> Result<(), NodeStopped> {
        self.call_driver(|reply| Command::RequestAudit(epoch, reply)).await
    }

    /// Verifies and durably stores the block stream `records`, and returns the first height whose block the node
    /// still needs, which may be below those of `records`. Repeats are harmless: blocks that were pruned are stored
    /// again, until the network proves again that it has saved them.
    pub async fn submit_blocks(&self, records: Bytes) -> Result<u64, SubmitError> {
        self.submit_source(Box::new(Cursor::new(records))).await
    }

    /// Returns the certified header of `height`. It needs no peer, since a node keeps all headers.
    pub async fn read_header(&self, height: u64) -> Result<Header, StreamError> {
        self.call_driver(|reply| Command::ReadHeader(height, reply)).await?
    }

    pub(crate) async fn load_body_info(&self, height: u64) -> Result<BodyInfo, StreamError> {
        self.call_driver(|reply| Command::LoadBodyInfo(height, reply)).await?
    }

    pub(crate) async fn submit_source(&self, mut records: Box<dyn RecordSource>) -> Result<u64, SubmitError> {
        if self.role == Role::Reader {
            return Err(SubmitError::Reader);
        }
        let request_bytes = records.seek(SeekFrom::End(0))?;
        records.rewind()?;
        let result = self.call_driver(|reply| Command::SubmitBlocks(records, reply)).await;
        if let Ok(Err(SubmitError::Local(error))) = &result {
            self.report_fault(error.clone(), request_bytes);
        }
        result.map_err(|stopped| LocalError(stopped.to_string()))?
    }

    /// Logs a fault of this host that made a request fail, and shows it in the status.
    pub(crate) fn report_fault(&self, error: LocalError, request_bytes: u64) {
        _ = self.commands.send(Command::ReportFault(error, request_bytes));
    }

    /// Verifies, durably stores and gossips validators' signatures of a manifest. Returns whether a quorum has
    /// signed the epoch's manifest now.
    pub async fn submit_manifest(&self, submission: ManifestSubmission) -> Result<bool, SubmitManifestError> {
        let result = self.call_driver(|reply| Command::SubmitManifest(submission, reply)).await;
        if let Ok(Err(SubmitManifestError::Local(error))) = &result {
            self.report_fault(error.clone(), 0);
        }
        result.map_err(|stopped| LocalError(stopped.to_string()))?
    }

    /// Returns which epochs have manifests, and where a validator that starts at `from_epoch` continues.
    pub async fn get_manifest_progress(&self, from_epoch: u64) -> Result<ManifestProgress, NodeStopped> {
        self.call_driver(|reply| Command::GetManifestProgress(from_epoch, reply)).await
    }

    /// Returns the bytes that, followed by the record of `height`, pass [`cistern_ledger::verify_proof`].
    pub async fn read_proof_prefix(&self, height: u64) -> Result<Vec<u8>, LocalError> {
        match self.write_proof_prefix(height, SpooledTempFile::new(usize::MAX)).await?.file.into_inner() {
            SpooledData::InMemory(cursor) => Ok(cursor.into_inner()),
            SpooledData::OnDisk(_) => unreachable!("no proof has more than usize::MAX bytes"),
        }
    }

    /// Like [`read_proof_prefix`](Self::read_proof_prefix), in an unnamed file of the data directory.
    pub async fn open_proof_prefix(&self, height: u64) -> Result<impl std::io::Read + use<>, LocalError> {
        let file = tempfile::spooled_tempfile_in(PROOF_BUFFER_BYTES, &self.data_directory);
        Ok(self.write_proof_prefix(height, file).await?.file)
    }

    /// Like [`read_proof_prefix`](Self::read_proof_prefix), into the empty `file`.
    pub(crate) async fn write_proof_prefix(
        &self,
        height: u64,
        file: SpooledTempFile,
    ) -> Result<ProofPrefix, LocalError> {
        let result = self.call_driver(|reply| Command::ReadProofPrefix(height, file, reply)).await;
        result.map_err(|stopped| LocalError(stopped.to_string()))?
    }

    /// Opens a block stream from `from_height` through `until_height`. Unless `should_follow` is set, it also
    /// ends at the tip that the node knows now, and `from_height` must not be above that tip.
    pub async fn open_stream(
        &self,
        from_height: u64,
        until_height: Option<u64>,
        should_follow: bool,
    ) -> Result<BlockStream, StreamError> {
        if until_height == Some(from_height) {
            return open_read(self, from_height, should_follow).await;
        }
        self.open_driver_stream(StreamRequest { from_height, until_height, should_follow }, None).await
    }

    /// One block needs a `reservation` of its memory in `read_limits`, which lasts until its delivery has ended.
    pub(crate) async fn open_driver_stream(
        &self,
        request: StreamRequest,
        reservation: Option<SharedReservation>,
    ) -> Result<BlockStream, StreamError> {
        self.call_driver(|reply| Command::OpenStream(request, reservation, reply)).await?
    }

    /// Ends the node's own output, and waits until its consumer has taken the last record whole.
    /// [`shutdown`](Self::shutdown) alone waits 2 s for that, and can leave a part of a record in a pipe.
    pub async fn close_output(&self) -> Result<(), NodeError> {
        let result = self.call_driver(Command::CloseOutput).await;
        Ok(result.map_err(|stopped| NodeError::Fatal(stopped.to_string()))??)
    }

    /// Asks the node to stop, and returns at once. [`crate::Node::wait`] returns when its data is synced.
    pub fn shutdown(&self) {
        // A closed channel means that the node has already stopped.
        let _ = self.commands.send(Command::Shutdown);
    }

    pub(crate) async fn call_driver<Reply>(
        &self,
        create_command: impl FnOnce(oneshot::Sender<Reply>) -> Command,
    ) -> Result<Reply, NodeStopped> {
        let (sender, receiver) = oneshot::channel();
        self.commands.send(create_command(sender)).map_err(|_| NodeStopped)?;
        receiver.await.map_err(|_| NodeStopped)
    }
}
