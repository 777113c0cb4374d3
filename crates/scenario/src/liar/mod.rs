//! The behaviors of lying nodes.
//!
//! A liar is an ordinary node whose messages are changed on their way to the socket. It knows the protocol,
//! the droplet graphs, the slices of the honest nodes and each joiner's progress. The nodes of a group
//! coordinate through their common seed, without messages.

mod certificates;
mod delivery;
mod environment;
mod graphs;
mod greedy;
mod identity;
mod introductions;
mod lie;
mod payload;
mod peers;
mod response;
mod session;
#[cfg(test)]
mod tests;
mod tip;
mod trigger;

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use parking_lot::Mutex;
use rand::SeedableRng;

pub use self::certificates::CertificateForgery;
pub use self::delivery::{Delivery, Timing};
pub use self::environment::LiarEnvironment;
use self::graphs::EpochGraphs;
pub use self::identity::Identity;
use self::lie::Lie;
use self::payload::ServedPayloads;
use self::peers::FalsePeers;
pub use self::session::Session;
use self::tip::TipHistory;
pub use self::tip::{fork_headers, hide_slice};
use crate::profile::NodeProfile;
use crate::random::{SeededRng, derive_rng};
use crate::spec::Behavior;

/// The state that the connections and the identities of one lying node share.
pub struct Liar {
    /// The node's current key, and the request to replace it.
    pub identity: Identity,
    /// In the scenario's order, which is the order in which they change a message.
    behaviors: Vec<(Lie, Behavior)>,
    address: SocketAddr,
    is_dialable: bool,
    group_seed: u64,
    rng: Mutex<SeededRng>,
    environment: Arc<dyn LiarEnvironment>,
    graphs: EpochGraphs,
    served: Mutex<ServedPayloads>,
    tips: Mutex<TipHistory>,
    peers: FalsePeers,
}

impl Liar {
    /// Draws the modes that `profile` leaves open.
    pub fn new(profile: &NodeProfile, environment: Arc<dyn LiarEnvironment>) -> Arc<Self> {
        let mut rng = derive_rng(profile.seed, "liar", 0);
        let mut group_rng = derive_rng(profile.group_seed, "liar modes", 0);
        let behaviors: Vec<_> = (profile.behaviors.iter())
            .map(|behavior| (Lie::draw_mode(behavior.kind, &mut rng, &mut group_rng), behavior.clone()))
            .collect();
        let has_peer_lie = behaviors.iter().any(|(lie, _)| matches!(lie, Lie::Peer(_)));
        Arc::new(Self {
            identity: Identity::new(profile.seed),
            behaviors,
            address: profile.address,
            is_dialable: profile.inbound,
            group_seed: profile.group_seed,
            rng: Mutex::new(rng),
            graphs: EpochGraphs::new(environment.clone()),
            served: Mutex::default(),
            tips: Mutex::default(),
            peers: FalsePeers::new(environment.get_addresses(), profile.address, profile.seed, has_peer_lie),
            environment,
        })
    }

    /// Starts the state of one connection.
    pub fn start_session(self: &Arc<Self>, remote_ip: IpAddr) -> Session {
        Session::new(self.clone(), remote_ip, SeededRng::from_rng(&mut *self.rng.lock()))
    }
}
