//! Verifies the droplets of one slice copy against its manifest and, if only keys have signed that, the headers.

use std::sync::Arc;

use cistern_code::{
    Buffer, DropletId, EpochLayout, SliceVerifier, SymbolVerifier, VerifiedDroplet, VerifiedManifest,
};
use cistern_protocol::CopyId;

use super::context::{Context, HostError};
use super::manifests::{ManifestFault, load_manifest};

pub(super) struct CopyVerifier {
    id: CopyId,
    manifest: VerifiedManifest,
    hashes: SliceVerifier,
    layout: Arc<EpochLayout>,
}

impl CopyVerifier {
    /// Checks a holder's `droplet_hashes` against the stored manifest.
    pub(super) fn new(context: &Context, id: CopyId, droplet_hashes: &[u8]) -> Result<Self, ManifestFault> {
        let epoch = id.epoch;
        let manifest = load_manifest(context, epoch)?;
        let hashes =
            manifest.verify_slice(id.slice, droplet_hashes).map_err(|error| match manifest.get_keys() {
                [] => error.into(),
                _ => ManifestFault::Mismatch { copy: id, slot: None },
            })?;
        Ok(Self { id, manifest, hashes, layout: context.load_layout(epoch)? })
    }

    pub(super) fn get_droplet_bytes(&self) -> u64 {
        self.layout.get_symbol_bytes() as u64
    }

    pub(super) fn verify_droplet(
        &self,
        context: &Context,
        slot: u32,
        payload: Buffer,
    ) -> Result<VerifiedDroplet, ManifestFault> {
        if self.manifest.get_keys().is_empty() {
            return Ok(self.hashes.verify_droplet(slot, payload)?);
        }
        let mismatch = ManifestFault::Mismatch { copy: self.id, slot: Some(slot) };
        if slot > 0 {
            return self.hashes.verify_droplet(slot, payload).map_err(|_| mismatch);
        }
        // Slot 0 is a plain symbol, so the headers judge both its sender and the manifest.
        let droplet = DropletId { slice: self.id.slice, slot };
        let is_true = payload.len() == self.layout.get_symbol_bytes()
            && self.layout.verify_symbol(self.layout.get_graph().get_neighbors(droplet)[0], &payload);
        self.layout.check_headers().map_err(HostError::from)?;
        let result = self.hashes.verify_droplet(slot, payload);
        if result.is_ok() != is_true {
            context.store.refute_manifest(&self.manifest, self.id.slice)?;
        }
        if is_true { result.map_err(|_| mismatch) } else { Err(ManifestFault::FalseSymbol(droplet)) }
    }

    /// Records what the copy rests on. Call it before the slice is written.
    pub(super) fn mark_copy(&self, context: &Context) -> Result<(), ManifestFault> {
        if !self.manifest.get_keys().is_empty() {
            context.store.mark_key_copy(self.id.epoch)?;
        }
        Ok(())
    }
}
