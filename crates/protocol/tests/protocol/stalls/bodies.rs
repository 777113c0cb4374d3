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

#[test]
fn starved_host_announces_a_small_block_once_and_a_withheld_one_after_a_short_delay() {
    // The pause, the body's size, whether it is sent, and the announcements within 0.1 s and 1 s of the header.
    for (pause_s, body_bytes, is_sent, expected) in [
        (0, 1000, true, [1, 2]),
        (3, 1000, true, [0, 1]),
        (3, 1000, false, [0, 1]),
        (3, 1 << 20, false, [1, 1]),
    ] {
        let inventory = Inventory { raw_heights: std::iter::once(0..1).collect(), ..Inventory::default() };
        let stored =
            StoredState { tip: create_tip(0), inventory: inventory.clone(), ..StoredState::default() };
        let config = Config { block_interval_ms: 1000, split_alignment: None, ..create_config() };
        let (mut network, mut store) = (Network::new(config, stored), Store { next_height: 2, inventory });
        let source = network.connect_peer(false, announce_chain(0, 0..1));
        let subscriber =
            network.connect_peer(false, Announcement { is_subscribed: true, ..announce_chain(0, 0..1) });
        network.run_for(1.0, |_, _| {});
        network.elapsed += Duration::from_secs(pause_s);
        network.run_for(0.1, |_, _| {});
        network.send_outcome(Outcome::ChainChanged { tip: create_tip(1), sealed: Vec::new() });
        network.send_control(Duration::ZERO, source, Control::Announce(Box::new(announce_chain(1, 0..2))));
        let mut announcement_count = 0;
        let counts = [0.1, 0.9].map(|duration_s| {
            network.run_for(duration_s, |network, action| match action {
                Action::Send { connection, message: Message::Control(Control::Announce(_)) } => {
                    announcement_count += u32::from(connection == subscriber)
                }
                Action::Run(Job::LoadBodyLengths(heights)) => {
                    network.send_outcome(Outcome::BodyLengthsLoaded {
                        first_height: heights.start,
                        result: Ok(heights.map(|_| body_bytes).collect()),
                    })
                }
                Action::Request { .. } if !is_sent => {}
                action => store.handle_action(network, action),
            });
            announcement_count
        });
        assert_eq!(counts, expected, "{pause_s} s, {body_bytes} bytes");
    }
}

#[test]
fn former_tail_precedes_the_later_epochs_of_a_backlog() {
    const EPOCH_BLOCK_COUNT: u64 = 80;
    const RESPONSE_TIME: Duration = Duration::from_millis(400);
    let mut network =
        Network::new(create_config(), StoredState { tip: create_tip(9), ..StoredState::default() });
    let mut store = Store { next_height: 10, ..Store::default() };
    let source = network.connect_peer(false, announce_chain(9, 0..10));
    network.run_for(10.0, |network, action| store.handle_action(network, action));
    assert_eq!(store.inventory.raw_heights.get(&0), Some(&(0..10)));

    let create_epoch = |index| cistern_code::EpochSummary {
        index,
        first_height: index * EPOCH_BLOCK_COUNT,
        last_height: (index + 1) * EPOCH_BLOCK_COUNT - 1,
        body_bytes: EPOCH_BLOCK_COUNT * BODY_BYTES,
        last_block_id: BLOCK_ID,
    };
    store.next_height = 7 * EPOCH_BLOCK_COUNT + 1;
    let announcement = announce_chain(store.next_height - 1, 0..store.next_height);
    network.send_outcome(Outcome::ChainChanged {
        tip: announcement.tip,
        sealed: (0..7).map(create_epoch).collect(),
    });
    network.send_control(Duration::ZERO, source, Control::Announce(Box::new(announcement)));
    let mut free_at = Duration::ZERO;
    network.run_for(45.0, |network, action| match action {
        Action::Request { connection, id, request: Request::Bodies { .. }, .. } => {
            free_at = free_at.max(network.elapsed) + RESPONSE_TIME;
            let message = Message::Data { id, payload: vec![0; BODY_BYTES as usize].into() };
            network.schedule_event(free_at - network.elapsed, Event::Received { connection, message });
        }
        action => store.handle_action(network, action),
    });
    let raw_heights = &store.inventory.raw_heights;
    assert!(raw_heights.get(&0).unwrap().end >= EPOCH_BLOCK_COUNT, "{raw_heights:?}");
}
