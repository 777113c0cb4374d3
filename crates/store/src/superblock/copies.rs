//! The files of the superblock.
//!
//! ```text
//! superblock, superblock.1, superblock.2   record: | sequence number | superblock |, and then spare bytes
//! superblock.3 to .5, and so on            a set of copies of which any was unreadable and none valid, or that a rollback has left
//! ```
//!
//! Crash behavior: an update overwrites and syncs one copy after the other, the newest one last. A power loss
//! therefore tears at most one, and the valid copy with the highest sequence number is the old or the new state.
//! An unreadable set is renamed before the first update, and is removed once its merge is durable.

use super::Superblock;
use crate::directory::Directory;
use crate::error::{Damage, Result, catch_damage};
use crate::file_id::{FileId, FileKind};
use crate::file_system::OpenMode;
use crate::format::{self, FormatError};

const COPY_COUNT: usize = 3;
/// The initial length of a copy. It doubles whenever the record fills half of it.
const MIN_COPY_BYTES: usize = 8 << 10;
/// It exceeds every bounded record.
const MAX_COPY_BYTES: usize = 200 << 10;

/// The sequence number of each copy, or `None` for one that is not known to be valid.
#[derive(Default)]
pub(crate) struct Copies {
    sequence_numbers: [Option<u64>; COPY_COUNT],
    /// Whether each copy is valid, and may protect the overwrite of another. An interrupted update can leave all but one
    /// in flight, and then their sequence numbers differ.
    is_synced: [bool; COPY_COUNT],
    next_sequence_number: u64,
    /// Whether no copy was valid, and any may become readable again.
    needs_preservation: bool,
}

impl Copies {
    /// Also returns the newest valid superblock. If copies exist and none is valid, it adds their damage to `damage`.
    pub fn read(directory: &Directory, damage: &mut Vec<Damage>) -> Result<(Self, Option<Superblock>)> {
        Self::read_set(directory, 0, damage)
    }

    /// Returns the newest superblock and the files of each preserved set that is readable now, the newest set first.
    pub fn read_preserved(directory: &Directory) -> Vec<(Superblock, Vec<FileId>)> {
        let read_set = |set| {
            let superblock = Self::read_set(directory, set, &mut Vec::new()).ok()?.1?;
            Some((superblock, Vec::from_iter((0..COPY_COUNT).map(|index| get_set_id(set, index)))))
        };
        (1..count_sets(directory)).rev().filter_map(read_set).collect()
    }

    fn read_set(
        directory: &Directory,
        set: usize,
        damage: &mut Vec<Damage>,
    ) -> Result<(Self, Option<Superblock>)> {
        let (mut copies, mut newest, mut copy_damage) = (Self::default(), None, Vec::new());
        for index in 0..COPY_COUNT {
            match catch_damage(directory.read_record::<(u64, Superblock)>(&get_set_id(set, index)))? {
                Ok(Some((sequence_number, superblock))) => {
                    copies.sequence_numbers[index] = Some(sequence_number);
                    if sequence_number >= copies.next_sequence_number {
                        copies.next_sequence_number = sequence_number.saturating_add(1);
                        newest = Some(superblock);
                    }
                }
                Ok(None) => {}
                Err(damage) => copy_damage.push(damage),
            }
        }
        let [first, second, third] = copies.sequence_numbers;
        copies.is_synced.fill(first.is_some() && first == second && second == third);
        copy_damage.retain(|_| newest.is_none());
        copies.needs_preservation = copy_damage.iter().any(|damage| !damage.cause.is_permanent());
        damage.extend(copy_damage);
        Ok((copies, newest))
    }

    /// Renames the copies to the next set, durably.
    pub fn preserve_files(&mut self, directory: &Directory) -> Result<()> {
        let set = count_sets(directory);
        for index in 0..COPY_COUNT {
            directory.rename_generation(&get_copy_id(index), &get_set_id(set, index))?;
        }
        directory.sync_subdirectory(FileKind::Superblock)?;
        *self = Self { next_sequence_number: self.next_sequence_number, ..Self::default() };
        Ok(())
    }

