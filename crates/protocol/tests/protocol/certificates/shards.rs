//! What the shards of peers allow.

use cistern_code::certificates::{HeightMask, IntervalSummary};

use super::harness::*;

#[test]
fn raw_certificates_are_pruned_only_for_a_bundle_that_survives_any_40_percent_loss() {
    let (bundle, other) = (create_bundle(20, 0), create_bundle(20, 1));
    let summary = IntervalSummary {
        raw_heights: bundle.get_heights(),
        coded_heights: bundle.get_heights(),
        excess_bytes: 1 << 20,
    };
    let list_prunes = |peers: &[Vec<ScriptedPeer>]| {
        Harness::new(summary, false, peers).run_for(RUN_TIME).decoded_bundles.clone()
    };
    let (holders, liars) =
        (list_distinct_holders(&bundle, MIN_SAVED_SLICES), list_distinct_holders(&other, 73));
    assert_eq!(list_prunes(&[holders.clone(), liars.clone()]), [(bundle.get_root(), true)]);
    assert_eq!(list_prunes(&[holders[1..].to_vec(), liars]), [], "too few holders");
    assert_eq!(list_prunes(&[holders, vec![ScriptedPeer::default(); 110]]), [], "no majority");
    let repeated_shards = (0..120).map(|index| bundle.create_shard(index % 100));
    assert_eq!(list_prunes(&[list_holders(repeated_shards)]), [], "too few distinct shards");
}

#[test]
fn block_is_unavailable_without_a_bundle_that_has_all_pruned_heights() {
    let (bundle, subset) = (create_bundle(20, 0), create_bundle(5, 0));
    let summary = IntervalSummary { coded_heights: bundle.get_heights(), ..Default::default() };
    let create_harness = |holder_count| {
        let peers = [list_distinct_holders(&subset, 150), list_distinct_holders(&bundle, holder_count)];
        Harness::new(summary, true, &peers).open_stream()
    };
    assert!(create_harness(64).run_for(RUN_TIME).has_delivered);
    let mut harness = create_harness(63);
    assert!(!harness.run_for(RUN_TIME).is_unavailable);
    assert!(harness.run_for(RUN_TIME).is_unavailable);
    assert!(!harness.run_for(3 * RUN_TIME).has_delivered);
    assert_eq!(harness.decoded_bundles, [(subset.get_root(), false)]);
}

fn share_four_subnets(mut peers: Vec<ScriptedPeer>) -> Vec<ScriptedPeer> {
    peers.iter_mut().zip(0..).for_each(|(peer, index)| peer.shared_subnet = Some(index % 4));
    peers
}

#[test]
fn valid_shards_beat_any_number_of_false_ones() {
    let (bundle, forged) = (create_bundle(20, 0), create_bundle(200, FORGED_VARIANT));
    let mut four_root_liars = list_distinct_holders(&forged, 128);
    for other in (1..4).map(|offset| create_bundle(200, FORGED_VARIANT + offset)) {
        for (liar, holder) in four_root_liars.iter_mut().zip(list_distinct_holders(&other, 128)) {
            liar.report.shards.extend(holder.report.shards);
        }
    }
    for (name, liars) in [
        ("one shard", list_holders((0..128).map(|_| forged.create_shard(0)))),
        ("four decodable roots", four_root_liars),
        ("valid subset", list_distinct_holders(&create_bundle(5, 0), 128)),
    ] {
        for coded_heights in [bundle.get_heights(), HeightMask::default()] {
            let summary =
                IntervalSummary { raw_heights: HeightMask::from_iter([1]), coded_heights, excess_bytes: 0 };
            let peers = [share_four_subnets(liars.clone()), list_distinct_holders(&bundle, 70)];
            let mut harness = Harness::new(summary, true, &peers).open_stream();
            assert!(harness.run_for(RUN_TIME / 10).has_delivered_certificate, "{name}");
        }
    }
}

#[test]
fn keys_of_four_hosts_neither_prevent_nor_cause_pruning() {
    let bundle = create_bundle(20, 0);
    let heights = bundle.get_heights();
    let summary = IntervalSummary { raw_heights: heights, coded_heights: heights, excess_bytes: 1 << 20 };
    for (honest_count, liars, expected_prune_count) in [
        (110, vec![ScriptedPeer::default(); 128], 1),
        (110, list_holders((0..128).map(|_| bundle.create_shard(0))), 1),
        (100, list_holders((200..328).map(|index| bundle.create_shard(index))), 0),
    ] {
        let peers = [list_distinct_holders(&bundle, honest_count), share_four_subnets(liars)];
        assert_eq!(
            Harness::new(summary, false, &peers).run_for(RUN_TIME).decoded_bundles.len(),
            expected_prune_count
        );
    }
}

#[test]
fn archived_certificate_is_saved_only_if_enough_peers_hold_it_raw_or_coded() {
    let bundle = create_bundle(20, 0);
    let cases = [(20, 0, None), (21, 0, Some(21)), (21, 109, Some(21)), (21, 110, None), (22, 110, Some(21))];
    for (last_height, raw_holder_count, expected_height) in cases {
        let mut peers = list_distinct_holders(&bundle, 120);
        peers[..raw_holder_count]
            .iter_mut()
            .for_each(|peer| peer.report.raw_heights = HeightMask::from_iter([21]));
        let summary = IntervalSummary { raw_heights: HeightMask::from_iter([1]), ..Default::default() };
        let mut harness = Harness::new(summary, false, &[peers]);
        harness.protocol.challenge_archived_epoch(0);
        harness.protocol.challenge_archived_certificates([(0, (1..=last_height).collect())].into());
        assert_eq!(harness.run_for(RUN_TIME).protocol.find_unsaved_archived_certificate(), expected_height);
    }
}
