//! Whole simulations: replay, the link model, the checks, and random scenarios.

use cistern_scenario::checks::ViolationKind;
use cistern_scenario::spec::Scenario;
use cistern_sim::fuzz::{CaseKind, FuzzCase};
use cistern_sim::report::SimulationReport;
use cistern_sim::{Counter, Options, run_simulation};
use rayon::prelude::*;

const LEDGER: &str = r#"
timeout_s = 60

[ledger]
history_bytes = "17 MB"
epoch_bytes = "4 MB"
block_bytes = "100 KB"
live_block_bytes = "1 KB"
block_interval_ms = 1000
symbol_count = 64
min_saved_slices = 12
"#;

/// Fuzz seeds in which a node kept part of a raw epoch for ever, because it sought no further holders.
const REGRESSION_SEEDS: [u64; 2] = [292, 378];

fn write_group(name: &str, count: usize, state: &str, keys: &str) -> String {
    format!("[[group]]\nname = {name:?}\ncount = {count}\nstate = {state:?}\n{keys}\n")
}

fn run_tables(tables: &[String], options: &Options) -> SimulationReport {
    run_simulation(&Scenario::parse(&(LEDGER.to_owned() + &tables.concat())).unwrap(), options).unwrap()
}

fn create_healing_options() -> Options {
    Options { heal_timeout_s: Some(60.0), ..Options::default() }
}

#[test]
fn a_run_depends_on_its_seed_and_not_on_the_thread_count() {
    // Enough nodes are due in one window to run in parallel.
    let tables = [
        write_group("honest", 100, "stored", "rtt_ms = { uniform = [40, 90] }\nuplink_mbit = 10"),
        write_group(
            "liar",
            30,
            "stored",
            "rtt_ms = 40\nbehaviors = [{ kind = 'corrupt' }, { kind = 'stall', rate = 0.5 }]",
        ),
        write_group("newcomer", 3, "empty", "rtt_ms = 40\ndownlink_mbit = 100"),
        "[[event]]\nat_s = 1\naction = 'restart'\ngroup = 'honest'\ncount = 20".to_owned(),
    ];
    let run_report = |seed, thread_count| {
        let scenario = Scenario { seed, ..Scenario::parse(&(LEDGER.to_owned() + &tables.concat())).unwrap() };
        let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count).build().unwrap();
        pool.install(|| run_simulation(&scenario, &Options::default()).unwrap())
    };
    let (first, replay, other) = (run_report(1, 1), run_report(1, 4), run_report(2, 4));
    assert!(first.has_passed(), "{first}");
    assert_eq!(first.trace_hash, replay.trace_hash);
    assert_eq!(serde_json::to_string(&first).unwrap(), serde_json::to_string(&replay).unwrap());
    assert_ne!(first.trace_hash, other.trace_hash);
}

#[test]
fn the_slower_of_the_uplinks_and_the_downlink_bounds_a_rebuild() {
    for (uplink_mbit, downlink_mbit) in [(100.0, 10.0), (0.5, 100.0)] {
        let tables = [
            write_group("honest", 20, "stored", &format!("uplink_mbit = {uplink_mbit}\nrtt_ms = 20")),
            write_group("newcomer", 1, "empty", &format!("downlink_mbit = {downlink_mbit}")),
        ];
        let report = run_tables(&tables, &Options::default());
        let group = &report.summary.groups["newcomer"];
        let limit_s = group.limit_s.unwrap();
        assert!((12.8..13.0).contains(&limit_s), "{report}");
        assert!((12.8..13.0).contains(&group.honest_supply_limit_s.unwrap()), "{report}");
        assert!((limit_s..2.0 * limit_s).contains(&group.ready_s.max), "{report}");
    }
}

#[test]
fn the_bytes_of_a_liar_are_counted_and_it_is_banned() {
    let tables = [
        write_group("honest", 20, "stored", ""),
        write_group("liar", 10, "stored", "behaviors = [{ kind = 'corrupt', requests = ['droplets'] }]"),
        write_group("newcomer", 1, "empty", "downlink_mbit = 100"),
    ];
    let report = run_tables(&tables, &Options::default());
    let counters = &report.profiles["newcomer"].counters;
    assert!(report.has_passed(), "{report}");
    assert!(report.summary.groups["newcomer"].liar_banned_count > 0, "{report}");
    assert!(counters[Counter::LieBytes] > 0.0, "{report}");
    assert!(counters[Counter::ResolvingBytes] >= report.summary.history_bytes as f64, "{report}");
}

#[test]
fn liars_crashes_and_slow_jobs_cause_no_verified_symbol_to_be_fetched_again() {
    let count_resolving_bytes = |faults: &[String], options: &Options| {
        let network = [
            write_group("honest", 30, "stored", "rtt_ms = { uniform = [10, 80] }"),
            write_group("newcomer", 1, "empty", "downlink_mbit = 50"),
        ];
        let report = run_tables(&[&network, faults].concat(), options);
        assert!(report.has_passed(), "{report}");
        report.profiles["newcomer"].counters[Counter::ResolvingBytes]
    };
    let faults = [
        write_group("poisoner", 5, "stored", "behaviors = [{ kind = 'corrupt', rate = 0.1 }]"),
        write_group("colluder", 5, "stored", "behaviors = [{ kind = 'collude', after_progress = 0.4 }]"),
        write_group("withholder", 5, "stored", "behaviors = [{ kind = 'withhold', rate = 0.5 }]"),
        "[[event]]\nat_s = 1\naction = 'kill'\ngroup = 'honest'\ncount = 5\nduration_s = 2".to_owned(),
    ];
    assert_eq!(
        count_resolving_bytes(&faults, &Options { max_job_delay_ms: 20, ..Options::default() }),
        count_resolving_bytes(&[], &Options::default())
    );
}

