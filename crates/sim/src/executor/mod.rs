//! Queues the protocol's jobs on simulated workers. A job takes effect when it ends, so a kill can lose it.
//!
//! A new [`Job`] variant needs an arm in `estimate_cost` below and one in `execute_job` in `jobs.rs`.

mod jobs;
pub mod pool;
mod reads;

use std::collections::{BTreeMap, BTreeSet};

use cistern_code::{Decoder, SymbolIndex};
use cistern_protocol::{BlockOrigin, Inventory, Job, ManifestJob, Outcome, PieceMask};
use cistern_scenario::random::SeededRng;
use enum_map::{Enum, EnumMap};
use rand::RngExt;

pub use self::jobs::{JobContext, store_slice};
use crate::archive::ArchiveServer;
use crate::chain::Chain;
use crate::manifests::CopyTable;
use crate::raw_certificates::PublishedCertificates;
use crate::store::Store;
use crate::time::{MILLISECOND_NS, TimerQueue};

/// The rates of one core, from the roofline of the real executor.
const DECODE_BYTES_PER_NS: u64 = 3;
const OUTPUT_BYTES_PER_NS: u64 = 6;
const STORE_BYTES_PER_NS: u64 = 1;
/// Encoding and hashing this many slices takes as long as decoding their epoch.
const HASHED_SLICES_PER_PASS: u64 = 40;
const SYNC_NS: u64 = 5 * MILLISECOND_NS;

/// The jobs of one worker run in the order given, as on the real executor's threads.
#[derive(Clone, Copy, Enum)]
enum Worker {
    Chain,
    Decode,
    Output,
    Serve,
    Slice,
    State,
}

pub struct Executor {
    rng: SeededRng,
    free_at_ns: EnumMap<Worker, u64>,
    jobs: TimerQueue<Job>,
    decoders: BTreeMap<u64, Decoder>,
    /// The droplets of each decoder that a manifest has verified, each with its sender.
    proven_sources: BTreeSet<(u64, cistern_code::DropletId, cistern_code::SourceId)>,
    copies: CopyTable,
    archive: ArchiveServer,
    partial_bodies: BTreeMap<u64, PieceMask>,
    cached_symbols: BTreeSet<(u64, SymbolIndex)>,
    /// What the protocol last heard of the store.
    published_header_count: u64,
    published_inventory: Inventory,
    published_certificates: PublishedCertificates,
}

impl Executor {
    pub fn new(store: &Store, rng: SeededRng) -> Self {
        Self {
            rng,
            free_at_ns: EnumMap::default(),
            jobs: TimerQueue::default(),
            decoders: BTreeMap::new(),
            proven_sources: BTreeSet::new(),
            copies: CopyTable::default(),
            archive: ArchiveServer::new(),
            partial_bodies: BTreeMap::new(),
            cached_symbols: BTreeSet::new(),
            published_header_count: store.get_intact_count(),
            published_certificates: PublishedCertificates::default(),
            published_inventory: store.inventory.clone(),
        }
    }

    pub fn queue_job(&mut self, chain: &Chain, now_ns: u64, max_delay_ns: u64, job: Job) {
        let (worker, cost_ns) = estimate_cost(chain, &job);
        let end_ns = self.free_at_ns[worker].max(now_ns) + cost_ns + 1;
        // Delays overlap, so that they reorder the workers without limiting their throughput.
        self.free_at_ns[worker] = end_ns.max(now_ns + self.rng.random_range(0..=max_delay_ns));
        self.jobs.push(self.free_at_ns[worker], job);
    }

    pub fn has_open_decoder(&self) -> bool {
        !self.decoders.is_empty()
    }

    pub fn get_due_ns(&self) -> u64 {
        self.jobs.get_due_ns()
    }

    /// Runs the jobs that have ended, and returns their outcomes and the changes of the store.
    pub fn finish_jobs(&mut self, context: &mut JobContext) -> Vec<Outcome> {
        let mut outcomes = Vec::new();
        while let Some(job) = self.jobs.pop_due(context.now_ns) {
            context.store.may_have_changed |= !matches!(job, Job::Serve { .. });
            let outcome = self.execute_job(context, job);
            self.publish_changes(context, &mut outcomes);
            outcomes.extend(outcome);
        }
        self.publish_changes(context, &mut outcomes);
        outcomes
    }

