//! Which sealed epochs the node needs next, and whether to fetch each raw or as droplets.

use std::ops::Range;

use cistern_code::SLICE_DROPLET_COUNT;
use rangemap::RangeSet;
use rustc_hash::FxHashSet;

use crate::admission::{Admission, admit_epochs};
use crate::bodies::find_offer;
use crate::context::Context;
use crate::rebuild::{MAX_OPEN_EPOCHS, Rebuild};
use crate::streams::Streams;

/// Droplets are preferred to raw bodies once peers offer this many percent of the symbol count.
const PREFERRED_DROPLET_PERCENT: u64 = 150;

/// The sealed epochs to fetch, in order of priority. An epoch whose peel has stalled is in both lists.
#[derive(Debug, Default)]
pub(crate) struct Needs {
    pub(crate) coded_epochs: Vec<u64>,
    pub(crate) raw_epochs: Vec<u64>,
    /// The blocks to fetch without the rest of their epochs.
    pub(crate) read_ranges: Vec<Range<u64>>,
}

impl Needs {
    pub(crate) fn compute(
        context: &Context,
        streams: &Streams,
        rebuild: &Rebuild,
        deferred_epochs: &RangeSet<u64>,
    ) -> Self {
        let Admission { whole_epochs, read_ranges } =
            admit_epochs(context, streams, rebuild, iter_store_epochs(context, rebuild, deferred_epochs));
        let mut needs = Self { read_ranges, ..Self::default() };
        for epoch in whole_epochs {
            let is_raw_preferred = !rebuild.has_fetch(epoch) && is_raw_preferred(context, epoch);
            if !is_raw_preferred {
                needs.coded_epochs.push(epoch);
            }
            if is_raw_preferred || rebuild.get_stall_time(context.get_time(), epoch).is_some() {
                needs.raw_epochs.push(epoch);
            }
        }
        needs
    }
}

/// The epochs that the store needs, in order.
///
/// The slices of `deferred_epochs` are being copied. A rebuild of one that has started continues.
fn iter_store_epochs(
    context: &Context,
    rebuild: &Rebuild,
    deferred_epochs: &RangeSet<u64>,
) -> impl Iterator<Item = u64> {
    let local = &context.local;
    let inventory = local.get_inventory();
    let undeferred_ranges: Vec<_> =
        local.get_missing_slices().iter().flat_map(|epochs| deferred_epochs.gaps(epochs)).collect();
    let started_epochs = rebuild.iter_open_epochs().filter(|epoch| deferred_epochs.contains(epoch));
    // A full rebuild also verifies the epochs whose slice an earlier run copied.
    let copied_epochs = (inventory.slice_epochs.iter().filter(|_| context.config.is_full_rebuild))
        .flat_map(|epochs| inventory.verified_epochs.gaps(epochs))
        .flatten();
    let missing_slices = started_epochs
        .chain(undeferred_ranges.into_iter().flatten())
        .chain(copied_epochs)
        .take(MAX_OPEN_EPOCHS);
    // Part of a raw epoch can neither check holders nor be deleted, until the epoch is whole in either form.
    let partial_epochs =
        local.iter_partial_raw_epochs().filter(|&epoch| local.has_slice(epoch) && !local.is_saved(epoch));
    missing_slices.chain(partial_epochs.take(MAX_OPEN_EPOCHS)).filter(|&epoch| !local.has_all_bodies(epoch))
}

/// Whether a peer offers the epoch's next raw body, and either few droplets exist or most bodies are here.
fn is_raw_preferred(context: &Context, epoch: u64) -> bool {
    let heights = context.local.get_heights(epoch);
    let gaps: Vec<_> = context.local.get_inventory().raw_heights.gaps(&heights).collect();
    let is_offered = gaps.first().is_some_and(|gap| {
        let first_missing = gap.start..gap.start + 1;
        context.peers.iter().any(|(_, peer)| !peer.is_suspect() && find_offer(peer, &first_missing).is_some())
    });
    let missing_count: u64 = gaps.iter().map(|gap| gap.end - gap.start).sum();
    is_offered && (2 * missing_count <= heights.end - heights.start || !has_enough_droplets(context, epoch))
}

fn has_enough_droplets(context: &Context, epoch: u64) -> bool {
    let holders = context.peers.iter().filter(|(_, peer)| peer.has_slice(epoch));
    let slices: FxHashSet<_> = holders.map(|(_, peer)| peer.announcement.slice).collect();
    let droplet_count = slices.len() as u64 * u64::from(SLICE_DROPLET_COUNT);
    droplet_count * 100 >= u64::from(context.config.coding.symbol_count) * PREFERRED_DROPLET_PERCENT
}
