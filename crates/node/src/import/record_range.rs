//! A compact list of the locations of records.

use std::path::Path;
use std::sync::Arc;

use super::input::{ImportInput, RecordLocation};

/// Bounds the unused capacity of a range.
const MAX_LATER_RECORD_COUNT: usize = 1024;

/// The locations of consecutive blocks whose records and spooled bodies are adjacent. An epoch may have millions of
/// blocks, so each takes only 8 bytes.
#[derive(Debug)]
pub(super) struct RecordRange {
    pub(super) first_height: u64,
    first: RecordLocation,
    /// The length of each later record, and of its body.
    later_lengths: Vec<(u32, u32)>,
    /// The summed lengths of all records, and of their bodies.
    record_bytes: u64,
    body_bytes: u64,
}

impl RecordRange {
    pub(super) fn new(first_height: u64, first: RecordLocation) -> Self {
        let (record_bytes, body_bytes) = (first.record_bytes, first.body_length);
        Self { first_height, first, later_lengths: Vec::new(), record_bytes, body_bytes }
    }

    pub(super) fn get_end_height(&self) -> u64 {
        self.first_height + 1 + self.later_lengths.len() as u64
    }

    pub(super) fn get_path(&self) -> Option<&Path> {
        match &*self.first.input {
            ImportInput::StandardInput => None,
            ImportInput::Path(path) => Some(path),
        }
    }

    pub(super) fn count_record_bytes(&self) -> u64 {
        self.record_bytes
    }

    /// Adds the block at `height` and returns true, if it continues the range.
    pub(super) fn try_append(&mut self, height: u64, location: &RecordLocation) -> bool {
        let are_bodies_adjacent = match (&self.first.spooled_body, &location.spooled_body) {
            (None, None) => true,
            (Some(first), Some(body)) => first.is_followed_by(body, self.body_bytes),
            _ => false,
        };
        let Ok(record_bytes) = u32::try_from(location.record_bytes) else { return false };
        let is_adjacent = are_bodies_adjacent
            && height == self.get_end_height()
            && Arc::ptr_eq(&location.input, &self.first.input)
            && location.offset == self.first.offset + self.record_bytes
            && self.later_lengths.len() < MAX_LATER_RECORD_COUNT;
        if is_adjacent {
            self.later_lengths.push((record_bytes, location.body_length as u32));
            self.record_bytes += location.record_bytes;
            self.body_bytes += location.body_length;
        }
        is_adjacent
    }

    pub(super) fn iter_locations(&self) -> impl Iterator<Item = RecordLocation> {
        let (mut offset, mut body_offset) =
            (self.first.offset + self.first.record_bytes, self.first.body_length);
        let later_locations = self.later_lengths.iter().map(move |&(record_bytes, body_length)| {
            let (record_bytes, body_length) = (u64::from(record_bytes), u64::from(body_length));
            let spooled_body = self.first.spooled_body.as_ref().map(|first| {
                first
                    .locate_later_body(body_offset, body_length as usize)
                    .expect("only bodies in a file are adjacent")
            });
            let location = RecordLocation {
                input: self.first.input.clone(),
                offset,
                record_bytes,
                body_length,
                spooled_body,
            };
            (offset, body_offset) = (offset + record_bytes, body_offset + body_length);
            location
        });
        std::iter::once(self.first.clone()).chain(later_locations)
    }

    /// Removes and returns the blocks from `height` on, unless that leaves either part empty.
    pub(super) fn split_off(&mut self, height: u64) -> Option<Self> {
        let later_count = height.checked_sub(self.first_height + 1)? as usize;
        let mut locations = self.iter_locations().skip(later_count + 1);
        let mut rest = Self::new(height, locations.next()?);
        for location in locations {
            assert!(rest.try_append(rest.get_end_height(), &location), "the records were adjacent");
        }
        self.later_lengths.truncate(later_count);
        self.record_bytes -= rest.record_bytes;
        self.body_bytes -= rest.body_bytes;
        Some(rest)
    }
}

#[cfg(test)]
mod tests {
    use super::super::spool::SpooledBody;
    use super::*;

    #[test]
    fn split_range_returns_the_appended_locations() {
        let (input, file) = (Arc::new(ImportInput::StandardInput), Arc::new(tempfile::tempfile().unwrap()));
        let create_location = |offset, body_offset, body_length| RecordLocation {
            input: input.clone(),
            offset,
            record_bytes: body_length + 100,
            body_length,
            spooled_body: Some(SpooledBody::File {
                file: file.clone(),
                offset: body_offset,
                byte_count: body_length as usize,
            }),
        };
        let locations = [(50, 7, 10), (160, 17, 0), (260, 17, 30), (390, 47, 5)]
            .map(|(offset, body_offset, body_length)| create_location(offset, body_offset, body_length));
        let mut range = RecordRange::new(20, locations[0].clone());
        assert!(!range.try_append(22, &locations[1]));
        assert!(!range.try_append(21, &create_location(161, 17, 0)));
        assert!(!range.try_append(21, &create_location(160, 18, 0)));
        assert!((21..).zip(&locations[1..]).all(|(height, location)| range.try_append(height, location)));
        assert!(range.split_off(20).is_none() && range.split_off(24).is_none());
        let rest = range.split_off(22).unwrap();
        assert_eq!(
            (range.get_end_height(), range.count_record_bytes(), rest.count_record_bytes()),
            (22, 210, 235)
        );
        let returned = Vec::from_iter(range.iter_locations().chain(rest.iter_locations()));
        assert_eq!(format!("{returned:?}"), format!("{locations:?}"));
    }
}
