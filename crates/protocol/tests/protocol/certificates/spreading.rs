//! How new and imported certificates reach a node.

use std::time::Duration;

use cistern_code::certificates::IntervalSummary;
use cistern_protocol::*;

use super::harness::Behavior::*;
use super::harness::*;
use super::omission::*;
use crate::common::{BLOCK_ID, create_config, get_clocks, receive_announcement};

const BACKLOG_TIP: Tip = Tip { height: 599, id: BLOCK_ID, timestamp_ms: 1000 };

fn create_summary(heights: &[u64]) -> IntervalSummary {
    IntervalSummary { raw_heights: heights.iter().copied().collect(), ..Default::default() }
}

/// The announcement of a peer that holds every block up to `tip`, and the certificates of `heights`.
fn create_announcement(tip: Tip, heights: &[u64], load: Load) -> Announcement {
    let certificate_weight = create_summary(heights).compute_weight(0).into();
    let raw_heights = [0..tip.height + 1; 1].into();
    Announcement {
        tip: Some(tip),
        raw_heights,
        certificate_weight,
        clock_unix_ms: 1,
        load,
        ..Default::default()
    }
}

/// A node that has fetched 300 blocks from peers which announce `load`, and that reads one of them.
fn start_backlog_read(load: Load) -> Harness {
    start_batch_read(load, 20, 30 * SECOND)
}

/// The same with `peer_count` peers, which announce those blocks `following_time` after they have connected.
fn start_batch_read(load: Load, peer_count: u8, following_time: Duration) -> Harness {
    let config = Config { block_interval_ms: 10, ..create_config() };
    let mut harness = start_node(config, &[list_deniers(peer_count.into())]);
    harness.run_for(following_time);
    let announcement = create_announcement(BACKLOG_TIP, &[1, 2], load);
    harness.events.extend((1..=peer_count).map(|index| receive_announcement(index, announcement.clone())));
    harness.run_for(SECOND / 2);
    let inventory = Inventory { raw_heights: [0..600; 1].into(), ..Default::default() };
    harness.events.extend(
        [
            Outcome::ChainChanged { tip: Some(BACKLOG_TIP), sealed: Vec::new() },
            Outcome::HeadersAppended { source: ConnectionId(peer_count.into()), result: Ok(()) },
            Outcome::InventoryChanged(inventory),
        ]
        .map(Event::Outcome),
    );
    harness.open_read(StreamId(1), 400);
    harness
}

#[test]
fn backlog_is_neither_delivered_nor_denied_before_a_settled_peer_has_answered() {
    let mut harness = start_backlog_read(Load::Syncing);
    assert!(!harness.run_for(10 * SECOND).has_delivered);
    let announcements = harness.announcements.iter().filter(|sent| sent.tip == Some(BACKLOG_TIP));
    let loads = Vec::from_iter(announcements.map(|sent| sent.load));
    assert!(!loads.is_empty() && loads.iter().all(|&load| load == Load::Syncing), "{loads:?}");

    harness.events.push_back(receive_announcement(1, create_announcement(BACKLOG_TIP, &[1, 2], Load::Idle)));
    assert_eq!(harness.run_for(SECOND).announced_load, Load::Idle);
    assert!(!harness.has_delivered, "one settled peer may be a liar");
    assert!(harness.run_for(15 * SECOND).has_delivered);
}

/// One liar clears the `Syncing` of its neighbors, and they clear that of all other nodes.
#[test]
fn settled_peers_do_not_end_the_wait_for_the_certificates_of_a_new_batch() {
    for peer_count in [3, 20] {
        let mut harness = start_batch_read(Load::Idle, peer_count, 30 * SECOND);
        assert!(!harness.run_for(24 * SECOND).has_delivered);
        let summaries = vec![(1, create_summary(&[400]))];
        harness.events.push_back(create_outcome(CertificateOutcome::Changed(summaries)));
        assert_eq!(harness.run_for(SECOND / 2).deliveries, [(StreamId(1), vec![400])]);
    }
}

/// Lets the node fetch the blocks below `next_height` without their optional certificates.
fn fetch_blocks(harness: &mut Harness, next_height: u64) {
    fetch_tip(harness, Tip { height: next_height - 1, ..BACKLOG_TIP });
}

