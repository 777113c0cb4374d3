//! Requests the shards of one interval from drawn peers.

use std::collections::BTreeSet;
use std::time::Duration;

use cistern_code::certificates::{BundleRoot, DATA_SHARD_COUNT, HeightMask, get_interval_heights};

use super::Purpose;
use super::responses::{Responses, Usage};
use crate::fetch::{Lateness, Need, Peer, Priority, Requester};
use crate::history::certificates::{draw_peers, run_job};
use crate::peers::Peering;
use crate::state::fetcher::Fetcher;
use crate::state::node::NodeState;
use crate::wire::certificate_job::{BundleRetention, CertificateJob, IntervalDescription, IntervalReport};
use crate::wire::event::Actions;
use crate::wire::ids::ConnectionId;
use crate::wire::message::Request;

/// A fetch fails once no further address group has sent a shard for this long, beyond the timeout of a request.
/// Further peers are dialed in that time.
pub(super) const DIAL_TIME: Duration = Duration::from_secs(8);
/// The requests beyond the missing shards, which make up for a third of liars.
const SPARE_REQUEST_COUNT: usize = DATA_SHARD_COUNT / 2;

#[derive(Debug)]
pub(super) struct ShardFetch {
    pub(super) interval: u64,
    pub(super) purpose: Purpose,
    pub(super) request: Request,
    /// No peer is asked until the store has supplied this.
    pub(super) description: Option<IntervalDescription>,
    pub(super) responses: Responses,
    /// The heights that `purpose` is about.
    pub(super) needed_heights: HeightMask,
    /// Whether `responses` or the store have changed since the last evaluation.
    pub(super) has_changed: bool,
    /// Whether a `Recover` job is running.
    pub(super) is_decoding: bool,
    /// The decodings so far, none of which is repeated.
    decodings: BTreeSet<(BundleRoot, BundleRetention)>,
    /// The peers that were drawn and have not responded since.
    drawn_peers: BTreeSet<ConnectionId>,
    /// Those that have been neither late nor busy, in the order of the draw.
    awaited_peers: Vec<ConnectionId>,
    pub(super) started_at: Duration,
    /// When the fetch started, or a further address group last sent a shard.
    progress_at: Duration,
    /// When it started, or [`Self::take_fallback`] last returned true.
    fallback_at: Duration,
}

impl ShardFetch {
    pub(super) fn start(
        node: &NodeState,
        actions: &mut Actions,
        interval: u64,
        purpose: Purpose,
        sample_offset: Option<u8>,
    ) -> Self {
        run_job(actions, CertificateJob::Describe(interval));
        Self {
            interval,
            purpose,
            request: Request::CertificateShards { intervals: interval..interval + 1, sample_offset },
            description: None,
            responses: Responses::new(node),
            needed_heights: HeightMask::default(),
            has_changed: false,
            is_decoding: false,
            decodings: BTreeSet::new(),
            drawn_peers: BTreeSet::new(),
            awaited_peers: Vec::new(),
            started_at: node.get_time(),
            progress_at: node.get_time(),
            fallback_at: node.get_time(),
        }
    }

    /// Whether each responder must send a random certificate for its raw heights to count.
    pub(super) fn is_sampled(&self) -> bool {
        matches!(self.request, Request::CertificateShards { sample_offset: Some(_), .. })
    }

    pub(super) fn add_report(
        &mut self,
        node: &NodeState,
        peering: &Peering,
        fetcher: &Fetcher,
        source: ConnectionId,
        report: IntervalReport,
    ) {
        self.drawn_peers.remove(&source);
        self.has_changed = true;
        if self.responses.add_report(peering, fetcher, source, report, self.needed_heights) {
            self.progress_at = node.get_time();
        }
    }

