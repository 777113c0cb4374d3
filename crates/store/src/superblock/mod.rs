//! The one small record from which, together with the chain, follows what a directory must hold.

mod bounds;
mod copies;
mod merge;

use std::sync::Arc;

use cistern_code::SliceId;
use cistern_code::certificates::HeightMask;
use cistern_ledger::BlockPin;
use parking_lot::{Mutex, RwLock};
use rangemap::{RangeMap, RangeSet};
use serde::{Deserialize, Deserializer, Serialize};

pub(crate) use self::copies::Copies;
pub(crate) use self::merge::subtract_set;
use crate::directory::Directory;
use crate::error::Result;
use crate::file_id::{FileId, FileKind};

/// How the slice id was chosen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum SliceStatus {
    /// The node keeps the id that it drew.
    #[default]
    Final,
    /// The operator chose the id.
    Assigned,
    /// The copy of the slice is unfinished, and the node may draw another id.
    Provisional,
}

/// The durable state of a node. The default value is that of a directory of which nothing is known.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Superblock {
    /// Change it with [`set_slice_id`](crate::Store::set_slice_id).
    pub slice_id: SliceId,
    /// How the slice id was chosen.
    pub slice_status: SliceStatus,
    /// The number of slice ids that a join has drawn.
    pub slice_draw_count: u32,
    /// The newest header of any [`sync`](crate::Store::sync). A loss of headers does not lower it.
    pub durable_tip: Option<BlockPin>,
    /// The number of headers that the directory must hold. It exceeds `durable_tip` if the id of the last is unknown.
    pub required_header_count: u64,
    /// The block that the operator has chosen after a fork.
    pub pin: Option<BlockPin>,
    /// The held block at a certified conflict, until a pin resumes the node.
    pub halt: Option<BlockPin>,
    /// Whether the node is being retired.
    pub is_leaving: bool,
    /// The end of the gapless prefix of blocks that the directory held, raw or as its slice, when it was migrated.
    pub inherited_next_height: u64,
    /// The epochs in which the node has checked every body.
    pub(crate) verified_epochs: RangeSet<u64>,
    /// The released epochs: the network has saved them, so their bodies are not required.
    pub(crate) saved_epochs: RangeSet<u64>,
    /// The intervals whose raw certificates are known to match the stored headers.
    pub(crate) verified_intervals: RangeSet<u64>,
    /// The epochs whose log may index a damaged body, so that an open must read it to know what is present.
    pub(crate) suspect_epochs: RangeSet<u64>,
    /// The unsaved heights without a body, of which no record states whether the directory ever held them raw.
    pub(crate) unknown_heights: RangeSet<u64>,
    pub(crate) required: RequiredData,
    /// Whether `import` has run on the directory.
    #[serde(deserialize_with = "deserialize_import_flag")]
    pub has_imported: bool,
}

/// A record may end before the flag, and then does not rule out an import.
fn deserialize_import_flag<'de, D: Deserializer<'de>>(deserializer: D) -> Result<bool, D::Error> {
    Ok(bool::deserialize(deserializer).unwrap_or(true))
}

/// What syncs have acknowledged, and no prune has released.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RequiredData {
    pub raw_heights: RangeSet<u64>,
    /// The intervals with a file of optional certificates.
    pub certificate_intervals: RangeSet<u64>,
    /// The heights of the optional certificates by interval, unless the summaries file has them.
    pub certificate_heights: RangeMap<u64, HeightMask>,
    /// Only the integrity check requires these, and only until the next sync.
    pub manifest_epochs: RangeSet<u64>,
}

impl RequiredData {
    pub fn add_certificates(&mut self, intervals: impl IntoIterator<Item = (u64, HeightMask)>) {
        for (interval, heights) in intervals {
            let previous_heights = self.certificate_heights.get(&interval).copied().unwrap_or_default();
            self.certificate_heights.insert(interval..interval + 1, previous_heights | heights);
        }
    }
}

pub(crate) struct SuperblockStore {
    directory: Arc<Directory>,
    /// Never locked during I/O.
    current: RwLock<Superblock>,
    writer: Mutex<Writer>,
}

struct Writer {
    copies: Copies,
    durability: Durability,
    /// The preserved records that the current value includes. The next write removes them.
    merged_ids: Vec<FileId>,
}

#[derive(PartialEq)]
enum Durability {
    /// The copies may have another value than the current one.
    Dirty,
    /// An earlier process wrote the current value, and may have been killed before its sync.
    Written,
    Synced,
}

impl SuperblockStore {
    /// Writes nothing: the first update makes `superblock` durable.
    pub fn new(directory: Arc<Directory>, copies: Copies, superblock: Superblock) -> Self {
        Self {
            directory,
            current: superblock.into(),
            writer: Writer { copies, durability: Durability::Written, merged_ids: Vec::new() }.into(),
        }
    }

    /// Renames the copies to a preserved set, durably.
    pub fn preserve_copies(&self) -> Result<()> {
        self.writer.lock().copies.preserve_files(&self.directory)
    }

    /// Merges `preserved`, which was read from the files `ids`.
    pub fn merge_preserved(&self, preserved: Superblock, ids: Vec<FileId>) {
        let mut writer = self.writer.lock();
        self.current.write().merge_preserved(preserved, &self.directory);
        writer.durability = Durability::Dirty;
        writer.merged_ids.extend(ids);
    }

    pub fn inspect<T>(&self, inspect: impl FnOnce(&Superblock) -> T) -> T {
        inspect(&self.current.read())
    }

    /// Makes a change durable, and only then visible. A read-only store changes only its memory.
    pub fn update(&self, update: impl FnOnce(&mut Superblock)) -> Result<()> {
        let mut writer = self.writer.lock();
        let mut superblock = self.inspect(Superblock::clone);
        update(&mut superblock);
        if self.directory.is_writable()
            && !(writer.durability == Durability::Synced && *self.current.read() == superblock)
        {
            writer.durability = Durability::Dirty;
            writer.copies.write(&self.directory, &superblock)?;
            writer.durability = Durability::Synced;
            if !writer.merged_ids.is_empty() {
                writer.merged_ids.retain(|id| self.directory.remove_generation(id).is_err());
                // If this fails, a power loss repeats the merge, which requires more and releases no raw epoch.
                _ = self.directory.sync_subdirectory(FileKind::Superblock);
            }
        }
        *self.current.write() = superblock;
        Ok(())
    }

    /// Like [`update`](Self::update), but changes only the memory if the disk is full.
    pub fn update_or_defer(&self, update: impl Fn(&mut Superblock)) -> Result<()> {
        match self.update(&update) {
            Err(error) if error.is_disk_full() => self.update_in_memory(update),
            result => result?,
        }
        Ok(())
    }

    /// Makes a change visible at once. The next update or repair makes it durable.
    pub fn update_in_memory(&self, update: impl FnOnce(&mut Superblock)) {
        let (mut writer, mut current) = (self.writer.lock(), self.current.write());
        let previous = current.clone();
        update(&mut current);
        if *current != previous {
            writer.durability = Durability::Dirty;
        }
    }

    /// Reads the copies, and writes all again if one is missing, damaged or out of date.
    pub fn repair_copies(&self) -> Result<()> {
        let mut writer = self.writer.lock();
        if writer.durability != Durability::Dirty && writer.copies.is_complete(&self.directory) {
            return Ok(());
        }
        writer.durability = Durability::Dirty;
        drop(writer);
        self.update(|_| {})
    }
}
