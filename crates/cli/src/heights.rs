//! Converts the heights of flags and of messages, for a chain whose first height is not 0.

use std::sync::atomic::{AtomicU64, Ordering};

use cistern_ledger::{Genesis, HeightOffset};

use crate::UsageError;

/// The offset of the genesis file that the command has read. A command without one shows the API's heights unchanged.
static OFFSET: AtomicU64 = AtomicU64::new(0);

pub(crate) fn set_offset(genesis: &Genesis) {
    OFFSET.store(genesis.ledger.get_first_height(), Ordering::Relaxed);
}

pub(crate) fn get_offset() -> HeightOffset {
    HeightOffset(OFFSET.load(Ordering::Relaxed))
}

/// Converts the value of the flag `--NAME`. The command must have read its genesis file.
pub(crate) fn parse_height(name: &str, chain_height: Option<u64>) -> Result<Option<u64>, UsageError> {
    let result = chain_height.map(|chain_height| get_offset().to_height(chain_height)).transpose();
    result.map_err(|error| UsageError(format!("invalid --{name}: {error}")))
}

/// Converts the heights in a log line, an error or a report.
pub(crate) fn convert_text(text: &str) -> String {
    match get_offset() {
        HeightOffset(0) => text.to_owned(),
        // On a terminal, these styles separate the name of a log field from its value.
        offset => offset.convert_text(&text.replace("\x1b[3m", "").replace("\x1b[0m\x1b[2m=\x1b[0m", "=")),
    }
}