fn fetch_tip(harness: &mut Harness, tip: Tip) {
    let next_height = tip.height + 1;
    let announcement = create_announcement(tip, &[1, 2], Load::Idle);
    let peer_count = harness.peers.len() as u8;
    harness.events.extend((1..=peer_count).map(|index| receive_announcement(index, announcement.clone())));
    harness.run_for(SECOND / 4);
    let inventory = Inventory { raw_heights: [0..next_height; 1].into(), ..Default::default() };
    harness.events.extend(
        [
            Outcome::ChainChanged { tip: Some(tip), sealed: Vec::new() },
            Outcome::HeadersAppended { source: ConnectionId(peer_count.into()), result: Ok(()) },
            Outcome::InventoryChanged(inventory),
        ]
        .map(Event::Outcome),
    );
}

/// A node with four peers and a block each second, which has followed them for `following_time`.
fn start_follower(following_time: Duration) -> Harness {
    let mut harness = start_node(Config { block_interval_ms: 1000, ..create_config() }, &[list_deniers(4)]);
    harness.run_for(following_time);
    harness
}

#[test]
fn certificates_of_a_batch_that_a_liar_splits_are_awaited() {
    for (part_count, part_length) in [(2, 20), (10, 20), (60, 1)] {
        let mut harness = start_follower(100 * SECOND);
        let next_height = 300 + part_count * part_length;
        (1..=part_count).for_each(|index| fetch_blocks(&mut harness, 300 + index * part_length));
        harness.open_read(StreamId(1), next_height - 1).open_read(StreamId(2), next_height - 21);
        assert!(!harness.run_for(20 * SECOND).has_delivered, "{part_count} parts");
        assert_eq!(harness.run_for(6 * SECOND).deliveries.len(), 2, "{part_count} parts");
    }
}

#[test]
fn small_batches_at_the_rate_of_the_chain_and_those_of_a_join_cost_no_wait() {
    for (following_time, part_length, pause) in [
        (100 * SECOND, 1, SECOND / 2),
        (100 * SECOND, 4, 3 * SECOND),
        (100 * SECOND, 20, 15 * SECOND),
        (Duration::ZERO, 20, Duration::ZERO),
    ] {
        let mut harness = start_follower(following_time);
        let part_count = if pause.is_zero() { 3 } else { 200 / part_length };
        for index in 1..=part_count {
            harness.run_for(pause);
            fetch_blocks(&mut harness, 300 + index * part_length);
        }
        harness.open_read(StreamId(1), 299 + part_count * part_length);
        assert!(harness.run_for(SECOND).has_delivered, "{part_length} blocks after each {pause:?}");
    }
}

#[test]
fn small_batch_without_certificates_waits_only_on_a_chain_that_certifies_nearly_every_block() {
    // Each case is the distance between uncertified blocks, whether the certificate arrives, and the wait in seconds.
    for (distance, has_certificate, expected_wait_s) in
        [(1000, true, 3), (20, true, 3), (1000, false, 5), (4, false, 0)]
    {
        let mut harness = start_follower(100 * SECOND);
        let list_heights =
            |heights: std::ops::Range<u64>| Vec::from_iter(heights.filter(|height| height % distance != 0));
        let summaries = (0..).zip([1..256, 257..300].map(|heights| create_summary(&list_heights(heights))));
        harness.events.push_back(create_outcome(CertificateOutcome::Changed(summaries.collect())));
        fetch_blocks(&mut harness, 310);
        harness.open_read(StreamId(1), 305);
        let wait_s = (0..60).find(|&time_s| {
            if has_certificate && time_s == 3 {
                let summaries = vec![(1, create_summary(&list_heights(257..310)))];
                harness.events.push_back(create_outcome(CertificateOutcome::Changed(summaries)));
            }
            harness.run_for(SECOND).has_delivered
        });
        let expected = [(StreamId(1), Vec::from_iter(has_certificate.then_some(305)))];
        assert_eq!((wait_s, &harness.deliveries[..]), (Some(expected_wait_s), &expected[..]), "{distance}");
    }
}

