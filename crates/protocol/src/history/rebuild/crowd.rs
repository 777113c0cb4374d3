//! Joiners that can supply each other much faster than the storing nodes do divide the droplets among themselves.
//!
//! Each requests only its own droplets, so a storing node sends a droplet once for the whole crowd. That needs no
//! agreement: a droplet that this node leaves to a partner may be left by that one to a third, but never in a circle.
//! It needs no trust either, since it lasts only while verified symbols keep up with the rate that they had without it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cistern_code::{DropletId, SLICE_DROPLET_COUNT};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use super::fetch::{EpochFetch, Stage};
use crate::fetch::PendingRequest;
use crate::state::fetcher::Fetcher;
use crate::state::node::NodeState;
use crate::wire::ids::ConnectionId;

/// The time constant of the moving rate.
const AVERAGE_TIME_S: f64 = 8.0;
/// A joiner stays a partner for this long after its last symbol.
const PARTNER_TIMEOUT_S: f64 = 30.0;
/// The rate of the storing nodes cannot be measured during a division. It is assumed to grow with this time constant.
const EXPIRY_TIME_S: f64 = 100.0;
/// The partners' speeds must sum to this multiple of that rate.
const MIN_PARTNER_SPEEDUP: f64 = 8.0;
/// Above this multiple, the crowd waits only for the holders, so it pays duplicates to keep them busy.
const MIN_FAST_PARTNER_SPEEDUP: f64 = 32.0;
/// A division ends when it has fallen this part of an epoch behind that rate, which takes at most `MAX_STALL_S` without
/// symbols. A peel yields most of its symbols last.
const MAX_DEFICIT_EPOCHS: f64 = 0.5;
const MAX_STALL_S: f64 = 60.0;
/// Each later symbol repays this much of the deficit, so false partners waste at most this fraction of the time.
const REPAYMENT_FRACTION: f64 = 0.1;
/// A division ends after this long without a symbol in the last eighth of an epoch. Partners wait for slow holders too,
/// and would all queue at the same ones.
const FINAL_WAIT_LATENCY_COUNT: u32 = 2;
const MIN_FINAL_WAIT: Duration = Duration::from_secs(1);
/// A request whose response has not started after this long waits in its holder's queue.
const MIN_QUEUED_S: f64 = 1.0;
const BUCKET_COUNT: usize = 1021;

#[derive(Debug, Default)]
pub(super) struct Crowd {
    /// When each partner last supplied a new symbol.
    partners: BTreeMap<ConnectionId, Duration>,
    /// Whether each bucket of droplets is this node's. Empty without a division.
    own_buckets: Vec<bool>,
    /// The partners from which `own_buckets` was computed.
    bucket_partners: Vec<ConnectionId>,
    /// The new symbols a second from storing nodes, without a division.
    stored_rate: f64,
    /// The symbols a second that the partners could supply.
    partner_rate: f64,
    /// The symbols by which divisions have fallen behind that rate.
    deficit_count: f64,
    /// The last division, and the time since it ended.
    divided: Period,
    undivided: Period,
    updated_at: Duration,
}

/// The symbols from all sources in a time.
#[derive(Clone, Copy, Debug, Default)]
struct Period {
    symbol_count: f64,
    duration_s: f64,
}

impl Crowd {
    pub(super) fn is_divided(&self) -> bool {
        !self.own_buckets.is_empty()
    }

    pub(super) fn is_fast(&self) -> bool {
        self.is_divided() && self.partner_rate > MIN_FAST_PARTNER_SPEEDUP * self.stored_rate
    }

    /// Whether `droplet` is not left to a partner.
    pub(super) fn is_own(&self, droplet: DropletId) -> bool {
        let index = droplet.slice.wrapping_mul(SLICE_DROPLET_COUNT).wrapping_add(droplet.slot) as usize;
        !self.is_divided() || droplet.get_symbol().is_some() || self.own_buckets[index % BUCKET_COUNT]
    }

    pub(super) fn iter_partners(&self) -> impl Iterator<Item = ConnectionId> {
        self.partners.keys().copied()
    }

    /// Counts a new verified symbol or pooled droplet, which another joiner has supplied if `is_shared`.
    pub(super) fn record_symbol(&mut self, now: Duration, source: ConnectionId, is_shared: bool) {
        self.deficit_count =
            (self.deficit_count - if self.is_divided() { 1.0 } else { REPAYMENT_FRACTION }).max(0.0);
        self.get_current_period().symbol_count += 1.0;
        if is_shared {
            self.partners.insert(source, now);
        } else if !self.is_divided() {
            self.stored_rate += AVERAGE_TIME_S.recip();
        }
    }

    fn get_current_period(&mut self) -> &mut Period {
        if self.is_divided() { &mut self.divided } else { &mut self.undivided }
    }

    /// Cancels the deficit once the node has been slower since the division than during it. The deficit then stems from
    /// holders that have slowed down, and not from partners.
    fn advance_period(&mut self, elapsed_s: f64) {
        self.get_current_period().duration_s += elapsed_s;
        let (divided, undivided) = (self.divided, self.undivided);
        if undivided.duration_s >= AVERAGE_TIME_S
            && undivided.symbol_count * divided.duration_s < divided.symbol_count * undivided.duration_s
        {
            self.deficit_count = 0.0;
        }
    }

