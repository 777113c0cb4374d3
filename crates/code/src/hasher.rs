//! Computes the droplet hashes of many slices from an epoch's bodies, without holding the epoch in memory.
//!
//! A droplet depends on symbols throughout the epoch, so the hashes are computed in column stripes. A first pass verifies
//! the bodies and keeps their range proofs, and each stripe then reads only its own byte ranges of them. A checksum of each
//! symbol's data shows that both passes have read the same bytes.

use std::ops::Range;
use std::sync::Arc;

use crc_fast::{CrcAlgorithm, Digest};

use crate::builder::BodyTracker;
use crate::bulk::StripeHasher;
use crate::{
    BufferPool, DROPLET_HASHES_BYTES, DropletId, EpochLayout, LayoutError, ProvenBody, SliceId, SymbolIndex,
};

/// Computes what [`hash_droplets`](crate::hash_droplets) returns for the true slices of an epoch.
pub struct SliceHasher {
    layout: Arc<EpochLayout>,
    tracker: BodyTracker,
    /// For each symbol, its range proofs, each with its offset in the symbol.
    proofs: Vec<Vec<(usize, Vec<u8>)>>,
    /// For each symbol, the checksum of the verified body bytes in it.
    checksums: Vec<u64>,
}

impl SliceHasher {
    /// Creates a hasher to which no body is added.
    pub fn new(layout: Arc<EpochLayout>) -> Self {
        let proofs = vec![Vec::new(); layout.get_symbol_count().into()];
        let checksums = vec![0; proofs.len()];
        Self { tracker: BodyTracker::new(layout.clone()), layout, proofs, checksums }
    }

    /// Keeps the proofs of `body`. Heights must ascend, except that a repeated body is ignored.
    pub fn add_body(&mut self, body: &ProvenBody) {
        if self.tracker.insert_body(body) {
            for (symbol, [(_, data), (offset, proof)]) in body.list_fragments() {
                update_checksum(&mut self.checksums[usize::from(symbol)], data);
                self.proofs[usize::from(symbol)]
                    .extend((!proof.is_empty()).then(|| (offset, proof.to_vec())));
            }
        }
    }

    /// Checks that every body was added, and returns the droplet hashes of each of `slices`. The stripes are as wide as
    /// `max_stripe_bytes` of buffers allow, and at least 1 KiB.
    ///
    /// `read_range(height, offset, output)` must fill `output` from `offset` in the body at `height`. Each range lies
    /// within one symbol, and the heights of one stripe ascend. If its bytes differ from the added ones, the call fails with
    /// [`LayoutError::InconsistentRead`]. Only a checksum covers them, so the result must be neither signed nor served.
    pub fn finish<E: From<LayoutError>>(
        self,
        slices: &[SliceId],
        max_stripe_bytes: usize,
        pool: &BufferPool,
        mut read_range: impl FnMut(u64, u64, &mut [u8]) -> Result<(), E>,
    ) -> Result<Vec<[u8; DROPLET_HASHES_BYTES]>, E> {
        self.tracker.check_complete()?;
        let (graph, symbol_count) = (self.layout.get_graph(), self.proofs.len());
        let droplets = slices.iter().copied().flat_map(DropletId::list_slice);
        let rows = Vec::from_iter(droplets.map(|droplet| graph.get_neighbors(droplet)));
        let rows = Vec::from_iter(rows.iter().map(Vec::as_slice));
        let mut hasher =
            StripeHasher::new(&rows, symbol_count, self.layout.get_symbol_bytes(), max_stripe_bytes);
        let stride = hasher.get_row_stride();
        let mut buffer = pool.take(symbol_count * stride);
        let mut checksums = vec![0; symbol_count];
        while let Some(columns) = hasher.get_next_columns() {
            let mut sources = Vec::with_capacity(symbol_count);
            for (symbol, row) in (0..=SymbolIndex::MAX).zip(buffer.chunks_mut(stride)) {
                let output = &mut row[..columns.len()];
                let data_bytes = self.read_columns(symbol, &columns, output, &mut read_range)?;
                update_checksum(&mut checksums[usize::from(symbol)], &output[..data_bytes]);
                sources.push(&*output);
            }
            hasher.add_stripe(&sources, pool);
        }
        if checksums != self.checksums {
            return Err(LayoutError::InconsistentRead { heights: self.layout.get_heights() }.into());
        }
        Ok(hasher.finish().as_flattened().as_chunks().0.to_vec())
    }

    /// Returns the number of body bytes, with which `output` starts.
    fn read_columns<E>(
        &self,
        symbol: SymbolIndex,
        columns: &Range<usize>,
        output: &mut [u8],
        read_range: &mut impl FnMut(u64, u64, &mut [u8]) -> Result<(), E>,
    ) -> Result<usize, E> {
        let mut data_bytes = 0;
        for (height, body_range) in self.layout.list_body_ranges(symbol, columns) {
            let byte_count = (body_range.end - body_range.start) as usize;
            read_range(height, body_range.start, &mut output[data_bytes..][..byte_count])?;
            data_bytes += byte_count;
        }
        output[data_bytes..].fill(0);
        for (offset, proof) in &self.proofs[usize::from(symbol)] {
            let (start, end) = (columns.start.max(*offset), columns.end.min(offset + proof.len()));
            if start < end {
                output[start - columns.start..end - columns.start]
                    .copy_from_slice(&proof[start - offset..end - offset]);
            }
        }
        Ok(data_bytes)
    }
}

fn update_checksum(checksum: &mut u64, bytes: &[u8]) {
    let mut digest = Digest::new_with_init_state(CrcAlgorithm::Crc64Nvme, *checksum);
    digest.update(bytes);
    *checksum = digest.get_state();
}
