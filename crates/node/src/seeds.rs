//! Resolves the operator's seed names.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::time::Duration;

use cistern_protocol::peers::{Scope, SeedResolution, UnresolvedSeed};
use futures_util::future::join_all;
use tokio::net::lookup_host;
use tokio::time::timeout;

/// The addresses that the node has learned from its seeds and peers.
pub(crate) const ADDRESS_BOOK_BLOB: &str = "address-book";

/// One name that does not resolve delays the other seeds by at most this long.
const RESOLVE_TIMEOUT: Duration = Duration::from_secs(10);

/// Returns whether `seed` is an IP socket address or has the form `name:port`.
pub(crate) fn is_valid_seed(seed: &str) -> bool {
    let is_host_name = |host: &str| !host.is_empty() && !host.contains([':', '/', ' ']);
    seed.parse::<SocketAddr>().is_ok()
        || seed.rsplit_once(':').is_some_and(|(host, port)| is_host_name(host) && port.parse::<u16>().is_ok())
}

/// The scopes of the seeds that are IP addresses, which no resolver can change.
pub(crate) fn iter_literal_scopes(seeds: &[String]) -> impl Iterator<Item = Scope> {
    seeds.iter().filter_map(|seed| Scope::from_ip(seed.parse::<SocketAddr>().ok()?.ip()))
}

/// Returns every address of every seed, and the seeds that have none.
pub(crate) async fn resolve_seeds(seeds: Vec<String>) -> SeedResolution {
    let results = join_all(seeds.iter().map(|seed| resolve_seed(seed))).await;
    let mut resolution = SeedResolution::default();
    for (seed, result) in seeds.into_iter().zip(results) {
        match result {
            Ok(addresses) => resolution.add_seed(addresses),
            Err(reason) => resolution.unresolved_seeds.push(UnresolvedSeed { seed, reason }),
        }
    }
    resolution.source_ips = resolution.addresses.iter().copied().filter_map(find_source_ip).collect();
    resolution
}

/// Returns the local address of the route to `address`. Connecting a UDP socket sends no packet.
fn find_source_ip(address: SocketAddr) -> Option<IpAddr> {
    let wildcard_ip: IpAddr =
        if address.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let socket = UdpSocket::bind((wildcard_ip, 0)).ok()?;
    socket.connect(address).ok()?;
    Some(socket.local_addr().ok()?.ip().to_canonical())
}

pub(crate) async fn resolve_seed(seed: &str) -> Result<Vec<SocketAddr>, String> {
    if let Ok(address) = seed.parse() {
        return Ok(vec![address]);
    }
    let result =
        timeout(RESOLVE_TIMEOUT, lookup_host(seed)).await.unwrap_or_else(|elapsed| Err(elapsed.into()));
    remove_unspecified_addresses(result.map_err(|error| error.to_string())?.collect())
}

/// A filtering resolver answers with the unspecified address, and a dial to that would reach this host.
fn remove_unspecified_addresses(mut addresses: Vec<SocketAddr>) -> Result<Vec<SocketAddr>, String> {
    addresses.retain(|address| !address.ip().to_canonical().is_unspecified());
    if addresses.is_empty() {
        return Err("the resolver returned only 0.0.0.0 or ::, as a DNS filter does".to_owned());
    }
    Ok(addresses)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn seed_needs_a_host_and_a_port() {
        for seed in ["127.0.0.1:7000", "[::1]:7000", "localhost:7000"] {
            assert!(is_valid_seed(seed), "{seed}");
        }
        for seed in ["", "127.0.0.1", "::1", ":7000", "localhost:70000", "http://localhost:7000"] {
            assert!(!is_valid_seed(seed), "{seed}");
        }
    }

    #[test]
    fn unspecified_addresses_are_not_usable() {
        let addresses = ["0.0.0.0:1", "[::]:1", "192.0.2.1:1"].map(|text| text.parse().unwrap());
        assert_eq!(remove_unspecified_addresses(addresses.to_vec()).unwrap(), addresses[2..]);
        assert!(remove_unspecified_addresses(addresses[..2].to_vec()).unwrap_err().contains("0.0.0.0"));
    }

    #[tokio::test]
    async fn resolution_has_the_source_address_of_the_route() {
        assert_eq!(resolve_seeds(vec!["127.0.0.2:1".into()]).await.source_ips, [Ipv4Addr::LOCALHOST]);
    }

    #[tokio::test]
    async fn resolves_addresses_and_names() {
        let addresses = resolve_seeds(vec!["[::1]:1".into(), "localhost:2".into()]).await.addresses;
        assert_eq!(addresses[0], "[::1]:1".parse().unwrap());
        assert!(addresses[1].ip().is_loopback() && addresses[1].port() == 2);
    }
}
