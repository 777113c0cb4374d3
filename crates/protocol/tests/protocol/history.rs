//! What counts toward a saved epoch, and what cannot stop a node from fetching history.

use std::ops::Range;
use std::time::Duration;

use crate::common::*;
use cistern_code::{DecodeEvent, DegreeClass, DropletGraph, DropletId, SolveResult};
use cistern_protocol::*;
use rangemap::RangeSet;

fn create_set(range: Range<u64>) -> RangeSet<u64> {
    RangeSet::from_iter([range])
}

/// A node for which one holder saves an epoch.
fn create_node(epoch_count: u64, inventory: Inventory) -> Protocol {
    let mut config = Config { is_full_rebuild: true, ..create_config() };
    config.coding.min_saved_slices = 1;
    create_protocol(config, epoch_count, inventory)
}

/// Runs `node` with one dialed peer. `respond` returns the reply to each action.
fn run_node(
    mut node: Protocol,
    announcement: Announcement,
    duration: Duration,
    mut respond: impl FnMut(Action) -> Option<Event>,
) {
    let mut events = list_handshake_events(true);
    set_capabilities(&mut events, peers::TEMPORARY_PEERS_CAPABILITY);
    events.push(receive_control(Control::Announce(Box::new(announcement))));
    for elapsed in (0..).map(|step| STEP * step).take_while(|elapsed| *elapsed < duration) {
        let now = get_clocks(elapsed);
        events.drain(..).for_each(|event| node.handle_event(now, event));
        while let Some(action) = node.poll_action(now) {
            events.extend(respond(action));
        }
    }
}

fn refuse_request(id: RequestId, refusal: Refusal) -> Option<Event> {
    Some(receive_control(Control::Refuse { id, refusal }))
}

fn answer_request(id: RequestId, payload: Vec<u8>) -> Option<Event> {
    Some(Event::Received { connection: LIAR, message: Message::Data { id, payload: payload.into() } })
}

#[test]
fn a_holder_that_refuses_a_sample_is_asked_for_the_same_one_again() {
    let held = create_set(0..1);
    let inventory =
        Inventory { slice_epochs: held.clone(), raw_heights: held.clone(), ..Inventory::default() };
    let announcement = Announcement { slice_epochs: held, ..Announcement::default() };
    let mut requests = Vec::new();
    run_node(create_node(1, inventory), announcement, Duration::from_secs(5), |action| match action {
        Action::Run(Job::LoadSymbolSize(epoch)) => {
            Some(Event::Outcome(Outcome::SymbolSizeLoaded { epoch, result: Ok(256 << 10) }))
        }
        Action::Request { id, request, .. } => {
            requests.push(request);
            refuse_request(id, Refusal::Unavailable)
        }
        _ => None,
    });
    let Request::DropletRange { epoch, droplet, .. } = requests[0] else { panic!("{requests:?}") };
    assert_eq!(requests.remove(1), Request::Droplet { epoch, droplet });
    assert!(requests.len() > 2 && requests.iter().all(|request| *request == requests[0]), "{requests:?}");
}

/// Returns whether an epoch is marked as saved after its last symbol came from the one droplet that a peer serves.
fn is_saved_after_rebuild(served_droplet: DropletId) -> bool {
    let config = create_config();
    let symbol_count = config.coding.symbol_count;
    let symbol = DropletGraph::new(config.chain_id, BLOCK_ID, symbol_count).get_neighbors(served_droplet)[0];
    let held = create_set(0..1);
    let announcement =
        Announcement { slice_epochs: held.clone(), repair_epochs: held, ..Announcement::default() };
    let (mut is_complete, mut is_saved) = (false, false);
    let respond = |action| match action {
        Action::Run(Job::OpenDecoder { epoch, .. }) => {
            let known_symbols = (0..symbol_count).filter(|&other| other != symbol).collect();
            let result = Ok(OpenedDecoder { symbol_bytes: 1, known_symbols });
            Some(Event::Outcome(Outcome::DecoderOpened { epoch, result }))
        }
        Action::Request { id, request: Request::RepairList { .. }, .. } => {
            answer_request(id, encode_repair_list([served_droplet]))
        }
        Action::Request { id, request: Request::Droplet { droplet, .. }, .. }
            if droplet == served_droplet =>
        {
            answer_request(id, vec![0])
        }
        Action::Request { id, .. } => refuse_request(id, Refusal::Unavailable),
        Action::Run(Job::Decode { epoch, droplet, source, .. }) => {
            let events = vec![DecodeEvent::Resolved { symbol, origin: Some((droplet, source.0)) }];
            Some(Event::Outcome(Outcome::Decoded { epoch, droplet, source, events }))
        }
        Action::Run(job) => {
            is_complete |= matches!(job, Job::StoreSlice { .. });
            is_saved |= matches!(job, Job::MarkSaved(_));
            None
        }
        _ => None,
    };
    run_node(create_node(1, Inventory::default()), announcement, Duration::from_secs(10), respond);
    assert!(is_complete);
    is_saved
}

