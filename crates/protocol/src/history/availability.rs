//! Decides when a block that the node needs is unavailable.
//!
//! Only time in which the node waits for peers counts. It does not while a consumer, memory or the disk keeps it
//! from requesting the block (`journal/fault-recovery.md`).

use std::ops::Range;
use std::time::Duration;

use cistern_code::{SLICE_DROPLET_COUNT, SliceId};
use rustc_hash::FxHashSet;

use crate::fetch::{MAX_TICK_GAP, Peer, Requester};
use crate::peers::Peering;
use crate::state::fetcher::Fetcher;
use crate::state::node::NodeState;
use crate::wire::message::MAX_NEW_BLOCK_COUNT;
use crate::wire::piece::PieceMask;

/// The time without progress after which a block with no potential source is unavailable.
pub(crate) const UNAVAILABLE_DELAY: Duration = Duration::from_secs(5);
/// The same while potential sources remain. Liars can supply claims and addresses without limit.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(60);
/// The same on a congested link, where no response ends before most of the window has arrived: 18 minutes for
/// 32 droplets of 256 KiB at 64 kbit/s.
const CONGESTED_TIMEOUT: Duration = Duration::from_hours(1);
/// A body is verified only when it is complete. This bounds the time for which its transfer defers the report to
/// 9 minutes for 2 MB.
const MAX_TRANSFER_SECONDS_PER_BYTE: f64 = 250e-6;

/// What the node is doing to get one block.
#[derive(Clone, Copy, Debug)]
pub(crate) enum FetchState {
    /// It has the block, or something other than the peers keeps it from requesting it.
    Idle,
    /// A request or a computation is in progress.
    Active,
    /// Its body is offered or requested. That is only a claim, so `verified_level` must rise within `timeout`.
    Offered { stall_time: Duration, timeout: Duration, verified_level: i64 },
    /// It has nothing to request, and has made no progress for at most `stall_time`.
    Stalled { stall_time: Duration, has_potential_source: bool },
    /// Like `Stalled` with a potential source, while the link is congested.
    Congested { stall_time: Duration },
}

impl FetchState {
    /// The state of a block toward which nothing was verified for `stall_time`, and whose body is not offered.
    pub(crate) fn new_stalled(
        node: &NodeState,
        fetcher: &Fetcher,
        stall_time: Duration,
        has_potential_source: bool,
    ) -> Self {
        if has_potential_source && fetcher.requests.link_state.is_congested(node.get_time()) {
            Self::Congested { stall_time }
        } else {
            Self::Stalled { stall_time, has_potential_source }
        }
    }

    /// The state of an offered body, whose epoch has gained no symbol for `stall_time`.
    pub(crate) fn new_offered(
        node: &NodeState,
        fetcher: &Fetcher,
        count_pieces: impl FnOnce(Range<u64>) -> u32,
        height: u64,
        stall_time: Duration,
    ) -> Self {
        // The body may wait behind any other, but new blocks would count as progress for ever.
        let heights = 0..node.local.get_next_height().saturating_sub(MAX_NEW_BLOCK_COUNT).max(height + 1);
        let gaps = node.local.get_inventory().raw_heights.gaps(&heights);
        let missing_count: u64 = gaps.map(|gap| gap.end - gap.start).sum();
        let verified_level =
            i64::from(count_pieces(heights)) - missing_count as i64 * i64::from(PieceMask::BITS);
        let request_bytes =
            fetcher.requests.iter_claims(Requester::Bodies).map(|claim| claim.byte_count).max();
        let request_timeout =
            fetcher.requests.get_progress_timeout(&fetcher.peers, request_bytes.unwrap_or(0));
        let transfers = fetcher.requests.iter_claims(Requester::Bodies).filter(|claim| {
            claim.has_started()
                && claim.estimate_duration_s() <= MAX_TRANSFER_SECONDS_PER_BYTE * claim.byte_count as f64
        });
        let transfer_s = transfers.map(|claim| claim.estimate_duration_s()).fold(0.0, f64::max);
        let timeout = if fetcher.requests.link_state.is_congested(node.get_time()) {
            CONGESTED_TIMEOUT
        } else {
            SEARCH_TIMEOUT + request_timeout.max(Duration::from_secs_f64(transfer_s))
        };
        Self::Offered { stall_time, timeout, verified_level }
    }
}

