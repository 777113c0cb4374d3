//! The cost of historic reads, which real processes cannot bound on a busy host.

use cistern_scenario::report::ReadsReport;
use cistern_scenario::spec::Scenario;
use cistern_sim::{Options, run_simulation};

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
