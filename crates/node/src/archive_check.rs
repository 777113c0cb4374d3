//! Checks that the network has saved every sealed epoch of an archive, before the archive is deleted.
//!
//! Each epoch gets the challenge that a node runs before it prunes, with the archive in place of raw bodies.

mod certificates;

use std::future::poll_fn;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use cistern_code::{BufferPool, EpochLayout, EpochSummary};
use cistern_ledger::VerifiedBody;
use cistern_protocol::{Action, ChallengeProgress, Event, Job, Now, Outcome, Protocol, Refusal, StoredState};
use cistern_store::Store;
use tokio::task::{JoinSet, yield_now};
use tokio::time::sleep;

use crate::clock::read_clocks;
use crate::config::NodeConfig;
use crate::encoding::{compare_samples, read_layout};
use crate::error::NodeError;
use crate::import::{ArchiveReader, BlockRun, ImportError, ImportInput, Spool};
use crate::seeds::resolve_seeds;
use crate::transport::{SocketLimits, Transport};

/// What to check.
#[derive(Clone)]
pub struct ArchiveCheckConfig {
    /// The chain, the seeds and the limits. `data_directory` must be empty; it receives the archive's headers.
    pub node: NodeConfig,
    /// Block streams in chain order, from height 0.
    pub inputs: Vec<ImportInput>,
    /// An epoch is not saved once no further slice of it has appeared or been confirmed for this long.
    pub stall_timeout: Duration,
}

/// The result of [`check_archive`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ArchiveVerdict {
    /// Every sealed epoch is saved.
    Saved {
        /// The number of sealed epochs.
        epoch_count: u64,
        /// The archive's blocks after them, which were not checked. It may be empty.
        unsealed_heights: Range<u64>,
        /// The archive's certificates outside the schedule, which the network does not keep.
        unscheduled_certificate_count: u64,
    },
    /// The check stopped at the first epoch that is not saved.
    Unsaved {
        /// That epoch.
        epoch: EpochSummary,
        /// The most slices that were found.
        progress: ChallengeProgress,
        /// Why no seed answered, if none did.
        seed_error: Option<String>,
    },
    /// Every sealed epoch is saved, but not every certificate in them.
    UnsavedCertificate {
        /// The first block whose certificate is not known to be saved.
        height: u64,
    },
}

/// Why a check has no verdict.
#[derive(Debug, thiserror::Error)]
pub enum ArchiveCheckError {
    /// The archive is unreadable or invalid.
    #[error(transparent)]
    Archive(#[from] ImportError),
    /// A setting is invalid, or a local resource is unavailable.
    #[error(transparent)]
    Node(#[from] NodeError),
    /// The runtime cannot be created.
    #[error("cannot start the I/O runtime: {0}")]
    Runtime(io::Error),
}

/// Challenges the holders of each sealed epoch in turn, and calls `report_saved` for each that is saved.
///
/// It blocks, and must not be called from within a tokio runtime. It never changes its inputs.
pub fn check_archive(
    config: ArchiveCheckConfig,
    mut report_saved: impl FnMut(&EpochSummary),
) -> Result<ArchiveVerdict, ArchiveCheckError> {
    let ArchiveCheckConfig { node, inputs, stall_timeout } = config;
    node.validate()?;
    let store = Arc::new(Store::open(&node.data_directory, &node.genesis).map_err(NodeError::from)?);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    let runtime = runtime.map_err(ArchiveCheckError::Runtime)?;
    let mut challenger = runtime.block_on(async { Challenger::new(&node) })?;
    let mut reader =
        ArchiveReader::new(&node.genesis, &store, inputs, Spool::new(node.data_directory.clone(), 0));
    let (mut epoch_count, mut next_height) = (0, 0);
    for run in &mut reader {
        let run = run?;
        // A run ends inside a sealed epoch only if an error follows.
        let Some(epoch) = run.epoch.filter(|epoch| epoch.get_heights() == run.get_heights()) else {
            continue;
        };
        let layout = read_layout::<ImportError>(&node.genesis, &store, epoch.get_heights())?;
        let challenge = challenger.challenge_epoch(epoch.index, &run, &store, &layout, stall_timeout);
        if let Some(progress) = runtime.block_on(challenge)? {
            let seed_error = challenger.protocol.get_status(read_clocks(0)).peering.last_seed_error;
            return Ok(ArchiveVerdict::Unsaved { epoch, progress, seed_error });
        }
        report_saved(&epoch);
        (epoch_count, next_height) = (epoch.index + 1, epoch.last_height + 1);
    }
    if let Some(height) =
        runtime.block_on(challenger.find_unsaved_certificate(&store, next_height, stall_timeout))
    {
        return Ok(ArchiveVerdict::UnsavedCertificate { height });
    }
    Ok(ArchiveVerdict::Saved {
        epoch_count,
        unsealed_heights: next_height..reader.get_uncertified_heights().end,
        unscheduled_certificate_count: reader.get_unscheduled_count(),
    })
}

/// Drives a state machine that only challenges. It announces no data and no address.
struct Challenger<'a> {
    config: &'a NodeConfig,
    protocol: Protocol,
    transport: Transport,
    pool: BufferPool,
    seed_lookups: JoinSet<Event>,
}

impl<'a> Challenger<'a> {
    fn new(config: &'a NodeConfig) -> Result<Self, NodeError> {
        let (secret_key, socket_limits, pool) = (rand::random(), SocketLimits::acquire(), BufferPool::new());
        let transport = config.bind_transport(secret_key, socket_limits, None, pool.clone())?;
        let mut protocol_config =
            config.create_protocol_config(secret_key, transport.get_listen_address(), socket_limits);
        (protocol_config.peering.listen, protocol_config.peering.advertise) = (None, None);
        let protocol = Protocol::new(read_clocks(0), protocol_config, StoredState::default());
        Ok(Self { config, protocol, transport, pool, seed_lookups: JoinSet::new() })
    }

