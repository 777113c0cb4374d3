//! Periodic work: a slow scrub that finds damage before a peer needs the data, a sync of the store, and the
//! detection of a disk that fails or returns.

mod unsaved;

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use cistern_code::SLICE_DROPLET_COUNT;
use cistern_code::certificates::{get_interval, get_interval_heights};
use cistern_protocol::{LocalError, Outcome};
use cistern_store::StoreError;

use self::unsaved::UnsavedScrub;
use super::Report;
use super::context::Context;
use crate::clock::read_clocks;
use crate::directory::has_reader_mark;
use crate::fork::find_misjudged_fork;
use crate::pending_copies::{extend_retry_delay, is_retry_due};
use crate::worker::Worker;

/// The least time between the scrubs of two epochs.
const SCRUB_INTERVAL: Duration = Duration::from_secs(5);

/// At this rate one pass over the 164 GB slice of a 14 TB chain takes 3.6 days.
const SCRUB_BYTES_PER_SECOND: u64 = 512 << 10;

/// For the unsaved bodies of a node that a ledger feeds, while the page cache has them. One pass over 2 GB takes 4 minutes.
const SUBMITTED_SCRUB_BYTES_PER_SECOND: u64 = 8 << 20;

/// Headers are checked once after each start, since damage hides all later blocks. 7 million take 7 minutes.
const HEADERS_PER_TICK: u64 = 16_384;

/// How long an open stream waits for the end of a fault of the store.
const REPAIR_TIMEOUT: Duration = Duration::from_secs(4);

/// Bounds the headers and bodies that a crash makes the node fetch again.
const SYNC_INTERVAL: Duration = Duration::from_secs(60);

/// How often the path of the data directory is checked. The other intervals are rounded up to it.
const TICK_INTERVAL: Duration = Duration::from_secs(1);

/// The time between attempts to read a file that was unreadable. Reading a bad sector can block a disk for seconds.
const RECOVERY_INTERVAL: Duration = Duration::from_secs(10);

/// Runs until the sender of `stop_signal` is dropped.
pub(super) fn run_maintenance(context: &Arc<Context>, chain_worker: &Worker, stop_signal: &Receiver<()>) {
    // A random start lets a node that restarts often cover every epoch too.
    let mut epoch = rand::random_range(0..=context.store.get_epoch_count());
    let mut scrub_at = Instant::now() + SCRUB_INTERVAL;
    let mut unsaved_scrub = UnsavedScrub::new(scrub_at);
    let mut sync_at = Instant::now() + SYNC_INTERVAL;
    let (mut recover_at, mut healthy_at) = (Instant::now(), Instant::now());
    let mut unchecked_heights = (0..context.store.get_next_height()).step_by(HEADERS_PER_TICK as usize);
    let is_reader = has_reader_mark(&context.store);
    while stop_signal.recv_timeout(TICK_INTERVAL) == Err(RecvTimeoutError::Timeout) {
        initialize_covering_mount(context, false);
        let is_recovery_due = Instant::now() >= recover_at;
        let result =
            if is_recovery_due { context.store.probe_directory() } else { context.store.check_directory() };
        if is_reader {
            forget_lost_certificates(context);
        }
        context.publish_changes();
        if context.store.find_fault().is_none() && context.find_lost_certificate(0..u64::MAX).is_none() {
            healthy_at = Instant::now();
        } else if healthy_at.elapsed() >= REPAIR_TIMEOUT {
            context.send_report(Report::LastingFault);
        }
        match result {
            Ok(()) => {}
            Err(error @ StoreError::DirectoryDetached { .. }) => {
                return context.send_report(Report::StoreDetached(error));
            }
            Err(error) => {
                context.report_outcome(Outcome::LocalFault(LocalError(error.to_string())));
                continue;
            }
        }
        review_retired_fork(context, chain_worker);
        context.report_archive_fault(is_recovery_due);
        if is_retry_due(&context.store) {
            return stop_for_pending_copy(context);
        }
        context.store.recheck_refused_write();
        if let Some(height) = unchecked_heights.next() {
            context.finish_background_task(
                "scrub",
                context.store.scrub_headers(height..height + HEADERS_PER_TICK),
            );
        }
        if let Some(start_scrub) = &*context.output_scrub.lock() {
            start_scrub(context);
        }
        if is_recovery_due {
            context.finish_background_task("recovery of unreadable files", context.store.recover_files());
            recover_at = Instant::now() + RECOVERY_INTERVAL;
        }
        let has_submissions = context.has_submissions.load(Ordering::Relaxed);
        let bytes_per_second =
            if has_submissions { SUBMITTED_SCRUB_BYTES_PER_SECOND } else { SCRUB_BYTES_PER_SECOND };
        let result = unsaved_scrub.scrub_bodies(
            &context.store,
            &context.pool,
            Instant::now(),
            bytes_per_second,
            has_submissions,
        );
        context.finish_background_task("scrub", result);
        if Instant::now() >= sync_at || context.store.has_unsaved_losses() {
            context.finish_background_task("periodic sync", context.store.sync());
            sync_at = Instant::now() + SYNC_INTERVAL;
        }
        if Instant::now() >= scrub_at {
            context.finish_background_task("scrub", context.store.scrub_epoch(epoch));
            let read_time =
                Duration::from_secs(estimate_stored_bytes(context, epoch) / SCRUB_BYTES_PER_SECOND);
            scrub_at = Instant::now() + SCRUB_INTERVAL.max(read_time);
            // The index after the last sealed epoch names the unsealed tail.
            epoch = (epoch + 1) % (context.store.get_epoch_count() + 1);
        }
    }
    // No later process can reach a directory that a mount has hidden since the last tick.
    if !initialize_covering_mount(context, true) {
        context.send_report(Report::StoreDetached(context.store.create_detached_error(true)));
    } else if let Err(error @ StoreError::DirectoryDetached { hidden: Some(_), .. }) =
        context.store.check_directory()
    {
        context.send_report(Report::StoreDetached(error));
    }
}

