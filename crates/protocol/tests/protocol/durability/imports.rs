//! When a node rebuilds imported epochs and keeps them raw.

use cistern_protocol::{Config, Inventory};

use super::network::Behavior::Honest;
use super::network::*;

const EPOCH_COUNT: u64 = 3;
const UNSAVED_SLICE_COUNT: u32 = MIN_SAVED_SLICES - 2;

fn create_importer(change_inventory: fn(&mut Inventory), change_config: fn(&mut Config)) -> Network {
    let mut inventory =
        Inventory { slice_epochs: create_set(0..EPOCH_COUNT), has_imported: true, ..Inventory::default() };
    change_inventory(&mut inventory);
    let mut network = Network::with_config(EPOCH_COUNT, inventory, change_config);
    network.answers_pings = true;
    network
}

#[test]
fn unsaved_import_is_stored_raw_and_pruned_on_a_proof() {
    let mut network = create_importer(|_| {}, |_| {});
    network.add_holders(0..UNSAVED_SLICE_COUNT, Honest).run_for(60);
    assert_eq!(network.inventory.raw_heights, create_set(0..EPOCH_COUNT * BLOCKS_PER_EPOCH));
    assert_eq!(network.get_status().unsaved_epoch_count, EPOCH_COUNT);
    network.add_holders(UNSAVED_SLICE_COUNT..2 * MIN_SAVED_SLICES, Honest).run_for(120);
    assert_eq!(
        (&network.pruned_epochs[..], &network.inventory.raw_heights),
        (&[0, 1, 2][..], &create_set(0..0))
    );
}

#[test]
fn import_is_stored_raw_if_all_holders_share_a_subnet() {
    let mut network = create_importer(|_| {}, |_| {});
    for slice in 0..4 {
        network.add_peer(slice.into(), Honest, Some([10, 0, 0, slice].into()), true, false);
    }
    assert_eq!(network.add_records(0..4).run_for(300).get_status().unsaved_epoch_count, EPOCH_COUNT);
}

#[test]
fn importer_downloads_nothing_while_the_network_grows() {
    // A census ends after 5 s without a new holder, and the next follows within 21 to 37 s.
    let mut network = create_importer(
        |_| {},
        |config| (config.coding.min_saved_slices, config.coding.epoch_bytes) = (20, 16_000_000),
    );
    network.add_holders(0..1, Honest);
    // The node would trim further peers, and has no address to dial them again.
    for slice in 1..10 {
        network.add_holders(slice..slice + 1, Honest).run_for(15);
    }
    assert_eq!(network.requests, []);
    assert_eq!(network.run_for(300).get_status().unsaved_epoch_count, EPOCH_COUNT);
}

#[test]
fn rebuilds_of_an_import_keep_the_repair_limit() {
    let mut network = create_importer(
        |_| {},
        |config| config.coverage.repair_bytes_per_s = (config.coding.epoch_bytes / 100).try_into().unwrap(),
    );
    network.add_holders(0..UNSAVED_SLICE_COUNT, Honest);
    for expected_count in 1..=EPOCH_COUNT {
        assert_eq!(network.run_for(100).get_status().unsaved_epoch_count, expected_count);
    }
}

#[test]
fn history_is_not_rebuilt_unless_it_is_imported_and_never_saved_and_fits() {
    let networks = [
        create_importer(|inventory| inventory.has_imported = false, |_| {}),
        create_importer(
            |inventory| inventory.saved_epochs = create_set(EPOCH_COUNT - 1..EPOCH_COUNT),
            |_| {},
        ),
        create_importer(|inventory| inventory.spare_epoch_count = Some(EPOCH_COUNT - 1), |_| {}),
        create_importer(|_| {}, |config| config.coverage.keeps_imports_raw = false),
    ];
    for (index, mut network) in networks.into_iter().enumerate() {
        network.add_holders(0..UNSAVED_SLICE_COUNT, Honest).run_for(120);
        assert!(network.requests.is_empty() && network.inventory.raw_heights.is_empty(), "case {index}");
    }
}
