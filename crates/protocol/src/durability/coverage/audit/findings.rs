//! What an audit shows a leaving node beyond its estimate. See `journal/drain.md`.

use std::collections::BTreeSet;

use rangemap::RangeSet;

use super::Audit;
use crate::durability::coverage::policy::are_slices_sufficient;
use crate::peers::Peering;
use crate::saved_rule::{Tally, Verdict};
use crate::state::fetcher::Fetcher;
use crate::state::node::NodeState;
use crate::state::overlaps::select_epochs;
use crate::state::proofs::AuditFindings;

impl Audit {
    pub(in crate::durability::coverage) fn collect_findings(
        &self,
        node: &NodeState,
        peering: &Peering,
        fetcher: &Fetcher,
    ) -> AuditFindings {
        let coding = &node.config.coding;
        let is_saved = |tally: &Tally| tally.get_verdict(coding) == Verdict::Saved;
        let is_rebuildable = |tally: &Tally| are_slices_sufficient(coding, tally.verified_count);
        let shard_tallies =
            self.count_recent_holders(node, peering, fetcher, |candidate| candidate.claims_shards);
        AuditFindings {
            encoded_epochs: self.select_without_copies(node, peering, fetcher, is_saved),
            rebuildable_epochs: self.select_without_copies(node, peering, fetcher, is_rebuildable),
            shard_epochs: select_epochs(&shard_tallies, is_saved),
        }
    }

    /// The epochs whose tally `is_enough` accepts without copies under manifest keys.
    ///
    /// Each holder's copies are a prefix of the epochs, so a bisection finds the first epoch with enough other holders.
    fn select_without_copies(
        &self,
        node: &NodeState,
        peering: &Peering,
        fetcher: &Fetcher,
        is_enough: impl Fn(&Tally) -> bool,
    ) -> RangeSet<u64> {
        let select_from = |first_epoch: u64| {
            let tallies = self.count_recent_holders(node, peering, fetcher, |candidate| {
                candidate.copied_epoch_end <= first_epoch
            });
            &select_epochs(&tallies, &is_enough) & &RangeSet::from_iter(Some(first_epoch..u64::MAX))
        };
        let copy_ends = self.candidates.iter().map(|candidate| candidate.copied_epoch_end);
        let first_epochs =
            Vec::from_iter(BTreeSet::from_iter(copy_ends.filter(|&end| end < self.epoch_count)));
        let index = first_epochs.partition_point(|&epoch| select_from(epoch).is_empty());
        first_epochs.get(index).map_or_else(RangeSet::new, |&epoch| select_from(epoch))
    }
}
