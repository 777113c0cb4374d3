//! The result of resolving seed names, which happens outside the state machine.

use std::net::{IpAddr, SocketAddr};

use serde::{Deserialize, Serialize};

use crate::address::canonicalize_address;

/// The result of resolving the operator's seeds.
#[derive(Clone, Debug, Default)]
pub struct SeedResolution {
    /// The addresses of all seeds that have any.
    pub addresses: Vec<SocketAddr>,
    /// The IPv4 and the IPv6 addresses of each seed name. Several names may list an address.
    pub seed_names: Vec<[Vec<SocketAddr>; 2]>,
    /// The seeds that have no address.
    pub unresolved_seeds: Vec<UnresolvedSeed>,
    /// The local addresses from which this host would connect to `addresses`.
    pub source_ips: Vec<IpAddr>,
}

impl SeedResolution {
    /// Adds the `addresses` of one seed.
    pub fn add_seed(&mut self, addresses: Vec<SocketAddr>) {
        let mut canonical_addresses = Vec::from_iter(addresses.iter().copied().map(canonicalize_address));
        canonical_addresses.sort();
        let families: (Vec<_>, Vec<_>) = canonical_addresses.into_iter().partition(SocketAddr::is_ipv4);
        let families = families.into();
        if !self.seed_names.contains(&families) {
            self.seed_names.push(families);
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
