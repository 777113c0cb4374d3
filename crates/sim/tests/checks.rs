//! The checks of pruning and recovery pass on correct nodes, and fail on nodes that are configured wrongly.

use cistern_scenario::checks::ViolationKind;
use cistern_scenario::spec::Scenario;
use cistern_sim::report::SimulationReport;
use cistern_sim::{Options, run_simulation};

/// Eight honest nodes seal an epoch every 10 s. They are too few to save one.
const SMALL_NETWORK: &str = r#"
timeout_s = 60
duration_s = 60

[ledger]
epoch_bytes = "1 MB"
block_bytes = "100 KB"
block_interval_ms = 1000
symbol_count = 128
min_saved_slices = 25

[[group]]
name = "honest"
count = 8
state = "stored"
"#;
const OTHER_GROUP: &str = "[[group]]\nname = 'other'\ncount = 20\nstate = 'stored'\n";

fn run_network(suffix: &str) -> SimulationReport {
    run_simulation(&Scenario::parse(&format!("{SMALL_NETWORK}{suffix}")).unwrap(), &Options::default())
        .unwrap()
}

fn count_violations(report: &SimulationReport, kind: ViolationKind) -> usize {
    report.summary.violations.iter().filter(|violation| violation.finding.kind == kind).count()
}

#[test]
fn pruning_with_too_few_slices_is_a_violation() {
    let report = run_network("min_saved_slices = 6");
    assert_eq!(count_violations(&report, ViolationKind::UnsafePrune), 8, "{report}");
    assert_eq!(count_violations(&report, ViolationKind::FalseSaved), 8, "{report}");
}

#[test]
fn holders_that_send_false_samples_do_not_save_an_epoch() {
    let report = run_network(&format!("{OTHER_GROUP}behaviors = [{{ kind = 'corrupt' }}]"));
    assert!(report.has_passed(), "{report}");
}

#[test]
fn identities_of_one_host_do_not_save_an_epoch() {
    let report = run_network(&format!("{OTHER_GROUP}shared_address = true"));
    assert!(report.has_passed(), "{report}");
}

#[test]
fn nodes_that_cannot_follow_the_tip_lag_and_miss_their_recovery_timeout() {
    let run_with_downlink = |rate_mbit: f64| {
        run_network(&format!("{OTHER_GROUP}recovery_timeout_s = 5\ndownlink_mbit = {rate_mbit}"))
    };
    let (fast, slow) = (run_with_downlink(100.0), run_with_downlink(0.1));
    assert!(fast.has_passed(), "{fast}");
    assert_eq!(fast.profiles["other"].tip_lag_blocks.unwrap().max, 0.0, "{fast}");
    assert!(count_violations(&slow, ViolationKind::NoRecovery) > 0, "{slow}");
    assert!(slow.profiles["other"].tip_lag_blocks.unwrap().p99 > 15.0, "{slow}");
}
