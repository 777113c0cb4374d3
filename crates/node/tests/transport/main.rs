//! Tests the transport on loopback sockets, against itself and against a peer that runs plain rustls.

mod harness;
mod hooks;
mod limits;
mod messages;
