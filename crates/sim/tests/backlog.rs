//! The ledger posts to one node, whose uplink carries a few times the chain's rate, and fails for a time.

use cistern_scenario::spec::Scenario;
use cistern_sim::report::SimulationReport;
use cistern_sim::{Options, run_simulation};

const SMALL_BLOCKS: &str = include_str!("../../../scenarios/simulated/backlog.toml");

fn run_with_outage(scenario_text: &str, ledger_outage_s: f64) -> SimulationReport {
    let options =
        Options { tick_ms: Some(5.0), fed_group: Some("fed".into()), ledger_outage_s, ..Options::default() };
    let report = run_simulation(&Scenario::parse(scenario_text).unwrap(), &options).unwrap();
    assert!(report.has_passed(), "{report}");
    report
}

/// Returns the followers' median lag in blocks, over the whole run.
fn measure_median_lag(scenario_text: &str, ledger_outage_s: f64) -> f64 {
    run_with_outage(scenario_text, ledger_outage_s).profiles["follower"].tip_lag_blocks.unwrap().p50
}

fn replace_values(replacements: &[(&str, &str)]) -> String {
    replacements.iter().fold(SMALL_BLOCKS.to_owned(), |text, (old, new)| {
        assert!(text.contains(old), "{old}");
        text.replace(old, new)
    })
}

#[test]
fn followers_of_one_fed_node_stay_at_the_tip() {
    let lag = measure_median_lag(SMALL_BLOCKS, 0.0);
    assert!(lag <= 10.0, "{lag}");
}

#[test]
fn followers_catch_up_on_a_backlog_of_small_blocks() {
    let lag = measure_median_lag(SMALL_BLOCKS, 20.0);
    assert!(lag <= 10.0, "{lag}");
}

#[test]
fn followers_behind_routers_catch_up_on_a_long_backlog() {
    let scenario_text = replace_values(&[("_s = 100", "_s = 400"), ("count = 50", "count = 30")]);
    let undialable_group =
        scenario_text.rsplit_once("[[group]]").unwrap().1.replace("follower", "undialable");
    let lag =
        measure_median_lag(&format!("{scenario_text}[[group]]{undialable_group}inbound = false\n"), 100.0);
    assert!(lag <= 10.0, "{lag}");
}

#[test]
fn followers_catch_up_on_a_backlog_of_whole_epochs() {
    let scenario_text =
        replace_values(&[("_s = 100", "_s = 200"), ("[ledger]", "[ledger]\nepoch_bytes = 4194304")]);
    for seed in [1, 2, 3, 4, 9] {
        let lag = measure_median_lag(&scenario_text.replace("seed = 11", &format!("seed = {seed}")), 60.0);
        assert!(lag <= 10.0, "seed {seed}: the median lag is {lag}");
    }
}

#[test]
fn followers_catch_up_on_a_backlog_of_blocks_in_pieces() {
    let scenario_text = replace_values(&[
        ("_s = 100", "_s = 600"),
        ("block_bytes = 65536", "block_bytes = 2000000"),
        ("block_interval_ms = 500", "block_interval_ms = 5000"),
        ("uplink_mbit = 8", "uplink_mbit = 12"),
    ]);
    let lag = measure_median_lag(&scenario_text, 150.0);
    assert!(lag <= 10.0, "{lag}");
}

#[test]
#[should_panic(expected = "known issue: thin_fed_uplink_delays_followers")]
fn short_outage_causes_no_lag_of_20_blocks_behind_a_thin_fed_uplink() {
    // The outage is 14 blocks, and the uplink has 2.9 times the chain's rate. With 8 Mbit/s, the p99 is 17 or 18.
    let scenario_text = replace_values(&[("uplink_mbit = 8", "uplink_mbit = 3")]);
    for seed in [11, 1, 2] {
        let report = run_with_outage(&scenario_text.replace("seed = 11", &format!("seed = {seed}")), 7.0);
        let lag = report.profiles["follower"].tip_lag_blocks.unwrap().p99;
        assert!(
            lag <= 20.0,
            "known issue: thin_fed_uplink_delays_followers: the p99 is {lag} with seed {seed}"
        );
    }
}
