//! The file `headers/tip`, which commits the header chain, and the in-memory state that it restores.
//!
//! ```text
//! headers/tip      record: | open segment | cursor | epoch sealer | epoch page count | later epochs |
//! headers/epochs   frame log; key: page index; payload: 256 epoch summaries
//! ```
//!
//! Crash behavior: the record is replaced atomically, after the packs and pages that it counts are durable.
//! Both files only save time: all but the open segment can be recomputed from the packs.

use std::sync::Arc;

use cistern_code::{EpochSealer, EpochSummary};
use cistern_ledger::{ChainCursor, Genesis, Ledger};
use serde::{Deserialize, Serialize};

use super::segment::HeaderSegment;
use crate::format::{self, FormatError};

pub(super) const PAGE_EPOCH_COUNT: usize = 256;

/// The contents of `headers/tip`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HeaderTip {
    pub(super) open_segment: HeaderSegment,
    cursor: ChainCursor,
    sealer: EpochSealer,
    pub(super) page_count: u64,
    later_epochs: Vec<EpochSummary>,
}

impl HeaderTip {
    /// Parses the payload of the record. It allocates in proportion to the length of `bytes`.
    pub fn parse(bytes: &[u8]) -> Result<Self, FormatError> {
        format::parse_value(bytes)
    }
}

pub(super) struct ChainState {
    pub open_segment: Arc<HeaderSegment>,
    /// The cursor after the last header.
    pub cursor: ChainCursor,
    pub sealer: EpochSealer,
    pub epochs: Vec<EpochSummary>,
}

impl ChainState {
    pub fn new(genesis: &Genesis) -> Self {
        let cursor = ChainCursor::new(&*genesis.ledger);
        Self {
            open_segment: Arc::new(HeaderSegment::new(cursor.clone())),
            cursor,
            sealer: EpochSealer::new(&genesis.coding, None),
            epochs: Vec::new(),
        }
    }

    /// `paged_epochs` are the contents of the pages that `tip` counts.
    pub fn from_tip(tip: HeaderTip, mut paged_epochs: Vec<EpochSummary>) -> Self {
        paged_epochs.extend(tip.later_epochs);
        let HeaderTip { open_segment, cursor, sealer, .. } = tip;
        Self { open_segment: Arc::new(open_segment), cursor, sealer, epochs: paged_epochs }
    }

    pub fn to_tip(&self) -> HeaderTip {
        let page_count = self.epochs.len() / PAGE_EPOCH_COUNT;
        HeaderTip {
            open_segment: HeaderSegment::clone(&self.open_segment),
            cursor: self.cursor.clone(),
            sealer: self.sealer,
            page_count: page_count as u64,
            later_epochs: self.epochs[page_count * PAGE_EPOCH_COUNT..].to_vec(),
        }
    }

    /// Continues the chain with a stored `segment` that extends the open one.
    pub fn replay_segment(&mut self, ledger: &dyn Ledger, segment: HeaderSegment) -> Result<(), FormatError> {
        if segment.get_start_cursor() != self.open_segment.get_start_cursor() {
            return Err(FormatError::Unverifiable);
        }
        let headers = segment.expand_headers(ledger)?;
        // A segment that outlived a tip may be on a branch that forks within the open segment.
        let next_header = headers.iter().find(|header| header.height == self.cursor.next_height);
        if next_header.is_none_or(|header| header.parent_id != self.cursor.parent_id) {
            return Err(FormatError::Unverifiable);
        }
        for header in &headers {
            if header.height == self.cursor.next_height {
                self.cursor.advance(ledger, header);
                self.epochs.extend(self.sealer.push_header(header));
            }
        }
        let is_complete = segment.is_complete();
        self.open_segment =
            Arc::new(if is_complete { HeaderSegment::new(self.cursor.clone()) } else { segment });
        Ok(())
    }
}
