//! Reads block streams as runs of certified blocks, each within one epoch.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use cistern_code::{Buffer, BufferPool, DropletId, EpochLayout, EpochSummary, LayoutError, VerifiedDroplet};
use cistern_ledger::{
    BlockId, CHECKPOINT_INTERVAL, Certificate, ChainError, ChainVerifier, Genesis, Header, RecordPrefix,
    VerifiedBody, VerifiedCertificate, check_schedule, has_unscheduled_certificate,
};
use cistern_store::{Store, StoreError};
use rangemap::RangeSet;

use super::certificate_search::CertificateSearch;
use super::group::RecordGroup;
use super::input::{BodyReader, InputScanner, RecordLocation};
use super::lookahead::Lookahead;
use super::record_range::RecordRange;
use super::restoration::{check_no_fork, describe_fork, describe_unlinked_record, restore_headers};
use super::spooled_group::SpooledGroups;
use super::{ImportError, ImportInput, RecordFault, Spool, StopFlag, catch_damage};
use crate::encoding::encode_bodies;
use crate::first_hand::add_first_hand_heights;
use crate::fork::{Certifiers, Fork};

/// A block whose header is in the store.
#[derive(Debug)]
struct LocatedBlock {
    header: Header,
    location: RecordLocation,
}

impl LocatedBlock {
    fn read_body(
        &self,
        genesis: &Genesis,
        reader: &mut BodyReader,
        pool: &BufferPool,
    ) -> Result<VerifiedBody, ImportError> {
        VerifiedBody::verify(&*genesis.ledger, &self.header, reader.read_body(&self.location, pool)?)
            .map_err(|cause| self.location.describe_fault(self.header.height, cause))
    }
}

/// Consecutive certified blocks of one epoch, or of the unsealed tail. Their bodies are verified as they are
/// read, which can happen on any thread.
#[derive(Debug)]
pub struct BlockRun {
    /// `None` for the unsealed tail.
    pub epoch: Option<EpochSummary>,
    /// Not empty.
    ranges: Vec<RecordRange>,
}

impl BlockRun {
    /// Returns the heights of the blocks, which are all of the epoch's unless the inputs start or end in it.
    pub fn get_heights(&self) -> Range<u64> {
        self.ranges[0].first_height..self.ranges[self.ranges.len() - 1].get_end_height()
    }

    /// Returns the length of the records in their inputs.
    pub fn count_record_bytes(&self) -> u64 {
        self.ranges.iter().map(RecordRange::count_record_bytes).sum()
    }

    fn iter_locations(&self) -> impl Iterator<Item = RecordLocation> {
        self.ranges.iter().flat_map(RecordRange::iter_locations)
    }

    /// Returns the path and the byte range of each record that is in a named input.
    pub(crate) fn iter_file_records(&self) -> impl Iterator<Item = (&Path, Range<u64>)> {
        let ranges = self.ranges.iter().filter_map(|range| Some((range.get_path()?, range.iter_locations())));
        ranges.flat_map(|(path, locations)| {
            locations.map(move |location| (path, location.offset..location.offset + location.record_bytes))
        })
    }

    /// Reads the bodies one at a time, and verifies them against the headers in `store`. Stop at the first error.
    pub fn read_bodies(
        &self,
        genesis: &Genesis,
        store: &Store,
        pool: &BufferPool,
    ) -> impl Iterator<Item = Result<VerifiedBody, ImportError>> {
        let (heights, mut reader) = (self.get_heights(), BodyReader::default());
        let (end_height, mut headers) = (heights.end, Vec::new().into_iter());
        heights.zip(self.iter_locations()).map(move |(height, location)| {
            if headers.len() == 0 {
                // The store reads the headers up to a checkpoint as one unit.
                let page_end = end_height.min(height.next_multiple_of(CHECKPOINT_INTERVAL) + 1);
                headers = store.read_headers(height..page_end)?.into_iter();
            }
            let header = headers.next().expect("the store returns one header for each height");
            LocatedBlock { header, location }.read_body(genesis, &mut reader, pool)
        })
    }

