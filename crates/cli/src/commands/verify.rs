//! `cistern verify`.

use std::io::ErrorKind;

use anyhow::{Result, bail, ensure};
use cistern_store::file_system::{FileSystem, OsFileSystem};
use cistern_store::{IntegrityReport, Store};
use indicatif::MultiProgress;

use super::verify_history::{HistoryOptions, verify_history};
use super::write_report;
use crate::options::StoreSelection;

#[derive(Debug, clap::Args)]
pub(crate) struct VerifyOptions {
    #[command(flatten)]
    store: StoreSelection,

    /// Also remove what fails its checksum, so that the node fetches it again at its next start
    #[arg(long)]
    drop_damaged: bool,

    #[command(flatten)]
    history: HistoryOptions,
}

pub(crate) fn verify_data(options: VerifyOptions, progress_bars: &MultiProgress) -> Result<()> {
    let settings = options.store.load_options()?;
    if options.history.is_selected() {
        return verify_history(options.history, settings, progress_bars);
    }
    let (genesis, directory) = settings.load_genesis_and_directory()?;
    let (report, epoch_count, unlinked_pin) = {
        // A running node changes its files during the check, which would look like damage. Opening the store
        // reports every other reason for which the lock can fail.
        let lock = OsFileSystem::default().lock_directory(directory);
        if lock.as_ref().is_err_and(|error| error.kind() == ErrorKind::WouldBlock) {
            bail!("data directory {} is locked by another process; stop the node first", directory.display());
        }
        let store = Store::open_read_only(directory, &genesis)?;
        let mut report = store.check_integrity()?;
        // A reader keeps no slice.
        if cistern_node::internal::has_reader_mark(&store) {
            report.missing_slice_epochs.clear();
        }
        (report, store.get_epoch_count(), store.find_unlinked_pin().filter(|_| store.get_next_height() > 0))
    };
    write_report(&format_report(&report, epoch_count))?;
    cistern_node::internal::check_not_halted(&Store::open_read_only(directory, &genesis)?)?;
    if let Some(pin) = unlinked_pin {
        write_report(&format!(
            "unlinked: no headers lead to the pinned block {pin}, so these may be of an abandoned branch\n"
        ))?;
    }
    if options.drop_damaged && !report.damage.is_empty() {
        let store = Store::open(directory, &genesis)?;
        store.check_integrity()?;
        store.sync()?;
        bail!("{} had damaged data, which was dropped; the node fetches it again", directory.display());
    }
    ensure!(
        report.damage.is_empty(),
        "{} has damaged data; --drop-damaged makes the node fetch it again",
        directory.display()
    );
    ensure!(
        report.missing_slice_epochs.is_empty(),
        "{} lacks the slices of {} sealed epochs; the node fetches them when it runs",
        directory.display(),
        epoch_count - report.slice_count
    );
    Ok(())
}

fn format_report(report: &IntegrityReport, epoch_count: u64) -> String {
    let IntegrityReport { header_count, body_count, slice_count, missing_slice_epochs, damage } = report;
    let summary = format!(
        "intact: {header_count} headers, {body_count} raw blocks, slices of {slice_count} of {epoch_count} sealed epochs\n"
    );
    let missing_lines = missing_slice_epochs
        .iter()
        .map(|epochs| format!("missing: slices of epochs {} to {}\n", epochs.start, epochs.end - 1));
    let damage_lines = damage.iter().map(|damage| format!("damaged: {damage}\n"));
    std::iter::once(summary).chain(missing_lines).chain(damage_lines).collect()
}
