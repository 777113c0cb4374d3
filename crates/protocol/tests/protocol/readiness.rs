//! Readiness returns after a clock fault has ended, and no clock fault makes a stale tip ready.

use std::net::SocketAddr;
use std::time::Duration;

use crate::common::*;
use cistern_protocol::peers::{INTRODUCTIONS_CAPABILITY, Introduction, PeeringMessage};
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
}

impl Follower {
    fn new(clock_lag_ms: u64) -> Self {
        let true_unix_ms = 100 * HOUR_MS;
        let now = Now { monotonic: Duration::ZERO, unix_ms: true_unix_ms - clock_lag_ms };
        let config = Config { block_interval_ms: INTERVAL_MS, ..create_config() };
        let mut node = Protocol::new(now, config, StoredState::default());
        list_handshake_events(true).into_iter().for_each(|event| node.handle_event(now, event));
        let mut follower = Self { node, now, true_unix_ms, height: 0 };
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
    // The clocks of the former peers expire after an hour.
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

/// Returns whether a node is ready after one of its seeds has confirmed its clock. The dials to the others end as
/// in `failures`, or not at all.
fn is_ready_beside_unheard_seeds(failures: &[Option<DialFailure>]) -> bool {
    let now = Now { monotonic: Duration::ZERO, unix_ms: HOUR_MS };
    let config = Config { block_interval_ms: INTERVAL_MS, ..create_config() };
    let node = Protocol::new(now, config, StoredState::default());
    let mut follower = Follower { node, now, true_unix_ms: now.unix_ms, height: 0 };
    let unheard_seeds = (1..).map(|index| SocketAddr::from(([127, 0, index, 1], 1000)));
    let unheard_seeds = Vec::from_iter(unheard_seeds.zip(failures));
    let addresses: Vec<_> = unheard_seeds.iter().map(|seed| seed.0).chain([get_address(1)]).collect();
    let mut events = vec![Event::SeedsResolved(addresses.into())];
    for _ in 0..3 {
        events.drain(..).for_each(|event| follower.node.handle_event(follower.now, event));
        while let Some(action) = follower.node.poll_action(follower.now) {
            let Action::Dial(address) = action else { continue };
            match unheard_seeds.iter().find(|seed| seed.0 == address) {
                None => events.extend(list_handshake_events(true)),
                Some((_, failure)) => events.extend(failure.map(|kind| Event::DialFailed {
                    address,
                    kind,
                    cause: String::new(),
                })),
            }
        }
        follower.follow_chain(1);
    }
    while follower.node.poll_action(follower.now).is_some() {}
    follower.advance_time(INTERVAL_MS);
    while follower.node.poll_action(follower.now).is_some() {}
    follower.is_ready()
}

#[test]
fn one_clock_does_not_outvote_two_silent_seeds() {
    use DialFailure::*;
    for failure in [None, Some(HandshakeTimeout)] {
        assert!(!is_ready_beside_unheard_seeds(&[failure; 2]), "{failure:?}");
        assert!(is_ready_beside_unheard_seeds(&[failure]), "{failure:?}");
    }
    for failure in [Rejected, ConnectTimeout] {
        assert!(is_ready_beside_unheard_seeds(&[Some(failure); 5]), "{failure:?}");
    }
}

/// These events are also those of a node whose other seeds have left, which must be ready.
#[test]
#[should_panic(expected = "known issue: slow_clock_false_ready")]
fn one_clock_does_not_outvote_two_seeds_behind_a_partition() {
    let is_ready = is_ready_beside_unheard_seeds(&[Some(DialFailure::ConnectTimeout); 2]);
    assert!(!is_ready, "known issue: slow_clock_false_ready");
}

/// Returns a node with one recent block, whose clock one seed has confirmed. The dials to two others time out.
fn start_beside_unreachable_seeds() -> Follower {
    let now = Now { monotonic: Duration::ZERO, unix_ms: HOUR_MS };
    let config = Config { block_interval_ms: INTERVAL_MS, ..create_config() };
    let tip = Some(Tip { height: 0, id: BLOCK_ID, timestamp_ms: HOUR_MS - 10 * INTERVAL_MS });
    let mut node = Protocol::new(now, config, StoredState { tip, ..StoredState::default() });
    let addresses = [get_address(1), ([127, 0, 1, 1], 1000).into(), ([127, 0, 2, 1], 1000).into()];
    node.handle_event(now, Event::SeedsResolved(Vec::from(addresses).into()));
    while let Some(action) = node.poll_action(now) {
        let Action::Dial(address) = action else { continue };
        if address == get_address(1) {
            list_handshake_events(true).into_iter().for_each(|event| node.handle_event(now, event));
        } else {
            node.handle_event(
                now,
                Event::DialFailed { address, kind: DialFailure::ConnectTimeout, cause: String::new() },
            );
        }
    }
    Follower { node, now, true_unix_ms: now.unix_ms, height: 0 }
}

#[test]
fn only_new_blocks_outvote_unreachable_seeds() {
    // Each tip has the delay after its predecessor in milliseconds, and the difference of their timestamps in intervals.
    let cases: [(&[(u64, u64)], bool); 5] = [
        (&[(5000, 1), (5000, 1)], false),
        (&[(5000, 1), (100, 1), (100, 1), (100, 1)], false),
        (&[(3000, 1), (3000, 6), (3000, 6)], false),
        (&[(100, 1), (4000, 1), (6000, 1)], true),
        (&[(100, 1), (50_000, 10), (50_000, 10)], true),
    ];
    for (tips, expected) in cases {
        let mut follower = start_beside_unreachable_seeds();
        let mut timestamp_ms = HOUR_MS - 10 * INTERVAL_MS;
        for (delay_ms, interval_count) in tips {
            follower.advance_time(*delay_ms);
            timestamp_ms += interval_count * INTERVAL_MS;
            follower.receive_clock(1, follower.true_unix_ms);
            follower.receive_block(timestamp_ms);
        }
        follower.advance_time(INTERVAL_MS);
        while follower.node.poll_action(follower.now).is_some() {}
        let reason = follower.node.get_status(follower.now).not_ready_reason;
        assert_eq!(reason.is_none(), expected, "{tips:?}: {reason:?}");
        assert!(reason.is_none_or(|reason| reason.contains("seeds are unreachable")));
    }
}

#[test]
fn bursts_of_new_blocks_outvote_unreachable_seeds() {
    for burst_length in 1..=14 {
        let mut follower = start_beside_unreachable_seeds();
        for expected in [false, false, true] {
            follower.advance_time(burst_length * INTERVAL_MS);
            follower.receive_clock(1, follower.true_unix_ms);
            for age_intervals in (0..burst_length).rev() {
                follower.receive_block(follower.true_unix_ms - age_intervals * INTERVAL_MS);
            }
            while follower.node.poll_action(follower.now).is_some() {}
            assert_eq!(follower.is_ready(), expected, "burst_length {burst_length}");
        }
    }
}
