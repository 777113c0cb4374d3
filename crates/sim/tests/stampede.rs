//! Many joiners that the uplinks of the stored nodes limit.

use cistern_scenario::spec::Scenario;
use cistern_sim::report::SimulationReport;
use cistern_sim::{Counter, Options, Traffic, run_simulation};

const NETWORK: &str = r#"
timeout_s = 120
hole_punch_fraction = 0

[ledger]
history_bytes = "13 MB"
epoch_bytes = "2 MB"
block_bytes = "100 KB"
live_block_bytes = "1 KB"
block_interval_ms = 1000
symbol_count = 64
min_saved_slices = 12

[[group]]
name = "honest"
count = 24
state = "stored"
uplink_mbit = 3
rtt_ms = 30
"#;

fn write_joiners(name: &str, count: usize, state: &str, keys: &str) -> String {
    format!(
        "[[group]]\nname = {name:?}\ncount = {count}\nstate = {state}\njoin = 'rebuild'\nrtt_ms = 10\n{keys}\n"
    )
}

fn run_network(tables: &[String]) -> SimulationReport {
    run_scenario(&(NETWORK.to_owned() + &tables.concat()))
}

fn run_scenario(text: &str) -> SimulationReport {
    let scenario = Scenario::parse(text).unwrap();
    let options = Options { tick_ms: Some(5.0), ..Options::default() };
    let report = run_simulation(&scenario, &options).unwrap();
    assert!(report.has_passed(), "{report}");
    report
}

fn get_slowest_time_s(report: &SimulationReport, group: &str) -> f64 {
    report.summary.groups[group].ready_s.max
}

#[test]
fn joiners_that_share_symbols_finish_sooner() {
    // Joiners that cannot be dialed have no connections to each other.
    let [shared, unshared] = ["uplink_mbit = 10", "uplink_mbit = 10\ninbound = false"]
        .map(|keys| run_network(&[write_joiners("newcomer", 16, "'empty'", keys)]));
    assert!(
        get_slowest_time_s(&shared, "newcomer") < 0.8 * get_slowest_time_s(&unshared, "newcomer"),
        "{shared}\n{unshared}"
    );
}

#[test]
fn fast_joiners_divide_the_droplets() {
    let report = run_network(&[write_joiners("newcomer", 24, "'empty'", "uplink_mbit = 200")]);
    // Sharing symbols without a division takes over 9 copies.
    let copy_count = 24.0 * report.profiles["honest"].counters[Counter::UploadedBytes] / 12e6;
    assert!(copy_count < 8.5, "{report}");
}

#[test]
fn uplink_account_agrees_with_the_counters() {
    let report = run_network(&[write_joiners("newcomer", 2, "'empty'", "inbound = false")]);
    let account = &report.uplinks;
    let droplet_bytes = 2.0 * report.profiles["newcomer"].counters[Counter::DropletBytes];
    let accounted_bytes = account.sum_received_bytes("newcomer", Traffic::Droplets);
    assert!((droplet_bytes..1.05 * droplet_bytes).contains(&accounted_bytes), "{report}");
    assert_eq!(account.sum_received_bytes("honest", Traffic::Droplets), 0.0);
    assert!(account.overhead_bytes["honest"].abs() < 0.05 * droplet_bytes, "{report}");
    assert!((0.0..account.capacity_bytes["honest"] - droplet_bytes).contains(&account.idle_bytes["honest"]));
}

#[test]
fn false_symbols_and_false_offers_harm_no_honest_node() {
    let report = run_network(&[
        write_joiners("newcomer", 8, "'empty'", "uplink_mbit = 10"),
        write_joiners(
            "poisoner",
            4,
            "'empty'",
            "behaviors = [{ kind = 'corrupt', requests = ['droplets'] }]",
        ),
        write_joiners("withholder", 4, "'empty'", "behaviors = [{ kind = 'withhold' }]"),
    ]);
    assert!(report.profiles["newcomer"].counters[Counter::LieBytes] > 0.0, "{report}");
    assert!(report.summary.groups["newcomer"].download_ratio.unwrap().max < 1.2, "{report}");
}

