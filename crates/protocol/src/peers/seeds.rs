//! The operator's seeds as witnesses of the time.

use std::net::SocketAddr;

use super::Peering;
use crate::wire::ids::PeerKey;

impl Peering {
    /// The seed addresses at which the connected peer `key` listens, or at which a dial has found it.
    pub(crate) fn iter_seed_addresses(&self, key: PeerKey) -> impl Iterator<Item = SocketAddr> {
        let dialed = self.seed_keys.iter().filter(move |(_, seed_key)| **seed_key == key);
        dialed.map(|(&address, _)| address).chain(self.find_seed_address(key))
    }

    /// The share of the seeds that `agrees` accepts, given an address and the key that a dial has found there.
    ///
    /// The addresses of a name share its vote, in the address family that agrees most. This node is no seed of its own,
    /// and the result is `None` if it has no other.
    pub(crate) fn compute_seed_share(
        &self,
        agrees: impl Fn(SocketAddr, Option<PeerKey>) -> bool,
    ) -> Option<f64> {
        let compute_share = |addresses: &[SocketAddr]| {
            let seeds = addresses.iter().map(|address| (*address, self.seed_keys.get(address).copied()));
            let other_seeds = seeds.filter(|(_, key)| *key != Some(self.key));
            compute_mean(other_seeds.map(|(address, key)| f64::from(agrees(address, key))))
        };
        let named_shares = (self.seed_names.iter()).filter_map(|families| {
            families.iter().filter_map(|family| compute_share(family)).reduce(f64::max)
        });
        let unnamed_shares = (self.book.get_seeds().iter())
            .filter(|address| !self.seed_names.iter().flatten().any(|family| family.contains(address)))
            .filter_map(|&address| compute_share(&[address]));
        compute_mean(named_shares.chain(unnamed_shares).chain(self.unresolved_seeds.iter().map(|_| 0.0)))
    }
}

fn compute_mean(values: impl Iterator<Item = f64>) -> Option<f64> {
    let (sum, count) = values.fold((0.0, 0), |(sum, count), value| (sum + value, count + 1));
    (count > 0).then(|| sum / f64::from(count))
}
