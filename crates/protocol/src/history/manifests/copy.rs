//! Copies the node's slice from its other holders: for each epoch the droplet hashes, then the droplets.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cistern_code::{DROPLET_HASHES_BYTES, DropletId, SLICE_DROPLET_COUNT, SliceId};
use rangemap::RangeSet;

use super::run_job;
use super::sync::request_data;
use crate::fetch::{Peer, Requester};
use crate::history::slices::SliceKeeper;
use crate::state::context::Context;
use crate::wire::ids::ConnectionId;
use crate::wire::job::{JobError, LocalError};
use crate::wire::manifest_job::{CopyId, ManifestJob};
use crate::wire::message::Request;

/// The most epochs in progress, if the decode budget holds their droplets: 25 MB at the default sizes.
const MAX_COPY_COUNT: u64 = 8;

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
    /// When the last droplet was verified.
    pub(super) progress_at: Duration,
}

/// Whether `peer` claims `slice` for any epoch.
pub(super) fn is_holder(peer: &Peer, slice: SliceId) -> bool {
    peer.announcement.slice == slice && !peer.announcement.slice_epochs.is_empty()
}

impl Copier {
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
        context: &mut Context,
        source: ConnectionId,
        id: CopyId,
        result: Result<u64, JobError>,
    ) {
        let request = Request::DropletHashes { epoch: id.epoch, slice: id.slice };
        let droplet_bytes = self.end_verification(context, source, id, &request, result);
        match self.copies.get_mut(&id) {
            Some(copy) => copy.droplet_bytes = droplet_bytes,
            None => run_job(context, ManifestJob::CloseCopy(id)),
        }
    }

    pub(super) fn handle_copied(
        &mut self,
        context: &mut Context,
        source: ConnectionId,
        epoch: u64,
        droplet: DropletId,
        result: Result<(), JobError>,
    ) {
        let id = CopyId { epoch, slice: droplet.slice };
        if self.end_verification(context, source, id, &Request::Droplet { epoch, droplet }, result).is_some()
            && let Some(copy) = self.copies.get_mut(&id).filter(|copy| copy.droplet_bytes.is_some())
        {
            (copy.is_verified[droplet.slot as usize], self.progress_at) = (true, context.get_time());
        }
    }

    pub(super) fn handle_stored(
        &mut self,
        context: &mut Context,
        id: CopyId,
        result: Result<(), LocalError>,
    ) {
        self.storing.remove(&id);
        if let Err(error) = result {
            context.pause_requester(Requester::Manifests, error);
        }
    }

    fn end_verification<T>(
        &mut self,
        context: &mut Context,
        source: ConnectionId,
        id: CopyId,
        request: &Request,
        result: Result<T, JobError>,
    ) -> Option<T> {
        if matches!(result, Err(JobError::Local(_))) {
            // The executor's copy may now differ from this one, so it starts again. If it was closed before, that is
            // the cause of the error.
            if self.copies.remove(&id).is_none() {
                context.requests.end_verification(
                    &mut context.peers,
                    (Requester::Manifests, source),
                    request,
                );
                return None;
            }
            run_job(context, ManifestJob::CloseCopy(id));
        }
        context.end_verification((Requester::Manifests, source), request, result).map(|(value, _)| value)
    }

    /// Opens copies for the first of the `offered` epochs. A copy whose holders have left keeps its droplets
    /// while it is `needed` and no other epoch is on offer.
    pub(super) fn select_epochs(
        &mut self,
        context: &mut Context,
        needed: &RangeSet<u64>,
        offered: &RangeSet<u64>,
    ) {
        let slice = context.slice;
        let kept = if offered.is_empty() { needed } else { offered };
        let is_obsolete = |id: &CopyId, _: &mut SliceCopy| id.slice != slice || !kept.contains(&id.epoch);
        for (id, _) in self.copies.extract_if(.., is_obsolete) {
            run_job(context, ManifestJob::CloseCopy(id));
        }
        let coding = &context.config.coding;
        let slice_bytes =
            coding.epoch_bytes.div_ceil(coding.symbol_count.into()) * u64::from(SLICE_DROPLET_COUNT);
        let max_count = (context.config.decode_budget_bytes / slice_bytes).clamp(1, MAX_COPY_COUNT) as usize;
        for id in offered.iter().cloned().flatten().map(|epoch| CopyId { epoch, slice }) {
            if self.copies.len() + self.storing.len() >= max_count {
                break;
            }
            if !self.storing.contains(&id) {
                self.copies.entry(id).or_default();
            }
        }
    }

    pub(super) fn poll(&mut self, context: &mut Context, slices: &mut SliceKeeper) {
        let is_complete = |_: &CopyId, copy: &mut SliceCopy| !copy.is_verified.contains(&false);
        for (id, _) in self.copies.extract_if(.., is_complete) {
            if id.slice == context.slice {
                slices.fix_slice();
                self.storing.insert(id);
                run_job(context, ManifestJob::StoreCopy(id));
            } else {
                run_job(context, ManifestJob::CloseCopy(id));
            }
        }
        self.iter_needs().for_each(|(request, byte_count)| request_data(context, request, byte_count));
    }
}
