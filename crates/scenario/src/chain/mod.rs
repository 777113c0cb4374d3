//! The true ledger of a run. Headers and certificates are kept; bodies are regenerated from the seed.
//!
//! History has fixed timestamps in the past, so its hashes and droplets depend on the seed alone and not on
//! how long the setup takes. The first live block moves the tip to the present.

mod body;
mod encoding;
mod hash_cache;
mod manifest_keys;

use std::num::NonZeroU64;
use std::ops::Range;
use std::path::Path;
use std::time::{Instant, SystemTime};

use anyhow::{Context, Result, ensure};
pub use body::{BodyGenerator, BodyReader};
use bytesize::ByteSize;
use cistern_code::certificates::get_interval;
use cistern_code::{EpochSealer, EpochSummary};
use cistern_ledger::reference::ChainBuilder;
use cistern_ledger::{
    Certificate, CertificateSchedule, ChainCursor, ChainParameters, ChainVerifier, Declarations, Genesis,
    Header, ScheduleRange, ValidatorKey, VerifiedBody, VerifiedHeaders,
};
pub use encoding::{EpochEncoder, encode_streamed};
use parking_lot::RwLock;
use rangemap::RangeSet;
use rayon::prelude::*;

use crate::random::derive_rng;
use crate::spec::LedgerSpec;

/// 2001-09-09T01:46:40Z.
const FIRST_TIMESTAMP_MS: u64 = 1_000_000_000_000;
/// A header and the length of an empty certificate in a block stream.
const RECORD_OVERHEAD_BYTES: u64 = 86;

/// A block without its body.
#[derive(Clone, Debug)]
pub struct TrueBlock {
    /// The header.
    pub header: Header,
    /// The only certificate that exists for the block, if any.
    pub certificate: Option<Certificate>,
}

/// A sealed epoch.
#[derive(Clone, Copy, Debug)]
pub struct TrueEpoch {
    /// The epoch's blocks.
    pub summary: EpochSummary,
    /// When its last block was produced.
    pub sealed_at: Instant,
}

/// Computes the `body_hash` of the block with this height and body length.
type BodyHasher = fn(&BodyGenerator, u64, u64) -> blake3::Hash;

/// The chain of a run, which grows while other threads read it.
pub struct TrueChain {
    seed: u64,
    spec: LedgerSpec,
    genesis: Genesis,
    genesis_text: String,
    bodies: BodyGenerator,
    hash_body: BodyHasher,
    history_block_count: u64,
    initial_block_count: u64,
    state: RwLock<ChainState>,
}

const CERTIFICATES_PER_EPOCH: u64 = 32;

struct ChainState {
    builder: ChainBuilder,
    sealer: EpochSealer,
    blocks: Vec<TrueBlock>,
    /// `body_offsets[height]` is the total length of the bodies below `height`.
    body_offsets: Vec<u64>,
    epochs: Vec<TrueEpoch>,
    certificate_interval_bytes: u64,
    certificate_interval: Option<NonZeroU64>,
}

impl TrueChain {
    /// Generates the history and the tail.
    pub fn generate(seed: u64, spec: &LedgerSpec) -> Result<Self> {
        Self::build_true_chain(seed, spec, None)
    }

    /// Like [`generate`](Self::generate), with the body hashes in the file at `cache_path`, which is written if it
    /// does not exist.
    pub fn generate_with_cache(seed: u64, spec: &LedgerSpec, cache_path: &Path) -> Result<Self> {
        Self::build_true_chain(seed, spec, Some(cache_path))
    }

    fn build_true_chain(seed: u64, spec: &LedgerSpec, cache_path: Option<&Path>) -> Result<Self> {
        cistern_code::validate_coding(ChainBuilder::new(&build_parameters(seed, spec)?)?.get_genesis())?;
        Self::build_chain(seed, spec, hash_true_body, cache_path)
    }

    /// Generates the same block sizes with the hash of an empty body in every header, at a cost that does not depend on the sizes.
    /// It accepts coding parameters that break the storage cap, so that a few nodes can hold an epoch.
    pub fn generate_without_bodies(seed: u64, spec: &LedgerSpec) -> Result<Self> {
        // The hash is the true one for an empty body, which an epoch's layout checks.
        Self::build_chain(seed, spec, |_, _, _| blake3::hash(&[]), None)
    }