#[test]
fn only_the_first_of_consecutive_live_batches_waits_longer_than_readiness_allows() {
    // Each batch is its length, the blocks that the ledger has not posted yet, and the expected wait in seconds.
    for batches in [
        &[(24, 0, 25), (24, 0, 5), (24, 0, 5)][..],
        &[(24, 0, 25), (18, 0, 0), (100, 0, 5)],
        &[(24, 0, 25), (20, 0, 0), (20, 0, 0), (20, 0, 0), (20, 0, 0), (24, 0, 25)],
        &[(100, 200, 25), (100, 100, 25), (100, 0, 25)],
    ] {
        let (mut harness, mut next_height) = (start_follower(400 * SECOND), 300);
        for (&(length, unposted_count, expected_wait_s), index) in batches.iter().zip(1..) {
            harness.run_for(20 * SECOND);
            next_height += length;
            let timestamp_ms = get_clocks(harness.get_time()).unix_ms - 1000 * unposted_count;
            fetch_tip(&mut harness, Tip { height: next_height - 1, id: BLOCK_ID, timestamp_ms });
            harness.open_read(StreamId(index), next_height - 2).deliveries.clear();
            let wait_s = (0..60).find(|_| !harness.run_for(SECOND).deliveries.is_empty());
            assert_eq!(wait_s, Some(expected_wait_s), "batch {index} of {batches:?}");
        }
    }
}

#[test]
fn new_batch_delays_no_older_block_of_its_first_interval() {
    let mut harness = start_backlog_read(Load::Idle);
    harness.open_read(StreamId(2), 299).open_read(StreamId(3), 300);
    assert_eq!(harness.run_for(2 * SECOND).deliveries, [(StreamId(2), Vec::new())]);
}

#[test]
fn only_certificates_of_its_heights_extend_the_wait_for_a_new_batch() {
    for (interval, heights, expected_delay_s) in
        [(0, vec![1, 2, 3], 5), (1, vec![350], 25), (2, vec![600], 5)]
    {
        let mut harness = start_backlog_read(Load::Idle);
        harness.run_for(20 * SECOND);
        let summaries = vec![(interval, create_summary(&heights))];
        harness.events.push_back(create_outcome(CertificateOutcome::Changed(summaries)));
        assert!(!harness.run_for((expected_delay_s - 1) * SECOND).has_delivered);
        assert!(harness.run_for(2 * SECOND).has_delivered && !harness.is_unavailable);
    }
}

#[test]
fn backlog_from_settled_peers_costs_no_wait_and_one_without_any_a_bounded_one() {
    // A joiner, and a follower with so few peers that none may lie.
    for (peer_count, following_time) in [(20, Duration::ZERO), (2, 30 * SECOND)] {
        let mut harness = start_batch_read(Load::Idle, peer_count, following_time);
        assert!(harness.run_for(SECOND / 2).has_delivered, "{peer_count} peers");
        assert!(harness.announcements.iter().all(|sent| sent.load == Load::Idle));
    }
    assert!(start_backlog_read(Load::Syncing).run_for(26 * SECOND).has_delivered);
}

#[test]
fn index_is_void_once_its_sender_announces_further_certificates() {
    let tip = Tip { height: 299, id: BLOCK_ID, timestamp_ms: 0 };
    let mut harness = start_node(create_config(), &[list_raw_holders(1, &[1], Honest)]);
    harness.events.push_back(receive_announcement(1, create_announcement(tip, &[1], Load::Idle)));
    assert!(harness.open_read(StreamId(1), READ_HEIGHT).run_for(20 * SECOND).has_delivered);
    harness.events.push_back(Event::StreamClosed(StreamId(1)));
    harness.run_for(SECOND);

    let heights = [1, 2, READ_HEIGHT];
    harness.peers = list_raw_holders(1, &heights, Honest);
    harness.events.push_back(receive_announcement(1, create_announcement(tip, &heights, Load::Idle)));
    harness.open_read(StreamId(2), READ_HEIGHT).run_for(5 * SECOND);
    assert_eq!(harness.deliveries.last(), Some(&(StreamId(2), vec![READ_HEIGHT])));
}

