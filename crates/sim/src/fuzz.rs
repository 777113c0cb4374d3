//! Small random scenarios with every kind of fault and liar, and with audits, repair, churn and slice joins.

use std::fmt::Write;
use std::panic::{AssertUnwindSafe, catch_unwind};

use anyhow::{Result, anyhow, bail};
use cistern_scenario::random::{SeededRng, derive_rng};
use cistern_scenario::spec::Scenario;
use rand::RngExt;
use rand::seq::IndexedRandom;

use crate::report::SimulationReport;
use crate::simulation::run_simulation;
use crate::stall_fuzz::generate_stall_case;
use crate::world::Options;

const HEAL_TIMEOUT_S: f64 = 300.0;
/// The slowest link carries this and the tail in under half of `HEAL_TIMEOUT_S`.
const MAX_HISTORY_KB: u64 = 45_000;
pub(crate) const BEHAVIOR_KINDS: [&str; 10] = [
    "corrupt",
    "collude",
    "mislabel",
    "duplicate",
    "stall",
    "withhold",
    "tip_lie",
    "peer_lie",
    "greedy",
    "reidentify",
];
const CERTIFICATE_LIE: &str = "{ kind = \"certificate_lie\" }";
const ACTIONS: [&str; 8] = ["kill", "restart", "pause", "wipe", "damage", "throttle", "isolate", "partition"];

/// A lying host needs this many keys to send all shards of a forged bundle.
const MANY_KEY_COUNT: usize = 80;

/// The cases that each seed can have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum CaseKind {
    /// Every kind of fault and liar
    Faults,
    /// The same with a lying host that is greedy or has 80 keys, for the seeds that draw one
    LyingHost,
    /// No faults, liars that stall, and a check of verified progress
    Stalls,
}

/// A generated run.
pub struct FuzzCase {
    /// The scenario file.
    pub scenario_text: String,
    /// The settings that are not in that file.
    pub options: Options,
}

impl FuzzCase {
    /// Generates the [`CaseKind::Faults`] case of `seed`.
    pub fn generate(seed: u64) -> Self {
        Self::generate_faults(seed, true)
    }

    /// Returns `None` if `seed` has no case of `kind`.
    pub fn generate_kind(seed: u64, kind: CaseKind) -> Option<Self> {
        match kind {
            CaseKind::Faults => Some(Self::generate(seed)),
            CaseKind::LyingHost => Some(Self::generate_faults(seed, false)).filter(|case| {
                case.iter_lines_without_links().ne(Self::generate(seed).iter_lines_without_links())
            }),
            CaseKind::Stalls => Some(generate_stall_case(seed)),
        }
    }

    fn iter_lines_without_links(&self) -> impl Iterator<Item = &str> {
        self.scenario_text.lines().filter(|line| !line.contains("link_mbit"))
    }

    fn generate_faults(seed: u64, is_host_limited: bool) -> Self {
        let mut generator = Generator {
            rng: derive_rng(seed, "fuzz", 0),
            text: String::new(),
            groups: Vec::new(),
            is_host_limited,
        };
        let options = Options {
            disk_error_rate: generator.choose(&[0.0, 0.0, 0.002, 0.05]),
            max_job_delay_ms: generator.choose(&[0, 0, 20, 300]),
            heal_timeout_s: Some(HEAL_TIMEOUT_S),
            ..Options::default()
        };
        generator.write_scenario(seed).expect("a String accepts every write");
        Self { scenario_text: generator.text, options }
    }

    /// Runs the case. It fails on a panic, a violation, or a node that does not catch up after healing.
    pub fn run_checks(&self) -> Result<SimulationReport> {
        let scenario = Scenario::parse(&self.scenario_text)?;
        let report = catch_unwind(AssertUnwindSafe(|| run_simulation(&scenario, &self.options)))
            .map_err(|_| anyhow!("the run panicked"))??;
        if let Some(violation) = report.summary.violations.first() {
            bail!("{:?}: {violation}", violation.finding.kind);
        }
        if let Some((name, reason)) = report.find_stalled_node() {
            bail!("stalled after healing: {name}: {reason}");
        }
        Ok(report)
    }
}

