//! Suspends the denials for a batch of blocks that is new to the network.
//!
//! Right after a large POST, the nodes that deny its certificates are honest and wrong. The `Syncing` of a
//! [backlog](super::backlog) marks them, but one liar can clear it everywhere. So a node that saw the batch appear waits
//! for its certificates, whatever its peers announce.

use std::ops::Range;
use std::time::Duration;

use cistern_code::certificates::{HeightMask, get_interval, get_interval_heights};
use cistern_ledger::CHECKPOINT_INTERVAL;

use super::omission::WAIT_BUDGET;
use super::{MAX_FOLLOWING_LAG, is_live, list_voters};
use crate::fetch::Peer;
use crate::state::context::Context;
use crate::witnesses::Votes;

/// One liar among fewer peers would be over a third of them.
const MIN_PEER_COUNT: usize = 3;
/// For this long after the first announcement, peers without any block may be other joiners.
const JOIN_TIME: Duration = Duration::from_secs(3);
const VOTE_INTERVAL: Duration = Duration::from_secs(1);
/// The timeout of a batch that repeats at the live tip. It is a third of the 15 intervals that readiness allows.
const REPEATED_BATCH_INTERVAL_COUNT: u64 = 5;
/// A missing certificate is suspect if at most one in this many recent blocks lacks one. That allows for handovers, and
/// for an earlier small batch whose certificates are still spreading.
const MIN_BLOCKS_PER_UNCERTIFIED_BLOCK: u64 = 10;

#[derive(Debug)]
struct Batch {
    heights: Range<u64>,
    /// The suspension ends once no certificate has arrived for this long.
    timeout: Duration,
    deadline: Duration,
}

#[derive(Debug, Default)]
pub(super) struct NewBatches {
    /// The suspended batches, oldest first.
    batches: Vec<Batch>,
    /// The suspended small batches, which lack certificates on a chain that certifies nearly every block.
    stripped_batches: Vec<Batch>,
    /// The end of the last batch that arrived with a live tip.
    live_end_height: Option<u64>,
    /// When an honest peer last had no batch for this node.
    level_at: Option<Duration>,
    first_vote_at: Option<Duration>,
    /// Since when `level_at` has been recent without a gap.
    level_since: Duration,
    /// A leaky bucket of the headers of small batches: the time at which it is empty.
    bucket_empty_at: Duration,
}

impl NewBatches {
    pub(super) fn update(&mut self, context: &Context) {
        let now = context.get_time();
        self.batches.retain(|batch| now < batch.deadline);
        self.stripped_batches
            .retain(|batch| now < batch.deadline && count_uncertified(context, batch.heights.clone()) > 0);
        if self.level_at.is_some_and(|time| now < time + VOTE_INTERVAL) {
            return;
        }
        let voters = list_voters(context, |peer| peer.announcement.clock_unix_ms != 0);
        if voters.is_empty() {
            return;
        }
        let is_joining = now < *self.first_vote_at.get_or_insert(now) + JOIN_TIME;
        let level_heights = u64::from(is_joining)..=context.local.get_next_height() + MAX_FOLLOWING_LAG;
        let is_level = |peer: &Peer| !peer.is_syncing() && level_heights.contains(&peer.get_next_height());
        let answers = voters.iter().map(|peer| (peer.info.address.ip(), is_level(peer)));
        if Votes::count_answers(context.config.max_holders_per_subnet, answers).exceeds_liar_fraction() {
            if !self.is_following(now) {
                self.level_since = now;
            }
            self.level_at = Some(now);
        }
    }

    /// Whether headers that arrive `now` are new to the network.
    fn is_following(&self, now: Duration) -> bool {
        !self.batches.is_empty() || self.level_at.is_some_and(|time| now < time + WAIT_BUDGET)
    }

    /// Takes the `heights` of a batch of headers that a peer has supplied.
    pub(super) fn add_headers(&mut self, context: &Context, heights: Range<u64>) {
        let now = context.get_time();
        if self.is_following(now) && context.peers.iter().count() >= MIN_PEER_COUNT {
            // Short neighbors are merged, so that single headers do not take an entry each.
            let is_short_neighbor = |Batch { heights: last, .. }: &mut Batch| {
                last.end == heights.start && last.end - last.start <= MAX_FOLLOWING_LAG
            };
            let start =
                self.batches.pop_if(is_short_neighbor).map_or(heights.start, |last| last.heights.start);
            self.batches.push(Batch {
                heights: start..heights.end,
                timeout: WAIT_BUDGET,
                deadline: now + WAIT_BUDGET,
            });
            if is_live(context, heights.end)
                && let Some(previous_end) = self.live_end_height.replace(heights.end)
            {
                self.shorten_repeated_batches(context, previous_end);
            }
        }
    }

