//! The cost of historic reads, which real processes cannot bound on a busy host.

use cistern_scenario::report::ReadsReport;
use cistern_scenario::spec::Scenario;
use cistern_sim::{Counter, Options, run_simulation};

const EPOCH_BLOCK_COUNT: f64 = 128.0;

/// A quarter of the holders lie.
const NETWORK: &str = r#"
timeout_s = 30
duration_s = 30
group = [
    { name = "reader", count = 1, state = "stored" },
    { name = "honest", count = 180, state = "stored", rtt_ms = 20 },
    { name = "liar", count = 60, state = "stored", behaviors = [{ kind = "corrupt", requests = ["droplets"] }] },
]
[ledger]
history_bytes = "64 MiB"
epoch_bytes = "16 MiB"
block_bytes = "128 KiB"
live_block_bytes = "1 KB"
block_interval_ms = 5000
"#;

fn simulate_reads(rate_per_s: f64, zipf_exponent: f64) -> ReadsReport {
    let reads = format!(
        "[reads]\ngroup = 'reader'\nrate_per_s = {rate_per_s:?}\nzipf_exponent = {zipf_exponent:?}\ndeadline_s = 10"
    );
    let scenario = Scenario::parse(&format!("{NETWORK}{reads}")).unwrap();
    let report = run_simulation(&scenario, &Options::default()).unwrap();
    assert!(report.has_passed(), "{report}");
    report.summary.reads.unwrap()
}

/// A read rebuilds its epoch if the holders that are known do not peel to its block, so the maximum is no bound.
#[test]
fn reads_of_one_block_download_a_small_part_of_its_epoch() {
    let reads = simulate_reads(1.0, 0.0);
    assert!(reads.first_count >= 20, "{reads}");
    assert!(reads.first_download_ratio.unwrap().p50 < 8.0, "{reads}");
    assert!(reads.mean_download_ratio.unwrap() < EPOCH_BLOCK_COUNT / 4.0, "{reads}");
}

#[test]
fn no_concurrent_read_fails() {
    let reads = simulate_reads(20.0, 1.0);
    assert!(reads.failed_count == 0 && reads.first_count > 100 && reads.count > reads.first_count, "{reads}");
}

#[test]
fn repeated_reads_of_one_block_come_from_the_cache() {
    let reads = simulate_reads(20.0, 50.0);
    assert!(reads.first_count == 1 && reads.count > 500, "{reads}");
    // All reads together, and the node's other traffic, cost less than a third of a block each.
    assert!(reads.mean_download_ratio.unwrap() < reads.count as f64 / 3.0, "{reads}");
}

/// Runs `head` with the ledger of `NETWORK`, and returns the epochs that a reader downloads with the reads.
fn simulate_network(head: &str, history: &str) -> (f64, ReadsReport) {
    let ledger = NETWORK[NETWORK.find("[ledger]").unwrap()..].replace("64 MiB", history);
    let report =
        run_simulation(&Scenario::parse(&format!("{head}{ledger}")).unwrap(), &Options::default()).unwrap();
    assert!(report.has_passed(), "{report}");
    let epoch_count = report.profiles["reader"].counters[Counter::DropletBytes] / f64::from(16 << 20);
    (epoch_count, report.summary.reads.unwrap())
}

#[test]
fn reads_that_together_exceed_the_memory_take_turns_and_cause_no_rebuild() {
    let head = r#"
timeout_s = 60
duration_s = 1
group = [
    { name = "reader", count = 1, state = "stored", memory_limit = "64 MiB" },
    { name = "honest", count = 240, state = "stored", rtt_ms = 300 },
]
reads = { group = "reader", rate_per_s = 30.0, zipf_exponent = 0.0, deadline_s = 30 }
"#;
    let (epoch_count, reads) = simulate_network(head, "17 MiB");
    assert!(reads.first_count >= 20 && epoch_count < 0.7, "{epoch_count} epochs for {reads}");
}

#[test]
fn reads_after_a_loss_wait_for_no_dead_or_stalling_holder() {
    let head = r#"
timeout_s = 60
duration_s = 20
group = [
    { name = "reader", count = 20, state = "stored" },
    { name = "honest", count = 170, state = "stored" },
    { name = "poisoner", count = 20, state = "stored", behaviors = [{ kind = "corrupt" }] },
    { name = "staller", count = 20, state = "stored", behaviors = [{ kind = "stall" }] },
]
event = [{ at_s = 0, action = "kill", group = "honest", count = 52 }]
reads = { group = "reader", rate_per_s = 2.0, zipf_exponent = 0.0, deadline_s = 6 }
"#;
    let (_, reads) = simulate_network(head, "128 MiB");
    assert!(reads.count >= 30 && reads.failed_count == 0, "{reads}");
}

#[test]
#[should_panic(expected = "known issue: reads_fail_in_rejoin")]
fn burst_of_cold_reads_passes_a_stampede() {
    let text = include_str!("../../../scenarios/simulated/reads-in-rejoin-quarter.toml")
        .replace("rate_per_s = 0.5", "rate_per_s = 8");
    let scenario = Scenario { duration_s: Some(15.0), ..Scenario::parse(&text).unwrap() };
    let report = run_simulation(&scenario, &Options { tick_ms: Some(5.0), ..Options::default() }).unwrap();
    let reads = report.summary.reads.as_ref().unwrap();
    assert!(reads.failed_count == 0, "known issue: reads_fail_in_rejoin: {reads}");
}

#[test]
fn reads_pass_a_stampede() {
    let text = include_str!("../../../scenarios/simulated/reads-in-rejoin-quarter.toml");
    let scenario = Scenario { duration_s: Some(45.0), ..Scenario::parse(text).unwrap() };
    let report = run_simulation(&scenario, &Options { tick_ms: Some(5.0), ..Options::default() }).unwrap();
    let reads = report.summary.reads.as_ref().unwrap();
    assert!(reads.failed_count == 0 && reads.latency_s.unwrap().p50 < 15.0, "{report}");
}
