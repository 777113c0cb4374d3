//! Announces a set with more than [`MAX_ANNOUNCED_RANGES`] ranges in pages, so that peers learn of every range in turn.

use std::cmp::Reverse;
use std::time::Duration;

use rangemap::RangeSet;

use crate::state::node::NodeState;
use crate::wire::message::MAX_ANNOUNCED_RANGES;

/// The ranges that change from page to page. The others are the first, the last and the longest ones.
const ROTATING_RANGE_COUNT: usize = MAX_ANNOUNCED_RANGES / 2;
/// A page lasts this many holdings report intervals, so a peer that has not subscribed gets every page too.
const REPORTS_PER_PAGE: u32 = 2;

#[derive(Debug, Default)]
pub(super) struct RangePages {
    page_index: usize,
    /// `None` while every set fits in one announcement.
    next_page_at: Option<Duration>,
}

impl RangePages {
    pub(super) fn is_next_page_due(&self, now: Duration) -> bool {
        self.next_page_at.is_some_and(|next_page_at| now >= next_page_at)
    }

    /// Reduces each of `sets` that exceeds the limit to its current page. Returns whether that page is a new one.
    pub(super) fn limit_sets(&mut self, node: &NodeState, sets: [&mut RangeSet<u64>; 5]) -> bool {
        let (now, interval) = (node.get_time(), node.config.get_timing().get_holdings_report_interval());
        let is_new_page = self.is_next_page_due(now);
        self.page_index += usize::from(is_new_page);
        let next_page_at = self.next_page_at.take().filter(|_| !is_new_page);
        for set in sets.into_iter().filter(|set| set.len() > MAX_ANNOUNCED_RANGES) {
            *set = select_page(set, self.page_index);
            self.next_page_at = next_page_at.or(Some(now + REPORTS_PER_PAGE * interval));
        }
        is_new_page
    }
}

/// Returns `MAX_ANNOUNCED_RANGES` of the ranges of `set`, which must have more.
fn select_page(set: &RangeSet<u64>, page_index: usize) -> RangeSet<u64> {
    let mut ranges = Vec::from_iter(set.iter());
    ranges.sort_by_key(|&range| {
        (![set.first(), set.last()].contains(&Some(range)), Reverse(range.end - range.start))
    });
    let (fixed_ranges, rotating_ranges) = ranges.split_at(MAX_ANNOUNCED_RANGES - ROTATING_RANGE_COUNT);
    let offset = page_index * ROTATING_RANGE_COUNT % rotating_ranges.len();
    let page = rotating_ranges.iter().cycle().skip(offset).take(ROTATING_RANGE_COUNT);
    fixed_ranges.iter().chain(page).copied().cloned().collect()
}
