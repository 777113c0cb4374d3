//! Epochs that are rebuilt or read from droplets.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use cistern_code::{DecodeEvent, DegreeClass, DropletId, SolveResult};
use cistern_protocol::*;
use rangemap::RangeSet;

use super::harness::*;
use crate::common::*;

pub(super) const SYMBOL_BYTES: u64 = 256 << 10;

fn create_first_epoch_set() -> RangeSet<u64> {
    std::iter::once(0..1).collect()
}

pub(super) fn announce_slice(slice: u32) -> Announcement {
    Announcement { slice, slice_epochs: create_first_epoch_set(), ..Announcement::default() }
}

fn announce_repair(slice: u32) -> Announcement {
    Announcement { slice, repair_epochs: create_first_epoch_set(), ..Announcement::default() }
}

/// A node that rebuilds one epoch.
pub(super) fn create_joiner() -> Network {
    let stored = StoredState { slice: Some(500), ..create_stored_state(1, Inventory::default()) };
    Network::new(Config { is_full_rebuild: true, ..create_config() }, stored)
}

/// Runs the jobs of a decoder that verifies nothing.
pub(super) fn execute_job(network: &mut Network, job: Job) {
    network.send_outcome(match job {
        Job::OpenDecoder { epoch, .. } => {
            let decoder = OpenedDecoder { symbol_bytes: SYMBOL_BYTES, known_symbols: Vec::new() };
            Outcome::DecoderOpened { epoch, result: Ok(decoder) }
        }
        Job::CloseDecoder(epoch) => Outcome::DecoderClosed(epoch),
        Job::Solve { epoch, .. } => Outcome::Solved { epoch, result: Ok(SolveResult::default()) },
        Job::Decode { epoch, droplet, source, .. } => {
            let events = vec![DecodeEvent::Retained { droplet, source: source.0 }];
            Outcome::Decoded { epoch, droplet, source, events }
        }
        _ => return,
    });
}

#[test]
fn solver_starts_although_proven_holders_drip_the_droplets_that_peeling_needs() {
    let mut network = create_joiner();
    (0..20).for_each(|slice| _ = network.connect_peer(true, announce_slice(slice)));
    let (mut proven, mut dripping, mut solve_count) = (BTreeSet::new(), BTreeSet::new(), 0);
    // With no other sender, the drips could stem from a slow local link, which extends the timeout by 50 s.
    network.run_for(65.0, |network, action| match action {
        Action::Request { connection, id, .. } if proven.insert(connection) => {
            network.send_data(connection, id, vec![0; SYMBOL_BYTES as usize])
        }
        Action::Request { connection, id, .. } if dripping.insert(connection) => {
            network.drip_response(connection, id, 1)
        }
        // The droplet proves its sender and leaves the others useful.
        Action::Run(Job::Decode { epoch, droplet, source, .. }) => {
            let events = vec![DecodeEvent::Redundant { droplet, source: source.0 }];
            network.send_outcome(Outcome::Decoded { epoch, droplet, source, events });
        }
        Action::Run(job) => {
            solve_count += u32::from(matches!(job, Job::Solve { .. }));
            execute_job(network, job)
        }
        _ => {}
    });
    assert!(!dripping.is_empty());
    assert!(solve_count > 0);
}

