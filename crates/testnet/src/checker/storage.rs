//! Compares the content of stopped nodes' data directories with the true ledger.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::Result;
use cistern_code::{BufferPool, DropletId, MAX_STREAMED_DROPLETS, VerifiedDroplet};
use cistern_scenario::chain::{EpochEncoder, TrueChain, TrueEpoch, encode_streamed};
use cistern_scenario::checks::{Finding, ViolationKind, must_be_saved};
use parking_lot::Mutex;
use rangemap::RangeSet;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::disk::find_window_height;
use super::inventory::{DropletKey, Inventory, read_inventory};
use super::{check_disk_use, measure_directory};

/// The time that a node has to prune an epoch, once the epoch, the node and enough holders are all present.
pub const PRUNE_GRACE_PERIOD: Duration = Duration::from_secs(60);

/// The BLAKE3 hashes of true droplets, so that those written during the setup need not be encoded again.
#[derive(Default, Serialize, Deserialize)]
pub struct DropletDigests(Mutex<HashMap<DropletKey, blake3::Hash>>);

impl DropletDigests {
    /// Adds droplets that were encoded from the true ledger.
    pub fn insert_droplets(&self, epoch: u64, droplets: &[VerifiedDroplet]) {
        let entries: Vec<_> =
            droplets.iter().map(|droplet| ((epoch, droplet.get_id()), blake3::hash(droplet))).collect();
        self.0.lock().extend(entries);
    }

    /// Encodes and adds those of `keys` that are missing. Their epochs must be in `epochs`.
    fn add_missing(
        &self,
        chain: &TrueChain,
        epochs: &[TrueEpoch],
        keys: impl Iterator<Item = DropletKey>,
    ) -> Result<()> {
        let mut missing: BTreeMap<u64, BTreeSet<DropletId>> = BTreeMap::new();
        for (epoch, id) in keys.filter(|key| !self.0.lock().contains_key(key)) {
            missing.entry(epoch).or_default().insert(id);
        }
        let pool = BufferPool::new();
        let (streamed, bulk): (Vec<_>, Vec<_>) =
            missing.into_iter().partition(|(_, ids)| ids.len() <= MAX_STREAMED_DROPLETS);
        streamed.into_par_iter().try_for_each(|(epoch, ids)| {
            self.insert_droplets(
                epoch,
                &encode_streamed(chain, &epochs[epoch as usize].summary, ids, &pool)?,
            );
            anyhow::Ok(())
        })?;
        for (epoch, ids) in bulk {
            let encoder = EpochEncoder::new(chain, &epochs[epoch as usize].summary, &pool)?;
            for batch in Vec::from_iter(ids).chunks(encoder.get_batch_droplet_count()) {
                self.insert_droplets(epoch, &encoder.encode_droplets(batch.iter().copied())?);
            }
        }
        Ok(())
    }
}

/// What the checker knows of a stopped node.
#[derive(Clone, Debug)]
pub struct StoredNode {
    /// The data directory.
    pub directory: PathBuf,
    /// The number of blocks that the node must still hold, raw or as its slice.
    pub required_block_count: u64,
    /// The unsaved blocks that the node has acknowledged to the ledger.
    pub required_raw_heights: RangeSet<u64>,
    /// The part of history that this node may hold raw. It has the usual time to prune an epoch of it, once
    /// it has the slice and the epoch is saved.
    pub old_tail: RangeSet<u64>,
    /// Whether an event changed the directory, so that detected damage is no violation.
    pub may_be_damaged: bool,
    /// Whether other nodes can dial the node.
    pub is_dialable: bool,
    /// Since when the node ran unimpaired until the end; `None` if it was down or impaired then.
    pub up_since: Option<Instant>,
}

/// The result of checking one directory.
#[derive(Clone, Debug, Default)]
pub struct StorageResult {
    /// The size of the directory without raw blocks.
    pub coded_bytes: u64,
    /// The number of droplets that were compared.
    pub droplet_count: usize,
    /// The failed checks.
    pub findings: Vec<Finding>,
}

