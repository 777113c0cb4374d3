//! Signs manifests and bundle roots with the node's manifest keys, on a thread of its own. Each signer command has
//! a further thread, so that a slow one delays no other key.
//!
//! What remains to be signed follows from the store, so a restart needs no record of progress. Raw epochs go first,
//! since they are about to be pruned, then those of the archive. An epoch that is in neither and has no manifest is
//! rebuilt from the network, newest first.

mod archived;
mod encoder;
mod error;
mod publisher;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use cistern_code::statement::{Digest, PublicKey, Topic};
use cistern_code::{BufferPool, EpochSummary, Manifest};
use cistern_ledger::RecordParser;
use cistern_store::Store;
use futures_util::StreamExt;
use parking_lot::Mutex;
use rangemap::RangeSet;

pub(crate) use self::archived::wait_for_declaration;
use self::encoder::ManifestEncoder;
use self::error::SignerError;
use self::publisher::{POLL_INTERVAL, Publisher, SignerSet, subtract_epochs};
use crate::archive::EpochSource;
use crate::error::{NodeError, NodeStopped};
use crate::handle::NodeHandle;
use crate::signing::ManifestSigner;

/// The delay after a failure doubles from the first value to the second.
const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_mins(10);

/// The threads of a signer. Dropping it ends them without waiting.
pub(crate) struct SignerThread {
    threads: Vec<JoinHandle<()>>,
    is_stopping: Arc<AtomicBool>,
}

impl SignerThread {
    /// Returns `None` without `signers`.
    pub(crate) fn start(
        signers: Vec<ManifestSigner>,
        node: &NodeHandle,
        store: &Arc<Store>,
        archive: Option<Arc<dyn EpochSource>>,
    ) -> Result<Option<Self>, NodeError> {
        if signers.is_empty() {
            return Ok(None);
        }
        let describe_error =
            |error: io::Error| NodeError::Fatal(format!("cannot start the signer's threads: {error}"));
        let encoder = ManifestEncoder::new(&node.genesis, node.memory_limit_bytes);
        let is_stopping = Arc::<AtomicBool>::default();
        let signer = Arc::new(Signer {
            node: node.clone(),
            store: store.clone(),
            archive,
            encoder: encoder.map_err(io::Error::other).map_err(describe_error)?,
            is_stopping: is_stopping.clone(),
            shared: Mutex::default(),
        });
        let (commands, key_files): (Vec<_>, Vec<_>) =
            signers.into_iter().partition(ManifestSigner::is_command);
        let mut handle = Self { threads: Vec::new(), is_stopping };
        let mut start_thread = |signers, run: fn(&Signer, KeyProgress)| {
            let (signer, keys) =
                (signer.clone(), KeyProgress { signers: SignerSet::new(signers), ..Default::default() });
            let thread = thread::Builder::new().name("signer".to_owned()).spawn(move || run(&signer, keys));
            thread.map(|thread| handle.threads.push(thread)).map_err(describe_error)
        };
        start_thread(key_files, Signer::run)?;
        commands.into_iter().try_for_each(|command| start_thread(vec![command], Signer::run_command))?;
        Ok(Some(handle))
    }

    /// Waits until the threads have released the store. The node must have stopped.
    pub(crate) fn join(mut self) {
        self.is_stopping.store(true, Ordering::Relaxed);
        // The panic hook has already printed the message of a panic.
        self.threads.drain(..).for_each(|thread| _ = thread.join());
    }
}

impl Drop for SignerThread {
    fn drop(&mut self) {
        self.is_stopping.store(true, Ordering::Relaxed);
    }
}

/// When to repeat work that has failed.
#[derive(Default)]
struct Retry {
    due_at: Option<Instant>,
    delay: Duration,
}

impl Retry {
    fn is_due(&self) -> bool {
        self.due_at.is_none_or(|due_at| Instant::now() >= due_at)
    }

    fn record_failure(&mut self) {
        self.delay = (2 * self.delay).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
        self.due_at = Some(Instant::now() + self.delay);
    }
}

/// What the threads share.
#[derive(Default)]
struct SharedProgress {
    /// The signers of all threads whose keys are known.
    identified_signers: BTreeMap<PublicKey, ManifestSigner>,
    computed_epochs: RangeSet<u64>,
    /// Those of `computed_epochs`. They are signed again if a peer supplies a page that this node's disk had lost.
    digests: BTreeMap<u64, Digest>,
}

/// What the keys of one thread have done in this process.
#[derive(Default)]
struct KeyProgress {
    signers: SignerSet,
    /// The computed manifests that these keys have signed.
    signed_epochs: RangeSet<u64>,
    /// The number of computed manifests at the last attempt. A further one ends the delay of `signing_retry`.
    computed_count: usize,
    /// An epoch is declared archived, and retracted, once in a process. Two nodes with one key would else alternate.
    declared_epochs: RangeSet<u64>,
    retracted_epochs: RangeSet<u64>,
    signing_retry: Retry,
}

