//! The calls of [`Store`] for manifests that rest on manifest keys, and for the slices copied under them.
//!
//! ```text
//! slices/<epoch>.hashes   record: a manifest without signatures, which counts while its digest is attested
//! blobs/key-copies        | a superset of the epochs whose slice was copied under keys and not encoded since |
//! ```
//!
//! Crash behavior: each file is replaced atomically, and `key-copies` is durable before the slices that it names.

use cistern_code::statement::{Refutation, Topic};
use cistern_code::{Manifest, SliceId, VerifiedManifest};
use parking_lot::{Mutex, RwLock};
use rangemap::RangeSet;

use super::{Store, read_blob_value, truncate_set};
use crate::error::{Result, catch_damage};
use crate::format;

const KEY_COPIES_BLOB: &str = "key-copies";

#[derive(Default)]
pub(super) struct KeyCopies {
    /// Never locked during I/O.
    epochs: RwLock<RangeSet<u64>>,
    write_lock: Mutex<()>,
}

impl Store {
    pub(super) fn load_key_copies(&self) -> Result<()> {
        let mut epochs: RangeSet<u64> = read_blob_value(&self.directory, KEY_COPIES_BLOB)?;
        // The record may be lost, and a slice of unverified bodies is a copy.
        let (verified_epochs, hash_epochs) = (self.get_verified_epochs(), self.get_slice_hash_epochs());
        for held_epochs in hash_epochs.intersection(&self.get_slice_epochs()) {
            epochs.extend(verified_epochs.gaps(&held_epochs));
        }
        *self.key_copies.epochs.write() = epochs;
        self.dispute_refuted_copies();
        Ok(())
    }

    /// Returns the epochs that have a file of slice hashes, attested or not.
    pub fn get_slice_hash_epochs(&self) -> RangeSet<u64> {
        truncate_set(self.key_manifests.held_epochs.read().clone(), self.get_epoch_count())
    }

    /// Returns the epochs that have an attested manifest, and none of the validators.
    pub fn get_key_manifest_epochs(&self) -> RangeSet<u64> {
        let mut epochs =
            &self.get_slice_hash_epochs() & self.get_statement_index().get_attested(Topic::Manifest);
        self.get_manifest_epochs().into_iter().for_each(|certified| epochs.remove(certified));
        epochs
    }

    pub(super) fn has_key_manifest(&self, epoch: u64) -> bool {
        self.key_manifests.held_epochs.read().contains(&epoch)
            && self.get_statement_index().get_attested(Topic::Manifest).contains(&epoch)
    }

    /// Stores the slice hashes that this node has computed from the verified bodies of `epoch`, durably. They refute an
    /// attested manifest that differs, which then stays as the evidence.
    pub fn write_computed_manifest(&self, epoch: u64, computed: &Manifest) -> Result<()> {
        if let Ok(Some(held)) = catch_damage(self.read_key_manifest(epoch))? {
            let slice = held.get_manifest().find_different_slice(computed);
            return slice.map_or(Ok(()), |slice| self.refute_manifest(&held, slice));
        }
        self.key_manifests.write_file(&self.directory, epoch, computed)
    }

    /// Stores a peer's `slice_hashes` of `epoch` durably if they are the attested ones, and returns whether they are.
    pub fn write_key_manifest(&self, epoch: u64, slice_hashes: Vec<u8>) -> Result<bool> {
        let Some((summary, attestation)) =
            self.get_epoch(epoch).zip(self.read_attestation(Topic::Manifest, epoch)?)
        else {
            return Ok(false);
        };
        let Ok(manifest) =
            VerifiedManifest::verify_attested(&self.genesis, summary, attestation, slice_hashes)
        else {
            return Ok(false);
        };
        self.key_manifests.write_file(&self.directory, epoch, manifest.get_manifest())?;
        self.verified_manifest_epochs.lock().insert(epoch..epoch + 1);
        self.compare_slice(&summary, manifest.get_manifest());
        Ok(true)
    }

    /// Returns the checksummed slice hashes of `epoch`, attested or not.
    pub fn read_slice_hashes(&self, epoch: u64) -> Result<Option<Vec<u8>>> {
        Ok(self.key_manifests.read_file(&self.directory, epoch)?.map(|manifest| manifest.slice_hashes))
    }

    /// Returns the attested manifest of `epoch`. Slice hashes with another digest, as of a replaced key or of another
    /// branch of a fork, are removed, so that the node fetches the attested ones.
    pub fn read_key_manifest(&self, epoch: u64) -> Result<Option<VerifiedManifest>> {
        let Some(summary) = self.get_epoch(epoch).filter(|_| self.has_key_manifest(epoch)) else {
            return Ok(None);
        };
        let attestation = self.read_attestation(Topic::Manifest, epoch)?;
        let Some((attestation, slice_hashes)) = attestation.zip(self.read_slice_hashes(epoch)?) else {
            return Ok(None);
        };
        let manifest =
            VerifiedManifest::verify_attested(&self.genesis, summary, attestation, slice_hashes).ok();
        match &manifest {
            _ if !self.directory.is_writable() => {}
            None => self.key_manifests.remove_file(&self.directory, epoch)?,
            Some(manifest) if self.has_unverified_manifest(epoch) => {
                self.verified_manifest_epochs.lock().insert(epoch..epoch + 1);
                self.compare_slice(&summary, manifest.get_manifest());
            }
            Some(_) => {}
        }
        Ok(manifest)
    }

