//! The budget of reports, the tests of copies, and what a peer without the capability is sent.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use cistern_code::statement::{MemoryPages, Refutation, StatementIndex};
use cistern_ledger::reference::ChainBuilder;
use cistern_ledger::{ChainParameters, Declarations, ManifestsTable};
use cistern_protocol::peers::MANIFEST_KEYS_CAPABILITY;
use cistern_protocol::*;
use ed25519_dalek::SigningKey;
use rangemap::RangeSet;

use crate::common::*;

const EPOCH_COUNT: u64 = 40;

fn get_public_key() -> [u8; 32] {
    SigningKey::from_bytes(&[5; 32]).verifying_key().to_bytes()
}

fn create_set(epochs: Range<u64>) -> RangeSet<u64> {
    Some(epochs).into_iter().filter(|epochs| !epochs.is_empty()).collect()
}

/// Has every manifest, and has copied the first `copied_count` slices.
fn create_inventory(copied_count: u64) -> Inventory {
    let table = ManifestsTable { keys: vec![hex::encode(get_public_key())], threshold: None };
    let declarations = Declarations { manifests: Some(table.try_into().unwrap()), ..Declarations::default() };
    let builder = ChainBuilder::new(&ChainParameters { declarations, ..Default::default() }).unwrap();
    Inventory {
        slice_epochs: create_set(0..copied_count),
        key_copy_epochs: create_set(0..copied_count),
        saved_epochs: create_set(0..EPOCH_COUNT),
        manifest_epochs: create_set(0..EPOCH_COUNT),
        key_manifest_epochs: create_set(0..EPOCH_COUNT),
        statements: Arc::new(
            StatementIndex::load(builder.get_genesis(), BTreeMap::new(), &MemoryPages::new()).unwrap(),
        ),
        ..Inventory::default()
    }
}

/// The block interval keeps the tip fresh.
fn create_node(copied_count: u64) -> Protocol {
    let config = Config { block_interval_ms: 1 << 40, read_budget_bytes: 1 << 30, ..create_config() };
    let stored =
        StoredState { slice: Some(0), ..create_stored_state(EPOCH_COUNT, create_inventory(copied_count)) };
    Protocol::new(get_clocks(Duration::ZERO), config, stored)
}

fn handle_events(node: &mut Protocol, elapsed: Duration, events: Vec<Event>) -> Vec<Action> {
    events.into_iter().for_each(|event| node.handle_event(get_clocks(elapsed), event));
    std::iter::from_fn(|| node.poll_action(get_clocks(elapsed))).collect()
}

/// Connects a holder of every epoch from the subnet with this index.
fn list_holder_events(peer_index: u8, subnet_index: u8, capabilities: u64) -> Vec<Event> {
    let mut events = list_peer_handshake_events(peer_index, false);
    set_capabilities(&mut events, capabilities);
    if let Event::Connected { address, .. } = &mut events[0] {
        address.set_ip([127, 1, subnet_index, 1].into());
    }
    let (slice, slice_epochs) = (u32::from(peer_index) - 1, create_set(0..EPOCH_COUNT));
    events.push(receive_announcement(
        peer_index,
        Announcement { slice, slice_epochs, ..Announcement::default() },
    ));
    events
}

fn list_report_events(peer_index: u8, subnet_index: u8) -> Vec<Event> {
    let reports = vec![(get_public_key(), Refutation { epoch: 3, slice: 9 })];
    let message =
        Message::Control(Control::KeyClaims(Box::new(KeyClaims { reports, ..KeyClaims::default() })));
    let mut events = list_holder_events(peer_index, subnet_index, MANIFEST_KEYS_CAPABILITY);
    events.push(Event::Received { connection: ConnectionId(peer_index.into()), message });
    events
}

#[test]
fn a_false_report_costs_one_check_an_hour_and_one_a_day_for_its_subnet() {
    let mut node = create_node(EPOCH_COUNT);
    let inventory = Inventory { raw_heights: create_set(3..4), ..create_inventory(EPOCH_COUNT) };
    handle_events(&mut node, Duration::ZERO, vec![Event::Outcome(Outcome::InventoryChanged(inventory))]);
    let reports = [(0, 1, 1), (30, 2, 0), (70, 1, 0), (80, 2, 1), (23 * 60, 1, 0), (25 * 60, 1, 1)];
    for (peer_index, (minute, subnet_index, expected_count)) in (1..).zip(reports) {
        let (mut events, mut check_count) = (list_report_events(peer_index, subnet_index), 0);
        for step_index in 0..100 {
            events.extend((step_index == 99).then_some(Event::Disconnected(ConnectionId(peer_index.into()))));
            let elapsed = Duration::from_mins(minute) + STEP * step_index;
            for action in handle_events(&mut node, elapsed, std::mem::take(&mut events)) {
                if let Action::Run(Job::Key(KeyJob::CheckManifest {
                    epoch: epoch @ 3,
                    slice: slice @ 9,
                    ..
                })) = action
                {
                    check_count += 1;
                    events.push(Event::Outcome(Outcome::Key(KeyOutcome::ManifestChecked {
                        epoch,
                        slice,
                        result: Ok(true),
                    })));
                }
            }
        }
        assert_eq!(check_count, expected_count, "minute {minute}");
    }
    let status = node.get_status(get_clocks(Duration::from_hours(26)));
    assert_eq!((status.manifest_key_alarm, status.peering.banned_peer_count), (None, 0));
}

