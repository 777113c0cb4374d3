//! Anchors: blocks whose id is known although their header is missing. They are the pins, the durable tip, the last block of
//! a sealed epoch or of a damaged range, and the proven ancestors of all those.
//!
//! A certificate does not show which branch of a fork a header is on. So a header below an anchor may be appended only
//! once it links to one by hash. See `journal/pinned-block.md`.

use std::collections::BTreeMap;
use std::ops::Range;

use cistern_ledger::{BlockId, BlockPin, CHECKPOINT_INTERVAL, Header};
use rangemap::RangeSet;

use super::{Store, insert_range};
use crate::error::{Result, StoreError};

/// A response that ends between two checkpoints links only up to an anchor. An anchor for every handover would take memory
/// in proportion to their number, so they follow this many bytes of headers, a small part of what a response can hold.
const MIN_ANCHOR_DISTANCE_BYTES: usize = 64 << 10;

/// What this process has proven by hash links. Never locked during I/O.
#[derive(Default)]
pub(super) struct HashLinks {
    /// Ancestors of anchors, by height.
    ancestor_ids: BTreeMap<u64, BlockId>,
    /// The pins that are known to be on one chain with the stored headers.
    pub(super) linked_pins: Vec<BlockPin>,
    /// Those that the directory records.
    pub(super) recorded_pins: Vec<BlockPin>,
}

impl Store {
    pub(super) fn iter_declared_blocks(&self) -> impl Iterator<Item = BlockPin> {
        self.iter_pins().chain(self.get_durable_tip())
    }

    /// Returns the heights that lack a header and are at or below an anchor.
    pub fn get_anchored_heights(&self) -> RangeSet<u64> {
        let mut heights = self.get_damaged_header_heights();
        // Read before the tip, which a concurrent sync could otherwise leave below the durable tip.
        let end_height = self.iter_declared_blocks().map(|block| block.height.saturating_add(1)).max();
        insert_range(&mut heights, self.get_next_height()..end_height.unwrap_or(0));
        heights
    }

    /// Returns the height of the lowest anchor through which headers can be stored. Stored headers end with a certificate,
    /// so a block below another anchor counts only from the next checkpoint on.
    pub fn find_anchor_height(&self) -> Option<u64> {
        let heights = self.get_anchored_heights().first()?.clone();
        let (start_height, next_height) = (heights.start, self.get_next_height());
        let checkpoint_height = start_height.next_multiple_of(CHECKPOINT_INTERVAL);
        let ancestor_height =
            self.hash_links.lock().ancestor_ids.range(start_height..).next().map(|entry| *entry.0);
        let min_declared_height = checkpoint_height.min(heights.end - 1).max(next_height);
        (self
            .iter_declared_blocks()
            .map(|block| block.height)
            .filter(|&height| height >= min_declared_height))
        .chain((start_height < next_height).then(|| heights.end.min(next_height) - 1))
        .chain(self.find_epoch(checkpoint_height).map(|epoch| epoch.last_height))
        .chain(ancestor_height)
        .min()
    }

    /// Returns, in ascending order, the anchors among `heights` and the last block of each run of intact headers.
    pub fn read_known_blocks(&self, heights: Range<u64>) -> Result<Vec<BlockPin>> {
        loop {
            let damaged_heights = self.get_damaged_header_heights();
            match self.collect_known_blocks(&heights, &damaged_heights) {
                // The read has revealed further damage.
                Err(StoreError::Damaged(_)) if self.get_damaged_header_heights() != damaged_heights => {}
                result => return result,
            }
        }
    }

    fn collect_known_blocks(
        &self,
        heights: &Range<u64>,
        damaged_heights: &RangeSet<u64>,
    ) -> Result<Vec<BlockPin>> {
        let cursor = self.get_cursor();
        let stored_heights = heights.start.min(cursor.next_height)..heights.end.min(cursor.next_height);
        let mut blocks =
            Vec::from_iter(self.iter_declared_blocks().filter(|block| block.height >= cursor.next_height));
        blocks.extend(
            self.hash_links
                .lock()
                .ancestor_ids
                .range(heights.clone())
                .map(|(&height, &id)| BlockPin { height, id }),
        );
        for Range { end, .. } in damaged_heights.gaps(&stored_heights) {
            blocks.push(BlockPin { height: end - 1, id: self.read_cursor(end)?.parent_id });
        }
        for &Range { start, end } in damaged_heights.overlapping(&stored_heights) {
            let mut height = start.max(heights.start);
            while let Some(epoch) =
                self.find_epoch(height).filter(|epoch| epoch.last_height < end.min(heights.end))
            {
                blocks.push(BlockPin { height: epoch.last_height, id: epoch.last_block_id });
                height = epoch.last_height + 1;
            }
            if end == cursor.next_height {
                blocks.push(BlockPin { height: end - 1, id: cursor.parent_id });
            } else if end <= heights.end {
                blocks.push(BlockPin { height: end - 1, id: self.read_headers(end..end + 1)?[0].parent_id });
            }
        }
        blocks.retain(|block| heights.contains(&block.height));
        blocks.sort_by_key(|block| block.height);
        Ok(blocks)
    }

