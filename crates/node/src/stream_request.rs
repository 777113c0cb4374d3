//! What a consumer can ask for, and why a block stream fails.

use std::ops::Range;

use cistern_store::Store;

use crate::error::NodeStopped;

/// The bound on open streams of one block. Each may have a thread.
pub(crate) const MAX_READ_COUNT: usize = 128;

/// Why a block stream did not start, or ended early.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StreamError {
    /// The stream does not follow the tip, and its first block has no certified header yet.
    #[error("height {height} is above the known tip; the next height is {next_height}")]
    AboveTip {
        /// The first height requested.
        height: u64,
        /// The number of certified headers that the node has.
        next_height: u64,
    },
    /// The node's peers cannot supply a block of the stream, or the fault in the status's `local_error` hides it.
    #[error("the block at height {height} is unavailable")]
    Unavailable {
        /// The first block that is missing.
        height: u64,
    },
    /// No peer supplies a certificate of a block, and the chain declares no schedule by which it would need none.
    #[error("the block at height {height} is unavailable: {}", cistern_ledger::MISSING_SCHEDULE_ADVICE)]
    MissingSchedule {
        /// The first block without a certificate.
        height: u64,
    },
    /// A lasting fault of this host, such as a full disk, keeps the node from fetching or delivering a block.
    #[error("a fault of this host withholds the block at height {height}: {cause}")]
    LocalFault {
        /// The first block that is missing.
        height: u64,
        /// The fault, as in the status's `local_error`.
        cause: String,
    },
    /// The node has as many open streams, or reads of one block, as it admits.
    #[error("the limit of {max_count} open {kind} is reached; try again later")]
    LimitReached {
        /// The limit. That of streams grows with the memory limit.
        max_count: usize,
        /// `"streams"` or `"reads"`.
        kind: &'static str,
    },
    /// The node stopped before the stream's end.
    #[error(transparent)]
    Stopped(#[from] NodeStopped),
}

/// What a read of one block will cost.
#[derive(Clone, Copy, Debug)]
pub(crate) struct BodyInfo {
    pub(crate) byte_count: u64,
    /// Whether the body is stored raw.
    pub(crate) is_stored: bool,
    /// Whether the read may wait for peers to supply a certificate.
    pub(crate) needs_certificate: bool,
}

/// The arguments of [`crate::NodeHandle::open_stream`].
#[derive(Clone, Copy, Debug)]
pub(crate) struct StreamRequest {
    pub(crate) from_height: u64,
    pub(crate) until_height: Option<u64>,
    pub(crate) should_follow: bool,
}

impl StreamRequest {
    /// Returns the heights to deliver from `store`.
    pub(crate) fn get_heights(&self, store: &Store) -> Result<Range<u64>, StreamError> {
        let mut end_height = self.until_height.map_or(u64::MAX, |height| height.saturating_add(1));
        if !self.should_follow {
            check_readable(store, &(self.from_height..end_height))?;
            let next_height = store.get_next_height();
            if self.from_height >= next_height {
                return Err(StreamError::AboveTip { height: self.from_height, next_height });
            }
            end_height = end_height.min(next_height);
        }
        Ok(self.from_height..end_height.max(self.from_height))
    }
}

/// Fails if a fault of `store` or an unlinked pin hides any of `heights`, so that damage never looks like the end of the chain.
pub(crate) fn check_readable(store: &Store, heights: &Range<u64>) -> Result<(), StreamError> {
    if !heights.is_empty() && heights.start < store.get_next_height() && store.find_unlinked_pin().is_some() {
        return Err(StreamError::Unavailable { height: heights.start });
    }
    let unreadable_heights = store.find_fault().map(|fault| fault.unreadable_heights).unwrap_or_default();
    let height = heights.start.max(unreadable_heights.start);
    if height < heights.end.min(unreadable_heights.end) {
        Err(StreamError::Unavailable { height })
    } else {
        Ok(())
    }
}
