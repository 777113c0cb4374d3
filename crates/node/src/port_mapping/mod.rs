//! Keeps a port of the host's router forwarded to the node.
//!
//! The node contacts only the gateway of its route to a peer that it has dialed, and only if that peer sees it behind
//! address translation. So a node with a public address, or with only local peers, sends nothing.

mod gateway;
mod route;
mod upnp;

use std::net::{IpAddr, Ipv4Addr, SocketAddr, SocketAddrV4};
use std::time::{Duration, Instant};

use cistern_protocol::peers::{Direction, PeerSummary, Scope};
use tokio::time::{sleep, timeout};

use self::gateway::{Gateway, Mapping};
use self::route::{Route, find_route};
use crate::handle::{Command, NodeHandle};

type Error = Box<dyn std::error::Error + Send + Sync>;

const MIN_RETRY_DELAY: Duration = Duration::from_millis(250);
/// The longest time between two requests to a gateway that has granted no mapping.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(600);
/// The longest time between two checks of a mapping. A router that restarts forgets its mappings before they expire.
const MAX_CHECK_INTERVAL: Duration = Duration::from_secs(30);
/// The longest time between two checks of the route, which send no packet.
const MAX_ROUTE_CHECK_INTERVAL: Duration = Duration::from_secs(10);
/// How long the removal of the mapping may delay a shutdown.
const REMOVAL_TIMEOUT: Duration = Duration::from_secs(1);

/// A gateway, and the peer that has seen this node behind it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Translation {
    gateway: Gateway,
    peer_ip: Ipv4Addr,
}

struct PortMapper {
    node: NodeHandle,
    secret_key: [u8; 32],
    /// The port of the last mapping, which peers may know.
    external_port: u16,
    current: Option<(Gateway, Mapping)>,
}

/// Maps the listening port of `node` and renews that until the node stops, and then removes the mapping.
pub(crate) async fn maintain_mapping(node: NodeHandle, secret_key: [u8; 32]) {
    let commands = node.commands.clone();
    let mut mapper =
        PortMapper { external_port: node.listen_address.port(), node, secret_key, current: None };
    tokio::select! {
        () = commands.closed() => {}
        () = mapper.follow_gateways() => {}
    }
    mapper.remove_mapping().await;
}

impl PortMapper {
    async fn follow_gateways(&mut self) {
        loop {
            let translation = self.wait_for_translation().await;
            tokio::select! {
                () = wait_for_route_change(translation) => {}
                () = self.renew_mapping(translation.gateway) => {}
            }
            self.remove_mapping().await;
        }
    }

    async fn wait_for_translation(&self) -> Translation {
        let mut delay = MIN_RETRY_DELAY;
        loop {
            let (peers, listen) =
                (self.node.list_peers().await.unwrap_or_default(), self.node.listen_address);
            if let Some(translation) =
                peers.iter().find_map(|peer| find_translation(listen, peer, find_route))
            {
                return translation;
            }
            sleep(delay).await;
            delay = (delay * 2).min(MAX_ROUTE_CHECK_INTERVAL);
        }
    }

    async fn renew_mapping(&mut self, gateway: Gateway) {
        let (mut failure_count, mut has_mapped) = (0, false);
        loop {
            let (started_at, result) = (Instant::now(), self.request_mapping(gateway).await);
            if has_mapped && result.is_ok() != (failure_count == 0) {
                _ = self.node.commands.send(Command::RecheckDialability);
            }
            let delay = match result {
                Ok(lifetime) => {
                    (failure_count, has_mapped) = (0, true);
                    (lifetime / 2).min(MAX_CHECK_INTERVAL)
                }
                Err(error) => {
                    if failure_count == 0 {
                        tracing::info!(gateway = %gateway.ip, ?error, "the gateway maps no port");
                    }
                    if self
                        .current
                        .take_if(|(_, mapping)| mapping.granted_at + mapping.lifetime <= started_at)
                        .is_some()
                    {
                        _ = self.node.commands.send(Command::SetMapping(None, None));
                    }
                    failure_count += 1;
                    get_retry_delay(failure_count, has_mapped)
                }
            };
            sleep(delay).await;
        }
    }

