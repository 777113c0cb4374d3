//! The parts of sealed epochs that a node fetches from a leaving peer. `Retention` selects the whole ones.

use std::ops::Range;

use crate::peers::{DRAIN_CAPABILITY, Peering};
use crate::ranges::subtract_ranges;
use crate::state::config::Role;
use crate::state::fetcher::Fetcher;
use crate::state::node::NodeState;
use crate::sync::raw_budget::has_too_few_holders;

/// The most epochs whose holders one call counts. The others follow as these are stored.
const MAX_COUNTED_EPOCH_COUNT: usize = 4;

/// Returns the missing heights that leaving peers offer of epochs that they hold only in part.
///
/// Such a part is deleted only once its epoch is rebuilt and proven. A liar must not plant one, so the known peers must
/// be too few to save the epoch, in which case the node would also fetch all of it.
pub(crate) fn list_handover_heights(
    node: &NodeState,
    peering: &Peering,
    fetcher: &Fetcher,
) -> Vec<Range<u64>> {
    let (local, inventory) = (&node.local, node.local.get_inventory());
    if local.role != Role::Full
        || inventory.spare_epoch_count == Some(0)
        || peering.is_leaving()
        || !peering.has_finished_discovery()
    {
        return Vec::new();
    }
    let leaving_peers = fetcher.peers.iter().filter(|&(connection, peer)| {
        peering.has_capability(connection, DRAIN_CAPABILITY) && !peer.info.is_introduced && !peer.is_suspect()
    });
    let parts = leaving_peers.flat_map(|(_, peer)| {
        let missing_heights = subtract_ranges(&peer.unsaved_heights, &inventory.raw_heights);
        // Only the first and the last epoch of a run can be partial.
        let edges =
            missing_heights.into_iter().flat_map(|run| [(run.start, run.clone()), (run.end - 1, run)]);
        edges.filter_map(|(height, run)| {
            let (epoch, heights) =
                local.get_epoch(local.find_epoch(height)).map(|epoch| (epoch.index, epoch.get_heights()))?;
            let is_partial = peer.unsaved_heights.gaps(&heights).next().is_some();
            is_partial.then(|| (epoch, run.start.max(heights.start)..run.end.min(heights.end)))
        })
    });
    let mut parts = Vec::from_iter(parts);
    if parts.is_empty() {
        return Vec::new();
    }
    let exempt_epochs = node.list_exempt_epochs();
    parts.retain(|(epoch, _)| local.has_slice(*epoch) && !exempt_epochs.contains(epoch));
    parts.sort_unstable_by_key(|(epoch, heights)| (*epoch, heights.start));
    let groups = parts.chunk_by(|left, right| left.0 == right.0).take(MAX_COUNTED_EPOCH_COUNT);
    let unsaved_parts =
        groups.filter(|group| has_too_few_holders(node, peering, fetcher, group[0].0)).flatten();
    rangemap::RangeSet::from_iter(unsaved_parts.map(|(_, heights)| heights.clone())).into_iter().collect()
}
