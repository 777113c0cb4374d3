//! The state of a simulated disk: what processes see, what is durable, and what lies between.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use rand::RngExt;
use rand::rngs::StdRng;

/// Far smaller than a real sector, so that even small writes tear.
const SECTOR_BYTES: usize = 16;
/// The unit that a disk without powersafe overwrites destroys.
const PHYSICAL_SECTOR_BYTES: usize = 4096;

#[derive(Clone)]
pub enum Change {
    Write { offset: usize, bytes: Vec<u8> },
    SetLength(usize),
}

impl Change {
    fn apply(&self, data: &mut Vec<u8>) {
        match self {
            Self::SetLength(length) => data.resize(*length, 0),
            Self::Write { offset, bytes } => {
                data.resize(data.len().max(offset + bytes.len()), 0);
                data[*offset..][..bytes.len()].copy_from_slice(bytes);
            }
        }
    }

    /// Applies a random subset of a write's sectors.
    fn apply_torn(&self, data: &mut Vec<u8>, rng: &mut StdRng) {
        let Self::Write { offset, bytes } = self else { return };
        for (index, sector) in bytes.chunks(SECTOR_BYTES).enumerate().filter(|_| rng.random_bool(0.7)) {
            Self::Write { offset: offset + index * SECTOR_BYTES, bytes: sector.to_vec() }.apply(data);
        }
    }
}

#[derive(Clone, Default)]
pub struct Inode {
    pub visible: Vec<u8>,
    pub durable: Vec<u8>,
    unsynced: Vec<Change>,
}

impl Inode {
    pub fn new(data: Vec<u8>) -> Self {
        Self { visible: data.clone(), durable: data, unsynced: Vec::new() }
    }

    pub fn apply_change(&mut self, change: Change) {
        change.apply(&mut self.visible);
        self.unsynced.push(change);
    }

    pub fn sync_data(&mut self) {
        self.unsynced.drain(..).for_each(|change| change.apply(&mut self.durable));
    }

    /// Returns the index of each physical sector that an unsynced change writes.
    fn list_dirty_sectors(&self) -> BTreeSet<usize> {
        let ranges = self.unsynced.iter().map(|change| match change {
            Change::Write { offset, bytes } => *offset..offset + bytes.len(),
            Change::SetLength(length) => *length..length.next_multiple_of(PHYSICAL_SECTOR_BYTES),
        });
        ranges.flatten().map(|offset| offset / PHYSICAL_SECTOR_BYTES).collect()
    }

    /// Models a failed `fsync` on Linux: dirty pages are marked clean, and may then be evicted.
    pub fn discard_writes(&mut self, is_evicted: bool) {
        self.unsynced.retain(|change| matches!(change, Change::SetLength(_)));
        if is_evicted {
            let length = self.visible.len();
            self.visible = self.durable.clone();
            self.unsynced.iter().for_each(|change| change.apply(&mut self.visible));
            self.visible.resize(length, 0);
        }
    }
}

#[derive(Clone, Copy)]
pub enum Entry {
    Directory,
    File(usize),
}

/// An atomic update of entries in one directory; `None` removes an entry.
pub type EntryUpdate = Vec<(PathBuf, Option<Entry>)>;

#[derive(Clone, Default)]
pub struct Disk {
    pub inodes: Vec<Inode>,
    pub entries: BTreeMap<PathBuf, Entry>,
    durable_entries: BTreeMap<PathBuf, Entry>,
    unsynced_updates: Vec<EntryUpdate>,
}

impl Disk {
    pub fn update_entries(&mut self, update: EntryUpdate) {
        apply_update(&mut self.entries, &update);
        self.unsynced_updates.push(update);
    }

    pub fn sync_directory(&mut self, directory: &Path) {
        for update in self.unsynced_updates.extract_if(.., |update| update[0].0.parent() == Some(directory)) {
            apply_update(&mut self.durable_entries, &update);
        }
    }

    /// Returns the disk after a power loss, in which each unsynced change independently takes effect with
    /// `probability`. Some of the other writes tear.
    pub fn lose_power(&self, probability: f64, rng: &mut StdRng) -> Self {
        let recover_inode = |inode: &Inode| {
            let mut data = inode.durable.clone();
            for change in &inode.unsynced {
                if rng.random_bool(probability) {
                    change.apply(&mut data);
                } else if rng.random_bool(probability) {
                    change.apply_torn(&mut data, rng);
                }
            }
            Inode::new(data)
        };
        let inodes = self.inodes.iter().map(recover_inode).collect();
        let mut entries = self.durable_entries.clone();
        for update in self.unsynced_updates.iter().filter(|_| rng.random_bool(probability)) {
            apply_update(&mut entries, update);
        }
        let paths = entries.clone();
        entries.retain(|path, _| {
            path.ancestors().all(|path| path.parent().is_none() || paths.contains_key(path))
        });
        Self { inodes, durable_entries: entries.clone(), entries, unsynced_updates: Vec::new() }
    }

    /// Like [`lose_power`](Self::lose_power), and each sector in flight gets random bytes.
    pub fn lose_power_destructively(&self, probability: f64, rng: &mut StdRng) -> Self {
        let mut disk = self.lose_power(probability, rng);
        for (inode, previous) in disk.inodes.iter_mut().zip(&self.inodes) {
            for index in previous.list_dirty_sectors() {
                let sector = inode.durable.chunks_mut(PHYSICAL_SECTOR_BYTES).nth(index);
                rng.fill(sector.unwrap_or_default());
            }
            inode.visible = inode.durable.clone();
        }
        disk
    }
}

fn apply_update(entries: &mut BTreeMap<PathBuf, Entry>, update: &EntryUpdate) {
    for (path, entry) in update {
        match entry {
            Some(entry) => entries.insert(path.clone(), *entry),
            None => entries.remove(path),
        };
    }
}