    /// Returns a function that fills its third argument from a height and an offset in that body, without verifying it.
    /// A height below the previous one searches from the first.
    pub(crate) fn create_range_reader(&self) -> impl FnMut(u64, u64, &mut [u8]) -> Result<(), ImportError> {
        let list_locations = || self.get_heights().zip(self.iter_locations()).peekable();
        let (mut locations, mut reader) = (list_locations(), BodyReader::default());
        move |height, offset, output| {
            if locations.peek().is_none_or(|(next_height, _)| *next_height > height) {
                locations = list_locations();
            }
            while locations.next_if(|(next_height, _)| *next_height < height).is_some() {}
            let (_, location) = locations.peek().ok_or(LayoutError::MissingBody { height })?;
            reader.read_body_range(location, offset, output)
        }
    }

    /// Verifies every body of the epoch of `layout` and encodes `droplets` from them. `read_other_body`
    /// supplies the bodies that are not in this run.
    pub fn encode_droplets(
        &self,
        layout: Arc<EpochLayout>,
        droplets: impl IntoIterator<Item = DropletId>,
        pool: &BufferPool,
        mut read_other_body: impl FnMut(u64) -> Result<Buffer, ImportError>,
    ) -> Result<Vec<VerifiedDroplet>, ImportError> {
        let (heights, mut reader, mut last_block) = (self.get_heights(), BodyReader::default(), None);
        let mut locations = self.iter_locations();
        // Each height is read once, in ascending order.
        let result = encode_bodies(layout, droplets, pool, |height| {
            last_block = heights.contains(&height).then(|| Some((height, locations.next()?))).flatten();
            last_block.as_ref().map_or_else(
                || read_other_body(height).map(Bytes::from_owner),
                |(_, location)| reader.read_body(location, pool),
            )
        });
        match (result, last_block) {
            (Err(ImportError::Layout(LayoutError::Body(cause))), Some((height, location))) => {
                Err(location.describe_fault(height, cause))
            }
            (result, _) => result,
        }
    }
}

/// Where a reader continues an earlier one.
#[derive(Debug, Default)]
pub(crate) struct ResumePoint {
    /// That of a record in the first input, which is a regular file unless this is 0.
    pub(crate) offset: u64,
    /// The blocks that are not yielded again.
    pub(crate) imported_heights: RangeSet<u64>,
}

/// Verifies the headers of block streams, appends them to a store, and yields their blocks as [`BlockRun`]s.
///
/// A block that several inputs contain is yielded once, and the reader verifies the other copies. After a
/// fault it yields the certified blocks that precede the fault, then the error, and then ends.
pub struct ArchiveReader<'a> {
    genesis: &'a Genesis,
    store: &'a Store,
    spool: Spool,
    inputs: std::vec::IntoIter<ImportInput>,
    scanner: Option<InputScanner>,
    certificate_search: CertificateSearch,
    /// The heights of all records that were scanned. Some copy of each had its scheduled certificate.
    scanned_heights: RangeSet<u64>,
    /// The bytes to skip in the next input.
    skipped_bytes: u64,
    /// Expects the header after `uncertified`.
    verifier: ChainVerifier,
    /// The blocks after the store's newest header.
    uncertified: Vec<LocatedBlock>,
    /// The blocks that are not yielded yet.
    certified: VecDeque<RecordRange>,
    certified_count: u64,
    /// The heights of all blocks that entered `certified`.
    accepted_heights: RangeSet<u64>,
    /// Those of them whose certificates the store has taken.
    first_hand_heights: RangeSet<u64>,
    has_uncertified_record: bool,
    unscheduled_count: u64,
    last_unscheduled_height: Option<u64>,
    /// Consecutive headers from the store, to compare repeated records with.
    stored_headers: Vec<Header>,
    /// The unverified certificates of the current group whose headers were stored before, and their records.
    repeated_certificates: (Vec<(u64, Certificate)>, BTreeMap<u64, RecordLocation>),
    /// The records below an anchor, until later ones link them to it.
    deferred_group: RecordGroup,
    /// The heights of damaged or differing headers whose records end the inputs without a certificate.
    unrestored_heights: Option<Range<u64>>,
    /// The groups that were read ahead, and the fault that follows the last.
    spooled_groups: SpooledGroups,
    spooled_fault: Option<ImportError>,
    /// The uncertified records from the first that differs from a stored header, and the error if a certificate follows them.
    mismatch: Option<(Range<u64>, ImportError)>,
    /// For the bodies of repeated blocks.
    pool: BufferPool,
    stop_flag: StopFlag,
    /// Set when reading has ended, with the error that is still to be yielded.
    end: Option<Option<ImportError>>,
}

