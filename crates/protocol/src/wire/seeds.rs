//! The result of resolving seed names, which happens outside the state machine.

use std::net::{IpAddr, SocketAddr};

use serde::{Deserialize, Serialize};

/// The result of resolving the operator's seeds.
#[derive(Clone, Debug, Default)]
pub struct SeedResolution {
    /// The addresses of all seeds that have any.
    pub addresses: Vec<SocketAddr>,
    /// The other seeds.
    pub unresolved_seeds: Vec<UnresolvedSeed>,
    /// The local addresses from which this host would connect to `addresses`.
    pub source_ips: Vec<IpAddr>,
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
