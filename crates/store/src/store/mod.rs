//! The public interface: opening, node state, sync and usage. Submodules have the calls for chain data.

mod anchors;
mod blocks;
mod bundle_ids;
mod bundle_roots;
mod certificates;
mod disputes;
mod drafts;
mod droplets;
mod epoch_ids;
mod faults;
mod footprint;
mod fork_evidence;
mod hidden;
mod key_manifests;
mod losses;
mod lost_tip;
mod manifests;
mod pins;
mod proofs;
mod provisional;
mod recovery;
mod refusals;
mod repaired_epochs;
mod schedule;
mod stale_slices;
mod statements;
mod superblock;

use std::any::Any;
use std::collections::BTreeSet;
use std::fmt;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use cistern_code::SliceId;
use cistern_ledger::Genesis;
use parking_lot::{Mutex, RwLock};
use rangemap::RangeSet;
use serde::de::DeserializeOwned;

pub use self::faults::StoreFault;
pub use self::fork_evidence::FORK_EVIDENCE_FILE_NAME;
use self::manifests::ManifestFiles;
use self::refusals::RefusedWrite;
use crate::directory::Directory;
use crate::error::{Damage, LostData, Result, StoreError, catch_damage};
use crate::file_id::FileKind;
use crate::format::{self, FormatError};
use crate::headers::HeaderStore;
use crate::migrate::{self, OldRecords};
use crate::node_state::{NodeStateStore, get_blob_id};
use crate::options::{AccessMode, StoreOptions};
use crate::ownership;
use crate::raw::RawStore;
use crate::sector_backup::restore_sectors;
use crate::slices::{SliceStore, read_slice_ids};
use crate::superblock::{Copies, SliceStatus, SuperblockStore};

const MAX_OPEN_SLICES: usize = 32;
/// Each repair file holds a fraction of the droplets of a slice, and gets as few of the requests.
const MAX_OPEN_REPAIRS: usize = 8;
const HEADER_FILE_KINDS: [FileKind; 4] =
    [FileKind::HeaderPack, FileKind::CertificateSummaries, FileKind::EpochLog, FileKind::HeaderTip];

/// The data directory of a node. Share it with an `Arc`.
///
/// `get_*` and `find_*` calls use only memory. All others block on I/O, but reads never wait for an
/// `fsync`. About 90 descriptors stay open at most. Dropping the store syncs it.
pub struct Store {
    pub(crate) genesis: Genesis,
    pub(crate) directory: Arc<Directory>,
    pub(crate) headers: Arc<HeaderStore>,
    pub(crate) raw: RawStore,
    slices: SliceStore,
    pub(crate) repairs: SliceStore,
    manifests: ManifestFiles,
    drafts: ManifestFiles,
    key_manifests: ManifestFiles,
    key_copies: key_manifests::KeyCopies,
    repaired_epochs: repaired_epochs::RepairedEpochs,
    statements: statements::Statements,
    verified_bundles: bundle_roots::VerifiedBundles,
    /// The epochs whose manifest this process has verified against the stored headers.
    verified_manifest_epochs: Mutex<RangeSet<u64>>,
    /// The epochs whose manifest contradicts the held slice. Never locked during I/O.
    disputed_epochs: Mutex<BTreeSet<u64>>,
    /// The epochs whose slice is older than their recorded id. Never locked during I/O.
    unchecked_epochs: Mutex<RangeSet<u64>>,
    /// Those that this process has not checked against the headers. Never locked during I/O.
    unknown_slice_epochs: RwLock<RangeSet<u64>>,
    /// Serializes those checks, each of which builds the layout of an epoch.
    slice_check_lock: Mutex<()>,
    pub(crate) node_state: Arc<NodeStateStore>,
    pub(crate) superblock: Arc<SuperblockStore>,
    /// Shared by slice writes, exclusive for a change of the slice id.
    slice_id_lock: RwLock<()>,
    /// Serializes the updates of the epoch ids.
    epoch_id_lock: Mutex<()>,
    /// Serializes the updates of the bundle ids.
    bundle_id_lock: Mutex<()>,
    hash_links: Mutex<anchors::HashLinks>,
    /// Serializes the updates of the record of pin ancestors.
    pin_ancestor_lock: Mutex<()>,
    startup_damage: Vec<Damage>,
    /// The result of the last check of the directory.
    directory_fault: Mutex<Option<StoreFault>>,
    /// The durable headers that the open has replayed from the packs or from the frames of the tip.
    replayed_header_count: u64,
    /// The height and the error of the last [`sync_header`](Self::sync_header) that failed.
    failed_sync: Mutex<Option<(u64, String)>>,
    refused_write: Mutex<Option<RefusedWrite>>,
    /// Serializes syncs and the removals of raw epochs.
    sync_lock: Mutex<()>,
    _directory_lock: Option<Box<dyn Any + Send + Sync>>,
}

