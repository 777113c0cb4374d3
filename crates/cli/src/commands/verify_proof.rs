//! `cistern verify-proof`.

use std::fs::File;
use std::io::{self, Read};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use cistern_ledger::verify_proof_chunks;

use super::{write_output, write_report};
use crate::genesis::read_genesis;
use crate::paths::create_path_parser;

const CHUNK_BYTES: u64 = 1 << 20;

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
    let describe_read_error = || format!("cannot read {name}");
    let mut reader: Box<dyn Read> = match options.proof.as_os_str() == "-" {
        true => Box::new(io::stdin()),
        false => Box::new(File::open(&options.proof).with_context(describe_read_error)?),
    };
    let mut read_result = Ok(0);
    let chunks = std::iter::from_fn(|| {
        let mut chunk = Vec::new();
        read_result = reader.by_ref().take(CHUNK_BYTES).read_to_end(&mut chunk);
        matches!(read_result, Ok(1..)).then(|| chunk.into())
    });
    let result = verify_proof_chunks(&*ledger, chunks);
    read_result.with_context(describe_read_error)?;
    let record = result.with_context(|| format!("{name} is not a valid proof"))?;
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
