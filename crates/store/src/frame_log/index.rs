//! The location of each key's frame. An epoch of small blocks has millions, so they are packed in sorted chunks, which
//! take less than half the memory of a map.

use std::collections::BTreeMap;
use std::ops::{Bound, RangeBounds};

use super::log_file::FrameLocation;

const CHUNK_KEY_COUNT: u64 = 64;

#[derive(Clone, Default)]
pub(super) struct FrameIndex(BTreeMap<u64, Vec<FrameLocation>>);

impl FrameIndex {
    pub fn get(&self, key: u64) -> Option<&FrameLocation> {
        let chunk = self.0.get(&(key / CHUNK_KEY_COUNT))?;
        chunk.get(search_chunk(chunk, key).ok()?)
    }

    pub fn get_mut(&mut self, key: u64) -> Option<&mut FrameLocation> {
        let chunk = self.0.get_mut(&(key / CHUNK_KEY_COUNT))?;
        search_chunk(chunk, key).ok().map(|index| &mut chunk[index])
    }

    /// Replaces the location that has the same key, if there is one.
    pub fn insert(&mut self, location: FrameLocation) {
        let chunk = self.0.entry(location.header.key / CHUNK_KEY_COUNT).or_default();
        match search_chunk(chunk, location.header.key) {
            Ok(index) => chunk[index] = location,
            Err(index) => chunk.insert(index, location),
        }
    }

    pub fn remove(&mut self, key: u64) {
        if let Some(chunk) = self.0.get_mut(&(key / CHUNK_KEY_COUNT)) {
            chunk.retain(|location| location.header.key != key);
        }
    }

    /// Returns all locations, by ascending key.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &FrameLocation> {
        self.0.values().flatten()
    }

    /// Returns the location with the least key in `keys`.
    pub fn find_first(&self, keys: (Bound<u64>, Bound<u64>)) -> Option<&FrameLocation> {
        let first_key = if let Bound::Included(key) | Bound::Excluded(key) = keys.0 { key } else { 0 };
        let mut locations = self.0.range(first_key / CHUNK_KEY_COUNT..).flat_map(|entry| entry.1);
        let location =
            locations.find(|location| (keys.0, Bound::Unbounded).contains(&location.header.key))?;
        keys.contains(&location.header.key).then_some(location)
    }
}

fn search_chunk(chunk: &[FrameLocation], key: u64) -> Result<usize, usize> {
    chunk.binary_search_by_key(&key, |location| location.header.key)
}
