//! A node's data directory. Every stored byte is verified, so it suffices to record what is held.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use cistern_code::{DropletId, SLICE_DROPLET_COUNT, SliceId, check_manifest_size};
use cistern_ledger::{CHECKPOINT_INTERVAL, CodingParameters};
use cistern_protocol::{
    CopyId, Inventory, MAX_BODIES_PER_REQUEST, MAX_BODY_BATCH_BYTES, MAX_HEADERS_PER_REQUEST, Request,
    StoredState, encode_repair_list,
};
use cistern_scenario::plan::NodePlan;
use rand::seq::IteratorRandom;
use rand::{Rng, RngExt};
use rangemap::RangeSet;

use crate::chain::Chain;
use crate::manifest_keys::KeyStore;
use crate::manifests::{encode_droplet_hashes, encode_manifest};
use crate::payload::Payload;
use crate::raw_certificates::RawCertificates;

/// The most slices and the most bodies that one `damage` event destroys.
const MAX_DAMAGED_COUNT: usize = 4;
/// The droplets without proofs that fit under the cap at the default sizes, beside headers and file overhead.
const DROPLET_CAPACITY: f64 = 15.3;
/// The documented limit of the raw window.
const WINDOW_DURATION_MS: u64 = 6 * 3_600_000;

pub struct Store {
    pub secret_key: [u8; 32],
    pub header_count: u64,
    /// The stored headers that fail their checksum. The protocol sees the chain end before them.
    pub damaged_heights: Range<u64>,
    /// Whether its header batches omit optional certificates, which is no provable lie.
    strips_certificates: bool,
    pub certificates: RawCertificates,
    pub slice: Option<SliceId>,
    pub slice_draw_count: Option<u32>,
    pub inventory: Inventory,
    /// The validators that have signed each draft manifest.
    pub drafts: BTreeMap<u64, BTreeSet<u16>>,
    pub keys: KeyStore,
    pub repair_droplets: BTreeMap<u64, Vec<DropletId>>,
    pub address_book: Vec<u8>,
    pub coverage_alarm: Vec<u8>,
    pub clock_origin_unix_ms: Option<i128>,
    /// Whether the store may have changed since the protocol last heard of it. Comparing inventories is slow.
    pub may_have_changed: bool,
}

impl Store {
    pub fn create_empty(plan: &NodePlan, rng: &mut impl Rng) -> Self {
        Self {
            secret_key: rng.random(),
            header_count: 0,
            damaged_heights: 0..0,
            strips_certificates: !plan.group.is_honest(),
            certificates: RawCertificates::default(),
            slice: plan.slice_id,
            slice_draw_count: None,
            inventory: Inventory::default(),
            drafts: BTreeMap::new(),
            keys: KeyStore::default(),
            repair_droplets: BTreeMap::new(),
            address_book: Vec::new(),
            coverage_alarm: Vec::new(),
            clock_origin_unix_ms: None,
            may_have_changed: false,
        }
    }

    /// Adds what a node holds after it has followed the chain up to `block_count`.
    pub fn add_history(&mut self, chain: &Chain, block_count: u64, is_saved: bool) {
        let history_block_count = chain.blocks.get_coded_block_count(block_count);
        let create_set =
            |range: Range<u64>| RangeSet::from_iter([range].into_iter().filter(|range| !range.is_empty()));
        let epochs = create_set(0..chain.count_epochs(history_block_count));
        self.header_count = block_count;
        self.certificates.add_heights(0..block_count);
        self.inventory = Inventory {
            slice_epochs: epochs.clone(),
            raw_heights: create_set(history_block_count..block_count),
            saved_epochs: if is_saved { epochs.clone() } else { RangeSet::new() },
            manifest_epochs: if chain.blocks.has_manifests() { epochs.clone() } else { RangeSet::new() },
            draft_epochs: RangeSet::new(),
            verified_epochs: epochs,
            ..Inventory::default()
        };
        self.update_window_bytes(chain);
        // The node has just pruned, so its window is as short as it gets.
        let epochs = &chain.summaries[..chain.count_epochs(history_block_count) as usize];
        let block_count = WINDOW_DURATION_MS / chain.blocks.get_genesis().ledger.get_block_interval_ms();
        let mut byte_count = 0;
        let window = epochs.iter().rev().take_while(|epoch| {
            byte_count += epoch.body_bytes;
            byte_count <= self.inventory.window_bytes
                && epoch.first_height + block_count >= history_block_count
        });
        if let Some(first) = epochs.get(epochs.len() - window.count() * 2 / 3).filter(|_| is_saved) {
            self.inventory.raw_heights.insert(first.first_height..history_block_count);
            self.inventory.saved_epochs.remove(first.index..u64::MAX);
        }
    }

