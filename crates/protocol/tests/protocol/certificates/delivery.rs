//! Which blocks wait for a certificate, and how they get it.

use std::time::Duration;

use cistern_code::certificates::{CertificateBundle, HeightMask, IntervalSummary};
use cistern_ledger::{BlockId, Certificate, CertificateSchedule};
use cistern_protocol::*;

use super::harness::Behavior::*;
use super::harness::*;
use crate::common::{BLOCK_ID, STEP, receive_announcement};

pub const SECOND: Duration = Duration::from_secs(1);
const HELD_HEIGHTS: [u64; 2] = [1, 2];

pub fn list_raw_holders(count: usize, heights: &[u64], behavior: Behavior) -> Vec<ScriptedPeer> {
    let report = IntervalReport { raw_heights: heights.iter().copied().collect(), ..Default::default() };
    vec![ScriptedPeer { report, behavior, ..Default::default() }; count]
}

pub fn list_deniers(count: usize) -> Vec<ScriptedPeer> {
    list_raw_holders(count, &HELD_HEIGHTS, Honest)
}

pub fn list_claimants(count: usize, behavior: Behavior) -> Vec<ScriptedPeer> {
    list_raw_holders(count, &[1, 2, READ_HEIGHT], behavior)
}

pub fn make_inbound(peers: Vec<ScriptedPeer>) -> Vec<ScriptedPeer> {
    peers.into_iter().map(|peer| ScriptedPeer { is_inbound: true, ..peer }).collect()
}

/// Peers that claim every height of the interval.
pub fn list_full_holders(count: usize, behavior: Behavior) -> Vec<ScriptedPeer> {
    list_raw_holders(count, &Vec::from_iter(1..256), behavior)
}

pub fn start_node(config: Config, peers: &[Vec<ScriptedPeer>]) -> Harness {
    let summary = IntervalSummary { raw_heights: HeightMask::from_iter(HELD_HEIGHTS), ..Default::default() };
    Harness::with_config(config, summary, true, peers)
}

