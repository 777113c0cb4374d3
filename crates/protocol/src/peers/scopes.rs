//! Which address scopes the node may dial.
//!
//! A resolver's answer is not authenticated, so it neither adds nor removes a scope. A handshake with a seed does.

use std::collections::BTreeSet;

use super::config::PeeringConfig;
use crate::address::Scope;

#[derive(Debug)]
pub(super) struct AllowedScopes {
    configured: BTreeSet<Scope>,
    /// The scopes in which a seed completed a handshake. Stored, so that the book stays usable without the seeds.
    pub confirmed: BTreeSet<Scope>,
    /// The scopes of earlier and inbound peers, which apply while the other two sets are empty. A wildcard listening
    /// address has no scope, so the first node of a network would otherwise dial no peer.
    pub fallback: BTreeSet<Scope>,
}

impl AllowedScopes {
    /// `reached` holds the scopes of the stored addresses at which the node has completed a handshake.
    pub(super) fn new(config: &PeeringConfig, stored: &BTreeSet<Scope>, reached: BTreeSet<Scope>) -> Self {
        let own_addresses = config.listen.iter().chain(&config.advertise);
        let own_scopes = own_addresses.filter_map(|address| Scope::from_ip(address.ip()));
        Self {
            configured: own_scopes.chain(config.allowed_scopes.iter().copied()).collect(),
            confirmed: stored & &reached,
            fallback: reached,
        }
    }

    /// Applies the scopes of the current seeds that have completed a handshake, and returns whether that changed
    /// anything. Wider scopes stay, so a name that resolves to a local node does not isolate this one.
    pub(super) fn confirm_scopes(&mut self, mut scopes: BTreeSet<Scope>) -> bool {
        let widest = scopes.last().copied();
        scopes.extend(self.confirmed.iter().filter(|scope| Some(**scope) > widest));
        std::mem::replace(&mut self.confirmed, scopes) != self.confirmed
    }

    pub(super) fn contains(&self, scope: Scope) -> bool {
        match self.configured.is_empty() && self.confirmed.is_empty() {
            true => self.fallback.contains(&scope),
            false => self.configured.contains(&scope) || self.confirmed.contains(&scope),
        }
    }
}
