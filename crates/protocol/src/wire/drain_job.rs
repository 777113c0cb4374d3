//! The jobs and outcomes with which a leaving node reads its data back from a successor.

use std::ops::Range;

use cistern_code::certificates::HeightMask;
use cistern_code::{Buffer, DropletId};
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
    /// The epochs whose repair droplets are held or lost.
    pub repair_epochs: RangeSet<u64>,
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
    /// Compute the successor's repair droplets from their symbols. Gives [`DrainResult::PlannedRepairs`].
    PlanRepairs {
        /// The epoch's index.
        epoch: u64,
        /// The droplets that the successor has listed.
        droplets: Vec<DropletId>,
        /// Whether the symbols are in the cache of [`Job::Read`](super::job::Job::Read), and not in the epoch's decoder.
        uses_cache: bool,
    },
    /// Compare a response with a hash of [`DrainResult::PlannedRepairs`]. Gives [`DrainResult::Checked`].
    CheckHash(Request, Buffer, Vec<u8>),
    /// Compare the response to a request for the shards of this interval with the node's own. Gives
    /// [`DrainResult::CheckedShards`].
    CheckShards(u64, Buffer),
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
    /// The epoch, and each droplet with its size and its hash.
    PlannedRepairs(u64, Vec<(DropletId, u64, Vec<u8>)>),
    /// The interval, and its pruned heights for which the response has no shard of the same bundle.
    CheckedShards(u64, HeightMask),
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
