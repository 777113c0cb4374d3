//! Computes the node's status and readiness from the current state.

use std::ops::Range;

use cistern_code::statement::Topic;
use rangemap::RangeSet;

use super::Protocol;
use super::status::{HistoryVerification, Status};
use crate::durability::SUBNET_CAP_CAUSE;
use crate::history::manifests::{describe_key_alarm, expects_manifests};
use crate::state::forks;
use crate::sync::headers::has_unmatched_longer_chain;
use crate::sync::needs::list_unverified_epochs;
use crate::sync::raw_budget::RESERVED_EPOCH_COUNT;
use crate::wire::ids::Now;
use crate::wire::ids::StreamId;

/// The newest epoch is unsaved for a short time on every node, so the alarm starts at this many.
const TAIL_ALARM_EPOCH_COUNT: u64 = 3;

impl Protocol {
    /// The node's state at `now`. Readiness is computed anew at each call.
    pub fn get_status(&self, now: Now) -> Status {
        let local = &self.node.local;
        let inventory = local.get_inventory();
        let epoch_count = local.get_epoch_count();
        let count_prefix =
            |epochs: &RangeSet<u64>| epochs.get(&0).map_or(0, |prefix| prefix.end.min(epoch_count));
        let first_missing_height = local.get_first_missing_height();
        let next_delivered_height = (self.streams.get_output_heights())
            .map_or(first_missing_height, |heights| heights.start.min(local.get_next_height()));
        let unavailable_height =
            (self.streams.get_unavailable_output_height()).or(self.missing_watch.get_unavailable_height());
        let unverified_output_bytes = self.streams.get_unverified_output_bytes();
        let not_ready_reason = match unverified_output_bytes {
            _ if self.peering.is_leaving() => {
                Some("the node is leaving; `cistern drain --cancel` ends that".to_owned())
            }
            0 => self
                .check_readiness(now, next_delivered_height.checked_sub(1))
                .err()
                .or_else(|| self.describe_awaited_epochs()),
            byte_count => Some(format!(
                "{byte_count} bytes of the output file, from height {next_delivered_height} on, are not verified \
                 against the {} certified headers",
                local.get_next_height()
            )),
        };
        let missing_slices = local.get_missing_slices();
        let count_epochs = |epochs: Range<u64>| epochs.end - epochs.start;
        let mut unverified_epochs: RangeSet<u64> =
            inventory.verified_epochs.gaps(&(0..epoch_count)).collect();
        // Raw bodies are verified too, and their epoch is marked before they are pruned.
        local.get_complete_raw_epochs().iter().for_each(|raw| unverified_epochs.remove(raw.clone()));
        // A slice also lacks the verified mark if the stored marks were lost, so a copy needs its manifest.
        let copied_epochs = &(&unverified_epochs & &inventory.slice_epochs) & &inventory.manifest_epochs;
        let history_verification = if local.get_tip().is_none()
            || copied_epochs != unverified_epochs
            || !self.certificates.is_complete(&self.node, &self.peering, &self.fetcher)
        {
            HistoryVerification::Incomplete
        } else if copied_epochs.is_empty() && local.certificates.status.copied_certificate_count == 0 {
            HistoryVerification::Bodies
        } else {
            HistoryVerification::Manifests
        };
        let unsaved_epoch_count = self.retention.count_unsaved_epochs(&self.node);
        let uncertified_height =
            local.certificates.first_missing_height.filter(|_| self.node.config.enforces_schedule());
        let saved_epoch_count = count_prefix(&inventory.saved_epochs)
            .min(self.coverage.find_first_epoch_at_risk(&self.node).unwrap_or(u64::MAX))
            .min(self.coverage.departures.find_first_unclaimed_epoch(&self.node).unwrap_or(u64::MAX))
            .min(uncertified_height.map_or(u64::MAX, |height| local.find_epoch(height)));
        Status {
            ready: not_ready_reason.is_none(),
            not_ready_reason: not_ready_reason.map(|reason| {
                match (self.streams.get_certificate_wait(StreamId::OUTPUT), unavailable_height) {
                    (Some(wait), _) => format!("{reason}; {wait}"),
                    (None, Some(height)) => {
                        format!("{reason}; height {height} is unavailable from the connected peers")
                    }
                    (None, None) => reason,
                }
            }),
            header_height: local.get_tip().map(|tip| tip.height),
            anchor_height: inventory.anchor_height,
            delivered_height: next_delivered_height.checked_sub(1),
            held_height: local.get_first_unheld_height().checked_sub(1),
            saved_height: local.get_heights(saved_epoch_count).start.checked_sub(1),
            unavailable_height,
            history_verified: history_verification == HistoryVerification::Bodies,
            history_verification,
            copied_epoch_count: copied_epochs.into_iter().map(count_epochs).sum(),
            manifest_epoch_count: inventory.manifest_epochs.iter().cloned().map(count_epochs).sum(),
            unspared_manifest_count: (inventory.key_manifest_epochs)
                .intersection(&inventory.statements.list_indices_without_spare(Topic::Manifest))
                .map(count_epochs)
                .sum(),
            expects_manifests: expects_manifests(&self.node, &self.fetcher),
            manifest_key_alarm: describe_key_alarm(inventory),
            role: self.node.config.role,
            acting_role: local.role,
            is_upload_paused: self.peering.is_upload_paused(),
            slice_id: self.node.slice,
            sealed_epoch_count: epoch_count,
            slice_epoch_count: epoch_count
                - inventory.slice_epochs.gaps(&(0..epoch_count)).map(|gap| gap.end - gap.start).sum::<u64>(),
            missing_slice_count: missing_slices.iter().map(|gap| gap.end - gap.start).sum(),
            unverified_epoch_count: list_unverified_epochs(&self.node).into_iter().map(count_epochs).sum(),
            unsaved_epoch_count,
            window_bytes: self.node.count_window_bytes(),
            tail_alarm: self.describe_tail_alarm(unsaved_epoch_count),
            sealed_bytes: local.get_bytes_before(epoch_count),
            remaining_bytes: self.count_remaining_bytes(),
            join_plan: self.get_plan(),
            is_slice_provisional: self.node.is_provisional(),
            verified_bytes: self.fetcher.peers.verified_bytes,
            unverified_output_bytes,
            is_output_blocked: self.streams.is_output_blocked(now.monotonic),
            is_checking_tips: self.headers.is_checking_tips(&self.node, &self.fetcher),
            is_comparing_branches: forks::is_comparing_branches(&self.fetcher)
                || has_unmatched_longer_chain(&self.node, &self.fetcher),
            output_refusal: self.find_output_refusal(),
            local_error: (self.fetcher.get_local_error(now.monotonic).map(ToString::to_string))
                .or_else(|| self.describe_reserve_stop()),
            certificates: local.certificates.status,
            coverage: self.coverage.get_status(&self.node),
            peering: self.peering.get_status(),
        }
    }

