//! The state machine of one node, and its scheduling pass.

mod coverage;
mod demand;
mod dispatch;
mod drain;
pub(crate) mod plan;
mod report;
pub(crate) mod status;
mod stop;

use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use self::demand::{PeerDemand, PeerNeed};
use self::plan::Planner;
use crate::durability::coverage::Coverage;
use crate::durability::{Drain, Postponement, Pruner, Retention, Saver};
use crate::history::admission::Preemption;
use crate::history::availability::{FetchState, UnavailableWatch, has_potential_source, is_claimed};
use crate::history::certificates::Certificates;
use crate::history::manifests::Manifests;
use crate::history::reads::Reads;
use crate::history::rebuild::Rebuild;
use crate::history::slices::{SliceKeeper, draw_slice_id};
use crate::history::streams::Streams;
use crate::peers::{DRAIN_CAPABILITY, Peering};
use crate::serve::ServeQueue;
use crate::state::config::{Config, StoredState};
use crate::state::fetcher::Fetcher;
use crate::state::local::LocalChain;
use crate::state::node::NodeState;
use crate::state::proofs::Proofs;
use crate::state::repair_lists::request_repair_lists;
use crate::state::slice_backlog::SliceBacklog;
use crate::sync::announce::Announcer;
use crate::sync::headers::HeaderSync;
use crate::sync::needs::Needs;
use crate::sync::readiness::Readiness;
use crate::sync::{BodyFetcher, Claims, LoadMonitor};
use crate::wire::event::{Action, Actions};
use crate::wire::ids::{Now, RequestId};
use crate::wire::job::Job;
use crate::wire::message::{ARCHIVE_SLICE, Load};