    /// Sets what the storage cap leaves beside the slices. Repair droplets take all that their epoch leaves.
    pub fn update_window_bytes(&mut self, chain: &Chain) {
        let count_epochs =
            |set: &RangeSet<u64>| set.iter().map(|epochs| epochs.end - epochs.start).sum::<u64>();
        let Inventory { slice_epochs, repair_epochs, manifest_epochs, .. } = &self.inventory;
        let Some(epochs) = slice_epochs.last() else { return self.inventory.window_bytes = 0 };
        let (genesis, symbols) = (chain.blocks.get_genesis(), chain.get_epoch(epochs.end - 1));
        // As for repair droplets, the cap is scaled with the slices of a scenario that has fewer symbols.
        let slice_fraction = f64::from(SLICE_DROPLET_COUNT) * symbols.get_real_symbol_bytes() as f64
            / symbols.summary.body_bytes as f64;
        let spare_fraction = (DROPLET_CAPACITY - slice_fraction * f64::from(genesis.coding.symbol_count))
            / f64::from(CodingParameters::default().symbol_count);
        let epoch_count = count_epochs(slice_epochs).saturating_sub(count_epochs(repair_epochs));
        let spare_bytes = (spare_fraction * (epoch_count * genesis.coding.epoch_bytes) as f64) as u64;
        self.inventory.window_bytes = spare_bytes
            .saturating_sub(count_epochs(manifest_epochs) * check_manifest_size(genesis).unwrap_or(0));
    }

    pub fn load_state(&self, chain: &Chain) -> StoredState {
        StoredState {
            tip: chain.get_tip(self.get_intact_count()),
            epochs: chain.summaries[..chain.count_epochs(self.get_intact_count()) as usize].to_vec(),
            inventory: self.inventory.clone(),
            slice: self.slice,
            slice_draw_count: self.slice_draw_count,
            address_book: self.address_book.clone(),
            coverage_alarm: self.coverage_alarm.clone(),
            clock_origin_unix_ms: self.clock_origin_unix_ms,
        }
    }

    /// Returns the number of headers before the first damaged one.
    pub fn get_intact_count(&self) -> u64 {
        if self.damaged_heights.is_empty() { self.header_count } else { self.damaged_heights.start }
    }

    /// Stores verified headers, which also replace damaged ones.
    pub fn append_headers(&mut self, heights: Range<u64>) {
        self.header_count = self.header_count.max(heights.end);
        if heights.contains(&self.damaged_heights.start) {
            self.damaged_heights.start = heights.end;
        }
    }

    pub fn has_bodies(&self, heights: &Range<u64>) -> bool {
        self.inventory.raw_heights.gaps(heights).next().is_none()
    }

    /// Adds the first of `droplets` that fit under the storage cap, and returns their number.
    pub fn add_repair_droplets(&mut self, chain: &Chain, epoch: u64, mut droplets: Vec<DropletId>) -> usize {
        let symbols = chain.get_epoch(epoch);
        // A scenario with fewer symbols exceeds the cap with its slices alone, so the cap is scaled with them.
        let symbol_count = f64::from(symbols.get_graph().get_symbol_count());
        let capacity = DROPLET_CAPACITY * symbols.summary.body_bytes as f64
            / symbol_count
            / symbols.get_real_symbol_bytes() as f64;
        let held = self.repair_droplets.entry(epoch).or_default();
        droplets.truncate((capacity as usize).saturating_sub(SLICE_DROPLET_COUNT as usize + held.len()));
        held.extend(&droplets);
        if !held.is_empty() {
            self.inventory.repair_epochs.insert(epoch..epoch + 1);
        }
        droplets.len()
    }

    /// Returns `None` if the data is not held or the request exceeds a limit.
    pub fn read_response(&self, chain: &Chain, request: &Request) -> Option<Payload> {
        if let Request::ProvenDroplet { epoch, droplet, .. } = *request {
            let payload = self.read_response(chain, &Request::Droplet { epoch, droplet });
            return payload
                .filter(|_| droplet.slot < SLICE_DROPLET_COUNT)
                .map(crate::executor::pool::append_proof);
        }
        let payload = self.read_true_response(chain, request)?;
        match request {
            Request::Droplet { epoch, .. }
            | Request::DropletRange { epoch, .. }
            | Request::DropletSample { epoch, .. }
            | Request::DropletHashes { epoch, .. }
                if self.keys.forged_epochs.contains(epoch) =>
            {
                Some(chain.forge_response(request, payload))
            }
            _ => Some(payload),
        }
    }

