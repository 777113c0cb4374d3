//! A tour of all known addresses, with a bounded number of short connections. See `journal/holder-visits.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use rustc_hash::FxHashSet;

use super::Peering;
use super::connections::Connection;
use super::selection::{find_candidates, rank_candidates};
use crate::wire::event::Actions;
use crate::wire::ids::{ConnectionId, PeerKey};

/// The visits in progress, other than slow ones.
const VISIT_WINDOW_COUNT: usize = 32;
/// A tour fills the outbound sockets up to this many. It leaves four of 64 for the other dials.
const MAX_SOCKET_COUNT: usize = 60;
/// The sockets that an audit or a read may open beside those of a following node.
pub(crate) const EXTRA_SOCKET_COUNT: usize = 64;
const REPEAT_INTERVAL: Duration = Duration::from_mins(10);
/// Of those further sockets, it leaves this many for the dials to inbound holders.
const DIAL_BACK_SOCKET_COUNT: usize = 12;
/// A visit is slow after this many delays of a slow dial, and may be closed after that many.
const SLOW_VISIT_FACTOR: u32 = 2;
const VISIT_TIMEOUT_FACTOR: u32 = 5;

#[derive(Debug, Default)]
pub(super) struct Tour {
    pub is_active: bool,
    /// The start of each visit whose dial or connection may be open.
    pub visits: BTreeMap<SocketAddr, Duration>,
    /// The addresses that have had their visit. A dial that failed or was refused is none.
    visited: FxHashSet<SocketAddr>,
    /// The sockets that audits and reads add to those of a following node.
    pub extra_socket_count: usize,
    started_at: Duration,
    /// Whether every address that has never failed has had its visit.
    is_exhausted: bool,
}

/// What one user needs of the tour.
#[derive(Debug)]
pub(crate) struct VisitNeeds {
    pub states: BTreeMap<ConnectionId, VisitState>,
    /// The state of all other connections.
    pub default_state: VisitState,
    pub extra_socket_count: usize,
    pub needs_dials: bool,
    /// A visit before this time is of no use, and is repeated once the other addresses have had theirs.
    pub since: Duration,
}

impl VisitNeeds {
    /// The needs of a search without an end, which needs only announcements, and repeats its visits every `REPEAT_INTERVAL`.
    pub(crate) fn new_search(now: Duration, needs_dials: bool) -> Self {
        Self {
            states: BTreeMap::new(),
            default_state: VisitState::Finished,
            extra_socket_count: 0,
            needs_dials,
            since: Duration::from_secs(now.as_secs() - now.as_secs() % REPEAT_INTERVAL.as_secs()),
        }
    }

    pub(crate) fn get_state(&self, connection: ConnectionId) -> VisitState {
        self.states.get(&connection).copied().unwrap_or(self.default_state)
    }
}

/// What the users of a tour need of a visit whose peer has announced its holdings. The greatest one applies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum VisitState {
    /// It may be closed.
    Finished,
    /// It may be closed after its timeout.
    Awaited,
    /// It stays open, and leaves the window.
    Held,
}

/// The result of [`Peering::poll_tour`].
#[derive(Debug, Default)]
pub(crate) struct TourProgress {
    /// Whether a visit is in progress and not slow, or an address that has never failed waits for one.
    pub is_advancing: bool,
    /// Whether such an address has no socket.
    pub is_waiting_for_socket: bool,
    /// Whether no such address is left, so that only failed ones are dialed again. Dead ones keep that up for minutes.
    pub is_retrying: bool,
    /// The visits that have just ended.
    pub closed_connections: Vec<ConnectionId>,
}

impl Peering {
    /// Makes every address due for a visit. The open ones start anew.
    pub(crate) fn start_tour(&mut self, now: Duration) {
        self.tour.visited.clear();
        (self.tour.started_at, self.tour.is_exhausted) = (now, false);
        self.tour.visits.values_mut().for_each(|started_at| *started_at = now);
        if !std::mem::replace(&mut self.tour.is_active, true) {
            self.exchange.restart(now);
        }
    }

    /// Starts a tour unless one has started at or after `since`. An unfinished one continues, since its other users would
    /// else never reach its last addresses.
    pub(crate) fn request_tour(&mut self, now: Duration, since: Duration) {
        if !self.tour.is_active || self.tour.is_exhausted && self.tour.started_at < since {
            self.start_tour(now);
        }
    }

    /// Makes the owners of `keys` due for a further visit of the current tour.
    pub(crate) fn repeat_visits(&mut self, keys: &BTreeSet<PeerKey>) {
        let get_key = |address| Some(self.book.get(address)?.record.as_ref()?.key);
        self.tour.visited.retain(|&address| get_key(address).is_none_or(|key| !keys.contains(&key)));
    }

    pub(crate) fn is_touring(&self) -> bool {
        self.tour.is_active
    }

    pub(crate) fn set_extra_socket_count(&mut self, count: usize) {
        self.tour.extra_socket_count = count;
    }

    /// Closes the visits, except those that the outbound target has room for. Those of audits and reads are trimmed later,
    /// since a fetch or a further read may follow.
    pub(crate) fn end_tour(&mut self, now: Duration, actions: &mut Actions) {
        if std::mem::take(&mut self.tour).extra_socket_count > 0 {
            self.connections.iter_mut().for_each(|(_, connection)| connection.is_visit = false);
        }
        for id in Vec::from_iter(self.iter_visits().map(|(id, _)| id)) {
            self.end_visit(now, id, actions);
        }
    }

