//! Readiness returns after a clock fault has ended, and no clock fault makes a stale tip ready.

use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use crate::common::*;
use cistern_protocol::peers::{
    INTRODUCTIONS_CAPABILITY, Introduction, PeerRecord, PeeringConfig, PeeringMessage, SeedResolution,
    UnresolvedSeed,
};
use cistern_protocol::*;
use rangemap::RangeSet;

const INTERVAL_MS: u64 = 5000;
const HOUR_MS: u64 = 3_600_000;

/// A node that holds every block up to its tip, and one peer with a correct clock.
struct Follower {
    node: Protocol,
    /// The node's clocks.
    now: Now,
    true_unix_ms: u64,
    height: u64,
    /// The value of the last `Job::SaveClockOrigin`.
    clock_origin_unix_ms: Option<i128>,
}

fn create_untrusting_config() -> Config {
    Config { block_interval_ms: INTERVAL_MS, trusts_clock: false, ..create_config() }
}

impl Follower {
    fn new(clock_lag_ms: u64) -> Self {
        let true_unix_ms = 100 * HOUR_MS;
        let now = Now { monotonic: Duration::ZERO, unix_ms: true_unix_ms - clock_lag_ms };
        let mut node = Protocol::new(now, create_untrusting_config(), StoredState::default());
        node.handle_event(now, Event::SeedsResolved(vec![get_address(1)].into()));
        list_handshake_events(true).into_iter().for_each(|event| node.handle_event(now, event));
        let mut follower = Self { node, now, true_unix_ms, height: 0, clock_origin_unix_ms: None };
        follower.follow_chain(10);
        assert!(follower.is_ready());
        follower
    }

    fn advance_time(&mut self, duration_ms: u64) {
        self.true_unix_ms += duration_ms;
        self.now.unix_ms += duration_ms;
        self.now.monotonic += Duration::from_millis(duration_ms);
    }

    fn receive_clock(&mut self, peer_index: u8, clock_unix_ms: u64) {
        let announcement = Announcement { clock_unix_ms, ..Announcement::default() };
        self.node.handle_event(self.now, receive_announcement(peer_index, announcement));
    }

    fn receive_block(&mut self, timestamp_ms: u64) {
        self.height += 1;
        let tip = Some(Tip { height: self.height, id: BLOCK_ID, timestamp_ms });
        let inventory =
            Inventory { raw_heights: RangeSet::from_iter([0..self.height + 1; 1]), ..Inventory::default() };
        for outcome in
            [Outcome::ChainChanged { tip, sealed: Vec::new() }, Outcome::InventoryChanged(inventory)]
        {
            self.node.handle_event(self.now, Event::Outcome(outcome));
        }
    }

    fn follow_chain(&mut self, block_count: u64) {
        for _ in 0..block_count {
            self.advance_time(INTERVAL_MS);
            self.receive_clock(1, self.true_unix_ms);
            self.receive_block(self.true_unix_ms);
        }
    }

    /// Adds the clock samples of 20 other hosts, which then disconnect.
    fn add_former_peers(&mut self) {
        for index in 2..22 {
            for mut event in list_peer_handshake_events(index, true) {
                if let Event::Connected { address, .. } = &mut event {
                    address.set_ip([127, 0, 0, index].into());
                }
                self.node.handle_event(self.now, event);
            }
            self.receive_clock(index, self.true_unix_ms);
            self.node.handle_event(self.now, Event::Disconnected(ConnectionId(index.into())));
        }
    }

    fn is_ready(&self) -> bool {
        self.node.get_status(self.now).ready
    }

    fn assert_ready_until_tip_is_stale(&mut self) {
        assert_eq!(self.node.get_status(self.now).not_ready_reason, None);
        self.advance_time(16 * INTERVAL_MS);
        assert!(!self.is_ready());
    }
}

