//! Telling peers what this node holds. New blocks spread this way: announce, then fetch.
//!
//! Each node subscribes to a few of its peers, which announce every change at once. The others announce at a
//! low rate, so the traffic for a block does not grow with the hundreds of connections of a rebuild.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use cistern_code::statement::StatementIndex;
use rand::RngExt;
use rand::seq::IteratorRandom;
use rangemap::RangeSet;

use super::header_hold::HeaderHold;
use super::range_pages::RangePages;
use crate::fetch::Peer;
use crate::peers::DRAIN_CAPABILITY;
use crate::peers::Peering;
use crate::state::fetcher::Fetcher;
use crate::state::node::NodeState;
use crate::wire::event::Actions;
use crate::wire::ids::ConnectionId;
use crate::wire::manifest_keys::{KeyClaims, PageClaim};
use crate::wire::message::{ARCHIVE_SLICE, Announcement, Control, JoinState, Load, MAX_ANNOUNCED_RANGES};
use crate::wire::peering_message::{
    MANIFEST_KEYS_CAPABILITY, PAGE_CLAIMS_CAPABILITY, RAW_WINDOW_CAPABILITY, SLICE_INTRODUCTIONS_CAPABILITY,
};

/// With a third of peers lying, all of this many are liars for one node in 500,000.
const SUBSCRIPTION_COUNT: usize = 12;
/// A follower whose sources keep up has at most this many headers past its gapless bodies.
const USUAL_LAG_BLOCK_COUNT: u64 = 2;
/// The subscriptions of a lagging follower, since only those offer pieces, and how many it adds or replaces for each header.
const LAGGING_SUBSCRIPTION_COUNT: usize = 36;
const LAGGING_CHANGE_COUNT: usize = 12;
/// The peers that last supplied a header stay subscribed, whatever load others claim.
const PROTECTED_SUBSCRIPTION_COUNT: usize = 4;
/// The peers told at once. The others get the then latest state in later rounds, which bounds the rate of
/// announcements however fast the holdings change.
const PEERS_PER_ROUND: usize = 24;
/// The pause that each announcement adds before the next round.
const PAUSE_PER_ANNOUNCEMENT: Duration = Duration::from_millis(4);

/// The announcement that one peer was last sent.
#[derive(Debug)]
struct SentAnnouncement {
    version: u64,
    sent_at: Duration,
    certificate_weight: u64,
    /// The peer's entry in the queue.
    queue_key: Option<QueueKey>,
}

/// The order of announcements: subscribers first, then the peers that have waited longest, and otherwise at random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct QueueKey {
    /// Zero for a subscriber or an alarm.
    due_at: Duration,
    sent_at: Duration,
    order: u32,
    connection: ConnectionId,
}

#[derive(Debug, Default)]
pub(crate) struct Announcer {
    current: Announcement,
    version: u64,
    /// The last version that did more than add headers and raw bodies.
    slice_version: u64,
    /// The last version that changed the load to `Serving`.
    serving_version: u64,
    key_claims: KeyClaims,
    /// The last version that changed `key_claims`.
    key_version: u64,
    /// The statements that `page_claims` are of.
    statements: Arc<StatementIndex>,
    page_claims: Vec<PageClaim>,
    /// The last version that changed `page_claims`.
    page_claim_version: u64,
    /// The last version that reported a false manifest. Every peer is told at once, since a node may have no subscriber.
    alarm_version: u64,
    window_heights: RangeSet<u64>,
    /// The last version that changed `window_heights`.
    window_version: u64,
    has_window: bool,
    first_raw_height: Option<u64>,
    pages: RangePages,
    /// The epochs whose slice is not announced yet.
    withheld_epochs: RangeSet<u64>,
    /// The raw epochs that are marked saved, and have lost their holders since.
    lost_epochs: RangeSet<u64>,
    sent: BTreeMap<ConnectionId, SentAnnouncement>,
    /// The peers that this node has subscribed to; the one that last supplied a header comes last.
    subscriptions: VecDeque<ConnectionId>,
    /// Whether the node followed the tip with more than the usual lag at the last header, and had a loaded peer.
    is_lagging: bool,
    /// The peers that lack something of `queued_version`.
    queue: BTreeSet<QueueKey>,
    queued_version: u64,
    round_at: Option<Duration>,
    paused_until: Duration,
    pub(crate) header_hold: HeaderHold,
    next_clock_report_at: Duration,
    has_joined: bool,
}

