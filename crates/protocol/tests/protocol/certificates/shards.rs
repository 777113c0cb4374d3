//! What the shards of peers allow.

use std::num::NonZeroU64;
use std::time::Duration;

use cistern_code::certificates::{CertificateBundle, CertificateShard, HeightMask, IntervalSummary};
use cistern_ledger::{BlockId, Certificate};
use cistern_protocol::peers::{DRAIN_CAPABILITY, TEMPORARY_PEER_FLAG};
use cistern_protocol::{
    Action, Announcement, CertificateJob, CertificateOutcome, Config, ConnectionId, Event, IntervalReport,
    Job, JobError, JoinConfig, Outcome, StreamId, Tip,
};

use super::delivery::{SECOND, list_deniers, start_node};
use super::harness::*;
use crate::common::{STEP, get_clocks, receive_announcement};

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
fn shards_of_temporary_peers_recover_a_bundle_but_do_not_save_it() {
    let bundle = create_bundle(20, 0);
    let mut holders = list_distinct_holders(&bundle, MIN_SAVED_SLICES);
    holders[0].capabilities = TEMPORARY_PEER_FLAG;
    let summary = IntervalSummary {
        raw_heights: bundle.get_heights(),
        coded_heights: bundle.get_heights(),
        excess_bytes: 1 << 20,
    };
    assert_eq!(Harness::new(summary, false, &[holders.clone()]).run_for(RUN_TIME).decoded_bundles, []);

    (holders[0].capabilities, holders[0].is_previous_release) = (0, true);
    assert_eq!(Harness::new(summary, false, &[holders.clone()]).run_for(RUN_TIME).decoded_bundles, []);

    holders.iter_mut().for_each(|holder| holder.capabilities = TEMPORARY_PEER_FLAG);
    let summary = IntervalSummary { coded_heights: bundle.get_heights(), ..Default::default() };
    assert!(Harness::new(summary, true, &[holders]).open_stream().run_for(RUN_TIME).has_delivered);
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
fn peers_with_fewer_but_other_coded_certificates_deny_nothing() {
    let bundle = create_bundle(20, 0);
    let summary = IntervalSummary { raw_heights: (100..200).collect(), ..Default::default() };
    let report = IntervalReport { raw_heights: summary.raw_heights, ..Default::default() };
    for (denier_count, raw_heights) in [(0, 0..0), (0, 100..110), (70, 0..0)] {
        let mut holders = list_distinct_holders(&bundle, 70);
        holders.iter_mut().for_each(|holder| holder.report.raw_heights = raw_heights.clone().collect());
        let deniers = vec![ScriptedPeer { report: report.clone(), ..Default::default() }; denier_count];
        let mut harness = Harness::new(summary, true, &[holders, deniers]);
        harness.open_read(StreamId(1), READ_HEIGHT).open_read(StreamId(2), 50).run_for(RUN_TIME / 4);
        harness.deliveries.sort_unstable();
        let expected = [(StreamId(1), vec![READ_HEIGHT])];
        assert_eq!(harness.deliveries, expected, "{denier_count} deniers, raw heights {raw_heights:?}");
    }
}

#[test]
fn small_minority_with_fewer_but_other_certificates_is_awaited() {
    let summary = IntervalSummary { raw_heights: (100..200).collect(), ..Default::default() };
    let report = IntervalReport { raw_heights: summary.raw_heights, ..Default::default() };
    let deniers = vec![ScriptedPeer { report, ..Default::default() }; 150];
    let mut harness =
        Harness::new(summary, true, &[list_distinct_holders(&create_bundle(20, 0), 70), deniers]);
    harness.open_read(StreamId(1), READ_HEIGHT).run_for(RUN_TIME);
    assert!(harness.has_delivered_certificate);
}

#[test]
fn larger_bundle_of_other_heights_does_not_meet_a_claim_of_shards() {
    let other_heights = [1].into_iter().chain(100..200);
    let other = CertificateBundle::encode(
        other_heights.map(|height| (height, Certificate(vec![0; 8].into()))).collect(),
    );
    let mut holders = list_distinct_holders(&create_bundle(20, 0), 70);
    holders.iter_mut().for_each(|holder| holder.shard_latency = RUN_TIME / 4);
    let summary = IntervalSummary { raw_heights: HeightMask::from_iter([1]), ..Default::default() };
    let mut harness = Harness::new(summary, true, &[holders, list_distinct_holders(&other, 64)]);
    harness.open_read(StreamId(1), READ_HEIGHT).run_for(RUN_TIME / 20);
    let result = Ok(other.certificates);
    harness.events.push_back(create_outcome(CertificateOutcome::Recovered {
        interval: 0,
        valid_roots: vec![],
        liars: vec![],
        result,
    }));
    assert!(harness.run_for(RUN_TIME).has_delivered_certificate);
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
        harness.protocol.challenge_archived_epochs(0..1);
        harness.protocol.challenge_archived_certificates([(0, (1..=last_height).collect())].into());
        assert_eq!(harness.run_for(RUN_TIME).protocol.find_unsaved_archived_certificate(), expected_height);
    }
}

