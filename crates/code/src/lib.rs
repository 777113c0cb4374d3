//! Epoch layout, droplet graph, encoder, planner and verified decoder of Cistern.
//!
//! The crate does no I/O and reads no clock or entropy. `docs/coding.md` specifies the formats.

mod buffer;
mod builder;
mod bulk;
pub mod certificates;
mod decoder;
mod droplet;
mod encoder;
mod epoch;
mod epoch_headers;
mod event;
mod graph;
mod hasher;
mod layout;
mod loss;
mod manifest;
mod packing;
mod parameters;
mod peel;
mod prng;
mod proven;
mod sample;
mod soliton;
mod solve;
pub mod statement;
mod symbol;
mod thread_pool;
mod xor;

pub use buffer::{Buffer, BufferPool};
pub use builder::{DropletSampler, ProvenBody, SymbolBuilder};
pub use decoder::{Decoder, KnownSymbol, SpillStorage, SpilledPayload};
pub use droplet::{
    DegreeClass, DropletId, SLICE_DROPLET_COUNT, SPARSE_SLOT_COUNT, SliceId, SourceId, SymbolIndex,
    VerifiedDroplet,
};
pub use encoder::{MAX_STREAMED_DROPLETS, MissingSymbolsError, SliceEncoder};
pub use epoch::{EpochSealer, EpochSummary};
pub use epoch_headers::HeaderReader;
pub use event::{DecodeEvent, Offer, SolveResult};
pub use graph::DropletGraph;
pub use hasher::SliceHasher;
pub use layout::{EpochLayout, LayoutError, Piece};
pub use loss::LossSearch;
pub use manifest::{
    Commitment, DROPLET_HASHES_BYTES, IncompleteEpochError, MAX_MANIFEST_BYTES, Manifest, ManifestError,
    SLICE_HASH_BYTES, SliceVerifier, VerifiedManifest, compute_slice_hashes, hash_droplets,
};
pub use packing::get_max_symbol_bytes;
pub use parameters::{
    COPYABLE_CERTIFICATE_BUDGET, CodingError, DEFAULT_CERTIFICATE_BUDGET, MAX_FITTED_SYMBOL_COUNT,
    MIN_MEAN_BLOCK_BYTES, ManifestSizeError, STORAGE_CAP_PER_MILLE, StorageCapError, check_manifest_size,
    check_storage_cap, fit_coding, get_certificate_budget, get_max_certificate_budget,
    get_promised_block_bytes, validate_coding,
};
pub use peel::{DropletIndex, PeelGraph, Plan, PlanStep};
pub use proven::ProvenDroplet;
pub use sample::DropletSample;
pub use symbol::{SymbolVerifier, VerifiedSymbol};
pub use thread_pool::prepare_thread_pool;
pub use xor::xor_into;
