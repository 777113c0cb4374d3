//! `cistern rebuild`.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use cistern_node::{NodeConfig, NodeHandle, NodeHooks, NodeStatus, OutputTarget, Role};
use cistern_protocol::Status;
use indicatif::MultiProgress;

use super::status::explain_not_ready;
use crate::options::NodeOptions;
use crate::progress::{Progress, ProgressReporter};
use crate::runner::{EPHEMERAL_API_ADDRESS, NodeRunner};
use crate::units::{format_bytes, format_height};
use crate::{Unavailable, UsageError};

const POLL_INTERVAL: Duration = Duration::from_millis(5);
const STALL_TIMEOUT: Duration = Duration::from_secs(600);
/// How long a ready node waits for its output to reach the newest header, which always has a certificate.
const TIP_WAIT_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a complete rebuild waits for headers that may show a fork. The claims that they answer may be lies.
const FORK_CHECK_TIMEOUT: Duration = Duration::from_secs(3);
/// The same for a peer that may be on another branch. It exceeds the timeout of a request to a silent peer.
const BRANCH_COMPARISON_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a rebuild that is done at its timeout still waits for the current write.
const MIN_CLOSE_TIMEOUT: Duration = Duration::from_secs(2);
/// A node that is at most this many blocks behind its newest header only follows the tip.
const MAX_FOLLOWING_LAG: u64 = 20;

#[derive(Debug, clap::Args)]
pub(crate) struct RebuildOptions {
    /// Exit once this height is delivered, ready or not, and fetch no epoch outside --from-height to this height
    #[arg(long, value_name = "HEIGHT")]
    until_height: Option<u64>,

    /// Exit with code 3 after this many seconds in total [default: after 10 minutes with no progress]
    #[arg(long, value_name = "SECONDS")]
    timeout_s: Option<u64>,

    #[command(flatten)]
    pub(crate) node: NodeOptions,
}

pub(crate) fn run_rebuild(
    options: RebuildOptions,
    hooks: NodeHooks,
    progress_bars: &MultiProgress,
) -> Result<()> {
    let RebuildOptions { until_height, timeout_s, node } = options;
    if let Some((from, until)) = node.from_height.zip(until_height).filter(|(from, until)| from > until) {
        bail!(UsageError(format!("--until-height {until} is below --from-height {from}")));
    }
    if !node.archives.is_empty() {
        bail!(UsageError("--archive applies only to `cistern node`".to_owned()));
    }
    if node.dry_run == Some(true) {
        bail!(UsageError("--dry-run applies only to `cistern node`; add --join rebuild there".to_owned()));
    }
    let config = node.create_node_config()?;
    let from_height = config.output.as_ref().and_then(|output| output.from_height);
    let until_height = crate::heights::parse_height("until-height", until_height)?;
    let runner = NodeRunner {
        config: NodeConfig {
            until_height,
            is_full_rebuild: true,
            // The command may share the file of a storage node, and needs every body.
            role: node.role.filter(|&role| role != Role::Storage).unwrap_or_default(),
            is_temporary: true,
            verifies_whole_output: true,
            ..config
        },
        hooks,
        api_address: Some(node.api.unwrap_or(EPHEMERAL_API_ADDRESS)),
        api_config: node.create_api_config(),
    };
    let start_time = Instant::now();
    let seeds = runner.config.seeds.clone();
    // A consumer of the standard output passes its next height, which may follow the tip.
    let is_file =
        runner.config.output.as_ref().is_some_and(|output| output.target != OutputTarget::StandardOutput);
    let min_height = from_height.and_then(|height| height.checked_sub((!is_file).into()));
    let monitor =
        Monitor { seeds, min_height, ..Monitor::new(until_height, timeout_s.map(Duration::from_secs)) };
    let status = runner
        .run_until(async |node| wait_until_done(node, monitor, start_time, progress_bars).await)?
        .context("the rebuild was stopped before it was done; the same command resumes it")?;
    tracing::info!(
        "rebuilt through height {} in {:.1?}: {} downloaded, {} liars dropped",
        format_height(status.protocol.delivered_height),
        start_time.elapsed(),
        format_bytes(status.downloaded_bytes),
        status.protocol.peering.banned_peer_count,
    );
    Ok(())
}

