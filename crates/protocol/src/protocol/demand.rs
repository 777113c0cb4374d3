//! How many peers the node needs, and which of them to replace.

use std::time::Duration;

use crate::fetch::Peer;
use crate::history::availability::may_lack_full_peer;
use crate::peers::Demand;
use crate::peers::Peering;
use crate::saved_rule::get_checked_holder_count;
use crate::state::fetcher::Fetcher;
use crate::state::node::NodeState;
use crate::wire::event::Actions;
use crate::wire::message::Load;

/// The outbound connections of a node that looks for a newer tip or a missing body.
const SEARCH_OUTBOUND_COUNT: usize = 24;
/// Those of a node that draws successors. With a third dissenting, a conclusive draw takes about 96 peers.
const SUCCESSOR_DRAW_OUTBOUND_COUNT: usize = 128;
const MAX_SUCCESSOR_DRAW_OUTBOUND_COUNT: usize = 512;
/// Those of a node that has capacity to spare and cannot be dialed by the peers that need it.
const RELAY_OUTBOUND_COUNT: usize = 32;
/// A follower that has this many headers past its gapless bodies counts as lagging for `LAG_HOLD_TIME`.
const MIN_LAG_BLOCK_COUNT: u64 = 2;
const LAG_HOLD_TIME: Duration = Duration::from_secs(120);
const REPLACEMENT_INTERVAL: Duration = Duration::from_secs(1);
/// One connection in this many is replaced in each interval.
const CONNECTIONS_PER_REPLACEMENT: usize = 24;
/// The same for the storage nodes in a search for a body. They keep no unsealed one.
const STORAGE_PEERS_PER_REPLACEMENT: usize = 4;

/// The least outbound connections of a rebuild: enough for low degrees with a third of them lying.
const MIN_REBUILD_OUTBOUND_COUNT: usize = 400;
/// The same for epochs that peers keep in their raw windows, of which any one has every byte.
const MIN_WINDOW_OUTBOUND_COUNT: usize = 48;
/// The least number of undialable holders that a rebuild seeks.
const MIN_REBUILD_INTRODUCED_COUNT: usize = 64;
/// A holder that has this many headers past its gapless bodies takes no further joiner. Readiness allows twice as many.
const MAX_OFFERING_LAG_BLOCK_COUNT: u64 = 10;
/// Where inbound slots are scarce, a rebuild keeps one outbound connection for this many symbols of an epoch. Those
/// slices would complete a peel, and spent ones are replaced. While its peers stay full, it yields up to half of them.
const SYMBOLS_PER_SCARCE_SLOT: usize = 8;
/// A dialable joiner that has fewer other joiners as peers seeks them through introducers.
const MIN_PARTNER_COUNT: usize = 12;
/// Slots count as scarce until the holders have not been loaded for this long.
const SCARCITY_HOLD_TIME: Duration = Duration::from_secs(10);
/// A peer that gets no request for this long, while the peers limit a rebuild, has no useful droplet.
const SPENT_PEER_TIMEOUT: Duration = Duration::from_secs(5);
/// One scarce slot in this many is released in each interval.
const SLOTS_PER_RELEASE: usize = 64;
/// A rebuild keeps this many connections for each peer that is sending, so that it can leave out the slow ones.
const CONNECTIONS_PER_SENDER: u64 = 3;
/// Each connection beyond the least needs this many droplets that remain to be fetched. It costs about as many
/// packets as four droplets (journal/scale-runs.md).
const DROPLETS_PER_CONNECTION: u64 = 32;

/// What the node needs peers for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum PeerNeed {
    /// Only new blocks, which the current peers supply.
    Following,
    /// More sources of new bodies, which the current peers supply too slowly.
    Lagging,
    /// Clients for an idle uplink, while history fills those of its peers.
    Relaying,
    /// The old bodies that remain after a rebuild, for which other joiners compete.
    CatchingUp,
    /// A newer tip or a raw body that the current peers lack.
    Searching { lacks_body: bool },
    /// Enough dialed peers for a conclusive draw of successors, which count only while they are connected.
    DrawingSuccessors { absent_count: usize },
    /// Only the visits of an audit, a repair or a fetch of certificate shards.
    Visiting,
    /// Holders of this epoch that are connected at the same time, to complete it or for a backlog of certificate shards.
    Checking { epoch: u64 },
    /// Holders of this epoch's slices and of later ones, to rebuild them.
    Rebuilding { epoch: u64, is_stalled: bool, is_peer_limited: bool, is_from_window: bool },
}

