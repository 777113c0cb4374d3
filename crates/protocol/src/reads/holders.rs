//! The best source of each slice, connected or not, and what a droplet from it is expected to cost.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use cistern_code::SliceId;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::context::Context;
use crate::ids::ConnectionId;

/// The cost of one droplet's bytes. The other costs are in the same unit.
pub(super) const DROPLET_COST: u32 = 10;
/// The expected waste of asking a peer that has never sent a verified droplet, of which a third may lie.
const UNPROVEN_COST: u32 = 4;
/// The delay, in typical latencies, that each recorded failure adds to a holder's estimate.
const FAILURE_DELAY: f64 = 6.0;
/// Bounds the penalty, so that a holder that has recovered is used again after a few verified droplets.
const MAX_FAILURE_COUNT: u32 = 4;
const MAX_HISTORY_COUNT: usize = 8192;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Holder {
    Own,
    Connected(ConnectionId),
    /// An address from the address book, which must be dialed first.
    Known(SocketAddr),
}

#[derive(Clone, Copy, Debug, Default)]
struct HolderRecord {
    is_proven: bool,
    failure_count: u32,
}

/// How holders have answered reads. It is indexed by address, so that it outlasts their connections.
#[derive(Debug, Default)]
pub(super) struct HolderHistory(FxHashMap<SocketAddr, HolderRecord>);

impl HolderHistory {
    pub(super) fn record_success(&mut self, address: SocketAddr) {
        let record = self.get_record_mut(address);
        *record = HolderRecord { is_proven: true, failure_count: record.failure_count.saturating_sub(1) };
    }

    pub(super) fn record_failure(&mut self, address: SocketAddr) {
        let record = self.get_record_mut(address);
        record.failure_count = (record.failure_count + 1).min(MAX_FAILURE_COUNT);
    }

    fn get_record_mut(&mut self, address: SocketAddr) -> &mut HolderRecord {
        if self.0.len() >= MAX_HISTORY_COUNT {
            self.0.clear();
        }
        self.0.entry(address).or_default()
    }

    fn get_record(&self, address: SocketAddr) -> HolderRecord {
        self.0.get(&address).copied().unwrap_or_default()
    }
}

/// The cheapest holder of each slice of one epoch, with the cost of one droplet.
pub(super) type HolderTable = BTreeMap<SliceId, (u32, Holder)>;

/// Lists the holders of `epoch`. `delay_cost` is the cost of waiting for one typical latency.
pub(super) fn list_holders(
    context: &Context,
    history: &HolderHistory,
    epoch: u64,
    symbol_bytes: u64,
    delay_cost: f64,
) -> HolderTable {
    let mut table = HolderTable::new();
    let mut add_holder = |slice, holder, record: HolderRecord, delay: f64| {
        let delay = delay + f64::from(!record.is_proven) + FAILURE_DELAY * f64::from(record.failure_count);
        let cost = (DROPLET_COST + UNPROVEN_COST * u32::from(!record.is_proven))
            .saturating_add((delay_cost * delay) as u32);
        let best = table.entry(slice).or_insert((cost, holder));
        *best = (*best).min((cost, holder));
    };
    let typical_latency_s = context.peers.typical.get_latency_s(symbol_bytes);
    let (mut announced_keys, mut announced_addresses) = (FxHashSet::default(), FxHashSet::default());
    for (connection, peer) in context.peers.iter().filter(|(_, peer)| peer.announcement.clock_unix_ms > 0) {
        announced_keys.insert(peer.info.key);
        announced_addresses.insert(peer.info.address);
        if peer.has_slice(epoch) && peer.is_responsive(context.get_time()) {
            let mut record = history.get_record(peer.info.address);
            record.is_proven |= !peer.is_on_probation();
            record.failure_count = record.failure_count.max(peer.get_suspicion());
            let latency_s = peer.estimate_finish_s(context.get_time(), symbol_bytes);
            add_holder(
                peer.announcement.slice,
                Holder::Connected(connection),
                record,
                latency_s / typical_latency_s,
            );
        }
    }
    for known in context.peering.iter_known_holders(context.now) {
        if !announced_keys.contains(&known.key)
            && !announced_addresses.contains(&known.address)
            && known.slice < context.config.coding.slice_count
        {
            let mut record = history.get_record(known.address);
            record.failure_count += known.failure_count;
            // A handshake takes about as long as a droplet.
            let delay = if known.is_dialing { 1.5 } else { 2.0 };
            add_holder(known.slice, Holder::Known(known.address), record, delay);
        }
    }
    if context.local.has_slice(epoch) {
        table.insert(context.slice, (1, Holder::Own));
    }
    table
}
