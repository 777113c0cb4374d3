//! Copies the node's slice from its other holders: for each epoch the droplet hashes, then the droplets.

use std::collections::{BTreeMap, BTreeSet};

use cistern_code::{DROPLET_HASHES_BYTES, DropletId, SLICE_DROPLET_COUNT, SliceId};
use rand::RngExt;
use rangemap::RangeSet;

use super::run_job;
use crate::fetch::{Need, Peer, Priority, Requester};
use crate::peers::Peering;
use crate::state::fetcher::Fetcher;
use crate::state::node::NodeState;
use crate::wire::event::Actions;
use crate::wire::ids::ConnectionId;
use crate::wire::job::{JobError, LocalError};
use crate::wire::manifest_job::{CopyId, ManifestJob};
use crate::wire::message::Request;

/// The most epochs in progress, if the decode budget holds their droplets: 50 MB at the default sizes.
const MAX_COPY_COUNT: u64 = 16;
/// The same for unfinished copies that only an archive offers, which keeps each in memory.
const MAX_ARCHIVE_COPY_COUNT: usize = 2;

#[derive(Debug, Default)]
struct SliceCopy {
    /// Known once the droplet hashes are verified.
    droplet_bytes: Option<u64>,
    /// By slot.
    is_verified: [bool; SLICE_DROPLET_COUNT as usize],
}

#[derive(Debug, Default)]
pub(super) struct Copier {
    copies: BTreeMap<CopyId, SliceCopy>,
    storing: BTreeSet<CopyId>,
    /// Whether complete copies stay in memory while others are in progress, so that a redraw deletes nothing.
    pub(super) is_store_deferred: bool,
    /// Whether only holders of unknown speed are asked, since the node is likely to discard what it gets.
    pub(super) is_paused: bool,
    /// Permutes nearby epochs, so that the joiners of one id complete different ones first and can serve each other.
    /// A sole joiner keeps the epoch order, in which a holder of only a prefix of its claims still supplies that prefix.
    order_mask: Option<u64>,
    /// The droplets verified so far.
    pub(super) droplet_count: u64,
}

/// Whether `peer` claims `slice` for any epoch.
pub(super) fn is_holder(peer: &Peer, slice: SliceId) -> bool {
    !peer.announcement.get_offered_epochs(slice).is_empty()
}

impl Copier {
    pub(super) fn count_unstored_bytes(&self, node: &NodeState) -> u64 {
        let open_bytes = self.copies.values().map(|copy| {
            copy.droplet_bytes.unwrap_or(0)
                * copy.is_verified.iter().filter(|&&is_verified| is_verified).count() as u64
        });
        let storing = self.storing.iter().filter(|id| !node.local.has_slice(id.epoch));
        open_bytes.sum::<u64>() + node.count_slice_bytes(&storing.map(|id| id.epoch..id.epoch + 1).collect())
    }

    pub(super) fn is_storing(&self) -> bool {
        !self.storing.is_empty()
    }

    /// Whether a response to `request` would advance a copy.
    pub(super) fn is_needed(&self, request: &Request) -> bool {
        self.iter_needs().any(|(needed, _)| needed == *request)
    }

    /// The missing responses and their sizes. The hashes go first: they cost a round trip and no bandwidth.
    fn iter_needs(&self) -> impl Iterator<Item = (Request, u64)> {
        let hashes = (self.copies.iter().filter(|(_, copy)| copy.droplet_bytes.is_none())).map(
            |(&CopyId { epoch, slice }, _)| {
                (Request::DropletHashes { epoch, slice }, DROPLET_HASHES_BYTES as u64)
            },
        );
        hashes.chain(self.copies.iter().flat_map(|(&CopyId { epoch, slice }, copy)| {
            (DropletId::list_slice(slice).filter(|droplet| !copy.is_verified[droplet.slot as usize]))
                .filter_map(move |droplet| Some((Request::Droplet { epoch, droplet }, copy.droplet_bytes?)))
        }))
    }

    pub(super) fn handle_opened(
        &mut self,
        node: &NodeState,
        peering: &mut Peering,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
        source: ConnectionId,
        id: CopyId,
        result: Result<u64, JobError>,
    ) {
        let request = Request::DropletHashes { epoch: id.epoch, slice: id.slice };
        let droplet_bytes =
            self.end_verification(node, peering, fetcher, actions, source, id, &request, result);
        match self.copies.get_mut(&id) {
            Some(copy) => copy.droplet_bytes = droplet_bytes,
            None => run_job(actions, ManifestJob::CloseCopy(id)),
        }
    }

    pub(super) fn handle_copied(
        &mut self,
        node: &NodeState,
        peering: &mut Peering,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
        source: ConnectionId,
        epoch: u64,
        droplet: DropletId,
        result: Result<(), JobError>,
    ) {
        let id = CopyId { epoch, slice: droplet.slice };
        if self
            .end_verification(
                node,
                peering,
                fetcher,
                actions,
                source,
                id,
                &Request::Droplet { epoch, droplet },
                result,
            )
            .is_some()
            && let Some(copy) = self.copies.get_mut(&id).filter(|copy| copy.droplet_bytes.is_some())
        {
            copy.is_verified[droplet.slot as usize] = true;
            self.droplet_count += 1;
        }
    }

