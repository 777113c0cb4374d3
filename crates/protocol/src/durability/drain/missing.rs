//! Describes to the operator what keeps a drain from ending.

use std::net::SocketAddr;

use rangemap::RangeSet;

use super::custody::count_missing;
use super::readback::Remainder;
use super::{Drain, find_named_peer};
use crate::peers::Peering;
use crate::state::fetcher::Fetcher;
use crate::state::node::NodeState;

impl Drain {
    pub(crate) fn list_missing(&self, node: &NodeState, peering: &Peering, fetcher: &Fetcher) -> Vec<String> {
        let mut missing = self.describe_losses();
        missing.extend(self.describe_successors(node, peering, fetcher));
        let (custody, candidates) = (&self.custody, self.list_candidates(peering, fetcher));
        if self.lacks_slice_successor(node, peering, fetcher) {
            let claimant = candidates
                .iter()
                .find(|(_, peer)| !self.successors.is_empty() && custody.is_slice_claimed(peer));
            missing.push(match claimant {
                None if custody.slice_epochs.is_empty() && custody.shard_intervals == custody.unproven_intervals => format!(
                    "the node counts the holders of the certificate shards of {} intervals: wait, or if that number does not \
                     fall, name a --successor that has them with --slice-id {}, or add nodes",
                    count_missing(&custody.unproven_intervals, &RangeSet::new()),
                    custody.slice,
                ),
                None if custody.slice_epochs.is_empty() => format!(
                    "the node holds only a shard of the certificates of {} intervals that it has not found saved: name a \
                     --successor that has them with --slice-id {}, or add nodes until they are saved",
                    count_missing(&custody.shard_intervals, &RangeSet::new()),
                    custody.slice,
                ),
                None if custody.slice_epochs == custody.unproven_epochs => format!(
                    "{} epochs are saved only with slices that were copied under manifest keys, so the node downloads each \
                     and checks those copies: wait, or name a --successor that has them with --slice-id {}",
                    count_missing(&custody.unproven_epochs, &RangeSet::new()),
                    custody.slice,
                ),
                None => format!(
                    "the node holds only a slice of {} epochs that it has not found saved: name a --successor that has them \
                     with --slice-id {}, or add nodes until they are saved",
                    count_missing(&custody.slice_epochs, &RangeSet::new()),
                    custody.slice,
                ),
                Some((_, peer)) if !custody.are_repairs_claimed(&node.local, peer) => format!(
                    "{} lacks repair droplets of {} epochs that may need them: run `cistern coverage --audit` there until it mints them, or add nodes",
                    peer.info.address,
                    count_missing(&custody.repair_epochs, &peer.announcement.repair_epochs),
                ),
                Some((_, peer)) => format!("{} lacks certificates of which the node has a shard", peer.info.address),
            });
        }
        if !custody.unknown_epochs.is_empty()
            && !candidates.iter().any(|(_, peer)| custody.are_unknown_epochs_claimed(&node.local, peer))
        {
            missing.push(format!(
                "the node finds no slice of {} sealed epochs that it has not found saved: mount `slices/` if that is missing, \
                 name a --successor that has them raw or with --slice-id {}, or add nodes",
                count_missing(&custody.unknown_epochs, &RangeSet::new()),
                custody.slice,
            ));
        }
        missing.extend(
            fetcher
                .get_local_error(node.get_time())
                .map(|error| format!("the node has a local error: {error}")),
        );
        missing
    }

    fn describe_losses(&self) -> Vec<String> {
        let custody = &self.custody;
        let describe_loss = |lost: &RangeSet<u64>, noun: &str, unit: &str| {
            Some(format!(
                "{} {noun}, from {unit} {} on, are damaged or missing in the data directory, and the network has not saved \
                 them: repair or mount the disk, or restore them from a peer or the ledger",
                count_missing(lost, &RangeSet::new()),
                lost.first()?.start,
            ))
        };
        let losses = [
            custody.has_hidden_headers.then(|| {
                format!("the stored headers below height {} are not all usable", custody.end_height)
            }),
            describe_loss(&custody.lost_heights, "raw bodies", "height"),
            describe_loss(&custody.lost_slice_epochs, "slices", "epoch"),
        ];
        losses.into_iter().flatten().collect()
    }

    fn describe_successors(&self, node: &NodeState, peering: &Peering, fetcher: &Fetcher) -> Vec<String> {
        if self.successors.is_empty() {
            let candidates = self.list_candidates(peering, fetcher);
            let mut missing = vec![format!(
                "{} bodies and {} intervals of certificates need a quorum of peers, or a --successor: of {} dialable peers, {} announce \
                 them and {} have passed the challenge",
                count_missing(&self.custody.body_heights, &RangeSet::new()),
                count_missing(&self.custody.certificate_intervals, &RangeSet::new()),
                candidates.len(),
                candidates.iter().filter(|(_, peer)| self.claims_custody(peer)).count(),
                candidates
                    .iter()
                    .filter(|(connection, peer)| self.has_passed(node, *connection, peer))
                    .count(),
            )];
            let storage_count = candidates
                .iter()
                .filter(|(_, peer)| peer.has_storage_role && !self.claims_custody(peer))
                .count();
            if storage_count > 0 {
                missing.push(format!(
                    "{storage_count} of them have the `storage` role, and fetch no bodies, so the drain may last until the \
                     last epoch is sealed and saved"
                ));
            }
            if self.absent_count > 0 {
                missing.push(format!(
                    "{} further peers have not answered, and count against the quorum",
                    self.absent_count
                ));
            }
            return missing;
        }
        let describe = |addresses: &Vec<SocketAddr>| {
            Some(format!(
                "{} {}",
                addresses.first()?,
                self.describe_successor(node, peering, fetcher, addresses)?
            ))
        };
        self.successors.iter().filter_map(describe).collect()
    }

    fn describe_successor(
        &self,
        node: &NodeState,
        peering: &Peering,
        fetcher: &Fetcher,
        addresses: &[SocketAddr],
    ) -> Option<String> {
        let Some((connection, peer)) = find_named_peer(peering, fetcher, addresses) else {
            return Some(
                match addresses.iter().find_map(|&address| peering.find_successor_with_same_key(address)) {
                    Some(address) => format!(
                        "has the key of the successor {address}; name each node once, and delete the identity.key of a copied \
                     data directory"
                    ),
                    None => "is not connected; it must be the peer address of another node of this network"
                        .to_owned(),
                },
            );
        };
        let body_count = count_missing(&self.custody.body_heights, &peer.announcement.raw_heights);
        let header_count = self.custody.end_height.saturating_sub(peer.get_next_height());
        Some(match self.readbacks.get(&connection) {
            _ if peer.is_temporary => {
                "is no successor: it is leaving, temporary, an archive, or of release 0.1.0".to_owned()
            }
            _ if !self.claims_custody(peer) => {
                format!("lacks {body_count} bodies and {header_count} headers")
            }
            Some(readback) if readback.has_passed(node, &self.custody, peer) => return None,
            Some(readback) => {
                let Remainder { body_count, slice_count, repair_epoch_count, interval_count } =
                    readback.count_unplanned(node, &self.custody, peer);
                let text = format!(
                    "has yet to send back {body_count} bodies, {slice_count} slices and {interval_count} intervals of \
                     certificates"
                );
                match repair_epoch_count + readback.listed_repairs.len() as u64 {
                    0 => text,
                    count => format!(
                        "{text}, and the repair droplets of {count} epochs, whose symbols the node must fetch"
                    ),
                }
            }
            None => "awaits its challenge".to_owned(),
        })
    }
}
