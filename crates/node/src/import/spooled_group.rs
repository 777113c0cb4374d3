//! Keeps records that were read ahead, within the memory budget of the spool.

use std::io;

use cistern_code::BufferPool;
use cistern_ledger::{Ledger, Parsed};

use super::group::RecordGroup;
use super::record_range::RecordRange;
use super::spool::{Spool, SpooledBody};

/// A [`RecordGroup`] whose prefixes are in the spool.
pub(super) struct SpooledGroup {
    prefixes: SpooledBody,
    ranges: Vec<RecordRange>,
}

impl SpooledGroup {
    pub(super) fn new(ledger: &dyn Ledger, group: &RecordGroup, spool: &mut Spool) -> io::Result<Self> {
        let (mut bytes, mut ranges) = (Vec::new(), Vec::<RecordRange>::new());
        for (prefix, location) in &group.records {
            ledger.write_record_prefix(&prefix.header, prefix.certificate.as_ref(), &mut bytes);
            if !ranges.last_mut().is_some_and(|range| range.try_append(prefix.header.height, location)) {
                ranges.push(RecordRange::new(prefix.header.height, location.clone()));
            }
        }
        Ok(Self { prefixes: spool.add_body(&mut &bytes[..], bytes.len())?, ranges })
    }

    pub(super) fn load_records(self, ledger: &dyn Ledger, pool: &BufferPool) -> io::Result<RecordGroup> {
        let (bytes, mut offset, mut group) = (self.prefixes.read_bytes(pool)?, 0, RecordGroup::default());
        for location in self.ranges.iter().flat_map(RecordRange::iter_locations) {
            let Ok(Parsed::Complete(prefix)) = ledger.parse_record_prefix(&bytes[offset..]) else {
                return Err(io::Error::new(io::ErrorKind::InvalidData, "a buffered record is damaged"));
            };
            offset += prefix.byte_count;
            group.push_record(ledger, prefix, location);
        }
        Ok(group)
    }
}
