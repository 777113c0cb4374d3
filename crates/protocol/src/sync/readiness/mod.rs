//! Decides whether the delivered prefix is provably near the true tip.
//!
//! Certified timestamps are at least one block interval apart and never in the future, so the true tip is
//! at most `(now - timestamp) / interval` blocks past any block. An estimate of `now` that is too late only
//! delays readiness, so the latest of three is used: the local clock, the median of the peers' clocks, and
//! the newest certified timestamp. That estimate must also be confirmed.

mod clocks;
mod confirmation;

use std::cell::Cell;
use std::time::Duration;

use self::clocks::{PeerClocks, Sample, SampleWindow, compute_origin_unix_ms};
use self::confirmation::ClockConfirmation;
use super::anchor::append_anchor_cause;
use crate::fetch::Peer;
use crate::peers::{PeerInfo, Peering, VisitNeeds};
use crate::state::fetcher::Fetcher;
use crate::state::node::NodeState;
use crate::wire::event::Actions;
use crate::wire::ids::Now;

/// A ready node is at most this many blocks behind the true tip.
const MAX_LAG_BLOCKS: u64 = 20;

/// The error, in block intervals, up to which a clock counts as correct.
const CLOCK_ALLOWANCE_BLOCKS: u64 = 5;

/// The longest wait, from the first clock sample, for the other peers of a node that has just started or reconnected.
const FIRST_PEERS_TIMEOUT: Duration = Duration::from_secs(3);

/// A review reads every connection and vote, so it is not repeated within this time.
const REVIEW_INTERVAL: Duration = Duration::from_millis(250);

/// With this share of later clocks, a small draw may exceed 40% by chance, so the node enlarges it beforehand.
const MAX_SETTLED_DISSENT_FRACTION: f64 = 0.25;
/// A small network has no conclusive draw, so such a draw has this duration, and starts once in this interval.
const EARLY_DRAW_DURATION: Duration = Duration::from_secs(60);
const EARLY_DRAW_INTERVAL: Duration = Duration::from_mins(20);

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
    confirmation: ClockConfirmation,
    /// Whether later clocks may soon outvote the local one, or dispute it, unless the node draws more peers.
    needs_drawn_clocks: bool,
    /// Whether over 40% of the drawn clocks, or of all, are later. The draw then has no limit on its size.
    is_disputed: bool,
    early_draw_started_at: Option<Duration>,
    /// Until this time, the first answers of an early draw do not dispute a clock that was confirmed when it started.
    confirmation_stands_until: Duration,
    next_review_at: Duration,
}

impl Readiness {
    pub(crate) fn new(
        block_interval_ms: u64,
        max_holders_per_subnet: u32,
        confirmed_origin_unix_ms: Option<i128>,
    ) -> Self {
        Self {
            block_interval_ms: block_interval_ms.max(1),
            peer_clocks: PeerClocks::new(block_interval_ms, max_holders_per_subnet),
            certified: SampleWindow::default(),
            is_tip_in_future: false,
            first_peers_deadline: None,
            fresh_until: Cell::default(),
            confirmation: ClockConfirmation::new(confirmed_origin_unix_ms),
            needs_drawn_clocks: false,
            is_disputed: false,
            early_draw_started_at: None,
            confirmation_stands_until: Duration::ZERO,
            next_review_at: Duration::ZERO,
        }
    }

    pub(crate) fn handle_announcement(
        &mut self,
        now: Now,
        peering: &Peering,
        peer: &PeerInfo,
        clock_unix_ms: u64,
    ) {
        self.observe_peer_clock(now, peer, clock_unix_ms, peering.get_draw_time(now.monotonic, peer.key));
        self.peer_clocks.set_listen_address(peer, peering.get_listen_address(peer.key));
        for address in peering.iter_seed_addresses(peer.key) {
            self.peer_clocks.record_seed_vote(now, peer, address);
        }
    }

    pub(crate) fn handle_synchronized_clock(
        &mut self,
        node: &NodeState,
        peering: &Peering,
        actions: &mut Actions,
        max_error_ms: u64,
    ) {
        let is_synchronized = i128::from(max_error_ms) <= self.get_allowance_ms();
        self.confirmation.review_clock(node, peering, actions, &self.peer_clocks, is_synchronized);
    }

