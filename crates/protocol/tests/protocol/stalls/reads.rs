//! Partial reads of pruned blocks, on a congested link and beside other work.

use std::collections::VecDeque;
use std::time::Duration;

use cistern_code::DecodeEvent;
use cistern_protocol::peers::{PeerRecord, PeeringMessage};
use cistern_protocol::*;
use ed25519_dalek::SigningKey;
use rangemap::RangeSet;

use super::harness::*;
use crate::common::*;

const EPOCH_COUNT: u64 = 3;
const EPOCH_BLOCK_COUNT: u64 = 128;
const SYMBOL_BYTES: u64 = 8 << 10;
const EPOCH_BYTES: u64 = 1024 * SYMBOL_BYTES;

/// Returns a node that has only the first `slice_count` slices, and whose reads have the memory of `read_symbol_count` symbols.
fn create_reader(slice_count: u64, read_symbol_count: u64) -> Network {
    let mut network = connect_reader(slice_count, read_symbol_count, 205);
    network.run_for(1.0, answer_action);
    network
}

fn connect_reader(slice_count: u64, read_symbol_count: u64, holder_count: u32) -> Network {
    let epochs = RangeSet::from_iter(Some(0..EPOCH_COUNT));
    let inventory = Inventory {
        slice_epochs: RangeSet::from_iter(Some(0..slice_count)),
        saved_epochs: epochs.clone(),
        ..Inventory::default()
    };
    let mut stored = create_stored_state(EPOCH_COUNT * EPOCH_BLOCK_COUNT, inventory);
    stored.epochs.truncate(EPOCH_COUNT as usize);
    for epoch in &mut stored.epochs {
        epoch.first_height *= EPOCH_BLOCK_COUNT;
        (epoch.last_height, epoch.body_bytes) = (epoch.first_height + EPOCH_BLOCK_COUNT - 1, EPOCH_BYTES);
    }
    let mut config = create_config();
    (config.coding.epoch_bytes, config.decode_budget_bytes) = (EPOCH_BYTES, 0);
    config.read_budget_bytes = read_symbol_count * SYMBOL_BYTES;
    let announcement = Announcement { tip: stored.tip, slice_epochs: epochs, ..Announcement::default() };
    let mut network = Network::new(config, stored);
    for slice in 0..holder_count {
        network.connect_peer(false, Announcement { slice, ..announcement.clone() });
    }
    network
}

/// Answers every request. A decoder is complete once it opens, and the output never finishes a delivery.
fn answer_action(network: &mut Network, action: Action) {
    let outcome = match action {
        Action::Request { connection, id, .. } => {
            return network.send_data(connection, id, vec![0; SYMBOL_BYTES as usize]);
        }
        Action::Run(Job::Read(ReadJob::Open(epoch))) => {
            let map = SymbolMap {
                symbol_bytes: SYMBOL_BYTES,
                first_height: epoch * EPOCH_BLOCK_COUNT,
                block_symbols: (0..EPOCH_BLOCK_COUNT as u16).map(|index| 8 * index..8 * index + 8).collect(),
            };
            Some(Outcome::Read(ReadOutcome::Opened { epoch, result: Ok(map) }))
        }
        Action::Run(Job::Read(job)) => execute_read_job(job, SYMBOL_BYTES),
        Action::Run(Job::OpenDecoder { epoch, .. } | Job::OpenDiskDecoder { epoch, .. }) => {
            let decoder = OpenedDecoder { symbol_bytes: SYMBOL_BYTES, known_symbols: (0..1024).collect() };
            Some(Outcome::DecoderOpened { epoch, result: Ok(decoder) })
        }
        Action::Run(Job::CloseDecoder(epoch)) => Some(Outcome::DecoderClosed(epoch)),
        Action::Run(Job::Deliver { stream, heights, .. }) if stream != StreamId::OUTPUT => {
            Some(Outcome::Delivered { stream, next_height: heights.end, result: Ok(()) })
        }
        _ => None,
    };
    outcome.into_iter().for_each(|outcome| network.send_outcome(outcome));
}

fn open_read(network: &mut Network, height: u64) {
    let event = Event::StreamOpened { stream: StreamId(height + 1), heights: height..height + 1 };
    network.schedule_event(Duration::ZERO, event);
}

/// Reads some blocks on a fast link, and then one on a link that passes `droplets_per_s`. Returns the requests for that one.
fn count_requests_after_slowdown(droplets_per_s: u32) -> usize {
    let mut network = create_reader(EPOCH_COUNT, 191);
    for height in 0..40 {
        open_read(&mut network, height);
        network.run_for(0.05, |network, action| match action {
            Action::Request { connection, id, .. } => {
                let message = Message::Data { id, payload: vec![0; SYMBOL_BYTES as usize].into() };
                network.schedule_event(Duration::ZERO, Event::Received { connection, message });
            }
            action => answer_action(network, action),
        });
    }
    open_read(&mut network, EPOCH_BLOCK_COUNT);
    let (mut queue, mut request_count, mut is_delivered) = (VecDeque::new(), 0, false);
    while !is_delivered {
        network.run_for(f64::from(droplets_per_s).recip(), |network, action| match action {
            Action::Request { connection, id, .. } => {
                queue.push_back((connection, id));
                request_count += 1;
            }
            Action::Run(Job::OpenDecoder { .. }) => panic!("a rebuild after {request_count} requests"),
            Action::Run(Job::Deliver { .. }) => is_delivered = true,
            action => answer_action(network, action),
        });
        if let Some((connection, id)) = queue.pop_front() {
            network.send_data(connection, id, vec![0; SYMBOL_BYTES as usize]);
        }
        for &(connection, id) in &queue {
            let received_bytes = network.elapsed.as_millis() as u64 / 20;
            network.schedule_event(Duration::ZERO, Event::DataProgress { connection, id, received_bytes });
        }
    }
    request_count
}