#[test]
fn fast_monotonic_clock_does_not_end_readiness() {
    let mut follower = Follower::new(0);
    follower.add_former_peers();
    for index in 0..1000 {
        follower.now.monotonic += Duration::from_millis(INTERVAL_MS / 10);
        follower.follow_chain(1);
        assert!(follower.is_ready(), "{index}");
    }
    follower.assert_ready_until_tip_is_stale();
}

#[test]
fn readiness_returns_after_a_jump_of_the_monotonic_clock() {
    let mut follower = Follower::new(0);
    follower.add_former_peers();
    follower.now.monotonic += Duration::from_secs(600);
    follower.follow_chain(5);
    follower.assert_ready_until_tip_is_stale();
}

#[test]
fn readiness_returns_with_the_first_current_block_after_future_timestamps() {
    let mut follower = Follower::new(0);
    (1..=100).for_each(|index| follower.receive_block(follower.true_unix_ms + index * INTERVAL_MS));
    follower.advance_time(100 * INTERVAL_MS);
    follower.follow_chain(1);
    follower.assert_ready_until_tip_is_stale();
}

#[test]
fn readiness_returns_after_one_future_clock_of_the_only_peer() {
    let mut follower = Follower::new(0);
    follower.receive_clock(1, u64::MAX);
    follower.follow_chain(20);
    follower.assert_ready_until_tip_is_stale();
}

#[test]
fn clock_of_an_introduced_peer_is_ignored() {
    let mut follower = Follower::new(0);
    let (connection, key, address) = (ConnectionId(3), PeerKey([11; 32]), ([127, 0, 3, 1], 1000).into());
    for mut event in list_peer_handshake_events(2, true) {
        if let Event::Received {
            message: Message::Control(Control::Peering(PeeringMessage::Hello(hello))),
            ..
        } = &mut event
        {
            hello.capabilities = INTRODUCTIONS_CAPABILITY;
        }
        follower.node.handle_event(follower.now, event);
    }
    let mut is_introduced = false;
    while !is_introduced {
        assert!(follower.height < 100);
        follower.follow_chain(1);
        while let Some(action) = follower.node.poll_action(follower.now) {
            is_introduced |= matches!(action, Action::OpenIntroduced { .. });
            let Action::Send { connection, message: Message::Control(Control::Peering(message)) } = action
            else {
                continue;
            };
            let reply = match message {
                PeeringMessage::DialBack(_) => PeeringMessage::DialBackResult(false),
                PeeringMessage::RequestIntroduction(_) => {
                    PeeringMessage::Introduction(Box::new(Introduction { key, address, is_dialable: false }))
                }
                _ => PeeringMessage::Pong,
            };
            follower.node.handle_event(
                follower.now,
                Event::Received { connection, message: Message::Control(Control::Peering(reply)) },
            );
        }
    }
    let mut events = list_peer_handshake_events(3, false);
    events[0] = Event::IntroducedOpened { connection, key, address };
    events.extend([1, 2].map(|index| Event::Disconnected(ConnectionId(index))));
    events.into_iter().for_each(|event| follower.node.handle_event(follower.now, event));
    // The clocks of the former peers expire after an hour, and the step ends their confirmation.
    follower.now.unix_ms -= 1000;
    for _ in 0..2 * HOUR_MS / INTERVAL_MS {
        follower.advance_time(INTERVAL_MS);
        follower.receive_clock(3, follower.true_unix_ms);
        follower.receive_block(follower.true_unix_ms);
    }
    let status = follower.node.get_status(follower.now);
    assert_eq!(status.peering.connected_peer_count, 1);
    assert!(!status.ready);
}

#[test]
fn messages_that_were_buffered_during_a_pause_do_not_make_a_slow_node_ready() {
    for (clock_lag_ms, step_ms, block_count) in [(HOUR_MS, 0, 10), (0, HOUR_MS, 2)] {
        let mut follower = Follower::new(clock_lag_ms);
        let pause_unix_ms = follower.true_unix_ms;
        follower.advance_time(100 * INTERVAL_MS);
        follower.now.unix_ms -= step_ms;
        for index in 1..=block_count {
            follower.receive_clock(1, pause_unix_ms + index * INTERVAL_MS);
            follower.receive_block(pause_unix_ms + index * INTERVAL_MS);
            assert!(!follower.is_ready());
        }
        follower.advance_time(INTERVAL_MS);
        assert!(!follower.is_ready());
    }
}