#[test]
fn certificates_that_a_former_denier_relays_renew_the_wait_for_their_holder() {
    let tip = Tip { height: 299, id: BLOCK_ID, timestamp_ms: 0 };
    let mut harness = start_node(create_config(), &[list_deniers(2), list_full_holders(1, Busy)]);
    harness.events.push_back(Event::StreamOpened { stream: StreamId::OUTPUT, heights: 3..256 });
    let mut heights = vec![1, 2];
    for height in 100..105 {
        harness.peers[0] = list_raw_holders(1, &heights, Honest).remove(0);
        harness.events.push_back(receive_announcement(1, create_announcement(tip, &heights, Load::Idle)));
        assert!(!harness.run_for(15 * SECOND).has_delivered, "before height {height}");
        heights.push(height);
    }
    assert!(harness.run_for(15 * SECOND).has_delivered);
}

#[test]
fn certificates_of_later_blocks_do_not_renew_the_wait_for_a_false_claim() {
    let change_tip = |height| {
        let tip = Some(Tip { height, id: BLOCK_ID, timestamp_ms: 0 });
        Event::Outcome(Outcome::ChainChanged { tip, sealed: Vec::new() })
    };
    for denier_count in [3, 20] {
        let mut harness =
            start_node(create_config(), &[list_deniers(denier_count), list_full_holders(1, Refusing)]);
        harness
            .events
            .extend([change_tip(19), Event::StreamOpened { stream: StreamId::OUTPUT, heights: 3..256 }]);
        assert!(!harness.run_for(2 * SECOND).has_delivered);
        harness.events.push_back(change_tip(119));
        let (tip, mut heights) = (Tip { height: 119, id: BLOCK_ID, timestamp_ms: 0 }, vec![1, 2]);
        for height in 100..108 {
            heights.push(height);
            harness.peers[0] = list_raw_holders(1, &heights, Honest).remove(0);
            harness.events.push_back(receive_announcement(1, create_announcement(tip, &heights, Load::Idle)));
            harness.run_for(5 * SECOND);
        }
        assert_eq!(harness.get_status().certificates.raw_certificate_count, 10);
        assert!(harness.has_delivered, "{denier_count} deniers");
    }
}

#[test]
fn every_claim_of_a_long_index_gets_a_request() {
    const INTERVAL_COUNT: u64 = 700;
    const SURPLUS_INTERVAL: u64 = 690;
    let tip = Tip { height: INTERVAL_COUNT * 256 - 1, id: BLOCK_ID, timestamp_ms: 0 };
    let mut harness = start_node(create_config(), &[list_deniers(1)]);
    let summaries = (0..INTERVAL_COUNT).map(|interval| (interval, create_summary(&[1, 2]))).collect();
    harness.events.push_back(create_outcome(CertificateOutcome::Changed(summaries)));
    harness.events.push_back(Event::Outcome(Outcome::ChainChanged { tip: Some(tip), sealed: Vec::new() }));
    let announcement =
        Announcement { certificate_weight: 1 << 40, ..create_announcement(tip, &[], Load::Idle) };
    harness
        .events
        .push_back(receive_announcement(1, Announcement { raw_heights: Default::default(), ..announcement }));
    let create_claim = |interval| {
        let heights: &[u64] = if interval == SURPLUS_INTERVAL { &[1, 2, 3] } else { &[1] };
        IntervalClaim {
            weight: create_summary(heights).compute_weight(interval),
            has_raw: true,
            has_pruned: false,
        }
    };
    harness.index_claims = Some((0..INTERVAL_COUNT).map(create_claim).collect());
    harness.run_for(600 * SECOND);
    assert!((1..INTERVAL_COUNT).all(|interval| harness.requested_intervals.contains(&interval)));
}

#[test]
fn idle_node_fetches_from_a_peer_with_fewer_but_other_certificates() {
    let tip = Tip { height: 299, id: BLOCK_ID, timestamp_ms: 0 };
    let mut harness = start_node(create_config(), &[list_raw_holders(1, &[READ_HEIGHT], Honest)]);
    harness.events.push_back(receive_announcement(1, create_announcement(tip, &[READ_HEIGHT], Load::Idle)));
    assert_eq!(harness.run_for(70 * SECOND).get_status().certificates.raw_certificate_count, 3);
}

