//! Compares every byte of a node's output with the true ledger.
//!
//! The stream is not parsed: each record is compared with the bytes that it must have.

use std::io::{BufRead, BufReader, Read};
use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use cistern_scenario::chain::{TrueBlock, TrueChain};
use cistern_scenario::checks::{Finding, ViolationKind};

/// Fits in the L2 cache, so the comparison does not read main memory.
const READ_BUFFER_BYTES: usize = 256 << 10;
const HEADER_BYTES: usize = 84;
/// The fractions of the lacked bytes between which the steady rate is measured.
const STEADY_FRACTIONS: [f64; 2] = [0.2, 0.9];

/// What a joiner has delivered, over all of its processes.
#[derive(Debug)]
pub struct OutputProgress {
    lacked_heights: Range<u64>,
    next_height: AtomicU64,
    /// The time and the exact fraction at which each of `STEADY_FRACTIONS` was passed.
    steady_marks: [OnceLock<(Instant, f64)>; 2],
}

impl OutputProgress {
    /// `lacked_heights` are the blocks that existed, and that the joiner did not hold, at its first start.
    pub fn new(lacked_heights: Range<u64>) -> Self {
        Self { next_height: lacked_heights.start.into(), lacked_heights, steady_marks: Default::default() }
    }

    /// Returns the blocks that the joiner lacked at its first start.
    pub fn get_lacked_heights(&self) -> Range<u64> {
        self.lacked_heights.clone()
    }

    /// Returns the end of the gapless prefix that has been delivered.
    pub fn get_next_height(&self) -> u64 {
        self.next_height.load(Ordering::Relaxed)
    }

    /// Extends the delivered prefix to `next_height`.
    pub fn advance_to(&self, chain: &TrueChain, next_height: u64) {
        self.next_height.fetch_max(next_height, Ordering::Relaxed);
        let fraction = self.get_fraction(chain);
        for (mark, threshold) in self.steady_marks.iter().zip(STEADY_FRACTIONS) {
            if fraction >= threshold {
                mark.get_or_init(|| (Instant::now(), fraction));
            }
        }
    }

    /// Returns the delivered fraction of the lacked bytes.
    pub fn get_fraction(&self, chain: &TrueChain) -> f64 {
        let Range { start, end } = self.lacked_heights;
        if start >= end {
            return 1.0;
        }
        let delivered_bytes = chain.get_record_bytes(start..self.get_next_height().min(end));
        delivered_bytes as f64 / chain.get_record_bytes(start..end) as f64
    }

    /// Returns the output rate between 20% and 90% of the lacked bytes.
    pub fn get_steady_bytes_per_s(&self, chain: &TrueChain) -> Option<f64> {
        let (start_time, start_fraction) = *self.steady_marks[0].get()?;
        let (end_time, end_fraction) = *self.steady_marks[1].get()?;
        let byte_count =
            (end_fraction - start_fraction) * chain.get_record_bytes(self.get_lacked_heights()) as f64;
        (byte_count > 0.0).then(|| byte_count / (end_time - start_time).as_secs_f64())
    }
}

/// Checks the output of one process until it ends or has a fault.
///
/// The first record may repeat an earlier height, and the last may be cut off by a kill.
pub fn check_output(chain: &TrueChain, progress: &OutputProgress, output: impl Read) -> Result<(), Finding> {
    let mut output = BufReader::with_capacity(READ_BUFFER_BYTES, output);
    let mut expected_height = None;
    let mut header = [0; HEADER_BYTES];
    while output.read_exact(&mut header).is_ok() {
        let height = u64::from_le_bytes(*header.first_chunk().expect("a header starts with its height"));
        let next_height = expected_height.unwrap_or(height.min(progress.get_next_height()));
        if height != next_height {
            return Err(
                ViolationKind::Gap.describe(format!("output has block {height}, expected {next_height}"))
            );
        }
        match compare_record(chain, height, &header, &mut output) {
            Some(Ok(())) => progress.advance_to(chain, height + 1),
            Some(Err(part)) => {
                let message = format!("the {part} of output block {height} is not that of the true ledger");
                return Err(ViolationKind::WrongBlock.describe(message));
            }
            None => break,
        }
        expected_height = Some(height + 1);
    }
    Ok(())
}

/// Returns the name of the part that differs, or `None` if the stream ends inside the record.
fn compare_record(
    chain: &TrueChain,
    height: u64,
    actual_header: &[u8],
    output: &mut impl BufRead,
) -> Option<Result<(), &'static str>> {
    let Some(TrueBlock { header, certificate }) = chain.get_block(height) else { return Some(Err("height")) };
    let mut expected_prefix = Vec::new();
    chain.get_genesis().ledger.write_record_prefix(&header, certificate.as_ref(), &mut expected_prefix);
    let (expected_header, expected_certificate) = expected_prefix.split_at(HEADER_BYTES);
    if actual_header != expected_header {
        return Some(Err("header"));
    }

    let mut actual_certificate = vec![0; size_of::<u16>()];
    output.read_exact(&mut actual_certificate).ok()?;
    if expected_certificate.starts_with(&actual_certificate) {
        actual_certificate.resize(expected_certificate.len(), 0);
        output.read_exact(&mut actual_certificate[size_of::<u16>()..]).ok()?;
    }
    if actual_certificate != expected_certificate {
        return Some(Err("certificate"));
    }

    let mut expected_body = chain.get_bodies().open_body(height);
    let mut remaining_bytes = header.body_length as usize;
    while remaining_bytes > 0 {
        let buffered = output.fill_buf().ok().filter(|buffered| !buffered.is_empty())?;
        let chunk_length = buffered.len().min(remaining_bytes);
        if !expected_body.compare_bytes(&buffered[..chunk_length]) {
            return Some(Err("body"));
        }
        output.consume(chunk_length);
        remaining_bytes -= chunk_length;
    }
    Some(Ok(()))
}
