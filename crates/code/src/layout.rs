//! The layout of an epoch: which body bytes and proofs each symbol holds. Specified in `docs/coding.md`.
//!
//! ```text
//! symbol = pieces of consecutive bodies | proof of the first piece | proof of the last piece | zeros
//! ```
//! Only the first and the last piece can be less than a whole body, so only they need proofs.

use crate::epoch_headers::{EpochHeaders, HeaderReader};
use crate::packing::BodyOffsets;
use crate::xor::is_zero;
use crate::{DropletGraph, SymbolIndex, SymbolVerifier, VerifiedSymbol};
use cistern_ledger::{BlockId, BodyError, Genesis, Header, Ledger};
use std::borrow::Cow;
use std::fmt;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

/// Headers or bodies do not fit an epoch.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "the messages document the variants")]
pub enum LayoutError {
    #[error(
        "{header_count} headers with {body_bytes} body bytes are not one sealed epoch of {epoch_bytes} bytes"
    )]
    NotAnEpoch { header_count: usize, body_bytes: u64, epoch_bytes: u64 },
    #[error("the header at height {height} is not the child of the header before it")]
    NotConsecutive { height: u64 },
    #[error("a range proof of the ledger is more than twice as long as the proof of a body's first unit")]
    ProofTooLong,
    #[error("height {height} is outside the epoch's heights {heights:?}")]
    HeightOutsideEpoch { height: u64, heights: Range<u64> },
    #[error("the body at height {height} was not added")]
    MissingBody { height: u64 },
    #[error(
        "two reads of the bodies of heights {heights:?} returned different bytes; check the disk and the memory"
    )]
    InconsistentRead { heights: Range<u64> },
    #[error("sample range {range:?} is not within a droplet of {symbol_bytes} bytes")]
    InvalidSample { range: Range<usize>, symbol_bytes: usize },
    #[error("{0}")]
    UnreadableHeaders(String),
    #[error(transparent)]
    Body(#[from] BodyError),
}

/// The non-empty part of one body that one symbol holds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Piece {
    /// The symbol.
    pub symbol: SymbolIndex,
    /// The bytes of the body.
    pub body_range: Range<u64>,
    /// Their position in the symbol.
    pub data_range: Range<usize>,
    /// The position of their proof in the symbol; empty for a whole body.
    pub proof_range: Range<usize>,
}

/// The layout of one sealed epoch, a pure function of its headers and the genesis.
pub struct EpochLayout {
    ledger: Arc<dyn Ledger>,
    headers: EpochHeaders,
    last_block_id: BlockId,
    /// The first fault of the header reader during the verification of a symbol.
    read_failure: OnceLock<String>,
    body_offsets: BodyOffsets,
    /// Symbol `i` holds the bytes `boundaries[i]..boundaries[i + 1]` of the concatenated bodies.
    boundaries: Vec<u64>,
    /// The block in which each symbol starts.
    first_blocks: Vec<usize>,
    symbol_bytes: usize,
    graph: DropletGraph,
}

impl EpochLayout {
    /// Computes the layout. `headers` must be all headers of one epoch, from the verified header chain.
    pub fn new(genesis: &Genesis, headers: Vec<Header>) -> Result<Self, LayoutError> {
        Self::from_headers(genesis, EpochHeaders::Resident(headers))
    }

    /// Like [`new`](Self::new), but keeps only 8 bytes of each block in memory, and reads headers again when it
    /// needs them. After each verification of symbols, the caller must call [`check_headers`](Self::check_headers).
    pub fn with_header_reader(
        genesis: &Genesis,
        heights: Range<u64>,
        read_headers: HeaderReader,
    ) -> Result<Self, LayoutError> {
        Self::from_headers(genesis, EpochHeaders::Paged { heights, read_headers, cache: Default::default() })
    }