impl<'a> ArchiveReader<'a> {
    /// Creates a reader. The bodies of an input that is a pipe wait in `spool`.
    pub fn new(genesis: &'a Genesis, store: &'a Store, inputs: Vec<ImportInput>, spool: Spool) -> Self {
        Self {
            genesis,
            store,
            spool,
            certificate_search: CertificateSearch::new(inputs.iter().cloned()),
            scanned_heights: RangeSet::new(),
            inputs: inputs.into_iter(),
            scanner: None,
            skipped_bytes: 0,
            verifier: ChainVerifier::new(store.get_cursor()),
            uncertified: Vec::new(),
            certified: VecDeque::new(),
            certified_count: 0,
            accepted_heights: RangeSet::new(),
            first_hand_heights: RangeSet::new(),
            has_uncertified_record: false,
            unscheduled_count: 0,
            last_unscheduled_height: None,
            stored_headers: Vec::new(),
            repeated_certificates: Default::default(),
            deferred_group: RecordGroup::default(),
            unrestored_heights: None,
            spooled_groups: SpooledGroups::default(),
            spooled_fault: None,
            mismatch: None,
            pool: BufferPool::for_single_buffer(),
            stop_flag: StopFlag::default(),
            end: None,
        }
    }

    /// Makes the reader end with [`ImportError::Interrupted`] once `stop_flag` is set.
    pub(super) fn with_stop_flag(self, stop_flag: StopFlag) -> Self {
        Self { stop_flag, ..self }
    }

    pub(super) fn with_resume_point(self, point: ResumePoint) -> Self {
        Self { skipped_bytes: point.offset, accepted_heights: point.imported_heights, ..self }
    }

    /// Returns the heights that were read and that no certificate covers.
    pub fn get_uncertified_heights(&self) -> Range<u64> {
        self.unrestored_heights.clone().unwrap_or_else(|| self.verifier.get_uncertified_heights())
    }

    /// Returns the number of certificates that were read and are outside the schedule.
    pub fn get_unscheduled_count(&self) -> u64 {
        self.unscheduled_count
    }

    /// Durably records the blocks read so far as first-hand, unless a schedule or their certificates allow their delivery.
    pub(super) fn record_first_hand_heights(&self) -> Result<(), ImportError> {
        if self.has_uncertified_record && self.genesis.get_declarations().certificates.is_none() {
            self.store.sync()?;
            add_first_hand_heights(self.store, &self.first_hand_heights)?;
        }
        Ok(())
    }

    /// `certificates` must be all that the accepted blocks still lack.
    fn write_scheduled_certificates(
        &mut self,
        mut certificates: Vec<VerifiedCertificate>,
    ) -> Result<(), ImportError> {
        certificates.retain(|verified| self.genesis.get_declarations().requires_certificate(verified.height));
        self.store.write_certificates(&certificates)?;
        self.first_hand_heights.clone_from(&self.accepted_heights);
        Ok(())
    }

    /// Leaves out the records of the final `group` that would start a damaged range, if none of them has a certificate.
    fn remove_uncertified_replacements(&mut self, group: &mut RecordGroup) {
        let Some((first, _)) = group.records.first() else { return };
        let damaged_heights = self.store.get_damaged_header_heights();
        let Some(damaged_range) = damaged_heights.get(&first.header.height) else { return };
        let mut heights = damaged_range.start..damaged_range.start;
        for (prefix, _) in
            group.records.iter().filter(|record| damaged_range.contains(&record.0.header.height))
        {
            if prefix.certificate.is_some() || prefix.header.height > heights.end {
                return;
            }
            heights.end = heights.end.max(prefix.header.height + 1);
        }
        group.records.retain(|record| !heights.contains(&record.0.header.height));
        self.unrestored_heights = Some(heights);
    }

