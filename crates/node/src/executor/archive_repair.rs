//! Restores damaged headers and missing certificates from the files of the archive. No peer may have them yet.

use std::error::Error;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, TryRecvError};
use std::time::{Duration, Instant};

use cistern_code::certificates::{get_interval, get_interval_heights};
use cistern_ledger::RecordPrefix;
use rangemap::RangeSet;

use super::chain;
use super::context::Context;
use crate::archive::{Archive, LONG_READ_TIMEOUT};
use crate::import::{CertificateSearch, build_chain_batch};
use crate::worker::Worker;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// While the same data is missing, the delay between attempts doubles up to this.
const MAX_RETRY_DELAY: Duration = Duration::from_mins(10);
/// The headers below an anchor that one step reads.
const HEADERS_PER_STEP: u64 = 1024;

type RepairResult<T = ()> = Result<T, Box<dyn Error + Send + Sync>>;

pub(super) struct ArchiveRepair<'a> {
    pub(super) context: &'a Arc<Context>,
    pub(super) archive: &'a Archive,
    pub(super) chain_worker: &'a Worker,
    pub(super) stop_signal: Receiver<()>,
}

impl ArchiveRepair<'_> {
    /// Runs until the sender of `stop_signal` is dropped.
    pub(super) fn run(&self) {
        let (context, heights) = (self.context, self.archive.files.list_heights());
        let end_height = heights.last().map_or(0, |heights| heights.end);
        let find_losses = || {
            let header_height =
                context.store.get_damaged_header_heights().first().map(|heights| heights.start);
            let anchor_height = header_height.and(context.store.find_anchor_height());
            (header_height, anchor_height, context.find_needed_certificate(end_height))
        };
        let (mut last_losses, mut retry_at, mut delay) = (find_losses(), Instant::now(), POLL_INTERVAL);
        while self.stop_signal.recv_timeout(POLL_INTERVAL) == Err(RecvTimeoutError::Timeout) {
            while !self.is_stopping() {
                let losses @ (header_height, anchor_height, certificate_height) = find_losses();
                if std::mem::replace(&mut last_losses, losses) != losses {
                    delay = POLL_INTERVAL;
                } else if Instant::now() < retry_at {
                    break;
                }
                let result = match (header_height, certificate_height) {
                    (Some(height), _) if heights.contains(&height) => {
                        self.restore_headers(height, anchor_height)
                    }
                    (_, Some(height)) => self.restore_certificates(height, &heights),
                    _ => break,
                };
                if let Err(error) = result {
                    tracing::warn!("cannot restore data from the archive: {error}");
                }
                delay = (2 * delay).min(MAX_RETRY_DELAY);
                retry_at = Instant::now() + delay;
            }
        }
    }

    fn is_stopping(&self) -> bool {
        self.stop_signal.try_recv() != Err(TryRecvError::Empty)
    }

    fn read_prefix(&self, height: u64) -> RepairResult<RecordPrefix> {
        Ok(self.archive.files.read_with_timeout(height, LONG_READ_TIMEOUT, move |files| {
            files.read_unchecked_prefix(height)
        })??)
    }

    /// Stores the headers from `damaged_height` on, or lowers an anchor that is too far from it, as header sync does.
    fn restore_headers(&self, damaged_height: u64, anchor_height: Option<u64>) -> RepairResult {
        let heights = self.archive.files.list_heights();
        let end_height = heights.get(&damaged_height).map_or(damaged_height + 1, |heights| heights.end);
        let last_height = anchor_height.unwrap_or(damaged_height).clamp(damaged_height, end_height - 1);
        let mut prefixes = Vec::new();
        for height in damaged_height.max(last_height.saturating_sub(HEADERS_PER_STEP))..end_height {
            if self.is_stopping() {
                return Ok(());
            }
            let prefix = self.read_prefix(height)?;
            let is_last = height >= last_height && prefix.certificate.is_some();
            prefixes.push(prefix);
            if is_last {
                break;
            }
        }
        let batch = build_chain_batch(&*self.context.genesis.ledger, prefixes.iter())?;
        let (sender, receiver) = mpsc::channel();
        self.context.spawn_task(self.chain_worker, move |context| {
            let result = chain::append_batch(context, &batch).map_err(|error| error.to_string());
            context.publish_changes();
            _ = sender.send(result);
        });
        Ok(receiver.recv()??)
    }

    /// Restores what the intervals from that of `first_height` on lack of `heights`, and returns the first error.
    fn restore_certificates(&self, first_height: u64, heights: &RangeSet<u64>) -> RepairResult {
        let end_interval = heights.last().map_or(0, |heights| get_interval(heights.end - 1) + 1);
        let intervals = (get_interval(first_height)..end_interval).take_while(|_| !self.is_stopping());
        let mut search = self.archive.files.create_certificate_search();
        intervals
            .map(|interval| self.restore_interval(interval, heights, &mut search))
            .fold(Ok(()), Result::and)
    }

    fn restore_interval(
        &self,
        interval: u64,
        heights: &RangeSet<u64>,
        search: &mut CertificateSearch,
    ) -> RepairResult {
        let Context { store, genesis, .. } = &**self.context;
        let interval_heights = get_interval_heights(interval);
        let is_lost = store.find_lost_certificate(interval_heights.clone()).is_some();
        if !is_lost
            && (!self.context.has_schedule() || self.context.list_missing_heights(interval).is_empty())
        {
            return Ok(());
        }
        let (raw_heights, mut certificates) = (store.get_interval_summary(interval).raw_heights, Vec::new());
        let is_needed = |height: &u64| {
            heights.contains(height)
                && !raw_heights.contains(*height)
                && genesis.get_declarations().requires_certificate(*height)
        };
        for height in interval_heights.skip(1).filter(is_needed) {
            let RecordPrefix { header, mut certificate, .. } = self.read_prefix(height)?;
            if certificate.is_none() {
                let files = &self.archive.files;
                certificate = files.find_overlapping_certificate(search, &header, || self.is_stopping())?;
            }
            match certificate {
                Some(certificate) => certificates.push((height, certificate)),
                None if self.is_stopping() => return Ok(()),
                None if self.context.has_schedule() => {
                    return Err(
                        format!("its record of height {height} lacks the scheduled certificate").into()
                    );
                }
                None => {}
            }
        }
        let result =
            store.verify_certificates(&certificates).and_then(|verified| store.write_certificates(&verified));
        Ok(self.context.finish_job(result).map(drop)?)
    }
}
