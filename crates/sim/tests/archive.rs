//! Networks that start from one archive.

use cistern_scenario::spec::{Action, Scenario, SeedPeers};
use cistern_sim::report::{SimulationReport, UplinkRow};
use cistern_sim::{Counter, Options, Traffic, run_simulation};

const HISTORY_BYTES: u64 = 256_000_000;
/// The headers take several responses, between which the archive offers the bodies of an epoch that seems unsealed.
const LEDGER: &str = r#"
[ledger]
history_bytes = "260 MB"
epoch_bytes = "32 MB"
block_bytes = "30 KB"
live_block_bytes = "1 KB"
block_interval_ms = 5000
symbol_count = 64
slice_count = 256
min_saved_slices = 16
manifest_key_count = 3
"#;

/// Runs `scenarios/archive.toml` with a tenth of its nodes.
fn run_scenario(edit: impl FnOnce(&mut Scenario)) -> SimulationReport {
    let (_, groups) = include_str!("../../../scenarios/archive.toml").split_once("[[group]]").unwrap();
    let groups = groups.replace("[[group]]", "[[group]]\nrtt_ms = 60");
    let text = format!("timeout_s = 400\n{LEDGER}[[group]]\nuplink_mbit = 500{groups}");
    let mut scenario = Scenario::parse(&text).unwrap();
    scenario.groups.iter_mut().for_each(|group| group.count = group.count.div_ceil(10));
    scenario.events.iter_mut().for_each(|event| event.count = event.count.map(|count| count / 10));
    edit(&mut scenario);
    let report = run_simulation(&scenario, &Options::default()).unwrap();
    assert!(report.has_passed() && report.summary.pending_event_count == 0, "{report}");
    report
}

#[track_caller]
fn assert_volunteers_copied(report: &SimulationReport) {
    assert!(report.summary.groups["volunteer"].download_ratio.unwrap().max <= 1.1, "{report}");
}

/// Leaves the archive and five volunteers, which cannot save history.
fn shrink_network(scenario: &mut Scenario) {
    scenario.groups.truncate(2);
    (scenario.groups[1].count, scenario.events, scenario.duration_s) = (5, Vec::new(), Some(120.0));
}

#[test]
fn volunteers_keep_their_progress_through_a_long_outage_of_the_archive() {
    let report = run_scenario(|scenario| scenario.events[0].duration_s = Some(200.0));
    assert!(report.summary.groups["volunteer"].ready_s.max > 200.0, "{report}");
    assert_volunteers_copied(&report);
}

#[test]
fn volunteers_find_an_archive_that_is_no_seed() {
    assert_volunteers_copied(&run_scenario(|scenario| {
        scenario.groups[1].seed_peers = Some(SeedPeers { honest: 1, liars: 1 });
        scenario.events.retain(|event| event.action != Action::Restart);
        scenario.timeout_s = 120.0;
    }));
}

#[test]
fn only_a_signed_archive_exempts_a_small_network_from_keeping_history_raw() {
    let count_uploaded_bytes = |report: SimulationReport| {
        report.summary.groups.values().map(|group| group.uploaded_bytes).sum::<u64>()
    };
    assert!(count_uploaded_bytes(run_scenario(shrink_network)) < HISTORY_BYTES);
    let report = run_scenario(|scenario| {
        shrink_network(scenario);
        scenario.ledger.signing_group = Some("volunteer".to_owned());
    });
    assert!(count_uploaded_bytes(report) > 5 * HISTORY_BYTES);
}

#[test]
fn volunteer_uploads_no_droplet_until_it_has_its_slice() {
    let report = run_scenario(|_| {});
    let counters = &report.profiles["volunteer"].counters;
    assert!(counters[Counter::UploadedBytes] < 0.01 * counters[Counter::DownloadedBytes], "{report}");
}

#[test]
fn first_time_left_of_a_volunteer_is_from_the_rate_of_droplets() {
    let report = run_scenario(|scenario| {
        scenario.groups[1].downlink_mbit = Some(serde_json::from_str("4").unwrap());
        scenario.events.retain(|event| event.action != Action::Restart);
    });
    let error = report.profiles["volunteer"].joins.first_time_left_error.unwrap();
    assert!(error.max <= 1.0, "{report}");
}

#[test]
fn volunteers_fetch_no_raw_history_from_an_archive_that_has_found_it_saved() {
    let report = run_scenario(|scenario| {
        scenario.groups.pop();
        scenario.groups[1].downlink_mbit = Some(serde_json::from_str(r#"{"uniform": [10, 100]}"#).unwrap());
        (scenario.events, scenario.duration_s) = (Vec::new(), Some(150.0));
    });
    let is_raw_history = |row: &&UplinkRow| row.receiver == "volunteer" && row.traffic == Traffic::OldBodies;
    let raw_bytes: f64 =
        report.uplinks.rows.iter().filter(is_raw_history).map(|row| row.bytes["archive"]).sum();
    assert_eq!(raw_bytes, 0.0, "{report}");
}

#[test]
fn volunteer_with_a_provisional_id_neither_serves_nor_audits_during_a_short_outage() {
    let report = run_scenario(|scenario| {
        scenario.ledger.slice_count = Some(40);
        scenario.groups[1].downlink_mbit = Some(serde_json::from_str("10").unwrap());
        scenario.events[0].at_progress = Some(0.5);
        scenario.events[0].duration_s = Some(60.0);
    });
    let counters = &report.profiles["volunteer"].counters;
    assert!(counters[Counter::UploadedBytes] < 0.02 * counters[Counter::DownloadedBytes], "{report}");
    assert_volunteers_copied(&report);
}
