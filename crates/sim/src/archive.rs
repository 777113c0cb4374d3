//! An archive node: its holdings, its statements, and the passes in which it encodes slices.

use std::time::Duration;

use cistern_code::statement::Topic;
use cistern_code::{DropletId, SLICE_DROPLET_COUNT};
use cistern_protocol::{ClientGroup, CopyId, Pass, PassSchedule, Refusal, Request};
use rangemap::RangeSet;

use crate::chain::Chain;
use crate::executor::JobContext;
use crate::manifest_keys::create_entries;
use crate::manifests::encode_droplet_hashes;
use crate::node::Node;
use crate::payload::Payload;
use crate::store::Store;
use crate::world::World;

/// What the default limit of a large machine holds with default epochs.
const CACHED_SLICE_COUNT: usize = 512;
/// A pass reads and hashes its epoch at this rate, and then encodes each slice at the second.
const READ_BYTES_PER_NS: u64 = 1;
const ENCODED_EPOCH_BYTES_PER_NS: u64 = 100;

impl Store {
    /// Makes every epoch of which the store has a slice an archived one.
    pub fn add_archive(&mut self) {
        self.inventory.archived_epochs = self.inventory.slice_epochs.clone();
        self.inventory.raw_heights.extend(Some(0..self.header_count).filter(|heights| !heights.is_empty()));
    }

    fn is_archive_saved(&self) -> bool {
        let archived_epochs = &self.inventory.archived_epochs;
        archived_epochs.iter().all(|epochs| self.inventory.saved_epochs.gaps(epochs).next().is_none())
    }
}

/// Each archive among `signers` declares its epochs archived, until it has found all of them saved.
pub fn sign_archived_epochs(world: &World, nodes: &mut [Node], signers: &[usize], now_ns: u64) {
    for &index in signers.iter().filter(|&&index| world.plans[index].group.is_archive()) {
        let node = &mut nodes[index];
        let is_declared = !node.store.inventory.statements.get_attested(Topic::Archived).is_empty();
        if !node.is_responsive() || is_declared != node.store.is_archive_saved() {
            continue;
        }
        let epochs = node.store.inventory.archived_epochs.clone();
        let (added, retracted) =
            if is_declared { (RangeSet::new(), epochs) } else { (epochs, RangeSet::new()) };
        let entries = create_entries(added.into_iter().flatten());
        for &key_index in &world.plans[index].manifest_key_indices {
            node.store.sign_entries(&world.chain, (key_index, Topic::Archived), &entries, &retracted);
        }
        node.store.may_have_changed = true;
        node.request_batch(world, now_ns);
    }
}

/// Returns whether every archive has found history saved, and every honest node that runs has been ready.
pub fn can_retire(world: &World, nodes: &[Node]) -> bool {
    nodes.iter().zip(&world.plans).filter(|(_, plan)| plan.group.is_honest()).all(|(node, plan)| {
        if plan.group.is_archive() {
            node.is_responsive() && node.store.is_archive_saved()
        } else {
            !node.is_running() || node.observer.ready_state.is_some()
        }
    })
}

/// The real schedule, with passes that only take time.
pub struct ArchiveServer {
    schedule: PassSchedule<()>,
    /// With its end.
    running_pass: Option<(Pass, Duration)>,
}

impl ArchiveServer {
    pub fn new() -> Self {
        Self { schedule: PassSchedule::new(CACHED_SLICE_COUNT, CACHED_SLICE_COUNT), running_pass: None }
    }

    /// Returns `None` if `request` is for no slice of an archived epoch.
    pub fn serve_request(
        &mut self,
        context: &JobContext,
        group: ClientGroup,
        request: &Request,
    ) -> Option<Result<Payload, Refusal>> {
        let (chain, now) = (&context.world.chain, Duration::from_nanos(context.now_ns));
        let epochs = &context.store.inventory.archived_epochs;
        while let Some((pass, ended_at)) = self.running_pass.take_if(|(_, ends_at)| *ends_at <= now) {
            self.schedule.finish_pass(ended_at, &pass, vec![(); pass.client_counts.len()]);
            self.start_pass(chain, ended_at);
        }
        let payload = match *request {
            Request::DropletHashes { epoch, slice } if epochs.contains(&epoch) => {
                let (id, next_epoch) =
                    (CopyId { epoch, slice }, epoch + u64::from(epochs.contains(&(epoch + 1))));
                self.schedule.request_hashes(now, group, id, next_epoch).map(|()| encode_droplet_hashes(id))
            }
            Request::Droplet {
                epoch,
                droplet: droplet @ DropletId { slice, slot: ..SLICE_DROPLET_COUNT },
            } if epochs.contains(&epoch) => {
                let cached = self.schedule.request_droplet(now, group, CopyId { epoch, slice });
                cached.map(|()| chain.get_epoch(epoch).encode_droplet(droplet))
            }
            _ => return None,
        };
        if self.running_pass.is_none() {
            self.start_pass(chain, now);
        }
        Some(payload.ok_or(Refusal::Busy { retry_after_ms: 0 }))
    }

    fn start_pass(&mut self, chain: &Chain, now: Duration) {
        self.running_pass = self.schedule.start_pass(now).map(|pass| {
            let epoch_bytes = chain.summaries[pass.epoch as usize].body_bytes;
            let encoding_ns = pass.client_counts.len() as u64 * epoch_bytes / ENCODED_EPOCH_BYTES_PER_NS;
            (pass, now + Duration::from_nanos(epoch_bytes / READ_BYTES_PER_NS + encoding_ns))
        });
    }
}