impl Announcer {
    pub(crate) fn new(node: &NodeState) -> Self {
        let mut announcer = Self::default();
        announcer.refresh(node);
        announcer
    }

    /// Takes the local holdings after they may have changed.
    pub(crate) fn refresh(&mut self, node: &NodeState) {
        let inventory = node.local.get_inventory();
        let join_state = if node.is_provisional() {
            JoinState::Provisional
        } else if inventory.manifest_epochs.is_empty() {
            JoinState::Unknown
        } else if self.has_joined && !(inventory.spare_epoch_count == Some(0) && has_copied_slice(node)) {
            JoinState::Joined
        } else {
            JoinState::Joining
        };
        let mut window_heights = node.list_window_heights(&self.lost_epochs);
        let unsaved_heights = inventory.raw_heights.iter().flat_map(|heights| window_heights.gaps(heights));
        let mut next = Announcement {
            tip: node.local.get_tip(),
            slice: node.slice,
            slice_epochs: inventory.slice_epochs.clone(),
            raw_heights: unsaved_heights.collect(),
            manifest_epochs: inventory.get_validator_manifest_epochs(),
            repair_epochs: merge_excess_ranges(&inventory.repair_epochs),
            certificate_weight: node.local.certificates.get_announced_weight(),
            load: self.current.load,
            join_state,
            ..Announcement::default()
        };
        let disputed_copy =
            inventory.disputed_epoch.filter(|epoch| inventory.key_copy_epochs.contains(epoch));
        self.withheld_epochs.iter().for_each(|epochs| next.slice_epochs.remove(epochs.clone()));
        disputed_copy.into_iter().for_each(|epoch| next.slice_epochs.remove(epoch..epoch + 1));
        if !inventory.archived_epochs.is_empty() {
            (next.slice, next.slice_epochs) = (ARCHIVE_SLICE, inventory.archived_epochs.clone());
        }
        let mut key_claims =
            KeyClaims::new(inventory, node.local.certificates.status.copied_certificate_count > 0);
        let is_new_page = self.pages.limit_sets(
            node,
            [
                &mut next.slice_epochs,
                &mut next.raw_heights,
                &mut next.manifest_epochs,
                &mut window_heights,
                &mut key_claims.manifest_epochs,
            ],
        );
        let previous_statements = std::mem::replace(&mut self.statements, inventory.statements.clone());
        let page_claims = (!Arc::ptr_eq(&previous_statements, &self.statements))
            .then(|| PageClaim::list_claims(&self.statements))
            .filter(|claims| *claims != self.page_claims);
        if next == self.current
            && key_claims == self.key_claims
            && window_heights == self.window_heights
            && page_claims.is_none()
        {
            return;
        }
        self.version += 1;
        if key_claims.reports != self.key_claims.reports {
            self.alarm_version = self.version;
        }
        if window_heights != self.window_heights {
            (self.window_heights, self.window_version) = (window_heights, self.version);
        }
        if let Some(claims) = page_claims {
            (self.page_claims, self.page_claim_version) = (claims, self.version);
        }
        if key_claims != self.key_claims || self.page_claim_version == self.version {
            (self.key_claims, self.key_version, self.slice_version) =
                (key_claims, self.version, self.version);
        }
        let first_raw_height = inventory.raw_heights.first().map(|heights| heights.start);
        let has_pruned = std::mem::replace(&mut self.first_raw_height, first_raw_height) != first_raw_height
            || std::mem::replace(&mut self.has_window, !self.window_heights.is_empty()) != self.has_window;
        if has_pruned
            || is_new_page
            || next.manifest_epochs != self.current.manifest_epochs
            || next.repair_epochs != self.current.repair_epochs
            || next.join_state != self.current.join_state
            || next.slice != self.current.slice
            || next.slice_epochs != self.current.slice_epochs
        {
            self.slice_version = self.version;
        }
        let block_interval = Duration::from_millis(node.config.block_interval_ms);
        self.header_hold.record_change(node.get_time(), block_interval, (&self.current, &next));
        self.current = next;
        self.schedule_round(node.get_time());
    }

