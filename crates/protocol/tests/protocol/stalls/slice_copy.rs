//! The copy of a joiner's slice, which falls back to a rebuild once it has stalled.

use std::collections::{BTreeSet, VecDeque};
use std::num::NonZeroU64;
use std::time::Duration;

use cistern_protocol::peers::PeeringMessage;
use cistern_protocol::*;
use rangemap::RangeSet;

use super::harness::*;
use crate::common::*;

const EPOCH_COUNT: u64 = 20;
const HONEST_HOLDER_COUNT: usize = 5;
const LIAR_CONNECTION_COUNT: usize = 128;
const DROPLET_BYTES: u64 = 384;

fn execute_copy_job(network: &mut Network, inventory: &mut Inventory, job: ManifestJob) {
    let outcome = match job {
        ManifestJob::OpenCopy { source, copy, .. } => {
            ManifestOutcome::CopyOpened { source, copy, result: Ok(DROPLET_BYTES) }
        }
        ManifestJob::CopyDroplet { source, epoch, droplet, .. } => {
            ManifestOutcome::DropletCopied { source, epoch, droplet, result: Ok(()) }
        }
        ManifestJob::StoreCopy(copy) => {
            inventory.slice_epochs.insert(copy.epoch..copy.epoch + 1);
            network.send_outcome(Outcome::InventoryChanged(inventory.clone()));
            ManifestOutcome::CopyStored { copy, result: Ok(()) }
        }
        ManifestJob::SetSlice(_) => ManifestOutcome::SliceSet(Ok(())),
        _ => return,
    };
    network.send_outcome(Outcome::Manifest(outcome));
}

/// Returns a joiner that has every manifest, its inventory, and the announcement of a holder of its slice.
fn create_joiner() -> (Network, Inventory, Announcement) {
    create_edited_joiner(|_, _| {})
}

fn create_edited_joiner(
    edit_state: impl FnOnce(&mut Config, &mut StoredState),
) -> (Network, Inventory, Announcement) {
    let epochs = RangeSet::from_iter(Some(0..EPOCH_COUNT));
    let inventory = Inventory { manifest_epochs: epochs.clone(), ..Inventory::default() };
    let mut stored = StoredState { slice: Some(0), ..create_stored_state(EPOCH_COUNT, inventory) };
    let announcement = Announcement { tip: stored.tip, slice_epochs: epochs, ..Announcement::default() };
    let mut config = create_config();
    config.coding.epoch_bytes = DROPLET_BYTES * u64::from(config.coding.symbol_count);
    edit_state(&mut config, &mut stored);
    let inventory = stored.inventory.clone();
    (Network::new(config, stored), inventory, announcement)
}

#[test]
fn slice_is_copied_although_one_host_drips_its_responses_and_reconnects() {
    let ((mut network, mut inventory, announcement), mut dripped_count) = (create_joiner(), 0);
    (0..HONEST_HOLDER_COUNT).for_each(|_| _ = network.connect_peer(false, announcement.clone()));
    for _ in 0..24 {
        while network.connections.len() < HONEST_HOLDER_COUNT + LIAR_CONNECTION_COUNT {
            network.connect_peer(true, announcement.clone());
        }
        let mut dripping_connections = BTreeSet::new();
        network.run_for(5.0, |network, action| match action {
            Action::Request { connection, .. } if dripping_connections.contains(&connection) => {}
            Action::Request { connection, id, .. } if is_liar(connection) => {
                dripping_connections.insert(connection);
                network.drip_response(connection, id, DROPLET_BYTES - 20);
            }
            Action::Request { connection, id, .. } => {
                network.send_data(connection, id, vec![0; DROPLET_BYTES as usize])
            }
            Action::Run(Job::Manifest(job)) => execute_copy_job(network, &mut inventory, job),
            Action::Run(Job::OpenDecoder { epoch, .. }) => {
                panic!("the joiner rebuilds epoch {epoch} after {:?}", network.elapsed)
            }
            _ => {}
        });
        dripped_count += dripping_connections.len();
        dripping_connections.into_iter().for_each(|connection| network.close_connection(connection));
    }
    assert!(dripped_count > 0);
    assert_eq!(inventory.slice_epochs, announcement.slice_epochs);
}

