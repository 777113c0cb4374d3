//! The least time to ready that the links allow (journal/limit.md).
//!
//! Every condition here is a cut of the flow from sources to joiners, and so is necessary: no run beats the result.

mod capacity;
mod demand;
mod greedy;
mod honest_supply;
mod liar_relay;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::net::IpAddr;

use self::capacity::Capacity;
use self::demand::Demand;
pub(crate) use self::demand::LedgerSizes;
pub(crate) use self::honest_supply::compute_honest_supply_time_s;
use self::liar_relay::{LiarRelay, collect_liar_relay};
use crate::chain::TrueChain;
use crate::link_log::{LinkLog, Outage};
use crate::outcome::FinishedNode;
use crate::plan::{NodePlan, SUBMITTER_COUNT};
use crate::profile::get_bytes_per_s;

/// A time below the first is 0, and one above the second is never.
const TIME_BOUNDS_S: (f64, f64) = (1e-6, 1e8);
const RELATIVE_PRECISION: f64 = 1e-4;

/// What was planned and observed in a run.
#[derive(Clone, Copy)]
pub struct FinishedRun<'a> {
    /// The true ledger.
    pub chain: &'a TrueChain,
    /// Every node, liars included.
    pub plans: &'a [&'a NodePlan],
    /// The honest nodes.
    pub nodes: &'a [FinishedNode<'a>],
    /// The outages, and the bytes that liars sent and received.
    pub link_log: &'a LinkLog,
    /// The run's clock at the end.
    pub run_s: f64,
}

impl FinishedRun<'_> {
    fn get_outages(&self, plan: &NodePlan) -> &[Outage] {
        self.link_log.0.get(&plan.profile.address).map_or(&[], |history| &history.outages)
    }

    fn get_true_bytes(&self, sender: &NodePlan, receivers: &BTreeSet<IpAddr>) -> f64 {
        let sent =
            self.link_log.0.get(&sender.profile.address).into_iter().flat_map(|history| &history.true_bytes);
        sent.filter(|(ip, _)| receivers.contains(ip)).map(|(_, &bytes)| bytes as f64).sum()
    }
}

/// The sources of a run.
pub struct SupplyModel<'a> {
    run: FinishedRun<'a>,
    sizes: LedgerSizes<'a>,
    joiners: Vec<&'a FinishedNode<'a>>,
    /// Every node, sorted by slice id.
    sources: Vec<Source<'a>>,
    /// Each honest stored node with the rate at which it needs new blocks.
    followers: Vec<(&'a FinishedNode<'a>, Capacity)>,
    /// The relay that submitters and liars carry.
    outside_relay_bytes_per_s: f64,
    /// Whether undialable stored nodes serve the joiners that they can connect to. If not, the result is no bound.
    pub has_undialable_holders: bool,
}

struct Source<'a> {
    plan: &'a NodePlan,
    /// What greedy peers leave of the uplink.
    uplink: Capacity,
    liar_relay: LiarRelay,
    /// Whether it can connect to an honest stored node that is undialable.
    can_reach_undialable: bool,
}

/// Some joiners, and how much each of [`SupplyModel::sources`] may give them.
struct Cut<'a> {
    receivers: &'a [&'a FinishedNode<'a>],
    /// The most true bytes of each source.
    max_bytes: Vec<f64>,
    /// Whether joiners pass on what they download.
    has_forwarding: bool,
}