/// Halts the node if the clock has stepped back into the trusting period of the stored fork's validators.
fn review_retired_fork(context: &Arc<Context>, chain_worker: &Worker) {
    if context.fork_review.record_time(read_clocks(0).unix_ms) {
        context.spawn_task(chain_worker, |context| {
            if let Some(fork) = find_misjudged_fork(&*context.genesis.ledger, &context.store) {
                context.send_report(Report::Halted(fork.record_evidence(&context.store), fork.held_headers));
            }
        });
    }
}

/// A reader fetches a certificate when a read needs it, and nobody counts on its copies.
fn forget_lost_certificates(context: &Context) {
    let mut first_height = 0;
    while let Some(height) = context.store.find_lost_certificate(first_height..u64::MAX) {
        first_height = get_interval_heights(get_interval(height)).end;
        context.store.forget_lost_certificates(height..first_height);
    }
}

/// The copy runs once the node has stopped, as after the mount itself.
fn stop_for_pending_copy(context: &Context) {
    let directory = context.store.get_directory_path().to_owned();
    tracing::info!("stopping to repeat the copy of the hidden blocks to {}", directory.display());
    extend_retry_delay(&directory);
    let durable_header_count = context.store.get_durable_header_count();
    let error = StoreError::DirectoryDetached { directory, durable_header_count, hidden: None };
    context.send_report(Report::StoreDetached(error));
}

/// Returns `false` if a mount covers the directory, and no data directory can be created on it.
fn initialize_covering_mount(context: &Context, is_stopping: bool) -> bool {
    (context.store.initialize_covering_mount(is_stopping))
        .inspect_err(|error| {
            tracing::warn!("a mount hides confirmed blocks, and they cannot be copied to it: {error}")
        })
        .is_ok()
}

fn estimate_stored_bytes(context: &Context, epoch: u64) -> u64 {
    let (store, coding) = (&context.store, &context.genesis.coding);
    match store.get_epoch(epoch) {
        Some(summary) if store.get_raw_heights().overlaps(&summary.get_heights()) => summary.body_bytes,
        Some(summary) => summary.body_bytes / u64::from(coding.symbol_count) * u64::from(SLICE_DROPLET_COUNT),
        None => store.get_usage().raw_bytes.min(coding.epoch_bytes),
    }
}
