//! Honest nodes that can rebuild from droplets, and are too few to save an epoch, all reinstall. Then 40% leave.
//! The slices of the others cannot rebuild anything, so the newcomer depends on the raw copies that they kept.

use cistern_protocol::MAX_RETAINED_EPOCH_COUNT;
use cistern_scenario::spec::Scenario;
use cistern_sim::{Options, run_simulation};

const GROUP_COUNT: usize = 35;

/// With a `group_size` of 4 there are 140 nodes, with the default coding parameters.
fn run_reinstalls(group_size: usize, epoch_count: usize, interval_s: f64) {
    let (symbol_count, min_saved_slices) = (256 * group_size, 50 * group_size);
    let (tail_kb, loss_s) = (1000 * epoch_count + 100, 5.0 + GROUP_COUNT as f64 * interval_s);
    let mut text = format!(
        "timeout_s = {}
        [ledger]
        tail_bytes = '{tail_kb} KB'
        epoch_bytes = '1 MB'
        block_bytes = {}
        block_interval_ms = 5000
        symbol_count = {symbol_count}
        min_saved_slices = {min_saved_slices}
        [[group]]
        name = 'newcomer'
        count = 1
        state = 'empty'
        start_s = {}\n",
        loss_s + 30.0,
        200 * epoch_count,
        loss_s + 1.0,
    );
    // With all nodes as seeds and many headers, a node is offered enough droplets before it requests a body.
    for index in 0..GROUP_COUNT {
        text += &format!(
            "[[group]]
            name = 'honest-{index}'
            count = {group_size}
            state = 'stored'
            rtt_ms = 4
            downlink_mbit = 50
            seed_peers = {{ honest = {}, liars = 0 }}
            [[event]]
            at_s = {}
            action = 'wipe'
            group = 'honest-{index}'\n",
            GROUP_COUNT * group_size - 1,
            3.0 + index as f64 * interval_s,
        );
        if index % 5 < 2 {
            text += &format!("[[event]]\nat_s = {loss_s}\naction = 'kill'\ngroup = 'honest-{index}'\n");
        }
    }
    let report = run_simulation(&Scenario::parse(&text).unwrap(), &Options::default()).unwrap();
    assert!(report.has_passed(), "{report}");
}

#[test]
fn an_unsaved_epoch_survives_the_reinstalls_of_140_nodes_and_a_loss() {
    run_reinstalls(4, 1, 0.5);
}

#[test]
fn more_unsaved_epochs_than_a_joiner_keeps_survive_reinstalls_and_a_loss() {
    run_reinstalls(1, MAX_RETAINED_EPOCH_COUNT + 4, 3.0);
}
