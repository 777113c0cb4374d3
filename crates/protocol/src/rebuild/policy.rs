//! The choices of a rebuild that `experiments/rebuild-policies` varies. `journal/rebuild-scheduler.md` has the
//! measurements behind the defaults.

use std::time::Duration;

use cistern_code::{DropletIndex, PeelGraph};

use super::fetch::EpochFetch;
use crate::context::Context;
use crate::demand::PeerPolicy;
use crate::ids::ConnectionId;

/// A plan is computed again after this long, since rates and holders change.
const PLAN_LIFETIME: Duration = Duration::from_millis(250);

/// A droplet that a peer with a clean record offers.
#[derive(Clone, Copy, Debug)]
pub struct RatedOffer {
    /// The droplet's index in the epoch's graph.
    pub droplet: DropletIndex,
    /// Its holder.
    pub holder: ConnectionId,
    /// The measured time that the holder takes for one droplet, or the typical one.
    pub service_time_s: f64,
}

/// Returns for each symbol the only droplet to request for it, or `None` to allow any. The graph has the
/// requested symbols as known.
pub type Planner = fn(PeelGraph, &[RatedOffer]) -> Vec<Option<DropletIndex>>;

/// How a rebuild chooses droplets and peers.
#[derive(Clone, Copy, Debug, Default)]
pub struct RebuildPolicy {
    /// Restricts the ripple to a plan. Default: none, so any free peer gets the singleton of lowest degree.
    pub planner: Option<Planner>,
    /// Replaces hedging by a deadline, given the typical latency and the peer's service time in seconds.
    /// Default: none.
    pub get_deadline_s: Option<fn(f64, f64) -> f64>,
    /// How many peers to keep, and which to replace.
    pub peers: PeerPolicy,
}

/// The latest result of a [`Planner`].
#[derive(Debug, Default)]
pub(super) struct Reservations {
    droplets: Vec<Option<DropletIndex>>,
    expires_at: Duration,
}

impl Reservations {
    pub(super) fn admits_droplet(&self, droplet: DropletIndex, symbol: usize) -> bool {
        self.droplets.get(symbol).copied().flatten().is_none_or(|reserved| reserved == droplet)
    }
}

impl EpochFetch {
    pub(super) fn update_reservations(&mut self, context: &Context, planner: Planner) {
        let now = context.get_time();
        if now < self.reservations.expires_at {
            return;
        }
        let typical_latency_s = context.requests.get_typical_latency_s(self.symbol_bytes);
        let mut graph = self.ripple.get_graph().clone();
        let claimed = (0..self.symbol_count).filter(|&symbol| self.claim_counts[usize::from(symbol)] > 0);
        claimed.for_each(|symbol| graph.mark_known(symbol, |_| {}));
        let mut offers = Vec::new();
        for droplet in (0..graph.get_droplet_count() as DropletIndex)
            .filter(|&index| graph.get_unknown_degree(index) > 0)
        {
            let offered = self.ripple.get_droplet(droplet);
            offers.extend(offered.holders.iter().filter_map(|&holder| {
                let peer =
                    context.peers.get(holder).filter(|peer| !peer.is_suspect() && peer.is_responsive(now))?;
                let service_time_s = peer.get_service_time_s(self.symbol_bytes).unwrap_or(typical_latency_s);
                self.is_requestable(&(holder, offered.id)).then_some(RatedOffer {
                    droplet,
                    holder,
                    service_time_s,
                })
            }));
        }
        self.reservations =
            Reservations { droplets: planner(graph, &offers), expires_at: now + PLAN_LIFETIME };
    }

    /// Cancels the requests that are past their deadline, and frees their symbols.
    pub(super) fn cancel_expired_requests(
        &mut self,
        context: &mut Context,
        get_deadline_s: fn(f64, f64) -> f64,
    ) {
        let typical_latency_s = context.requests.get_typical_latency_s(self.symbol_bytes);
        let singletons =
            self.attempts.iter().filter(|(_, attempt)| attempt.symbol.is_some() && !attempt.is_overdue);
        let expired = Vec::from_iter(singletons.filter_map(|(&source, attempt)| {
            let pending = context.requests.get(attempt.request?)?;
            let service_time_s = context.peers.get(source.0)?.get_service_time_s(self.symbol_bytes);
            let deadline_s = get_deadline_s(typical_latency_s, service_time_s.unwrap_or(typical_latency_s));
            (pending.get_age_s(context.get_time()) > deadline_s).then_some((source, pending.id))
        }));
        for (source, id) in expired {
            self.mark_overdue(&source);
            context.requests.cancel(id, &mut context.actions);
        }
    }
}
