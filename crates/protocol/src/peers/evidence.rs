//! Carries [`ForkEvidence`], at most once in each direction of a connection.

use rand::seq::IteratorRandom;

use super::{ForkEvidence, Peering, PeeringMessage, send_message};
use crate::address::Subnet;
use crate::wire::event::Actions;
use crate::wire::ids::ConnectionId;

/// Larger evidence does not fit in a message. The peer must request those headers.
const MAX_EVIDENCE_BYTES: usize = 64 << 10;
/// Bounds the received evidence that waits for header sync.
const MAX_WAITING_COUNT: usize = 32;

#[derive(Debug)]
pub(super) struct ReceivedEvidence {
    source: ConnectionId,
    subnet: Subnet,
    evidence: ForkEvidence,
}

impl Peering {
    /// Sets the evidence of this node's halt, which each later peer gets after its hello.
    pub(crate) fn set_own_evidence(&mut self, evidence: &ForkEvidence) {
        self.own_evidence = Some(evidence.clone());
    }

    pub(crate) fn send_own_evidence(&self, id: ConnectionId, actions: &mut Actions) {
        if let Some(evidence) = &self.own_evidence {
            self.send_evidence(id, evidence, actions);
        }
    }

    pub(crate) fn send_evidence(&self, id: ConnectionId, evidence: &ForkEvidence, actions: &mut Actions) {
        if evidence.payload.len() <= MAX_EVIDENCE_BYTES
            && self.connections.get(id).is_some_and(|connection| connection.accepts_fork_evidence)
        {
            send_message(actions, id, PeeringMessage::ForkEvidence(Box::new(evidence.clone())));
        }
    }

    /// Whether the peer has sent evidence, and thus says that it has halted or bans this node.
    pub(crate) fn is_peer_halted(&self, id: ConnectionId) -> bool {
        self.connections.get(id).is_some_and(|connection| connection.has_sent_fork_evidence)
    }

    /// Whether [`Self::take_received_evidence`] would return evidence.
    pub(crate) fn has_received_evidence(&self, is_due: impl Fn(u64) -> bool) -> bool {
        self.received_evidence.iter().any(|entry| is_due(entry.evidence.first_height))
    }

    /// Returns the oldest unverified evidence whose first height `is_due` accepts. Its sender may have left.
    pub(crate) fn take_received_evidence(
        &mut self,
        is_due: impl Fn(u64) -> bool,
    ) -> Option<(ConnectionId, ForkEvidence)> {
        let index = self.received_evidence.iter().position(|entry| is_due(entry.evidence.first_height))?;
        self.received_evidence.remove(index).map(|entry| (entry.source, entry.evidence))
    }

    /// A full queue loses a random entry of the subnets that have the most, so a sender displaces its own evidence first.
    pub(super) fn handle_fork_evidence(&mut self, id: ConnectionId, evidence: ForkEvidence) {
        let Some(connection) = self.connections.get_mut(id) else { return };
        if std::mem::replace(&mut connection.has_sent_fork_evidence, true) {
            return;
        }
        let queue = &mut self.received_evidence;
        queue.push_back(ReceivedEvidence { source: id, subnet: connection.info.subnet, evidence });
        if queue.len() > MAX_WAITING_COUNT {
            let count_entries = |subnet| queue.iter().filter(|entry| entry.subnet == subnet).count();
            let counts = Vec::from_iter(queue.iter().map(|entry| count_entries(entry.subnet)));
            let max_count = counts.iter().max();
            let indices = (0..counts.len()).filter(|&index| counts.get(index) == max_count);
            queue.remove(indices.choose(&mut self.random).expect("the queue is not empty"));
        }
    }
}
