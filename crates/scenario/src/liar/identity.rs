//! `reidentify` and `rotate_keys`: a new key after each ban, or at an interval.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::ops::Range;

use parking_lot::Mutex;
use rand::RngExt;

use crate::random::derive_rng;

/// Each node of `rotate_keys` draws the lifetime of its keys from this range.
const KEY_LIFETIME_MS: Range<u64> = 1000..6000;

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
    /// When `rotate_keys` replaces the current key.
    key_expiry_unix_ms: Option<u64>,
    /// The listen addresses of the honest nodes to dial under each new key.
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

    /// Records `victim`, and stops the node if its key has expired at `unix_ms`.
    pub(super) fn rotate_expired_key(&self, unix_ms: u64, victim: Option<SocketAddr>) {
        let Some(victim) = victim else { return };
        let mut state = self.state.lock();
        state.victims.insert(victim);
        let draw_expiry = || unix_ms + derive_rng(self.seed, "key lifetime", 0).random_range(KEY_LIFETIME_MS);
        if unix_ms >= *state.key_expiry_unix_ms.get_or_insert_with(draw_expiry) {
            drop(state);
            self.request_restart(victim);
        }
    }

    /// Advances to the next key and returns the nodes to dial, if a ban or an expired key stopped the node.
    pub fn take_restart(&self) -> Option<BTreeSet<SocketAddr>> {
        let mut state = self.state.lock();
        std::mem::take(&mut state.is_restart_due).then(|| {
            state.restart_count += 1;
            state.key_expiry_unix_ms = None;
            state.victims.clone()
        })
    }
}
