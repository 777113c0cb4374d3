//! Data that is the same from every holder: headers, bodies and manifests.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use cistern_protocol::*;

use super::harness::*;
use crate::common::*;

const HONEST_PEER_COUNT: usize = 6;
pub(super) const BODY_BYTES: u64 = 200_000;

pub(super) fn create_tip(height: u64) -> Option<Tip> {
    Some(Tip { height, id: BLOCK_ID, timestamp_ms: 0 })
}

pub(super) fn announce_chain(tip_height: u64, raw_heights: Range<u64>) -> Announcement {
    let raw_heights = Some(raw_heights).filter(|heights| !heights.is_empty()).into_iter().collect();
    Announcement { tip: create_tip(tip_height), raw_heights, ..Announcement::default() }
}

/// The store of a node that has no sealed epoch. A response to a request for headers is its end height.
#[derive(Default)]
pub(super) struct Store {
    pub(super) next_height: u64,
    pub(super) inventory: Inventory,
}

impl Store {
    fn execute_job(&mut self, network: &mut Network, job: Job) {
        match job {
            Job::AppendHeaders { source, payload, .. } => {
                self.next_height = u64::from_le_bytes(payload[..].try_into().unwrap()).max(self.next_height);
                network.send_outcome(Outcome::ChainChanged {
                    tip: create_tip(self.next_height - 1),
                    sealed: Vec::new(),
                });
                network.send_outcome(Outcome::HeadersAppended { source, result: Ok(()) });
            }
            Job::LoadBodyLengths(heights) => network.send_outcome(Outcome::BodyLengthsLoaded {
                first_height: heights.start,
                result: Ok(heights.map(|_| BODY_BYTES).collect()),
            }),
            Job::StoreBodies { source, heights, .. } => {
                self.inventory.raw_heights.insert(heights.clone());
                network.send_outcome(Outcome::InventoryChanged(self.inventory.clone()));
                network.send_outcome(Outcome::BodiesStored { source, heights, result: Ok(()) });
            }
            _ => {}
        }
    }

    /// Executes jobs, and answers requests correctly.
    pub(super) fn handle_action(&mut self, network: &mut Network, action: Action) {
        match action {
            Action::Run(job) => self.execute_job(network, job),
            Action::Request { connection, id, request: Request::Headers { heights }, .. } => {
                network.send_data(connection, id, heights.end.to_le_bytes().into())
            }
            Action::Request { connection, id, request: Request::Bodies { .. }, .. } => {
                network.send_data(connection, id, vec![0; BODY_BYTES as usize])
            }
            _ => {}
        }
    }
}

/// Returns a node with the headers and bodies of `liar_count` blocks. Each liar has supplied one of the bodies.
fn create_proven_liars(liar_count: u64) -> (Network, Store, Vec<ConnectionId>) {
    let stored = StoredState { tip: create_tip(liar_count - 1), ..StoredState::default() };
    let mut network = Network::new(Config { block_interval_ms: 1, ..create_config() }, stored);
    let mut store = Store { next_height: liar_count, ..Store::default() };
    let liars = Vec::from_iter(
        (0..liar_count)
            .map(|height| network.connect_peer(true, announce_chain(liar_count - 1, height..height + 1))),
    );
    (0..HONEST_PEER_COUNT)
        .for_each(|_| _ = network.connect_peer(false, announce_chain(liar_count - 1, 0..0)));
    network.run_for(10.0, |network, action| store.handle_action(network, action));
    assert_eq!(store.inventory.raw_heights.get(&0), Some(&(0..liar_count)));
    (network, store, liars)
}

/// The liars announce `announcement` first, and the honest peers one round trip later.
fn announce_everywhere(network: &mut Network, announcement: &Announcement) {
    for connection in network.connections.clone() {
        let delay = if is_liar(connection) { Duration::ZERO } else { HONEST_ROUND_TRIP };
        network.send_control(delay, connection, Control::Announce(Box::new(announcement.clone())));
    }
}

#[test]
fn header_arrives_although_nearby_liars_pass_the_hedge_between_them() {
    let (mut network, mut store, _) = create_proven_liars(2);
    // A request for a single header is too small to be cancelled.
    announce_everywhere(&mut network, &announce_chain(5, 0..0));
    let mut withheld_count = 0;
    network.run_for(6.0, |network, action| match action {
        Action::Request { connection, .. } if is_liar(connection) => withheld_count += 1,
        Action::Send { connection, message: Message::Control(Control::Cancel { id }) }
            if is_liar(connection) =>
        {
            network.send_control(
                Duration::ZERO,
                connection,
                Control::Refuse { id, refusal: Refusal::Cancelled },
            )
        }
        action => store.handle_action(network, action),
    });
    assert!(withheld_count >= 2);
    assert_eq!(store.next_height, 6);
}