    /// A ledger may post nothing but large batches. Those above `previous_end` get a timeout that allows readiness, if the
    /// node had no time to become ready since the batch that ended there.
    fn shorten_repeated_batches(&mut self, context: &Context, previous_end: u64) {
        let interval_ms = context.config.block_interval_ms;
        let timeout = compute_live_timeout(context);
        let max_gap = WAIT_BUDGET.as_millis() as u64 / interval_ms + 2 * MAX_FOLLOWING_LAG;
        let mut batches = self.batches.iter_mut().filter(|batch| batch.heights.end > previous_end).peekable();
        if timeout < WAIT_BUDGET
            && batches.peek().is_some_and(|first| first.heights.start <= previous_end + max_gap)
        {
            batches
                .for_each(|batch| (batch.timeout, batch.deadline) = (timeout, context.get_time() + timeout));
        }
    }

    /// Takes at most `MAX_FOLLOWING_LAG` new `heights`. A liar can split a batch into such parts, so they form one once
    /// they exceed twice the rate of a live chain by that many. The last headers of a join do not count.
    pub(super) fn add_small_batch(&mut self, context: &Context, heights: Range<u64>) {
        let now = context.get_time();
        if !self.is_following(now) || now < self.level_since + JOIN_TIME {
            return;
        }
        let header_time = Duration::from_millis(context.config.block_interval_ms) / 2;
        let earlier_count =
            self.bucket_empty_at.saturating_sub(now).div_duration_f64(header_time).ceil() as u64;
        let header_count = earlier_count + (heights.end - heights.start);
        self.bucket_empty_at = (self.bucket_empty_at.max(now))
            .saturating_add(header_time.saturating_mul((heights.end - heights.start) as u32))
            .min(now.saturating_add(header_time.saturating_mul(MAX_FOLLOWING_LAG as u32)));
        if header_count > MAX_FOLLOWING_LAG {
            let last_end = self.batches.last().map_or(0, |last| last.heights.end.min(heights.start));
            self.add_headers(context, heights.start.saturating_sub(earlier_count).max(last_end)..heights.end);
        } else if context.peers.iter().count() >= MIN_PEER_COUNT
            && is_densely_certified(context, heights.start)
        {
            // The certificates that came with the headers may be reported after them, so `update` counts those.
            let timeout = compute_live_timeout(context);
            self.stripped_batches.push(Batch { heights, timeout, deadline: now + timeout });
        }
    }

    /// Takes the `added_heights` of `interval`. Certificates arrive in order, so they extend later batches too.
    pub(super) fn add_certificates(&mut self, now: Duration, interval: u64, added_heights: HeightMask) {
        let first_height = get_interval_heights(interval)
            .find(|&height| added_heights.contains(height) && self.overlaps_heights(height..height + 1));
        for Batch { heights, timeout, deadline } in self.batches.iter_mut().chain(&mut self.stripped_batches)
        {
            if first_height.is_some_and(|height| height < heights.end) {
                *deadline = now + *timeout;
            }
        }
    }

    pub(super) fn overlaps_heights(&self, heights: Range<u64>) -> bool {
        self.find_first_height(heights).is_some()
    }

    /// Returns the first of `heights` that is in a batch.
    pub(super) fn find_first_height(&self, heights: Range<u64>) -> Option<u64> {
        let batches = self.batches.iter().chain(&self.stripped_batches).map(|batch| &batch.heights);
        let batches = batches.filter(|batch| batch.start < heights.end && heights.start < batch.end);
        batches.map(|batch| batch.start.max(heights.start)).min()
    }
}

/// The longest suspension that lets a follower stay ready.
fn compute_live_timeout(context: &Context) -> Duration {
    let timeout_ms = context.config.block_interval_ms.saturating_mul(REPEATED_BATCH_INTERVAL_COUNT);
    Duration::from_millis(timeout_ms).min(WAIT_BUDGET)
}

/// Whether nearly all recent blocks below `end_height` have a certificate.
fn is_densely_certified(context: &Context, end_height: u64) -> bool {
    let block_count = end_height.min(CHECKPOINT_INTERVAL);
    let uncertified_count = count_uncertified(context, end_height - block_count..end_height);
    block_count >= MIN_BLOCKS_PER_UNCERTIFIED_BLOCK * uncertified_count.max(1)
}

fn count_uncertified(context: &Context, heights: Range<u64>) -> u64 {
    let is_uncertified = |&height: &u64| {
        let held = context.local.certificates.get_summary(get_interval(height));
        !height.is_multiple_of(CHECKPOINT_INTERVAL)
            && !held.raw_heights.contains(height)
            && !held.coded_heights.contains(height)
    };
    heights.filter(is_uncertified).count() as u64
}
