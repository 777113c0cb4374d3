//! Finds a conflicting chain that is no longer than the local one. A longer one shows in header sync.
//!
//! A claimed tip proves nothing, so one that differs from the held header is only a reason to request its header.

use std::time::Duration;

use crate::fetch::{ForkCheck, Need, Priority, Requester};
use crate::state::context::Context;
use crate::wire::ids::ConnectionId;
use crate::wire::job::Job;
use crate::wire::message::{Request, Tip};

/// The least time between two reads of the store for one peer.
const COMPARISON_INTERVAL: Duration = Duration::from_secs(1);
/// The assumed size of a certified header, used only for timing.
const ESTIMATED_RESPONSE_BYTES: u64 = 64;

/// Starts to compare the tip that `connection` claims, once the local chain has reached its height.
pub(crate) fn check_tip(context: &mut Context, connection: ConnectionId) {
    let (now, Some(peer)) = (context.now.monotonic, context.peers.get_mut(connection)) else { return };
    if let ForkCheck::Idle { matched_tip, retry_at } = &mut peer.fork_check
        && let Some(tip) = peer.announcement.tip.filter(|tip| tip.height < context.local.get_next_height())
        && *matched_tip != Some(tip)
    {
        if context.local.get_tip() == Some(tip) {
            *matched_tip = Some(tip);
        } else if now >= *retry_at && peer.is_responsive(now) {
            // This holds back other requests to a new peer: the bodies of its branch would get it banned first.
            peer.start_verification();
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
    let Some(peer) = context.peers.get_mut(source) else { return };
    peer.end_verification();
    peer.fork_check = ForkCheck::Requested;
    let request = Request::Headers { heights: tip.height..tip.height + 1 };
    let need = Need::new(Requester::ForkCheck, Priority::Urgent, request, ESTIMATED_RESPONSE_BYTES);
    if !is_different || context.get_engine().fetch_from(need, source).is_none() {
        schedule_check(context, source, (!is_different).then_some(tip));
    }
}

/// Ends the current check of `connection`, and allows another for any claim but `matched_tip`.
pub(crate) fn schedule_check(context: &mut Context, connection: ConnectionId, matched_tip: Option<Tip>) {
    if let Some(peer) = context.peers.get_mut(connection) {
        peer.fork_check =
            ForkCheck::Idle { matched_tip, retry_at: context.now.monotonic + COMPARISON_INTERVAL };
    }
}
