//! Correct samples that no longer count toward a proof.

use std::time::Duration;

use cistern_protocol::peers::{TEMPORARY_PEER_FLAG, TEMPORARY_PEERS_CAPABILITY};
use cistern_protocol::*;

use super::network::Behavior::*;
use super::network::*;
use super::reached_peers::add_advertised_peer;
use crate::common::*;

/// Returns a node whose challenge lacks one holder. The keys 101 to 105 are confirmed, and have disconnected.
fn create_incomplete_challenge() -> Network {
    let mut network = Network::new(1, create_inventory(0..2));
    let connections =
        Vec::from_iter((1..6).map(|slice| add_advertised_peer(&mut network, 100 + slice, slice)));
    network.add_holders(6..7, Silent).run_for(4);
    network.events.extend(connections.into_iter().map(Event::Disconnected));
    assert_eq!(network.run_for(1).pruned_epochs, []);
    network
}

#[test]
fn drain_accepts_no_sample_from_before_its_start() {
    let mut network = create_incomplete_challenge();
    network.protocol.start_drain(Vec::new());
    assert_eq!(network.add_holders(7..8, Honest).run_for(5).pruned_epochs, []);
    assert!(!network.protocol.get_drain_status().is_drained);
    assert_eq!(network.add_holders(8..13, Honest).run_for(5).pruned_epochs, [0]);
}

#[test]
fn sample_is_discarded_when_its_sender_reconnects_as_no_holder_of_that_slice() {
    for (flag, join_state, slice, is_prune_expected) in [
        (0, JoinState::default(), 1, true),
        (TEMPORARY_PEER_FLAG, JoinState::default(), 1, false),
        (0, JoinState::Provisional, 1, false),
        (0, JoinState::default(), 20, false),
    ] {
        let mut network = create_incomplete_challenge();
        let connection = add_advertised_peer(&mut network, 101, slice);
        network.behaviors.insert(connection, Silent);
        set_capabilities(&mut network.events, TEMPORARY_PEERS_CAPABILITY | flag);
        network.edit_announcements(|announcement| announcement.join_state = join_state);
        network.run_for(1).events.push(Event::Disconnected(connection));
        let is_pruned = network.add_holders(7..8, Honest).run_for(5).pruned_epochs == [0];
        assert_eq!(is_pruned, is_prune_expected, "flag {flag}, {join_state:?}, slice {slice}");
    }
}

#[test]
fn check_that_ends_after_the_maximum_challenge_duration_proves_nothing() {
    for (check_delay_s, is_prune_expected) in [(500, true), (700, false)] {
        let mut network = Network::new(1, create_inventory(0..2));
        network.check_delay = Duration::from_secs(check_delay_s);
        network.add_holders(0..6, Honest).run_for(check_delay_s + 10);
        assert_eq!(network.pruned_epochs == [0], is_prune_expected, "{check_delay_s} s");
    }
}

/// Returns a node with only a slice, whose audit has verified the keys 101 to 105. They have disconnected, and the audit
/// waits for a slow response.
fn create_incomplete_audit() -> Network {
    let mut network = Network::with_config(1, create_inventory(0..0), |config| {
        // A node with a stale tip replaces its peers.
        config.block_interval_ms = 3_600_000
    });
    network.answers_pings = true;
    let connections =
        Vec::from_iter((1..6).map(|slice| add_advertised_peer(&mut network, 100 + slice, slice)));
    network.add_holders(6..7, Silent).protocol.request_audit(Some(0));
    network.run_for(3).events.extend(connections.into_iter().map(Event::Disconnected));
    assert_eq!(network.run_for(1).get_status().coverage.audit_count, 0);
    network
}

fn finish_audit(network: &mut Network) -> bool {
    network.add_holders(7..9, Honest);
    while network.run_for(1).get_status().coverage.audit_count == 0 {}
    network.run_for(1).inventory.saved_epochs.contains(&0)
}

