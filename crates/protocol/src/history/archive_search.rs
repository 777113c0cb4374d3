//! Finds an archive that is no seed, and finds it again after its restart.

use std::time::Duration;

use cistern_code::statement::Topic;
use rangemap::RangeSet;

use crate::peers::{HolderSearch, Peering};
use crate::state::fetcher::Fetcher;
use crate::state::node::NodeState;
use crate::wire::event::Actions;
use crate::wire::message::ARCHIVE_SLICE;

const SEARCH_INTERVAL: Duration = Duration::from_secs(10);
/// Any peer can claim to be an archive, so an offer only makes the searches rarer.
const OFFERED_SEARCH_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Debug, Default)]
pub(crate) struct ArchiveSearch {
    search: Option<HolderSearch>,
    /// Since when the node has lacked an archived slice and has not searched.
    idle_since: Option<Duration>,
}

impl ArchiveSearch {
    pub(crate) fn poll(
        &mut self,
        node: &mut NodeState,
        peering: &mut Peering,
        fetcher: &Fetcher,
        actions: &mut Actions,
        has_joined: bool,
    ) {
        let statements = &node.local.get_inventory().statements;
        node.join_archived_epochs = match statements.can_attest() && !has_joined {
            true => &node.join_archived_epochs | statements.get_attested(Topic::Archived),
            false => RangeSet::new(),
        };
        let (now, mut epochs) = (node.get_time(), node.list_archived_epochs());
        if !epochs.is_empty() {
            epochs = &epochs & &node.local.get_missing_slices().into_iter().collect();
        }
        let Some(epoch) = epochs.first().map(|epochs| epochs.start) else { return *self = Self::default() };
        let is_offered =
            fetcher.peers.iter().any(|(_, peer)| peer.announcement.archived_epochs.contains(&epoch));
        let is_due = match is_offered {
            true => now >= *self.idle_since.get_or_insert(now) + OFFERED_SEARCH_INTERVAL,
            false => self.idle_since.is_none_or(|since| now >= since + SEARCH_INTERVAL),
        };
        if is_due || self.search.is_some() {
            let search = self.search.get_or_insert_with(|| HolderSearch::new(now, ARCHIVE_SLICE));
            if peering.poll_search(now, search, |_| true, actions) {
                *self = Self { search: None, idle_since: Some(now) };
            }
        }
    }
}
