//! Decides whether the delivered prefix is provably near the true tip.
//!
//! Certified timestamps are at least one block interval apart and never in the future, so the true tip is
//! at most `(now - timestamp) / interval` blocks past any block. An estimate of `now` that is too late only
//! delays readiness, so the latest of three is used: the local clock, the median of the peers' clocks, and
//! the newest certified timestamp.

mod chain_growth;
mod clocks;

use std::cell::Cell;
use std::net::SocketAddr;
use std::time::Duration;

use self::chain_growth::ChainGrowth;
pub(crate) use self::clocks::get_clock_report_interval;
use self::clocks::{PeerClocks, Sample, SampleWindow, compute_origin_unix_ms};
use crate::fetch::Peer;
use crate::peers::PeerInfo;
use crate::state::context::Context;
use crate::wire::ids::Now;

/// A ready node is at most this many blocks behind the true tip.
const MAX_LAG_BLOCKS: u64 = 20;

/// The error, in block intervals, up to which a clock counts as correct.
const CLOCK_ALLOWANCE_BLOCKS: u64 = 5;

/// The longest wait, from the first clock sample, for the other peers of a node that has just started or reconnected.
const FIRST_PEERS_TIMEOUT: Duration = Duration::from_secs(3);

/// A review reads every connection and vote, so it is not repeated within this time.
const REVIEW_INTERVAL: Duration = Duration::from_millis(250);

/// The clock evidence that a node has collected.
#[derive(Debug)]
pub(crate) struct Readiness {
    block_interval_ms: u64,
    peer_clocks: PeerClocks,
    /// The timestamps of the latest tips.
    certified: SampleWindow,
    /// Whether the latest of them was ahead of the local clock and of the peers' median when it arrived.
    is_tip_in_future: bool,
    /// Until this time, the median may be that of the few peers that answered first. Liars can always be those.
    first_peers_deadline: Option<Duration>,
    /// Until this time, [`Self::is_stale`] repeats its last `false`.
    fresh_until: Cell<Duration>,
    /// Those of these seeds that have reported no clock may know a later time.
    live_seeds: Vec<SocketAddr>,
    /// So may these, unless `chain_growth` shows that no partition separates this node from the ledger.
    unreachable_seeds: Vec<SocketAddr>,
    chain_growth: ChainGrowth,
    /// Whether inbound clocks may soon outvote the local one, unless the node dials more peers.
    pub(crate) needs_drawn_clocks: bool,
    /// Whether a voter that is later than the local clock was added since the last review.
    has_new_later_voter: bool,
    next_review_at: Duration,
}

impl Readiness {
    pub(crate) fn new(block_interval_ms: u64, max_holders_per_subnet: u32) -> Self {
        Self {
            block_interval_ms: block_interval_ms.max(1),
            peer_clocks: PeerClocks::new(block_interval_ms, max_holders_per_subnet),
            certified: SampleWindow::default(),
            is_tip_in_future: false,
            first_peers_deadline: None,
            fresh_until: Cell::default(),
            live_seeds: Vec::new(),
            unreachable_seeds: Vec::new(),
            chain_growth: ChainGrowth::default(),
            needs_drawn_clocks: false,
            has_new_later_voter: false,
            next_review_at: Duration::ZERO,
        }
    }

    pub(crate) fn observe_peer_clock(&mut self, now: Now, peer: &PeerInfo, clock_unix_ms: u64) {
        if self.peer_clocks.iter_origins(now).next().is_none() {
            self.first_peers_deadline = Some(now.monotonic + FIRST_PEERS_TIMEOUT);
            self.next_review_at = now.monotonic;
        }
        let is_new_voter = self.peer_clocks.observe_clock(now, peer, clock_unix_ms);
        self.has_new_later_voter |=
            is_new_voter && i128::from(clock_unix_ms) > i128::from(now.unix_ms) + self.get_allowance_ms();
    }

    /// Keeps a node that has just started from being ready until its first peers have announced their tips, and
    /// it has fetched those. One honest peer among them then corrects a slow clock by a certified timestamp.
    /// Returns whether this call ended that wait.
    pub(crate) fn poll(&mut self, context: &Context) -> bool {
        let now = context.get_time();
        if now >= self.next_review_at {
            self.live_seeds = context.peering.list_live_seeds();
            self.unreachable_seeds = context.peering.list_unreachable_seeds();
            self.review_votes(context.now);
            self.next_review_at = now + REVIEW_INTERVAL;
        }
        let Some(deadline) = &mut self.first_peers_deadline else { return false };
        let max_next_height = context.local.get_next_height() + MAX_LAG_BLOCKS - CLOCK_ALLOWANCE_BLOCKS;
        let is_pending =
            |peer: &Peer| peer.announcement.clock_unix_ms == 0 || peer.get_next_height() > max_next_height;
        let has_ended = now < *deadline
            && !context.peering.is_dialing(now)
            && !context.peers.iter().any(|(_, peer)| is_pending(peer));
        if has_ended {
            *deadline = now;
        }
        has_ended
    }