    /// Whether `stream` waits for a certificate that it requires only because the genesis file has no schedule.
    pub fn awaits_undeclared_certificate(&self, stream: StreamId) -> bool {
        self.streams.get_certificate_wait(stream).is_some_and(|wait| wait.is_undeclared)
    }

    fn find_output_refusal(&self) -> Option<String> {
        let next_height = self.node.local.get_next_height();
        let cause = self.streams.get_output_refusal(next_height)?;
        let max_next_height = self.fetcher.peers.iter().map(|(_, peer)| peer.get_next_height()).max();
        (max_next_height == Some(next_height)).then(|| cause.to_owned())
    }

    fn describe_reserve_stop(&self) -> Option<String> {
        let epoch = self.needs.reserve_blocked_epochs.first()?;
        Some(format!(
            "no space left for epoch {epoch} outside the disk reserve of {RESERVED_EPOCH_COUNT} epochs; peers offer too \
             few droplets, so the node must store it raw"
        ))
    }

    fn describe_awaited_epochs(&self) -> Option<String> {
        let epoch_count = self.retention.count_awaited_epochs(&self.node);
        (epoch_count > 0)
            .then(|| format!("{epoch_count} unsaved epochs, which peers keep raw, are not stored raw yet"))
    }

    /// Whether the node holds all history in the form that it must, and is at the tip.
    pub(super) fn has_finished_join(&self) -> bool {
        let local = &self.node.local;
        local.get_missing_slices().is_empty()
            && self.retention.count_awaited_epochs(&self.node) == 0
            && self.check_readiness(self.node.now, local.get_first_missing_height().checked_sub(1)).is_ok()
    }

    fn describe_tail_alarm(&self, unsaved_epoch_count: u64) -> Option<String> {
        if self.retention.is_limited_by_disk {
            return Some(format!(
                "{unsaved_epoch_count} sealed epochs are kept raw, and the disk has no room for the other unsaved epochs \
                 that peers offer; those are lost if their holders leave"
            ));
        }
        if unsaved_epoch_count > 0 && self.saver.is_limited_by_subnet_cap {
            return Some(format!("{unsaved_epoch_count} sealed epochs are kept raw: {SUBNET_CAP_CAUSE}"));
        }
        // The window of a node that returns after hours is outdated, and only awaits its first challenge.
        let is_network_saving =
            !self.node.get_presumed_saved_epochs().is_empty() && self.retention.lost_raw_epochs.is_empty();
        (unsaved_epoch_count >= TAIL_ALARM_EPOCH_COUNT && !is_network_saving).then(|| {
            format!(
                "{unsaved_epoch_count} sealed epochs are kept raw, because the node has not found dialable holders \
                 of {} distinct slices, and one more for each duplicate; its disk use grows at the full rate of the chain",
                self.node.config.coding.min_saved_slices
            )
        })
    }

    /// Whether the node would not be ready even with every certified block delivered.
    pub(super) fn is_tip_stale(&self) -> bool {
        let (now, tip) = (self.node.now, self.node.local.get_tip());
        tip.is_some_and(|tip| {
            self.readiness.is_stale(now.monotonic, || self.check_readiness(now, Some(tip.height)))
        })
    }

    fn check_readiness(&self, now: Now, delivered_height: Option<u64>) -> Result<(), String> {
        let tip = self.node.local.get_tip();
        // The true tip is at most (now - timestamp) / interval past the certified tip, and the delivered
        // block is a known number of blocks before that. This timestamp expresses the sum as one bound.
        let delivered = tip.zip(delivered_height).map(|(tip, height)| {
            let lag_ms = (tip.height - height).saturating_mul(self.node.config.block_interval_ms);
            (height, tip.timestamp_ms.saturating_sub(lag_ms))
        });
        self.readiness.check(&self.node, &self.peering, now, delivered, self.expects_peers)
    }

    pub(super) fn count_remaining_bytes(&self) -> u64 {
        let local = &self.node.local;
        let mut epochs: RangeSet<u64> = local.get_missing_slices().into_iter().collect();
        epochs.extend(list_unverified_epochs(&self.node));
        if let Some(heights) = self.streams.get_output_heights().filter(|heights| !heights.is_empty()) {
            epochs.insert(local.find_epoch(heights.start)..local.find_epoch(heights.end - 1) + 1);
        }
        let epochs = crate::ranges::subtract_ranges(&epochs, local.get_complete_raw_epochs());
        local.count_body_bytes(&epochs).saturating_sub(self.rebuild.count_decoded_bytes(&epochs))
    }
}
