//! Serves the bodies and any slice of an archive's epochs.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use cistern_code::{
    Buffer, BufferPool, DropletId, LayoutError, SLICE_DROPLET_COUNT, VerifiedDroplet, hash_droplets,
};
use cistern_protocol::{ClientGroup, CopyId, LocalError, Outcome, Pass, PassSchedule, Refusal, Request};
use cistern_store::StoreError;
use parking_lot::{Mutex, MutexGuard};
use rayon::prelude::*;

use super::context::{Context, HostError};
use super::job_state::{ArchiveServer, EncodedSlice};
use crate::archive::{Archive, LONG_READ_TIMEOUT, SHORT_READ_TIMEOUT};
use crate::encoding::encode_bodies;
use crate::worker::Worker;

/// A waiting response would hold an upload slot and look like silence, so the client is told to ask again.
const BUSY: Refusal = Refusal::Busy { retry_after_ms: 0 };

impl ArchiveServer {
    pub(super) fn new(archive: Arc<Archive>) -> Self {
        let memory = &archive.memory;
        Self {
            schedule: Mutex::new(PassSchedule::new(memory.slice_count, memory.pass_slice_count)),
            pool: BufferPool::new().with_resident_limit(memory.byte_count),
            worker: Worker::new("archive", 1),
            is_task_queued: AtomicBool::new(false),
            long_read_permit: Mutex::default(),
            body_permit: Mutex::default(),
            started_at: Instant::now(),
            archive,
        }
    }

    /// Answers `request` without waiting for the disk. Returns `None` if it is for no slice of an archived epoch.
    pub(super) fn serve_request(
        &self,
        context: &Arc<Context>,
        group: ClientGroup,
        request: &Request,
    ) -> Option<Result<Buffer, Refusal>> {
        let (id, slot) = match *request {
            Request::DropletHashes { epoch, slice } => (CopyId { epoch, slice }, None),
            Request::Droplet { epoch, droplet: DropletId { slice, slot: slot @ ..SLICE_DROPLET_COUNT } } => {
                (CopyId { epoch, slice }, Some(slot as usize))
            }
            _ => return None,
        };
        let now = self.started_at.elapsed();
        if !self.archive.offers_epoch(id.epoch) || id.slice >= context.genesis.coding.slice_count {
            return None;
        }
        let next_epoch = id.epoch + u64::from(self.archive.offers_epoch(id.epoch + 1));
        let slice = match slot {
            None => self.schedule.lock().request_hashes(now, group, id, next_epoch),
            Some(_) => self.schedule.lock().request_droplet(now, group, id),
        };
        self.queue_pass(context);
        let copy_payload = |slice: Arc<EncodedSlice>| {
            context.pool.take_copy(slot.map_or(&slice.hashes[..], |slot| &slice.droplets[slot][..]))
        };
        Some(slice.map(copy_payload).ok_or(BUSY))
    }

    fn queue_pass(&self, context: &Arc<Context>) {
        if !self.is_task_queued.swap(true, Ordering::SeqCst) {
            context.spawn_task(&self.worker, |context| {
                context.archive.iter().for_each(|server| server.run_pass(context))
            });
        }
    }

    fn run_pass(&self, context: &Arc<Context>) {
        self.is_task_queued.store(false, Ordering::SeqCst);
        let Some(pass) = self.schedule.lock().start_pass(self.started_at.elapsed()) else { return };
        let slices = context.finish_job(self.encode_slices(context, &pass)).unwrap_or_else(|error| {
            context.report_outcome(Outcome::LocalFault(error));
            Vec::new()
        });
        tracing::debug!(epoch = pass.epoch, slice_count = slices.len(), "read an epoch of the archive");
        self.schedule.lock().finish_pass(self.started_at.elapsed(), &pass, slices);
        self.queue_pass(context);
    }

    fn encode_slices(&self, context: &Context, pass: &Pass) -> Result<Vec<Arc<EncodedSlice>>, HostError> {
        let layout = context.load_layout(pass.epoch)?;
        let ids = pass.client_counts.keys().flat_map(|&slice| DropletId::list_slice(slice));
        let (files, mut last_height) = (&self.archive.files, 0);
        let result = encode_bodies(layout, ids, &self.pool, |height| {
            last_height = height;
            Ok(files.read_unchecked_body(height, &self.pool)?)
        });
        let droplets = result.map_err(|error| {
            let fault = match error {
                HostError::Layout(LayoutError::Body(cause)) => files.describe_fault(last_height, cause),
                HostError::Archive(fault) => fault,
                error => return error,
            };
            self.archive.record_fault(&context.store, fault.clone());
            fault.into()
        })?;
        cistern_code::prepare_thread_pool();
        let slices = droplets.into_par_iter().chunks(SLICE_DROPLET_COUNT as usize);
        let hash_slice = |droplets: Vec<VerifiedDroplet>| {
            let hashes = hash_droplets(&droplets);
            context.store.check_key_manifest(pass.epoch, droplets[0].get_id().slice, &hashes)?;
            Ok(Arc::new(EncodedSlice { droplets, hashes }))
        };
        slices.map(hash_slice).collect()
    }
}