    /// Reads one group of records, and returns whether more may follow.
    fn read_group(&mut self) -> Result<bool, ImportError> {
        let (ledger, mut group) = (&*self.genesis.ledger, std::mem::take(&mut self.deferred_group));
        let spooled_group =
            self.spooled_groups.pop_group(ledger, &self.pool).map_err(describe_spool_error)?;
        let (next_group, scan_result) = match spooled_group {
            Some(_) if self.stop_flag.is_set() => return Err(ImportError::Interrupted),
            Some(group) => {
                (group, self.spooled_fault.take_if(|_| self.spooled_groups.is_empty()).map_or(Ok(()), Err))
            }
            None if self.has_input() => self.scan_group()?,
            None => {
                if let Some((prefix, location)) =
                    group.records.iter().find(|record| record.0.certificate.is_some())
                {
                    return Err(describe_unlinked_record(self.store, prefix.header.height, location));
                }
                self.remove_uncertified_replacements(&mut group);
                self.add_group(group)?;
                return self.leave_out_mismatch().map(|()| false);
            }
        };
        next_group
            .records
            .into_iter()
            .for_each(|(prefix, location)| group.push_record(ledger, prefix, location));
        self.add_or_defer_group(group)?;
        scan_result?;
        let mut deferred_heights = self.deferred_group.records.iter().map(|record| record.0.header.height);
        if self.spooled_groups.is_empty()
            && deferred_heights.any(|height| height.is_multiple_of(CHECKPOINT_INTERVAL))
        {
            self.scan_ahead()?;
            let group = std::mem::take(&mut self.deferred_group);
            self.add_or_defer_group(group)?;
        }
        Ok(true)
    }

    /// Leaves out the uncertified blocks at the end of the inputs that the ledger has abandoned, as it would without the
    /// stored headers. Inputs that continue no block of the chain are an error.
    fn leave_out_mismatch(&mut self) -> Result<(), ImportError> {
        let Some((heights, error)) = self.mismatch.take() else { return Ok(()) };
        if !heights.start.checked_sub(1).is_some_and(|height| self.accepted_heights.contains(&height)) {
            return Err(error);
        }
        self.unrestored_heights = Some(heights);
        Ok(())
    }

    fn has_input(&self) -> bool {
        self.scanner.is_some() || self.inputs.len() > 0
    }

    /// Returns the next records of an input, and the fault that follows them.
    fn scan_group(&mut self) -> Result<(RecordGroup, Result<(), ImportError>), ImportError> {
        let (ledger, mut group) = (&*self.genesis.ledger, RecordGroup::default());
        if self.scanner.is_none()
            && let Some(input) = self.inputs.next()
        {
            let scanner = self.scanner.insert(InputScanner::open(input, self.stop_flag.clone())?);
            scanner.skip_bytes(std::mem::take(&mut self.skipped_bytes))?;
        }
        let scan_result = loop {
            let Some(scanner) = self.scanner.as_mut().filter(|_| !group.is_complete) else { break Ok(()) };
            match scanner.scan_record(ledger, &mut self.spool) {
                _ if self.stop_flag.is_set() => break Err(ImportError::Interrupted),
                Ok(Some((mut prefix, location))) => {
                    let height = prefix.header.height;
                    if let Err(error) = self.add_scheduled_certificate(&mut prefix, &location) {
                        break Err(error);
                    }
                    self.scanned_heights.extend(height.checked_add(1).map(|end_height| height..end_height));
                    self.has_uncertified_record |= prefix.certificate.is_none();
                    // Inputs may overlap.
                    if has_unscheduled_certificate(ledger, &prefix)
                        && self.last_unscheduled_height < Some(height)
                    {
                        self.last_unscheduled_height = Some(height);
                        self.unscheduled_count += 1;
                    }
                    group.push_record(ledger, prefix, location);
                }
                Ok(None) => self.scanner = None,
                Err(error) => break Err(error),
            }
        };
        // The store knows of damage only after a read.
        if let Some((first, _)) = group.records.first()
            && first.header.height < self.store.get_next_height()
        {
            let end_height = first.header.height + group.records.len() as u64;
            catch_damage(self.store.scrub_headers(first.header.height..end_height))?;
        }
        Ok((group, scan_result))
    }

