//! The model of each connected peer as a source of data: its speed, its backlog and its trust window.

use std::collections::VecDeque;
use std::net::IpAddr;
use std::time::Duration;

use rangemap::RangeSet;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::common_prefix::CommonPrefix;
use super::speed::{Speed, SpeedEstimate, compute_quantile};
use crate::address::ClientGroup;
use crate::peers::PeerInfo;
use crate::wire::ids::ConnectionId;
use crate::wire::manifest_keys::{KeyClaims, PageClaim};
use crate::wire::message::{Announcement, JoinState, Load, MAX_OUTSTANDING_REQUESTS, Request, Tip};
use crate::wire::piece::{PieceMask, PieceOffers};

/// The unverified responses that each verified one adds to a peer's trust window.
const TRUST_GAIN: f64 = 2.0;
/// A peer on probation that has supplied the tip this often may have a second request, so that data gets a turn.
const MIN_TIP_RESPONSE_COUNT: u8 = 3;
/// The verified responses that cancel one failure, or one lie from the peer's address.
const RESPONSES_PER_FAILURE: u32 = 4;
/// The delay after a first refusal. It doubles with each further one.
const REFUSAL_BACKOFF: Duration = Duration::from_millis(100);
const MAX_BACKOFF_EXPONENT: u32 = 8;
/// An idle peer loses its service time and half of its failures after this long plus several of its latencies.
/// Both may stem from an overload that has ended, and they prevent the requests that would correct them.
const RECORD_LIFETIME_S: f64 = 5.0;
const RECORD_LIFETIME_LATENCIES: f64 = 8.0;
/// How many former peers stay known, so that a lie found after its sender left is still attributed.
const MAX_DEPARTED_COUNT: usize = 1024;
/// The addresses whose connections have timed out stay known for this long, up to this number of timeouts.
const TIMEOUT_RECORD_LIFETIME: Duration = Duration::from_mins(10);
const MAX_TIMEOUT_RECORD_COUNT: usize = 1024;
/// The weight that the connections of one address group share in statistics over peers.
const GROUP_WEIGHT: u64 = 1 << 20;
/// One address group cannot set the median of this many.
const MIN_MEASURED_GROUP_COUNT: usize = 3;
/// New keys at addresses that have lied are a last resort while their false bytes exceed one part in this many verified bytes.
const VERIFIED_BYTES_PER_LIE_BYTE: u64 = 400;

/// The comparison of a peer's claimed tip with the local chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ForkCheck {
    Idle {
        matched_tip: Option<Tip>,
        retry_at: Duration,
    },
    Comparing,
    /// A header must be requested, from this time on.
    Due(Duration),
    /// The header at this height is under way.
    Requested(u64),
    /// A connection is asked for one response only, so that false claims cannot occupy the verifier.
    Answered,
    /// The peer is on a certified fork, so its data differs without being a lie.
    Conflicting,
}

/// The search for the height at which a peer's branch leaves the local chain. It shows whether a fork descends from the pin.
#[derive(Clone, Copy, Debug)]
pub(crate) struct BranchSearch {
    /// The peer's headers below this height are the local ones, or need no request.
    pub(crate) start_height: u64,
    /// The parent of the peer's header at this height is not the local one.
    pub(crate) end_height: u64,
    /// The height to request next.
    pub(crate) probe_height: u64,
}

