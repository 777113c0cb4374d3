//! A rebuild whose holders take turns on too few sockets. See `journal/bugs/connection_limit_stalls_drain.md`.

use std::collections::BTreeMap;

use crate::fetch::Peer;
use crate::wire::ids::PeerKey;

/// Far more holders than an epoch needs. Beyond it, all are forgotten.
const MAX_PEER_COUNT: usize = 4096;

#[derive(Debug, Default)]
pub(crate) struct HolderRotation {
    /// The epoch that holders which are not connected may complete.
    pub(crate) epoch: Option<u64>,
    /// The verified responses of each replaced peer. It is `None` unless a rebuild has too few sockets.
    verified_counts: Option<BTreeMap<PeerKey, u32>>,
}

impl HolderRotation {
    pub(crate) fn update(&mut self, is_limited: bool, epoch: Option<u64>) {
        self.epoch = epoch;
        let counts = self.verified_counts.take().filter(|counts| counts.len() <= MAX_PEER_COUNT);
        self.verified_counts = is_limited.then(|| counts.unwrap_or_default());
    }

    pub(crate) fn handle_left(&mut self, peer: &Peer) {
        if let Some(counts) = &mut self.verified_counts
            && !peer.is_on_probation()
            && !peer.is_suspect()
        {
            counts.insert(peer.info.key, peer.verified_count);
        }
    }

    /// A peer on probation is asked only for verifiable droplets, and one that returns has sent all of those.
    pub(crate) fn handle_joined(&mut self, peer: &mut Peer) {
        if let Some(count) = self.verified_counts.as_mut().and_then(|counts| counts.remove(&peer.info.key)) {
            peer.verified_count = count;
        }
    }
}
