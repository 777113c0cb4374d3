//! Resolves the operator's seed names.

use std::net::SocketAddr;
use std::time::Duration;

use futures_util::future::join_all;
use tokio::net::lookup_host;
use tokio::time::timeout;

/// One name that does not resolve delays the other seeds by at most this long.
const RESOLVE_TIMEOUT: Duration = Duration::from_secs(10);

/// Returns whether `seed` is an IP socket address or has the form `name:port`.
pub(crate) fn is_valid_seed(seed: &str) -> bool {
    let is_host_name = |host: &str| !host.is_empty() && !host.contains([':', '/', ' ']);
    seed.parse::<SocketAddr>().is_ok()
        || seed.rsplit_once(':').is_some_and(|(host, port)| is_host_name(host) && port.parse::<u16>().is_ok())
}

/// Returns every address of every seed. A name that does not resolve is logged and skipped.
pub(crate) async fn resolve_seeds(seeds: Vec<String>) -> Vec<SocketAddr> {
    join_all(seeds.iter().map(|seed| resolve_seed(seed))).await.concat()
}

async fn resolve_seed(seed: &str) -> Vec<SocketAddr> {
    match timeout(RESOLVE_TIMEOUT, lookup_host(seed)).await.unwrap_or_else(|elapsed| Err(elapsed.into())) {
        Ok(addresses) => addresses.collect(),
        Err(error) => {
            tracing::warn!("cannot resolve the seed {seed}: {error}");
            Vec::new()
        }
    }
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

    #[tokio::test]
    async fn resolves_addresses_and_names() {
        let addresses = resolve_seeds(vec!["[::1]:1".into(), "localhost:2".into()]).await;
        assert_eq!(addresses[0], "[::1]:1".parse().unwrap());
        assert!(addresses[1].ip().is_loopback() && addresses[1].port() == 2);
    }
}