    /// If `prefix` lacks its scheduled certificate and no earlier input had it, takes it from a later file.
    fn add_scheduled_certificate(
        &mut self,
        prefix: &mut RecordPrefix,
        location: &RecordLocation,
    ) -> Result<(), ImportError> {
        let (ledger, height) = (&*self.genesis.ledger, prefix.header.height);
        let Err(cause) = check_schedule(ledger, prefix) else { return Ok(()) };
        // A resumed reader has accepted blocks that it has not scanned.
        if self.scanned_heights.contains(&height) || self.accepted_heights.contains(&height) {
            return Ok(());
        }
        let first_index = self.certificate_search.get_input_count() - self.inputs.len();
        while let Some((_, cursor)) = self.certificate_search.find_cursor(first_index, height) {
            if self.stop_flag.is_set() {
                return Err(ImportError::Interrupted);
            }
            prefix.certificate = cursor.scan_records(ledger, &prefix.header);
            if prefix.certificate.is_some() {
                return Ok(());
            }
        }
        Err(location.describe_fault(height, cause))
    }

    fn add_or_defer_group(&mut self, mut group: RecordGroup) -> Result<(), ImportError> {
        let ledger = &*self.genesis.ledger;
        if self.store.get_anchored_heights().is_empty() {
            return self.add_group(group);
        }
        if let Some(batch) = group.build_certified_batch() {
            check_no_fork(ledger, self.store, &batch, &group.records[0].1)?;
        }
        let is_waiting = restore_headers(ledger, self.store, &group.records)?;
        if self.verifier.get_uncertified_heights().start < self.store.get_next_height() {
            self.discard_uncertified(0);
        }
        if is_waiting {
            // Only the records from the first missing header on wait.
            let anchored_heights = self.store.get_anchored_heights();
            let index =
                group.records.iter().position(|record| anchored_heights.contains(&record.0.header.height));
            let ready_group = group.remove_first_records(index.unwrap_or(0));
            self.deferred_group = group;
            self.add_group(ready_group)
        } else {
            self.add_group(group)
        }
    }

    /// Spools the records after the deferred ones until one confirms them. Each then waits only for its checkpoint.
    fn scan_ahead(&mut self) -> Result<(), ImportError> {
        let (ledger, mut lookahead) = (&*self.genesis.ledger, Lookahead::default());
        lookahead.add_records(self.deferred_group.records.clone())?;
        let (mut is_linked, mut result) = (false, Ok(()));
        while !is_linked && result.is_ok() && self.has_input() {
            let (group, scan_result) = self.scan_group()?;
            self.spooled_groups.push_group(ledger, &group, &mut self.spool).map_err(describe_spool_error)?;
            result = lookahead.add_records(group.records).and(scan_result);
            is_linked = lookahead.check_link(ledger, self.store)?;
        }
        if is_linked {
            self.spooled_fault = result.err();
            return Ok(());
        }
        let (prefix, location) = &self.deferred_group.records[0];
        result.and(Err(describe_unlinked_record(self.store, prefix.header.height, location)))
    }

