//! Produces live blocks on time and hands them to honest nodes, as the testnet's runner does.

use cistern_scenario::plan::SUBMITTER_COUNT;
use cistern_scenario::random::{SeededRng, derive_rng};
use rand::seq::IteratorRandom;

use crate::node::Node;
use crate::time::{MILLISECOND_NS, convert_to_ns, get_unix_ms};
use crate::world::World;

pub struct Producer {
    rng: SeededRng,
    pub next_block_ns: u64,
    /// The next height of each submitter.
    next_heights: [u64; SUBMITTER_COUNT as usize],
}

impl Producer {
    pub fn new(world: &World, seed: u64) -> Self {
        let next_heights = [world.chain.blocks.get_initial_block_count(); _];
        Self { rng: derive_rng(seed, "submitter", 0), next_block_ns: 0, next_heights }
    }

    /// Appends the block that is due, and returns whether it sealed an epoch.
    pub fn append_block(&mut self, world: &mut World) -> bool {
        let timestamp_ms = get_unix_ms(self.next_block_ns);
        self.next_block_ns +=
            world.chain.blocks.get_genesis().ledger.get_block_interval_ms() * MILLISECOND_NS;
        world.chain.append_block(timestamp_ms)
    }

    /// Each submitter that is behind posts its blocks to one random node.
    pub fn submit_blocks(&mut self, world: &World, nodes: &mut [Node], now_ns: u64) {
        if now_ns >= world.start_ns && now_ns - world.start_ns < convert_to_ns(world.options.ledger_outage_s)
        {
            return;
        }
        let (chain, block_count) = (&world.chain, world.chain.blocks.get_block_count());
        // A joiner gets no block from the ledger before it is ready, since that would bypass what is measured.
        let can_receive_blocks = |node: &&mut Node| {
            let group = &world.plans[node.index].group;
            node.is_up()
                && group.takes_posts()
                && world.options.fed_group.as_ref().is_none_or(|name| *name == group.name)
                && (!group.is_joiner() || node.observer.ready_state.is_some())
        };
        for next_height in self.next_heights.iter_mut().filter(|height| **height < block_count) {
            let Some(node) = nodes.iter_mut().filter(can_receive_blocks).choose(&mut self.rng) else {
                return;
            };
            // Only live blocks are ever posted: history has no archive.
            if node.store.header_count < chain.blocks.get_initial_block_count() {
                continue;
            }
            node.store.certificates.add_heights(node.store.header_count.min(*next_height)..block_count);
            let inventory = &mut node.store.inventory;
            for height in node.store.header_count.min(*next_height)..block_count {
                if !inventory.saved_epochs.contains(&chain.count_epochs(height)) {
                    inventory.raw_heights.insert(height..height + 1);
                }
            }
            (node.store.header_count, *next_height) = (block_count, block_count);
            node.request_batch(world, now_ns);
        }
    }
}
