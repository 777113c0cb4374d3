//! The parsers of the store's files accept any bytes without a panic, also behind a valid checksum.
#![no_main]

use cistern_fuzz::CHAINS;
use cistern_store::format::{
    FrameHeader, HeaderSegment, HeaderTip, Preamble, SliceIndex, encode_record, parse_record,
};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let default_preamble = Preamble { kind: 1, version: 1, network_tag: 0, index: 0 };
    let preamble = Preamble::parse(bytes).unwrap_or(default_preamble);
    _ = (FrameHeader::parse(bytes, &preamble), parse_record(bytes, &preamble));
    assert_eq!(parse_record(&encode_record(&preamble, bytes), &preamble), Ok(bytes));

    _ = (HeaderTip::parse(bytes), SliceIndex::parse(bytes));
    if let Ok(segment) = HeaderSegment::parse(bytes) {
        for chain in &*CHAINS {
            _ = segment.expand_headers(&*chain.genesis.ledger);
        }
    }
});