#[test]
fn further_certificate_is_announced_to_a_peer_with_more_other_ones() {
    let tip = Tip { height: 299, id: BLOCK_ID, timestamp_ms: 0 };
    for (peer_heights, expected_count) in [(&[1, 2, 3][..], 0), (&[50, 51, 52, 53], 1)] {
        let config = Config { block_interval_ms: 600_000, ..create_config() };
        let mut harness = start_node(config, &[list_raw_holders(1, peer_heights, Empty)]);
        harness.events.push_back(receive_announcement(1, create_announcement(tip, peer_heights, Load::Idle)));
        harness.run_for(15 * SECOND);
        harness.announcements.clear();
        harness
            .events
            .push_back(create_outcome(CertificateOutcome::Changed(vec![(0, create_summary(&[1, 2, 3]))])));
        assert_eq!(harness.run_for(2 * SECOND).announcements.len(), expected_count, "{peer_heights:?}");
    }
}

#[test]
fn index_of_a_peer_with_fewer_certificates_does_not_deny_a_later_one() {
    let tip = Tip { height: 299, id: BLOCK_ID, timestamp_ms: 0 };
    // A peer that is catching up announces nothing without a new header.
    for (load, has_new_header) in [(Load::Idle, true), (Load::Syncing, true), (Load::Syncing, false)] {
        let config = Config { block_interval_ms: 600_000, ..create_config() };
        let peers = [list_raw_holders(1, &[1], Honest), list_raw_holders(2, &[1, 2, 3], Honest)];
        let mut harness = Harness::with_config(config, create_summary(&[1, 2, 3]), true, &peers);
        harness.events.push_back(receive_announcement(1, create_announcement(tip, &[1], load)));
        let read_block = |harness: &mut Harness, stream| {
            harness.open_read(stream, READ_HEIGHT).deliveries.clear();
            assert_eq!(harness.run_for(SECOND).deliveries.len(), 1);
            harness.events.push_back(Event::StreamClosed(stream));
            harness.run_for(SECOND).index_request_count
        };
        let request_count = read_block(&mut harness, StreamId(1));
        assert_eq!(read_block(&mut harness, StreamId(2)), request_count, "the index is still current");

        harness.peers[0] = list_raw_holders(1, &[1, READ_HEIGHT], Honest).remove(0);
        if has_new_header {
            let announcement = create_announcement(Tip { height: 300, ..tip }, &[1, READ_HEIGHT], load);
            harness.events.push_back(receive_announcement(1, announcement));
        }
        harness.run_for(if has_new_header { SECOND } else { 10 * SECOND });
        read_block(&mut harness, StreamId(3));
        assert!(harness.has_delivered_certificate, "{load:?}, has_new_header={has_new_header}");
    }
}

#[test]
fn further_batches_extend_a_backlog_for_a_bounded_time() {
    let mut harness = start_backlog_read(Load::Syncing);
    for batch_count in 1..=32 {
        let tip = Tip { height: BACKLOG_TIP.height + 30 * batch_count, ..BACKLOG_TIP };
        let announcement = create_announcement(tip, &[1, 2], Load::Syncing);
        harness.events.extend((1..=20).map(|index| receive_announcement(index, announcement.clone())));
        assert_eq!(harness.run_for(19 * SECOND).has_delivered, batch_count == 32);
        harness
            .events
            .push_back(Event::Outcome(Outcome::ChainChanged { tip: Some(tip), sealed: Vec::new() }));
    }
}

#[test]
#[should_panic(expected = "known issue: backlog_lying_neighbor")]
fn certificates_that_a_liar_strips_from_a_small_batch_are_awaited() {
    let tip = Tip { height: 309, id: BLOCK_ID, timestamp_ms: 1000 };
    let mut harness = start_node(create_config(), &[list_deniers(20)]);
    harness.run_for(30 * SECOND);
    let inventory = Inventory { raw_heights: [0..310; 1].into(), ..Default::default() };
    let outcomes =
        [Outcome::ChainChanged { tip: Some(tip), sealed: Vec::new() }, Outcome::InventoryChanged(inventory)];
    harness.events.extend(outcomes.map(Event::Outcome));
    harness.open_read(StreamId::OUTPUT, 305).run_for(2 * SECOND);
    harness.events.push_back(create_outcome(CertificateOutcome::Changed(vec![(1, create_summary(&[305]))])));
    let deliveries = &harness.run_for(SECOND).deliveries;
    assert_eq!(deliveries, &[(StreamId::OUTPUT, vec![305])], "known issue: backlog_lying_neighbor");
}
