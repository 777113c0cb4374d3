//! Symbolic manifests, the validators that sign them, and the jobs that verify and copy slices.

use std::collections::{BTreeMap, BTreeSet};

use cistern_code::{Commitment, DROPLET_HASHES_BYTES, DropletId, SLICE_DROPLET_COUNT, SLICE_HASH_BYTES};
use cistern_ledger::ValidatorSignature;
use cistern_protocol::{
    CopyId, JobError, LocalError, ManifestJob, ManifestOutcome, ManifestSignature, Request,
};
use cistern_scenario::random::{SeededRng, derive_rng};
use rand::seq::IteratorRandom;

use crate::chain::Chain;
use crate::counters::Counter;
use crate::executor::{JobContext, store_slice};
use crate::node::Node;
use crate::payload::{Payload, derive_content};
use crate::store::Store;
use crate::world::World;

/// The reference ledger with four validators.
const VALIDATOR_COUNT: u16 = 4;
const QUORUM_COUNT: usize = 3;
const SIGNATURE_BYTES: usize = 64;
const CERTIFICATE_BYTES: u64 = 210;

pub fn encode_manifest(chain: &Chain, epoch: u64) -> Payload {
    let hash_bytes = u64::from(chain.blocks.get_genesis().coding.slice_count) * SLICE_HASH_BYTES as u64;
    Payload::new(hash_bytes + CERTIFICATE_BYTES, derive_content(("manifest", epoch)))
}

pub fn encode_droplet_hashes(copy: CopyId) -> Payload {
    Payload::new(DROPLET_HASHES_BYTES as u64, derive_content(("droplet hashes", copy.epoch, copy.slice)))
}

fn sign_manifest(chain: &Chain, epoch: u64, validator_index: u16) -> ManifestSignature {
    let content = derive_content(("signature", epoch, validator_index)).to_le_bytes();
    let signature = content.repeat(SIGNATURE_BYTES / content.len()).into();
    ManifestSignature {
        epoch,
        commitment: Commitment {
            validator_height: chain.summaries[epoch as usize].last_height,
            root: [0; 32],
        },
        signature: ValidatorSignature { validator_index, signature },
    }
}

impl Store {
    /// Adds a signature to the draft of `epoch`, which it creates if there is none.
    fn add_signature(&mut self, epoch: u64, validator_index: u16) {
        if self.inventory.get_validator_manifest_epochs().contains(&epoch) {
            return;
        }
        let signers = self.drafts.entry(epoch).or_default();
        signers.insert(validator_index);
        self.inventory.draft_epochs.insert(epoch..epoch + 1);
        if signers.len() >= QUORUM_COUNT {
            self.add_manifest(epoch);
        }
    }

    fn add_manifest(&mut self, epoch: u64) {
        self.drafts.remove(&epoch);
        self.inventory.draft_epochs.remove(epoch..epoch + 1);
        self.inventory.key_manifest_epochs.remove(epoch..epoch + 1);
        self.inventory.manifest_epochs.insert(epoch..epoch + 1);
    }
}

/// Signs each epoch after history, as the testnet's runner does.
pub struct Validators {
    rng: SeededRng,
    /// The next epoch of each validator.
    next_epochs: [u64; VALIDATOR_COUNT as usize],
}

impl Validators {
    pub fn new(world: &World, seed: u64) -> Self {
        let next_epoch = world.chain.count_epochs(world.chain.blocks.get_history_block_count());
        Self { rng: derive_rng(seed, "validators", 0), next_epochs: [next_epoch; _] }
    }

    /// Each validator that is behind hands one signature to a random honest node that has sealed the epoch.
    pub fn submit_signatures(&mut self, world: &World, nodes: &mut [Node], now_ns: u64) {
        for (validator_index, next_epoch) in (0..).zip(&mut self.next_epochs) {
            let Some(epoch) = world.chain.summaries.get(*next_epoch as usize) else { continue };
            let is_target = |node: &&mut Node| {
                node.is_up()
                    && world.plans[node.index].group.is_honest()
                    && node.store.header_count > epoch.last_height
            };
            if let Some(node) = nodes.iter_mut().filter(is_target).choose(&mut self.rng) {
                node.store.add_signature(epoch.index, validator_index);
                node.request_batch(world, now_ns);
                *next_epoch += 1;
            }
        }
    }
}

/// The verified slots of each open copy.
#[derive(Default)]
pub struct CopyTable(BTreeMap<CopyId, BTreeSet<u32>>);

