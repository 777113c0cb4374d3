//! Tests an implementation of [`Ledger`] against its contract. Call [`check_ledger`] from a test.

use std::ops::Range;

use crate::{
    Certificate, ChainCursor, ChainVerifier, Header, Ledger, Parsed, Record, RecordPrefix, ValidatorState,
};

/// Each byte of an input is changed in these ways, one at a time.
const BIT_MASKS: [u8; 2] = [0x01, 0x80];
/// The most split points of a body between which ranges are tested.
const MAX_SPLIT_POINT_COUNT: u64 = 6;

/// A rule of the contract that a [`Ledger`] breaks.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("height {height}: {reason}")]
pub struct ConformanceError {
    /// The record that shows the fault.
    pub height: u64,
    /// The rule, and the input that breaks it.
    pub reason: String,
}

macro_rules! require {
    ($condition:expr, $($reason:tt)*) => {
        if !$condition {
            return Err(format!($($reason)*));
        }
    };
}

/// Checks `ledger` with `records`, the start of a valid chain, and with every change of one byte in their prefixes.
///
/// A dozen records suffice. Include an empty body, one of several provable ranges and a handover, where the ledger has
/// them, and certify the last. A pass is evidence, not proof.
///
/// # Panics
///
/// If `ledger` does.
pub fn check_ledger(ledger: &dyn Ledger, records: &[Record]) -> Result<(), ConformanceError> {
    let fail = |height, reason| ConformanceError { height, reason };
    check_parameters(ledger, records).map_err(|reason| fail(0, reason))?;
    let mut verifier = ChainVerifier::new(ChainCursor::new(ledger));
    for (index, record) in records.iter().enumerate() {
        let (header, validators) = (&record.header, verifier.get_validators().clone());
        let other_header = records.get(index + 1).or(records.first()).map(|other| &other.header);
        let mut check_record = || {
            check_header(ledger, &validators, header)?;
            check_prefix(ledger, record)?;
            (verifier.push_header(ledger, header.clone(), record.certificate.clone()))
                .map_err(|error| format!("the chain rules refuse the record: {error}"))?;
            if let (Some(certificate), Some(other_header)) = (&record.certificate, other_header) {
                check_certificate(ledger, &validators, [header, other_header], certificate)?;
            }
            check_body(ledger, header, &record.body)?;
            check_ranges(ledger, header, &record.body)
        };
        check_record().map_err(|reason| fail(header.height, reason))?;
    }
    Ok(())
}

/// Returns each change of one byte of `bytes`, with that byte's index.
fn iter_mutations(bytes: &[u8]) -> impl Iterator<Item = (usize, Vec<u8>)> {
    (0..bytes.len()).flat_map(move |index| BIT_MASKS.map(|mask| (index, flip_bits(bytes, index, mask))))
}

fn flip_bits(bytes: &[u8], index: usize, mask: u8) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    bytes[index] ^= mask;
    bytes
}

fn check_parameters(ledger: &dyn Ledger, records: &[Record]) -> Result<(), String> {
    require!(
        records.len() > 1 && records.last().is_some_and(|record| record.certificate.is_some()),
        "the suite needs at least two records, and a certificate in the last"
    );
    require!(
        ledger.get_block_interval_ms() >= ledger.get_min_block_interval_ms().max(1),
        "get_block_interval_ms is 0, or below get_min_block_interval_ms"
    );
    require!(ledger.get_split_alignment() != Some(0), "get_split_alignment is 0");
    require!(
        ledger.get_initial_validators() != ValidatorState::default()
            || records.iter().all(|record| ledger.get_handover(&record.header).is_none()),
        "get_initial_validators is empty, which declares that the validators never change"
    );
    Ok(())
}

fn check_header(ledger: &dyn Ledger, validators: &ValidatorState, header: &Header) -> Result<(), String> {
    let expand_bytes = |bytes: &[u8]| ledger.expand_header(header.height, header.parent_id, bytes).ok();
    let compact = &header.compact[..];
    require!(
        [compact, &compact.repeat(2)].iter().all(|bytes| expand_bytes(bytes).as_ref() == Some(header)),
        "expand_header does not reproduce the header from its compact form, alone and with a suffix"
    );
    for length in 0..compact.len() {
        require!(
            expand_bytes(&compact[..length]).is_none(),
            "expand_header accepts only the first {length} bytes"
        );
    }
    for (index, bytes) in iter_mutations(compact) {
        let Some(other) = expand_bytes(&bytes) else { continue };
        require!(
            other.body_length <= ledger.get_max_block_bytes(),
            "expand_header accepts too large a body_length"
        );
        let field = match () {
            () if other.id != header.id => continue,
            () if other.body_length != header.body_length => "body_length",
            () if other.timestamp_ms != header.timestamp_ms => "timestamp_ms",
            () if ledger.verify_transition(validators, &other).is_err() => continue,
            () if ledger.get_handover(&other) != ledger.get_handover(header) => "the handover",
            () => "the header",
        };
        return Err(format!("byte {index} of the compact header changes {field}, but not the block id"));
    }
    let mut other_parent_id = header.parent_id;
    other_parent_id.0[0] ^= 1;
    require!(
        !ledger
            .expand_header(header.height, other_parent_id, compact)
            .is_ok_and(|other| other.id == header.id),
        "the block id does not cover parent_id"
    );
    Ok(())
}

