//! Audit, repair and churn, with 256 symbols: a rebuild needs 22 slices, and the alarm comes below 60.

use cistern_scenario::report::ChurnReport;
use cistern_scenario::spec::Scenario;
use cistern_sim::churn_model::{ModelCosts, run_churn_model};
use cistern_sim::report::SimulationReport;
use cistern_sim::{Counter, Options, run_simulation};

const EPOCH_BYTES: f64 = 16e6;
const LEDGER: &str = r#"
[ledger]
history_bytes = "33 MB"
epoch_bytes = "16 MB"
block_bytes = "500 KB"
live_block_bytes = "1 KB"
block_interval_ms = 2000
symbol_count = 256
min_saved_slices = 50
"#;
/// No node leaves or joins, and each audits at least once in 30 s.
const AUDITS_ONLY: &str = "day_s = 80\nleave_fraction = 0\njoin_fraction = 0";

fn write_group(name: &str, count: usize, keys: &str) -> String {
    format!("[[group]]\nname = {name:?}\ncount = {count}\nrtt_ms = 20\n{keys}\n")
}

fn write_liars(count: usize, behavior: &str) -> String {
    write_group("liar", count, &format!("state = 'stored'\nbehaviors = [{behavior}]"))
}

fn run_churn(
    duration_s: u32,
    churn: &str,
    honest_count: usize,
    groups: &str,
) -> (SimulationReport, ChurnReport) {
    let honest = write_group("honest", honest_count, "state = 'stored'");
    let text = format!(
        "timeout_s = {duration_s}\nduration_s = {duration_s}\n{LEDGER}[churn]\n{churn}\n{honest}{groups}"
    );
    let report = run_simulation(&Scenario::parse(&text).unwrap(), &Options::default()).unwrap();
    assert!(report.has_passed(), "{report}");
    let churn = report.summary.churn.clone().unwrap();
    (report, churn)
}

#[test]
fn liars_cause_no_alarm_and_no_repair_while_enough_honest_nodes_remain() {
    let liars = write_liars(36, "{ kind = 'stall', mode = 'busy', rate = 0.5 }, { kind = 'withhold' }");
    let (report, churn) = run_churn(20, AUDITS_ONLY, 72, &liars);
    assert!(churn.audit_count >= 72 && churn.first_alarm.is_none() && churn.repair_count == 0, "{report}");
    let downloaded_bytes = 72.0 * report.profiles["honest"].counters[Counter::DownloadedBytes];
    assert!(downloaded_bytes < churn.audit_count as f64 * EPOCH_BYTES, "{report}");
}

#[test]
fn slow_downlinks_cause_no_alarm() {
    let links = "state = 'stored'\ndownlink_mbit = 1";
    let (report, churn) = run_churn(90, AUDITS_ONLY, 40, &write_group("slow", 24, links));
    assert!(churn.audit_count >= 64 && churn.first_alarm.is_none(), "{report}");
}

const SLOW_UPLINKS: &str = "state = 'stored'\nuplink_mbit = { uniform = [0.1, 1] }";

#[test]
fn saturated_uplinks_cause_no_alarm() {
    for (duration_s, fast_count, links) in
        [(90, 40, "state = 'stored'\nuplink_mbit = 0.1"), (180, 1, SLOW_UPLINKS)]
    {
        let (report, churn) =
            run_churn(duration_s, AUDITS_ONLY, fast_count, &write_group("slow", 64 - fast_count, links));
        assert!(churn.audit_count >= 32 && churn.first_alarm.is_none(), "{report}");
    }
}

#[test]
fn a_loss_of_nodes_raises_the_alarm_despite_saturated_uplinks() {
    for action in ["kill", "isolate"] {
        let event = format!("[[event]]\nat_s = 10\naction = '{action}'\ngroup = 'lost'");
        let groups =
            write_group("slow", 24, SLOW_UPLINKS) + &write_group("lost", 12, "state = 'stored'") + &event;
        let (report, churn) = run_churn(120, AUDITS_ONLY, 28, &groups);
        assert!(churn.first_alarm.is_some_and(|alarm| alarm.at_s > 10.0), "{report}");
    }
}

#[test]
fn holders_that_serve_only_their_plain_copy_do_not_count() {
    let liars = write_liars(24, "{ kind = 'withhold', mode = 'audit_only' }");
    let (report, churn) = run_churn(20, &format!("{AUDITS_ONLY}\nrepair = false"), 48, &liars);
    assert!(churn.median_alarm.is_some() && churn.repair_count == 0, "{report}");
}

#[test]
fn a_small_deficit_is_repaired_by_a_part_of_the_nodes() {
    let (report, churn) = run_churn(60, AUDITS_ONLY, 59, "");
    let max_repair_count = 59 * 2;
    assert!((1..max_repair_count * 2 / 3).contains(&churn.repair_count), "{report}");
}

#[test]
fn history_that_was_never_saved_raises_the_alarm_and_is_not_repaired() {
    let (report, churn) = run_churn(60, AUDITS_ONLY, 45, "");
    assert!(churn.first_alarm.is_some() && churn.repair_count == 0, "{report}");
}

