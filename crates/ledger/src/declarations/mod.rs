//! Facts that a genesis file declares. They are in neither the chain id nor the handshake, so a network can add them.

mod manifest_keys;
mod pin;
mod schedule;
mod schedule_builder;

pub use manifest_keys::{ManifestKeys, ManifestKeysError, ManifestsTable};
pub use pin::{BlockPin, PinError};
pub use schedule::{CertificateSchedule, ScheduleError, ScheduleRange};
pub use schedule_builder::{Certification, ScheduleBuilder};

/// What the author of a genesis file declares about a chain.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Declarations {
    /// The heights that have a certificate. Without it, the delivery of every block needs one.
    pub certificates: Option<CertificateSchedule>,
    /// A block that the chain must contain.
    pub pin: Option<BlockPin>,
    /// The keys that may sign manifests beside the validators.
    pub manifests: Option<ManifestKeys>,
}

impl Declarations {
    /// No declaration.
    pub const NONE: &Self = &Self { certificates: None, pin: None, manifests: None };

    /// Returns whether the block at `height` needs a certificate. A handover needs one at any height.
    pub fn requires_certificate(&self, height: u64) -> bool {
        self.certificates.as_ref().is_none_or(|schedule| schedule.requires_certificate(height))
    }
}