    /// Writes every copy, and succeeds if any has `superblock` durably.
    pub fn write(&mut self, directory: &Directory, superblock: &Superblock) -> Result<()> {
        if self.needs_preservation {
            self.preserve_files(directory)?;
        }
        let sequence_number = self.next_sequence_number;
        self.next_sequence_number = sequence_number.saturating_add(1);
        let record = encode_copy(directory, sequence_number, superblock);
        let mut indices: [usize; COPY_COUNT] = std::array::from_fn(|index| index);
        indices.sort_by_key(|&index| self.sequence_numbers[index]);
        let mut first_error = None;
        for index in indices {
            // A torn overwrite must not destroy the only valid copy.
            let id = get_copy_id(index);
            let may_overwrite = (0..COPY_COUNT)
                .any(|other| other != index && self.sync_valid_copy(directory, other))
                || directory.has_intact_record(&id).is_ok_and(|is_intact| !is_intact);
            let result = write_copy(directory, &id, &record, may_overwrite);
            if result.is_ok() || may_overwrite {
                self.sequence_numbers[index] = result.is_ok().then_some(sequence_number);
                self.is_synced[index] = result.is_ok();
            }
            first_error = first_error.or(result.err());
        }
        first_error.filter(|_| !self.sequence_numbers.contains(&Some(sequence_number))).map_or(Ok(()), Err)
    }

    /// Returns whether the copy `index` is valid and durable.
    fn sync_valid_copy(&mut self, directory: &Directory, index: usize) -> bool {
        if self.sequence_numbers[index].is_some() && !self.is_synced[index] {
            let file = directory.open_file(&get_copy_id(index), OpenMode::Read);
            self.is_synced[index] = matches!(file, Ok(Some(file)) if file.sync_data().is_ok());
        }
        self.is_synced[index]
    }

    /// Returns whether every copy exists, and has the result of the last write.
    pub fn is_complete(&self, directory: &Directory) -> bool {
        (0..COPY_COUNT).all(|index| {
            self.sequence_numbers[index].is_some_and(|number| number + 1 == self.next_sequence_number)
                && directory.has_intact_record(&get_copy_id(index)).unwrap_or(false)
        })
    }
}

fn get_copy_id(index: usize) -> FileId {
    get_set_id(0, index)
}

fn get_set_id(set: usize, index: usize) -> FileId {
    FileId::from(FileKind::Superblock).with_generation((set * COPY_COUNT + index) as u32)
}

/// Includes set 0, which has the current copies.
fn count_sets(directory: &Directory) -> usize {
    (directory.count_generations(&get_copy_id(0)) as usize).div_ceil(COPY_COUNT).max(1)
}

fn encode_copy(directory: &Directory, sequence_number: u64, superblock: &Superblock) -> Vec<u8> {
    let payload = format::encode_value(&(sequence_number, superblock.to_bounded()));
    format::encode_record(&directory.get_preamble(&get_copy_id(0)), &payload)
}

/// Replaces a copy that lacks spare bytes or cannot be overwritten. Only a replacement needs free space.
fn write_copy(directory: &Directory, id: &FileId, record: &[u8], may_overwrite: bool) -> Result<()> {
    let byte_count = (2 * record.len()).next_power_of_two().clamp(MIN_COPY_BYTES, MAX_COPY_BYTES);
    let replace_file = || {
        directory.stage_file(id, &[record, &vec![0; byte_count - record.len()]])?.commit()?;
        directory.sync_subdirectory(id.kind)
    };
    let overwrite_file = || {
        let file = directory.open_file(id, OpenMode::ReadWrite)?;
        let file = file.ok_or_else(|| directory.describe_damage(id, FormatError::MissingFile))?;
        file.write_bytes(0, record).and_then(|()| file.sync_data())?;
        if directory.is_subdirectory_synced(id.kind) { Ok(()) } else { directory.sync_subdirectory(id.kind) }
    };
    if !may_overwrite {
        replace_file()
    } else if directory.get_file_length(id) >= Some(byte_count as u64) {
        overwrite_file().or_else(|_| replace_file())
    } else {
        replace_file().or_else(|error| overwrite_file().map_err(|_| error))
    }
}
