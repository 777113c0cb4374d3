//! Rebuilds the imported epochs that the network cannot save, so that they are stored raw like posted ones.
//!
//! `import` keeps only a slice, so no peer offers these bodies. Once one node does, the others fetch them through
//! `Retention`, and a proof prunes them. See `journal/bugs/unsaved_history_not_raw.md`.

use std::ops::Range;
use std::time::Duration;

use cistern_code::SLICE_DROPLET_COUNT;
use rand::Rng;
use rand::seq::IteratorRandom;
use rangemap::RangeSet;

use super::estimate::Tallies;
use super::repair::STALL_TIMEOUT;
use super::schedule::draw_early_time;
use crate::history::rebuild::Rebuild;
use crate::peers::Peering;
use crate::ranges::subtract_ranges;
use crate::saved_rule::Tally;
use crate::state::config::Role;
use crate::state::fetcher::Fetcher;
use crate::state::node::NodeState;
use crate::state::overlaps::select_epochs;

/// A network that is starting looks unsaved too, so the claims must not grow for the delay of an early audit with this
/// backoff: 5 to 9 minutes with default epochs.
const SETTLE_BACKOFF_COUNT: u8 = 1;

#[derive(Debug, Default)]
pub(crate) struct ImportRetention {
    /// The highest sum of the claimed slices with and without the caps, and from when on an audit may show that it stays.
    /// It only rises, so false claims can restart the delay only until they would save the epochs.
    peak: Option<(u32, Duration)>,
    /// The unsaved epochs that have enough droplets, once the claims have settled.
    queue: RangeSet<u64>,
    /// The epoch to rebuild.
    pub(crate) epoch: Option<u64>,
    /// When the downloads so far are within the rate limit of repairs.
    next_start_at: Duration,
}

impl ImportRetention {
    /// Takes the `tallies` of an audit or a census that began at `started_at`. Returns when a further census is needed.
    pub(super) fn record_audit(
        &mut self,
        node: &NodeState,
        peering: &Peering,
        fetcher: &mut Fetcher,
        tallies: &Tallies,
        once_saved_epochs: &RangeSet<u64>,
        started_at: Duration,
    ) -> Option<Duration> {
        let inventory = node.local.get_inventory();
        if !inventory.has_imported || !node.config.coverage.keeps_imports_raw {
            return None;
        }
        let coding = &node.config.coding;
        // Holders beyond the subnet caps save nothing, but a rebuild can use them.
        let uncapped_count = peering.count_live_slices().min(coding.min_saved_slices);
        let count_droplets = |tally: &Tally| tally.claimed_count.max(uncapped_count) * SLICE_DROPLET_COUNT;
        let epochs = select_epochs(tallies, |tally| count_droplets(tally) >= coding.symbol_count.into());
        let epochs = &(&epochs & &node.proofs.unsaved_epochs) & &inventory.slice_epochs;
        let epochs = exclude_protected_epochs(node, &subtract_ranges(&epochs, once_saved_epochs));
        let was_settled = !std::mem::take(&mut self.queue).is_empty();
        let claimed_count = tallies.get(&epochs.first()?.start)?.claimed_count + uncapped_count;
        self.peak.take_if(|(peak_count, _)| claimed_count > *peak_count && !was_settled);
        let (_, settles_at) = *(self.peak)
            .get_or_insert_with(|| (claimed_count, draw_early_time(node, fetcher, SETTLE_BACKOFF_COUNT)));
        if started_at < settles_at {
            return Some(settles_at);
        }
        self.queue = epochs;
        None
    }

    /// Selects the next epoch, if all of them fit on the disk. A part of a long history would only fill it.
    pub(crate) fn review_epochs(&mut self, node: &NodeState, rebuild: &Rebuild, rng: &mut impl Rng) {
        let now = node.get_time();
        if self.queue.is_empty() {
            return self.epoch = None;
        }
        self.queue = exclude_protected_epochs(node, &self.queue);
        if let Some(epoch) = self.epoch
            && rebuild.get_stall_time(now, epoch).is_some_and(|time| time > STALL_TIMEOUT)
        {
            tracing::warn!(epoch, "cannot rebuild an imported epoch until the next audit; keep its archive");
            self.queue.remove(epoch..epoch + 1);
        }
        self.epoch.take_if(|epoch| !self.queue.contains(epoch));
        if self.epoch.is_some() || now < self.next_start_at {
            return;
        }
        let epoch_count: u64 = self.queue.iter().map(|epochs| epochs.end - epochs.start).sum();
        if node.local.get_inventory().spare_epoch_count.is_some_and(|spare_count| spare_count < epoch_count) {
            tracing::warn!(
                epoch_count,
                "the unsaved imported epochs do not fit on the disk; keep their archive"
            );
            self.queue.clear();
        }
        // Importers that rebuilt the same epoch would protect no more than one of them.
        let epoch = self.queue.iter().flat_map(Range::clone).choose(rng);
        if let Some(summary) = epoch.and_then(|epoch| node.local.get_epoch(epoch)) {
            tracing::info!(
                epoch = summary.index,
                "rebuilding an imported epoch that the network cannot save"
            );
            let bytes_per_s = node.config.coverage.repair_bytes_per_s.get();
            self.epoch = Some(summary.index);
            self.next_start_at =
                now + Duration::from_secs_f64(summary.body_bytes as f64 / bytes_per_s as f64);
        }
    }

    pub(super) fn get_next_timeout(&self) -> Duration {
        if self.queue.is_empty() { Duration::MAX } else { self.next_start_at }
    }
}

/// Removes the epochs that are raw, saved or signed as archived, and all on a node that stores no raw epochs.
fn exclude_protected_epochs(node: &NodeState, epochs: &RangeSet<u64>) -> RangeSet<u64> {
    let local = &node.local;
    if local.role != Role::Full {
        return RangeSet::new();
    }
    [local.get_complete_raw_epochs(), &local.get_inventory().saved_epochs, &node.list_archived_epochs()]
        .into_iter()
        .fold(epochs.clone(), |epochs, protected_epochs| subtract_ranges(&epochs, protected_epochs))
}
