//! The one way to count peers. Keys and connections are free, so peers count only within caps on their addresses.

use std::collections::BTreeMap;
use std::net::IpAddr;

use crate::address::{Scope, Subnet};

/// How many subnets' worth of peers count in one IPv4 /16 or IPv6 /32, other than loopback.
const SUBNETS_PER_ALLOCATION: u32 = 8;

/// The peers admitted so far from each *address group*: addresses that one party controls, or that fail together.
pub(crate) struct Quota {
    subnet_cap: u32,
    subnet_counts: BTreeMap<Subnet, u32>,
    allocation_counts: BTreeMap<Subnet, u32>,
}

impl Quota {
    pub(crate) fn new(subnet_cap: u32) -> Self {
        Self { subnet_cap, subnet_counts: BTreeMap::new(), allocation_counts: BTreeMap::new() }
    }

    /// Returns whether both groups of `ip` are below their caps, and if so counts a peer in them.
    pub(crate) fn admit_peer(&mut self, ip: IpAddr) -> bool {
        let subnet = Subnet::from_ip(ip);
        let subnet_count = self.subnet_counts.entry(subnet).or_default();
        let allocation_count = self.allocation_counts.entry(subnet.get_allocation()).or_default();
        let is_admitted = *subnet_count < self.subnet_cap
            && (*allocation_count / SUBNETS_PER_ALLOCATION < self.subnet_cap
                || Scope::from_ip(ip) == Some(Scope::Loopback));
        *subnet_count += u32::from(is_admitted);
        *allocation_count += u32::from(is_admitted);
        is_admitted
    }
}