pub(crate) fn choose_value<T: Copy>(rng: &mut SeededRng, values: &[T]) -> T {
    *values.choose(rng).expect("`values` is not empty")
}

struct Generator {
    rng: SeededRng,
    text: String,
    /// The name and size of each honest group.
    groups: Vec<(&'static str, usize)>,
    /// Whether the lying host is never greedy, and never has `MANY_KEY_COUNT` keys.
    is_host_limited: bool,
}

impl Generator {
    fn choose<T: Copy>(&mut self, values: &[T]) -> T {
        choose_value(&mut self.rng, values)
    }

    fn write_scenario(&mut self, seed: u64) -> std::fmt::Result {
        let duration_s = self.choose(&[10, 10, 25, 25, 50, 150]);
        writeln!(self.text, "seed = {seed}\ntimeout_s = {duration_s}\nduration_s = {duration_s}")?;
        let honest_count = self.write_ledger()?;
        if derive_rng(seed, "certificates", 0).random_bool(0.5) {
            writeln!(self.text, "certificate_interval = 1")?;
        }
        let has_shared_slices = self.write_manifest_keys(honest_count)?;
        self.write_group("honest", honest_count, "\"stored\"")?;
        if self.rng.random_bool(0.4) {
            let count = self.rng.random_range(1..=honest_count / 2);
            self.write_group("hidden", count, "\"stored\"")?;
            writeln!(self.text, "inbound = false")?;
        }
        for (name, state) in [("newcomer", "\"empty\""), ("returning", "{ behind = \"1 MB\" }")] {
            let count = self.rng.random_range(1..=2);
            self.write_group(name, count, state)?;
            self.write_joiner_keys(duration_s)?;
        }
        for name in ["first-liar", "second-liar"].into_iter().take(self.rng.random_range(0..=2)) {
            let count = self.rng.random_range(1..=honest_count / 4);
            self.write_group(name, count, "\"stored\"")?;
            self.groups.pop();
            self.write_behaviors(duration_s, None)?;
        }
        if has_shared_slices {
            let count = self.rng.random_range(1..=3);
            self.write_group("copier", count, "\"empty\"")?;
            writeln!(self.text, "start_s = {{ uniform = [0, {duration_s}] }}\njoin = \"slice\"")?;
        }
        (0..self.rng.random_range(0..=8)).try_for_each(|_| self.write_event(duration_s))?;
        if self.rng.random_bool(0.3) {
            writeln!(
                self.text,
                "\n[reads]\ngroup = \"honest\"\nrate_per_s = 2\nzipf_exponent = 1\ndeadline_s = 20"
            )?;
        }
        if self.rng.random_bool(0.4) {
            self.write_churn(duration_s)?;
        }
        if self.rng.random_bool(0.2) {
            self.write_shared_host(honest_count, duration_s)?;
        }
        if self.rng.random_bool(0.2) {
            self.write_reinstalls(honest_count, duration_s)?;
        }
        if self.rng.random_bool(0.25) {
            self.write_group("forger", honest_count / 4, "\"stored\"")?;
            writeln!(self.text, "behaviors = [{CERTIFICATE_LIE}]")?;
        }
        if self.rng.random_bool(0.25) {
            let has_many_keys = !self.is_host_limited && derive_rng(seed, "host keys", 0).random_bool(0.05);
            let key_count = if has_many_keys { MANY_KEY_COUNT } else { honest_count + 1 };
            self.write_group("lying-host", key_count, "\"stored\"")?;
            writeln!(self.text, "shared_address = true")?;
            self.write_behaviors(duration_s, Some(CERTIFICATE_LIE))?;
        }
        Ok(())
    }