    pub(super) fn update_division(&mut self, node: &NodeState, fetcher: &Fetcher, first: &EpochFetch) {
        let now = node.get_time();
        let elapsed_s = (now - std::mem::replace(&mut self.updated_at, now)).as_secs_f64();
        self.advance_period(elapsed_s);
        self.partners.retain(|&connection, supplied_at| {
            (now - *supplied_at).as_secs_f64() < PARTNER_TIMEOUT_S
                && fetcher.peers.get(connection).is_some_and(|peer| !peer.has_slice(first.epoch))
        });
        let partners = self.partners.keys().filter_map(|&connection| fetcher.peers.get(connection));
        let partner_rate: f64 =
            partners.clone().map(|peer| peer.speed.get_latency_s(first.symbol_bytes).recip()).sum();
        self.partner_rate = partner_rate;
        if self.is_divided() {
            let max_deficit_count = MAX_DEFICIT_EPOCHS * f64::from(node.config.coding.symbol_count);
            self.stored_rate *= 1.0 + elapsed_s / EXPIRY_TIME_S;
            let due_count = elapsed_s * self.stored_rate.max(max_deficit_count / MAX_STALL_S);
            self.deficit_count = max_deficit_count.min(self.deficit_count + due_count);
            // Partners close a finished epoch, so its last symbols may never be offered.
            let droplet_time =
                Duration::from_secs_f64(fetcher.peers.typical.get_latency_s(first.symbol_bytes));
            let is_left_behind = now
                > first.progress_at + (FINAL_WAIT_LATENCY_COUNT * droplet_time).max(MIN_FINAL_WAIT)
                && 8 * first.get_unknown_bytes() < first.get_total_bytes();
            if is_left_behind || self.deficit_count == max_deficit_count || partner_rate <= self.stored_rate {
                return self.own_buckets.clear();
            } else if self.partners.keys().eq(&self.bucket_partners) {
                return;
            }
        } else {
            self.stored_rate *= (-elapsed_s / AVERAGE_TIME_S).exp();
            if partner_rate <= MIN_PARTNER_SPEEDUP * self.stored_rate
                || self.deficit_count > 0.0
                || fetcher.requests.is_link_limited()
                || !fetcher.peers.are_loaded() && !first.are_most_holders_queueing(node, fetcher)
            {
                return;
            }
            (self.divided, self.undivided) = Default::default();
        }
        // Rendezvous hashing: a bucket belongs to the joiner whose key draws the highest number for it.
        let mut rngs = Vec::from_iter(partners.map(|peer| Xoshiro256PlusPlus::from_seed(peer.info.key.0)));
        let mut own_rng =
            Xoshiro256PlusPlus::from_seed(node.config.peering.signing_key.verifying_key().to_bytes());
        let draw_bucket = |_| Some(own_rng.next_u64()) > rngs.iter_mut().map(Rng::next_u64).max();
        self.own_buckets = (0..BUCKET_COUNT).map(draw_bucket).collect();
        self.bucket_partners = self.partners.keys().copied().collect();
    }
}

/// Whether `pending` waits in its holder's queue.
pub(super) fn is_queued(node: &NodeState, pending: &PendingRequest) -> bool {
    let age_s = pending.estimate_duration_s() - pending.estimate_remaining_s(node.get_time());
    !pending.has_started() && age_s >= MIN_QUEUED_S
}

impl EpochFetch {
    /// Whether requests wait at most address groups of the holders. Those announce their load up to 10 s later.
    fn are_most_holders_queueing(&self, node: &NodeState, fetcher: &Fetcher) -> bool {
        let get_group = |connection| Some(fetcher.peers.get(connection)?.group);
        let queued = self.attempts.iter().filter(|(_, attempt)| {
            let Stage::Requested(id) = attempt.stage else { return false };
            fetcher.requests.get(id).is_some_and(|pending| is_queued(node, pending))
        });
        let holder_groups = self.offers.iter_claims().filter_map(|(connection, _)| get_group(connection));
        2 * BTreeSet::from_iter(queued.filter_map(|(source, _)| get_group(source.0))).len()
            > BTreeSet::from_iter(holder_groups).len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn deficit_is_cancelled_only_if_the_division_was_faster_than_the_time_after_it() {
        for (later_symbols_per_s, expected) in [(10, false), (30, true)] {
            let mut crowd = Crowd { own_buckets: vec![true], ..Crowd::default() };
            let run_for = |crowd: &mut Crowd, duration_s, symbols_per_s| {
                for _ in 0..duration_s {
                    (0..symbols_per_s)
                        .for_each(|_| crowd.record_symbol(Duration::ZERO, ConnectionId(1), true));
                    crowd.advance_period(1.0);
                }
            };
            run_for(&mut crowd, 30, 20);
            (crowd.own_buckets, crowd.deficit_count) = (Vec::new(), 512.0);
            run_for(&mut crowd, 7, later_symbols_per_s);
            assert!(crowd.deficit_count > 0.0);
            run_for(&mut crowd, 1, later_symbols_per_s);
            assert_eq!(crowd.deficit_count > 0.0, expected);
        }
    }
}
