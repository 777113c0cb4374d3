//! The fetch engine: who can be asked, how much at once, and when a request is late.

mod peer;
mod pending;
mod requests;
mod sources;
mod speed;
#[cfg(test)]
mod tests;
mod window;

pub(crate) use peer::{ForkCheck, Peer, Peers};
pub(crate) use pending::{Lateness, PendingRequest, Requester};
pub(crate) use requests::{LAG_MARGIN_S, Requests};
pub(crate) use sources::HEDGE_TIME_FRACTION;
