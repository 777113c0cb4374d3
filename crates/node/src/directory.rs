//! Opens the data directory of a node or of an import, and the one that a mount has put in its place.

mod fstab;
mod mount_tables;

use std::path::Path;

use cistern_code::SliceId;
use cistern_ledger::Genesis;
use cistern_store::{Store, StoreError, StoreOptions};

use crate::error::NodeError;
use crate::fork::{self, ForkError};

/// The slice id that the operator has assigned, as a little-endian `u32`.
const ASSIGNED_SLICE_ID_BLOB: &str = "assigned-slice-id";

/// It has content while only a reader has stored bodies in the directory.
const READER_BLOB: &str = "reader";

/// Opens a directory that is not halted, and records `slice_id` for the starts that lack it.
pub(crate) fn open_directory<E: From<StoreError> + From<ForkError>>(
    path: &Path,
    genesis: &Genesis,
    slice_id: Option<SliceId>,
) -> Result<Store, E> {
    let store = open_store::<E>(path, genesis, slice_id)?;
    // A mark that is unreadable now may be readable at a reader's next start.
    if has_reader_mark(&store) || store.read_blob(READER_BLOB).is_err() {
        store.write_blob(READER_BLOB, &[])?;
    }
    Ok(store)
}

/// Like [`open_directory`], for a reader. It deletes bodies without a proof, so it refuses a directory with any that it
/// has not fetched itself.
pub(crate) fn open_reader_directory(path: &Path, genesis: &Genesis) -> Result<Store, NodeError> {
    let store = open_store::<NodeError>(path, genesis, None)?;
    if !has_reader_mark(&store) {
        if store.has_slice_files() || !store.get_raw_heights().is_empty() || store.find_fault().is_some() {
            return Err(NodeError::InvalidConfig(format!(
                "{} holds a slice or blocks that the network may depend on; give a reader a new data directory",
                path.display()
            )));
        }
        store.write_blob(READER_BLOB, &[1])?;
    }
    Ok(store)
}

/// Returns whether only a reader has stored bodies in `store`.
pub fn has_reader_mark(store: &Store) -> bool {
    store.read_blob(READER_BLOB).is_ok_and(|bytes| bytes.is_some_and(|bytes| !bytes.is_empty()))
}

fn open_store<E: From<StoreError> + From<ForkError>>(
    path: &Path,
    genesis: &Genesis,
    slice_id: Option<SliceId>,
) -> Result<Store, E> {
    if !Store::is_data_directory(path)
        && let Some(mount_point) = fstab::find_unmounted_volume(path)
    {
        let error = std::io::Error::other(format!(
            "/etc/fstab lists a volume for {}, whose mount would hide the blocks; mount it, or remove that entry",
            mount_point.display()
        ));
        return Err(StoreError::Io { operation: "create", path: path.to_owned(), error }.into());
    }
    let store = Store::open_with(path, genesis, StoreOptions { slice_id, ..Default::default() })?;
    fork::prepare_directory::<E>(&*genesis.ledger, &store)?;
    if let Err(error) = store.remove_replaced_epochs() {
        tracing::warn!("cannot remove the slices of another branch: {error}");
    }
    let unrecorded_id = if store.has_slice_files() {
        // The id is final, but `verify` would report a damaged record forever.
        let result = store.read_blob(ASSIGNED_SLICE_ID_BLOB);
        matches!(result, Err(StoreError::Damaged(damage)) if damage.cause.is_permanent())
            .then(|| store.get_slice_id())
    } else {
        slice_id.filter(|_| !is_slice_id_assigned(&store))
    };
    // A node must start on a full disk too.
    if let Some(slice_id) = unrecorded_id
        && let Err(error) = store.write_blob(ASSIGNED_SLICE_ID_BLOB, &slice_id.to_le_bytes())
    {
        tracing::warn!("cannot record slice id {slice_id}: {error}");
    }
    Ok(store)
}

/// Fails if the directory of `store` is halted, or contradicts a pin.
pub fn check_not_halted(store: &Store) -> Result<(), NodeError> {
    fork::check_directory(store)
}

/// Handles [`StoreError::DirectoryDetached`] once its store is dropped. If `path` is a data directory now, this records
/// the `durable_header_count` that it should have.
pub fn record_detached_directory(
    path: &Path,
    genesis: &Genesis,
    durable_header_count: u64,
) -> Result<(), NodeError> {
    if Store::is_data_directory(path) {
        Store::open(path, genesis)?.record_hidden_directory(durable_header_count)?;
    }
    Ok(())
}

/// Returns whether the operator chose the stored id. Any other is provisional until the first slice is stored.
pub(crate) fn is_slice_id_assigned(store: &Store) -> bool {
    let bytes = store.read_blob(ASSIGNED_SLICE_ID_BLOB).inspect_err(|error| tracing::warn!("{error}"));
    bytes.ok().flatten().is_some_and(|bytes| bytes == store.get_slice_id().to_le_bytes())
}
