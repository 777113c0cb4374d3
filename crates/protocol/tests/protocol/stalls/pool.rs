//! A crowd's pool of droplets, beside holders that it cannot use.

use std::time::Duration;

use cistern_code::{DecodeEvent, SolveResult};
use cistern_protocol::peers::{POOLED_DROPLETS_CAPABILITY, TEMPORARY_PEERS_CAPABILITY};
use cistern_protocol::*;

use super::harness::*;
use crate::common::*;

const SYMBOL_BYTES: u64 = 256 << 10;
const HOLDER_COUNT: u32 = 100;

fn announce_slice(slice: u32) -> Announcement {
    Announcement { slice, slice_epochs: [0..1; 1].into(), load: Load::Serving, ..Announcement::default() }
}

/// Returns a joiner with a manifest of the validators, loaded holders, and a partner that offers a few symbols.
fn create_crowd() -> (Network, ConnectionId) {
    let inventory = Inventory { manifest_epochs: [0..1; 1].into(), ..Inventory::default() };
    let stored = StoredState { slice: Some(500), ..create_stored_state(1, inventory) };
    let mut network = Network::new(Config { is_full_rebuild: true, ..create_config() }, stored);
    network.capabilities = TEMPORARY_PEERS_CAPABILITY | POOLED_DROPLETS_CAPABILITY;
    (0..HOLDER_COUNT).for_each(|slice| _ = network.connect_peer(false, announce_slice(slice)));
    let partner = network.connect_peer(false, Announcement { load: Load::Syncing, ..Default::default() });
    let offer = SymbolOffer { epoch: 0, bitmap: vec![0xff] };
    network.send_control(2 * HONEST_ROUND_TRIP, partner, Control::Symbols(offer));
    (network, partner)
}

/// Runs the jobs of a decoder that verifies symbols, and retains all other droplets.
fn execute_job(network: &mut Network, job: Job) {
    network.send_outcome(match job {
        Job::OpenDecoder { epoch, .. } => {
            let decoder = OpenedDecoder { symbol_bytes: SYMBOL_BYTES, known_symbols: Vec::new() };
            Outcome::DecoderOpened { epoch, result: Ok(decoder) }
        }
        Job::Solve { epoch, .. } => Outcome::Solved { epoch, result: Ok(SolveResult::default()) },
        Job::Decode { epoch, droplet, source, .. } => {
            let event = match droplet.get_symbol() {
                Some(symbol) => DecodeEvent::Resolved { symbol, origin: Some((droplet, source.0)) },
                None => DecodeEvent::Retained { droplet, source: source.0 },
            };
            Outcome::Decoded { epoch, droplet, source, events: vec![event] }
        }
        Job::DecodeProven { epoch, droplet, source, .. } => {
            let result = Ok(vec![DecodeEvent::Retained { droplet, source: source.0 }]);
            Outcome::ProvenDecoded { epoch, droplet, source, result }
        }
        _ => return,
    });
}

/// Only `partner` and the pooled requests get a response. The holders together send one droplet a second.
fn run_crowd(
    network: &mut Network,
    partner: ConnectionId,
    duration_s: f64,
    mut on_action: impl FnMut(&mut Network, &Action) -> bool,
) {
    let mut send_at = network.elapsed;
    let mut queue = std::collections::VecDeque::new();
    for _ in 0..(duration_s * 10.0) as u32 {
        network.run_for(0.1, |network, action| match action {
            action if !on_action(network, &action) => {}
            Action::Request { connection, id, .. } if connection == partner => {
                network.send_data(connection, id, vec![0; SYMBOL_BYTES as usize])
            }
            Action::Request { connection, id, request: Request::ProvenDroplet { .. }, .. } => {
                queue.push_back((connection, id))
            }
            Action::Send { connection, message: Message::Control(Control::Cancel { id }) } => {
                queue.retain(|&request| request != (connection, id));
                network.send_control(
                    HONEST_ROUND_TRIP,
                    connection,
                    Control::Refuse { id, refusal: Refusal::Cancelled },
                )
            }
            Action::Run(job) => execute_job(network, job),
            _ => {}
        });
        if network.elapsed >= send_at
            && let Some((connection, id)) = queue.pop_front()
        {
            send_at = network.elapsed + Duration::from_secs(1);
            network.send_data(connection, id, vec![0; SYMBOL_BYTES as usize]);
        }
    }
}

#[test]
fn holder_that_differs_from_the_manifest_of_a_decoder_is_not_banned() {
    let (mut network, partner) = create_crowd();
    let mut mismatch_count = 0;
    run_crowd(&mut network, partner, 10.0, |network, action| {
        let &Action::Run(Job::DecodeProven { epoch, droplet, source, .. }) = action else { return true };
        let result = Err(JobError::Mismatch { copy: CopyId { epoch, slice: droplet.slice }, slot: None });
        network.send_outcome(Outcome::ProvenDecoded { epoch, droplet, source, result });
        mismatch_count += 1;
        false
    });
    assert!(mismatch_count > 0);
    assert_eq!(network.node.get_status(get_clocks(network.elapsed)).peering.banned_peer_count, 0);
}

#[test]
fn slow_pool_does_not_keep_an_epoch_from_a_holder_of_the_previous_release() {
    let (mut network, partner) = create_crowd();
    let (mut holder, mut asked_at) = (None, None);
    run_crowd(&mut network, partner, 90.0, |network, action| {
        match *action {
            Action::Request { request: Request::ProvenDroplet { .. }, .. } if holder.is_none() => {
                network.capabilities = TEMPORARY_PEERS_CAPABILITY;
                holder = Some(network.connect_peer(false, announce_slice(HOLDER_COUNT)));
            }
            Action::Request { connection, request: Request::Droplet { .. }, .. }
                if holder == Some(connection) =>
            {
                asked_at.get_or_insert(network.elapsed);
            }
            _ => {}
        }
        true
    });
    assert!(holder.is_some() && asked_at.is_some(), "{holder:?}");
}

#[test]
fn offers_for_an_epoch_that_waits_for_its_consumer_take_no_memory() {
    let (mut network, partner) = create_crowd();
    network.schedule_event(Duration::ZERO, Event::StreamOpened { stream: StreamId(1), heights: 0..1 });
    let mut is_open = false;
    network.run_for(1.0, |network, action| {
        is_open &= !matches!(action, Action::Run(Job::CloseDecoder { .. }));
        if let Action::Run(Job::OpenDecoder { epoch, .. }) = action {
            is_open = true;
            let known_symbols = (0..create_config().coding.symbol_count).collect();
            let result = Ok(OpenedDecoder { symbol_bytes: SYMBOL_BYTES, known_symbols });
            network.send_outcome(Outcome::DecoderOpened { epoch, result });
        }
    });
    assert!(is_open);
    let mut send_offers = || {
        for _ in 0..20_000 {
            let offer = DropletOffer { epoch: 0, droplets: Vec::new(), arriving: Vec::new() };
            network.send_control(Duration::ZERO, partner, Control::Droplets(offer));
        }
        network.run_for(0.1, |_, action| assert!(!matches!(action, Action::Run(Job::CloseDecoder { .. }))));
    };
    let heap_bytes = allocation_counter::measure(|| (0..5).for_each(|_| send_offers())).bytes_current;
    assert!(heap_bytes < 64 << 10, "{heap_bytes}");
}