    /// Returns the lifetime of the mapping.
    async fn request_mapping(&mut self, gateway: Gateway) -> Result<Duration, String> {
        if let Some((_, mapping)) = &self.current
            && mapping.is_current().await
        {
            return Ok(mapping.lifetime);
        }
        let mapping = gateway.request_mapping(self.external_port, self.secret_key).await?;
        let Mapping { external_port, external_ip, lifetime, .. } = mapping;
        if self.current.is_none() || self.external_port != external_port {
            tracing::info!(gateway = %gateway.ip, external_port, "mapped a port by {}", mapping.get_protocol_name());
        }
        (self.external_port, self.current) = (external_port, Some((gateway, mapping)));
        _ = self.node.commands.send(Command::SetMapping(Some(external_port), external_ip));
        Ok(lifetime)
    }

    async fn remove_mapping(&mut self) {
        let Some((gateway, mapping)) = self.current.take() else { return };
        _ = self.node.commands.send(Command::SetMapping(None, None));
        // After a move of this host, the gateway's address may belong to a stranger.
        if find_route(gateway.ip) == Some(Route { source_ip: *gateway.local_address.ip(), gateway_ip: None })
        {
            let result = timeout(REMOVAL_TIMEOUT, mapping.remove()).await;
            tracing::debug!(?result, "requested the removal of the port mapping");
        }
    }
}

/// A gateway that `has_mapped` a port before is probably restarting.
fn get_retry_delay(failure_count: u32, has_mapped: bool) -> Duration {
    let delay = MIN_RETRY_DELAY.saturating_mul(2_u32.saturating_pow(failure_count - 1));
    delay.min(if has_mapped { MAX_CHECK_INTERVAL } else { MAX_RETRY_DELAY })
}

async fn wait_for_route_change(Translation { gateway, peer_ip }: Translation) {
    let route = Route { source_ip: *gateway.local_address.ip(), gateway_ip: Some(gateway.ip) };
    while find_route(peer_ip) == Some(route) {
        sleep(MAX_ROUTE_CHECK_INTERVAL).await;
    }
}

/// Returns the router that translates the local address of the connection to `peer`, if one does.
fn find_translation(
    listen: SocketAddr,
    peer: &PeerSummary,
    find_route: impl Fn(Ipv4Addr) -> Option<Route>,
) -> Option<Translation> {
    let (IpAddr::V4(peer_ip), Direction::Outbound) = (peer.address.ip(), &peer.direction) else {
        return None;
    };
    let Route { source_ip, gateway_ip } = find_route(peer_ip)?;
    let gateway = Gateway { ip: gateway_ip?, local_address: SocketAddrV4::new(source_ip, listen.port()) };
    let is_translated = peer_ip != source_ip
        && Scope::from_ip(source_ip.into()) == Some(Scope::Private)
        && peer.observed_ip? != source_ip;
    let is_listening = listen.ip().is_unspecified() || listen.ip() == source_ip;
    (is_translated && is_listening).then_some(Translation { gateway, peer_ip })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The host has the link 192.168.0.0/24, and a default route through 192.168.0.1.
    fn select_gateway_ip(
        [listen_ip, peer_ip, source_ip, observed_ip]: [&str; 4],
        direction: &str,
    ) -> Option<String> {
        let peer = serde_json::from_value(serde_json::json!({
            "key": "", "address": format!("{peer_ip}:7410"), "direction": direction, "observed_ip": observed_ip,
            "is_dialable": true, "is_temporary": false, "slice_epoch_count": 0, "connected_s": 0, "round_trip_ms": 0,
        }));
        let gateway_ip = (!peer_ip.starts_with("192.168.0.")).then_some(Ipv4Addr::new(192, 168, 0, 1));
        let route = Route { source_ip: source_ip.parse().unwrap(), gateway_ip };
        let listen = SocketAddr::new(listen_ip.parse().unwrap(), 7410);
        find_translation(listen, &peer.unwrap(), |_| Some(route)).map(|found| found.gateway.ip.to_string())
    }

    #[test]
    fn gateway_that_has_mapped_a_port_is_retried_every_30_s() {
        assert_eq!(get_retry_delay(1, true), MIN_RETRY_DELAY);
        assert_eq!(get_retry_delay(100, true), Duration::from_secs(30));
        assert_eq!(get_retry_delay(100, false), Duration::from_secs(600));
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
