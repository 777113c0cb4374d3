//! Verifies and stores the slices that the node copies from other holders.

use std::collections::BTreeMap;

use cistern_code::{Buffer, DropletId, SliceVerifier, VerifiedDroplet};
use cistern_protocol::CopyId;
use parking_lot::Mutex;

use super::context::Context;
use super::manifests::{ManifestFault, verify_manifest};
use super::slices::write_slice;

struct OpenCopy {
    verifier: SliceVerifier,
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
        let epoch = id.epoch;
        let stored = context.store.read_manifest(epoch)?.ok_or(ManifestFault::MissingManifest { epoch })?;
        // The holder did not supply the manifest, so a failure of this check must not blame it.
        let manifest =
            verify_manifest(context, epoch, stored).map_err(|fault| ManifestFault::Stored(fault.into()))?;
        let verifier = manifest.verify_slice(id.slice, droplet_hashes)?;
        let droplet_bytes = context.load_layout(epoch)?.get_symbol_bytes() as u64;
        self.0.lock().entry(id).or_insert(OpenCopy { verifier, droplets: BTreeMap::new() });
        Ok(droplet_bytes)
    }

    pub(super) fn add_droplet(
        &self,
        epoch: u64,
        droplet: DropletId,
        payload: Buffer,
    ) -> Result<(), ManifestFault> {
        let id = CopyId { epoch, slice: droplet.slice };
        let verifier = self.0.lock().get(&id).map(|copy| copy.verifier.clone());
        let verified =
            verifier.ok_or(ManifestFault::MissingCopy { epoch })?.verify_droplet(droplet.slot, payload)?;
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
        Ok(write_slice(&context.store, id.epoch, id.slice, &Vec::from_iter(copy.droplets.into_values()))?)
    }

    pub(super) fn close_copy(&self, id: CopyId) {
        self.0.lock().remove(&id);
    }
}
