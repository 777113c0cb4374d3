//! Classification of IP addresses by scope and by subnet.

use std::net::{IpAddr, SocketAddr};

use serde::{Deserialize, Serialize};

/// The part of the network in which an address is valid, from narrowest to widest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Scope {
    /// `127.0.0.0/8` and `::1`.
    Loopback,
    /// RFC 1918, shared address space (`100.64.0.0/10`) and unique local addresses (`fc00::/7`).
    Private,
    /// Every other global unicast address.
    Public,
}

impl Scope {
    /// Returns `None` for an address that no peer can have: unspecified, link-local, multicast or reserved.
    pub fn from_ip(ip: IpAddr) -> Option<Self> {
        match ip.to_canonical() {
            ip if ip.is_loopback() => Some(Self::Loopback),
            IpAddr::V4(ip) => match ip.octets() {
                [0 | 224..=255, ..] | [169, 254, ..] => None,
                [10, ..] | [172, 16..=31, ..] | [192, 168, ..] | [100, 64..=127, ..] => Some(Self::Private),
                _ => Some(Self::Public),
            },
            IpAddr::V6(ip) if ip.is_unique_local() => Some(Self::Private),
            IpAddr::V6(ip) => (ip.segments()[0] & 0xe000 == 0x2000).then_some(Self::Public),
        }
    }
}

/// An IPv4 /24 or an IPv6 /48: the unit in which an adversary is assumed to acquire addresses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Subnet {
    /// The first three octets.
    V4([u8; 3]),
    /// The first three segments.
    V6([u16; 3]),
}

impl Subnet {
    /// Returns the subnet that contains `ip`.
    pub fn from_ip(ip: IpAddr) -> Self {
        match ip.to_canonical() {
            IpAddr::V4(ip) => {
                let [first, second, third, _] = ip.octets();
                Self::V4([first, second, third])
            }
            IpAddr::V6(ip) => {
                let [first, second, third, ..] = ip.segments();
                Self::V6([first, second, third])
            }
        }
    }

    /// Returns the first subnet of the IPv4 /16 or IPv6 /32 that contains this one.
    pub(crate) fn get_allocation(self) -> Self {
        match self {
            Self::V4([first, second, _]) => Self::V4([first, second, 0]),
            Self::V6([first, second, _]) => Self::V6([first, second, 0]),
        }
    }
}

/// The clients that have one share, since keys and connections are free.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum ClientGroup {
    /// The public clients of one subnet.
    Subnet(Subnet),
    /// A loopback or private client, since a whole local network is often one subnet.
    Host(IpAddr),
}

impl ClientGroup {
    /// Returns the group of the client at `ip`.
    pub fn from_ip(ip: IpAddr) -> Self {
        match Scope::from_ip(ip) {
            Some(Scope::Public) => Self::Subnet(Subnet::from_ip(ip)),
            _ => Self::Host(ip),
        }
    }
}

/// Converts an IPv4-mapped IPv6 address to IPv4, so that each endpoint has one representation.
pub(crate) fn canonicalize_address(mut address: SocketAddr) -> SocketAddr {
    address.set_ip(address.ip().to_canonical());
    address
}