#[test]
fn clock_is_announced_periodically_while_the_holdings_do_not_change() {
    let mut follower = Follower::new(0);
    let mut announced_unix_ms = 0;
    for _ in 0..100 {
        follower.advance_time(INTERVAL_MS);
        follower.receive_clock(1, follower.true_unix_ms);
        while let Some(action) = follower.node.poll_action(follower.now) {
            if let Action::Send { message: Message::Control(Control::Announce(sent)), .. } = action {
                announced_unix_ms = sent.clock_unix_ms;
            }
        }
        assert!(follower.now.unix_ms - announced_unix_ms <= 15 * INTERVAL_MS);
    }
}

fn get_subnet_address(index: u8) -> SocketAddr {
    ([127, 0, index, 1], 1000).into()
}

fn resolve_seeds(indices: Range<u8>) -> SeedResolution {
    let mut resolution = SeedResolution::default();
    indices.for_each(|index| resolution.add_seed(vec![get_subnet_address(index)]));
    resolution
}

impl Follower {
    /// Returns a node whose clock is correct, and that has met one inbound peer.
    fn start(config: Config, seeds: SeedResolution, stored: StoredState) -> Self {
        let now = Now { monotonic: Duration::ZERO, unix_ms: HOUR_MS };
        let clock_origin_unix_ms = stored.clock_origin_unix_ms;
        let mut node = Protocol::new(now, config, stored);
        node.handle_event(now, Event::SeedsResolved(seeds));
        let mut follower = Self { node, now, true_unix_ms: now.unix_ms, height: 0, clock_origin_unix_ms };
        follower.meet_peers(99..100, false, 0);
        follower
    }

    fn start_with_seeds(seeds: SeedResolution) -> Self {
        Self::start(create_untrusting_config(), seeds, StoredState::default())
    }

    /// Each peer is in its own subnet, reports a clock that is `clock_lead_ms` fast, and disconnects.
    fn meet_peers(&mut self, indices: Range<u8>, is_outbound: bool, clock_lead_ms: u64) -> &mut Self {
        for index in indices {
            for mut event in list_peer_handshake_events(index, is_outbound) {
                if let Event::Connected { address, .. } = &mut event {
                    *address = get_subnet_address(index);
                }
                self.node.handle_event(self.now, event);
            }
            self.receive_clock(index, self.true_unix_ms + clock_lead_ms);
            self.node.handle_event(self.now, Event::Disconnected(ConnectionId(index.into())));
        }
        self
    }

    /// Returns whether the node is ready after any of 30 blocks that arrive in real time. Its dials end in `failure`, or
    /// not at all.
    fn becomes_ready(&mut self, failure: Option<DialFailure>) -> bool {
        (0..30).any(|_| {
            self.run_block_interval(failure);
            self.is_ready()
        })
    }

    fn run_block_interval(&mut self, failure: Option<DialFailure>) {
        self.advance_time(INTERVAL_MS);
        self.receive_block(self.true_unix_ms);
        while let Some(action) = self.node.poll_action(self.now) {
            match (action, failure) {
                (Action::Dial(address), Some(kind)) => self
                    .node
                    .handle_event(self.now, Event::DialFailed { address, kind, cause: String::new() }),
                (Action::Run(Job::SaveClockOrigin(origin)), _) => self.clock_origin_unix_ms = origin,
                _ => {}
            }
        }
    }
}

