//! Estimates of other clocks: those of the peers, and the one that dates certified blocks.
//!
//! Each reading is stored as its origin, the clock's value at monotonic time zero, which no step of the wall clock
//! changes. A delivery delay can only lower an origin, so each estimate is a windowed maximum. The window is short,
//! so that a wrong reading or an error of the monotonic clock leaves it soon (`journal/readiness.md`).

use std::collections::{BTreeMap, VecDeque};
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use super::CLOCK_ALLOWANCE_BLOCKS;
use crate::address::{Scope, Subnet};
use crate::peers::{DRAW_LIFETIME, PeerInfo, Peering};
use crate::state::timing::Timing;
use crate::wire::ids::{Now, PeerKey};
use crate::witnesses::{Quota, Votes, compute_median};

const WINDOW_SAMPLE_COUNT: usize = 4;

/// Votes outlive their connections, because a third of liars is often a majority of ten peers.
pub(super) const MAX_VOTE_COUNT: usize = 256;
/// The limit while clocks disagree. It holds a draw that outvotes the 320 inbound connections with a third of it lying.
pub(super) const MAX_CONTESTED_VOTE_COUNT: usize = 2048;
const MAX_VOTE_AGE: Duration = Duration::from_secs(3600);
/// A peer that searches for a newer tip closes and reopens its connections, so it has left only after this long.
const DEPARTURE_TIMEOUT: Duration = Duration::from_secs(30);
/// The votes of one draw expire together, so the next draw starts this long before.
const REDRAW_LEAD_TIME: Duration = Duration::from_secs(120);
/// A peer may have left or corrected its clock since a report. One that is older than this does not keep a node from a draw.
const RECENT_VOTE_AGE: Duration = Duration::from_secs(300);

/// Returns what a clock that reads `unix_ms` at `now` read at monotonic time zero.
pub(super) fn compute_origin_unix_ms(now: Now, unix_ms: u64) -> i128 {
    i128::from(unix_ms) - now.monotonic.as_millis() as i128
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Sample {
    pub unix_ms: u64,
    pub observed_at: Now,
}

impl Sample {
    pub(super) fn get_origin_unix_ms(&self) -> i128 {
        compute_origin_unix_ms(self.observed_at, self.unix_ms)
    }

    fn get_age(&self, now: Now) -> Duration {
        now.monotonic.saturating_sub(self.observed_at.monotonic)
    }

    /// By how much the monotonic clock has advanced more than the wall clock since the observation.
    fn get_drift_ms(&self, now: Now) -> i128 {
        compute_origin_unix_ms(self.observed_at, self.observed_at.unix_ms)
            - compute_origin_unix_ms(now, now.unix_ms)
    }
}

/// The latest samples of one clock, oldest first.
#[derive(Clone, Debug, Default)]
pub(super) struct SampleWindow(pub VecDeque<Sample>);

impl SampleWindow {
    pub(super) fn push(&mut self, sample: Sample, replaces_latest: bool) {
        if replaces_latest {
            self.0.pop_back();
        } else if self.0.len() == WINDOW_SAMPLE_COUNT {
            self.0.pop_front();
        }
        self.0.push_back(sample);
    }
}

/// The owner of one stored clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Voter {
    Subnet(Subnet),
    /// A loopback or private host, which shares the vote of its subnet with the other hosts.
    Host(IpAddr),
}

impl Voter {
    fn from_ip(ip: IpAddr) -> Self {
        match Scope::from_ip(ip) {
            Some(Scope::Public) => Self::Subnet(Subnet::from_ip(ip)),
            _ => Self::Host(ip),
        }
    }
}

/// The clock of the voter's node that reported last.
#[derive(Clone, Debug)]
pub(super) struct Vote {
    key: PeerKey,
    ip: IpAddr,
    samples: SampleWindow,
    reported_at: Duration,
    /// When this node last drew a node of the voter.
    drawn_at: Option<Duration>,
    /// Whether the node was connected at its report, or at the last review since.
    is_connected: bool,
    /// The last report or review at which it was.
    connected_at: Duration,
    listen_address: Option<SocketAddr>,
    /// Whether a dial to `listen_address` has found no listener since the connection ended.
    is_unreachable: bool,
}

impl Vote {
    fn is_current(&self, now: Now) -> bool {
        now.monotonic <= self.reported_at + MAX_VOTE_AGE
    }

    pub(super) fn is_drawn(&self, now: Now) -> bool {
        self.drawn_at.is_some_and(|drawn_at| now.monotonic <= drawn_at + DRAW_LIFETIME)
    }

