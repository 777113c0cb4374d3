//! The node's own slice: drawing its id, storing it for each epoch, and pruning raw bodies afterwards.

use std::collections::BTreeSet;
use std::time::Duration;

use cistern_code::SliceId;
use cistern_ledger::CodingParameters;
use rand::{Rng, RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use crate::context::Context;
use crate::job::{BlockOrigin, Job, LocalError};
use crate::rebuild::Rebuild;
use crate::streams::Streams;

/// How often a node changes its slice id because a peer has the same one. Liars cannot force more.
const MAX_REDRAW_COUNT: u32 = 6;
/// How many ids one redraw tries, looking for one that no known peer claims.
const DRAWS_PER_REDRAW: usize = 16;

/// Draws a slice id. It is uniform, so nothing that peers claim can make some slices rarer than others.
pub fn draw_slice_id(coding: &CodingParameters, rng: &mut impl Rng) -> SliceId {
    rng.random_range(0..coding.slice_count)
}

#[derive(Debug)]
pub(crate) struct SliceKeeper {
    /// Zero once the operator or a stored slice has fixed the id.
    remaining_redraw_count: u32,
    storing_epochs: BTreeSet<u64>,
    pruning_epoch: Option<u64>,
    retry_at: Duration,
}

impl SliceKeeper {
    pub(crate) fn new(is_id_fixed: bool) -> Self {
        Self {
            remaining_redraw_count: if is_id_fixed { 0 } else { MAX_REDRAW_COUNT },
            storing_epochs: BTreeSet::new(),
            pruning_epoch: None,
            retry_at: Duration::ZERO,
        }
    }

    /// Draws another id if a peer has this node's, which keeps the slices of a small network distinct.
    pub(crate) fn avoid_slice(&mut self, context: &mut Context, peer_slice: SliceId) {
        if self.remaining_redraw_count == 0 || peer_slice != context.slice {
            return;
        }
        self.remaining_redraw_count -= 1;
        for _ in 0..DRAWS_PER_REDRAW {
            context.slice = draw_slice_id(&context.config.coding, &mut context.rng);
            if !context.peering.is_slice_claimed(context.slice) {
                break;
            }
        }
        context.peering.set_slice(context.slice);
    }

    /// Takes the node's second id. It comes from a random stream of its own, so no peer can affect it.
    pub(crate) fn redraw_uniformly(&self, context: &mut Context) {
        let mut rng = Xoshiro256PlusPlus::from_seed(context.config.random_seed);
        rng.long_jump();
        context.slice = draw_slice_id(&context.config.coding, &mut rng);
        context.peering.set_slice(context.slice);
    }

    pub(crate) fn is_slice_fixed(&self) -> bool {
        self.remaining_redraw_count == 0
    }

    /// Keeps the id from now on, because a slice is about to be stored.
    pub(crate) fn fix_slice(&mut self) {
        self.remaining_redraw_count = 0;
    }

    pub(crate) fn handle_stored(
        &mut self,
        context: &mut Context,
        epoch: u64,
        result: Result<(), LocalError>,
    ) {
        self.storing_epochs.remove(&epoch);
        self.handle_result(context, result);
    }

    pub(crate) fn handle_pruned(&mut self, context: &mut Context, result: Result<(), LocalError>) {
        self.pruning_epoch = None;
        self.handle_result(context, result);
    }

    fn handle_result(&mut self, context: &mut Context, result: Result<(), LocalError>) {
        if let Err(error) = result {
            self.retry_at = context.record_local_error(error);
        }
    }

    pub(crate) fn poll(&mut self, context: &mut Context, rebuild: &Rebuild, streams: &Streams) {
        if context.get_time() < self.retry_at {
            return;
        }
        for epoch in rebuild.iter_complete_epochs() {
            self.store_slice(context, epoch, BlockOrigin::Decoder(epoch));
        }
        if self.storing_epochs.is_empty()
            && let Some(epoch) = find_unencoded_raw_epoch(context)
        {
            self.store_slice(context, epoch, BlockOrigin::Raw);
        }
        if self.pruning_epoch.is_none()
            && let Some(epoch) = find_prunable_epoch(context, rebuild, streams)
        {
            self.pruning_epoch = Some(epoch);
            context.actions.run_job(Job::Prune(epoch));
        }
    }

    fn store_slice(&mut self, context: &mut Context, epoch: u64, origin: BlockOrigin) {
        if !context.local.has_slice(epoch) && self.storing_epochs.insert(epoch) {
            self.fix_slice();
            context.actions.run_job(Job::StoreSlice { epoch, slice: context.slice, origin });
        }
    }
}

fn find_unencoded_raw_epoch(context: &Context) -> Option<u64> {
    let slice_epochs = &context.local.get_inventory().slice_epochs;
    context
        .local
        .get_complete_raw_epochs()
        .iter()
        .flat_map(|epochs| slice_epochs.gaps(epochs))
        .flatten()
        .next()
}

/// An epoch whose slice is durable and whose raw bodies the network does not depend on: it is saved, or the
/// node never had all of them and has just rebuilt it from droplets.
fn find_prunable_epoch(context: &Context, rebuild: &Rebuild, streams: &Streams) -> Option<u64> {
    let local = &context.local;
    let saved_epochs = (local.get_raw_epochs().intersection(&local.get_inventory().saved_epochs).flatten())
        .filter(|epoch| !streams.is_epoch_awaited(local, *epoch));
    let rebuilt_epochs = local.iter_partial_raw_epochs().filter(|&epoch| rebuild.is_complete(epoch));
    saved_epochs.chain(rebuilt_epochs).find(|&epoch| local.has_slice(epoch))
}