    /// Stops awaiting the peers that have responded, are late or have left.
    pub(super) fn update_peers(&mut self, node: &NodeState, fetcher: &Fetcher) {
        self.responses.remove_closed_connections(fetcher);
        self.responses.expire_visits(node, fetcher);
        let mut drawn_peers = std::mem::take(&mut self.drawn_peers);
        drawn_peers.retain(|&source| fetcher.peers.get(source).is_some_and(|peer| self.is_source(peer)));
        self.drawn_peers = drawn_peers;
        self.awaited_peers.retain(|&source| {
            // The later requests of a peer lag merely because they are queued.
            let oldest_claim =
                fetcher.requests.iter_source_claims(Requester::Certificates, source..=source).next();
            self.drawn_peers.contains(&source)
                && oldest_claim.is_none_or(|claim| claim.lateness == Lateness::OnTime && !claim.is_expired)
                && (fetcher.peers.get(source))
                    .is_some_and(|peer| peer.is_responsive(node.get_time()) && peer.has_credit())
        });
    }

    /// A peer on another branch supplies the shards of common history, and counts as no holder.
    fn is_source(&self, peer: &Peer) -> bool {
        !peer.is_conflicting()
            || !self.purpose.counts_holders()
                && get_interval_heights(self.interval).end <= peer.get_shared_end()
    }

    /// Liars answer first, so holders are counted only once no peer is awaited.
    pub(super) fn is_round_complete(&self) -> bool {
        self.description.is_some() && self.awaited_peers.is_empty()
    }

    fn has_expired(&self, node: &NodeState, fetcher: &Fetcher, started_at: Duration) -> bool {
        self.description.as_ref().is_some_and(|description| {
            let timeout =
                fetcher.requests.get_progress_timeout(&fetcher.peers, description.estimate_response_bytes());
            node.get_time() >= started_at + DIAL_TIME + timeout
        })
    }

    /// The time in which a count of holders waits for visits is no part of its timeout.
    pub(super) fn restart_timeout(&mut self, now: Duration) {
        self.progress_at = now;
        // The fallback of an audit stores certificates raw, which only a complete count justifies.
        if self.purpose == Purpose::Audit {
            self.fallback_at = now;
        }
    }

    pub(super) fn has_failed(&self, node: &NodeState, fetcher: &Fetcher) -> bool {
        self.is_round_complete() && self.has_expired(node, fetcher, self.progress_at)
    }

    /// Returns whether it is time to ask for raw certificates instead. New peers do not postpone that.
    pub(super) fn take_fallback(&mut self, node: &NodeState, fetcher: &Fetcher) -> bool {
        let is_due = self.is_round_complete()
            && self.has_expired(node, fetcher, self.fallback_at.min(self.progress_at));
        if is_due {
            self.fallback_at = node.get_time();
        }
        is_due
    }

    /// Decodes those of `bundles` whose shards are in memory, and asks the holders of the others again.
    pub(super) fn decode_bundles(
        &mut self,
        fetcher: &Fetcher,
        actions: &mut Actions,
        mut bundles: Vec<(BundleRoot, BundleRetention)>,
    ) {
        self.responses.groups.values_mut().for_each(|group| group.usage = Usage::Unused);
        bundles.retain(|bundle| !self.decodings.contains(bundle));
        let mut shard_sets = Vec::new();
        for (root, retention) in bundles {
            let group = self.responses.groups.get_mut(&root).expect("bundles are selected among the groups");
            if group.count_missing_shards() == 0 {
                group.usage = Usage::Decoding;
                shard_sets.push(group.create_shard_set(retention));
                self.decodings.insert((root, retention));
                continue;
            }
            let is_reachable = |source| {
                fetcher.peers.get(source).is_some()
                    && (!self.drawn_peers.contains(&source) || self.awaited_peers.contains(&source))
            };
            let holders = group
                .holders
                .iter()
                .filter(|holder| group.has_data(holder.index) || is_reachable(holder.source));
            let holders = Vec::from_iter(holders);
            if BTreeSet::from_iter(holders.iter().map(|holder| holder.index)).len() >= DATA_SHARD_COUNT {
                let sources =
                    holders.iter().filter(|holder| !group.has_data(holder.index)).map(|holder| holder.source);
                self.awaited_peers.extend(sources.filter(|&source| self.drawn_peers.insert(source)));
                group.usage = Usage::Selected;
            }
        }
        if !shard_sets.is_empty() {
            self.is_decoding = true;
            run_job(actions, CertificateJob::Recover { interval: self.interval, shard_sets });
        }
    }