#[test]
fn one_clock_does_not_outvote_two_seeds_behind_a_partition() {
    let mut follower = Follower::start_with_seeds(resolve_seeds(1..4));
    assert!(!follower.meet_peers(1..2, true, 0).becomes_ready(Some(DialFailure::ConnectTimeout)));
    assert!(follower.node.get_status(follower.now).not_ready_reason.unwrap().contains("--trust-clock"));
}

#[test]
fn half_of_the_seeds_confirm_the_clock_however_the_others_fail() {
    use DialFailure::*;
    for failure in [None, Some(HandshakeTimeout), Some(ConnectTimeout), Some(Rejected)] {
        for (heard_count, seed_count, expected) in
            [(0, 1, false), (1, 2, true), (1, 3, false), (2, 3, true), (2, 5, false)]
        {
            let mut follower = Follower::start_with_seeds(resolve_seeds(1..1 + seed_count));
            let is_ready = follower.meet_peers(1..1 + heard_count, true, 0).becomes_ready(failure);
            assert_eq!(is_ready, expected, "{heard_count} of {seed_count}, {failure:?}");
        }
    }
}

#[test]
fn seed_name_has_one_vote_also_if_it_has_many_addresses_or_none() {
    let mut seeds = resolve_seeds(10..11);
    seeds.add_seed((1..9).map(get_subnet_address).collect());
    assert!(Follower::start_with_seeds(seeds.clone()).meet_peers(1..9, true, 0).becomes_ready(None));
    seeds.unresolved_seeds.push(UnresolvedSeed { seed: "seed.invalid:1".to_owned(), reason: String::new() });
    assert!(!Follower::start_with_seeds(seeds).meet_peers(1..9, true, 0).becomes_ready(None));
}

#[test]
fn own_address_is_no_seed() {
    let mut follower = Follower::start_with_seeds(resolve_seeds(1..4));
    let key = PeerKey(create_config().peering.signing_key.verifying_key().to_bytes());
    let (connection, address) = (ConnectionId(3), get_subnet_address(3));
    follower
        .node
        .handle_event(follower.now, Event::Connected { connection, key, address, is_outbound: true });
    assert!(!follower.becomes_ready(None));
    assert!(follower.meet_peers(1..2, true, 0).becomes_ready(None));
}

#[test]
fn draw_accumulates_over_connections_and_ignores_inbound_peers() {
    let mut follower = Follower::start_with_seeds(resolve_seeds(1..4));
    assert!(!follower.meet_peers(100..200, false, 0).meet_peers(10..25, true, 0).becomes_ready(None));
    assert!(follower.meet_peers(25..26, true, 0).becomes_ready(None));
}

#[test]
fn kernel_confirms_a_clock_whose_error_is_within_the_allowance() {
    for (max_error_ms, expected) in [(5 * INTERVAL_MS, true), (5 * INTERVAL_MS + 1, false)] {
        let mut follower = Follower::start_with_seeds(resolve_seeds(1..4));
        follower.node.handle_event(follower.now, Event::ClockSynchronized { max_error_ms });
        assert_eq!(follower.becomes_ready(None), expected);
    }
}

#[test]
fn trusted_clock_and_first_node_need_no_quorum() {
    let trusting = Config { trusts_clock: true, ..create_untrusting_config() };
    assert!(Follower::start(trusting, resolve_seeds(1..4), StoredState::default()).becomes_ready(None));
    let seedless = Config { has_seeds: false, ..create_untrusting_config() };
    assert!(Follower::start(seedless, SeedResolution::default(), StoredState::default()).becomes_ready(None));
}

#[test]
fn node_without_a_peer_does_not_blame_its_trusted_clock() {
    let config = Config { trusts_clock: true, ..create_untrusting_config() };
    let mut follower = Follower::new(0);
    follower.node = Protocol::new(follower.now, config, StoredState::default());
    assert!(!follower.becomes_ready(None));
    let reason = follower.node.get_status(follower.now).not_ready_reason.unwrap();
    assert!(reason.starts_with("no peer has announced"), "{reason}");
}