#[test]
fn audit_marks_no_epoch_by_holders_that_it_has_not_seen_for_ten_minutes() {
    for (duration_s, is_mark_expected) in [(500, true), (700, false)] {
        let mut network = create_incomplete_audit();
        // Each response that has begun prolongs the audit.
        for _ in 0..duration_s / 50 {
            let connection = network.add_peer(6, Dripping, None, true, false);
            network.run_for(50).events.push(Event::Disconnected(connection));
        }
        assert_eq!(network.get_status().coverage.audit_count, 0);
        assert_eq!(finish_audit(&mut network), is_mark_expected, "{duration_s} s");
    }
}

#[test]
fn audit_marks_no_epoch_by_holders_that_have_begun_to_leave() {
    for flag in [0, TEMPORARY_PEER_FLAG] {
        let mut network = create_incomplete_audit();
        (1..6).for_each(|slice| _ = add_advertised_peer(&mut network, 100 + slice, slice));
        set_capabilities(&mut network.events, TEMPORARY_PEERS_CAPABILITY | flag);
        assert_eq!(finish_audit(network.run_for(1)), flag == 0, "flag {flag}");
    }
}

#[test]
fn audit_reports_no_slices_of_holders_that_have_begun_to_leave() {
    for (flag, expected_count) in [(0, 7), (TEMPORARY_PEER_FLAG, 2)] {
        let mut network = create_incomplete_audit();
        (1..6).for_each(|slice| _ = add_advertised_peer(&mut network, 100 + slice, slice));
        set_capabilities(&mut network.events, TEMPORARY_PEERS_CAPABILITY | flag);
        finish_audit(network.run_for(1));
        assert_eq!(network.get_status().coverage.live_slice_count, Some(expected_count), "flag {flag}");
    }
}

#[test]
fn drain_accepts_no_sample_of_an_audit_from_before_its_start() {
    let mut network = create_incomplete_audit();
    network.protocol.start_drain(Vec::new());
    assert!(!network.add_holders(7..9, Honest).run_for(100).protocol.get_drain_status().is_drained);
    assert!(network.inventory.saved_epochs.is_empty());
}

#[test]
fn audit_counts_no_holder_that_was_banned_after_its_sample() {
    for is_banned in [false, true] {
        let mut network = Network::new(1, create_inventory(0..0));
        network.add_holders(0..6, Honest).protocol.request_audit(Some(0));
        assert_eq!(network.run_for(3).get_status().coverage.audit_count, 0);
        let (liars, result) = (vec![ConnectionId(1)], Ok(Default::default()));
        let outcome = Outcome::Certificate(CertificateOutcome::Recovered {
            interval: 0,
            valid_roots: Vec::new(),
            liars,
            result,
        });
        network.events.extend(is_banned.then_some(Event::Outcome(outcome)));
        let status = network.run_for(10).get_status();
        assert_eq!(status.peering.banned_peer_count, is_banned.into());
        assert_eq!(status.coverage.live_slice_count, Some(6 - u32::from(is_banned)));
        assert_eq!(network.inventory.saved_epochs.is_empty(), is_banned);
    }
}

#[test]
fn droplets_of_a_rebuild_do_not_count_once_their_sender_has_withdrawn_the_epoch() {
    for (announced_epochs, expected_epochs) in [(0..1, &[0][..]), (0..0, &[])] {
        let mut network =
            Network::with_config(1, create_inventory(0..1), |config| config.coding.min_saved_slices = 1);
        let sender = network.add_peer(0, Honest, None, true, false);
        // Only the sender can be dialed. It has too few droplets, so the rebuild waits for others.
        (1..3).for_each(|slice| {
            _ = network.add_peer(slice, Late(Duration::from_millis(800)), None, false, false)
        });
        let is_sample = |request: &Request| matches!(request, Request::Droplet { droplet, .. } if droplet.slice == 0 && droplet.slot > 0);
        assert!(
            (0..50).any(|_| network.run_steps(Duration::from_millis(100)).requests.iter().any(is_sample))
        );
        network.run_steps(Duration::from_millis(300));
        let announcement =
            Box::new(Announcement { slice_epochs: create_set(announced_epochs), ..Announcement::default() });
        let message = Message::Control(Control::Announce(announcement));
        network.events.push(Event::Received { connection: sender, message });
        assert_eq!(network.run_for(20).pruned_epochs, expected_epochs);
    }
}
