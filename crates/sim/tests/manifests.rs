//! Slice joins and manifest gossip in simulated networks.

use cistern_scenario::spec::Scenario;
use cistern_sim::report::{Milestone, SimulationReport};
use cistern_sim::{Counter, Options, run_simulation};
use clap::{Args, Command, FromArgMatches};

/// Every slice id has one honest holder, and half have a liar too.
const NETWORK: &str = r#"
    timeout_s = 60
    [ledger]
    history_bytes = "280 MB"
    block_bytes = "250 KB"
    live_block_bytes = "1 KB"
    block_interval_ms = 5000
    epoch_bytes = "64 MiB"
    slice_count = 200
    manifests = true
    [[group]]
    name = "honest"
    count = 200
    state = "stored"
    uplink_mbit = 15
    rtt_ms = { uniform = [10, 80] }
    [[group]]
    name = "newcomer"
    count = 9
    state = "empty"
    join = "slice"
    downlink_mbit = 50
    seed_peers = { honest = 2, liars = 1 }
    [[group]]
    name = "liar"
    count = 100
    state = "stored"
"#;

fn run_scenario(text: &str, arguments: &[&str]) -> SimulationReport {
    let matches =
        Options::augment_args(Command::new("test").no_binary_name(true)).get_matches_from(arguments);
    let report =
        run_simulation(&Scenario::parse(text).unwrap(), &Options::from_arg_matches(&matches).unwrap())
            .unwrap();
    assert!(report.has_passed(), "{report}");
    assert!(report.summary.groups.values().all(|group| group.honest_banned_count == 0), "{report}");
    report
}

#[test]
fn joiners_copy_their_slices_among_liars_of_each_kind() {
    for behaviors in [
        r#"[{ kind = "corrupt", rate = 0.5 }]"#,
        r#"[{ kind = "stall" }]"#,
        r#"[{ kind = "withhold" }, { kind = "peer_lie", mode = "made_up" }]"#,
    ] {
        let report = run_scenario(&format!("{NETWORK}behaviors = {behaviors}"), &[]);
        let ratio = report.summary.groups["newcomer"].download_ratio.as_ref().unwrap();
        assert!(ratio.p50 <= 1.25 && ratio.max < 2.0, "{behaviors}: {report}");
    }
}

