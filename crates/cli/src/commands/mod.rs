//! One module for each command that is more than a library call.

pub(crate) mod census;
pub(crate) mod certificate_schedule;
pub(crate) mod clear_fork;
pub(crate) mod cometbft;
pub(crate) mod coverage;
pub(crate) mod drain;
pub(crate) mod get;
pub(crate) mod import;
pub(crate) mod init;
pub(crate) mod node;
pub(crate) mod peers;
pub(crate) mod rebuild;
pub(crate) mod sign;
pub(crate) mod status;
pub(crate) mod verify;
mod verify_history;
pub(crate) mod verify_proof;

use std::io::{self, Write};

use anyhow::{Context, Result};

/// Writes `text` to standard output, with the chain's own heights.
pub(crate) fn write_report(text: &str) -> Result<()> {
    write_output(crate::heights::convert_text(text).as_bytes())
}

/// Writes `bytes` to standard output. Unlike `print!`, it returns an error if the reader has gone.
pub(crate) fn write_output(bytes: &[u8]) -> Result<()> {
    let mut output = io::stdout().lock();
    output.write_all(bytes).and_then(|()| output.flush()).context("cannot write to standard output")
}
