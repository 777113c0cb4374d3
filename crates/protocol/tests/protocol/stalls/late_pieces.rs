//! The last pieces of a late body do not wait for loaded sources while a fast one is idle.

use std::collections::BTreeMap;
use std::time::Duration;

use cistern_protocol::*;

use super::harness::*;
use super::needs::{Store, announce_chain, create_tip};
use crate::common::*;

const PIECE_BYTES: usize = 64 << 10;
const PIECE_COUNT: u64 = 8;
const SLOW_SOURCE_COUNT: u64 = 8;
const FAST_SOURCE: ConnectionId = ConnectionId(SLOW_SOURCE_COUNT + 1);
const SLOW_LATENCY: Duration = Duration::from_secs(6);
/// Each source supplies one of the bodies below this height.
const LATE_HEIGHT: u64 = SLOW_SOURCE_COUNT + 1;
const TIP_HEIGHT: u64 = LATE_HEIGHT + 4;

struct Follower {
    network: Network,
    store: Store,
    held_pieces: BTreeMap<u64, u64>,
}

impl Follower {
    fn run_for(&mut self, duration_s: f64) {
        self.network.run_for(duration_s, |network, action| match action {
            Action::Run(Job::LoadBodyLengths(heights)) => network.send_outcome(Outcome::BodyLengthsLoaded {
                first_height: heights.start,
                result: Ok(heights.map(|_| PIECE_COUNT * PIECE_BYTES as u64).collect()),
            }),
            Action::Request { connection, id, request: Request::BodyPiece { .. }, .. } => {
                let delay = if connection == FAST_SOURCE { 3 * HONEST_ROUND_TRIP } else { SLOW_LATENCY };
                let message = Message::Data { id, payload: vec![0; PIECE_BYTES].into() };
                network.schedule_event(delay, Event::Received { connection, message });
            }
            Action::Run(Job::StorePiece { source, height, index, .. }) => {
                let pieces = self.held_pieces.entry(height).or_default();
                *pieces |= 1 << index;
                let is_complete = *pieces == (1 << PIECE_COUNT) - 1;
                if is_complete {
                    self.store.inventory.raw_heights.insert(height..height + 1);
                    network.send_outcome(Outcome::InventoryChanged(self.store.inventory.clone()));
                }
                let result = Ok(if is_complete { 0 } else { *pieces });
                network.send_outcome(Outcome::PieceStored { source, height, index, result });
            }
            action => self.store.handle_action(network, action),
        });
    }

    fn announce_body(&mut self, source: ConnectionId, height: u64) {
        let announcement =
            Announcement { load: Load::Serving, ..announce_chain(TIP_HEIGHT, height..height + 1) };
        self.network.send_control(Duration::ZERO, source, Control::Announce(Box::new(announcement)));
    }
}

#[test]
fn late_body_leaves_sources_of_the_typical_speed_for_a_fast_one() {
    let stored = StoredState { tip: create_tip(TIP_HEIGHT), ..StoredState::default() };
    let mut follower = Follower {
        network: Network::new(Config { block_interval_ms: 5000, ..create_config() }, stored),
        store: Store { next_height: TIP_HEIGHT + 1, ..Store::default() },
        held_pieces: BTreeMap::new(),
    };
    for height in 0..LATE_HEIGHT {
        follower.network.connect_peer(false, announce_chain(TIP_HEIGHT, height..height + 1));
    }
    follower.run_for(60.0);
    assert_eq!(follower.store.inventory.raw_heights.get(&0), Some(&(0..LATE_HEIGHT)));
    (1..=SLOW_SOURCE_COUNT).for_each(|index| follower.announce_body(ConnectionId(index), LATE_HEIGHT));
    follower.run_for(0.1);
    follower.announce_body(FAST_SOURCE, LATE_HEIGHT);
    follower.run_for(SLOW_LATENCY.as_secs_f64() - 1.0);
    let piece_count = follower.held_pieces.get(&LATE_HEIGHT).map_or(0, |pieces| pieces.count_ones());
    assert!(piece_count >= 5, "{piece_count} pieces came from the fast source");
}
