//! Counting the holders of distinct slices. Keys are free, so each subnet counts only a few times.

use std::collections::{BTreeMap, BTreeSet};

use cistern_code::SliceId;

use crate::context::Context;
use crate::ids::ConnectionId;
use crate::peering::Subnet;

/// A dialable peer that holds a slice of an epoch.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Holder {
    pub(crate) slice: SliceId,
    pub(crate) subnet: Subnet,
}

impl Holder {
    pub(crate) fn from_dialable_peer(
        context: &Context,
        connection: ConnectionId,
        slice: SliceId,
    ) -> Option<Self> {
        let info = &context.peers.get(connection)?.info;
        (info.is_outbound || context.peering.is_dialable(info.key))
            .then_some(Self { slice, subnet: info.subnet })
    }
}

/// The distinct slices of a set of holders, within the cap for each subnet.
#[derive(Debug)]
pub(crate) struct HolderTally {
    slices: BTreeSet<SliceId>,
    subnet_counts: BTreeMap<Subnet, u32>,
    max_holders_per_subnet: u32,
}

impl HolderTally {
    pub(crate) fn new(context: &Context) -> Self {
        let max_holders_per_subnet = context.config.max_holders_per_subnet;
        Self { slices: BTreeSet::new(), subnet_counts: BTreeMap::new(), max_holders_per_subnet }
    }

    pub(crate) fn get_slice_count(&self) -> u32 {
        self.slices.len() as u32
    }

    pub(crate) fn would_count(&self, holder: &Holder) -> bool {
        !self.slices.contains(&holder.slice)
            && self.subnet_counts.get(&holder.subnet).copied().unwrap_or(0) < self.max_holders_per_subnet
    }

    /// Returns whether `holder` adds a slice to the count.
    pub(crate) fn add_holder(&mut self, holder: &Holder) -> bool {
        let is_counted = self.would_count(holder);
        if is_counted {
            self.slices.insert(holder.slice);
            *self.subnet_counts.entry(holder.subnet).or_default() += 1;
        }
        is_counted
    }
}

pub(crate) fn count_distinct_slices<'a>(context: &Context, holders: impl Iterator<Item = &'a Holder>) -> u32 {
    let mut tally = HolderTally::new(context);
    holders.filter(|holder| tally.add_holder(holder)).count() as u32
}

/// Whether `holders` have `min_saved_slices` distinct slices within the cap for each subnet.
pub(crate) fn has_enough_holders<'a>(context: &Context, holders: impl Iterator<Item = &'a Holder>) -> bool {
    count_distinct_slices(context, holders) >= context.config.coding.min_saved_slices
}
