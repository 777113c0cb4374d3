//! Which epochs audits mark as saved.

use cistern_protocol::Inventory;

use super::network::Behavior::*;
use super::network::*;

fn create_importer(epoch_count: u64) -> Network {
    let inventory = Inventory { slice_epochs: create_set(0..epoch_count), ..Inventory::default() };
    let mut network = Network::new(epoch_count, inventory);
    network.answers_pings = true;
    network
}

#[test]
fn an_audit_of_one_epoch_marks_no_other_as_saved() {
    let mut network = create_importer(4);
    network.add_holders(0..5, Honest).add_holders(5..10, WithholdsEpoch(2)).protocol.request_audit(Some(3));
    assert_eq!(network.run_for(120).get_status().saved_height, Some(2 * BLOCKS_PER_EPOCH - 1));
    assert_eq!(Vec::from_iter(network.inventory.saved_epochs), [0..2, 3..4]);
}

#[test]
fn an_estimated_epoch_is_fetched_raw_once_its_own_audit_fails() {
    let mut network = create_importer(4);
    network.add_holders(0..4, Honest).add_raw_holders(4..5, Honest).add_holders(5..10, WithholdsEpoch(2));
    network.protocol.request_audit(Some(3));
    assert_eq!(network.run_for(120).inventory.raw_heights, create_set(4..6));
}

#[test]
fn early_audits_confirm_a_short_history_and_only_estimate_a_long_one() {
    for (epoch_count, expected_audit_count) in [(16, 16), (1000, 1)] {
        let mut network = create_importer(epoch_count);
        network.add_holders(0..9, Honest).add_raw_holders(9..10, Honest);
        let audit_count = network.run_for(600).get_status().coverage.audit_count;
        assert_eq!(audit_count, expected_audit_count);
        assert!(network.inventory.raw_heights.is_empty() && network.pruned_epochs.is_empty());
        assert_eq!(network.inventory.saved_epochs.into_iter().flatten().count() as u64, audit_count);
    }
}
