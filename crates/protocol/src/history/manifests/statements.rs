//! Fetches each statement of a manifest key of which a peer claims a newer version, and the superseded
//! statements that may attest a disputed entry.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use cistern_code::certificates::get_interval;
use cistern_code::statement::{MAX_STATEMENT_BYTES, PageId, Topic, Version};
use rand::seq::IteratorRandom;
use rangemap::RangeSet;

use crate::fetch::{Need, Priority, Requester};
use crate::state::fetcher::Fetcher;
use crate::state::node::NodeState;
use crate::wire::event::Actions;
use crate::wire::ids::ConnectionId;
use crate::wire::manifest_keys::{KeyClaims, MAX_CLAIMED_PAGES, PageClaim, StatementClaim, StatementRequest};
use crate::wire::message::Request;

/// A peer is asked only for this many of the first pages that it claims of one key and topic.
const MAX_ACTIVE_COUNT: usize = 4;
/// A poll looks for them among this many pages of a [`PageClaim`], from the first one that the node lacks.
const MAX_SCANNED_PAGE_COUNT: usize = 16;
/// The pages beyond the local chain that are kept of all claims of one peer. A joiner gets the claims before the headers.
const MAX_FUTURE_PAGE_COUNT: usize = 4096;
/// While no dispute ends, the delay between rounds of requests doubles from the first value to the second.
const MIN_DISPUTE_DELAY: Duration = Duration::from_millis(100);
const MAX_DISPUTE_DELAY: Duration = Duration::from_mins(10);
const DISPUTES_PER_ROUND: usize = 8;

#[derive(Debug, Default)]
pub(crate) struct StatementSync {
    /// The peers that may claim an entry which this node lacks.
    sources: BTreeSet<ConnectionId>,
    dispute_count: usize,
    dispute_delay: Duration,
    next_dispute_round_at: Duration,
}

impl StatementSync {
    pub(crate) fn handle_page_claim(
        node: &NodeState,
        fetcher: &mut Fetcher,
        connection: ConnectionId,
        mut claim: PageClaim,
    ) {
        let Some(peer) = fetcher.peers.get_mut(connection) else { return };
        if node.local.get_inventory().statements.is_enabled(&claim.key) && !peer.is_conflicting() {
            peer.page_claims
                .retain(|(held, _)| (held.key, held.first_page.topic) != (claim.key, claim.first_page.topic));
            truncate_claim(&mut claim, &peer.page_claims, |claim| count_local_pages(node, claim));
            peer.page_claims.push((claim, 0));
        }
    }

    pub(crate) fn handle_claims(
        &mut self,
        node: &NodeState,
        fetcher: &mut Fetcher,
        connection: ConnectionId,
        mut claims: KeyClaims,
    ) {
        let Some(peer) = fetcher.peers.get_mut(connection) else { return };
        peer.may_have_shard_copy |=
            claims.has_shard_copy || claims.statements.iter().any(|claim| claim.topic == Topic::BundleRoot);
        // A node keeps one claim for each of its own keys and each topic, which bounds the memory of a connection.
        let (index, mut seen) = (&node.local.get_inventory().statements, BTreeSet::new());
        claims
            .statements
            .retain(|claim| index.is_enabled(&claim.key) && seen.insert((claim.key, Some(claim.topic))));
        claims.reports.retain(|(key, _)| index.is_enabled(key) && seen.insert((*key, None)));
        claims.statements.shrink_to_fit();
        claims.reports.shrink_to_fit();
        // A droplet may be verified after its sender has replaced the copy.
        claims.copied_epoch_end = claims.copied_epoch_end.max(peer.key_claims.copied_epoch_end);
        if peer.is_conflicting() {
            claims.withdraw_offers();
        }
        peer.page_claims.retain_mut(|(page_claim, offset)| {
            *offset = 0;
            claims.statements.iter().any(|claim| page_claim.completes_claim(claim))
        });
        peer.key_claims = claims;
        self.sources.insert(connection);
    }

