//! Checks the manifests of keys against the headers: random copies before they are announced, and peers' reports.
//!
//! The executor verifies slot 0 of every copy, which downloads nothing. Any other droplet needs its neighbors, so a test
//! is either of one sparse droplet or of a whole epoch. `journal/manifest-keys.md` has the costs.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cistern_code::statement::{Refutation, Topic};
use cistern_code::{DropletId, SLICE_DROPLET_COUNT, SPARSE_SLOT_COUNT, SymbolIndex};
use rand::RngExt;
use rand::seq::IteratorRandom;
use rangemap::RangeSet;

use crate::address::Subnet;
use crate::history::reads::Reads;
use crate::history::rebuild::Rebuild;
use crate::peers::Peering;
use crate::state::blame::{Blame, ban_mismatched_sources};
use crate::state::fetcher::Fetcher;
use crate::state::node::NodeState;
use crate::wire::event::Actions;
use crate::wire::job::{BlockOrigin, Inventory, Job, LocalError};
use crate::wire::manifest_job::CopyId;
use crate::wire::manifest_keys::KeyJob;
use crate::wire::read_job::{ReadOutcome, ReadStep};

/// The most that tests download, as a share of the copied slices.
const TEST_SHARE: f64 = 0.04;
/// The share that tests of whole epochs download on average.
const EPOCH_TEST_SHARE: f64 = 0.025;
/// What a rebuild downloads among liars, in epochs.
const REBUILD_COST: f64 = 1.5;
/// The most droplets that the test of one droplet downloads.
const MAX_TEST_DROPLET_COUNT: u64 = 8;
/// A test or check that gains no symbol for this long ends without a verdict.
pub(super) const STALL_TIMEOUT: Duration = Duration::from_secs(30);
/// After a report that refuted nothing, the time until the next check of any report. It also bounds one check.
const REPORT_INTERVAL: Duration = Duration::from_hours(1);
/// The same for reports from the same subnet.
const SUBNET_REPORT_INTERVAL: Duration = Duration::from_hours(24);

#[derive(Debug)]
struct DropletTest {
    epoch: u64,
    droplet: DropletId,
    /// All neighbors but one. The droplet then yields that one, which the headers verify.
    neighbors: Vec<SymbolIndex>,
    started_at: Duration,
    is_verifying: bool,
}

#[derive(Debug)]
struct EpochCheck {
    copy: CopyId,
    /// `None` for a test of the node's own copy.
    reporter: Option<Subnet>,
    started_at: Duration,
}

#[derive(Debug, Default)]
pub(crate) struct ManifestChecker {
    /// The slices that this process has copied under keys.
    copied_count: u64,
    /// Those, and the ones that it expects to copy.
    planned_count: u64,
    /// The droplets that tests have downloaded or reserved.
    spent_count: u64,
    droplet_test: Option<DropletTest>,
    epoch_check: Option<EpochCheck>,
    is_job_running: bool,
    next_report_at: Duration,
    next_subnet_reports: BTreeMap<Subnet, Duration>,
}

impl ManifestChecker {
    /// The epochs whose copied slice is not announced yet.
    pub(crate) fn list_tested_epochs(&self) -> Vec<u64> {
        let own_check = self.epoch_check.iter().filter(|check| check.reporter.is_none());
        own_check
            .map(|check| check.copy.epoch)
            .chain(self.droplet_test.iter().map(|test| test.epoch))
            .collect()
    }

    /// The epoch to rebuild.
    pub(crate) fn get_checked_epoch(&self) -> Option<u64> {
        self.epoch_check.as_ref().map(|check| check.copy.epoch)
    }

    /// The symbols to read.
    pub(crate) fn get_tested_symbols(&self) -> Option<(u64, Vec<SymbolIndex>)> {
        self.droplet_test.as_ref().map(|test| (test.epoch, test.neighbors.clone()))
    }