/// Returns a ready node whose only clock sample has expired.
fn start_confirmed_follower() -> Follower {
    let mut follower = Follower::start_with_seeds(resolve_seeds(1..2));
    assert!(follower.meet_peers(1..2, true, 0).becomes_ready(None));
    follower.advance_time(2 * HOUR_MS);
    assert!(follower.becomes_ready(None));
    follower
}

#[test]
fn confirmation_survives_a_restart_with_the_same_clock() {
    let origin_unix_ms = start_confirmed_follower().clock_origin_unix_ms.unwrap();
    for (step_ms, expected) in [(0, true), (1000, false)] {
        let stored =
            StoredState { clock_origin_unix_ms: Some(origin_unix_ms + step_ms), ..StoredState::default() };
        let mut follower = Follower::start(create_untrusting_config(), resolve_seeds(1..2), stored);
        assert_eq!(follower.becomes_ready(None), expected);
    }
}

#[test]
fn confirmation_lapses_when_the_clock_steps() {
    let mut follower = start_confirmed_follower();
    follower.now.unix_ms -= 1000;
    assert!(!follower.is_ready() && !follower.becomes_ready(None));
}

#[test]
fn confirmation_lapses_when_over_40_percent_of_the_drawn_clocks_are_later() {
    let mut follower = start_confirmed_follower();
    assert!(follower.meet_peers(10..16, true, 0).meet_peers(20..24, true, HOUR_MS).becomes_ready(None));
    assert!(!follower.meet_peers(24..25, true, HOUR_MS).becomes_ready(None));
    assert_eq!(follower.clock_origin_unix_ms, None);
    follower.advance_time(2 * HOUR_MS);
    assert!(!follower.becomes_ready(None));
}

#[test]
fn one_dialed_liar_does_not_veto_a_small_network_whose_other_nodes_have_dialed_in() {
    let mut follower = start_confirmed_follower();
    assert!(!follower.meet_peers(20..22, true, HOUR_MS).becomes_ready(None));
    for index in 10..40 {
        // The second connection is this node's check that the peer can be dialed.
        for (connection, is_outbound) in
            [(ConnectionId((index + 100).into()), false), (ConnectionId(index.into()), true)]
        {
            let (key, address) = (PeerKey([index + 108; 32]), get_subnet_address(index + 100));
            follower
                .node
                .handle_event(follower.now, Event::Connected { connection, key, address, is_outbound });
            if let Some(Event::Received { message, .. }) =
                list_handshake_events(false).pop().filter(|_| !is_outbound)
            {
                follower.node.handle_event(follower.now, Event::Received { connection, message });
            }
        }
        follower.receive_clock(index + 100, follower.true_unix_ms);
    }
    assert!(follower.becomes_ready(Some(DialFailure::Rejected)));
}

impl Follower {
    /// Connects a peer whose hello has its record, and takes its clock. This node also dials an inbound one back.
    fn connect_listening_peer(&mut self, index: u8, is_outbound: bool, clock_lead_ms: u64) {
        let signing_key = PeeringConfig::new([index; 32], Vec::new(), None).signing_key;
        let record = PeerRecord::sign(&signing_key, get_subnet_address(index), 0, 0);
        let (key, address) = (record.key, record.address);
        let mut events = list_peer_handshake_events(index, is_outbound);
        events[0] = Event::Connected { connection: ConnectionId(index.into()), key, address, is_outbound };
        if let Event::Received {
            message: Message::Control(Control::Peering(PeeringMessage::Hello(hello))),
            ..
        } = &mut events[1]
        {
            hello.record = Some(record);
        }
        let connection = ConnectionId(1000 + u64::from(index));
        events.extend((!is_outbound).then_some(Event::Connected {
            connection,
            key,
            address,
            is_outbound: true,
        }));
        events.into_iter().for_each(|event| self.node.handle_event(self.now, event));
        self.receive_clock(index, self.true_unix_ms + clock_lead_ms);
    }
}

