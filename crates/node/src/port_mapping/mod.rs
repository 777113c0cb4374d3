//! Keeps a port of the host's router forwarded to the node.
//!
//! The node contacts only the gateway of its route to a peer that it has dialed, and only if that peer sees it behind
//! address translation. So a node with a public address, or with only local peers, sends nothing.

mod gateway;

use std::net::{IpAddr, SocketAddr, SocketAddrV4};
use std::time::Duration;

use cistern_protocol::peers::{Direction, PeerSummary, Scope};
use procfs::net::RouteEntry;
use tokio::time::{sleep, timeout};

use self::gateway::{Gateway, Mapping};
use crate::handle::{Command, NodeHandle};
use crate::seeds::{find_source_ip, resolve_seeds};

const MIN_RETRY_DELAY: Duration = Duration::from_millis(250);
/// The longest time between two requests. A router that restarts forgets its mappings before they expire.
const MAX_REQUEST_INTERVAL: Duration = Duration::from_secs(600);
/// How long the removal of the mapping may delay a shutdown.
const REMOVAL_TIMEOUT: Duration = Duration::from_secs(1);

/// Maps the listening port of `node` and renews that until the node stops, and then removes the mapping.
pub(crate) async fn maintain_mapping(node: NodeHandle, seeds: Vec<String>, secret_key: [u8; 32]) {
    let mut mapping = None;
    tokio::select! {
        () = node.commands.closed() => {}
        () = renew_mapping(&node, seeds, secret_key, &mut mapping) => {}
    }
    if let Some(mapping) = mapping {
        let result = timeout(REMOVAL_TIMEOUT, mapping.remove()).await;
        tracing::debug!(?result, "requested the removal of the port mapping");
    }
}

async fn renew_mapping(
    node: &NodeHandle,
    seeds: Vec<String>,
    secret_key: [u8; 32],
    current: &mut Option<Mapping>,
) {
    let (mut retry_delay, mut has_logged_failure) = (MIN_RETRY_DELAY, false);
    let (mut gateway, mut external_port) = (None, node.listen_address.port());
    loop {
        gateway = find_gateway(node, &seeds).await.or(gateway);
        if let Some(gateway) = gateway {
            match gateway.request_mapping(external_port, secret_key).await {
                Ok(mapping) => {
                    external_port = mapping.external_port;
                    if current.as_ref().is_none_or(|previous| previous.external_port != external_port) {
                        tracing::info!(gateway = %gateway.ip, external_port, "mapped a port by {}", mapping.get_protocol_name());
                    }
                    _ = node.commands.send(Command::SetMappedPort(Some(external_port)));
                    let interval = (mapping.lifetime / 2).clamp(MIN_RETRY_DELAY, MAX_REQUEST_INTERVAL);
                    (*current, retry_delay, has_logged_failure) = (Some(mapping), MIN_RETRY_DELAY, false);
                    sleep(interval).await;
                    continue;
                }
                Err(error) if !std::mem::replace(&mut has_logged_failure, true) => {
                    tracing::info!(gateway = %gateway.ip, ?error, "the gateway maps no port");
                }
                Err(_) => {}
            }
        }
        if current.take_if(|mapping| mapping.granted_at.elapsed() >= mapping.lifetime).is_some() {
            _ = node.commands.send(Command::SetMappedPort(None));
        }
        sleep(retry_delay).await;
        retry_delay = (retry_delay * 2).min(MAX_REQUEST_INTERVAL);
    }
}

async fn find_gateway(node: &NodeHandle, seeds: &[String]) -> Option<Gateway> {
    let peers = node.list_peers().await.ok()?;
    let routes = procfs::net::route().ok()?;
    let gateway = peers
        .iter()
        .find_map(|peer| select_gateway(node.listen_address, peer, find_source_ip(peer.address)?, &routes))?;
    let seed_addresses = resolve_seeds(seeds.to_vec()).await.addresses;
    seed_addresses
        .iter()
        .any(|address| Scope::from_ip(address.ip()) > Some(Scope::Loopback))
        .then_some(gateway)
}