fn check_prefix(ledger: &dyn Ledger, Record { header, certificate, .. }: &Record) -> Result<(), String> {
    let encode_prefix = |prefix: &RecordPrefix| {
        let mut bytes = Vec::new();
        ledger.write_record_prefix(&prefix.header, prefix.certificate.as_ref(), &mut bytes);
        bytes
    };
    let mut prefix = RecordPrefix { header: header.clone(), certificate: certificate.clone(), byte_count: 0 };
    let bytes = encode_prefix(&prefix);
    prefix.byte_count = bytes.len();
    require!(bytes.len() as u64 <= ledger.get_max_prefix_bytes(), "the prefix exceeds get_max_prefix_bytes");
    let expected = Ok(Parsed::Complete(prefix));
    require!(
        [&bytes, &bytes.repeat(2)].iter().all(|bytes| ledger.parse_record_prefix(bytes) == expected),
        "parse_record_prefix does not return what write_record_prefix wrote, alone and with a suffix"
    );
    for length in 0..bytes.len() {
        let result = ledger.parse_record_prefix(&bytes[..length]);
        require!(
            matches!(result, Ok(Parsed::Incomplete { min_length }) if (length + 1..=bytes.len()).contains(&min_length)),
            "parse_record_prefix returns {result:?} for the first {length} of {} bytes",
            bytes.len()
        );
    }
    for (index, bytes) in iter_mutations(&bytes) {
        match ledger.parse_record_prefix(&bytes) {
            Ok(Parsed::Complete(other)) => require!(
                bytes.get(..other.byte_count) == Some(&encode_prefix(&other)),
                "parse_record_prefix accepts a change of byte {index} that write_record_prefix does not write"
            ),
            Ok(Parsed::Incomplete { min_length }) => require!(
                min_length > bytes.len() && min_length as u64 <= ledger.get_max_prefix_bytes(),
                "after a change of byte {index}, parse_record_prefix asks for {min_length} bytes"
            ),
            Err(_) => {}
        }
    }
    Ok(())
}

fn check_certificate(
    ledger: &dyn Ledger,
    validators: &ValidatorState,
    [header, other_header]: [&Header; 2],
    certificate: &Certificate,
) -> Result<(), String> {
    require!(
        ledger.verify_certificate(validators, other_header, certificate).is_err(),
        "verify_certificate accepts the certificate for another block"
    );
    let is_valid =
        |bytes: Vec<u8>| ledger.verify_certificate(validators, header, &Certificate(bytes.into())).is_ok();
    require!(!is_valid(Vec::new()), "verify_certificate accepts an empty certificate");
    for (index, bytes) in iter_mutations(&certificate.0) {
        require!(!is_valid(bytes), "verify_certificate does not check byte {index} of the certificate");
    }
    require!(!ledger.is_quorum(validators, &[]), "is_quorum accepts no validator");
    Ok(())
}

fn check_body(ledger: &dyn Ledger, header: &Header, body: &[u8]) -> Result<(), String> {
    ledger.verify_body(header, body).map_err(|error| format!("verify_body refuses the body: {error}"))?;
    let mut false_bodies = vec![[body, &[0]].concat()];
    if let Some(last_index) = body.len().checked_sub(1) {
        false_bodies.push(body[..last_index].to_vec());
        false_bodies.extend([0, last_index / 2, last_index].map(|index| flip_bits(body, index, 1)));
    }
    require!(
        false_bodies.iter().all(|body| ledger.verify_body(header, body).is_err()),
        "verify_body accepts a longer, shorter or changed body"
    );
    Ok(())
}

/// Returns provable ranges of a body with `body_length` bytes, the whole one among them.
fn list_ranges(ledger: &dyn Ledger, body_length: u64) -> Vec<Range<u64>> {
    let alignment = ledger.get_split_alignment().unwrap_or(u64::MAX);
    let step =
        body_length.div_ceil(alignment).div_ceil(MAX_SPLIT_POINT_COUNT).max(1).saturating_mul(alignment);
    let starts = Vec::from_iter((0..body_length.max(1)).step_by(usize::try_from(step).unwrap_or(usize::MAX)));
    let list_ends = |index: usize| starts[index + 1..].iter().copied().chain([body_length]);
    starts
        .iter()
        .enumerate()
        .flat_map(|(index, &start)| list_ends(index).map(move |end| start..end))
        .collect()
}

fn check_ranges(ledger: &dyn Ledger, header: &Header, body: &[u8]) -> Result<(), String> {
    let ranges = list_ranges(ledger, header.body_length);
    let proofs =
        ledger.prove_ranges(header, body, &ranges).map_err(|error| format!("prove_ranges fails: {error}"))?;
    require!(proofs.len() == ranges.len(), "prove_ranges does not return one proof for each range");
    require!(
        body.is_empty() || ledger.prove_ranges(header, &flip_bits(body, 0, 1), &ranges).is_err(),
        "prove_ranges accepts a changed body"
    );
    for (range, proof) in ranges.into_iter().zip(proofs) {
        require!(
            proof.len() as u64 == ledger.get_proof_length(header.body_length, range.clone()),
            "get_proof_length differs from the proof of bytes {range:?}"
        );
        let is_accepted =
            |data: &[u8], proof: &[u8]| ledger.verify_range(header, range.clone(), data, proof).is_ok();
        let data = &body[range.start as usize..range.end as usize];
        require!(is_accepted(data, &proof), "the proof of bytes {range:?} is refused");
        let flip_ends = |bytes: &[u8]| {
            let indices = bytes.len().checked_sub(1).map(|last_index| [0, last_index]);
            let changes = indices.into_iter().flatten().map(|index| flip_bits(bytes, index, 1));
            Vec::from_iter(changes.chain([[bytes, &[0]].concat()]))
        };
        require!(
            flip_ends(data).iter().all(|data| !is_accepted(data, &proof))
                && flip_ends(&proof).iter().all(|proof| !is_accepted(data, proof)),
            "bytes {range:?} are accepted with changed data or a changed proof"
        );
    }
    Ok(())
}
