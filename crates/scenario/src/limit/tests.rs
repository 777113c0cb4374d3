//! Limits that can be computed by hand. History is 100 MB, a slice holds a tenth, and 8 Mbit/s are 1 MB/s.

use std::net::SocketAddr;
use std::path::Path;

use super::*;
use crate::link_log::LinkRecord::{self, GreedyPayload, TruePayload};
use crate::link_log::RelayPayload;
use crate::plan::sample_plans;
use crate::shared::SharedDirectory;
use crate::spec::Scenario;

const MB: u64 = 1_000_000;
const NEWCOMER: &str = "count = 1, state = 'empty'";
const LIAR: &str = "count = 1, state = 'stored', behaviors = [{ kind = 'corrupt' }]";
/// 2 MB/s in all.
const HOLDERS: &str = "count = 20, state = 'stored', uplink_mbit = 0.8";

fn get_address(index: usize) -> SocketAddr {
    ([10, 0, 0, index as u8], 1).into()
}

/// No two undialable nodes can connect.
fn compute_limit_s(ledger_keys: &str, groups: &[&str], records: &[(usize, LinkRecord)]) -> Option<f64> {
    compute_punched_limit_s(0.0, ledger_keys, groups, records)
}

/// Each record belongs to the node with its index. Joiners start 20 blocks after history.
fn compute_punched_limit_s(
    hole_punch_fraction: f64,
    ledger_keys: &str,
    groups: &[&str],
    records: &[(usize, LinkRecord)],
) -> Option<f64> {
    let groups: String =
        (0..).zip(groups).map(|(index, keys)| format!("{{ name = 'g{index}', {keys} }},")).collect();
    let scenario = Scenario::parse(&format!(
        "hole_punch_fraction = {hole_punch_fraction}\n\
         timeout_s = 1\ngroup = [{groups}]\n[ledger]\nhistory_bytes = '100 MB'\nepoch_bytes = '50 MB'\n\
         block_bytes = '1 MB'\nblock_interval_ms = 100\nsymbol_count = 120\n{ledger_keys}"
    ))
    .unwrap();
    let chain = TrueChain::generate_without_bodies(0, &scenario.ledger).unwrap();
    (0..20).for_each(|index| chain.append_live_block(1_800_000_000_000 + 100 * index));
    let plans = sample_plans(&scenario, &chain, get_address, Path::new(""), &SharedDirectory("".into()));
    let honest_plans = plans.iter().filter(|plan| plan.group.is_honest());
    let nodes: Vec<_> = honest_plans.map(|plan| FinishedNode::predict(plan, &chain)).collect();
    let mut link_log = LinkLog::default();
    records.iter().for_each(|&(index, record)| link_log.add_record(get_address(index), record));
    let plans = Vec::from_iter(&plans);
    let model = SupplyModel::new(FinishedRun {
        chain: &chain,
        plans: &plans,
        nodes: &nodes,
        link_log: &link_log,
        run_s: 100.0,
    });
    model.compute_limit_s(&model.joiners)
}

#[track_caller]
fn assert_near(limit_s: Option<f64>, expected_s: f64) {
    assert!((limit_s.unwrap() / expected_s - 1.0).abs() < 0.005, "{limit_s:?}, expected {expected_s}");
}

fn compute_static_limit_s(groups: &[&str], records: &[(usize, LinkRecord)]) -> Option<f64> {
    compute_limit_s("live_block_bytes = 0", groups, records)
}

#[test]
fn the_downlink_carries_the_growth_too() {
    let groups = ["count = 1, state = 'empty', downlink_mbit = 16", "count = 20, state = 'stored'"];
    assert_near(compute_static_limit_s(&groups, &[]), 50.0);
    assert_near(compute_limit_s("live_block_bytes = 100_000", &groups, &[]), 100.0);
    assert_eq!(compute_limit_s("live_block_bytes = 300_000", &groups, &[]), None);
}

#[test]
fn a_slice_id_gives_at_most_one_slice() {
    assert_near(compute_static_limit_s(&[NEWCOMER, HOLDERS], &[]), 50.0);
    assert_near(compute_static_limit_s(&[NEWCOMER, HOLDERS, "count = 4, state = 'stored'"], &[]), 30.0);
    assert_eq!(compute_static_limit_s(&[NEWCOMER, "count = 9, state = 'stored'"], &[]), None);
    assert_eq!(compute_static_limit_s(&[NEWCOMER, "count = 11, state = 'stored'"], &[]), Some(0.0));
    // The last four nodes repeat the ids of the first four.
    let groups = [NEWCOMER, "count = 4, state = 'stored'", HOLDERS, "count = 4, state = 'stored'"];
    assert_near(
        compute_limit_s("live_block_bytes = 0\nslice_count = 24\nmin_saved_slices = 20", &groups, &[]),
        30.0,
    );
}