#[derive(Debug)]
pub(crate) struct Peer {
    pub(crate) info: PeerInfo,
    /// Whether the peer exits by design. It serves like any other, but its slice and shards save nothing.
    pub(crate) is_temporary: bool,
    /// Whether it copies slices without their bodies, so that its lack of those says nothing about the network.
    pub(crate) has_storage_role: bool,
    /// Whether it proves its droplets, and pools those of a rebuild.
    pub(crate) has_pool_capability: bool,
    pub(crate) group: ClientGroup,
    pub(crate) connected_at: Duration,
    /// The size of its verified responses.
    pub(crate) supplied_bytes: u64,
    /// Its share of [`GROUP_WEIGHT`].
    weight: u64,
    pub(crate) announcement: Announcement,
    /// The heights of its last [`RawWindow`](crate::Control::RawWindow).
    pub(crate) window_heights: RangeSet<u64>,
    /// The `raw_heights` of its announcement outside its window.
    pub(crate) unsaved_heights: RangeSet<u64>,
    pub(crate) piece_offers: PieceOffers,
    pub(crate) key_claims: KeyClaims,
    /// Each with the offset of the first page that this node may lack.
    pub(crate) page_claims: Vec<(PageClaim, usize)>,
    /// Whether it has declared a copied shard or claimed a signed bundle root, also of a key that this node lacks.
    pub(crate) may_have_shard_copy: bool,
    pub(crate) fork_check: ForkCheck,
    /// While this exists, the peer gets no other request.
    pub(crate) branch_search: Option<BranchSearch>,
    /// Unused unless `fork_check` is `Conflicting`.
    pub(crate) common_prefix: CommonPrefix,
    /// The deadline and the reason of a ban that waits for the fork check. The peer gets no other request.
    pub(crate) pending_ban: Option<(Duration, String)>,
    pub(super) estimate: SpeedEstimate,
    /// `estimate`, with the median peer's values for what is not measured.
    pub(crate) speed: Speed,
    /// Whether `speed` counts as at least [`Speed::INITIAL`] until the next response, so that it is measured again.
    pub(super) is_probed: bool,
    /// Proven lies from the peer's address before it connected. Honest nodes may share that address.
    address_lie_count: u32,
    /// Whether an earlier connection of its address timed out before it had supplied data.
    pub(crate) has_address_timed_out: bool,
    /// The requests that have no response yet.
    pub(super) outstanding_count: u32,
    pub(super) outstanding_bytes: u64,
    /// When the last of them is expected to end.
    pub(super) free_at_s: f64,
    /// When the peer could have started on the first of them.
    pub(super) service_start_s: f64,
    /// The later of `service_start_s` and the arrival of the last byte.
    pub(super) silence_start_s: f64,
    pub(crate) last_latency_s: f64,
    pub(super) has_overdue_request: bool,
    /// Whether one of its requests [is expired](super::PendingRequest::is_expired). New ones would wait behind it.
    pub(crate) has_expired_request: bool,
    /// Responses that wait for verification.
    unverified_count: u32,
    pub(crate) verified_count: u32,
    /// The responses in which it has supplied a few new headers.
    pub(crate) tip_response_count: u8,
    /// Recent false claims and overdue requests. They lower the peer's rank and never earn a ban.
    failure_count: u32,
    /// `Busy` refusals since the last data.
    pub(crate) busy_count: u32,
    retry_at: Duration,
}

impl Peer {
    pub(crate) fn get_suspicion(&self) -> u32 {
        self.failure_count + self.count_address_lies()
    }

    /// The lies from the peer's address that its own verified responses do not outweigh yet.
    pub(crate) fn count_address_lies(&self) -> u32 {
        self.address_lie_count.saturating_sub(self.verified_count / RESPONSES_PER_FAILURE)
    }

    pub(crate) fn is_suspect(&self) -> bool {
        self.get_suspicion() > 0
    }

    pub(crate) fn is_on_probation(&self) -> bool {
        self.verified_count == 0
    }

    pub(crate) fn has_slice(&self, epoch: u64) -> bool {
        self.announcement.slice_epochs.contains(&epoch)
    }

    /// Whether the peer claims a slice of `epoch` that may count toward "saved".
    pub(crate) fn has_durable_slice(&self, epoch: u64) -> bool {
        self.has_slice(epoch) && !self.is_temporary && !self.is_provisional()
    }

    /// Whether the peer has declared that only manifest keys may vouch for its slice of `epoch`.
    pub(crate) fn may_have_key_copy(&self, epoch: u64) -> bool {
        self.key_claims.copied_epoch_end > epoch
    }

    /// Whether the peer may still discard its slices.
    pub(crate) fn is_provisional(&self) -> bool {
        self.announcement.join_state == JoinState::Provisional
    }

    pub(crate) fn is_syncing(&self) -> bool {
        self.announcement.load == Load::Syncing
    }

