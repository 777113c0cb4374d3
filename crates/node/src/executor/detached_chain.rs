//! Lowers the anchor with submitted blocks that leave a gap. After a fork, only the ledger has the headers between the fork
//! and the pin, and only peers have those below.

use cistern_ledger::{BlockPin, CHECKPOINT_INTERVAL, Header};
use cistern_store::{Store, StoreError};

/// The parent, the checkpoints and the last block of consecutive headers that link to no anchor yet.
#[derive(Default)]
pub(super) struct DetachedChain(Vec<BlockPin>);

impl DetachedChain {
    /// Continues the chain with `headers`, or starts another. Returns whether they link it, which makes its blocks anchors.
    pub(super) fn link_headers(&mut self, store: &Store, headers: &[Header]) -> Result<bool, StoreError> {
        let is_linked = headers.windows(2).all(|pair| pair[1].parent_id == pair[0].id);
        let headers = self.skip_repeated_headers(headers);
        let Some((first, last)) =
            headers.first().zip(headers.last()).filter(|ends| is_linked && ends.0.height > 0)
        else {
            return Ok(false);
        };
        let parent = BlockPin { height: first.height - 1, id: first.parent_id };
        if self.0.last() != Some(&parent) {
            self.0 = vec![parent];
        }
        store.link_headers(headers)?;
        if store.read_known_blocks(parent.height..first.height)?.contains(&parent) {
            store.add_anchors(self.0.drain(..));
            return Ok(true);
        }
        let is_kept = |header: &&Header| {
            header.height.is_multiple_of(CHECKPOINT_INTERVAL) || header.height == last.height
        };
        if self.0.len() > 1 {
            self.0.pop_if(|block| !block.height.is_multiple_of(CHECKPOINT_INTERVAL));
        }
        self.0.extend(
            headers.iter().filter(is_kept).map(|header| BlockPin { height: header.height, id: header.id }),
        );
        Ok(false)
    }

    /// Returns those of `headers` that follow the chain, if the others lie within it and contradict none of its blocks.
    fn skip_repeated_headers<'a>(&self, headers: &'a [Header]) -> &'a [Header] {
        let Some((parent, last)) = self.0.first().zip(self.0.last()) else { return headers };
        let (repeated, later) =
            headers.split_at(headers.partition_point(|header| header.height <= last.height));
        let is_consistent = |header: &Header| {
            header.height > parent.height
                && (self.0.binary_search_by_key(&header.height, |block| block.height))
                    .map_or(true, |index| self.0[index].id == header.id)
        };
        if repeated.iter().all(is_consistent) { later } else { headers }
    }
}
