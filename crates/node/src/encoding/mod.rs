//! Passes over the bodies of one epoch, which a node, an import and the check of an archive share.

mod layout;
mod samples;

use std::sync::Arc;

use cistern_code::{
    BufferPool, DropletId, EpochLayout, LayoutError, SliceEncoder, SliceId, SymbolBuilder, VerifiedDroplet,
    hash_droplets,
};
use cistern_store::{Store, StoreError};

pub(crate) use self::layout::{MAX_RESIDENT_HEADER_COUNT, read_layout};
pub(crate) use self::samples::compare_samples;

/// Verifies the bodies of an epoch and encodes droplets from them, with one hashing pass and one body in
/// memory at a time.
pub(crate) fn encode_bodies<Body: AsRef<[u8]>, E: From<LayoutError>>(
    layout: Arc<EpochLayout>,
    droplets: impl IntoIterator<Item = DropletId>,
    pool: &BufferPool,
    mut read_body: impl FnMut(u64) -> Result<Body, E>,
) -> Result<Vec<VerifiedDroplet>, E> {
    let heights = layout.get_heights();
    let mut encoder = SliceEncoder::new(layout.get_graph(), droplets, pool);
    let mut builder = SymbolBuilder::new(layout, pool);
    for height in heights {
        builder.add_body(height, read_body(height)?.as_ref(), |symbol| encoder.add_symbol(&symbol))?;
    }
    builder.finish(|symbol| encoder.add_symbol(&symbol))?;
    Ok(encoder.finish().expect("a finished SymbolBuilder has produced every symbol"))
}

/// Durably stores a slice that was encoded from a wholly verified epoch.
pub(crate) fn store_slice(
    store: &Store,
    epoch: u64,
    slice: SliceId,
    droplets: &[VerifiedDroplet],
) -> Result<(), StoreError> {
    let mut is_confirmed = store.confirm_slice(epoch, droplets)?;
    let is_key_copy = store.get_key_copy_epochs().contains(&epoch);
    if is_key_copy && let Ok(Some(copied_hashes)) = store.read_attachment(epoch) {
        is_confirmed |= copied_hashes == hash_droplets(droplets);
    }
    // An epoch with a slice is not read again, so the mark must not be the write that a crash loses.
    if !is_confirmed || !store.get_verified_epochs().contains(&epoch) {
        store.mark_epochs_verified(epoch..epoch + 1)?;
    }
    if !is_confirmed {
        write_slice(store, epoch, slice, droplets)?;
    }
    store.unmark_key_copy(epoch);
    // A manifest that arrives from now on is compared with the stored slice.
    if store.get_key_manifest_epochs().contains(&epoch) {
        store.check_key_manifest(epoch, slice, &hash_droplets(droplets))?;
    }
    Ok(())
}

/// Durably stores a slice with its droplet hashes, which a peer that copies it asks for.
pub(crate) fn write_slice(
    store: &Store,
    epoch: u64,
    slice: SliceId,
    droplets: &[VerifiedDroplet],
) -> Result<(), StoreError> {
    // `set_slice_id` waits for the slice writes of other threads, even if it changes nothing.
    if store.get_slice_id() != slice {
        store.set_slice_id(slice)?;
    }
    store.write_slice_with_attachment(epoch, droplets, &hash_droplets(droplets))
}