    /// Draws tests among the copies that are new in `inventory`. Call it before that replaces the node's own.
    pub(crate) fn handle_inventory(
        &mut self,
        node: &NodeState,
        peering: &Peering,
        fetcher: &mut Fetcher,
        reads: &mut Reads,
        inventory: &Inventory,
    ) {
        let previous = node.local.get_inventory();
        if inventory.statements.get_disabled_keys() != previous.statements.get_disabled_keys() {
            fetcher.blame = Blame::default();
        }
        let new_epochs =
            inventory.key_copy_epochs.iter().flat_map(|epochs| previous.key_copy_epochs.gaps(epochs));
        let new_epochs = Vec::from_iter(new_epochs.flatten());
        if new_epochs.is_empty() {
            return;
        }
        let missing_epochs = RangeSet::from_iter(node.local.get_missing_slices());
        let copyable_epochs = missing_epochs.intersection(inventory.statements.get_attested(Topic::Manifest));
        let planned_count =
            self.copied_count + copyable_epochs.map(|epochs| epochs.end - epochs.start).sum::<u64>();
        self.copied_count += new_epochs.len() as u64;
        self.planned_count = planned_count.max(self.copied_count);
        new_epochs.into_iter().for_each(|epoch| self.draw_test(node, peering, fetcher, reads, epoch));
    }

    /// The droplets that tests may still download.
    fn get_budget_count(&self) -> u64 {
        let droplet_count = self.planned_count * u64::from(SLICE_DROPLET_COUNT);
        ((TEST_SHARE * droplet_count as f64) as u64).saturating_sub(self.spent_count)
    }

    /// Of a join that copies `planned_count` slices, about the square root get a test of one droplet.
    fn draw_test(
        &mut self,
        node: &NodeState,
        peering: &Peering,
        fetcher: &mut Fetcher,
        reads: &mut Reads,
        epoch: u64,
    ) {
        let (budget_count, epoch_cost) = (self.get_budget_count(), count_rebuild_droplets(node));
        if self.epoch_check.is_none()
            && epoch_cost <= budget_count
            && is_rebuildable(node, epoch)
            && fetcher.rng.random_bool(EPOCH_TEST_SHARE * f64::from(SLICE_DROPLET_COUNT) / epoch_cost as f64)
        {
            self.spent_count += epoch_cost;
            let copy = CopyId { epoch, slice: node.slice };
            self.epoch_check = Some(EpochCheck { copy, reporter: None, started_at: node.get_time() });
        } else if self.droplet_test.is_none() && fetcher.rng.random_range(0..=self.planned_count.isqrt()) == 0
        {
            let allowed_count = budget_count.min(MAX_TEST_DROPLET_COUNT);
            self.droplet_test = draw_droplet_test(node, peering, fetcher, epoch, allowed_count);
            if self.droplet_test.is_some() {
                self.spent_count += allowed_count;
                reads.test_allowance_count = allowed_count;
            }
        }
    }

    fn end_droplet_test(&mut self, reads: &mut Reads) {
        self.droplet_test = None;
        self.spent_count -= std::mem::take(&mut reads.test_allowance_count);
    }

    /// The executor itself refutes the manifest of a false copy.
    pub(crate) fn handle_read_outcome(
        &mut self,
        node: &NodeState,
        peering: &mut Peering,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
        reads: &mut Reads,
        outcome: &ReadOutcome,
    ) {
        if let &ReadOutcome::Resolved { step: ReadStep { epoch, droplet, source: None, .. }, ref result } =
            outcome
            && self.droplet_test.as_ref().is_some_and(|test| (test.epoch, test.droplet) == (epoch, droplet))
        {
            tracing::debug!(epoch, %droplet, ?result, "tested a copied droplet against the headers");
            if *result == Ok(true) {
                ban_mismatched_sources(
                    node,
                    peering,
                    fetcher,
                    actions,
                    CopyId { epoch, slice: droplet.slice },
                    Some(droplet.slot),
                );
            }
            self.end_droplet_test(reads);
        }
    }

    pub(crate) fn handle_failed_peel(&mut self, reads: &mut Reads, epoch: u64) {
        if self.droplet_test.as_ref().is_some_and(|test| test.epoch == epoch) {
            self.end_droplet_test(reads);
        }
    }