/// The summed file lengths of a data directory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StorageUsage {
    /// Headers, certificates and epoch summaries.
    pub header_bytes: u64,
    /// Raw bodies.
    pub raw_bytes: u64,
    /// Droplets and attachments.
    pub slice_bytes: u64,
    /// All of the above, manifests, and the node's own state.
    pub total_bytes: u64,
}

impl Store {
    /// Opens and locks `directory`, and creates it if it is missing or empty.
    pub fn open(directory: impl AsRef<Path>, genesis: &Genesis) -> Result<Self> {
        Self::open_with(directory, genesis, StoreOptions::default())
    }

    /// Opens `directory` in [`AccessMode::ReadOnly`].
    pub fn open_read_only(directory: impl AsRef<Path>, genesis: &Genesis) -> Result<Self> {
        Self::open_with(directory, genesis, StoreOptions { mode: AccessMode::ReadOnly, ..Default::default() })
    }

    /// Opens `directory`, and migrates it unless the mode is read-only. One that is locked, foreign or of a later
    /// version is left unchanged.
    pub fn open_with(directory: impl AsRef<Path>, genesis: &Genesis, options: StoreOptions) -> Result<Self> {
        options.slice_id.map(|slice_id| check_slice_id(genesis, slice_id)).transpose()?;
        let network_tag = ownership::compute_network_tag(genesis);
        let directory =
            Arc::new(Directory::open(options.file_system, directory.as_ref(), options.mode, network_tag)?);
        let directory_lock =
            directory.is_writable().then(|| ownership::lock_directory(&directory)).transpose()?;
        let mut startup_damage = Vec::from_iter(ownership::claim_directory(&directory, genesis)?);
        // Read before the files that it requires, which a running node adds to while a read-only store opens.
        let (copies, mut superblock) = Copies::read(&directory, &mut startup_damage)?;
        let stale_superblock = superblock.take_if(|_| migrate::is_rolled_back(&directory));
        let (superblock, old_records) = match superblock {
            Some(superblock) => (superblock, None),
            None => {
                let records = OldRecords::read(&directory, &mut startup_damage)?;
                (records.to_superblock(rand::random_range(0..genesis.coding.slice_count)), Some(records))
            }
        };
        let superblock = Arc::new(SuperblockStore::new(directory.clone(), copies, superblock));
        let unlisted_subdirectories = directory.scan_files()?;
        match stale_superblock {
            Some(_) if directory.is_writable() => superblock.preserve_copies()?,
            Some(stale_superblock) => superblock.merge_preserved(stale_superblock, Vec::new()),
            None => {}
        }
        for (preserved, ids) in
            [Copies::read_preserved(&directory), migrate::read_preserved_states(&directory)].concat()
        {
            superblock.merge_preserved(preserved, ids);
        }
        let is_new = !directory.is_established();
        let is_earlier_version = old_records.as_ref().is_some_and(|records| records.is_earlier_version);
        if old_records.is_some()
            && !(is_new || is_earlier_version || directory.has_files(&[FileKind::Superblock]))
        {
            let path = directory.get_path(&FileKind::Superblock.into());
            startup_damage.push(Damage { path, cause: FormatError::MissingFile, lost: LostData::Contents });
        }
        if directory.is_writable() {
            restore_sectors(&directory);
        }
        let headers = Arc::new(HeaderStore::open(directory.clone(), genesis, &mut startup_damage)?);
        let last_interval = cistern_code::certificates::get_interval(headers.get_next_height());
        let max_index = last_interval.max(headers.inspect_epochs(<[_]>::len) as u64);
        directory.find_files_by_name(&unlisted_subdirectories, max_index)?;
        if unlisted_subdirectories.contains(&FileKind::Certificates.get_subdirectory()) {
            headers.certificates.read_unknown_files(&mut startup_damage);
        }

        let epochs_by_slice_id = read_slice_ids(&directory)?;
        let majority_id = epochs_by_slice_id.iter().max_by_key(|entry| entry.1.len()).map(|entry| *entry.0);
        let required_slice_id = match (options.slice_id, majority_id) {
            (Some(requested), Some(stored)) if !epochs_by_slice_id.contains_key(&requested) => {
                return Err(StoreError::SliceIdConflict { requested, stored });
            }
            (requested, stored) => requested.or(stored),
        };
        if directory.is_writable() {
            migrate::raise_version(&directory)?;
        }
        let node_state = Arc::new(NodeStateStore::open(directory.clone(), &mut startup_damage)?);
        superblock.update_in_memory(|superblock| {
            superblock.slice_id = required_slice_id.unwrap_or(superblock.slice_id);
            if options.slice_id.is_some() {
                superblock.slice_status = SliceStatus::Assigned;
            }
        });
        if is_new {
            superblock.update(|_| {})?;
        }
        let slices =
            SliceStore::open(directory.clone(), superblock.clone(), FileKind::Slice, MAX_OPEN_SLICES);
        let foreign_slices =
            epochs_by_slice_id.into_iter().filter(|entry| Some(entry.0) != required_slice_id);
        for epoch in foreign_slices.flat_map(|entry| entry.1) {
            startup_damage.extend(catch_damage(slices.scrub_file(epoch))?.err());
        }

        let raw = RawStore::open(directory.clone(), headers.clone(), &mut startup_damage)?;
        // A running node may have pruned epochs meanwhile.
        if !directory.is_writable()
            && let (_, Some(newest)) = Copies::read(&directory, &mut Vec::new())?
        {
            superblock.update_in_memory(|superblock| superblock.saved_epochs.extend(newest.saved_epochs));
        }
        let replayed_header_count = match headers.lost_tip_height {
            Some(header_count) => {
                headers.read_packed_end_height()?.max(header_count).min(headers.get_next_height())
            }
            // A read-only file system cannot confirm the frames of the tip.
            None => superblock
                .inspect(|superblock| superblock.durable_tip.map_or(0, |tip| tip.height + 1))
                .min(headers.get_next_height()),
        };
        for damage in &startup_damage {
            tracing::warn!("{damage}");
        }
        let store = Self {
            genesis: genesis.clone(),
            repairs: SliceStore::open(
                directory.clone(),
                superblock.clone(),
                FileKind::Repair,
                MAX_OPEN_REPAIRS,
            ),
            manifests: ManifestFiles::open(&directory, FileKind::Manifest),
            drafts: ManifestFiles::open(&directory, FileKind::ManifestDraft),
            key_manifests: ManifestFiles::open(&directory, FileKind::KeyManifest),
            key_copies: Default::default(),
            repaired_epochs: Default::default(),
            verified_bundles: Default::default(),
            statements: Default::default(),
            directory,
            headers,
            raw,
            slices,
            node_state,
            superblock,
            verified_manifest_epochs: Mutex::default(),
            disputed_epochs: Mutex::default(),
            unchecked_epochs: Mutex::default(),
            unknown_slice_epochs: RwLock::default(),
            slice_check_lock: Mutex::default(),
            slice_id_lock: RwLock::default(),
            epoch_id_lock: Mutex::default(),
            bundle_id_lock: Mutex::default(),
            hash_links: Mutex::default(),
            pin_ancestor_lock: Mutex::default(),
            startup_damage,
            directory_fault: Mutex::default(),
            replayed_header_count,
            failed_sync: Mutex::default(),
            refused_write: Mutex::default(),
            sync_lock: Mutex::default(),
            _directory_lock: directory_lock,
        };
        store.load_requirements()?;
        store.load_repaired_epochs()?;
        let is_earlier_version = old_records.as_ref().is_some_and(|records| records.is_earlier_version);
        if let Some(records) = old_records {
            store.derive_requirements(&records)?;
            let derived = (store.collect_requirements(), store.list_suspect_epochs());
            store
                .superblock
                .update_in_memory(|superblock| (superblock.required, superblock.suspect_epochs) = derived);
        }
        store.remove_damaged_pin_records();
        store.load_linked_pins()?;
        // A store must open read-only and on a full disk too. A running node repeats this work.
        _ = store.recover_files();
        store.load_unchecked_slices()?;
        _ = store.record_epoch_ids();
        store.load_statements()?;
        store.load_key_copies()?;
        store.load_verified_bundles(is_earlier_version)?;
        store.update_shard_indices();
        if let Err(error) = store.adopt_fork_evidence().and(store.link_detached_segments()) {
            tracing::warn!("{error}");
        }
        store.load_pin_ancestors()?;
        store.link_stored_pins();
        store.record_linked_pins();
        Ok(store)
    }

