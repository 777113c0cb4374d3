//! What one consumer of history may take from the node and from the other consumers.

use std::ops::Range;
use std::time::Duration;

use cistern_protocol::*;
use rangemap::RangeSet;

use super::network::Behavior::*;
use super::network::*;
use crate::common::*;

const EPOCH_COUNT: u64 = 40;

fn create_saved_inventory(epoch_count: u64) -> Inventory {
    let epochs = create_set(0..epoch_count);
    Inventory { slice_epochs: epochs.clone(), saved_epochs: epochs, ..Inventory::default() }
}

/// The test's executor never finishes a delivery, so the stream is stuck once its first epoch is complete.
fn open_stream(network: &mut Network, stream: StreamId, first_epoch: u64) {
    let heights = first_epoch * BLOCKS_PER_EPOCH..EPOCH_COUNT * BLOCKS_PER_EPOCH;
    network.events.push(Event::StreamOpened { stream, heights });
}

#[test]
fn each_stream_gets_its_epoch_beside_consumers_that_have_stopped_reading() {
    // Late responses let a consumer's lookahead take every decoder before its first epoch is complete.
    for (first_stream, behavior) in
        [(StreamId::OUTPUT, Honest), (StreamId(1), Honest), (StreamId::OUTPUT, Late(Duration::from_secs(1)))]
    {
        let mut network = Network::new(EPOCH_COUNT, create_saved_inventory(EPOCH_COUNT));
        network.answers_pings = true;
        open_stream(&mut network, first_stream, 0);
        network.add_holders(0..40, behavior).run_for(30);
        for (stream, epoch) in [(2, 39), (3, 38), (4, 37)] {
            open_stream(&mut network, StreamId(stream), epoch);
            let requests = network.run_for(15).requests.iter();
            let is_for_epoch = |request: &&Request| matches!(request, Request::Droplet { epoch: other, .. } if *other == epoch);
            let droplet_count = requests.filter(is_for_epoch).count();
            assert!(droplet_count >= 16, "{droplet_count} droplets of epoch {epoch} beside {first_stream:?}");
        }
    }
}

/// Returns the epochs with a slice, once a node has run beside a stream that waits 8 epochs before the last one.
fn mint_last_slice_beside_stream(is_nearly_raw: bool) -> RangeSet<u64> {
    let last_epoch = EPOCH_COUNT - 1;
    let first_height = last_epoch * BLOCKS_PER_EPOCH;
    let raw_heights =
        if is_nearly_raw { create_set(first_height..first_height + 1) } else { RangeSet::new() };
    let inventory = Inventory { raw_heights, ..create_saved_inventory(last_epoch) };
    let mut network = Network::with_config(EPOCH_COUNT, inventory, |config| {
        // One consumer reserves 8 MiB.
        config.decode_budget_bytes = (8 << 20) + 2 * config.coding.epoch_bytes;
    });
    // The stream waits for an epoch that no peer offers.
    open_stream(&mut network, StreamId(1), last_epoch - 8);
    network
        .add_holders(0..10, Honest)
        .edit_announcements(|announcement| announcement.slice_epochs = create_set(last_epoch..EPOCH_COUNT));
    network.run_for(4).inventory.slice_epochs.clone()
}

#[test]
fn nearly_raw_epoch_is_completed_before_a_stream_reaches_it() {
    assert_eq!(mint_last_slice_beside_stream(true), create_set(0..EPOCH_COUNT));
}

#[test]
fn missing_epoch_is_fetched_before_a_stream_reaches_it() {
    assert_eq!(mint_last_slice_beside_stream(false), create_set(0..EPOCH_COUNT));
}

