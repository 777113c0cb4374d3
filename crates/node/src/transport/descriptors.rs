//! Divides the process's file descriptors among peer sockets and everything else.

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// More descriptors than this are left unused, since each connection also costs memory.
const MAX_USED_DESCRIPTORS: u64 = 4096;
const MAX_RESERVED_DESCRIPTORS: usize = 512;

/// How many peer sockets may be open.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SocketLimits {
    /// All peer sockets, in any state.
    pub max_socket_count: usize,
    /// Accepted sockets whose handshake has not completed.
    pub max_handshake_count: usize,
}

impl SocketLimits {
    /// Raises the process's soft descriptor limit to the hard one, and divides the result.
    pub fn acquire() -> Self {
        let hard_limit = getrlimit(Resource::Nofile).maximum;
        if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: hard_limit, maximum: hard_limit }) {
            tracing::warn!("cannot raise the soft limit on open files: {error}");
        }
        Self::from_descriptor_limit(getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX))
    }

    /// Keeps a quarter of `descriptor_limit`, up to 512, for the store, the output and the HTTP API.
    pub fn from_descriptor_limit(descriptor_limit: u64) -> Self {
        let descriptor_count = descriptor_limit.min(MAX_USED_DESCRIPTORS) as usize;
        let max_socket_count = descriptor_count - (descriptor_count / 4).min(MAX_RESERVED_DESCRIPTORS);
        Self { max_socket_count, max_handshake_count: max_socket_count.div_ceil(12) }
    }

    /// Returns how many connections and dials the protocol may have. The rest of the sockets are for inbound
    /// handshakes, and for as many connections that are closing.
    pub fn get_max_connection_count(&self) -> usize {
        self.max_socket_count.saturating_sub(2 * self.max_handshake_count)
    }
}