/// The time between deadline checks is half a typical latency, within these bounds.
const MIN_TICK_INTERVAL: Duration = Duration::from_millis(10);
const MAX_TICK_INTERVAL: Duration = Duration::from_millis(100);
/// The time between checks while the node waits for no data.
const IDLE_TICK_INTERVAL: Duration = Duration::from_millis(500);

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
    /// Whether the chain, the inventory or a stream has changed since `needs` was computed.
    are_needs_outdated: bool,
    /// False for a node that has no seeds and has never had a peer, which may be ready on its own clock.
    expects_peers: bool,
    is_pass_due: bool,
    started_at: Duration,
    last_tick_at: Duration,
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
        let is_empty = stored.inventory.slice_epochs.is_empty() && stored.inventory.raw_heights.is_empty();
        let planner = Planner::new(is_empty && !config.peering.is_temporary);
        let peering =
            Peering::new(now, config.peering.clone(), announced_slice, &stored.address_book, rng.random());
        let mut fetcher = Fetcher::new(now.monotonic, &config, rng);
        let node = NodeState {
            now,
            local: LocalChain::new(stored.tip, stored.epochs, stored.inventory, config.sync_heights.clone()),
            slice,
            slice_draw_count: stored.slice_draw_count,
            slice_backlog: SliceBacklog::default(),
            proofs: Proofs::default(),
            config,
        };
        Self {
            announcer: Announcer::new(&node),
            coverage: Coverage::new(&node, &mut fetcher),
            serving: ServeQueue::new(node.config.payload_limits.served_bytes),
            node,
            peering,
            fetcher,
            actions: Actions::default(),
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
            are_needs_outdated: true,
            expects_peers,
            is_pass_due: true,
            started_at: now.monotonic,
            last_tick_at: now.monotonic,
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
        if actions.is_empty() && (self.is_pass_due || now.monotonic >= self.get_next_pass()) {
            self.is_pass_due = false;
            self.node.now = now;
            self.run_pass();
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

    fn get_next_pass(&self) -> Duration {
        let timeout = self.get_next_tick().min(self.peering.get_next_timeout());
        timeout.min(self.announcer.get_next_timeout().unwrap_or(Duration::MAX))
    }

    /// The size of the requested responses of which nothing has been read, and which the kernel may thus hold.
    pub fn get_unstarted_response_bytes(&self) -> u64 {
        self.fetcher.requests.unstarted_bytes
    }

    /// The memory that the pending request `id` has reserved for its response. It may be an estimate of that size.
    pub fn get_reserved_bytes(&self, id: RequestId) -> u64 {
        self.fetcher.requests.get(id).map_or(0, |pending| pending.byte_count)
    }

    fn get_next_tick(&self) -> Duration {
        let is_joining = !self.manifests.join.get_deferred_epochs().is_empty();
        if self.fetcher.requests.is_empty()
            && !self.rebuild.is_active()
            && !self.reads.is_active
            && !is_joining
        {
            return self.last_tick_at + IDLE_TICK_INTERVAL;
        }
        let interval = Duration::from_secs_f64(self.fetcher.peers.typical.get_latency_s(0) / 2.0);
        self.last_tick_at + interval.clamp(MIN_TICK_INTERVAL, MAX_TICK_INTERVAL)
    }

    /// Turns the current state into requests and jobs. Headers and new blocks get the link first.
    fn run_pass(&mut self) {
        let is_tick = self.node.get_time() >= self.get_next_tick();
        if is_tick {
            self.last_tick_at = self.node.get_time();
            self.check_deadlines();
            self.announcer.refresh_certificates(&self.node);
        }
        if let Some(epoch) = self.saver.get_archived_epoch() {
            return self.run_challenge_pass(epoch);
        }
        let is_review_due = std::mem::take(&mut self.are_needs_outdated) || is_tick;
        if is_review_due {
            self.needs.review_headers(&self.node, &self.fetcher, self.is_tip_stale());
            self.manifests.join.has_headers =
                self.node.local.get_tip().is_some() && !self.needs.are_headers_pending;
            self.review_plan();
        }
        let Self { node, peering, fetcher, actions, .. } = self;
        self.serving.set_chain(
            node.local.get_next_height(),
            node.local.get_epoch_count(),
            self.load.get_load(),
        );
        if is_review_due {
            fetcher.requests.polls.schedule_all_polls();
        }
        self.headers.poll(node, peering, fetcher, actions);
        self.certificates.set_audit_count(self.coverage.count_started_audits());
        self.certificates.poll(
            node,
            peering,
            fetcher,
            actions,
            self.streams.iter_heights().map(|entry| entry.1),
            is_review_due,
        );
        if node.config.join.is_dry_run {
            self.manifests.poll(node, peering, fetcher, actions, &mut self.slices, is_review_due);
            peering.poll(node.now, actions);
            self.readiness.poll(node, peering, fetcher, actions);
            return self.apply_peer_changes();
        }
        let slice = node.slice;
        self.manifests.poll(node, peering, fetcher, actions, &mut self.slices, is_review_due);
        if is_review_due {
            let checker = &mut self.manifests.checker;
            checker.review_checks(node, fetcher, &self.rebuild, &mut self.reads, self.retention.has_joined);
            (self.needs.checked_epoch, self.needs.reads.test) =
                (checker.get_checked_epoch(), checker.get_tested_symbols());
            if self.announcer.set_tested_epochs(checker.list_tested_epochs()) {
                self.announcer.refresh(node);
            }
            self.streams.mark_slow_consumers(node);
            let deferred_epochs = self.manifests.join.get_deferred_epochs();
            let (audited_count, output_heights) =
                (self.coverage.get_audited_epoch_count(), self.streams.get_output_heights());
            self.retention.review_epochs(node, peering, fetcher, audited_count, output_heights);
            self.postponement.review_epochs(node, fetcher, &self.streams, deferred_epochs);
            let is_coverage_running = self.coverage.is_running();
            let postponed_epochs = self.postponement.get_postponed_epochs(is_coverage_running);
            self.needs.preemption =
                Preemption { postponed_epochs, is_coverage_running, ..self.needs.preemption };
            self.needs.preemption.update_store_wait(node, fetcher, &self.rebuild, deferred_epochs);
            self.needs.update(
                node,
                peering,
                fetcher,
                &self.streams,
                &self.rebuild,
                &self.slices,
                deferred_epochs,
                |epoch| self.retention.is_retained(epoch),
            );
            self.bodies.probe.retain_verified_epochs(node, fetcher, &mut self.needs.reserve_blocked_epochs);
            self.needs.idle_epochs.extend(self.postponement.get_unavailable_epochs().iter().cloned());
            self.needs.watch_raw_progress(node, fetcher, &self.bodies);
            self.coverage.follow_join(&mut self.manifests.join);
            self.coverage.review_needs(
                node,
                peering,
                fetcher,
                actions,
                &mut self.needs,
                &self.streams,
                &self.rebuild,
            );
            // Readiness does not wait for the epochs of a stream.
            let is_awaited =
                node.local.get_missing_slices().is_empty() && self.retention.count_awaited_epochs(node) > 0;
            if (is_awaited || !self.needs.is_any_urgent(&self.needs.coded_epochs))
                && !self.needs.is_any_urgent(&self.needs.raw_epochs)
            {
                let epoch = self.retention.find_next_epoch(node);
                self.needs.raw_epochs.extend(epoch.filter(|epoch| !self.needs.raw_epochs.contains(epoch)));
            }
            let epochs =
                self.needs.coded_epochs.iter().copied().filter(|&epoch| self.rebuild.has_fetch(epoch));
            request_repair_lists(
                node,
                fetcher,
                actions,
                &Vec::from_iter(epochs.chain(self.coverage.get_epoch(node))),
            );
            // A node that announces `Syncing` is no witness, and an epoch may stay unavailable for good.
            let unavailable_epochs = self.postponement.get_unavailable_epochs();
            let is_fetching_history =
                self.needs.coded_epochs.iter().any(|epoch| !unavailable_epochs.contains(epoch))
                    || !self.manifests.join.get_deferred_epochs().is_empty();
            self.load.update(node.get_time(), &node.local, is_fetching_history, self.serving.is_contended());
            let is_catching_up = self.certificates.is_catching_up(node);
            self.announcer.set_load(node, if is_catching_up { Load::Syncing } else { self.load.get_load() });
        }
        self.bodies.poll(
            node,
            peering,
            fetcher,
            actions,
            &self.streams,
            &self.needs,
            self.load.get_load(),
            is_review_due,
        );
        let is_rebuilding = !self.needs.coded_epochs.is_empty();
        for epoch in self.reads.poll(node, peering, fetcher, actions, &self.needs.reads, is_rebuilding) {
            self.streams.mark_unreadable(node.get_time(), &node.local, epoch);
            self.coverage.repairer.handle_failed_peel(node, epoch);
            self.manifests.checker.handle_failed_peel(&mut self.reads, epoch);
            self.are_needs_outdated = true;
        }
        self.streams.deliver_blocks(
            node,
            peering,
            fetcher,
            actions,
            &self.rebuild,
            &self.reads,
            &self.slices,
            &mut self.certificates,
        );
        self.certificates.poll(
            node,
            peering,
            fetcher,
            actions,
            self.streams.iter_heights().map(|entry| entry.1),
            false,
        );
        let is_joining = self.manifests.join.owns_slice_id(node);
        self.slices.poll(node, peering, fetcher, actions, &self.rebuild, is_joining);
        self.manifests.checker.poll(node, fetcher, actions, &self.rebuild, &mut self.reads);
        let partial_epoch = self.saver.review_decoded_epoch(node, peering, fetcher, &self.rebuild);
        self.pruner.poll(node, actions, &self.rebuild, &self.streams, partial_epoch);
        if node.slice != slice {
            self.announcer.refresh(node);
        }
        self.rebuild.poll(
            node,
            fetcher,
            actions,
            &self.needs.coded_epochs,
            self.needs.disk_epoch,
            &self.streams,
            is_tick,
        );
        self.bodies.poll_deferred(node, fetcher, actions);
        if !self.serving.has_bulk_backlog() {
            self.rebuild.offer_symbols(node, fetcher, actions);
        }
        self.saver.poll(node, peering, fetcher, actions);
        self.drain.iter_mut().for_each(|drain| drain.poll(node, peering, fetcher, actions));
        self.coverage.poll(node, peering, fetcher, actions, &self.rebuild, &mut self.reads, is_tick);
        self.announcer.poll(node, peering, fetcher, actions);
        if is_review_due {
            self.watch_unavailable_blocks();
            self.streams.report_local_faults(
                &self.node,
                &self.fetcher,
                &mut self.actions,
                &mut self.rebuild,
                &mut self.reads,
            );
            self.refuse_unrepairable_output();
            let need = self.get_peer_need();
            let is_discovery_limited =
                need == PeerNeed::Following && self.manifests.join.is_discovery_limited(&self.node);
            self.peering.set_discovery_limited(self.node.now, is_discovery_limited);
            self.demand.poll(&self.node, &mut self.peering, &self.fetcher, &mut self.actions, need);
        }
        self.peering.poll(self.node.now, &mut self.actions);
        self.apply_peer_changes();
        if self.readiness.poll(&self.node, &self.peering, &self.fetcher, &mut self.actions) || is_review_due {
            self.review_join();
        }
    }

    /// Ends the join only on current offers: a node that has its slices can be ready between two reviews of them.
    fn review_join(&mut self) {
        if self.retention.has_joined || !self.has_finished_join() {
            return;
        }
        let (audited_count, output_heights) =
            (self.coverage.get_audited_epoch_count(), self.streams.get_output_heights());
        self.retention.request_review();
        self.retention.review_epochs(
            &self.node,
            &self.peering,
            &mut self.fetcher,
            audited_count,
            output_heights,
        );
        self.retention.has_joined = self.has_finished_join();
        if self.retention.has_joined {
            self.announcer.end_join(&self.node);
        }
    }

    /// The scan of an output file cannot tell whether more headers will follow.
    fn refuse_unrepairable_output(&mut self) {
        if let Some(cause) = self.streams.get_output_refusal(self.node.local.get_next_height())
            && !self.headers.is_checking_tips(&self.node, &self.fetcher)
            && !self.is_tip_stale()
        {
            self.actions.push(Action::Halt(cause.to_owned()));
        }
    }

    fn watch_unavailable_blocks(&mut self) {
        let (node, peering, fetcher) = (&self.node, &self.peering, &self.fetcher);
        let (rebuild, needs, bodies) = (&self.rebuild, &self.needs, &self.bodies);
        let deferred_epochs = self.manifests.join.get_deferred_epochs();
        let unavailable_epochs = self.postponement.get_unavailable_epochs().clone();
        let get_fetch_state = |height: u64| {
            let (local, now) = (&node.local, node.get_time());
            let epoch = local.find_epoch(height);
            let coded_index = needs.coded_epochs.iter().position(|&coded_epoch| coded_epoch == epoch);
            if height >= local.get_next_height()
                || local.get_inventory().raw_heights.contains(&height)
                || node.slice_backlog.contains(epoch)
                || rebuild.is_complete(epoch)
                || (coded_index.is_none() && deferred_epochs.contains(&epoch))
            {
                return FetchState::Idle;
            }
            if needs.reads.ranges.iter().any(|heights| heights.start == height) {
                return FetchState::Active;
            }
            if needs.reserve_blocked_epochs.contains(&epoch) {
                return FetchState::Idle;
            }
            if coded_index.is_none() && needs.preemption.postponed_epochs.contains(&epoch)
                || unavailable_epochs.contains(&epoch) && !is_claimed(node, fetcher, height)
            {
                let has_potential_source = has_potential_source(node, peering, fetcher, height);
                return FetchState::Stalled { stall_time: Duration::MAX, has_potential_source };
            }
            // A rebuild that shares its memory with earlier epochs may be unable to finish before them.
            let has_memory = coded_index.is_some_and(|index| {
                let epochs = needs.coded_epochs[..=index].iter().filter_map(|&epoch| local.get_epoch(epoch));
                index == 0
                    || rebuild.is_on_disk(epoch)
                    || epochs.map(|epoch| epoch.body_bytes).sum::<u64>() <= node.config.decode_budget_bytes
            });
            let is_raw = epoch == local.get_epoch_count()
                || (coded_index.is_none() && needs.raw_epochs.contains(&epoch));
            let is_requested = (has_memory || is_raw) && fetcher.get_local_error(now).is_none();
            // The search for another epoch's holders also shows whether this block has any.
            let is_searched =
                is_requested || (rebuild.has_stalled_epoch() && !is_claimed(node, fetcher, height));
            let has_unused_offer = fetcher.peers.iter().any(|(_, peer)| {
                peer.announcement.raw_heights.contains(&height)
                    && peer.is_responsive(now)
                    && !peer.is_suspect()
            });
            let stall_time =
                if has_memory { rebuild.get_stall_time(now, epoch) } else { Some(Duration::MAX) };
            let is_body_requested = Claims::new(fetcher).contains(height)
                || bodies
                    .probe
                    .find_requested_height(fetcher)
                    .is_some_and(|height| local.find_epoch(height) == epoch);
            let piece_age = bodies.get_piece_age(now, height);
            match stall_time {
                _ if !is_searched && !is_body_requested => FetchState::Idle,
                None => FetchState::Active,
                Some(_) if has_unused_offer && !is_body_requested && !fetcher.requests.has_capacity() => {
                    FetchState::Active
                }
                Some(stall_time) if has_unused_offer || is_body_requested => FetchState::new_offered(
                    node,
                    fetcher,
                    |heights| bodies.count_pieces(heights),
                    height,
                    stall_time,
                ),
                Some(stall_time) => FetchState::new_stalled(
                    node,
                    fetcher,
                    stall_time.min(piece_age.unwrap_or(Duration::MAX)),
                    piece_age.is_some() || has_potential_source(node, peering, fetcher, height),
                ),
            }
        };
        // Only a stream needs a block above `sync_heights`.
        let get_sync_state = |height: u64| {
            if height < node.local.sync_heights.end { get_fetch_state(height) } else { FetchState::Idle }
        };
        let height = self.node.local.get_first_missing_height();
        self.missing_watch.update(self.node.get_time(), height, get_sync_state(height));
        self.postponement.watch_next_epoch(&self.node, get_sync_state);
        self.streams.report_unavailable(&self.node, &mut self.actions, get_fetch_state);
    }

    fn get_peer_need(&self) -> PeerNeed {
        let Self { node, fetcher, .. } = self;
        // Part of a raw epoch stays on disk until enough holders are connected to replace it by droplets.
        let find_partial_epoch = || {
            let local = &node.local;
            local.iter_partial_raw_epochs().find(|&epoch| local.has_slice(epoch))
        };
        let raw_epoch = self.needs.raw_epochs.iter().find(|&&epoch| !node.local.lacks_only_new_bodies(epoch));
        if let Some(&epoch) = self.needs.coded_epochs.first().or(raw_epoch) {
            // A paused audit would count a replaced holder as one that has left.
            let may_replace_peers = !self.coverage.is_audit_paused;
            PeerNeed::Rebuilding {
                epoch,
                is_stalled: may_replace_peers && self.rebuild.has_stalled_epoch(),
                is_peer_limited: may_replace_peers && self.rebuild.is_peer_limited,
            }
        } else if let Some(epoch) =
            self.coverage.get_epoch(node).or(self.saver.find_unsaved_epoch(node)).or_else(find_partial_epoch)
        {
            PeerNeed::Checking { epoch }
        } else if let Some(epoch) = self.certificates.find_searched_epoch(node) {
            PeerNeed::Checking { epoch }
        } else if !self.manifests.join.get_deferred_epochs().is_empty() {
            // The join finds its own holders, and a search for a newer tip would replace them.
            PeerNeed::Following
        } else if self.readiness.needs_drawn_clocks
            || self.drain.as_ref().is_some_and(|drain| drain.successors.is_empty())
        {
            PeerNeed::DrawingWitnesses
        } else if self.missing_watch.is_stalled() || self.is_tip_stale() {
            PeerNeed::Searching
        } else if self.load.needs_clients(&fetcher.peers) {
            PeerNeed::Relaying
        } else if self.demand.is_lagging(node) {
            PeerNeed::Lagging
        } else {
            PeerNeed::Following
        }
    }
}
