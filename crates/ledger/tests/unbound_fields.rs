//! A custom ledger whose block id omits a field.

mod common;

use std::sync::Arc;

use cistern_ledger::*;

/// Parses one byte after each header of `inner`, which `apply_suffix` applies and the id does not cover.
#[derive(Debug)]
struct SuffixLedger {
    inner: Arc<dyn Ledger>,
    apply_suffix: fn(&mut Header, u64),
}

/// Implements each of the listed methods by that of `inner`.
macro_rules! delegate_methods {
    ($($name:ident($($parameter:ident: $type:ty),*) -> $result:ty;)*) => {
        $(fn $name(&self, $($parameter: $type),*) -> $result { self.inner.$name($($parameter),*) })*
    };
}

impl Ledger for SuffixLedger {
    fn expand_header(&self, height: u64, parent_id: BlockId, bytes: &[u8]) -> Result<Header, FormatError> {
        let mut header = self.inner.expand_header(height, parent_id, bytes)?;
        let length = header.compact.len();
        let suffix = *bytes.get(length).ok_or(FormatError::TruncatedHeader { height })?;
        header.compact = bytes[..=length].into();
        (self.apply_suffix)(&mut header, suffix.into());
        Ok(header)
    }

    delegate_methods! {
        get_chain_id() -> ChainId;
        get_block_interval_ms() -> u64;
        get_max_block_bytes() -> u64;
        get_max_prefix_bytes() -> u64;
        describe() -> Vec<(String, String)>;
        parse_record_prefix(bytes: &[u8]) -> Result<Parsed<RecordPrefix>, FormatError>;
        write_record_prefix(header: &Header, certificate: Option<&Certificate>, output: &mut Vec<u8>) -> ();
        verify_certificate(state: &ValidatorState, header: &Header, proof: &Certificate) -> Result<(), QuorumError>;
        verify_body(header: &Header, body: &[u8]) -> Result<(), BodyError>;
        find_validator(state: &ValidatorState, public_key: &[u8]) -> Option<u16>;
        is_quorum(state: &ValidatorState, indices: &[u16]) -> bool;
        verify_manifest_signature(
            state: &ValidatorState, digest: &[u8; 32], signature: &ValidatorSignature
        ) -> Result<(), QuorumError>;
    }
}

fn verify_first_header(apply_suffix: fn(&mut Header, u64)) -> Result<(), ChainError> {
    let [chain, _] = common::build_chains(1, None);
    let mut batch = chain.build_batch(0..=0);
    batch.compact_headers = [&batch.compact_headers[..], &[0]].concat().into();
    let ledger = SuffixLedger { inner: chain.ledger, apply_suffix };
    verify_batch(&ledger, &ChainCursor::new(&ledger), &batch, |_| None).map(drop)
}

#[test]
fn conformance_suite_names_a_field_that_the_id_omits() {
    let check_suffix = |apply_suffix| {
        let [common::TestChain { ledger, mut records }, _] = common::build_chains(11, None);
        records.iter_mut().for_each(|record| record.header.compact.push(0));
        conformance::check_ledger(&SuffixLedger { inner: ledger, apply_suffix }, &records)
            .unwrap_err()
            .to_string()
    };
    assert_eq!(
        check_suffix(|header, suffix| header.body_length += suffix),
        "height 0: byte 44 of the compact header changes body_length, but not the block id"
    );
    assert!(check_suffix(|header, suffix| header.timestamp_ms += suffix).contains("changes timestamp_ms"));
}

#[test]
fn ledger_is_refused_if_its_id_omits_a_field_and_no_peer_is_blamed() {
    assert_eq!(verify_first_header(|_, _| {}), Ok(()));
    let error = verify_first_header(|header, suffix| header.body_length += suffix).unwrap_err();
    assert_eq!(error, ChainError::UnboundField { field: "body_length" });
    assert!(!error.is_proven_lie());
    let result = verify_first_header(|header, suffix| header.timestamp_ms += suffix);
    assert_eq!(result, Err(ChainError::UnboundField { field: "timestamp_ms" }));
}
