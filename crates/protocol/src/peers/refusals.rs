//! The dialed peers that had no free inbound slot. They are alive, so their silence says nothing about their holdings.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use super::Peering;
use crate::wire::ids::Now;
use crate::wire::record::PeerRecord;

/// This exceeds several delays of a redial, so a peer that keeps refusing a node stays listed.
const REFUSAL_LIFETIME: Duration = Duration::from_secs(30);

/// When each address last refused this node.
#[derive(Debug, Default)]
pub(super) struct Refusals(BTreeMap<SocketAddr, Duration>);

impl Refusals {
    pub(super) fn record_refusal(&mut self, now: Duration, address: SocketAddr) {
        if self.0.insert(address, now).is_none() {
            self.0.retain(|_, refused_at| now < *refused_at + REFUSAL_LIFETIME);
        }
    }
}

impl Peering {
    /// The addresses that had no free inbound slot within `REFUSAL_LIFETIME`.
    pub(crate) fn iter_refusing_addresses(&self, now: Now) -> impl Iterator<Item = SocketAddr> {
        let refusals = self.refusals.0.iter();
        refusals
            .filter(move |(_, time)| now.monotonic < **time + REFUSAL_LIFETIME)
            .map(|(&address, _)| address)
    }

    /// The records of those addresses.
    pub(crate) fn iter_refusing_records(&self, now: Now) -> impl Iterator<Item = &PeerRecord> {
        self.iter_refusing_addresses(now).filter_map(|address| self.book.get(address)?.record.as_deref())
    }
}
