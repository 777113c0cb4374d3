//! Challenges holders with the bodies of an archive, before that is deleted.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use cistern_code::BufferPool;
use cistern_code::certificates::get_interval;
use cistern_ledger::VerifiedBody;

use super::certificates::{check_last_interval, list_certified_heights};
use super::challenger::Challenger;
use super::network::{sync_all_headers, sync_headers};
use super::tracker::Tracker;
use super::{BATCH_EPOCH_COUNT, CheckConfig, CheckError, CheckProgress, CheckReport, create_runtime};
use crate::directory::open_reader_directory;
use crate::encoding::compare_samples;
use crate::import::{ArchiveReader, BlockRun, ImportError, ImportInput, Spool};

/// The epochs of a pipe wait on disk until they are proven, so a batch has only this many.
const PIPE_BATCH_EPOCH_COUNT: u64 = 4;

/// The result of [`check_archive`].
#[derive(Clone, Debug)]
pub struct ArchiveReport {
    /// The sealed epochs that the archive has whole.
    pub check: CheckReport,
    /// The first block of those whose certificate is not known to be saved. It is sought only once all epochs are.
    pub unsaved_certificate_height: Option<u64>,
    /// The archive's blocks after its last whole epoch, if the check has come to them.
    pub unsealed_heights: Range<u64>,
    /// The certificates that were read and are outside the schedule, which the network does not keep.
    pub unscheduled_certificate_count: u64,
}

/// Checks the epochs of `inputs`, which are block streams in chain order. They must start at or before the range.
///
/// It blocks, and must not be called from within a tokio runtime. It never changes its inputs.
pub fn check_archive(
    config: &CheckConfig,
    inputs: Vec<ImportInput>,
    mut report_progress: impl FnMut(CheckProgress),
) -> Result<ArchiveReport, CheckError> {
    let (node, runtime, pool) = (&config.node, create_runtime()?, BufferPool::new());
    node.validate()?;
    // The archive may end below the pin. If it does not, it needs no header of the peers.
    let mut sync_error = None;
    if config.epochs.start > 0 || node.genesis.get_declarations().pin.is_some() {
        match runtime.block_on(sync_headers(config, config.epochs.start)) {
            Err(error @ CheckError::MissingHeaders(_)) if config.epochs.start == 0 => {
                sync_error = Some(error)
            }
            result => result?,
        }
    }
    // A pin may abandon a branch, whose nodes only the headers at their tips tell from holders.
    if node.genesis.get_declarations().pin.is_some() && sync_error.is_none() {
        runtime.block_on(sync_all_headers(config))?;
    }
    let mut convert_error =
        |error: ImportError| sync_error.take_if(|_| error.is_unlinked()).unwrap_or(error.into());
    let store = Arc::new(open_reader_directory(&node.data_directory, &node.genesis)?);
    let mut tracker = Tracker::load(config, true, &mut report_progress);
    let mut challenger = runtime.block_on(async { Challenger::new(node, &store) })?;
    let is_file = |input: &ImportInput| matches!(input, ImportInput::Path(path) if path.is_file());
    let batch_count = if inputs.iter().all(is_file) { BATCH_EPOCH_COUNT } else { PIPE_BATCH_EPOCH_COUNT };
    let mut reader =
        ArchiveReader::new(&node.genesis, &store, inputs, Spool::new(node.data_directory.clone(), 0));
    let (mut end_height, mut has_ended) = (0, false);
    while !has_ended && !tracker.has_given_up() && tracker.get_epochs().end < config.epochs.end {
        let first_epoch = tracker.get_epochs().end;
        let mut runs = BTreeMap::<u64, BlockRun>::new();
        while tracker.get_epochs().end < config.epochs.end.min(first_epoch.saturating_add(batch_count)) {
            let Some(run) = reader.next().transpose().map_err(&mut convert_error)? else {
                has_ended = true;
                break;
            };
            end_height = end_height.max(run.get_heights().end);
            let next_epoch = tracker.get_epochs().end;
            match run.epoch.filter(|epoch| epoch.get_heights() == run.get_heights()) {
                Some(epoch) if epoch.index > next_epoch => return Err(CheckError::MissingEpoch(next_epoch)),
                Some(epoch) if epoch.index == next_epoch => {
                    tracker.extend_epochs(next_epoch + 1, &store);
                    runs.insert(next_epoch, run);
                }
                _ => {}
            }
        }
        let epochs = first_epoch..tracker.get_epochs().end;
        runtime.block_on(challenger.prove_epochs(epochs, &mut tracker, |epoch, layout, samples| {
            let bodies = runs[&epoch].read_bodies(&node.genesis, &store, &pool);
            Ok(compare_samples::<_, ImportError>(
                layout,
                samples,
                node.get_decode_budget_bytes(),
                &pool,
                bodies.map(|body| body.map(VerifiedBody::into_bytes)),
                runs[&epoch].create_range_reader(),
            )?)
        }))?;
    }
    let heights = tracker.get_heights();
    let uncertified_heights = reader.get_uncertified_heights();
    let end_height = if uncertified_heights.is_empty() { end_height } else { uncertified_heights.end };
    let unscheduled_certificate_count = reader.get_unscheduled_count();
    let mut unsaved_certificate_height = None;
    if !heights.is_empty() && tracker.find_unsaved_epoch(&tracker.get_epochs()).is_none() {
        let mut certified_heights = list_certified_heights(&store, heights.clone());
        let search =
            challenger.find_unsaved_certificate(&store, certified_heights.clone(), config.stall_timeout);
        unsaved_certificate_height = runtime.block_on(search);
        if let Some(interval) = unsaved_certificate_height.map(get_interval)
            && interval == get_interval(store.get_next_height())
        {
            // The node that syncs the headers opens the same directory.
            drop((reader, challenger));
            drop(store);
            unsaved_certificate_height =
                runtime.block_on(check_last_interval(config, certified_heights.split_off(&interval)))?;
        }
    }
    Ok(ArchiveReport {
        check: tracker.finish()?,
        unsaved_certificate_height,
        unsealed_heights: heights.end..if has_ended { end_height } else { heights.end },
        unscheduled_certificate_count,
    })
}
