//! Verifies and stores the slices that the node copies from other holders.

use std::collections::BTreeMap;
use std::sync::Arc;

use cistern_code::{Buffer, DropletId, VerifiedDroplet};
use cistern_protocol::CopyId;
use parking_lot::Mutex;

use super::context::Context;
use super::copy_verifier::CopyVerifier;
use super::manifests::ManifestFault;
use crate::encoding::write_slice;

struct OpenCopy {
    verifier: Arc<CopyVerifier>,
    /// By slot.
    droplets: BTreeMap<u32, VerifiedDroplet>,
}

/// The copies in progress. The lock is never held while hashing or writing.
#[derive(Default)]
pub(super) struct CopyTable(Mutex<BTreeMap<CopyId, OpenCopy>>);

impl CopyTable {
    /// Returns the length of each droplet.
    pub(super) fn open_copy(
        &self,
        context: &Context,
        id: CopyId,
        droplet_hashes: &[u8],
    ) -> Result<u64, ManifestFault> {
        let verifier = Arc::new(CopyVerifier::new(context, id, droplet_hashes)?);
        let droplet_bytes = verifier.get_droplet_bytes();
        self.0.lock().entry(id).or_insert(OpenCopy { verifier, droplets: BTreeMap::new() });
        Ok(droplet_bytes)
    }

    pub(super) fn add_droplet(
        &self,
        context: &Context,
        epoch: u64,
        droplet: DropletId,
        payload: Buffer,
    ) -> Result<(), ManifestFault> {
        let id = CopyId { epoch, slice: droplet.slice };
        let verifier = self.0.lock().get(&id).map(|copy| copy.verifier.clone());
        let verified = verifier.ok_or(ManifestFault::MissingCopy { epoch })?.verify_droplet(
            context,
            droplet.slot,
            payload,
        )?;
        let mut copies = self.0.lock();
        copies
            .get_mut(&id)
            .ok_or(ManifestFault::MissingCopy { epoch })?
            .droplets
            .insert(droplet.slot, verified);
        Ok(())
    }

    pub(super) fn store_copy(&self, context: &Context, id: CopyId) -> Result<(), ManifestFault> {
        let copy = self.0.lock().remove(&id).ok_or(ManifestFault::MissingCopy { epoch: id.epoch })?;
        copy.verifier.mark_copy(context)?;
        Ok(write_slice(&context.store, id.epoch, id.slice, &Vec::from_iter(copy.droplets.into_values()))?)
    }

    pub(super) fn close_copy(&self, id: CopyId) {
        self.0.lock().remove(&id);
    }
}
