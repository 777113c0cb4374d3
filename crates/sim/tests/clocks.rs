//! Nodes with correct clocks stay ready beside a third of honest nodes with fast ones.

use cistern_scenario::spec::Scenario;
use cistern_sim::{Options, run_simulation};
use rayon::prelude::*;

fn write_scenario(correct_count: usize) -> String {
    format!(
        r#"
timeout_s = 180
duration_s = 180

[ledger]
block_bytes = "1 KB"
block_interval_ms = 1000

[[group]]
name = "correct"
count = {correct_count}
state = "stored"
recovery_timeout_s = 30

[[group]]
name = "fast"
count = {fast_count}
state = "stored"
clock_offset_s = 3600
start_s = 5
expect_ready = false
"#,
        fast_count = correct_count / 2
    )
}

#[test]
fn third_of_fast_clocks_keeps_no_other_node_unready() {
    for correct_count in [8, 80] {
        (1..=2).into_par_iter().for_each(|seed| {
            let scenario = Scenario { seed, ..Scenario::parse(&write_scenario(correct_count)).unwrap() };
            let report = run_simulation(&scenario, &Options::default()).unwrap();
            assert!(report.has_passed(), "{correct_count} nodes, seed {seed}: {report}");
        });
    }
}
