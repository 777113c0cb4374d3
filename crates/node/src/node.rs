//! Starts a node and waits for its end.

use std::error::Error;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use cistern_code::BufferPool;
use cistern_protocol::{Event, Outcome, Protocol, Role, StreamId};
use cistern_store::StoreError;
use futures_util::future::OptionFuture;
use tokio::sync::mpsc;
use tokio::task::{JoinHandle, coop, spawn_blocking};

use crate::archive::{Archive, EpochSource};
use crate::clock::read_clocks;
use crate::config::NodeConfig;
use crate::directory::{open_directory, open_reader_directory};
use crate::driver::{Components, Driver};
use crate::error::NodeError;
use crate::executor::{Executor, ExecutorOptions, load_stored_state, open_output, read_free_bytes};
use crate::handle::NodeHandle;
use crate::handle::single_read::ReadLimits;
use crate::hooks::NodeHooks;
use crate::import::ImportError;
use crate::pending_copies::{add_pending_copy, copy_pending_blocks, has_pending_copy, run_pending_copies};
use crate::port_mapping::maintain_mapping;
use crate::read_cache::ReadCache;
use crate::signer::{SignerThread, wait_for_declaration};
use crate::transport::SocketLimits;
use crate::upload_meter::{DrainProgress, UploadMeter};

const HEADER_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// A running node. Dropping it stops the node without waiting.
pub struct Node {
    handle: NodeHandle,
    task: JoinHandle<Result<(), NodeError>>,
}

