//! One tour of the known addresses serves the challenges and the audit. See `journal/holder-visits.md`.

use crate::peers::VisitState;
use crate::protocol::Protocol;
use crate::protocol::demand::PeerNeed;

impl Protocol {
    /// Polls the challenges, and then the tour if they or the audit are due.
    pub(in crate::protocol) fn poll_tour(&mut self, is_tick: bool) {
        let Self { node, peering, fetcher, actions, saver, coverage, .. } = self;
        let has_polled_saver = saver.poll(node, peering, fetcher, actions);
        if !(has_polled_saver && (saver.is_active() || peering.is_touring())
            || is_tick && coverage.is_visit_review_due(node.get_time()))
        {
            return;
        }
        let audit = coverage.review_visits(node, peering, fetcher);
        if !saver.is_active() && audit.is_none() {
            return peering.end_tour(node.get_time(), actions);
        }
        // Other work raises the outbound target, and must keep its connections.
        let is_only_auditing = audit.is_some() && self.peer_need == PeerNeed::Auditing;
        peering.set_extra_socket_count(audit.as_ref().map_or(0, |audit| audit.socket_count));
        if is_only_auditing {
            peering.adopt_surplus(node.get_time());
        }
        let is_audit_dialing = is_only_auditing && audit.as_ref().is_some_and(|audit| audit.needs_dials);
        if !is_audit_dialing && !saver.needs_visits() {
            return;
        }
        let sampled_connections = saver.list_sampled_connections(peering, fetcher);
        let get_state = |connection| {
            let audit_state = audit.as_ref().map_or(VisitState::Finished, |audit| {
                audit.states.get(&connection).copied().unwrap_or(VisitState::Awaited)
            });
            let is_sampled = sampled_connections.contains(&connection);
            audit_state.max(if is_sampled { VisitState::Finished } else { VisitState::Awaited })
        };
        let progress = peering.poll_tour(node.get_time(), get_state, actions);
        saver.record_visits(peering, fetcher, &progress);
        coverage.record_visits(node, peering, fetcher, &progress);
    }
}
