//! A snapshot of the state machine for operators.

use cistern_code::SliceId;
use serde::{Deserialize, Serialize};

use super::plan::JoinPlan;
use crate::durability::coverage::CoverageStatus;
use crate::peers::PeeringStatus;
use crate::state::certificates::CertificateStatus;
use crate::state::config::Role;

/// How a node has verified sealed history.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum HistoryVerification {
    /// Some epoch is not verified in either way, or the node still lacks certificates that its peers hold.
    #[default]
    Incomplete,
    /// Of some epochs it has verified only the headers, and its own slice against the manifest. Or it has copied a
    /// certificate shard whose signatures it has not verified.
    Manifests,
    /// It has checked every body against its header.
    Bodies,
}

/// The state of a node at one instant. A height is `None` where there is none.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Status {
    /// Whether the delivered prefix is provably within 20 blocks of the true tip.
    pub ready: bool,
    /// Why `ready` is false.
    pub not_ready_reason: Option<String>,
    /// The newest certified header.
    pub header_height: Option<u64>,
    /// The pinned or previously stored block that missing headers must link to first. It falls as peers supply its ancestors.
    #[serde(default)]
    pub anchor_height: Option<u64>,
    /// The last block written to the output or, with no output, the end of the gapless prefix held.
    /// Blocks below the first height of the output count as written.
    pub delivered_height: Option<u64>,
    /// The end of the gapless prefix that the node holds raw or as its slice.
    pub held_height: Option<u64>,
    /// The end of the gapless prefix of epochs that the node has found to be saved. It ends before an epoch that lacks
    /// a scheduled certificate, or that a later audit has found at risk.
    pub saved_height: Option<u64>,
    /// The first block that the node needs and its peers cannot supply.
    pub unavailable_height: Option<u64>,
    /// Whether the node has itself checked every body up to the last sealed epoch, and has its peers' certificates.
    pub history_verified: bool,
    /// What the node's trust in sealed history rests on.
    pub history_verification: HistoryVerification,
    /// The number of sealed epochs of which the node copied its slice, and has not checked the bodies.
    pub copied_epoch_count: u64,
    /// The number of sealed epochs whose manifest the node holds.
    pub manifest_epoch_count: u64,
    /// Those of them that the removal of one manifest key can void.
    #[serde(default)]
    pub unspared_manifest_count: u64,
    /// Whether a manifest is missing that keys have signed or a peer claims, or no peer is connected that could claim it.
    /// It is not part of the HTTP API.
    #[serde(skip)]
    pub expects_manifests: bool,
    /// Which manifest keys the node has disabled and why, or how many manifests a removed key has voided.
    #[serde(default)]
    pub manifest_key_alarm: Option<String>,
    /// What the node was set to keep.
    #[serde(default)]
    pub role: Role,
    /// The same, except that a storage node acts as a full one while the network cannot save.
    #[serde(default)]
    pub acting_role: Role,
    /// Whether the node is at its monthly upload limit, so that it serves nothing and counts as no holder.
    #[serde(default)]
    pub is_upload_paused: bool,
    /// The slice that the node keeps.
    pub slice_id: SliceId,
    /// The number of sealed epochs.
    pub sealed_epoch_count: u64,
    /// The number of sealed epochs of which the node holds its slice.
    pub slice_epoch_count: u64,
    /// The number of sealed epochs whose slice the node lacks and will fetch.
    pub missing_slice_count: u64,
    /// The number of epochs with a slice whose bodies a full rebuild has yet to verify. It is not part of the HTTP API.
    #[serde(skip)]
    pub unverified_epoch_count: u64,
    /// The number of sealed epochs that the node keeps raw because they are not saved yet.
    pub unsaved_epoch_count: u64,
    /// The body bytes of the newest sealed epochs, which the node keeps raw within its storage cap.
    #[serde(default)]
    pub window_bytes: u64,
    /// Why the raw tail keeps growing, once several epochs in a row are not saved.
    pub tail_alarm: Option<String>,
    /// The body bytes in sealed epochs.
    pub sealed_bytes: u64,
    /// The body bytes in sealed epochs that the node still has to fetch.
    pub remaining_bytes: u64,
    /// What remains of the join, from the end of the header sync until the node is ready.
    pub join_plan: Option<JoinPlan>,
    /// Whether the node's copy of its slice is unfinished, so that it may still change `slice_id`.
    #[serde(default)]
    pub is_slice_provisional: bool,
    /// The bytes that passed verification since the node started.
    pub verified_bytes: u64,
    /// The bytes of an existing output file that await verification or repair.
    #[serde(default)]
    pub unverified_output_bytes: u64,
    /// Whether a write to the node's own output has waited for its consumer for seconds.
    #[serde(default)]
    pub is_output_blocked: bool,
    /// Whether headers are under way that may show a fork. It is not part of the HTTP API.
    #[serde(skip)]
    pub is_checking_tips: bool,
    /// Whether a peer claims another block than the held one, or has claimed only later ones, and has not sent its header
    /// yet. It is not part of the HTTP API.
    #[serde(skip)]
    pub is_comparing_branches: bool,
    /// Why no repair of the output file fits the headers, if the peers have no further one. It is not part of the HTTP
    /// API.
    #[serde(skip)]
    pub output_refusal: Option<String>,
    /// The latest fault of this host, while it lasts.
    pub local_error: Option<String>,
    /// Optional certificates.
    #[serde(flatten)]
    pub certificates: CertificateStatus,
    /// Audit and repair.
    #[serde(flatten)]
    pub coverage: CoverageStatus,
    /// Connections, bans and reachability.
    #[serde(flatten)]
    pub peering: PeeringStatus,
}

impl Status {
    /// Returns whether header sync has advanced since `previous`: the tip rose, the anchor fell, or restored headers have
    /// passed it. Only verified headers change either height.
    pub fn has_header_progress(&self, previous: &Self) -> bool {
        self.header_height > previous.header_height || self.anchor_height != previous.anchor_height
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn falling_anchor_is_header_progress() {
        let create_status =
            |header_height, anchor_height| Status { header_height, anchor_height, ..Status::default() };
        let previous = create_status(Some(256), Some(9000));
        assert!(create_status(Some(256), Some(8192)).has_header_progress(&previous));
        assert!(create_status(Some(512), Some(9000)).has_header_progress(&previous));
        assert!(!create_status(Some(256), Some(9000)).has_header_progress(&previous));
        assert!(!create_status(Some(0), Some(9000)).has_header_progress(&previous));
    }
}
