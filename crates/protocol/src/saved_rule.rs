//! The one rule for "saved", as pure functions of an epoch's observed holders. See `docs/durability.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::ops::{Add, Sub};

use cistern_code::SliceId;
use cistern_ledger::CodingParameters;
use serde::{Deserialize, Serialize};

use crate::loss_bound::is_loss_tolerated;
use crate::witnesses::Quota;

/// Random ids rarely give one id more holders than twice the mean plus this many.
const HOLDER_COUNT_MARGIN: u32 = 4;

/// What a holder has shown, strongest first. One that lied or denied having its sample is no holder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Response {
    /// It can be dialed, and sent a correct sample that it did not choose.
    Verified,
    /// It has only announced the epoch.
    Claimed,
    /// It has announced the epoch, and is busy, late or not known to be dialable. The cause may be local.
    Unresponsive,
    /// This node has dialed it before, and is not connected to it now. It counts only in the distribution of
    /// the ids, from which dropping a connection must not remove a duplicate.
    Reached,
    /// This node has dialed it, and does not know whether it is a holder now. It may count as a duplicate, and never
    /// outweighs one.
    Unconfirmed,
}

/// A peer that announces a slice of an epoch.
#[derive(Clone, Copy, Debug)]
pub struct Holder {
    /// Its slice id.
    pub slice: SliceId,
    /// The remote address of its connection.
    pub ip: IpAddr,
    /// What it has shown.
    pub response: Response,
}

/// The counts of an epoch's holders, within the caps for each address group.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    /// The distinct slices of verified holders.
    pub verified_count: u32,
    /// The distinct slices of all holders.
    pub claimed_count: u32,
    /// The responsive holders whose slice another holder has too.
    pub duplicate_count: u32,
    /// The duplicates beyond those that [`count_required_slices`] covers, if a few ids have so many that the worst 40%
    /// loss would leave too few slices. Otherwise 0.
    pub excess_count: u32,
}

/// Whether an epoch survives the loss of any 40% of its holders.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// The verified holders suffice.
    Saved,
    /// The holders would not suffice even if every claim were true.
    NotSaved,
    /// It depends on holders that are not verified.
    Unknown,
}

/// The permission to delete an epoch's raw bodies. Only [`SavedRule::prove_saved`] creates one.
#[derive(Clone, Copy, Debug)]
pub struct SavedProof {
    epoch: u64,
}

impl SavedProof {
    /// The epoch that is saved.
    pub fn get_epoch(&self) -> u64 {
        self.epoch
    }
}

/// The distinct slices that save an epoch with `duplicate_count` duplicate holders.
///
/// An adversary spares duplicates, so each requires one more slice. The surcharge ends at half of
/// `min_saved_slices`: a network that large tolerates random collisions. [`Tally::excess_count`] covers the others.
pub fn count_required_slices(coding: &CodingParameters, duplicate_count: u32) -> u32 {
    // `validate_coding` accepts so few ids only without the 60% guarantee, and a surcharge could exceed them.
    if coding.slice_count < coding.symbol_count.into() {
        return coding.min_saved_slices;
    }
    let spare_id_count = coding.slice_count.saturating_sub(coding.min_saved_slices);
    coding.min_saved_slices + duplicate_count.min(coding.min_saved_slices / 2).min(spare_id_count)
}

/// The holders that a node connects to for an audit or a challenge. Twice the minimum leaves room for a third of
/// liars and for duplicate slices.
pub fn get_checked_holder_count(coding: &CodingParameters) -> usize {
    2 * coding.min_saved_slices as usize
}

impl Tally {
    /// The distinct slices that save the epoch. Two duplicates in excess let the adversary remove three more.
    pub fn get_required_count(&self, coding: &CodingParameters) -> u32 {
        match self.excess_count {
            0 => count_required_slices(coding, self.duplicate_count),
            excess_count => {
                coding.min_saved_slices + coding.min_saved_slices / 2 + (3 * excess_count).div_ceil(2)
            }
        }
    }

    /// The verified slices beyond those required.
    pub fn get_margin(&self, coding: &CodingParameters) -> i64 {
        i64::from(self.verified_count) - i64::from(self.get_required_count(coding))
    }

    /// Applies the rule.
    pub fn get_verdict(&self, coding: &CodingParameters) -> Verdict {
        if self.get_margin(coding) >= 0 {
            Verdict::Saved
        } else if self.claimed_count < self.get_required_count(coding) {
            Verdict::NotSaved
        } else {
            Verdict::Unknown
        }
    }

    fn combine_counts(self, other: Self, combine: fn(u32, u32) -> u32) -> Self {
        Self {
            verified_count: combine(self.verified_count, other.verified_count),
            claimed_count: combine(self.claimed_count, other.claimed_count),
            duplicate_count: combine(self.duplicate_count, other.duplicate_count),
            excess_count: combine(self.excess_count, other.excess_count),
        }
    }
}

