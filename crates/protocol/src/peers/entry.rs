//! What a node knows about one address, and when it may dial that address again.

use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use serde::{Deserialize, Serialize};

use super::Random;
use super::holdings::Holdings;
use super::introductions::RequestBackoff;
use crate::address::Subnet;
use crate::wire::event::DialFailure;
use crate::wire::record::PeerRecord;

const FIRST_RETRY_DELAY: Duration = Duration::from_millis(100);
const FIRST_BAN_DELAY: Duration = Duration::from_secs(60);
const MAX_BAN_DOUBLING_COUNT: u8 = 5;
/// An address outlives its owner. This exceeds the longest delay, so a liar that returns keeps its count.
const BAN_COUNT_LIFETIME: Duration = Duration::from_secs(3600);

/// An urgent node retries at its highest rate for this many failures, which is about 100 s.
const FAST_RETRY_COUNT: u8 = 64;
/// A host whose handshakes have failed for this long is taken to be hung.
const MAX_CONGESTION_TIME: Duration = Duration::from_mins(10);
/// A reached host whose dials have timed out for this long is taken to have left, and not to be behind a partition.
const MAX_PARTITION_TIME: Duration = Duration::from_mins(10);

/// How the node learned an address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Source {
    /// The node dialed it and completed a handshake.
    Reached,
    /// The operator named it, and no handshake has completed yet.
    Seed,
    /// Its owner connected from the same IP address.
    Inbound,
    /// A peer in this subnet reported it.
    Gossip(Subnet),
}

impl Source {
    pub(super) fn is_gossip(self) -> bool {
        matches!(self, Self::Gossip(_))
    }
}

/// One address in the address book.
#[derive(Clone, Debug)]
pub(super) struct Entry {
    /// `None` if no node is known to advertise this address, as for a seed or a forwarded port.
    pub record: Option<Arc<PeerRecord>>,
    pub source: Source,
    /// Whether `record` came from its owner's connection, or its signature was checked.
    pub is_authentic: bool,
    /// The index in the response that reported it. Honest peers list confirmed records first.
    pub response_index: u16,
    /// Whether the node has dialed it, or been connected to its owner, since it started.
    pub is_attempted: bool,
    /// Consecutive dials that led to no handshake.
    pub failure_count: u8,
    /// How often a banned key was found here.
    pub ban_count: u8,
    /// That of the last outbound connection, so that an introducer cannot reset it by disconnecting.
    pub introduction_backoff: RequestBackoff,
    /// Those of the last connection to the owner of `record`, and when that was last active. They are not saved.
    pub last_holdings: Option<Box<(Holdings, Duration)>>,
    /// When the last connection to its owner was last active. It is not saved.
    pub reached_at: Option<Duration>,
    /// When that connection closed, if its peer was a witness that had not answered.
    pub silent_at: Option<Duration>,
    /// Whether that peer had the storage role. It is not saved.
    pub has_storage_role: bool,
    banned_at: Duration,
    pub failed_at: Duration,
    first_failed_at: Duration,
    failure_kind: DialFailure,
    jitter_percent: u8,
    /// No urgency shortens this delay.
    deferred_until: Duration,
}

impl Entry {
    pub(super) fn new(record: Option<Arc<PeerRecord>>, source: Source) -> Self {
        Self {
            record,
            source,
            is_authentic: !source.is_gossip(),
            response_index: 0,
            is_attempted: false,
            failure_count: 0,
            ban_count: 0,
            introduction_backoff: RequestBackoff::default(),
            last_holdings: None,
            reached_at: None,
            silent_at: None,
            has_storage_role: false,
            banned_at: Duration::ZERO,
            failed_at: Duration::ZERO,
            first_failed_at: Duration::ZERO,
            failure_kind: DialFailure::Rejected,
            jitter_percent: 100,
            deferred_until: Duration::ZERO,
        }
    }

    /// Whether its owner has declared on the last connection that it leaves the network.
    pub(super) fn is_leaving(&self) -> bool {
        self.last_holdings.as_ref().is_some_and(|last| last.0.is_leaving)
    }

    /// Returns `None` unless the latest dial failed.
    pub(super) fn get_last_failure(&self) -> Option<DialFailure> {
        (self.failure_count > 0).then_some(self.failure_kind)
    }

    /// Whether the latest dial ended in a handshake timeout, within `MAX_CONGESTION_TIME` of the first consecutive failure.
    pub(super) fn is_congested(&self) -> bool {
        self.get_last_failure() == Some(DialFailure::HandshakeTimeout)
            && self.failed_at - self.first_failed_at < MAX_CONGESTION_TIME
    }

    /// Whether a dial has once reached it, and dials began to time out within `MAX_PARTITION_TIME`.
    pub(super) fn may_be_partitioned(&self, now: Duration) -> bool {
        self.source == Source::Reached
            && self.get_last_failure() == Some(DialFailure::ConnectTimeout)
            && now < self.first_failed_at + MAX_PARTITION_TIME
    }

    pub(super) fn record_failure(&mut self, now: Duration, kind: DialFailure, random: &mut Random) {
        if self.failure_count == 0 {
            self.first_failed_at = now;
        }
        self.failure_count = self.failure_count.saturating_add(1);
        (self.failed_at, self.failure_kind) = (now, kind);
        self.jitter_percent = random.random_range(50..=100);
    }

    /// The delay doubles, because a liar can return to the same address with a new key.
    pub(super) fn record_ban(&mut self, now: Duration) {
        self.defer_dial(now + FIRST_BAN_DELAY * (1 << self.ban_count.min(MAX_BAN_DOUBLING_COUNT)));
        (self.ban_count, self.banned_at) = (self.ban_count.saturating_add(1), now);
    }

    pub(super) fn has_expired_ban(&self, now: Duration) -> bool {
        self.ban_count > 0 && now >= self.banned_at + BAN_COUNT_LIFETIME
    }

    /// Whether a connection was active, or a dial has failed, after `time`.
    pub(super) fn was_tried_since(&self, time: Duration) -> bool {
        self.reached_at.is_some_and(|reached_at| reached_at > time)
            || self.failure_count > 0 && self.failed_at > time
    }

    pub(super) fn defer_dial(&mut self, until: Duration) {
        self.deferred_until = self.deferred_until.max(until);
    }

    /// `is_urgent` lowers the limit of the exponential backoff, also for earlier failures.
    pub(super) fn get_next_dial_time(&self, is_urgent: bool) -> Duration {
        if self.failure_count == 0 {
            return self.deferred_until;
        }
        let max_delay_s = match (is_urgent, self.source.is_gossip()) {
            (true, false) if self.failure_count < FAST_RETRY_COUNT => 2,
            (true, _) => 20,
            (false, false) => 60,
            (false, true) => 600,
        };
        let delay =
            (FIRST_RETRY_DELAY * (1 << self.failure_count.min(16))).min(Duration::from_secs(max_delay_s));
        self.deferred_until.max(self.failed_at + delay * u32::from(self.jitter_percent) / 100)
    }

    /// A sort key: confirmed addresses first, with noise so that all nodes do not choose the same ones.
    pub(super) fn draw_rank(&self, random: &mut Random) -> u32 {
        const NOISE: u32 = 1 << 16;
        let base =
            if self.source.is_gossip() { NOISE + u32::from(self.response_index) * (NOISE / 32) } else { 0 };
        base + random.random_range(0..NOISE)
    }
}
