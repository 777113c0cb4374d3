//! The true chain, with real headers and layouts and symbolic bodies.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use anyhow::Result;
use cistern_code::{
    DropletGraph, DropletId, EpochLayout, EpochSummary, SymbolIndex, SymbolVerifier, VerifiedSymbol,
};
use cistern_ledger::{CHECKPOINT_INTERVAL, CertificateSchedule, Header, ValidatorKey};
use cistern_protocol::{PieceLayout, Tip};
use cistern_scenario::chain::TrueChain;
use cistern_scenario::spec::Scenario;
use rangemap::RangeSet;

use crate::manifest_keys::SignedStatements;
use crate::payload::{CONTENT_BYTES, Payload, derive_content};

/// The sizes of the reference ledger.
const COMPACT_HEADER_BYTES: u64 = 44;
/// The encoded height and length of a certificate.
const CERTIFICATE_OVERHEAD_BYTES: u64 = 4;
const BATCH_OVERHEAD_BYTES: u64 = 40;

/// The symbols of one epoch, which are a function of their indices.
pub struct SymbolicEpoch {
    pub summary: EpochSummary,
    pub layout: EpochLayout,
}

impl SymbolicEpoch {
    pub fn get_graph(&self) -> &DropletGraph {
        self.layout.get_graph()
    }

    /// Returns the real length of a symbol.
    pub fn get_real_symbol_bytes(&self) -> u64 {
        self.layout.get_symbol_bytes() as u64
    }

    pub fn encode_droplet(&self, droplet: DropletId) -> Payload {
        let symbols = self.get_graph().get_neighbors(droplet).into_iter().map(|index| self.get_symbol(index));
        Payload::new(self.get_real_symbol_bytes(), symbols.fold(0, |sum, symbol| sum ^ symbol))
    }

    pub fn encode_sample(&self, droplet: DropletId, range: &Range<u64>) -> Payload {
        if *range == (0..self.get_real_symbol_bytes()) {
            return self.encode_droplet(droplet);
        }
        Payload::new(range.end - range.start, derive_content(("sample", self.summary.index, droplet, range)))
    }

    /// Returns the response to a `Request::DropletSample`, if `offset` is within a droplet.
    pub fn encode_hashed_sample(&self, droplet: DropletId, offset: u64) -> Option<Payload> {
        let byte_count =
            cistern_code::DropletSample::new(self.get_real_symbol_bytes(), offset)?.count_bytes();
        Some(Payload::new(byte_count, derive_content(("hashed sample", self.summary.index, droplet, offset))))
    }

    /// Returns the symbols that hold only bodies of `raw_heights`, and at least one.
    pub fn list_raw_symbols(&self, raw_heights: &RangeSet<u64>) -> Vec<SymbolIndex> {
        let is_filled =
            |&symbol: &_| self.layout.is_symbol_filled(symbol, |height| raw_heights.contains(&height));
        (0..self.layout.get_symbol_count()).filter(is_filled).collect()
    }

    pub fn create_verified_symbol(&self, index: SymbolIndex) -> VerifiedSymbol {
        let payload = self.get_symbol(index).to_le_bytes().to_vec().into();
        VerifiedSymbol::verify(self, index, payload).expect("the symbol is the true one")
    }

    fn get_symbol(&self, index: SymbolIndex) -> u128 {
        Payload::new(self.get_real_symbol_bytes(), derive_content((self.summary.index, index))).content
    }
}

impl SymbolVerifier for SymbolicEpoch {
    fn get_symbol_bytes(&self) -> usize {
        CONTENT_BYTES
    }

    fn verify_symbol(&self, index: SymbolIndex, bytes: &[u8]) -> bool {
        bytes == self.get_symbol(index).to_le_bytes()
    }
}

pub struct Chain {
    pub blocks: TrueChain,
    /// Whether certificates other than those of the checkpoints are simulated.
    pub has_optional_certificates: bool,
    pub schedule: CertificateSchedule,
    pub certificate_bytes: u64,
    /// The keys and the certificate that a handover adds to the header chain.
    handover_bytes: u64,
    pub summaries: Vec<EpochSummary>,
    pub statements: SignedStatements,
    /// Each layout is computed at its first use.
    epochs: Vec<OnceLock<Arc<SymbolicEpoch>>>,
}

impl Chain {
    pub fn generate(scenario: &Scenario) -> Result<Self> {
        let blocks = TrueChain::generate_without_bodies(scenario.seed, &scenario.ledger)?;
        let has_optional_certificates = scenario.ledger.certificate_interval.is_some();
        let schedule = match &blocks.get_genesis().get_declarations().certificates {
            Some(schedule) if has_optional_certificates => schedule.clone(),
            _ => CertificateSchedule::from_interval(CHECKPOINT_INTERVAL)?,
        };
        let chain_id = blocks.get_genesis().ledger.get_chain_id();
        let certificate =
            ValidatorKey::certify_block(&blocks.get_validator_keys(0), chain_id, Default::default());
        let certificate_bytes = certificate.0.len() as u64 + CERTIFICATE_OVERHEAD_BYTES;
        let handover_bytes =
            certificate_bytes + blocks.get_genesis().ledger.get_initial_validators().0.len() as u64;
        let mut chain = Self {
            blocks,
            has_optional_certificates,
            schedule,
            certificate_bytes,
            handover_bytes,
            summaries: Vec::new(),
            statements: Default::default(),
            epochs: Vec::new(),
        };
        chain.update_epochs();
        chain.sign_history();
        Ok(chain)
    }

