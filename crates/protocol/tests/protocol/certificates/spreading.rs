//! How new and imported certificates reach a node.

use std::time::Duration;

use cistern_code::certificates::IntervalSummary;
use cistern_protocol::*;

use super::delivery::*;
use super::harness::Behavior::*;
use super::harness::*;
use crate::common::{BLOCK_ID, receive_announcement};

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
fn backlog_is_announced_until_a_settled_peer_has_answered() {
    let mut harness = start_backlog_read(Load::Syncing);
    assert!(!harness.run_for(10 * SECOND).has_delivered);
    let announcements = harness.announcements.iter().filter(|sent| sent.tip == Some(BACKLOG_TIP));
    let loads = Vec::from_iter(announcements.map(|sent| sent.load));
    assert!(!loads.is_empty() && loads.iter().all(|&load| load == Load::Syncing), "{loads:?}");

    harness.events.push_back(receive_announcement(1, create_announcement(BACKLOG_TIP, &[1, 2], Load::Idle)));
    assert_eq!(harness.run_for(SECOND).announced_load, Load::Idle);
    assert!(!harness.run_for(60 * SECOND).has_delivered);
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

#[test]
fn backlog_from_settled_peers_is_not_announced_and_one_without_any_for_a_bounded_time() {
    // A joiner, and a follower with so few peers that none may lie.
    for (peer_count, following_time) in [(20, Duration::ZERO), (2, 30 * SECOND)] {
        let mut harness = start_batch_read(Load::Idle, peer_count, following_time);
        harness.run_for(SECOND / 2);
        assert!(harness.announcements.iter().all(|sent| sent.load == Load::Idle));
    }
    assert_eq!(start_backlog_read(Load::Syncing).run_for(26 * SECOND).announced_load, Load::Idle);
}

#[test]
fn index_is_void_once_its_sender_announces_further_certificates() {
    let tip = Tip { height: 299, id: BLOCK_ID, timestamp_ms: 0 };
    let mut harness = start_node(create_config(), &[list_raw_holders(1, &[1], Honest)]);
    harness.events.push_back(receive_announcement(1, create_announcement(tip, &[1], Load::Idle)));
    assert!(harness.open_read(StreamId(1), READ_HEIGHT).run_for(20 * SECOND).is_unavailable);
    harness.events.push_back(Event::StreamClosed(StreamId(1)));
    harness.run_for(SECOND);

    let heights = [1, 2, READ_HEIGHT];
    harness.peers = list_raw_holders(1, &heights, Honest);
    harness.events.push_back(receive_announcement(1, create_announcement(tip, &heights, Load::Idle)));
    harness.open_read(StreamId(2), READ_HEIGHT).run_for(5 * SECOND);
    assert_eq!(harness.deliveries.last(), Some(&(StreamId(2), vec![READ_HEIGHT])));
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
    // A peer that is catching up announces nothing without a new header, until it has caught up.
    for (load, has_new_header) in [(Load::Idle, true), (Load::Syncing, true), (Load::Syncing, false)] {
        let config = Config { block_interval_ms: 600_000, ..create_config() };
        let peers = [list_raw_holders(1, &[1], Honest), list_raw_holders(2, &[1, 2, 3], Honest)];
        let mut harness = Harness::with_config(config, create_summary(&[1, 2, 3]), true, &peers);
        harness.events.push_back(receive_announcement(1, create_announcement(tip, &[1], load)));
        let request_count = harness.open_read(StreamId(1), READ_HEIGHT).run_for(SECOND).index_request_count;
        assert_eq!(
            harness.run_for(2 * SECOND).index_request_count,
            request_count,
            "the index is still current"
        );

        harness.peers[0] = list_raw_holders(1, &[1, READ_HEIGHT], Honest).remove(0);
        let (height, new_load) = if has_new_header { (300, load) } else { (299, Load::Idle) };
        let announcement = create_announcement(Tip { height, ..tip }, &[1, READ_HEIGHT], new_load);
        harness.events.push_back(receive_announcement(1, announcement));
        harness.run_for(SECOND);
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
        assert_eq!(harness.run_for(19 * SECOND).announced_load == Load::Idle, batch_count == 32);
        harness
            .events
            .push_back(Event::Outcome(Outcome::ChainChanged { tip: Some(tip), sealed: Vec::new() }));
    }
}

#[test]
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
    assert_eq!(deliveries, &[(StreamId::OUTPUT, vec![305])]);
}
