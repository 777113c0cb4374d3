//! Acts on the responses of one fetch, by its purpose.

use cistern_code::certificates::{BundleRoot, HeightMask, get_interval_heights};
use rand::RngExt;

use super::backoff::Backoff;
use super::fetch::ShardFetch;
use super::{Purpose, Shards, is_archived};
use crate::history::certificates::{create_need, draw_peers};
use crate::peers::Peering;
use crate::state::fetcher::Fetcher;
use crate::state::node::NodeState;
use crate::wire::certificate_job::BundleRetention;
use crate::wire::event::Actions;
use crate::wire::message::{MAX_CERTIFICATE_PAYLOAD_BYTES, Request};

/// The peers that are asked for raw certificates when the shards do not suffice.
const RAW_SOURCE_COUNT: usize = 3;

impl Shards {
    pub(in crate::history::certificates) fn record_valid_bundles(
        &mut self,
        interval: u64,
        roots: &[BundleRoot],
    ) {
        let groups = self.find_fetch(interval).into_iter().flat_map(|fetch| &mut fetch.responses.groups);
        groups.for_each(|(root, group)| group.is_verified |= roots.contains(root));
    }

    /// Returns false if `fetch` has failed.
    pub(super) fn evaluate_fetch(
        &mut self,
        node: &NodeState,
        peering: &mut Peering,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
        fetch: &mut ShardFetch,
    ) -> bool {
        fetch.update_peers(node, fetcher);
        if (fetch.is_round_complete() || !fetch.purpose.counts_holders())
            && std::mem::take(&mut fetch.has_changed)
        {
            self.use_responses(node, peering, fetcher, actions, fetch);
        }
        if !self.is_needed(node, fetch.purpose, fetch.interval) {
            return self.update_purpose(node, peering, fetcher, fetch);
        }
        if !fetch.is_decoding && fetch.take_fallback(node, fetcher) {
            self.run_fallback(node, peering, fetcher, actions, fetch);
        }
        if fetch.is_decoding || !fetch.has_failed(node, fetcher) {
            return true;
        }
        self.cursors[fetch.purpose as usize].has_failed = true;
        if fetch.purpose == Purpose::Read {
            self.read_failure_times.entry(fetch.interval).or_insert(node.get_time());
        }
        match fetch.purpose {
            Purpose::Read | Purpose::Adopt => {
                self.offers.record_failure(node, peering, fetcher, fetch.interval)
            }
            Purpose::Audit => self.audit.intervals.remove(fetch.interval..fetch.interval + 1),
            Purpose::Verify => {
                self.copier.record_check_failure(node, fetch.interval);
                self.audit.intervals.insert(fetch.interval..fetch.interval + 1)
            }
            Purpose::Prune => self.tour_backoff.record_failure(node.get_time()),
            Purpose::Drain => self.drain_backoff.record_failure(node.get_time()),
            Purpose::Archive => {}
        }
        false
    }

    fn use_responses(
        &mut self,
        node: &NodeState,
        peering: &Peering,
        fetcher: &Fetcher,
        actions: &mut Actions,
        fetch: &mut ShardFetch,
    ) {
        let (interval, responses) = (fetch.interval, &fetch.responses);
        let held_heights = node.local.certificates.get_summary(interval).get_held_heights();
        match fetch.purpose {
            Purpose::Read | Purpose::Adopt => fetch.decode_bundles(
                fetcher,
                actions,
                select_bundles(fetch, fetch.needed_heights, !held_heights),
            ),
            Purpose::Prune => {
                let mut bundles = responses.select_saved_bundles(node, peering, fetcher, interval);
                // An interval has one fetch, so a proof that keeps failing must not keep its other certificates away.
                if bundles.is_empty() {
                    let missing_heights = self.get_needed_heights(node, Purpose::Adopt, interval);
                    bundles = select_bundles(fetch, missing_heights, missing_heights);
                }
                fetch.decode_bundles(fetcher, actions, bundles)
            }
            Purpose::Archive => {
                match responses.find_unsaved_heights(node, peering, fetcher, interval, fetch.needed_heights) {
                    heights if heights.is_empty() => _ = self.archived_heights.remove(&interval),
                    heights => {
                        self.archived_heights.insert(interval, heights);
                        // Holders may have copied their shards under a root that stolen manifest keys have signed.
                        fetch.decode_bundles(
                            fetcher,
                            actions,
                            select_bundles(fetch, heights, HeightMask::default()),
                        )
                    }
                }
            }
            Purpose::Drain => {
                let heights = fetch.needed_heights
                    - responses.find_saved_own_heights(
                        node,
                        peering,
                        fetcher,
                        interval,
                        get_held_roots(fetch),
                    );
                let heights = responses.find_unsaved_heights(node, peering, fetcher, interval, heights);
                if heights.is_empty() {
                    self.drained_intervals.remove(interval..interval + 1);
                    self.proven_intervals.insert(interval..interval + 1);
                    self.drain_backoff = Backoff::default();
                } else {
                    let mut bundles = select_bundles(fetch, heights, HeightMask::default());
                    bundles.retain(|(root, _)| !get_held_roots(fetch).contains(root));
                    fetch.decode_bundles(fetcher, actions, bundles)
                }
            }
            Purpose::Audit if find_unsupported_heights(node, peering, fetcher, fetch).is_empty() => {
                self.audit.intervals.remove(interval..interval + 1)
            }
            Purpose::Audit => {}
            Purpose::Verify => {
                let mut bundles = select_bundles(fetch, fetch.needed_heights, HeightMask::default());
                bundles.retain(|(root, _)| get_held_roots(fetch).contains(root));
                fetch.decode_bundles(fetcher, actions, bundles)
            }
        }
    }