    /// Returns whether the new block sealed an epoch.
    pub fn append_block(&mut self, timestamp_ms: u64) -> bool {
        self.blocks.append_live_block(timestamp_ms);
        let is_sealing = self.blocks.get_sealed_block_count() == self.blocks.get_block_count();
        if is_sealing {
            self.update_epochs();
        }
        is_sealing
    }

    /// # Panics
    /// If the epoch is not sealed.
    pub fn get_epoch(&self, index: u64) -> &Arc<SymbolicEpoch> {
        self.epochs[index as usize].get_or_init(|| {
            let summary = self.summaries[index as usize];
            let headers = summary.get_heights().map(|height| self.get_header(height)).collect();
            let layout = EpochLayout::new(self.blocks.get_genesis(), headers).expect("the epoch is sealed");
            Arc::new(SymbolicEpoch { summary, layout })
        })
    }

    /// Returns the number of epochs that the first `block_count` blocks seal.
    pub fn count_epochs(&self, block_count: u64) -> u64 {
        self.summaries.partition_point(|epoch| epoch.last_height < block_count) as u64
    }

    /// Returns the tip of a node that holds `block_count` headers.
    pub fn get_tip(&self, block_count: u64) -> Option<Tip> {
        let Header { height, id, timestamp_ms, .. } = self.get_header(block_count.checked_sub(1)?);
        Some(Tip { height, id, timestamp_ms })
    }

    pub fn encode_bodies(&self, heights: &Range<u64>) -> Payload {
        Payload::new(self.blocks.get_body_bytes(heights.clone()), derive_content(("bodies", heights)))
    }

    pub fn get_piece_layout(&self, height: u64) -> Option<PieceLayout> {
        let body_bytes = self.blocks.get_body_bytes(height..height + 1);
        PieceLayout::new(body_bytes, self.blocks.get_genesis().ledger.get_split_alignment())
    }

    /// Returns `None` if the body at `height` has no piece `index`.
    pub fn encode_piece(&self, height: u64, index: u8) -> Option<Payload> {
        let range = self.get_piece_layout(height)?.get_range(index)?;
        let body_bytes = self.blocks.get_body_bytes(height..height + 1);
        let proof_bytes = self.blocks.get_genesis().ledger.get_proof_length(body_bytes, range.clone());
        Some(Payload::new(range.end - range.start + proof_bytes, derive_content(("piece", height, index))))
    }

    pub fn has_optional_certificate(&self, height: u64) -> bool {
        !height.is_multiple_of(CHECKPOINT_INTERVAL) && self.schedule.requires_certificate(height)
    }

    /// The low half of the content is the end of the batch and `is_stripped`, and the high half authenticates them.
    /// Unless it is stripped, a batch has the optional certificates after its last checkpoint.
    pub fn encode_headers(&self, heights: &Range<u64>, is_stripped: bool) -> Payload {
        let is_stripped = is_stripped && self.has_optional_certificates;
        let header_count = heights.end - heights.start;
        let optional_heights =
            self.get_certified_heights(heights, is_stripped).take_while(|_| self.has_optional_certificates);
        let certificate_count = header_count.div_ceil(CHECKPOINT_INTERVAL)
            + optional_heights.filter(|&height| self.has_optional_certificate(height)).count() as u64;
        let byte_count = BATCH_OVERHEAD_BYTES
            + header_count * COMPACT_HEADER_BYTES
            + certificate_count * self.certificate_bytes
            + self.blocks.count_handovers(heights) * self.handover_bytes;
        let fields = heights.end | u64::from(is_stripped) << 63;
        Payload::new(
            byte_count,
            (derive_content(("headers", heights)) ^ u128::from(is_stripped)) << u64::BITS
                | u128::from(fields),
        )
    }

    /// Returns the end of the batch and the heights whose optional certificates it has, if `payload` is a true one that
    /// starts at `first_height`.
    pub fn verify_headers(&self, first_height: u64, payload: Payload) -> Option<(u64, Range<u64>)> {
        let (end_height, is_stripped) = (payload.content as u64 % (1 << 63), payload.content >> 63 & 1 == 1);
        let (heights, is_in_chain) = (
            first_height..end_height,
            (first_height + 1..=self.blocks.get_block_count()).contains(&end_height),
        );
        (is_in_chain && payload == self.encode_headers(&heights, is_stripped))
            .then(|| (end_height, self.get_certified_heights(&heights, is_stripped)))
    }

    fn get_certified_heights(&self, batch: &Range<u64>, is_stripped: bool) -> Range<u64> {
        let last_height = batch.end - 1;
        match (self.has_optional_certificates, is_stripped) {
            (false, _) => batch.clone(),
            (true, false) => batch.start.max(last_height - last_height % CHECKPOINT_INTERVAL)..batch.end,
            (true, true) => last_height..batch.end,
        }
    }

    fn get_header(&self, height: u64) -> Header {
        self.blocks.get_block(height).expect("the block was produced").header
    }

    fn update_epochs(&mut self) {
        self.summaries = self.blocks.get_epochs().iter().map(|epoch| epoch.summary).collect();
        self.epochs.resize_with(self.summaries.len(), OnceLock::new);
    }
}
