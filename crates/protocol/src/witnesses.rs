//! The one way to count peers. See `journal/witnesses.md`.
//!
//! Keys and connections are free, so peers count only within caps on their *address groups*: their subnet, and the IPv4
//! /16 or IPv6 /32 around it. At most 40% of the groups are assumed to lie.

use std::net::IpAddr;
use std::ops::RangeInclusive;
use std::time::Duration;

use rand::Rng;
use rand::seq::SliceRandom;
use rustc_hash::FxHashMap;

use crate::address::{Scope, Subnet};

/// How many subnets' worth of peers count in one IPv4 /16 or IPv6 /32, other than loopback.
const SUBNETS_PER_ALLOCATION: u32 = 8;
const MAX_LIAR_FRACTION: f64 = 0.4;
/// The probability with which liars pass one evaluation of the sequential test. It takes 16 unanimous votes.
const MAX_ERROR_PROBABILITY: f64 = 1e-6;
/// Absorbs the rounding errors in a sum of fractional votes.
const VOTE_TOLERANCE: f64 = 1e-9;

/// The peers admitted so far from each address group.
#[derive(Debug)]
pub(crate) struct Quota {
    subnet_cap: u32,
    /// The numbers of admitted and of offered peers.
    subnet_counts: FxHashMap<Subnet, (u32, u32)>,
    allocation_counts: FxHashMap<Subnet, u32>,
}

impl Quota {
    pub(crate) fn new(subnet_cap: u32) -> Self {
        Self { subnet_cap, subnet_counts: FxHashMap::default(), allocation_counts: FxHashMap::default() }
    }

    /// Returns whether both groups of `ip` are below their caps, and if so counts a peer in them.
    pub(crate) fn admit_peer(&mut self, ip: IpAddr) -> bool {
        let subnet = Subnet::from_ip(ip);
        let (admitted_count, offered_count) = self.subnet_counts.entry(subnet).or_default();
        let allocation_count = self.allocation_counts.entry(subnet.get_allocation()).or_default();
        let is_admitted = *admitted_count < self.subnet_cap
            && (*allocation_count / SUBNETS_PER_ALLOCATION < self.subnet_cap
                || Scope::from_ip(ip) == Some(Scope::Loopback));
        *offered_count += 1;
        *admitted_count += u32::from(is_admitted);
        *allocation_count += u32::from(is_admitted);
        is_admitted
    }
}

/// Returns the vote of each of `ips`. Those of a subnet share as many votes as [`Quota`] admits of them.
fn share_votes(subnet_cap: u32, ips: impl Iterator<Item = IpAddr> + Clone) -> impl Iterator<Item = f64> {
    let mut quota = Quota::new(subnet_cap);
    ips.clone().for_each(|ip| _ = quota.admit_peer(ip));
    ips.map(move |ip| {
        let (admitted_count, offered_count) = quota.subnet_counts[&Subnet::from_ip(ip)];
        f64::from(admitted_count) / f64::from(offered_count)
    })
}

/// Like [`share_votes`], in integer units whose sums are exact for up to 16 peers in a subnet.
pub(crate) fn share_vote_units(
    subnet_cap: u32,
    ips: impl Iterator<Item = IpAddr> + Clone,
) -> impl Iterator<Item = i64> {
    const UNITS_PER_VOTE: f64 = 720_720.0;
    share_votes(subnet_cap, ips).map(|vote| (vote * UNITS_PER_VOTE).round() as i64)
}

/// Returns the median of the values that witnesses report, by their votes. Of two middle values it takes the greater.
pub(crate) fn compute_median<T: Copy + Ord>(subnet_cap: u32, reports: &[(T, IpAddr)]) -> Option<T> {
    let votes = Vec::from_iter(share_votes(subnet_cap, reports.iter().map(|report| report.1)));
    let mut remaining_votes = votes.iter().sum::<f64>() / 2.0 + VOTE_TOLERANCE;
    let mut values = Vec::from_iter(reports.iter().map(|report| report.0).zip(votes));
    values.sort_unstable_by_key(|entry| entry.0);
    values.into_iter().find_map(|(value, vote)| {
        remaining_votes -= vote;
        (remaining_votes < 0.0).then_some(value)
    })
}

/// The answers of *witnesses* to one question. Witnesses are selected regardless of their answers, since liars answer
/// first. One that is silent, late or gone does not agree, and stays in the total.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Votes {
    agreeing: f64,
    total: f64,
}

impl Votes {
    /// Takes the address of each witness and whether it agrees.
    pub(crate) fn count_answers(
        subnet_cap: u32,
        answers: impl Iterator<Item = (IpAddr, bool)> + Clone,
    ) -> Self {
        let votes = share_votes(subnet_cap, answers.clone().map(|(ip, _)| ip));
        answers.zip(votes).fold(Self::default(), |Self { agreeing, total }, ((_, agrees), vote)| Self {
            agreeing: agreeing + vote * f64::from(agrees),
            total: total + vote,
        })
    }

    /// Counts all dissent, and the other `answers` of the witnesses that were drawn at `draw_times`.
    pub(crate) fn count_draw(
        subnet_cap: u32,
        answers: &[(IpAddr, Answer)],
        draw_times: &RangeInclusive<Duration>,
    ) -> Self {
        let counted = answers.iter().filter_map(|&(ip, answer)| match answer {
            Answer::Agreement { drawn_at } => draw_times.contains(&drawn_at).then_some((ip, true)),
            Answer::Pending { drawn_at } => (drawn_at <= *draw_times.end()).then_some((ip, false)),
            Answer::Dissent => Some((ip, false)),
        });
        Self::count_answers(subnet_cap, counted)
    }

