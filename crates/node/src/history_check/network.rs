//! Challenges holders without an archive: against manifests, and else by audits.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use cistern_code::{DropletId, DropletSample, EpochLayout, hash_droplets};
use cistern_protocol::coverage::CoverageReport;
use cistern_protocol::{ChallengeProgress, Role, SUBNET_CAP_CAUSE, Sample, Status};
use cistern_store::Store;
use rangemap::RangeSet;
use tokio::time::sleep;

use super::challenger::{Challenger, Verdicts};
use super::tracker::Tracker;
use super::{
    BATCH_EPOCH_COUNT, CheckConfig, CheckError, CheckProgress, CheckReport, Shortfall, create_runtime,
};
use crate::config::NodeConfig;
use crate::directory::open_reader_directory;
use crate::handle::NodeHandle;
use crate::hooks::NodeHooks;
use crate::node::Node;

const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// The sync of manifests ends once none has arrived for this long, and none is expected. An epoch without one is audited.
const MANIFEST_TIMEOUT: Duration = Duration::from_secs(3);

/// The hash of each sampled droplet by epoch, as far as a manifest has confirmed it.
type DropletHashes = BTreeMap<(u64, DropletId), [u8; blake3::OUT_LEN]>;

/// The progress of one sync of manifests.
#[derive(Debug, Default)]
struct ManifestSync {
    manifest_count: u64,
    progress_at: Duration,
    /// Whether it has ended although further manifests were expected.
    has_timed_out: bool,
}

impl ManifestSync {
    /// Returns whether the sync ends. Expected manifests are awaited for `stall_timeout`, which bounds what a false claim costs.
    fn review_status(&mut self, now: Duration, status: &Status, stall_timeout: Duration) -> bool {
        if std::mem::replace(&mut self.manifest_count, status.manifest_epoch_count) != self.manifest_count {
            self.progress_at = now;
        }
        let timeout =
            if status.expects_manifests { stall_timeout.max(MANIFEST_TIMEOUT) } else { MANIFEST_TIMEOUT };
        let is_stalled = now >= self.progress_at + timeout;
        self.has_timed_out = is_stalled && status.expects_manifests;
        is_stalled || self.manifest_count >= status.sealed_epoch_count
    }
}

/// Checks the sealed epochs of the range, up to the network's tip.
///
/// It blocks, and must not be called from within a tokio runtime.
pub fn check_network(
    config: &CheckConfig,
    mut report_progress: impl FnMut(CheckProgress),
) -> Result<CheckReport, CheckError> {
    let (node, runtime) = (NodeConfig { role: Role::Reader, ..config.node.clone() }, create_runtime()?);
    let mut sync = runtime.block_on(sync_manifests(config))?;
    let mut tracker = Tracker::load(config, false, &mut report_progress);
    loop {
        runtime.block_on(challenge_epochs(config, &node, &mut tracker))?;
        tracker.clear_stalls();
        if tracker.find_unsaved_epoch(&tracker.get_epochs()).is_none() {
            return tracker.finish();
        }
        // An outage may have ended the sync, and a manifest costs far less than an audit.
        let previous_count = sync.manifest_count;
        if sync.has_timed_out {
            sync = runtime.block_on(sync_manifests(config))?;
        }
        if sync.manifest_count <= previous_count {
            break;
        }
    }
    runtime.block_on(run_reader(node, async |node| audit_epochs(node, &mut tracker).await))?;
    tracker.finish()
}

