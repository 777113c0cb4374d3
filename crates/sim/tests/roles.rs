//! The traffic of storage nodes and readers across a seal.

use cistern_scenario::spec::Scenario;
use cistern_sim::report::SimulationReport;
use cistern_sim::{Options, run_simulation};

const EPOCH_BYTES: f64 = (16 << 20) as f64;

/// Every slice id has one full holder. The fourth new block seals the third epoch.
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

/// Returns the bytes that a node of `group` has received from `start_s` on. Each sample covers one second.
fn count_received_bytes(report: &SimulationReport, group: &str, start_s: f64) -> f64 {
    let samples = report.profiles[group].series.iter().filter(|sample| sample.time_s > start_s);
    samples.map(|sample| sample.download_bytes_per_s).sum()
}

#[test]
fn storage_node_copies_its_new_slice_and_reader_fetches_only_its_output() {
    let report = run_simulation(&Scenario::parse(NETWORK).unwrap(), &Options::default()).unwrap();
    assert!(report.has_passed(), "{report}");
    let slice_bytes = EPOCH_BYTES * 12.0 / 1024.0;
    let storage_bytes = count_received_bytes(&report, "storage", 5.0);
    assert!((slice_bytes..EPOCH_BYTES / 4.0).contains(&storage_bytes), "{storage_bytes}: {report}");
    assert!(count_received_bytes(&report, "reader", 0.0) < EPOCH_BYTES / 20.0, "{report}");
    assert!(count_received_bytes(&report, "indexer", 0.0) < 4.0 * EPOCH_BYTES, "{report}");
}