/// Streams `streamed_count` of the 32 large blocks that follow 4,000 small ones in an epoch. Returns the heights that
/// partial reads deliver, and whether the epoch is rebuilt.
fn stream_large_blocks(streamed_count: u64) -> (Vec<Range<u64>>, bool) {
    const SYMBOL_BYTES: u64 = 1 << 20;
    let (small_count, large_count) = (4000, 32);
    let mut config = Config { read_budget_bytes: 64 << 20, ..create_config() };
    config.coding.symbol_count = 64;
    let mut stored = create_stored_state(small_count + large_count, create_saved_inventory(1));
    stored.epochs.truncate(1);
    (stored.epochs[0].last_height, stored.epochs[0].body_bytes) =
        (small_count + large_count - 1, 64 * SYMBOL_BYTES);
    let block_symbols = (0..small_count).map(|_| 0..1).chain((0..32).map(|index| 2 * index..2 * index + 2));
    let map =
        SymbolMap { symbol_bytes: SYMBOL_BYTES, first_height: 0, block_symbols: block_symbols.collect() };

    let mut node = Protocol::new(get_clocks(Duration::ZERO), config, stored);
    let heights = small_count..small_count + streamed_count;
    let mut events = vec![Event::StreamOpened { stream: StreamId(1), heights }];
    for index in 1..=120 {
        let announcement = Announcement {
            slice: u32::from(index) - 1,
            clock_unix_ms: 1,
            slice_epochs: create_set(0..1),
            ..Announcement::default()
        };
        events.extend(list_peer_handshake_events(index, true));
        events.push(receive_announcement(index, announcement));
    }
    let (mut deliveries, mut is_rebuilt) = (Vec::new(), false);
    for now in (0..1200).map(|step| get_clocks(STEP * step)) {
        events.drain(..).for_each(|event| node.handle_event(now, event));
        while let Some(action) = node.poll_action(now) {
            events.extend(match action {
                Action::Run(Job::Read(ReadJob::Open(epoch))) => {
                    Some(Event::Outcome(Outcome::Read(ReadOutcome::Opened {
                        epoch,
                        result: Ok(map.clone()),
                    })))
                }
                Action::Run(Job::Read(job)) => execute_read_job(job, SYMBOL_BYTES).map(Event::Outcome),
                Action::Request { connection, id, request: Request::Droplet { .. }, .. } => {
                    Some(Event::Received {
                        connection,
                        message: Message::Data { id, payload: vec![0].into() },
                    })
                }
                Action::Run(Job::Deliver { stream, heights, origin: BlockOrigin::Cache(_), .. }) => {
                    deliveries.push(heights.clone());
                    Some(Event::Outcome(Outcome::Delivered {
                        stream,
                        next_height: heights.end,
                        result: Ok(()),
                    }))
                }
                Action::Run(Job::OpenDecoder { .. }) => {
                    is_rebuilt = true;
                    None
                }
                _ => None,
            });
        }
    }
    (deliveries, is_rebuilt)
}

#[test]
fn partial_read_of_large_blocks_is_not_sized_by_the_mean_block() {
    assert_eq!(stream_large_blocks(8), (vec![4000..4003, 4003..4006, 4006..4008], false));
}

#[test]
fn few_blocks_with_most_bytes_of_an_epoch_are_rebuilt() {
    let (deliveries, is_rebuilt) = stream_large_blocks(32);
    assert!(is_rebuilt && deliveries.len() <= 1, "{deliveries:?}, {is_rebuilt}");
}

/// Reads one block beside an output that has the memory of the only epoch that fits, and never finishes a delivery.
/// No peer supplies a droplet, so the partial read fails. Returns the action that ends the read.
fn read_beside_paused_output(is_decodable: bool) -> Option<Action> {
    const SYMBOL_BYTES: u64 = 256 << 10;
    let config = Config { decode_budget_bytes: 1024 * SYMBOL_BYTES, ..create_config() };
    let mut stored = create_stored_state(101, create_saved_inventory(2));
    stored.epochs.truncate(2);
    stored.epochs[1].last_height = 100;
    let map = SymbolMap { symbol_bytes: SYMBOL_BYTES, first_height: 1, block_symbols: vec![0..8; 100] };
    let mut node = Protocol::new(get_clocks(Duration::ZERO), config, stored);
    let mut events = vec![
        Event::StreamOpened { stream: StreamId::OUTPUT, heights: 0..101 },
        Event::StreamOpened { stream: StreamId(1), heights: 50..51 },
    ];
    for now in (0..Duration::from_secs(90).div_duration_f64(STEP) as u32).map(|step| get_clocks(STEP * step))
    {
        events.drain(..).for_each(|event| node.handle_event(now, event));
        while let Some(action) = node.poll_action(now) {
            let open_decoder = |epoch, is_complete| {
                let known_symbols = (0..1024).filter(|_| is_complete).collect();
                Outcome::DecoderOpened {
                    epoch,
                    result: Ok(OpenedDecoder { symbol_bytes: SYMBOL_BYTES, known_symbols }),
                }
            };
            let outcome = match action {
                Action::Run(Job::Deliver { stream: StreamId(1), .. }) | Action::ReportUnavailable { .. } => {
                    return Some(action);
                }
                Action::Run(Job::OpenDecoder { epoch, .. }) => {
                    assert_eq!(epoch, 0, "a second epoch exceeds the memory");
                    Some(open_decoder(epoch, true))
                }
                Action::Run(Job::OpenDiskDecoder { epoch, .. }) => Some(open_decoder(epoch, is_decodable)),
                Action::Run(Job::Solve { epoch, .. }) => {
                    Some(Outcome::Solved { epoch, result: Ok(Default::default()) })
                }
                Action::Run(Job::Read(ReadJob::Open(epoch))) => {
                    Some(Outcome::Read(ReadOutcome::Opened { epoch, result: Ok(map.clone()) }))
                }
                Action::Run(Job::Read(job)) => execute_read_job(job, SYMBOL_BYTES),
                _ => None,
            };
            events.extend(outcome.map(Event::Outcome));
        }
    }
    None
}

