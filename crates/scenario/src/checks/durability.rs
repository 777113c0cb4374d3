//! Follows what every node stores, and checks that an epoch is saved whenever an honest node drops its raw blocks.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::Duration;

use cistern_code::{DropletGraph, SliceId};
use rangemap::RangeSet;

use super::rebuildability::{Holder, compute_rank, count_independent_slices, list_survivors};
use super::{Finding, ViolationKind};
use crate::chain::TrueChain;
use crate::plan::NodePlan;
use crate::spec::{Behavior, BehaviorKind, LedgerSpec};

/// The documented default of `min_saved_slices`. A scenario that sets fewer gives up the 60% guarantee.
const GUARANTEED_SLICE_COUNT: u32 = 200;
/// A prune may rely on a holder that has failed this recently: a challenge's timeout plus its proof's lifetime.
const MAX_EVIDENCE_AGE: Duration = Duration::from_secs(90);

/// What a node stores at one time.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Holdings {
    /// Whether the node has a process that is not paused.
    pub is_responsive: bool,
    /// The number of events that have wiped or damaged the data directory.
    pub disk_fault_count: u32,
    /// The slice id of `slice_epochs`.
    pub slice: SliceId,
    /// The epochs of which it has its slice.
    pub slice_epochs: RangeSet<u64>,
    /// The epochs, sealed or not, of which it has any raw body.
    pub raw_epochs: RangeSet<u64>,
    /// The sealed epochs of which it has every raw body.
    pub complete_raw_epochs: RangeSet<u64>,
}

struct TrackedNode {
    host: IpAddr,
    is_honest: bool,
    /// A reader holds only copies of its peers' blocks, and may drop them.
    is_reader: bool,
    can_pass_challenges: bool,
    holdings: Holdings,
    /// What it served before each outage or loss of slices, and when that ended.
    former_holdings: Vec<(Duration, Holdings)>,
    /// The start and the end of the last outage. A prune that was due before a pause completes after it.
    last_outage: (Duration, Duration),
}

/// The holdings of all nodes of a run, which are identified by their index among its plans.
pub struct DurabilityMonitor {
    min_slice_count: u32,
    nodes: Vec<TrackedNode>,
    /// The node and the epoch of each loss of raw blocks that no event caused.
    unchecked_prunes: Vec<(usize, u64)>,
    /// The holders with which each epoch last passed, since many nodes prune with the same ones.
    sufficient_holders: BTreeMap<u64, Vec<Holder>>,
    /// The epochs for which [`Self::may_be_saved`] has returned true.
    saved_epochs: RangeSet<u64>,
}