#[test]
fn short_header_responses_do_not_keep_the_range_from_other_peers() {
    let (mut network, mut store, _) = create_proven_liars(1);
    announce_everywhere(&mut network, &announce_chain(5000, 0..0));
    let mut short_count = 0;
    network.run_for(5.0, |network, action| match action {
        Action::Request { connection, id, request: Request::Headers { heights }, .. }
            if is_liar(connection) =>
        {
            short_count += 1;
            network.send_data(connection, id, (heights.start + 1).to_le_bytes().into())
        }
        action => store.handle_action(network, action),
    });
    assert!(short_count > 0);
    assert_eq!(store.next_height, 5001);
}

#[test]
fn body_arrives_although_one_host_drips_it_on_one_connection_after_another() {
    let (mut network, mut store, liars) = create_proven_liars(12);
    store.next_height = 13;
    network.send_outcome(Outcome::ChainChanged { tip: create_tip(12), sealed: Vec::new() });
    announce_everywhere(&mut network, &announce_chain(12, 12..13));
    let mut dripping_connection = None;
    for _ in 0..10 {
        network.run_for(1.0, |network, action| match action {
            Action::Request { connection, id, .. } if is_liar(connection) => {
                dripping_connection = Some(connection);
                network.drip_response(connection, id, BODY_BYTES - 1000)
            }
            action => store.handle_action(network, action),
        });
        dripping_connection.inspect(|&connection| network.close_connection(connection));
    }
    assert!(liars.iter().any(|liar| !network.connections.contains(liar)));
    assert!(store.inventory.raw_heights.contains(&12));
}

#[test]
fn false_claims_of_early_manifests_hide_no_later_one() {
    let mut network = Network::new(create_config(), create_stored_state(20, Inventory::default()));
    let announce_manifests =
        |epochs| Announcement { manifest_epochs: [epochs].into(), ..Announcement::default() };
    network.connect_peer(true, announce_manifests(0..16));
    (0..4).for_each(|_| _ = network.connect_peer(false, announce_manifests(16..20)));
    let mut honest_epochs = BTreeSet::new();
    network.run_for(1.0, |network, action| match action {
        Action::Request { connection, id, .. } if is_liar(connection) => {
            network.drip_response(connection, id, 1)
        }
        Action::Request { request: Request::Manifest { epoch }, .. } => _ = honest_epochs.insert(epoch),
        _ => {}
    });
    assert_eq!(honest_epochs, (16..20).collect());
}

#[test]
fn unfinished_header_responses_stay_within_the_memory_limit() {
    let payload_limits = memory::PayloadLimits::new(64 << 20);
    let stored = StoredState { tip: create_tip(9), ..StoredState::default() };
    let mut network = Network::new(Config { payload_limits, ..create_config() }, stored);
    let tip = create_tip(9).map(|tip| Tip { id: cistern_ledger::BlockId([9; 32]), ..tip });
    (0..20).for_each(|_| _ = network.connect_peer(true, Announcement { tip, ..Announcement::default() }));
    let mut request_count = 0;
    network.run_for(0.2, |network, action| match action {
        Action::Run(Job::CompareTip { source, tip }) => {
            network.send_outcome(Outcome::TipCompared { source, tip, is_different: true })
        }
        Action::Request { connection, id, max_payload_bytes: payload_bytes, .. } => {
            request_count += 1;
            network.schedule_event(Duration::ZERO, Event::DataStarted { connection, id, payload_bytes });
        }
        _ => {}
    });
    assert_eq!(request_count, 20);
    assert_eq!(network.connections.len() as u64, payload_limits.abandoned_bytes / MAX_HEADER_PAYLOAD_BYTES);
}

#[test]
fn raw_offers_under_new_keys_delay_the_report_for_a_bounded_time() {
    let stored = StoredState { tip: create_tip(0), ..StoredState::default() };
    let (mut network, mut store) = (Network::new(create_config(), stored), Store::default());
    let mut liar = network.connect_peer(true, announce_chain(0, 0..1));
    while network.get_unavailable_height().is_none() && network.elapsed < Duration::from_secs(120) {
        let next_liar = network.connect_peer(true, announce_chain(0, 0..1));
        network.close_connection(std::mem::replace(&mut liar, next_liar));
        network.run_for(0.5, |network, action| match action {
            Action::Request { connection, id, .. } => network.drip_response(connection, id, 1),
            action => store.handle_action(network, action),
        });
    }
    assert!((60..70).contains(&network.elapsed.as_secs()), "{:?}", network.elapsed);
}

