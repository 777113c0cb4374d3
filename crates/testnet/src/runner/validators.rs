//! The validators of a run with `manifests = true`.

use std::thread;
use std::time::Duration;

use anyhow::Result;
use cistern_code::{BufferPool, EpochSummary, Manifest, VerifiedManifest, check_manifest_size};
use cistern_ledger::{ValidatorKey, ValidatorState};
use cistern_node::manifests::ManifestSubmission;
use cistern_scenario::chain::{EpochEncoder, TrueChain};
use cistern_scenario::random::derive_rng;
use rand::seq::IteratorRandom;

use super::api::ApiClient;
use super::network::Network;
use super::stop::StopFlag;

const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Returns the manifest of an epoch of history, signed by every validator.
pub fn certify_epoch(
    chain: &TrueChain,
    epoch: &EpochSummary,
    encoder: &EpochEncoder,
) -> Result<VerifiedManifest> {
    let genesis = chain.get_genesis();
    check_manifest_size(genesis)?;
    let slice_hashes = encoder.compute_slice_hashes(genesis, epoch)?;
    let mut manifest = Manifest { validator_height: epoch.last_height, slice_hashes, signatures: Vec::new() };
    let digest = manifest.compute_commitment().compute_digest(genesis, epoch)?;
    let keys = chain.get_validator_keys(epoch.last_height);
    let validators = ValidatorState(keys.iter().flat_map(ValidatorKey::get_public_key).collect());
    let sign =
        |(index, key): (u16, ValidatorKey)| key.sign_manifest(genesis.ledger.get_chain_id(), index, &digest);
    manifest.signatures = (0..).zip(keys).map(sign).collect();
    Ok(VerifiedManifest::verify(genesis, *epoch, &validators, manifest)?)
}

/// Signs each epoch after history once it is sealed, until `stop` is set. Each validator whose index `is_assigned`
/// hands its signature to a random honest node, so a quorum forms only through gossip.
pub fn sign_live_epochs(network: &Network, is_assigned: impl Fn(usize) -> bool, seed: u64, stop: &StopFlag) {
    let (chain, client, pool) = (&network.chain, ApiClient::new(), BufferPool::new());
    let mut rng = derive_rng(seed, "validators", 0);
    let history_block_count = chain.get_history_block_count();
    let mut next_epoch =
        chain.get_epochs().partition_point(|epoch| epoch.summary.last_height < history_block_count);
    let mut unsent: Vec<ManifestSubmission> = Vec::new();
    while !stop.is_set() {
        if let Some(epoch) = chain.get_epochs().get(next_epoch).map(|epoch| epoch.summary) {
            let genesis = chain.get_genesis();
            let slice_hashes = EpochEncoder::new(chain, &epoch, &pool)
                .and_then(|encoder| encoder.compute_slice_hashes(genesis, &epoch))
                .expect("the bodies of the true chain match its headers");
            let sign = |key| ManifestSubmission::sign(genesis, &epoch, slice_hashes.clone(), 0, &[key]);
            let keys = chain.get_validator_keys(epoch.last_height).into_iter().enumerate();
            unsent.extend(keys.filter(|(index, _)| is_assigned(*index)).map(|(_, key)| sign(key)));
            next_epoch += 1;
        }
        // A node refuses a manifest until it has sealed the epoch.
        unsent.retain(|submission| {
            let target = network.list_honest_nodes().filter(|node| node.is_up()).choose(&mut rng);
            !target.is_some_and(|target| client.submit_manifest(target.plan.get_api_address(), submission))
        });
        thread::sleep(POLL_INTERVAL);
    }
}
