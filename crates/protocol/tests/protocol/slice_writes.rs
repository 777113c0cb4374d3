//! What a rebuild does while the writes of its slices wait for the disk.

use std::ops::Range;
use std::time::Duration;

use crate::common::*;
use cistern_protocol::*;

const EPOCH_COUNT: u64 = 40;
const EPOCH_BYTES: u64 = 256 << 20;

/// Returns the epochs whose decoders a node without an output opens and closes. Only the writes of `written_epochs` finish.
fn list_decoder_jobs(
    budget_bytes: u64,
    slice: Option<u32>,
    written_epochs: Range<u64>,
) -> (Vec<u64>, Vec<u64>) {
    let finish_write = |epoch| written_epochs.contains(&epoch).then_some(Ok(()));
    let (opened_epochs, closed_epochs, _) = run_rebuild(budget_bytes, slice, false, finish_write);
    (opened_epochs, closed_epochs)
}

/// Runs a node whose decoders are complete as soon as they open. A write for which `finish_write` returns `None` stays
/// pending. Returns the opened epochs, the closed epochs, and the number of blocks in the output.
fn run_rebuild(
    budget_bytes: u64,
    slice: Option<u32>,
    has_output: bool,
    finish_write: impl Fn(u64) -> Option<Result<(), LocalError>>,
) -> (Vec<u64>, Vec<u64>, u64) {
    let config = Config {
        is_full_rebuild: true,
        has_seeds: false,
        decode_budget_bytes: budget_bytes,
        ..create_config()
    };
    let symbol_count = config.coding.symbol_count;
    let stored = StoredState { slice, ..create_stored_state(EPOCH_COUNT, Inventory::default()) };
    let mut node = Protocol::new(get_clocks(Duration::ZERO), config, stored);
    let mut events = Vec::from_iter(
        has_output.then_some(Event::StreamOpened { stream: StreamId::OUTPUT, heights: 0..EPOCH_COUNT }),
    );
    let mut output_count = 0;
    let (mut inventory, mut opened_epochs, mut closed_epochs) =
        (Inventory::default(), Vec::new(), Vec::new());
    for now in (0..400).map(|step| get_clocks(STEP * step)) {
        events.drain(..).for_each(|event| node.handle_event(now, event));
        while let Some(action) = node.poll_action(now) {
            let mut report = |outcome| events.push(Event::Outcome(outcome));
            match action {
                Action::Run(Job::OpenDecoder { epoch, .. }) => {
                    opened_epochs.push(epoch);
                    let symbol_bytes = EPOCH_BYTES / u64::from(symbol_count);
                    let decoder = OpenedDecoder { symbol_bytes, known_symbols: (0..symbol_count).collect() };
                    report(Outcome::DecoderOpened { epoch, result: Ok(decoder) });
                }
                Action::Run(Job::CloseDecoder(epoch)) => {
                    closed_epochs.push(epoch);
                    report(Outcome::DecoderClosed(epoch));
                }
                Action::Run(Job::Deliver { stream, heights, .. }) => {
                    output_count = heights.end;
                    report(Outcome::Delivered { stream, next_height: heights.end, result: Ok(()) });
                }
                Action::Run(Job::StoreSlice { epoch, .. }) => {
                    let Some(result) = finish_write(epoch) else { continue };
                    if result.is_ok() {
                        inventory.slice_epochs.insert(epoch..epoch + 1);
                        inventory.verified_epochs.insert(epoch..epoch + 1);
                        report(Outcome::InventoryChanged(inventory.clone()));
                    }
                    report(Outcome::SliceStored { epoch, result });
                }
                Action::ReportUnavailable { height, .. } => panic!("height {height} is reported unavailable"),
                _ => {}
            }
        }
    }
    (opened_epochs, closed_epochs, output_count)
}

