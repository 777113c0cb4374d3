//! The client side of requests: who can be asked, how much at once, and when a request is late.

mod link;
mod peer;
mod requests;

pub(crate) use peer::{Peer, Peers};
pub(crate) use requests::{Lateness, PendingRequest, Requester, Requests};

#[cfg(test)]
mod tests;
