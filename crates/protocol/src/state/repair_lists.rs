//! The repair droplets that peers hold of the epochs in progress.
//!
//! A slice id does not tell them, and the ids of all epochs would not fit in an announcement. So a peer
//! announces the epochs that it has repaired, and is asked for the ids of one epoch at a time.

use std::collections::BTreeMap;

use cistern_code::{DropletId, SLICE_DROPLET_COUNT, SliceId};

use super::fetcher::Fetcher;
use super::node::NodeState;
use crate::fetch::{Need, PendingRequest, Priority, Requester};
use crate::wire::event::Actions;
use crate::wire::ids::ConnectionId;
use crate::wire::message::Request;

/// The repair droplets that one node mints for an epoch. With its slice they fill the storage cap.
pub const MAX_REPAIR_DROPLET_COUNT: usize = 3;
const SLOT_BYTES: usize = size_of::<u32>();
pub(crate) const MAX_REPAIR_LIST_BYTES: u64 = (MAX_REPAIR_DROPLET_COUNT * SLOT_BYTES) as u64;

/// Returns the response to [`Request::RepairList`] of a node that holds `droplets` of the epoch.
pub fn encode_repair_list(droplets: impl IntoIterator<Item = DropletId>) -> Vec<u8> {
    let slots = droplets.into_iter().map(|droplet| droplet.slot).filter(|&slot| slot >= SLICE_DROPLET_COUNT);
    slots.take(MAX_REPAIR_DROPLET_COUNT).flat_map(u32::to_le_bytes).collect()
}

/// The lists by epoch and peer.
#[derive(Debug, Default)]
pub(crate) struct RepairLists(BTreeMap<u64, BTreeMap<ConnectionId, Vec<DropletId>>>);

impl RepairLists {
    pub(crate) fn get_droplets(&self, epoch: u64, connection: ConnectionId) -> &[DropletId] {
        self.0.get(&epoch).and_then(|lists| lists.get(&connection)).map_or(&[], Vec::as_slice)
    }

    pub(crate) fn remove_peer(&mut self, connection: ConnectionId) {
        self.0.values_mut().for_each(|lists| _ = lists.remove(&connection));
    }
}

/// Requests the missing lists of `epochs`, and forgets those of all other epochs.
pub(crate) fn request_repair_lists(
    node: &NodeState,
    fetcher: &mut Fetcher,
    actions: &mut Actions,
    epochs: &[u64],
) {
    fetcher.repair_lists.0.retain(|epoch, _| epochs.contains(epoch));
    for &epoch in epochs {
        let need = Need::new(
            Requester::RepairLists,
            Priority::Urgent,
            Request::RepairList { epoch },
            MAX_REPAIR_LIST_BYTES,
        );
        for source in fetcher.peers.list_connections(|peer| peer.announcement.repair_epochs.contains(&epoch))
        {
            if !fetcher.repair_lists.0.entry(epoch).or_default().contains_key(&source) {
                fetcher.get_engine(node, actions).fetch_from(need.clone(), source);
            }
        }
    }
}

/// Stores a response.
pub(crate) fn store_repair_list(fetcher: &mut Fetcher, pending: &PendingRequest, payload: &[u8]) {
    let Request::RepairList { epoch } = pending.request else { return };
    let lists = fetcher.repair_lists.0.get_mut(&epoch);
    let Some((lists, peer)) = lists.zip(fetcher.peers.get(pending.connection)) else { return };
    lists.insert(pending.connection, parse_repair_list(peer.announcement.slice, payload));
}

/// A list is only a claim, so malformed parts are ignored.
pub(crate) fn parse_repair_list(slice: SliceId, payload: &[u8]) -> Vec<DropletId> {
    let slots = payload.as_chunks::<SLOT_BYTES>().0.iter().copied().map(u32::from_le_bytes);
    let mut list: Vec<_> = (slots.filter(|&slot| slot >= SLICE_DROPLET_COUNT).take(MAX_REPAIR_DROPLET_COUNT))
        .map(|slot| DropletId { slice, slot })
        .collect();
    list.sort_unstable();
    list.dedup();
    list
}