#[test]
fn archived_certificate_is_saved_only_in_a_bundle_that_has_been_verified() {
    // A decoding that never ends stands for one without a verdict, as for a false bundle that manifest keys have signed.
    for (variant, finishes_recoveries, expected_height) in
        [(0, true, None), (FORGED_VARIANT, true, Some(1)), (0, false, Some(1))]
    {
        let summary = IntervalSummary { raw_heights: HeightMask::from_iter([1]), ..Default::default() };
        let mut harness =
            Harness::new(summary, false, &[list_distinct_holders(&create_bundle(20, variant), 120)]);
        harness.finishes_recoveries = finishes_recoveries;
        harness.protocol.challenge_archived_epochs(0..1);
        harness.protocol.challenge_archived_certificates([(0, (1..=20).collect())].into());
        assert_eq!(harness.run_for(RUN_TIME).protocol.find_unsaved_archived_certificate(), expected_height);
    }
}

/// The harness reads the variant from height 1, so every bundle has it.
fn create_batch_bundle(batch_index: u64) -> CertificateBundle {
    let heights = [1, 2 + batch_index];
    CertificateBundle::encode(heights.map(|height| (height, Certificate(vec![0; 8].into()))).into())
}

fn list_holders_of_all(bundles: &[CertificateBundle], raw_heights: HeightMask) -> Vec<ScriptedPeer> {
    let mut peers = vec![ScriptedPeer::default(); MIN_SAVED_SLICES.into()];
    for (peer, index) in peers.iter_mut().zip(0..) {
        peer.report.raw_heights = raw_heights;
        peer.report.shards =
            bundles.iter().map(|bundle| (bundle.get_root(), bundle.create_shard(index))).collect();
    }
    peers
}

#[test]
fn fifth_bundle_of_an_interval_is_merged_with_the_others_before_it_is_pruned() {
    let mut bundles = Vec::from_iter((0..5).map(create_batch_bundle));
    let list_decodings = |bundles: &[CertificateBundle], raw_heights, peer_raw_heights| {
        let coded_heights = bundles.iter().fold(raw_heights, |mask, bundle| mask | bundle.get_heights());
        let summary = IntervalSummary { raw_heights, coded_heights, excess_bytes: 1 << 20 };
        let mut harness = Harness::new(summary, false, &[list_holders_of_all(bundles, peer_raw_heights)]);
        let mut decodings = harness.run_for(RUN_TIME / 4).decoded_bundles.clone();
        decodings.sort_unstable();
        decodings.dedup();
        decodings
    };
    let (fourth_heights, fifth_heights) = (HeightMask::from_iter([5]), HeightMask::from_iter([6]));
    assert_eq!(
        list_decodings(&bundles[..4], fourth_heights, fourth_heights),
        [(bundles[3].get_root(), true)]
    );

    let decodings = list_decodings(&bundles, fifth_heights, fifth_heights);
    assert!(decodings.iter().all(|(_, has_pruned)| !has_pruned));
    assert!(bundles[..4].iter().all(|bundle| decodings.contains(&(bundle.get_root(), false))));
    assert_eq!(
        list_decodings(&bundles, fifth_heights, HeightMask::default()),
        [(bundles[4].get_root(), true)],
        "the peers have pruned the fifth bundle, and so take part in no merge"
    );

    let all_heights = HeightMask::from_iter(1..7);
    assert_eq!(list_decodings(&bundles, all_heights, all_heights), [], "the merged bundle is not saved yet");
    bundles.push(create_bundle(6, 0));
    assert_eq!(list_decodings(&bundles, all_heights, all_heights), [(bundles[5].get_root(), true)]);
}

/// Gives each of `peers` a further shard of 250 KiB, whose root is `get_root` of the peer's index.
fn add_large_shards(peers: &mut [ScriptedPeer], get_root: impl Fn(u8) -> u8) {
    for (peer, index) in peers.iter_mut().zip(0u8..) {
        let fields = (HeightMask::from_iter([200]), u16::from(index), vec![0u8; 250 << 10], [[0u8; 32]; 10]);
        let shard: CertificateShard = postcard::from_bytes(&postcard::to_vec(&fields).unwrap()).unwrap();
        peer.report.shards.insert([get_root(index); 32], shard);
    }
}

