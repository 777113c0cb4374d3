//! A workload that appends, seals and prunes, and a record of what the store promised during it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use cistern_code::VerifiedDroplet;
use cistern_ledger::VerifiedHeaders;
use cistern_store::{Store, StoreError};

use crate::chain::{Chain, SLICE_ID, assert_droplets_match, build_parameters};
use crate::memory_file_system::MemoryFileSystem;

pub const BLOB_NAME: &str = "address-book";
pub const BLOCK_COUNT: u64 = 519;
const SLICE_EPOCHS: [u64; 4] = [3, 254, 255, 256];

pub enum Step {
    AppendHeaders(VerifiedHeaders),
    WriteBody(u64),
    Sync,
    MarkVerified(u64),
    WriteSlice(u64),
    AttachProof(u64),
    Prune(u64),
    WriteBlob(u8),
}

/// What completed calls have confirmed.
#[derive(Clone, Default)]
pub struct Promises {
    identity_key: Option<[u8; 32]>,
    appended_height: u64,
    durable_height: u64,
    written_bodies: BTreeSet<u64>,
    durable_bodies: BTreeSet<u64>,
    verified_epochs: BTreeSet<u64>,
    slice_epochs: BTreeSet<u64>,
    /// Epochs whose prune has at least started.
    pruned_epochs: BTreeSet<u64>,
    blob_version: Option<u8>,
}

pub struct Workload {
    pub chain: Chain,
    pub steps: Vec<Step>,
    pub slices: BTreeMap<u64, Vec<VerifiedDroplet>>,
}

impl Workload {
    /// An epoch has 2 blocks, so the workload crosses three checkpoints and the first page of epochs.
    pub fn new() -> Self {
        let mut parameters = build_parameters(200, 4);
        parameters.seed = 1;
        let chain = Chain::with_parameters(&parameters, BLOCK_COUNT, 100, 1);
        let append = |heights: Range<u64>| Step::AppendHeaders(chain.verify_headers(heights));
        let mut steps = vec![append(0..300), Step::WriteBlob(1), Step::MarkVerified(3), Step::WriteSlice(3)];
        steps.extend([append(300..510), Step::WriteBody(509), Step::WriteBody(508), Step::WriteSlice(254)]);
        for height in 510..514 {
            steps.extend([append(height..height + 1), Step::WriteBody(height), Step::Sync]);
        }
        steps.extend([
            Step::Prune(254),
            Step::WriteSlice(256),
            Step::WriteSlice(255),
            Step::AttachProof(255),
        ]);
        steps.extend([
            Step::Prune(255),
            Step::AttachProof(255),
            Step::WriteBlob(2),
            append(514..BLOCK_COUNT),
        ]);
        steps.extend([518, 514, 517, 515, 514].map(Step::WriteBody));
        steps.extend([Step::Prune(256), Step::Sync]);
        let slices = SLICE_EPOCHS.map(|epoch| (epoch, chain.encode_slice(epoch))).into();
        Self { chain, steps, slices }
    }

    pub fn run_step(&self, store: &Store, step: &Step, promises: &mut Promises) -> Result<(), StoreError> {
        promises.identity_key = Some(store.get_identity_key());
        match *step {
            Step::AppendHeaders(ref headers) => {
                store.append_headers(headers)?;
                promises.appended_height = headers.get_heights().end;
            }
            Step::WriteBody(height) => {
                store.write_body(&self.chain.verify_body(height))?;
                promises.written_bodies.insert(height);
            }
            Step::Sync => {
                store.sync()?;
                promises.durable_height = promises.durable_height.max(promises.appended_height);
                promises.durable_bodies.append(&mut promises.written_bodies);
            }
            Step::MarkVerified(epoch) => {
                store.mark_epochs_verified(epoch..epoch + 1)?;
                promises.verified_epochs.insert(epoch);
            }
            Step::WriteSlice(epoch) => {
                store.write_slice(epoch, &self.slices[&epoch])?;
                promises.slice_epochs.insert(epoch);
            }
            Step::AttachProof(epoch) => {
                store.write_slice_with_attachment(epoch, &self.chain.encode_slice(epoch), b"proof")?
            }
            Step::Prune(epoch) => {
                promises.pruned_epochs.insert(epoch);
                store.prune_epoch(epoch)?;
            }
            Step::WriteBlob(version) => {
                store.write_blob(BLOB_NAME, &[version; 100])?;
                promises.blob_version = Some(version);
            }
        }
        Ok(())
    }

    /// Runs all steps, up to the first error.
    pub fn run_steps(&self, store: &Store, promises: &mut Promises) -> Result<(), StoreError> {
        promises.written_bodies.clear();
        promises.blob_version = None;
        self.steps.iter().try_for_each(|step| self.run_step(store, step, promises))
    }

    /// Asserts that `store` kept `promises`, that all its contents are correct, and that none is damaged.
    pub fn assert_promises_kept(&self, store: &Store, promises: &Promises) {
        assert_eq!(store.get_startup_damage(), []);
        assert_eq!(store.find_fault(), None);
        assert_eq!(store.get_slice_id(), SLICE_ID);
        assert!(promises.identity_key.is_none_or(|key| key == store.get_identity_key()));
        assert!(store.get_next_height() >= promises.durable_height);
        self.assert_contents_match(store);
        for height in &promises.durable_bodies {
            let epoch = height / 2;
            let is_encoded =
                promises.pruned_epochs.contains(&epoch) && store.get_slice_epochs().contains(&epoch);
            assert!(is_encoded || store.get_raw_heights().contains(height), "height {height} is lost");
        }
        assert!(promises.slice_epochs.iter().all(|epoch| store.get_slice_epochs().contains(epoch)));
        assert!(promises.verified_epochs.iter().all(|epoch| store.get_verified_epochs().contains(epoch)));
        let blob = store.read_blob(BLOB_NAME).unwrap();
        assert!(blob.as_ref().is_none_or(|blob| *blob == [blob[0]; 100]));
        assert!(blob.map(|blob| blob[0]) >= promises.blob_version);
    }

    /// Runs the workload on `store` again, and asserts that its final state survives a power loss.
    pub fn assert_completion(&self, store: &Store, file_system: &MemoryFileSystem, promises: &Promises) {
        let mut promises = promises.clone();
        self.run_steps(store, &mut promises).unwrap();
        assert_eq!(Vec::from_iter(store.get_raw_heights()), [514..516, 517..519]);
        let file_bytes: usize = file_system.list_files().values().map(Vec::len).sum();
        assert_eq!(store.get_stored_bytes(), file_bytes as u64);
        let reopened = self.chain.open_store(&file_system.copy_after_power_loss(0.0, 0));
        assert_eq!(reopened.get_next_height(), BLOCK_COUNT);
        self.assert_promises_kept(&reopened, &promises);
    }

    fn assert_contents_match(&self, store: &Store) {
        self.chain.assert_headers_match(store);
        self.chain.assert_bodies_match(store);
        for epoch in store.get_slice_epochs().into_iter().flatten() {
            assert_droplets_match(store, epoch, &self.slices[&epoch]);
        }
    }
}
