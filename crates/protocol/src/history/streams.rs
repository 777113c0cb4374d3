//! Delivery of blocks to consumers, each as a gapless run in chain order.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use super::availability::{FetchState, UnavailableWatch};
use super::certificates::{CertificateWait, Certificates};
use super::fault_watch::FaultWatch;
use super::reads::Reads;
use super::rebuild::{MAX_OPEN_EPOCHS, Rebuild};
use super::slices::SliceKeeper;
use crate::peers::Peering;
use crate::state::fetcher::Fetcher;
use crate::state::local::LocalChain;
use crate::state::node::NodeState;
use crate::wire::event::Action;
use crate::wire::event::Actions;
use crate::wire::ids::StreamId;
use crate::wire::job::{BlockOrigin, Job, LocalError, OutputNeeds};
use crate::wire::read_job::SymbolMap;

/// The typical size of one delivery from memory, which is all that a stuck consumer can keep allocated.
pub(super) const CHUNK_BYTES: u64 = 4 << 20;
/// A consumer that takes longer for one delivery, its failed attempts included, counts as slow until the end of that epoch.
const SLOW_DELIVERY_TIME: Duration = Duration::from_secs(2);
/// The output takes up to a whole epoch in one delivery, and has the time for that at this rate in addition.
const MIN_OUTPUT_BYTES_PER_S: f64 = 10e6;
/// A stream that needs at most one block, or one part in this many of an epoch's blocks, does not rebuild it.
const PARTIAL_READ_DIVISOR: u64 = 3;
/// It does rebuild it if a partial read finds that those blocks lie in over one part in this many of the symbols.
const LARGE_PORTION_DIVISOR: u64 = 3;

/// What one stream needs of the sealed epochs.
#[derive(Debug)]
pub(crate) struct StreamWindow {
    pub(crate) is_output: bool,
    /// The epoch of the next block.
    pub(crate) next_epoch: u64,
    /// The next epochs of which it needs enough to rebuild them whole. They may start after `next_epoch`.
    pub(crate) whole_epochs: Range<u64>,
    /// The blocks of its next delivery, unless one is under way.
    pub(crate) chunk: Option<Range<u64>>,
    pub(crate) is_slow: bool,
    /// Whether it needs only a few blocks, all in `next_epoch`.
    pub(crate) is_read: bool,
    /// Whether a partial read of `next_epoch` has failed.
    pub(crate) needs_rebuild: bool,
    /// When it failed. `Duration::MAX` once the next block is reported unavailable, so that no other stream waits for it.
    pub(crate) failed_at: Duration,
}

#[derive(Debug, Default)]
struct Stream {
    /// The heights that are not delivered yet.
    heights: Range<u64>,
    /// The start time and the origin of the delivery under way.
    delivery: Option<(Duration, BlockOrigin)>,
    delivery_end_height: u64,
    unverified_bytes: u64,
    refusal: Option<(u64, String)>,
    /// The blocks whose certificates the scan of an output file needs, and those of them that it still awaits.
    scan_heights: Range<u64>,
    awaited_scan_heights: Range<u64>,
    certificate_wait: Option<CertificateWait>,
    /// Whether its next block is unavailable for lack of a certificate. It holds no epoch then, so that the node keeps
    /// storing and pruning.
    is_refused: bool,
    slow_epoch: Option<u64>,
    unreadable_epoch: Option<u64>,
    unreadable_since: Duration,
    /// An epoch of which it needs few blocks, but many bytes.
    large_portion_epoch: Option<u64>,
    retry_at: Duration,
    watch: UnavailableWatch,
    reported_height: Option<u64>,
    fault_watch: FaultWatch,
}

impl Stream {
    fn is_blocked(&self, now: Duration) -> bool {
        self.delivery.is_some_and(|(started_at, _)| now >= started_at + SLOW_DELIVERY_TIME)
    }

    /// Returns the prefix of `heights` whose certificates are at hand, unless it is empty.
    fn limit_to_certified(
        &mut self,
        node: &NodeState,
        peering: &Peering,
        fetcher: &mut Fetcher,
        certificates: &mut Certificates,
        heights: Range<u64>,
    ) -> Option<Range<u64>> {
        let result = certificates.limit_delivery(node, peering, fetcher, heights);
        result.map_err(|wait| self.certificate_wait = Some(wait)).ok()
    }

    /// The part of `heights` that lies in `epoch`.
    fn get_portion(&self, local: &LocalChain, epoch: u64) -> Range<u64> {
        let heights = local.get_heights(epoch);
        heights.start.max(self.heights.start)..heights.end.min(self.heights.end)
    }

