//! Finds an archive that is no seed, and finds it again after its restart. Without one, the node uses raw copies.

use std::time::Duration;

use cistern_code::statement::Topic;
use rangemap::RangeSet;

use super::manifests::ARCHIVE_OUTAGE_TIME;
use crate::peers::{HolderSearch, Peering};
use crate::ranges::subtract_ranges;
use crate::state::config::Role;
use crate::state::fetcher::Fetcher;
use crate::state::node::NodeState;
use crate::state::raw_offers::{find_common_heights, find_raw_majority_epochs};
use crate::wire::event::Actions;
use crate::wire::message::ARCHIVE_SLICE;

const SEARCH_INTERVAL: Duration = Duration::from_secs(10);
/// Any peer can claim to be an archive, so an offer only makes the searches rarer.
const OFFERED_SEARCH_INTERVAL: Duration = Duration::from_secs(60);
/// The first search may end before the archive is found.
const MIN_FAILED_SEARCH_COUNT: u32 = 2;
const REVIEW_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(crate) struct ArchiveSearch {
    search: Option<HolderSearch>,
    /// Since when the node has lacked an archived slice and has not searched.
    idle_since: Option<Duration>,
    /// The droplets that the slice join has verified, and when the last one arrived.
    droplet_count: u64,
    supplied_at: Option<Duration>,
    /// When the first search since that droplet ended, and the searches that have ended since an archive was connected.
    first_search_ended_at: Option<Duration>,
    failed_search_count: u32,
    /// The result of `find_uncopied_epoch`, and when to compute it again.
    uncopied_epoch: Option<u64>,
    review_at: Duration,
}

impl ArchiveSearch {
    /// A retracted statement stays in effect only while the join is supplied. It may be a replay, or from an earlier start.
    fn update_archived_epochs(&mut self, node: &mut NodeState, has_joined: bool, droplet_count: u64) {
        let (now, statements) = (node.get_time(), &node.local.get_inventory().statements);
        if std::mem::replace(&mut self.droplet_count, droplet_count) != droplet_count {
            (self.supplied_at, self.first_search_ended_at, self.failed_search_count) = (Some(now), None, 0);
        }
        if !statements.can_attest() || has_joined {
            return node.join_archived_epochs.clear();
        }
        let is_supplied = self.supplied_at.is_some_and(|supplied_at| {
            now < supplied_at + ARCHIVE_OUTAGE_TIME
                || find_missing_epoch(node, &node.join_archived_epochs).is_none()
        });
        let attested_epochs = statements.get_attested(Topic::Archived);
        node.join_archived_epochs =
            if is_supplied { &node.join_archived_epochs | attested_epochs } else { attested_epochs.clone() };
    }

    /// A key's node declares its archive even if the network keeps that history raw, and never retracts it there. A join
    /// fetches such epochs at once if most connected peers keep them. After `ARCHIVE_OUTAGE_TIME` most holders suffice, and
    /// a claim to be an archive no longer counts.
    fn find_raw_epochs(&self, node: &NodeState, peering: &Peering, fetcher: &Fetcher) -> RangeSet<u64> {
        let has_timed_out = self
            .first_search_ended_at
            .is_some_and(|ended_at| node.get_time() >= ended_at + ARCHIVE_OUTAGE_TIME);
        let declared_epochs = node.list_declared_epochs();
        if declared_epochs.is_empty() || !has_timed_out && self.failed_search_count < MIN_FAILED_SEARCH_COUNT
        {
            return RangeSet::new();
        }
        let epochs = &find_raw_majority_epochs(node, peering, fetcher) & &declared_epochs;
        if has_timed_out {
            return epochs;
        }
        &epochs & &find_common_epochs(node, fetcher)
    }

    /// `droplet_count` is the number of droplets that the slice join has verified.
    pub(crate) fn poll(
        &mut self,
        node: &mut NodeState,
        peering: &mut Peering,
        fetcher: &Fetcher,
        actions: &mut Actions,
        has_joined: bool,
        droplet_count: u64,
    ) {
        self.update_archived_epochs(node, has_joined, droplet_count);
        node.raw_archived_epochs = self.find_raw_epochs(node, peering, fetcher);
        let now = node.get_time();
        if now >= self.review_at {
            (self.uncopied_epoch, self.review_at) =
                (find_uncopied_epoch(node, peering, fetcher), now + REVIEW_INTERVAL);
        }
        // Only a join can tell a false claim to be an archive, by the droplets that do not arrive.
        let uncopied_epoch = self.uncopied_epoch.filter(|&epoch| !is_archive_connected(fetcher, epoch));
        let Some(epoch) = find_missing_epoch(node, &node.list_declared_epochs()).or(uncopied_epoch) else {
            // The raw copies of a join that has used them are completed after its slices.
            if node.raw_archived_epochs.is_empty() {
                (self.first_search_ended_at, self.failed_search_count) = (None, 0);
            }
            return (self.search, self.idle_since) = (None, None);
        };
        let is_offered = is_archive_connected(fetcher, epoch);
        if is_offered {
            self.failed_search_count = 0;
        }
        let is_due = match is_offered {
            true => now >= *self.idle_since.get_or_insert(now) + OFFERED_SEARCH_INTERVAL,
            false => self.idle_since.is_none_or(|since| now >= since + SEARCH_INTERVAL),
        };
        if is_due || self.search.is_some() {
            let search = self.search.get_or_insert_with(|| HolderSearch::new(now, ARCHIVE_SLICE));
            if peering.poll_search(now, search, |_| true, actions) {
                (self.search, self.idle_since) = (None, Some(now));
                self.first_search_ended_at.get_or_insert(now);
                self.failed_search_count += 1;
            }
        }
    }
}

fn is_archive_connected(fetcher: &Fetcher, epoch: u64) -> bool {
    fetcher.peers.iter().any(|(_, peer)| peer.announcement.archived_epochs.contains(&epoch))
}

/// The epochs that most connected peers offer raw.
fn find_common_epochs(node: &NodeState, fetcher: &Fetcher) -> RangeSet<u64> {
    node.local.iter_contained_epochs(&find_common_heights(node, fetcher)).collect()
}

/// Returns the first epoch that a full node leaves to an archive, although most holders and most connected peers keep it raw.
fn find_uncopied_epoch(node: &NodeState, peering: &Peering, fetcher: &Fetcher) -> Option<u64> {
    let epochs = subtract_ranges(&node.list_archived_epochs(), node.local.get_complete_raw_epochs());
    if node.local.role != Role::Full || epochs.is_empty() {
        return None;
    }
    let raw_epochs = &find_raw_majority_epochs(node, peering, fetcher) & &find_common_epochs(node, fetcher);
    (&epochs & &raw_epochs).first().map(|epochs| epochs.start)
}

/// Returns the first of `epochs` whose slice the node lacks.
fn find_missing_epoch(node: &NodeState, epochs: &RangeSet<u64>) -> Option<u64> {
    if epochs.is_empty() {
        return None;
    }
    (epochs & &node.local.get_missing_slices().into_iter().collect()).first().map(|epochs| epochs.start)
}
