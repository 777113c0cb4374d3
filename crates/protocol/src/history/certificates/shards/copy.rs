//! Copies one shard of each interval whose root the manifest keys have signed, from the holders of the node's slice id
//! or from an archive.
//!
//! The executor stores a shard that has the signed root and the node's index. It verifies no signature, so the node
//! decodes a sample of its copies. See `journal/bundle-roots.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use cistern_code::certificates::{ShardIndices, get_interval};
use cistern_code::statement::Topic;
use rand::RngExt;
use rangemap::RangeSet;

use super::backoff::Backoff;
use crate::fetch::{Need, Peer, Priority, Requester};
use crate::history::manifests::{ARCHIVE_OUTAGE_TIME, list_unfetched_indices};
use crate::ranges::subtract_ranges;
use crate::state::fetcher::Fetcher;
use crate::state::node::NodeState;
use crate::wire::certificate_job::{IntervalReport, list_whole_intervals};
use crate::wire::event::Actions;
use crate::wire::ids::ConnectionId;
use crate::wire::message::Request;

/// A holder is asked only for this many of the first intervals that it may have.
const MAX_ACTIVE_COUNT: usize = 16;
/// One copy in this many is decoded. Header sync verifies twice as many signatures, at the checkpoints.
const COPIES_PER_SAMPLE: u64 = 512;
/// Each copy extends the wait for a busy archive by this much, to at most `ARCHIVE_OUTAGE_TIME` from then.
const ARCHIVE_WAIT_PER_COPY: Duration = Duration::from_secs(10);

#[derive(Debug, Default)]
pub(crate) struct ShardCopier {
    /// The intervals that are left to a copy, and are neither decoded nor fetched raw unless a stream needs them.
    pub(crate) deferred_intervals: RangeSet<u64>,
    /// The copies whose signatures are to be verified.
    pub(super) checked_intervals: RangeSet<u64>,
    /// It follows a check that could not decode its bundle.
    pub(super) check_backoff: Backoff,
    requested_intervals: RangeSet<u64>,
    /// Those for which each holder has sent no shard that the node could keep.
    declined_intervals: BTreeMap<ConnectionId, RangeSet<u64>>,
    /// Those for which a holder has sent the node's index of another bundle.
    disputed_intervals: RangeSet<u64>,
    copy_count: u64,
    /// The end of the wait for a busy archive, which starts once the slice is copied.
    archive_deadline: Option<Duration>,
    /// The next sample so far, after its rank: whether it is disputed, and a random number.
    candidate: Option<(bool, u64, u64)>,
    sampled_intervals: RangeSet<u64>,
}

impl ShardCopier {
    /// Whether a response to `request` could become a copy.
    pub(super) fn is_needed(&self, node: &NodeState, request: &Request) -> bool {
        self.find_interval(request)
            .is_some_and(|interval| !node.local.certificates.held_intervals.contains(&interval))
    }

    fn find_interval(&self, request: &Request) -> Option<u64> {
        let (Request::CertificateShards { intervals: Range { start: interval, .. }, .. }
        | Request::ArchivedShard { interval, .. }) = request
        else {
            return None;
        };
        Some(*interval).filter(|interval| self.requested_intervals.contains(interval))
    }

    /// Returns whether the executor has stored a copy from the response.
    pub(super) fn handle_response(
        &mut self,
        node: &NodeState,
        fetcher: &mut Fetcher,
        (source, request): (ConnectionId, &Request),
        report: &IntervalReport,
    ) -> bool {
        let Some(interval) = self.find_interval(request) else { return false };
        if !node.local.certificates.held_intervals.contains(&interval) {
            self.declined_intervals.entry(source).or_default().insert(interval..interval + 1);
            let indices = ShardIndices::from_slice(&node.config.coding, node.slice);
            if report.shards.values().any(|shard| indices.is_some_and(|indices| indices.contains(shard))) {
                self.disputed_intervals.insert(interval..interval + 1);
            }
            return false;
        }
        self.requested_intervals.remove(interval..interval + 1);
        let now = node.get_time();
        self.archive_deadline = (self.archive_deadline)
            .map(|deadline| (deadline.max(now) + ARCHIVE_WAIT_PER_COPY).min(now + ARCHIVE_OUTAGE_TIME));
        self.sample_copy(interval, fetcher.rng.random());
        true
    }

