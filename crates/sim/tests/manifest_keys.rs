//! Manifest keys, true and stolen, in simulated networks.

use cistern_scenario::spec::Scenario;
use cistern_sim::report::{Milestone, SimulationReport};
use cistern_sim::{Counter, Options, run_simulation};
use clap::{Args, Command, FromArgMatches};

const FALSE_MANIFEST: &str = include_str!("../../../scenarios/false-manifest.toml");

/// A run passes only without a false output, an honest ban and an unsafe prune.
fn run_scenario(text: &str, edit: impl FnOnce(&mut Scenario)) -> SimulationReport {
    let matches = Options::augment_args(Command::new("test")).get_matches_from(["test"]);
    let mut scenario = Scenario::parse(text).unwrap();
    edit(&mut scenario);
    let report = run_simulation(&scenario, &Options::from_arg_matches(&matches).unwrap()).unwrap();
    assert!(report.has_passed(), "{report}");
    assert!(report.summary.groups.values().all(|group| group.honest_banned_count == 0), "{report}");
    report
}

#[test]
fn a_test_of_a_sparse_droplet_disables_stolen_keys_on_every_node() {
    let report = run_scenario(FALSE_MANIFEST, |scenario| {
        scenario.groups.retain(|group| group.name != "rebuilder");
        scenario.duration_s = Some(40.0);
    });
    assert_eq!(report.profiles["honest"].key_alarm_count, 36, "{report}");
}

#[test]
fn history_is_rebuilt_beside_honest_holders_of_forged_slices() {
    for slots in [Vec::from_iter(1..12), vec![10, 11]] {
        let report = run_scenario(FALSE_MANIFEST, |scenario| scenario.ledger.false_manifest_slots = slots);
        assert!(report.profiles["newcomer"].forged_slice_count > 0, "{report}");
        assert!(report.profiles["rebuilder"].milestones_s[Milestone::Ready].is_some(), "{report}");
        assert_eq!(report.profiles["honest"].forged_slice_count, 0);
    }
}

#[test]
fn a_forged_plain_droplet_is_never_stored() {
    let report = run_scenario(FALSE_MANIFEST, |scenario| {
        scenario.ledger.false_manifest_slots = vec![0];
        scenario.groups.retain(|group| group.name != "rebuilder");
        scenario.duration_s = Some(40.0);
    });
    assert_eq!(report.profiles["newcomer"].forged_slice_count, 0);
    assert_eq!(report.profiles["honest"].key_alarm_count, 36, "{report}");
}

#[test]
fn a_holder_of_a_forged_id_refutes_the_manifest_for_every_node() {
    let report = run_scenario(FALSE_MANIFEST, |scenario| {
        (scenario.ledger.slice_count, scenario.ledger.false_manifest_epochs) = (Some(65), vec![5]);
        scenario.ledger.false_manifest_slots = vec![11];
        scenario.groups.retain(|group| group.name != "rebuilder");
        scenario.duration_s = Some(60.0);
    });
    assert_eq!(report.profiles["honest"].key_alarm_count, 36, "{report}");
    assert_eq!(report.profiles["newcomer"].key_alarm_count, 21, "{report}");
    assert_eq!(report.profiles["newcomer"].forged_slice_count, 0);
}

#[test]
fn a_long_join_finds_forged_dense_droplets_by_a_test_of_a_whole_epoch() {
    // A forger that also corrupts at random would be dropped long before such a test.
    let text = FALSE_MANIFEST
        .replace("rate = 0.002", "rate = 0.0")
        .replace("280 MB", "1 GB")
        .replace("32 MiB", "1 MB");
    let report = run_scenario(&text, |scenario| {
        (scenario.ledger.false_manifest_epochs, scenario.ledger.false_manifest_slots) =
            ((0..1000).collect(), vec![11]);
        scenario.groups.retain(|group| group.name != "rebuilder");
        scenario.duration_s = Some(30.0);
    });
    assert_eq!(report.profiles["honest"].key_alarm_count, 36, "{report}");
    assert_eq!(report.profiles["newcomer"].key_alarm_count, 21, "{report}");
}

#[test]
fn tests_among_liars_disable_no_true_key_and_add_little_to_a_join_of_2_gb() {
    let text = FALSE_MANIFEST
        .replace("rate = 0.002", "rate = 0.5")
        .replace("280 MB", "2.2 GB")
        .replace("32 MiB", "256 MiB");
    let report = run_scenario(&text, |scenario| {
        let ledger = &mut scenario.ledger;
        (ledger.symbol_count, ledger.slice_count, ledger.false_manifest_epochs) =
            (None, Some(200), Vec::new());
        (scenario.groups[0].count, scenario.groups[1].count, scenario.duration_s) = (200, 110, None);
        scenario.groups.retain(|group| group.name != "rebuilder");
    });
    assert!(report.profiles.values().all(|profile| profile.key_alarm_count == 0));
    assert!(report.summary.groups["newcomer"].download_ratio.unwrap().max <= 1.15, "{report}");
}

#[test]
fn live_epochs_get_manifests_from_keys_on_three_nodes() {
    let report = run_scenario(include_str!("../../../scenarios/slice-join-live.toml"), |scenario| {
        (scenario.ledger.manifests, scenario.ledger.manifest_key_count) = (false, 3);
    });
    // Three epochs of 17 MB are sealed when the joiners start. The tail is less than one.
    assert!(report.profiles["newcomer"].counters[Counter::DownloadedBytes] < 17e6, "{report}");
}

#[test]
fn a_newcomer_checks_the_report_and_waits_for_a_new_key() {
    let event = "[[event]]\nat_s = 15\naction = 'kill'\ngroup = 'forger'\ncount = 30\n";
    let text = FALSE_MANIFEST.replace("[0, 5]", "[15, 16]").replace("280 MB", "2 GB") + event;
    let report = run_scenario(&text, |scenario| {
        (scenario.ledger.slice_count, scenario.groups[2].count) = (Some(65), 4);
        scenario.groups.retain(|group| group.name != "rebuilder");
    });
    let newcomers = &report.profiles["newcomer"];
    assert!(newcomers.key_alarm_count == 4 && newcomers.milestones_s[Milestone::Ready].is_none(), "{report}");
    assert!(newcomers.counters[Counter::DownloadedBytes] < 1e9, "{report}");
}