#[derive(Clone, Copy, Debug)]
struct Wait {
    height: u64,
    started_at: Duration,
    last_potential_source_at: Duration,
    /// When the state was last `Active`, or `verified_level` last rose.
    progress_at: Duration,
    verified_level: Option<i64>,
    updated_at: Duration,
    stall_time: Duration,
    is_unavailable: bool,
}

impl Wait {
    /// Removes a pause of the process before `now` from every timer.
    fn exclude_pause(mut self, now: Duration) -> Self {
        let pause_time = (now - self.updated_at).saturating_sub(MAX_TICK_GAP);
        if !pause_time.is_zero() {
            self.started_at = self.updated_at - self.stall_time + pause_time;
            self.last_potential_source_at += pause_time;
            self.progress_at += pause_time;
        }
        self
    }
}

/// Tracks the wait for the block at one cursor.
#[derive(Debug, Default)]
pub(crate) struct UnavailableWatch(Option<Wait>);

impl UnavailableWatch {
    pub(crate) fn update(&mut self, now: Duration, height: u64, state: FetchState) {
        let previous = self.0.filter(|wait| wait.height == height).map(|wait| wait.exclude_pause(now));
        let (mut progress_at, mut last_level) =
            previous.map_or((now, None), |wait| (wait.progress_at, wait.verified_level));
        let (stall_time, has_potential_source) = match state {
            FetchState::Idle => return self.0 = None,
            FetchState::Active => {
                progress_at = now;
                (Duration::ZERO, false)
            }
            FetchState::Offered { stall_time, timeout, verified_level } => {
                if last_level.replace(verified_level).is_some_and(|level| verified_level > level) {
                    progress_at = now;
                }
                let stall_time = stall_time.min(now - progress_at);
                (if stall_time >= timeout { stall_time } else { Duration::ZERO }, false)
            }
            FetchState::Stalled { stall_time, has_potential_source } => (stall_time, has_potential_source),
            FetchState::Congested { stall_time } => (stall_time, true),
        };
        let search_timeout =
            if matches!(state, FetchState::Congested { .. }) { CONGESTED_TIMEOUT } else { SEARCH_TIMEOUT };
        let started_at = previous.map_or(now, |wait| wait.started_at);
        let last_potential_source_at =
            previous.filter(|_| !has_potential_source).map_or(now, |wait| wait.last_potential_source_at);
        // `Duration::MAX` is a stall of unknown length.
        let stall_time = if stall_time == Duration::MAX { now - progress_at } else { stall_time };
        let stall_time = stall_time.min(now - started_at);
        let has_search_ended = previous.is_some_and(|wait| wait.is_unavailable)
            || now >= last_potential_source_at + UNAVAILABLE_DELAY
            || stall_time >= search_timeout;
        let is_unavailable = stall_time >= UNAVAILABLE_DELAY && has_search_ended;
        self.0 = Some(Wait {
            height,
            started_at,
            last_potential_source_at,
            progress_at,
            verified_level: last_level,
            updated_at: now,
            stall_time,
            is_unavailable,
        });
    }

    /// Whether the connected peers have not supplied the block, so that the node must search for others.
    pub(crate) fn is_stalled(&self) -> bool {
        self.0.is_some_and(|wait| wait.stall_time >= UNAVAILABLE_DELAY)
    }

    pub(crate) fn get_unavailable_height(&self) -> Option<u64> {
        self.0.filter(|wait| wait.is_unavailable).map(|wait| wait.height)
    }
}

/// Whether the connected peers claim the body at `height`, or as many droplets as its epoch has symbols.
pub(crate) fn is_claimed(node: &NodeState, fetcher: &Fetcher, height: u64) -> bool {
    is_claimed_with(node, fetcher, height, FxHashSet::default())
}