    fn review_votes(&mut self, now: Now) {
        if std::mem::take(&mut self.has_new_later_voter) || self.needs_drawn_clocks {
            self.needs_drawn_clocks = self.peer_clocks.needs_drawn_clocks(now);
        }
    }

    /// A future timestamp counts only until the next tip, which shows whether the other clocks are still behind.
    pub(crate) fn observe_certified_timestamp(&mut self, now: Now, timestamp_ms: u64) {
        if self.certified.0.back().is_some_and(|latest| latest.unix_ms >= timestamp_ms) {
            return;
        }
        let sample = Sample { unix_ms: timestamp_ms, observed_at: now };
        // The tip before the first poll is a stored one.
        if self.next_review_at > Duration::ZERO {
            self.chain_growth.observe_tip(sample, self.block_interval_ms);
        }
        self.certified.push(sample, self.is_tip_in_future);
        let is_behind =
            |origin_unix_ms| origin_unix_ms + self.get_allowance_ms() < sample.get_origin_unix_ms();
        self.is_tip_in_future = is_behind(compute_origin_unix_ms(now, now.unix_ms))
            && self.peer_clocks.compute_median_origin(now).is_none_or(is_behind);
    }

    /// Returns the reason if the node is not ready.
    ///
    /// `delivered` is the last delivered block's height and its timestamp, or a lower bound on that.
    pub(crate) fn check(
        &self,
        now: Now,
        delivered: Option<(u64, u64)>,
        header_height: Option<u64>,
        expects_peers: bool,
    ) -> Result<(), String> {
        let Some((height, timestamp_ms)) = delivered else {
            return Err("no block has been delivered".to_owned());
        };
        if let Some(header_height) = header_height
            && header_height.saturating_sub(height) > MAX_LAG_BLOCKS
        {
            let lag = header_height - height;
            return Err(format!(
                "delivered height {height} is {lag} blocks behind header height {header_height}"
            ));
        }
        let compute_age_ms =
            |origin_unix_ms: i128| origin_unix_ms - compute_origin_unix_ms(now, timestamp_ms);
        let local_age_ms = i128::from(now.unix_ms) - i128::from(timestamp_ms);
        let peer_age_ms = self.peer_clocks.compute_median_origin(now).map(compute_age_ms);
        let certified_age_ms =
            self.certified.0.iter().map(Sample::get_origin_unix_ms).max().map(compute_age_ms);
        let age_ms =
            peer_age_ms.max(certified_age_ms).map_or(local_age_ms, |age_ms| age_ms.max(local_age_ms));
        let interval_ms = i128::from(self.block_interval_ms);
        let max_age_ms = i128::from(MAX_LAG_BLOCKS - CLOCK_ALLOWANCE_BLOCKS) * interval_ms;
        if age_ms <= max_age_ms {
            // With no peer's clock, a slow local clock would make a stale stored tip look recent.
            let max_origin = compute_origin_unix_ms(now, timestamp_ms) + max_age_ms;
            return match peer_age_ms {
                None if expects_peers => Err("no peer has confirmed the local clock".to_owned()),
                _ if expects_peers && self.first_peers_deadline.is_some_and(|time| now.monotonic < time) => {
                    Err("waiting for the tips and clocks of the first peers".to_owned())
                }
                _ if self.peer_clocks.can_seeds_outvote(now, &self.live_seeds, max_origin) => Err(
                    "too few peers have confirmed the local clock to outvote the seeds that do not answer"
                        .to_owned(),
                ),
                _ if self.may_be_partitioned(now, max_origin) => {
                    Err("most seeds are unreachable; waiting for new blocks to confirm the local clock"
                        .to_owned())
                }
                _ => Ok(()),
            };
        }

        let allowance_ms = self.get_allowance_ms();
        let clock_note = match peer_age_ms.map(|peer_age_ms| local_age_ms - peer_age_ms) {
            Some(skew_ms) if skew_ms.abs() > allowance_ms => {
                let direction = if skew_ms > 0 { "ahead of" } else { "behind" };
                format!(
                    "; the local clock is {} {direction} the peers' median",
                    format_seconds(skew_ms.abs())
                )
            }
            _ if age_ms - local_age_ms > allowance_ms => {
                format!(
                    "; the local clock is {} behind certified timestamps",
                    format_seconds(age_ms - local_age_ms)
                )
            }
            _ => String::new(),
        };
        let (age, max_age) = (format_seconds(age_ms), format_seconds(max_age_ms));
        Err(format!("delivered block {height} is {age} old, over the limit of {max_age}{clock_note}"))
    }

