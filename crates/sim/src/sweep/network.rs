//! Draws a network within the durability promise, with the user's epochs and blocks.

use cistern_scenario::random::{SeededRng, derive_rng};
use rand::RngExt;

use crate::fuzz::{BEHAVIOR_KINDS, choose_value};

/// Two thirds of these have more than 60% of `min_saved_slices` distinct slices, also where ids repeat.
const MIN_DIALABLE_COUNT: usize = 225;
/// An epoch of the default size, in blocks of [`BLOCK_BYTES`].
pub const EPOCH_BYTES: u64 = 135 * BLOCK_BYTES;
pub const BLOCK_BYTES: u64 = 2_000_000;
pub const BLOCK_INTERVAL_S: f64 = 5.0;
/// The downlinks of a greedy group sum to at most this, which bounds the cost of a run.
const MAX_GREEDY_MBIT: f64 = 5000.0;

/// The values of a scenario that are fitted to its network.
#[derive(Clone, Copy)]
pub struct Workload {
    pub joiner_count: usize,
    pub epoch_count: u64,
    pub live_block_bytes: u64,
    pub timeout_s: f64,
}

/// The values of a scenario that are drawn.
pub struct Network {
    pub max_joiner_count: usize,
    pub max_rtt_ms: f64,
    /// The main values, for a line of the sweep's output.
    pub description: String,
    seed: u64,
    tail_bytes: u64,
    /// The `[[group]]` tables of the stored nodes.
    stored_groups: String,
    joiner_keys: String,
    returning_fraction: f64,
    /// The part of history that a returning node lacks.
    behind_fraction: f64,
}

impl Network {
    pub fn draw(seed: u64) -> Self {
        let rng = &mut derive_rng(seed, "sweep", 0);
        let node_count = draw_log_uniform(rng, 200.0, 4000.0) as usize;
        let undialable_fraction = choose_value(rng, &[0.0, 1.0, 1.0]) * rng.random_range(0.0..0.9);
        let undialable_count = ((node_count as f64 * undialable_fraction) as usize)
            .min(node_count.saturating_sub(MIN_DIALABLE_COUNT));
        let dialable_count = node_count - undialable_count;
        let liar_count =
            (dialable_count as f64 * rng.random_range(-0.2..2.0_f64).clamp(0.0, 1.0)) as usize / 3;

        let (median_mbit, sigma) = (draw_log_uniform(rng, 0.5, 50.0), rng.random_range(0.05..2.0));
        let max_rtt_ms = draw_log_uniform(rng, 30.0, 600.0).round();
        let home_keys = format!(
            "uplink_mbit = {{ lognormal = {{ median = {median_mbit:.2}, sigma = {sigma:.2} }}, max = 1000 }}\n\
             rtt_ms = {{ uniform = [10, {max_rtt_ms}] }}"
        );
        let honest_keys =
            format!("{home_keys}\ndownlink_mbit = {}", choose_value(rng, &[50, 100, 100, 1000]));
        let mut stored_groups = write_group("honest", dialable_count - liar_count, "'stored'", &honest_keys);
        stored_groups +=
            &write_group("undialable", undialable_count, "'stored'", &(honest_keys + "\ninbound = false"));
        let (group_count, mut lies) = (rng.random_range(1..=3).min(liar_count), Vec::new());
        for index in 0..group_count {
            let count = (liar_count + index) / group_count;
            let (kinds, keys) = draw_liar_keys(rng, count, &home_keys);
            stored_groups += &write_group(&format!("liar{index}"), count, "'stored'", &keys);
            lies.push(kinds.join("+"));
        }

        let downlink_mbit = draw_log_uniform(rng, 10.0, 10_000.0).round();
        let uplink_mbit = draw_log_uniform(rng, (downlink_mbit / 200.0).max(0.5), downlink_mbit);
        let memory_mib = choose_value(rng, &[384, 512, 1024, 1024, 2048, 4096]);
        Self {
            max_joiner_count: draw_log_uniform(rng, 1.0, 101.0) as usize,
            max_rtt_ms,
            description: format!(
                "link {downlink_mbit}/{uplink_mbit:.1}, {memory_mib} MiB; {node_count} nodes, {undialable_count} undialable, \
                 uplink {median_mbit:.1} sigma {sigma:.1}, rtt {max_rtt_ms}; {liar_count} liars {}",
                lies.join(" ")
            ),
            seed,
            tail_bytes: choose_value(rng, &[0, 1]) * rng.random_range(0..EPOCH_BYTES - 5 * BLOCK_BYTES),
            stored_groups,
            joiner_keys: format!(
                "start_s = {{ uniform = [0, 1] }}\nuplink_mbit = {uplink_mbit:.1}\ndownlink_mbit = {downlink_mbit}\n\
                 rtt_ms = 10\nmemory_limit = '{memory_mib} MiB'\ninbound = {}",
                !rng.random_bool(undialable_fraction)
            ),
            returning_fraction: choose_value(rng, &[0.0, 0.0, 0.25, 0.75]),
            behind_fraction: rng.random_range(0.6..0.95),
        }
    }

