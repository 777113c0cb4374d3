//! Manifest keys: real statements, symbolic manifests, and the forged slices of a false one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cistern_code::statement::{
    Digest, MemoryPages, Refutation, Statement, StatementIndex, Topic, VerifiedStatement,
};
use cistern_code::{SLICE_HASH_BYTES, SliceId};
use cistern_protocol::{CopyId, JobError, KeyJob, KeyOutcome, LocalError, Request, StatementRequest};
use parking_lot::RwLock;
use rangemap::RangeSet;
use rustc_hash::FxHashMap;

use crate::chain::Chain;
use crate::counters::Counter;
use crate::executor::{Executor, JobContext};
use crate::node::Node;
use crate::payload::{Payload, derive_content};
use crate::store::Store;
use crate::world::World;

/// What the keys have signed during a run.
#[derive(Default)]
pub struct SignedStatements {
    /// Those that stored nodes start with.
    history: Vec<VerifiedStatement>,
    by_payload: RwLock<FxHashMap<Payload, VerifiedStatement>>,
    /// The slices that the manifests of `false_manifest_epochs` forge: those of the stored liars.
    pub forged_slices: BTreeSet<SliceId>,
}

fn encode_statement(statement: &Statement) -> Payload {
    Payload::new(statement.encode().len() as u64, derive_content(&statement.signature))
}

fn encode_slice_hashes(chain: &Chain, epoch: u64) -> Payload {
    let byte_count = u64::from(chain.blocks.get_genesis().coding.slice_count) * SLICE_HASH_BYTES as u64;
    Payload::new(byte_count, derive_content(("slice hashes", epoch)))
}

/// Entries whose digests are symbolic.
pub fn create_entries(indices: impl Iterator<Item = u64>) -> BTreeMap<u64, Digest> {
    indices.map(|index| (index, Digest::default())).collect()
}

impl Chain {
    pub fn sign_history(&mut self) {
        let epochs = 0..self.count_epochs(self.blocks.get_history_block_count());
        self.statements.history = self.blocks.sign_entries(Topic::Manifest, &create_entries(epochs));
        self.statements.history.iter().for_each(|statement| self.register_statement(statement));
    }

    fn register_statement(&self, statement: &VerifiedStatement) {
        self.statements
            .by_payload
            .write()
            .insert(encode_statement(statement.get_statement()), statement.clone());
    }

    /// Returns whether the keys' manifest has a false hash of this slice.
    pub fn is_forged(&self, CopyId { epoch, slice }: CopyId) -> bool {
        self.blocks.get_spec().false_manifest_epochs.contains(&epoch)
            && self.statements.forged_slices.contains(&slice)
    }

    /// Turns the true response to `request` into that of a forged slice.
    pub fn forge_response(&self, request: &Request, payload: Payload) -> Payload {
        let is_forged = match request {
            Request::Droplet { droplet, .. } | Request::DropletRange { droplet, .. } => {
                self.blocks.get_spec().false_manifest_slots.contains(&droplet.slot)
            }
            _ => matches!(request, Request::DropletHashes { .. } | Request::DropletSample { .. }),
        };
        if is_forged {
            Payload::new(payload.byte_count, derive_content(("forged", payload)))
        } else {
            payload
        }
    }
}

/// The part of a data directory that rests on manifest keys.
#[derive(Default)]
pub struct KeyStore {
    pages: MemoryPages,
    hash_epochs: RangeSet<u64>,
    disputed_epochs: BTreeSet<u64>,
    /// The epochs whose stored slice is the forged one.
    pub forged_epochs: BTreeSet<u64>,
}

impl Store {
    /// Adds the statements and manifests of the held slices. Only liars start with a false manifest.
    pub fn add_key_history(&mut self, chain: &Chain, is_honest: bool) {
        self.load_statement_index(chain, BTreeMap::new());
        let Some(slice) = self.slice.filter(|_| self.header_count > 0) else { return };
        chain.statements.history.iter().for_each(|statement| _ = self.add_statement(statement));
        self.keys.hash_epochs = self.inventory.slice_epochs.clone();
        for &epoch in &chain.blocks.get_spec().false_manifest_epochs {
            if is_honest {
                self.keys.hash_epochs.remove(epoch..epoch + 1);
            } else if chain.is_forged(CopyId { epoch, slice }) {
                self.keys.forged_epochs.insert(epoch);
            }
        }
        self.update_key_inventory();
    }