    /// Returns the path of the data directory.
    pub fn get_directory_path(&self) -> &Path {
        &self.directory.root
    }

    /// Returns the damage that opening found and recovered from.
    pub fn get_startup_damage(&self) -> &[Damage] {
        &self.startup_damage
    }

    /// Makes all headers and bodies durable that were written before the call.
    ///
    /// If a sync in any thread reports damage, the data that it names has left the held sets. A caller that
    /// confirms blocks to a client therefore checks [`get_raw_heights`](Self::get_raw_heights) afterwards.
    pub fn sync(&self) -> Result<()> {
        self.directory.check_writable()?;
        let _guard = self.sync_lock.lock();
        // Taken first, so that everything is durable before the superblock requires it.
        let (required, cursor) = (self.collect_requirements(), self.get_cursor());
        let (suspect_epochs, unknown_heights) = (self.list_suspect_epochs(), self.get_unknown_raw_heights());
        let verified_intervals = self.headers.certificates.get_verified_intervals();
        self.sync_blocks()?;
        self.superblock.update(|superblock| {
            (superblock.required, superblock.suspect_epochs) = (required, suspect_epochs);
            (superblock.verified_intervals, superblock.unknown_heights) =
                (verified_intervals, unknown_heights);
            superblock.advance_tip(&cursor);
        })?;
        self.record_linked_pins();
        self.record_pin_ancestors(&[], &[])?;
        self.headers.certificates.save_summaries()
    }