#[test]
fn output_does_not_pass_an_epoch_whose_slice_a_crash_would_lose() {
    for (slice, pending_epoch) in [(None, 0), (Some(0), 0), (Some(0), 5), (Some(0), EPOCH_COUNT)] {
        let (opened_epochs, _, output_count) =
            run_rebuild(3 * EPOCH_BYTES, slice, true, |epoch| (epoch != pending_epoch).then_some(Ok(())));
        assert_eq!(output_count, pending_epoch);
        assert_eq!(opened_epochs, Vec::from_iter(0..opened_epochs.len() as u64));
    }
}

#[test]
fn output_continues_while_the_writes_of_slices_fail() {
    let fail_write = |_| Some(Err(LocalError("disk error".into())));
    assert_eq!(run_rebuild(3 * EPOCH_BYTES, Some(0), true, fail_write).2, EPOCH_COUNT);
}

#[test]
fn each_epoch_is_opened_once_while_one_write_is_pending() {
    let (opened_epochs, _) = list_decoder_jobs(3 * EPOCH_BYTES, Some(0), 1..EPOCH_COUNT);
    assert_eq!(opened_epochs, Vec::from_iter(0..EPOCH_COUNT));
}

#[test]
fn a_full_backlog_pauses_the_rebuild_and_no_epoch_is_opened_again() {
    // A sixteenth of the budget holds 10 slices, and the 11th fills the backlog.
    let (opened_epochs, closed_epochs) = list_decoder_jobs(2 * EPOCH_BYTES, Some(0), 0..0);
    assert!((11..=12).contains(&opened_epochs.len()), "{opened_epochs:?}");
    assert_eq!(opened_epochs, Vec::from_iter(0..opened_epochs.len() as u64));
    assert_eq!(closed_epochs, opened_epochs);
}

#[test]
fn symbols_that_are_encoded_after_a_redraw_count_toward_the_budget() {
    assert_eq!(list_decoder_jobs(EPOCH_BYTES, None, 0..0), (vec![0], Vec::new()));
}

#[test]
fn disputed_slice_is_encoded_again_once() {
    for is_raw in [false, true] {
        let epochs = rangemap::RangeSet::from_iter(std::iter::once(0..EPOCH_COUNT));
        let mut inventory = Inventory {
            slice_epochs: epochs.clone(),
            saved_epochs: epochs.clone(),
            verified_epochs: epochs,
            raw_heights: is_raw.then_some(5..6).into_iter().collect(),
            disputed_epoch: Some(5),
            ..Inventory::default()
        };
        let config = Config { has_seeds: false, ..create_config() };
        let symbol_count = config.coding.symbol_count;
        let stored = StoredState { slice: Some(0), ..create_stored_state(EPOCH_COUNT, inventory.clone()) };
        let mut node = Protocol::new(get_clocks(Duration::ZERO), config, stored);
        let (mut outcomes, mut writes) = (Vec::new(), Vec::new());
        for now in (0..400).map(|step| get_clocks(STEP * step)) {
            outcomes.drain(..).for_each(|outcome| node.handle_event(now, Event::Outcome(outcome)));
            while let Some(action) = node.poll_action(now) {
                match action {
                    Action::Run(Job::OpenDecoder { epoch, .. }) => {
                        let symbol_bytes = EPOCH_BYTES / u64::from(symbol_count);
                        let decoder =
                            OpenedDecoder { symbol_bytes, known_symbols: (0..symbol_count).collect() };
                        outcomes.push(Outcome::DecoderOpened { epoch, result: Ok(decoder) });
                    }
                    Action::Run(Job::CloseDecoder(epoch)) => outcomes.push(Outcome::DecoderClosed(epoch)),
                    Action::Run(Job::StoreSlice { epoch, origin, .. }) => {
                        writes.push((epoch, origin));
                        inventory.disputed_epoch = None;
                        outcomes.push(Outcome::InventoryChanged(inventory.clone()));
                        outcomes.push(Outcome::SliceStored { epoch, result: Ok(()) });
                    }
                    _ => {}
                }
            }
        }
        assert_eq!(writes, [(5, if is_raw { BlockOrigin::Raw } else { BlockOrigin::Decoder(5) })]);
    }
}
