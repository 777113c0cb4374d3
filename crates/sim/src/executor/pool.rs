//! The simulated check of pooled droplets against a manifest, which the manifest keys may have forged.

use cistern_code::{DROPLET_HASHES_BYTES, DropletId};
use cistern_protocol::{CopyId, JobError, LocalError, Request};

use super::JobContext;
use crate::counters::Counter;
use crate::payload::Payload;

/// Returns the response to a `Request::ProvenDroplet`, whose droplet is `payload`.
pub fn append_proof(payload: Payload) -> Payload {
    Payload { byte_count: payload.byte_count + DROPLET_HASHES_BYTES as u64, ..payload }
}

/// Returns the droplet in `response` if the stored manifest has its hash.
pub(super) fn verify_proof(
    context: &mut JobContext,
    epoch: u64,
    droplet: DropletId,
    response: Payload,
) -> Result<Payload, JobError> {
    let (chain, inventory) = (&context.world.chain, &context.store.inventory);
    if !inventory.manifest_epochs.contains(&epoch) {
        return Err(JobError::Local(LocalError("the manifest was refuted".to_owned())));
    }
    let (copy, true_payload) =
        (CopyId { epoch, slice: droplet.slice }, chain.get_epoch(epoch).encode_droplet(droplet));
    let forged = chain.forge_response(&Request::Droplet { epoch, droplet }, true_payload);
    let is_forged = chain.is_forged(copy) && inventory.key_manifest_epochs.contains(&epoch);
    let signed = if is_forged { forged } else { true_payload };
    if response == append_proof(signed) {
        return Ok(signed);
    }
    context.counters[Counter::LieBytes] += response.byte_count;
    // A liar lists the hash of its false droplet, unless it has changed the length.
    Err(match response.byte_count == append_proof(signed).byte_count {
        true => JobError::Mismatch { copy, slot: None },
        false => JobError::Lie(format!("false droplet ({droplet}) of epoch {epoch}")),
    })
}
