//! Finds a conflicting chain that is no longer than the local one. A longer one shows in header sync.
//!
//! A claimed tip proves nothing, so one that differs from the held header is only a reason to request its header.
//! So is false data: an honest peer on another branch sends that too, and a ban would discard the evidence.

use std::time::Duration;

use super::context::Context;
use crate::fetch::{ForkCheck, Need, Peer, Priority, Requester};
use crate::wire::ids::ConnectionId;
use crate::wire::job::{Job, JobError};
use crate::wire::message::{Request, Tip};

/// The least time between two reads of the store for one peer.
const COMPARISON_INTERVAL: Duration = Duration::from_secs(1);
/// The longest that a liar can delay its ban by withholding a header.
const BAN_TIMEOUT: Duration = Duration::from_secs(10);
/// The assumed size of a certified header, used only for timing.
const ESTIMATED_RESPONSE_BYTES: u64 = 64;

/// Takes the next step for `connection`. Its claimed tip is compared once the local chain has reached that height.
pub(crate) fn check_tip(context: &mut Context, connection: ConnectionId) {
    let (now, Some(peer)) = (context.now.monotonic, context.peers.get_mut(connection)) else { return };
    let is_answered = peer.fork_check == ForkCheck::Answered;
    if let Some((_, reason)) = peer.pending_ban.take_if(|ban| is_answered || now >= ban.0) {
        peer.fork_check = ForkCheck::Answered;
        context.ban_sender(connection, reason);
    } else if matches!(peer.fork_check, ForkCheck::Due(due_at) if now >= due_at) {
        request_header(context, connection);
    } else if let ForkCheck::Idle { matched_tip, retry_at } = &mut peer.fork_check
        && let Some(tip) = peer.announcement.tip.filter(|tip| tip.height < context.local.get_next_height())
        && *matched_tip != Some(tip)
    {
        if context.local.get_tip() == Some(tip) {
            *matched_tip = Some(tip);
        } else if now >= *retry_at && peer.is_responsive(now) {
            peer.fork_check = ForkCheck::Comparing;
            context.actions.run_job(Job::CompareTip { source: connection, tip });
        }
    }
}

pub(crate) fn check_all_tips(context: &mut Context) {
    let connections = Vec::from_iter(context.peers.iter().map(|(connection, _)| connection));
    connections.into_iter().for_each(|connection| check_tip(context, connection));
}

pub(crate) fn handle_comparison(context: &mut Context, source: ConnectionId, tip: Tip, is_different: bool) {
    let peer = context.peers.get_mut(source).filter(|peer| peer.fork_check == ForkCheck::Comparing);
    let (now, Some(peer)) = (context.now.monotonic, peer) else { return };
    if is_different || peer.pending_ban.is_some() {
        peer.fork_check = ForkCheck::Due(now);
        request_header(context, source);
    } else {
        peer.fork_check = ForkCheck::Idle { matched_tip: Some(tip), retry_at: now + COMPARISON_INTERVAL };
    }
}

/// Requests the last header that both the local chain and that of `connection` have.
fn request_header(context: &mut Context, connection: ConnectionId) {
    let Some(peer) = context.peers.get_mut(connection) else { return };
    let Some(height) = peer.get_next_height().min(context.local.get_next_height()).checked_sub(1) else {
        return;
    };
    // The engine sends nothing to a peer with a pending ban.
    let pending_ban = peer.pending_ban.take();
    let request = Request::Headers { heights: height..height + 1 };
    let need = Need::new(Requester::ForkCheck, Priority::Urgent, request, ESTIMATED_RESPONSE_BYTES);
    let is_sent = context.get_engine().fetch_from(need, connection).is_some();
    let peer = context.peers.get_mut(connection).expect("a request removes no peer");
    peer.pending_ban = pending_ban;
    if is_sent {
        peer.fork_check = ForkCheck::Requested(height);
    }
}

pub(crate) fn handle_refusal(context: &mut Context, connection: ConnectionId) {
    if let Some(peer) = context.peers.get_mut(connection)
        && matches!(peer.fork_check, ForkCheck::Requested(_))
    {
        peer.fork_check = ForkCheck::Due(context.now.monotonic + COMPARISON_INTERVAL);
    }
}

/// A liar does not escape its ban by disconnecting.
pub(crate) fn handle_left(context: &mut Context, connection: ConnectionId) {
    if let Some(peer) = context.peers.get_mut(connection) {
        peer.fork_check = ForkCheck::Answered;
    }
    check_tip(context, connection);
}

/// Takes the verdict on any headers from `peer`, which were requested from `first_height` on.
pub(crate) fn handle_verdict(peer: &mut Peer, first_height: u64, result: &Result<(), JobError>) {
    match (result, peer.fork_check) {
        (Err(JobError::Conflict(_)), _) | (_, ForkCheck::Conflicting) => {
            (peer.fork_check, peer.pending_ban) = (ForkCheck::Conflicting, None)
        }
        (Ok(()), ForkCheck::Requested(height)) if height != first_height => {}
        (Err(JobError::Lie(_)), _) | (_, ForkCheck::Requested(_)) => peer.fork_check = ForkCheck::Answered,
        _ => {}
    }
}

/// Returns whether a fork may explain the false data of `connection`. [`check_tip`] then bans it if none does.
pub(crate) fn defer_ban(context: &mut Context, connection: ConnectionId, reason: &str) -> bool {
    let (now, Some(peer)) = (context.now.monotonic, context.peers.get_mut(connection)) else { return false };
    let tip = peer.announcement.tip;
    match peer.fork_check {
        ForkCheck::Conflicting => return true,
        ForkCheck::Answered => return false,
        _ if tip.zip(context.local.get_tip()).is_none_or(|(claimed, held)| claimed == held) => return false,
        ForkCheck::Idle { matched_tip, .. } if matched_tip == tip => return false,
        ForkCheck::Idle { .. } => peer.fork_check = ForkCheck::Due(now),
        _ => {}
    }
    peer.pending_ban.get_or_insert_with(|| (now + BAN_TIMEOUT, reason.to_owned()));
    check_tip(context, connection);
    true
}