    /// Takes a change of the certificates alone. It waits for a review, so that a new header's certificate is announced
    /// with that header.
    pub(crate) fn refresh_certificates(&mut self, node: &NodeState) {
        if self.has_outdated_weight(node) {
            self.refresh(node);
        }
    }

    pub(crate) fn has_outdated_weight(&self, node: &NodeState) -> bool {
        self.current.certificate_weight != node.local.certificates.get_announced_weight()
    }

    pub(crate) fn set_lost_epochs(&mut self, node: &NodeState, epochs: &RangeSet<u64>) {
        if self.lost_epochs != *epochs {
            self.lost_epochs.clone_from(epochs);
            self.refresh(node);
        }
    }

    /// Returns whether a [`refresh`](Self::refresh) is due.
    pub(crate) fn set_withheld_epochs(&mut self, epochs: RangeSet<u64>) -> bool {
        std::mem::replace(&mut self.withheld_epochs, epochs) != self.withheld_epochs
    }

    pub(crate) fn end_join(&mut self, node: &NodeState) {
        self.has_joined = true;
        self.refresh(node);
    }

    pub(crate) fn set_load(&mut self, node: &NodeState, load: Load) {
        if std::mem::replace(&mut self.current.load, load) != load {
            self.refresh_certificates(node);
            self.version += 1;
            self.slice_version = self.version;
            if load == Load::Serving {
                self.serving_version = self.version;
            }
            self.schedule_round(node.get_time());
        }
    }

    pub(crate) fn handle_joined(
        &mut self,
        node: &NodeState,
        peering: &Peering,
        fetcher: &Fetcher,
        actions: &mut Actions,
        connection: ConnectionId,
    ) {
        // An outdated weight would deny a certificate that was just posted.
        self.refresh_certificates(node);
        if self.subscriptions.len() < SUBSCRIPTION_COUNT {
            self.subscriptions.push_back(connection);
        }
        self.send_announcement(node, peering, actions, connection);
        if fetcher.peers.get(connection).is_some_and(|peer| peer.info.is_introduced) {
            self.subscribe_to_best_peer(node, peering, fetcher, actions);
        }
    }

    pub(crate) fn handle_left(
        &mut self,
        node: &NodeState,
        peering: &Peering,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
        connection: ConnectionId,
    ) {
        self.unqueue_peer(connection);
        self.sent.remove(&connection);
        if self.remove_subscription(connection) {
            let others = self.sent.keys().filter(|other| !self.subscriptions.contains(other));
            if let Some(&replacement) = others.choose(&mut fetcher.rng) {
                self.subscriptions.push_back(replacement);
                self.send_announcement(node, peering, actions, replacement);
            }
        }
    }

    /// Subscribes to the peer that supplied the newest header, which replaces subscriptions to peers that withhold
    /// blocks. It also subscribes to a peer with a better rank, and to several while the node lags.
    pub(crate) fn handle_new_header(
        &mut self,
        node: &NodeState,
        peering: &Peering,
        fetcher: &Fetcher,
        actions: &mut Actions,
        source: ConnectionId,
    ) {
        self.is_lagging = self.current.load != Load::Syncing
            && node.local.get_first_missing_height() + USUAL_LAG_BLOCK_COUNT < node.local.get_next_height()
            && fetcher.peers.iter().any(|(_, peer)| peer.announcement.load == Load::Serving);
        if self.sent.contains_key(&source) && self.may_subscribe(fetcher, source) {
            self.add_subscription(node, peering, fetcher, actions, source);
        }
        self.remove_excess_subscription(node, peering, fetcher, actions);
        for _ in 0..if self.is_lagging { LAGGING_CHANGE_COUNT } else { 1 } {
            self.subscribe_to_best_peer(node, peering, fetcher, actions);
        }
    }

