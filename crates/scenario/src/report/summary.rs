//! The text form of a report.

use std::fmt::{self, Display, Formatter};

use bytesize::ByteSize;

use super::{GroupReport, Report};

/// The JSON report has all of them.
const MAX_LISTED_FAILURES: usize = 10;

impl Display for Report {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        self.write_network(formatter)?;
        writeln!(
            formatter,
            "setup {:.1} s, connecting {:.1} s, run {:.1} s at {:.0}% host CPU, check {:.1} s",
            self.setup_s,
            self.connect_s,
            self.run_s,
            self.host_cpu_fraction * 100.0,
            self.check_s
        )?;
        for (name, group) in &self.groups {
            group.write_figures(formatter, name)?;
        }
        self.write_failures(formatter)?;
        if self.has_passed() {
            write!(
                formatter,
                "PASSED: all output and {} stored droplets match the true ledger",
                self.checked_droplet_count
            )
        } else {
            let (violation_count, joiner_count) = (self.violations.len(), self.never_ready.len());
            let read_count = self.count_failed_reads();
            write!(
                formatter,
                "FAILED: {violation_count} violations, {joiner_count} joiners never ready, {read_count} failed reads"
            )
        }
    }
}

impl Report {
    /// Writes the line that describes the network and the ledger.
    pub fn write_network(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "{} nodes, {} of them lying; {} of history and {} new blocks; seed {}",
            self.node_count,
            self.liar_count,
            ByteSize(self.history_bytes).display().si(),
            self.live_block_count,
            self.seed
        )
    }

    /// Writes the warnings, the first violations and the first joiners that were never ready.
    pub fn write_failures(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        if let Some(churn) = &self.churn {
            write!(formatter, "\n{churn}")?;
        }
        if let Some(reads) = &self.reads {
            write!(formatter, "\n{reads}")?;
        }
        writeln!(formatter)?;
        if self.pending_event_count > 0 {
            writeln!(formatter, "warning: the run ended before {} of its events", self.pending_event_count)?;
        }
        for violation in self.violations.iter().take(MAX_LISTED_FAILURES) {
            writeln!(formatter, "violation: {violation}")?;
        }
        for (name, reason) in self.never_ready.iter().take(MAX_LISTED_FAILURES) {
            writeln!(formatter, "never ready: {name}: {reason}")?;
        }
        Ok(())
    }
}

impl GroupReport {
    /// Writes the figures of the group called `name`.
    pub fn write_figures(&self, formatter: &mut Formatter<'_>, name: &str) -> fmt::Result {
        writeln!(formatter, "\n{name}: {} of {} ready", self.ready_count, self.count)?;
        let mut write_row = |label: &str, value: String| writeln!(formatter, "  {label:<16}{value}");
        if self.is_joiner {
            let ready_s = self.ready_s;
            let times =
                format!("p50 {:.2} s, p99 {:.2} s, max {:.2} s", ready_s.p50, ready_s.p99, ready_s.max);
            write_row("time to ready", times)?;
            let limit = match self.limit_s {
                None => "never: the sources hold or carry too little".to_owned(),
                Some(0.0) => "none: the links are unlimited".to_owned(),
                Some(limit_s) => format!("{limit_s:.2} s{}", format_hours(self.limit_hours_for_14_tb)),
            };
            write_row("link limit", limit)?;
            if let Some(limit_s) = self.limit_s.filter(|&limit_s| limit_s > 0.0) {
                let [group_s, honest_s] = [self.group_limit_s, self.honest_supply_limit_s]
                    .map(|time_s| time_s.unwrap_or(f64::INFINITY));
                write_row(
                    "",
                    format!("{group_s:.2} s if served first; {honest_s:.2} s from honest stored nodes alone"),
                )?;
                write_row(
                    "ratio",
                    format!(
                        "p99 / limit = {:.2}{}",
                        ready_s.p99 / limit_s,
                        format_hours(self.hours_for_14_tb)
                    ),
                )?;
            }
        }
        if let Some(ratio) = self.download_ratio {
            write_row("download ratio", format!("p50 {:.3}, max {:.3}", ratio.p50, ratio.max))?;
        }
        if let Some(ratio) = self.transfer_ratio {
            write_row("moved / kept", format!("p50 {:.3}, max {:.3}", ratio.p50, ratio.max))?;
        }
        if let Some(fraction) = self.verified_certificate_fraction {
            write_row("certificates", format!("{:.2}% verified, the others copied", fraction * 100.0))?;
        }
        if let Some(rate) = self.steady_gb_per_s {
            write_row("steady output", format!("{rate:.3} GB/s"))?;
        }
        // A simulated node has no process to measure.
        if self.peak_rss_bytes > 0 {
            let cpu_per_gb =
                self.cpu_s_per_gb.map(|cost| format!(", {cost:.2} s/GB until ready")).unwrap_or_default();
            write_row("CPU", format!("{:.1} s{cpu_per_gb}", self.cpu_s))?;
            write_row("peak memory", ByteSize(self.peak_rss_bytes).to_string())?;
        }
        if let Some(fraction) = self.storage_fraction {
            write_row("storage", format!("{:.2}% of sealed history", fraction * 100.0))?;
        }
        write_row(
            "bans",
            format!("{} of liars, {} of honest nodes", self.liar_banned_count, self.honest_banned_count),
        )
    }
}

fn format_hours(hours_for_14_tb: Option<f64>) -> String {
    hours_for_14_tb.map(|hours| format!("; {hours:.1} h for 14 TB")).unwrap_or_default()
}
