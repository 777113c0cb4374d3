//! Verifies the droplets of a crowd's pool against the manifest, and serves them from their decoder.

use cistern_code::{
    Buffer, DROPLET_HASHES_BYTES, Decoder, DropletId, ProvenDroplet, SliceId, VerifiedManifest,
};
use cistern_protocol::{ConnectionId, CopyId, JobError, LocalError};
use cistern_store::StoreError;
use rustc_hash::{FxHashMap, FxHashSet};

use super::context::Context;
use super::manifests::{ManifestFault, load_manifest};

/// What the manifest has verified of one decoder's droplets.
#[derive(Default)]
pub(super) struct DropletProofs {
    manifest: Option<VerifiedManifest>,
    droplet_hashes: FxHashMap<SliceId, [u8; DROPLET_HASHES_BYTES]>,
    /// The droplets that matched, each with its sender. The decoder may also retain unverified copies, even from that sender.
    sources: FxHashSet<(DropletId, ConnectionId)>,
}

impl DropletProofs {
    /// Returns the droplet in `response` if the manifest verifies it. The headers still verify each symbol.
    pub(super) fn verify_response<'a>(
        &mut self,
        context: &Context,
        (epoch, droplet): (u64, DropletId),
        source: ConnectionId,
        response: &'a [u8],
    ) -> Result<&'a [u8], JobError> {
        let proven = ProvenDroplet::parse(droplet, response)
            .map_err(|error| JobError::Lie(format!("epoch {epoch}: {error}")))?;
        let describe_fault = |fault: ManifestFault| JobError::Local(LocalError(fault.to_string()));
        let manifest = match &mut self.manifest {
            Some(manifest) => manifest,
            empty => empty.insert(load_manifest(context, epoch).map_err(describe_fault)?),
        };
        if manifest.verify_slice(droplet.slice, proven.get_droplet_hashes()).is_err() {
            return Err(JobError::Mismatch { copy: CopyId { epoch, slice: droplet.slice }, slot: None });
        }
        self.droplet_hashes.insert(droplet.slice, *proven.get_droplet_hashes());
        self.sources.insert((droplet, source));
        Ok(proven.get_payload())
    }

    /// Returns `droplet` with its proof, if `decoder` retains a verified copy.
    pub(super) fn find_droplet<'a>(
        &'a self,
        decoder: &'a Decoder,
        droplet: DropletId,
    ) -> Option<ProvenDroplet<'a>> {
        let is_verified = |source| self.sources.contains(&(droplet, ConnectionId(source)));
        let payload = decoder.find_retained_payload(droplet, is_verified)?;
        ProvenDroplet::new(droplet, payload, self.droplet_hashes.get(&droplet.slice)?)
    }
}

/// Returns `None` unless the store has the droplet and the hashes of its slice.
pub(super) fn read_proven_droplet(
    context: &Context,
    epoch: u64,
    droplet: DropletId,
) -> Result<Option<Buffer>, StoreError> {
    let hashes = context.store.read_attachment(epoch)?;
    let payload = context.store.read_droplet(epoch, droplet, &context.pool)?;
    // The slice may have been replaced between the two reads, and a response that contradicts itself earns a ban.
    Ok(hashes.zip(payload).and_then(|(hashes, payload)| {
        Some(ProvenDroplet::new(droplet, &payload, hashes[..].try_into().ok()?)?.encode(&context.pool))
    }))
}