    /// Whether the unheard seeds could outvote the clocks up to `max_origin`, and no new blocks have arrived.
    fn may_be_partitioned(&self, now: Now, max_origin: i128) -> bool {
        let list_seeds = || [&self.live_seeds[..], &self.unreachable_seeds].concat();
        !self.chain_growth.is_confirmed()
            && self.peer_clocks.can_seeds_outvote(now, &list_seeds(), max_origin)
    }

    /// Returns whether `check_tip` fails. A check reads every vote, so one that passes stands for a block interval.
    /// This only starts a search for peers, and never decides readiness.
    pub(crate) fn is_stale(&self, now: Duration, check_tip: impl FnOnce() -> Result<(), String>) -> bool {
        if now >= self.fresh_until.get() && check_tip().is_ok() {
            self.fresh_until.set(now + Duration::from_millis(self.block_interval_ms));
        }
        now >= self.fresh_until.get()
    }

    fn get_allowance_ms(&self) -> i128 {
        i128::from(CLOCK_ALLOWANCE_BLOCKS) * i128::from(self.block_interval_ms)
    }
}

fn format_seconds(duration_ms: i128) -> String {
    format!("{:.1} s", duration_ms as f64 / 1000.0)
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;

    use super::*;
    use crate::address::Subnet;
    use crate::wire::ids::PeerKey;

    const INTERVAL_MS: u64 = 1000;
    const TRUE_TIME_MS: u64 = 1_000_000_000;
    const START: Now = Now { monotonic: Duration::ZERO, unix_ms: TRUE_TIME_MS };
    const SLOW_START: Now = Now { unix_ms: TRUE_TIME_MS - 60_000, ..START };

    fn observe_clock(
        readiness: &mut Readiness,
        subnet: u16,
        host: u16,
        is_outbound: bool,
        clock_unix_ms: u64,
    ) {
        let address = SocketAddr::from(([0x3fff, subnet, 0, 0, 0, 0, 0, host], 1));
        readiness.observe_peer_clock(START, &create_peer(address, is_outbound), clock_unix_ms);
    }

    fn create_peer(address: SocketAddr, is_outbound: bool) -> PeerInfo {
        let (key, subnet) = (PeerKey([0; 32]), Subnet::from_ip(address.ip()));
        PeerInfo {
            key,
            address,
            subnet,
            is_outbound,
            is_introduced: false,
            slice: 0,
            handshake_rtt: Duration::ZERO,
        }
    }

    /// Six correct peers, and three subnets of 100 liars each.
    fn create_readiness(liar_clock_unix_ms: u64) -> Readiness {
        let mut readiness = Readiness::new(INTERVAL_MS, 1);
        (0..6).for_each(|subnet| observe_clock(&mut readiness, subnet, 1, true, TRUE_TIME_MS));
        (0..300).for_each(|host| observe_clock(&mut readiness, 6 + host % 3, host, true, liar_clock_unix_ms));
        Readiness { first_peers_deadline: None, ..readiness }
    }

    fn check_age(readiness: &Readiness, now: Now, age_ms: u64) -> Result<(), String> {
        readiness.check(now, Some((100, TRUE_TIME_MS - age_ms)), Some(100), true)
    }

    #[test]
    fn third_of_liars_does_not_move_the_age_limit() {
        for liar_clock_unix_ms in [0, u64::MAX] {
            let readiness = create_readiness(liar_clock_unix_ms);
            for now in [START, SLOW_START] {
                assert_eq!(check_age(&readiness, now, 15_000), Ok(()));
                assert!(check_age(&readiness, now, 15_001).is_err());
            }
        }
    }

    #[test]
    fn hosts_of_one_private_subnet_do_not_move_the_age_limit() {
        for liar_clock_unix_ms in [0, u64::MAX] {
            let mut readiness = create_readiness(TRUE_TIME_MS);
            for host in 0..200 {
                readiness.observe_peer_clock(
                    START,
                    &create_peer(([172, 17, 0, host], 1).into(), true),
                    liar_clock_unix_ms,
                );
            }
            assert_eq!(check_age(&readiness, SLOW_START, 15_000), Ok(()));
            assert!(check_age(&readiness, SLOW_START, 15_001).is_err());
        }
    }

    #[test]
    fn inbound_clocks_do_not_outvote_a_conclusive_draw() {
        let mut readiness = create_readiness(TRUE_TIME_MS);
        (100..300).for_each(|subnet| observe_clock(&mut readiness, subnet, 1, false, u64::MAX));
        assert!(check_age(&readiness, START, 0).is_err());
        (9..16).for_each(|subnet| observe_clock(&mut readiness, subnet, 1, true, TRUE_TIME_MS));
        assert_eq!(check_age(&readiness, START, 0), Ok(()));
    }

    #[test]
    fn later_inbound_clocks_start_a_search_before_they_are_the_majority() {
        let mut readiness = create_readiness(TRUE_TIME_MS);
        let is_searching = |readiness: &mut Readiness| {
            readiness.review_votes(START);
            readiness.needs_drawn_clocks
        };
        (100..106).for_each(|subnet| observe_clock(&mut readiness, subnet, 1, false, u64::MAX));
        assert!(!is_searching(&mut readiness));
        observe_clock(&mut readiness, 106, 1, false, u64::MAX);
        assert!(is_searching(&mut readiness) && check_age(&readiness, START, 0).is_ok());
        observe_clock(&mut readiness, 9, 1, true, TRUE_TIME_MS);
        observe_clock(&mut readiness, 10, 1, true, TRUE_TIME_MS);
        assert!(!is_searching(&mut readiness));
        // A slow local clock is no reason to search.
        assert!(!create_readiness(TRUE_TIME_MS).peer_clocks.needs_drawn_clocks(SLOW_START));
    }

    #[test]
    fn known_header_limits_the_lag() {
        let readiness = create_readiness(TRUE_TIME_MS);
        assert_eq!(readiness.check(START, Some((100, TRUE_TIME_MS)), Some(120), true), Ok(()));
        assert!(
            readiness
                .check(START, Some((100, TRUE_TIME_MS)), Some(121), true)
                .unwrap_err()
                .contains("21 blocks")
        );
        assert!(readiness.check(START, None, None, false).is_err());
    }

    #[test]
    fn wrong_local_clock_is_named() {
        let readiness = create_readiness(TRUE_TIME_MS);
        let fast_start = Now { unix_ms: TRUE_TIME_MS + 60_000, ..START };
        assert!(check_age(&readiness, fast_start, 0).unwrap_err().contains("clock is 60.0 s ahead of"));
        assert!(check_age(&readiness, SLOW_START, 30_000).unwrap_err().contains("clock is 60.0 s behind"));
        assert!(!check_age(&readiness, START, 30_000).unwrap_err().contains("clock"));
    }

    #[test]
    fn stored_tip_needs_a_peer_clock_if_peers_are_expected() {
        let readiness = Readiness::new(INTERVAL_MS, 1);
        assert!(check_age(&readiness, SLOW_START, 60_000).unwrap_err().contains("clock"));
        assert_eq!(readiness.check(START, Some((100, TRUE_TIME_MS)), Some(100), false), Ok(()));
    }

    #[test]
    fn certified_timestamp_ages_while_the_local_clock_stands_still() {
        let mut readiness = Readiness::new(INTERVAL_MS, 1);
        readiness.observe_certified_timestamp(START, TRUE_TIME_MS);
        let later = Now { monotonic: Duration::from_secs(16), ..START };
        readiness.observe_certified_timestamp(later, TRUE_TIME_MS);
        let reason = readiness.check(later, Some((100, TRUE_TIME_MS)), Some(100), false).unwrap_err();
        assert!(reason.contains("behind certified timestamps"), "{reason}");
    }

    #[test]
    fn inbound_flood_is_bounded_and_keeps_outbound_samples() {
        let mut readiness = create_readiness(TRUE_TIME_MS);
        (100..1000).for_each(|subnet| observe_clock(&mut readiness, subnet, 1, false, TRUE_TIME_MS));
        assert_eq!(readiness.peer_clocks.votes.len(), clocks::MAX_VOTE_COUNT);
        assert_eq!(readiness.peer_clocks.votes.values().filter(|vote| vote.is_outbound).count(), 9);
    }
}