    /// Like [`sync`](Self::sync), and leaves the files as closing the store does.
    pub fn sync_and_compact(&self) -> Result<()> {
        // A failed compaction leaves the durable frames.
        self.sync().map(|()| _ = self.headers.compact_tip())?;
        if self.directory.has_files(&[FileKind::SectorBackup]) {
            self.headers.remove_sector_backups();
            self.raw.remove_sector_backups();
            _ = self.directory.sync_subdirectory(FileKind::SectorBackup);
        }
        Ok(())
    }

    /// The part of [`sync`](Self::sync) that makes headers and bodies durable. It omits the superblock, by which a later
    /// loss is detected, so it does not suffice to confirm blocks to a client.
    pub fn sync_blocks(&self) -> Result<()> {
        self.headers.sync()?;
        self.raw.sync()
    }

    /// Returns the node's ed25519 secret key. It is drawn when `identity.key` is missing or damaged.
    pub fn get_identity_key(&self) -> [u8; 32] {
        self.node_state.identity_key
    }

    /// Returns the id of the slice that this node stores.
    pub fn get_slice_id(&self) -> SliceId {
        self.superblock.inspect(|superblock| superblock.slice_id)
    }

    /// Returns whether a file of droplets exists, readable or not. The slice id cannot change then.
    pub fn has_slice_files(&self) -> bool {
        self.directory.has_files(&[FileKind::Slice, FileKind::Repair])
    }

    /// Changes the slice id durably. Fails with [`StoreError::SliceIdConflict`] once a slice is stored.
    pub fn set_slice_id(&self, slice_id: SliceId) -> Result<()> {
        self.directory.check_writable()?;
        check_slice_id(&self.genesis, slice_id)?;
        let _guard = self.slice_id_lock.write();
        let stored = self.get_slice_id();
        if slice_id != stored && self.has_slice_files() {
            return Err(StoreError::SliceIdConflict { requested: slice_id, stored });
        }
        self.superblock
            .update(|superblock| superblock.slice_id = slice_id)
            .map(|()| self.update_shard_indices())
    }

    /// Returns the epochs in which this node has checked every body itself.
    pub fn get_verified_epochs(&self) -> RangeSet<u64> {
        self.superblock.inspect(|superblock| superblock.verified_epochs.clone())
    }

    /// Adds to the verified epochs, durably. Call it before writing the slice of a rebuilt epoch, so that
    /// no crash leaves the slice without the mark.
    pub fn mark_epochs_verified(&self, epochs: Range<u64>) -> Result<()> {
        self.directory.check_writable()?;
        self.sync_epochs(epochs.clone())?;
        self.superblock.update(|superblock| insert_range(&mut superblock.verified_epochs, epochs))
    }

    /// Returns the epochs that this node has found to be saved by the network.
    pub fn get_saved_epochs(&self) -> RangeSet<u64> {
        self.superblock.inspect(|superblock| superblock.saved_epochs.clone())
    }

