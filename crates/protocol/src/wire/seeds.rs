//! The result of resolving seed names, which happens outside the state machine.

use std::net::{IpAddr, SocketAddr};

use serde::{Deserialize, Serialize};

use crate::address::canonicalize_address;

/// The result of resolving the operator's seeds.
#[derive(Clone, Debug, Default)]
pub struct SeedResolution {
    /// The addresses of all seeds that have any.
    pub addresses: Vec<SocketAddr>,
    /// The IPv4 and the IPv6 addresses of each name that has both.
    pub dual_stack_seeds: Vec<[Vec<SocketAddr>; 2]>,
    /// The addresses of each name that has several.
    pub multi_address_seeds: Vec<Vec<SocketAddr>>,
    /// The seeds that have no address.
    pub unresolved_seeds: Vec<UnresolvedSeed>,
    /// The local addresses from which this host would connect to `addresses`.
    pub source_ips: Vec<IpAddr>,
}

impl SeedResolution {
    /// Adds the `addresses` of one seed.
    pub fn add_seed(&mut self, addresses: Vec<SocketAddr>) {
        let (ipv4_addresses, ipv6_addresses): (Vec<_>, Vec<_>) =
            addresses.iter().copied().map(canonicalize_address).partition(SocketAddr::is_ipv4);
        if !ipv4_addresses.is_empty() && !ipv6_addresses.is_empty() {
            self.dual_stack_seeds.push([ipv4_addresses, ipv6_addresses]);
        }
        if addresses.len() > 1 {
            self.multi_address_seeds.push(addresses.iter().copied().map(canonicalize_address).collect());
        }
        self.addresses.extend(addresses);
    }
}

impl From<Vec<SocketAddr>> for SeedResolution {
    fn from(addresses: Vec<SocketAddr>) -> Self {
        Self { addresses, ..Self::default() }
    }
}

/// A seed name that has no usable address.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("cannot resolve the seed {seed}: {reason}")]
pub struct UnresolvedSeed {
    /// The seed as the operator wrote it.
    pub seed: String,
    /// The resolver's error, or the unusable address.
    pub reason: String,
}