impl super::Executor {
    pub(crate) fn get_archive(&self) -> Option<Arc<Archive>> {
        self.context.options.archive.clone()
    }
}

impl Context {
    /// Whether the store or the archive has the body at `height`.
    pub(super) fn has_raw_body(&self, height: u64) -> bool {
        self.options.archive.as_ref().is_some_and(|archive| archive.has_height(height))
            || self.store.get_raw_heights().contains(&height)
    }

    /// Returns the archive's server if the body at `height` would be read from its files.
    fn find_archive_server(&self, height: u64) -> Option<&ArchiveServer> {
        (self.archive.as_ref()).filter(|server| {
            server.archive.has_height(height) && !self.store.get_raw_heights().contains(&height)
        })
    }

    /// Returns the timeout of a peer's request for the body at `height`, and a guard to keep until the request is answered.
    /// One request at a time gets the long timeout, so that a hung disk leaves the other threads to new blocks.
    pub(super) fn select_serve_timeout(&self, height: u64) -> (Duration, Option<MutexGuard<'_, ()>>) {
        let guard = self.find_archive_server(height).and_then(|server| server.long_read_permit.try_lock());
        (if guard.is_some() { LONG_READ_TIMEOUT } else { SHORT_READ_TIMEOUT }, guard)
    }

    /// Like [`Self::acquire_body_permit`], for a call of [`Self::find_body`] with `height` and `timeout`.
    pub(super) fn acquire_read_permit(&self, height: u64, timeout: Duration) -> Option<MutexGuard<'_, ()>> {
        match self.find_archive_server(height).filter(|_| timeout > SHORT_READ_TIMEOUT) {
            Some(server) => self.needs_body_permit().then(|| server.body_permit.lock()),
            None => self.acquire_body_permit(),
        }
    }

    /// Reads a verified body from the store, or else from the archive within `timeout`.
    pub(super) fn find_body(&self, height: u64, timeout: Duration) -> Result<Option<Buffer>, StoreError> {
        let archive = self.options.archive.as_ref().filter(|archive| archive.has_height(height));
        let archive = match (self.store.read_body(height, &self.pool)?, archive) {
            (None, Some(archive)) => archive,
            (body, _) => return Ok(body),
        };
        let (header, files) = (archive.load_header(&self.store, height)?, &archive.files);
        let pool = self.pool.clone();
        let result = files
            .read_with_timeout(height, timeout, move |files| files.read_unchecked_body(height, &pool))?;
        let result = result.and_then(|body| {
            let result = self.genesis.ledger.verify_body(&header, &body);
            result.map(|_| body).map_err(|cause| files.describe_fault(height, cause))
        });
        Ok(result.map_err(|fault| archive.record_fault(&self.store, fault)).ok())
    }

    /// Like `Store::read_unchecked_body_range`, and also for the archive.
    pub(super) fn read_unchecked_body_range(
        &self,
        height: u64,
        offset: u64,
        target: &mut [u8],
        timeout: Duration,
    ) -> Option<()> {
        (self.store.read_unchecked_body_range(height, offset, target)).or_else(|| {
            let (files, mut bytes) = (&self.options.archive.as_ref()?.files, self.pool.take(target.len()));
            let result = files.read_with_timeout(height, timeout, move |files| {
                files.read_unchecked_range(height, offset, &mut bytes).map(|()| bytes)
            });
            target.copy_from_slice(&result.ok()?.ok()?);
            Some(())
        })
    }

    /// Reports a fault of the archive for as long as it lasts.
    pub(super) fn report_archive_fault(&self, should_recheck: bool) {
        let Some(archive) = &self.options.archive else { return };
        if should_recheck {
            archive.recheck_faults(|height| self.read_exclusive_body(height).is_ok());
        }
        if let Some(cause) = archive.describe_first_fault(&self.store) {
            self.report_outcome(Outcome::LocalFault(LocalError(cause)));
        }
    }
}
