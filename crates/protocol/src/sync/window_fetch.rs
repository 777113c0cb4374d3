//! Which missing epochs a node fetches from the raw windows of its peers, or continues to fetch raw after their seal.
//! See `journal/raw-window.md` and `journal/seal-during-join.md`.
//!
//! Any one peer has all of such an epoch, where a peel needs over a hundred slices.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use rand::RngExt;
use rangemap::RangeSet;

use crate::fetch::Peer;
use crate::history::rebuild::Rebuild;
use crate::peers::Peering;
use crate::state::fetcher::Fetcher;
use crate::state::holders::is_drawn;
use crate::state::node::NodeState;
use crate::wire::message::MAX_NEW_BLOCK_COUNT;
use crate::witnesses::Votes;

/// The part of an idle decode budget that holds requested and incomplete bodies, and its limit.
const DECODE_BUDGET_DIVISOR: u64 = 4;
const MAX_BODY_BYTES: u64 = 128 << 20;
/// A former tail is fetched as droplets once it gains less than one body for this many new blocks, over the interval.
/// Liars that are most of the drawn peers could else supply it just fast enough not to stall.
const MAX_BLOCKS_PER_BODY: u32 = 4;
const MIN_RATE_CHECK_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Debug, Default)]
pub(crate) struct WindowFetch {
    pub(crate) epochs: RangeSet<u64>,
    /// The epochs of which peers supplied bodies before the seal. Each sealed one has the time of the last check of its
    /// rate, and the number of its missing bodies then.
    tail_epochs: BTreeMap<u64, Option<(Duration, u64)>>,
    /// The fetch starts at this height, so that joiners hold different bodies and can serve each other.
    first_height: Option<u64>,
}

impl WindowFetch {
    /// Records whether peers supply the tail, and forgets the former tails that are finished or too slow.
    ///
    /// Offers alone do not show that a partly raw epoch is unsaved, since liars answer a returning node first.
    pub(crate) fn review_tails(&mut self, node: &NodeState, is_tail_supplied: bool) {
        let (now, local) = (node.get_time(), &node.local);
        if is_tail_supplied {
            self.tail_epochs.insert(local.get_epoch_count(), None);
        }
        let body_time = Duration::from_millis(node.config.block_interval_ms.max(1)) * MAX_BLOCKS_PER_BODY;
        self.tail_epochs.retain(|&epoch, last_check| {
            if epoch >= local.get_epoch_count() {
                return true;
            }
            let missing_count = local.count_missing_bodies(epoch);
            let (checked_at, last_count) = *last_check.get_or_insert((now, missing_count));
            if now >= checked_at + MIN_RATE_CHECK_INTERVAL.max(body_time) {
                *last_check = Some((now, missing_count));
                let expected_count = (now - checked_at).div_duration_f64(body_time) as u64;
                return missing_count + expected_count <= last_count;
            }
            !local.has_slice(epoch)
        });
    }