/// Returns the router that translates `source_ip`, the local address of the connection to `peer`, if one does.
fn select_gateway(
    listen: SocketAddr,
    peer: &PeerSummary,
    source_ip: IpAddr,
    routes: &[RouteEntry],
) -> Option<Gateway> {
    let (IpAddr::V4(peer_ip), IpAddr::V4(local_ip)) = (peer.address.ip(), source_ip) else { return None };
    let is_translated = peer.direction == Direction::Outbound
        && peer_ip != local_ip
        && Scope::from_ip(source_ip) == Some(Scope::Private)
        && peer.observed_ip? != source_ip;
    let is_listening = listen.ip().is_unspecified() || listen.ip() == source_ip;
    let matching_routes = routes.iter().filter(|route| peer_ip & route.mask == route.destination);
    let route = matching_routes.min_by_key(|route| (!route.mask.to_bits(), route.metrics))?;
    (is_translated && is_listening && !route.gateway.is_unspecified())
        .then_some(Gateway { ip: route.gateway, local_address: SocketAddrV4::new(local_ip, listen.port()) })
}

#[cfg(test)]
mod tests {
    use procfs::FromBufRead;
    use procfs::net::RouteEntries;

    use super::*;

    /// A default route through 192.168.0.1, a second one with a higher metric, and the link 192.168.0.0/24.
    const ROUTES: &str = "Iface Destination Gateway Flags RefCnt Use Metric Mask MTU Window IRTT
        wlan0 00000000 FE00A8C0 0003 0 0 600 00000000 0 0 0
        eth0 00000000 0100A8C0 0003 0 0 100 00000000 0 0 0
        eth0 0000A8C0 00000000 0001 0 0 100 00FFFFFF 0 0 0";

    fn select_gateway_ip(
        [listen_ip, peer_ip, source_ip, observed_ip]: [&str; 4],
        direction: &str,
    ) -> Option<String> {
        let peer = serde_json::from_value(serde_json::json!({
            "key": "", "address": format!("{peer_ip}:7410"), "direction": direction, "observed_ip": observed_ip,
            "is_dialable": true, "is_temporary": false, "slice_epoch_count": 0, "connected_s": 0, "round_trip_ms": 0,
        }));
        let routes = RouteEntries::from_buf_read(ROUTES.as_bytes()).unwrap().0;
        let listen = SocketAddr::new(listen_ip.parse().unwrap(), 7410);
        select_gateway(listen, &peer.unwrap(), source_ip.parse().unwrap(), &routes)
            .map(|gateway| gateway.ip.to_string())
    }

    #[test]
    fn gateway_is_that_of_the_route_to_a_dialed_peer_behind_translation() {
        for listen_ip in ["0.0.0.0", "::", "192.168.0.2"] {
            let addresses = [listen_ip, "192.0.2.1", "192.168.0.2", "198.51.100.1"];
            assert_eq!(select_gateway_ip(addresses, "outbound").as_deref(), Some("192.168.0.1"));
            assert_eq!(select_gateway_ip(addresses, "inbound"), None);
        }
    }

    #[test]
    fn no_gateway_is_selected_for_loopback_local_or_untranslated_connections() {
        for addresses in [
            ["127.0.0.1", "192.0.2.1", "192.168.0.2", "198.51.100.1"],
            ["0.0.0.0", "127.0.0.2", "127.0.0.1", "198.51.100.1"],
            ["0.0.0.0", "10.0.0.2", "10.0.0.2", "198.51.100.1"],
            ["0.0.0.0", "192.168.0.3", "192.168.0.2", "198.51.100.1"],
            ["0.0.0.0", "192.0.2.1", "192.168.0.2", "192.168.0.2"],
            ["0.0.0.0", "192.0.2.1", "203.0.113.1", "198.51.100.1"],
        ] {
            assert_eq!(select_gateway_ip(addresses, "outbound"), None, "{addresses:?}");
        }
    }
}
