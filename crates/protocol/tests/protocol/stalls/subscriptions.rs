//! Peers that claim an idle uplink and supply nothing do not keep the subscriptions of a lagging follower.

use std::collections::BTreeSet;
use std::time::Duration;

use cistern_protocol::*;

use super::harness::*;
use super::needs::{Store, announce_chain, create_tip};
use crate::common::*;

/// The first peers claim `Idle` and offer no body.
const IDLE_PEER_COUNT: u64 = 12;
const PEER_COUNT: u64 = 48;
const BLOCK_COUNT: u64 = PEER_COUNT - IDLE_PEER_COUNT;
const HEADER_SOURCE: ConnectionId = ConnectionId(PEER_COUNT);

struct Follower {
    network: Network,
    store: Store,
    subscriptions: BTreeSet<ConnectionId>,
    /// What the other peers announce.
    load: Load,
}

impl Follower {
    /// Returns a follower to which each of the other peers has supplied one body.
    fn new(load: Load) -> Self {
        let stored = StoredState { tip: create_tip(BLOCK_COUNT - 1), ..StoredState::default() };
        let mut network = Network::new(create_config(), stored);
        for _ in 0..IDLE_PEER_COUNT {
            network.connect_peer(false, announce_chain(BLOCK_COUNT - 1, 0..0));
        }
        for height in 0..BLOCK_COUNT {
            let announcement = Announcement { load, ..announce_chain(BLOCK_COUNT - 1, height..height + 1) };
            network.connect_peer(false, announcement);
        }
        let store = Store { next_height: BLOCK_COUNT, ..Store::default() };
        let mut follower = Self { network, store, subscriptions: BTreeSet::new(), load };
        follower.run_for(1.0);
        assert_eq!(follower.store.inventory.raw_heights.get(&0), Some(&(0..BLOCK_COUNT)));
        follower
    }

    fn run_for(&mut self, duration_s: f64) {
        self.network.run_for(duration_s, |network, action| match action {
            Action::Send { connection, message: Message::Control(Control::Announce(announcement)) } => {
                self.subscriptions.remove(&connection);
                self.subscriptions.extend(announcement.is_subscribed.then_some(connection));
            }
            action => self.store.handle_action(network, action),
        });
    }

    fn append_blocks(&mut self, block_count: u64, has_bodies: bool) {
        for _ in 0..block_count {
            let height = self.store.next_height;
            let raw_heights = 0..if has_bodies { height + 1 } else { 0 };
            let announcement = Announcement { load: self.load, ..announce_chain(height, raw_heights) };
            self.network.send_control(
                Duration::ZERO,
                HEADER_SOURCE,
                Control::Announce(Box::new(announcement)),
            );
            self.run_for(0.3);
            assert_eq!(self.store.next_height, height + 1);
        }
    }
}

#[test]
fn follower_of_loaded_peers_subscribes_to_more_and_proven_ones_while_it_lags() {
    let mut follower = Follower::new(Load::Serving);
    follower.append_blocks(6, false);
    assert_eq!(follower.subscriptions.len(), 36);
    // Four subscriptions are protected, and only one other peer has supplied a header.
    assert_eq!(follower.subscriptions.range(..=ConnectionId(IDLE_PEER_COUNT)).count(), 3);
    follower.append_blocks(18, true);
    assert_eq!(follower.subscriptions.len(), 12);
}

#[test]
fn lag_among_idle_peers_adds_no_subscription() {
    let mut follower = Follower::new(Load::Idle);
    follower.append_blocks(6, false);
    assert_eq!(follower.subscriptions.len(), 12);
}