    /// A lagging node needs pieces, and a peer that is far behind forwards none.
    fn may_subscribe(&self, fetcher: &Fetcher, connection: ConnectionId) -> bool {
        !(self.is_lagging && fetcher.peers.get(connection).is_some_and(Peer::is_syncing))
    }

    fn get_subscription_limit(&self) -> usize {
        if self.is_lagging { LAGGING_SUBSCRIPTION_COUNT } else { SUBSCRIPTION_COUNT }
    }

    /// At the limit, that peer replaces the worst subscription if it has a better rank.
    fn subscribe_to_best_peer(
        &mut self,
        node: &NodeState,
        peering: &Peering,
        fetcher: &Fetcher,
        actions: &mut Actions,
    ) {
        let others = (self.sent.keys().copied())
            .filter(|&other| !self.subscriptions.contains(&other) && self.may_subscribe(fetcher, other));
        let Some(best) = others.min_by_key(|&other| self.rank_publisher(fetcher, other)) else { return };
        if self.subscriptions.len() >= self.get_subscription_limit() {
            let worst = self.find_worst_subscription(fetcher);
            let is_worse =
                |&worst: &_| self.rank_publisher(fetcher, best) < self.rank_publisher(fetcher, worst);
            let Some(worst) = worst.filter(is_worse) else { return };
            self.remove_subscription(worst);
            self.send_announcement(node, peering, actions, worst);
        }
        self.subscriptions.push_front(best);
        self.send_announcement(node, peering, actions, best);
    }

    /// Orders peers by their use as a source of new blocks, best first. Few nodes compete for an introduced peer's uplink.
    ///
    /// A lagging node goes by verified bytes instead of the claimed load. Among loaded peers, most that claim `Idle` lie or are too slow for history.
    fn rank_publisher(&self, fetcher: &Fetcher, connection: ConnectionId) -> Option<impl Ord + use<>> {
        let peer = fetcher.peers.get(connection)?;
        let (supplied_bytes, load) =
            if self.is_lagging { (peer.supplied_bytes, Load::Idle) } else { (0, peer.announcement.load) };
        Some((peer.is_suspect(), peer.is_syncing(), Reverse(supplied_bytes), load, !peer.info.is_introduced))
    }

    fn find_worst_subscription(&self, fetcher: &Fetcher) -> Option<ConnectionId> {
        let replaceable = self.subscriptions.iter().copied().rev().skip(PROTECTED_SUBSCRIPTION_COUNT);
        replaceable.max_by_key(|&connection| self.rank_publisher(fetcher, connection))
    }

    fn add_subscription(
        &mut self,
        node: &NodeState,
        peering: &Peering,
        fetcher: &Fetcher,
        actions: &mut Actions,
        source: ConnectionId,
    ) {
        let was_subscribed = self.remove_subscription(source);
        self.subscriptions.push_back(source);
        if !was_subscribed {
            self.send_announcement(node, peering, actions, source);
        }
        self.remove_excess_subscription(node, peering, fetcher, actions);
    }

    fn remove_excess_subscription(
        &mut self,
        node: &NodeState,
        peering: &Peering,
        fetcher: &Fetcher,
        actions: &mut Actions,
    ) {
        if self.subscriptions.len() > self.get_subscription_limit()
            && let Some(replaced) = self.find_worst_subscription(fetcher)
        {
            self.remove_subscription(replaced);
            self.send_announcement(node, peering, actions, replaced);
        }
    }

    fn remove_subscription(&mut self, connection: ConnectionId) -> bool {
        let position = self.subscriptions.iter().position(|subscribed| *subscribed == connection);
        position.and_then(|position| self.subscriptions.remove(position)).is_some()
    }

    /// Schedules a round if the peer has subscribed, or now lacks something.
    pub(crate) fn handle_announcement(
        &mut self,
        node: &NodeState,
        peering: &Peering,
        fetcher: &mut Fetcher,
        connection: ConnectionId,
    ) {
        if let Some(due_at) = self.queue_peer(node, peering, fetcher, connection) {
            self.schedule_round(if due_at.is_zero() { due_at } else { due_at + get_batch_delay(node) });
        }
    }