    /// Selects the epochs that fit in this node's window or were its tail, and that too many of its drawn peers offer
    /// for all of them to be liars. The slices of `deferred_epochs` are being copied.
    pub(crate) fn select_epochs(
        &mut self,
        node: &NodeState,
        peering: &Peering,
        fetcher: &mut Fetcher,
        rebuild: &Rebuild,
        deferred_epochs: &RangeSet<u64>,
    ) {
        let local = &node.local;
        let window_epochs = node.get_window_epochs();
        // `get_answer` returns `None` for a peer that abstains.
        let is_offered = |epoch, get_answer: &dyn Fn(&Peer) -> Option<bool>| {
            let voters = fetcher.peers.iter().filter(|(_, peer)| !peer.has_storage_role);
            let answers = (voters.filter(|(_, peer)| is_drawn(node, peering, peer)))
                .filter_map(|(_, peer)| Some((peer.info.address.ip(), get_answer(peer)?)));
            let votes = Votes::count_answers(node.config.max_holders_per_subnet, answers);
            // Each change discards work, so the two thresholds differ.
            if self.epochs.contains(&epoch) { votes.exceeds_liar_fraction() } else { votes.is_majority() }
        };
        let is_in_peer_windows = |&epoch: &u64| {
            let heights = local.get_heights(epoch);
            let has_bodies = |peer: &Peer| peer.announcement.raw_heights.gaps(&heights).next().is_none();
            !rebuild.is_mostly_decoded(epoch)
                && is_offered(epoch, &|peer| peer.has_slice(epoch).then(|| has_bodies(peer)))
        };
        // Just after the seal, peers have neither the newest bodies nor a slice.
        let is_unsaved = |&epoch: &u64| {
            let Range { start, end } = local.get_heights(epoch);
            let old_heights = start..end.min(local.get_next_height().saturating_sub(MAX_NEW_BLOCK_COUNT));
            let has_bodies = |peer: &Peer| peer.unsaved_heights.gaps(&old_heights).next().is_none();
            !old_heights.is_empty()
                && local.get_inventory().raw_heights.gaps(&old_heights).next().is_some()
                && !rebuild.is_worth_keeping(epoch)
                && is_offered(epoch, &|peer| {
                    (has_bodies(peer) || peer.has_slice(epoch)).then(|| has_bodies(peer))
                })
        };
        let missing_epochs = RangeSet::from_iter(local.get_missing_slices());
        let missing_window_epochs =
            missing_epochs.iter().flat_map(|epochs| epochs.start.max(window_epochs.start)..epochs.end);
        let tail_epochs = self.tail_epochs.keys().copied().filter(|epoch| missing_epochs.contains(epoch));
        let is_needed = |&epoch: &u64| {
            !local.has_all_bodies(epoch)
                && !local.lacks_only_new_bodies(epoch)
                && !deferred_epochs.contains(&epoch)
                && !node.slice_backlog.contains(epoch)
        };
        let epochs = (missing_window_epochs.filter(is_needed).filter(is_in_peer_windows))
            .chain(tail_epochs.filter(is_needed).filter(is_unsaved));
        self.epochs = epochs.map(|epoch| epoch..epoch + 1).collect();
        self.first_height = self.epochs.first().zip(self.epochs.last()).map(|(first, last)| {
            let heights = local.get_heights(first.start).start..local.get_heights(last.end - 1).end;
            self.first_height.unwrap_or_else(|| fetcher.rng.random_range(heights))
        });
    }

    /// The heights of the selected epochs and `tail_heights`, in the order in which they are requested.
    pub(super) fn list_heights(&self, node: &NodeState, tail_heights: Range<u64>) -> Vec<Range<u64>> {
        let first_height = self.first_height.unwrap_or_default();
        let runs = (self.epochs.iter()).map(|epochs| {
            node.local.get_heights(epochs.start).start..node.local.get_heights(epochs.end).start
        });
        let heights = RangeSet::from_iter(runs.chain(Some(tail_heights)).filter(|run| !run.is_empty()));
        let list_part = |part: Range<u64>| {
            heights.overlapping(part.clone()).map(move |run| run.start.max(part.start)..run.end.min(part.end))
        };
        [first_height..u64::MAX, 0..first_height].into_iter().flat_map(list_part).collect()
    }

    /// The memory for these bodies and for old unsealed ones, beside that for new ones. Their sources are slow, so many
    /// must be under way. `spare_bytes` is the part of the decode budget that no epoch takes.
    pub(super) fn get_body_bytes(&self, node: &NodeState, is_decoding: bool, spare_bytes: u64) -> u64 {
        let idle_bytes = if !self.epochs.is_empty() && !is_decoding {
            node.config.decode_budget_bytes
        } else {
            u64::from(!self.epochs.is_empty() || node.local.lacks_old_unsealed_bodies()) * spare_bytes
        };
        (idle_bytes / DECODE_BUDGET_DIVISOR).min(MAX_BODY_BYTES)
    }
}
