//! The end of an epoch among loaded peers, and the solver's part in it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cistern_code::{DecodeEvent, SPARSE_SLOT_COUNT, SolveResult};
use cistern_protocol::*;

use super::harness::*;
use super::rebuild::{SYMBOL_BYTES, announce_slice, create_joiner, execute_job};
use crate::common::*;

/// Opens a decoder that lacks only the symbols below `unknown_count`.
fn create_advanced_joiner(unknown_count: u16) -> Network {
    let mut network = create_joiner();
    network.run_for(0.1, |network, action| {
        if let Action::Run(Job::OpenDecoder { epoch, .. }) = action {
            let known_symbols = Vec::from_iter(unknown_count..1024);
            let result = Ok(OpenedDecoder { symbol_bytes: SYMBOL_BYTES, known_symbols });
            network.send_outcome(Outcome::DecoderOpened { epoch, result });
        }
    });
    network
}

fn offer_all_symbols(network: &mut Network, load: Load) {
    let connection = network.connect_peer(false, Announcement { load, ..Announcement::default() });
    let offer = SymbolOffer { epoch: 0, bitmap: vec![u8::MAX; 128] };
    network.send_control(HONEST_ROUND_TRIP, connection, Control::Symbols(offer));
}

/// Runs peers that start no response, and keeps the requests that are not cancelled in `queued`.
fn run_queues(network: &mut Network, duration_s: f64, queued: &mut BTreeMap<RequestId, ConnectionId>) {
    network.run_for(duration_s, |network, action| match action {
        Action::Request { connection, id, .. } => _ = queued.insert(id, connection),
        Action::Send { connection, message: Message::Control(Control::Cancel { id }) } => {
            queued.remove(&id);
            let refusal = Control::Refuse { id, refusal: Refusal::Cancelled };
            network.send_control(HONEST_ROUND_TRIP, connection, refusal);
        }
        _ => {}
    });
}

#[test]
fn last_symbol_waits_in_several_queues_until_one_response_starts() {
    let (mut network, mut queued) = (create_advanced_joiner(1), BTreeMap::new());
    (0..8).for_each(|_| offer_all_symbols(&mut network, Load::Syncing));
    run_queues(&mut network, 0.6, &mut queued);
    assert_eq!(queued.len(), 1);
    run_queues(&mut network, 1.4, &mut queued);
    assert!(queued.len() >= 3, "{queued:?}");
    let (&id, &connection) = queued.first_key_value().unwrap();
    network.schedule_event(Duration::ZERO, Event::DataProgress { connection, id, received_bytes: 1 << 16 });
    run_queues(&mut network, 0.01, &mut queued);
    assert!(queued.keys().eq([&id]), "{queued:?}");
}

/// Runs holders whose first droplets prove them, and whose others are retained. Returns the number of offers in each run
/// of the solver, which finds nothing, and the requested slots.
fn run_holders(network: &mut Network, duration_s: f64) -> (Vec<usize>, BTreeSet<u32>) {
    let (mut offer_counts, mut slots, mut verified_counts) = (Vec::new(), BTreeSet::new(), BTreeMap::new());
    network.run_for(duration_s, |network, action| match action {
        Action::Request { connection, id, request: Request::Droplet { droplet, .. }, .. } => {
            slots.insert(droplet.slot);
            network.send_data(connection, id, vec![0; SYMBOL_BYTES as usize])
        }
        Action::Run(Job::Decode { epoch, droplet, source, .. })
            if *verified_counts.entry(source).and_modify(|count| *count += 1).or_insert(1) <= 6 =>
        {
            let events = vec![DecodeEvent::Redundant { droplet, source: source.0 }];
            network.send_outcome(Outcome::Decoded { epoch, droplet, source, events });
        }
        Action::Run(Job::Solve { epoch, offers }) => {
            offer_counts.push(offers.len());
            network.send_outcome(Outcome::Solved { epoch, result: Ok(SolveResult::default()) });
        }
        Action::Run(job) => execute_job(network, job),
        _ => {}
    });
    (offer_counts, slots)
}

fn connect_holders(network: &mut Network, slices: std::ops::Range<u32>, load: Load) {
    slices.for_each(|slice| _ = network.connect_peer(false, Announcement { load, ..announce_slice(slice) }));
}

#[test]
fn scheduler_continues_after_a_solver_that_only_lacked_holders() {
    let mut network = create_joiner();
    connect_holders(&mut network, 0..1, Load::Idle);
    assert!(!run_holders(&mut network, 3.0).0.is_empty());
    connect_holders(&mut network, 1..100, Load::Idle);
    let (offer_counts, slots) = run_holders(&mut network, 8.0);
    assert!(slots.contains(&SPARSE_SLOT_COUNT), "{offer_counts:?} {slots:?}");
}

#[test]
fn solver_tries_retained_droplets_of_full_rank_before_it_fetches_from_loaded_holders() {
    for (load, has_offers) in [(Load::Serving, [false, true]), (Load::Idle, [true, true])] {
        let mut network = create_joiner();
        connect_holders(&mut network, 0..100, load);
        let (offer_counts, _) = run_holders(&mut network, 20.0);
        assert_eq!([0, 1].map(|index| offer_counts[index] > 0), has_offers, "{load:?}");
    }
}