    /// Updates the entry of `connection` in the queue, and returns its due time.
    fn queue_peer(
        &mut self,
        node: &NodeState,
        peering: &Peering,
        fetcher: &mut Fetcher,
        connection: ConnectionId,
    ) -> Option<Duration> {
        let due_at = self.get_due_time(node, peering, fetcher, connection);
        if self.sent.get(&connection)?.queue_key.map(|key| key.due_at) != due_at {
            self.unqueue_peer(connection);
            let sent = self.sent.get_mut(&connection)?;
            let key =
                QueueKey { due_at: due_at?, sent_at: sent.sent_at, order: fetcher.rng.random(), connection };
            self.queue.insert(*sent.queue_key.insert(key));
        }
        due_at
    }

    fn unqueue_peer(&mut self, connection: ConnectionId) {
        if let Some(key) = self.sent.get_mut(&connection).and_then(|sent| sent.queue_key.take()) {
            self.queue.remove(&key);
        }
    }

    pub(crate) fn send_announcement(
        &mut self,
        node: &NodeState,
        peering: &Peering,
        actions: &mut Actions,
        connection: ConnectionId,
    ) {
        if self.sent.get(&connection).map_or(0, |sent| sent.version) < self.page_claim_version
            && peering.has_capability(connection, PAGE_CLAIMS_CAPABILITY)
        {
            for claim in &self.page_claims {
                actions.send_control(connection, Control::PageClaim(Box::new(claim.clone())));
            }
        }
        if self.sent.get(&connection).map_or(0, |sent| sent.version) < self.key_version
            && peering.has_capability(connection, MANIFEST_KEYS_CAPABILITY)
        {
            actions.send_control(connection, Control::KeyClaims(Box::new(self.key_claims.clone())));
        }
        if self.sent.get(&connection).map_or(0, |sent| sent.version) < self.window_version
            && peering.has_capability(connection, RAW_WINDOW_CAPABILITY)
            && !peering.is_upload_paused()
        {
            actions.send_control(connection, Control::RawWindow(self.window_heights.clone()));
        }
        let (sent_at, certificate_weight) = (node.get_time(), self.current.certificate_weight);
        self.unqueue_peer(connection);
        self.sent.insert(
            connection,
            SentAnnouncement { version: self.version, sent_at, certificate_weight, queue_key: None },
        );
        let mut announcement = Announcement {
            clock_unix_ms: node.now.unix_ms,
            is_subscribed: self.subscriptions.contains(&connection),
            ..self.current.clone()
        };
        // An earlier release counts every announced slice toward "saved".
        if announcement.join_state == JoinState::Provisional
            && !peering.has_capability(connection, SLICE_INTRODUCTIONS_CAPABILITY)
        {
            announcement.join_state = JoinState::Joining;
            announcement.slice_epochs.clear();
            announcement.repair_epochs.clear();
        }
        if peering.is_upload_paused() {
            announcement.withdraw_offers();
        }
        actions.send_control(connection, Control::Announce(Box::new(announcement)));
    }

    /// When to tell a peer, if the current announcement offers it anything that its last one did not. A leaving peer
    /// waits for every change.
    fn get_due_time(
        &self,
        node: &NodeState,
        peering: &Peering,
        fetcher: &Fetcher,
        connection: ConnectionId,
    ) -> Option<Duration> {
        let sent = self.sent.get(&connection).filter(|sent| sent.version < self.version)?;
        let (peer, timing) = (fetcher.peers.get(connection)?, node.config.get_timing());
        let has_news = sent.version < self.slice_version
            || peering.has_capability(connection, DRAIN_CAPABILITY)
            || sent.version < self.window_version && peer.is_syncing()
            || self.has_blocks_for(peer)
            || self.has_other_certificates_for(peer, sent);
        let delay = has_news.then(|| timing.get_holdings_report_interval())?;
        // A joiner hedges and dials less once it knows that the uplinks are full.
        let is_urgent = peer.announcement.is_subscribed
            || sent.version < self.alarm_version
            || sent.version < self.serving_version && peer.is_syncing();
        Some(if is_urgent { Duration::ZERO } else { sent.sent_at + delay })
    }

