//! The raw bodies that only a stream needs. They stay in memory, since one stored body would oblige the node to complete
//! and prove its whole epoch. See `journal/bugs/read_stores_archived_epoch.md`.

use std::collections::BTreeMap;
use std::ops::Range;

use rangemap::RangeSet;

use super::body_lengths::BodyLengths;
use crate::history::streams::Streams;
use crate::ranges::subtract_ranges;
use crate::state::config::Role;
use crate::state::node::NodeState;
use crate::wire::event::Actions;
use crate::wire::ids::StreamId;
use crate::wire::job::Job;

/// The most bytes that one stream buffers, unless its next body is larger. They include its delivery.
const MAX_WINDOW_BYTES: u64 = 8 << 20;

#[derive(Debug, Default)]
pub(super) struct ReadBuffer {
    /// The heights whose responses are buffered. They outlast their stream, since a response may arrive late.
    heights: RangeSet<u64>,
    /// The heights that each stream may keep buffered.
    windows: BTreeMap<StreamId, Range<u64>>,
    /// The verified responses so far.
    pub(super) response_count: u64,
}

impl ReadBuffer {
    pub(super) fn contains(&self, height: u64) -> bool {
        self.heights.contains(&height)
    }

    /// Returns the heights to request for the streams that are in one of the sealed `epochs`, or in the unsealed blocks of
    /// a storage node. The responses for `stored_ranges` go to the store.
    pub(super) fn list_missing_heights(
        &mut self,
        node: &NodeState,
        actions: &mut Actions,
        lengths: &mut BodyLengths,
        streams: &Streams,
        epochs: &[u64],
        stored_ranges: &[Range<u64>],
    ) -> Vec<Range<u64>> {
        let local = &node.local;
        let max_bytes = node.config.payload_limits.body_bytes.min(MAX_WINDOW_BYTES);
        let mut requested_heights = RangeSet::new();
        for (id, heights) in streams.iter_undelivered_heights(local) {
            let epoch = local.find_epoch(heights.start);
            if !(epochs.contains(&epoch) || epoch == local.get_epoch_count() && local.role == Role::Storage) {
                continue;
            }
            let epoch_heights = local.get_heights(epoch);
            self.heights.insert(epoch_heights.clone());
            let Some(lengths) = lengths.get_or_load(node, actions, heights.start) else { continue };
            let totals = lengths.iter().scan(0, |total_bytes, length| {
                *total_bytes += length;
                (*total_bytes <= max_bytes).then_some(())
            });
            let end = (heights.start + totals.count().max(1) as u64).min(heights.end).min(epoch_heights.end);
            self.windows.insert(id, heights.start..end);
            requested_heights.insert(heights.start..end);
        }
        for heights in stored_ranges.iter().filter(|heights| !heights.is_empty()) {
            self.heights.remove(heights.clone());
        }
        let missing_heights = subtract_ranges(&requested_heights, &local.get_inventory().buffered_heights);
        missing_heights.intersection(&self.heights).collect()
    }

    /// Frees the bodies that their streams have delivered, or that have arrived for a closed one.
    pub(super) fn evict_bodies(&mut self, node: &mut NodeState, actions: &mut Actions, streams: &Streams) {
        let buffered_heights = &node.local.get_inventory().buffered_heights;
        if self.windows.is_empty() && buffered_heights.is_empty() {
            return;
        }
        let windows = (streams.iter_undelivered_heights(&node.local))
            .filter_map(|(id, heights)| Some((id, heights.start..self.windows.get(&id)?.end)));
        self.windows = windows.filter(|(_, window)| !window.is_empty()).collect();
        // A delivery may extend into the window of another stream.
        let used_heights = self.windows.values().cloned().chain(streams.iter_deliveries()).collect();
        let kept_heights = &node.local.kept_buffered_heights & &used_heights;
        let unused_heights = subtract_ranges(buffered_heights, &kept_heights);
        node.local.kept_buffered_heights = kept_heights;
        if !unused_heights.is_empty() {
            actions.run_job(Job::DiscardBufferedBodies(unused_heights));
        }
    }
}