#[test]
fn body_that_gains_a_piece_every_20_s_is_not_unavailable() {
    let stored = StoredState { tip: create_tip(0), ..StoredState::default() };
    let (mut network, mut held_pieces) = (Network::new(create_config(), stored), 0);
    let source = network.connect_peer(false, announce_chain(0, 0..0));
    for piece_count in 1..=8 {
        let pieces = (1 << piece_count) - 1;
        network.send_control(HONEST_ROUND_TRIP, source, Control::Pieces { height: 0, pieces });
        network.run_for(20.0, |network, action| match action {
            Action::Run(Job::LoadBodyLengths(_)) => network
                .send_outcome(Outcome::BodyLengthsLoaded { first_height: 0, result: Ok(vec![2 << 20]) }),
            Action::Request { connection, id, .. } => network.send_data(connection, id, vec![0; 64 << 10]),
            Action::Run(Job::StorePiece { source, height, index, .. }) => {
                held_pieces |= 1 << index;
                network.send_outcome(Outcome::PieceStored { source, height, index, result: Ok(held_pieces) })
            }
            _ => {}
        });
        assert_eq!((held_pieces, network.get_unavailable_height()), (pieces, None));
    }
}

#[test]
fn batch_that_drips_is_divided_among_peers_that_hold_a_part() {
    let stored = StoredState { tip: create_tip(9), ..StoredState::default() };
    let (mut network, mut store) = (Network::new(create_config(), stored), Store::default());
    network.connect_peer(true, announce_chain(9, 0..10));
    network.connect_peer(false, announce_chain(9, 0..5));
    network.run_for(5.0, |network, action| match action {
        Action::Run(Job::LoadBodyLengths(heights)) => network.send_outcome(Outcome::BodyLengthsLoaded {
            first_height: heights.start,
            result: Ok(heights.map(|_| 1000).collect()),
        }),
        Action::Request { connection, id, request, .. } if is_liar(connection) => {
            assert!(matches!(request, Request::Bodies { heights } if heights.end == 10));
            network.drip_response(connection, id, 1)
        }
        action => store.handle_action(network, action),
    });
    assert_eq!(store.inventory.raw_heights.get(&0), Some(&(0..5)));
}

#[test]
fn oversized_response_does_not_delay_the_later_draws() {
    let stored = StoredState { tip: create_tip(0), ..StoredState::default() };
    let mut network = Network::new(Config { block_interval_ms: 1, ..create_config() }, stored);
    network.run_for(1.0, |_, _| {});
    network.connect_peer(true, announce_chain(400, 0..0));
    (0..HONEST_PEER_COUNT).for_each(|_| _ = network.connect_peer(false, announce_chain(400, 0..0)));
    let mut draw_times = Vec::new();
    network.run_for(40.0, |network, action| match action {
        Action::Request { connection, id, .. } if is_liar(connection) => {
            network.drip_response(connection, id, 400_000)
        }
        Action::Request { connection, id, .. } => {
            draw_times.push(network.elapsed);
            network.drip_response(connection, id, 20_000)
        }
        _ => {}
    });
    assert!(draw_times[1] - draw_times[0] < Duration::from_secs(4), "{draw_times:?}");
}

/// Sends each requested body of `body_bytes` evenly over `transfer_s`, and closes the connection after
/// `connection_lifetime_s`. Returns the number of requests until the first body is stored or reported unavailable.
fn send_body_slowly(
    network: &mut Network,
    body_bytes: u64,
    transfer_s: u64,
    connection_lifetime_s: u64,
) -> u32 {
    let (mut store, mut request_count) = (Store::default(), 0);
    let mut holder = network.connect_peer(true, announce_chain(0, 0..1));
    while store.inventory.raw_heights.is_empty() && network.get_unavailable_height().is_none() {
        assert!(network.elapsed < Duration::from_mins(10));
        network.run_for(1.0, |network, action| match action {
            Action::Run(Job::LoadBodyLengths(_)) => network
                .send_outcome(Outcome::BodyLengthsLoaded { first_height: 0, result: Ok(vec![body_bytes]) }),
            Action::Request { connection, id, .. } => {
                request_count += 1;
                for step in 1..10 * transfer_s {
                    let received_bytes = body_bytes * step / (10 * transfer_s);
                    network.schedule_event(
                        Duration::from_millis(100 * step),
                        Event::DataProgress { connection, id, received_bytes },
                    );
                }
                let message = Message::Data { id, payload: vec![0; body_bytes as usize].into() };
                network
                    .schedule_event(Duration::from_secs(transfer_s), Event::Received { connection, message });
            }
            action => store.handle_action(network, action),
        });
        if network.elapsed.as_secs().is_multiple_of(connection_lifetime_s) {
            network.close_connection(holder);
            holder = network.connect_peer(true, announce_chain(0, 0..1));
        }
    }
    request_count
}

