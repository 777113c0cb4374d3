//! Header sync beside peers that repeat held headers on ever new connections.

use std::collections::BTreeSet;
use std::time::Duration;

use cistern_ledger::BlockId;
use cistern_protocol::peers::{ForkEvidence, PeeringMessage};
use cistern_protocol::*;

use super::harness::*;
use crate::common::*;

const HELD_COUNT: u64 = 200;
const VERIFICATION_TIME: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, Debug)]
enum Replay {
    Evidence { first_height: u64 },
    FalseTip,
}

/// Only the headers of honest peers are new.
struct Follower {
    network: Network,
    next_height: u64,
    verified_sources: BTreeSet<ConnectionId>,
}

fn announce_tip(height: u64, id: BlockId) -> Announcement {
    Announcement { tip: Some(Tip { height, id, timestamp_ms: 0 }), ..Announcement::default() }
}

fn create_evidence(first_height: u64) -> Control {
    Control::Peering(PeeringMessage::ForkEvidence(Box::new(ForkEvidence { first_height, payload: vec![0] })))
}

impl Follower {
    fn new() -> Self {
        let inventory = Inventory { slice_epochs: [0..HELD_COUNT; 1].into(), ..Inventory::default() };
        let network = Network::new(create_config(), create_stored_state(HELD_COUNT, inventory));
        Self { network, next_height: HELD_COUNT, verified_sources: BTreeSet::new() }
    }

    fn run_for(&mut self, duration_s: f64) {
        self.network.run_for(duration_s, |network, action| match action {
            Action::Request { connection, id, request: Request::Headers { .. }, .. } => {
                network.send_data(connection, id, vec![0; 100])
            }
            Action::Run(Job::CompareTip { source, tip }) => {
                network.send_outcome(Outcome::TipCompared { source, tip, is_different: tip.id != BLOCK_ID })
            }
            Action::Run(Job::AppendHeaders { source, first_height, .. }) => {
                self.verified_sources.insert(source);
                if !is_liar(source) && first_height == self.next_height {
                    self.next_height += 1;
                    let tip = announce_tip(first_height, BLOCK_ID).tip;
                    network.send_outcome(Outcome::ChainChanged { tip, sealed: Vec::new() });
                }
                let outcome = Outcome::HeadersAppended { source, result: Ok(()) };
                network.schedule_event(VERIFICATION_TIME, Event::Outcome(outcome));
            }
            _ => {}
        });
    }

    /// Opens 160 connections a second, which is over three times the rate of verification.
    fn replay_headers(&mut self, replay: Replay, duration_s: u32) {
        for _ in 0..20 * duration_s {
            let connect_liar = |_| match replay {
                Replay::FalseTip => self.network.connect_peer(true, announce_tip(5, BlockId([4; 32]))),
                Replay::Evidence { first_height } => {
                    let liar = self.network.connect_peer(true, Announcement::default());
                    self.network.send_control(Duration::ZERO, liar, create_evidence(first_height));
                    liar
                }
            };
            let liars = Vec::from_iter((0..8).map(connect_liar));
            self.run_for(0.05);
            liars.into_iter().for_each(|liar| self.network.close_connection(liar));
        }
    }

    fn get_status(&self) -> Status {
        self.network.node.get_status(get_clocks(self.network.elapsed))
    }
}

#[test]
fn headers_that_arrive_faster_than_they_are_verified_are_requested_once() {
    const HEIGHT_COUNT: u64 = 200_000;
    for bytes_per_height in [50, 1000] {
        let mut config = Config { block_interval_ms: 1, ..create_config() };
        config.payload_limits.body_bytes = 2 << 20;
        let mut network = Network::new(config, StoredState::default());
        let tip = Tip { height: HEIGHT_COUNT - 1, id: BLOCK_ID, timestamp_ms: 0 };
        network.connect_peer(false, Announcement { tip: Some(tip), ..Announcement::default() });
        let (mut requested_count, mut next_height) = (0, 0);
        network.run_for(60.0, |network, action| match action {
            Action::Request { connection, id, request: Request::Headers { heights }, .. } => {
                requested_count += heights.end - heights.start;
                network.send_data(connection, id, vec![0; heights.count() * bytes_per_height])
            }
            Action::Run(Job::AppendHeaders { source, first_height, payload }) => {
                let height_count = (payload.len() / bytes_per_height) as u64;
                next_height = next_height.max(first_height + height_count);
                let tip = Some(Tip { height: next_height - 1, ..tip });
                let delay = Duration::from_micros(50 * height_count);
                for outcome in [
                    Outcome::ChainChanged { tip, sealed: Vec::new() },
                    Outcome::HeadersAppended { source, result: Ok(()) },
                ] {
                    network.schedule_event(delay, Event::Outcome(outcome));
                }
            }
            _ => {}
        });
        assert_eq!((next_height, requested_count), (HEIGHT_COUNT, HEIGHT_COUNT), "{bytes_per_height}");
    }
}

const REPLAYS: [Replay; 3] =
    [Replay::Evidence { first_height: 0 }, Replay::Evidence { first_height: HELD_COUNT }, Replay::FalseTip];

#[test]
fn new_header_does_not_wait_for_replayed_ones() {
    for replay in REPLAYS {
        let mut follower = Follower::new();
        follower.replay_headers(replay, 10);
        follower.network.connect_peer(false, announce_tip(HELD_COUNT, BLOCK_ID));
        follower.replay_headers(replay, 1);
        assert_eq!(follower.next_height, HELD_COUNT + 1, "{replay:?}");
    }
}

#[test]
fn replayed_headers_leave_a_bounded_backlog_and_count_as_no_progress() {
    for replay in REPLAYS {
        let mut follower = Follower::new();
        follower.replay_headers(replay, 20);
        follower.run_for(10.0);
        let (verified_count, status) = (follower.verified_sources.len(), follower.get_status());
        assert_eq!((status.is_checking_tips, status.verified_bytes), (false, 0), "{replay:?}");
        follower.run_for(300.0);
        assert!(verified_count > 0 && follower.verified_sources.len() == verified_count, "{replay:?}");
    }
}

#[test]
fn replayed_evidence_does_not_displace_that_of_another_subnet() {
    for first_height in [0, u64::MAX] {
        let mut follower = Follower::new();
        follower.replay_headers(Replay::Evidence { first_height }, 5);
        let halted_peer = follower.network.connect_peer(false, Announcement::default());
        follower.network.send_control(HONEST_ROUND_TRIP, halted_peer, create_evidence(100));
        follower.replay_headers(Replay::Evidence { first_height }, 2);
        assert!(follower.verified_sources.contains(&halted_peer), "{first_height}");
    }
}
