//! 2 MB blocks every 5 s over home uplinks, while a third of the peers lie.

use cistern_scenario::spec::Scenario;
use cistern_sim::report::SimulationReport;
use cistern_sim::{Counter, Options, run_simulation};

const SILENT_RELAY: &str = include_str!("../../../scenarios/silent-relay.toml");
const SILENCE: &str = r#"{ kind = "stall", mode = "silence" }"#;

fn run_relay(behaviors: &str) -> SimulationReport {
    assert!(SILENT_RELAY.contains(SILENCE));
    let scenario = Scenario::parse(&SILENT_RELAY.replace(SILENCE, behaviors)).unwrap();
    let report = run_simulation(&scenario, &Options { tick_ms: Some(5.0), ..Options::default() }).unwrap();
    let profile = &report.profiles["honest"];
    assert!(report.has_passed(), "{report}");
    assert!(profile.tip_lag_blocks.unwrap().p99 <= 3.0, "{report}");
    let [downloaded_bytes, body_bytes, duplicate_bytes, lie_bytes] =
        [Counter::DownloadedBytes, Counter::BodyBytes, Counter::DuplicateBytes, Counter::LieBytes]
            .map(|counter| profile.counters[counter]);
    assert!(downloaded_bytes < 1.05 * (body_bytes - duplicate_bytes - lie_bytes), "{report}");
    report
}

#[test]
fn silent_peers_do_not_delay_new_blocks() {
    run_relay(SILENCE);
}

#[test]
fn dripping_peers_do_not_delay_new_blocks() {
    run_relay(r#"{ kind = "stall", mode = "drip" }"#);
}

#[test]
fn false_offers_do_not_delay_new_blocks() {
    run_relay(r#"{ kind = "withhold", mode = "false_holdings" }"#);
}

#[test]
fn false_pieces_ban_only_their_senders() {
    let report = run_relay(r#"{ kind = "corrupt", rate = 0.2 }, { kind = "reidentify" }"#);
    let group = &report.summary.groups["honest"];
    assert!(group.liar_banned_count > 0 && group.honest_banned_count == 0, "{report}");
}

#[test]
fn false_raw_offers_do_not_keep_a_returning_node_from_droplets() {
    let scenario = Scenario::parse(include_str!("../../../scenarios/false-raw-offer.toml")).unwrap();
    let report = run_simulation(&scenario, &Options { tick_ms: Some(5.0), ..Options::default() }).unwrap();
    assert!(report.has_passed() && report.summary.groups["returning"].ready_s.max < 12.0, "{report}");
}
