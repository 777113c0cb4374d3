//! Plans the requests for headers below an anchor: a block whose id is known although its header is missing.
//!
//! Such headers are fetched twice. The first pass descends from the anchor, so each response is proven true or false on
//! arrival, and leaves an anchor at each checkpoint. The second is ordinary header sync. See `journal/pinned-block.md`.

use std::collections::BTreeMap;
use std::ops::Range;

use cistern_ledger::CHECKPOINT_INTERVAL;
use rangemap::RangeSet;

use crate::state::fetcher::Fetcher;
use crate::state::node::NodeState;
use crate::wire::ids::ConnectionId;

/// A response that the payload limit truncates links nothing, so this leaves 4 KiB for each header.
const RANGE_LENGTH: u64 = 4 * CHECKPOINT_INTERVAL;
const WINDOW_LENGTH: u64 = 32 * RANGE_LENGTH;

/// Returns the height of the lowest anchor.
pub(super) fn get_anchor_height(node: &NodeState) -> Option<u64> {
    node.local.get_inventory().anchor_height.filter(|&height| height >= node.local.get_next_height())
}

/// Returns the height of the lowest anchor, if the next interval of headers does not reach it.
pub(super) fn get_distant_anchor_height(node: &NodeState) -> Option<u64> {
    get_anchor_height(node).filter(|height| height - node.local.get_next_height() >= CHECKPOINT_INTERVAL)
}

/// Appends the anchor that header sync awaits, if there is one, to the `reason` for which the node is not ready.
pub(super) fn append_anchor_cause(node: &NodeState, reason: String) -> String {
    let Some(height) = get_anchor_height(node) else { return reason };
    format!(
        "{reason}; the headers must link to a pinned or previously stored block, so the node needs a peer, a POST or an \
         import with the block at height {height} of that branch"
    )
}

/// A response ends with a certificate, so only a request through a checkpoint is sure to return `height`.
fn get_request_end(height: u64) -> u64 {
    height.checked_next_multiple_of(CHECKPOINT_INTERVAL).map_or(u64::MAX, |checkpoint| checkpoint + 1)
}

/// Returns the highest range to request between `next_height` and `anchor_height` that is not `covered`. The window of
/// requests has at most `max_height_count` heights, but at least one range.
pub(super) fn find_descending_range(
    next_height: u64,
    anchor_height: u64,
    max_height_count: u64,
    covered: &RangeSet<u64>,
) -> Option<Range<u64>> {
    let window_length = (max_height_count / RANGE_LENGTH * RANGE_LENGTH).clamp(RANGE_LENGTH, WINDOW_LENGTH);
    let window_start = get_request_end(anchor_height).saturating_sub(window_length).max(next_height);
    let gap = covered.gaps(&(window_start..anchor_height.saturating_add(1))).last()?;
    let end = get_request_end(gap.end - 1);
    Some(end.saturating_sub(RANGE_LENGTH).max(gap.start)..end)
}

/// The peers of which a response has ended below the anchor, each with the length of the next range that it is asked for.
/// Either their headers are very large or they stall, so no other request waits for them.
#[derive(Debug, Default)]
pub(super) struct TruncatingPeers(BTreeMap<ConnectionId, u64>);

impl TruncatingPeers {
    pub(super) fn contains(&self, connection: ConnectionId) -> bool {
        self.0.contains_key(&connection)
    }

    /// Records that `source` has sent no header at `anchor_height`, although its request included that.
    pub(super) fn record_truncation(&mut self, fetcher: &Fetcher, source: ConnectionId, anchor_height: u64) {
        self.0.retain(|&connection, _| fetcher.peers.get(connection).is_some());
        // A hedge can go to a peer whose chain ends earlier.
        if fetcher.peers.get(source).is_some_and(|peer| peer.get_next_height() > anchor_height) {
            let length = self.0.entry(source).or_insert(RANGE_LENGTH);
            *length = length.div_ceil(2);
        }
    }

    /// Returns the range with `anchor_height` that `connection` is asked for.
    pub(super) fn get_range(
        &self,
        connection: ConnectionId,
        next_height: u64,
        anchor_height: u64,
    ) -> Range<u64> {
        let length = self.0.get(&connection).copied().unwrap_or(RANGE_LENGTH);
        anchor_height.saturating_sub(length - 1).max(next_height)..get_request_end(anchor_height)
    }
}
