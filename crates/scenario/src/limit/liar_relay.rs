//! The uplink that liars take by following the chain.

use std::collections::BTreeMap;
use std::net::IpAddr;

use super::FinishedRun;
use crate::link_log::RelayPayload;

/// What one honest node relayed to liars, as times in seconds with the total bytes up to each.
#[derive(Default)]
pub(super) struct LiarRelay(Vec<(f64, f64)>);

impl LiarRelay {
    pub(super) fn get_bytes(&self, start_s: f64, end_s: f64) -> f64 {
        let get_total_bytes = |until_s| {
            let count = self.0.partition_point(|&(time_s, _)| time_s <= until_s);
            self.0[..count].last().map_or(0.0, |&(_, total_bytes)| total_bytes)
        };
        get_total_bytes(end_s) - get_total_bytes(start_s)
    }
}

/// Returns the relay that liars did take from each honest node. At no time does a liar count for more than one copy
/// of the ledger's growth. Nodes that share an IP address are left out, since the log cannot tell them apart.
pub(super) fn collect_liar_relay(run: &FinishedRun, growth_bytes_per_s: f64) -> BTreeMap<IpAddr, LiarRelay> {
    let mut relays = BTreeMap::<IpAddr, Option<LiarRelay>>::new();
    for plan in run.plans {
        let entry = relays.entry(plan.profile.address.ip());
        entry.and_modify(|relay| *relay = None).or_insert(plan.group.is_honest().then(LiarRelay::default));
    }
    for history in run.link_log.0.values() {
        let mut taken_bytes = 0.0;
        for &RelayPayload { sender, time_s, byte_count } in &history.relay_payloads {
            if let Some(Some(relay)) = relays.get_mut(&sender) {
                let counted_bytes = (growth_bytes_per_s * time_s - taken_bytes).clamp(0.0, byte_count as f64);
                taken_bytes += counted_bytes;
                relay.0.push((time_s, counted_bytes));
            }
        }
    }
    for LiarRelay(entries) in relays.values_mut().flatten() {
        entries.sort_by(|left, right| left.0.total_cmp(&right.0));
        (1..entries.len()).for_each(|index| entries[index].1 += entries[index - 1].1);
    }
    relays.into_iter().filter_map(|(ip, relay)| Some((ip, relay?))).collect()
}