#[test]
fn joiner_rebuilds_if_the_only_holder_of_its_slice_sends_a_droplet_every_5_s() {
    let (mut network, mut inventory, announcement) = create_joiner();
    (0..16).for_each(|_| _ = network.connect_peer(true, announcement.clone()));
    network.connect_peer(false, Announcement { slice: 1, ..announcement });
    let (mut requests, mut has_searched, mut has_rebuilt) = (Vec::new(), false, false);
    for _ in 0..24 {
        network.run_for(5.0, |network, action| match action {
            Action::Request { connection, id, request: Request::Droplet { .. }, .. } => {
                requests.push((connection, id))
            }
            Action::Request { connection, id, .. } => {
                network.send_data(connection, id, vec![0; DROPLET_BYTES as usize])
            }
            Action::Send {
                message: Message::Control(Control::Peering(PeeringMessage::Query(query))),
                ..
            } => has_searched |= query.slice.is_some(),
            Action::Run(Job::Manifest(job)) => execute_copy_job(network, &mut inventory, job),
            Action::Run(Job::OpenDecoder { .. }) => has_rebuilt = true,
            _ => {}
        });
        if let Some((connection, id)) = requests.pop() {
            network.send_data(connection, id, vec![0; DROPLET_BYTES as usize]);
        }
    }
    assert!(has_searched && inventory.slice_epochs.is_empty());
    assert!(has_rebuilt, "a slow sole holder prevents the rebuild");
}

#[test]
fn joiner_copies_if_its_own_link_takes_5_s_for_each_droplet() {
    let (mut network, mut inventory, announcement) = create_joiner();
    for slice in [0, 0, 1, 2] {
        network.connect_peer(false, Announcement { slice, ..announcement.clone() });
    }
    let mut queue = VecDeque::new();
    for _ in 0..80 {
        network.run_for(5.0, |network, action| match action {
            Action::Request {
                connection,
                id,
                request: Request::Droplet { .. } | Request::DropletRange { .. },
                ..
            } => queue.push_back((connection, id)),
            Action::Request { connection, id, .. } => {
                network.send_data(connection, id, vec![0; DROPLET_BYTES as usize])
            }
            Action::Send { connection, message: Message::Control(Control::Cancel { id }) } => {
                queue.retain(|&request| request != (connection, id));
                network.send_control(
                    HONEST_ROUND_TRIP,
                    connection,
                    Control::Refuse { id, refusal: Refusal::Cancelled },
                );
            }
            Action::Run(Job::Manifest(job)) => execute_copy_job(network, &mut inventory, job),
            Action::Run(Job::OpenDecoder { .. }) => panic!("the joiner rebuilds after {:?}", network.elapsed),
            _ => {}
        });
        if let Some((connection, id)) = queue.pop_front() {
            network.send_data(connection, id, vec![0; DROPLET_BYTES as usize]);
        }
    }
    assert!(!inventory.slice_epochs.is_empty());
}

/// Returns when a joiner starts a rebuild if no droplet arrives and every control is refused.
fn find_rebuild_time(download_bytes_per_s: Option<NonZeroU64>) -> Option<Duration> {
    let (mut network, _, announcement) =
        create_edited_joiner(|config, _| config.payload_limits.download_bytes_per_s = download_bytes_per_s);
    for slice in [0, 1, 2, 3, 4] {
        network.connect_peer(false, Announcement { slice, ..announcement.clone() });
    }
    let mut rebuilt_at = None;
    network.run_for(200.0, |network, action| match action {
        Action::Request { connection, id, request: Request::DropletRange { .. }, .. } => network
            .send_control(
                HONEST_ROUND_TRIP,
                connection,
                Control::Refuse { id, refusal: Refusal::Busy { retry_after_ms: 0 } },
            ),
        Action::Run(Job::OpenDecoder { .. }) => _ = rebuilt_at.get_or_insert(network.elapsed),
        _ => {}
    });
    rebuilt_at
}

#[test]
fn joiner_allows_for_its_download_limit_if_every_control_is_refused() {
    let rebuilt_at = find_rebuild_time(NonZeroU64::new(DROPLET_BYTES / 3));
    // Five droplets of 3 s, with eight times that for each.
    assert!(rebuilt_at >= Some(Duration::from_secs(120)), "the joiner rebuilds at {rebuilt_at:?}");
}

#[test]
#[should_panic(expected = "known issue: slow_link_slice_join_rebuilds")]
fn joiner_allows_for_an_unmeasured_slow_link() {
    let is_early = find_rebuild_time(None).is_some_and(|time| time < Duration::from_secs(120));
    assert!(!is_early, "known issue: slow_link_slice_join_rebuilds");
}