/// Checks the directories of the honest `nodes`, which stopped at `end_time`. Returns a result for each.
pub fn check_storage(
    chain: &TrueChain,
    digests: &DropletDigests,
    nodes: &[StoredNode],
    end_time: Instant,
) -> Result<Vec<StorageResult>> {
    let (epochs, pool) = (chain.get_epochs(), BufferPool::new());
    let inventories: Vec<Inventory> =
        nodes.par_iter().map(|node| read_inventory(chain, node, &pool)).collect();
    let keys = inventories.iter().flat_map(|inventory| inventory.droplets.iter().map(|(key, _)| *key));
    digests.add_missing(chain, &epochs, keys)?;

    let has_had_time = |time: Option<Instant>| time.is_some_and(|time| time + PRUNE_GRACE_PERIOD <= end_time);
    let is_saved = |epoch: &&TrueEpoch| {
        let holders = nodes.iter().zip(&inventories).filter(|(node, inventory)| {
            node.is_dialable
                && has_had_time(node.up_since)
                && inventory.slice_epochs.contains(&epoch.summary.index)
        });
        has_had_time(Some(epoch.sealed_at))
            && must_be_saved(&chain.get_genesis().coding, holders.map(|(_, inventory)| inventory.slice_id))
    };
    // Apart from the old tails no node has history raw, so it counts as saved whatever the number of its holders.
    let history_block_count = chain.get_history_block_count();
    let later_epochs = epochs.iter().skip_while(|epoch| epoch.summary.last_height < history_block_count);
    let saved_block_count = later_epochs
        .take_while(is_saved)
        .last()
        .map_or(history_block_count, |epoch| epoch.summary.last_height + 1);

    let true_digests = digests.0.lock();
    let check_node = |(node, inventory): (&StoredNode, &Inventory)| {
        let saved_block_count =
            if has_had_time(node.up_since) { saved_block_count } else { history_block_count };
        let used_bytes = measure_directory(&node.directory);
        // A node must keep the raw blocks of an epoch until it has its slice, however long its rebuild takes.
        let mut exempt_heights = node.old_tail.clone();
        if has_had_time(node.up_since) {
            let coded_epochs = epochs.iter().filter(|epoch| {
                node.old_tail.overlaps(&epoch.summary.get_heights())
                    && inventory.slice_epochs.contains(&epoch.summary.index)
                    && is_saved(epoch)
            });
            coded_epochs.for_each(|epoch| exempt_heights.remove(epoch.summary.get_heights()));
        }
        let coded_bytes = used_bytes.saturating_sub(inventory.raw_bytes);
        let window_height = find_window_height(chain, coded_bytes);
        let results = [
            check_droplets(inventory, &true_digests),
            check_retention(inventory, &epochs, node.required_block_count),
            check_acknowledgments(inventory, &node.required_raw_heights),
            check_pruning(inventory, saved_block_count.min(window_height), &exempt_heights),
            check_disk_use(chain, used_bytes, saved_block_count, &exempt_heights),
        ];
        StorageResult {
            coded_bytes,
            droplet_count: inventory.droplets.len(),
            findings: inventory
                .findings
                .iter()
                .cloned()
                .chain(results.into_iter().filter_map(Result::err))
                .collect(),
        }
    };
    Ok(nodes.iter().zip(&inventories).map(check_node).collect())
}

fn check_droplets(
    inventory: &Inventory,
    true_digests: &HashMap<DropletKey, blake3::Hash>,
) -> Result<(), Finding> {
    let Some(((epoch, id), _)) = inventory.droplets.iter().find(|(key, digest)| true_digests[key] != *digest)
    else {
        return Ok(());
    };
    Err(ViolationKind::WrongStoredData
        .describe(format!("the stored droplet ({id}) of epoch {epoch} is wrong")))
}

fn check_retention(
    inventory: &Inventory,
    epochs: &[TrueEpoch],
    required_block_count: u64,
) -> Result<(), Finding> {
    let mut held_heights = inventory.raw_heights.clone();
    let coded_epochs = epochs.iter().filter(|epoch| inventory.slice_epochs.contains(&epoch.summary.index));
    held_heights.extend(coded_epochs.map(|epoch| epoch.summary.get_heights()));
    let Some(heights) = held_heights.gaps(&(0..required_block_count)).next() else { return Ok(()) };
    Err(ViolationKind::LostData.describe(format!("blocks {heights:?} are held neither raw nor as a slice")))
}

fn check_acknowledgments(inventory: &Inventory, required_raw_heights: &RangeSet<u64>) -> Result<(), Finding> {
    let mut gaps = required_raw_heights.iter().flat_map(|heights| inventory.raw_heights.gaps(heights));
    let Some(heights) = gaps.next() else { return Ok(()) };
    Err(ViolationKind::LostData.describe(format!("posted blocks {heights:?} are neither raw nor saved")))
}

fn check_pruning(
    inventory: &Inventory,
    saved_block_count: u64,
    exempt_heights: &RangeSet<u64>,
) -> Result<(), Finding> {
    let mut raw_heights = inventory.raw_heights.iter().flat_map(|heights| exempt_heights.gaps(heights));
    let Some(heights) = raw_heights.next().filter(|heights| heights.start < saved_block_count) else {
        return Ok(());
    };
    let message =
        format!("blocks {heights:?} are held raw, although all below {saved_block_count} are saved");
    Err(ViolationKind::UnprunedEpoch.describe(message))
}