/// Challenges the holders of the epochs that have a manifest and no proof.
async fn challenge_epochs(
    config: &CheckConfig,
    node: &NodeConfig,
    tracker: &mut Tracker<'_>,
) -> Result<(), CheckError> {
    let store = Arc::new(open_reader_directory(&node.data_directory, &node.genesis)?);
    tracker.extend_epochs(config.epochs.end, &store);
    let epochs = tracker.get_epochs();
    let mut challenger = Challenger::new(node, &store)?;
    challenger.protocol.limit_archived_deliveries(epochs.end - epochs.start);
    let manifest_epochs = &store.get_manifest_epochs() | &store.get_key_manifest_epochs();
    for run in RangeSet::overlapping(&manifest_epochs, &epochs) {
        let end_epoch = run.end.min(epochs.end);
        for start in (run.start.max(epochs.start)..end_epoch).step_by(BATCH_EPOCH_COUNT as usize) {
            if !tracker.has_given_up() {
                let batch = start..end_epoch.min(start + BATCH_EPOCH_COUNT);
                let mut hashes = DropletHashes::new();
                let check = |epoch, layout, samples: &[Sample]| {
                    check_samples(&store, &mut hashes, epoch, layout, samples)
                };
                challenger.prove_epochs(batch, tracker, check).await?;
            }
        }
    }
    Ok(())
}

fn check_samples(
    store: &Store,
    hashes: &mut DropletHashes,
    epoch: u64,
    layout: Arc<EpochLayout>,
    samples: &[Sample],
) -> Result<Verdicts, CheckError> {
    let manifest = match store.read_manifest(epoch)? {
        Some(manifest) => Some(manifest),
        None => store.read_key_manifest(epoch)?.map(|manifest| manifest.get_manifest().clone()),
    };
    // Without verdicts, the epoch is left to an audit.
    let Some((manifest, summary)) = manifest.zip(store.get_epoch(epoch)) else { return Ok(Vec::new()) };
    let mut is_correct = |Sample { droplet, range, has_hashes, payload, .. }: &Sample| {
        if !has_hashes {
            return hashes.get(&(epoch, *droplet)).is_some_and(|hash| *hash == *hash_droplets(&[&**payload]));
        }
        let slice_hashes = DropletSample::new(layout.get_symbol_bytes() as u64, range.start)
            .filter(|expected| expected.verify(&manifest, &summary, *droplet, payload))
            .and_then(|expected| expected.extract_hashes(*droplet, payload));
        let hash = slice_hashes.map(|slice_hashes| slice_hashes.as_chunks().0[droplet.slot as usize]);
        hashes.extend(hash.map(|hash| ((epoch, *droplet), hash)));
        hash.is_some()
    };
    Ok(samples.iter().map(|sample| (sample.source, is_correct(sample))).collect())
}

/// Runs a node until `task` ends, and then until it has released its directory.
async fn run_reader<T>(
    config: NodeConfig,
    task: impl AsyncFnOnce(&NodeHandle) -> Result<T, CheckError>,
) -> Result<T, CheckError> {
    let node = Node::start(NodeConfig { role: Role::Reader, ..config }, NodeHooks::default()).await?;
    let handle = node.get_handle();
    let result = task(&handle).await;
    handle.shutdown();
    node.wait().await?;
    result
}

/// Stores the headers of the epochs below `end_epoch`, or all up to a recent tip, and those through the pin.
pub(super) async fn sync_headers(config: &CheckConfig, end_epoch: u64) -> Result<(), CheckError> {
    run_reader(config.node.clone(), async |node| {
        wait_for_headers(node, end_epoch, config.stall_timeout).await
    })
    .await
}

/// Stores the headers of the range, and their manifests.
async fn sync_manifests(config: &CheckConfig) -> Result<ManifestSync, CheckError> {
    run_reader(NodeConfig { is_dry_run: true, ..config.node.clone() }, async |node| {
        wait_for_headers(node, config.epochs.end, config.stall_timeout).await?;
        let (mut sync, started_at) = (ManifestSync::default(), Instant::now());
        while !sync.review_status(
            started_at.elapsed(),
            &node.get_status().await?.protocol,
            config.stall_timeout,
        ) {
            sleep(POLL_INTERVAL).await;
        }
        Ok(sync)
    })
    .await
}

