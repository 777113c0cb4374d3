//! Which peer is asked for which bodies. Small bodies go in batches, and a large one in pieces to several peers.

use std::collections::BTreeMap;
use std::ops::Range;

use rand::seq::{IteratorRandom, SliceRandom};
use rangemap::RangeSet;

use super::BodyFetcher;
use super::body_budget::BodyBudget;
use super::body_lengths::BodyLengths;
use super::partial_bodies::PartialBodies;
use super::scarce_bodies::{Holders, ScarcePart, is_contended};
use crate::fetch::{Need, Peer, Priority, Requester};
use crate::state::fetcher::Fetcher;
use crate::state::node::NodeState;
use crate::wire::event::Actions;
use crate::wire::ids::{ConnectionId, RequestId};
use crate::wire::message::{
    Load, MAX_BODIES_PER_REQUEST, MAX_BODY_BATCH_BYTES, MAX_NEW_BLOCK_COUNT, Request,
};
use crate::wire::piece::{PieceLayout, PieceMask, iter_indices};

/// The scan of a gap ends after this many bodies whose holders are all occupied.
const MAX_WAITING_BODY_COUNT: usize = 4;
/// A scarce request is drawn from this many of the first pieces and batches that have a single source.
const MAX_SCARCE_PART_COUNT: usize = 16;
/// A body is late once the chain has this many headers from its own on.
const MIN_HEDGED_AGE_BLOCK_COUNT: u64 = 3;
/// Its last pieces are hedged, up to this many requests for each, while they need this many latencies of the best other source.
const MAX_HEDGED_PIECE_COUNT: u32 = 8;
const MAX_PIECE_CLAIM_COUNT: usize = 4;
const HEDGED_LATENCY_COUNT: f64 = 2.0;
/// The least of many estimates is too low.
const MIN_HEDGE_LATENCY_S: f64 = 0.5;
/// A joiner needs none of this many newest bodies to become ready. They are half of the lag that readiness allows.
const OPTIONAL_BLOCK_COUNT: u64 = 7;

/// What is requested or with the executor.
#[derive(Debug, Default)]
pub(crate) struct Claims {
    whole_heights: RangeSet<u64>,
    pieces: BTreeMap<u64, PieceMask>,
}

impl Claims {
    pub(crate) fn new(fetcher: &Fetcher) -> Self {
        let mut claims = Self::default();
        fetcher.requests.iter_claims(Requester::Bodies).for_each(|claim| claims.insert(&claim.request));
        claims
    }

    fn insert(&mut self, request: &Request) {
        match request {
            Request::Bodies { heights } => self.whole_heights.insert(heights.clone()),
            Request::BodyPiece { height, index } => *self.pieces.entry(*height).or_default() |= 1 << index,
            _ => {}
        }
    }

    fn get_pieces(&self, height: u64) -> PieceMask {
        self.pieces.get(&height).copied().unwrap_or(0)
    }

    pub(super) fn iter_heights(&self) -> impl Iterator<Item = u64> {
        self.whole_heights.iter().cloned().flatten().chain(self.pieces.keys().copied())
    }

    pub(crate) fn contains(&self, height: u64) -> bool {
        self.whole_heights.contains(&height) || self.pieces.contains_key(&height)
    }
}

