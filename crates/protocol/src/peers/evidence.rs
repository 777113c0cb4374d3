//! Carries [`ForkEvidence`], at most once in each direction of a connection.

use super::{ForkEvidence, Peering, PeeringMessage, send_message};
use crate::wire::event::Actions;
use crate::wire::ids::ConnectionId;

/// Larger evidence does not fit in a message. The peer must request those headers.
const MAX_EVIDENCE_BYTES: usize = 64 << 10;
/// Bounds the received evidence that waits for header sync. The highest is dropped first.
const MAX_WAITING_COUNT: usize = 16;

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

    /// Returns unverified evidence that starts at or below `next_height`. Its sender may have left.
    pub(crate) fn take_received_evidence(
        &mut self,
        next_height: u64,
    ) -> Option<(ConnectionId, ForkEvidence)> {
        self.received_evidence.pop_front_if(|(_, evidence)| evidence.first_height <= next_height)
    }

    pub(super) fn handle_fork_evidence(&mut self, id: ConnectionId, evidence: ForkEvidence) {
        if let Some(connection) = self.connections.get_mut(id)
            && !std::mem::replace(&mut connection.has_sent_fork_evidence, true)
        {
            let index =
                self.received_evidence.partition_point(|entry| entry.1.first_height <= evidence.first_height);
            self.received_evidence.insert(index, (id, evidence));
            self.received_evidence.truncate(MAX_WAITING_COUNT);
        }
    }
}