#[test]
fn holders_under_new_keys_delay_neither_the_solver_nor_the_report_without_limit() {
    let (mut network, mut last_offers) = (create_joiner(), Vec::new());
    let honest_connection = network.connect_peer(false, announce_slice(100));
    for round in 0..400 {
        let liar = network.connect_peer(true, announce_slice(round % 100));
        network.run_for(0.2, |network, action| match action {
            Action::Request { connection, id, .. } if is_liar(connection) => {
                network.drip_response(connection, id, SYMBOL_BYTES - 1000)
            }
            Action::Request { connection, id, .. } => network.send_data(connection, id, vec![0]),
            // The solver always asks the liar for a further droplet.
            Action::Run(Job::Solve { epoch, offers }) => {
                let of_liars = offers.iter().filter(|offer| offer.source == liar.0);
                let needed = Vec::from_iter(of_liars.map(|offer| (offer.droplet, offer.source)).take(1));
                network.send_outcome(Outcome::Solved {
                    epoch,
                    result: Ok(SolveResult { events: vec![], needed }),
                });
                if offers.iter().any(|offer| offer.source == liar.0) {
                    last_offers = offers;
                }
            }
            Action::Run(job) => execute_job(network, job),
            _ => {}
        });
        network.close_connection(liar);
    }
    assert_eq!(network.get_unavailable_height(), Some(0));
    let get_suspicion = |is_honest| {
        let mut offers = last_offers.iter();
        offers.find(|offer| (offer.source == honest_connection.0) == is_honest).unwrap().suspicion
    };
    assert!(get_suspicion(false) > get_suspicion(true) + 10);
}

#[test]
fn exhausted_solver_suspects_inbound_holders_shared_groups_and_nobody_in_turn() {
    let (mut network, mut rankings) = (create_joiner(), BTreeSet::new());
    let dialed = network.connect_peer(false, announce_slice(0));
    let inbound = network.open_connection(false, false, announce_slice(1));
    let [shared, _] = [0, 1].map(|slice| network.open_connection(true, true, announce_slice(slice)));
    network.run_for(60.0, |network, action| match action {
        Action::Request { connection, id, .. } => {
            network.send_data(connection, id, vec![0; SYMBOL_BYTES as usize])
        }
        Action::Run(job) => {
            if let Job::Solve { offers, .. } = &job {
                let get_suspicion = |connection: ConnectionId| {
                    offers.iter().find(|offer| offer.source == connection.0).map(|offer| offer.suspicion)
                };
                if let [Some(dialed), Some(inbound), Some(shared)] =
                    [dialed, inbound, shared].map(get_suspicion)
                {
                    rankings.insert([inbound, shared].map(|suspicion| suspicion > dialed + 10));
                }
            }
            execute_job(network, job)
        }
        _ => {}
    });
    assert_eq!(rankings, [[false, false], [true, false], [false, true]].into());
}

#[test]
fn false_repair_ids_hide_no_later_droplet() {
    let mut network = create_joiner();
    let (true_droplet, mut is_requested) = (DropletId::new_repair(0, 7, DegreeClass::One, 0), false);
    let mut handle_action = |network: &mut Network, action| match action {
        Action::Request { connection, id, request: Request::RepairList { .. }, .. } => {
            let slots = (0..3).map(|index| 1_000_000 + 3 * connection.0 as u32 + index);
            let false_list = encode_repair_list(slots.map(|slot| DropletId { slice: 1, slot }));
            let list = if is_liar(connection) { false_list } else { encode_repair_list([true_droplet]) };
            network.send_data(connection, id, list)
        }
        Action::Request { request: Request::Droplet { droplet, .. }, .. } => {
            is_requested |= droplet == true_droplet
        }
        Action::Run(job) => execute_job(network, job),
        _ => {}
    };
    for _ in 0..50 {
        let liars = Vec::from_iter((0..30).map(|_| network.connect_peer(true, announce_repair(1))));
        network.run_for(0.3, &mut handle_action);
        liars.into_iter().for_each(|liar| network.close_connection(liar));
    }
    network.connect_peer(false, announce_repair(0));
    network.run_for(2.0, &mut handle_action);
    assert!(is_requested);
}

