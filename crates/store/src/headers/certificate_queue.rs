//! Lets one replacement of a certificate file store what several threads have verified (`journal/fast-path.md`).

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use cistern_ledger::Certificate;
use parking_lot::Mutex;

use super::HeaderStore;
use crate::error::Result;

/// The writes that have not started their update of a record.
pub(super) type CertificateQueue = Mutex<Vec<Arc<QueuedWrite>>>;

pub(super) struct QueuedWrite {
    interval: u64,
    certificates: Vec<(u64, Certificate)>,
    /// Whether the update of any thread has added one of `certificates`.
    has_changed: AtomicBool,
}

impl HeaderStore {
    /// Adds `certificates` to the record of `interval` durably, and returns whether any of them was new.
    ///
    /// Each caller runs an update of its own, so the failure of another thread's write confirms nothing. That update
    /// writes nothing if the other has succeeded.
    pub(super) fn add_certificates(
        &self,
        interval: u64,
        certificates: Vec<(u64, Certificate)>,
    ) -> Result<bool> {
        let own_write = Arc::new(QueuedWrite { interval, certificates, has_changed: AtomicBool::new(false) });
        self.certificate_queue.lock().push(own_write.clone());
        let result = self.update_interval(interval, |record| {
            let mut writes = Vec::from_iter(
                self.certificate_queue.lock().extract_if(.., |write| write.interval == interval),
            );
            writes.retain(|write| !Arc::ptr_eq(write, &own_write));
            for write in [&own_write].into_iter().chain(&writes) {
                if record.add_certificates(write.certificates.iter().cloned()) {
                    write.has_changed.store(true, Ordering::SeqCst);
                }
            }
        });
        self.certificate_queue.lock().retain(|write| !Arc::ptr_eq(write, &own_write));
        result.map(|_| own_write.has_changed.load(Ordering::SeqCst))
    }
}
