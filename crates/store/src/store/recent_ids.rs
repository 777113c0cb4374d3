//! Ties the recorded heights of certificates to their blocks. The record can outlive the headers and the certificates,
//! and the headers that replace those may be on another branch of a fork, which certifies other heights.

use std::ops::Range;

use cistern_ledger::BlockId;
use serde::{Deserialize, Serialize};

use super::Store;
use crate::error::Result;

/// Covers 85 minutes of 5 s blocks in 4 KiB.
const MAX_ID_COUNT: u64 = 1024;

/// Different prefixes prove a fork. A collision only finds it one block later.
type IdPrefix = [u8; 4];

/// The newest blocks at the last sync.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct RecentIds {
    first_height: u64,
    prefixes: Vec<IdPrefix>,
}

impl RecentIds {
    fn get_heights(&self) -> Range<u64> {
        self.first_height..self.first_height.saturating_add(self.prefixes.len() as u64)
    }

    fn has_other_id(&self, height: u64, id: BlockId) -> bool {
        self.prefixes[(height - self.first_height) as usize] != get_prefix(id)
    }
}

fn get_prefix(BlockId(id): BlockId) -> IdPrefix {
    [id[0], id[1], id[2], id[3]]
}

impl Store {
    /// Returns the height after the last recorded block. It exceeds the header count only after a loss of headers.
    pub(super) fn get_recorded_end_height(&self) -> u64 {
        self.recent_ids.lock().get_heights().end
    }

    /// Stops counting certificates as lost from the first recorded block that the stored headers replace.
    pub(super) fn compare_recent_ids(&self) {
        // The next sync repeats a comparison that fails.
        _ = self.remove_abandoned_ids(&mut self.recent_ids.lock());
    }

    /// Like [`compare_recent_ids`](Self::compare_recent_ids), and adds the newer blocks unless a read of headers fails.
    pub(super) fn update_recent_ids(&self) {
        let (mut ids, next_height) = (self.recent_ids.lock(), self.get_next_height());
        _ = self.remove_abandoned_ids(&mut ids).and_then(|()| self.append_ids(&mut ids, next_height));
    }

    fn remove_abandoned_ids(&self, ids: &mut RecentIds) -> Result<()> {
        let recorded_heights = ids.get_heights();
        let heights = recorded_heights.start..recorded_heights.end.min(self.get_next_height());
        // The last id commits to all earlier ones.
        if let Some(last_height) = heights.clone().next_back()
            && self.read_block_id(last_height)?.is_some_and(|id| ids.has_other_id(last_height, id))
            && let Some(header) =
                self.read_headers(heights)?.iter().find(|header| ids.has_other_id(header.height, header.id))
        {
            self.forget_lost_certificates(header.height..recorded_heights.end);
            ids.prefixes.truncate((header.height - ids.first_height) as usize);
        }
        Ok(())
    }

    fn append_ids(&self, ids: &mut RecentIds, next_height: u64) -> Result<()> {
        let end_height = ids.get_heights().end;
        if next_height > end_height {
            let first_height = ids.first_height.max(next_height.saturating_sub(MAX_ID_COUNT));
            let headers = self.read_headers(end_height.max(first_height)..next_height)?;
            ids.prefixes.drain(..(first_height.min(end_height) - ids.first_height) as usize);
            ids.prefixes.extend(headers.iter().map(|header| get_prefix(header.id)));
            ids.first_height = first_height;
        }
        Ok(())
    }
}
