//! Declares the epochs of an archive `archived`, and retracts that once they are saved.
//!
//! A peer that is offered those epochs before the declaration stores them raw, so the node listens only after it.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use cistern_code::statement::Topic;
use cistern_ledger::Genesis;
use cistern_protocol::list_whole_intervals;
use cistern_store::Store;
use rangemap::RangeSet;

use super::error::SignerError;
use super::publisher::{POLL_INTERVAL, Publisher, SignerSet, subtract_epochs};
use crate::signing::ManifestSigner;

/// The delay after a failed declaration at the start doubles from the first value to the second.
const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(16);

/// Blocks until the unsaved ones of `epochs` are attested as archived, all `signers` have signed them, or `is_stopping`
/// is set.
pub(crate) fn wait_for_declaration(
    genesis: &Genesis,
    store: &Store,
    signers: &[ManifestSigner],
    epochs: &RangeSet<u64>,
    is_stopping: &AtomicBool,
) {
    let epochs = subtract_epochs(epochs, &store.get_saved_epochs());
    let is_declared = || {
        let index = store.get_statement_index();
        let contains_epochs = |indices| subtract_epochs(&epochs, indices).is_empty();
        // Only a call identifies the key of a command, which may be offline at a restart.
        let signed_count = (index.iter_keys().filter_map(|key| index.get_signed(key, Topic::Archived)))
            .filter(|signed| contains_epochs(&signed.indices))
            .count();
        signed_count >= signers.len() || contains_epochs(index.get_attested(Topic::Archived))
    };
    // Key files may reach the threshold, so they do not wait for a command. The loop repeats and reports a failure.
    let mut key_files =
        SignerSet::new(signers.iter().filter(|signer| !signer.is_command()).cloned().collect());
    if !is_declared() && key_files.identify_signers(genesis, is_stopping).is_ok() {
        _ = declare_epochs(
            &Publisher { genesis, store, signers: &key_files.identified, is_stopping },
            &epochs,
        );
    }
    let (mut signer_set, mut delay) = (SignerSet::new(signers.to_vec()), MIN_RETRY_DELAY);
    while !is_declared() && !is_stopping.load(Ordering::Relaxed) {
        tracing::info!("signing the archive's epochs as archived; the node listens after that");
        let result = signer_set.identify_signers(genesis, is_stopping);
        let publisher = Publisher { genesis, store, signers: &signer_set.identified, is_stopping };
        match result.and(declare_epochs(&publisher, &epochs)) {
            Err(error) if !is_declared() => tracing::warn!("cannot sign with a manifest key: {error}"),
            _ => return,
        }
        let retry_at = Instant::now() + delay;
        while Instant::now() < retry_at && !is_stopping.load(Ordering::Relaxed) {
            thread::sleep(POLL_INTERVAL);
        }
        delay = (2 * delay).min(MAX_RETRY_DELAY);
    }
}

/// Also signs the bundles within `epochs`, so that volunteers copy one shard of each from the archive.
pub(super) fn declare_epochs(publisher: &Publisher, epochs: &RangeSet<u64>) -> Result<(), SignerError> {
    let store = publisher.store;
    let summaries =
        Vec::from_iter(epochs.iter().cloned().flatten().filter_map(|epoch| store.get_epoch(epoch)));
    let intervals = list_whole_intervals(&summaries.iter().map(|epoch| epoch.get_heights()).collect());
    let roots = (subtract_epochs(&intervals, &publisher.get_signed(Topic::BundleRoot)).into_iter().flatten())
        .filter_map(|interval| Some((interval, store.read_raw_bundle_digest(interval).ok()??)))
        .collect();
    let block_ids = summaries.iter().map(|epoch| (epoch.index, epoch.last_block_id.0)).collect();
    publisher.run_for_each_key(|publisher| {
        publisher.sign_entries(Topic::BundleRoot, &roots)?;
        publisher.sign_entries(Topic::Archived, &block_ids)
    })
}

/// Retracts the declaration of each key whose epochs, other than `retracted_epochs`, are all saved. Returns those epochs.
pub(super) fn retract_saved_epochs(
    publisher: &Publisher,
    retracted_epochs: &RangeSet<u64>,
) -> Result<RangeSet<u64>, SignerError> {
    let (saved_epochs, mut new_epochs) = (publisher.store.get_saved_epochs(), RangeSet::new());
    publisher.run_for_each_key(|publisher| {
        // A retraction signs every page again, so it waits for the whole archive.
        let epochs = subtract_epochs(&publisher.get_signed(Topic::Archived), retracted_epochs);
        if !epochs.is_empty() && subtract_epochs(&epochs, &saved_epochs).is_empty() {
            publisher.retract_entries(Topic::Archived, &epochs)?;
            new_epochs.extend(epochs);
        }
        Ok(())
    })?;
    Ok(new_epochs)
}
