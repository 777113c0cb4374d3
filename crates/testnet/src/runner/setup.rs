//! Writes headers, slices and the raw tail straight into the data directories, before any node starts.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use cistern_code::statement::Topic;
use cistern_code::{
    BufferPool, DropletId, EpochSummary, MAX_STREAMED_DROPLETS, Manifest, SLICE_DROPLET_COUNT, SliceId,
    VerifiedDroplet, VerifiedManifest, hash_droplets,
};
use cistern_scenario::chain::{EpochEncoder, TrueChain, encode_streamed};
use cistern_scenario::plan::NodePlan;
use cistern_store::{AccessMode, Store, StoreOptions};
use rayon::prelude::*;

use super::bundles::PrunedBundles;
use super::display::ProgressDisplay;
use super::stop::StopFlag;
use super::validators::certify_epoch;
use crate::checker::DropletDigests;

/// The number of tail blocks that are in memory at once.
const TAIL_BATCH_BLOCK_COUNT: usize = 64;

/// Writes the genesis file and the manifest keys into `directory`, and returns the path of the former.
pub fn write_genesis_and_keys(chain: &TrueChain, directory: &Path) -> Result<PathBuf> {
    let spec = chain.get_spec();
    ensure!(spec.false_manifest_epochs.is_empty(), "only the simulator supports false_manifest_epochs");
    for key_index in 0..spec.manifest_key_count {
        let secret = hex::encode(chain.get_manifest_key(key_index).to_bytes());
        fs::write(directory.join(format!("manifest-{key_index}.key")), secret)?;
    }
    let genesis_path = directory.join("genesis.toml");
    fs::write(&genesis_path, chain.get_genesis_text())?;
    Ok(genesis_path)
}

/// Fills the directory of every node that holds blocks, and returns the digests of the droplets written.
///
/// A store is open only while it is written, since a run has more nodes than descriptors.
pub fn store_history(
    chain: &TrueChain,
    plans: &[NodePlan],
    remote_plans: &[NodePlan],
    interrupt: &StopFlag,
) -> Result<DropletDigests> {
    let holders: Vec<&NodePlan> =
        plans.iter().filter(|plan| plan.held_block_count > 0 && !plan.group.is_archive()).collect();
    let mut epochs: Vec<EpochSummary> = chain.get_epochs().iter().map(|epoch| epoch.summary).collect();
    epochs.retain(|epoch| epoch.last_height < chain.get_history_block_count());
    let all_plans = Vec::from_iter(plans.iter().chain(remote_plans).filter(|plan| plan.held_block_count > 0));
    let slice_count = group_by_slice(&all_plans, chain.get_history_block_count()).len();
    let is_saved = slice_count >= chain.get_genesis().coding.min_saved_slices as usize;
    let bundles = PrunedBundles::encode(chain, if is_saved { chain.get_history_block_count() } else { 0 });
    store_headers(chain, &holders, &epochs, &bundles, is_saved)?;

    let (digests, pool) = (DropletDigests::default(), BufferPool::new());
    let mut display = ProgressDisplay::new("encoding");
    let mut key_manifests = Vec::new();
    for epoch in &epochs {
        interrupt.ensure_unset()?;
        let message = format!("epoch {} of {} for {} nodes", epoch.index + 1, epochs.len(), holders.len());
        display.show_progress(epoch.index as f64 / epochs.len() as f64, message);
        key_manifests.extend(
            store_slices(chain, &holders, epoch, &digests, &pool)?.map(|manifest| (*epoch, manifest)),
        );
    }
    store_key_manifests(chain, &holders, &key_manifests)?;
    store_tail(chain, &holders, interrupt)?;
    Ok(digests)
}

fn store_headers(
    chain: &TrueChain,
    holders: &[&NodePlan],
    epochs: &[EpochSummary],
    bundles: &PrunedBundles,
    is_saved: bool,
) -> Result<()> {
    for group in holders.chunk_by(|first, second| first.held_block_count == second.held_block_count) {
        let held_block_count = group[0].held_block_count;
        // The tip keeps its certificate.
        let coded_intervals =
            bundles.list_intervals(chain.get_coded_block_count(held_block_count).min(held_block_count - 1));
        let headers = chain.verify_stripped_headers(held_block_count, &coded_intervals)?;
        let held_epochs = 0..epochs.partition_point(|epoch| epoch.last_height < held_block_count) as u64;
        group.par_iter().try_for_each(|plan| {
            let store = open_store(chain, plan)?;
            store.append_headers(&headers)?;
            bundles.store_shards(&store, &coded_intervals)?;
            // The state of a node that has followed this network since its first block.
            store.mark_epochs_verified(held_epochs.clone())?;
            if is_saved {
                store.mark_epochs_saved(held_epochs.clone())?;
            }
            anyhow::Ok(())
        })?;
    }
    Ok(())
}

