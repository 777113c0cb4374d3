//! Stores any CometBFT chain in Cistern. `docs/cometbft.md` is the guide.
//!
//! A [`GenesisFile`] builds the [`Ledger`](cistern_ledger::Ledger). A [`Converter`] turns the blocks of a [`Source`], such as
//! an [`RpcClient`], into records. [`rpc::serve_rpc`] answers CometBFT's RPC from a node.

mod backoff;
mod certificate;
mod client;
mod convert;
mod genesis;
mod header;
mod json;
mod ledger;
mod merkle;
mod parts;
mod resolver;
pub mod rpc;
mod test_chain;
mod transition;
mod validators;

pub use backoff::Backoff;
pub use client::RpcClient;
pub use convert::{Converter, Source, SourceError, compute_block_id};
pub use genesis::{GenesisError, GenesisFile, GenesisOptions, GenesisValidator, LEDGER_NAME};
pub use json::{decode_block, encode_block};
pub use resolver::FallbackResolver;
pub use tendermint_proto::v0_38::types as proto;
pub use test_chain::ChainBuilder;
pub use validators::{Validator, ValidatorSet};
