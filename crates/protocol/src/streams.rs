//! Delivery of blocks to consumers, each as a gapless run in chain order.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use crate::context::Context;
use crate::event::Action;
use crate::ids::StreamId;
use crate::job::{BlockOrigin, Job, LocalError};
use crate::local::LocalChain;
use crate::rebuild::{MAX_OPEN_EPOCHS, Rebuild};

/// How long a block must have had no source before it is reported unavailable.
pub(crate) const UNAVAILABLE_DELAY: Duration = Duration::from_secs(5);

/// Detects that the block at a cursor has had no source for [`UNAVAILABLE_DELAY`].
#[derive(Debug, Default)]
pub(crate) struct UnavailableWatch {
    /// The block that has no source, and since when.
    blocked: Option<(u64, Duration)>,
}

impl UnavailableWatch {
    /// Records that `height` has had no source for at least `blocked_time`, or that it has one.
    pub(crate) fn update(&mut self, now: Duration, height: u64, blocked_time: Option<Duration>) {
        let known_since = self.blocked.filter(|(blocked, _)| *blocked == height).map(|(_, since)| since);
        self.blocked = blocked_time.map(|time| (height, known_since.unwrap_or(now.saturating_sub(time))));
    }

    pub(crate) fn get_unavailable_height(&self, now: Duration) -> Option<u64> {
        self.blocked.filter(|(_, since)| now >= *since + UNAVAILABLE_DELAY).map(|(height, _)| height)
    }
}

#[derive(Debug)]
struct Stream {
    /// The heights that are not delivered yet.
    heights: Range<u64>,
    is_delivering: bool,
    retry_at: Duration,
    watch: UnavailableWatch,
    reported_height: Option<u64>,
}

#[derive(Debug, Default)]
pub(crate) struct Streams(BTreeMap<StreamId, Stream>);

impl Streams {
    pub(crate) fn open(&mut self, id: StreamId, heights: Range<u64>) {
        let watch = UnavailableWatch::default();
        self.0.insert(
            id,
            Stream { heights, is_delivering: false, retry_at: Duration::ZERO, watch, reported_height: None },
        );
    }

    pub(crate) fn close(&mut self, id: StreamId) {
        self.0.remove(&id);
    }

    /// The heights that the node's own output still needs, if it has one.
    pub(crate) fn get_output_heights(&self) -> Option<Range<u64>> {
        self.0.get(&StreamId::OUTPUT).map(|stream| stream.heights.clone())
    }

    pub(crate) fn get_unavailable_output_height(&self, now: Duration) -> Option<u64> {
        self.0.get(&StreamId::OUTPUT)?.watch.get_unavailable_height(now)
    }

    /// For each stream, the next sealed epochs that it needs.
    pub(crate) fn iter_epoch_windows(&self, local: &LocalChain) -> impl Iterator<Item = Range<u64>> {
        self.0.values().filter(|stream| !stream.heights.is_empty()).map(|stream| {
            let first_epoch = local.find_epoch(stream.heights.start);
            let end_epoch = (local.find_epoch(stream.heights.end - 1) + 1).min(local.get_epoch_count());
            first_epoch..end_epoch.min(first_epoch + MAX_OPEN_EPOCHS as u64)
        })
    }

    pub(crate) fn handle_delivered(
        &mut self,
        context: &mut Context,
        id: StreamId,
        next_height: u64,
        result: Result<(), LocalError>,
    ) {
        let Some(stream) = self.0.get_mut(&id) else { return };
        stream.is_delivering = false;
        stream.heights.start = next_height;
        if let Err(error) = result {
            stream.retry_at = context.record_local_error(error);
        }
    }

    /// Starts a delivery for each idle stream whose next block is at hand.
    pub(crate) fn deliver_blocks(&mut self, context: &mut Context, rebuild: &Rebuild) {
        for (&id, stream) in &mut self.0 {
            let start = stream.heights.start;
            let epoch = context.local.find_epoch(start);
            let end = stream.heights.end.min(context.local.get_heights(epoch).end);
            if stream.is_delivering || start >= end || context.get_time() < stream.retry_at {
                continue;
            }
            let (heights, origin) = if rebuild.is_complete(epoch) {
                (start..end, BlockOrigin::Decoder(epoch))
            } else if let Some(raw_heights) = context.local.get_inventory().raw_heights.get(&start) {
                (start..end.min(raw_heights.end), BlockOrigin::Raw)
            } else {
                continue;
            };
            stream.is_delivering = true;
            context.actions.run_job(Job::Deliver { stream: id, heights, origin });
        }
    }

    /// Reports each stream whose next block has become unavailable.
    pub(crate) fn report_unavailable(
        &mut self,
        context: &mut Context,
        get_blocked_time: impl Fn(&Context, u64) -> Option<Duration>,
    ) {
        let now = context.get_time();
        for (&id, stream) in &mut self.0 {
            let height = stream.heights.start;
            let is_waiting = !stream.is_delivering && !stream.heights.is_empty();
            stream.watch.update(now, height, get_blocked_time(context, height).filter(|_| is_waiting));
            if stream.watch.get_unavailable_height(now).is_some()
                && stream.reported_height.replace(height) != Some(height)
            {
                context.actions.push(Action::ReportUnavailable { stream: id, height });
            }
        }
    }
}
