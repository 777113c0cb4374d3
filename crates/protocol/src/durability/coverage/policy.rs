//! When coverage is low, how many nodes repair, and which droplets they mint. All functions are pure.

use std::ops::RangeInclusive;

use cistern_code::{DegreeClass, DropletGraph, DropletId, SLICE_DROPLET_COUNT, SliceId, SymbolIndex};
use cistern_ledger::CodingParameters;
use rand::Rng;
use rand::seq::SliceRandom;

use crate::saved_rule::{Tally, Verdict};
use crate::state::repair_lists::MAX_REPAIR_DROPLET_COUNT;

/// The degrees of repair droplets. Each neighbor must be fetched, and a lower degree adds less rank
/// (`journal/repair.md`).
pub const REPAIR_DEGREES: RangeInclusive<usize> = 2..=3;

const ALARM_PERCENT: u32 = 120;
const AUDIT_TARGET_PERCENT: u32 = 130;
/// Anchors are drawn among this many symbols, so that nodes that repair at the same time choose different ones.
const ANCHOR_CANDIDATE_COUNT: usize = 64;

/// The number of live distinct slices below which nodes raise the alarm and start to repair.
pub fn get_alarm_slice_count(coding: &CodingParameters) -> u32 {
    scale_min_saved_slices(coding, ALARM_PERCENT)
}

/// Whether `tally` raises the alarm. Holders that did not answer are a reason for one only if
/// `is_shortfall_persistent`: one audit cannot tell liars from the holders that a crowd of joiners keeps busy.
pub(super) fn is_coverage_low(
    coding: &CodingParameters,
    tally: &Tally,
    is_shortfall_persistent: bool,
) -> bool {
    tally.claimed_count < get_alarm_slice_count(coding)
        || tally.get_verdict(coding) == Verdict::NotSaved
        || is_shortfall_persistent && tally.verified_count < get_alarm_slice_count(coding)
}

/// The margin of `tally`, unless it is negative only for lack of answers.
pub(super) fn get_known_margin(coding: &CodingParameters, tally: &Tally) -> Option<i64> {
    (tally.get_verdict(coding) != Verdict::Unknown).then(|| tally.get_margin(coding))
}

/// The number of live distinct slices at which an audit stops, since more would change no decision.
pub fn get_audit_target_count(coding: &CodingParameters) -> u32 {
    scale_min_saved_slices(coding, AUDIT_TARGET_PERCENT)
}

fn scale_min_saved_slices(coding: &CodingParameters, percent: u32) -> u32 {
    coding.min_saved_slices.saturating_mul(percent).div_ceil(100).min(coding.slice_count)
}

/// Whether `slice_count` slices have half again the droplets of a rebuild, so that repair droplets can be minted anew.
pub(super) fn are_slices_sufficient(coding: &CodingParameters, slice_count: u32) -> bool {
    2 * slice_count * SLICE_DROPLET_COUNT >= 3 * u32::from(coding.symbol_count)
}

/// The probability with which a node repairs after an audit with these results.
///
/// It is the fraction of the holders that must repair for the epoch to have as many droplets as it has at the
/// alarm threshold. It is 0 if the holders have too few droplets for a rebuild.
pub fn compute_repair_probability(
    coding: &CodingParameters,
    live_slice_count: u32,
    repair_droplet_count: u32,
) -> f64 {
    let count_droplets = |slice_count: u32| f64::from(slice_count) * f64::from(SLICE_DROPLET_COUNT);
    let live_droplet_count = count_droplets(live_slice_count) + f64::from(repair_droplet_count);
    if live_droplet_count < f64::from(coding.symbol_count) {
        return 0.0;
    }
    let missing_count = count_droplets(get_alarm_slice_count(coding)) - live_droplet_count;
    (missing_count / (f64::from(live_slice_count) * MAX_REPAIR_DROPLET_COUNT as f64)).clamp(0.0, 1.0)
}

/// Chooses the repair droplets of `slice`: soliton droplets of [`REPAIR_DEGREES`] that contain symbols which
/// `live_droplets` cover least.
///
/// Dense droplets cover all symbols alike, so they are not counted.
pub fn select_repair_droplets(
    graph: &DropletGraph,
    slice: SliceId,
    live_droplets: impl Iterator<Item = DropletId>,
    rng: &mut impl Rng,
) -> Vec<DropletId> {
    let mut counts = vec![0_u32; graph.get_symbol_count().into()];
    for droplet in live_droplets.filter(|droplet| droplet.get_class() != DegreeClass::Dense) {
        graph.get_neighbors(droplet).into_iter().for_each(|symbol| counts[usize::from(symbol)] += 1);
    }
    let mut symbols: Vec<SymbolIndex> = (0..graph.get_symbol_count()).collect();
    symbols.sort_by_key(|&symbol| counts[usize::from(symbol)]);
    symbols.truncate(ANCHOR_CANDIDATE_COUNT);
    symbols.shuffle(rng);
    let droplets =
        symbols.into_iter().filter_map(|anchor| find_repair_droplet(graph, slice, anchor, &REPAIR_DEGREES));
    droplets.take(MAX_REPAIR_DROPLET_COUNT).collect()
}

/// Finds the first soliton repair droplet of `slice` that contains `anchor` and has one of `degrees`.
pub fn find_repair_droplet(
    graph: &DropletGraph,
    slice: SliceId,
    anchor: SymbolIndex,
    degrees: &RangeInclusive<usize>,
) -> Option<DropletId> {
    (0..=u8::MAX)
        .map(|variant| DropletId::new_repair(slice, anchor, DegreeClass::Soliton, variant))
        .find(|&droplet| degrees.contains(&graph.get_neighbors(droplet).len()))
}

/// The fewest holders that have any droplet of one symbol. Their loss makes the epoch unrecoverable.
pub fn count_rarest_symbol_holders<Droplets: Iterator<Item = DropletId>>(
    graph: &DropletGraph,
    holders: impl Iterator<Item = Droplets>,
) -> u32 {
    // For each symbol: its holder count, and the last holder that was counted.
    let mut counts = vec![(0, usize::MAX); graph.get_symbol_count().into()];
    for (holder, droplets) in holders.enumerate() {
        for symbol in droplets.flat_map(|droplet| graph.get_neighbors(droplet)) {
            let (holder_count, last_holder) = &mut counts[usize::from(symbol)];
            *holder_count += u32::from(std::mem::replace(last_holder, holder) != holder);
        }
    }
    counts.into_iter().map(|(holder_count, _)| holder_count).min().unwrap_or(0)
}
