//! The state machine of one node.

mod announcements;
mod coverage;
mod demand;
mod dispatch;
mod drain;
mod host;
mod pass;
pub(crate) mod plan;
mod report;
pub(crate) mod status;
mod stop;

use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use self::demand::{PeerDemand, PeerNeed};
use self::pass::Schedule;
pub use self::pass::WorkCounts;
use self::plan::Planner;
use crate::durability::coverage::Coverage;
use crate::durability::{Drain, Postponement, Pruner, Retention, Saver};
use crate::history::archive_search::ArchiveSearch;
use crate::history::availability::UnavailableWatch;
use crate::history::certificates::Certificates;
use crate::history::manifests::Manifests;
use crate::history::reads::Reads;
use crate::history::rebuild::Rebuild;
use crate::history::slices::{SliceKeeper, draw_slice_id};
use crate::history::streams::Streams;
use crate::peers::{DRAIN_CAPABILITY, Peering};
use crate::serve::ServeQueue;
use crate::state::config::{Config, Role, StoredState};
use crate::state::fetcher::Fetcher;
use crate::state::local::LocalChain;
use crate::state::node::NodeState;
use crate::state::proofs::Proofs;
use crate::state::slice_backlog::SliceBacklog;
use crate::sync::announce::Announcer;
use crate::sync::headers::HeaderSync;
use crate::sync::needs::Needs;
use crate::sync::readiness::Readiness;
use crate::sync::{BodyFetcher, LoadMonitor};
use crate::wire::event::{Action, Actions};
use crate::wire::ids::{Now, RequestId};
use crate::wire::job::Job;
use crate::wire::message::ARCHIVE_SLICE;

/// One node's protocol logic. It has no sockets, files or clocks: events and time go in, actions come out.
///
/// A driver passes events to [`handle_event`](Self::handle_event). After each batch of them, and at
/// [`get_next_timeout`](Self::get_next_timeout), it calls [`poll_action`](Self::poll_action) until that
/// returns `None`. The same seed, events and times give the same actions.
pub struct Protocol {
    node: NodeState,
    peering: Peering,
    fetcher: Fetcher,
    actions: Actions,
    announcer: Announcer,
    archive_search: ArchiveSearch,
    bodies: BodyFetcher,
    certificates: Certificates,
    coverage: Coverage,
    demand: PeerDemand,
    drain: Option<Drain>,
    headers: HeaderSync,
    load: LoadMonitor,
    manifests: Manifests,
    readiness: Readiness,
    reads: Reads,
    rebuild: Rebuild,
    planner: Planner,
    postponement: Postponement,
    pruner: Pruner,
    retention: Retention,
    saver: Saver,
    serving: ServeQueue,
    slices: SliceKeeper,
    streams: Streams,
    /// Watches the first block that the node holds neither raw nor as its slice.
    missing_watch: UnavailableWatch,
    needs: Needs,
    /// The result of the last review of the demand.
    peer_need: PeerNeed,
    /// False for a node that has no seeds and has never had a peer, which may be ready on its own clock.
    expects_peers: bool,
    /// Since when a storage node has had few dialable peers.
    few_peers_since: Option<Duration>,
    schedule: Schedule,
    started_at: Duration,
}