    /// The pieces of the body at `height` that the peer claims to hold. All bits are set for a whole body.
    pub(crate) fn get_pieces(&self, height: u64) -> PieceMask {
        if self.announcement.raw_heights.contains(&height) {
            PieceMask::MAX
        } else if height < self.get_shared_end() {
            self.piece_offers.get(height)
        } else {
            0
        }
    }

    /// Like [`Announcement::offers_response`], and also for pieces.
    pub(crate) fn offers_response(&self, request: &Request) -> bool {
        match *request {
            Request::Headers { ref heights } if self.is_conflicting() => {
                heights.end <= self.get_next_height()
            }
            Request::BodyPiece { height, index } => self.get_pieces(height) >> index & 1 == 1,
            Request::Statement(ref request) => {
                self.key_claims.offers_statement(request)
                    || self.page_claims.iter().any(|(claim, _)| claim.offers_statement(request))
            }
            Request::SliceHashes { epoch } => self.key_claims.manifest_epochs.contains(&epoch),
            _ => self.announcement.offers_response(request),
        }
    }

    /// The height after the tip that the peer claims, or after the headers that it can supply from another branch.
    pub(crate) fn get_next_height(&self) -> u64 {
        let next_height = self.announcement.tip.map_or(0, |tip| tip.height.saturating_add(1));
        if self.is_conflicting() { next_height.min(self.common_prefix.get_header_end()) } else { next_height }
    }

    /// Whether the peer's branch may differ from the local one, and its header has not decided that yet.
    pub(crate) fn is_comparing_branch(&self) -> bool {
        matches!(self.fork_check, ForkCheck::Comparing | ForkCheck::Due(_) | ForkCheck::Requested(_))
    }

    /// Whether this node has dialed the peer, and it announces slices that it keeps.
    pub(crate) fn is_dialed_holder(&self) -> bool {
        self.info.is_outbound && !self.is_temporary && !self.announcement.slice_epochs.is_empty()
    }

    pub(crate) fn is_conflicting(&self) -> bool {
        self.fork_check == ForkCheck::Conflicting
    }

    /// The peer's data below this height concerns the local chain.
    pub(crate) fn get_shared_end(&self) -> u64 {
        if self.is_conflicting() { self.common_prefix.get_usable_end() } else { u64::MAX }
    }

    /// Whether the peer has neither an overdue request nor a pending retry time.
    pub(crate) fn is_responsive(&self, now: Duration) -> bool {
        !self.has_overdue_request && self.retry_at <= now
    }

    /// The expected time from now to the end of a new request.
    pub(crate) fn estimate_finish_s(&self, now: Duration, byte_count: u64) -> f64 {
        self.get_backlog_s(now) + self.speed.get_latency_s(byte_count)
    }

    pub(crate) fn can_take_request(&self, now: Duration) -> bool {
        self.is_responsive(now) && self.has_trust_capacity(0)
    }

    /// How long a new request would wait at the peer for this node's earlier ones.
    pub(crate) fn get_backlog_s(&self, now: Duration) -> f64 {
        (self.free_at_s - now.as_secs_f64() - self.speed.round_trip_s).max(0.0)
    }

    /// Whether the trust window, which bounds what a liar can waste, admits another request.
    /// `retained_count` is the number of its droplets that wait in decoders for other symbols.
    pub(crate) fn has_trust_capacity(&self, retained_count: u32) -> bool {
        let unverified_count = self.outstanding_count + self.unverified_count + retained_count;
        let min_count = f64::from(self.tip_response_count >= MIN_TIP_RESPONSE_COUNT);
        f64::from(unverified_count) <= (TRUST_GAIN * f64::from(self.verified_count)).max(min_count)
            && self.has_credit()
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.outstanding_count + self.unverified_count == 0
    }

    /// When the last response ended, or else the connection opened. `None` unless the peer is idle.
    pub(crate) fn get_idle_start(&self) -> Option<Duration> {
        self.is_idle().then(|| self.connected_at.max(Duration::from_secs_f64(self.service_start_s)))
    }