    /// The size is estimated from the mean block. A partial read and the executor cut a chunk that is larger.
    fn get_chunk(&self, local: &LocalChain) -> Range<u64> {
        let epoch = local.find_epoch(self.heights.start);
        let portion = self.get_portion(local, epoch);
        let block_count = local.get_epoch(epoch).map_or(u64::MAX, |summary| {
            (summary.last_height + 1 - summary.first_height) * CHUNK_BYTES / summary.body_bytes.max(1)
        });
        portion.start..portion.end.min(portion.start.saturating_add(block_count.max(1)))
    }

    fn is_portion_small(&self, local: &LocalChain, epoch: u64) -> bool {
        count_heights(self.get_portion(local, epoch))
            <= (count_heights(local.get_heights(epoch)) / PARTIAL_READ_DIVISOR).max(1)
    }

    fn is_partial_read(&self, local: &LocalChain, epoch: u64) -> bool {
        count_heights(local.get_heights(epoch)) > 1
            && self.unreadable_epoch != Some(epoch)
            && self.large_portion_epoch != Some(epoch)
            && self.is_portion_small(local, epoch)
    }

    /// Whether the stream needs several chunks of `epoch`, whose partial reads would cost more than a rebuild.
    fn is_portion_large(&self, node: &NodeState, epoch: u64, map: &SymbolMap) -> bool {
        let portion = self.get_portion(&node.local, epoch);
        let max_bytes = u64::from(node.config.coding.symbol_count) * map.symbol_bytes / LARGE_PORTION_DIVISOR;
        !portion.is_empty() && map.limit_heights(&portion, max_bytes.max(CHUNK_BYTES)) != portion
    }

    /// Returns `None` if the stream's next block is refused, or in no sealed epoch.
    fn get_window(&self, local: &LocalChain, is_output: bool) -> Option<StreamWindow> {
        let next_epoch = local.find_epoch(self.heights.start);
        if self.heights.is_empty() || self.is_refused || next_epoch >= local.get_epoch_count() {
            return None;
        }
        let last_epoch = (local.find_epoch(self.heights.end - 1).min(local.get_epoch_count() - 1))
            .min(next_epoch + MAX_OPEN_EPOCHS as u64 - 1);
        // The node's own output also yields its slice, which takes the whole epoch.
        let is_partial = |epoch| u64::from(!is_output && self.is_partial_read(local, epoch));
        let first_whole_epoch = next_epoch + is_partial(next_epoch);
        Some(StreamWindow {
            is_output,
            next_epoch,
            whole_epochs: first_whole_epoch..(last_epoch + 1 - is_partial(last_epoch)).max(first_whole_epoch),
            chunk: self.delivery.is_none().then(|| self.get_chunk(local)),
            is_read: !is_output && last_epoch == next_epoch && self.is_portion_small(local, next_epoch),
            is_slow: self.slow_epoch == Some(next_epoch),
            needs_rebuild: self.unreadable_epoch == Some(next_epoch),
            failed_at: if self.reported_height == Some(self.heights.start) {
                Duration::MAX
            } else {
                self.unreadable_since
            },
        })
    }
}

fn count_heights(heights: Range<u64>) -> u64 {
    heights.end - heights.start
}

#[derive(Debug, Default)]
pub(crate) struct Streams(BTreeMap<StreamId, Stream>);

impl Streams {
    pub(crate) fn open(&mut self, id: StreamId, heights: Range<u64>) {
        self.0.insert(id, Stream { heights, ..Stream::default() });
    }

    pub(crate) fn close(&mut self, id: StreamId) {
        self.0.remove(&id);
    }

    /// The heights that the node's own output still needs, if it has one.
    pub(crate) fn get_output_heights(&self) -> Option<Range<u64>> {
        self.0.get(&StreamId::OUTPUT).map(|stream| stream.heights.clone())
    }

    pub(crate) fn set_output_needs(&mut self, needs: OutputNeeds) {
        if let Some(stream) = self.0.get_mut(&StreamId::OUTPUT) {
            (stream.heights, stream.unverified_bytes) = (needs.heights, needs.unverified_bytes);
            stream.refusal = needs.refusal;
            stream.scan_heights = needs.certificate_heights.clone();
            stream.awaited_scan_heights = needs.certificate_heights;
        }
    }

    /// Why the output file cannot be repaired, if the scan has tried that with all `header_count` headers.
    pub(crate) fn get_output_refusal(&self, header_count: u64) -> Option<&str> {
        let (tried_count, cause) = self.0.get(&StreamId::OUTPUT)?.refusal.as_ref()?;
        (*tried_count == header_count).then_some(cause)
    }

