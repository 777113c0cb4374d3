//! Records how much of the output file is durable, so that a restart reads only what follows.

use std::fs::File;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use cistern_ledger::BlockId;
use cistern_store::{Store, StoreError};
use serde::{Deserialize, Serialize};

use crate::executor::context::Context;
use crate::executor::worker::Worker;

const CHECKPOINT_BLOB: &str = "output-checkpoint";

/// A checkpoint is due after this many bytes, or after [`CHECKPOINT_PERIOD`].
const CHECKPOINT_BYTES: u64 = 256 << 20;
const CHECKPOINT_PERIOD: Duration = Duration::from_secs(30);

/// Where a record starts in the output file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct RecordLocation {
    pub(super) offset: u64,
    pub(super) id: BlockId,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Checkpoint {
    canonical_path: Vec<u8>,
    /// This record and all before it are durable. With `None`, the node has only started the file.
    pub(super) last_record: Option<RecordLocation>,
}

impl Checkpoint {
    pub(super) fn new(canonical_path: &Path) -> Self {
        Self { canonical_path: canonical_path.as_os_str().as_bytes().to_vec(), last_record: None }
    }

    /// Returns `None` also for a damaged checkpoint: without one, resuming is only slower.
    pub(super) fn load(store: &Store, canonical_path: &Path) -> Option<Self> {
        let checkpoint: Self = postcard::from_bytes(&store.read_blob(CHECKPOINT_BLOB).ok()??).ok()?;
        (checkpoint.canonical_path == canonical_path.as_os_str().as_bytes()).then_some(checkpoint)
    }

    pub(super) fn save(&self, store: &Store) -> Result<(), StoreError> {
        store.write_blob(
            CHECKPOINT_BLOB,
            &postcard::to_vec(self).expect("a Checkpoint has no unserializable field"),
        )
    }
}

/// Syncs the output file on a thread of its own, so that the writer never waits for the disk.
pub(super) struct Checkpointer {
    file: Arc<File>,
    checkpoint: Checkpoint,
    worker: Worker,
    /// Cleared while a sync runs. It stays cleared after a failed sync, because a later one can succeed
    /// although the kernel has dropped the pages that it could not write.
    is_available: Arc<AtomicBool>,
    started_offset: u64,
    started_at: Instant,
}

impl Checkpointer {
    pub(super) fn new(file: Arc<File>, canonical_path: &Path, offset: u64) -> Self {
        Self {
            file,
            checkpoint: Checkpoint::new(canonical_path),
            worker: Worker::new("output-sync", 1),
            is_available: Arc::new(AtomicBool::new(true)),
            started_offset: offset,
            started_at: Instant::now(),
        }
    }

    /// Notes that the record at `location` was written in full.
    pub(super) fn note_record(&mut self, context: &Arc<Context>, location: RecordLocation) {
        self.checkpoint.last_record = Some(location);
        let is_due = location.offset - self.started_offset >= CHECKPOINT_BYTES
            || self.started_at.elapsed() >= CHECKPOINT_PERIOD;
        if is_due && self.is_available.swap(false, Ordering::AcqRel) {
            (self.started_offset, self.started_at) = (location.offset, Instant::now());
            let (file, checkpoint, is_available) =
                (self.file.clone(), self.checkpoint.clone(), self.is_available.clone());
            context.spawn_task(&self.worker, move |context| {
                is_available.store(sync_file(context, &file, &checkpoint), Ordering::Release);
            });
        }
    }

    /// Syncs all records that were written, and waits for it.
    pub(super) fn finish(&self, context: &Context) {
        self.worker.join();
        if self.checkpoint.last_record.is_some() && self.is_available.load(Ordering::Acquire) {
            sync_file(context, &self.file, &self.checkpoint);
        }
    }
}

/// Returns whether the file is durable.
fn sync_file(context: &Context, file: &File, checkpoint: &Checkpoint) -> bool {
    let result = file.sync_data();
    match &result {
        Ok(()) => {
            context.finish_background_task("saving the output checkpoint", checkpoint.save(&context.store))
        }
        Err(error) => context.report_fatal(format!("cannot sync the output file: {error}")),
    }
    result.is_ok()
}