#[test]
fn large_responses_of_one_host_do_not_prevent_a_prune() {
    let (bundle, subset) = (create_bundle(20, 0), create_bundle(5, 0));
    let mut host_peers = [list_distinct_holders(&subset, 64), vec![ScriptedPeer::default(); 46]].concat();
    add_large_shards(&mut host_peers, |index| index);
    host_peers.iter_mut().for_each(|peer| peer.shared_subnet = Some(0));
    let summary = IntervalSummary { coded_heights: bundle.get_heights(), ..Default::default() };
    let summary = IntervalSummary { raw_heights: bundle.get_heights(), excess_bytes: 1 << 20, ..summary };
    let mut holders = list_distinct_holders(&bundle, MIN_SAVED_SLICES);
    for has_large_shards in [false, true] {
        add_large_shards(&mut holders[..if has_large_shards { 110 } else { 0 }], |_| 255);
        let mut harness = Harness::new(summary, false, &[holders.clone(), host_peers.clone()]);
        assert_eq!(harness.run_for(RUN_TIME / 4).decoded_bundles, [(bundle.get_root(), true)]);
    }
}

#[test]
fn bundle_that_a_minority_holds_is_adopted() {
    let bundle = create_bundle(20, 0);
    let summary = IntervalSummary { raw_heights: HeightMask::from_iter([30]), ..Default::default() };
    let liars =
        share_four_subnets(list_holders((0..20).map(|_| create_bundle(200, FORGED_VARIANT).create_shard(0))));
    let peers = [list_distinct_holders(&bundle, 75), liars, vec![ScriptedPeer::default(); 145]];
    let mut harness = Harness::new(summary, false, &peers);
    assert_eq!(harness.run_for(RUN_TIME).decoded_bundles.first(), Some(&(bundle.get_root(), false)));
}

#[test]
fn false_claims_of_a_minority_cause_ever_fewer_surveys() {
    let summary = IntervalSummary { raw_heights: HeightMask::from_iter([30]), ..Default::default() };
    let peers =
        [list_distinct_holders(&create_bundle(200, FORGED_VARIANT), 10), vec![ScriptedPeer::default(); 20]];
    let mut harness = Harness::new(summary, false, &peers);
    // Surveys of 10 s follow delays of 15, 30, 60, 120 and 240 s.
    assert_eq!(harness.run_for(30 * RUN_TIME).shard_request_count.div_ceil(30), 6);
}

/// A response has only the first 4 MiB of the requested certificates.
#[test]
fn differing_certificates_beyond_the_payload_limit_are_requested() {
    let bundles = [create_bundle(255, 0), create_bundle(255, 1)];
    let raw_heights = bundles[0].get_heights();
    let summary = IntervalSummary { raw_heights, coded_heights: raw_heights, excess_bytes: 255 * 20_000 };
    let mut peers = bundles.map(|bundle| list_distinct_holders(&bundle, 60));
    peers.iter_mut().flatten().for_each(|peer| peer.report.raw_heights = raw_heights);
    let mut harness = Harness::new(summary, false, &peers);
    let list_response_heights = |mask: &HeightMask| {
        Vec::from_iter((1..256).filter(|&height| mask.contains(height)).take((4 << 20) / 20_000))
    };
    let requested_heights = &harness.run_for(3 * RUN_TIME).requested_heights;
    assert_eq!(HeightMask::from_iter(requested_heights.iter().flat_map(list_response_heights)), raw_heights);
}

#[test]
fn recovered_certificates_that_no_stream_needs_are_evicted_by_their_size() {
    for (certificate_bytes, expected_intervals) in
        [(100, vec![]), (900 << 10, vec![1, 0]), (3 << 20, vec![2, 1, 0])]
    {
        let summary = IntervalSummary { raw_heights: HeightMask::from_iter([30]), ..Default::default() };
        let mut harness = Harness::new(summary, false, &[]);
        harness.run_for(STEP);
        for interval in 0..4 {
            let result = Ok([(256 * interval + 1, Certificate(vec![0; certificate_bytes].into()))].into());
            let outcome = CertificateOutcome::Recovered {
                interval,
                valid_roots: Vec::new(),
                liars: Vec::new(),
                result,
            };
            harness.protocol.handle_event(get_clocks(STEP), create_outcome(outcome));
        }
        let actions = std::iter::from_fn(|| harness.protocol.poll_action(get_clocks(2 * STEP)));
        let evicted_intervals = actions.filter_map(|action| match action {
            Action::Run(Job::Certificate(CertificateJob::Evict(interval))) => Some(interval),
            _ => None,
        });
        assert_eq!(Vec::from_iter(evicted_intervals), expected_intervals);
    }
}

#[test]
fn stream_keeps_fewer_intervals_of_large_certificates() {
    for (certificate_bytes, expected_kept_count) in [(100, 8), (3 << 20, 2)] {
        let summary = IntervalSummary { raw_heights: HeightMask::from_iter([30]), ..Default::default() };
        let mut harness = Harness::new(summary, false, &[]);
        harness.events.push_back(Event::StreamOpened { stream: StreamId::OUTPUT, heights: 0..u64::MAX });
        harness.run_for(STEP);
        for interval in 0..8 {
            let result = Ok([(256 * interval + 1, Certificate(vec![0; certificate_bytes].into()))].into());
            let outcome = CertificateOutcome::Recovered {
                interval,
                valid_roots: Vec::new(),
                liars: Vec::new(),
                result,
            };
            harness.protocol.handle_event(get_clocks(STEP), create_outcome(outcome));
        }
        let actions = std::iter::from_fn(|| harness.protocol.poll_action(get_clocks(2 * STEP)));
        let evictions = actions
            .filter(|action| matches!(action, Action::Run(Job::Certificate(CertificateJob::Evict(_)))));
        assert_eq!(8 - evictions.count(), expected_kept_count);
    }
}