impl BodyFetcher {
    /// Requests the missing bodies of `ranges` in order, while the link, the memory and the peers have capacity.
    pub(super) fn request_bodies(
        &mut self,
        node: &NodeState,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
        ranges: &[Range<u64>],
        load: Load,
        priority: Priority,
    ) {
        let (raw_heights, claims) = (&node.local.get_inventory().raw_heights, Claims::new(fetcher));
        let missing = Vec::from_iter(ranges.iter().flat_map(|heights| raw_heights.gaps(heights)));
        let gaps = Vec::from_iter(missing.iter().flat_map(|heights| claims.whole_heights.gaps(heights)));
        let Some(start) = gaps.iter().map(|gap| gap.start).min() else { return };
        let holders = fetcher.peers.iter().filter(|&(connection, peer)| {
            (peer.announcement.raw_heights.last().is_some_and(|heights| heights.end > start)
                || peer.piece_offers.find_height(&(start..u64::MAX)).is_some())
                && !(self.is_rebuilding && is_reserved_for_droplets(fetcher, connection, peer))
        });
        let holders = Vec::from_iter(holders.map(|(connection, _)| connection));
        let max_bytes = match priority {
            Priority::Urgent => self.window_body_bytes + node.config.payload_limits.body_bytes,
            _ => self.window_body_bytes.max(node.config.payload_limits.body_bytes),
        };
        let budget = BodyBudget::new(node, fetcher, &self.partial_bodies, max_bytes, self.peak_body_bytes);
        self.peak_body_bytes = budget.peak_bytes;
        self.is_budget_exhausted |= gaps.iter().any(|gap| !budget.has_capacity(gap.start));
        let mut assignment = Assignment {
            budget,
            node,
            fetcher,
            actions,
            claims,
            holders,
            partial_bodies: &self.partial_bodies,
            probe_height: self.probe.get_active_height(),
            max_bytes,
            load,
            is_rebuilding: self.is_rebuilding,
            priority,
        };
        if !self.is_rebuilding {
            assignment.request_scarce_parts(&mut self.lengths, &gaps, &mut self.scarce_request_ids);
        }
        let gaps = Vec::from_iter(gaps.iter().flat_map(|gap| assignment.claims.whole_heights.gaps(gap)));
        gaps.into_iter().for_each(|gap| assignment.request_gap(&mut self.lengths, gap));
    }
}

/// One round of requests.
struct Assignment<'a> {
    node: &'a NodeState,
    fetcher: &'a mut Fetcher,
    actions: &'a mut Actions,
    claims: Claims,
    budget: BodyBudget<'a>,
    /// The peers that may offer a missing body. For a new block they are few.
    holders: Vec<ConnectionId>,
    partial_bodies: &'a PartialBodies,
    /// The body of which only the first piece is needed.
    probe_height: Option<u64>,
    /// The limit on requested and incomplete bodies.
    max_bytes: u64,
    /// This node's load.
    load: Load,
    priority: Priority,
    /// See [`BodyFetcher::is_rebuilding`].
    is_rebuilding: bool,
}

