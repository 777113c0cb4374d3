//! The location of each key's frame. An epoch of small blocks has millions, so a full chunk of small frames is packed
//! into 7 bytes for each, or 11 if they were written out of order.

use std::collections::BTreeMap;
use std::ops::{Bound, RangeBounds};
use std::sync::Arc;

use super::log_file::FrameLocation;
use crate::file::File;
use crate::format::{FRAME_HEADER_BYTES, FrameHeader};

const CHUNK_KEY_COUNT: u64 = u64::BITS as u64;

#[derive(Clone, Default)]
pub(super) struct FrameIndex(BTreeMap<u64, Chunk>);

#[derive(Clone)]
enum Chunk {
    /// By ascending key.
    Unpacked(Vec<FrameLocation>),
    Packed(Box<PackedChunk>),
}

/// The frames of `CHUNK_KEY_COUNT` consecutive keys in one file.
#[derive(Clone)]
struct PackedChunk {
    file: Arc<File>,
    first_key: u64,
    base_offset: u64,
    /// From `base_offset`; `None` if each frame follows that of the previous key.
    offsets: Option<Box<[u32; CHUNK_KEY_COUNT as usize]>>,
    payload_lengths: [u16; CHUNK_KEY_COUNT as usize],
    checksums: [u32; CHUNK_KEY_COUNT as usize],
    authenticated_bits: u64,
}

impl PackedChunk {
    /// Returns `None` unless the chunk is full, and all of `locations` fit.
    fn pack_locations(locations: &[FrameLocation]) -> Option<Self> {
        let locations: &[_; CHUNK_KEY_COUNT as usize] = locations.try_into().ok()?;
        let mut chunk = Self {
            file: locations[0].file.clone(),
            first_key: locations[0].header.key,
            base_offset: locations.iter().map(|location| location.offset).min()?,
            offsets: None,
            payload_lengths: [0; _],
            checksums: locations.each_ref().map(|location| location.header.payload_checksum),
            authenticated_bits: 0,
        };
        let mut offsets = [0; _];
        for (index, location) in locations.iter().enumerate() {
            if !Arc::ptr_eq(&location.file, &chunk.file) {
                return None;
            }
            offsets[index] = (location.offset - chunk.base_offset).try_into().ok()?;
            chunk.payload_lengths[index] = location.header.payload_bytes.try_into().ok()?;
            chunk.authenticated_bits |= u64::from(location.is_authenticated) << index;
        }
        let is_contiguous = locations.is_sorted_by(|previous, next| previous.get_end_offset() == next.offset);
        chunk.offsets = (!is_contiguous).then(|| Box::new(offsets));
        Some(chunk)
    }

    fn get_location(&self, index: usize) -> FrameLocation {
        let relative_offset = match &self.offsets {
            Some(offsets) => offsets[index],
            None => {
                let payload_bytes: u32 = self.payload_lengths[..index].iter().copied().map(u32::from).sum();
                payload_bytes + (index * FRAME_HEADER_BYTES) as u32
            }
        };
        FrameLocation {
            file: self.file.clone(),
            offset: self.base_offset + u64::from(relative_offset),
            header: FrameHeader {
                key: self.first_key + index as u64,
                payload_bytes: self.payload_lengths[index].into(),
                payload_checksum: self.checksums[index],
            },
            is_authenticated: self.authenticated_bits >> index & 1 == 1,
        }
    }
}

impl Chunk {
    /// Returns the index of `key`, which belongs to this chunk, or else the index at which to insert it.
    fn search_key(&self, key: u64) -> Result<usize, usize> {
        match self {
            Self::Unpacked(locations) => locations.binary_search_by_key(&key, |location| location.header.key),
            Self::Packed(_) => Ok((key % CHUNK_KEY_COUNT) as usize),
        }
    }

    fn get_location(&self, index: usize) -> FrameLocation {
        match self {
            Self::Unpacked(locations) => locations[index].clone(),
            Self::Packed(chunk) => chunk.get_location(index),
        }
    }

    fn iter_locations(&self, first_index: usize) -> impl DoubleEndedIterator<Item = FrameLocation> {
        let location_count = match self {
            Self::Unpacked(locations) => locations.len(),
            Self::Packed(_) => CHUNK_KEY_COUNT as usize,
        };
        (first_index..location_count).map(|index| self.get_location(index))
    }

    fn edit_locations(&mut self, edit: impl FnOnce(&mut Vec<FrameLocation>)) {
        let mut locations = match self {
            Self::Unpacked(locations) => std::mem::take(locations),
            Self::Packed(_) => self.iter_locations(0).collect(),
        };
        edit(&mut locations);
        *self = match PackedChunk::pack_locations(&locations) {
            Some(chunk) => Self::Packed(Box::new(chunk)),
            None => Self::Unpacked(locations),
        };
    }
}

impl FrameIndex {
    pub fn get(&self, key: u64) -> Option<FrameLocation> {
        let chunk = self.0.get(&(key / CHUNK_KEY_COUNT))?;
        Some(chunk.get_location(chunk.search_key(key).ok()?))
    }

    pub fn contains_location(&self, location: &FrameLocation) -> bool {
        self.get(location.header.key).as_ref() == Some(location)
    }

    /// Does nothing if another frame has superseded `location`.
    pub fn mark_authenticated(&mut self, location: &FrameLocation) {
        let key = location.header.key;
        if !self.contains_location(location) {
            return;
        }
        match self.0.get_mut(&(key / CHUNK_KEY_COUNT)) {
            Some(Chunk::Packed(chunk)) => chunk.authenticated_bits |= 1 << (key % CHUNK_KEY_COUNT),
            _ => self.insert(FrameLocation { is_authenticated: true, ..location.clone() }),
        }
    }

    /// Replaces the location that has the same key, if there is one.
    pub fn insert(&mut self, location: FrameLocation) {
        let key = location.header.key;
        let chunk = self.0.entry(key / CHUNK_KEY_COUNT).or_insert(Chunk::Unpacked(Vec::new()));
        let position = chunk.search_key(key);
        chunk.edit_locations(|locations| match position {
            Ok(index) => locations[index] = location,
            Err(index) => locations.insert(index, location),
        });
    }

    pub fn remove(&mut self, key: u64) {
        if let Some(chunk) = self.0.get_mut(&(key / CHUNK_KEY_COUNT)) {
            chunk.edit_locations(|locations| locations.retain(|location| location.header.key != key));
        }
    }

    /// Returns all locations, by ascending key.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = FrameLocation> {
        self.0.values().flat_map(|chunk| chunk.iter_locations(0))
    }

    /// Returns the location with the least key in `keys`.
    pub fn find_first(&self, keys: (Bound<u64>, Bound<u64>)) -> Option<FrameLocation> {
        let first_key = match keys.0 {
            Bound::Included(key) => key,
            Bound::Excluded(key) => key.checked_add(1)?,
            Bound::Unbounded => 0,
        };
        let location = self.0.range(first_key / CHUNK_KEY_COUNT..).find_map(|(chunk_index, chunk)| {
            let (Ok(index) | Err(index)) = chunk.search_key(first_key.max(chunk_index * CHUNK_KEY_COUNT));
            chunk.iter_locations(index).next()
        })?;
        keys.contains(&location.header.key).then_some(location)
    }
}
