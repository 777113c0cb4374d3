//! The [`Ledger`] trait, the built-in ledgers and block streams of Cistern. This crate does no I/O.
//!
//! [`Genesis::parse`] selects a ledger. Headers arrive as a [`HeaderBatch`] (from peers) or in
//! [`Record`]s (from block streams), and become [`VerifiedHeaders`] through [`verify_batch`],
//! [`verify_records`] or a [`ChainVerifier`]. Bodies become [`VerifiedBody`]s against those headers.

mod batch;
mod block;
mod chain;
pub mod conformance;
mod declarations;
mod error;
mod genesis;
mod height_offset;
mod ledger;
mod pin_link;
mod proof;
mod proof_input;
mod public_key;
mod quorum;
pub mod reference;
pub mod rotating;
pub mod standard;
mod stream;
mod test_chain;

pub use batch::{HeaderBatch, verify_batch, verify_records};
pub use block::{BlockId, Certificate, ChainId, CompactHeader, Header, Record, VerifiedBody};
pub use chain::{CHECKPOINT_INTERVAL, ChainCursor, ChainVerifier, VerifiedCertificate, VerifiedHeaders};
pub use declarations::*;
pub use error::{BodyError, ChainError, FormatError, QuorumError};
pub use genesis::{CodingParameters, Genesis, GenesisError, GenesisFile};
pub use height_offset::{BelowFirstHeight, HeightOffset};
pub use ledger::{
    Ledger, Validator, ValidatorSignature, ValidatorState, allows_handovers, check_range,
    get_readiness_interval_ms,
};
pub use pin_link::{MAX_PIN_LINK_HEADER_COUNT, encode_pin_link_start, get_pin_link_heights};
pub use proof::{ProofError, encode_proof_prefix, encode_proof_start, verify_proof, verify_proof_chunks};
pub use quorum::{ValidatorKey, ValidatorSetError};
pub use stream::{Parsed, RecordParser, RecordPrefix, parse_record, write_record};
pub use test_chain::ChainParameters;