impl PeerNeed {
    /// Whether the outbound target takes all sockets of a tour.
    pub(crate) fn has_large_target(self) -> bool {
        matches!(self, Self::DrawingSuccessors { .. } | Self::Checking { .. } | Self::Rebuilding { .. })
    }

    pub(crate) fn is_joining(self) -> bool {
        matches!(self, Self::Rebuilding { .. } | Self::CatchingUp)
    }

    /// The epoch of a rebuild that has fewer sockets than it could use.
    pub(crate) fn find_limited_epoch(self, node: &NodeState) -> Option<u64> {
        let Self::Rebuilding { epoch, is_from_window: false, .. } = self else { return None };
        (node.config.peering.max_outbound_count < MIN_REBUILD_OUTBOUND_COUNT).then_some(epoch)
    }

    fn is_following(self) -> bool {
        matches!(self, Self::Following | Self::Visiting | Self::Lagging | Self::Relaying)
    }
}

#[derive(Debug, Default)]
pub(crate) struct PeerDemand {
    replace_at: Duration,
    lagging_until: Duration,
    /// The most connections that the current rebuild could use.
    rebuild_outbound_count: usize,
    rebuild_introduced_count: usize,
    /// Until this time, the rebuild competes with other joiners for inbound slots.
    scarce_until: Duration,
    /// The intervals of that competition in which its peers were still full.
    yielded_slot_count: usize,
}

impl PeerDemand {
    pub(crate) fn is_lagging(&self, node: &NodeState) -> bool {
        node.get_time() < self.lagging_until
    }

