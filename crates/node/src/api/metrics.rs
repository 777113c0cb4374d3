//! `GET /metrics`. Every value comes from one status snapshot, and no label holds a peer's text.

use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use cistern_ledger::HeightOffset;
use cistern_protocol::coverage::CoverageVerdict;
use prometheus_client::encoding::{EncodeGaugeValue, EncodeMetric, MetricEncoder};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::info::Info;
use prometheus_client::registry::Registry;

use super::error::ApiError;
use crate::handle::{NodeHandle, NodeStatus};

const OPENMETRICS_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

pub(super) async fn get_metrics(State(node): State<NodeHandle>) -> Result<impl IntoResponse, ApiError> {
    let mut text = String::new();
    prometheus_client::encoding::text::encode(
        &mut text,
        &create_registry(&node.get_status().await?, node.get_height_offset()),
    )
    .expect("writing to a String cannot fail");
    Ok(([(CONTENT_TYPE, OPENMETRICS_TYPE)], text))
}

/// A gauge that has a description and no sample while its value is `None`.
#[derive(Debug)]
struct OptionalGauge<Value>(Option<Value>);

impl<Value: EncodeGaugeValue> EncodeMetric for OptionalGauge<Value> {
    fn encode(&self, mut encoder: MetricEncoder) -> std::fmt::Result {
        self.0.as_ref().map_or(Ok(()), |value| encoder.encode_gauge(value))
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Gauge
    }
}

#[rustfmt::skip]
fn create_registry(node: &NodeStatus, offset: HeightOffset) -> Registry {
    let status = &node.protocol;
    let peering = &status.peering;
    let coverage = &status.coverage;
    let is_safe = (coverage.coverage_verdict != CoverageVerdict::NotChecked).then_some(coverage.coverage_verdict == CoverageVerdict::Safe);
    let gauges = [
        ("ready", "1 if the node is provably within 20 blocks of the tip", Some(status.ready.into())),
        ("header_height", "The newest certified header", status.header_height),
        ("anchor_height", "The lowest known block above a gap in the headers", status.anchor_height),
        ("delivered_height", "The last block of the delivered prefix", status.delivered_height),
        ("held_height", "The last block of the prefix held raw or as the node's slice", status.held_height),
        ("saved_height", "The last block of the prefix that the network has saved", status.saved_height),
        ("unavailable_height", "The first needed block that peers cannot supply", status.unavailable_height),
        ("history_verified", "1 if the node has checked every body itself", Some(status.history_verified.into())),
        ("local_error", "1 during a fault of this host", Some(status.local_error.is_some().into())),
        ("slice_id", "The slice that the node keeps", Some(status.slice_id.into())),
        ("sealed_epochs", "Sealed epochs", Some(status.sealed_epoch_count)),
        ("slice_epochs", "Sealed epochs of which the node holds its slice", Some(status.slice_epoch_count)),
        ("manifest_epochs", "Sealed epochs whose manifest the node holds", Some(status.manifest_epoch_count)),
        ("manifest_key_alarm", "1 while a manifest key is disabled, or a removed one has voided manifests", Some(status.manifest_key_alarm.is_some().into())),
        ("unsaved_epochs", "Sealed epochs kept raw until they are saved", Some(status.unsaved_epoch_count)),
        ("window_bytes", "Newest sealed bodies kept raw within the cap", Some(status.window_bytes)),
        ("repair_epochs", "Epochs of which the node holds repair droplets", Some(coverage.repair_epoch_count)),
        ("live_slices", "Verified distinct slices of the least covered epoch", coverage.live_slice_count.map(u64::from)),
        ("coverage_safe", "1 if the latest audit found history safe, 0 if at risk", is_safe.map(u64::from)),
        ("coverage_alarm", "1 while the latest audit shows low coverage", Some(coverage.coverage_alarm.is_some().into())),
        ("sealed_bytes", "Body bytes in sealed epochs", Some(status.sealed_bytes)),
        ("remaining_bytes", "Body bytes in sealed epochs that are still to fetch", Some(status.remaining_bytes)),
        ("stored_bytes", "The size of the data directory", Some(node.stored_bytes)),
        ("storage_alarm", "1 if the chain does not fit the storage cap", Some(node.storage_alarm.is_some().into())),
        ("cached_bytes", "The size of the cache of reads", Some(node.cached_bytes)),
        ("monthly_uploaded_bytes", "Bytes that count toward the monthly upload limit", node.monthly_uploaded_bytes),
        ("upload_paused", "1 while the node is at its monthly upload limit", Some(status.is_upload_paused.into())),
        ("connected_peers", "Peers whose handshake is complete", Some(peering.connected_peer_count as u64)),
        ("outbound_peers", "Connected peers that this node dialed", Some(peering.outbound_peer_count as u64)),
        ("banned_peers", "Peers that are refused for a proven lie", Some(peering.banned_peer_count as u64)),
        ("known_addresses", "Addresses in the address book", Some(peering.known_address_count as u64)),
        ("mapped_port", "The external port that the gateway forwards to this node", peering.mapped_port.map(u64::from)),
        ("dialable", "1 if peers can dial this node", peering.is_dialable.map(u64::from)),
    ];
    let counters = [
        ("downloaded_bytes", "Bytes read from peer sockets", node.downloaded_bytes),
        ("uploaded_bytes", "Bytes written to peer sockets", node.uploaded_bytes),
        ("audits", "Audits that have ended", coverage.audit_count),
        ("verified_bytes", "Bytes that passed verification", status.verified_bytes),
    ];
    let mut registry = Registry::with_prefix("cistern");
    registry.register("build", "The release that the node runs", Info::new([("version", env!("CARGO_PKG_VERSION"))]));
    for (name, help, value) in gauges {
        let value = value.map(|value| if name.ends_with("_height") { offset.to_chain_height(value) } else { value });
        registry.register(name, help, OptionalGauge(value));
    }
    registry.register("coverage_margin_slices", "live_slices minus the required slices", OptionalGauge(coverage.coverage_margin));
    for (name, help, value) in counters {
        registry.register(name, help, ConstCounter::new(value));
    }
    registry
}
