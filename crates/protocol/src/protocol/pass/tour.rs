//! One tour of the known addresses serves challenges, audits, repairs, certificates and the draw of clocks. See
//! `journal/holder-visits.md`.

use crate::peers::VisitState;
use crate::protocol::Protocol;
use crate::protocol::demand::PeerNeed;

impl Protocol {
    /// Polls the challenges, and then the tour if they or the audit are due.
    pub(in crate::protocol) fn poll_tour(&mut self, is_tick: bool) {
        let Self { node, peering, fetcher, actions, saver, coverage, certificates, .. } = self;
        let now = node.get_time();
        if !(saver.poll(node, peering, fetcher, actions, coverage.is_auditing_periodically())
            || is_tick && coverage.is_visit_review_due(now))
        {
            return;
        }
        let needs = [
            coverage.review_visits(node, peering, fetcher),
            certificates.review_visits(node, fetcher),
            self.readiness.review_visits(node.now),
        ];
        let needs = || needs.iter().flatten();
        let Some(since) =
            needs().map(|needs| needs.since).chain(saver.is_active().then_some(Default::default())).max()
        else {
            return if peering.is_touring() {
                peering.end_tour(now, actions)
            };
        };
        peering.request_tour(now, since);
        peering.set_extra_socket_count(needs().map(|needs| needs.extra_socket_count).max().unwrap_or(0));
        if self.peer_need == PeerNeed::Visiting {
            peering.adopt_surplus(now);
        }
        // Other work raises the outbound target, and must keep its connections.
        let needs_dials = !self.peer_need.has_large_target() && needs().any(|needs| needs.needs_dials);
        if !needs_dials && !saver.needs_visits() {
            return;
        }
        let states = saver.list_visit_states(node, peering, fetcher);
        let get_state = |connection| {
            let state = states.get(&connection).copied().unwrap_or(VisitState::Awaited);
            needs().map(|needs| needs.get_state(connection)).fold(state, VisitState::max)
        };
        let progress = peering.poll_tour(now, get_state, actions);
        saver.record_visits(peering, fetcher, &progress);
        coverage.record_visits(node, peering, fetcher, &progress);
        certificates.record_visits(node, peering, fetcher, &progress);
    }
}