    fn build_chain(
        seed: u64,
        spec: &LedgerSpec,
        hash_body: BodyHasher,
        cache_path: Option<&Path>,
    ) -> Result<Self> {
        let mut parameters = build_parameters(seed, spec)?;
        let builder = ChainBuilder::with_handovers(&parameters, spec.handover_interval)?;
        let genesis = builder.get_genesis().clone();
        let (body_lengths, history_block_count) =
            sample_body_lengths(seed, spec, genesis.coding.epoch_bytes)?;
        let initial_block_count = body_lengths.len() as u64;
        ensure!(
            initial_block_count.saturating_mul(spec.block_interval_ms) < get_unix_ms() - FIRST_TIMESTAMP_MS,
            "{initial_block_count} blocks at block_interval_ms = {} would end in the future",
            spec.block_interval_ms
        );

        let bodies = BodyGenerator::new(seed, spec.payload);
        let compute_hashes = || {
            body_lengths
                .par_iter()
                .enumerate()
                .map(|(height, &body_length)| hash_body(&bodies, height as u64, body_length))
                .collect()
        };
        let body_hashes: Vec<_> = match cache_path {
            Some(path) => {
                let key = hash_cache::compute_cache_key(seed, spec.payload, &body_lengths);
                hash_cache::load_hashes(path, key, body_lengths.len(), compute_hashes)?
            }
            None => compute_hashes(),
        };
        let sealer = EpochSealer::new(&genesis.coding, None);
        let mut state = ChainState {
            builder,
            sealer,
            blocks: Vec::new(),
            body_offsets: vec![0],
            certificate_interval_bytes: genesis.coding.epoch_bytes.div_ceil(CERTIFICATES_PER_EPOCH),
            certificate_interval: spec.certificate_interval,
            epochs: Vec::new(),
        };
        let mut needs_certificate = Vec::new();
        for (height, (&body_length, body_hash)) in (0..).zip(body_lengths.iter().zip(body_hashes)) {
            let timestamp_ms = FIRST_TIMESTAMP_MS + height * spec.block_interval_ms;
            let is_tip = height + 1 == initial_block_count;
            needs_certificate.push(state.append_header(timestamp_ms, body_length, body_hash) || is_tip);
        }
        let ChainState { builder, blocks, .. } = &mut state;
        blocks.par_iter_mut().zip(needs_certificate).for_each(|(block, is_certified)| {
            block.certificate = is_certified.then(|| builder.certify_header(&block.header));
        });
        // The schedule is not part of the chain id, so the blocks stay valid.
        parameters.declarations.certificates = Some(state.build_schedule()?);
        let builder = ChainBuilder::with_handovers(&parameters, spec.handover_interval)?;
        let state = RwLock::new(state);
        Ok(Self {
            seed,
            spec: spec.clone(),
            genesis: builder.get_genesis().clone(),
            genesis_text: builder.get_genesis_text().to_owned(),
            bodies,
            hash_body,
            history_block_count,
            initial_block_count,
            state,
        })
    }

    /// Appends a certified block of `live_block_bytes`.
    pub fn append_live_block(&self, timestamp_ms: u64) {
        let height = self.get_block_count();
        let distribution = self.spec.live_block_bytes.as_ref().unwrap_or(self.spec.get_block_bytes(height));
        let body_length = distribution.sample(&mut derive_rng(self.seed, "body length", height)).as_u64();
        let body_hash = (self.hash_body)(&self.bodies, height, body_length);
        let state = &mut *self.state.write();
        state.append_header(timestamp_ms, body_length, body_hash);
        let block = &mut state.blocks[height as usize];
        block.certificate = Some(state.builder.certify_header(&block.header));
    }

    /// Returns the number of blocks that have a certificate.
    pub fn count_certificates(&self) -> usize {
        self.state.read().blocks.iter().filter(|block| block.certificate.is_some()).count()
    }

    /// Returns the parsed genesis file.
    pub fn get_genesis(&self) -> &Genesis {
        &self.genesis
    }

    /// Returns the genesis file.
    pub fn get_genesis_text(&self) -> String {
        self.genesis_text.clone()
    }

    /// Returns whether the validators sign manifests.
    pub fn has_manifests(&self) -> bool {
        self.spec.manifests
    }

    /// Returns the keys of the validators that certify `height`, in index order.
    pub fn get_validator_keys(&self, height: u64) -> Vec<ValidatorKey> {
        self.state.read().builder.derive_keys(height)
    }

