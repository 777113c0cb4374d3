//! One simulated machine, and the driver loop of the process that runs on it.

use std::hash::Hash;
use std::mem::discriminant;
use std::net::SocketAddr;
use std::time::Duration;

use cistern_code::SliceId;
use cistern_protocol::memory::MemoryBudget;
use cistern_protocol::peers::PeeringConfig;
use cistern_protocol::{
    Action, Config, Event, JoinConfig, Now, Outcome, PeerKey, Protocol, Status, StreamId,
};
use cistern_scenario::checks::ViolationKind;
use cistern_scenario::liar::hide_slice;
use cistern_scenario::random::{SeededRng, derive_rng};
use cistern_scenario::selection::Candidate;
use rand::{RngExt, SeedableRng};
use rustc_hash::FxHasher;

use crate::counters::{Counter, Counters};
use crate::executor::{Executor, JobContext};
use crate::observer::Observer;
use crate::signatures::verify_record;
use crate::store::Store;
use crate::time::{MILLISECOND_NS, NEVER_NS, SECOND_NS, convert_to_s, get_unix_ms};
use crate::transport::{Context, Transport};
use crate::world::{NodeIndex, World};

/// Beyond these, the real driver would not return or would not sleep.
const MAX_BATCH_ACTION_COUNT: usize = 100_000;
const MAX_EXPIRED_TIMEOUT_COUNT: u32 = 200;
/// The scrub finds damage within this time after a start.
const MAX_DAMAGE_DETECTION_NS: u64 = 10 * SECOND_NS;
/// A clock that is slower than this many block intervals is wrong.
const CLOCK_ALLOWANCE_INTERVALS: f64 = 5.0;

struct Process {
    protocol: Protocol,
    executor: Executor,
    seeds: Vec<SocketAddr>,
    /// When the driver next polls the protocol without an event.
    poll_at_ns: u64,
    detect_damage_at_ns: u64,
    /// The consecutive batches after which the protocol's timeout was not in the future.
    expired_timeout_count: u32,
}

pub struct Node {
    pub index: NodeIndex,
    pub store: Store,
    pub transport: Transport,
    pub counters: Counters,
    pub observer: Observer,
    /// Whether the next process will find damaged data.
    pub is_damaged: bool,
    pub is_paused: bool,
    /// The number of active link faults that list the node.
    pub link_fault_count: usize,
    /// Covers the time and kind of every event and action.
    pub trace_hasher: FxHasher,
    pub rng: SeededRng,
    process: Option<Box<Process>>,
    uplink_mbit: Option<f64>,
    clock_offset_ms: i64,
    is_traced: bool,
}

impl Node {
    pub fn new(world: &World, index: NodeIndex, is_history_saved: bool) -> Self {
        let plan = &world.plans[index];
        let mut rng = derive_rng(plan.profile.seed, "simulated node", 0);
        let mut store = Store::create_empty(plan, &mut rng);
        store.add_history(&world.chain, plan.held_block_count, is_history_saved);
        if plan.group.is_archive() {
            store.add_archive();
        }
        store.add_key_history(&world.chain, plan.group.is_honest());
        Self {
            index,
            store,
            transport: Transport::new(world, index),
            counters: Counters::default(),
            observer: Observer { output_count: plan.held_block_count, ..Observer::default() },
            is_damaged: false,
            is_paused: false,
            link_fault_count: 0,
            trace_hasher: FxHasher::default(),
            rng,
            process: None,
            uplink_mbit: plan.profile.uplink_mbit,
            clock_offset_ms: (plan.profile.clock_offset_s * 1000.0) as i64,
            is_traced: world.options.trace_node.as_ref() == Some(&plan.name),
        }
    }

    /// Returns whether the node has a process that is not paused.
    pub fn is_responsive(&self) -> bool {
        self.process.is_some() && !self.is_paused
    }

    pub fn is_running(&self) -> bool {
        self.process.is_some()
    }

    pub fn has_open_decoder(&self) -> bool {
        self.process.as_ref().is_some_and(|process| process.executor.has_open_decoder())
    }

    /// Returns whether the node runs and no event impairs it.
    pub fn is_up(&self) -> bool {
        self.is_responsive() && self.link_fault_count == 0
    }

