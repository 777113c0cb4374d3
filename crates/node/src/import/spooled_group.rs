//! Keeps records that were read ahead, within the memory budget of the spool. Below a pin, they can be all of history.
//!
//! ```text
//! chunk = groups
//! group = u32 record count | records
//! record = u8 whether its location follows that of the previous record | record prefix
//! ```

use std::collections::VecDeque;
use std::io;

use bytes::Buf;
use cistern_code::BufferPool;
use cistern_ledger::{Ledger, Parsed};

use super::group::RecordGroup;
use super::input::RecordLocation;
use super::spool::{Spool, SpooledBody};

/// A chunk ends with the group that brings it to this length.
const CHUNK_BYTES: usize = 256 << 10;

/// A queue of [`RecordGroup`]s, whose prefixes are in the spool. All are pushed before the first is popped.
#[derive(Default)]
pub(super) struct SpooledGroups {
    loaded_groups: VecDeque<RecordGroup>,
    /// Each with the locations that do not follow the previous one.
    chunks: VecDeque<(SpooledBody, Box<[RecordLocation]>)>,
    last_chunk: (Vec<u8>, Vec<RecordLocation>),
    last_location: Option<RecordLocation>,
}

impl SpooledGroups {
    pub(super) fn is_empty(&self) -> bool {
        self.loaded_groups.is_empty() && self.chunks.is_empty() && self.last_chunk.0.is_empty()
    }

    pub(super) fn push_group(
        &mut self,
        ledger: &dyn Ledger,
        group: &RecordGroup,
        spool: &mut Spool,
    ) -> io::Result<()> {
        let (bytes, locations) = &mut self.last_chunk;
        bytes.extend((group.records.len() as u32).to_le_bytes());
        for (prefix, location) in &group.records {
            let previous = self.last_location.replace(location.clone());
            let flag_index = bytes.len();
            bytes.push(0);
            ledger.write_record_prefix(&prefix.header, prefix.certificate.as_ref(), bytes);
            // A prefix with the certificate of another input does not give the length of its record.
            let is_adjacent = bytes.len() - flag_index - 1 == prefix.byte_count
                && previous.is_some_and(|previous| previous.is_followed_by(location));
            bytes[flag_index] = is_adjacent.into();
            locations.extend((!is_adjacent).then(|| location.clone()));
        }
        if bytes.len() >= CHUNK_BYTES {
            let (bytes, locations) = self.take_last_chunk();
            self.chunks.push_back((spool.add_body(&mut &bytes[..], bytes.len())?, locations.into()));
        }
        Ok(())
    }

    fn take_last_chunk(&mut self) -> (Vec<u8>, Vec<RecordLocation>) {
        self.last_location = None;
        std::mem::take(&mut self.last_chunk)
    }

    pub(super) fn pop_group(
        &mut self,
        ledger: &dyn Ledger,
        pool: &BufferPool,
    ) -> io::Result<Option<RecordGroup>> {
        if self.loaded_groups.is_empty() {
            let (bytes, locations) = match self.chunks.pop_front() {
                Some((body, locations)) => (body.read_bytes(pool)?, locations.into()),
                None => {
                    let (bytes, locations) = self.take_last_chunk();
                    (bytes.into(), locations)
                }
            };
            self.loaded_groups = parse_chunk(ledger, &bytes, locations)
                .ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, "a buffered record is damaged"))?;
        }
        Ok(self.loaded_groups.pop_front())
    }
}

fn parse_chunk(
    ledger: &dyn Ledger,
    mut bytes: &[u8],
    locations: Vec<RecordLocation>,
) -> Option<VecDeque<RecordGroup>> {
    let (mut groups, mut locations, mut previous) =
        (VecDeque::new(), locations.into_iter(), None::<RecordLocation>);
    while !bytes.is_empty() {
        let mut group = RecordGroup::default();
        for _ in 0..bytes.try_get_u32_le().ok()? {
            let is_adjacent = bytes.try_get_u8().ok()? != 0;
            let Ok(Parsed::Complete(prefix)) = ledger.parse_record_prefix(bytes) else { return None };
            bytes.advance(prefix.byte_count);
            let location =
                if is_adjacent { previous?.locate_next_record(&prefix) } else { locations.next()? };
            previous = Some(location.clone());
            group.push_record(ledger, prefix, location);
        }
        groups.push_back(group);
    }
    Some(groups)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use cistern_ledger::{RecordPrefix, reference::ChainBuilder};

    use super::*;
    use crate::import::ImportInput;

    #[test]
    fn adjacent_records_return_in_their_groups_and_keep_one_location_for_each_chunk() {
        let mut builder = ChainBuilder::new(&Default::default()).unwrap();
        let (ledger, input) = (builder.get_genesis().ledger.clone(), Arc::new(ImportInput::StandardInput));
        let directory = tempfile::tempdir().unwrap();
        let (mut spool, mut queue) = (Spool::new(directory.path().into(), 0), SpooledGroups::default());
        let (mut offset, mut expected) = (0, Vec::new());
        for index in 0..4000 {
            let mut group = RecordGroup::default();
            for _ in 0..index % 5 {
                let record = builder.append_block(0, vec![0; index % 7].into(), false);
                let (mut bytes, body_length) = (Vec::new(), record.header.body_length);
                ledger.write_record_prefix(&record.header, record.certificate.as_ref(), &mut bytes);
                let record_bytes = bytes.len() as u64 + body_length;
                let location = RecordLocation {
                    input: input.clone(),
                    offset,
                    record_bytes,
                    body_length,
                    spooled_body: None,
                };
                offset += record_bytes + u64::from(index == 1001);
                let prefix = RecordPrefix {
                    header: record.header,
                    certificate: record.certificate,
                    byte_count: bytes.len(),
                };
                group.push_record(&*ledger, prefix, location);
            }
            queue.push_group(&*ledger, &group, &mut spool).unwrap();
            expected.push(format!("{:?}", group.records));
        }
        assert_eq!(Vec::from_iter(queue.chunks.iter().map(|chunk| chunk.1.len())), [2, 1]);
        let groups = std::iter::from_fn(|| queue.pop_group(&*ledger, &BufferPool::new()).unwrap());
        assert!(groups.map(|group| format!("{:?}", group.records)).eq(expected));
        assert!(queue.is_empty());
    }
}
