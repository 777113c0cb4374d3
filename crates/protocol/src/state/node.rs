//! What the node knows about itself. Most components only read it.

use std::time::Duration;

use cistern_code::statement::Topic;
use cistern_code::{DropletGraph, EpochSummary, SliceId};
use rangemap::RangeSet;

use super::config::Config;
use super::local::LocalChain;
use super::proofs::Proofs;
use super::slice_backlog::SliceBacklog;
use crate::ranges::subtract_ranges;
use crate::saved_rule::SavedProof;
use crate::wire::ids::Now;
use crate::wire::job::Inventory;

pub(crate) struct NodeState {
    pub(crate) now: Now,
    pub(crate) config: Config,
    pub(crate) local: LocalChain,
    pub(crate) slice: SliceId,
    /// While `slice` is provisional, the number of ids that the node has drawn.
    pub(crate) slice_draw_count: Option<u32>,
    pub(crate) slice_backlog: SliceBacklog,
    pub(crate) proofs: Proofs,
    /// The epochs that were signed as archived during the current join, while it was supplied. The keys retract that once
    /// history is saved, while slower joiners still depend on the archive.
    pub(crate) join_archived_epochs: RangeSet<u64>,
    /// The archived epochs that no archive supplies to the join, and that most peers keep raw.
    pub(crate) raw_archived_epochs: RangeSet<u64>,
}

impl NodeState {
    /// The monotonic time.
    pub(crate) fn get_time(&self) -> Duration {
        self.now.monotonic
    }

    /// Whether the node may still discard its slices. Peers then count it as no holder.
    pub(crate) fn is_provisional(&self) -> bool {
        self.slice_draw_count.is_some()
    }

    /// The epochs that the node leaves to an archive.
    pub(crate) fn list_archived_epochs(&self) -> RangeSet<u64> {
        subtract_ranges(&self.list_declared_epochs(), &self.raw_archived_epochs)
    }

    /// The epochs that the manifest keys have signed as archived, and that this node has not found saved since.
    pub(crate) fn list_declared_epochs(&self) -> RangeSet<u64> {
        let inventory = self.local.get_inventory();
        let epochs = inventory.statements.get_attested(Topic::Archived) | &self.join_archived_epochs;
        subtract_ranges(&subtract_ranges(&epochs, &inventory.saved_epochs), &self.proofs.estimated_epochs)
    }

    /// Takes the statements of an inventory that is about to replace the current one.
    pub(crate) fn record_retractions(&mut self, inventory: &Inventory) {
        let (previous, next) = (&self.local.get_inventory().statements, &inventory.statements);
        if !next.can_attest() {
            return self.proofs.retracted_epochs.clear();
        }
        let epochs =
            subtract_ranges(previous.get_attested(Topic::Archived), next.get_attested(Topic::Archived));
        // An earlier audit has counted fewer holders than the archive has proven since.
        self.proofs.unsaved_epochs = subtract_ranges(&self.proofs.unsaved_epochs, &epochs);
        self.proofs.retracted_epochs.extend(epochs);
    }

    /// The epochs that the node does not fetch raw for safety: archived ones, and retracted ones until its own verdict.
    pub(crate) fn list_exempt_epochs(&self) -> RangeSet<u64> {
        let (proofs, inventory) = (&self.proofs, self.local.get_inventory());
        let judged_epochs = [&inventory.saved_epochs, &proofs.estimated_epochs, &proofs.unsaved_epochs];
        let retracted_epochs = (judged_epochs.into_iter())
            .fold(proofs.retracted_epochs.clone(), |epochs, judged| subtract_ranges(&epochs, judged));
        &self.list_archived_epochs() | &retracted_epochs
    }

    /// The size of the node's slices of `epochs`.
    pub(crate) fn count_slice_bytes(&self, epochs: &RangeSet<u64>) -> u64 {
        self.config.get_slice_bytes(self.local.count_body_bytes(epochs))
    }

    /// The proof that `epoch` is saved, unless there is none or it has expired.
    pub(crate) fn get_proof(&self, epoch: u64) -> Option<SavedProof> {
        self.proofs.get(self.get_time(), epoch)
    }

    pub(crate) fn create_graph(&self, summary: &EpochSummary) -> DropletGraph {
        DropletGraph::new(self.config.chain_id, summary.last_block_id, self.config.coding.symbol_count)
    }
}
