//! The traffic of storage nodes and readers across a seal.

use cistern_scenario::spec::Scenario;
use cistern_sim::report::Sample;
use cistern_sim::{Options, run_simulation};

const EPOCH_BYTES: f64 = (16 << 20) as f64;

/// Every slice id has one full holder. The third epoch is sealed after the joins.
const NETWORK: &str = r#"
    timeout_s = 30
    duration_s = 30
    group = [
        { name = "honest", count = 200, state = "stored" },
        { name = "storage", count = 4, state = "empty", join = "slice", role = "storage" },
        { name = "reader", count = 1, state = "empty", join = "slice", role = "reader" },
        { name = "indexer", count = 1, state = "empty", role = "reader" },
    ]
    [ledger]
    history_bytes = "34 MB"
    tail_bytes = "16.4 MB"
    block_bytes = "100 KB"
    live_block_bytes = "100 KB"
    block_interval_ms = 2000
    epoch_bytes = "16 MiB"
    slice_count = 200
    min_saved_slices = 20
    manifests = true
"#;

#[test]
fn storage_node_copies_its_new_slice_and_reader_fetches_only_its_output() {
    let report = run_simulation(&Scenario::parse(NETWORK).unwrap(), &Options::default()).unwrap();
    assert!(report.has_passed(), "{report}");
    // Each sample covers one second.
    let sum_rates = |group: &str, get_rate: fn(&Sample) -> f64| {
        report.profiles[group].series.iter().map(get_rate).sum::<f64>()
    };
    let slice_count =
        sum_rates("storage", |sample| sample.resolving_bytes_per_s) / (EPOCH_BYTES * 12.0 / 1024.0);
    assert!((3.0..3.5).contains(&slice_count), "{slice_count}: {report}");
    for (group, max_epoch_count) in [("storage", 0.1), ("reader", 0.05), ("indexer", 4.0)] {
        let epoch_count = sum_rates(group, |sample| sample.download_bytes_per_s) / EPOCH_BYTES;
        assert!(epoch_count < max_epoch_count, "{group} received {epoch_count} epochs: {report}");
    }
}

/// Under half of the slice ids exist, so plans are long, and each hedge adds several droplets.
const SMALL_NETWORK: &str = r#"
    timeout_s = 30
    duration_s = 12
    group = [
        { name = "honest", count = 300, state = "stored", rtt_ms = 40 },
        { name = "poisoner", count = 50, state = "stored", behaviors = [{ kind = "corrupt" }] },
        { name = "withholder", count = 50, state = "stored", behaviors = [{ kind = "withhold" }] },
        { name = "staller", count = 50, state = "stored", behaviors = [{ kind = "stall" }] },
        { name = "reader", count = 30, state = "empty", join = "slice", role = "reader" },
    ]
    ledger = { history_bytes = "270 MB", block_bytes = "2 MB", live_block_bytes = "1 KB", block_interval_ms = 5000 }
    reads = { group = "reader", rate_per_s = 2.0, zipf_exponent = 0.0, deadline_s = 30 }
"#;

#[test]
fn reader_downloads_under_four_times_a_block_beside_a_third_of_liars() {
    let report = run_simulation(&Scenario::parse(SMALL_NETWORK).unwrap(), &Options::default()).unwrap();
    assert!(report.has_passed(), "{report}");
    let reads = report.summary.reads.unwrap();
    assert!(reads.first_count >= 15 && reads.first_download_ratio.unwrap().p50 < 4.0, "{reads}");
}