    /// Whether the voter is connected or drawn. Any other one selected itself, and has left.
    fn is_active(&self, now: Now) -> bool {
        self.is_connected || self.is_drawn(now)
    }

    fn is_recent(&self, now: Now) -> bool {
        self.is_connected || self.is_drawn(now) && now.monotonic <= self.connected_at + RECENT_VOTE_AGE
    }

    /// Whether the voter is active, and no dial has shown that it has left.
    fn is_present(&self, now: Now) -> bool {
        self.is_active(now) && !self.is_unreachable
    }
}

#[derive(Debug)]
pub(super) struct PeerClocks {
    pub votes: BTreeMap<Voter, Vote>,
    /// Another node of its subnet replaces a seed in `votes`, but not here.
    seed_votes: BTreeMap<SocketAddr, Vote>,
    report_interval: Duration,
    max_drift_ms: i128,
    subnet_cap: u32,
}

impl PeerClocks {
    pub(super) fn new(block_interval_ms: u64, subnet_cap: u32) -> Self {
        Self {
            subnet_cap,
            votes: BTreeMap::new(),
            seed_votes: BTreeMap::new(),
            report_interval: Timing::new(block_interval_ms).get_clock_report_interval(),
            max_drift_ms: i128::from(CLOCK_ALLOWANCE_BLOCKS) * i128::from(block_interval_ms),
        }
    }

    /// Returns whether the clock is that of a new voter.
    pub(super) fn observe_clock(
        &mut self,
        now: Now,
        peer: &PeerInfo,
        unix_ms: u64,
        drawn_at: Option<Duration>,
    ) -> bool {
        let voter = Voter::from_ip(peer.address.ip());
        let previous = self.votes.remove(&voter);
        let is_new = previous.is_none();
        let drawn_at = drawn_at.max(previous.as_ref().and_then(|vote| vote.drawn_at));
        let mut samples =
            previous.filter(|vote| vote.key == peer.key).map(|vote| vote.samples).unwrap_or_default();
        let sample = Sample { unix_ms, observed_at: now };
        // A burst takes one entry, so the messages that were buffered during a pause do not fill the window.
        match samples.0.back().filter(|latest| latest.get_age(now) < self.report_interval / 2) {
            Some(latest) if latest.get_origin_unix_ms() >= sample.get_origin_unix_ms() => {}
            latest => samples.push(sample, latest.is_some()),
        }
        self.votes.insert(
            voter,
            Vote {
                key: peer.key,
                ip: peer.address.ip(),
                samples,
                reported_at: now.monotonic,
                drawn_at,
                is_connected: true,
                connected_at: now.monotonic,
                listen_address: None,
                is_unreachable: false,
            },
        );
        if is_new && self.is_over_capacity(now) {
            self.evict_vote(now, peer.address.ip());
        }
        is_new
    }

    /// Removes one vote for the new one from `new_ip`. An allocation that exceeds its cap displaces only its own votes.
    fn evict_vote(&mut self, now: Now, new_ip: IpAddr) {
        let allocation = Subnet::from_ip(new_ip).get_allocation();
        let is_in_allocation = |vote: &Vote| Subnet::from_ip(vote.ip).get_allocation() == allocation;
        let mut quota = Quota::new(self.subnet_cap);
        let is_within_cap =
            self.votes.values().filter(|vote| is_in_allocation(vote)).all(|vote| quota.admit_peer(vote.ip));
        let candidates = self.votes.iter().filter(|(_, vote)| is_within_cap || is_in_allocation(vote));
        // Anyone can connect and stay, so the latest draws remain, and not the latest reports.
        let evicted = candidates.min_by_key(|(_, vote)| {
            (vote.drawn_at.filter(|_| vote.is_drawn(now)), vote.is_connected, vote.reported_at)
        });
        let evicted = *evicted.expect("the new vote is a candidate").0;
        self.votes.remove(&evicted);
    }

    /// Each clock that is later than the local one raises the capacity by two. An eviction thus changes no majority: it
    /// occurs only while the other votes lead by over `MAX_VOTE_COUNT`.
    fn is_over_capacity(&self, now: Now) -> bool {
        let vote_count = self.votes.len();
        vote_count > MAX_CONTESTED_VOTE_COUNT
            || vote_count > MAX_VOTE_COUNT && vote_count > MAX_VOTE_COUNT + 2 * self.count_later_voters(now)
    }

    fn count_later_voters(&self, now: Now) -> usize {
        let local_origin = compute_origin_unix_ms(now, now.unix_ms);
        self.iter_origins(now).filter(|&(reported, _)| self.is_later(reported, local_origin)).count()
    }

