//! `cistern verify-proof`.

use std::fs::File;
use std::io;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use cistern_ledger::verify_proof;

use super::{write_output, write_report};
use crate::genesis::read_genesis;
use crate::input::read_bytes;
use crate::paths::create_path_parser;

/// The most bytes of a proof besides its body. That is over 40,000 handovers with 100 validators each.
const MAX_HEADER_SIZE: ByteSize = ByteSize::mib(320);

#[derive(Debug, clap::Args)]
pub(crate) struct ProofOptions {
    /// The genesis file
    #[arg(long, value_name = "FILE", value_parser = create_path_parser())]
    genesis: PathBuf,

    /// Fail unless the proof is that of this height
    #[arg(long, value_name = "HEIGHT")]
    height: Option<u64>,

    /// Write the verified body to standard output, instead of the block's height and id
    #[arg(long)]
    body: bool,

    /// The output of `cistern get --proof`, or - for standard input
    #[arg(value_name = "FILE")]
    proof: PathBuf,
}

pub(crate) fn verify_proof_file(options: &ProofOptions) -> Result<()> {
    let (ledger, name) = (read_genesis(&options.genesis)?.ledger, options.proof.display());
    let max_size = MAX_HEADER_SIZE + ByteSize(ledger.get_max_block_bytes());
    let result = if options.proof.as_os_str() == "-" {
        read_bytes(io::stdin(), max_size)
    } else {
        File::open(&options.proof).and_then(|file| read_bytes(file, max_size))
    };
    let bytes = result.with_context(|| format!("cannot read {name}"))?;
    let record =
        verify_proof(&*ledger, bytes.into()).with_context(|| format!("{name} is not a valid proof"))?;
    let (height, id) = (record.header.height, record.header.id);
    if let Some(expected_height) = crate::heights::parse_height("height", options.height)? {
        ensure!(
            height == expected_height,
            "{name} proves height {height}; expected height {expected_height}"
        );
    }
    if options.body {
        return write_output(&record.body);
    }
    write_report(&format!("valid: height {height}, block {id}, {} body bytes\n", record.body.len()))
}
