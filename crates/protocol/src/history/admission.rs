//! Divides the decode budget among the streams and the node's own slice.
//!
//! Each claimant's next epoch ranks before any lookahead, and the list ends where the budget does. A stream
//! whose next epoch is not admitted continues with partial reads, so no consumer waits for another. If those fail, it
//! takes turns with the other such streams and with the store, one epoch each. An epoch whose raw bodies only pass through
//! the read buffer needs no turn: it lasts as long as its consumer takes, and has no decoder.

use std::ops::Range;
use std::time::Duration;

use rangemap::RangeSet;

use super::rebuild::{MAX_OPEN_EPOCHS, Rebuild};
use super::slices::SliceKeeper;
use super::streams::{StreamWindow, Streams};
use crate::state::fetcher::Fetcher;
use crate::state::node::NodeState;

/// What a consumer may keep allocated: its delivery, and the pieces queued from the previous one.
const CONSUMER_BYTES: u64 = 8 << 20;
/// Lingering epochs leave one part in this many of the decode budget to raw bodies and reads.
const LINGER_RESERVE_DIVISOR: u64 = 4;
/// The store loses its turn once its epoch has stalled for this long.
const MAX_STORE_STALL_TIME: Duration = Duration::from_secs(5);

/// A claim on memory for one epoch. Earlier variants rank higher, and then smaller distances.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Claim {
    /// The executor holds its symbols until its slice is written, so closing it would free nothing. Or it is
    /// partly raw, and its symbols are needed to prove it saved or to complete it.
    Pinned,
    NextOfOutput,
    /// Of a stream that has no other way to get its next block, since this time.
    NextAfterFailedRead(Duration),
    NextOfStore,
    NextOfStream,
    /// It is partly raw and complete, and its proof may take minutes. Closing it costs a second download.
    AwaitingProof,
    /// This many epochs ahead of a consumer.
    StreamLookahead(u64),
    StoreLookahead,
    /// Of a slow consumer that has taken its last delivery, and whose partial read has failed. It displaces the epochs
    /// of consumers that may never take theirs. One that is open already ranks first, so that it can finish.
    NextOfWaitingConsumer {
        is_closed: bool,
    },
    /// Already in memory for a slow consumer.
    OfSlowConsumer(u64),
}

#[derive(Debug, Default)]
pub(crate) struct Admission {
    /// The epochs to fetch whole, in order of priority.
    pub(crate) whole_epochs: Vec<u64>,
    /// Those of them that have memory only for the read buffer, and so must get no decoder.
    pub(crate) buffered_epochs: Vec<u64>,
    /// The one of `whole_epochs` that has no memory, and may only be fetched raw into the store.
    pub(crate) raw_epoch: Option<u64>,
    /// The blocks to fetch by partial reads, in order of priority.
    pub(crate) read_ranges: Vec<Range<u64>>,
    /// Those of `whole_epochs` that only slow consumers claim. They yield to an audit or a repair.
    pub(crate) idle_epochs: Vec<u64>,
    /// The complete epochs that stay in memory only to serve their symbols to other joiners.
    pub(crate) lingering_epochs: Vec<u64>,
    /// The one of `whole_epochs` that has no memory, and is decoded on disk instead.
    pub(crate) disk_epoch: Option<u64>,
    /// The part of the decode budget that `whole_epochs` leave to an audit or a repair.
    pub(crate) spare_bytes: u64,
}

/// The work that takes memory from the epochs that nothing waits for.
#[derive(Debug, Default)]
pub(crate) struct Preemption {
    /// The unavailable epochs, which neither the store nor the output may claim now.
    pub(crate) postponed_epochs: RangeSet<u64>,
    /// The complete, partly raw epochs that are not pinned, since their proofs may take minutes.
    pub(crate) waiting_epochs: RangeSet<u64>,
    /// Whether an audit or a repair runs, which needs the memory of up to one epoch.
    pub(crate) is_coverage_running: bool,
    /// The first epoch whose slice must be rebuilt, and since when. A read that fails later waits for it.
    pub(crate) store_wait: Option<(u64, Duration)>,
}

