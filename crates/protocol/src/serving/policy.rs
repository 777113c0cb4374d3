//! The choices of the serve queue that `experiments/serving-policies` compares.

use std::fmt::Debug;
use std::num::NonZeroU64;
use std::time::Duration;

use crate::ids::ConnectionId;

/// How a node divides its uplink. [`Default`] gives the policy that won in `journal/serve-queue.md`.
#[derive(Debug)]
pub struct ServingPolicy {
    /// The shares of a client that announces `is_established`; any other has one. The claim cannot be checked, so
    /// this is also the most that a liar gains by it.
    pub established_weight: NonZeroU64,
    /// Whether a rebuilding node offers its verified symbols to other joiners (journal/symbol-sharing.md).
    pub offers_symbols: bool,
    /// Sees each droplet request before the fair queue does. There is none by default: admitting a few clients at
    /// a time gains under 1% among honest clients and loses 15% beside greedy ones, so it is only for experiments.
    pub admission: Option<Box<dyn Admission>>,
}

impl Default for ServingPolicy {
    fn default() -> Self {
        Self {
            established_weight: const { NonZeroU64::new(4).unwrap() },
            offers_symbols: true,
            admission: None,
        }
    }
}

/// Decides which clients may queue droplet requests.
pub trait Admission: Debug + Send {
    /// Returns the retry time if the request is refused. `queued_count` droplet requests wait already.
    fn check_request(
        &mut self,
        now: Duration,
        connection: ConnectionId,
        is_established: bool,
        queued_count: usize,
    ) -> Option<Duration>;
}
