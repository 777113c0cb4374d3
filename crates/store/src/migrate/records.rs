//! The records of versions 1 and 2 that the superblock replaces. Any of them may be missing or damaged.
//!
//! ```text
//! state                      | slice id | verified epochs | saved epochs |
//! blobs/holdings, holdings   `Holdings`, since release 0.1.0
//! blobs/holding-details      `HoldingDetails`, since release 0.2.0
//! blobs/no-rollback.tmp      empty; release 0.1.0 removes it, and does not update the details
//! blobs/lost-tip             | the header count that was once durable | a message |
//! blobs/sealed-epoch-count   | the epoch count that the slices beyond lost headers have shown |
//! blobs/manifest-epochs      | the epochs with a manifest |
//! ```

use std::collections::BTreeMap;

use bytes::Bytes;
use cistern_code::SliceId;
use cistern_code::certificates::HeightMask;
use cistern_ledger::Header;
use rangemap::RangeSet;
use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::directory::Directory;
use crate::error::{Damage, Result, catch_damage};
use crate::file_id::{FileId, FileKind};
use crate::format::{self, FORMAT_VERSION, Preamble};
use crate::node_state::get_blob_id;
use crate::superblock::Superblock;

const HOLDINGS_BLOB: &str = "holdings";
const DETAILS_BLOB: &str = "holding-details";
const LOST_TIP_BLOB: &str = "lost-tip";
const SEALED_EPOCH_COUNT_BLOB: &str = "sealed-epoch-count";
const MANIFEST_EPOCHS_BLOB: &str = "manifest-epochs";

#[derive(Deserialize)]
pub(super) struct State {
    slice_id: SliceId,
    verified_epochs: RangeSet<u64>,
    saved_epochs: RangeSet<u64>,
}

impl State {
    fn to_superblock(&self) -> Superblock {
        let (verified_epochs, saved_epochs) = (self.verified_epochs.clone(), self.saved_epochs.clone());
        Superblock { slice_id: self.slice_id, verified_epochs, saved_epochs, ..Default::default() }
    }
}

#[derive(Deserialize)]
pub(super) struct Holdings {
    pub raw_epochs: RangeSet<u64>,
    pub lost_raw_heights: RangeSet<u64>,
    pub certificate_heights: BTreeMap<u64, HeightMask>,
}

#[derive(Default, Deserialize)]
pub(super) struct HoldingDetails {
    /// The heights of `raw_epochs` whose body was never stored.
    pub absent_raw_heights: RangeSet<u64>,
    /// The heights that each damaged certificate file may have had, and a lower bound on their count.
    pub presumed_losses: BTreeMap<u64, (HeightMask, u32)>,
    verified_intervals: RangeSet<u64>,
    pub header_count: u64,
    raw_heights: RangeSet<u64>,
    certificate_intervals: RangeSet<u64>,
    recent_ids: RecentIds,
    tip_certificates: (u64, HeightMask),
}

/// The first four bytes of the ids of the 1,024 newest blocks at the last sync of release 0.2.0.
#[derive(Default, Deserialize)]
pub(crate) struct RecentIds {
    first_height: u64,
    prefixes: Vec<[u8; 4]>,
}

impl RecentIds {
    pub fn read(directory: &Directory) -> Result<Self> {
        Ok(read_blob::<HoldingDetails>(directory, DETAILS_BLOB)?.recent_ids)
    }

    pub fn has_other_id(&self, header: &Header) -> bool {
        let index = header.height.checked_sub(self.first_height);
        let prefix = index.and_then(|index| self.prefixes.get(index as usize));
        prefix.is_some_and(|prefix| !header.id.0.starts_with(prefix))
    }
}

pub(crate) struct OldRecords {
    /// False for a new directory, and for one that has lost its superblock.
    pub is_earlier_version: bool,
    pub(super) is_raw_missing: bool,
    pub(super) state: Option<State>,
    pub(super) holdings: Option<Holdings>,
    pub(super) details: HoldingDetails,
    pub(super) lost_header_count: u64,
    pub(super) sealed_epoch_count: u64,
    manifest_epochs: RangeSet<u64>,
}