impl Assignment<'_> {
    /// The height from which `peer` is asked for no body. A joiner takes the optional bodies only from idle uplinks.
    fn get_end_height(&self, peer: &Peer) -> u64 {
        let local = &self.node.local;
        if self.is_rebuilding && peer.announcement.load != Load::Idle {
            local
                .get_next_height()
                .saturating_sub(OPTIONAL_BLOCK_COUNT)
                .max(local.get_unsealed_heights().start)
        } else {
            u64::MAX
        }
    }

    /// The holders that may be asked for the body at `height`.
    fn iter_sources(&self, height: u64) -> impl Iterator<Item = (ConnectionId, &Peer)> {
        let holders = self.fetcher.peers.iter_listed(&self.holders);
        holders.filter(move |(_, peer)| height < self.get_end_height(peer))
    }

    /// Gives each free source the requests for what it alone offers, and adds their ids to `ids`.
    fn request_scarce_parts(
        &mut self,
        lengths: &mut BodyLengths,
        gaps: &[Range<u64>],
        ids: &mut Vec<RequestId>,
    ) {
        let mut parts = self.list_scarce_parts(lengths, gaps);
        parts.shuffle(&mut self.fetcher.rng);
        for ScarcePart { source, height, request, byte_count } in parts {
            let need = Need::new(Requester::Bodies, self.priority, request.clone(), byte_count);
            if self.has_capacity(height)
                && let Some(id) =
                    self.fetcher.get_engine(self.node, self.actions).fetch_part(need, &[source], |_, _| {})
            {
                self.claims.insert(&request);
                self.budget.add_bytes(height, byte_count);
                ids.push(id);
            }
        }
    }

    /// Returns the first unclaimed pieces and batches of `gaps` that several nodes need from a single, free source.
    fn list_scarce_parts(&mut self, lengths: &mut BodyLengths, gaps: &[Range<u64>]) -> Vec<ScarcePart> {
        let (node, fetcher) = (self.node, &*self.fetcher);
        let holders = Holders::new(node.get_time(), fetcher.peers.iter_listed(&self.holders));
        let (mut parts, mut run_count) = (Vec::new(), 0);
        for mut gap in gaps.iter().cloned() {
            while parts.len().max(run_count) < MAX_SCARCE_PART_COUNT
                && let Some(((source, peer), run)) = holders.find_scarce_run(gap.clone())
            {
                let height = run.start;
                (gap.start, run_count) = (run.end, run_count + 1);
                if !fetcher.requests.is_source_free(node.get_time(), Requester::Bodies, (source, peer))
                    || self.probe_height == Some(height)
                    || !is_contended(node, fetcher, height)
                {
                    continue;
                }
                let Some(lengths) = lengths.get_or_load(node, self.actions, height) else { return parts };
                let lengths = &lengths[..lengths.len().min((run.end - height) as usize)];
                let mut add_part =
                    |request, byte_count| parts.push(ScarcePart { source, height, request, byte_count });
                if let Some(layout) = PieceLayout::new(lengths[0], node.config.split_alignment) {
                    let other_pieces = self.partial_bodies.get_pieces(height)
                        | self.claims.get_pieces(height)
                        | holders.get_proven_pieces(height, source);
                    let pieces = (0..).zip(layout.iter_ranges());
                    for (index, range) in pieces.filter(|(index, _)| other_pieces >> index & 1 == 0) {
                        add_part(Request::BodyPiece { height, index }, range.end - range.start);
                    }
                    gap.start = height + 1;
                } else {
                    let lengths = &lengths[..count_batch_bodies(lengths)];
                    gap.start = height + lengths.len() as u64;
                    add_part(Request::Bodies { heights: height..gap.start }, lengths.iter().sum());
                }
            }
        }
        parts
    }

    fn request_gap(&mut self, lengths: &mut BodyLengths, mut gap: Range<u64>) {
        let mut waiting_count = 0;
        while !gap.is_empty()
            && waiting_count < MAX_WAITING_BODY_COUNT
            && let Some(height) = self.find_requestable_height(gap.clone())
            && let Some(lengths) = lengths.get_or_load(self.node, self.actions, height)
        {
            let lengths = &lengths[..lengths.len().min((gap.end - height) as usize)];
            // A new block is due at once, and an older one when the bodies after it could have arrived. Nothing waits for either
            // during a rebuild.
            let is_new = height + MAX_NEW_BLOCK_COUNT >= self.node.local.get_next_height();
            let due_bytes = match (self.is_rebuilding, is_new) {
                (true, _) => self.max_bytes,
                (false, true) => 0,
                (false, false) => self.max_bytes.min(lengths.iter().sum()),
            };
            gap.start = height + 1;
            let is_requested = match PieceLayout::new(lengths[0], self.node.config.split_alignment) {
                Some(layout) => self.request_pieces(height, layout, due_bytes),
                None => self.request_batch(height, lengths, due_bytes).map(|end| gap.start = end).is_some(),
            };
            waiting_count += usize::from(!is_requested);
        }
    }

    fn has_capacity(&self, height: u64) -> bool {
        self.budget.has_capacity(height)
            && self.fetcher.requests.is_admitted(Requester::Bodies, self.priority)
    }

    /// The first offered height in `gap` that has capacity. Above one without, only a partial body can have it.
    fn find_requestable_height(&self, mut gap: Range<u64>) -> Option<u64> {
        loop {
            let height = self.find_offered_height(&gap)?;
            if self.has_capacity(height) {
                return Some(height);
            }
            let mut partial_heights = self.partial_bodies.iter_heights(height + 1..gap.end);
            gap.start = partial_heights.find(|&height| self.has_capacity(height))?;
        }
    }

    /// The first height in `gap` of which a free peer offers the body or a piece. A last resort is always free, so its
    /// offers would end the scan before those of other joiners.
    fn find_offered_height(&self, gap: &Range<u64>) -> Option<u64> {
        self.find_height_among(gap, false).or_else(|| self.find_height_among(gap, true))
    }

    fn find_height_among(&self, gap: &Range<u64>, is_last_resort: bool) -> Option<u64> {
        let (now, Fetcher { peers, requests, .. }) = (self.node.now, &*self.fetcher);
        let mut end = gap.end;
        let holders = peers.iter_listed(&self.holders);
        for (connection, peer) in holders.filter(|(_, peer)| peers.is_last_resort(peer) == is_last_resort) {
            let heights = gap.start..end.min(self.get_end_height(peer));
            if heights.is_empty() {
                continue;
            }
            let offers = [
                find_offer(peer, &heights).map(|offer| offer.start),
                peer.piece_offers.find_height(&heights),
            ];
            let is_free =
                |_: &u64| requests.is_source_free(now.monotonic, Requester::Bodies, (connection, peer));
            end = offers.into_iter().flatten().min().filter(is_free).unwrap_or(end);
            if end == gap.start {
                break;
            }
        }
        (end < gap.end).then_some(end)
    }

    /// Requests the first of the bodies that start at `height` and have `lengths` from one peer, and returns their end.
    fn request_batch(&mut self, height: u64, lengths: &[u64], due_bytes: u64) -> Option<u64> {
        let mut heights = height..height + count_batch_bodies(lengths) as u64;
        let create_need = |heights: &Range<u64>| {
            let byte_count = lengths[..(heights.end - height) as usize].iter().sum();
            let request = Request::Bodies { heights: heights.clone() };
            Need { due_bytes, ..Need::new(Requester::Bodies, self.priority, request, byte_count) }
        };
        let sources =
            self.iter_sources(height).filter(|(_, peer)| peer.announcement.raw_heights.contains(&height));
        let sources = Vec::from_iter(sources.map(|(source, _)| source));
        self.fetcher.get_engine(self.node, self.actions).fetch_part(
            create_need(&heights),
            &sources,
            |need, peer| {
                heights = find_offer(peer, &heights).expect("each source holds the first body");
                *need = create_need(&heights);
                self.budget.add_bytes(height, need.byte_count);
            },
        )?;
        Some(heights.end)
    }

    /// Repeats the slow requests for the last pieces of a follower's late body. Loaded peers differ fiftyfold in their latency, so
    /// the typical one is no measure of what a hedge gains.
    fn hedge_last_pieces(&mut self, height: u64, lacking_pieces: PieceMask) {
        let (now, Fetcher { peers, requests, .. }) = (self.node.get_time(), &*self.fetcher);
        let age = self.node.local.get_next_height() - height;
        if self.load == Load::Syncing
            || !(MIN_HEDGED_AGE_BLOCK_COUNT..=MAX_NEW_BLOCK_COUNT).contains(&age)
            || lacking_pieces.count_ones() > MAX_HEDGED_PIECE_COUNT
            || requests.is_link_limited()
            || peers.iter().all(|(_, peer)| peer.announcement.load != Load::Serving)
        {
            return;
        }
        let find_hedge = |index| {
            let request = Request::BodyPiece { height, index };
            let claims = requests.iter_claims(Requester::Bodies).filter(|claim| claim.request == request);
            // A response that is being verified is no longer pending, and needs no hedge.
            let claims = claims.map(|claim| requests.get(claim.id)).collect::<Option<Vec<_>>>()?;
            let byte_count = claims.first().filter(|_| claims.len() < MAX_PIECE_CLAIM_COUNT)?.byte_count;
            let sources = peers.iter_listed(&self.holders).filter(|(source, peer)| {
                claims.iter().all(|claim| claim.connection != *source)
                    && peer.is_reliable(now)
                    && peer.offers_response(&request)
            });
            let latencies_s = sources.clone().map(|(_, peer)| peer.speed.get_latency_s(byte_count));
            let latency_s = latencies_s.reduce(f64::min)?.max(MIN_HEDGE_LATENCY_S);
            let are_slow = claims.iter().all(|claim| {
                let remaining_s = claim.estimate_remaining_s(now);
                remaining_s >= HEDGED_LATENCY_COUNT * latency_s
                    && claim.estimate_duration_s() - remaining_s >= latency_s
            });
            let sources = Vec::from_iter(sources.map(|(source, _)| source));
            are_slow.then(|| (Need::new(Requester::Bodies, self.priority, request, byte_count), sources))
        };
        for (need, sources) in Vec::from_iter(iter_indices(lacking_pieces).filter_map(find_hedge)) {
            self.fetcher.get_engine(self.node, self.actions).fetch_part(need, &sources, |_, _| {});
        }
    }

    /// Returns whether every piece that a reliable peer offers is now held or requested.
    fn request_pieces(&mut self, height: u64, layout: PieceLayout, due_bytes: u64) -> bool {
        let claimed_pieces = self.claims.get_pieces(height);
        let needed_pieces = if self.probe_height == Some(height) { 1 } else { layout.get_full_mask() };
        let lacking_pieces = needed_pieces & !self.partial_bodies.get_pieces(height);
        self.hedge_last_pieces(height, lacking_pieces);
        let mut missing_pieces = lacking_pieces & !claimed_pieces;
        if missing_pieces == 0 {
            return true;
        }
        let now = self.node.get_time();
        // A peer that is far behind gives a follower only the pieces that no other reliable peer offers.
        let is_behind = |peer: &Peer| peer.is_syncing() && self.load != Load::Syncing;
        let offers = self.iter_sources(height).map(|(source, peer)| (source, peer, peer.get_pieces(height)));
        let offers = Vec::from_iter(offers.filter(|(.., pieces)| pieces & missing_pieces != 0));
        let common_pieces = (offers.iter().filter(|(_, peer, _)| peer.is_reliable(now) && !is_behind(peer)))
            .fold(0, |union, (.., pieces)| union | pieces);
        let offers = Vec::from_iter(offers.into_iter().map(|(source, peer, pieces)| {
            (source, if is_behind(peer) { pieces & !common_pieces } else { pieces })
        }));
        let mut untried_pieces = missing_pieces;
        // In random order, peers hold different pieces and can exchange them.
        while let Some(index) = iter_indices(untried_pieces).choose(&mut self.fetcher.rng)
            && self.has_capacity(height)
        {
            let range = layout.get_range(index).expect("the index is in the full mask");
            let request = Request::BodyPiece { height, index };
            let need = Need {
                due_bytes,
                ..Need::new(Requester::Bodies, self.priority, request, range.end - range.start)
            };
            let (holders, others): (Vec<_>, Vec<_>) =
                offers.iter().copied().partition(|(_, pieces)| pieces >> index & 1 == 1);
            let sources = Vec::from_iter(holders.into_iter().map(|(connection, _)| connection));
            if self
                .fetcher
                .get_engine(self.node, self.actions)
                .fetch_part(need, &sources, |_, _| {})
                .is_some()
            {
                self.budget.add_bytes(height, range.end - range.start);
                missing_pieces &= !(1 << index);
                untried_pieces &= missing_pieces;
            } else {
                untried_pieces &= others.iter().fold(0, |union, (_, pieces)| union | pieces);
            }
        }
        missing_pieces & common_pieces == 0
    }
}