#[test]
fn a_plain_copy_or_a_repair_droplet_does_not_make_its_sender_a_holder_of_a_slice() {
    assert!(is_saved_after_rebuild(DropletId { slice: 0, slot: 1 }));
    assert!(!is_saved_after_rebuild(DropletId { slice: 0, slot: 0 }));
    assert!(!is_saved_after_rebuild(DropletId::new_repair(0, 7, DegreeClass::One, 0)));
}

#[test]
fn a_full_rebuild_continues_past_copied_epochs_that_it_holds_raw() {
    let inventory = Inventory {
        slice_epochs: create_set(0..101),
        raw_heights: create_set(0..100),
        ..Inventory::default()
    };
    let mut opened_epochs = Vec::new();
    run_node(create_node(101, inventory), Announcement::default(), Duration::from_secs(1), |action| {
        if let Action::Run(Job::OpenDecoder { epoch, .. }) = action {
            opened_epochs.push(epoch);
        }
        None
    });
    assert_eq!(opened_epochs, [100]);
}

#[test]
fn a_full_rebuild_reports_the_copied_epochs_that_it_has_yet_to_verify() {
    // Each epoch has one block. Epochs 0 and 1 are verified, epoch 2 is raw, and epochs 3 to 5 have only a slice.
    for (is_full_rebuild, sync_heights, expected) in
        [(true, 0..u64::MAX, 3), (true, 0..4, 1), (true, 0..3, 0), (false, 0..u64::MAX, 0)]
    {
        let inventory = Inventory {
            slice_epochs: create_set(0..6),
            verified_epochs: create_set(0..2),
            raw_heights: create_set(2..3),
            ..Inventory::default()
        };
        let node = create_protocol(Config { is_full_rebuild, sync_heights, ..create_config() }, 6, inventory);
        let status = node.get_status(get_clocks(Duration::ZERO));
        assert_eq!((status.unverified_epoch_count, status.remaining_bytes > 0), (expected, expected > 0));
    }
}

/// Returns how often a stalled epoch is opened if its decoder retains `retained_count` droplets of former peers.
fn count_decoder_starts(retained_count: u64) -> usize {
    let announcement = Announcement { slice_epochs: create_set(0..1), ..Announcement::default() };
    let (mut start_count, mut departed_sources) = (0, 100..100 + retained_count);
    run_node(create_node(1, Inventory::default()), announcement, Duration::from_secs(10), |action| {
        match action {
            Action::Run(Job::OpenDecoder { epoch, .. }) => {
                start_count += 1;
                let result = Ok(OpenedDecoder { symbol_bytes: 1, known_symbols: Vec::new() });
                Some(Event::Outcome(Outcome::DecoderOpened { epoch, result }))
            }
            Action::Request { id, .. } => refuse_request(id, Refusal::Unavailable),
            Action::Run(Job::Solve { epoch, .. }) => {
                let droplet = DropletId { slice: 1, slot: 10 };
                let events = departed_sources
                    .by_ref()
                    .map(|source| DecodeEvent::Retained { droplet, source })
                    .collect();
                Some(Event::Outcome(Outcome::Solved {
                    epoch,
                    result: Ok(SolveResult { events, needed: Vec::new() }),
                }))
            }
            Action::Run(Job::CloseDecoder(epoch)) => Some(Event::Outcome(Outcome::DecoderClosed(epoch))),
            _ => None,
        }
    });
    start_count
}

#[test]
fn a_decoder_starts_again_when_it_retains_too_many_droplets_of_former_peers() {
    assert_eq!(count_decoder_starts(2048), 1);
    assert_eq!(count_decoder_starts(2049), 2);
}

