//! Lowers the anchor with submitted blocks that leave a gap. After a fork, only the ledger has the headers between the fork
//! and the pin, and only peers have those below.

use cistern_ledger::{BlockPin, CHECKPOINT_INTERVAL, Certificate, Header, HeaderBatch, RecordPrefix};
use cistern_store::{Store, StoreError};

#[derive(Default)]
pub(super) struct DetachedChain {
    /// The parent, the checkpoints and the last block of consecutive headers that link to no anchor yet.
    blocks: Vec<BlockPin>,
    /// The first of those headers, through the first checkpoint.
    first_headers: Vec<CertifiedHeader>,
    /// The same for the lowest chain that has linked.
    linked_headers: Vec<CertifiedHeader>,
}

type CertifiedHeader = (Header, Option<Certificate>);

impl DetachedChain {
    /// Continues the chain with `prefixes`, or starts another. Returns whether they link it, which makes its blocks anchors.
    /// An error leaves the chain unchanged.
    pub(super) fn link_headers(
        &mut self,
        store: &Store,
        prefixes: Vec<RecordPrefix>,
    ) -> Result<bool, StoreError> {
        let (headers, certificates): (Vec<_>, Vec<_>) =
            prefixes.into_iter().map(|prefix| (prefix.header, prefix.certificate)).unzip();
        let is_linked = headers.windows(2).all(|pair| pair[1].parent_id == pair[0].id);
        let headers = self.skip_repeated_headers(&headers);
        let Some((first, last)) =
            headers.first().zip(headers.last()).filter(|ends| is_linked && ends.0.height > 0)
        else {
            return Ok(false);
        };
        let parent = BlockPin { height: first.height - 1, id: first.parent_id };
        store.link_headers(headers)?;
        let is_parent_known = store.read_known_blocks(parent.height..first.height)?.contains(&parent);
        if self.blocks.last() != Some(&parent) {
            (self.blocks, self.first_headers) = (vec![parent], Vec::new());
        }
        let first_height = self.blocks[0].height + 1;
        let kept_length = first_height.wrapping_neg() % CHECKPOINT_INTERVAL + 1;
        let entries =
            headers.iter().cloned().zip(certificates[certificates.len() - headers.len()..].iter().cloned());
        self.first_headers.extend(entries.take(kept_length as usize - self.first_headers.len()));
        if is_parent_known {
            store.add_anchors(self.blocks.drain(..));
            // A repeated submission links by its parent, and may end before the next anchor.
            let last_height = first_height + self.first_headers.len() as u64 - 1;
            let is_storable = !store.get_anchored_heights().contains(&last_height)
                || !store.read_known_blocks(last_height..last_height + 1)?.is_empty();
            if is_storable && self.linked_headers.first().is_none_or(|entry| entry.0.height >= first_height) {
                self.linked_headers = std::mem::take(&mut self.first_headers);
            }
            return Ok(true);
        }
        let is_kept = |header: &&Header| {
            header.height.is_multiple_of(CHECKPOINT_INTERVAL) || header.height == last.height
        };
        if self.blocks.len() > 1 {
            self.blocks.pop_if(|block| !block.height.is_multiple_of(CHECKPOINT_INTERVAL));
        }
        self.blocks.extend(
            headers.iter().filter(is_kept).map(|header| BlockPin { height: header.height, id: header.id }),
        );
        Ok(false)
    }

    /// Returns `batch`, whose headers are `headers`, with the linked chain in place of all that follows that chain's parent.
    ///
    /// A batch must end with a certificate, and a peer of an abandoned branch may have none between a checkpoint and the fork.
    pub(super) fn splice_batch(&self, batch: &HeaderBatch, headers: &[Header]) -> Option<HeaderBatch> {
        let first_height = self.linked_headers.first()?.0.height;
        let common_headers = headers.get(..first_height.checked_sub(batch.first_height)? as usize)?;
        let common_certificates = batch.certificates.iter().filter(|entry| entry.0 < first_height).cloned();
        let linked_certificates = self
            .linked_headers
            .iter()
            .filter_map(|(header, certificate)| Some((header.height, certificate.clone()?)));
        let headers = common_headers.iter().chain(self.linked_headers.iter().map(|entry| &entry.0));
        HeaderBatch::from_headers(headers, common_certificates.chain(linked_certificates).collect()).ok()
    }

    /// Returns those of `headers` that follow the chain, if the others lie within it and contradict none of its blocks.
    fn skip_repeated_headers<'a>(&self, headers: &'a [Header]) -> &'a [Header] {
        let Some((parent, last)) = self.blocks.first().zip(self.blocks.last()) else { return headers };
        let (repeated, later) =
            headers.split_at(headers.partition_point(|header| header.height <= last.height));
        let is_consistent = |header: &Header| {
            header.height > parent.height
                && (self.blocks.binary_search_by_key(&header.height, |block| block.height))
                    .map_or(true, |index| self.blocks[index].id == header.id)
        };
        if repeated.iter().all(is_consistent) { later } else { headers }
    }
}
