//! `cistern coverage`.

use std::fmt::Write;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use cistern_protocol::coverage::{AuditSummary, CoverageReport, CoverageRow, CoverageStatus};

use super::write_output;
use crate::client::ClientOptions;
use crate::units::format_bytes;

const POLL_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Debug, clap::Args)]
pub(crate) struct CoverageOptions {
    /// Write the response of GET /v1/coverage instead of a table
    #[arg(long)]
    json: bool,

    /// The first epoch to show. More than 256 epochs share rows, each of which shows its least covered one
    #[arg(long, value_name = "EPOCH", default_value_t = 0)]
    from_epoch: u64,

    /// The last epoch to show [default: the newest sealed one]
    #[arg(long, value_name = "EPOCH")]
    until_epoch: Option<u64>,

    /// First audit this epoch or a random one, which downloads about a third of an epoch
    #[arg(long, value_name = "EPOCH")]
    audit: Option<Option<u64>>,

    #[command(flatten)]
    client: ClientOptions,
}

pub(crate) fn show_coverage(options: &CoverageOptions) -> Result<()> {
    if let Some(epoch) = options.audit {
        run_audit(&options.client, epoch)?;
    }
    let until = options.until_epoch.map(|epoch| format!("&until={epoch}")).unwrap_or_default();
    let mut json = options.client.fetch(&format!("/v1/coverage?from={}{until}", options.from_epoch))?;
    if options.json {
        json.push(b'\n');
        return write_output(&json);
    }
    let report = serde_json::from_slice(&json).context("the response is not a coverage report")?;
    write_output(format_report(&report).as_bytes())
}

fn run_audit(client: &ClientOptions, epoch: Option<u64>) -> Result<()> {
    let query = epoch.map(|epoch| format!("?epoch={epoch}")).unwrap_or_default();
    let previous_time = fetch_audit_time(client)?;
    client.post_json::<serde_json::Value>(&format!("/v1/audits{query}"), &())?;
    let deadline = Instant::now() + client.get_timeout();
    while serde_json::from_slice::<CoverageStatus>(&client.fetch("/v1/status")?)?.is_auditing {
        ensure!(
            Instant::now() < deadline,
            "the audit has not ended after {:?} (see --timeout-s); it waits while the node fetches history",
            client.get_timeout()
        );
        std::thread::sleep(POLL_INTERVAL);
    }
    ensure!(
        fetch_audit_time(client)? != previous_time,
        "the audit ended with no result: the node had a local error, or reads took the connections that it needs"
    );
    Ok(())
}

/// Returns when the latest audit that had a result ended.
fn fetch_audit_time(client: &ClientOptions) -> Result<Option<u64>> {
    let report: CoverageReport = serde_json::from_slice(&client.fetch("/v1/coverage?from=0&until=0")?)
        .context("the response is not a coverage report")?;
    Ok(report.audit.map(|audit| audit.finished_unix_ms))
}

fn format_report(report: &CoverageReport) -> String {
    let verdict = report.status.coverage_verdict;
    let alarm = report.status.coverage_alarm.as_deref().unwrap_or("none");
    let Some(audit) = &report.audit else {
        return format!(
            "no audit has a result yet; --audit runs one now\ncoverage  {verdict}\nalarm     {alarm}\n"
        );
    };
    let mut text = format_audit(audit);
    let (min_count, repair_count) = (report.min_saved_slices, report.status.repair_epoch_count);
    let _ = write!(
        text,
        "coverage  {verdict}\n\
         alarm     {alarm}\n\
         margin    live slices minus the {min_count} that the 60% guarantee needs, and minus duplicates\n\
         repaired  {repair_count} of the epochs, by this node\n\n\
         {:>13}  live slices  rarest symbol's holders  margin  basis\n",
        "epochs"
    );
    text.extend(report.rows.iter().map(format_row));
    text
}

fn format_audit(audit: &AuditSummary) -> String {
    let finished_at = UNIX_EPOCH + Duration::from_millis(audit.finished_unix_ms);
    let age_minutes = SystemTime::now().duration_since(finished_at).unwrap_or_default().as_secs() / 60;
    format!(
        "audit     epoch {}, {age_minutes} min ago, {} downloaded\n\
         holders   {} claimed, {} failed, {} busy; {} distinct slices and {} repair droplets verified{}\n",
        audit.epoch,
        format_bytes(audit.downloaded_bytes),
        audit.claimed_holder_count,
        audit.failed_holder_count,
        audit.busy_holder_count,
        audit.live_slice_count,
        audit.repair_droplet_count,
        if audit.has_reached_target { ", which was enough to stop" } else { "" },
    )
}

fn format_row(row: &CoverageRow) -> String {
    let epochs = match row.first_epoch == row.last_epoch {
        true => row.epoch.to_string(),
        false => format!("{}-{}", row.first_epoch, row.last_epoch),
    };
    let format_count = |count: Option<u32>| count.map_or("-".to_owned(), |count| count.to_string());
    let basis = match row.live_slice_count {
        None => "sealed after the audit",
        Some(_) if row.is_sampled => "sampled",
        Some(_) => "estimated",
    };
    format!(
        "{epochs:>13}  {:>11}  {:>23}  {:>6}  {basis}{}\n",
        format_count(row.live_slice_count),
        format_count(row.rarest_symbol_holder_count),
        row.margin.map_or("-".to_owned(), |margin| format!("{margin:+}")),
        if row.is_raw { "; held raw here" } else { "" },
    )
}
