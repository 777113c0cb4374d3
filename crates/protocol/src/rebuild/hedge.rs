//! Requesting a different droplet for a symbol whose request is slow.

use std::collections::BTreeMap;

use cistern_code::SymbolIndex;

use super::fetch::EpochFetch;
use super::select::{PeerFilter, Trust};
use crate::context::Context;
use crate::transfer::{Lateness, PendingRequest};

/// A request is not judged before it is this many unloaded latencies old.
const MIN_AGE_FACTOR: f64 = 1.5;
/// Scheduling noise on the hosts.
const MIN_AGE_MARGIN_S: f64 = 0.02;
/// A hedge must be expected to take at most this fraction of the slow request's remaining time.
const GAIN_FRACTION: f64 = 0.5;
/// With no slack, a request with this much time left is hedged even if no peer is expected to be faster.
const MIN_EXPLORATION_REMAINING_S: f64 = 1.0;

impl EpochFetch {
    /// Hedges symbols that would take longer than `slack_s`, slowest first. Returns the bytes requested.
    pub(super) fn hedge_slow_requests(
        &mut self,
        context: &mut Context,
        slack_s: f64,
        budget_bytes: u64,
    ) -> u64 {
        let mut slow_symbols: Vec<(SymbolIndex, f64)> = self
            .estimate_remaining_times_s(context)
            .into_iter()
            .filter(|(_, time_s)| *time_s > slack_s)
            .collect();
        slow_symbols.sort_by(|left, right| right.1.total_cmp(&left.1));
        let typical_latency_s = context.requests.get_typical_latency_s(self.symbol_bytes);
        let mut hedged_bytes = 0;
        for (symbol, remaining_s) in slow_symbols {
            if hedged_bytes >= budget_bytes {
                break;
            }
            let filter = PeerFilter { trust: Trust::Clean, horizon_s: GAIN_FRACTION * remaining_s };
            let fastest = (self.ripple.iter_singletons_of(symbol))
                .filter_map(|index| self.find_source(context, index, filter, typical_latency_s))
                .min_by(|left, right| left.0.total_cmp(&right.0));
            // The estimates may stem from an overload. On an idle link a failed exploration displaces nothing.
            let is_exploration_allowed = slack_s == 0.0 && remaining_s > MIN_EXPLORATION_REMAINING_S;
            let find_fallback =
                || is_exploration_allowed.then(|| self.find_exploration_source(context, symbol))?;
            if let Some(source) = fastest.map(|(_, source)| source).or_else(find_fallback) {
                self.send_request(context, source, Some(symbol));
                hedged_bytes += self.symbol_bytes;
            }
        }
        hedged_bytes
    }

    /// For each requested symbol, the remaining time of its fastest request; zero if one is too new to judge.
    fn estimate_remaining_times_s(&self, context: &Context) -> BTreeMap<SymbolIndex, f64> {
        let now = context.get_time();
        let min_age_s =
            MIN_AGE_FACTOR * context.requests.get_unloaded_latency_s(self.symbol_bytes) + MIN_AGE_MARGIN_S;
        let is_link_underused = context.requests.link.is_underused(now);
        self.measure_symbols(context, |pending| {
            // On a full link, a hedge delays as much as it gains unless the request clearly lags.
            let is_judged = pending.lateness == Lateness::Lagging
                || (is_link_underused && (pending.get_age_s(now) >= min_age_s || pending.is_overtaken(now)));
            if is_judged { pending.estimate_remaining_s(now) } else { 0.0 }
        })
    }

    /// For each requested symbol, the least `get_time_s` of its requests; zero once a response has arrived.
    pub(super) fn measure_symbols(
        &self,
        context: &Context,
        get_time_s: impl Fn(&PendingRequest) -> f64,
    ) -> BTreeMap<SymbolIndex, f64> {
        let mut times_s = BTreeMap::new();
        for attempt in self.attempts.values().filter(|attempt| !attempt.is_overdue) {
            let Some(symbol) = attempt.symbol else { continue };
            let time_s = attempt.request.and_then(|id| context.requests.get(id)).map_or(0.0, &get_time_s);
            times_s.entry(symbol).and_modify(|least_s| *least_s = time_s.min(*least_s)).or_insert(time_s);
        }
        times_s
    }
}
