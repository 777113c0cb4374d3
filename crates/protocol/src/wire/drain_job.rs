//! The jobs and outcomes with which a leaving node reads its data back from a successor.

use std::ops::Range;

use cistern_code::Buffer;

use super::ids::ConnectionId;
use super::job::LocalError;
use super::message::Request;

/// Work for the challenge of one successor.
#[derive(Debug)]
pub enum DrainJob {
    /// List the requests for a non-empty prefix of these bodies. Gives [`DrainResult::Planned`].
    Plan(Range<u64>),
    /// List the requests for the node's slice of this epoch. Gives [`DrainResult::PlannedSlice`].
    PlanSlice(u64),
    /// Check that a response holds all that was requested. Gives [`DrainResult::Checked`].
    Check(Request, Buffer),
}

/// The value of a [`DrainJob`].
#[derive(Debug)]
pub enum DrainResult {
    /// The prefix, and each request with the size of its response.
    Planned(Range<u64>, Vec<(Request, u64)>),
    /// The epoch, and each request with the size of its response.
    PlannedSlice(u64, Vec<(Request, u64)>),
    /// The request, and whether its response is complete and correct.
    Checked(Request, bool),
}

/// The end of a [`DrainJob`].
#[derive(Debug)]
pub struct DrainOutcome {
    /// The successor.
    pub source: ConnectionId,
    /// The value.
    pub result: Result<DrainResult, LocalError>,
}