/// Starts a node that has pruned the bodies, and lacks the certificates that `peers` hold.
fn start_joiner(peers: &[Vec<ScriptedPeer>]) -> Harness {
    let summary = IntervalSummary { raw_heights: HeightMask::from_iter([30]), ..Default::default() };
    let mut joiner = Harness::new(summary, false, peers);
    // With an undialed seed, the node would replace some of its peers in search of a newer tip.
    joiner.events.retain(|event| !matches!(event, Event::SeedsResolved(_)));
    joiner
}

/// Asserts that the joiner stores `bundle` raw, and returns whether it then replaces that by a shard.
fn keeps_only_shard(mut joiner: Harness, bundle: &CertificateBundle) -> bool {
    assert_eq!(joiner.run_for(2 * RUN_TIME).merged_heights, bundle.get_heights());
    joiner.decoded_bundles.contains(&(bundle.get_root(), true))
}

#[test]
fn joiner_proves_a_bundle_saved_with_one_request_to_each_peer() {
    let bundle = create_bundle(20, 0);
    let mut joiner = start_joiner(&[list_distinct_holders(&bundle, 130), vec![ScriptedPeer::default(); 20]]);
    assert_eq!(
        joiner.run_for(RUN_TIME / 4).decoded_bundles,
        [false, true].map(|flag| (bundle.get_root(), flag))
    );
    assert!(joiner.shard_request_count <= 150, "{} requests", joiner.shard_request_count);
}

#[test]
fn bundle_that_only_liars_have_pruned_is_stored_raw() {
    let bundle = create_bundle(20, 0);
    let liars = share_four_subnets(list_distinct_holders(&bundle, 64));
    // Liars complete the shards of a network that is too small to save the bundle.
    let mut raw_holders = liars.clone();
    for holder in &mut raw_holders[..30] {
        (holder.shared_subnet, holder.report.raw_heights) = (None, bundle.get_heights());
        holder.behavior = Behavior::Empty;
    }
    for holders in [liars, raw_holders] {
        assert!(!keeps_only_shard(start_joiner(&[holders, vec![ScriptedPeer::default(); 20]]), &bundle));
    }
}

#[test]
fn read_of_a_pruned_bundle_stores_nothing() {
    let bundle = create_bundle(20, 0);
    let summary = IntervalSummary { coded_heights: bundle.get_heights(), ..Default::default() };
    let peers = [share_four_subnets(list_distinct_holders(&bundle, 64)), vec![ScriptedPeer::default(); 20]];
    let mut harness = Harness::new(summary, true, &peers).open_stream();
    assert!(harness.run_for(RUN_TIME / 4).has_delivered_certificate);
    assert!(harness.merged_heights.is_empty());
}

#[test]
fn bundle_is_stored_raw_unless_its_dialable_holders_suffice_to_save_it() {
    let bundle = create_bundle(20, 0);
    let saved_count = usize::from(MIN_SAVED_SLICES);
    for dialable_count in [1, 20, 63, 64, saved_count - 1, saved_count] {
        let mut holders = list_distinct_holders(&bundle, MIN_SAVED_SLICES);
        holders[dialable_count..].iter_mut().for_each(|holder| holder.is_inbound = true);
        for (holders, expected) in
            [(holders.clone(), dialable_count == saved_count), (share_four_subnets(holders), false)]
        {
            assert_eq!(keeps_only_shard(start_joiner(&[holders]), &bundle), expected, "{dialable_count}");
        }
    }
}

#[test]
fn bundle_that_only_the_first_64_witnesses_have_pruned_is_stored_raw() {
    let bundle = create_bundle(20, 0);
    let peers = [list_distinct_holders(&bundle, 64), vec![ScriptedPeer::default(); 2]];
    assert!(!keeps_only_shard(start_joiner(&peers), &bundle));
}

#[test]
fn bundle_is_stored_raw_if_a_conclusive_sample_of_too_few_holders_has_pruned_it() {
    let bundle = create_bundle(20, 0);
    let peers = [list_distinct_holders(&bundle, MIN_SAVED_SLICES - 1), vec![ScriptedPeer::default(); 31]];
    assert!(!keeps_only_shard(start_joiner(&peers), &bundle));
}

