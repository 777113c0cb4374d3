//! `cistern peers`.

use anyhow::{Context, Result};
use cistern_protocol::peers::{Direction, PeerSummary};
use serde::Deserialize;

use super::status::escape_control_characters;
use super::write_output;
use crate::client::ClientOptions;
use crate::progress::format_time_left;
use crate::table::format_table;
use crate::units::format_height;

#[derive(Debug, clap::Args)]
pub(crate) struct PeersOptions {
    /// Write the response of GET /v1/peers instead of a table
    #[arg(long)]
    json: bool,

    #[command(flatten)]
    client: ClientOptions,
}

#[derive(Deserialize)]
struct PeerList {
    peers: Vec<PeerSummary>,
}

pub(crate) fn show_peers(options: &PeersOptions) -> Result<()> {
    let mut json = options.client.fetch("/v1/peers")?;
    if options.json {
        json.push(b'\n');
        return write_output(&json);
    }
    let list: PeerList = serde_json::from_slice(&json).context("the response is not a list of peers")?;
    let titles =
        ["address", "key", "direction", "version", "slice", "epochs", "height", "round trip", "connected"];
    write_output(format_table(titles, list.peers.iter().map(format_peer)).as_bytes())
}

fn format_peer(peer: &PeerSummary) -> [String; 9] {
    let direction = match peer.direction {
        Direction::Outbound => "outbound",
        Direction::Inbound => "inbound",
        Direction::Introduced => "introduced",
    };
    [
        peer.address.to_string(),
        escape_control_characters(&format!("{:.12}", peer.key)),
        direction.to_owned(),
        escape_control_characters(peer.version.as_deref().unwrap_or("<0.3.0")),
        format_height(peer.slice_id.filter(|_| !peer.is_temporary).map(u64::from)),
        peer.slice_epoch_count.to_string(),
        format_height(peer.header_height),
        format!("{} ms", peer.round_trip_ms),
        format_time_left(peer.connected_s),
    ]
}