#[test]
fn liars_count_for_the_true_bytes_that_joiners_got() {
    let groups = [NEWCOMER, LIAR, HOLDERS];
    for (receiver, sent_mb, expected_s) in [(0, 0, 50.0), (0, 6, 47.0), (0, 90, 45.0), (5, 6, 50.0)] {
        let record = TruePayload(get_address(receiver).ip(), sent_mb * MB);
        assert_near(compute_static_limit_s(&groups, &[(1, record)]), expected_s);
    }
}

#[test]
fn an_undialable_holder_counts_in_full_if_it_can_dial_the_joiner() {
    for (inbound, expected_s) in [(true, 45.0), (false, 50.0)] {
        let groups = [
            &format!("{NEWCOMER}, inbound = {inbound}"),
            "count = 1, state = 'stored', inbound = false",
            HOLDERS,
        ];
        assert_near(compute_static_limit_s(&groups, &[]), expected_s);
    }
}

#[test]
fn an_undialable_holder_counts_in_full_if_the_draw_connects_it_to_an_undialable_joiner() {
    let groups =
        [&format!("{NEWCOMER}, inbound = false"), "count = 1, state = 'stored', inbound = false", HOLDERS];
    assert_near(compute_punched_limit_s(1.0, "live_block_bytes = 0", &groups, &[]), 45.0);
}

#[test]
fn a_liar_takes_the_relay_that_honest_nodes_sent_it_up_to_one_copy() {
    // The ledger grows by 50 KB/s, and honest nodes take 18 copies of that.
    let groups = ["count = 1, state = 'empty', uplink_mbit = 0.001", HOLDERS, LIAR, LIAR];
    for (sender_index, kb_per_s, copy_count) in [(1, 25, 0.5), (1, 50, 1.0), (1, 100, 1.0), (22, 50, 0.0)] {
        let (sender, byte_count) = (get_address(sender_index).ip(), kb_per_s * 1000);
        let create_record = |time_s| {
            (21, LinkRecord::RelayPayload(RelayPayload { sender, time_s: f64::from(time_s), byte_count }))
        };
        let records = Vec::from_iter((1..=100).map(create_record));
        let expected_s = 100.0 / (2.0 - (18.0 + copy_count) * 0.05);
        assert_near(compute_limit_s("live_block_bytes = 5000", &groups, &records), expected_s);
    }
}

#[test]
fn joiners_forward_all_but_the_first_copy() {
    for (keys, expected_s) in [
        ("uplink_mbit = 4", 100.0),
        ("uplink_mbit = 4, inbound = false", 200.0),
        ("uplink_mbit = 4000", 50.0),
    ] {
        let groups = [&format!("count = 4, state = 'empty', {keys}"), HOLDERS];
        assert_near(compute_static_limit_s(&groups, &[]), expected_s);
    }
}

#[test]
fn an_early_joiner_is_served_before_a_late_one_starts() {
    let groups = [
        "count = 1, state = 'empty', inbound = false",
        "count = 1, state = 'empty', inbound = false, start_s = 30",
        HOLDERS,
    ];
    assert_near(compute_static_limit_s(&groups, &[]), 70.0);
}

#[test]
fn a_source_counts_while_it_is_up() {
    for (duration_s, rate_mbit, expected_s) in [(None, 0.0, 80.0), (Some(10.0), 0.0, 55.0), (None, 0.4, 60.0)]
    {
        let record = LinkRecord::Outage(Outage { start_s: 20.0, duration_s, rate_mbit });
        let records: Vec<_> = (1..=10).flat_map(|index| [(index, record); 2]).collect();
        assert_near(compute_static_limit_s(&[NEWCOMER, HOLDERS], &records), expected_s);
    }
}

#[test]
fn relay_uses_first_the_uplinks_that_joiners_cannot() {
    // 50 KB/s go to the joiner, and to the 17 holders that no submitter serves.
    let (ledger_keys, newcomer) =
        ("live_block_bytes = 5000", "count = 1, state = 'empty', uplink_mbit = 0.001");
    assert_near(compute_limit_s(ledger_keys, &[newcomer, HOLDERS], &[]), 100.0 / (2.0 - 18.0 * 0.05));
    let groups = [newcomer, HOLDERS, "count = 1, state = 'stored', inbound = false"];
    // The unlimited node has only a tenth of history to give, and carries all new blocks.
    assert_near(compute_limit_s(ledger_keys, &groups, &[]), 90.0 / 2.0);
}

#[test]
fn a_greedy_peer_takes_what_it_took_up_to_an_equal_share() {
    let groups = [NEWCOMER, HOLDERS, "count = 1, state = 'stored', behaviors = [{ kind = 'greedy' }]"];
    for (taken_mb, expected_s) in [(2, 62.5), (9, 100.0)] {
        let records: Vec<_> =
            (1..=20).map(|index| (21, GreedyPayload(get_address(index).ip(), taken_mb * MB))).collect();
        assert_near(compute_static_limit_s(&groups, &records), expected_s);
    }
}