    /// Of each `COPIES_PER_SAMPLE` copies, samples a disputed one if there is any, and else that of the highest `rank`.
    fn sample_copy(&mut self, interval: u64, rank: u64) {
        let candidate = (self.disputed_intervals.contains(&interval), rank, interval);
        self.candidate = self.candidate.max(Some(candidate));
        self.copy_count += 1;
        if let Some((.., interval)) =
            self.candidate.take_if(|_| self.copy_count.is_multiple_of(COPIES_PER_SAMPLE))
        {
            self.sampled_intervals.insert(interval..interval + 1);
        }
    }

    /// The bundle of the copy of `interval` could not be decoded.
    pub(super) fn record_check_failure(&mut self, node: &NodeState, interval: u64) {
        self.sampled_intervals.remove(interval..interval + 1);
        self.check_backoff.record_failure(node.get_time());
    }

    /// `is_copying_slice` is set while the node searches for the holders of its id, or copies from them.
    pub(crate) fn poll(
        &mut self,
        node: &NodeState,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
        shard_bytes: u64,
        is_copying_slice: bool,
    ) {
        self.checked_intervals = self.select_checks(node);
        self.declined_intervals.retain(|&connection, _| fetcher.peers.get(connection).is_some());
        let attested_intervals = node.local.get_inventory().statements.get_attested(Topic::BundleRoot);
        let missing_intervals = list_copyable_intervals(node, attested_intervals);
        self.deferred_intervals = match is_copying_slice {
            true => {
                &missing_intervals
                    | &list_copyable_intervals(
                        node,
                        &list_unfetched_indices(node, fetcher, Topic::BundleRoot),
                    )
            }
            false => RangeSet::new(),
        };
        self.archive_deadline.take_if(|_| is_copying_slice || missing_intervals.is_empty());
        // Until then the store may have another slice id.
        let is_id_stored = node.is_provisional() || !node.local.get_inventory().slice_epochs.is_empty();
        if missing_intervals.is_empty() || !is_id_stored {
            return;
        }
        let sources = fetcher.peers.iter().filter(|(_, peer)| claims_roots(peer));
        let (mut holder_offers, mut archive_offers, mut expected_intervals) =
            (Vec::new(), Vec::new(), RangeSet::new());
        for (connection, peer) in sources {
            let (offers, intervals) = if is_holder(node, peer) {
                (&mut holder_offers, missing_intervals.clone())
            } else if !peer.announcement.archived_epochs.is_empty() {
                (
                    &mut archive_offers,
                    &missing_intervals & &list_epoch_intervals(node, &peer.announcement.archived_epochs),
                )
            } else {
                continue;
            };
            let intervals =
                subtract_ranges(&intervals, self.declined_intervals.entry(connection).or_default());
            if peer.is_reliable(node.get_time()) {
                self.deferred_intervals.extend(intervals.iter().cloned());
                expected_intervals.extend(intervals.iter().filter(|_| is_holder(node, peer)).cloned());
            }
            offers.push((connection, intervals));
        }
        // A crowd keeps an archive busy, which is no reason to download whole bundles from it. Any peer can claim to be
        // one, so only copies prolong that wait.
        if node.get_time() < *self.archive_deadline.get_or_insert(node.get_time() + ARCHIVE_OUTAGE_TIME) {
            let archived_intervals = list_epoch_intervals(node, &node.list_archived_epochs());
            for (_, intervals) in &archive_offers {
                self.deferred_intervals.extend(intervals.intersection(&archived_intervals));
            }
        }
        // An archive encodes the whole bundle for each shard, so a reliable holder goes first.
        archive_offers.iter_mut().for_each(|offer| offer.1 = subtract_ranges(&offer.1, &expected_intervals));
        self.request_shards(node, fetcher, actions, shard_bytes, &holder_offers, |interval| {
            Request::CertificateShards { intervals: interval..interval + 1, sample_offset: None }
        });
        self.request_shards(node, fetcher, actions, shard_bytes, &archive_offers, |interval| {
            Request::ArchivedShard { interval, slice: node.slice }
        });
    }