#[test]
fn excess_of_unverified_droplets_restarts_the_decoder_and_is_no_local_fault() {
    let (mut network, mut open_count) = (create_joiner(), 0);
    let liar = network.connect_peer(true, announce_slice(0));
    network.run_for(80.0, |network, action| match action {
        Action::Run(Job::Solve { epoch, .. }) => {
            let needed = vec![(DropletId { slice: 0, slot: 11 }, liar.0); 1537];
            network
                .send_outcome(Outcome::Solved { epoch, result: Ok(SolveResult { events: vec![], needed }) });
        }
        Action::Request { connection, id, .. } => network.send_control(
            Duration::ZERO,
            connection,
            Control::Refuse { id, refusal: Refusal::Unavailable },
        ),
        Action::Run(job) => {
            open_count += u32::from(matches!(job, Job::OpenDecoder { .. }));
            execute_job(network, job)
        }
        _ => {}
    });
    assert!(open_count > 2);
    assert_eq!(network.get_unavailable_height(), Some(0));
    assert!(network.node.get_status(get_clocks(network.elapsed)).local_error.is_none());
}

#[test]
fn fruitless_solver_runs_delay_the_report_for_a_bounded_time() {
    let mut network = create_joiner();
    let liar = network.connect_peer(true, announce_slice(0));
    network.run_for(80.0, |network, action| match action {
        Action::Run(Job::Solve { epoch, .. }) => {
            // Its source has left, so the next run follows at once.
            let needed = vec![(DropletId { slice: 0, slot: 11 }, liar.0 + 1)];
            let result = Ok(SolveResult { events: vec![], needed });
            network.schedule_event(Duration::from_secs(1), Event::Outcome(Outcome::Solved { epoch, result }));
        }
        Action::Request { connection, id, .. } => network.send_control(
            Duration::ZERO,
            connection,
            Control::Refuse { id, refusal: Refusal::Unavailable },
        ),
        Action::Run(job) => execute_job(network, job),
        _ => {}
    });
    assert_eq!(network.get_unavailable_height(), Some(0));
}

#[test]
fn read_falls_back_to_a_rebuild_while_its_droplets_drip() {
    // The stream has one of the epoch's many blocks, and the node has its slice.
    let inventory = Inventory {
        slice_epochs: create_first_epoch_set(),
        verified_epochs: create_first_epoch_set(),
        ..Inventory::default()
    };
    let mut stored = StoredState { slice: Some(500), ..create_stored_state(1, inventory) };
    (stored.epochs[0].last_height, stored.tip.as_mut().unwrap().height) = (1023, 1023);
    let mut network = Network::new(Config { read_budget_bytes: 1 << 30, ..create_config() }, stored);
    let singleton = DropletId { slice: 0, slot: 0 };
    let graph = cistern_code::DropletGraph::new(create_config().chain_id, BLOCK_ID, 1024);
    let height = u64::from(graph.get_neighbors(singleton)[0]);
    network.connect_peer(true, announce_slice(singleton.slice));
    network.schedule_event(
        Duration::ZERO,
        Event::StreamOpened { stream: StreamId(1), heights: height..height + 1 },
    );
    let (mut dripped_at, mut opened_at) = (None, None);
    network.run_for(45.0, |network, action| match action {
        Action::Run(Job::Read(ReadJob::Open(epoch))) => {
            let block_symbols = (0..1024).map(|symbol| symbol..symbol + 1).collect();
            let map = SymbolMap { symbol_bytes: SYMBOL_BYTES, first_height: 0, block_symbols };
            network.send_outcome(Outcome::Read(ReadOutcome::Opened { epoch, result: Ok(map) }));
        }
        Action::Request { connection, id, .. } => {
            dripped_at.get_or_insert(network.elapsed);
            network.drip_response(connection, id, 1)
        }
        Action::Run(Job::OpenDecoder { .. }) => _ = opened_at.get_or_insert(network.elapsed),
        _ => {}
    });
    // A slow honest holder has had time too.
    assert!(opened_at.unwrap() > dripped_at.unwrap() + Duration::from_secs(30));
}

