//! The best holder of each droplet of one epoch, connected or not, and what a request to it is expected to cost.

use std::net::SocketAddr;

use cistern_code::{DropletId, SLICE_DROPLET_COUNT, SliceId};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::fetch::LAG_MARGIN_S;
use crate::peers::Peering;
use crate::state::fetcher::Fetcher;
use crate::state::node::NodeState;

/// The cost of one droplet's bytes. The other costs are in the same unit.
const DROPLET_COST: f64 = 10.0;
/// The cost of waiting for one typical latency.
const DELAY_COST: f64 = 4.0;
/// The expected requests for a droplet whose holder has sent nothing verified yet. Each failure adds one.
const UNPROVEN_ATTEMPT_COUNT: f64 = 1.2;
/// The same for a read that has taken `URGENT_AGE_LATENCIES` typical latencies or whose holders are congested.
const URGENT_ATTEMPT_COUNT: f64 = 2.2;
const URGENT_AGE_LATENCIES: f64 = 2.0;
/// A plan omits a holder whose dial has taken both this long and this many typical latencies.
const MIN_DIAL_TIMEOUT_S: f64 = 2.0;
const DIAL_TIMEOUT_LATENCIES: f64 = 4.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Holder {
    pub(super) cost: u32,
    /// `None` for the node itself.
    pub(super) address: Option<SocketAddr>,
    pub(super) needs_dial: bool,
}

pub(super) struct HolderTable {
    pub(super) slices: FxHashMap<SliceId, Holder>,
    pub(super) repair_droplets: FxHashMap<DropletId, Holder>,
    pub(super) typical_latency_s: f64,
    pub(super) is_congested: bool,
    unproven_attempt_count: f64,
}

impl HolderTable {
    /// `age_s` is the time that the oldest read has taken so far.
    pub(super) fn new(
        node: &NodeState,
        peering: &Peering,
        fetcher: &Fetcher,
        epoch: u64,
        symbol_bytes: u64,
        age_s: f64,
    ) -> Self {
        let now = node.get_time();
        let typical_latency_s = fetcher.peers.typical.get_latency_s(symbol_bytes) + LAG_MARGIN_S;
        let is_congested = are_holders_congested(fetcher);
        let mut table = Self {
            slices: FxHashMap::default(),
            repair_droplets: FxHashMap::default(),
            typical_latency_s,
            is_congested,
            unproven_attempt_count: if age_s > URGENT_AGE_LATENCIES * typical_latency_s || is_congested {
                URGENT_ATTEMPT_COUNT
            } else {
                UNPROVEN_ATTEMPT_COUNT
            },
        };
        let (mut announced_keys, mut announced_addresses) = (FxHashSet::default(), FxHashSet::default());
        for (connection, peer) in fetcher.peers.iter().filter(|(_, peer)| peer.announcement.clock_unix_ms > 0)
        {
            announced_keys.insert(peer.info.key);
            announced_addresses.insert(peer.info.address);
            if peer.has_slice(epoch) && peer.is_responsive(now) {
                // Reads ask a peer so seldom that its speed has usually expired.
                let finish_s =
                    fetcher.peers.estimate_wait_s(now, peer, symbol_bytes).max(peer.last_latency_s);
                let cost = table.compute_request_cost(
                    finish_s,
                    !peer.is_on_probation(),
                    peer.get_suspicion() + peer.busy_count,
                );
                let holder = Holder { cost, address: Some(peer.info.address), needs_dial: false };
                table.add_holder(peer.announcement.slice, holder);
                let droplets = fetcher.repair_lists.get_droplets(epoch, connection);
                table.repair_droplets.extend(droplets.iter().map(|&droplet| (droplet, holder)));
            }
        }
        // A silent host takes 15 s to fail a dial, and is then dialed again. A plan that waits for it never fails.
        let dial_timeout_s = MIN_DIAL_TIMEOUT_S.max(DIAL_TIMEOUT_LATENCIES * typical_latency_s);
        for known in peering.iter_known_holders(node.now) {
            if !announced_keys.contains(&known.key)
                && !announced_addresses.contains(&known.address)
                && known.slice < node.config.coding.slice_count
                && (known.failure_count == 0
                    || known.first_dial_time.is_some_and(|time| time.as_secs_f64() < dial_timeout_s))
            {
                // A handshake takes about half as long as a droplet.
                let finish_s = typical_latency_s * if known.is_dialing { 1.3 } else { 1.6 };
                let cost = table.compute_request_cost(finish_s, false, known.failure_count);
                table
                    .add_holder(known.slice, Holder { cost, address: Some(known.address), needs_dial: true });
            }
        }
        if node.local.has_slice(epoch) {
            table.add_holder(node.slice, Holder { cost: 1, address: None, needs_dial: false });
        }
        table
    }

    pub(super) fn get_holder(&self, droplet: DropletId) -> Option<Holder> {
        let is_repair = droplet.slot >= SLICE_DROPLET_COUNT;
        if is_repair { self.repair_droplets.get(&droplet) } else { self.slices.get(&droplet.slice) }.copied()
    }

    /// The cost of waiting `time_s` for a droplet. A plan sums its costs but ends with its slowest droplet, so
    /// the cost is convex.
    pub(super) fn compute_delay_cost(&self, time_s: f64) -> f64 {
        DELAY_COST * (time_s / self.typical_latency_s).powi(2)
    }

    fn compute_request_cost(&self, finish_s: f64, is_proven: bool, failure_count: u32) -> u32 {
        let attempt_count =
            if is_proven { 1.0 } else { self.unproven_attempt_count } + f64::from(failure_count);
        (attempt_count * DROPLET_COST + self.compute_delay_cost(attempt_count * finish_s)) as u32
    }

    fn add_holder(&mut self, slice: SliceId, holder: Holder) {
        self.slices.entry(slice).and_modify(|best| *best = holder.min(*best)).or_insert(holder);
    }
}

/// Whether joiners fill the holders' uplinks, while this node's link has room.
pub(super) fn are_holders_congested(fetcher: &Fetcher) -> bool {
    fetcher.peers.are_loaded() && !fetcher.requests.is_link_limited()
}
