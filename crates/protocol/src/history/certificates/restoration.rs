//! Fetches pruned certificates raw again once too few nodes remain to decode their shards.
//!
//! A weight counts a shard like a raw certificate, so a peer to which they were posted again claims nothing new.

use std::collections::BTreeMap;
use std::time::Duration;

use cistern_code::certificates::{DATA_SHARD_COUNT, get_interval};
use rand::seq::SliceRandom;

use super::{create_need, draw_peers, shares_branch};
use crate::fetch::Requester;
use crate::state::context::Context;
use crate::wire::certificate_job::IntervalClaim;
use crate::wire::ids::ConnectionId;
use crate::wire::message::Request;

/// In each round, `SOURCE_COUNT` drawn peers are asked for the index of the next `PAGE_INTERVAL_COUNT` intervals.
const ROUND_INTERVAL: Duration = Duration::from_secs(20);
const SOURCE_COUNT: usize = 8;
const PAGE_INTERVAL_COUNT: u64 = 1024;

#[derive(Debug, Default)]
pub(super) struct Restoration {
    /// Whether the node had pruned certificates and knew too few live nodes at the start of this round.
    is_needed: bool,
    round_started_at: Duration,
    round_count: u64,
    /// The intervals that each peer claims to hold raw, and has not been asked for.
    offered_intervals: BTreeMap<ConnectionId, Vec<u64>>,
}

impl Restoration {
    pub(super) fn add_index(
        &mut self,
        context: &mut Context,
        source: ConnectionId,
        claims: &[(u64, IntervalClaim)],
    ) {
        if self.is_needed && !self.offered_intervals.contains_key(&source) {
            let mut intervals =
                Vec::from_iter(claims.iter().filter(|entry| entry.1.has_raw).map(|entry| entry.0));
            intervals.shuffle(&mut context.rng);
            self.offered_intervals.insert(source, intervals);
        }
    }

    pub(super) fn poll(&mut self, context: &mut Context) {
        if context.get_time() >= self.round_started_at + ROUND_INTERVAL {
            self.start_round(context);
        }
        self.offered_intervals.retain(|&source, intervals| {
            while context
                .requests
                .iter_source_claims(Requester::Certificates, source..=source)
                .next()
                .is_none()
                && context.peers.get(source).is_some()
                && let Some(&interval) = intervals.last()
            {
                let heights = context.local.certificates.get_summary(interval).get_pruned_heights();
                let need = create_need(Request::Certificates { interval, heights });
                if !heights.is_empty() && context.get_engine().fetch_from(need, source).is_none() {
                    break;
                }
                intervals.pop();
            }
            !intervals.is_empty() && context.peers.get(source).is_some()
        });
    }

    fn start_round(&mut self, context: &mut Context) {
        self.round_started_at = context.get_time();
        self.is_needed =
            context.local.certificates.status.coded_certificate_count > 0 && has_too_few_holders(context);
        if !self.is_needed {
            return self.offered_intervals.clear();
        }
        let page_count = get_interval(context.local.get_next_height()) / PAGE_INTERVAL_COUNT + 1;
        let start = self.round_count % page_count * PAGE_INTERVAL_COUNT;
        self.round_count += 1;
        let need = create_need(Request::CertificateIndex { intervals: start..start + PAGE_INTERVAL_COUNT });
        for source in draw_peers(context, |_, _, peer| shares_branch(peer)).into_iter().take(SOURCE_COUNT) {
            context.get_engine().fetch_from(need.clone(), source);
        }
    }
}

fn has_too_few_holders(context: &Context) -> bool {
    let mut dialed_peers = context.peers.iter().filter(|(_, peer)| peer.info.is_outbound);
    let mut holders =
        context.peering.iter_known_holders(context.now).filter(|holder| holder.failure_count == 0);
    dialed_peers.nth(DATA_SHARD_COUNT - 1).is_none() && holders.nth(DATA_SHARD_COUNT - 1).is_none()
}