    pub(super) fn handle_stored(
        &mut self,
        node: &NodeState,
        fetcher: &mut Fetcher,
        id: CopyId,
        result: Result<(), LocalError>,
    ) {
        self.storing.remove(&id);
        if let Err(error) = result {
            fetcher.pause_requester(node, Requester::Manifests, error);
        }
    }

    fn end_verification<T>(
        &mut self,
        node: &NodeState,
        peering: &mut Peering,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
        source: ConnectionId,
        id: CopyId,
        request: &Request,
        result: Result<T, JobError>,
    ) -> Option<T> {
        if matches!(result, Err(JobError::Local(_))) {
            // The executor's copy may now differ from this one, so it starts again. If it was closed before, that is
            // the cause of the error.
            if self.copies.remove(&id).is_none() {
                fetcher.requests.end_verification(
                    &mut fetcher.peers,
                    (Requester::Manifests, source),
                    request,
                );
                return None;
            }
            run_job(actions, ManifestJob::CloseCopy(id));
        }
        fetcher
            .end_verification(node, peering, actions, (Requester::Manifests, source), request, result)
            .map(|(value, _)| value)
    }

    /// Opens copies for the first of the `offered` epochs. A copy whose holders have left keeps its droplets
    /// while it is `needed` and no other epoch is on offer.
    pub(super) fn select_epochs(
        &mut self,
        node: &NodeState,
        fetcher: &Fetcher,
        actions: &mut Actions,
        needed: &RangeSet<u64>,
        offered: &RangeSet<u64>,
    ) {
        let slice = node.slice;
        let kept = if offered.is_empty() { needed } else { offered };
        let is_obsolete = |id: &CopyId, _: &mut SliceCopy| id.slice != slice || !kept.contains(&id.epoch);
        for (id, _) in self.copies.extract_if(.., is_obsolete) {
            run_job(actions, ManifestJob::CloseCopy(id));
        }
        let coding = &node.config.coding;
        let slice_bytes =
            coding.epoch_bytes.div_ceil(coding.symbol_count.into()) * u64::from(SLICE_DROPLET_COUNT);
        let max_count = (node.config.decode_budget_bytes / slice_bytes).clamp(1, MAX_COPY_COUNT) as usize;
        for id in offered.iter().cloned().flatten().map(|epoch| CopyId { epoch, slice }) {
            let has_holder = || {
                fetcher
                    .peers
                    .iter()
                    .any(|(_, peer)| peer.announcement.slice == slice && peer.has_slice(id.epoch))
            };
            if self.copies.len() + self.storing.len() >= max_count
                || self.copies.len() >= MAX_ARCHIVE_COPY_COUNT && !has_holder()
            {
                break;
            }
            if !self.storing.contains(&id) {
                self.copies.entry(id).or_default();
            }
        }
    }

    /// Whether a peer with the node's slice id lacks an epoch that is in progress.
    fn has_other_joiner(&self, node: &NodeState, fetcher: &Fetcher) -> bool {
        let mut peers = fetcher.peers.iter().filter(|(_, peer)| peer.announcement.slice == node.slice);
        peers.any(|(_, peer)| self.copies.keys().any(|id| !peer.has_slice(id.epoch)))
    }

    pub(super) fn poll(&mut self, node: &NodeState, fetcher: &mut Fetcher, actions: &mut Actions) {
        let can_store = !self.is_store_deferred || self.iter_needs().next().is_none();
        let is_complete = |_: &CopyId, copy: &mut SliceCopy| can_store && !copy.is_verified.contains(&false);
        for (id, _) in self.copies.extract_if(.., is_complete) {
            if id.slice == node.slice {
                self.storing.insert(id);
                run_job(actions, ManifestJob::StoreCopy(id));
            } else {
                run_job(actions, ManifestJob::CloseCopy(id));
            }
        }
        // An archive serves all of its clients in epoch order.
        let is_permuted = self.copies.len() > MAX_ARCHIVE_COPY_COUNT && self.has_other_joiner(node, fetcher);
        let mut needs = Vec::from_iter(self.iter_needs());
        needs.sort_by_key(|(request, _)| match request {
            Request::Droplet { epoch, .. } if is_permuted => Some(
                epoch ^ *self.order_mask.get_or_insert_with(|| fetcher.rng.random_range(0..MAX_COPY_COUNT)),
            ),
            _ => None,
        });
        for (request, byte_count) in needs {
            let sources = fetcher.peers.list_connections(|peer| {
                peer.offers_response(&request) && (!self.is_paused || peer.is_on_probation())
            });
            let need = Need::new(Requester::Manifests, Priority::Bulk, request, byte_count);
            fetcher.get_engine(node, actions).fetch_among(need, &sources);
        }
    }
}