#[test]
fn a_solver_that_fails_locally_is_retried_with_backoff_and_reports_no_unavailable_history() {
    let mut node =
        create_protocol(Config { is_full_rebuild: true, ..create_config() }, 1, Inventory::default());
    let mut events = list_handshake_events(true);
    let (mut solve_count, mut status) = (0, None);
    for elapsed in (0..).map(|step| STEP * step).take_while(|elapsed| elapsed.as_secs() < 120) {
        let now = get_clocks(elapsed);
        if elapsed.subsec_nanos() == 0 {
            let announcement = Announcement { slice_epochs: create_set(0..1), ..Announcement::default() };
            events.push(receive_control(Control::Announce(Box::new(announcement))));
        }
        events.drain(..).for_each(|event| node.handle_event(now, event));
        while let Some(action) = node.poll_action(now) {
            events.extend(match action {
                Action::Run(Job::OpenDecoder { epoch, .. }) => {
                    let result = Ok(OpenedDecoder { symbol_bytes: 1, known_symbols: Vec::new() });
                    Some(Event::Outcome(Outcome::DecoderOpened { epoch, result }))
                }
                Action::Run(Job::Solve { epoch, .. }) => {
                    solve_count += 1;
                    Some(Event::Outcome(Outcome::Solved {
                        epoch,
                        result: Err(LocalError("disk full".into())),
                    }))
                }
                Action::Run(Job::CloseDecoder(epoch)) => Some(Event::Outcome(Outcome::DecoderClosed(epoch))),
                Action::Request { id, .. } => refuse_request(id, Refusal::Unavailable),
                _ => None,
            });
        }
        assert_eq!(status.insert(node.get_status(now)).unavailable_height, None, "after {elapsed:?}");
    }
    assert!((3..10).contains(&solve_count), "{solve_count} calls of the solver");
    assert_eq!(status.unwrap().local_error.as_deref(), Some("disk full"));
}

/// Reads `height` on a node with 5 sealed and 15 unsealed blocks that syncs the first 3, beside a peer that refuses every
/// request. Returns the heights of the requested bodies, and whether the block is reported unavailable.
fn read_above_sync_heights(height: u64, announcement: Announcement) -> (RangeSet<u64>, bool) {
    let config = Config { sync_heights: 0..3, allows_missing_certificates: true, ..create_config() };
    let inventory = Inventory { slice_epochs: create_set(0..3), ..Inventory::default() };
    let tip = Some(Tip { height: 19, id: BLOCK_ID, timestamp_ms: 0 });
    let now = get_clocks(Duration::ZERO);
    let mut node = Protocol::new(now, config, StoredState { tip, ..create_stored_state(5, inventory) });
    node.handle_event(now, Event::SeedsResolved(vec![get_address(1)].into()));
    node.handle_event(now, Event::StreamOpened { stream: StreamId(1), heights: height..height + 1 });
    let (mut requested_heights, mut is_unavailable) = (RangeSet::new(), false);
    run_node(node, announcement, Duration::from_secs(60), |action| match action {
        Action::Run(Job::LoadBodyLengths(heights)) => {
            let result = Ok(vec![100; heights.clone().count()]);
            Some(Event::Outcome(Outcome::BodyLengthsLoaded { first_height: heights.start, result }))
        }
        Action::Run(Job::OpenDecoder { epoch, .. }) => {
            let result = Ok(OpenedDecoder { symbol_bytes: 1, known_symbols: Vec::new() });
            Some(Event::Outcome(Outcome::DecoderOpened { epoch, result }))
        }
        Action::Run(Job::Solve { epoch, .. }) => {
            Some(Event::Outcome(Outcome::Solved { epoch, result: Ok(SolveResult::default()) }))
        }
        Action::Request { id, request, .. } => {
            if let Request::Bodies { heights } = request {
                requested_heights.insert(heights);
            }
            refuse_request(id, Refusal::Unavailable)
        }
        action => {
            is_unavailable |= matches!(action, Action::ReportUnavailable { .. });
            None
        }
    });
    (requested_heights, is_unavailable)
}

#[test]
fn read_above_sync_heights_requests_its_unsealed_body() {
    let announcement = Announcement { raw_heights: create_set(5..20), ..Announcement::default() };
    assert_eq!(read_above_sync_heights(15, announcement).0, create_set(15..16));
}

#[test]
fn read_above_sync_heights_is_unavailable_without_a_holder() {
    for height in [4, 15] {
        let announcement = Announcement { clock_unix_ms: 1, ..Announcement::default() };
        assert!(read_above_sync_heights(height, announcement).1, "height {height}");
    }
}
