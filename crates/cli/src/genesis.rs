//! Reads the genesis file, of a built-in ledger or of the one that an embedding program supplies.

use std::path::Path;
use std::sync::OnceLock;

use anyhow::{Context, Result};
use bytesize::ByteSize;
use cistern_ledger::Genesis;

use crate::input::read_text_file;

/// The largest set of validators, 65,535 keys, takes under 5 MiB.
pub(crate) const MAX_GENESIS_SIZE: ByteSize = ByteSize::mib(8);

/// Turns the text of a genesis file into a network's definition.
pub type GenesisParser = fn(&str) -> Result<Genesis>;

static PARSER: OnceLock<GenesisParser> = OnceLock::new();

/// Makes every command of this process read `--genesis` with `parser` instead of that of the built-in ledgers.
///
/// # Panics
/// If it is called twice, or after a command has read a genesis file.
pub fn set_genesis_parser(parser: GenesisParser) {
    assert!(PARSER.set(parser).is_ok(), "the genesis parser is already chosen");
}

fn parse_built_in(text: &str) -> Result<Genesis> {
    match cistern_cometbft::GenesisFile::parse(text)? {
        Some(file) => Ok(file.build_genesis()?),
        None => Ok(Genesis::parse(text)?),
    }
}

pub(crate) fn read_genesis_text(path: &Path) -> Result<String> {
    read_text_file(path, MAX_GENESIS_SIZE)
        .with_context(|| format!("cannot read the genesis file {}", path.display()))
}

pub(crate) fn read_genesis(path: &Path) -> Result<Genesis> {
    let (text, parse) = (read_genesis_text(path)?, PARSER.get_or_init(|| parse_built_in));
    parse(&text)
        .inspect(crate::heights::set_offset)
        .with_context(|| format!("invalid genesis file {}", path.display()))
}
