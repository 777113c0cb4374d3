//! Random scenarios without faults, in which nearby liars drip, pass hedges to each other and rotate their keys.

use cistern_scenario::random::{SeededRng, derive_rng};
use rand::RngExt;

use crate::fuzz::{FuzzCase, choose_value};
use crate::world::Options;

const DURATION_S: u32 = 60;
/// Half of the time after which a node reports a block as unavailable.
const PROGRESS_TIMEOUT_S: f64 = 30.0;
/// Liars that supply true data slowly pass the progress check, so all nodes must also catch up within this time.
const HEAL_TIMEOUT_S: f64 = 120.0;
const STALL_MODES: [&str; 6] =
    ["tail_drip", "tail_drip", "await_cancel", "await_cancel", "slow_drip", "steady_drip"];
const REQUEST_FILTERS: [&str; 5] = [
    r#""headers""#,
    r#""blocks""#,
    r#""droplets""#,
    r#""blocks", "droplets", "audits""#,
    r#""headers", "blocks", "droplets", "audits""#,
];

pub(crate) fn generate_stall_case(seed: u64) -> FuzzCase {
    let rng = &mut derive_rng(seed, "stall fuzz", 0);
    let symbol_count: usize = choose_value(rng, &[16, 32, 64]);
    let honest_count = symbol_count / 8 + rng.random_range(4..=8);
    let mut scenario_text = format!(
        "seed = {seed}\ntimeout_s = {DURATION_S}\nduration_s = {DURATION_S}\n{}",
        format_ledger(rng, symbol_count)
    );
    for (name, count, state) in [("honest", honest_count, "stored"), ("newcomer", 1, "empty")] {
        let rtt_ms = choose_value(rng, &["40", "{ uniform = [20, 200] }"]);
        scenario_text += &format!(
            "\n[[group]]\nname = {name:?}\ncount = {count}\nstate = {state:?}\nrtt_ms = {rtt_ms}\n\
             uplink_mbit = {{ uniform = [4, 30] }}\ndownlink_mbit = 50\n"
        );
    }
    scenario_text += "start_s = { uniform = [0, 20] }\nseed_peers = { honest = 1, liars = 2 }\n";
    let (key_count, subnet_count) =
        (choose_value(rng, &[2, 3, 6, 12]), rng.random_range(0..honest_count / 2));
    scenario_text += &(format_liars(rng, "lying-host", key_count) + "shared_address = true\n");
    if subnet_count > 0 {
        scenario_text += &format_liars(rng, "liar", subnet_count);
    }
    let options = Options {
        progress_timeout_s: Some(PROGRESS_TIMEOUT_S),
        heal_timeout_s: Some(HEAL_TIMEOUT_S),
        ..Options::default()
    };
    FuzzCase { scenario_text, options }
}

fn format_ledger(rng: &mut SeededRng, symbol_count: usize) -> String {
    let epoch_kb = choose_value(rng, &[2048, 6000]);
    let (history_kb, tail_kb) = (choose_value(rng, &[2, 4]) * epoch_kb, choose_value(rng, &[0, 1500]));
    let (live_block_kb, block_interval_ms) = choose_value(rng, &[(5, 1000), (40, 2000), (200, 5000)]);
    format!(
        "\n[ledger]\nhistory_bytes = \"{history_kb} KB\"\ntail_bytes = \"{tail_kb} KB\"\nepoch_bytes = \"{epoch_kb} KB\"\n\
         block_bytes = \"40 KB\"\nlive_block_bytes = \"{live_block_kb} KB\"\nblock_interval_ms = {block_interval_ms}\n\
         symbol_count = {symbol_count}\nmin_saved_slices = {}\nmanifests = {}\n",
        symbol_count / 8 + 3,
        rng.random_bool(0.4)
    )
}

/// The liars are closer and faster than every honest peer, and may first earn trust with true responses.
fn format_liars(rng: &mut SeededRng, name: &str, count: usize) -> String {
    let (mode, requests) = (choose_value(rng, &STALL_MODES), choose_value(rng, &REQUEST_FILTERS));
    let trigger = choose_value(rng, &["", ", after_s = 15", ", after_s = 15", r#", after_bytes = "50 KB""#]);
    let rotation = choose_value(rng, &["", "", r#", { kind = "rotate_keys", after_s = 15 }"#]);
    format!(
        "\n[[group]]\nname = {name:?}\ncount = {count}\nstate = \"stored\"\n\
         behaviors = [{{ kind = \"stall\", mode = {mode:?}, requests = [{requests}]{trigger} }}{rotation}]\n"
    )
}
