//! Finds a conflicting chain that is no longer than the local one. A longer one shows in header sync.
//!
//! A claimed tip proves nothing, so one that differs from the held header is only a reason to request its header.
//! So is false data: an honest peer on another branch sends that too, and a ban would discard the evidence.
//! A branch that has handed over has unknown validators, so it is searched for its first differing header before a ban.

use std::time::Duration;

use super::common_prefix;
use super::fetcher::Fetcher;
use super::node::NodeState;
use crate::fetch::{BranchSearch, ForkCheck, Need, Peer, Priority, Requester};
use crate::peers::Peering;
use crate::wire::event::Actions;
use crate::wire::ids::ConnectionId;
use crate::wire::job::{Job, JobError};
use crate::wire::message::{Request, Tip};
use crate::wire::peering_message::ForkEvidence;

/// The least time between two reads of the store for one peer.
const COMPARISON_INTERVAL: Duration = Duration::from_secs(1);
/// The longest that a liar can delay its ban by withholding one header.
const BAN_TIMEOUT: Duration = Duration::from_secs(10);
/// The assumed size of a certified header, used only for timing.
const ESTIMATED_RESPONSE_BYTES: u64 = 64;

/// Takes the next step for `connection`. Its claimed tip is compared once the local chain has reached that height.
pub(crate) fn check_tip(
    node: &NodeState,
    peering: &mut Peering,
    fetcher: &mut Fetcher,
    actions: &mut Actions,
    connection: ConnectionId,
) {
    let (now, Some(peer)) = (node.now.monotonic, fetcher.peers.get_mut(connection)) else { return };
    let is_answered = peer.fork_check == ForkCheck::Answered;
    if let Some((_, reason)) = peer.pending_ban.take_if(|ban| is_answered || now >= ban.0) {
        end_check(peer);
        fetcher.ban_sender(node, peering, actions, connection, reason);
    } else if peer.fork_check == ForkCheck::Conflicting && peering.is_peer_halted(connection) {
        peering.drop_peer(node.now, connection, "is on another certified branch", actions);
    } else if peer.is_conflicting() {
        probe_common_prefix(node, fetcher, actions, connection);
    } else if matches!(peer.fork_check, ForkCheck::Due(due_at) if now >= due_at) {
        request_header(node, fetcher, actions, connection);
    } else if let ForkCheck::Idle { matched_tip, retry_at } = &mut peer.fork_check
        && let Some(tip) = peer.announcement.tip.filter(|tip| tip.height < node.local.get_next_height())
        && *matched_tip != Some(tip)
    {
        if node.local.is_recent_tip(tip) {
            *matched_tip = Some(tip);
        } else if now >= *retry_at && (matched_tip.is_none() || peer.is_responsive(now)) {
            peer.fork_check = ForkCheck::Comparing;
            actions.run_job(Job::CompareTip { source: connection, tip });
        }
    }
}

pub(crate) fn check_all_tips(
    node: &NodeState,
    peering: &mut Peering,
    fetcher: &mut Fetcher,
    actions: &mut Actions,
) {
    let connections = Vec::from_iter(fetcher.peers.iter().map(|(connection, _)| connection));
    connections.into_iter().for_each(|connection| check_tip(node, peering, fetcher, actions, connection));
}

/// Whether a peer's branch may differ from the local one, and its header has not decided that yet.
pub(crate) fn is_comparing_branches(fetcher: &Fetcher) -> bool {
    fetcher.peers.iter().any(|(_, peer)| peer.is_comparing_branch())
}

/// Sends `evidence` to each peer, present or future, that is not known to hold its first header.
pub(crate) fn send_evidence(
    peering: &mut Peering,
    fetcher: &Fetcher,
    actions: &mut Actions,
    evidence: &ForkEvidence,
) {
    peering.set_own_evidence(evidence);
    for (connection, peer) in fetcher.peers.iter() {
        if !matches!(peer.fork_check, ForkCheck::Idle { matched_tip: Some(tip), .. } if tip.height >= evidence.first_height)
        {
            peering.send_own_evidence(connection, actions);
        }
    }
}

pub(crate) fn handle_comparison(
    node: &NodeState,
    fetcher: &mut Fetcher,
    actions: &mut Actions,
    source: ConnectionId,
    tip: Tip,
    is_different: bool,
) {
    let peer = fetcher.peers.get_mut(source).filter(|peer| peer.fork_check == ForkCheck::Comparing);
    let (now, Some(peer)) = (node.now.monotonic, peer) else { return };
    if is_different || peer.pending_ban.is_some() {
        peer.fork_check = ForkCheck::Due(now);
        request_header(node, fetcher, actions, source);
    } else {
        peer.fork_check = ForkCheck::Idle { matched_tip: Some(tip), retry_at: now + COMPARISON_INTERVAL };
    }
}

