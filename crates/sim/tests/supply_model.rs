//! The fluid model of slice joins under churn.

use cistern_scenario::spec::Scenario;
use cistern_sim::supply_model::{SupplyOptions, SupplyReport, run_supply_model};

/// Runs 1,000 holders of one id, of which one is replaced in each step. Relay takes 3.2 Mbit/s of each uplink.
fn run_model(uplink_mbit: f64, is_dialable: bool) -> SupplyReport {
    let text = format!(
        "timeout_s = 1728000
        ledger = {{ history_bytes = '14 TB', block_bytes = '2 MB', block_interval_ms = 5000, slice_count = 1, min_saved_slices = 1 }}
        churn = {{ day_s = 86400, leave_fraction = 0.004, join_fraction = 0.004, join = 'slice' }}
        group = [{{ name = 'all', count = 1000, state = 'stored', uplink_mbit = {uplink_mbit}, inbound = {is_dialable} }}]"
    );
    run_supply_model(
        &Scenario::parse(&text).unwrap(),
        SupplyOptions { slice_join_ratio: 1.0, uplink_factor: 1.0 },
    )
    .unwrap()
}

#[test]
fn join_time_follows_the_spare_uplinks_of_reachable_holders() {
    // The median join copies 12/1024 of 14.35 TB at 999 times 0.8 Mbit/s.
    let expected_hours = 14.35e12 * 12.0 / 1024.0 * 8e-6 / (999.0 * 0.8) / 3600.0;
    for (is_dialable, reachable_fraction) in [(true, 1.0), (false, 0.5)] {
        let report = run_model(4.0, is_dialable);
        assert!(
            (report.get_join_hours(0.5) * reachable_fraction / expected_hours - 1.0).abs() < 0.02,
            "{report}"
        );
    }
}

#[test]
fn no_join_ends_if_relay_fills_the_uplinks() {
    let report = run_model(3.0, true);
    assert!(report.join_hours.is_empty() && report.copying_fraction > 0.07, "{report}");
}
