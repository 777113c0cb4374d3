//! Checks nodes' output and directories against the true ledger.

mod disk;
mod inventory;
mod output;
mod storage;

pub use disk::{check_disk_use, list_files, measure_directory};
pub use output::{OutputProgress, check_output};
pub use storage::{DropletDigests, PRUNE_GRACE_PERIOD, StorageResult, StoredNode, check_storage};
