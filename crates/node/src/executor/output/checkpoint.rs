//! Records how much of an output file is verified and durable, so that a restart reads only what follows.

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;

use cistern_store::Store;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::OutputFault;
use crate::executor::context::Context;
use crate::worker::Worker;

/// Identifies the schedule by which the records of a file were checked.
pub(super) type ScheduleHash = [u8; blake3::OUT_LEN];

/// The checkpoints of the last output files, newest first.
const CHECKPOINT_BLOB: &str = "verified-output";
/// Precedes the `schedule_hash` of an entry. No entry starts with it, since a path's first byte is its variant, 0.
const SCHEDULE_TAG: u8 = 0xff;
const MAX_CHECKPOINT_COUNT: usize = 8;

/// The start of a record in the output file.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Position {
    pub(super) offset: u64,
    pub(super) height: u64,
}

/// The metadata that every write to a file changes. Times are in seconds and nanoseconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct FileVersion {
    pub(super) length: u64,
    pub(super) modification_time: (i64, i64),
    /// No program can restore it, but `chmod` and `link` change it too.
    change_time: (i64, i64),
}

impl FileVersion {
    pub(super) fn read(file: &File) -> io::Result<Self> {
        let metadata = file.metadata()?;
        Ok(Self {
            length: metadata.len(),
            modification_time: (metadata.mtime(), metadata.mtime_nsec()),
            change_time: (metadata.ctime(), metadata.ctime_nsec()),
        })
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Checkpoint {
    pub(super) canonical_path: std::ffi::OsString,
    pub(super) first_height: u64,
    /// False while the first scan of the file is incomplete.
    pub(super) is_own_file: bool,
    /// While the file has `version`, the records before this position are left to the scrub. The record at this
    /// position is verified again, because its id ties them to the store's chain.
    pub(super) resume_position: Position,
    pub(super) version: FileVersion,
    /// Where the scrub continues. It follows the other fields in the blob, where a migrated directory lacks it.
    #[serde(skip)]
    pub(super) scrub_cursor: Option<Position>,
    /// The schedule whose certificates all records before `resume_position` have. It follows `scrub_cursor`, if set.
    #[serde(skip)]
    pub(super) schedule_hash: Option<ScheduleHash>,
}

impl Checkpoint {
    /// Returns none for a damaged blob: without a checkpoint, resuming is only slower.
    pub(super) fn load_all(store: &Store) -> Vec<Self> {
        let blob = store.read_blob(CHECKPOINT_BLOB).ok().flatten().unwrap_or_default();
        let (mut checkpoints, mut bytes) = (Vec::new(), &blob[..]);
        while let Ok((checkpoint, remainder)) = postcard::take_from_bytes(bytes) {
            let scrub_cursor;
            (scrub_cursor, bytes) = postcard::take_from_bytes(remainder).unwrap_or_default();
            let mut schedule_hash = None;
            if let Ok(((SCHEDULE_TAG, hash), remainder)) = postcard::take_from_bytes(bytes) {
                (schedule_hash, bytes) = (Some(hash), remainder);
            }
            checkpoints.push(Self { scrub_cursor, schedule_hash, ..checkpoint });
        }
        checkpoints
    }

    fn encode_entry(&self) -> Vec<u8> {
        let mut bytes =
            postcard::to_vec(&(self, self.scrub_cursor)).expect("a Checkpoint has no unserializable field");
        if let Some(hash) = self.schedule_hash {
            bytes.push(SCHEDULE_TAG);
            bytes.extend(hash);
        }
        bytes
    }
}

/// Syncs the output file on a thread of its own, so that the writer never waits for the disk.
pub(super) struct Checkpointer {
    state: Arc<SyncState>,
    worker: Worker,
}

struct SyncState {
    file: Arc<File>,
    pending_checkpoint: Mutex<Option<Checkpoint>>,
    /// Those of other files, which are saved again with each checkpoint of `file`.
    other_checkpoints: Vec<Checkpoint>,
    /// After a failed sync, a later one can succeed although the kernel has dropped the unwritten pages. It is
    /// locked during a sync, since only one of two concurrent syncs gets the error.
    has_failed: Mutex<bool>,
}

impl Checkpointer {
    pub(super) fn new(file: Arc<File>, other_checkpoints: Vec<Checkpoint>) -> Self {
        let state = SyncState {
            file,
            other_checkpoints,
            pending_checkpoint: Mutex::default(),
            has_failed: Mutex::default(),
        };
        Self { state: Arc::new(state), worker: Worker::new("output-sync", 1) }
    }

    /// Syncs the file and then saves `checkpoint`, unless a newer one is queued before the sync starts.
    pub(super) fn queue_checkpoint(&self, context: &Arc<Context>, checkpoint: Checkpoint) {
        if self.state.pending_checkpoint.lock().replace(checkpoint).is_none() {
            let state = self.state.clone();
            context.spawn_task(&self.worker, move |context| state.save_checkpoint(context));
        }
    }

    /// Syncs the file on the calling thread.
    pub(super) fn sync_file(&self) -> Result<(), OutputFault> {
        self.state.sync_file()
    }

    /// Waits for the queued checkpoint.
    pub(super) fn finish(&self) {
        self.worker.join();
    }
}

impl SyncState {
    fn sync_file(&self) -> Result<(), OutputFault> {
        let mut has_failed = self.has_failed.lock();
        self.file.sync_all().inspect_err(|_| *has_failed = true).map_err(OutputFault::Sync)
    }

    fn save_checkpoint(&self, context: &Context) {
        let checkpoint = self.pending_checkpoint.lock().take().expect("each task has a pending checkpoint");
        let pending_calls = context.store.get_pending_calls();
        if let Err(error) = pending_calls.run_external_call("the output file", "sync", || self.sync_file()) {
            context.report_fatal(error.to_string());
        } else if !*self.has_failed.lock() {
            let checkpoints = [&checkpoint].into_iter().chain(&self.other_checkpoints);
            let bytes =
                Vec::from_iter(checkpoints.take(MAX_CHECKPOINT_COUNT).flat_map(Checkpoint::encode_entry));
            let result = context.store.write_blob(CHECKPOINT_BLOB, &bytes);
            context.finish_background_task("saving the output checkpoint", result);
        }
    }
}