    /// Returns the number of handovers among `heights`.
    pub fn count_handovers(&self, heights: &Range<u64>) -> u64 {
        self.spec
            .handover_interval
            .map_or(0, |interval| (heights.end / interval).saturating_sub(heights.start / interval))
    }

    /// Returns the generator of the bodies.
    pub fn get_bodies(&self) -> &BodyGenerator {
        &self.bodies
    }

    /// Returns the number of blocks produced so far.
    pub fn get_block_count(&self) -> u64 {
        self.state.read().blocks.len() as u64
    }

    /// Returns the number of blocks that stored nodes hold as droplets before the run.
    pub fn get_history_block_count(&self) -> u64 {
        self.history_block_count
    }

    /// Returns the number of blocks in the history and the tail.
    pub fn get_initial_block_count(&self) -> u64 {
        self.initial_block_count
    }

    /// Returns the block at `height`, if it has been produced.
    pub fn get_block(&self, height: u64) -> Option<TrueBlock> {
        self.state.read().blocks.get(height as usize).cloned()
    }

    /// Returns the epochs sealed so far.
    pub fn get_epochs(&self) -> Vec<TrueEpoch> {
        self.state.read().epochs.clone()
    }

    /// Returns the number of blocks in sealed epochs.
    pub fn get_sealed_block_count(&self) -> u64 {
        self.state.read().sealer.get_open_heights().start
    }

    /// Returns the total body length of the produced blocks in `heights`.
    pub fn get_body_bytes(&self, heights: Range<u64>) -> u64 {
        let offsets = &self.state.read().body_offsets;
        let get_offset = |height: u64| offsets[(height as usize).min(offsets.len() - 1)];
        get_offset(heights.end).saturating_sub(get_offset(heights.start))
    }

    /// Returns the length of the block stream of `heights` without certificates.
    pub fn get_record_bytes(&self, heights: Range<u64>) -> u64 {
        heights.end.saturating_sub(heights.start) * RECORD_OVERHEAD_BYTES + self.get_body_bytes(heights)
    }

    /// Appends the record of the produced block at `height` to `output`.
    pub fn write_record(&self, height: u64, output: &mut Vec<u8>) {
        let TrueBlock { header, certificate } = self.get_block(height).expect("the block was produced");
        self.genesis.ledger.write_record_prefix(&header, certificate.as_ref(), output);
        let mut body = self.bodies.open_body(height);
        body.visit_chunks(header.body_length as usize, |chunk| output.extend_from_slice(chunk));
    }

    /// Returns the first `block_count` headers, the last of which must be certified.
    pub fn verify_headers(&self, block_count: u64) -> Result<VerifiedHeaders> {
        self.verify_stripped_headers(block_count, &RangeSet::new())
    }

    /// The same without the optional certificates of `coded_intervals`.
    pub fn verify_stripped_headers(
        &self,
        block_count: u64,
        coded_intervals: &RangeSet<u64>,
    ) -> Result<VerifiedHeaders> {
        let ledger = &*self.genesis.ledger;
        let mut verifier = ChainVerifier::new(ChainCursor::new(ledger));
        let state = self.state.read();
        for block in &state.blocks[..block_count as usize] {
            let height = block.header.height;
            let is_kept = state.builder.requires_certificate(height)
                || height + 1 == block_count
                || !coded_intervals.contains(&get_interval(height));
            verifier.push_header(
                ledger,
                block.header.clone(),
                block.certificate.clone().filter(|_| is_kept),
            )?;
        }
        Ok(verifier.take_verified())
    }

    /// Returns how many of its `held_block_count` blocks a node starts with as droplets. It has the rest raw.
    pub fn get_coded_block_count(&self, held_block_count: u64) -> u64 {
        let end_height = held_block_count.min(self.get_history_block_count());
        let epoch_ends = self.get_epochs().into_iter().map(|epoch| epoch.summary.last_height + 1);
        epoch_ends.take_while(|&end| end <= end_height).last().unwrap_or(0)
    }

    /// Regenerates and verifies the body of the produced block at `height`.
    pub fn verify_body(&self, height: u64) -> Result<VerifiedBody> {
        let header = self.get_block(height).expect("the block was produced").header;
        let body = self.bodies.generate_body(height, header.body_length);
        Ok(VerifiedBody::verify(&*self.genesis.ledger, &header, body.into())?)
    }
}