    pub(crate) fn poll(
        &mut self,
        node: &NodeState,
        peering: &mut Peering,
        fetcher: &Fetcher,
        actions: &mut Actions,
        need: PeerNeed,
        is_uplink_full: bool,
    ) {
        if node.local.get_first_missing_height() + MIN_LAG_BLOCK_COUNT <= node.local.get_next_height()
            && need.is_following()
        {
            self.lagging_until = node.get_time() + LAG_HOLD_TIME;
        }
        let (now, is_joiner) = (node.get_time(), need.is_joining());
        let has_spare_uplink = !is_uplink_full
            && node.local.get_next_height()
                < node.local.get_first_missing_height() + MAX_OFFERING_LAG_BLOCK_COUNT;
        let are_peers_loaded = if is_joiner { !fetcher.requests.is_link_limited() } else { has_spare_uplink }
            && are_drawn_peers_loaded(fetcher);
        // Liars can refuse a dial and announce a load, but are too few to be most of the dialed peers.
        if is_joiner
            && are_peers_loaded
            && (now < self.scarce_until || peering.are_peers_full(now) && are_most_drawn_peers_busy(fetcher))
        {
            self.scarce_until = now + SCARCITY_HOLD_TIME;
        }
        let are_slots_scarce = is_joiner && now < self.scarce_until;
        if !are_slots_scarce {
            self.yielded_slot_count = 0;
        } else if now >= self.replace_at && peering.are_peers_full(now) {
            self.yielded_slot_count += 1;
        }
        self.rebuild_outbound_count = match need {
            PeerNeed::Rebuilding { is_from_window: false, .. } if are_slots_scarce => {
                let count = (usize::from(node.config.coding.symbol_count) / SYMBOLS_PER_SCARCE_SLOT)
                    .min(MIN_REBUILD_OUTBOUND_COUNT);
                count.saturating_sub(self.yielded_slot_count).max(count / 2).max(MIN_WINDOW_OUTBOUND_COUNT)
            }
            PeerNeed::Rebuilding { .. } if are_slots_scarce => MIN_WINDOW_OUTBOUND_COUNT,
            PeerNeed::Rebuilding { epoch, is_from_window, .. } => {
                let min_count =
                    if is_from_window { MIN_WINDOW_OUTBOUND_COUNT } else { MIN_REBUILD_OUTBOUND_COUNT };
                count_useful_connections(node, fetcher, epoch, min_count).max(self.rebuild_outbound_count)
            }
            _ => 0,
        };
        let (outbound_count, is_short) = match need {
            PeerNeed::Following | PeerNeed::Visiting => (0, false),
            PeerNeed::Lagging => (SEARCH_OUTBOUND_COUNT, false),
            PeerNeed::Relaying => (RELAY_OUTBOUND_COUNT, false),
            PeerNeed::CatchingUp => (MIN_WINDOW_OUTBOUND_COUNT, false),
            PeerNeed::Searching { .. } => (SEARCH_OUTBOUND_COUNT, true),
            // Two further peers outweigh each one that has not answered.
            PeerNeed::DrawingSuccessors { absent_count } => (
                (SUCCESSOR_DRAW_OUTBOUND_COUNT + 2 * absent_count).min(MAX_SUCCESSOR_DRAW_OUTBOUND_COUNT),
                true,
            ),
            PeerNeed::Checking { .. } => (get_checked_holder_count(&node.config.coding), true),
            PeerNeed::Rebuilding { is_stalled, .. } => (self.rebuild_outbound_count, is_stalled),
        };
        self.rebuild_introduced_count = if is_joiner {
            (CONNECTIONS_PER_SENDER as usize * count_senders(node, fetcher, |peer| peer.info.is_introduced))
                .max(self.rebuild_introduced_count)
                .max(MIN_REBUILD_INTRODUCED_COUNT)
        } else {
            0
        };
        let lagging_count = if self.is_lagging(node) { SEARCH_OUTBOUND_COUNT } else { 0 };
        let seeks_full_node =
            need == PeerNeed::Searching { lacks_body: true } && may_lack_full_peer(peering, fetcher);
        peering.set_demand(Demand {
            seeks_full_node,
            outbound_count,
            introduced_count: self.rebuild_introduced_count.max(lagging_count),
            is_short,
            is_joiner,
            has_spare_uplink,
            are_peers_loaded,
            lacks_partners: is_joiner
                && are_peers_loaded
                && fetcher.peers.iter().filter(|(_, peer)| peer.is_syncing()).count() < MIN_PARTNER_COUNT,
        });
        if need.is_following() || node.get_time() < self.replace_at {
            return;
        }
        self.replace_at = node.get_time() + REPLACEMENT_INTERVAL;
        if is_joiner && peering.count_missing_introduced_peers(node.get_time()) == 0 {
            let useless = (fetcher.peers.iter())
                .filter(|(_, peer)| peer.info.is_introduced && !peer.is_syncing())
                .filter_map(|(connection, peer)| Some((connection, find_replacement_reason(peer, need)?)));
            for (connection, reason) in
                useless.take(MIN_REBUILD_INTRODUCED_COUNT / CONNECTIONS_PER_REPLACEMENT)
            {
                peering.drop_peer(node.now, connection, reason, actions);
            }
        }
        if are_slots_scarce && !is_short {
            return release_spent_peers(node, peering, fetcher, actions);
        }
        // Where joiners fill the servers, a substitute would only take from another joiner, and cost two handshakes.
        if is_joiner && !is_short && fetcher.peers.are_loaded() {
            return;
        }
        // A peer is dropped only to make room, so one that may still help is never lost for nothing.
        // While the current peers suffice, one that was tried before is no better than they are.
        let has_substitute = match need {
            _ if !is_short => peering.has_untried_address(),
            // A holder that was dropped may continue the peel now, and a dial may have failed for a local cause.
            PeerNeed::Rebuilding { .. } | PeerNeed::Checking { .. } => {
                peering.iter_unconnected_records().next().is_some()
            }
            _ => seeks_full_node || peering.has_undialed_addresses(node.now),
        };
        let connected_count = peering.get_outbound_count();
        // Many untried addresses cannot be dialed, so a peer that is only slow stays until all connections are in use.
        let min_percent = if is_short { 90 } else { 98 };
        if connected_count < outbound_count.min(peering.get_target_count()) * min_percent / 100
            || !has_substitute
        {
            return;
        }
        let outbound =
            || fetcher.peers.iter().filter(|&(id, peer)| peer.info.is_outbound && !peering.is_successor(id));
        let useless = outbound()
            .filter_map(|(connection, peer)| Some((connection, find_replacement_reason(peer, need)?)));
        let mut replaced = Vec::from_iter(useless);
        let mut peer_count = connected_count;
        if is_joiner {
            // A peer that is sending may have the droplet that ends a stall.
            replaced.sort_by_key(|&(id, _)| fetcher.peers.get(id).is_some_and(|peer| !peer.is_idle()));
            // A rebuild under a low connection limit must reach as many slices as any other.
            peer_count = peer_count.max(outbound_count);
        }
        let mut max_count = peer_count.div_ceil(CONNECTIONS_PER_REPLACEMENT);
        if seeks_full_node {
            let is_storage_peer = |id| fetcher.peers.get(id).is_some_and(|peer| peer.has_storage_role);
            replaced.sort_by_key(|&(id, _)| !is_storage_peer(id));
            let storage_count = replaced.partition_point(|&(id, _)| is_storage_peer(id));
            max_count = max_count.max(storage_count / STORAGE_PEERS_PER_REPLACEMENT);
        }
        replaced.truncate(max_count);
        // A peer that idles while the peers are the limit is too slow for every deadline.
        if matches!(need, PeerNeed::Rebuilding { is_stalled: false, is_peer_limited: true, .. })
            && replaced.is_empty()
        {
            let idle = outbound().filter(|(_, peer)| {
                peer.is_idle() && peer.speed.seconds_per_byte > fetcher.peers.typical.seconds_per_byte
            });
            let slowest = idle.max_by_key(|(_, peer)| peer.speed.seconds_per_byte.to_bits());
            replaced.extend(slowest.map(|(connection, _)| (connection, "is slow")));
        }
        for (connection, reason) in replaced {
            peering.drop_peer(node.now, connection, reason, actions);
        }
    }
}