/// Like [`is_claimed`], with the further `slices` of peers that are not connected.
fn is_claimed_with(node: &NodeState, fetcher: &Fetcher, height: u64, mut slices: FxHashSet<SliceId>) -> bool {
    let (epoch, mut repair_droplet_count) = (node.local.find_epoch(height), 0);
    for (connection, peer) in fetcher.peers.iter() {
        if peer.announcement.raw_heights.contains(&height) {
            return true;
        }
        slices.extend(peer.has_slice(epoch).then_some(peer.announcement.slice));
        repair_droplet_count += fetcher.repair_lists.get_droplets(epoch, connection).len();
    }
    slices.len() * SLICE_DROPLET_COUNT as usize + repair_droplet_count
        >= node.config.coding.symbol_count.into()
}

/// Whether the block at `height` is claimed, or the holdings of some known peer are still unknown. A holder also counts
/// if a limit on connections at either end keeps it away.
pub(crate) fn has_potential_source(
    node: &NodeState,
    peering: &Peering,
    fetcher: &Fetcher,
    height: u64,
) -> bool {
    is_claimed(node, fetcher, height)
        || has_unknown_peer(peering, fetcher)
        || fetcher.requests.link_state.is_reconnecting(node.get_time())
        || match height < node.local.get_unsealed_heights().start {
            true => is_claimed_with(node, fetcher, height, list_absent_slices(node, peering, height)),
            false => may_lack_full_peer(peering, fetcher),
        }
}

/// Whether most outbound peers are storage nodes, which show nothing about an unsealed body, and further addresses are known.
pub(crate) fn may_lack_full_peer(peering: &Peering, fetcher: &Fetcher) -> bool {
    let outbound = fetcher.peers.iter().filter(|(_, peer)| peer.info.is_outbound);
    let storage_count = outbound.clone().filter(|(_, peer)| peer.has_storage_role).count();
    let outbound_count = outbound.count();
    2 * storage_count > outbound_count && peering.count_known_addresses() > outbound_count
}

/// Whether holders that are not connected may complete the rebuild of `epoch`.
pub(crate) fn has_absent_sources(node: &NodeState, peering: &Peering, fetcher: &Fetcher, epoch: u64) -> bool {
    let height = node.local.get_heights(epoch).start;
    let slices = list_absent_slices(node, peering, height);
    !slices.is_empty() && is_claimed_with(node, fetcher, height, slices)
}

fn list_absent_slices(node: &NodeState, peering: &Peering, height: u64) -> FxHashSet<SliceId> {
    let peers = peering.iter_reached_peers(node.now, node.local.find_epoch(height));
    let holders = peers.filter(|peer| peer.is_confirmed).map(|peer| peer.record);
    holders.chain(peering.iter_refusing_records(node.now)).map(|record| record.slice).collect()
}

/// Whether a peer is yet to be dialed, or to announce its holdings.
pub(crate) fn has_unknown_peer(peering: &Peering, fetcher: &Fetcher) -> bool {
    let is_unannounced = |peer: &Peer| peer.announcement.clock_unix_ms == 0;
    fetcher.peers.iter().any(|(_, peer)| is_unannounced(peer))
        || peering.has_untried_address()
        || peering.has_pending_first_attempt()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn search_timeout_starts_at_the_last_progress() {
        let create_offer = |verified_level| FetchState::Offered {
            stall_time: Duration::MAX,
            timeout: SEARCH_TIMEOUT,
            verified_level,
        };
        for is_offered in [false, true] {
            let mut watch = UnavailableWatch::default();
            let reported_at_s = (0..300).find(|&time_s| {
                let state = match time_s {
                    100.. => FetchState::Stalled { stall_time: Duration::MAX, has_potential_source: true },
                    _ if is_offered => create_offer(time_s as i64),
                    _ => FetchState::Active,
                };
                watch.update(Duration::from_secs(time_s), 0, state);
                watch.get_unavailable_height().is_some()
            });
            assert_eq!(reported_at_s, Some(99 + SEARCH_TIMEOUT.as_secs()), "{is_offered}");
        }
    }
}