    /// The stored nodes come first, so their links do not depend on `workload`.
    pub fn write_scenario(&self, workload: Workload) -> String {
        let Workload { joiner_count, epoch_count, live_block_bytes, timeout_s } = workload;
        let Self { seed, tail_bytes, stored_groups, joiner_keys, .. } = self;
        let (history_bytes, block_interval_ms) = (epoch_count * EPOCH_BYTES, BLOCK_INTERVAL_S * 1000.0);
        let returning_count = (joiner_count as f64 * self.returning_fraction) as usize;
        let behind =
            format!("{{ behind = {} }}", (history_bytes as f64 * self.behind_fraction) as u64 + tail_bytes);
        format!(
            "seed = {seed}\ntimeout_s = {timeout_s:.0}\n\n[ledger]\nhistory_bytes = {history_bytes}\n\
             tail_bytes = {tail_bytes}\nblock_bytes = {BLOCK_BYTES}\nlive_block_bytes = {live_block_bytes}\n\
             block_interval_ms = {block_interval_ms}\n{stored_groups}{}{}",
            write_group("newcomer", joiner_count - returning_count, "'empty'", joiner_keys),
            write_group("returning", returning_count, &behind, joiner_keys)
        )
    }
}

/// Returns the kinds of a lying group's behaviors, and its keys. Half of the groups have unlimited uplinks.
fn draw_liar_keys(rng: &mut SeededRng, count: usize, home_keys: &str) -> (Vec<&'static str>, String) {
    let mut kinds: Vec<_> =
        (0..rng.random_range(1..=2)).map(|_| choose_value(rng, &BEHAVIOR_KINDS)).collect();
    // Only a ban triggers a new identity.
    if kinds.contains(&"reidentify") {
        kinds = vec!["corrupt", "reidentify"];
    }
    kinds.dedup();
    let draw_behavior = |kind| {
        let rate = choose_value(rng, &[1.0, 1.0, 0.5, 0.1]);
        let triggers =
            ["", "", "", ", after_s = { uniform = [0, 60] }", ", after_progress = { uniform = [0, 1] }"];
        format!("{{ kind = '{kind}', rate = {rate:.1}{} }}", choose_value(rng, &triggers))
    };
    let behaviors: Vec<String> = kinds.iter().map(draw_behavior).collect();
    let mut keys =
        format!("{}\nbehaviors = [{}]", choose_value(rng, &[home_keys, "rtt_ms = 10"]), behaviors.join(", "));
    if kinds.contains(&"greedy") {
        let downlink_mbit = (MAX_GREEDY_MBIT / count as f64).min(choose_value(rng, &[20.0, 50.0]));
        keys += &format!("\ndownlink_mbit = {downlink_mbit:.1}");
    }
    (kinds, keys)
}

fn write_group(name: &str, count: usize, state: &str, keys: &str) -> String {
    if count == 0 {
        String::new()
    } else {
        format!("\n[[group]]\nname = '{name}'\ncount = {count}\nstate = {state}\n{keys}\n")
    }
}

fn draw_log_uniform(rng: &mut SeededRng, min: f64, max: f64) -> f64 {
    min * (max / min).powf(rng.random())
}