    fn from_headers(genesis: &Genesis, headers: EpochHeaders) -> Result<Self, LayoutError> {
        let header_count = headers.get_heights().count();
        let (mut body_offsets, mut last_block) = (BodyOffsets::with_capacity(header_count), None);
        let mut header_result = Ok(());
        for block in 0..header_count {
            let header = headers.load_header(block)?;
            header_result =
                header_result.and_then(|()| check_header(genesis, &header, last_block.map(|(id, _)| id)));
            body_offsets.push_block(header.body_length);
            last_block = Some((header.id, header.body_length));
        }
        let (body_bytes, epoch_bytes) = (body_offsets.get_total_bytes(), genesis.coding.epoch_bytes);
        let seals_epoch = |&(_, body_length): &(BlockId, u64)| {
            body_bytes >= epoch_bytes && body_bytes - body_length < epoch_bytes
        };
        let Some((last_block_id, _)) = last_block.filter(seals_epoch) else {
            return Err(LayoutError::NotAnEpoch { header_count, body_bytes, epoch_bytes });
        };
        header_result?;
        let (symbol_bytes, boundaries) =
            body_offsets.find_packing(genesis).ok_or(LayoutError::ProofTooLong)?;
        let graph =
            DropletGraph::new(genesis.ledger.get_chain_id(), last_block_id, genesis.coding.symbol_count);
        Ok(Self {
            ledger: genesis.ledger.clone(),
            headers,
            last_block_id,
            read_failure: OnceLock::new(),
            first_blocks: boundaries.iter().map(|&offset| body_offsets.find_block(offset)).collect(),
            body_offsets,
            boundaries,
            symbol_bytes: symbol_bytes as usize,
            graph,
        })
    }

    /// Returns the length of every symbol and droplet of the epoch.
    pub fn get_symbol_bytes(&self) -> usize {
        self.symbol_bytes
    }

    /// Returns the number of symbols. Those after the last body byte are all zeros.
    pub fn get_symbol_count(&self) -> u16 {
        self.graph.get_symbol_count()
    }

    /// Returns the epoch's droplet graph.
    pub fn get_graph(&self) -> &DropletGraph {
        &self.graph
    }

    /// Returns the header at `height`. It fails only for a height outside the epoch, or with a header reader.
    pub fn load_header(&self, height: u64) -> Result<Cow<'_, Header>, LayoutError> {
        if !self.get_heights().contains(&height) {
            return Err(LayoutError::HeightOutsideEpoch { height, heights: self.get_heights() });
        }
        self.headers.load_header(self.get_block_index(height))
    }

    /// Fails if the header reader has ever failed during the verification of a symbol. A refusal of a symbol then
    /// proves no lie, and the layout must be replaced.
    pub fn check_headers(&self) -> Result<(), LayoutError> {
        self.read_failure.get().map_or(Ok(()), |cause| Err(LayoutError::UnreadableHeaders(cause.clone())))
    }

    /// Returns the id of the epoch's last block.
    pub fn get_last_block_id(&self) -> BlockId {
        self.last_block_id
    }

    /// Returns the heights of the epoch's blocks.
    pub fn get_heights(&self) -> Range<u64> {
        self.headers.get_heights()
    }

    /// Returns the symbols that hold the body at `height`; none if it is empty.
    ///
    /// # Panics
    /// If `height` is outside the epoch, as do the other methods that locate a body.
    pub fn get_symbol_range(&self, height: u64) -> Range<SymbolIndex> {
        let extent = self.body_offsets.get_extent(self.get_block_index(height));
        let find_symbol =
            |offset| (self.boundaries.partition_point(|&start| start <= offset) - 1) as SymbolIndex;
        let first_symbol = find_symbol(extent.start);
        first_symbol..if extent.is_empty() { first_symbol } else { find_symbol(extent.end - 1) + 1 }
    }

    /// Returns the heights of the non-empty bodies that `symbol` holds a piece of.
    pub fn iter_symbol_heights(&self, symbol: SymbolIndex) -> impl Iterator<Item = u64> {
        let blocks = self.body_offsets.list_blocks(self.get_extent(symbol));
        blocks.map(|block| self.get_heights().start + block as u64)
    }

    /// Whether `symbol` holds a piece of some body, and `has_body` accepts the height of each such body.
    pub fn is_symbol_filled(&self, symbol: SymbolIndex, has_body: impl Fn(u64) -> bool) -> bool {
        !self.get_extent(symbol).is_empty() && self.iter_symbol_heights(symbol).all(has_body)
    }

    /// Returns the length of the body at `height`.
    pub fn get_body_length(&self, height: u64) -> u64 {
        let extent = self.body_offsets.get_extent(self.get_block_index(height));
        extent.end - extent.start
    }

    /// Returns the end of the heights whose bodies lie within the first `symbol_count` symbols.
    pub fn get_prefix_end_height(&self, symbol_count: u16) -> u64 {
        self.get_heights().start
            + self.body_offsets.find_block(self.boundaries[usize::from(symbol_count)]) as u64
    }

    /// Returns the pieces of the body at `height`, in order.
    pub fn list_pieces(&self, height: u64) -> impl Iterator<Item = Piece> {
        let block = self.get_block_index(height);
        self.get_symbol_range(height).map(move |symbol| self.get_piece(block, symbol))
    }

    /// Returns the body at `height` as slices of this epoch's symbols, or `None` if one is missing.
    pub fn get_body_slices<'a>(
        &self,
        height: u64,
        get_symbol: impl Fn(SymbolIndex) -> Option<&'a VerifiedSymbol>,
    ) -> Option<Vec<&'a [u8]>> {
        self.list_pieces(height).map(|piece| Some(&get_symbol(piece.symbol)?[piece.data_range])).collect()
    }

    pub(crate) fn get_ledger(&self) -> &dyn Ledger {
        &*self.ledger
    }

    pub(crate) fn get_block_index(&self, height: u64) -> usize {
        assert!(self.get_heights().contains(&height), "height {height} is outside {:?}", self.get_heights());
        (height - self.get_heights().start) as usize
    }

    /// Returns the part of the concatenated bodies that `symbol` holds.
    pub(crate) fn get_extent(&self, symbol: SymbolIndex) -> Range<u64> {
        self.boundaries[usize::from(symbol)]..self.boundaries[usize::from(symbol) + 1]
    }

    /// Returns the heights and the non-empty body ranges that fill the bytes `columns` of `symbol`, up to its proofs.
    pub(crate) fn list_body_ranges(
        &self,
        symbol: SymbolIndex,
        columns: &Range<usize>,
    ) -> impl Iterator<Item = (u64, Range<u64>)> {
        let extent = self.get_extent(symbol);
        let locate_column = |column: usize| extent.end.min(extent.start + column as u64);
        let extent = locate_column(columns.start)..locate_column(columns.end);
        self.body_offsets.list_blocks(extent.clone()).map(move |block| {
            (self.get_heights().start + block as u64, self.body_offsets.clip_block(block, &extent))
        })
    }

    /// Returns the offset at which the zeros of `symbol` start.
    pub(crate) fn get_padding_start(&self, symbol: SymbolIndex) -> usize {
        let extent = self.get_extent(symbol);
        if extent.is_empty() {
            return 0;
        }
        self.get_piece(self.body_offsets.find_block(extent.end - 1), symbol).proof_range.end
    }

    fn get_piece(&self, block: usize, symbol: SymbolIndex) -> Piece {
        let extent = self.get_extent(symbol);
        let body_start = self.body_offsets.get_extent(block).start;
        let body_range = self.body_offsets.clip_block(block, &extent);
        let locate_in_symbol = |body_offset: u64| (body_start + body_offset - extent.start) as usize;
        let get_proof_length =
            |block| self.body_offsets.get_proof_length(&*self.ledger, block, &extent) as usize;
        let mut proof_start = (extent.end - extent.start) as usize;
        if body_start > extent.start {
            proof_start += get_proof_length(self.first_blocks[usize::from(symbol)]);
        }
        Piece {
            symbol,
            data_range: locate_in_symbol(body_range.start)..locate_in_symbol(body_range.end),
            proof_range: proof_start..proof_start + get_proof_length(block),
            body_range,
        }
    }
}

