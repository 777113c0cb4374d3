//! Samples of a droplet that the droplet hashes of its slice verify. A manifest or the epoch's bodies verify those.
//!
//! ```text
//! sample = the 12 droplet hashes of the slice | one BLAKE3 chunk of the droplet | its proof
//! ```

use cistern_ledger::reference::chunk_proof::Chunk;

use crate::manifest::{DROPLET_HASHES_BYTES, Manifest};
use crate::{DropletId, EpochSummary};

/// The sample of the chunk that contains one byte of a droplet.
#[derive(Clone, Debug)]
pub struct DropletSample(Chunk);

impl DropletSample {
    /// Returns `None` unless `offset` is below `droplet_bytes`.
    pub fn new(droplet_bytes: u64, offset: u64) -> Option<Self> {
        Chunk::new(droplet_bytes, offset).map(Self)
    }

    /// Returns the length of the result of [`encode`](Self::encode).
    pub fn count_bytes(&self) -> u64 {
        DROPLET_HASHES_BYTES as u64 + self.0.count_encoded_bytes()
    }

    /// `droplet_hashes` are those of the slice, and `payload` is the whole droplet.
    pub fn encode(&self, droplet_hashes: &[u8], payload: &[u8]) -> Vec<u8> {
        [droplet_hashes, &self.0.encode(payload)].concat()
    }

    /// Returns whether `encoded` is this sample of `droplet`, according to the `manifest` of `epoch`.
    pub fn verify(
        &self,
        manifest: &Manifest,
        epoch: &EpochSummary,
        droplet: DropletId,
        encoded: &[u8],
    ) -> bool {
        self.extract_hashes(droplet, encoded)
            .is_some_and(|hashes| manifest.has_slice_hash(epoch, droplet.slice, hashes))
    }

    /// Returns the droplet hashes in `encoded`, if its chunk is this sample of the `droplet` that they describe.
    pub fn extract_hashes<'a>(&self, droplet: DropletId, encoded: &'a [u8]) -> Option<&'a [u8]> {
        let (hashes, chunk) = encoded.split_at_checked(DROPLET_HASHES_BYTES)?;
        let expected_hash = *hashes.as_chunks().0.get(droplet.slot as usize)?;
        (self.0.compute_hash(chunk) == Some(expected_hash)).then_some(hashes)
    }
}

#[cfg(test)]
mod tests {
    use cistern_ledger::BlockId;

    use super::*;
    use crate::manifest::hash_slice;
    use crate::{SLICE_DROPLET_COUNT, hash_droplets};

    #[test]
    fn sample_verifies_only_unchanged_and_for_its_own_droplet_and_chunk() {
        let last_block_id = BlockId([7; 32]);
        let epoch = EpochSummary { index: 0, first_height: 0, last_height: 0, body_bytes: 0, last_block_id };
        for droplet_bytes in [1, 1024, 1025, 5000] {
            let create_payload =
                |slot| Vec::from_iter((0..droplet_bytes).map(|index| (index % 251 + slot) as u8));
            let payloads = Vec::from_iter((0..SLICE_DROPLET_COUNT).map(create_payload));
            let hashes = hash_droplets(&payloads);
            let manifest = Manifest::new_unsigned(&epoch, hash_slice(&epoch, 0, &hashes).to_vec());
            let (droplet, length) = (DropletId { slice: 0, slot: 3 }, u64::from(droplet_bytes));
            assert!(DropletSample::new(length, length).is_none());
            for offset in [0, length / 2, length - 1] {
                let sample = DropletSample::new(length, offset).unwrap();
                let encoded = sample.encode(&hashes, &payloads[3]);
                assert_eq!(encoded.len() as u64, sample.count_bytes());
                assert!(sample.verify(&manifest, &epoch, droplet, &encoded));
                assert!(!sample.verify(&manifest, &epoch, droplet, &encoded[..encoded.len() - 1]));
                for other in [
                    DropletId { slot: 4, ..droplet },
                    DropletId { slot: 12, ..droplet },
                    DropletId { slice: 1, ..droplet },
                ] {
                    assert!(!sample.verify(&manifest, &epoch, other, &encoded));
                }
                let first = DropletSample::new(length, 0).unwrap();
                assert_eq!(first.verify(&manifest, &epoch, droplet, &encoded), offset < 1024);
                for index in 0..encoded.len() {
                    let mut changed = encoded.clone();
                    changed[index] ^= 1;
                    assert!(!sample.verify(&manifest, &epoch, droplet, &changed), "byte {index}");
                }
            }
        }
    }
}
