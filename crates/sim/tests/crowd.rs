//! Fast joiners that pool the droplets of slow holders.

use cistern_scenario::spec::Scenario;
use cistern_sim::report::SimulationReport;
use cistern_sim::{Counter, Options, Traffic, run_simulation};

const VALIDATOR_MANIFESTS: &str = "manifests = true";
const HISTORY_BYTES: f64 = 33.5e6;

fn write_joiners(name: &str, count: usize, behaviors: &str) -> String {
    format!(
        "[[group]]\nname = '{name}'\ncount = {count}\nstate = 'empty'\njoin = 'rebuild'\nrtt_ms = 10\n\
         uplink_mbit = 300\nbehaviors = [{behaviors}]\n"
    )
}

/// Runs 12 joiners on 24 holders of 1 Mbit/s, which take 11.2 s for one copy of history.
fn run_crowd(ledger_keys: &str, groups: &str) -> SimulationReport {
    let newcomers = write_joiners("newcomer", 12, "");
    let scenario = format!(
        "timeout_s = 200\n[ledger]\nhistory_bytes = '34 MB'\ntail_bytes = 0\nepoch_bytes = '32 MiB'\nblock_bytes = '250 KB'\n\
         live_block_bytes = '1 KB'\nblock_interval_ms = 5000\nsymbol_count = 128\nmin_saved_slices = 20\n{ledger_keys}\n\
         [[group]]\nname = 'honest'\ncount = 24\nstate = 'stored'\nuplink_mbit = 1\nrtt_ms = 30\n{newcomers}{groups}"
    );
    let options = Options { tick_ms: Some(5.0), ..Options::default() };
    let report = run_simulation(&Scenario::parse(&scenario).unwrap(), &options).unwrap();
    // This includes that no honest node was banned.
    assert!(report.has_passed(), "{report}");
    // The output of a failed test shows this.
    println!("{report}");
    report
}

fn count_pooled_copies(report: &SimulationReport) -> f64 {
    report.uplinks.sum_received_bytes("newcomer", Traffic::PooledDroplets) / HISTORY_BYTES
}

fn get_slowest_time_s(report: &SimulationReport) -> f64 {
    report.summary.groups["newcomer"].ready_s.max
}

#[test]
fn crowd_pools_droplets_only_under_a_manifest() {
    let [pooled, unpooled] = [VALIDATOR_MANIFESTS, ""].map(|keys| run_crowd(keys, ""));
    assert!(count_pooled_copies(&pooled) > 4.0);
    assert_eq!(count_pooled_copies(&unpooled), 0.0);
    assert!(get_slowest_time_s(&pooled) < 0.85 * get_slowest_time_s(&unpooled));
    assert!(pooled.summary.groups["newcomer"].download_ratio.unwrap().max < 1.2);
}

#[test]
fn false_pooled_droplets_and_false_offers_delay_no_joiner_much() {
    // The poisoners first earn trust with true droplets.
    let poisoners = write_joiners(
        "poisoner",
        3,
        "{ kind = 'corrupt', requests = ['droplets'], droplets = ['soliton', 'dense'] }",
    );
    let withholders = write_joiners("withholder", 3, "{ kind = 'withhold' }");
    let report = run_crowd(VALIDATOR_MANIFESTS, &(poisoners + &withholders));
    assert!(report.profiles["newcomer"].counters[Counter::LieBytes] > 0.0);
    assert!(count_pooled_copies(&report) > 4.0);
    assert!(get_slowest_time_s(&report) < 3.0 * 11.2);
}

#[test]
fn poisoners_under_new_keys_cost_about_one_droplet_each() {
    let scenario =
        Scenario::parse(include_str!("../../../scenarios/simulated/crowd-manifests-liars.toml")).unwrap();
    let options = Options { tick_ms: Some(5.0), max_address_count: Some(512), ..Options::default() };
    let report = run_simulation(&scenario, &options).unwrap();
    assert!(report.has_passed(), "{report}");
    // There are 38 poisoners. If each key is asked, they send over 70.
    let lie_count = report.profiles["newcomer"].counters[Counter::LieBytes] / 264_500.0;
    assert!(lie_count < 1.5 * 38.0, "{report}");
}

#[test]
fn joiners_that_forward_droplets_of_a_false_manifest_finish_and_are_not_banned() {
    let keys = "manifest_key_count = 1\nfalse_manifest_epochs = [0]\nfalse_manifest_slots = [1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11]";
    let forgers = "[[group]]\nname = 'forger'\ncount = 8\nstate = 'stored'\nuplink_mbit = 1\n\
                   behaviors = [{ kind = 'corrupt', rate = 0.002 }]\n";
    let report = run_crowd(keys, forgers);
    assert!(count_pooled_copies(&report) > 1.0);
    // Most of these were forwarded, since the forgers can send only a few droplets to each joiner.
    assert!(report.profiles["newcomer"].counters[Counter::LieBytes] > 0.0);
}