    pub fn start_process(&mut self, world: &World, now_ns: u64, seeds: Vec<SocketAddr>) {
        let plan = &world.plans[self.index];
        if self.observer.first_start_ns.is_none() {
            self.observer.first_start_ns = Some(now_ns);
            self.observer.lacked_heights = plan.held_block_count..world.chain.blocks.get_block_count();
        }
        let config = self.create_config(world, !seeds.is_empty());
        self.transport.start_listening(PeerKey(config.peering.signing_key.verifying_key().to_bytes()));
        if plan.has_output() {
            let heights = self.observer.output_count..u64::MAX;
            self.transport.events.push_back(Event::StreamOpened { stream: StreamId::OUTPUT, heights });
        }
        let damage_delay_ns =
            if self.is_damaged { self.rng.random_range(0..MAX_DAMAGE_DETECTION_NS) } else { NEVER_NS };
        let protocol = Protocol::new(self.read_clocks(now_ns), config, self.store.load_state(&world.chain));
        self.process = Some(Box::new(Process {
            protocol,
            executor: Executor::new(&self.store, SeededRng::from_rng(&mut self.rng)),
            seeds,
            poll_at_ns: now_ns,
            detect_damage_at_ns: now_ns + damage_delay_ns,
            expired_timeout_count: 0,
        }));
        self.request_batch(world, now_ns);
    }

    pub fn kill_process(&mut self, world: &World, now_ns: u64) {
        self.check_status(world, now_ns);
        (self.process, self.is_paused) = (None, false);
        self.transport.reset_connections(&mut Context { world, now_ns, counters: &mut self.counters });
        self.apply_faults(world, now_ns);
    }

    /// Takes a change of `is_paused` or of the world's link faults.
    pub fn apply_faults(&mut self, world: &World, now_ns: u64) {
        self.transport
            .apply_faults(&mut Context { world, now_ns, counters: &mut self.counters }, self.is_paused);
        self.request_batch(world, now_ns);
    }

    /// Makes the node run at `now_ns`, after a change from outside.
    pub fn request_batch(&mut self, world: &World, now_ns: u64) {
        (self.store.may_have_changed, self.observer.may_have_new_holdings) = (true, true);
        self.observer.up_since_ns = self.is_up().then(|| self.observer.up_since_ns.unwrap_or(now_ns));
        world.schedule_node(self.index, now_ns);
    }

    /// Runs every batch before `end_ns`.
    pub fn run_until(&mut self, world: &World, end_ns: u64) {
        let mut now_ns = world.get_due_ns(self.index);
        while now_ns < end_ns {
            let mut context = Context { world, now_ns, counters: &mut self.counters };
            while let Some(packet) = world.take_packet(self.index, now_ns) {
                self.transport.handle_packet(&mut context, packet, self.is_paused);
            }
            let timer_ns = if self.is_responsive() { self.run_batch(world, now_ns) } else { NEVER_NS };
            now_ns = world.schedule_node(self.index, timer_ns.max(now_ns + 1));
        }
    }

    pub fn get_status(&self, now_ns: u64) -> Option<Status> {
        Some(self.process.as_ref()?.protocol.get_status(self.read_clocks(now_ns)))
    }

    /// Returns the distinct slices that the node's peers claim of the raw epoch that it checks.
    pub fn count_claimed_slices(&self) -> u32 {
        self.process
            .as_ref()
            .map_or(0, |process| process.protocol.get_challenge_progress().claimed_slice_count)
    }

    /// Checks readiness and bans, if the node is honest and running.
    pub fn check_status(&mut self, world: &World, now_ns: u64) {
        let has_true_clock = |node: NodeIndex| {
            let (plan, ledger) = (&world.plans[node], &world.chain.blocks.get_genesis().ledger);
            let allowance_s = CLOCK_ALLOWANCE_INTERVALS * ledger.get_block_interval_ms() as f64 / 1000.0;
            plan.group.is_honest() && plan.profile.clock_offset_s >= -allowance_s
        };
        if world.plans[self.index].group.is_honest()
            && let Some(status) = self.get_status(now_ns)
        {
            let peers = || self.transport.list_peers();
            let has_time_source = has_true_clock(self.index)
                || 2 * peers().filter(|&peer| has_true_clock(peer)).count() > peers().len();
            let recovery_timeout_s = world.plans[self.index].group.recovery_timeout_s;
            self.observer.check_status(
                world,
                now_ns,
                &status,
                &self.counters,
                has_time_source,
                recovery_timeout_s,
            );
        }
    }

