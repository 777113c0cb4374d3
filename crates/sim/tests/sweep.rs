//! The sweep's networks and its command.

use std::collections::BTreeSet;
use std::path::Path;
use std::process::Command;

use cistern_scenario::chain::TrueChain;
use cistern_scenario::plan::sample_plans;
use cistern_scenario::shared::SharedDirectory;
use cistern_scenario::spec::Scenario;
use cistern_sim::sweep::SweepCase;
use serde_json::{Value, json};

#[test]
fn every_network_is_within_the_promise() {
    for seed in 0..40 {
        let scenario = Scenario::parse(&SweepCase::generate(seed).unwrap().scenario_text).unwrap();
        let chain = TrueChain::generate_without_bodies(seed, &scenario.ledger).unwrap();
        let get_address = |_| ([10, 0, 0, 1], 1).into();
        let mut plans =
            sample_plans(&scenario, &chain, get_address, Path::new(""), &SharedDirectory("".into()));
        plans.retain(|plan| plan.group.inbound && !plan.group.is_joiner());
        let dialable_count = plans.len();
        plans.retain(|plan| plan.group.is_honest());
        assert!(3 * plans.len() >= 2 * dialable_count, "seed {seed}");
        let slice_count = plans.iter().map(|plan| plan.slice_id).collect::<BTreeSet<_>>().len() as u32;
        assert!(10 * slice_count >= 6 * chain.get_genesis().coding.min_saved_slices, "seed {seed}");
    }
}

#[test]
fn a_sweep_skips_costly_seeds_and_run_replays_the_others() {
    let cheapest = (0..12)
        .map(|seed| SweepCase::generate(seed).unwrap())
        .min_by(|left, right| left.cost.total_cmp(&right.cost))
        .unwrap();
    let directory = tempfile::tempdir().unwrap();
    let run_command = |arguments: &str| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_cistern-sim"));
        command.args(arguments.split(' ')).arg("--threads=2").current_dir(&directory).output().unwrap().stdout
    };
    let read_report = |name| -> Value {
        serde_json::from_slice(&std::fs::read(directory.path().join(name)).unwrap()).unwrap()
    };

    let scenario_text = run_command(&format!("generate --sweep {}", cheapest.seed));
    std::fs::write(directory.path().join("seed.toml"), scenario_text).unwrap();
    let output = std::thread::scope(|scope| {
        scope.spawn(|| run_command("run seed.toml --report run.json"));
        run_command(&format!("sweep --seeds 0..12 --max-cost {} --report sweep.json", cheapest.cost))
    });
    assert!(String::from_utf8(output).unwrap().contains("1 seeds run, 11 skipped"));
    let result = &read_report("sweep.json")["seeds"][0];
    assert_eq!(result["seed"], json!(cheapest.seed));
    assert!(result["time_ratio"].as_f64().unwrap() >= 1.0, "{result}");

    let report = read_report("run.json");
    assert!(
        report["groups"]
            .as_object()
            .unwrap()
            .values()
            .any(|group| group["ready_s"]["max"] == result["ready_s"])
    );
}
