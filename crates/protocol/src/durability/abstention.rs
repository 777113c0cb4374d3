//! The use of peers' [`JoinState`] in the vote on the epochs that a slice joiner awaits raw.

use std::collections::BTreeMap;
use std::time::Duration;

use rangemap::RangeSet;

use crate::address::Subnet;
use crate::fetch::Peer;
use crate::state::context::Context;
use crate::wire::message::JoinState;

/// A wait that needs abstentions lasts at most this long, plus the transfer time of the stored epochs and of one more.
const BASE_TIMEOUT: Duration = Duration::from_mins(10);
/// The rate of that transfer.
const MIN_BYTES_PER_SECOND: u64 = 64 << 10;
/// This many joined seeds of a subnet outvote one of its seeds that was never reached.
const JOINED_SEEDS_PER_UNCONFIRMED_SEED: usize = 2;

/// Whether a slice that `peer` holds without the bodies is no evidence that it has pruned them.
pub(super) fn is_abstaining(peer: &Peer) -> bool {
    peer.announcement.join_state == JoinState::Joining
}

/// Bounds the wait for raw holders that win the vote only through abstentions. One liar can be the only voter, and
/// each body that it sends renews the progress timeout.
#[derive(Debug, Default)]
pub(super) struct AbstentionWait {
    /// All epochs that were awaited so far.
    epochs: RangeSet<u64>,
    started_at: Option<Duration>,
}

impl AbstentionWait {
    /// Returns `epochs`, or none of them after the deadline.
    pub(super) fn limit_epochs(&mut self, context: &Context, epochs: RangeSet<u64>) -> RangeSet<u64> {
        let (now, local) = (context.get_time(), &context.local);
        self.epochs.extend(epochs.iter().cloned());
        // The fetch of raw epochs follows that of the slices.
        if !epochs.is_empty() && local.get_missing_slices().is_empty() {
            self.started_at.get_or_insert(now);
        }
        let stored_epochs = self.epochs.intersection(local.get_complete_raw_epochs());
        let stored_count: u64 = stored_epochs.map(|epochs| epochs.end - epochs.start).sum();
        let transfer_s =
            (stored_count + 1).saturating_mul(context.config.coding.epoch_bytes) / MIN_BYTES_PER_SECOND;
        let timeout = BASE_TIMEOUT + Duration::from_secs(transfer_s);
        if self.started_at.is_some_and(|started_at| now - started_at >= timeout) {
            RangeSet::new()
        } else {
            epochs
        }
    }
}

/// The subnets of the unannounced seeds that count as raw holders of `copied_epochs`.
///
/// A subnet has one vote, so one wrong address would outvote all its other seeds. A seed that the node has ever
/// reached always counts, since it may be a raw holder that restarts.
pub(super) fn list_absent_seed_subnets(context: &Context, copied_epochs: &RangeSet<u64>) -> Vec<Subnet> {
    let mut seeds_by_subnet = BTreeMap::<_, Vec<_>>::new();
    for address in context.peering.list_unannounced_seeds() {
        seeds_by_subnet.entry(Subnet::from_ip(address.ip())).or_default().push(address);
    }
    seeds_by_subnet.retain(|&subnet, addresses| {
        let joined_seeds = context.peers.iter().filter(|(_, peer)| {
            peer.info.subnet == subnet
                && peer.announcement.join_state == JoinState::Joined
                && context.peering.is_seed(peer.info.key)
                && copied_epochs
                    .iter()
                    .all(|epochs| peer.announcement.slice_epochs.gaps(epochs).next().is_none())
        });
        addresses.iter().any(|&address| !context.peering.is_unconfirmed_seed(address))
            || joined_seeds.count() < JOINED_SEEDS_PER_UNCONFIRMED_SEED * addresses.len()
    });
    seeds_by_subnet.into_keys().collect()
}