#[test]
fn a_report_makes_a_ready_node_rebuild_its_epoch_and_not_a_joiner_with_a_small_slice() {
    for (copied_count, is_rebuild_expected) in [(EPOCH_COUNT, true), (10, false)] {
        let (mut node, mut events) = (create_node(copied_count), list_report_events(1, 1));
        let mut actions =
            (0..60).flat_map(|index| handle_events(&mut node, STEP * index, std::mem::take(&mut events)));
        let is_rebuilt =
            actions.any(|action| matches!(action, Action::Run(Job::OpenDecoder { epoch: 3, .. })));
        assert_eq!(is_rebuilt, is_rebuild_expected);
    }
}

#[test]
fn a_peer_without_the_capability_hears_of_no_manifest_of_the_keys() {
    for capabilities in [0, MANIFEST_KEYS_CAPABILITY] {
        let actions =
            handle_events(&mut create_node(EPOCH_COUNT), STEP, list_holder_events(1, 1, capabilities));
        let manifest_claims = actions.into_iter().filter_map(|action| match action {
            Action::Send { message: Message::Control(Control::Announce(announced)), .. } => {
                Some(announced.manifest_epochs)
            }
            Action::Send { message: Message::Control(Control::KeyClaims(claims)), .. } => {
                Some(claims.manifest_epochs)
            }
            _ => None,
        });
        let mut manifest_claims = Vec::from_iter(manifest_claims);
        manifest_claims.dedup();
        let expected =
            (capabilities != 0).then(|| create_set(0..EPOCH_COUNT)).into_iter().chain([RangeSet::new()]);
        assert_eq!(manifest_claims, Vec::from_iter(expected));
    }
}

#[test]
fn a_source_that_differs_from_the_manifest_is_banned_only_once_the_headers_confirm_that() {
    for (copied_epoch_end, is_confirmed, expected_ban_count) in
        [(0, true, 1), (0, false, 0), (EPOCH_COUNT, true, 0)]
    {
        let mut node = create_node(EPOCH_COUNT - 1);
        let mut events = list_holder_events(1, 1, MANIFEST_KEYS_CAPABILITY);
        events.push(receive_control(Control::KeyClaims(Box::new(KeyClaims {
            copied_epoch_end,
            ..KeyClaims::default()
        }))));
        let mut is_dropped = false;
        for step_index in 0..60 {
            for action in handle_events(&mut node, STEP * step_index, std::mem::take(&mut events)) {
                match action {
                    Action::Request { connection, id, request: Request::DropletHashes { .. }, .. } => events
                        .push(Event::Received {
                            connection,
                            message: Message::Data { id, payload: vec![0; 384].into() },
                        }),
                    Action::Run(Job::Manifest(ManifestJob::OpenCopy { source, copy, .. })) => {
                        let result = Err(JobError::Mismatch { copy, slot: None });
                        events.push(Event::Outcome(Outcome::Manifest(ManifestOutcome::CopyOpened {
                            source,
                            copy,
                            result,
                        })));
                    }
                    Action::Disconnect(LIAR) => is_dropped = true,
                    _ => {}
                }
            }
        }
        let count_bans = |node: &Protocol| node.get_status(get_clocks(STEP * 60)).peering.banned_peer_count;
        assert_eq!((is_dropped, count_bans(&node)), (true, 0));
        let outcome =
            KeyOutcome::ManifestChecked { epoch: EPOCH_COUNT - 1, slice: 0, result: Ok(is_confirmed) };
        handle_events(&mut node, STEP * 60, vec![Event::Outcome(Outcome::Key(outcome))]);
        assert_eq!(count_bans(&node), expected_ban_count);
    }
}

#[test]
fn a_copy_is_not_announced_while_its_epoch_is_tested() {
    const LONG_EPOCH_COUNT: u64 = 55_000;
    let inventory = Inventory {
        key_manifest_epochs: create_set(0..LONG_EPOCH_COUNT),
        ..create_inventory(LONG_EPOCH_COUNT)
    };
    let stored =
        StoredState { slice: Some(0), ..create_stored_state(LONG_EPOCH_COUNT, Inventory::default()) };
    let mut node = Protocol::new(get_clocks(Duration::ZERO), create_config(), stored);
    let mut events = vec![Event::Outcome(Outcome::InventoryChanged(inventory))];
    events.extend(list_holder_events(1, 1, u64::MAX ^ peers::TEMPORARY_PEER_FLAG));
    let (mut rebuilt_epochs, mut withheld_epochs) = (Vec::new(), Vec::new());
    for action in handle_events(&mut node, STEP, events) {
        match action {
            Action::Run(Job::OpenDecoder { epoch, .. }) => rebuilt_epochs.push(epoch),
            Action::Send { message: Message::Control(Control::Announce(announced)), .. } => {
                withheld_epochs = announced.slice_epochs.gaps(&(0..LONG_EPOCH_COUNT)).flatten().collect();
            }
            _ => {}
        }
    }
    assert_eq!(rebuilt_epochs.len(), 1);
    assert_eq!(withheld_epochs, rebuilt_epochs);
}