#[test]
fn dialed_liars_that_stay_in_the_address_book_do_not_outvote_the_peers_that_have_dialed_in() {
    let mut follower = start_confirmed_follower();
    (30..41).for_each(|index| follower.connect_listening_peer(index, false, 0));
    for index in 20..22 {
        follower.connect_listening_peer(index, true, HOUR_MS);
        follower.node.handle_event(follower.now, Event::Disconnected(ConnectionId(index.into())));
    }
    follower.meet_peers(1..2, true, 0);
    assert!(follower.becomes_ready(None));
}

#[test]
fn confirmation_outlasts_a_dispute_that_a_larger_draw_ends() {
    let mut follower = start_confirmed_follower();
    follower.meet_peers(20..22, true, HOUR_MS).advance_time(INTERVAL_MS);
    while follower.node.poll_action(follower.now).is_some() {}
    assert!(!follower.is_ready());
    assert!(follower.meet_peers(30..36, true, 0).becomes_ready(None));
}

#[test]
fn draw_overrules_peers_that_cannot_be_dialed_only_with_over_40_percent_of_all_clocks() {
    let mut follower = start_confirmed_follower();
    follower.connect_undialable_peers(100..160);
    follower.meet_peers(20..60, true, HOUR_MS);
    // This outlasts the time after which a dispute ends the confirmation.
    for _ in 0..20 {
        (100..160).for_each(|index| follower.receive_clock(index, follower.true_unix_ms));
        assert!(follower.becomes_ready(None) && follower.clock_origin_unix_ms.is_some());
    }
    assert!(!follower.meet_peers(60..61, true, HOUR_MS).becomes_ready(None));
}

impl Follower {
    fn connect_undialable_peers(&mut self, indices: Range<u8>) {
        for index in indices {
            for mut event in list_peer_handshake_events(index, false) {
                if let Event::Connected { address, .. } = &mut event {
                    *address = get_subnet_address(index);
                }
                self.node.handle_event(self.now, event);
            }
            self.receive_clock(index, self.true_unix_ms);
        }
    }
}

#[test]
fn inbound_peers_that_have_left_do_not_overrule_a_draw() {
    let mut follower = start_confirmed_follower();
    follower.meet_peers(100..106, false, 0).meet_peers(20..23, true, HOUR_MS);
    assert!(!follower.becomes_ready(None));
}

#[test]
fn inbound_peers_that_have_left_do_not_outvote_the_connected_ones() {
    let mut follower = start_confirmed_follower();
    follower.meet_peers(100..106, false, 0).connect_undialable_peers(20..23);
    (20..23).for_each(|index| follower.receive_clock(index, follower.true_unix_ms + HOUR_MS));
    // The first interval includes the 3 s of the draw.
    for _ in 0..2 {
        while follower.node.poll_action(follower.now).is_some() {}
        follower.advance_time(INTERVAL_MS);
    }
    assert!(follower.node.get_status(follower.now).not_ready_reason.unwrap().contains("report a later time"));
}

/// Returns a node whose connected peers report a later time, after `drawn_count` drawn and as many inbound peers that
/// agreed with its clock have left. It has run for 30 s, in which its dials ended in `failure`, or not at all.
fn start_follower_with_departed_peers(drawn_count: u8, failure: Option<DialFailure>) -> Follower {
    let mut follower = start_confirmed_follower();
    follower.meet_peers(20..20 + drawn_count, true, 0).meet_peers(100..100 + drawn_count, false, 0);
    (10..13).for_each(|index| follower.connect_listening_peer(index, true, HOUR_MS));
    (0..6).for_each(|_| follower.run_block_interval(failure));
    follower
}

#[test]
fn departed_clocks_do_not_dilute_a_dispute_by_the_connected_peers() {
    assert!(!start_follower_with_departed_peers(3, None).is_ready());
}

