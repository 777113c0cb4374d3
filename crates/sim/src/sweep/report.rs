//! The results of a sweep, as JSON and as text.

use std::fmt::{self, Display, Formatter};
use std::time::Instant;

use anyhow::{Context, Result};
use cistern_scenario::checks::Violation;
use cistern_scenario::report::{GroupReport, Percentiles};
use cistern_scenario::spec::Scenario;
use serde::Serialize;

use super::SweepCase;
use crate::{Options, run_simulation};

const LISTED_SEED_COUNT: usize = 10;

/// The figures of one seed. Times are those of the joiner that is furthest from its limit.
#[derive(Clone, Debug, Serialize)]
pub struct SeedResult {
    /// The seed.
    pub seed: u64,
    /// `ready_s` over `limit_s`.
    pub time_ratio: f64,
    /// The timeout if the joiner was never ready.
    pub ready_s: f64,
    /// The limit of the joiner's group.
    pub limit_s: f64,
    /// `ready_s`, scaled to 14 TB; `None` after a timeout.
    pub hours_for_14_tb: Option<f64>,
    /// The largest median of a group; `None` if no joiner was ready.
    pub download_ratio: Option<f64>,
    /// The number of joiners that timed out.
    pub never_ready_count: usize,
    /// The first violation of each kind for each node.
    pub violations: Vec<Violation>,
    /// See [`SweepCase::cost`].
    pub cost: f64,
    /// The real time of the simulation.
    pub wall_s: f64,
    /// See [`SweepCase::description`].
    pub description: String,
}

impl SeedResult {
    /// Simulates `case`.
    pub fn measure(case: &SweepCase, options: &Options) -> Result<Self> {
        let start_time = Instant::now();
        let report = run_simulation(&Scenario::parse(&case.scenario_text)?, options)?.summary;
        let groups = report.groups.values().filter(|group| group.is_joiner);
        let get_ratio = |group: &GroupReport| group.ready_s.max / group.limit_s.unwrap_or(f64::INFINITY);
        let worst = groups
            .clone()
            .max_by(|left, right| get_ratio(left).total_cmp(&get_ratio(right)))
            .context("the scenario has no joiner")?;
        Ok(Self {
            seed: case.seed,
            time_ratio: get_ratio(worst),
            ready_s: worst.ready_s.max,
            limit_s: worst.limit_s.context("the network cannot supply its joiners")?,
            hours_for_14_tb: worst.hours_for_14_tb,
            download_ratio: groups.filter_map(|group| Some(group.download_ratio?.p50)).reduce(f64::max),
            never_ready_count: report.never_ready.len(),
            violations: report.violations,
            cost: case.cost,
            wall_s: start_time.elapsed().as_secs_f64(),
            description: case.description.clone(),
        })
    }
}

impl Display for SeedResult {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let Self { seed, time_ratio, ready_s, limit_s, cost, wall_s, description, .. } = self;
        write!(formatter, "seed {seed}: {time_ratio:.3}x ({ready_s:.1} / {limit_s:.1} s)")?;
        if let Some(hours) = self.hours_for_14_tb {
            write!(formatter, ", {hours:.0} h for 14 TB")?;
        }
        if let Some(ratio) = self.download_ratio {
            write!(formatter, ", download {ratio:.3}")?;
        }
        if self.never_ready_count > 0 {
            write!(formatter, ", {} TIMED OUT", self.never_ready_count)?;
        }
        if let Some(violation) = self.violations.first() {
            write!(formatter, ", {} VIOLATIONS ({violation})", self.violations.len())?;
        }
        write!(formatter, " | cost {cost:.0}, wall {wall_s:.0} s | {description}")
    }
}

/// The results of all seeds.
#[derive(Clone, Debug, Serialize)]
pub struct SweepReport {
    /// A seed that timed out counts with its timeout.
    pub time_ratio: Option<Percentiles>,
    /// Over the seeds in which a joiner was ready.
    pub download_ratio: Option<Percentiles>,
    /// The seeds with a violation.
    pub violation_seeds: Vec<u64>,
    /// The seeds with a joiner that was never ready.
    pub timeout_seeds: Vec<u64>,
    /// The seeds above `--max-cost`, which count in no figure.
    pub skipped_seeds: Vec<u64>,
    /// The worst `time_ratio` first.
    pub seeds: Vec<SeedResult>,
}

impl SweepReport {
    /// Summarizes `seeds`.
    pub fn new(mut seeds: Vec<SeedResult>, skipped_seeds: Vec<u64>) -> Self {
        seeds.sort_by(|left, right| {
            right.time_ratio.total_cmp(&left.time_ratio).then(left.seed.cmp(&right.seed))
        });
        Self {
            time_ratio: Percentiles::compute(seeds.iter().map(|result| result.time_ratio)),
            download_ratio: Percentiles::compute(seeds.iter().filter_map(|result| result.download_ratio)),
            violation_seeds: seeds
                .iter()
                .filter(|result| !result.violations.is_empty())
                .map(|result| result.seed)
                .collect(),
            timeout_seeds: seeds
                .iter()
                .filter(|result| result.never_ready_count > 0)
                .map(|result| result.seed)
                .collect(),
            skipped_seeds,
            seeds,
        }
    }

    /// Returns whether no seed had a violation or a timeout.
    pub fn has_passed(&self) -> bool {
        self.violation_seeds.is_empty() && self.timeout_seeds.is_empty()
    }
}

impl Display for SweepReport {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "worst seeds:")?;
        for result in self.seeds.iter().take(LISTED_SEED_COUNT) {
            writeln!(formatter, "  {result}")?;
        }
        writeln!(formatter, "\n{} seeds run, {} skipped", self.seeds.len(), self.skipped_seeds.len())?;
        for (label, percentiles) in
            [("time / limit", self.time_ratio), ("download ratio", self.download_ratio)]
        {
            if let Some(Percentiles { p50, p90, p99, max }) = percentiles {
                writeln!(formatter, "{label:<16}p50 {p50:.3}, p90 {p90:.3}, p99 {p99:.3}, max {max:.3}")?;
            }
        }
        for (label, seeds) in [("violations", &self.violation_seeds), ("timeouts", &self.timeout_seeds)] {
            writeln!(formatter, "{label:<16}{} seeds {seeds:?}", seeds.len())?;
        }
        write!(formatter, "{}", if self.has_passed() { "PASSED" } else { "FAILED" })
    }
}
