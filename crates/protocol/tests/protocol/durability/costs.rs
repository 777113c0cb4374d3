//! What a drain, a proof or a repair takes in time, bytes and sockets, and what a failed check reports.

use std::time::Duration;

use cistern_protocol::*;

use super::drain::{is_drained_after, start_drain_with_inventory};
use super::network::Behavior::*;
use super::network::*;
use super::visits::{add_listeners, create_certificate_holder};

const MAX_SOCKET_COUNT: usize = 64;

/// Returns whether a default drain ends within 10 minutes among 240 honest peers, of which it can connect to 64.
fn is_drained_among_storage_nodes(storage_percent: u8) -> bool {
    let mut network = Network::with_config(1, create_inventory(0..2), |config| {
        (config.coding.min_saved_slices, config.block_interval_ms) = (900, 3_600_000);
        config.peering.max_outbound_count = MAX_SOCKET_COUNT;
    });
    (network.answers_pings, network.has_tail_on_listeners) = (true, true);
    for index in 1..241 {
        let is_storage = index % 10 < storage_percent / 10;
        network.storage_listeners.extend(is_storage.then_some(index));
        network.listeners.insert(index, (index, if is_storage { WithholdsBodies } else { Honest }));
    }
    network.protocol.start_drain(Vec::new());
    network.add_records(1..241).add_holders(1..2, Honest).step = Duration::from_millis(200);
    (0..120).any(|_| network.run_for(5).protocol.get_drain_status().is_drained)
}

#[test]
#[should_panic(expected = "known issue: storage_nodes_block_drain")]
fn default_drain_ends_if_most_nodes_have_the_storage_role() {
    assert!(is_drained_among_storage_nodes(50));
    assert!(is_drained_among_storage_nodes(70), "known issue: storage_nodes_block_drain");
}

#[test]
#[should_panic(expected = "known issue: key_copies_release_slice")]
fn drain_among_true_copies_rebuilds_no_epoch() {
    let list_rebuilt_epochs = |add_peers: fn(&mut Network, _, _) -> &mut Network| {
        let mut network = start_drain_with_inventory(0, create_inventory(0..0));
        assert!(is_drained_after(add_peers(&mut network, 100..112, Honest), 30));
        network.opened_epochs
    };
    assert_eq!(list_rebuilt_epochs(Network::add_holders), []);
    assert!(list_rebuilt_epochs(Network::add_copiers).is_empty(), "known issue: key_copies_release_slice");
}

#[test]
#[should_panic(expected = "known issue: holder_visits")]
fn rebuild_of_a_partly_missed_epoch_stays_within_the_socket_limit() {
    let mut network = Network::with_config(1, create_inventory(0..1), |config| {
        (config.coding.symbol_count, config.coding.min_saved_slices) = (1024, 200)
    });
    network.answers_pings = true;
    let behavior = Late(Duration::from_millis(500));
    add_listeners(network.add_holders(0..1, behavior), 1..240, behavior).run_for(30);
    assert!(network.count_droplet_requests() > 0);
    let socket_count = network.max_socket_count;
    assert!(socket_count <= MAX_SOCKET_COUNT, "known issue: holder_visits: {socket_count} sockets");
}

#[test]
#[should_panic(expected = "known issue: holder_visits")]
fn repeated_proof_of_certificate_shards_stays_within_the_socket_limit() {
    let mut network = create_certificate_holder(true);
    add_listeners(add_listeners(&mut network, 1..100, Honest), 100..121, Corrupt).run_for(28);
    let socket_count = network.max_socket_count;
    assert!(socket_count <= MAX_SOCKET_COUNT, "known issue: holder_visits: {socket_count} sockets");
}

#[test]
fn failed_check_of_an_archive_counts_exactly_the_holders_that_deliver_droplets() {
    for (honest_count, behavior) in [(199, Busy), (199, Silent), (157, OnlySamples(&Silent)), (157, Corrupt)]
    {
        let mut network =
            Network::with_config(1, Inventory::default(), |config| config.coding.min_saved_slices = 200);
        network.answers_pings = true;
        network.protocol.challenge_archived_epochs(0..1);
        add_listeners(network.add_holders(1..2, Honest), 2..honest_count + 1, Honest);
        add_listeners(&mut network, honest_count + 1..213, behavior);
        let counts = (0..300).map(|_| {
            network
                .run_steps(Duration::from_millis(100))
                .protocol
                .get_challenge_progress()
                .confirmed_slice_count
        });
        assert_eq!(counts.max(), Some(honest_count.into()), "{behavior:?}");
    }
}

#[test]
#[should_panic(expected = "known issue: verify_understates_holders")]
fn failed_audit_counts_every_honest_holder() {
    const HONEST_COUNT: u8 = 157;
    let mut network = Network::with_config(1, create_inventory(0..0), |config| {
        (config.coding.symbol_count, config.coding.min_saved_slices) = (1024, 200)
    });
    network.answers_pings = true;
    add_listeners(network.add_holders(1..2, Honest), 2..HONEST_COUNT + 1, Honest);
    add_listeners(&mut network, HONEST_COUNT + 1..213, OnlySamples(&Silent))
        .run_for(1)
        .protocol
        .request_audit(Some(0));
    assert!((0..600).any(|_| network.run_for(1).get_status().coverage.audit_count > 0));
    let slice_count = network.get_status().coverage.live_slice_count.unwrap();
    assert!(slice_count >= HONEST_COUNT.into(), "known issue: verify_understates_holders: {slice_count}");
}