    /// Takes the outcome of the `Recover` job. `liars` sent the shards of the invalid bundles.
    pub(super) fn end_decoding(
        &mut self,
        peering: &mut Peering,
        fetcher: &mut Fetcher,
        liars: &BTreeSet<ConnectionId>,
        is_local_fault: bool,
    ) {
        (self.is_decoding, self.has_changed) = (false, true);
        for group in self.responses.groups.values_mut() {
            if std::mem::take(&mut group.usage) == Usage::Decoding && liars.is_empty() && !is_local_fault {
                group.holders.iter().for_each(|holder| fetcher.credit_peer(peering, holder.source, 0));
            }
        }
        self.responses.remove_responders(liars);
        if is_local_fault {
            self.decodings.clear();
        }
    }

    /// A decoding needs a few more peers than it lacks shards. A count of holders needs all, in rounds.
    fn count_further_peers(&self) -> usize {
        if self.purpose.counts_holders() {
            return if self.awaited_peers.is_empty() { usize::MAX } else { 0 };
        }
        (self.count_missing_shards() + SPARE_REQUEST_COUNT).saturating_sub(self.awaited_peers.len())
    }

    fn count_missing_shards(&self) -> usize {
        let groups =
            self.responses.groups.values().filter(|group| group.heights.overlaps(self.needed_heights));
        let missing_counts = groups.map(|group| group.count_missing_shards()).filter(|&count| count > 0);
        missing_counts.min().unwrap_or(DATA_SHARD_COUNT)
    }

    pub(super) fn has_asked(&self, source: ConnectionId) -> bool {
        self.drawn_peers.contains(&source) || self.responses.has_response(source)
    }

    pub(super) fn is_awaited(&self, source: ConnectionId) -> bool {
        self.awaited_peers.contains(&source)
    }

    /// Whether a decoding needs further peers even if every awaited one sends a shard.
    pub(super) fn lacks_awaited_peers(&self) -> bool {
        self.description.is_some()
            && !self.is_decoding
            && self.awaited_peers.len() < self.count_missing_shards()
    }

    /// States the need for the response of each drawn peer. Peers are drawn and not ranked, since liars answer first.
    pub(super) fn request_shards(&mut self, node: &NodeState, fetcher: &mut Fetcher, actions: &mut Actions) {
        let Some(description) = self.description.as_ref().filter(|_| !self.is_decoding) else { return };
        let (now, byte_count) = (node.get_time(), description.estimate_response_bytes());
        let further_count = self.count_further_peers();
        if further_count > 0 && !self.has_expired(node, fetcher, self.progress_at) {
            let is_new = |source| !self.drawn_peers.contains(&source) && !self.responses.has_response(source);
            let mut sources =
                draw_peers(node, fetcher, |source, peer| is_new(source) && self.is_source(peer));
            sources.truncate(further_count);
            self.drawn_peers.extend(&sources);
            self.awaited_peers.extend(sources);
        }
        let need = Need::new(Requester::Certificates, Priority::Urgent, self.request.clone(), byte_count);
        let admitted_count = fetcher.requests.count_admitted_shard_requests(now, &fetcher.peers);
        let requests = self.awaited_peers.iter().chain(&self.drawn_peers).filter_map(|&source| {
            // The trust window bounds the unverified responses of a peer, but other consumers must not fill it.
            let has_capacity = fetcher.peers.get(source)?.can_take_request(now)
                || fetcher
                    .requests
                    .iter_source_claims(Requester::Certificates, source..=source)
                    .next()
                    .is_none();
            has_capacity.then(|| fetcher.get_engine(node, actions).fetch_from(need.clone(), source))?
        });
        requests.take(admitted_count).for_each(drop);
    }
}