    fn observe_peer_clock(
        &mut self,
        now: Now,
        peer: &PeerInfo,
        clock_unix_ms: u64,
        drawn_at: Option<Duration>,
    ) {
        if self.peer_clocks.iter_origins(now).next().is_none() {
            self.first_peers_deadline = Some(now.monotonic + FIRST_PEERS_TIMEOUT);
            self.next_review_at = now.monotonic;
        }
        let is_new_voter = self.peer_clocks.observe_clock(now, peer, clock_unix_ms, drawn_at);
        // A short run must record its confirmation too.
        if is_new_voter && peer.is_outbound && !self.confirmation.is_current(now) {
            self.next_review_at = now.monotonic;
        }
        if i128::from(clock_unix_ms) > i128::from(now.unix_ms) + self.get_allowance_ms() {
            let delay = if is_new_voter && peer.is_outbound { Duration::ZERO } else { REVIEW_INTERVAL };
            self.next_review_at = self.next_review_at.min(now.monotonic + delay);
        }
    }

    /// Keeps a node that has just started from being ready until its first peers have announced their tips, and
    /// it has fetched those. One honest peer among them then corrects a slow clock by a certified timestamp.
    /// Returns whether this call ended that wait.
    pub(crate) fn poll(
        &mut self,
        node: &NodeState,
        peering: &Peering,
        fetcher: &Fetcher,
        actions: &mut Actions,
    ) -> bool {
        let now = node.get_time();
        if now >= self.next_review_at {
            self.peer_clocks.mark_connected_voters(node.now, |key| peering.is_key_connected(key));
            self.peer_clocks.mark_drawn_voters(|key| peering.get_draw_time(now, key));
            self.peer_clocks.mark_unreachable_voters(|address| peering.is_unreachable(address));
            self.peer_clocks.remove_departed_dissent(node.now);
            self.confirmation.review_clock(node, peering, actions, &self.peer_clocks, false);
            self.review_votes(node.now);
            // `check` tests a recorded confirmation again, so its lapse may be recorded later.
            let is_settled = self.confirmation.is_current(node.now) && !self.needs_drawn_clocks;
            let settled_interval = Duration::from_millis(if is_settled { self.block_interval_ms } else { 0 });
            self.next_review_at = now + REVIEW_INTERVAL.max(settled_interval);
        }
        let Some(deadline) = &mut self.first_peers_deadline else { return false };
        let max_next_height = node.local.get_next_height() + MAX_LAG_BLOCKS - CLOCK_ALLOWANCE_BLOCKS;
        let is_pending =
            |peer: &Peer| peer.announcement.clock_unix_ms == 0 || peer.get_next_height() > max_next_height;
        let has_ended = now < *deadline
            && !peering.is_dialing(now)
            && !fetcher.peers.iter().any(|(_, peer)| is_pending(peer));
        if has_ended {
            *deadline = now;
        }
        has_ended
    }

    /// A vote outlives its connection, so a draw of clocks needs only announcements.
    pub(crate) fn review_visits(&self, now: Now) -> Option<VisitNeeds> {
        self.needs_drawn_clocks.then(|| {
            let drawn_votes = self.peer_clocks.iter_origins(now).filter(|(_, vote)| vote.is_drawn(now));
            let needs_dials = drawn_votes.count() < clocks::MAX_VOTE_COUNT || self.is_disputed;
            VisitNeeds::new_search(now.monotonic, needs_dials)
        })
    }

    fn review_votes(&mut self, now: Now) {
        let may_be_outvoted = self.peer_clocks.needs_drawn_clocks(now);
        let dissent = self.peer_clocks.count_open_dissent(now);
        self.is_disputed = may_be_outvoted || dissent.exceeds_liar_fraction();
        self.early_draw_started_at.take_if(|started_at| now.monotonic >= *started_at + EARLY_DRAW_INTERVAL);
        if self.early_draw_started_at.is_none()
            && (may_be_outvoted || dissent.exceeds_fraction(MAX_SETTLED_DISSENT_FRACTION))
        {
            self.start_early_draw(now);
        }
        let is_early_draw = dissent.exceeds_fraction(0.0)
            && self
                .early_draw_started_at
                .is_some_and(|started_at| now.monotonic < started_at + EARLY_DRAW_DURATION);
        self.needs_drawn_clocks = self.is_disputed || is_early_draw;
    }

    fn start_early_draw(&mut self, now: Now) {
        self.early_draw_started_at = Some(now.monotonic);
        if self.confirmation.is_current(now)
            && !self.peer_clocks.is_disputed(now, compute_origin_unix_ms(now, now.unix_ms))
            && self.first_peers_deadline.is_some_and(|deadline| deadline < now.monotonic)
        {
            self.confirmation_stands_until = now.monotonic + FIRST_PEERS_TIMEOUT;
        }
    }

