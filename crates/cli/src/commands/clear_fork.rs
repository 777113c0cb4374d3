//! `cistern clear-fork`.

use anyhow::Result;
use cistern_ledger::BlockPin;
use cistern_node::internal::{ClearedHalt, clear_halt};
use cistern_store::Store;

use super::write_report;
use crate::options::StoreSelection;

#[derive(Debug, clap::Args)]
pub(crate) struct ClearForkOptions {
    #[command(flatten)]
    selection: StoreSelection,

    /// The block that the chain must contain [default: the held block at the conflict]
    #[arg(long, value_name = "HEIGHT:ID")]
    pin: Option<BlockPin>,
}

pub(crate) fn clear_fork(options: ClearForkOptions) -> Result<()> {
    let settings = options.selection.load_options()?;
    let (genesis, directory) = settings.load_genesis_and_directory()?;
    let height = crate::heights::parse_height("pin", options.pin.map(|pin| pin.height))?;
    let pin = options.pin.zip(height).map(|(pin, height)| BlockPin { height, ..pin });
    // A writable store would create a misspelled directory.
    Store::open_read_only(directory, &genesis)?;
    let ClearedHalt { pin, evidence_path } = clear_halt(&Store::open(directory, &genesis)?, pin)?;
    let mut report = pin.map(|pin| format!("pinned block {pin}\n")).unwrap_or_default();
    match evidence_path {
        Some(path) => report += &format!("cleared; the evidence is kept in {}\n", path.display()),
        None if pin.is_none() => report = format!("{} is not halted\n", directory.display()),
        None => {}
    }
    write_report(&report)
}
