//! The peer protocol of Cistern as a state machine with no I/O.
