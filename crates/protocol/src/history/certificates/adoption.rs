//! Decides when to follow a claim of coded certificates that only a minority of the witnesses makes.
//!
//! A survey takes hundreds of connections, which liars alone must not cause without end. Yet the holders of a bundle may
//! be a minority, which dwindles unless other nodes adopt shards. Such claims therefore get rare attempts.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use cistern_code::certificates::get_interval;
use rand::seq::IteratorRandom;
use rangemap::RangeSet;

use crate::address::Subnet;
use crate::state::context::Context;

/// The time between two attempts doubles from the first to the second value while they adopt nothing.
const MIN_ATTEMPT_DELAY: Duration = Duration::from_secs(15);
const MAX_ATTEMPT_DELAY: Duration = Duration::from_mins(30);
/// Once the delay has grown to this, the remaining offers are presumed false.
const DISCREDITING_DELAY: Duration = Duration::from_secs(60);

#[derive(Debug, Default)]
pub(super) struct MinorityOffers {
    /// One run of offered intervals for each subnet, so that many keys or claims get no more attempts, and the weight
    /// that the node had of its first interval.
    offers: BTreeMap<Subnet, (Range<u64>, u32)>,
    /// The first interval of the current attempt, and the weight that the node had of it before.
    attempt: Option<(u64, u32)>,
    delay: Duration,
    retry_at: Duration,
}

impl MinorityOffers {
    pub(super) fn add_offer(&mut self, context: &mut Context, subnet: Subnet, intervals: &RangeSet<u64>) {
        // Only a complete interval has shards.
        let end = get_interval(context.local.get_next_height());
        let Some(run) = intervals.iter().filter(|run| run.start < end).choose(&mut context.rng) else {
            return;
        };
        let subnets = BTreeSet::from_iter(context.peers.iter().map(|(_, peer)| peer.info.subnet));
        self.offers.retain(|subnet, _| subnets.contains(subnet));
        self.offers
            .insert(subnet, (run.start..run.end.min(end), context.local.certificates.get_weight(run.start)));
    }

    pub(super) fn has_attempt(&self) -> bool {
        self.attempt.is_some()
    }

    /// Whether offers remain, and fewer than three attempts in a row have adopted nothing.
    pub(super) fn has_credible_offer(&self) -> bool {
        (self.has_attempt() || !self.offers.is_empty()) && self.delay < DISCREDITING_DELAY
    }

    /// Returns the intervals of a drawn subnet's offer if an attempt is due.
    pub(super) fn start_attempt(&mut self, context: &mut Context) -> Option<Range<u64>> {
        if self.has_attempt() || context.get_time() < self.retry_at {
            return None;
        }
        self.offers.retain(|_, (run, weight)| context.local.certificates.get_weight(run.start) == *weight);
        let subnet = *self.offers.keys().choose(&mut context.rng)?;
        let (intervals, _) = self.offers.remove(&subnet)?;
        self.attempt = Some((intervals.start, context.local.certificates.get_weight(intervals.start)));
        Some(intervals)
    }

    pub(super) fn end_attempt(&mut self, context: &Context) {
        let Some((interval, weight)) = self.attempt.take() else { return };
        let has_adopted = context.local.certificates.get_weight(interval) > weight;
        self.delay = if has_adopted {
            Duration::ZERO
        } else {
            (2 * self.delay).clamp(MIN_ATTEMPT_DELAY, MAX_ATTEMPT_DELAY)
        };
        self.retry_at = context.get_time() + self.delay;
    }
}