    /// Also removes the votes that have expired.
    pub(super) fn mark_connected_voters(&mut self, now: Now, is_connected: impl Fn(PeerKey) -> bool) {
        self.votes.retain(|_, vote| vote.is_current(now));
        for vote in self.votes.values_mut() {
            vote.is_connected = is_connected(vote.key);
            if vote.is_connected {
                (vote.connected_at, vote.is_unreachable) = (now.monotonic, false);
            }
        }
    }

    /// Takes the address at which `peer`, which has just reported, can be dialed again.
    pub(super) fn set_listen_address(&mut self, peer: &PeerInfo, listen_address: Option<SocketAddr>) {
        if let Some(vote) = self.votes.get_mut(&Voter::from_ip(peer.address.ip())) {
            vote.listen_address = listen_address;
        }
    }

    pub(super) fn mark_unreachable_voters(&mut self, is_unreachable: impl Fn(SocketAddr) -> bool) {
        for vote in self.votes.values_mut().filter(|vote| !vote.is_connected && !vote.is_unreachable) {
            vote.is_unreachable = vote.listen_address.is_some_and(&is_unreachable);
        }
    }

    /// Removes the later clocks of the undrawn peers that have left, if a draw confirms the local clock. No inbound slot
    /// limits their number, so no draw could outvote them.
    pub(super) fn remove_departed_dissent(&mut self, now: Now) {
        let local_origin = compute_origin_unix_ms(now, now.unix_ms);
        let is_departed_dissent = |vote: &Vote| {
            !vote.is_active(now)
                && now.monotonic >= vote.connected_at + DEPARTURE_TIMEOUT
                && self.get_origin(now, vote).is_some_and(|reported| self.is_later(reported, local_origin))
        };
        let departed_votes = self.votes.iter().filter(|(_, vote)| is_departed_dissent(vote));
        let voters = Vec::from_iter(departed_votes.map(|(&voter, _)| voter));
        if !voters.is_empty() && self.is_confirmed_by_draw(now, local_origin) {
            voters.iter().for_each(|voter| _ = self.votes.remove(voter));
        }
    }

    /// Takes the draws of connected peers since their last reports.
    pub(super) fn mark_drawn_voters(&mut self, get_draw_time: impl Fn(PeerKey) -> Option<Duration>) {
        self.votes.values_mut().for_each(|vote| vote.drawn_at = vote.drawn_at.max(get_draw_time(vote.key)));
    }

    /// Takes the clock that `peer` has just reported for that of the seed at `address`.
    pub(super) fn record_seed_vote(&mut self, now: Now, peer: &PeerInfo, address: SocketAddr) {
        self.seed_votes.retain(|_, vote| vote.is_current(now));
        let vote = self.votes.get(&Voter::from_ip(peer.address.ip()));
        self.seed_votes.extend(vote.map(|vote| (address, vote.clone())));
    }

    /// Of two middle origins this takes the later one, which is the safe direction. No draw overrules it, since most peers
    /// cannot be dialed and are never drawn.
    pub(super) fn compute_median_origin(&self, now: Now) -> Option<i128> {
        compute_median(self.subnet_cap, &self.list_reports(now, |_| true))
    }

    /// Whether more clocks than liars can have are later than the local one and the drawn median, now or once the oldest
    /// votes have expired. Inbound peers select themselves, so they may soon be the majority unless the node draws more.
    /// If most recent clocks are later, only further dials show whether the older votes still hold.
    pub(super) fn needs_drawn_clocks(&self, now: Now) -> bool {
        if self.count_later_voters(now) == 0 {
            return false;
        }
        let local_origin = compute_origin_unix_ms(now, now.unix_ms);
        let drawn_median =
            compute_median(self.subnet_cap, &self.list_reports(now, |vote| vote.is_drawn(now)));
        let origin = drawn_median.map_or(local_origin, |median| median.max(local_origin));
        let redraw_time = Now { monotonic: now.monotonic + REDRAW_LEAD_TIME, ..now };
        [now, redraw_time].into_iter().any(|time| {
            self.has_later_fraction(now, origin, |vote| vote.is_current(time))
                || self.has_later_fraction(now, origin, |vote| vote.is_current(time) && vote.is_active(now))
        }) || self.has_later_fraction(now, origin, |vote| vote.is_present(now))
            || self.has_later_majority(now, origin, |vote| vote.is_recent(now))
    }