fn store_key_manifests(
    chain: &TrueChain,
    holders: &[&NodePlan],
    manifests: &[(EpochSummary, Manifest)],
) -> Result<()> {
    let compute_entry = |(epoch, manifest): &(EpochSummary, Manifest)| {
        Ok((epoch.index, manifest.compute_commitment().compute_digest(chain.get_genesis(), epoch)?))
    };
    let statements =
        chain.sign_entries(Topic::Manifest, &manifests.iter().map(compute_entry).collect::<Result<_>>()?);
    holders.par_iter().filter(|_| !manifests.is_empty()).try_for_each(|plan| {
        let store = open_store(chain, plan)?;
        for (epoch, manifest) in manifests.iter().filter(|entry| entry.0.last_height < plan.held_block_count)
        {
            store.write_computed_manifest(epoch.index, manifest)?;
        }
        statements.iter().try_for_each(|statement| Ok(store.write_statement(statement).map(drop)?))
    })
}

/// Returns the manifest for the manifest keys, if there are any.
fn store_slices(
    chain: &TrueChain,
    holders: &[&NodePlan],
    epoch: &EpochSummary,
    digests: &DropletDigests,
    pool: &BufferPool,
) -> Result<Option<Manifest>> {
    let has_keys = chain.get_spec().manifest_key_count > 0;
    let slices = Vec::from_iter(group_by_slice(holders, epoch.last_height + 1));
    let slice_length = SLICE_DROPLET_COUNT as usize;
    let list_droplets = |batch: &[(SliceId, Vec<&NodePlan>)]| {
        Vec::from_iter(batch.iter().flat_map(|(slice_id, _)| DropletId::list_slice(*slice_id)))
    };
    let write_batch = |batch: &[(SliceId, Vec<&NodePlan>)],
                       droplets: Vec<VerifiedDroplet>,
                       manifest: Option<&VerifiedManifest>| {
        batch.par_iter().zip(droplets.par_chunks(slice_length)).try_for_each(|((_, plans), slice)| {
            digests.insert_droplets(epoch.index, slice);
            let droplet_hashes = hash_droplets(slice);
            plans.iter().try_for_each(|plan| {
                let store = open_store(chain, plan)?;
                store.write_slice_with_attachment(epoch.index, slice, &droplet_hashes)?;
                anyhow::Ok(manifest.map_or(Ok(()), |manifest| store.write_manifest(manifest))?)
            })
        })
    };
    if slices.is_empty() {
        return Ok(None);
    } else if slices.len() * slice_length <= MAX_STREAMED_DROPLETS && !chain.has_manifests() && !has_keys {
        return write_batch(&slices, encode_streamed(chain, epoch, list_droplets(&slices), pool)?, None)
            .map(|()| None);
    }
    let encoder = EpochEncoder::new(chain, epoch, pool)?;
    let manifest = chain.has_manifests().then(|| certify_epoch(chain, epoch, &encoder)).transpose()?;
    (slices.chunks(encoder.get_batch_droplet_count().div_ceil(slice_length))).try_for_each(|batch| {
        write_batch(batch, encoder.encode_droplets(list_droplets(batch))?, manifest.as_ref())
    })?;
    let slice_hashes =
        has_keys.then(|| encoder.compute_slice_hashes(chain.get_genesis(), epoch)).transpose()?;
    Ok(slice_hashes.map(|slice_hashes| Manifest::new_unsigned(epoch, slice_hashes)))
}

fn store_tail(chain: &TrueChain, holders: &[&NodePlan], interrupt: &StopFlag) -> Result<()> {
    for group in holders.chunk_by(|first, second| first.held_block_count == second.held_block_count) {
        let held_block_count = group[0].held_block_count;
        let tail_heights = Vec::from_iter(chain.get_coded_block_count(held_block_count)..held_block_count);
        for heights in tail_heights.chunks(TAIL_BATCH_BLOCK_COUNT) {
            interrupt.ensure_unset()?;
            let bodies: Vec<_> =
                heights.par_iter().map(|&height| chain.verify_body(height)).collect::<Result<_>>()?;
            group.par_iter().try_for_each(|plan| {
                let store = open_store(chain, plan)?;
                bodies.iter().try_for_each(|body| anyhow::Ok(store.write_body(body)?))
            })?;
        }
    }
    Ok(())
}

/// Returns the nodes that hold at least `block_count` blocks, by slice id.
fn group_by_slice<'a>(holders: &[&'a NodePlan], block_count: u64) -> BTreeMap<SliceId, Vec<&'a NodePlan>> {
    let mut slices: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for plan in holders.iter().filter(|plan| plan.held_block_count >= block_count) {
        slices
            .entry(plan.slice_id.expect("a node that holds blocks has a slice id"))
            .or_default()
            .push(*plan);
    }
    slices
}

fn open_store(chain: &TrueChain, plan: &NodePlan) -> Result<Store> {
    let options = StoreOptions { mode: AccessMode::Bulk, slice_id: plan.slice_id, ..StoreOptions::default() };
    Store::open_with(plan.get_data_directory(), chain.get_genesis(), options)
        .with_context(|| format!("cannot open the store of node {}", plan.name))
}