    fn load_statement_index(&mut self, chain: &Chain, disabled_keys: BTreeMap<[u8; 32], Refutation>) {
        let Ok(index) = StatementIndex::load(chain.blocks.get_genesis(), disabled_keys, &self.keys.pages);
        self.inventory.statements = Arc::new(index);
    }

    fn update_key_inventory(&mut self) {
        let (inventory, keys) = (&mut self.inventory, &self.keys);
        let certified_epochs = inventory.get_validator_manifest_epochs();
        let attested_epochs = &keys.hash_epochs & inventory.statements.get_attested(Topic::Manifest);
        inventory.key_manifest_epochs =
            attested_epochs.iter().flat_map(|epochs| certified_epochs.gaps(epochs)).collect();
        inventory.manifest_epochs = &certified_epochs | &attested_epochs;
        inventory.disputed_epoch = keys.disputed_epochs.first().copied();
    }

    fn add_statement(&mut self, statement: &VerifiedStatement) -> bool {
        let Ok(is_new) =
            Arc::make_mut(&mut self.inventory.statements).insert(statement, &mut self.keys.pages);
        self.update_key_inventory();
        is_new
    }

    /// Adds `entries` of one key, and retracts `retracted_indices`.
    pub fn sign_entries(
        &mut self,
        chain: &Chain,
        (key_index, topic): (usize, Topic),
        entries: &BTreeMap<u64, Digest>,
        retracted_indices: &RangeSet<u64>,
    ) {
        let signer = (chain.blocks.get_manifest_key(key_index).verifying_key().to_bytes(), topic);
        let Ok(statements) = self.inventory.statements.prepare_statements(
            signer,
            entries,
            retracted_indices,
            &self.keys.pages,
        );
        for statement in statements {
            let statement = chain.blocks.sign_statement(key_index, statement);
            chain.register_statement(&statement);
            self.add_statement(&statement);
        }
    }

    pub fn read_statement(&self, request: &StatementRequest) -> Option<Payload> {
        let statements = self.keys.pages.get(&request.page)?;
        self.inventory
            .statements
            .select_statement(statements, &request.key, request.held_version)
            .map(encode_statement)
    }

    pub fn read_slice_hashes(&self, chain: &Chain, epoch: u64) -> Option<Payload> {
        self.keys.hash_epochs.contains(&epoch).then(|| encode_slice_hashes(chain, epoch))
    }

    /// Disables every key, since all have signed the false manifest. A liar never does.
    pub fn refute_manifest(&mut self, chain: &Chain, CopyId { epoch, slice }: CopyId) {
        let is_key_copy = self.inventory.key_copy_epochs.contains(&epoch);
        if self.inventory.key_manifest_epochs.contains(&epoch)
            && (is_key_copy || !self.keys.forged_epochs.contains(&epoch))
        {
            let keys = self.inventory.statements.iter_keys().map(|&key| (key, Refutation { epoch, slice }));
            self.load_statement_index(chain, keys.collect());
            self.keys.disputed_epochs.clear();
        }
        if is_key_copy && self.slice == Some(slice) {
            self.keys.disputed_epochs.insert(epoch);
        }
        self.update_key_inventory();
    }

    pub fn discard_key_copies(&mut self) {
        self.inventory.key_copy_epochs.clear();
        self.keys.forged_epochs.clear();
        self.keys.disputed_epochs.clear();
        self.update_key_inventory();
    }

    /// Takes a slice that was just copied under the keys.
    pub fn record_key_copy(&mut self, chain: &Chain, copy: CopyId) {
        self.inventory.key_copy_epochs.insert(copy.epoch..copy.epoch + 1);
        self.keys.forged_epochs.extend(chain.is_forged(copy).then_some(copy.epoch));
    }

