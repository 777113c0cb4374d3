//! Detects a certificate that arrives after the node's output got its block without one.

use std::collections::BTreeMap;

use cistern_code::certificates::{HeightMask, get_interval, get_interval_heights};

use super::is_live;
use crate::state::context::Context;

#[derive(Debug, Default)]
pub(super) struct OmittedCertificates {
    /// The records of the output that have no certificate, by interval.
    uncertified_heights: BTreeMap<u64, HeightMask>,
    /// The first of them whose certificate the node holds.
    first_height: Option<u64>,
    /// The first of them that was near the live tip, where a ledger may post a certificate after its block.
    first_live_height: Option<u64>,
}

impl OmittedCertificates {
    /// Takes the ascending `heights` of records that have no certificate.
    pub(super) fn add_records(&mut self, context: &Context, heights: &[u64]) {
        let live_height = heights.iter().copied().find(|&height| is_live(context, height));
        self.first_live_height = self.first_live_height.into_iter().chain(live_height).min();
        for heights in heights.chunk_by(|left, right| get_interval(*left) == get_interval(*right)) {
            let interval = get_interval(heights[0]);
            let mask = self.uncertified_heights.entry(interval).or_default();
            *mask = *mask | heights.iter().copied().collect();
            self.check_interval(context, interval);
        }
    }

    /// Compares the records of `interval` with the certificates that the node holds now.
    pub(super) fn check_interval(&mut self, context: &Context, interval: u64) {
        let Some(&uncertified) = self.uncertified_heights.get(&interval) else { return };
        let held = context.local.certificates.get_summary(interval);
        let omitted_heights = uncertified - !(held.raw_heights | held.coded_heights);
        if let Some(height) = omitted_heights.find_next_height(get_interval_heights(interval).start)
            && self.first_height.is_none_or(|first_height| height < first_height)
        {
            self.first_height = Some(height);
            tracing::warn!(
                "the output has the block of height {height} without the certificate that the network keeps, and \
                 later records may lack theirs; `cistern rebuild` names the offset at which to truncate an output file"
            );
        }
    }

    pub(super) fn has_uncertified_record(&self) -> bool {
        let first_entry = self.uncertified_heights.first_key_value();
        let first_height = first_entry
            .and_then(|(&interval, mask)| mask.find_next_height(get_interval_heights(interval).start));
        first_height.is_some_and(|height| self.is_historic(height))
    }

    /// The first record that lacks a held certificate, unless it was written near the live tip.
    pub(super) fn get_first_height(&self) -> Option<u64> {
        self.first_height.filter(|&height| self.is_historic(height))
    }

    fn is_historic(&self, height: u64) -> bool {
        self.first_live_height.is_none_or(|live_height| height < live_height)
    }
}
