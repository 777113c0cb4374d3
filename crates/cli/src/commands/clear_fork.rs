//! `cistern clear-fork`.

use anyhow::{Context, Result};
use cistern_node::internal::clear_evidence;
use cistern_store::Store;

use super::write_output;
use crate::options::StoreSelection;

pub(crate) fn clear_fork(selection: StoreSelection) -> Result<()> {
    let settings = selection.load_options()?;
    let (genesis, directory) = settings.load_genesis_and_directory()?;
    // A writable store would create a misspelled directory.
    Store::open_read_only(directory, &genesis)?;
    let cleared_path = clear_evidence(&Store::open(directory, &genesis)?)
        .with_context(|| format!("cannot clear the fork evidence in {}", directory.display()))?;
    let report = match cleared_path {
        Some(path) => format!("cleared; the evidence is kept in {}\n", path.display()),
        None => format!("{} is not halted\n", directory.display()),
    };
    write_output(report.as_bytes())
}