    /// A future timestamp counts only until the next tip, which shows whether the other clocks are still behind.
    pub(crate) fn observe_certified_timestamp(&mut self, now: Now, timestamp_ms: u64) {
        if self.certified.0.back().is_some_and(|latest| latest.unix_ms >= timestamp_ms) {
            return;
        }
        let sample = Sample { unix_ms: timestamp_ms, observed_at: now };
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
        node: &NodeState,
        peering: &Peering,
        now: Now,
        delivered: Option<(u64, u64)>,
        expects_peers: bool,
    ) -> Result<(), String> {
        let origin_unix_ms = self
            .check_lag(now, delivered, node.local.get_tip().map(|tip| tip.height))
            .map_err(|reason| append_anchor_cause(node, reason))?;
        if !expects_peers {
            return Ok(());
        }
        if now.monotonic
            < self.first_peers_deadline.ok_or("no peer has announced its tip and its clock yet")?
        {
            return Err("waiting for the tips and clocks of the first peers".to_owned());
        }
        let is_still_confirmed =
            now.monotonic < self.confirmation_stands_until && self.confirmation.is_current(now);
        if !node.config.trusts_clock && !is_still_confirmed {
            self.confirmation.check_estimate(node, peering, now, &self.peer_clocks, origin_unix_ms)?;
        }
        Ok(())
    }

    /// Returns the origin of the latest estimate of the time, if `delivered` is recent by that estimate.
    fn check_lag(
        &self,
        now: Now,
        delivered: Option<(u64, u64)>,
        header_height: Option<u64>,
    ) -> Result<i128, String> {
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
            return Ok(compute_origin_unix_ms(now, timestamp_ms) + age_ms);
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
    use std::ops::Range;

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
        let drawn_at = is_outbound.then_some(START.monotonic);
        readiness.observe_peer_clock(START, &create_peer(address, is_outbound), clock_unix_ms, drawn_at);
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
        let mut readiness = Readiness::new(INTERVAL_MS, 1, None);
        (0..6).for_each(|subnet| observe_clock(&mut readiness, subnet, 1, true, TRUE_TIME_MS));
        (0..300).for_each(|host| observe_clock(&mut readiness, 6 + host % 3, host, true, liar_clock_unix_ms));
        readiness
    }