/// The epochs whose manifests could not be computed.
#[derive(Default)]
struct Progress {
    /// Skipped until `epoch_retry` is due, so that one epoch does not block the others.
    failed_epochs: RangeSet<u64>,
    epoch_retry: Retry,
}

#[derive(Clone, Copy)]
enum Origin<'a> {
    Raw,
    Archive(&'a dyn EpochSource),
    Network,
}

struct Signer {
    node: NodeHandle,
    store: Arc<Store>,
    archive: Option<Arc<dyn EpochSource>>,
    encoder: ManifestEncoder,
    is_stopping: Arc<AtomicBool>,
    shared: Mutex<SharedProgress>,
}

impl Signer {
    fn is_stopping(&self) -> bool {
        self.is_stopping.load(Ordering::Relaxed) || self.node.commands.is_closed()
    }

    fn create_publisher<'a>(&'a self, signers: &'a [(PublicKey, ManifestSigner)]) -> Publisher<'a> {
        Publisher { genesis: &self.node.genesis, store: &self.store, signers, is_stopping: &self.is_stopping }
    }

    fn run_command(&self, mut command: KeyProgress) {
        while !self.is_stopping() {
            self.poll_keys(&mut command);
            thread::sleep(POLL_INTERVAL);
        }
    }

    fn poll_keys(&self, progress: &mut KeyProgress) {
        let computed_count = self.shared.lock().digests.len();
        if std::mem::replace(&mut progress.computed_count, computed_count) == computed_count
            && !progress.signing_retry.is_due()
        {
            return;
        }
        let result = progress.signers.identify_signers(&self.node.genesis, &self.is_stopping);
        self.shared.lock().identified_signers.extend(progress.signers.identified.iter().cloned());
        match result.and(self.sign_statements(progress)) {
            Err(error) if !self.is_stopping() => {
                tracing::warn!("cannot sign with a manifest key: {error}");
                progress.signing_retry.record_failure();
            }
            _ => progress.signing_retry = Retry::default(),
        }
    }

    /// Computes the manifests, and signs with `key_files`.
    fn run(&self, mut key_files: KeyProgress) {
        let mut progress = Progress::default();
        while !self.is_stopping() {
            self.poll_keys(&mut key_files);
            if let Some((epoch, origin)) = self.select_epoch(&progress) {
                self.process_epoch(&mut progress, &epoch, origin);
                continue;
            }
            if progress.epoch_retry.is_due() && std::mem::take(&mut progress.failed_epochs).is_empty() {
                progress.epoch_retry = Retry::default();
            }
            thread::sleep(POLL_INTERVAL);
        }
    }

    fn sign_statements(&self, progress: &mut KeyProgress) -> Result<(), SignerError> {
        if progress.signers.identified.is_empty() {
            return Ok(());
        }
        let publisher = self.create_publisher(&progress.signers.identified);
        let signed_epochs = &publisher.get_signed(Topic::Manifest) & &progress.signed_epochs;
        let shared = self.shared.lock();
        let epochs = subtract_epochs(&shared.computed_epochs, &signed_epochs);
        let entries = epochs.iter().cloned().flatten().map(|epoch| (epoch, shared.digests[&epoch])).collect();
        drop(shared);
        publisher.sign_entries(Topic::Manifest, &entries)?;
        if progress.signers.are_all_identified() {
            for epoch in subtract_epochs(&epochs, &progress.signed_epochs).into_iter().flatten() {
                tracing::info!("signed the manifest of epoch {epoch}");
            }
            progress.signed_epochs.extend(epochs);
        }
        let saved_epochs = self.store.get_saved_epochs();
        let epochs = self.archive.as_ref().map(|archive| archive.get_epochs()).unwrap_or_default();
        let epochs = subtract_epochs(&epochs, &(&progress.declared_epochs | &saved_epochs));
        archived::declare_epochs(&publisher, &epochs)?;
        let retracted_epochs = archived::retract_saved_epochs(&publisher, &progress.retracted_epochs)?;
        // A key that is identified later must sign both too.
        if progress.signers.are_all_identified() {
            progress.declared_epochs.extend(epochs);
            progress.retracted_epochs.extend(retracted_epochs);
        }
        self.sign_bundle_roots(&publisher)
    }