    /// One host runs as many nodes as all independent ones, and leaves.
    fn write_shared_host(&mut self, identity_count: usize, duration_s: u32) -> std::fmt::Result {
        self.write_group("identity", identity_count, "\"stored\"")?;
        let at_s = self.rng.random_range(0..duration_s);
        writeln!(
            self.text,
            "shared_address = true\n\n[[event]]\naction = \"kill\"\ngroup = \"identity\"\nat_s = {at_s}"
        )
    }

    /// Wipes one node at a time, evenly over the run.
    fn write_reinstalls(&mut self, count: usize, duration_s: u32) -> std::fmt::Result {
        (0..count).try_for_each(|index| {
            let at_s = f64::from(duration_s) * index as f64 / count as f64;
            writeln!(
                self.text,
                "\n[[event]]\naction = \"wipe\"\ngroup = \"honest\"\ncount = 1\nat_s = {at_s:.2}"
            )
        })
    }

    /// Returns a number of honest nodes that holds the history.
    fn write_ledger(&mut self) -> Result<usize, std::fmt::Error> {
        let symbol_count: usize = self.choose(&[16, 32, 64, 128]);
        let min_slice_count = symbol_count / 8 + 3;
        let honest_count = min_slice_count + self.rng.random_range(0..=12);
        // The largest epochs exceed the decode budget of the lowest memory limit.
        let epoch_kb = self.choose(&[512, 512, 2048, 2048, 6000, 14_000]);
        let history_kb = (self.choose(&[0, 2, 3, 6, 24]) * epoch_kb).min(MAX_HISTORY_KB);
        let tail_kb = self.choose(&[0, 100, (3 * epoch_kb).min(MAX_HISTORY_KB / 3)]);
        let block_bytes = self.choose(&[
            "\"40 KB\"",
            "{ uniform = [\"0 B\", \"8 KB\"] }",
            "{ mix = [[0.3, \"0 B\"], [0.6, \"20 KB\"], [0.1, \"450 KB\"]] }",
        ]);
        let live_block_bytes = self.choose(&["\"0 B\"", "\"5 KB\"", "{ uniform = [\"0 B\", \"120 KB\"] }"]);
        let block_interval_ms = self.choose(&[500, 1000, 5000]);
        let min_saved_slices = self.choose(&[min_slice_count, honest_count - 1, 100]).max(min_slice_count);
        writeln!(
            self.text,
            "\n[ledger]\nhistory_bytes = \"{history_kb} KB\"\ntail_bytes = \"{tail_kb} KB\"\nepoch_bytes = \"{epoch_kb} KB\"\n\
             block_bytes = {block_bytes}\nlive_block_bytes = {live_block_bytes}\nblock_interval_ms = {block_interval_ms}\n\
             symbol_count = {symbol_count}\nmin_saved_slices = {min_saved_slices}"
        )?;
        Ok(honest_count)
    }

    /// Returns whether most slice ids have a holder, so that a slice join copies and does not rebuild.
    fn write_manifest_keys(&mut self, honest_count: usize) -> Result<bool, std::fmt::Error> {
        let has_manifests = self.rng.random_bool(0.4);
        let has_shared_slices = has_manifests && self.rng.random_bool(0.7);
        writeln!(self.text, "manifests = {has_manifests}")?;
        if has_shared_slices {
            writeln!(self.text, "slice_count = {}", honest_count + self.rng.random_range(0..=3))?;
        }
        Ok(has_shared_slices)
    }

    /// Most networks here are below the alarm threshold, so their audits cause repairs.
    fn write_churn(&mut self, duration_s: u32) -> std::fmt::Result {
        let (leave_fraction, join_fraction) = self.choose(&[(0.0, 0.0), (0.0, 0.0), (0.1, 0.0), (0.1, 0.1)]);
        let (join, audit_interval_s) = (self.choose(&["rebuild", "slice"]), self.choose(&[5, 30]));
        writeln!(
            self.text,
            "\n[churn]\nday_s = {}\nleave_fraction = {leave_fraction:.1}\njoin_fraction = {join_fraction:.1}\n\
             join = \"{join}\"\naudit_interval_s = {audit_interval_s}",
            duration_s / 3
        )
    }

