//! Blame for droplets and shards where manifest keys are involved.
//!
//! The keys may have signed a false manifest. So neither a difference from their manifest, nor a false droplet that its
//! sender copied under them, proves a lie. Such a source is *dropped*: its slice is ignored for a while.

use std::collections::VecDeque;
use std::net::IpAddr;
use std::time::Duration;

use cistern_code::statement::Refutation;
use cistern_code::{DropletId, SLICE_DROPLET_COUNT};

use super::fetcher::Fetcher;
use super::node::NodeState;
use crate::peers::PeerInfo;
use crate::peers::Peering;
use crate::wire::event::Actions;
use crate::wire::ids::{ConnectionId, PeerKey};
use crate::wire::manifest_job::CopyId;

const DROP_DURATION: Duration = Duration::from_mins(10);
/// Keys are free, so the oldest records are forgotten.
const MAX_RECORD_COUNT: usize = 1024;

/// A source that has differed from a manifest, in a droplet or, without a slot, in the hashes of all.
#[derive(Debug)]
struct Mismatch {
    peer: PeerInfo,
    copy: CopyId,
    slot: Option<u32>,
}

#[derive(Debug, Default)]
pub(crate) struct Blame {
    /// Each with the end of its drop, earliest first.
    dropped_sources: VecDeque<(Duration, PeerKey, IpAddr)>,
    mismatches: VecDeque<Mismatch>,
    /// The last slice of which a copier has sent a false droplet. It is checked only if that downloads nothing.
    pub(crate) suspected_slice: Option<Refutation>,
}

impl Blame {
    fn iter_dropped(&self, now: Duration) -> impl Iterator<Item = &(Duration, PeerKey, IpAddr)> {
        self.dropped_sources.iter().rev().take_while(move |source| now < source.0)
    }

    pub(crate) fn is_dropped(&self, now: Duration, key: PeerKey) -> bool {
        self.iter_dropped(now).any(|source| source.1 == key)
    }

    pub(crate) fn count_drops(&self, now: Duration, ip: IpAddr) -> u32 {
        self.iter_dropped(now).filter(|source| source.2 == ip).count() as u32
    }
}

/// Acts on a droplet of `epoch` that the headers prove false. Without `droplet`, it is one of the sender's slice.
pub(crate) fn blame_false_droplet(
    node: &NodeState,
    peering: &mut Peering,
    fetcher: &mut Fetcher,
    actions: &mut Actions,
    (source, epoch): (ConnectionId, u64),
    droplet: Option<DropletId>,
    reason: String,
) {
    // A copier verifies slot 0 against the headers, and never copies a repair droplet.
    let is_copyable = droplet.is_none_or(|droplet| (1..SLICE_DROPLET_COUNT).contains(&droplet.slot));
    if !is_copyable || !fetcher.peers.may_have_key_copy(source, epoch) {
        return fetcher.ban_sender(node, peering, actions, source, reason);
    }
    let announced_slice = fetcher.peers.get(source).map(|peer| peer.announcement.slice);
    // The sender may have announced any id since its response.
    let slice = (droplet.map(|droplet| droplet.slice).or(announced_slice))
        .filter(|&slice| slice < node.config.coding.slice_count);
    fetcher.blame.suspected_slice = slice.map(|slice| Refutation { epoch, slice });
    drop_source(node, peering, fetcher, actions, source, &reason);
}

/// Acts on a shard of a bundle with false certificates, whose signed root this node does not store.
pub(crate) fn blame_false_shard(
    node: &NodeState,
    peering: &mut Peering,
    fetcher: &mut Fetcher,
    actions: &mut Actions,
    source: ConnectionId,
    interval: u64,
) {
    let reason = format!("sent a shard of false certificates (interval {interval})");
    if fetcher.peers.may_have_shard_copy(source) {
        drop_source(node, peering, fetcher, actions, source, &reason);
    } else {
        fetcher.ban_sender(node, peering, actions, source, reason);
    }
}

/// Drops a source whose response differs from a manifest of the keys.
pub(crate) fn record_mismatch(
    node: &NodeState,
    peering: &mut Peering,
    fetcher: &mut Fetcher,
    actions: &mut Actions,
    source: ConnectionId,
    copy: CopyId,
    slot: Option<u32>,
) {
    await_mismatch_check(fetcher, source, copy, slot);
    drop_source(
        node,
        peering,
        fetcher,
        actions,
        source,
        &format!("differs from the manifest of epoch {}", copy.epoch),
    );
}

/// Records a difference from a manifest for [`ban_mismatched_sources`], unless `source` may have copied its slice.
fn await_mismatch_check(fetcher: &mut Fetcher, source: ConnectionId, copy: CopyId, slot: Option<u32>) {
    if !fetcher.peers.may_have_key_copy(source, copy.epoch)
        && let Some(peer) = fetcher.peers.find_sender(source).cloned()
    {
        push_bounded(&mut fetcher.blame.mismatches, Mismatch { peer, copy, slot });
    }
}

/// Bans the sources that differed from what the headers have now confirmed: one `slot` of `copy`, or all of it.
pub(crate) fn ban_mismatched_sources(
    node: &NodeState,
    peering: &mut Peering,
    fetcher: &mut Fetcher,
    actions: &mut Actions,
    copy: CopyId,
    slot: Option<u32>,
) {
    fetcher.blame.mismatches.retain(|mismatch| {
        let is_lie = mismatch.copy == copy && (slot.is_none() || slot == mismatch.slot);
        if is_lie {
            let reason = format!("sent a false copy (epoch {}, slice {})", copy.epoch, copy.slice);
            peering.ban_peer(node.now, &mismatch.peer, reason, actions);
        }
        !is_lie
    });
}

pub(crate) fn drop_source(
    node: &NodeState,
    peering: &mut Peering,
    fetcher: &mut Fetcher,
    actions: &mut Actions,
    source: ConnectionId,
    reason: &str,
) {
    let now = node.get_time();
    if let Some(peer) =
        fetcher.peers.find_sender(source).filter(|peer| !fetcher.blame.is_dropped(now, peer.key))
    {
        tracing::debug!(key = %peer.key, address = %peer.address, reason, "dropped a source");
        push_bounded(&mut fetcher.blame.dropped_sources, (now + DROP_DURATION, peer.key, peer.address.ip()));
    }
    peering.drop_peer(node.now, source, reason, actions);
}

fn push_bounded<T>(records: &mut VecDeque<T>, record: T) {
    if records.len() == MAX_RECORD_COUNT {
        records.pop_front();
    }
    records.push_back(record);
}