impl<'a> SupplyModel<'a> {
    /// Collects the sources of `run`.
    pub fn new(run: FinishedRun<'a>) -> Self {
        let sizes = LedgerSizes::new(run.chain);
        let growth_bytes_per_s = sizes.get_growth_bytes_per_s();
        let (joiners, stored): (Vec<_>, Vec<_>) =
            run.nodes.iter().partition(|node| node.plan.group.is_joiner());
        let greedy_rates = greedy::compute_greedy_rates(&run, &joiners, growth_bytes_per_s);
        let mut liar_relays = collect_liar_relay(&run, growth_bytes_per_s);
        let undialable = Vec::from_iter(stored.iter().filter(|node| !node.plan.group.inbound));
        let create_source = |&plan: &&'a NodePlan| {
            let greedy_bytes_per_s = greedy_rates.get(&plan.profile.address).unwrap_or(&0.0);
            let bytes_per_s = get_bytes_per_s(plan.profile.uplink_mbit) - greedy_bytes_per_s;
            Source {
                plan,
                uplink: Capacity::new(bytes_per_s, get_start_s(plan), run.get_outages(plan)),
                liar_relay: liar_relays.remove(&plan.profile.address.ip()).unwrap_or_default(),
                can_reach_undialable: undialable.iter().any(|node| can_connect(plan, node.plan)),
            }
        };
        let mut sources: Vec<_> = run.plans.iter().map(create_source).collect();
        sources.sort_by_key(|source| source.plan.slice_id);