    pub(crate) fn get_unverified_output_bytes(&self) -> u64 {
        self.0.get(&StreamId::OUTPUT).map_or(0, |stream| stream.unverified_bytes)
    }

    /// Whether the scan of the output file has yet to show if it needs `epoch`.
    pub(crate) fn is_epoch_unscanned(&self, local: &LocalChain, epoch: u64) -> bool {
        self.get_unverified_output_bytes() > 0
            && self
                .get_output_heights()
                .is_some_and(|heights| heights.is_empty() && epoch >= local.find_epoch(heights.start))
    }

    /// The heights whose certificates each stream still needs.
    pub(crate) fn iter_heights(&self) -> impl Iterator<Item = (StreamId, Range<u64>)> {
        self.0.iter().flat_map(|(&id, stream)| {
            [&stream.heights, &stream.scan_heights, &stream.awaited_scan_heights]
                .map(|heights| (id, heights.clone()))
        })
    }

    /// The heights with a stored header that each stream has yet to deliver, unless there is none.
    pub(crate) fn iter_undelivered_heights(
        &self,
        local: &LocalChain,
    ) -> impl Iterator<Item = (StreamId, Range<u64>)> {
        let next_height = local.get_next_height();
        (self
            .0
            .iter()
            .map(move |(&id, stream)| (id, stream.heights.start..stream.heights.end.min(next_height))))
        .filter(|(_, heights)| !heights.is_empty())
    }

    /// The heights of the deliveries under way.
    pub(crate) fn iter_deliveries(&self) -> impl Iterator<Item = Range<u64>> {
        let streams = self.0.values().filter(|stream| stream.delivery.is_some());
        streams
            .map(|stream| stream.heights.start..stream.delivery_end_height)
            .filter(|heights| !heights.is_empty())
    }

    pub(crate) fn get_certificate_wait(&self, id: StreamId) -> Option<&CertificateWait> {
        self.0.get(&id)?.certificate_wait.as_ref()
    }

    /// Whether the node's own output waits for its consumer.
    pub(crate) fn is_output_blocked(&self, now: Duration) -> bool {
        self.0.get(&StreamId::OUTPUT).is_some_and(|stream| stream.is_blocked(now))
    }

    pub(crate) fn get_unavailable_output_height(&self) -> Option<u64> {
        self.0.get(&StreamId::OUTPUT)?.watch.get_unavailable_height()
    }

    /// Whether the connected peers do not supply the unsealed body that a stream waits for.
    pub(crate) fn lacks_unsealed_body(&self, local: &LocalChain) -> bool {
        self.0.values().any(|stream| {
            stream.watch.is_stalled()
                && stream.certificate_wait.is_none()
                && local.get_unsealed_heights().contains(&stream.heights.start)
        })
    }

    /// The window of each stream that waits for a sealed block, oldest first.
    pub(crate) fn iter_windows(&self, local: &LocalChain) -> impl Iterator<Item = StreamWindow> {
        self.0.iter().filter_map(|(&id, stream)| stream.get_window(local, id == StreamId::OUTPUT))
    }

    /// The consumers, other than the output, that are slow or are in the middle of a long run of sealed blocks.
    /// One that waits for a rebuild holds nothing, and must not take the memory that it waits for.
    pub(crate) fn count_buffering_consumers(&self, local: &LocalChain) -> u64 {
        let is_buffering = |stream: &Stream| {
            (stream.slow_epoch == Some(local.find_epoch(stream.heights.start))
                && (stream.delivery.is_some() || stream.unreadable_epoch != stream.slow_epoch))
                || stream
                    .get_window(local, false)
                    .is_some_and(|window| !window.whole_epochs.is_empty() && !window.needs_rebuild)
        };
        self.0.iter().filter(|(id, stream)| **id != StreamId::OUTPUT && is_buffering(stream)).count() as u64
    }

    /// Whether a consumer that keeps up is about to need `epoch`, which delays its pruning.
    pub(crate) fn is_epoch_awaited(&self, local: &LocalChain, epoch: u64) -> bool {
        (self.iter_windows(local))
            .any(|window| !window.is_slow && (window.next_epoch..window.whole_epochs.end).contains(&epoch))
    }

    /// Whether a stream needs a block whose header is stored, or the scan of an output file has not ended.
    pub(crate) fn has_undelivered_blocks(&self, local: &LocalChain) -> bool {
        self.0.values().any(|stream| {
            stream.heights.start < stream.heights.end.min(local.get_next_height())
                || stream.unverified_bytes > 0
        })
    }

