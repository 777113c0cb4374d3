//! The node's own slice: drawing its id, and storing it for each epoch.

use std::collections::BTreeSet;
use std::time::Duration;

use cistern_code::SliceId;
use cistern_ledger::CodingParameters;
use rand::rngs::StdRng;
use rand::{Rng, RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use super::rebuild::Rebuild;
use crate::peers::Peering;
use crate::state::config::Role;
use crate::state::fetcher::Fetcher;
use crate::state::node::NodeState;
use crate::wire::event::Actions;
use crate::wire::job::{BlockOrigin, Inventory, Job, LocalError};
use crate::wire::manifest_job::{ManifestJob, SliceChoice};

/// How many random ids the final draw considers.
const CANDIDATE_COUNT: usize = 64;
/// If peers claim more of the candidates, the draw ignores their claims. A network that large tolerates
/// duplicate ids, and false claims could otherwise leave only ids that suit an adversary.
const MAX_CLAIMED_CANDIDATES: usize = 20;

/// The most ids that a joiner tries to copy. Each further draw spares rebuilds, but only those replace lost ids: 3,000
/// nodes keep 880 ids with one draw, 640 with three and 370 with twelve (`journal/provisional-copy.md`).
const MAX_DRAW_COUNT: u32 = 3;

/// Draws a slice id. It is uniform, so nothing that peers claim can make some slices rarer than others.
pub fn draw_slice_id(coding: &CodingParameters, rng: &mut impl Rng) -> SliceId {
    rng.random_range(0..coding.slice_count)
}

/// Whether a network with `distinct_count` ids is small enough for the final draw to avoid them.
pub(crate) fn are_ids_scarce(coding: &CodingParameters, distinct_count: usize) -> bool {
    distinct_count * CANDIDATE_COUNT <= coding.slice_count as usize * MAX_CLAIMED_CANDIDATES
}

/// Whether another provisional id can follow the current one.
pub(crate) fn has_draw_left(node: &NodeState) -> bool {
    node.slice_draw_count.is_some_and(|draw_count| draw_count < MAX_DRAW_COUNT)
}

#[derive(Debug)]
pub(crate) struct SliceKeeper {
    /// Whether the operator or a stored slice has fixed the id.
    is_id_fixed: bool,
    /// A change that is not durable yet. No slice is written meanwhile.
    next_choice: Option<SliceChoice>,
    is_storing_choice: bool,
    storing_epochs: BTreeSet<u64>,
    /// Whether the last write failed. Decoders then stay open, or each retry would fetch the epoch again.
    has_write_failed: bool,
    retry_at: Duration,
}

impl SliceKeeper {
    pub(crate) fn new(is_id_fixed: bool) -> Self {
        Self {
            is_id_fixed,
            next_choice: None,
            is_storing_choice: false,
            storing_epochs: BTreeSet::new(),
            has_write_failed: false,
            retry_at: Duration::ZERO,
        }
    }

    /// Takes a final id outside `known_slices`. The candidates come from a random stream of their own, which no peer
    /// can see or affect.
    pub(crate) fn draw_unheld_id(
        &mut self,
        node: &mut NodeState,
        peering: &mut Peering,
        known_slices: &BTreeSet<SliceId>,
    ) {
        let mut rng = Xoshiro256PlusPlus::from_seed(node.config.random_seed);
        rng.long_jump();
        let is_claimed = |slice| known_slices.contains(&slice) || peering.is_slice_claimed(slice);
        node.slice = draw_final_id(&node.config.coding, &mut rng, is_claimed);
        peering.set_slice(node.slice);
        self.fix_slice();
    }

    pub(crate) fn is_slice_fixed(&self) -> bool {
        self.is_id_fixed
    }

    /// Keeps the id from now on, because a slice is about to be stored.
    fn fix_slice(&mut self) {
        self.is_id_fixed = true;
    }

    pub(crate) fn is_id_changing(&self) -> bool {
        self.next_choice.is_some()
    }

    /// Makes the current id the first draw of a copy.
    pub(crate) fn make_id_provisional(&mut self, node: &NodeState) {
        self.fix_slice();
        self.next_choice = Some(SliceChoice { slice: node.slice, draw_count: Some(1) });
    }

    /// Makes a provisional id final.
    pub(crate) fn keep_id(&mut self, node: &NodeState) {
        if node.is_provisional() {
            self.next_choice.get_or_insert(SliceChoice { slice: node.slice, draw_count: None });
        }
    }

    /// Discards the slices of a provisional id, and takes the next draw. After the last one it returns to the first for
    /// good, so that liars cannot choose the id that is minted.
    ///
    /// The offsets between the draws follow from the secret key, so no peer can predict them and a restart keeps them.
    pub(crate) fn redraw_id(&mut self, node: &NodeState) {
        let Some(draw_count) = node.slice_draw_count else { return };
        let slice_count = i64::from(node.config.coding.slice_count);
        let mut rng = StdRng::from_seed(node.config.peering.signing_key.to_bytes());
        let offsets = Vec::from_iter((0..draw_count).map(|_| rng.random_range(1..slice_count.max(2))));
        let (&next_offset, earlier_offsets) = offsets.split_last().unwrap_or((&0, &[]));
        let draw_count = has_draw_left(node).then_some(draw_count + 1);
        let offset = if draw_count.is_some() { next_offset } else { -earlier_offsets.iter().sum::<i64>() };
        let slice = (i64::from(node.slice) + offset).rem_euclid(slice_count) as SliceId;
        tracing::info!(
            "the holders of slice id {} are absent or slow; changing to slice id {slice}",
            node.slice
        );
        self.next_choice = Some(SliceChoice { slice, draw_count });
    }

    /// Starts the job of a pending change once no slice is being written. The caller checks that for copies.
    pub(crate) fn poll_id_change(
        &mut self,
        node: &mut NodeState,
        peering: &mut Peering,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
    ) {
        let Some(choice) = self.next_choice.filter(|_| !self.is_storing_choice) else { return };
        if node.config.join.is_dry_run {
            self.handle_id_changed(node, peering, fetcher, Ok(()));
        } else if self.storing_epochs.is_empty() && node.get_time() >= self.retry_at {
            self.is_storing_choice = true;
            actions.run_job(Job::Manifest(ManifestJob::SetSlice(choice)));
        }
    }

    pub(crate) fn handle_id_changed(
        &mut self,
        node: &mut NodeState,
        peering: &mut Peering,
        fetcher: &mut Fetcher,
        result: Result<(), LocalError>,
    ) {
        self.is_storing_choice = false;
        if let Err(error) = result {
            self.retry_at = fetcher.record_local_error(node, error);
        } else if let Some(SliceChoice { slice, draw_count }) = self.next_choice.take() {
            (node.slice, node.slice_draw_count) = (slice, draw_count);
            peering.set_slice(slice);
        }
    }

    /// The epochs whose slice is being encoded or written, and whose symbols stay in memory until then.
    pub(crate) fn iter_pinned_epochs(&self, node: &NodeState) -> impl Iterator<Item = u64> {
        self.storing_epochs.iter().copied().filter(|&epoch| !node.slice_backlog.contains(epoch))
    }

    /// Whether the slice of `epoch` is yet to be written, and writes succeed.
    pub(crate) fn is_write_expected(&self, node: &NodeState, epoch: u64) -> bool {
        !self.has_write_failed && !node.local.has_slice(epoch) && node.local.role != Role::Reader
    }

    pub(crate) fn handle_stored(
        &mut self,
        node: &mut NodeState,
        fetcher: &mut Fetcher,
        epoch: u64,
        result: Result<(), LocalError>,
    ) {
        self.storing_epochs.remove(&epoch);
        node.slice_backlog.remove(epoch);
        self.has_write_failed = result.is_err();
        if let Err(error) = result {
            self.retry_at = fetcher.record_local_error(node, error);
        }
    }

    /// `is_joining` keeps the current id, whose slice the node is copying from other holders.
    pub(crate) fn poll(
        &mut self,
        node: &mut NodeState,
        peering: &mut Peering,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
        rebuild: &Rebuild,
        is_joining: bool,
    ) {
        if node.get_time() < self.retry_at || self.is_id_changing() {
            return;
        }
        // This draw replaces the announced id, and is final. If peers could see an id and reject it by
        // claiming it, they could steer most nodes to slices that all miss one symbol of an old epoch.
        if !self.is_id_fixed
            && !is_joining
            && (rebuild.iter_complete_epochs().next().is_some() || find_unencoded_raw_epoch(node).is_some())
        {
            node.slice =
                draw_final_id(&node.config.coding, &mut fetcher.rng, |slice| peering.is_slice_claimed(slice));
            peering.set_slice(node.slice);
            self.fix_slice();
        }
        for epoch in rebuild.iter_complete_epochs() {
            // A decoder can close before the write if it has encoded the slice already. A partial raw
            // epoch is completed only while its decoder is open.
            if self.store_slice(node, actions, epoch, BlockOrigin::Decoder(epoch))
                && !self.has_write_failed
                && rebuild.get_encoded_slice(epoch) == Some(node.slice)
                && !node.local.get_raw_epochs().contains(&epoch)
                && let Some(summary) = node.local.get_epoch(epoch)
            {
                node.slice_backlog.insert(&node.config, summary);
            }
        }
        if self.storing_epochs.is_empty()
            && let Some(epoch) = find_unencoded_raw_epoch(node)
        {
            self.store_slice(node, actions, epoch, BlockOrigin::Raw);
        }
    }

    /// Returns false if the slice is stored or is being stored already.
    fn store_slice(
        &mut self,
        node: &NodeState,
        actions: &mut Actions,
        epoch: u64,
        origin: BlockOrigin,
    ) -> bool {
        let inventory = node.local.get_inventory();
        let is_disputed =
            inventory.disputed_epoch == Some(epoch) || inventory.key_copy_epochs.contains(&epoch);
        let is_new = (is_disputed || !node.local.has_slice(epoch)) && self.storing_epochs.insert(epoch);
        if is_new {
            self.fix_slice();
            actions.run_job(Job::StoreSlice { epoch, slice: node.slice, origin });
        }
        is_new
    }
}

/// Draws an id that no peer claims while few are claimed, which keeps the slices of a small network distinct.
fn draw_final_id(
    coding: &CodingParameters,
    rng: &mut impl Rng,
    is_claimed: impl Fn(SliceId) -> bool,
) -> SliceId {
    let candidates: [SliceId; CANDIDATE_COUNT] = std::array::from_fn(|_| draw_slice_id(coding, rng));
    let unclaimed: Vec<SliceId> = candidates.into_iter().filter(|&slice| !is_claimed(slice)).collect();
    if CANDIDATE_COUNT - unclaimed.len() <= MAX_CLAIMED_CANDIDATES { unclaimed[0] } else { candidates[0] }
}

fn find_unencoded_raw_epoch(node: &NodeState) -> Option<u64> {
    let Inventory { slice_epochs, disputed_epoch, key_copy_epochs, .. } = node.local.get_inventory();
    node.local
        .get_complete_raw_epochs()
        .iter()
        .flat_map(|epochs| slice_epochs.gaps(epochs))
        .flatten()
        .next()
        .or(disputed_epoch.filter(|&epoch| node.local.has_all_bodies(epoch)))
        .or_else(|| key_copy_epochs.intersection(node.local.get_complete_raw_epochs()).flatten().next())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns how many of 1,000 draws take an unclaimed id when peers claim the ids below `claimed_count`.
    fn count_unclaimed_draws(claimed_count: u32) -> usize {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(0);
        (0..1000)
            .filter(|_| {
                draw_final_id(&CodingParameters::default(), &mut rng, |slice| slice < claimed_count)
                    >= claimed_count
            })
            .count()
    }

    #[test]
    fn draw_avoids_the_ids_of_a_small_network() {
        assert!(count_unclaimed_draws(200) >= 990);
    }

    #[test]
    fn false_claims_cannot_steer_the_draw_to_a_quarter_of_the_ids() {
        assert!((200..300).contains(&count_unclaimed_draws(768)));
    }
}