#[test]
fn returning_nodes_get_a_larger_share() {
    let joiners = write_joiners("newcomer", 20, "'empty'", "inbound = false")
        + &write_joiners("returning", 3, "{ behind = '6 MB' }", "inbound = false");
    // One run varies by 15% with any change to the order of events.
    let mut times_s = [0, 1, 2, 3, 4, 5, 6, 7, 8].map(|seed| {
        get_slowest_time_s(&run_scenario(&format!("seed = {seed}\n{NETWORK}{joiners}")), "returning")
    });
    times_s.sort_by(f64::total_cmp);
    let equal_share_s = 6e6 * 8.0 / (24.0 * 3e6 / 23.0);
    assert!(times_s[4] < 0.8 * equal_share_s && times_s[8] < equal_share_s, "{times_s:?}");
}

#[test]
fn overloaded_holders_make_no_block_unavailable() {
    let throttle =
        "[[event]]\nat_s = 0.1\naction = 'throttle'\ngroup = 'honest'\nrate_mbit = 0.1\nduration_s = 30\n";
    let report =
        run_network(&[write_joiners("newcomer", 20, "'empty'", "uplink_mbit = 1"), throttle.to_owned()]);
    assert_eq!(report.profiles["newcomer"].counters[Counter::UnavailableBlockCount], 0.0, "{report}");
}

#[test]
fn false_standing_requests_and_false_spare_capacity_hide_no_undialable_holder() {
    let run_with_lie = |behavior: &str| {
        let holders = "[[group]]\nname = 'undialable'\ncount = 40\nstate = 'stored'\ninbound = false\nuplink_mbit = 1\nrtt_ms = 30\n";
        let liars = format!(
            "[[group]]\nname = 'liar'\ncount = 26\nstate = 'stored'\ninbound = false\nbehaviors = [{{ kind = 'withhold' }}, {behavior}]\n"
        );
        // The lies have 30 s to raise the backoffs of the introducers.
        let joiners =
            write_joiners("newcomer", 8, "'empty'", "inbound = false\nuplink_mbit = 0.5\nstart_s = 30");
        let network = NETWORK
            .replace("hole_punch_fraction = 0", "")
            .replace("count = 24", "count = 14")
            .replace("uplink_mbit = 3", "uplink_mbit = 0.5");
        run_scenario(&[&network, holders, &liars, &joiners].concat())
    };
    let baseline_s = get_slowest_time_s(&run_with_lie(""), "newcomer");
    for mode in ["standing_request", "spare_capacity"] {
        let report = run_with_lie(&format!("{{ kind = 'introduction_lie', mode = '{mode}' }}"));
        // The dialable holders alone need 110 s.
        assert!(get_slowest_time_s(&report, "newcomer") < f64::min(1.3 * baseline_s, 35.0), "{report}");
    }
}

#[test]
fn holders_stay_near_the_tip_while_joiners_fill_fair_queueing_uplinks() {
    // The joiners lack more than the uplinks can send before the timeout.
    let text = include_str!("../../../scenarios/simulated/home-stampede-small.toml")
        .replace("timeout_s = 900", "timeout_s = 110")
        .replace("270 MB", "600 MB")
        .replace("200 MB", "500 MB")
        .replace("[15, 20]", "[10, 15]");
    let options = Options {
        tick_ms: Some(10.0),
        max_address_count: Some(512),
        fair_queueing: true,
        ..Options::default()
    };
    let report = run_simulation(&Scenario::parse(&text).unwrap(), &options).unwrap();
    assert!(report.summary.violations.is_empty(), "{report}");
    for group in ["honest", "undialable-honest"] {
        let lag = report.profiles[group].tip_lag_blocks.unwrap();
        assert!(lag.p99 <= 4.0 && lag.max <= 6.0, "{report}");
    }
}

#[test]
fn tail_uses_the_idle_decode_budget_of_a_joiner() {
    // The limit on bodies alone admits two of these at a time, which takes 52 s.
    let report = run_scenario(
        r#"
timeout_s = 120
group = [
    { name = "honest", count = 40, state = "stored", uplink_mbit = 10, rtt_ms = 150 },
    { name = "newcomer", count = 1, state = "empty", memory_limit = "192 MiB" },
]
[ledger]
tail_bytes = "240 MB"
block_bytes = "2 MB"
live_block_bytes = "1 KB"
block_interval_ms = 5000
"#,
    );
    assert!(get_slowest_time_s(&report, "newcomer") < 20.0, "{report}");
}