    fn has_blocks_for(&self, peer: &Peer) -> bool {
        let last_heights = self.current.raw_heights.last();
        self.current.tip.is_some_and(|tip| tip.height >= peer.get_next_height())
            || self.current.certificate_weight > peer.announcement.certificate_weight
            || last_heights
                .is_some_and(|heights| peer.announcement.raw_heights.gaps(heights).next().is_some())
    }

    /// A lower weight may be of other certificates, and only its change voids the index that `peer` has of this node.
    fn has_other_certificates_for(&self, peer: &Peer, sent: &SentAnnouncement) -> bool {
        ![sent.certificate_weight, peer.announcement.certificate_weight]
            .contains(&self.current.certificate_weight)
            && self.current.load != Load::Syncing
            && self.current.tip.is_some_and(|tip| tip.height + 1 == peer.get_next_height())
    }

    fn schedule_round(&mut self, time: Duration) {
        self.round_at = Some(self.round_at.map_or(time, |round_at| round_at.min(time)));
    }

    pub(crate) fn get_next_timeout(&self) -> Option<Duration> {
        self.round_at.map(|round_at| round_at.max(self.paused_until).max(self.header_hold.held_until))
    }

    /// Repeats the announcement to the peers that have had none recently, since they need this node's clock.
    fn report_clock(&mut self, node: &NodeState, peering: &Peering, actions: &mut Actions) {
        let (now, interval) = (node.get_time(), node.config.get_timing().get_clock_report_interval());
        if now >= self.next_clock_report_at {
            self.next_clock_report_at = now + interval / 4;
            let due = self.sent.iter().filter(|(_, sent)| now >= sent.sent_at + interval);
            for connection in Vec::from_iter(due.map(|(&connection, _)| connection)) {
                self.send_announcement(node, peering, actions, connection);
            }
        }
    }

    pub(crate) fn poll(
        &mut self,
        node: &NodeState,
        peering: &Peering,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
    ) {
        let now = node.get_time();
        if self.pages.is_next_page_due(now) {
            self.refresh(node);
        }
        self.report_clock(node, peering, actions);
        if self.get_next_timeout().is_none_or(|timeout| now < timeout) {
            return;
        }
        if std::mem::replace(&mut self.queued_version, self.version) != self.version {
            for connection in Vec::from_iter(self.sent.keys().copied()) {
                self.queue_peer(node, peering, fetcher, connection);
            }
        }
        let mut sent_count = 0;
        while sent_count < PEERS_PER_ROUND
            && let Some(key) = self.queue.first().filter(|key| key.due_at <= now)
        {
            self.send_announcement(node, peering, actions, key.connection);
            sent_count += 1;
        }
        let get_round_time =
            |key: &QueueKey| if key.due_at <= now { now } else { key.due_at + get_batch_delay(node) };
        self.round_at = self.queue.first().map(get_round_time);
        self.paused_until = now + PAUSE_PER_ANNOUNCEMENT * sent_count as u32;
    }
}

/// Announcements to peers that have not subscribed are sent together, at most this much late.
fn get_batch_delay(node: &NodeState) -> Duration {
    node.config.get_timing().get_holdings_report_interval() / 8
}

/// Whether the node holds a slice of an epoch whose bodies it has never had.
fn has_copied_slice(node: &NodeState) -> bool {
    let (inventory, raw_epochs) = (node.local.get_inventory(), node.local.get_complete_raw_epochs());
    let mut unverified_epochs =
        inventory.slice_epochs.iter().flat_map(|epochs| inventory.verified_epochs.gaps(epochs));
    unverified_epochs.any(|epochs| raw_epochs.gaps(&epochs).next().is_some())
}

/// A superset of `set` in which the ranges beyond the limit are one.
fn merge_excess_ranges(set: &RangeSet<u64>) -> RangeSet<u64> {
    let excess = set.iter().nth(MAX_ANNOUNCED_RANGES - 1).zip(set.last());
    let merged = excess.map(|(first, last)| first.start..last.end);
    set.iter().take(MAX_ANNOUNCED_RANGES - 1).cloned().chain(merged).collect()
}
