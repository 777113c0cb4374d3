//! Which visits the fetches of shards still need. See `journal/holder-visits.md`.

use std::time::Duration;

use cistern_code::certificates::get_interval;
use rangemap::RangeSet;

use super::fetch::ShardFetch;
use super::proof::Witness;
use super::{MAX_BACKGROUND_COUNT, Purpose, Shards};
use crate::fetch::Peer;
use crate::peers::{EXTRA_SOCKET_COUNT, Peering, TourProgress, VisitNeeds, VisitState};
use crate::state::config::Role;
use crate::state::fetcher::Fetcher;
use crate::state::holders::{MAX_CHALLENGE_DURATION, create_branch_filter};
use crate::state::node::NodeState;
use crate::wire::event::Actions;
use crate::wire::ids::ConnectionId;

/// One tour serves `MAX_BACKGROUND_COUNT` intervals, and a raw window has about 17. Only a join or an import leaves more
/// than this many, for which standing connections cost fewer handshakes.
const MAX_TOURED_INTERVAL_COUNT: u64 = 8 * MAX_BACKGROUND_COUNT as u64;
/// A count of holders visits at most this many peers for each slice that saves an epoch.
const VISITS_PER_SAVED_SLICE: usize = 4;
/// The visits that a fetch keeps open for its fallback to raw certificates.
const MAX_RAW_HOLDER_COUNT: usize = 16;
const EVALUATION_INTERVAL: Duration = Duration::from_secs(1);

impl Shards {
    pub(in crate::history::certificates) fn is_fetching(&self) -> bool {
        !self.fetches.is_empty()
    }

    /// Whether the same peers must be asked many times: for many intervals, until their certificates agree after a
    /// failed proof, for the first proof after an import or a join, which an audit accompanies, or for a drain.
    pub(in crate::history::certificates) fn has_backlog(&self, node: &NodeState) -> bool {
        if !node.config.has_sockets_for_holders() {
            return false;
        }
        if self.is_pruning && self.needs_standing_proof(node) || !self.drained_intervals.is_empty() {
            return true;
        }
        let count_intervals =
            |intervals: &RangeSet<u64>| intervals.iter().map(|run| run.end - run.start).sum::<u64>();
        let local = &node.local.certificates;
        let missing_count = match local.first_missing_height.filter(|_| node.config.role != Role::Reader) {
            Some(_) => get_interval(node.local.get_next_height())
                .saturating_sub(count_intervals(&local.held_intervals)),
            None => 0,
        };
        missing_count
            + count_intervals(&local.excess_intervals)
            + count_intervals(&self.copier.checked_intervals)
            > MAX_TOURED_INTERVAL_COUNT
    }

    pub(in crate::history::certificates) fn add_visit_needs(
        &self,
        node: &NodeState,
        fetcher: &Fetcher,
        needs: &mut VisitNeeds,
    ) {
        for fetch in &self.fetches {
            let responses = &fetch.responses;
            let needs_rotation = match fetch.purpose.counts_holders() {
                true => may_visit_further(node, fetch),
                false => fetch.lacks_awaited_peers(),
            };
            needs.needs_dials |= !fetch.is_decoding && (needs_rotation || !fetch.purpose.counts_holders());
            needs.since = needs.since.max(fetch.started_at);
            let mut raw_holders = Vec::new();
            // A proof takes the sockets of a challenge, and any witness supplies its raw certificates.
            if fetch.purpose != Purpose::Prune {
                needs.extra_socket_count = EXTRA_SOCKET_COUNT;
                raw_holders
                    .extend(responses.list_raw_holders(|heights| heights.overlaps(fetch.needed_heights)));
                raw_holders.retain(|&connection| fetcher.peers.get(connection).is_some());
                raw_holders.truncate(MAX_RAW_HOLDER_COUNT);
            }
            for (connection, _) in fetcher.peers.iter().filter(|(_, peer)| peer.info.is_outbound) {
                let state = match responses.has_response(connection) {
                    _ if fetch.is_awaited(connection) || raw_holders.contains(&connection) => {
                        VisitState::Held
                    }
                    true if needs_rotation || fetch.purpose.counts_holders() => VisitState::Finished,
                    // The next interval of the stream needs the same holders.
                    true => VisitState::Held,
                    false => VisitState::Awaited,
                };
                let entry = needs.states.entry(connection).or_insert(state);
                *entry = state.max(*entry);
            }
        }
    }

    /// Keeps a witness whose connection closes in the total of the proofs that have asked it, and a silent one in that of
    /// their retries too. Its substitutes would else make a majority of those that answer. A closed inbound
    /// connection is no witness, so liars gain nothing by dialing in turn.
    pub(in crate::history::certificates) fn record_departure(
        &mut self,
        node: &NodeState,
        peering: &mut Peering,
        fetcher: &Fetcher,
        connection: ConnectionId,
        peer: &Peer,
    ) {
        let describe_witness = |peering: &Peering, interval| {
            let may_be_abandoned = create_branch_filter(node, fetcher)(peer);
            Witness::from_peer(node, peering, interval, connection, peer, may_be_abandoned)
        };
        let is_silent = (peer.is_suspect() || !peer.is_idle())
            && self
                .find_fetched_interval(node)
                .is_some_and(|interval| describe_witness(peering, interval).is_some());
        if is_silent {
            peering.record_silent_witness(node.now, peer.info.key, peer.info.address);
        }
        for fetch in self.fetches.iter_mut().filter(|fetch| fetch.purpose.permits_deletion()) {
            if (is_silent || fetch.has_asked(connection))
                && let Some(witness) = describe_witness(peering, fetch.interval)
            {
                fetch.responses.add_visited_witness(node.get_time(), witness);
            }
        }
    }

    /// Keeps the draw of witnesses while a proof is due, and evaluates the proofs again as its dials end.
    pub(super) fn review_witnesses(
        &mut self,
        node: &NodeState,
        peering: &mut Peering,
        actions: &mut Actions,
    ) {
        if self.find_prunable_interval(node).is_none()
            && !self.fetches.iter().any(|fetch| fetch.purpose.permits_deletion())
        {
            return;
        }
        peering.await_quorum(node.now, actions);
        if node.get_time() >= self.next_evaluation_at {
            self.next_evaluation_at = node.get_time() + EVALUATION_INTERVAL;
            self.fetches.iter_mut().for_each(|fetch| fetch.has_changed |= fetch.purpose.permits_deletion());
        }
    }

    pub(in crate::history::certificates) fn record_visits(
        &mut self,
        node: &NodeState,
        peering: &Peering,
        fetcher: &Fetcher,
        progress: &TourProgress,
    ) {
        let may_be_abandoned = create_branch_filter(node, fetcher);
        for fetch in &mut self.fetches {
            // A proof that has missed some holders must fail, since only the next one asks them again.
            let is_advancing =
                progress.is_advancing && !(progress.is_retrying && fetch.purpose.permits_deletion());
            if is_advancing && fetch.purpose.counts_holders() && may_visit_further(node, fetch) {
                fetch.restart_timeout(node.get_time());
            }
            for (connection, peer) in fetcher.peers.iter_listed(&progress.closed_connections) {
                fetch.responses.record_visit(
                    node,
                    peering,
                    fetch.interval,
                    connection,
                    peer,
                    may_be_abandoned(peer),
                );
            }
        }
    }
}

fn may_visit_further(node: &NodeState, fetch: &ShardFetch) -> bool {
    fetch.responses.count_visits() < VISITS_PER_SAVED_SLICE * node.config.coding.min_saved_slices as usize
        && node.get_time() < fetch.started_at + MAX_CHALLENGE_DURATION
}