    /// Records how many blocks a node that follows the tip lacks, once the run's clock has started.
    pub fn record_tip_lag(&mut self, world: &World, now_ns: u64) {
        if now_ns >= world.start_ns
            && self.is_up()
            && self.observer.ready_state.is_some()
            && let Some(status) = self.get_status(now_ns)
        {
            let held_count = status.held_height.map_or(0, |height| height + 1);
            self.observer.tip_lags.push((world.chain.blocks.get_block_count() - held_count) as u32);
        }
    }

    /// Handles the events of one instant, and returns the time of the next timer.
    fn run_batch(&mut self, world: &World, now_ns: u64) -> u64 {
        let now = self.read_clocks(now_ns);
        let Self { process: Some(process), store, transport, counters, observer, trace_hasher, .. } = self
        else {
            return NEVER_NS;
        };
        if now_ns >= process.detect_damage_at_ns {
            store.drop_damaged_data(&mut self.rng);
            observer.disk_fault_count += 1;
            observer.may_have_new_holdings = true;
            (process.detect_damage_at_ns, self.is_damaged) = (NEVER_NS, false);
        }
        let outcomes =
            process.executor.finish_jobs(&mut JobContext { world, now_ns, store, counters, observer });
        let may_be_ready = outcomes.iter().any(|outcome| {
            matches!(
                outcome,
                Outcome::ChainChanged { .. } | Outcome::InventoryChanged(_) | Outcome::Delivered { .. }
            )
        });
        observer.may_have_new_holdings |= may_be_ready;
        observer.record_milestones(now_ns, store.header_count, counters);
        transport.events.extend(outcomes.into_iter().map(Event::Outcome));

        let mut context = Context { world, now_ns, counters };
        let (max_delay_ns, mut action_count) =
            (u64::from(world.options.max_job_delay_ms) * MILLISECOND_NS, 0);
        let mut is_poll_due = now_ns >= process.poll_at_ns;
        transport.advance_links(&mut context);
        while std::mem::take(&mut is_poll_due) || !transport.events.is_empty() {
            for event in transport.events.drain(..) {
                (now_ns, discriminant(&event)).hash(trace_hasher);
                if self.is_traced {
                    eprintln!("{:.4} event {event:?}", convert_to_s(now_ns));
                }
                process.protocol.handle_event(now, event);
            }
            while let Some(action) = process.protocol.poll_action(now) {
                action_count += 1;
                assert!(action_count < MAX_BATCH_ACTION_COUNT, "poll_action does not end: {action:?}");
                discriminant(&action).hash(trace_hasher);
                if self.is_traced {
                    eprintln!("{:.4} action {action:?}", convert_to_s(now_ns));
                }
                match action {
                    Action::ResolveSeeds => {
                        transport.events.push_back(Event::SeedsResolved(process.seeds.clone().into()))
                    }
                    Action::Dial(address) => transport.dial(&mut context, address),
                    Action::OpenIntroduced { address, method } => {
                        transport.open_introduced(&mut context, address, method)
                    }
                    Action::Disconnect(connection) => transport.disconnect(&mut context, connection),
                    Action::Send { connection, message } if !world.plans[self.index].profile.is_minting => {
                        transport.send_message(&mut context, connection, hide_slice(message))
                    }
                    Action::Send { connection, message } => {
                        transport.send_message(&mut context, connection, message)
                    }
                    Action::Request { connection, id, request, max_payload_bytes } => {
                        transport.send_request(&mut context, connection, id, request, max_payload_bytes);
                    }
                    Action::Run(job) => process.executor.queue_job(&world.chain, now_ns, max_delay_ns, job),
                    // The node's own output waits for an unavailable block.
                    Action::ReportUnavailable { .. } | Action::ReportLocalFault { .. } => {
                        context.counters[Counter::UnavailableBlockCount] += 1
                    }
                    Action::Halt(cause) => observer.record_finding(ViolationKind::UnexpectedExit, cause),
                }
            }
            transport.advance_links(&mut context);
        }

        process.poll_at_ns = process.protocol.get_next_timeout().as_nanos().min(NEVER_NS.into()) as u64;
        process.expired_timeout_count =
            if process.poll_at_ns <= now_ns { process.expired_timeout_count + 1 } else { 0 };
        assert!(
            process.expired_timeout_count < MAX_EXPIRED_TIMEOUT_COUNT,
            "get_next_timeout stays in the past"
        );
        let timer_ns = process.poll_at_ns.min(process.detect_damage_at_ns).min(process.executor.get_due_ns());
        if may_be_ready {
            self.check_status(world, now_ns);
        }
        if self.restart_banned_liar(world, now_ns) {
            now_ns
        } else {
            timer_ns.min(self.transport.get_due_ns())
        }
    }

