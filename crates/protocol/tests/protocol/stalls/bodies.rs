//! Bodies that have a single source: one that drips them, or one whose uplink many nodes need.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cistern_protocol::*;

use super::harness::*;
use super::needs::{BODY_BYTES, Store, announce_chain, create_tip};
use crate::common::*;

const SEALED_COUNT: u64 = 1000;

/// One host offers the only sealed epoch on 32 connections, and drips each body after its first. Honest peers then offer a
/// backlog of 40 blocks. Returns how many of those arrive in 20 s.
fn count_new_bodies_beside_dripping_history(body_bytes: u64) -> usize {
    let mut stored = create_stored_state(1, Inventory::default());
    (stored.epochs[0].last_height, stored.tip) = (SEALED_COUNT - 1, create_tip(SEALED_COUNT - 1));
    let payload_limits = memory::PayloadLimits::new(256 << 20);
    let mut network =
        Network::new(Config { payload_limits, split_alignment: None, ..create_config() }, stored);
    let mut store = Store { next_height: SEALED_COUNT, ..Store::default() };
    (0..32).for_each(|_| _ = network.connect_peer(true, announce_chain(SEALED_COUNT - 1, 0..SEALED_COUNT)));
    let honest_peers = [(); 3].map(|()| network.connect_peer(false, announce_chain(SEALED_COUNT - 1, 0..0)));
    let (mut answered_liars, mut dripped_bytes) = (BTreeSet::new(), 0);
    let mut handle_action = |network: &mut Network, action| match action {
        Action::Run(Job::LoadBodyLengths(heights)) => network.send_outcome(Outcome::BodyLengthsLoaded {
            first_height: heights.start,
            result: Ok(heights.map(|_| body_bytes).collect()),
        }),
        Action::Request { connection, id, request: Request::Bodies { .. }, .. }
            if is_liar(connection) && !answered_liars.insert(connection) =>
        {
            dripped_bytes += body_bytes;
            network.drip_response(connection, id, 1);
        }
        action => store.handle_action(network, action),
    };
    network.run_for(4.0, &mut handle_action);
    let new_heights = SEALED_COUNT..SEALED_COUNT + 40;
    network.send_outcome(Outcome::ChainChanged { tip: create_tip(new_heights.end - 1), sealed: Vec::new() });
    for connection in honest_peers {
        let announcement = announce_chain(new_heights.end - 1, new_heights.clone());
        network.send_control(Duration::ZERO, connection, Control::Announce(Box::new(announcement)));
    }
    network.run_for(20.0, &mut handle_action);
    assert!(2 * dripped_bytes > payload_limits.body_bytes, "only {dripped_bytes} bytes drip");
    new_heights.filter(|height| store.inventory.raw_heights.contains(height)).count()
}

#[test]
fn dripping_history_leaves_memory_for_new_bodies() {
    assert_eq!(count_new_bodies_beside_dripping_history(BODY_BYTES), 40);
}

#[test]
fn dripping_body_that_exceeds_the_budget_leaves_memory_for_new_bodies() {
    assert_eq!(count_new_bodies_beside_dripping_history(8 << 20), 40);
}

/// A node and a proven peer lack a backlog of 40 bodies. Its only source queues each request and sends nothing.
struct Backlog {
    network: Network,
    store: Store,
    source: ConnectionId,
    neighbor: ConnectionId,
    /// The first height of each request to the source.
    queued_heights: BTreeMap<RequestId, u64>,
    cancelled_ids: Vec<RequestId>,
}

impl Backlog {
    fn new(seed: u8) -> Self {
        let stored = StoredState { tip: create_tip(40), ..StoredState::default() };
        let mut network = Network::new(Config { random_seed: [seed; 32], ..create_config() }, stored);
        let mut store = Store { next_height: 41, ..Store::default() };
        let neighbor = network.connect_peer(false, announce_chain(40, 0..1));
        network.run_for(1.0, |network, action| store.handle_action(network, action));
        let source = network.connect_peer(false, announce_chain(40, 1..2));
        network.run_for(1.0, |network, action| store.handle_action(network, action));
        let (queued_heights, cancelled_ids) = Default::default();
        let mut backlog = Self { network, store, source, neighbor, queued_heights, cancelled_ids };
        backlog.offer_bodies(source, 0..41);
        backlog.run_for(0.1);
        backlog
    }

    fn run_for(&mut self, duration_s: f64) {
        self.network.run_for(duration_s, |network, action| match action {
            Action::Request { connection, id, request: Request::Bodies { heights }, .. }
                if connection == self.source =>
            {
                self.queued_heights.insert(id, heights.start);
            }
            Action::Send { message: Message::Control(Control::Cancel { id }), .. } => {
                self.cancelled_ids.push(id)
            }
            action => self.store.handle_action(network, action),
        });
    }

    fn offer_bodies(&mut self, connection: ConnectionId, heights: std::ops::Range<u64>) {
        self.network.send_control(
            Duration::ZERO,
            connection,
            Control::Announce(Box::new(announce_chain(40, heights))),
        );
    }
}

#[test]
fn nodes_ask_a_single_source_for_different_bodies() {
    let first_heights =
        BTreeSet::from_iter((0..16).flat_map(|seed| Backlog::new(seed).queued_heights.into_values()));
    assert!(first_heights.len() >= 8, "{first_heights:?}");
}

#[test]
fn queued_request_moves_to_a_new_source_only_after_its_refusal() {
    let mut backlog = Backlog::new(0);
    let (id, height) = backlog.queued_heights.pop_first().unwrap();
    backlog.offer_bodies(backlog.neighbor, height..height + 1);
    backlog.run_for(0.7);
    assert_eq!(backlog.cancelled_ids, [id]);
    assert!(!backlog.store.inventory.raw_heights.contains(&height));
    backlog.network.send_control(
        Duration::ZERO,
        backlog.source,
        Control::Refuse { id, refusal: Refusal::Cancelled },
    );
    backlog.run_for(0.3);
    assert!(backlog.store.inventory.raw_heights.contains(&height));
    // The refusal is no failure of the source, which gets a request for another body at once.
    assert!(
        backlog.queued_heights.values().all(|&other| other != height) && !backlog.queued_heights.is_empty()
    );
}

#[test]
fn unproven_offer_retracts_no_request() {
    let mut backlog = Backlog::new(0);
    let liar = backlog.network.connect_peer(true, announce_chain(40, 0..41));
    backlog.network.run_for(0.7, |_, action| {
        assert!(!matches!(action, Action::Send { connection, message: Message::Control(Control::Cancel { .. }) } if connection != liar));
    });
}