#[test]
fn asked_witnesses_without_a_shard_do_not_count_as_holders() {
    let bundle = create_bundle(20, 0);
    for behavior in [Behavior::Honest, Behavior::Silent] {
        let peers =
            [list_distinct_holders(&bundle, 80), vec![ScriptedPeer { behavior, ..Default::default() }; 40]];
        assert!(!keeps_only_shard(start_joiner(&peers), &bundle), "{behavior:?}");
    }
}

#[test]
fn witnesses_that_connect_after_the_liars_were_drawn_do_not_count_as_holders() {
    let bundle = create_bundle(20, 0);
    for (last_latency_steps, delay_steps) in (0..10).map(|delay_steps| (0, delay_steps)).chain([(60, 20)]) {
        let mut liars = list_distinct_holders(&bundle, 65);
        liars[63..].iter_mut().for_each(|liar| liar.shard_latency = last_latency_steps * STEP);
        let mut joiner = start_joiner(&[liars, vec![ScriptedPeer::default(); 150]]);
        let is_first_honest_peer =
            |event: &Event| matches!(event, Event::Connected { connection, .. } if connection.0 == 66);
        let index = joiner.events.iter().position(is_first_honest_peer).unwrap();
        let honest_events = joiner.events.split_off(index);
        joiner.run_for(delay_steps * STEP);
        joiner.events.extend(honest_events);
        assert!(!keeps_only_shard(joiner, &bundle), "{delay_steps} steps");
    }
}

/// Starts a node that holds only a shard of `bundle`.
fn start_shard_holder(bundle: &CertificateBundle, peers: &[Vec<ScriptedPeer>]) -> Harness {
    let summary = IntervalSummary { coded_heights: bundle.get_heights(), ..Default::default() };
    let mut harness = Harness::new(summary, false, peers);
    harness.description.held_roots.push(bundle.get_root());
    harness
}

#[test]
fn signer_decodes_the_bundle_of_a_copied_shard_whose_root_is_not_attested() {
    let (bundle, other_bundle) = (create_bundle(20, 0), create_bundle(20, 1));
    for (is_signer, is_verified, expected_count) in [(true, false, 1), (true, true, 0), (false, false, 0)] {
        let config = Config { join: JoinConfig { is_signer, ..Default::default() }, ..create_config() };
        let summary = IntervalSummary { coded_heights: bundle.get_heights(), ..Default::default() };
        let peers = [list_distinct_holders(&bundle, 100), list_distinct_holders(&other_bundle, 70)];
        let mut harness = Harness::with_config(config, summary, false, &peers);
        harness.description.held_roots.push(bundle.get_root());
        let intervals = is_verified.then_some(0..1).into_iter().collect();
        harness.events.push_back(create_outcome(CertificateOutcome::BundlesVerified(intervals)));
        harness.run_for(RUN_TIME / 4);
        assert_eq!(harness.decoded_bundles, vec![(bundle.get_root(), false); expected_count]);
        assert_eq!(
            harness.get_status().certificates.copied_certificate_count,
            if is_verified { 0 } else { 20 }
        );
    }
}

#[test]
fn each_audit_of_an_epoch_checks_a_shard() {
    let bundle = create_bundle(20, 0);
    let mut harness = start_shard_holder(&bundle, &[list_distinct_holders(&bundle, 100)]);
    let mut request_count = harness.run_for(2 * RUN_TIME).shard_request_count;
    assert_eq!(harness.run_for(2 * RUN_TIME).shard_request_count, request_count);
    for _ in 0..2 {
        harness.protocol.request_audit(Some(0));
        assert!(harness.run_for(6 * RUN_TIME).shard_request_count > request_count);
        request_count = harness.shard_request_count;
    }
}

#[test]
fn shard_that_an_earlier_release_took_from_liars_is_replaced() {
    let (bundle, liar_bundle) = (create_bundle(20, 0), create_bundle(20, 1));
    let report = IntervalReport { raw_heights: bundle.get_heights(), ..Default::default() };
    for liar_count in [0, 70] {
        let liars = list_distinct_holders(&liar_bundle, liar_count);
        let raw_holders = vec![ScriptedPeer { report: report.clone(), ..Default::default() }; 130];
        let mut harness = start_shard_holder(&liar_bundle, &[liars.clone(), raw_holders]);
        assert_eq!(harness.run_for(2 * RUN_TIME).get_status().certificates.raw_certificate_count, 20);

        let mut harness = start_shard_holder(&liar_bundle, &[liars, list_distinct_holders(&bundle, 130)]);
        assert_eq!(harness.run_for(2 * RUN_TIME).decoded_bundles.last(), Some(&(bundle.get_root(), true)));
    }
}

