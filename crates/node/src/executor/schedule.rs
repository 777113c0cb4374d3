//! Tracks which certificates the store lacks by the chain's schedule, and which blocks need none without a schedule.

use std::ops::Range;

use cistern_code::certificates::{HeightMask, get_interval, get_interval_heights};
use cistern_protocol::{CertificateOutcome, Outcome};
use cistern_store::StoreError;
use rangemap::RangeSet;

use super::context::Context;
use crate::first_hand::{
    add_first_hand_heights, load_first_hand_heights, may_have_had_seed, remove_first_hand_heights,
};

impl Context {
    pub(super) fn has_schedule(&self) -> bool {
        self.genesis.get_declarations().certificates.is_some()
    }

    fn report_certificates(&self, outcome: CertificateOutcome) {
        self.report_outcome(Outcome::Certificate(outcome));
    }

    /// Reports the intervals that have changed, and the first certificate that is missing.
    pub(super) fn publish_certificates(&self) {
        let mut published = self.schedule.published.lock();
        let summaries = self.store.take_changed_intervals();
        summaries.iter().for_each(|entry| published.complete_intervals.remove(entry.0..entry.0 + 1));
        let first_height = self.find_missing_certificate(&mut published.complete_intervals);
        let has_lost = self.find_lost_certificate(0..u64::MAX).is_some()
            || first_height.is_some() && self.has_schedule() && !self.options.allows_missing_certificates;
        let had_lost = std::mem::replace(&mut published.has_lost, has_lost);
        if has_lost && !had_lost {
            self.report_certificates(CertificateOutcome::LossChanged { has_lost });
        }
        let verified_bundles = self.store.get_verified_bundles();
        if verified_bundles != published.verified_bundles {
            published.verified_bundles.clone_from(&verified_bundles);
            self.report_certificates(CertificateOutcome::BundlesVerified(verified_bundles));
        }
        if !summaries.is_empty() {
            self.report_certificates(CertificateOutcome::Changed(summaries));
        }
        if std::mem::replace(&mut published.first_missing_height, first_height) != first_height {
            self.report_certificates(CertificateOutcome::MissingChanged { first_height });
        }
        if had_lost && !has_lost {
            self.report_certificates(CertificateOutcome::LossChanged { has_lost });
        }
    }

    fn find_missing_certificate(&self, complete_intervals: &mut RangeSet<u64>) -> Option<u64> {
        let open_interval = get_interval(self.store.get_next_height());
        Vec::from_iter(complete_intervals.gaps(&(0..open_interval + 1))).into_iter().flatten().find_map(
            |interval| {
                // Unreadable headers show no handover.
                let height = self.store.find_missing_certificate(interval).unwrap_or_else(|_| {
                    self.store
                        .list_unlisted_heights(interval)
                        .find_next_height(get_interval_heights(interval).start)
                });
                if height.is_none() && interval < open_interval {
                    complete_intervals.insert(interval..interval + 1);
                }
                height
            },
        )
    }

    /// Returns the heights of `interval` whose scheduled certificate is missing. If there is one, they may include handovers.
    pub(super) fn list_missing_heights(&self, interval: u64) -> HeightMask {
        let mut published = self.schedule.published.lock();
        if published.complete_intervals.contains(&interval) {
            return HeightMask::default();
        }
        // A joiner must not read all its headers for each index.
        let has_certificate = !self.store.get_interval_summary(interval).get_held_heights().is_empty();
        let is_closed = interval < get_interval(self.store.get_next_height());
        if has_certificate && matches!(self.store.find_missing_certificate(interval), Ok(None)) {
            published.complete_intervals.extend(is_closed.then_some(interval..interval + 1));
            return HeightMask::default();
        }
        self.store.list_unlisted_heights(interval)
    }

    /// Returns the first height below `end_height` whose certificate the node needs from a ledger: a scheduled one or,
    /// without a schedule, one that it was given and has lost.
    pub(super) fn find_needed_certificate(&self, end_height: u64) -> Option<u64> {
        match self.has_schedule() && !self.options.allows_missing_certificates {
            true => self.schedule.published.lock().first_missing_height.filter(|&height| height < end_height),
            false => self.store.find_lost_certificate(0..end_height),
        }
    }

    /// Reports the blocks that were first-hand or inherited at the start.
    pub(super) fn publish_first_hand_heights(&self) {
        if self.has_schedule() {
            return;
        }
        let result = load_first_hand_heights(&self.store);
        let heights = result.inspect_err(|error| tracing::warn!("{error}")).unwrap_or_default();
        if !heights.is_empty() {
            self.report_certificates(CertificateOutcome::FirstHand(Vec::from_iter(heights)));
        }
        let next_height = self.store.get_inherited_next_height();
        if next_height > 0 {
            let may_have_had_seed = may_have_had_seed(&self.store);
            self.report_certificates(CertificateOutcome::Inherited { next_height, may_have_had_seed });
        }
    }

    pub(super) fn record_inherited(&self, heights: Range<u64>) -> Result<(), StoreError> {
        let (_guard, heights) = (self.schedule.submitted_heights.lock(), RangeSet::from([heights]));
        let is_first_hand = *self.schedule.is_inherited_first_hand.lock();
        match is_first_hand {
            true => add_first_hand_heights(&self.store, &heights),
            false => remove_first_hand_heights(&self.store, &heights),
        }
    }

    /// Takes submitted `heights` whose headers and certificates are durable. Only an uncertified block costs a write.
    pub(super) fn record_first_hand(
        &self,
        heights: Range<u64>,
        has_uncertified_block: bool,
    ) -> Result<(), StoreError> {
        if self.has_schedule() {
            return Ok(());
        }
        let mut submitted_heights = self.schedule.submitted_heights.lock();
        submitted_heights.insert(heights.clone());
        if has_uncertified_block {
            add_first_hand_heights(&self.store, &submitted_heights)?;
            submitted_heights.clear();
            self.report_certificates(CertificateOutcome::FirstHand(vec![heights]));
        }
        Ok(())
    }

    /// Counts the certificates of a submission that are outside the schedule, and warns each time their total doubles.
    pub(super) fn count_unscheduled(&self, certificate_count: u64) {
        if certificate_count == 0 {
            return;
        }
        let mut total_count = self.schedule.unscheduled_count.lock();
        let previous_magnitude = total_count.checked_ilog2();
        *total_count += certificate_count;
        if total_count.checked_ilog2() != previous_magnitude {
            tracing::warn!(
                "{total_count} posted certificates are outside the genesis file's [certificates] table, and are not \
                 kept once a scheduled one follows them"
            );
        }
        self.report_certificates(CertificateOutcome::Unscheduled { certificate_count });
    }
}
