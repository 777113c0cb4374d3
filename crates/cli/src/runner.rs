//! Runs a node and its API in this process, and stops them cleanly.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use cistern_node::api::{ApiConfig, serve_api, serve_unavailable};
use cistern_node::{Node, NodeConfig, NodeHandle, NodeHooks};
use tokio::net::TcpListener;

use crate::options::DEFAULT_API_ADDRESS;
use crate::signals::{StopSignals, is_stop_requested};

/// A free port on loopback.
pub(crate) const EPHEMERAL_API_ADDRESS: SocketAddr =
    SocketAddr::new(std::net::IpAddr::V4(Ipv4Addr::LOCALHOST), 0);

/// `spawn_blocking` panics if its pool is empty and no thread can start, so its threads never time out.
const BLOCKING_THREAD_KEEP_ALIVE: Duration = Duration::from_secs(u32::MAX as u64);

/// A request waits this long for the start of a node with an archive, which can take hours.
const ARCHIVE_START_TIMEOUT: Duration = Duration::from_secs(10);
const ARCHIVE_START_CAUSE: &str = "the node is starting: it verifies its archive, waits for a seed that has the headers up \
                                   to its pin, or waits for its signer command; its log says which";

/// Everything that starts a node.
#[derive(Clone)]
pub(crate) struct NodeRunner {
    pub(crate) config: NodeConfig,
    pub(crate) hooks: NodeHooks,
    /// `None` selects `DEFAULT_API_ADDRESS`, or a free port if that is in use.
    pub(crate) api_address: Option<SocketAddr>,
    pub(crate) api_config: ApiConfig,
}

impl NodeRunner {
    /// For a command that uses its node only through the handle. Its API takes a free port on loopback.
    pub(crate) fn new_client(config: NodeConfig, hooks: NodeHooks) -> Self {
        Self { config, hooks, api_address: Some(EPHEMERAL_API_ADDRESS), api_config: ApiConfig::default() }
    }

    /// Runs the node until `task` completes, and returns its result once the node's data is synced. Returns
    /// `None` if SIGINT or SIGTERM came first.
    pub(crate) fn run_until<T>(self, task: impl AsyncFnOnce(NodeHandle) -> Result<T>) -> Result<Option<T>> {
        #[cfg(target_env = "gnu")]
        limit_allocator_arenas(self.config.memory_limit_bytes);
        let runtime = tokio::runtime::Builder::new_current_thread()
            .on_thread_park(cistern_node::moderate_wake_ups)
            .thread_keep_alive(BLOCKING_THREAD_KEEP_ALIVE)
            .enable_all()
            .build()?;
        let result = runtime.block_on(self.supervise_node(task));
        // A DNS lookup or the opening of a FIFO may still block a pool thread.
        runtime.shutdown_background();
        result
    }

    /// Waits until the path of the data directory names one, so that no new directory is created in an empty
    /// mount point. Returns `false` if SIGINT or SIGTERM came first.
    pub(crate) fn wait_for_directory(&self) -> Result<bool> {
        wait_until(Duration::from_secs(1), || {
            cistern_store::Store::is_data_directory(&self.config.data_directory)
        })
    }

    async fn supervise_node<T>(self, task: impl AsyncFnOnce(NodeHandle) -> Result<T>) -> Result<Option<T>> {
        let mut signals = StopSignals::install()?;
        let api_listener = bind_api(self.api_address).await?;
        let (has_archive, memory_limit_bytes) =
            (!self.config.archive_paths.is_empty(), self.config.memory_limit_bytes);
        let report_start = async {
            tokio::time::sleep(ARCHIVE_START_TIMEOUT).await;
            serve_unavailable(&api_listener, self.api_config.clone(), ARCHIVE_START_CAUSE, memory_limit_bytes)
                .await
        };
        let node = tokio::select! {
            Err(error) = report_start, if has_archive => return Err(anyhow!(error).context("cannot serve the API")),
            node = Node::start(self.config, self.hooks) => node?,
            _ = signals.receive() => return Ok(None),
        };
        let handle = node.get_handle();
        tracing::info!(listen = %handle.get_listen_address(), api = %api_listener.local_addr()?, version = %cistern_node::VERSION, "node started");

        let mut stopped = std::pin::pin!(node.wait());
        let result = tokio::select! {
            result = &mut stopped => return Ok(result.map(|()| None)?),
            result = task(handle.clone()) => result.map(Some),
            Err(error) = serve_api(api_listener, handle.clone(), self.api_config) => {
                Err(anyhow!(error).context("cannot serve the API"))
            }
            signal_name = signals.receive() => {
                tracing::info!("stopping on {signal_name}");
                Ok(None)
            }
        };
        handle.shutdown();
        tokio::select! {
            // The node's own error comes first, because it is the cause if `task` failed too.
            stop_result = stopped => stop_result?,
            signal_name = signals.receive() => bail!("{signal_name} interrupted the shutdown"),
        }
        result
    }
}

/// Calls `is_done` at each `interval` until it returns `true`. Returns `false` if SIGINT or SIGTERM came first.
pub(crate) fn wait_until(interval: Duration, mut is_done: impl FnMut() -> bool) -> Result<bool> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let mut signals = StopSignals::install()?;
        while !is_done() {
            if is_stop_requested() || tokio::time::timeout(interval, signals.receive()).await.is_ok() {
                return Ok(false);
            }
        }
        Ok(true)
    })
}

async fn bind_api(address: Option<SocketAddr>) -> Result<TcpListener> {
    let first_address = address.unwrap_or(DEFAULT_API_ADDRESS);
    match TcpListener::bind(first_address).await {
        // Several nodes on one host then need only distinct values of --listen.
        Err(error) if address.is_none() && error.kind() == io::ErrorKind::AddrInUse => {
            let listener = TcpListener::bind(EPHEMERAL_API_ADDRESS).await?;
            tracing::warn!(
                "the default API address {first_address} is in use, so this node's API is at {}; \
                 set --api for a fixed address",
                listener.local_addr()?
            );
            Ok(listener)
        }
        result => result.with_context(|| format!("cannot serve the API on {first_address} (see --api)")),
    }
}

/// glibc gives each thread an arena of its own, and each arena keeps the memory of its largest job.
#[cfg(target_env = "gnu")]
#[expect(unsafe_code, reason = "`mallopt` has no safe wrapper")]
fn limit_allocator_arenas(memory_limit_bytes: u64) {
    const LIMIT_BYTES_PER_ARENA: u64 = 256 << 20;
    const MAX_ARENA_COUNT: u64 = 16;
    let arena_count = (memory_limit_bytes / LIMIT_BYTES_PER_ARENA).clamp(1, MAX_ARENA_COUNT);
    // SAFETY: `mallopt` takes no pointer, and this parameter affects only arenas that are created later.
    unsafe { libc::mallopt(libc::M_ARENA_MAX, arena_count as libc::c_int) };
}
