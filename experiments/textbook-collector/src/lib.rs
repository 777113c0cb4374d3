//! The textbook secure fountain collector, as a baseline for bytes and peers.
