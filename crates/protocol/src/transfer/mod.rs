//! The fetch engine: who can be asked, how much at once, and when a request is late.

mod peer;
mod requests;
mod sources;
mod speed;
#[cfg(test)]
mod tests;
mod window;

pub(crate) use peer::{Peer, Peers};
pub(crate) use requests::{LAG_MARGIN_S, Lateness, PendingRequest, Requester, Requests};
pub(crate) use sources::HEDGE_TIME_FRACTION;
