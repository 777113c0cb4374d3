//! The jobs of historic reads. They run in the order given, and in order with deliveries from the cache.

use std::ops::Range;

use cistern_code::{Buffer, DropletId, EpochLayout, SymbolIndex};

use super::ids::ConnectionId;
use super::job::LocalError;

/// Work on the executor's cache of verified symbols, whose contents the state machine decides.
#[derive(Debug)]
pub enum ReadJob {
    /// Compute the layout of the epoch with this index. Gives [`ReadOutcome::Opened`].
    Open(u64),
    /// Reduce a droplet to one symbol, verify it and cache it. Gives [`ReadOutcome::Resolved`].
    Resolve {
        /// The droplet and its symbol.
        step: ReadStep,
        /// The response; `None` for a droplet of the node's own slice.
        payload: Option<Buffer>,
    },
    /// Move one symbol to a scratch file. It stays cached, in memory if that fails. It has no outcome.
    Spill {
        /// The epoch's index.
        epoch: u64,
        /// The symbol.
        symbol: SymbolIndex,
    },
    /// Free one symbol. It has no outcome.
    Evict {
        /// The epoch's index.
        epoch: u64,
        /// The symbol.
        symbol: SymbolIndex,
    },
    /// Free the layout and the symbols of the epoch with this index. It has no outcome.
    Close(u64),
}

/// A droplet of which every neighbor except `symbol` is cached.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReadStep {
    /// The epoch's index.
    pub epoch: u64,
    /// The droplet.
    pub droplet: DropletId,
    /// The symbol that it resolves.
    pub symbol: SymbolIndex,
    /// The sender; `None` for the node's own slice.
    pub source: Option<ConnectionId>,
}

/// The result of a [`ReadJob`].
#[derive(Debug)]
pub enum ReadOutcome {
    /// Answers [`ReadJob::Open`].
    Opened {
        /// The epoch's index.
        epoch: u64,
        /// Where its blocks are.
        result: Result<SymbolMap, LocalError>,
    },
    /// Answers [`ReadJob::Resolve`].
    Resolved {
        /// The step of the job.
        step: ReadStep,
        /// Whether the droplet was correct.
        result: Result<bool, LocalError>,
    },
}

/// Which symbols hold the blocks of one epoch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SymbolMap {
    /// The length of every symbol and droplet.
    pub symbol_bytes: u64,
    /// The height of the epoch's first block.
    pub first_height: u64,
    /// The symbols of each block, in height order.
    pub block_symbols: Vec<Range<SymbolIndex>>,
}

impl SymbolMap {
    /// Takes what the state machine needs of `layout`.
    pub fn new(layout: &EpochLayout) -> Self {
        Self {
            symbol_bytes: layout.get_symbol_bytes() as u64,
            first_height: layout.get_heights().start,
            block_symbols: layout.get_heights().map(|height| layout.get_symbol_range(height)).collect(),
        }
    }

    /// The first blocks of `heights` that have about `max_bytes`, and at least one. `heights` lie in the epoch.
    pub(crate) fn limit_heights(&self, heights: &Range<u64>, max_bytes: u64) -> Range<u64> {
        let indices =
            (heights.start - self.first_height) as usize..(heights.end - self.first_height) as usize;
        // The first and the last symbol may be mostly those of other blocks.
        let max_symbol_count = max_bytes / self.symbol_bytes.max(1) + 2;
        let mut first_symbol = None;
        let is_included = |symbols: &&Range<SymbolIndex>| {
            symbols.is_empty()
                || u64::from(symbols.end - *first_symbol.get_or_insert(symbols.start)) <= max_symbol_count
        };
        let block_count = self.block_symbols[indices].iter().take_while(is_included).count().max(1);
        heights.start..heights.end.min(heights.start + block_count as u64)
    }

    /// The symbols of `heights`, which lie in the epoch. One that two blocks share is repeated.
    pub(crate) fn iter_symbols(&self, heights: &Range<u64>) -> impl Iterator<Item = SymbolIndex> {
        let indices =
            (heights.start - self.first_height) as usize..(heights.end - self.first_height) as usize;
        self.block_symbols[indices].iter().cloned().flatten()
    }
}