#[test]
fn pruned_certificates_are_fetched_raw_only_if_too_few_nodes_remain() {
    let bundle = create_bundle(20, 0);
    // At its start the node drops 5% of its peers in search of a newer tip, and every dial of the harness fails.
    for (holder_count, connected_count, expected_count) in
        [(5, 5, 20), (66, 63, 20), (67, 64, 0), (100, 95, 0)]
    {
        let mut harness = start_shard_holder(&bundle, &[list_distinct_holders(&bundle, holder_count)]);
        harness.run_for(2 * RUN_TIME);
        harness.peers.iter_mut().step_by(2).for_each(|peer| peer.report.raw_heights = bundle.get_heights());
        (harness.peers[0].behavior, harness.peers[2].behavior) = (Behavior::Dripping, Behavior::Empty);
        let status = harness.run_for(2 * RUN_TIME).get_status();
        assert_eq!(status.peering.connected_peer_count, connected_count);
        assert_eq!(status.certificates.raw_certificate_count, expected_count, "{holder_count} holders");
    }
}

#[test]
fn pruned_certificates_are_fetched_raw_beside_many_nodes_without_a_shard() {
    let bundle = create_bundle(20, 0);
    let mut holders = list_distinct_holders(&bundle, 5);
    holders[0].report.raw_heights = bundle.get_heights();
    let mut harness = start_shard_holder(&bundle, &[holders, vec![ScriptedPeer::default(); 95]]);
    let status = harness.run_for(4 * RUN_TIME).get_status();
    assert_eq!(status.certificates.raw_certificate_count, 20);
}

#[test]
fn small_bundle_is_adopted_although_most_announcements_are_stale() {
    let bundle = create_bundle(2, 0);
    let summary = IntervalSummary { raw_heights: HeightMask::from_iter([30]), ..Default::default() };
    let mut harness = Harness::new(summary, false, &[list_distinct_holders(&bundle, 100)]);
    let stale_announcement = Announcement {
        slice_epochs: [0..300; 1].into(),
        certificate_weight: 1,
        clock_unix_ms: 1,
        ..Default::default()
    };
    harness.events.extend((2..=100).map(|index| receive_announcement(index, stale_announcement.clone())));
    assert_eq!(harness.run_for(RUN_TIME / 4).decoded_bundles.first(), Some(&(bundle.get_root(), false)));
}

#[test]
fn attempt_that_stores_a_bundle_raw_does_not_delay_the_next_one() {
    let create_summary = |heights: &[u64]| IntervalSummary {
        raw_heights: heights.iter().copied().collect(),
        ..Default::default()
    };
    let peers = [list_distinct_holders(&create_bundle(20, 0), 10), vec![ScriptedPeer::default(); 20]];
    let mut harness = Harness::new(create_summary(&[30]), false, &peers);
    let request_count = harness.run_for(RUN_TIME / 4).shard_request_count;
    harness
        .events
        .push_back(create_outcome(CertificateOutcome::Changed(vec![(0, create_summary(&[1, 30]))])));
    assert!(harness.run_for(RUN_TIME / 4).shard_request_count > request_count);
}

#[test]
fn paused_stream_does_not_hide_a_later_bundle_of_its_interval() {
    let bundles = [create_bundle(10, 0), create_bundle(20, 0)];
    let [summary, later_summary] = [0, 1]
        .map(|index| IntervalSummary { coded_heights: bundles[index].get_heights(), ..Default::default() });
    // The harness finishes no delivery.
    let mut harness = Harness::new(summary, true, &[list_distinct_holders(&bundles[0], 70)]).open_stream();
    assert!(harness.run_for(RUN_TIME / 4).has_delivered_certificate);

    harness.peers = list_distinct_holders(&bundles[1], 70);
    let announcement = Announcement {
        slice_epochs: [0..300; 1].into(),
        certificate_weight: later_summary.compute_weight(0).into(),
        clock_unix_ms: 1,
        ..Default::default()
    };
    harness.events.extend((1..=70).map(|index| receive_announcement(index, announcement.clone())));
    assert!(harness.run_for(RUN_TIME / 4).decoded_bundles.contains(&(bundles[1].get_root(), false)));
}

/// Starts a read at 250 kbit/s, at which the cap admits 15 concurrent responses.
fn start_limited_read(peers: &[Vec<ScriptedPeer>]) -> Harness {
    let mut config = create_config();
    config.payload_limits.download_bytes_per_s = NonZeroU64::new(31_250);
    start_node(config, peers).open_stream()
}

fn list_slow_holders(bundle: &CertificateBundle, count: u8, shard_latency: Duration) -> Vec<ScriptedPeer> {
    let holders = list_distinct_holders(bundle, count).into_iter();
    holders.map(|holder| ScriptedPeer { shard_latency, ..holder }).collect()
}

#[test]
fn shards_of_a_minority_are_requested_within_the_cap_of_a_download_limit() {
    let holders = list_slow_holders(&create_bundle(20, 0), 70, 12 * SECOND);
    let mut harness = start_limited_read(&[holders, list_deniers(150)]);
    let max_transfer_count = (0..120).map(|_| harness.run_for(SECOND).count_transfers()).max();
    assert_eq!((harness.has_delivered_certificate, max_transfer_count), (true, Some(15)));
}