    fn publish_changes(&mut self, context: &mut JobContext, outcomes: &mut Vec<Outcome>) {
        if !std::mem::take(&mut context.store.may_have_changed) {
            return;
        }
        context.store.update_window_bytes(&context.world.chain);
        let (chain, store) = (&context.world.chain, &*context.store);
        let changes =
            self.published_certificates.list_changes(chain, &store.certificates, store.header_count);
        outcomes.extend(changes.into_iter().map(Outcome::Certificate));
        let header_count = store.get_intact_count();
        if header_count != self.published_header_count {
            let epochs = chain.count_epochs(self.published_header_count.min(header_count))
                ..chain.count_epochs(header_count);
            let sealed = chain.summaries[epochs.start as usize..epochs.end as usize].to_vec();
            outcomes.push(Outcome::ChainChanged { tip: chain.get_tip(header_count), sealed });
            self.published_header_count = header_count;
        }
        if store.inventory != self.published_inventory {
            self.published_inventory.clone_from(&store.inventory);
            outcomes.push(Outcome::InventoryChanged(store.inventory.clone()));
        }
    }
}

/// Returns the worker of a job, and its duration in nanoseconds.
fn estimate_cost(chain: &Chain, job: &Job) -> (Worker, u64) {
    let get_epoch_bytes = |epoch: &u64| chain.summaries[*epoch as usize].body_bytes;
    match job {
        Job::AppendHeaders { payload, .. }
        | Job::StoreBodies { payload, .. }
        | Job::VerifyBody { payload, .. }
        | Job::StorePiece { payload, .. } => (Worker::Chain, payload.len() as u64 / STORE_BYTES_PER_NS),
        Job::LoadBodyLengths(_) | Job::DiscardPieces(_) | Job::DiscardBufferedBodies(_) => (Worker::Chain, 0),
        Job::OpenDecoder { .. } | Job::OpenDiskDecoder { .. } | Job::CloseDecoder(_) | Job::Read(_) => {
            (Worker::Decode, 0)
        }
        Job::Decode { payload, .. } | Job::DecodeProven { payload, .. } => {
            (Worker::Decode, payload.len() as u64 / DECODE_BYTES_PER_NS)
        }
        Job::AddRawSymbols(_) => (Worker::Decode, MILLISECOND_NS),
        Job::Solve { .. } => (Worker::Decode, 10 * MILLISECOND_NS),
        Job::StoreSlice { origin: BlockOrigin::Decoder(_), .. }
        | Job::StoreRepairDroplets { .. }
        | Job::StoreDecodedBodies(_) => (Worker::Decode, SYNC_NS),
        Job::CheckSamples { epoch, samples, .. } if samples.iter().any(|sample| sample.has_hashes) => {
            let slice_count = samples.iter().filter(|sample| sample.has_hashes).count() as u64;
            let pass_count = 2 + slice_count / HASHED_SLICES_PER_PASS;
            (Worker::Slice, pass_count * get_epoch_bytes(epoch) / DECODE_BYTES_PER_NS)
        }
        Job::StoreSlice { epoch, .. } | Job::CheckSamples { epoch, .. } => {
            (Worker::Slice, get_epoch_bytes(epoch) / DECODE_BYTES_PER_NS + SYNC_NS)
        }
        Job::Deliver { heights, origin, .. } => {
            let worker = if *origin == BlockOrigin::Raw { Worker::Output } else { Worker::Decode };
            (worker, chain.blocks.get_body_bytes(heights.clone()) / OUTPUT_BYTES_PER_NS)
        }
        Job::LoadSymbolSize(_) => (Worker::Slice, 0),
        Job::Prune(_) | Job::Discard(_) => (Worker::Slice, SYNC_NS),
        Job::Manifest(ManifestJob::StoreManifest { .. } | ManifestJob::StoreCopy(_)) => {
            (Worker::State, SYNC_NS)
        }
        Job::Certificate(_) | Job::Manifest(_) | Job::ResumeScan => (Worker::Slice, 0),
        Job::Serve { .. } | Job::CompareTip { .. } => (Worker::Serve, 0),
        Job::Key(_)
        | Job::MarkSaved(_)
        | Job::SaveAddressBook(_)
        | Job::SaveClockOrigin(_)
        | Job::SaveCoverageAlarm(_)
        | Job::Drain(..) => (Worker::State, SYNC_NS),
    }
}