#[test]
fn holders_under_new_keys_that_fill_the_window_delay_the_report_for_a_bounded_time() {
    let mut network = create_joiner();
    let mut liars = VecDeque::new();
    for round in 0..3000 {
        liars.extend(
            (0..8).map(|index| network.connect_peer(true, announce_slice((8 * round + index) % 400))),
        );
        liars.drain(..liars.len().saturating_sub(40)).for_each(|liar| network.close_connection(liar));
        network.run_for(0.03, |network, action| {
            if let Action::Run(job) = action {
                execute_job(network, job)
            }
        });
    }
    assert_eq!(network.get_unavailable_height(), Some(0));
}

/// Connects outbound peers that claim enough slices for a rebuild.
fn connect_holders(network: &mut Network) {
    (0..90).for_each(|slice| _ = network.connect_peer(false, announce_slice(slice)));
}

/// The first `slow_count` holders drip their responses, and the others refuse.
fn run_slow_holders(network: &mut Network, duration_s: f64, slow_count: u64) {
    network.run_for(duration_s, |network, action| match action {
        Action::Request { connection, id, .. } if connection.0 <= slow_count => {
            network.drip_response(connection, id, 1)
        }
        Action::Request { connection, id, .. } => network.send_control(
            HONEST_ROUND_TRIP,
            connection,
            Control::Refuse { id, refusal: Refusal::Unavailable },
        ),
        Action::Run(job) => execute_job(network, job),
        _ => {}
    });
}

#[test]
fn congested_link_delays_the_report_by_an_hour() {
    let stored = StoredState { slice: Some(500), ..create_stored_state(1, Inventory::default()) };
    let mut config = Config { is_full_rebuild: true, ..create_config() };
    config.coding.symbol_count = 32;
    let mut network = Network::new(config, stored);
    (0..3).for_each(|slice| _ = network.connect_peer(false, announce_slice(slice)));
    for _ in 0..59 {
        run_slow_holders(&mut network, 60.0, u64::MAX);
        assert_eq!(network.get_unavailable_height(), None, "{:?}", network.elapsed);
    }
    run_slow_holders(&mut network, 120.0, u64::MAX);
    assert_eq!(network.get_unavailable_height(), Some(0));
}

#[test]
fn dripping_third_of_the_peers_is_no_congested_link() {
    let mut network = create_joiner();
    connect_holders(&mut network);
    run_slow_holders(&mut network, 70.0, 30);
    assert_eq!(network.get_unavailable_height(), Some(0));
}

#[test]
fn sole_outbound_peer_that_drips_is_no_congested_link() {
    let mut network = create_joiner();
    (0..90).for_each(|slice| _ = network.open_connection(false, slice == 0, announce_slice(slice)));
    run_slow_holders(&mut network, 70.0, 1);
    assert_eq!(network.get_unavailable_height(), Some(0));
}

#[test]
fn pause_of_the_process_does_not_count_toward_the_report() {
    let mut network = create_joiner();
    connect_holders(&mut network);
    run_slow_holders(&mut network, 30.0, 0);
    network.elapsed += Duration::from_secs(70);
    for connection in network.connections.clone() {
        network.send_control(Duration::ZERO, connection, Control::Peering(peers::PeeringMessage::Ping));
    }
    run_slow_holders(&mut network, 20.0, 0);
    assert_eq!(network.get_unavailable_height(), None);
    run_slow_holders(&mut network, 15.0, 0);
    assert_eq!(network.get_unavailable_height(), Some(0));
}

#[test]
fn report_waits_for_the_redial_of_holders_that_left_during_a_pause() {
    let mut network = create_joiner();
    (0..90).for_each(|slice| _ = network.connect_peer(true, announce_slice(slice)));
    run_slow_holders(&mut network, 1.0, 0);
    network.elapsed += Duration::from_secs(70);
    network.connections.clone().into_iter().for_each(|connection| network.close_connection(connection));
    // The redial delay is at most 8 s.
    run_slow_holders(&mut network, 12.0, 0);
    assert_eq!(network.get_unavailable_height(), None);
    run_slow_holders(&mut network, 5.0, 0);
    assert_eq!(network.get_unavailable_height(), Some(0));
}