        let create_follower = |&node: &&'a FinishedNode| {
            let capacity =
                Capacity::new(growth_bytes_per_s, get_start_s(node.plan), run.get_outages(node.plan));
            (node, capacity)
        };
        let (liars, stored_ips) =
            (run.plans.iter().filter(|plan| !plan.group.is_honest()), collect_ips(&stored));
        let liar_bytes: f64 = liars.map(|plan| run.get_true_bytes(plan, &stored_ips)).sum();
        let outside_relay_bytes_per_s =
            SUBMITTER_COUNT as f64 * growth_bytes_per_s + liar_bytes / run.run_s.max(TIME_BOUNDS_S.0);
        let followers = stored.iter().map(create_follower).collect();
        Self {
            run,
            sizes,
            joiners,
            sources,
            followers,
            outside_relay_bytes_per_s,
            has_undialable_holders: true,
        }
    }

    /// Returns the least time from its start in which the slowest of `receivers` can be ready, if they are served
    /// before all other joiners, or `None` if that is never.
    pub fn compute_limit_s(&self, receivers: &[&FinishedNode]) -> Option<f64> {
        let mut times_s = receivers.iter().map(|joiner| self.compute_download_time_s(joiner));
        times_s.try_fold(self.compute_supply_time_s(receivers)?, |max_s, time_s| Some(max_s.max(time_s?)))
    }

    /// Like [`compute_limit_s`](Self::compute_limit_s), with unlimited downlinks.
    pub fn compute_supply_time_s(&self, receivers: &[&FinishedNode]) -> Option<f64> {
        let get_lacked_bytes =
            |joiner: &&&FinishedNode| self.sizes.compute_ready_demand(joiner, 0.0).get_total_bytes() as u64;
        let Some(largest) = receivers.iter().max_by_key(get_lacked_bytes) else { return Some(0.0) };
        // Joiners forward only what has reached one of them, so each byte leaves a holder at least once.
        let first_copy = Cut { receivers: &[largest], ..self.create_cut(&self.joiners, false) };
        let first_copy_s = self.compute_cut_time_s(&first_copy, &self.joiners)?;
        Some(first_copy_s.max(self.compute_cut_time_s(&self.create_cut(receivers, true), receivers)?))
    }

    fn compute_download_time_s(&self, joiner: &FinishedNode) -> Option<f64> {
        let (plan, start_s) = (joiner.plan, get_start_s(joiner.plan));
        let downlink =
            &Capacity::new(get_bytes_per_s(plan.profile.downlink_mbit), start_s, self.run.get_outages(plan));
        find_fixed_point(|elapsed_s| {
            let demand_bytes = self.sizes.compute_ready_demand(joiner, elapsed_s).get_total_bytes();
            find_least_time_s(|time_s| downlink.get_bytes(start_s, start_s + time_s) >= demand_bytes)
        })
    }

    fn create_cut<'b>(&self, receivers: &'b [&FinishedNode], has_forwarding: bool) -> Cut<'b> {
        let receiver_ips = collect_ips(receivers);
        let can_reach_receiver = |plan| receivers.iter().any(|receiver| can_connect(plan, receiver.plan));
        let get_max_bytes =
            |&Source { plan, .. }: &Source<'a>| match (plan.group.is_honest(), plan.group.is_joiner()) {
                (false, _) => self.run.get_true_bytes(plan, &receiver_ips),
                (true, _) if !can_reach_receiver(plan) => 0.0,
                (true, true) if has_forwarding => f64::INFINITY,
                (true, true) => {
                    let chain = self.run.chain;
                    let coded_count = chain.get_coded_block_count(plan.held_block_count);
                    chain.get_body_bytes(0..coded_count) as f64 * self.sizes.slice_fraction
                        + chain.get_body_bytes(coded_count..plan.held_block_count) as f64
                }
                (true, false) if plan.group.inbound || self.has_undialable_holders => f64::INFINITY,
                (true, false) => 0.0,
            };
        Cut { receivers, max_bytes: self.sources.iter().map(get_max_bytes).collect(), has_forwarding }
    }

    /// Sources send from the first start of `clients` until the result has passed for the last receiver to start.
    fn compute_cut_time_s(&self, cut: &Cut, clients: &[&FinishedNode]) -> Option<f64> {
        let first_start_s = clients.iter().map(|node| get_start_s(node.plan)).reduce(f64::min)?;
        let last_start_s = cut.receivers.iter().map(|node| get_start_s(node.plan)).reduce(f64::max)?;
        find_fixed_point(|elapsed_s| {
            let demands: Vec<_> =
                cut.receivers.iter().map(|node| self.sizes.compute_ready_demand(node, elapsed_s)).collect();
            let sum_demands = |get_bytes: fn(&Demand) -> f64| demands.iter().map(get_bytes).sum::<f64>();
            let whole_bytes = sum_demands(|demand| demand.whole_epoch_bytes);
            let coded_bytes = sum_demands(|demand| demand.coded_bytes);
            let slice_bytes = sum_demands(|demand| demand.spanned_epoch_bytes) * self.sizes.slice_fraction;
            let raw_bytes = sum_demands(|demand| demand.raw_bytes);
            let end_s = last_start_s + elapsed_s;
            let compute_relay =
                |is_undialable_only| self.compute_relay_bytes(first_start_s, end_s, is_undialable_only);
            let droplets = Load {
                coded_bytes,
                slice_bytes,
                raw_bytes: 0.0,
                relay_bytes: 0.0,
                is_undialable_only: false,
            };
            let loads = [
                Load {
                    coded_bytes: whole_bytes,
                    slice_bytes: whole_bytes * self.sizes.slice_fraction,
                    ..droplets
                },
                droplets,
                Load { raw_bytes, ..droplets },
                Load { raw_bytes, relay_bytes: compute_relay(false), ..droplets },
                Load { raw_bytes, relay_bytes: compute_relay(true), is_undialable_only: true, ..droplets },
            ];
            find_least_time_s(|time_s| {
                loads.iter().all(|load| self.can_carry(cut, load, first_start_s, last_start_s + time_s))
            })
        })
    }

    /// Returns the new blocks that honest uplinks carry to honest stored nodes, each up to what it did download.
    fn compute_relay_bytes(&self, start_s: f64, end_s: f64, is_undialable_only: bool) -> f64 {
        let followers =
            self.followers.iter().filter(|(node, _)| !(is_undialable_only && node.plan.group.inbound));
        let bytes: f64 = followers
            .map(|(node, rate)| rate.get_bytes(start_s, end_s).min(node.totals.downloaded_bytes as f64))
            .sum();
        (bytes - self.outside_relay_bytes_per_s * (end_s - start_s)).max(0.0)
    }

    fn can_carry(&self, cut: &Cut, load: &Load, start_s: f64, end_s: f64) -> bool {
        let (mut supply_bytes, mut slice_id, mut unsent_slice_bytes) = (0.0, None, 0.0);
        for (source @ Source { plan, uplink, liar_relay, .. }, &max_bytes) in
            self.sources.iter().zip(&cut.max_bytes)
        {
            // The holders of one slice id have the same droplets.
            if plan.slice_id != slice_id {
                (slice_id, unsent_slice_bytes) = (plan.slice_id, load.slice_bytes);
            }
            let uplink_bytes =
                (uplink.get_bytes(start_s, end_s) - liar_relay.get_bytes(start_s, end_s)).max(0.0);
            let can_relay =
                plan.group.is_honest() && (source.can_reach_undialable || !load.is_undialable_only);
            let relay_bytes = if can_relay { uplink_bytes.min(load.relay_bytes) } else { 0.0 };
            let mut joiner_bytes = max_bytes.min(uplink_bytes - relay_bytes);
            if !(cut.has_forwarding && plan.group.is_joiner() || plan.group.is_archive()) {
                let has_old_tail = plan.group.is_joiner() && plan.held_block_count > 0;
                let raw_bytes = if has_old_tail { joiner_bytes } else { joiner_bytes.min(load.raw_bytes) };
                let droplet_bytes = (joiner_bytes - raw_bytes).min(unsent_slice_bytes);
                unsent_slice_bytes -= droplet_bytes;
                joiner_bytes = raw_bytes + droplet_bytes;
            }
            supply_bytes += relay_bytes + joiner_bytes;
        }
        supply_bytes * (1.0 + 1e-9) >= load.coded_bytes + load.raw_bytes + load.relay_bytes
    }
}

