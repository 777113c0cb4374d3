//! Headers, raw blocks and droplets of a Cistern node on disk.
//!
//! [`Store`] is the entry point. Each on-disk format is drawn in the module that implements it, and
//! `docs/storage.md` gives the overview.

mod certificates;
mod directory;
mod error;
mod file;
mod file_cache;
mod file_id;
pub mod file_system;
pub mod format;
mod frame_log;
mod headers;
mod integrity;
mod log_set;
mod migrate;
mod monitored_file_system;
mod node_state;
mod options;
mod ownership;
mod pending_calls;
mod raw;
mod read_faults;
mod sector_backup;
mod slice_file;
mod slices;
mod store;
mod superblock;

pub use certificates::IntervalRecord;
pub use error::{Damage, HiddenDirectory, LostData, StoreError};
pub use integrity::IntegrityReport;
pub use options::{AccessMode, StoreOptions};
pub use pending_calls::PendingCalls;
pub use store::{FORK_EVIDENCE_FILE_NAME, StorageUsage, Store, StoreFault};
pub use superblock::{SliceStatus, Superblock};