    fn check_age(readiness: &Readiness, now: Now, age_ms: u64) -> Result<(), String> {
        readiness.check_lag(now, Some((100, TRUE_TIME_MS - age_ms)), Some(100)).map(drop)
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
                    Some(START.monotonic),
                );
            }
            assert_eq!(check_age(&readiness, SLOW_START, 15_000), Ok(()));
            assert!(check_age(&readiness, SLOW_START, 15_001).is_err());
        }
    }

    /// Adds one peer with `clock_unix_ms` in each of `subnets`.
    fn observe_clocks(readiness: &mut Readiness, subnets: Range<u16>, is_outbound: bool, clock_unix_ms: u64) {
        subnets.for_each(|subnet| observe_clock(readiness, subnet, 1, is_outbound, clock_unix_ms));
    }

    fn is_drawing(readiness: &mut Readiness, now: Now) -> bool {
        readiness.review_votes(now);
        readiness.review_visits(now).is_some_and(|needs| needs.needs_dials)
    }

    #[test]
    fn draw_grows_until_it_outvotes_the_inbound_clocks() {
        for (inbound_count, liar_period) in [(200, u16::MAX), (320, 3)] {
            let mut readiness = create_readiness(TRUE_TIME_MS);
            observe_clocks(&mut readiness, 100..100 + inbound_count, false, u64::MAX);
            assert!(check_age(&readiness, START, 0).is_err());
            for subnet in (1000..3000).step_by(50) {
                if is_drawing(&mut readiness, START) {
                    for subnet in subnet..subnet + 50 {
                        let clock_unix_ms = if subnet % liar_period == 0 { u64::MAX } else { TRUE_TIME_MS };
                        observe_clock(&mut readiness, subnet, 1, true, clock_unix_ms);
                    }
                }
            }
            assert!(!is_drawing(&mut readiness, START));
            assert_eq!(check_age(&readiness, START, 0), Ok(()));
        }
    }

    #[test]
    #[should_panic(expected = "known issue: inbound_majority_blocks_ready")]
    fn connected_inbound_liars_do_not_overrule_a_unanimous_draw() {
        let mut readiness = Readiness::new(INTERVAL_MS, 1, None);
        observe_clocks(&mut readiness, 0..20, true, TRUE_TIME_MS);
        observe_clocks(&mut readiness, 100..121, false, u64::MAX);
        assert!(check_age(&readiness, START, 0).is_ok(), "known issue: inbound_majority_blocks_ready");
    }

    #[test]
    fn draw_is_repeated_before_its_votes_expire() {
        let mut readiness = Readiness::new(INTERVAL_MS, 1, None);
        observe_clocks(&mut readiness, 0..60, true, TRUE_TIME_MS);
        for (elapsed_s, expected) in [(3400, false), (3500, true)] {
            let now =
                Now { monotonic: Duration::from_secs(elapsed_s), unix_ms: TRUE_TIME_MS + 1000 * elapsed_s };
            for subnet in 100..135 {
                let is_outbound = subnet >= 130;
                let peer = create_peer(([0x3fff, subnet, 0, 0, 0, 0, 0, 1], 1).into(), is_outbound);
                let clock_unix_ms = if is_outbound { now.unix_ms } else { u64::MAX };
                readiness.observe_peer_clock(now, &peer, clock_unix_ms, is_outbound.then_some(now.monotonic));
            }
            // The peers of the first draw have left, and the draws of the five outbound ones are newer.
            readiness.peer_clocks.mark_connected_voters(now, |_| false);
            readiness.review_votes(now);
            assert_eq!(readiness.needs_drawn_clocks, expected, "{elapsed_s}");
        }
    }

    #[test]
    fn drawn_slow_clocks_do_not_overrule_more_undialable_ones() {
        for (drawn_count, undialable_count) in [(16, 17), (150, 160), (300, 320)] {
            for is_draw_first in [false, true] {
                let mut readiness = Readiness::new(INTERVAL_MS, 1, None);
                for is_outbound in [is_draw_first, !is_draw_first] {
                    match is_outbound {
                        true => observe_clocks(&mut readiness, 0..drawn_count, true, TRUE_TIME_MS),
                        false => observe_clocks(
                            &mut readiness,
                            500..500 + undialable_count,
                            false,
                            TRUE_TIME_MS + 60_000,
                        ),
                    }
                }
                assert!(check_age(&readiness, START, 0).is_err(), "{drawn_count}, {is_draw_first}");
            }
        }
    }

    #[test]
    fn third_of_fast_clocks_disputes_nothing_although_all_are_drawn() {
        for fast_count in [16, 160] {
            let mut readiness = Readiness::new(INTERVAL_MS, 1, None);
            observe_clocks(&mut readiness, 0..fast_count, true, u64::MAX);
            observe_clocks(&mut readiness, 500..500 + 2 * fast_count, false, TRUE_TIME_MS);
            assert_eq!(check_age(&readiness, START, 0), Ok(()));
            assert!(!readiness.peer_clocks.is_disputed(START, TRUE_TIME_MS.into()), "{fast_count}");
        }
    }

    #[test]
    fn subnets_of_one_allocation_do_not_evict_other_clocks() {
        let mut readiness = Readiness::new(INTERVAL_MS, 1, None);
        observe_clocks(&mut readiness, 0..10, false, TRUE_TIME_MS + 60_000);
        for subnet in 0..1000 {
            let peer = create_peer(([0x3fff, 100, subnet, 0, 0, 0, 0, 1], 1).into(), false);
            readiness.observe_peer_clock(START, &peer, TRUE_TIME_MS, None);
        }
        assert!(check_age(&readiness, START, 0).is_err());
    }

    #[test]
    fn flood_of_later_clocks_is_bounded() {
        let mut readiness = create_readiness(TRUE_TIME_MS);
        observe_clocks(&mut readiness, 100..2200, false, u64::MAX);
        assert_eq!(readiness.peer_clocks.votes.len(), clocks::MAX_CONTESTED_VOTE_COUNT);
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
        assert_eq!(readiness.check_lag(START, Some((100, TRUE_TIME_MS)), Some(120)), Ok(TRUE_TIME_MS.into()));
        assert!(
            readiness
                .check_lag(START, Some((100, TRUE_TIME_MS)), Some(121))
                .unwrap_err()
                .contains("21 blocks")
        );
        assert!(readiness.check_lag(START, None, None).is_err());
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
    fn certified_timestamp_ages_while_the_local_clock_stands_still() {
        let mut readiness = Readiness::new(INTERVAL_MS, 1, None);
        readiness.observe_certified_timestamp(START, TRUE_TIME_MS);
        let later = Now { monotonic: Duration::from_secs(16), ..START };
        readiness.observe_certified_timestamp(later, TRUE_TIME_MS);
        let reason = readiness.check_lag(later, Some((100, TRUE_TIME_MS)), Some(100)).unwrap_err();
        assert!(reason.contains("behind certified timestamps"), "{reason}");
    }

    #[test]
    fn inbound_flood_is_bounded_and_keeps_outbound_samples() {
        let mut readiness = create_readiness(TRUE_TIME_MS);
        (100..1000).for_each(|subnet| observe_clock(&mut readiness, subnet, 1, false, TRUE_TIME_MS));
        assert_eq!(readiness.peer_clocks.votes.len(), clocks::MAX_VOTE_COUNT);
        assert_eq!(readiness.peer_clocks.votes.values().filter(|vote| vote.is_drawn(START)).count(), 9);
    }
}