#[test]
fn an_isolated_joiner_is_ready_only_after_healing() {
    let tables = [
        write_group("honest", 20, "stored", ""),
        write_group("newcomer", 1, "empty", ""),
        "[[event]]\nat_s = 0\naction = 'isolate'\ngroup = 'newcomer'".to_owned(),
    ];
    let report = run_tables(&tables, &create_healing_options());
    assert_eq!(Vec::from_iter(report.summary.never_ready.keys()), ["newcomer.0"]);
    assert!(report.healing.unwrap().stalled_nodes.is_empty());
}

#[test]
fn a_joiner_stalls_if_the_honest_nodes_hold_too_little() {
    let tables = [write_group("honest", 4, "stored", ""), write_group("newcomer", 1, "empty", "")];
    let healing = run_tables(&tables, &create_healing_options()).healing.unwrap();
    assert_eq!(Vec::from_iter(healing.stalled_nodes.keys()), ["newcomer.0"]);
    assert!(!healing.is_recoverable);
}

#[test]
fn readiness_against_the_expectation_is_a_violation() {
    let tables = [
        write_group("honest", 20, "stored", ""),
        write_group("newcomer", 1, "empty", "expect_ready = false"),
    ];
    let violations = run_tables(&tables, &Options::default()).summary.violations;
    assert_eq!(
        Vec::from_iter(violations.iter().map(|violation| violation.finding.kind)),
        [ViolationKind::FalseReady]
    );
}

#[test]
fn a_tick_that_does_not_divide_the_step_is_refused() {
    let scenario = Scenario::parse(&(LEDGER.to_owned() + &write_group("honest", 1, "stored", ""))).unwrap();
    for tick_ms in [0.0, 3.0, 100.0] {
        let error =
            run_simulation(&scenario, &Options { tick_ms: Some(tick_ms), ..Options::default() }).unwrap_err();
        assert_eq!(error.to_string(), format!("--tick-ms {tick_ms} does not divide 50 ms"));
    }
}

#[test]
fn raw_bodies_that_are_offered_and_never_sent_do_not_block_a_rebuild() {
    // Fourteen slices, the liars' included, are too few for droplets to be preferred to raw bodies.
    let behaviors = "behaviors = [{ kind = 'withhold' }, { kind = 'stall', mode = 'busy' }]";
    let tables = [
        write_group("honest", 12, "stored", ""),
        write_group("liar", 2, "stored", behaviors),
        write_group("newcomer", 1, "empty", ""),
    ];
    let text = LEDGER.replace("symbol_count = 64", "symbol_count = 120") + &tables.concat();
    let report = run_simulation(&Scenario::parse(&text).unwrap(), &Options::default()).unwrap();
    assert!(report.has_passed(), "{report}");
}

#[test]
fn random_scenarios_keep_the_invariants_and_recover() {
    (0..8).into_par_iter().chain(REGRESSION_SEEDS).for_each(|seed| {
        if let Err(error) = FuzzCase::generate(seed).run_checks() {
            panic!("seed {seed}: {error:#}");
        }
    });
}

#[test]
fn stalling_liars_stop_no_verified_progress() {
    // In seed 42, one slow refusal set the typical speed. In seed 151, one host's keys passed a hedge to each other.
    // In the others, dripping bodies looked like a slow link.
    (0..8).into_par_iter().chain([42, 142, 151, 302, 507]).for_each(|seed| {
        if let Err(error) = FuzzCase::generate_kind(seed, CaseKind::Stalls).unwrap().run_checks() {
            panic!("seed {seed}: {error:#}");
        }
    });
}

#[test]
fn stallers_that_connect_first_do_not_hold_the_request_window() {
    let stall_modes = ["silence", "truncate", "busy", "drip", "delay"].map(|mode| ("stall", mode));
    stall_modes.into_par_iter().chain([("tip_lie", "inflated")]).for_each(|(kind, mode)| {
        let behaviors = format!("rtt_ms = 2\nbehaviors = [{{ kind = {kind:?}, mode = {mode:?} }}]");
        let tables = [
            write_group("honest", 80, "stored", "rtt_ms = 80\nuplink_mbit = 20"),
            write_group("liar", 40, "stored", &behaviors),
            write_group("newcomer", 1, "empty", "downlink_mbit = 50\nseed_peers = { honest = 1, liars = 2 }"),
        ];
        let report = run_tables(&tables, &Options::default());
        let group = &report.summary.groups["newcomer"];
        assert!(report.has_passed(), "{mode}: {report}");
        assert!(group.ready_s.max < 3.0 * group.limit_s.unwrap(), "{mode}: {report}");
    });
}
