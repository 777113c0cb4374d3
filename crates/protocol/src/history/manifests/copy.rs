//! Copies the node's slice from its other holders: for each epoch the droplet hashes, then the droplets.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cistern_code::{Buffer, DROPLET_HASHES_BYTES, DropletId, SLICE_DROPLET_COUNT, SliceId};
use rangemap::RangeSet;

use super::run_job;
use crate::fetch::{Peer, PendingRequest, Requester};
use crate::history::slices::SliceKeeper;
use crate::state::context::Context;
use crate::wire::ids::ConnectionId;
use crate::wire::job::{JobError, LocalError};
use crate::wire::manifest_job::{CopyId, ManifestJob};
use crate::wire::message::Request;

/// The most epochs in progress. At the default sizes their droplets take 25 MB.
const MAX_COPY_COUNT: usize = 8;

/// The state of one response that a copy needs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Part {
    #[default]
    Missing,
    Verifying,
    Verified,
}

impl Part {
    /// Returns whether a response that arrives now is needed, and if so waits for its verification.
    fn accept_response(&mut self) -> bool {
        let is_needed = *self == Self::Missing;
        if is_needed {
            *self = Self::Verifying;
        }
        is_needed
    }
}

#[derive(Debug, Default)]
struct SliceCopy {
    hashes: Part,
    /// Known once `hashes` is verified.
    droplet_bytes: u64,
    droplets: [Part; SLICE_DROPLET_COUNT as usize],
}

#[derive(Debug, Default)]
pub(super) struct Copier {
    copies: BTreeMap<CopyId, SliceCopy>,
    storing: BTreeSet<CopyId>,
    /// When the last droplet was verified.
    pub(super) progress_at: Duration,
    retry_at: Duration,
    is_poll_due: bool,
}

/// Whether `peer` claims `slice` for any epoch.
pub(super) fn is_holder(peer: &Peer, slice: SliceId) -> bool {
    peer.announcement.slice == slice && !peer.announcement.slice_epochs.is_empty()
}

impl Copier {
    pub(super) fn handle_response(
        &mut self,
        pending: &PendingRequest,
        payload: Buffer,
    ) -> Option<ManifestJob> {
        let source = pending.connection;
        self.is_poll_due = true;
        match pending.request {
            Request::DropletHashes { epoch, slice } => {
                let copy = CopyId { epoch, slice };
                let is_needed = self.copies.get_mut(&copy)?.hashes.accept_response();
                is_needed.then_some(ManifestJob::OpenCopy { source, copy, payload })
            }
            Request::Droplet { epoch, droplet } => {
                let copy = self.copies.get_mut(&CopyId { epoch, slice: droplet.slice })?;
                let is_needed =
                    copy.hashes == Part::Verified && copy.droplets[droplet.slot as usize].accept_response();
                is_needed.then_some(ManifestJob::CopyDroplet { source, epoch, droplet, payload })
            }
            _ => None,
        }
    }

    pub(super) fn request_poll(&mut self) {
        self.is_poll_due = true;
    }

    pub(super) fn handle_opened(
        &mut self,
        context: &mut Context,
        source: ConnectionId,
        id: CopyId,
        result: Result<u64, JobError>,
    ) {
        match (self.copies.get_mut(&id), &result) {
            (Some(copy), &Ok(droplet_bytes)) => {
                (copy.hashes, copy.droplet_bytes) = (Part::Verified, droplet_bytes)
            }
            (Some(copy), Err(_)) => copy.hashes = Part::Missing,
            (None, _) => run_job(context, ManifestJob::CloseCopy(id)),
        }
        self.finish_verification(context, source, id, result.map(|_| DROPLET_HASHES_BYTES as u64));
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
        let mut droplet_bytes = 0;
        if let Some(copy) = self.copies.get_mut(&id) {
            copy.droplets[droplet.slot as usize] =
                if result.is_ok() { Part::Verified } else { Part::Missing };
            droplet_bytes = copy.droplet_bytes;
        }
        if result.is_ok() {
            self.progress_at = context.get_time();
        }
        self.finish_verification(context, source, id, result.map(|()| droplet_bytes));
    }

    pub(super) fn handle_stored(
        &mut self,
        context: &mut Context,
        id: CopyId,
        result: Result<(), LocalError>,
    ) {
        self.storing.remove(&id);
        self.is_poll_due = true;
        if let Err(error) = result {
            self.retry_at = context.record_local_error(error);
        }
    }

    fn finish_verification(
        &mut self,
        context: &mut Context,
        source: ConnectionId,
        id: CopyId,
        result: Result<u64, JobError>,
    ) {
        self.is_poll_due = true;
        match result {
            Ok(byte_count) => context.credit_peer(source, byte_count),
            Err(JobError::Local(error)) => {
                // The executor's copy may now differ from this one, so it starts again. If it was closed
                // before, that is the cause of the error.
                if self.copies.remove(&id).is_some() {
                    run_job(context, ManifestJob::CloseCopy(id));
                    self.retry_at = context.record_local_error(error);
                }
            }
            Err(error) => _ = context.handle_job_error(source, error),
        }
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
        for id in offered.iter().cloned().flatten().map(|epoch| CopyId { epoch, slice }) {
            if self.copies.len() + self.storing.len() >= MAX_COPY_COUNT {
                break;
            }
            if !self.storing.contains(&id) {
                self.copies.entry(id).or_default();
            }
        }
        self.is_poll_due = true;
    }

    pub(super) fn poll(&mut self, context: &mut Context, slices: &mut SliceKeeper) {
        if !std::mem::take(&mut self.is_poll_due) || context.get_time() < self.retry_at {
            return;
        }
        let is_complete =
            |_: &CopyId, copy: &mut SliceCopy| copy.droplets.iter().all(|part| *part == Part::Verified);
        for (id, _) in self.copies.extract_if(.., is_complete) {
            if id.slice == context.slice {
                slices.fix_slice();
                self.storing.insert(id);
                run_job(context, ManifestJob::StoreCopy(id));
            } else {
                run_job(context, ManifestJob::CloseCopy(id));
            }
        }
        // The hashes go first: they cost a round trip and no bandwidth.
        for (&CopyId { epoch, slice }, _) in
            self.copies.iter().filter(|(_, copy)| copy.hashes == Part::Missing)
        {
            context.request_data(
                Requester::Manifests,
                Request::DropletHashes { epoch, slice },
                DROPLET_HASHES_BYTES as u64,
            );
        }
        for (&CopyId { epoch, slice }, copy) in
            self.copies.iter().filter(|(_, copy)| copy.hashes == Part::Verified)
        {
            for (droplet, _) in
                DropletId::list_slice(slice).zip(copy.droplets).filter(|(_, part)| *part == Part::Missing)
            {
                context.request_data(
                    Requester::Manifests,
                    Request::Droplet { epoch, droplet },
                    copy.droplet_bytes,
                );
            }
        }
    }
}