    /// Verifies the held slice hashes of `epochs`, whose attested digest is new.
    pub(super) fn verify_key_manifests(&self, epochs: &RangeSet<u64>) {
        for epoch in epochs.intersection(&self.get_slice_hash_epochs()).flatten() {
            self.verified_manifest_epochs.lock().remove(epoch..epoch + 1);
            self.verify_held_manifest(epoch);
        }
    }

    /// Compares the `droplet_hashes` of a `slice` that was encoded from verified symbols with the attested manifest,
    /// and refutes that if they differ. Returns whether they confirm a manifest.
    pub fn check_key_manifest(&self, epoch: u64, slice: SliceId, droplet_hashes: &[u8]) -> Result<bool> {
        let Ok(Some(manifest)) = catch_damage(self.read_key_manifest(epoch))? else { return Ok(false) };
        if manifest.verify_slice(slice, droplet_hashes).is_ok() {
            return Ok(true);
        }
        self.refute_manifest(&manifest, slice).map(|()| false)
    }

    /// Disables the keys of `manifest`, whose hash of `slice` the headers have proven false.
    pub fn refute_manifest(&self, manifest: &VerifiedManifest, slice: SliceId) -> Result<()> {
        let epoch = manifest.get_epoch();
        super::check_slice_id(&self.genesis, slice)?;
        tracing::error!(epoch, slice, "manifest keys have signed a false manifest, and are disabled");
        let result = self.disable_keys(manifest.get_keys(), Refutation { epoch, slice });
        // The other manifests of those keys would each cost the download of an epoch.
        let epochs = &self.get_manifest_epochs() | &self.get_key_manifest_epochs();
        self.disputed_epochs.lock().retain(|epoch| epochs.contains(epoch));
        self.dispute_refuted_copies();
        result
    }

    /// Disputes the copied slice of `epoch`, of which the headers have proven a droplet false, and refutes the manifest
    /// that has its hash.
    pub fn refute_key_copy(&self, epoch: u64) -> Result<()> {
        let _guard = self.key_copies.write_lock.lock();
        let droplet_hashes = self.read_attachment(epoch)?;
        let Some(droplet_hashes) = droplet_hashes.filter(|_| self.key_copies.epochs.read().contains(&epoch))
        else {
            return Ok(());
        };
        let slice = self.get_slice_id();
        let manifest =
            self.read_key_manifest(epoch)?.filter(|held| held.verify_slice(slice, &droplet_hashes).is_ok());
        let result = manifest.map_or(Ok(()), |manifest| self.refute_manifest(&manifest, slice));
        self.disputed_epochs.lock().insert(epoch);
        result
    }

    fn dispute_refuted_copies(&self) {
        let (index, copied_epochs) = (self.get_statement_index(), self.get_key_copy_epochs());
        let refutations =
            index.get_disabled_keys().values().filter(|refuted| refuted.slice == self.get_slice_id());
        let epochs = refutations.map(|refuted| refuted.epoch).filter(|epoch| copied_epochs.contains(epoch));
        self.disputed_epochs.lock().extend(Vec::from_iter(epochs));
    }

    /// Returns the epochs whose held slice was copied under manifest keys, and has not been encoded since.
    pub fn get_key_copy_epochs(&self) -> RangeSet<u64> {
        let epochs = self.key_copies.epochs.read().clone();
        if epochs.is_empty() { epochs } else { &epochs & &self.get_slice_epochs() }
    }

    /// Records durably that the slice of `epoch` is about to be copied under manifest keys. One write covers all missing
    /// slices.
    pub fn mark_key_copy(&self, epoch: u64) -> Result<()> {
        let _guard = self.key_copies.write_lock.lock();
        let mut epochs = self.key_copies.epochs.read().clone();
        if !epochs.contains(&epoch) {
            epochs.insert(epoch..epoch + 1);
            epochs.extend(self.get_slice_epochs().gaps(&(0..self.get_epoch_count())));
            self.write_blob(KEY_COPIES_BLOB, &format::encode_value(&epochs))?;
            *self.key_copies.epochs.write() = epochs;
        }
        Ok(())
    }

    /// Records that the held slice of `epoch` was encoded from verified symbols.
    pub fn unmark_key_copy(&self, epoch: u64) {
        let _guard = self.key_copies.write_lock.lock();
        if self.key_copies.epochs.read().contains(&epoch) {
            self.key_copies.epochs.write().remove(epoch..epoch + 1);
            let bytes = format::encode_value(&*self.key_copies.epochs.read());
            // The record may name too many epochs, so a full disk need not fail the write of the slice.
            _ = self.write_blob(KEY_COPIES_BLOB, &bytes);
        }
    }
}