    fn write_group(&mut self, name: &'static str, count: usize, state: &str) -> std::fmt::Result {
        self.groups.push((name, count));
        writeln!(self.text, "\n[[group]]\nname = \"{name}\"\ncount = {count}\nstate = {state}")?;
        let rtt_ms = self.choose(&["0", "20", "{ uniform = [5, 300] }"]);
        writeln!(self.text, "rtt_ms = {rtt_ms}")?;
        for key in ["uplink_mbit", "downlink_mbit"] {
            // Greedy keys also download from each other, so with unlimited links the run would hardly advance.
            let default_rate = (name == "lying-host" && !self.is_host_limited).then_some("100");
            if let Some(rate) = self.choose(&[default_rate, Some("100"), Some("{ uniform = [4, 30] }")]) {
                writeln!(self.text, "{key} = {rate}")?;
            }
        }
        Ok(())
    }

    fn write_joiner_keys(&mut self, duration_s: u32) -> std::fmt::Result {
        let (inbound, clock_offset_s) = (self.rng.random_bool(0.7), self.choose(&[0, 0, 0, -600, 600]));
        let join = self.choose(&["rebuild", "rebuild", "slice"]);
        let memory_limit = self.choose(&["1 GiB", "64 MiB"]);
        writeln!(
            self.text,
            "start_s = {{ uniform = [0, {}] }}\ninbound = {inbound}\nclock_offset_s = {clock_offset_s}\n\
             join = \"{join}\"\nmemory_limit = \"{memory_limit}\"",
            duration_s / 2
        )
    }

    fn write_behaviors(&mut self, duration_s: u32, fixed_behavior: Option<&str>) -> std::fmt::Result {
        let behaviors: Vec<String> = (0..self.rng.random_range(1..=3))
            .map(|_| {
                let (kind, rate) = (self.choose(&BEHAVIOR_KINDS), self.choose(&[1.0, 1.0, 0.5, 0.1]));
                let is_limited = self.is_host_limited && fixed_behavior.is_some();
                let kind = if kind == "greedy" && is_limited { "withhold" } else { kind };
                let option = match self.rng.random_range(0..6) {
                    0 => format!(", after_s = {{ uniform = [0, {duration_s}] }}"),
                    1 => ", after_bytes = \"50 KB\"".to_owned(),
                    2 => ", requests = [\"headers\", \"blocks\", \"droplets\", \"audits\", \"peers\"]"
                        .to_owned(),
                    _ => String::new(),
                };
                format!("{{ kind = \"{kind}\", rate = {rate:.1}{option} }}")
            })
            .chain(fixed_behavior.map(str::to_owned))
            .collect();
        writeln!(self.text, "behaviors = [{}]", behaviors.join(", "))
    }

    fn write_event(&mut self, duration_s: u32) -> std::fmt::Result {
        let (group, group_count) = self.groups[self.rng.random_range(..self.groups.len())];
        let action = self.choose(&ACTIONS);
        // Most runs must stay recoverable, or they would not test progress.
        let max_count =
            if matches!(action, "wipe" | "damage") { group_count.div_ceil(6) } else { group_count };
        let count = self.rng.random_range(1..=max_count);
        let select = self.choose(&["random", "oldest", "fastest", "rarest_symbol"]);
        writeln!(
            self.text,
            "\n[[event]]\naction = \"{action}\"\ngroup = \"{group}\"\ncount = {count}\nselect = \"{select}\""
        )?;
        if self.rng.random_bool(0.3) {
            writeln!(self.text, "at_progress = {:.2}", self.rng.random_range(0.0..1.0))?;
        } else {
            writeln!(self.text, "at_s = {:.2}", self.rng.random_range(0.0..f64::from(duration_s)))?;
        }
        let fault_s = self.choose(&[0.2, 3.0, 15.0, 1000.0]);
        writeln!(self.text, "duration_s = {fault_s:.1}")
    }
}