    pub(super) fn poll(&mut self, node: &NodeState, fetcher: &mut Fetcher, actions: &mut Actions) {
        self.poll_disputes(node, fetcher, actions);
        if !fetcher.take_poll(node, Requester::Statements) {
            return;
        }
        let mut requests = BTreeSet::new();
        self.sources.retain(|&connection| {
            let Some(peer) = fetcher.peers.get_mut(connection) else { return false };
            for (claim, offset) in &mut peer.page_claims {
                let end_offset = count_local_pages(node, claim).min(claim.entry_counts.len());
                *offset = iter_page_requests(node, claim, *offset..end_offset)
                    .next()
                    .map_or(end_offset, |entry| entry.0);
            }
            let mut claims =
                peer.key_claims.statements.iter().filter(|claim| is_ahead(node, claim)).peekable();
            let is_source = claims.peek().is_some()
                || peer.page_claims.iter().any(|(claim, offset)| *offset < claim.entry_counts.len());
            if peer.can_take_request(node.get_time()) {
                requests.extend(claims.flat_map(|claim| iter_requests(node, claim).take(MAX_ACTIVE_COUNT)));
                for (claim, offset) in &peer.page_claims {
                    let offsets =
                        *offset..count_local_pages(node, claim).min(offset + MAX_SCANNED_PAGE_COUNT);
                    requests.extend(
                        iter_page_requests(node, claim, offsets).map(|entry| entry.1).take(MAX_ACTIVE_COUNT),
                    );
                }
            }
            is_source
        });
        for request in requests {
            fetcher.get_engine(node, actions).fetch_announced(create_need(request));
        }
    }

    /// No claim shows who holds a superseded statement, so random peers are asked.
    fn poll_disputes(&mut self, node: &NodeState, fetcher: &mut Fetcher, actions: &mut Actions) {
        let (now, index) = (node.get_time(), &node.local.get_inventory().statements);
        let dispute_count = index.iter_disputes().count();
        if std::mem::replace(&mut self.dispute_count, dispute_count) != dispute_count {
            self.dispute_delay = Duration::ZERO;
            self.next_dispute_round_at = self.next_dispute_round_at.min(now + MIN_DISPUTE_DELAY);
        }
        if dispute_count == 0 || now < self.next_dispute_round_at {
            return;
        }
        let mut has_request = false;
        for (page, key, generation) in index.iter_disputes().sample(&mut fetcher.rng, DISPUTES_PER_ROUND) {
            let sources = fetcher.peers.iter().filter(|(_, peer)| {
                let mut claims = peer.key_claims.statements.iter();
                peer.can_take_request(now)
                    && claims.any(|claim| (claim.key, claim.topic) == (key, page.topic))
            });
            let Some((source, _)) = sources.choose(&mut fetcher.rng) else { continue };
            let request =
                StatementRequest { key, page, held_version: Version { generation, entry_count: 0 } };
            has_request |=
                fetcher.get_engine(node, actions).fetch_from(create_need(request), source).is_some();
        }
        if has_request {
            self.dispute_delay = (2 * self.dispute_delay).clamp(MIN_DISPUTE_DELAY, MAX_DISPUTE_DELAY);
        }
        self.next_dispute_round_at = now + self.dispute_delay.max(MIN_DISPUTE_DELAY);
    }
}

/// Bounds the memory of `claim`, given the `held_claims` of the same peer.
fn truncate_claim(
    claim: &mut PageClaim,
    held_claims: &[(PageClaim, usize)],
    count_local_pages: impl Fn(&PageClaim) -> usize,
) {
    let future_count: usize = held_claims
        .iter()
        .map(|(held, _)| held.entry_counts.len().saturating_sub(count_local_pages(held)))
        .sum();
    let page_count = count_local_pages(claim) + MAX_FUTURE_PAGE_COUNT.saturating_sub(future_count);
    claim.entry_counts.truncate(page_count.min(MAX_CLAIMED_PAGES));
    claim.entry_counts.shrink_to_fit();
}

fn create_need(request: StatementRequest) -> Need {
    Need::new(
        Requester::Statements,
        Priority::Bulk,
        Request::Statement(Box::new(request)),
        MAX_STATEMENT_BYTES,
    )
}