/// Requests the last header that both the local chain and that of `connection` have, or the next one of a search.
fn request_header(node: &NodeState, fetcher: &mut Fetcher, actions: &mut Actions, connection: ConnectionId) {
    let Some(peer) = fetcher.peers.get_mut(connection) else { return };
    let common_height = peer.get_next_height().min(node.local.get_next_height()).checked_sub(1);
    let Some(height) = peer.branch_search.map(|search| search.probe_height).or(common_height) else { return };
    let (is_sent, peer) = send_header_request(node, fetcher, actions, connection, height);
    if is_sent {
        peer.fork_check = ForkCheck::Requested(height);
    }
}

fn probe_common_prefix(
    node: &NodeState,
    fetcher: &mut Fetcher,
    actions: &mut Actions,
    connection: ConnectionId,
) {
    if let Some(height) =
        fetcher.peers.get(connection).and_then(|peer| common_prefix::find_probe_height(node, peer))
    {
        let (is_sent, peer) = send_header_request(node, fetcher, actions, connection, height);
        common_prefix::record_probe(node, peer, height, is_sent);
    }
}

/// Returns whether the request for `height` was sent to the connected peer `connection`, and that peer.
fn send_header_request<'a>(
    node: &NodeState,
    fetcher: &'a mut Fetcher,
    actions: &mut Actions,
    connection: ConnectionId,
    height: u64,
) -> (bool, &'a mut Peer) {
    let peer = fetcher.peers.get_mut(connection).expect("the peer is connected");
    // The engine may send nothing to a peer with any of these.
    let fork_check = std::mem::replace(&mut peer.fork_check, ForkCheck::Answered);
    let (pending_ban, branch_search) = (peer.pending_ban.take(), peer.branch_search.take());
    let request = Request::Headers { heights: height..height + 1 };
    let need = Need::new(Requester::ForkCheck, Priority::Urgent, request, ESTIMATED_RESPONSE_BYTES);
    let is_sent = fetcher.get_engine(node, actions).fetch_from(need, connection).is_some();
    let peer = fetcher.peers.get_mut(connection).expect("a request removes no peer");
    (peer.fork_check, peer.pending_ban, peer.branch_search) = (fork_check, pending_ban, branch_search);
    (is_sent, peer)
}

pub(crate) fn handle_refusal(node: &NodeState, fetcher: &mut Fetcher, connection: ConnectionId) {
    if let Some(peer) = fetcher.peers.get_mut(connection)
        && matches!(peer.fork_check, ForkCheck::Requested(_))
    {
        peer.fork_check = ForkCheck::Due(node.now.monotonic + COMPARISON_INTERVAL);
    }
}

/// A liar does not escape its ban by disconnecting.
pub(crate) fn handle_left(
    node: &NodeState,
    peering: &mut Peering,
    fetcher: &mut Fetcher,
    actions: &mut Actions,
    connection: ConnectionId,
) {
    if let Some(peer) = fetcher.peers.get_mut(connection) {
        peer.fork_check = ForkCheck::Answered;
    }
    check_tip(node, peering, fetcher, actions, connection);
}

/// Takes the verdict on any headers from `source`, which were requested from `first_height` on.
pub(crate) fn handle_verdict(
    node: &NodeState,
    peering: &mut Peering,
    fetcher: &mut Fetcher,
    actions: &mut Actions,
    source: ConnectionId,
    first_height: u64,
    result: &Result<(), JobError>,
) {
    let Some(peer) = fetcher.peers.get_mut(source) else { return };
    let is_requested = peer.fork_check == ForkCheck::Requested(first_height);
    advance_check(peer, node.now.monotonic, first_height, result);
    if peer.is_conflicting() {
        common_prefix::record_verdict(node, peer, first_height, result);
    }
    if is_requested && let Err(JobError::UncertifiedConflict { held_headers: Some(evidence), .. }) = result {
        // The retired validators may be the current ones of the peer, whose own search may end after the ban.
        peering.send_evidence(source, evidence, actions);
    }
    check_tip(node, peering, fetcher, actions, source);
}

