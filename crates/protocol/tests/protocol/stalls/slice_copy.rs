//! The copy of a joiner's slice, which falls back to a rebuild once it has stalled.

use std::collections::BTreeSet;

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
        _ => return,
    };
    network.send_outcome(Outcome::Manifest(outcome));
}

/// Returns a joiner that has every manifest, its inventory, and the announcement of a holder of its slice.
fn create_joiner() -> (Network, Inventory, Announcement) {
    let epochs = RangeSet::from_iter(Some(0..EPOCH_COUNT));
    let inventory = Inventory { manifest_epochs: epochs.clone(), ..Inventory::default() };
    let stored = StoredState { slice: Some(0), ..create_stored_state(EPOCH_COUNT, inventory.clone()) };
    let announcement = Announcement { tip: stored.tip, slice_epochs: epochs, ..Announcement::default() };
    let mut config = create_config();
    config.coding.epoch_bytes = DROPLET_BYTES * u64::from(config.coding.symbol_count);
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