#[test]
fn joiner_with_too_few_holders_takes_unpeelable_droplets_while_another_joiner_offers_symbols() {
    let mut network = create_joiner();
    connect_holders(&mut network, 0..10, Load::Serving);
    offer_all_symbols(&mut network, Load::Syncing);
    let mut droplets = BTreeSet::new();
    network.run_for(4.0, |network, action| match action {
        Action::Request { connection, id, request: Request::Droplet { droplet, .. }, .. } => {
            droplets.insert(droplet);
            // The joiner is slow, so the epoch never idles.
            let delay =
                if droplet.get_symbol().is_some() { Duration::from_secs(1) } else { HONEST_ROUND_TRIP };
            let message = Message::Data { id, payload: vec![0; SYMBOL_BYTES as usize].into() };
            network.schedule_event(delay, Event::Received { connection, message });
        }
        Action::Run(Job::Decode { epoch, droplet, source, .. })
            if droplet.slot == 0 || droplet.get_symbol().is_some() =>
        {
            let events = vec![DecodeEvent::Redundant { droplet, source: source.0 }];
            network.send_outcome(Outcome::Decoded { epoch, droplet, source, events });
        }
        Action::Run(job) => execute_job(network, job),
        _ => {}
    });
    // Peeling could use only the ten plain copies.
    assert!(droplets.len() > 50, "{}", droplets.len());
}

#[test]
fn full_uplink_offers_symbols_only_to_a_joiner_that_is_far_behind() {
    let mut network = create_advanced_joiner(400);
    let [client, peer, laggard] = [(); 3].map(|()| network.connect_peer(false, Announcement::default()));
    // No response ends, so the later requests wait.
    for (connection, symbol) in
        [client, peer].into_iter().flat_map(|id| (500..504).map(move |symbol| (id, symbol)))
    {
        let request = Request::Droplet { epoch: 0, droplet: cistern_code::DropletId::new_symbol(symbol) };
        let control = Control::Request { id: RequestId(2 * u64::from(symbol)), request };
        network.send_control(HONEST_ROUND_TRIP, connection, control);
    }
    network.run_for(0.3, |_, _| {});
    for (connection, first_byte) in [(laggard, 120), (peer, 50)] {
        let bitmap = Vec::from_iter((0..128).map(|index| if index < first_byte { 0 } else { u8::MAX }));
        network.send_control(Duration::ZERO, connection, Control::Symbols(SymbolOffer { epoch: 0, bitmap }));
    }
    let mut recipients = Vec::new();
    network.run_for(1.0, |_, action| {
        if let Action::Send { connection, message: Message::Control(Control::Symbols(_)) } = action {
            recipients.push(connection);
        }
    });
    assert_eq!(recipients, [laggard]);
}

#[test]
fn starved_host_replaces_no_request_whose_response_may_wait_in_its_socket() {
    for (delay, is_replaced) in [(Duration::ZERO, true), (Duration::from_millis(290), false)] {
        let (mut network, mut request_count) = (create_advanced_joiner(20), 0);
        (0..4).for_each(|_| offer_all_symbols(&mut network, Load::Idle));
        // The twentieth response is silent, and the test ends before its timeout.
        let mut end = Duration::MAX;
        while network.elapsed < end {
            network.elapsed += delay;
            network.run_for(0.01, |network, action| match action {
                Action::Request { connection, id, .. } => {
                    request_count += 1;
                    if request_count == 20 {
                        end = network.elapsed + Duration::from_secs(2);
                    } else {
                        network.send_data(connection, id, vec![0; SYMBOL_BYTES as usize]);
                    }
                }
                Action::Run(Job::Decode { epoch, droplet, source, .. }) => {
                    let (symbol, origin) = (droplet.get_symbol().unwrap(), Some((droplet, source.0)));
                    let events = vec![DecodeEvent::Resolved { symbol, origin }];
                    network.send_outcome(Outcome::Decoded { epoch, droplet, source, events });
                }
                _ => {}
            });
        }
        assert_eq!(request_count > 20, is_replaced, "{delay:?}");
    }
}

#[test]
fn starved_host_runs_no_solver_for_a_later_epoch_whose_holders_work_on_the_first() {
    let stored = StoredState { slice: Some(500), ..create_stored_state(2, Inventory::default()) };
    let mut network = Network::new(Config { is_full_rebuild: true, ..create_config() }, stored);
    let slice_epochs = rangemap::RangeSet::from_iter(Some(0..2));
    for slice in 0..130 {
        network.connect_peer(
            false,
            Announcement { slice_epochs: slice_epochs.clone(), ..announce_slice(slice) },
        );
    }
    let mut solved_epochs = Vec::new();
    for _ in 0..30 {
        network.elapsed += Duration::from_millis(140);
        network.run_for(0.01, |network, action| match action {
            Action::Request { connection, id, .. } => {
                network.drip_response(connection, id, SYMBOL_BYTES - 1000)
            }
            Action::Run(Job::Solve { epoch, .. }) => solved_epochs.push(epoch),
            Action::Run(job) => execute_job(network, job),
            _ => {}
        });
    }
    assert!(solved_epochs.is_empty(), "{solved_epochs:?}");
}