/// Bytes that have to cross the uplinks, summed over the receivers.
#[derive(Clone, Copy)]
struct Load {
    coded_bytes: f64,
    /// The most of `coded_bytes` that the holders of one slice id have.
    slice_bytes: f64,
    raw_bytes: f64,
    relay_bytes: f64,
    /// Whether `relay_bytes` go to undialable nodes only.
    is_undialable_only: bool,
}

/// Returns whether the scenario allows a connection between two nodes, whichever of them dials.
fn can_connect(first: &NodePlan, second: &NodePlan) -> bool {
    (first.group.inbound || second.group.inbound || first.profile.can_punch_hole(second.profile.address))
        && first.name != second.name
}

fn get_start_s(plan: &NodePlan) -> f64 {
    plan.start_s.unwrap_or(0.0)
}

fn collect_ips(nodes: &[&FinishedNode]) -> BTreeSet<IpAddr> {
    nodes.iter().map(|node| node.plan.profile.address.ip()).collect()
}

/// The ledger grows while joiners download. Returns the least time that suffices for the demand of that time.
fn find_fixed_point(compute_time_s: impl Fn(f64) -> Option<f64>) -> Option<f64> {
    let mut elapsed_s = 0.0;
    loop {
        let time_s = compute_time_s(elapsed_s)?;
        if time_s <= elapsed_s * (1.0 + RELATIVE_PRECISION) {
            return Some(time_s);
        }
        elapsed_s = time_s;
    }
}

/// Bisects for the time from which `is_sufficient` holds, and rounds down.
fn find_least_time_s(is_sufficient: impl Fn(f64) -> bool) -> Option<f64> {
    let (mut low_s, mut high_s) = TIME_BOUNDS_S;
    if is_sufficient(low_s) {
        return Some(0.0);
    }
    while high_s > low_s * (1.0 + RELATIVE_PRECISION) {
        let middle_s = (low_s * high_s).sqrt();
        *(if is_sufficient(middle_s) { &mut high_s } else { &mut low_s }) = middle_s;
    }
    is_sufficient(high_s).then_some(low_s)
}
