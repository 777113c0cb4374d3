//! Hedges that use no estimate, which bound the time of the first epoch whatever peers do.
//!
//! Every estimate comes from responses, so an overload or dripping peers can make all of them wrong at once, and
//! then no ordinary hedge is sent. An exploration asks the idle holder that was asked least recently. It either
//! resolves the symbol or leaves one holder fewer to try, and its response corrects the estimates.

use std::time::Duration;

use cistern_code::SymbolIndex;

use super::fetch::{EpochFetch, Source};
use crate::context::Context;

/// A symbol is explored once the age and the remaining time of each of its requests exceed this.
const MIN_WAIT_S: f64 = 2.0;
/// An exploration needs this long with no new symbol and no other exploration. The delay doubles while explorations lose, as they do
/// on a slow local link.
const MIN_DELAY: Duration = Duration::from_millis(500);
const MAX_BACKOFF_EXPONENT: u32 = 4;

#[derive(Debug, Default)]
pub(super) struct Explorer {
    last_source: Option<Source>,
    last_sent_at: Duration,
    /// The explorations since the last one that resolved its symbol.
    loss_count: u32,
}

impl Explorer {
    pub(super) fn handle_resolved(&mut self, source: Source) {
        if self.last_source == Some(source) {
            self.loss_count = 0;
        }
    }
}

impl EpochFetch {
    /// Explores the symbol that has waited longest, if that is due and nothing else uses the link's window.
    pub(super) fn send_exploration(&mut self, context: &mut Context) {
        let now = context.get_time();
        let delay = MIN_DELAY * (1 << self.explorer.loss_count.min(MAX_BACKOFF_EXPONENT));
        if now < self.progress_at.max(self.explorer.last_sent_at) + delay
            || !context.has_link_capacity(self.symbol_bytes)
        {
            return;
        }
        let find_exploration = |symbol| Some((symbol, self.find_exploration_source(context, symbol)?));
        if let Some((symbol, source)) =
            self.list_waiting_symbols(context).into_iter().find_map(find_exploration)
        {
            self.send_request(context, source, Some(symbol));
            let loss_count = self.explorer.loss_count + 1;
            self.explorer = Explorer { last_source: Some(source), last_sent_at: now, loss_count };
        }
    }

    fn list_waiting_symbols(&self, context: &Context) -> Vec<SymbolIndex> {
        let now = context.get_time();
        let mut waits_s = Vec::from_iter(self.measure_symbols(context, |pending| {
            pending.get_age_s(now).min(pending.estimate_remaining_s(now))
        }));
        waits_s.retain(|(_, wait_s)| *wait_s > MIN_WAIT_S);
        waits_s.sort_by(|left, right| right.1.total_cmp(&left.1));
        waits_s.into_iter().map(|(symbol, _)| symbol).collect()
    }

    /// The idle holder of a singleton of `symbol` that was asked least recently.
    pub(super) fn find_exploration_source(&self, context: &Context, symbol: SymbolIndex) -> Option<Source> {
        let droplets = self.ripple.iter_singletons_of(symbol).map(|index| self.ripple.get_droplet(index));
        let sources =
            droplets.flat_map(|droplet| droplet.holders.iter().map(|&connection| (connection, droplet.id)));
        let candidates = sources.filter(|source| self.is_requestable(source)).filter_map(|source| {
            let peer = context.peers.get(source.0)?;
            (peer.is_idle() && peer.is_responsive(context.get_time()))
                .then_some((peer.last_request_at, source))
        });
        candidates.min().map(|(_, source)| source)
    }
}