#[test]
fn drawn_peers_whose_dials_fail_do_not_outvote_the_connected_ones() {
    for failure in [DialFailure::Rejected, DialFailure::ConnectTimeout] {
        assert!(!start_follower_with_departed_peers(12, Some(failure)).is_ready(), "{failure:?}");
    }
    // A loaded peer has not left.
    assert!(start_follower_with_departed_peers(12, Some(DialFailure::HandshakeTimeout)).is_ready());
}

/// Returns the readiness after each block of 10 minutes, and the number of dials, of a node whose outbound target is
/// filled with later clocks. The 60 peers that it drew before agreed with its clock. They now report a clock that is
/// `clock_lead_ms` later, or have left if that is `None`.
fn follow_beside_later_clocks(clock_lead_ms: Option<u64>) -> (Vec<bool>, usize) {
    let mut follower = start_confirmed_follower();
    follower.meet_peers(100..160, true, 0);
    (10..26).for_each(|index| follower.connect_listening_peer(index, true, HOUR_MS));
    let (mut samples, mut dial_count) = (Vec::new(), 0);
    for _ in 0..120 {
        follower.advance_time(INTERVAL_MS);
        follower.receive_block(follower.true_unix_ms);
        (10..26).for_each(|index| follower.receive_clock(index, follower.true_unix_ms + HOUR_MS));
        while let Some(action) = follower.node.poll_action(follower.now) {
            let Action::Dial(address) = action else { continue };
            dial_count += 1;
            match (100..160).find(|&index| get_subnet_address(index) == address).zip(clock_lead_ms) {
                Some((index, lead_ms)) => _ = follower.meet_peers(index..index + 1, true, lead_ms),
                None => follower.node.handle_event(
                    follower.now,
                    Event::DialFailed { address, kind: DialFailure::Rejected, cause: String::new() },
                ),
            }
        }
        samples.push(follower.is_ready());
    }
    (samples, dial_count)
}

#[test]
fn drawn_peers_that_have_left_or_corrected_their_clocks_do_not_outvote_the_connected_ones() {
    for clock_lead_ms in [None, Some(HOUR_MS)] {
        let (samples, _) = follow_beside_later_clocks(clock_lead_ms);
        assert!(!samples[70..].contains(&true), "{clock_lead_ms:?}: {samples:?}");
    }
}

#[test]
fn connected_liars_cost_one_draw_in_five_minutes_and_no_readiness() {
    let (samples, dial_count) = follow_beside_later_clocks(Some(0));
    assert!(!samples.contains(&false), "{samples:?}");
    assert!(dial_count <= 2 * 61, "{dial_count}");
}

#[test]
fn later_clocks_of_departed_inbound_peers_yield_only_to_a_conclusive_draw() {
    for (drawn_count, expected) in [(20, true), (10, false)] {
        let mut follower = start_confirmed_follower();
        follower.meet_peers(20..20 + drawn_count, true, 0).meet_peers(100..130, false, HOUR_MS);
        // The peers may only be reconnecting.
        (0..4).for_each(|_| follower.run_block_interval(None));
        assert!(!follower.is_ready(), "{drawn_count}");
        (0..4).for_each(|_| follower.run_block_interval(None));
        assert_eq!(follower.is_ready(), expected, "{drawn_count}");
    }
}

#[test]
fn confirmation_is_not_saved_during_a_dispute() {
    let mut follower = start_confirmed_follower();
    let origin_unix_ms = follower.clock_origin_unix_ms;
    follower.meet_peers(20..22, true, HOUR_MS).advance_time(INTERVAL_MS);
    let actions = Vec::from_iter(std::iter::from_fn(|| follower.node.poll_action(follower.now)));
    assert!(actions.iter().any(|action| matches!(action, Action::Run(Job::SaveClockOrigin(None)))));
    follower.clock_origin_unix_ms = None;
    assert!(follower.meet_peers(30..36, true, 0).becomes_ready(None));
    assert_eq!(follower.clock_origin_unix_ms, origin_unix_ms);
}