fn create_flat_hash_follower() -> Network {
    let stored = StoredState { tip: create_tip(0), ..StoredState::default() };
    Network::new(Config { split_alignment: None, ..create_config() }, stored)
}

#[test]
fn whole_body_that_arrives_at_64_kbit_s_is_not_unavailable() {
    let mut network = create_flat_hash_follower();
    send_body_slowly(&mut network, 2_000_000, 250, u64::MAX);
    assert_eq!(network.get_unavailable_height(), None);
}

#[test]
fn unfinished_whole_bodies_delay_the_report_for_a_bounded_time() {
    for (transfer_s, connection_lifetime_s, max_report_s) in [(250, 240, 370), (1000, u64::MAX, 120)] {
        let mut network = create_flat_hash_follower();
        send_body_slowly(&mut network, 2_000_000, transfer_s, connection_lifetime_s);
        assert_eq!(network.get_unavailable_height(), Some(0));
        assert!(network.elapsed.as_secs() < max_report_s, "{:?}", network.elapsed);
    }
}

#[test]
fn response_that_ends_soon_after_its_timeout_is_not_duplicated() {
    // The timeout is 4.4 s.
    for (transfer_s, is_duplicated) in [(6, false), (12, true)] {
        let mut network = create_flat_hash_follower();
        network.connect_peer(false, announce_chain(0, 0..1));
        assert_eq!(send_body_slowly(&mut network, BODY_BYTES, transfer_s, u64::MAX) > 1, is_duplicated);
    }
}

#[test]
fn one_true_body_every_4_s_does_not_keep_an_epoch_from_sufficient_droplets() {
    let mut stored = StoredState { slice: Some(500), ..create_stored_state(1, Inventory::default()) };
    (stored.epochs[0].last_height, stored.tip) = (1023, create_tip(1023));
    let mut network = Network::new(Config { is_full_rebuild: true, ..create_config() }, stored);
    network.connect_peer(true, announce_chain(1023, 0..1024));
    for slice in 0..125 {
        let slice_epochs = std::iter::once(0..1).collect();
        network.connect_peer(false, Announcement { slice, slice_epochs, ..Announcement::default() });
    }
    let (mut store, mut is_decoding) = (Store::default(), false);
    network.run_for(10.0, |network, action| match action {
        Action::Run(Job::OpenDecoder { .. }) => is_decoding = true,
        Action::Request { connection, id, request: Request::Bodies { .. }, .. } => {
            network.drip_response(connection, id, 1);
            let message = Message::Data { id, payload: vec![0; BODY_BYTES as usize].into() };
            network.schedule_event(Duration::from_secs(4), Event::Received { connection, message })
        }
        action => store.handle_action(network, action),
    });
    assert!(!store.inventory.raw_heights.is_empty());
    assert!(is_decoding);
}

#[test]
fn headers_of_a_fast_chain_leave_a_distant_source_time_for_bodies() {
    // The round trip takes from 2 to 20 block intervals.
    for block_interval_ms in [100, 40, 10] {
        let config = Config { block_interval_ms, ..create_config() };
        let (mut network, mut store) = (Network::new(config, StoredState::default()), Store::default());
        let source = network.connect_peer(false, announce_chain(50, 0..51));
        for height in 51..51 + 20_000 / block_interval_ms {
            let announcement = Announcement { clock_unix_ms: 1, ..announce_chain(height, 0..height + 1) };
            network.send_control(HONEST_ROUND_TRIP, source, Control::Announce(Box::new(announcement)));
            network.run_for(block_interval_ms as f64 / 1000.0, |network, action| {
                store.handle_action(network, action)
            });
        }
        let held_heights = store.inventory.raw_heights.get(&0);
        assert!(
            held_heights.is_some_and(|heights| heights.end > 50),
            "{block_interval_ms} ms: {held_heights:?}"
        );
    }
}
