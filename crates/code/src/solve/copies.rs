//! Chooses between the differing copies of droplets, whatever the rank of their errors.
//!
//! A liar that copies the slice id of an honest holder withholds nothing, and failed combinations cannot single it
//! out, since a long combination has dozens of such droplets. But the difference of two copies is the error itself.
//! So each parity check of the graph is a linear equation in the choices between holders, and a few determine them.

use super::basis::Basis;
use super::elimination::MAX_WEIGHTED_DEGREE;
use super::{Candidate, Round};
use crate::prng::{SplitMix64, mix_bits};
use crate::{DropletId, SourceId};
use std::collections::{BTreeMap, BTreeSet};

/// The bits of a fingerprint that each check compares.
const CHECK_BITS: usize = u64::BITS as usize;
const MAX_CHECK_COUNT: usize = 128;
/// A false droplet without a true copy contradicts every check that contains it. So each selection defers a random
/// fraction of the slices, up to this one.
const MAX_DEFERRED_FRACTION: f64 = 0.7;
/// Copies are fetched while fewer droplets than this, for each symbol, are retained. A node restarts its decoder at 1.5.
const MAX_RETAINED_RATIO: f64 = 1.375;
/// The pairs of variables whose elimination takes as long as one symbol XOR.
const VARIABLE_PAIRS_PER_WORK: usize = 16;

/// Returns `indices` grouped by droplet id. Groups are ordered by their first member, and keep the order of `indices`.
fn group_copies(candidates: &[Candidate], indices: impl Iterator<Item = usize>) -> Vec<Vec<usize>> {
    let (mut groups, mut group_indices) = (Vec::<Vec<usize>>::new(), BTreeMap::new());
    for index in indices {
        let group_index = *group_indices.entry(candidates[index].id).or_insert_with(|| {
            groups.push(Vec::new());
            groups.len() - 1
        });
        groups[group_index].push(index);
    }
    groups
}

/// Returns the offers of droplets of which another copy is retained, preferring sparse ones.
pub(super) fn list_missing_copies(round: &Round) -> BTreeSet<(DropletId, SourceId)> {
    let candidates = &round.candidates;
    let is_retained = |&index: &usize| candidates[index].retained_index.is_some();
    let mut groups = group_copies(candidates, 0..candidates.len());
    groups.retain(|copies| copies.iter().any(is_retained));
    groups.sort_by_key(|copies| candidates[copies[0]].unknown.len());
    let max_count = ((round.symbol_count as f64 * MAX_RETAINED_RATIO) as usize)
        .saturating_sub((0..candidates.len()).filter(is_retained).count());
    let missing = groups.into_iter().flatten().filter(|index| !is_retained(index)).take(max_count);
    missing.map(|index| (candidates[index].id, candidates[index].source)).collect()
}

/// Returns pairs of sources whose copies of a droplet differ. At least one of each pair has lied.
pub(super) fn list_conflicts(round: &Round) -> BTreeSet<BTreeSet<SourceId>> {
    let mut conflicts = BTreeSet::new();
    for copies in group_copies(&round.candidates, round.fingerprints.keys().copied()) {
        let differing =
            copies.iter().filter(|&copy| round.fingerprints[copy] != round.fingerprints[&copies[0]]);
        conflicts.extend(
            differing.map(|&copy| [copies[0], copy].map(|index| round.candidates[index].source).into()),
        );
    }
    conflicts
}

/// Returns an elimination order with one fingerprinted copy of each droplet, chosen so that its earliest parity checks
/// hold, and the work that this took. `order` has all candidates, cheapest first.
pub(super) fn select_copies(
    round: &Round,
    order: &[usize],
    generator: &mut SplitMix64,
) -> (Vec<usize>, usize) {
    let Round { candidates, fingerprints, .. } = round;
    let (salt, deferred_fraction) =
        (generator.draw_word(), MAX_DEFERRED_FRACTION * generator.draw_fraction());
    let mut groups = group_copies(candidates, order.iter().copied());
    groups.sort_by_cached_key(|copies| {
        let first = &candidates[copies[0]];
        // A copy that is missing may be the only true one.
        let is_incomplete = copies.iter().any(|copy| !fingerprints.contains_key(copy));
        let is_deferred =
            mix_bits(salt ^ u64::from(first.id.slice)) < (deferred_fraction * u64::MAX as f64) as u64;
        (is_incomplete, is_deferred, first.unknown.len().min(MAX_WEIGHTED_DEGREE), copies.len() == 1)
    });
    groups.retain_mut(|copies| {
        copies.retain(|copy| fingerprints.contains_key(copy));
        !copies.is_empty()
    });

    // A variable says that a copy replaces the first one. An honest holder is right about its whole slice, so droplets
    // with the same holders share their variables, which are consecutive.
    let (mut first_variables, mut variable_count) = (BTreeMap::new(), 0);
    let assign_variables = |copies: &Vec<usize>| {
        let sources = Vec::from_iter(copies.iter().map(|&copy| candidates[copy].source));
        let first_variable = *first_variables.entry(sources).or_insert(variable_count);
        variable_count = variable_count.max(first_variable + copies.len() - 1);
        Vec::from_iter((first_variable..).zip(copies[1..].iter().copied()))
    };
    let alternatives = Vec::from_iter(groups.iter().map(assign_variables));

    let mut basis = Basis::new(round.symbol_count);
    let checks = groups.iter().enumerate().filter_map(|(group, copies)| {
        let columns = candidates[copies[0]].unknown.iter().map(|&symbol| symbol.into());
        basis.insert_vector(group, columns).map(|members| members.into_iter().chain([group]))
    });
    // By check: the sum of the first copies, and what each variable adds to it.
    let (mut syndromes, mut differences) = (Vec::new(), vec![[0; MAX_CHECK_COUNT]; variable_count]);
    let get_hash = |index: usize| fingerprints[&index][0] as u64;
    for (check, members) in checks.take(MAX_CHECK_COUNT).enumerate() {
        syndromes.push(0);
        for group in members {
            let first_hash = get_hash(groups[group][0]);
            syndromes[check] ^= first_hash;
            for &(variable, copy) in &alternatives[group] {
                differences[variable][check] ^= first_hash ^ get_hash(copy);
            }
        }
    }
    let check_count = Vec::from_iter(1..=syndromes.len())
        .partition_point(|&count| solve_checks(&differences, &syndromes[..count]).is_some());
    let solution = solve_checks(&differences, &syndromes[..check_count]).unwrap_or_default();
    let selected = groups.iter().zip(&alternatives).map(|(copies, alternatives)| {
        alternatives
            .iter()
            .find(|(variable, _)| solution.contains(variable))
            .map_or(copies[0], |&(_, copy)| copy)
    });
    (selected.collect(), variable_count.pow(2) / VARIABLE_PAIRS_PER_WORK)
}

/// Returns indices of `differences` whose sum begins with `syndromes`, or `None` if no sum does.
fn solve_checks(differences: &[[u64; MAX_CHECK_COUNT]], syndromes: &[u64]) -> Option<Vec<usize>> {
    let column_count = syndromes.len() * CHECK_BITS;
    let mut basis = Basis::new(column_count);
    let mut insert_words = |tag, words: &[u64]| {
        let columns = (0..column_count).filter(|bit| words[bit / CHECK_BITS] >> (bit % CHECK_BITS) & 1 == 1);
        basis.insert_vector(tag, columns)
    };
    differences.iter().enumerate().for_each(|(variable, words)| _ = insert_words(variable, words));
    insert_words(differences.len(), syndromes)
}