/// A superset of the indices on `topic` that are disputed, or that peers other than suspects claim and this node lacks.
pub(crate) fn list_unfetched_indices(node: &NodeState, fetcher: &Fetcher, topic: Topic) -> RangeSet<u64> {
    let iter_peers = || fetcher.peers.iter().map(|(_, peer)| peer).filter(|peer| !peer.is_suspect());
    let paged_indices = (iter_peers().flat_map(|peer| &peer.page_claims))
        .filter(|(claim, _)| claim.first_page.topic == topic)
        .filter_map(|(claim, offset)| {
            let (first, last) = (claim.get_page(*offset)?.0, claim.get_page(claim.entry_counts.len() - 1)?.0);
            Some(first.get_indices().start..last.get_indices().end)
        });
    let disputed_indices = (node.local.get_inventory().statements.iter_disputes())
        .filter(|(page, ..)| page.topic == topic)
        .map(|(page, ..)| page.get_indices());
    (iter_peers().flat_map(|peer| &peer.key_claims.statements))
        .filter(|claim| claim.topic == topic && is_ahead(node, claim))
        .flat_map(|claim| claim.signed.indices.iter().cloned())
        .chain(paged_indices)
        .chain(disputed_indices)
        .collect()
}

/// Whether the node's version of the page exceeds `request.held_version`, as with the request of a dispute.
pub(super) fn holds_newer_version(node: &NodeState, request: &StatementRequest) -> bool {
    (node.local.get_inventory().statements.get_signed(&request.key, request.page.topic))
        .is_some_and(|signed| signed.get_version(request.page) > request.held_version)
}

fn is_ahead(node: &NodeState, StatementClaim { key, topic, signed }: &StatementClaim) -> bool {
    let index = &node.local.get_inventory().statements;
    index.get_signed(key, *topic).filter(|_| index.is_enabled(key)).is_some_and(|held| {
        let has_other_entry =
            signed.indices.iter().any(|indices| held.indices.gaps(indices).next().is_some());
        (signed.generation, has_other_entry) > (held.generation, false)
    })
}

/// Pages beyond the local chain are not requested, so that a stolen key cannot fill the disk.
fn get_last_page(node: &NodeState, topic: Topic) -> PageId {
    let next_index = match topic {
        Topic::Manifest | Topic::Archived => node.local.get_epoch_count(),
        Topic::BundleRoot => get_interval(node.local.get_next_height()),
    };
    PageId::from_index(topic, next_index)
}

fn iter_requests(node: &NodeState, claim: &StatementClaim) -> impl Iterator<Item = StatementRequest> {
    let &StatementClaim { key, topic, .. } = claim;
    let held = node.local.get_inventory().statements.get_signed(&key, topic);
    let pages = (0..=get_last_page(node, topic).number).map(move |number| PageId { topic, number });
    pages
        .filter_map(move |page| Some(StatementRequest { key, page, held_version: held?.get_version(page) }))
        .filter(|request| claim.offers_statement(request))
}

/// Returns the number of pages from the first one of `claim` to the last one of the local chain.
fn count_local_pages(node: &NodeState, claim: &PageClaim) -> usize {
    let last_number = get_last_page(node, claim.first_page.topic).number;
    (last_number as usize + 1).saturating_sub(claim.first_page.number as usize)
}

/// Returns the offset and the request of each page of `claim` at `offsets` that this node lacks.
fn iter_page_requests(
    node: &NodeState,
    claim: &PageClaim,
    offsets: Range<usize>,
) -> impl Iterator<Item = (usize, StatementRequest)> {
    let (key, index) = (claim.key, &node.local.get_inventory().statements);
    let held = index.get_signed(&key, claim.first_page.topic).filter(|_| index.is_enabled(&key));
    offsets
        .map_while(move |offset| {
            let (page, _) = claim.get_page(offset)?;
            Some((offset, StatementRequest { key, page, held_version: held?.get_version(page) }))
        })
        .filter(|(_, request)| claim.offers_statement(request))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn claims_of_one_peer_share_a_limit_beyond_the_local_chain() {
        let (mut claims, local_count) = (Vec::new(), 10);
        for key_index in 0..64 {
            let first_page = PageId { topic: Topic::Manifest, number: 0 };
            let mut claim =
                PageClaim { key: [key_index; 32], first_page, generation: 0, entry_counts: vec![1; 1000] };
            truncate_claim(&mut claim, &claims, |_| local_count);
            claims.push((claim, 0));
        }
        let counts = Vec::from_iter(claims.iter().map(|(claim, _)| claim.entry_counts.capacity()));
        assert_eq!((counts[0], counts[63]), (1000, local_count));
        assert_eq!(counts.iter().sum::<usize>(), 64 * local_count + MAX_FUTURE_PAGE_COUNT);
    }
}