#[test]
fn failed_read_beside_a_paused_output_is_decoded_on_disk_or_reported_unavailable() {
    let action = read_beside_paused_output(true);
    assert!(
        matches!(action, Some(Action::Run(Job::Deliver { origin: BlockOrigin::Decoder(1), .. }))),
        "{action:?}"
    );
    let action = read_beside_paused_output(false);
    assert!(matches!(action, Some(Action::ReportUnavailable { height: 50, .. })), "{action:?}");
}

#[test]
fn slow_consumer_whose_read_fails_takes_the_memory_of_a_stuck_one() {
    const SYMBOL_BYTES: u64 = 256 << 10;
    let (stuck_stream, slow_stream) = (StreamId(1), StreamId(2));
    let config = Config { decode_budget_bytes: 1024 * SYMBOL_BYTES, ..create_config() };
    let inventory = Inventory { raw_heights: create_set(50..51), ..create_saved_inventory(2) };
    let mut stored = create_stored_state(101, inventory);
    stored.epochs.truncate(2);
    stored.epochs[1].last_height = 100;
    let map = SymbolMap { symbol_bytes: SYMBOL_BYTES, first_height: 1, block_symbols: vec![0..8; 100] };
    let mut node = Protocol::new(get_clocks(Duration::ZERO), config, stored);
    let mut events = vec![
        Event::StreamOpened { stream: stuck_stream, heights: 0..1 },
        Event::StreamOpened { stream: slow_stream, heights: 50..60 },
    ];
    for now in (0..Duration::from_secs(90).div_duration_f64(STEP) as u32).map(|step| STEP * step) {
        // The raw block takes 5 s. No peer supplies a droplet, so the partial read of the next one fails.
        if now == Duration::from_secs(5) {
            events.push(Event::Outcome(Outcome::Delivered {
                stream: slow_stream,
                next_height: 51,
                result: Ok(()),
            }));
        }
        events.drain(..).for_each(|event| node.handle_event(get_clocks(now), event));
        while let Some(action) = node.poll_action(get_clocks(now)) {
            let outcome = match action {
                Action::Run(Job::Deliver { stream, heights, .. }) if heights.start == 51 => {
                    return assert_eq!(stream, slow_stream);
                }
                Action::Run(Job::OpenDecoder { epoch, .. }) => {
                    let decoder =
                        OpenedDecoder { symbol_bytes: SYMBOL_BYTES, known_symbols: (0..1024).collect() };
                    Some(Outcome::DecoderOpened { epoch, result: Ok(decoder) })
                }
                Action::Run(Job::CloseDecoder(epoch)) => Some(Outcome::DecoderClosed(epoch)),
                Action::Run(Job::Read(ReadJob::Open(epoch))) => {
                    Some(Outcome::Read(ReadOutcome::Opened { epoch, result: Ok(map.clone()) }))
                }
                Action::Run(Job::Read(job)) => execute_read_job(job, SYMBOL_BYTES),
                _ => None,
            };
            events.extend(outcome.map(Event::Outcome));
        }
    }
    panic!("height 51 was not delivered within 90 s");
}

#[test]
fn paused_output_stops_no_audit_with_memory_for_one_epoch() {
    let mut network = Network::with_config(EPOCH_COUNT, create_saved_inventory(EPOCH_COUNT), |config| {
        config.decode_budget_bytes = config.coding.epoch_bytes;
    });
    open_stream(&mut network, StreamId::OUTPUT, 0);
    network.add_holders(0..10, Honest).run_for(10).protocol.request_audit(None);
    let coverage = network.run_for(9).get_status().coverage;
    assert!(coverage.live_slice_count.is_some(), "a paused output delays audits");
    assert!(network.spilled_symbol_count > 0, "the output has all the memory");
}

#[test]
fn audit_keeps_its_symbols_on_disk_only_if_they_exceed_the_memory() {
    for (budget_symbol_count, is_spill_expected) in [(4, true), (32, false)] {
        let mut network = Network::with_config(1, create_saved_inventory(1), |config| {
            config.decode_budget_bytes = budget_symbol_count * SYMBOL_BYTES;
        });
        network.protocol.request_audit(None);
        assert_eq!(network.add_holders(0..10, Honest).run_for(9).get_status().saved_height, Some(1));
        assert_eq!(network.spilled_symbol_count > 0, is_spill_expected);
    }
}