    fn add_group(&mut self, group: RecordGroup) -> Result<(), ImportError> {
        let ledger = &*self.genesis.ledger;
        if self.mismatch.is_none()
            && let Some((verifier, certificates)) = group.verify_headers(ledger, &self.verifier)
        {
            self.verifier = verifier;
            let blocks = group
                .records
                .into_iter()
                .map(|(prefix, location)| LocatedBlock { header: prefix.header, location });
            self.uncertified.extend(blocks);
            self.store_certified_headers()?;
            self.write_scheduled_certificates(certificates)?;
        } else {
            let batch =
                group.build_certified_batch().map(|batch| (batch, group.records[0].1.clone_without_body()));
            let result = group
                .records
                .into_iter()
                .try_for_each(|(prefix, location)| self.add_record(prefix, location));
            self.store_repeated_certificates()?;
            if let Some((batch, location)) = batch.filter(|_| result.is_err())
                && let Ok(Some(fork)) = Fork::find(ledger, self.store, &batch)
                && fork.certifiers == Certifiers::Trusted
            {
                return Err(describe_fork(self.store, fork, batch.first_height, &location));
            }
            result?;
        }
        Ok(())
    }

    fn store_repeated_certificates(&mut self) -> Result<(), ImportError> {
        let (certificates, locations) = std::mem::take(&mut self.repeated_certificates);
        match self.store.verify_certificates(&certificates) {
            Err(StoreError::InvalidCertificate { height, cause }) => {
                Err(locations[&height].describe_fault(height, cause))
            }
            result => self.write_scheduled_certificates(result?),
        }
    }

    fn add_record(&mut self, prefix: RecordPrefix, location: RecordLocation) -> Result<(), ImportError> {
        let RecordPrefix { header, certificate, .. } = prefix;
        let height = header.height;
        let pending_heights = self.verifier.get_uncertified_heights();
        match self.mismatch.take() {
            Some((heights, error)) if height > heights.start && certificate.is_some() => return Err(error),
            mismatch => self.mismatch = mismatch.filter(|entry| entry.0.start != height),
        }
        if let Some((heights, _)) = self.mismatch.as_mut().filter(|entry| height > entry.0.start) {
            heights.end = heights.end.max(height.saturating_add(1));
            return Ok(());
        }
        if height < pending_heights.start {
            let expected_id = self.read_stored_id(height)?;
            if header.id != expected_id {
                let error = location
                    .describe_fault(height, RecordFault::Mismatch { found_id: header.id, expected_id });
                if certificate.is_some() {
                    return Err(error);
                }
                self.mismatch = Some((height..height + 1, error));
                return Ok(());
            }
            let entry = certificate
                .map(|certificate| ((height, certificate), (height, location.clone_without_body())));
            self.repeated_certificates.extend(entry);
            return self.accept_block(LocatedBlock { header, location });
        }
        if height > pending_heights.end {
            let cause = ChainError::Gap { first_height: height, next_height: pending_heights.end };
            return Err(location.describe_fault(height, cause));
        }
        let block = LocatedBlock { header, location };
        let index = (height - pending_heights.start) as usize;
        match self.uncertified.get(index) {
            None => return self.push_block(block, certificate),
            Some(pending) if pending.header.id != block.header.id => {
                self.discard_uncertified(height);
                return self.push_block(block, certificate);
            }
            Some(pending) if certificate.is_some() => self.verify_body(pending)?,
            Some(_) => return self.verify_body(&block),
        }
        // The record certifies a pending block, whose descendants stay pending.
        let descendants = self.uncertified.split_off(index + 1);
        self.discard_uncertified(height);
        self.push_block(block, certificate)?;
        descendants.into_iter().try_for_each(|block| self.push_block(block, None))
    }

    fn push_block(
        &mut self,
        block: LocatedBlock,
        certificate: Option<Certificate>,
    ) -> Result<(), ImportError> {
        (self.verifier.push_header(&*self.genesis.ledger, block.header.clone(), certificate))
            .map_err(|cause| block.location.describe_fault(block.header.height, cause))?;
        self.uncertified.push(block);
        self.store_certified_headers()
    }

    /// Checks a copy of a block that no run will contain.
    fn verify_body(&self, block: &LocatedBlock) -> Result<(), ImportError> {
        block.read_body(self.genesis, &mut BodyReader::default(), &self.pool).map(drop)
    }