/// Stores the headers that the peers have. A chain that has halted has no recent tip, which is no error.
pub(super) async fn sync_all_headers(config: &CheckConfig) -> Result<(), CheckError> {
    match sync_headers(config, u64::MAX).await {
        Err(CheckError::MissingHeaders(_)) => Ok(()),
        result => result,
    }
}

async fn wait_for_headers(node: &NodeHandle, end_epoch: u64, timeout: Duration) -> Result<(), CheckError> {
    let (mut previous_status, mut progress_at) = (Status::default(), Instant::now());
    loop {
        let status = node.get_status().await?.protocol;
        // A store that is closed below its pin forgets that its headers link to it.
        if status.sealed_epoch_count >= end_epoch && status.anchor_height.is_none()
            || status.ready && !status.is_checking_tips
        {
            return Ok(());
        } else if status.has_header_progress(&previous_status) {
            progress_at = Instant::now();
        } else if progress_at.elapsed() >= timeout {
            let cause = status.peering.last_seed_error.or(status.not_ready_reason).unwrap_or_default();
            return Err(CheckError::MissingHeaders(format!(
                "the peers have supplied {} sealed epochs, and no recent tip ({cause}); --until-epoch checks a chain that has halted",
                status.sealed_epoch_count
            )));
        }
        previous_status = status;
        sleep(POLL_INTERVAL).await;
    }
}

async fn audit_epochs(node: &NodeHandle, tracker: &mut Tracker<'_>) -> Result<(), CheckError> {
    let mut epochs = tracker.get_epochs();
    while let Some(epoch) = tracker.find_unsaved_epoch(&epochs).filter(|_| !tracker.has_given_up()) {
        epochs.start = epoch + 1;
        node.request_audit(Some(epoch)).await?;
        while node.get_status().await?.protocol.coverage.is_auditing {
            sleep(POLL_INTERVAL).await;
        }
        let report = node.get_coverage(epoch..epoch + 1).await?;
        if report.rows.iter().any(|row| row.is_sampled && row.margin >= Some(0)) {
            tracker.record_audited(epoch);
        } else {
            let seed_error = node.get_status().await?.protocol.peering.last_seed_error;
            let summary = tracker.get_summary(epoch);
            tracker.record_shortfall(Shortfall {
                epoch: summary,
                progress: describe_audit(epoch, &report),
                seed_error,
            });
        }
    }
    Ok(())
}

fn describe_audit(epoch: u64, report: &CoverageReport) -> ChallengeProgress {
    let audit = report.audit.as_ref().filter(|audit| audit.epoch == epoch);
    let confirmed_slice_count = audit.map_or(0, |audit| audit.live_slice_count);
    let margin = report.rows.first().and_then(|row| row.margin).filter(|_| audit.is_some());
    let required_slice_count =
        margin.map_or(report.min_saved_slices, |margin| (i64::from(confirmed_slice_count) - margin) as u32);
    // Each holder of a duplicate id requires one more slice, and claims none of its own.
    let duplicate_count = required_slice_count.saturating_sub(report.min_saved_slices);
    ChallengeProgress {
        claimed_slice_count: audit
            .map_or(0, |audit| audit.claimed_holder_count.saturating_sub(duplicate_count)),
        confirmed_slice_count,
        required_slice_count,
        is_limited_by_subnet_cap: report
            .status
            .coverage_alarm
            .as_ref()
            .is_some_and(|alarm| alarm.contains(SUBNET_CAP_CAUSE)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn expected_manifests_are_awaited_until_the_stall_timeout() {
        for (expects_manifests, expected_duration_s) in [(true, 20), (false, 3)] {
            let status = Status {
                manifest_epoch_count: 2,
                sealed_epoch_count: 5,
                expects_manifests,
                ..Status::default()
            };
            let mut sync = ManifestSync::default();
            let duration_s = (0..60).find(|&time_s| {
                sync.review_status(Duration::from_secs(time_s), &status, Duration::from_secs(20))
            });
            assert_eq!((duration_s, sync.has_timed_out), (Some(expected_duration_s), expects_manifests));
        }
    }
}