#[test]
fn read_does_not_replace_its_whole_plan_while_every_response_lags() {
    let request_count = count_requests_after_slowdown(10);
    assert!(request_count <= 100, "{request_count} requests");
}

/// Returns the audits that end during 30 s with one read every 2 s, and whether one has a result.
fn audit_beside_reads(read_symbol_count: u64, has_output: bool) -> (u64, bool) {
    let mut network = create_reader(EPOCH_COUNT, read_symbol_count);
    if has_output {
        let heights = 0..EPOCH_COUNT * EPOCH_BLOCK_COUNT;
        network.schedule_event(Duration::ZERO, Event::StreamOpened { stream: StreamId::OUTPUT, heights });
    }
    network.run_for(5.0, answer_action);
    network.node.request_audit(Some(0));
    let mut delivery_count = 0;
    for index in 0..15 {
        open_read(&mut network, index * 25);
        network.run_for(2.0, |network, action| {
            delivery_count += usize::from(matches!(action, Action::Run(Job::Deliver { .. })));
            answer_action(network, action);
        });
    }
    assert_eq!(delivery_count, 15);
    let coverage = network.node.get_status(get_clocks(network.elapsed)).coverage;
    (coverage.audit_count, coverage.live_slice_count.is_some_and(|count| count >= 200))
}

#[test]
fn reads_beside_a_paused_output_restart_no_audit() {
    assert_eq!(audit_beside_reads(191, true), (1, true));
}

#[test]
fn reads_that_rebuild_their_epoch_restart_no_audit() {
    for has_output in [false, true] {
        assert_eq!(audit_beside_reads(1, has_output), (1, true), "has_output={has_output}");
    }
}

/// Streams epochs 0 and 1 with the memory for one. Every partial read fails, and a rebuild takes 3 s. Returns the
/// epochs in the order of their first delivery or slice write.
fn list_epochs_beside_stream(mut network: Network) -> Vec<u64> {
    let (heights, mut epochs) = (0..2 * EPOCH_BLOCK_COUNT, Vec::new());
    network.schedule_event(Duration::ZERO, Event::StreamOpened { stream: StreamId(1), heights });
    network.run_for(30.0, |network, action| match action {
        Action::Run(Job::OpenDecoder { epoch, .. }) => {
            let decoder = OpenedDecoder { symbol_bytes: SYMBOL_BYTES, known_symbols: (1..1024).collect() };
            network.send_outcome(Outcome::DecoderOpened { epoch, result: Ok(decoder) });
        }
        Action::Run(Job::Decode { epoch, droplet, source, .. }) => {
            let events = vec![DecodeEvent::Resolved { symbol: 0, origin: Some((droplet, source.0)) }];
            let outcome = Outcome::Decoded { epoch, droplet, source, events };
            network.schedule_event(Duration::from_secs(3), Event::Outcome(outcome));
        }
        Action::Run(
            Job::StoreSlice { epoch, .. } | Job::Deliver { origin: BlockOrigin::Decoder(epoch), .. },
        ) => {
            epochs.push(epoch);
            answer_action(network, action);
        }
        action => answer_action(network, action),
    });
    epochs.dedup();
    epochs
}

#[test]
fn stream_does_not_evict_the_epoch_of_a_read_that_failed_earlier() {
    let mut network = create_reader(EPOCH_COUNT, 1);
    open_read(&mut network, 2 * EPOCH_BLOCK_COUNT);
    assert_eq!(list_epochs_beside_stream(network), [2, 0, 1]);
}

#[test]
fn stream_does_not_evict_the_epoch_of_a_missing_slice() {
    assert_eq!(list_epochs_beside_stream(create_reader(2, 1)).first(), Some(&2));
}

/// Of 200 holders, 80 accept connections and then stay silent. Peeling reaches few blocks without them.
#[test]
fn reads_wait_for_no_dial_to_a_silent_holder() {
    let mut network = connect_reader(EPOCH_COUNT, 1024, 120);
    let mut records = Vec::from_iter((120..200).map(|slice: u8| {
        let address = ([127, 2, slice, 1], 1000).into();
        PeerRecord::sign(&SigningKey::from_bytes(&[slice; 32]), address, slice.into(), 0)
    }));
    let mut handle_action = |network: &mut Network, action| match action {
        Action::Send {
            connection,
            message: Message::Control(Control::Peering(PeeringMessage::Query(_))),
        } => {
            let records = records.drain(..records.len().min(20)).map(Into::into).collect();
            network.send_control(
                Duration::ZERO,
                connection,
                Control::Peering(PeeringMessage::Records(records)),
            );
        }
        Action::Dial(address) => {
            let event =
                Event::DialFailed { address, kind: DialFailure::HandshakeTimeout, cause: String::new() };
            network.schedule_event(Duration::from_secs(10), event);
        }
        action => answer_action(network, action),
    };
    network.run_for(2.0, &mut handle_action);
    assert!(network.node.get_status(get_clocks(network.elapsed)).peering.known_address_count >= 80);
    let mut durations = Vec::new();
    for height in (0..EPOCH_COUNT * EPOCH_BLOCK_COUNT).step_by(37) {
        open_read(&mut network, height);
        let (start_time, mut is_delivered) = (network.elapsed, false);
        while !is_delivered && network.elapsed < start_time + Duration::from_secs(120) {
            network.run_for(0.1, |network, action| {
                is_delivered |= matches!(action, Action::Run(Job::Deliver { .. }));
                handle_action(network, action);
            });
        }
        durations.push(network.elapsed - start_time);
    }
    assert!(durations.iter().all(|&duration| duration < Duration::from_secs(10)), "{durations:?}");
}
