//! When a block is delivered without a certificate.

use std::time::Duration;

use cistern_code::certificates::{HeightMask, IntervalSummary};
use cistern_protocol::{
    Announcement, CertificateOutcome, ConnectionId, DialFailure, Event, IntervalReport, Load,
};

use super::harness::Behavior::*;
use super::harness::*;
use crate::common::receive_announcement;

const SECOND: Duration = Duration::from_secs(1);
const HELD_HEIGHTS: [u64; 2] = [1, 2];

fn list_raw_holders(count: usize, heights: &[u64], behavior: Behavior) -> Vec<ScriptedPeer> {
    let report = IntervalReport { raw_heights: heights.iter().copied().collect(), ..Default::default() };
    vec![ScriptedPeer { report, behavior, ..Default::default() }; count]
}

fn list_deniers(count: usize) -> Vec<ScriptedPeer> {
    list_raw_holders(count, &HELD_HEIGHTS, Honest)
}

fn list_claimants(count: usize, behavior: Behavior) -> Vec<ScriptedPeer> {
    list_raw_holders(count, &[1, 2, READ_HEIGHT], behavior)
}

fn make_inbound(peers: Vec<ScriptedPeer>) -> Vec<ScriptedPeer> {
    peers.into_iter().map(|peer| ScriptedPeer { is_inbound: true, ..peer }).collect()
}

fn start_read(peers: &[Vec<ScriptedPeer>]) -> Harness {
    let summary = IntervalSummary { raw_heights: HeightMask::from_iter(HELD_HEIGHTS), ..Default::default() };
    Harness::new(summary, true, peers).open_stream()
}

#[test]
fn unanimous_denial_spends_no_waiting_budget() {
    for count in [1, 10, 100] {
        assert!(start_read(&[list_deniers(count)]).run_for(SECOND).has_delivered);
    }
}

#[test]
fn false_claims_of_40_percent_of_subnets_only_delay_a_block() {
    let shard = create_bundle(200, FORGED_VARIANT).create_shard(0);
    for (honest_count, liar_count, max_delay_s) in [(1, 1, 26), (6, 4, 26), (120, 80, 11)] {
        let raw_liars = [Silent, Refusing, Busy, Empty].map(|behavior| list_claimants(liar_count, behavior));
        for liars in
            raw_liars.into_iter().chain([list_holders(std::iter::repeat_n(shard.clone(), liar_count))])
        {
            let behavior = liars[0].behavior;
            let mut harness = start_read(&[liars, list_deniers(honest_count)]);
            harness.run_for(max_delay_s * SECOND);
            assert!(harness.has_delivered && !harness.is_unavailable, "{liar_count} {behavior:?}");
        }
    }
}

#[test]
fn many_keys_and_undialable_subnets_do_not_outvote_three_witnesses() {
    let mut keys = list_claimants(200, Refusing);
    keys.iter_mut().zip(0..).for_each(|(peer, index)| peer.shared_subnet = Some(index % 2));
    for liars in [keys, make_inbound(list_claimants(200, Refusing))] {
        assert!(start_read(&[liars, list_deniers(3)]).run_for(26 * SECOND).has_delivered);
    }
}

#[test]
fn timeouts_and_disconnections_are_no_denials() {
    for behavior in [Silent, Busy, Refusing] {
        for peers in [
            [list_claimants(3, behavior), list_deniers(2)],
            [list_claimants(120, behavior), list_deniers(80)],
            [list_claimants(1, behavior), make_inbound(list_deniers(200))],
            [make_inbound(list_claimants(1, behavior)), Vec::new()],
            Default::default(),
        ] {
            let mut harness = start_read(&peers);
            harness.run_for(90 * SECOND);
            assert!(!harness.has_delivered && harness.is_unavailable, "{} {behavior:?}", peers[0].len());
        }
    }
    let mut harness = start_read(&[list_claimants(3, Busy), list_deniers(2)]);
    harness.run_for(SECOND);
    harness.events.extend((1..=2).map(|index| Event::Disconnected(ConnectionId(index))));
    assert!(!harness.run_for(90 * SECOND).has_delivered);
    harness.peers[2].behavior = Honest;
    assert!(harness.run_for(30 * SECOND).has_delivered_certificate);
}

#[test]
fn one_honest_claimant_supplies_a_certificate_among_deniers_and_liars() {
    for behavior in [Silent, Busy, Refusing, Empty] {
        for (denier_count, liar_count) in [(6, 3), (120, 60)] {
            let holder = make_inbound(list_claimants(1, Honest));
            let mut harness =
                start_read(&[list_claimants(liar_count, behavior), list_deniers(denier_count), holder]);
            assert!(harness.run_for(10 * SECOND).has_delivered_certificate, "{liar_count} {behavior:?}");
        }
    }
}

#[test]
fn peer_with_fewer_but_other_certificates_is_asked() {
    let mut harness = start_read(&[list_deniers(2), list_raw_holders(1, &[READ_HEIGHT], Honest)]);
    assert!(harness.run_for(SECOND).has_delivered_certificate);
}

#[test]
fn lost_certificate_is_awaited_from_peers_that_had_the_same_ones() {
    let create_summary = |heights: &[u64]| IntervalSummary {
        raw_heights: heights.iter().copied().collect(),
        ..Default::default()
    };
    let mut harness = Harness::new(create_summary(&[1, 2, READ_HEIGHT]), true, &[list_claimants(20, Honest)]);
    harness.run_for(SECOND);
    harness.events.push_back(create_outcome(CertificateOutcome::Changed(vec![(0, create_summary(&[1]))])));
    harness.peers.iter_mut().for_each(|peer| peer.behavior = Busy);
    assert!(!harness.open_stream().run_for(60 * SECOND).has_delivered);
}

#[test]
fn seeds_whose_handshakes_time_out_count_against_a_denial() {
    for (dial_failure, expects_delivery) in
        [(DialFailure::HandshakeTimeout, false), (DialFailure::Rejected, true)]
    {
        let mut harness = start_read(&[list_deniers(1)]);
        harness.dial_failure = dial_failure;
        let seeds = Vec::from_iter((0..3).map(|subnet| ([127, 3, subnet, 1], 1000).into()));
        harness.events.push_back(Event::SeedsResolved(seeds.into()));
        assert_eq!(harness.run_for(60 * SECOND).has_delivered, expects_delivery);
    }
}

#[test]
fn node_that_is_receiving_certificates_waits_for_them_and_is_no_witness() {
    let mut harness = start_read(&[list_deniers(3), list_claimants(1, Gradual)]);
    assert!(!harness.run_for(60 * SECOND).has_delivered);
    assert_eq!(harness.announced_load, Load::Syncing);
    assert_eq!(start_read(&[list_claimants(1, Refusing)]).run_for(SECOND).announced_load, Load::Idle);

    let syncing_peer = ScriptedPeer { load: Load::Syncing, ..Default::default() };
    assert!(!start_read(&[vec![syncing_peer]]).run_for(60 * SECOND).has_delivered);
}

#[test]
fn peer_that_has_caught_up_is_asked_again() {
    let syncing_peer = ScriptedPeer { load: Load::Syncing, ..list_raw_holders(1, &[1], Honest).remove(0) };
    let mut harness = start_read(&[vec![syncing_peer]]);
    harness.run_for(5 * SECOND);
    harness.peers = list_claimants(1, Honest);
    let announcement = Announcement { certificate_weight: u64::MAX, clock_unix_ms: 1, ..Default::default() };
    harness.events.push_back(receive_announcement(1, announcement));
    assert!(harness.run_for(5 * SECOND).has_delivered_certificate);
}
