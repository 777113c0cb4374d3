//! The droplets of one epoch that each connected peer offers.

use std::collections::BTreeMap;

use cistern_code::{DropletId, DropletIndex, SLICE_DROPLET_COUNT, SPARSE_SLOT_COUNT, SliceId};
use smallvec::SmallVec;

use super::plan::PeelPlan;
use crate::wire::ids::ConnectionId;

/// What one peer claims to hold.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Claim {
    pub(super) slice: Option<SliceId>,
    pub(super) repair_droplets: Vec<DropletId>,
}

impl Claim {
    /// The stored droplets, with the first `slot_count` of the slice.
    pub(super) fn iter_droplets(&self, slot_count: u32) -> impl Iterator<Item = DropletId> {
        let slice = self.slice.into_iter().flat_map(DropletId::list_slice).take(slot_count as usize);
        slice.chain(self.repair_droplets.iter().copied())
    }
}

#[derive(Debug, Default)]
pub(super) struct Offers {
    /// Each claim that is not empty, with the indices of its droplets.
    claims: BTreeMap<ConnectionId, (Claim, Vec<DropletIndex>)>,
    /// By droplet index.
    holders: Vec<SmallVec<[ConnectionId; 2]>>,
    /// Dense droplets have half of all symbols as neighbors, so they enter the graph only for elimination.
    has_dense_droplets: bool,
}

impl Offers {
    pub(super) fn iter_claims(&self) -> impl ExactSizeIterator<Item = (ConnectionId, &Claim)> {
        self.claims.iter().map(|(&connection, (claim, _))| (connection, claim))
    }

    pub(super) fn get_droplets(&self, connection: ConnectionId) -> &[DropletIndex] {
        self.claims.get(&connection).map_or(&[], |(_, indices)| indices)
    }

    pub(super) fn get_holders(&self, index: DropletIndex) -> &[ConnectionId] {
        self.holders.get(index as usize).map_or(&[], |holders| holders)
    }

    /// Returns whether `claim` differs from the peer's previous one.
    pub(super) fn set_claim(&mut self, plan: &mut PeelPlan, connection: ConnectionId, claim: Claim) -> bool {
        let has_changed =
            *self.claims.get(&connection).map_or(&Claim::default(), |(claim, _)| claim) != claim;
        if has_changed {
            self.replace_claim(plan, connection, claim);
        }
        has_changed
    }

    pub(super) fn add_dense_droplets(&mut self, plan: &mut PeelPlan) {
        if !std::mem::replace(&mut self.has_dense_droplets, true) {
            self.index_claims(plan);
        }
    }

    /// Adds the droplets of all claims to `plan`, and replaces their indices.
    pub(super) fn index_claims(&mut self, plan: &mut PeelPlan) {
        self.holders.clear();
        self.holders.resize(plan.get_graph().get_droplet_count(), SmallVec::new());
        for (connection, (claim, _)) in std::mem::take(&mut self.claims) {
            self.replace_claim(plan, connection, claim);
        }
    }

    fn replace_claim(&mut self, plan: &mut PeelPlan, connection: ConnectionId, claim: Claim) {
        for index in self.claims.remove(&connection).into_iter().flat_map(|(_, indices)| indices) {
            self.holders[index as usize].retain(|holder| *holder != connection);
        }
        let slot_count = if self.has_dense_droplets { SLICE_DROPLET_COUNT } else { SPARSE_SLOT_COUNT };
        let indices: Vec<_> = claim.iter_droplets(slot_count).map(|id| plan.add_droplet(id)).collect();
        self.holders.resize(plan.get_graph().get_droplet_count(), SmallVec::new());
        indices.iter().for_each(|&index| self.holders[index as usize].push(connection));
        if claim != Claim::default() {
            self.claims.insert(connection, (claim, indices));
        }
    }
}