/// Whether a body from `peer` would delay a droplet, which has fewer sources. A loaded peer that can be dialed has the
/// droplet requests of many other joiners.
fn is_reserved_for_droplets(fetcher: &Fetcher, connection: ConnectionId, peer: &Peer) -> bool {
    let mut droplet_claims = fetcher.requests.iter_source_claims(Requester::Rebuild, connection..=connection);
    peer.announcement.load == Load::Serving
        && (peer.info.is_outbound && !peer.info.is_introduced || droplet_claims.next().is_some())
}

/// The number of the first bodies with `lengths` that one request covers.
fn count_batch_bodies(lengths: &[u64]) -> usize {
    let totals = lengths.iter().take(MAX_BODIES_PER_REQUEST as usize).scan(0, |total_bytes, length| {
        *total_bytes += length;
        (*total_bytes <= MAX_BODY_BATCH_BYTES).then_some(*total_bytes)
    });
    totals.count().max(1)
}

/// The first run of heights in `gap` that `peer` claims to hold raw.
pub(crate) fn find_offer(peer: &Peer, gap: &Range<u64>) -> Option<Range<u64>> {
    let held = peer.announcement.raw_heights.overlapping(gap).next()?;
    Some(held.start.max(gap.start)..held.end.min(gap.end))
}
