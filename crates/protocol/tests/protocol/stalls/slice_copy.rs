//! The copy of a joiner's slice, which falls back to a rebuild once it has stalled.

use std::collections::BTreeSet;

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

#[test]
fn slice_is_copied_although_one_host_drips_its_responses_and_reconnects() {
    let epochs = RangeSet::from_iter(Some(0..EPOCH_COUNT));
    let mut inventory = Inventory { manifest_epochs: epochs.clone(), ..Inventory::default() };
    let stored = StoredState { slice: Some(0), ..create_stored_state(EPOCH_COUNT, inventory.clone()) };
    let announcement =
        Announcement { tip: stored.tip, slice_epochs: epochs.clone(), ..Announcement::default() };
    let mut config = create_config();
    config.coding.epoch_bytes = DROPLET_BYTES * u64::from(config.coding.symbol_count);
    let (mut network, mut dripped_count) = (Network::new(config, stored), 0);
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
    assert_eq!(inventory.slice_epochs, epochs);
}