    /// Fetches raw certificates, which either replace the shards or make the node's bundle agree with that of its peers.
    fn run_fallback(
        &mut self,
        node: &NodeState,
        peering: &Peering,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
        fetch: &mut ShardFetch,
    ) {
        let (interval, now) = (fetch.interval, node.get_time());
        let mut heights = fetch.needed_heights;
        match fetch.purpose {
            Purpose::Audit => {
                heights = find_unsupported_heights(node, peering, fetcher, fetch);
                self.audit.record_failure(now, interval);
                fetch.decode_bundles(fetcher, actions, select_bundles(fetch, heights, heights));
            }
            // Peers that agree on one bundle have no certificate that would change it.
            Purpose::Prune if fetch.responses.groups.len() > 1 => heights = !HeightMask::default(),
            Purpose::Prune | Purpose::Archive | Purpose::Drain | Purpose::Verify => return,
            Purpose::Read | Purpose::Adopt => {}
        }
        let holders = fetch.responses.list_raw_holders(|raw_heights| raw_heights.overlaps(heights));
        for source in draw_peers(node, fetcher, |source, _| holders.contains(&source))
            .into_iter()
            .take(RAW_SOURCE_COUNT)
        {
            if fetch.purpose == Purpose::Prune {
                heights = draw_page(node, fetcher, interval);
            }
            fetcher
                .get_engine(node, actions)
                .fetch_from(create_need(Request::Certificates { interval, heights }), source);
        }
    }
}

/// Selects the bundles with any of `needed_heights`. Those with any of `stored_heights` are stored raw.
fn select_bundles(
    fetch: &ShardFetch,
    needed_heights: HeightMask,
    stored_heights: HeightMask,
) -> Vec<(BundleRoot, BundleRetention)> {
    let groups =
        fetch.responses.list_groups().into_iter().filter(|(_, group)| group.heights.overlaps(needed_heights));
    let bundles = groups.map(|(root, group)| match group.heights.overlaps(stored_heights) {
        true => (root, BundleRetention::Raw),
        false => (root, BundleRetention::None),
    });
    bundles.collect()
}

fn find_unsupported_heights(
    node: &NodeState,
    peering: &Peering,
    fetcher: &Fetcher,
    fetch: &ShardFetch,
) -> HeightMask {
    let (interval, responses) = (fetch.interval, &fetch.responses);
    let heights = responses.find_unsupported_heights(node, peering, fetcher, interval, get_held_roots(fetch));
    // The holders of an archived bundle may still be too few, while the archive shows that it keeps the bundle.
    let is_kept = fetch.is_sampled() && is_archived(node, interval) && responses.has_archive_of(heights);
    if is_kept { HeightMask::default() } else { heights }
}

fn get_held_roots(fetch: &ShardFetch) -> &[BundleRoot] {
    fetch.description.as_ref().map_or(&[], |description| &description.held_roots)
}

/// A response ends at the payload limit, so a node whose variants of more certificates than that must agree with its
/// peers' requests the heights from a random page on.
fn draw_page(node: &NodeState, fetcher: &mut Fetcher, interval: u64) -> HeightMask {
    let summary = node.local.certificates.get_summary(interval);
    // `excess_bytes` omits the budget, and a peer's certificates may be longer, so a page is half a payload.
    let page_count = summary.excess_bytes.div_ceil(MAX_CERTIFICATE_PAYLOAD_BYTES / 2).max(1);
    let skipped_count =
        fetcher.rng.random_range(0..page_count) * u64::from(summary.raw_heights.count_heights()) / page_count;
    let raw_heights = get_interval_heights(interval).filter(|&height| summary.raw_heights.contains(height));
    !HeightMask::from_iter(raw_heights.take(skipped_count as usize))
}
