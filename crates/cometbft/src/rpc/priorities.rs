//! Proposer priorities. No hash covers them, so they are computed as CometBFT does, from the first block on.

use std::collections::{BTreeMap, HashMap};

use cistern_ledger::Ledger;
use cistern_node::HeaderChain;

use super::RpcError;
use crate::header::CompactFields;
use crate::ledger::CometLedger;
use crate::transition::{EMPTY_TRANSITION, Validators};
use crate::validators::{Validator, ValidatorSet};

/// CometBFT stores the priorities at each change of the set and at each multiple of this. Its RPC derives the others from
/// those without rescaling at each step, so it can differ from consensus.
const STORED_SET_INTERVAL: u64 = 100_000;
/// A snapshot takes 16 bytes for each validator.
const SNAPSHOT_INTERVAL: u64 = 4096;
const HEADERS_PER_READ: u64 = 256;

/// Centers `priorities`, within a spread of twice the power of `set`.
fn normalize_priorities(set: &ValidatorSet, priorities: &mut [i64]) {
    let (min, max) =
        priorities.iter().fold((i64::MAX, i64::MIN), |(min, max), &value| (min.min(value), max.max(value)));
    let ratio = max.abs_diff(min).div_ceil(2 * set.get_total_power());
    if ratio > 1 {
        priorities.iter_mut().for_each(|priority| *priority /= ratio.min(i64::MAX as u64) as i64);
    }
    let sum: i128 = priorities.iter().map(|&priority| i128::from(priority)).sum();
    let mean = sum.div_euclid(priorities.len() as i128) as i64;
    priorities.iter_mut().for_each(|priority| *priority = priority.saturating_sub(mean));
}

/// CometBFT's `IncrementProposerPriority`.
fn increment_priorities(set: &ValidatorSet, priorities: &mut [i64], step_count: u64) {
    let (validators, total_power) = (set.get_validators(), set.get_total_power() as i64);
    if step_count > 0 {
        normalize_priorities(set, priorities);
    }
    for _ in 0..step_count {
        for (priority, validator) in priorities.iter_mut().zip(validators) {
            *priority = priority.saturating_add(validator.power as i64);
        }
        let max = priorities.iter().copied().max();
        let candidates = (0..priorities.len()).filter(|&index| Some(priorities[index]) == max);
        let proposer =
            candidates.min_by_key(|&index| validators[index].compute_address()).expect("a set is not empty");
        priorities[proposer] = priorities[proposer].saturating_sub(total_power);
    }
}

/// The priorities of CometBFT's `UpdateWithChangeSet`.
fn update_priorities(set: &ValidatorSet, priorities: &[i64], next: &ValidatorSet) -> Vec<i64> {
    let next_powers = next.index_powers();
    let removed =
        set.get_validators().iter().filter(|validator| !next_powers.contains_key(&validator.public_key));
    let total_power = (next.get_total_power() + removed.map(|validator| validator.power).sum::<u64>()) as i64;
    let by_key: HashMap<_, _> =
        set.get_validators().iter().map(|validator| validator.public_key).zip(priorities).collect();
    let get_priority = |validator: &Validator| {
        by_key.get(&validator.public_key).map_or(-(total_power + total_power / 8), |value| **value)
    };
    let mut priorities = Vec::from_iter(next.get_validators().iter().map(get_priority));
    normalize_priorities(next, &mut priorities);
    priorities
}

#[derive(Clone)]
struct Snapshot {
    /// Those of consensus.
    priorities: Vec<i64>,
    /// The last height at which CometBFT stores them, and their values there.
    stored: (u64, Vec<i64>),
}

/// Snapshots of the priorities at regular heights, and at the last requested one.
pub(super) struct PriorityCache {
    snapshots: BTreeMap<u64, Snapshot>,
    last_height: u64,
}

impl PriorityCache {
    pub(super) fn new(ledger: &CometLedger) -> Self {
        let priorities = ledger.initial_priorities.clone();
        Self {
            snapshots: [(0, Snapshot { stored: (0, priorities.clone()), priorities })].into(),
            last_height: 0,
        }
    }

    /// Returns the next height to compute on the way to `height`. It is at most one interval above a snapshot.
    pub(super) fn find_step_height(&self, height: u64) -> u64 {
        let (start_height, _) = self.snapshots.range(..=height).next_back().expect("height 0 has a snapshot");
        height.min((start_height + 1).next_multiple_of(SNAPSHOT_INTERVAL))
    }

    /// Returns the validators of `height`, which may follow the last header, and their priorities. It blocks while it
    /// reads the headers since the nearest snapshot.
    pub(super) fn compute_priorities(
        &mut self,
        ledger: &CometLedger,
        chain: &HeaderChain,
        height: u64,
    ) -> Result<(ValidatorSet, Vec<i64>), RpcError> {
        let (&start_height, snapshot) =
            self.snapshots.range(..=height).next_back().expect("height 0 has a snapshot");
        let mut snapshot = snapshot.clone();
        let mut validators = Validators::from_state(&chain.read_validators(start_height)?)
            .expect("the state is this ledger's");
        for read_height in (start_height..height).step_by(HEADERS_PER_READ as usize) {
            for header in chain.read_headers(read_height..height.min(read_height + HEADERS_PER_READ))? {
                let (next_height, transition) =
                    (header.height + 1, CompactFields::from_header(&header).transition);
                let mut is_stored =
                    (ledger.get_first_height() + next_height).is_multiple_of(STORED_SET_INTERVAL);
                if transition != EMPTY_TRANSITION {
                    let next = validators.apply_transition(transition).expect("the header is verified");
                    if next.present != validators.present {
                        snapshot.priorities =
                            update_priorities(&validators.present, &snapshot.priorities, &next.present);
                        is_stored = true;
                    }
                    validators = next;
                }
                increment_priorities(&validators.present, &mut snapshot.priorities, 1);
                if is_stored {
                    snapshot.stored = (next_height, snapshot.priorities.clone());
                }
                if next_height.is_multiple_of(SNAPSHOT_INTERVAL) {
                    self.snapshots.insert(next_height, snapshot.clone());
                }
            }
        }
        let (stored_height, mut priorities) = snapshot.stored.clone();
        increment_priorities(&validators.present, &mut priorities, height - stored_height);
        if !self.last_height.is_multiple_of(SNAPSHOT_INTERVAL) {
            self.snapshots.remove(&self.last_height);
        }
        self.snapshots.insert(height, snapshot);
        self.last_height = height;
        Ok((validators.present, priorities))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn step_ends_at_the_next_snapshot_or_at_the_requested_height() {
        let snapshot = Snapshot { priorities: Vec::new(), stored: (0, Vec::new()) };
        let snapshots = [0, 4096, 5000].map(|height| (height, snapshot.clone())).into();
        let cache = PriorityCache { snapshots, last_height: 5000 };
        let step_heights = [0, 7, 4096, 4500, 6000, 20_000_000].map(|height| cache.find_step_height(height));
        assert_eq!(step_heights, [0, 7, 4096, 4500, 6000, 8192]);
    }
}