impl Preemption {
    pub(crate) fn update_store_wait(
        &mut self,
        node: &NodeState,
        fetcher: &Fetcher,
        rebuild: &Rebuild,
        deferred_epochs: &RangeSet<u64>,
    ) {
        let (now, mut epochs) = (node.get_time(), RangeSet::from_iter(node.local.get_missing_slices()));
        self.postponed_epochs.union(deferred_epochs).for_each(|excluded| epochs.remove(excluded));
        // After a failed write, the epoch would keep its memory for as long as the fault lasts.
        let epoch = epochs.first().map(|epochs| epochs.start).filter(|&epoch| {
            fetcher.get_local_error(now).is_none()
                && rebuild.get_stall_time(now, epoch).is_none_or(|time| time < MAX_STORE_STALL_TIME)
        });
        self.store_wait =
            epoch.map(|epoch| self.store_wait.filter(|wait| wait.0 == epoch).unwrap_or((epoch, now)));
    }
}

/// `store_epochs` are the epochs that the store needs, in order. `raw_epochs` are fetched without a decoder, and so is
/// an epoch that `is_raw_preferred`. Its bodies stay in the read buffer if `can_buffer`.
pub(crate) fn admit_epochs(
    node: &NodeState,
    fetcher: &Fetcher,
    streams: &Streams,
    rebuild: &Rebuild,
    slices: &SliceKeeper,
    store_epochs: impl Iterator<Item = u64>,
    raw_epochs: &RangeSet<u64>,
    preemption: &Preemption,
    (is_raw_preferred, can_buffer): (impl Fn(u64) -> bool, impl Fn(u64) -> bool),
) -> Admission {
    let local = &node.local;
    let is_postponed =
        |window: &StreamWindow| window.is_output && preemption.postponed_epochs.contains(&window.next_epoch);
    let windows: Vec<StreamWindow> =
        streams.iter_windows(local).filter(|window| !is_postponed(window)).collect();
    // The store waits for a consumer that is about to need the same epoch, or the epoch would be fetched twice.
    // A stream may delay it by at most the number of epochs up to the tip, which are all that it could fetch twice.
    let is_streamed_soon = |epoch| {
        windows.iter().filter(|window| window.whole_epochs.contains(&epoch)).any(|window| {
            window.is_output || !window.is_slow && epoch - window.next_epoch < local.get_epoch_count() - epoch
        })
    };
    let store_claims = store_epochs.enumerate().map(|(index, epoch)| {
        // No consumer repeats the download of an epoch that is nearly raw, and the node's readiness waits for it.
        let is_next = index == 0 && (!is_streamed_soon(epoch) || local.has_most_bodies(epoch));
        (if is_next { Claim::NextOfStore } else { Claim::StoreLookahead }, epoch)
    });
    let pinned_epochs = slices.iter_pinned_epochs(node).filter(|&epoch| rebuild.is_complete(epoch));
    let partial_claims = rebuild
        .iter_unproven_partial_epochs(node)
        .filter(|_| fetcher.get_local_error(node.get_time()).is_none())
        .map(|epoch| match preemption.waiting_epochs.contains(&epoch) {
            true => (Claim::AwaitingProof, epoch),
            false => (Claim::Pinned, epoch),
        });
    let mut claims: Vec<(Claim, u64)> =
        (pinned_epochs.map(|epoch| (Claim::Pinned, epoch)).chain(partial_claims))
            .chain(windows.iter().flat_map(|window| list_claims(window, rebuild)))
            .chain(store_claims)
            .collect();
    claims.sort_by_key(|&(claim, epoch)| match preemption.store_wait {
        Some((store_epoch, since)) if claim == Claim::NextOfStore && epoch == store_epoch => {
            Claim::NextAfterFailedRead(since)
        }
        _ => claim,
    });

    let consumer_count = streams.count_buffering_consumers(local);
    let mut free_bytes = node.config.decode_budget_bytes.saturating_sub(consumer_count * CONSUMER_BYTES);
    let (mut whole_epochs, mut idle_epochs, mut buffered_epochs) = (Vec::new(), Vec::new(), Vec::new());
    let coverage_bytes = u64::from(preemption.is_coverage_running) * node.config.coding.epoch_bytes;
    let has_active_stream = windows.iter().any(|window| !window.is_slow && !window.is_read);
    let is_output_idle = !has_active_stream
        && windows.iter().any(|window| {
            window.is_output
                && (rebuild.is_complete(window.next_epoch) || local.has_all_bodies(window.next_epoch))
        });
    let rebuilding_count = windows.iter().filter(|window| !window.whole_epochs.is_empty()).count();
    let (mut decoder_count, mut disk_epoch, mut raw_epoch) = (0, None, None);
    let buffer_bytes = node.config.payload_limits.body_bytes.min(CONSUMER_BYTES);
    let is_output_epoch = |epoch| windows.iter().any(|window| window.is_output && window.next_epoch == epoch);
    let is_streamed = |epoch| windows.iter().any(|window| !window.is_output && window.next_epoch == epoch);
    let has_failed_read = |epoch| {
        !is_output_epoch(epoch)
            && windows
                .iter()
                .any(|window| window.needs_rebuild && window.chunk.is_some() && window.next_epoch == epoch)
    };
    for (claim, epoch) in claims {
        // The epochs that wait for a paused consumer must leave a decoder for each other consumer's next epoch.
        let needs_decoder =
            rebuild.has_fetch(epoch) || windows.iter().any(|window| window.next_epoch == epoch);
        if local.has_all_bodies(epoch)
            || raw_epochs.contains(&epoch)
            || whole_epochs.contains(&epoch)
            || needs_decoder && decoder_count == MAX_OPEN_EPOCHS
        {
            continue;
        }
        let epoch_bytes = local.get_epoch(epoch).map_or(0, |summary| summary.body_bytes);
        let required_bytes = match claim {
            Claim::Pinned | Claim::NextOfOutput => 0,
            // A consumer would wait forever in part of the memory that its epoch needs.
            Claim::NextAfterFailedRead(_)
            | Claim::NextOfStream
            | Claim::AwaitingProof
            | Claim::NextOfWaitingConsumer { .. }
            | Claim::OfSlowConsumer(0) => epoch_bytes,
            // Its write has failed. It stays for the retry only if the consumers leave room for all of it.
            Claim::NextOfStore | Claim::StoreLookahead if rebuild.is_complete(epoch) => epoch_bytes,
            // The rebuild fills a partly admitted epoch up to the whole budget, whose margin covers one consumer.
            _ if consumer_count > 1 || rebuilding_count > 1 => epoch_bytes,
            _ => 1,
        };
        let is_idle = match claim {
            Claim::NextOfWaitingConsumer { .. } | Claim::OfSlowConsumer(_) => true,
            Claim::NextOfOutput | Claim::StreamLookahead(_) => is_output_idle,
            // A read takes its blocks from a complete epoch, and downloads nothing.
            Claim::NextOfStream => !has_active_stream,
            _ => false,
        };
        // The margin of the budget covers one consumer beside a decoder that fills it.
        let stream_count = windows.iter().filter(|window| window.next_epoch == epoch).count() as u64;
        if stream_count > 0
            && (buffered_epochs.is_empty() || free_bytes >= buffer_bytes)
            && can_buffer(epoch)
            && is_raw_preferred(epoch)
        {
            free_bytes = free_bytes.saturating_sub(stream_count * buffer_bytes);
            idle_epochs.extend(is_idle.then_some(epoch));
            buffered_epochs.push(epoch);
            whole_epochs.push(epoch);
            continue;
        }
        if is_idle
            && coverage_bytes > 0
            && !matches!(claim, Claim::NextOfOutput | Claim::NextOfStream)
            && free_bytes < coverage_bytes + epoch_bytes
        {
            continue;
        }
        // The output may keep its memory for ever, while the epoch of another failed read frees its own.
        let waits_for_output = || {
            has_failed_read(epoch)
                && whole_epochs.iter().copied().any(is_output_epoch)
                && !whole_epochs.iter().copied().any(has_failed_read)
        };
        if whole_epochs.len() == buffered_epochs.len().min(1) || free_bytes >= required_bytes {
            free_bytes = free_bytes.saturating_sub(epoch_bytes);
        } else if claim == Claim::NextOfStore
            && whole_epochs.iter().copied().all(is_streamed)
            && is_raw_preferred(epoch)
        {
            // A turn lasts as long as its consumer takes, and raw bodies need none of its memory.
            raw_epoch = Some(epoch);
        } else if disk_epoch.is_none() && (rebuild.is_on_disk(epoch) || waits_for_output()) {
            disk_epoch = Some(epoch);
        } else {
            continue;
        }
        idle_epochs.extend(is_idle.then_some(epoch));
        decoder_count += usize::from(needs_decoder);
        whole_epochs.push(epoch);
    }

    let is_served = |window: &StreamWindow| {
        rebuild.is_complete(window.next_epoch)
            || window.whole_epochs.contains(&window.next_epoch)
                && (whole_epochs.contains(&window.next_epoch) || raw_epochs.contains(&window.next_epoch))
    };
    let read_ranges = (windows.iter().filter(|window| !window.needs_rebuild && !is_served(window)))
        .filter_map(|window| {
            window.chunk.clone().filter(|chunk| local.find_deliverable_heights(chunk.start).is_none())
        })
        .collect();
    let reserve_bytes = coverage_bytes.max(node.config.decode_budget_bytes / LINGER_RESERVE_DIVISOR);
    let may_linger = windows.iter().all(|window| window.is_output);
    let mut lingering_epochs = Vec::new();
    for epoch in rebuild.iter_demanded_epochs(node.get_time()).filter(|epoch| !whole_epochs.contains(epoch)) {
        let epoch_bytes = local.get_epoch(epoch).map_or(0, |summary| summary.body_bytes);
        if may_linger
            && decoder_count + lingering_epochs.len() < MAX_OPEN_EPOCHS / 2
            && free_bytes >= epoch_bytes + reserve_bytes
        {
            free_bytes -= epoch_bytes;
            lingering_epochs.push(epoch);
        }
    }
    Admission {
        whole_epochs,
        raw_epoch,
        buffered_epochs,
        read_ranges,
        idle_epochs,
        lingering_epochs,
        disk_epoch,
        spare_bytes: free_bytes,
    }
}

fn list_claims(window: &StreamWindow, rebuild: &Rebuild) -> impl Iterator<Item = (Claim, u64)> {
    // An epoch that is complete serves even the last few blocks of a stream.
    let is_complete = rebuild.is_complete(window.next_epoch);
    let first_epoch = if is_complete { window.next_epoch } else { window.whole_epochs.start };
    (first_epoch..window.whole_epochs.end).filter_map(move |epoch| {
        let claim = match epoch - window.next_epoch {
            0 if window.is_output => Claim::NextOfOutput,
            0 if window.is_slow && window.needs_rebuild && window.chunk.is_some() => {
                Claim::NextOfWaitingConsumer { is_closed: !rebuild.has_fetch(epoch) }
            }
            distance if window.is_slow && !window.is_output => {
                rebuild.has_fetch(epoch).then_some(Claim::OfSlowConsumer(distance))?
            }
            0 if window.needs_rebuild => Claim::NextAfterFailedRead(window.failed_at),
            0 => Claim::NextOfStream,
            distance => Claim::StreamLookahead(distance),
        };
        Some((claim, epoch))
    })
}
