//! The parts of sealed epochs that a node fetches from a leaving peer. `Retention` selects the whole ones.

use std::ops::Range;

use rand::seq::IteratorRandom;

use crate::peers::{DRAIN_CAPABILITY, Peering};
use crate::ranges::subtract_ranges;
use crate::state::config::Role;
use crate::state::fetcher::Fetcher;
use crate::state::holders::has_too_few_holders;
use crate::state::node::NodeState;
use crate::witnesses::draw_by_subnet;

/// The most peers of which one call considers an epoch. Each takes a count of its holders.
const MAX_DRAWN_PEER_COUNT: usize = 4;

/// Returns the missing heights that leaving peers offer of epochs that they hold only in part.
///
/// Such a part is deleted only once its epoch is rebuilt and proven. A liar must not plant one, so the known peers must
/// be too few to save the epoch, in which case the node would also fetch all of it. The peers and their epochs are drawn,
/// so that no liar's offers displace the others.
pub(crate) fn list_handover_heights(
    node: &NodeState,
    peering: &Peering,
    fetcher: &mut Fetcher,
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
    let offers = leaving_peers.map(|(_, peer)| (peer.info.subnet, &peer.unsaved_heights));
    let mut parts = Vec::new();
    for offered_heights in draw_by_subnet(offers, &mut fetcher.rng).into_iter().take(MAX_DRAWN_PEER_COUNT) {
        let (missing_heights, exempt_epochs) =
            (subtract_ranges(offered_heights, &inventory.raw_heights), node.list_exempt_epochs());
        // Only the first and the last epoch of a run can be partial.
        let epochs = missing_heights
            .iter()
            .flat_map(|run| [run.start, run.end - 1])
            .map(|height| local.find_epoch(height));
        let partial_epochs = epochs.filter(|&epoch| {
            local.has_slice(epoch)
                && !exempt_epochs.contains(&epoch)
                && offered_heights.gaps(&local.get_heights(epoch)).next().is_some()
        });
        if let Some(epoch) = partial_epochs.choose(&mut fetcher.rng)
            && has_too_few_holders(node, peering, fetcher, epoch)
        {
            let heights = local.get_heights(epoch);
            parts.extend(
                missing_heights
                    .overlapping(&heights)
                    .map(|run| run.start.max(heights.start)..run.end.min(heights.end)),
            );
        }
    }
    rangemap::RangeSet::from_iter(parts).into_iter().collect()
}
