//! Drives a state machine that only challenges holders. It announces no data and no address.

use std::future::poll_fn;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use cistern_code::{BufferPool, EpochLayout};
use cistern_protocol::{
    Action, ChallengeProgress, ConnectionId, Event, Job, Outcome, Protocol, Refusal, Sample, StoredState,
};
use cistern_store::Store;
use rustc_hash::FxHashMap;
use tokio::task::{JoinSet, yield_now};
use tokio::time::sleep;

use super::branches::BranchFilter;
use super::tracker::Tracker;
use super::{CheckError, Shortfall};
use crate::clock::read_clocks;
use crate::config::NodeConfig;
use crate::encoding::read_layout;
use crate::error::NodeError;
use crate::import::ImportError;
use crate::seeds::resolve_seeds;
use crate::transport::{SocketLimits, Transport};

/// How often the count of an epoch's holders is taken, which visits them all.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);

/// Each sample's sender, and whether the sample is correct.
pub(super) type Verdicts = Vec<(ConnectionId, bool)>;

pub(super) struct Challenger<'a> {
    config: &'a NodeConfig,
    /// It has the headers of the challenged epochs.
    store: &'a Arc<Store>,
    pub(super) protocol: Protocol,
    transport: Transport,
    seed_lookups: JoinSet<Event>,
    branch_filter: BranchFilter,
}

impl<'a> Challenger<'a> {
    /// The samples are ranges of droplets, or a `DropletSample` each if `config` has the role of a reader. A whole
    /// droplet follows the sample of that droplet.
    pub(super) fn new(config: &'a NodeConfig, store: &'a Arc<Store>) -> Result<Self, NodeError> {
        let (secret_key, socket_limits) = (rand::random(), SocketLimits::acquire());
        let transport = config.bind_transport(secret_key, socket_limits, None, BufferPool::new())?;
        let mut protocol_config =
            config.create_protocol_config(secret_key, transport.get_listen_address(), socket_limits);
        (protocol_config.peering.listen, protocol_config.peering.advertise) = (None, None);
        let protocol = Protocol::new(read_clocks(0), protocol_config, StoredState::default());
        Ok(Self {
            config,
            store,
            protocol,
            transport,
            seed_lookups: JoinSet::new(),
            branch_filter: BranchFilter::default(),
        })
    }

    /// Challenges the holders of `epochs` until `tracker` has all as saved, or gives up on them.
    pub(super) async fn prove_epochs(
        &mut self,
        epochs: Range<u64>,
        tracker: &mut Tracker<'_>,
        mut check_samples: impl FnMut(u64, Arc<EpochLayout>, &[Sample]) -> Result<Verdicts, CheckError>,
    ) -> Result<(), CheckError> {
        let Some(first_epoch) = tracker.find_unsaved_epoch(&epochs) else { return Ok(()) };
        self.protocol.challenge_archived_epochs(first_epoch..epochs.end);
        let (mut best, mut layouts) = (ChallengeProgress::default(), FxHashMap::default());
        let (mut progress_at, mut counted_at) = (read_clocks(0).monotonic, Duration::ZERO);
        loop {
            // A check can take seconds, so the peers get a turn after each one.
            let mut has_checked = false;
            while !has_checked && let Some(action) = self.protocol.poll_action(read_clocks(0)) {
                let outcome = match self.run_network_action(action) {
                    Some(Job::MarkSaved(saved_epochs)) => {
                        for epoch in saved_epochs {
                            layouts.remove(&epoch);
                            tracker.record_saved(epoch);
                        }
                        (best, progress_at) = (ChallengeProgress::default(), read_clocks(0).monotonic);
                        continue;
                    }
                    Some(Job::LoadSymbolSize(epoch)) => {
                        let layout = self.load_layout(&mut layouts, epoch)?;
                        Outcome::SymbolSizeLoaded { epoch, result: Ok(layout.get_symbol_bytes() as u64) }
                    }
                    Some(Job::CheckSamples { epoch, samples, .. }) => {
                        let started_at = read_clocks(0).monotonic;
                        let verdicts =
                            check_samples(epoch, self.load_layout(&mut layouts, epoch)?, &samples)?;
                        // The time to read an archive is no stall of the holders.
                        progress_at += read_clocks(0).monotonic - started_at;
                        has_checked = true;
                        Outcome::SamplesChecked { epoch, result: Ok(verdicts) }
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
            let Some(epoch) = tracker.find_unsaved_epoch(&epochs) else { return Ok(()) };
            let now = read_clocks(0);
            if now.monotonic >= counted_at + PROGRESS_INTERVAL {
                counted_at = now.monotonic;
                let next_best = merge_progress(best, self.protocol.get_challenge_progress());
                if next_best != best {
                    (best, progress_at) = (next_best, now.monotonic);
                } else if now.monotonic >= progress_at + tracker.get_stall_timeout() {
                    let seed_error = self.protocol.get_status(now).peering.last_seed_error;
                    let epoch = tracker.get_summary(epoch);
                    tracker.record_shortfall(Shortfall { epoch, progress: best, seed_error });
                    return Ok(());
                }
            }
            let deadline = if has_checked { now.monotonic } else { self.protocol.get_next_timeout() };
            for event in self.wait_for_events(deadline.saturating_sub(now.monotonic)).await {
                self.protocol.handle_event(read_clocks(0), event);
            }
        }
    }

    fn load_layout(
        &self,
        layouts: &mut FxHashMap<u64, Arc<EpochLayout>>,
        epoch: u64,
    ) -> Result<Arc<EpochLayout>, ImportError> {
        if let Some(layout) = layouts.get(&epoch) {
            return Ok(layout.clone());
        }
        let heights = self.store.get_epoch(epoch).expect("only sealed epochs are challenged").get_heights();
        let layout = read_layout::<ImportError>(&self.config.genesis, self.store, heights)?;
        Ok(layouts.entry(epoch).or_insert(layout).clone())
    }

    /// Runs `action`, unless it is a job, which is returned.
    pub(super) fn run_network_action(&mut self, action: Action) -> Option<Job> {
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

    pub(super) async fn wait_for_events(&mut self, timeout: Duration) -> Vec<Event> {
        yield_now().await;
        let events = tokio::select! {
            events = poll_fn(|context| self.transport.poll_events(context)) => events,
            Some(event) = self.seed_lookups.join_next() => event.into_iter().collect(),
            () = sleep(timeout) => Vec::new(),
        };
        let Self { config, store, transport, branch_filter, .. } = self;
        let filter_event = |event| branch_filter.filter_event(&config.genesis, store, transport, event);
        events.into_iter().filter_map(filter_event).collect()
    }
}

fn merge_progress(left: ChallengeProgress, right: ChallengeProgress) -> ChallengeProgress {
    ChallengeProgress {
        claimed_slice_count: left.claimed_slice_count.max(right.claimed_slice_count),
        confirmed_slice_count: left.confirmed_slice_count.max(right.confirmed_slice_count),
        required_slice_count: left.required_slice_count.max(right.required_slice_count),
        is_limited_by_subnet_cap: left.is_limited_by_subnet_cap || right.is_limited_by_subnet_cap,
    }
}
