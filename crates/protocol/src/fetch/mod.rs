//! The fetch engine: who can be asked, how much at once, and when a request is late.

mod claims;
mod common_prefix;
mod deadlines;
mod link_state;
mod needs;
#[cfg(test)]
mod needs_tests;
mod peer;
mod pending;
mod requests;
mod speed;
#[cfg(test)]
mod tests;
mod window;

pub(crate) use link_state::MAX_TICK_GAP;
pub(crate) use needs::{Engine, HEDGE_TIME_FRACTION, Need};
pub(crate) use peer::{BranchSearch, ForkCheck, Peer, Peers};
pub(crate) use pending::{Lateness, PendingRequest, Priority, Requester};
pub(crate) use requests::{LAG_MARGIN_S, Requests};
