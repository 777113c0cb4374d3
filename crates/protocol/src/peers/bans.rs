//! The bounded list of keys that told a proven lie.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::{IpAddr, SocketAddr};

use super::status::PeerReport;
use crate::wire::ids::PeerKey;

/// Keys are free, so the list is bounded and forgets its oldest ban.
pub(super) const MAX_BAN_COUNT: usize = 4096;

#[derive(Debug, Default)]
pub(super) struct BanList {
    bans: VecDeque<(PeerKey, SocketAddr, String)>,
    keys: BTreeSet<PeerKey>,
    lie_counts: BTreeMap<IpAddr, u32>,
}

impl BanList {
    /// Returns `false` if `key` was banned already.
    pub(super) fn insert(&mut self, key: PeerKey, address: SocketAddr, reason: String) -> bool {
        if !self.keys.insert(key) {
            return false;
        }
        *self.lie_counts.entry(address.ip()).or_default() += 1;
        self.bans.push_back((key, address, reason));
        if self.bans.len() > MAX_BAN_COUNT
            && let Some((key, address, _)) = self.bans.pop_front()
        {
            self.keys.remove(&key);
            if let Some(count @ 2..) = self.lie_counts.remove(&address.ip()) {
                self.lie_counts.insert(address.ip(), count - 1);
            }
        }
        true
    }

    pub(super) fn contains(&self, key: PeerKey) -> bool {
        self.keys.contains(&key)
    }

    pub(super) fn get_lie_count(&self, ip: IpAddr) -> u32 {
        self.lie_counts.get(&ip.to_canonical()).copied().unwrap_or(0)
    }

    pub(super) fn get_reports(&self) -> Vec<PeerReport> {
        let bans = self.bans.iter();
        bans.map(|(key, address, reason)| PeerReport {
            key: key.to_string(),
            address: *address,
            reason: reason.clone(),
        })
        .collect()
    }
}
