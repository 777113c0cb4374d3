//! What the bytes on the links are for.

use cistern_protocol::Request;
use enum_map::{Enum, EnumMap};
use serde::Serialize;

use crate::world::World;

/// The purpose of received bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Enum, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Traffic {
    /// Control messages.
    Control,
    /// Bodies of the blocks that were produced during the run.
    NewBodies,
    /// All other bodies.
    OldBodies,
    /// Droplets.
    Droplets,
    /// Droplets that one joiner has forwarded to another.
    PooledDroplets,
    /// Decoded symbols.
    Symbols,
    /// Parts of droplets, which prove that a peer holds them.
    Samples,
    /// Headers, certificates, manifests and hashes.
    Metadata,
}

pub(crate) type TrafficBytes = EnumMap<Traffic, u64>;

impl Traffic {
    pub(crate) fn classify_request(world: &World, request: &Request) -> Self {
        let classify_body = |height| {
            if height < world.chain.blocks.get_initial_block_count() {
                Self::OldBodies
            } else {
                Self::NewBodies
            }
        };
        match request {
            Request::Bodies { heights } => classify_body(heights.start),
            Request::BodyPiece { height, .. } => classify_body(*height),
            Request::Droplet { droplet, .. } if droplet.get_symbol().is_some() => Self::Symbols,
            Request::ProvenDroplet { is_forwarded: true, .. } => Self::PooledDroplets,
            Request::Droplet { .. } | Request::ProvenDroplet { .. } => Self::Droplets,
            Request::DropletRange { .. } | Request::DropletSample { .. } => Self::Samples,
            _ => Self::Metadata,
        }
    }
}