#[test]
fn dripping_shards_hold_the_cap_of_a_download_limit_for_a_bounded_time() {
    let liars = list_slow_holders(&create_bundle(200, FORGED_VARIANT), 40, 1000 * SECOND);
    let holders = list_distinct_holders(&create_bundle(20, 0), 70);
    for (liars, max_wait) in [(liars.clone(), 90 * SECOND), (share_four_subnets(liars), RUN_TIME)] {
        let mut harness = start_limited_read(&[liars.clone(), holders.clone(), list_deniers(110)]);
        assert!(harness.run_for(max_wait).has_delivered_certificate, "{max_wait:?}");
    }
}

#[test]
fn responses_of_joiners_do_not_delay_the_fetch_of_raw_certificates() {
    let bundle = create_bundle(20, 0);
    let summary = IntervalSummary { coded_heights: bundle.get_heights(), ..Default::default() };
    let report = IntervalReport { raw_heights: bundle.get_heights(), ..Default::default() };
    let raw_holders = vec![ScriptedPeer { report, ..Default::default() }; 50];
    let peers = [list_distinct_holders(&bundle, 50), raw_holders, vec![ScriptedPeer::default(); 6]];
    let mut harness = Harness::new(summary, true, &peers);
    // Each peer has two events of its handshake, and an announcement.
    let mut joiner_events = harness.events.split_off(harness.events.len() - 6 * 3);
    harness.open_read(StreamId(1), READ_HEIGHT);
    while !joiner_events.is_empty() {
        harness.run_for(5 * SECOND);
        harness.events.extend(joiner_events.drain(..3));
    }
    assert!(harness.has_delivered_certificate && !harness.is_unavailable);
}

#[test]
fn read_that_waits_for_its_turn_is_not_reported_unavailable() {
    let bundle = create_bundle(20, 0);
    let summary = IntervalSummary { coded_heights: bundle.get_heights(), ..Default::default() };
    let peers = [list_distinct_holders(&bundle, 70)];
    let mut harness = Harness::with_epoch_count(70 * 256, create_config(), summary, true, &peers);
    // No peer has a shard of height 30.
    let undecodable_summary = IntervalSummary {
        raw_heights: bundle.get_heights(),
        coded_heights: HeightMask::from_iter([30]),
        excess_bytes: 0,
    };
    for interval in 1..=64 {
        let outcome = CertificateOutcome::Changed(vec![(interval, undecodable_summary)]);
        harness.events.push_back(create_outcome(outcome));
        harness.open_read(StreamId(1 + interval), 256 * interval + 30);
    }
    harness.run_for(SECOND);
    assert!(!harness.open_read(StreamId(1), READ_HEIGHT).run_for(2 * RUN_TIME).has_delivered);
    assert!(harness.run_for(2 * RUN_TIME).has_delivered_certificate);
    assert!(
        harness.unavailable_heights.contains(&286) && !harness.unavailable_heights.contains(&READ_HEIGHT)
    );
}

/// Liars keep 16 MB of the 18 MB filled, and the honest bundle has 5 MB.
#[test]
fn shards_that_exceeded_the_memory_are_requested_again() {
    let bundle = CertificateBundle::encode(
        (1..256).map(|height| (height, Certificate(vec![0; 20_000].into()))).collect(),
    );
    let shards = (0..80).map(|index| bundle.create_shard(index));
    let mut liars = vec![ScriptedPeer::default(); 63];
    add_large_shards(&mut liars, |_| 255);
    let summary = IntervalSummary { coded_heights: bundle.get_heights(), ..Default::default() };
    let mut holders = list_holders(shards);
    holders.iter_mut().for_each(|holder| holder.shard_latency = SECOND);
    let mut harness = Harness::new(summary, true, &[liars, holders]).open_stream();
    assert!(harness.run_for(RUN_TIME / 4).has_delivered_certificate);
    assert!(harness.shard_request_count > 143, "no data was dropped");
}

#[test]
fn large_responses_of_honest_holders_outlast_smaller_ones_of_liars() {
    let bundle = create_bundle(20, 0);
    let (mut holders, mut liars) = (list_distinct_holders(&bundle, 120), vec![ScriptedPeer::default(); 40]);
    add_large_shards(&mut holders, |_| 255);
    add_large_shards(&mut liars, |index| index);
    let raw_heights = bundle.get_heights();
    let summary = IntervalSummary { raw_heights, coded_heights: raw_heights, excess_bytes: 1 << 20 };
    let has_pruned = |peers: &[Vec<ScriptedPeer>]| {
        !Harness::new(summary, false, peers).run_for(2 * RUN_TIME).decoded_bundles.is_empty()
    };
    assert!(has_pruned(&[holders.clone()]));
    assert!(has_pruned(&[liars, holders]));
}