    /// Stores the pending headers, if the last of them is certified.
    fn store_certified_headers(&mut self) -> Result<(), ImportError> {
        let headers = self.verifier.take_verified();
        if !headers.is_empty() {
            if self.store.link_headers(headers.get_headers())? < headers.get_heights().end {
                let LocatedBlock { header, location } = &self.uncertified[0];
                return Err(describe_unlinked_record(self.store, header.height, location));
            }
            self.store.append_headers(&headers)?;
            std::mem::take(&mut self.uncertified)
                .into_iter()
                .try_for_each(|block| self.accept_block(block))?;
        }
        Ok(())
    }

    /// Lets a later input, which may have a certificate for them, replace the blocks from `first_height` on.
    fn discard_uncertified(&mut self, first_height: u64) {
        self.uncertified.retain(|block| block.header.height < first_height);
        self.verifier = ChainVerifier::new(self.store.get_cursor());
        for block in &self.uncertified {
            (self.verifier.push_header(&*self.genesis.ledger, block.header.clone(), None))
                .expect("the header was accepted before, from the same cursor");
        }
    }

    fn read_stored_id(&mut self, height: u64) -> Result<BlockId, StoreError> {
        let find_id = |headers: &[Header]| {
            Some(headers.get(usize::try_from(height.checked_sub(headers.first()?.height)?).ok()?)?.id)
        };
        if let Some(id) = find_id(&self.stored_headers) {
            return Ok(id);
        }
        // The store reads the headers up to a checkpoint as one unit.
        let end_height = self.store.get_next_height().min(height.next_multiple_of(CHECKPOINT_INTERVAL) + 1);
        let damaged_heights = self.store.get_damaged_header_heights();
        let end_height = damaged_heights
            .gaps(&(height..end_height))
            .next()
            .filter(|intact| intact.start == height)
            .map_or(end_height, |intact| intact.end);
        self.stored_headers = self.store.read_headers(height..end_height)?;
        Ok(self.stored_headers[0].id)
    }

    fn accept_block(&mut self, block: LocatedBlock) -> Result<(), ImportError> {
        let height = block.header.height;
        if self.accepted_heights.contains(&height) {
            return self.verify_body(&block);
        }
        self.accepted_heights.insert(height..height + 1);
        self.certified_count += 1;
        if !self.certified.back_mut().is_some_and(|range| range.try_append(height, &block.location)) {
            self.certified.push_back(RecordRange::new(height, block.location));
        }
        Ok(())
    }

    /// Removes the first run, if no later record can extend it.
    fn take_run(&mut self) -> Option<BlockRun> {
        let (first_height, certified_end) =
            (self.certified.front()?.first_height, self.certified.back()?.get_end_height());
        let epoch = self.store.find_epoch(first_height);
        let end_height = epoch.map_or(u64::MAX, |epoch| epoch.last_height + 1);
        let is_consecutive = certified_end == first_height + self.certified_count;
        if is_consecutive && certified_end < end_height && self.end.is_none() {
            return None;
        }
        let (mut ranges, mut height) = (Vec::new(), first_height);
        while height < end_height
            && let Some(mut range) = self.certified.pop_front_if(|range| range.first_height == height)
        {
            if range.get_end_height() > end_height {
                self.certified
                    .push_front(range.split_off(end_height).expect("the range contains end_height"));
            }
            height = range.get_end_height();
            ranges.push(range);
        }
        self.certified_count -= height - first_height;
        Some(BlockRun { epoch, ranges })
    }
}

fn describe_spool_error(cause: std::io::Error) -> ImportError {
    ImportError::Spool { input: "the records below a pin or a damaged header".to_owned(), cause }
}

impl Iterator for ArchiveReader<'_> {
    type Item = Result<BlockRun, ImportError>;

    fn next(&mut self) -> Option<Self::Item> {
        loop {
            if let Some(run) = self.take_run() {
                return Some(Ok(run));
            }
            if let Some(error) = &mut self.end {
                return error.take().map(Err);
            }
            match self.read_group() {
                Ok(true) => {}
                result => self.end = Some(result.err()),
            }
        }
    }
}