/// Closes the outbound connections that have been idle longest, so that other joiners get their slots and this node
/// gets other slices.
fn release_spent_peers(node: &NodeState, peering: &mut Peering, fetcher: &Fetcher, actions: &mut Actions) {
    let (now, target_count) = (node.get_time(), peering.get_target_count());
    let release_count = (peering.get_outbound_count() + target_count.div_ceil(SLOTS_PER_RELEASE))
        .saturating_sub(target_count);
    let idle = (fetcher.peers.iter())
        .filter(|&(id, peer)| peer.info.is_outbound && peering.is_releasable(now, id))
        .filter_map(|(id, peer)| Some((peer.get_idle_start()?, id)));
    let mut spent = Vec::from_iter(idle.filter(|&(idle_start, _)| now >= idle_start + SPENT_PEER_TIMEOUT));
    spent.sort_unstable();
    for (_, connection) in spent.into_iter().take(release_count) {
        peering.release_peer(node.now, connection, actions);
    }
}

/// The link's window admits more senders only while they raise the rate, so the connections follow the senders.
/// Where joiners fill the servers, a further connection would only take from another joiner.
fn count_useful_connections(
    node: &NodeState,
    fetcher: &Fetcher,
    first_epoch: u64,
    min_count: usize,
) -> usize {
    let epoch_count = node.local.get_epoch_count().saturating_sub(first_epoch);
    let droplet_count = epoch_count * u64::from(node.config.coding.symbol_count);
    let max_count = MIN_REBUILD_OUTBOUND_COUNT as u64 + droplet_count / DROPLETS_PER_CONNECTION;
    if fetcher.requests.is_link_limited() || fetcher.peers.are_loaded() {
        return min_count;
    }
    let sender_count = count_senders(node, fetcher, |_| true) as u64;
    min_count.max((CONNECTIONS_PER_SENDER * sender_count).min(max_count) as usize)
}

fn count_senders(node: &NodeState, fetcher: &Fetcher, is_counted: impl Fn(&Peer) -> bool) -> usize {
    let senders =
        fetcher.peers.iter().filter(|(_, peer)| !peer.is_idle() && peer.is_reliable(node.get_time()));
    senders.filter(|(_, peer)| is_counted(peer)).count()
}

/// Other joiners do not count, since they never announce `Serving`.
pub(super) fn are_drawn_peers_loaded(fetcher: &Fetcher) -> bool {
    let outbound = fetcher.peers.iter().filter(|(_, peer)| peer.info.is_outbound && !peer.is_syncing());
    3 * outbound.clone().filter(|(_, peer)| peer.announcement.load == Load::Serving).count()
        > outbound.count()
}

fn are_most_drawn_peers_busy(fetcher: &Fetcher) -> bool {
    let outbound = fetcher.peers.iter().filter(|(_, peer)| peer.info.is_outbound);
    2 * outbound.clone().filter(|(_, peer)| peer.announcement.load != Load::Idle).count() > outbound.count()
}

fn find_replacement_reason(peer: &Peer, need: PeerNeed) -> Option<&'static str> {
    match need {
        PeerNeed::Searching { .. } if peer.is_idle() => Some("has no block that this node lacks"),
        _ if peer.is_suspect() => Some("failed to send data that it announced"),
        PeerNeed::Rebuilding { is_stalled: true, .. } => Some("has no droplet that continues the rebuild"),
        // Another joiner supplies symbols.
        PeerNeed::Rebuilding { .. } if peer.is_syncing() && !peer.is_on_probation() => None,
        PeerNeed::Checking { epoch } | PeerNeed::Rebuilding { epoch, .. } if !peer.has_slice(epoch) => {
            Some("holds no slice of the epoch in progress")
        }
        PeerNeed::Checking { .. } if peer.is_temporary => Some("is temporary and counts as no holder"),
        _ => None,
    }
}