    /// Signs the bundles of certificates that the node has verified and pruned. One with a damaged file is skipped.
    fn sign_bundle_roots(&self, publisher: &Publisher) -> Result<(), SignerError> {
        let store = &self.store;
        let intervals =
            subtract_epochs(&store.get_verified_bundles(), &publisher.get_signed(Topic::BundleRoot));
        let entries = (intervals.into_iter().flatten())
            .filter(|&interval| store.get_interval_summary(interval).raw_heights.is_empty())
            .filter_map(|interval| Some((interval, store.read_bundle_digest(interval).ok()??)));
        publisher.sign_entries(Topic::BundleRoot, &entries.collect())
    }

    fn select_epoch(&self, progress: &Progress) -> Option<(EpochSummary, Origin<'_>)> {
        let store = &self.store;
        let signers = Vec::from_iter(self.shared.lock().identified_signers.clone());
        let signed_epochs = self.create_publisher(&signers).get_signed(Topic::Manifest);
        let mut skipped_epochs =
            &(&signed_epochs & &store.get_slice_hash_epochs()) | &store.get_manifest_epochs();
        skipped_epochs.extend(&self.shared.lock().computed_epochs | &progress.failed_epochs);
        let epochs = RangeSet::from_iter(skipped_epochs.gaps(&(0..store.get_epoch_count())));
        let raw_epoch = store.get_raw_heights().into_iter().find_map(|heights| {
            let later_epochs = RangeSet::from_iter(Some(store.find_epoch(heights.start)?.index..u64::MAX));
            let mut summaries =
                epochs.intersection(&later_epochs).flatten().map_while(|epoch| store.get_epoch(epoch));
            summaries
                .find(|epoch| epoch.first_height >= heights.start)
                .filter(|epoch| epoch.last_height < heights.end)
        });
        if let Some(epoch) = raw_epoch {
            return Some((epoch, Origin::Raw));
        }
        if let Some(archive) = self.archive.as_deref()
            && let Some(archived) = epochs.intersection(&archive.get_epochs()).next()
        {
            return Some((store.get_epoch(archived.start)?, Origin::Archive(archive)));
        }
        // The node's own fetch is about to complete an epoch that it holds in part.
        let raw_heights = store.get_raw_heights();
        let unattested = subtract_epochs(&epochs, store.get_statement_index().get_attested(Topic::Manifest));
        let mut summaries =
            unattested.into_iter().rev().flat_map(Iterator::rev).filter_map(|epoch| store.get_epoch(epoch));
        let is_indexed = self.archive.as_ref().is_none_or(|archive| archive.is_indexed());
        summaries
            .find(|epoch| is_indexed && !raw_heights.overlaps(&epoch.get_heights()))
            .map(|epoch| (epoch, Origin::Network))
    }

    fn process_epoch(&self, progress: &mut Progress, epoch: &EpochSummary, origin: Origin) {
        let (index, start_time) = (epoch.index, Instant::now());
        let result = self.compute_manifest(epoch, origin).and_then(|manifest| {
            self.store.write_computed_manifest(index, &manifest)?;
            Ok(manifest.compute_commitment().compute_digest(&self.node.genesis, epoch))
        });
        match result {
            Ok(digest) => {
                tracing::debug!("computed the manifest of epoch {index} in {:.1?}", start_time.elapsed());
                let mut shared = self.shared.lock();
                shared.computed_epochs.insert(index..index + 1);
                shared.digests.insert(index, digest.expect("an unsigned manifest names the last height"));
            }
            Err(SignerError::Pruned(_)) => {}
            Err(_) if self.is_stopping() => {}
            Err(error) => {
                tracing::warn!("cannot compute the manifest of epoch {index}: {error}");
                progress.failed_epochs.insert(index..index + 1);
                progress.epoch_retry.record_failure();
            }
        }
    }

    fn compute_manifest(&self, epoch: &EpochSummary, origin: Origin) -> Result<Manifest, SignerError> {
        let Self { node, store, encoder, .. } = self;
        match origin {
            Origin::Raw => {
                let pool = BufferPool::for_single_buffer();
                encoder.compute_manifest(store, epoch, |height| {
                    store.read_body(height, &pool)?.ok_or(SignerError::Pruned(height))
                })
            }
            Origin::Archive(archive) => encoder.compute_manifest(store, epoch, |height| {
                archive.read_body(height).map_err(SignerError::Archive)
            }),
            Origin::Network => {
                let mut stream = node.runtime.block_on(node.open_stream(
                    epoch.first_height,
                    Some(epoch.last_height),
                    false,
                ))?;
                let mut parser = RecordParser::new(node.genesis.ledger.clone());
                encoder.compute_manifest(store, epoch, |_| {
                    loop {
                        if let Some(record) = parser.pop_record()? {
                            return Ok(record.body);
                        }
                        parser.push_bytes(
                            &node.runtime.block_on(stream.next()).unwrap_or(Err(NodeStopped.into()))?,
                        );
                    }
                })
            }
        }
    }
}
