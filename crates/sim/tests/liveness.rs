//! A rebuild that honest peers can supply ends soon, whatever an overload or the other peers did before.

use cistern_scenario::spec::Scenario;
use cistern_sim::{Counter, Options, run_simulation};
use rayon::prelude::*;

/// Two epochs of 256 KiB droplets, which 11 slices can supply and about 15 can peel. The link needs 2.7 s.
const LEDGER_AND_NEWCOMER: &str = r#"
timeout_s = 400

[ledger]
history_bytes = "70 MB"
epoch_bytes = "32 MiB"
block_bytes = "200 KB"
live_block_bytes = "1 KB"
block_interval_ms = 5000
symbol_count = 128
min_saved_slices = 24

[[group]]
name = "newcomer"
count = 1
state = "empty"
downlink_mbit = 200
memory_limit = "112 MiB"
"#;

fn write_peers(name: &str, count: usize, uplink_mbit: f64) -> String {
    format!(
        "[[group]]\nname = {name:?}\ncount = {count}\nstate = 'stored'\nrtt_ms = 60\nuplink_mbit = {uplink_mbit}\n"
    )
}

fn write_stallers(count: usize, keys: &str) -> String {
    format!(
        "[[group]]\nname = 'staller'\ncount = {count}\nstate = 'stored'\nbehaviors = [{{ kind = 'stall', {keys} }}]\n"
    )
}

fn write_throttle(group: &str, rate_mbit: f64, duration_s: u32) -> String {
    format!(
        "[[event]]\nat_s = 0\naction = 'throttle'\ngroup = {group:?}\nrate_mbit = {rate_mbit}\nduration_s = {duration_s}\n"
    )
}

fn assert_ready_within(tables: &[String], max_ready_s: f64) {
    assert_seeds_ready_within(3, tables, max_ready_s);
}

fn assert_seeds_ready_within(seed_count: u64, tables: &[String], max_ready_s: f64) {
    let text = LEDGER_AND_NEWCOMER.to_owned() + &tables.concat();
    (1..=seed_count).into_par_iter().for_each(|seed| {
        let scenario = Scenario { seed, ..Scenario::parse(&text).unwrap() };
        let report = run_simulation(&scenario, &Options::default()).unwrap();
        assert!(report.has_passed(), "{report}");
        assert!(report.summary.groups["newcomer"].ready_s.max < max_ready_s, "{report}");
        assert_eq!(report.profiles["newcomer"].counters[Counter::UnavailableBlockCount], 0.0, "{report}");
    });
}

#[test]
fn peers_that_were_overloaded_replace_dripping_ones() {
    let tables = [
        write_peers("honest", 30, 20.0),
        write_stallers(15, "mode = 'drip'"),
        write_throttle("honest", 0.07, 60),
    ];
    assert_seeds_ready_within(80, &tables, 60.0 + 15.0);
}

#[test]
fn deadlines_from_a_local_overload_do_not_protect_silent_peers() {
    let tables = [
        write_peers("honest", 30, 20.0),
        write_stallers(15, "mode = 'silence', after_s = 40"),
        write_throttle("newcomer", 1.0, 60),
    ];
    assert_ready_within(&tables, 60.0 + 15.0);
}

#[test]
fn dripping_peers_that_peeling_needs_are_bypassed() {
    assert_ready_within(&[write_peers("honest", 12, 20.0), write_stallers(3, "mode = 'drip'")], 20.0);
}

#[test]
fn the_solver_does_without_slow_honest_peers() {
    // One of these needs 50 s for its droplets of an epoch.
    assert_ready_within(&[write_peers("honest", 12, 20.0), write_peers("slow", 2, 0.5)], 20.0);
}

#[test]
fn false_certificate_claims_cost_one_waiting_budget() {
    for mode in ["raw_claims", "one_shard", "forged_bundle"] {
        let behaviors = format!("behaviors = [{{ kind = 'certificate_lie', mode = {mode:?} }}]\n");
        let host = write_peers("host", 100, 20.0) + "shared_address = true\n" + &behaviors;
        assert_ready_within(&[write_peers("honest", 30, 20.0), host], 10.0 + 10.0);
        let subnets = write_peers("forger", 20, 20.0) + &behaviors;
        assert_ready_within(&[write_peers("honest", 30, 20.0), subnets], 25.0 + 10.0);
    }
}

#[test]
fn peers_that_supply_one_true_droplet_every_few_seconds_are_bypassed() {
    for (honest_count, staller_count) in [(12, 6), (30, 15)] {
        let tables = [
            write_peers("honest", honest_count, 20.0),
            write_stallers(staller_count, "mode = 'steady_drip'"),
        ];
        assert_ready_within(&tables, 20.0);
    }
}

#[test]
fn pause_of_a_joiner_makes_no_block_unavailable() {
    let pause = "[[event]]\nat_s = 1\naction = 'pause'\ngroup = 'newcomer'\nduration_s = 70\n";
    assert_ready_within(&[write_peers("honest", 30, 20.0), pause.to_owned()], 70.0 + 30.0);
}

/// Returns the share of its download that resolves a symbol in the first 30 minutes of a rebuild.
fn measure_resolving_share(downlink_mbit: f64, seed_offset: u64) -> f64 {
    let text = LEDGER_AND_NEWCOMER
        .replace("downlink_mbit = 200", &format!("downlink_mbit = {downlink_mbit}"))
        + &write_peers("honest", 30, 20.0);
    let scenario = Scenario::parse(&text).unwrap();
    let scenario = Scenario { timeout_s: 1800.0, seed: scenario.seed + seed_offset, ..scenario };
    let report = run_simulation(&scenario, &Options { tick_ms: Some(25.0), ..Options::default() }).unwrap();
    let counters = &report.profiles["newcomer"].counters;
    assert_eq!(counters[Counter::UnavailableBlockCount], 0.0, "{report}");
    counters[Counter::ResolvingBytes] / counters[Counter::DownloadedBytes]
}

#[test]
fn rebuild_at_128_kbit_s_verifies_half_of_its_download() {
    let share = measure_resolving_share(0.128, 0);
    assert!(share > 0.5, "{share}");
}

#[test]
#[should_panic(expected = "known issue: slow_link_wastes_downloads")]
fn rebuild_at_64_kbit_s_verifies_a_quarter_of_its_download() {
    // Some seeds reach that share by chance.
    for seed_offset in 0..8 {
        let share = measure_resolving_share(0.064, seed_offset);
        assert!(
            share > 0.25,
            "known issue: slow_link_wastes_downloads: {share} at seed_offset {seed_offset}"
        );
    }
}