impl Node {
    /// Opens the store and the output, listens, and spawns the node's tasks on the current tokio runtime,
    /// which needs I/O and timers enabled. A current-thread runtime is the most efficient.
    pub async fn start(config: NodeConfig, hooks: NodeHooks) -> Result<Self, NodeError> {
        let is_unlinked =
            |error: &(dyn Error + 'static)| error.downcast_ref().is_some_and(ImportError::is_unlinked);
        match Self::open(config.clone(), hooks.clone()).await {
            Err(NodeError::Archive(error)) if is_unlinked(&*error) && !config.seeds.is_empty() => {
                tracing::warn!(
                    "the archive ends below a pinned or previously stored block; waiting for the peers' headers"
                );
                Self::fetch_anchored_headers(&config, &hooks).await?;
                Self::open(config, hooks).await
            }
            result => result,
        }
    }

    /// Runs a node that stores only headers, until they reach every known block.
    async fn fetch_anchored_headers(config: &NodeConfig, hooks: &NodeHooks) -> Result<(), NodeError> {
        let config = NodeConfig {
            is_dry_run: true,
            maps_port: false,
            archive_paths: Vec::new(),
            manifest_signers: Vec::new(),
            output: None,
            ..config.clone()
        };
        let node = Self::open(config, NodeHooks { on_start: None, ..hooks.clone() }).await?;
        while node.handle.get_status().await.is_ok_and(|status| status.protocol.anchor_height.is_some()) {
            tokio::time::sleep(HEADER_POLL_INTERVAL).await;
        }
        node.handle.shutdown();
        node.wait().await
    }

    async fn open(config: NodeConfig, hooks: NodeHooks) -> Result<Self, NodeError> {
        config.validate()?;
        let (on_start, signers) = (hooks.on_start.clone(), config.manifest_signers.clone());
        let maps_port = config.maps_port && config.advertise.is_none() && config.role != Role::Reader;
        let is_cancelled = Arc::<AtomicBool>::default();
        let _guard = CancellationGuard(is_cancelled.clone());
        let components = spawn_blocking(move || create_components(config, hooks, &is_cancelled)).await??;
        let handle = components.handle.clone();
        let archive = components.executor.get_archive().map(|archive| archive as _);
        let signer = SignerThread::start(signers, &handle, &components.store, archive)?;
        let secret_key = components.store.get_identity_key();
        let port_mapping = maps_port.then(|| maintain_mapping(handle.clone(), secret_key));
        let port_mapping = OptionFuture::from(port_mapping.map(tokio::spawn));
        let task = tokio::spawn(async { tokio::join!(run_node(components, signer), port_mapping).0 });
        if let Some(on_start) = on_start {
            on_start(handle.clone());
        }
        Ok(Self { handle, task })
    }

    /// Returns a handle for queries, submissions, streams and shutdown.
    pub fn get_handle(&self) -> NodeHandle {
        self.handle.clone()
    }

    /// Waits until the node has stopped, synced its data and released its directory and port. It returns
    /// `Ok` after [`NodeHandle::shutdown`].
    pub async fn wait(mut self) -> Result<(), NodeError> {
        (&mut self.task).await?
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.handle.shutdown();
    }
}

/// Sets its flag when the future of [`Node::start`] is dropped.
struct CancellationGuard(Arc<AtomicBool>);

impl Drop for CancellationGuard {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

/// Runs the node. If a mount has hidden its directory, it then copies the blocks, which no later process can reach.
async fn run_node(components: Components, signer: Option<SignerThread>) -> Result<(), NodeError> {
    let (genesis, path) = (components.handle.genesis.clone(), components.handle.data_directory.clone());
    // The driver bounds its own batches. tokio's budget would make a ready socket look full.
    let result = coop::unconstrained(Driver::new(components).run()).await;
    if let Some(signer) = signer {
        spawn_blocking(|| signer.join()).await?;
    }
    if let Err(NodeError::Store(StoreError::DirectoryDetached {
        durable_header_count,
        hidden: Some(hidden),
        ..
    })) = &result
    {
        add_pending_copy(&path, *durable_header_count, hidden.clone());
    }
    if has_pending_copy(&path) && !matches!(result, Err(NodeError::Fork(_))) {
        match spawn_blocking(move || run_pending_copies(&path, &genesis)).await? {
            Err(error @ NodeError::Fork(_)) => return Err(error),
            Err(error) => {
                tracing::warn!("cannot use the directory that has replaced the data directory: {error}")
            }
            Ok(()) => {}
        }
    }
    result
}

/// Blocks on the disk. The output is opened last, so a node that cannot start leaves it unchanged.
fn create_components(
    mut config: NodeConfig,
    hooks: NodeHooks,
    is_cancelled: &AtomicBool,
) -> Result<Components, NodeError> {
    let socket_limits = SocketLimits::acquire();
    let store = Arc::new(match config.role {
        Role::Reader => open_reader_directory(&config.data_directory, &config.genesis)?,
        _ => open_directory::<NodeError>(&config.data_directory, &config.genesis, config.slice_id)?,
    });
    // If a copy fails again, this store knows the losses that a full disk could not record.
    copy_pending_blocks(&store, &config.genesis)?;
    let archive = Archive::open(&config, &store)?;
    if let Some(archive) = &archive {
        wait_for_declaration(
            &config.genesis,
            &store,
            &config.manifest_signers,
            &archive.get_epochs(),
            is_cancelled,
        );
    }
    let mut stored = load_stored_state(&store)?;
    archive.iter().for_each(|archive| archive.extend_inventory(&mut stored.inventory));
    stored.slice = config.slice_id.or(stored.slice);
    let secret_key = hooks.secret_key.unwrap_or_else(|| store.get_identity_key());
    let pool = BufferPool::with_epoch_bytes(config.genesis.coding.epoch_bytes)
        .with_resident_limit(config.get_memory_budget().pool_bytes);
    let transport = config.bind_transport(secret_key, socket_limits, hooks.connection_hook, pool.clone())?;
    let listen_address = transport.get_listen_address();
    let mut output = config
        .output
        .as_ref()
        .map(|output| open_output(output, config.get_sync_heights().end, &config.genesis, &store))
        .transpose()?;
    if let Some((output_config, (sink, _))) = config.output.as_mut().zip(output.as_ref()) {
        output_config.from_height = output_config.from_height.or(sink.get_from_height());
    }
    if config.verifies_whole_output {
        output.iter_mut().for_each(|(sink, _)| sink.require_whole_scan());
    }

    let decode_budget_bytes = config.get_decode_budget_bytes();
    let options = ExecutorOptions {
        archive: archive.clone(),
        decode_budget_bytes,
        scratch_directory: config.data_directory.clone(),
        allows_missing_certificates: config.allows_missing_certificates,
        rebuild_start_height: config.is_temporary.then(|| store.get_next_height()),
    };
    // Each report answers a job or a submission, so their number is bounded. The last ones have no reader.
    let (report_sender, reports) = mpsc::unbounded_channel();
    let send_report = move |report| _ = report_sender.send(report);
    let executor = Executor::start(config.genesis.clone(), store.clone(), pool.clone(), options, send_report);

    let mut protocol_config = config.create_protocol_config(secret_key, listen_address, socket_limits);
    protocol_config.join.free_disk_bytes = read_free_bytes(&store);
    let now = read_clocks(hooks.clock_offset_ms);
    let mut protocol = Protocol::new(now, protocol_config, stored);
    protocol.set_leaving(store.inspect_superblock(|superblock| superblock.is_leaving));
    if let Some((sink, needs)) = output {
        let heights = needs.heights.clone();
        executor.add_stream(StreamId::OUTPUT, sink);
        protocol.handle_event(now, Event::StreamOpened { stream: StreamId::OUTPUT, heights });
        protocol.handle_event(now, Event::Outcome(Outcome::OutputChecked(needs)));
    }

    let (max_stream_count, is_temporary) = (config.get_max_stream_count(), config.is_temporary);
    let read_cache = ReadCache::open(&config, &store);
    let upload_meter =
        config.monthly_upload_limit_bytes.map(|limit_bytes| UploadMeter::load(&store, limit_bytes));
    let drain_progress = DrainProgress::load(&store);
    let (command_sender, commands) = mpsc::unbounded_channel();
    let handle = NodeHandle {
        commands: command_sender,
        has_submit_reserve: cistern_protocol::memory::has_submit_reserve(config.get_decode_budget_bytes()),
        genesis: config.genesis,
        listen_address,
        data_directory: config.data_directory,
        header_chain: crate::header_chain::HeaderChain(Arc::downgrade(&store)),
        pending_calls: store.get_pending_calls().clone(),
        role: config.role,
        read_cache,
        memory_limit_bytes: config.memory_limit_bytes,
        read_limits: Arc::new(ReadLimits::new(config.memory_limit_bytes)),
        has_been_ready: Arc::default(),
        runtime: tokio::runtime::Handle::current(),
    };
    let (seeds, clock_offset_ms) = (config.seeds, hooks.clock_offset_ms);
    Ok(Components {
        protocol,
        transport,
        executor,
        reports,
        commands,
        handle,
        store,
        pool,
        seeds,
        upload_meter,
        drain_progress,
        clock_offset_ms,
        max_stream_count,
        is_temporary,
    })
}
