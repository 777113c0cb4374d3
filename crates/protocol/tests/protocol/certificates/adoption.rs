//! The order in which a node adopts shards of many intervals.

use cistern_code::certificates::{HeightMask, IntervalSummary};
use cistern_protocol::{Announcement, CertificateOutcome, Event, IntervalClaim, Outcome, Tip};

use super::delivery::SECOND;
use super::harness::*;
use crate::common::{BLOCK_ID, receive_announcement};

const INTERVAL_COUNT: u64 = 1000;
/// Every interval with this remainder modulo `CODED_PERIOD` has coded certificates.
const CODED_REMAINDER: u64 = 25;
const CODED_PERIOD: u64 = 50;

fn create_coded_summary() -> IntervalSummary {
    IntervalSummary { coded_heights: HeightMask::from_iter([1]), ..Default::default() }
}

/// A liar claims every interval.
fn create_peer(is_liar: bool) -> ScriptedPeer {
    let create_claim = |interval| {
        let has_pruned = is_liar || interval % CODED_PERIOD == CODED_REMAINDER;
        let weight = create_coded_summary().compute_weight(interval) + u32::from(is_liar);
        IntervalClaim { weight: if has_pruned { weight } else { 0 }, has_raw: false, has_pruned }
    };
    ScriptedPeer { index_claims: Some((0..INTERVAL_COUNT).map(create_claim).collect()), ..Default::default() }
}

/// Returns the coded intervals that are not surveyed within 180 s. Each is adopted once surveyed, except for the first
/// `undecodable_count`.
fn list_unsurveyed_intervals(peers: Vec<ScriptedPeer>, undecodable_count: usize) -> Vec<u64> {
    let summary = IntervalSummary { raw_heights: HeightMask::from_iter([30]), ..Default::default() };
    let peer_count = peers.len() as u8;
    let mut harness = Harness::new(summary, false, &[peers]);
    let tip = Some(Tip { height: INTERVAL_COUNT * 256, id: BLOCK_ID, timestamp_ms: 0 });
    harness.events.push_back(Event::Outcome(Outcome::ChainChanged { tip, sealed: Vec::new() }));
    let announcement = Announcement {
        tip,
        slice_epochs: [0..301; 1].into(),
        certificate_weight: 1 << 40,
        clock_unix_ms: 1,
        ..Default::default()
    };
    harness.events.extend((1..=peer_count).map(|index| receive_announcement(index, announcement.clone())));

    let coded_intervals = (CODED_REMAINDER..INTERVAL_COUNT).step_by(CODED_PERIOD as usize);
    let mut intervals = Vec::from_iter(coded_intervals.skip(undecodable_count));
    for _ in 0..180 {
        let surveyed_intervals = &harness.run_for(SECOND).surveyed_intervals;
        let adopted_intervals = intervals.extract_if(.., |interval| surveyed_intervals.contains(interval));
        let summaries = adopted_intervals.map(|interval| (interval, create_coded_summary())).collect();
        harness.events.push_back(create_outcome(CertificateOutcome::Changed(summaries)));
    }
    intervals
}

#[test]
fn false_claims_between_coded_intervals_do_not_delay_their_adoption() {
    assert_eq!(list_unsurveyed_intervals([true, false, false].map(create_peer).into(), 1), [0u64; 0]);
}

#[test]
fn undecodable_intervals_that_every_index_repeats_hold_back_no_other() {
    for shared_subnet in [Some(0), None] {
        let peers = vec![ScriptedPeer { shared_subnet, ..create_peer(false) }; 60];
        assert_eq!(list_unsurveyed_intervals(peers, 5), [0u64; 0], "{shared_subnet:?}");
    }
}

#[test]
fn failed_survey_counts_for_every_subnet_that_offers_its_interval_next() {
    assert_eq!(list_unsurveyed_intervals(vec![create_peer(false); 10], 8), [0u64; 0]);
}