#[test]
fn a_repair_among_liars_downloads_a_small_part_of_its_epoch() {
    let liars = write_liars(25, "{ kind = 'corrupt', rate = 0.3 }, { kind = 'withhold', rate = 0.3 }");
    let measure_run = |keys: &str| {
        let (report, churn) = run_churn(30, &format!("{AUDITS_ONLY}\n{keys}"), 45, &liars);
        (45.0 * report.profiles["honest"].counters[Counter::DropletBytes], churn.repair_count as f64)
    };
    let ((total_bytes, repair_count), (audit_bytes, _)) = (measure_run(""), measure_run("repair = false"));
    let repair_bytes = (total_bytes - audit_bytes) / repair_count;
    assert!(
        repair_count >= 20.0 && repair_bytes < EPOCH_BYTES / 4.0,
        "{repair_count} repairs of {repair_bytes} bytes"
    );
}

#[test]
fn greedy_peers_do_not_stop_repair() {
    let loaded = write_group("loaded", 40, "state = 'stored'\nuplink_mbit = 8");
    let liars = write_liars(16, "{ kind = 'greedy' }, { kind = 'withhold', mode = 'false_holdings' }")
        + "uplink_mbit = 1\ndownlink_mbit = 50";
    let (report, churn) =
        run_churn(30, &format!("{AUDITS_ONLY}\naudit_interval_s = 40"), 1, &(loaded + &liars));
    assert!(churn.repair_count >= 10, "{report}");
}

#[test]
fn a_network_that_cannot_peel_repairs_from_whole_epochs() {
    let (report, churn) =
        run_churn(120, AUDITS_ONLY, 50, "[[event]]\nat_s = 0\naction = 'kill'\ngroup = 'honest'\ncount = 25");
    assert!(churn.repair_count > 0, "{report}");
}

#[test]
fn repair_keeps_history_in_a_network_that_has_too_few_slices() {
    let churn =
        "day_s = 4\nleave_fraction = 0.05\njoin_fraction = 0\nmin_node_count = 20\naudit_interval_s = 16";
    let create_newcomer = |expect_ready: bool| {
        write_group("newcomer", 1, &format!("state = 'empty'\nstart_s = 105\nexpect_ready = {expect_ready}"))
    };
    let (report, with_repair) = run_churn(130, churn, 70, &create_newcomer(true));
    assert_eq!(with_repair.final_node_count, 20, "{report}");
    assert!(with_repair.first_alarm.unwrap().node_count > 50, "{report}");

    run_churn(130, &format!("{churn}\nrepair = false"), 70, &create_newcomer(false));
}

#[test]
fn minting_keeps_history_after_every_node_is_replaced() {
    let churn = "day_s = 2\nleave_fraction = 0.1\njoin_fraction = 0.1\nselect = 'oldest'\nuntil_s = 21\naudit_interval_s = 600";
    let run_replacement = |churn: &str, start_s: u32, expect_ready: bool| {
        let keys = format!("state = 'empty'\nstart_s = {start_s}\nexpect_ready = {expect_ready}");
        let groups = write_liars(24, "{ kind = 'corrupt' }") + &write_group("newcomer", 1, &keys);
        run_churn(start_s + 20, churn, 48, &groups)
    };
    // Joiners serve rebuilt epochs from memory for `REQUEST_LINGER_TIME` (30 s) after a request, with or without
    // minting. A newcomer that starts at `late_start_s` finds only stored slices.
    let (early_start_s, late_start_s) = (25, 60);
    for start_s in [early_start_s, late_start_s] {
        let (report, with_minting) = run_replacement(churn, start_s, true);
        assert_eq!((with_minting.original_honest_count, with_minting.final_node_count), (0, 72), "{report}");
    }

    let (report, without) = run_replacement(&format!("{churn}\nminting = false"), late_start_s, false);
    assert!(without.not_ready_reason.unwrap().contains("height 0 is unavailable"), "{report}");
}

#[test]
fn the_model_charges_each_join_and_finds_the_loss_of_a_shrinking_network() {
    let costs = ModelCosts { slice_join_ratio: 1.0, rebuild_ratio: 1.0, audit_ratio: 0.0 };
    let run_model = |replacements: &[(&str, &str)]| {
        let text = include_str!("../../../scenarios/churn/year.toml").replace("31536000", "864000");
        let text = replacements.iter().fold(text, |text, (from, to)| text.replace(from, to));
        run_churn_model(&Scenario::parse(&text).unwrap(), costs).unwrap()
    };
    // 2,000 joins a day of 14 TB, or of 12/1024 of that, from 26,667 nodes of which 1.25% are still joining.
    let slice_joins = run_model(&[]);
    assert!((slice_joins.join_mbit - 1.15).abs() < 0.01 && slice_joins.has_passed(), "{slice_joins}");
    let rebuilds = run_model(&[("manifests = true", "")]);
    assert!((rebuilds.join_mbit - 98.5).abs() < 0.5, "{rebuilds}");

    let shrinking = run_model(&[
        ("leave_fraction = 0.05", "leave_fraction = 0.6"),
        ("join_fraction = 0.05", "join_fraction = 0"),
    ]);
    assert!(!shrinking.has_passed() && shrinking.first_alarm_day.is_some(), "{shrinking}");
}
