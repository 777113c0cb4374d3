//! Counts the claims of witnesses: the dialable peers that hold an interval's blocks.

use cistern_code::certificates::get_interval_heights;

use super::sync::claims_more;
use crate::fetch::Peer;
use crate::state::context::Context;
use crate::state::holders::is_dialable;
use crate::wire::ids::ConnectionId;

pub(super) fn iter_witnesses(
    context: &Context,
    interval: u64,
) -> impl Iterator<Item = (ConnectionId, &Peer)> {
    let height = get_interval_heights(interval).start;
    let epoch = context.local.find_epoch(height);
    context.peers.iter().filter(move |(_, peer)| {
        (peer.has_slice(epoch) || peer.announcement.raw_heights.contains(&height))
            && is_dialable(context, peer)
    })
}

/// Whether `count` of `total_count` peers are over 40%, and so include an honest one.
pub(super) fn exceeds_liar_share(count: usize, total_count: usize) -> bool {
    5 * count > 2 * total_count
}

pub(super) fn do_witnesses_claim_more(context: &Context, interval: u64) -> bool {
    let (claim_count, witness_count) = count_claims(context, interval, |_| true);
    exceeds_liar_share(claim_count, witness_count)
}

/// Counts the witnesses that claim more than the node has and pass `is_claim_counted`, and all witnesses.
pub(super) fn count_claims(
    context: &Context,
    interval: u64,
    is_claim_counted: impl Fn(ConnectionId) -> bool,
) -> (usize, usize) {
    let (mut claim_count, mut witness_count) = (0, 0);
    for (connection, peer) in iter_witnesses(context, interval) {
        claim_count += usize::from(claims_more(context, peer) && is_claim_counted(connection));
        witness_count += 1;
    }
    (claim_count, witness_count)
}
