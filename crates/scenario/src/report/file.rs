//! The `--report` file.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::fs::{self, File};
use std::io::BufReader;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use serde::de::IgnoredAny;

/// Keys that identify the report of a run or host, and that of a sweep, in any release.
const REPORT_KEYS: [[&str; 2]; 2] = [["run_s", "host_cpu_fraction"], ["violation_seeds", "timeout_seeds"]];

/// An optional path that a report may overwrite.
pub struct ReportTarget(Option<PathBuf>);

impl ReportTarget {
    /// Refuses a regular file at `path` that is neither empty nor a report. Call it before the run.
    pub fn new(path: Option<PathBuf>) -> Result<Self> {
        if let Some(path) = &path
            && fs::metadata(path).is_ok_and(|metadata| metadata.is_file() && metadata.len() > 0)
        {
            let file =
                File::open(path).with_context(|| format!("cannot read --report {}", path.display()))?;
            let fields: BTreeMap<String, IgnoredAny> =
                serde_json::from_reader(BufReader::new(file)).unwrap_or_default();
            ensure!(
                REPORT_KEYS.iter().any(|keys| keys.iter().all(|&key| fields.contains_key(key))),
                "--report {} exists and is not a report; it was left unchanged; name another file",
                path.display()
            );
        }
        Ok(Self(path))
    }

    /// Prints `report`, and writes it to the path as JSON.
    pub fn publish_report(self, report: &(impl Display + Serialize)) -> Result<()> {
        println!("{report}");
        let Some(path) = self.0 else { return Ok(()) };
        let json = serde_json::to_string_pretty(report)? + "\n";
        fs::write(&path, json).with_context(|| format!("cannot write the report to {}", path.display()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_report_or_an_empty_target_may_be_overwritten() {
        let root = PathBuf::from(concat!(env!("CARGO_MANIFEST_DIR"), "/../.."));
        for (path, is_accepted) in [
            ("scenarios/scale/reports/loss.json", true),
            ("missing.json", true),
            ("/dev/null", true),
            ("scenarios/poison.toml", false),
            ("crates/node/src/api/openapi.json", false),
        ] {
            assert_eq!(ReportTarget::new(Some(root.join(path))).is_ok(), is_accepted, "{path}");
        }
    }
}
