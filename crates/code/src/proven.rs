//! A droplet together with the proof that a manifest needs to verify it.
//!
//! ```text
//! droplet | the 12 droplet hashes of its slice
//! ```

use crate::{Buffer, BufferPool, DROPLET_HASHES_BYTES, DropletId, ManifestError};

/// A droplet that has the hash which its sender has listed for it. The list is not verified yet.
#[derive(Clone, Copy, Debug)]
pub struct ProvenDroplet<'a> {
    payload: &'a [u8],
    droplet_hashes: &'a [u8; DROPLET_HASHES_BYTES],
}

impl<'a> ProvenDroplet<'a> {
    /// Returns `None` unless `droplet_hashes` lists the hash of `payload` for `droplet`.
    pub fn new(
        droplet: DropletId,
        payload: &'a [u8],
        droplet_hashes: &'a [u8; DROPLET_HASHES_BYTES],
    ) -> Option<Self> {
        let expected = droplet_hashes.as_chunks().0.get(droplet.slot as usize);
        (expected == Some(blake3::hash(payload).as_bytes())).then_some(Self { payload, droplet_hashes })
    }

    /// Splits a response. A failure proves a lie, since it depends on no manifest.
    pub fn parse(droplet: DropletId, response: &'a [u8]) -> Result<Self, ManifestError> {
        (response.split_last_chunk())
            .and_then(|(payload, droplet_hashes)| Self::new(droplet, payload, droplet_hashes))
            .ok_or(ManifestError::FalseDroplet { droplet })
    }

    /// The droplet.
    pub fn get_payload(&self) -> &'a [u8] {
        self.payload
    }

    /// The result of [`hash_droplets`](crate::hash_droplets) for its slice.
    pub fn get_droplet_hashes(&self) -> &'a [u8; DROPLET_HASHES_BYTES] {
        self.droplet_hashes
    }

    /// Returns the wire form, in a buffer from `pool`.
    pub fn encode(&self, pool: &BufferPool) -> Buffer {
        let mut response = pool.take(self.payload.len() + DROPLET_HASHES_BYTES);
        let (payload, droplet_hashes) = response.split_at_mut(self.payload.len());
        payload.copy_from_slice(self.payload);
        droplet_hashes.copy_from_slice(self.droplet_hashes);
        response
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{SLICE_DROPLET_COUNT, hash_droplets};

    #[test]
    fn parse_accepts_only_the_droplet_that_its_hashes_list() {
        let droplets = Vec::from_iter((0..SLICE_DROPLET_COUNT as u8).map(|slot| vec![slot; 100]));
        let hashes = hash_droplets(&droplets);
        let proven = ProvenDroplet { payload: &droplets[3], droplet_hashes: hashes[..].try_into().unwrap() };
        let mut response = proven.encode(&BufferPool::new());
        assert_eq!(response[..], [&droplets[3][..], &hashes].concat());
        let is_accepted =
            |slot, response: &[u8]| ProvenDroplet::parse(DropletId { slice: 7, slot }, response).is_ok();
        assert!(is_accepted(3, &response));
        assert!(!is_accepted(4, &response) && !is_accepted(SLICE_DROPLET_COUNT, &response));
        assert!(!is_accepted(3, &response[1..]) && !is_accepted(3, &[]));
        response[99] ^= 1;
        assert!(!is_accepted(3, &response));
    }
}