#[test]
fn joiner_without_holders_rebuilds_soon_although_its_link_was_full_during_the_first_control() {
    let (mut network, _, announcement) = create_joiner();
    network.connect_peer(false, Announcement { slice: 1, ..announcement });
    let (link_full_until, mut has_rebuilt) = (Duration::from_secs(15), false);
    network.run_for(60.0, |network, action| match action {
        Action::Request { connection, id, .. } => {
            let message = Message::Data { id, payload: vec![0; 1].into() };
            let delay = link_full_until.saturating_sub(network.elapsed) + HONEST_ROUND_TRIP;
            network.schedule_event(delay, Event::Received { connection, message });
        }
        Action::Run(Job::OpenDecoder { .. }) => has_rebuilt = true,
        _ => {}
    });
    assert!(has_rebuilt, "one slow control delays the rebuild by 40 times its duration");
}

/// Runs a joiner that holds epoch 0 of a provisional id without holders. Returns its first change of id.
fn find_redraw(is_saved: bool) -> Option<SliceChoice> {
    let (mut network, _, announcement) = create_edited_joiner(|_, stored| {
        stored.slice_draw_count = Some(1);
        stored.inventory.slice_epochs.insert(0..1);
        stored.inventory.saved_epochs.extend(is_saved.then_some(0..1));
    });
    network.connect_peer(false, Announcement { slice: 1, ..announcement });
    let mut choice = None;
    network.run_for(200.0, |network, action| match action {
        Action::Request { connection, id, .. } => network.send_data(connection, id, vec![0; 1]),
        Action::Run(Job::Manifest(ManifestJob::SetSlice(next_choice))) => choice = Some(next_choice),
        Action::Run(Job::OpenDecoder { .. }) => panic!("the joiner rebuilds after {:?}", network.elapsed),
        // This peer has no capability, and would count the slice.
        Action::Send { message: Message::Control(Control::Announce(announcement)), .. } => {
            assert!(announcement.slice_epochs.is_empty() && announcement.join_state == JoinState::Joining)
        }
        _ => {}
    });
    choice
}

#[test]
fn provisional_slices_are_not_discarded_without_an_audit() {
    assert_eq!((find_redraw(false), find_redraw(true)), (None, None));
}

#[test]
fn joiner_that_requires_a_copy_waits_for_a_holder_and_says_why() {
    let (mut network, mut inventory, announcement) =
        create_edited_joiner(|config, _| config.join.requires_copy = true);
    let mut handle_action = |network: &mut Network, action| match action {
        Action::Request { connection, id, .. } => {
            network.send_data(connection, id, vec![0; DROPLET_BYTES as usize])
        }
        Action::Run(Job::Manifest(job)) => execute_copy_job(network, &mut inventory, job),
        Action::Run(Job::OpenDecoder { .. }) => panic!("the joiner rebuilds after {:?}", network.elapsed),
        _ => {}
    };
    network.connect_peer(false, Announcement { slice: 1, ..announcement.clone() });
    network.run_for(100.0, &mut handle_action);
    let plan = network.node.get_status(get_clocks(network.elapsed)).join_plan.unwrap();
    assert_eq!((plan.method, plan.reason.as_str()), (JoinMethod::Wait, "no holder serves this slice id"));

    network.connect_peer(false, announcement.clone());
    network.run_for(100.0, &mut handle_action);
    assert_eq!(inventory.slice_epochs, announcement.slice_epochs);
}

#[test]
fn dry_run_says_that_the_real_join_draws_another_id() {
    for (draw_count, expected_text) in [(Some(1), "the real join draws its own"), (None, "this slice id")] {
        let (mut network, _, announcement) = create_edited_joiner(|config, stored| {
            (config.join.is_dry_run, stored.slice_draw_count) = (true, draw_count);
        });
        network.connect_peer(false, announcement);
        network.run_for(5.0, |_, _| {});
        let plan = network.node.get_status(get_clocks(network.elapsed)).join_plan.unwrap();
        assert!(plan.method == JoinMethod::Slice && plan.reason.contains(expected_text), "{plan:?}");
    }
}

#[test]
fn only_an_empty_node_refuses_a_slice_that_cannot_fit() {
    for (free_disk_bytes, has_slice, is_halt_expected) in
        [(100, false, true), (100, true, false), (1 << 40, false, false)]
    {
        let (mut network, ..) = create_edited_joiner(|config, stored| {
            config.join.free_disk_bytes = Some(free_disk_bytes);
            stored.inventory.slice_epochs.extend(has_slice.then_some(0..1));
        });
        let mut has_halted = false;
        network.run_for(5.0, |_, action| {
            has_halted |= matches!(action, Action::Halt(cause) if cause.contains("100 B free"))
        });
        assert_eq!(has_halted, is_halt_expected);
    }
}