    /// Returns `None` if the epoch is saved, and else the most slices that were found.
    async fn challenge_epoch(
        &mut self,
        epoch: u64,
        run: &BlockRun,
        store: &Store,
        layout: &Arc<EpochLayout>,
        stall_timeout: Duration,
    ) -> Result<Option<ChallengeProgress>, ImportError> {
        self.protocol.challenge_archived_epochs(epoch..epoch + 1);
        let (mut best, mut progress_at) = (ChallengeProgress::default(), read_clocks(0).monotonic);
        loop {
            while let Some(action) = self.protocol.poll_action(read_clocks(0)) {
                let outcome = match self.run_network_action(action) {
                    Some(Job::MarkSaved(_)) => return Ok(None),
                    Some(Job::LoadSymbolSize(_)) => {
                        Outcome::SymbolSizeLoaded { epoch, result: Ok(layout.get_symbol_bytes() as u64) }
                    }
                    Some(Job::CheckSamples { samples, .. }) => {
                        let bodies = run.read_bodies(&self.config.genesis, store, &self.pool);
                        let bodies = bodies.map(|body| body.map(VerifiedBody::into_bytes));
                        let result = Ok(compare_samples(layout.clone(), &samples, bodies)?);
                        Outcome::SamplesChecked { epoch, result }
                    }
                    Some(Job::CompareTip { source, tip }) => {
                        Outcome::TipCompared { source, tip, is_different: false }
                    }
                    Some(Job::Serve { connection, id, .. }) => {
                        Outcome::Served { connection, id, result: Err(Refusal::Unavailable) }
                    }
                    _ => continue,
                };
                self.protocol.handle_event(read_clocks(0), Event::Outcome(outcome));
            }
            let (now, progress) = (read_clocks(0), self.protocol.get_challenge_progress());
            let next_best = ChallengeProgress {
                claimed_slice_count: best.claimed_slice_count.max(progress.claimed_slice_count),
                confirmed_slice_count: best.confirmed_slice_count.max(progress.confirmed_slice_count),
                required_slice_count: best.required_slice_count.max(progress.required_slice_count),
                is_limited_by_subnet_cap: best.is_limited_by_subnet_cap || progress.is_limited_by_subnet_cap,
            };
            if next_best != best {
                (best, progress_at) = (next_best, now.monotonic);
            } else if now.monotonic >= progress_at + stall_timeout {
                return Ok(Some(best));
            }
            for event in self.wait_for_events(now).await {
                self.protocol.handle_event(read_clocks(0), event);
            }
        }
    }

    /// Runs `action`, unless it is a job, which is returned.
    fn run_network_action(&mut self, action: Action) -> Option<Job> {
        match action {
            Action::ResolveSeeds => {
                let seeds = self.config.seeds.clone();
                self.seed_lookups.spawn(async { Event::SeedsResolved(resolve_seeds(seeds).await) });
            }
            Action::Dial(address) => self.transport.dial(address),
            Action::OpenIntroduced { address, method } => self.transport.open_introduced(address, method),
            Action::Disconnect(connection) => self.transport.disconnect(connection),
            Action::Send { connection, message } => self.transport.send_message(connection, message),
            Action::Request { connection, id, request, max_payload_bytes } => {
                self.transport.send_request(connection, id, request, max_payload_bytes);
            }
            Action::Run(job) => return Some(job),
            // These concern headers and streams, of which a challenger has none.
            Action::ReportUnavailable { .. } | Action::ReportLocalFault { .. } | Action::Halt(_) => {}
        }
        None
    }

    async fn wait_for_events(&mut self, now: Now) -> Vec<Event> {
        yield_now().await;
        tokio::select! {
            events = poll_fn(|context| self.transport.poll_events(context)) => events,
            Some(event) = self.seed_lookups.join_next() => event.into_iter().collect(),
            () = sleep(self.protocol.get_next_timeout().saturating_sub(now.monotonic)) => Vec::new(),
        }
    }
}
