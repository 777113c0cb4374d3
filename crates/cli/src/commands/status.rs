//! `cistern status`.

use anyhow::{Context, Result};
use cistern_node::NodeStatus;
use cistern_protocol::peers::PeeringStatus;
use cistern_protocol::{HistoryVerification, Role, Status};

use super::write_output;
use crate::client::ClientOptions;
use crate::progress::format_plan;
use crate::units::{format_bytes, format_height};

/// `--json` lists all of them.
const MAX_LISTED_BAN_COUNT: usize = 5;
/// A node proves only the epochs that it prunes or audits.
const UNPROVEN_HEIGHT: &str = "none proven by this node; `cistern verify --network` checks all epochs";

#[derive(Debug, clap::Args)]
pub(crate) struct StatusOptions {
    /// Write the response of GET /v1/status instead of a summary
    #[arg(long)]
    json: bool,

    #[command(flatten)]
    client: ClientOptions,
}

pub(crate) fn show_status(options: &StatusOptions) -> Result<()> {
    let mut json = options.client.fetch("/v1/status")?;
    if options.json {
        json.push(b'\n');
        return write_output(&json);
    }
    let status = serde_json::from_slice(&json).context("the response is not the status of a Cistern node")?;
    write_output(format_status(&status).as_bytes())
}

/// Joins the reason for not being ready with the faults that may be its cause. It is empty for a healthy node.
pub(crate) fn explain_not_ready(status: &Status) -> String {
    let has_no_peer = status.peering.connected_peer_count == 0;
    let peer_cause = (has_no_peer && !status.ready).then(|| match &status.peering.last_seed_error {
        Some(error) => format!("no peer is connected: {error}"),
        None => "no peer is connected (see --peer)".to_owned(),
    });
    let causes = [status.not_ready_reason.clone(), status.local_error.clone(), peer_cause];
    escape_control_characters(&causes.into_iter().flatten().collect::<Vec<_>>().join("; "))
}

/// Keeps text that quotes a peer from starting a line or a terminal escape sequence.
pub(super) fn escape_control_characters(text: &str) -> String {
    text.chars()
        .map(|character| match character.is_control() {
            true => character.escape_default().to_string(),
            false => character.to_string(),
        })
        .collect()
}

fn format_status(node: &NodeStatus) -> String {
    let status = &node.protocol;
    let peering = &status.peering;
    let mut rows = vec![
        ("ready", if status.ready { "yes".to_owned() } else { format!("no: {}", explain_not_ready(status)) }),
        ("header height", format_height(status.header_height)),
        ("delivered height", format_height(status.delivered_height)),
        ("saved height", status.saved_height.map_or(UNPROVEN_HEIGHT.into(), |height| height.to_string())),
        ("coverage", status.coverage.coverage_verdict.to_string()),
    ];
    rows.extend(status.join_plan.as_ref().map(|plan| ("plan", format_plan(plan))));
    rows.extend(status.unavailable_height.map(|height| ("unavailable height", height.to_string())));
    rows.extend(status.coverage.coverage_alarm.clone().map(|alarm| ("coverage alarm", alarm)));
    rows.extend(status.local_error.clone().filter(|_| status.ready).map(|error| ("local error", error)));
    rows.extend(status.manifest_key_alarm.clone().map(|alarm| ("key alarm", alarm)));
    rows.extend(node.storage_alarm.clone().map(|alarm| ("storage alarm", alarm)));
    rows.extend(
        (!node.validators.is_empty())
            .then(|| ("validators", format!("{} (--json lists them)", node.validators.len()))),
    );
    rows.extend(status.tail_alarm.clone().map(|alarm| ("tail alarm", alarm)));
    rows.extend(
        peering
            .unresolved_seeds
            .iter()
            .map(|error| ("unresolved seed", format!("{}: {}", error.seed, error.reason))),
    );
    rows.extend([
        ("history", format_history(status)),
        ("storage", format_storage(node)),
        (
            "transferred",
            format!("{} down, {} up", format_bytes(node.downloaded_bytes), format_bytes(node.uploaded_bytes)),
        ),
        (
            "peers",
            format!("{} connected, {} banned", peering.connected_peer_count, peering.banned_peer_count),
        ),
        ("listening on", format!("{}, {}", node.listen_address, format_reachability(peering))),
        ("node key", peering.node_key.clone()),
    ]);
    rows.extend((!node.version.is_empty()).then(|| ("version", node.version.clone())));
    rows.push(("role", format_role(status)));
    if let Some((used_bytes, limit_bytes)) = node.monthly_uploaded_bytes.zip(node.monthly_upload_limit_bytes)
    {
        let state =
            if status.is_upload_paused { "; the node serves nothing, and counts as no holder" } else { "" };
        rows.push((
            "monthly upload",
            format!("{} of {}{state}", format_bytes(used_bytes), format_bytes(limit_bytes)),
        ));
    }
    rows.extend((node.cached_bytes > 0).then(|| ("read cache", format_bytes(node.cached_bytes))));
    let latest_bans = peering.banned_peers.iter().rev().take(MAX_LISTED_BAN_COUNT);
    rows.extend(latest_bans.map(|peer| ("banned", format!("{}: {}", peer.address, peer.reason))));
    rows.iter().map(|(label, value)| format!("{label:<20}{}\n", escape_control_characters(value))).collect()
}

fn format_role(status: &Status) -> String {
    match (status.role, status.acting_role) {
        (Role::Full, _) => "full",
        (Role::Storage, Role::Full) => "storage, acting as full while the network cannot save",
        (Role::Storage, _) => "storage",
        (Role::Reader, _) => "reader, which keeps no slice",
    }
    .to_owned()
}

fn format_history(status: &Status) -> String {
    format!(
        "{} in {} sealed epochs, {} to fetch, {}",
        format_bytes(status.sealed_bytes),
        status.sealed_epoch_count,
        format_bytes(status.remaining_bytes),
        match status.history_verification {
            HistoryVerification::Bodies => "verified by this node".to_owned(),
            HistoryVerification::Manifests =>
                format!("{} copied and verified only against manifests", status.copied_epoch_count),
            HistoryVerification::Incomplete => "not all verified by this node".to_owned(),
        },
    )
}

fn format_storage(node: &NodeStatus) -> String {
    format!(
        "{}; slice id {}{}, {} epochs encoded, {} unsaved epochs kept raw",
        format_bytes(node.stored_bytes),
        node.protocol.slice_id,
        if node.protocol.is_slice_provisional { " (provisional)" } else { "" },
        node.protocol.slice_epoch_count,
        node.protocol.unsaved_epoch_count,
    )
}

fn format_reachability(peering: &PeeringStatus) -> String {
    match (peering.is_dialable, peering.advertised_address) {
        (Some(true), Some(address)) if peering.mapped_port.is_some() => {
            format!("dialable at {address} by port mapping")
        }
        (Some(true), Some(address)) => format!("dialable at {address}"),
        (Some(true), None) => "dialable".to_owned(),
        (Some(false), _) => {
            "but peers cannot dial this node: forward the port, or set --advertise".to_owned()
        }
        (None, _) => "not yet dialed by a peer".to_owned(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn peer_text_cannot_inject_lines_or_escape_sequences() {
        let last_seed_error = Some("refused\nready yes\u{1b}[2J".to_owned());
        let status =
            Status { peering: PeeringStatus { last_seed_error, ..Default::default() }, ..Default::default() };
        assert_eq!(explain_not_ready(&status), r"no peer is connected: refused\nready yes\u{1b}[2J");
    }
}
