//! Encodes and stores the node's slice, and checks other nodes' slices against a raw epoch.

use cistern_code::{DropletId, SliceId, VerifiedDroplet};
use cistern_protocol::{ConnectionId, Sample, SavedProof};
use cistern_store::StoreError;

use super::context::{Context, HostError};
use super::decoding::DecodedSymbols;
use crate::archive::LONG_READ_TIMEOUT;
use crate::encoding::{compare_samples, encode_bodies};

pub(super) fn encode_raw_epoch(
    context: &Context,
    epoch: u64,
    slice: SliceId,
) -> Result<Vec<VerifiedDroplet>, HostError> {
    let layout = context.load_layout(epoch)?;
    encode_bodies(layout, DropletId::list_slice(slice), &context.pool, |height| {
        context.read_exclusive_body(height)
    })
}

/// Deletes an epoch's raw bodies. If it has all of them, the node has verified it, even if it copied its slice.
pub(super) fn prune_epoch(context: &Context, proof: SavedProof) -> Result<(), StoreError> {
    let (store, epoch, _guard) = (&context.store, proof.get_epoch(), context.prune_lock.lock());
    // `Job::MarkSaved` may still be queued on another thread, and nothing proves a pruned epoch saved again.
    store.mark_epoch_for_pruning(epoch).and_then(|()| store.prune_epoch(epoch))
}

/// Adds the first of `droplets` that fit under the storage cap to the stored slice, and returns their number.
pub(super) fn store_repair_droplets(
    context: &Context,
    epoch: u64,
    mut droplets: Vec<DropletId>,
    symbols: &DecodedSymbols,
) -> Result<usize, HostError> {
    droplets.truncate(context.store.read_repair_capacity(epoch)? as usize);
    let droplets = symbols.encode_droplets(droplets, &context.pool)?;
    context.store.write_repair_droplets(epoch, &droplets)?;
    Ok(droplets.len())
}

pub(super) fn check_samples(
    context: &Context,
    epoch: u64,
    samples: &[Sample],
) -> Result<Vec<(ConnectionId, bool)>, HostError> {
    let layout = context.load_layout(epoch)?;
    let bodies = layout.get_heights().map(|height| context.read_exclusive_body(height));
    let read_range = |height, offset, output: &mut [u8]| {
        if context.read_unchecked_body_range(height, offset, output, LONG_READ_TIMEOUT).is_none() {
            output.copy_from_slice(
                &context.read_exclusive_body(height)?.as_ref()[offset as usize..][..output.len()],
            );
        }
        Ok(())
    };
    compare_samples(layout, samples, context.options.decode_budget_bytes, &context.pool, bodies, read_range)
}
