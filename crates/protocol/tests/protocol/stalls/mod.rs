//! Peers that are active and deliver nothing delay a node only for a bounded time.

mod bodies;
mod endgame;
mod harness;
mod headers;
mod late_pieces;
mod needs;
mod pool;
mod reads;
mod rebuild;
mod slice_copy;
mod slots;
mod subscriptions;