    /// Returns whether the node is a liar that came back under a new key, to dial the nodes that banned it.
    fn restart_banned_liar(&mut self, world: &World, now_ns: u64) -> bool {
        let Some(victims) = self.transport.liar.as_ref().and_then(|liar| liar.identity.take_restart()) else {
            return false;
        };
        let mut seeds = self.process.take().map(|process| process.seeds).unwrap_or_default();
        seeds.retain(|seed| !victims.contains(seed));
        seeds.extend(victims);
        self.kill_process(world, now_ns);
        self.start_process(world, now_ns, seeds);
        true
    }

    fn create_config(&mut self, world: &World, has_seeds: bool) -> Config {
        let (plan, genesis) = (&world.plans[self.index], world.chain.blocks.get_genesis());
        let budget = MemoryBudget::new(plan.group.get_memory_limit_bytes(), genesis);
        let new_key = self.transport.liar.as_ref().and_then(|liar| liar.identity.get_secret_key());
        let mut peering = PeeringConfig::new(
            new_key.unwrap_or(self.store.secret_key),
            genesis.describe(),
            Some(plan.profile.address),
        );
        peering.verify_record = verify_record;
        plan.group.max_connections.into_iter().for_each(|count| peering.limit_connections(count));
        if let Some(count) = world.options.max_address_count.filter(|_| !plan.group.is_joiner()) {
            peering.max_address_count = count;
        }
        let mut coding = genesis.coding;
        coding.min_saved_slices = plan.group.min_saved_slices.unwrap_or(coding.min_saved_slices);
        Config {
            chain_id: genesis.ledger.get_chain_id(),
            block_interval_ms: genesis.ledger.get_block_interval_ms(),
            compact_header_bytes: genesis.ledger.estimate_compact_bytes(),
            split_alignment: genesis.ledger.get_split_alignment(),
            coding,
            peering,
            sync_heights: 0..u64::MAX,
            has_seeds,
            role: plan.group.role,
            trusts_clock: plan.group.trust_clock,
            is_full_rebuild: plan.is_rebuilding(),
            certificate_schedule: Some(world.chain.schedule.clone()),
            join: JoinConfig {
                verification_bytes_per_s: plan.group.get_verification_bytes_per_s(),
                ..Default::default()
            },
            allows_missing_certificates: false,
            read_budget_bytes: budget.read_bytes,
            decode_budget_bytes: budget.decode_bytes,
            parallel_decoder_count: 1,
            payload_limits: budget.payload_limits,
            max_holders_per_subnet: Config::DEFAULT_MAX_HOLDERS_PER_SUBNET,
            coverage: plan.coverage.unwrap_or_default(),
            random_seed: self.rng.random(),
        }
    }

    fn read_clocks(&self, now_ns: u64) -> Now {
        Now {
            monotonic: Duration::from_nanos(now_ns),
            unix_ms: get_unix_ms(now_ns).saturating_add_signed(self.clock_offset_ms),
        }
    }
}

impl Candidate for Node {
    fn get_first_start(&self) -> Option<impl Ord> {
        self.observer.first_start_ns
    }

    fn get_uplink_mbit(&self) -> Option<f64> {
        self.uplink_mbit
    }

    fn get_slice_id(&self) -> Option<SliceId> {
        self.store.slice
    }
}
