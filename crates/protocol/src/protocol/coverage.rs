//! The calls of [`Protocol`] that measure how well the network holds history.

use std::collections::BTreeMap;
use std::ops::Range;

use cistern_code::certificates::HeightMask;

use super::Protocol;
use super::demand::PeerNeed;
use crate::durability::ChallengeProgress;
use crate::durability::coverage::CoverageSnapshot;
use crate::wire::message::Load;

impl Protocol {
    /// Starts an audit of the sealed `epoch`, or of a random one, as soon as the node fetches no history.
    pub fn request_audit(&mut self, epoch: Option<u64>) {
        self.coverage.request_audit(epoch);
        self.schedule.invalidate_needs();
    }

    /// What the latest audit shows of the sealed ones among `epochs`.
    pub fn take_coverage_snapshot(&self, epochs: Range<u64>) -> CoverageSnapshot {
        self.coverage.take_snapshot(&self.node, epochs)
    }

    /// Challenges the holders of `epochs`, whose raw bodies the driver has outside any store. Up to 32 share a visit.
    ///
    /// From then on the state machine fetches no headers or blocks. Each success gives a
    /// [`Job::MarkSaved`](crate::Job::MarkSaved). The other challenges repeat until the next call.
    pub fn challenge_archived_epochs(&mut self, epochs: Range<u64>) {
        self.saver.set_archived_epochs(epochs);
        self.schedule.invalidate_needs();
    }

    /// Bounds the download of a check of `epoch_count` epochs that releases no archive. If a whole droplet of each from each
    /// holder exceeds a budget, [`Self::challenge_archived_epochs`] asks for those only of a random subset.
    pub fn limit_archived_deliveries(&mut self, epoch_count: u64) {
        self.saver.limit_deliveries(epoch_count);
    }

    /// How far the challenge of the first archived or raw epoch that needs a proof has come.
    pub fn get_challenge_progress(&self) -> ChallengeProgress {
        self.saver.get_progress(&self.node, &self.peering, &self.fetcher)
    }

    /// Challenges the holders of the certificates of `heights`, by interval, after that of an archived epoch.
    pub fn challenge_archived_certificates(&mut self, heights: BTreeMap<u64, HeightMask>) {
        self.certificates.set_archived_heights(heights);
        self.schedule.invalidate_needs();
    }

    /// The first of those heights whose certificate is not known to be saved yet.
    pub fn find_unsaved_archived_certificate(&self) -> Option<u64> {
        self.certificates.find_unsaved_archived_height()
    }

    pub(super) fn run_challenge_pass(&mut self, epoch: u64) {
        self.schedule.request_review();
        self.poll_tour(false);
        self.certificates.poll(
            &self.node,
            &mut self.peering,
            &mut self.fetcher,
            &mut self.actions,
            std::iter::empty(),
            true,
        );
        let has_sockets = self.node.config.has_sockets_for_holders();
        let need = if has_sockets { PeerNeed::Checking { epoch } } else { PeerNeed::Visiting };
        self.demand.poll(
            &self.node,
            &mut self.peering,
            &self.fetcher,
            &mut self.actions,
            need,
            self.load.get_load() != Load::Idle,
        );
        self.peering.poll(self.node.now, &mut self.actions);
        self.apply_peer_changes();
    }
}