impl OldRecords {
    /// Call it before the open creates missing subdirectories. Adds the damage of `state` to `damage`.
    pub fn read(directory: &Directory, damage: &mut Vec<Damage>) -> Result<Self> {
        let is_present =
            |kind: FileKind| !directory.file_system.is_missing(&directory.get_path(&kind.into()));
        let state = catch_damage(directory.read_record(&FileKind::State.into()))?;
        let holdings = read_value(directory, &get_blob_id(HOLDINGS_BLOB)?)?;
        let mut details: HoldingDetails = read_blob(directory, DETAILS_BLOB)?;
        if !is_present(FileKind::RollbackMarker) {
            (details.absent_raw_heights, details.verified_intervals) = Default::default();
        }
        let format_bytes = catch_damage(directory.read_file(&FileKind::Format.into()))?.unwrap_or(None);
        let preamble = Preamble::parse(&format_bytes.unwrap_or_default());
        Ok(Self {
            is_earlier_version: is_present(FileKind::State)
                || preamble.is_ok_and(|preamble| preamble.version < FORMAT_VERSION),
            is_raw_missing: directory.is_subdirectory_missing(FileKind::RawLog),
            state: state.map_err(|state_damage| damage.push(state_damage)).unwrap_or(None),
            holdings: holdings.or(read_value(directory, &FileKind::HoldingsCopy.into())?),
            details,
            lost_header_count: read_blob::<(u64, String)>(directory, LOST_TIP_BLOB)?.0,
            sealed_epoch_count: read_blob(directory, SEALED_EPOCH_COUNT_BLOB)?,
            manifest_epochs: read_blob(directory, MANIFEST_EPOCHS_BLOB)?,
        })
    }

    /// Returns what the records state exactly. `default_slice_id` applies without a `state`.
    pub fn to_superblock(&self, default_slice_id: SliceId) -> Superblock {
        let default = Superblock { slice_id: default_slice_id, ..Default::default() };
        let mut superblock = self.state.as_ref().map_or(default, State::to_superblock);
        superblock.verified_intervals = self.details.verified_intervals.clone();
        let required = &mut superblock.required;
        required.raw_heights = self.details.raw_heights.clone();
        required.certificate_intervals = self.details.certificate_intervals.clone();
        required.manifest_epochs = self.manifest_epochs.clone();
        let masks = self.holdings.iter().flat_map(|holdings| holdings.certificate_heights.clone());
        let tip_mask = Some(self.details.tip_certificates).filter(|entry| !entry.1.is_empty());
        required.add_certificates(masks.chain(tip_mask));
        superblock
    }

    /// Returns whether any record lists the files of bodies and certificates.
    pub(super) fn has_file_list(&self) -> bool {
        self.holdings.is_some() || self.details.header_count > 0
    }
}

/// Returns each `state` that was unreadable when it was replaced and is readable now, with its file, the newest first.
pub(crate) fn read_preserved_states(directory: &Directory) -> Vec<(Superblock, Vec<FileId>)> {
    let states = directory.read_generations(&FileKind::State.into(), Directory::read_record::<State>);
    states.into_iter().rev().map(|(id, state)| (state.to_superblock(), vec![id])).collect()
}

/// Call it once the superblock is durable. `state` is the last, since it marks the migration as unfinished.
pub(crate) fn remove_old_records(directory: &Directory, needs_recent_ids: bool) -> Result<()> {
    let blobs = [HOLDINGS_BLOB, DETAILS_BLOB, LOST_TIP_BLOB, SEALED_EPOCH_COUNT_BLOB, MANIFEST_EPOCHS_BLOB];
    let kinds = [FileKind::RollbackMarker, FileKind::HoldingsCopy, FileKind::StateReserve];
    let blobs = blobs.into_iter().filter(|&name| !(needs_recent_ids && name == DETAILS_BLOB));
    for id in blobs.filter_map(FileId::from_blob_name).chain(kinds.map(FileId::from)) {
        if directory.count_generations(&id) > 0 {
            directory.remove_file(&id).and_then(|()| directory.sync_subdirectory(id.kind))?;
        }
    }
    let id = FileKind::State.into();
    match directory.get_file_length(&id) {
        Some(_) if directory.faults.contains_file(&id) => directory.preserve_record(&id),
        Some(_) => directory.remove_generation(&id).and_then(|()| directory.sync_subdirectory(id.kind)),
        None => Ok(()),
    }
}

fn read_blob<T: Default + DeserializeOwned>(directory: &Directory, name: &str) -> Result<T> {
    Ok(read_value(directory, &get_blob_id(name)?)?.unwrap_or_default())
}

fn read_value<T: DeserializeOwned>(directory: &Directory, id: &FileId) -> Result<Option<T>> {
    let bytes = catch_damage(directory.read_record::<Bytes>(id))?.unwrap_or(None);
    Ok(bytes.and_then(|bytes| format::parse_value(&bytes).ok()))
}