#[test]
fn repair_beside_a_paused_output_is_decoded_on_disk() {
    let mut network = Network::with_config(EPOCH_COUNT, create_saved_inventory(EPOCH_COUNT), |config| {
        config.decode_budget_bytes = config.coding.epoch_bytes;
        config.coding.min_saved_slices = 40;
    });
    network.answers_pings = true;
    open_stream(&mut network, StreamId::OUTPUT, 0);
    network.add_holders(0..10, Honest).run_for(10).protocol.request_audit(Some(5));
    network.run_for(60);
    assert_eq!(network.disk_epochs.first(), Some(&5));
    let request_count = network.requests.len();
    let is_output_epoch = |request: &Request| matches!(request, Request::Droplet { epoch: 0, .. });
    let requests = &network.run_for(20).requests[request_count..];
    assert!(!requests.iter().any(is_output_epoch) && network.get_status().is_output_blocked);
}

/// Streams epoch 0 of a node without peers, whose `run_job` returns the outcomes. Returns the time and the action that
/// ends the wait for the first block.
fn stream_during_fault(
    mut run_job: impl FnMut(Duration, Option<Job>) -> Option<Outcome>,
) -> Option<(Duration, Action)> {
    let stored = create_stored_state(2, create_saved_inventory(2));
    let mut node = Protocol::new(get_clocks(Duration::ZERO), create_config(), stored);
    let mut events = vec![Event::StreamOpened { stream: StreamId(1), heights: 0..1 }];
    for time in (0..Duration::from_secs(90).div_duration_f64(STEP) as u32).map(|step| STEP * step) {
        events.extend(run_job(time, None).map(Event::Outcome));
        events.drain(..).for_each(|event| node.handle_event(get_clocks(time), event));
        while let Some(action) = node.poll_action(get_clocks(time)) {
            match action {
                Action::Run(Job::Deliver { .. }) | Action::ReportLocalFault { .. } => {
                    return Some((time, action));
                }
                Action::Run(job) => events.extend(run_job(time, Some(job)).map(Event::Outcome)),
                _ => {}
            }
        }
    }
    None
}

fn create_disk_error() -> LocalError {
    LocalError("the disk is full".into())
}

/// Fails the decoders that open before `fault_end`. Later ones know `known_count` symbols.
fn open_decoder(time: Duration, job: Job, fault_end: Duration, known_count: u16) -> Option<Outcome> {
    let Job::OpenDecoder { epoch, .. } = job else { return None };
    let decoder = OpenedDecoder { symbol_bytes: 256 << 10, known_symbols: (0..known_count).collect() };
    let result = if time < fault_end { Err(create_disk_error()) } else { Ok(decoder) };
    Some(Outcome::DecoderOpened { epoch, result })
}

fn assert_fault_is_reported(result: Option<(Duration, Action)>, expected_times_s: Range<u64>) {
    let Some((time, Action::ReportLocalFault { height: 0, error, .. })) = result else {
        panic!("{result:?}")
    };
    assert_eq!(error, create_disk_error());
    assert!(expected_times_s.contains(&time.as_secs()), "{time:?}");
}

#[test]
fn stream_ends_with_the_cause_if_its_decoder_keeps_failing() {
    let result = stream_during_fault(|time, job| open_decoder(time, job?, Duration::MAX, 0));
    assert_fault_is_reported(result, 10..15);
}

#[test]
fn stream_outlasts_a_short_failure_of_its_decoder() {
    let result = stream_during_fault(|time, job| open_decoder(time, job?, Duration::from_secs(5), 1024));
    assert!(matches!(result, Some((_, Action::Run(Job::Deliver { .. })))), "{result:?}");
}

#[test]
fn stream_without_a_source_ends_during_a_fault_of_another_job() {
    let result = stream_during_fault(|time, job| match job {
        Some(Job::Solve { epoch, .. }) => Some(Outcome::Solved { epoch, result: Ok(Default::default()) }),
        Some(job) => open_decoder(time, job, Duration::ZERO, 0),
        None => Some(Outcome::LocalFault(create_disk_error())),
    });
    assert_fault_is_reported(result, 60..75);
}

#[test]
fn output_whose_deliveries_keep_failing_delays_no_prune() {
    let inventory =
        Inventory { raw_heights: create_set(0..3 * BLOCKS_PER_EPOCH), ..create_saved_inventory(3) };
    let mut network = Network::new(3, inventory);
    open_stream(&mut network, StreamId::OUTPUT, 0);
    network.add_holders(0..10, Honest);
    for elapsed_s in 0..5 {
        assert_eq!(
            network.run_for(1).pruned_epochs.len(),
            if elapsed_s < 3 { 0 } else { 3 },
            "{elapsed_s} s"
        );
        let result = Err(create_disk_error());
        network.events.push(Event::Outcome(Outcome::Delivered {
            stream: StreamId::OUTPUT,
            next_height: 0,
            result,
        }));
    }
}