    /// Whether the peer would queue another request.
    pub(crate) fn has_credit(&self) -> bool {
        self.outstanding_count < MAX_OUTSTANDING_REQUESTS
            && self.pending_ban.is_none()
            && self.branch_search.is_none()
            && self.get_shared_end() > 0
    }

    /// Counts a response against the trust window until [`Peer::end_verification`].
    pub(crate) fn start_verification(&mut self) {
        self.unverified_count += 1;
    }

    pub(crate) fn end_verification(&mut self) {
        self.unverified_count -= 1;
    }

    pub(crate) fn record_verified_response(&mut self) {
        self.verified_count = self.verified_count.saturating_add(1);
        if self.verified_count % RESPONSES_PER_FAILURE == 1 {
            self.failure_count = self.failure_count.saturating_sub(1);
        }
    }

    pub(crate) fn record_failure(&mut self, now: Duration) {
        self.retry_at = self.retry_at.max(now + compute_backoff(self.failure_count));
        self.failure_count = (self.failure_count + 1).min(MAX_BACKOFF_EXPONENT);
    }

    pub(super) fn record_busy(&mut self, now: Duration, retry_after: Duration) {
        let delay = retry_after.clamp(compute_backoff(self.busy_count), compute_backoff(u32::MAX));
        self.retry_at = self.retry_at.max(now + delay);
        self.busy_count += 1;
    }

    fn expire_record(&mut self, now_s: f64) {
        let lifetime_s = RECORD_LIFETIME_S + RECORD_LIFETIME_LATENCIES * self.last_latency_s;
        if self.outstanding_count == 0
            && now_s >= self.silence_start_s.max(self.retry_at.as_secs_f64()) + lifetime_s
        {
            self.estimate.clear_service_time();
            self.failure_count /= 2;
            self.silence_start_s = now_s;
        }
    }
}

fn compute_backoff(exponent: u32) -> Duration {
    REFUSAL_BACKOFF * (1 << exponent.min(MAX_BACKOFF_EXPONENT))
}

#[derive(Debug)]
pub(crate) struct Peers {
    connected: FxHashMap<ConnectionId, Peer>,
    /// Each with its [`KeyClaims::copied_epoch_end`] and [`Peer::may_have_shard_copy`].
    departed: VecDeque<(ConnectionId, PeerInfo, u64, bool)>,
    /// The times and the addresses of [`Self::record_timeout`], earliest first.
    timeouts: VecDeque<(Duration, IpAddr)>,
    /// The median speed of the connected peers, in which each address group has the same weight.
    pub(crate) typical: Speed,
    /// The speed that a quarter of them exceed.
    pub(crate) fast: Speed,
    /// `typical`, but no slower than [`Speed::INITIAL`] while one address group could set it.
    pub(super) corroborated: Speed,
    /// The size of all verified responses.
    pub(crate) verified_bytes: u64,
    /// That of the false and the missing responses from addresses that had lied or timed out before.
    repeated_lie_bytes: u64,
    /// Whether several address groups have been measured.
    pub(super) is_corroborated: bool,
}

impl Default for Peers {
    fn default() -> Self {
        Self {
            connected: FxHashMap::default(),
            departed: VecDeque::new(),
            timeouts: VecDeque::new(),
            typical: Speed::INITIAL,
            fast: Speed::INITIAL,
            corroborated: Speed::INITIAL,
            verified_bytes: 0,
            repeated_lie_bytes: 0,
            is_corroborated: false,
        }
    }
}

impl Peers {
    /// Whether history fills the uplinks of more address groups than can be liars.
    pub(crate) fn are_loaded(&self) -> bool {
        let loaded = self.connected.values().filter(|peer| peer.announcement.load == Load::Serving);
        3 * loaded.map(|peer| peer.weight).sum::<u64>()
            > self.connected.values().map(|peer| peer.weight).sum()
    }

    pub(crate) fn record_false_response(&mut self, connection: ConnectionId, byte_count: u64) {
        if self.get(connection).is_some_and(|peer| peer.count_address_lies() > 0) {
            self.repeated_lie_bytes += byte_count;
        }
    }