#[test]
fn dripping_shards_do_not_make_a_pruned_certificate_unavailable_under_a_download_limit() {
    let bundle = create_bundle(20, 0);
    let summary = IntervalSummary { coded_heights: bundle.get_heights(), ..Default::default() };
    let peers = [list_slow_holders(&bundle, 80, 1000 * SECOND), list_distinct_holders(&bundle, 160)];
    for (bytes_per_s, max_wait) in [(31_250, 90 * SECOND), (8000, 300 * SECOND)] {
        let mut config = create_config();
        config.payload_limits.download_bytes_per_s = NonZeroU64::new(bytes_per_s);
        let mut harness = Harness::with_config(config, summary, true, &peers);
        harness.open_read(StreamId(1), READ_HEIGHT).run_for(max_wait);
        assert_eq!(
            (harness.has_delivered_certificate, harness.is_unavailable),
            (true, false),
            "{bytes_per_s} B/s"
        );
    }
}

#[test]
fn read_behind_undecodable_intervals_is_delivered_before_its_timeout() {
    let bundle = create_bundle(20, 0);
    let summary = IntervalSummary { coded_heights: bundle.get_heights(), ..Default::default() };
    let peers = [list_distinct_holders(&bundle, 70)];
    let mut harness = Harness::with_epoch_count(10 * 256, create_config(), summary, true, &peers);
    // No peer has a shard of height 30.
    let undecodable_summary = IntervalSummary {
        raw_heights: bundle.get_heights(),
        coded_heights: HeightMask::from_iter([30]),
        excess_bytes: 0,
    };
    for interval in [2, 4, 6, 8] {
        let outcome = CertificateOutcome::Changed(vec![(interval, undecodable_summary)]);
        harness.events.push_back(create_outcome(outcome));
        harness.open_read(StreamId(interval), 256 * interval + 30);
    }
    harness.run_for(SECOND);
    let is_timely =
        harness.open_read(StreamId(1), READ_HEIGHT).run_for(30 * SECOND).has_delivered_certificate;
    assert!(harness.run_for(RUN_TIME).has_delivered_certificate);
    assert!(is_timely);
}

#[test]
fn holders_on_a_longer_branch_prove_no_bundle_beside_a_conflicting_peer() {
    let bundle = create_bundle(20, 0);
    let heights = bundle.get_heights();
    let summary = IntervalSummary { raw_heights: heights, coded_heights: heights, excess_bytes: 1 << 20 };
    let tip = Some(Tip { height: EPOCH_COUNT + 1, id: BlockId([4; 32]), timestamp_ms: 0 });
    for (has_fork, expected_count) in [(true, 0), (false, 1)] {
        let mut holders = list_distinct_holders(&bundle, MIN_SAVED_SLICES + 1);
        holders.iter_mut().for_each(|holder| holder.behavior = Behavior::Busy);
        holders[0] = ScriptedPeer { tip, ..ScriptedPeer::default() };
        let mut harness = Harness::new(summary, false, &[holders]);
        harness.run_for(SECOND);
        if has_fork {
            let result = Err(JobError::ClearedConflict { probe_height: None, common_end_height: 0 });
            let outcome = Outcome::HeadersAppended { source: ConnectionId(1), result };
            harness.events.push_back(Event::Outcome(outcome));
        }
        for index in 2..=MIN_SAVED_SLICES + 1 {
            let (slice, slice_epochs) = (u32::from(index) - 1, [0..EPOCH_COUNT; 1].into());
            let announcement =
                Announcement { tip, slice, slice_epochs, clock_unix_ms: 1, ..Default::default() };
            harness.events.push_back(receive_announcement(index, announcement));
        }
        harness.peers.iter_mut().for_each(|peer| peer.behavior = Behavior::Honest);
        assert_eq!(harness.run_for(RUN_TIME).decoded_bundles.len(), expected_count, "{has_fork}");
    }
}

#[test]
fn pruned_certificates_are_fetched_only_from_a_leaving_peer_and_among_too_few_holders() {
    let bundle = create_bundle(20, 0);
    let summary = IntervalSummary { coded_heights: bundle.get_heights(), ..Default::default() };
    for (capabilities, holder_count, expected) in [
        (TEMPORARY_PEER_FLAG | DRAIN_CAPABILITY, 100, true),
        (TEMPORARY_PEER_FLAG, 100, false),
        (TEMPORARY_PEER_FLAG | DRAIN_CAPABILITY, 130, false),
    ] {
        let report = IntervalReport { raw_heights: bundle.get_heights(), ..Default::default() };
        let raw_holder = ScriptedPeer { report, capabilities, ..Default::default() };
        let mut harness =
            Harness::new(summary, false, &[list_distinct_holders(&bundle, holder_count), vec![raw_holder]]);
        harness.description.held_roots = vec![bundle.get_root()];
        let expected_heights = Vec::from_iter(expected.then(|| bundle.get_heights()));
        assert_eq!(
            harness.run_for(2 * RUN_TIME).requested_heights,
            expected_heights,
            "{capabilities}, {holder_count}"
        );
    }
}
