//! What a [`Decoder`](crate::Decoder) reports, and what it takes to continue past a stalled peel.

use crate::{DropletId, SourceId, SymbolIndex};

/// A change in the state of a decoder.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DecodeEvent {
    /// A symbol was verified.
    Resolved {
        /// The new symbol.
        symbol: SymbolIndex,
        /// The droplet that resolved it, thereby proven correct, or `None` for a combination of droplets
        /// or for raw bodies.
        origin: Option<(DropletId, SourceId)>,
    },
    /// A payload is proven wrong, in its length or its contents.
    Rejected {
        /// The droplet that the payload claimed to be.
        droplet: DropletId,
        /// Its sender.
        source: SourceId,
    },
    /// A payload is correct but resolves no new symbol.
    Redundant {
        /// The droplet.
        droplet: DropletId,
        /// Its sender.
        source: SourceId,
    },
    /// A payload cannot be verified yet. One of the other events follows for it once it can.
    Retained {
        /// The droplet.
        droplet: DropletId,
        /// Its sender.
        source: SourceId,
    },
}

/// A droplet that a source claims to hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Offer {
    /// The droplet.
    pub droplet: DropletId,
    /// Its holder.
    pub source: SourceId,
    /// 0 for a clean record; higher if the source withheld droplets, timed out or is unproven. It orders
    /// the search and never causes blame.
    pub suspicion: u32,
}

/// The result of [`Decoder::solve`](crate::Decoder::solve). If both lists are empty, the offers are exhausted.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SolveResult {
    /// What this call resolved and rejected.
    pub events: Vec<DecodeEvent>,
    /// Offers to fetch and add before the next call.
    pub needed: Vec<(DropletId, SourceId)>,
}
