//! The jobs and outcomes with which a leaving node reads its data back from a successor.

use std::ops::Range;

use cistern_code::Buffer;
use rangemap::RangeSet;

use super::ids::ConnectionId;
use super::job::LocalError;
use super::message::Request;

/// What the store of a leaving node must hand over, whether or not it can read that now.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RequiredData {
    /// The heights whose raw body is held or lost.
    pub raw_heights: RangeSet<u64>,
    /// The epochs whose slice is held or lost.
    pub slice_epochs: RangeSet<u64>,
    /// The end of the stored headers while damage or an unlinked pin keeps some from the reported chain. Otherwise 0.
    pub hidden_end_height: u64,
}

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
