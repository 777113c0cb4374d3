//! Sums values that each apply to a set of epochs.

use std::collections::BTreeMap;
use std::ops::{Add, Sub};

use rangemap::{RangeMap, RangeSet};

/// Returns, for each epoch below `epoch_count`, the sum of the values of the `terms` that contain it.
pub(crate) fn sum_overlaps<'a, T: Copy + Default + Eq + Add<Output = T> + Sub<Output = T>>(
    terms: impl Iterator<Item = (&'a RangeSet<u64>, T)>,
    epoch_count: u64,
) -> RangeMap<u64, T> {
    // For each epoch: the sums of the terms that start there, and of those that end there.
    let mut changes = BTreeMap::from([0, epoch_count].map(|epoch| (epoch, [T::default(); 2])));
    for (epochs, value) in terms {
        for (index, epoch) in epochs.iter().flat_map(|range| [(0, range.start), (1, range.end)]) {
            let change = &mut changes.entry(epoch.min(epoch_count)).or_default()[index];
            *change = *change + value;
        }
    }
    let (mut sums, mut sum) = (RangeMap::new(), T::default());
    for ((&start, &[added, removed]), &end) in changes.iter().zip(changes.keys().skip(1)) {
        sum = sum + added - removed;
        sums.insert(start..end, sum);
    }
    sums
}

/// The epochs whose value in `sums` satisfies `predicate`.
pub(crate) fn select_epochs<T: Clone + Eq>(
    sums: &RangeMap<u64, T>,
    predicate: impl Fn(&T) -> bool,
) -> RangeSet<u64> {
    sums.iter().filter(|(_, sum)| predicate(sum)).map(|(epochs, _)| epochs.clone()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn terms_count_only_for_their_own_epochs_below_the_epoch_count() {
        let sets = [[0..3, 3..u64::MAX], [0..4, 6..10], [2..5, 5..8]].map(RangeSet::from);
        let sums = sum_overlaps(sets.iter().map(|epochs| (epochs, 1)), 12);
        let counts: Vec<u32> = (0..13).filter_map(|epoch| sums.get(&epoch).copied()).collect();
        assert_eq!(counts, [2, 2, 3, 3, 2, 2, 3, 3, 2, 2, 1, 1]);
        assert_eq!(select_epochs(&sums, |&count| count == 3), RangeSet::from([2..4, 6..8]));
    }
}
