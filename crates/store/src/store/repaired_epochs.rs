//! The record of the epochs that have had repair droplets. It is outside `slices/`, so it outlasts the loss of that directory.
//!
//! ```text
//! blobs/repaired-epochs   | a superset of the epochs whose repair droplets are held, damaged or hidden |
//! ```
//!
//! Crash behavior: the record is replaced atomically, and is durable before the droplets that it names.

use parking_lot::{Mutex, RwLock};
use rangemap::RangeSet;

use super::{Store, read_blob_value, truncate_set};
use crate::error::Result;
use crate::format;

const REPAIRED_EPOCHS_BLOB: &str = "repaired-epochs";

#[derive(Default)]
pub(super) struct RepairedEpochs {
    /// The stored value. Never locked during I/O.
    epochs: RwLock<RangeSet<u64>>,
    write_lock: Mutex<()>,
}

impl Store {
    /// Also records the held droplets, since earlier releases write no record.
    pub(super) fn load_repaired_epochs(&self) -> Result<()> {
        *self.repaired_epochs.epochs.write() = read_blob_value(&self.directory, REPAIRED_EPOCHS_BLOB)?;
        // A store must open read-only and on a full disk too.
        _ = self.record_repaired_epochs(self.repairs.get_held_epochs());
        Ok(())
    }

    /// Returns the epochs whose repair droplets are held, or were until damage or a missing mount removed them.
    pub fn get_required_repair_epochs(&self) -> RangeSet<u64> {
        let epochs = &*self.repaired_epochs.epochs.read() | &self.repairs.get_held_epochs();
        truncate_set(epochs, self.get_epoch_count())
    }

    pub(super) fn record_repaired_epochs(&self, added_epochs: RangeSet<u64>) -> Result<()> {
        self.update_repaired_epochs(|epochs| epochs.extend(added_epochs))
    }

    /// Removes repair droplets that are of another branch, or may be false.
    pub(super) fn remove_repair_droplets(&self, epoch: u64) -> Result<()> {
        self.repairs.remove_file(epoch)?;
        // After a failure, a drain only requires more.
        _ = self.update_repaired_epochs(|epochs| epochs.remove(epoch..epoch + 1));
        Ok(())
    }

    fn update_repaired_epochs(&self, update: impl FnOnce(&mut RangeSet<u64>)) -> Result<()> {
        let _guard = self.repaired_epochs.write_lock.lock();
        let mut epochs = self.repaired_epochs.epochs.read().clone();
        update(&mut epochs);
        if epochs != *self.repaired_epochs.epochs.read() {
            self.write_blob(REPAIRED_EPOCHS_BLOB, &format::encode_value(&epochs))?;
            *self.repaired_epochs.epochs.write() = epochs;
        }
        Ok(())
    }
}