    /// Takes a connection that times out while other peers deliver. It counts only if the peer has supplied less than it
    /// owes, so one that an outage interrupts keeps its rank.
    pub(super) fn record_timeout(&mut self, now: Duration, connection: ConnectionId) {
        let peer = self.connected.get(&connection);
        let Some(peer) = peer.filter(|peer| peer.supplied_bytes < peer.outstanding_bytes) else { return };
        if peer.has_address_timed_out {
            self.repeated_lie_bytes += peer.outstanding_bytes;
        }
        if self.timeouts.len() == MAX_TIMEOUT_RECORD_COUNT {
            self.timeouts.pop_front();
        }
        self.timeouts.push_back((now, peer.info.address.ip()));
    }

    /// Whether `peer` is asked only for data that has no other source. A ban alone would let a liar waste one response
    /// for each new key, and a timeout one for each new connection.
    pub(crate) fn is_last_resort(&self, peer: &Peer) -> bool {
        peer.is_on_probation()
            && (peer.count_address_lies() > 0 || peer.has_address_timed_out)
            && self.repeated_lie_bytes > self.verified_bytes / VERIFIED_BYTES_PER_LIE_BYTE
    }

    fn update_weights(&mut self, group: ClientGroup) {
        let peer_count = self.connected.values().filter(|peer| peer.group == group).count() as u64;
        let members = self.connected.values_mut().filter(|peer| peer.group == group);
        members.for_each(|peer| peer.weight = GROUP_WEIGHT / peer_count);
    }

    pub(crate) fn insert(
        &mut self,
        now: Duration,
        connection: ConnectionId,
        info: PeerInfo,
        address_lie_count: u32,
    ) {
        // A banned liar can dial in under a new key at once; the dialer delays outbound connections itself.
        let is_delayed = address_lie_count > 0 && !info.is_outbound;
        let mut estimate = SpeedEstimate::default();
        if info.is_outbound {
            estimate.add_round_trip_sample(info.handshake_rtt.as_secs_f64());
        }
        let group = ClientGroup::from_ip(info.address.ip());
        let has_address_timed_out = (self.timeouts.iter().rev())
            .take_while(|&&(timed_out_at, _)| now < timed_out_at + TIMEOUT_RECORD_LIFETIME)
            .any(|&(_, ip)| ip == info.address.ip());
        let peer = Peer {
            info,
            is_temporary: false,
            has_storage_role: false,
            has_pool_capability: false,
            group,
            connected_at: now,
            supplied_bytes: 0,
            weight: 0,
            announcement: Announcement::default(),
            window_heights: RangeSet::new(),
            unsaved_heights: RangeSet::new(),
            piece_offers: PieceOffers::default(),
            key_claims: KeyClaims::default(),
            page_claims: Vec::new(),
            may_have_shard_copy: false,
            fork_check: ForkCheck::Idle { matched_tip: None, retry_at: now },
            branch_search: None,
            common_prefix: CommonPrefix::default(),
            pending_ban: None,
            speed: estimate.get_speed(self.typical),
            estimate,
            is_probed: false,
            address_lie_count: address_lie_count.min(MAX_BACKOFF_EXPONENT),
            has_address_timed_out,
            outstanding_count: 0,
            outstanding_bytes: 0,
            free_at_s: 0.0,
            service_start_s: 0.0,
            silence_start_s: now.as_secs_f64(),
            last_latency_s: 0.0,
            has_overdue_request: false,
            has_expired_request: false,
            unverified_count: 0,
            verified_count: 0,
            tip_response_count: 0,
            failure_count: 0,
            busy_count: 0,
            retry_at: if is_delayed { now + compute_backoff(address_lie_count) } else { now },
        };
        self.connected.insert(connection, peer);
        self.update_weights(group);
    }

    pub(crate) fn remove(&mut self, connection: ConnectionId) {
        let Some(peer) = self.connected.remove(&connection) else { return };
        self.update_weights(peer.group);
        if peer.service_start_s == 0.0 {
            return;
        }
        if self.departed.len() == MAX_DEPARTED_COUNT {
            self.departed.pop_front();
        }
        self.departed.push_back((
            connection,
            peer.info,
            peer.key_claims.copied_epoch_end,
            peer.may_have_shard_copy,
        ));
    }

