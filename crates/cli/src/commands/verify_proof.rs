//! `cistern verify-proof`.

use std::fs::File;
use std::io::{self, Read};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use cistern_ledger::verify_proof;

use super::write_output;
use crate::genesis::read_genesis;

/// The most bytes of a proof besides its body. That is over 40,000 handovers with 100 validators each.
const MAX_HEADER_BYTES: u64 = 320 << 20;

#[derive(Debug, clap::Args)]
pub(crate) struct ProofOptions {
    /// The genesis file
    #[arg(long, value_name = "FILE")]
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
    let max_bytes = ledger.get_max_block_bytes().saturating_add(MAX_HEADER_BYTES);
    let mut bytes = Vec::new();
    let result = if options.proof.as_os_str() == "-" {
        io::stdin().take(max_bytes).read_to_end(&mut bytes)
    } else {
        File::open(&options.proof).and_then(|file| file.take(max_bytes).read_to_end(&mut bytes))
    };
    let byte_count = result.with_context(|| format!("cannot read {name}"))?;
    ensure!((byte_count as u64) < max_bytes, "{name} reaches the limit of {max_bytes} bytes for a proof");
    let record =
        verify_proof(&*ledger, bytes.into()).with_context(|| format!("{name} is not a valid proof"))?;
    let (height, id) = (record.header.height, record.header.id);
    if let Some(expected_height) = options.height {
        ensure!(
            height == expected_height,
            "{name} proves height {height}; expected height {expected_height}"
        );
    }
    if options.body {
        return write_output(&record.body);
    }
    write_output(format!("valid: height {height}, block {id}, {} body bytes\n", record.body.len()).as_bytes())
}
