//! What a driver does before it exits.

use super::Protocol;
use crate::state::forks;
use crate::wire::job::Job;
use crate::wire::peering_message::ForkEvidence;

impl Protocol {
    /// Sends the local branch to the peers that may be on another one, after the node has halted on a fork.
    pub fn send_fork_evidence(&mut self, evidence: &ForkEvidence) {
        forks::send_evidence(&mut self.peering, &self.fetcher, &mut self.actions, evidence);
    }

    /// Whether a peer on another certified branch is connected. It is disconnected once it says that it has halted.
    pub fn has_conflicting_peer(&self) -> bool {
        self.fetcher.peers.iter().any(|(_, peer)| peer.is_conflicting())
    }

    /// Returns the job that saves the latest changes of the address book, if there are any.
    pub fn take_unsaved_address_book(&mut self) -> Option<Job> {
        self.peering.take_unsaved_book()
    }
}