async fn wait_until_done(
    node: NodeHandle,
    mut monitor: Monitor,
    start_time: Instant,
    progress_bars: &MultiProgress,
) -> Result<NodeStatus> {
    let mut reporter = ProgressReporter::new(progress_bars);
    loop {
        let status = node.get_status().await?;
        if monitor.check_done(&status.protocol, start_time.elapsed())? {
            close_output(&node, monitor.timeout.map(|timeout| timeout.saturating_sub(start_time.elapsed())))
                .await?;
            return Ok(status);
        }
        reporter.update(|| describe_progress(&status.protocol));
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Waits until the output ends with a whole record. `remaining_time` is what is left of `--timeout-s`.
async fn close_output(node: &NodeHandle, remaining_time: Option<Duration>) -> Result<()> {
    let timeout = remaining_time.map_or(Duration::MAX, |time| time.max(MIN_CLOSE_TIMEOUT));
    match tokio::time::timeout(timeout, node.close_output()).await {
        Ok(result) => Ok(result?),
        Err(_) => bail!(Unavailable("timed out; the output waits for its consumer".to_owned())),
    }
}

fn describe_progress(status: &Status) -> Progress {
    let mut detail = format!(
        "{} peers, {} liars dropped, height {}, header height {}",
        status.peering.connected_peer_count,
        status.peering.banned_peer_count,
        format_height(status.delivered_height),
        format_height(status.header_height),
    );
    if status.remaining_bytes == 0
        || status.unverified_output_bytes > 0
        || status.unavailable_height.is_some()
        || status.local_error.is_some()
    {
        detail = format!("{detail}; {}", explain_not_ready(status));
    }
    Progress {
        processed_bytes: status.verified_bytes,
        remaining_bytes: Some(status.remaining_bytes),
        total_bytes: status.sealed_bytes,
        join_plan: status.join_plan.clone(),
        detail: detail.trim_end_matches("; ").to_owned(),
    }
}

/// Decides from successive statuses when a rebuild is done, and when it gives up. Times are since its start.
struct Monitor {
    /// The height that the output must reach even if the node is ready before.
    min_height: Option<u64>,
    until_height: Option<u64>,
    timeout: Option<Duration>,
    seeds: Vec<String>,
    previous_status: Status,
    last_progress_time: Duration,
    /// When a local fault first occurred after the last block that was stored or delivered.
    first_fault_time: Option<Duration>,
    /// The time of the last status, if that had reached the goal.
    last_ready_time: Option<Duration>,
    /// The total time for which the goal was reached.
    ready_duration: Duration,
}

impl Monitor {
    fn new(until_height: Option<u64>, timeout: Option<Duration>) -> Self {
        let previous_status = Status::default();
        Self {
            min_height: None,
            until_height,
            timeout,
            seeds: Vec::new(),
            previous_status,
            last_progress_time: Duration::ZERO,
            first_fault_time: None,
            last_ready_time: None,
            ready_duration: Duration::ZERO,
        }
    }

    fn check_done(&mut self, status: &Status, now: Duration) -> Result<bool> {
        if self.has_progressed(status) {
            self.last_progress_time = now;
        }
        if self.has_prefix_grown(status) {
            self.first_fault_time = None;
        }
        // Each retry after a fault downloads the same data again, which looks like progress.
        let fault_time =
            status.local_error.as_ref().map_or(now, |_| *self.first_fault_time.get_or_insert(now));
        self.previous_status.clone_from(status);
        let is_expired = match self.timeout {
            Some(timeout) => now >= timeout,
            None => now - self.last_progress_time.min(fault_time) >= STALL_TIMEOUT,
        };
        let is_idle = is_expired || now - self.last_progress_time >= TIP_WAIT_TIMEOUT;
        if self.has_reached_goal(status, is_idle) {
            self.ready_duration += now - self.last_ready_time.replace(now).unwrap_or(now);
            let ready_duration = self.ready_duration;
            let is_at_end = self.until_height.is_some() || status.delivered_height == status.header_height;
            let is_checked = !status.is_checking_tips || ready_duration >= FORK_CHECK_TIMEOUT;
            let is_compared = !status.is_comparing_branches || ready_duration >= BRANCH_COMPARISON_TIMEOUT;
            return Ok(
                is_expired || is_compared && (is_at_end && is_checked || ready_duration >= TIP_WAIT_TIMEOUT)
            );
        }
        self.last_ready_time = None;
        match &status.local_error {
            _ if !is_expired => Ok(false),
            Some(error) => bail!("a fault of this host lasted until the timeout: {error}"),
            None if let Some(cause) = &status.output_refusal => bail!("{cause}"),
            None => bail!(Unavailable(self.explain_failure(status))),
        }
    }

    fn has_reached_goal(&self, status: &Status, is_idle: bool) -> bool {
        // The slice of the epoch of `until_height` needs later blocks too, which the peers may lack.
        let may_lack_last_slice = is_idle
            && self.until_height.is_some()
            && status.held_height < status.header_height
            && status.local_error.is_none();
        let is_complete = status.missing_slice_count <= u64::from(may_lack_last_slice)
            && status.unverified_epoch_count == 0
            && status.unverified_output_bytes == 0;
        match self.until_height {
            None => status.ready && status.delivered_height >= self.min_height && is_complete,
            Some(_) => get_rebuilt_height(status) >= self.until_height && is_complete,
        }
    }

    /// New blocks keep arriving on a live chain, so they count only if they can bring the goal closer. A consumer
    /// may pause for any time.
    fn has_progressed(&self, status: &Status) -> bool {
        let previous = &self.previous_status;
        if status.is_output_blocked || status.unverified_output_bytes < previous.unverified_output_bytes {
            return true;
        }
        if self.until_height.is_none() && is_following_tip(previous) && is_following_tip(status) {
            return false;
        }
        let has_received_data =
            status.has_header_progress(previous) || status.verified_bytes > previous.verified_bytes;
        self.has_prefix_grown(status) || (has_received_data && status.unavailable_height.is_none())
    }

    fn has_prefix_grown(&self, status: &Status) -> bool {
        let previous = &self.previous_status;
        status.delivered_height > previous.delivered_height || status.held_height > previous.held_height
    }

    fn explain_failure(&self, status: &Status) -> String {
        let mut causes = vec![match self.timeout {
            Some(timeout) => format!("timed out after {} s", timeout.as_secs()),
            None => format!("no progress for {} s", STALL_TIMEOUT.as_secs()),
        }];
        let next_height = get_rebuilt_height(status).map_or(0, |height| height + 1);
        if let Some(height) = status.unavailable_height {
            causes.push(format!("the first unavailable height is {height}"));
        } else if self.until_height.is_some() || status.header_height.is_none_or(|tip| tip >= next_height) {
            causes.push(format!("the first missing height is {next_height}"));
        }
        if status.unverified_epoch_count > 0 {
            causes.push(format!("the bodies of {} epochs are not verified", status.unverified_epoch_count));
        }
        if status.header_height < self.min_height {
            causes.push(format!(
                "--from-height is above the tip, {}",
                format_height(
                    status.header_height.map(|height| crate::heights::get_offset().to_chain_height(height))
                )
            ));
        }
        if status.is_output_blocked {
            causes.push("the output waits for its consumer".to_owned());
        }
        if !status.ready {
            causes.push(format!("not ready: {}", explain_not_ready(status)));
        }
        // A dial to a host that drops packets has not failed yet at a short timeout.
        let peering = &status.peering;
        if peering.connected_peer_count == 0 && peering.last_seed_error.is_none() && !self.seeds.is_empty() {
            causes.push(format!("no answer from {}", self.seeds.join(", ")));
        }
        causes.join("; ")
    }
}

/// The last height that is both delivered and held. A reader holds none.
fn get_rebuilt_height(status: &Status) -> Option<u64> {
    match status.role {
        Role::Reader => status.delivered_height,
        Role::Full | Role::Storage => status.delivered_height.min(status.held_height),
    }
}

fn is_following_tip(status: &Status) -> bool {
    let lag =
        status.header_height.zip(status.delivered_height).map(|(tip, height)| tip.saturating_sub(height));
    status.remaining_bytes == 0 && lag.is_some_and(|lag| lag <= MAX_FOLLOWING_LAG)
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn create_status(delivered_height: u64, header_height: u64) -> Status {
        Status {
            delivered_height: Some(delivered_height),
            held_height: Some(delivered_height),
            header_height: Some(header_height),
            ..Status::default()
        }
    }

    #[test]
    fn ready_node_waits_for_its_slices() {
        let mut monitor = Monitor::new(None, None);
        let status = Status { ready: true, ..create_status(100, 100) };
        assert!(!monitor.check_done(&Status { missing_slice_count: 1, ..status.clone() }, SECOND).unwrap());
        assert!(monitor.check_done(&status, SECOND).unwrap());
    }

    #[test]
    fn rebuild_waits_for_the_bodies_of_copied_epochs() {
        for until_height in [None, Some(50)] {
            let mut monitor = Monitor::new(until_height, Some(SECOND));
            let status = Status { ready: true, unverified_epoch_count: 2, ..create_status(100, 100) };
            assert!(!monitor.check_done(&status, Duration::ZERO).unwrap());
            let error = monitor.check_done(&status, SECOND).unwrap_err();
            assert!(error.is::<Unavailable>() && error.to_string().contains("bodies of 2 epochs"), "{error}");
        }
    }

    #[test]
    fn until_height_waits_a_bounded_time_for_a_slice_that_needs_later_blocks() {
        for (held_height, missing_slice_count, expected) in
            [(50, 1, true), (50, 2, false), (100, 1, false), (49, 1, false)]
        {
            let mut monitor = Monitor::new(Some(50), None);
            let status = Status { missing_slice_count, ..create_status(held_height, 100) };
            assert!(!monitor.check_done(&status, SECOND).unwrap());
            assert_eq!(
                monitor.check_done(&status, SECOND + TIP_WAIT_TIMEOUT).unwrap(),
                expected,
                "{held_height}"
            );
        }
    }

    #[test]
    fn ready_node_waits_a_bounded_time_for_the_tip() {
        let mut monitor = Monitor::new(None, None);
        let status = Status { ready: true, ..create_status(99, 100) };
        assert!(!monitor.check_done(&status, SECOND).unwrap());
        assert!(monitor.check_done(&status, SECOND + TIP_WAIT_TIMEOUT).unwrap());
    }

    #[test]
    fn complete_rebuild_waits_a_bounded_time_for_a_fork_check() {
        for until_height in [None, Some(50)] {
            let mut monitor = Monitor::new(until_height, None);
            let status = Status { ready: true, is_checking_tips: true, ..create_status(100, 100) };
            assert!(!monitor.check_done(&status, SECOND).unwrap());
            assert!(monitor.check_done(&status, SECOND + FORK_CHECK_TIMEOUT).unwrap());
        }
    }

    #[test]
    fn complete_rebuild_waits_longer_for_a_peer_that_claims_another_block() {
        let mut monitor = Monitor::new(None, None);
        let status = Status { ready: true, is_comparing_branches: true, ..create_status(100, 100) };
        assert!(!monitor.check_done(&status, SECOND).unwrap());
        assert!(!monitor.check_done(&status, BRANCH_COMPARISON_TIMEOUT).unwrap());
        assert!(monitor.check_done(&status, SECOND + BRANCH_COMPARISON_TIMEOUT).unwrap());
    }

    #[test]
    fn time_without_readiness_does_not_shorten_the_comparison_of_branches() {
        let mut monitor = Monitor::new(None, None);
        let status = Status { ready: true, is_comparing_branches: true, ..create_status(100, 100) };
        assert!(!monitor.check_done(&status, SECOND).unwrap());
        assert!(!monitor.check_done(&status, 2 * SECOND).unwrap());
        assert!(!monitor.check_done(&create_status(100, 200), 2 * SECOND).unwrap());
        assert!(!monitor.check_done(&status, 100 * SECOND).unwrap());
        // The earlier second counts, or a liar could keep a rebuild running while its readiness alternates.
        assert!(!monitor.check_done(&status, 98 * SECOND + BRANCH_COMPARISON_TIMEOUT).unwrap());
        assert!(monitor.check_done(&status, 99 * SECOND + BRANCH_COMPARISON_TIMEOUT).unwrap());
    }

    #[test]
    fn until_height_ignores_readiness_and_needs_the_held_prefix() {
        let mut monitor = Monitor::new(Some(50), None);
        assert!(!monitor.check_done(&Status { ready: true, ..create_status(49, 49) }, SECOND).unwrap());
        assert!(
            !monitor.check_done(&Status { held_height: Some(40), ..create_status(50, 99) }, SECOND).unwrap()
        );
        assert!(monitor.check_done(&create_status(50, 99), SECOND).unwrap());
    }

    #[test]
    fn timeout_names_the_first_missing_height() {
        let error = Monitor::new(None, Some(SECOND)).check_done(&create_status(7, 100), SECOND).unwrap_err();
        assert!(
            error.to_string().starts_with("timed out after 1 s; the first missing height is 8;"),
            "{error}"
        );
    }

    #[test]
    fn timeout_during_a_local_fault_is_not_unavailable_history() {
        let status = Status { local_error: Some("disk full".into()), ..create_status(7, 100) };
        let error = Monitor::new(None, Some(SECOND)).check_done(&status, SECOND).unwrap_err();
        assert!(!error.is::<Unavailable>() && error.to_string().contains("disk full"), "{error}");
    }

    #[test]
    fn repeated_downloads_do_not_defer_the_timeout_of_a_local_fault() {
        let mut monitor = Monitor::new(None, None);
        let mut check_attempt = |attempt: u32, height, error: Option<&str>| {
            let (verified_bytes, local_error) = (attempt.into(), error.map(String::from));
            let status = Status { verified_bytes, local_error, ..create_status(height, 100) };
            monitor.check_done(&status, STALL_TIMEOUT / 2 * attempt)
        };
        for (attempt, height, error) in [(0, 7, Some("EIO")), (1, 8, None), (2, 8, Some("EIO")), (3, 8, None)]
        {
            assert!(!check_attempt(attempt, height, error).unwrap());
        }
        assert!(check_attempt(4, 8, Some("EIO")).unwrap_err().to_string().ends_with("EIO"));
    }

    #[test]
    fn ready_node_waits_for_from_height() {
        let mut monitor = Monitor { min_height: Some(101), ..Monitor::new(None, Some(SECOND)) };
        let create_ready = |tip| Status { ready: true, ..create_status(tip, tip) };
        let error = monitor.check_done(&create_ready(100), SECOND).unwrap_err();
        assert!(error.to_string().contains("--from-height is above the tip, 100"), "{error}");
        assert!(monitor.check_done(&create_ready(101), SECOND).unwrap());
    }

    #[test]
    fn paused_consumer_defers_the_stall_timeout() {
        let mut monitor = Monitor::new(None, None);
        let status = Status { is_output_blocked: true, ..create_status(7, 100) };
        (0..3).for_each(|step| assert!(!monitor.check_done(&status, STALL_TIMEOUT * step).unwrap()));
        assert!(monitor.check_done(&create_status(7, 100), STALL_TIMEOUT * 3).is_err());
    }

    #[test]
    fn delivery_defers_the_stall_timeout() {
        let mut monitor = Monitor::new(None, None);
        for step in 0..5 {
            assert!(!monitor.check_done(&create_status(step.into(), 100), STALL_TIMEOUT * step).unwrap());
        }
        assert!(monitor.check_done(&create_status(4, 100), STALL_TIMEOUT * 5).is_err());
    }

    #[test]
    fn new_headers_do_not_defer_the_stall_timeout_while_history_is_unavailable() {
        let mut monitor = Monitor::new(None, None);
        let create_stalled = |tip| Status { unavailable_height: Some(8), ..create_status(7, tip) };
        assert!(!monitor.check_done(&create_stalled(100), Duration::ZERO).unwrap());
        let error = monitor.check_done(&create_stalled(220), STALL_TIMEOUT).unwrap_err();
        assert!(error.to_string().contains("the first unavailable height is 8"), "{error}");
    }

    #[test]
    fn node_that_follows_the_tip_without_being_ready_gives_up() {
        let mut monitor = Monitor::new(None, None);
        assert!(!monitor.check_done(&create_status(100, 100), Duration::ZERO).unwrap());
        assert!(monitor.check_done(&create_status(220, 220), STALL_TIMEOUT).is_err());
    }
}