pub fn start_read(peers: &[Vec<ScriptedPeer>]) -> Harness {
    start_node(create_config(), peers).open_stream()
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
fn outvoted_peer_with_fewer_but_other_raw_certificates_is_asked() {
    let mut harness = start_read(&[list_deniers(30), list_raw_holders(1, &[READ_HEIGHT], Honest)]);
    assert!(harness.run_for(SECOND).has_delivered_certificate);
}

/// Gives the peer `index` the certificates of `heights`, and announces their weight.
fn announce_raw_heights(harness: &mut Harness, index: u8, heights: &[u64], behavior: Behavior) {
    let peer = list_raw_holders(1, heights, behavior).remove(0);
    let summary = IntervalSummary { raw_heights: peer.report.raw_heights, ..Default::default() };
    let certificate_weight = summary.compute_weight(0).into();
    let announcement = Announcement { certificate_weight, clock_unix_ms: 1, ..Default::default() };
    harness.peers[usize::from(index) - 1] = peer;
    harness.events.push_back(receive_announcement(index, announcement));
    harness.run_for(SECOND);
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
fn node_that_is_receiving_certificates_waits_for_them_and_is_no_witness() {
    let mut harness = start_read(&[list_deniers(2), list_full_holders(3, Trickling)]);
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

#[test]
fn slow_minority_holder_is_awaited_while_it_supplies_certificates() {
    for denier_count in [2, 20] {
        let mut harness =
            start_node(create_config(), &[list_deniers(denier_count), list_full_holders(1, Slow)]);
        harness.events.push_back(Event::StreamOpened { stream: StreamId::OUTPUT, heights: 3..256 });
        for height in 3..256 {
            let is_delivered = (0..1200).any(|_| !harness.run_for(SECOND / 2).deliveries.is_empty());
            assert!(is_delivered && !harness.is_unavailable, "{denier_count} deniers, height {height}");
            assert_eq!(harness.deliveries.pop(), Some((StreamId::OUTPUT, vec![height])));
            let outcome =
                Outcome::Delivered { stream: StreamId::OUTPUT, next_height: height + 1, result: Ok(()) };
            harness.events.push_back(Event::Outcome(outcome));
        }
    }
}

#[test]
fn certificates_that_no_stream_awaits_do_not_renew_a_wait() {
    let mut harness = start_read(&[list_deniers(3), list_full_holders(1, Trickling)]);
    assert!(harness.run_for(37 * SECOND).is_unavailable && !harness.has_delivered);
}

#[test]
fn dripping_host_does_not_keep_a_certificate_from_honest_holders() {
    let mut liars = make_inbound(list_full_holders(32, Dripping));
    liars.iter_mut().for_each(|peer| peer.shared_subnet = Some(0));
    let mut harness = start_read(&[liars, list_full_holders(8, Busy)]);
    harness.honest_latency = SECOND / 2;
    // The host gets the first request.
    harness.run_for(SECOND);
    harness.peers[32..].iter_mut().for_each(|peer| peer.behavior = Honest);
    assert!(harness.run_for(6 * SECOND).has_delivered_certificate);
}

#[test]
fn wait_beyond_damaged_headers_does_not_repeat_the_request_for_an_index() {
    let mut harness = start_read(&[list_claimants(1, Busy)]);
    harness.run_for(SECOND);
    let tip = Some(Tip { height: 99, id: BlockId([1; 32]), timestamp_ms: 0 });
    harness.events.push_back(Event::Outcome(Outcome::ChainChanged { tip, sealed: Vec::new() }));
    harness.peers[0].behavior = Empty;
    let request_count = harness.run_for(20 * SECOND).index_request_count;
    assert!((1..10).contains(&request_count), "{request_count} requests");
}

#[test]
fn certificate_of_a_handover_is_found_in_the_header_chain() {
    let mut harness = start_read(&[]);
    harness.handover_heights = HeightMask::from_iter([READ_HEIGHT]);
    assert!(harness.run_for(SECOND).has_delivered);
}

#[test]
fn block_is_not_unavailable_before_the_lookup_of_its_handover_has_ended() {
    for is_handover in [true, false] {
        let mut harness = start_node(create_config(), &[]);
        harness.handover_heights = HeightMask::from_iter(is_handover.then_some(READ_HEIGHT));
        harness.delayed_lookups = Some(Vec::new());
        assert!(!harness.open_read(StreamId(1), READ_HEIGHT).run_for(70 * SECOND).is_unavailable);
        harness.events.extend(harness.delayed_lookups.take().unwrap());
        harness.run_for(8 * SECOND);
        assert_eq!((harness.has_delivered, harness.is_unavailable), (is_handover, !is_handover));
    }
}

#[test]
fn earlier_wait_in_the_same_interval_does_not_shorten_the_timeout() {
    let mut harness = start_node(create_config(), &[list_claimants(1, Busy)]);
    // A stream whose first delivery never ends keeps the interval in use.
    harness.events.push_back(Event::StreamOpened { stream: StreamId(1), heights: 1..256 });
    harness.open_read(StreamId(2), READ_HEIGHT).run_for(SECOND);
    harness.events.push_back(Event::StreamClosed(StreamId(2)));
    harness.run_for(40 * SECOND);
    assert!(!harness.open_read(StreamId(3), READ_HEIGHT).run_for(34 * SECOND).is_unavailable);
    assert!(harness.run_for(3 * SECOND).is_unavailable);
}

/// Holders of the heights up to `last_height`, each of which sends its shard `interval_ms` after the previous one.
fn list_staggered_holders(count: u8, last_height: u64, interval_ms: u64) -> Vec<ScriptedPeer> {
    let mut holders = list_distinct_holders(&create_bundle(last_height, 0), count);
    for (holder, index) in holders.iter_mut().zip(1..) {
        holder.shard_latency = Duration::from_millis(index * interval_ms);
    }
    holders
}

/// Returns the seconds for which a new read of `height` waits, and closes it.
fn measure_wait_s(harness: &mut Harness, stream: StreamId, height: u64) -> u32 {
    harness.open_read(stream, height).deliveries.clear();
    let wait_s = (1..1000).find(|_| !harness.run_for(SECOND).deliveries.is_empty());
    harness.events.push_back(Event::StreamClosed(stream));
    assert!(!harness.run_for(SECOND).is_unavailable);
    wait_s.expect("the block is delivered")
}

#[test]
fn slowly_arriving_shards_of_a_minority_are_awaited() {
    for interval_ms in [300, 900, 4000] {
        for denier_count in [70, 150] {
            let peers = [list_staggered_holders(64, 20, interval_ms), list_deniers(denier_count)];
            let mut harness = start_node(create_config(), &peers);
            let wait_s = measure_wait_s(&mut harness, StreamId::OUTPUT, READ_HEIGHT);
            assert!(
                harness.has_delivered_certificate,
                "{interval_ms} ms, {denier_count} deniers, {wait_s} s"
            );
            assert!(interval_ms > 300 || wait_s <= 36, "{wait_s} s");
        }
    }
}

#[test]
fn dripping_peer_with_a_slow_record_does_not_stall_a_survey() {
    let bundle = create_bundle(20, 0);
    let liar = ScriptedPeer {
        shard_latency: 1000 * SECOND,
        ..list_raw_holders(1, &Vec::from_iter(1..25), Trickling).remove(0)
    };
    let summary = IntervalSummary { coded_heights: bundle.get_heights(), ..Default::default() };
    let mut holders = list_distinct_holders(&bundle, 70);
    holders.iter_mut().for_each(|holder| holder.shard_latency = SECOND / 5);
    let mut harness = Harness::new(summary, true, &[vec![liar], holders]);
    harness.run_for(300 * SECOND);
    // The expected time of a response grows with its intervals.
    let summaries = (1..8).map(|interval| (interval, summary)).collect();
    harness.events.push_back(create_outcome(CertificateOutcome::Changed(summaries)));
    harness
        .events
        .push_back(Event::StreamOpened { stream: StreamId::OUTPUT, heights: READ_HEIGHT..u64::MAX });
    assert!((0..200).any(|_| !harness.run_for(SECOND / 20).decoded_bundles.is_empty()));
}

pub fn create_scheduled_config(interval: u64) -> Config {
    Config { certificate_schedule: CertificateSchedule::from_interval(interval).ok(), ..create_config() }
}

#[test]
fn unscheduled_block_waits_for_no_peer() {
    // Release 0.1.0 stored such shards from liars, and no node can meet their claim.
    let checkpoint_bundle = CertificateBundle::encode([(0, Certificate(vec![0; 8].into()))].into());
    for peers in [Vec::new(), list_claimants(100, Silent), list_distinct_holders(&checkpoint_bundle, 100)] {
        let mut harness = start_node(create_scheduled_config(2), &[peers]).open_stream();
        assert_eq!(harness.run_for(STEP).deliveries, [(StreamId::OUTPUT, Vec::new())]);
    }
}

#[test]
fn no_number_of_peers_without_a_required_certificate_ends_the_wait_for_it() {
    for config in [create_config(), create_scheduled_config(3)] {
        for (stream, peer_count) in [(StreamId::OUTPUT, 1), (StreamId::OUTPUT, 200), (StreamId(1), 20)] {
            let mut harness = start_node(config.clone(), &[list_deniers(peer_count)]);
            assert!(harness.open_read(stream, READ_HEIGHT).run_for(6 * SECOND).is_unavailable);
            assert_eq!(
                harness.protocol.awaits_undeclared_certificate(stream),
                config.certificate_schedule.is_none()
            );
            assert!(!harness.run_for(700 * SECOND).has_delivered);
            announce_raw_heights(&mut harness, 1, &[READ_HEIGHT], Honest);
            assert!(harness.has_delivered_certificate, "{peer_count} peers");
        }
    }
}

#[test]
fn silent_subnets_do_not_hide_the_only_holder() {
    for liar_heights in [&[1][..], &[1, 2, 3, READ_HEIGHT]] {
        let mut harness = start_node(create_scheduled_config(3), &[list_deniers(40)]).open_stream();
        for liar_index in 1..=13 {
            announce_raw_heights(&mut harness, liar_index, liar_heights, Silent);
            assert!(!harness.run_for(20 * SECOND).has_delivered);
        }
        announce_raw_heights(&mut harness, 14, &[READ_HEIGHT], Honest);
        assert!(harness.run_for(SECOND).has_delivered_certificate);
    }
}

#[test]
fn first_hand_block_needs_no_certificate_only_without_a_schedule() {
    for (config, is_expected) in [(create_config(), true), (create_scheduled_config(3), false)] {
        let mut harness = start_node(config, &[list_claimants(5, Silent)]);
        let heights = vec![0..READ_HEIGHT + 1; 1];
        harness.events.push_back(create_outcome(CertificateOutcome::FirstHand(heights)));
        harness.open_read(StreamId(1), READ_HEIGHT).open_read(StreamId(2), READ_HEIGHT + 3);
        let expected = Vec::from_iter(is_expected.then(|| (StreamId(1), Vec::new())));
        assert_eq!(harness.run_for(SECOND).deliveries, expected);
    }
}

#[test]
fn refusal_without_a_schedule_names_each_remedy() {
    let reason = start_read(&[list_deniers(3)]).run_for(SECOND).get_status().not_ready_reason.unwrap();
    for remedy in ["[certificates]", "cistern certificate-schedule", "--allow-missing-certificates"] {
        assert!(reason.contains(remedy), "{reason}");
    }
}

/// Seed `n` is peer `n`, or else unreachable.
fn start_upgraded_node(peers: &[Vec<ScriptedPeer>], seed_indices: &[u8], may_have_had_seed: bool) -> Harness {
    let tip = Some(Tip { height: 299, id: BLOCK_ID, timestamp_ms: 0 });
    let peers = peers.concat().into_iter().map(|peer| ScriptedPeer { tip: peer.tip.or(tip), ..peer });
    let config = Config { has_seeds: !seed_indices.is_empty(), ..create_config() };
    let mut harness = start_node(config, &[peers.collect()]);
    let seeds = seed_indices.iter().map(|&index| ([127, 1, index, 1], 1000 + u16::from(index)).into());
    harness.events.retain(|event| !matches!(event, Event::SeedsResolved(_)));
    harness.events.push_front(Event::SeedsResolved(Vec::from_iter(seeds).into()));
    harness
        .events
        .push_back(create_outcome(CertificateOutcome::Inherited { next_height: 300, may_have_had_seed }));
    harness
}

/// Returns whether a node delivers an inherited block that has no certificate.
fn delivers_inherited_block(peers: &[Vec<ScriptedPeer>], seed_indices: &[u8], timeout_s: u32) -> bool {
    start_upgraded_node(peers, seed_indices, false).open_stream().run_for(timeout_s * SECOND).has_delivered
}

#[test]
fn node_that_may_have_had_a_seed_delivers_no_inherited_block_without_one() {
    assert!(
        !start_upgraded_node(&[list_deniers(16)], &[], true)
            .open_stream()
            .run_for(300 * SECOND)
            .has_delivered
    );
}

#[test]
fn new_certificate_of_an_inherited_block_revokes_the_confirmation_of_the_seeds() {
    for (added_height, is_expected) in [(4, false), (300, true)] {
        let mut harness = start_upgraded_node(&[list_deniers(1)], &[1], true);
        harness.run_for(90 * SECOND);
        harness.events.push_back(Event::Disconnected(ConnectionId(1)));
        let raw_heights = HeightMask::from_iter(
            HELD_HEIGHTS.into_iter().filter(|_| added_height < 256).chain([added_height]),
        );
        let summaries = vec![(added_height / 256, IntervalSummary { raw_heights, ..Default::default() })];
        harness.events.push_back(create_outcome(CertificateOutcome::Changed(summaries)));
        assert_eq!(harness.open_stream().run_for(300 * SECOND).has_delivered, is_expected, "{added_height}");
    }
}

#[test]
fn inherited_blocks_are_first_hand_once_all_seeds_have_no_further_certificate() {
    assert!(delivers_inherited_block(&[list_deniers(3)], &[1, 2], 90));
    assert!(delivers_inherited_block(&[], &[], 90));
}

#[test]
fn silence_makes_no_inherited_block_first_hand() {
    assert!(!delivers_inherited_block(&[list_deniers(3)], &[1, 200], 300));
    assert!(!delivers_inherited_block(&[list_deniers(16)], &[1, 200], 300));
    assert!(!delivers_inherited_block(&[make_inbound(list_deniers(100))], &[200], 300));
    assert!(!delivers_inherited_block(&[list_full_holders(3, Busy)], &[1], 300));
    assert!(!delivers_inherited_block(&[list_deniers(100), list_full_holders(1, Silent)], &[1], 300));
    let tip = Some(Tip { height: 99, id: BLOCK_ID, timestamp_ms: 0 });
    assert!(!delivers_inherited_block(&[vec![ScriptedPeer { tip, ..list_deniers(1).remove(0) }]], &[1], 300));
}

#[test]
fn schedule_alone_decides_whether_history_is_verified_and_saved() {
    let mut harness = start_node(create_scheduled_config(1), &[list_deniers(30)]);
    let epochs = rangemap::RangeSet::from([0..300; 1]);
    let inventory = Inventory {
        slice_epochs: epochs.clone(),
        saved_epochs: epochs.clone(),
        verified_epochs: epochs,
        ..Default::default()
    };
    harness.events.push_back(Event::Outcome(Outcome::InventoryChanged(inventory)));
    let status = harness.run_for(90 * SECOND).get_status();
    assert_eq!((status.history_verified, status.saved_height), (false, Some(256)));
    harness.events.push_back(create_outcome(CertificateOutcome::MissingChanged { first_height: None }));
    let status = harness.run_for(STEP).get_status();
    assert_eq!((status.history_verified, status.saved_height), (true, Some(299)));
}
