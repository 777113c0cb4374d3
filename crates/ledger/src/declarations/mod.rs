//! Facts that a genesis file declares. They are in neither the chain id nor the handshake, so a network can add them.

mod manifest_keys;
mod pin;
mod schedule;
mod schedule_builder;

pub use manifest_keys::{ManifestKeys, ManifestKeysError, ManifestsTable};
pub use pin::{BlockPin, PinError};
pub use schedule::{CertificateSchedule, ScheduleError, ScheduleRange};
pub use schedule_builder::{Certification, ScheduleBuilder};

use crate::{ChainError, Ledger, RecordPrefix};

/// What to tell an operator whose node refuses a block because it has no certificate and there is no schedule.
pub const MISSING_SCHEDULE_ADVICE: &str = "the genesis file has no [certificates] table, so every block needs a \
    certificate; add the table that `cistern certificate-schedule` prints, or pass --allow-missing-certificates";

const DEFAULT_TRUSTING_PERIOD_S: u64 = 14 * 24 * 3600;

/// What the author of a genesis file declares about a chain.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Declarations {
    /// The heights that have a certificate. Without it, the delivery of every block needs one.
    pub certificates: Option<CertificateSchedule>,
    /// A block that the chain must contain.
    pub pin: Option<BlockPin>,
    /// For how long after their handover a fork that retired validators certified halts a node. Default: 14 days.
    pub trusting_period_s: Option<u64>,
    /// The keys that may sign manifests beside the validators.
    pub manifests: Option<ManifestKeys>,
}

impl Declarations {
    /// No declaration.
    pub const NONE: &Self = &Self { certificates: None, pin: None, trusting_period_s: None, manifests: None };

    /// Returns the declared or the default trusting period.
    pub fn get_trusting_period_ms(&self) -> u64 {
        self.trusting_period_s.unwrap_or(DEFAULT_TRUSTING_PERIOD_S).saturating_mul(1000)
    }

    /// Returns whether the block at `height` needs a certificate. A handover needs one at any height.
    pub fn requires_certificate(&self, height: u64) -> bool {
        self.certificates.as_ref().is_none_or(|schedule| schedule.requires_certificate(height))
    }
}

/// Fails if `record` lacks a certificate that the schedule of `ledger` declares. Without a schedule, it accepts any record.
pub fn check_schedule(ledger: &dyn Ledger, record: &RecordPrefix) -> Result<(), ChainError> {
    let (height, schedule) = (record.header.height, ledger.get_declarations().certificates.as_ref());
    match record.certificate.is_none()
        && schedule.is_some_and(|schedule| schedule.requires_certificate(height))
    {
        true => Err(ChainError::MissingScheduledCertificate { height }),
        false => Ok(()),
    }
}

/// Returns whether `record` has a certificate that nodes keep only until a scheduled one follows it.
pub fn has_unscheduled_certificate(ledger: &dyn Ledger, record: &RecordPrefix) -> bool {
    record.certificate.is_some()
        && !ledger.get_declarations().requires_certificate(record.header.height)
        && ledger.get_handover(&record.header).is_none()
}