    /// The drawn clocks that are later than both the local one and the median of all, unless the draw has overruled them.
    pub(super) fn count_open_dissent(&self, now: Now) -> Votes {
        let local_origin = compute_origin_unix_ms(now, now.unix_ms);
        if self.count_later_voters(now) == 0 {
            return Votes::default();
        }
        let origin = self.compute_median_origin(now).map_or(local_origin, |median| median.max(local_origin));
        if self.is_confirmed_by_draw(now, origin) {
            return Votes::default();
        }
        self.count_votes(now, |vote| vote.is_drawn(now), |reported| self.is_later(reported, origin))
    }

    /// Whether at least half of the seeds have reported a clock that is not later than `origin`.
    pub(super) fn is_confirmed_by_seeds(&self, now: Now, peering: &Peering, origin: i128) -> bool {
        let share = peering.compute_seed_share(|address, key| {
            // A seed may have connected from another address before a dial showed its key.
            let find_by_key = || self.votes.values().find(|vote| Some(vote.key) == key);
            let vote = self.seed_votes.get(&address).or_else(find_by_key);
            vote.and_then(|vote| self.get_origin(now, vote))
                .is_some_and(|reported| !self.is_later(reported, origin))
        });
        share >= Some(0.5)
    }

    pub(super) fn is_confirmed_by_draw(&self, now: Now, origin: i128) -> bool {
        self.count_votes(now, |vote| vote.is_drawn(now), |reported| !self.is_later(reported, origin))
            .is_conclusive()
    }

    /// Whether most active clocks, most present ones, or over 40% of the drawn ones are later than `origin`. A failed dial
    /// may have a local cause, so it can start a dispute, but ends none.
    ///
    /// Most nodes cannot be dialed, so a draw of any size may be a minority of the peers. It counts only if over 40% of all
    /// clocks are later too, or most of the connected ones.
    pub(super) fn is_disputed(&self, now: Now, origin: i128) -> bool {
        if !self.iter_origins(now).any(|(reported, _)| self.is_later(reported, origin)) {
            return false;
        }
        self.has_later_majority(now, origin, |vote| vote.is_active(now))
            || self.has_later_majority(now, origin, |vote| vote.is_present(now))
            || self.has_later_fraction(now, origin, |vote| vote.is_drawn(now))
                && (self.has_later_fraction(now, origin, |_| true)
                    || self.has_later_majority(now, origin, |vote| vote.is_connected))
    }

    /// Whether most of the clocks that `is_counted` accepts are later than `origin`.
    fn has_later_majority(&self, now: Now, origin: i128, is_counted: impl Fn(&Vote) -> bool) -> bool {
        self.count_votes(now, is_counted, |reported| self.is_later(reported, origin)).is_majority()
    }

    /// Whether over 40% of the clocks that `is_counted` accepts are later than `origin`.
    fn has_later_fraction(&self, now: Now, origin: i128, is_counted: impl Fn(&Vote) -> bool) -> bool {
        self.count_votes(now, is_counted, |reported| self.is_later(reported, origin)).exceeds_liar_fraction()
    }

    fn is_later(&self, reported_origin: i128, origin: i128) -> bool {
        reported_origin > origin + self.max_drift_ms
    }

    fn count_votes(
        &self,
        now: Now,
        is_counted: impl Fn(&Vote) -> bool,
        agrees: impl Fn(i128) -> bool,
    ) -> Votes {
        let reports = self.list_reports(now, is_counted);
        Votes::count_answers(self.subnet_cap, reports.iter().map(|&(origin, ip)| (ip, agrees(origin))))
    }

    fn list_reports(&self, now: Now, is_counted: impl Fn(&Vote) -> bool) -> Vec<(i128, IpAddr)> {
        self.iter_origins(now)
            .filter_map(|(origin, vote)| is_counted(vote).then_some((origin, vote.ip)))
            .collect()
    }

    /// One origin for each voter that has a usable sample.
    pub(super) fn iter_origins(&self, now: Now) -> impl Iterator<Item = (i128, &Vote)> {
        self.votes.values().filter_map(move |vote| Some((self.get_origin(now, vote)?, vote)))
    }

    /// A sample's age is unknown if the two local clocks disagree about it. It is then usable only until the next
    /// report is overdue, so that the connected peers keep their votes whichever clock is wrong.
    fn get_origin(&self, now: Now, vote: &Vote) -> Option<i128> {
        let is_usable = |sample: &&Sample| {
            sample.get_age(now) <= 2 * self.report_interval || sample.get_drift_ms(now) <= self.max_drift_ms
        };
        let origins = vote.samples.0.iter().filter(is_usable).map(Sample::get_origin_unix_ms);
        origins.max().filter(|_| vote.is_current(now))
    }
}