    fn request_shards(
        &mut self,
        node: &NodeState,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
        shard_bytes: u64,
        offers: &[(ConnectionId, RangeSet<u64>)],
        create_request: impl Fn(u64) -> Request,
    ) {
        let first_intervals = offers
            .iter()
            .flat_map(|(_, intervals)| intervals.iter().cloned().flatten().take(MAX_ACTIVE_COUNT));
        for interval in BTreeSet::from_iter(first_intervals) {
            let sources = Vec::from_iter(
                offers.iter().filter(|offer| offer.1.contains(&interval)).map(|offer| offer.0),
            );
            let need =
                Need::new(Requester::Certificates, Priority::Urgent, create_request(interval), shard_bytes);
            if fetcher.get_engine(node, actions).fetch_among(need, &sources).is_some() {
                self.requested_intervals.insert(interval..interval + 1);
            }
        }
    }

    /// A full rebuild verifies every copy, a signer those that need new signatures, and a verification of history those
    /// that it has passed.
    fn select_checks(&self, node: &NodeState) -> RangeSet<u64> {
        let (local, config) = (&node.local, &node.config.join);
        let (copied_intervals, inventory) =
            (local.certificates.list_copied_intervals(), local.get_inventory());
        let mut intervals = self.sampled_intervals.clone();
        if node.config.is_full_rebuild {
            return copied_intervals;
        }
        if config.is_signer {
            intervals.extend(subtract_ranges(
                &copied_intervals,
                inventory.statements.get_attested(Topic::BundleRoot),
            ));
        }
        if let Some(epochs) =
            inventory.verified_epochs.get(&0).filter(|_| config.verification_bytes_per_s.is_some())
        {
            let end_height = local.get_heights(epochs.end.min(local.get_epoch_count())).start;
            intervals.insert(0..get_interval(end_height) + 1);
        }
        &intervals & &copied_intervals
    }
}

/// Those of the `signed_intervals` of which the node has all headers and no certificate.
fn list_copyable_intervals(node: &NodeState, signed_intervals: &RangeSet<u64>) -> RangeSet<u64> {
    if node.config.is_full_rebuild || ShardIndices::from_slice(&node.config.coding, node.slice).is_none() {
        return RangeSet::new();
    }
    let mut intervals = subtract_ranges(signed_intervals, &node.local.certificates.held_intervals);
    intervals.remove(get_interval(node.local.get_next_height())..u64::MAX);
    intervals
}

/// The intervals that lie wholly within the sealed ones of `epochs`.
pub(super) fn list_epoch_intervals(node: &NodeState, epochs: &RangeSet<u64>) -> RangeSet<u64> {
    let get_first_height = |epoch| node.local.get_heights(epoch).start;
    let heights = epochs.iter().map(|run| get_first_height(run.start)..get_first_height(run.end));
    list_whole_intervals(&heights.filter(|heights| !heights.is_empty()).collect())
}

/// Earlier releases draw the index of each shard, and claim no statement.
fn claims_roots(peer: &Peer) -> bool {
    peer.key_claims.statements.iter().any(|claim| claim.topic == Topic::BundleRoot)
}

fn is_holder(node: &NodeState, peer: &Peer) -> bool {
    peer.announcement.slice == node.slice && !peer.announcement.slice_epochs.is_empty()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_copy_in_512_is_sampled_and_a_disputed_one_goes_first() {
        let mut copier =
            ShardCopier { disputed_intervals: RangeSet::from([700..701; 1]), ..Default::default() };
        for interval in 0..3 * 512 - 1 {
            copier.sample_copy(interval, u64::from(interval % 512 == 100));
        }
        assert_eq!(Vec::from_iter(copier.sampled_intervals), [100..101, 700..701]);
    }
}