impl DurabilityMonitor {
    /// Creates a monitor whose nodes hold nothing.
    pub fn new<'a>(ledger: &LedgerSpec, plans: impl IntoIterator<Item = &'a NodePlan>) -> Self {
        let track_node = |plan: &NodePlan| TrackedNode {
            host: plan.profile.address.ip(),
            is_honest: plan.group.is_honest(),
            is_reader: plan.group.role == cistern_protocol::Role::Reader,
            can_pass_challenges: plan.group.inbound
                && !plan.group.is_archive()
                && !plan.profile.behaviors.iter().any(corrupts_every_sample),
            holdings: Holdings::default(),
            former_holdings: Vec::new(),
            last_outage: Default::default(),
        };
        Self {
            min_slice_count: ledger.min_saved_slices.unwrap_or(GUARANTEED_SLICE_COUNT),
            nodes: plans.into_iter().map(track_node).collect(),
            unchecked_prunes: Vec::new(),
            sufficient_holders: BTreeMap::new(),
            saved_epochs: RangeSet::new(),
        }
    }

    /// Returns what was last recorded for the node at `index`.
    pub fn get_holdings(&self, index: usize) -> &Holdings {
        &self.nodes[index].holdings
    }

    /// Records the `holdings` of the node at `index` at time `now`.
    pub fn record_holdings(&mut self, index: usize, now: Duration, holdings: Holdings) {
        let node = &mut self.nodes[index];
        let (old, new) = (std::mem::replace(&mut node.holdings, holdings), &node.holdings);
        let has_disk_fault = old.disk_fault_count != new.disk_fault_count;
        if node.is_honest && !node.is_reader && !has_disk_fault {
            let pruned_epochs =
                old.raw_epochs.iter().flat_map(|epochs| new.raw_epochs.gaps(epochs)).flatten();
            self.unchecked_prunes.extend(pruned_epochs.map(|epoch| (index, epoch)));
        }
        match (old.is_responsive, new.is_responsive) {
            (true, false) => node.last_outage = (now, now),
            (false, true) if !node.former_holdings.is_empty() => node.last_outage.1 = now,
            _ => {}
        }
        let has_lost_slices =
            old.slice_epochs.iter().any(|epochs| new.slice_epochs.gaps(epochs).next().is_some());
        if old.is_responsive && (!new.is_responsive || has_disk_fault || has_lost_slices) {
            node.former_holdings.push((now, old));
        }
    }

    /// Checks the prunes recorded since the last call, and returns each failure with the index of its node.
    pub fn check_prunes(&mut self, chain: &TrueChain, now: Duration) -> Vec<(usize, Finding)> {
        let mut findings = Vec::new();
        let mut results = BTreeMap::new();
        for (index, epoch) in std::mem::take(&mut self.unchecked_prunes) {
            let (outage_start, outage_end) = self.nodes[index].last_outage;
            let decision_time = if outage_end + MAX_EVIDENCE_AGE > now { outage_start } else { now };
            let since = decision_time.saturating_sub(MAX_EVIDENCE_AGE);
            if let Err(cause) =
                results.entry((epoch, since)).or_insert_with(|| self.check_epoch(chain, epoch, since))
            {
                let message = format!("dropped the raw blocks of epoch {epoch}, {cause}");
                findings.push((index, ViolationKind::UnsafePrune.describe(message)));
            }
        }
        findings
    }

    /// Returns whether enough nodes have held a slice of `epoch`, at any time so far, for it to be saved.
    pub fn may_be_saved(&mut self, epoch: u64) -> bool {
        if !self.saved_epochs.contains(&epoch)
            && count_independent_slices(&self.list_holders(epoch, Duration::ZERO))
                >= self.min_slice_count as usize
        {
            self.saved_epochs.insert(epoch..epoch + 1);
        }
        self.saved_epochs.contains(&epoch)
    }

    fn check_epoch(&mut self, chain: &TrueChain, epoch: u64, since: Duration) -> Result<(), String> {
        let holders = self.list_holders(epoch, since);
        if self.sufficient_holders.get(&epoch) == Some(&holders) {
            return Ok(());
        }
        let (genesis, summary) = (
            chain.get_genesis(),
            chain.get_epochs().get(epoch as usize).ok_or("which is not sealed")?.summary,
        );
        let slice_count = count_independent_slices(&holders);
        if slice_count < self.min_slice_count as usize {
            return Err(format!("which has {slice_count} of {} independent slices", self.min_slice_count));
        }
        let symbol_count = genesis.coding.symbol_count;
        let graph = DropletGraph::new(genesis.ledger.get_chain_id(), summary.last_block_id, symbol_count);
        if let Some(survivors) =
            list_survivors(&graph, &holders, self.min_slice_count >= GUARANTEED_SLICE_COUNT)
            && !survivors.iter().any(|holder| holder.has_raw_copy)
            && let rank = compute_rank(&graph, survivors.iter().map(|holder| holder.slice))
            && rank < symbol_count.into()
        {
            let counts = format!("{} of its {} holders", survivors.len(), holders.len());
            return Err(format!("although the droplets of {counts} have rank {rank} of {symbol_count}"));
        }
        self.sufficient_holders.insert(epoch, holders);
        Ok(())
    }

    /// Lists the nodes that can have passed a challenge of `epoch` at or after `since`.
    fn list_holders(&self, epoch: u64, since: Duration) -> Vec<Holder> {
        let mut holders = Vec::new();
        for node in self.nodes.iter().filter(|node| node.can_pass_challenges) {
            let current = node.holdings.is_responsive.then_some((&node.holdings, node.is_honest));
            let former = node.former_holdings.iter().filter(|(end_time, _)| *end_time >= since);
            for (holdings, is_reliable) in
                current.into_iter().chain(former.map(|(_, holdings)| (holdings, false)))
            {
                holders.extend(holdings.slice_epochs.contains(&epoch).then(|| Holder {
                    host: node.host,
                    slice: holdings.slice,
                    is_reliable,
                    has_raw_copy: holdings.complete_raw_epochs.contains(&epoch),
                }));
            }
        }
        holders
    }
}

fn corrupts_every_sample(behavior: &Behavior) -> bool {
    matches!(
        behavior,
        Behavior {
            kind: BehaviorKind::Corrupt {},
            rate: 1.0,
            after_s: 0.0,
            after_bytes: 0,
            after_progress: 0.0,
            droplets: None,
            epochs: None,
            requests: None,
        }
    )
}