    /// Whether a consumer's next block is in `epoch`.
    pub(crate) fn is_epoch_next(&self, local: &LocalChain, epoch: u64) -> bool {
        let heights = local.get_heights(epoch);
        self.0.values().any(|stream| {
            !stream.heights.is_empty() && !stream.is_refused && heights.contains(&stream.heights.start)
        })
    }

    /// Makes the streams that are in `epoch` rebuild it whole.
    pub(crate) fn mark_unreadable(&mut self, now: Duration, local: &LocalChain, epoch: u64) {
        for stream in self.0.values_mut().filter(|stream| local.find_epoch(stream.heights.start) == epoch) {
            if stream.unreadable_epoch.replace(epoch) != Some(epoch) {
                stream.unreadable_since = now;
            }
        }
    }

    pub(crate) fn mark_slow_consumers(&mut self, node: &NodeState) {
        for (&id, stream) in &mut self.0 {
            let epoch = node.local.find_epoch(stream.heights.start);
            let summary = node.local.get_epoch(epoch).filter(|_| id == StreamId::OUTPUT);
            let write_s = summary.map_or(0.0, |summary| summary.body_bytes as f64 / MIN_OUTPUT_BYTES_PER_S);
            if stream.is_blocked(node.get_time().saturating_sub(Duration::from_secs_f64(write_s))) {
                stream.slow_epoch = Some(epoch);
            }
        }
    }

    pub(crate) fn handle_delivered(
        &mut self,
        node: &NodeState,
        fetcher: &mut Fetcher,
        id: StreamId,
        next_height: u64,
        result: Result<(), LocalError>,
    ) {
        let Some(stream) = self.0.get_mut(&id) else { return };
        let was_pruned = stream.delivery.take().is_some_and(|(_, origin)| origin == BlockOrigin::Raw)
            && node.local.find_deliverable_heights(next_height).is_none();
        if std::mem::replace(&mut stream.heights.start, next_height) != next_height {
            stream.fault_watch = FaultWatch::default();
            // The output has taken all that was at hand, and may now wait for peers for much longer.
            stream.slow_epoch.take_if(|_| id == StreamId::OUTPUT);
        }
        if let Err(error) = result
            && !was_pruned
        {
            stream.fault_watch.record_failure(node.get_time(), &error);
            stream.retry_at = fetcher.record_local_error(node, error);
            if stream.fault_watch.get_failure_duration(node.get_time()) >= SLOW_DELIVERY_TIME {
                stream.slow_epoch = Some(node.local.find_epoch(next_height));
            }
        }
    }

    /// Starts a delivery for each idle stream whose next blocks are at hand.
    pub(crate) fn deliver_blocks(
        &mut self,
        node: &NodeState,
        peering: &Peering,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
        rebuild: &Rebuild,
        reads: &Reads,
        slices: &SliceKeeper,
        certificates: &mut Certificates,
    ) {
        certificates.is_scanning = self.0.values().any(|stream| !stream.scan_heights.is_empty());
        for (&id, stream) in &mut self.0 {
            stream.certificate_wait = None;
            while !stream.awaited_scan_heights.is_empty()
                && let Some(heights) = stream.limit_to_certified(
                    node,
                    peering,
                    fetcher,
                    certificates,
                    stream.awaited_scan_heights.clone(),
                )
            {
                stream.awaited_scan_heights.start = heights.end;
                if stream.awaited_scan_heights.is_empty() {
                    actions.run_job(Job::ResumeScan);
                }
            }
            if stream.delivery.is_some() || node.get_time() < stream.retry_at {
                continue;
            }
            let start = stream.heights.start;
            stream.is_refused = stream.is_refused
                && stream
                    .limit_to_certified(node, peering, fetcher, certificates, start..start + 1)
                    .is_none();
            if stream.is_refused {
                continue;
            }
            let local = &node.local;
            let (epoch, chunk) = (local.find_epoch(start), stream.get_chunk(local));
            if id != StreamId::OUTPUT
                && reads
                    .sessions
                    .get(&epoch)
                    .is_some_and(|session| stream.is_portion_large(node, epoch, &session.map))
            {
                stream.large_portion_epoch = Some(epoch);
            }
            // The node's own output is never preempted, so it needs no chunks.
            let heights = if id == StreamId::OUTPUT { stream.get_portion(local, epoch) } else { chunk };
            let (heights, origin) = if heights.is_empty() {
                continue;
            } else if rebuild.is_complete(epoch) {
                // A restart continues the output, and would download the epoch again for its slice alone.
                if id == StreamId::OUTPUT && slices.is_write_expected(node, epoch) {
                    continue;
                }
                (heights, BlockOrigin::Decoder(epoch))
            } else if let Some(raw_heights) = local.find_deliverable_heights(start) {
                (start..heights.end.min(raw_heights.end), BlockOrigin::Raw)
            } else if epoch < local.get_epoch_count()
                && let Some(heights) = reads.find_cached_chunk(epoch, &heights)
            {
                (heights, BlockOrigin::Cache(epoch))
            } else {
                continue;
            };
            let Some(heights) = stream.limit_to_certified(node, peering, fetcher, certificates, heights)
            else {
                continue;
            };
            (stream.delivery, stream.delivery_end_height) = (Some((node.get_time(), origin)), heights.end);
            let certified_heights = certificates.list_certified_heights(node, heights.clone());
            actions.run_job(Job::Deliver { stream: id, heights, origin, certified_heights });
        }
    }

