//! How many further sockets the node may open. A home router tracks each as a flow, and some fail at 150.

use std::time::Duration;

use super::Peering;

/// The sockets that a following node opens, dials included.
const FOLLOWER_SOCKET_COUNT: usize = 64;
/// A larger outbound target is that of a join or a check.
const MAX_FOLLOWER_TARGET_COUNT: usize = 32;
/// The sockets beyond the outbound target that introduced peers leave for dials.
const RESERVED_DIAL_COUNT: usize = 4;

impl Peering {
    /// The dials that the configured limit allows.
    pub(super) fn count_free_descriptors(&self) -> usize {
        self.config.max_outbound_count.saturating_sub(self.get_outbound_count() + self.count_attempts())
    }

    /// Like [`Self::count_free_descriptors`], for the dials that no read or search has asked for.
    pub(super) fn count_free_sockets(&self, now: Duration) -> usize {
        if self.demand.is_joiner || self.get_target_count() > MAX_FOLLOWER_TARGET_COUNT {
            return self.count_free_descriptors();
        }
        // Further outbound connections are those of reads.
        let visit_count = self.iter_visits().filter(|(_, visit)| visit.is_joined).count();
        let outbound_count =
            visit_count + (self.get_outbound_count() - visit_count).min(MAX_FOLLOWER_TARGET_COUNT);
        let used_count = outbound_count + self.count_attempts() + self.count_introduced_sockets(now);
        (FOLLOWER_SOCKET_COUNT + self.tour.extra_socket_count)
            .saturating_sub(used_count)
            .min(self.count_free_descriptors())
    }

    /// The bound on introduced peers, attempts included. They take inbound slots.
    pub(super) fn get_introduced_limit(&self) -> usize {
        let slot_count = self.config.max_inbound_count - self.config.max_inbound_count / 8;
        if self.demand.is_joiner {
            return slot_count;
        }
        let outbound_count = (self.get_target_count() + RESERVED_DIAL_COUNT)
            .max(self.get_outbound_count() + self.count_attempts())
            .min(MAX_FOLLOWER_TARGET_COUNT + RESERVED_DIAL_COUNT);
        slot_count.min(FOLLOWER_SOCKET_COUNT - outbound_count)
    }

    /// The attempts that the node may start for introductions.
    pub(super) fn count_free_introduced_slots(&self, now: Duration) -> usize {
        self.get_introduced_limit().saturating_sub(self.count_introduced_sockets(now))
    }

    pub(super) fn count_introduced_sockets(&self, now: Duration) -> usize {
        self.connections.iter().filter(|(_, connection)| connection.introducer.is_some()).count()
            + self.introductions.count_pending_attempts(now)
    }
}