    /// Compares `headers`, each the parent of the next, with the known blocks, and returns the height below which they may
    /// be appended. The checkpoints and some handovers below that height become anchors, and so does the parent of `headers`.
    ///
    /// Fails with [`StoreError::HeaderConflict`] if they are on another branch, and with [`StoreError::PinConflict`] if
    /// they prove that a pin and the held chain are on different ones.
    pub fn link_headers(&self, headers: &[Header]) -> Result<u64> {
        let anchored_heights = self.get_anchored_heights();
        let (Some(first), Some(anchored)) = (headers.first(), anchored_heights.first()) else {
            return Ok(u64::MAX);
        };
        let end_height = first.height + headers.len() as u64;
        let get_id = |height: u64| {
            height.checked_sub(first.height).map_or(first.parent_id, |index| headers[index as usize].id)
        };
        let known_blocks = self.read_known_blocks(first.height.saturating_sub(1)..end_height)?;
        let last_match = known_blocks.iter().rfind(|block| get_id(block.height) == block.id);
        let linked_end = last_match.map_or(0, |block| block.height + 1);
        for pin in self.iter_pins().filter(|pin| (first.height..linked_end).contains(&pin.height)) {
            if get_id(pin.height) != pin.id {
                return Err(self.describe_pin_conflict(pin, BlockPin { id: get_id(pin.height), ..pin }));
            }
        }
        if let Some(&held) = known_blocks.iter().find(|block| get_id(block.height) != block.id) {
            let is_pin_descendant = |pin: BlockPin| {
                (held.height + 1..end_height).contains(&pin.height) && get_id(pin.height) == pin.id
            };
            return Err(match self.find_unlinked_pin() {
                Some(pin) if held.height < linked_end || is_pin_descendant(pin) => {
                    self.record_pin_conflict(pin, held);
                    self.describe_pin_conflict(pin, held)
                }
                _ => StoreError::HeaderConflict {
                    height: held.height,
                    stored: held.id,
                    offered: get_id(held.height),
                },
            });
        }
        let mut distance_bytes = 0;
        let ends_batches = |header: &&Header| {
            distance_bytes += header.compact.len();
            let is_anchor = header.height.is_multiple_of(CHECKPOINT_INTERVAL)
                || distance_bytes >= MIN_ANCHOR_DISTANCE_BYTES
                    && self.genesis.ledger.get_handover(header).is_some();
            distance_bytes = if is_anchor { 0 } else { distance_bytes };
            is_anchor
        };
        let heights = headers
            .iter()
            .filter(ends_batches)
            .map(|header| header.height)
            .chain(first.height.checked_sub(1));
        self.add_anchors(
            heights
                .filter(|&height| height < linked_end)
                .map(|height| BlockPin { height, id: get_id(height) }),
        );
        self.remove_anchors_below(anchored.start);
        let linked_end = if anchored_heights.contains(&(end_height - 1)) { linked_end } else { u64::MAX };
        Ok(self.find_unchecked_pin().map_or(linked_end, |_| linked_end.min(self.get_next_height())))
    }

    /// Returns the first `max_count` proven ancestors of anchors from `first_height` on.
    pub(super) fn list_proven_ancestors(&self, first_height: u64, max_count: usize) -> Vec<BlockPin> {
        let hash_links = self.hash_links.lock();
        let entries = hash_links.ancestor_ids.range(first_height..).take(max_count);
        entries.map(|(&height, &id)| BlockPin { height, id }).collect()
    }

    fn remove_anchors_below(&self, height: u64) {
        let ancestor_ids = &mut self.hash_links.lock().ancestor_ids;
        *ancestor_ids = ancestor_ids.split_off(&height);
    }

    /// Makes anchors of the headers in intact tip files beyond the chain. No input may have another copy of them.
    pub(super) fn link_detached_segments(&self) -> Result<()> {
        for segment in &self.headers.detached_segments {
            let headers = segment.expand_headers(&*self.genesis.ledger).unwrap_or_default();
            let (linked_end, anchored_heights) = (self.link_headers(&headers)?, self.get_anchored_heights());
            let blocks = headers.iter().map(|header| BlockPin { height: header.height, id: header.id });
            self.add_anchors(
                blocks.filter(|block| block.height < linked_end && anchored_heights.contains(&block.height)),
            );
        }
        Ok(())
    }

    /// Adds anchors until the store is closed. The caller must have verified that each is an ancestor of a known block.
    pub fn add_anchors(&self, ancestors: impl IntoIterator<Item = BlockPin>) {
        self.hash_links
            .lock()
            .ancestor_ids
            .extend(ancestors.into_iter().map(|block| (block.height, block.id)));
    }
}
