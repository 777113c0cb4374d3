//! Checks a sampled `/v1/status` against the true tip.

use serde::Deserialize;

use super::{Finding, ViolationKind};

/// The most blocks by which a ready node may be behind the true tip.
pub const MAX_READY_LAG: u64 = 20;

/// The fields of `/v1/status` that the checker reads. They are declared here and not taken from the node's
/// crate, so that `--node-binary` can be another version.
#[derive(Clone, Debug, Default, Deserialize)]
#[expect(missing_docs, reason = "the fields are those of the HTTP API")]
pub struct StatusSample {
    pub node_key: String,
    pub ready: bool,
    pub not_ready_reason: Option<String>,
    pub delivered_height: Option<u64>,
    pub saved_height: Option<u64>,
    /// The certificates that the node has not verified. Earlier releases lack the field.
    #[serde(default)]
    pub copied_certificate_count: u64,
    pub slice_id: u32,
    pub downloaded_bytes: u64,
    pub uploaded_bytes: u64,
    pub connected_peer_count: u64,
    pub banned_peer_count: u64,
    pub banned_peers: Vec<BannedPeer>,
    #[serde(flatten)]
    pub coverage: CoverageSample,
}

/// The fields on audit and repair, which an earlier version lacks.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default)]
#[expect(missing_docs, reason = "the fields are those of the HTTP API")]
pub struct CoverageSample {
    pub audit_count: u64,
    pub repair_epoch_count: u64,
    pub coverage_alarm: Option<String>,
}

/// An entry of `banned_peers`.
#[derive(Clone, Debug, Deserialize)]
pub struct BannedPeer {
    /// The peer's public key in hexadecimal.
    pub key: String,
    /// The lie that the node claims to have proven.
    pub reason: String,
}

impl StatusSample {
    /// Returns the number of blocks that the node claims to have delivered.
    pub fn get_delivered_count(&self) -> u64 {
        self.delivered_height.map_or(0, |height| height.saturating_add(1))
    }
}

/// Checks `status`, given the length of the true chain before the request and after the response.
///
/// The lag is taken from the earlier length, so a slow request cannot cause a violation.
pub fn check_readiness(status: &StatusSample, count_before: u64, count_after: u64) -> Result<(), Finding> {
    let delivered_count = status.get_delivered_count();
    if delivered_count > count_after {
        let message = format!("status has {delivered_count} blocks delivered, but only {count_after} exist");
        return Err(ViolationKind::WrongBlock.describe(message));
    }
    let lag = count_before.saturating_sub(delivered_count);
    if status.ready && lag > MAX_READY_LAG {
        let message = format!("ready with {delivered_count} blocks delivered, {lag} behind the true tip");
        return Err(ViolationKind::FalseReady.describe(message));
    }
    Ok(())
}

/// Checks the `status` of a node that has run for `unimpaired_s` since its last fault, against its group's timeout.
pub fn check_recovery(
    status: &StatusSample,
    unimpaired_s: f64,
    recovery_timeout_s: Option<f64>,
) -> Result<(), Finding> {
    if status.ready || recovery_timeout_s.is_none_or(|timeout_s| unimpaired_s < timeout_s) {
        return Ok(());
    }
    let reason = status.not_ready_reason.as_deref().unwrap_or_default();
    Err(ViolationKind::NoRecovery
        .describe(format!("not ready after {unimpaired_s:.1} s unimpaired: {reason:?}")))
}