fn advance_check(peer: &mut Peer, now: Duration, first_height: u64, result: &Result<(), JobError>) {
    let start_height = peer.branch_search.map_or(0, |search| search.start_height);
    match (result, peer.fork_check) {
        (_, ForkCheck::Conflicting) if peer.pending_ban.is_some() => {}
        (Err(JobError::Conflict(_) | JobError::ClearedConflict { probe_height: None, .. }), _)
        | (_, ForkCheck::Conflicting) => mark_conflicting(peer),
        (Err(JobError::Lie(_)), _) => end_check(peer),
        // The current validators may have certified later headers of that branch, so the check continues.
        (Err(JobError::UncertifiedConflict { held_headers: Some(_), .. }), check)
            if check != ForkCheck::Requested(first_height) => {}
        (Err(JobError::UncertifiedConflict { reason, held_headers: Some(_), .. }), _) => {
            // A close can discard the evidence that is sent now, so the ban waits for that of the peer.
            mark_conflicting(peer);
            peer.pending_ban = Some((now + BAN_TIMEOUT, reason.clone()));
        }
        (_, check) if peer.branch_search.is_some() && check != ForkCheck::Requested(first_height) => {}
        (&Err(JobError::ClearedConflict { probe_height: Some(probe_height), .. }), _) => {
            peer.pending_ban = None;
            continue_search(peer, BranchSearch { start_height, end_height: first_height, probe_height });
        }
        (&Err(JobError::UncertifiedConflict { ref reason, probe_height, .. }), _) => {
            peer.pending_ban = Some((now + BAN_TIMEOUT, reason.clone()));
            continue_search(peer, BranchSearch { start_height, end_height: first_height, probe_height });
        }
        (Ok(()), _) if let Some(search) = peer.branch_search => {
            if let Some((deadline, _)) = &mut peer.pending_ban {
                *deadline = now + BAN_TIMEOUT;
            }
            continue_search(peer, BranchSearch { start_height: first_height + 1, ..search });
        }
        // After a local fault the same height is requested again.
        (_, _) if let Some(search) = peer.branch_search => continue_search(peer, search),
        (_, ForkCheck::Requested(height)) if height != first_height => {}
        (Err(JobError::Local(_)), ForkCheck::Requested(_)) => {
            peer.fork_check = ForkCheck::Due(Duration::ZERO)
        }
        (_, ForkCheck::Requested(_)) => peer.fork_check = ForkCheck::Answered,
        _ => {}
    }
}

fn end_check(peer: &mut Peer) {
    (peer.fork_check, peer.branch_search) = (ForkCheck::Answered, None);
}

fn mark_conflicting(peer: &mut Peer) {
    (peer.fork_check, peer.pending_ban, peer.branch_search) = (ForkCheck::Conflicting, None, None);
}

/// Takes the middle of the remaining heights unless `probe_height` is among them. None remain only if the peer has
/// contradicted itself, or if no validators of the held chain certified its branch.
fn continue_search(peer: &mut Peer, mut search: BranchSearch) {
    let heights = search.start_height..search.end_height;
    if heights.is_empty() {
        return if peer.pending_ban.is_some() { end_check(peer) } else { mark_conflicting(peer) };
    }
    if !heights.contains(&search.probe_height) {
        search.probe_height = heights.start.midpoint(heights.end);
    }
    (peer.fork_check, peer.branch_search) = (ForkCheck::Due(Duration::ZERO), Some(search));
}

/// Returns whether a fork may explain the false data of `connection`. [`check_tip`] then bans it if none does.
pub(crate) fn defer_ban(
    node: &NodeState,
    peering: &mut Peering,
    fetcher: &mut Fetcher,
    actions: &mut Actions,
    connection: ConnectionId,
    reason: &str,
) -> bool {
    let (now, Some(peer)) = (node.now.monotonic, fetcher.peers.get_mut(connection)) else { return false };
    let tip = peer.announcement.tip;
    match peer.fork_check {
        ForkCheck::Conflicting => {
            peer.common_prefix.false_response_count += 1;
            return true;
        }
        _ if peer.branch_search.is_some() => return true,
        ForkCheck::Answered => return false,
        _ if tip.zip(node.local.get_tip()).is_none_or(|(claimed, held)| claimed == held) => return false,
        ForkCheck::Idle { matched_tip, .. } if matched_tip == tip => return false,
        ForkCheck::Idle { .. } => peer.fork_check = ForkCheck::Due(now),
        _ => {}
    }
    peer.pending_ban.get_or_insert_with(|| (now + BAN_TIMEOUT, reason.to_owned()));
    check_tip(node, peering, fetcher, actions, connection);
    true
}