    /// Reports each stream whose next block a lasting fault of this host withholds. The node's own output waits.
    pub(crate) fn report_local_faults(
        &mut self,
        node: &NodeState,
        fetcher: &Fetcher,
        actions: &mut Actions,
        rebuild: &mut Rebuild,
        reads: &mut Reads,
    ) {
        let now = node.get_time();
        let failures = Vec::from_iter(rebuild.epoch_failures.drain(..).chain(reads.epoch_failures.drain(..)));
        for (&id, stream) in self.0.iter_mut().filter(|entry| *entry.0 != StreamId::OUTPUT) {
            let (local, height) = (&node.local, stream.heights.start);
            let epoch = local.find_epoch(height);
            let is_waiting =
                stream.delivery.is_none() && height < stream.heights.end.min(local.get_next_height());
            for (_, error) in failures.iter().filter(|failure| is_waiting && failure.0 == epoch) {
                stream.fault_watch.record_failure(now, error);
            }
            let is_rebuilt = rebuild.has_fetch(epoch)
                && !rebuild.is_complete(epoch)
                && rebuild.get_stall_time(now, epoch).is_none();
            let is_read = stream.unreadable_epoch != Some(epoch) && reads.has_fetch(epoch);
            let is_idle = is_waiting && !is_rebuilt && !is_read;
            if is_idle && epoch < local.get_epoch_count() {
                rebuild.limit_retry_delay(now);
            }
            stream.fault_watch.update_idle_time(now, fetcher.get_local_error(now).filter(|_| is_idle));
            if let Some(error) = stream.fault_watch.error.take() {
                stream.fault_watch = FaultWatch::default();
                actions.push(Action::ReportLocalFault { stream: id, height, error });
            }
        }
    }

    /// Reports each stream whose next block has become unavailable.
    pub(crate) fn report_unavailable(
        &mut self,
        node: &NodeState,
        actions: &mut Actions,
        get_fetch_state: impl Fn(u64) -> FetchState,
    ) {
        let now = node.get_time();
        for (&id, stream) in &mut self.0 {
            let height = stream.heights.start;
            let is_waiting = stream.delivery.is_none() && !stream.heights.is_empty();
            let state = if stream.certificate_wait.as_ref().is_some_and(|wait| wait.is_stalled) {
                FetchState::Stalled { stall_time: Duration::MAX, has_potential_source: false }
            } else if is_waiting {
                get_fetch_state(height)
            } else {
                FetchState::Idle
            };
            stream.watch.update(now, height, state);
            stream.is_refused |= is_waiting
                && stream.certificate_wait.is_some()
                && stream.watch.get_unavailable_height().is_some();
            if stream.watch.get_unavailable_height().is_some()
                && stream.reported_height.replace(height) != Some(height)
            {
                if let Some(wait) = &stream.certificate_wait {
                    tracing::warn!("height {height} is unavailable: {wait}");
                }
                actions.push(Action::ReportUnavailable { stream: id, height });
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use cistern_code::EpochSummary;
    use cistern_ledger::BlockId;

    use super::*;
    use crate::wire::message::Tip;

    #[test]
    fn consumer_that_waits_for_a_rebuild_reserves_no_memory() {
        let id = BlockId::default();
        let epoch = EpochSummary {
            index: 0,
            first_height: 0,
            last_height: 99,
            body_bytes: 1 << 28,
            last_block_id: id,
        };
        let tip = Tip { height: 99, id, timestamp_ms: 0 };
        let local = LocalChain::new(Some(tip), vec![epoch], Default::default(), 0..u64::MAX);
        let mut streams = Streams::default();
        streams.open(StreamId(1), 0..100);
        assert_eq!(streams.count_buffering_consumers(&local), 1);
        streams.mark_unreadable(Duration::ZERO, &local, 0);
        assert_eq!(streams.count_buffering_consumers(&local), 0);
    }
}