impl Add for Tally {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        self.combine_counts(other, u32::add)
    }
}

impl Sub for Tally {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        self.combine_counts(other, u32::sub)
    }
}

/// The settings by which holders are counted.
#[derive(Clone, Copy, Debug)]
pub struct SavedRule {
    /// The coding parameters, with this node's `min_saved_slices`.
    pub coding: CodingParameters,
    /// How many holders in one subnet count.
    pub max_holders_per_subnet: u32,
}

impl SavedRule {
    /// Returns a proof if the verdict on `holders`, which were observed for `epoch` itself, is [`Verdict::Saved`].
    pub fn prove_saved(&self, epoch: u64, holders: &[Holder]) -> Option<SavedProof> {
        let verdict = self.count_holders(holders).get_verdict(&self.coding);
        (verdict == Verdict::Saved).then_some(SavedProof { epoch })
    }

    /// Counts `holders` within the caps.
    pub fn count_holders(&self, holders: &[Holder]) -> Tally {
        let tally = self.list_contributions(holders).into_iter().fold(Tally::default(), Tally::add);
        tally + self.count_excess(holders, tally.duplicate_count)
    }

    /// The part of the tally of `holders` that no single one contributes. Their contributions have
    /// `contributed_duplicate_count` duplicates.
    pub(crate) fn count_excess(&self, holders: &[Holder], contributed_duplicate_count: u32) -> Tally {
        let (coding, mut quota) = (&self.coding, Quota::new(self.max_holders_per_subnet));
        let covered_count = coding.min_saved_slices / 2;
        if coding.slice_count < coding.symbol_count.into() || holders.len() <= covered_count as usize {
            return Tally::default();
        }
        let mut responsive =
            Vec::from_iter(holders.iter().filter(|holder| holder.response != Response::Unresponsive));
        responsive.sort_by_key(|holder| holder.response);
        // For each id: its confirmed holders, and all of them.
        let mut id_counts = BTreeMap::<SliceId, (u32, u32)>::new();
        for holder in responsive.into_iter().filter(|holder| quota.admit_peer(holder.ip)) {
            let (confirmed_count, total_count) = id_counts.entry(holder.slice).or_default();
            *confirmed_count += u32::from(holder.response != Response::Unconfirmed);
            *total_count += 1;
        }
        let holder_count: u32 = id_counts.values().map(|&(_, total_count)| total_count).sum();
        let max_random_count = 2 * holder_count / coding.slice_count + HOLDER_COUNT_MARGIN;
        let count_untolerated_duplicates = |max_ignored_count: u32| {
            let holder_counts = Vec::from_iter(id_counts.values().map(|&(confirmed_count, total_count)| {
                if total_count > max_ignored_count { total_count } else { confirmed_count }
            }));
            let duplicate_count: u32 = holder_counts.iter().map(|count| count.saturating_sub(1)).sum();
            (duplicate_count > contributed_duplicate_count.min(covered_count)
                && !is_loss_tolerated(coding, &holder_counts))
            .then_some(duplicate_count)
        };
        // The rule must hold if all unconfirmed peers are holders, if only those of overrepresented ids are, and if
        // none is.
        let Some(duplicate_count) =
            [0, max_random_count, u32::MAX].into_iter().filter_map(count_untolerated_duplicates).max()
        else {
            return Tally::default();
        };
        Tally {
            duplicate_count: duplicate_count.saturating_sub(contributed_duplicate_count),
            excess_count: duplicate_count.saturating_sub(covered_count),
            ..Tally::default()
        }
    }

    /// What each of `holders` adds to their tally. A stronger response takes precedence within a cap and a slice.
    pub(crate) fn list_contributions(&self, holders: &[Holder]) -> Vec<Tally> {
        let mut contributions = vec![Tally::default(); holders.len()];
        let is_verified = |holder: &Holder| holder.response == Response::Verified;
        let (mut quota, mut slices) = (Quota::new(self.max_holders_per_subnet), BTreeSet::new());
        for (holder, contribution) in holders.iter().zip(&mut contributions) {
            if is_verified(holder) && !slices.contains(&holder.slice) && quota.admit_peer(holder.ip) {
                slices.insert(holder.slice);
                (contribution.verified_count, contribution.claimed_count) = (1, 1);
            }
        }
        let mut remaining = Vec::from_iter(holders.iter().zip(&mut contributions));
        remaining.sort_by_key(|(holder, _)| holder.response);
        for (holder, contribution) in remaining {
            if contribution.verified_count == 0
                && holder.response < Response::Reached
                && quota.admit_peer(holder.ip)
            {
                if slices.insert(holder.slice) {
                    contribution.claimed_count = 1;
                } else if holder.response != Response::Unresponsive {
                    contribution.duplicate_count = 1;
                }
            }
        }
        contributions
    }
}
