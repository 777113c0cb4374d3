//! Checks that the network has saved a certificate of each block that has one in an archive.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use cistern_code::certificates::{HeightMask, get_interval, get_interval_heights};
use cistern_protocol::{Event, Job, Outcome};
use cistern_store::Store;

use super::challenger::Challenger;
use super::network::sync_all_headers;
use super::{CheckConfig, CheckError};
use crate::clock::read_clocks;
use crate::directory::open_reader_directory;
use crate::executor::certificates::run_store_job;

impl Challenger<'_> {
    /// Returns the first of `heights`, which are given by interval, whose certificate is not saved.
    pub(super) async fn find_unsaved_certificate(
        &mut self,
        store: &Store,
        heights: BTreeMap<u64, HeightMask>,
        stall_timeout: Duration,
    ) -> Option<u64> {
        self.protocol.challenge_archived_certificates(heights);
        let (mut unsaved_height, mut progress_at) = (0, read_clocks(0).monotonic);
        loop {
            while let Some(action) = self.protocol.poll_action(read_clocks(0)) {
                if let Some(Job::Certificate(job)) = self.run_network_action(action)
                    && let Some(outcome) = run_store_job(store, job)
                {
                    self.protocol.handle_event(read_clocks(0), Event::Outcome(Outcome::Certificate(outcome)));
                }
            }
            let (now, height) = (read_clocks(0), self.protocol.find_unsaved_archived_certificate()?);
            if height != unsaved_height {
                (unsaved_height, progress_at) = (height, now.monotonic);
            } else if now.monotonic >= progress_at + stall_timeout {
                return Some(height);
            }
            for event in
                self.wait_for_events(self.protocol.get_next_timeout().saturating_sub(now.monotonic)).await
            {
                self.protocol.handle_event(read_clocks(0), event);
            }
        }
    }
}

/// Checks `heights` of the interval in which the archive ends again, with the peers' later headers. The network's bundle
/// has the certificates of those too, and is readable only if all are valid.
pub(super) async fn check_last_interval(
    config: &CheckConfig,
    heights: BTreeMap<u64, HeightMask>,
) -> Result<Option<u64>, CheckError> {
    sync_all_headers(config).await?;
    let store = Arc::new(open_reader_directory(&config.node.data_directory, &config.node.genesis)?);
    Ok(Challenger::new(&config.node, &store)?
        .find_unsaved_certificate(&store, heights, config.stall_timeout)
        .await)
}

/// Checkpoints and handovers are left out, since every node has their certificates with its headers.
pub(super) fn list_certified_heights(
    store: &Store,
    checked_heights: Range<u64>,
) -> BTreeMap<u64, HeightMask> {
    let masks = (get_interval(checked_heights.start)..=get_interval(checked_heights.end)).map(|interval| {
        let raw_heights = store.get_interval_summary(interval).raw_heights;
        let heights = get_interval_heights(interval)
            .filter(|&height| checked_heights.contains(&height) && raw_heights.contains(height));
        (interval, HeightMask::from_iter(heights))
    });
    masks.filter(|(_, heights)| !heights.is_empty()).collect()
}