impl ChainState {
    /// Returns the schedule that has every certificate of `blocks`, and every later block.
    fn build_schedule(&self) -> Result<CertificateSchedule> {
        let mut past =
            ScheduleRange { interval: self.certificate_interval.map(u64::from), ..Default::default() };
        let tip_height = self.blocks.len().saturating_sub(1);
        if past.interval.is_none() {
            let pack_flags = |blocks: &[TrueBlock]| {
                blocks.iter().rfold(0, |byte, block| byte << 1 | u8::from(block.certificate.is_some()))
            };
            past.bitmap = self.blocks[..tip_height].chunks(8).map(pack_flags).collect();
        }
        let future =
            ScheduleRange { from_height: tip_height as u64, interval: Some(1), ..Default::default() };
        Ok(CertificateSchedule::from_ranges(if tip_height == 0 { vec![future] } else { vec![past, future] })?)
    }

    /// Appends a block without its certificate, and returns whether it needs one although it is not the tip. By default
    /// those are at least `CERTIFICATES_PER_EPOCH` blocks of an epoch, at which a `behind` node's headers can end.
    fn append_header(&mut self, timestamp_ms: u64, body_length: u64, body_hash: blake3::Hash) -> bool {
        let header = self.builder.append_header(timestamp_ms, body_length as u32, body_hash.as_bytes());
        let body_offset = self.body_offsets[header.height as usize];
        self.body_offsets.push(body_offset + body_length);
        let is_interval_end =
            body_offset % self.certificate_interval_bytes + body_length >= self.certificate_interval_bytes;
        let sealed_epoch = self.sealer.push_header(&header);
        self.epochs.extend(sealed_epoch.map(|summary| TrueEpoch { summary, sealed_at: Instant::now() }));
        let is_certified = self
            .certificate_interval
            .map_or(is_interval_end || sealed_epoch.is_some(), |interval| header.height % interval == 0)
            || self.builder.requires_certificate(header.height);
        self.blocks.push(TrueBlock { header, certificate: None });
        is_certified
    }
}

fn hash_true_body(bodies: &BodyGenerator, height: u64, body_length: u64) -> blake3::Hash {
    blake3::hash(&bodies.generate_body(height, body_length))
}

/// Returns the wall clock in milliseconds since the Unix epoch.
pub fn get_unix_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_millis() as u64)
}

fn build_parameters(seed: u64, spec: &LedgerSpec) -> Result<ChainParameters> {
    let max_block_bytes = spec.get_max_block_bytes();
    Ok(ChainParameters {
        seed,
        block_interval_ms: spec.block_interval_ms,
        max_block_bytes: u32::try_from(max_block_bytes.as_u64().max(1))
            .with_context(|| format!("a block of {max_block_bytes} is 4 GiB or more"))?,
        coding: spec.get_coding_parameters(),
        validator_count: spec.validator_count.unwrap_or(ChainParameters::default().validator_count),
        declarations: Declarations {
            manifests: manifest_keys::build_table(seed, spec)?,
            ..Declarations::default()
        },
    })
}

/// Returns the body lengths of the history and the tail, and the number of blocks in the history.
fn sample_body_lengths(seed: u64, spec: &LedgerSpec, epoch_bytes: u64) -> Result<(Vec<u64>, u64)> {
    let sample_length = |height: usize| {
        let mut rng = derive_rng(seed, "body length", height as u64);
        spec.get_block_bytes(height as u64).sample(&mut rng).as_u64()
    };
    let mut lengths = Vec::new();
    let (mut history_block_count, mut sealed_bytes, mut total_bytes) = (0, 0, 0);
    while total_bytes < spec.history_bytes.as_u64() {
        lengths.push(sample_length(lengths.len()));
        total_bytes += lengths[lengths.len() - 1];
        if total_bytes - sealed_bytes >= epoch_bytes && total_bytes <= spec.history_bytes.as_u64() {
            (history_block_count, sealed_bytes) = (lengths.len(), total_bytes);
        }
    }
    ensure!(
        lengths.is_empty() || history_block_count > 0,
        "history_bytes = {} holds no whole epoch of epoch_bytes = {}",
        spec.history_bytes,
        ByteSize(epoch_bytes)
    );
    lengths.truncate(history_block_count);
    let mut tail_bytes = 0;
    while tail_bytes < spec.tail_bytes.as_u64() {
        lengths.push(sample_length(lengths.len()));
        tail_bytes += lengths[lengths.len() - 1];
    }
    Ok((lengths, history_block_count as u64))
}
