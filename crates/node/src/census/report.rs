//! The result of a crawl, and its totals.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use cistern_code::SliceId;
use cistern_ledger::CodingParameters;
use cistern_protocol::{PeerKey, Subnet};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;
use serde::Serialize;

/// The key of `version_counts` for nodes whose hello names no release.
const UNNAMED_VERSION: &str = "before 0.3.0";

/// A node that the crawl has reached or heard of.
#[derive(Clone, Debug, Serialize)]
pub struct CensusNode {
    /// The node's public key, in hex.
    pub key: String,
    /// The address at which it was reached, or else one that it has signed.
    pub address: SocketAddr,
    /// Whether it answered a dial. If not, the other fields are empty.
    pub is_dialable: bool,
    /// Whether it asks not to count as a holder.
    pub is_temporary: bool,
    /// Its release; `None` for one before 0.3.0.
    pub version: Option<String>,
    /// The slice that it keeps; `None` if it announces no epoch of any.
    pub slice_id: Option<SliceId>,
    /// The number of epochs of which it announces that slice.
    pub slice_epoch_count: u64,
    /// Its newest header.
    pub header_height: Option<u64>,
}

impl CensusNode {
    pub(super) fn new(key: PeerKey, address: SocketAddr) -> Self {
        Self {
            key: key.to_string(),
            address,
            is_dialable: false,
            is_temporary: false,
            version: None,
            slice_id: None,
            slice_epoch_count: 0,
            header_height: None,
        }
    }
}

/// The dialable, permanent nodes that announce one slice id.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct SliceHolders {
    /// The id.
    pub slice_id: SliceId,
    /// At least 1.
    pub holder_count: usize,
}

/// The nodes of a network.
#[derive(Clone, Debug, Serialize)]
pub struct Census {
    /// The addresses that remained at the timeout; 0 after a complete crawl.
    pub unvisited_address_count: usize,
    /// Why the latest failed dial or handshake failed. It may quote a peer.
    pub last_error: Option<String>,
    /// The nodes that answered a dial.
    pub dialable_node_count: usize,
    /// The nodes that have signed an address and did not answer. Most nodes behind routers sign none.
    pub undialable_node_count: usize,
    /// The IPv4 /24 and IPv6 /48 subnets of the dialable nodes.
    pub subnet_count: usize,
    /// The most dialable nodes in one subnet.
    pub max_subnet_node_count: usize,
    /// The dialable nodes of each release.
    pub version_counts: BTreeMap<String, usize>,
    /// The dialable, permanent nodes that announce a slice.
    pub holder_count: usize,
    /// The length of `slices`.
    pub distinct_slice_count: usize,
    /// The number of ids that the genesis file allows.
    pub slice_count: u32,
    /// The distinct slices that the 60% guarantee needs at least.
    pub min_saved_slices: u32,
    /// The ids that have a holder, in order.
    pub slices: Vec<SliceHolders>,
    /// In order of address.
    pub nodes: Vec<CensusNode>,
}

impl Census {
    pub(super) fn new(
        coding: &CodingParameters,
        mut nodes: Vec<CensusNode>,
        unvisited_address_count: usize,
        last_error: Option<String>,
    ) -> Self {
        nodes.sort_by_key(|node| node.address);
        let dialable = || nodes.iter().filter(|node| node.is_dialable);
        let subnet_counts = count_values(dialable().map(|node| Subnet::from_ip(node.address.ip())));
        let holder_counts =
            count_values(dialable().filter(|node| !node.is_temporary).flat_map(|node| node.slice_id));
        Self {
            unvisited_address_count,
            last_error,
            dialable_node_count: dialable().count(),
            undialable_node_count: nodes.len() - dialable().count(),
            subnet_count: subnet_counts.len(),
            max_subnet_node_count: subnet_counts.into_values().max().unwrap_or(0),
            version_counts: count_values(
                dialable().map(|node| node.version.as_deref().unwrap_or(UNNAMED_VERSION).to_owned()),
            ),
            holder_count: holder_counts.values().sum(),
            distinct_slice_count: holder_counts.len(),
            slice_count: coding.slice_count,
            min_saved_slices: coding.min_saved_slices,
            slices: (holder_counts.into_iter())
                .map(|(slice_id, holder_count)| SliceHolders { slice_id, holder_count })
                .collect(),
            nodes,
        }
    }

    /// Returns the number of ids that have each number of holders, 0 included.
    pub fn count_ids_by_holders(&self) -> BTreeMap<usize, usize> {
        let unheld_ids = std::iter::repeat_n(0, self.slice_count as usize - self.slices.len());
        count_values(self.slices.iter().map(|slice| slice.holder_count).chain(unheld_ids))
    }

    /// Returns the totals in the OpenMetrics text format.
    pub fn encode_metrics(&self) -> String {
        let mut registry = Registry::with_prefix("cistern_census");
        for (name, help, value) in [
            ("unvisited_addresses", "Addresses that remained at the timeout", self.unvisited_address_count),
            ("dialable_nodes", "Nodes that answered a dial", self.dialable_node_count),
            (
                "undialable_nodes",
                "Nodes that signed an address and did not answer",
                self.undialable_node_count,
            ),
            ("subnets", "Subnets of the dialable nodes", self.subnet_count),
            ("max_subnet_nodes", "The most dialable nodes in one subnet", self.max_subnet_node_count),
            ("holders", "Dialable, permanent nodes that announce a slice", self.holder_count),
            ("distinct_slices", "Slice ids that have a holder", self.distinct_slice_count),
            (
                "min_saved_slices",
                "The distinct slices that the 60% guarantee needs",
                self.min_saved_slices as usize,
            ),
        ] {
            registry.register(name, help, ConstGauge::new(value as i64));
        }
        let versions = self.version_counts.iter().map(|(version, &count)| (version.clone(), count));
        registry.register(
            "version_nodes",
            "Dialable nodes of each release",
            create_family("version", versions),
        );
        let slices = self.slices.iter().map(|slice| (slice.slice_id.to_string(), slice.holder_count));
        registry.register(
            "slice_holders",
            "Holders of each id that has any",
            create_family("slice_id", slices),
        );
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &registry)
            .expect("writing to a String cannot fail");
        text
    }
}

fn create_family(
    label: &'static str,
    counts: impl Iterator<Item = (String, usize)>,
) -> Family<[(&'static str, String); 1], Gauge> {
    let family = Family::<_, Gauge>::default();
    counts.for_each(|(value, count)| _ = family.get_or_create(&[(label, value)]).set(count as i64));
    family
}

fn count_values<Value: Ord>(values: impl Iterator<Item = Value>) -> BTreeMap<Value, usize> {
    let mut counts = BTreeMap::new();
    values.for_each(|value| *counts.entry(value).or_default() += 1);
    counts
}