    /// Adds to the saved epochs, durably.
    pub fn mark_epochs_saved(&self, epochs: Range<u64>) -> Result<()> {
        self.directory.check_writable()?;
        self.sync_epochs(epochs.clone())?;
        self.superblock.update(|superblock| insert_range(&mut superblock.saved_epochs, epochs))
    }

    /// Marks `epoch` as saved, and as verified if all its bodies are held, durably. If that needs space which the disk
    /// lacks, the marks become durable after [`prune_epoch`](Self::prune_epoch), so call it only to prune the epoch.
    pub fn mark_epoch_for_pruning(&self, epoch: u64) -> Result<()> {
        self.directory.check_writable()?;
        self.sync_epochs(epoch..epoch + 1)?;
        let is_whole = self
            .get_epoch(epoch)
            .is_some_and(|summary| self.get_raw_heights().gaps(&summary.get_heights()).next().is_none());
        self.superblock.update_or_defer(|superblock| {
            superblock.verified_epochs.extend(is_whole.then_some(epoch..epoch + 1));
            superblock.saved_epochs.insert(epoch..epoch + 1);
        })
    }

    /// Removes the non-empty range `epochs` from the saved epochs, durably.
    pub fn unmark_epochs_saved(&self, epochs: Range<u64>) -> Result<()> {
        self.directory.check_writable()?;
        self.superblock.update(|superblock| superblock.saved_epochs.remove(epochs))
    }

    /// Replaces the blob `name` (`[a-z0-9_-]+`) atomically and durably. The limit is 512 KiB.
    pub fn write_blob(&self, name: &str, bytes: &[u8]) -> Result<()> {
        self.node_state.write_blob(name, bytes)
    }

    /// Overwrites the existing blob `name` in place and durably, so a power loss can damage it. Within its last disk block
    /// this needs no free space, except on a copy-on-write file system.
    pub fn overwrite_blob(&self, name: &str, bytes: &[u8]) -> Result<()> {
        self.node_state.overwrite_blob(name, bytes)
    }

    /// Returns the blob `name`, or `None` if there is none. A damaged blob is an error until it is replaced.
    pub fn read_blob(&self, name: &str) -> Result<Option<Vec<u8>>> {
        self.node_state.read_blob(name)
    }

    /// Returns the summed length of all files.
    pub fn get_stored_bytes(&self) -> u64 {
        self.directory.get_total_bytes(&FileKind::ALL)
    }

    /// Returns the stored bytes by purpose.
    pub fn get_usage(&self) -> StorageUsage {
        StorageUsage {
            header_bytes: self.directory.get_total_bytes(&HEADER_FILE_KINDS)
                + self.directory.get_total_bytes(&[FileKind::Certificates]),
            raw_bytes: self.directory.get_total_bytes(&[FileKind::RawLog]),
            slice_bytes: self.directory.get_total_bytes(&[FileKind::Slice, FileKind::Repair]),
            total_bytes: self.get_stored_bytes(),
        }
    }
}

impl Drop for Store {
    fn drop(&mut self) {
        if self.directory.is_writable()
            && let Err(error) = self.sync_and_compact()
        {
            tracing::warn!(%error, "cannot sync the store while closing it");
        }
    }
}

impl fmt::Debug for Store {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Store").field("directory", &self.directory.root).finish_non_exhaustive()
    }
}

/// Returns the default value if the blob `name` is missing or damaged.
fn read_blob_value<T: Default + DeserializeOwned>(directory: &Directory, name: &str) -> Result<T> {
    let bytes = catch_damage(directory.read_record::<Bytes>(&get_blob_id(name)?))?.unwrap_or(None);
    Ok(bytes.and_then(|bytes| format::parse_value(&bytes).ok()).unwrap_or_default())
}

fn check_slice_id(genesis: &Genesis, requested: SliceId) -> Result<()> {
    let slice_count = genesis.coding.slice_count;
    if requested < slice_count {
        Ok(())
    } else {
        Err(StoreError::SliceIdOutOfRange { requested, slice_count })
    }
}

/// `RangeSet` panics on an empty range.
fn insert_range(set: &mut RangeSet<u64>, range: Range<u64>) {
    if !range.is_empty() {
        set.insert(range);
    }
}

/// Hides data whose headers are not stored, which can happen after a crash or damage.
fn truncate_set(mut set: RangeSet<u64>, end: u64) -> RangeSet<u64> {
    set.remove(end..u64::MAX);
    set
}