impl Protocol {
    /// Creates the state machine of a node whose store holds `stored`.
    pub fn new(now: Now, mut config: Config, stored: StoredState) -> Self {
        let mut rng = Xoshiro256PlusPlus::from_seed(config.random_seed);
        let slice = stored.slice.unwrap_or_else(|| draw_slice_id(&config.coding, &mut rng));
        let mut readiness = Readiness::new(
            config.block_interval_ms,
            config.max_holders_per_subnet,
            stored.clock_origin_unix_ms,
        );
        if let Some(tip) = stored.tip {
            readiness.observe_certified_timestamp(now, tip.timestamp_ms);
        }
        let expects_peers = config.has_seeds || !stored.address_book.is_empty();
        let is_archive = !stored.inventory.archived_epochs.is_empty();
        let announced_slice = if is_archive { ARCHIVE_SLICE } else { slice };
        // An archive is deleted once the network has saved it, so it must not count toward any proof.
        config.peering.is_temporary |= is_archive;
        config.peering.has_storage_role = config.role == Role::Storage;
        if config.role == Role::Reader {
            (config.peering.is_temporary, config.coverage.is_repair_enabled) = (true, false);
            config.sync_heights = 0..0;
        }
        let is_empty = stored.inventory.slice_epochs.is_empty() && stored.inventory.raw_heights.is_empty();
        let planner = Planner::new(is_empty && !config.peering.is_temporary);
        let peering =
            Peering::new(now, config.peering.clone(), announced_slice, &stored.address_book, rng.random());
        let mut fetcher = Fetcher::new(now.monotonic, &config, rng);
        let mut node = NodeState {
            now,
            local: LocalChain::new(stored.tip, stored.epochs, stored.inventory, config.sync_heights.clone()),
            slice,
            slice_draw_count: stored.slice_draw_count,
            slice_backlog: SliceBacklog::default(),
            join_archived_epochs: Default::default(),
            raw_archived_epochs: Default::default(),
            proofs: Proofs::default(),
            config,
        };
        node.local.role = node.config.role;
        Self {
            announcer: Announcer::new(&node),
            coverage: Coverage::new(&node, &mut fetcher, stored.coverage_alarm),
            serving: ServeQueue::new(node.config.payload_limits.served_bytes),
            node,
            peering,
            fetcher,
            actions: Actions::default(),
            archive_search: ArchiveSearch::default(),
            bodies: BodyFetcher::default(),
            certificates: Certificates::default(),
            demand: PeerDemand::default(),
            drain: None,
            headers: HeaderSync::default(),
            load: LoadMonitor::default(),
            manifests: Manifests::default(),
            readiness,
            reads: Reads::default(),
            rebuild: Rebuild::default(),
            planner,
            postponement: Postponement::default(),
            pruner: Pruner::default(),
            retention: Retention::default(),
            saver: Saver::default(),
            slices: SliceKeeper::new(stored.slice.is_some()),
            streams: Streams::default(),
            missing_watch: UnavailableWatch::default(),
            needs: Needs::default(),
            peer_need: PeerNeed::Following,
            expects_peers,
            few_peers_since: None,
            schedule: Schedule::new(now.monotonic),
            started_at: now.monotonic,
        }
    }

    /// Returns the next thing that the driver must do.
    pub fn poll_action(&mut self, now: Now) -> Option<Action> {
        let Self { actions, fetcher: Fetcher { peers, .. }, .. } = self;
        if actions.is_empty() {
            let peers =
                peers.iter().map(|(connection, peer)| (connection, &peer.info, peer.announcement.load));
            self.serving.poll(now.monotonic, peers, actions);
        }
        if actions.is_empty() {
            self.run_due_work(now);
        }
        let mut action = self.actions.pop();
        if let Some(Action::Run(Job::Serve { connection, is_client_leaving, .. })) = &mut action {
            *is_client_leaving = self.peering.has_capability(*connection, DRAIN_CAPABILITY);
        }
        action
    }

    /// The monotonic time at which to call [`poll_action`](Self::poll_action) if no event comes first.
    pub fn get_next_timeout(&self) -> Duration {
        self.get_next_pass().min(self.serving.get_next_timeout().unwrap_or(Duration::MAX))
    }

    /// The size of the requested responses of which nothing has been read, and which the kernel may thus hold.
    pub fn get_unstarted_response_bytes(&self) -> u64 {
        self.fetcher.requests.unstarted_bytes
    }

    /// The memory that the pending request `id` has reserved for its response. It may be an estimate of that size.
    pub fn get_reserved_bytes(&self, id: RequestId) -> u64 {
        self.fetcher.requests.get(id).map_or(0, |pending| pending.byte_count)
    }
}