    /// Takes a slice that was just encoded from verified symbols.
    pub fn record_encoded_slice(&mut self, chain: &Chain, copy: CopyId) {
        self.inventory.key_copy_epochs.remove(copy.epoch..copy.epoch + 1);
        self.keys.forged_epochs.remove(&copy.epoch);
        self.keys.disputed_epochs.remove(&copy.epoch);
        if chain.is_forged(copy) {
            self.refute_manifest(chain, copy);
        }
    }

    fn add_slice_hashes(&mut self, chain: &Chain, epoch: u64) {
        self.keys.hash_epochs.insert(epoch..epoch + 1);
        if self.slice.is_some_and(|slice| chain.is_forged(CopyId { epoch, slice }))
            && self.inventory.slice_epochs.contains(&epoch)
            && !self.keys.forged_epochs.contains(&epoch)
        {
            self.keys.disputed_epochs.insert(epoch);
        }
        self.update_key_inventory();
    }
}

/// Each signing node that runs signs the epochs that it has sealed. Computing a manifest takes no time.
pub fn sign_sealed_epochs(world: &World, nodes: &mut [Node], signers: &[usize], now_ns: u64) {
    for &index in signers {
        let (node, chain) = (&mut nodes[index], &world.chain);
        let epochs = chain.count_epochs(chain.blocks.get_history_block_count())
            ..chain.count_epochs(node.store.header_count);
        let attested_epochs = node.store.inventory.statements.get_attested(Topic::Manifest);
        if !node.is_responsive() || epochs.is_empty() || attested_epochs.gaps(&epochs).next().is_none() {
            continue;
        }
        node.store.keys.hash_epochs.insert(epochs.clone());
        for &key_index in &world.plans[index].manifest_key_indices {
            node.store.sign_entries(
                chain,
                (key_index, Topic::Manifest),
                &create_entries(epochs.clone()),
                &RangeSet::new(),
            );
        }
        node.request_batch(world, now_ns);
    }
}

impl Executor {
    /// `disk` is an error if the job is to fail with a local fault.
    pub fn execute_key_job(
        &self,
        context: &mut JobContext,
        job: KeyJob,
        disk: Result<(), LocalError>,
    ) -> KeyOutcome {
        let chain = &context.world.chain;
        match job {
            KeyJob::StoreStatement { source, request, payload } => {
                let statement =
                    chain.statements.by_payload.read().get(&Payload::from_buffer(&payload)).cloned();
                let result = disk.map_err(JobError::Local).and_then(|()| match statement {
                    Some(statement) => Ok(context.store.add_statement(&statement)),
                    None => {
                        context.counters[Counter::LieBytes] += payload.len() as u64;
                        Err(JobError::Lie("false statement".to_owned()))
                    }
                });
                KeyOutcome::Stored { source, request: Request::Statement(request), result }
            }
            KeyJob::StoreSliceHashes { source, epoch, payload } => {
                let is_attested = Payload::from_buffer(&payload) == encode_slice_hashes(chain, epoch)
                    && context.store.inventory.statements.get_attested(Topic::Manifest).contains(&epoch);
                if is_attested && disk.is_ok() {
                    context.store.add_slice_hashes(chain, epoch);
                }
                let result = disk.map(|()| is_attested).map_err(JobError::Local);
                KeyOutcome::Stored { source, request: Request::SliceHashes { epoch }, result }
            }
            KeyJob::CheckManifest { epoch, slice, origin } => {
                let (heights, copy) =
                    (chain.summaries[epoch as usize].get_heights(), CopyId { epoch, slice });
                let result = disk.and_then(|()| self.find_bodies(context, &heights, origin)).map(|()| {
                    if chain.is_forged(copy) {
                        context.store.refute_manifest(chain, copy);
                    }
                    context.store.inventory.key_manifest_epochs.contains(&epoch) && !chain.is_forged(copy)
                });
                KeyOutcome::ManifestChecked { epoch, slice, result }
            }
        }
    }
}