    /// Makes visits of the connections that would be trimmed, such as those of a finished rebuild.
    pub(crate) fn adopt_surplus(&mut self, now: Duration) {
        if now < self.maintenance.retain_until {
            return;
        }
        for id in self.connections.select_surplus(now, self.get_target_count()) {
            let Some(connection) = self.connections.get_mut(id) else { continue };
            connection.is_visit = true;
            self.tour.visits.insert(connection.info.address, now);
        }
    }

    /// Dials further addresses in the dialer's order, which no source of addresses controls. A visit stays open until
    /// its socket is needed, and `get_state` allows that or it has timed out. A small network thus stays connected.
    pub(crate) fn poll_tour(
        &mut self,
        now: Duration,
        get_state: impl Fn(ConnectionId) -> VisitState,
        actions: &mut Actions,
    ) -> TourProgress {
        let connections = BTreeMap::from_iter(self.iter_visits().map(|(id, visit)| (visit.info.address, id)));
        self.tour.visits.retain(|address, _| {
            connections.contains_key(address) || self.dialer.pending.contains_key(address)
        });
        let (slow_delay, mut prompt_count, mut closable) = (self.get_slow_dial_delay(), 0, Vec::new());
        for (address, &started_at) in &self.tour.visits {
            let id = connections.get(address).copied();
            let is_announced =
                |&id: &ConnectionId| self.connections.get(id).is_some_and(|visit| visit.holdings.is_some());
            let state = id.filter(is_announced).map_or(VisitState::Awaited, &get_state);
            if state == VisitState::Held {
                continue;
            }
            if state == VisitState::Finished || now >= started_at + VISIT_TIMEOUT_FACTOR * slow_delay {
                closable.extend(id.map(|id| (started_at, id, *address)));
            } else {
                prompt_count += usize::from(now < started_at + SLOW_VISIT_FACTOR * slow_delay);
            }
        }
        if prompt_count >= VISIT_WINDOW_COUNT {
            return TourProgress {
                is_advancing: true,
                is_retrying: self.tour.is_exhausted,
                ..TourProgress::default()
            };
        }
        let usage = self.get_usage();
        // An audit must not count a holder as lost because of one failed dial.
        let is_urgent = self.tour.extra_socket_count > 0;
        let mut candidates =
            find_candidates(now, &self.book, &usage, is_urgent, usize::MAX, &mut self.random);
        let due = &mut candidates.due;
        due.retain(|(address, _)| !self.tour.visited.contains(address));
        let has_fresh_address = due.iter().any(|(_, entry)| entry.failure_count == 0);
        self.tour.is_exhausted = !has_fresh_address;
        due.retain(|(_, entry)| entry.failure_count == 0 || !has_fresh_address);
        let mut progress = TourProgress {
            is_advancing: has_fresh_address || prompt_count > 0,
            is_retrying: !has_fresh_address,
            ..TourProgress::default()
        };
        let population = self.measure_population(now, &candidates);
        if candidates.due.is_empty() {
            self.draw_inbound_peers(now, population);
            return progress;
        }
        let addresses = rank_candidates(&candidates, usage, &mut self.random);
        closable.sort_unstable();
        let mut closable = closable.into_iter();
        for address in addresses.into_iter().take(VISIT_WINDOW_COUNT - prompt_count) {
            if !self.has_socket_for_visit(now)
                && let Some((_, id, visited_address)) = closable.next()
            {
                self.tour.visited.insert(visited_address);
                self.end_visit(now, id, actions);
                progress.closed_connections.push(id);
            }
            if !self.has_socket_for_visit(now) {
                progress.is_waiting_for_socket = has_fresh_address;
            } else if self.book.authenticate(address) {
                self.tour.visits.insert(address, now);
                self.start_dial(now, address, actions);
            }
        }
        self.draw_inbound_peers(now, population);
        progress
    }

    /// A node with many connections for other work still gets a full window.
    fn has_socket_for_visit(&self, now: Duration) -> bool {
        let free_count = self.count_free_descriptors();
        let socket_count =
            self.config.max_outbound_count.saturating_sub(free_count) + self.count_introduced_sockets(now);
        let other_count = socket_count.saturating_sub(self.tour.visits.len());
        let max_count =
            MAX_SOCKET_COUNT + self.tour.extra_socket_count.saturating_sub(DIAL_BACK_SOCKET_COUNT);
        free_count > 0
            && (socket_count < max_count || self.tour.visits.len() < get_min_visit_count(other_count))
    }

    fn end_visit(&mut self, now: Duration, id: ConnectionId, actions: &mut Actions) {
        let Some(visit) = self.connections.get_mut(id) else { return };
        visit.is_visit = false;
        self.tour.visits.remove(&visit.info.address);
        if self.get_outbound_count() > self.get_target_count() {
            self.close_connection(now, id, "has been visited", actions);
        }
    }

    pub(super) fn iter_visits(&self) -> impl Iterator<Item = (ConnectionId, &Connection)> {
        self.connections.iter().filter(|(_, connection)| connection.is_visit)
    }
}

/// The visits that may be open beside `other_count` outbound sockets, even if they exceed `MAX_SOCKET_COUNT`.
fn get_min_visit_count(other_count: usize) -> usize {
    if other_count < MAX_SOCKET_COUNT { 1 } else { VISIT_WINDOW_COUNT }
}