    pub(super) fn handle_checked(
        &mut self,
        node: &NodeState,
        peering: &mut Peering,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
        copy: CopyId,
        result: Result<bool, LocalError>,
    ) {
        self.is_job_running = false;
        match result {
            Ok(true) => ban_mismatched_sources(node, peering, fetcher, actions, copy, None),
            Ok(false) => {}
            Err(error) => _ = fetcher.record_local_error(node, error),
        }
        if self.epoch_check.as_ref().is_some_and(|check| check.copy == copy) {
            self.end_epoch_check(node);
        }
    }

    /// A report is charged unless its manifest has ceased to count.
    fn end_epoch_check(&mut self, node: &NodeState) {
        let now = node.get_time();
        if let Some(EpochCheck { copy, reporter: Some(subnet), .. }) = self.epoch_check.take()
            && has_key_manifest(node, copy.epoch)
        {
            self.next_report_at = now + REPORT_INTERVAL;
            self.next_subnet_reports.retain(|_, next_at| now < *next_at);
            self.next_subnet_reports.insert(subnet, now + SUBNET_REPORT_INTERVAL);
        }
    }

    /// Ends what has stalled, and starts the check of a report. A node that is still copying pays for that from
    /// the budget of its tests, since a false report could otherwise multiply its download.
    pub(crate) fn review_checks(
        &mut self,
        node: &NodeState,
        fetcher: &mut Fetcher,
        rebuild: &Rebuild,
        reads: &mut Reads,
        is_copy_idle: bool,
    ) {
        let now = node.get_time();
        if let Some(test) = &self.droplet_test
            && (now >= test.started_at + STALL_TIMEOUT
                || test.droplet.slice != node.slice
                || !has_key_manifest(node, test.epoch))
        {
            self.end_droplet_test(reads);
        }
        if let Some(EpochCheck { copy, started_at, .. }) = self.epoch_check
            && (now >= started_at + REPORT_INTERVAL
                || !has_key_manifest(node, copy.epoch)
                || rebuild.get_stall_time(now, copy.epoch).is_some_and(|time| time >= STALL_TIMEOUT))
        {
            self.end_epoch_check(node);
        }
        let is_copying =
            !is_copy_idle && (self.copied_count > 0 || !node.local.get_missing_slices().is_empty());
        let cost = if is_copying && !rebuild.is_active() { count_rebuild_droplets(node) } else { 0 };
        if self.epoch_check.is_none() && now >= self.next_report_at && cost <= self.get_budget_count() {
            self.epoch_check = self.draw_report(node, fetcher).inspect(|_| self.spent_count += cost);
        }
    }

    /// Each subnet has the same chance, however many keys and connections it has.
    fn draw_report(&self, node: &NodeState, fetcher: &mut Fetcher) -> Option<EpochCheck> {
        let now = node.get_time();
        node.local.get_inventory().key_manifest_epochs.first()?;
        let mut reports = BTreeMap::new();
        for (_, peer) in fetcher.peers.iter() {
            for &(_, Refutation { epoch, slice }) in &peer.key_claims.reports {
                if self.next_subnet_reports.get(&peer.info.subnet).is_none_or(|next_at| now >= *next_at)
                    && slice < node.config.coding.slice_count
                    && has_key_manifest(node, epoch)
                    && is_rebuildable(node, epoch)
                {
                    reports.insert(peer.info.subnet, CopyId { epoch, slice });
                }
            }
        }
        let (subnet, copy) = reports.into_iter().choose(&mut fetcher.rng)?;
        tracing::info!("a peer reports that the manifest of epoch {} is false; checking it", copy.epoch);
        Some(EpochCheck { copy, reporter: Some(subnet), started_at: now })
    }

