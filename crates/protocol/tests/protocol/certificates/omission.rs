//! When a block is delivered without a certificate.

use std::net::SocketAddr;
use std::time::Duration;

use cistern_code::certificates::{HeightMask, IntervalSummary};
use cistern_ledger::BlockId;
use cistern_protocol::peers::{SeedResolution, UnresolvedSeed};
use cistern_protocol::{
    Announcement, CertificateOutcome, Config, ConnectionId, DialFailure, Event, IntervalClaim,
    IntervalReport, Load, Outcome, StreamId, Tip,
};

use super::harness::Behavior::*;
use super::harness::*;
use crate::common::{STEP, create_config, receive_announcement};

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
fn unanimous_denial_spends_no_waiting_budget() {
    for count in [1, 10, 100] {
        let mut harness = start_read(&[list_deniers(count)]);
        // The first denier replaces the harness's seed, which is unreachable.
        harness.events.push_back(Event::SeedsResolved(vec![([127, 1, 1, 1], 1001).into()].into()));
        assert!(harness.run_for(SECOND).has_delivered);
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
fn outvoted_peer_with_fewer_but_other_raw_certificates_is_asked() {
    let mut harness = start_read(&[list_deniers(30), list_raw_holders(1, &[READ_HEIGHT], Honest)]);
    assert!(harness.run_for(SECOND).has_delivered_certificate);
}

#[test]
fn peers_with_fewer_certificates_delay_a_block_for_a_bounded_time_and_leave_claimants_theirs() {
    let shard = create_bundle(1, 0).create_shard(0);
    let slow_holder = ScriptedPeer { shard_latency: SECOND, ..list_holders([shard].into_iter()).remove(0) };
    let raw_liars =
        [Silent, Refusing, Busy, Empty, Dripping].map(|behavior| list_raw_holders(60, &[1], behavior));
    for liars in raw_liars.into_iter().chain([vec![slow_holder; 60]]) {
        let behavior = liars[0].behavior;
        let mut harness = start_node(create_config(), &[list_deniers(120), liars]);
        harness.open_read(StreamId(1), READ_HEIGHT).run_for(11 * SECOND);
        assert!(harness.has_delivered && !harness.is_unavailable, "{behavior:?}");

        harness.peers[0] = list_claimants(1, Honest).remove(0);
        harness.honest_latency = 3 * SECOND;
        let announcement =
            Announcement { certificate_weight: 1 << 40, clock_unix_ms: 1, ..Default::default() };
        harness.events.extend([Event::StreamClosed(StreamId(1)), receive_announcement(1, announcement)]);
        harness.run_for(SECOND);
        harness.open_read(StreamId(2), READ_HEIGHT).run_for(10 * SECOND);
        assert!(harness.has_delivered_certificate, "{behavior:?}");
    }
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

/// Whether a read returns the certificate of an outvoted peer, after `liar_count` subnets have each delayed another one.
fn is_lower_weight_awaited(liar_count: u8) -> bool {
    let mut harness = start_node(create_config(), &[list_deniers(40)]);
    for liar_index in 1..=liar_count {
        announce_raw_heights(&mut harness, liar_index, &[1], Silent);
        let waits_s = [1, 2].map(|stream| measure_wait_s(&mut harness, StreamId(stream), READ_HEIGHT));
        assert!(waits_s[0] <= 11 && waits_s[1] == 1, "liar {liar_index}: {waits_s:?}");
    }
    announce_raw_heights(&mut harness, liar_count + 1, &[READ_HEIGHT], Honest);
    harness.open_read(StreamId(3), READ_HEIGHT).run_for(SECOND).has_delivered_certificate
}

#[test]
fn silent_subnets_with_fewer_certificates_leave_an_honest_one_its_waiting_time() {
    assert!(is_lower_weight_awaited(1));
    assert!(is_lower_weight_awaited(2));
}

#[test]
#[should_panic(expected = "known issue: liar_spends_lower_weight_budget")]
fn three_silent_subnets_with_fewer_certificates_leave_an_honest_one_its_waiting_time() {
    assert!(is_lower_weight_awaited(3), "known issue: liar_spends_lower_weight_budget");
}

#[test]
fn staggered_subnets_with_fewer_certificates_delay_one_block_and_all_blocks_for_a_bounded_time() {
    let mut harness = start_node(create_config(), &[list_deniers(120)]);
    announce_raw_heights(&mut harness, 1, &[1], Silent);
    harness.open_read(StreamId(1), READ_HEIGHT);
    (2..=12).for_each(|index| announce_raw_heights(&mut harness, index, &[1], Silent));
    assert!(harness.has_delivered);
    harness.events.push_back(Event::StreamClosed(StreamId(1)));

    let delays_s = Vec::from_iter((13..=24).map(|index| {
        announce_raw_heights(&mut harness, index, &[1], Silent);
        measure_wait_s(&mut harness, StreamId(index.into()), READ_HEIGHT) - 1
    }));
    assert!(delays_s.iter().sum::<u32>() <= 20, "{delays_s:?}");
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

fn add_unreachable_seeds(harness: &mut Harness, seed_count: u8, dial_failure: DialFailure) {
    harness.dial_failure = dial_failure;
    let seeds = Vec::from_iter((0..seed_count).map(|subnet| ([127, 3, subnet, 1], 1000).into()));
    harness.events.push_back(Event::SeedsResolved(seeds.into()));
}

fn start_rebuild(peers: &[Vec<ScriptedPeer>]) -> Harness {
    start_node(Config { is_full_rebuild: true, ..create_config() }, peers).open_stream()
}

#[test]
fn unreached_seeds_are_silent_witnesses_of_a_rebuild() {
    for dial_failure in [DialFailure::Rejected, DialFailure::ConnectTimeout] {
        for (denier_count, seed_count, expects_delivery) in [(2, 3, false), (3, 3, true), (16, 20, true)] {
            let mut harness = start_rebuild(&[list_deniers(denier_count)]);
            add_unreachable_seeds(&mut harness, seed_count, dial_failure);
            assert_eq!(harness.run_for(90 * SECOND).has_delivered, expects_delivery, "{denier_count}");
        }
    }
    let mut harness = start_rebuild(&[list_deniers(2)]);
    let unresolved_seeds =
        vec![UnresolvedSeed { seed: "seed.invalid:7410".into(), reason: String::new() }; 3];
    harness
        .events
        .push_back(Event::SeedsResolved(SeedResolution { unresolved_seeds, ..SeedResolution::default() }));
    assert!(!harness.run_for(90 * SECOND).has_delivered);
}

#[test]
fn seed_with_both_address_families_is_one_witness() {
    // The first two seeds are the deniers, and no IPv6 address is reachable.
    for (seed_count, run_time, expects_delivery) in
        [(2, SECOND, true), (3, 27 * SECOND, true), (5, 90 * SECOND, false)]
    {
        let (mut harness, mut resolution) = (start_rebuild(&[list_deniers(2)]), SeedResolution::default());
        for index in 1..=seed_count {
            let ipv6_address = ([0x2001, 0xdb8, index.into(), 0, 0, 0, 0, 1], 1000).into();
            resolution.add_seed(vec![([127, 1, index, 1], 1000 + u16::from(index)).into(), ipv6_address]);
        }
        harness.events.push_back(Event::SeedsResolved(resolution));
        assert_eq!(harness.run_for(run_time).has_delivered, expects_delivery, "{seed_count} seeds");
    }
}

#[test]
fn unreached_minority_seed_delays_the_output_for_one_budget() {
    for dial_failure in [DialFailure::Rejected, DialFailure::HandshakeTimeout] {
        for mut harness in [start_rebuild(&[list_deniers(2)]), start_read(&[list_deniers(2)])] {
            add_unreachable_seeds(&mut harness, 1, dial_failure);
            assert!(!harness.run_for(24 * SECOND).has_delivered);
            assert!(harness.run_for(3 * SECOND).has_delivered);
        }
    }
}

#[test]
fn conclusive_denial_awaits_a_majority_of_unreached_seeds_for_one_budget() {
    for (reached_count, expected_wait_s) in [(1, 25..=26), (2, 1..=1)] {
        let mut harness =
            start_node(Config { is_full_rebuild: true, ..create_config() }, &[list_deniers(20)]);
        let get_address = |index: u8| {
            ([127, if index <= reached_count { 1 } else { 3 }, index, 1], 1000 + u16::from(index)).into()
        };
        harness.events.push_back(Event::SeedsResolved(Vec::from_iter((1..=3).map(get_address)).into()));
        let wait_s = measure_wait_s(&mut harness, StreamId::OUTPUT, READ_HEIGHT);
        assert!(expected_wait_s.contains(&wait_s), "{reached_count} of 3 seeds: {wait_s} s");
    }
}

#[test]
fn keys_of_one_host_do_not_outvote_two_unreached_seeds() {
    let mut peers = list_deniers(20);
    peers[..2].iter_mut().for_each(|peer| peer.shared_subnet = Some(0));
    let mut harness = start_node(Config { is_full_rebuild: true, ..create_config() }, &[peers]);
    let seeds =
        [([127, 2, 0, 1], 1001), ([127, 2, 0, 1], 1002), ([127, 3, 0, 1], 1000), ([127, 3, 1, 1], 1000)];
    harness.events.push_back(Event::SeedsResolved(Vec::from(seeds.map(Into::into)).into()));
    assert!((25..=26).contains(&measure_wait_s(&mut harness, StreamId::OUTPUT, READ_HEIGHT)));
}

/// Returns the wait of a rebuild beside 20 deniers, the first of which are connected at `heard_addresses`.
fn measure_seed_wait_s(heard_addresses: &[SocketAddr], seed_names: &[&[SocketAddr]]) -> u32 {
    let mut harness = start_node(Config { is_full_rebuild: true, ..create_config() }, &[list_deniers(20)]);
    let addresses = harness.events.iter_mut().filter_map(|event| match event {
        Event::Connected { address, .. } => Some(address),
        _ => None,
    });
    addresses.zip(heard_addresses).for_each(|(address, heard_address)| *address = *heard_address);
    let mut resolution = SeedResolution::default();
    seed_names.iter().for_each(|addresses| resolution.add_seed(addresses.to_vec()));
    harness.events.push_back(Event::SeedsResolved(resolution));
    measure_wait_s(&mut harness, StreamId::OUTPUT, READ_HEIGHT)
}

fn create_ipv4_seed(subnet: u8, host: u8) -> SocketAddr {
    ([127, 3, subnet, host], 1000).into()
}

fn create_ipv6_seed(subnet: u16) -> SocketAddr {
    ([0xfd00, subnet, 0, 0, 0, 0, 0, 1], 1000).into()
}

#[test]
fn addresses_of_one_seed_name_do_not_outvote_two_unreached_seeds() {
    for second_address in [create_ipv6_seed(0), create_ipv4_seed(0, 2), create_ipv4_seed(9, 1)] {
        let addresses = [create_ipv4_seed(0, 1), second_address];
        let seed_names = [&addresses[..], &[create_ipv4_seed(1, 1)], &[create_ipv4_seed(2, 1)]];
        let wait_s = measure_seed_wait_s(&addresses, &seed_names);
        assert!((25..=26).contains(&wait_s), "{second_address}: {wait_s} s");
    }
}

#[test]
fn seed_name_that_lists_two_unreached_seeds_does_not_outvote_them() {
    let [first_seed, second_seed] = [1, 2].map(|subnet| create_ipv4_seed(subnet, 1));
    let ipv4_addresses = [1, 2].map(|host| create_ipv4_seed(0, host));
    let waits_s = [&ipv4_addresses[..], &[create_ipv6_seed(0)]].map(|heard_addresses| {
        let addresses = [heard_addresses, &[first_seed, second_seed]].concat();
        measure_seed_wait_s(heard_addresses, &[&addresses, &[first_seed], &[second_seed]])
    });
    assert!(waits_s.iter().all(|wait_s| (25..=26).contains(wait_s)), "{waits_s:?}");
}

#[test]
fn dual_stack_host_does_not_outvote_two_unreached_hosts_of_its_name() {
    let hosts = [0, 1, 2].map(|subnet| [create_ipv4_seed(subnet, 1), create_ipv6_seed(subnet.into())]);
    let wait_s = measure_seed_wait_s(&hosts[0], &[hosts.as_flattened()]);
    assert!((25..=26).contains(&wait_s), "{wait_s} s");
}

#[test]
fn three_heard_seeds_of_one_subnet_outvote_two_unreached_ones() {
    let seeds = [1, 2, 3, 4, 5].map(|host| create_ipv4_seed(0, host));
    assert_eq!(measure_seed_wait_s(&seeds[..3], &Vec::from_iter(seeds.chunks(1))), 1);
    assert_eq!(measure_seed_wait_s(&seeds[..3], &[&seeds]), 1);
}

#[test]
fn output_that_has_reached_the_tip_does_not_await_its_seeds() {
    let mut harness = start_node(Config { is_full_rebuild: true, ..create_config() }, &[list_deniers(2)]);
    add_unreachable_seeds(&mut harness, 3, DialFailure::Rejected);
    harness.events.push_back(Event::StreamOpened { stream: StreamId::OUTPUT, heights: 300..400 });
    harness.run_for(SECOND);
    assert!(harness.open_read(StreamId::OUTPUT, READ_HEIGHT).run_for(SECOND).has_delivered);
}

#[test]
fn restarted_follower_outlives_most_of_its_seeds_unlike_a_rebuild() {
    for is_follower in [false, true] {
        // At this block interval, the stored tip is not live.
        let config = Config { is_full_rebuild: true, is_follower, block_interval_ms: 1, ..create_config() };
        let mut harness = start_node(config, &[list_deniers(2)]);
        add_unreachable_seeds(&mut harness, 3, DialFailure::Rejected);
        assert!(!harness.open_read(StreamId::OUTPUT, 298).run_for(24 * SECOND).has_delivered);
        assert_eq!(harness.run_for(3 * SECOND).has_delivered, is_follower);
    }
}

#[test]
fn follower_that_restarts_far_below_its_stored_tip_outlives_most_of_its_seeds() {
    let config = Config { is_full_rebuild: true, is_follower: true, ..create_config() };
    let mut harness = start_node(config, &[list_deniers(2)]).open_stream();
    add_unreachable_seeds(&mut harness, 3, DialFailure::Rejected);
    assert!(!harness.run_for(24 * SECOND).has_delivered);
    assert!(harness.run_for(3 * SECOND).has_delivered);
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
fn empty_response_of_a_holder_that_claims_more_is_no_denial() {
    let mut harness = start_node(create_config(), &[list_full_holders(1, Empty)]);
    assert!(!harness.open_read(StreamId(1), READ_HEIGHT).run_for(60 * SECOND).has_delivered);
    assert!(harness.is_unavailable && harness.requested_heights.len() < 40);
    harness.peers[0].behavior = Honest;
    assert_eq!(harness.run_for(70 * SECOND).get_status().certificates.raw_certificate_count, 255);
}

#[test]
fn empty_response_in_the_interval_of_the_tip_is_no_denial() {
    let summary = IntervalSummary { raw_heights: HeightMask::from_iter(HELD_HEIGHTS), ..Default::default() };
    // The node has the headers below 100, and the peer claims two further certificates.
    for (tip_height, is_denial) in [(None, false), (Some(100), false), (Some(101), true)] {
        let mut peers = list_raw_holders(1, &[1, 2, READ_HEIGHT, 50], Empty);
        peers[0].tip = tip_height.map(|height| Tip { height, id: BlockId([1; 32]), timestamp_ms: 0 });
        let mut harness = Harness::with_epoch_count(100, create_config(), summary, true, &[peers]);
        harness.open_read(StreamId(1), READ_HEIGHT).run_for(60 * SECOND);
        assert_eq!(
            (harness.has_delivered, harness.is_unavailable),
            (is_denial, !is_denial),
            "{tip_height:?}"
        );
    }
}

/// The index of a holder of `heights` that has lost one of them.
fn create_loss_index(heights: &[u64]) -> Option<Vec<IntervalClaim>> {
    let summary = IntervalSummary { raw_heights: heights.iter().copied().collect(), ..Default::default() };
    let weight = summary.compute_weight(0) + IntervalClaim::LOSS_WEIGHT;
    Some(vec![IntervalClaim { weight, has_raw: true, has_pruned: false }])
}

/// A node with the headers below 100, whose only peer is 900 blocks ahead and sends no certificate.
fn start_node_behind_holder() -> Harness {
    let summary = IntervalSummary { raw_heights: HeightMask::from_iter(HELD_HEIGHTS), ..Default::default() };
    let mut peers = list_claimants(1, Empty);
    peers[0].tip = Some(Tip { height: 999, id: BlockId([1; 32]), timestamp_ms: 0 });
    Harness::with_epoch_count(100, create_config(), summary, true, &[peers])
}

#[test]
fn lead_of_a_damaged_holder_does_not_explain_its_claim() {
    let mut harness = start_node_behind_holder();
    harness.index_claims = create_loss_index(&[1, 2, READ_HEIGHT]);
    harness.open_read(StreamId(1), READ_HEIGHT).run_for(60 * SECOND);
    assert!(!harness.has_delivered && harness.is_unavailable);
}

#[test]
fn holder_that_detects_its_loss_during_a_request_denies_nothing() {
    let mut harness = start_node_behind_holder();
    harness.open_read(StreamId(1), READ_HEIGHT);
    assert!((0..1000).any(|_| !harness.run_for(STEP).requested_heights.is_empty()));
    harness.index_claims = create_loss_index(&[1, 2, READ_HEIGHT]);
    harness.run_for(60 * SECOND);
    assert!(!harness.has_delivered && harness.is_unavailable);
}

#[test]
fn holder_with_fewer_certificates_that_detects_its_loss_in_an_earlier_interval_denies_nothing() {
    let mut harness = start_node(create_config(), &[list_raw_holders(1, &[READ_HEIGHT], Empty)]);
    harness.open_read(StreamId(1), READ_HEIGHT);
    assert!((0..1000).any(|_| !harness.run_for(STEP).requested_heights.is_empty()));
    harness.index_claims = create_loss_index(&[READ_HEIGHT]);
    harness.run_for(60 * SECOND);
    assert!(!harness.has_delivered && harness.is_unavailable);
}

#[test]
fn holder_that_has_pruned_a_part_of_an_interval_does_not_deny_its_lost_certificate() {
    let bundle = create_bundle(5, 0);
    let create_summary =
        |raw_heights| IntervalSummary { raw_heights, coded_heights: bundle.get_heights(), excess_bytes: 0 };
    let weight = create_summary(HeightMask::from_iter([READ_HEIGHT])).compute_weight(0);
    let mut harness =
        Harness::new(create_summary((100..110).collect()), true, &[list_distinct_holders(&bundle, 1)]);
    harness.index_claims = Some(vec![IntervalClaim { weight, has_raw: true, has_pruned: true }]);
    harness.open_read(StreamId(1), READ_HEIGHT).run_for(60 * SECOND);
    assert!(!harness.has_delivered && harness.is_unavailable);

    // A POST without the certificate ends the loss, and lowers the announced weight.
    harness.index_claims = None;
    let announcement = Announcement { certificate_weight: 1, clock_unix_ms: 1, ..Default::default() };
    harness.events.push_back(receive_announcement(1, announcement));
    assert!(harness.run_for(SECOND).has_delivered);
}

#[test]
fn claim_of_a_damaged_holder_ends_once_the_node_has_its_heights_or_the_loss_ends() {
    let start_damaged_read = |heights: &[u64]| {
        let mut harness = start_node_behind_holder();
        harness.index_claims = create_loss_index(heights);
        harness.open_read(StreamId(1), READ_HEIGHT).run_for(SECOND);
        harness
    };
    assert!(start_damaged_read(&HELD_HEIGHTS).has_delivered);

    let mut harness = start_damaged_read(&[1, 2, 3]);
    assert!(!harness.run_for(10 * SECOND).has_delivered);
    let summary = IntervalSummary { raw_heights: HeightMask::from_iter(1..4), ..Default::default() };
    harness.events.push_back(create_outcome(CertificateOutcome::Changed(vec![(0, summary)])));
    assert!(harness.run_for(SECOND).has_delivered);

    // A POST without the certificate ends a loss, and lowers the announced weight.
    let mut harness = start_damaged_read(&[1, 2, 3]);
    assert!(!harness.run_for(10 * SECOND).has_delivered);
    harness.index_claims = None;
    harness.peers[0].report.raw_heights = HeightMask::from_iter(HELD_HEIGHTS);
    let announcement = Announcement { certificate_weight: 1, clock_unix_ms: 1, ..Default::default() };
    harness.events.push_back(receive_announcement(1, announcement));
    assert!(harness.run_for(SECOND).has_delivered);
}

#[test]
fn certificates_of_newer_blocks_do_not_meet_the_claim_of_a_damaged_holder() {
    let mut harness = start_read(&[list_claimants(1, Empty)]);
    harness.run_for(10 * SECOND);
    let heights = [1, 2, 60, 61, 62];
    let summary = IntervalSummary { raw_heights: HeightMask::from_iter(heights), ..Default::default() };
    harness.peers[0].report.raw_heights = heights.into_iter().chain([READ_HEIGHT]).collect();
    harness.events.push_back(create_outcome(CertificateOutcome::Changed(vec![(0, summary)])));
    assert!(!harness.run_for(60 * SECOND).has_delivered);
}

#[test]
fn read_without_a_peer_waits_only_if_the_node_may_lack_certificates() {
    let seedless_config = Config { has_seeds: false, ..create_config() };
    for (name, config, peers, is_expected) in [
        ("unreached seed", create_config(), Vec::new(), false),
        ("departed holder", create_config(), list_full_holders(1, Busy), false),
        ("departed denier", create_config(), list_deniers(1), true),
        ("no seed", seedless_config, Vec::new(), true),
    ] {
        let mut harness = start_node(config, std::slice::from_ref(&peers));
        harness.run_for(30 * SECOND);
        harness.events.extend(peers.first().map(|_| Event::Disconnected(ConnectionId(1))));
        harness.run_for(SECOND);
        harness.open_read(StreamId(1), READ_HEIGHT).run_for(40 * SECOND);
        assert_eq!((harness.has_delivered, harness.is_unavailable), (is_expected, !is_expected), "{name}");
    }
}

#[test]
fn certificates_that_no_stream_awaits_do_not_renew_a_wait() {
    let mut harness = start_read(&[list_deniers(3), list_full_holders(1, Trickling)]);
    assert!(harness.run_for(27 * SECOND).has_delivered);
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
fn output_and_read_of_one_interval_do_not_share_a_denial() {
    for streams in [[StreamId(1), StreamId::OUTPUT], [StreamId::OUTPUT, StreamId(1)]] {
        let mut harness = start_node(create_config(), &[list_deniers(1)]);
        harness.run_for(SECOND);
        harness.events.push_back(Event::Disconnected(ConnectionId(1)));
        for stream in streams {
            harness.open_read(stream, READ_HEIGHT).run_for(30 * SECOND);
        }
        assert_eq!(harness.deliveries, [(StreamId(1), Vec::new())]);
    }
}

#[test]
fn query_beyond_damaged_headers_does_not_repeat_the_request_for_an_index() {
    let mut harness = start_read(&[list_claimants(1, Busy)]);
    harness.run_for(SECOND);
    let tip = Some(Tip { height: 99, id: BlockId([1; 32]), timestamp_ms: 0 });
    harness.events.push_back(Event::Outcome(Outcome::ChainChanged { tip, sealed: Vec::new() }));
    harness.peers[0].behavior = Empty;
    let request_count = harness.run_for(20 * SECOND).index_request_count;
    assert!((1..10).contains(&request_count), "{request_count} requests");
}

#[test]
fn handover_needs_no_denial() {
    let mut harness = start_read(&[]);
    harness.handover_heights = HeightMask::from_iter([READ_HEIGHT]);
    assert!(harness.run_for(SECOND).has_delivered);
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

#[test]
fn holders_that_left_before_a_query_are_silent_witnesses_of_a_rebuild() {
    for (holder_count, expects_delivery) in [(4, false), (2, true)] {
        let config = Config { is_full_rebuild: true, ..create_config() };
        let mut harness = start_node(config, &[list_claimants(holder_count, Busy), list_deniers(3)]);
        harness.run_for(SECOND);
        harness
            .events
            .extend((1..=holder_count as u64).map(|index| Event::Disconnected(ConnectionId(index))));
        harness.run_for(SECOND);
        assert_eq!(harness.open_stream().run_for(60 * SECOND).has_delivered, expects_delivery);
    }
}

#[test]
fn holders_that_left_before_a_query_are_silent_witnesses_of_a_restarted_follower() {
    // Peers that left with the same certificates as the node, or as a minority, delay nothing for good.
    for (departed_peers, expects_delivery) in
        [(list_claimants(4, Busy), false), (list_claimants(2, Busy), true), (list_deniers(4), true)]
    {
        let config = Config { is_full_rebuild: true, is_follower: true, ..create_config() };
        let connections = (1..=departed_peers.len() as u64).map(ConnectionId);
        let mut harness = start_node(config, &[departed_peers, list_deniers(3)]);
        harness.run_for(SECOND);
        harness.events.extend(connections.map(Event::Disconnected));
        harness.run_for(SECOND);
        let mut harness = harness.open_stream();
        assert_eq!(harness.run_for(60 * SECOND).has_delivered, expects_delivery);

        // The departed peers claimed no more than the node holds now.
        let summary = IntervalSummary { raw_heights: HeightMask::from_iter(1..5), ..Default::default() };
        harness.events.push_back(create_outcome(CertificateOutcome::Changed(vec![(0, summary)])));
        assert!(harness.run_for(27 * SECOND).has_delivered);
    }
}

#[test]
#[should_panic(expected = "known issue: restarted_follower_forgets_holders")]
fn output_of_a_follower_outlives_a_majority_of_claimants_that_never_return() {
    let config = Config { is_full_rebuild: true, is_follower: true, ..create_config() };
    let mut harness = start_node(config, &[list_claimants(4, Busy), list_deniers(3)]);
    harness.run_for(SECOND);
    harness.events.extend((1..=4).map(|index| Event::Disconnected(ConnectionId(index))));
    let has_delivered = harness.open_stream().run_for(1500 * SECOND).has_delivered;
    assert!(has_delivered, "known issue: restarted_follower_forgets_holders");
}

#[test]
fn only_a_new_bundle_renews_the_wait_for_a_minority_of_shard_holders() {
    for is_new in [true, false] {
        let peers = [list_distinct_holders(&create_bundle(20, 0), 64), list_deniers(150)];
        let mut harness = start_node(create_config(), &peers);
        harness.finishes_recoveries = false;
        harness.events.push_back(Event::StreamOpened { stream: StreamId::OUTPUT, heights: 3..21 });
        assert!(!harness.run_for(7 * SECOND).has_delivered);
        let summary = IntervalSummary {
            raw_heights: HeightMask::from_iter(HELD_HEIGHTS),
            coded_heights: HeightMask::from_iter([if is_new { 20 } else { 2 }]),
            excess_bytes: 0,
        };
        // Without the shard of one holder, no further decoding starts.
        let recovered = CertificateOutcome::Recovered {
            interval: 0,
            liars: vec![ConnectionId(1)],
            result: Ok([].into()),
        };
        harness
            .events
            .extend([CertificateOutcome::Changed(vec![(0, summary)]), recovered].map(create_outcome));
        assert_eq!(harness.run_for(7 * SECOND).has_delivered, !is_new);
    }
}

#[test]
#[should_panic(expected = "known issue: omission_slow_holder")]
fn sole_holder_of_certificates_delays_a_stream_for_a_bounded_time() {
    let mut harness = start_node(create_config(), &[list_deniers(3), list_full_holders(1, Slow)]);
    harness.events.push_back(Event::StreamOpened { stream: StreamId::OUTPUT, heights: 3..256 });
    // With a bounded wait, all blocks would be deliverable after the first delivery, which takes two minutes.
    harness.run_for(120 * SECOND);
    for next_height in 4..256 {
        harness.deliveries.clear();
        let outcome = Outcome::Delivered { stream: StreamId::OUTPUT, next_height, result: Ok(()) };
        harness.events.push_back(Event::Outcome(outcome));
        assert!(!harness.run_for(SECOND / 10).deliveries.is_empty(), "known issue: omission_slow_holder");
    }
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
fn undecodable_shards_delay_a_block_by_a_bounded_time_for_each_subnet() {
    let mut keys = list_staggered_holders(63, 20, 3000);
    keys.iter_mut().for_each(|peer| peer.shared_subnet = Some(0));
    for (name, liars, max_wait_s) in [
        ("one subnet", keys, 16),
        ("known heights", list_staggered_holders(63, 1, 900), 36),
        ("10 subnets", list_staggered_holders(10, 20, 5500), 61),
        ("63 fast subnets", list_staggered_holders(63, 20, 900), 80),
        ("63 slow subnets", list_staggered_holders(63, 20, 5000), 331),
    ] {
        let mut harness = start_node(create_config(), &[liars, list_deniers(150)]);
        let wait_s = measure_wait_s(&mut harness, StreamId(1), READ_HEIGHT);
        assert!(wait_s <= max_wait_s, "{name}: {wait_s} s");
        harness.run_for(500 * SECOND);
        assert_eq!(measure_wait_s(&mut harness, StreamId(2), READ_HEIGHT), 1, "{name}");
    }
}

#[test]
fn shards_of_an_unsealed_interval_add_no_waiting_time() {
    let summary = IntervalSummary { raw_heights: HeightMask::from_iter(HELD_HEIGHTS), ..Default::default() };
    let peers = [list_staggered_holders(63, 20, 900), list_deniers(150)];
    let mut harness = Harness::with_epoch_count(100, create_config(), summary, true, &peers);
    assert!(measure_wait_s(&mut harness, StreamId::OUTPUT, READ_HEIGHT) <= 36);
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
