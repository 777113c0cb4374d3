//! One encoded epoch of the reference ledger, and peers that serve it from memory.

use anyhow::Result;
use cistern_code::{
    Buffer, BufferPool, Decoder, DropletId, EpochLayout, SLICE_DROPLET_COUNT, SliceEncoder, SliceId,
    SymbolBuilder, VerifiedDroplet,
};
use cistern_ledger::{ChainParameters, CodingParameters, reference::ChainBuilder};
use rand::prelude::*;
use std::sync::Arc;

const BLOCK_BYTES: usize = 250_000;

/// A peer that holds `slice`. A liar corrupts every droplet.
#[derive(Clone, Copy)]
pub struct Peer {
    pub slice: SliceId,
    pub is_liar: bool,
}

pub struct Network {
    pub layout: Arc<EpochLayout>,
    pub body_bytes: u64,
    slice_count: u32,
    /// Every droplet of every slice, in order of their ids.
    droplets: Vec<VerifiedDroplet>,
    pool: BufferPool,
}

impl Network {
    pub fn new(epoch_bytes: u64, rng: &mut impl Rng) -> Result<Self> {
        let coding = CodingParameters { epoch_bytes, ..CodingParameters::default() };
        let parameters = ChainParameters { coding, ..ChainParameters::default() };
        let mut chain = ChainBuilder::new(&parameters)?;
        cistern_code::validate_coding(chain.get_genesis())?;
        let append_block = |height| {
            let mut body = vec![0; BLOCK_BYTES];
            rng.fill_bytes(&mut body);
            chain.append_block(height * parameters.block_interval_ms, body.into(), false)
        };
        let records: Vec<_> = (0..epoch_bytes.div_ceil(BLOCK_BYTES as u64)).map(append_block).collect();
        let headers = records.iter().map(|record| record.header.clone()).collect();
        let (layout, pool) = (Arc::new(EpochLayout::new(chain.get_genesis(), headers)?), BufferPool::new());

        let mut builder = SymbolBuilder::new(layout.clone(), &pool);
        let mut encoder = SliceEncoder::new(
            layout.get_graph(),
            (0..coding.slice_count).flat_map(DropletId::list_slice),
            &pool,
        );
        for record in &records {
            builder.add_body(record.header.height, &record.body, |symbol| encoder.add_symbol(&symbol))?;
        }
        builder.finish(|symbol| encoder.add_symbol(&symbol))?;
        let body_bytes = (records.len() * BLOCK_BYTES) as u64;
        Ok(Self { layout, body_bytes, slice_count: coding.slice_count, droplets: encoder.finish()?, pool })
    }

    /// Returns one peer per slice, in the random order in which a newcomer meets them.
    pub fn draw_peers(&self, liar_fraction: f64, rng: &mut impl Rng) -> Vec<Peer> {
        let mut peers: Vec<Peer> = (0..self.slice_count)
            .map(|slice| Peer { slice, is_liar: rng.random_bool(liar_fraction) })
            .collect();
        peers.shuffle(rng);
        peers
    }

    pub fn create_decoder(&self) -> Decoder {
        Decoder::new(self.layout.get_graph().clone(), self.layout.clone(), &self.pool)
    }

    pub fn serve_droplet(&self, peer: Peer, slot: u32) -> Buffer {
        let mut payload =
            self.pool.take_copy(&self.droplets[(peer.slice * SLICE_DROPLET_COUNT + slot) as usize]);
        payload[slot as usize] ^= u8::from(peer.is_liar);
        payload
    }
}
