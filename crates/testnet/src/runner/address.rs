//! Loopback addresses for the nodes of one run.
//!
//! Node `index` listens on `127.x.y.z`. The index selects `x` and `y`, so each node has its own /24 and
//! consecutive nodes differ in their /16. The run owns `z` while it listens on `127.0.0.z`, which the kernel
//! grants to one process at a time and takes back when that process ends.

use std::io::ErrorKind;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};

use anyhow::{Context, Result, bail};

/// Below the ephemeral port range, so an outgoing connection never occupies the port of a restarting node.
const PEER_PORT: u16 = 17_600;
const OCTET_COUNT: usize = 254;
/// The number of addresses in an [`AddressRange`].
pub const MAX_ADDRESS_COUNT: usize = OCTET_COUNT * 256;

/// The addresses of one run.
pub struct AddressRange {
    host_octet: u8,
    _lease: TcpListener,
}

impl AddressRange {
    /// Reserves a range that no concurrent run uses.
    pub fn reserve() -> Result<Self> {
        // Starting at a varying octet avoids the TIME_WAIT sockets of the previous run.
        let first_index = std::process::id() as usize;
        for index in first_index..first_index + OCTET_COUNT {
            let host_octet = (1 + index % OCTET_COUNT) as u8;
            let address = SocketAddr::from(([127, 0, 0, host_octet], PEER_PORT));
            match TcpListener::bind(address) {
                Ok(lease) => return Ok(Self { host_octet, _lease: lease }),
                Err(error) if error.kind() == ErrorKind::AddrInUse => {}
                Err(error) => return Err(error).with_context(|| format!("cannot listen on {address}")),
            }
        }
        bail!("port {PEER_PORT} is in use on every address from 127.0.0.1 to 127.0.0.{OCTET_COUNT}")
    }

    /// Returns a number that differs between concurrent runs.
    pub fn get_run_index(&self) -> usize {
        self.host_octet.into()
    }

    /// Returns the peer address for `index`, which must be below [`MAX_ADDRESS_COUNT`].
    pub fn get_peer_address(&self, index: usize) -> SocketAddr {
        let (second_octet, third_octet) = (1 + index % OCTET_COUNT, index / OCTET_COUNT);
        (Ipv4Addr::new(127, second_octet as u8, third_octet as u8, self.host_octet), PEER_PORT).into()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn concurrent_runs_share_no_address() {
        let ranges = [AddressRange::reserve().unwrap(), AddressRange::reserve().unwrap()];
        let addresses: BTreeSet<_> = ranges
            .iter()
            .flat_map(|range| (0..MAX_ADDRESS_COUNT).map(|index| range.get_peer_address(index)))
            .collect();
        assert_eq!(addresses.len(), 2 * MAX_ADDRESS_COUNT);
        assert!(addresses.iter().all(|address| address.ip().is_loopback()));
    }
}
