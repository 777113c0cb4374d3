//! Telling peers what this node holds. New blocks spread this way: announce, then fetch.

use std::time::Duration;

use rand::seq::SliceRandom;
use rangemap::RangeSet;

use crate::context::Context;
use crate::ids::ConnectionId;
use crate::message::{Announcement, Control, MAX_ANNOUNCED_RANGES};
use crate::transfer::Peer;

/// The peers told at once. The others get the then latest state in later rounds, so a node with hundreds
/// of connections sends a bounded number of announcements however fast its holdings change.
const PEERS_PER_ROUND: usize = 24;
/// The pause that each announcement adds before the next round.
const PAUSE_PER_ANNOUNCEMENT: Duration = Duration::from_millis(4);

#[derive(Debug, Default)]
pub(crate) struct Announcer {
    current: Announcement,
    version: u64,
    /// The last version that changed more than the tip and the raw bodies.
    slice_version: u64,
    is_round_due: bool,
    next_round_at: Duration,
}

impl Announcer {
    /// Takes the local holdings after they may have changed.
    pub(crate) fn refresh(&mut self, context: &Context) {
        let inventory = context.local.get_inventory();
        let next = Announcement {
            clock_unix_ms: 0,
            tip: context.local.get_tip(),
            slice: context.slice,
            slice_epochs: limit_ranges(&inventory.slice_epochs),
            raw_heights: limit_ranges(&inventory.raw_heights),
        };
        if next == self.current {
            return;
        }
        self.version += 1;
        let has_pruned = next.raw_heights.first().map(|heights| heights.start)
            != self.current.raw_heights.first().map(|heights| heights.start);
        if has_pruned || next.slice != self.current.slice || next.slice_epochs != self.current.slice_epochs {
            self.slice_version = self.version;
        }
        self.current = next;
        self.is_round_due = true;
    }

    /// Schedules a round if a peer that was skipped now lacks something.
    pub(crate) fn handle_announcement(&mut self, peer: &Peer) {
        self.is_round_due |= self.is_outdated(peer);
    }

    pub(crate) fn send_announcement(&self, context: &mut Context, connection: ConnectionId) {
        if let Some(peer) = context.peers.get_mut(connection) {
            peer.announced_version = self.version;
            let announcement = Announcement { clock_unix_ms: context.now.unix_ms, ..self.current.clone() };
            context.actions.send_control(connection, Control::Announce(Box::new(announcement)));
        }
    }

    /// Whether `peer` has an old announcement, and the current one offers it anything new.
    fn is_outdated(&self, peer: &Peer) -> bool {
        let lacks_header = || self.current.tip.is_some_and(|tip| tip.height >= peer.get_next_height());
        let lacks_body = || {
            let last_heights = self.current.raw_heights.last();
            last_heights.is_some_and(|heights| peer.announcement.raw_heights.gaps(heights).next().is_some())
        };
        peer.announced_version < self.version
            && (peer.announced_version < self.slice_version || lacks_header() || lacks_body())
    }

    pub(crate) fn get_next_timeout(&self) -> Option<Duration> {
        self.is_round_due.then_some(self.next_round_at)
    }

    pub(crate) fn poll(&mut self, context: &mut Context) {
        if !self.is_round_due || context.get_time() < self.next_round_at {
            return;
        }
        let mut outdated: Vec<(u64, ConnectionId)> = (context.peers.iter())
            .filter(|(_, peer)| self.is_outdated(peer))
            .map(|(connection, peer)| (peer.announced_version, connection))
            .collect();
        self.is_round_due = outdated.len() > PEERS_PER_ROUND;
        outdated.shuffle(&mut context.rng);
        outdated.sort_by_key(|(version, _)| *version);
        outdated.truncate(PEERS_PER_ROUND);
        self.next_round_at = context.get_time() + PAUSE_PER_ANNOUNCEMENT * outdated.len() as u32;
        outdated.into_iter().for_each(|(_, connection)| self.send_announcement(context, connection));
    }
}

/// The first ranges of `set` and its last one, which holds the newest blocks.
fn limit_ranges(set: &RangeSet<u64>) -> RangeSet<u64> {
    set.iter().take(MAX_ANNOUNCED_RANGES - 1).chain(set.last()).cloned().collect()
}