#[test]
fn joiners_confirm_that_their_copied_epochs_are_saved_within_a_minute() {
    let network = NETWORK.replace("slice_count = 200", "slice_count = 200\nmin_saved_slices = 150");
    let report =
        run_scenario(&format!(r#"duration_s = 60{network}behaviors = [{{ kind = "withhold" }}]"#), &[]);
    assert!(report.profiles["newcomer"].milestones_s[Milestone::Saved].is_some(), "{report}");
    assert!(report.summary.groups["newcomer"].download_ratio.unwrap().p50 <= 1.25, "{report}");
}

#[test]
fn joiners_copy_their_slices_despite_disk_errors_and_reordered_jobs() {
    let scenario = format!(r#"{NETWORK}behaviors = [{{ kind = "corrupt" }}]"#);
    let report = run_scenario(&scenario, &["--disk-error-rate=0.05", "--max-job-delay-ms=50"]);
    assert!(report.summary.groups["newcomer"].download_ratio.as_ref().unwrap().p50 < 2.0, "{report}");
}

#[test]
fn joiners_among_only_liars_ban_them_and_store_nothing() {
    let report = run_scenario(include_str!("../../../scenarios/slice-join-eclipse.toml"), &[]);
    assert!(report.summary.groups["newcomer"].liar_banned_count >= 8, "{report}");
    assert!(report.profiles["newcomer"].counters[Counter::LieBytes] > 0.0);
}

#[test]
fn live_epochs_get_manifests_through_gossip() {
    let report = run_scenario(include_str!("../../../scenarios/slice-join-live.toml"), &[]);
    // Three epochs of 17 MB are sealed when the joiners start. The tail is less than one.
    assert!(report.profiles["newcomer"].counters[Counter::DownloadedBytes] < 17e6, "{report}");
    let ratio = report.summary.groups["newcomer"].download_ratio.unwrap();
    assert!((1.0..1.25).contains(&ratio.p50), "{report}");
}

#[test]
fn liars_that_serve_one_epoch_cause_another_draw_and_no_rebuild() {
    let text = include_str!("../../../scenarios/slice-join-one-epoch.toml");
    for signers in ["manifests = true", "manifest_key_count = 3"] {
        let report = run_scenario(&text.replace("manifests = true", signers), &[]);
        // The audit before a discard costs about one slice here, and a rebuild 85.
        let ratio = report.summary.groups["newcomer"].download_ratio.unwrap();
        assert!(ratio.p50 < 1.25 && (1.5..4.0).contains(&ratio.max), "{signers}: {report}");
    }
}

#[test]
fn joiner_verifies_history_at_its_rate_after_it_is_ready_and_resumes_after_a_restart() {
    let network = (NETWORK.replace("count = 9", "count = 1\nverify_history_mbit = 60"))
        .replace("manifests = true", "manifest_key_count = 3")
        .replace("downlink_mbit = 50", "downlink_mbit = 500");
    let restart = "[[event]]\nat_s = 20\naction = 'restart'\ngroup = 'newcomer'";
    let report = run_scenario(
        &format!("duration_s = 50{network}behaviors = [{{ kind = 'corrupt' }}]\n{restart}"),
        &[],
    );
    let milestones_s = &report.profiles["newcomer"].milestones_s;
    let [ready_s, verified_s] =
        [Milestone::Ready, Milestone::Verified].map(|name| milestones_s[name].unwrap().max);
    // Each of the four epochs takes 9 s at that rate, and the wait of one is lost in the restart.
    assert!(ready_s < 10.0 && (18.0..40.0).contains(&(verified_s - ready_s)), "{report}");
}

#[test]
fn time_left_is_within_a_quarter_after_the_first_fifth_of_a_join() {
    for (join, downlink_mbit, signers) in [
        ("slice", 1, "manifests = true"),
        ("slice", 1, "manifest_key_count = 3"),
        ("rebuild", 70, "manifests = false"),
    ] {
        let network = (NETWORK.replace("timeout_s = 60", "timeout_s = 200").replace("280 MB", "540 MB"))
            .replace("count = 9", "count = 2")
            .replace("manifests = true", signers)
            .replace(r#""slice""#, &format!("{join:?}"))
            .replace("downlink_mbit = 50", &format!("downlink_mbit = {downlink_mbit}"));
        let report =
            run_scenario(&format!(r#"{network}behaviors = [{{ kind = "corrupt", rate = 0.5 }}]"#), &[]);
        assert!(
            report.profiles["newcomer"].joins.time_left_error.unwrap().max <= 0.25,
            "{join}, {signers}: {report}"
        );
    }
}

#[test]
fn time_left_is_within_a_quarter_for_slow_holders_and_for_a_returning_node() {
    for (join, state, uplink_mbit, downlink_mbit) in [
        ("slice", r#""empty""#, 1.5, 50),
        ("rebuild", r#""empty""#, 1.0, 1000),
        ("rebuild", r#"{ behind = "400 MB" }"#, 15.0, 70),
    ] {
        let network = (NETWORK.replace("timeout_s = 60", "timeout_s = 200").replace("280 MB", "540 MB"))
            .replace("count = 9", "count = 2")
            .replace(r#""slice""#, &format!("{join:?}"))
            .replace(r#""empty""#, state)
            .replace("uplink_mbit = 15", &format!("uplink_mbit = {uplink_mbit}"))
            .replace("downlink_mbit = 50", &format!("downlink_mbit = {downlink_mbit}"));
        let report =
            run_scenario(&format!(r#"{network}behaviors = [{{ kind = "corrupt", rate = 0.5 }}]"#), &[]);
        let error = report.profiles["newcomer"].joins.time_left_error.unwrap();
        assert!(error.max <= 0.25, "{join}, {state}: {report}");
    }
}
