//! The text form of a simulation's report.

use std::fmt::{self, Display, Formatter};

use super::{GroupProfile, Sample, SimulationReport};
use crate::counters::Counter::*;

/// The JSON report has every sample.
const MAX_ROW_COUNT: usize = 24;
const MB: f64 = 1e6;

impl Display for SimulationReport {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let summary = &self.summary;
        summary.write_network(formatter)?;
        writeln!(
            formatter,
            "virtual time: connecting {:.1} s, run {:.1} s; trace hash {}",
            summary.connect_s, summary.run_s, self.trace_hash
        )?;
        for (name, group) in &summary.groups {
            let profile = &self.profiles[name];
            group.write_figures(formatter, name)?;
            write_counters(formatter, profile)?;
            let [min_raw_count, max_raw_count] = profile.raw_epoch_counts;
            writeln!(
                formatter,
                "  resources       at most {} outbound sockets; {min_raw_count} to {max_raw_count} raw epochs at the end",
                profile.max_socket_count
            )?;
            if let Some(lag) = profile.tip_lag_blocks {
                writeln!(formatter, "  tip lag blocks  p50 {}, p99 {}, max {}", lag.p50, lag.p99, lag.max)?;
            }
            if let Some((uplink, downlink)) =
                profile.uplink_queue_delay_ms.zip(profile.downlink_queue_delay_ms)
            {
                writeln!(
                    formatter,
                    "  queue delay ms  uplink p50 {}, p90 {}; downlink p50 {}, p90 {}",
                    uplink.p50, uplink.p90, downlink.p50, downlink.p90
                )?;
            }
            if group.is_joiner {
                write_milestones(formatter, profile)?;
                write_joiner_series(formatter, profile)?;
            } else if profile.series.iter().any(|sample| sample.uplink_utilization > 0.0) {
                let rows = iter_rows(profile).map(|samples| {
                    format!("{:.0}", 100.0 * get_mean(samples, |sample| sample.uplink_utilization))
                });
                writeln!(formatter, "  uplink % by row {}", rows.collect::<Vec<_>>().join(" "))?;
                let quartiles = profile
                    .uplink_utilization_quartiles
                    .iter()
                    .map(|fraction| format!("{:.0}", 100.0 * fraction));
                writeln!(
                    formatter,
                    "  uplink % by quartile of rate {}",
                    quartiles.collect::<Vec<_>>().join(" ")
                )?;
            }
        }
        self.uplinks.fmt(formatter)?;
        summary.write_failures(formatter)?;
        if let Some(healing) = &self.healing {
            let cause_suffix =
                if healing.is_recoverable { "" } else { "; the honest nodes hold too little data" };
            writeln!(
                formatter,
                "after healing, {} nodes did not catch up{cause_suffix}",
                healing.stalled_nodes.len()
            )?;
        }
        if let Some((name, reason)) = self.find_stalled_node() {
            writeln!(formatter, "stalled: {name}: {reason}")?;
        }
        write!(formatter, "{}", if self.has_passed() { "PASSED" } else { "FAILED" })
    }
}

fn write_counters(formatter: &mut Formatter<'_>, profile: &GroupProfile) -> fmt::Result {
    let counters = &profile.counters;
    let complete_bytes: f64 = [ControlBytes, HeaderBytes, BodyBytes, OtherPayloadBytes, DropletBytes]
        .map(|counter| counters[counter])
        .iter()
        .sum();
    let get_mb = |counter| counters[counter] / MB;
    writeln!(
        formatter,
        "  MB a node       {:.2} sent; {:.2} received: {:.2} droplets, {:.2} bodies, {:.2} headers, {:.2} control, \
         {:.2} framing and unfinished",
        get_mb(UploadedBytes),
        get_mb(DownloadedBytes),
        get_mb(DropletBytes),
        get_mb(BodyBytes),
        get_mb(HeaderBytes),
        get_mb(ControlBytes),
        (counters[DownloadedBytes] - complete_bytes) / MB,
    )?;
    writeln!(
        formatter,
        "  MB verified     {:.2} resolved a symbol, {:.2} duplicate, {:.2} lies",
        get_mb(ResolvingBytes),
        get_mb(DuplicateBytes),
        get_mb(LieBytes)
    )?;
    writeln!(
        formatter,
        "  counts a node   {:.0} requests: {:.0} cancelled, {:.0} busy, {:.0} unavailable; {:.0} dials, \
         {:.0} disconnects, {:.0} solves",
        counters[RequestCount],
        counters[CancelCount],
        counters[BusyCount],
        counters[UnavailableCount],
        counters[DialCount],
        counters[DisconnectCount],
        counters[SolveCount]
    )
}

fn write_milestones(formatter: &mut Formatter<'_>, profile: &GroupProfile) -> fmt::Result {
    let reached = profile.milestones_s.iter().filter_map(|(milestone, times_s)| {
        times_s.map(|times_s| format!("{milestone:?} {:.2}/{:.2}", times_s.p50, times_s.max))
    });
    writeln!(formatter, "  p50/max s       {}", reached.collect::<Vec<_>>().join(", "))?;
    for (label, values) in [
        ("time left error", profile.joins.time_left_error),
        ("first estimate", profile.joins.first_time_left_error),
        ("holder limit s", profile.joins.holder_limit_s),
        ("time over that", profile.joins.holder_limit_ratio),
        ("time over share", profile.joins.reachable_share_ratio),
    ] {
        let Some(values) = values else { continue };
        writeln!(
            formatter,
            "  {label:<15} p50 {:.2}, p90 {:.2}, max {:.2}",
            values.p50, values.p90, values.max
        )?;
    }
    profile.slowest_node.iter().try_for_each(|name| writeln!(formatter, "  slowest         {name}"))
}

fn write_joiner_series(formatter: &mut Formatter<'_>, profile: &GroupProfile) -> fmt::Result {
    writeln!(
        formatter,
        "  until s    MB/s  resolving  downlink %  delivered %  connections  requests  ready"
    )?;
    for samples in iter_rows(profile) {
        let last = samples[samples.len() - 1];
        writeln!(
            formatter,
            "  {:7.0} {:7.2} {:10.2} {:11.0} {:12.1} {:12.0} {:9.0} {:6}",
            last.time_s,
            get_mean(samples, |sample| sample.download_bytes_per_s) / MB,
            get_mean(samples, |sample| sample.resolving_bytes_per_s) / MB,
            100.0 * get_mean(samples, |sample| sample.downlink_utilization),
            100.0 * last.progress,
            last.connection_count,
            last.request_count,
            last.ready_count
        )?;
    }
    Ok(())
}

fn iter_rows(profile: &GroupProfile) -> impl Iterator<Item = &[Sample]> {
    profile.series.chunks(profile.series.len().div_ceil(MAX_ROW_COUNT).max(1))
}

fn get_mean(samples: &[Sample], get_value: impl Fn(&Sample) -> f64) -> f64 {
    samples.iter().map(get_value).sum::<f64>() / samples.len() as f64
}
