//! Why a signer could not compute or sign an entry.

use std::io;

use cistern_code::LayoutError;
use cistern_code::statement::StatementError;
use cistern_ledger::FormatError;
use cistern_store::StoreError;

use crate::signing::KeyError;
use crate::stream_request::StreamError;

#[derive(Debug, thiserror::Error)]
pub(super) enum SignerError {
    #[error(transparent)]
    Key(#[from] KeyError),
    #[error(transparent)]
    Statement(#[from] StatementError),
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(transparent)]
    Layout(#[from] LayoutError),
    #[error(transparent)]
    Stream(#[from] StreamError),
    #[error(transparent)]
    Format(#[from] FormatError),
    #[error("cannot read the archive: {0}")]
    Archive(io::Error),
    #[error("the raw body at height {0} was pruned")]
    Pruned(u64),
}