    /// Whether an honest group agrees, if the witnesses are the whole network.
    pub(crate) fn exceeds_liar_fraction(self) -> bool {
        self.exceeds_fraction(MAX_LIAR_FRACTION)
    }

    pub(crate) fn exceeds_fraction(self, fraction: f64) -> bool {
        self.agreeing > fraction * self.total + VOTE_TOLERANCE
    }

    pub(crate) fn is_majority(self) -> bool {
        2.0 * self.agreeing > self.total + VOTE_TOLERANCE
    }

    /// The sequential test: whether an honest group agrees, if the node drew the witnesses from a larger network. If
    /// not, the caller draws more. This is the Chernoff bound on the binomial tail.
    pub(crate) fn is_conclusive(self) -> bool {
        let get_term =
            |votes: f64, fraction: f64| votes * (votes / (fraction * self.total)).max(VOTE_TOLERANCE).ln();
        let log_likelihood_ratio = get_term(self.agreeing, MAX_LIAR_FRACTION)
            + get_term(self.total - self.agreeing, 1.0 - MAX_LIAR_FRACTION);
        self.exceeds_liar_fraction() && log_likelihood_ratio >= -MAX_ERROR_PROBABILITY.ln()
    }
}

/// What a witness has answered so far.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Answer {
    Agreement {
        drawn_at: Duration,
    },
    /// It disagrees, is silent, or has failed.
    Dissent,
    /// Its first dial or its handshake is in progress.
    Pending {
        drawn_at: Duration,
    },
}

impl Answer {
    pub(crate) fn new(agrees: bool, drawn_at: Duration) -> Self {
        if agrees { Self::Agreement { drawn_at } } else { Self::Dissent }
    }
}

/// Orders `peers` at random, with one of each subnet before the second of any.
pub(crate) fn draw_by_subnet<T>(peers: impl Iterator<Item = (Subnet, T)>, rng: &mut impl Rng) -> Vec<T> {
    let (mut peers, mut counts) = (Vec::from_iter(peers), FxHashMap::<Subnet, u32>::default());
    peers.shuffle(rng);
    let rank_peer =
        |(subnet, peer)| (*counts.entry(subnet).and_modify(|count| *count += 1).or_default(), peer);
    let mut ranked = Vec::from_iter(peers.into_iter().map(rank_peer));
    // After one shuffle, the first peer of a large subnet would tend to precede that of a small one.
    ranked.shuffle(rng);
    ranked.sort_by_key(|entry| entry.0);
    ranked.into_iter().map(|entry| entry.1).collect()
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_xoshiro::Xoshiro256PlusPlus;

    use super::*;

    fn get_ip(subnet: u16) -> IpAddr {
        let [high, low] = subnet.to_be_bytes();
        [127, high, low, 1].into()
    }

    fn count_subnets(agreeing_count: u16, total_count: u16) -> Votes {
        Votes::count_answers(1, (0..total_count).map(|subnet| (get_ip(subnet), subnet < agreeing_count)))
    }

    #[test]
    fn keys_share_the_votes_of_their_address_groups() {
        let count_with_liars = |get_liar_ip: fn(u8) -> [u8; 4]| {
            let liars = (0..250).map(move |key| (get_liar_ip(key).into(), false));
            Votes::count_answers(1, liars.chain((0..10).map(|subnet| (get_ip(subnet), true)))).total.round()
        };
        assert_eq!(count_with_liars(|key| [10, 0, key % 3, key]), 13.0);
        assert_eq!(count_with_liars(|key| [198, 18, key, 1]), 18.0);
        assert!(!count_subnets(5, 10).is_majority() && !count_subnets(4, 10).exceeds_liar_fraction());
    }

    #[test]
    fn sequential_test_needs_more_witnesses_with_more_dissent() {
        for (agreeing_count, total_count, expected) in [
            (0, 0, false),
            (15, 15, false),
            (16, 16, true),
            (60, 90, false),
            (64, 96, true),
            (105, 175, true),
            (0, 400, false),
            (160, 400, false),
        ] {
            assert_eq!(
                count_subnets(agreeing_count, total_count).is_conclusive(),
                expected,
                "{agreeing_count}"
            );
        }
    }

    #[test]
    fn liars_do_not_pass_a_test_that_is_repeated_after_each_draw() {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(0);
        let mut count_passes = |fraction| {
            let run_test = |_: &u32| {
                let mut agreeing = 0.0;
                (1..=400).any(|total| {
                    agreeing += f64::from(rng.random_bool(fraction));
                    Votes { agreeing, total: total.into() }.is_conclusive()
                })
            };
            (0..10_000).filter(run_test).count()
        };
        assert_eq!(count_passes(0.4), 0);
        assert!(count_passes(0.6) > 9_900);
    }

    #[test]
    fn subnet_with_many_keys_is_not_drawn_first_more_often() {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(0);
        let peers = (0..100).map(|key: u16| (Subnet::from_ip(get_ip(key.min(3))), key >= 3));
        let first_count = (0..1000).filter(|_| draw_by_subnet(peers.clone(), &mut rng)[0]).count();
        assert!((200..300).contains(&first_count), "{first_count}");
    }
}
