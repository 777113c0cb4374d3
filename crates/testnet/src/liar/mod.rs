//! The behaviors of lying nodes.
//!
//! A liar is an ordinary node whose messages are changed on their way to the socket. It knows the protocol,
//! the droplet graphs, the slices of the honest nodes and each joiner's progress. The nodes of a group
//! coordinate through their common seed, without messages.

mod delivery;
mod environment;
mod graphs;
mod greedy;
mod identity;
mod lie;
mod payload;
mod peers;
mod response;
mod session;
#[cfg(test)]
mod tests;
mod tip;
mod trigger;

use std::io;
use std::net::IpAddr;
use std::sync::Arc;

use cistern_node::{ByteStream, WrappedConnection};
use parking_lot::Mutex;
use rand::SeedableRng;

pub use self::delivery::{Delivery, Timing};
pub use self::environment::LiarEnvironment;
pub use self::identity::Identity;
pub use self::session::Session;

use self::environment::ProcessEnvironment;
use self::graphs::EpochGraphs;
use self::lie::Lie;
use self::payload::ServedPayloads;
use self::peers::FalsePeers;
use self::tip::TipHistory;
use crate::profile::NodeProfile;
use crate::random::{SeededRng, derive_rng};
use crate::scenario::Behavior;

/// The state that the connections and the identities of one lying node share.
pub struct Liar {
    /// The node's current key, and the request to replace it.
    pub identity: Identity,
    /// In the scenario's order, which is the order in which they change a message.
    behaviors: Vec<(Lie, Behavior)>,
    group_seed: u64,
    rng: Mutex<SeededRng>,
    environment: Arc<dyn LiarEnvironment>,
    graphs: EpochGraphs,
    served: Mutex<ServedPayloads>,
    tips: Mutex<TipHistory>,
    peers: FalsePeers,
}

impl Liar {
    /// Creates the liar of a node process, which reads the state that the runner publishes.
    pub fn new(profile: &NodeProfile) -> io::Result<Arc<Self>> {
        Ok(Self::with_environment(profile, Arc::new(ProcessEnvironment::open(&profile.shared_directory)?)))
    }

    /// Draws the modes that `profile` leaves open.
    pub fn with_environment(profile: &NodeProfile, environment: Arc<dyn LiarEnvironment>) -> Arc<Self> {
        let mut rng = derive_rng(profile.seed, "liar", 0);
        let mut group_rng = derive_rng(profile.group_seed, "liar modes", 0);
        let behaviors: Vec<_> = (profile.behaviors.iter())
            .map(|behavior| (Lie::draw_mode(behavior.kind, &mut rng, &mut group_rng), behavior.clone()))
            .collect();
        let has_peer_lie = behaviors.iter().any(|(lie, _)| matches!(lie, Lie::Peer(_)));
        Arc::new(Self {
            identity: Identity::new(profile.seed),
            behaviors,
            group_seed: profile.group_seed,
            rng: Mutex::new(rng),
            graphs: EpochGraphs::new(environment.clone()),
            served: Mutex::default(),
            tips: Mutex::default(),
            peers: FalsePeers::new(environment.get_addresses(), profile.address, profile.seed, has_peer_lie),
            environment,
        })
    }

    /// Applies the behaviors to the connection that runs on `stream`.
    pub fn wrap_stream(
        self: &Arc<Self>,
        stream: Box<dyn ByteStream>,
        remote_ip: IpAddr,
    ) -> WrappedConnection {
        delivery::wrap_session(self.start_session(remote_ip), stream)
    }

    /// Starts the state of one connection, for a caller that moves the messages itself.
    pub fn start_session(self: &Arc<Self>, remote_ip: IpAddr) -> Session {
        Session::new(self.clone(), remote_ip, SeededRng::from_rng(&mut *self.rng.lock()))
    }
}