    fn read_true_response(&self, chain: &Chain, request: &Request) -> Option<Payload> {
        let has_valid_count =
            |heights: &Range<u64>, limit| (1..=limit).contains(&heights.end.saturating_sub(heights.start));
        let list_repair_droplets =
            |epoch: u64| self.repair_droplets.get(&epoch).into_iter().flatten().copied();
        let find_epoch = |epoch: u64, droplet: DropletId| {
            let is_in_slice = Some(droplet.slice) == self.slice && droplet.slot < SLICE_DROPLET_COUNT;
            let is_held = is_in_slice || list_repair_droplets(epoch).any(|held| held == droplet);
            (is_held && self.inventory.slice_epochs.contains(&epoch)).then(|| chain.get_epoch(epoch))
        };
        match request {
            Request::Headers { heights } => (has_valid_count(heights, MAX_HEADERS_PER_REQUEST)
                && heights.start < self.header_count
                && !self.overlaps_damage(heights))
            .then(|| {
                let heights = heights.start..self.find_batch_end(heights);
                let is_stripped = self.strips_certificates
                    || self.certificates.find_missing_height(chain, &heights).is_some();
                chain.encode_headers(&heights, is_stripped)
            }),
            Request::Bodies { heights } => (has_valid_count(heights, MAX_BODIES_PER_REQUEST)
                && self.has_bodies(heights))
            .then(|| chain.encode_bodies(heights))
            .filter(|payload| heights.end - heights.start == 1 || payload.byte_count <= MAX_BODY_BATCH_BYTES),
            &Request::BodyPiece { height, index } => {
                self.inventory.raw_heights.contains(&height).then(|| chain.encode_piece(height, index))?
            }
            &Request::Droplet { epoch, droplet } => Some(find_epoch(epoch, droplet)?.encode_droplet(droplet)),
            Request::CertificateIndex { .. }
            | Request::Certificates { .. }
            | Request::CertificateShards { .. } => Some(self.certificates.encode_response(chain, request)),
            &Request::Manifest { epoch } => {
                self.inventory.manifest_epochs.contains(&epoch).then(|| encode_manifest(chain, epoch))
            }
            Request::Statement(request) => self.read_statement(request),
            &Request::SliceHashes { epoch } => self.read_slice_hashes(chain, epoch),
            &Request::DropletHashes { epoch, slice } => find_epoch(epoch, DropletId { slice, slot: 0 })
                .map(|_| encode_droplet_hashes(CopyId { epoch, slice })),
            &Request::RepairList { epoch } => {
                Some(Payload::from_buffer(&encode_repair_list(list_repair_droplets(epoch))))
            }
            // No simulated node codes certificates.
            Request::ArchivedShard { .. } => None,
            &Request::DropletSample { epoch, droplet, offset } => {
                find_epoch(epoch, droplet)?.encode_hashed_sample(droplet, offset)
            }
            Request::ProvenDroplet { .. } => unreachable!("`read_response` reads its droplet"),
            &Request::DropletRange { epoch, droplet, ref range } => find_epoch(epoch, droplet)
                .filter(|epoch| !range.is_empty() && range.end <= epoch.get_real_symbol_bytes())
                .map(|epoch| epoch.encode_sample(droplet, range)),
        }
    }

    /// Drops some slices, bodies and headers, as the store does when their checksums fail.
    pub fn drop_damaged_data(&mut self, rng: &mut impl Rng) {
        self.may_have_changed = true;
        if self.header_count > 0 && self.damaged_heights.is_empty() && rng.random() {
            let start = rng.random_range(0..self.header_count);
            self.damaged_heights = start..self.header_count.min(start + CHECKPOINT_INTERVAL);
        }
        for set in [&mut self.inventory.slice_epochs, &mut self.inventory.raw_heights] {
            let damaged_count = rng.random_range(0..=MAX_DAMAGED_COUNT);
            for index in set.iter().cloned().flatten().sample(rng, damaged_count) {
                set.remove(index..index + 1);
            }
        }
        self.inventory.key_copy_epochs = &self.inventory.key_copy_epochs & &self.inventory.slice_epochs;
    }

    fn overlaps_damage(&self, heights: &Range<u64>) -> bool {
        heights.start.max(self.damaged_heights.start) < heights.end.min(self.damaged_heights.end)
    }

    /// A batch ends at the last certificate within `heights`, or else at the first one after them. The store
    /// has those of the checkpoints and of the tip.
    fn find_batch_end(&self, heights: &Range<u64>) -> u64 {
        if heights.end >= self.header_count {
            return self.header_count;
        }
        let checkpoint = (heights.end - 1) / CHECKPOINT_INTERVAL * CHECKPOINT_INTERVAL;
        let last_height =
            if checkpoint >= heights.start { checkpoint } else { checkpoint + CHECKPOINT_INTERVAL };
        self.header_count.min(last_height + 1)
    }
}
