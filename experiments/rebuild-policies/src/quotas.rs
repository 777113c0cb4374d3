//! Plans the whole rest of an epoch so that each peer supplies droplets in proportion to its measured rate.
//!
//! The plan is a peel that always takes the singleton whose holder would finish it first, given the droplets
//! already assigned to that holder. A fast peer thus supplies every droplet of its slice that is still useful,
//! whatever the degree, and a slow one only what the others cannot.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use cistern_code::{DropletIndex, PeelGraph};
use cistern_protocol::{ConnectionId, RatedOffer};

/// Plans for time alone.
pub fn plan_quotas(graph: PeelGraph, offers: &[RatedOffer]) -> Vec<Option<DropletIndex>> {
    plan_peel(graph, offers, f64::INFINITY)
}

/// Reserves only the symbols that the fastest quarter of the offers resolve. Any free peer may take the others.
pub fn plan_fast_quotas(graph: PeelGraph, offers: &[RatedOffer]) -> Vec<Option<DropletIndex>> {
    let mut times_s = Vec::from_iter(offers.iter().map(|offer| offer.service_time_s));
    times_s.sort_by(f64::total_cmp);
    plan_peel(graph, offers, times_s.get(times_s.len() / 4).copied().unwrap_or(0.0))
}

fn plan_peel(
    mut graph: PeelGraph,
    offers: &[RatedOffer],
    max_reserved_time_s: f64,
) -> Vec<Option<DropletIndex>> {
    let mut offers_by_droplet = vec![Vec::new(); graph.get_droplet_count()];
    offers
        .iter()
        .enumerate()
        .for_each(|(index, offer)| offers_by_droplet[offer.droplet as usize].push(index));
    let mut assigned_counts = BTreeMap::<ConnectionId, u32>::new();
    let mut singletons = Vec::from_iter(offers.iter().map(|offer| offer.droplet));
    singletons.dedup();
    // Entries are (finish time in microseconds, degree, offer). An outdated time is corrected when it is popped.
    let mut ripple = BinaryHeap::new();
    let mut plan = Vec::new();
    loop {
        for droplet in singletons.drain(..).filter(|&droplet| graph.get_singleton(droplet).is_some()) {
            let degree = graph.get_neighbors(droplet).len();
            ripple
                .extend(offers_by_droplet[droplet as usize].iter().map(|&index| Reverse((0, degree, index))));
        }
        let Some(Reverse((queued_finish_us, degree, index))) = ripple.pop() else { return plan };
        let RatedOffer { droplet, holder, service_time_s } = offers[index];
        let Some(symbol) = graph.get_singleton(droplet) else { continue };
        let assigned_count = assigned_counts.entry(holder).or_default();
        let finish_us = (f64::from(*assigned_count + 1) * service_time_s * 1e6) as u64;
        if finish_us > queued_finish_us {
            ripple.push(Reverse((finish_us, degree, index)));
            continue;
        }
        *assigned_count += 1;
        graph.mark_known(symbol, |droplet| singletons.push(droplet));
        plan.resize(plan.len().max(usize::from(symbol) + 1), None);
        plan[usize::from(symbol)] = (service_time_s <= max_reserved_time_s).then_some(droplet);
    }
}
