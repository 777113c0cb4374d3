//! What a node reports of the certificates that it, or its output, still lacks.

use cistern_code::certificates::IntervalSummary;
use cistern_ledger::BlockId;
use cistern_protocol::*;

use super::delivery::*;
use super::harness::Behavior::*;
use super::harness::*;
use crate::common::receive_announcement;

#[test]
fn history_is_not_verified_while_most_witnesses_hold_further_certificates() {
    let mut harness = start_node(create_config(), &[list_deniers(2), list_full_holders(3, Busy)]);
    let status = harness.run_for(90 * SECOND).get_status();
    assert!(!status.history_verified && status.history_verification == HistoryVerification::Incomplete);
    harness.peers[2].behavior = Honest;
    assert!(harness.run_for(120 * SECOND).get_status().history_verified);
}

#[test]
fn claimants_that_leave_count_until_they_are_outvoted_or_met() {
    for adds_deniers in [false, true] {
        let mut harness = start_node(create_config(), &[list_full_holders(3, Busy), list_deniers(3)]);
        // Two events precede those of the six peers. The last two peers connect later.
        let late_events = harness.events.split_off(harness.events.len() - 2 * (harness.events.len() - 2) / 6);
        harness.run_for(30 * SECOND);
        harness.events.extend((1..=3).map(|index| Event::Disconnected(ConnectionId(index))));
        assert!(!harness.run_for(90 * SECOND).get_status().history_verified);
        if adds_deniers {
            harness.events.extend(late_events);
        } else {
            let summary = IntervalSummary { raw_heights: (1..256).collect(), ..Default::default() };
            harness.events.push_back(create_outcome(CertificateOutcome::Changed(vec![(0, summary)])));
        }
        assert!(harness.run_for(26 * SECOND).get_status().history_verified, "{adds_deniers}");
    }
}

#[test]
fn history_is_incomplete_again_once_most_witnesses_hold_a_further_bundle() {
    let mut harness = start_node(create_config(), &[list_deniers(3)]);
    assert!(harness.run_for(30 * SECOND).get_status().history_verified);
    let bundle = create_bundle(200, 0);
    harness.peers = list_distinct_holders(&bundle, 3);
    let summary = IntervalSummary { coded_heights: bundle.get_heights(), ..Default::default() };
    let announcement = Announcement {
        slice_epochs: [0..300; 1].into(),
        certificate_weight: summary.compute_weight(0).into(),
        clock_unix_ms: 1,
        ..Default::default()
    };
    harness.events.extend((1..=3).map(|index| receive_announcement(index, announcement.clone())));
    assert!(!harness.run_for(5 * SECOND).get_status().history_verified);
}

#[test]
fn node_that_lost_certificates_announces_more_than_it_holds() {
    let mut harness = start_node(create_config(), &[list_deniers(1)]);
    let held_weight = harness.run_for(SECOND).announcements.last().unwrap().certificate_weight;
    for has_lost in [true, false] {
        harness.events.push_back(create_outcome(CertificateOutcome::LossChanged { has_lost }));
        let announcement = harness.run_for(15 * SECOND).announcements.last().unwrap();
        assert_eq!(announcement.certificate_weight, held_weight + u64::from(has_lost));
    }
}

#[test]
fn history_is_not_verified_while_a_minority_supplies_certificates() {
    let mut harness = start_node(create_config(), &[list_deniers(3), list_full_holders(1, Slow)]);
    for _ in 0..400 {
        let status = harness.run_for(SECOND).get_status();
        assert_eq!(status.history_verified, status.certificates.raw_certificate_count == 255);
    }
    assert!(harness.get_status().history_verified);
}

#[test]
fn false_claims_of_a_minority_only_delay_the_verification_of_history() {
    let liars = [list_full_holders(2, Refusing), make_inbound(list_full_holders(100, Refusing))].concat();
    assert!(
        start_node(create_config(), &[list_deniers(3), liars])
            .run_for(26 * SECOND)
            .get_status()
            .history_verified
    );
}

#[test]
fn history_is_not_verified_after_a_start_while_a_seed_is_unreached() {
    // The harness's seed is unreachable.
    assert!(!start_node(create_config(), &[]).run_for(90 * SECOND).get_status().history_verified);
    let mut harness = start_node(create_config(), &[list_deniers(2)]);
    assert!(!harness.run_for(24 * SECOND).get_status().history_verified);
    assert!(harness.run_for(2 * SECOND).get_status().history_verified);

    let config = Config { has_seeds: false, ..create_config() };
    assert!(start_node(config, &[]).run_for(SECOND).get_status().history_verified);
}

#[test]
fn certificates_of_a_minority_do_not_remove_a_node_from_the_witnesses() {
    let mut harness = start_node(create_config(), &[list_deniers(3), list_full_holders(1, Trickling)]);
    for _ in 0..60 {
        assert_eq!(harness.run_for(SECOND).announced_load, Load::Idle);
    }
    assert!(harness.get_status().certificates.raw_certificate_count > 2);
}

#[test]
fn peer_on_a_cleared_branch_claims_no_certificate() {
    let mut harness = start_node(create_config(), &[list_claimants(1, Empty)]);
    let announcement = Announcement {
        tip: Some(Tip { height: 301, id: BlockId([4; 32]), timestamp_ms: 0 }),
        certificate_weight: 1 << 40,
        clock_unix_ms: 1,
        ..Default::default()
    };
    harness.events.push_back(receive_announcement(1, announcement.clone()));
    harness.run_for(SECOND);
    let result = Err(JobError::ClearedConflict { probe_height: None, common_end_height: 0 });
    harness.events.push_back(Event::Outcome(Outcome::HeadersAppended { source: ConnectionId(1), result }));
    // A higher weight voids the index that the peer has sent, and it is asked for no other.
    harness
        .events
        .push_back(receive_announcement(1, Announcement { certificate_weight: 1 << 41, ..announcement }));
    harness.run_for(30 * SECOND);
    assert!(harness.open_read(StreamId(1), READ_HEIGHT).run_for(6 * SECOND).is_unavailable);
}

#[test]
fn history_is_not_verified_while_shards_of_a_minority_are_adopted() {
    let mut holders = list_distinct_holders(&create_bundle(20, 0), 70);
    holders[10..].iter_mut().for_each(|holder| holder.behavior = Busy);
    let mut harness = start_node(create_config(), &[holders, list_deniers(150)]);
    for elapsed_s in 1..=40 {
        assert!(!harness.run_for(SECOND).get_status().history_verified, "after {elapsed_s} s");
    }
    harness.peers.iter_mut().for_each(|peer| peer.behavior = Honest);
    assert!((0..60).any(|_| {
        assert!(!harness.get_status().history_verified);
        !harness.run_for(SECOND).decoded_bundles.is_empty()
    }));
}

#[test]
fn false_shard_claims_of_a_minority_only_delay_the_verification_of_history() {
    let liars = list_distinct_holders(&create_bundle(200, FORGED_VARIANT), 10);
    let mut harness = start_node(create_config(), &[liars, list_deniers(20)]);
    harness.run_for(105 * SECOND);
    assert!((0..300).all(|_| harness.run_for(SECOND).get_status().history_verified));
}