    /// Starts the jobs whose symbols have arrived. Call it before the rebuild closes its complete decoders.
    pub(crate) fn poll(
        &mut self,
        node: &NodeState,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
        rebuild: &Rebuild,
        reads: &mut Reads,
    ) {
        if let Some(test) = self.droplet_test.as_mut().filter(|test| !test.is_verifying)
            && let Some(session) = reads.sessions.get_mut(&test.epoch)
            && session.iter_unknown(&test.neighbors).next().is_none()
        {
            test.is_verifying = true;
            session.verify_droplet(actions, test.droplet, None);
        }
        let suspected =
            fetcher.blame.suspected_slice.map(|Refutation { epoch, slice }| CopyId { epoch, slice });
        for copy @ CopyId { epoch, slice } in self.epoch_check.iter().map(|check| check.copy).chain(suspected)
        {
            let origin =
                if rebuild.is_complete(epoch) { BlockOrigin::Decoder(epoch) } else { BlockOrigin::Raw };
            if !self.is_job_running && (origin != BlockOrigin::Raw || node.local.has_all_bodies(epoch)) {
                self.is_job_running = true;
                fetcher.blame.suspected_slice.take_if(|_| suspected == Some(copy));
                actions.run_job(Job::Key(KeyJob::CheckManifest { epoch, slice, origin }));
            }
        }
    }
}

fn count_rebuild_droplets(node: &NodeState) -> u64 {
    (REBUILD_COST * f64::from(node.config.coding.symbol_count)) as u64
}

fn has_key_manifest(node: &NodeState, epoch: u64) -> bool {
    node.local.get_inventory().key_manifest_epochs.contains(&epoch)
}

/// An epoch that only an archive has would arrive raw, and stay on disk beyond the storage cap.
pub(super) fn is_rebuildable(node: &NodeState, epoch: u64) -> bool {
    node.local.is_saved(epoch)
        || !node.local.get_inventory().statements.get_attested(Topic::Archived).contains(&epoch)
}

/// Draws among the sparse droplets of which all neighbors but one, and at most `max_count`, are the plain droplets of
/// known holders.
fn draw_droplet_test(
    node: &NodeState,
    peering: &Peering,
    fetcher: &mut Fetcher,
    epoch: u64,
    max_count: u64,
) -> Option<DropletTest> {
    let graph = node.create_graph(node.local.get_epoch(epoch)?);
    let holders = peering.iter_known_holders(node.now).filter(|holder| holder.failure_count == 0);
    let plain_symbols = BTreeSet::from_iter(
        holders.flat_map(|holder| graph.get_neighbors(DropletId { slice: holder.slice, slot: 0 })),
    );
    let (slice, started_at) = (node.slice, node.get_time());
    let tests = (1..SPARSE_SLOT_COUNT).map(|slot| DropletId { slice, slot }).filter_map(|droplet| {
        let mut neighbors = graph.get_neighbors(droplet).to_vec();
        neighbors.sort_by_key(|symbol| !plain_symbols.contains(symbol));
        neighbors.pop();
        (neighbors.len() as u64 <= max_count && neighbors.iter().all(|symbol| plain_symbols.contains(symbol)))
            .then_some(DropletTest { epoch, droplet, neighbors, started_at, is_verifying: false })
    });
    tests.choose(&mut fetcher.rng)
}

/// The alarm of a node that has disabled a key.
pub(crate) fn describe_key_alarm(inventory: &Inventory) -> Option<String> {
    let disabled_keys = inventory.statements.get_disabled_keys();
    let Some(refutation @ Refutation { epoch, slice }) = disabled_keys.values().next() else {
        let epochs = inventory.statements.get_orphaned_epochs().iter();
        let epoch_count: u64 = epochs
            .flat_map(|epochs| inventory.manifest_epochs.gaps(epochs))
            .map(|gap| gap.end - gap.start)
            .sum();
        return (epoch_count > 0).then(|| {
            format!(
                "{epoch_count} epochs have lost their manifest with a key that manifests.keys of the genesis file no \
                 longer lists, so joins download them whole; list that key again if it is not stolen, until another has \
                 signed them"
            )
        });
    };
    let subject = match refutation.get_interval() {
        Some(interval) => format!("the certificate bundle of interval {interval}"),
        None => format!("the manifest of epoch {epoch} at slice {slice}"),
    };
    let keys = Vec::from_iter(disabled_keys.keys().map(hex::encode)).join(", ");
    Some(format!(
        "the headers refute {subject}; replace its signers in manifests.keys of the genesis file: {keys}"
    ))
}
