//! `reidentify`: a new key after each ban.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use parking_lot::Mutex;
use rand::RngExt;

use crate::random::derive_rng;

/// Which key a liar uses. Changing it takes a restart of the node within its process.
pub struct Identity {
    seed: u64,
    state: Mutex<IdentityState>,
}

#[derive(Default)]
struct IdentityState {
    stop_node: Option<Box<dyn Fn() + Send>>,
    restart_count: u64,
    is_restart_due: bool,
    /// The listen addresses of the honest nodes that have banned any key of this node.
    victims: BTreeSet<SocketAddr>,
}

impl Identity {
    pub(super) fn new(seed: u64) -> Self {
        Self { seed, state: Mutex::default() }
    }

    /// Returns `None` while the node uses its stored key.
    pub fn get_secret_key(&self) -> Option<[u8; 32]> {
        let restart_count = self.state.lock().restart_count;
        (restart_count > 0).then(|| derive_rng(self.seed, "identity", restart_count).random())
    }

    /// Sets the callback with which a ban stops the node.
    pub fn set_stop_callback(&self, stop_node: impl Fn() + Send + 'static) {
        self.state.lock().stop_node = Some(Box::new(stop_node));
    }

    /// Stops the node, so that it can return to `victim` under its next key.
    pub(super) fn request_restart(&self, victim: SocketAddr) {
        let mut state = self.state.lock();
        state.victims.insert(victim);
        state.is_restart_due = true;
        state.stop_node.iter().for_each(|stop_node| stop_node());
    }

    /// Advances to the next key and returns the nodes to dial, if a ban stopped the node.
    pub fn take_restart(&self) -> Option<BTreeSet<SocketAddr>> {
        let mut state = self.state.lock();
        std::mem::take(&mut state.is_restart_due).then(|| {
            state.restart_count += 1;
            state.victims.clone()
        })
    }
}