    /// Marks the slow, reliable peer that has been idle longest for a new measurement. If an overload has made all
    /// honest peers slower than one that drips, no estimate would ever select them again.
    ///
    /// Unless `is_further`, a marked peer that has had no request yet may be chosen again, so marks do not accumulate.
    pub(super) fn probe_idle_peer(&mut self, now: Duration, is_further: bool) {
        let slow = self.connected.iter_mut().filter(|(_, peer)| {
            peer.speed.seconds_per_byte > Speed::INITIAL.seconds_per_byte
                && !(is_further && peer.is_probed)
                && peer.is_idle()
                && peer.is_reliable(now)
        });
        let oldest = slow.min_by_key(|(connection, peer)| (peer.service_start_s.to_bits(), **connection));
        oldest.into_iter().for_each(|(_, peer)| peer.is_probed = true);
    }

    /// Expires old records, and computes the median speed and each peer's own again.
    pub(super) fn update_speeds(&mut self, now_s: f64) {
        let estimates = self.connected.values().map(|peer| (&peer.estimate, peer.weight));
        self.typical = compute_quantile(estimates.clone(), 0.5, self.typical);
        self.fast = compute_quantile(estimates, 0.25, self.fast);
        let mut groups = SmallVec::<[ClientGroup; MIN_MEASURED_GROUP_COUNT]>::new();
        self.is_corroborated =
            self.connected.values().filter(|peer| peer.estimate.has_service_sample()).any(|peer| {
                if !groups.contains(&peer.group) {
                    groups.push(peer.group);
                }
                groups.len() == MIN_MEASURED_GROUP_COUNT
            });
        self.corroborated = self.typical;
        if !self.is_corroborated {
            self.corroborated.seconds_per_byte =
                self.typical.seconds_per_byte.min(Speed::INITIAL.seconds_per_byte);
        }
        for peer in self.connected.values_mut() {
            if peer.failure_count > 0 || peer.speed.seconds_per_byte > self.typical.seconds_per_byte {
                peer.expire_record(now_s);
            }
            peer.speed = peer.estimate.get_speed(self.typical);
            if peer.is_probed {
                peer.speed.seconds_per_byte =
                    peer.speed.seconds_per_byte.min(Speed::INITIAL.seconds_per_byte);
            }
            (peer.free_at_s, peer.has_overdue_request, peer.has_expired_request) = (0.0, false, false);
        }
    }

    pub(crate) fn get_count(&self) -> usize {
        self.connected.len()
    }

    pub(crate) fn get(&self, connection: ConnectionId) -> Option<&Peer> {
        self.connected.get(&connection)
    }

    pub(crate) fn get_mut(&mut self, connection: ConnectionId) -> Option<&mut Peer> {
        self.connected.get_mut(&connection)
    }

    /// The identity of a peer that sent a response, whether or not it is still connected.
    pub(crate) fn find_sender(&self, connection: ConnectionId) -> Option<&PeerInfo> {
        let find_departed =
            || self.departed.iter().find(|(id, ..)| *id == connection).map(|(_, info, ..)| info);
        self.get(connection).map(|peer| &peer.info).or_else(find_departed)
    }

    /// Whether the sender of a response has declared that only manifest keys may vouch for its slice of `epoch`.
    pub(crate) fn may_have_key_copy(&self, connection: ConnectionId, epoch: u64) -> bool {
        let find_departed =
            || self.departed.iter().find(|(id, ..)| *id == connection).map(|departed| departed.2);
        self.get(connection).map(|peer| peer.key_claims.copied_epoch_end).or_else(find_departed) > Some(epoch)
    }

    /// Whether the sender of a response has declared that only manifest keys may vouch for its certificate shards.
    pub(crate) fn may_have_shard_copy(&self, connection: ConnectionId) -> bool {
        let find_departed =
            || self.departed.iter().find(|(id, ..)| *id == connection).map(|departed| departed.3);
        self.get(connection).map(|peer| peer.may_have_shard_copy).or_else(find_departed) == Some(true)
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (ConnectionId, &Peer)> + Clone {
        self.connected.iter().map(|(connection, peer)| (*connection, peer))
    }
}
