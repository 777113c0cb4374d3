//! A cache of the body lengths in stored headers.

use std::collections::BTreeMap;

use crate::state::node::NodeState;
use crate::wire::event::Actions;
use crate::wire::job::Job;
use crate::wire::message::MAX_BODIES_PER_REQUEST;

const LENGTHS_PER_JOB: u64 = 4 * MAX_BODIES_PER_REQUEST;
const MAX_RUN_COUNT: usize = 32;

#[derive(Debug, Default)]
pub(super) struct BodyLengths {
    /// Runs of lengths, by first height.
    runs: BTreeMap<u64, Vec<u64>>,
    is_loading: bool,
}

impl BodyLengths {
    /// Returns at least one length from `height` on, or else starts to load them.
    pub(super) fn get_or_load(
        &mut self,
        node: &NodeState,
        actions: &mut Actions,
        height: u64,
    ) -> Option<&[u64]> {
        let lengths = self.runs.range(..=height).rev().find_map(|(first_height, lengths)| {
            lengths.get((height - first_height) as usize..).filter(|lengths| !lengths.is_empty())
        });
        if lengths.is_none() && !std::mem::replace(&mut self.is_loading, true) {
            let end = node.local.get_next_height().min(height + LENGTHS_PER_JOB);
            actions.run_job(Job::LoadBodyLengths(height..end));
        }
        lengths
    }

    /// Takes the result of a job. `lengths` is empty if it failed.
    pub(super) fn insert(&mut self, first_height: u64, lengths: Vec<u64>) {
        self.is_loading = false;
        if self.runs.len() == MAX_RUN_COUNT {
            self.runs.clear();
        }
        self.runs.insert(first_height, lengths);
    }
}