impl CopyTable {
    /// `disk` is an error if the job is to fail with a local fault.
    pub fn execute_job(
        &mut self,
        context: &mut JobContext,
        job: ManifestJob,
        disk: Result<(), LocalError>,
    ) -> Option<ManifestOutcome> {
        let chain = &context.world.chain;
        let peer_disk = disk.clone().map_err(JobError::Local);
        let describe_missing =
            |copy: CopyId| LocalError(format!("epoch {} has no open slice copy", copy.epoch));
        Some(match job {
            ManifestJob::StoreManifest { source, epoch, payload } => {
                // Without manifests no payload is true, not even the one that would be.
                let expected = chain.blocks.has_manifests().then(|| encode_manifest(chain, epoch));
                let result = peer_disk.and_then(|()| check_payload(context, &payload, expected, "manifest"));
                let result = result.map(|()| context.store.add_manifest(epoch));
                ManifestOutcome::ManifestStored { source, epoch, result: result.map(|()| true) }
            }
            ManifestJob::CheckSignature { source, signature } => {
                let (epoch, validator_index) = (signature.epoch, signature.signature.validator_index);
                let is_true = signature == sign_manifest(chain, epoch, validator_index);
                let result = peer_disk.and_then(|()| {
                    is_true.then_some(true).ok_or(JobError::Lie("false signature".to_owned()))
                });
                if result.is_ok() && context.store.drafts.contains_key(&epoch) {
                    context.store.add_signature(epoch, validator_index);
                }
                ManifestOutcome::SignatureChecked { source, signature, result }
            }
            ManifestJob::LoadSignatures(epoch) => {
                let signers = context.store.drafts.get(&epoch).filter(|_| disk.is_ok()).into_iter().flatten();
                ManifestOutcome::SignaturesLoaded(
                    signers.map(|&index| sign_manifest(chain, epoch, index)).collect(),
                )
            }
            ManifestJob::OpenCopy { source, copy, payload } => {
                let inventory = &context.store.inventory;
                if !inventory.manifest_epochs.contains(&copy.epoch) {
                    assert!(inventory.statements.is_awaiting_key(), "{copy:?} has no manifest");
                    let result = Err(JobError::Local(LocalError("the manifest was refuted".to_owned())));
                    return Some(ManifestOutcome::CopyOpened { source, copy, result });
                }
                let result = peer_disk.and_then(|()| check_copied_payload(context, copy, None, &payload));
                let result = result.map(|()| {
                    self.0.entry(copy).or_default();
                    chain.get_epoch(copy.epoch).get_real_symbol_bytes()
                });
                ManifestOutcome::CopyOpened { source, copy, result }
            }
            ManifestJob::CopyDroplet { source, epoch, droplet, payload } => {
                let copy = CopyId { epoch, slice: droplet.slice };
                let slots = self.0.get_mut(&copy).ok_or_else(|| JobError::Local(describe_missing(copy)));
                let result = slots.and_then(|slots| {
                    check_copied_payload(context, copy, Some(droplet), &payload)?;
                    context.counters[Counter::ResolvingBytes] += payload.len() as u64;
                    slots.insert(droplet.slot);
                    Ok(())
                });
                ManifestOutcome::DropletCopied { source, epoch, droplet, result }
            }
            ManifestJob::StoreCopy(copy) => {
                let slots = self.0.remove(&copy).filter(|slots| slots.len() == SLICE_DROPLET_COUNT as usize);
                let result = slots.ok_or_else(|| describe_missing(copy)).and(disk);
                ManifestOutcome::CopyStored {
                    copy,
                    result: result.map(|()| {
                        store_slice(context, copy.epoch, copy.slice);
                        if !context.store.inventory.get_validator_manifest_epochs().contains(&copy.epoch) {
                            context.store.record_key_copy(chain, copy);
                        }
                    }),
                }
            }
            ManifestJob::SetSlice(choice) => ManifestOutcome::SliceSet(disk.map(|()| {
                let store = &mut *context.store;
                if store.slice.replace(choice.slice).is_some_and(|slice| slice != choice.slice) {
                    assert!(store.slice_draw_count.is_some(), "{choice:?} replaces a final slice id");
                    store.inventory.slice_epochs.clear();
                    store.inventory.repair_epochs.clear();
                    store.discard_key_copies();
                    store.repair_droplets.clear();
                }
                store.slice_draw_count = choice.draw_count;
            })),
            ManifestJob::CloseCopy(copy) => {
                self.0.remove(&copy);
                return None;
            }
        })
    }
}

/// Checks a `droplet` of a copy or, without one, its droplet hashes.
fn check_copied_payload(
    context: &mut JobContext,
    copy: CopyId,
    droplet: Option<DropletId>,
    payload: &[u8],
) -> Result<(), JobError> {
    let (chain, CopyId { epoch, slice }) = (&context.world.chain, copy);
    let (request, expected) = match droplet {
        Some(droplet) => {
            (Request::Droplet { epoch, droplet }, chain.get_epoch(epoch).encode_droplet(droplet))
        }
        None => (Request::DropletHashes { epoch, slice }, encode_droplet_hashes(copy)),
    };
    let true_result = check_payload(context, payload, Some(expected), "copy");
    if context.store.inventory.get_validator_manifest_epochs().contains(&epoch) {
        return true_result;
    }
    let signed = if chain.is_forged(copy) { chain.forge_response(&request, expected) } else { expected };
    let (is_signed, slot) = (Payload::from_buffer(payload) == signed, droplet.map(|droplet| droplet.slot));
    if slot == Some(0) {
        if is_signed != true_result.is_ok() {
            context.store.refute_manifest(chain, copy);
        }
        true_result?;
    }
    is_signed.then_some(()).ok_or(JobError::Mismatch { copy, slot })
}

fn check_payload(
    context: &mut JobContext,
    payload: &[u8],
    expected: Option<Payload>,
    subject: &str,
) -> Result<(), JobError> {
    if Some(Payload::from_buffer(payload)) == expected {
        return Ok(());
    }
    context.counters[Counter::LieBytes] += payload.len() as u64;
    Err(JobError::Lie(format!("false {subject}")))
}