fn check_header(genesis: &Genesis, header: &Header, parent_id: Option<BlockId>) -> Result<(), LayoutError> {
    if parent_id.is_some_and(|id| id != header.parent_id) {
        return Err(LayoutError::NotConsecutive { height: header.height });
    }
    // No symbol holds an empty body, so no symbol check would cover its hash.
    if header.body_length == 0 {
        genesis.ledger.verify_body(header, &[])?;
    }
    Ok(())
}

impl SymbolVerifier for EpochLayout {
    fn get_symbol_bytes(&self) -> usize {
        self.symbol_bytes
    }

    fn verify_symbol(&self, index: SymbolIndex, bytes: &[u8]) -> bool {
        if index >= self.get_symbol_count() || bytes.len() != self.symbol_bytes {
            return false;
        }
        let blocks = self.body_offsets.list_blocks(self.get_extent(index));
        let headers: Result<Vec<_>, LayoutError> =
            blocks.map(|block| Ok((block, self.headers.load_header(block)?))).collect();
        let Ok(headers) = headers.map_err(|error| self.read_failure.set(error.to_string())) else {
            return false;
        };
        let mut padding_start = 0;
        let is_valid = headers.iter().all(|(block, header)| {
            let Piece { body_range, data_range, proof_range, .. } = self.get_piece(*block, index);
            padding_start = proof_range.end;
            self.ledger.verify_range(header, body_range, &bytes[data_range], &bytes[proof_range]).is_ok()
        });
        is_valid && is_zero(&bytes[padding_start..])
    }
}

impl fmt::Debug for EpochLayout {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut fields = formatter.debug_struct("EpochLayout");
        fields
            .field("heights", &self.get_heights())
            .field("symbol_bytes", &self.symbol_bytes)
            .finish_non_exhaustive()
    }
}
